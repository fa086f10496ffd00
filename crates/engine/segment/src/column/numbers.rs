//! Every field that is not text, as integers that order as its values do.
//!
//! | field | number |
//! |---|---|
//! | `long`, `integer` | itself |
//! | `date` | microseconds |
//! | `boolean` | 0 or 1 |
//! | `scaled_float` | units of its last digit |
//! | `double` | [`double_to_number`] |
//!
//! Only a decimal can outgrow 64 bits, and few do. What is left over goes in a second array, which
//! usually takes no room and is never read.

use std::ops::RangeInclusive;

use bytemuck::cast_slice;
use snapdex_schema::{FieldType, Number, Value};

use super::min_max::{MinMax, clamp};
use super::packed_ints::PackedInts;
use super::record_cache::RecordCache;
use super::zone_map::ZoneMap;
use crate::error::ReadError;
use crate::ids::Doc;

/// One numeric field of one part.
#[derive(Clone, Copy, Debug, Default)]
pub struct NumericColumn<'a> {
    pub(crate) present: PackedInts<'a>,
    pub(crate) low: PackedInts<'a>,
    pub(crate) high: PackedInts<'a>,
    /// Each zone's least and greatest number in turn, clamped to 64 bits.
    pub(crate) bounds: PackedInts<'a>,
    /// The same for the coarse zones of a segment.
    pub(crate) coarse_bounds: Option<PackedInts<'a>>,
    /// A tail's last zone and its bounds, which are not in that array until the zone is full.
    pub(crate) open_zone: Option<(u32, MinMax)>,
    /// The least and the greatest number of the whole part.
    pub(crate) extremes: (i64, i64),
}

impl<'a> NumericColumn<'a> {
    /// How many docs share a pair of [`zone_bounds`](Self::zone_bounds).
    pub const ZONE_DOCS: u32 = 128;

    /// The doc's number, or `None` for NULL.
    #[inline]
    pub fn get(&self, doc: Doc) -> Result<Option<i128>, ReadError> {
        if !self.has(doc)? {
            return Ok(None);
        }
        let high = i128::from(self.high.get(doc.index())?) << 64;
        Ok(Some(high.wrapping_add(self.narrow(doc)?.into())))
    }

    /// Whether the doc's value is not NULL.
    #[inline]
    pub fn has(&self, doc: Doc) -> Result<bool, ReadError> {
        Ok(self.present.get(doc.index())? != 0)
    }

    /// Whether it is certain that no doc is NULL.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.present.as_constant() == Some(1)
    }

    /// Whether every number fits 64 bits. That is always so unless the field is a decimal.
    #[inline]
    pub fn is_narrow(&self) -> bool {
        self.high.as_constant() == Some(0)
    }

    /// The doc's number if the column [`is_narrow`](Self::is_narrow). A NULL gives any number.
    #[inline]
    pub fn narrow(&self, doc: Doc) -> Result<i64, ReadError> {
        self.low.get(doc.index())
    }

    /// Replaces `numbers` with [`narrow`](Self::narrow) of each doc. The loads overlap, so this is
    /// the way to read scattered docs.
    pub fn gather(&self, docs: &[Doc], numbers: &mut Vec<i64>) -> Result<(), ReadError> {
        numbers.resize(docs.len(), 0);
        self.low.gather(cast_slice(docs), numbers)
    }

    /// Like [`gather`](Self::gather), for a reader of several fields.
    pub fn gather_with(
        &self,
        records: &mut RecordCache,
        docs: &[Doc],
        numbers: &mut Vec<i64>,
    ) -> Result<(), ReadError> {
        numbers.resize(docs.len(), 0);
        self.low.gather_with(records, cast_slice(docs), numbers)
    }

    /// Replaces `flags` with 1 for each doc that [`has`](Self::has) a number, and 0 for each NULL.
    pub fn gather_present(&self, docs: &[Doc], flags: &mut Vec<u32>) -> Result<(), ReadError> {
        flags.resize(docs.len(), 0);
        self.present.gather(cast_slice(docs), flags)
    }

    /// Replaces `highs` with what each doc's number has beyond [`narrow`](Self::narrow), in units
    /// of 2^64. It is 0 for any number that fits 64 bits.
    pub fn gather_highs(&self, docs: &[Doc], highs: &mut Vec<i64>) -> Result<(), ReadError> {
        highs.resize(docs.len(), 0);
        self.high.gather(cast_slice(docs), highs)
    }

    /// Keeps the docs whose number is in `range`.
    pub fn retain(
        &self,
        docs: &mut Vec<Doc>,
        range: &RangeInclusive<i128>,
    ) -> Result<(), ReadError> {
        if !self.is_narrow() {
            return Doc::try_retain(docs, |doc| {
                Ok(self.get(doc)?.is_some_and(|number| range.contains(&number)))
            });
        }
        let narrow_range = clamp(*range.start())..=clamp(*range.end());
        if !range.contains(&(*narrow_range.start()).into()) {
            docs.clear();
            return Ok(());
        }
        if !self.is_full() {
            self.present.retain(docs, 1..=1)?;
        }
        self.low.retain(docs, narrow_range)
    }

    /// A range that holds every number of the part. It is empty if all are NULL.
    pub fn bounds(&self) -> RangeInclusive<i128> {
        self.widen(self.extremes)
    }

    /// The same for the docs from `zone × ZONE_DOCS` up to the next zone.
    #[inline]
    pub fn zone_bounds(&self, zone: u32) -> Result<RangeInclusive<i128>, ReadError> {
        if let Some((_, bounds)) = self.open_zone.filter(|&(open, _)| zone >= open) {
            return Ok(self.widen((bounds.least, bounds.most)));
        }
        let at = 2 * zone as usize;
        Ok(self.widen((self.bounds.get(at)?, self.bounds.get(at + 1)?)))
    }

    /// The bounds of all zones, clamped to 64 bits.
    pub fn zone_map(&self) -> ZoneMap<'a> {
        let NumericColumn { bounds, coarse_bounds, open_zone, .. } = *self;
        ZoneMap { bounds, coarse_bounds, open_zone, has_nulls: !self.is_full() }
    }

    #[inline]
    pub(super) fn widen(&self, (least, most): (i64, i64)) -> RangeInclusive<i128> {
        let wide = !self.is_narrow();
        let least = if wide && least == i64::MIN { i128::MIN } else { least.into() };
        let most = if wide && most == i64::MAX { i128::MAX } else { most.into() };
        least..=most
    }
}

