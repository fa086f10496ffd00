//! Reads a term's postings for the segment writer, without decoding their positions.
//!
//! A term's positions are needed until all of its list has been written, and may take more than the
//! block cache holds. So only short runs of them are pinned. The others are read through the cache.

use std::cell::Cell;

use super::PostingsReader;
use crate::column::{PackedInts, PackedSlice};
use crate::error::ReadError;
use crate::ids::Doc;
use crate::occurrence::{Occurrence, by_doc};
use crate::terms::doc_gaps::{BLOCK_DOCS, run_bytes};

/// A block's positions are pinned only if they take no more than its postings do.
const MAX_PINNED_RUN_BYTES: usize = BLOCK_DOCS * size_of::<Posting>();

/// A doc that has a term, and where its positions can be read.
#[derive(Clone, Copy)]
pub(crate) struct Posting {
    pub doc: Doc,
    pub frequency: u32,
    /// An index in [`PositionRuns`], and that of the doc's first position in that run.
    run: u32,
    start: u32,
}

/// The positions that the postings of one term refer to. A run is those of one block of a segment,
/// or of a tail's whole list. It is not kept if they are all 0, as a keyword's are.
#[derive(Default)]
pub(crate) struct PositionRuns<'a> {
    runs: Vec<PositionRun<'a>>,
    /// Whether a position could not be read. From then on, those of paged runs are all 0.
    has_failed: Cell<bool>,
}

enum PositionRun<'a> {
    Growing(&'a [Occurrence]),
    Sealed(PackedSlice<'a>),
    Paged(Box<PackedInts<'a>>),
}

/// The run of a posting whose positions are all 0.
const NO_RUN: u32 = u32::MAX;

/// Reads every posting of a term in one part, from first to last.
pub(crate) struct PostingSource<'a>(RemainingPostings<'a>);

enum RemainingPostings<'a> {
    Growing(&'a [Occurrence]),
    Sealed(PostingsReader<'a>),
}

/// Buffers for one block. Most lists have one or two docs, so the buffers are reused.
pub(crate) struct DecodeBuffers {
    docs: [u32; BLOCK_DOCS],
    frequencies: [u32; BLOCK_DOCS],
}

impl Posting {
    /// A doc that has the term once, at position 0.
    pub fn once(doc: Doc) -> Self {
        Posting { doc, frequency: 1, run: NO_RUN, start: 0 }
    }
}

impl<'a> PositionRuns<'a> {
    pub fn clear(&mut self) {
        self.runs.clear();
    }

    /// Fails unless all the positions that have been given out were the right ones.
    pub fn check(&self) -> Result<(), ReadError> {
        if self.has_failed.get() { Err(ReadError) } else { Ok(()) }
    }

    /// The positions of a posting, in ascending order.
    #[inline]
    pub(super) fn of(
        &self,
        posting: &Posting,
    ) -> impl DoubleEndedIterator<Item = u32> + use<'_, 'a> {
        let run = self.runs.get(posting.run as usize);
        let start = posting.start as usize;
        (start..start + posting.frequency as usize).map(move |at| match run {
            Some(PositionRun::Growing(occurrences)) => occurrences[at].position,
            Some(PositionRun::Sealed(positions)) => positions.get(at) as u32,
            Some(PositionRun::Paged(positions)) => self.read_paged(positions, at),
            None => 0,
        })
    }

    #[inline(never)]
    fn read_paged(&self, positions: &PackedInts, at: usize) -> u32 {
        let position = self.check().and_then(|()| positions.get(at));
        self.has_failed.set(position.is_err());
        position.unwrap_or(0) as u32
    }

    fn push(&mut self, run: PositionRun<'a>) -> u32 {
        self.runs.push(run);
        self.runs.len() as u32 - 1
    }
}

impl DecodeBuffers {
    pub fn new() -> Self {
        DecodeBuffers { docs: [0; BLOCK_DOCS], frequencies: [0; BLOCK_DOCS] }
    }
}

impl<'a> PostingSource<'a> {
    pub(in crate::terms) fn growing(occurrences: &'a [Occurrence]) -> Self {
        PostingSource(RemainingPostings::Growing(occurrences))
    }

    pub(in crate::terms) fn sealed(list: PostingsReader<'a>) -> Self {
        PostingSource(RemainingPostings::Sealed(list))
    }

    /// An upper bound on the number of its docs.
    pub fn len(&self) -> usize {
        match &self.0 {
            RemainingPostings::Growing(occurrences) => occurrences.len(),
            RemainingPostings::Sealed(list) => list.len as usize,
        }
    }

    /// Appends a segment's next block, or the whole of a tail's list. False at the end.
    #[inline]
    pub fn read_more(
        &mut self,
        decoder: &mut DecodeBuffers,
        runs: &mut PositionRuns<'a>,
        into: &mut Vec<Posting>,
    ) -> Result<bool, ReadError> {
        let before = into.len();
        match &mut self.0 {
            RemainingPostings::Sealed(list) if list.next * BLOCK_DOCS < list.len as usize => {
                let len = list.read_block(&mut decoder.docs);
                list.read_frequencies(&mut decoder.frequencies[..len]);
                let occurrences = decoder.frequencies[..len].iter().map(|&it| it as usize).sum();
                let run = if list.position_bits == 0 {
                    NO_RUN
                } else if run_bytes(occurrences, list.position_bits) > MAX_PINNED_RUN_BYTES
                    && let Some(positions) = list.paged_positions()
                {
                    runs.push(PositionRun::Paged(Box::new(positions)))
                } else {
                    runs.push(PositionRun::Sealed(list.positions()?))
                };
                let docs = decoder.docs[..len].iter().map(|&doc| Doc(doc));
                push_postings(into, run, docs.zip(decoder.frequencies.iter().copied()));
            }
            RemainingPostings::Sealed(_) | RemainingPostings::Growing([]) => {}
            RemainingPostings::Growing(occurrences) => {
                let occurrences = std::mem::take(occurrences);
                let run = runs.push(PositionRun::Growing(occurrences));
                push_postings(
                    into,
                    run,
                    by_doc(occurrences).map(|it| (it[0].doc, it.len() as u32)),
                );
            }
        }
        Ok(into.len() > before)
    }
}

/// Appends docs with their frequencies, whose positions follow one another in `run`.
#[inline]
fn push_postings(into: &mut Vec<Posting>, run: u32, docs: impl Iterator<Item = (Doc, u32)>) {
    let mut end = 0;
    into.extend(docs.map(|(doc, frequency)| {
        let start = end;
        end += frequency;
        Posting { doc, frequency, run, start }
    }));
}
