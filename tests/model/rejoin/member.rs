//! One member of the model: its disk, its part in Raft, and the real rule.

use snapdex_consensus::rejoin_rule::{
    self, Attestation, ExclusivePartnerPromise, History, KnownMembership, LogCondition, LogId,
    RejoinReport, RejoinRole, RejoinState, SILENCE_TICKS, TermStart,
};
use snapdex_protocol::{MemberId, Membership};

use tinyvec::ArrayVec;

use super::rule::InternedRejoinState;
use super::{ModelBounds, ProtocolSafeguard};

pub const MAX_MEMBERS: usize = 5;

/// Some of the members, a bit each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct MemberSet(u8);

/// An entry has no data, since its term and its index name it. It has the membership in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u8,
    /// Its term's nonce. It is 0 unless the term may be used twice.
    pub nonce: u8,
    pub voters: MemberSet,
    pub learners: MemberSet,
}

pub type Log = ArrayVec<[Entry; 10]>;

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Member {
    pub me: usize,
    pub term: u8,
    /// In this term. A second request from the same candidate would change nothing.
    pub has_voted: bool,
    pub log: Log,
    pub commit: usize,
    /// Whether it keeps all of its commit index as a follower.
    pub saves_commits: bool,
    /// The membership that its caller gives it when it starts, and the index of its entry.
    pub given: (Entry, usize),
    pub part: RaftRole,
    /// For each member that it might promote or remove as a leader, those that have acknowledged the
    /// barrier. That has no entry here, since it would look like a proposal.
    pub barriers: [MemberSet; MAX_MEMBERS],
    /// The peers that have restarted without its having heard.
    pub unheard: MemberSet,
    pub rejoin: InternedRejoinState,
    pub bond: Option<PromiseBond>,
    pub held: Option<HeldPartnerPromise>,
    /// The promises that its disk has ever held.
    pub ever_saved: Vec<HeldPartnerPromise>,
}

/// What binds a member that has given pairing promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PromiseBond {
    /// They include the member.
    pub partners: MemberSet,
    /// The partners that it knows to hold a promise. It is free once any of them does not.
    pub holders: MemberSet,
}

/// A pairing promise that a member holds from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HeldPartnerPromise {
    pub from: usize,
    pub partners: MemberSet,
    pub term: u8,
    pub last: LogId,
    /// The voters of the holder's membership.
    pub voters: MemberSet,
    /// The giver's term, log and commit index, if the group is ever restored.
    pub shown: Option<(u8, Log, usize)>,
    pub source: PromiseSource,
}

/// How the present boot of a holder came by a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PromiseSource {
    Giver,
    /// It may be stale, but only if the holder's disk is old. The giver's is then not.
    Disk,
    /// From the disk, which no longer has it, since the holder has recovered. The giver's disk may be
    /// the next to lose something, so it counts only for the boot of the giver that runs now.
    SpentDisk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RaftRole {
    Follower,
    Candidate { granted: MemberSet, counted: MemberSet },
    Leader { matched: [u8; MAX_MEMBERS] },
}

impl MemberSet {
    pub const EMPTY: MemberSet = MemberSet(0);

    pub fn of(members: impl IntoIterator<Item = usize>) -> MemberSet {
        members.into_iter().fold(MemberSet(0), MemberSet::with)
    }

    pub const fn with(self, at: usize) -> MemberSet {
        MemberSet(self.0 | 1 << at)
    }

    pub fn without(self, at: usize) -> MemberSet {
        MemberSet(self.0 & !(1 << at))
    }

    pub fn has(self, at: usize) -> bool {
        self.0 >> at & 1 == 1
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..MAX_MEMBERS).filter(move |&at| self.has(at))
    }

    pub fn is_subset_of(self, other: MemberSet) -> bool {
        self.0 & !other.0 == 0
    }

    pub fn subsets(self) -> impl Iterator<Item = MemberSet> {
        (0..=self.0).map(MemberSet).filter(move |subset| subset.is_subset_of(self))
    }

    pub fn is_majority_of(self, voters: MemberSet) -> bool {
        2 * MemberSet(self.0 & voters.0).len() > voters.len()
    }
}

impl Entry {
    pub fn includes(self, at: usize) -> bool {
        self.voters.has(at) || self.learners.has(at)
    }
}

pub fn id(at: usize) -> MemberId {
    MemberId(at as u64 + 1)
}

/// The indexes of the entries in `log` that make a membership.
pub fn changes(log: &[Entry]) -> impl DoubleEndedIterator<Item = usize> {
    let members = |at: usize| (log[at].voters, log[at].learners);
    (0..log.len()).filter(move |&at| at == 0 || members(at) != members(at - 1)).map(|at| at + 1)
}

