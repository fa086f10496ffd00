//! A transaction's uncommitted edits, which decoding does not show.
//!
//! Its token carries the keys that it has changed, and the rows that its snapshot sees under those
//! keys. They go to the shards as the changes of a writer that never commits: a side record for each
//! key, and then a version for each row. The replicas' ordinary overlay of own changes does the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::Deserialize;
use snapdex_link::{Link, Transaction};
use snapdex_mvcc::{Command, Generation, OwnChanges};
use snapdex_relay::projection::Projection;
use snapdex_schema::{Error, ErrorKind, Result};
use tokio::sync::Mutex;

use crate::catalogue::TableId;
use crate::generations::Capture;
use crate::text_row::TextRow;

/// What `snapdex.own_edits()` says of one table.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TableEdits {
    Rows { keys: TextTable, rows: TextTable },
    Altered,
    Untracked,
    Unreadable,
    Reset,
    TooLarge,
}

#[derive(Deserialize)]
pub struct TextTable {
    columns: Vec<String>,
    rows: Vec<Vec<Option<String>>>,
}

/// One state of one transaction's edits. Dropping it frees them in the shards.
pub struct OwnEdits {
    tables: BTreeMap<TableId, TableEdits>,
    /// The size of their text.
    pub bytes: usize,
    writer: Mutex<(Transaction, BTreeMap<Generation, Result<()>>)>,
}

impl OwnEdits {
    pub fn new(tables: BTreeMap<TableId, TableEdits>, bytes: usize, writer: Transaction) -> Self {
        OwnEdits { tables, bytes, writer: Mutex::new((writer, BTreeMap::new())) }
    }

    /// Sends them to those of the tables' generations that lack them. Returns what a snapshot needs to
    /// see them, and why any table cannot be searched.
    pub async fn send(
        self: Arc<Self>,
        link: Link,
        captures: BTreeMap<TableId, Arc<Capture>>,
    ) -> (Option<OwnChanges>, BTreeMap<TableId, Error>) {
        let sending = async move {
            let (writer, outcomes) = &mut *self.writer.lock().await;
            let mut refusals = BTreeMap::new();
            for (table, edits) in &self.tables {
                let outcome = match (edits.rows(), captures.get(table)) {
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
            TableEdits::Untracked => (
                ErrorKind::Invalid,
                "has written to a table whose Snapdex triggers are not ENABLE ALWAYS, which \
                 snapdex.rebuild_index restores",
            ),
            TableEdits::Unreadable => {
                (ErrorKind::Invalid, "has written to a table on which its role lacks SELECT")
            }
            TableEdits::Reset => (ErrorKind::Invalid, "has run RESET ALL after its edits"),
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
