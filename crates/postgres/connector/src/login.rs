//! Reaching the database: its addresses, TLS and the password, and the settings of our sessions.

use std::net::IpAddr;
use std::ops::Deref;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustls::ClientConfig;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::task::AbortOnDropHandle;

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A server that does not answer for this long is given up, and the primary is looked for again.
pub const SERVER_TIMEOUT: Duration = Duration::from_secs(20);
const LOGOUT_TIMEOUT: Duration = Duration::from_secs(1);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
const DEFAULT_PORT: u16 = 5432;

/// These fix the text of every value, and undo whatever defaults the role or the database has.
pub const SETTINGS: &str = "
    SET search_path = pg_catalog, pg_temp; SET DateStyle = ISO; SET TimeZone = 'UTC';
    SET extra_float_digits = 3; SET row_security = off; SET jit = off; SET synchronous_commit = on;
    SET default_transaction_isolation = 'read committed'; SET default_transaction_read_only = off;
    SET client_min_messages = warning; SET tcp_keepalives_idle = 5; SET tcp_keepalives_interval = 1;
    SELECT FROM pg_settings WHERE CASE WHEN name IN ('statement_timeout', 'lock_timeout',
        'transaction_timeout', 'idle_session_timeout', 'idle_in_transaction_session_timeout')
        THEN set_config(name, '0', false) IS NULL END";

/// How to log in to a database, on whichever of its hosts is the primary.
#[derive(Clone)]
pub struct Login {
    servers: Vec<Server>,
}

/// One host of the database.
#[derive(Clone)]
pub struct Server {
    config: Config,
    password_file: Option<PathBuf>,
    host: String,
    port: u16,
    tls: Arc<ClientConfig>,
}

/// A session, whose connection is closed when it is dropped, even in the middle of a statement.
pub struct Session {
    client: Client,
    /// It is taken only by `drop`.
    connection: Option<AbortOnDropHandle<Result<(), tokio_postgres::Error>>>,
    logs_out: bool,
}

impl Login {
    /// Reads a connection string or URL as the driver has them. Unless it says `sslmode=disable`, any host
    /// but loopback must use TLS, and so must loopback if `is_tls_expected`.
    pub fn new(
        text: &str,
        password_file: Option<PathBuf>,
        tls: ClientConfig,
        is_tls_expected: bool,
    ) -> Result<Login> {
        let mut config: Config = text.parse().context("cannot read the connection string")?;
        ensure!(config.get_user().is_some(), "the connection string names no user");
        ensure!(config.get_hostaddrs().is_empty(), "give host in place of hostaddr");
        ensure!(!config.get_hosts().is_empty(), "the connection string names no host");
        config.application_name("snapdex connector");
        if config.get_ssl_mode() == SslMode::Prefer && is_tls_expected {
            config.ssl_mode(SslMode::Require);
        }
        let tls = Arc::new(tls);
        let ports = config.get_ports();
        let server = |(at, host): (usize, &Host)| {
            let Host::Tcp(host) = host else { bail!("the database must be reached by TCP") };
            Ok(Server {
                config: config.clone(),
                password_file: password_file.clone(),
                host: host.clone(),
                port: *ports.get(at).or(ports.first()).unwrap_or(&DEFAULT_PORT),
                tls: tls.clone(),
            })
        };
        let servers = config.get_hosts().iter().enumerate().map(server);
        Ok(Login { servers: servers.collect::<Result<_>>()? })
    }

    pub(crate) fn servers(&self) -> &[Server] {
        &self.servers
    }
}

impl Server {
    pub fn address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    pub async fn connect(&self) -> Result<Session> {
        let connecting = async {
            let (client, connection) =
                self.config()?.connect_raw(self.dial().await?, self.tls()?).await?;
            let connection = Some(AbortOnDropHandle::new(tokio::spawn(connection)));
            client.batch_execute(SETTINGS).await?;
            Ok(Session { client, connection, logs_out: false })
        };
        timeout(CONNECT_TIMEOUT, connecting).await.context("it does not answer")?
    }

    /// The password is read each time, since it may be rotated.
    pub fn config(&self) -> Result<Config> {
        let mut config = self.config.clone();
        if config.get_ssl_mode() == SslMode::Prefer {
            config.ssl_mode(if is_loopback(&self.host) {
                SslMode::Disable
            } else {
                SslMode::Require
            });
        }
        if let Some(path) = &self.password_file {
            let text = std::fs::read_to_string(path)
                .with_context(|| format!("cannot read {}", path.display()))?;
            config.password(text.trim_end_matches(['\r', '\n']));
        }
        Ok(config)
    }

    pub async fn dial(&self) -> Result<TcpStream> {
        let socket = TcpStream::connect((self.host.as_str(), self.port)).await?;
        socket.set_nodelay(true)?;
        // A failover may take the server's machine away without closing its connections.
        let probes =
            TcpKeepalive::new().with_time(CONNECT_TIMEOUT).with_interval(KEEPALIVE_INTERVAL);
        SockRef::from(&socket).set_tcp_keepalive(&probes)?;
        SockRef::from(&socket).set_tcp_user_timeout(Some(SERVER_TIMEOUT))?;
        Ok(socket)
    }

    fn tls(&self) -> Result<<MakeRustlsConnect as MakeTlsConnect<TcpStream>>::TlsConnect> {
        let mut tls = MakeRustlsConnect::new(ClientConfig::clone(&self.tls));
        Ok(MakeTlsConnect::<TcpStream>::make_tls_connect(&mut tls, &self.host)?)
    }

    /// The handshake, once the server has agreed to TLS.
    pub async fn encrypt(&self, socket: TcpStream) -> Result<TlsStream<TcpStream>> {
        let name = self.host.clone().try_into()?;
        Ok(TlsConnector::from(self.tls.clone()).connect(name, socket).await?)
    }
}

fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
}

impl Session {
    /// Has it log out when it is dropped, so that the server's log does not report a lost connection.
    pub fn logging_out(mut self) -> Session {
        self.logs_out = true;
        self
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        // The driver logs out once its client has gone.
        if let Some(connection) = self.connection.take_if(|_| self.logs_out) {
            tokio::spawn(async move { timeout(LOGOUT_TIMEOUT, connection).await });
        }
    }
}

impl Deref for Session {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}
