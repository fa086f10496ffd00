//! A sealed part. For now it is a list of rows, indexed again when it is opened.

use std::path::Path;
use std::sync::Arc;

use snapdex_schema::{Mapping, Row};

use crate::error::SegmentError;
use crate::tail::Tail;

/// One immutable, checksummed file.
pub struct Segment {
    pub(crate) tail: Tail,
    size_bytes: u64,
}

impl Segment {
    /// Opens the file and verifies all of it.
    pub fn open(path: &Path, mapping: Arc<Mapping>) -> Result<Segment, SegmentError> {
        let bytes = std::fs::read(path).map_err(SegmentError::io(path))?;
        let rows: Vec<Row> = bytes
            .split_last_chunk()
            .filter(|(rows, sum)| crc32fast::hash(rows).to_le_bytes() == **sum)
            .and_then(|(rows, _)| postcard::from_bytes(rows).ok())
            .ok_or_else(|| SegmentError::damaged(path, "fails its checksum"))?;
        let tail = Tail::new(mapping);
        tail.extend(&rows);
        Ok(Segment { tail, size_bytes: bytes.len() as u64 })
    }

    /// The file's size.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub(crate) fn len(&self) -> u32 {
        self.tail.len()
    }

    pub(crate) fn mapping(&self) -> &Arc<Mapping> {
        self.tail.mapping()
    }
}
