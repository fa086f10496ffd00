//! Faults that change where replicas are: nodes that come and go, and indexes that are made anew.
//!
//! There is always one spare node. Each change of the roster brings it in and leaves another out,
//! which is the next one's spare, so nodes come back under old names, some with their old folders.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rand::RngExt;
use serde_json::{Value, json};

use super::{FaultInjector, without};
use crate::promises::history::{Micros, ReadChannel, Takeover, TimeSpan};
use crate::promises::run::client::{Client, SharedRunState};
use crate::promises::run::{Fault, HASTY, PROBE, PROBE_LANE};
use crate::{TIMEOUT, wait_for};

const USUAL_COPY_RATE: u64 = 100 << 20;
/// Slow enough that a fault can fall in the middle of a copy.
const SLOW_COPY_RATE: u64 = 64 << 10;
const LONE_SEARCHERS: u64 = 3;

impl<'a> FaultInjector<'a> {
    pub(super) fn swap_nodes(&mut self, fault: Fault) -> Result<()> {
        let anyone = self.pick(&self.nodes());
        let leaver = if self.rng.random() { self.map_leader()? } else { anyone };
        let spare = self.shared.spare().take().context("there is no spare node")?;
        let newcomer = self.cluster.process(&spare)?.name.as_str();
        self.note(fault, &["adding", newcomer]);
        self.place(json!({"copy_bytes_per_second": SLOW_COPY_RATE}))?;
        self.restart(newcomer)?;
        self.wait_for_node(newcomer, |node| node["state"] == "serving")?;
        self.strike_moves(fault, &[newcomer], None)?;
        if fault != Fault::Drain || self.rng.random() {
            self.recover()?;
        }
        match fault {
            Fault::Drain => self.drain(leaver)?,
            _ => self.abandon(fault, leaver)?,
        }
        self.remove(leaver)?;
        if self.rng.random() { self.cluster.wipe(leaver) } else { Ok(()) }
    }

    /// Loses what no peer can give back. Until the rebuild, an answer must be exact or refused.
    pub(super) fn lose_every_copy(&mut self, fault: Fault, nodes: &[&str]) -> Result<()> {
        let everything = fault == Fault::LoseNodes;
        let which = self.rng.random::<u32>();
        let witness = self.witness();
        let index = wait_for("the status", || self.status())?["indexes"][0].take();
        let shards = index["shards"].as_array().context("the index has no shards")?.len();
        let folder = format!("{}-{}.", index["generation"], which as usize % shards);
        self.note(fault, &[if everything { "every node's folder" } else { &folder }]);
        nodes.iter().try_for_each(|name| self.kill(name))?;
        let lost_at = self.shared.now();
        for name in nodes {
            match everything {
                true => self.cluster.wipe(name)?,
                false => {
                    // The folder's name ends with the generation's nonce, which the status leaves out.
                    let shards = fs::read_dir(self.cluster.process(name)?.dir.join("shards"));
                    for entry in shards.into_iter().flatten().flatten() {
                        if entry.file_name().to_string_lossy().starts_with(&folder) {
                            fs::remove_dir_all(entry.path())?;
                        }
                    }
                }
            }
        }
        self.restart_slowly(nodes)?;
        match everything {
            true => self.hold_outage_until_stale(witness, lost_at, &index["generation"])?,
            false => thread::sleep(2 * HASTY),
        }
        self.rebuild_by_command(lost_at)
    }

    /// Records that nothing may commit from `from` until the last moment at which the database is
    /// seen to have the lost `generation` still.
    fn hold_outage_until_stale(
        &self,
        mut witness: Client,
        from: Micros,
        generation: &Value,
    ) -> Result<()> {
        let mut outage = TimeSpan { from, until: from };
        thread::scope(|scope| {
            scope.spawn(move || witness.write(&[PROBE_LANE], PROBE));
            wait_for("the index to be marked as stale", || {
                let asked = self.shared.now();
                let status = self.status()?;
                ensure!(!status["position"].is_null(), "the database has no leader");
                let mut indexes = status["indexes"].as_array().into_iter().flatten();
                if status["stale_indexes"] == json!([])
                    && indexes.all(|index| index["generation"] == *generation)
                {
                    outage.until = asked;
                    bail!("the status is {status}");
                }
                Ok(())
            })
        })?;
        self.shared.record().outages.push(outage);
        Ok(())
    }

