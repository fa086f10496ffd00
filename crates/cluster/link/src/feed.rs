//! The part of the feed that the database retains because some replica may still need it.
//!
//! It is durable state of the database: every process builds it from the committed log, and a
//! checkpoint contains its [`CommitFeedImage`].
//!
//! A shard whose majority is down accepts no commits. It will therefore need only a fixed set of
//! records when it comes back, however many others follow. Those records are retained, and the rest
//! are trimmed.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Commit, FeedBatch, FeedEvent, FeedRecord, Position, ShardId};
use snapdex_protocol::to_database::FeedReply;
use tokio::sync::watch;

use crate::chunked_records::ChunkedRecords;

const MAX_BATCH_RECORDS: usize = 8192;
/// A batch ends once its commits have this many marks and rolled-back ranges in total. A reply that
/// is too long for a frame would never arrive, and its reader would never catch up.
const MAX_BATCH_ITEMS: usize = 1 << 18;
/// Commits wait while the feed is trimmed, and freeing an old record costs a cache miss. So more
/// chunks than this are freed on another thread.
const MAX_CHUNKS_FREED_INLINE: usize = 4;

/// The feed's retained records.
#[derive(Default)]
pub struct CommitFeed {
    image: Mutex<CommitFeedImage>,
    head: watch::Sender<Position>,
}

/// The contents of a [`CommitFeed`] at one point in time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CommitFeedImage {
    trimmed: FeedTrim,
    head: Position,
    records: ChunkedRecords,
    /// The position of the horizon record, if one was appended since this was read from a
    /// checkpoint.
    #[serde(skip)]
    horizon_at: Option<Position>,
}

/// Describes which records of the feed can be deleted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedTrim {
    /// Records up to this position can be deleted.
    pub through: Position,
    /// The exceptions: for each of these shards, its records after the given position are retained.
    pub retained: BTreeMap<ShardId, Position>,
}

impl FeedTrim {
    /// The position after which a reader for `shard`, or for all shards, misses nothing.
    fn floor(&self, shard: Option<ShardId>) -> Position {
        shard.and_then(|shard| self.retained.get(&shard).copied()).unwrap_or(self.through)
    }

    /// The combined effect of applying both trims.
    fn and(&self, other: &FeedTrim) -> FeedTrim {
        let through = self.through.max(other.through);
        let floor = |&shard| (shard, self.floor(Some(shard)).max(other.floor(Some(shard))));
        let floors = self.retained.keys().chain(other.retained.keys()).map(floor);
        FeedTrim { through, retained: floors.filter(|(_, floor)| *floor < through).collect() }
    }

    fn retains(&self, record: &FeedRecord) -> bool {
        // In this common case the record is not read, which saves a cache miss.
        if self.retained.is_empty() {
            return false;
        }
        let is_earlier = |floor: &Position| *floor < record.position;
        match &record.event {
            FeedEvent::Commit(commit) => commit
                .marks
                .iter()
                .any(|mark| self.retained.get(&mark.shard).is_some_and(is_earlier)),
            FeedEvent::Incarnation(_) | FeedEvent::Horizon(_) => {
                self.retained.values().any(is_earlier)
            }
        }
    }
}

impl CommitFeed {
    /// Advances the feed to `through`, given all its records up to there, in order. A commit that
    /// changed no index needs no record.
    ///
    /// A horizon record replaces the previous one. A reader that is behind does not need the old
    /// one, which may be as large as the list of open snapshots.
    pub fn append(&self, records: impl IntoIterator<Item = FeedRecord>, through: Position) {
        let mut image = self.image.lock();
        for record in records {
            assert!(record.position > image.head, "the feed's positions must grow");
            image.head = record.position;
            if is_horizon(&record) {
                image.remove_horizon();
                image.horizon_at = Some(record.position);
            }
            image.records.push(record);
        }
        assert!(through >= image.head, "the feed cannot move back");
        image.head = through;
        self.head.send_replace(through);
    }

    /// Deletes the records that are not needed.
    pub fn trim(&self, trim: FeedTrim) {
        let image = &mut *self.image.lock();
        let trimmed =
            image.trimmed.and(&FeedTrim { through: trim.through.min(image.head), ..trim });
        let before = std::mem::replace(&mut image.trimmed, trimmed);
        // Commits wait for this lock. So records that an earlier trim retained are scanned again
        // only if a shard's position has moved.
        let stays =
            before.retained.iter().all(|(&shard, &at)| image.trimmed.floor(Some(shard)) == at);
        let after = if stays { before.through } else { Position(0) };
        let CommitFeedImage { records, trimmed, .. } = image;
        let unneeded = records.retain_between(after, trimmed.through, |it| trimmed.retains(it));
        if unneeded.len() > MAX_CHUNKS_FREED_INLINE {
            // If no thread can be started, the chunks are freed here.
            let _ = std::thread::Builder::new().spawn(move || drop(unneeded));
        }
    }

