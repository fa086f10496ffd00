//! Opens the columns and dictionaries of a segment.

use snapdex_schema::{FieldId, NestedId};

use super::Segment;
use super::key_table::PrimaryKeyHashTable;
use super::layout::{
    DictionaryLayout, FieldLayout, KeysLayout, KeywordsLayout, NumbersLayout, OffsetTableLayout,
    PackedIntsId, StringArrayLayout, ZoneMapLayout,
};
use crate::block_cache::{Bytes, FileReader, Priority};
use crate::column::{
    BlockJoin, KeyColumn, KeywordColumn, LengthColumn, NumericColumn, OffsetTable, PackedInts,
    StoredText, StringArray, VectorColumn, ZoneMap,
};
use crate::error::ReadError;
use crate::field_values::TermTexts;
use crate::terms::{ColumnSketch, PostingLists, RangePostings, TermDictionary, TermHashTable};

/// A segment, and the pins of one piece of work on it. Opening a structure reads none of its bytes.
pub(crate) struct SegmentReader<'a> {
    pub segment: &'a Segment,
    file: FileReader<'a>,
}

impl<'a> SegmentReader<'a> {
    #[inline]
    pub fn new(segment: &'a Segment, max_priority: Priority) -> Self {
        SegmentReader { segment, file: FileReader::new(&segment.file, max_priority) }
    }

    /// Whether any read may have to load a block.
    pub fn is_paged(&self) -> bool {
        self.bytes_from(0).is_paged()
    }

