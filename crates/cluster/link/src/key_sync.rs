//! The database's part in keeping the scoped keys.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::known_keys::KeyReport;
use snapdex_protocol::map::{MapId, ScopedKeys};
use snapdex_protocol::to_database::DatabaseError;
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::{Database, Token};

/// A new leader of the map admits no key until it has an answer, so no lock may delay that for long.
const TIMEOUT: Duration = Duration::from_secs(2);

/// Answers [`SyncKeys`](snapdex_protocol::to_database::SyncKeys).
#[derive(Clone)]
pub struct KeySync {
    database: Arc<dyn Database>,
    discovery: NodeDiscovery,
    turn: Arc<Mutex<()>>,
}

impl KeySync {
    pub fn new(database: Arc<dyn Database>, discovery: NodeDiscovery) -> KeySync {
        KeySync { database, discovery, turn: Arc::default() }
    }

    pub async fn answer(&self, live: MapId) -> Result<KeyReport, DatabaseError> {
        let before = self.discovery.keys.exchange(live).await;
        let applied = timeout(TIMEOUT, self.apply()).await;
        let applied = applied.unwrap_or(Err("it is still writing its table of keys".into()));
        // The tables may have had keys that this member did not know.
        let after = self.discovery.keys.exchange(live).await;
        Ok(KeyReport { obstacle: before.obstacle.or(applied.err()), ..after })
    }

    /// Once it has begun, it goes on even if the caller gives up.
    async fn apply(&self) -> Result<(), String> {
        let KeySync { database, discovery, turn } = self.clone();
        let turn = turn.lock_owned().await;
        let task = tokio::spawn(async move {
            let _turn = turn;
            let released = release_revoked_pins(&*database, &discovery.keys.get()).await;
            database.sync_key_tables(&discovery).await?;
            released.map_err(|_| "it has not released the pins of revoked keys".into())
        });
        task.await.map_err(|error| error.to_string())?
    }
}

async fn release_revoked_pins(
    database: &dyn Database,
    keys: &ScopedKeys,
) -> Result<(), DatabaseError> {
    let revoked = keys.iter().filter(|(_, key)| key.is_tombstone());
    let tags: HashSet<_> = revoked.map(|(&hash, _)| Token::tag_of(hash)).collect();
    if tags.is_empty() {
        return Ok(());
    }
    let pins = database.pin_tokens().await?.into_iter().filter(|it| tags.contains(&it.tag()));
    let pins: Vec<_> = pins.map(|token| token.to_string()).collect();
    if pins.is_empty() { Ok(()) } else { database.unpin(&pins).await }
}
