//! A scenario's cluster, and the faults that are active in it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use snapdex_tests::{Cluster, Database, Http, Sql, wait_for};

use crate::command::Fault;

pub struct ScenarioCluster {
    pub cluster: Cluster,
    killed: BTreeSet<String>,
    paused: BTreeSet<String>,
    /// The store that led when the faults began.
    leader: Option<String>,
}

impl ScenarioCluster {
    pub fn start(database: Database) -> Result<ScenarioCluster> {
        let (killed, paused) = Default::default();
        Ok(ScenarioCluster {
            cluster: database.start(Cluster::options())?,
            killed,
            paused,
            leader: None,
        })
    }

    /// A session, once the database takes one. PostgreSQL has no follower, so it is restarted.
    pub fn connect(&mut self) -> Result<Sql> {
        if self.cluster.is_postgres() && self.killed.remove("store-1") {
            self.cluster.restart("store-1")?;
        }
        self.cluster.sql()
    }

    /// The nodes that are up.
    pub fn nodes(&self) -> Vec<Http> {
        let is_up = |name| !self.killed.contains(name) && !self.paused.contains(name);
        let nodes = self.cluster.nodes().into_iter().filter(|node| is_up(&node.name));
        nodes.map(|node| Http::new(&node.address)).collect()
    }

    pub fn inflict(&mut self, fault: &Fault) -> Result<()> {
        match fault {
            Fault::Kill(victim) if victim == "relay" => {
                self.cluster.kill_child(self.cluster.relay_pid()?)
            }
            Fault::Pause(victim) if victim == "relay" => {
                // Resuming PostgreSQL resumes all its children.
                self.paused.insert("store-1".into());
                self.cluster.pause_relay().map(drop)
            }
            Fault::Kill(victims) => self.victims(victims)?.into_iter().try_for_each(|name| {
                self.killed.insert(name.clone());
                self.cluster.kill(&name)
            }),
            Fault::Pause(victims) => self.victims(victims)?.into_iter().try_for_each(|name| {
                self.paused.insert(name.clone());
                self.cluster.pause(&name)
            }),
            Fault::Wipe(victims) => {
                self.victims(victims)?.iter().try_for_each(|name| self.cluster.wipe(name))
            }
            Fault::Save(victims) => self.victims(victims)?.iter().try_for_each(|name| {
                let dir = &self.cluster.process(name)?.dir;
                copy_folder(dir, &dir.with_extension("saved"))
            }),
            Fault::Restore(victims) => self.victims(victims)?.iter().try_for_each(|name| {
                self.cluster.wipe(name)?;
                let dir = &self.cluster.process(name)?.dir;
                copy_folder(&dir.with_extension("saved"), dir)
            }),
            Fault::StopRelay => {
                let pid = self.cluster.relay_pid()?;
                // After a restore it may have just ended by itself.
                self.cluster.sql()?.run(&format!("SELECT pg_terminate_backend({pid})"))?;
                wait_for("the next relay", || {
                    ensure!(self.cluster.relay_pid()? != pid, "the relay does not stop");
                    Ok(())
                })
            }
            Fault::Revive => {
                take(&mut self.paused).iter().try_for_each(|name| self.cluster.resume(name))?;
                take(&mut self.killed).iter().try_for_each(|name| self.cluster.restart(name))?;
                self.leader = None;
                Ok(())
            }
            Fault::Heal => {
                self.inflict(&Fault::Revive).and_then(|()| self.cluster.wait_for_green())
            }
            Fault::Crash => self.cluster.kill_all().and_then(|()| self.cluster.restart_all()),
        }
    }

    /// The processes that `word` means.
    fn victims(&mut self, word: &str) -> Result<Vec<String>> {
        let leader = match &self.leader {
            Some(leader) => leader.clone(),
            None => self.leader.insert(self.cluster.store_leader()?).clone(),
        };
        let stores = self.cluster.stores().into_iter().map(|store| store.name.clone());
        Ok(match word {
            "leader" => vec![leader],
            "followers" => stores.filter(|name| *name != leader).collect(),
            "nodes" => self.cluster.nodes().into_iter().map(|node| node.name.clone()).collect(),
            "bystander" => vec![self.bystander()?],
            name => vec![name.into()],
        })
    }

    /// A node that holds a shard, and no version.
    fn bystander(&self) -> Result<String> {
        let status = self.cluster.status()?;
        let shards = status["indexes"][0]["shards"].as_array().context("there is no index")?;
        let mut versions = BTreeMap::<_, u64>::new();
        for replica in shards.iter().filter_map(|shard| shard["replicas"].as_array()).flatten() {
            let kinds = ["live_versions", "dead_versions", "unresolved_versions"];
            let held = kinds.iter().filter_map(|&kind| replica["report"][kind].as_u64());
            *versions.entry(replica["node"].as_str()).or_default() += held.sum::<u64>();
        }
        let node = versions.into_iter().find_map(|(node, held)| node.filter(|_| held == 0));
        Ok(node.context("every node holds a version")?.into())
    }
}

/// The copy belongs to the user that makes it, as with a careless backup.
fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    let status = Command::new("cp").args(["-R", "--preserve=mode"]).args([from, to]).status()?;
    ensure!(status.success(), "cannot copy {}", from.display());
    Ok(())
}
