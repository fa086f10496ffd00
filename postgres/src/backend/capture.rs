//! Turning a row that has just been written into side records and versions.
//!
//! This runs before the statement goes on to anything else, while the row is locked. So changes
//! reach the shards in the order in which they were made, however statements nest, and there is
//! never a change that a search could see and the relay has not been told of.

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
        send(session, table.id(), &captures, cid, old, new)
    })
    .or_raise();
}

/// Captures a row by its places: those of the version that ended, and of the one that began.
pub fn stored(table: TableId, old: Option<Tid>, new: Option<Tid>) {
    let table = Table::open(table, Lock::Held).expect("it is being written");
    let captures = with_session(|session| session.captures(table.id())).or_raise();
    if !captures.is_empty() {
        let (old, ended_by) = old.map(|tid| table.ended(tid)).unzip();
        let (new, made_by) = new.map(|tid| table.made(tid)).unzip();
        let cid = made_by.or(ended_by).unwrap_or_default();
        with_session(|session| send(session, table.id(), &captures, cid, old, new)).or_raise();
    }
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
