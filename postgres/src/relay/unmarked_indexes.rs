//! The databases that have indexes of an earlier release, whose columns have no
//! [marks](snapdex_relay::column_marks) yet. A worker visits each in turn, until it has marked them all.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use crate::pg::database_worker::{DatabaseWorker, WorkerKind};
use crate::pg::shared_memory::RelaySharedCounters;
use crate::pg::{Database, DatabaseId, Snapshot, worker};

/// How often a relay that waits for the cluster looks after its marker.
const WAITING_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct UnmarkedIndexes {
    databases: VecDeque<DatabaseId>,
    marker: Option<DatabaseWorker>,
}

impl UnmarkedIndexes {
    pub fn record(&mut self, database: DatabaseId, lacks_marks: bool) {
        self.databases.retain(|&it| it != database);
        self.databases.extend(lacks_marks.then_some(database));
    }

    /// Starts the next worker, unless one is running. It forgets the databases that no longer exist.
    pub fn run_marker(
        &mut self,
        shared: &RelaySharedCounters,
        exists: impl Fn(DatabaseId) -> bool,
    ) {
        if self.marker.as_mut().is_some_and(DatabaseWorker::is_running) {
            return;
        }
        let marked = DatabaseId(shared.marked_database.swap(0, SeqCst));
        self.databases.retain(|&it| it != marked && exists(it));
        self.marker = self.databases.pop_front().and_then(|database| {
            self.databases.push_back(database);
            DatabaseWorker::start(WorkerKind::ColumnMarker, database, &[]).ok()
        });
    }
}

/// The same for a relay that is waiting for the cluster. It has read no catalogue, so any database may
/// have such indexes.
pub struct MarksWhileWaiting {
    unmarked: Option<UnmarkedIndexes>,
    last_step: Instant,
}

impl MarksWhileWaiting {
    pub fn new() -> MarksWhileWaiting {
        MarksWhileWaiting { unmarked: None, last_step: Instant::now() }
    }

    pub fn step(&mut self, shared: &RelaySharedCounters) {
        let is_done = self.unmarked.as_ref().is_some_and(|it| it.databases.is_empty());
        if is_done || self.last_step.elapsed() < WAITING_INTERVAL {
            return;
        }
        self.last_step = Instant::now();
        let Some(all) = worker::in_transaction(|| Database::try_list(&Snapshot::executing()))
        else {
            return;
        };
        let open = Vec::from_iter(all.iter().filter(|it| it.allows_connections).map(|it| it.id));
        let first = || UnmarkedIndexes { databases: open.clone().into(), marker: None };
        self.unmarked.get_or_insert_with(first).run_marker(shared, |it| open.contains(&it));
    }
}
