//! Remembers across a restart how far this node has read the feed.
//!
//! Stores that are rolled back by snapshots of their file systems cannot tell so by themselves. They
//! find out when a node asks for the feed after a cursor that they lack. So a node that starts asks
//! once from where it was. Nothing else depends on the file, which may be old, damaged or missing.

use std::path::PathBuf;
use std::time::Duration;

use snapdex_mvcc::FeedCursor;
use snapdex_protocol::state_file;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::database::DatabaseClient;

pub const FILE: &str = "feed-cursor";
const SAVE_INTERVAL: Duration = Duration::from_secs(2);

/// Shows the database the cursor at `path`, and then keeps saving `current` there. It never returns.
pub async fn keep(path: PathBuf, database: &DatabaseClient, current: impl Fn() -> FeedCursor) {
    let read = state_file::read(&path).inspect_err(|error| tracing::warn!("{error}"));
    let mut saved = read.ok().flatten();
    if let Some(cursor) = saved {
        database.read_feed(cursor, Some(Vec::new())).await;
    }
    loop {
        sleep(SAVE_INTERVAL).await;
        let cursor = current();
        // The default means that the subscription has not begun.
        if cursor != FeedCursor::default() && Some(cursor) != saved {
            match block_in_place(|| state_file::write(&path, &cursor)) {
                Ok(()) => saved = Some(cursor),
                Err(error) => tracing::warn!("{error}"),
            }
        }
    }
}
