//! This node's share of a search: the proof, the views and the execution.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdex_index::{State, Unproven};
use snapdex_mvcc::{Generation, ShardId, Snapshot};
use snapdex_planted::Bug;
use snapdex_protocol::map::Layout;
use snapdex_protocol::{Message, requests};
use snapdex_query::Memo;
use snapdex_schema::{Error, ErrorKind, Result};
use snapdex_search::{CacheLimits, Caches, Partial, Round};
use snapdex_segment::{View, are_sound};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::Deadline;
use super::cores::{Cores, Standing, Turn};
use super::interlude::{Interlude, Progress, ShareId};
use super::outlook::News;
use super::question::Question;
use crate::shards::Shards;

/// How long a replica may take to catch up before the coordinator is told to look elsewhere.
const PATIENCE: Duration = Duration::from_millis(250);

/// Names one giving of a share to a node. It is drawn at random.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ErrandId(pub u64);

/// What a share is run over.
#[derive(Serialize, Deserialize)]
pub struct Order {
    pub share: ShareId,
    pub generation: Generation,
    pub shards: Vec<u16>,
    pub snapshot: Arc<Snapshot>,
    /// How long ago the search began.
    pub age: Duration,
    /// Only a search's first round is refused for overload, or the earlier ones would be wasted.
    pub is_first_round: bool,
}

/// Asks a node for one round over some of its shards.
#[derive(Serialize, Deserialize)]
pub struct SearchShare {
    pub errand: ErrandId,
    pub order: Order,
    /// The request's JSON, which the node parses within the same limits as the coordinator did.
    pub body: Arc<str>,
    pub now_micros: i64,
    pub round: Arc<Round>,
    pub timeout: Duration,
}

/// Asks whether a share is past its proofs, and so needs only a core.
#[derive(Serialize, Deserialize)]
pub struct IsUnderWay(pub ErrandId);

/// Says that a share's result is no longer wanted.
#[derive(Serialize, Deserialize)]
pub struct CallOff(pub ErrandId);

requests! {
    SearchShare = 40 => (Result<Partial, Setback>, News);
    IsUnderWay = 58 => bool;
}

impl Message for CallOff {
    const METHOD: u16 = 57;
}

/// Why a share has no result.
#[derive(Debug, Serialize, Deserialize)]
pub enum Setback {
    /// These shards have not proved that they are caught up. Other replicas may.
    Behind(Vec<u16>),
    /// This shard's replica has stopped answering. The search fails if they all have.
    Broken(u16, Error),
    /// The search has failed.
    Failed(Error),
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        Setback::Failed(error)
    }
}

/// What a node has to search with.
#[derive(Clone, Copy)]
pub struct Means {
    pub cores: usize,
    pub cache_bytes: usize,
    /// Half is for requests and responses, and half for executing searches. They are kept apart so
    /// that clients who send or read slowly cannot stop the searches of other nodes.
    pub request_bytes: usize,
}

/// Runs searches over this node's replicas.
pub struct Executor {
    shards: Arc<Shards>,
    pub(super) cores: Cores,
    pub(super) caches: Arc<Caches>,
    pub(super) memo: Arc<Memo>,
    pub(super) interlude: Arc<Interlude>,
    /// The shares that other nodes wait for.
    errands: Mutex<HashMap<ErrandId, Arc<Errand>>>,
}

#[derive(Default)]
struct Errand {
    is_under_way: AtomicBool,
    called_off: Notify,
}

impl Executor {
    pub fn new(shards: Arc<Shards>, means: Means) -> std::io::Result<Self> {
        let Means { cores, cache_bytes, request_bytes } = means;
        let caches =
            Arc::new(Caches::new(CacheLimits { note_bytes: cache_bytes, ..Default::default() }));
        let (memo, errands) = Default::default();
        let interlude = Arc::new(Interlude::new(cores));
        Ok(Executor {
            shards,
            cores: Cores::new(cores, request_bytes / 2)?,
            caches,
            memo,
            interlude,
            errands,
        })
    }

    /// Whether this node's replica of `shard` is likely to answer promptly.
    pub(super) fn seems_current(&self, shard: ShardId) -> bool {
        self.shards.get(shard).is_some_and(|hosted| hosted.seems_current())
    }

