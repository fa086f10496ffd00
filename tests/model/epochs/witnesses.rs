//! How a voter that has restarted comes to vote again (`node/map/{mod,witnesses,refounding}.rs`).
//!
//! The reports, the hearing and the conclusion are one step. A voter that concludes later knows no
//! less, and until then is the same as one that is silent.

use super::record::Address;
use super::voters::{
    EntryId, FIRST_ENTRY, NO_ENTRY, NodeSet, Round, Stage, Voter, is_majority, members,
};
use super::{Cluster, Safeguard, Scope};

impl Cluster {
    /// Restarts a voter with the disk that it had when its log ended at `log`.
    pub fn restart(&mut self, scope: &Scope, at: usize, log: EntryId) {
        let old = self.voters[at];
        let is_kept = log == old.log || self.descends(log, old.saved);
        let saved = if is_kept { old.saved } else { FIRST_ENTRY };
        let is_recovering = scope.has(Safeguard::Rejoin);
        let forces_new_term = scope.stages.iter().any(Stage::moves_only_voter);
        self.voters[at] =
            Voter { log, saved, is_recovering, forces_new_term, min_log: NO_ENTRY, ..old };
    }

    /// Whether the winner of `round` may confirm the map and change it. Raft's own changes go on anyway.
    pub fn may_lead_map(&self, scope: &Scope, round: Round) -> bool {
        !(scope.has(Safeguard::NewLeaderAsks)
            && self.stage(scope, round.log).moves_only_voter()
            && members(round.quorum).any(|at| self.voters[at].forces_new_term))
    }

    /// The winner of `round` finds that no witness has a map which its log lacks.
    pub fn clear_leader(&mut self, scope: &Scope, round: Round) -> Option<()> {
        let shown = self.question(scope, round.log, vec![round.log]);
        shown.iter().all(|&map| self.descends(round.log, map)).then_some(())?;
        members(round.quorum).for_each(|at| self.voters[at].forces_new_term = false);
        Some(())
    }

    /// Ends a voter's recovery, with the reports of `heard`. The other nodes are silent. Whoever
    /// attests may first have taken the map `hint`.
    pub fn rejoin(
        &mut self,
        scope: &Scope,
        at: usize,
        heard: NodeSet,
        attester: Option<(usize, EntryId)>,
    ) -> Option<()> {
        let me = 1 << at;
        let mut copy = self.copy(at);
        if self.stage(scope, copy).voters == me && scope.has(Safeguard::OnlyVoterAsks) {
            copy = self.latest_copy(scope, me, copy)?;
            self.voters[at].saved = copy;
        }
        let mut min_log = self.best_log(heard);
        // A membership may be pending on the settled one.
        let latest = self.stage(scope, min_log.max(copy));
        let settled = self.stage(scope, self.applied(min_log).max(copy));
        let mut memberships = [latest.voters, settled.voters];
        let mut involved = latest.members | settled.members;
        if latest.voters == me && !self.descends(self.voters[at].log, copy) {
            let Stage { listed, is_moving, .. } = self.stage(scope, copy);
            if !is_moving && scope.has(Safeguard::OnlyVoterDropsLog) {
                self.voters[at].log = copy;
                min_log = self.edit(Round { quorum: me, log: copy, commits: true }, |_| ())?;
            } else if is_moving && scope.has(Safeguard::OnlyVoterDropsLogInMove) {
                // The new group needs every listed node. `refounding` models what follows.
                memberships = [listed; 2];
                involved = listed;
                min_log = min_log.max(copy);
            }
        }
        // All the others, or a leader and a majority without this voter.
        let needs_witnesses = involved & !heard != 0 && self.round(scope, heard & !me).is_none();
        match attester {
            _ if needs_witnesses != attester.is_some() => return None,
            None => {}
            Some((attester, hint)) => {
                memberships.iter().all(|&voters| is_majority(heard, voters)).then_some(())?;
                let needed = self.attestation(scope, attester, hint, heard)?;
                let listed = self.stage(scope, needed).listed;
                let is_at_rest = listed == memberships[1];
                (is_at_rest || ((listed | involved) & !heard).count_ones() <= 1).then_some(())?;
                min_log = min_log.max(needed);
                self.has_used_witnesses = true;
            }
        }
        let voter = &mut self.voters[at];
        voter.is_recovering = false;
        voter.min_log = if voter.log < min_log { min_log } else { NO_ENTRY };
        Some(())
    }

    /// The least that a node's copy of the map can be.
    pub fn copy(&self, at: usize) -> EntryId {
        let Voter { log, saved, .. } = self.voters[at];
        saved.max(self.entry(self.applied(log)).version)
    }

    /// The first entry of a voter's log that its witnesses vouch for.
    fn attestation(
        &self,
        scope: &Scope,
        at: usize,
        copy: EntryId,
        heard: NodeSet,
    ) -> Option<EntryId> {
        let log = self.voters[at].log;
        let mut maps = vec![copy];
        maps.extend(self.entries_of(log).filter(|&id| id >= self.applied(log)));
        if scope.has(Safeguard::MajorityOfCopies) {
            // A node that is moving may answer, but does not add to the number that must.
            let Stage { listed, is_moving, .. } = self.stage(scope, copy);
            let voters = listed.count_ones() - u32::from(is_moving);
            (2 * (heard & listed).count_ones() > voters).then_some(())?;
            let copies = members(heard & listed).map(|other| self.copy(other));
            maps.extend(copies.filter(|&it| self.descends(it, copy) || self.descends(copy, it)));
        }
        let shown = self.question(scope, copy, maps);
        let has_latest_voters = |id| {
            self.stage(scope, id).voters_since >= self.stage(scope, copy).voters_since
                || !scope.has(Safeguard::AttestsLatestVoters)
        };
        self.entries_of(log)
            .find(|&id| has_latest_voters(id) && shown.iter().all(|&map| self.descends(id, map)))
    }

    /// The maps of the servers that `maps` name, and of those that they name in turn.
    fn question(&self, scope: &Scope, own: EntryId, mut maps: Vec<EntryId>) -> Vec<EntryId> {
        let mut shown = Vec::new();
        let mut asked = 0;
        while let Some(map) = maps.pop() {
            let record = self.entry(map).record;
            if record.epoch.number < self.entry(own).record.epoch.number {
                continue;
            }
            let names = match scope.has(Safeguard::StandbysTestify) {
                true => record.names(),
                false => 1 << record.holder,
            };
            for address in members(names & !asked) {
                shown.push(self.testimony(address));
                maps.push(self.testimony(address));
            }
            asked |= names;
        }
        shown
    }

    /// What an only voter's copy becomes, by its witnesses' maps. It is `None` if it must wait.
    fn latest_copy(&self, scope: &Scope, me: NodeSet, own: EntryId) -> Option<EntryId> {
        let ours = self.entry(own).record.epoch;
        for map in self.question(scope, own, vec![own]) {
            if self.descends(own, map) {
                continue;
            }
            let is_later = self.descends(map, own);
            (is_later || self.stage(scope, map).listed == me).then_some(())?;
            let theirs = self.entry(map).record.epoch;
            let has_other_grant = theirs != ours && theirs.number >= ours.number;
            // The product could go back and forth between two rivals. Here it goes only forwards.
            if is_later || (has_other_grant && map > own) {
                return self.latest_copy(scope, me, map);
            }
        }
        Some(own)
    }

    /// The map of whatever answers at `address`.
    pub fn testimony(&self, address: Address) -> EntryId {
        self.servers[self.answering(address)].map
    }
}
