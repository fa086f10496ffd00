//! Persistent faults, which the cluster must work around without help. Each stays until the cluster has
//! done so.

use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::seq::SliceRandom;
use serde_json::Value;

use super::{FaultInjector, copy_folder, ways, without};
use crate::promises::history::ProcessFaultState;
use crate::promises::run::network::LinkImpairment;
use crate::promises::run::{Fault, HASTY, PROBE, PROBE_LANE};
use crate::{DiskBehavior, Http, wait_for};

/// Enough for the link to be called slow, though each delay is drawn from zero up to this.
const SLOW_LINK: LinkImpairment = LinkImpairment { delay_ms: 600, loss: 0.0 };

impl<'a> FaultInjector<'a> {
    pub(super) fn partial_cut(&mut self, all: &[&str]) -> Result<()> {
        let victim = self.some_leader()?;
        let others = without(all, &self.peers_of(victim));
        let both = [ways(&[victim], &others), ways(&others, &[victim])];
        let directions = self.pick(&[&both[..1], &both[1..], &both[..]]);
        self.note(Fault::PartialCut, &[victim]);
        self.mark(victim, ProcessFaultState::BadNetwork);
        self.network.cut(directions.concat());
        let outcome = self.works_around(victim, "broken_link");
        self.idle(2000);
        self.heal();
        outcome
    }

    pub(super) fn slow_member(&mut self, all: &[&str]) -> Result<()> {
        let victim = self.some_leader()?;
        let is_disk = self.rng.random();
        self.note(Fault::SlowMember, &[if is_disk { "disk" } else { "links" }, victim]);
        if is_disk {
            self.set_disk(victim, DiskBehavior::Slow)?;
        } else {
            self.mark(victim, ProcessFaultState::BadNetwork);
            self.network.spoil(ways(&[victim], all).into_iter().map(|way| (way, SLOW_LINK)));
        }
        // A member that is only slow must itself go on answering.
        let outcome = self.works_around(victim, "slow").and_then(|()| self.progress(&[]));
        self.idle(2000);
        self.network.spoil([]);
        self.set_disk(victim, DiskBehavior::Sound).and(outcome)
    }

    pub(super) fn restart_while_down(&mut self) -> Result<()> {
        let victim = self.some_leader()?;
        let mut others = without(&self.peers_of(victim), &[victim]);
        others.shuffle(&mut self.rng);
        let loses_disk = self.rng.random();
        self.note(Fault::RestartWhileDown, &["down", victim]);
        self.kill(victim)?;
        for (turn, &other) in others[..2].iter().enumerate() {
            self.goes_on_without(victim)?;
            let is_emptied = loses_disk && turn == 0;
            self.note(
                Fault::RestartWhileDown,
                &[if is_emptied { "empty" } else { "intact" }, other],
            );
            self.kill(other)?;
            is_emptied.then(|| self.cluster.wipe(other)).transpose()?;
            self.stay_down_beside(victim, other)?;
            if turn == 1 && self.shared.plan.has_reports() && self.rng.random_bool(0.3) {
                // The first comes back too early, while a pairing promise to the second still stands.
                self.note(Fault::RestartWhileDown, &["back first", victim]);
                self.restart(victim)?;
                self.idle(4000);
                return self.restart(other);
            }
            self.restart(other)?;
        }
        self.progress(&[victim]).and(self.restart(victim))
    }

    pub(super) fn lose_two_disks(&mut self, all: &[&str]) -> Result<()> {
        let status = wait_for("the status", || self.status())?;
        let holders = each(&status["indexes"][0]["shards"][0]["replicas"]);
        let holders = holders.map(|replica| self.member(&replica["node"]));
        let mut holders = holders.collect::<Result<Vec<_>>>()?;
        holders.shuffle(&mut self.rng);
        let survivor = holders[0];
        let losers = &holders[1..];
        self.note(Fault::TwoLostDisks, &["lagging", survivor]);
        self.cut([ways(&[survivor], all), ways(all, &[survivor])].concat());
        self.progress(&[survivor])?;
        self.note(Fault::TwoLostDisks, &[&["empty"], losers].concat());
        losers.iter().try_for_each(|name| self.kill(name))?;
        losers.iter().try_for_each(|name| self.cluster.wipe(name))?;
        // What the cut has held back would bring the survivor up to date.
        self.network.heal(true);
        self.unmark(ProcessFaultState::BadNetwork);
        self.restart_slowly(losers)
    }

