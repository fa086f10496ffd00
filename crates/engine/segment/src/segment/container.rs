//! A segment's file is a container of tagged sections.
//!
//! ```text
//!   │ magic │ format │ section │ section │ … │ checksums │ directory │ trailer │ CRC-32 │
//!   └─────────────── the body ───────────────┘└────────── the footer ──────────┘
//! ```
//!
//! - The **checksums** are a CRC-32 for every 4 KiB of the body.
//! - The **directory** has each section's tag, its field, its place, and its *descriptor*: a small
//!   value that says how to read its bytes.
//! - The **trailer** has the body's size, the format, and a CRC-32 of the footer up to there.
//! - The last CRC-32 covers the whole file, for the scrubber and for peers that copy it.
//!
//! Opening a file reads only its footer. A new kind of data is a new [`Section`], and needs no new
//! [`FORMAT`]: files that lack it stay readable, and a release that does not know it refuses it.

use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use snapdex_runtime::open_files::wait_for_descriptor;
use snapdex_schema::FieldId;

use crate::block_cache::{BlockFile, CHECKSUM_BLOCK_BYTES, FileHandle};
use crate::error::SegmentError;

const MAGIC: [u8; 8] = *b"SNAPDEXS";
/// Any change to the container, or to a kind of section that has been released, needs a new one.
const FORMAT: u32 = 12;
const HEADER_BYTES: usize = MAGIC.len() + 4;
/// The trailer and the last CRC-32.
const END_BYTES: usize = 8 + 4 + 4 + 4;

/// The file is written in pieces of this size.
const WRITE_BYTES: usize = 2 << 20;
/// Commits wait for the log's fsyncs, which queue behind ours. So ours are kept short.
const SYNC_EVERY_BYTES: usize = 8 << 20;

/// The descriptor of one kind of section. A file has at most one of each kind for each field, and
/// one for the whole segment.
pub(crate) trait Section: Serialize + DeserializeOwned {
    const TAG: [u8; 4];
}

#[derive(Serialize, Deserialize)]
struct DirectoryEntry {
    tag: [u8; 4],
    field: Option<u32>,
    bytes: Range<usize>,
    descriptor: Vec<u8>,
}

/// The sections of a file that have not been [taken](Self::take) yet.
pub(crate) struct Directory<'a> {
    path: &'a Path,
    entries: Vec<DirectoryEntry>,
}

/// Writes a container from start to end.
pub(crate) struct ContainerWriter {
    file: File,
    buffer: Vec<u8>,
    flushed_bytes: usize,
    file_checksum: crc32fast::Hasher,
    block_checksums: Vec<u32>,
    entries: Vec<DirectoryEntry>,
}

/// Reads and verifies the footer of a file, which is at `path` and has `len` bytes.
pub(crate) fn open(
    path: &Path,
    handle: Arc<FileHandle>,
    len: usize,
) -> Result<(BlockFile, Directory<'_>), SegmentError> {
    let damaged = |reason| SegmentError::damaged(path, reason);
    let file = handle.open().map_err(SegmentError::io(path))?;
    let read = |start: usize, buffer: &mut [u8]| {
        file.read_exact_at(buffer, start as u64).map_err(|error| unreadable(path, error))
    };
    let mut end = [0; END_BYTES];
    let end_start = len.checked_sub(END_BYTES).ok_or_else(|| damaged("is cut short"))?;
    read(end_start, &mut end)?;
    let body_bytes = u64::from_le_bytes(std::array::from_fn(|at| end[at])) as usize;
    let [found, footer_checksum] =
        [8, 12].map(|start| u32::from_le_bytes(std::array::from_fn(|at| end[start + at])));

    // The size is not verified yet, so it must not decide how much is allocated.
    const MAX_DIRECTORY_BYTES: usize = 64 << 20;
    let checksum_bytes = body_bytes.div_ceil(CHECKSUM_BLOCK_BYTES) * size_of::<u32>();
    let possible = checksum_bytes..checksum_bytes + MAX_DIRECTORY_BYTES;
    let footer_bytes = end_start.checked_sub(body_bytes).filter(|bytes| possible.contains(bytes));
    let mut footer = vec![0; footer_bytes.ok_or_else(|| damaged("fails its checksum"))?];
    read(body_bytes, &mut footer)?;
    let mut checksum = crc32fast::Hasher::new();
    checksum.update(&footer);
    checksum.update(&end[..12]);
    if checksum.finalize() != footer_checksum {
        return Err(damaged("fails its checksum"));
    }
    if found != FORMAT {
        return Err(SegmentError::Format { path: path.to_owned(), found, supported: FORMAT });
    }

    let (checksums, directory) = footer.split_at(checksum_bytes);
    let checksums = checksums.as_chunks().0.iter().map(|&it| u32::from_le_bytes(it)).collect();
    let entries = postcard::from_bytes(directory).map_err(|_| damaged("has a bad directory"))?;
    Ok((BlockFile::new(handle, body_bytes, checksums), Directory { path, entries }))
}

