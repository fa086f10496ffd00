//! Reading a system catalogue's rows at a given snapshot, without the caches.

use pgrx::pg_sys::{self, HeapTuple, Oid};

use super::sql_type::bytes;
use super::{LockMode, Table, TableId};

const PG_DEPEND: u32 = 2608;
const PG_DEPEND_DEPENDER_INDEX: u32 = 2673;
const PG_DEPEND_REFERENCE_INDEX: u32 = 2674;

/// A row of `pg_depend`.
#[repr(C)]
struct Dependency {
    class: Oid,
    object: Oid,
    part: i32,
    referenced_class: Oid,
    referenced_object: Oid,
    referenced_part: i32,
    kind: u8,
}

/// The catalogue and the OID of each object on which this one has a normal dependency.
pub(super) fn dependencies(class: Oid, object: Oid, snapshot: pg_sys::Snapshot) -> Vec<(Oid, Oid)> {
    referenced(class, object, b'n', snapshot).into_iter().map(|it| (it.0, it.1)).collect()
}

/// The same for the objects of which it is now an internal part.
pub(super) fn owners(class: Oid, object: Oid) -> Vec<(Oid, Oid)> {
    referenced(class, object, b'i', std::ptr::null_mut())
        .into_iter()
        .map(|it| (it.0, it.1))
        .collect()
}

/// The same for dependencies of any one `kind`, each with the number of its column, or 0.
pub(super) fn referenced(
    class: Oid,
    object: Oid,
    kind: u8,
    snapshot: pg_sys::Snapshot,
) -> Vec<(Oid, Oid, i32)> {
    let read = |tuple| {
        // SAFETY: the tuple is a row of `pg_depend`.
        let it = unsafe { &*form::<Dependency>(tuple) };
        (it.kind == kind).then_some((it.referenced_class, it.referenced_object, it.referenced_part))
    };
    let mut keys = [oid_is(1, class), oid_is(2, object)];
    scan_by(PG_DEPEND.into(), PG_DEPEND_DEPENDER_INDEX, &mut keys, snapshot, read)
}

/// Whether any object has a normal dependency on this one.
pub(super) fn has_dependents(class: Oid, object: Oid) -> bool {
    // SAFETY: the tuple is a row of `pg_depend`.
    let read = |tuple| (unsafe { (*form::<Dependency>(tuple)).kind } == b'n').then_some(());
    let mut keys = [oid_is(4, class), oid_is(5, object)];
    let latest = std::ptr::null_mut();
    !scan_by(PG_DEPEND.into(), PG_DEPEND_REFERENCE_INDEX, &mut keys, latest, read).is_empty()
}

/// Reads a system catalogue's rows that have `object` in `column`, the first column of `index`.
pub(super) fn scan<T>(
    catalogue: Oid,
    index: u32,
    column: u32,
    object: Oid,
    snapshot: pg_sys::Snapshot,
    read: impl Fn(HeapTuple) -> Option<T>,
) -> Vec<T> {
    scan_by(catalogue, index, &mut [oid_is(column, object)], snapshot, read)
}

/// The condition that a column of OIDs has this one.
pub(super) fn oid_is(column: u32, object: Oid) -> pg_sys::ScanKeyData {
    let mut key = pg_sys::ScanKeyData::default();
    let equals = pg_sys::BTEqualStrategyNumber as _;
    let operator = pg_sys::F_OIDEQ.into();
    // SAFETY: it only fills the key in, and an OID is passed by value.
    unsafe { pg_sys::ScanKeyInit(&mut key, column as _, equals, operator, object.into()) };
    key
}

/// Reads the rows that meet `keys`, which are for the first columns of `index`.
pub(super) fn scan_by<T>(
    catalogue: Oid,
    index: u32,
    keys: &mut [pg_sys::ScanKeyData],
    snapshot: pg_sys::Snapshot,
    read: impl Fn(HeapTuple) -> Option<T>,
) -> Vec<T> {
    let mut found = Vec::new();
    let count = keys.len() as _;
    // SAFETY: the keys and the snapshot outlive the scan, and each tuple is read before the next.
    unsafe {
        let relation = pg_sys::table_open(catalogue, LockMode::Read as _);
        let has_index = index != 0;
        let keys = keys.as_mut_ptr();
        let scan =
            pg_sys::systable_beginscan(relation, index.into(), has_index, snapshot, count, keys);
        loop {
            let tuple = pg_sys::systable_getnext(scan);
            if tuple.is_null() {
                break;
            }
            found.extend(read(tuple));
        }
        pg_sys::systable_endscan(scan);
        pg_sys::table_close(relation, LockMode::Read as _);
    }
    found
}

/// # Safety
/// The tuple is a row of the system catalogue whose form is `T`.
pub(super) unsafe fn form<T>(tuple: HeapTuple) -> *const T {
    // SAFETY: the caller guarantees this.
    unsafe { pg_sys::GETSTRUCT(tuple).cast() }
}

/// # Safety
/// The caller is scanning `catalogue`, the tuple is one of its rows, and the column has a variable length.
pub(super) unsafe fn long_value(catalogue: Oid, tuple: HeapTuple, column: u32) -> Option<Vec<u8>> {
    // SAFETY: the caller guarantees this.
    unsafe { datum(catalogue, tuple, column).map(|it| bytes(it)) }
}

/// A column's datum, unless it is NULL.
///
/// # Safety
/// The caller is scanning `catalogue`, and the tuple is one of its rows.
pub(super) unsafe fn datum(catalogue: Oid, tuple: HeapTuple, column: u32) -> Option<pg_sys::Datum> {
    let catalogue = Table::open(TableId(catalogue.to_u32()), LockMode::Held)?;
    let mut is_null = false;
    let layout = catalogue.relation().rd_att;
    // SAFETY: the caller guarantees this.
    let value = unsafe { pg_sys::heap_getattr(tuple, column as _, layout, &mut is_null) };
    (!is_null).then_some(value)
}
