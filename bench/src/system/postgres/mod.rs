//! PostgreSQL by itself, searching with GIN and counting with `GROUP BY`.
//!
//! The primary takes the writes on the stores' cores. Each node is a standby with a full copy, and
//! a commit waits until most of them have it on disk. It does not wait for them to apply it, so a
//! search can be a moment stale.

mod server;
mod translation;

use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::{OnceCell, Semaphore};
use tokio_postgres::Client;

pub use self::server::{Server, search};
pub use self::translation::matching;
use super::process_sandbox::ProcessSandbox;
use super::table::{Table, first_row};
use super::{NodeCounters, PinnedSnapshot, ProcessIds, SystemUnderTest};
use crate::core_assignment::CoreAssignment;
use crate::options::Options;

/// Enough that a short search need not wait for a long one, and few enough not to thrash.
const SESSIONS_PER_CORE: usize = 4;

pub struct Postgres {
    host: ProcessSandbox,
    primary: Server,
    node_cores: Vec<Vec<usize>>,
    standbys: OnceLock<Vec<Standby>>,
    turn: AtomicUsize,
    /// The transaction that holds the report's snapshot.
    pinned: OnceCell<Client>,
}

struct Standby {
    server: Server,
    idle: Mutex<Vec<Client>>,
    places: Semaphore,
}

impl Postgres {
    pub fn start(options: &Options, cores: &CoreAssignment) -> Result<Postgres> {
        let host = ProcessSandbox::new(options)?;
        Ok(Postgres {
            primary: Server::start_primary(&host, &cores.stores)?,
            host,
            node_cores: cores.nodes.clone(),
            standbys: OnceLock::new(),
            turn: AtomicUsize::new(0),
            pinned: OnceCell::new(),
        })
    }

    fn standbys(&self) -> &[Standby] {
        self.standbys.get().map_or(&[], Vec::as_slice)
    }
}

#[async_trait]
impl SystemUnderTest for Postgres {
    async fn load(&self, table: &Table) -> Result<Value> {
        self.primary.wait_until_ready(&self.host).await?;
        let mut figures = self.primary.load(table).await?;
        let version = first_row(&self.session().await?, "SHOW server_version").await?;
        figures["version"] = json!(version.concat());
        Ok(figures)
    }

    async fn save(&self, to: &Path, figures: &Value) -> Result<()> {
        self.host.save(to, figures)
    }

    async fn open(&self) -> Result<()> {
        self.primary.wait_until_ready(&self.host).await?;
        let mut standbys = Vec::new();
        for (number, cores) in (1..).zip(&self.node_cores) {
            let server = self.primary.start_standby(&self.host, number, cores)?;
            server.wait_until_ready(&self.host).await?;
            let places = Semaphore::new(SESSIONS_PER_CORE * cores.len());
            standbys.push(Standby { server, idle: Mutex::default(), places });
        }
        let majority = self.standbys.get_or_init(|| standbys).len() / 2 + 1;
        let wait = format!("ALTER SYSTEM SET synchronous_standby_names = 'ANY {majority} (*)'");
        self.primary.run(&wait).await?;
        self.primary.run("SELECT pg_reload_conf()").await
    }

    async fn session(&self) -> Result<Client> {
        self.primary.session().await
    }

    async fn search(&self, body: &str, pin: Option<&PinnedSnapshot>) -> Result<Bytes> {
        if pin.is_some() {
            return search(self.pinned.get().context("nothing is pinned")?, body).await;
        }
        let turn = self.turn.fetch_add(1, Ordering::Relaxed);
        let standby = &self.standbys()[turn % self.standbys().len()];
        let _place = standby.places.acquire().await?;
        let idle = standby.idle.lock().pop();
        let session = match idle {
            Some(session) => session,
            None => standby.server.session().await?,
        };
        let answer = search(&session, body).await?;
        standby.idle.lock().push(session);
        Ok(answer)
    }

    async fn search_within(&self, session: &Client, body: &str) -> Result<Bytes> {
        search(session, body).await
    }

    async fn pin(&self) -> Result<PinnedSnapshot> {
        let session = self.standbys()[0].server.session().await?;
        session.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await?;
        self.pinned.set(session).ok().context("PostgreSQL is given only the report's pin")?;
        Ok(PinnedSnapshot(String::new()))
    }

    fn is_peer(&self) -> bool {
        true
    }

    async fn catch_up(&self) -> Result<()> {
        let session = &self.session().await?;
        let written = first_row(session, "SELECT pg_current_wal_flush_lsn()").await?.concat();
        let ask = &format!("SELECT bool_and(replay_lsn >= '{written}') FROM pg_stat_replication");
        let have_all = || async move {
            ensure!(first_row(session, ask).await? == ["t"], "a standby is behind");
            Ok(())
        };
        self.host.wait_for(have_all).await
    }

    async fn counters(&self) -> Result<NodeCounters> {
        const SIZES: &str = "SELECT pg_total_relation_size(oid)::float8, reltuples::float8 \
            FROM pg_class WHERE relname = 'listings'";
        let row = self.session().await?.query_one(SIZES, &[]).await?;
        Ok(NodeCounters {
            index_bytes: row.get(0),
            live_versions: row.get(1),
            ..NodeCounters::default()
        })
    }

    fn processes(&self) -> Result<ProcessIds> {
        let nodes = self.standbys().iter().map(|standby| standby.server.pid).collect();
        Ok(ProcessIds { nodes, stores: vec![self.primary.pid] })
    }

    fn logs(&self) -> String {
        self.host.logs()
    }
}
