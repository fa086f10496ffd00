//! Snapdex beside its stand-in database or PostgreSQL, as `snapdex dev` runs them.

use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use hyper::Method;
use serde_json::{Value, json};
use snapdex_tests::FaultShim;
use snapdex_tests::{Cluster, Process, Role, built_binary};
use tempfile::TempDir;
use tokio_postgres::Client;

use super::http::HttpClient;
use super::table::{IndexOptions, Table, connect, first_row};
use super::{
    ClusterTopology, NodeCounters, PinnedSnapshot, ProcessIds, SystemUnderTest, with_postgres,
};
use crate::core_assignment::{CoreAssignment, pin_process, pin_this_thread};
use crate::options::{Options, Scenario};

pub struct Snapdex {
    pub(super) cluster: Arc<Cluster>,
    index: &'static str,
    pub(super) indexing: IndexOptions,
    passes_cache_by: AtomicBool,
    pub(super) http: HttpClient,
    /// Declared after the cluster, so that it goes when the stores have.
    _store_dir: Option<TempDir>,
}

impl Snapdex {
    /// Starts a cluster on the stores' cores, and then starts each node again on its own.
    pub fn start(
        options: &Options,
        shape: ClusterTopology,
        cores: &CoreAssignment,
    ) -> Result<Self> {
        Snapdex::start_with(options, shape, cores, None, |_| Ok(()))
    }

    /// The same, with limits on each node's open files and on the memory for its requests, and
    /// for the stand-in's sessions.
    pub fn start_limited(
        options: &Options,
        shape: ClusterTopology,
        cores: &CoreAssignment,
        open_files: usize,
        memory_mib: u32,
    ) -> Result<Self> {
        Snapdex::start_with(options, shape, cores, None, |cluster| {
            for node in cluster.processes_mut().iter_mut().filter(|it| it.role == Role::Node) {
                node.command.splice(..0, ["prlimit".into(), format!("--nofile={open_files}")]);
                node.command.push(format!("--request-memory={memory_mib}"));
            }
            if !options.postgres {
                for store in cluster.processes_mut().iter_mut().filter(|it| it.role == Role::Store)
                {
                    let limit = format!("SNAPDEX_SESSION_MEMORY={memory_mib}");
                    store.command.splice(..0, ["env".into(), limit]);
                }
                for store in cluster.stores() {
                    cluster.kill(&store.name)?;
                    cluster.restart(&store.name)?;
                    cluster.wait_for_green()?;
                }
            }
            Ok(())
        })
    }

    /// The same, with stores whose table of listings starts with generated rows.
    pub fn start_generated(
        options: &Options,
        shape: ClusterTopology,
        cores: &CoreAssignment,
        seed: u64,
    ) -> Result<Self> {
        let prepare = |cluster: &mut Cluster| generate_rows(cluster, options.rows, seed);
        Snapdex::start_with(options, shape, cores, None, prepare)
    }

    /// The same, with a chance to `prepare` the cluster before its nodes are moved.
    pub(super) fn start_with(
        options: &Options,
        shape: ClusterTopology,
        cores: &CoreAssignment,
        machines: Option<&FaultShim>,
        prepare: impl FnOnce(&mut Cluster) -> Result<()>,
    ) -> Result<Self> {
        pin_this_thread(&cores.stores)?;
        let cluster = Cluster::options().nodes(shape.nodes).stores(shape.stores);
        let cluster = match (options.postgres, options.scenario) {
            (true, Scenario::Failover) => cluster.postgres().standbys(2),
            (true, _) => cluster.postgres(),
            (false, _) => cluster,
        };
        let cluster = if options.secure { cluster.secure() } else { cluster };
        let cluster = machines.into_iter().fold(cluster, |cluster, it| it.host(cluster));
        let mut cluster = cluster.under(&options.dir).start()?;
        if options.postgres {
            with_postgres::tune(&cluster)?;
        }
        prepare(&mut cluster)?;
        let store_dir =
            options.store_dir.as_ref().map(|to| move_stores(&cluster, to)).transpose()?;
        for (node, cores) in cluster.nodes().into_iter().zip(&cores.nodes) {
            cluster.kill(&node.name)?;
            pin_this_thread(cores)?;
            cluster.restart(&node.name)?;
            cluster.wait_for_green()?;
        }
        Ok(Snapdex { _store_dir: store_dir, ..Snapdex::around(cluster, options, shape) })
    }

