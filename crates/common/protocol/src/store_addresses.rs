//! Notices that a store has moved, although its folder is empty and it cannot know so itself.
//!
//! A member may be configured with a tunnel to a store, so an announced address that differs from the
//! configured one shows nothing. But one that differs from what the store announced earlier does. The
//! map's roster does the same for nodes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::{Member, state_file};

const FILE: &str = "store-addresses";
const RETRY_PAUSE: Duration = Duration::from_secs(10);

/// What each store first announced, by its name. Clones share it.
#[derive(Clone)]
pub struct StoreAddresses {
    path: PathBuf,
    first: Arc<watch::Sender<BTreeMap<String, FirstAnnouncement>>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct FirstAnnouncement {
    /// Where this member was told that the store is.
    configured: String,
    announced: String,
}

impl StoreAddresses {
    /// Starts from the file in `dir`, but forgets the `stores` that are now configured elsewhere.
    pub fn open(dir: &Path, stores: &[Member]) -> StoreAddresses {
        let path = dir.join(FILE);
        let read = state_file::read(&path).inspect_err(|error| tracing::warn!("{error}"));
        let mut first: BTreeMap<String, FirstAnnouncement> =
            read.ok().flatten().unwrap_or_default();
        first.retain(|name, first| {
            stores.iter().any(|store| store.name == *name && store.address == first.configured)
        });
        StoreAddresses { path, first: Arc::new(watch::Sender::new(first)) }
    }

    /// Takes note of an announcement by the store `configured`, and says whether it has moved.
    pub fn has_moved(&self, configured: &Member, announced: &str) -> bool {
        if let Some(first) = self.first.borrow().get(&configured.name) {
            return first.announced != announced;
        }
        let first = FirstAnnouncement {
            configured: configured.address.clone(),
            announced: announced.into(),
        };
        self.first.send_modify(|all| _ = all.insert(configured.name.clone(), first));
        false
    }

    /// It never returns.
    pub async fn keep_saving(&self) {
        let mut changes = self.first.subscribe();
        changes.mark_changed();
        while changes.changed().await.is_ok() {
            let first = changes.borrow_and_update().clone();
            if first.is_empty() {
                continue;
            }
            if let Err(error) = block_in_place(|| state_file::write(&self.path, &first)) {
                tracing::warn!("{error}");
                changes.mark_changed();
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}
