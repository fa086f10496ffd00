//! Snapdex behind a load balancer and proxies, with methods that make its processes fail.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use hyper::Method;
use serde_json::Value;
use snapdex_tests::{Cluster, DiskBehavior, FaultShim, Http, Process, Role, wait_for};
use tokio::task::spawn_blocking;
use tokio_postgres::Client;

use super::fault_proxies::{FaultProxies, NetworkFault};
use super::load_balancer::LoadBalancer;
use super::{
    ClusterTopology, NodeCounters, PinnedSnapshot, ProcessIds, Snapdex, SystemUnderTest, Table,
};
use crate::core_assignment::{CoreAssignment, pin_this_thread};
use crate::options::Options;

const NODES_ASKED: usize = 3;
const SLOW_LINK_DELAY: Duration = Duration::from_millis(100);
/// What the disks say is free. Left alone, they would say that there is too little to merge in.
const FREE_MEBIBYTES: i64 = 1 << 30;

/// A fault that can be injected into a process.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Killed,
    Paused,
    CutOff,
    /// From the processes of the other kind only.
    PartlyCutOff,
    SlowLinks,
    SlowDisk,
    /// It is down already, and another of its kind is killed and started again.
    DownAndAnotherRestarts,
    /// It and another node are killed, and start again with empty folders.
    TwoDisksLost,
}

pub struct FaultInjectingCluster {
    snapdex: Snapdex,
    index: &'static str,
    balancer: Arc<LoadBalancer>,
    relays: FaultProxies,
    machines: Option<FaultShim>,
    cores: CoreAssignment,
    is_hurt: AtomicBool,
    failed_searches: AtomicU64,
}

/// Counts a search as failed when it is dropped, as it is if its caller gives up, unless forgotten.
struct FailedSearchGuard<'a>(&'a AtomicU64);

impl FaultInjectingCluster {
    pub fn start(
        options: &Options,
        shape: ClusterTopology,
        cores: &CoreAssignment,
    ) -> Result<FaultInjectingCluster> {
        pin_this_thread(&cores.driver)?;
        let relays = FaultProxies::new()?;
        let machines = FaultShim::new()?;
        let snapdex = Snapdex::start_with(options, shape, cores, Some(&machines), |cluster| {
            cluster
                .processes()
                .iter()
                .try_for_each(|it| machines.set_free(&it.name, FREE_MEBIBYTES))?;
            relays.insert_in_all(cluster)
        })?;
        Ok(FaultInjectingCluster {
            machines: Some(machines),
            ..FaultInjectingCluster::around(snapdex, relays, options, cores)
        })
    }

    /// Starts small nodes, with no relays between them, so that none can be cut off.
    pub fn start_small(
        options: &Options,
        shape: ClusterTopology,
        cores: &CoreAssignment,
    ) -> Result<FaultInjectingCluster> {
        Ok(FaultInjectingCluster::around(
            Snapdex::start_small(options, shape)?,
            FaultProxies::new()?,
            options,
            cores,
        ))
    }

    fn around(
        snapdex: Snapdex,
        relays: FaultProxies,
        options: &Options,
        cores: &CoreAssignment,
    ) -> FaultInjectingCluster {
        let [nodes, stores] = [snapdex.cluster.nodes(), snapdex.cluster.stores()]
            .map(|processes| processes.iter().map(|each| each.address.clone()).collect::<Vec<_>>());
        FaultInjectingCluster {
            snapdex,
            index: options.scenario.table_name(),
            balancer: LoadBalancer::new(nodes, &stores),
            relays,
            machines: None,
            cores: cores.clone(),
            is_hurt: AtomicBool::new(false),
            failed_searches: AtomicU64::new(0),
        }
    }

    /// Has the balancer probe the nodes from now on.
    pub fn watch_nodes(&self) {
        self.balancer.watch_nodes(self.index);
    }

    /// The same in a way that suits many nodes, of which none will be cut off.
    pub fn greet_nodes(&self) {
        self.balancer.greet_nodes();
    }

    /// The body of a successful response from the first node.
    pub async fn get(&self, path: &str) -> Result<Bytes> {
        self.snapdex.http.send_to(0, Method::GET, path, String::new()).await
    }

    /// The size of the map, as the first node keeps it.
    pub fn map_bytes(&self) -> Result<u64> {
        let nodes = self.snapdex.cluster.nodes();
        Ok(nodes.first().context("there are no nodes")?.dir.join("known-map").metadata()?.len())
    }

