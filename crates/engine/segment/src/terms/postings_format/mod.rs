//! The format of one term's postings in a segment.
//!
//! ```text
//!   list    │ number of docs │ flags │ size │ best score │ bitmap │ table │ block │ … │ positions │
//!   table   │ each block's last doc and end, its impact, and the end of its positions │
//!   block   │ three widths │ docs, as gaps │ frequencies − 1 │
//! ```
//!
//! The size is that of all that comes before the positions. That much is loaded when a list is
//! opened, with one read, and positions are loaded only if they are asked for.
//!
//! Each sequence of numbers is bit-packed to the width of its largest. That width is often 0: for
//! the gaps in the field that the segment is sorted by, and for a keyword's frequencies and
//! positions. Positions are not delta-encoded, so a phrase query reads those of one doc without
//! decoding the rest. The table is a skip list. A list of one block, which is what most terms have,
//! has no flags, size or table. Only text has positions, a best score and [impacts](Impact).
//!
//! A dense list stores all its docs in one bitmap, and none in its blocks. It can then be
//! intersected, united and counted at the speed of memory, and any doc is looked up with one load.

mod lists;
mod posting_source;
mod writer;

use std::convert::Infallible;
use std::ops::{Range, RangeInclusive};

pub(crate) use self::lists::PostingLists;
pub(crate) use self::posting_source::{DecodeBuffers, PositionRuns, Posting, PostingSource};
pub(crate) use self::writer::PostingsWriter;
use super::doc_gaps::{BLOCK_DOCS, DocGapEncoding, read_bitmap, read_block, run_bytes};
use super::impact::{BlockMax, Impact};
use super::postings_chunk::PostingsChunk;
use crate::bitmap::decode_bitmap_range;
use crate::block_cache::{Bytes, Priority};
use crate::column::{IntEncoding, PackedInts, PackedSlice, partition_point};
use crate::error::ReadError;
use crate::ids::Doc;
use crate::simd::prefetch;

const LAST_DOC_BITS: u8 = 32;
const BLOCK_END_BITS: u8 = 40;
/// The size of an entry of the table, without an impact.
const ENTRY_BYTES: usize = (LAST_DOC_BITS + BLOCK_END_BITS) as usize / 8;
/// What an entry of a text's list has after that: its impact, and the end of its positions.
const TEXT_ENTRY_BYTES: usize = ENTRY_BYTES + Impact::BYTES + BLOCK_END_BITS as usize / 8;
/// The kernels are quickest if they may load this far beyond what they decode.
const PADDING_BYTES: usize = 64;
/// The flags of a list that has a table.
const HAS_IMPACTS: u8 = 1;
const HAS_BITMAP: u8 = 2;
/// A list's bitmap is visited this many words at a time.
const WORDS_PER_CHUNK: usize = 512;

#[inline]
fn split_varint(bytes: &[u8]) -> (u32, &[u8]) {
    if let [only @ 0..0x80, rest @ ..] = bytes {
        return ((*only).into(), rest);
    }
    let len = bytes.iter().take(5).position(|&byte| byte < 0x80).map_or(0, |last| last + 1);
    let (digits, rest) = bytes.split_at(len);
    (digits.iter().rev().fold(0, |number, &digit| number << 7 | u32::from(digit & 0x7f)), rest)
}

/// The flags and the size of a list of `len` docs if it has them, and what follows them.
#[inline]
fn split_flags_and_size(len: u32, bytes: &[u8]) -> Option<(u8, usize, &[u8])> {
    let (&[flags, size @ ..], rest) = bytes.split_first_chunk::<5>()?;
    (len as usize > BLOCK_DOCS).then_some((flags, u32::from_le_bytes(size) as usize, rest))
}

#[derive(Clone, Copy)]
struct BlockBitWidths {
    gaps: DocGapEncoding,
    repeat: u8,
    position: u8,
}

impl BlockBitWidths {
    /// No text has 2³¹ words, so five bits will do for the last two.
    fn to_header(self) -> u16 {
        u16::from(self.gaps.code()) | u16::from(self.repeat) << 6 | u16::from(self.position) << 11
    }

    fn from_header(header: u16) -> Self {
        let gaps = DocGapEncoding::from_code(header as u8 & 63);
        BlockBitWidths { gaps, repeat: (header >> 6) as u8 & 31, position: (header >> 11) as u8 }
    }
}

