//! A transaction's uncommitted edits, which decoding does not show.
//!
//! Its token carries the keys that it has changed, and the rows that its snapshot sees under those
//! keys. They go to the shards as the changes of a writer that never commits: a side record for each
//! key, and then a version for each row. The replicas' ordinary overlay of own changes does the rest.
//!
//! The shards' copy takes memory that commits need, so it may be withdrawn at any time. A search that is
//! using it is then refused, and the next one sends it again under another writer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use serde::Deserialize;
use snapdex_link::{Link, Transaction};
use snapdex_mvcc::{Command, Generation, OwnChanges};
use snapdex_relay::projection::Projection;
use snapdex_relay::xid::Xid;
use snapdex_schema::{Error, ErrorKind, Result};
use tokio::sync::Mutex;

use crate::catalogue::TableId;
use crate::generations::Capture;
use crate::text_row::TextRow;

/// What `snapdex.own_edits()` says of one table.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TableEdits {
    Rows {
        keys: TextTable,
        rows: TextTable,
    },
    Altered,
    /// Another transaction has changed its partitions or its publication.
    Outdated,
    Untracked,
    Unreadable,
    Unlocked,
    Reset,
    TooLarge,
}

#[derive(Deserialize)]
pub struct TextTable {
    columns: Vec<String>,
    rows: Vec<Vec<Option<String>>>,
}

/// The ids of the writers that carry own edits are beyond any transaction's.
static NEXT_WRITER: AtomicU64 = AtomicU64::new(1 << 63);

/// One state of one transaction's edits. Dropping it frees them in the shards.
pub struct OwnEdits {
    pub transaction: Option<Xid>,
    tables: BTreeMap<TableId, TableEdits>,
    /// The size of their text.
    pub bytes: usize,
    /// Whether a token for HTTP has them, whose searches may outlast the transaction's next edit.
    pub is_exported: AtomicBool,
    copy: Mutex<Option<ShardCopy>>,
}

struct ShardCopy {
    writer: Transaction,
    outcomes: BTreeMap<Generation, Result<()>>,
}

impl OwnEdits {
    pub fn new(
        transaction: Option<Xid>,
        tables: BTreeMap<TableId, TableEdits>,
        bytes: usize,
    ) -> Self {
        OwnEdits { transaction, tables, bytes, is_exported: false.into(), copy: Mutex::new(None) }
    }

    /// Frees the shards' copy, once it has been sent.
    pub async fn withdraw(&self) {
        *self.copy.lock().await = None;
    }

    /// Sends them to those of the tables' generations that lack them. Returns what a snapshot needs to
    /// see them, and why any table cannot be searched.
    ///
    /// The transaction's `other` states give way. One that no search can be using always does.
    pub async fn send(
        self: Arc<Self>,
        link: &Link,
        captures: BTreeMap<TableId, Arc<Capture>>,
        other: Vec<Arc<OwnEdits>>,
    ) -> (Option<OwnChanges>, BTreeMap<TableId, Error>) {
        let is_in_sql = |edits: &OwnEdits| !edits.is_exported.load(Relaxed);
        for finished in other.iter().filter(|it| is_in_sql(it) && is_in_sql(&self)) {
            finished.withdraw().await;
        }
        let (own, refusals) = self.clone().try_send(link.clone(), captures.clone()).await;
        if !refusals.values().any(is_shortage) {
            return (own, refusals);
        }
        for edits in &other {
            edits.withdraw().await;
        }
        self.try_send(link.clone(), captures).await
    }

