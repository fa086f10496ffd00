//! Refusing the rows that would stop the rebuild of a view's stale index.
//!
//! Such an index no longer follows commands. So unless the view, its tables' columns and all else that they
//! use are still as they were at its build, each writing transaction reads the view again.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use snapdex_protocol::to_database::NO_GENERATION;
use snapdex_schema::Result;

use super::connection::Connection;
use super::view_rows::ViewRows;
use crate::catalogue::{self, IndexDescriptor};
use crate::index_projection::{IndexProjection, ViewProjection};
use crate::pg::{self, IndexesTable, LockMode, Snapshot, Table, TableId, Tuple};
use crate::wire::{Call, CaptureTarget};

/// A transaction's compiled expressions, by view and table. There are none for a view that cannot be indexed.
#[derive(Default)]
pub struct StaleViews(BTreeMap<(TableId, TableId), Vec<ViewRows>>);

/// A table's capture targets, with one for each stale view that reads it. The relay knows only those
/// whose generations the cluster has lost.
pub fn captures(relay: &mut Connection, table: TableId) -> Result<Rc<[CaptureTarget]>> {
    let mut captures: Vec<CaptureTarget> = relay.call(Call::Captures(table))?;
    if relay.call(Call::MayHaveStaleIndex)? {
        for IndexDescriptor { projection, .. } in descriptors(&Snapshot::latest()) {
            if projection.has_base_table(table)
                && captures.iter().all(|it| it.projection != projection)
            {
                captures.push(CaptureTarget { generation: NO_GENERATION, projection });
            }
        }
    }
    Ok(captures.into())
}

impl StaleViews {
    /// Fails if the view's index could not hold the `new` version of a row.
    pub fn check(
        &mut self,
        view: &Arc<ViewProjection>,
        table: &Table,
        old: Option<&Tuple>,
        new: &Tuple,
    ) -> Result<()> {
        let compile = || {
            let Some(view) = as_it_is_now(view) else { return Vec::new() };
            view.uses_of(table.id()).map(|id| ViewRows::new(table, &view, id)).collect()
        };
        let is_changed = |rows: &&ViewRows| {
            let (view, id) = rows.source();
            !old.is_some_and(|old| view.tables[id.index()].rest.is_unchanged(old, new))
        };
        let all = self.0.entry((view.view, table.id())).or_insert_with(compile);
        all.iter().filter(is_changed).try_for_each(|rows| rows.version(table, new).map(drop))
    }

    /// Call it after any command or rollback, which may have changed a view.
    pub fn clear(&mut self) {
        self.0.clear();
    }
}

fn as_it_is_now(built: &Arc<ViewProjection>) -> Option<Arc<ViewProjection>> {
    // The lock keeps the view, and so its functions, from being dropped. A write must not wait for it.
    if !built.view.try_lock(LockMode::Read) {
        return None;
    }
    let snapshot = Snapshot::latest();
    let projection = IndexProjection::View(built.clone());
    let index = descriptors(&snapshot).into_iter().find(|it| it.projection == projection)?;
    if index.identity_at(&snapshot)?.has_expressions_of(&index.identity) {
        return Some(built.clone());
    }
    unless_locked(|| {
        let view = Table::open(built.view, LockMode::Held)?;
        view.base_tables().iter().all(|it| it.try_lock(LockMode::Read)).then_some(())?;
        match IndexProjection::parse(&view, &catalogue::stored(built.view)?.1) {
            Ok((_, IndexProjection::View(present))) => Some(present),
            _ => None,
        }
    })?
}

fn descriptors(snapshot: &Snapshot) -> Vec<IndexDescriptor> {
    let rows = unless_locked(|| catalogue::read(snapshot));
    rows.into_iter().flatten().filter_map(|row| row.descriptor).collect()
}

/// Reads nothing while a catalogue is locked, since a write must not wait for that either.
fn unless_locked<T>(read: impl FnOnce() -> T) -> Option<T> {
    pg::without_keeping_locks(|| {
        (pg::try_lock_system_catalogues() && IndexesTable::try_lock()).then(read)
    })
}
