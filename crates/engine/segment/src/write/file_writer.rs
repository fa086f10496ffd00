//! Writes a segment's file sequentially, and lays out its packed arrays.

use std::fs::File;
use std::io;

use itertools::Itertools;
use snapdex_schema::FieldId;

use super::delta_varint_list::DeltaVarintList;
use super::doc_order::DocOrder;
use super::doc_window::DocWindow;
use crate::column::{BitWriter, IntEncoding, OffsetTable, PackedInts};
use crate::error::ReadError;
use crate::segment::container::{ContainerWriter, Section};
use crate::segment::layout::{
    ColumnsLayout, OffsetTableLayout, PackedIntsId, PackedIntsLayout, StringArrayLayout,
};

/// The maximum total width of interleaved arrays. Wider records bring unused fields into the cache,
/// and slow down the scan of any one field: see `journal/segment-format.md`.
const RECORD_BITS: u16 = 96;

/// Wider arrays are not interleaved. They are ids and measurements, which are seldom facets.
const MAX_INTERLEAVED_BITS: u8 = 32;

/// An array also gets a packed copy if its records are at least this many times as wide as it is.
const MIN_COPY_RATIO: u16 = 6;

/// Computes a column's value for each doc of a window.
type WindowValuesFn<'a> = Box<dyn Fn(&DocWindow) -> Result<Vec<i64>, ReadError> + 'a>;

pub(super) struct SegmentFileWriter<'a> {
    pub file: ContainerWriter,
    int_arrays: Vec<PackedIntsLayout>,
    order: &'a DocOrder,
    /// The columns, which are written only once all their widths are known.
    columns: Vec<(PackedIntsId, WindowValuesFn<'a>)>,
    /// The columns that must not be interleaved.
    apart: Vec<u32>,
}

impl<'a> SegmentFileWriter<'a> {
    pub fn new(file: File, order: &'a DocOrder) -> Self {
        let (int_arrays, columns, apart) = Default::default();
        SegmentFileWriter { file: ContainerWriter::new(file), int_arrays, order, columns, apart }
    }

    /// Makes a section of what `write` writes, for a field or for the whole segment.
    pub fn section<S: Section>(
        &mut self,
        field: Option<FieldId>,
        write: impl FnOnce(&mut Self) -> io::Result<S>,
    ) -> io::Result<()> {
        let descriptor = write(self)?;
        self.file.end_section(field, &descriptor)
    }

    /// Writes an array now.
    pub fn ints(&mut self, values: impl Iterator<Item = i64> + Clone) -> io::Result<PackedIntsId> {
        self.coded(IntEncoding::fitting(values.clone()), values)
    }

    /// Like the previous function, with a encoding that is known to fit.
    pub fn coded(
        &mut self,
        encoding: IntEncoding,
        values: impl Iterator<Item = i64>,
    ) -> io::Result<PackedIntsId> {
        // A multiple of eight values ends on a whole byte.
        const BATCH: usize = 4096;
        let id = self.allocate_id(encoding);
        let mut bits = BitWriter::default();
        self.int_arrays[id.0 as usize].start = self.file.position();
        for (value, count) in values.zip(1_usize..) {
            bits.push(encoding.code(value), encoding.width_bits);
            if count.is_multiple_of(BATCH) {
                self.file.write(bits.finish())?;
                bits.clear();
            }
        }
        self.file.write(bits.finish()).map(|()| id)
    }

    /// Registers a column with a value for each doc. It is written by
    /// [`finish_columns`](Self::finish_columns).
    pub fn column(
        &mut self,
        values: impl Fn(&DocWindow) -> Result<Vec<i64>, ReadError> + 'a,
    ) -> Result<PackedIntsId, ReadError> {
        let windows = self.order.windows().map(|window| values(&window));
        let encoding = windows.process_results(|all| IntEncoding::fitting(all.flatten()))?;
        let id = self.allocate_id(encoding);
        if self.encoding(id).width_bits > 0 {
            self.columns.push((id, Box::new(values)));
        }
        Ok(id)
    }

    /// Registers a column whose values come from one array for each input.
    pub fn copy(&mut self, int_arrays: Vec<PackedInts<'a>>) -> Result<PackedIntsId, ReadError> {
        let constant = int_arrays.first().and_then(PackedInts::as_constant);
        match constant.filter(|_| int_arrays.iter().all(|ints| ints.as_constant() == constant)) {
            Some(value) => Ok(self.allocate_id(IntEncoding::fitting([value].into_iter()))),
            None => self.column(move |window| window.values(&int_arrays)),
        }
    }

    /// Keeps a registered column from being interleaved, because it is read by itself.
    pub fn keep_apart(&mut self, id: PackedIntsId) -> PackedIntsId {
        self.apart.push(id.0);
        id
    }

    /// Writes the spans with these ends.
    pub fn spans(&mut self, ends: &DeltaVarintList) -> io::Result<OffsetTableLayout> {
        let bases: Vec<i64> =
            ends.iter().step_by(OffsetTable::BLOCK).map(|end| end as i64).collect();
        let distances =
            ends.iter().enumerate().map(|(at, end)| end as i64 - bases[at / OffsetTable::BLOCK]);
        Ok(OffsetTableLayout {
            bases: self.ints(bases.iter().copied())?,
            ends: self.ints(distances)?,
        })
    }

    /// Writes a run of strings. Nothing else can be written until it ends.
    pub fn strings(&mut self) -> StringArrayWriter<'_, 'a> {
        StringArrayWriter {
            start: self.file.position(),
            ends: DeltaVarintList::default(),
            out: self,
        }
    }

