//! Gives decoded commits their positions, in the order of the WAL.
//!
//! ```text
//!   decoder ─► the shards have the changes ─► one entry of the log ─► the feed and the shared state
//! ```
//!
//! The stages overlap, and each takes all that has gathered, so the busier the database, the more
//! commits share a round of Raft and an entry.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use snapdex_mvcc::{FeedEvent, Generation};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::log::Log;
use crate::tenure::{DecodedCommit, Ended, Retirement, State, Step, Tenure};
use crate::tokens::TokenMessage;
use crate::writer::RETRY_PAUSE;

/// The most steps that wait in each stage.
pub const MAX_STEPS: usize = 8192;
/// The log's session is used at least this often, or the server would take the lock away.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// So much WAL that concerns no index is worth an entry, which lets the slot go on.
const IDLE_WAL_BYTES: u64 = 1 << 20;

/// Passes the steps on in their order, each commit once its changes are durable.
pub async fn await_shards(tenure: &Tenure, mut decoded: mpsc::Receiver<Step>) -> Result<()> {
    let steps = futures::stream::poll_fn(|context| decoded.poll_recv(context));
    let mut durable = steps.map(prepare).buffered(MAX_STEPS);
    while let Some(step) = durable.next().await {
        tenure.steps.send(step).await.map_err(|_| Ended)?;
    }
    Ok(())
}

async fn prepare(mut step: Step) -> Step {
    if let Step::Commit(commit) = &mut step {
        commit.record = loop {
            match commit.writer.prepare().await {
                Ok(record) => break record,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        };
    }
    step
}

/// What takes effect once the entry has been written.
#[derive(Default)]
struct Effects {
    retired: Vec<(Generation, Retirement)>,
    has_new_generation: bool,
    needs_heartbeat: bool,
    tokens: Vec<TokenMessage>,
    callers: Vec<oneshot::Sender<()>>,
}

pub async fn run(tenure: &Tenure, mut log: Log, mut steps: mpsc::Receiver<Step>) -> Result<()> {
    let mut batch = Vec::new();
    let mut last_used = Instant::now();
    let mut logged = log.state.decoded.unwrap_or_default();
    loop {
        _ = timeout(HEARTBEAT_INTERVAL, steps.recv_many(&mut batch, MAX_STEPS)).await;
        let mut effects = Effects::default();
        batch.drain(..).for_each(|step| effects.add(step, &mut log, tenure));
        let decoded = log.state.decoded.unwrap_or_default();
        let is_idle = last_used.elapsed() >= HEARTBEAT_INTERVAL;
        let mut commits = Vec::new();
        if log.is_dirty() || (is_idle && decoded.0 >= logged.0 + IDLE_WAL_BYTES) {
            let (latest, echo) = {
                let state = tenure.state.lock();
                (state.latest.clone(), state.echo)
            };
            log.state.record_visible(&latest.snapshot);
            commits = log.write(&tenure.feed, echo.map(|it| it.floor)).await?;
            logged = decoded;
            last_used = Instant::now();
        } else if is_idle || effects.needs_heartbeat {
            log.session.batch_execute("").await?;
            last_used = Instant::now();
        }
        let mut state = tenure.state.lock();
        commits.into_iter().for_each(|(xid, position)| state.order.push(position, xid));
        effects.apply(&mut state, &log, tenure);
        if state.echo.is_some_and(|echo| echo.floor.position == log.sequence()) {
            state.resting_place = decoded.at_rest();
        }
        drop(state);
        tenure.applied.send_replace(decoded);
    }
}

impl Effects {
    fn add(&mut self, step: Step, log: &mut Log, tenure: &Tenure) {
        match step {
            Step::Commit(DecodedCommit { xid, end, writer, record, spoiled }) => {
                assert!(Some(end) > log.state.decoded, "a commit must not be applied twice");
                writer.disarm_abort();
                spoiled.into_iter().for_each(|(generation, why)| self.retire(generation, why, log));
                log.push_commit(xid, record.map(FeedEvent::Commit));
                log.state.decoded = Some(end);
            }
            Step::Reached(position) => log.state.decoded = log.state.decoded.max(Some(position)),
            Step::Token(message, _memory) => self.tokens.push(*message),
            Step::Serve(table, built, definition) => {
                // Only a generation that has been sent every commit may serve.
                let generation = built.capture.generation;
                if tenure.link.index(generation).is_some()
                    && self.retired.iter().all(|(retired, _)| *retired != generation)
                {
                    // After `alter_index`, the same generation goes on serving.
                    let old = log.push_generation(table, built, *definition);
                    if let Some(old) = old.filter(|it| it.capture.generation != generation) {
                        self.retired.push((old.capture.generation, Retirement::TableChanged));
                    }
                    self.has_new_generation = true;
                }
            }
            Step::Retire(generation, why) => self.retire(generation, why, log),
            Step::Horizon(horizon) => _ = log.push_event(Some(FeedEvent::Horizon(horizon))),
            Step::SetCleanup { automatic } => {
                log.state.is_cleanup_off = !automatic;
                log.require_checkpoint();
            }
            Step::Heartbeat => self.needs_heartbeat = true,
            Step::Notify(caller) => self.callers.push(caller),
        }
    }

    fn retire(&mut self, generation: Generation, why: Retirement, log: &mut Log) {
        let serving = &mut log.state.serving;
        if serving.values().any(|it| it.capture.generation == generation) {
            if why == Retirement::BuildFailed {
                return;
            }
            serving.retain(|_, it| it.capture.generation != generation);
            log.require_checkpoint();
        }
        self.retired.push((generation, why));
    }

    fn apply(self, state: &mut State, log: &Log, tenure: &Tenure) {
        let State { generations, latest, order, tokens, .. } = state;
        for &(generation, why) in &self.retired {
            let table = generations.captures().find(|(_, it)| it.generation == generation);
            let row = table.and_then(|(table, _)| latest.catalogue.get(table));
            if let Some(row) = row.filter(|_| why != Retirement::TableChanged) {
                generations.failures.insert(row.table, row.clone());
            }
            for build in generations.builds.values_mut() {
                build.capture.take_if(|it| it.generation == generation);
            }
            tenure.link.drop_generation(generation);
        }
        if self.has_new_generation || !self.retired.is_empty() {
            generations.serving.clone_from(&log.state.serving);
            for (table, build) in &mut generations.builds {
                let serving = generations.serving.get(table).map(|it| it.capture.generation);
                build.capture.take_if(|it| Some(it.generation) == serving);
            }
            tenure.captures_version.fetch_add(1, SeqCst);
            tenure.builds_wanted.notify_one();
            tenure.definitions_changed.notify_one();
        }
        for message in self.tokens {
            tokens.open(message, order, latest);
        }
        state.horizon.clone_from(&log.state.horizon);
        state.last_change = log.state.last_change;
        state.is_cleanup_off = log.state.is_cleanup_off;
        state.history.1 = log.sequence();
        state.last_checkpoint = log.last_checkpoint;
        self.callers.into_iter().for_each(|caller| _ = caller.send(()));
    }
}
