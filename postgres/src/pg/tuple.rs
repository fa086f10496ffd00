//! One stored row, and its values as an index takes them.
//!
//! A value is read only after the table has confirmed its column's type, so a [`MappedColumn`] that
//! is out of date gives an error and never a wild pointer. Nothing is left allocated in
//! PostgreSQL's memory.

use std::borrow::Cow;
use std::ffi::CStr;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, Datum, varlena};
use serde::{Deserialize, Serialize};
use snapdex_schema::{Error, ErrorKind, Result, Value, decimal_units};

use super::Table;
use super::transaction::next_xid;
use crate::xid::Xid;

/// From 1970, where an index counts from, to 2000, where PostgreSQL does.
const EPOCH_MICROS: i64 = 946_684_800_000_000;
/// The years 1 to 9999, which ISO 8601 can spell.
const DATES_MICROS: std::ops::Range<i64> = -62_135_596_800_000_000..253_402_300_800_000_000;

/// Where a row is stored.
pub type Tid = pg_sys::ItemPointerData;

/// The types that an index can read, and domains over them.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnKind {
    BigInt,
    Integer,
    SmallInt,
    Double,
    /// With a declared precision of at most 38.
    Numeric {
        scale: u8,
    },
    /// `varchar` too.
    Text,
    Boolean,
    Timestamptz,
    TextArray,
}

/// A column that an index reads.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MappedColumn {
    pub column_index: u16,
    pub kind: ColumnKind,
}

/// A row, whose page is pinned or whose slot is held.
pub struct Tuple<'a> {
    table: &'a Table,
    tuple: pg_sys::HeapTupleData,
    datums: Cow<'a, [Datum]>,
    nulls: Cow<'a, [bool]>,
    /// The pin, if it is ours to release.
    buffer: Option<pg_sys::Buffer>,
}

impl ColumnKind {
    pub(super) fn of(attribute: &pg_sys::FormData_pg_attribute) -> Option<ColumnKind> {
        let mut id = attribute.atttypid;
        let mut modifier = attribute.atttypmod;
        if id.to_u32() >= pg_sys::FirstGenbkiObjectId {
            // SAFETY: it only reads the catalogues.
            id = unsafe { pg_sys::getBaseTypeAndTypmod(id, &mut modifier) };
        }
        Some(match id {
            pg_sys::INT8OID => ColumnKind::BigInt,
            pg_sys::INT4OID => ColumnKind::Integer,
            pg_sys::INT2OID => ColumnKind::SmallInt,
            pg_sys::FLOAT8OID => ColumnKind::Double,
            pg_sys::TEXTOID | pg_sys::VARCHAROID => ColumnKind::Text,
            pg_sys::BOOLOID => ColumnKind::Boolean,
            pg_sys::TIMESTAMPTZOID => ColumnKind::Timestamptz,
            pg_sys::TEXTARRAYOID | pg_sys::VARCHARARRAYOID => ColumnKind::TextArray,
            pg_sys::NUMERICOID => match ((modifier - 4) >> 16, (modifier - 4) & 0xffff) {
                (1..=38, scale @ 0..=38) => ColumnKind::Numeric { scale: scale as u8 },
                _ => return None,
            },
            _ => return None,
        })
    }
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

    /// The other (sub)transaction that made this stored version, if the snapshot of the outermost
    /// running statement does not include it.
    pub fn concurrent_inserter(&self) -> Option<Xid> {
        assert!(!self.header().is_null(), "a row that is updated or deleted is a stored one");
        // SAFETY: the row's page is pinned, and the snapshot is active or registered.
        unsafe {
            let inserter = pg_sys::HeapTupleHeaderGetXmin(self.header());
            let oldest = pg_sys::GetOldestSnapshot();
            let is_concurrent = !oldest.is_null()
                && pg_sys::XidInMVCCSnapshot(inserter, oldest)
                && !pg_sys::TransactionIdIsCurrentTransactionId(inserter);
            is_concurrent.then(|| next_xid().nearest(inserter.into()))
        }
    }

    pub fn value(&self, column: MappedColumn) -> Result<Value> {
        let Some(datum) = self.datum(column)? else { return Ok(Value::Null) };
        // SAFETY: the datum has the column's kind.
        let value = unsafe {
            match column.kind {
                ColumnKind::BigInt => Some(Value::Int(datum.value() as i64)),
                ColumnKind::Integer => Some(Value::Int((datum.value() as i32).into())),
                ColumnKind::SmallInt => Some(Value::Int((datum.value() as i16).into())),
                ColumnKind::Double => Some(Value::Double(f64::from_bits(datum.value() as u64))),
                ColumnKind::Boolean => Some(Value::Bool(datum.value() as u8 != 0)),
                ColumnKind::Timestamptz => (datum.value() as i64)
                    .checked_add(EPOCH_MICROS)
                    .filter(|micros| DATES_MICROS.contains(micros))
                    .map(Value::Date),
                ColumnKind::Numeric { scale } => decimal(datum, scale).map(Value::Decimal),
                ColumnKind::Text => text(datum).map(Value::Text),
                ColumnKind::TextArray => texts(datum).map(Value::Texts),
            }
        };
        value.ok_or_else(|| self.unsupported_value(column))
    }

