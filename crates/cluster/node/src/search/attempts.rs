//! Getting a response from every leaf of one round, with retries and hedged requests (Dean and
//! Barroso, "The Tail at Scale", 2013).
//!
//! An *attempt* is one sending of a leaf request. If it fails or is hedged, its shards go to
//! *backups* on other nodes, and the other leaves' work is kept. There may be several backups,
//! because no single node may hold all those shards, and each backup may need backups of its own.
//! The side that loses the race is cancelled.
//!
//! A late attempt is hedged if its node is silent, or is still waiting for a replica to catch up. A
//! running attempt may be late only because the search is heavy, and it would be no faster
//! elsewhere. So it is hedged only if the other leaves finished far sooner. While most leaves are
//! late, the problem is not one node, and hedges would only add load.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, select, try_join_all};
use parking_lot::Mutex;
use snapdex_protocol::MemberId;
use tokio::time::{Instant, sleep};

use super::contexts::SearchContextId;
use super::leaf_messages::{AttemptId, LeafError, LeafRequest, LeafResponse, LeafWork};
use super::node_loads::{HedgeReason, MIN_LATENESS};
use super::plan::SearchPlan;
use super::replica_costs::{ReplicaCosts, UNAVAILABLE_WAIT};
use super::replica_selection::SelectedNode;
use crate::diagnosis::LeafRequestTimer;

const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// An attempt is left behind when it has taken this many times as long as the others of its round.
const LEFT_BEHIND_FACTOR: u32 = 4;

/// The shards that one node searches, with the id under which it keeps state between rounds.
pub struct LeafAssignment {
    context: SearchContextId,
    node: MemberId,
    shards: Vec<u16>,
}

/// The responses that together cover one assignment's shards, each with the assignment that gave it.
pub type LeafResponses = Vec<(Arc<LeafAssignment>, LeafResponse)>;

/// One sending of an assignment to its node.
struct LeafAttempt {
    id: AttemptId,
    assignment: Arc<LeafAssignment>,
    sent: Instant,
}

/// The attempts of one round.
struct RoundAttempts<'a> {
    plan: &'a SearchPlan<'a>,
    work: &'a LeafWork,
    /// How many leaves the round began with.
    leaves: usize,
    finished: Mutex<FinishedAttemptTotals>,
}

/// Sums over the attempts that have succeeded.
#[derive(Clone, Copy, Default)]
struct FinishedAttemptTotals {
    attempts: u32,
    shards: u32,
    took: Duration,
}

impl LeafAssignment {
    pub fn new(SelectedNode { node, shards }: SelectedNode) -> Arc<LeafAssignment> {
        Arc::new(LeafAssignment { context: SearchContextId::random(), node, shards })
    }
}

/// Runs `work` on the shards of each assignment, and returns the responses in the same order.
pub async fn run(
    plan: &SearchPlan<'_>,
    work: &LeafWork,
    assignments: Vec<Arc<LeafAssignment>>,
) -> Result<Vec<LeafResponses>, LeafError> {
    let attempts =
        RoundAttempts { plan, work, leaves: assignments.len(), finished: Mutex::default() };
    try_join_all(assignments.into_iter().map(|assignment| attempts.run(assignment, &[]))).await
}

