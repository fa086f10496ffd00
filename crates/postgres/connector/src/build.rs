//! Builds a generation while its table is written.
//!
//! The generation is first sent every change that is decoded. The build then waits for the
//! transactions, some of whose changes were decoded before that. Only then does it take the
//! backfill's snapshot, so each commit is either in the backfill or has been sent whole.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use postgres_protocol::escape::escape_identifier;
use snapdex_link::{BackfillSender, Index};
use snapdex_mvcc::Snapshot;
use snapdex_protocol::status::BackfillProgress;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_postgres::SimpleQueryMessage;

use crate::catalogue::{Catalogue, CatalogueRow, TableId};
use crate::generations::{Build, BuiltGeneration, Capture};
use crate::layout::Layout;
use crate::login::Session;
use crate::tenure::{Retirement, State, Step, Tenure};
use crate::text_row::TextRow;

/// How many tables are built at once, and with how many sessions each at most.
pub const MAX_BUILDS: usize = 2;
const MAX_READERS: usize = 4;
const PAGES_PER_QUERY: u64 = 2048;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The application's statements queue behind a lock that we wait for.
const LOCK_TIMEOUT: &str = "SET lock_timeout = '2s'";
const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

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
        generations.builds.insert(table, Build { began: Instant::now(), capture: None });
    }
    let outcome = async {
        let session = tenure.server.connect().await?;
        // A build that is overtaken by a change to its table is followed by another at once.
        let outcome = attempt(tenure, &session, &mut row).await;
        if !matches!(outcome, Ok(false)) {
            let error = outcome.as_ref().err().map(|error| format!("{error:#}"));
            let columns = tenure.state.lock().generations.serving.get(&table).map(|it| {
                Vec::from_iter(it.capture.layout.columns.iter().map(|it| it.name.clone()))
            });
            let record = "INSERT INTO snapdex.builds VALUES ($1, $2, $3, $4)
                ON CONFLICT (relation) DO UPDATE SET request = $2, error = $3, columns = $4";
            if error.is_some() {
                session.batch_execute("ROLLBACK").await?;
            }
            session.execute(record, &[&table, &row.request, &error, &columns]).await?;
        }
        outcome
    }
    .await;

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
async fn attempt(tenure: &Arc<Tenure>, session: &Session, row: &mut CatalogueRow) -> Result<bool> {
    let table = row.table;
    session.batch_execute(LOCK_TIMEOUT).await?;
    session.execute("DELETE FROM snapdex.builds WHERE relation = $1", &[&table]).await?;
    if !row.is_prepared {
        session.execute("SELECT snapdex.prepare($1::oid)", &[&table]).await?;
    }
    session.batch_execute(BEGIN).await?;
    let present = read_row(session, table).await?;
    // From here on the shared catalogue is no older than this build's.
    tenure.catch_up(Vec::new()).await?;
    let Some(present) = present else { return Ok(false) };
    *row = present;
    let (definition, layout) = Layout::read(session, row).await?;
    ensure!(row.is_prepared, "the table's partitions or its publication keep changing");
    session.batch_execute("COMMIT").await?;

    let index = tenure.link.create_generation(definition, None).await?;
    let generation = index.generation();
    let definition = index.definition().clone();
    let capture =
        Arc::new(Capture { generation, definition, layout, request: row.request.clone() });
    {
        let builds = &mut tenure.state.lock().generations.builds;
        builds.get_mut(&table).expect("only its own task ends a build").capture =
            Some(capture.clone());
    }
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
        backfill = fill(tenure, session, table, &capture, &index) => backfill?,
        () = overtaken => None,
    };
    let Some(backfill) = backfill else { return Ok(false) };
    tenure.commit(Step::Serve(table, BuiltGeneration { capture, backfill })).await?;
    Ok(tenure.link.index(generation).is_some())
}

