//! How a bare majority stays available when one of its members restarts while the rest are down.
//!
//! **The problem.** Of three voters, let C be down, and B restart. B's disk may be old, so B asks
//! the others what it may have voted for or acknowledged (see `rejoin.rs`). A cannot answer alone:
//! for all that A knows, B and C were committing entries without it a moment ago. The same happens
//! with one of four voters down, or two of five.
//!
//! **The rule.** So the survivors rule that out in advance. When they find that they are a bare
//! majority, they become *partners*, and each gives each other a *pairing promise*: "this is my term
//! and my log, and from now on I take part in Raft with my partners only". It costs them nothing
//! while the rest are down, since every majority has all of them anyway.
//!
//! ```text
//!   A ── RequestPromise(id) ──► B     B stops exchanging Raft's messages with C
//!   A ◄── Promise(id) ───────── B     B's partners can now answer for B
//!   A ◄── Withdraw(id) ──────── B     C is back. A forgets the promise,
//!   A ── Release(id) ─────────► B     and only then does B talk to C again.
//! ```
//!
//! **The invariant.** While all of B's partners hold a promise of B's, no boot of B has taken part
//! with anybody else since it gave the latest of them. If B leads, it may still send its log to a
//! learner, such as C's replacement, because no decision counts a learner.
//!
//! - B is released only by a message from a partner that it does not hold that id. A partner never
//!   uses an id twice, so a late or repeated message cannot make that false. One partner's release
//!   is enough, since the others cannot answer for B without it.
//! - A promise is kept in memory, at both ends. If A restarts it holds nothing, and says so.
//! - If B restarts it cannot rejoin without a report from a partner, by any of the three ways. That
//!   report has the promise, and binds the new boot. This needs every majority to include a
//!   partner, so A forgets its promises when a voter is added or a partner is removed. No change
//!   can commit unless a partner other than B has it.
//!
//! Promises therefore outlast the removal of C, and `conf_change.rs` removes C before it adds a
//! voter. So at every step of a replacement, either the promises are held or nobody needs C.
//!
//! **The cost.** If B's only partner fails, and only then C comes back, B and C cannot go on until
//! that partner returns or an operator vouches. That is no loss if C's process had died, since C
//! would have to ask the partner anyway. It is a loss if C was only paused or cut off, so the failure
//! detector is slow to call a silent member down.
//!
//! A group that has a witness does not pay that cost. There B breaks its promise to a silent partner
//! as soon as it hears from C, and in return a promise counts only together with an attestation.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use snapdex_protocol::MemberId;

use super::history::History;
use super::log_id::LogId;
use super::peer_session::PeerSession;
use super::rejoin::SILENCE_TICKS;
use super::wire::{ExclusivePartnerPromise, MessageBody, PartnerPromiseMessage};
use super::{HEARTBEAT_TICKS, Member};

/// A member that has been heard within this time is not down, whatever the failure detector last
/// said.
pub const HEARD_TICKS: u32 = 10;
/// Followers do not talk to one another, so a voter that has been silent for this long is greeted.
const GREETING_TICKS: u32 = 200;
/// A voter that has been silent for this long is down, even if its process answers the failure
/// detector. That process may have been unable to start its member of this group.
const DOWN_TICKS: u32 = GREETING_TICKS + 40;

/// One member's side of the promises between it and its partners.
#[derive(Default)]
pub struct PartnerPromises {
    /// The members that the failure detector finds to be down, once it has said.
    down: Option<Vec<MemberId>>,
    asked: Option<RequestedPartnerPromises>,
    /// The promises that this member, or an earlier boot of it, has given, by their holders.
    given: BTreeMap<MemberId, GivenPartnerPromise>,
}

/// The promises that this member wants of its partners.
struct RequestedPartnerPromises {
    /// They include this member.
    partners: BTreeSet<MemberId>,
    /// The voters of the membership in force.
    voters: Vec<MemberId>,
    requests: BTreeMap<MemberId, PromiseRequest>,
}

struct PromiseRequest {
    id: u64,
    held: Option<(ExclusivePartnerPromise, History)>,
}

