//! One stored row, and its values as an index takes them.
//!
//! A value is read only after the table has confirmed its column's type, so a [`MappedColumn`] that
//! is out of date gives an error and never a wild pointer. Nothing is left allocated in
//! PostgreSQL's memory.

use std::borrow::Cow;

use pgrx::pg_sys::{self, Datum, varlena};
use snapdex_relay::table::MappedColumn;
use snapdex_schema::{Error, ErrorKind, Result, Value};

use super::snapshot::any_snapshot_excludes;
use super::sql_type::{SqlType, StoredType};
use super::transaction::next_xid;
use super::{Table, version};
use crate::xid::Xid;

/// Where a row is stored.
pub type Tid = pg_sys::ItemPointerData;

/// A row, whose page is pinned or whose slot is held.
pub struct Tuple<'a> {
    table: &'a Table,
    tuple: pg_sys::HeapTupleData,
    datums: Cow<'a, [Datum]>,
    nulls: Cow<'a, [bool]>,
    /// The pin, if it is ours to release.
    buffer: Option<pg_sys::Buffer>,
}

impl<'a> Tuple<'a> {
    /// The row at `tid`, whether or not it is visible.
    pub(super) fn fetch(table: &'a Table, tid: Tid) -> Tuple<'a> {
        assert!(table.is_heap());
        let mut tuple = pg_sys::HeapTupleData { t_self: tid, ..Default::default() };
        let mut buffer = 0;
        // SAFETY: it checks the TID, and on success leaves the page pinned.
        unsafe {
            let any = &raw mut pg_sys::SnapshotAnyData;
            assert!(pg_sys::heap_fetch(table.0, any, &mut tuple, &mut buffer, false));
            Tuple::of(table, tuple, Some(buffer))
        }
    }

    /// # Safety
    /// The tuple is one of the table's, and its page stays pinned for `'a`.
    pub(super) unsafe fn of(
        table: &'a Table,
        mut tuple: pg_sys::HeapTupleData,
        buffer: Option<pg_sys::Buffer>,
    ) -> Tuple<'a> {
        let count = table.forms().len();
        let descriptor = table.relation().rd_att;
        let mut datums = vec![Datum::null(); count];
        let mut nulls = vec![true; count];
        // SAFETY: the caller guarantees this, and there is room for every attribute.
        unsafe {
            pg_sys::heap_deform_tuple(
                &mut tuple,
                descriptor,
                datums.as_mut_ptr(),
                nulls.as_mut_ptr(),
            )
        };
        Tuple { table, tuple, datums: datums.into(), nulls: nulls.into(), buffer }
    }