    /// Answers another node's coordinator. `layout` is awaited here, so that it can be called off.
    pub(super) async fn serve(
        &self,
        share: SearchShare,
        layout: impl Future<Output = Option<Arc<Layout>>>,
    ) -> Result<Partial, Setback> {
        let SearchShare { errand: id, order, body, now_micros, round, timeout } = share;
        let (errand, deadline) = (Arc::new(Errand::default()), Deadline::after(Some(timeout)));
        self.errands.lock().insert(id, errand.clone());
        let behind = || Setback::Behind(order.shards.clone());
        let running = async {
            let layout = layout.await.ok_or_else(behind)?;
            let (caches, memo) = (self.caches.clone(), self.memo.clone());
            let question = move || {
                Question::new(&memo.parse(&body)?, layout, now_micros, deadline, caches)
                    .map(Arc::new)
            };
            self.reply(&order, &errand.is_under_way, round, question).await
        };
        let result = tokio::select! {
            biased;
            result = timeout_at(deadline.instant(), running) => result.ok(),
            () = errand.called_off.notified() => None,
        };
        self.errands.lock().remove(&id);
        result.ok_or_else(behind)?
    }

    pub(super) fn is_under_way(&self, id: ErrandId) -> bool {
        self.errands.lock().get(&id).is_some_and(|errand| errand.is_under_way.load(Relaxed))
    }

    pub(super) fn call_off(&self, id: ErrandId) {
        self.errands.lock().get(&id).inspect(|errand| errand.called_off.notify_one());
    }

    /// Replies to one round, going on from the last if this node still has what it found then.
    pub(super) async fn reply(
        &self,
        order: &Order,
        is_under_way: &AtomicBool,
        round: Arc<Round>,
        question: impl FnOnce() -> Result<Arc<Question>> + Send + 'static,
    ) -> Result<Partial, Setback> {
        let (id, interlude) = (order.share, self.interlude.clone());
        if let Some(Progress { question, states, views, findings }) = interlude.take(id) {
            let work = move |turn| {
                let mut share = question.share(&views, turn);
                share.resume(findings);
                share.reply(&round)
            };
            return self.run_over(order, &states, is_under_way, work).await;
        }
        let work = move |states, views: Vec<View>, turn| {
            let question = question()?;
            let mut share = question.share(&views, turn);
            let partial = share.reply(&round)?;
            if let Some(findings) = share.into_findings().filter(|_| partial.awaits_statistics()) {
                interlude.keep(id, Progress { question, states, views, findings });
            }
            Ok(partial)
        };
        self.run(order, is_under_way, work).await
    }

    /// Runs `work` over what the snapshot sees in all of the order's shards, or not at all.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        order: &Order,
        is_under_way: &AtomicBool,
        work: impl FnOnce(Arc<[State]>, Vec<View>, Turn) -> Result<T> + Send + 'static,
    ) -> Result<T, Setback> {
        let states: Arc<[State]> = self.prove(order).await?.into();
        let (snapshot, read) = (order.snapshot.clone(), states.clone());
        let work = move |turn| {
            let mut views = Vec::new();
            for state in read.iter() {
                views.extend(state.views(&snapshot).map_err(refusal)?);
            }
            work(read, views, turn)
        };
        self.run_over(order, &states, is_under_way, work).await
    }

    /// Runs `work` that reads these proven states, when it has a core.
    async fn run_over<T: Send + 'static>(
        &self,
        order: &Order,
        states: &[State],
        is_under_way: &AtomicBool,
        work: impl FnOnce(Turn) -> Result<T> + Send + 'static,
    ) -> Result<T, Setback> {
        expect_sound(&order.shards, states)?;
        if order.is_first_round {
            self.cores.admit()?;
        }
        is_under_way.store(true, Relaxed);
        let standing = Standing { age: order.age, is_writer: order.snapshot.own.is_some() };
        let result = self.cores.run(standing, work).await;
        expect_sound(&order.shards, states)?;
        Ok(result?)
    }

    async fn prove(&self, order: &Order) -> Result<Vec<State>, Setback> {
        let until = Instant::now() + PATIENCE;
        let (mut states, mut behind) = (Vec::with_capacity(order.shards.len()), Vec::new());
        for &number in &order.shards {
            let shard = ShardId { generation: order.generation, number };
            let hosted = match self.shards.get(shard) {
                Some(hosted) => Ok(hosted),
                None => timeout_at(until, self.shards.wait_for(shard)).await,
            };
            let proven = match hosted {
                Ok(hosted) => hosted.proven(&order.snapshot, until).await,
                Err(_) => Err(Unproven::Behind),
            };
            match proven {
                Ok(state) => states.push(state),
                Err(Unproven::Behind) if Bug::FailedShardLeftOut.is_planted() => {}
                Err(Unproven::Behind) => behind.push(number),
                Err(Unproven::Closed) => return Err(refusal(Unproven::Closed).into()),
                Err(failed) => return Err(Setback::Broken(number, refusal(failed))),
            }
        }
        if behind.is_empty() { Ok(states) } else { Err(Setback::Behind(behind)) }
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
