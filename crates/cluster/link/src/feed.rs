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
use snapdex_mvcc::{
    Commit, FeedBatch, FeedCursor, FeedEvent, FeedRecord, Fork, IncarnationNonce, Position, ShardId,
};
use snapdex_protocol::to_database::FeedReply;
use tokio::sync::watch;

use crate::chunked_records::ChunkedRecords;
use crate::feed_history::FeedHistory;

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
    /// Where a node had got to in a history that this feed lacks, until the link takes note.
    diverged_reader: Mutex<Option<FeedCursor>>,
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
    /// The records imply it, so it is not saved.
    #[serde(skip)]
    history: FeedHistory,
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
            if let FeedEvent::Incarnation(incarnation_start) = &record.event {
                image.history.begin(incarnation_start.nonce);
            }
            image.records.push(record);
        }
        assert!(through >= image.head, "the feed cannot move back");
        image.head = through;
        self.head.send_replace(through);
    }

    /// Deletes the records that are not needed.
    pub fn trim(&self, mut trim: FeedTrim) {
        let image = &mut *self.image.lock();
        // A replica whose checkpoint has lost commits needs the feed from the fork.
        for position in trim.retained.values_mut().chain([&mut trim.through]) {
            *position = image.fork_before(*position).map_or(*position, |fork| fork.at.position);
        }
        let trimmed =
            image.trimmed.and(&FeedTrim { through: trim.through.min(image.head), ..trim });
        let before = std::mem::replace(&mut image.trimmed, trimmed);
        // Commits wait for this lock. So records that an earlier trim retained are scanned again
        // only if a shard's position has moved.
        let stays =
            before.retained.iter().all(|(&shard, &at)| image.trimmed.floor(Some(shard)) == at);
        let after = if stays { before.through } else { Position(0) };
        let CommitFeedImage { records, trimmed, history, .. } = image;
        history.forget_before(trimmed.retained.values().copied().fold(trimmed.through, Ord::min));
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

    /// The last position, with its nonce.
    pub fn end(&self) -> FeedCursor {
        let image = self.image.lock();
        image.history.cursor_at(image.head)
    }

    /// A copy, for a checkpoint. It shares the records.
    pub fn image(&self) -> CommitFeedImage {
        self.image.lock().clone()
    }

    /// Replaces everything with a checkpoint's copy, whose last incarnation has the nonce `latest`.
    pub fn restore(&self, mut restored: CommitFeedImage, latest: IncarnationNonce) {
        restored.history = FeedHistory::of(restored.records.after(Position(0)).flatten(), latest);
        let mut image = self.image.lock();
        *image = restored;
        self.head.send_replace(image.head);
    }

    /// How many records are kept after `position`.
    pub fn records_after(&self, position: Position) -> usize {
        self.image.lock().records.after(position).map(<[_]>::len).sum()
    }

    /// The same, but a large commit counts as several records, in proportion to its memory.
    pub(crate) fn weight_after(&self, position: Position) -> usize {
        self.image.lock().records.weight_after(position)
    }

    /// Whether a reader at `cursor` can never follow this feed. Only a leader's answer is final,
    /// since another process may merely be behind.
    pub(crate) fn lacks(&self, cursor: FeedCursor) -> bool {
        self.image.lock().lacks(cursor)
    }

    /// Whether `cursor` may be a place in this feed. One that a promotion has skipped is not.
    pub fn contains(&self, cursor: FeedCursor) -> bool {
        self.image.lock().contains(cursor)
    }

    /// Records that a node has reached `cursor`, which this feed lacks.
    pub(crate) fn note_diverged_reader(&self, cursor: FeedCursor) {
        *self.diverged_reader.lock() = Some(cursor);
    }

    /// The last such cursor, if one has been recorded since the last call.
    pub(crate) fn take_diverged_reader(&self) -> Option<FeedCursor> {
        self.diverged_reader.lock().take()
    }

    /// Waits until there is something after `position`.
    pub(crate) async fn wait_past(&self, position: Position) {
        let _ = self.head.subscribe().wait_for(|head| *head > position).await;
    }

    /// The records after `after`. If `shards` are given, commits that changed none of them are left
    /// out. A reader that has passed a fork gets the records from there on.
    pub(crate) fn read(&self, after: FeedCursor, mut shards: Option<Vec<ShardId>>) -> FeedReply {
        shards.iter_mut().for_each(|shards| shards.sort_unstable());
        let is_wanted = |commit: &Commit| match &shards {
            Some(shards) => commit.marks.iter().any(|it| shards.binary_search(&it.shard).is_ok()),
            None => true,
        };
        let image = self.image.lock();
        let after = image.fork_before(after.position).map_or(after, |fork| fork.at);
        let floors = shards.iter().flatten().map(|&shard| image.trimmed.floor(Some(shard)));
        let floor = floors.max().unwrap_or(image.trimmed.through);
        if image.lacks(after) {
            return FeedReply::Diverged(image.history.cursor_at(image.head));
        }
        if after.position < floor {
            return FeedReply::Trimmed(image.history.cursor_at(floor));
        }
        let end = image.history.batch_limit(after.position).min(image.head);
        let mut batch = FeedBatch::empty_at(after);
        let mut last_seen = after.position;
        let mut items = 0;
        let records = image.records.after(after.position).flatten();
        for (seen, record) in records.take_while(|record| record.position <= end).enumerate() {
            // The records that are left out count too, because commits wait for this lock.
            if seen >= MAX_BATCH_RECORDS || items >= MAX_BATCH_ITEMS {
                batch.through = image.history.cursor_at(last_seen);
                return FeedReply::Batch(batch);
            }
            last_seen = record.position;
            if let FeedEvent::Commit(commit) = &record.event {
                items += commit.marks.iter().count() + commit.rolled_back.range_count();
                if !is_wanted(commit) {
                    continue;
                }
            }
            batch.records.push(record.clone());
        }
        batch.through = image.history.cursor_at(end);
        FeedReply::Batch(batch)
    }
}

