//! A client-side load balancer, as an application would use to survive a failure. It is told nothing about
//! the injected faults.
//!
//! It probes every node with an empty search, twenty times a second. A node that does not answer while
//! another does is taken out of rotation. A search that fails, or is waiting at such a node, is retried
//! once at another node. The balancer also probes for the store that accepts sessions, and closes its
//! sessions with the previous store when that changes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures::future::{join_all, select_ok};
use hyper::Method;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, NoTls};

use super::http::HttpClient;
use super::table::connect;

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);
const PROBE: &str = r#"{"query": {"match_none": {}}}"#;

pub struct LoadBalancer {
    http: HttpClient,
    /// Probes have connections of their own, so that they do not wait behind searches.
    probing: HttpClient,
    turn: AtomicUsize,
    is_in: watch::Sender<Vec<bool>>,
    /// A connection string for each store, and the place of the one that takes sessions.
    stores: Vec<String>,
    leader: watch::Sender<Option<usize>>,
}

impl LoadBalancer {
    pub fn new(nodes: Vec<String>, stores: &[String]) -> Arc<LoadBalancer> {
        let password = snapdex_tests::sql_password();
        let connection = |address| format!("postgresql://postgres:{password}@{address}/postgres");
        Arc::new(LoadBalancer {
            is_in: watch::Sender::new(vec![true; nodes.len()]),
            http: HttpClient::new(nodes.iter().cloned()),
            probing: HttpClient::new(nodes.into_iter()),
            turn: AtomicUsize::new(0),
            stores: stores.iter().map(connection).collect(),
            leader: watch::Sender::default(),
        })
    }

    /// Looks for the leading store, for as long as the runtime lasts.
    pub fn watch_stores(self: &Arc<Self>) {
        let this = self.clone();
        tokio::spawn(async move { this.probe_stores().await });
    }

    /// Likewise, takes nodes out and puts them back.
    pub fn watch_nodes(self: &Arc<Self>, index: &str) {
        let this = self.clone();
        let path = format!("/{index}/_count");
        tokio::spawn(async move { this.probe_nodes((Method::POST, &path, PROBE)).await });
    }

    /// The same by a greeting, which costs a large cluster far less, but shows only that a node is up.
    pub fn greet_nodes(self: &Arc<Self>) {
        let this = self.clone();
        tokio::spawn(async move { this.probe_nodes((Method::GET, "/", "")).await });
    }

    async fn probe_nodes(&self, (method, path, body): (Method, &str, &str)) {
        let probe = async |node| {
            let began = Instant::now();
            let search = self.probing.send_to(node, method.clone(), path, body.into());
            timeout(PROBE_TIMEOUT, search).await.ok()?.ok().map(|_| began.elapsed())
        };
        loop {
            let nodes = self.is_in.borrow().len();
            let times = join_all((0..nodes).map(probe)).await;
            // If none was prompt, the trouble is not with any one node.
            if times.iter().flatten().any(|&time| time < PROBE_TIMEOUT / 2) {
                let now: Vec<bool> = times.iter().map(Option::is_some).collect();
                self.is_in.send_if_modified(|is_in| std::mem::replace(is_in, now.clone()) != now);
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    async fn probe_stores(&self) {
        let probe =
            |at: usize| Box::pin(async move { connect(&self.stores[at]).await.map(|_| at) });
        loop {
            let probes = select_ok((0..self.stores.len()).map(probe));
            if let Ok(Ok((at, _))) = timeout(PROBE_TIMEOUT / 2, probes).await {
                self.leader.send_if_modified(|leader| leader.replace(at) != Some(at));
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// The body of a successful response, at the first try or the second.
    pub async fn post(&self, path: &str, body: String) -> Result<Bytes> {
        self.send(Method::POST, path, body).await
    }

    /// The same by any method.
    pub async fn send(&self, method: Method, path: &str, body: String) -> Result<Bytes> {
        let first = self.next_node(None);
        let mut is_in = self.is_in.subscribe();
        let taken_out = async move { drop(is_in.wait_for(|is_in| !is_in[first]).await) };
        tokio::select! {
            answer = self.http.send_to(first, method.clone(), path, body.clone()) => {
                if answer.is_ok() {
                    return answer;
                }
            }
            () = taken_out => {}
        }
        self.http.send_to(self.next_node(Some(first)), method, path, body).await
    }

    fn next_node(&self, except: Option<usize>) -> usize {
        let is_in = self.is_in.borrow();
        let others = || (0..is_in.len()).filter(|&node| Some(node) != except);
        let fit = others().filter(|&node| is_in[node]);
        let turn = self.turn.fetch_add(1, Relaxed) % fit.clone().count().max(1);
        fit.chain(others()).nth(turn).unwrap_or(0)
    }

    /// A session with the leading store, once there is one.
    pub async fn session(&self) -> Result<Client> {
        loop {
            let mut leader = self.leader.subscribe();
            let at = leader.wait_for(Option::is_some).await?.ok_or(anyhow!("no store leads"))?;
            tokio::select! {
                connected = tokio_postgres::connect(&self.stores[at], NoTls) => match connected {
                    Ok((client, connection)) => {
                        tokio::spawn(async move {
                            tokio::select! { _ = connection => {}, _ = leader.changed() => {} }
                        });
                        return Ok(client);
                    }
                    Err(_) => sleep(PROBE_INTERVAL).await,
                },
                _ = leader.changed() => {}
            }
        }
    }
}
