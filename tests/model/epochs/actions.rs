//! What can happen next, and how often.

use super::record::{COPY, PRIMARY, STANDBY};
use super::servers::{Phase, Request, Server};
use super::voters::{EntryId, NO_ENTRY, NodeSet, Round, members, subsets};
use super::{Cluster, Scope};

/// How often each thing may still happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Each follows a restart or a promotion, and abandons any earlier claim of that server.
    pub claims: u8,
    /// Restarts of a voter with an older or an empty disk.
    pub losses: u8,
    /// Restarts of a voter with its disk intact.
    pub restarts: u8,
    /// Entries that reach only the leader's disk.
    pub uncommitted: u8,
    /// Maps that a server saves without having asked for them.
    pub hints: u8,
    pub raises: u8,
    /// The standby is enrolled or forgotten.
    pub enrolments: u8,
    pub absences: u8,
    pub adoptions: u8,
    pub copies: u8,
    /// The copy takes the primary's address, and the primary lives on.
    pub displacements: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    AskTerms { server: usize, log: EntryId },
    SaveReply(usize),
    Hint { server: usize, map: EntryId },
    Log(Request, Round),
    Copy,
    Displace,
    Restart { voter: usize, log: EntryId },
    Rejoin { voter: usize, heard: NodeSet, attester: Option<(usize, EntryId)> },
    ClearLeader(Round),
}

impl Budget {
    /// What `action` uses up, if anything.
    pub fn item(&mut self, action: Action, cluster: &Cluster) -> Option<&mut u8> {
        Some(match action {
            Action::AskTerms { .. } => &mut self.claims,
            Action::Hint { .. } => &mut self.hints,
            Action::Copy => &mut self.copies,
            Action::Displace => &mut self.displacements,
            Action::Restart { voter, log } if log == cluster.voters[voter].log => {
                &mut self.restarts
            }
            Action::Restart { .. } => &mut self.losses,
            Action::Log(Request::RaiseFloor(_), _) => &mut self.raises,
            Action::Log(Request::Enrol | Request::ForgetStandby, _) => &mut self.enrolments,
            Action::Log(Request::MarkAbsent, _) => &mut self.absences,
            Action::Log(Request::Adopt { .. }, _) => &mut self.adoptions,
            Action::Log(..)
            | Action::SaveReply(_)
            | Action::Rejoin { .. }
            | Action::ClearLeader(_) => return None,
        })
    }
}

impl Cluster {
    pub fn server_actions(&self, scope: &Scope, actions: &mut Vec<Action>) {
        actions.extend([Action::Copy, Action::Displace]);
        let mut requests = vec![
            Request::Enrol,
            Request::RaiseStandbysFloor,
            Request::ForgetStandby,
            Request::MarkAbsent,
            Request::BeginReturn,
            Request::EndReturn { by_holder: false },
            Request::EndReturn { by_holder: true },
            Request::BringIntoForce,
            Request::AbandonAdoption,
        ];
        let moves = [PRIMARY, STANDBY, COPY].map(Request::AdvanceMove);
        requests.extend(moves);
        let rounds = Vec::from_iter(self.rounds(scope));
        let mut live = Vec::from_iter(rounds.iter().map(|round| round.log));
        live.retain(|&log| self.is_committed(log));
        live.sort();
        live.dedup();
        for (server, &Server { map: held, phase, .. }) in self.servers.iter().enumerate() {
            actions.extend(live.iter().map(|&log| Action::AskTerms { server, log }));
            // A later map is taken from anybody, and one of another history from the leader.
            let is_live = |map| live.iter().any(|&log| self.entry(log).version == map);
            let is_taken = |&map: &EntryId| {
                !self.descends(held, map) && (self.descends(map, held) || is_live(map))
            };
            let maps = self.published_maps().filter(is_taken);
            actions.extend(maps.map(|map| Action::Hint { server, map }));
            match phase {
                Phase::HasTerms(..) | Phase::HasGrant(_) => actions.push(Action::SaveReply(server)),
                Phase::Claiming(..) => requests.push(Request::Claim(server)),
                Phase::SavedGrant(_) => requests.push(Request::CommitAfterGrant(server)),
                Phase::Holds(_) | Phase::Deposed(_) => requests.push(Request::RaiseFloor(server)),
                Phase::Idle | Phase::Streaming => {}
            }
            requests
                .extend([false, true].map(|accepts_loss| Request::Adopt { server, accepts_loss }));
        }
        for round in rounds {
            let may_lead = self.may_lead_map(scope, round);
            actions.extend((!may_lead).then_some(Action::ClearLeader(round)));
            let possible: &[Request] = match (may_lead, self.is_committed(round.log)) {
                (true, true) => &requests,
                (true, false) => &[Request::BeginTerm],
                (false, true) => &moves,
                (false, false) => &[],
            };
            for &request in possible {
                actions.push(Action::Log(request, round));
                if self.budget.uncommitted > 0 {
                    actions.push(Action::Log(request, Round { commits: false, ..round }));
                }
            }
        }
    }

    pub fn voter_actions(&self, scope: &Scope, actions: &mut Vec<Action>) {
        for voter in members(scope.nodes).filter(|&at| self.copy(at) != NO_ENTRY) {
            let disks = self.entries_of(self.voters[voter].log).chain([NO_ENTRY]);
            actions.extend(disks.map(|log| Action::Restart { voter, log }));
            if !self.voters[voter].is_recovering {
                continue;
            }
            for heard in subsets(scope.nodes).filter(|heard| heard >> voter & 1 == 1) {
                actions.push(Action::Rejoin { voter, heard, attester: None });
                for at in members(heard) {
                    let hints =
                        self.published_maps().filter(|&it| self.descends(it, self.copy(at)));
                    let rejoin = |hint| Action::Rejoin { voter, heard, attester: Some((at, hint)) };
                    actions.extend(hints.map(rejoin));
                }
            }
        }
    }

    pub fn act(&mut self, scope: &Scope, action: Action) -> Option<()> {
        match action {
            Action::AskTerms { server, log } => self.ask_terms(scope, server, log)?,
            Action::SaveReply(server) => self.save_reply(scope, server)?,
            Action::Hint { server, .. } if self.servers[server].log == 0 => return None,
            Action::Hint { server, map } => self.servers[server].map = map,
            Action::Log(request, round) => {
                self.budget.uncommitted -= u8::from(!round.commits);
                self.handle(scope, request, round)?;
            }
            Action::Copy => {
                let Server { log, map, .. } = self.servers[PRIMARY];
                // A folder that starts at another address forgets its map.
                let map = if self.budget.displacements > 0 { map } else { NO_ENTRY };
                self.servers[COPY] = Server { log, map, ..Server::default() };
            }
            Action::Displace => {
                let Server { log, phase, .. } = self.servers[COPY];
                (log != 0 && phase == Phase::Idle).then_some(())?;
                self.is_primary_displaced = true;
            }
            Action::ClearLeader(round) => self.clear_leader(scope, round)?,
            Action::Restart { voter, log } => self.restart(scope, voter, log),
            Action::Rejoin { voter, heard, attester } => {
                self.rejoin(scope, voter, heard, attester)?
            }
        }
        Some(())
    }
}
