//! A sealed part: one file, [copied into memory](crate::paging) and read in place.
//!
//! ```text
//!   │ magic │ format │ postings, terms, text, columns … │ layout │ its start │ CRC-32 │
//! ```
//!
//! The heap holds only the [`SegmentLayout`], which grows with the number of fields, and the hash
//! tables of the terms. Nothing is compressed in blocks larger than 128 postings, so any value or
//! row is read with a few loads. There is no document store. `_source` is reconstructed from the
//! columns, and only text, which cannot be recovered from its terms, is stored a second time.
//!
//! The checksum covers the whole file and is verified on opening. Later reads return no errors.
//! After reading a segment, the caller must check that it [is still intact](are_intact).

mod file_watch;
pub(crate) mod key_table;
pub(crate) mod layout;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use snapdex_schema::{FieldId, Key, Mapping};

use self::file_watch::{FileModificationWatch, InotifyDrainedProof};
use self::key_table::PrimaryKeyHashTable;
use self::layout::{
    DictionaryLayout, FORMAT, FieldLayout, KeysLayout, MAGIC, OffsetTableLayout, PackedIntsId,
    SegmentLayout, StringArrayLayout, TermsLayout, ZoneMapLayout,
};
use crate::column::{
    KeyColumn, KeyRef, KeywordColumn, LengthColumn, NumericColumn, OffsetTable, PackedInts,
    StoredText, StringArray, ZoneMap,
};
use crate::error::SegmentError;
use crate::ids::Doc;
use crate::paging::VerifiedBytes;
use crate::terms::{ColumnSketch, RangePostings, TermDictionary, TermHashTable};

/// One immutable, checksummed file. It can still be read once its name is removed.
pub struct Segment {
    bytes: VerifiedBytes,
    layout: SegmentLayout,
    mapping: Arc<Mapping>,
    path: PathBuf,
    file_watch: FileModificationWatch,
    /// For each field.
    tables: OnceLock<Vec<Option<TermHashTable>>>,
}

impl Segment {
    /// Opens the file, and verifies that it is whole and was written for `mapping`.
    pub fn open(path: &Path, mapping: Arc<Mapping>) -> Result<Segment, SegmentError> {
        let file = File::open(path).map_err(SegmentError::io(path))?;
        let bytes = VerifiedBytes::read(path, &file)?;
        let file_watch = FileModificationWatch::set(path, file).map_err(SegmentError::io(path))?;
        let layout = read_layout(path, &bytes);
        if bytes.has_lost_a_block() {
            return Err(SegmentError::damaged(path, "cannot be read"));
        }
        let layout = layout?;
        if layout.mapping != *mapping || layout.fields.len() != mapping.fields.len() {
            return Err(SegmentError::damaged(path, "belongs to an index with another mapping"));
        }
        Ok(Segment {
            bytes,
            layout,
            mapping,
            path: path.into(),
            file_watch,
            tables: OnceLock::new(),
        })
    }

    /// Builds the hash tables that speed up term lookups, unless they exist. They take time and
    /// heap, and a segment that is seldom searched does not need them.
    pub fn make_tables(&self) {
        self.tables
            .get_or_init(|| self.mapping.iter().map(|(field, _)| self.table(field)).collect());
    }

    /// Keywords that are nearly unique get no table, since it would grow as the docs do.
    fn table(&self, field: FieldId) -> Option<TermHashTable> {
        const FEW_TERMS: u32 = 1 << 14;
        let DictionaryLayout { len, texts, .. } = self.terms_layout(field)?.dictionary;
        let is_text = matches!(self.field(field), FieldLayout::Text { .. });
        let is_worthwhile = is_text || len <= FEW_TERMS.max(self.len() / 4);
        is_worthwhile.then(|| TermHashTable::of(self.strings(texts), len))
    }

    /// Fails unless the segment [is intact](are_intact).
    pub(crate) fn expect_intact(&self) -> Result<(), SegmentError> {
        match are_intact([self]) {
            true => Ok(()),
            false => Err(SegmentError::damaged(&self.path, "has changed since it was opened")),
        }
    }

    /// Records that the file is damaged, so that nothing read from it is used.
    pub fn mark_damaged(&self) {
        self.file_watch.mark_modified();
    }

    /// The file's size.
    pub fn size_bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// How many versions it holds.
    pub fn len(&self) -> u32 {
        self.layout.docs
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(crate) fn mapping(&self) -> &Arc<Mapping> {
        &self.mapping
    }

    pub(crate) fn keys(&self) -> KeyColumn<'_> {
        match self.layout.keys {
            KeysLayout::Int { keys, zones } => {
                KeyColumn::ints(self.ints(keys), Some(self.zone_map(zones)))
            }
            KeysLayout::Text { keys, ref shared_prefix, zones } => {
                KeyColumn::sealed_texts(self.strings(keys), shared_prefix, self.zone_map(zones))
            }
        }
    }

    /// Prefetches the first cache line that finding `key` will read.
    pub fn prefetch(&self, key: &Key) {
        self.key_table().prefetch(key.into());
    }

    pub(crate) fn find(&self, key: KeyRef<'_>, each: impl FnMut(Doc)) {
        self.key_table().find(key, |doc| self.keys().get(doc) == key, each);
    }

    pub(crate) fn key_hasher(&self) -> key_table::KeyHasher {
        self.layout.key_table.hasher
    }

