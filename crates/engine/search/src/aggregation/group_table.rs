//! Assigns dense ordinals to groups, however sparse their keys are.
//!
//! A group is a key within a parent bucket. Groups get their ordinals in the order in which they
//! appear, so the state of the common ones lies together. Each group has a *code* of 32 bits, by
//! which its slot is found. How that is done depends on the keys that have appeared so far:
//!
//! | the keys, times the parents, span | code | slots |
//! |---|---|---|
//! | little, for the number of rows | packed | an array by code, which DuckDB calls a perfect hash |
//! | less than 2^32 | packed | a hash table, in which equal codes mean equal groups |
//! | more | a hash | a hash table, in which equal codes are checked against the keys |
//!
//! A block is looked up in steps: all the codes are computed, then all the slots are loaded, so
//! that the cache misses overlap. Only the rows that this does not settle are probed one by one.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::quality::RandomState;
use snapdex_schema::Result;
use snapdex_segment::{bounds_of, count_where, look_up, prefetch_each, vectorised};

use super::part_scan::PartScanInfo;
use super::row_block::{BLOCK_ROWS, BucketOrdinal, NO_BUCKET, RowSelection};
use super::saved_state::{CollectorStateReader, CollectorStateWriter};

/// Marks a row whose first slot holds another group.
const COLLISION: BucketOrdinal = NO_BUCKET - 1;
/// The packed code of a key that is outside the span. No group has it.
const OUTSIDE: u32 = u32::MAX;
/// A slot of a hash table that holds no group.
const EMPTY: u64 = u64::MAX;
/// Clearing this many slots costs less than hashing one row.
const DIRECT_SLOTS_PER_ROW: u64 = 16;
/// A hash table starts with room for the rows of the pass, up to this many.
const INITIAL_GROUPS: u64 = 1024;
/// A table reserves room for at most this many times its current groups, and for at most
/// `MAX_EXPECTED_GROUPS` more.
const MAX_GROWTH: usize = 16;
const MAX_EXPECTED_GROUPS: usize = 1 << 20;
/// A hash table with fewer groups than this is kept very sparse, since it fits the cache anyway.
const SMALL_GROUPS: usize = 1 << 14;

/// A random seed, so that a client cannot choose values that collide.
static SEED: LazyLock<u64> = LazyLock::new(|| RandomState::default().hash_one(0));

/// The groups of one key.
#[derive(Default)]
pub(super) struct GroupTable {
    /// Each group's key, by ordinal.
    pub keys: Vec<i64>,
    /// Each group's parent bucket. It may be empty if there is only one.
    parents: Vec<BucketOrdinal>,
    /// Whether a key that is not in the table gets [`NO_BUCKET`], in place of a new group.
    pub is_closed: bool,
    /// If it will be cleared soon, the most rows that it should prepare for.
    pub max_rows: Option<u64>,
    /// It is `None` until the slots have been made.
    coding: Option<KeyCoding>,
    /// The array by code, if that is how slots are found. Its last slot is always empty.
    direct: Vec<BucketOrdinal>,
    /// Or else the hash table, with linear probing. A slot has a mixed code in its high half and an
    /// ordinal in its low half, and is found by its highest bits.
    hashed: Vec<u64>,
    /// How many rows it has looked up.
    rows: u64,
    row_codes: Vec<u32>,
    unresolved: RowSelection,
}

#[derive(Clone, Copy, PartialEq)]
enum KeyCoding {
    /// `parent × span + key − first`.
    Packed {
        first: i64,
        span: u32,
        parents: u32,
    },
    Hash,
}

/// The range of some keys and of their parent buckets.
#[derive(Clone, Copy)]
struct KeyBounds {
    least: i64,
    most: i64,
    last_parent: BucketOrdinal,
}

impl GroupTable {
    pub fn len(&self) -> usize {
        self.keys.len()
    }

    #[inline]
    pub fn parent(&self, group: usize) -> BucketOrdinal {
        self.parents.get(group).copied().unwrap_or(0)
    }

    pub fn size_bytes(&self) -> usize {
        let slots = size_of_val(&self.direct[..]) + size_of_val(&self.hashed[..]);
        size_of_val(&self.keys[..]) + size_of_val(&self.parents[..]) + slots
    }

