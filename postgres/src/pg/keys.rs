//! Finding a repeated key among any number of rows, with PostgreSQL's own external sort.

use std::ptr::null_mut;

use pgrx::IntoDatum;
use pgrx::pg_sys::{self, Datum, Oid};
use snapdex_schema::Key;

use super::cells::bytes;

/// The keys of one table. They spill to disk beyond `maintenance_work_mem`.
pub struct KeySorter {
    sort: *mut pg_sys::Tuplesortstate,
    is_text: bool,
}

impl KeySorter {
    pub fn new(is_text: bool) -> KeySorter {
        let (kind, less, collation) = match is_text {
            true => (pg_sys::TEXTOID, pg_sys::TextLessOperator, pg_sys::C_COLLATION_OID),
            false => (pg_sys::INT8OID, pg_sys::Int8LessOperator, Oid::INVALID),
        };
        // SAFETY: the operator is the type's own.
        let sort = unsafe {
            let memory = pg_sys::maintenance_work_mem;
            pg_sys::tuplesort_begin_datum(
                kind,
                less.into(),
                collation,
                false,
                memory,
                null_mut(),
                0,
            )
        };
        KeySorter { sort, is_text }
    }

    pub fn add(&mut self, key: &Key) {
        assert_eq!(matches!(key, Key::Text(_)), self.is_text);
        let datum = match key {
            Key::Int(key) => key.into_datum(),
            Key::Text(key) => key.as_str().into_datum(),
        };
        let datum = datum.expect("a key is not null");
        // SAFETY: the datum has the sort's type. The sort copies a text, so we free ours.
        unsafe {
            pg_sys::tuplesort_putdatum(self.sort, datum, false);
            if self.is_text {
                pg_sys::pfree(datum.cast_mut_ptr());
            }
        }
    }

    /// The least key that was added more than once.
    pub fn find_repeated(mut self) -> Option<Key> {
        // SAFETY: it has not been sorted yet, since this takes `self`.
        unsafe { pg_sys::tuplesort_performsort(self.sort) };
        let mut previous = self.next()?;
        loop {
            let key = self.next()?;
            if key == previous {
                return Some(key);
            }
            previous = key;
        }
    }

    fn next(&mut self) -> Option<Key> {
        pgrx::check_for_interrupts!();
        let mut datum = Datum::null();
        // SAFETY: it has been sorted, and gives us our own copy of a text.
        unsafe {
            if !pg_sys::tuplesort_getdatum(self.sort, true, &mut datum, &mut false, null_mut()) {
                return None;
            }
            if !self.is_text {
                return Some(Key::Int(datum.value() as i64));
            }
            let text = String::from_utf8(bytes(datum)).expect("it was added as a string");
            pg_sys::pfree(datum.cast_mut_ptr());
            Some(Key::Text(text))
        }
    }
}

impl Drop for KeySorter {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            // SAFETY: we began it.
            unsafe { pg_sys::tuplesort_end(self.sort) }
        }
    }
}
