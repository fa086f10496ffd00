//! The databases that have indexes of an earlier release, whose columns have no
//! [marks](snapdex_relay::column_marks) yet. A worker visits each in turn, until it has marked them all.

use std::collections::VecDeque;

use super::catalogues::Catalogues;
use crate::pg::DatabaseId;
use crate::pg::database_worker::{DatabaseWorker, WorkerKind};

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

    /// Starts the next worker, unless one is running.
    pub fn run_marker(&mut self, catalogues: &Catalogues) {
        if self.marker.as_mut().is_some_and(DatabaseWorker::is_running) {
            return;
        }
        self.databases.retain(|&it| catalogues.get(it).is_some());
        self.marker = self.databases.pop_front().and_then(|database| {
            self.databases.push_back(database);
            DatabaseWorker::start(WorkerKind::ColumnMarker, database, &[]).ok()
        });
    }
}