    /// Adds a group that is not there yet, before the first lookup.
    pub fn push(&mut self, parent: BucketOrdinal, key: i64) -> BucketOrdinal {
        self.keys.push(key);
        self.parents.push(parent);
        (self.len() - 1) as BucketOrdinal
    }

    /// Like [`push`](Self::push), for many groups of one parent bucket.
    pub fn extend(&mut self, parent: BucketOrdinal, keys: impl Iterator<Item = i64>) {
        let first = self.len();
        self.coding = None;
        self.keys.extend(keys);
        if parent > 0 {
            self.parents.resize(first, 0);
            self.parents.resize(self.len(), parent);
        }
    }

    /// Whether its slots are a hash table.
    pub fn is_hashed(&self) -> bool {
        !self.hashed.is_empty()
    }

    /// Replaces `ordinals` with the group of each row. `parents` is always `None`, or never.
    pub fn look_up(
        &mut self,
        keys: &[i64],
        parents: Option<&[BucketOrdinal]>,
        ordinals: &mut Vec<BucketOrdinal>,
        scan: &PartScanInfo,
    ) {
        if keys.is_empty() {
            return ordinals.clear();
        }
        if self.is_hashed() && self.look_up_runs(keys, parents, ordinals, scan) {
            return;
        }
        // A table that gets only a few rows of each block will get only a few of the pass.
        let rows = scan.pass_rows.min(scan.pass_rows * keys.len() as u64 / (BLOCK_ROWS / 8) as u64);
        let rows = rows.min(self.max_rows.unwrap_or(u64::MAX));
        let coding = self.make_room(keys, parents, rows, scan.max_direct_slots);
        self.look_up_in_slots(coding, keys, parents, ordinals);
    }

    /// Rows that are sorted by their keys come in runs, and only the first row of a run needs to be
    /// hashed. Returns `false`, and does nothing, if these rows do not come in runs.
    fn look_up_runs(
        &mut self,
        keys: &[i64],
        parents: Option<&[BucketOrdinal]>,
        ordinals: &mut Vec<BucketOrdinal>,
        scan: &PartScanInfo,
    ) -> bool {
        const SAMPLE: usize = 32;
        let repeats = keys.windows(2).take(SAMPLE).filter(|pair| pair[0] == pair[1]).count();
        if parents.is_some() || repeats < SAMPLE / 2 {
            return false;
        }
        let mut heads = vec![keys[0]; keys.len()];
        let mut last_head = 0;
        let mut runs = vec![0; keys.len()];
        for (pair, run) in keys.windows(2).zip(&mut runs[1..]) {
            last_head += usize::from(pair[0] != pair[1]);
            heads[last_head] = pair[1];
            *run = last_head as u32;
        }
        let mut groups = Vec::new();
        self.look_up(&heads[..=last_head], None, &mut groups, scan);
        look_up(&groups, &runs, ordinals);
        true
    }

    fn look_up_in_slots(
        &mut self,
        coding: KeyCoding,
        keys: &[i64],
        parents: Option<&[BucketOrdinal]>,
        ordinals: &mut Vec<BucketOrdinal>,
    ) {
        let is_direct = self.hashed.is_empty();
        coding.encode(keys, parents, !is_direct, &mut self.row_codes);
        if is_direct {
            prefetch_each(&self.direct, self.row_codes.iter().map(|&code| code as usize));
            look_up(&self.direct, &self.row_codes, ordinals);
        } else {
            ordinals.resize(keys.len(), NO_BUCKET);
            let shift = 32 - self.hashed.len().ilog2();
            prefetch_each(&self.hashed, self.row_codes.iter().map(|&it| (it >> shift) as usize));
            vectorised(
                #[inline(always)]
                || {
                    read_first_slots(&self.hashed, &self.row_codes, ordinals);
                    if coding == KeyCoding::Hash {
                        mark_collisions(&self.keys, keys, ordinals);
                        mark_collisions(&self.parents, parents.unwrap_or_default(), ordinals);
                    }
                },
            );
        }
        let is_closed = self.is_closed;
        let is_unresolved = move |it| (it == COLLISION) | (it == NO_BUCKET) & !is_closed;
        if is_direct && is_closed || self.unresolved.select(ordinals, is_unresolved) == 0 {
            return;
        }
        self.unresolved.for_each(|row| {
            let code = self.row_codes[row];
            let next = if is_closed { NO_BUCKET } else { self.keys.len() as BucketOrdinal };
            let group = if is_direct {
                let slot = &mut self.direct[code as usize];
                *slot = next.min(*slot);
                *slot
            } else {
                let is_ours = |slot: u64| {
                    let group = slot as u32 as usize;
                    (slot >> 32) as u32 == code
                        && (coding != KeyCoding::Hash
                            || self.keys[group] == keys[row]
                                && parents.is_none_or(|it| self.parents[group] == it[row]))
                };
                let slot = probe(&mut self.hashed, code, is_ours);
                if *slot == EMPTY && !is_closed {
                    *slot = u64::from(code) << 32 | u64::from(next);
                }
                *slot as BucketOrdinal
            };
            if group == next && !is_closed {
                self.keys.push(keys[row]);
                self.parents.extend(parents.map(|parents| parents[row]));
            }
            ordinals[row] = group;
        });
    }

