//! An HTTP client that spreads its requests over several nodes.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE};
use hyper::{Method, Request, StatusCode};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use serde_json::Value;
use snapdex_tests::tls;
use tokio::sync::Semaphore;

/// Far more than it takes to keep a node busy. A request that waits for one is late all the same.
const CONNECTIONS_PER_NODE: usize = 256;

pub struct HttpClient {
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    scheme: &'static str,
    nodes: Vec<Node>,
    turn: AtomicUsize,
}

/// A response that is not a success.
#[derive(Debug)]
pub struct HttpFailure {
    pub status: StatusCode,
    body: Bytes,
}

struct Node {
    address: String,
    connections: Semaphore,
}

impl HttpClient {
    pub fn new(addresses: impl Iterator<Item = String>) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.enforce_http(false);
        let connector = HttpsConnector::from((connector, tls::client_config()));
        let node = |address| Node { address, connections: Semaphore::new(CONNECTIONS_PER_NODE) };
        HttpClient {
            client: Client::builder(TokioExecutor::new()).build(connector),
            scheme: tls::scheme(),
            nodes: addresses.map(node).collect(),
            turn: AtomicUsize::new(0),
        }
    }

    pub fn address(&self, node: usize) -> &str {
        &self.nodes[node].address
    }

    /// The body of a successful response from the next node in turn.
    pub async fn post(&self, path: &str, body: String) -> Result<Bytes> {
        let turn = self.turn.fetch_add(1, Ordering::Relaxed);
        self.send(&self.nodes[turn % self.nodes.len()], Method::POST, path, body).await
    }

    /// The body of a successful response from one node.
    pub async fn send_to(
        &self,
        node: usize,
        method: Method,
        path: &str,
        body: String,
    ) -> Result<Bytes> {
        self.send(&self.nodes[node], method, path, body).await
    }

    /// The first node's answer to a request in JSON. A body that is null is left out.
    pub async fn ask(&self, method: Method, path: &str, body: Value) -> Result<Value> {
        let body = if body.is_null() { String::new() } else { body.to_string() };
        Ok(serde_json::from_slice(&self.send_to(0, method, path, body).await?)?)
    }

    /// The body of a successful response from every node.
    pub async fn get_from_all(&self, path: &str) -> Result<Vec<Bytes>> {
        let get = |node| self.send(node, Method::GET, path, String::new());
        futures::future::try_join_all(self.nodes.iter().map(get)).await
    }

    async fn send(&self, node: &Node, method: Method, path: &str, body: String) -> Result<Bytes> {
        let _connection = node.connections.acquire().await?;
        let request = Request::builder()
            .method(method)
            .uri(format!("{}://{}{path}", self.scheme, node.address))
            .header(CONTENT_TYPE, "application/json")
            .header(AUTHORIZATION, snapdex_tests::authorization())
            .body(Full::from(body))?;
        let response = self.client.request(request).await?;
        let status = response.status();
        let body = response.into_body().collect().await?.to_bytes();
        ensure!(status.is_success(), HttpFailure { status, body });
        Ok(body)
    }
}

impl fmt::Display for HttpFailure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}", self.status, String::from_utf8_lossy(&self.body))
    }
}

impl std::error::Error for HttpFailure {}
