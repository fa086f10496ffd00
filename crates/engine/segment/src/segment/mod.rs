//! A sealed part: one file, mapped into memory and read in place.
//!
//! ```text
//!   │ magic │ format │ postings, terms, text, lanes … │ layout │ its start │ CRC-32 │
//! ```
//!
//! The heap holds only the [`Layout`], which grows with the fields, and tables of the terms.
//! Nothing is compressed in blocks larger than 128 postings, so any value or row is a few loads
//! away. There is no store of documents: `_source` is put together from the columns, and only text,
//! which its words cannot give back, is kept a second time.
//!
//! The checksum covers the whole file and is verified on opening, so reads after that need not
//! return errors. Whoever reads a segment asks afterwards whether it [is still sound](are_intact).

pub(crate) mod key_table;
pub(crate) mod layout;
mod tripwire;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use memmap2::Mmap;
use snapdex_schema::{FieldId, Key, Mapping};

use self::key_table::KeyTable;
use self::layout::{
    DictionaryLayout, FORMAT, FieldLayout, KeysLayout, LaneId, Layout, MAGIC, SpansLayout,
    StringsLayout, TermsLayout, ZoneMapLayout,
};
use self::tripwire::{Look, Tripwire};
use crate::column::{
    KeyRef, Keys, Keywords, Lane, Lengths, Numbers, Spans, Stored, Strings, ZoneMap,
};
use crate::error::SegmentError;
use crate::ids::Doc;
use crate::paging::{self, ResidentBytes};
use crate::terms::{Bands, Sketch, TermTable, Terms};

/// One immutable, memory-mapped, checksummed file. It can still be read once its name is removed.
pub struct Segment {
    bytes: Mmap,
    _resident_bytes: ResidentBytes,
    layout: Layout,
    mapping: Arc<Mapping>,
    path: PathBuf,
    tripwire: Tripwire,
    /// For each field.
    tables: OnceLock<Vec<Option<TermTable>>>,
}

impl Segment {
    /// Opens the file, and verifies that it is whole and was written for `mapping`.
    pub fn open(path: &Path, mapping: Arc<Mapping>) -> Result<Segment, SegmentError> {
        let file = File::open(path).map_err(SegmentError::io(path))?;
        // SAFETY: we never write to a segment's file once it is complete. `write` replaces a file
        // by unlinking it, which leaves this one's contents alone. If another program writes to
        // it, what was read meanwhile is thrown away.
        let map = || unsafe { Mmap::map(&file) }.map_err(SegmentError::io(path));
        let bytes = map()?;
        // The checksum is read through a mapping of its own, which brings the file in as huge pages.
        // Matches are scattered, so with small pages most of them would miss the TLB.
        let scanned = map()?;
        let _ = scanned.advise(memmap2::Advice::HugePage);
        // This tells the kernel not to take the reading as a sign that the pages are needed.
        let _ = scanned.advise(memmap2::Advice::Sequential);
        let tripwire = Tripwire::set(path, file).map_err(SegmentError::io(path))?;
        let layout = read_layout(path, &scanned)?;
        if layout.mapping != *mapping || layout.fields.len() != mapping.fields.len() {
            return Err(SegmentError::damaged(path, "belongs to an index with another mapping"));
        }
        Ok(Segment {
            _resident_bytes: paging::advise(&bytes, layout.columns_start()),
            bytes,
            layout,
            mapping,
            path: path.into(),
            tripwire,
            tables: OnceLock::new(),
        })
    }

    /// Makes the tables by which searches find terms soonest, unless it has them. They take time and
    /// heap, and a segment that is seldom searched does well enough without.
    pub fn make_tables(&self) {
        self.tables
            .get_or_init(|| self.mapping.iter().map(|(field, _)| self.table(field)).collect());
    }

    /// Keywords that are nearly unique get no table, since it would grow as the docs do.
    fn table(&self, field: FieldId) -> Option<TermTable> {
        const FEW_TERMS: u32 = 1 << 14;
        let DictionaryLayout { len, texts, .. } = self.terms_layout(field)?.dictionary;
        let is_text = matches!(self.field(field), FieldLayout::Text { .. });
        let is_worthwhile = is_text || len <= FEW_TERMS.max(self.len() / 4);
        is_worthwhile.then(|| TermTable::of(self.strings(texts), len))
    }

