//! The format of one term's postings in a segment.
//!
//! ```text
//!   list    │ number of docs │ flags │ best score │ bitmap │ table │ block │ block │ …
//!   table   │ each block's last doc, end and impact │
//!   block   │ three widths │ docs, as gaps │ frequencies − 1 │ positions │
//! ```
//!
//! Each sequence of numbers is bit-packed to the width of its largest. That width is often 0: for
//! the gaps in the field that the segment is sorted by, and for a keyword's frequencies and
//! positions. Positions are not delta-encoded, so a phrase query reads those of one doc without
//! decoding the rest. The table is a skip list. A list of one block, which is what most terms have,
//! has no table. Only text has a best score and [impacts](Impact).
//!
//! A dense list stores all its docs in one bitmap, and none in its blocks. It can then be
//! intersected, united and counted at the speed of memory, and any doc is looked up with one load.

use std::ops::RangeInclusive;

use super::doc_gaps::{
    BLOCK_DOCS, DocGapEncoding, push_block, push_run, read_bitmap, read_block, run_bytes, widest,
};
use super::impact::{BlockMax, Impact, Norms};
use super::postings::PostingsChunk;
use crate::bitmap::decode_bitmap_range;
use crate::column::{BitWriter, PackedInts, partition_point};
use crate::ids::Doc;
use crate::occurrence::{Occurrence, by_doc};
use crate::simd::prefetch;

const LAST_DOC_BITS: u8 = 32;
const BLOCK_END_BITS: u8 = 40;
/// The size of an entry of the table, without an impact.
const ENTRY_BYTES: usize = (LAST_DOC_BITS + BLOCK_END_BITS) as usize / 8;
/// The flags of a list that has a table.
const HAS_IMPACTS: u8 = 1;
const HAS_BITMAP: u8 = 2;
/// A list gets a bitmap if that takes at most this many times the bytes that its docs take in
/// blocks.
const MAX_BITMAP_GROWTH: usize = 2;
/// A list's bitmap is visited this many words at a time.
const WORDS_PER_CHUNK: usize = 512;
/// The prefetch distance, in blocks.
const BLOCKS_AHEAD: usize = 6;

/// Encodes lists, and keeps its buffers from one to the next.
#[derive(Default)]
pub(crate) struct PostingsWriter {
    /// How many docs of the list have been written.
    len: usize,
    head: BitWriter,
    table: BitWriter,
    blocks: BitWriter,
    /// Those of the last block.
    docs: Vec<u32>,
    repeats: Vec<u32>,
    norms: Option<Norms>,
    /// How many bytes of `blocks` are docs.
    doc_bytes: usize,
    /// The least of the blocks' penalties, as an [`Impact`] keeps it.
    least_penalty: u16,
}

impl PostingsWriter {
    /// Given each doc's length, it writes impacts too.
    pub fn new(norms: Option<Norms>) -> Self {
        PostingsWriter { norms, ..PostingsWriter::default() }
    }

    /// Takes whole blocks from the front of the list's next `occurrences`, which are in order and
    /// end with the last of a doc. It leaves at least one, and at most a block.
    pub fn push(&mut self, occurrences: &mut Vec<Occurrence>) {
        let blocks = by_doc(occurrences).count().saturating_sub(1) / BLOCK_DOCS;
        let rest = (0..blocks).fold(&occurrences[..], |rest, _| self.push_next(rest));
        occurrences.drain(..occurrences.len() - rest.len());
    }

    /// Ends the list with these occurrences, of which there is at least one, and gives it in
    /// pieces.
    pub fn finish(&mut self, mut rest: &[Occurrence]) -> [&[u8]; 3] {
        while !rest.is_empty() {
            rest = self.push_next(rest);
        }
        self.head.clear();
        push_varint(&mut self.head, self.len as u32);
        if self.len > BLOCK_DOCS {
            self.push_entry();
            let bitmap_words = self.docs[self.docs.len() - 1] as usize / 64 + 1;
            let has_bitmap = 8 * bitmap_words <= MAX_BITMAP_GROWTH * self.doc_bytes;
            let impacts_flag = if self.norms.is_some() { HAS_IMPACTS } else { 0 };
            self.head.push_bytes(&[impacts_flag | if has_bitmap { HAS_BITMAP } else { 0 }]);
            if let Some(norms) = &self.norms {
                self.head.push_bytes(&self.least_penalty.to_le_bytes());
                self.head.push_bytes(&norms.mean_length.to_le_bytes());
            }
            if has_bitmap {
                self.move_docs_to_bitmap(bitmap_words);
            }
        }
        self.len = 0;
        [self.head.finish(), self.table.finish(), self.blocks.finish()]
    }