    /// Makes sure that there is a slot for each of these rows, even if all are new groups.
    fn make_room(
        &mut self,
        keys: &[i64],
        parents: Option<&[BucketOrdinal]>,
        pass_rows: u64,
        max_direct_slots: u64,
    ) -> KeyCoding {
        if parents.is_some() {
            self.parents.resize(self.len(), 0);
        }
        let (keys, parents) = if self.is_closed { (&[][..], None) } else { (keys, parents) };
        let groups = self.len() + keys.len();
        assert!(groups < (u32::MAX / 4) as usize, "collectors limit their groups");
        // Growing costs more than inserting did. So room is made for the groups to come, as if they
        // went on appearing at half the rate so far.
        let rows_to_come = pass_rows.saturating_sub(self.rows) as f64;
        let to_come = rows_to_come * self.len() as f64 / (2 * self.rows + 1) as f64;
        let expected =
            groups + (to_come as usize).min(MAX_GROWTH * groups).min(MAX_EXPECTED_GROUPS);
        self.rows += keys.len() as u64;
        let hashed_slots = || {
            let groups = expected.max(pass_rows.min(INITIAL_GROUPS) as usize);
            let slots_per_group = if groups < SMALL_GROUPS { 4 } else { 2 };
            (slots_per_group * groups + 2).next_power_of_two()
        };

        if let Some(coding) = self.coding.filter(|coding| coding.covers(keys, parents)) {
            if !self.hashed.is_empty() && 2 * groups > self.hashed.len() {
                // Slots are in the order of their codes, so this reads and writes sequentially.
                let old = std::mem::replace(&mut self.hashed, vec![EMPTY; hashed_slots()]);
                for slot in old.into_iter().filter(|&slot| slot != EMPTY) {
                    *probe(&mut self.hashed, (slot >> 32) as u32, |_| false) = slot;
                }
            }
            return coding;
        }

        let bounds = KeyBounds::NONE.with(keys, parents).with(&self.keys, Some(&self.parents));
        let (coding, codes) = bounds.packed_coding().unwrap_or((KeyCoding::Hash, u32::MAX));
        let worth_clearing = DIRECT_SLOTS_PER_ROW * (pass_rows + groups as u64 + 16);
        let is_direct = u64::from(codes) <= worth_clearing.min(max_direct_slots);
        self.direct = vec![NO_BUCKET; if is_direct { codes as usize + 1 } else { 0 }];
        self.hashed = vec![EMPTY; if is_direct { 0 } else { hashed_slots() }];
        let parents = Some(&self.parents[..]).filter(|parents| !parents.is_empty());
        coding.encode(&self.keys, parents, !is_direct, &mut self.row_codes);
        for (&code, group) in self.row_codes.iter().zip(0..) {
            if is_direct {
                self.direct[code as usize] = group;
            } else {
                *probe(&mut self.hashed, code, |_| false) =
                    u64::from(code) << 32 | u64::from(group);
            }
        }
        *self.coding.insert(coding)
    }

    /// Saves some of the groups, which will have ordinals from 0 when they are loaded.
    pub fn save(&self, groups: &[BucketOrdinal], state: &mut CollectorStateWriter) {
        state.put_selected(&self.keys, groups);
        state.put_selected(&self.parents, groups);
    }