struct GivenPartnerPromise {
    promise: ExclusivePartnerPromise,
    state: PartnerPromiseState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum PartnerPromiseState {
    Binding,
    /// An operator has vouched, so the promise is void as soon as its holder is silent.
    Vouched,
    Void,
    /// Another partner has released this member.
    Lapsed,
}

impl GivenPartnerPromise {
    fn new(promise: ExclusivePartnerPromise) -> Self {
        GivenPartnerPromise { promise, state: PartnerPromiseState::Binding }
    }

    fn binds(&self) -> bool {
        matches!(self.state, PartnerPromiseState::Binding | PartnerPromiseState::Vouched)
    }
}

impl PartnerPromises {
    /// Whether this member is free to take part in Raft with `peer`.
    fn allows(&self, peer: MemberId) -> bool {
        self.given.values().all(|given| !given.binds() || given.promise.partners.contains(&peer))
    }

    /// Whether this member depends on its partners, so that the group may not survive losing one.
    pub fn is_bound(&self) -> bool {
        self.given.values().any(GivenPartnerPromise::binds)
    }

    /// Whether this member keeps to `partners`, unless it was allowed to break its promise.
    #[cfg(test)]
    pub fn keeps_to(&self, partners: &BTreeSet<MemberId>) -> bool {
        self.given.values().any(|given| {
            given.state != PartnerPromiseState::Lapsed && given.promise.partners == *partners
        })
    }

    /// Whether this member has partners, and holds a promise from each.
    pub fn holds_promise(&self) -> bool {
        self.asked.as_ref().is_some_and(|asked| {
            asked.requests.values().filter(|it| it.held.is_some()).count() + 1
                == asked.partners.len()
        })
    }

    pub fn held_from(&self, peer: MemberId) -> Option<&ExclusivePartnerPromise> {
        Some(&self.asked.as_ref()?.requests.get(&peer)?.held.as_ref()?.0)
    }

    /// The history that came with the promise that this member holds from `peer`.
    pub fn promised_history(&self, peer: MemberId) -> Option<&History> {
        Some(&self.asked.as_ref()?.requests.get(&peer)?.held.as_ref()?.1)
    }

    /// Forgets the promises that it holds, unless the new membership has all the partners and no
    /// new voter.
    pub fn follow_voters(&mut self, voters: &[MemberId]) {
        self.asked.take_if(|asked| {
            voters.iter().any(|voter| !asked.voters.contains(voter))
                || asked.partners.iter().any(|partner| !voters.contains(partner))
        });
        self.asked.iter_mut().for_each(|asked| voters.clone_into(&mut asked.voters));
    }

    /// Takes on the promise that `holder` has from an earlier boot of this member.
    pub fn inherit(&mut self, holder: MemberId, promise: &ExclusivePartnerPromise) {
        self.given.entry(holder).or_insert_with(|| GivenPartnerPromise::new(promise.clone()));
    }

    /// An operator's declaration covers only the promises that exist now, and no later one.
    pub fn vouch(&mut self) {
        for given in self.given.values_mut().filter(|given| given.binds()) {
            given.state = PartnerPromiseState::Vouched;
        }
    }

    fn request(&mut self, giver: MemberId, id: u64) -> Option<&mut PromiseRequest> {
        self.asked.as_mut()?.requests.get_mut(&giver).filter(|request| request.id == id)
    }

    fn release(&mut self, holder: MemberId, id: u64) {
        if self.given.get(&holder).is_some_and(|given| given.promise.id == id)
            && let Some(released) = self.given.remove(&holder).filter(GivenPartnerPromise::binds)
        {
            let others = self.given.values_mut();
            for other in others.filter(|it| it.promise.partners == released.promise.partners) {
                other.state = PartnerPromiseState::Lapsed;
            }
        }
    }
}

impl Member {
    /// Takes the failure detector's list of members that are down. It affects availability, and
    /// never safety.
    pub fn set_down(&mut self, down: &[MemberId]) {
        down.clone_into(self.pairing.down.get_or_insert_default());
    }

    /// Whether a promise lets this member send `body` to `peer`.
    pub(super) fn may_send(&self, peer: MemberId, body: &MessageBody) -> bool {
        !body.is_raft() || self.pairing.allows(peer) || self.leads_learner(peer)
    }

