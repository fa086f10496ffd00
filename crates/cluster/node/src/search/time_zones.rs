//! Gives a search its database's [rules of time zones](ZoneRules).

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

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

#[derive(Default)]
pub struct ZoneCache {
    /// It has an entry for at most each of the IANA's names.
    zones: Mutex<HashMap<String, Arc<CachedZone>>>,
    /// When a refresh last timed out. The searches that were under way then wait for no other.
    last_timeout: Mutex<Option<Instant>>,
}

impl ZoneCache {
    /// Takes a standby's TZif files for the zones of which nothing is known. The primary is still asked.
    pub fn offer(&self, files: Vec<(String, Vec<u8>)>) -> Result<()> {
        for (name, tzif) in files {
            let entry = self.zones.lock().entry(name.clone()).or_default().clone();
            let mut known = entry.known.lock();
            if known.is_none() {
                *known = Some((Instant::now(), ZoneRules::unless_built_in(&name, &tzif)?));
            }
        }
        Ok(())
    }

    async fn get(
        &self,
        name: String,
        database: &DatabaseClient,
        search_began: Instant,
    ) -> Result<Option<ZoneRules>> {
        let entry = self.zones.lock().entry(name.clone()).or_default().clone();
        let _turn = entry.turn.lock().await;
        let known = entry.known.lock().clone();
        let fetching = async {
            let tzif = database.time_zone(&name).await?;
            tzif.map_or(Ok(None), |it| ZoneRules::unless_built_in(&name, &it))
        };
        let rules = match known {
            None => fetching.await?,
            Some((due, rules)) if Instant::now() < due => return Ok(rules),
            Some((_, rules)) if *self.last_timeout.lock() > Some(search_began) => rules,
            Some((_, rules)) => timeout(REFRESH_TIMEOUT, fetching).await.unwrap_or_else(|_| {
                *self.last_timeout.lock() = Some(Instant::now());
                Ok(rules)
            })?,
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
        let began = Instant::now();
        let mut all = BTreeMap::new();
        // One is asked for at a time, or other searches would queue behind all of them.
        for given in body.time_zones() {
            let Some(name) = ZoneRules::proper_name(&given) else { continue };
            let lookup = Box::pin(self.zones.get(name, &self.database, began));
            let rules = deadline.database(lookup).await?;
            all.extend(rules.map(|rules| (given, rules)));
        }
        Ok(body.with_zone_rules(&all))
    }
}