fn membership((Entry { term, voters, learners, .. }, index): (Entry, usize)) -> Membership {
    let [voters, learners] = [voters, learners].map(|set| set.iter().map(id).collect());
    Membership { index: index as u64, term: term.into(), voters, learners }
}

impl Member {
    /// Its last entry, which has the membership in force.
    pub fn newest(&self) -> Entry {
        self.log.last().copied().unwrap_or_default()
    }

    pub fn last(&self) -> LogId {
        LogId { term: self.newest().term.into(), index: self.log.len() as u64 }
    }

    pub fn history(&self, scope: &ModelBounds) -> History {
        let opens_term = |&at: &usize| at == 0 || self.log[at].term != self.log[at - 1].term;
        let start = |at: usize| {
            let Entry { term, nonce, .. } = self.log[at];
            let nonce = if scope.has(ProtocolSafeguard::TermNonces) { nonce } else { 0 };
            TermStart { index: at as u64 + 1, term: term.into(), nonce: nonce.into() }
        };
        History {
            lineage: (0..self.log.len()).filter(opens_term).map(start).collect(),
            last: self.last(),
            commit: self.commit as u64,
            commit_term: self.term.into(),
        }
    }

    /// Whether its log conflicts with the one that came with a promise of its own that `peer` holds.
    pub fn breaks_promise_to(&self, scope: &ModelBounds, peer: &Member) -> bool {
        let shown = peer.held.filter(|held| held.from == self.me).and_then(|held| held.shown);
        shown.filter(|_| self.rejoin.min_term().is_none()).is_some_and(|(term, log, commit)| {
            let earlier = Member { term, log, commit, ..self.clone() };
            self.history(scope).conflicts_with(&earlier.history(scope))
        })
    }

    pub fn append(&mut self, entry: Entry) {
        self.log.push(Entry { term: self.term, ..entry });
    }

