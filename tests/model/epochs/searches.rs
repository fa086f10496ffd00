//! A fresh search's confirmation of the epoch (`node/map/epoch_check.rs`).
//!
//! A search is not a step. One begins whenever a holder is deposed, on a node that has any map ever
//! published, and asks every voter in every later state. It may count answers of different times.

use super::record::Epoch;
use super::servers::Phase;
use super::voters::{EntryId, NO_ENTRY, members};
use super::{Cluster, Safeguard, Scope};

impl Cluster {
    /// Notes which voters would now agree with a map of a deposed holder's epoch.
    pub fn ask_voters(&mut self, scope: &Scope) {
        let deposed = self.servers.map(|server| server.deposed_epoch());
        let is_deposed = |&map: &EntryId| deposed.contains(&Some(self.entry(map).record.epoch));
        let mut shown = self.voters.map(|_| 0);
        let mut wanted = 0;
        for map in self.published_maps().filter(is_deposed) {
            wanted |= 1 << map;
            for at in members(self.stage(scope, map).listed) {
                shown[at] |= u32::from(self.agrees(scope, at, map)) << map;
            }
        }
        for (voter, shown) in self.voters.iter_mut().zip(shown) {
            voter.shown = (voter.shown | shown) & wanted;
        }
    }

    pub fn confirms_deposed_holder(&self, scope: &Scope) -> bool {
        let by_voters =
            |map: EntryId| self.are_enough(scope, map, |at| self.voters[at].shown >> map & 1 == 1);
        let mut deposed =
            self.servers.iter().filter_map(|server| server.deposed_epoch()).peekable();
        deposed.peek().is_some()
            && (self.published_maps().any(by_voters)
                || deposed.any(|epoch| self.leader_confirms(scope, epoch)))
    }

    /// Whether `server` holds an epoch that it has claimed, and the voters would confirm that now.
    pub fn has_recovered(&self, scope: &Scope, server: usize) -> bool {
        let Phase::Holds(epoch) = self.servers[server].phase else { return false };
        epoch.number > 1
            && self.published_maps().any(|map| {
                self.entry(map).record.epoch == epoch
                    && self.are_enough(scope, map, |at| self.agrees(scope, at, map))
            })
    }

    fn leader_confirms(&self, scope: &Scope, epoch: Epoch) -> bool {
        let mut rounds = self.rounds(scope).filter(|&round| self.may_lead_map(scope, round));
        rounds.any(|round| self.entry(round.log).record.epoch == epoch)
    }

    fn are_enough(&self, scope: &Scope, map: EntryId, agrees: impl Fn(usize) -> bool) -> bool {
        let voters = members(self.stage(scope, map).listed);
        let needed = match scope.has(Safeguard::HalfRoundedUp) {
            true => voters.clone().count().div_ceil(2),
            false => voters.clone().count() / 2,
        };
        voters.filter(|&at| agrees(at)).count() >= needed
    }

    fn agrees(&self, scope: &Scope, at: usize, map: EntryId) -> bool {
        let voter = self.voters[at];
        let has_rejoined = !voter.is_recovering && voter.min_log == NO_ENTRY;
        (has_rejoined || !scope.has(Safeguard::SilentUntilRejoined))
            && self.stamp(scope, map).is_some_and(|it| self.stamp(scope, voter.log) == Some(it))
    }

    fn stamp(&self, scope: &Scope, log: EntryId) -> Option<(Epoch, u8)> {
        let stage = self.stage(scope, log);
        let is_settled = !stage.is_moving || !scope.has(Safeguard::NoStampInMove);
        let since = if scope.has(Safeguard::VotersSince) { stage.voters_since } else { 0 };
        (log != NO_ENTRY && is_settled).then_some((self.entry(log).record.epoch, since))
    }
}
