//! Does each fault to a green cluster, and undoes it.
//!
//! A fault that leaves every majority in touch is held until the rest of the cluster has committed
//! a write and answered a search. The others are held for a time that the seed draws. Either way
//! the cluster must then turn green again.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering;
use std::thread;

use anyhow::{Context, Result, ensure};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::client::{Client, Shared};
use super::network::{Network, Way};
use super::{Fault, HASTY, PATIENT, PROBE, PROBE_LANE, Plan, build_index};
use crate::promises::record::{Outcome, Via};
use crate::{Cluster, PATIENCE, Process, wait_for};

pub struct Saboteur<'a> {
    plan: &'a Plan,
    shared: &'a Shared<'a>,
    cluster: &'a Cluster,
    network: &'a Network,
    /// Draws the faults. Nothing that depends on timing touches it.
    pub dice: StdRng,
    probe: Client<'a>,
}

impl<'a> Saboteur<'a> {
    pub fn new(plan: &'a Plan, shared: &'a Shared<'a>, network: &'a Network) -> Self {
        let (dice, probe) = (StdRng::seed_from_u64(plan.seed), Client::new(shared, 0, HASTY));
        Saboteur { plan, shared, cluster: shared.cluster, network, dice, probe }
    }

    pub fn inject(&mut self, fault: Fault) -> Result<()> {
        let (cluster, mut all) = (self.cluster, names(self.cluster.processes()));
        all.shuffle(&mut self.dice);
        let (one, leader) = (all[0], &cluster.store_leader()?);
        let mut nodes = names(cluster.nodes());
        nodes.shuffle(&mut self.dice);
        match fault {
            Fault::KillEach => all.iter().try_for_each(|name| self.kill_one(fault, name)),
            Fault::KillOne => self.kill_one(fault, one),
            Fault::KillLeader => self.kill_one(fault, leader),
            Fault::KillSeveral => {
                let several = &all[..self.dice.random_range(2..all.len())];
                self.note(fault, several);
                several.iter().try_for_each(|name| cluster.kill(name))?;
                self.restart_slowly(several)
            }
            Fault::KillAll => {
                self.note(fault, &all);
                cluster.kill_all()?;
                self.restart_slowly(&all)
            }
            Fault::Storm => (0..8).try_for_each(|_| self.gust(&all, &all)),
            Fault::PauseOne => self.pause_one(fault, one),
            Fault::PauseLeader => self.pause_one(fault, leader),
            Fault::EmptyDisk => {
                self.note(fault, &[one]);
                cluster.kill(one).and_then(|()| cluster.wipe(one))?;
                self.restart_slowly(&[one])
            }
            Fault::OlderDisk => self.restore(one),
            Fault::Relapse => {
                self.note(fault, &[one]);
                cluster.kill(one).and_then(|()| cluster.wipe(one))?;
                cluster.restart(one)?;
                let role = cluster.process(one)?.role;
                let peers = names(cluster.processes().iter().filter(|it| it.role == role));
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
                let one = [if self.dice.random_bool(0.3) { leader } else { one }];
                let (from, to) =
                    if self.dice.random() { (&one[..], &all[..]) } else { (&all[..], &one[..]) };
                self.cut_for_a_time(fault, ways(from, to))
            }
            Fault::Tangle => {
                let mut ways = ways(&all, &all);
                ways.retain(|_| self.dice.random_bool(0.25));
                self.cut_for_a_time(fault, ways)
            }
            Fault::Rebuild => self.rebuild(one),
            Fault::Lull => self.lull(),
        }
        .and_then(|()| self.recover())
        .with_context(|| format!("after {fault:?}, at {}", self.shared.now()))
    }

    /// Waits until the cluster is green and at work.
    pub fn recover(&mut self) -> Result<()> {
        self.cluster.wait_for_green()?;
        self.progress(&[])?;
        self.idle(700);
        Ok(())
    }

    fn kill_one(&mut self, fault: Fault, name: &str) -> Result<()> {
        self.cluster.wait_for_green()?;
        self.note(fault, &[name]);
        self.cluster.kill(name)?;
        if self.dice.random_bool(0.7) {
            self.progress(&[name])?;
            self.idle(1000);
        }
        self.cluster.restart(name)
    }

