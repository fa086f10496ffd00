//! The servers: their claims, the holder's work and adoption (`link/claimant/`,
//! `node/map/{grants,adoption}.rs`).

use super::record::{Address, Adoption, COPY, Epoch, PRIMARY, STANDBY, ServerLog, Terms, contains};
use super::voters::{EntryId, NO_ENTRY, Round, members};
use super::{Cluster, Safeguard, Scope};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Server {
    /// It is 0 until a copy has been made.
    pub log: ServerLog,
    /// The map that it has saved.
    pub map: EntryId,
    pub phase: Phase,
    /// The numbers of the epochs that it has served under, one bit each.
    pub served: u8,
    /// The last holder that it knew of before its promotion, or itself once it has served.
    pub predecessor: u8,
    /// Whether another server has taken over since its promotion.
    pub is_overtaken: bool,
}

/// What a process has in memory. A claim goes through these in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    /// It is down, has been refused, or is a copy that has asked for nothing.
    #[default]
    Idle,
    Streaming,
    HasTerms(Terms, EntryId),
    Claiming(Terms, u8),
    HasGrant(EntryId),
    SavedGrant(Epoch),
    /// It acknowledges a commit at once, so every other holder is deposed.
    Holds(Epoch),
    /// It still gives out snapshots, having heard nothing.
    Deposed(Epoch),
}

/// What the map's leader is asked to log.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Request {
    /// A new leader commits what it has inherited.
    BeginTerm,
    Claim(usize),
    /// The last step of a claim.
    CommitAfterGrant(usize),
    /// The holder logs a commit, and raises its floor to that.
    RaiseFloor(usize),
    Enrol,
    /// The standby catches up, and the holder raises its floor.
    RaiseStandbysFloor,
    ForgetStandby,
    MarkAbsent,
    BeginReturn,
    /// The holder saves the map that names the standby, or else every voter does.
    EndReturn {
        by_holder: bool,
    },
    Adopt {
        server: usize,
        accepts_loss: bool,
    },
    BringIntoForce,
    AbandonAdoption,
    /// It names the holder that saves the map, if this stage waits for that.
    AdvanceMove(Address),
}

impl Server {
    pub fn deposed_epoch(&self) -> Option<Epoch> {
        if let Phase::Deposed(epoch) = self.phase { Some(epoch) } else { None }
    }
}

impl Cluster {
    /// The server that the nodes reach at `address`.
    pub fn answering(&self, address: Address) -> usize {
        if address == PRIMARY && self.is_primary_displaced { COPY } else { address }
    }

    fn address(&self, at: usize) -> Address {
        if at == COPY && self.is_primary_displaced { PRIMARY } else { at }
    }

    fn is_reached(&self, at: usize) -> bool {
        self.answering(self.address(at)) == at
    }

    fn new_nonce(&mut self) -> u8 {
        self.nonces += 1;
        1 << self.nonces
    }

    /// A server restarts or is promoted, and a leader whose log ends at `log` gives it its terms.
    pub fn ask_terms(&mut self, scope: &Scope, at: usize, log: EntryId) -> Option<()> {
        let entry = *self.entry(log);
        let terms = entry.record.terms(self.address(at)).filter(|_| self.is_reached(at))?;
        if self.servers[at].phase == Phase::Streaming {
            self.servers[at].predecessor = self.entry(self.servers[at].map).record.holder;
        }
        let expected = [self.servers[at].predecessor, self.address(at) as u8];
        let is_in_turn = !terms.is_enrolled || expected.contains(&entry.record.holder);
        (is_in_turn || !scope.has(Safeguard::SucceedsOnlyPredecessor)).then_some(())?;
        let server = &mut self.servers[at];
        let has_floor = contains(server.log, terms.floor) || !scope.has(Safeguard::CheckFloor);
        server.phase = Phase::HasTerms(terms, entry.version);
        (has_floor && server.log != 0).then_some(())
    }

    /// A claimant saves the map that it was last sent, which is step 1 or step 3.
    pub fn save_reply(&mut self, scope: &Scope, at: usize) -> Option<()> {
        let map = match self.servers[at].phase {
            Phase::HasTerms(terms, map) => {
                let nonce = self.new_nonce();
                self.servers[at].log |= nonce;
                self.servers[at].phase = Phase::Claiming(terms, nonce);
                map
            }
            Phase::HasGrant(map) => {
                let epoch = self.entry(map).record.epoch;
                self.servers[at].phase = Phase::SavedGrant(epoch);
                if !scope.has(Safeguard::CommitAfterGrant) {
                    self.serve(at, epoch);
                }
                if scope.has(Safeguard::SaveGrant) { map } else { NO_ENTRY }
            }
            _ => return None,
        };
        if !self.descends(self.servers[at].map, map) {
            self.servers[at].map = map;
        }
        Some(())
    }

