//! Chooses the narrowest bit width for an array of integers, and packs them.

use serde::{Deserialize, Serialize};

/// How the integers of a [`PackedInts`](super::PackedInts) are encoded, and where they are in each
/// record.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IntEncoding {
    /// Over 57 this must be 64, at the start of a byte, or a code could span nine bytes.
    pub width_bits: u8,
    pub stride_bits: u16,
    pub offset_bits: u16,
    pub base: i64,
    pub step: i64,
}

impl IntEncoding {
    /// Plain codes, end to end.
    pub const fn packed(width_bits: u8) -> Self {
        IntEncoding { width_bits, stride_bits: width_bits as u16, offset_bits: 0, base: 0, step: 1 }
    }

    /// The narrowest encoding for `values`: frame of reference, with their greatest common divisor
    /// as the step, as in Lucene's doc values. The step saves bits for dates in whole seconds and
    /// prices in whole pounds.
    pub fn fitting(mut values: impl Iterator<Item = i64>) -> Self {
        let first = values.next().unwrap_or(0);
        let mut least = first;
        let mut most = first;
        let mut step = 0;
        values.for_each(|value| {
            (least, most) = (least.min(value), most.max(value));
            if step != 1 && value != first {
                step = greatest_common_divisor(value.abs_diff(first), step);
            }
        });
        let step = step.max(1);
        let width_bits = width_of(most.abs_diff(least) / step);
        let packed = IntEncoding::packed(if width_bits > 57 { 64 } else { width_bits });
        IntEncoding { base: least, step: step as i64, ..packed }
    }

    /// The bits of a code.
    #[inline]
    pub fn mask(&self) -> u64 {
        u64::MAX.unbounded_shr(64u32.saturating_sub(self.width_bits.into()))
    }

    #[inline]
    pub fn code(&self, value: i64) -> u64 {
        let distance = value.abs_diff(self.base);
        if self.step == 1 { distance } else { distance / self.step as u64 }
    }
}

fn greatest_common_divisor(mut a: u64, mut b: u64) -> u64 {
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}

/// How many bits `code` needs.
pub(crate) fn width_of(code: u64) -> u8 {
    (u64::BITS - code.leading_zeros()) as u8
}

/// Packs codes, lowest bit first.
#[derive(Default)]
pub(crate) struct BitWriter {
    bytes: Vec<u8>,
    waiting: u128,
    waiting_bits: u8,
}

impl BitWriter {
    #[inline]
    pub fn push(&mut self, code: u64, width_bits: u8) {
        debug_assert!(width_of(code) <= width_bits);
        self.waiting |= u128::from(code) << self.waiting_bits;
        self.waiting_bits += width_bits;
        if self.waiting_bits >= 64 {
            self.bytes.extend_from_slice(&(self.waiting as u64).to_le_bytes());
            self.waiting >>= 64;
            self.waiting_bits -= 64;
        }
    }

    /// Appends `bytes`, starting at a whole byte.
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.finish();
        self.bytes.extend_from_slice(bytes);
    }

    /// Fills the last byte, and returns all of them. More may follow.
    pub fn finish(&mut self) -> &[u8] {
        let len = self.len_bytes();
        self.bytes.extend_from_slice(&(self.waiting as u64).to_le_bytes());
        self.bytes.truncate(len);
        (self.waiting, self.waiting_bits) = (0, 0);
        &self.bytes
    }

    /// How many bytes [`finish`](Self::finish) would return.
    pub fn len_bytes(&self) -> usize {
        self.bytes.len() + usize::from(self.waiting_bits.div_ceil(8))
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        (self.waiting, self.waiting_bits) = (0, 0);
    }
}
