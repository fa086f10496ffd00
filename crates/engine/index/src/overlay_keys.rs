//! The keys that a writer has changed, for its [overlay](crate::own_changes).
//!
//! The budget for open writers' changes counts the text of a key only in a side record. So a long key that
//! has only been inserted is known by a hash of 128 bits, whose seed no client can learn.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::ops::{Index, IndexMut};

use indexmap::IndexMap;
use snapdex_schema::Key;

const MAX_SHORT_KEY_BYTES: usize = 48;

/// A state for each key. Keys have places, in the order in which they were added.
pub struct OverlayKeys<T> {
    states: IndexMap<KeyIdentity, T, foldhash::fast::RandomState>,
    /// The long keys that a side record has named, by place.
    long_ended_keys: BTreeMap<usize, Key>,
    hasher: RandomState,
}

#[derive(PartialEq, Eq, Hash)]
enum KeyIdentity {
    Short(Key),
    Long([u64; 2]),
}

impl<T> OverlayKeys<T> {
    pub fn len(&self) -> usize {
        self.states.len()
    }

    pub fn reserve(&mut self, more: usize) {
        self.states.reserve(more);
    }

    pub fn states(&self) -> impl Iterator<Item = &T> {
        self.states.values()
    }

    pub fn place_of(&self, key: Key) -> Option<usize> {
        self.states.get_index_of(&self.identify(key).0)
    }

    /// Returns the key's place. It gets the `new` state if it had none.
    pub fn find_or_add(&mut self, key: Key, is_side_record: bool, new: T) -> usize {
        let (identity, long_key) = self.identify(key);
        let entry = self.states.entry(identity);
        let place = entry.index();
        entry.or_insert(new);
        self.long_ended_keys.extend(long_key.filter(|_| is_side_record).map(|key| (place, key)));
        place
    }

    /// The key at this place, which a side record must have named.
    pub fn ended_key(&self, place: usize) -> &Key {
        match self.states.get_index(place).expect("a place has a key").0 {
            KeyIdentity::Short(key) => key,
            KeyIdentity::Long(_) => &self.long_ended_keys[&place],
        }
    }

    /// Removes the last key.
    pub fn pop(&mut self) {
        self.states.pop();
        self.long_ended_keys.remove(&self.states.len());
    }

    /// It gives a long key back.
    fn identify(&self, key: Key) -> (KeyIdentity, Option<Key>) {
        match &key {
            Key::Text(text) if text.len() > MAX_SHORT_KEY_BYTES => {
                let halves = [0_u8, 1].map(|half| self.hasher.hash_one((half, text)));
                (KeyIdentity::Long(halves), Some(key))
            }
            _ => (KeyIdentity::Short(key), None),
        }
    }
}

impl<T> Default for OverlayKeys<T> {
    fn default() -> Self {
        OverlayKeys {
            states: IndexMap::default(),
            long_ended_keys: BTreeMap::new(),
            hasher: RandomState::new(),
        }
    }
}

impl<T> Index<usize> for OverlayKeys<T> {
    type Output = T;

    fn index(&self, place: usize) -> &T {
        &self.states[place]
    }
}

impl<T> IndexMut<usize> for OverlayKeys<T> {
    fn index_mut(&mut self, place: usize) -> &mut T {
        &mut self.states[place]
    }
}
