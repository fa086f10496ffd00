//! How far a shard has applied each incarnation's stream. This deduplicates the Raft log.
//!
//! A link resends whatever it is unsure of. Raft may log a batch twice, or log one whose
//! predecessor was lost with a leader. So the log is not the stream. The stream is what remains
//! after this filter, which passes each change once, in order and without gaps.
//!
//! The filter depends on the log alone, never on the feed. Every replica therefore passes the same
//! changes, and "the stream has reached this mark" means the same on all of them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Change, ChangeBatch, Incarnation, Serial};

/// The last change applied from each incarnation whose commits may still be on their way.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StreamProgress(BTreeMap<Incarnation, Serial>);

impl StreamProgress {
    /// A filter whose [`newest`](Self::newest) is the given incarnation and serial.
    pub fn at(incarnation: Incarnation, serial: Serial) -> StreamProgress {
        StreamProgress(BTreeMap::from([(incarnation, serial)]))
    }

    /// Advances past `batch`, and returns those of its changes that are new.
    pub fn admit(&mut self, batch: ChangeBatch) -> impl Iterator<Item = Change> + use<> {
        let ChangeBatch { incarnation, first, changes } = batch;
        let repeats = self.advance(incarnation, first, changes.len()).unwrap_or(changes.len());
        changes.into_iter().skip(repeats)
    }

    /// Advances past a batch of `changes` changes, and returns how many of them were applied
    /// before, or `None` if it is to be ignored.
    pub fn advance(
        &mut self,
        incarnation: Incarnation,
        first: Serial,
        changes: usize,
    ) -> Option<usize> {
        let (newest, _) = self.newest();
        if incarnation < newest {
            return None;
        }
        let last = self.last(incarnation);
        // These subtractions fail for the invalid serial 0, and for a batch that follows a gap.
        let follows = first.0.checked_sub(1)?;
        let repeats = last.0.checked_sub(follows)?;
        let end = Serial(follows + changes as u64);
        self.0.insert(incarnation, last.max(end));
        usize::try_from(repeats).ok()
    }

    /// The newest incarnation seen, and its last change.
    pub fn newest(&self) -> (Incarnation, Serial) {
        self.0.last_key_value().map(|(&newest, &last)| (newest, last)).unwrap_or_default()
    }

    /// Whether every change up to `mark` has been applied.
    pub fn reached(&self, incarnation: Incarnation, mark: Serial) -> bool {
        self.last(incarnation) >= mark
    }

    /// Forgets the streams before `current`, which no commit will name again. The newest stays
    /// even so, because the filter must not depend on when the feed arrives.
    pub fn forget_before(&mut self, current: Incarnation) {
        self.0 = self.0.split_off(&current.min(self.newest().0));
    }

    fn last(&self, incarnation: Incarnation) -> Serial {
        self.0.get(&incarnation).copied().unwrap_or_default()
    }
}
