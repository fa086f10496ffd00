//! What the driver needs of a system: a database that speaks PostgreSQL's protocol and takes the
//! writes, and something that answers searches in OpenSearch's JSON.

mod fault_injection;
mod fault_proxies;
mod http;
mod load_balancer;
mod maintenance;
mod opensearch;
mod postgres;
mod process_sandbox;
mod remote_cluster;
mod snapdex;
mod table;
mod with_postgres;

use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, bail};
use async_trait::async_trait;
use bytes::Bytes;
use serde_json::Value;
use tokio_postgres::Client;

pub use self::fault_injection::{Fault, FaultInjectingCluster};
pub use self::fault_proxies::{FaultProxies, NetworkFault};
pub use self::http::{HttpClient, HttpFailure};
pub use self::maintenance::{ReplicaTotals, ResourceReading};
pub use self::opensearch::OpenSearch;
pub use self::postgres::{Postgres, search as search_by_sql};
pub use self::process_sandbox::ProcessSandbox;
pub use self::remote_cluster::RemoteCluster;
pub use self::snapdex::{Snapdex, generate_rows, generate_rows_with};
pub use self::table::{IndexOptions, Table};
pub use self::with_postgres::tune as tune_postgres;

/// The set-up that a scenario asks for.
#[derive(Clone, Copy, Debug)]
pub struct ClusterTopology {
    pub nodes: usize,
    pub stores: usize,
    pub shards: u16,
    pub copies: u16,
}

/// A snapshot that stays open until the run ends.
#[derive(Clone, Debug)]
pub struct PinnedSnapshot(pub String);

/// The pids of a system's processes.
pub struct ProcessIds {
    pub nodes: Vec<u32>,
    pub stores: Vec<u32>,
}

/// What the nodes say of themselves, added up.
#[derive(Clone, Copy, Debug, Default)]
pub struct NodeCounters {
    pub feed_messages: f64,
    pub feed_bytes: f64,
    /// How often a replica was woken for it.
    pub feed_deliveries: f64,
    pub feed_seconds: f64,
    pub peer_messages: f64,
    pub peer_bytes: f64,
    pub rounds: f64,
    pub shares: f64,
    pub hedges: f64,
    pub cache_hits: f64,
    pub cache_misses: f64,
    pub index_bytes: f64,
    pub busy_merge_slots: f64,
    pub live_versions: f64,
    pub dead_versions: f64,
}

/// A running system. Dropping it ends its processes and deletes its data.
#[async_trait]
pub trait SystemUnderTest: Send + Sync {
    /// Fills and indexes the table, and returns figures for the report.
    async fn load(&self, table: &Table) -> Result<Value>;

    /// Stops a system that has just been loaded, and keeps its folder and those figures at `to`.
    async fn save(&self, _to: &Path, _figures: &Value) -> Result<()> {
        bail!("only a peer's folder can be saved")
    }

    /// Makes ready for traffic, after a load or from a saved folder.
    async fn open(&self) -> Result<()> {
        Ok(())
    }

    /// A new session with the database.
    async fn session(&self) -> Result<Client>;

    /// Searches at `pin`, or else at a fresh snapshot. The nodes take turns.
    async fn search(&self, body: &str, pin: Option<&PinnedSnapshot>) -> Result<Bytes>;

    /// Searches inside the transaction that `session` has open.
    async fn search_within(&self, session: &Client, body: &str) -> Result<Bytes>;

    /// Pins a fresh snapshot.
    async fn pin(&self) -> Result<PinnedSnapshot>;

    /// What the database itself makes of a search at `pin`.
    async fn scan(&self, _pin: &PinnedSnapshot, _body: &str) -> Result<Bytes> {
        bail!("a peer has no scan")
    }

    /// A search and a scan, at one snapshot inside the transaction that `session` has open.
    async fn search_and_scan_within(&self, _: &Client, _body: &str) -> Result<[Bytes; 2]> {
        bail!("a peer has no scan")
    }

    /// Has later searches use the result cache or pass it by, if there is one.
    fn use_result_cache(&self, _is_on: bool) {}

    /// A peer does not promise a fresh answer, and its database is PostgreSQL.
    fn is_peer(&self) -> bool {
        false
    }

    /// Whether its database is PostgreSQL, where each session is a process.
    fn has_postgres(&self) -> bool {
        self.is_peer()
    }

    /// The ways of searching that an expert would choose among by trying them. It begins with the
    /// first, which takes the least CPU.
    fn ways(&self) -> Vec<&'static str> {
        vec!["as_set_up"]
    }

    /// Has later searches go the way at this place in [`Self::ways`].
    async fn use_way(&self, _place: usize) -> Result<()> {
        Ok(())
    }

    /// Waits until searches see every commit so far.
    async fn catch_up(&self) -> Result<()> {
        Ok(())
    }

    /// The means to make its processes fail, if it was started with them.
    fn fallible(&self) -> Option<&FaultInjectingCluster> {
        None
    }

    async fn counters(&self) -> Result<NodeCounters>;

    fn processes(&self) -> Result<ProcessIds>;

    /// The last things that its processes said.
    fn logs(&self) -> String;
}

impl PinnedSnapshot {
    /// Pins a fresh snapshot of an index.
    pub async fn take(http: &HttpClient, index: &str) -> Result<PinnedSnapshot> {
        PinnedSnapshot::from_response(
            &http.post(&PinnedSnapshot::path(index), String::new()).await?,
        )
    }

    /// A session whose open transaction has this snapshot.
    async fn import(&self, system: &dyn SystemUnderTest) -> Result<Client> {
        let session = system.session().await?;
        session.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
        session.batch_execute(&format!("SET TRANSACTION SNAPSHOT '{}'", self.0)).await?;
        Ok(session)
    }

    fn path(index: &str) -> String {
        format!("/{index}/_search/point_in_time?keep_alive=24h")
    }

    fn from_response(response: &[u8]) -> Result<PinnedSnapshot> {
        let pinned: Value = serde_json::from_slice(response)?;
        Ok(PinnedSnapshot(pinned["pit_id"].as_str().context("the response has no pit_id")?.into()))
    }

    /// A search's body, with the pin in it if there is one.
    pub fn put(pin: Option<&PinnedSnapshot>, body: &str) -> String {
        match pin {
            Some(PinnedSnapshot(token)) => {
                body.replacen('{', &format!(r#"{{"pit":{{"id":"{token}"}},"#), 1)
            }
            None => body.into(),
        }
    }
}

impl fmt::Display for ClusterTopology {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let ClusterTopology { nodes, stores, shards, copies } = self;
        write!(f, "shards: {shards} × {copies} copies, on {nodes} nodes beside {stores} stores")
    }
}
