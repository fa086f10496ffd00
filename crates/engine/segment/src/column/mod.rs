//! Columns (Lucene's doc values): a field's values, looked up by doc.
//!
//! Each kind of column is a few [`PackedInts`] and the code to read them. The tail stores whole
//! bytes and a segment packs to the bit, but that only changes the stride. So the same code reads
//! the columns of both.

mod bit_packing;
mod block_join;
mod gather;
#[cfg(target_arch = "x86_64")]
mod gather_avx2;
mod gather_output;
mod keys;
mod keywords;
mod min_max;
mod number_lists;
mod numbers;
mod packed_ints;
mod packed_slice;
mod range;
mod range_mask;
mod record_cache;
mod stored;
mod strings;
mod vectors;
mod zone_map;

pub(crate) use bit_packing::{BitWriter, IntEncoding, width_of};
pub use block_join::BlockJoin;
pub use keys::{KeyColumn, KeyRef};
pub(crate) use keywords::ArrayElement;
pub use keywords::{KeywordColumn, LengthColumn};
pub(crate) use min_max::MinMax;
pub use number_lists::NumberLists;
pub use numbers::{NumericColumn, double_to_number, number_to_double};
pub(crate) use numbers::{ZoneMapBuilder, number_of, split, value_of};
pub(crate) use packed_ints::{PackedInts, partition_point};
pub(crate) use packed_slice::PackedSlice;
pub use range::RangeFilter;
pub use record_cache::RecordCache;
pub(crate) use stored::{FsstSymbol, StoredText};
pub(crate) use strings::{OffsetTable, StringArray, text_of};
pub use vectors::{Quantisation, VectorColumn};
pub use zone_map::{ZoneMap, abbreviate, is_whole_text};
