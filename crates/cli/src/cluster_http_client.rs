//! A client for a whole cluster, which gets each answer from any member that can give it.
//!
//! A paused process accepts a connection and then sends nothing, so asking one member at a time
//! could wait for ever. Instead, the next member is asked as soon as the previous one has failed or
//! is slow.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use reqwest::{Method, RequestBuilder};
use serde_json::Value;
use tokio::time::{sleep, timeout};
use tokio_postgres::config::{SslMode, TargetSessionAttrs};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::cluster_manifest::{Manifest, Role};
use crate::credentials::ClientCredentials;
use crate::tls::Trust;

/// The URL parameter that says how long a node may wait for its shards.
pub const SEARCH_TIMEOUT: &str = "timeout=60s";
/// A node answers this only if it reaches the map's leader.
pub const LEADER_PROBE: &str = "/_placement?timeout=40s";
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(70);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// If a store's machine loses power, its connections are not closed. TCP keepalive detects that.
const PROBE_INTERVAL: Duration = Duration::from_secs(3);
const SLOW: Duration = Duration::from_secs(2);

/// Why a request was refused, if a smaller one might not be.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(String);

pub struct ClusterHttpClient {
    http: reqwest::Client,
    /// `http` or `https`.
    pub scheme: &'static str,
    /// Where the nodes serve HTTP.
    pub nodes: Vec<String>,
    /// Where the stores take sessions.
    pub stores: Vec<String>,
    admin_key: Option<String>,
    /// The user, password and database for SQL sessions.
    login: tokio_postgres::Config,
    sql_tls: MakeRustlsConnect,
    /// The node that last answered, which is asked first.
    favourite: AtomicUsize,
}

impl ClusterHttpClient {
    pub fn new(nodes: Vec<String>, stores: Vec<String>, trust: Trust) -> Result<ClusterHttpClient> {
        let tls = trust.client_config()?;
        let http = reqwest::Client::builder()
            .tls_backend_preconfigured(tls.clone())
            .no_proxy()
            .connect_timeout(CONNECT_TIMEOUT)
            .timeout(RESPONSE_TIMEOUT)
            .build()?;
        let bare = |node: &String| {
            node.trim_start_matches("http://")
                .trim_start_matches("https://")
                .trim_end_matches('/')
                .into()
        };
        let mut login = tokio_postgres::Config::new();
        login.user("postgres").application_name("snapdex");
        login.keepalives_idle(PROBE_INTERVAL).keepalives_interval(PROBE_INTERVAL);
        let (scheme, ssl_mode) = match trust {
            Trust::NoTls => ("http", SslMode::Disable),
            Trust::System | Trust::File(_) => ("https", SslMode::Require),
        };
        login.ssl_mode(ssl_mode);
        Ok(ClusterHttpClient {
            scheme,
            sql_tls: MakeRustlsConnect::new(tls),
            admin_key: None,
            login,
            http,
            nodes: nodes.iter().map(bare).collect(),
            stores,
            favourite: AtomicUsize::new(0),
        })
    }

    pub fn of(manifest: &Manifest) -> Result<ClusterHttpClient> {
        let mut nodes = Vec::new();
        let mut stores = Vec::new();
        for process in &manifest.processes {
            match &process.role {
                Role::Node { http } => nodes.push(http.clone()),
                Role::Store { sql } => stores.push(sql.clone()),
                Role::Connector { .. } => {}
            }
        }
        let trust = manifest.ca.clone().map_or(Trust::NoTls, Trust::File);
        Ok(ClusterHttpClient::new(nodes, stores, trust)?.showing(&manifest.credentials))
    }

    /// Shows the admin key to the nodes, and proves the password to the database.
    pub fn showing(mut self, credentials: &ClientCredentials) -> ClusterHttpClient {
        self.admin_key = Some(credentials.keys.admin.clone());
        self.login.password(&credentials.sql_password);
        self
    }

    /// Logs in to the database as `psql` would, by `PGUSER`, `PGPASSWORD`, `PGDATABASE`,
    /// `PGSSLROOTCERT` and `PGSSLMODE`. But with TLS, the certificate is always verified.
    pub fn logging_in_by_environment(mut self) -> Result<ClusterHttpClient> {
        let variable = |name| std::env::var(name).ok();
        variable("PGUSER").map(|user| self.login.user(user));
        variable("PGPASSWORD").map(|password| self.login.password(password));
        variable("PGDATABASE").map(|database| self.login.dbname(database));
        let mode = variable("PGSSLMODE").unwrap_or_default();
        let is_required = mode == "require" || mode.starts_with("verify");
        let trust = match variable("PGSSLROOTCERT") {
            Some(file) if file == "system" => Some(Trust::System),
            None if is_required && self.scheme == "http" => Some(Trust::System),
            file => file.map(|file| Trust::File(file.into())),
        };
        if mode == "disable" {
            self.login.ssl_mode(SslMode::Disable);
        } else if let Some(trust) = trust {
            self.sql_tls = MakeRustlsConnect::new(trust.client_config()?);
            self.login.ssl_mode(SslMode::Require);
        }
        Ok(self)
    }

