//! The map's Raft group: its log, its rounds, and the moves of its voters.

use super::record::{Address, Record};
use super::{Cluster, Safeguard, Scope};

pub const NODES: usize = 5;
/// The placeholder, which an empty disk has.
pub const NO_ENTRY: EntryId = 0;
pub const FIRST_ENTRY: EntryId = 1;

/// A place in [`Cluster::entries`]. It also stands for the log that ends there. A later round has a
/// higher one, and outranks an earlier round in an election.
pub type EntryId = u8;
/// Nodes, one bit each.
pub type NodeSet = u8;

pub fn members(set: u8) -> impl Iterator<Item = usize> + Clone {
    (0..NODES).filter(move |at| set >> at & 1 == 1)
}

pub fn subsets(set: NodeSet) -> impl Iterator<Item = NodeSet> {
    (1..=set).filter(move |subset| subset & !set == 0)
}

pub fn is_majority(nodes: NodeSet, voters: NodeSet) -> bool {
    2 * (nodes & voters).count_ones() > voters.count_ones()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    /// This entry and those before it, one bit each.
    pub past: u32,
    /// The last entry that made a version of the map. Floors and Raft's own changes make none.
    pub version: EntryId,
    /// A place in [`Scope::stages`].
    pub stage: u8,
    pub record: Record,
}

/// How far the moves of the map's voters have got.
#[derive(Clone, Copy, Debug)]
pub struct Stage {
    /// Raft's voters.
    pub voters: NodeSet,
    /// Those and its learner.
    pub members: NodeSet,
    /// The nodes that the map lists, with one that is moving.
    pub listed: NodeSet,
    pub is_moving: bool,
    /// The stage in which the map's voters last changed, or began to.
    pub voters_since: u8,
}

impl Stage {
    /// The stages by which a group takes each of `memberships` in turn. The map lists a move. Raft
    /// adds a learner, makes it a voter, and removes a voter. The map records Raft's members, and
    /// then ends the move.
    pub fn plan(memberships: &[NodeSet]) -> Vec<Stage> {
        let at_rest = |voters, voters_since| Stage {
            voters,
            members: voters,
            listed: voters,
            is_moving: false,
            voters_since,
        };
        let mut stages = vec![at_rest(memberships[0], 0)];
        for pair in memberships.windows(2) {
            let (from, to) = (pair[0], pair[1]);
            let listed = from | to;
            // A dead voter leaves as soon as it can. An only voter is alive, so the map first records
            // that its successor votes.
            let legs = match from.count_ones() == 1 && to != listed {
                true => vec![(from, listed), (listed, to)],
                false => vec![(from, to)],
            };
            for (from, to) in legs {
                let moving = |(voters, members), since: usize| Stage {
                    voters,
                    members,
                    listed,
                    is_moving: true,
                    voters_since: since as u8,
                };
                // The second leg begins with the stage that ended the first.
                stages.pop_if(|last| last.is_moving);
                let since = stages.len();
                let mut steps = vec![(from, from), (from, listed), (listed, listed), (to, to)];
                steps.dedup();
                stages.extend(steps.into_iter().map(|step| moving(step, since)));
                stages.push(moving((to, to), stages.len()));
            }
            stages.push(at_rest(to, stages.len() as u8));
        }
        stages
    }

    /// Whether this is part of a move to or from an only voter.
    pub fn moves_only_voter(&self) -> bool {
        self.is_moving && self.listed.count_ones() == 2
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Voter {
    pub log: EntryId,
    /// The last map that it was made to save.
    pub saved: EntryId,
    pub is_recovering: bool,
    /// It has restarted since a leader last began a term of the map with it, or asked the witnesses.
    pub forces_new_term: bool,
    /// It votes for no log below this, and has not rejoined until its own reaches it.
    pub min_log: EntryId,
    /// The maps of deposed epochs whose stamps it has shown to a search, one bit each.
    pub shown: u32,
}

/// An election, and the commit of one entry.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Round {
    pub quorum: NodeSet,
    /// The winner's log.
    pub log: EntryId,
    /// Otherwise the entry reaches only the leader's disk, and its caller hears nothing.
    pub commits: bool,
}

impl Cluster {
    pub fn entry(&self, id: EntryId) -> &Entry {
        &self.entries[usize::from(id)]
    }

    pub fn descends(&self, later: EntryId, earlier: EntryId) -> bool {
        earlier == NO_ENTRY || self.entry(later).past >> earlier & 1 == 1
    }

    pub fn is_committed(&self, id: EntryId) -> bool {
        self.committed >> id & 1 == 1
    }

    /// The entries of a log, in order.
    pub fn entries_of(&self, log: EntryId) -> impl Iterator<Item = EntryId> {
        (FIRST_ENTRY..=log).filter(move |&id| self.descends(log, id))
    }