    /// A pairing promise lets one member answer for another. It must not let a member that has lost commits
    /// vote with one that never had them, whether the pairing promise still stands or has been released.
    pub(super) fn stale_pairing_promise(&mut self, all: &[&str]) -> Result<()> {
        let absent = self.some_leader()?;
        let peers = self.peers_of(absent);
        let mut others = without(&peers, &[absent]);
        others.shuffle(&mut self.rng);
        let forgetter = others[0];
        let isolating = |name| [ways(&[name], all), ways(all, &[name])].concat();
        let is_killed = self.rng.random_bool(0.7);
        self.note(
            Fault::StalePairingPromise,
            &[if is_killed { "down" } else { "cut off" }, absent],
        );
        match is_killed {
            true => self.kill(absent)?,
            false => self.cut(isolating(absent)),
        }
        self.goes_on_without(absent)?;

        self.note(Fault::StalePairingPromise, &["copying", forgetter]);
        let copy = self.cluster.dir().join(format!("{forgetter}.pledged"));
        _ = fs::remove_dir_all(&copy);
        self.kill(forgetter)?;
        copy_folder(&self.cluster.process(forgetter)?.dir, &copy)?;
        let mut lags_from = self.shared.now();
        self.stay_down_beside(absent, forgetter)?;
        self.restart(forgetter)?;
        self.goes_on_without(absent)?;

        let mut laggard = absent;
        if self.rng.random() {
            // The pairing promises are released, and the forgetter's former partner is the one to lag.
            match is_killed {
                true => self.restart(absent)?,
                false => self.heal(),
            }
            self.shared.wait_for_green()?;
            laggard = others[1];
            self.note(Fault::StalePairingPromise, &["lagging", laggard]);
            self.cut(isolating(laggard));
            lags_from = self.shared.now();
            self.progress(&[laggard])?;
        }
        self.idle(1000);
        let copy = self.rng.random_bool(0.7).then_some(copy);
        self.forget(
            laggard,
            lags_from,
            forgetter,
            &without(&peers, &[laggard, forgetter]),
            copy,
            all,
        )
    }

    /// Often leaves `second`, which has just been killed while `first` is away, down for some seconds:
    /// long enough for its partner to notice. If that leaves one member of three, nothing may commit.
    fn stay_down_beside(&mut self, first: &str, second: &str) -> Result<()> {
        if !self.shared.plan.has_reports() || self.rng.random_bool(0.3) {
            return Ok(());
        }
        self.note(Fault::RestartWhileDown, &["both stay down", first, second]);
        let from = self.shared.now();
        let is_outage = self.peers_of(first).len() == 3;
        if is_outage {
            self.probe.write(&[PROBE_LANE], PROBE);
        }
        thread::sleep(HASTY);
        let most_ms = self.pick(&[2000, 12_000]);
        self.idle(most_ms);
        if is_outage {
            self.shared.record().outages.push(self.shared.since(from));
        }
        Ok(())
    }

    /// Waits until the status no longer says that a member is down or has a broken link.
    pub(super) fn wait_until_nobody_is_blamed(&self) -> Result<()> {
        wait_for("the status to stop naming sound members", || {
            let status = self.status()?;
            let is_blamed = |name: &&str| {
                ["down", "broken_link"].iter().any(|kind| has_problem(&status, kind, name))
            };
            ensure!(!self.members().iter().any(is_blamed), "{}", status["problems"]);
            Ok(())
        })
    }

