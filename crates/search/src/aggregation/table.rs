//! Numbering groups densely, however sparse their keys are.
//!
//! A group is a key within a parent bucket. Groups get their ordinals in the order in which they turn
//! up, so the state of the common ones lies together. While the keys that have turned up are close
//! to each other, a group's slot follows from its key (DuckDB calls that a perfect hash). Otherwise
//! the slots are a hash table with linear probing.
//!
//! A block is looked up in steps: all the slots are worked out, then all are loaded, so that the
//! cache misses overlap. Only the rows that were not settled by that are probed one by one.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::quality::RandomState;
use snapdex_schema::Result;
use snapdex_segment::vectorised;

use super::block::{BucketOrdinal, NO_BUCKET, Selection, count_where, gather};
use super::plan::{StateReader, StateWriter};
use super::scan::Scan;

/// Marks a row whose first slot holds another group.
const COLLISION: BucketOrdinal = NO_BUCKET - 1;
/// Clearing this many slots costs less than hashing one row.
const DIRECT_SLOTS_PER_ROW: u64 = 16;
/// A hash table starts with room for the rows of the pass, up to this many.
const INITIAL_GROUPS: u64 = 1024;
/// A hash table with fewer groups than this is kept very sparse, since it fits the cache anyway.
const SMALL_GROUPS: usize = 1 << 14;

/// Keeps anyone from choosing values that collide.
static SEED: LazyLock<u64> = LazyLock::new(|| RandomState::default().hash_one(0));

/// The groups of one key.
#[derive(Default)]
pub(super) struct GroupTable {
    /// Each group's key, by ordinal.
    pub keys: Vec<i64>,
    /// Each group's parent bucket.
    pub parents: Vec<BucketOrdinal>,
    /// Whether a key that is not in the table gets [`NO_BUCKET`], in place of a new group.
    pub is_closed: bool,
    layout: Layout,
    slots: Vec<BucketOrdinal>,
    row_slots: Vec<u32>,
    unsettled: Selection,
}

#[derive(Clone, Copy, Default)]
enum Layout {
    /// The slots have not been made yet.
    #[default]
    None,
    /// The slot is `parent × span + key − first`. One more slot, always empty, is for other keys.
    Direct { first: i64, span: u32, parents: u32 },
    /// The slot is the top `64 − shift` bits of a hash, or the next that is free.
    Hashed { shift: u32, seed: u64 },
}

/// What some keys and parents lie within.
#[derive(Clone, Copy)]
struct Bounds {
    least: i64,
    most: i64,
    last_parent: BucketOrdinal,
}