    pub async fn get(&self, path: &str) -> Result<Value> {
        self.ask_any(Method::GET, path, "").await
    }

    pub async fn post(&self, path: &str, body: &Value) -> Result<Value> {
        self.ask_any(Method::POST, path, &body.to_string()).await
    }

    /// The answers of all the nodes, in the order of [`ClusterHttpClient::nodes`].
    pub async fn post_to_each(&self, path: &str, body: &Value) -> Vec<Result<Value>> {
        let body = body.to_string();
        let ask = async |node: &String| self.ask(node, Method::POST, path, &body).await?;
        futures::future::join_all(self.nodes.iter().map(ask)).await
    }

    /// Changes the map. As with [`ClusterHttpClient::delete`], a late copy would undo a later command.
    pub async fn put(&self, path: &str, body: &Value) -> Result<Value> {
        self.send_once(LEADER_PROBE, Method::PUT, path, &body.to_string()).await
    }

    pub async fn delete(&self, path: &str) -> Result<Value> {
        self.send_once(LEADER_PROBE, Method::DELETE, path, "").await
    }

    /// Sends a request that must not be repeated, and so goes to one node only: the first that can
    /// answer a GET of `probe`.
    pub async fn send_once(
        &self,
        probe: &str,
        method: Method,
        path: &str,
        body: &str,
    ) -> Result<Value> {
        self.get(probe).await?;
        let node = &self.nodes[self.favourite.load(Ordering::Relaxed)];
        let answer = self.ask(node, method, path, body).await;
        answer.context("the command may or may not have taken effect")?
    }

    /// Asks the node that last answered no more.
    pub fn leave_out_favourite(&mut self) {
        self.nodes.remove(self.favourite.swap(0, Ordering::Relaxed));
    }

    /// Opens a SQL session on the leading store.
    pub async fn session(&self) -> Result<tokio_postgres::Client> {
        let mut login = self.login.clone();
        if self.stores.len() > 1 {
            // A standby of PostgreSQL takes sessions too.
            login.target_session_attrs(TargetSessionAttrs::ReadWrite);
        }
        self.first_session(&login, |session| std::future::ready(Ok(session))).await
    }

    /// The database that `PGDATABASE` names.
    pub fn chosen_database(&self) -> Option<&str> {
        self.login.get_dbname()
    }

    /// Opens a SQL session in a database of the first store that `accept` takes.
    pub async fn session_in<T, F: Future<Output = Result<T>>>(
        &self,
        database: &str,
        accept: impl Fn(tokio_postgres::Client) -> F,
    ) -> Result<T> {
        self.first_session(self.login.clone().dbname(database), accept).await
    }

    async fn first_session<T, F: Future<Output = Result<T>>>(
        &self,
        login: &tokio_postgres::Config,
        accept: impl Fn(tokio_postgres::Client) -> F,
    ) -> Result<T> {
        ensure!(!self.stores.is_empty(), "no store's address is known; give --sql");
        let open = |store| self.connect(login.clone(), store).and_then(&accept);
        Ok(first_success(&self.stores, 0, open).await.context("no store takes a session")?.1)
    }

    /// Opens a SQL session on one store, which may be a standby.
    pub async fn session_on(&self, store: &str) -> Result<tokio_postgres::Client> {
        self.connect(self.login.clone(), store)
            .await
            .with_context(|| format!("{store} takes no session"))
    }

    async fn ask_any(&self, method: Method, path: &str, body: &str) -> Result<Value> {
        ensure!(!self.nodes.is_empty(), "no node's address is known; give --http");
        let refusal = OnceLock::new();
        let ask = async |node| {
            self.ask(node, method.clone(), path, body).await.inspect_err(|error| {
                error.downcast_ref::<Refusal>().map(|it| refusal.set(it.clone()));
            })
        };
        let answered =
            first_success(&self.nodes, self.favourite.load(Ordering::Relaxed), ask).await;
        let (node, answer) = answered.map_err(|error| match refusal.into_inner() {
            Some(refusal) => refusal.into(),
            None => error.context("no node answers; is the cluster running?"),
        })?;
        self.favourite.store(node, Ordering::Relaxed);
        answer
    }

