//! A segment's file while it is being written, from front to back.

use std::fs::File;
use std::io::{self, Write};

use super::ascending::Ascending;
use super::order::Order;
use super::window::Window;
use crate::column::{BitWriter, Coding, Lane, Spans};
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

/// A lane also gets a packed copy if its records are at least this many times as wide as it is.
const MIN_COPY_RATIO: u16 = 6;

/// A lane's value for each doc of a window.
type Values<'a> = Box<dyn Fn(&Window) -> Vec<i64> + 'a>;

pub(super) struct Sink<'a> {
    file: File,
    buffer: Vec<u8>,
    flushed_bytes: usize,
    checksum: crc32fast::Hasher,
    lanes: Vec<LaneLayout>,
    order: &'a Order,
    /// Lanes with a value for each doc, which wait until all are known.
    columns: Vec<(LaneId, Values<'a>)>,
    /// Those of them that are to lie alone.
    apart: Vec<u32>,
}

impl<'a> Sink<'a> {
    pub fn new(file: File, order: &'a Order) -> Self {
        let buffer = [&MAGIC[..], &FORMAT.to_le_bytes()].concat();
        let (checksum, lanes, columns) = Default::default();
        Sink { file, buffer, flushed_bytes: 0, checksum, lanes, order, columns, apart: Vec::new() }
    }

    /// Writes a lane now.
    pub fn lane(&mut self, values: impl Iterator<Item = i64> + Clone) -> io::Result<LaneId> {
        self.coded(Coding::fitting(values.clone()), values)
    }

    /// The same, with a coding that is known to fit.
    pub fn coded(
        &mut self,
        coding: Coding,
        values: impl Iterator<Item = i64>,
    ) -> io::Result<LaneId> {
        // A multiple of eight values ends on a whole byte.
        const BATCH: usize = 4096;
        let id = self.name_lane(coding);
        let mut bits = BitWriter::default();
        self.lanes[id.0 as usize].start = self.position();
        for (value, count) in values.zip(1_usize..) {
            bits.push(coding.code(value), coding.width_bits);
            if count.is_multiple_of(BATCH) {
                self.write(bits.finish())?;
                bits.clear();
            }
        }
        self.write(bits.finish()).map(|()| id)
    }

    /// Promises a lane with a value for each doc.
    pub fn column(&mut self, values: impl Fn(&Window) -> Vec<i64> + 'a) -> LaneId {
        let id = self.name_lane(Coding::fitting(self.order.windows().flat_map(|it| values(&it))));
        if self.coding(id).width_bits > 0 {
            self.columns.push((id, Box::new(values)));
        }
        id
    }

    /// Promises a lane with the values that each input has in one of `lanes`.
    pub fn copy(&mut self, lanes: Vec<Lane<'a>>) -> LaneId {
        let constant = lanes.first().and_then(Lane::as_constant);
        match constant.filter(|_| lanes.iter().all(|lane| lane.as_constant() == constant)) {
            Some(value) => self.name_lane(Coding::fitting([value].into_iter())),
            None => self.column(move |window| window.values(&lanes)),
        }
    }

    /// Keeps a promised lane from lying among others, because it is read without them.
    pub fn keep_apart(&mut self, id: LaneId) -> LaneId {
        self.apart.push(id.0);
        id
    }

    /// Writes the spans with these ends.
    pub fn spans(&mut self, ends: &Ascending) -> io::Result<SpansLayout> {
        let bases: Vec<i64> = ends.iter().step_by(Spans::BLOCK).map(|end| end as i64).collect();
        let distances =
            ends.iter().enumerate().map(|(at, end)| end as i64 - bases[at / Spans::BLOCK]);
        Ok(SpansLayout { bases: self.lane(bases.iter().copied())?, ends: self.lane(distances)? })
    }

    /// Writes a run of strings. Nothing else can be written until it ends.
    pub fn strings(&mut self) -> StringsSink<'_, 'a> {
        StringsSink { start: self.position(), ends: Ascending::default(), sink: self }
    }

