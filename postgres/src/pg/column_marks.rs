//! Reading and writing the [marks](snapdex_relay::column_marks) of a table's columns.

use pgrx::{FromDatum, IntoDatum, pg_sys};
use snapdex_relay::column_marks::{
    ColumnMarks, MarkedColumn, forget_shared_marks, new_mark, option_name, parse_mark,
};

use super::{Attribute, LockMode, Snapshot, Table, TableId, c_string, string, transaction};

/// A column of a table, by its number from 1.
#[derive(Clone, Copy, PartialEq)]
pub struct ColumnId {
    pub table: TableId,
    pub(super) number: i16,
}

impl Table {
    /// Its columns, in their order.
    pub fn marked_columns(&self) -> Vec<MarkedColumn> {
        let column = |it: Attribute| (self.column_id(&it).mark(), it.column.name);
        let all = self.attributes().into_iter().map(column);
        let mut columns = Vec::from_iter(all.map(|(mark, name)| (name, mark)));
        forget_shared_marks(&mut columns);
        columns
    }

    /// Marks the columns that have no mark of their own, and returns them all. The caller's lock must keep
    /// every `ALTER` out.
    pub fn mark_columns(&self) -> Vec<MarkedColumn> {
        let mut columns = self.marked_columns();
        for (attribute, (_, mark)) in self.attributes().iter().zip(&mut columns) {
            mark.get_or_insert_with(|| {
                let mark = new_mark(getrandom::u64().expect("Linux has random numbers"));
                self.column_id(attribute).set_mark_option(Some(&mark.to_string()));
                mark
            });
        }
        columns
    }

    /// Gives these columns their marks back, and takes those from any other.
    pub fn put_marks_back(&self, recorded: &ColumnMarks) {
        for attribute in self.attributes() {
            let column = self.column_id(&attribute);
            let present = column.mark();
            let own = present.filter(|mark| recorded.values().all(|it| it != mark));
            let wanted = recorded.get(&attribute.column.name).copied().or(own);
            if wanted != present {
                column.set_mark_option(wanted.map(|it| it.to_string()).as_deref());
            }
        }
    }

    fn column_id(&self, attribute: &Attribute) -> ColumnId {
        ColumnId { table: self.id(), number: attribute.column_index as i16 + 1 }
    }
}

impl ColumnId {
    /// The table's column with this name.
    pub fn find(table: TableId, name: &str) -> Option<ColumnId> {
        // SAFETY: it only reads the catalogues.
        let number = unsafe { pg_sys::get_attnum(table.oid(), c_string(name).as_ptr()) };
        (number > 0).then_some(ColumnId { table, number })
    }

    /// Its name, unless it has been dropped.
    pub fn name(self) -> Option<String> {
        // SAFETY: it returns null or a string.
        let name = unsafe { string(pg_sys::get_attname(self.table.oid(), self.number, true)) };
        name.filter(|it| ColumnId::find(self.table, it).is_some())
    }

    pub fn mark(self) -> Option<u64> {
        parse_mark(&self.mark_option()?)
    }

    /// The value of the option that holds marks, which may also be an estimate.
    pub fn mark_option(self) -> Option<String> {
        let prefix = self.option_prefix();
        self.options().iter().find_map(|it| it.strip_prefix(&prefix)).map(Into::into)
    }

    /// This does what `ALTER COLUMN … SET` would. That command would fire event triggers, from which
    /// most rebuilds are called, and would fail while a statement uses the table.
    pub fn set_mark_option(self, value: Option<&str>) {
        assert!(self.table.is_locked(LockMode::ShareUpdateExclusive));
        let prefix = self.option_prefix();
        let mut options = self.options();
        options.retain(|it| !it.starts_with(&prefix));
        options.extend(value.map(|it| format!("{prefix}{it}")));
        // Writing a catalogue that has a TOAST table takes a snapshot.
        let _snapshot = Snapshot::latest();
        let mut column = pg_sys::Anum_pg_attribute_attoptions as _;
        let mut is_null = options.is_empty();
        let mut value = options.into_datum().expect("an array is not null");
        // SAFETY: the table is locked, so its column's row exists. The value has the type of `attoptions`.
        unsafe {
            let catalogue = pg_sys::table_open(pg_sys::AttributeRelationId, LockMode::Write as _);
            let old = self.lock_row(catalogue);
            let layout = (*catalogue).rd_att;
            let new = pg_sys::heap_modify_tuple_by_cols(
                old,
                layout,
                1,
                &raw mut column,
                &raw mut value,
                &raw mut is_null,
            );
            pg_sys::CatalogTupleUpdate(catalogue, &raw mut (*old).t_self, new);
            pg_sys::heap_freetuple(new);
            pg_sys::heap_freetuple(old);
            pg_sys::table_close(catalogue, LockMode::Write as _);
        }
        transaction::next_command();
    }

    /// Locks the latest version of its row, and returns a copy. A `GRANT` updates that with no lock on the
    /// table, and PostgreSQL fails an update of a catalogue's row that comes second.
    ///
    /// # Safety
    /// `catalogue` is `pg_attribute`, and has the row.
    unsafe fn lock_row(self, catalogue: pg_sys::Relation) -> pg_sys::HeapTuple {
        loop {
            // SAFETY: the lock needs only the row's place, and leaves its buffer pinned.
            unsafe {
                let row = pg_sys::SearchSysCacheCopyAttNum(self.table.oid(), self.number);
                assert!(!row.is_null(), "a column has a row in pg_attribute");
                let mut locked =
                    pg_sys::HeapTupleData { t_self: (*row).t_self, ..Default::default() };
                let mut buffer = 0;
                let outcome = pg_sys::heap_lock_tuple(
                    catalogue,
                    &mut locked,
                    pg_sys::GetCurrentCommandId(true),
                    pg_sys::LockTupleMode::LockTupleNoKeyExclusive,
                    pg_sys::LockWaitPolicy::LockWaitBlock,
                    false,
                    &mut buffer,
                    &mut Default::default(),
                );
                pg_sys::ReleaseBuffer(buffer);
                if outcome == pg_sys::TM_Result::TM_Ok {
                    return row;
                }
                pg_sys::heap_freetuple(row);
                pg_sys::AcceptInvalidationMessages();
            }
            pgrx::check_for_interrupts!();
        }
    }

    fn option_prefix(self) -> String {
        format!("{}=", option_name(self.table.is_partitioned()))
    }

    /// Each is `NAME=VALUE`.
    fn options(self) -> Vec<String> {
        // SAFETY: it raises an error if there is no such column. The result is null, or a copy of an array
        // of texts.
        unsafe {
            let options = pg_sys::get_attoptions(self.table.oid(), self.number);
            Vec::<String>::from_datum(options, options.is_null()).unwrap_or_default()
        }
    }
}