    /// The outer error means that this node failed, so another should be tried. The inner error is
    /// about the request, and every node would return it.
    async fn ask(
        &self,
        node: &str,
        method: Method,
        path: &str,
        body: &str,
    ) -> Result<Result<Value>> {
        let request = self.http.request(method, format!("{}://{node}{path}", self.scheme));
        let request = request.header("content-type", "application/json").body(body.to_owned());
        let request = self.admin_key.iter().fold(request, RequestBuilder::bearer_auth);
        let response = request.send().await?;
        let status = response.status();
        let answer: Value = serde_json::from_slice(&response.bytes().await?)
            .map_err(|_| anyhow!("it answers HTTP {status}, but not in JSON"))?;
        let reason = answer["error"]["reason"].as_str().unwrap_or(status.as_str()).to_owned();
        match status.as_u16() {
            200 => Ok(Ok(answer)),
            401 if self.admin_key.is_none() => Ok(Err(anyhow!(
                "this needs the cluster's secret; name its file with --secret-file or \
                 SNAPDEX_SECRET_FILE"
            ))),
            // The node may be the one with the wrong secret, so the others are asked too.
            401 => bail!("it has another secret than the one given; check --secret-file"),
            400 => Ok(Err(Refusal(reason).into())),
            403 | 404 => Ok(Err(anyhow!(reason))),
            429 => Err(Refusal(reason).into()),
            _ => Err(anyhow!(reason)),
        }
    }

    async fn connect(
        &self,
        mut config: tokio_postgres::Config,
        store: &str,
    ) -> Result<tokio_postgres::Client> {
        let (host, port) = split_address(store)?;
        config.host(host).port(port);
        if config.get_dbname().is_none() {
            config.dbname("postgres");
        }
        let (session, connection) = timeout(CONNECT_TIMEOUT, config.connect(self.sql_tls.clone()))
            .await?
            .map_err(with_tls_advice)?;
        tokio::spawn(connection);
        Ok(session)
    }
}

/// The library tells the kind of an error only by its text.
fn with_tls_advice(error: tokio_postgres::Error) -> anyhow::Error {
    let error = anyhow::Error::from(error);
    if !error.to_string().contains("TLS") {
        return error;
    }
    anyhow!(
        "{} (for a database with no TLS set PGSSLMODE=disable, and for one with another authority \
         set PGSSLROOTCERT)",
        error.root_cause()
    )
}

/// The host and the port of `host:port`.
pub fn split_address(address: &str) -> Result<(&str, u16)> {
    let parts = address.rsplit_once(':');
    let parts =
        parts.and_then(|(host, port)| Some((host.trim_matches(['[', ']']), port.parse().ok()?)));
    parts.with_context(|| format!("{address} is not of the form HOST:PORT"))
}

/// Returns the first successful answer from any of `addresses`, and the index of the address that
/// gave it. The address at index `first` is tried first.
async fn first_success<'a, T, F: Future<Output = Result<T>>>(
    addresses: &'a [String],
    first: usize,
    attempt: impl Fn(&'a str) -> F,
) -> Result<(usize, T)> {
    let start = async |at: usize| match attempt(&addresses[at]).await {
        Ok(answer) => Ok((at, answer)),
        Err(error) => Err(format!("{}: {}", addresses[at], error.root_cause())),
    };
    let mut untried = (first..addresses.len()).chain(0..first);
    let mut running = FuturesUnordered::new();
    let mut failures = Vec::new();
    loop {
        running.extend(untried.next().map(&start));
        tokio::select! {
            outcome = running.next() => match outcome {
                Some(Ok(answer)) => return Ok(answer),
                Some(Err(failure)) => failures.push(failure),
                None => bail!("{}", failures.join("; ")),
            },
            () = sleep(SLOW) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_silent_member_does_not_hold_up_the_rest() {
        let attempt = async |address: &str| match address {
            "silent" => std::future::pending().await,
            "dead" => bail!("refused"),
            _ => Ok(address.len()),
        };
        let members = ["dead", "silent", "alive"].map(String::from);
        assert_eq!(first_success(&members, 0, attempt).await.unwrap(), (2, 5));
        let error = first_success(&members[..1], 0, attempt).await.unwrap_err();
        assert_eq!(error.to_string(), "dead: refused");
    }
}
