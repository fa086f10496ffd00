//! The node's single subscription to the feed, which is dispatched to its replicas.
//!
//! A replica is sent only the records that concern it, and is not even woken for a batch that has
//! none. But it must still prove that it has missed nothing up to a snapshot's position. So the
//! node keeps one shared position, how far it has dispatched, and for each replica the position of
//! the last batch that it sent there. Between the two lies the replica's [`EmptyFeedRange`]:
//!
//! ```text
//!   the feed     ─▪──▫──▫──▪──▫─┃─▫──▫──▫──▫─┃        ▪ concerns the shard
//!                             since      dispatched
//! ```
//!
//! A replica that has reached the start of this range counts as having reached its end. So the work
//! for a batch is proportional to its commits, however many replicas the node has.
//!
//! A node with few replicas asks only for their shards' commits. The reply has nothing for a
//! replica that opened while the request was in flight, so that replica has missed the range.
//!
//! Each replica has its own position, which is saved with its files. A replica that has fallen
//! behind the subscription, by restarting or by overflowing its inbox, sees a gap and reads the
//! feed by itself until it has caught up. So an inbox need not be reliable.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use snapdex_mvcc::{FeedBatch, FeedEvent, FeedRecord, Position, ShardId};
use snapdex_protocol::to_database::FeedReply;
use tokio::sync::{mpsc, watch};

use crate::database::DatabaseClient;
use crate::metrics::{Metrics, Stopwatch};

const INBOX_BATCHES: usize = 1024;
/// A node with more replicas reads the whole feed, since naming them in each request would cost more.
const MAX_NAMED_SHARDS: usize = 64;

/// Every node reads the feed from one store, which is busiest when there are many commits. So a
/// batch whose size shows a high commit rate is followed by a pause. An even larger batch shows
/// that the node is behind, so there is no pause.
const LARGE_BATCH_POSITIONS: Range<u64> = 48..2048;
const PAUSE_AFTER_LARGE_BATCH: Duration = Duration::from_millis(3);

/// The subscription.
#[derive(Default)]
pub struct FeedDispatcher {
    subscribers: Mutex<HashMap<ShardId, Subscriber>>,
    /// Every inbox has been offered its records up to here. It changes only under the `subscribers`
    /// lock.
    dispatched: watch::Sender<Position>,
    pub time: Stopwatch,
}

struct Subscriber {
    inbox: mpsc::Sender<FeedBatch>,
    empty_since: Arc<AtomicU64>,
    records: Vec<Arc<FeedRecord>>,
}

/// One replica's part of the subscription.
pub struct FeedInbox {
    batches: mpsc::Receiver<FeedBatch>,
    pub empty_range: EmptyFeedRange,
}

/// The latest range of the feed that has no record for one shard.
#[derive(Clone)]
pub struct EmptyFeedRange {
    since: Arc<AtomicU64>,
    /// What was dispatched up to this position must not be trusted.
    invalidated: Arc<AtomicU64>,
    dispatched: watch::Receiver<Position>,
}

impl FeedDispatcher {
    /// Starts dispatching to `shard`, until the inbox is dropped.
    pub fn subscribe(&self, shard: ShardId) -> FeedInbox {
        let (inbox, batches) = mpsc::channel(INBOX_BATCHES);
        let mut subscribers = self.subscribers.lock();
        let since = Arc::new(AtomicU64::new(self.dispatched.borrow().0));
        subscribers.retain(|_, subscriber| !subscriber.inbox.is_closed());
        let subscriber = Subscriber { inbox, empty_since: since.clone(), records: Vec::new() };
        subscribers.insert(shard, subscriber);
        FeedInbox {
            batches,
            empty_range: EmptyFeedRange {
                since,
                invalidated: Arc::default(),
                dispatched: self.dispatched.subscribe(),
            },
        }
    }

    /// Follows the feed from the present on. It never returns.
    pub async fn follow(&self, database: &DatabaseClient, metrics: &Metrics) {
        let present =
            database.fresh().await.map(|search_snapshot| search_snapshot.snapshot.position);
        let mut reply = FeedReply::Trimmed(present.unwrap_or_default());
        let mut shards = None;
        loop {
            let batch = match reply {
                FeedReply::Batch(batch) => batch,
                FeedReply::Trimmed(at) => FeedBatch { after: at, through: at, records: Vec::new() },
            };
            metrics.count_feed(&batch, self.time.time(|| self.dispatch(&batch, shards.as_deref())));
            if LARGE_BATCH_POSITIONS.contains(&batch.through.0.saturating_sub(batch.after.0)) {
                tokio::time::sleep(PAUSE_AFTER_LARGE_BATCH).await;
            }
            shards = self.shards_to_read();
            reply = database.read_feed(batch.through, shards.clone()).await;
        }
    }

