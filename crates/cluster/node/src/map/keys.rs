//! Issuing, revoking and looking up scoped keys.
//!
//! A node finds a key in its own copy of the map. That copy may be stale, as after a partition or from
//! an old disk, so the node trusts it only under a lease. The lease begins when the node asks the map's
//! leader for the live version, and holds once the copy has reached that. A revocation is acknowledged
//! only when every earlier lease has run out, so no node admits a request with the key after that.
//!
//! Requests renew the lease in the background. A node that sees no scoped key never asks.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use snapdex_protocol::discovery::{NodeDiscovery, SaveMap};
use snapdex_protocol::map::{KeyHash, MapId, ScopedKey, ScopedKeys};
use snapdex_protocol::to_node::NotLeader;
use snapdex_protocol::{Member, Router, requests};
use snapdex_schema::{ErrorKind, Result};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::{MapVoter, call_leader};

/// It is long enough to outlast an election.
const LEASE: Duration = Duration::from_secs(3);
const RENEW_AFTER: Duration = Duration::from_millis(250);
/// What another machine's clock may lose during a lease.
const CLOCK_DRIFT: Duration = Duration::from_millis(100);
/// Anybody can cause a renewal by sending an unknown key, so renewals are this far apart.
const RENEWAL_PAUSE: Duration = Duration::from_millis(20);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
/// Every member is sent the whole map at each change.
const MAX_TOTAL_BYTES: usize = 1 << 20;

/// Asks the map's leader for the live map's id, which it confirms with a majority.
#[derive(Serialize, Deserialize)]
pub(super) struct GetLiveMapId;

/// Changes the keys. It may be repeated.
#[derive(Serialize, Deserialize)]
enum ChangeKeys {
    /// It also drops the tombstones, and the keys that have expired by then.
    Add {
        hash: KeyHash,
        key: Arc<ScopedKey>,
        now_micros: i64,
    },
    Remove(KeyHash),
}

requests! {
    GetLiveMapId = 45 => Result<MapId, NotLeader>;
    ChangeKeys = 46 => Result<Result<()>, NotLeader>;
}

/// A node's access to the scoped keys. Its methods wait for as long as the map has no leader.
pub struct KeyRing {
    discovery: NodeDiscovery,
    /// When the present lease began.
    lease: watch::Sender<Option<Instant>>,
    wants_renewal: Notify,
}

impl KeyRing {
    pub fn new(discovery: NodeDiscovery) -> KeyRing {
        KeyRing { discovery, lease: watch::Sender::default(), wants_renewal: Notify::new() }
    }

    /// Adds the answers of the map's leader.
    pub fn routes(voter: &Arc<MapVoter>, router: Router) -> Router {
        router
            .request_with(voter, async |voter, GetLiveMapId| {
                Ok(voter.member()?.confirm().await?.id())
            })
            .request_with(voter, async |voter, change: ChangeKeys| {
                Ok(voter.member()?.edit(|map| change.apply(&mut map.keys)).await?.0)
            })
    }

    /// Renews the lease whenever that is wanted. It never returns.
    pub async fn renew(&self) {
        loop {
            self.wants_renewal.notified().await;
            let asked = Instant::now();
            let catch_up = async {
                let live = call_leader(&self.discovery, &GetLiveMapId).await;
                self.discovery.map.wait_for(|map, _| map.descends_from(live)).await
            };
            match timeout(ATTEMPT_TIMEOUT, catch_up).await {
                Ok(_) => _ = self.lease.send_replace(Some(asked)),
                Err(_) => self.wants_renewal.notify_one(),
            }
            sleep(RENEWAL_PAUSE).await;
        }
    }

    /// The key, unless it was never issued or has been revoked.
    pub async fn find(&self, hash: KeyHash) -> Option<Arc<ScopedKey>> {
        let age = self.lease.borrow().map_or(LEASE, |began| began.elapsed());
        if age >= RENEW_AFTER {
            self.wants_renewal.notify_one();
        }
        match self.discovery.map.get().keys.get(&hash) {
            Some(key) if age < LEASE && !key.is_tombstone() => Some(key.clone()),
            // An unknown key may just have been issued.
            _ => self.catch_up().await.get(&hash).filter(|key| !key.is_tombstone()).cloned(),
        }
    }

