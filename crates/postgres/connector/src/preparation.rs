//! Publishing a table and giving it our triggers, without getting in the application's way.

use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};
use tokio_postgres::error::SqlState;

use crate::catalogue::TableId;
use crate::login::Session;
use crate::tenure::Tenure;

/// A dump may lack some of our triggers, as an earlier release's does. A restore that has added none for
/// this long is taken to have ended.
const RESTORE_PATIENCE: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The application's statements queue behind a lock that we wait for.
const FIRST_LOCK_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_LOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// There is no row for a table that has been prepared since it got its index.
const MISSING_TRIGGERS: &str = "
    SELECT (SELECT count(*) FROM snapdex.unfenced_leaves(relation))
        + (SELECT count(*) FROM unnest('{insert, update, delete}'::text[]) event WHERE NOT snapdex.has_trigger(relation, event))
    FROM snapdex.indexes WHERE relation = $1::oid AND prepared IS NULL";

/// The transactions whose locks are in the way: the table's writers, and the readers of the leaves that
/// must be altered. A prepared one has no pid.
const BLOCKERS: &str = "
    SELECT DISTINCT virtualtransaction, pid FROM pg_locks JOIN snapdex.members($1) ON member = relation
    WHERE granted AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND mode <> 'SIReadLock'
        AND (mode NOT IN ('AccessShareLock', 'RowShareLock') OR class_kind = 'r' AND replica_identity <> 'f')";

/// The index may have been dropped during a wait.
const PREPARE: &str =
    "SELECT snapdex.prepare(relation) FROM snapdex.indexes WHERE relation = $1::oid";

/// It changes the session's `lock_timeout`.
///
/// After a refusal it does not ask again until those in its way have ended, so a long transaction costs
/// the others one brief wait. Each attempt may wait twice as long, or overlapping writers would starve it.
pub async fn prepare(tenure: &Tenure, session: &Session, table: TableId) -> Result<()> {
    session.execute("SELECT snapdex.reinstate($1::oid)", &[&table]).await?;
    await_restored_triggers(session, table).await?;
    let mut lock_timeout = FIRST_LOCK_TIMEOUT;
    loop {
        session.batch_execute(&format!("SET lock_timeout = {}", lock_timeout.as_millis())).await?;
        match session.execute(PREPARE, &[&table]).await {
            Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {}
            outcome => return Ok(outcome.map(drop)?),
        }
        await_blockers(tenure, session, table).await?;
        lock_timeout = MAX_LOCK_TIMEOUT.min(2 * lock_timeout);
    }
}

/// An index returns with its restored table's first trigger. If we then added the others, the restore
/// would fail on each of them. So this waits until the table has all, or has stopped getting them.
async fn await_restored_triggers(session: &Session, table: TableId) -> Result<()> {
    let mut fewest = i64::MAX;
    let mut last_added = Instant::now();
    while last_added.elapsed() < RESTORE_PATIENCE {
        let row = session.query_opt(MISSING_TRIGGERS, &[&table]).await?;
        let missing = row.map_or(0, |row| row.get(0));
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

async fn await_blockers(tenure: &Tenure, session: &Session, table: TableId) -> Result<()> {
    let read = async || {
        let rows = session.query(BLOCKERS, &[&table]).await?;
        anyhow::Ok(Vec::<(String, Option<i32>)>::from_iter(
            rows.iter().map(|it| (it.get(0), it.get(1))),
        ))
    };
    let mut blockers = read().await?;
    loop {
        sleep(POLL_INTERVAL).await;
        let present = read().await?;
        blockers.retain(|it| present.contains(it));
        tenure.state.lock().generations.build_mut(table).awaited_lock =
            blockers.first().map(|&(_, pid)| match pid {
                Some(pid) => format!("the transaction of process {pid}"),
                None => "a prepared transaction".into(),
            });
        if blockers.is_empty() {
            return Ok(());
        }
    }
}