    /// The process of this role that is missed most: the leading store, or a node that leads shards.
    pub async fn victim(&self, role: Role) -> Result<String> {
        self.blocking(move |cluster| {
            if role == Role::Store {
                return cluster.store_leader();
            }
            let is_lead = |line: &&str| line.starts_with("snapdex_leading") && line.ends_with(" 1");
            let leads = |address| {
                let metrics = Http::new(address).get("/metrics");
                metrics.map_or(0, |metrics| metrics.text.lines().filter(is_lead).count())
            };
            let node = cluster.nodes().into_iter().max_by_key(|node| leads(&node.address));
            Ok(node.context("there are no nodes")?.name.clone())
        })
        .await
    }

    /// Stops asking the processes what they have used, until the next fault has been healed.
    pub fn stop_metering(&self) {
        self.is_hurt.store(true, Relaxed);
    }

    pub async fn hurt(&self, victim: &str, fault: Fault) -> Result<()> {
        self.stop_metering();
        let name = victim.to_string();
        match fault {
            Fault::Killed => self.blocking(move |cluster| cluster.kill(&name)).await,
            Fault::Paused => self.blocking(move |cluster| cluster.pause(&name)).await,
            Fault::CutOff | Fault::PartlyCutOff => {
                let role = self.snapdex.cluster.process(victim)?.role;
                let is_cut = |it: &&Process| matches!(fault, Fault::CutOff) || it.role != role;
                let others = self.snapdex.cluster.processes().iter().filter(is_cut);
                self.relays
                    .set(NetworkFault::Cut(name, others.map(|it| it.name.clone()).collect()));
                Ok(())
            }
            Fault::SlowLinks => {
                self.relays.set(NetworkFault::Delay(name, SLOW_LINK_DELAY));
                Ok(())
            }
            Fault::SlowDisk => self.set_disk(victim, DiskBehavior::Slow),
            Fault::DownAndAnotherRestarts => {
                let other = self.peer_of(victim)?;
                let name = other.clone();
                self.blocking(move |cluster| cluster.kill(&name)).await?;
                self.restart(&other).await
            }
            Fault::TwoDisksLost => {
                let both = [name, self.peer_of(victim)?];
                let names = both.clone();
                self.blocking(move |cluster| {
                    names.iter().try_for_each(|name| cluster.kill(name))?;
                    names.iter().try_for_each(|name| cluster.wipe(name))
                })
                .await?;
                self.restart(&both[0]).await.and(self.restart(&both[1]).await)
            }
        }
    }

    /// Kills a process, and waits until the others of its kind are ready to restart without it.
    pub async fn kill_and_wait_for_pledges(&self, victim: &str) -> Result<()> {
        self.hurt(victim, Fault::Killed).await?;
        let name = victim.to_string();
        self.blocking(move |cluster| {
            wait_for("the survivors to pair up", || {
                let status = status_without(cluster, &name)?;
                let each = |key: &str| status[key].as_array().into_iter().flatten();
                let groups: Vec<_> = match cluster.process(&name)?.role {
                    Role::Store | Role::Connector => {
                        each("stores").map(|store| &store["group"]).collect()
                    }
                    Role::Node => {
                        (each("indexes").flat_map(|it| it["shards"].as_array()).flatten())
                            .flat_map(|shard| shard["replicas"].as_array())
                            .flatten()
                            .map(|replica| &replica["report"]["group"])
                            .collect()
                    }
                };
                ensure!(
                    groups.iter().all(|it| it.is_null() || it["holds_promise"] == true),
                    "{status}"
                );
                Ok(())
            })
        })
        .await
    }

    /// The status, from a node other than `victim`.
    pub async fn status_without(&self, victim: &str) -> Result<Value> {
        let name = victim.to_string();
        self.blocking(move |cluster| wait_for("the status", || status_without(cluster, &name)))
            .await
    }

    /// Whether another store could take over from the one that leads.
    pub fn has_standby_stores(&self) -> bool {
        self.snapdex.cluster.stores().len() > 2
    }

    fn peer_of(&self, victim: &str) -> Result<String> {
        let role = self.snapdex.cluster.process(victim)?.role;
        let mut all = self.snapdex.cluster.processes().iter();
        let peer = all.rfind(|process| process.role == role && process.name != victim);
        Ok(peer.context("it is the only one of its kind")?.name.clone())
    }

    fn set_disk(&self, name: &str, disk: DiskBehavior) -> Result<()> {
        self.machines.as_ref().context("these disks cannot be slowed")?.set_disk(name, disk)
    }

    /// Starts a process again, on its own cores.
    async fn restart(&self, name: &str) -> Result<()> {
        let node = self.snapdex.cluster.nodes().iter().position(|node| node.name == name);
        let cores = node.map_or(&self.cores.stores, |at| &self.cores.nodes[at]).clone();
        let name = name.to_string();
        self.blocking(move |cluster| {
            let restart = || pin_this_thread(&cores).and_then(|()| cluster.restart(&name));
            std::thread::scope(|scope| scope.spawn(restart).join())
                .map_err(|_| anyhow!("the restart panicked"))?
        })
        .await
    }

