//! How reading or writing a segment can fail.

use std::io;
use std::path::{Path, PathBuf};

/// A block of a segment could not be read, or was not as it was written. The segment is then no
/// longer [intact](crate::are_intact), which has its replica replaced with a peer's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a segment is damaged: it has changed or cannot be read")]
pub struct ReadError;

impl From<ReadError> for snapdex_schema::Error {
    fn from(error: ReadError) -> Self {
        snapdex_schema::ErrorKind::Unavailable.because(error.to_string())
    }
}

impl From<ReadError> for io::Error {
    fn from(error: ReadError) -> Self {
        io::Error::other(error)
    }
}

/// Why a segment could not be opened or written.
#[derive(Debug, thiserror::Error)]
pub enum SegmentError {
    /// An I/O operation failed.
    #[error("cannot use the segment {}: {source}", path.display())]
    Io {
        /// The segment's file.
        path: PathBuf,
        /// The operating system's error.
        source: io::Error,
    },
    /// The file is not as it was written, or is not a segment of this index.
    #[error("the segment {} {reason}; restore this replica from a peer", path.display())]
    Damaged {
        /// The segment's file.
        path: PathBuf,
        /// What is wrong with it.
        reason: &'static str,
    },
    /// Another release wrote the file.
    #[error(
        "the segment {} has format {found}, and this release reads format {supported}; \
         run the release that wrote it, or build the index again",
        path.display()
    )]
    Format {
        /// The segment's file.
        path: PathBuf,
        /// The file's format version.
        found: u32,
        /// The format version that this release reads.
        supported: u32,
    },
    /// A later release wrote the file, and put in it a kind of section that this one does not know.
    #[error(
        "the segment {} has a section '{tag}' that this release cannot read; \
         run the release that wrote it, or build the index again",
        path.display()
    )]
    UnknownSection {
        /// The segment's file.
        path: PathBuf,
        /// The section's tag.
        tag: String,
    },
}

impl SegmentError {
    pub(crate) fn io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |source| Self::Io { path: path.to_owned(), source }
    }

    pub(crate) fn damaged(path: &Path, reason: &'static str) -> Self {
        Self::Damaged { path: path.to_owned(), reason }
    }
}