impl GroupTable {
    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.keys[..]) + size_of_val(&self.parents[..]) + size_of_val(&self.slots[..])
    }

    /// Adds a group that is not there yet, before the first lookup.
    pub fn push(&mut self, parent: BucketOrdinal, key: i64) -> BucketOrdinal {
        self.keys.push(key);
        self.parents.push(parent);
        (self.len() - 1) as BucketOrdinal
    }

    /// Replaces `ordinals` with the group of each row. `parents` is always `None`, or never.
    pub fn look_up(
        &mut self,
        keys: &[i64],
        parents: Option<&[BucketOrdinal]>,
        ordinals: &mut Vec<BucketOrdinal>,
        scan: &Scan,
    ) {
        if keys.is_empty() {
            return ordinals.clear();
        }
        self.make_room(keys, parents, scan.pass_rows, scan.max_direct_slots);
        self.look_up_in_slots(keys, parents, ordinals);
    }

    fn look_up_in_slots(
        &mut self,
        keys: &[i64],
        parents: Option<&[BucketOrdinal]>,
        ordinals: &mut Vec<BucketOrdinal>,
    ) {
        self.layout.slots_of(keys, parents, &mut self.row_slots);
        gather(&self.slots, &self.row_slots, ordinals);
        let is_hashed = matches!(self.layout, Layout::Hashed { .. });
        if is_hashed {
            vectorised(
                #[inline(always)]
                || {
                    mark_collisions(&self.keys, keys, ordinals);
                    if let Some(parents) = parents {
                        mark_collisions(&self.parents, parents, ordinals);
                    }
                },
            );
        }
        let is_closed = self.is_closed;
        let is_unsettled = |it| (it == COLLISION) | (it == NO_BUCKET) & !is_closed;
        if count_where(ordinals, is_unsettled) == 0 {
            return;
        }

        self.unsettled.select(ordinals, is_unsettled);
        for &row in self.unsettled.positions() {
            let row = row as usize;
            let parent = parents.map_or(0, |parents| parents[row]);
            let is_other = |group: BucketOrdinal| {
                group != NO_BUCKET
                    && (self.keys[group as usize] != keys[row]
                        || parents.is_some() && self.parents[group as usize] != parent)
            };
            let mut slot = self.row_slots[row] as usize;
            while is_hashed && is_other(self.slots[slot]) {
                slot = (slot + 1) & (self.slots.len() - 1);
            }
            if self.slots[slot] == NO_BUCKET && !is_closed {
                self.slots[slot] = self.keys.len() as BucketOrdinal;
                self.keys.push(keys[row]);
                self.parents.push(parent);
            }
            ordinals[row] = self.slots[slot];
        }
    }

    /// Makes sure that there is a slot for each of these rows, even if all are new groups.
    fn make_room(
        &mut self,
        keys: &[i64],
        parents: Option<&[BucketOrdinal]>,
        pass_rows: u64,
        max_direct_slots: u64,
    ) {
        let (keys, parents) = if self.is_closed { (&[][..], None) } else { (keys, parents) };
        let groups = self.len() + keys.len();
        let has_room = match self.layout {
            Layout::None => false,
            Layout::Hashed { .. } => 2 * groups <= self.slots.len(),
            Layout::Direct { first, span, parents: parent_count } => {
                let is_outside = |key: i64| key.wrapping_sub(first) as u64 >= span.into();
                count_where(keys, is_outside) == 0
                    && count_where(parents.unwrap_or_default(), |it| it >= parent_count) == 0
            }
        };
        if has_room {
            return;
        }
        assert!(groups < (u32::MAX / 4) as usize, "collectors limit their groups");

        let bounds = Bounds::NONE.with(keys, parents).with(&self.keys, Some(&self.parents));
        let worth_clearing = DIRECT_SLOTS_PER_ROW * (pass_rows + groups as u64 + 16);
        let slot_count;
        (self.layout, slot_count) =
            bounds.direct_layout(worth_clearing.min(max_direct_slots)).unwrap_or_else(|| {
                let groups = groups.max(pass_rows.min(INITIAL_GROUPS) as usize);
                let slots_per_group = if groups < SMALL_GROUPS { 4 } else { 2 };
                let slots = (slots_per_group * groups + 2).next_power_of_two();
                (Layout::Hashed { shift: 64 - slots.ilog2(), seed: *SEED }, slots)
            });
        self.slots = vec![NO_BUCKET; slot_count];
        self.layout.slots_of(&self.keys, Some(&self.parents), &mut self.row_slots);
        for (&slot, group) in self.row_slots.iter().zip(0..) {
            // In the direct layout, no two groups have the same slot.
            let mut slot = slot as usize;
            while self.slots[slot] != NO_BUCKET {
                slot = (slot + 1) & (slot_count - 1);
            }
            self.slots[slot] = group;
        }
    }

    /// Saves some of the groups, which will have ordinals from 0 when they are loaded.
    pub fn save(&self, groups: &[BucketOrdinal], state: &mut StateWriter) {
        state.put_selected(&self.keys, groups);
        let has_parents = groups.iter().any(|&group| self.parents[group as usize] > 0);
        state.put_selected(&self.parents, if has_parents { groups } else { &[] });
    }

    pub fn load(&mut self, state: &mut StateReader) -> Result<()> {
        self.keys = state.take()?;
        self.parents = state.take()?;
        self.parents.resize(self.keys.len(), 0);
        self.layout = Layout::None;
        Ok(())
    }
}