    /// The row in an executor's slot, if any. It has a header only if the slot holds a heap tuple.
    ///
    /// # Safety
    /// The slot is null, or holds one of the table's rows for `'a`.
    pub(super) unsafe fn in_slot(
        table: &'a Table,
        slot: *mut pg_sys::TupleTableSlot,
    ) -> Option<Tuple<'a>> {
        // SAFETY: the caller guarantees this. All its `count` attributes are made valid before they
        // are lent.
        unsafe {
            let count = (*slot.as_ref()?.tts_tupleDescriptor).natts;
            if i32::from((*slot).tts_nvalid) < count {
                pg_sys::slot_getsomeattrs_int(slot, count);
            }
            let datums = std::slice::from_raw_parts((*slot).tts_values, count as usize).into();
            let nulls = std::slice::from_raw_parts((*slot).tts_isnull, count as usize).into();
            let stored = std::ptr::eq((*slot).tts_ops, &raw const pg_sys::TTSOpsBufferHeapTuple)
                .then(|| (*slot.cast::<pg_sys::HeapTupleTableSlot>()).tuple.as_ref().copied());
            let mut tuple = stored.flatten().unwrap_or_default();
            tuple.t_self = (*slot).tts_tid;
            // `INSERT … SELECT` can store another table's row as it is, in that table's slot. If the
            // row is short, its last columns have this table's defaults and not the slot's.
            let is_short = |header: &pg_sys::HeapTupleHeaderData| {
                i32::from(header.t_infomask2 & pg_sys::HEAP_NATTS_MASK as u16) < count
            };
            if tuple.t_data.as_ref().is_some_and(is_short) {
                return Some(Tuple::of(table, tuple, None));
            }
            Some(Tuple { table, tuple, datums, nulls, buffer: None })
        }
    }

    /// Its TID: the block number and the offset number.
    pub fn tuple_id(&self) -> (u32, u16) {
        pgrx::itemptr::item_pointer_get_both(self.tuple.t_self)
    }

    /// Whether every snapshot sees the beginning of this stored version, whenever that was taken.
    pub fn is_frozen(&self) -> bool {
        assert!(!self.header().is_null(), "only a stored row can be frozen");
        // SAFETY: the row's page is pinned.
        let flags = u32::from(unsafe { (*self.header()).t_infomask });
        flags & pg_sys::HEAP_XMIN_FROZEN == pg_sys::HEAP_XMIN_FROZEN
    }

    /// Whether a HOT update made this version, so that no SQL index has an entry of its own for it.
    pub fn is_heap_only(&self) -> bool {
        // SAFETY: the header is null, or its page is pinned or its slot is held.
        let header = unsafe { self.header().as_ref() };
        header.is_some_and(|header| u32::from(header.t_infomask2) & pg_sys::HEAP_ONLY_TUPLE != 0)
    }

    /// The other (sub)transaction that made this stored version, if one of this transaction's
    /// snapshots does not include it.
    pub fn concurrent_inserter(&self) -> Option<Xid> {
        assert!(!self.header().is_null(), "a row that is updated or deleted is a stored one");
        // SAFETY: the row's page is pinned.
        let inserter = unsafe { version::xmin(self.header()) };
        any_snapshot_excludes(inserter).then(|| next_xid().nearest(inserter.into()))
    }

    pub fn value(&self, column: MappedColumn) -> Result<Value> {
        let Some(datum) = self.datum(column)? else { return Ok(Value::Null) };
        // SAFETY: the datum has the column's type.
        let value = unsafe { column.kind.read(datum) };
        value.map_err(|what| self.unsupported_value(column, what))
    }

    /// Whether its table still has the column, with the same kind.
    pub fn has_column(&self, column: MappedColumn) -> bool {
        self.datum(column).is_ok()
    }

    /// Whether both rows have the very same bytes in a column. A large value that an update left
    /// alone is the same pointer in both, and is not read.
    pub fn has_same_bytes(&self, other: &Tuple, column: MappedColumn) -> bool {
        match (self.datum(column), other.datum(column)) {
            (Ok(Some(a)), Ok(Some(b))) => {
                let form = &self.table.forms()[usize::from(column.column_index)];
                if form.attbyval {
                    return a == b;
                }
                // SAFETY: any other datum points to its bytes, and the pages are pinned.
                let stored = |datum: Datum| unsafe {
                    let start = datum.cast_mut_ptr::<varlena>();
                    let length =
                        usize::try_from(form.attlen).unwrap_or_else(|_| pgrx::varsize_any(start));
                    std::slice::from_raw_parts(start.cast::<u8>(), length)
                };
                stored(a) == stored(b)
            }
            (Ok(a), Ok(b)) => a == b,
            _ => false,
        }
    }

    pub(super) fn header(&self) -> pg_sys::HeapTupleHeader {
        self.tuple.t_data
    }

    pub fn tid(&self) -> Tid {
        self.tuple.t_self
    }

    /// A column's datum, whatever its type.
    pub(super) fn raw(&self, column_index: usize) -> Option<Datum> {
        (!self.nulls[column_index]).then(|| self.datums[column_index])
    }

    pub(super) fn datum(
        &self,
        MappedColumn { column_index, kind }: MappedColumn,
    ) -> Result<Option<Datum>> {
        match self.table.forms().get(usize::from(column_index)).map(SqlType::of) {
            Some(found) if found == kind => Ok(self.raw(column_index.into())),
            _ => Err(ErrorKind::Invalid.because(format!(
                "table \"{}\" no longer has the columns of its index; call snapdex.rebuild_index",
                self.table.name()
            ))),
        }
    }

    fn unsupported_value(&self, column: MappedColumn, what: &str) -> Error {
        let attribute =
            self.table.attributes().into_iter().find(|it| it.column_index == column.column_index);
        let name = attribute.map(|it| it.column.name).unwrap_or_default();
        let table = self.table.name();
        ErrorKind::Invalid.because(format!("column [{name}] of index [{table}] cannot hold {what}"))
    }
}

impl Drop for Tuple<'_> {
    fn drop(&mut self) {
        if let Some(buffer) = self.buffer.filter(|_| !std::thread::panicking()) {
            // SAFETY: we pinned it.
            unsafe { pg_sys::ReleaseBuffer(buffer) }
        }
    }
}
