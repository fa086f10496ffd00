//! Acknowledging a batch as soon as it is committed, before the replica has applied it.
//!
//! A commit needs its changes to be durable, but not to be indexed. However, a batch in the log may
//! be a duplicate, follow a gap or be fenced off, so the link must be told the stream's resulting
//! serial. That depends only on the log. A leader that proposed every entry since the last applied
//! one can therefore compute it exactly. So commits do not wait for the replica's thread, which
//! competes with searches and merges for cores.
//!
//! Large batches are not acknowledged early, nor are entries far ahead of the replica. They wait
//! until they are applied, which keeps a link from outrunning the index.

use std::collections::BTreeMap;

use snapdex_index::StreamProgress;
use snapdex_mvcc::{ChangeBatch, Incarnation, Serial};
use snapdex_protocol::to_node::AppliedSerial;

const MAX_BATCH_BYTES: usize = 64 << 10;
/// The replica may be busy with one large commit for many seconds. This is room for some 70,000
/// small commits meanwhile.
const MAX_BYTES_AHEAD: usize = 8 << 20;
/// An entry counts for this much more than its batch.
const ENTRY_OVERHEAD_BYTES: usize = 64;

/// The stream's progress as of some committed entry, which the replica may not have applied yet.
#[derive(Default)]
pub struct EarlyAck {
    log_index: u64,
    streams: StreamProgress,
    /// Later entries, by index. They are reported in any order.
    early: BTreeMap<u64, BatchHeader>,
    /// The sizes of the entries that have been taken and not applied, by index, and their sum.
    ahead: BTreeMap<u64, usize>,
    ahead_bytes: usize,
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
        let small = Some(batch).filter(|batch| batch.len() <= MAX_BATCH_BYTES)?;
        let ChangeBatch { incarnation, first, changes } = postcard::from_bytes(small).ok()?;
        Some(BatchHeader {
            incarnation,
            first,
            changes: changes.len(),
            size_bytes: batch.len() + ENTRY_OVERHEAD_BYTES,
        })
    }
}

impl EarlyAck {
    /// Records that the batch with `header` was committed at `log_index`, and what the replica has
    /// `applied`.
    pub fn add(&mut self, log_index: u64, header: BatchHeader, applied: (u64, AppliedSerial)) {
        let (applied_index, AppliedSerial { incarnation, serial }) = applied;
        if applied_index > self.log_index {
            (self.log_index, self.streams) =
                (applied_index, StreamProgress::at(incarnation, serial));
        }
        while let Some(entry) = self.ahead.first_entry().filter(|e| *e.key() <= applied_index) {
            self.ahead_bytes -= entry.remove();
        }
        if self.ahead_bytes + header.size_bytes <= MAX_BYTES_AHEAD {
            self.ahead_bytes += header.size_bytes;
            self.ahead_bytes -= self.ahead.insert(log_index, header.size_bytes).unwrap_or(0);
            self.early.insert(log_index, header);
        }
        while let Some(entry) = self.early.first_entry().filter(|e| *e.key() <= self.log_index + 1)
        {
            let (index, BatchHeader { incarnation, first, changes, .. }) = entry.remove_entry();
            if index > self.log_index {
                self.streams.advance(incarnation, first, changes);
                self.log_index = index;
            }
        }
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

    #[test]
    fn it_runs_ahead_of_the_replica_by_many_small_batches_or_a_few_large_ones() {
        for (changes, expected) in [(1, 50_000..200_000), (10_000, 64..1000)] {
            let mut early_ack = EarlyAck::default();
            let first = |index: u64| (index - 1) * changes + 1;
            let mut is_early = |index, applied_index: u64| {
                let there = applied((Incarnation(1), Serial(first(applied_index + 1) - 1)));
                let header = header(&batch(1, first(index), changes as usize));
                early_ack.add(index, header, (applied_index, there));
                early_ack.reaching(index).is_some_and(|at| at.serial == Serial(index * changes))
            };
            let late = (1..expected.end).find(|&index| !is_early(index, 0)).unwrap();
            assert!(expected.contains(&late), "entry {late} had to wait");
            assert!(is_early(late + 1, late));
        }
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
                early_ack.add(index as u64, header(&log[index - 1]), there);
                if let Some(AppliedSerial { incarnation, serial }) = early_ack.reaching(index as u64) {
                    prop_assert_eq!((incarnation, serial), truth[early_ack.log_index as usize]);
                }
            }
        }
    }
}