    /// It is `None` if nobody would ask for this now, or the leader would refuse.
    pub fn handle(&mut self, scope: &Scope, request: Request, round: Round) -> Option<()> {
        let mut entry = *self.entry(round.log);
        let record = entry.record;
        // A holder's request takes effect only under the current epoch.
        let holds = |server: &Server| {
            [Phase::Holds(record.epoch), Phase::Deposed(record.epoch)].contains(&server.phase)
        };
        let primary = self.servers[PRIMARY];
        let is_streaming = holds(&primary) && self.servers[STANDBY].phase == Phase::Streaming;
        let is_standby = record.is_enrolled(STANDBY) && Address::from(record.holder) != STANDBY;
        match request {
            Request::BeginTerm => _ = self.edit(round, |_| ()),
            Request::Claim(at) => self.claim(scope, at, round)?,
            Request::CommitAfterGrant(at) => {
                (self.servers[at].phase == Phase::SavedGrant(record.epoch)).then_some(())?;
                if self.append(round, entry, false).is_some() {
                    self.serve(at, record.epoch);
                }
            }
            Request::RaiseFloor(at) if holds(&self.servers[at]) => {
                self.servers[at].log |= self.new_nonce();
                entry.record.floors[self.address(at)] = self.servers[at].log;
                if self.append(round, entry, false).is_some() {
                    self.rely_on(at);
                }
            }
            Request::Enrol if is_streaming && !record.is_enrolled(STANDBY) => {
                self.edit(round, |record| record.enrolled |= 1 << STANDBY);
            }
            Request::RaiseStandbysFloor if is_streaming && record.is_enrolled(STANDBY) => {
                let is_named = self.entry(primary.map).record.is_enrolled(STANDBY);
                let is_due = record.floors[STANDBY] != primary.log;
                (is_due && (is_named || !scope.has(Safeguard::FloorAfterSaving))).then_some(())?;
                self.servers[STANDBY].log = primary.log;
                entry.record.floors[STANDBY] = primary.log;
                self.append(round, entry, record.floors[STANDBY] == 0);
            }
            Request::ForgetStandby if is_standby => {
                self.edit(round, |record| record.forget(STANDBY));
            }
            Request::MarkAbsent if is_standby && record.floors[STANDBY] != 0 => {
                self.edit(round, |it| (it.absent, it.returning) = (1 << STANDBY, 0));
            }
            Request::BeginReturn if record.absent != 0 => {
                self.edit(round, |it| (it.absent, it.returning) = (0, it.absent));
            }
            Request::EndReturn { by_holder } if record.returning != 0 => {
                match by_holder {
                    _ if !scope.has(Safeguard::ReturnIsSaved) => {}
                    true => self.servers[self.answering(record.holder.into())].map = entry.version,
                    false => self.save_on_every_voter(scope, round.log),
                }
                self.edit(round, |record| record.returning = 0);
            }
            Request::Adopt { server, accepts_loss } => {
                let it = self.servers[server];
                let is_candidate = it.log != 0 && it.phase != Phase::Streaming && !holds(&it);
                (is_candidate && self.is_reached(server)).then_some(())?;
                self.is_loss_accepted[self.address(server)] |= accepts_loss;
                let address = self.address(server) as u8;
                let adoption = Adoption { address, accepts_loss, is_in_force: false };
                self.edit(round, |record| record.adoption = Some(adoption));
            }
            Request::BringIntoForce => {
                let adoption = record.adoption.filter(|it| !it.is_in_force)?;
                if adoption.address != record.holder && scope.has(Safeguard::AllSaveAdoption) {
                    self.save_on_every_voter(scope, round.log);
                }
                let in_force = Adoption { is_in_force: true, ..adoption };
                self.edit(round, |record| record.adoption = Some(in_force));
            }
            Request::AbandonAdoption if record.adoption.is_some() => {
                self.edit(round, |record| record.adoption = None);
            }
            Request::AdvanceMove(holder) => self.advance_move(scope, round, holder)?,
            _ => return None,
        }
        Some(())
    }

    fn save_on_every_voter(&mut self, scope: &Scope, log: EntryId) {
        let version = self.entry(log).version;
        members(self.stage(scope, log).listed).for_each(|at| self.voters[at].saved = version);
    }

    /// Step 2. A claim is repeated until it is answered, so it may find its own grant.
    fn claim(&mut self, scope: &Scope, at: usize, round: Round) -> Option<()> {
        let Server { phase: Phase::Claiming(terms, nonce), log, .. } = self.servers[at] else {
            return None;
        };
        let entry = *self.entry(round.log);
        let address = self.address(at);
        let reply = if entry.record.epoch.nonce == nonce {
            Some(entry.version)
        } else {
            let now = entry.record.terms(address).filter(|_| self.is_reached(at))?;
            (now == terms || !scope.has(Safeguard::CompareAndSwap)).then_some(())?;
            if scope.has_second_standby && round.commits && address as u8 != entry.record.holder {
                self.has_late_successor |=
                    self.servers[at].is_overtaken && Address::from(entry.record.holder) != PRIMARY;
                for server in &mut self.servers {
                    server.is_overtaken = server.phase != Phase::Streaming;
                }
            }
            let holder = Address::from(entry.record.holder);
            let is_failover = now.is_enrolled && address != holder;
            self.is_loss_accepted[address] |= is_failover
                && scope.has(Safeguard::ReportsLoss)
                && !contains(log, entry.record.floors[holder]);
            self.edit(round, |record| record.grant(now, address, nonce, log))
        };
        if let Some(map) = reply {
            self.servers[at].phase = Phase::HasGrant(map);
        }
        Some(())
    }

    fn serve(&mut self, at: usize, epoch: Epoch) {
        for other in &mut self.servers {
            if let Phase::Holds(earlier) = other.phase {
                other.phase = Phase::Deposed(earlier);
            }
        }
        let address = self.address(at);
        let server = &mut self.servers[at];
        server.phase = Phase::Holds(epoch);
        server.served |= 1 << epoch.number;
        server.predecessor = address as u8;
        self.has_lost_silently |=
            !contains(server.log, self.promised) && !self.is_loss_accepted[address];
        self.rely_on(at);
    }

    /// The map has committed the holder's floor. Its successor must have that.
    fn rely_on(&mut self, at: usize) {
        self.promised = self.servers[at].log;
    }
}