    async fn try_send(
        self: Arc<Self>,
        link: Link,
        captures: BTreeMap<TableId, Arc<Capture>>,
    ) -> (Option<OwnChanges>, BTreeMap<TableId, Error>) {
        let sending = async move {
            let mut copy = self.copy.lock().await;
            // A copy that a shortage or an outage has cut short may get through now.
            let is_passing = |it: &Error| is_shortage(it) || it.kind == ErrorKind::Unavailable;
            copy.take_if(|it| it.outcomes.values().any(|it| it.as_ref().is_err_and(is_passing)));
            let ShardCopy { writer, outcomes } = copy.get_or_insert_with(|| ShardCopy {
                writer: link.transaction(NEXT_WRITER.fetch_add(1, Relaxed)),
                outcomes: BTreeMap::new(),
            });
            let mut refusals = BTreeMap::new();
            for (table, edits) in &self.tables {
                let outcome = match (edits.rows(), captures.get(table)) {
                    // The triggers go with their index, and the search is refused for that.
                    (Err(_), None) if matches!(edits, TableEdits::Untracked) => continue,
                    (Err(refusal), _) => Err(refusal),
                    (Ok(_), None) => continue,
                    (Ok(_), Some(it)) if let Some(outcome) = outcomes.get(&it.generation) => {
                        outcome.clone()
                    }
                    (Ok([keys, rows]), Some(capture)) => {
                        let outcome = send_rows(writer, &link, capture, keys, rows).await;
                        outcomes.entry(capture.generation).or_insert(outcome).clone()
                    }
                };
                refusals.extend(outcome.err().map(|refusal| (*table, refusal)));
            }
            (writer.own(Command(1)), refusals)
        };
        // A search that is cancelled must not leave half of them sent.
        tokio::spawn(sending).await.expect("sending does not panic")
    }
}

fn is_shortage(error: &Error) -> bool {
    error.kind == ErrorKind::Overloaded
}

async fn send_rows(
    writer: &mut Transaction,
    link: &Link,
    capture: &Capture,
    keys: &TextTable,
    rows: &TextTable,
) -> Result<()> {
    let index = link.index(capture.generation).ok_or_else(|| {
        ErrorKind::Unavailable.because("the index has just been replaced or given up; try again")
    })?;
    // SQL may take two keys for equal that differ in their bytes, so the rows' own are ended too.
    let mut ended = BTreeSet::new();
    for table in [keys, rows] {
        let projection = table.projection(capture);
        for row in &table.rows {
            ended.insert(projection.key(&TextRow(row))?);
        }
    }
    for key in ended {
        writer.side_record_by_key(&index, Command(0), key).await?;
    }
    let projection = rows.projection(capture);
    for row in &rows.rows {
        let row = &TextRow(row);
        writer.version(&index, Command(0), &projection.routing(row)?, projection.row(row)?).await?;
    }
    Ok(())
}

impl TextTable {
    fn projection(&self, capture: &Capture) -> Projection {
        capture.layout.projection_by(|it| self.columns.iter().position(|name| *name == it.name))
    }
}

impl TableEdits {
    fn rows(&self) -> Result<[&TextTable; 2]> {
        let (kind, what) = match self {
            TableEdits::Rows { keys, rows } => return Ok([keys, rows]),
            TableEdits::Altered => (
                ErrorKind::Invalid,
                "has altered, truncated or locked the table, or asked for a build of its index",
            ),
            TableEdits::Outdated => {
                return Err(ErrorKind::SnapshotClosed.because(
                    "the table's partitions or its publication changed during this transaction, or \
                     just before it; begin it again",
                ));
            }
            TableEdits::Untracked => (
                ErrorKind::Invalid,
                "has written to a table whose Snapdex triggers are not ENABLE ALWAYS, which \
                 snapdex.rebuild_index restores",
            ),
            TableEdits::Unreadable => {
                (ErrorKind::Invalid, "has written to a table on which its role lacks SELECT")
            }
            TableEdits::Unlocked => {
                (ErrorKind::Invalid, "has written to a table through a cursor that has failed")
            }
            TableEdits::Reset => (
                ErrorKind::Invalid,
                "has run RESET ALL after its edits, or has made some within a command such as \
                 REFRESH MATERIALIZED VIEW",
            ),
            TableEdits::TooLarge => (
                ErrorKind::Overloaded,
                "has changed more than 20000 rows or 64 MiB of one table, or 4 MiB of keys",
            ),
        };
        Err(kind.because(format!(
            "this transaction {what}, so without the extension it cannot search that table; commit first"
        )))
    }
}
