//! Faults of a server without the extension, which has a connector and a synchronous standby.
//!
//! The second connector runs only within the faults here, so all others can take the first for the relay.

use std::thread;

use anyhow::{Context, Result, anyhow, ensure};
use rand::RngExt;

use super::FaultInjector;
use super::failovers::peer_address;
use super::postgres::ending_the_relay;
use crate::managed::{CONNECTORS, PRIMARY, STANDBY};
use crate::promises::history::{ProcessFaultState, ReadChannel};
use crate::promises::run::client::Client;
use crate::promises::run::{BULK_LANE, Fault, HASTY, HUGE, postgres_maintenance};
use crate::{Role, Signal, TIMEOUT, postgres_version, wait_for};

impl FaultInjector<'_> {
    pub(super) fn strike_managed(&mut self, fault: Fault) -> Result<()> {
        match fault {
            Fault::SecondConnector => self.take_turns(),
            Fault::StandbyAway => self.keep_the_standby_away(),
            Fault::LoseSlot => self.lose_slot(),
            Fault::LargeOpenTransaction => self.strike_within_a_large_transaction(),
            _ => self.swap_servers(fault),
        }
    }

    /// Kills the primary for good. Before PostgreSQL 17 its slot is lost, and the index is rebuilt.
    pub fn promote_the_standby(&mut self) -> Result<()> {
        self.note(Fault::PromoteOverDead, &self.servers());
        self.judge_promotion(Self::promote_over_dead)
    }

    pub(super) fn is_connector(&self, name: &str) -> bool {
        self.cluster.process(name).is_ok_and(|process| process.role == Role::Connector)
    }

    /// The primary and its standby.
    fn servers(&self) -> [&'static str; 2] {
        match self.cluster.stores()[0].name.as_str() {
            PRIMARY => [PRIMARY, STANDBY],
            _ => [STANDBY, PRIMARY],
        }
    }

    /// Each connector takes over from the other.
    fn take_turns(&mut self) -> Result<()> {
        let [first, second] = CONNECTORS;
        let is_killed = self.rng.random();
        self.note(Fault::SecondConnector, &[if is_killed { "kill" } else { "pause" }, first]);
        self.restart(second)?;
        self.wait_until_enrolled(second)?;
        ending_the_relay(self.shared, || {
            if is_killed { self.kill(first) } else { self.pause(first) }?;
            self.wait_until_it_serves(second)
        })?;
        self.progress(&[])?;
        if is_killed { self.restart(first) } else { self.resume(first) }?;
        self.wait_until_enrolled(first)?;
        self.idle(1000);
        self.stop_the_second_connector()
    }

    fn wait_until_enrolled(&self, connector: &str) -> Result<()> {
        let address = peer_address(self.cluster.process(connector)?)?;
        wait_for("a connector to be enrolled", || {
            let standbys = self.status()?["database"]["standbys"].to_string();
            ensure!(standbys.contains(&address), "there are {standbys}");
            Ok(())
        })
    }

    fn is_serving(&self, connector: &str) -> Result<bool> {
        let port = self.cluster.process(connector)?.port()?;
        let address = "SELECT search_address FROM snapdex.installation";
        Ok(self.cluster.sql()?.value(address)?.contains(&port.to_string()))
    }

    fn wait_until_it_serves(&mut self, connector: &str) -> Result<()> {
        wait_for("a connector to take over", || {
            ensure!(self.is_serving(connector)?, "the other has the lock");
            self.search_in_sql()
        })
    }

    pub(super) fn search_in_sql(&mut self) -> Result<()> {
        self.probe.connect();
        let reply = self.probe.read_fresh(ReadChannel::Search);
        reply.map(drop).map_err(|refusal| anyhow!("{refusal:?}"))
    }

    /// If it only stands by, its end must close no token.
    fn stop_the_second_connector(&mut self) -> Result<()> {
        let [_, second] = CONNECTORS;
        if self.is_serving(second)? {
            return self.kill(second);
        }
        self.mark(second, ProcessFaultState::Down);
        self.cluster.kill(second)
    }

    fn keep_the_standby_away(&mut self) -> Result<()> {
        let [_, standby] = self.servers();
        let is_killed = self.rng.random();
        self.note(Fault::StandbyAway, &[if is_killed { "kill" } else { "pause" }, standby]);
        self.cluster.pause(standby)?;
        if is_killed {
            // While the worker that copies slots waits for replay, it would outlive its postmaster.
            let standby = self.cluster.process(standby)?;
            standby.signal_children(Signal::SIGKILL);
            self.cluster.kill(&standby.name)?;
        }
        self.idle(3000);
        if is_killed { self.restart(standby) } else { self.resume(standby) }
    }

    fn lose_slot(&mut self) -> Result<()> {
        let [connector, _] = CONNECTORS;
        let from = self.shared.now();
        let loss = self.pick(&[
            "pg_drop_replication_slot(slot_name)",
            "pg_replication_slot_advance(slot_name, pg_current_wal_flush_lsn())",
        ]);
        self.note(Fault::LoseSlot, &[loss]);
        let losses_before = self.losses()?;
        self.kill(connector)?;
        self.progress(&[connector])?;
        let lose = format!(
            "SELECT 1, {loss} FROM pg_replication_slots WHERE slot_type = 'logical' AND NOT active"
        );
        wait_for("the slot to be free", || self.cluster.sql()?.value(&lose))?;
        self.restart(connector)?;
        self.recover()?;
        self.shared.record().rebuilds.push(self.shared.since(from));
        ensure!(self.losses()? != losses_before, "the connector has not logged the loss");
        // A standby's copy of the former slot cannot follow a new one.
        self.await_the_copy_of_the_slot()
    }

    fn await_the_copy_of_the_slot(&self) -> Result<()> {
        let [primary, standby] = self.servers();
        if postgres_version() >= 17 {
            self.cluster.wait_for_copy_of_slot(primary, standby)?;
        }
        Ok(())
    }

    /// The server has streamed the transaction's changes, and must do so again after the other fault.
    fn strike_within_a_large_transaction(&mut self) -> Result<()> {
        use Fault::*;
        let other = self.pick(&[KillRelay, SecondConnector, NoShardMajority, StandbyAway]);
        self.note(LargeOpenTransaction, &[]);
        let mut writer = Client::new(self.shared, self.rng.random(), TIMEOUT);
        let streams = "SELECT sum(stream_count) FROM pg_stat_replication_slots";
        // It may fail to serialise before it gets that far.
        wait_for("a large transaction", || {
            let streams_before = self.cluster.sql()?.value(streams)?;
            let mut outcome = None;
            writer.write_with_a_break(BULK_LANE, HUGE, || {
                let streamed = wait_for("it to be streamed", || {
                    ensure!(self.cluster.sql()?.value(streams)? != streams_before);
                    Ok(())
                });
                outcome = Some(streamed.and_then(|()| self.inject(other)));
            });
            outcome.context("it has failed")
        })?
    }

    /// Promotes the standby while both connectors run, and clones the old primary as its standby.
    fn swap_servers(&mut self, fault: Fault) -> Result<()> {
        let [old, new] = self.servers();
        let [first, second] = CONNECTORS;
        self.restart(second)?;
        self.wait_until_enrolled(second)?;
        self.note(fault, &[old, new]);
        self.judge_promotion(match fault {
            Fault::SwapWithDead => Self::promote_over_dead,
            _ => Self::promote_over_alive,
        })?;
        self.wait_until_enrolled(if self.is_serving(second)? { first } else { second })?;
        self.stop_the_second_connector()?;

        // A clone would inherit the settings that the new primary had as a standby.
        self.cluster.administrator(new)?.run("ALTER SYSTEM RESET ALL")?;
        postgres_maintenance::set_up_primary(self.cluster, new)?;
        self.cluster.wipe(old)?;
        self.restart(old)?;
        postgres_maintenance::set_up_standby(self.cluster, new, old)?;
        self.cluster.wait_until_the_standby_streams(new)
    }

    fn judge_promotion(&mut self, promote: fn(&mut Self) -> Result<()>) -> Result<()> {
        let from = self.shared.now();
        let losses_before = self.losses()?;
        promote(self)?;
        self.recover()?;
        if postgres_version() >= 17 {
            let losses = self.losses()?;
            ensure!(losses == losses_before, "an index was lost: {losses:?}");
        } else {
            self.shared.record().rebuilds.push(self.shared.since(from));
        }
        Ok(())
    }

    /// No acknowledged commit may be lost, so it is recorded as a crash, and not as a new history.
    fn promote_over_dead(&mut self) -> Result<()> {
        let [old, new] = self.servers();
        self.kill(old)?;
        self.end_recovery(new)?;
        self.cluster.choose_stores(&[self.cluster.process(new)?]);
        Ok(())
    }

    /// The old primary lives on, and nothing may be answered from it once clients commit on the new one.
    /// Commits stop waiting for the standby first, so that the old primary shows no sign of the promotion.
    fn promote_over_alive(&mut self) -> Result<()> {
        let shared = self.shared;
        let [old, new] = self.servers();
        let from = shared.now();
        self.cluster.configure(old, "synchronous_standby_names", "")?;
        ending_the_relay(shared, || {
            // The connector may turn to the successor before the clients do.
            let promoted_after = shared.now();
            self.end_recovery(new)?;
            self.turn_to(&[self.cluster.process(new)?], shared.since(from), Some(promoted_after));
            self.wait_for_first_commit()?;
            thread::sleep(2 * HASTY);
            self.mark(old, ProcessFaultState::Down);
            self.cluster.kill(old)?;
            wait_for("a connector to follow", || {
                self.adopt_if_asked()?;
                self.search_in_sql()
            })
        })?;
        self.progress(&[])?;
        shared.record().recoveries.push(shared.since(from));
        Ok(())
    }

    /// An asynchronous standby may lack the end of the connector's log.
    fn adopt_if_asked(&self) -> Result<()> {
        let problems = self.cluster.status()?["problems"].to_string();
        for connector in CONNECTORS {
            let address = peer_address(self.cluster.process(connector)?)?;
            if problems.contains(&format!("adopt {address} --accept-loss")) {
                return self.shared.command(&["adopt", &address, "--accept-loss"]);
            }
        }
        Ok(())
    }

    fn end_recovery(&self, standby: &str) -> Result<()> {
        // A statement that waited would conflict with the WAL that is yet to be applied.
        self.cluster.administrator(standby)?.run("SELECT pg_promote(wait => false)")?;
        wait_for("the promotion", || {
            let mut promoted = self.cluster.administrator(standby)?;
            promoted.value("SELECT 1 WHERE NOT pg_is_in_recovery()").map(drop)
        })
    }
}