    /// Writes the finished blocks again without their docs, and adds a bitmap of those to the head.
    fn move_docs_to_bitmap(&mut self, words: usize) {
        let mut old_table = std::mem::take(&mut self.table);
        let mut old_blocks = std::mem::take(&mut self.blocks);
        let mut old = PostingsReader {
            len: self.len as u32,
            table: old_table.finish(),
            entry_bytes: ENTRY_BYTES + if self.norms.is_some() { Impact::BYTES } else { 0 },
            blocks: old_blocks.finish(),
            ..PostingsReader::new(&[])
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
    fn push_next<'a>(&mut self, occurrences: &'a [Occurrence]) -> &'a [Occurrence] {
        let after = self.docs.last().copied().filter(|_| self.len > 0);
        if after.is_some() {
            self.push_entry();
        } else {
            self.table.clear();
            self.blocks.clear();
            self.doc_bytes = 0;
            self.least_penalty = u16::MAX;
        }
        let rest = self.push_block(occurrences, after);
        self.len += self.docs.len();
        rest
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
        }
    }

    /// Returns the occurrences that are left for later blocks.
    fn push_block<'a>(&mut self, all: &'a [Occurrence], after: Option<u32>) -> &'a [Occurrence] {
        self.docs.clear();
        self.repeats.clear();
        let mut taken = 0;
        for run in by_doc(all).take(BLOCK_DOCS) {
            self.docs.push(run[0].doc.0);
            self.repeats.push(run.len() as u32 - 1);
            taken += run.len();
        }
        assert!(u32::try_from(taken).is_ok(), "a reader numbers a block's positions in 32 bits");
        let positions = all[..taken].iter().map(|occurrence| occurrence.position);
        let widths = BlockBitWidths {
            gaps: DocGapEncoding::choose(&self.docs, after),
            repeat: widest(self.repeats.iter().copied()),
            position: widest(positions.clone()),
        };
        let out = &mut self.blocks;
        out.push(widths.to_header().into(), 16);
        let docs_start = out.len_bytes();
        widths.gaps.write(out, &self.docs, after);
        self.doc_bytes += out.len_bytes() - docs_start;
        push_block(out, &self.repeats, widths.repeat);
        push_run(out, positions, widths.position);
        &all[taken..]
    }
}

fn push_varint(out: &mut BitWriter, mut number: u32) {
    while number >= 0x80 {
        out.push(u64::from(number & 0x7f | 0x80), 8);
        number >>= 7;
    }
    out.push(number.into(), 8);
}

#[inline]
fn split_varint(bytes: &[u8]) -> (u32, &[u8]) {
    if let [only @ 0..0x80, rest @ ..] = bytes {
        return ((*only).into(), rest);
    }
    let len = bytes.iter().take(5).position(|&byte| byte < 0x80).map_or(0, |last| last + 1);
    let (digits, rest) = bytes.split_at(len);
    (digits.iter().rev().fold(0, |number, &digit| number << 7 | u32::from(digit & 0x7f)), rest)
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
    pub positions: PackedInts<'a>,
}

