//! What the administrator of a managed service would do to its servers.

use anyhow::{Result, ensure};

use crate::{Cluster, wait_for};

pub(crate) const PRIMARY: &str = "store-1";
pub(crate) const STANDBY: &str = "store-2";
pub(crate) const CONNECTORS: [&str; 2] = ["connector-1", "connector-2"];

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

    /// Has a standby keep a copy of the connector's slot, which needs PostgreSQL 17.
    pub fn synchronize_slot(&self, primary: &str, standby: &str) -> Result<()> {
        let mut sql = self.administrator(primary)?;
        sql.run("SELECT pg_create_physical_replication_slot('standby')")?;
        let connection = self.administrator(standby)?.value("SHOW primary_conninfo")?;
        self.configure(standby, "primary_conninfo", &(connection + " dbname=postgres"))?;
        self.configure(standby, "primary_slot_name", "standby")?;
        self.configure(standby, "hot_standby_feedback", "on")?;
        self.configure(standby, "sync_replication_slots", "on")?;
        self.configure(primary, "synchronized_standby_slots", "standby")?;
        self.wait_for_copy_of_slot(primary, standby)
    }

    /// Waits until a standby streams from this server.
    pub(crate) fn wait_until_the_standby_streams(&self, primary: &str) -> Result<()> {
        let mut sql = self.administrator(primary)?;
        let streams = "SELECT 1 FROM pg_stat_replication
            WHERE application_name = 'walreceiver' AND state = 'streaming'";
        wait_for("the standby to stream", || sql.value(streams)).map(drop)
    }

    /// Waits until the standby's copy has got as far as the slot is now.
    pub(crate) fn wait_for_copy_of_slot(&self, primary: &str, standby: &str) -> Result<()> {
        let mut sql = self.administrator(primary)?;
        let reached =
            sql.value("SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE failover")?;
        wait_for("the standby to have the slot", || {
            sql.run("SELECT pg_current_xact_id(), pg_log_standby_snapshot()")?;
            // This wakes the worker, which may nap for 30 s.
            let mut standby = self.administrator(standby)?;
            standby.run("SELECT pg_reload_conf()")?;
            standby.value(&format!(
                "SELECT 1 FROM pg_replication_slots
                 WHERE synced AND NOT temporary AND confirmed_flush_lsn >= '{reached}'"
            ))
        })
        .map(drop)
    }

    /// Lists a second connector, which does not run yet, and lets the first server become a standby.
    pub(crate) fn add_successors(&mut self) -> Result<()> {
        let [first, name] = CONNECTORS;
        let mut second = self.process(first)?.clone();
        let peers = format!("{name}=127.0.0.1:{}", second.peer_port()? - 1);
        second.name = name.into();
        second.dir = self.dir().join(name);
        second.address = format!("127.0.0.1:{}", second.port()? - 1);
        second.set_flag("--name", name)?;
        second.set_flag("--dir", &second.dir.clone().to_string_lossy())?;
        second.set_flag("--stores", &peers)?;
        second.set_flag("--dblink", &second.address.clone())?;
        std::fs::write(self.dir().join(format!("logs/{name}.log")), "")?;
        self.processes.push(second);

        let flag = ["--standby-of".into(), self.process(STANDBY)?.address.clone()];
        for founder in self.processes.iter_mut().filter(|it| it.name == PRIMARY) {
            founder.command.extend(flag.clone());
        }
        Ok(())
    }
}
