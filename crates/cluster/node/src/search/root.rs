//! The root of one search: it sends each round to the leaves, and reduces their responses.
//!
//! Shards that other nodes took over stay with those nodes for the later rounds. If no node can
//! take them over, the search starts again with a new selection.

use std::cell::RefCell;
use std::ops::ControlFlow::{self, Break, Continue};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use snapdex_protocol::map::ClusterMap;
use snapdex_runtime::memory::{AllocationMeter, MemoryBudget, Reservation};
use snapdex_schema::{Error, ErrorKind, Result};
use snapdex_search::{RootSearch, RoundOutcome, RoundRequest, RoundResponse, YieldCheck};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::attempts::{self, LeafAssignment};
use super::leaf_messages::{LeafError, LeafResponse, LeafWork};
use super::out_of_memory;
use super::plan::SearchPlan;
use super::replica_costs::ReplicaCosts;
use super::replica_selection::SelectedNode;
use super::request::Response;
use crate::executor::offload_if;

pub const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// How often a search tries the nodes of a shard that are all down.
const DEAD_SHARD_INTERVAL: Duration = Duration::from_millis(100);
/// A round with this many aggregation requests, over all its leaves, takes milliseconds to send and
/// reduce.
const LARGE_ROUND_REQUESTS: usize = 10_000;
/// Leaves that have taken this long may have much to send back, such as many hits or groups.
const LARGE_ROUND_TIME: Duration = Duration::from_millis(25);

/// Runs the search, starting with `selection`, until there is a response or an error. It returns
/// `None` if a leaf has failed and the plan's routing table no longer matches `map`. The caller enforces the
/// deadline.
pub async fn run(
    plan: &SearchPlan<'_>,
    mut selection: Vec<SelectedNode>,
    map: &watch::Receiver<Arc<ClusterMap>>,
) -> Result<Option<Response>> {
    for tries in 1.. {
        debug_assert_eq!(
            selection.iter().map(|selected| selected.shards.len()).sum::<usize>(),
            plan.shards.len(),
            "each shard is searched exactly once"
        );
        match run_on(plan, selection.into_iter().map(LeafAssignment::new).collect()).await {
            Ok(response) => return Ok(Some(response)),
            Err(LeafError::Failed(error)) => return Err(error),
            Err(LeafError::Behind(_) | LeafError::Broken(..))
                if have_replicas_moved(plan, &map.borrow()) =>
            {
                break;
            }
            Err(_) if tries > 1 => sleep(RETRY_PAUSE).await,
            Err(_) => {}
        }
        if !wait_for_dead_shards(plan, map).await {
            break;
        }
        selection = ReplicaCosts::new(plan, &[]).select(&plan.shards);
    }
    Ok(None)
}

/// Waits while all the nodes of some shard are down, since the other shards would be searched in vain.
/// Returns false if the replicas have moved meanwhile. The caller enforces the deadline.
pub async fn wait_for_dead_shards(
    plan: &SearchPlan<'_>,
    map: &watch::Receiver<Arc<ClusterMap>>,
) -> bool {
    for &shard in &plan.shards {
        let nodes = &plan.routing.shards[usize::from(shard)];
        if !plan.leaves.are_all_down(nodes) {
            continue;
        }
        // This names the shard in the error of a search that times out.
        for &node in nodes {
            plan.record_failure(node, LeafError::Behind(vec![shard]));
        }
        while plan.leaves.are_all_down(nodes)
            && timeout(DEAD_SHARD_INTERVAL, plan.leaves.reach_any(nodes)).await.is_err()
        {
            if have_replicas_moved(plan, &map.borrow()) {
                return false;
            }
        }
    }
    true
}

pub fn have_replicas_moved(plan: &SearchPlan<'_>, map: &ClusterMap) -> bool {
    map.routings.get(&plan.routing.generation).is_none_or(|now| now.shards != plan.routing.shards)
}