    /// Starts a cluster whose nodes each make threads for only a few cores, and may run on any.
    pub(super) fn start_small(options: &Options, shape: ClusterTopology) -> Result<Self> {
        let cluster = Cluster::options().nodes(shape.nodes).stores(shape.stores);
        let cluster = cluster.env("SNAPDEX_CORES", "2").under(&options.dir).start()?;
        Ok(Snapdex::around(cluster, options, shape))
    }

    fn around(cluster: Cluster, options: &Options, shape: ClusterTopology) -> Self {
        Snapdex {
            index: options.scenario.table_name(),
            indexing: IndexOptions::new(options, shape),
            ..Snapdex::of_listings(cluster, shape)
        }
    }

    /// Takes over a running cluster, whose index of listings will have the default settings.
    pub fn of_listings(cluster: Cluster, shape: ClusterTopology) -> Self {
        let http = HttpClient::new(cluster.nodes().into_iter().map(|node| node.address.clone()));
        Snapdex {
            cluster: cluster.into(),
            index: snapdex_larkspur::table::NAME,
            indexing: IndexOptions::of_shape(shape),
            passes_cache_by: AtomicBool::new(false),
            http,
            _store_dir: None,
        }
    }

    /// Loads a table with the index in place, which is quicker than building it afterwards.
    pub async fn load_through_index(&self, table: &Table) -> Result<()> {
        self.session().await?.batch_execute(table.create).await?;
        self.create_index(table).await?;
        table.copy_to(&self.cluster.connection_string()).await
    }

    /// Creates and indexes the table whose rows the stores generate.
    pub async fn index_generated(&self, table: &Table) -> Result<()> {
        self.session().await?.batch_execute(table.create).await?;
        self.create_index(table).await?;
        wait_for_green(&self.http).await
    }

    /// Only the counters that show merges. Another build may lack some of the others.
    pub async fn merge_counters(&self) -> Result<NodeCounters> {
        let sum = read_metrics(&self.http).await?;
        Ok(NodeCounters {
            index_bytes: sum("snapdex_disk_bytes")?,
            busy_merge_slots: sum("snapdex_busy_merge_slots").unwrap_or_default(),
            ..NodeCounters::default()
        })
    }

    /// Moves every node to `cores`.
    pub fn move_nodes(&self, cores: &[usize]) -> Result<()> {
        self.processes()?.nodes.into_iter().try_for_each(|pid| pin_process(pid, cores))
    }

    pub(super) fn search_path(&self, pin: Option<&PinnedSnapshot>) -> String {
        // The report of a large table may need more than the default time.
        let options = match (pin, self.passes_cache_by.load(Ordering::Relaxed)) {
            (None, false) => "",
            (None, true) => "?request_cache=false",
            (Some(_), false) => "?timeout=30s",
            (Some(_), true) => "?timeout=30s&request_cache=false",
        };
        format!("/{}/_search{options}", self.index)
    }

    async fn create_index(&self, table: &Table) -> Result<()> {
        self.create_named_index(self.index, &self.indexing.apply_to(table.index.clone())).await
    }

    /// Indexes any table, with exactly this create-index body.
    pub async fn create_named_index(&self, table: &str, body: &Value) -> Result<()> {
        call(&self.session().await?, table, ["create_index"], &body.to_string()).await.map(drop)
    }

