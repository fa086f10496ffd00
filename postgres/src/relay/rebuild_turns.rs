//! How long an automatic rebuild may wait for its table's earlier writers.
//!
//! An attempt that gives up gains nothing for its own index, since the next one meets later writers. But
//! rebuilds run one at a time. So one waits without a limit while no other index is stale, and otherwise
//! for a turn, which grows until it outlasts the writers.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::Relay;
use super::main_thread::MainThread;
use crate::pg::ServerTable;
use crate::pg::database_worker::{DatabaseWorker, WorkerKind};

/// The turn while some stale index has had none.
const SHORT_TURN: Duration = Duration::from_secs(2);
const FIRST_LONG_TURN: Duration = Duration::from_secs(60);
const TURN_GROWTH: u32 = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct RebuildTurns {
    /// The next long turn of each stale index that has been tried.
    long_turns: BTreeMap<ServerTable, Duration>,
    attempt: Option<Attempt>,
}

struct Attempt {
    table: ServerTable,
    worker: DatabaseWorker,
    /// When the worker was last seen not to be waiting for a writer.
    unblocked_at: Instant,
    has_made_way: bool,
    has_exited: bool,
}

impl Relay {
    /// Makes one attempt to rebuild a stale index.
    pub(super) async fn attempt_rebuild(&self, index: String) -> Result<(), &'static str> {
        self.ask(move |it| it.start_rebuild(&index)).await?;
        loop {
            match self.ask(MainThread::poll_rebuild).await {
                Some(outcome) => return outcome,
                None => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }
}

impl MainThread {
    fn start_rebuild(&mut self, index: &str) -> Result<(), &'static str> {
        let stale = self.generations.to_rebuild();
        let RebuildTurns { long_turns, attempt } = &mut self.rebuilds;
        long_turns.retain(|table, _| stale.contains_key(table));
        if let Some((&table, _)) = stale.iter().find(|(_, name)| *name == index) {
            long_turns.entry(table).or_insert(FIRST_LONG_TURN);
            let worker =
                DatabaseWorker::start(WorkerKind::Rebuilder, table.database, &[table.table.0])?;
            *attempt = Some(Attempt {
                table,
                worker,
                unblocked_at: Instant::now(),
                has_made_way: false,
                has_exited: false,
            });
        }
        Ok(())
    }

    /// The attempt's outcome, once it has ended.
    fn poll_rebuild(&mut self) -> Option<Result<(), &'static str>> {
        let stale = self.generations.to_rebuild();
        let RebuildTurns { long_turns, attempt } = &mut self.rebuilds;
        long_turns.retain(|table, _| stale.contains_key(table));
        // This round's snapshot is the first that is sure to include the worker's commit.
        if let Some(ended) = attempt.take_if(|it| it.has_exited) {
            return Some(match (stale.contains_key(&ended.table), ended.has_made_way) {
                (false, _) => Ok(()),
                (true, true) => Err("it made way for other rebuilds while it waited for a writer"),
                (true, false) => Err("see what the snapdex rebuilder wrote in PostgreSQL's log"),
            });
        }
        let Some(attempt) = attempt else { return Some(Ok(())) };
        attempt.has_exited = !attempt.worker.is_running();
        if !attempt.worker.waits_for_lock() {
            attempt.unblocked_at = Instant::now();
        }
        if !attempt.has_made_way && stale.keys().any(|&it| it != attempt.table) {
            let waited = attempt.unblocked_at.elapsed();
            attempt.has_made_way = long_turns.len() < stale.len() && waited >= SHORT_TURN;
            if let Some(turn) = long_turns.get_mut(&attempt.table).filter(|it| waited >= **it) {
                *turn *= TURN_GROWTH;
                attempt.has_made_way = true;
            }
            if attempt.has_made_way {
                attempt.worker.terminate();
            }
        }
        None
    }
}
