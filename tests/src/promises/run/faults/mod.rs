//! Injects each fault into a green cluster, and then undoes it.
//!
//! A fault that leaves every majority connected stays until the rest of the cluster has committed a write
//! and answered a search. Other faults stay for a time that the seed determines. In both cases the cluster
//! must then turn green again.
//!
//! The simplest faults are here. The others are in [`network_faults`], [`disks`], [`persistent`], [`membership`],
//! [`histories`], [`failovers`], [`copies`] and [`postgres`]. [`primitives`] has the actions that all of them are
//! composed of.

mod copies;
mod disks;
mod failovers;
mod histories;
mod managed;
mod membership;
mod network_faults;
mod persistent;
mod postgres;
mod primitives;
mod under_patroni;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::Ordering;
use std::thread;

use anyhow::{Context, Result, ensure};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::client::{Client, SharedRunState};
use super::elections;
use super::network::{DirectedLink, ProxyNetwork};
use super::{Fault, HASTY, PATIENT, PROBE, PROBE_LANE, build_index};
use crate::promises::history::{ProcessFaultState, Takeover};
use crate::{Cluster, FaultShim, Process, TIMEOUT, wait_for};

pub struct FaultInjector<'a> {
    pub shared: &'a SharedRunState<'a>,
    cluster: &'a Cluster,
    network: &'a ProxyNetwork,
    machines: &'a FaultShim,
    /// Draws the faults. Nothing that depends on timing touches it.
    pub rng: StdRng,
    probe: Client<'a>,
    archive: histories::Archive,
}

impl<'a> FaultInjector<'a> {
    pub fn new(
        shared: &'a SharedRunState<'a>,
        network: &'a ProxyNetwork,
        machines: &'a FaultShim,
    ) -> Self {
        let rng = StdRng::seed_from_u64(shared.plan.seed);
        let probe = Client::new(shared, 0, HASTY);
        let cluster = shared.cluster;
        let archive = histories::Archive::default();
        let injector = FaultInjector { shared, cluster, network, machines, rng, probe, archive };
        for process in shared.cluster.processes() {
            let condition =
                if process.is_alive() { ProcessFaultState::Sound } else { ProcessFaultState::Down };
            injector.mark(&process.name, condition);
        }
        injector
    }

