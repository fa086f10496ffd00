//! The stretch of the feed that some replica may still need.
//!
//! It is part of the database's durable state: every process builds it from the committed log, and
//! a checkpoint carries its [`FeedImage`].

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Event, FeedBatch, FeedRecord, Position};
use snapdex_protocol::to_database::FeedReply;
use tokio::sync::watch;

const MAX_BATCH_RECORDS: usize = 8192;

/// The feed's retained records.
#[derive(Default)]
pub struct Feed {
    image: Mutex<FeedImage>,
    head: watch::Sender<Position>,
}

/// A [`Feed`] at one moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedImage {
    trimmed: Position,
    head: Position,
    records: VecDeque<Arc<FeedRecord>>,
}

impl Feed {
    /// Moves the feed on to `through`, with every record up to there, in order. A commit that
    /// changed no index needs no record. A horizon replaces the one before it, which a reader that
    /// is behind can do without, and which may be as large as the list of open snapshots.
    pub fn append(&self, records: impl IntoIterator<Item = FeedRecord>, through: Position) {
        let mut image = self.image.lock();
        for record in records {
            assert!(record.position > image.head, "the feed's positions must grow");
            image.head = record.position;
            if is_horizon(&record)
                && let Some(last) = image.records.iter().rposition(|kept| is_horizon(kept))
            {
                image.records.remove(last);
            }
            image.records.push_back(Arc::new(record));
        }
        assert!(through >= image.head, "the feed cannot move back");
        image.head = through;
        self.head.send_replace(through);
    }

    /// Forgets the records up to `through`.
    pub fn trim(&self, through: Position) {
        let mut image = self.image.lock();
        image.trimmed = through.clamp(image.trimmed, image.head);
        let forgotten = image.count_through(image.trimmed);
        image.records.drain(..forgotten);
    }

    /// The last position.
    pub fn head(&self) -> Position {
        *self.head.borrow()
    }

    /// A copy, for a checkpoint. It shares the records.
    pub fn image(&self) -> FeedImage {
        self.image.lock().clone()
    }

    /// Replaces everything with a checkpoint's copy.
    pub fn restore(&self, restored: FeedImage) {
        let mut image = self.image.lock();
        *image = restored;
        self.head.send_replace(image.head);
    }

    /// How many records are kept after `position`.
    pub fn records_after(&self, position: Position) -> usize {
        let image = self.image.lock();
        image.records.len() - image.count_through(position)
    }

    /// Waits until there is something after `position`.
    pub(crate) async fn passes(&self, position: Position) {
        let _ = self.head.subscribe().wait_for(|head| *head > position).await;
    }

    /// What follows `after`.
    pub(crate) fn read(&self, after: Position) -> FeedReply {
        let image = self.image.lock();
        if after < image.trimmed {
            return FeedReply::Trimmed(image.trimmed);
        }
        let rest = image.records.range(image.count_through(after)..);
        let is_cut = rest.len() > MAX_BATCH_RECORDS;
        let records: Vec<_> = rest.take(MAX_BATCH_RECORDS).cloned().collect();
        let through = match records.last() {
            Some(last) if is_cut => last.position,
            _ => image.head.max(after),
        };
        FeedReply::Batch(FeedBatch { after, through, records })
    }
}

impl FeedImage {
    fn count_through(&self, position: Position) -> usize {
        self.records.partition_point(|record| record.position <= position)
    }
}

fn is_horizon(record: &FeedRecord) -> bool {
    matches!(record.event, Event::Horizon(_))
}

#[cfg(test)]
mod tests {
    use snapdex_mvcc::{Horizon, Succession};

    use super::*;

    fn record(position: u64) -> FeedRecord {
        FeedRecord {
            position: Position(position),
            event: Event::Incarnation(Succession::default()),
        }
    }

    #[test]
    fn batches_join_up_without_gaps_or_repeats() {
        let feed = Feed::default();
        feed.append((1..=20_000).map(|n| record(3 * n)), Position(60_007));
        let (mut after, mut read) = (Position(4), Vec::new());
        while after < feed.head() {
            let FeedReply::Batch(batch) = feed.read(after) else { panic!("nothing was trimmed") };
            assert!(batch.records.len() <= MAX_BATCH_RECORDS);
            read.extend(batch.records.iter().map(|record| record.position.0));
            after = batch.through;
        }
        assert!(read.into_iter().eq((2..=20_000).map(|n| 3 * n)));
    }

    #[test]
    fn only_the_last_horizon_is_kept() {
        let horizon = |at| FeedRecord { event: Event::Horizon(Horizon::default()), ..record(at) };
        let feed = Feed::default();
        feed.append([record(1), horizon(2), record(3), horizon(4), record(5)], Position(5));
        let FeedReply::Batch(batch) = feed.read(Position(0)) else { panic!("nothing was trimmed") };
        assert!(batch.records.iter().map(|record| record.position.0).eq([1, 3, 4, 5]));
    }

    #[test]
    fn a_reader_from_before_the_trim_is_told_so() {
        let feed = Feed::default();
        feed.append([record(1), record(2), record(3)], Position(3));
        feed.trim(Position(2));
        let restored = Feed::default();
        restored.restore(feed.image());
        assert!(matches!(restored.read(Position(1)), FeedReply::Trimmed(Position(2))));
        assert!(matches!(restored.read(Position(2)), FeedReply::Batch(b) if b.records.len() == 1));
    }
}
