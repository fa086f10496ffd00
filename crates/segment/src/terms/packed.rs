//! How a segment writes down one term's postings.
//!
//! ```text
//!   list    │ number of docs │ each block's last doc and end │ block │ block │ …
//!   block   │ three widths │ gaps between docs │ frequencies − 1 │ positions │
//! ```
//!
//! Each run of numbers is packed to the width of its largest, which is often 0: for the gaps in the
//! field that the segment is sorted by, and for all that a keyword does not have. Positions are not
//! gaps, so a phrase reads those of one doc without decoding the rest. A list of one block has no
//! table, since most terms are that rare.

use bitpacking::{BitPacker, BitPacker4x};

use super::growing::Occurrence;
use crate::column::{BitWriter, Coding, Lane, partition_point, width_of};
use crate::ids::Doc;

pub(super) const BLOCK_DOCS: usize = BitPacker4x::BLOCK_LEN;

const LAST_DOC: Coding = Coding { stride_bits: 72, ..Coding::packed(32) };
const BLOCK_END: Coding = Coding { stride_bits: 72, offset_bits: 32, ..Coding::packed(40) };
const TABLE_ENTRY_BYTES: usize = 9;

/// Encodes lists, and keeps its buffers from one to the next.
#[derive(Default)]
pub(crate) struct ListWriter {
    list: BitWriter,
    blocks: BitWriter,
    docs: Vec<u32>,
    repeats: Vec<u32>,
}

impl ListWriter {
    /// The list of these occurrences, which are in order, as two pieces.
    pub fn encode(&mut self, occurrences: &[Occurrence]) -> [&[u8]; 2] {
        let len = by_doc(occurrences).count();
        self.list.clear();
        self.blocks.clear();
        push_varint(&mut self.list, len as u32);
        let (mut rest, mut last) = (occurrences, None);
        while !rest.is_empty() {
            rest = self.push_block(rest, last);
            last = self.docs.last().copied();
            if len > BLOCK_DOCS {
                self.list.push(last.unwrap_or(0).into(), LAST_DOC.width_bits);
                self.list.push(self.blocks.finish().len() as u64, BLOCK_END.width_bits);
            }
        }
        [self.list.finish(), self.blocks.finish()]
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
        let positions = all[..taken].iter().map(|occurrence| occurrence.position);
        let widths = Widths {
            gap: widest(gaps(&self.docs, after)),
            repeat: widest(self.repeats.iter().copied()),
            position: widest(positions.clone()),
        };
        let out = &mut self.blocks;
        out.push(widths.to_header().into(), 16);
        if self.docs.len() == BLOCK_DOCS {
            let mut bytes = [0; 4 * BLOCK_DOCS];
            let len = BitPacker4x::new()
                .compress_strictly_sorted(after, &self.docs, &mut bytes, widths.gap);
            out.push_bytes(&bytes[..len]);
        } else {
            push_run(out, gaps(&self.docs, after), widths.gap);
        }
        push_run(out, self.repeats.iter().copied(), widths.repeat);
        push_run(out, positions, widths.position);
        &all[taken..]
    }
}

fn by_doc(occurrences: &[Occurrence]) -> impl Iterator<Item = &[Occurrence]> {
    occurrences.chunk_by(|a, b| a.doc == b.doc)
}

/// How many docs are passed over before each.
fn gaps(docs: &[u32], after: Option<u32>) -> impl Iterator<Item = u32> {
    let mut next = after.map_or(0, |doc| doc + 1);
    docs.iter().map(move |&doc| doc - std::mem::replace(&mut next, doc + 1))
}

fn widest(numbers: impl Iterator<Item = u32>) -> u8 {
    width_of(numbers.fold(0, |all, number| all | number).into())
}

fn push_run(out: &mut BitWriter, numbers: impl Iterator<Item = u32>, width_bits: u8) {
    if width_bits > 0 {
        numbers.for_each(|number| out.push(number.into(), width_bits));
        out.finish();
    }
}

fn push_varint(out: &mut BitWriter, mut number: u32) {
    while number >= 0x80 {
        out.push(u64::from(number & 0x7f | 0x80), 8);
        number >>= 7;
    }
    out.push(number.into(), 8);
}

