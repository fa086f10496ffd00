//! Merges a field's term dictionaries and postings.
//!
//! A short list is read whole from each input, renumbered and sorted. A common term's list could
//! take more memory than everything else together, so a long list is processed for one range (a
//! *stretch*) of the new docs at a time. A term that no kept doc has is dropped.

use std::io;

use itertools::Itertools;
use snapdex_schema::{FieldId, FieldStorage};

use super::SegmentMergeInputs;
use super::file_writer::{SegmentFileWriter, StringArrayWriter};
use super::term_merger::{InputTerm, TermMerger};
use crate::error::ReadError;
use crate::ids::{Doc, Ordinal};
use crate::part::Part;
use crate::reader::PartReader;
use crate::segment::layout::{DictionaryLayout, TermsLayout};
use crate::terms::{
    DecodeBuffers, Norms, PositionRuns, Posting, PostingSource, PostingsWriter, TermDictionary,
};

const LONG_LIST_DOCS: usize = 1 << 14;
const POSTINGS_PER_READER: usize = 1 << 16;
/// A posting of a long text can have thousands of positions, so their number is no bound by itself.
const BYTES_PER_READER: usize = 1 << 20;
const STRETCH_DOCS: usize = 1 << 16;

/// From this many postings on, a radix sort is faster than a comparison sort.
const RADIX_POSTINGS: usize = 256;

/// For each input, the new ordinal of each old one. Text has no use for it, and gets an empty one.
pub(super) type OrdinalMap = Vec<Vec<Ordinal>>;

/// Merges the postings of one term at a time. The buffers are reused, since most lists are tiny.
struct PostingsMerger<'a> {
    plan: SegmentMergeInputs<'a>,
    terms: Vec<TermDictionary<'a>>,
    sources: Vec<(usize, PostingSource<'a>)>,
    decoder: DecodeBuffers,
    batch: Vec<Posting>,
    runs: PositionRuns<'a>,
    writer: &'a mut PostingsWriter,
    /// How many postings the lists that it has opened have.
    read_postings: usize,
    /// The size of those lists.
    read_bytes: usize,
}

impl<'a> SegmentMergeInputs<'a> {
    /// Writes the field's section of terms.
    pub(super) fn terms(
        self,
        out: &mut SegmentFileWriter<'a>,
        field: FieldId,
    ) -> io::Result<OrdinalMap> {
        let (dictionary, ordinals) = self.dictionary(out, field)?;
        let present = out.copy(self.each(|part| part.lengths(field).present))?;
        let lengths = match self.mapping.field(field).storage() {
            FieldStorage::Keyword { array: false } => present,
            // Scoring and `exists` read the lengths of many docs, and no other column with them.
            FieldStorage::Text | FieldStorage::Keyword { array: true } => {
                let lengths = out.copy(self.each(|part| part.lengths(field).lengths))?;
                out.keep_apart(lengths)
            }
            FieldStorage::Integer | FieldStorage::Double | FieldStorage::Vector => {
                out.copy(self.each(|part| part.lengths(field).lengths))?
            }
        };
        out.file.end_section(Some(field), &TermsLayout { dictionary, present, lengths })?;
        Ok(ordinals)
    }

