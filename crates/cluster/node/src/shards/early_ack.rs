//! Acknowledging a batch as soon as it is committed, before the replica has applied it.
//!
//! A commit needs its changes to be durable, but not to be indexed. However, a batch in the log may
//! be a duplicate, follow a gap or be fenced off, so the link must be told the stream's resulting
//! serial. That depends only on the log. A leader that proposed every entry since the last applied
//! one can therefore compute it exactly. So commits do not wait for the replica's thread, which
//! competes with searches and merges for cores.
//!
//! A link must not outrun the index, however. So large batches, and small ones that are far ahead of
//! the replica, usually wait until they are applied. But the replay of one large commit can take
//! longer than a writer will wait. Those batches are therefore also acknowledged on *credit*:
//!
//! - While the replica is in such a long step, credit accrues at a fixed rate.
//! - As it applies the entries that it has fallen behind by, half of their size becomes credit. So
//!   writers go on while it catches up, and it does catch up.
//!
//! The entries wait in the log, on disk. Only their sizes are kept here.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use snapdex_index::StreamProgress;
use snapdex_mvcc::{ChangeBatch, Incarnation, Serial};
use snapdex_protocol::to_node::AppliedSerial;
use tokio::time::Instant;

pub const MAX_SMALL_BATCH_BYTES: usize = 64 << 10;
/// Small batches need no credit until the replica is this far behind, which is some 70,000 small
/// commits.
const FREE_BYTES_AHEAD: usize = 8 << 20;
/// Nothing is acknowledged further ahead. Credit reaches this in a step of two minutes.
const MAX_BYTES_AHEAD: usize = 1 << 30;
const CREDIT_BYTES_PER_MILLISECOND: i64 = 8 << 10;
const MAX_CREDIT_BYTES: i64 = 1 << 20;
/// An entry counts for this much more than its batch.
const ENTRY_OVERHEAD_BYTES: usize = 64;
/// A link has a few batches in flight, but it repeats them while the replica is stuck.
const MAX_WAITING_ENTRIES: usize = 1024;

/// The stream's progress as of some committed entry, which the replica may not have applied yet.
#[derive(Default)]
pub struct EarlyAck {
    log_index: u64,
    streams: StreamProgress,
    /// Later entries, by index. They are reported in any order.
    waiting: BTreeMap<u64, BatchHeader>,
    /// The indexes and sizes of the entries that have been taken and not applied, and their sum.
    ahead: VecDeque<(u64, usize)>,
    ahead_bytes: usize,
    /// Any credit admits a batch of any size, so this can be negative.
    credit_bytes: i64,
    /// If the replica is in a long step, the time up to which that has been credited.
    long_step_credited: Option<Instant>,
}

/// The fields of a batch that determine the stream's serial.
pub struct BatchHeader {
    incarnation: Incarnation,
    first: Serial,
    changes: usize,
    size_bytes: usize,
}

impl BatchHeader {
    /// Decodes the whole batch, because a replica skips a batch that is corrupt anywhere.
    pub fn of(batch: &[u8]) -> Option<BatchHeader> {
        let ChangeBatch { incarnation, first, changes } = postcard::from_bytes(batch).ok()?;
        Some(BatchHeader { incarnation, first, changes: changes.len(), size_bytes: batch.len() })
    }
}

impl EarlyAck {
    /// Records that the batch with `header` was committed at `log_index`.
    pub fn add(&mut self, log_index: u64, header: BatchHeader) {
        self.waiting.insert(log_index, header);
        if self.waiting.len() > MAX_WAITING_ENTRIES {
            self.waiting.pop_last();
        }
    }

    /// Takes the entries that may be acknowledged `now`, given what the replica has `applied`.
    /// Returns whether it has reached a later entry.
    pub fn advance(&mut self, applied: (u64, AppliedSerial), now: Instant) -> bool {
        let before = self.log_index;
        let (applied_index, AppliedSerial { incarnation, serial }) = applied;
        if applied_index > self.log_index {
            (self.log_index, self.streams) =
                (applied_index, StreamProgress::at(incarnation, serial));
        }
        self.waiting = self.waiting.split_off(&(self.log_index + 1));
        self.earn_credit(applied_index, now);
        while let Some(entry) =
            self.waiting.first_entry().filter(|e| *e.key() == self.log_index + 1)
        {
            let is_small = entry.get().size_bytes <= MAX_SMALL_BATCH_BYTES;
            let bytes = entry.get().size_bytes + ENTRY_OVERHEAD_BYTES;
            if !is_small || self.ahead_bytes + bytes > FREE_BYTES_AHEAD {
                if self.credit_bytes <= 0 || self.ahead_bytes + bytes > MAX_BYTES_AHEAD {
                    break;
                }
                self.credit_bytes -= bytes as i64;
            }
            let BatchHeader { incarnation, first, changes, .. } = entry.remove();
            self.streams.advance(incarnation, first, changes);
            self.log_index += 1;
            self.ahead.push_back((self.log_index, bytes));
            self.ahead_bytes += bytes;
        }
        self.log_index > before
    }