    /// Fails if the others do not miss the victim, as they would not if a relay were bypassed.
    pub async fn expect_missed(&self, victim: &str) -> Result<()> {
        let name = victim.to_string();
        self.blocking(move |cluster| {
            let other = cluster.nodes().into_iter().find(|node| node.name != name);
            let http = Http::new(&other.context("there is no other node")?.address);
            let health = http.get("/_cluster/health")?.ok()?;
            ensure!(health["status"] != "green", "health is green without {name}");
            Ok(())
        })
        .await
    }

    /// Undoes a fault, and waits until the cluster could stand another.
    pub async fn heal(&self, victim: &str, fault: Fault) -> Result<()> {
        let name = victim.to_string();
        match fault {
            Fault::Killed | Fault::DownAndAnotherRestarts => self.restart(victim).await?,
            Fault::Paused => self.blocking(move |cluster| cluster.resume(&name)).await?,
            Fault::CutOff | Fault::PartlyCutOff | Fault::SlowLinks => {
                self.relays.set(NetworkFault::None)
            }
            Fault::SlowDisk => self.set_disk(victim, DiskBehavior::Sound)?,
            Fault::TwoDisksLost => {}
        }
        // Each node that is asked asks all the others.
        self.blocking(|cluster| cluster.wait_for_green_at(NODES_ASKED)).await?;
        self.is_hurt.store(false, Relaxed);
        Ok(())
    }

    /// The searches that have failed so far, less those whose transaction was lost with its store.
    pub fn failed_searches(&self) -> u64 {
        self.failed_searches.load(Relaxed)
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Cluster) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let cluster = self.snapdex.cluster.clone();
        spawn_blocking(move || work(&cluster)).await?
    }
}

fn status_without(cluster: &Cluster, victim: &str) -> Result<Value> {
    let other = cluster.nodes().into_iter().find(|node| node.name != victim);
    Http::new(&other.context("there is no other node")?.address).get("/_status")?.ok()
}

impl Drop for FailedSearchGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_add(1, Relaxed);
    }
}

#[async_trait]
impl SystemUnderTest for FaultInjectingCluster {
    async fn load(&self, table: &Table) -> Result<Value> {
        self.snapdex.load(table).await
    }

    async fn open(&self) -> Result<()> {
        self.balancer.watch_stores();
        Ok(())
    }

    async fn session(&self) -> Result<Client> {
        self.balancer.session().await
    }

    async fn search(&self, body: &str, pin: Option<&PinnedSnapshot>) -> Result<Bytes> {
        let unanswered = FailedSearchGuard(&self.failed_searches);
        let answer = self
            .balancer
            .post(&self.snapdex.search_path(pin), PinnedSnapshot::put(pin, body))
            .await?;
        std::mem::forget(unanswered);
        Ok(answer)
    }

    async fn search_within(&self, session: &Client, body: &str) -> Result<Bytes> {
        let answer = self.snapdex.search_within(session, body).await;
        // A session that outlives the failure of its search has not lost its store.
        if answer.is_err() && session.batch_execute("").await.is_ok() {
            self.failed_searches.fetch_add(1, Relaxed);
        }
        answer
    }

    async fn pin(&self) -> Result<PinnedSnapshot> {
        PinnedSnapshot::from_response(
            &self.balancer.post(&PinnedSnapshot::path(self.index), String::new()).await?,
        )
    }

    async fn scan(&self, pin: &PinnedSnapshot, body: &str) -> Result<Bytes> {
        self.snapdex.scan(pin, body).await
    }

    async fn search_and_scan_within(&self, session: &Client, body: &str) -> Result<[Bytes; 2]> {
        self.snapdex.search_and_scan_within(session, body).await
    }

    fn fallible(&self) -> Option<&FaultInjectingCluster> {
        Some(self)
    }

    /// Nothing is metered during a fault, since the victim cannot be asked.
    async fn counters(&self) -> Result<NodeCounters> {
        if self.is_hurt.load(Relaxed) {
            return Ok(NodeCounters::default());
        }
        self.snapdex.counters().await
    }

    fn processes(&self) -> Result<ProcessIds> {
        if self.is_hurt.load(Relaxed) {
            return Ok(ProcessIds { nodes: Vec::new(), stores: Vec::new() });
        }
        self.snapdex.processes()
    }

    fn logs(&self) -> String {
        self.snapdex.logs()
    }
}
