//! What a tenure does twice a second: horizons, ended tokens, the log's tail and the slot.

use std::collections::HashMap;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use snapdex_mvcc::{Horizon, Position};
use snapdex_relay::backend::{BackendProcess, BackendTransaction};
use tokio::time::{sleep, timeout};

use crate::alteration::is_alteration;
use crate::installation::CALLED_ADDRESSES;
use crate::replication::{Lsn, Sender};
use crate::spare_definitions::SpareDefinitions;
use crate::tenure::{Retirement, State, Step, Tenure};
use crate::token_cipher::TokenKey;
use crate::{log, timeline};

pub const INTERVAL: Duration = Duration::from_millis(500);
/// The server may be shut down for `pg_upgrade` at any moment, so the slot comes to rest this soon.
const REST_INTERVAL: Duration = Duration::from_millis(20);

/// The last column says since when a backend has been idle, if our role may know. Autovacuum has no user.
const BACKENDS: &str = "
    SELECT pid, backend_xmin::text::bigint, CASE WHEN state ^@ 'idle in transaction' THEN state_change END
    FROM pg_stat_activity
    WHERE datname = current_database() AND backend_xmin IS NOT NULL AND usesysid IS NOT NULL
        AND pid <> pg_backend_pid()";

/// There is a row once the slot holds half of the WAL that it may.
const SLOT_LAG: &str = "
    SELECT pg_size_pretty(pg_current_wal_lsn() - restart_lsn), current_setting('max_slot_wal_keep_size')
    FROM pg_replication_slots
    WHERE slot_name::text = $1 AND pg_current_wal_lsn() - restart_lsn > coalesce(safe_wal_size, 1 << 30)";

/// From PostgreSQL 16, `dblink` waits without limit for a connector that hangs. Its successor ends those
/// searches, as far as its role may. Their transactions have called only other connectors.
const CANCEL_STRANDED_SEARCHES: &str = "
    SELECT pg_cancel_backend(pid) FROM pg_stat_activity a JOIN pg_roles r ON r.oid = usesysid
    WHERE wait_event_type = 'Extension' AND query_start < now() - interval '2s'
        AND datname = current_database() AND pg_has_role(usesysid, 'USAGE') AND NOT rolsuper
        AND (SELECT bool_and(objid IS DISTINCT FROM hashtext(search_address)::oid) FROM pg_locks, snapdex.installation
             WHERE pid = a.pid AND locktype = 'advisory' AND classid = $1)";

/// A generation whose shard is down is given this long to return, once a rebuild is waiting behind it.
const REBUILD_PATIENCE: Duration = Duration::from_secs(20);

