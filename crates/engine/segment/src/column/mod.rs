//! A field's values, found by doc.
//!
//! Each kind of column is a few [`PackedInts`]s and a way to read them. The tail's lanes are arrays of
//! whole bytes and a segment's are packed to the bit, but that is only a matter of their strides,
//! so nothing that reads a column asks where it came from.

mod bit_packing;
mod gather;
mod keys;
mod keywords;
mod numbers;
mod packed_ints;
mod range;
mod range_mask;
mod stored;
mod strings;
mod zone_map;

pub(crate) use bit_packing::{BitWriter, IntEncoding, width_of};
pub use keys::{KeyColumn, KeyRef};
pub(crate) use keywords::ArrayElement;
pub use keywords::{KeywordColumn, LengthColumn};
pub(crate) use numbers::{MinMax, ZoneMapBuilder, number_of, split, value_of};
pub use numbers::{NumericColumn, double_to_number, number_to_double};
pub(crate) use packed_ints::{PackedInts, partition_point};
pub use range::RangeFilter;
pub(crate) use stored::{FsstSymbol, StoredText};
pub(crate) use strings::{OffsetTable, StringArray, text_of};
pub use zone_map::{ZoneMap, abbreviate, is_whole_text};