impl RoundAttempts<'_> {
    /// Runs an assignment on its own node. If that fails or stalls, uses nodes that have not been
    /// `tried`.
    async fn run(
        &self,
        assignment: Arc<LeafAssignment>,
        tried: &[MemberId],
    ) -> Result<LeafResponses, LeafError> {
        let attempt = LeafAttempt { id: AttemptId::random(), assignment, sent: Instant::now() };
        let mut original = pin!(self.send(&attempt));
        let tried = || [tried, &[attempt.assignment.node]].concat();
        // Wait until the attempt ends, or until it stalls and there are backups to hedge with.
        let mut blocked = pin!(self.blocks(&attempt));
        let mut left_behind = pin!(self.falls_behind(&attempt));
        let backups = loop {
            let stall = tokio::select! {
                biased;
                outcome = &mut original => return match outcome {
                    Err(error) => self.retry(&attempt, tried(), error).await,
                    done => done,
                },
                () = &mut blocked => {
                    blocked.set(self.blocks(&attempt));
                    HedgeReason::Blocked
                }
                () = &mut left_behind, if self.leaves > 1 => {
                    left_behind.set(self.falls_behind(&attempt));
                    HedgeReason::Slow
                }
            };
            if let Some(backups) = self.hedge(&attempt, stall, &tried())? {
                break backups;
            }
        };
        // Race the original against its backups. If one side fails with an error that is not final,
        // wait for the other.
        match select(original, self.run_backups(backups, tried())).await {
            Either::Left((Err(error), backups)) if !error.is_final() => backups.await,
            Either::Right((Err(error), original)) if !error.is_final() => original.await,
            Either::Left((outcome, _)) | Either::Right((outcome, _)) => outcome,
        }
    }

    async fn send(&self, attempt: &LeafAttempt) -> Result<LeafResponses, LeafError> {
        let LeafAssignment { context, node, ref shards } = *attempt.assignment;
        let plan = self.plan;
        let request = LeafRequest {
            attempt: attempt.id,
            context,
            generation: plan.routing.generation,
            shards: shards.clone(),
            snapshot: plan.snapshot.clone(),
            age: plan.request.deadline.age(),
            work: self.work.clone(),
        };
        let timer = LeafRequestTimer::start(attempt.id.0, node, plan.routing.generation, shards);
        let response = plan.leaves.search(node, request, plan.request, || plan.text()).await;
        let (response, timings) = response.map_err(|error| plan.record_failure(node, error))?;
        timer.succeed(timings);
        plan.record_execution(timings.execute());

        let took = attempt.sent.elapsed();
        plan.leaves.loads.record_latency(took);
        let transit = took.saturating_sub(timings.total());
        plan.leaves.record_overhead(node, transit + timings.catch_up, Some(transit));
        plan.leaves.local.shared.stages.leaf_request.observe(took.as_secs_f64());
        let mut finished = self.finished.lock();
        finished.attempts += 1;
        finished.shards += shards.len() as u32;
        finished.took += took;
        Ok(vec![(attempt.assignment.clone(), response)])
    }

    fn run_backups(
        &self,
        backups: Vec<SelectedNode>,
        tried: Vec<MemberId>,
    ) -> BoxFuture<'_, Result<LeafResponses, LeafError>> {
        let running = async move {
            let each =
                backups.into_iter().map(|backup| self.run(LeafAssignment::new(backup), &tried));
            Ok(try_join_all(each).await?.into_iter().flatten().collect())
        };
        running.boxed()
    }

    /// Retries a failed attempt on other nodes, unless a whole new selection would do better.
    async fn retry(
        &self,
        failed: &LeafAttempt,
        tried: Vec<MemberId>,
        error: LeafError,
    ) -> Result<LeafResponses, LeafError> {
        if let LeafError::Failed(_) = error {
            return Err(error);
        }
        self.plan.leaves.retries.inc();
        let shards = &failed.assignment.shards;
        let backups = ReplicaCosts::new(self.plan, &tried).backups(shards, UNAVAILABLE_WAIT);
        let backups = backups.filter(|backups| self.can_use(backups)).ok_or(error)?;
        self.run_backups(backups, tried).await
    }

    /// Returns backups to race against a stalled attempt. It fails if only a new selection can
    /// help.
    fn hedge(
        &self,
        stalled: &LeafAttempt,
        stall: HedgeReason,
        tried: &[MemberId],
    ) -> Result<Option<Vec<SelectedNode>>, LeafError> {
        let LeafAssignment { node, ref shards, .. } = *stalled.assignment;
        let leaves = self.plan.leaves;
        let waited = stalled.sent.elapsed();
        if stall == HedgeReason::Blocked {
            leaves.loads.record_delay(node, 2 * waited);
        }
        let costs = ReplicaCosts::new(self.plan, tried);
        let Some(backups) = costs.backups(shards, waited) else { return Ok(None) };
        let reason = match stall {
            HedgeReason::Slow if costs.have_spare_cores(&backups) => {
                HedgeReason::SlowBesideIdleCores
            }
            _ => stall,
        };
        if !leaves.loads.buy_hedge(reason) {
            return Ok(None);
        }
        // An attempt that loses the race reports nothing, which would hide a node's worst requests.
        leaves.record_overhead(node, waited, None);
        leaves.hedges.inc();
        match self.can_use(&backups) {
            true => Ok(Some(backups)),
            false => Err(self.plan.record_failure(node, LeafError::Behind(shards.clone()))),
        }
    }

    /// A round can be split among several backups, but a whole search cannot.
    fn can_use(&self, backups: &[SelectedNode]) -> bool {
        backups.len() == 1 || matches!(self.work, LeafWork::Round { .. })
    }

    /// Returns when the attempt is far behind the others. Its node is not asked, since a node that
    /// is slow to answer the attempt is as slow to answer a question.
    async fn falls_behind(&self, attempt: &LeafAttempt) {
        sleep(MIN_LATENESS.max(attempt.sent.elapsed())).await;
        loop {
            let finished = *self.finished.lock();
            if finished.are_half_of(self.leaves) && finished.have_left_behind(attempt) {
                return;
            }
            sleep((attempt.sent.elapsed() / 4).min(MAX_CHECK_INTERVAL)).await;
        }
    }

    /// Returns when the attempt is later than most, and is not known to be running.
    async fn blocks(&self, attempt: &LeafAttempt) {
        let leaves = self.plan.leaves;
        let node = attempt.assignment.node;
        if self.leaves == 1 && node == leaves.me && leaves.local.is_running(attempt.id) {
            return pending().await;
        }
        let mut interval = leaves.loads.lateness();
        loop {
            sleep(interval).await;
            let finished = *self.finished.lock();
            if !finished.are_half_of(self.leaves) {
                continue;
            }
            if !leaves.is_running(node, attempt.id, interval).await {
                return;
            }
            interval = (2 * interval).min(MAX_CHECK_INTERVAL);
        }
    }
}