/// Tells the slot how far the log has got. It also shows the server that the stream is alive.
pub async fn confirm(tenure: &Tenure, mut sender: Sender) -> Result<()> {
    let mut last_sent = (Lsn(0), Instant::now());
    loop {
        let State { echo, resting_place, .. } = *tenure.state.lock();
        if resting_place > last_sent.0 || last_sent.1.elapsed() >= INTERVAL {
            let position = echo.map_or(Lsn(0), |echo| echo.decoded).max(resting_place);
            sender.confirm(position).await?;
            last_sent = (position, Instant::now());
        }
        sleep(REST_INTERVAL).await;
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

/// Gives up a generation that is no longer wanted, if decoding waits for one of its shards and so would
/// never get to the command that says so. The shared catalogue must not run ahead of decoding instead,
/// or searches would miss commits.
pub async fn unblock_stream(tenure: &Tenure) -> Result<()> {
    let mut rebuild_waits_since = None;
    loop {
        sleep(INTERVAL).await;
        let mut down = tenure.state.lock().generations.serving.clone();
        down.retain(|_, it| {
            tenure.link.index(it.capture.generation).is_some_and(|it| it.is_down())
        });
        let mut rebuild_waits = false;
        for (table, built) in down {
            let present = tenure.probe(Vec::new()).await?;
            let row = present.catalogue.get(table);
            if let Some(row) = row.filter(|it| it.matches(&built.capture.layout.fingerprint)) {
                if built.capture.request == row.request
                    || is_alteration(&tenure.shared_session, row).await?
                {
                    continue;
                }
                rebuild_waits = true;
                if rebuild_waits_since.get_or_insert_with(Instant::now).elapsed() < REBUILD_PATIENCE
                {
                    continue;
                }
            }
            let name = &built.capture.definition.name;
            tracing::warn!("index [{name}] is given up: it is outdated, and a shard of it is down");
            tenure.commit(Step::Retire(built.capture.generation, Retirement::TableChanged)).await?;
        }
        rebuild_waits_since.take_if(|_| !rebuild_waits);
    }
}

/// Marks new columns, records the tables' names, watches the slot and trims the log.
pub async fn watch_server(tenure: &Tenure, slot: &str, mut spare: SpareDefinitions) -> Result<()> {
    let session = &tenure.shared_session;
    let mut trimmed = Default::default();
    loop {
        session.batch_execute("SELECT snapdex.mark_new_columns()").await?;
        session.batch_execute("SELECT snapdex.follow_tables()").await?;
        session.batch_execute("SELECT snapdex.follow_cached()").await?;
        session.batch_execute("SELECT snapdex.follow_hidden_aliases()").await?;
        spare.save(session).await?;
        // A dump of the data alone puts back an earlier timeline.
        timeline::accept(session).await?;
        session.batch_execute("SELECT snapdex.unblock_updates()").await?;
        session.execute(CANCEL_STRANDED_SEARCHES, &[&CALLED_ADDRESSES.cast_unsigned()]).await?;
        ensure!(
            TokenKey::read(session).await? == tenure.token_key,
            "snapdex.token_key has been refreshed"
        );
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
            log::trim(session, due.0, due.1).await?;
        }
        _ = timeout(INTERVAL, tenure.definitions_changed.notified()).await;
    }
}

/// Logs a horizon whenever there is a new one.
///
/// A snapshot that is older than `before` is either still held by a backend when those are polled, or
/// has written its last token by then, which the second catch-up brings in.
///
/// An idle backend takes no snapshots, so it needs no position after the poll that first found it so.
pub async fn advance_horizons(tenure: &Tenure) -> Result<()> {
    let session = tenure.server.connect().await?;
    let mut idle = HashMap::<(i32, SystemTime), Position>::new();
    loop {
        let before = tenure.catch_up(Vec::new()).await?;
        let backends = session.query(BACKENDS, &[]).await?;
        tenure.catch_up(Vec::new()).await?;
        let before = &before.snapshot;
        // A backend may have imported a snapshot of any age, so nothing but its `xmin` bounds what it
        // needs. Neither the last poll's position does, nor what it needed with another `xmin`.
        let processes = Vec::from_iter(backends.iter().map(|row| {
            let xmin = row.get::<_, i64>(1) as u32;
            BackendProcess {
                backend: BackendTransaction { pid: row.get(0), transaction: xmin },
                xmin: Some(before.xmax.nearest(xmin)),
                id_after_only_snapshot: None,
                waits_for_lock: false,
            }
        }));
        let horizon = {
            let state = &mut *tenure.state.lock();
            let settled = state.order.settled(before);
            state.backends.record_poll(&processes, Position(0), &state.order);
            let xmin = state.backends.xmin().into_iter().fold(before.xmin, Ord::min);
            state.order.forget(xmin, &state.latest.snapshot);

            // After a failover, the replicas may have to undo whatever has had no echo.
            let echoed = state.echo.map_or(Position(0), |echo| echo.head);
            let leased = tenure.leases.oldest(Instant::now()).map(|lease| lease.oldest);
            let bounds = [settled, echoed].into_iter().chain(leased);
            let tokens = state.tokens.holds.iter().map(|hold| hold.feed_snapshot.span());
            let mut open = Vec::from_iter(tokens);
            let were_idle = std::mem::take(&mut idle);
            let head = tenure.feed.head();
            for (row, xmin) in backends.iter().zip(processes.iter().filter_map(|it| it.xmin)) {
                let mut last = head;
                if let Some(since) = row.get(2) {
                    last = were_idle.get(&(row.get(0), since)).copied().unwrap_or(head);
                    idle.insert((row.get(0), since), last);
                }
                open.push(state.order.before_any_from(xmin)..=last);
            }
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
