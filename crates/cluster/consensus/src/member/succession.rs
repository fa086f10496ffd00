//! When a leader should transfer leadership, and to whom. `leader.rs` carries the transfer out.
//!
//! Followers send their [`Fitness`] with each answer to a heartbeat. The leader transfers to one that
//! is clearly fitter than itself, and otherwise to the member that the caller prefers. None of this
//! bears on safety: a transfer is an ordinary election that starts early.
//!
//! Three rules keep leadership from flapping:
//!
//! - A reason must hold without a break for some time before the leader acts on it.
//! - A member must be much worse than another to lose leadership, and nearly as good to get it back.
//! - A member may be unfit only while it leads, or only now and then. So one that has given up
//!   leadership is *on probation*, for twice as long each time, and does not get it back merely
//!   because it is preferred. One that was slow does not relieve a slow leader either.

use snapdex_protocol::MemberId;
use snapdex_protocol::fitness::{Fitness, Handicap};

use super::wire::Standing;
use super::{Member, TICK_MS};

const TICKS_PER_SECOND: u64 = 1000 / TICK_MS;
const FIRST_PROBATION_TICKS: u64 = 20 * TICKS_PER_SECOND;
const MAX_PROBATION_TICKS: u64 = 3600 * TICKS_PER_SECOND;
/// A member starts with a clean record once it has been off probation for this long.
const PARDON_TICKS: u64 = 3600 * TICKS_PER_SECOND;

/// Why leadership should move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Unfit(Handicap),
    /// The caller prefers another leader, or wants this member out of the group.
    Placement,
}

/// The time for which this member is not to be given leadership.
#[derive(Default)]
pub struct Probation {
    cause: Option<Handicap>,
    until_tick: u64,
    length_ticks: u64,
}

impl Reason {
    /// How long it must hold before the leader acts. Members notice a change in the cluster up to
    /// half a second apart, and that must not look like a difference between them.
    pub fn hold_ticks(self) -> u32 {
        match self {
            Reason::Unfit(Handicap::CutOff) => 15,
            Reason::Unfit(Handicap::Degraded) => 80,
            Reason::Placement => 20,
        }
    }

    /// How long proposals may be held back for each stage of the transfer. A slow leader needs longer.
    pub fn timeout_ticks(self) -> u32 {
        match self {
            Reason::Unfit(_) => 40,
            Reason::Placement => 10,
        }
    }

    /// How long to wait after a transfer that failed.
    pub fn retry_ticks(self) -> u32 {
        match self {
            Reason::Unfit(Handicap::CutOff) => 10,
            Reason::Unfit(Handicap::Degraded) | Reason::Placement => 200,
        }
    }
}

impl Probation {
    pub fn begin(&mut self, cause: Handicap, now_tick: u64) {
        self.cause = Some(cause);
        if now_tick >= self.until_tick + PARDON_TICKS {
            self.length_ticks = 0;
        }
        self.length_ticks =
            (2 * self.length_ticks).clamp(FIRST_PROBATION_TICKS, MAX_PROBATION_TICKS);
        self.until_tick = now_tick + self.length_ticks;
    }
}

impl Member {
    /// Takes the latest measurements of this process's links and disk.
    pub fn set_fitness(&mut self, fitness: Fitness) {
        self.fitness = fitness;
    }

    pub(super) fn standing(&self) -> Standing {
        let probation = self.probation.cause.filter(|_| self.ticks < self.probation.until_tick);
        Standing { fitness: self.fitness, probation }
    }

    /// The member that this one should transfer leadership to, if any is ready to take it.
    pub(super) fn successor(&self) -> Option<(MemberId, Reason)> {
        let leadership = self.leadership.as_ref()?;
        let can_lead = |id: &MemberId| *id != self.me() && self.is_voter(*id) && self.is_fit(*id);
        let candidates = self.aim.members.iter().copied().filter(can_lead);
        let candidates = candidates.filter_map(|id| Some((id, leadership.standing_of(id)?)));

        let fitter = candidates.clone().filter_map(|(id, standing)| {
            let handicap = self.fitness.handicap_against(&standing.fitness)?;
            let is_eligible =
                handicap == Handicap::CutOff || standing.probation != Some(Handicap::Degraded);
            // A candidate that is itself much worse than another would soon have to transfer again.
            let is_outdone = candidates
                .clone()
                .any(|(_, other)| standing.fitness.handicap_against(&other.fitness).is_some());
            is_eligible.then_some((handicap, is_outdone, id))
        });
        let fittest = fitter.min_by_key(|&(handicap, is_outdone, _)| (handicap, is_outdone));
        if let Some((handicap, _, id)) = fittest {
            return Some((id, Reason::Unfit(handicap)));
        }

        let is_acceptable = |(_, standing): &(MemberId, Standing)| {
            standing.probation.is_none() && standing.fitness.is_about_as_good_as(&self.fitness)
        };
        let is_leaving = self.aim.is_named && !self.aim.members.contains(&self.me());
        let chosen = if is_leaving {
            candidates.min_by_key(|candidate| !is_acceptable(candidate))
        } else {
            let is_preferred = |id| self.options.return_to_preferred && id == self.aim.members[0];
            candidates.filter(is_acceptable).find(|&(id, _)| is_preferred(id))
        };
        chosen.map(|(id, _)| (id, Reason::Placement))
    }
}
