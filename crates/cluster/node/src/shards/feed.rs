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
//!
//! Every batch and every empty range carries its nonce, so a replica takes none that is of another
//! history than its own. If the database is restored, the subscription starts again from the end of
//! the restored feed, and each replica that is not there asks the database for itself.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use snapdex_mvcc::{FeedBatch, FeedCursor, FeedEvent, FeedRecord, Position, ShardId};
use snapdex_protocol::to_database::FeedReply;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::database::DatabaseClient;
use crate::metrics::{Metrics, Stopwatch};

const INBOX_BATCHES: usize = 1024;
/// A reply takes up to 8 MiB, so only this many replicas read the feed by themselves at once.
const MAX_OWN_READS: usize = 4;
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
    /// lock. When it jumps or its nonce changes, every empty range begins again in the same step.
    dispatched: watch::Sender<FeedCursor>,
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
    dispatched: watch::Receiver<FeedCursor>,
}

/// Takes turns among the replicas that read the feed by themselves. Clones refer to the same.
#[derive(Clone)]
pub struct OwnFeedReads(Arc<Semaphore>);

impl Default for OwnFeedReads {
    fn default() -> Self {
        OwnFeedReads(Arc::new(Semaphore::new(MAX_OWN_READS)))
    }
}

impl OwnFeedReads {
    /// Reads what concerns `shard`. It runs as a task, so that a busy replica holds up no other.
    pub async fn read(
        self,
        database: DatabaseClient,
        after: FeedCursor,
        shard: ShardId,
    ) -> FeedReply {
        let read = tokio::spawn(async move {
            let _turn = self.0.acquire().await;
            database.read_feed(after, Some(vec![shard])).await
        });
        AbortOnDropHandle::new(read).await.expect("the read neither panics nor is aborted")
    }
}

impl FeedDispatcher {
    /// Starts dispatching to `shard`, until the inbox is dropped.
    pub fn subscribe(&self, shard: ShardId) -> FeedInbox {
        let (inbox, batches) = mpsc::channel(INBOX_BATCHES);
        let mut subscribers = self.subscribers.lock();
        let since = Arc::new(AtomicU64::new(self.dispatched.borrow().position.0));
        subscribers.retain(|_, subscriber| !subscriber.inbox.is_closed());
        let subscriber = Subscriber { inbox, empty_since: since.clone(), records: Vec::new() };
        subscribers.insert(shard, subscriber);
        FeedInbox {
            batches,
            empty_range: EmptyFeedRange { since, dispatched: self.dispatched.subscribe() },
        }
    }

    /// How far the feed has been read.
    pub fn cursor(&self) -> watch::Receiver<FeedCursor> {
        self.dispatched.subscribe()
    }

