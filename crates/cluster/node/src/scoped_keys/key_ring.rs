//! Issuing, revoking and looking up scoped keys.
//!
//! A node finds a key in its own copy of the map. That copy may be stale, as after a partition or from
//! an old disk, so the node trusts it only under a lease. The lease begins when the node asks the map's
//! leader for the live version, and holds once the copy has reached that. A revocation is acknowledged
//! only when every earlier lease has run out, so no node admits a request with the key after that.
//!
//! Requests renew the lease in the background. A node that sees no scoped key never asks.
//!
//! The map itself may have gone back, so its leader gives no lease until it has gathered the other
//! copies of the keys (`gathering.rs`).

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use snapdex_protocol::discovery::{NodeDiscovery, SaveMap};
use snapdex_protocol::known_keys::ExchangeKeys;
use snapdex_protocol::map::{ClusterMap, KeyHash, ScopedKey, ScopedKeys};
use snapdex_protocol::to_node::NotLeader;
use snapdex_protocol::{Member, Router, requests};
use snapdex_schema::{ErrorKind, Result};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::gathering::GetKeyLease;
use crate::database::DatabaseClient;
use crate::map::{GetLiveMapId, MapVoter, call_leader};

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
/// The most keys that expire, and the most that do not, with their tombstones. One of those takes
/// about 60 bytes.
const MAX_ENTRIES: usize = 50_000;

/// Changes the keys. It may be repeated.
#[derive(Serialize, Deserialize)]
enum ChangeKeys {
    /// It also drops the keys and tombstones that have expired by then.
    Add {
        hash: KeyHash,
        key: Arc<ScopedKey>,
        now_micros: i64,
    },
    Revoke(Vec<KeyHash>),
}

requests! {
    ChangeKeys = 46 => Result<Result<()>, NotLeader>;
}

/// A node's access to the scoped keys. Its methods wait for as long as the map has no leader.
pub struct KeyRing {
    discovery: NodeDiscovery,
    database: DatabaseClient,
    /// When the present lease began.
    lease: watch::Sender<Option<Instant>>,
    wants_renewal: Notify,
}

impl KeyRing {
    pub fn new(discovery: NodeDiscovery, database: DatabaseClient) -> KeyRing {
        KeyRing {
            discovery,
            database,
            lease: watch::Sender::default(),
            wants_renewal: Notify::new(),
        }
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
                let live = call_leader(&self.discovery, &GetKeyLease).await;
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
        if self.discovery.keys.is_revoked(hash) {
            return None;
        }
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

    /// The keys, with every change that was committed before the call. It does not wait long for a new
    /// leader to hear from the database, since a key must be revocable while that is down.
    pub async fn current(&self) -> ScopedKeys {
        let _ = timeout(ATTEMPT_TIMEOUT, self.catch_up()).await;
        let mut keys = ScopedKeys::clone(&self.live_map().await.keys);
        keys.retain(|_, key| !key.is_tombstone());
        keys
    }

    async fn live_map(&self) -> Arc<ClusterMap> {
        loop {
            let live = call_leader(&self.discovery, &GetLiveMapId).await;
            let reaching = self.discovery.map.wait_for(|map, _| map.descends_from(live));
            if let Ok((map, _)) = timeout(ATTEMPT_TIMEOUT, reaching).await {
                return map;
            }
        }
    }

    /// The keys and the tombstones, under a lease that began after the call.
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
        Ok(text)
    }

    /// Revokes every key of that name, and returns whether there was any. Nodes may go on admitting
    /// it [for a while](KeyRing::outlast_leases).
    pub async fn revoke(&self, name: &str) -> Result<bool> {
        let named = self.current().await.into_iter().filter(|(_, key)| key.name == name);
        let hashes: Vec<_> = named.map(|(hash, _)| hash).collect();
        if hashes.is_empty() {
            return Ok(false);
        }
        call_leader(&self.discovery, &ChangeKeys::Revoke(hashes)).await.map(|()| true)
    }

