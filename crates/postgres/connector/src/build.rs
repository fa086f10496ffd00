//! Builds a generation while its table is written.
//!
//! The generation is first sent every change that is decoded. The build then waits for the
//! transactions, some of whose changes were decoded before that. Only then does it take the
//! backfill's snapshot, so each commit is either in the backfill or has been sent whole.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use snapdex_link::Index;
use snapdex_mvcc::Snapshot;
use tokio::time::sleep;
use tokio_postgres::error::SqlState;

use crate::backfill::{self, RowsError};
use crate::build_record::{record_failure, record_start};
use crate::catalogue::{CatalogueRow, TableId};
use crate::earlier_writers::await_writers;
use crate::generations::{Build, BuiltGeneration, Capture};
use crate::labels::Labels;
use crate::layout::Layout;
use crate::login::Session;
use crate::tenure::{Retirement, State, Step, Tenure};
use crate::{alteration, preparation};

/// How many tables are built at once.
pub const MAX_BUILDS: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The application's statements queue behind a lock that we wait for. They may do so behind one that we
/// hold too, so the server ends a build that has read nothing for two minutes, as when we are frozen.
const TIMEOUTS: &str = "SET lock_timeout = '2s'; SET idle_in_transaction_session_timeout = '2min'; SET tcp_user_timeout = '2min'";
const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

/// A new generation cannot answer a snapshot from before its backfill, and a small table is built within
/// a statement's time. So it takes over only once such statements have ended, or this long after its snapshot.
const TAKEOVER_PATIENCE: Duration = Duration::from_secs(2);
const OLDER_SNAPSHOTS: &str = "
    SELECT FROM pg_stat_activity
    WHERE datname = current_database() AND pid <> pg_backend_pid() AND age(backend_xmin) > age($1::text::xid)";

/// Gives up the generations whose tables have changed, and begins the builds that are due.
pub async fn run(tenure: &Arc<Tenure>) -> Result<()> {
    loop {
        ensure!(!tenure.link.is_out_of_generations(), "this incarnation has no generations left");
        let (outdated, due) = {
            let State { generations, latest, .. } = &mut *tenure.state.lock();
            let catalogue = &latest.catalogue;
            generations.failures.retain(|&table, row| catalogue.get(table) == Some(row));
            let outdated = generations.serving.iter().filter(|(table, it)| {
                catalogue
                    .get(**table)
                    .is_none_or(|row| !row.matches(&it.capture.layout.fingerprint))
            });
            let due = catalogue.0.iter().filter(|row| generations.is_due(row));
            (
                Vec::from_iter(outdated.map(|(_, it)| it.capture.clone())),
                Vec::from_iter(due.cloned()),
            )
        };
        for row in due {
            let builder = tenure.clone();
            tenure.spawn(async move { _ = build(&builder, row).await });
        }
        for capture in outdated {
            let name = &capture.definition.name;
            tracing::warn!("index [{name}] is stale: its table was altered, or it was dropped");
            tenure.commit(Step::Retire(capture.generation, Retirement::TableChanged)).await?;
        }
        tenure.builds_wanted.notified().await;
    }
}