impl Layout {
    /// Replaces `slots` with the first slot to try for each row.
    fn slots_of(self, keys: &[i64], parents: Option<&[BucketOrdinal]>, slots: &mut Vec<u32>) {
        slots.resize(keys.len(), 0);
        match self {
            Layout::None => unreachable!("room has been made"),
            Layout::Direct { first, span, .. } => fill(keys, parents, slots, |key, parent| {
                let offset = key.wrapping_sub(first) as u64;
                let slot = parent.wrapping_mul(span).wrapping_add(offset as u32);
                if offset < span.into() { slot } else { u32::MAX }
            }),
            Layout::Hashed { shift, seed } => fill(keys, parents, slots, |key, parent| {
                const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
                let mixed = (key as u64 ^ seed).wrapping_mul(GOLDEN_RATIO);
                let mixed = (mixed ^ mixed >> 32).wrapping_add(parent.into());
                (mixed.wrapping_mul(GOLDEN_RATIO) >> shift) as u32
            }),
        }
    }
}

#[inline(always)]
fn fill(
    keys: &[i64],
    parents: Option<&[BucketOrdinal]>,
    slots: &mut [u32],
    slot_of: impl Fn(i64, BucketOrdinal) -> u32,
) {
    let rows = slots.iter_mut().zip(keys);
    vectorised(
        #[inline(always)]
        || match parents {
            None => rows.for_each(|(slot, &key)| *slot = slot_of(key, 0)),
            Some(parents) => {
                rows.zip(parents).for_each(|((slot, &key), &it)| *slot = slot_of(key, it));
            }
        },
    );
}

/// Marks the rows whose group has another value than they have.
#[inline(always)]
fn mark_collisions<T: Copy + Eq>(of_groups: &[T], of_rows: &[T], ordinals: &mut [BucketOrdinal]) {
    let Some(last) = of_groups.len().checked_sub(1) else { return };
    for (ordinal, &value) in ordinals.iter_mut().zip(of_rows) {
        let differs = of_groups[(*ordinal as usize).min(last)] != value;
        *ordinal = if differs & (*ordinal != NO_BUCKET) { COLLISION } else { *ordinal };
    }
}

impl Bounds {
    const NONE: Bounds = Bounds { least: i64::MAX, most: i64::MIN, last_parent: 0 };

    fn with(self, keys: &[i64], parents: Option<&[BucketOrdinal]>) -> Bounds {
        vectorised(
            #[inline(always)]
            || Bounds {
                least: keys.iter().fold(self.least, |least, &key| least.min(key)),
                most: keys.iter().fold(self.most, |most, &key| most.max(key)),
                last_parent: (parents.unwrap_or_default().iter())
                    .fold(self.last_parent, |last, &parent| last.max(parent)),
            },
        )
    }

    /// A direct layout and its number of slots, if that is no more than `max_slots`. It has a
    /// margin, so that keys which keep rising or falling cause few rebuilds.
    fn direct_layout(self, max_slots: u64) -> Option<(Layout, usize)> {
        let margin = self.most.abs_diff(self.least) / 2 + 4;
        let floor = if self.least >= 0 { 0 } else { i64::MIN };
        let first = self.least.saturating_sub_unsigned(margin).max(floor);
        let last = self.most.saturating_add_unsigned(margin);
        let span = u32::try_from(last.abs_diff(first)).ok()?.checked_add(1)?;
        let parents = self.last_parent + self.last_parent / 2 + 1;
        let slots = u64::from(span) * u64::from(parents);
        (slots <= max_slots)
            .then_some((Layout::Direct { first, span, parents }, slots as usize + 1))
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
        prop_oneof![200 => -20..90i64, 1 => any::<i64>(), 1 => ends]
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
                table.make_room(&keys, Some(&parents), 100, max_direct_slots);
                table.look_up_in_slots(&keys, Some(&parents), &mut ordinals);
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
