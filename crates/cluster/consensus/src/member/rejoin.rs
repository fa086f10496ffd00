//! The rejoin rule: when a member that may have lost part of its disk can take part again.
//!
//! **The anomaly.** Raft needs a member to remember two things: its term, so that it neither votes
//! twice nor helps a leader that it has voted out, and the entries that it acknowledged, so that it
//! votes for nobody who lacks them. Let A and B commit an entry, and B come back with yesterday's
//! disk. Now B and C elect C, and the entry is gone. Nothing on B's disk shows that it is old.
//!
//! **The rule.** So every start of a member begins in the *recovering* state, as in Viewstamped
//! Replication's recovery protocol (Liskov and Cowling, 2012). It takes no part in Raft until the
//! others have given it two bounds on what it may have promised:
//!
//! - `min_term`: it moves up to this term, and never votes in it or before it;
//! - `min_log`: it votes for no log that ends before this entry, and that includes its own.
//!
//! From then on it acts as a member whose log reached `min_log` would, so its votes and its
//! acknowledgements are safe to count. It is *recovered* once its own disk has reached both bounds.
//!
//! **The assumption.** From the time that one member loses something until all have recovered,
//! those that lose anything are a minority of the voters, in every membership that the group has
//! had. One of two voters may lose something too, since both have whatever was decided. Losing
//! writes that were never synced is not a loss. Nor is deleting the log of a member that was removed,
//! if it comes back knowing of a membership no older than the one that removed it.
//!
//! **First way: ask all the others, twice.** In the first round each learns of the new boot, and
//! from then on counts no vote or acknowledgement of an earlier one (see `peer_session.rs`). Hence
//! every election and commit that will ever rest on a forgotten promise is complete before the
//! second round begins. Each had a majority, of which some member has lost nothing: either the
//! recovering member, which then remembers, or one that reports a term and a log at least as
//! advanced. So the highest term reported is a valid `min_term`, and the most advanced log a valid
//! `min_log`. Recovering members answer too, which is why a group whose members all restart at once
//! recovers, with the most advanced log as its leader. One round would not do: C reports, then
//! acknowledges an entry, which A commits because of the recovering member's old acknowledgement;
//! then A loses its disk too (of five, it may), and reports.
//!
//! **Who all the others are.** The recovering member's own membership may be as old as its disk.
//! Its peers there may have been removed long ago and never have heard, and must not make a second
//! group with it. So each report names its author's settled and pending memberships (see
//! `membership.rs`). The recovering member takes the newest settled one that anybody names, K, and
//! asks its members and those of any that is pending on it. Whenever that brings in somebody new,
//! the rounds start again.
//!
//! - *It cannot stop too early.* A majority of a membership includes half of the voters of the one
//!   before, and so one that has lost nothing. If K's successor P was committed, one of K names it,
//!   and P is asked. If P's successor Q was too, one of P names P as settled, and K moves on. If K
//!   has two voters and P three, the one that names P may be the new voter, which K has as a learner.
//! - So, when it stops, nothing has been decided under a membership later than such a Q. Every
//!   majority of K, P or Q has a member that is asked and has lost nothing, and the leader that
//!   gathered it is asked too. That is why learners are asked: one may lead under a Q that nobody
//!   else has yet.
//! - What was decided before K is covered by K's own entry, which is therefore included in both
//!   bounds.
//! - *It does not wait for the dead* once they are replaced, since K no longer has them.
//! - Only the log of a member that is a voter by that log sets `min_log`. Otherwise no candidate
//!   might be able to reach it. The members that commit an entry include half of K or P as such
//!   voters, since nobody is sent the entry that removes it.
//!
//! **Second way: a leader, and a majority without the recovering member.** If a majority of a
//! leader's voters, none of them recovering, report its term, that term is a valid `min_term` and
//! the leader's log a valid `min_log`. The leader has all that earlier terms can commit, and counts
//! no old acknowledgement after it has reported. A later leader cannot rest on a forgotten vote: a
//! vote counts only if the voter was still in the same boot when a majority had reached that term
//! (see `election.rs`), and one of that majority would have reported it, since only a membership
//! next to the leader's can elect anybody. With three members this needs the same answers as the
//! first way. With five it lets a member rejoin while another is down, and it lets a newcomer in
//! while the one that it replaces is dead.
//!
//! **Third way: partners that hold promises.** While only a bare majority of the voters is up, each
//! of them promises to take part in Raft with those partners only (see `partner_promises.rs`). What
//! it promised before is bounded by the term and log in its promises. What it promised afterwards it
//! promised to a partner, which has not restarted since, or it would not have its promise. So once
//! all the partners have reported promises, the latest of all those terms is a valid `min_term`, and
//! the most advanced of all those logs a valid `min_log`.
//!
//! **Fourth way: a majority, and a witness.** If two members stop together and one never returns,
//! none of those ways ends. But a group may have a *witness*, which is outside it and knows what it
//! relies on: the database has the marks that each shard must reach, and a copy of the map. A member
//! whose log has all that *attests* to it, and names the entry that completes it (see `witness.rs`).
//! The first way may then leave out silent members, as long as a majority answers and that entry is
//! included in both bounds. A member of another history counts as silent, and the log of a member
//! that abstains may be disregarded.
//!
//! - If no disk has lost anything, this is plain Raft.
//! - If one has, no log that lacks anything which the witness relied on gets a vote. What the witness
//!   did not rely on yet may be lost, and terms may be used again. A silent member that has such
//!   entries is then of another history, and gives way. Until it has, it counts as having lost its disk.
//!   One exception is a known issue: if the attested entry is a deposed leader's copy of a change, a
//!   log of a later term passes the bound without it.
//! - A forgotten vote may have elected a silent member, in a later term than any that is reported.
//!   It would overwrite what the present leader commits from now on. So `min_term` is one higher,
//!   which forces an election. A log with a proposal of the new term conflicts with that member's.
//! - A lost entry may have moved the group to other members, which must not go on as a second group.
//!   The witness knows of every move, so during one at most a single member may be left out, of all
//!   that are involved. That member cannot make a second group with a learner that has answered,
//!   because of the barrier between two changes (see `conf_change.rs`).
//! - This way can end without the report of a partner, and so without inheriting its promise. In such
//!   a group the third way therefore needs an attestation too. The group may even have moved on without
//!   that partner, so the partners must be a majority of the newest memberships that anybody names.
//!
//! **Vouching.** If a member is gone permanently, and no witness can help, an operator may
//! declare that the survivors, a majority, have lost nothing, and silent members are left out.
//!
//! **When the assumption is known to be false.** A member whose folder was empty, or is a copy, knows
//! that it may have lost something (see `provenance.rs`). In a group whose data cannot be recomputed,
//! the first way ends only if every majority includes a member with no such sign. Otherwise the group
//! waits until an operator accepts the loss. There are two exceptions: no member has any entry, so
//! the group is new; or every folder is a copy, so an operator has restored the group.
//!
//! All of this is within one history. A report is taken only from a peer whose log agrees with the
//! recovering member's (see `foreign_logs.rs`).
//!
//! Any report from the second round is as good as any other, so a member that has not yet recovered
//! keeps asking, and takes the lowest `min_log`. Otherwise it could wait for ever for an entry that
//! was never committed and that nobody has any more.

