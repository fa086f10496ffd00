//! The transactions that a build waits for before it takes its backfill's snapshot.
//!
//! Those are the ones of which some changes to the table were decoded before the generation existed.
//! They have committed, or are large ones that are being streamed. Other open writers are left alone,
//! since one may be waiting to search this very index.
//!
//! After a label has been [renamed](crate::labels), the build waits for the table's writers that were
//! open then. Their commits would most likely spoil it.
//!
//! Lastly, `snapdex.prepare` lists those that may have written to a leaf before it was published. That is
//! every writer in the database, so the wait also ends once a scan shows that none of them has.

use std::time::Duration;

use anyhow::{Result, ensure};
use snapdex_relay::xid::Xid;
use tokio::time::sleep;

use crate::catalogue::TableId;
use crate::generations::Capture;
use crate::tenure::Tenure;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Most writers end within this time. Each later pause is four times as long as the last.
const FIRST_SCAN_PAUSE: Duration = Duration::from_secs(1);
/// A scan holds up the application's writes, so it must be brief.
const MAX_SCANNED_BYTES: i64 = 1 << 30;
const SCAN_TIMEOUT: &str = "SET statement_timeout = '2s'";

/// The transactions that are writing to these leaves. A prepared one keeps its `virtualtransaction`.
const WRITERS: &str = "
    WITH locks AS MATERIALIZED (SELECT * FROM pg_locks)
    SELECT own.transactionid::text::bigint FROM locks written JOIN locks own USING (virtualtransaction)
    WHERE written.relation = ANY ($1) AND written.mode = 'RowExclusiveLock' AND written.granted
        AND written.database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND own.locktype = 'transactionid' AND own.mode = 'ExclusiveLock'";

/// The list may be from long ago or from another server, so only the ids that are running count.
const UNPUBLISHED_WRITERS: &str = "
    SELECT transactionid::text::bigint FROM pg_locks, snapdex.requests() i
    WHERE i.relation = $1::oid AND transactionid = ANY (earlier_writers) AND mode = 'ExclusiveLock'";

const FORGET_OLD_LEAVES: &str = "
    DELETE FROM snapdex.new_leaves WHERE id IN (
        SELECT id FROM snapdex.new_leaves WHERE NOT earlier_writers && snapdex.open_writers() FOR UPDATE SKIP LOCKED)";

const NEW_LEAVES: &str = "
    SELECT DISTINCT leaf, pg_relation_size(leaf) FROM snapdex.new_leaves, unnest(leaves) leaf
    WHERE leaf = ANY ($1) AND earlier_writers && snapdex.open_writers()";

/// Waits until every later snapshot includes them.
pub async fn await_writers(tenure: &Tenure, table: TableId, capture: &Capture) -> Result<()> {
    let leaves = &capture.layout.leaves;
    let mut streamed = tenure.state.lock().streamed.clone();
    streamed.retain(|(_, leaf)| leaves.contains(leaf));
    let recent = tenure.state.lock().latest.snapshot.xmax;
    let ids = |rows: Vec<tokio_postgres::Row>| {
        Vec::from_iter(rows.iter().map(|row| recent.nearest(row.get::<_, i64>(0) as u32)))
    };
    let session = tenure.server.connect().await?;
    session.batch_execute(FORGET_OLD_LEAVES).await?;
    let unpublished = ids(session.query(UNPUBLISHED_WRITERS, &[&table]).await?);
    let mut writers = ids(session.query(WRITERS, &[leaves]).await?);
    drop(session);
    writers.retain(|&xid| capture.labels.was_renamed_during(xid));
    writers.extend(streamed.iter().map(|it| it.0));

    if !unpublished.is_empty() {
        tokio::select! {
            ended = await_ends(tenure, table, unpublished) => ended?,
            () = rule_out_unpublished_writes(tenure, leaves) => {}
        }
    }
    await_ends(tenure, table, writers).await
}

async fn rule_out_unpublished_writes(tenure: &Tenure, leaves: &[u32]) {
    let mut pause = FIRST_SCAN_PAUSE;
    loop {
        sleep(pause).await;
        let Err(error) = scan_new_leaves(tenure, leaves).await else { return };
        tracing::info!("a build goes on waiting for the database's open writers: {error:#}");
        pause *= 4;
    }
}

async fn scan_new_leaves(tenure: &Tenure, leaves: &[u32]) -> Result<()> {
    let session = tenure.server.connect().await?;
    session.batch_execute(SCAN_TIMEOUT).await?;
    let new = session.query(NEW_LEAVES, &[&leaves]).await?;
    ensure!(!new.is_empty(), "it is not known which leaves are new");
    for leaf in &new {
        ensure!(leaf.try_get::<_, i64>(1)? <= MAX_SCANNED_BYTES, "a new leaf is too large to scan");
    }
    for leaf in &new {
        let scan = "SELECT snapdex.expect_no_open_writes($1::oid)";
        session.execute(scan, &[&leaf.get::<_, u32>(0)]).await?;
    }
    Ok(())
}

/// Waits until every later snapshot includes these `writers`, and the commits that have been decoded.
async fn await_ends(tenure: &Tenure, table: TableId, mut writers: Vec<Xid>) -> Result<()> {
    let mut last_decoded = None;
    loop {
        let latest = tenure.catch_up(Vec::new()).await?;
        writers.retain(|&xid| !latest.snapshot.includes(xid));
        let is_settled = {
            let mut state = tenure.state.lock();
            state.generations.build_mut(table).awaited_writer = writers.iter().min().copied();
            state.settled() >= *last_decoded.get_or_insert(state.last_change)
        };
        if is_settled && writers.is_empty() {
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
}
