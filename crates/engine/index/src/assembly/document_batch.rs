//! What assembling a view's documents produces.

use snapdex_schema::{Key, Row};

/// Some of the affected documents. No key that has a document is in two batches.
#[derive(Default)]
pub struct DocumentBatch {
    /// The keys whose earlier documents, if they had any, are out of date.
    pub keys: Vec<Key>,
    /// The documents that those keys now have.
    pub documents: Vec<Row>,
    /// Those of the keys whose documents are too large, and so are not among those.
    pub oversized: Vec<Key>,
    pub rows_read: usize,
    /// See [`StoredRows::work`](super::stored_rows::StoredRows::work).
    pub work: usize,
}