    pub fn inject(&mut self, fault: Fault) -> Result<()> {
        let cluster = self.cluster;
        let mut all = self.members();
        all.shuffle(&mut self.rng);
        let one = all[0];
        let leader = self.store_leader()?;
        let mut nodes = self.nodes();
        nodes.shuffle(&mut self.rng);
        // PostgreSQL has no peer to give it back what it has lost.
        let loser = if self.is_postgres(one) { nodes[0] } else { one };
        let losses_before = self.losses()?;
        let (from, elections_before) = (self.shared.now(), elections(self.cluster)?);
        match fault {
            Fault::KillEach => all.iter().try_for_each(|name| self.kill_one(fault, name)),
            Fault::KillOne => self.kill_one(fault, one),
            Fault::KillLeader => self.kill_one(fault, leader),
            Fault::KillRelay if let Some(it) = cluster.connector() => {
                self.kill_one(fault, &it.name)
            }
            Fault::PauseRelay if let Some(it) = cluster.connector() => {
                self.pause_one(fault, &it.name)
            }
            Fault::KillSeveral => {
                let several = &all[..self.rng.random_range(2..all.len())];
                self.note(fault, several);
                several.iter().try_for_each(|name| self.kill(name))?;
                self.restart_slowly(several)
            }
            Fault::KillAll => {
                self.note(fault, &all);
                self.kill_all()?;
                self.restart_slowly(&all)
            }
            Fault::Storm => (0..8).try_for_each(|_| self.gust(&all, &all)),
            Fault::PauseOne => self.pause_one(fault, one),
            Fault::PauseLeader => self.pause_one(fault, leader),
            Fault::EmptyDisk => {
                self.note(fault, &[loser]);
                self.kill(loser).and_then(|()| cluster.wipe(loser))?;
                self.restart_slowly(&[loser])
            }
            Fault::OlderDisk => self.restore(loser),
            Fault::FaultDuringCatchUp => {
                self.note(fault, &[loser]);
                self.kill(loser).and_then(|()| cluster.wipe(loser))?;
                self.restart(loser)?;
                let peers = self.peers_of(loser);
                self.idle(150);
                (0..3).try_for_each(|_| self.gust(&peers, &all))
            }
            Fault::NoShardMajority => self.outage(fault, &nodes[1..]),
            Fault::NoStoreMajority => {
                self.outage(fault, &without(&names(cluster.stores()), &[leader]))
            }
            Fault::Isolate => self.isolate(fault, &[one], &all),
            Fault::IsolateLeader => self.isolate(fault, &[leader, nodes[0]], &all),
            Fault::OneWay => {
                let one = [if self.rng.random_bool(0.3) { leader } else { one }];
                let (from, to) =
                    if self.rng.random() { (&one[..], &all[..]) } else { (&all[..], &one[..]) };
                self.cut_for_a_time(fault, ways(from, to))
            }
            Fault::RandomCuts => {
                let mut ways = ways(&all, &all);
                ways.retain(|_| self.rng.random_bool(0.25));
                self.cut_for_a_time(fault, ways)
            }
            Fault::Rebuild => self.rebuild(one),
            Fault::IdleThenCrash => self.idle_then_crash(),
            Fault::MapLeader => self.strike_map_leader(leader, &all),
            Fault::DeposedLeader => self.deposed_leader(leader, nodes[0], &all),
            Fault::Delay | Fault::Loss => self.bad_ways(fault, &all),
            Fault::ClockJumps => self.clock_jumps(leader, &all),
            Fault::HangUps => self.hang_ups(),
            Fault::PowerCut => self.power_cut(&all),
            Fault::Blackout => self.cut_power(fault, &all),
            Fault::StaleDiskElection => self.stale_disk_election(&all),
            Fault::DamageDown => self.damage_down(),
            Fault::DamageRunning => self.damage_running(),
            Fault::BadDisk => self.bad_disk(),
            Fault::BadDisks => self.bad_disks(&nodes),
            Fault::LoseShard | Fault::LoseNodes => self.lose_every_copy(fault, &nodes),
            Fault::Reshard | Fault::Remap => self.rebuild_in_place(fault),
            Fault::Drain | Fault::Remove | Fault::AbandonNode => self.swap_nodes(fault),
            Fault::OnBadNetwork => self.conditions(&all),
            Fault::PileUp => self.pile_up(&nodes, &all),
            Fault::PartialCut => self.partial_cut(&all),
            Fault::SlowMember => self.slow_member(&all),
            Fault::RestartWhileDown => self.restart_while_down(),
            Fault::TwoLostDisks => self.lose_two_disks(&all),
            Fault::StalePairingPromise => self.stale_pairing_promise(&all),
            Fault::RelayedSnapshots => self.relayed_snapshots(leader, &nodes, &all),
            Fault::RollingRestart => self.restart_in_turn(&all),
            Fault::Backup => self.back_up(),
            Fault::Restore => self.restore_database(),
            Fault::Reload => self.reload(),
            Fault::EarlierFolder => self.bring_back_a_folder(),
            Fault::RecycledAddress => self.recycle_address(),
            Fault::StagingCopy => self.stage_a_copy(),
            _ if fault.needs_a_connector() => self.strike_managed(fault),
            _ if fault.needs_patroni() => self.strike_under_patroni(fault),
            _ if fault.is_promotion() => self.fail_over(fault),
            _ => self.strike_postgres(fault, leader, &all),
        }
        .and_then(|()| self.recover())
        .and_then(|()| {
            // The automatic rebuild would otherwise hide a fault that should have lost nothing.
            let losses = self.losses()?;
            // Only the database's leader had what the surviving replica missed. Without it the index is
            // rebuilt, and older snapshots are refused.
            let new_losses = Vec::from_iter(losses.iter().filter(|it| !losses_before.contains(it)));
            // Each line begins with its time.
            if let (Fault::TwoLostDisks, &[loss]) = (fault, &new_losses[..])
                && elections(self.cluster)?
                    .iter()
                    .any(|it| !elections_before.contains(it) && it < loss)
            {
                self.shared.record().takeovers.push(Takeover::within(self.shared.since(from)));
                return Ok(());
            }
            let is_expected = matches!(fault, Fault::LoseShard | Fault::LoseNodes | Fault::Restore)
                || matches!(fault, Fault::LoseSlot | Fault::SwapWithDead | Fault::SwapWithAlive)
                || fault.is_promotion();
            ensure!(is_expected || losses == losses_before, "an index was lost: {losses:?}");
            Ok(())
        })
        .with_context(|| format!("after {fault:?}, at {}", self.shared.now()))
    }

    /// What the database has logged each time that it gave an index up.
    fn losses(&self) -> Result<Vec<String>> {
        let mut losses = Vec::new();
        for store in self.cluster.stores().into_iter().chain(self.cluster.connectors()) {
            let log = self.cluster.log(&store.name)?;
            let is_loss =
                |line: &&str| line.contains("] is lost: ") || line.contains("slot was lost");
            losses.extend(log.lines().filter(is_loss).map(String::from));
        }
        Ok(losses)
    }

