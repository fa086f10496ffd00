//! The root of aggregations over several indexes. Each round goes to the leaves of them all.

use std::cell::RefCell;
use std::sync::Arc;

use futures::future::try_join_all;
use snapdex_protocol::map::ClusterMap;
use snapdex_schema::Result;
use snapdex_search::{JointAggregations, RoundResponse};
use tokio::sync::watch;
use tokio::time::sleep;

use super::attempts::{self, LeafAssignment};
use super::leaf_messages::{LeafError, LeafResponse, LeafWork};
use super::out_of_memory;
use super::plan::SearchPlan;
use super::replica_costs::ReplicaCosts;
use super::root::{RETRY_PAUSE, ReductionCharge, have_replicas_moved, unexpected_response};

/// A leaf, with the place of its index among the plans.
type LeafOfIndex = (usize, Arc<LeafAssignment>);

/// Returns the `aggregations` of the response. Like [`root::run`](super::root::run), it returns `None`
/// if the plans are outdated, and the caller enforces the deadline.
pub async fn run(
    plans: &[SearchPlan<'_>],
    map: &watch::Receiver<Arc<ClusterMap>>,
) -> Result<Option<String>> {
    loop {
        match run_on_a_selection(plans).await {
            Ok(json) => return Ok(Some(json)),
            Err(LeafError::Failed(error)) => return Err(error),
            Err(_) if plans.iter().any(|it| have_replicas_moved(it, &map.borrow())) => {
                return Ok(None);
            }
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}

async fn run_on_a_selection(plans: &[SearchPlan<'_>]) -> Result<String, LeafError> {
    let mut leaves = Vec::new();
    for (index, plan) in plans.iter().enumerate() {
        let selection = ReplicaCosts::new(plan, &[]).select(&plan.shards);
        leaves.extend(selection.into_iter().map(|node| (index, LeafAssignment::new(node))));
    }
    let budget = plans[0].leaves.local.scheduler.memory();
    let requests: Vec<_> = plans.iter().map(|plan| &plan.request.parsed).collect();
    let merge_bytes = budget.max_request_bytes() / 2;
    let mut joint =
        JointAggregations::new(&requests, plans[0].request.mapping(), leaves.len(), merge_bytes)?;
    while !joint.is_complete() {
        let responses = run_round(plans, &joint, &mut leaves).await?;
        let merge_bytes = responses.iter().map(|(_, response)| response.merge_bytes()).sum();
        joint.absorb(responses, ReductionCharge::new(budget, merge_bytes)?)?;
    }
    let memory = RefCell::new(budget.empty_reservation());
    Ok(joint.finish(&|size_bytes| memory.borrow_mut().resize(size_bytes).map_err(out_of_memory))?)
}

/// Nodes that take over a leaf's shards replace it in `leaves`.
async fn run_round(
    plans: &[SearchPlan<'_>],
    joint: &JointAggregations<'_>,
    leaves: &mut Vec<LeafOfIndex>,
) -> Result<Vec<(usize, RoundResponse)>, LeafError> {
    // The search has been admitted, and has its hits already.
    let work = |round| LeafWork::Round { round: Arc::new(round), is_first: false };
    let works: Vec<_> = joint.round().into_iter().map(|round| round.map(work)).collect();
    let mut asked = Vec::new();
    let mut running = Vec::new();
    for (at, (index, leaf)) in leaves.iter().enumerate() {
        let Some(work) = &works[*index] else { continue };
        asked.push((at, *index));
        running.push(attempts::run(&plans[*index], work, vec![leaf.clone()]));
    }
    let mut responses = Vec::new();
    let mut added = Vec::new();
    for (of_leaf, (at, index)) in try_join_all(running).await?.into_iter().zip(asked) {
        for (number, (leaf, response)) in of_leaf.into_iter().flatten().enumerate() {
            let LeafResponse::Partial(response) = response else { Err(unexpected_response())? };
            if number == 0 {
                leaves[at] = (index, leaf);
                responses.push((index, response));
            } else {
                leaves.push((index, leaf));
                added.push((index, response));
            }
        }
    }
    responses.append(&mut added);
    Ok(responses)
}
