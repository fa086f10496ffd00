//! The record of one search's waits. It is task-local, so any code that runs for the search can add
//! to it. Each wait is also a `tracing` span, at the level `debug`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdex_mvcc::Generation;
use snapdex_protocol::MemberId;
use snapdex_search::ExecutionPhase;
use tokio::time::Instant;
use tracing::{Span, debug_span};

/// A search that retries for long keeps at least this many of its leaf requests, the slowest.
const KEPT_LEAF_REQUESTS: usize = 512;

tokio::task_local! {
    pub(super) static CURRENT: SharedTrace;
}

pub type SharedTrace = Arc<Mutex<SearchTrace>>;

/// What the root of a search is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It waits for the database to give a snapshot.
    Snapshot,
    /// It waits for at least one leaf.
    Leaves,
    /// It has the answer, and waits for the map's voters to confirm the database's epoch.
    Epoch,
    /// Anything else: binding the query, reducing, printing, and the pauses between retries.
    Root,
}

/// Where a leaf spent its time on one request. The parts do not overlap.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LeafTimings {
    /// Until its replicas had caught up to the snapshot.
    pub catch_up: Duration,
    /// Without a core, at first or after giving way to other searches.
    pub queue: Duration,
    /// Reading blocks that were not in memory.
    pub disk: Duration,
    /// On a core, in each [`ExecutionPhase`].
    pub phases: [Duration; 4],
}

/// A request to a leaf that has ended.
#[derive(Clone)]
pub struct LeafRequestRecord {
    pub node: MemberId,
    pub generation: Generation,
    pub shards: Vec<u16>,
    pub took: Duration,
    /// There are none if it failed or was abandoned.
    pub timings: Option<LeafTimings>,
}

/// What has happened to one search so far.
#[derive(Clone)]
pub struct SearchTrace {
    pub stage: Stage,
    stage_began: Instant,
    /// Leaf requests overlap. The stage lasts until the last of its timers is dropped.
    open_timers: usize,
    spent: [Duration; Stage::ALL.len()],
    pub indexes: Vec<(String, Generation)>,
    pub leaf_requests: Vec<LeafRequestRecord>,
}

/// Keeps the current search in a stage until it is dropped.
pub struct StageTimer {
    trace: Option<SharedTrace>,
    began: Instant,
    _span: Span,
}

/// Records a leaf request when it is dropped, so that one which is abandoned is recorded too.
pub struct LeafRequestTimer {
    stage: StageTimer,
    record: Option<LeafRequestRecord>,
}

impl Stage {
    pub const ALL: [Stage; 4] = [Stage::Snapshot, Stage::Leaves, Stage::Epoch, Stage::Root];

    pub fn name(self) -> &'static str {
        match self {
            Stage::Snapshot => "snapshot",
            Stage::Leaves => "leaves",
            Stage::Epoch => "epoch",
            Stage::Root => "root",
        }
    }

    pub fn enter(self) -> StageTimer {
        self.enter_with(debug_span!("wait", stage = self.name()))
    }

    fn enter_with(self, span: Span) -> StageTimer {
        let trace = CURRENT.try_with(Arc::clone).ok();
        let began = Instant::now();
        if let Some(trace) = &trace {
            let mut trace = trace.lock();
            trace.open_timers += 1;
            trace.switch_to(self, began);
        }
        StageTimer { trace, began, _span: span }
    }
}

impl Drop for StageTimer {
    fn drop(&mut self) {
        let Some(trace) = &self.trace else { return };
        let mut trace = trace.lock();
        trace.open_timers -= 1;
        if trace.open_timers == 0 {
            trace.switch_to(Stage::Root, Instant::now());
        }
    }
}

