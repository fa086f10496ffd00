//! Sets PostgreSQL up, vacuums it, and cleans up after the clients.
//!
//! The server is configured with a synchronous standby that does not exist, and only commits that ask for
//! it wait for that standby. This module ends each such wait a little later. It also rolls back
//! transactions that were prepared without their client learning of it, or that a restore has brought back.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::RngExt;

use super::client::{Client, SharedRunState};
use super::{HASTY, PATIENT, RunPlan};
use crate::managed::{PRIMARY, STANDBY};
use crate::promises::history::{
    Micros, RequestKind, RunHistory, TimeSpan, Transaction, TransactionNumber, TransactionOutcome,
};
use crate::promises::statistics::{SEARCHES_PAST_A_STALL, searches_past};
use crate::promises::table::LANES;
use crate::{Cluster, Sql, postgres_version};

const STALLED: &str = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
const LONGEST_STALL: Duration = Duration::from_secs(5);

/// The settings hold from the next start. The log is short, so that its files are soon used again.
pub fn set_up(sql: &mut Sql, plan: &RunPlan) -> Result<()> {
    if !plan.has_synchronous_standby() {
        sql.run("ALTER SYSTEM SET synchronous_commit = local")?;
        sql.run("ALTER SYSTEM SET synchronous_standby_names = 'nobody'")?;
    }
    let statements = [
        "CREATE EXTENSION pg_walinspect",
        &create_tables(),
        // After a crash every file is synced, one by one, and most of them are the templates'.
        "ALTER DATABASE template0 IS_TEMPLATE false; ALTER DATABASE template1 IS_TEMPLATE false",
        "DROP DATABASE template0",
        // Patroni uses this one to finish a crash recovery.
        if plan.has_patroni() { "" } else { "DROP DATABASE template1" },
        "ALTER SYSTEM SET min_wal_size = '32MB'",
        "ALTER SYSTEM SET max_wal_size = '64MB'",
        "ALTER SYSTEM SET checkpoint_warning = 0",
        "ALTER SYSTEM SET log_min_error_statement = panic",
    ];
    statements.iter().try_for_each(|statement| sql.run(statement).map(drop))
}

pub fn set_up_managed(cluster: &Cluster) -> Result<()> {
    cluster.choose_stores(&[cluster.process(PRIMARY)?]);
    cluster.sql()?.run(&create_tables())?;
    set_up_primary(cluster, PRIMARY)?;
    set_up_standby(cluster, PRIMARY, STANDBY)?;
    cluster.wait_until_the_standby_streams(PRIMARY)
}

pub fn set_up_primary(cluster: &Cluster, primary: &str) -> Result<()> {
    cluster.configure(primary, "wal_keep_size", "512MB")?;
    cluster.configure(primary, "log_min_error_statement", "panic")
}

/// The standby is real, since the connector's own commits wait for it. It is slow to apply the WAL, so
/// the commits that ask for that stall.
pub fn set_up_standby(cluster: &Cluster, primary: &str, standby: &str) -> Result<()> {
    cluster.configure(standby, "wal_retrieve_retry_interval", "100ms")?;
    if postgres_version() >= 17 {
        cluster.synchronize_slot(primary, standby)?;
    }
    cluster.configure(standby, "recovery_min_apply_delay", "3s")?;
    cluster.configure(standby, "max_standby_streaming_delay", "-1")?;
    cluster.configure(primary, "synchronous_standby_names", "walreceiver")
}

fn create_tables() -> String {
    format!(
        "CREATE TABLE flushes (n int); CREATE TABLE skew (id bigint PRIMARY KEY, n bigint);
         INSERT INTO skew SELECT n, 0 FROM generate_series(0, 2 * {LANES}) n"
    )
}

