//! The schema `snapdex`, the connector's lock and its replication slot.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use snapdex_protocol::record::FolderId;
use snapdex_protocol::stable_hash;
use snapdex_relay::xid::Xid;
use tokio::time::sleep;

use crate::login::{Server, Session};
use crate::replication::{self, Lsn};
use crate::spare_definitions::SpareDefinitions;

const SCRIPT: &str = concat!(
    include_str!("../sql/revoked_functions.sql"),
    include_str!("../sql/tables.sql"),
    include_str!("../sql/catalogue.sql"),
    include_str!("../sql/column_marks.sql"),
    include_str!("../sql/definitions.sql"),
    include_str!("../sql/names.sql"),
    include_str!("../sql/publishing.sql"),
    include_str!("../sql/timeline.sql"),
    include_str!("../sql/cached.sql"),
    include_str!("../sql/indexes.sql"),
    include_str!("../sql/alterations.sql"),
    include_str!("../sql/own_edits.sql"),
    include_str!("../sql/searches.sql"),
    include_str!("../sql/json_bodies.sql"),
    include_str!("../sql/keys.sql"),
    include_str!("../sql/privileges.sql"),
);

/// Classes of advisory locks. `searches.sql` has the first and the last too.
pub const TOKEN_LOCKS: i32 = 1_936_613_477;
/// A connector of the first release goes by this alone, and must not write the log beside us.
const FIXED_LOCK: i32 = TOKEN_LOCKS + 1;
const SERVER_MARKS: i32 = TOKEN_LOCKS + 2;
pub const CALLED_ADDRESSES: i32 = TOKEN_LOCKS + 3;

/// A connector that is silent for this long loses the lock, so that another can take over.
const LOCK_TIMEOUT: &str = "10s";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A session that waits, as for a new slot, would otherwise keep the lock of a connector that has died.
/// A server on Windows refuses this setting.
const NOTICE_CLOSED_SOCKET: &str = "
    DO $$ BEGIN SET client_connection_check_interval = '500ms'; EXCEPTION WHEN invalid_parameter_value THEN END $$";

/// A connector that froze in a build has its table's lock, behind which the application may be queued.
const END_FORMER_TRANSACTIONS: &str = "
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE datname = current_database() AND usename = session_user AND xact_start < now() - interval '2s'
        AND application_name = current_setting('application_name') AND backend_type = 'client backend'";

/// Slots belong to the whole server, so the name has the database's OID.
pub const SLOT_NAME: &str =
    "(SELECT 'snapdex_' || oid FROM pg_database WHERE datname = current_database())";

/// The row of `snapdex.installation`.
pub struct Installation {
    pub id: FolderId,
    /// The prefix of the tokens' messages.
    pub secret: String,
}

/// The server on which this connector holds the lock. Its address may come to mean another server,
/// so each new session looks for a mark that the locking session holds.
pub struct LockedServer {
    server: Server,
    mark: i32,
}

/// The connector's slot, as the server has it.
pub struct Slot {
    pub name: String,
    /// How far it has been confirmed, if it exists and can be read.
    pub confirmed: Option<Lsn>,
    /// Whether PostgreSQL itself has copied it from a former primary.
    is_synced: bool,
    /// The server's system identifier and timeline.
    pub server: (i64, u32),
}

/// An SQL condition: another session holds this advisory lock.
pub fn is_locked(class: i32, key: impl std::fmt::Display) -> String {
    let key = format!("{class}, {key}");
    format!(
        "CASE WHEN pg_try_advisory_lock({key}) THEN NOT pg_advisory_unlock({key}) ELSE true END"
    )
}

