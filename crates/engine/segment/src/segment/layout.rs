//! The footer of a segment file: where everything else in it lies.
//!
//! Any change to these types, or to what they point at, needs a new [`FORMAT`].

use serde::{Deserialize, Serialize};
use snapdex_schema::Mapping;

use crate::column::{Coding, Symbol};

pub(crate) const MAGIC: [u8; 8] = *b"SNAPDEXS";
pub(crate) const FORMAT: u32 = 10;

#[derive(Serialize, Deserialize)]
pub(crate) struct Layout {
    pub mapping: Mapping,
    pub docs: u32,
    pub lanes: Vec<LaneLayout>,
    pub keys: KeysLayout,
    pub key_table: KeyTableLayout,
    pub fields: Vec<FieldLayout>,
}

impl Layout {
    /// Where the columns begin, unless there are none. They are written last, after the table of keys.
    pub fn columns_start(&self) -> Option<usize> {
        let key_table = self.lanes.get(self.key_table.docs.0 as usize)?.start;
        self.lanes.iter().map(|lane| lane.start).filter(|&start| start > key_table).min()
    }
}

/// A place in [`Layout::lanes`]. A lane is named before it is known which others it will lie among.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LaneId(pub u32);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct LaneLayout {
    pub start: usize,
    pub coding: Coding,
    /// How far after `start` its packed copy begins, or 0 if it has none.
    pub copy_offset: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SpansLayout {
    pub bases: LaneId,
    pub ends: LaneId,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct StringsLayout {
    pub start: usize,
    pub spans: SpansLayout,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum KeysLayout {
    Int { keys: LaneId, zones: ZoneMapLayout },
    Text { keys: StringsLayout, shared_prefix: Vec<u8>, zones: ZoneMapLayout },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct KeyTableLayout {
    pub buckets: u32,
    pub heads: LaneId,
    pub docs: LaneId,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum FieldLayout {
    Numbers {
        present: LaneId,
        low: LaneId,
        high: LaneId,
        zones: ZoneMapLayout,
        extremes: (i64, i64),
        bands: Option<BandsLayout>,
    },
    Text {
        terms: TermsLayout,
        stored: Option<StoredLayout>,
    },
    Keyword {
        terms: TermsLayout,
        codes: LaneId,
        bases: Option<LaneId>,
        spans: Option<SpansLayout>,
        zones: ZoneMapLayout,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ZoneMapLayout {
    pub bounds: LaneId,
    pub coarse_bounds: LaneId,
    pub has_nulls: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SketchLayout {
    pub bins: u32,
    pub first_bands: LaneId,
    pub start: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct BandsLayout {
    pub len: u32,
    pub bounds: LaneId,
    pub starts: LaneId,
    pub lists: StringsLayout,
    pub sketch: Option<SketchLayout>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TermsLayout {
    pub dictionary: DictionaryLayout,
    pub present: LaneId,
    pub lengths: LaneId,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DictionaryLayout {
    pub len: u32,
    pub texts: StringsLayout,
    pub guide: LaneId,
    pub lists: StringsLayout,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredLayout {
    pub texts: StringsLayout,
    pub symbols: Vec<Symbol>,
}
