//! Recognises from the reports that a majority may have lost something, or that an operator has
//! restored the whole group.

use snapdex_protocol::MemberId;

use super::poll::{GuardedLog, RejoinPoll};
use crate::member::wire::{LogCondition, RejoinReport};

impl RejoinPoll {
    /// The logs of this member and of those that the first way needs, if the group waits after a
    /// loss.
    fn guarded_logs(&self) -> Option<Vec<(MemberId, GuardedLog)>> {
        let log = |report: &RejoinReport| GuardedLog {
            condition: report.condition,
            is_empty: report.last.index == 0,
        };
        let own = (self.me, self.guarded?);
        let others = self.needed().filter_map(|(id, it)| Some((id, log(it.report.as_ref()?))));
        Some(others.chain([own]).collect())
    }

    pub fn is_restored(&self) -> bool {
        let is_copy = |(_, log): &(_, GuardedLog)| {
            matches!(log.condition, LogCondition::Copied | LogCondition::Restored)
        };
        self.guarded_logs().is_some_and(|logs| logs.iter().all(is_copy))
    }

    pub fn is_majority_lost(&self) -> bool {
        let Some(logs) = self.guarded_logs() else { return false };
        let is_whole = |member| {
            logs.iter().any(|&(id, log)| {
                id == member
                    && matches!(log.condition, LogCondition::Whole | LogCondition::Restored)
            })
        };
        self.memberships().any(|membership| membership.has_majority(|id| !is_whole(id)))
            && !logs.iter().all(|(_, log)| log.is_empty)
            && !self.is_restored()
    }
}
