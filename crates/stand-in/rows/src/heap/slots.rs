//! A table's slots, in an array that grows without reallocating.
//!
//! The array grows while a commit holds the table's latch. Copying ten million slots would stop
//! every session for a tenth of a second, so the slots are kept in pages.

use std::ops::{Index, IndexMut};

use super::NewestVersion;
use crate::row::RowSlot;

const PAGE_SLOTS: usize = 1 << 14;

#[derive(Default)]
pub(super) struct SlotArray {
    /// All but the last are full.
    pages: Vec<Vec<NewestVersion>>,
    count: u32,
}

impl SlotArray {
    pub fn count(&self) -> u32 {
        self.count
    }

    pub fn get(&self, slot: RowSlot) -> Option<&NewestVersion> {
        (slot.0 < self.count).then(|| &self[slot])
    }

    /// Adds a slot that holds nothing.
    pub fn grow(&mut self) {
        let page = self.count as usize / PAGE_SLOTS;
        self.pages.resize_with(page + 1, Vec::new);
        self.pages[page].push(NewestVersion::default());
        self.count += 1;
    }
}

impl Index<RowSlot> for SlotArray {
    type Output = NewestVersion;

    fn index(&self, RowSlot(slot): RowSlot) -> &NewestVersion {
        &self.pages[slot as usize / PAGE_SLOTS][slot as usize % PAGE_SLOTS]
    }
}

impl IndexMut<RowSlot> for SlotArray {
    fn index_mut(&mut self, RowSlot(slot): RowSlot) -> &mut NewestVersion {
        &mut self.pages[slot as usize / PAGE_SLOTS][slot as usize % PAGE_SLOTS]
    }
}