    /// Follows the feed from the present on. It never returns.
    pub async fn follow(&self, database: &DatabaseClient, metrics: &Metrics) {
        let present = database.logged().await.map(|fresh| FeedCursor {
            position: fresh.snapshot.position,
            nonce: fresh.snapshot.nonce,
        });
        let mut reply = FeedReply::Trimmed(present.unwrap_or_default());
        let mut shards = None;
        loop {
            let batch = match reply {
                FeedReply::Batch(batch) => batch,
                FeedReply::Trimmed(at) | FeedReply::Diverged(at) => FeedBatch::empty_at(at),
            };
            metrics.count_feed(&batch, self.time.time(|| self.dispatch(&batch, shards.as_deref())));
            let positions = batch.through.position.0.saturating_sub(batch.after.position.0);
            if LARGE_BATCH_POSITIONS.contains(&positions) {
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
    pub(super) fn dispatch(&self, batch: &FeedBatch, shards: Option<&[ShardId]>) -> usize {
        let mut subscribers = self.subscribers.lock();
        // The feed was trimmed or restored, so every replica has missed the range before this batch.
        if batch.after != *self.dispatched.borrow() {
            self.dispatched.send_modify(|dispatched| {
                subscribers.values_mut().for_each(|each| each.skip_to(batch.after));
                *dispatched = batch.after;
            });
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
        let is_latecomer = |shard: &ShardId| shards.is_some_and(|shards| !shards.contains(shard));
        if batch.through.nonce != batch.after.nonce {
            self.dispatched.send_modify(|dispatched| {
                for (shard, subscriber) in subscribers.iter_mut() {
                    match is_latecomer(shard) {
                        true => subscriber.skip_to(batch.through),
                        false => subscriber.offer(batch),
                    }
                }
                *dispatched = batch.through;
            });
            return subscribers.len();
        }
        if shards.is_some() {
            for (_, latecomer) in subscribers.iter_mut().filter(|(shard, _)| is_latecomer(shard)) {
                latecomer.skip_to(batch.through);
            }
        }
        for shard in concerned.iter().filter(|shard| !is_latecomer(shard)) {
            subscribers.entry(*shard).and_modify(|subscriber| subscriber.offer(batch));
        }
        self.dispatched.send_replace(batch.through);
        concerned.len()
    }
}

impl Subscriber {
    /// Sends the records that were collected from `batch`, and begins a new empty range whether or
    /// not they fit in the inbox.
    fn offer(&mut self, batch: &FeedBatch) {
        let since = Position(self.empty_since.load(SeqCst));
        // An empty range lies under one nonce, so it ends under the nonce that it began with.
        let after = batch.after.at(since);
        let records = std::mem::take(&mut self.records);
        let _ = self.inbox.try_send(FeedBatch { after, through: batch.through, records });
        self.empty_since.store(batch.through.position.0, SeqCst);
    }

    /// Records that the subscription has missed what came before `cursor`, and wakes the replica so
    /// that it notices.
    fn skip_to(&mut self, cursor: FeedCursor) {
        self.records.clear();
        self.empty_since.store(cursor.position.0, SeqCst);
        self.offer(&FeedBatch::empty_at(cursor));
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

    /// Throws away whatever comes during `work`, for a replica that will read the feed by itself
    /// later. Otherwise its inbox would keep the records in memory.
    pub async fn discard_during<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            tokio::select! {
                output = &mut work => return output,
                Some(_) = self.batches.recv() => {}
            }
        }
    }

    /// The next batch for a replica that has the feed up to `received`, or `None` if it must read
    /// the feed by itself. It is cancel-safe.
    pub async fn next(&mut self, received: FeedCursor) -> Option<FeedBatch> {
        // The range is read first, because a batch is put in the inbox before the range begins again.
        let FeedBatch { after: since, .. } = self.empty_range.peek();
        let is_off_range = received.position < since.position || received.nonce != since.nonce;
        if is_off_range && self.batches.is_empty() {
            return None;
        }
        self.batches.recv().await.filter(|batch| batch.after.position <= received.position)
    }
}

impl EmptyFeedRange {
    /// The range, as a batch with no records. It may end before it begins, and then moves nobody.
    pub fn range(&mut self) -> FeedBatch {
        self.dispatched.mark_unchanged();
        self.peek()
    }

    fn peek(&self) -> FeedBatch {
        // `dispatched` is read first, so the start of the range is at least as new as its end. It
        // stays borrowed, so both are of the same history.
        let through = self.dispatched.borrow();
        let after = through.at(Position(self.since.load(SeqCst)));
        FeedBatch { after, through: *through, records: Vec::new() }
    }

    /// Whether the database has answered the subscription since the last [`range`](Self::range), or
    /// since this was last asked.
    pub fn take_change(&mut self) -> bool {
        self.dispatched.borrow_and_update().has_changed()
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
    use snapdex_mvcc::{
        Commit, Generation, HighWaterMarks, Horizon, Incarnation, IncarnationNonce, Serial, Writer,
    };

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

    fn at(position: u64) -> FeedCursor {
        FeedCursor::default().at(Position(position))
    }

    fn positions(batch: FeedBatch) -> Range<Position> {
        batch.after.position..batch.through.position
    }

    fn batch(position: u64, to: Option<u16>) -> FeedBatch {
        FeedBatch {
            after: at(position - 1),
            through: at(position),
            records: vec![record(position, to)],
        }
    }

    #[test]
    fn a_commit_wakes_only_the_replicas_that_it_changed() {
        let feed = FeedDispatcher::default();
        let mut inboxes: Vec<_> = (0..1000).map(|number| feed.subscribe(shard(number))).collect();
        assert_eq!(feed.dispatch(&batch(1, Some(7)), None), 1);
        assert_eq!(inboxes.iter().filter(|inbox| !inbox.batches.is_empty()).count(), 1);
        assert_eq!(positions(inboxes[8].empty_range.range()), Position(0)..Position(1));
    }

    #[test]
    fn a_replica_whose_inbox_overflowed_has_no_empty_range_and_reads_by_itself() {
        let feed = FeedDispatcher::default();
        let last = INBOX_BATCHES as u64 + 1;
        let mut inbox = feed.subscribe(shard(0));
        (1..=last).for_each(|position| _ = feed.dispatch(&batch(position, Some(0)), None));
        feed.dispatch(&batch(last + 1, Some(1)), None);
        let mut received = at(0);
        while let Some(batch) = inbox.next(received).now_or_never().expect("it must not wait") {
            received = batch.through;
        }
        assert_eq!((received, inbox.empty_range.range().after), (at(last - 1), at(last)));
    }

    #[test]
    fn nothing_that_was_dispatched_in_one_history_moves_a_replica_of_another() {
        let feed = FeedDispatcher::default();
        let mut inbox = feed.subscribe(shard(0));
        (1..=9).for_each(|position| {
            _ = feed.dispatch(&batch(position, Some(u16::from(position != 5))), None)
        });
        let nonce = IncarnationNonce { since: Position(3), random: 1 };
        let restored = |position| FeedCursor { nonce, ..at(position) };
        let mut next = |received| inbox.next(received).now_or_never().expect("it must not wait");
        assert!(!next(restored(3)).unwrap().passes_through(restored(3)));
        assert!(next(restored(6)).is_none());
        assert!(inbox.empty_range.range().passes_through(at(6)));
        assert!(!inbox.empty_range.range().passes_through(restored(6)));

        // The subscription goes back to the restored feed. A replica that is ahead must ask.
        feed.dispatch(&FeedBatch::empty_at(restored(4)), None);
        assert_eq!(inbox.empty_range.range(), FeedBatch::empty_at(restored(4)));
        let mut next = |received| inbox.next(received).now_or_never().expect("it must not wait");
        assert_eq!(next(at(9)), Some(FeedBatch::empty_at(restored(4))));
        assert!(next(at(9)).is_none());
    }

    #[test]
    fn an_empty_range_begins_again_when_another_incarnation_takes_over() {
        let feed = FeedDispatcher::default();
        let mut inbox = feed.subscribe(shard(0));
        feed.dispatch(&batch(1, Some(1)), None);
        let nonce = IncarnationNonce { since: Position(2), random: 1 };
        let through = FeedCursor { nonce, ..at(9) };
        feed.dispatch(
            &FeedBatch { after: at(1), through, records: vec![record(9, Some(1))] },
            None,
        );
        let sent = inbox.batches.try_recv().unwrap();
        assert_eq!(sent, FeedBatch { after: at(0), through, records: Vec::new() });
        assert_eq!(inbox.empty_range.range(), FeedBatch::empty_at(through));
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
                    prop_assert!(records.iter().map(|it| it.position).eq(within(after.position, through.position)));
                }
                for range in lulls.iter_mut().chain([&mut inbox.empty_range]).map(EmptyFeedRange::range).map(positions) {
                    prop_assert_eq!(within(range.start, range.end).count(), 0);
                }
            }
        }
    }
}
