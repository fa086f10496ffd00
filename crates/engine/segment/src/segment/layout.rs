//! The kinds of [section](super::container), and where their arrays lie.
//!
//! | tag | of | holds |
//! |---|---|---|
//! | `INFO` | the segment | its mapping, and how many docs it has |
//! | `KEYS` | the segment | the primary keys, or for integers their zone map |
//! | `KTAB` | the segment | the hash table from keys to docs |
//! | `COLS` | the segment | the values of all columns, which may be interleaved across fields |
//! | `NEST` | the segment, if it has nested paths | which children belong to which row |
//! | `NUMS` | a numeric field | its zone map |
//! | `BAND` | a numeric field | its range postings and sketch |
//! | `TERM` | a text or keyword field | its postings, positions and dictionary |
//! | `KWRD` | a keyword field | its zone map, and an array's elements |
//! | `VECS` | a vector field | its vectors, exact and quantised |
//! | `TEXT` | a text field | its stored text |

use serde::{Deserialize, Serialize};
use snapdex_schema::{FieldId, Mapping};

use super::container::{Directory, Section};
use super::key_table::KeyHasher;
use crate::column::{FsstSymbol, IntEncoding};
use crate::error::SegmentError;

/// The descriptors of all of a segment's sections.
pub(crate) struct SegmentLayout {
    pub docs: u32,
    pub int_arrays: Vec<PackedIntsLayout>,
    pub keys: KeysLayout,
    pub key_table: PrimaryKeyHashTableLayout,
    pub fields: Vec<FieldLayout>,
    pub joins: Vec<BlockJoinLayout>,
}

/// The sections of one field.
pub(crate) struct FieldLayout {
    pub numbers: Option<NumbersLayout>,
    pub bands: Option<RangePostingsLayout>,
    pub terms: Option<TermsLayout>,
    pub keywords: Option<KeywordsLayout>,
    pub stored: Option<StoredTextLayout>,
    pub vectors: Option<VectorsLayout>,
}

impl SegmentLayout {
    /// Takes every other section from a directory.
    pub fn read(mut directory: Directory, info: &SegmentInfo) -> Result<Self, SegmentError> {
        let fields = info.mapping.iter().map(|(field, _)| FieldLayout::read(&mut directory, field));
        let layout = SegmentLayout {
            docs: info.docs,
            fields: fields.collect::<Result<_, _>>()?,
            joins: match info.mapping.nested.is_empty() {
                true => Vec::new(),
                false => directory.take_required::<NestedLayout>()?.0,
            },
            keys: directory.take_required()?,
            key_table: directory.take_required()?,
            int_arrays: directory.take_required::<ColumnsLayout>()?.0,
        };
        directory.finish().map(|()| layout)
    }
}

impl FieldLayout {
    fn read(directory: &mut Directory, field: FieldId) -> Result<Self, SegmentError> {
        Ok(FieldLayout {
            numbers: directory.take(Some(field))?,
            bands: directory.take(Some(field))?,
            terms: directory.take(Some(field))?,
            keywords: directory.take(Some(field))?,
            stored: directory.take(Some(field))?,
            vectors: directory.take(Some(field))?,
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SegmentInfo {
    pub mapping: Mapping,
    pub docs: u32,
}

impl Section for SegmentInfo {
    const TAG: [u8; 4] = *b"INFO";
}

/// Every array of integers in the file, whichever section its bytes are in.
#[derive(Serialize, Deserialize)]
pub(crate) struct ColumnsLayout(pub Vec<PackedIntsLayout>);

impl Section for ColumnsLayout {
    const TAG: [u8; 4] = *b"COLS";
}

/// An index in [`ColumnsLayout`]. An array gets its id before its position in the file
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

impl Section for KeysLayout {
    const TAG: [u8; 4] = *b"KEYS";
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PrimaryKeyHashTableLayout {
    pub hasher: KeyHasher,
    pub buckets: u32,
    pub heads: PackedIntsId,
    pub docs: PackedIntsId,
}

impl Section for PrimaryKeyHashTableLayout {
    const TAG: [u8; 4] = *b"KTAB";
}

#[derive(Serialize, Deserialize)]
pub(crate) struct NumbersLayout {
    pub present: PackedIntsId,
    pub low: PackedIntsId,
    pub high: PackedIntsId,
    pub zones: ZoneMapLayout,
    pub extremes: (i64, i64),
}

impl Section for NumbersLayout {
    const TAG: [u8; 4] = *b"NUMS";
}

#[derive(Serialize, Deserialize)]
pub(crate) struct KeywordsLayout {
    pub codes: PackedIntsId,
    /// What the codes of each block of docs are added to, if anything.
    pub bases: Option<PackedIntsId>,
    pub spans: Option<OffsetTableLayout>,
    pub zones: ZoneMapLayout,
}

impl Section for KeywordsLayout {
    const TAG: [u8; 4] = *b"KWRD";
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

impl Section for RangePostingsLayout {
    const TAG: [u8; 4] = *b"BAND";
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TermsLayout {
    pub dictionary: DictionaryLayout,
    pub present: PackedIntsId,
    pub lengths: PackedIntsId,
}

impl Section for TermsLayout {
    const TAG: [u8; 4] = *b"TERM";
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

impl Section for StoredTextLayout {
    const TAG: [u8; 4] = *b"TEXT";
}

/// One for each nested path.
#[derive(Serialize, Deserialize)]
pub(crate) struct NestedLayout(pub Vec<BlockJoinLayout>);

impl Section for NestedLayout {
    const TAG: [u8; 4] = *b"NEST";
}

#[derive(Serialize, Deserialize)]
pub(crate) struct BlockJoinLayout {
    pub docs: u32,
    pub children: OffsetTableLayout,
    pub parents: OffsetTableLayout,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct VectorsLayout {
    pub present: PackedIntsId,
    pub exact: StringArrayLayout,
    pub quantised: StringArrayLayout,
}

impl Section for VectorsLayout {
    const TAG: [u8; 4] = *b"VECS";
}
