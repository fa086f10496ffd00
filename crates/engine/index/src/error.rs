//! The errors of a replica.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use snapdex_mvcc::Position;
use snapdex_schema::Key;
use snapdex_schema::joins::{AmbiguousJoin, Joins};
use snapdex_segment::{ReadError, SegmentError};

/// Why a replica cannot prove that it is caught up with a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CatchUpError {
    /// The replica may catch up later. Try again with a later state.
    #[error("the replica has not caught up with the snapshot")]
    Behind,
    /// The replica will never answer: the caller's transaction has ended, or the snapshot is older
    /// than the index, or it has been closed and cleanup no longer keeps it.
    #[error("the snapshot has been closed, or is older than the index")]
    Closed,
    /// The database sent something impossible, or has another history, so any answer might be
    /// wrong.
    #[error("the index no longer matches its table ({0}); run `snapdex rebuild`")]
    Failed(Arc<str>),
    /// The caller has changed a row whose key the table holds more than once.
    #[error(
        "this transaction changed a row with the key {0}, which its table holds more than once; \
         remove the duplicates, and reindex the table's primary key"
    )]
    RepeatedKey(Key),
    /// In an index of a view, too many documents would have to be assembled for this snapshot alone.
    #[error(
        "uncommitted changes to the view's tables affect more documents than a search can assemble; \
         commit before searching, or change fewer rows at a time"
    )]
    TooManyDocuments,
    /// In an index of a view, the snapshot sees a document that the index cannot hold.
    #[error("{0}")]
    InvalidDocument(String),
    /// In an index of a view, the snapshot sees a document that is too large. This is its `_id`.
    #[error(
        "the view's document [{0}] or its rows have more than {mib} MiB in all, or too many tokens for a node; \
         delete some of the rows that it gathers, or leave it out of the view, since the answer may depend on it",
        mib = Joins::MAX_DOCUMENT_BYTES >> 20
    )]
    OversizedDocument(String),
    /// The caller has added a row whose key an older row, which it still sees, has too.
    #[error("{0}, one of which has been deleted since this snapshot; try the transaction again")]
    AmbiguousJoin(AmbiguousJoin),
    /// The [`Searcher`](crate::Searcher) did not want to go on.
    #[error("the search was stopped")]
    Interrupted,
}

impl From<ReadError> for CatchUpError {
    /// The replica is about to be replaced with a peer's, and other replicas can answer meanwhile.
    fn from(_: ReadError) -> Self {
        CatchUpError::Behind
    }
}

/// A batch of the feed was rejected. Send the feed again from `received`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the replica needs the feed from after position {received}")]
pub struct FeedGap {
    /// How far the replica has the feed.
    pub received: Position,
}

/// Why a replica's files could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    /// A file is missing, or is not what was written. A peer's checkpoint can take its place.
    #[error("{} is damaged ({reason}); the replica must be copied from a peer", path.display())]
    Damaged {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// A file is intact, but in a format that this build does not know.
    #[error("{} is in format {found}; use the release of Snapdex that wrote it", path.display())]
    Format {
        /// The file.
        path: PathBuf,
        /// The format's version.
        found: u32,
    },
    /// An I/O operation failed.
    #[error("cannot use {}: {source}", path.display())]
    Io {
        /// The file or folder.
        path: PathBuf,
        /// The operating system's error.
        source: io::Error,
    },
}

pub(crate) type Result<T, E = IndexError> = std::result::Result<T, E>;

impl IndexError {
    pub(crate) fn damaged(path: &Path, reason: impl ToString) -> Self {
        IndexError::Damaged { path: path.to_owned(), reason: reason.to_string() }
    }

    pub(crate) fn io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| IndexError::Io { path: path.to_owned(), source }
    }

    /// For an error in reading a file. If the disk cannot give back its bytes, that file is lost, but
    /// the disk may well take another.
    pub(crate) fn unreadable(path: &Path, error: io::Error) -> Self {
        match error.raw_os_error() {
            Some(nix::libc::EIO) => IndexError::damaged(path, error),
            _ => IndexError::io(path)(error).or_missing(),
        }
    }

    /// For a file that a checkpoint names, and that must therefore exist.
    pub fn or_missing(self) -> Self {
        match self {
            IndexError::Io { path, source } if source.kind() == io::ErrorKind::NotFound => {
                IndexError::damaged(&path, "it is missing")
            }
            other => other,
        }
    }
}

impl From<SegmentError> for IndexError {
    fn from(error: SegmentError) -> Self {
        match error {
            SegmentError::Io { path, source } => IndexError::Io { path, source },
            SegmentError::Damaged { path, reason } => {
                IndexError::damaged(&path, format!("it {reason}"))
            }
            SegmentError::Format { path, found, .. } => IndexError::Format { path, found },
            SegmentError::UnknownSection { ref path, .. } => {
                IndexError::io(&path.clone())(io::Error::new(io::ErrorKind::Unsupported, error))
            }
        }
    }
}