impl CommitFeedImage {
    fn lacks(&self, cursor: FeedCursor) -> bool {
        !self.contains(cursor) && self.fork_before(cursor.position).is_none()
    }

    fn contains(&self, cursor: FeedCursor) -> bool {
        cursor.position <= self.head && !self.history.contradicts(cursor)
    }

    /// The fork of the promotion that skipped `position`, if one did and its record is retained.
    fn fork_before(&self, position: Position) -> Option<Fork> {
        self.records.after(position).flatten().next()?.fork().filter(|fork| fork.skips(position))
    }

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

    fn at(position: u64) -> FeedCursor {
        FeedCursor::default().at(Position(position))
    }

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
        let mut after = at(4);
        let mut read = Vec::new();
        while after.position < feed.head() {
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
        let through = |after| match feed.read(at(after), None) {
            FeedReply::Batch(batch) => batch.through.position.0,
            refusal => panic!("{refusal:?}"),
        };
        assert_eq!([0, 2, 3].map(through), [2, 3, 5]);
    }

    #[test]
    fn only_the_last_horizon_is_kept() {
        let horizon =
            |at| FeedRecord { event: FeedEvent::Horizon(Horizon::default()), ..record(at) };
        let feed = CommitFeed::default();
        feed.append([record(1), horizon(2), record(3), horizon(4), record(5)], Position(5));
        let FeedReply::Batch(batch) = feed.read(at(0), None) else { panic!("nothing was trimmed") };
        assert!(batch.records.iter().map(|record| record.position.0).eq([1, 3, 4, 5]));
    }

    #[test]
    fn a_reader_from_before_the_trim_is_told_so() {
        let feed = CommitFeed::default();
        feed.append([record(1), record(2), record(3)], Position(3));
        feed.trim(FeedTrim { through: Position(2), ..FeedTrim::default() });
        let restored = CommitFeed::default();
        restored.restore(feed.image(), IncarnationNonce::default());
        assert!(matches!(restored.read(at(1), None), FeedReply::Trimmed(floor) if floor == at(2)));
        assert!(matches!(restored.read(at(2), None), FeedReply::Batch(b) if b.records.len() == 1));
    }