    /// Waits until the cluster is green and at work.
    pub fn recover(&mut self) -> Result<()> {
        let restarts = self.shared.note_incarnation_restarts()?;
        self.shared.wait_for_green()?;
        self.progress(&[])?;
        if self.shared.plan.has_reports() {
            self.wait_until_nobody_is_blamed()?;
        }
        self.idle(700);
        let relay = self.sight_relay()?;
        if self.shared.note_incarnation_restarts()? > restarts {
            return self.recover();
        }
        self.shared.postgres(|it| it.relays.extend(relay));
        self.shared.note_cache_hits();
        Ok(())
    }

    fn kill_one(&mut self, fault: Fault, name: &str) -> Result<()> {
        self.shared.wait_for_green()?;
        self.note(fault, &[name]);
        self.kill(name)?;
        if self.rng.random_bool(0.7) {
            self.progress(&[name])?;
            self.idle(1000);
        }
        self.restart(name)
    }

    fn restart_in_turn(&mut self, all: &[&str]) -> Result<()> {
        for name in Vec::from_iter(all.iter().filter(|name| !self.is_postgres(name))) {
            self.shared.wait_for_green()?;
            self.note(Fault::RollingRestart, &[name]);
            self.cluster.terminate(name)?;
            self.mark(name, ProcessFaultState::Down);
            if self.rng.random() {
                self.progress(&[name])?;
            }
            self.restart(name)?;
        }
        Ok(())
    }

    fn pause_one(&mut self, fault: Fault, name: &str) -> Result<()> {
        self.note(fault, &[name]);
        self.pause(name)?;
        let progress = self.progress(&[name]);
        self.idle(1500);
        self.resume(name).and(progress)
    }

    fn restart_slowly(&mut self, names: &[&str]) -> Result<()> {
        names.iter().try_for_each(|name| {
            self.idle(400);
            self.restart(name)
        })
    }

    /// Kills, pauses or cuts off one of `among` for a moment.
    fn gust(&mut self, among: &[&str], all: &[&str]) -> Result<()> {
        let name = *among.choose(&mut self.rng).context("there are no processes")?;
        let kind = *["kill", "kill", "pause", "cut"].choose(&mut self.rng).unwrap_or(&"kill");
        self.strike(Fault::Storm, kind, name, all)
    }

    fn strike(&mut self, fault: Fault, kind: &str, name: &str, all: &[&str]) -> Result<()> {
        self.note(fault, &[kind, name]);
        match kind {
            "kill" => self.kill(name).and_then(|()| self.restart(name))?,
            "pause" => self.pause(name)?,
            _ => self.cut([ways(&[name], all), ways(all, &[name])].concat()),
        }
        self.idle(1200);
        self.heal();
        self.resume(name)
    }

    /// Gives a process the last copy that was made of its folder, in this fault or an earlier one.
    fn restore(&mut self, name: &str) -> Result<()> {
        let copy = self.older_copy(name)?;
        self.note(Fault::OlderDisk, &[name]);
        self.kill(name).and_then(|()| self.cluster.wipe(name))?;
        copy_folder(&copy, &self.cluster.process(name)?.dir)?;
        self.restart_slowly(&[name])
    }

    /// A copy of a process's folder, made now or in an earlier fault. It leaves the cluster green.
    fn older_copy(&mut self, name: &str) -> Result<PathBuf> {
        let dir = &self.cluster.process(name)?.dir;
        let copy = self.cluster.dir().join(format!("{name}.copy"));
        if self.rng.random() || !copy.exists() {
            self.note(Fault::OlderDisk, &["copying", name]);
            _ = fs::remove_dir_all(&copy);
            self.kill(name)?;
            copy_folder(dir, &copy)?;
            self.restart(name)?;
            self.recover()?;
            self.idle(2000);
            self.shared.wait_for_green()?;
        }
        Ok(copy)
    }

    /// Stops processes without which nothing may commit, and tries to commit.
    fn outage(&mut self, fault: Fault, names: &[&str]) -> Result<()> {
        let kill = self.rng.random_bool(0.6);
        let witness = self.witness();
        self.note(fault, &[&[if kill { "kill" } else { "pause" }], names].concat());
        names.iter().try_for_each(|it| if kill { self.kill(it) } else { self.pause(it) })?;
        self.hold_outage(witness, |this| {
            names.iter().try_for_each(|it| if kill { this.restart(it) } else { this.resume(it) })
        })
    }

