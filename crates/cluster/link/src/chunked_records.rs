//! The feed's records in order of position, in copy-on-write chunks that clones share.
//!
//! Commits wait while a checkpoint copies the feed and while the feed is trimmed. It may hold a
//! million records, and touching one is a cache miss, so both operations must work on whole chunks.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{FeedRecord, Position};

const RECORDS_PER_CHUNK: usize = if cfg!(test) { 4 } else { 512 };

/// A chunk is never empty.
pub type RecordChunk = Arc<Vec<Arc<FeedRecord>>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChunkedRecords(VecDeque<RecordChunk>);

impl ChunkedRecords {
    pub fn push(&mut self, record: FeedRecord) {
        match self.0.back_mut().filter(|last| last.len() < RECORDS_PER_CHUNK) {
            Some(last) => Arc::make_mut(last).push(Arc::new(record)),
            None => self.0.push_back(Arc::new(vec![Arc::new(record)])),
        }
    }

    /// The records after `position`, a chunk at a time.
    pub fn after(&self, position: Position) -> impl Iterator<Item = &[Arc<FeedRecord>]> {
        self.0.range(self.chunks_through(position)..).enumerate().map(move |(place, chunk)| {
            let start = if place == 0 { count_through(chunk, position) } else { 0 };
            &chunk[start..]
        })
    }

    /// Removes the last record that `matches`, looking from the chunk that holds `near` backwards.
    pub fn remove_last(&mut self, near: Position, matches: impl Fn(&FeedRecord) -> bool) {
        let end = self.0.len().min(self.chunks_through(near) + 1);
        for place in (0..end).rev() {
            if let Some(found) = self.0[place].iter().rposition(|record| matches(record)) {
                Arc::make_mut(&mut self.0[place]).remove(found);
                if self.0[place].is_empty() {
                    self.0.remove(place);
                }
                return;
            }
        }
    }

    /// Removes the records after one position and through another, except those to `keep`. Returns
    /// the chunks that held them, for the caller to free.
    pub fn retain_between(
        &mut self,
        after: Position,
        through: Position,
        keep: impl Fn(&FeedRecord) -> bool,
    ) -> Vec<RecordChunk> {
        let start = self.chunks_through(after);
        let end = self.0.len().min(self.chunks_through(through) + 1).max(start);
        let mut later = self.0.split_off(end);
        let replaced: Vec<RecordChunk> = self.0.drain(start..).collect();
        for chunk in &replaced {
            let inside = count_through(chunk, after)..count_through(chunk, through);
            let places = chunk.iter().enumerate();
            let kept = places.filter(|(place, record)| !inside.contains(place) || keep(record));
            let kept: Vec<_> = kept.map(|(_, record)| record.clone()).collect();
            self.0.extend((!kept.is_empty()).then(|| Arc::new(kept)));
        }
        self.0.append(&mut later);
        replaced
    }

    /// How many chunks have nothing after `position`.
    fn chunks_through(&self, position: Position) -> usize {
        self.0.partition_point(|chunk| chunk.last().is_some_and(|last| last.position <= position))
    }
}

fn count_through(chunk: &[Arc<FeedRecord>], position: Position) -> usize {
    chunk.partition_point(|record| record.position <= position)
}