    /// Waits until clients are served without `absent`, which was a leader, the status names it, and
    /// its peers have paired up. Once commits go on without it, no node may say that health is green.
    fn goes_on_without(&mut self, absent: &str) -> Result<()> {
        self.progress(&[absent])?;
        for (number, node) in self.shared.serving() {
            if node.name != absent {
                let ask = || self.cluster.http(number).get("/_cluster/health")?.json();
                let health = wait_for("the health", ask)?;
                ensure!(
                    health["status"] != "green",
                    "without {absent}, {} says {health}",
                    node.name
                );
            }
        }
        wait_for(&format!("{absent} to be named as down"), || {
            let status = self.status_without(absent)?;
            ensure!(has_problem(&status, "down", absent), "{}", status["problems"]);
            Ok(())
        })?;
        self.wait_until_paired(absent)
    }

    /// The leading store, unless that is PostgreSQL, or else the leader of a shard.
    fn some_leader(&mut self) -> Result<&'a str> {
        let store = self.store_leader()?;
        if self.rng.random() && !self.is_postgres(store) {
            return Ok(store);
        }
        wait_for("a shard's leader", || {
            self.member(&self.status()?["indexes"][0]["shards"][0]["leader"])
        })
    }

    /// Waits until the status names the fault, `victim` leads nothing, and clients are served.
    fn works_around(&mut self, victim: &str, kind: &str) -> Result<()> {
        wait_for(&format!("{victim} to be named and replaced"), || {
            let status = self.status_without(victim)?;
            ensure!(has_problem(&status, kind, victim), "{}", status["problems"]);
            ensure!(kind == "slow" || status["health"] != "green", "health is green");
            let stores = each(&status["stores"]).filter(|it| it["group"]["leading"] == true);
            let shards = each(&status["indexes"][0]["shards"]).map(|shard| &shard["leader"]);
            let leaders: Vec<_> = stores.map(|store| &store["name"]).chain(shards).collect();
            ensure!(status["position"].is_number(), "the database has no leader");
            ensure!(leaders.iter().all(|it| it.is_string() && *it != victim), "{leaders:?} lead");
            Ok(())
        })?;
        self.progress(&[victim])
    }

    /// Waits until both survivors of each group of three that `down` is in have given their pairing promises.
    fn wait_until_paired(&self, down: &str) -> Result<()> {
        wait_for(&format!("the survivors of {down} to pair up"), || {
            let status = self.status_without(down)?;
            let members = |key| each(&status[key]).map(|it| (&it["name"], &it["group"])).collect();
            let mut groups: Vec<Vec<_>> = vec![members("stores"), members("nodes")];
            groups[1].retain(|(name, group)| group.is_object() || *name == down);
            groups.extend(each(&status["indexes"][0]["shards"]).map(|shard| {
                each(&shard["replicas"]).map(|it| (&it["node"], &it["report"]["group"])).collect()
            }));
            groups.retain(|group| group.len() == 3 && group.iter().any(|(name, _)| *name == down));
            for (name, group) in groups.into_iter().flatten().filter(|(name, _)| *name != down) {
                ensure!(
                    group["holds_promise"] == true && group["voting"] == true,
                    "{name}: {group}"
                );
            }
            Ok(())
        })
    }

    fn status_without(&self, victim: &str) -> Result<Value> {
        let node = self.shared.serving().into_iter().find(|(_, node)| node.name != victim);
        Http::new(&node.context("there is no other node")?.1.address).get("/_status")?.ok()
    }

    fn member(&self, name: &Value) -> Result<&'a str> {
        Ok(&self.cluster.process(name.as_str().context("the status names nobody")?)?.name)
    }
}

fn has_problem(status: &Value, kind: &str, member: &str) -> bool {
    each(&status["problems"]).any(|it| it["kind"] == kind && it["members"][0] == member)
}

fn each(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}
