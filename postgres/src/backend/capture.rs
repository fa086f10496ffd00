//! Turning a row that has just been written into side records and versions.
//!
//! This runs before the statement goes on to anything else, while the row is locked. So changes
//! reach the shards in the order in which they were made, however statements nest, and there is
//! never a change that a search could see and the relay has not been told of. For the exceptions,
//! see [`super::captured`].

use snapdex_schema::Result;

use super::session::Session;
use super::with_session;
use crate::error::OrRaise;
use crate::pg::{Cells, Cid, Lock, Table, TableId, Tid, Written};
use crate::wire::{Capture, Change};

/// Captures a row that the executor has handed over.
pub fn in_hand(Written { table, cid, old, new }: Written) {
    with_session(|session| {
        let captures = session.captures(table.id())?;
        session.transaction.captured.count(table.id(), old.is_some(), new.is_some());
        // `COPY` is the only command that stores rows in batches, and it does not come this way.
        if is_followed(session, table.id(), &captures) {
            session.transaction.captured.expect_all(table);
        }
        send(session, table.id(), &captures, cid, old, new)
    })
    .or_raise();
}

/// Captures a row by its places: those of the version that ended, and of the one that began.
pub fn stored(table: TableId, old: Option<Tid>, new: Option<Tid>) {
    let table = Table::open(table, Lock::Held).expect("it is being written");
    let captures = with_session(|session| session.captures(table.id())).or_raise();
    with_session(|it| it.transaction.captured.count(table.id(), old.is_some(), new.is_some()));
    if !captures.is_empty() {
        let (old, ended_by) = old.map(|tid| table.ended(tid)).unzip();
        let (new, made_by) = new.map(|tid| table.made(tid)).unzip();
        let cid = made_by.or(ended_by).unwrap_or_default();
        with_session(|session| send(session, table.id(), &captures, cid, old, new)).or_raise();
    }
}

/// Whether some generation that outlives the running command hears of the table's changes.
fn is_followed(session: &Session, table: TableId, captures: &[Capture]) -> bool {
    let edits = &session.transaction.edits;
    edits.replaced().all(|replaced| replaced != table)
        && captures.iter().any(|capture| edits.retired().all(|it| it != capture.generation))
}

/// An insert has no `old`, a delete has no `new`, and an update has both.
fn send(
    session: &mut Session,
    table: TableId,
    captures: &[Capture],
    cid: Cid,
    old: Option<Cells>,
    new: Option<Cells>,
) -> Result<()> {
    if let Some(maker) = old.as_ref().and_then(Cells::concurrent_maker) {
        session.transaction.overwrites.note(table, maker, cid);
    }
    for Capture { generation, shape } in captures {
        let update = old.as_ref().zip(new.as_ref());
        let is_unchanged = update.is_some_and(|(old, new)| shape.is_unchanged(old, new));
        if is_unchanged || session.transaction.edits.retired().any(|it| it == *generation) {
            continue;
        }
        if let Some(old) = &old {
            let side_record = Change::SideRecord(shape.routing(old)?, shape.key(old)?);
            session.send(*generation, cid, side_record)?;
        }
        if let Some(new) = &new {
            session.send(
                *generation,
                cid,
                Change::Version(shape.routing(new)?, shape.row(new)?),
            )?;
        }
    }
    Ok(())
}