mod bounds;
mod lost_majority;
mod poll;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use snapdex_protocol::{MemberId, Membership};

pub use self::poll::{GuardedLog, SILENCE_TICKS};
use self::poll::{RejoinPoll, RejoinPollResponder, first_valid_round};
use super::log_id::LogId;
use super::wire::{Attestation, KnownMembership, RejoinReport};

/// The state of one boot of a member under the rejoin rule.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RejoinState {
    /// It is `None` until the bounds are known.
    min_term: Option<u64>,
    /// It is `None` once the member has recovered.
    poll: Option<RejoinPoll>,
}

impl RejoinState {
    /// The state of a new member, which has never voted or acknowledged anything.
    pub const fn recovered() -> Self {
        RejoinState { min_term: Some(0), poll: None }
    }

    /// The state at any other start. `known` is the membership from the member's disk and its
    /// caller. `guarded` is given if the group waits after a loss.
    pub fn recovering(me: MemberId, known: KnownMembership, guarded: Option<GuardedLog>) -> Self {
        let poll = RejoinPoll {
            me,
            known,
            responders: BTreeMap::new(),
            round: 0,
            vouched: false,
            has_witness: false,
            attestation: None,
            guarded,
            min_log: None,
        };
        let mut rejoin = RejoinState { min_term: None, poll: Some(poll) };
        rejoin.conclude();
        rejoin
    }

    /// The same state, in a group that may have a witness.
    pub fn with_witness(mut self, has_witness: bool) -> Self {
        self.poll.iter_mut().for_each(|poll| poll.has_witness = has_witness);
        self
    }

    /// The term at or below which the member must not vote, once that is known.
    pub fn min_term(&self) -> Option<u64> {
        self.min_term
    }

    /// Whether the member's disk is known to hold every vote and entry that it ever acknowledged.
    pub fn is_recovered(&self) -> bool {
        self.poll.is_none()
    }

    /// Whether the member may vote in `term` for a log that ends at `last`.
    pub fn may_vote(&self, term: u64, last: LogId) -> bool {
        self.min_term.is_some_and(|min_term| term > min_term) && self.reaches_min_log(last)
    }

    /// Records that the member's disk holds a term of at least `min_term`, and a log up to `last`.
    pub fn synced(&mut self, last: LogId) {
        if self.reaches_min_log(last) {
            assert!(self.min_term.is_some(), "a member recovers only after it knows both bounds");
            self.poll = None;
        }
    }

    /// The round to put in a request for reports, or `None` if the member has recovered.
    pub fn round(&self) -> Option<u64> {
        self.poll.as_ref().map(|poll| poll.round)
    }

    /// The first round whose reports count for the first way. It is known once every needed peer
    /// knows of this boot.
    pub fn first_valid_round(&self) -> Option<u64> {
        let poll = self.poll.as_ref()?;
        first_valid_round(poll.needed())
    }

