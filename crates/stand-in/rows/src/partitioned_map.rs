//! A hash map that is split into partitions, like PostgreSQL's lock table.
//!
//! One large table would stall its users each time that it doubled, and would never shrink. Here
//! each small partition grows and shrinks on its own.

use std::hash::{BuildHasher, Hash};

use foldhash::HashMap;
use foldhash::quality::RandomState;

const PARTITIONS: usize = 1024;
/// A partition with at most this capacity is not worth shrinking.
const SMALL_PARTITION: usize = 16;

pub struct PartitionedHashMap<K, V> {
    partitions: Vec<HashMap<K, V>>,
    chooser: RandomState,
}

impl<K, V> Default for PartitionedHashMap<K, V> {
    fn default() -> Self {
        let partitions = (0..PARTITIONS).map(|_| HashMap::default()).collect();
        PartitionedHashMap { partitions, chooser: RandomState::default() }
    }
}

impl<K: Hash + Eq, V: Default> PartitionedHashMap<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.partitions[self.ordinal(key)].get(key)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.partition(key).get_mut(key)
    }

    pub fn get_or_default(&mut self, key: K) -> &mut V {
        self.partition(&key).entry(key).or_default()
    }

    pub fn remove(&mut self, key: &K) {
        let partition = self.partition(key);
        partition.remove(key);
        if partition.capacity() > SMALL_PARTITION.max(8 * partition.len()) {
            partition.shrink_to(2 * partition.len());
        }
    }

    fn partition(&mut self, key: &K) -> &mut HashMap<K, V> {
        let ordinal = self.ordinal(key);
        &mut self.partitions[ordinal]
    }

    fn ordinal(&self, key: &K) -> usize {
        self.chooser.hash_one(key) as usize % PARTITIONS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_shrinks_around_what_is_left() {
        let mut map = PartitionedHashMap::<usize, usize>::default();
        (0..200_000).for_each(|key| *map.get_or_default(key) = key + 1);
        (100..200_000).for_each(|key| map.remove(&key));
        assert!((0..200_000).all(|key| map.get(&key).copied() == (key < 100).then_some(key + 1)));
        assert!(
            map.partitions.iter().map(HashMap::capacity).sum::<usize>()
                <= 2 * SMALL_PARTITION * PARTITIONS
        );
    }
}
