//! This node's share of a search: the proof, the views and the execution.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdex_index::{State, Unproven};
use snapdex_mvcc::{Generation, ShardId, Snapshot};
use snapdex_protocol::map::Layout;
use snapdex_protocol::requests;
use snapdex_query::{Body, Request};
use snapdex_schema::{Error, ErrorKind, Result};
use snapdex_search::{Partial, Round};
use snapdex_segment::{View, are_sound};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::shards::Shards;

/// How long a replica may take to catch up before the coordinator is told to look elsewhere.
const PATIENCE: Duration = Duration::from_millis(250);
/// Searches that may wait for each core. Beyond this, refusing at once is kinder.
const QUEUE_PER_CORE: usize = 512;

/// Asks a node for one round over some of its shards.
#[derive(Serialize, Deserialize)]
pub struct SearchShare {
    pub generation: Generation,
    pub shards: Vec<u16>,
    pub snapshot: Snapshot,
    /// The request's JSON, which the node parses within the same limits as the coordinator did.
    pub body: String,
    pub now_micros: i64,
    pub round: Round,
    pub timeout: Duration,
}

requests! {
    SearchShare = 40 => Result<Partial, Setback>;
}

/// Why a share has no result.
#[derive(Debug, Serialize, Deserialize)]
pub enum Setback {
    /// These shards have not proved that they are caught up. Other replicas may.
    Behind(Vec<u16>),
    /// The search has failed.
    Failed(Error),
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        Setback::Failed(error)
    }
}

/// Runs searches over this node's replicas, one to a core.
pub struct Executor {
    shards: Arc<Shards>,
    cores: Arc<Semaphore>,
    queue: Semaphore,
}

impl Executor {
    pub fn new(shards: Arc<Shards>, cores: usize) -> Self {
        let queue = Semaphore::new(QUEUE_PER_CORE * cores);
        Executor { shards, cores: Arc::new(Semaphore::new(cores)), queue }
    }

    /// Whether this node's replica of `shard` is likely to answer promptly.
    pub fn seems_current(&self, shard: ShardId) -> bool {
        self.shards.get(shard).is_some_and(|hosted| hosted.seems_current())
    }

    /// Answers another node's coordinator.
    pub async fn serve(&self, share: SearchShare, layout: Arc<Layout>) -> Result<Partial, Setback> {
        let SearchShare { generation, shards, snapshot, body, now_micros, round, timeout } = share;
        let deadline = super::Deadline::after(Some(timeout)).instant().into_std();
        self.run(generation, &shards, Arc::new(snapshot), move |views| {
            let mapping = &layout.definition.mapping;
            let request = Request::parse(&Body::parse(&body)?, mapping, now_micros)?;
            snapdex_search::execute(&request, mapping, &round, views, deadline)
        })
        .await
    }

    /// Runs `work` over what `snapshot` sees in all of `shards`, or not at all.
    pub async fn run<T: Send + 'static>(
        &self,
        generation: Generation,
        shards: &[u16],
        snapshot: Arc<Snapshot>,
        work: impl FnOnce(&[View]) -> Result<T> + Send + 'static,
    ) -> Result<T, Setback> {
        let _place = self.queue.try_acquire().map_err(|_| {
            ErrorKind::Overloaded.because("too many searches are waiting; try again shortly")
        })?;

        let until = Instant::now() + PATIENCE;
        let (mut states, mut behind) = (Vec::with_capacity(shards.len()), Vec::new());
        for &number in shards {
            let hosted = timeout_at(until, self.shards.wait_for(ShardId { generation, number }));
            let proven = match hosted.await {
                Ok(hosted) => hosted.proven(&snapshot, until).await,
                Err(_) => Err(Unproven::Behind),
            };
            match proven {
                Ok(state) => states.push(state),
                Err(Unproven::Behind) => behind.push(number),
                Err(unproven) => return Err(refusal(unproven).into()),
            }
        }
        if !behind.is_empty() {
            return Err(Setback::Behind(behind));
        }
        expect_sound(shards, &states)?;

        let core = self.cores.clone().acquire_owned().await;
        let read = states.clone();
        let result = tokio::task::spawn_blocking(move || {
            let _core = core;
            let mut views = Vec::new();
            for state in read {
                views.extend(state.views(&snapshot).map_err(refusal)?);
            }
            work(&views)
        });
        let failed = |_| ErrorKind::Unavailable.because("the search failed; see the node's log");
        let result = result.await;
        expect_sound(shards, &states)?;
        Ok(result.map_err(failed)??)
    }
}

/// Whatever came of reading a damaged segment is thrown away, and other replicas are tried.
fn expect_sound(shards: &[u16], states: &[State]) -> Result<(), Setback> {
    if are_sound(states.iter().flat_map(State::segments)) {
        return Ok(());
    }
    let damaged = shards.iter().zip(states).filter(|(_, state)| !state.is_sound());
    Err(Setback::Behind(damaged.map(|(&number, _)| number).collect()))
}

fn refusal(unproven: Unproven) -> Error {
    let kind = match unproven {
        Unproven::Closed => ErrorKind::SnapshotClosed,
        Unproven::Behind | Unproven::Failed(_) => ErrorKind::Unavailable,
    };
    kind.because(unproven.to_string())
}
