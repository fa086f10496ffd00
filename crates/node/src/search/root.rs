//! The root of one search: it selects the replicas, sends the rounds, and merges the responses.
//!
//! Shards that other nodes took over stay with those nodes for the later rounds. If no node can take
//! them over, the search starts again with a new selection.

use std::future::poll_fn;
use std::ops::ControlFlow::{self, Break, Continue};
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use snapdex_mvcc::Snapshot;
use snapdex_protocol::map::Layout;
use snapdex_query::Body;
use snapdex_schema::{Error, ErrorKind, Result};
use snapdex_search::{Gather, Round, Step};
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::attempts::{self, Assignment};
use super::costs::{Failures, ReplicaCosts};
use super::leaf::{LeafError, LeafResponse, Work};
use super::leaves::Leaves;
use super::pruning::shards_to_visit;
use super::request::{BoundRequest, Response};

const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A round that has so many asks, over all its leaves, takes milliseconds to send and to add up.
const LARGE_ROUND_ASKS: usize = 10_000;

/// One search in progress, on the node that received it.
pub struct Root<'a> {
    pub leaves: &'a Leaves,
    pub layout: &'a Arc<Layout>,
    pub request: &'a Arc<BoundRequest>,
    pub snapshot: Arc<Snapshot>,
    pub failures: Failures,
    shards: Vec<u16>,
    body: &'a Body,
    /// The body as JSON, if another node has needed it.
    text: OnceLock<Arc<str>>,
}

impl<'a> Root<'a> {
    pub fn new(
        leaves: &'a Leaves,
        layout: &'a Arc<Layout>,
        body: &'a Body,
        request: &'a Arc<BoundRequest>,
        snapshot: Arc<Snapshot>,
    ) -> Self {
        Root {
            leaves,
            layout,
            request,
            snapshot,
            failures: Failures::default(),
            shards: shards_to_visit(&request.parsed, &layout.definition),
            body,
            text: OnceLock::new(),
        }
    }

    /// The body, as other nodes are sent it.
    pub fn text(&self) -> Arc<str> {
        self.text.get_or_init(|| self.body.to_text().into()).clone()
    }

    /// The longest wait for a core among the nodes that the search would now be sent to.
    pub fn queueing_delay(&self) -> Duration {
        ReplicaCosts::new(self, &[]).queueing_delay(&self.shards)
    }

    /// Goes on until there is a response or an error. After a leaf has failed, it stops with neither
    /// if its layout `is_outdated`. It does not watch the time.
    pub async fn run(&self, is_outdated: impl Fn() -> bool) -> Result<Option<Response>> {
        for tries in 1.. {
            let selection = ReplicaCosts::new(self, &[]).select(&self.shards);
            match self.run_on(selection.into_iter().map(Assignment::new).collect()).await {
                Ok(response) => return Ok(Some(response)),
                Err(LeafError::Failed(error)) => return Err(error),
                Err(LeafError::Behind(_) | LeafError::Broken(..)) if is_outdated() => break,
                Err(_) if tries > 1 => sleep(RETRY_PAUSE).await,
                Err(_) => {}
            }
        }
        Ok(None)
    }

    async fn run_on(&self, mut leaves: Vec<Arc<Assignment>>) -> Result<Response, LeafError> {
        if leaves.len() == 1 {
            let mut responses = attempts::run(self, &Work::Whole, leaves).await?;
            return match responses.pop().and_then(|mut of_leaf| of_leaf.pop()) {
                Some((_, LeafResponse::Whole(response))) => Ok(response),
                _ => Err(unexpected_response().into()),
            };
        }
        let (mut gather, mut round) =
            Gather::new(&self.request.parsed, self.request.mapping(), leaves.len());
        let mut is_first = true;
        loop {
            let is_large = round.asks() * leaves.len() > LARGE_ROUND_ASKS;
            let running = self.run_round(&mut gather, &mut leaves, round, is_first);
            match blocking_if(is_large, running).await? {
                Continue(next) => round = next,
                Break(response) => return Ok(response),
            }
            is_first = false;
        }
    }

    /// Sends one round and merges what comes back. Returns the response, or else the next round.
    async fn run_round(
        &self,
        gather: &mut Gather<'_>,
        leaves: &mut Vec<Arc<Assignment>>,
        round: Round,
        is_first: bool,
    ) -> Result<ControlFlow<Response, Round>, LeafError> {
        let asked = gather.asked().to_vec();
        self.leaves.rounds.inc();
        self.leaves.requests.inc_by(asked.len() as u64);
        let work = Work::Round { round: Arc::new(round), is_first };
        let assignments = asked.iter().map(|&at| leaves[at].clone()).collect();
        let responses = attempts::run(self, &work, assignments).await?;

        // If several nodes took over a leaf's shards, the first takes its place in the list. The others
        // are added at the end, which is where the gatherer expects their responses.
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
                    gather.add_share();
                    leaves.push(assignment);
                    added.push(partial);
                }
            }
        }
        partials.append(&mut added);
        Ok(match gather.absorb(partials)? {
            Step::Again(next) => Continue(next),
            Step::Done(answer) => Break(self.request.print(&answer)),
        })
    }

    /// The error for when the time is up.
    pub fn timeout_error(&self) -> Error {
        let name = &self.layout.definition.name;
        self.request.deadline.missed(&match self.failures.last_shard() {
            Some(shard) => {
                format!("no replica of shard {shard} of [{name}] proved that it is caught up")
            }
            None => format!("the search of [{name}] did not finish"),
        })
    }
}

fn unexpected_response() -> Error {
    ErrorKind::Unavailable
        .because("a node sent the wrong kind of response; check that all run the same version")
}

/// Has the runtime give its other tasks, such as reading from peers, to another thread meanwhile.
async fn blocking_if<T>(is_slow: bool, work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    match is_slow {
        true => poll_fn(|context| block_in_place(|| work.as_mut().poll(context))).await,
        false => work.await,
    }
}
