//! Reads a table's rows for a build.
//!
//! The connector must never plan a query on an application's table. The planner evaluates parts of its
//! SQL indexes, statistics, constraints and policies, which would run the owner's functions with the
//! connector's rights. `COPY` of a table has no plan, refuses a view, and calls only the types' output
//! functions, which none but a superuser can define.

use std::borrow::Cow;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures::TryStreamExt;
use postgres_protocol::escape::escape_identifier;
use snapdex_link::{BackfillSender, Index};
use snapdex_protocol::status::BackfillProgress;
use snapdex_relay::table::TableRow;
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;

use crate::generations::Capture;
use crate::layout::Layout;
use crate::login::Session;
use crate::text_row::TextRow;

/// How many tasks parse and send the rows.
const SENDERS: usize = 4;
const BATCH_BYTES: usize = 256 << 10;

/// Rows in `COPY`'s text format. The server sends each in a message of its own.
type Batch = Vec<Bytes>;

/// The context of an error that may quote a row.
#[derive(Debug, thiserror::Error)]
#[error("cannot index the table's rows")]
pub struct RowsError;

/// Names the kind of a value that no index can hold, and never the value.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UnreadableValue(String);

/// A build's error, for health and the status, whose readers may have no right to the table.
pub fn without_rows(error: &anyhow::Error) -> String {
    if error.is::<RowsError>() && !error.is::<UnreadableValue>() {
        format!("{RowsError}; snapdex.wait_for_index and the connector's log say why")
    } else {
        format!("{error:#}")
    }
}

/// Sends the rows that the session's snapshot sees.
pub async fn send(session: &Session, capture: &Arc<Capture>, index: &Index) -> Result<()> {
    let (batches, queue) = mpsc::channel(SENDERS);
    let queue = Arc::new(Mutex::new(queue));
    let sender = |_| send_batches(queue.clone(), capture.clone(), index.clone());
    let mut senders = JoinSet::from_iter((0..SENDERS).map(sender));
    let sending = async {
        while let Some(outcome) = senders.join_next().await {
            outcome??;
        }
        Ok(())
    };
    tokio::try_join!(copy(session, &capture.layout, index, batches), sending).map(drop)
}

async fn copy(
    session: &Session,
    layout: &Layout,
    index: &Index,
    batches: mpsc::Sender<Batch>,
) -> Result<()> {
    let columns = Vec::from_iter(layout.columns.iter().map(|it| escape_identifier(&it.name)));
    let mut batch = Batch::new();
    let mut bytes = 0;
    let estimate =
        "SELECT greatest(sum(greatest(reltuples, pg_stat_get_live_tuples(oid))), 1)::float8
        FROM pg_class WHERE oid = ANY ($1)";
    let expected_rows: f64 = session.query_one(estimate, &[&layout.leaves]).await?.get(0);
    let mut progress = BackfillProgress::default();
    for leaf in &layout.leaves {
        let name = session.query_one("SELECT $1::oid::regclass::text", &[leaf]).await?;
        let copy = format!("COPY {} ({}) TO STDOUT", name.get::<_, &str>(0), columns.join(", "));
        let mut lines = std::pin::pin!(session.copy_out(&copy).await?);
        while let Some(line) = lines.try_next().await? {
            bytes += line.len();
            batch.push(line);
            if bytes >= BATCH_BYTES {
                progress.rows += batch.len() as u64;
                progress.scanned = (progress.rows as f64 / expected_rows).min(1.0);
                index.record_progress(progress);
                batches.send(std::mem::take(&mut batch)).await?;
                bytes = 0;
            }
        }
    }
    Ok(batches.send(batch).await?)
}

async fn send_batches(
    queue: Arc<Mutex<mpsc::Receiver<Batch>>>,
    capture: Arc<Capture>,
    index: Index,
) -> Result<()> {
    let projection = &capture.layout.projection;
    let mut sender = BackfillSender::new(index);
    loop {
        let Some(batch) = queue.lock().await.recv().await else { break };
        for line in batch {
            let fields = str::from_utf8(&line)?.trim_end_matches('\n').split('\t');
            let texts = Vec::from_iter(fields.map(unescape));
            let row = &TextRow(&texts);
            let explain = |error| match projection.all_columns().find_map(|it| row.value(*it).err())
            {
                Some(unreadable) => anyhow!(UnreadableValue(unreadable.reason)),
                None => anyhow::Error::new(error),
            };
            let routing = projection.routing(row).map_err(explain)?;
            sender.add(&routing, projection.row(row).map_err(explain)?)?;
            if sender.is_full() {
                sender.flush().await?;
            }
        }
        tokio::task::yield_now().await;
    }
    Ok(sender.finish().await?)
}

/// A field's text, unless it is NULL. `COPY TO` never writes an octal or a hexadecimal escape.
fn unescape(field: &str) -> Option<Cow<'_, [u8]>> {
    if !field.contains('\\') {
        return Some(field.as_bytes().into());
    }
    let mut text = String::with_capacity(field.len());
    let mut characters = field.chars();
    while let Some(character) = characters.next() {
        text.push(match character {
            '\\' => match characters.next()? {
                'N' => return None,
                'b' => '\x08',
                'f' => '\x0c',
                'n' => '\n',
                'r' => '\r',
                't' => '\t',
                'v' => '\x0b',
                other => other,
            },
            plain => plain,
        });
    }
    Some(text.into_bytes().into())
}
