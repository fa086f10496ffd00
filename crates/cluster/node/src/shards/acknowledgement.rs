//! Acknowledging a batch as soon as it is committed, however far behind the replica is.
//!
//! A commit needs its changes to be durable, but not to be indexed. However, a batch in the log may
//! be a duplicate, follow a gap or be fenced off, so the link must be told the stream's resulting
//! serial. That depends only on the log. So a leader computes it from the last entry that its replica
//! has applied, and the headers of the batches since. It notes those as it proposes them, and reads
//! any others from the log.
//!
//! Nothing here keeps a link from outrunning the index. It asks for that separately, with
//! [`AwaitIndexing`](snapdex_protocol::to_node::AwaitIndexing).
//!
//! A replica that has [lost the feed](super::feed_silence) is not slow, but stopped. Its shard must then
//! stop too, or the database would have to keep ever more of the feed for it. So must that of a replica
//! which has stalled for any other reason, though only once it is far behind.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use snapdex_consensus::Group;
use snapdex_index::StreamProgress;
use snapdex_mvcc::{Change, Incarnation, Serial};
use snapdex_protocol::to_node::{AppliedSerial, LogEntryId, NotLeader};
use tokio::sync::{Mutex, watch};
use tokio::task::yield_now;
use tokio::time::sleep;

use super::input_batching::ReplicaWaker;
use super::published_state::PublishedReplicaState;

/// How long a batch waits for the headers before it, or for the replica, until the log is read.
const READ_DELAY: Duration = Duration::from_millis(20);
/// This much is still acknowledged while the replica waits for the feed: some thousands of small commits.
const MAX_BYTES_WITHOUT_FEED: usize = 1 << 20;
/// This much is acknowledged while the replica fails to reach an earlier batch.
const MAX_LEAD_BYTES: usize = 1 << 30;
/// Decoding gives the network's thread back after this much.
const BYTES_PER_YIELD: usize = 32 << 10;

/// Answers the batches that one replica has proposed. Clones refer to the same.
#[derive(Clone)]
pub struct Acknowledger {
    group: Group,
    published: watch::Receiver<PublishedReplicaState>,
    waker: ReplicaWaker,
    position: watch::Sender<StreamPosition>,
    /// One read of the log serves all the batches that wait.
    reading: Arc<Mutex<()>>,
    bytes_without_feed: Arc<AtomicUsize>,
    lead: Arc<parking_lot::Mutex<LeadOverReplica>>,
}

/// The batches that have followed one which the replica has yet to apply.
#[derive(Default)]
struct LeadOverReplica {
    log_index: u64,
    bytes: usize,
}

/// The stream's progress as of some committed entry, which the replica may not have applied yet.
#[derive(Default)]
struct StreamPosition {
    /// The term in which this member leads. Nothing is kept from an earlier one, since a group that has
    /// a witness can abandon committed entries.
    term: u64,
    log_index: u64,
    streams: StreamProgress,
    /// Later entries, by index. They are reported in any order.
    waiting: BTreeMap<u64, Option<BatchHeader>>,
}

/// The fields of a batch that determine the stream's serial.
struct BatchHeader {
    incarnation: Incarnation,
    first: Serial,
    changes: usize,
}

impl Acknowledger {
    pub fn new(
        group: Group,
        published: watch::Receiver<PublishedReplicaState>,
        waker: ReplicaWaker,
    ) -> Acknowledger {
        let (position, reading, bytes_without_feed, lead) = Default::default();
        Acknowledger { group, published, waker, position, reading, bytes_without_feed, lead }
    }

    /// Waits until the `proposed` batch is committed, and returns the stream's resulting serial.
    pub async fn acknowledge(
        self,
        batch: Bytes,
        proposed: impl Future<Output = Result<LogEntryId, NotLeader>>,
    ) -> Result<(AppliedSerial, LogEntryId), NotLeader> {
        let header = async { Ok(BatchHeader::of(&batch).await) };
        let (logged, header) = tokio::try_join!(biased; proposed, header)?;
        let bytes = batch.len();
        drop(batch);
        self.await_feed(bytes).await?;
        let applied_index = self.published.borrow().log_index;
        if !self.lead.lock().add(logged.index, bytes, applied_index) {
            self.applied(logged.index).await.ok_or_else(NotLeader::default)?;
        }
        self.record(logged.term, Some((logged.index, header)));

        let mut position = self.position.subscribe();
        let is_decided =
            |it: &StreamPosition| it.term > logged.term || it.log_index >= logged.index;
        let applied = tokio::select! {
            biased;
            Ok(position) = position.wait_for(is_decided) => {
                position.reaching(logged.index).filter(|_| position.term == logged.term)
            }
            applied = self.applied(logged.index) => applied,
            never = self.fill_gaps(logged) => never,
        };
        applied.map(|applied| (applied, logged)).ok_or_else(NotLeader::default)
    }

