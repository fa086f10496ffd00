//! A server as a managed service gives it: no extension, and a role `postgres` that is no superuser.

use anyhow::Result;

use super::PostgresServer;

/// The service's own superuser. It has the same password.
pub const ADMINISTRATOR: &str = "administrator";

pub const SETTINGS: [(&str, &str); 3] = [
    ("wal_level", "logical"),
    ("max_slot_wal_keep_size", "10GB"),
    // One standby's base backup must not remove the WAL that another has yet to ask for.
    ("wal_keep_size", "96MB"),
];

impl PostgresServer {
    pub(super) fn hand_over_to_customer(&self, data: &str) -> Result<()> {
        let statements = "CREATE ROLE postgres LOGIN REPLICATION CREATEDB CREATEROLE; \
            GRANT pg_monitor TO postgres; ALTER DATABASE postgres OWNER TO postgres; CREATE EXTENSION dblink";
        self.run_alone(data, &["-F", "postgres"], statements)
    }
}