/// A list, and how far it has been read.
#[derive(Clone)]
pub(super) struct PostingsReader<'a> {
    pub len: u32,
    table: &'a [u8],
    /// The size of an entry of the table, or 0 if there is no table.
    entry_bytes: usize,
    blocks: &'a [u8],
    /// The bitmap of a dense list, from doc 0 on. It is empty if the docs are in the blocks.
    pub bitmap: &'a [[u8; 8]],
    /// The least penalty of the whole list, and the mean length that all penalties are for.
    least_penalty: [u8; 2],
    mean_length: f32,
    next: usize,
    /// The encoded frequencies (minus one) of the block that was read last, and their width.
    repeats: (&'a [u8], u8),
    position_bits: u8,
    /// The positions of all blocks if there is a table, and otherwise the whole list.
    positions: Bytes<'a>,
}

impl<'a> PostingsReader<'a> {
    /// `bytes` go at least up to the positions, and `whole` starts where they do.
    #[inline]
    pub fn new(bytes: &'a [u8], whole: Bytes<'a>) -> Self {
        let (len, rest) = split_varint(bytes);
        let mut list = PostingsReader {
            len,
            table: &[],
            entry_bytes: 0,
            blocks: rest,
            bitmap: &[],
            least_penalty: [0; 2],
            mean_length: 1.0,
            next: 0,
            repeats: (&[], 0),
            position_bits: 0,
            positions: whole,
        };
        let Some((flags, size, mut rest)) = split_flags_and_size(len, rest) else { return list };
        list.positions = whole.skip(size).at_most(Priority::Text);
        list.entry_bytes = ENTRY_BYTES;
        if flags & HAS_IMPACTS != 0
            && let Some((&[low, high, mean_length @ ..], after)) = rest.split_first_chunk::<6>()
        {
            list.entry_bytes = TEXT_ENTRY_BYTES;
            list.least_penalty = [low, high];
            list.mean_length = f32::from_le_bytes(mean_length);
            rest = after;
        }
        if flags & HAS_BITMAP != 0 {
            let (words, after) = split_varint(rest);
            list.bitmap = after.as_chunks().0.get(..words as usize).unwrap_or_default();
            rest = skip(after, 8 * words as usize);
        }
        list.table = rest;
        list.blocks = skip(rest, list.entries() * list.entry_bytes);
        list
    }

    /// A bound on the score of the best doc of the whole list.
    pub fn best(&self) -> BlockMax {
        BlockMax::decode(self.least_penalty, self.mean_length)
    }

    pub fn restart(&self) -> Self {
        PostingsReader { next: 0, ..self.clone() }
    }

    /// How many blocks the table lists.
    #[inline]
    fn entries(&self) -> usize {
        if self.entry_bytes == 0 { 0 } else { (self.len as usize).div_ceil(BLOCK_DOCS) }
    }

    #[inline]
    fn entry<const BYTES: usize>(&self, block: usize, offset: usize) -> [u8; BYTES] {
        let bytes = skip(self.table, block * self.entry_bytes + offset);
        bytes.first_chunk().copied().unwrap_or([0; BYTES])
    }

    #[inline]
    fn last_doc(&self, block: usize) -> u32 {
        u32::from_le_bytes(self.entry(block, 0))
    }

    #[inline]
    fn end(&self, block: usize) -> usize {
        // The entry's last eight bytes are one load.
        let bytes = self.entry(block, ENTRY_BYTES - 8);
        (u64::from_le_bytes(bytes) >> (64 - BLOCK_END_BITS)) as usize
    }

    #[inline]
    fn impact_of(&self, block: usize) -> Impact {
        match self.entry_bytes > ENTRY_BYTES {
            true => Impact::decode(self.entry(block, ENTRY_BYTES), self.mean_length),
            false => Impact::UNKNOWN,
        }
    }

    /// The impact of the block that was read last.
    #[inline]
    pub fn impact(&self) -> Impact {
        self.next.checked_sub(1).map_or(Impact::UNKNOWN, |block| self.impact_of(block))
    }

    /// The last doc of the whole list, if there is a table to tell it.
    pub fn last(&self) -> Option<Doc> {
        self.entries().checked_sub(1).map(|block| Doc(self.last_doc(block)))
    }

    /// Passes over the blocks that end before `target`.
    #[inline]
    pub fn skip_to(&mut self, target: Doc) {
        self.next = self.block_of(target, self.next);
    }

