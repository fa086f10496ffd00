//! How reading or writing a segment can fail.

use std::io;
use std::path::{Path, PathBuf};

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
}

impl SegmentError {
    pub(crate) fn io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |source| Self::Io { path: path.to_owned(), source }
    }

    pub(crate) fn damaged(path: &Path, reason: &'static str) -> Self {
        Self::Damaged { path: path.to_owned(), reason }
    }
}