    /// Writes the registered columns. Those that follow have a value for each doc of `order`.
    pub fn change_order(&mut self, order: &'a DocOrder) -> io::Result<()> {
        self.write_columns().map(|()| self.order = order)
    }

    /// Writes the registered columns, and returns the layout of every array.
    pub fn finish_columns(&mut self) -> io::Result<ColumnsLayout> {
        self.write_columns().map(|()| ColumnsLayout(std::mem::take(&mut self.int_arrays)))
    }

    /// The narrowest columns are interleaved first, because a field with few values is likely to be a
    /// facet.
    fn write_columns(&mut self) -> io::Result<()> {
        let promised = std::mem::take(&mut self.columns);
        // A one-bit column that is not interleaved is a bitmap, which a filter reads 64 docs at a
        // time.
        let is_apart =
            |id: PackedIntsId| self.apart.contains(&id.0) || self.encoding(id).width_bits == 1;
        let (apart, mut columns): (Vec<_>, Vec<_>) =
            promised.into_iter().partition(|it| is_apart(it.0));
        apart.chunks(1).try_for_each(|ints| self.records(ints))?;
        columns.sort_by_key(|&(id, _)| self.encoding(id).width_bits);
        let mut rest = &columns[..];
        while !rest.is_empty() {
            let mut bits = 0;
            let sharing = rest.iter().take_while(|&&(id, _)| {
                let width_bits = self.encoding(id).width_bits;
                bits += u16::from(width_bits);
                width_bits <= MAX_INTERLEAVED_BITS && bits <= RECORD_BITS
            });
            let together;
            (together, rest) = rest.split_at(sharing.count().max(1));
            self.records(together)?;
        }
        Ok(())
    }

    /// Writes a record for each doc, with its value of each array.
    fn records(&mut self, int_arrays: &[(PackedIntsId, WindowValuesFn<'_>)]) -> io::Result<()> {
        let encodings: Vec<IntEncoding> =
            int_arrays.iter().map(|&(id, _)| self.encoding(id)).collect();
        let stride_bits = encodings.iter().map(|encoding| u16::from(encoding.width_bits)).sum();
        let start = self.file.position();
        let mut offset_bits = 0;
        for ((id, _), &encoding) in int_arrays.iter().zip(&encodings) {
            let encoding = IntEncoding { stride_bits, offset_bits, ..encoding };
            self.int_arrays[id.0 as usize] = PackedIntsLayout { start, encoding, copy_offset: 0 };
            offset_bits += u16::from(encoding.width_bits);
        }
        let mut bits = BitWriter::default();
        let copy = |encoding: &IntEncoding| {
            (MIN_COPY_RATIO * u16::from(encoding.width_bits) <= stride_bits)
                .then(BitWriter::default)
        };
        let mut copies = Vec::from_iter(encodings.iter().map(copy));
        for window in self.order.windows() {
            let mut records = Vec::new();
            for ((id, values), copy) in int_arrays.iter().zip(&mut copies) {
                let values = values(&window)?;
                let encoding = self.encoding(*id);
                records.resize(values.len(), 0_u128);
                for (record, value) in records.iter_mut().zip(values) {
                    let code = encoding.code(value);
                    *record |= u128::from(code) << encoding.offset_bits;
                    copy.iter_mut().for_each(|copy| copy.push(code, encoding.width_bits));
                }
            }
            let low_bits = u16::min(stride_bits, 64);
            for record in records {
                bits.push(record as u64, low_bits as u8);
                bits.push((record >> 64) as u64, (stride_bits - low_bits) as u8);
            }
            // A whole window ends on a whole byte.
            self.file.write(bits.finish())?;
            bits.clear();
        }
        for ((id, _), copy) in int_arrays.iter().zip(copies) {
            if let Some(mut copy) = copy {
                let end = self.file.position() - start;
                let copy_offset = end.next_multiple_of(PackedInts::COPY_ALIGNMENT);
                self.file.write(&[0; PackedInts::COPY_ALIGNMENT][..copy_offset - end])?;
                self.int_arrays[id.0 as usize].copy_offset = copy_offset;
                copy.finish().chunks(1 << 20).try_for_each(|bytes| self.file.write(bytes))?;
            }
        }
        Ok(())
    }

    fn allocate_id(&mut self, encoding: IntEncoding) -> PackedIntsId {
        self.int_arrays.push(PackedIntsLayout { encoding, ..PackedIntsLayout::default() });
        PackedIntsId(self.int_arrays.len() as u32 - 1)
    }

    fn encoding(&self, id: PackedIntsId) -> IntEncoding {
        self.int_arrays[id.0 as usize].encoding
    }
}

pub(super) struct StringArrayWriter<'s, 'a> {
    out: &'s mut SegmentFileWriter<'a>,
    start: usize,
    ends: DeltaVarintList,
}

impl StringArrayWriter<'_, '_> {
    /// Writes a whole string.
    pub fn push(&mut self, string: &[u8]) -> io::Result<()> {
        self.write(string).map(|()| self.end_string())
    }

    /// Writes the next piece of a string.
    #[inline]
    pub fn write(&mut self, piece: &[u8]) -> io::Result<()> {
        self.out.file.write(piece)
    }

    pub fn end_string(&mut self) {
        self.ends.push(self.out.file.position() - self.start);
    }

    pub fn finish(self) -> io::Result<StringArrayLayout> {
        Ok(StringArrayLayout { start: self.start, spans: self.out.spans(&self.ends)? })
    }
}