    pub fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        self.keys = state.take()?;
        self.parents = state.take()?;
        self.coding = None;
        Ok(())
    }
}

/// The first slot of a hash table, from that of `code` on, that is empty or is the one sought.
#[inline(always)]
fn probe(slots: &mut [u64], code: u32, is_sought: impl Fn(u64) -> bool) -> &mut u64 {
    let mut place = (code >> (32 - slots.len().ilog2())) as usize;
    while slots[place] != EMPTY && !is_sought(slots[place]) {
        place = (place + 1) & (slots.len() - 1);
    }
    &mut slots[place]
}

/// Gives each row the group in its first slot, if that has its code or is empty.
#[inline(always)]
fn read_first_slots(slots: &[u64], codes: &[u32], ordinals: &mut [BucketOrdinal]) {
    let Some(last) = slots.len().checked_sub(1) else { return };
    let shift = 32 - slots.len().ilog2();
    for (ordinal, &code) in ordinals.iter_mut().zip(codes) {
        let slot = slots[((code >> shift) as usize).min(last)];
        let is_resolved = ((slot >> 32) as u32 == code) | (slot == EMPTY);
        *ordinal = if is_resolved { slot as BucketOrdinal } else { COLLISION };
    }
}

impl KeyCoding {
    /// Whether all these rows have codes.
    fn covers(self, keys: &[i64], parents: Option<&[BucketOrdinal]>) -> bool {
        let KeyCoding::Packed { first, span, parents: parent_count } = self else { return true };
        count_where(keys, move |key| key.wrapping_sub(first) as u64 >= span.into()) == 0
            && parents.is_none_or(|parents| count_where(parents, move |it| it >= parent_count) == 0)
    }

    /// Replaces `codes` with those of some rows, mixed if they are for a hash table.
    fn encode(self, keys: &[i64], parents: Option<&[u32]>, mixes: bool, codes: &mut Vec<u32>) {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        codes.resize(keys.len(), 0);
        let seed = if mixes { *SEED } else { 0 };
        let KeyCoding::Packed { first, span, parents: parent_count } = self else {
            return fill(keys, parents, codes, move |key, parent| {
                let mixed = (key as u64 ^ seed).wrapping_mul(GOLDEN_RATIO);
                let mixed = (mixed ^ mixed >> 32).wrapping_add(parent.into());
                (mixed.wrapping_mul(GOLDEN_RATIO) >> 32) as u32
            });
        };
        let pack = move |key: i64, parent: u32| {
            let offset = key.wrapping_sub(first) as u64;
            let code = parent.wrapping_mul(span).wrapping_add(offset as u32);
            if (offset < span.into()) & (parent < parent_count) { code } else { OUTSIDE }
        };
        if !mixes {
            return fill(keys, parents, codes, pack);
        }
        // Each step is a bijection, so different codes stay different.
        fill(keys, parents, codes, move |key, parent| {
            let mixed = (pack(key, parent) ^ seed as u32).wrapping_mul((GOLDEN_RATIO >> 32) as u32);
            (mixed ^ mixed >> 15).wrapping_mul(GOLDEN_RATIO as u32)
        });
    }
}

#[inline(always)]
fn fill(
    keys: &[i64],
    parents: Option<&[BucketOrdinal]>,
    codes: &mut [u32],
    code_of: impl Fn(i64, BucketOrdinal) -> u32,
) {
    let rows = codes.iter_mut().zip(keys);
    vectorised(
        #[inline(always)]
        move || match parents {
            None => rows.for_each(|(code, &key)| *code = code_of(key, 0)),
            Some(parents) => {
                rows.zip(parents).for_each(|((code, &key), &it)| *code = code_of(key, it));
            }
        },
    );
}

/// Marks as collisions the rows whose value differs from that of the group that was found.
#[inline(always)]
fn mark_collisions<T: Copy + Eq>(of_groups: &[T], of_rows: &[T], ordinals: &mut [BucketOrdinal]) {
    let Some(last) = of_groups.len().checked_sub(1) else { return };
    for (ordinal, &value) in ordinals.iter_mut().zip(of_rows) {
        let differs = of_groups[(*ordinal as usize).min(last)] != value;
        *ordinal = if differs & (*ordinal != NO_BUCKET) { COLLISION } else { *ordinal };
    }
}

