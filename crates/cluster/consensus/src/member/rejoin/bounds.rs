//! The four ways to get `min_term` and `min_log` from the reports. The parent module argues for each.

use std::collections::BTreeSet;

use snapdex_protocol::{MemberId, Membership};

use super::poll::{RejoinPoll, first_valid_round};
use crate::member::log_id::LogId;
use crate::member::wire::{KnownMembership, RejoinReport, RejoinRole};

impl RejoinPoll {
    /// `min_term` and `min_log` by the first way: from all the other members.
    pub fn by_all(&self) -> Option<(u64, LogId)> {
        self.by_reports(self.vouched, |report| report.is_voter)
    }

    /// The bounds from the second round's reports, of which those that `sets_min_log` accepts bound
    /// the log.
    fn by_reports(
        &self,
        leaves_out_silent: bool,
        sets_min_log: impl Fn(&RejoinReport) -> bool,
    ) -> Option<(u64, LogId)> {
        let survives =
            |id| !(leaves_out_silent && self.responders.get(&id).is_some_and(|it| it.is_silent()));
        if !self.memberships().all(|membership| membership.has_majority(survives)) {
            return None;
        }
        let first_valid_round = first_valid_round(self.counted(leaves_out_silent))?;
        let Membership { term, index, .. } = self.known.settled;
        self.counted(leaves_out_silent).try_fold(
            (term, LogId { term, index }),
            |(min_term, min_log), (_, responder)| {
                let report =
                    responder.report.as_ref().filter(|report| report.round >= first_valid_round)?;
                let last = if sets_min_log(report) { report.last } else { LogId::default() };
                Some((report.term.max(min_term), last.max(min_log)))
            },
        )
    }

    /// `min_term` and `min_log` by the second way: from a leader and a majority.
    pub fn by_leader(&self) -> Option<(u64, LogId)> {
        let leader =
            self.reports().filter(|r| r.role == RejoinRole::Leader).max_by_key(|r| r.term)?;
        let backs = |id| {
            let report = self.responders.get(&id).and_then(|responder| responder.report.as_ref());
            report.is_some_and(|report| {
                report.role != RejoinRole::Recovering && report.term == leader.term
            })
        };
        let KnownMembership { settled, pending } = &leader.known_membership;
        pending
            .as_ref()
            .unwrap_or(settled)
            .has_majority(backs)
            .then_some((leader.term, leader.last))
    }

    /// `min_term` and `min_log` by the third way: from partners that all hold our promise.
    pub fn by_partners(&self) -> Option<(u64, LogId)> {
        let bounds = self.reports().find_map(|first| {
            let partners = &first.promise.as_ref()?.partners;
            let are_majority = |it: &Membership| it.has_majority(|id| partners.contains(&id));
            if self.has_witness && !self.memberships().all(are_majority) {
                return None;
            }
            let mut holders = partners.iter().filter(|&&id| id != self.me);
            holders.try_fold((first.term, first.last), |(min_term, min_log), id| {
                let report = self.responders.get(id)?.report.as_ref()?;
                let promise = report.promise.as_ref().filter(|it| it.partners == *partners)?;
                Some((
                    min_term.max(report.term).max(promise.term),
                    min_log.max(report.last).max(promise.last),
                ))
            })
        })?;
        if self.has_witness { self.with_attestation(bounds) } else { Some(bounds) }
    }

    /// `min_term` and `min_log` by the fourth way: from a majority and an attestation.
    pub fn by_witness(&self) -> Option<(u64, LogId)> {
        self.attestations().next().filter(|_| self.has_witness)?;
        let bounds = self.by_reports(true, |report| report.is_voter && !report.is_abstaining)?;
        self.with_attestation(bounds)
    }

    /// Raises the bounds to what the witness needs, and to a new term, if an attestation rules out a
    /// second group.
    fn with_attestation(&self, (min_term, min_log): (u64, LogId)) -> Option<(u64, LogId)> {
        let usable = self.attestations().filter(|it| self.rules_out_second_group(&it.members));
        let needed = usable.map(|attestation| attestation.needed).min()?;
        Some((min_term.max(needed.term) + 1, min_log.max(needed)))
    }

    /// Whether those that have not reported are too few to be a majority of any membership that the
    /// group may have reached, given the `members` that the witness knows of.
    fn rules_out_second_group(&self, members: &[MemberId]) -> bool {
        let voters = BTreeSet::from_iter(self.known.settled.voters.iter().copied());
        let mut involved = BTreeSet::from_iter(members.iter().copied());
        let is_at_rest = involved == voters;
        involved.extend(self.memberships().flat_map(Membership::members));
        let has_reported = |id| self.responders.get(id).is_some_and(|it| it.report.is_some());
        let unheard = involved.iter().filter(|&id| *id != self.me && !has_reported(id));
        is_at_rest || unheard.count() <= 1
    }
}