    pub fn reach_term(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.has_voted) = (term, false);
            self.follow();
        }
    }

    /// A follower's commit index usually matters only for the membership, so no more of it is kept.
    pub fn follow(&mut self) {
        (self.part, self.barriers) = (RaftRole::Follower, Default::default());
        if !self.saves_commits {
            self.commit = changes(&self.log).rfind(|&index| index <= self.commit).unwrap_or(0);
        }
    }

    /// Whether it is counting on something that `peer` said.
    pub fn relies_on(&self, peer: usize) -> bool {
        match self.part {
            RaftRole::Follower => false,
            RaftRole::Candidate { granted, .. } => granted.has(peer),
            RaftRole::Leader { matched } => matched[peer] > 0,
        }
    }

    pub fn forget(&mut self, peer: usize) {
        match &mut self.part {
            RaftRole::Leader { matched } => matched[peer] = 0,
            RaftRole::Candidate { .. } | RaftRole::Follower => self.follow(),
        }
    }

    /// Whether it takes part in Raft with `peer`. A pairing promise lets a leader send its log to its learners.
    pub fn talks_to(&self, scope: &ModelBounds, peer: usize, is_replicating: bool) -> bool {
        let is_its_learner =
            matches!(self.part, RaftRole::Leader { .. }) && self.newest().learners.has(peer);
        self.bond.is_none_or(|bond| bond.partners.has(peer))
            || is_its_learner && is_replicating
            || !scope.has(ProtocolSafeguard::KeepingPromise)
    }

    /// The membership in force, and the index of its entry.
    pub fn membership(&self) -> (Entry, usize) {
        changes(&self.log).next_back().map(|index| (self.log[index - 1], index)).unwrap_or_default()
    }

    /// Whether it is whole, and a voter of a group that is not changing.
    pub fn may_pair(&self) -> bool {
        self.rejoin.is_recovered()
            && self.newest().voters.has(self.me)
            && changes(&self.log).all(|index| index <= self.commit)
    }

    /// Records that `holder` has a promise to keep to `partners`.
    pub fn bind(&mut self, partners: MemberSet, holder: usize) {
        let bond = self.bond.get_or_insert(PromiseBond { partners, holders: MemberSet::EMPTY });
        if bond.partners == partners {
            bond.holders = bond.holders.with(holder);
        }
    }

    pub fn may_vote(&self, scope: &ModelBounds, candidate: &Member) -> bool {
        let term =
            if scope.has(ProtocolSafeguard::Floor) { candidate.term.into() } else { u64::MAX };
        let last = if scope.has(ProtocolSafeguard::Bar) {
            candidate.last()
        } else {
            LogId { term, index: u64::MAX }
        };
        candidate.term >= self.term && self.rejoin.may_vote(term, last)
    }

    pub fn known_membership(&self, scope: &ModelBounds) -> KnownMembership {
        let logged = changes(&self.log).map(|index| membership((self.log[index - 1], index)));
        let mut known_membership = rejoin_rule::known_membership(
            &Vec::from_iter(logged),
            self.commit as u64,
            &membership(self.given),
        );
        if !scope.has(ProtocolSafeguard::AskingLearners) {
            known_membership
                .pending
                .iter_mut()
                .chain([&mut known_membership.settled])
                .for_each(|m| m.learners.clear());
        }
        if !scope.has(ProtocolSafeguard::FollowingPending)
            && !matches!(self.part, RaftRole::Leader { .. })
        {
            known_membership.pending = None;
        }
        known_membership
    }

    fn role(&self) -> RejoinRole {
        match (self.part, self.rejoin.min_term()) {
            (RaftRole::Leader { .. }, _) => RejoinRole::Leader,
            (_, Some(_)) => RejoinRole::Follower,
            (_, None) => RejoinRole::Recovering,
        }
    }

    pub fn boot(&mut self, scope: &ModelBounds) {
        self.follow();
        self.bond = None;
        let saved = self.held.filter(|it| it.source != PromiseSource::SpentDisk);
        let saved = saved.filter(|_| scope.saves_promises);
        self.held = saved.map(|held| HeldPartnerPromise { source: PromiseSource::Disk, ..held });
        self.rejoin = InternedRejoinState::of(match scope.has(ProtocolSafeguard::Suspicion) {
            true => RejoinState::recovering(id(self.me), self.known_membership(scope), None)
                .with_witness(scope.timeouts > 0),
            false => RejoinState::recovered(),
        });
    }

    pub fn hear_from(&mut self, peer: usize) {
        self.rejoin = self.rejoin.after(peer, |rejoin| rejoin.heard(id(peer)));
    }

    pub fn ask(&mut self, scope: &ModelBounds, reporter: &Member) {
        let term = reporter.term.into();
        let last = reporter.last();
        let role = reporter.role();
        let is_voter = reporter.newest().voters.has(reporter.me);
        let held = reporter.held.filter(|held| held.from == self.me);
        if let Some(held) = held.filter(|_| scope.has(ProtocolSafeguard::InheritingPromise)) {
            self.bind(held.partners, reporter.me);
        }
        let source = if scope.has(ProtocolSafeguard::FollowingReports) { reporter } else { &*self };
        let news =
            (reporter.me, term, last, role, is_voter, source.log, source.commit, source.given);
        self.rejoin = self.rejoin.after((news, held, scope.timeouts), |rejoin| {
            let promise = held.map(|HeldPartnerPromise { from, partners, term, last, .. }| {
                let needed = match scope.has(ProtocolSafeguard::AllPartners) {
                    true => partners,
                    false => MemberSet::of([from, reporter.me]),
                };
                let partners = needed.iter().map(id).collect();
                ExclusivePartnerPromise { id: 0, term: term.into(), last, partners }
            });
            if scope.timeouts > 0 {
                rejoin.heard(id(reporter.me));
            }
            let round = rejoin.round().unwrap_or(0);
            let known_membership = source.known_membership(scope);
            rejoin.reported(
                id(reporter.me),
                RejoinReport {
                    round,
                    term,
                    last,
                    role,
                    is_voter,
                    known_membership,
                    promise,
                    condition: LogCondition::Whole,
                    is_abstaining: false,
                    attestation: None,
                },
            );
        });
        self.obey(scope);
    }

    /// Takes an attestation, which may be its own or a peer's.
    pub fn take_attestation(&mut self, scope: &ModelBounds, needed: LogId, members: MemberSet) {
        self.rejoin = self.rejoin.after((needed, members), |rejoin| {
            rejoin.attested(Attestation { needed, members: members.iter().map(id).collect() });
        });
        self.obey(scope);
    }

    /// Hears from `answering` alone, until the others count as silent.
    pub fn time_out(&mut self, scope: &ModelBounds, answering: MemberSet) {
        self.rejoin = self.rejoin.after(("timeout", answering), |rejoin| {
            for _ in 0..SILENCE_TICKS {
                rejoin.tick();
                answering.iter().for_each(|peer| rejoin.heard(id(peer)));
            }
        });
        self.obey(scope);
    }

    /// Does what follows from the rule.
    pub fn obey(&mut self, scope: &ModelBounds) {
        let Some(min_term) = self.rejoin.min_term().filter(|_| !self.rejoin.is_recovered()) else {
            return;
        };
        if scope.has(ProtocolSafeguard::Floor) {
            self.reach_term(min_term as u8);
            self.has_voted |= u64::from(self.term) == min_term;
        }
        self.rejoin = self.rejoin.after(self.last(), |rejoin| rejoin.synced(self.last()));
    }
}