    fn shards_to_read(&self) -> Option<Vec<ShardId>> {
        let subscribers = self.subscribers.lock();
        (subscribers.len() <= MAX_NAMED_SHARDS).then(|| subscribers.keys().copied().collect())
    }

    /// Dispatches a batch that was read for `shards`, or for all shards. Returns how many replicas
    /// it woke.
    fn dispatch(&self, batch: &FeedBatch, shards: Option<&[ShardId]>) -> usize {
        let mut subscribers = self.subscribers.lock();
        // The feed was trimmed, so every replica has missed the range before this batch.
        if batch.after > *self.dispatched.borrow() {
            subscribers.values_mut().for_each(|each| each.skip_to(batch.after));
        }
        let mut concerned = Vec::new();
        let mut add = |shard: ShardId, subscriber: &mut Subscriber, record: &Arc<FeedRecord>| {
            concerned.extend(subscriber.records.is_empty().then_some(shard));
            subscriber.records.push(record.clone());
        };
        // A commit goes to the shards that it changed, and any other record to all shards.
        for record in &batch.records {
            if let FeedEvent::Commit(commit) = &record.event {
                for mark in commit.marks.iter() {
                    if let Some(subscriber) = subscribers.get_mut(&mark.shard) {
                        add(mark.shard, subscriber, record);
                    }
                }
            } else {
                subscribers.iter_mut().for_each(|(shard, each)| add(*shard, each, record));
            }
        }
        // A replica that opened after the request was sent may have commits that the batch omits.
        if let Some(shards) = shards {
            for (_, latecomer) in subscribers.iter_mut().filter(|(it, _)| !shards.contains(it)) {
                latecomer.records.clear();
                latecomer.skip_to(batch.through);
            }
        }
        for shard in &concerned {
            subscribers.entry(*shard).and_modify(|subscriber| subscriber.offer(batch.through));
        }
        self.dispatched.send_replace(batch.through);
        concerned.len()
    }
}

impl Subscriber {
    /// Sends the collected records, and begins a new empty range whether or not they fit in the
    /// inbox.
    fn offer(&mut self, through: Position) {
        let after = Position(self.empty_since.load(SeqCst));
        let records = std::mem::take(&mut self.records);
        let _ = self.inbox.try_send(FeedBatch { after, through, records });
        self.empty_since.store(through.0, SeqCst);
    }

    /// Records that the subscription has missed what came before `position`, and wakes the replica
    /// so that it notices.
    fn skip_to(&mut self, position: Position) {
        self.empty_since.store(position.0, SeqCst);
        self.offer(position);
    }
}

impl Drop for Subscriber {
    /// The shard's records are no longer tracked, so any remaining handle must see no empty range.
    fn drop(&mut self) {
        self.empty_since.store(u64::MAX, SeqCst);
    }
}

impl FeedInbox {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// The next batch for a replica that has the feed up to `received`, or `None` if it must read
    /// the feed by itself. It is cancel-safe.
    pub async fn next(&mut self, received: Position) -> Option<FeedBatch> {
        if received.0 < self.empty_range.invalidated.load(SeqCst) {
            return None;
        }
        // `since` is read first, because a batch is put in the inbox before `since` advances.
        if received.0 < self.empty_range.since.load(SeqCst) && self.batches.is_empty() {
            return None;
        }
        self.batches.recv().await.filter(|batch| batch.after <= received)
    }
}

impl EmptyFeedRange {
    /// No record after its start and through its end concerns the shard.
    pub fn range(&mut self) -> Range<Position> {
        // `dispatched` is read first, so the start of the range is at least as new as its end.
        let dispatched = *self.dispatched.borrow_and_update();
        Position(self.since.load(SeqCst).max(self.invalidated.load(SeqCst)))..dispatched
    }

    /// Makes the replica read by itself everything that has been dispatched so far. It must call
    /// this before it learns of an incarnation from another source. If the database has been
    /// restored, the dispatched records are from another history, and would move the replica past
    /// commits of this one.
    pub fn invalidate(&self) {
        self.invalidated.store(self.dispatched.borrow().0, SeqCst);
    }