/// Reads all of a file, and verifies its last checksum.
pub(crate) fn verify(path: &Path) -> Result<(), SegmentError> {
    /// A file that ends with the CRC-32 of the rest has this CRC-32 as a whole.
    const CRC_RESIDUE: u32 = 0x2144_df1c;
    let file = wait_for_descriptor(|| File::open(path)).map_err(SegmentError::io(path))?;
    let mut file = BufReader::with_capacity(256 << 10, file);
    let mut checksum = crc32fast::Hasher::new();
    while let bytes @ [_, ..] = file.fill_buf().map_err(|error| unreadable(path, error))? {
        checksum.update(bytes);
        let len = bytes.len();
        file.consume(len);
    }
    match checksum.finalize() {
        CRC_RESIDUE => Ok(()),
        _ => Err(SegmentError::damaged(path, "fails its checksum")),
    }
}

/// If the disk cannot give back a file's bytes, that file is lost, but the disk may well take another.
fn unreadable(path: &Path, error: io::Error) -> SegmentError {
    if error.kind() == ErrorKind::UnexpectedEof || error.raw_os_error() == Some(nix::libc::EIO) {
        return SegmentError::damaged(path, "cannot be read");
    }
    SegmentError::io(path)(error)
}

impl Directory<'_> {
    /// The descriptor of a field's section, or of the segment's, if there is such a section.
    pub fn take<S: Section>(&mut self, field: Option<FieldId>) -> Result<Option<S>, SegmentError> {
        let field = field.map(|field| field.index() as u32);
        let place = self.entries.iter().position(|it| (it.tag, it.field) == (S::TAG, field));
        let descriptor = place.map(|at| postcard::from_bytes(&self.entries.remove(at).descriptor));
        descriptor.transpose().map_err(|_| SegmentError::damaged(self.path, "has a bad directory"))
    }

    /// The descriptor of a section that every segment has.
    pub fn take_required<S: Section>(&mut self) -> Result<S, SegmentError> {
        self.take(None)?.ok_or_else(|| SegmentError::damaged(self.path, "lacks a section"))
    }

    /// Fails if any section is left. To ignore it would give wrong answers, or lose it in a merge.
    pub fn finish(self) -> Result<(), SegmentError> {
        self.entries.first().map_or(Ok(()), |entry| {
            let tag = String::from_utf8_lossy(&entry.tag).into_owned();
            Err(SegmentError::UnknownSection { path: self.path.to_owned(), tag })
        })
    }
}

impl ContainerWriter {
    pub fn new(file: File) -> Self {
        ContainerWriter {
            file,
            buffer: [&MAGIC[..], &FORMAT.to_le_bytes()].concat(),
            flushed_bytes: 0,
            file_checksum: crc32fast::Hasher::new(),
            block_checksums: Vec::new(),
            entries: Vec::new(),
        }
    }

    /// Where in the file the next byte goes.
    pub fn position(&self) -> usize {
        self.flushed_bytes + self.buffer.len()
    }

    #[inline]
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= WRITE_BYTES { self.flush() } else { Ok(()) }
    }

    /// Makes a section of all that has been written since the last one.
    pub fn end_section<S: Section>(&mut self, field: Option<FieldId>, it: &S) -> io::Result<()> {
        let start = self.entries.last().map_or(HEADER_BYTES, |last| last.bytes.end);
        self.entries.push(DirectoryEntry {
            tag: S::TAG,
            field: field.map(|field| field.index() as u32),
            bytes: start..self.position(),
            descriptor: postcard::to_stdvec(it).map_err(io::Error::other)?,
        });
        Ok(())
    }

    /// Writes the footer, and syncs the file. Nothing may be written after it.
    pub fn finish(&mut self) -> io::Result<()> {
        let body_bytes = self.position() as u64;
        self.block_checksums.extend(self.buffer.chunks(CHECKSUM_BLOCK_BYTES).map(crc32fast::hash));
        let footer_start = self.buffer.len();
        self.buffer.extend(self.block_checksums.iter().flat_map(|it| it.to_le_bytes()));
        self.buffer.extend(postcard::to_stdvec(&self.entries).map_err(io::Error::other)?);
        self.buffer.extend(body_bytes.to_le_bytes());
        self.buffer.extend(FORMAT.to_le_bytes());
        self.buffer.extend(crc32fast::hash(&self.buffer[footer_start..]).to_le_bytes());
        self.file_checksum.update(&self.buffer);
        self.buffer.extend(self.file_checksum.clone().finalize().to_le_bytes());
        self.file.write_all(&self.buffer)?;
        self.file.sync_all()
    }

    fn flush(&mut self) -> io::Result<()> {
        let whole = self.buffer.len() - self.buffer.len() % WRITE_BYTES;
        let bytes = &self.buffer[..whole];
        self.file_checksum.update(bytes);
        self.block_checksums.extend(bytes.chunks(CHECKSUM_BLOCK_BYTES).map(crc32fast::hash));
        self.file.write_all(bytes)?;
        if self.flushed_bytes % SYNC_EVERY_BYTES + whole >= SYNC_EVERY_BYTES {
            self.file.sync_data()?;
        }
        self.flushed_bytes += whole;
        self.buffer.drain(..whole);
        Ok(())
    }
}
