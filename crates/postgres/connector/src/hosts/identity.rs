//! What a server says about itself, and which of two servers is the later primary.

use std::time::SystemTime;

use anyhow::Result;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Type;

use crate::login::Session;

/// It runs nothing in our schema, which the server may lack, or which may be a stranger's. So it works
/// `snapdex.lineage()` out itself: a value that came with a dump fences nothing.
const IDENTIFY: &str = "
    SELECT system_identifier, pg_postmaster_start_time(),
        CASE WHEN is_primary THEN ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::integer END,
        (SELECT accepted::bit(32)::integer FROM (
            SELECT oid, CASE WHEN $1 AND is_primary AND pg_get_userbyid(relowner) = current_user THEN pg_sequence_last_value(oid) END
            FROM pg_class WHERE relname = 'accepted_timeline' AND relkind = 'S' AND relnamespace = to_regnamespace('snapdex') OFFSET 0
         ) sequence (id, accepted) WHERE accepted >> 32 = hashtext(system_identifier || ' ' || id))
    FROM pg_control_system(), LATERAL (SELECT NOT pg_is_in_recovery() OFFSET 0) it (is_primary)";

#[derive(Clone, Copy)]
pub struct Identity {
    system: i64,
    /// Tells another name of the same server from another server.
    started: SystemTime,
    /// A standby has none.
    timeline: Option<i32>,
    /// There is none if it could not be read, and the server is then taken to accept writes.
    accepted_timeline: Option<i32>,
}

impl Identity {
    pub async fn read(session: &Session) -> Result<Identity> {
        // The sequence may be locked, as by `REASSIGN OWNED`. A promotion must be seen all the same.
        let row = match session.query_typed_one(IDENTIFY, &[(&true, Type::BOOL)]).await {
            Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
                session.query_typed_one(IDENTIFY, &[(&false, Type::BOOL)]).await?
            }
            outcome => outcome?,
        };
        Ok(Identity {
            system: row.get(0),
            started: row.get(1),
            timeline: row.get(2),
            accepted_timeline: row.get(3),
        })
    }

    /// What the session of a standby says now. Searches wait for this, so it asks little.
    pub async fn renew(self, session: &Session) -> Result<Identity> {
        let is_standby = session.query_typed_one("SELECT pg_is_in_recovery()", &[]).await?.get(0);
        if is_standby { Ok(self) } else { Identity::read(session).await }
    }

    pub fn is_primary(self) -> bool {
        self.timeline.is_some()
    }

    /// Whether it is a primary whose timeline has yet to be [accepted](crate::timeline).
    pub fn is_fenced(self) -> bool {
        self.accepted_timeline.is_some() && self.accepted_timeline != self.timeline
    }

    pub fn is_same_server(self, other: Identity) -> bool {
        (self.system, self.started) == (other.system, other.started)
    }

    pub fn succeeds(self, primary: Identity) -> bool {
        self.system == primary.system && self.timeline > primary.timeline
    }

    /// Two standbys of one primary can be promoted to timelines with the same number. And one that is
    /// restarted without `standby.signal` keeps its primary's.
    pub fn rivals(self, primary: Identity) -> bool {
        !self.is_same_server(primary)
            && self.system == primary.system
            && self.timeline >= primary.timeline
    }
}
