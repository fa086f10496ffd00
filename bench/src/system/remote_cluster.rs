//! A cluster that is already running, and is known only by its addresses.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use async_trait::async_trait;
use bytes::Bytes;
use hyper::Method;
use serde_json::Value;
use snapdex_larkspur::table::NAME;
use tokio::time::sleep;
use tokio_postgres::Client;

use super::http::HttpClient;
use super::load_balancer::LoadBalancer;
use super::snapdex::{call, read_counters, wait_for_green};
use super::{NodeCounters, PinnedSnapshot, ProcessIds, SystemUnderTest, Table};

/// A question about the cluster's state is repeated for about as long as a node takes to restart.
const MAX_RETRIES: usize = 120;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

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
        with_retries(|| wait_for_green(&self.http)).await
    }

    /// Green, yellow or red, and the reasons for it.
    pub async fn health(&self) -> Result<(String, Value)> {
        let health = self.balancer.send(Method::GET, "/_cluster/health", String::new()).await?;
        let health: Value = serde_json::from_slice(&health)?;
        let status = health["status"].as_str().context("health has no status")?;
        Ok((status.into(), health["reasons"].clone()))
    }

    /// As [`SystemUnderTest::counters`], which needs every node to be up.
    pub async fn read_counters(&self) -> Result<NodeCounters> {
        with_retries(|| read_counters(&self.http)).await
    }
}

/// Among dozens of machines some connection is reset now and then, which must not end a long run.
async fn with_retries<T, F: Future<Output = Result<T>>>(ask: impl Fn() -> F) -> Result<T> {
    for _ in 0..MAX_RETRIES {
        match ask().await {
            Ok(answer) => return Ok(answer),
            Err(error) => println!("asking again after: {error:#}"),
        }
        sleep(RETRY_PAUSE).await;
    }
    ask().await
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

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_connection_that_a_node_drops_is_tried_again() -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let nodes = vec![listener.local_addr()?.to_string()];
        let balancer = LoadBalancer::new(nodes.clone(), &[]);
        let hosts = RemoteCluster { balancer, http: HttpClient::new(nodes.into_iter()) };
        let node = async {
            drop(listener.accept().await?);
            let (mut connection, _) = listener.accept().await?;
            connection.read_u8().await?;
            connection.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").await?;
            Ok(connection)
        };
        tokio::try_join!(hosts.wait_for_green(), node).map(drop)
    }
}