    /// The keys, with every change that was committed before the call.
    pub async fn current(&self) -> ScopedKeys {
        let mut keys = ScopedKeys::clone(&*self.catch_up().await);
        keys.retain(|_, key| !key.is_tombstone());
        keys
    }

    /// The same, with the tombstones.
    async fn catch_up(&self) -> Arc<ScopedKeys> {
        let now = Some(Instant::now());
        self.wants_renewal.notify_one();
        let _ = self.lease.subscribe().wait_for(|&began| began >= now).await;
        self.discovery.map.get().keys.clone()
    }

    /// Returns the new key's text.
    pub async fn issue(&self, key: Arc<ScopedKey>, now_micros: i64) -> Result<String> {
        let (text, hash) =
            KeyHash::draw().map_err(|error| ErrorKind::Unavailable.because(error.to_string()))?;
        call_leader(&self.discovery, &ChangeKeys::Add { hash, key, now_micros }).await?;
        self.save_at_stores().await;
        Ok(text)
    }

    /// Returns whether there was such a key. It waits even if there was none, since an earlier attempt
    /// may have been cut short.
    pub async fn revoke(&self, name: &str) -> Result<bool> {
        let hash = self.current().await.iter().find(|(_, key)| key.name == name).map(|it| *it.0);
        if let Some(hash) = hash {
            call_leader(&self.discovery, &ChangeKeys::Remove(hash)).await?;
        }
        tokio::join!(sleep(LEASE + CLOCK_DRIFT), self.save_at_stores());
        Ok(hash.is_some())
    }

    /// Waits until most stores have the live map on disk. If every node loses its folder, the next
    /// first map takes its keys from them.
    async fn save_at_stores(&self) {
        self.catch_up().await;
        let network = &self.discovery.network;
        let save = &SaveMap(self.discovery.map.get());
        let save_at = |store| async move {
            while !matches!(network.call(store, save).await, Ok(true)) {
                sleep(RENEW_AFTER).await;
            }
        };
        let stores = network.stores();
        let saves: FuturesUnordered<_> = stores.iter().map(Member::id).map(save_at).collect();
        saves.take(stores.len() / 2 + 1).count().await;
    }
}

impl ChangeKeys {
    fn apply(self, keys: &mut Arc<ScopedKeys>) -> Result<()> {
        let mut changed = ScopedKeys::clone(keys);
        match self {
            ChangeKeys::Remove(hash) => _ = changed.insert(hash, ScopedKey::tombstone().into()),
            ChangeKeys::Add { hash, key, now_micros } => {
                changed.retain(|&other, it| other != hash && !it.has_expired(now_micros));
                if changed.values().any(|other| other.name == key.name) {
                    return Err(ErrorKind::Invalid.because(format!(
                        "there is a key called [{}] already; revoke it, or choose another name",
                        key.name
                    )));
                }
                changed.insert(hash, key);
                if postcard::to_stdvec(&changed).is_ok_and(|it| it.len() > MAX_TOTAL_BYTES) {
                    return Err(ErrorKind::Invalid.because(format!(
                        "the keys would be over the limit of {MAX_TOTAL_BYTES} bytes together; \
                         revoke some"
                    )));
                }
            }
        }
        *keys = changed.into();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_added_once_and_within_the_limit() {
        let mut keys = Arc::default();
        let mut add = |text: &str, name: &str, now_micros| {
            let key = ScopedKey {
                name: name.into(),
                indexes: Vec::new(),
                rights: [].into(),
                filter: Some(" ".repeat(MAX_TOTAL_BYTES / 3)),
                expires_at_micros: Some(now_micros + 10),
                signing_secret: [0; 16],
            };
            let hash = KeyHash::of(text.as_bytes()).unwrap();
            let outcome = ChangeKeys::Add { hash, key: key.into(), now_micros }.apply(&mut keys);
            (outcome.is_ok(), keys.len())
        };
        assert_eq!([add("sdx_1", "a", 0), add("sdx_1", "a", 0)], [(true, 1); 2]);
        assert_eq!(add("sdx_2", "a", 0), (false, 1));
        assert_eq!([add("sdx_2", "b", 5), add("sdx_3", "c", 5)], [(true, 2), (false, 2)]);
        assert_eq!(add("sdx_3", "a", 10), (true, 2));
    }
}