    fn key_table(&self) -> PrimaryKeyHashTable<'_> {
        let layout = &self.layout.key_table;
        let heads = self.ints(layout.heads);
        let docs = self.ints(layout.docs);
        PrimaryKeyHashTable { hasher: layout.hasher, buckets: layout.buckets, heads, docs }
    }

    pub(crate) fn numbers(&self, field: FieldId) -> NumericColumn<'_> {
        let FieldLayout::Numbers { present, low, high, zones, extremes, .. } = *self.field(field)
        else {
            return NumericColumn::default();
        };
        let [present, low, high] = [present, low, high].map(|id| self.ints(id));
        let ZoneMap { bounds, coarse_bounds, .. } = self.zone_map(zones);
        NumericColumn { present, low, high, bounds, coarse_bounds, open_zone: None, extremes }
    }

    pub(crate) fn bands(&self, field: FieldId) -> Option<RangePostings<'_>> {
        let FieldLayout::Numbers { bands: Some(bands), present, .. } = *self.field(field) else {
            return None;
        };
        let sketch = bands.sketch.map(|sketch| ColumnSketch {
            docs: self.len(),
            bins: sketch.bins as usize,
            first_bands: self.ints(sketch.first_bands),
            slices: self.bytes_from(sketch.start),
            present: self.ints(present),
        });
        Some(RangePostings {
            len: bands.len,
            bounds: self.ints(bands.bounds),
            starts: self.ints(bands.starts),
            lists: self.strings(bands.lists),
            sketch,
        })
    }

    pub(crate) fn keywords(&self, field: FieldId) -> KeywordColumn<'_> {
        let FieldLayout::Keyword { codes, bases, spans, .. } = *self.field(field) else {
            return KeywordColumn::none();
        };
        let spans = spans.map(|it| self.spans(it));
        let bases = bases.map(|it| self.ints(it));
        KeywordColumn { spans, codes: self.ints(codes), bases }
    }

    pub(crate) fn ordinal_zone_map(&self, field: FieldId) -> Option<ZoneMap<'_>> {
        let FieldLayout::Keyword { zones, .. } = *self.field(field) else { return None };
        Some(self.zone_map(zones))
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

    pub(crate) fn terms(&self, field: FieldId) -> TermDictionary<'_> {
        self.terms_layout(field).map_or(
            TermDictionary::none(),
            |TermsLayout { dictionary, .. }| {
                let texts = self.strings(dictionary.texts);
                let lists = self.strings(dictionary.lists);
                let table = self.tables.get().and_then(|tables| tables[field.index()].as_ref());
                TermDictionary::sealed(
                    dictionary.len,
                    texts,
                    self.ints(dictionary.sparse_index),
                    lists,
                    table,
                )
            },
        )
    }

    pub(crate) fn lengths(&self, field: FieldId) -> LengthColumn<'_> {
        self.terms_layout(field).map_or(LengthColumn::default(), |terms| LengthColumn {
            present: self.ints(terms.present),
            lengths: self.ints(terms.lengths),
        })
    }

    pub(crate) fn stored(&self, field: FieldId) -> StoredText<'_> {
        let FieldLayout::Text { stored: Some(stored), .. } = self.field(field) else {
            return StoredText::default();
        };
        StoredText { texts: self.strings(stored.texts), symbols: &stored.symbols }
    }

    fn field(&self, field: FieldId) -> &FieldLayout {
        &self.layout.fields[field.index()]
    }

    fn terms_layout(&self, field: FieldId) -> Option<&TermsLayout> {
        match self.field(field) {
            FieldLayout::Text { terms, .. } | FieldLayout::Keyword { terms, .. } => Some(terms),
            FieldLayout::Numbers { .. } => None,
        }
    }

    #[inline]
    fn ints(&self, id: PackedIntsId) -> PackedInts<'_> {
        let layout = self.layout.int_arrays.get(id.0 as usize).copied().unwrap_or_default();
        PackedInts::new(self.bytes_from(layout.start), layout.encoding)
            .with_copy(layout.copy_offset)
    }

    fn spans(&self, layout: OffsetTableLayout) -> OffsetTable<'_> {
        OffsetTable { bases: self.ints(layout.bases), ends: self.ints(layout.ends) }
    }

    fn strings(&self, layout: StringArrayLayout) -> StringArray<'_> {
        StringArray { spans: self.spans(layout.spans), bytes: self.bytes_from(layout.start) }
    }

    /// The slice runs to the end of the file, so that packed integers can always load a whole word.
    #[inline]
    fn bytes_from(&self, start: usize) -> &[u8] {
        self.bytes.get(start..).unwrap_or_default()
    }
}

/// Whether none of the segments has lost a block, been modified or been marked as damaged, so that
/// what has been read from them so far may be used. It costs about one system call.
pub fn are_intact<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> bool {
    let drained = InotifyDrainedProof::now();
    segments.into_iter().all(|segment| {
        !segment.bytes.has_lost_a_block() && segment.file_watch.is_unmodified(drained)
    })
}

fn read_layout(path: &Path, bytes: &[u8]) -> Result<SegmentLayout, SegmentError> {
    let summed = &bytes[..bytes.len().saturating_sub(size_of::<u32>())];
    let damaged = |reason| SegmentError::damaged(path, reason);
    let format = bytes.strip_prefix(&MAGIC).and_then(<[u8]>::first_chunk);
    let found =
        u32::from_le_bytes(*format.ok_or_else(|| damaged("does not begin with a segment header"))?);
    if found != FORMAT {
        return Err(SegmentError::Format { path: path.to_owned(), found, supported: FORMAT });
    }
    summed
        .split_last_chunk()
        .and_then(|(body, start)| body.get(usize::try_from(u64::from_le_bytes(*start)).ok()?..))
        .and_then(|layout| postcard::from_bytes(layout).ok())
        .ok_or_else(|| damaged("has a layout that cannot be read"))
}