    fn dictionary(
        self,
        out: &mut SegmentFileWriter<'a>,
        field: FieldId,
    ) -> io::Result<(DictionaryLayout, OrdinalMap)> {
        let is_text = self.mapping.field(field).storage() == FieldStorage::Text;
        let terms = |(input, part): (usize, &'a PartReader)| match self.order.map.takes_from(input)
        {
            true => part.terms(field),
            false => TermDictionary::none(),
        };
        let terms: Vec<_> = self.inputs.iter().enumerate().map(terms).collect();
        let mut union = TermMerger::new(terms.clone())?;
        let unmapped = |terms: &TermDictionary| {
            vec![Ordinal::NULL; if is_text { 0 } else { terms.len() as usize }]
        };
        let mut ordinals: OrdinalMap = terms.iter().map(unmapped).collect();
        let mut writer = PostingsWriter::new(is_text.then(|| self.norms(field)).transpose()?);

        let mut lists = out.strings();
        let mut input_terms = Vec::new();
        let mut kept = Vec::new();
        let mut has_more = union.next(&mut input_terms)?;
        while has_more {
            // A reader pins every list that it has opened, so each is replaced after a few.
            let readers: Vec<_> = self.parts.iter().map(Part::bulk_reader).collect();
            let terms = readers.iter().map(|reader| reader.terms(field)).collect();
            let mut merger = PostingsMerger::new(self, terms, &mut writer);
            while has_more && !merger.has_read_enough() {
                if merger.write(&input_terms, &mut lists)? {
                    for input_term in input_terms.iter().filter(|_| !is_text) {
                        ordinals[input_term.input()][input_term.ordinal.index()] =
                            Ordinal(kept.len() as u32);
                    }
                    if kept.len() == kept.capacity() {
                        kept.reserve_exact(kept.len() / 4 + 1024);
                    }
                    kept.push(input_terms[0]);
                }
                has_more = union.next(&mut input_terms)?;
            }
        }
        let lists = lists.finish()?;
        let mut texts = out.strings();
        let mut sparse_index = Vec::new();
        for (at, input_term) in kept.iter().enumerate() {
            terms[input_term.input()].with_bytes(input_term.ordinal, |text| {
                if at % TermDictionary::SPARSE_INDEX_STEP == 0 {
                    sparse_index.push(TermDictionary::sparse_index_entry(text));
                }
                texts.push(text)
            })??;
        }
        let texts = texts.finish()?;
        let sparse_index = out.ints(sparse_index.iter().copied())?;
        Ok((DictionaryLayout { len: kept.len() as u32, texts, sparse_index, lists }, ordinals))
    }

    fn norms(self, field: FieldId) -> Result<Norms, ReadError> {
        let int_arrays = self.each(|part| part.lengths(field).lengths);
        let lengths = self.order.windows().map(|window| window.values(&int_arrays));
        lengths.process_results(|all| Norms::new(all.flatten().map(|length| length as u32)))
    }
}

impl<'a> PostingsMerger<'a> {
    fn new(
        plan: SegmentMergeInputs<'a>,
        terms: Vec<TermDictionary<'a>>,
        writer: &'a mut PostingsWriter,
    ) -> Self {
        let (sources, batch, runs, read_postings, read_bytes) = Default::default();
        let decoder = DecodeBuffers::new();
        PostingsMerger {
            plan,
            terms,
            sources,
            decoder,
            batch,
            runs,
            writer,
            read_postings,
            read_bytes,
        }
    }

    fn has_read_enough(&self) -> bool {
        self.read_postings >= POSTINGS_PER_READER || self.read_bytes >= BYTES_PER_READER
    }

    /// Writes the merged postings of the term that `input_terms` refer to. It returns false, and
    /// writes nothing, if they are empty.
    fn write(
        &mut self,
        input_terms: &[InputTerm],
        lists: &mut StringArrayWriter,
    ) -> io::Result<bool> {
        self.runs.clear();
        self.batch.clear();
        self.sources.clear();
        for it in input_terms {
            let terms = &self.terms[it.input()];
            self.sources.push((it.input(), terms.source(it.ordinal)?));
            self.read_bytes += terms.source_bytes(it.ordinal)?;
        }
        let postings = self.sources.iter().map(|(_, source)| source.len()).sum::<usize>();
        self.read_postings += postings;
        if postings >= LONG_LIST_DOCS {
            self.push_stretches()?;
        } else {
            for (input, source) in &mut self.sources {
                let start = self.batch.len();
                while source.read_more(&mut self.decoder, &mut self.runs, &mut self.batch)? {}
                self.plan.order.map.renumber(*input, &mut self.batch, start);
            }
            sort(&mut self.batch);
        }
        if self.batch.is_empty() {
            return Ok(false);
        }
        self.writer.finish(&self.batch, &self.runs, |piece| lists.write(piece))?;
        self.runs.check()?;
        lists.end_string();
        Ok(true)
    }

    /// Gives the writer all but the last of a long list, which stays in the batch.
    fn push_stretches(&mut self) -> Result<(), ReadError> {
        let order = self.plan.order;
        // Read and renumbered, but for a later stretch.
        let mut ahead = vec![Vec::<Posting>::new(); self.sources.len()];
        for first in (0..order.docs).step_by(STRETCH_DOCS) {
            let end = Doc((first + STRETCH_DOCS) as u32);
            let start = self.batch.len();
            for ((input, source), ahead) in self.sources.iter_mut().zip(&mut ahead) {
                while let read = ahead.len()
                    && ahead.last().is_none_or(|last| last.doc < end)
                    && source.read_more(&mut self.decoder, &mut self.runs, ahead)?
                {
                    order.map.renumber(*input, ahead, read);
                    if order.sorted[*input].is_some() {
                        sort(ahead);
                    }
                }
                self.batch.extend(ahead.drain(..ahead.partition_point(|it| it.doc < end)));
            }
            sort(&mut self.batch[start..]);
            self.writer.push(&mut self.batch, &self.runs);
        }
        Ok(())
    }
}

fn sort(postings: &mut [Posting]) {
    if postings.len() < RADIX_POSTINGS {
        postings.sort_unstable_by_key(|it| it.doc);
    } else if !postings.is_sorted_by_key(|it| it.doc) {
        radsort::sort_by_key(postings, |it| it.doc.0);
    }
}