    /// Whether a promise lets this member act on `body` from `peer`.
    pub(super) fn may_receive(&self, peer: MemberId, body: &MessageBody) -> bool {
        self.pairing.allows(peer)
            || match body {
                // A recovering voter is about to rely on this member, so it must wait until the
                // promise is released.
                MessageBody::Ask { .. } => !self.is_voter(peer),
                // A learner may think that it has been promoted, and ask for a vote or send a log.
                MessageBody::Raft { message, .. } => {
                    message.is_answer() && self.leads_learner(peer)
                }
                _ => !body.is_raft(),
            }
    }

    fn leads_learner(&self, peer: MemberId) -> bool {
        self.leadership.is_some() && self.membership().learners.contains(&peer)
    }

    /// The partners whose silence keeps this member from working with the other members.
    pub(super) fn awaited_partners(&self) -> Vec<MemberId> {
        let holders = self.pairing.given.iter().filter(|(_, given)| given.binds());
        holders.map(|(&id, _)| id).filter(|&id| !self.has_heard(id, SILENCE_TICKS)).collect()
    }

    /// The voters that must be greeted to find out whether they are down.
    pub(super) fn quiet_voters(&self) -> impl Iterator<Item = MemberId> {
        let voters = self.membership().voters.iter().copied();
        voters.filter(|&id| self.is_silent_for(id, GREETING_TICKS) && !self.is_detected_down(id))
    }

    pub(super) fn is_down(&self, peer: MemberId) -> bool {
        self.is_detected_down(peer) && !self.has_heard(peer, HEARD_TICKS)
            || self.is_silent_for(peer, DOWN_TICKS)
    }

    pub(super) fn tick_pairing(&mut self) {
        let wanted = self.wanted_partners();
        if self.pairing.asked.as_ref().map(|asked| &asked.partners) != wanted.as_ref() {
            self.pairing.asked = wanted.map(|partners| RequestedPartnerPromises {
                partners,
                voters: self.membership().voters.clone(),
                requests: BTreeMap::new(),
            });
        }
        for holder in self.awaited_partners() {
            if self.may_break(&self.pairing.given[&holder]) {
                let given = self.pairing.given.entry(holder);
                given.and_modify(|given| given.state = PartnerPromiseState::Void);
            }
        }
        if self.ticks.is_multiple_of(HEARTBEAT_TICKS) {
            self.request_promises();
            self.repeat_or_withdraw_promises();
        }
    }

    /// Whether a promise whose holder is silent is void.
    fn may_break(&self, given: &GivenPartnerPromise) -> bool {
        let is_kept_out = |session: &PeerSession| {
            session.was_heard_within(HEARD_TICKS)
                && !given.promise.partners.contains(&session.peer)
                && !self.membership().learners.contains(&session.peer)
        };
        given.state == PartnerPromiseState::Vouched
            || self.options.has_witness && self.sessions.iter().any(is_kept_out)
    }

    fn request_promises(&mut self) {
        let me = self.me();
        let membership = self.membership_id();
        let Some(RequestedPartnerPromises { partners, requests, .. }) = &mut self.pairing.asked
        else {
            return;
        };
        let mut messages = Vec::new();
        for &partner in partners.iter().filter(|&&partner| partner != me) {
            let new = || PromiseRequest { id: self.random.random(), held: None };
            if let PromiseRequest { id, held: None } = *requests.entry(partner).or_insert_with(new)
            {
                let partners = partners.clone();
                let request = PartnerPromiseMessage::RequestPromise { id, membership, partners };
                messages.push((partner, MessageBody::Pairing(request)));
            }
        }
        messages.into_iter().for_each(|(partner, body)| self.send(partner, body));
    }

    fn repeat_or_withdraw_promises(&mut self) {
        // A new boot keeps a promise until it can tell by itself whether that is still needed.
        let can_judge = self.rejoin.is_recovered() && self.pairing.down.is_some();
        for holder in Vec::from_iter(self.pairing.given.keys().copied()) {
            let given = &self.pairing.given[&holder];
            if !given.binds() && !self.membership().includes(holder) {
                self.pairing.given.remove(&holder);
                continue;
            }
            let is_needless = can_judge && !self.are_all_down_but(&given.promise.partners);
            let message = match !given.binds() || is_needless {
                true => PartnerPromiseMessage::Withdraw { id: given.promise.id },
                false => {
                    PartnerPromiseMessage::Promise(given.promise.clone(), self.history().into())
                }
            };
            self.send(holder, MessageBody::Pairing(message));
        }
    }