    /// The record at `position` of an incarnation that takes over from `follows` at `since`.
    fn takeover(follows: FeedCursor, since: u64, position: u64) -> (FeedRecord, FeedCursor) {
        let nonce = IncarnationNonce { since: Position(since), random: follows.nonce.random + 1 };
        let start = IncarnationStart { nonce, follows: follows.nonce, ..Default::default() };
        let position = Position(position);
        (
            FeedRecord { position, event: FeedEvent::Incarnation(start) },
            FeedCursor { position, nonce },
        )
    }

    #[test]
    fn a_reader_of_another_history_gets_nothing_even_within_a_reserved_gap() {
        // The backup ended at 3, with position 10 reserved.
        let (first, a) = takeover(at(0), 1, 1);
        let (second, b) = takeover(a, 4, 11);
        let feed = CommitFeed::default();
        feed.append([first, commit(3, 0), commit(10, 0), second, commit(12, 0)], Position(12));
        let (_, abandoned) =
            takeover(FeedCursor { nonce: IncarnationNonce { random: 7, ..a.nonce }, ..a }, 3, 3);
        for trimmed in [0, 3] {
            feed.trim(FeedTrim { through: Position(trimmed), ..FeedTrim::default() });
            let reloaded = CommitFeed::default();
            reloaded.restore(feed.image(), b.nonce);
            for feed in [&feed, &reloaded] {
                let has_diverged = |cursor: FeedCursor, position| {
                    matches!(feed.read(cursor.at(Position(position)), None), FeedReply::Diverged(_))
                };
                assert!(!has_diverged(a, 3) && !has_diverged(b, 10) && !has_diverged(b, 12));
                assert!([4, 10, 12, 13].iter().all(|&position| has_diverged(a, position)));
                assert!(has_diverged(abandoned, 3) && has_diverged(b, 13));
            }
        }
    }

    #[test]
    fn a_reader_with_lost_commits_is_fed_from_the_fork_although_its_checkpoint_is_later() {
        let (first, a) = takeover(at(0), 1, 1);
        let (promotion, b) = takeover(a, 4, 1 << 33);
        let feed = CommitFeed::default();
        feed.append([first, commit(3, 0), promotion], b.position);
        feed.trim(FeedTrim { through: Position(9), ..FeedTrim::default() });
        let FeedReply::Batch(batch) = feed.read(a.at(Position(9)), None) else {
            panic!("it was refused")
        };
        assert_eq!((batch.after, batch.through), (a.at(Position(3)), b));
        assert!(!feed.contains(a.at(Position(9))));
    }

    #[test]
    fn only_one_incarnation_takes_over_within_a_batch() {
        let (first, a) = takeover(at(0), 1, 1);
        let (second, b) = takeover(a, 3, 6);
        let (third, c) = takeover(b, 7, 7);
        let feed = CommitFeed::default();
        feed.append([first, commit(2, 0), commit(5, 0), second, third], Position(8));
        let mut after = at(0);
        for (through, records) in [(a.at(Position(2)), 2), (b, 2), (c.at(Position(8)), 1)] {
            let FeedReply::Batch(batch) = feed.read(after, None) else {
                panic!("it is our history")
            };
            assert_eq!((batch.through, batch.records.len()), (through, records));
            after = batch.through;
        }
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
        let mut after = at(0);
        let mut positions = Vec::new();
        while after.position < feed.head() {
            let FeedReply::Batch(batch) = read(after) else { panic!("nothing was trimmed") };
            positions.extend(batch.records.iter().map(|record| record.position.0));
            after = batch.through;
        }
        let expected = (1..=20_000).filter(|at| *at == 1 || [7, 70].contains(&(at % 100)));
        assert!(positions.into_iter().eq(expected));

        feed.trim(FeedTrim { through: Position(500), retained: [(shard(7), Position(0))].into() });
        assert!(matches!(read(at(0)), FeedReply::Trimmed(floor) if floor == at(500)));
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
                let read = |after| feed.read(at(after), Some(vec![shard(number)]));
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
