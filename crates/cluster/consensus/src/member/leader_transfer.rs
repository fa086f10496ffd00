//! When a leader should transfer leadership, and to whom. `leader.rs` carries the transfer out.
//!
//! Followers send their [`LeaderFitness`] with each answer to a heartbeat. The leader transfers to
//! one that is clearly fitter than itself, and otherwise to the member that the caller prefers.
//! A leader whose process is stopping transfers to any member that can lead.
//! A transfer that can wait does so until the successor has applied its log, and not only received it.
//! None of this affects safety: a transfer is an ordinary election that starts early.
//!
//! Three rules keep leadership from flapping:
//!
//! - A reason must hold without a break for some time before the leader acts on it. A transfer between
//!   stores ends every session, so it must also hold for some of the successor's own rounds of probes,
//!   which take longer on a starved machine.
//! - A member must be much worse than another to lose leadership, and nearly as good to get it
//!   back.
//! - A member may be unfit only while it leads, or only now and then. So one that has given up
//!   leadership *backs off*, for twice as long each time. Meanwhile it does not get leadership back
//!   merely because it is preferred. If it was slow, it does not take over from a slow leader
//!   either.
//!
//! A transfer between stores also aborts every open transaction, so a store weighs its [`WorkAtRisk`].
//! While it builds an index, it stays for as long as commits go on. And stolen time, which comes and
//! goes, counts only once it has lasted for longer than any open transaction.

use snapdex_protocol::MemberId;
use snapdex_protocol::fitness::{LeaderFitness, UnfitReason};

use super::leader::LeaderState;
use super::wire::LeaderFitnessReport;
use super::{Member, TICK_MS};
use crate::types::WorkAtRisk;

const TICKS_PER_SECOND: u64 = 1000 / TICK_MS;
const FIRST_BACKOFF_TICKS: u64 = 20 * TICKS_PER_SECOND;
const MAX_BACKOFF_TICKS: u64 = 3600 * TICKS_PER_SECOND;
/// The backoff returns to its first length when this much time has passed since the last one ended.
const BACKOFF_RESET_TICKS: u64 = 3600 * TICKS_PER_SECOND;
/// A store must be starved for at least this long. Stores on one machine read the same stolen time, and
/// their figures differ only for the few seconds that a moving average takes to follow a change.
const MIN_STARVED_STORE_TICKS: u64 = 15 * TICKS_PER_SECOND;
/// A member with more of its log than this to deliver is catching up. Under bulk work, one that keeps
/// pace has a quarter of that.
const MAX_UNDELIVERED_BYTES: u64 = 4 << 20;

/// Why leadership should move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferReason {
    Unfit(UnfitReason),
    /// The caller prefers another leader, or wants this member out of the group.
    Placement,
    /// This member's process is about to end.
    Stopping,
}

/// What a member was when its process began to stop.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StoppingAs {
    Leader,
    Follower,
}

/// The time for which this member is not to be given leadership.
#[derive(Default)]
pub struct LeadershipBackoff {
    cause: Option<UnfitReason>,
    until_tick: u64,
    length_ticks: u64,
}

impl TransferReason {
    /// How long it must hold before the leader acts. Members notice a change in the cluster up to
    /// half a second apart, and that must not look like a difference between them.
    pub fn hold_ticks(self) -> u32 {
        match self {
            TransferReason::Unfit(UnfitReason::CutOff) => 15,
            TransferReason::Unfit(UnfitReason::Degraded) => 80,
            TransferReason::Placement => 20,
            TransferReason::Stopping => 0,
        }
    }

    /// How long proposals may be held back for each stage of the transfer. A slow leader needs longer.
    pub fn timeout_ticks(self) -> u32 {
        match self {
            TransferReason::Unfit(_) => 40,
            TransferReason::Placement | TransferReason::Stopping => 10,
        }
    }

    /// How long to wait after a transfer that failed.
    pub fn retry_ticks(self) -> u32 {
        match self {
            TransferReason::Unfit(UnfitReason::CutOff) => 10,
            TransferReason::Unfit(UnfitReason::Degraded) | TransferReason::Placement => 200,
            TransferReason::Stopping => 2,
        }
    }
}

impl LeadershipBackoff {
    pub fn begin(&mut self, cause: UnfitReason, now_tick: u64) {
        self.cause = Some(cause);
        if now_tick >= self.until_tick + BACKOFF_RESET_TICKS {
            self.length_ticks = 0;
        }
        self.length_ticks = (2 * self.length_ticks).clamp(FIRST_BACKOFF_TICKS, MAX_BACKOFF_TICKS);
        self.until_tick = now_tick + self.length_ticks;
    }
}

