//! Remembers for the database how far it has got.
//!
//! Stores that are rolled back by snapshots of their file systems cannot tell so by themselves. They
//! find out when a node shows them a bookmark that they lack. A node gives up its bookmark only for
//! one from a leader that has checked it. Nothing else depends on the file, which may be old, damaged
//! or missing.

use std::path::PathBuf;
use std::time::Duration;

use snapdex_protocol::state_file;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::database::DatabaseClient;

pub const FILE: &str = "feed-cursor";
/// The least time between two saves, each of which takes two fsyncs.
const SAVE_INTERVAL: Duration = Duration::from_millis(500);

/// Keeps exchanging the bookmark at `path` for a later one. It never returns.
pub async fn keep(path: PathBuf, database: DatabaseClient) {
    let read = state_file::read(&path).inspect_err(|error| tracing::warn!("{error}"));
    let mut saved = read.ok().flatten();
    let mut latest = saved.clone();
    let mut has_warned = false;
    loop {
        latest = database.exchange_bookmark(latest.clone()).await.or(latest);
        let Some(bookmark) = latest.as_ref().filter(|_| latest != saved) else { continue };
        match block_in_place(|| state_file::write(&path, bookmark)) {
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
