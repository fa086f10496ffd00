//! Writes a segment. Sealing and merging are the same operation: some docs of some parts become one
//! segment.
//!
//! First the docs are put in order, which gives the [`DocMap`]. Then each field is copied through
//! that map. Postings are copied a term at a time, so no text is analysed twice. Columns are copied
//! a [window](doc_window) at a time, straight from the inputs' columns.
//!
//! The map takes four bytes per doc. Besides that, the peak memory is four bytes per doc for the
//! table of keys or for the bands, or about ten bytes for each term of one field.
//!
//! The writer reads its inputs as a search does, so it treats tails and segments alike.

mod columns;
mod delta_varint_list;
mod dictionary;
mod doc_order;
mod doc_window;
mod file_writer;
mod range_postings;
mod stored;
mod term_merger;

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use snapdex_schema::{FieldId, FieldStorage, Mapping};

pub use self::doc_order::DocMap;
use self::doc_order::DocOrder;
use self::file_writer::SegmentFileWriter;
use self::stored::FsstCompressors;
use crate::error::SegmentError;
use crate::ids::Doc;
use crate::part::Part;
use crate::reader::PartReader;
use crate::segment::Segment;
use crate::segment::key_table::KeyHasher;
use crate::segment::layout::{FieldLayout, SegmentLayout};

/// Writes the segments of one shard, and reuses its FSST symbol tables from one to the next.
pub struct SegmentWriter {
    mapping: Arc<Mapping>,
    codecs: FsstCompressors,
}

/// The inputs of the segment that is being written, and the new order of their docs.
#[derive(Clone, Copy)]
struct SegmentMergeInputs<'a> {
    mapping: &'a Mapping,
    codecs: &'a FsstCompressors,
    inputs: &'a [PartReader<'a>],
    order: &'a DocOrder,
}

/// [Writes](SegmentWriter::write) a segment by itself, and [makes its
/// tables](Segment::make_tables).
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
    /// A writer with no symbol tables yet.
    pub fn new(mapping: Arc<Mapping>) -> Self {
        SegmentWriter { mapping, codecs: FsstCompressors::default() }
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
        // Zeros that stood in for a lost block would be hidden for good behind the new checksum.
        let verify_inputs =
            || inputs.iter().filter_map(Part::segment).try_for_each(Segment::expect_intact);
        verify_inputs()?;
        let hasher = match inputs.iter().find_map(Part::segment) {
            Some(segment) => segment.key_hasher(),
            None => KeyHasher::random().map_err(SegmentError::io(path))?,
        };
        let inputs: Vec<_> = inputs.iter().map(Part::reader).collect();
        let order = DocOrder::new(mapping, &inputs, keep);
        // Unlink an older file, because a segment may still be reading it.
        let _ = fs::remove_file(path);
        let segment = (SegmentMergeInputs { mapping, codecs, inputs: &inputs, order: &order }
            .write(path, hasher))
        .map_err(SegmentError::io(path))
        .and_then(|()| verify_inputs())
        .and_then(|()| Segment::open(path, mapping.clone()))
        .inspect_err(|_| drop(fs::remove_file(path)))?;
        Ok((segment, order.map))
    }
}

impl<'a> SegmentMergeInputs<'a> {
    fn write(self, path: &Path, hasher: KeyHasher) -> io::Result<()> {
        let mut out = SegmentFileWriter::new(File::create_new(path)?, self.order);
        let fields = self.mapping.iter().map(|(field, _)| self.field(&mut out, field));
        let layout = SegmentLayout {
            mapping: self.mapping.clone(),
            docs: self.order.docs as u32,
            fields: fields.collect::<io::Result<_>>()?,
            keys: self.keys(&mut out)?,
            key_table: self.key_table(&mut out, hasher)?,
            int_arrays: out.finish_columns()?,
        };
        out.finish(&layout)
    }

    fn field(self, out: &mut SegmentFileWriter<'a>, field: FieldId) -> io::Result<FieldLayout> {
        Ok(match self.mapping.field(field).storage() {
            FieldStorage::Text => FieldLayout::Text {
                terms: self.terms(out, field)?.0,
                stored: self
                    .mapping
                    .stores_text(field)
                    .then(|| self.stored(out, field))
                    .transpose()?,
            },
            FieldStorage::Keyword { array: false } => {
                let (terms, ordinals) = self.terms(out, field)?;
                let (codes, bases, zones) = self.keyword(out, field, ordinals)?;
                FieldLayout::Keyword { terms, codes, bases, spans: None, zones }
            }
            FieldStorage::Keyword { array: true } => {
                let (terms, ordinals) = self.terms(out, field)?;
                let (codes, spans, zones) = self.arrays(out, field, &ordinals)?;
                FieldLayout::Keyword { terms, codes, bases: None, spans: Some(spans), zones }
            }
            FieldStorage::Integer | FieldStorage::Double => self.numbers(out, field)?,
        })
    }

    /// Opens something in every input.
    fn each<T>(self, open: impl Fn(&'a PartReader<'a>) -> T) -> Vec<T> {
        self.inputs.iter().map(open).collect()
    }
}
