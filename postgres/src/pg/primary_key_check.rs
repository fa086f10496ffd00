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

use std::cmp::Ordering;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, RandomState};
use std::ops::Range;

use pgrx::itemptr::item_pointer_get_both;
use pgrx::pg_sys;
use serde::{Deserialize, Serialize};
use snapdex_schema::{Key, PrimaryKey, Result};

use super::sql_type::StoredType;
use super::{LockMode, MappedColumn, Table, TableId, Tuple, primary_key_leaf, version};

/// A page, and a line pointer in it.
type TupleId = (u32, u16);

/// The number of the support function that compares two values of a B-tree.
const BTORDER_PROC: u16 = 1;

/// No page has more line pointers than this.
const MAX_ROWS_PER_PAGE: usize = pg_sys::BLCKSZ as usize / size_of::<pg_sys::HeapTupleHeaderData>();

/// The caller's lock keeps `VACUUM` off the table, so no TID is given to another row meanwhile.
pub struct PrimaryKeyCheck<'a> {
    table: &'a Table,
    columns: &'a [MappedColumn],
    hasher: KeyHasher,
    /// In the order of their pages. All but the last are equally long.
    ranges: Vec<ScannedKeys>,
}

/// It has a random seed, so nobody can choose keys that cancel out.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct KeyHasher {
    seed: u64,
}

/// The rows that a scan has found in a range of pages.
#[derive(Serialize, Deserialize)]
pub struct ScannedKeys {
    pages: Range<u32>,
    sum: u64,
    /// Its pages are counted from the first of the range.
    tuple_ids: TupleIdBitmap,
}

/// Makes [`ScannedKeys`].
pub struct KeyCollector<'a> {
    table: &'a Table,
    hasher: KeyHasher,
    keys: ScannedKeys,
    /// The last page that had a heap-only tuple, and the root of each HOT chain in that page.
    roots: Option<(u32, [u16; MAX_ROWS_PER_PAGE])>,
}

/// One entry of the primary key's B-tree.
struct IndexEntry<'a> {
    index: &'a Table,
    key: Key,
    /// Our own copy of the entry, unless the key is an integer, which orders as the B-tree does.
    tuple: Option<pg_sys::IndexTuple>,
}

/// A bitmap of TIDs, which are added in the order of their pages.
#[derive(Default, Serialize, Deserialize)]
struct TupleIdBitmap {
    /// Where each page's words begin.
    starts: Vec<usize>,
    words: Vec<u64>,
}

impl KeyHasher {
    pub fn random() -> KeyHasher {
        KeyHasher { seed: RandomState::new().hash_one(()) }
    }

    fn hash(self, key: &Key, tuple_id: TupleId) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one((self.seed, key, tuple_id))
    }
}

impl ScannedKeys {
    pub fn pages(&self) -> u32 {
        self.pages.end - self.pages.start
    }

    pub fn rows(&self) -> u64 {
        self.tuple_ids.words.iter().map(|word| u64::from(word.count_ones())).sum()
    }
}