    /// Waits until every lease that began before the call has run out.
    pub async fn outlast_leases() {
        sleep(LEASE + CLOCK_DRIFT).await;
    }

    /// Waits until any backup of the database would have the live map's keys: they are in the folders of
    /// most stores, and in the tables. If that takes until `deadline`, it says why.
    pub async fn store(&self, deadline: Instant) -> Result<(), String> {
        let mut obstacle = "it does not answer".to_owned();
        loop {
            let attempt = async {
                let map = self.live_map().await;
                self.save_at_stores(&map).await;
                self.database.sync_keys(map.id()).await
            };
            let Ok(report) = timeout_at(deadline, attempt).await else { return Err(obstacle) };
            match report.map_or_else(|error| Some(error.reason), |report| report.obstacle) {
                Some(latest) => obstacle = latest,
                None => return Ok(()),
            }
            sleep(RENEW_AFTER).await;
        }
    }

    async fn save_at_stores(&self, map: &Arc<ClusterMap>) {
        let network = &self.discovery.network;
        let save_at = |store| async move {
            let _ = network.call(store, &SaveMap(map.clone())).await;
            network.call(store, &ExchangeKeys(map.id())).await.is_ok_and(|it| it.obstacle.is_none())
        };
        loop {
            // A failover may change them.
            let stores = network.stores();
            let majority = stores.len() / 2 + 1;
            let saves: FuturesUnordered<_> = stores.iter().map(Member::id).map(save_at).collect();
            let saved = saves.filter(|&is_saved| ready(is_saved)).take(majority).count();
            if timeout(ATTEMPT_TIMEOUT, saved).await == Ok(majority) {
                return;
            }
            sleep(RENEW_AFTER).await;
        }
    }
}

impl ChangeKeys {
    fn apply(self, keys: &mut Arc<ScopedKeys>) -> Result<()> {
        let mut changed = ScopedKeys::clone(keys);
        match self {
            ChangeKeys::Revoke(hashes) => {
                for hash in hashes {
                    changed.entry(hash).and_modify(|key| *key = key.tombstone().into());
                }
            }
            ChangeKeys::Add { hash, .. } if changed.contains_key(&hash) => {}
            ChangeKeys::Add { hash, key, now_micros } => {
                changed.retain(|_, it| !it.has_expired(now_micros));
                if changed.values().any(|other| other.name == key.name) {
                    return Err(ErrorKind::Invalid.because(format!(
                        "there is a key called [{}] already; revoke it, or choose another name",
                        key.name
                    )));
                }
                let expires = key.expires_at_micros.is_some();
                changed.insert(hash, key);
                check_limits(&changed, expires)?;
            }
        }
        *keys = changed.into();
        Ok(())
    }
}

/// Checks the keys after one has been added, which `expires` or not.
fn check_limits(keys: &ScopedKeys, expires: bool) -> Result<()> {
    let good = Vec::from_iter(keys.iter().filter(|(_, key)| !key.is_tombstone()));
    let alike = keys.values().filter(|key| key.expires_at_micros.is_some() == expires);
    let reason = if postcard::to_stdvec(&good).is_ok_and(|it| it.len() > MAX_TOTAL_BYTES) {
        format!("the keys would be over the limit of {MAX_TOTAL_BYTES} bytes together; revoke some")
    } else if alike.count() <= MAX_ENTRIES {
        return Ok(());
    } else if expires {
        format!("{MAX_ENTRIES} keys have yet to expire, counting those that were revoked")
    } else {
        format!(
            "{MAX_ENTRIES} keys never expire, counting those that were revoked; give this one \
             [expires_in]"
        )
    };
    Err(ErrorKind::Invalid.because(reason))
}

#[cfg(test)]
mod tests {
    use snapdex_protocol::map::KeyRight;

    use super::*;

    #[test]
    fn a_key_is_added_once_and_within_the_limit() {
        let mut keys = Arc::default();
        let mut add = |text: &str, name: &str, now_micros| {
            let key = ScopedKey {
                name: name.into(),
                indexes: Vec::new(),
                rights: [KeyRight::Search].into(),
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