    /// Rebuilds the index. An automatic rebuild may have taken over at any time since `from`.
    pub(super) fn rebuild_by_command(&self, from: Micros) -> Result<()> {
        let rebuilt =
            wait_for("`snapdex rebuild` to succeed", || self.shared.command(&["rebuild", "items"]));
        self.shared.record().takeovers.push(Takeover::within(self.shared.since(from)));
        rebuilt
    }

    /// Rebuilds the index in a transaction that commits a little later. So some snapshots are known to be
    /// no older than the rebuild, although they are from before the takeover.
    pub(super) fn rebuild_in_place(&mut self, fault: Fault) -> Result<()> {
        let shared = self.shared;
        let shards = self.pick(&[1, 2, 3, 5]);
        let victim = self.aim()?;
        let changes_mapping = fault == Fault::Remap;
        let maps_note = shared.record().maps_note() != changes_mapping;
        let body = shared.plan.index_body(shards, maps_note);
        let build = format!("BEGIN; SELECT snapdex.rebuild_index('items', '{body}')");
        let mut builder = Client::new(shared, self.rng.random(), TIMEOUT);
        let mut built = Micros::MAX;
        let mut first_commit = Micros::MAX;
        let attempt = || {
            builder.session = None;
            ensure!(builder.connect(), "no store gives a session");
            builder.try_sql(&build).map_err(|refusal| anyhow!("{refusal:?}"))?;
            built = shared.now();
            builder.think(1000);
            // An attempt that seems to have failed may still have committed.
            first_commit = first_commit.min(shared.now());
            builder.try_sql("COMMIT").map(drop).map_err(|refusal| anyhow!("{refusal:?}"))
        };
        self.note(fault, &[&format!("to {shards} shards")]);
        let rebuilt = thread::scope(|scope| {
            let rebuilt = scope.spawn(|| {
                let rebuild = || (wait_for("the index to be rebuilt", attempt), shared.now());
                search_alone_during(shared, rebuild)
            });
            self.idle(500);
            self.gust(&[victim], &self.members())?;
            rebuilt.join().ok().context("the builder panicked")
        });
        let (rebuilt, until) = rebuilt.unwrap_or_else(|failure| (Err(failure), shared.now()));
        let commit = TimeSpan { from: first_commit.min(until), until };
        if first_commit != Micros::MAX {
            shared.record().takeovers.push(Takeover { built, commit, changes_mapping });
            shared.record().mappings.push((commit, maps_note));
        }
        rebuilt
    }

    fn drain(&mut self, leaver: &'a str) -> Result<()> {
        let path = format!("/_nodes/{leaver}/drain");
        self.note(Fault::Drain, &["draining", leaver]);
        self.place(json!({"copy_bytes_per_second": SLOW_COPY_RATE}))?;
        self.order("PUT", &path, "")?;
        if self.rng.random_bool(0.3) {
            self.idle(1000);
            self.order("DELETE", &path, "")?;
            self.idle(1000);
            self.order("PUT", &path, "")?;
        }
        self.strike_moves(Fault::Drain, &[leaver], None)?;
        self.wait_for_node(leaver, |node| node["state"] == "drained")?;
        self.kill(leaver)
    }

