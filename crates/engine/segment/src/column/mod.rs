//! A field's values, found by doc.
//!
//! Each kind of column is a few [`Lane`]s and a way to read them. The tail's lanes are arrays of
//! whole bytes and a segment's are packed to the bit, but that is only a matter of their strides,
//! so nothing that reads a column asks where it came from.

mod bits;
mod gather;
mod keys;
mod keywords;
mod lane;
mod mask;
mod numbers;
mod range;
mod stored;
mod strings;
mod zones;

pub(crate) use bits::{BitWriter, Coding, width_of};
pub use keys::{KeyRef, Keys};
pub(crate) use keywords::Element;
pub use keywords::{Keywords, Lengths};
pub(crate) use lane::{Lane, partition_point};
pub(crate) use numbers::{Bounds, GrowingBounds, number_of, split, value_of};
pub use numbers::{Numbers, double_to_number, number_to_double};
pub use range::RangeFilter;
pub(crate) use stored::{Stored, Symbol};
pub(crate) use strings::{Spans, Strings, text_of};
pub use zones::{ZoneMap, abbreviate, is_whole_text};
