//! The documents that are too large to assemble.
//!
//! No writer can be refused for making one, since none sees the rows that others are adding. So the
//! replica keeps its rows, leaves it out of the parts, and refuses the snapshots that would see it. The
//! commit that makes it smaller assembles it like any other.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Horizon, Position};
use snapdex_schema::Key;

use super::document_batch::DocumentBatch;

/// Those that some kept position has. A clone costs a reference count.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OversizedDocuments(Arc<Vec<Span>>);

/// A document, and the positions at which it is too large.
#[derive(Clone, Serialize, Deserialize)]
struct Span {
    key: Key,
    began: Position,
    ended: Option<Position>,
}

impl OversizedDocuments {
    /// The keys of those that are too large at a kept position.
    pub fn at(&self, position: Position) -> impl Iterator<Item = &Key> {
        let covers =
            move |it: &&Span| it.began <= position && it.ended.is_none_or(|end| position < end);
        self.0.iter().filter(covers).map(|it| &it.key)
    }

    /// Records what became of a batch's keys at `position`, and returns those that are newly too large.
    pub(super) fn record<'a>(
        &mut self,
        batch: &'a DocumentBatch,
        position: Position,
    ) -> Vec<&'a Key> {
        let mut new_keys = Vec::from_iter(&batch.oversized);
        for at in 0..self.0.len() {
            let Span { key, ended: None, .. } = &self.0[at] else { continue };
            if batch.oversized.contains(key) {
                new_keys.retain(|&it| it != key);
            } else if batch.keys.contains(key) {
                Arc::make_mut(&mut self.0)[at].ended = Some(position);
            }
        }
        for &key in &new_keys {
            Arc::make_mut(&mut self.0).push(Span {
                key: key.clone(),
                began: position,
                ended: None,
            });
        }
        new_keys
    }

    /// Forgets what was recorded for later positions.
    pub fn undo_after(&mut self, position: Position) {
        Arc::make_mut(&mut self.0).retain_mut(|span| {
            span.ended.take_if(|ended| *ended > position);
            span.began <= position
        });
    }

    /// Forgets those that no kept snapshot sees.
    pub fn trim(&mut self, horizon: &Horizon) {
        let is_needed = |it: &Span| it.ended.is_none_or(|ended| horizon.needs(it.began, ended));
        if !self.0.iter().all(is_needed) {
            Arc::make_mut(&mut self.0).retain(is_needed);
        }
    }
}
