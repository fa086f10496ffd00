//! The transactions that a build waits for before it takes its backfill's snapshot.
//!
//! Those are the ones of which some changes to the table were decoded before the generation existed.
//! They have committed, or are large ones that are being streamed. Other open writers are left alone,
//! since one may be waiting to search this very index.
//!
//! The server decodes an enum by the label that it had when the row was written, and renaming a label
//! locks no table. So after a change of labels, the build waits for all the table's writers.
//!
//! Lastly, `snapdex.prepare` lists those that may have written to the table before it was published.

use std::time::Duration;

use anyhow::Result;
use snapdex_relay::xid::Xid;
use snapdex_schema::ColumnType;
use tokio::time::sleep;

use crate::catalogue::TableId;
use crate::layout::Layout;
use crate::tenure::Tenure;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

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

const NEW_LABELS: &str = "
    SELECT present FROM snapdex.requests(), snapdex.labels(relation) present
    WHERE relation = $1::oid AND present <> coalesce(labels, '')";

/// Whoever has locked the row is asking for a build, and records the labels too.
const RECORD_LABELS: &str = "
    INSERT INTO snapdex.request_details (request, id, labels)
    (SELECT request, request, $2 FROM snapdex.indexes WHERE relation = $1::oid FOR UPDATE SKIP LOCKED)
    ON CONFLICT (request) DO UPDATE SET labels = $2";

/// Waits until every later snapshot includes them.
pub async fn await_writers(tenure: &Tenure, table: TableId, layout: &Layout) -> Result<()> {
    let mut streamed = tenure.state.lock().streamed.clone();
    streamed.retain(|(_, leaf)| layout.leaves.contains(leaf));
    let session = tenure.server.connect().await?;
    let mut rows = session.query(UNPUBLISHED_WRITERS, &[&table]).await?;
    let has_enum = layout.projection.all_columns().any(|it| it.kind.element == ColumnType::Enum);
    let labels = session.query_opt(NEW_LABELS, &[&table]).await?.filter(|_| has_enum);
    if labels.is_some() {
        rows.extend(session.query(WRITERS, &[&layout.leaves]).await?);
    }
    drop(session);

    let recent = tenure.state.lock().latest.snapshot.xmax;
    let writers = rows.iter().map(|row| recent.nearest(row.get::<_, i64>(0) as u32));
    await_ends(tenure, table, writers.chain(streamed.iter().map(|it| it.0)).collect()).await?;
    if let Some(labels) = labels {
        let session = tenure.server.connect().await?;
        session.execute(RECORD_LABELS, &[&table, &labels.get::<_, &str>(0)]).await?;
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