    /// Kills a node, and has its replicas made again: by command, or once it has been away for long.
    fn abandon(&mut self, fault: Fault, leaver: &'a str) -> Result<()> {
        self.note(fault, &["killing", leaver]);
        self.place(json!({"copy_bytes_per_second": SLOW_COPY_RATE}))?;
        self.kill(leaver)?;
        if fault == Fault::Remove {
            self.order("DELETE", &format!("/_nodes/{leaver}"), "")?;
            return self.strike_moves(fault, &[], Some(leaver));
        }
        self.place(json!({"replace_after_seconds": 2}))?;
        self.wait_for_node(leaver, |node| node["state"] == "away")?;
        if self.rng.random() {
            // Several nodes may now fail together, so the one that is away comes back.
            let others = without(&self.nodes(), &[leaver]);
            self.idle(500);
            self.gust(&others, &self.members())?;
            self.restart(leaver)?;
            self.place(json!({"replace_after_seconds": 300}))?;
            self.strike_moves(fault, &[leaver], None)?;
            self.recover()?;
            return self.drain(leaver);
        }
        self.strike_moves(fault, &[], Some(leaver))?;
        *self.shared.spare() = Some(leaver.into());
        self.wait_for_node(leaver, |node| node["replicas"] == 0)?;
        self.recover()?;
        self.place(json!({"replace_after_seconds": 300}))
    }

    fn remove(&mut self, leaver: &str) -> Result<()> {
        *self.shared.spare() = Some(leaver.into());
        wait_for(&format!("{leaver} to leave the roster"), || {
            let asked = self.ask("DELETE", &format!("/_nodes/{leaver}"), "");
            let node = self.node_status(leaver)?;
            ensure!(node.is_null(), "it is {node}, and removing it gave {asked:?}");
            Ok(())
        })
    }

    /// Strikes those who matter to the moves under way, and then lets copies go at their usual rate.
    fn strike_moves(&mut self, fault: Fault, movers: &[&'a str], dead: Option<&str>) -> Result<()> {
        let began = Instant::now();
        let still = |status: Value| status["moves"].as_array().is_none_or(Vec::is_empty);
        while began.elapsed() < HASTY && self.status().map_or(true, still) {
            self.probe.think(40);
        }
        let all = without(&self.members(), dead.as_slice());
        for _ in 0..self.rng.random_range(1..=3) {
            let aimed = self.aim()?;
            let anyone = self.pick(&all);
            let name = self.pick(&[movers, &[aimed, anyone]].concat());
            let name = if Some(name) == dead { anyone } else { name };
            let kind = self.pick(&["pause", "cut", "kill", "kill", "kill"]);
            self.strike(fault, kind, name, &all)?;
        }
        self.place(json!({"copy_bytes_per_second": USUAL_COPY_RATE}))
    }

    fn place(&self, settings: Value) -> Result<()> {
        self.order("PUT", "/_placement", &settings.to_string())
    }

    fn order(&self, method: &str, path: &str, body: &str) -> Result<()> {
        wait_for(&format!("{method} {path} to succeed"), || self.ask(method, path, body)).map(drop)
    }

    fn wait_for_node(&self, name: &str, ready: impl Fn(&Value) -> bool) -> Result<()> {
        wait_for(&format!("{name} to change its state"), || {
            let node = self.node_status(name)?;
            ensure!(ready(&node), "it is {node}");
            Ok(())
        })
    }

    /// What the status says of a node, or null if it is not in the roster.
    fn node_status(&self, name: &str) -> Result<Value> {
        let status = self.status()?;
        let nodes = status["nodes"].as_array().context("the status has no nodes")?;
        Ok(nodes.iter().find(|node| node["name"] == name).cloned().unwrap_or_default())
    }
}

/// Does `work` while some clients send one lone search in SQL after another, so that a takeover overtakes some.
fn search_alone_during<T>(shared: &SharedRunState, work: impl FnOnce() -> T) -> T {
    let is_over = &AtomicBool::new(false);
    thread::scope(|scope| {
        for seed in 0..LONE_SEARCHERS {
            scope.spawn(move || {
                let mut client = Client::new(shared, seed, HASTY);
                while !is_over.load(Ordering::SeqCst) {
                    if client.connect() {
                        client.read_heads(ReadChannel::Search);
                    }
                    client.think(2);
                }
            });
        }
        let outcome = work();
        is_over.store(true, Ordering::SeqCst);
        outcome
    })
}