/// Does `work` with the maintenance client at hand, if the database is PostgreSQL.
pub fn beside<T>(shared: &SharedRunState, work: impl FnOnce() -> T) -> T {
    let done = AtomicBool::new(!shared.plan.postgres);
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut maintainer = Client::new(shared, shared.plan.seed, HASTY);
            while !done.load(Ordering::SeqCst) {
                if maintainer.connect() {
                    maintainer.end_stalls();
                    maintainer.roll_back_orphans();
                }
            }
        });
        let outcome = work();
        done.store(true, Ordering::SeqCst);
        outcome
    })
}

/// Writes down what every backend is waiting for, to be kept with a failure.
pub fn keep_activity(shared: &SharedRunState) {
    let query = "SELECT pid, backend_type, state, wait_event, now() - query_start, \
                 pg_blocking_pids(pid), left(query, 80) FROM pg_stat_activity";
    let mut client = Client::new(shared, 0, PATIENT);
    if shared.plan.postgres && client.connect() {
        let rows = client.try_sql(query).unwrap_or_default().rows;
        let lines = String::from_iter(rows.iter().map(|row| row.join(" | ") + "\n"));
        _ = std::fs::write(shared.cluster.dir().join("activity.txt"), lines);
    }
}

impl Client<'_> {
    /// Has PostgreSQL remove all the rows that it can, and now and then the log too.
    pub fn vacuum(&mut self) {
        let from = self.shared.now();
        if self.connect() && self.sql(RequestKind::Statement, "VACUUM items").is_ok() {
            self.shared.postgres(|it| it.vacuums.push(self.shared.since(from)));
        }
        if self.rng.random_bool(0.1) {
            _ = self.try_sql("CHECKPOINT");
        }
    }

    fn end_stalls(&mut self) {
        let stalled = self.stamps(&format!("SELECT application_name {STALLED}"));
        let from = self.shared.now();
        self.think(if stalled.is_empty() { 60 } else { 500 });
        if !stalled.is_empty() {
            self.wait_for_a_search_past(from);
        }
        for stamp in stalled {
            let until = self.shared.now();
            let named = format!("application_name = '{stamp}'");
            let cancel = format!("SELECT {stamp}, pg_cancel_backend(pid) {STALLED} AND {named}");
            // A successor shows the commit as soon as it has it.
            if self.stamps(&cancel) == [stamp] && self.is_with_the_live_database() {
                self.shared.postgres(|it| it.stalls.insert(stamp, TimeSpan { from, until }));
            }
        }
    }

    /// Holds a stall that began at `from` until a search has shown a later commit, if the run still
    /// needs such searches. A fault may prevent that, or may itself wait for the stall to end.
    fn wait_for_a_search_past(&mut self, from: Micros) {
        let give_up = Instant::now() + LONGEST_STALL;
        let is_needed = |record: &RunHistory| {
            let earlier = record.postgres.iter().flat_map(|it| it.stalls.values().copied());
            searches_past(record, &Vec::from_iter(earlier)) < SEARCHES_PAST_A_STALL
                && searches_past(record, &[TimeSpan { from, until: Micros::MAX }]) == 0
        };
        while Instant::now() < give_up && is_needed(&self.shared.record()) {
            self.think(100);
        }
    }

    fn roll_back_orphans(&mut self) {
        for stamp in self.stamps("SELECT gid FROM pg_prepared_xacts") {
            let restored = self.shared.record().restores.last().map_or(0, |restore| restore.at);
            let given_up = |it: &Transaction| {
                it.stamp == stamp
                    && (it.outcome == TransactionOutcome::Aborted || it.began < restored)
            };
            let given_up = self.shared.record().transactions.iter().rev().any(given_up);
            if given_up {
                _ = self.try_sql(&format!("ROLLBACK PREPARED '{stamp}'"));
            }
        }
    }

    fn stamps(&mut self, query: &str) -> Vec<TransactionNumber> {
        let rows = self.try_sql(query).unwrap_or_default().rows;
        rows.iter().filter_map(|row| row.first()?.parse().ok()).collect()
    }
}