    /// Counts a batch of this size, and waits for the feed if too many have come without it.
    async fn await_feed(&self, bytes: usize) -> Result<(), NotLeader> {
        if !self.published.borrow().waits_for_feed {
            self.bytes_without_feed.store(0, Relaxed);
        } else if self.bytes_without_feed.fetch_add(bytes, Relaxed) >= MAX_BYTES_WITHOUT_FEED {
            let mut published = self.published.clone();
            published
                .wait_for(|now| !now.waits_for_feed)
                .await
                .map_err(|_| NotLeader::default())?;
        }
        Ok(())
    }

    /// Takes in what the replica has applied, and an entry that is known to be committed in `term`.
    fn record(&self, term: u64, entry: Option<(u64, Option<BatchHeader>)>) {
        let applied = {
            let now = self.published.borrow();
            (now.log_index, now.stream)
        };
        self.position.send_if_modified(|position| {
            let is_new_term = term > position.term;
            if is_new_term {
                *position = StreamPosition { term, ..StreamPosition::default() };
            }
            if let Some((log_index, header)) = entry.filter(|_| term == position.term) {
                position.add(log_index, header);
            }
            position.advance(applied) || is_new_term
        });
    }

    /// The stream's serial once the replica has applied the entry at `log_index`, unless it is closed.
    async fn applied(&self, log_index: u64) -> Option<AppliedSerial> {
        let is_applied = |now: &PublishedReplicaState| {
            if now.log_index < log_index {
                self.waker.wake();
            }
            now.log_index >= log_index
        };
        Some(self.published.clone().wait_for(is_applied).await.ok()?.stream)
    }

    /// Reads the headers that are missing before `logged`: of an earlier leader's batches, or of those
    /// whose link has stopped waiting.
    async fn fill_gaps(&self, logged: LogEntryId) -> ! {
        loop {
            sleep(READ_DELAY).await;
            let _alone = self.reading.lock().await;
            self.record(logged.term, None);
            while self.read_more(logged).await.is_some() {}
        }
    }

    async fn read_more(&self, logged: LogEntryId) -> Option<()> {
        let known = self.position.borrow().log_index;
        let mut entries = self.group.some_entries_after(known).await?;
        // Only the entries up to this leader's own are known to be committed.
        entries.retain(|entry| entry.index <= logged.index && entry.term <= logged.term);
        for entry in &entries {
            self.record(logged.term, Some((entry.index, BatchHeader::of(&entry.data).await)));
        }
        (self.position.borrow().log_index > known).then_some(())
    }
}

impl LeadOverReplica {
    /// Counts a batch, and returns whether it may be acknowledged before it has been applied.
    fn add(&mut self, log_index: u64, bytes: usize, applied_index: u64) -> bool {
        if applied_index >= self.log_index {
            *self = LeadOverReplica { log_index, bytes: 0 };
        }
        self.bytes += bytes;
        self.bytes <= MAX_LEAD_BYTES
    }
}

impl BatchHeader {
    /// Decodes the whole batch, because a replica skips a batch that is corrupt anywhere. It does so
    /// one change at a time, which takes little memory.
    async fn of(batch: &[u8]) -> Option<BatchHeader> {
        let ((incarnation, first, changes), mut rest) = postcard::take_from_bytes(batch).ok()?;
        let mut yielded_at = rest.len();
        for _ in 0..changes {
            if yielded_at - rest.len() >= BYTES_PER_YIELD {
                yielded_at = rest.len();
                yield_now().await;
            }
            rest = postcard::take_from_bytes::<Change>(rest).ok()?.1;
        }
        Some(BatchHeader { incarnation, first, changes })
    }
}

