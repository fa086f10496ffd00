//! The tail's arrays, in the form that a segment's columns have.

use super::append::{AppendVec, Appender, Epoch};
use crate::column::{Lane, Spans, Strings};

/// A lane of `BYTES` for each value. Unless that is 8, values are read back unsigned.
#[derive(Default)]
pub(super) struct GrowingLane<const BYTES: usize>(AppendVec<[u8; BYTES]>);

impl<const BYTES: usize> GrowingLane<BYTES> {
    #[inline]
    pub fn push(&self, value: i64, appender: &mut Appender) {
        let bytes = value.to_le_bytes();
        self.0.push(std::array::from_fn(|at| bytes[at]), appender);
    }

    /// How many values it has by now.
    #[inline]
    pub fn len(&self, epoch: &Epoch) -> usize {
        self.0.read(epoch).len()
    }

    /// The first `len` values.
    #[inline]
    pub fn lane<'a>(&'a self, len: usize, epoch: &'a Epoch) -> Lane<'a> {
        Lane::packed(self.0.read(epoch)[..len].as_flattened(), 8 * BYTES as u8)
    }
}

/// Byte strings.
#[derive(Default)]
pub(super) struct GrowingStrings {
    ends: GrowingLane<8>,
    bytes: AppendVec<u8>,
}

impl GrowingStrings {
    pub fn push(&self, string: &[u8], appender: &mut Appender) {
        self.bytes.extend(string, appender);
        self.ends.push(self.bytes.read(appender.epoch()).len() as i64, appender);
    }

    /// The first `len` strings.
    #[inline]
    pub fn strings<'a>(&'a self, len: usize, epoch: &'a Epoch) -> Strings<'a> {
        Strings {
            spans: Spans::ending_at(self.ends.lane(len, epoch)),
            bytes: self.bytes.read(epoch),
        }
    }
}
