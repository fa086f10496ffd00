//! A segment's file while it is being written, from front to back.

use std::fs::File;
use std::io::{self, Write};

use crate::column::{BitWriter, Coding, Spans};
use crate::segment::layout::{
    FORMAT, LaneId, LaneLayout, Layout, MAGIC, SpansLayout, StringsLayout,
};

/// The file is written a whole huge page at a time, so that the kernel can cache it in those.
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Commits wait for the log's fsyncs, which queue behind ours. So ours are kept short.
const SYNC_EVERY_BYTES: usize = 8 << 20;

/// How wide the lanes that lie among each other may be together. Wider records bring fields that
/// nobody counts into the cache, and slow the scanning of any one lane: see `journal/segment-format.md`.
const RECORD_BITS: u16 = 96;

/// Lanes wider than this lie alone. They are ids and measurements, and seldom what is counted.
const SHARED_LANE_BITS: u8 = 32;

/// A lane's value at each index, or `None` where any value will do.
type Values<'a> = Box<dyn Fn(usize) -> Option<i64> + 'a>;

pub(super) struct Sink<'a> {
    file: File,
    buffer: Vec<u8>,
    flushed_bytes: usize,
    checksum: crc32fast::Hasher,
    lanes: Vec<LaneLayout>,
    docs: usize,
    /// Lanes with a value for each doc, which wait until all are known.
    columns: Vec<(LaneId, Values<'a>)>,
}

impl<'a> Sink<'a> {
    pub fn new(file: File, docs: usize) -> Self {
        let buffer = [&MAGIC[..], &FORMAT.to_le_bytes()].concat();
        let (checksum, lanes, columns) = Default::default();
        Sink { file, buffer, flushed_bytes: 0, checksum, lanes, docs, columns }
    }

    /// Writes a lane of `len` values now.
    pub fn lane(&mut self, len: usize, value: impl Fn(usize) -> i64) -> io::Result<LaneId> {
        let id = self.name_lane(Coding::fitting((0..len).map(&value)));
        self.records(len, &[(id, Box::new(|at| Some(value(at))))])?;
        Ok(id)
    }

    /// Promises a lane with a value for each doc.
    pub fn column(&mut self, value: impl Fn(usize) -> Option<i64> + 'a) -> LaneId {
        let id = self.name_lane(Coding::fitting((0..self.docs).filter_map(&value)));
        if self.coding(id).width_bits > 0 {
            self.columns.push((id, Box::new(value)));
        }
        id
    }

    /// Writes the spans with these ends.
    pub fn spans(&mut self, ends: &[usize]) -> io::Result<SpansLayout> {
        let base = |block: usize| ends[block * Spans::BLOCK] as i64;
        Ok(SpansLayout {
            bases: self.lane(ends.len().div_ceil(Spans::BLOCK), base)?,
            ends: self.lane(ends.len(), |at| ends[at] as i64 - base(at / Spans::BLOCK))?,
        })
    }

    /// Writes a run of strings. Nothing else can be written until it ends.
    pub fn strings(&mut self) -> StringsSink<'_, 'a> {
        StringsSink { start: self.position(), ends: Vec::new(), sink: self }
    }

    /// Writes the promised lanes, and returns where every lane lies. The narrowest are put together
    /// first, because few values are what makes a field a facet.
    pub fn finish_lanes(&mut self) -> io::Result<Vec<LaneLayout>> {
        let mut columns = std::mem::take(&mut self.columns);
        columns.sort_by_key(|&(id, _)| self.coding(id).width_bits);
        let mut rest = &columns[..];
        while !rest.is_empty() {
            let mut bits = 0;
            let sharing = rest.iter().take_while(|&&(id, _)| {
                let width_bits = self.coding(id).width_bits;
                bits += u16::from(width_bits);
                width_bits <= SHARED_LANE_BITS && bits <= RECORD_BITS
            });
            let together;
            (together, rest) = rest.split_at(sharing.count().max(1));
            self.records(self.docs, together)?;
        }
        Ok(std::mem::take(&mut self.lanes))
    }

    /// Ends the file and syncs it.
    pub fn finish(mut self, layout: &Layout) -> io::Result<()> {
        let start = self.position() as u64;
        self.write(&postcard::to_stdvec(layout).map_err(io::Error::other)?)?;
        self.write(&start.to_le_bytes())?;
        self.checksum.update(&self.buffer);
        self.buffer.extend(self.checksum.finalize().to_le_bytes());
        self.file.write_all(&self.buffer)?;
        self.file.sync_all()
    }

    /// Writes `len` records, each with one value of each lane.
    fn records(&mut self, len: usize, lanes: &[(LaneId, Values<'_>)]) -> io::Result<()> {
        let codings: Vec<Coding> = lanes.iter().map(|&(id, _)| self.coding(id)).collect();
        let stride_bits = codings.iter().map(|coding| u16::from(coding.width_bits)).sum();
        let (start, mut offset_bits) = (self.position(), 0);
        for ((id, _), &coding) in lanes.iter().zip(&codings) {
            let coding = Coding { stride_bits, offset_bits, ..coding };
            self.lanes[id.0 as usize] = LaneLayout { start, coding };
            offset_bits += u16::from(coding.width_bits);
        }
        // A multiple of eight records ends on a whole byte.
        const BATCH: usize = 1024;
        let mut bits = BitWriter::default();
        for first in (0..len).step_by(BATCH) {
            bits.clear();
            for at in first..len.min(first + BATCH) {
                for ((_, value), coding) in lanes.iter().zip(&codings) {
                    bits.push(value(at).map_or(0, |value| coding.code(value)), coding.width_bits);
                }
            }
            self.write(bits.finish())?;
        }
        Ok(())
    }

    fn name_lane(&mut self, coding: Coding) -> LaneId {
        self.lanes.push(LaneLayout { start: 0, coding });
        LaneId(self.lanes.len() as u32 - 1)
    }

    fn coding(&self, id: LaneId) -> Coding {
        self.lanes[id.0 as usize].coding
    }

    fn position(&self) -> usize {
        self.flushed_bytes + self.buffer.len()
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.buffer.extend_from_slice(bytes);
        let whole = self.buffer.len() - self.buffer.len() % HUGE_PAGE_BYTES;
        if whole > 0 {
            self.checksum.update(&self.buffer[..whole]);
            self.file.write_all(&self.buffer[..whole])?;
            if self.flushed_bytes % SYNC_EVERY_BYTES + whole >= SYNC_EVERY_BYTES {
                self.file.sync_data()?;
            }
            self.flushed_bytes += whole;
            self.buffer.drain(..whole);
        }
        Ok(())
    }
}

pub(super) struct StringsSink<'s, 'a> {
    sink: &'s mut Sink<'a>,
    start: usize,
    ends: Vec<usize>,
}

impl StringsSink<'_, '_> {
    /// Writes one string, which comes in pieces.
    pub fn push(&mut self, pieces: &[&[u8]]) -> io::Result<()> {
        pieces.iter().try_for_each(|piece| self.sink.write(piece))?;
        self.ends.push(self.sink.position() - self.start);
        Ok(())
    }

    pub fn finish(self) -> io::Result<StringsLayout> {
        Ok(StringsLayout { start: self.start, spans: self.sink.spans(&self.ends)? })
    }
}
