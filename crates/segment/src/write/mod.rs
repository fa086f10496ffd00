//! Sealing and merging, which are the same thing: some docs of some parts become one segment.
//!
//! First the docs are put in order, which gives the [`DocMap`]. Then each field is copied through
//! that map: postings a term at a time, so that no text is analysed twice, and columns straight from
//! the inputs' columns. Memory is some tens of bytes a doc and a term, and one term's postings.
//!
//! The writer reads its inputs as a search does, so it cannot tell a tail from a segment either.

mod fields;
mod order;
mod sink;
mod union;

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use snapdex_schema::Mapping;

use self::fields::Plan;
pub use self::order::DocMap;
use self::sink::Sink;
use crate::error::SegmentError;
use crate::ids::Doc;
use crate::part::Part;
use crate::segment::Segment;
use crate::segment::layout::Layout;

/// Writes one segment with the docs that `keep(input number, doc)` accepts, in the order of the
/// mapping's `sort` and then of their keys. Docs that tie keep the order of the inputs.
///
/// The file is synced, but its folder is the caller's to sync. It replaces any other of that name,
/// and a failure leaves none. No tail among the inputs can grow until this returns.
pub fn write(
    path: &Path,
    mapping: &Arc<Mapping>,
    inputs: &[Part],
    keep: impl Fn(usize, Doc) -> bool,
) -> Result<(Segment, DocMap), SegmentError> {
    // Damage that was copied would be hidden for good behind the new file's checksum.
    let verify_inputs = || inputs.iter().filter_map(Part::segment).try_for_each(Segment::verify);
    verify_inputs()?;
    let inputs: Vec<_> = inputs.iter().map(Part::reader).collect();
    let order = order::sorted(mapping, &inputs, keep);
    let map = DocMap::new(&inputs, &order);
    let plan = Plan { mapping, inputs: &inputs, order: &order, map: &map };
    // Truncating an older file would pull it from under whoever has it mapped.
    let _ = fs::remove_file(path);
    let segment = write_file(path, plan)
        .map_err(SegmentError::io(path))
        .and_then(|()| verify_inputs())
        .and_then(|()| Segment::open(path, mapping.clone()))
        .inspect_err(|_| drop(fs::remove_file(path)))?;
    Ok((segment, map))
}

fn write_file(path: &Path, plan: Plan<'_>) -> io::Result<()> {
    let mut sink = Sink::new(File::create_new(path)?, plan.order.len());
    let fields = plan.mapping.iter().map(|(field, _)| plan.field(&mut sink, field));
    let layout = Layout {
        mapping: plan.mapping.clone(),
        docs: plan.order.len() as u32,
        fields: fields.collect::<io::Result<_>>()?,
        keys: plan.keys(&mut sink)?,
        key_table: plan.key_table(&mut sink)?,
        lanes: sink.finish_lanes()?,
    };
    sink.finish(&layout)
}
