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
const MAX_ENTRIES_AHEAD: u64 = 64;

/// The stream's progress as of some committed entry, which the replica may not have applied yet.
#[derive(Default)]
pub struct EarlyAck {
    log_index: u64,
    streams: StreamProgress,
    /// Later entries, by index. They are reported in any order.
    early: BTreeMap<u64, BatchHeader>,
}

/// The fields of a batch that determine the stream's serial.
pub struct BatchHeader {
    incarnation: Incarnation,
    first: Serial,
    changes: usize,
}

impl BatchHeader {
    /// Decodes the whole batch, because a replica skips a batch that is corrupt anywhere.
    pub fn of(batch: &[u8]) -> Option<BatchHeader> {
        let small = Some(batch).filter(|batch| batch.len() <= MAX_BATCH_BYTES)?;
        let ChangeBatch { incarnation, first, changes } = postcard::from_bytes(small).ok()?;
        Some(BatchHeader { incarnation, first, changes: changes.len() })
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
        if log_index <= applied_index + MAX_ENTRIES_AHEAD {
            self.early.insert(log_index, header);
        }
        while let Some(entry) = self.early.first_entry().filter(|e| *e.key() <= self.log_index + 1)
        {
            let (index, BatchHeader { incarnation, first, changes }) = entry.remove_entry();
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
    fn it_runs_ahead_of_the_replica_but_not_far() {
        let mut early_ack = EarlyAck::default();
        let last = MAX_ENTRIES_AHEAD;
        for index in 1..=last + 1 {
            early_ack.add(index, header(&batch(1, index, 1)), (0, applied(Default::default())));
        }
        assert_eq!(early_ack.reaching(last).map(|at| at.serial), Some(Serial(last)));
        assert!(early_ack.reaching(last + 1).is_none());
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
