//! A workload that checks a cluster on separate hosts, while an operator injects faults.
//!
//! The other tests start their own processes, so they cannot cut a real machine's power or use a real
//! network. This one needs only addresses. Its writers keep a ledger of their transactions' outcomes, and
//! every answer is checked against the ledgers as it arrives. Any request may fail while the workload runs.
//! Afterwards the cluster must turn green, and the table and every node's index must hold exactly the
//! committed rows.

mod ledger;
mod readers;
mod run;
mod writer;

use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;

use crate::{Http, wait_for};
pub use run::{ClientEvent, EventCounts, Settings};
use run::{REST, SharedRunState, unix_seconds};
use writer::Writer;

const SEARCHERS_PER_NODE: usize = 2;
const BETWEEN_SEARCHES: Duration = Duration::from_millis(20);
const BETWEEN_READS_OF_THE_PIN: Duration = Duration::from_millis(200);
const BETWEEN_VERIFIES: Duration = Duration::from_secs(2);

/// Loads the cluster, printing the counts every second, until `is_enough`; then audits it. An error
/// means that the check could not be made. Violations are in the counts.
pub fn check(settings: &Settings, is_enough: impl Fn(&EventCounts) -> bool) -> Result<EventCounts> {
    let run = SharedRunState::new(settings)?;
    create_table(&run)?;
    let mut writers: Vec<_> = (0..settings.writers).map(|at| Writer::new(&run, at)).collect();
    thread::scope(|scope| {
        for writer in &mut writers {
            scope.spawn(|| writer.work());
        }
        start_readers(&run, scope);
        let _ending = StopClientsGuard(&run);
        while !is_enough(&run.counts()) {
            thread::sleep(Duration::from_secs(1));
            println!("{:.3}{}", unix_seconds(), run.counts());
        }
    });
    audit(&run, &mut writers)?;
    let counts = run.counts();
    ensure!(counts.of(ClientEvent::Acknowledged) > 0, "no commit was acknowledged");
    Ok(counts)
}

/// Stops the clients when it is dropped, so that a panic does not wait for them for ever.
struct StopClientsGuard<'a>(&'a SharedRunState<'a>);

impl Drop for StopClientsGuard<'_> {
    fn drop(&mut self) {
        self.0.end();
    }
}

fn create_table(run: &SharedRunState) -> Result<()> {
    let Settings { table, shards, .. } = run.settings;
    wait_for_green(run)?;
    let mut sql = wait_for("a session", || run.connect())?;
    sql.run(&format!(
        "CREATE TABLE {table} (id bigint PRIMARY KEY, writer bigint, amount bigint, note text)"
    ))?;
    let body = json!({"settings": {"number_of_shards": shards}, "mappings": {"properties": {
        "writer": {"type": "long"}, "amount": {"type": "long"}, "note": {"type": "text"},
    }}});
    sql.run(&format!("SELECT snapdex.create_index('{table}', '{body}')")).map(drop)
}

fn start_readers<'scope>(run: &'scope SharedRunState, scope: &'scope thread::Scope<'scope, '_>) {
    let addresses = &run.settings.http;
    for address in addresses.iter().cycle().take(addresses.len() * SEARCHERS_PER_NODE) {
        let node = client_of(address);
        scope.spawn(move || repeat(run, BETWEEN_SEARCHES, || readers::search(run, &node)));
    }
    let any_address = || &addresses[rand::random_range(0..addresses.len())];
    let mut pin = None;
    let read_pin = move || readers::read_pin(run, &client_of(any_address()), &mut pin);
    scope.spawn(move || repeat(run, BETWEEN_READS_OF_THE_PIN, read_pin));
    scope.spawn(move || repeat(run, BETWEEN_VERIFIES, || readers::verify(run, any_address())));
}

/// A host that loses power closes no connections, so a request to it has to time out.
fn client_of(address: &str) -> Http {
    Http::with_timeout(address, Duration::from_secs(3))
}

fn repeat(run: &SharedRunState, pause: Duration, mut ask: impl FnMut() -> Result<()>) {
    while !run.is_over() {
        if let Err(error) = ask() {
            run.note(ClientEvent::Unanswered, error);
            thread::sleep(REST);
        }
        thread::sleep(pause);
    }
}

fn audit(run: &SharedRunState, writers: &mut [Writer]) -> Result<()> {
    // The table comes first, so that a cluster that stays red does not hide what it has lost.
    for writer in writers {
        writer.audit()?;
    }
    wait_for_green(run)?;
    for address in &run.settings.http {
        wait_for("a last search", || readers::search(run, &client_of(address)))?;
        wait_for("a last verify", || readers::verify(run, address))?;
    }
    Ok(())
}

fn wait_for_green(run: &SharedRunState) -> Result<()> {
    let node = client_of(&run.settings.http[0]);
    wait_for("green", || node.get("/_cluster/health?wait_for_status=green&timeout=2s")?.ok())
        .map(drop)
}
