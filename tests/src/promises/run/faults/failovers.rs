//! Faults that hand the database over to another site, as `docs/epochs.md` describes.
//!
//! PostgreSQL's successor is a standby that is promoted. The stand-in's is a copy that is adopted. The
//! deposed database runs on until its site is needed again.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use anyhow::{Result, bail, ensure};
use rand::RngExt;
use rand::seq::SliceRandom;
use serde_json::Value;
use snapdex_protocol::failover::FailoverReport;

use super::postgres::ending_the_relay;
use super::{FaultInjector, names, ways, without};
use crate::promises::history::{
    Micros, ProcessFaultState, ReadChannel, Restore, Takeover, TimeSpan, TransactionOutcome,
};
use crate::promises::run::client::Client;
use crate::promises::run::{Fault, HASTY, PROBE, PROBE_LANE, SHORT_LANES, sites};
use crate::{Process, wait_for};

/// What becomes of the old database during a promotion.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Dead,
    Restarted,
    Paused,
    Alive,
    /// It is cut off together with a node, so neither hears of the successor.
    CutOff,
}

impl Fate {
    fn of(fault: Fault) -> Fate {
        match fault {
            Fault::PromoteOverDead => Fate::Dead,
            Fault::PromoteOverRestarted => Fate::Restarted,
            Fault::PromoteOverPaused => Fate::Paused,
            Fault::PromoteOverCutOff => Fate::CutOff,
            _ => Fate::Alive,
        }
    }
}

impl<'a> FaultInjector<'a> {
    /// The faults of one round: two promotions, each followed by a copy and an ordinary fault.
    pub fn draw_failover_round(&mut self) -> Vec<Fault> {
        use Fault::*;
        let mut promotions = self.shared.plan.faults();
        promotions.shuffle(&mut self.rng);
        let mut copies = [RecycledAddress, StagingCopy];
        copies.shuffle(&mut self.rng);
        let ordinary = [KillLeader, KillAll, MapLeader, IsolateLeader, EmptyDisk, OlderDisk, Storm];
        let steps = promotions.into_iter().zip(copies);
        steps.flat_map(|(promotion, copy)| [promotion, copy, self.pick(&ordinary)]).collect()
    }

    pub(super) fn fail_over(&mut self, fault: Fault) -> Result<()> {
        let shared = self.shared;
        let old = self.cluster.stores();
        let home = sites::of(old[0]);
        let site = (home + self.rng.random_range(1..sites::HOMES)) % sites::HOMES;
        let new = self.clear_site(site)?;
        self.note(fault, &[&format!("from site {home} to site {site}")]);
        if shared.plan.postgres {
            self.start_standby(old[0], new[0])?;
        }
        let outcome = self.beside_stragglers(|it| it.hand_over(Fate::of(fault), &old, &new));
        self.archive.left_sites.insert(home, false);
        self.archive.left_sites.remove(&site);
        outcome
    }

    /// Has `hand_over` change the database, while some clients stay with the old one.
    pub(super) fn beside_stragglers(
        &mut self,
        hand_over: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let shared = self.shared;
        let from = shared.now();
        let generations = self.generations()?;
        let is_over = AtomicBool::new(false);
        let outcome = thread::scope(|scope| {
            for seed in [self.rng.random(), self.rng.random()] {
                let mut straggler = Client::new(shared, seed, HASTY);
                straggler.stay_with_this_database();
                let is_over = &is_over;
                scope.spawn(move || {
                    while !is_over.load(Ordering::SeqCst) {
                        straggler.straggle();
                    }
                });
            }
            let outcome = ending_the_relay(shared, || hand_over(self));
            is_over.store(true, Ordering::SeqCst);
            outcome
        });
        let outcome = outcome.and_then(|()| self.progress(&[])).and_then(|()| {
            if shared.plan.postgres {
                ensure!(self.generations()? == generations, "the promotion cost a rebuild");
                self.note_reported_loss()?;
            }
            Ok(())
        });
        let span = shared.since(from);
        let mut record = shared.record();
        record.recoveries.push(span);
        record.takeovers.push(Takeover::within(span));
        outcome
    }

    fn hand_over(&mut self, fate: Fate, old: &[&'a Process], new: &[&'a Process]) -> Result<()> {
        let shared = self.shared;
        let old_names = names(old.iter().copied());
        let copied = match shared.plan.postgres {
            true => self.promote(fate, old[0], new[0])?,
            false => self.copy_for_a_move(fate, old, new)?,
        };
        self.turn_to(new, copied, None);
        if fate == Fate::Restarted && self.rng.random() {
            self.start_stopped(old)?;
        }
        if fate != Fate::CutOff && self.rng.random_bool(0.4) {
            self.gust(&self.nodes(), &self.members())?;
        }
        if !shared.plan.postgres {
            self.adopt(new[0], fate == Fate::Dead)?;
        }
        self.wait_for_first_commit()?;
        match fate {
            Fate::Restarted => self.start_stopped(old)?,
            Fate::Paused => old_names.iter().try_for_each(|name| self.resume(name))?,
            _ => {}
        }
        thread::sleep(HASTY);
        self.idle(1500);
        self.heal();
        old_names.iter().filter(|_| fate == Fate::CutOff).for_each(|name| {
            self.mark(name, ProcessFaultState::Sound);
        });
        shared.wait_for_green()
    }

    /// Has clients turn to a successor, which was `copied` from the old database.
    pub(super) fn turn_to(
        &self,
        new: &[&Process],
        copied: TimeSpan,
        promoted_after: Option<Micros>,
    ) {
        // Clients read both under this lock.
        let mut record = self.shared.record();
        let at = self.shared.now();
        record.restores.push(Restore {
            backup: Some(copied),
            at,
            is_failover: true,
            promoted_after,
        });
        self.cluster.choose_stores(new);
    }

