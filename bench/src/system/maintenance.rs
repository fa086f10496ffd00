//! Reads Snapdex's cleanup statistics and controls its cleanup, as an operator would. The other systems
//! have no equivalent.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use hyper::Method;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::task::{block_in_place, spawn_blocking};

use super::{PinnedSnapshot, Snapdex};
use crate::core_assignment::pin_this_thread;
use crate::usage;

/// What the processes of one kind hold. Each figure is that of the one with the most.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ResourceFootprint {
    /// Resident, with mapped files.
    pub memory_mib: f64,
    /// Resident, without them.
    pub heap_mib: f64,
    /// The whole folder, with logs and drafts.
    pub disk_mib: f64,
}

/// What the replicas on one node say of themselves, added up.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct ReplicaTotals {
    pub live_versions: u64,
    pub pinned_versions: u64,
    pub removable_versions: u64,
    pub unresolved_versions: u64,
    pub side_records: u64,
    pub orphaned_side_records: u64,
    pub segments: u64,
    pub disk_bytes: u64,
}

/// The versions in one store's tables.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
struct StoreVersionCounts {
    live: u64,
    pinned: u64,
    removable: u64,
}

/// The cluster at one moment.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ResourceReading {
    /// On the node that has the most versions.
    pub index: ReplicaTotals,
    /// In the store that has the most.
    pub store_versions: u64,
    pub node: ResourceFootprint,
    pub store: ResourceFootprint,
}

impl ReplicaTotals {
    pub fn dead_versions(&self) -> u64 {
        self.pinned_versions + self.removable_versions
    }

    pub fn versions(&self) -> u64 {
        self.live_versions + self.dead_versions() + self.unresolved_versions
    }

    fn plus(self, other: ReplicaTotals) -> ReplicaTotals {
        ReplicaTotals {
            live_versions: self.live_versions + other.live_versions,
            pinned_versions: self.pinned_versions + other.pinned_versions,
            removable_versions: self.removable_versions + other.removable_versions,
            unresolved_versions: self.unresolved_versions + other.unresolved_versions,
            side_records: self.side_records + other.side_records,
            orphaned_side_records: self.orphaned_side_records + other.orphaned_side_records,
            segments: self.segments + other.segments,
            disk_bytes: self.disk_bytes + other.disk_bytes,
        }
    }
}

impl Snapdex {
    /// Turns automatic cleanup on or off.
    pub async fn set_cleanup(&self, automatic: bool) -> Result<()> {
        self.http.ask(Method::PUT, "/_cleanup", json!({"automatic": automatic})).await.map(drop)
    }

    /// Whether every node has heard that automatic cleanup is off.
    pub async fn is_cleanup_off(&self) -> Result<bool> {
        let says_so = |metrics: &Bytes| {
            String::from_utf8_lossy(metrics).lines().any(|it| it == "snapdex_cleanup_automatic 0")
        };
        Ok(self.http.get_from_all("/metrics").await?.iter().all(says_so))
    }

    /// Has everything removable removed now, as `snapdex cleanup` does.
    pub async fn clean_up(&self) -> Result<()> {
        while self.http.ask(Method::POST, "/_cleanup", Value::Null).await?["done"] != true {}
        Ok(())
    }

    pub async fn release(&self, PinnedSnapshot(token): &PinnedSnapshot) -> Result<()> {
        let body = json!({"pit_id": [token]});
        self.http.ask(Method::DELETE, "/_search/point_in_time", body).await.map(drop)
    }

    /// Searches on one node, and not on whichever has the turn.
    pub async fn search_on(
        &self,
        node: usize,
        body: &str,
        pin: Option<&PinnedSnapshot>,
    ) -> Result<Bytes> {
        let path = "/listings/_search?timeout=5m";
        self.http.send_to(node, Method::POST, path, PinnedSnapshot::put(pin, body)).await
    }

    /// Fails unless `snapdex verify` finds the index equal to the table. Without `_source`, it can
    /// find only that the keys are.
    pub fn verify(&self) -> Result<()> {
        let table = snapdex_larkspur::table::NAME;
        block_in_place(|| match self.indexing.has_source {
            true => self.cluster.verify(table),
            false => self.cluster.verify_keys(table),
        })
    }

