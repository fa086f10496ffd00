//! What one server says of itself and of those that stream from it.
//!
//! A standby is known by its *mark*, an unused replication slot. That is the only lasting thing that
//! can be written on a standby. It holds no WAL and outlives a restart, but no base backup has it. So
//! a new standby never passes for the one whose name, address and slot it has taken.

use anyhow::{Context, Result};
use serde::Deserialize;
use tokio::time::timeout;
use tokio_postgres::Statement;

use crate::login::{SERVER_TIMEOUT, Session};

/// How the names of marks begin. Other databases' connectors have their own.
const MARKS: &str = "(SELECT 'standby_of_snapdex_' || oid || '_' FROM pg_database WHERE datname = current_database())";

/// It uses nothing in our schemas, which a standby may have yet to replay. Without `pg_read_all_stats`,
/// a sender has no state and a receiver no status.
const REPORT: &str = "
    WITH senders AS (
        SELECT pid, r.application_name, r.client_addr FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
        WHERE datid IS NULL AND r.application_name NOT IN ('pg_basebackup', 'barman_streaming_backup')
            AND coalesce(r.state, '') NOT IN ('startup', 'backup')
    )
    SELECT json_build_object(
        'run', run,
        'system', (pg_control_system()).system_identifier,
        'address', concat(host(inet_server_addr()), ':', inet_server_port()),
        'is_standby', pg_is_in_recovery(),
        'timeline', CASE WHEN pg_is_in_recovery()
            THEN greatest((pg_control_checkpoint()).timeline_id, (pg_control_recovery()).min_recovery_end_timeline,
                (SELECT received_tli FROM pg_stat_wal_receiver))
            ELSE ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::integer END,
        'mark', coalesce(mark, marks || run),
        'is_marked', mark IS NOT NULL,
        'receiver', (SELECT json_build_object('pid', pid, 'host', sender_host, 'port', sender_port)
            FROM pg_stat_wal_receiver WHERE sender_host IS NOT NULL AND sender_port IS NOT NULL),
        'senders', ARRAY(SELECT json_build_array(pid, concat_ws(' at ', application_name, host(client_addr)))
            FROM senders WHERE application_name NOT IN ('pg_receivewal', 'barman_receive_wal')),
        'slots', ARRAY(SELECT slot_name FROM pg_replication_slots
            WHERE slot_type = 'physical' AND NOT temporary AND wal_status IS NOT NULL),
        'used_slots', current_setting('primary_slot_name')::name
            || ARRAY(SELECT slot_name FROM pg_replication_slots JOIN senders ON pid = active_pid)
    )::text
    FROM $marks prefix (marks),
        concat(to_hex((extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint), '_', current_setting('port')) run,
        LATERAL (SELECT min(slot_name::text) FROM pg_replication_slots WHERE slot_name::text ^@ marks) found (mark)";

#[derive(Deserialize)]
pub struct Report {
    /// Tells the server's processes from those of any other, and from its own before a restart.
    pub run: String,
    pub system: i64,
    /// Its own idea of its IP address and port.
    pub address: String,
    pub is_standby: bool,
    pub timeline: u32,
    /// Unless it `is_marked`, this is the mark that it would get, which a restart changes.
    pub mark: String,
    pub is_marked: bool,
    pub receiver: Option<Receiver>,
    /// The process id and the client of each physical WAL sender, unless that serves a backup.
    pub senders: Vec<(i32, String)>,
    /// The physical slots that have been used.
    pub slots: Vec<String>,
    /// Those that it or its clients use now.
    pub used_slots: Vec<String>,
}

/// A WAL receiver, and where it has connected. Each such process connects only once.
#[derive(Deserialize)]
pub struct Receiver {
    pub pid: i32,
    pub host: String,
    pub port: u16,
}

/// A session that asks for reports.
pub struct Reporter {
    pub session: Session,
    statement: Statement,
    /// The mark that the server last had, or could not be given.
    mark: Option<String>,
    can_mark: bool,
}

impl Reporter {
    pub async fn new(session: Session) -> Result<Reporter> {
        let statement = session.prepare(&REPORT.replace("$marks", MARKS)).await?;
        Ok(Reporter { session, statement, mark: None, can_mark: true })
    }

    pub async fn report(&self) -> Result<Report> {
        let row = timeout(SERVER_TIMEOUT, self.session.query_one(&self.statement, &[])).await;
        Ok(serde_json::from_str(row.context("the database does not answer")??.get(0))?)
    }

    /// Marks a standby that has no mark. One that has lost it, as to an agent that tidies slots, gets
    /// the same again.
    pub async fn mark(&mut self, report: &mut Report) {
        if !report.is_marked {
            report.mark = self.mark.take().unwrap_or(report.mark.clone());
            let create = "SELECT pg_create_physical_replication_slot($1)";
            if self.can_mark
                && let Err(error) = self.session.execute(create, &[&report.mark]).await
            {
                self.can_mark = false;
                tracing::warn!(
                    "cannot create a slot on the standby {}, so its restart will need \
                     snapdex.forget_standbys(): {:#}",
                    report.address,
                    anyhow::Error::new(error)
                );
            }
        }
        self.mark = Some(report.mark.clone());
    }

    pub async fn unmark(&self) -> Result<()> {
        let drop = format!(
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
             WHERE slot_name::text ^@ {MARKS} AND NOT active"
        );
        Ok(self.session.batch_execute(&drop).await?)
    }
}
