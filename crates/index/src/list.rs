//! A list that is cloned after nearly every push.
//!
//! A replica publishes its state after each commit or two, so the next push finds the list shared.
//! A persistent vector then copies its last chunk, of up to 64 items, and a writer with two changes
//! would pay for a whole one. So the last few items are kept in a plain vector, and join the
//! persistent one together.

use imbl::Vector;
use serde::{Deserialize, Serialize};

const RECENT_ITEMS: usize = 8;

/// Items in the order of their pushing. A clone costs a few of them, however many there are.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<T>", into = "Vec<T>")]
pub struct List<T: Clone> {
    earlier: Vector<T>,
    recent: Vec<T>,
}

impl<T: Clone> List<T> {
    pub fn len(&self) -> usize {
        self.earlier.len() + self.recent.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.earlier.iter().chain(&self.recent)
    }

    /// The last item first. Most such walks are short, so this one is cheap to begin.
    pub fn iter_back(&self) -> impl Iterator<Item = &T> {
        let earlier = (0..self.earlier.len()).rev().map(|at| &self.earlier[at]);
        self.recent.iter().rev().chain(earlier)
    }

    pub fn push_back(&mut self, item: T) {
        if self.recent.len() == RECENT_ITEMS {
            self.earlier.extend(self.recent.drain(..));
        }
        self.recent.push(item);
    }

    pub fn push_front(&mut self, item: T) {
        self.earlier.push_front(item);
    }

    /// Takes the first item, if it is `wanted`.
    pub fn pop_front_if(&mut self, wanted: impl FnOnce(&T) -> bool) -> Option<T> {
        self.earlier.front().or(self.recent.first()).filter(|first| wanted(first))?;
        self.earlier.pop_front().or_else(|| Some(self.recent.remove(0)))
    }
}

impl<T: Clone> Default for List<T> {
    fn default() -> Self {
        List { earlier: Vector::new(), recent: Vec::new() }
    }
}

impl<T: Clone> FromIterator<T> for List<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        List { earlier: items.into_iter().collect(), recent: Vec::new() }
    }
}

impl<T: Clone> From<Vec<T>> for List<T> {
    fn from(items: Vec<T>) -> Self {
        items.into_iter().collect()
    }
}

impl<T: Clone> From<List<T>> for Vec<T> {
    fn from(list: List<T>) -> Self {
        list.earlier.into_iter().chain(list.recent).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_and_its_clones_hold_what_a_deque_would(steps in prop::collection::vec(0..6, 0..200)) {
            let (mut list, mut plain, mut clones) = (List::default(), VecDeque::new(), Vec::new());
            for (item, step) in steps.into_iter().enumerate() {
                match step {
                    0 => _ = (list.push_front(item), plain.push_front(item)),
                    1 | 2 => {
                        let is_wanted = |first: &usize| !first.is_multiple_of(7) || step == 1;
                        let expected = plain.pop_front_if(|first| is_wanted(first));
                        prop_assert_eq!(list.pop_front_if(is_wanted), expected);
                    }
                    _ => _ = (list.push_back(item), plain.push_back(item)),
                }
                clones.push((list.clone(), plain.clone()));
            }
            for (list, plain) in clones {
                prop_assert!(list.iter_back().eq(plain.iter().rev()) && list.len() == plain.len());
                prop_assert!(list.iter().eq(&plain));
                prop_assert_eq!(Vec::from(list), Vec::from(plain));
            }
        }
    }
}
