//! Whom a recovering member must ask, and what they have answered.

use std::collections::{BTreeMap, BTreeSet};

use snapdex_protocol::{MemberId, Membership};

use crate::member::log_id::LogId;
use crate::member::wire::{Attestation, KnownMembership, LogCondition, RejoinReport};

/// After an operator has vouched or a member has attested, a peer is left out when it has been silent for this long.
pub const SILENCE_TICKS: u32 = 30;

/// A recovering member's own log, in a group that waits after a loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct GuardedLog {
    /// What the member knows of its past.
    pub condition: LogCondition,
    /// Whether it has never had an entry.
    pub is_empty: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RejoinPoll {
    pub me: MemberId,
    /// The newest settled membership that anybody has named, and what our own log has pending on it.
    pub known: KnownMembership,
    pub responders: BTreeMap<MemberId, RejoinPollResponder>,
    /// Increases whenever one more peer is found to know of this boot. Each request carries it.
    pub round: u64,
    pub vouched: bool,
    pub has_witness: bool,
    /// This member's own latest attestation.
    pub attestation: Option<Attestation>,
    /// It is `None` if the group does not wait after a loss, or an operator has accepted the loss.
    pub guarded: Option<GuardedLog>,
    /// The lowest valid bound on the log that has been found so far.
    pub min_log: Option<LogId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RejoinPollResponder {
    /// The first round that began after it knew of this boot.
    pub knows_since: Option<u64>,
    pub silent_ticks: u32,
    pub report: Option<RejoinReport>,
}

impl RejoinPoll {
    pub fn reports(&self) -> impl Iterator<Item = &RejoinReport> {
        self.responders.values().filter_map(|responder| responder.report.as_ref())
    }

    /// The newest settled membership, and those that are pending on it.
    pub fn memberships(&self) -> impl Iterator<Item = &Membership> {
        let known_memberships =
            self.reports().map(|report| &report.known_membership).chain([&self.known]);
        let newest = known_memberships
            .filter(|known_membership| known_membership.settled.index == self.known.settled.index);
        newest
            .filter_map(|known_membership| known_membership.pending.as_ref())
            .chain([&self.known.settled])
    }

    pub fn asked(&self) -> BTreeSet<MemberId> {
        self.memberships().flat_map(Membership::members).filter(|&id| id != self.me).collect()
    }

    pub fn needed(&self) -> impl Iterator<Item = (MemberId, &RejoinPollResponder)> {
        self.counted(self.vouched)
    }

    /// The peers that are asked, with or without the silent ones.
    pub fn counted(
        &self,
        leaves_out_silent: bool,
    ) -> impl Iterator<Item = (MemberId, &RejoinPollResponder)> {
        let asked = self.asked().into_iter().filter_map(|id| Some((id, self.responders.get(&id)?)));
        asked.filter(move |(_, responder)| !(leaves_out_silent && responder.is_silent()))
    }

    pub fn attestations(&self) -> impl Iterator<Item = &Attestation> {
        self.reports().filter_map(|report| report.attestation.as_ref()).chain(&self.attestation)
    }
}

impl RejoinPollResponder {
    pub fn is_silent(&self) -> bool {
        self.silent_ticks >= SILENCE_TICKS
    }
}

pub fn first_valid_round<'a>(
    mut responders: impl Iterator<Item = (MemberId, &'a RejoinPollResponder)>,
) -> Option<u64> {
    responders.try_fold(0, |round, (_, responder)| Some(responder.knows_since?.max(round)))
}