    pub(super) fn wait_for_first_commit(&mut self) -> Result<()> {
        wait_for("a commit by the successor", || {
            if !self.shared.plan.postgres {
                self.accept_loss_if_asked()?;
            }
            ensure!(self.probe.write(&[PROBE_LANE], PROBE) == TransactionOutcome::Acknowledged);
            Ok(())
        })
    }

    fn generations(&self) -> Result<Vec<Value>> {
        let status = wait_for("the status", || self.status())?;
        let indexes = status["indexes"].as_array().into_iter().flatten();
        Ok(indexes.map(|index| index["generation"].clone()).collect())
    }

    /// Records the most commits that the status admits to have been lost by the last failover.
    fn note_reported_loss(&self) -> Result<()> {
        let report = wait_for("the lost commits to be counted", || {
            let report = self.status()?["replication"]["last_failover"].take();
            let report: FailoverReport = serde_json::from_value(report)?;
            ensure!(report.is_complete, "{report}");
            Ok(report)
        })?;
        let mut record = self.shared.record();
        let history = record.restores.len() - 1;
        record.reported_losses.insert(history, report.lost_commits + report.transactions_in_doubt);
        Ok(())
    }

    /// Starts a standby from a base backup, and waits until it can take over.
    fn start_standby(&mut self, primary: &Process, standby: &Process) -> Result<()> {
        self.cluster.sql()?.run(
            "SELECT pg_create_physical_replication_slot('successor', true)
             WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = 'successor')",
        )?;
        self.take_base_backup(
            primary,
            &standby.dir,
            &["--write-recovery-conf", "--slot=successor"],
        )?;
        self.restart(&standby.name)?;
        self.wait_until_it_can_take_over(standby)
    }

    pub(super) fn wait_until_it_can_take_over(&self, standby: &Process) -> Result<()> {
        let address = peer_address(standby)?;
        wait_for("the standby to be ready", || {
            let standbys = &self.status()?["replication"]["standbys"];
            let mut each = standbys.as_array().into_iter().flatten();
            ensure!(
                each.any(|it| it["address"] == address && it["can_take_over"] == true),
                "{standbys}"
            );
            Ok(())
        })
    }

    /// Returns a moment before which the standbys have every commit.
    pub(super) fn wait_for_replay(&self, standbys: &[&Process]) -> Result<Micros> {
        let from = self.shared.now();
        let end = self.cluster.sql()?.value("SELECT pg_current_wal_insert_lsn()")?;
        for standby in standbys {
            let mut sql = self.cluster.sql_on(&standby.name)?;
            wait_for("the standby to catch up", || {
                ensure!(sql.value(&format!("SELECT pg_last_wal_replay_lsn() >= '{end}'"))? == "t");
                Ok(())
            })?;
        }
        Ok(from)
    }

    /// Returns a span before which the standby has every commit, and after which it has none.
    fn promote(&mut self, fate: Fate, primary: &Process, standby: &Process) -> Result<TimeSpan> {
        let mut successor = self.cluster.sql_on(&standby.name)?;
        let from = self.wait_for_replay(&[standby])?;
        if self.rng.random() {
            // It falls behind, so the index gets commits that it lacks.
            successor.run("ALTER SYSTEM SET primary_conninfo = ''")?;
            successor.run("SELECT pg_reload_conf()")?;
            self.idle(1000);
        }
        let name = primary.name.as_str();
        match fate {
            Fate::Dead | Fate::Restarted => self.stop(&[primary])?,
            Fate::Paused => self.pause(name)?,
            Fate::CutOff => {
                let side = [name, self.pick(&self.nodes())];
                let mut rest = without(&self.members(), &side);
                rest.push(&standby.name);
                self.cut([ways(&side, &rest), ways(&rest, &side)].concat());
            }
            Fate::Alive => {}
        }
        ensure!(successor.value("SELECT pg_promote(wait_seconds => 120)")? == "t");
        Ok(self.shared.since(from))
    }

    /// Copies the stores while they are stopped, and starts the copies. It returns when they were stopped.
    fn copy_for_a_move(
        &mut self,
        fate: Fate,
        old: &[&Process],
        new: &[&Process],
    ) -> Result<TimeSpan> {
        let copied = self.copy_stopped(old, new)?;
        if matches!(fate, Fate::Paused | Fate::Alive) {
            self.start_stopped(old)?;
            self.progress(&[])?;
        }
        if fate == Fate::Paused {
            old.iter().try_for_each(|store| self.pause(&store.name))?;
        }
        self.start_stopped(new)?;
        Ok(copied)
    }

    /// Gives commits up only when told to, which must not happen if the old stores have stayed down.
    fn adopt(&self, store: &Process, is_whole: bool) -> Result<()> {
        let address = peer_address(store)?;
        wait_for("the adoption", || match self.shared.command(&["adopt", &address]) {
            Err(refusal) if !is_whole && refusal.to_string().contains("--accept-loss") => {
                self.shared.command(&["adopt", &address, "--accept-loss"])
            }
            Err(refusal) => bail!(refusal),
            Ok(()) => Ok(()),
        })
    }
}

impl Client<'_> {
    /// Writes or searches once, as an application would that has not heard of the failover.
    fn straggle(&mut self) {
        if self.rng.random_bool(0.7) {
            let lane = self.rng.random_range(0..SHORT_LANES);
            self.write(&[lane], PROBE);
        } else if self.connect() {
            _ = self.read_fresh(ReadChannel::Search);
        }
        self.think(50);
    }
}

pub(super) fn peer_address(store: &Process) -> Result<String> {
    Ok(format!("127.0.0.1:{}", store.peer_port()?))
}
