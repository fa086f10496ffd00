//! Assembles the documents of an index of a view from the rows of its tables.
//!
//! The stream brings each table's rows as versions of their own, under the usual visibility rule. No
//! search reads them. The replica joins them into flat documents, in a second set of parts:
//!
//! ```text
//!   stream ──► the tables' rows ── each commit, in the feed's order ──► documents ──► searches
//!                      └── a snapshot that is no prefix of the feed ──► an overlay ──┘
//! ```
//!
//! **At every kept position, the visible documents are the join of the visible rows.** `assembler` sees
//! to that, by making a commit's documents visible in the same step as its rows. `overlay` covers
//! the snapshots that see other rows than any position does. Both must know which documents may
//! differ between two sets of rows, which `affected_roots` computes.

mod affected_roots;
mod assembler;
mod commit_run;
mod document_batch;
mod overlay;
mod oversized;
mod stored_rows;

use snapdex_schema::Key;
use snapdex_schema::joins::AmbiguousJoin;
use snapdex_segment::{Doc, ReadError, View};

pub use self::assembler::Assembler;
pub use self::overlay::DocumentOverlays;
pub use self::oversized::OversizedDocuments;
use crate::commit_replay::PREFETCHED_KEYS;

/// Why a document could not be assembled.
#[derive(Debug, thiserror::Error)]
pub enum AssemblyError {
    #[error("a row of one of the view's tables does not fit the mapping")]
    Malformed,
    #[error("a document is too large")]
    Oversized,
    #[error(transparent)]
    Ambiguous(#[from] AmbiguousJoin),
    #[error("a document could not be assembled, because {0}")]
    Unreadable(#[from] ReadError),
}

/// The docs of `view` that have one of `keys`.
fn visible_docs(view: &View, keys: &[Key]) -> Result<Vec<Doc>, ReadError> {
    let mut docs = Vec::new();
    for keys in keys.chunks(PREFETCHED_KEYS).filter(|_| view.count() > 0) {
        let reader = view.part().reader();
        if keys.len() > 1 {
            reader.prefetch_keys(keys.iter())?;
        }
        for key in keys {
            reader.find(key, |doc| docs.extend(view.contains(doc).then_some(doc)))?;
        }
    }
    Ok(docs)
}
