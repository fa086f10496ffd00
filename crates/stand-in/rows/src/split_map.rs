//! A hash map that never stops for long, and gives its memory back.
//!
//! One large table would stall its users each time that it doubled, and then never shrink. This is
//! many small ones, each of which grows and shrinks by itself.

use std::hash::{BuildHasher, Hash};

use foldhash::HashMap;
use foldhash::quality::RandomState;

const PARTS: usize = 1024;
/// A part with room for no more than this is not worth shrinking.
const SMALL_PART: usize = 16;

pub struct SplitMap<K, V> {
    parts: Vec<HashMap<K, V>>,
    chooser: RandomState,
}

impl<K, V> Default for SplitMap<K, V> {
    fn default() -> Self {
        let parts = (0..PARTS).map(|_| HashMap::default()).collect();
        SplitMap { parts, chooser: RandomState::default() }
    }
}

impl<K: Hash + Eq, V: Default> SplitMap<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.parts[self.place(key)].get(key)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.part(key).get_mut(key)
    }

    pub fn get_or_default(&mut self, key: K) -> &mut V {
        self.part(&key).entry(key).or_default()
    }

    pub fn remove(&mut self, key: &K) {
        let part = self.part(key);
        part.remove(key);
        if part.capacity() > SMALL_PART.max(8 * part.len()) {
            part.shrink_to(2 * part.len());
        }
    }

    fn part(&mut self, key: &K) -> &mut HashMap<K, V> {
        let place = self.place(key);
        &mut self.parts[place]
    }

    fn place(&self, key: &K) -> usize {
        self.chooser.hash_one(key) as usize % PARTS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_shrinks_around_what_is_left() {
        let mut map = SplitMap::<usize, usize>::default();
        (0..200_000).for_each(|key| *map.get_or_default(key) = key + 1);
        (100..200_000).for_each(|key| map.remove(&key));
        assert!((0..200_000).all(|key| map.get(&key).copied() == (key < 100).then_some(key + 1)));
        assert!(map.parts.iter().map(HashMap::capacity).sum::<usize>() <= 2 * SMALL_PART * PARTS);
    }
}