    fn pause_one(&mut self, fault: Fault, name: &str) -> Result<()> {
        self.note(fault, &[name]);
        self.cluster.pause(name)?;
        let progress = self.progress(&[name]);
        self.idle(1500);
        self.cluster.resume(name).and(progress)
    }

    fn restart_slowly(&mut self, names: &[&str]) -> Result<()> {
        names.iter().try_for_each(|name| {
            self.idle(400);
            self.cluster.restart(name)
        })
    }

    /// Kills, pauses or cuts off one of `among` for a moment.
    fn gust(&mut self, among: &[&str], all: &[&str]) -> Result<()> {
        let name = *among.choose(&mut self.dice).context("there are no processes")?;
        let kind = *["kill", "kill", "pause", "cut"].choose(&mut self.dice).unwrap_or(&"kill");
        self.note(Fault::Storm, &[kind, name]);
        match kind {
            "kill" => self.cluster.kill(name).and_then(|()| self.cluster.restart(name))?,
            "pause" => self.cluster.pause(name)?,
            _ => self.network.cut([ways(&[name], all), ways(all, &[name])].concat()),
        }
        self.idle(1200);
        self.network.heal(self.dice.random());
        self.cluster.resume(name)
    }

    /// Gives a process the last copy that was made of its folder, in this fault or an earlier one.
    fn restore(&mut self, name: &str) -> Result<()> {
        let (cluster, dir) = (self.cluster, &self.cluster.process(name)?.dir);
        let copy = cluster.dir().join(format!("{name}.copy"));
        if self.dice.random() || !copy.exists() {
            self.note(Fault::OlderDisk, &["copying", name]);
            _ = fs::remove_dir_all(&copy);
            cluster.kill(name)?;
            copy_folder(dir, &copy)?;
            cluster.restart(name)?;
            self.recover()?;
            self.idle(2000);
            cluster.wait_for_green()?;
        }
        self.note(Fault::OlderDisk, &[name]);
        cluster.kill(name).and_then(|()| cluster.wipe(name))?;
        copy_folder(&copy, dir)?;
        self.restart_slowly(&[name])
    }

    /// Stops processes without which nothing may commit, and tries to commit.
    fn outage(&mut self, fault: Fault, names: &[&str]) -> Result<()> {
        let (cluster, shared, kill) = (self.cluster, self.shared, self.dice.random_bool(0.6));
        let mut witness = Client::new(shared, self.dice.random(), PATIENT);
        witness.connect();
        self.note(fault, &[&[if kill { "kill" } else { "pause" }], names].concat());
        names.iter().try_for_each(|it| if kill { cluster.kill(it) } else { cluster.pause(it) })?;
        // A signal is not delivered at the instant that it is sent.
        names.iter().filter(|_| !kill).try_for_each(|name| wait_until_stopped(cluster, name))?;
        let from = shared.now();
        thread::scope(|scope| {
            scope.spawn(move || witness.write(&[PROBE_LANE], PROBE));
            thread::sleep(HASTY);
            let most_ms = if self.dice.random_bool(0.2) { 14_000 } else { 1000 };
            self.idle(most_ms);
            shared.record().outages.push(shared.since(from));
            names
                .iter()
                .try_for_each(|it| if kill { cluster.restart(it) } else { cluster.resume(it) })
        })
    }

    fn isolate(&mut self, fault: Fault, side: &[&str], all: &[&str]) -> Result<()> {
        let rest = without(all, side);
        self.note(fault, side);
        self.network.cut([ways(side, &rest), ways(&rest, side)].concat());
        let progress = self.progress(side);
        self.idle(2500);
        self.network.heal(self.dice.random());
        progress
    }

    fn cut_for_a_time(&mut self, fault: Fault, ways: Vec<Way>) -> Result<()> {
        let described: Vec<_> = ways.iter().map(|(from, to)| format!("{from}>{to}")).collect();
        self.note(fault, &described.iter().map(String::as_str).collect::<Vec<_>>());
        self.network.cut(ways);
        thread::sleep(HASTY);
        self.idle(3000);
        self.network.heal(self.dice.random());
        Ok(())
    }