/// Sends the backfill and returns its snapshot, unless the table has changed.
async fn fill(
    tenure: &Arc<Tenure>,
    session: &Session,
    table: TableId,
    capture: &Arc<Capture>,
    index: &Index,
) -> Result<Option<Snapshot>> {
    let Layout { leaves, fingerprint, columns, .. } = &capture.layout;
    await_missed_writers(tenure, leaves).await?;
    let _turn = tenure.backfills.acquire().await?;

    // The lock comes before the snapshot, because a rewrite hides rows from earlier snapshots.
    let name = session.query_one("SELECT $1::oid::regclass::text", &[&table]).await?;
    let lock = format!("{BEGIN}; LOCK TABLE {} IN ACCESS SHARE MODE", name.get::<_, &str>(0));
    session.batch_execute(&lock).await?;
    let snapshot = "SELECT pg_current_snapshot()::text, pg_export_snapshot()";
    let snapshot = session.query_one(snapshot, &[]).await?;
    let pg_snapshot = crate::probe::read_snapshot(snapshot.get(0), None);
    let pg_snapshot = pg_snapshot.context("cannot read a snapshot")?;
    tenure.catch_up(Vec::new()).await?;
    if !read_row(session, table).await?.is_some_and(|row| row.matches(fingerprint)) {
        return Ok(None);
    }
    let backfill = {
        let state = tenure.state.lock();
        state.order.backfill_snapshot(&pg_snapshot, &state.latest.snapshot)?
    };

    // A name may have come to mean another table just before it was locked.
    let sizes = "SELECT leaf::regclass::text, pg_relation_size(leaf) / current_setting('block_size')::bigint
        FROM unnest($1::oid[]) leaf WHERE leaf IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid())";
    let sizes = session.query(sizes, &[leaves]).await?;
    if sizes.len() != leaves.len() {
        return Ok(None);
    }
    let list = Vec::from_iter(columns.iter().map(|it| escape_identifier(&it.name))).join(", ");
    let mut queries = Vec::new();
    for leaf in sizes {
        let name: &str = leaf.get(0);
        for first in (0..leaf.get::<_, i64>(1) as u64).step_by(PAGES_PER_QUERY as usize) {
            let end = (first + PAGES_PER_QUERY).min(u32::MAX.into());
            queries.push(format!(
                "SELECT {list} FROM ONLY {name} WHERE ctid >= '({first},0)' AND ctid < '({end},0)'"
            ));
        }
    }
    let readers = queries.len().min(MAX_READERS);
    let scan = Arc::new(Scan {
        begin: format!(
            "{LOCK_TIMEOUT}; {BEGIN}; SET TRANSACTION SNAPSHOT '{}'",
            snapshot.get::<_, &str>(1)
        ),
        queries,
        next_query: AtomicU64::new(0),
        progress: Default::default(),
        capture: capture.clone(),
        index: index.clone(),
    });
    let mut readers = JoinSet::from_iter((0..readers).map(|_| scan.clone().read(tenure.clone())));
    while let Some(outcome) = readers.join_next().await {
        outcome??;
    }
    session.batch_execute("COMMIT").await?;
    index.complete_backfill(&backfill).await?;
    Ok(Some(backfill))
}

/// Waits until every later snapshot includes the transactions of which some changes to these tables
/// have been decoded already. Those have committed, or are large ones that are being streamed.
async fn await_missed_writers(tenure: &Tenure, tables: &[u32]) -> Result<()> {
    let mut streamed = tenure.state.lock().streamed.clone();
    streamed.retain(|(_, table)| tables.contains(table));
    let mut last_decoded = None;
    loop {
        let latest = tenure.catch_up(Vec::new()).await?;
        let is_settled = {
            let state = tenure.state.lock();
            state.settled() >= *last_decoded.get_or_insert(state.last_change)
        };
        if is_settled && streamed.iter().all(|&(xid, _)| latest.snapshot.includes(xid)) {
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn read_row(session: &Session, table: TableId) -> Result<Option<CatalogueRow>> {
    let text = session.query_one("SELECT snapdex.catalogue()::text", &[]).await?;
    Ok(serde_json::from_str::<Catalogue>(text.get(0))?.get(table).cloned())
}

/// A table's ranges of pages, which several sessions read at one snapshot.
struct Scan {
    begin: String,
    queries: Vec<String>,
    next_query: AtomicU64,
    progress: parking_lot::Mutex<BackfillProgress>,
    capture: Arc<Capture>,
    index: Index,
}

impl Scan {
    async fn read(self: Arc<Self>, tenure: Arc<Tenure>) -> Result<()> {
        let session = tenure.server.connect().await?;
        session.batch_execute("SET enable_seqscan = off; SET enable_indexonlyscan = off").await?;
        session.batch_execute(&self.begin).await?;
        let projection = &self.capture.layout.projection;
        let mut sender = BackfillSender::new(self.index.clone());
        while let Some(query) = self.queries.get(self.next_query.fetch_add(1, SeqCst) as usize) {
            let mut messages = std::pin::pin!(session.simple_query_raw(query).await?);
            let mut rows = 0;
            while let Some(message) = messages.try_next().await? {
                let SimpleQueryMessage::Row(row) = message else { continue };
                let texts = Vec::from_iter((0..row.len()).map(|column| row.get(column)));
                let row = &TextRow(&texts);
                sender.add(&projection.routing(row)?, projection.row(row)?)?;
                rows += 1;
                if sender.is_full() {
                    sender.flush().await?;
                    tokio::task::yield_now().await;
                }
            }
            let mut progress = self.progress.lock();
            progress.rows += rows;
            progress.scanned = (progress.scanned + 1.0 / self.queries.len() as f64).min(1.0);
            self.index.record_progress(*progress);
        }
        session.batch_execute("COMMIT").await?;
        Ok(sender.finish().await?)
    }
}