    /// The last position.
    pub fn head(&self) -> Position {
        *self.head.borrow()
    }

    /// A copy, for a checkpoint. It shares the records.
    pub fn image(&self) -> CommitFeedImage {
        self.image.lock().clone()
    }

    /// Replaces everything with a checkpoint's copy.
    pub fn restore(&self, restored: CommitFeedImage) {
        let mut image = self.image.lock();
        *image = restored;
        self.head.send_replace(image.head);
    }

    /// How many records are kept after `position`.
    pub fn records_after(&self, position: Position) -> usize {
        self.image.lock().records.after(position).map(<[_]>::len).sum()
    }

    /// Waits until there is something after `position`.
    pub(crate) async fn wait_past(&self, position: Position) {
        let _ = self.head.subscribe().wait_for(|head| *head > position).await;
    }

    /// The records after `after`. If `shards` are given, commits that changed none of them are left
    /// out.
    pub(crate) fn read(&self, after: Position, mut shards: Option<Vec<ShardId>>) -> FeedReply {
        shards.iter_mut().for_each(|shards| shards.sort_unstable());
        let is_wanted = |commit: &Commit| match &shards {
            Some(shards) => commit.marks.iter().any(|it| shards.binary_search(&it.shard).is_ok()),
            None => true,
        };
        let image = self.image.lock();
        let floors = shards.iter().flatten().map(|&shard| image.trimmed.floor(Some(shard)));
        let floor = floors.max().unwrap_or(image.trimmed.through);
        if after < floor {
            return FeedReply::Trimmed(floor);
        }
        let mut batch = FeedBatch { after, through: after, records: Vec::new() };
        let mut items = 0;
        for (seen, record) in image.records.after(after).flatten().enumerate() {
            // The records that are left out count too, because commits wait for this lock.
            if seen >= MAX_BATCH_RECORDS || items >= MAX_BATCH_ITEMS {
                return FeedReply::Batch(batch);
            }
            batch.through = record.position;
            if let FeedEvent::Commit(commit) = &record.event {
                items += commit.marks.iter().count() + commit.rolled_back.range_count();
                if !is_wanted(commit) {
                    continue;
                }
            }
            batch.records.push(record.clone());
        }
        batch.through = image.head.max(after);
        FeedReply::Batch(batch)
    }
}

impl CommitFeedImage {
    fn remove_horizon(&mut self) {
        self.records.remove_last(self.horizon_at.unwrap_or(self.head), is_horizon);
    }
}

