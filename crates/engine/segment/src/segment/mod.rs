//! A sealed part: one [file](container), read through the [block cache](crate::block_cache).
//!
//! The heap holds only the [`SegmentLayout`], which grows with the number of fields, five bytes for
//! each block, and the hash tables of the terms. Nothing is compressed in blocks larger than 128
//! postings, so any value or row is read with a few loads. There is no document store. `_source` is
//! reconstructed from the columns, and only text, which cannot be recovered from its terms, is stored
//! a second time.

pub(crate) mod container;
mod file_watch;
pub(crate) mod key_table;
pub(crate) mod layout;
mod reader;

use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use snapdex_schema::{Mapping, Scope};

use self::file_watch::{FileModificationWatch, InotifyDrainedProof};
use self::layout::{SegmentInfo, SegmentLayout};
pub(crate) use self::reader::SegmentReader;
use crate::block_cache::{BlockCache, CachedFile, FileHandle, Priority};
use crate::error::{ReadError, SegmentError};
use crate::terms::{LazyTermTrie, TermHashTable};

/// One immutable, checksummed file.
pub struct Segment {
    file: Arc<CachedFile>,
    size_bytes: u64,
    layout: SegmentLayout,
    mapping: Arc<Mapping>,
    handle: Arc<FileHandle>,
    file_watch: FileModificationWatch,
    /// For each field.
    tables: OnceLock<Vec<Option<TermHashTable>>>,
    tries: Vec<LazyTermTrie>,
}

impl Segment {
    /// Opens the file, and verifies its footer and that it was written for `mapping`. The rest is
    /// verified as it is read.
    pub fn open(path: &Path, mapping: Arc<Mapping>) -> Result<Segment, SegmentError> {
        let handle = FileHandle::new(path);
        let open = || {
            let file_watch = FileModificationWatch::set(&handle)?;
            Ok::<_, io::Error>((handle.open()?.metadata()?.len(), file_watch))
        };
        let (size_bytes, file_watch) = open().map_err(SegmentError::io(path))?;
        let (blocks, mut directory) = container::open(path, handle.clone(), size_bytes as usize)?;
        let info: SegmentInfo = directory.take_required()?;
        if info.mapping != *mapping {
            return Err(SegmentError::damaged(path, "belongs to an index with another mapping"));
        }
        Ok(Segment {
            layout: SegmentLayout::read(directory, &info)?,
            file: CachedFile::open(BlockCache::global(), blocks).map_err(SegmentError::io(path))?,
            size_bytes,
            tries: mapping.iter().map(|_| LazyTermTrie::default()).collect(),
            mapping,
            handle,
            file_watch,
            tables: OnceLock::new(),
        })
    }

    /// Records that the file is now in `folder`, under the same name.
    pub fn note_moved_to(&self, folder: &Path) {
        self.handle.set_path(folder.join(self.handle.path().file_name().unwrap_or_default()));
    }

    /// Lets the segment be read even after its file's name is removed.
    pub fn keep_open(&self) {
        // If it cannot be opened, whoever reads it next finds that out.
        let _ = self.handle.keep_open();
    }

    /// Reads all of the file, without keeping any of it, and verifies its last checksum.
    pub fn verify(&self) -> Result<(), SegmentError> {
        container::verify(&self.handle.path())
    }

    /// Builds the hash tables that speed up term lookups, unless they exist. They take time and
    /// heap, and a segment that is seldom searched does not need them. If its terms cannot be read,
    /// it gets none, and is no longer [intact](are_intact).
    pub fn make_tables(&self) {
        if self.tables.get().is_none() {
            let reader = SegmentReader::new(self, Priority::Once);
            let tables = self.mapping.iter().map(|(field, _)| reader.make_table(field));
            if let Ok(tables) = tables.collect() {
                let _ = self.tables.set(tables);
            }
        }
    }

    /// Loads all of the segment if every segment fits the cache, so that no search has to wait.
    pub(crate) fn preload(&self) -> Result<(), SegmentError> {
        self.file
            .preload()
            .map_err(|ReadError| SegmentError::damaged(&self.handle.path(), "cannot be read"))
    }

    /// Fails unless the segment [is intact](are_intact).
    pub fn expect_intact(&self) -> Result<(), SegmentError> {
        match are_intact([self]) {
            true => Ok(()),
            false => {
                Err(SegmentError::damaged(&self.handle.path(), "has changed or cannot be read"))
            }
        }
    }

    /// Records that the file is damaged, so that nothing read from it is used.
    pub fn mark_damaged(&self) {
        self.file_watch.mark_modified();
    }

    /// The file's size.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// How many terms the field with the most has.
    pub fn max_field_terms(&self) -> u32 {
        let fields = self.layout.fields.iter().filter_map(|field| field.terms.as_ref());
        fields.map(|terms| terms.dictionary.len).max().unwrap_or(0)
    }

    /// How many versions it holds.
    pub fn len(&self) -> u32 {
        self.layout.docs
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub(crate) fn len_in(&self, scope: Scope) -> u32 {
        scope.map_or(self.len(), |path| self.layout.joins[path.index()].docs)
    }

    pub(crate) fn mapping(&self) -> &Arc<Mapping> {
        &self.mapping
    }

    pub(crate) fn key_hasher(&self) -> key_table::KeyHasher {
        self.layout.key_table.hasher
    }
}

/// Whether none of the segments has failed a read, been modified or been marked as damaged. If any
/// has, its replica must be repaired. It costs about one system call.
pub fn are_intact<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> bool {
    let drained = InotifyDrainedProof::now();
    segments.into_iter().all(|it| !it.file.has_failed() && it.file_watch.is_unmodified(drained))
}