    fn earn_credit(&mut self, applied_index: u64, now: Instant) {
        while let Some((_, bytes)) = self.ahead.pop_front_if(|(index, _)| *index <= applied_index) {
            self.ahead_bytes -= bytes;
            self.credit_bytes += bytes as i64 / 2;
            if self.ahead.is_empty() {
                self.credit_bytes = 0;
            }
        }
        if let Some(credited) = &mut self.long_step_credited {
            let milliseconds = now.saturating_duration_since(*credited).as_millis() as u32;
            *credited += Duration::from_millis(milliseconds.into());
            self.credit_bytes += i64::from(milliseconds) * CREDIT_BYTES_PER_MILLISECOND;
        }
        self.credit_bytes = self.credit_bytes.min(MAX_CREDIT_BYTES);
    }

    /// Records that the replica will apply nothing for a while.
    pub fn begin_long_step(&mut self, now: Instant) {
        self.long_step_credited = Some(now);
    }

    pub fn end_long_step(&mut self) {
        self.long_step_credited = None;
    }

    /// Whether the replica is in a long step, or has yet to apply entries that were acknowledged.
    pub fn is_behind(&self) -> bool {
        self.long_step_credited.is_some() || !self.ahead.is_empty()
    }

    /// Where the stream stands at the entry `log_index` or a later one, if that is known.
    pub fn reaching(&self, log_index: u64) -> Option<AppliedSerial> {
        let (incarnation, serial) = self.streams.newest();
        (self.log_index >= log_index).then_some(AppliedSerial { incarnation, serial })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use snapdex_mvcc::{Change, Writer};

    use super::*;

    fn batch(incarnation: u128, first: u64, changes: usize) -> ChangeBatch {
        let incarnation = Incarnation(incarnation);
        let changes = vec![Change::Abort(Writer { incarnation, id: 1 }); changes];
        ChangeBatch { incarnation, first: Serial(first), changes }
    }

    fn header(batch: &ChangeBatch) -> BatchHeader {
        BatchHeader::of(&postcard::to_stdvec(batch).unwrap()).unwrap()
    }

    fn applied((incarnation, serial): (Incarnation, Serial)) -> AppliedSerial {
        AppliedSerial { incarnation, serial }
    }

    /// A writer that sends its next batch as soon as the last one has been acknowledged.
    struct BusyWriter {
        early_ack: EarlyAck,
        batch_bytes: usize,
        acknowledged: u64,
        now: Instant,
    }

    impl BusyWriter {
        fn new(batch_bytes: usize) -> BusyWriter {
            let early_ack = EarlyAck::default();
            BusyWriter { early_ack, batch_bytes, acknowledged: 0, now: Instant::now() }
        }

        /// Lets 20 ms pass, and returns how many batches have been acknowledged in all.
        fn write(&mut self, applied_index: u64) -> u64 {
            self.now += Duration::from_millis(20);
            let there = (applied_index, applied((Incarnation(1), Serial(applied_index))));
            loop {
                let index = self.acknowledged + 1;
                let header = header(&batch(1, index, 1));
                self.early_ack.add(index, BatchHeader { size_bytes: self.batch_bytes, ..header });
                self.early_ack.advance(there, self.now);
                let Some(reached) = self.early_ack.reaching(index) else {
                    return self.acknowledged;
                };
                assert_eq!(reached.serial, Serial(index));
                self.acknowledged = index;
            }
        }
    }

    #[test]
    fn it_runs_ahead_of_the_replica_by_many_small_batches_or_a_few_larger_ones() {
        for (bytes, expected) in [(30, 50_000..200_000), (40_000, 64..1000), (100_000, 0..1)] {
            let mut writer = BusyWriter::new(bytes);
            let early = writer.write(0);
            assert!(expected.contains(&early), "{early} entries did not have to wait");
            assert_eq!(writer.write(0), early);
            assert!(writer.write(early + 1) > early);
        }
    }

    #[test]
    fn a_bulk_writer_goes_on_during_a_long_step_and_while_the_replica_catches_up() {
        let mut writer = BusyWriter::new(1 << 20);
        writer.early_ack.begin_long_step(writer.now);
        for second in 1..=30 {
            let acknowledged = (0..50).map(|_| writer.write(0)).last().unwrap();
            assert!((7 * second..=9 * second).contains(&acknowledged), "{acknowledged}");
        }
        writer.early_ack.end_long_step();
        let mut applied = 0;
        while applied + 4 < writer.acknowledged {
            applied += 4;
            let before = writer.acknowledged;
            assert!((1..=3).contains(&(writer.write(applied) - before)));
        }
        let all = writer.acknowledged;
        assert_eq!(writer.write(all), all);
        assert!(!writer.early_ack.is_behind());
    }

    #[test]
    fn a_step_that_never_ends_does_not_fill_the_log() {
        let mut writer = BusyWriter::new(1 << 20);
        writer.early_ack.begin_long_step(writer.now);
        assert_eq!((0..20_000).map(|_| writer.write(0)).last(), Some(1023));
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
            let mut early_ack = EarlyAck::default();
            for (index, replica) in reports {
                let replica = replica.unwrap_or(0);
                let there = (replica as u64, applied(truth[replica]));
                early_ack.add(index as u64, header(&log[index - 1]));
                early_ack.advance(there, Instant::now());
                if let Some(AppliedSerial { incarnation, serial }) = early_ack.reaching(index as u64) {
                    prop_assert_eq!((incarnation, serial), truth[early_ack.log_index as usize]);
                }
            }
        }
    }
}
