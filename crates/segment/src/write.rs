//! Sealing and merging.

use std::path::Path;
use std::sync::Arc;

use snapdex_schema::Mapping;

use crate::{Doc, Part, Segment, SegmentError};

/// Where each doc of a [`write()`]'s inputs went.
pub struct DocMap(Vec<Vec<Option<Doc>>>);

impl DocMap {
    /// The new place of a doc of the `input`-th part, if it was kept.
    pub fn get(&self, input: usize, doc: Doc) -> Option<Doc> {
        *self.0.get(input)?.get(doc.index())?
    }
}

/// Writes and syncs one segment, with the docs that `keep(input, doc)` accepts.
pub fn write(
    path: &Path,
    mapping: &Arc<Mapping>,
    inputs: &[Part],
    keep: impl Fn(usize, Doc) -> bool,
) -> Result<(Segment, DocMap), SegmentError> {
    let mut map: Vec<_> = inputs.iter().map(|part| vec![None; part.len() as usize]).collect();
    let mut docs = Vec::new();
    for (input, part) in inputs.iter().enumerate() {
        let kept = (0..map[input].len() as u32).map(Doc).filter(|&doc| keep(input, doc));
        docs.extend(kept.map(|doc| (part.key(doc), input, doc)));
    }
    docs.sort();
    let mut rows = Vec::new();
    for (_, input, doc) in docs {
        map[input][doc.index()] = Some(Doc(rows.len() as u32));
        rows.push(inputs[input].row(doc));
    }
    let mut bytes = postcard::to_stdvec(&rows).expect("rows can be encoded");
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    std::fs::write(path, bytes).map_err(SegmentError::io(path))?;
    Ok((Segment::open(path, mapping.clone())?, DocMap(map)))
}