impl Installation {
    /// Installs or updates the schema. `search_address` is how `dblink` reaches this connector.
    pub async fn install(
        session: &Session,
        cluster: &str,
        search_address: Option<&str>,
        spare: &SpareDefinitions,
    ) -> Result<Installation> {
        let is_new = Installation::read(session, cluster).await?.is_none();
        let version = format!("Snapdex connector {:x}", stable_hash(SCRIPT.as_bytes()));
        // A dump may have been restored without its privileges.
        let current = "SELECT FROM pg_namespace
            WHERE nspname = 'snapdex' AND obj_description(oid, 'pg_namespace') = $1
                AND (has_schema_privilege('public', oid, 'USAGE')
                    OR has_table_privilege('public', to_regclass('snapdex.indexes'), 'SELECT'))";
        if session.execute(current, &[&version]).await? == 0 {
            let script = format!(
                "SET LOCAL lock_timeout = '1s';
                 CREATE SCHEMA IF NOT EXISTS snapdex; {SCRIPT}
                 COMMENT ON SCHEMA snapdex IS '{version}'"
            );
            session.batch_execute(&script).await.context("cannot install the schema snapdex")?;
        }
        if is_new {
            spare.restore(session).await?;
        }
        let update = "INSERT INTO snapdex.installation (cluster, search_address) VALUES ($1, $2)
            ON CONFLICT (cluster) DO UPDATE SET search_address = $2";
        session.execute(update, &[&cluster, &search_address]).await?;
        session
            .batch_execute("SELECT snapdex.revoke_excess(), snapdex.prepare_publication()")
            .await?;
        Installation::read(session, cluster).await?.context("snapdex.installation is empty")
    }

    /// It fails if the database belongs to another cluster.
    pub async fn read(session: &Session, cluster: &str) -> Result<Option<Installation>> {
        let exists = "SELECT to_regclass('snapdex.installation') IS NOT NULL";
        if !session.query_one(exists, &[]).await?.get::<_, bool>(0) {
            return Ok(None);
        }
        let query = "SELECT cluster, id, secret FROM snapdex.installation";
        let Some(row) = session.query_opt(query, &[]).await? else { return Ok(None) };
        let owner: &str = row.get(0);
        ensure!(
            owner == cluster,
            "this database belongs to the cluster {owner}; if it is a copy, give it to {cluster} \
             with TRUNCATE snapdex.installation, snapdex.log"
        );
        Ok(Some(Installation { id: FolderId(row.get::<_, i64>(1) as u64), secret: row.get(2) }))
    }
}

impl LockedServer {
    /// Takes the lock for as long as `session` lasts, unless another connector has it.
    ///
    /// Any role can hold any advisory lock, so no fixed key decides. Each connector takes a mark with a
    /// random key, and then gives way if another session with its role's rights has one. Of two that
    /// try at once, at least one sees the other's.
    pub async fn try_lock(server: &Server, session: &Session) -> Result<Option<LockedServer>> {
        let mark = rand::random_range(0..i32::MAX);
        let announce = format!(
            "SET idle_session_timeout = '{LOCK_TIMEOUT}';
             SET idle_in_transaction_session_timeout = '{LOCK_TIMEOUT}';
             SELECT pg_advisory_lock({SERVER_MARKS}, {mark}), pg_try_advisory_lock({FIXED_LOCK}, 0)"
        );
        session.batch_execute(&announce).await?;
        let rivals = format!(
            "SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
             WHERE locktype = 'advisory' AND classid IN ({SERVER_MARKS}, {FIXED_LOCK}) AND objsubid = 2
                AND datname = current_database() AND pid <> pg_backend_pid()
                AND pg_has_role(usesysid, current_user, 'MEMBER')"
        );
        if session.execute(&rivals, &[]).await? > 0 {
            session.batch_execute("SELECT pg_advisory_unlock_all()").await?;
            return Ok(None);
        }
        session.batch_execute(NOTICE_CLOSED_SOCKET).await?;
        session.batch_execute(END_FORMER_TRANSACTIONS).await?;
        Ok(Some(LockedServer { server: server.clone(), mark }))
    }

    pub async fn connect(&self) -> Result<Session> {
        let session = self.server.connect().await?;
        expect_mark(session.query_one(&self.mark_query(), &[]).await?.get(0))?;
        Ok(session)
    }