impl FinishedAttemptTotals {
    /// Whether about half of `leaves` have finished. That is always true of a single leaf.
    fn are_half_of(self, leaves: usize) -> bool {
        self.attempts as usize >= leaves / 2
    }

    /// Whether they took far less than `attempt` has, even allowing for their size.
    fn have_left_behind(self, attempt: &LeafAttempt) -> bool {
        let shards = attempt.assignment.shards.len() as u32;
        let usual = || (self.took / self.attempts).max(self.took / self.shards.max(1) * shards);
        self.attempts > 0 && attempt.sent.elapsed() > LEFT_BEHIND_FACTOR * usual()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_attempt_is_left_behind_only_by_most_others_and_by_far() {
        let assignment =
            LeafAssignment::new(SelectedNode { node: MemberId(1), shards: vec![0, 1, 2, 3] });
        let attempt = LeafAttempt { id: AttemptId::random(), assignment, sent: Instant::now() };
        sleep(Duration::from_millis(100)).await;
        let is_left = |attempts: u32, shards_each: u32, millis_each| {
            let took = attempts * Duration::from_millis(millis_each);
            let finished = FinishedAttemptTotals { attempts, shards: attempts * shards_each, took };
            finished.are_half_of(14) && finished.have_left_behind(&attempt)
        };
        assert!(is_left(7, 4, 20));
        assert!(!is_left(0, 4, 20) && !is_left(6, 4, 20));
        assert!(!is_left(13, 4, 30) && !is_left(13, 1, 20) && !is_left(13, 8, 30));
    }
}
