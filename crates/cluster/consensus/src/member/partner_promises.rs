//! How two of three voters stay available when one of them restarts while the third is down.
//!
//! **The problem.** Let C be down, and B restart. B's disk may be old, so B asks the others what it
//! may have voted for or acknowledged (see `rejoin.rs`). A cannot answer alone: for all that A
//! knows, B and C were committing entries without it a moment ago.
//!
//! **The rule.** So A and B rule that out in advance. When both find that C is down, each gives the
//! other a *pairing promise*: "this is my term and my log, and from now on I take part in Raft with
//! you only". It costs them nothing while C is down, since every majority has both of them anyway.
//!
//! ```text
//!   A ── RequestPromise(id) ──► B     B stops exchanging Raft's messages with C
//!   A ◄── Promise(id) ───────── B     A can now answer for B alone
//!   A ◄── Withdraw(id) ──────── B     C is back. A forgets the promise,
//!   A ── Release(id) ─────────► B     and only then does B talk to C again.
//! ```
//!
//! **The invariant.** While A holds a promise, no boot of B takes part with anybody but A. If B
//! leads, it may still send its log to a learner, such as C's replacement, because no decision
//! counts a learner.
//!
//! - B is released only by a message from A that it does not hold that id. A never uses an id
//!   twice, so a late or repeated message cannot make that false.
//! - A promise is kept in memory, at both ends. If A restarts it holds nothing, and says so.
//! - If B restarts it cannot rejoin without a report from A, by any of the three ways. That report
//!   has the promise, and binds the new boot. This needs A to be one of exactly three voters, so A
//!   forgets the promise when its membership changes. No change can commit without A meanwhile.
//!
//! **The cost.** If A fails, and only then C comes back, B and C cannot go on until A returns or an
//! operator vouches. That is no loss if C's process had died, since C would have to ask A anyway.
//! It is a loss if C was only paused or cut off, so the failure detector is slow to call a silent
//! member down.

use rand::RngExt;
use snapdex_protocol::MemberId;

use super::history::History;
use super::rejoin::SILENCE_TICKS;
use super::wire::{ExclusivePartnerPromise, LogId, MessageBody, PartnerPromiseMessage};
use super::{HEARTBEAT_TICKS, Member};

/// A member that has been heard within this time is not down, whatever the failure detector last
/// said.
const HEARD_TICKS: u32 = 10;

/// One member's side of both promises.
#[derive(Default)]
pub struct PartnerPromises {
    /// The members that the failure detector finds to be down, once it has said.
    down: Option<Vec<MemberId>>,
    asked: Option<RequestedPartnerPromise>,
    given: Option<GivenPartnerPromise>,
}

/// The promise that this member wants of its partner.
struct RequestedPartnerPromise {
    partner: MemberId,
    id: u64,
    held: Option<(ExclusivePartnerPromise, History)>,
}

/// The promise that this member, or an earlier boot of it, has given.
struct GivenPartnerPromise {
    partner: MemberId,
    promise: ExclusivePartnerPromise,
    state: PartnerPromiseState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum PartnerPromiseState {
    Binding,
    /// An operator has vouched, so the promise is void as soon as the partner is silent.
    Vouched,
    Void,
}

impl PartnerPromises {
    /// Whether this member is free to take part in Raft with `peer`.
    fn allows(&self, peer: MemberId) -> bool {
        let binding = self.given.as_ref().filter(|given| given.state != PartnerPromiseState::Void);
        binding.is_none_or(|given| given.partner == peer)
    }

    /// Whether this member depends on one other, so that the group could not survive losing that.
    pub fn is_bound(&self) -> bool {
        self.given.as_ref().is_some_and(|given| given.state != PartnerPromiseState::Void)
    }

    /// The partner that this member has given its promise to.
    pub fn given_to(&self) -> Option<MemberId> {
        self.given.as_ref().map(|given| given.partner)
    }

    pub fn holds_promise(&self) -> bool {
        self.asked.as_ref().is_some_and(|asked| asked.held.is_some())
    }

    pub fn held_from(&self, peer: MemberId) -> Option<ExclusivePartnerPromise> {
        Some(self.asked.as_ref().filter(|asked| asked.partner == peer)?.held.as_ref()?.0)
    }

    /// The history that came with the promise that this member holds from `peer`.
    pub fn promised_history(&self, peer: MemberId) -> Option<&History> {
        Some(&self.asked.as_ref().filter(|asked| asked.partner == peer)?.held.as_ref()?.1)
    }

    pub fn forget_held(&mut self) {
        self.asked = None;
    }

    /// Takes on the promise that `partner` holds from an earlier boot of this member.
    pub fn inherit(&mut self, partner: MemberId, promise: ExclusivePartnerPromise) {
        self.given.get_or_insert(GivenPartnerPromise {
            partner,
            promise,
            state: PartnerPromiseState::Binding,
        });
    }

