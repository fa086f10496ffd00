//! A [bit-packed array](super::packed_ints) whose bytes are at hand. The kernels work on these.

use super::bit_packing::IntEncoding;

/// It does not store its length: reading past its end returns an arbitrary integer, and never
/// panics.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PackedSlice<'a> {
    pub(super) bytes: &'a [u8],
    pub(super) stride_bits: usize,
    pub(super) offset_bits: usize,
    pub(super) mask: u64,
    pub(super) base: i64,
    pub(super) step: i64,
}

impl<'a> PackedSlice<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8], encoding: IntEncoding) -> Self {
        let IntEncoding { stride_bits, offset_bits, base, step, .. } = encoding;
        let stride_bits = stride_bits.into();
        let offset_bits = offset_bits.into();
        PackedSlice { bytes, stride_bits, offset_bits, mask: encoding.mask(), base, step }
    }

    /// Plain codes, end to end.
    #[inline]
    pub fn packed(bytes: &'a [u8], width_bits: u8) -> Self {
        PackedSlice::new(bytes, IntEncoding::packed(width_bits))
    }

    /// The only value, if the width is zero bits.
    #[inline]
    pub fn as_constant(&self) -> Option<i64> {
        (self.mask == 0).then_some(self.base)
    }

    #[inline]
    pub fn get(&self, index: usize) -> i64 {
        let bit = index * self.stride_bits + self.offset_bits;
        let word = match self.bytes.get(bit / 8..bit / 8 + 8).and_then(<[u8]>::first_chunk) {
            Some(bytes) => u64::from_le_bytes(*bytes),
            None => last_word(self.bytes, bit / 8),
        };
        let code = (word >> (bit % 8)) & self.mask;
        self.base.wrapping_add(self.step.wrapping_mul(code as i64))
    }

    /// The array from `index` on, which is a multiple of eight.
    #[inline]
    pub fn skip(&self, index: usize) -> Self {
        debug_assert!(index.is_multiple_of(8));
        let bytes = self.bytes.get(index / 8 * self.stride_bits..).unwrap_or_default();
        PackedSlice { bytes, ..*self }
    }
}

#[cold]
fn last_word(bytes: &[u8], at: usize) -> u64 {
    let rest = bytes.get(at..).unwrap_or_default();
    rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}
