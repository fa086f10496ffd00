//! Checking that a table's primary key really keeps its keys unique.
//!
//! A side record names a row by its key, so two rows with one key give wrong answers. PostgreSQL
//! allows them if the key's B-tree is damaged, and a table's owner can damage it. So a build checks
//! that the B-tree has one entry for each row, with that row's key, and that those keys ascend.
//!
//! This needs no sort and no random reads of the table. The build's scan adds up a hash of each
//! row's key and TID, and marks the TID in a bitmap. A scan of the B-tree alone then adds up the
//! same hash for the entries whose TIDs are marked. The others are those of dead or later rows.
//!
//! From then on, each write looks its own new row up in the B-tree: see [`is_only_row_with_key`].

use std::hash::{BuildHasher, RandomState};

use pgrx::itemptr::item_pointer_get_both;
use pgrx::pg_sys;
use snapdex_schema::{Key, Result};

use super::tuple::bytes;
use super::{ColumnKind, LockMode, MappedColumn, Table, TableId, Tuple};

/// A page, and a line pointer in it.
type TupleId = (u32, u16);

/// No page has more line pointers than this.
const MAX_ROWS_PER_PAGE: usize = pg_sys::BLCKSZ as usize / size_of::<pg_sys::HeapTupleHeaderData>();

/// The caller's lock keeps `VACUUM` off the table, so no TID is given to another row meanwhile.
pub struct PrimaryKeyCheck<'a> {
    table: &'a Table,
    kind: ColumnKind,
    /// It has a random seed, so nobody can choose keys that cancel out.
    hasher: RandomState,
    sum: u64,
    tuple_ids: TupleIdBitmap,
    /// The last page that had a heap-only tuple, and the root of each HOT chain in that page.
    roots: Option<(u32, [u16; MAX_ROWS_PER_PAGE])>,
}

/// A bitmap of TIDs, which are added in the order of their pages.
#[derive(Default)]
struct TupleIdBitmap {
    /// Where each page's words begin.
    starts: Vec<usize>,
    words: Vec<u64>,
}

impl<'a> PrimaryKeyCheck<'a> {
    /// `kind` is that of the table's key.
    pub fn new(table: &'a Table, kind: ColumnKind) -> PrimaryKeyCheck<'a> {
        let hasher = RandomState::new();
        PrimaryKeyCheck {
            table,
            kind,
            hasher,
            sum: 0,
            tuple_ids: TupleIdBitmap::default(),
            roots: None,
        }
    }

    /// Adds the next row of a scan of the table.
    pub fn add(&mut self, tuple: &Tuple, key: &Key) {
        let tuple_id = self.indexed_tuple_id(tuple);
        self.tuple_ids.add(tuple_id);
        self.sum = self.sum.wrapping_add(self.hasher.hash_one((key, tuple_id)));
    }

    /// What is wrong with the primary key, if anything is.
    pub fn find_damage(self) -> Option<String> {
        // SAFETY: the table is open.
        let id = unsafe { pg_sys::RelationGetPrimaryKeyIndex(self.table.0) };
        let index = Table::open(TableId(id.to_u32()), LockMode::Read).expect("the table has a key");
        let mut sum = 0_u64;
        let mut previous: Option<Key> = None;
        let mut damage = None;
        self.for_each_marked_entry(&index, |key, tuple_id| {
            sum = sum.wrapping_add(self.hasher.hash_one((&key, tuple_id)));
            match &previous {
                Some(previous) if *previous == key => {
                    damage.get_or_insert_with(|| format!("has several rows for the key {key}"));
                }
                Some(previous) if !precedes(&index, previous, &key) => {
                    damage.get_or_insert_with(|| format!("is out of order at the key {key}"));
                }
                _ => {}
            }
            previous = Some(key);
        });
        damage.or_else(|| (sum != self.sum).then(|| "does not match the rows".into()))
    }

    /// Where SQL indexes point for this row. After a HOT update, that is the root of its chain.
    fn indexed_tuple_id(&mut self, tuple: &Tuple) -> TupleId {
        let (page, offset) = tuple.tuple_id();
        if !tuple.is_heap_only() {
            return (page, offset);
        }
        self.roots.take_if(|(known, _)| *known != page);
        let (_, roots) = self.roots.get_or_insert_with(|| {
            let mut roots = [0; MAX_ROWS_PER_PAGE];
            // SAFETY: the page is locked while it is read, and there is room for all its rows.
            unsafe {
                let buffer = pg_sys::ReadBuffer(self.table.0, page);
                pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as _);
                pg_sys::heap_get_root_tuples(pg_sys::BufferGetPage(buffer), roots.as_mut_ptr());
                pg_sys::UnlockReleaseBuffer(buffer);
            }
            (page, roots)
        });
        (page, roots[usize::from(offset) - 1])
    }

