//! Turning a row that has just been written into side records and versions.
//!
//! This runs before the statement goes on to anything else, while the row is locked. So changes
//! reach the shards in the order in which they were made, however statements nest, and there is
//! never a change that a search could see and the relay has not been told of.

use snapdex_schema::Result;

use super::session::Session;
use super::with_session;
use crate::error::OrRaise;
use crate::pg::{Lock, Table, TableId, Tid};
use crate::wire::{Capture, Change};

/// Captures an insert, which has no `old`; a delete, which has no `new`; or an update.
pub fn row(table: TableId, old: Option<Tid>, new: Option<Tid>) {
    let table = Table::open(table, Lock::Held).expect("it is being written");
    with_session(|session| send(session, &table, old, new)).or_raise();
}

fn send(session: &mut Session, table: &Table, old: Option<Tid>, new: Option<Tid>) -> Result<()> {
    let captures = session.captures(table.id())?;
    if captures.is_empty() {
        return Ok(());
    }
    let (old, new) = (old.map(|tid| table.ended(tid)), new.map(|tid| table.made(tid)));
    for Capture { generation, shape } in &*captures {
        let update = old.as_ref().zip(new.as_ref());
        let is_unchanged = update.is_some_and(|(old, new)| shape.is_unchanged(&old.0, &new.0));
        if is_unchanged || session.transaction.edits.retired().any(|it| it == *generation) {
            continue;
        }
        if let Some((old, cid)) = &old {
            session.send(
                *generation,
                *cid,
                Change::SideRecord(shape.routing(old)?, shape.key(old)?),
            )?;
        }
        if let Some((new, cid)) = &new {
            session.send(
                *generation,
                *cid,
                Change::Version(shape.routing(new)?, shape.row(new)?),
            )?;
        }
    }
    Ok(())
}
