//! Reading and writing the [marks](snapdex_relay::column_marks) of a table's columns.

use pgrx::{FromDatum, IntoDatum, pg_sys};
use snapdex_relay::column_marks::{ColumnMarks, new_mark, option_name, parse_marks};

use super::{Attribute, LockMode, Snapshot, Table, transaction};

impl Table {
    pub fn column_marks(&self) -> ColumnMarks {
        let prefix = self.mark_prefix();
        let value = |it: Attribute| {
            let options = self.column_options(&it);
            let value = options.iter().find_map(|option| option.strip_prefix(&prefix))?;
            Some((it.column.name, value.to_owned()))
        };
        parse_marks(self.attributes().into_iter().filter_map(value))
    }

    /// Marks the columns that have no mark, and returns all the marks. The caller's lock must keep every
    /// `ALTER` out.
    pub fn mark_columns(&self) -> ColumnMarks {
        assert!(self.id().is_locked(LockMode::ShareUpdateExclusive));
        let mut marks = self.column_marks();
        let prefix = self.mark_prefix();
        for attribute in self.attributes() {
            marks.entry(attribute.column.name.clone()).or_insert_with(|| {
                let mark = new_mark(getrandom::u64().expect("Linux has random numbers"));
                let mut options = self.column_options(&attribute);
                options.retain(|it| !it.starts_with(&prefix));
                options.push(format!("{prefix}{mark}"));
                self.set_column_options(&attribute, options);
                mark
            });
        }
        transaction::next_command();
        marks
    }

    fn mark_prefix(&self) -> String {
        format!("{}=", option_name(self.id().is_partitioned()))
    }

    /// Each is `NAME=VALUE`.
    fn column_options(&self, attribute: &Attribute) -> Vec<String> {
        // SAFETY: the table has that column. The result is null, or a copy of an array of texts.
        unsafe {
            let options = pg_sys::get_attoptions(self.id().oid(), number(attribute));
            Vec::<String>::from_datum(options, options.is_null()).unwrap_or_default()
        }
    }

    /// This does what `ALTER COLUMN … SET` would. That command would fire event triggers, from which
    /// most rebuilds are called, and would fail while a statement uses the table.
    fn set_column_options(&self, attribute: &Attribute, options: Vec<String>) {
        // Writing a catalogue that has a TOAST table takes a snapshot.
        let _snapshot = Snapshot::latest();
        let mut column = pg_sys::Anum_pg_attribute_attoptions as _;
        let mut value = options.into_datum().expect("an array is not null");
        let mut is_null = false;
        // SAFETY: the table is locked, so its column's row exists. The value has the type of `attoptions`.
        unsafe {
            let catalogue = pg_sys::table_open(pg_sys::AttributeRelationId, LockMode::Write as _);
            let old = pg_sys::SearchSysCacheCopyAttNum(self.id().oid(), number(attribute));
            assert!(!old.is_null(), "a column has a row in pg_attribute");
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
    }
}

fn number(attribute: &Attribute) -> i16 {
    attribute.column_index as i16 + 1
}