fn is_horizon(record: &FeedRecord) -> bool {
    matches!(record.event, FeedEvent::Horizon(_))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use snapdex_mvcc::{
        Command, Generation, HighWaterMarks, Horizon, Incarnation, IncarnationStart, Serial, Writer,
    };

    use super::*;

    fn record(position: u64) -> FeedRecord {
        FeedRecord {
            position: Position(position),
            event: FeedEvent::Incarnation(IncarnationStart::default()),
        }
    }

    #[test]
    fn batches_join_up_without_gaps_or_repeats() {
        let feed = CommitFeed::default();
        feed.append((1..=20_000).map(|n| record(3 * n)), Position(60_007));
        let mut after = Position(4);
        let mut read = Vec::new();
        while after < feed.head() {
            let FeedReply::Batch(batch) = feed.read(after, None) else {
                panic!("nothing was trimmed")
            };
            assert!(batch.records.len() <= MAX_BATCH_RECORDS);
            read.extend(batch.records.iter().map(|record| record.position.0));
            after = batch.through;
        }
        assert!(read.into_iter().eq((2..=20_000).map(|n| 3 * n)));
    }

    #[test]
    fn a_batch_ends_after_a_very_long_commit() {
        let long = |position| {
            let mut record = commit(position, 0);
            let FeedEvent::Commit(commit) = &mut record.event else { unreachable!() };
            for n in 0..MAX_BATCH_ITEMS as u32 {
                commit.rolled_back.add(Command(2 * n)..Command(2 * n + 1));
            }
            record
        };
        let feed = CommitFeed::default();
        feed.append([commit(1, 0), long(2), long(3), commit(4, 0)], Position(5));
        let through = |after| match feed.read(Position(after), None) {
            FeedReply::Batch(batch) => batch.through.0,
            FeedReply::Trimmed(_) => panic!("nothing was trimmed"),
        };
        assert_eq!([0, 2, 3].map(through), [2, 3, 5]);
    }

    #[test]
    fn only_the_last_horizon_is_kept() {
        let horizon =
            |at| FeedRecord { event: FeedEvent::Horizon(Horizon::default()), ..record(at) };
        let feed = CommitFeed::default();
        feed.append([record(1), horizon(2), record(3), horizon(4), record(5)], Position(5));
        let FeedReply::Batch(batch) = feed.read(Position(0), None) else {
            panic!("nothing was trimmed")
        };
        assert!(batch.records.iter().map(|record| record.position.0).eq([1, 3, 4, 5]));
    }

    #[test]
    fn a_reader_from_before_the_trim_is_told_so() {
        let feed = CommitFeed::default();
        feed.append([record(1), record(2), record(3)], Position(3));
        feed.trim(FeedTrim { through: Position(2), ..FeedTrim::default() });
        let restored = CommitFeed::default();
        restored.restore(feed.image());
        assert!(matches!(restored.read(Position(1), None), FeedReply::Trimmed(Position(2))));
        assert!(
            matches!(restored.read(Position(2), None), FeedReply::Batch(b) if b.records.len() == 1)
        );
    }

    fn shard(number: u16) -> ShardId {
        ShardId { generation: Generation(1), number }
    }

    fn commit(position: u64, to: u16) -> FeedRecord {
        let mut marks = HighWaterMarks::default();
        let writer = Writer { incarnation: Incarnation(1), id: 1 };
        marks.advance(shard(to), Serial(position));
        let commit = Commit { writer, rolled_back: Default::default(), marks };
        FeedRecord { position: Position(position), event: FeedEvent::Commit(commit) }
    }

    #[test]
    fn a_reader_gets_only_the_commits_to_its_shards_and_needs_all_of_them_untrimmed() {
        let feed = CommitFeed::default();
        let commits = (2..=20_000).map(|position| commit(position, (position % 100) as u16));
        feed.append([record(1)].into_iter().chain(commits), Position(20_000));
        let read = |after| feed.read(after, Some(vec![shard(70), shard(7)]));
        let mut after = Position(0);
        let mut positions = Vec::new();
        while after < feed.head() {
            let FeedReply::Batch(batch) = read(after) else { panic!("nothing was trimmed") };
            positions.extend(batch.records.iter().map(|record| record.position.0));
            after = batch.through;
        }
        let expected = (1..=20_000).filter(|at| *at == 1 || [7, 70].contains(&(at % 100)));
        assert!(positions.into_iter().eq(expected));

        feed.trim(FeedTrim { through: Position(500), retained: [(shard(7), Position(0))].into() });
        assert!(matches!(read(Position(0)), FeedReply::Trimmed(Position(500))));
    }

    proptest! {
        /// Each record is a commit to one of three shards, or an incarnation.
        #[test]
        fn after_any_trims_each_shard_has_all_that_it_was_left_and_nothing_else_is_kept(
            targets in prop::collection::vec(prop::option::weighted(0.9, 0..3_u16), 40),
            trims in prop::collection::vec(
                (0..=40_u64, prop::collection::btree_map(0..3_u16, 0..=40_u64, 0..3)),
                1..6,
            ),
        ) {
            let (feed, mut floors) = (CommitFeed::default(), [0; 3]);
            let numbered = || (1..).zip(targets.iter().copied());
            feed.append(numbered().map(|(at, to)| to.map_or(record(at), |to| commit(at, to))), Position(40));
            let mut furthest = 0;
            for (through, mut retained) in trims {
                retained.retain(|_, floor| *floor < through);
                for (number, floor) in (0..).zip(&mut floors) {
                    *floor = retained.get(&number).copied().unwrap_or(through).max(*floor);
                }
                furthest = through.max(furthest);
                let retained = retained.into_iter().map(|(to, at)| (shard(to), Position(at))).collect();
                feed.trim(FeedTrim { through: Position(through), retained });
            }
            let mut kept: std::collections::BTreeSet<u64> = (furthest + 1..=40).collect();
            for (number, floor) in (0..).zip(floors) {
                let read = |after| feed.read(Position(after), Some(vec![shard(number)]));
                prop_assert!(floor == 0 || matches!(read(floor - 1), FeedReply::Trimmed(_)));
                let FeedReply::Batch(batch) = read(floor) else { panic!("it was trimmed too far") };
                for (at, _) in numbered().filter(|(at, to)| *at > floor && to.is_none_or(|to| to == number)) {
                    prop_assert!(batch.records.iter().any(|record| record.position.0 == at));
                    kept.insert(at);
                }
            }
            prop_assert_eq!(feed.records_after(Position(0)), kept.len());
        }
    }
}
