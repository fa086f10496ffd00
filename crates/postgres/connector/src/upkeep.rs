//! What a tenure does twice a second: horizons, ended tokens, the log's tail and the slot.

use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use snapdex_mvcc::{Horizon, Position};
use snapdex_relay::backend::{BackendProcess, BackendTransaction};
use tokio::time::sleep;

use crate::installation::TOKEN_LOCKS;
use crate::log;
use crate::replication::{Lsn, Sender};
use crate::tenure::{Step, Tenure};

pub const INTERVAL: Duration = Duration::from_millis(500);

/// Any role may read these columns. Autovacuum has no user.
const BACKENDS: &str = "
    SELECT pid, backend_xmin::text::bigint FROM pg_stat_activity
    WHERE datname = current_database() AND backend_xmin IS NOT NULL AND usesysid IS NOT NULL
        AND pid <> pg_backend_pid()";

/// There is a row once the slot holds half of the WAL that it may.
const SLOT_LAG: &str = "
    SELECT pg_size_pretty(pg_current_wal_lsn() - restart_lsn), current_setting('max_slot_wal_keep_size')
    FROM pg_replication_slots
    WHERE slot_name::text = $1 AND pg_current_wal_lsn() - restart_lsn > coalesce(safe_wal_size, 1 << 30)";

/// From PostgreSQL 16, `dblink` waits without limit for a connector that hangs. Its successor ends those
/// searches, as far as its role may. They are in transactions from before the takeover.
const CANCEL_STRANDED_SEARCHES: &str = "
    SELECT pg_cancel_backend(pid) FROM pg_stat_activity JOIN pg_roles r ON r.oid = usesysid
    WHERE wait_event_type = 'Extension' AND xact_start < $1 AND query_start < now() - interval '2s'
        AND datname = current_database() AND pg_has_role(usesysid, 'USAGE') AND NOT rolsuper
        AND pid = ANY (ARRAY(SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND classid = $2))";

/// Tells the slot how far the log has got. It also shows the server that the stream is alive.
pub async fn confirm(tenure: &Tenure, mut sender: Sender) -> Result<()> {
    loop {
        let echo = tenure.state.lock().echo;
        sender.confirm(echo.map_or(Lsn(0), |echo| echo.decoded)).await?;
        sleep(INTERVAL).await;
    }
}

/// Closes the tokens whose transactions have ended. It does not wait for decoding.
pub async fn sweep_tokens(tenure: &Tenure) -> Result<()> {
    loop {
        let mut locks = tenure.state.lock().tokens.locks();
        let probe = tenure.probe(locks.iter().copied().collect()).await?;
        probe.held_locks.iter().for_each(|held| _ = locks.remove(held));
        tenure.state.lock().release_orphaned_pins();
        tenure.state.lock().tokens.sweep(locks);
        sleep(INTERVAL).await;
    }
}

/// Records the standbys and the tables' names, watches the slot and trims the log.
pub async fn watch_server(
    tenure: &Tenure,
    slot: &str,
    taken_over: Option<SystemTime>,
) -> Result<()> {
    let session = tenure.server.connect().await?;
    let mut trimmed = Default::default();
    loop {
        session.batch_execute("SELECT snapdex.record_standbys(), snapdex.follow_tables()").await?;
        if let Some(time) = taken_over {
            session
                .execute(CANCEL_STRANDED_SEARCHES, &[&time, &TOKEN_LOCKS.cast_unsigned()])
                .await?;
        }
        let warning = session.query_opt(SLOT_LAG, &[&slot]).await?.map(|row| {
            let [held, limit]: [&str; 2] = [row.get(0), row.get(1)];
            format!(
                "the connector's slot holds {held} of WAL, because of a long transaction or a shard \
                 that is down; beyond max_slot_wal_keep_size ({limit}) every index is rebuilt"
            )
        });
        let due = {
            let mut state = tenure.state.lock();
            state.warning = warning;
            (state.last_checkpoint, state.trimmed)
        };
        if std::mem::replace(&mut trimmed, due) != due {
            log::trim(&session, due.0, due.1).await?;
        }
        sleep(INTERVAL).await;
    }
}

/// Logs a horizon whenever there is a new one.
///
/// A snapshot that is older than `before` is either still held by a backend when those are polled, or
/// has written its last token by then, which the second catch-up brings in.
pub async fn advance_horizons(tenure: &Tenure) -> Result<()> {
    let session = tenure.server.connect().await?;
    loop {
        let before = tenure.catch_up(Vec::new()).await?;
        let backends = session.query(BACKENDS, &[]).await?;
        tenure.catch_up(Vec::new()).await?;
        let before = &before.snapshot;
        // Other roles' transactions cannot be told apart, so each process counts as one.
        let processes = Vec::from_iter(backends.iter().map(|row| BackendProcess {
            backend: BackendTransaction { pid: row.get(0), transaction: 0 },
            xmin: Some(before.xmax.nearest(row.get::<_, i64>(1) as u32)),
            waits_for_lock: false,
        }));
        let horizon = {
            let state = &mut *tenure.state.lock();
            let settled = state.order.settled(before);
            state.backends.record_poll(&processes, settled, |it| state.order.before_any_from(it));
            let xmin = state.backends.xmin().into_iter().fold(before.xmin, Ord::min);
            state.order.forget(xmin, &state.latest.snapshot);

            // After a failover, the replicas may have to undo whatever has had no echo.
            let echoed = state.echo.map_or(Position(0), |echo| echo.head);
            let leased = tenure.leases.oldest(Instant::now()).map(|lease| lease.oldest);
            let bounds = [settled, echoed].into_iter().chain(state.backends.floor()).chain(leased);
            let open = state.tokens.holds.iter().map(|hold| hold.feed_snapshot.span());
            let horizon = Horizon::new(bounds.fold(state.last_change, Ord::min), open);
            let horizon = horizon.intersection(&state.horizon).limited(&state.horizon);
            let oldest = state.open_snapshots().min_by_key(|it| it.position);
            state.held_by = oldest.filter(|it| it.position < state.last_change);
            (horizon != state.horizon).then_some(horizon)
        };
        if let Some(horizon) = horizon {
            tenure.commit(Step::Horizon(horizon)).await?;
        }
        tenure.horizon_rounds.send_modify(|rounds| *rounds += 1);
        sleep(INTERVAL).await;
    }
}