fn split_varint(bytes: &[u8]) -> (u32, &[u8]) {
    let len = bytes.iter().take(5).position(|&byte| byte < 0x80).map_or(0, |last| last + 1);
    let (digits, rest) = bytes.split_at(len);
    (digits.iter().rev().fold(0, |number, &digit| number << 7 | u32::from(digit & 0x7f)), rest)
}

struct Widths {
    gap: u8,
    repeat: u8,
    position: u8,
}

impl Widths {
    /// No text has 2³¹ words, so five bits will do for the last two.
    fn to_header(&self) -> u16 {
        u16::from(self.gap) | u16::from(self.repeat) << 6 | u16::from(self.position) << 11
    }

    fn from_header(header: u16) -> Self {
        let gap = (header as u8 & 63).min(32);
        Widths { gap, repeat: (header >> 6) as u8 & 31, position: (header >> 11) as u8 }
    }
}

/// A list, and how far it has been read.
#[derive(Clone)]
pub(super) struct ListReader<'a> {
    pub len: u32,
    table: &'a [u8],
    blocks: &'a [u8],
    next: usize,
    /// Of the block that was read last.
    pub frequencies: Lane<'a>,
    pub positions: Lane<'a>,
}

impl<'a> ListReader<'a> {
    /// `bytes` may go on beyond the list.
    pub fn new(bytes: &'a [u8]) -> Self {
        let (len, rest) = split_varint(bytes);
        let blocks = (len as usize).div_ceil(BLOCK_DOCS);
        let table_bytes = if blocks > 1 { blocks * TABLE_ENTRY_BYTES } else { 0 };
        let (frequencies, positions) = Default::default();
        let blocks = skip(rest, table_bytes);
        ListReader { len, table: rest, blocks, next: 0, frequencies, positions }
    }

    /// Passes over the blocks that end before `target`.
    pub fn skip_to(&mut self, target: Doc) {
        let blocks = (self.len as usize).div_ceil(BLOCK_DOCS);
        let last_docs = Lane::new(self.table, LAST_DOC);
        let is_before = |block| last_docs.get(block) < i64::from(target.0);
        if blocks > 1 && self.next < blocks && is_before(self.next) {
            // Most seeks are short, so look nearby first.
            let mut reach = 1;
            while self.next + reach < blocks && is_before(self.next + reach) {
                self.next += reach;
                reach *= 2;
            }
            self.next = partition_point(self.next + 1..blocks.min(self.next + reach), is_before);
        }
    }

    /// Decodes the next block's docs, and returns how many it has: 0 at the end.
    pub fn read_block(&mut self, docs: &mut [u32; BLOCK_DOCS]) -> usize {
        let len = (self.len as usize).saturating_sub(self.next * BLOCK_DOCS).min(BLOCK_DOCS);
        let before = self.next.checked_sub(1).filter(|_| len > 0);
        let after = before.map(|block| Lane::new(self.table, LAST_DOC).get(block) as u32);
        let start = before.map_or(0, |block| Lane::new(self.table, BLOCK_END).get(block) as usize);
        let Some((header, bytes)) = skip(self.blocks, start).split_first_chunk() else { return 0 };
        let widths = Widths::from_header(u16::from_le_bytes(*header));
        let run_bytes = |width_bits: u8| (len * usize::from(width_bits)).div_ceil(8);
        let Some(rest) = bytes.get(run_bytes(widths.gap)..) else { return 0 };
        if len == BLOCK_DOCS {
            BitPacker4x::new().decompress_strictly_sorted(after, bytes, docs, widths.gap);
        } else {
            let (gaps, mut last) = (Lane::packed(bytes, widths.gap), after.unwrap_or(u32::MAX));
            for (place, doc) in docs[..len].iter_mut().enumerate() {
                last = last.wrapping_add(gaps.get(place) as u32).wrapping_add(1);
                *doc = last;
            }
        }
        self.frequencies = Lane::new(rest, Coding { base: 1, ..Coding::packed(widths.repeat) });
        self.positions = Lane::packed(skip(rest, run_bytes(widths.repeat)), widths.position);
        self.next += usize::from(len > 0);
        len
    }
}

fn skip(bytes: &[u8], count: usize) -> &[u8] {
    bytes.get(count..).unwrap_or_default()
}