    /// The peers that have to be asked, as far as is known yet.
    pub fn asked(&self) -> BTreeSet<MemberId> {
        let Some(poll) = &self.poll else { return BTreeSet::new() };
        let attested = poll.attestations().flat_map(|attestation| &attestation.members);
        attested.copied().filter(|&id| id != poll.me).chain(poll.asked()).collect()
    }

    /// Whether an attestation could end the wait.
    pub fn could_use_attestation(&self) -> bool {
        self.poll.as_ref().filter(|poll| poll.has_witness).is_some_and(|poll| {
            poll.reports().any(|report| report.promise.is_some() || report.is_abstaining)
                || poll.responders.values().any(RejoinPollResponder::is_silent)
        })
    }

    /// Records this member's own attestation.
    pub fn attested(&mut self, attestation: Attestation) {
        if let Some(poll) = &mut self.poll {
            poll.attestation = Some(attestation);
        }
        self.conclude();
    }

    /// The peers that the first way is still waiting for.
    pub fn awaited(&self) -> Vec<MemberId> {
        let needed = self.poll.iter().flat_map(RejoinPoll::needed);
        needed.filter(|(_, responder)| responder.is_silent()).map(|(id, _)| id).collect()
    }

    /// Records a message from `peer` that quoted this boot's nonce.
    pub fn heard(&mut self, peer: MemberId) {
        let Some(poll) = &mut self.poll else { return };
        let responder = poll.responders.entry(peer).or_default();
        responder.silent_ticks = 0;
        if responder.knows_since.is_none() {
            poll.round += 1;
            responder.knows_since = Some(poll.round);
        }
    }

    /// Records the answer of a peer that has been heard.
    pub fn reported(&mut self, peer: MemberId, report: RejoinReport) {
        let Some(poll) = &mut self.poll else { return };
        let Some(responder) = poll.responders.get_mut(&peer) else { return };
        let oldest = responder.report.as_ref().map_or(0, |report| report.round);
        if report.known_membership.settled.index > poll.known.settled.index {
            poll.known =
                KnownMembership { settled: report.known_membership.settled.clone(), pending: None };
        }
        if (oldest..=poll.round).contains(&report.round) {
            responder.report = Some(report);
        }
        self.conclude();
    }

    /// Forgets a peer that need not be asked.
    pub fn dismiss(&mut self, peer: MemberId) {
        if let Some(poll) = &mut self.poll {
            poll.responders.remove(&peer);
        }
    }

    /// Records an operator's declaration that the reachable members have lost nothing.
    pub fn vouch(&mut self) {
        if let Some(poll) = &mut self.poll {
            poll.vouched = true;
        }
    }

    /// Whether all have answered, and so many have lost their logs that commits may be gone.
    pub fn may_have_lost_commits(&self) -> bool {
        self.poll.as_ref().is_some_and(|poll| poll.by_all().is_some() && poll.is_majority_lost())
    }

    /// Whether all have answered, and neither a voter's log nor this member's, which ends at `last`,
    /// reaches the newest settled membership. No candidate can then get this member's vote.
    pub fn has_lost_membership(&self, last: LogId) -> bool {
        self.poll.as_ref().filter(|poll| poll.has_witness).is_some_and(|poll| {
            let Membership { term, index, .. } = poll.known.settled;
            let logs = poll.reports().filter(|report| report.is_voter).map(|report| report.last);
            logs.chain([last]).all(|end| end < LogId { term, index }) && poll.by_all().is_some()
        })
    }

    /// Records an operator's decision to go on without lost commits. It covers only a loss that
    /// has been found already.
    pub fn accept_loss(&mut self) {
        if self.may_have_lost_commits() {
            self.poll.iter_mut().for_each(|poll| poll.guarded = None);
            self.conclude();
        }
    }

    /// The end of the peers' latest log, if all have answered, and every folder is a copy.
    pub fn restored_log(&self) -> Option<LogId> {
        let (_, latest) = self.poll.as_ref().filter(|poll| poll.is_restored())?.by_all()?;
        Some(latest)
    }

    /// Records that a tick has passed.
    pub fn tick(&mut self) {
        for responder in self.poll.iter_mut().flat_map(|poll| poll.responders.values_mut()) {
            responder.silent_ticks = responder.silent_ticks.saturating_add(1);
        }
        self.conclude();
    }

    /// Whether a log that ends at `last` is known to reach `min_log`.
    pub fn reaches_min_log(&self, last: LogId) -> bool {
        self.poll.as_ref().is_none_or(|poll| poll.min_log.is_some_and(|min_log| last >= min_log))
    }

    fn conclude(&mut self) {
        let Some(poll) = &mut self.poll else { return };
        for peer in poll.asked() {
            poll.responders.entry(peer).or_default();
        }
        let by_all = poll.by_all().filter(|_| !poll.is_majority_lost());
        let ways = [by_all, poll.by_leader(), poll.by_partners(), poll.by_witness()];
        for (min_term, min_log) in ways.into_iter().flatten() {
            self.min_term.get_or_insert(min_term);
            poll.min_log = Some(poll.min_log.map_or(min_log, |known| known.min(min_log)));
        }
    }
}