impl KeyBounds {
    const NONE: KeyBounds = KeyBounds { least: i64::MAX, most: i64::MIN, last_parent: 0 };

    fn with(self, keys: &[i64], parents: Option<&[BucketOrdinal]>) -> KeyBounds {
        let (least, most) = bounds_of(keys).unwrap_or((self.least, self.most));
        let (_, last_parent) = parents.and_then(bounds_of).unwrap_or_default();
        KeyBounds {
            least: self.least.min(least),
            most: self.most.max(most),
            last_parent: self.last_parent.max(last_parent),
        }
    }

    /// A packed coding and its number of codes, if those fit 32 bits. It has a margin, so that keys
    /// which keep rising or falling cause few rebuilds.
    fn packed_coding(self) -> Option<(KeyCoding, u32)> {
        let margin = self.most.abs_diff(self.least) / 2 + 4;
        let floor = if self.least >= 0 { 0 } else { i64::MIN };
        let first = self.least.saturating_sub_unsigned(margin).max(floor);
        let last = self.most.saturating_add_unsigned(margin);
        let span = u32::try_from(last.abs_diff(first)).ok()?.checked_add(1)?;
        let parents = self.last_parent + self.last_parent / 2 + 1;
        Some((KeyCoding::Packed { first, span, parents }, span.checked_mul(parents)?))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn key() -> impl Strategy<Value = i64> {
        let ends = prop_oneof![i64::MIN..i64::MIN + 9, i64::MAX - 9..=i64::MAX];
        prop_oneof![200 => -20..90i64, 1 => 0..1i64 << 31, 1 => any::<i64>(), 1 => ends]
    }

    /// Among this many groups, some dozens have the same hash.
    #[test]
    fn groups_with_the_same_hash_are_told_apart() {
        const GROUPS: u32 = 1 << 19;
        let scatter = |number: u32| RandomState::default().hash_one(number);
        let sparse_keys = (0..GROUPS).map(|number| (0, scatter(number) as i64));
        let sparse_parents =
            (0..GROUPS).map(|it| ((scatter(it) >> 45) as u32 * 4096 + it % 4096, 0));
        let outliers = [(0, i64::MIN), (0, i64::MAX)];
        for rows in [Vec::from_iter(sparse_keys), Vec::from_iter(sparse_parents)] {
            let rows = [&outliers[..], &rows].concat();
            let mut table = GroupTable::default();
            let mut ordinals = Vec::new();
            for block in rows.chunks(1024) {
                let (parents, keys): (Vec<_>, Vec<_>) = block.iter().copied().unzip();
                let coding = table.make_room(&keys, Some(&parents), 0, 0);
                table.look_up_in_slots(coding, &keys, Some(&parents), &mut ordinals);
                let group = |&it: &u32| (table.parent(it as usize), table.keys[it as usize]);
                assert!(ordinals.iter().map(group).eq(block.iter().copied()));
            }
        }
    }

    proptest! {
        #[test]
        fn groups_are_numbered_as_they_turn_up(
            blocks in vec(vec((0..5u32, key()), 1..90), 1..9),
            offset in prop_oneof![Just(0), Just(i64::MIN + 20), Just(i64::MAX - 89)],
            max_direct_slots in prop_oneof![Just(0), Just(300), Just(1 << 20)],
            closes_at in 1..12usize,
        ) {
            let mut table = GroupTable::default();
            let mut plain = HashMap::new();
            for (number, block) in blocks.into_iter().enumerate() {
                table.is_closed = number >= closes_at;
                let rows = block.into_iter().map(|(parent, key)| (parent, key.wrapping_add(offset)));
                let (parents, keys): (Vec<_>, Vec<_>) = rows.clone().unzip();
                let mut ordinals = Vec::new();
                let coding = table.make_room(&keys, Some(&parents), 100, max_direct_slots);
                table.look_up_in_slots(coding, &keys, Some(&parents), &mut ordinals);
                for (row, ordinal) in rows.zip(ordinals) {
                    if !table.is_closed {
                        let next = plain.len() as u32;
                        plain.entry(row).or_insert(next);
                    }
                    prop_assert_eq!(ordinal, plain.get(&row).copied().unwrap_or(NO_BUCKET));
                }
            }
        }
    }
}
