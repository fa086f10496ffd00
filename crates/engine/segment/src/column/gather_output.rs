//! The types that a [gather](super::gather) can produce.

use bytemuck::Pod;

/// What a value is read as: all of it, or its lowest 32 bits.
pub(crate) trait GatherOutput: Pod {
    fn from_value(value: i64) -> Self;
}

impl GatherOutput for i64 {
    #[inline]
    fn from_value(value: i64) -> i64 {
        value
    }
}

impl GatherOutput for u32 {
    #[inline]
    fn from_value(value: i64) -> u32 {
        value as u32
    }
}
