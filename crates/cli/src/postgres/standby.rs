//! Making the server a streaming standby.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use snapdex_protocol::{Credential, write_privately};

use super::{Config, PostgresServer, finish};
use crate::cluster_http_client::split_address;
use crate::retry::retry;

/// The primary may be starting for the first time too, on a busy disk.
const PRIMARY_TIMEOUT: Duration = Duration::from_secs(300);

impl PostgresServer {
    /// Fills an empty folder with a base backup. A server that has been promoted stays a primary.
    pub(super) async fn prepare_standby(&self, config: &Config) -> Result<()> {
        let password = config.cluster.secret.derive(Credential::SqlPassword);
        let line = format!("*:*:*:postgres:{password}\n");
        write_privately(&self.dir.join("pgpass"), line.as_bytes())?;
        self.chown_to_server("pgpass")?;
        if self.dir.join("data/PG_VERSION").exists() {
            return Ok(());
        }
        let primary = self.primary_conninfo(&config.standby_of)?;
        let copy = || {
            let draft = self.make_draft()?;
            let mut backup = self.command("pg_basebackup", "data.new");
            backup.args(["--checkpoint=fast", "--no-sync", "--no-password", "--dbname", &primary]);
            finish(backup.args(["--pgdata", &self.path("data.new")])).map(|()| draft)
        };
        let draft = retry(PRIMARY_TIMEOUT, copy).await.context("cannot copy the primary")?;
        fs::write(draft.join("standby.signal"), "")?;
        self.keep_draft(&draft)
    }

    /// A connection string that finds the primary among `servers`.
    pub(super) fn primary_conninfo(&self, servers: &[String]) -> Result<String> {
        let addresses = servers.iter().map(|server| split_address(server));
        let (hosts, ports): (Vec<_>, Vec<_>) = addresses.collect::<Result<_>>()?;
        let ports: Vec<_> = ports.iter().map(u16::to_string).collect();
        Ok(format!(
            "host={} port={} user=postgres passfile={} target_session_attrs=primary \
             connect_timeout=2",
            hosts.join(","),
            ports.join(","),
            self.path("pgpass")
        ))
    }
}
