//! An append-only list whose clones share their items. It is cloned after nearly every push.
//!
//! A replica publishes its state after every commit or two, so the next push finds the list shared.
//! But a clone never reads beyond its own end. The items are therefore stored in chunks of
//! write-once slots. A push fills the next slot of a chunk that clones may share, and copies
//! nothing.
//!
//! ```text
//!   chunks   ▪▪   ▪▪▪▪   ▪▪▪▪▪▪▫▫
//!   a clone  ├─────────────┤
//!   the list      ├───────────┤
//! ```

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use serde::ser::SerializeSeq;
use serde::{Deserialize, Serialize, Serializer};

/// A new chunk is as long as the list, within these bounds.
const MIN_CHUNK_ITEMS: usize = 2;
const MAX_CHUNK_ITEMS: usize = 1024;

/// Items in the order in which they were pushed. A clone costs two reference counts.
#[derive(Clone, Deserialize)]
#[serde(from = "Vec<T>")]
pub struct SharedAppendOnlyList<T: Clone> {
    earlier: Option<Arc<VecDeque<SharedListChunk<T>>>>,
    last: Option<SharedListChunk<T>>,
    len: usize,
}

/// Some slots, of which this list has those from `start` up to `end`: at least one.
#[derive(Clone)]
struct SharedListChunk<T> {
    slots: Arc<[OnceLock<T>]>,
    start: u32,
    end: u32,
}

impl<T: Clone> SharedAppendOnlyList<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> {
        let chunks = self.earlier.iter().flat_map(|chunks| chunks.iter()).chain(&self.last);
        chunks.flat_map(SharedListChunk::items)
    }

    /// The last item first.
    pub fn iter_back(&self) -> impl Iterator<Item = &T> {
        self.iter().rev()
    }

    /// The items that `is_early` accepts, last first. They must come before all the others, since
    /// the last is found by binary search.
    pub fn iter_back_from(&self, is_early: impl Fn(&T) -> bool) -> impl Iterator<Item = &T> {
        let begins_early =
            |chunk: &&SharedListChunk<T>| chunk.items().next().is_some_and(&is_early);
        let earlier = self
            .earlier
            .as_ref()
            .map(|chunks| chunks.range(..chunks.partition_point(|chunk| begins_early(&chunk))));
        let mut chunks =
            earlier.into_iter().flatten().chain(self.last.as_ref().filter(begins_early));
        let slots = chunks.next_back().map_or(&[][..], SharedListChunk::own_slots);
        let early = &slots[..slots.partition_point(|slot| slot.get().is_some_and(&is_early))];
        chunks.flat_map(SharedListChunk::items).chain(early.iter().filter_map(OnceLock::get)).rev()
    }

    pub fn push_back(&mut self, item: T) {
        let unplaced = match &mut self.last {
            Some(last) => last.push(item).err(),
            None => Some(item),
        };
        let items = self.len.clamp(MIN_CHUNK_ITEMS, MAX_CHUNK_ITEMS);
        if let Some(full) =
            unplaced.and_then(|item| self.last.replace(SharedListChunk::new(item, items)))
        {
            self.earlier_mut().push_back(full);
        }
        self.len += 1;
    }

    pub fn push_front(&mut self, item: T) {
        self.earlier_mut().push_front(SharedListChunk::new(item, 1));
        self.len += 1;
    }

    /// Takes the first item, if it is `wanted`. Its slot keeps a clone until the whole chunk is
    /// freed.
    pub fn pop_front_if(&mut self, wanted: impl FnOnce(&T) -> bool) -> Option<T> {
        let earliest = self.earlier.as_ref().and_then(|chunks| chunks.front());
        let is_earlier = earliest.is_some();
        let item = earliest.or(self.last.as_ref())?.items().next().filter(|it| wanted(it))?.clone();
        if is_earlier {
            self.earlier_mut().pop_front_if(SharedListChunk::advance);
        } else {
            self.last.take_if(SharedListChunk::advance);
        }
        self.len -= 1;
        Some(item)
    }

    fn earlier_mut(&mut self) -> &mut VecDeque<SharedListChunk<T>> {
        Arc::make_mut(self.earlier.get_or_insert_default())
    }
}

impl<T> SharedListChunk<T> {
    fn new(first: T, items: usize) -> Self {
        let slots = [OnceLock::from(first)].into_iter().chain((1..items).map(|_| OnceLock::new()));
        SharedListChunk { slots: slots.collect(), start: 0, end: 1 }
    }

    fn items(&self) -> impl DoubleEndedIterator<Item = &T> {
        self.own_slots().iter().filter_map(OnceLock::get)
    }

    fn own_slots(&self) -> &[OnceLock<T>] {
        &self.slots[self.start as usize..self.end as usize]
    }

    /// Gives the item back if there is no next slot, or a clone has filled it.
    fn push(&mut self, item: T) -> Result<(), T> {
        match self.slots.get(self.end as usize) {
            Some(slot) => slot.set(item).map(|()| self.end += 1),
            None => Err(item),
        }
    }

    /// Drops the first item from this list's range, and returns whether the range is now empty.
    fn advance(&mut self) -> bool {
        self.start += 1;
        self.start == self.end
    }
}

impl<T: Clone> Default for SharedAppendOnlyList<T> {
    fn default() -> Self {
        SharedAppendOnlyList { earlier: None, last: None, len: 0 }
    }
}

impl<T: Clone> FromIterator<T> for SharedAppendOnlyList<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut list = SharedAppendOnlyList::default();
        items.into_iter().for_each(|item| list.push_back(item));
        list
    }
}

impl<T: Clone> From<Vec<T>> for SharedAppendOnlyList<T> {
    fn from(items: Vec<T>) -> Self {
        items.into_iter().collect()
    }
}

/// It is written as a `Vec` would be, without copying the items into one.
impl<T: Clone + Serialize> Serialize for SharedAppendOnlyList<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut items = serializer.serialize_seq(Some(self.len))?;
        self.iter().try_for_each(|item| items.serialize_element(item))?;
        items.end()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_and_its_clones_hold_what_a_deque_would(steps in prop::collection::vec(0..8, 0..200)) {
            let mut list = SharedAppendOnlyList::default();
            let mut plain = VecDeque::new();
            let mut clones = Vec::new();
            for (item, step) in steps.into_iter().enumerate() {
                match step {
                    0 => _ = (list.push_front(item), plain.push_front(item)),
                    1 | 2 => {
                        let is_wanted = |first: &usize| !first.is_multiple_of(7) || step == 1;
                        let expected = plain.pop_front_if(|first| is_wanted(first));
                        prop_assert_eq!(list.pop_front_if(is_wanted), expected);
                    }
                    3 if item > 2 => (list, plain) = Clone::clone(&clones[item - 2]),
                    _ => _ = (list.push_back(item), plain.push_back(item)),
                }
                clones.push((list.clone(), plain.clone()));
            }
            for (list, plain) in clones {
                prop_assert!(list.iter_back().eq(plain.iter().rev()) && list.len() == plain.len());
                prop_assert!(list.iter().eq(&plain));
                for count in [0, plain.len() / 3, plain.len()] {
                    let early = Vec::from_iter(plain.iter().take(count));
                    prop_assert!(list.iter_back_from(|it| early.contains(&it)).eq(early.iter().rev().copied()));
                }
                let saved = postcard::to_stdvec(&list).unwrap();
                prop_assert_eq!(postcard::from_bytes::<Vec<usize>>(&saved).unwrap(), Vec::from(plain));
            }
        }
    }
}