/// Builds the table's index, unless it needs no build or one is under way, and records the outcome.
pub async fn build(tenure: &Arc<Tenure>, mut row: CatalogueRow) -> Result<()> {
    let table = row.table;
    {
        let generations = &mut tenure.state.lock().generations;
        if generations.builds.contains_key(&table) || !generations.needs_build(&row) {
            return Ok(());
        }
        generations.builds.insert(table, Build::new());
    }
    // A build that is overtaken by a change to its table is followed by another at once.
    let outcome = attempt(tenure, &mut row).await;
    if let Err(error) = &outcome {
        let serving = tenure.state.lock().generations.serving.get(&table).cloned();
        let is_stale = serving.is_none_or(|it| !row.matches(&it.capture.layout.fingerprint));
        // If this fails too, the next attempt records its own outcome.
        let record =
            async { record_failure(&tenure.server.connect().await?, &row, error, is_stale).await };
        _ = record.await.inspect_err(|it| tracing::warn!("cannot record a failed build: {it:#}"));
    }

    let unfinished = tenure.state.lock().generations.builds[&table].capture.clone();
    if let Some(capture) = unfinished {
        tenure.commit(Step::Retire(capture.generation, Retirement::TableChanged)).await?;
    }
    let generations = &mut tenure.state.lock().generations;
    generations.builds.remove(&table);
    match &outcome {
        Ok(true) => {
            tracing::info!("index [{}] has been built", row.name);
            generations.failures.remove(&table);
        }
        Ok(false) => {}
        Err(error) => {
            tracing::warn!("cannot build index [{}]: {error:#}", row.name);
            generations.failures.insert(table, row);
        }
    }
    tenure.builds_wanted.notify_one();
    outcome.map(drop)
}

/// Returns whether the new generation serves. It brings `row` up to date.
async fn attempt(tenure: &Arc<Tenure>, row: &mut CatalogueRow) -> Result<bool> {
    let table = row.table;
    let session = tenure.server.connect().await?;
    session.batch_execute(TIMEOUTS).await?;
    record_start(&session, table).await?;
    if !row.is_prepared {
        preparation::prepare(tenure, &session, table).await?;
        session.batch_execute(TIMEOUTS).await?;
    }
    session.execute("SELECT snapdex.mark_columns($1::oid)", &[&table]).await?;
    session.batch_execute(BEGIN).await?;
    let present = CatalogueRow::read(&session, table).await?;
    // From here on the shared catalogue is no older than this build's.
    tenure.catch_up(Vec::new()).await?;
    let Some(present) = present else { return Ok(false) };
    *row = present;
    let (definition, layout, stored) = Layout::read(&session, row).await?;
    ensure!(row.is_prepared, "the table's partitions or its publication keep changing");
    let altered = alteration::altered_generation(tenure, &session, row, &definition).await?;
    session.batch_execute("COMMIT").await?;
    if let Some(altered) = altered {
        alteration::apply(tenure, row, altered, definition, stored).await?;
        return Ok(false);
    }
    let labels = Labels::read(&session, table, &layout).await?;
    drop(session);

    let index = tenure.link.create_generation(definition, None).await?;
    let generation = index.generation();
    let definition = index.definition().clone();
    let capture =
        Arc::new(Capture { generation, definition, layout, request: row.request.clone(), labels });
    tenure.state.lock().generations.build_mut(table).capture = Some(capture.clone());
    tenure.captures_version.fetch_add(1, SeqCst);

    let is_wanted = || {
        let state = tenure.state.lock();
        let latest = state.latest.catalogue.get(table);
        state.generations.builds[&table].capture.is_some()
            && latest.is_some_and(|it| {
                it.request == row.request && it.matches(&capture.layout.fingerprint)
            })
    };
    let overtaken = async {
        while is_wanted() {
            sleep(POLL_INTERVAL).await;
        }
    };
    let backfill = tokio::select! {
        backfill = fill(tenure, table, &capture, &index) => backfill?,
        () = overtaken => None,
    };
    let Some(backfill) = backfill else { return Ok(false) };
    tenure.commit(Step::Serve(table, BuiltGeneration { capture, backfill }, stored.into())).await?;
    Ok(tenure.link.index(generation).is_some())
}

