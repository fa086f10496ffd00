//! The primitive actions that faults are composed of. Each is recorded in the history.

use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::Value;

use super::postgres::ending_the_relay;
use super::{FaultInjector, names};
use crate::promises::history::{FaultEvent, ProcessFaultState, ReadChannel, TransactionOutcome};
use crate::promises::run::network::DirectedLink;
use crate::promises::run::{Fault, HASTY, PROBE, PROBE_LANE};
use crate::{DiskBehavior, wait_for};

impl<'a> FaultInjector<'a> {
    /// Every process but the spare node and the copies of the database.
    pub(super) fn members(&self) -> Vec<&'a str> {
        names(self.shared.members())
    }

    pub(super) fn nodes(&self) -> Vec<&'a str> {
        names(self.shared.serving().into_iter().map(|(_, node)| node))
    }

    /// The nodes if `name` is one, or else the stores.
    pub(super) fn peers_of(&self, name: &str) -> Vec<&'a str> {
        let nodes = self.nodes();
        if nodes.contains(&name) { nodes } else { names(self.cluster.stores()) }
    }

    pub(super) fn store_leader(&self) -> Result<&'a str> {
        Ok(&self.cluster.process(&self.cluster.store_leader()?)?.name)
    }

    pub(super) fn map_leader(&self) -> Result<&'a str> {
        wait_for("the map to have a leader", || {
            let status = self.status()?;
            let mut nodes = status["nodes"].as_array().into_iter().flatten();
            let leader = nodes.find(|node| node["group"]["leading"] == true);
            let name = leader.and_then(|node| node["name"].as_str()).context("it has none")?;
            Ok(self.cluster.process(name)?.name.as_str())
        })
    }

    /// The store's leader, the map's leader or anyone, with equal chances.
    pub(super) fn aim(&mut self) -> Result<&'a str> {
        let anyone = *self.members().choose(&mut self.rng).context("there are no processes")?;
        match self.rng.random_range(0..3) {
            0 => self.store_leader(),
            1 => self.map_leader(),
            _ => Ok(anyone),
        }
    }

    /// The same, among those whose peers can give back what they lose.
    pub(super) fn aim_at_a_disk(&mut self) -> Result<&'a str> {
        let name = self.aim()?;
        Ok(if self.is_postgres(name) { self.pick(&self.nodes()) } else { name })
    }

    pub(super) fn is_postgres(&self, name: &str) -> bool {
        self.cluster.process(name).is_ok_and(|process| process.is_postgres())
    }

    pub(super) fn status(&self) -> Result<Value> {
        self.ask("GET", "/_status", "")
    }

    /// Makes an operator's request of any node that is running.
    pub(super) fn ask(&self, method: &str, path: &str, body: &str) -> Result<Value> {
        let mut nodes = self.shared.serving();
        nodes.retain(|(_, node)| node.is_alive());
        let (node, _) = nodes.choose(&mut rand::rng()).context("no node is running")?;
        self.cluster.http(*node).request(method, path, body)?.ok()
    }

    /// Kills a process, even one that is starting itself again and has let go of its folder.
    pub(super) fn kill(&self, name: &str) -> Result<()> {
        let kill = || wait_for("a process to kill", || self.cluster.kill(name));
        if self.is_postgres(name) || self.is_connector(name) {
            ending_the_relay(self.shared, kill)?
        } else {
            kill()?
        }
        self.mark(name, ProcessFaultState::Down);
        Ok(())
    }

    pub(super) fn kill_all(&self) -> Result<()> {
        self.members().iter().for_each(|name| self.mark(name, ProcessFaultState::Down));
        ending_the_relay(self.shared, || self.cluster.kill_all())
    }

    pub(super) fn restart(&self, name: &str) -> Result<()> {
        self.mark(name, ProcessFaultState::Sound);
        self.cluster.restart(name)
    }

    pub(super) fn pause(&self, name: &str) -> Result<()> {
        self.mark(name, ProcessFaultState::Paused);
        wait_for("a process to pause", || self.cluster.pause(name))
    }

    pub(super) fn resume(&self, name: &str) -> Result<()> {
        self.mark(name, ProcessFaultState::Sound);
        wait_for("a process to resume", || self.cluster.resume(name))
    }

    pub(super) fn set_disk(&self, name: &str, disk: DiskBehavior) -> Result<()> {
        let sound = matches!(disk, DiskBehavior::Sound);
        self.mark(name, if sound { ProcessFaultState::Sound } else { ProcessFaultState::BadDisk });
        self.machines.set_disk(name, disk)
    }

    /// Cuts links, and marks the processes that lose the most of theirs.
    pub(super) fn cut(&self, ways: Vec<DirectedLink>) {
        let lost = |name: &str| ways.iter().filter(|(from, to)| from == name || to == name).count();
        let members = self.members();
        let most = members.iter().map(|name| lost(name)).max().filter(|most| *most > 0);
        let worst = members.iter().filter(|name| Some(lost(name)) == most);
        worst.for_each(|name| self.mark(name, ProcessFaultState::BadNetwork));
        self.network.cut(ways);
    }

    pub(super) fn heal(&mut self) {
        self.network.heal(self.rng.random());
        self.unmark(ProcessFaultState::BadNetwork);
    }

    /// Waits for a commit, and for an answer from each node that is not `away`. With PostgreSQL
    /// away, it is rather that nothing may commit.
    pub(super) fn progress(&mut self, away: &[&str]) -> Result<()> {
        let from = self.shared.now();
        if away.iter().any(|name| self.is_postgres(name)) {
            self.probe.write(&[PROBE_LANE], PROBE);
            thread::sleep(HASTY / 2);
            self.shared.record().outages.push(self.shared.since(from));
            return Ok(());
        }
        wait_for(&format!("a commit without {away:?}"), || {
            self.probe.session = None;
            let outcome = self.probe.write(&[PROBE_LANE], PROBE);
            ensure!(
                outcome == TransactionOutcome::Acknowledged,
                "the last attempt was {outcome:?}"
            );
            Ok(())
        })?;
        // Commits do not wait for a connector, and no search is answered without it.
        if away.iter().any(|name| self.is_connector(name)) {
            return Ok(());
        } else if self.shared.plan.is_managed() {
            wait_for("an answer in SQL", || self.search_in_sql())?;
        }
        let now = self.shared.now();
        self.shared.postgres(|it| it.restarts.iter_mut().for_each(|it| it.back = it.back.min(now)));
        let nodes = self.shared.serving().into_iter().map(|(node, it)| (node, it.name.as_str()));
        nodes.filter(|(_, name)| !away.contains(name)).try_for_each(|(node, name)| {
            wait_for(&format!("an answer from {name} without {away:?}"), || {
                let reply = self.probe.read_fresh(ReadChannel::Http(node));
                reply.map(drop).map_err(|refusal| anyhow!("{refusal:?}"))
            })
        })
    }

    pub(super) fn idle(&mut self, most_ms: u64) {
        thread::sleep(Duration::from_millis(self.rng.random_range(0..=most_ms)));
    }

    pub(super) fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.random_range(0..choices.len())]
    }

    pub(super) fn note(&self, fault: Fault, details: &[&str]) {
        let clock = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() % 86_400.0;
        let hours = clock as u64 / 3600;
        let minutes = clock as u64 / 60 % 60;
        let clock = format!("{hours:02}:{minutes:02}:{:06.3}", clock % 60.0);
        let at = self.shared.now();
        let fault = format!("{fault:?}");
        let details = details.join(" ");
        self.shared.record().faults.push(FaultEvent { at, clock, fault, details });
    }

    pub(super) fn mark(&self, name: &str, condition: ProcessFaultState) {
        self.shared.record().conditions.push((self.shared.now(), name.into(), condition));
    }

    /// Marks as sound each process that was last marked with `condition`.
    pub(super) fn unmark(&self, condition: ProcessFaultState) {
        for name in self.members() {
            let last = self.shared.record().conditions.iter().rfind(|it| it.1 == name).cloned();
            if last.is_some_and(|(_, _, last)| last == condition) {
                self.mark(name, ProcessFaultState::Sound);
            }
        }
    }
}
