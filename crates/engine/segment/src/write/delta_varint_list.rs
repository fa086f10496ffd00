//! A list of non-decreasing numbers, held as delta-encoded varints until they are written.
//!
//! A writer must remember where each of millions of strings ends, and which docs each band has. A
//! delta takes one byte for every seven bits, so most take one or two bytes.

/// A list that can only be added to, and read from its start.
#[derive(Clone, Default)]
pub(super) struct DeltaVarintList {
    steps: Vec<u8>,
    last: usize,
    len: usize,
}

impl DeltaVarintList {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn push(&mut self, number: usize) {
        let mut step = number - std::mem::replace(&mut self.last, number);
        if self.steps.capacity() - self.steps.len() < 10 {
            // Doubling would waste more than all the rest.
            self.steps.reserve_exact(self.steps.len() / 4 + 256);
        }
        while step >= 0x80 {
            self.steps.push(step as u8 | 0x80);
            step >>= 7;
        }
        self.steps.push(step as u8);
        self.len += 1;
    }

    pub fn iter(&self) -> impl Iterator<Item = usize> + Clone {
        let mut bytes = self.steps.iter();
        let mut number = 0;
        std::iter::from_fn(move || {
            for shift in (0..).step_by(7) {
                let byte = *bytes.next()?;
                number += usize::from(byte & 0x7f) << shift;
                if byte < 0x80 {
                    break;
                }
            }
            Some(number)
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn numbers_read_back(steps in prop::collection::vec((0..200_usize, 0..40), 0..300)) {
            let mut numbers = DeltaVarintList::default();
            let mut plain = Vec::new();
            for (step, shift) in steps {
                plain.push(plain.last().unwrap_or(&0) + (step << shift));
                numbers.push(plain[plain.len() - 1]);
            }
            prop_assert_eq!((numbers.len(), Vec::from_iter(numbers.iter())), (plain.len(), plain));
        }
    }
}