/// Collects the bounds of a column's zones while the column is written.
pub(crate) struct ZoneMapBuilder {
    /// Each zone's least and greatest number in turn.
    pub blocks: Vec<i64>,
    pub extremes: (i64, i64),
}

impl ZoneMapBuilder {
    pub fn new() -> Self {
        let MinMax { least, most } = MinMax::default();
        ZoneMapBuilder { blocks: Vec::new(), extremes: (least, most) }
    }

    /// Adds one doc for each item, with the item's `numbers`. All earlier calls must have added
    /// whole zones.
    pub fn extend<T, I>(&mut self, items: &[T], numbers: impl Fn(&T) -> I)
    where
        I: IntoIterator<Item = i128>,
    {
        for zone in items.chunks(NumericColumn::ZONE_DOCS as usize) {
            let MinMax { least, most } =
                zone.iter().flat_map(&numbers).fold(MinMax::default(), MinMax::with);
            self.extremes = (self.extremes.0.min(least), self.extremes.1.max(most));
            self.blocks.extend([least, most]);
        }
    }
}

/// Splits a number into its low and high 64 bits. The high part is 0 for any number that fits 64
/// bits.
pub(crate) fn split(number: i128) -> (i64, i64) {
    let low = number as i64;
    (low, (number.wrapping_sub(low.into()) >> 64) as i64)
}

/// The number that stands for a double. −0 is −1, just below 0, and every NaN is the one number
/// above infinity's.
#[inline]
pub fn double_to_number(double: f64) -> i64 {
    const NAN_BITS: i64 = 0x7ff8 << 48;
    if double.is_nan() { NAN_BITS } else { mirror(double.to_bits() as i64) }
}

/// The inverse of [`double_to_number`].
#[inline]
pub fn number_to_double(number: i64) -> f64 {
    f64::from_bits(mirror(number) as u64)
}

/// Turns sign and magnitude into two's complement order, and back.
#[inline]
fn mirror(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

pub(crate) fn number_of(number: Number) -> i128 {
    match number {
        Number::Exact(number) => number,
        Number::Double(double) => double_to_number(double).into(),
    }
}

pub(crate) fn value_of(number: i128, kind: FieldType) -> Value {
    match kind {
        FieldType::Boolean => Value::Bool(number != 0),
        FieldType::GeoPoint | FieldType::Long | FieldType::Integer | FieldType::Short => {
            Value::Int(number as i64)
        }
        FieldType::Date => Value::Date(number as i64),
        FieldType::Double | FieldType::Float => Value::Double(number_to_double(number as i64)),
        FieldType::ScaledFloat { .. } => Value::Decimal(number),
        FieldType::Text | FieldType::Keyword | FieldType::Source | FieldType::Vector(_) => {
            Value::Null
        }
    }
}
