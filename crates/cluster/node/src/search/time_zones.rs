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

/// When the database was last asked about a zone, and its rules if they are not the built-in ones.
type KnownZone = (Instant, Option<ZoneRules>);

/// It has an entry for at most each of the IANA's names.
#[derive(Default)]
pub(super) struct ZoneCache(Mutex<HashMap<String, Arc<tokio::sync::Mutex<Option<KnownZone>>>>>);

impl ZoneCache {
    async fn get(&self, name: String, database: &DatabaseClient) -> Result<Option<ZoneRules>> {
        let entry = self.0.lock().entry(name.clone()).or_default().clone();
        let mut known = entry.lock().await;
        let fetching = async {
            let tzif = database.time_zone(&name).await?;
            tzif.map_or(Ok(None), |it| ZoneRules::unless_built_in(&name, &it))
        };
        let rules = match known.clone() {
            None => fetching.await?,
            Some((asked, rules)) if asked.elapsed() < REFRESH_AFTER => return Ok(rules),
            Some((_, rules)) => timeout(REFRESH_TIMEOUT, fetching).await.unwrap_or(Ok(rules))?,
        };
        *known = Some((Instant::now(), rules.clone()));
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
        let mut all = BTreeMap::new();
        for given in body.time_zones() {
            let Some(name) = ZoneRules::proper_name(given) else { continue };
            let rules = deadline.database(Box::pin(self.zones.get(name, &self.database))).await?;
            all.extend(rules.map(|rules| (given, rules)));
        }
        Ok(body.with_zone_rules(&all))
    }
}