    /// The stand-in's own answer to a search of any table.
    pub async fn scan_table(&self, table: &str, pin: &PinnedSnapshot, body: &str) -> Result<Bytes> {
        let [answer] = call(&pin.import(self).await?, table, ["scan"], body).await?;
        Ok(answer)
    }

    /// Where the leading store takes SQL sessions.
    pub fn sql_address(&self) -> Result<String> {
        Ok(self.cluster.process(&self.cluster.store_leader()?)?.address.clone())
    }

    pub fn cluster(&self) -> Arc<Cluster> {
        self.cluster.clone()
    }

    pub fn http(&self) -> &HttpClient {
        &self.http
    }
}

#[async_trait]
impl SystemUnderTest for Snapdex {
    async fn load(&self, table: &Table) -> Result<Value> {
        let began = Instant::now();
        self.session().await?.batch_execute(table.create).await?;
        table.copy_to(&self.cluster.connection_string()).await?;
        if self.cluster.is_postgres() {
            let session = self.session().await?;
            session.batch_execute("VACUUM (FREEZE, ANALYZE)").await?;
            session.batch_execute("CHECKPOINT").await?;
        }
        let load_seconds = began.elapsed().as_secs_f64();
        println!("loaded the table in {load_seconds:.1} s");

        self.create_index(table).await?;
        wait_for_green(&self.http).await?;
        let build_seconds = began.elapsed().as_secs_f64() - load_seconds;
        println!("built the index in {build_seconds:.1} s");
        Ok(json!({
            "load_seconds": load_seconds,
            "build_seconds": build_seconds,
        }))
    }

    async fn session(&self) -> Result<Client> {
        connect(&self.cluster.connection_string()).await
    }

    async fn search(&self, body: &str, pin: Option<&PinnedSnapshot>) -> Result<Bytes> {
        self.http.post(&self.search_path(pin), PinnedSnapshot::put(pin, body)).await
    }

    async fn search_within(&self, session: &Client, body: &str) -> Result<Bytes> {
        let [answer] = call(session, self.index, ["search"], body).await?;
        Ok(answer)
    }

    async fn pin(&self) -> Result<PinnedSnapshot> {
        PinnedSnapshot::take(&self.http, self.index).await
    }

    async fn scan(&self, pin: &PinnedSnapshot, body: &str) -> Result<Bytes> {
        if self.cluster.is_postgres() {
            return with_postgres::scan(self, pin, body).await;
        }
        self.scan_table(self.index, pin, body).await
    }

    async fn search_and_scan_within(&self, session: &Client, body: &str) -> Result<[Bytes; 2]> {
        if self.cluster.is_postgres() {
            return with_postgres::search_and_scan(session, body).await;
        }
        call(session, self.index, ["search", "scan"], body).await
    }

    fn has_postgres(&self) -> bool {
        self.cluster.is_postgres()
    }

    fn use_result_cache(&self, is_on: bool) {
        self.passes_cache_by.store(!is_on, Ordering::Relaxed);
    }

    async fn counters(&self) -> Result<NodeCounters> {
        read_counters(&self.http).await
    }

    fn processes(&self) -> Result<ProcessIds> {
        let pids = |processes: Vec<&Process>| -> Result<Vec<u32>> {
            processes.into_iter().map(|process| Ok(process.pid()? as u32)).collect()
        };
        Ok(ProcessIds { nodes: pids(self.cluster.nodes())?, stores: pids(self.cluster.stores())? })
    }

    fn logs(&self) -> String {
        self.cluster.logs()
    }
}

/// Calls `snapdex.*` functions in one statement, and so at one snapshot.
pub async fn call<const N: usize>(
    session: &Client,
    index: &str,
    functions: [&str; N],
    body: &str,
) -> Result<[Bytes; N]> {
    let body = body.replace('\'', "''");
    let calls = functions.map(|name| format!("snapdex.{name}('{index}', '{body}')"));
    let mut row = first_row(session, &format!("SELECT {}", calls.join(", "))).await?.into_iter();
    Ok(functions.map(|_| row.next().unwrap_or_default().into()))
}

