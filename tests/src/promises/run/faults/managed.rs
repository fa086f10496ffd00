//! Faults of a server without the extension, which has a connector and a synchronous standby.

use anyhow::{Result, ensure};

use super::FaultInjector;
use crate::managed::{PRIMARY, STANDBY};
use crate::promises::run::Fault;
use crate::{postgres_version, wait_for};

impl FaultInjector<'_> {
    /// Kills the primary for good. Before PostgreSQL 17 its slot is lost, and the index is rebuilt.
    pub fn promote_the_standby(&mut self) -> Result<()> {
        let from = self.shared.now();
        self.note(Fault::PromoteOverDead, &[PRIMARY, STANDBY]);
        self.kill(PRIMARY)?;
        // A statement that waited would conflict with the WAL that is yet to be applied.
        self.cluster.administrator(STANDBY)?.run("SELECT pg_promote(wait => false)")?;
        wait_for("the promotion", || {
            let mut promoted = self.cluster.administrator(STANDBY)?;
            promoted.value("SELECT 1 WHERE NOT pg_is_in_recovery()")
        })?;
        self.cluster.choose_stores(&[self.cluster.process(STANDBY)?]);
        self.recover()?;
        if postgres_version() >= 17 {
            let losses = self.losses()?;
            ensure!(losses.is_empty(), "an index was lost: {losses:?}");
        } else {
            self.shared.record().rebuilds.push(self.shared.since(from));
        }
        Ok(())
    }

    pub(super) fn is_connector(&self, name: &str) -> bool {
        self.cluster.connector().is_some_and(|connector| connector.name == name)
    }
}
