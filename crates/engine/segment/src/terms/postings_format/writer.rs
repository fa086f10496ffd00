//! Encodes lists of postings.
//!
//! The table comes before the blocks, so a whole list is held in memory before it is written. But
//! one doc may have a term two million times. So the positions of a block that has very many are
//! left in the inputs, and are copied from there while the list is written. Memory therefore grows
//! with a list's docs, and not with its occurrences.

use std::io;
use std::ops::Range;

use super::{
    BLOCK_END_BITS, BlockBitWidths, ENTRY_BYTES, HAS_BITMAP, HAS_IMPACTS, LAST_DOC_BITS,
    PositionRuns, Posting, PostingsReader, TEXT_ENTRY_BYTES,
};
use crate::block_cache::Bytes;
use crate::column::BitWriter;
use crate::terms::doc_gaps::{BLOCK_DOCS, DocGapEncoding, push_block, push_run, run_bytes, widest};
use crate::terms::impact::Norms;

/// A list gets a bitmap if that takes at most this many times the bytes that its docs take in
/// blocks.
const MAX_BITMAP_GROWTH: usize = 2;
/// Positions that take more than this are left in the inputs. A block's postings take as much.
const MAX_HELD_POSITION_BYTES: usize = BLOCK_DOCS * size_of::<Posting>();
/// They are then written this many at a time. A multiple of eight ends on a whole byte.
const POSITIONS_PER_WRITE: usize = 4096;

/// The positions of one block.
enum BlockPositions {
    /// They are encoded in these bytes of the writer's buffer.
    Held(Range<usize>),
    InInputs {
        postings: Vec<Posting>,
        width_bits: u8,
    },
}

/// Encodes lists, and keeps its buffers from one to the next.
#[derive(Default)]
pub(crate) struct PostingsWriter {
    /// How many docs of the list have been written.
    len: usize,
    head: BitWriter,

    table: BitWriter,
    blocks: BitWriter,
    /// The positions of each block.
    positions: Vec<BlockPositions>,
    held_positions: BitWriter,
    /// The size of all the positions so far.
    position_bytes: usize,
    /// Those of the last block.
    docs: Vec<u32>,
    repeats: Vec<u32>,
    norms: Option<Norms>,
    /// How many bytes of `blocks` are docs.
    doc_bytes: usize,
    /// The least of the blocks' penalties, as an [`Impact`](crate::Impact) keeps it.
    least_penalty: u16,
}

impl PostingsWriter {
    /// Given each doc's length, it writes impacts too.
    pub fn new(norms: Option<Norms>) -> Self {
        PostingsWriter { norms, ..PostingsWriter::default() }
    }

    /// Takes whole blocks from the front of the list's next `postings`, which are in order. It leaves
    /// at least one, and at most a block.
    pub fn push(&mut self, postings: &mut Vec<Posting>, runs: &PositionRuns) {
        let taken = postings.len().saturating_sub(1) / BLOCK_DOCS * BLOCK_DOCS;
        postings[..taken].chunks(BLOCK_DOCS).for_each(|block| self.push_next(block, runs));
        postings.drain(..taken);
    }

    /// Ends the list with these postings, of which there is at least one, and gives it to `write` in
    /// pieces.
    pub fn finish(
        &mut self,
        rest: &[Posting],
        runs: &PositionRuns,
        mut write: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        rest.chunks(BLOCK_DOCS).for_each(|block| self.push_next(block, runs));
        self.head.clear();
        push_varint(&mut self.head, self.len as u32);
        let mut size_start = None;
        if self.len > BLOCK_DOCS {
            self.push_entry();
            let bitmap_words = self.docs[self.docs.len() - 1] as usize / 64 + 1;
            let has_bitmap = 8 * bitmap_words <= MAX_BITMAP_GROWTH * self.doc_bytes;
            let impacts_flag = if self.norms.is_some() { HAS_IMPACTS } else { 0 };
            self.head.push_bytes(&[impacts_flag | if has_bitmap { HAS_BITMAP } else { 0 }]);
            size_start = Some(self.head.len_bytes());
            self.head.push_bytes(&[0; 4]);
            if let Some(norms) = &self.norms {
                self.head.push_bytes(&self.least_penalty.to_le_bytes());
                self.head.push_bytes(&norms.mean_length.to_le_bytes());
            }
            if has_bitmap {
                self.move_docs_to_bitmap(bitmap_words);
            }
        }
        self.len = 0;
        let pieces = [self.head.finish(), self.table.finish(), self.blocks.finish()];
        let [mut head, table, blocks] = pieces;
        if let Some(start) = size_start {
            let size = pieces.iter().map(|piece| piece.len()).sum::<usize>();
            write(&head[..start])?;
            write(&u32::try_from(size).map_err(io::Error::other)?.to_le_bytes())?;
            head = &head[start + 4..];
        }
        [head, table, blocks].into_iter().try_for_each(&mut write)?;
        self.write_positions(runs, write)
    }

    fn write_positions(
        &mut self,
        runs: &PositionRuns,
        mut write: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let held_positions = self.held_positions.finish();
        for positions in &self.positions {
            match positions {
                BlockPositions::Held(bytes) => write(&held_positions[bytes.clone()])?,
                BlockPositions::InInputs { postings, width_bits } => {
                    let mut positions = postings.iter().flat_map(|it| runs.of(it)).peekable();
                    let mut piece = BitWriter::default();
                    while positions.peek().is_some() {
                        piece.clear();
                        push_run(
                            &mut piece,
                            positions.by_ref().take(POSITIONS_PER_WRITE),
                            *width_bits,
                        );
                        write(piece.finish())?;
                    }
                }
            }
        }
        Ok(())
    }