    /// Verifies the checksum again, unless the segment is already known not to be sound.
    pub fn verify(&self) -> Result<(), SegmentError> {
        if !are_intact([self]) {
            return Err(SegmentError::damaged(&self.path, "has changed since it was opened"));
        }
        checked(&self.path, &self.bytes, true).map(drop).inspect_err(|_| self.condemn())
    }

    /// Notes that the file has been found damaged, so that nothing read from it is used.
    pub fn condemn(&self) {
        self.tripwire.trip();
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

    pub(crate) fn keys(&self) -> Keys<'_> {
        match self.layout.keys {
            KeysLayout::Int { keys, zones } => {
                Keys::ints(self.lane(keys), Some(self.zone_map(zones)))
            }
            KeysLayout::Text { keys, ref shared_prefix, zones } => {
                Keys::sealed_texts(self.strings(keys), shared_prefix, self.zone_map(zones))
            }
        }
    }

    /// Starts on the cache miss that finding `key` will begin with.
    pub fn warm(&self, key: &Key) {
        self.key_table().warm(key.into());
    }

    pub(crate) fn find(&self, key: KeyRef<'_>, each: impl FnMut(Doc)) {
        self.key_table().find(key, |doc| self.keys().get(doc) == key, each);
    }

    fn key_table(&self) -> KeyTable<'_> {
        let layout = &self.layout.key_table;
        let heads = self.lane(layout.heads);
        let docs = self.lane(layout.docs);
        KeyTable { buckets: layout.buckets, heads, docs }
    }

    pub(crate) fn numbers(&self, field: FieldId) -> Numbers<'_> {
        let FieldLayout::Numbers { present, low, high, zones, extremes, .. } = *self.field(field)
        else {
            return Numbers::default();
        };
        let [present, low, high] = [present, low, high].map(|id| self.lane(id));
        let ZoneMap { bounds, coarse_bounds, .. } = self.zone_map(zones);
        Numbers { present, low, high, bounds, coarse_bounds, open_zone: None, extremes }
    }

    pub(crate) fn bands(&self, field: FieldId) -> Option<Bands<'_>> {
        let FieldLayout::Numbers { bands: Some(bands), present, .. } = *self.field(field) else {
            return None;
        };
        let sketch = bands.sketch.map(|sketch| Sketch {
            docs: self.len(),
            bins: sketch.bins as usize,
            first_bands: self.lane(sketch.first_bands),
            slices: self.bytes_from(sketch.start),
            present: self.lane(present),
        });
        Some(Bands {
            len: bands.len,
            bounds: self.lane(bands.bounds),
            starts: self.lane(bands.starts),
            lists: self.strings(bands.lists),
            sketch,
        })
    }

    pub(crate) fn keywords(&self, field: FieldId) -> Keywords<'_> {
        let FieldLayout::Keyword { codes, bases, spans, .. } = *self.field(field) else {
            return Keywords::none();
        };
        let spans = spans.map(|it| self.spans(it));
        let bases = bases.map(|it| self.lane(it));
        Keywords { spans, codes: self.lane(codes), bases }
    }

    pub(crate) fn ordinal_zone_map(&self, field: FieldId) -> Option<ZoneMap<'_>> {
        let FieldLayout::Keyword { zones, .. } = *self.field(field) else { return None };
        Some(self.zone_map(zones))
    }

    #[inline]
    fn zone_map(&self, layout: ZoneMapLayout) -> ZoneMap<'_> {
        ZoneMap {
            bounds: self.lane(layout.bounds),
            coarse_bounds: Some(self.lane(layout.coarse_bounds)),
            open_zone: None,
            has_nulls: layout.has_nulls,
        }
    }

    pub(crate) fn terms(&self, field: FieldId) -> Terms<'_> {
        self.terms_layout(field).map_or(Terms::none(), |TermsLayout { dictionary, .. }| {
            let texts = self.strings(dictionary.texts);
            let lists = self.strings(dictionary.lists);
            let table = self.tables.get().and_then(|tables| tables[field.index()].as_ref());
            Terms::sealed(dictionary.len, texts, self.lane(dictionary.guide), lists, table)
        })
    }

    pub(crate) fn lengths(&self, field: FieldId) -> Lengths<'_> {
        self.terms_layout(field).map_or(Lengths::default(), |terms| Lengths {
            present: self.lane(terms.present),
            lengths: self.lane(terms.lengths),
        })
    }

    pub(crate) fn stored(&self, field: FieldId) -> Stored<'_> {
        let FieldLayout::Text { stored: Some(stored), .. } = self.field(field) else {
            return Stored::default();
        };
        Stored { texts: self.strings(stored.texts), symbols: &stored.symbols }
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
    fn lane(&self, id: LaneId) -> Lane<'_> {
        let layout = self.layout.lanes.get(id.0 as usize).copied().unwrap_or_default();
        Lane::new(self.bytes_from(layout.start), layout.coding).with_copy(layout.copy_offset)
    }

    fn spans(&self, layout: SpansLayout) -> Spans<'_> {
        Spans { bases: self.lane(layout.bases), ends: self.lane(layout.ends) }
    }

    fn strings(&self, layout: StringsLayout) -> Strings<'_> {
        Strings { spans: self.spans(layout.spans), bytes: self.bytes_from(layout.start) }
    }

    /// Sections have no ends, so that a lane can always load a whole word.
    #[inline]
    fn bytes_from(&self, start: usize) -> &[u8] {
        self.bytes.get(start..).unwrap_or_default()
    }
}

