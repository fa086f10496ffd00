//! Sealing and merging, which are the same thing: some docs of some parts become one segment.
//!
//! First the docs are put in order, which gives the [`DocMap`]. Then each field is copied through
//! that map: postings a term at a time, so that no text is analysed twice, and columns a
//! [window] at a time, straight from the inputs' columns.
//!
//! Nothing else lasts for long. Beside the map's four bytes a doc, the most that is held at once is
//! four for the table of keys or for the bands, or about ten bytes for each term of one field.
//!
//! The writer reads its inputs as a search does, so it cannot tell a tail from a segment either.

mod ascending;
mod bands;
mod columns;
mod dictionary;
mod order;
mod sink;
mod stored;
mod union;
mod window;

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use snapdex_schema::{FieldId, FieldType, Mapping};

pub use self::order::DocMap;
use self::order::Order;
use self::sink::Sink;
use self::stored::Codecs;
use crate::error::SegmentError;
use crate::ids::Doc;
use crate::part::Part;
use crate::reader::Reader;
use crate::segment::Segment;
use crate::segment::layout::{FieldLayout, Layout};

/// Writes the segments of one shard, and keeps what it learns from one for the next.
pub struct SegmentWriter {
    mapping: Arc<Mapping>,
    codecs: Codecs,
}

/// The inputs, and what becomes of their docs.
#[derive(Clone, Copy)]
struct Plan<'a> {
    mapping: &'a Mapping,
    codecs: &'a Codecs,
    inputs: &'a [Reader<'a>],
    order: &'a Order,
}

/// [Writes](SegmentWriter::write) a segment by itself, and [makes its tables](Segment::make_tables).
pub fn write(
    path: &Path,
    mapping: &Arc<Mapping>,
    inputs: &[Part],
    keep: impl Fn(usize, Doc) -> bool,
) -> Result<(Segment, DocMap), SegmentError> {
    let written = SegmentWriter::new(mapping.clone()).write(path, inputs, keep);
    written.inspect(|(segment, _)| segment.make_tables())
}

impl SegmentWriter {
    /// One that has learnt nothing yet.
    pub fn new(mapping: Arc<Mapping>) -> Self {
        SegmentWriter { mapping, codecs: Codecs::default() }
    }

    /// Writes one segment with the docs that `keep(input number, doc)` accepts, in the order of the
    /// mapping's `sort` and then of their keys. Docs that tie keep the order of the inputs.
    ///
    /// The file is synced, but its folder is the caller's to sync. It replaces any other of that
    /// name, and a failure leaves none. No tail among the inputs can grow until this returns.
    pub fn write(
        &self,
        path: &Path,
        inputs: &[Part],
        keep: impl Fn(usize, Doc) -> bool,
    ) -> Result<(Segment, DocMap), SegmentError> {
        let SegmentWriter { mapping, codecs } = self;
        // Damage that was copied would be hidden for good behind the new file's checksum.
        let verify_inputs =
            || inputs.iter().filter_map(Part::segment).try_for_each(Segment::verify);
        verify_inputs()?;
        let inputs: Vec<_> = inputs.iter().map(Part::reader).collect();
        let order = Order::new(mapping, &inputs, keep);
        // Truncating an older file would pull it from under whoever has it mapped.
        let _ = fs::remove_file(path);
        let segment = (Plan { mapping, codecs, inputs: &inputs, order: &order }.write(path))
            .map_err(SegmentError::io(path))
            .and_then(|()| verify_inputs())
            .and_then(|()| Segment::open(path, mapping.clone()))
            .inspect_err(|_| drop(fs::remove_file(path)))?;
        Ok((segment, order.map))
    }
}

impl<'a> Plan<'a> {
    fn write(self, path: &Path) -> io::Result<()> {
        let mut sink = Sink::new(File::create_new(path)?, self.order);
        let fields = self.mapping.iter().map(|(field, _)| self.field(&mut sink, field));
        let layout = Layout {
            mapping: self.mapping.clone(),
            docs: self.order.docs as u32,
            fields: fields.collect::<io::Result<_>>()?,
            keys: self.keys(&mut sink)?,
            key_table: self.key_table(&mut sink)?,
            lanes: sink.finish_lanes()?,
        };
        sink.finish(&layout)
    }

    fn field(self, sink: &mut Sink<'a>, field: FieldId) -> io::Result<FieldLayout> {
        Ok(match self.mapping.field(field).kind {
            FieldType::Text => FieldLayout::Text {
                terms: self.terms(sink, field)?.0,
                stored: self.mapping.source.then(|| self.stored(sink, field)).transpose()?,
            },
            FieldType::Keyword { array: false } => {
                let (terms, ordinals) = self.terms(sink, field)?;
                let (codes, bases, zones) = self.keyword(sink, field, ordinals)?;
                FieldLayout::Keyword { terms, codes, bases, spans: None, zones }
            }
            FieldType::Keyword { array: true } => {
                let (terms, ordinals) = self.terms(sink, field)?;
                let (codes, spans, zones) = self.arrays(sink, field, &ordinals)?;
                FieldLayout::Keyword { terms, codes, bases: None, spans: Some(spans), zones }
            }
            FieldType::Long
            | FieldType::Integer
            | FieldType::Double
            | FieldType::ScaledFloat { .. }
            | FieldType::Boolean
            | FieldType::Date => self.numbers(sink, field)?,
        })
    }

    /// Opens something in every input.
    fn each<T>(self, open: impl Fn(&'a Reader<'a>) -> T) -> Vec<T> {
        self.inputs.iter().map(open).collect()
    }
}