impl<'a> PostingsReader<'a> {
    /// `bytes` may go on beyond the list.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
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
            positions: PackedInts::default(),
        };
        let Some((&flags, mut rest)) = rest.split_first().filter(|_| len as usize > BLOCK_DOCS)
        else {
            return list;
        };
        list.entry_bytes = ENTRY_BYTES;
        if flags & HAS_IMPACTS != 0
            && let Some((&[low, high, mean_length @ ..], after)) = rest.split_first_chunk::<6>()
        {
            list.entry_bytes += Impact::BYTES;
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

    /// How many docs the list in these bytes has.
    #[inline]
    pub fn len_of(bytes: &[u8]) -> u32 {
        split_varint(bytes).0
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
        partition_point(first + 1..blocks.min(first + reach), is_before)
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
        // Positions lie between the blocks' docs, so the hardware prefetcher does not find the next
        // blocks.
        if self.next + BLOCKS_AHEAD < self.entries() {
            prefetch::<3>(skip(self.blocks, self.end(self.next + BLOCKS_AHEAD - 1)));
        }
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
        PostingsReader::new(bytes).each_chunk(docs, each)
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
        self.positions =
            PackedInts::packed(skip(repeats, run_bytes(len, widths.repeat)), widths.position);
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

    /// Decodes the frequencies of the block that was read last, one for each of its docs.
    pub fn read_frequencies(&self, frequencies: &mut [u32]) {
        let (bytes, width_bits) = self.repeats;
        if width_bits == 0 || read_block(bytes, width_bits, frequencies).is_none() {
            return frequencies.fill(1);
        }
        frequencies.iter_mut().for_each(|repeats| *repeats += 1);
    }
}

/// Reads every occurrence of a term, from first to last, for the segment writer.
pub(crate) struct OccurrenceReader<'a>(RemainingOccurrences<'a>);

enum RemainingOccurrences<'a> {
    Growing(&'a [Occurrence]),
    Sealed(PostingsReader<'a>),
}

/// Buffers for one block. Most lists have one or two docs, so the buffers are reused.
pub(crate) struct DecodeBuffers {
    docs: [u32; BLOCK_DOCS],
    frequencies: [u32; BLOCK_DOCS],
}

impl DecodeBuffers {
    pub fn new() -> Self {
        DecodeBuffers { docs: [0; BLOCK_DOCS], frequencies: [0; BLOCK_DOCS] }
    }
}

impl<'a> OccurrenceReader<'a> {
    pub(super) fn growing(occurrences: &'a [Occurrence]) -> Self {
        OccurrenceReader(RemainingOccurrences::Growing(occurrences))
    }

    pub(super) fn sealed(list: PostingsReader<'a>) -> Self {
        OccurrenceReader(RemainingOccurrences::Sealed(list))
    }

    /// An upper bound on the number of its docs.
    pub fn len(&self) -> usize {
        match &self.0 {
            RemainingOccurrences::Growing(occurrences) => occurrences.len(),
            RemainingOccurrences::Sealed(list) => list.len as usize,
        }
    }

    /// Appends a segment's next block, or the whole of a tail's list. False at the end.
    #[inline]
    pub fn read_more(&mut self, decoder: &mut DecodeBuffers, into: &mut Vec<Occurrence>) -> bool {
        let list = match &mut self.0 {
            RemainingOccurrences::Sealed(list) if list.next * BLOCK_DOCS < list.len as usize => {
                list
            }
            RemainingOccurrences::Sealed(_) => return false,
            RemainingOccurrences::Growing(occurrences) => {
                into.extend_from_slice(occurrences);
                return !std::mem::take(occurrences).is_empty();
            }
        };
        let len = list.read_block(&mut decoder.docs);
        let docs = &decoder.docs[..len];
        let frequencies = &mut decoder.frequencies[..len];
        let occurrence =
            |(at, doc)| Occurrence { doc: Doc(doc), position: list.positions.get(at) as u32 };
        if list.repeats.1 == 0 {
            into.extend(docs.iter().copied().enumerate().map(occurrence));
        } else {
            list.read_frequencies(frequencies);
            let runs = docs.iter().zip(frequencies);
            let docs = runs.flat_map(|(&doc, times)| std::iter::repeat_n(doc, *times as usize));
            docs.enumerate().for_each(|found| into.push(occurrence(found)));
        }
        len > 0
    }
}

#[inline]
fn skip(bytes: &[u8], count: usize) -> &[u8] {
    bytes.get(count..).unwrap_or_default()
}
