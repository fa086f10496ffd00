//! The footer of a segment file: where everything else in it lies.
//!
//! Any change to these types, or to what they point at, needs a new [`FORMAT`].

use serde::{Deserialize, Serialize};
use snapdex_schema::Mapping;

use super::key_table::KeyHasher;
use crate::column::{FsstSymbol, IntEncoding};

pub(crate) const MAGIC: [u8; 8] = *b"SNAPDEXS";
pub(crate) const FORMAT: u32 = 11;

#[derive(Serialize, Deserialize)]
pub(crate) struct SegmentLayout {
    pub mapping: Mapping,
    pub docs: u32,
    pub int_arrays: Vec<PackedIntsLayout>,
    pub keys: KeysLayout,
    pub key_table: PrimaryKeyHashTableLayout,
    pub fields: Vec<FieldLayout>,
}

/// An index in [`SegmentLayout::int_arrays`]. An array gets its id before its position in the file
/// is known.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PackedIntsId(pub u32);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct PackedIntsLayout {
    pub start: usize,
    pub encoding: IntEncoding,
    /// How far after `start` its packed copy begins, or 0 if it has none.
    pub copy_offset: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct OffsetTableLayout {
    pub bases: PackedIntsId,
    pub ends: PackedIntsId,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct StringArrayLayout {
    pub start: usize,
    pub spans: OffsetTableLayout,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum KeysLayout {
    Int { keys: PackedIntsId, zones: ZoneMapLayout },
    Text { keys: StringArrayLayout, shared_prefix: Vec<u8>, zones: ZoneMapLayout },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PrimaryKeyHashTableLayout {
    pub hasher: KeyHasher,
    pub buckets: u32,
    pub heads: PackedIntsId,
    pub docs: PackedIntsId,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum FieldLayout {
    Numbers {
        present: PackedIntsId,
        low: PackedIntsId,
        high: PackedIntsId,
        zones: ZoneMapLayout,
        extremes: (i64, i64),
        bands: Option<RangePostingsLayout>,
    },
    Text {
        terms: TermsLayout,
        stored: Option<StoredTextLayout>,
    },
    Keyword {
        terms: TermsLayout,
        codes: PackedIntsId,
        bases: Option<PackedIntsId>,
        spans: Option<OffsetTableLayout>,
        zones: ZoneMapLayout,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ZoneMapLayout {
    pub bounds: PackedIntsId,
    pub coarse_bounds: PackedIntsId,
    pub has_nulls: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ColumnSketchLayout {
    pub bins: u32,
    pub first_bands: PackedIntsId,
    pub start: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RangePostingsLayout {
    pub len: u32,
    pub bounds: PackedIntsId,
    pub starts: PackedIntsId,
    pub lists: StringArrayLayout,
    pub sketch: Option<ColumnSketchLayout>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TermsLayout {
    pub dictionary: DictionaryLayout,
    pub present: PackedIntsId,
    pub lengths: PackedIntsId,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DictionaryLayout {
    pub len: u32,
    pub texts: StringArrayLayout,
    pub sparse_index: PackedIntsId,
    pub lists: StringArrayLayout,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredTextLayout {
    pub texts: StringArrayLayout,
    pub symbols: Vec<FsstSymbol>,
}
