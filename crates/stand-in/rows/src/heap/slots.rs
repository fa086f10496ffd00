//! A table's slots: an array that grows without moving.
//!
//! It grows while a commit holds the table's lock. Copying ten million slots would stop every session
//! for a tenth of a second, so they are kept in pages.

use std::ops::{Index, IndexMut};

use super::Newest;
use crate::row::Slot;

const PAGE_SLOTS: usize = 1 << 14;

#[derive(Default)]
pub(super) struct Slots {
    /// All but the last are full.
    pages: Vec<Vec<Newest>>,
    count: u32,
}

impl Slots {
    pub fn count(&self) -> u32 {
        self.count
    }

    pub fn get(&self, slot: Slot) -> Option<&Newest> {
        (slot.0 < self.count).then(|| &self[slot])
    }

    /// Adds a slot that holds nothing.
    pub fn grow(&mut self) {
        let page = self.count as usize / PAGE_SLOTS;
        self.pages.resize_with(page + 1, Vec::new);
        self.pages[page].push(Newest::default());
        self.count += 1;
    }
}

impl Index<Slot> for Slots {
    type Output = Newest;

    fn index(&self, Slot(slot): Slot) -> &Newest {
        &self.pages[slot as usize / PAGE_SLOTS][slot as usize % PAGE_SLOTS]
    }
}

impl IndexMut<Slot> for Slots {
    fn index_mut(&mut self, Slot(slot): Slot) -> &mut Newest {
        &mut self.pages[slot as usize / PAGE_SLOTS][slot as usize % PAGE_SLOTS]
    }
}
