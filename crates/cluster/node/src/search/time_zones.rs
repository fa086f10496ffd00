//! Gives a search its database's [rules of time zones](ZoneRules).

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use snapdex_query::{Body, ZoneRules};
use snapdex_schema::Result;
use tokio::time::{Instant, timeout};

use super::{Coordinator, Deadline};
use crate::database::DatabaseClient;

/// PostgreSQL takes up new rules without a restart, in each new session.
const REFRESH_AFTER: Duration = Duration::from_secs(60);
/// A search on a standby does not need the primary, so it then goes on with the last known rules.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct CachedZone {
    /// When to ask the database again, and its rules if they are not the built-in ones.
    known: Mutex<Option<(Instant, Option<ZoneRules>)>>,
    /// One search asks at a time.
    turn: tokio::sync::Mutex<()>,
}

/// It has an entry for at most each of the IANA's names.
#[derive(Default)]
pub struct ZoneCache(Mutex<HashMap<String, Arc<CachedZone>>>);

impl ZoneCache {
    /// Takes a standby's TZif files for the zones of which nothing is known. The primary is still asked.
    pub fn offer(&self, files: Vec<(String, Vec<u8>)>) -> Result<()> {
        for (name, tzif) in files {
            let entry = self.0.lock().entry(name.clone()).or_default().clone();
            let mut known = entry.known.lock();
            if known.is_none() {
                *known = Some((Instant::now(), ZoneRules::unless_built_in(&name, &tzif)?));
            }
        }
        Ok(())
    }

    async fn get(&self, name: String, database: &DatabaseClient) -> Result<Option<ZoneRules>> {
        let entry = self.0.lock().entry(name.clone()).or_default().clone();
        let _turn = entry.turn.lock().await;
        let known = entry.known.lock().clone();
        let fetching = async {
            let tzif = database.time_zone(&name).await?;
            tzif.map_or(Ok(None), |it| ZoneRules::unless_built_in(&name, &it))
        };
        let rules = match known {
            None => fetching.await?,
            Some((due, rules)) if Instant::now() < due => return Ok(rules),
            Some((_, rules)) => timeout(REFRESH_TIMEOUT, fetching).await.unwrap_or(Ok(rules))?,
        };
        *entry.known.lock() = Some((Instant::now() + REFRESH_AFTER, rules.clone()));
        Ok(rules)
    }
}

impl Coordinator {
    /// The body with the database's rules for its zones, unless it is right as it is.
    pub(super) async fn with_zone_rules(
        &self,
        body: &Body,
        deadline: Deadline,
    ) -> Result<Option<Body>> {
        let lookups = body.time_zones().into_iter().filter_map(|given| {
            let name = ZoneRules::proper_name(&given)?;
            Some(async {
                Ok(self.zones.get(name, &self.database).await?.map(|rules| (given, rules)))
            })
        });
        let lookups = Vec::from_iter(lookups);
        if lookups.is_empty() {
            return Ok(body.with_zone_rules(&BTreeMap::new()));
        }
        let all = deadline.database(try_join_all(lookups)).await?;
        Ok(body.with_zone_rules(&all.into_iter().flatten().collect()))
    }
}
