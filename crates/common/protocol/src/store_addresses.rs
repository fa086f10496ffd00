//! Notices that a store has moved, although its folder is empty and it cannot know so itself.
//!
//! A member may be configured with a tunnel to a store, so an announced address that differs from the
//! configured one shows nothing. But one that differs from what the store announced earlier does. The
//! map's roster does the same for nodes.
//!
//! A backup that is started at an address which its store has left announces just what an emptied
//! store would. So that address is remembered, once the member has been given another.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::transport::twins::remember;
use crate::{Member, state_file};

const FILE: &str = "store-addresses";
const RETRY_PAUSE: Duration = Duration::from_secs(10);

/// What each store has announced, by its name. Clones share it.
#[derive(Clone)]
pub struct StoreAddresses {
    path: PathBuf,
    stores: Arc<watch::Sender<BTreeMap<String, Announcements>>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Announcements {
    /// Where this member was told that the store is.
    configured: String,
    /// What the store has first announced since then.
    first: Option<String>,
    /// What it first announced under each earlier configuration.
    former: BTreeSet<String>,
    /// The latest addresses that it has moved to under this configuration. After a restart they are
    /// only searched for twins.
    later: Vec<String>,
}

impl StoreAddresses {
    /// Starts from the file in `dir`, and begins afresh for the `stores` that are now configured elsewhere.
    pub fn open(dir: &Path, stores: &[Member]) -> StoreAddresses {
        let path = dir.join(FILE);
        let read = state_file::read(&path).inspect_err(|error| tracing::warn!("{error}"));
        let mut saved: BTreeMap<String, Announcements> = read.ok().flatten().unwrap_or_default();
        for store in stores {
            if let Some(known) = saved.get_mut(&store.name)
                && known.configured != store.address
            {
                known.configured.clone_from(&store.address);
                known.former.extend(known.first.take());
                known.later.clear();
            }
        }
        StoreAddresses { path, stores: Arc::new(watch::Sender::new(saved)) }
    }

    /// Takes note of an announcement by the store `configured`, and says whether it has moved.
    pub fn has_moved(&self, configured: &Member, announced: &str) -> bool {
        if let Some(Announcements { first: Some(first), former, .. }) =
            self.stores.borrow().get(&configured.name)
        {
            return first != announced && !former.contains(announced);
        }
        self.stores.send_modify(|stores| {
            let known = stores.entry(configured.name.clone()).or_default();
            known.configured.clone_from(&configured.address);
            known.first = Some(announced.into());
        });
        false
    }

    /// Notes that the store `configured` has moved to `address`.
    pub fn note_move(&self, configured: &Member, address: &str) {
        self.stores.send_if_modified(|stores| {
            let known = stores.entry(configured.name.clone()).or_default();
            known.configured.clone_from(&configured.address);
            remember(&mut known.later, address)
        });
    }

    /// The stores, at each address that they are known to have moved to.
    pub fn moves(&self) -> Vec<Member> {
        let stores = self.stores.borrow();
        let moves = stores.iter().flat_map(|(name, known)| {
            known
                .later
                .iter()
                .map(|address| Member { name: name.clone(), address: address.clone() })
        });
        moves.collect()
    }

    /// It never returns.
    pub async fn keep_saving(&self) {
        let mut changes = self.stores.subscribe();
        changes.mark_changed();
        while changes.changed().await.is_ok() {
            let stores = changes.borrow_and_update().clone();
            if stores.is_empty() {
                continue;
            }
            if let Err(error) = block_in_place(|| state_file::write(&self.path, &stores)) {
                tracing::warn!("{error}");
                changes.mark_changed();
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_that_a_store_has_left_is_not_learnt_again_once_the_member_is_given_another() {
        let dir = tempfile::tempdir().unwrap();
        let store = |address: &str| Member { name: "store".into(), address: address.into() };
        let before = StoreAddresses::open(dir.path(), &[store("old")]);
        assert!(!before.has_moved(&store("old"), "old"));
        assert!(before.has_moved(&store("old"), "new"));
        state_file::write(&before.path, &*before.stores.borrow()).unwrap();

        let after = StoreAddresses::open(dir.path(), &[store("new")]);
        assert!(!after.has_moved(&store("new"), "new"));
        assert!(!after.has_moved(&store("new"), "old"));
        assert!(after.has_moved(&store("new"), "newer"));
    }
}