    /// Kills a node with SIGKILL.
    pub async fn kill_node(&self, node: usize) -> Result<()> {
        let cluster = self.cluster.clone();
        aside(move || cluster.kill(&cluster.nodes()[node].name)).await
    }

    /// Starts a killed node on `cores`, and waits until it has caught up.
    pub async fn restart_node(&self, node: usize, cores: &[usize]) -> Result<()> {
        let cluster = self.cluster.clone();
        let cores = cores.to_vec();
        let restart = move || {
            pin_this_thread(&cores)?;
            cluster.restart(&cluster.nodes()[node].name)?;
            cluster.wait_for_green()
        };
        aside(restart).await
    }

    /// Kills a node, starts it again on `cores` with one more flag, and waits until it has caught up.
    pub async fn restart_node_with(
        &self,
        node: usize,
        cores: &[usize],
        flag: Option<String>,
    ) -> Result<()> {
        let cluster = self.cluster.clone();
        let cores = cores.to_vec();
        let restart = move || {
            let snapdex_tests::Process { name, command, .. } = cluster.nodes()[node];
            cluster.kill(name)?;
            pin_this_thread(&cores)?;
            cluster.spawn(name, Command::new(&command[0]).args(&command[1..]).args(flag))?;
            cluster.wait_for_green()
        };
        aside(restart).await
    }

    pub fn node_folder(&self, node: usize) -> PathBuf {
        self.cluster.nodes()[node].dir.clone()
    }

    /// The size of the largest node's folder.
    pub fn node_disk_mib(&self) -> f64 {
        footprint(&self.cluster.nodes()).disk_mib
    }

    /// Reads the first node's status, `/proc` and the folders. It leaves out a process that is down.
    pub async fn read(&self) -> Result<ResourceReading> {
        let status = self.http.ask(Method::GET, "/_status", Value::Null).await?;
        let nodes = self.cluster.nodes();
        let stores = self.cluster.stores();
        let holdings = nodes.iter().map(|node| holdings(&status, &node.name));
        let holdings = holdings.collect::<Result<Vec<_>>>()?;
        let rows = members(&status["stores"]).filter_map(|store| store.get("versions"));
        let rows = rows.map(StoreVersionCounts::deserialize).collect::<Result<Vec<_>, _>>()?;
        let store_versions = rows.iter().map(|rows| rows.live + rows.pinned + rows.removable).max();
        Ok(ResourceReading {
            index: holdings.into_iter().max_by_key(ReplicaTotals::versions).context("no nodes")?,
            store_versions: store_versions.context("no store answered")?,
            node: footprint(&nodes),
            store: footprint(&stores),
        })
    }
}

/// Runs `work` on a thread of its own, whose cores it is free to change.
async fn aside(work: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
    spawn_blocking(|| thread::spawn(work).join())
        .await?
        .map_err(|_| anyhow!("a thread panicked"))?
}

fn members(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}

fn holdings(status: &Value, node: &str) -> Result<ReplicaTotals> {
    ensure!(status["indexes"].is_array(), "the status lists no indexes");
    members(&status["indexes"])
        .flat_map(|index| members(&index["shards"]))
        .flat_map(|shard| members(&shard["replicas"]))
        .filter(|replica| replica["node"] == node && !replica["report"].is_null())
        .try_fold(ReplicaTotals::default(), |sum, replica| {
            Ok(sum.plus(ReplicaTotals::deserialize(&replica["report"])?))
        })
}

fn footprint(processes: &[&snapdex_tests::Process]) -> ResourceFootprint {
    let mib = |bytes: u64| bytes as f64 / f64::from(1 << 20);
    processes.iter().fold(ResourceFootprint::default(), |most, process| {
        let resident = process.pid().and_then(|pid| usage::resident_bytes(pid as u32));
        let [memory, heap] = resident.unwrap_or_default();
        ResourceFootprint {
            memory_mib: most.memory_mib.max(mib(memory)),
            heap_mib: most.heap_mib.max(mib(heap)),
            disk_mib: most.disk_mib.max(mib(folder_bytes(&process.dir))),
        }
    })
}

/// Files come and go while they are counted, so one that cannot be read counts for nothing.
fn folder_bytes(dir: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => folder_bytes(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    };
    fs::read_dir(dir).into_iter().flatten().flatten().map(size).sum()
}
