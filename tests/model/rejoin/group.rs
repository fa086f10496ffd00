//! The transitions of a Raft group, and the global facts (ghost state) that the invariants need.

use snapdex_consensus::rejoin_rule::{self, History, LogId};

use super::member::{
    Entry, HeldPartnerPromise, Log, MAX_MEMBERS, Member, MemberSet, PromiseSource, RaftRole,
    changes,
};
use super::rule::InternedRejoinState;
use super::{ModelBounds, ProtocolSafeguard};

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Group {
    members: Vec<Member>,
    used: ActionCounts,
    /// Those that have lost something since all who did were last whole.
    damaged: MemberSet,
    /// The longest log that was ever committed, and the term in which it was.
    committed: (Log, u8),
    has_forked: bool,
    /// Whether anybody has attested since the last loss.
    has_attested: bool,
    /// The terms that have had a leader.
    led: MemberSet,
    has_led_twice: bool,
    /// The founding voters from this one on have had no part in any step. They are all alike, so the
    /// next to have one may as well be the first of them.
    untouched: usize,
    restore: RestoreStage,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum RestoreStage {
    NotYet,
    /// The member whose disk of the abandoned history has been kept, with its term and its log.
    Kept(usize, u8, Log),
    PutBack,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct ActionCounts {
    proposals: u8,
    changes: u8,
    restarts: u8,
    losses: u8,
    deletions: u8,
    promises: u8,
    timeouts: u8,
}

/// The first number is the member that acts, and the second its peer, or the entries that it keeps.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Stand(usize),
    AskVote(usize, usize),
    Recount(usize, usize),
    Win(usize),
    Propose(usize),
    AddLearner(usize, usize),
    Promote(usize, usize),
    Remove(usize, usize),
    Replicate(usize, usize),
    Commit(usize),
    Restart(usize, usize),
    RollBack(usize, usize),
    /// To a disk that has the promise with this number, of those that it has ever saved.
    RollBackToPromise(usize, usize, usize),
    Delete(usize),
    HearOfRestart(usize, usize),
    AskReport(usize, usize),
    /// With these partners besides the two.
    PromiseTo(usize, usize, MemberSet),
    DropPromise(usize),
    BreakPromise(usize),
    Vouch(usize),
    /// It gets an attestation, from its own log or a peer's.
    Attest(usize),
    /// It hears from these peers alone, for long enough to leave out the rest.
    TimeOut(usize, MemberSet),
    /// Restores the group, and keeps this member's disk.
    Restore(usize),
    PutBack(usize),
    GiveWay(usize),
    /// It lacks commits, and gives way to a log that may have them.
    Yield(usize),
}

impl Action {
    fn members(self) -> [usize; 2] {
        use Action::*;
        match self {
            Stand(at) | Win(at) | Propose(at) | Commit(at) | Delete(at) => [at; 2],
            Restart(at, _) | RollBack(at, _) | DropPromise(at) => [at; 2],
            RollBackToPromise(at, ..) | Vouch(at) => [at; 2],
            Restore(at) | PutBack(at) | GiveWay(at) | Yield(at) => [at; 2],
            BreakPromise(at) | Attest(at) | TimeOut(at, _) => [at; 2],
            AskVote(at, peer) | Recount(at, peer) | Replicate(at, peer) => [at, peer],
            AddLearner(at, peer) | Promote(at, peer) | Remove(at, peer) => [at, peer],
            HearOfRestart(at, peer) | AskReport(at, peer) | PromiseTo(at, peer, _) => [at, peer],
        }
    }
}

impl Group {
    pub fn new(scope: &ModelBounds) -> Group {
        let [voters, learners, spares] =
            [scope.voters, scope.learners, scope.spares].map(usize::from);
        let founders = Entry { term: 1, voters: MemberSet::of(0..voters), ..Entry::default() };
        let entry = |added| Entry { learners: MemberSet::of(voters..voters + added), ..founders };
        let log: Log = (0..=learners).map(entry).collect();
        let member = |me| {
            let log = if me < voters + learners { log } else { Log::new() };
            Member {
                me,
                term: u8::from(!log.is_empty()),
                has_voted: true,
                commit: log.len(),
                saves_commits: scope.loss_note.is_some(),
                log,
                given: founding(scope),
                part: if me == 0 {
                    RaftRole::Leader { matched: [0; MAX_MEMBERS] }
                } else {
                    RaftRole::Follower
                },
                barriers: [MemberSet::of((0..voters).filter(|_| me == 0 && scope.has_barriers()));
                    MAX_MEMBERS],
                unheard: MemberSet::default(),
                rejoin: InternedRejoinState::WHOLE,
                bond: None,
                held: None,
                ever_saved: Vec::new(),
            }
        };
        Group {
            members: (0..voters + learners + spares).map(member).collect(),
            used: ActionCounts::default(),
            damaged: MemberSet::default(),
            committed: (log, 1),
            has_forked: false,
            has_attested: false,
            led: MemberSet::of([1]),
            has_led_twice: false,
            untouched: 1,
            restore: RestoreStage::NotYet,
        }
    }

    pub fn keeps_what_is_committed(&self, scope: &ModelBounds) -> bool {
        // A leader of an abandoned history may have any term, but can commit nothing.
        if scope.may_abandon_entries() {
            return !self.has_forked;
        }
        let (log, term) = &self.committed;
        let mut later = self
            .members
            .iter()
            .filter(|m| matches!(m.part, RaftRole::Leader { .. }) && m.term >= *term);
        let is_on_a_disk =
            scope.loss_note.is_none() || self.members.iter().any(|it| it.log.starts_with(log));
        !self.has_forked && is_on_a_disk && later.all(|leader| leader.log.starts_with(log))
    }

    pub fn keeps_latest_log(&self, scope: &ModelBounds) -> bool {
        let furthest = self.members.iter().map(|it| new_proposals(&it.log[..it.commit])).max();
        if scope.notes_loss && self.members.iter().any(has_noted_loss)
            || scope.loss_note.is_some() && furthest == scope.loss_note
        {
            let mut actions = Vec::new();
            let latest = self.members.iter().filter(|member| has_missing_commits(member));
            latest.for_each(|member| self.restoring(scope, member, &mut actions));
            return !actions.iter().any(|it| matches!(it, Action::GiveWay(_) | Action::Yield(_)));
        }
        !scope.lacks_commits
            || self.restore != RestoreStage::PutBack
            || self.members.iter().any(has_missing_commits)
    }

    pub fn has_one_leader_a_term(&self, scope: &ModelBounds) -> bool {
        !self.has_led_twice || scope.may_abandon_entries()
    }

    pub fn has_false_conflict(&self, scope: &ModelBounds) -> bool {
        if !scope.compares || self.restore == RestoreStage::PutBack || scope.may_abandon_entries() {
            return false;
        }
        let histories = Vec::from_iter(self.members.iter().map(|it| it.history(scope)));
        histories.iter().any(|one| histories.iter().any(|other| one.conflicts_with(other)))
    }

    /// Whether everything that may happen has, and the last term has committed on whole voters.
    pub fn has_recovered(&self, scope: &ModelBounds) -> bool {
        let (ActionCounts { changes, restarts, losses, deletions, .. }, (log, term)) =
            (self.used, &self.committed);
        [changes, restarts, losses, deletions, *term]
            == [scope.changes, scope.restarts, scope.losses, scope.deletions, scope.terms]
            && (self.restore == RestoreStage::PutBack) == scope.is_restored
            && log[log.len() - 1].voters.iter().all(|at| self.members[at].rejoin.is_recovered())
    }

    pub fn actions(&self, scope: &ModelBounds, actions: &mut Vec<Action>) {
        for member in &self.members {
            let at = member.me;
            self.faults(scope, member, actions);
            self.restoring(scope, member, actions);
            self.pairing(scope, member, actions);
            self.witnessing(scope, member, actions);
            actions.extend(member.unheard.iter().map(|peer| Action::HearOfRestart(at, peer)));
            match member.part {
                RaftRole::Leader { .. } => self.leading(scope, member, actions),
                RaftRole::Candidate { granted, counted } => {
                    self.standing(scope, member, granted, counted, actions)
                }
                RaftRole::Follower if member.rejoin.is_recovered() => {}
                RaftRole::Follower => actions
                    .extend(self.peers(scope, member).map(|peer| Action::AskReport(at, peer.me))),
            }
            let may_stand = member.rejoin.is_recovered() && member.newest().voters.has(at);
            if may_stand
                && member.term < scope.terms
                && !matches!(member.part, RaftRole::Leader { .. })
            {
                actions.push(Action::Stand(at));
            }
        }
        let skipped = self.untouched + 1..scope.voters.into();
        actions.retain(|action| !action.members().iter().any(|at| skipped.contains(at)));
    }

    /// Those with whom `member` has a session.
    fn peers(&self, scope: &ModelBounds, member: &Member) -> impl Iterator<Item = &Member> {
        let compares = scope.compares && scope.has(ProtocolSafeguard::ComparingHistories);
        self.members.iter().filter(move |peer| {
            let have_met = !peer.unheard.has(member.me) && !member.unheard.has(peer.me);
            let conflict =
                || compares && member.history(scope).conflicts_with(&peer.history(scope));
            peer.me != member.me
                && have_met
                && !conflict()
                && !member.breaks_promise_to(scope, peer)
        })
    }

    fn restoring(&self, scope: &ModelBounds, member: &Member, actions: &mut Vec<Action>) {
        let at = member.me;
        match self.restore {
            _ if scope.may_abandon_entries() => {}
            _ if !scope.is_restored => return,
            RestoreStage::NotYet => actions.push(Action::Restore(at)),
            RestoreStage::Kept(kept, ..) => {
                actions.extend((kept == at).then_some(Action::PutBack(at)))
            }
            RestoreStage::PutBack => {}
        }
        let histories = Vec::from_iter(self.members.iter().map(|it| it.history(scope)));
        let is_sound = |peer: usize| match scope.notes_loss {
            true => !has_noted_loss(&self.members[peer]),
            false if scope.loss_note.is_some() => {
                let Member { log, commit, .. } = &self.members[peer];
                Some(new_proposals(&log[..*commit])) != scope.loss_note
            }
            false => !scope.lacks_commits || has_missing_commits(&self.members[peer]),
        };
        let supersedes = |peer: usize| {
            let acknowledged = member.log.iter().zip(&self.committed.0).take_while(|(a, b)| a == b);
            let needed = match scope.has(ProtocolSafeguard::NeededEntries) {
                true => through_last_proposal(&member.log[..acknowledged.count()]).len(),
                false => 0,
            };
            is_sound(peer)
                && histories[peer].conflicts_with(&histories[at])
                && histories[peer].shares_entry(&histories[at], needed as u64)
        };
        if scope.lacks_commits && !is_sound(at) && (0..histories.len()).any(supersedes) {
            actions.push(Action::Yield(at));
        }
        // What `peer` says of itself at this commit index.
        let is_superseded = |peer: usize, commit: usize| {
            let committed = &self.members[peer].log[..commit];
            let needed = irreplaceable_part(scope, committed).len() as u64;
            Some(new_proposals(committed)) == scope.loss_note
                && (0..histories.len()).filter(|&it| is_sound(it)).any(|sound| {
                    histories[sound].conflicts_with(&histories[peer])
                        && histories[sound].shares_entry(&histories[peer], needed)
                })
        };
        // A peer's last greeting may be from any earlier commit index.
        let follows = |peer: usize| {
            (1..=self.members[peer].commit).filter(|&it| is_superseded(peer, it)).any(|commit| {
                let shown = History { commit: commit as u64, ..histories[peer].clone() };
                match scope.has(ProtocolSafeguard::SupersededPeerAhead) {
                    true => shown.covers_commits_of(&histories[at]),
                    false => !shown.conflicts_with(&histories[at]),
                }
            })
        };
        let is_sound_rival =
            |&peer: &usize| is_sound(peer) && histories[peer].conflicts_with(&histories[at]);
        if scope.loss_note.is_some()
            && (0..histories.len()).any(|peer| is_sound_rival(&peer))
            && (is_superseded(at, member.commit)
                || is_sound(at) && (0..histories.len()).filter(|&peer| peer != at).any(follows))
        {
            actions.push(Action::Yield(at));
        }
        let covers = |sound: usize, peer: usize| match scope.has(ProtocolSafeguard::CoveredCommits)
        {
            true => histories[sound].covers_commits_of(&histories[peer]),
            false => self.members[sound].log.starts_with(&self.members[peer].log),
        };
        let outvotes = |deciding: MemberSet| {
            let counts = |&peer: &usize| {
                is_sound(peer)
                    || deciding.iter().filter(is_sound_rival).any(|sound| covers(sound, peer))
                    || !scope.has(ProtocolSafeguard::SoundHistoriesDecide)
            };
            let peers = Vec::from_iter(deciding.iter().filter(counts).map(|peer| &histories[peer]));
            rejoin_rule::is_outvoted(&histories[at], &peers, deciding.len())
        };
        if scope.has(ProtocolSafeguard::ComparingHistories)
            && self.deciding_members(scope).into_iter().any(outvotes)
        {
            actions.push(Action::GiveWay(at));
        }
    }

    /// The sets of members that a caller may name to decide between histories. It may have heard of
    /// any committed membership, even one that is out of date or has been abandoned. In place of one
    /// that has a single voter, it names any target that has others too.
    fn deciding_members(&self, scope: &ModelBounds) -> Vec<MemberSet> {
        let targets = MemberSet::of(0..self.members.len()).subsets();
        if !scope.has(ProtocolSafeguard::VotersDecide) {
            return targets.filter(|target| target.len() == usize::from(scope.voters)).collect();
        }
        let committed = self.members.iter().flat_map(|member| &member.log[..member.commit]);
        let mut sets = Vec::from_iter(committed.map(|entry| entry.voters));
        sets.dedup();
        if scope.has(ProtocolSafeguard::SeveralDecide) && sets.iter().any(|set| set.len() == 1) {
            sets.extend(targets);
            sets.retain(|set| set.len() > 1);
        }
        sets
    }

    fn witnessing(&self, scope: &ModelBounds, member: &Member, actions: &mut Vec<Action>) {
        let at = member.me;
        if scope.timeouts == 0 {
            return;
        }
        actions.extend(member.bond.map(|_| Action::BreakPromise(at)));
        if member.rejoin.is_recovered() {
            return;
        }
        let relied_on = self.relied_on(scope);
        // It gives way to a partner of another history, if that one attests.
        let condemns = |partner: &Member| {
            partner.held.is_some_and(|held| held.from == at)
                && partner.history(scope).conflicts_with(&member.history(scope))
                && partner.log.starts_with(relied_on)
        };
        if member.rejoin.min_term().is_none() && self.members.iter().any(condemns) {
            actions.push(Action::GiveWay(at));
        }
        if self.peers(scope, member).chain([member]).any(|it| it.log.starts_with(relied_on)) {
            actions.push(Action::Attest(at));
        }
        if self.used.timeouts < scope.timeouts {
            let peers = MemberSet::of(self.peers(scope, member).map(|peer| peer.me));
            actions.extend(peers.subsets().map(|answering| Action::TimeOut(at, answering)));
        }
    }

    /// The committed log up to its last proposal. The witness knows nothing of Raft's own entries.
    fn relied_on(&self, scope: &ModelBounds) -> &[Entry] {
        let log = &self.committed.0;
        if scope.has(ProtocolSafeguard::Attestation) { through_last_proposal(log) } else { &[] }
    }

    /// Those of them from whom it may ask a vote, or to whom it may send its log if it leads.
    fn raft_peers(&self, scope: &ModelBounds, member: &Member) -> impl Iterator<Item = &Member> {
        self.peers(scope, member).filter(|peer| {
            peer.talks_to(scope, member.me, false) && member.talks_to(scope, peer.me, true)
        })
    }

    /// Giving a pairing promise is one step, and so is being released from it. In between the real messages,
    /// the member is bound while its partner holds nothing, which only rules histories out.
    fn pairing(&self, scope: &ModelBounds, member: &Member, actions: &mut Vec<Action>) {
        actions.extend(member.held.map(|_| Action::DropPromise(member.me)));
        let is_stopped = |holder: usize| {
            let holder = &self.members[holder];
            holder.rejoin.min_term().is_none() && holder.held.is_some_and(|it| it.from == member.me)
        };
        if scope.may_vouch
            && self.damaged == MemberSet::EMPTY
            && member.bond.is_some_and(|bond| bond.holders.iter().all(is_stopped))
        {
            actions.push(Action::Vouch(member.me));
        }
        if self.used.promises == scope.promises || !member.may_pair() {
            return;
        }
        let voters = member.newest().voters;
        let agrees = |peer: &&Member| {
            peer.may_pair() && peer.held.is_none() && peer.membership() == member.membership()
        };
        for peer in self.peers(scope, member).filter(agrees) {
            for others in voters.without(member.me).without(peer.me).subsets() {
                let partners = others.with(member.me).with(peer.me);
                if partners.len() == voters.len() / 2 + 1
                    && partners != voters
                    && member.bond.is_none_or(|bond| bond.partners == partners)
                {
                    actions.push(Action::PromiseTo(member.me, peer.me, others));
                }
            }
        }
    }

    fn standing(
        &self,
        scope: &ModelBounds,
        member: &Member,
        granted: MemberSet,
        counted: MemberSet,
        actions: &mut Vec<Action>,
    ) {
        let at = member.me;
        let voters = member.newest().voters;
        if counted.is_majority_of(voters) {
            return actions.push(Action::Win(at));
        }
        for peer in self.raft_peers(scope, member).filter(|peer| voters.has(peer.me)) {
            if !granted.has(peer.me) && peer.may_vote(scope, member) {
                actions.push(Action::AskVote(at, peer.me));
            }
            let answers = peer.term == member.term && peer.rejoin.min_term().is_some();
            if granted.has(peer.me) && granted.is_majority_of(voters) && answers {
                actions.push(Action::Recount(at, peer.me));
            }
        }
    }

    fn leading(&self, scope: &ModelBounds, leader: &Member, actions: &mut Vec<Action>) {
        let at = leader.me;
        let newest = leader.newest();
        actions.push(Action::Commit(at));
        let follows = |peer: &&Member| {
            newest.includes(peer.me) && peer.rejoin.min_term().is_some() && peer.term <= leader.term
        };
        actions.extend(
            self.raft_peers(scope, leader)
                .filter(follows)
                .map(|peer| Action::Replicate(at, peer.me)),
        );
        let has_own =
            leader.log[..leader.commit].last().is_some_and(|entry| entry.term == leader.term);
        // Only the comparison of histories relies on this.
        let must_wait = scope.compares && scope.has(ProtocolSafeguard::FirstEntryCommitted);
        if self.used.proposals < scope.proposals && (has_own || !must_wait) {
            actions.push(Action::Propose(at));
        }
        let is_settled = changes(&leader.log).all(|index| index <= leader.commit);
        if self.used.changes < scope.changes
            && is_settled
            && (has_own || !scope.has(ProtocolSafeguard::OwnEntryFirst))
        {
            for peer in (0..self.members.len()).filter(|&peer| peer != at) {
                let is_past_barrier = !scope.has_barriers()
                    || leader.barriers[peer].with(at).is_majority_of(newest.voters);
                if !newest.includes(peer) {
                    actions.push(Action::AddLearner(at, peer));
                } else if newest.learners.has(peer) {
                    actions.extend(is_past_barrier.then_some(Action::Promote(at, peer)));
                    actions.push(Action::Remove(at, peer));
                } else if is_past_barrier && newest.voters.len() > fewest_voters(scope) {
                    actions.push(Action::Remove(at, peer));
                }
            }
        }
    }

    fn faults(&self, scope: &ModelBounds, member: &Member, actions: &mut Vec<Action>) {
        let at = member.me;
        let length = member.log.len();
        if self.used.restarts < scope.restarts {
            let inherited = member.log.iter().filter(|entry| entry.term < member.term).count();
            let is_leader = matches!(member.part, RaftRole::Leader { .. });
            let synced = if is_leader { inherited.max(member.commit) } else { length };
            actions.extend((synced..=length).map(|kept| Action::Restart(at, kept)));
        }
        if self.used.losses < scope.losses
            && 2 * self.damaged.with(at).len() < usize::from(scope.voters).max(3)
        {
            actions.extend((0..=length).map(|kept| Action::RollBack(at, kept)));
            for which in 0..member.ever_saved.len() {
                actions.extend((1..=length).map(|kept| Action::RollBackToPromise(at, kept, which)));
            }
        }
        let log = &self.committed.0;
        let is_wanted = |m: &Member| {
            m.log.starts_with(log) && m.log[log.len() - 1..].iter().any(|e| e.includes(at))
        };
        if self.used.deletions < scope.deletions
            && length > 0
            && !log[log.len() - 1].includes(at)
            && !self.members.iter().any(is_wanted)
        {
            actions.push(Action::Delete(at));
        }
    }

    pub fn take(&mut self, scope: &ModelBounds, action: Action) {
        match action {
            Action::Stand(at) => {
                let member = &mut self.members[at];
                let me = MemberSet::of([at]);
                member.reach_term(member.term + 1);
                (member.has_voted, member.part) =
                    (true, RaftRole::Candidate { granted: me, counted: me });
            }
            Action::AskVote(at, peer) => self.ask_vote(scope, at, peer),
            Action::Recount(at, peer) => {
                if let RaftRole::Candidate { counted, .. } = &mut self.members[at].part {
                    *counted = counted.with(peer);
                }
            }
            Action::Win(at) => {
                let leader = &mut self.members[at];
                leader.part = RaftRole::Leader { matched: [0; MAX_MEMBERS] };
                let nonce = match scope.may_abandon_entries() {
                    true => 1 + at as u8 + MAX_MEMBERS as u8 * u8::from(self.has_attested),
                    false => u8::from(self.restore != RestoreStage::NotYet),
                };
                leader.append(Entry { nonce, ..leader.newest() });
                self.has_led_twice |= self.led.has(leader.term.into());
                self.led = self.led.with(leader.term.into());
            }
            Action::Propose(at) => {
                let newest = self.members[at].newest();
                self.members[at].append(newest);
                self.used.proposals += 1;
            }
            Action::AddLearner(at, peer) => {
                self.change(at, peer, MemberSet::without, MemberSet::with)
            }
            Action::Promote(at, peer) => {
                self.change(at, peer, MemberSet::with, MemberSet::without);
                if scope.has(ProtocolSafeguard::PromotionFirst) {
                    self.members[at].forget(peer);
                }
            }
            Action::Remove(at, peer) => {
                self.change(at, peer, MemberSet::without, MemberSet::without)
            }
            Action::Replicate(at, peer) => {
                self.acknowledge_barriers(scope, at, peer);
                self.replicate(scope, at, peer);
            }
            Action::Commit(at) => self.commit(scope, at),
            Action::Restart(at, kept) => {
                self.used.restarts += 1;
                self.restart(scope, at, kept);
            }
            Action::RollBack(at, kept) => self.roll_back(scope, at, kept),
            Action::RollBackToPromise(at, kept, which) => {
                self.roll_back(scope, at, kept);
                // The promise that it held until now has another id, so that one's giver is released.
                self.settle(scope);
                self.members[at].held = Some(self.members[at].ever_saved[which]);
            }
            Action::Delete(at) => {
                let log = self.committed.0;
                let why =
                    changes(&log).next_back().filter(|_| scope.has(ProtocolSafeguard::KnowingWhy));
                self.used.deletions += 1;
                self.lose(
                    scope,
                    at,
                    0,
                    why.map_or(founding(scope), |index| (log[index - 1], index)),
                );
            }
            Action::HearOfRestart(at, peer) => {
                if scope.has(ProtocolSafeguard::Forgetting) {
                    self.members[at].forget(peer);
                }
                self.meet(at, peer);
            }
            Action::AskReport(at, peer) => {
                let reporter = self.members[peer].clone();
                self.members[at].ask(scope, &reporter);
            }
            Action::PromiseTo(at, peer, others) => {
                self.used.promises += 1;
                let member = &mut self.members[at];
                let partners = others.with(at).with(peer);
                member.bind(partners, peer);
                let (term, last) = match scope.has(ProtocolSafeguard::PromisedBounds) {
                    true => (member.term, member.last()),
                    false => (0, LogId::default()),
                };
                let voters = member.newest().voters;
                let shown = (scope.is_restored && scope.has(ProtocolSafeguard::PromisedHistory))
                    .then_some((member.term, member.log, member.commit));
                let source = PromiseSource::Giver;
                let held =
                    HeldPartnerPromise { from: at, partners, term, last, voters, shown, source };
                let holder = &mut self.members[peer];
                holder.held = Some(held);
                if scope.saves_promises {
                    let source = PromiseSource::Disk;
                    holder.ever_saved.push(HeldPartnerPromise { source, ..held });
                }
                if others != MemberSet::EMPTY {
                    self.untouched = scope.voters.into();
                }
            }
            Action::DropPromise(at) => self.members[at].held = None,
            Action::BreakPromise(at) | Action::Vouch(at) => self.members[at].bond = None,
            Action::Attest(at) => {
                let log = self.relied_on(scope);
                let term = log.last().map_or(0, |entry| entry.term.into());
                let needed = LogId { term, index: log.len() as u64 };
                let members = match scope.has(ProtocolSafeguard::WitnessedMembers) {
                    true => MemberSet::of(0..self.members.len()),
                    false => founding(scope).0.voters,
                };
                self.has_attested = self.used.losses > 0;
                self.members[at].take_attestation(scope, needed, members);
            }
            Action::TimeOut(at, answering) => {
                self.used.timeouts += 1;
                self.untouched = scope.voters.into();
                self.members[at].time_out(scope, answering);
            }
            Action::Restore(at) => {
                let Member { term, log, .. } = self.members[at];
                let restore = RestoreStage::Kept(at, term, log);
                *self = Group { restore, untouched: scope.voters.into(), ..Group::new(scope) };
                (0..self.members.len()).for_each(|at| self.restart(scope, at, 1));
            }
            Action::PutBack(at) => {
                let RestoreStage::Kept(_, term, log) = self.restore else { return };
                let member = &mut self.members[at];
                (member.term, member.log, member.commit) = (term, log, 1);
                self.restore = RestoreStage::PutBack;
                self.restart(scope, at, log.len());
            }
            Action::GiveWay(at) => self.lose(scope, at, 0, founding(scope)),
            Action::Yield(at) => {
                // With the disk that was put back, two of three have now given up the new history,
                // so its terms may be used again.
                self.led = MemberSet::of([1]);
                self.lose(scope, at, 0, founding(scope));
            }
        }
        if self.untouched < scope.voters.into() && action.members().contains(&self.untouched) {
            self.untouched += 1;
        }
        self.settle(scope);
        if scope.loss_note.is_some() {
            self.acknowledge_saved_commits(scope);
        }
    }

    /// Acknowledges what a majority has saved as committed, if it cannot be replaced.
    fn acknowledge_saved_commits(&mut self, scope: &ModelBounds) {
        for member in &self.members {
            let log = irreplaceable_part(scope, &member.log[..member.commit]);
            let savers = self.members.iter().filter(|it| it.log[..it.commit].starts_with(log));
            if 2 * savers.count() > self.members.len() {
                let known = &self.committed.0;
                self.has_forked |= !log.starts_with(known) && !known.starts_with(log);
                if log.len() > known.len() {
                    self.committed = (log.iter().copied().collect(), member.term);
                }
            }
        }
    }

    /// A member that relies on nothing from a restarted peer hears of it at once. That leaves out no
    /// history, since the peer need not ask it anything, and spares all the orders of hearing.
    fn settle(&mut self, scope: &ModelBounds) {
        for at in 0..self.members.len() {
            for peer in self.members[at].unheard.iter() {
                if !self.members[at].relies_on(peer) {
                    self.meet(at, peer);
                }
            }
        }
        for member in &mut self.members {
            let voters = member.newest().voters;
            let stands = |held: &HeldPartnerPromise| {
                voters.is_subset_of(held.voters) && held.partners.is_subset_of(voters)
                    || !scope.has(ProtocolSafeguard::EndingPromise)
            };
            member.held = member.held.filter(stands).map(|it| HeldPartnerPromise { voters, ..it });
            if member.rejoin.is_recovered()
                && scope.has(ProtocolSafeguard::SpendingSavedPromise)
                && let Some(held) = &mut member.held
                && held.source == PromiseSource::Disk
            {
                held.source = PromiseSource::SpentDisk;
            }
        }
        for at in 0..self.members.len() {
            let holds = |holder: usize| self.members[holder].held.is_some_and(|it| it.from == at);
            self.members[at].bond = self.members[at].bond.filter(|it| it.holders.iter().all(holds));
        }
        if self.damaged.iter().all(|at| self.members[at].rejoin.is_recovered()) {
            self.damaged = MemberSet::default();
        }
    }

    fn meet(&mut self, at: usize, restarted: usize) {
        self.members[at].unheard = self.members[at].unheard.without(restarted);
        self.members[restarted].hear_from(at);
    }

    fn ask_vote(&mut self, scope: &ModelBounds, at: usize, peer: usize) {
        let Ok([candidate, voter]) = self.members.get_disjoint_mut([at, peer]) else { return };
        voter.reach_term(candidate.term);
        let recounts =
            candidate.newest().voters.len() > 3 && scope.has(ProtocolSafeguard::Recounting);
        if !voter.has_voted
            && candidate.last() >= voter.last()
            && let RaftRole::Candidate { granted, counted } = &mut candidate.part
        {
            (voter.has_voted, *granted) = (true, granted.with(peer));
            *counted = if recounts { *counted } else { *granted };
        }
    }

    fn change(&mut self, at: usize, peer: usize, voters: MembershipEdit, learners: MembershipEdit) {
        let leader = &mut self.members[at];
        let now = leader.newest();
        leader.append(Entry {
            voters: voters(now.voters, peer),
            learners: learners(now.learners, peer),
            ..now
        });
        if !leader.newest().includes(peer) {
            leader.forget(peer);
        }
        leader.barriers = Default::default();
        self.used.changes += 1;
    }

    fn acknowledge_barriers(&mut self, scope: &ModelBounds, at: usize, peer: usize) {
        let Member { log, commit, .. } = self.members[at];
        let (now, index) = self.members[at].membership();
        let is_due = scope.has_barriers() && self.used.changes < scope.changes && index <= commit;
        if !is_due || !now.voters.has(peer) {
            return;
        }
        for changed in 0..self.members.len() {
            if now.voters.has(changed) || self.members[changed].log.starts_with(&log[..index]) {
                let barrier = &mut self.members[at].barriers[changed];
                *barrier = barrier.with(peer);
            }
        }
    }

    fn replicate(&mut self, scope: &ModelBounds, at: usize, peer: usize) {
        let Ok([leader, follower]) = self.members.get_disjoint_mut([at, peer]) else { return };
        follower.reach_term(leader.term);
        follower.log = leader.log;
        follower.commit = follower.commit.max(leader.commit);
        follower.follow();
        follower.obey(scope);
        if let RaftRole::Leader { matched } = &mut leader.part
            && leader.log.len() > leader.commit
        {
            matched[peer] = leader.log.len() as u8;
        }
    }

    fn commit(&mut self, scope: &ModelBounds, at: usize) {
        let leader = &mut self.members[at];
        let voters = leader.newest().voters;
        let RaftRole::Leader { matched } = &mut leader.part else { return };
        let holders = |index| {
            MemberSet::of(
                voters.iter().filter(|&peer| peer == at || usize::from(matched[peer]) >= index),
            )
        };
        let commits = |&index: &usize| {
            leader.log[index - 1].term == leader.term && holders(index).is_majority_of(voters)
        };
        let Some(index) = (leader.commit + 1..=leader.log.len()).rfind(commits) else { return };
        let is_forgotten = |peer: usize| usize::from(matched[peer]) > leader.commit;
        let is_late = self.has_attested && leader.unheard.iter().any(is_forgotten);
        // Acknowledgements of what is committed can do no more.
        matched.iter_mut().filter(|held| usize::from(**held) <= index).for_each(|held| *held = 0);
        leader.commit = index;
        if leader.saves_commits {
            return;
        }
        let leader = &self.members[at];
        let log = &leader.log[..index];
        // A disk that extends the backup may still win while no proposal has been committed since.
        if scope.is_restored && log[index - 2].term != leader.term {
            return;
        }
        // What commits on a forgotten acknowledgement after the witness has spoken may be lost. The
        // database then finds that the shard lacks it, and sends it again.
        if is_late {
            return;
        }
        // A store acknowledges only what a majority has saved as committed, which one that has given
        // way cannot do.
        let savers =
            MemberSet::of(voters.iter().filter(|&peer| self.members[peer].log.starts_with(log)));
        if scope.lacks_commits && !savers.is_majority_of(voters) {
            return;
        }
        let known = &self.committed.0;
        self.has_forked |= !log.starts_with(known) && !known.starts_with(log);
        let log = if scope.may_abandon_entries() { through_last_proposal(log) } else { log };
        if log.len() > known.len() || scope.may_abandon_entries() && log.len() == known.len() {
            self.committed = (log.iter().copied().collect(), leader.term);
        }
    }

    fn roll_back(&mut self, scope: &ModelBounds, at: usize, kept: usize) {
        (self.used.losses, self.damaged) = (self.used.losses + 1, self.damaged.with(at));
        self.has_attested = false;
        self.lose(scope, at, kept, founding(scope));
    }

    /// Leaves a member with the first entries of its log, and nothing that it learnt after them.
    fn lose(&mut self, scope: &ModelBounds, at: usize, kept: usize, given: (Entry, usize)) {
        let member = &mut self.members[at];
        member.term = member.log[..kept].last().map_or(0, |entry| entry.term);
        (member.has_voted, member.commit, member.given) = (false, kept.min(1), given);
        member.held = None;
        self.restart(scope, at, kept);
    }

    fn restart(&mut self, scope: &ModelBounds, at: usize, kept: usize) {
        let member = &mut self.members[at];
        member.log.truncate(kept);
        member.boot(scope);
        member.obey(scope);
        for peer in (0..self.members.len()).filter(|&peer| peer != at) {
            self.members[peer].unheard = self.members[peer].unheard.with(at);
            self.members[peer]
                .held
                .take_if(|it| (it.from, it.source) == (at, PromiseSource::SpentDisk));
            if !scope.has(ProtocolSafeguard::SecondRound) {
                self.members[at].hear_from(peer);
            }
        }
    }
}

fn has_missing_commits(member: &Member) -> bool {
    member.log.iter().any(is_missing_commit)
}

/// Whether it is of a term from after the first state and before the restore.
fn is_missing_commit(entry: &Entry) -> bool {
    entry.term > 1 && entry.nonce == 0
}

/// Whether it has committed a proposal from after the restore.
fn has_noted_loss(member: &Member) -> bool {
    through_last_proposal(&member.log[..member.commit]).last().is_some_and(|entry| entry.nonce > 0)
}

/// How many proposals the new history has made in `log`.
fn new_proposals(log: &[Entry]) -> usize {
    let is_new = !log.iter().any(is_missing_commit);
    log.windows(2).filter(|pair| is_new && pair[0] == pair[1] && pair[0].nonce > 0).count()
}

/// The log up to its last proposal that is not the note of a loss.
fn irreplaceable_part<'a>(scope: &ModelBounds, log: &'a [Entry]) -> &'a [Entry] {
    let log = through_last_proposal(log);
    match Some(new_proposals(log)) == scope.loss_note {
        true => through_last_proposal(&log[..log.len() - 1]),
        false => log,
    }
}

/// A proposal's entry repeats the term and the membership of the entry before it.
fn through_last_proposal(log: &[Entry]) -> &[Entry] {
    &log[..log.windows(2).rposition(|pair| pair[0] == pair[1]).map_or(0, |at| at + 2)]
}

type MembershipEdit = fn(MemberSet, usize) -> MemberSet;

fn founding(scope: &ModelBounds) -> (Entry, usize) {
    (Entry { voters: MemberSet::of(0..scope.voters.into()), ..Entry::default() }, 0)
}

/// A group that may lose disks keeps enough voters for every majority to have one that loses nothing.
fn fewest_voters(scope: &ModelBounds) -> usize {
    match scope.losses {
        0 => 1,
        1 => 2,
        _ => scope.voters.into(),
    }
}