    /// The first block from `first` on that does not end before `target`.
    #[inline]
    fn block_of(&self, target: Doc, mut first: usize) -> usize {
        let blocks = self.entries();
        let is_before = |block| self.last_doc(block) < target.0;
        if first >= blocks || !is_before(first) {
            return first;
        }
        // Most seeks are short, so look nearby first.
        let mut reach = 1;
        while first + reach < blocks && is_before(first + reach) {
            first += reach;
            reach *= 2;
        }
        let blocks = first + 1..blocks.min(first + reach);
        let Ok(block) = partition_point(blocks, |block| Ok::<_, Infallible>(is_before(block)));
        block
    }

    /// Passes over blocks for as long as their impacts are not wanted.
    #[inline]
    pub fn skip_until(&mut self, mut is_wanted: impl FnMut(Impact) -> bool) {
        while self.next < self.entries() && !is_wanted(self.impact_of(self.next)) {
            self.next += 1;
        }
    }

    /// The next block's widths, the rest of its bytes, and the doc before it.
    #[inline]
    fn next_block(&self) -> Option<(BlockBitWidths, &'a [u8], Option<u32>)> {
        (self.next * BLOCK_DOCS < self.len as usize).then_some(())?;
        let before = self.next.checked_sub(1);
        let start = before.map_or(0, |block| self.end(block));
        let (header, bytes) = skip(self.blocks, start).split_first_chunk()?;
        let widths = BlockBitWidths::from_header(u16::from_le_bytes(*header));
        Some((widths, bytes, before.map(|block| self.last_doc(block))))
    }

    /// Visits all the docs of the list in these bytes. `docs` is room for a block.
    #[inline(always)]
    pub fn each_chunk_of<E>(
        bytes: &'a [u8],
        docs: &mut [u32; BLOCK_DOCS],
        mut each: impl FnMut(PostingsChunk) -> Result<(), E>,
    ) -> Result<(), E> {
        // Most lists are one short block, which is read sooner than a reader is made.
        if let &[len @ 1..0x80, low, high, ref rest @ ..] = bytes {
            let docs = &mut docs[..len.into()];
            let gaps = BlockBitWidths::from_header(u16::from_le_bytes([low, high])).gaps;
            let is_read = gaps.read(rest, None, docs).is_some();
            return if is_read {
                each(PostingsChunk::Docs(bytemuck::cast_slice(docs)))
            } else {
                Ok(())
            };
        }
        PostingsReader::new(bytes, Bytes::default()).each_chunk(docs, each)
    }

    /// Visits all the docs, in whichever form is at hand. `docs` is room for a block.
    #[inline]
    pub fn each_chunk<E>(
        &mut self,
        docs: &mut [u32; BLOCK_DOCS],
        mut each: impl FnMut(PostingsChunk) -> Result<(), E>,
    ) -> Result<(), E> {
        if !self.bitmap.is_empty() {
            let firsts = (0..).map(|chunk: u32| Doc(64 * WORDS_PER_CHUNK as u32 * chunk));
            let mut pieces = self.bitmap.chunks(WORDS_PER_CHUNK).zip(firsts);
            return pieces
                .try_for_each(|(words, first)| each(PostingsChunk::Bits { first, words }));
        }
        while let Some((widths, bytes, after)) = self.next_block() {
            if let DocGapEncoding::Bitmap = widths.gaps
                && let Some((first, words, _)) = read_bitmap(bytes, after)
            {
                self.next += 1;
                each(PostingsChunk::Bits { first, words })?;
                continue;
            }
            let len = BLOCK_DOCS.min(self.len as usize - self.next * BLOCK_DOCS);
            if widths.gaps.read(bytes, after, &mut docs[..len]).is_none() {
                break;
            }
            self.next += 1;
            each(PostingsChunk::Docs(bytemuck::cast_slice(&docs[..len])))?;
        }
        Ok(())
    }

    /// Moves to the next block, and returns how many docs it has: 0 at the end. It decodes them,
    /// unless they are in the [`bitmap`](Self::bitmap).
    #[inline]
    pub fn enter_block(&mut self, docs: &mut [u32; BLOCK_DOCS]) -> usize {
        let Some((widths, bytes, after)) = self.next_block() else { return 0 };
        let len = BLOCK_DOCS.min(self.len as usize - self.next * BLOCK_DOCS);
        let repeats = match self.bitmap {
            [] => widths.gaps.read(bytes, after, &mut docs[..len]),
            _ => Some(bytes),
        };
        let Some(repeats) = repeats else { return 0 };
        self.repeats = (repeats, widths.repeat);
        self.position_bits = widths.position;
        self.next += 1;
        len
    }

