//! Recognising writes to the indexed tables that lack our triggers, so that their commits are confirmed.
//!
//! A restored table gets its triggers only when its index is built. So does a table that was added to a
//! view whose index was stale. Only the catalogue shows that these are indexed.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::{Duration, Instant};

use super::connection::is_over;
use crate::catalogue::{self, CatalogueRow};
use crate::pg::{self, IndexesTable, Snapshot, TableId, shared_memory, triggers};

const RETRY_PAUSE: Duration = Duration::from_millis(5);

/// The tables that this database's indexes read, apart from partitions.
#[derive(Default)]
struct IndexedTables {
    tables: BTreeSet<TableId>,
    has_unbuilt_index: bool,
    /// The version of the capture targets for which this is exact. Each change of a catalogue raises that.
    as_of: Option<u64>,
}

thread_local! {
    static CACHE: RefCell<Rc<IndexedTables>> = RefCell::default();
}

/// Whether any of the tables that the committing transaction has written is indexed, and has no triggers.
/// It is unknown while a catalogue is locked, since other tables' commits must not wait for that.
pub fn include_any(mut written: BTreeSet<TableId>) -> Option<bool> {
    written.retain(|&it| !triggers::are_in_catalogue(it));
    if written.is_empty() {
        return Some(false);
    }
    let indexed = IndexedTables::current()?;
    Some(written.into_iter().any(|table| {
        indexed.tables.contains(&table)
            || (indexed.has_unbuilt_index && indexed.tables.contains(&table.root()))
    }))
}

/// The same, once the catalogues can be read, unless `deadline` comes first.
pub fn await_whether_any(written: &BTreeSet<TableId>, deadline: Instant) -> Option<bool> {
    loop {
        let answer = include_any(written.clone());
        if answer.is_some() || is_over(deadline) {
            return answer;
        }
        std::thread::sleep(RETRY_PAUSE);
        pgrx::check_for_interrupts!();
    }
}

impl IndexedTables {
    fn current() -> Option<Rc<IndexedTables>> {
        // The variable is gone only while the process exits.
        let cached = CACHE.try_with(|it| it.borrow().clone()).ok();
        let Some((cached, shared)) = cached.zip(shared_memory::get()) else {
            return Some(Rc::default());
        };
        let version = Some(shared.captures_version());
        if cached.as_of == version {
            return Some(cached);
        }
        // An editor raises the version before its change becomes visible.
        let as_of = version.filter(|_| shared_memory::catalogue_editors().is_empty());
        let read = pg::without_keeping_locks(|| IndexedTables::read(as_of));
        read.map(Rc::new).inspect(|it| CACHE.set(it.clone()))
    }

    fn read(as_of: Option<u64>) -> Option<IndexedTables> {
        let mut indexed = IndexedTables { as_of, ..Default::default() };
        pg::try_lock_system_catalogues().then_some(())?;
        if !pg::has_extension() {
            return Some(indexed);
        }
        IndexesTable::try_lock().then_some(())?;
        let snapshot = Snapshot::latest();
        for row in catalogue::read(&snapshot) {
            indexed.has_unbuilt_index |= row.descriptor.is_none();
            match row.table.is_view() {
                true => indexed.tables.extend(tables_of_view(&row, &snapshot)),
                false => _ = indexed.tables.insert(row.table),
            }
        }
        Some(indexed)
    }
}

/// The tables whose rows a view's index holds. Only a generation that still matches the view shows
/// which of them serve nothing but unmapped columns.
fn tables_of_view(row: &CatalogueRow, snapshot: &Snapshot) -> BTreeSet<TableId> {
    let mut selected = row.table.selected_tables(snapshot);
    selected.retain(|it| !it.is_view());
    match row.descriptor.as_ref().map(|it| it.projection.base_tables()) {
        Some(mapped) if mapped == selected || row.matches_table(snapshot) => mapped,
        _ => selected,
    }
}