    /// A patient client with a session, to try a commit during an outage.
    fn witness(&mut self) -> Client<'a> {
        let mut witness = Client::new(self.shared, self.rng.random(), PATIENT);
        witness.connect();
        witness
    }

    /// Records that nothing may commit from now until `undo` is called, a few seconds later.
    fn hold_outage(
        &mut self,
        mut witness: Client,
        undo: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let shared = self.shared;
        let from = self.shared.now();
        thread::scope(|scope| {
            scope.spawn(move || witness.write(&[PROBE_LANE], PROBE));
            thread::sleep(HASTY);
            let most_ms = if self.rng.random_bool(0.2) { 14_000 } else { 1000 };
            self.idle(most_ms);
            shared.record().outages.push(shared.since(from));
            undo(self)
        })
    }

    fn isolate(&mut self, fault: Fault, side: &[&str], all: &[&str]) -> Result<()> {
        let rest = without(all, side);
        self.note(fault, side);
        self.cut([ways(side, &rest), ways(&rest, side)].concat());
        let progress = self.progress(side);
        self.idle(2500);
        self.heal();
        progress
    }

    fn cut_for_a_time(&mut self, fault: Fault, ways: Vec<DirectedLink>) -> Result<()> {
        let described: Vec<_> = ways.iter().map(|(from, to)| format!("{from}>{to}")).collect();
        self.note(fault, &described.iter().map(String::as_str).collect::<Vec<_>>());
        self.cut(ways);
        thread::sleep(HASTY);
        self.idle(3000);
        self.heal();
        Ok(())
    }

    fn rebuild(&mut self, victim: &str) -> Result<()> {
        let plan = self.shared.plan;
        let shared = self.shared;
        let from = self.shared.now();
        let mut builder = Client::new(shared, self.rng.random(), TIMEOUT);
        self.note(Fault::Rebuild, &[victim]);
        shared.unindexed.store(true, Ordering::SeqCst);
        let dropped = wait_for("the index to be dropped", || {
            ensure!(builder.connect(), "no store gives a session");
            match builder.try_sql("SELECT snapdex.drop_index('items')") {
                Err(refusal) if !refusal.is("42P01") => anyhow::bail!("{refusal:?}"),
                _ => Ok(()),
            }
        });
        let built = dropped.and_then(|()| {
            thread::scope(|scope| {
                let built = scope.spawn(move || build_index(&mut builder, plan));
                self.idle(400);
                self.kill(victim).and_then(|()| self.restart_slowly(&[victim]))?;
                built.join().ok().context("the builder panicked")?
            })
        });
        shared.record().rebuilds.push(shared.since(from));
        shared.record().mappings.push((shared.since(from), false));
        built
    }

    /// Lets the cluster come to rest, perhaps cleans it, and strikes before the clients are back.
    fn idle_then_crash(&mut self) -> Result<()> {
        let wide = self.shared.plan.is_wide();
        self.note(Fault::IdleThenCrash, &[]);
        self.shared.resting.store(true, Ordering::SeqCst);
        // Giving space back is most likely to go wrong for want of a sync, and may take 30 s to begin.
        let blackout = wide && self.rng.random();
        if blackout {
            self.members().iter().try_for_each(|name| self.machines.watch(name))?;
        }
        thread::sleep(3 * HASTY);
        if self.rng.random() {
            self.probe.clean();
        }
        self.idle(if wide { 35_000 } else { 15_000 });
        let fault_events = [Fault::KillAll, Fault::KillLeader, Fault::EmptyDisk, Fault::OlderDisk];
        let fault_event = fault_events[self.rng.random_range(0..fault_events.len())];
        let struck = self.inject(if blackout { Fault::Blackout } else { fault_event });
        self.shared.resting.store(false, Ordering::SeqCst);
        struck
    }
}

/// Copies a folder that nothing is writing to.
pub fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    let copied = Command::new("cp").arg("-a").arg(from).arg(to).status()?;
    ensure!(copied.success(), "cannot copy {}", from.display());
    Ok(())
}

fn names<'a>(processes: impl IntoIterator<Item = &'a Process>) -> Vec<&'a str> {
    processes.into_iter().map(|process| process.name.as_str()).collect()
}

fn without<'a>(names: &[&'a str], left_out: &[&str]) -> Vec<&'a str> {
    names.iter().copied().filter(|name| !left_out.contains(name)).collect()
}

fn ways(from: &[&str], to: &[&str]) -> Vec<DirectedLink> {
    let pairs = from.iter().flat_map(|from| to.iter().map(move |to| (*from, *to)));
    pairs.filter(|(from, to)| from != to).map(|(from, to)| (from.into(), to.into())).collect()
}