    pub async fn connect_for_replication(&self) -> Result<replication::Connection> {
        let mut connection = replication::Connection::open(&self.server).await?;
        expect_mark(connection.value(&self.mark_query()).await?.as_deref() == Some("t"))?;
        Ok(connection)
    }

    fn mark_query(&self) -> String {
        format!("SELECT {}", is_locked(SERVER_MARKS, self.mark))
    }
}

fn expect_mark(is_held: bool) -> Result<()> {
    ensure!(is_held, "the connector has lost its lock, or the address now leads to another server");
    Ok(())
}

impl Slot {
    pub async fn read(session: &Session) -> Result<Slot> {
        let query = format!(
            "SELECT name, system_identifier, snapdex.timeline(),
                (SELECT confirmed_flush_lsn FROM pg_replication_slots s
                 WHERE slot_name = name AND plugin = 'pgoutput' AND database = current_database()
                    AND wal_status <> 'lost' AND NOT two_phase AND NOT temporary
                    AND to_jsonb(s) ->> 'invalidation_reason' IS NULL
                    AND to_jsonb(s) ->> 'failover' IS DISTINCT FROM 'false'),
                EXISTS (SELECT FROM pg_replication_slots s WHERE slot_name = name AND to_jsonb(s) ->> 'synced' = 'true')
             FROM pg_control_system(), {SLOT_NAME} slot (name)"
        );
        let row = session.query_one(&query, &[]).await?;
        let server = (row.get(1), row.get::<_, i32>(2) as u32);
        Ok(Slot {
            name: row.get(0),
            confirmed: Lsn::of(&row, 3).ok(),
            is_synced: row.get(4),
            server,
        })
    }

    /// Where a connector has left it [at rest](Lsn::at_rest), if one has, given the server that the log `followed`.
    ///
    /// That vouches only for the WAL of that server. Another tool may have copied the slot to a standby which was
    /// promoted before it had got so far. PostgreSQL's own copy is never ahead of its standby.
    pub fn resting_place(&self, followed: (i64, u32)) -> Option<Lsn> {
        let has_same_wal = self.server == followed || self.is_synced;
        self.confirmed.filter(|&confirmed| has_same_wal && confirmed == confirmed.at_rest())
    }

    /// Whether it has every commit of this `system` after the position that has been `decoded`.
    pub fn continues(&self, system: i64, decoded: Option<Lsn>) -> bool {
        self.server.0 == system && self.confirmed.is_some() && self.confirmed <= decoded
    }

    /// Ends the process that serves the slot to an earlier connector.
    pub async fn free(&self, session: &Session) -> Result<()> {
        let end = "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots
            WHERE slot_name::text = $1 AND active";
        while session.execute(end, &[&self.name]).await? > 0 {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn discard(&self, session: &Session) -> Result<()> {
        self.free(session).await?;
        let drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
            WHERE slot_name::text = $1";
        session.execute(drop, &[&self.name]).await?;
        Ok(())
    }

    /// Makes the slot anew. It returns where that begins, and an id such that every commit before
    /// there is visible and has no higher one. It waits for the transactions that are running.
    pub async fn create(&self, session: &Session) -> Result<(Lsn, Xid)> {
        self.discard(session).await?;
        let can_fail_over = "SELECT current_setting('server_version_num')::integer >= 170000";
        let can_fail_over = session.query_one(can_fail_over, &[]).await?.get(0);
        let options = if can_fail_over { ", failover => true" } else { "" };
        let create =
            format!("SELECT lsn FROM pg_create_logical_replication_slot($1, 'pgoutput'{options})");
        let start = Lsn::of(&session.query_one(&create, &[&self.name]).await?, 0)?;
        let next_id = session.query_one("SELECT pg_current_xact_id()::text::bigint", &[]).await?;
        let highest: i64 = next_id.get(0);
        let is_running = "SELECT WHERE pg_snapshot_xmin(pg_current_snapshot())::text::bigint <= $1";
        while session.execute(is_running, &[&highest]).await? > 0 {
            sleep(POLL_INTERVAL).await;
        }
        Ok((start, Xid(highest as u64)))
    }
}