/// Whether none of the segments has been written to or condemned, so that what has been read from
/// them so far may be used. It costs about one system call.
pub fn are_intact<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> bool {
    let look = Look::now();
    segments.into_iter().all(|segment| segment.tripwire.holds(look))
}

/// All that the checksum covers, if it is right. It `reads_ahead` for a mapping on which the kernel
/// does not.
fn checked<'a>(path: &Path, bytes: &'a Mmap, reads_ahead: bool) -> Result<&'a [u8], SegmentError> {
    const CHUNK_BYTES: usize = 4 << 20;
    let failed = || SegmentError::damaged(path, "fails its checksum");
    let (summed, sum) = bytes.split_last_chunk().ok_or_else(failed)?;
    let mut hasher = crc32fast::Hasher::new();
    // A chunk at a time, since the whole file may not fit in memory.
    for start in (0..bytes.len()).step_by(CHUNK_BYTES) {
        let end = bytes.len().min(start + CHUNK_BYTES);
        if reads_ahead {
            paging::prefetch_pages(&bytes[start..end]);
        }
        // To touch a page that the disk cannot deliver would raise a signal.
        let paged_in = bytes.advise_range(memmap2::Advice::PopulateRead, start, end - start);
        if paged_in.is_err_and(|error| error.raw_os_error() == Some(nix::libc::EFAULT)) {
            return Err(SegmentError::damaged(path, "cannot be read"));
        }
        hasher.update(summed.get(start..end.min(summed.len())).unwrap_or_default());
    }
    if hasher.finalize() == u32::from_le_bytes(*sum) { Ok(summed) } else { Err(failed()) }
}

fn read_layout(path: &Path, bytes: &Mmap) -> Result<Layout, SegmentError> {
    let summed = checked(path, bytes, false)?;
    let damaged = |reason| SegmentError::damaged(path, reason);
    let format = bytes.strip_prefix(&MAGIC).and_then(<[u8]>::first_chunk);
    let found = u32::from_le_bytes(*format.ok_or_else(|| damaged("does not begin as one does"))?);
    if found != FORMAT {
        return Err(SegmentError::Format { path: path.to_owned(), found, supported: FORMAT });
    }
    summed
        .split_last_chunk()
        .and_then(|(body, start)| body.get(usize::try_from(u64::from_le_bytes(*start)).ok()?..))
        .and_then(|layout| postcard::from_bytes(layout).ok())
        .ok_or_else(|| damaged("has a layout that cannot be read"))
}
