//! Turning a row that has just been written into side records and versions.
//!
//! This runs before the statement goes on to anything else, while the row is locked. So changes
//! reach the shards in the order in which they were made, however statements nest, and there is
//! never a change that a search could see and the relay has not been told of. For the exceptions,
//! see [`super::captured`].

use snapdex_schema::Result;

use super::session::Session;
use super::with_session;
use crate::error::{OrRaise, refuse};
use crate::pg::triggers;
use crate::pg::{self, Cells, Cid, IndexesTable, Lock, Table, TableId, Tid, Written, transaction};
use crate::wire::{Capture, Change};

/// Fails unless the changes of a statement that is about to write the table can be captured in
/// order, and will stay in the table.
pub fn before_writing(id: TableId) {
    let Some(table) = Table::open(id, Lock::Held) else { return };
    // A forged row could give one table another's index, and `pg_write_all_data` needs no grant.
    if IndexesTable::is(&table) && !transaction::is_superuser() {
        refuse!(NO_PRIVILEGE, "only a superuser may write snapdex.indexes");
    }
    if !triggers::are_in_catalogue(id) {
        return;
    }
    // The change could go to the old storage after that has been copied.
    if pg::is_moving_rows() && id.is_locked(Lock::Exclusive) {
        refuse!(
            NOT_SUPPORTED,
            "cannot write \"{}\" while CLUSTER or VACUUM FULL moves its rows",
            table.name()
        );
    }
    with_session(|session| {
        session.transaction.captured.watch(&table);
        if !session.transaction.captured.has_all(id) && is_followed(session, id).or_raise() {
            session.transaction.captured.expect_all(&table);
        }
    });
}

/// Captures a row that the executor has handed over.
pub fn in_hand(Written { table, cid, old, new }: Written) {
    with_session(|session| {
        let captures = session.captures(table.id())?;
        session.transaction.captured.count(table, old.is_some(), new.is_some());
        send(session, table, &captures, cid, old, new)
    })
    .or_raise();
}

/// Captures a row by its places: those of the version that ended, and of the one that began.
pub fn stored(table: TableId, old: Option<Tid>, new: Option<Tid>) {
    let table = Table::open(table, Lock::Held).expect("it is being written");
    let captures = with_session(|session| session.captures(table.id())).or_raise();
    with_session(|it| it.transaction.captured.count(&table, old.is_some(), new.is_some()));
    if !captures.is_empty() {
        let (old, ended_by) = old.map(|tid| table.ended(tid)).unzip();
        let (new, made_by) = new.map(|tid| table.made(tid)).unzip();
        // `COPY FREEZE` shows its rows to every snapshot. That follows a `TRUNCATE` or a rewrite,
        // whose new generation refuses older snapshots, or else a move, which keeps the generation.
        if new.as_ref().is_some_and(Cells::is_frozen)
            && with_session(|session| session.transaction.edits.has_moved(table.id()))
        {
            refuse!(
                NOT_SUPPORTED,
                "cannot COPY FREEZE into \"{}\" after CLUSTER or SET TABLESPACE; leave FREEZE out",
                table.name()
            );
        }
        let cid = made_by.or(ended_by).unwrap_or_default();
        with_session(|session| send(session, &table, &captures, cid, old, new)).or_raise();
    }
}

/// Whether some generation that outlives the running command hears of the table's changes.
pub(super) fn is_followed(session: &mut Session, table: TableId) -> Result<bool> {
    let captures = session.captures(table)?;
    let edits = &session.transaction.edits;
    Ok(edits.replaced().all(|replaced| replaced != table)
        && captures.iter().any(|capture| edits.retired().all(|it| it != capture.generation)))
}

/// An insert has no `old`, a delete has no `new`, and an update has both.
fn send(
    session: &mut Session,
    table: &Table,
    captures: &[Capture],
    cid: Cid,
    old: Option<Cells>,
    new: Option<Cells>,
) -> Result<()> {
    if let Some(maker) = old.as_ref().and_then(Cells::concurrent_maker) {
        session.transaction.overwrites.note(table.id(), maker, cid);
    }
    for Capture { generation, shape } in captures {
        let edits = &session.transaction.edits;
        if edits.retired().any(|it| it == *generation) {
            continue;
        }
        // A side record names a row by its key, which must therefore be unique at every instant.
        // The primary key can be missing or switched off for a while, so we check the outcome of the
        // write itself. A table that is being replaced will be scanned anyway.
        if let Some(new) = &new
            && edits.replaced().all(|it| it != table.id())
            && !shape.has_unique_key(table, old.as_ref(), new)?
        {
            refuse!(
                NOT_SUPPORTED,
                "cannot write \"{}\" while its primary key is missing or not enforced",
                table.name()
            );
        }
        let update = old.as_ref().zip(new.as_ref());
        if update.is_some_and(|(old, new)| shape.is_unchanged(old, new)) {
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