impl Member {
    /// Takes the latest measurements of this process's links and disk.
    pub fn set_fitness(&mut self, fitness: LeaderFitness) {
        self.fitness = fitness;
    }

    pub fn set_work_at_risk(&mut self, work: WorkAtRisk) {
        if let Some(leadership) = &mut self.leadership {
            leadership.work_at_risk = work;
        }
    }

    /// Gives up leadership as soon as another member can take it, and asks not to be given it again.
    pub fn prepare_to_stop(&mut self) {
        let leads = self.leadership.is_some();
        self.stopping = Some(if leads { StoppingAs::Leader } else { StoppingAs::Follower });
    }

    /// Whether the group would be without a leader for longer if the process ended now. A former
    /// leader stays until it knows the next, who may need its vote.
    pub fn is_handing_over(&self) -> bool {
        self.successor().is_some()
            || self.stopping == Some(StoppingAs::Leader) && self.leader().is_none()
    }

    pub(super) fn fitness_report(&self) -> LeaderFitnessReport {
        let backoff = self.backoff.cause.filter(|_| self.ticks < self.backoff.until_tick);
        let undelivered_bytes = self.raft.store().bytes_after(self.applied.delivered());
        LeaderFitnessReport {
            fitness: self.fitness,
            backoff,
            is_stopping: self.stopping.is_some(),
            is_catching_up: undelivered_bytes > MAX_UNDELIVERED_BYTES,
        }
    }

    /// Why this leader should give way to the follower `id`, if it should.
    fn unfit_beside(
        &self,
        leadership: &LeaderState,
        id: MemberId,
        other: &LeaderFitness,
    ) -> Option<UnfitReason> {
        let oldest_ticks = leadership.work_at_risk.oldest_transaction.as_millis() as u64 / TICK_MS;
        let mut own = self.fitness;
        if own.is_of_store()
            && leadership.starved_ticks_beside(id) < MIN_STARVED_STORE_TICKS.max(oldest_ticks)
        {
            own.stolen_percent = 0;
        }
        own.unfit_compared_to(other)
    }

    /// The member that this one should transfer leadership to, if any is ready to take it.
    pub(super) fn successor(&self) -> Option<(MemberId, TransferReason)> {
        let leadership = self.leadership.as_ref()?;
        let can_lead =
            |id: &MemberId| *id != self.me() && self.is_voter(*id) && self.is_in_sync(*id);
        let candidates = self.target.members.iter().copied().filter(can_lead);
        let candidates = candidates.filter_map(|id| Some((id, leadership.fitness_report_of(id)?)));
        let candidates = candidates.filter(|(_, fitness_report)| !fitness_report.is_stopping);
        let is_acceptable = |(_, fitness_report): &(MemberId, LeaderFitnessReport)| {
            fitness_report.backoff.is_none()
                && !fitness_report.is_catching_up
                && fitness_report.fitness.is_about_as_good_as(&self.fitness)
        };
        if self.stopping.is_some() {
            let (id, _) = candidates.min_by_key(|candidate| !is_acceptable(candidate))?;
            return Some((id, TransferReason::Stopping));
        }

        let fitter = candidates.clone().filter_map(|(id, fitness_report)| {
            let unfit_reason = self.unfit_beside(leadership, id, &fitness_report.fitness)?;
            let is_eligible = unfit_reason == UnfitReason::CutOff
                || fitness_report.backoff != Some(UnfitReason::Degraded)
                    && !fitness_report.is_catching_up;
            // A candidate that is itself much worse than another would soon have to transfer again.
            let is_outdone = candidates.clone().any(|(_, other)| {
                fitness_report.fitness.unfit_compared_to(&other.fitness).is_some()
            });
            is_eligible.then_some(((unfit_reason, fitness_report.is_catching_up, is_outdone), id))
        });
        if let Some(((unfit_reason, ..), id)) = fitter.min_by_key(|&(rank, _)| rank) {
            return Some((id, TransferReason::Unfit(unfit_reason)));
        }

        let is_leaving = self.target.is_named && !self.target.members.contains(&self.me());
        let chosen = if is_leaving {
            candidates.min_by_key(|candidate| !is_acceptable(candidate))
        } else {
            let is_preferred =
                |id| self.options.return_to_preferred && id == self.target.members[0];
            candidates.filter(is_acceptable).find(|&(id, _)| is_preferred(id))
        };
        chosen.map(|(id, _)| (id, TransferReason::Placement))
    }
}
