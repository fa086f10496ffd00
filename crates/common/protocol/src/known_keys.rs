//! A member's own copy of the scoped keys.
//!
//! The map can go back, as when most of its voters lose their folders, and every cached copy then
//! follows it. This copy only grows. It takes in the keys of each map that is known to be live, and the
//! map's leader asks for whatever the map lacks.
//!
//! No member can push keys at the leader, so a copy of a server that is not the cluster's adds none.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::map::{KeyHash, MapId, PlacementSettings, ScopedKeys, merge_keys, missing_keys};
use crate::{CachedMap, requests, state_file};

const FILE: &str = "known-keys";
/// A member whose disk hangs still answers with what it knows.
const SAVE_TIMEOUT: Duration = Duration::from_millis(500);

/// Tells any member which map is the live one, and asks for the keys that that lacks.
#[derive(Serialize, Deserialize)]
pub struct ExchangeKeys(pub MapId);

requests! {
    ExchangeKeys = 180 => KeyReport;
}

/// How a member's keys compare with those of the live map.
#[derive(Serialize, Deserialize)]
pub struct KeyReport {
    /// At least those that the map lacks.
    pub missing: ScopedKeys,
    /// The settings of an earlier map, which the database's tables have, if the live map has only the defaults.
    pub settings: Option<PlacementSettings>,
    /// Why the member has not stored all those of the map, if so.
    pub obstacle: Option<String>,
}

/// Every key and revocation that this member has learned of. Clones share it.
#[derive(Clone)]
pub struct KnownKeys {
    keys: watch::Sender<Arc<ScopedKeys>>,
    /// What the file has. It is locked while that is written.
    saved: Arc<Mutex<Arc<ScopedKeys>>>,
    /// Settings from the database's tables, and the `bootstrap_id` of the map that has yet to get them.
    offer: watch::Sender<Option<(u32, PlacementSettings)>>,
    path: PathBuf,
    map: CachedMap,
}

/// The time by this machine's clock, since 1970.
pub fn now_micros() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |now| now.as_micros() as i64)
}

impl KnownKeys {
    pub(crate) fn open(dir: &Path, map: CachedMap) -> KnownKeys {
        let path = dir.join(FILE);
        let read = state_file::read(&path).inspect_err(|error| tracing::warn!("{error}"));
        let keys: Arc<ScopedKeys> = read.ok().flatten().unwrap_or_default();
        KnownKeys {
            saved: Arc::new(keys.clone().into()),
            keys: watch::Sender::new(keys),
            offer: watch::Sender::new(None),
            path,
            map,
        }
    }

    /// All of them.
    pub fn get(&self) -> Arc<ScopedKeys> {
        self.keys.borrow().clone()
    }

    /// Whether a key is known to have been revoked.
    pub fn is_revoked(&self, hash: KeyHash) -> bool {
        self.keys.borrow().get(&hash).is_some_and(|key| key.is_tombstone())
    }

    /// Takes in another copy, which must be of this cluster's keys.
    pub fn learn(&self, theirs: &ScopedKeys) {
        self.keys.send_if_modified(|ours| merge_keys(ours, theirs, now_micros()));
    }

    /// Offers settings to the map with this `bootstrap_id`, until that has any but the defaults.
    pub fn offer_settings(&self, bootstrap_id: u32, settings: PlacementSettings) {
        self.offer.send_replace(Some((bootstrap_id, settings)));
    }

    /// Answers an [`ExchangeKeys`].
    pub async fn exchange(&self, live: MapId) -> KeyReport {
        let map = self.map.get();
        let obstacle = if map.descends_from(live) {
            self.learn(&map.keys);
            let saving = timeout(SAVE_TIMEOUT, self.save()).await;
            saving
                .unwrap_or(Err(io::Error::other("its disk is slow")))
                .err()
                .map(|it| it.to_string())
        } else {
            Some("it does not have the live map yet".into())
        };
        let theirs = if map.id() == live { &map.keys } else { &ScopedKeys::new() };
        if map.settings != PlacementSettings::default() || map.has_reset_settings() {
            self.offer.send_replace(None);
        }
        let offer = self.offer.borrow().filter(|it| it.0 == map.bootstrap_id && map.id() == live);
        let missing = missing_keys(theirs, &self.get(), now_micros());
        KeyReport { missing, settings: offer.map(|it| it.1), obstacle }
    }

    async fn save(&self) -> io::Result<()> {
        let mut saved = self.saved.clone().lock_owned().await;
        let keys = self.get();
        if Arc::ptr_eq(&saved, &keys) {
            return Ok(());
        }
        let path = self.path.clone();
        spawn_blocking(move || state_file::write(&path, &keys).map(|()| *saved = keys)).await?
    }
}
