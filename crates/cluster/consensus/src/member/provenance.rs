//! How a member knows that its log began empty, or is a copy.
//!
//! The rejoin rule is safe while only a minority loses anything, and a log alone does not show a
//! loss. In a group whose data cannot be recomputed, the hard state therefore records the id of the
//! folder in which the member last recovered. It is saved with the write that completes the
//! recovery, so a member that crashes halfway still knows. `rejoin.rs` says what follows from it.
//!
//! A backup that is copied over a folder changes its id too (see `folder_id.rs`). But a file system
//! that is rolled back to a snapshot keeps its folders' ids, and shows nothing.

use snapdex_protocol::MemberId;

use super::Member;
use super::log::{GroupLog, LogProvenance, StoredHardState, StoredLog};
use super::rejoin::GuardedLog;
use super::wire::LogCondition;

/// What this boot of a member found out about its folder.
pub struct OwnProvenance {
    /// The folder's id, if the group waits after a loss.
    folder: Option<u64>,
    at_start: LogCondition,
    last_at_start: u64,
    /// Whether it has rejoined a group that an operator restored, or told to accept a loss.
    pub went_back: bool,
    /// See [`crate::Status::restored_before_term`].
    pub restored_before_term: Option<u64>,
}

impl OwnProvenance {
    pub fn new(folder: Option<u64>, stored: &StoredLog) -> Self {
        let at_start = match stored.hard.provenance {
            _ if folder.is_none() => LogCondition::Whole,
            LogProvenance::Unrecorded if stored.last > 0 => LogCondition::Whole,
            LogProvenance::Unrecorded | LogProvenance::Refilling => LogCondition::Lost,
            saved if saved.folder() == folder => LogCondition::Whole,
            LogProvenance::WholeIn(_) | LogProvenance::RestoredIn { .. } => LogCondition::Copied,
        };
        let restored_before_term = match stored.hard.provenance {
            LogProvenance::RestoredIn { folder: id, new_term } if Some(id) == folder => {
                Some(new_term)
            }
            _ => None,
        };
        let last_at_start = stored.last;
        OwnProvenance { folder, at_start, last_at_start, went_back: false, restored_before_term }
    }

    /// Whether the group's data cannot be recomputed.
    pub fn is_guarded(&self) -> bool {
        self.folder.is_some()
    }

    pub fn guarded_log(&self, log: &GroupLog) -> Option<GuardedLog> {
        let is_empty = raft::Storage::last_index(log) == Ok(0);
        self.folder.map(|_| GuardedLog { condition: self.at_start, is_empty })
    }

    /// Whether `hard` records a recovery in this folder, if that is needed.
    pub fn is_saved(&self, hard: StoredHardState) -> bool {
        self.folder.is_none() || hard.provenance.folder() == self.folder
    }
}

impl Member {
    /// What this member tells `peer` of its log. Once it has recovered it is a copy only to those
    /// that were restored with it. A peer that has started since may have lost commits that were
    /// made without this member.
    pub(super) fn log_condition(&self, peer: MemberId) -> LogCondition {
        let OwnProvenance { at_start, last_at_start, .. } = self.provenance;
        let is_unchanged = self.raft.raft_log.last_index() == last_at_start;
        let shares_restore = self.sessions.get(peer).is_some_and(|session| session.shares_restore);
        match at_start {
            _ if !self.rejoin.is_recovered() => at_start,
            LogCondition::Copied if is_unchanged && shares_restore => LogCondition::Restored,
            _ => LogCondition::Whole,
        }
    }

    /// The provenance for a write that holds the whole of the present log.
    pub(super) fn provenance_to_save(&self) -> LogProvenance {
        let last = self.log_id(self.raft.raft_log.last_index());
        match (self.provenance.folder, self.raft.store().hard.provenance) {
            (Some(folder), _) if self.rejoin.reaches_min_log(last) => {
                match self.provenance.restored_before_term {
                    Some(new_term) => LogProvenance::RestoredIn { folder, new_term },
                    None => LogProvenance::WholeIn(folder),
                }
            }
            (Some(_), LogProvenance::Unrecorded)
                if self.provenance.at_start == LogCondition::Lost =>
            {
                LogProvenance::Refilling
            }
            (_, saved) => saved,
        }
    }
}
