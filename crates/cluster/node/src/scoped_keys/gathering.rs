//! The map's leader keeps adding to the map the keys and revocations that only other copies have.
//!
//! Each node has a copy, and so have the stores' folders and the database's tables. They have more
//! than the map after a restore, or if the map has gone back. It can go back only with a new leader, so
//! in each term no key is admitted until the database has answered. Every acknowledged change is there,
//! and no search can be answered without it anyway.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdex_protocol::known_keys::{ExchangeKeys, now_micros};
use snapdex_protocol::map::{ClusterMap, MapId, MapTerm, merge_keys, missing_keys};
use snapdex_protocol::to_node::NotLeader;
use snapdex_protocol::{Router, requests};
use tokio::time::{sleep, timeout};

use crate::database::DatabaseClient;
use crate::map::MapVoter;

const INTERVAL: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const MEMBER_TIMEOUT: Duration = Duration::from_secs(1);
const DATABASE_TIMEOUT: Duration = Duration::from_secs(4);

/// Asks the map's leader for the live map's id, once that has the keys of the other copies.
#[derive(Serialize, Deserialize)]
pub(super) struct GetKeyLease;

requests! {
    GetKeyLease = 182 => Result<MapId, NotLeader>;
}

pub struct KeyGatherer {
    voter: Arc<MapVoter>,
    database: DatabaseClient,
    /// The last term of the map in which this node added the database's keys to it.
    gathered_term: Mutex<Option<MapTerm>>,
}

impl KeyGatherer {
    pub fn new(voter: Arc<MapVoter>, database: DatabaseClient) -> Arc<KeyGatherer> {
        Arc::new(KeyGatherer { voter, database, gathered_term: Mutex::default() })
    }

    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        router.request_with(self, async |gatherer, GetKeyLease| {
            // This is read first, so the map is from after the gathering.
            let gathered_term = *gatherer.gathered_term.lock();
            let map = gatherer.voter.member()?.confirm().await?;
            (term_of(&map) == gathered_term).then(|| map.id()).ok_or_else(NotLeader::default)
        })
    }

    /// Gathers whenever this node leads. It never returns.
    pub async fn run(self: Arc<Self>) {
        let copy = &self.voter.discovery.map;
        loop {
            let term = term_of(&copy.get());
            let _ = self.gather().await;
            sleep(RETRY_PAUSE).await;
            let _ = timeout(INTERVAL, copy.wait_for(|map, _| term_of(map) != term)).await;
        }
    }

    async fn gather(&self) -> Result<(), NotLeader> {
        let leader = self.voter.member()?;
        if leader.leader() != Some(self.voter.me) {
            return Ok(());
        }
        let map = leader.confirm().await?;
        let network = &self.voter.discovery.network;
        let members = [map.nodes(), network.stores()].concat();
        let request = ExchangeKeys(map.id());
        let (of_members, of_database) = tokio::join!(
            network.call_all(&members, &request, MEMBER_TIMEOUT),
            timeout(DATABASE_TIMEOUT, self.database.sync_keys(map.id())),
        );
        let of_database = of_database.ok().and_then(Result::ok);
        let is_complete = of_database.is_some();
        if let Some(settings) = of_database.as_ref().and_then(|it| it.settings) {
            let earlier = ClusterMap { settings, ..ClusterMap::default() };
            leader.edit(|it| it.inherit(&earlier)).await?;
        }

        let now = now_micros();
        let mut missing = Arc::default();
        for report in of_members.into_values().chain(of_database) {
            merge_keys(&mut missing, &missing_keys(&map.keys, &report.missing, now), now);
        }
        if !missing.is_empty() && leader.edit(|it| merge_keys(&mut it.keys, &missing, now)).await?.0
        {
            tracing::info!(
                "the map has taken {} keys or revocations from other copies",
                missing.len()
            );
        }
        if is_complete {
            *self.gathered_term.lock() = term_of(&map);
        }
        Ok(())
    }
}

fn term_of(map: &ClusterMap) -> Option<MapTerm> {
    map.terms.last().copied()
}
