//! Migrating a log of folder format 6, whose terms have no nonces.
//!
//! Such a log cannot be compared with a peer's, so one from before a restore would pass for a prefix
//! of the live one. It is therefore rewritten as one term, whose nonce the caller derives from the
//! log's last leader. Logs that end with the same leader's entries are prefixes of one another, so
//! they still match. Any others are of two histories from then on, and the minority gives way. That
//! loses nothing: a majority that ends with one leader has every entry that was acknowledged.

use std::io;

use bytes::Bytes;
use raft::eraftpb::Entry;

use crate::log_store::LogStore;
use crate::member::{GroupLog, Lineage, LogId, StoredLog, TermStart};
use crate::types::GroupId;

const TERM: u64 = 1;

/// A log that has entries and no nonce. Its group has not been joined.
pub struct LogWithoutNonces {
    disk: LogStore,
    group: GroupId,
    log: GroupLog,
    last: u64,
}

impl LogWithoutNonces {
    pub(crate) fn find(disk: &LogStore, group: GroupId, stored: StoredLog) -> Option<Self> {
        let last = stored.last;
        let predates_nonces = stored.predates_nonces();
        let log = GroupLog::new(stored, disk.log_reader(group));
        predates_nonces.then(|| LogWithoutNonces { disk: disk.clone(), group, log, last })
    }

    /// The lineage that the caller's checkpoint must have before [`LogWithoutNonces::rewrite`].
    pub fn lineage(nonce: u64) -> Lineage {
        Lineage::from_iter([TermStart { index: 1, term: TERM, nonce }])
    }

    /// The last entry that has been compacted away.
    pub fn base(&self) -> u64 {
        self.log.base().index
    }

    /// The last entry that is known to be committed.
    pub fn commit(&self) -> u64 {
        self.log.hard.commit
    }

    /// The term of the last entry.
    pub fn last_term(&self) -> u64 {
        raft::Storage::term(&self.log, self.last).expect("a log has its last entry")
    }

    /// The index and the data of each entry after `index`.
    pub fn entries_after(&self, index: u64) -> impl Iterator<Item = (u64, Bytes)> {
        let read = |index| self.log.read(index, index + 1, u64::MAX);
        (index.max(self.base()) + 1..=self.last).flat_map(read).map(|it| (it.index, it.data))
    }

    /// Replaces the log, in one write, by one term with `nonce`. It drops the entries up to
    /// `checkpointed`, which the caller has made durable.
    pub fn rewrite(mut self, checkpointed: u64, nonce: u64) -> io::Result<()> {
        let base = checkpointed.clamp(self.base(), self.last);
        let entry = |(index, data)| Entry { index, term: TERM, data, ..Default::default() };
        let entries = Vec::from_iter(self.entries_after(base).map(entry));
        self.log.reset(LogId { term: if base == 0 { 0 } else { TERM }, index: base });
        self.log.append(&entries);
        *self.log.lineage_mut() = Self::lineage(nonce);
        self.log.memberships_mut().iter_mut().for_each(|membership| membership.term = TERM);
        let hard = &mut self.log.hard;
        hard.term = TERM;
        hard.commit = hard.commit.max(base);
        hard.commit_term = TERM;
        let meta = self.log.take_meta();
        self.disk.write_now(self.group, self.log.write(true, entries, meta));
        match self.disk.failure().is_set() {
            true => Err(io::Error::other("cannot write the migrated log")),
            false => Ok(()),
        }
    }
}
