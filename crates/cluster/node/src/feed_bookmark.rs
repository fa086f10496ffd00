//! Remembers for the database how far it has got.
//!
//! Stores that are rolled back by snapshots of their file systems cannot tell so by themselves. They
//! find out when a node shows them a bookmark that they lack. A node gives up its bookmark only for
//! one from a leader that has checked it. Nothing else depends on the file, which may be old, damaged
//! or missing.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_mvcc::FeedCursor;
use snapdex_protocol::state_file;
use snapdex_protocol::to_database::FeedBookmark;
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::database::DatabaseClient;

pub const FILE: &str = "feed-cursor";
/// The least time between two saves, each of which takes two fsyncs.
const SAVE_INTERVAL: Duration = Duration::from_millis(500);

/// Saves a node's bookmark. Clones share it, so that whatever ends the process can save it once more.
#[derive(Clone, Debug, Default)]
pub struct BookmarkKeeper(Arc<Mutex<Option<BookmarkFile>>>);

#[derive(Debug)]
struct BookmarkFile {
    path: PathBuf,
    /// The last bookmark from the database, whether or not it could be saved.
    latest: Option<FeedBookmark>,
    /// How far the node has read the feed.
    read: watch::Receiver<FeedCursor>,
}

impl BookmarkKeeper {
    /// Moves the bookmark as far as the node has read, and saves it for the last time. It blocks.
    pub fn close(&self) {
        let mut file = self.0.lock();
        let Some(BookmarkFile { path, latest: Some(mut bookmark), read }) = file.take() else {
            return;
        };
        // An operator may have emptied the folder, and the next start would refuse one with only this file.
        if !path.exists() {
            return;
        }
        // A place under another nonce may be of a history that the database has since given up.
        let read = *read.borrow();
        if read.nonce == bookmark.cursor.nonce && read.position > bookmark.cursor.position {
            bookmark.cursor = read;
        }
        if let Err(error) = state_file::write(&path, &bookmark) {
            tracing::warn!("{error}");
        }
    }

    /// Keeps exchanging the bookmark at `path` for a later one. It never returns.
    pub(crate) async fn keep(
        self,
        path: PathBuf,
        database: DatabaseClient,
        read: watch::Receiver<FeedCursor>,
    ) {
        let found = read_bookmark(&path).inspect_err(|error| tracing::warn!("{error}"));
        let mut saved = found.ok().flatten();
        let mut latest = saved.clone();
        *self.0.lock() = Some(BookmarkFile { path, latest: latest.clone(), read });
        let mut has_warned = false;
        loop {
            latest = database.exchange_bookmark(latest.clone()).await.or(latest);
            let Some(bookmark) = latest.as_ref().filter(|_| latest != saved) else { continue };
            match block_in_place(|| self.save(bookmark)) {
                Ok(()) => saved = latest.clone(),
                Err(error) if !has_warned => {
                    tracing::warn!("{error}");
                    has_warned = true;
                }
                Err(_) => {}
            }
            sleep(SAVE_INTERVAL).await;
        }
    }

    fn save(&self, bookmark: &FeedBookmark) -> io::Result<()> {
        let mut file = self.0.lock();
        let Some(file) = file.as_mut() else { return Ok(()) };
        file.latest = Some(bookmark.clone());
        state_file::write(&file.path, bookmark)
    }
}

/// Reads either format. After an upgrade, the earlier one may be the only trace of the last commits.
fn read_bookmark(path: &Path) -> io::Result<Option<FeedBookmark>> {
    state_file::read(path).or_else(|error| {
        if error.kind() != io::ErrorKind::InvalidData {
            return Err(error);
        }
        let Ok(Some((cluster, accepted_losses, cursor))) = state_file::read(path) else {
            return Err(error);
        };
        let abandoned_acceptances = Vec::new();
        Ok(Some(FeedBookmark { cluster, accepted_losses, cursor, abandoned_acceptances }))
    })
}

#[cfg(test)]
mod tests {
    use snapdex_mvcc::Position;

    use super::*;

    #[test]
    fn a_bookmark_from_before_abandoned_acceptances_is_read() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(FILE);
        let cursor = FeedCursor { position: Position(7), ..Default::default() };
        let mut bookmark = FeedBookmark {
            cluster: None,
            accepted_losses: vec![3],
            cursor,
            abandoned_acceptances: Vec::new(),
        };
        state_file::write(&path, &(bookmark.cluster, &bookmark.accepted_losses, cursor)).unwrap();
        assert_eq!(read_bookmark(&path).unwrap().as_ref(), Some(&bookmark));

        bookmark.abandoned_acceptances.push(2);
        state_file::write(&path, &bookmark).unwrap();
        assert_eq!(read_bookmark(&path).unwrap(), Some(bookmark));
    }
}
