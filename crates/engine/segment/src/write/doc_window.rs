//! A window: a range of the new segment's docs, and the input docs that they come from.
//!
//! A list of every new doc's origin would take twice the memory of the map, and reading a column
//! through it would switch inputs for each value. But each input's docs keep their order. So a
//! range of the new segment corresponds to a range of each input, which is found by walking the
//! map:
//!
//! ```text
//!   input 0   ····│a b ✗ c│·····
//!   input 1     ··│d e│········           ──►     ·····│a d b c e│·······
//! ```
//!
//! A column is then read a window at a time, in a tight loop over each input, and the values are
//! scattered into the new order.

use bytemuck::cast_slice;

use super::doc_order::{DROPPED, DocOrder};
use crate::column::PackedInts;
use crate::error::ReadError;
use crate::ids::Doc;

/// How many docs a window has, unless it is the last. Every kind of block divides it.
pub(super) const WINDOW_DOCS: usize = 4096;

/// Some consecutive docs of the new segment.
pub(super) struct DocWindow {
    /// The new number of the first.
    pub first: usize,
    /// Their old numbers, input by input.
    docs: Vec<Doc>,
    /// The index of each of those in the window.
    places: Vec<u16>,
    /// Where each input's docs end.
    ends: Vec<usize>,
}

impl DocOrder {
    /// The whole of the new segment.
    pub fn windows(&self) -> impl Iterator<Item = DocWindow> + Clone {
        let mut passed = vec![0; self.map.0.len()];
        (0..self.docs).step_by(WINDOW_DOCS).map(move |first| self.window(first, &mut passed))
    }

    /// `passed` says how far each input has been walked.
    fn window(&self, first: usize, passed: &mut [usize]) -> DocWindow {
        let docs = Vec::with_capacity(WINDOW_DOCS);
        let places = Vec::with_capacity(WINDOW_DOCS);
        let mut window = DocWindow { first, docs, places, ends: Vec::with_capacity(passed.len()) };
        for ((map, sorted), passed) in self.map.0.iter().zip(&self.sorted).zip(passed) {
            *passed += match sorted {
                Some(sorted) => {
                    window.take(sorted[*passed..].iter().map(|&it| (it, map[it.index()])))
                }
                None => {
                    window.take((*passed as u32..).map(Doc).zip(map[*passed..].iter().copied()))
                }
            };
        }
        window
    }
}

impl DocWindow {
    /// Takes one input's docs, given as old and new, up to the window's end. Returns how many it
    /// passed.
    fn take(&mut self, docs: impl Iterator<Item = (Doc, Doc)>) -> usize {
        let mut passed = 0;
        for (old, new) in docs {
            if new != DROPPED {
                let place = new.index() - self.first;
                if place >= WINDOW_DOCS {
                    break;
                }
                self.docs.push(old);
                self.places.push(place as u16);
            }
            passed += 1;
        }
        self.ends.push(self.docs.len());
        passed
    }

    /// What `read` gives for each input's number and docs, in the new order.
    pub fn read_in_new_order<T: Copy>(
        &self,
        blank: T,
        mut read: impl FnMut(usize, &[Doc], &mut [T]) -> Result<(), ReadError>,
    ) -> Result<Vec<T>, ReadError> {
        let (mut values, mut start) = (vec![blank; self.docs.len()], 0);
        for (input, &end) in self.ends.iter().enumerate() {
            read(input, &self.docs[start..end], &mut values[start..end])?;
            start = end;
        }
        let mut ordered = vec![blank; values.len()];
        self.places
            .iter()
            .zip(values)
            .for_each(|(&place, value)| ordered[usize::from(place)] = value);
        Ok(ordered)
    }

    /// Like the previous function, a doc at a time, from one of `columns` for each input.
    pub fn read<C, T: Copy>(
        &self,
        blank: T,
        columns: &[C],
        read: impl Fn(&C, Doc) -> Result<T, ReadError>,
    ) -> Result<Vec<T>, ReadError> {
        self.read_in_new_order(blank, |input, docs, values| {
            for (value, &doc) in values.iter_mut().zip(docs) {
                *value = read(&columns[input], doc)?;
            }
            Ok(())
        })
    }

    /// Each doc's value, given an array for each input.
    pub fn values(&self, int_arrays: &[PackedInts]) -> Result<Vec<i64>, ReadError> {
        self.read_in_new_order(0, |input, docs, values| {
            int_arrays[input].gather(cast_slice(docs), values)
        })
    }

    /// Each doc's input, and its number there.
    pub fn origins(&self) -> Vec<(usize, Doc)> {
        let mut origins = vec![(0, Doc(0)); self.docs.len()];
        let mut start = 0;
        for (input, &end) in self.ends.iter().enumerate() {
            for at in std::mem::replace(&mut start, end)..end {
                origins[usize::from(self.places[at])] = (input, self.docs[at]);
            }
        }
        origins
    }
}