    pub(super) fn receive_pairing(&mut self, from: MemberId, message: PartnerPromiseMessage) {
        let reply = match message {
            PartnerPromiseMessage::RequestPromise { id, membership, partners } => {
                // A promise is never replaced, because this request may be older than it.
                if self.pairing.given.contains_key(&from)
                    || !partners.contains(&from)
                    || self.wanted_partners().as_ref() != Some(&partners)
                    || !self.is_membership_settled()
                    || self.membership_id() != membership
                {
                    return;
                }
                let last = self.log_id(self.raft.raft_log.last_index());
                let promise = ExclusivePartnerPromise { id, term: self.raft.term, last, partners };
                self.pairing.given.insert(from, GivenPartnerPromise::new(promise.clone()));
                PartnerPromiseMessage::Promise(promise, self.history().into())
            }
            PartnerPromiseMessage::Promise(promise, history)
                if !promise.is_well_formed() || !history.is_well_formed() =>
            {
                return;
            }
            PartnerPromiseMessage::Promise(promise, history) => {
                match self.pairing.request(from, promise.id) {
                    Some(request) => {
                        // The latest is kept, or it would grow too old to be compared. But a later boot
                        // may have lost entries that the first had.
                        if request.held.is_none() || history.last >= promise.last {
                            request.held = Some((promise, *history));
                        }
                        return;
                    }
                    None => PartnerPromiseMessage::Release { id: promise.id },
                }
            }
            PartnerPromiseMessage::Withdraw { id } => {
                if let Some(asked) = &mut self.pairing.asked {
                    asked.requests.retain(|&giver, request| (giver, request.id) != (from, id));
                }
                PartnerPromiseMessage::Release { id }
            }
            PartnerPromiseMessage::Release { id } => return self.pairing.release(from, id),
        };
        self.send(from, MessageBody::Pairing(reply));
    }

    /// This member and the other voters that are up, if they are a bare majority and some are down.
    fn wanted_partners(&self) -> Option<BTreeSet<MemberId>> {
        let voters = &self.membership().voters;
        if self.pairing.down.is_none() || !self.is_voter(self.me()) || !self.rejoin.is_recovered() {
            return None;
        }
        // A partner may be down too. Its promise is what will let it rejoin, so it must be kept, and
        // also for as long as a voter's removal is pending.
        if let Some(RequestedPartnerPromises { partners, .. }) = &self.pairing.asked
            && self.are_all_down_but(partners)
            && (partners.len() < voters.len() || !self.is_membership_settled())
        {
            return Some(partners.clone());
        }
        let up = voters.iter().copied().filter(|&id| id == self.me() || !self.is_down(id));
        let count = up.clone().count();
        let is_bare_majority = count == voters.len() / 2 + 1 && count < voters.len();
        (is_bare_majority && self.is_membership_settled()).then(|| up.collect())
    }

    fn are_all_down_but(&self, partners: &BTreeSet<MemberId>) -> bool {
        self.membership().voters.iter().all(|id| partners.contains(id) || self.is_down(*id))
    }

    fn is_detected_down(&self, peer: MemberId) -> bool {
        self.pairing.down.as_ref().is_some_and(|down| down.contains(&peer))
    }

    fn is_silent_for(&self, peer: MemberId, ticks: u32) -> bool {
        self.sessions.get(peer).is_some_and(|session| session.silent_ticks >= ticks)
    }

    pub(super) fn has_heard(&self, peer: MemberId, within_ticks: u32) -> bool {
        self.sessions.get(peer).is_some_and(|session| session.was_heard_within(within_ticks))
    }

    pub(super) fn is_membership_settled(&self) -> bool {
        (self.given.index.max(1)..=self.raft.raft_log.committed).contains(&self.membership().index)
    }

    fn membership_id(&self) -> LogId {
        LogId { term: self.membership().term, index: self.membership().index }
    }
}
