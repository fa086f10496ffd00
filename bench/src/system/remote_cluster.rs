//! A cluster that is already running, and is known only by its addresses.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use async_trait::async_trait;
use bytes::Bytes;
use hyper::Method;
use serde_json::Value;
use snapdex_larkspur::table::NAME;
use tokio_postgres::Client;

use super::http::HttpClient;
use super::load_balancer::LoadBalancer;
use super::snapdex::{call, read_counters, wait_for_green};
use super::{NodeCounters, PinnedSnapshot, ProcessIds, SystemUnderTest, Table};

pub struct RemoteCluster {
    balancer: Arc<LoadBalancer>,
    http: HttpClient,
}

impl RemoteCluster {
    /// Takes the nodes' HTTP addresses, and the stores' SQL addresses.
    pub fn connect(nodes: &[String], stores: &[String]) -> Arc<RemoteCluster> {
        let balancer = LoadBalancer::new(nodes.into(), stores);
        balancer.watch_stores();
        balancer.greet_nodes();
        Arc::new(RemoteCluster { balancer, http: HttpClient::new(nodes.iter().cloned()) })
    }

    pub async fn create_index(&self, body: &Value) -> Result<()> {
        call(&self.session().await?, NAME, ["create_index"], &body.to_string()).await.map(drop)
    }

    pub async fn wait_for_green(&self) -> Result<()> {
        wait_for_green(&self.http).await
    }

    /// Green, yellow or red.
    pub async fn health(&self) -> Result<String> {
        let health = self.balancer.send(Method::GET, "/_cluster/health", String::new()).await?;
        let health: Value = serde_json::from_slice(&health)?;
        Ok(health["status"].as_str().context("health has no status")?.into())
    }

    /// As [`SystemUnderTest::counters`], which needs every node to be up.
    pub async fn read_counters(&self) -> Result<NodeCounters> {
        read_counters(&self.http).await
    }
}

#[async_trait]
impl SystemUnderTest for RemoteCluster {
    async fn load(&self, _: &Table) -> Result<Value> {
        bail!("these stores compute their rows")
    }

    async fn session(&self) -> Result<Client> {
        self.balancer.session().await
    }

    async fn search(&self, body: &str, pin: Option<&PinnedSnapshot>) -> Result<Bytes> {
        let path = format!("/{NAME}/_search{}", pin.map_or("", |_| "?timeout=30s"));
        self.balancer.post(&path, PinnedSnapshot::put(pin, body)).await
    }

    async fn search_within(&self, session: &Client, body: &str) -> Result<Bytes> {
        let [answer] = call(session, NAME, ["search"], body).await?;
        Ok(answer)
    }

    async fn pin(&self) -> Result<PinnedSnapshot> {
        PinnedSnapshot::from_response(
            &self.balancer.post(&PinnedSnapshot::path(NAME), String::new()).await?,
        )
    }

    /// Steps are not metered from here, since any process may be down.
    async fn counters(&self) -> Result<NodeCounters> {
        Ok(NodeCounters::default())
    }

    fn processes(&self) -> Result<ProcessIds> {
        Ok(ProcessIds { nodes: Vec::new(), stores: Vec::new() })
    }

    fn logs(&self) -> String {
        String::new()
    }
}