    fn for_each_marked_entry(&self, index: &Table, mut visit: impl FnMut(Key, TupleId)) {
        // SAFETY: a primary key's index is a B-tree, which lends each entry until the next. Its
        // first column is the key, whose kind we know, and there is room for all its columns.
        unsafe {
            let scan = pg_sys::index_beginscan(
                self.table.0,
                index.0,
                &raw mut pg_sys::SnapshotAnyData,
                0,
                0,
            );
            (*scan).xs_want_itup = true;
            pg_sys::index_rescan(scan, std::ptr::null_mut(), 0, std::ptr::null_mut(), 0);
            let mut datums = [pg_sys::Datum::null(); pg_sys::INDEX_MAX_KEYS as usize];
            let mut nulls = [false; pg_sys::INDEX_MAX_KEYS as usize];
            let forward = pg_sys::ScanDirection::ForwardScanDirection;
            while let Some(tid) = pg_sys::index_getnext_tid(scan, forward).as_ref() {
                pgrx::check_for_interrupts!();
                let tuple_id = item_pointer_get_both(*tid);
                if !self.tuple_ids.contains(tuple_id) {
                    continue;
                }
                let entry = (*scan).xs_itup;
                let columns = (*scan).xs_itupdesc;
                pg_sys::index_deform_tuple(entry, columns, datums.as_mut_ptr(), nulls.as_mut_ptr());
                let key = match self.kind {
                    _ if nulls[0] => continue,
                    ColumnKind::BigInt => Key::Int(datums[0].value() as i64),
                    ColumnKind::Integer => Key::Int((datums[0].value() as i32).into()),
                    ColumnKind::SmallInt => Key::Int((datums[0].value() as i16).into()),
                    ColumnKind::Text => {
                        Key::Text(String::from_utf8_lossy(&bytes(datums[0])).into())
                    }
                    _ => unreachable!("a key is an integer or a text"),
                };
                visit(key, tuple_id);
            }
            pg_sys::index_endscan(scan);
        }
    }
}

/// Whether the primary key's B-tree leads from a new version's key to that version, and to no other
/// live one. Since the build has checked the earlier rows, this keeps every key unique.
pub fn is_only_row_with_key(table: &Table, row: &Tuple, key: MappedColumn) -> Result<bool> {
    let Some(value) = row.datum(key)? else { return Ok(false) };
    let equals = match key.kind {
        ColumnKind::BigInt => pg_sys::F_INT8EQ,
        ColumnKind::Integer => pg_sys::F_INT4EQ,
        ColumnKind::SmallInt => pg_sys::F_INT2EQ,
        ColumnKind::Text => pg_sys::F_TEXTEQ,
        _ => unreachable!("a key is an integer or a text"),
    };
    // SAFETY: the table is open. The scan begins only if the index's first column is the key, whose
    // type `datum` has checked, and a primary key always uses that type's default operators.
    unsafe {
        let id = TableId(pg_sys::RelationGetPrimaryKeyIndex(table.0).to_u32());
        if id.oid() == pg_sys::Oid::INVALID || table.key_column_index() != Some(key.column_index) {
            return Ok(false);
        }
        let index = Table::open(id, LockMode::Read).expect("the table has this key");
        let mut condition = pg_sys::ScanKeyData::default();
        let strategy = pg_sys::BTEqualStrategyNumber as _;
        pg_sys::ScanKeyInit(&mut condition, 1, strategy, equals.into(), value);
        condition.sk_collation = *index.relation().rd_indcollation;
        let live = &raw mut pg_sys::SnapshotSelfData;
        let scan = pg_sys::index_beginscan(table.0, index.0, live, 1, 0);
        pg_sys::index_rescan(scan, &mut condition, 1, std::ptr::null_mut(), 0);
        let slot = pg_sys::table_slot_create(table.0, std::ptr::null_mut());
        let forward = pg_sys::ScanDirection::ForwardScanDirection;
        let is_only = pg_sys::index_getnext_slot(scan, forward, slot)
            && item_pointer_get_both((*slot).tts_tid) == row.tuple_id()
            && !pg_sys::index_getnext_slot(scan, forward, slot);
        pg_sys::ExecDropSingleTupleTableSlot(slot);
        pg_sys::index_endscan(scan);
        Ok(is_only)
    }
}

/// Whether one key comes strictly before another in the index's order.
fn precedes(index: &Table, first: &Key, second: &Key) -> bool {
    let (Key::Text(first), Key::Text(second)) = (first, second) else { return first < second };
    // SAFETY: the index has a collation for its first column, and each text has its length.
    unsafe {
        let collation = *index.relation().rd_indcollation;
        let first_length = first.len() as _;
        let second_length = second.len() as _;
        let first = first.as_ptr().cast();
        let second = second.as_ptr().cast();
        pg_sys::varstr_cmp(first, first_length, second, second_length, collation) < 0
    }
}

impl TupleIdBitmap {
    fn add(&mut self, (page, offset): TupleId) {
        assert!(self.starts.len() <= page as usize + 1, "pages are scanned in order");
        self.starts.resize(page as usize + 1, self.words.len());
        let word = self.starts[page as usize] + usize::from(offset / 64);
        self.words.resize(self.words.len().max(word + 1), 0);
        self.words[word] |= 1 << (offset % 64);
    }

    fn contains(&self, (page, offset): TupleId) -> bool {
        let Some(&start) = self.starts.get(page as usize) else { return false };
        let end = self.starts.get(page as usize + 1).copied().unwrap_or(self.words.len());
        let word = self.words[start..end].get(usize::from(offset / 64));
        word.is_some_and(|word| word & (1 << (offset % 64)) != 0)
    }
}
