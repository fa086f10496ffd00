//! The feed's records in order of position, in copy-on-write chunks that clones share.
//!
//! Commits wait while a checkpoint copies the feed and while the feed is trimmed. It may hold a
//! million records, and touching one is a cache miss, so both operations must work on whole chunks.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{FeedEvent, FeedRecord, Position};

const RECORDS_PER_CHUNK: usize = if cfg!(test) { 4 } else { 512 };
/// A commit weighs one more for each this many marks and rolled-back ranges that it has.
const ITEMS_PER_WEIGHT: usize = 16;

/// A chunk is never empty.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RecordChunk {
    records: Arc<Vec<Arc<FeedRecord>>>,
    /// The weight of the records, once it has been asked for.
    #[serde(skip)]
    weight: OnceLock<usize>,
}

impl RecordChunk {
    fn new(records: Vec<Arc<FeedRecord>>) -> RecordChunk {
        RecordChunk { records: Arc::new(records), weight: OnceLock::new() }
    }

    fn edit(&mut self) -> &mut Vec<Arc<FeedRecord>> {
        self.weight.take();
        Arc::make_mut(&mut self.records)
    }

    /// The weight of the records from this place on. They are read again only if some are large.
    fn weight_from(&self, place: usize) -> usize {
        match *self.weight.get_or_init(|| weight(self)) {
            whole if place == 0 => whole,
            whole if whole == self.len() => whole - place,
            _ => weight(&self[place..]),
        }
    }
}

impl Deref for RecordChunk {
    type Target = [Arc<FeedRecord>];

    fn deref(&self) -> &Self::Target {
        &self.records
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChunkedRecords(VecDeque<RecordChunk>);

impl ChunkedRecords {
    pub fn push(&mut self, record: FeedRecord) {
        match self.0.back_mut().filter(|last| last.len() < RECORDS_PER_CHUNK) {
            Some(last) => last.edit().push(Arc::new(record)),
            None => self.0.push_back(RecordChunk::new(vec![Arc::new(record)])),
        }
    }

    /// The records after `position`, a chunk at a time.
    pub fn after(&self, position: Position) -> impl Iterator<Item = &[Arc<FeedRecord>]> {
        self.0.range(self.chunks_through(position)..).enumerate().map(move |(place, chunk)| {
            let start = if place == 0 { count_through(chunk, position) } else { 0 };
            &chunk[start..]
        })
    }

    /// How many small records would take as much memory as those after `position`.
    pub fn weight_after(&self, position: Position) -> usize {
        let mut chunks = self.0.range(self.chunks_through(position)..);
        let first = chunks.next().map_or(0, |it| it.weight_from(count_through(it, position)));
        first + chunks.map(|chunk| chunk.weight_from(0)).sum::<usize>()
    }

    /// Removes the last record that `matches`, looking from the chunk that holds `near` backwards.
    pub fn remove_last(&mut self, near: Position, matches: impl Fn(&FeedRecord) -> bool) {
        let end = self.0.len().min(self.chunks_through(near) + 1);
        for place in (0..end).rev() {
            if let Some(found) = self.0[place].iter().rposition(|record| matches(record)) {
                self.0[place].edit().remove(found);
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
            self.0.extend((!kept.is_empty()).then(|| RecordChunk::new(kept)));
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

fn weight(records: &[Arc<FeedRecord>]) -> usize {
    let items = |record: &FeedRecord| match &record.event {
        FeedEvent::Commit(commit) => commit.marks.iter().count() + commit.rolled_back.range_count(),
        FeedEvent::Incarnation(_) | FeedEvent::Horizon(_) => 0,
    };
    records.iter().map(|record| 1 + items(record) / ITEMS_PER_WEIGHT).sum()
}