impl<'a> KeyCollector<'a> {
    pub fn new(table: &'a Table, pages: Range<u32>, hasher: KeyHasher) -> KeyCollector<'a> {
        let keys = ScannedKeys { pages, sum: 0, tuple_ids: TupleIdBitmap::default() };
        KeyCollector { table, hasher, keys, roots: None }
    }

    /// Adds the next row of a scan of the pages.
    pub fn add(&mut self, tuple: &Tuple, key: &Key) {
        let (page, offset) = self.indexed_tuple_id(tuple);
        let ScannedKeys { pages, sum, tuple_ids } = &mut self.keys;
        assert!(pages.contains(&page), "another process would send this row too");
        tuple_ids.add((page - pages.start, offset));
        *sum = sum.wrapping_add(self.hasher.hash(key, (page, offset)));
    }

    pub fn finish(self) -> ScannedKeys {
        self.keys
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
}

impl<'a> PrimaryKeyCheck<'a> {
    /// `columns` are those of the table's key, and `ranges` cover all its pages.
    pub fn new(
        table: &'a Table,
        columns: &'a [MappedColumn],
        hasher: KeyHasher,
        mut ranges: Vec<ScannedKeys>,
    ) -> PrimaryKeyCheck<'a> {
        ranges.sort_unstable_by_key(|range| range.pages.start);
        let mut starts = (0..).map(|at| at * ranges[0].pages());
        assert!(ranges.iter().all(|range| Some(range.pages.start) == starts.next()));
        PrimaryKeyCheck { table, columns, hasher, ranges }
    }

    /// What is wrong with the primary key, if anything is.
    pub fn find_damage(self) -> Option<String> {
        let unnamed = |it: &MappedColumn| Some((String::new(), it.kind.element.key_type()?));
        let primary = PrimaryKey { columns: self.columns.iter().filter_map(unnamed).collect() };
        // SAFETY: the table is open.
        let id = unsafe { version::primary_key_index(self.table.0) };
        let index = Table::open(TableId(id.to_u32()), LockMode::Read).expect("the table has a key");
        let mut sum = 0_u64;
        let mut previous: Option<IndexEntry> = None;
        let mut damage = None;
        self.for_each_marked_entry(&index, |entry, tuple_id| {
            sum = sum.wrapping_add(self.hasher.hash(&entry.key, tuple_id));
            let problem = match previous.as_ref().map(|previous| previous.compare(&entry)) {
                Some(Ordering::Equal) => Some("has several rows for"),
                Some(Ordering::Greater) => Some("is out of order at"),
                Some(Ordering::Less) | None => None,
            };
            if let (Some(problem), None) = (problem, &damage) {
                damage = Some(format!("{problem} the key {}", primary.print(&entry.key)));
            }
            previous = Some(entry);
        });
        let scanned = self.ranges.iter().map(|range| range.sum).fold(0, u64::wrapping_add);
        damage.or_else(|| (sum != scanned).then(|| "does not match the rows".into()))
    }

    fn is_marked(&self, (page, offset): TupleId) -> bool {
        let range = self.ranges.get((page / self.ranges[0].pages()) as usize);
        range.is_some_and(|range| range.tuple_ids.contains((page - range.pages.start, offset)))
    }

    fn for_each_marked_entry<'i>(
        &self,
        index: &'i Table,
        mut visit: impl FnMut(IndexEntry<'i>, TupleId),
    ) {
        // SAFETY: a primary key's index is a B-tree, which lends each entry until the next. Its
        // first columns are those of the key.
        unsafe {
            let any = &raw mut pg_sys::SnapshotAnyData;
            let scan = version::begin_index_scan(self.table.0, index.0, any, 0);
            (*scan).xs_want_itup = true;
            pg_sys::index_rescan(scan, std::ptr::null_mut(), 0, std::ptr::null_mut(), 0);
            let forward = pg_sys::ScanDirection::ForwardScanDirection;
            while let Some(tid) = pg_sys::index_getnext_tid(scan, forward).as_ref() {
                pgrx::check_for_interrupts!();
                let tuple_id = item_pointer_get_both(*tid);
                if !self.is_marked(tuple_id) {
                    continue;
                }
                // An entry that cannot be read is left out of the sum, and so shows as damage.
                if let Some(entry) = IndexEntry::read(index, (*scan).xs_itup, self.columns) {
                    visit(entry, tuple_id);
                }
            }
            pg_sys::index_endscan(scan);
        }
    }
}

/// Whether the primary key's B-tree leads from a new version's key to that version, and to no other
/// live one. Since the build has checked the earlier rows, this keeps every key unique.
/// `ended` is the version that the same update has ended.
pub fn is_only_row_with_key(
    table: &Table,
    row: &Tuple,
    ended: Option<&Tuple>,
    key: &[MappedColumn],
) -> Result<bool> {
    if !key.iter().map(|column| column.column_index).eq(table.key_column_indexes()) {
        return Ok(false);
    }
    // SAFETY: the table is open. The index's first columns are the key's, whose types `datum` checks,
    // and each is compared by its own operator class.
    unsafe {
        let id = TableId(version::primary_key_index(table.0).to_u32());
        let index = Table::open(id, LockMode::Read).expect("the table has this key");
        let values: Result<Option<Vec<_>>> = key.iter().map(|&column| row.datum(column)).collect();
        let Some(values) = values? else { return Ok(false) };
        if primary_key_leaf::confirms(&index, &values, row.tuple_id(), ended.map(Tuple::tuple_id)) {
            return Ok(true);
        }
        let mut conditions = vec![pg_sys::ScanKeyData::default(); key.len()];
        for (at, (condition, value)) in conditions.iter_mut().zip(values).enumerate() {
            let strategy = pg_sys::BTEqualStrategyNumber as _;
            let family = *index.relation().rd_opfamily.add(at);
            let kind = *index.relation().rd_opcintype.add(at);
            let equals =
                pg_sys::get_opcode(pg_sys::get_opfamily_member(family, kind, kind, strategy));
            pg_sys::ScanKeyInit(condition, at as i16 + 1, strategy as _, equals, value);
            condition.sk_collation = *index.relation().rd_indcollation.add(at);
        }
        let live = &raw mut pg_sys::SnapshotSelfData;
        let count = key.len() as _;
        let scan = version::begin_index_scan(table.0, index.0, live, count);
        pg_sys::index_rescan(scan, conditions.as_mut_ptr(), count, std::ptr::null_mut(), 0);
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

impl<'a> IndexEntry<'a> {
    /// # Safety
    /// The tuple is one of the index's, whose first columns are `columns`.
    unsafe fn read(
        index: &'a Table,
        tuple: pg_sys::IndexTuple,
        columns: &[MappedColumn],
    ) -> Option<Self> {
        // SAFETY: the caller guarantees this.
        unsafe {
            let read = |(column, datum): (&MappedColumn, Option<pg_sys::Datum>)| {
                Some((column.kind.element.key_type()?, column.kind.read(datum?).ok()?))
            };
            let values = columns.iter().zip(key_datums(index, tuple)).map(read);
            let key = Key::of_columns(values.collect::<Option<Vec<_>>>()?)?;
            let tuple = (!matches!(key, Key::Int(_))).then(|| pg_sys::CopyIndexTuple(tuple));
            Some(IndexEntry { index, key, tuple })
        }
    }

    /// The B-tree's own order, which may depend on a collation or on an enum's declaration.
    fn compare(&self, other: &IndexEntry) -> Ordering {
        let Some((first, second)) = self.tuple.zip(other.tuple).filter(|_| self.key != other.key)
        else {
            return self.key.cmp(&other.key);
        };
        // SAFETY: both are entries of the index, and each column has its comparison and collation.
        unsafe {
            let compare = |(at, (first, second)): (usize, (Option<_>, Option<_>))| {
                let function = pg_sys::index_getprocinfo(self.index.0, at as i16 + 1, BTORDER_PROC);
                let collation = *self.index.relation().rd_indcollation.add(at);
                let result = pg_sys::FunctionCall2Coll(function, collation, first?, second?);
                Some((result.value() as i32).cmp(&0)).filter(|it| it.is_ne())
            };
            let pairs = key_datums(self.index, first).zip(key_datums(self.index, second));
            pairs.enumerate().find_map(compare).unwrap_or(Ordering::Equal)
        }
    }
}

impl Drop for IndexEntry<'_> {
    fn drop(&mut self) {
        if let Some(tuple) = self.tuple.filter(|_| !std::thread::panicking()) {
            // SAFETY: it was copied for us.
            unsafe { pg_sys::pfree(tuple.cast()) }
        }
    }
}

/// The key's columns in one entry of its index.
///
/// # Safety
/// The tuple is such an entry, and outlives the datums.
unsafe fn key_datums(
    index: &Table,
    tuple: pg_sys::IndexTuple,
) -> impl Iterator<Item = Option<pg_sys::Datum>> {
    let mut datums = [pg_sys::Datum::null(); pg_sys::INDEX_MAX_KEYS as usize];
    let mut nulls = [false; pg_sys::INDEX_MAX_KEYS as usize];
    // SAFETY: the caller guarantees this, and there is room for all the columns of any index.
    let count = unsafe {
        let layout = index.relation().rd_att;
        pg_sys::index_deform_tuple(tuple, layout, datums.as_mut_ptr(), nulls.as_mut_ptr());
        (*index.relation().rd_index).indnkeyatts as usize
    };
    (0..count).map(move |at| (!nulls[at]).then_some(datums[at]))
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
