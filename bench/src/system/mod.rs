//! What the driver needs of a system: a database that speaks PostgreSQL's protocol and takes the
//! writes, and something that answers searches in OpenSearch's JSON.

mod http;
mod snapdex;
mod table;
mod upkeep;

use std::fmt;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use serde_json::Value;
use snapdex_larkspur::Catalogue;
use tokio_postgres::Client;

pub use self::snapdex::Snapdex;
pub use self::upkeep::{Holdings, Reading};

/// The set-up that a scenario asks for.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub nodes: usize,
    pub stores: usize,
    pub shards: u16,
    pub copies: u16,
}

/// A snapshot that stays open until the run ends.
#[derive(Clone, Debug)]
pub struct Pin(pub String);

/// The pids of a system's processes.
pub struct Processes {
    pub nodes: Vec<u32>,
    pub stores: Vec<u32>,
}

/// What the nodes say of themselves, added up.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub feed_messages: f64,
    pub feed_bytes: f64,
    pub index_bytes: f64,
    pub live_versions: f64,
    pub dead_versions: f64,
}

/// A running system. Dropping it ends its processes and deletes its data.
#[async_trait]
pub trait System: Send + Sync {
    /// Fills and indexes the table, and returns figures for the report.
    async fn load(&self, catalogue: &Catalogue) -> Result<Value>;

    /// A new session with the database.
    async fn session(&self) -> Result<Client>;

    /// Searches at `pin`, or else at a fresh snapshot. The nodes take turns.
    async fn search(&self, body: &str, pin: Option<&Pin>) -> Result<Bytes>;

    /// Searches inside the transaction that `session` has open.
    async fn search_within(&self, session: &Client, body: &str) -> Result<Bytes>;

    /// Pins a fresh snapshot.
    async fn pin(&self) -> Result<Pin>;

    /// What the database itself makes of a search at `pin`.
    async fn scan(&self, pin: &Pin, body: &str) -> Result<Bytes>;

    /// A search and a scan, at one snapshot inside the transaction that `session` has open.
    async fn search_and_scan_within(&self, session: &Client, body: &str) -> Result<[Bytes; 2]>;

    async fn counters(&self) -> Result<Counters>;

    fn processes(&self) -> Result<Processes>;

    /// The last things that its processes said.
    fn logs(&self) -> String;
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Shape { nodes, stores, shards, copies } = self;
        write!(f, "shards: {shards} × {copies} copies, on {nodes} nodes beside {stores} stores")
    }
}