/// Runs all the rounds of a search on one selection of leaves.
async fn run_on(
    plan: &SearchPlan<'_>,
    mut leaves: Vec<Arc<LeafAssignment>>,
) -> Result<Response, LeafError> {
    // A single leaf has all the shards, so it runs every round itself and returns the response.
    if leaves.len() == 1 {
        let mut responses = attempts::run(plan, &LeafWork::Whole, leaves).await?;
        return match responses.pop().and_then(|mut of_leaf| of_leaf.pop()) {
            Some((_, LeafResponse::Whole(response))) => Ok(response),
            _ => Err(unexpected_response().into()),
        };
    }
    // A round is kept well within the budget, so that a search of many groups is not refused.
    let merge_bytes = plan.leaves.local.scheduler.memory().max_request_bytes() / 2;
    let (mut root_search, mut round) = RootSearch::with_merge_bytes(
        &plan.request.parsed,
        plan.request.mapping(),
        leaves.len(),
        merge_bytes,
    );
    let mut is_first = true;
    loop {
        let has_many_requests =
            round.aggregation_request_count() * leaves.len() > LARGE_ROUND_REQUESTS;
        let began = Instant::now();
        let is_large = || has_many_requests || began.elapsed() > LARGE_ROUND_TIME;
        let running = pin!(run_round(plan, &mut root_search, &mut leaves, round, is_first));
        match offload_if(is_large, running).await? {
            Continue(next) => round = next,
            Break(response) => return Ok(response),
        }
        is_first = false;
    }
}

/// Sends one round and reduces its responses. Returns the final response, or else the next round.
async fn run_round(
    plan: &SearchPlan<'_>,
    root_search: &mut RootSearch<'_>,
    leaves: &mut Vec<Arc<LeafAssignment>>,
    round: RoundRequest,
    is_first: bool,
) -> Result<ControlFlow<Response, RoundRequest>, LeafError> {
    let asked = root_search.pending_leaves().to_vec();
    plan.leaves.rounds.inc();
    plan.leaves.requests.inc_by(asked.len() as u64);
    let work = LeafWork::Round { round: Arc::new(round), is_first };
    let assignments = asked.iter().map(|&at| leaves[at].clone()).collect();
    let responses = attempts::run(plan, &work, assignments).await?;

    // If several nodes took over a leaf's shards, the first takes its place in the list. The others
    // are added at the end, which is where `RootSearch` expects their responses.
    let mut partials = Vec::with_capacity(asked.len());
    let mut added = Vec::new();
    for (of_leaf, at) in responses.into_iter().zip(asked) {
        for (number, (assignment, response)) in of_leaf.into_iter().enumerate() {
            let LeafResponse::Partial(partial) = response else {
                return Err(unexpected_response().into());
            };
            if number == 0 {
                leaves[at] = assignment;
                partials.push(partial);
            } else {
                root_search.add_leaf();
                leaves.push(assignment);
                added.push(partial);
            }
        }
    }
    partials.append(&mut added);
    let budget = plan.leaves.local.scheduler.memory();
    let merge_bytes = partials.iter().map(RoundResponse::merge_bytes).sum();
    let charge = ReductionCharge::new(budget, merge_bytes)?;
    Ok(match root_search.absorb(partials, charge)? {
        RoundOutcome::NextRound(next) => Continue(next),
        RoundOutcome::Done(answer) => {
            let memory = RefCell::new(budget.empty_reservation());
            let charge = |size_bytes| memory.borrow_mut().resize(size_bytes).map_err(out_of_memory);
            Break(plan.request.print(&answer, &charge)?)
        }
    })
}

/// Charges for what reducing a round allocates, while it does so. What the search keeps afterwards
/// is charged to its request.
pub struct ReductionCharge {
    /// Merging lists of groups cannot be stopped, so this much is reserved beforehand.
    merge_bytes: usize,
    allocations: AllocationMeter,
    memory: RefCell<Reservation>,
}

impl ReductionCharge {
    pub fn new(budget: &MemoryBudget, merge_bytes: usize) -> Result<Self> {
        let memory = RefCell::new(budget.reserve(merge_bytes).map_err(out_of_memory)?);
        Ok(ReductionCharge { merge_bytes, allocations: AllocationMeter::start(), memory })
    }
}

impl YieldCheck for ReductionCharge {
    fn check(&self) -> Result<()> {
        let held_bytes = self.allocations.net_bytes().try_into().unwrap_or(0);
        self.memory.borrow_mut().resize(self.merge_bytes.max(held_bytes)).map_err(out_of_memory)
    }
}

pub fn unexpected_response() -> Error {
    ErrorKind::Unavailable
        .because("a node sent the wrong kind of response; check that all run the same version")
}