    /// Waits until the feed has moved on from the last [`range`](Self::range).
    pub async fn changed(&mut self) {
        if self.dispatched.changed().await.is_err() {
            std::future::pending().await
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use proptest::prelude::*;
    use snapdex_mvcc::{Commit, Generation, HighWaterMarks, Horizon, Incarnation, Serial, Writer};

    use super::*;

    fn shard(number: u16) -> ShardId {
        ShardId { generation: Generation(1), number }
    }

    /// A commit to one shard, or else a horizon.
    fn record(position: u64, to: Option<u16>) -> Arc<FeedRecord> {
        let event = to.map_or(FeedEvent::Horizon(Horizon::default()), |number| {
            let mut marks = HighWaterMarks::default();
            marks.advance(shard(number), Serial(position));
            let writer = Writer { incarnation: Incarnation(1), id: position };
            FeedEvent::Commit(Commit { writer, rolled_back: Default::default(), marks })
        });
        Arc::new(FeedRecord { position: Position(position), event })
    }

    fn batch(position: u64, to: Option<u16>) -> FeedBatch {
        let after = Position(position - 1);
        let through = Position(position);
        FeedBatch { after, through, records: vec![record(position, to)] }
    }

    #[test]
    fn a_commit_wakes_only_the_replicas_that_it_changed() {
        let feed = FeedDispatcher::default();
        let mut inboxes: Vec<_> = (0..1000).map(|number| feed.subscribe(shard(number))).collect();
        assert_eq!(feed.dispatch(&batch(1, Some(7)), None), 1);
        assert_eq!(inboxes.iter().filter(|inbox| !inbox.batches.is_empty()).count(), 1);
        assert_eq!(inboxes[8].empty_range.range(), Position(0)..Position(1));
    }

    #[test]
    fn a_replica_whose_inbox_overflowed_has_no_empty_range_and_reads_by_itself() {
        let feed = FeedDispatcher::default();
        let last = INBOX_BATCHES as u64 + 1;
        let mut inbox = feed.subscribe(shard(0));
        (1..=last).for_each(|position| _ = feed.dispatch(&batch(position, Some(0)), None));
        feed.dispatch(&batch(last + 1, Some(1)), None);
        let mut received = Position(0);
        while let Some(batch) = inbox.next(received).now_or_never().expect("it must not wait") {
            received = batch.through;
        }
        assert_eq!((received.0, inbox.empty_range.range().start.0), (last - 1, last));
    }

    #[test]
    fn what_is_doubted_moves_no_replica() {
        let feed = FeedDispatcher::default();
        let mut inbox = feed.subscribe(shard(0));
        (1..=9).for_each(|position| {
            _ = feed.dispatch(&batch(position, Some(u16::from(position != 5))), None)
        });
        assert!(inbox.empty_range.range().contains(&Position(6)));
        inbox.empty_range.invalidate();
        assert!(!inbox.empty_range.range().contains(&Position(6)));
        assert!(inbox.next(Position(3)).now_or_never().expect("it must not wait").is_none());
        feed.dispatch(&batch(10, Some(1)), None);
        assert_eq!(inbox.empty_range.range(), Position(9)..Position(10));
    }

    proptest! {
        /// Each step is a record, whether the subscription misses it, whether the shard is
        /// subscribed anew, and whether the record was read for the other shards only.
        #[test]
        fn neither_an_empty_range_nor_a_batch_hides_a_record(
            steps in prop::collection::vec(
                (prop::option::weighted(0.9, 0..4_u16), prop::bool::weighted(0.1), prop::bool::weighted(0.05), prop::bool::weighted(0.2)),
                1..100,
            ),
        ) {
            let feed = FeedDispatcher::default();
            let mut ours = Vec::new();
            let mut lulls = Vec::new();
            let mut inbox = feed.subscribe(shard(0));
            for ((to, is_missed, is_reopened, is_for_others), position) in steps.into_iter().zip(1..) {
                ours.extend(to.is_none_or(|number| number == 0).then_some(Position(position)));
                let within = |after: Position, through: Position| {
                    ours.iter().copied().filter(move |at| after < *at && *at <= through)
                };
                if is_reopened {
                    lulls.push(std::mem::replace(&mut inbox, feed.subscribe(shard(0))).empty_range);
                }
                if is_for_others {
                    let mut batch = batch(position, to);
                    batch.records.retain(|_| to != Some(0));
                    feed.dispatch(&batch, Some(&[1, 2, 3].map(shard)));
                } else if !is_missed {
                    feed.dispatch(&batch(position, to), feed.shards_to_read().as_deref());
                }
                while let Ok(FeedBatch { after, through, records }) = inbox.batches.try_recv() {
                    prop_assert!(records.iter().map(|it| it.position).eq(within(after, through)));
                }
                for range in lulls.iter_mut().chain([&mut inbox.empty_range]).map(EmptyFeedRange::range) {
                    prop_assert_eq!(within(range.start, range.end).count(), 0);
                }
            }
        }
    }
}
