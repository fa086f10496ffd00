//! OpenSearch beside PostgreSQL, as teams run it.
//!
//! ```text
//!   writes ──► PostgreSQL ──► outbox ──► feeder ──► OpenSearch ◄── searches
//! ```
//!
//! Only the nodes' cores are counted, so the database and the feeder cost it nothing. It refreshes
//! once a second, and stops counting a total at 10,000, as it does unless told otherwise.

mod bulk;
mod feeder;
mod nodes;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use hyper::Method;
use serde_json::{Value, json};
use tokio_postgres::Client;

use super::http::HttpClient;
use super::postgres::Server;
use super::process_sandbox::ProcessSandbox;
use super::table::{IndexOptions, Table, first_row};
use super::{ClusterTopology, NodeCounters, PinnedSnapshot, ProcessIds, SystemUnderTest};
use crate::core_assignment::CoreAssignment;
use crate::options::Options;

const EXACT_TOTAL: &str = r#""track_total_hits":true,"#;

/// A way of running a search.
struct SearchMode {
    name: &'static str,
    /// Whether a search with facets is split among threads. That costs CPU, and shortens the slowest.
    concurrency: &'static str,
    /// Whether the node that is asked answers, or passes the search to the one that seems least busy.
    routing: &'static str,
}

const LOCAL: &str = "&preference=_local";
const WAYS: [SearchMode; 4] = [
    SearchMode { name: "one_thread_local", concurrency: "none", routing: LOCAL },
    SearchMode { name: "one_thread_adaptive", concurrency: "none", routing: "" },
    SearchMode { name: "concurrent_local", concurrency: "auto", routing: LOCAL },
    SearchMode { name: "concurrent_adaptive", concurrency: "auto", routing: "" },
];

pub struct OpenSearch {
    host: ProcessSandbox,
    pids: Vec<u32>,
    /// There is none if the scenario has no writes, or sends them to OpenSearch itself.
    database: Option<Server>,
    http: Arc<HttpClient>,
    index: &'static str,
    indexing: IndexOptions,
    uses_result_cache: AtomicBool,
    way: AtomicUsize,
}

impl OpenSearch {
    pub fn start(
        options: &Options,
        shape: ClusterTopology,
        cores: &CoreAssignment,
    ) -> Result<OpenSearch> {
        let host = ProcessSandbox::new(options)?;
        let home = std::path::absolute(options.dir.join("opensearch"))?;
        let nodes = nodes::start(&host, &home, &cores.nodes)?;
        let has_database = options.scenario.has_listings();
        Ok(OpenSearch {
            database: has_database
                .then(|| Server::start_primary(&host, &cores.stores))
                .transpose()?,
            host,
            pids: nodes.iter().map(|node| node.pid).collect(),
            http: Arc::new(HttpClient::new(nodes.into_iter().map(|node| node.address))),
            index: options.scenario.table_name(),
            indexing: IndexOptions::new(options, shape),
            uses_result_cache: AtomicBool::new(!options.no_result_cache),
            way: AtomicUsize::new(0),
        })
    }

    pub fn http(&self) -> &HttpClient {
        &self.http
    }

    pub async fn wait_until_ready(&self) -> Result<()> {
        let path = &format!("/_cluster/health?wait_for_nodes={}&timeout=1s", self.pids.len());
        self.host.wait_for(|| async { self.http.get_from_all(path).await.map(drop) }).await?;
        match &self.database {
            Some(database) => database.wait_until_ready(&self.host).await,
            None => Ok(()),
        }
    }

    async fn wait_for_green(&self, index: &str) -> Result<()> {
        let path = format!("/_cluster/health/{index}?wait_for_status=green&timeout=30m");
        self.http.get_from_all(&path).await.map(drop)
    }

    async fn ask_index(&self, method: Method, path: &str, body: Value) -> Result<Value> {
        self.http.ask(method, &format!("/{}{path}", self.index), body).await
    }
}

