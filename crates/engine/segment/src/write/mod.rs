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

mod children;
mod columns;
mod delta_varint_list;
mod dictionary;
mod doc_order;
mod doc_window;
mod file_writer;
mod range_postings;
mod stored;
mod term_merger;
mod vectors;

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use snapdex_runtime::open_files::wait_for_descriptor;
use snapdex_schema::{FieldId, FieldStorage, Mapping};

use self::children::ChildOrder;
pub use self::doc_order::DocMap;
use self::doc_order::DocOrder;
use self::file_writer::SegmentFileWriter;
use self::stored::FsstSymbolTables;
use crate::error::SegmentError;
use crate::ids::Doc;
use crate::part::Part;
use crate::reader::PartReader;
use crate::segment::Segment;
use crate::segment::key_table::KeyHasher;
use crate::segment::layout::{NestedLayout, SegmentInfo};

/// Writes the segments of one shard, and reuses its FSST symbol tables from one to the next.
pub struct SegmentWriter {
    mapping: Arc<Mapping>,
    codecs: FsstSymbolTables,
}

/// The inputs of the segment that is being written, and the new order of their docs.
#[derive(Clone, Copy)]
struct SegmentMergeInputs<'a> {
    mapping: &'a Mapping,
    codecs: &'a FsstSymbolTables,
    parts: &'a [Part],
    /// A reader of each part. They last for the whole merge, so no slice of theirs may be kept.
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
        SegmentWriter { mapping, codecs: FsstSymbolTables::default() }
    }

    /// Writes one segment with the docs that `keep(input number, doc)` accepts, in the order of the
    /// mapping's `sort` and then of their keys. Docs that tie keep the order of the inputs.
    ///
    /// The file is synced, but its folder is the caller's to sync. It replaces any other of that
    /// name, and a failure leaves none.  No tail among the inputs can grow until this returns.
    pub fn write(
        &self,
        path: &Path,
        inputs: &[Part],
        keep: impl Fn(usize, Doc) -> bool,
    ) -> Result<(Segment, DocMap), SegmentError> {
        let SegmentWriter { mapping, codecs } = self;
        let parts = inputs;
        let verify_inputs =
            || parts.iter().filter_map(Part::segment).try_for_each(Segment::expect_intact);
        verify_inputs()?;
        let write = || {
            let hasher = match parts.iter().find_map(Part::segment) {
                Some(segment) => segment.key_hasher(),
                None => KeyHasher::random()?,
            };
            let inputs: Vec<_> = parts.iter().map(Part::bulk_reader).collect();
            let order = DocOrder::new(mapping, &inputs, keep)?;
            let children = mapping.paths().map(|path| ChildOrder::new(path, &inputs, &order));
            let children = children.collect::<io::Result<Vec<_>>>()?;
            SegmentMergeInputs { mapping, codecs, parts, inputs: &inputs, order: &order }
                .write(path, hasher, &children)?;
            Ok(order.map)
        };
        // Unlink an older file, because a segment may still be reading it.
        let _ = fs::remove_file(path);
        let written = write().map_err(SegmentError::io(path));
        let open = |map| {
            let segment = Segment::open(path, mapping.clone())?;
            segment.preload().map(|()| (segment, map))
        };
        // If a read has failed, the error must name the damaged input, and not blame the disk.
        verify_inputs().and(written).and_then(open).inspect_err(|_| drop(fs::remove_file(path)))
    }
}

impl<'a> SegmentMergeInputs<'a> {
    fn write(self, path: &Path, hasher: KeyHasher, children: &'a [ChildOrder]) -> io::Result<()> {
        let file = wait_for_descriptor(|| File::create_new(path))?;
        let out = &mut SegmentFileWriter::new(file, self.order);
        let docs = self.order.docs as u32;
        out.section(None, |_| Ok(SegmentInfo { mapping: self.mapping.clone(), docs }))?;
        if !children.is_empty() {
            out.section(None, |out| {
                children
                    .iter()
                    .map(|it| it.write_join(out))
                    .collect::<io::Result<_>>()
                    .map(NestedLayout)
            })?;
        }
        let scopes = self.mapping.paths().map(Some).zip(children.iter().map(|it| &it.order));
        for (scope, order) in scopes.chain([(None, self.order)]) {
            out.change_order(order)?;
            let inputs = SegmentMergeInputs { order, ..self };
            self.mapping.fields_in(scope).try_for_each(|field| inputs.field(out, field))?;
        }
        out.section(None, |out| self.keys(out))?;
        out.section(None, |out| self.key_table(out, hasher))?;
        out.section(None, SegmentFileWriter::finish_columns)?;
        out.file.finish()
    }

    /// Writes the sections of one field.
    fn field(self, out: &mut SegmentFileWriter<'a>, field: FieldId) -> io::Result<()> {
        match self.mapping.field(field).storage() {
            FieldStorage::Text => {
                self.terms(out, field)?;
                match self.mapping.stores_text(field) {
                    true => out.section(Some(field), |out| self.stored(out, field)),
                    false => Ok(()),
                }
            }
            FieldStorage::Keyword { array: false } => {
                let ordinals = self.terms(out, field)?;
                out.section(Some(field), |out| self.keyword(out, field, ordinals))
            }
            FieldStorage::Keyword { array: true } => {
                let ordinals = self.terms(out, field)?;
                if self.has_single_keywords(field)? {
                    return out.section(Some(field), |out| self.keyword(out, field, ordinals));
                }
                if self.mapping.field(field).is_number_list()
                    && !self.inputs.iter().any(|it| it.has_lists(field))
                {
                    out.section(Some(field), |out| self.numbers(out, field))?;
                }
                out.section(Some(field), |out| self.arrays(out, field, &ordinals))
            }
            FieldStorage::Vector => out.section(Some(field), |out| self.vectors(out, field)),
            FieldStorage::Integer | FieldStorage::Double => {
                out.section(Some(field), |out| self.numbers(out, field))
            }
        }
    }

    /// Opens something in every input.
    fn each<T>(self, open: impl Fn(&'a PartReader<'a>) -> T) -> Vec<T> {
        self.inputs.iter().map(open).collect()
    }
}