    /// The last committed entry of a log.
    pub fn applied(&self, log: EntryId) -> EntryId {
        (self.entry(log).past & self.committed).checked_ilog2().unwrap_or(0) as EntryId
    }

    /// Every map that some process may have a copy of, even if the voters have since forgotten it.
    pub fn published_maps(&self) -> impl Iterator<Item = EntryId> {
        let ids = FIRST_ENTRY..self.entries.len() as EntryId;
        ids.filter(|&id| self.is_committed(id) && self.entry(id).version == id)
    }

    pub fn stage(&self, scope: &Scope, id: EntryId) -> Stage {
        scope.stages[usize::from(self.entry(id).stage)]
    }

    pub fn best_log(&self, nodes: NodeSet) -> EntryId {
        members(nodes).map(|at| self.voters[at].log).max().unwrap_or(NO_ENTRY)
    }

    /// The round in which exactly these nodes take part, if they can elect a leader.
    pub fn round(&self, scope: &Scope, quorum: NodeSet) -> Option<Round> {
        let log = self.best_log(quorum);
        let voters = self.stage(scope, log).voters;
        let votes = |at: usize| !self.voters[at].is_recovering && self.voters[at].min_log <= log;
        let is_elected = log != NO_ENTRY
            && quorum & !voters == 0
            && is_majority(quorum, voters)
            && members(quorum).all(votes);
        is_elected.then_some(Round { quorum, log, commits: true })
    }

    pub fn rounds(&self, scope: &Scope) -> impl Iterator<Item = Round> {
        subsets(scope.nodes).filter_map(|quorum| self.round(scope, quorum))
    }

    /// Logs `entry` after the winner's log, and returns its id if it is committed.
    pub fn append(&mut self, round: Round, mut entry: Entry, is_version: bool) -> Option<EntryId> {
        let id = self.entries.len() as EntryId;
        entry.past |= 1 << id;
        if is_version {
            entry.version = id;
        }
        self.entries.push(entry);
        let leader = members(round.quorum).find(|&at| self.voters[at].log == round.log);
        for at in members(round.quorum).filter(|&at| round.commits || Some(at) == leader) {
            (self.voters[at].log, self.voters[at].min_log) = (id, NO_ENTRY);
            self.voters[at].forces_new_term &= !is_version;
        }
        if round.commits {
            self.committed |= entry.past;
        }
        round.commits.then_some(id)
    }

    /// Logs a new version of the map.
    pub fn edit(&mut self, round: Round, change: impl FnOnce(&mut Record)) -> Option<EntryId> {
        let mut entry = *self.entry(round.log);
        change(&mut entry.record);
        self.append(round, entry, true)
    }

    /// Takes the move of the voters one stage on, after any wait for the server at `holder`.
    pub fn advance_move(&mut self, scope: &Scope, mut round: Round, holder: Address) -> Option<()> {
        let last = *self.entry(round.log);
        let before = self.stage(scope, round.log);
        let after = *scope.stages.get(usize::from(last.stage) + 1)?;
        let is_raft_change = (before.voters, before.members) != (after.voters, after.members);
        (is_raft_change || self.may_lead_map(scope, round)).then_some(())?;
        let wait =
            if is_raft_change { Safeguard::HolderSavesMove } else { Safeguard::HolderSavesMembers };
        if before.is_moving && before.voters_since == last.stage && scope.has(wait) {
            self.save_stage(round.log, holder)?;
        }
        // This stands for the barrier, which Raft commits before it changes its voters.
        members(round.quorum).for_each(|at| self.voters[at].log = round.log);
        // A learner has caught up before it becomes a voter.
        for learner in members(after.voters & !before.voters) {
            (!self.voters[learner].is_recovering).then_some(())?;
            self.voters[learner] =
                Voter { log: round.log, saved: last.version, ..self.voters[learner] };
            round.quorum |= 1 << learner;
        }
        // Nobody is sent the entry that removes it, and a leader does not remove itself.
        round.quorum &= after.voters;
        let has_leader = self.best_log(round.quorum) == round.log;
        (has_leader && is_majority(round.quorum, after.voters)).then_some(())?;
        self.append(round, Entry { stage: last.stage + 1, ..last }, !is_raft_change);
        Some(())
    }

    /// A server that has held the epoch during the last stage of `log` saves that stage's first map.
    fn save_stage(&mut self, log: EntryId, holder: Address) -> Option<()> {
        let in_stage = |&id: &EntryId| self.entry(id).stage == self.entry(log).stage;
        let holds = |id| Address::from(self.entry(id).record.holder) == holder;
        self.entries_of(log).filter(in_stage).any(holds).then_some(())?;
        let map = self.entries_of(log).find(in_stage)?;
        if !self.descends(self.testimony(holder), map) {
            self.servers[self.answering(holder)].map = map;
        }
        Some(())
    }
}