#[async_trait]
impl SystemUnderTest for OpenSearch {
    async fn load(&self, table: &Table) -> Result<Value> {
        self.wait_until_ready().await?;
        let fill = async {
            match &self.database {
                Some(database) => database.load(table).await.map(drop),
                None => Ok(()),
            }
        };
        let (mut figures, ()) = tokio::try_join!(self.build(table), fill)?;
        let about = self.http.ask(Method::GET, "/", Value::Null).await?;
        figures["version"] = about["version"]["number"].clone();
        Ok(figures)
    }

    async fn save(&self, to: &Path, figures: &Value) -> Result<()> {
        self.host.save(to, figures)
    }

    async fn open(&self) -> Result<()> {
        self.wait_until_ready().await?;
        self.wait_for_green(self.index).await?;
        self.use_way(0).await?;
        match &self.database {
            Some(database) => feeder::start(database, self.http.clone()).await,
            None => Ok(()),
        }
    }

    async fn session(&self) -> Result<Client> {
        self.database.as_ref().context("this scenario has no database")?.session().await
    }

    async fn search(&self, body: &str, pin: Option<&PinnedSnapshot>) -> Result<Bytes> {
        // Unless it is asked to, OpenSearch caches no search that has hits.
        let caches = self.uses_result_cache.load(Ordering::Relaxed);
        let options = format!("request_cache={caches}&allow_partial_search_results=false");
        let routing = WAYS[self.way.load(Ordering::Relaxed)].routing;
        let path = match pin {
            Some(_) => format!("/_search?{options}"),
            None => format!("/{}/_search?{options}{routing}", self.index),
        };
        self.http.post(&path, PinnedSnapshot::put(pin, &body.replacen(EXACT_TOTAL, "", 1))).await
    }

    /// It knows nothing of transactions.
    async fn search_within(&self, _: &Client, body: &str) -> Result<Bytes> {
        self.search(body, None).await
    }

    async fn pin(&self) -> Result<PinnedSnapshot> {
        PinnedSnapshot::take(&self.http, self.index).await
    }

    fn use_result_cache(&self, is_on: bool) {
        self.uses_result_cache.store(is_on, Ordering::Relaxed);
    }

    fn is_peer(&self) -> bool {
        true
    }

    fn ways(&self) -> Vec<&'static str> {
        WAYS.map(|way| way.name).into()
    }

    async fn use_way(&self, place: usize) -> Result<()> {
        self.way.store(place, Ordering::Relaxed);
        let mode = json!({"index.search.concurrent_segment_search.mode": WAYS[place].concurrency});
        self.ask_index(Method::PUT, "/_settings", mode).await.map(drop)
    }

    async fn catch_up(&self) -> Result<()> {
        let session = &self.session().await?;
        let is_fed = || async move {
            let waiting = first_row(session, "SELECT count(*) FROM outbox").await?;
            ensure!(waiting == ["0"], "the feeder is behind");
            Ok(())
        };
        self.host.wait_for(is_fed).await?;
        self.ask_index(Method::POST, "/_refresh", Value::Null).await.map(drop)
    }

    async fn counters(&self) -> Result<NodeCounters> {
        let stats = self.ask_index(Method::GET, "/_stats/docs,store", Value::Null).await?;
        let figure = |path| stats["_all"]["total"].pointer(path).and_then(Value::as_f64);
        Ok(NodeCounters {
            index_bytes: figure("/store/size_in_bytes").context("the index has no size")?,
            live_versions: figure("/docs/count").context("the index has no count")?,
            dead_versions: figure("/docs/deleted").unwrap_or_default(),
            ..NodeCounters::default()
        })
    }

    fn processes(&self) -> Result<ProcessIds> {
        let stores = self.database.iter().map(|database| database.pid).collect();
        Ok(ProcessIds { nodes: self.pids.clone(), stores })
    }

    fn logs(&self) -> String {
        self.host.logs()
    }
}
