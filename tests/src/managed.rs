//! What the administrator of a managed service would do to its servers.

use anyhow::{Result, ensure};

use crate::{Cluster, wait_for};

pub(crate) const PRIMARY: &str = "store-1";
pub(crate) const STANDBY: &str = "store-2";

impl Cluster {
    /// Changes a setting of a managed server, and waits until that has taken effect.
    pub fn configure(&self, server: &str, name: &str, value: &str) -> Result<()> {
        let mut administrator = self.administrator(server)?;
        administrator.run(&format!("ALTER SYSTEM SET {name} = '{value}'"))?;
        administrator.run("SELECT pg_reload_conf()")?;
        wait_for("a setting to change", || {
            let present = administrator.value(&format!("SHOW {name}"))?;
            ensure!(present == value, "{name} is {present}");
            Ok(())
        })
    }

    /// Has `store-2` keep a copy of the connector's slot, which needs PostgreSQL 17.
    pub fn synchronize_slot(&self) -> Result<()> {
        let mut primary = self.administrator(PRIMARY)?;
        let mut standby = self.administrator(STANDBY)?;
        primary.run("SELECT pg_create_physical_replication_slot('standby')")?;
        let connection = standby.value("SHOW primary_conninfo")? + " dbname=postgres";
        self.configure(STANDBY, "primary_conninfo", &connection)?;
        self.configure(STANDBY, "primary_slot_name", "standby")?;
        self.configure(STANDBY, "hot_standby_feedback", "on")?;
        self.configure(STANDBY, "sync_replication_slots", "on")?;
        self.configure(PRIMARY, "synchronized_standby_slots", "standby")?;
        wait_for("the standby to have the slot", || {
            primary.run("SELECT pg_current_xact_id(), pg_log_standby_snapshot()")?;
            standby.value("SELECT 1 FROM pg_replication_slots WHERE synced AND NOT temporary")
        })?;
        // Each of those settings made the standby connect again, perhaps too briefly to be recognised.
        primary.run("SELECT snapdex.forget_standbys()").map(drop)
    }
}
