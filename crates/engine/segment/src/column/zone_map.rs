//! Zone maps: the least and the greatest value in each block of 128 docs.
//!
//! A segment has a second level, with one *coarse* zone for every 32 of those, so that a search
//! need not read the bounds of them all.
//!
//! The bounds are integers for every kind of column. Numbers stand for themselves, keywords are
//! their ordinals, and a text primary key is [abbreviated](abbreviate).

use super::min_max::MinMax;
use super::packed_ints::PackedInts;
use crate::error::ReadError;

/// The zone map of one column of one part.
#[derive(Clone, Copy, Debug)]
pub struct ZoneMap<'a> {
    /// The least and the greatest value of each zone in turn.
    pub(crate) bounds: PackedInts<'a>,
    /// The same for the coarse zones of a segment.
    pub(crate) coarse_bounds: Option<PackedInts<'a>>,
    /// A tail's last zone and its bounds, which are not in that array until the zone is full.
    pub(crate) open_zone: Option<(u32, MinMax)>,
    pub(crate) has_nulls: bool,
}

impl ZoneMap<'_> {
    /// How many zones a coarse zone covers.
    pub const ZONES_PER_COARSE_ZONE: u32 = 32;

    /// The map of the coarse zones, if there is one.
    pub fn coarse(&self) -> Option<Self> {
        Some(ZoneMap { bounds: self.coarse_bounds?, coarse_bounds: None, ..*self })
    }

    /// Whether any doc of the part may lack a value.
    pub fn has_nulls(&self) -> bool {
        self.has_nulls
    }

    /// Replaces `values` with the least value of each zone. A zone of NULLs gives `i64::MAX`.
    pub fn gather_least(&self, zones: &[u32], values: &mut Vec<i64>) -> Result<(), ReadError> {
        self.gather(zones, 0, values)
    }

    /// Replaces `values` with the greatest value of each zone. A zone of NULLs gives `i64::MIN`.
    pub fn gather_greatest(&self, zones: &[u32], values: &mut Vec<i64>) -> Result<(), ReadError> {
        self.gather(zones, 1, values)
    }

    fn gather(&self, zones: &[u32], end: usize, values: &mut Vec<i64>) -> Result<(), ReadError> {
        values.resize(zones.len(), 0);
        self.bounds.every_other(end as u16).gather(zones, values)?;
        if let Some((open, bounds)) = self.open_zone {
            let in_open_zone = values.iter_mut().zip(zones).filter(|&(_, &zone)| zone >= open);
            in_open_zone.for_each(|(value, _)| *value = [bounds.least, bounds.most][end]);
        }
        Ok(())
    }
}

/// An integer that orders as the text does, except for ties: an abbreviated key, as in PostgreSQL.
///
/// It holds the first seven bytes and then the length, up to eight. So only texts of eight bytes or
/// more can [tie](is_whole_text).
#[inline]
pub fn abbreviate(text: &[u8]) -> i64 {
    let word = match text.first_chunk() {
        Some(&head) => u64::from_be_bytes(head) & !0xff | 8,
        None => {
            let bytes = text.iter().zip((8..64).step_by(8).rev());
            bytes.fold(text.len() as u64, |word, (&byte, shift)| word | u64::from(byte) << shift)
        }
    };
    word as i64 ^ i64::MIN
}

/// Whether only one text has this [abbreviation](abbreviate).
#[inline]
pub fn is_whole_text(abbreviation: i64) -> bool {
    abbreviation & 0xff < 8
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn abbreviations_order_as_their_texts(
            shared in vec(0..2u8, 0..8),
            ends in [vec(0..=255u8, 0..3), vec(0..=1u8, 0..3)],
        ) {
            let [a, b] = ends.map(|end| [&shared[..], &end].concat());
            let order = abbreviate(&a).cmp(&abbreviate(&b));
            prop_assert!(order == a.cmp(&b) || order.is_eq() && !is_whole_text(abbreviate(&a)));
        }
    }
}