impl LeafRequestTimer {
    /// The leaf's own span has the same `attempt`.
    pub fn start(attempt: u64, node: MemberId, generation: Generation, shards: &[u16]) -> Self {
        let stage = Stage::Leaves.enter_with(debug_span!("leaf_request", attempt, ?shards));
        let shards = shards.to_vec();
        let record =
            LeafRequestRecord { node, generation, shards, took: Duration::ZERO, timings: None };
        LeafRequestTimer { stage, record: Some(record) }
    }

    pub fn succeed(mut self, timings: LeafTimings) {
        if let Some(record) = &mut self.record {
            record.timings = Some(timings);
        }
    }
}

impl Drop for LeafRequestTimer {
    fn drop(&mut self) {
        if let (Some(trace), Some(record)) = (&self.stage.trace, self.record.take()) {
            trace.lock().add(LeafRequestRecord { took: self.stage.began.elapsed(), ..record });
        }
    }
}

impl LeafTimings {
    pub fn spent(&self, phase: ExecutionPhase) -> Duration {
        self.phases[phase as usize]
    }

    /// All the time on a core.
    pub fn execute(&self) -> Duration {
        self.phases.into_iter().fold(Duration::ZERO, Duration::saturating_add)
    }

    pub fn total(&self) -> Duration {
        let parts = [self.catch_up, self.queue, self.disk, self.execute()];
        parts.into_iter().fold(Duration::ZERO, Duration::saturating_add)
    }
}

impl LeafRequestRecord {
    /// What the leaf does not account for: the network, and the queues at either end of it.
    pub fn transit(&self) -> Option<Duration> {
        Some(self.took.saturating_sub(self.timings?.total()))
    }
}

/// Notes that the current search reads an index.
pub fn note_index(name: &str, generation: Generation) {
    let _ = CURRENT.try_with(|trace| {
        let indexes = &mut trace.lock().indexes;
        match indexes.iter_mut().find(|(known, _)| known == name) {
            Some((_, known)) => *known = generation,
            None => indexes.push((name.into(), generation)),
        }
    });
}

impl SearchTrace {
    pub fn new(began: Instant) -> SearchTrace {
        SearchTrace {
            stage: Stage::Root,
            stage_began: began,
            open_timers: 0,
            spent: Default::default(),
            indexes: Vec::new(),
            leaf_requests: Vec::new(),
        }
    }

    /// Ends the current stage at `now`.
    pub fn switch_to(&mut self, stage: Stage, now: Instant) {
        self.spent[self.stage as usize] += now - self.stage_began;
        self.stage = stage;
        self.stage_began = now;
    }

    pub fn spent(&self, stage: Stage) -> Duration {
        self.spent[stage as usize]
    }

    pub fn total(&self) -> Duration {
        self.spent.iter().sum()
    }

    pub fn index_names(&self) -> String {
        Vec::from_iter(self.indexes.iter().map(|(name, _)| name.as_str())).join(",")
    }

    fn add(&mut self, record: LeafRequestRecord) {
        if self.leaf_requests.len() == 2 * KEPT_LEAF_REQUESTS {
            self.leaf_requests.sort_unstable_by_key(|record| std::cmp::Reverse(record.took));
            self.leaf_requests.truncate(KEPT_LEAF_REQUESTS);
        }
        self.leaf_requests.push(record);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn waits_that_overlap_are_counted_once_and_the_stages_add_up() {
        let seconds = Duration::from_secs;
        let trace = Arc::new(Mutex::new(SearchTrace::new(Instant::now())));
        let search = async {
            let snapshot = Stage::Snapshot.enter();
            advance(seconds(1)).await;
            drop(snapshot);
            advance(seconds(2)).await;
            let first = Stage::Leaves.enter();
            let _second = Stage::Leaves.enter();
            advance(seconds(4)).await;
            drop(first);
            advance(seconds(8)).await;
        };
        CURRENT.scope(trace.clone(), search).await;
        let trace = trace.lock();
        assert_eq!(Stage::ALL.map(|stage| trace.spent(stage)), [1, 12, 0, 2].map(seconds));
    }
}