    pub fn keys(&self) -> KeyColumn<'_> {
        match self.segment.layout.keys {
            KeysLayout::Int { keys, zones } => {
                KeyColumn::ints(self.ints(keys), Some(self.zone_map(zones)))
            }
            KeysLayout::Text { keys, ref shared_prefix, zones } => {
                KeyColumn::sealed_texts(self.strings(keys), shared_prefix, self.zone_map(zones))
            }
        }
    }

    #[inline]
    pub fn key_table(&self) -> PrimaryKeyHashTable<'_> {
        let layout = &self.segment.layout.key_table;
        let heads = self.ints(layout.heads);
        let docs = self.ints(layout.docs);
        PrimaryKeyHashTable { hasher: layout.hasher, buckets: layout.buckets, heads, docs }
    }

    pub fn has_numbers(&self, field: FieldId) -> bool {
        self.field(field).numbers.is_some()
    }

    pub fn numbers(&self, field: FieldId) -> NumericColumn<'_> {
        let Some(NumbersLayout { present, low, high, zones, extremes }) = self.field(field).numbers
        else {
            return NumericColumn::default();
        };
        let [present, low, high] = [present, low, high].map(|id| self.ints(id));
        let ZoneMap { bounds, coarse_bounds, .. } = self.zone_map(zones);
        NumericColumn { present, low, high, bounds, coarse_bounds, open_zone: None, extremes }
    }

    pub fn bands(&self, field: FieldId) -> Option<RangePostings<'_>> {
        let FieldLayout { bands: Some(bands), numbers: Some(numbers), .. } = self.field(field)
        else {
            return None;
        };
        let sketch = bands.sketch.map(|sketch| ColumnSketch {
            docs: self.docs_of(field),
            bins: sketch.bins as usize,
            first_bands: self.ints(sketch.first_bands),
            slices: self.bytes_from(sketch.start),
            present: self.ints(numbers.present),
        });
        Some(RangePostings {
            len: bands.len,
            bounds: self.ints(bands.bounds),
            starts: self.ints(bands.starts),
            lists: PostingLists { len: bands.len, lists: self.strings(bands.lists) },
            sketch,
        })
    }

    pub fn keywords(&self, field: FieldId) -> KeywordColumn<'_> {
        let Some(KeywordsLayout { codes, bases, spans, .. }) = self.field(field).keywords else {
            return KeywordColumn::none();
        };
        let spans = spans.map(|it| self.spans(it));
        let bases = bases.map(|it| self.ints(it));
        KeywordColumn { spans, codes: self.ints(codes), bases }
    }

    pub fn ordinal_zone_map(&self, field: FieldId) -> Option<ZoneMap<'_>> {
        Some(self.zone_map(self.field(field).keywords.as_ref()?.zones))
    }

    pub fn terms(&self, field: FieldId) -> TermDictionary<'_> {
        let Some(terms) = &self.field(field).terms else { return TermDictionary::none() };
        let DictionaryLayout { len, texts, sparse_index, lists } = terms.dictionary;
        let lists = PostingLists { len, lists: self.strings(lists) };
        let table = self.segment.tables.get().and_then(|tables| tables[field.index()].as_ref());
        let trie = self.segment.tries.get(field.index());
        TermDictionary::sealed(
            len,
            self.strings(texts),
            self.ints(sparse_index),
            lists,
            table,
            trie,
        )
    }

    pub fn term_texts(&self, field: FieldId) -> TermTexts<'_> {
        let dictionary = self.field(field).terms.as_ref().map(|it| &it.dictionary);
        let (len, texts) =
            dictionary.map(|it| (it.len, self.strings(it.texts))).unwrap_or_default();
        TermTexts { len, texts }
    }

    /// Keywords that are nearly unique get no table, since it would grow as the docs do.
    pub(super) fn make_table(&self, field: FieldId) -> Result<Option<TermHashTable>, ReadError> {
        const FEW_TERMS: u32 = 1 << 14;
        let FieldLayout { terms: Some(terms), keywords, .. } = self.field(field) else {
            return Ok(None);
        };
        let DictionaryLayout { len, texts, .. } = terms.dictionary;
        let is_worthwhile = keywords.is_none() || len <= FEW_TERMS.max(self.docs_of(field) / 4);
        if is_worthwhile { TermHashTable::of(self.strings(texts), len) } else { Ok(None) }
    }

    pub fn lengths(&self, field: FieldId) -> LengthColumn<'_> {
        self.field(field).terms.as_ref().map_or(LengthColumn::default(), |terms| LengthColumn {
            present: self.ints(terms.present),
            lengths: self.ints(terms.lengths),
        })
    }

    pub fn stored(&self, field: FieldId) -> StoredText<'_> {
        let Some(stored) = &self.field(field).stored else { return StoredText::default() };
        let StringArray { spans, bytes } = self.strings(stored.texts);
        let texts = StringArray { spans, bytes: bytes.at_most(Priority::Text) };
        StoredText { texts, symbols: &stored.symbols }
    }

    pub fn vectors(&self, field: FieldId) -> VectorColumn<'_> {
        let Some(layout) = &self.field(field).vectors else { return VectorColumn::default() };
        let StringArray { spans, bytes } = self.strings(layout.exact);
        let exact = StringArray { spans, bytes: bytes.at_most(Priority::Text) };
        VectorColumn {
            present: self.ints(layout.present),
            exact,
            quantised: self.strings(layout.quantised),
        }
    }

    pub fn join(&self, path: NestedId) -> BlockJoin<'_> {
        let layout = &self.segment.layout.joins[path.index()];
        BlockJoin { children: self.spans(layout.children), parents: self.spans(layout.parents) }
    }

    fn docs_of(&self, field: FieldId) -> u32 {
        self.segment.len_in(self.segment.mapping.field(field).scope)
    }

    fn field(&self, field: FieldId) -> &'a FieldLayout {
        &self.segment.layout.fields[field.index()]
    }

    #[inline]
    fn zone_map(&self, layout: ZoneMapLayout) -> ZoneMap<'_> {
        ZoneMap {
            bounds: self.ints(layout.bounds),
            coarse_bounds: Some(self.ints(layout.coarse_bounds)),
            open_zone: None,
            has_nulls: layout.has_nulls,
        }
    }

    #[inline]
    fn ints(&self, id: PackedIntsId) -> PackedInts<'_> {
        let layout = self.segment.layout.int_arrays.get(id.0 as usize).copied().unwrap_or_default();
        PackedInts::new(self.bytes_from(layout.start), layout.encoding)
            .with_copy(layout.copy_offset)
    }

    fn spans(&self, layout: OffsetTableLayout) -> OffsetTable<'_> {
        OffsetTable { bases: self.ints(layout.bases), ends: self.ints(layout.ends) }
    }

    fn strings(&self, layout: StringArrayLayout) -> StringArray<'_> {
        StringArray { spans: self.spans(layout.spans), bytes: self.bytes_from(layout.start) }
    }

    /// The bytes run to the end of the file, so that packed integers can always load a whole word.
    #[inline]
    fn bytes_from(&self, start: usize) -> Bytes<'_> {
        Bytes::of_file(&self.file, start, Priority::Index)
    }
}
