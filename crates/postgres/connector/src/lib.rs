//! The connector: exact searches beside a PostgreSQL that cannot load the extension.
//!
//! ```text
//!   PostgreSQL ── the slot ──► decoder ── the link's streams ──► shards
//!      ▲  ▲                       │
//!      │  └── snapdex.log ◄── committer ──► the feed ──────────► nodes
//!      └───── probes, barriers ◄── snapshots ◄── a snapshot? ────┘
//! ```
//!
//! It embeds the link, as the extension's relay does, and shares the relay's code for placing snapshots
//! and projecting rows. But it learns of a commit only afterwards, from logical decoding. So commits
//! never wait for the cluster. Searches wait for the connector instead, until it has decoded all that
//! their snapshots include.
//!
//! In the database it installs only the SQL in `sql/`. `docs/managed.md` says which promises hold.

mod alteration;
mod backfill;
mod build;
mod build_record;
mod catalogue;
mod channel_binding;
mod check;
mod committer;
mod database;
mod decoder;
mod definition;
mod earlier_writers;
mod generations;
mod hosts;
mod installation;
mod key_table;
mod labels;
mod layout;
mod log;
mod login;
mod own_edits;
mod pgoutput;
mod preparation;
mod prepared_transactions;
mod probe;
mod replication;
mod restored_columns;
mod search_port;
mod snapshots;
mod spare_definitions;
mod standbys;
mod stuck_slot;
mod supervisor;
mod tenure;
mod text_row;
mod time_zones;
mod timeline;
mod token_cipher;
mod tokens;
mod upkeep;
mod writer;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail};
use snapdex_protocol::maintenance::CheckDisk;
use snapdex_protocol::status::DiskReport;
use snapdex_protocol::{Cluster, DataFolder, Router, ServerCertificate, bind, essential};
use snapdex_relay::membership::Membership;
use tokio::runtime::Handle;

pub use self::check::{Finding, check};
use self::database::Connector;
use self::hosts::Hosts;
pub use self::login::Login;
use self::spare_definitions::SpareDefinitions;
use self::supervisor::Supervisor;

/// A connector's settings.
pub struct Config {
    /// Its cluster, whose one store is this connector.
    pub cluster: Cluster,
    /// Its folder, which has only the cluster's id, and copies of its map and the definitions.
    pub dir: PathBuf,
    /// What it binds for the nodes, if not the address that they are given.
    pub listen: Option<String>,
    /// The database.
    pub login: Login,
    /// Where the database reaches it for searches in SQL, and what it binds for those.
    pub dblink: Option<(String, String)>,
    /// With a certificate, those must use TLS.
    pub certificate: Option<ServerCertificate>,
    /// Whether a primary is known to stop taking sessions before its standby is promoted.
    pub is_old_primary_fenced: bool,
}

/// Runs a connector. It returns only if it cannot start.
pub async fn run(config: Config) -> Result<()> {
    let Config { cluster, dir, listen, login, dblink, certificate, is_old_primary_fenced } = config;
    let [me] = cluster.stores.as_slice() else {
        bail!("a connector must be the only member in its --stores, even if it has a standby");
    };
    let listener = bind(listen.as_ref().unwrap_or(&me.address)).await?;
    let connector = Arc::new(Connector {
        me: me.id(),
        feed: Arc::default(),
        standing: Default::default(),
        claiming: Default::default(),
        hosts: Arc::new(Hosts::watch(&login)),
    });
    tokio::spawn(essential(standbys::watch(connector.clone())));
    if let Some((_, listen)) = &dblink {
        let tls = certificate.clone().map(search_port::Tls::new);
        tokio::spawn(essential(search_port::serve(bind(listen).await?, tls, connector.clone())));
    }
    let folder = DataFolder::claim(&dir, &cluster, &me.name)?;
    let member = Membership::open(folder.path(), &cluster, Handle::current(), None);
    let supervisor = Supervisor {
        connector: connector.clone(),
        claimant: member.claimant.clone(),
        network: member.network.clone(),
        search_address: dblink.and_then(|(address, _)| {
            search_port::connection_string(&address, certificate.is_some())
        }),
        is_old_primary_fenced,
        spare: SpareDefinitions::new(folder.path()),
    };
    tokio::spawn(essential(supervisor.run()));
    let router = Router::of(me.id()).request(async |CheckDisk| DiskReport::default());
    member.serve(listener, router, connector.clone(), connector).await;
    Ok(())
}