pub async fn wait_for_green(http: &HttpClient) -> Result<()> {
    let path = "/_cluster/health?wait_for_status=green&timeout=10m";
    http.send_to(0, Method::GET, path, String::new()).await.map(drop)
}

/// Reads every node's metrics, and returns a function that adds up those of one name.
async fn read_metrics(http: &HttpClient) -> Result<impl Fn(&str) -> Result<f64>> {
    let text = String::from_utf8(http.get_from_all("/metrics").await?.concat())?;
    Ok(move |name: &str| {
        let lines = text.lines().filter(|line| line.split(['{', ' ']).next() == Some(name));
        let values = lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok());
        values.reduce(|a, b| a + b).with_context(|| format!("/metrics has no {name}"))
    })
}

/// What all the nodes say of themselves.
pub async fn read_counters(http: &HttpClient) -> Result<NodeCounters> {
    let sum = read_metrics(http).await?;
    Ok(NodeCounters {
        feed_messages: sum("snapdex_feed_batches_total")?,
        feed_seconds: sum("snapdex_feed_seconds_total")?,
        feed_bytes: sum("snapdex_feed_bytes_total")?,
        feed_deliveries: sum("snapdex_feed_deliveries_total")?,
        peer_messages: sum("snapdex_peer_messages_total")?,
        peer_bytes: sum("snapdex_peer_bytes_total")?,
        rounds: sum("snapdex_search_rounds_total")?,
        shares: sum("snapdex_search_leaf_requests_total")?,
        hedges: sum("snapdex_search_hedges_total")?,
        cache_hits: sum("snapdex_cache_hits_total")?,
        cache_misses: sum("snapdex_cache_misses_total")?,
        index_bytes: sum("snapdex_disk_bytes")?,
        // The baseline does not report this.
        busy_merge_slots: sum("snapdex_busy_merge_slots").unwrap_or_default(),
        live_versions: sum("snapdex_live_versions")?,
        dead_versions: sum("snapdex_dead_versions")?,
    })
}

/// Starts a cluster's processes again, with the benchmark's own stores in place of the usual ones.
pub fn generate_rows(cluster: &mut Cluster, rows: u64, seed: u64) -> Result<()> {
    let store = std::env::var("LARKSPUR_STORE")
        .or_else(|_| built_binary("larkspur-store").map(|path| path.display().to_string()))?;
    generate_rows_with(cluster, &store, rows, seed)
}

/// The same, given the path of `larkspur-store`.
pub fn generate_rows_with(cluster: &mut Cluster, store: &str, rows: u64, seed: u64) -> Result<()> {
    cluster.kill_all()?;
    for process in cluster.processes_mut().iter_mut().filter(|each| each.role == Role::Store) {
        let own = [store.into(), format!("--rows={rows}"), format!("--seed={seed}")];
        process.command.splice(..2, own);
    }
    cluster.processes().iter().try_for_each(|process| cluster.restart(&process.name))?;
    cluster.wait_for_green()
}

/// Moves each store's folder to a new one under `parent`, and leaves a link in its place.
fn move_stores(cluster: &Cluster, parent: &Path) -> Result<TempDir> {
    let dir = TempDir::with_prefix_in("snapdex-stores-", parent)?;
    for store in cluster.stores() {
        let moved = std::path::absolute(dir.path().join(&store.name))?;
        cluster.kill(&store.name)?;
        // Unlike a rename, `mv` can go from one file system to another.
        let status = Command::new("mv").arg(&store.dir).arg(&moved).status()?;
        ensure!(status.success(), "cannot move a store to {}", moved.display());
        symlink(moved, &store.dir)?;
        cluster.restart(&store.name)?;
        cluster.wait_for_green()?;
    }
    Ok(dir)
}