    /// Writes the promised lanes, and returns where every lane lies. The narrowest are put together
    /// first, because few values are what makes a field a facet.
    pub fn finish_lanes(&mut self) -> io::Result<Vec<LaneLayout>> {
        let promised = std::mem::take(&mut self.columns);
        // A lane of one bit that lies alone is a bitmap, which a filter reads 64 docs at a time.
        let is_apart = |id: LaneId| self.apart.contains(&id.0) || self.coding(id).width_bits == 1;
        let (apart, mut columns): (Vec<_>, Vec<_>) =
            promised.into_iter().partition(|it| is_apart(it.0));
        apart.chunks(1).try_for_each(|lane| self.records(lane))?;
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
            self.records(together)?;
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

    /// Writes a record for each doc, with its value of each lane.
    fn records(&mut self, lanes: &[(LaneId, Values<'_>)]) -> io::Result<()> {
        let codings: Vec<Coding> = lanes.iter().map(|&(id, _)| self.coding(id)).collect();
        let stride_bits = codings.iter().map(|coding| u16::from(coding.width_bits)).sum();
        let start = self.position();
        let mut offset_bits = 0;
        for ((id, _), &coding) in lanes.iter().zip(&codings) {
            let coding = Coding { stride_bits, offset_bits, ..coding };
            self.lanes[id.0 as usize] = LaneLayout { start, coding, copy_offset: 0 };
            offset_bits += u16::from(coding.width_bits);
        }
        let mut bits = BitWriter::default();
        let copy = |coding: &Coding| {
            (MIN_COPY_RATIO * u16::from(coding.width_bits) <= stride_bits).then(BitWriter::default)
        };
        let mut copies = Vec::from_iter(codings.iter().map(copy));
        for window in self.order.windows() {
            let mut records = Vec::new();
            for ((id, values), copy) in lanes.iter().zip(&mut copies) {
                let values = values(&window);
                let coding = self.coding(*id);
                records.resize(values.len(), 0_u128);
                for (record, value) in records.iter_mut().zip(values) {
                    let code = coding.code(value);
                    *record |= u128::from(code) << coding.offset_bits;
                    copy.iter_mut().for_each(|copy| copy.push(code, coding.width_bits));
                }
            }
            let low_bits = u16::min(stride_bits, 64);
            for record in records {
                bits.push(record as u64, low_bits as u8);
                bits.push((record >> 64) as u64, (stride_bits - low_bits) as u8);
            }
            // A whole window ends on a whole byte.
            self.write(bits.finish())?;
            bits.clear();
        }
        for ((id, _), copy) in lanes.iter().zip(copies) {
            if let Some(mut copy) = copy {
                self.lanes[id.0 as usize].copy_offset = self.position() - start;
                copy.finish().chunks(HUGE_PAGE_BYTES).try_for_each(|bytes| self.write(bytes))?;
            }
        }
        Ok(())
    }

    fn name_lane(&mut self, coding: Coding) -> LaneId {
        self.lanes.push(LaneLayout { coding, ..LaneLayout::default() });
        LaneId(self.lanes.len() as u32 - 1)
    }

    fn coding(&self, id: LaneId) -> Coding {
        self.lanes[id.0 as usize].coding
    }

    pub fn position(&self) -> usize {
        self.flushed_bytes + self.buffer.len()
    }

    #[inline]
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= HUGE_PAGE_BYTES {
            let whole = self.buffer.len() - self.buffer.len() % HUGE_PAGE_BYTES;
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
    ends: Ascending,
}

impl StringsSink<'_, '_> {
    /// Writes one string, which comes in pieces.
    pub fn push(&mut self, pieces: &[&[u8]]) -> io::Result<()> {
        pieces.iter().filter(|it| !it.is_empty()).try_for_each(|piece| self.sink.write(piece))?;
        self.ends.push(self.sink.position() - self.start);
        Ok(())
    }

    pub fn finish(self) -> io::Result<StringsLayout> {
        Ok(StringsLayout { start: self.start, spans: self.sink.spans(&self.ends)? })
    }
}