    /// Like the previous function, but it decodes the docs wherever they are.
    pub fn read_block(&mut self, docs: &mut [u32; BLOCK_DOCS]) -> usize {
        let len = self.enter_block(docs);
        if len == 0 || self.bitmap.is_empty() {
            len
        } else {
            self.decode_bitmap_block(&mut docs[..len])
        }
    }

    /// Decodes the docs of the current block from the bitmap, and returns how many they are.
    pub fn decode_bitmap_block(&self, docs: &mut [u32]) -> usize {
        let is_whole =
            decode_bitmap_range(bytemuck::cast_slice_mut(docs), self.bitmap, self.block_range());
        if is_whole { docs.len() } else { 0 }
    }

    /// The docs that the current block of a list with a table covers.
    #[inline]
    pub fn block_range(&self) -> RangeInclusive<u32> {
        let first = self.next.checked_sub(2).map_or(0, |it| self.last_doc(it).wrapping_add(1));
        first..=self.last_doc(self.next.saturating_sub(1))
    }

    /// Prefetches the blocks that some ascending docs would be in, if few of them share a block.
    #[inline]
    pub fn prefetch_blocks(&self, docs: &[Doc]) {
        let (&[first, .., last], Some(end)) = (docs, self.last()) else { return };
        let blocks = u64::from(last.0 - first.0) * self.entries() as u64 / (u64::from(end.0) + 1);
        if blocks < docs.len() as u64 {
            return;
        }
        docs.iter().for_each(|doc| {
            self.bitmap.get(doc.index() / 64).inspect(|word| prefetch::<1>(*word));
        });
        let mut block = self.next;
        for &doc in docs {
            block = self.block_of(doc, block);
            let start = block.checked_sub(1).map_or(0, |before| self.end(before));
            prefetch::<3>(skip(self.blocks, start));
        }
    }

    /// The positions of the block that was read last.
    #[inline]
    pub fn positions(&self) -> Result<PackedSlice<'a>, ReadError> {
        let bytes = if self.position_bits == 0 {
            &[]
        } else if self.entry_bytes == 0 {
            skip(self.repeats.0, run_bytes(self.len as usize, self.repeats.1))
        } else {
            let Range { start, end } = self.position_span();
            self.positions.get(start..end + PADDING_BYTES)?
        };
        prefetch::<2>(bytes);
        Ok(PackedSlice::packed(bytes, self.position_bits))
    }

    /// The same if they are paged, without pinning or loading them.
    fn paged_positions(&self) -> Option<PackedInts<'a>> {
        let start = if self.entry_bytes == 0 {
            // Such a list begins with its length, which takes two bytes only for a whole block.
            let length_bytes = 1 + usize::from(self.len >= 0x80);
            let frequencies_start = length_bytes + self.blocks.len() - self.repeats.0.len();
            frequencies_start + run_bytes(self.len as usize, self.repeats.1)
        } else {
            self.position_span().start
        };
        let bytes = self.positions.skip(start);
        bytes.is_paged().then(|| PackedInts::new(bytes, IntEncoding::packed(self.position_bits)))
    }

    /// Where the positions of the block that was read last are, in a list that has a table.
    #[inline]
    fn position_span(&self) -> Range<usize> {
        let end = |block| {
            let bytes = self.entry(block, TEXT_ENTRY_BYTES - 8);
            (u64::from_le_bytes(bytes) >> (64 - BLOCK_END_BITS)) as usize
        };
        self.next.checked_sub(2).map_or(0, end)..end(self.next.saturating_sub(1))
    }

    /// Decodes the frequencies of the block that was read last, one for each of its docs.
    pub fn read_frequencies(&self, frequencies: &mut [u32]) {
        let (bytes, width_bits) = self.repeats;
        if width_bits == 0 || read_block(bytes, width_bits, frequencies).is_none() {
            return frequencies.fill(1);
        }
        frequencies.iter_mut().for_each(|repeats| *repeats += 1);
    }
}

#[inline]
fn skip(bytes: &[u8], count: usize) -> &[u8] {
    bytes.get(count..).unwrap_or_default()
}