    /// An operator's declaration covers only the promise that exists now, and no later one.
    pub fn vouch(&mut self) {
        if let Some(given) =
            self.given.as_mut().filter(|it| it.state == PartnerPromiseState::Binding)
        {
            given.state = PartnerPromiseState::Vouched;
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

    /// The partner, if its silence keeps this member from working with the third member.
    pub(super) fn awaited_partner(&self) -> Option<MemberId> {
        let partner = self.pairing.given_to()?;
        (self.pairing.is_bound() && !self.has_heard(partner, SILENCE_TICKS)).then_some(partner)
    }

    pub(super) fn tick_pairing(&mut self) {
        let wanted = self.wanted_partner();
        if self.pairing.asked.as_ref().map(|asked| asked.partner) != wanted {
            self.pairing.asked = wanted.map(|partner| RequestedPartnerPromise {
                partner,
                id: self.random.random(),
                held: None,
            });
        }
        let is_partner_silent = self.awaited_partner().is_some();
        if let Some(given) = &mut self.pairing.given
            && given.state == PartnerPromiseState::Vouched
            && is_partner_silent
        {
            given.state = PartnerPromiseState::Void;
        }
        if !self.ticks.is_multiple_of(HEARTBEAT_TICKS) {
            return;
        }

        if let Some(RequestedPartnerPromise { partner, id, held: None }) = self.pairing.asked {
            let membership = self.membership_id();
            self.send(
                partner,
                MessageBody::Pairing(PartnerPromiseMessage::RequestPromise { id, membership }),
            );
        }
        if let Some(GivenPartnerPromise { partner, promise, state }) = self.pairing.given {
            if state == PartnerPromiseState::Void && !self.membership().includes(partner) {
                self.pairing.given = None;
                return;
            }
            // A new boot keeps the promise until it can tell by itself whether the promise is still
            // needed.
            let can_judge = self.rejoin.is_recovered() && self.pairing.down.is_some();
            let message =
                match state == PartnerPromiseState::Void || can_judge && wanted != Some(partner) {
                    true => PartnerPromiseMessage::Withdraw { id: promise.id },
                    false => PartnerPromiseMessage::Promise(promise, self.history().into()),
                };
            self.send(partner, MessageBody::Pairing(message));
        }
    }

    pub(super) fn receive_pairing(&mut self, from: MemberId, message: PartnerPromiseMessage) {
        let is_asked =
            |asked: &RequestedPartnerPromise, id| asked.partner == from && asked.id == id;
        let reply = match message {
            PartnerPromiseMessage::RequestPromise { id, membership } => {
                // A promise is never replaced, because this request may be older than it.
                if self.pairing.given.is_some()
                    || self.wanted_partner() != Some(from)
                    || self.membership_id() != membership
                {
                    return;
                }
                let last = self.log_id(self.raft.raft_log.last_index());
                let promise = ExclusivePartnerPromise { id, term: self.raft.term, last };
                self.pairing.given = Some(GivenPartnerPromise {
                    partner: from,
                    promise,
                    state: PartnerPromiseState::Binding,
                });
                PartnerPromiseMessage::Promise(promise, self.history().into())
            }
            PartnerPromiseMessage::Promise(promise, history)
                if !promise.is_well_formed() || !history.is_well_formed() =>
            {
                return;
            }
            PartnerPromiseMessage::Promise(promise, history) => match &mut self.pairing.asked {
                Some(asked) if is_asked(asked, promise.id) => {
                    // The latest is kept, or it would grow too old to be compared. But a later boot
                    // may have lost entries that the first had.
                    if asked.held.is_none() || history.last >= promise.last {
                        asked.held = Some((promise, *history));
                    }
                    return;
                }
                _ => PartnerPromiseMessage::Release { id: promise.id },
            },
            PartnerPromiseMessage::Withdraw { id } => {
                self.pairing.asked.take_if(|asked| is_asked(asked, id));
                PartnerPromiseMessage::Release { id }
            }
            PartnerPromiseMessage::Release { id } => {
                self.pairing.given.take_if(|given| given.partner == from && given.promise.id == id);
                return;
            }
        };
        self.send(from, MessageBody::Pairing(reply));
    }

    /// The other voter that is up, if this member is one of three settled voters of which one is
    /// down.
    fn wanted_partner(&self) -> Option<MemberId> {
        let down = self.pairing.down.as_ref().filter(|down| !down.is_empty())?;
        let membership = self.membership();
        let is_settled =
            (self.given.index.max(1)..=self.raft.raft_log.committed).contains(&membership.index);
        let is_three = membership.voters.len() == 3;
        if !(is_settled && is_three && self.is_voter(self.me()) && self.rejoin.is_recovered()) {
            return None;
        }
        let is_up = |peer: &MemberId| !down.contains(peer) || self.has_heard(*peer, HEARD_TICKS);
        let mut up = self.peers().filter(|&peer| self.is_voter(peer)).filter(is_up);
        match (up.next(), up.next()) {
            (Some(only), None) => Some(only),
            (Some(_), Some(_)) => None,
            // The partner is down too. Its promise is what will let it rejoin, so it must be kept.
            (None, _) => self.pairing.asked.as_ref().map(|asked| asked.partner),
        }
    }

    fn has_heard(&self, peer: MemberId, within_ticks: u32) -> bool {
        self.sessions.get(peer).is_some_and(|session| session.was_heard_within(within_ticks))
    }

    fn membership_id(&self) -> LogId {
        LogId { term: self.membership().term, index: self.membership().index }
    }
}
