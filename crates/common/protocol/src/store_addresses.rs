//! Notices that a store has moved, although its folder is empty and it cannot know so itself.
//!
//! A member may be configured with a tunnel to a store, so an announced address that differs from the
//! configured one shows nothing. But one that differs from what the store announced earlier does. The
//! map's roster does the same for nodes.
//!
//! It also remembers the folder that each store last ran in (see `identity/forwarding.rs`).

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::identity::forwarding::FolderFingerprint;
use crate::{Member, state_file};

const FILE: &str = "store-addresses";
const RETRY_PAUSE: Duration = Duration::from_secs(10);

/// What each store has announced, by its name. Clones share it.
#[derive(Clone)]
pub struct StoreAddresses {
    path: PathBuf,
    heard: Arc<watch::Sender<BTreeMap<String, Announcements>>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Announcements {
    /// Where this member was told that the store is.
    configured: String,
    first_address: String,
    last_folder: Option<FolderFingerprint>,
}

impl StoreAddresses {
    /// Starts from the file in `dir`, but forgets the `stores` that are now configured elsewhere.
    pub fn open(dir: &Path, stores: &[Member]) -> StoreAddresses {
        let path = dir.join(FILE);
        let read = state_file::read(&path).inspect_err(|error| tracing::warn!("{error}"));
        let mut heard: BTreeMap<String, Announcements> = read.ok().flatten().unwrap_or_default();
        heard.retain(|name, heard| {
            stores.iter().any(|store| store.name == *name && store.address == heard.configured)
        });
        StoreAddresses { path, heard: Arc::new(watch::Sender::new(heard)) }
    }

    /// Takes note of an announcement by the store `configured`, and says whether it has moved.
    pub fn has_moved(
        &self,
        configured: &Member,
        announced: &str,
        folder: Option<FolderFingerprint>,
    ) -> bool {
        let mut has_moved = false;
        self.heard.send_if_modified(|all| match all.get_mut(&configured.name) {
            Some(heard) => {
                has_moved = heard.first_address != announced;
                std::mem::replace(&mut heard.last_folder, folder) != folder
            }
            None => {
                let heard = Announcements {
                    configured: configured.address.clone(),
                    first_address: announced.into(),
                    last_folder: folder,
                };
                all.insert(configured.name.clone(), heard);
                true
            }
        });
        has_moved
    }

    /// Whether `store` has announced a folder, and the last was not this one.
    pub fn was_last_in_another_folder(
        &self,
        store: &Member,
        folder: Option<FolderFingerprint>,
    ) -> bool {
        self.heard.borrow().get(&store.name).is_some_and(|heard| heard.last_folder != folder)
    }

    /// It never returns.
    pub async fn keep_saving(&self) {
        let mut changes = self.heard.subscribe();
        changes.mark_changed();
        while changes.changed().await.is_ok() {
            let heard = changes.borrow_and_update().clone();
            if heard.is_empty() {
                continue;
            }
            if let Err(error) = block_in_place(|| state_file::write(&self.path, &heard)) {
                tracing::warn!("{error}");
                changes.mark_changed();
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}