    fn entry_bytes(&self) -> usize {
        if self.norms.is_some() { TEXT_ENTRY_BYTES } else { ENTRY_BYTES }
    }

    /// Writes the finished blocks again without their docs, and adds a bitmap of those to the head.
    fn move_docs_to_bitmap(&mut self, words: usize) {
        let mut old_table = std::mem::take(&mut self.table);
        let mut old_blocks = std::mem::take(&mut self.blocks);
        let mut old = PostingsReader {
            len: self.len as u32,
            table: old_table.finish(),
            entry_bytes: self.entry_bytes(),
            blocks: old_blocks.finish(),
            ..PostingsReader::new(&[], Bytes::default())
        };
        let mut bitmap = vec![0; 8 * words];
        let mut docs = [0; BLOCK_DOCS];
        for block in 0..old.entries() {
            let (widths, _, _) = old.next_block().expect("the block has been written");
            let len = old.read_block(&mut docs);
            docs[..len].iter().for_each(|&doc| bitmap[doc as usize / 8] |= 1 << (doc % 8));
            let frequencies_start = old.blocks.len() - old.repeats.0.len();
            let widths = BlockBitWidths { gaps: DocGapEncoding::Even { bits: 0 }, ..widths };
            self.blocks.push(widths.to_header().into(), 16);
            self.blocks.push_bytes(&old.blocks[frequencies_start..old.end(block)]);
            self.table.push(old.last_doc(block).into(), LAST_DOC_BITS);
            self.table.push(self.blocks.finish().len() as u64, BLOCK_END_BITS);
            let entry = &old.table[block * old.entry_bytes..][..old.entry_bytes];
            self.table.push_bytes(&entry[ENTRY_BYTES..]);
        }
        push_varint(&mut self.head, words as u32);
        self.head.push_bytes(&bitmap);
    }

    /// A block is entered in the table only once it is known that there will be one.
    fn push_next(&mut self, block: &[Posting], runs: &PositionRuns) {
        let after = self.docs.last().copied().filter(|_| self.len > 0);
        if after.is_some() {
            self.push_entry();
        } else {
            self.table.clear();
            self.blocks.clear();
            self.positions.clear();
            self.held_positions.clear();
            self.doc_bytes = 0;
            self.position_bytes = 0;
            self.least_penalty = u16::MAX;
        }
        self.push_block(block, after, runs);
        self.len += self.docs.len();
    }

    /// Enters the block that was pushed last in the table.
    fn push_entry(&mut self) {
        self.table.push(self.docs.last().copied().unwrap_or(0).into(), LAST_DOC_BITS);
        self.table.push(self.blocks.finish().len() as u64, BLOCK_END_BITS);
        if let Some(norms) = &self.norms {
            let docs = self.docs.iter().zip(&self.repeats);
            let impact @ [.., low, high] =
                norms.impact(docs.map(|(&doc, repeats)| (doc, repeats + 1)));
            // Positive floats are in the order of their bits.
            self.least_penalty = self.least_penalty.min(u16::from_le_bytes([low, high]));
            self.table.push_bytes(&impact);
            self.table.push(self.position_bytes as u64, BLOCK_END_BITS);
        }
    }

    fn push_block(&mut self, block: &[Posting], after: Option<u32>, runs: &PositionRuns) {
        self.docs.clear();
        self.docs.extend(block.iter().map(|posting| posting.doc.0));
        self.repeats.clear();
        self.repeats.extend(block.iter().map(|posting| posting.frequency - 1));
        let occurrences: usize = block.iter().map(|posting| posting.frequency as usize).sum();
        assert!(
            u32::try_from(occurrences).is_ok(),
            "a reader numbers a block's positions in 32 bits"
        );
        let widths = BlockBitWidths {
            gaps: DocGapEncoding::choose(&self.docs, after),
            repeat: widest(self.repeats.iter().copied()),
            position: widest(block.iter().filter_map(|posting| runs.of(posting).next_back())),
        };
        let out = &mut self.blocks;
        out.push(widths.to_header().into(), 16);
        let docs_start = out.len_bytes();
        widths.gaps.write(out, &self.docs, after);
        self.doc_bytes += out.len_bytes() - docs_start;
        push_block(out, &self.repeats, widths.repeat);

        let width_bits = widths.position;
        assert!(width_bits == 0 || self.norms.is_some(), "only text has positions");
        let size_bytes = run_bytes(occurrences, width_bits);
        self.position_bytes += size_bytes;
        self.positions.push(if size_bytes <= MAX_HELD_POSITION_BYTES {
            let start = self.held_positions.len_bytes();
            push_run(&mut self.held_positions, block.iter().flat_map(|it| runs.of(it)), width_bits);
            BlockPositions::Held(start..start + size_bytes)
        } else {
            BlockPositions::InInputs { postings: block.to_vec(), width_bits }
        });
    }
}

fn push_varint(out: &mut BitWriter, mut number: u32) {
    while number >= 0x80 {
        out.push(u64::from(number & 0x7f | 0x80), 8);
        number >>= 7;
    }
    out.push(number.into(), 8);
}
