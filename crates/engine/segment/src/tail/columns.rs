//! The tail's growing arrays, which are read as a segment's columns are.

use super::append_vec::{AppendVec, Appender, ReclamationEpoch};
use crate::column::{OffsetTable, PackedInts, StringArray};

/// An array with `BYTES` bytes per value. Unless that is 8, values are read back unsigned.
#[derive(Default)]
pub(super) struct GrowingInts<const BYTES: usize>(AppendVec<[u8; BYTES]>);

impl<const BYTES: usize> GrowingInts<BYTES> {
    #[inline]
    pub fn push(&self, value: i64, appender: &mut Appender) {
        let bytes = value.to_le_bytes();
        self.0.push(std::array::from_fn(|at| bytes[at]), appender);
    }

    /// How many values it has by now.
    #[inline]
    pub fn len(&self, epoch: &ReclamationEpoch) -> usize {
        self.0.read(epoch).len()
    }

    /// The first `len` values.
    #[inline]
    pub fn ints<'a>(&'a self, len: usize, epoch: &'a ReclamationEpoch) -> PackedInts<'a> {
        PackedInts::packed(self.0.read(epoch)[..len].as_flattened(), 8 * BYTES as u8)
    }
}

/// Byte strings.
#[derive(Default)]
pub(super) struct GrowingStringArray {
    ends: GrowingInts<8>,
    bytes: AppendVec<u8>,
}

impl GrowingStringArray {
    pub fn push(&self, string: &[u8], appender: &mut Appender) {
        self.bytes.extend(string, appender);
        self.ends.push(self.bytes.read(appender.epoch()).len() as i64, appender);
    }

    /// The first `len` strings.
    #[inline]
    pub fn strings<'a>(&'a self, len: usize, epoch: &'a ReclamationEpoch) -> StringArray<'a> {
        StringArray {
            spans: OffsetTable::ending_at(self.ends.ints(len, epoch)),
            bytes: self.bytes.read(epoch).into(),
        }
    }
}