    fn rebuild(&mut self, victim: &str) -> Result<()> {
        let (plan, shared, from) = (self.plan, self.shared, self.shared.now());
        let mut builder = Client::new(shared, self.dice.random(), PATIENCE);
        self.note(Fault::Rebuild, &[victim]);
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
                self.cluster.kill(victim).and_then(|()| self.restart_slowly(&[victim]))?;
                built.join().ok().context("the builder panicked")?
            })
        });
        shared.record().rebuilds.push(shared.since(from));
        built
    }

    /// Lets the cluster come to rest, perhaps cleans it, and strikes before the clients are back.
    fn lull(&mut self) -> Result<()> {
        self.note(Fault::Lull, &[]);
        self.shared.resting.store(true, Ordering::SeqCst);
        thread::sleep(3 * HASTY);
        if self.dice.random() {
            self.probe.clean();
        }
        self.idle(15_000);
        let blows = [Fault::KillAll, Fault::KillLeader, Fault::EmptyDisk, Fault::OlderDisk];
        let blow = blows[self.dice.random_range(0..blows.len())];
        let struck = self.inject(blow);
        self.shared.resting.store(false, Ordering::SeqCst);
        struck
    }

    /// Waits for a commit, and for an answer from each node that is not `away`.
    fn progress(&mut self, away: &[&str]) -> Result<()> {
        wait_for(&format!("a commit without {away:?}"), || {
            self.probe.session = None;
            let outcome = self.probe.write(&[PROBE_LANE], PROBE);
            ensure!(outcome == Outcome::Acknowledged, "the last attempt was {outcome:?}");
            Ok(())
        })?;
        let nodes = names(self.cluster.nodes()).into_iter().enumerate();
        nodes.filter(|(_, name)| !away.contains(name)).try_for_each(|(node, name)| {
            wait_for(&format!("an answer from {name} without {away:?}"), || {
                let reply = self.probe.read_fresh(Via::Http(node));
                reply.map(drop).map_err(|refusal| anyhow::anyhow!("{refusal:?}"))
            })
        })
    }

    fn idle(&mut self, most_ms: u64) {
        thread::sleep(std::time::Duration::from_millis(self.dice.random_range(0..=most_ms)));
    }

    fn note(&self, fault: Fault, details: &[&str]) {
        let clock = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() % 86_400.0;
        let (hours, minutes) = (clock as u64 / 3600, clock as u64 / 60 % 60);
        let clock = format!("{hours:02}:{minutes:02}:{:06.3}", clock % 60.0);
        let line = format!("{} ({clock} UTC) {fault:?} {}", self.shared.now(), details.join(" "));
        self.shared.record().faults.push(line);
    }
}

/// Copies a folder that nothing is writing to.
pub fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    let copied = Command::new("cp").arg("-a").arg(from).arg(to).status()?;
    ensure!(copied.success(), "cannot copy {}", from.display());
    Ok(())
}

fn wait_until_stopped(cluster: &Cluster, name: &str) -> Result<()> {
    let pid = cluster.process(name)?.pid()?;
    wait_for("a process to stop", || {
        for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
            let status = fs::read_to_string(thread?.path().join("status"))?;
            ensure!(status.contains("T (stopped)"), "{name} is still running");
        }
        Ok(())
    })
}

fn names<'a>(processes: impl IntoIterator<Item = &'a Process>) -> Vec<&'a str> {
    processes.into_iter().map(|process| process.name.as_str()).collect()
}

fn without<'a>(names: &[&'a str], left_out: &[&str]) -> Vec<&'a str> {
    names.iter().copied().filter(|name| !left_out.contains(name)).collect()
}

fn ways(from: &[&str], to: &[&str]) -> Vec<Way> {
    let pairs = from.iter().flat_map(|from| to.iter().map(move |to| (*from, *to)));
    pairs.filter(|(from, to)| from != to).map(|(from, to)| (from.into(), to.into())).collect()
}