impl StreamPosition {
    /// Records that the entry at `log_index` is committed. One without a `header` has no batch.
    fn add(&mut self, log_index: u64, header: Option<BatchHeader>) {
        self.waiting.insert(log_index, header);
    }

    /// Goes as far as it can, given what the replica has `applied`. Returns whether that is further.
    fn advance(&mut self, applied: (u64, AppliedSerial)) -> bool {
        let before = self.log_index;
        let (applied_index, AppliedSerial { incarnation, serial }) = applied;
        if applied_index > self.log_index {
            self.log_index = applied_index;
            self.streams = StreamProgress::at(incarnation, serial);
        }
        self.waiting = self.waiting.split_off(&(self.log_index + 1));
        while let Some(header) = self.waiting.remove(&(self.log_index + 1)) {
            if let Some(BatchHeader { incarnation, first, changes }) = header {
                self.streams.advance(incarnation, first, changes);
            }
            self.log_index += 1;
        }
        self.log_index > before
    }

    /// Where the stream stands at the entry `log_index` or a later one, if that is known.
    fn reaching(&self, log_index: u64) -> Option<AppliedSerial> {
        let (incarnation, serial) = self.streams.newest();
        (self.log_index >= log_index).then_some(AppliedSerial { incarnation, serial })
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use proptest::prelude::*;
    use snapdex_mvcc::{ChangeBatch, Writer};

    use super::*;

    fn batch(incarnation: u128, first: u64, changes: usize) -> ChangeBatch {
        let incarnation = Incarnation(incarnation);
        let changes = vec![Change::Abort(Writer { incarnation, id: 1 }); changes];
        ChangeBatch { incarnation, first: Serial(first), changes }
    }

    fn header(batch: &ChangeBatch) -> BatchHeader {
        block_on(BatchHeader::of(&postcard::to_stdvec(batch).unwrap())).unwrap()
    }

    fn applied((incarnation, serial): (Incarnation, Serial)) -> AppliedSerial {
        AppliedSerial { incarnation, serial }
    }

    #[tokio::test]
    async fn a_batch_has_a_header_only_if_a_replica_can_decode_it() {
        let encoded = postcard::to_stdvec(&batch(2, 7, 50_000)).unwrap();
        let BatchHeader { incarnation, first, changes } = BatchHeader::of(&encoded).await.unwrap();
        assert_eq!((incarnation, first, changes), (Incarnation(2), Serial(7), 50_000));
        for len in [0, 1, 5, encoded.len() - 1] {
            assert!(BatchHeader::of(&encoded[..len]).await.is_none());
        }
    }

    #[test]
    fn a_replica_that_never_goes_on_does_not_fill_the_log() {
        const BATCH_BYTES: usize = MAX_LEAD_BYTES / 100;
        let mut lead = LeadOverReplica::default();
        assert!((51..5000).all(|index| lead.add(index, BATCH_BYTES, index - 50)));
        let taken = (5000..6000).take_while(|&index| lead.add(index, BATCH_BYTES, 4950)).count();
        assert!((50..=100).contains(&taken), "{taken}");
        assert!(lead.add(6000, BATCH_BYTES, 5999));
    }

    proptest! {
        /// The log has repeats, gaps and old incarnations. Its entries are reported in any order or
        /// not at all, and the replica is anywhere.
        #[test]
        fn it_says_what_the_replica_will(
            log in prop::collection::vec((1..4_u128, 0..6_u64, 0..4_usize), 12),
            reports in prop::collection::vec((1..=12_usize, prop::option::weighted(0.2, 0..=12_usize)), 0..30),
        ) {
            let log: Vec<_> = log.into_iter().map(|(a, b, c)| batch(a, b, c)).collect();
            let mut streams = StreamProgress::default();
            let mut truth = vec![streams.newest()];
            for batch in &log {
                drop(streams.admit(batch.clone()));
                truth.push(streams.newest());
            }
            let mut position = StreamPosition::default();
            for (index, replica) in reports {
                let replica = replica.unwrap_or(0);
                let there = (replica as u64, applied(truth[replica]));
                position.add(index as u64, Some(header(&log[index - 1])));
                position.advance(there);
                if let Some(AppliedSerial { incarnation, serial }) = position.reaching(index as u64) {
                    prop_assert_eq!((incarnation, serial), truth[position.log_index as usize]);
                }
            }
        }
    }
}
