//! The bounds of some numbers.

/// The least and the greatest of some numbers, clamped to 64 bits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MinMax {
    pub least: i64,
    pub most: i64,
}

impl Default for MinMax {
    /// The bounds of no numbers.
    fn default() -> Self {
        MinMax { least: i64::MAX, most: i64::MIN }
    }
}

impl MinMax {
    /// The bounds after one more number.
    #[inline]
    pub fn with(self, number: i128) -> Self {
        MinMax { least: self.least.min(clamp(number)), most: self.most.max(clamp(number)) }
    }
}

pub(super) fn clamp(number: i128) -> i64 {
    number.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}