/// Sends the backfill and returns its snapshot, unless the table has changed.
async fn fill(
    tenure: &Arc<Tenure>,
    table: TableId,
    capture: &Arc<Capture>,
    index: &Index,
) -> Result<Option<Snapshot>> {
    let Layout { leaves, fingerprint, .. } = &capture.layout;
    await_writers(tenure, table, capture).await?;
    let _turn = tenure.backfills.acquire().await?;
    // Closing the session is what ends a `COPY` that is no longer wanted.
    let session = &tenure.server.connect().await?;
    session.batch_execute(TIMEOUTS).await?;

    // The lock comes before the snapshot, because a rewrite hides rows from earlier snapshots.
    begin_and_lock(tenure, session, table).await?;
    let snapshot = session.query_one("SELECT pg_current_snapshot()::text", &[]).await?;
    let takeover = Instant::now() + TAKEOVER_PATIENCE;
    let pg_snapshot = crate::probe::read_snapshot(snapshot.get(0), None);
    let pg_snapshot = pg_snapshot.context("cannot read a snapshot")?;
    tenure.catch_up(Vec::new()).await?;
    if !CatalogueRow::read(session, table).await?.is_some_and(|row| row.matches(fingerprint)) {
        return Ok(None);
    }
    let backfill = {
        let State { order, latest, generations, .. } = &mut *tenure.state.lock();
        let backfill = order.backfill_snapshot(&pg_snapshot, &latest.snapshot)?;
        generations.build_mut(table).backfill.insert(backfill).clone()
    };

    // A name may come to mean another table just before it is used.
    if !has_locked_only(session, leaves).await? {
        return Ok(None);
    }
    backfill::send(session, capture, index).await.context(RowsError)?;
    if !has_locked_only(session, leaves).await? {
        return Ok(None);
    }
    session.batch_execute("COMMIT").await?;
    index.complete_backfill(&backfill).await.context(RowsError)?;
    let is_served_meanwhile = {
        let State { latest, generations, .. } = &*tenure.state.lock();
        let served = generations.serving.get(&table).zip(latest.catalogue.get(table));
        served.is_some_and(|(it, row)| row.matches(&it.capture.layout.fingerprint))
    };
    index.await_ready(is_served_meanwhile).await.context(RowsError)?;

    let first_unseen = (pg_snapshot.xmax.0 as u32).to_string();
    let replaces_another = tenure.state.lock().generations.serving.contains_key(&table);
    while replaces_another
        && Instant::now() < takeover
        && session.execute(OLDER_SNAPSHOTS, &[&first_unseen]).await? > 0
    {
        sleep(POLL_INTERVAL).await;
    }
    Ok(Some(backfill))
}

/// Begins the backfill's transaction.
///
/// A migration that is queued for the table comes first, and it may be waiting for a search in SQL. If that
/// waited for this build, PostgreSQL could not see the deadlock. So no search waits while the lock is refused.
async fn begin_and_lock(tenure: &Tenure, session: &Session, table: TableId) -> Result<()> {
    loop {
        let name = session.query_one("SELECT $1::oid::regclass::text", &[&table]).await?;
        let name: &str = name.get(0);
        let lock = format!(
            "{BEGIN}; SET LOCAL lock_timeout = '100ms'; LOCK TABLE {name} IN ACCESS SHARE MODE; {TIMEOUTS}"
        );
        let outcome = session.batch_execute(&lock).await;
        let is_refused =
            outcome.as_ref().is_err_and(|it| it.code() == Some(&SqlState::LOCK_NOT_AVAILABLE));
        tenure.state.lock().generations.build_mut(table).awaited_lock =
            is_refused.then(|| "a migration".into());
        if !is_refused {
            return Ok(outcome?);
        }
        session.batch_execute("ROLLBACK").await?;
        sleep(POLL_INTERVAL).await;
    }
}

/// Whether these are the tables that the session has locked, apart from our own and PostgreSQL's.
async fn has_locked_only(session: &Session, leaves: &[u32]) -> Result<bool> {
    let query = "SELECT locked @> $1 AND locked <@ $1 FROM (SELECT ARRAY(
        SELECT relation FROM pg_locks JOIN pg_class ON oid = relation WHERE pid = pg_backend_pid()
            AND relkind = 'r' AND oid >= 16384 AND relnamespace <> 'snapdex'::regnamespace)) it (locked)";
    Ok(session.query_one(query, &[&leaves]).await?.get(0))
}
