//! Leaving a restore to create its dump's triggers.
//!
//! An index returns with its table's first trigger. If the connector then added the others, the restore
//! would fail on each of them.

use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};

use crate::catalogue::TableId;
use crate::login::Session;

/// A dump may lack some, as an earlier release's does. A restore that has added none for this long is
/// taken to have ended.
const PATIENCE: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// There is no row for a table that has been prepared since it got its index.
const MISSING: &str = "
    SELECT (SELECT count(*) FROM snapdex.unfenced_leaves(relation))
        + (SELECT count(*) FROM unnest('{insert, update, delete}'::text[]) event WHERE NOT snapdex.has_trigger(relation, event))
    FROM snapdex.indexes WHERE relation = $1::oid AND prepared IS NULL";

/// Waits until a restored table has all our triggers, or has stopped getting them.
pub async fn await_all(session: &Session, table: TableId) -> Result<()> {
    let mut fewest = i64::MAX;
    let mut last_added = Instant::now();
    while last_added.elapsed() < PATIENCE {
        let missing = session.query_opt(MISSING, &[&table]).await?.map_or(0, |row| row.get(0));
        if missing == 0 {
            break;
        }
        if missing < fewest {
            fewest = missing;
            last_added = Instant::now();
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
