//! Keeping [`snapdex.keys`](snapdex_relay::key_table) up to date in every database that has the
//! extension, since any one of them may be dumped alone.
//!
//! The relay is connected to no database, so it starts a worker for each in turn. A transaction that
//! creates the table or writes it in SQL announces an unknown change, and its database is read again.

use std::collections::BTreeMap;
use std::time::Duration;

use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_relay::key_table::KeyTableContents;
use tokio::time::{Instant, sleep};

use super::Relay;
use super::main_thread::MainThread;
use crate::pg::DatabaseId;
use crate::pg::database_worker::{DatabaseWorker, WorkerKind};

const POLL_INTERVAL: Duration = Duration::from_millis(5);
const WORKER_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct KeyTables {
    /// The databases that may have the table, each with what that is known to hold.
    tables: BTreeMap<DatabaseId, Option<KeyTableContents>>,
    /// The worker, and what the relay knew when it started that.
    writer: Option<(DatabaseWorker, KeyTableContents)>,
}

impl KeyTables {
    /// Notes that a worker has done its task.
    pub fn complete(&mut self, database: DatabaseId, has_table: bool) {
        match self.writer.as_ref().filter(|(worker, _)| worker.database == database) {
            Some((_, contents)) if has_table => {
                self.tables.insert(database, Some(contents.clone()))
            }
            Some(_) => self.tables.remove(&database),
            None => None,
        };
    }
}

/// It fails only for a database with indexes, so that the owner of any other cannot hold up keys.
pub async fn sync(relay: &Relay, member: &NodeDiscovery) -> Result<(), String> {
    let contents = KeyTableContents::of(member);
    let wanted = contents.clone();
    for database in relay.ask_after_readers(move |it| it.outdated_key_tables(&wanted)).await {
        write(relay, database, contents.clone()).await;
    }
    let find_failure = move |it: &mut MainThread| {
        let outdated = it.outdated_key_tables(&contents);
        let mut indexed = it.log.wal_state.indexed_databases();
        let failed = indexed.find(|id| outdated.contains(id) || it.catalogues.is_due(*id))?;
        Some(format!(
            "snapdex.keys has yet to be written in the database {}; see pg_locks and \
             max_worker_processes",
            it.catalogues.get(failed)?.database.name
        ))
    };
    relay.ask(find_failure).await.map_or(Ok(()), Err)
}

async fn write(relay: &Relay, database: DatabaseId, contents: KeyTableContents) {
    let start = move |it: &mut MainThread| {
        let worker = DatabaseWorker::start(WorkerKind::KeyWriter, database, &[]);
        it.key_tables.writer = worker.ok().map(|worker| (worker, contents));
    };
    relay.ask(start).await;
    let deadline = Instant::now() + WORKER_TIMEOUT;
    let is_running = move |it: &mut MainThread| {
        let writer = &mut it.key_tables.writer;
        writer.take_if(|(worker, _)| !worker.is_running() || Instant::now() >= deadline);
        writer.is_some()
    };
    while relay.ask(is_running).await {
        sleep(POLL_INTERVAL).await;
    }
}

impl MainThread {
    fn outdated_key_tables(&mut self, wanted: &KeyTableContents) -> Vec<DatabaseId> {
        let tables = &mut self.key_tables.tables;
        tables.extend(
            std::mem::take(&mut self.catalogues.newly_read).into_iter().map(|it| (it, None)),
        );
        tables.retain(|&database, _| self.catalogues.get(database).is_some());
        let outdated = tables.iter().filter(|(_, held)| held.as_ref() != Some(wanted));
        outdated.map(|(&database, _)| database).collect()
    }
}