    /// Whether its table still has the column, with the same kind.
    pub fn has_column(&self, column: MappedColumn) -> bool {
        self.datum(column).is_ok()
    }

    /// Whether both rows have the very same bytes in a column. A large value that an update left
    /// alone is the same pointer in both, and is not read.
    pub fn has_same_bytes(&self, other: &Tuple, column: MappedColumn) -> bool {
        match (self.datum(column), other.datum(column), column.kind) {
            (
                Ok(Some(a)),
                Ok(Some(b)),
                ColumnKind::Numeric { .. } | ColumnKind::Text | ColumnKind::TextArray,
            ) => {
                // SAFETY: these kinds are of varying length, and the pages are pinned.
                let stored = |datum: Datum| unsafe {
                    let start = datum.cast_mut_ptr::<varlena>();
                    std::slice::from_raw_parts(start.cast::<u8>(), pgrx::varsize_any(start))
                };
                stored(a) == stored(b)
            }
            (Ok(a), Ok(b), _) => a == b,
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
        match self.table.forms().get(usize::from(column_index)).and_then(ColumnKind::of) {
            Some(found) if found == kind => Ok(self.raw(column_index.into())),
            _ => Err(ErrorKind::Invalid.because(format!(
                "table \"{}\" no longer has the columns of its index; call snapdex.rebuild_index",
                self.table.name()
            ))),
        }
    }

    fn unsupported_value(&self, column: MappedColumn) -> Error {
        let what = match column.kind {
            ColumnKind::Timestamptz => "a time outside the years 1 to 9999",
            ColumnKind::Numeric { .. } => "NaN",
            ColumnKind::TextArray => "an array of several dimensions, or text that is not UTF-8",
            _ => "text that is not UTF-8",
        };
        let attribute =
            self.table.attributes().into_iter().find(|it| it.column_index == column.column_index);
        let name = attribute.map(|it| it.name).unwrap_or_default();
        let table = self.table.name();
        ErrorKind::Invalid.because(format!("field [{name}] of index [{table}] cannot hold {what}"))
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

/// Calls `read` with a varlena value, which `unpack` detoasts first.
///
/// # Safety
/// The datum is such a value.
unsafe fn unpacked<T>(
    datum: Datum,
    unpack: unsafe fn(*mut varlena) -> *mut varlena,
    read: impl FnOnce(*mut varlena) -> T,
) -> T {
    // SAFETY: the caller guarantees this. What is not the datum itself is a copy made for us.
    unsafe {
        let whole = unpack(datum.cast_mut_ptr());
        let value = read(whole);
        if whole != datum.cast_mut_ptr() {
            pg_sys::pfree(whole.cast());
        }
        value
    }
}

/// # Safety
/// The datum is a `text` or a `bytea`.
pub(super) unsafe fn bytes(datum: Datum) -> Vec<u8> {
    // SAFETY: the caller guarantees this.
    unsafe {
        unpacked(datum, pg_sys::pg_detoast_datum_packed, |it| {
            pgrx::varlena_to_byte_slice(it).to_vec()
        })
    }
}

/// # Safety
/// The datum is a `text`.
unsafe fn text(datum: Datum) -> Option<String> {
    // SAFETY: the caller guarantees this.
    String::from_utf8(unsafe { bytes(datum) }).ok()
}

/// # Safety
/// The datum is a `text[]`.
unsafe fn texts(datum: Datum) -> Option<Vec<Option<String>>> {
    // SAFETY: the caller guarantees this. The array is taken apart into `count` elements.
    unsafe {
        unpacked(datum, pg_sys::pg_detoast_datum, |array| {
            let array = array.cast::<pg_sys::ArrayType>();
            let mut datums = null_mut();
            let mut nulls = null_mut();
            let mut count = 0;
            let kind = (*array).elemtype;
            let align = pg_sys::TYPALIGN_INT as _;
            pg_sys::deconstruct_array(
                array,
                kind,
                -1,
                false,
                align,
                &mut datums,
                &mut nulls,
                &mut count,
            );
            let element =
                |at| if *nulls.add(at) { Some(None) } else { text(*datums.add(at)).map(Some) };
            let texts: Option<_> = (0..count as usize).map(element).collect();
            pg_sys::pfree(datums.cast());
            pg_sys::pfree(nulls.cast());
            texts.filter(|_| (*array).ndim <= 1)
        })
    }
}

/// # Safety
/// The datum is a `numeric`.
unsafe fn decimal(datum: Datum, scale: u8) -> Option<i128> {
    // SAFETY: the caller guarantees this. Its digits are a string made for us.
    unsafe {
        unpacked(datum, pg_sys::pg_detoast_datum, |number| {
            let digits = pg_sys::numeric_normalize(number.cast());
            let units =
                CStr::from_ptr(digits).to_str().ok().and_then(|it| decimal_units(it, scale));
            pg_sys::pfree(digits.cast());
            units
        })
    }
}
