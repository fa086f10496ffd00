//! Searching on a hot standby.
//!
//! No relay runs there, and no transaction has changes of its own. The backend finds the generation in
//! the catalogue, and the standby's worker places the snapshot in the feed.

use std::cell::Cell;
use std::sync::atomic::Ordering::SeqCst;

use serde::de::DeserializeOwned;
use snapdex_mvcc::Generation;
use snapdex_schema::Result;

use super::connection::Connection;
use crate::catalogue;
use crate::error::{no_index, stale, too_early};
use crate::index_name::in_database;
use crate::pg::{Snapshot, Table, shared_memory, transaction};
use crate::settings;
use crate::wire::{Call, StandbySearch, StatementSnapshot};

thread_local! {
    static CONNECTION: Cell<Option<Connection>> = const { Cell::new(None) };
}

/// The generation that answered, and the response's JSON.
pub fn ask(table: &Table, view: StatementSnapshot, body: &str) -> Result<(Generation, String)> {
    let name = table.name();
    let latest = Snapshot::latest();
    let row = catalogue::read(&latest).into_iter().find(|row| row.table == table.id());
    let row = row.and_then(|row| row.checked(&latest)).ok_or_else(|| no_index(&name))?;
    let index = row.descriptor.ok_or_else(|| stale(&name))?;
    if !index.answers(&view.pg_snapshot) {
        return Err(too_early(&name));
    }
    let search = StandbySearch {
        name: in_database(&row.definition.name, &transaction::database_name()),
        feed_id: index.feed_id,
        generation: index.generation,
        text_order: table.text_order(),
        view,
        body: body.into(),
    };
    Ok((index.generation, call(Call::SearchOnStandby(search))?))
}

/// Whether this is a standby whose worker takes calls, or is about to.
pub fn has_worker() -> bool {
    shared_memory::get().is_some_and(|it| it.has_standby_worker.load(SeqCst))
        && settings::cluster().is_ok()
}

pub fn call<T: DeserializeOwned>(call: Call) -> Result<T> {
    // If the statement is cancelled, the connection is closed, which ends the call.
    let kept = CONNECTION.take().filter(Connection::is_open);
    let mut connection = kept.map_or_else(Connection::to_standby_worker, Ok)?;
    let reply = connection.call(call)?;
    CONNECTION.set(Some(connection));
    Ok(reply)
}
