//! The database as the witness of the shards' groups. The map has [its own](crate::map::Witnesses).
//!
//! A majority of a group may go on without its silent members if one of them attests that it holds
//! all that the database relies on (see `consensus/member/rejoin.rs`). For a shard, that is the
//! backfill and the marks of every commit up to a fresh snapshot, which is also what a replica must
//! have before it answers, and the marks of the commits that are on their way to the database's log.
//! For a generation that is being built, it is whatever a commit or the builder was told is durable.
//! The link sends the shard's other changes again, unless the shard acknowledges them anew.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_consensus::{Challenge, Group};
use snapdex_mvcc::{Generation, ShardId};
use snapdex_protocol::Network;
use snapdex_protocol::map::{ClusterMap, MapId};
use snapdex_protocol::record::Testify;
use snapdex_protocol::to_database::{ReliedOn, SearchSnapshot};
use tokio::time::{sleep, timeout};

use crate::coalesced_poll::CoalescedPoll;
use crate::database::DatabaseClient;

const STORE_TIMEOUT: Duration = Duration::from_millis(500);
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(2);
/// Shards can attest only once the map has rejoined, so commits wait for the sum of such pauses.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Asks the database what it relies on. All of a node's groups share its rounds.
#[derive(Clone)]
pub struct Witness(Arc<CoalescedPoll<Option<Testimony>>>);

/// What the database knew at one time.
#[derive(Clone)]
pub struct Testimony {
    pub fresh: SearchSnapshot,
    /// The maps of the stores that answered.
    maps: Vec<MapId>,
    stores: usize,
}

/// The last time that one replica had its shard's acknowledgements voided.
///
/// Only those from before a boot can rest on what that boot has forgotten. So a replica that attests
/// again and again, because it is cut off, does not keep the rest of its group from being heard.
#[derive(Default)]
pub struct Voiding(Mutex<Option<(Challenge, ReliedOn)>>);

impl Voiding {
    /// What commits that `testimony` may lack rely on. All later ones wait for new acknowledgements.
    pub async fn relied_on(
        &self,
        shard: ShardId,
        challenge: Challenge,
        testimony: &Testimony,
        database: &DatabaseClient,
    ) -> Option<ReliedOn> {
        // Only a snapshot of the same incarnation has all the commits of the earlier ones.
        let fits = |relied_on: &ReliedOn| relied_on.nonce == testimony.fresh.snapshot.nonce;
        let last = self.0.lock().filter(|(earlier, it)| challenge.repeats(*earlier) && fits(it));
        if let Some((_, relied_on)) = last {
            return Some(relied_on);
        }
        let voiding = timeout(SNAPSHOT_TIMEOUT, database.void_acknowledgements(shard));
        let relied_on = voiding.await.ok()?.ok()?;
        *self.0.lock() = Some((challenge, relied_on));
        Some(relied_on).filter(fits)
    }
}

impl Witness {
    pub fn start(database: DatabaseClient, network: Network) -> Witness {
        Witness(Arc::new(CoalescedPoll::start(move || {
            let database = database.clone();
            let network = network.clone();
            async move {
                let fresh = timeout(SNAPSHOT_TIMEOUT, database.logged()).await.ok()?.ok()?;
                let stores = network.stores();
                let answers = network.call_all(&stores, &Testify, STORE_TIMEOUT).await;
                let maps = answers.into_values().map(|answer| answer.map).collect();
                Some(Testimony { fresh, maps, stores: stores.len() })
            }
        })))
    }

    /// Whether the database can testify just now.
    pub async fn is_up(&self) -> bool {
        self.0.get().await.is_ok_and(|testimony| testimony.is_some())
    }

    /// Calls `attest` with a new testimony, for as long as `group` needs one. It never returns.
    pub async fn serve<F: Future>(
        &self,
        group: &Group,
        attest: impl Fn(Challenge, Testimony) -> F,
    ) {
        loop {
            let challenge = group.challenge().await;
            if let Some(testimony) = self.0.get().await.ok().and_then(Arc::unwrap_or_clone) {
                attest(challenge, testimony).await;
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

impl Testimony {
    /// The generations that serve indexes.
    pub fn generations(&self) -> impl Iterator<Item = Generation> {
        self.fresh.indexes.iter().filter(|index| !index.is_stale()).map(|index| index.generation)
    }

    /// Whether `map` has every change that most stores have heard of, and no store has a later one.
    pub fn is_current(&self, map: &ClusterMap) -> bool {
        let ancestors = self.maps.iter().filter(|&&id| map.descends_from(id)).count();
        2 * ancestors > self.stores && !self.maps.iter().any(|&id| map.may_precede(id))
    }
}
