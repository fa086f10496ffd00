//! Building a generation while its table takes writes.
//!
//! ```text
//!   start capturing ─► wait for the writers so far ─► snapshot B ─► send the base ─► catalogue
//! ```
//!
//! A writer that missed the start of the capture has ended by B, and so is in the base whole. Any
//! other sends all its changes, and the shards apply them on top unless B includes it. The
//! builder's own earlier changes go in the base, since they cannot be undone without undoing the
//! build.

use std::time::{Duration, Instant};

use snapdex_mvcc::{self as mvcc, Generation};
use snapdex_schema::{IndexDefinition, Result};

use super::connection::Connection;
use super::edits::Built;
use super::session::Session;
use crate::catalogue::{self, Descriptor, Origin};
use crate::error::refuse;
use crate::pg::transaction::{self, Isolation};
use crate::pg::{Identity, KeyCheck, Progress, Snapshot, Table};
use crate::shape::Shape;
use crate::wire::{Call, Request};

const NOTICE_INTERVAL: Duration = Duration::from_secs(1);

/// What is to be built. The caller's lock keeps other builds and all `ALTER`s off the table.
pub struct Build<'a> {
    pub table: &'a Table,
    pub body: &'a str,
    pub definition: IndexDefinition,
    pub shape: Shape,
    /// The generation that it replaces.
    pub retired: Option<Generation>,
    /// Whether that gives the same answers, to everybody.
    pub is_alike: bool,
}

impl Build<'_> {
    pub fn run(self, session: &mut Session) -> Result<()> {
        let Build { table, body, definition, shape, retired, is_alike } = self;
        let (generation, origin): (Generation, Origin) =
            session.begin_writing()?.call(Call::Create {
                table: table.id(),
                definition: definition.clone(),
                shape: shape.clone(),
                is_superuser: transaction::is_superuser(),
            })?;
        session.transaction.edits.note_begun(generation);
        let progress = Progress::start(table.id());
        table.id().wait_for_writers();
        transaction::next_command();

        let snapshot = Snapshot::latest();
        let connection = session.connection()?;
        send_base(connection, table, &snapshot, &shape, &progress)?;
        let scanned = snapshot.seen();
        let base: mvcc::Snapshot = connection.call(Call::CompleteBase(scanned.clone()))?;
        let answers_since = is_alike.then(|| scanned.clone());
        let in_place_of_own = is_as_transaction_sees(table, &snapshot).then_some(base);
        let name = definition.name.clone();
        let built = Built { generation, name, cid: snapshot.cid(), scanned, in_place_of_own };
        session.transaction.edits.note(table.id(), retired, Some(built));
        session.transaction.captured.reset(table.id());

        let identity = Identity::read(table.id(), &shape.places(), &snapshot);
        let descriptor = Descriptor {
            origin,
            table: table.id(),
            generation,
            builder: transaction::xid(),
            answers_since,
            definition: definition.into(),
            shape,
            identity: identity.expect("the table is locked"),
        };
        catalogue::write(table.id(), Some((body, &descriptor)));
        Ok(())
    }
}

fn send_base(
    connection: &mut Connection,
    table: &Table,
    snapshot: &Snapshot,
    shape: &Shape,
    progress: &Progress,
) -> Result<()> {
    let mut scan = table.scan(snapshot);
    let pages = u64::from(table.pages());
    let mut rows = 0;
    let mut next_notice = Instant::now() + NOTICE_INTERVAL;
    let mut keys = KeyCheck::new(table, shape.key_kind());
    while let Some(cells) = scan.next() {
        let row = shape.row(&cells)?;
        keys.add(&cells, &row.key);
        connection.queue(&Request::Base(shape.routing(&cells)?, row));
        connection.keep_up()?;
        rows += 1;
        if rows % 256 == 0 {
            let expected = rows * pages / (u64::from(cells.place().0) + 1);
            progress.scanned(rows, expected);
            if Instant::now() >= next_notice {
                progress.notify(rows, expected);
                next_notice = Instant::now() + NOTICE_INTERVAL;
            }
        }
    }
    if let Some(damage) = keys.find_damage() {
        refuse!(
            INDEX_CORRUPTED,
            "cannot index \"{}\", because its primary key {damage}; the table or one of its SQL \
             indexes is damaged, so delete any repeated rows and REINDEX it",
            table.name()
        );
    }
    Ok(())
}

/// Whether the transaction has one snapshot, which is older than `base` and yet sees the same rows.
fn is_as_transaction_sees(table: &Table, base: &Snapshot) -> bool {
    if transaction::isolation() == Isolation::ReadCommitted {
        return false;
    }
    let own = Snapshot::of_transaction();
    if own.seen().covers(&base.seen()) {
        return false;
    }
    let mut scans = [table.scan(&own), table.scan(base)];
    loop {
        match scans.each_mut().map(|scan| scan.next().map(|cells| cells.place())) {
            [None, None] => return true,
            [ours, theirs] if ours != theirs => return false,
            _ => {}
        }
    }
}
