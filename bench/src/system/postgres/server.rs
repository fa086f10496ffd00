//! One PostgreSQL server, with the listings laid out for searching.
//!
//! The table is clustered by category, as the indexes of the other systems are sorted by it. Titles
//! are parsed once, into a stored column under a GIN index. Price and stock are in no index and
//! pages are left a tenth empty, so that most updates touch no index at all.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use futures::future::try_join_all;
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tokio::task::block_in_place;
use tokio_postgres::Client;

use super::translation;
use crate::system::process_sandbox::{ProcessSandbox, finish};
use crate::system::table::{Table, connect, first_row};

/// Where Debian and Ubuntu put the programs. `PGBIN` names another place.
const PROGRAMS: &str = "/usr/lib/postgresql/15/bin";

const SETTINGS: [&str; 16] = [
    "listen_addresses=127.0.0.1",
    "unix_socket_directories=",
    "max_connections=900",
    "shared_buffers=4GB",
    "effective_cache_size=12GB",
    "work_mem=128MB",
    "maintenance_work_mem=2GB",
    "max_wal_size=2GB",
    "wal_keep_size=1GB",
    "random_page_cost=1.1",
    "timezone=UTC",
    // Both spend more CPU on a search than they save, and the cores are all busy.
    "jit=off",
    "max_parallel_workers_per_gather=0",
    // The report's snapshot is held on a standby, and must not be cancelled.
    "hot_standby_feedback=on",
    "max_standby_streaming_delay=-1",
    "log_checkpoints=off",
];

const LAY_OUT: &str = "ALTER TABLE listings SET (fillfactor = 90), \
    ADD COLUMN words tsvector GENERATED ALWAYS AS (to_tsvector('simple', title)) STORED, \
    ALTER COLUMN words SET STATISTICS 2000, ALTER COLUMN category SET STATISTICS 2000";
const CLUSTER: &str =
    "CREATE INDEX by_category ON listings (category); CLUSTER listings USING by_category";
const INDEXES: [&str; 3] = [
    // Every search would read the whole of a pending list.
    "CREATE INDEX ON listings USING gin (words) WITH (fastupdate = off)",
    "CREATE INDEX ON listings USING gin (tags) WITH (fastupdate = off)",
    "CREATE INDEX ON listings (seller_id)",
];

/// A running server. Its host stops it.
#[derive(Clone)]
pub struct Server {
    pub pid: u32,
    connection: String,
}

impl Server {
    /// Starts the primary, making its folder unless the host has it.
    pub fn start_primary(host: &ProcessSandbox, cores: &[usize]) -> Result<Server> {
        if !host.path("primary").exists() {
            let mut init = host.command(&program("initdb"), cores);
            finish(init.args(["--locale=C", "--encoding=UTF8", "--auth=trust"]).args([
                "--username=postgres",
                "--no-sync",
                "primary",
            ]))?;
        }
        Server::start(host, "primary", 0, cores)
    }

    /// Copies this server, and starts the copy as its standby. Numbers start at 1.
    pub fn start_standby(
        &self,
        host: &ProcessSandbox,
        number: usize,
        cores: &[usize],
    ) -> Result<Server> {
        let name = format!("standby-{number}");
        let mut copy = host.command(&program("pg_basebackup"), cores);
        copy.args(["--checkpoint=fast", "--write-recovery-conf", "--dbname", &self.connection]);
        block_in_place(|| finish(copy.args(["--pgdata", &name])))?;
        Server::start(host, &name, number, cores)
    }

    fn start(host: &ProcessSandbox, name: &str, number: usize, cores: &[usize]) -> Result<Server> {
        let port = host.port(number).to_string();
        let mut command: Command = host.command(&program("postgres"), cores);
        command.args(["-D", name, "-p", &port]).args(SETTINGS.map(|each| format!("--{each}")));
        let pid = host.spawn(name, &mut command, Signal::SIGQUIT)?;
        Ok(Server { pid, connection: format!("host=127.0.0.1 port={port} user=postgres") })
    }

    pub async fn wait_until_ready(&self, host: &ProcessSandbox) -> Result<()> {
        host.wait_for(|| async { self.session().await.map(drop) }).await
    }

    pub async fn session(&self) -> Result<Client> {
        connect(&self.connection).await
    }

    /// Runs statements in a session of their own.
    pub async fn run(&self, statements: &str) -> Result<()> {
        Ok(self.session().await?.batch_execute(statements).await?)
    }

    /// Fills and indexes the listings, and returns how long each took.
    pub async fn load(&self, table: &Table) -> Result<Value> {
        let began = Instant::now();
        self.run(&format!("{}; {LAY_OUT}", table.create)).await?;
        table.copy_to(&self.connection).await?;
        let load_seconds = began.elapsed().as_secs_f64();
        self.run(CLUSTER).await?;
        try_join_all(INDEXES.map(|index| self.run(index))).await?;
        let build_seconds = began.elapsed().as_secs_f64() - load_seconds;
        self.run("VACUUM (FREEZE, ANALYZE) listings").await?;
        self.run("CHECKPOINT").await?;
        println!("PostgreSQL loaded in {load_seconds:.1} s, and indexed in {build_seconds:.1} s");
        Ok(json!({"load_seconds": load_seconds, "build_seconds": build_seconds}))
    }
}

/// What SQL makes of a search, in the form of a `_search` response.
pub async fn search(session: &Client, body: &str) -> Result<Bytes> {
    let statement = translation::statement(&serde_json::from_str(body)?)?;
    Ok(first_row(session, &statement).await?.concat().into())
}

fn program(name: &str) -> PathBuf {
    Path::new(&std::env::var_os("PGBIN").unwrap_or(PROGRAMS.into())).join(name)
}
