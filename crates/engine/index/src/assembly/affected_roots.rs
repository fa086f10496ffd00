//! Finds the documents that may differ between two sets of rows, and assembles them from the second.
//!
//! A document is a function of the rows that its joins reach. So if it differs, a chain of joins leads
//! from its root to a row that only one of the sets has. The rows before the first such row are in
//! both sets. Following the joins upwards from each such row, through the second set alone, therefore
//! reaches every root that matters.

use std::rc::Rc;

use foldhash::HashSet;
use roaring::RoaringBitmap;
use snapdex_schema::Mapping;
use snapdex_schema::joins::{RowAddress, TableId};
use snapdex_segment::{Doc, View};

use super::AssemblyError;
use super::document_batch::DocumentBatch;
use super::stored_rows::StoredRows;

const BATCH_WORK: usize = 128;

/// The work that is left, which is done a batch at a time.
pub struct AffectedRoots {
    /// The second set of rows.
    views: Vec<View>,
    /// The rows whose parents have yet to be found, by the indexes of their views.
    pending: Vec<(usize, Vec<Doc>)>,
    /// For each view, the rows that have been taken from `pending`.
    visited: Vec<RoaringBitmap>,
    /// The terms that have been looked up, since each may have very many rows.
    followed: HashSet<String>,
}

impl AffectedRoots {
    /// `changed` has, for each of `views`, the docs that are in only one of the two sets.
    pub fn new(views: Vec<View>, changed: impl IntoIterator<Item = Vec<Doc>>) -> Self {
        let pending =
            changed.into_iter().enumerate().filter(|(_, docs)| !docs.is_empty()).collect();
        AffectedRoots {
            visited: vec![RoaringBitmap::new(); views.len()],
            views,
            pending,
            followed: HashSet::default(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.pending.is_empty()
    }

    /// Goes on until it has done about that much [work](StoredRows::work), or a batch is full.
    pub fn next_batch(
        &mut self,
        mapping: &Mapping,
        max_work: usize,
        max_indexing_bytes: usize,
    ) -> Result<DocumentBatch, AssemblyError> {
        let mut rows = StoredRows::new(mapping, &self.views);
        let mut batch = DocumentBatch::default();
        while rows.work() < max_work.min(BATCH_WORK)
            && let Some((place, docs)) = self.pending.last_mut()
        {
            let place = *place;
            let doc = docs.pop().expect("no list of pending rows is empty");
            self.pending.pop_if(|(_, docs)| docs.is_empty());
            if !self.visited[place].insert(doc.0) {
                continue;
            }
            let (table, row) = rows.read(place, doc)?;
            match rows.joins.parents_of(table, &row) {
                Some(RowAddress::Term(term)) if !self.followed.insert(term.clone()) => {}
                Some(parents) => self.pending.extend(rows.locate(&parents)?),
                None => {}
            }
            if table == TableId::ROOT {
                // The row may have ended, and its key may have other rows. The first visit does them all.
                let row = Rc::new(row);
                let found = rows.locate(&RowAddress::of_root(&row.key))?;
                let roots = found.iter().flat_map(|(at, docs)| docs.iter().map(|doc| (*at, *doc)));
                let mut others = roots.clone().filter(|&root| root != (place, doc));
                if others.any(|(at, other)| self.visited[at].contains(other.0)) {
                    continue;
                }
                for (at, visible) in roots {
                    self.visited[at].insert(visible.0);
                    let root = match (at, visible) == (place, doc) {
                        true => row.clone(),
                        false => Rc::new(rows.read(at, visible)?.1),
                    };
                    rows.assemble(root, max_indexing_bytes, &mut batch)?;
                }
                batch.keys.push(row.key.clone());
            }
        }
        Ok(DocumentBatch { rows_read: rows.rows_read, work: rows.work(), ..batch })
    }
}
