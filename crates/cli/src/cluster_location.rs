//! Finding a running cluster: by a dev cluster's folder, a configuration file, or addresses.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use snapdex_protocol::Secret;

use crate::cluster_http_client::ClusterHttpClient;
use crate::cluster_manifest::{DEFAULT_DIR, Manifest};
use crate::config::{Config, MemberConfigEntry};
use crate::credentials::{ClientCredentials, SecretFileArgument};
use crate::tls::Trust;

#[derive(Args)]
#[command(next_help_heading = "Finding the cluster")]
pub struct ClusterLocation {
    /// The folder of a cluster that `snapdex dev` runs
    #[arg(long, value_name = "PATH", default_value = DEFAULT_DIR)]
    #[arg(conflicts_with_all = ["config", "http", "sql"])]
    dir: PathBuf,
    /// The cluster's TOML file
    #[arg(long, value_name = "FILE", conflicts_with_all = ["http", "sql"])]
    config: Option<PathBuf>,
    /// One or more search nodes. Put https:// before one to use TLS with this machine's authorities
    #[arg(long, value_name = "HOST:PORT,…", value_delimiter = ',')]
    http: Vec<String>,
    /// The stores, or at least their leader (only `verify` and `rebuild` need them)
    #[arg(long, value_name = "HOST:PORT,…", value_delimiter = ',', requires = "http")]
    sql: Vec<String>,
    /// Use TLS, and trust the authorities in this PEM file [default: `tls_ca` in the TOML file]
    #[arg(long, value_name = "PATH", env = "SNAPDEX_TLS_CA")]
    tls_ca: Option<PathBuf>,
    #[command(flatten)]
    secret: SecretFileArgument,
}

impl ClusterLocation {
    pub fn client(self) -> Result<ClusterHttpClient> {
        let trust = |configured: Option<PathBuf>, has_tls| match self.tls_ca.or(configured) {
            Some(path) => Trust::File(path),
            None if has_tls => Trust::System,
            None => Trust::NoTls,
        };
        let (client, secret) = if let Some(path) = self.config {
            let config = Config::read(&path)?;
            let secret = self.secret.read_if_named(Some(&config))?;
            let addresses = |entries: BTreeMap<String, MemberConfigEntry>| {
                entries.into_values().filter_map(|entry| entry.clients).collect()
            };
            let [nodes, stores] = [config.nodes, config.stores].map(addresses);
            let trust = trust(config.tls_ca, config.tls_cert.is_some());
            (ClusterHttpClient::new(nodes, stores, trust)?, secret)
        } else if self.http.is_empty() {
            // The environment may be meant for another cluster, so only the flag overrules the folder.
            let mut manifest = Manifest::read(&self.dir)?;
            if let Some(path) = &self.secret.secret_file {
                manifest.credentials = ClientCredentials::of(&Secret::read(path)?);
            }
            return ClusterHttpClient::of(&manifest);
        } else {
            let trust = trust(None, self.http.iter().any(|node| node.starts_with("https://")));
            (ClusterHttpClient::new(self.http, self.sql, trust)?, self.secret.read_if_named(None)?)
        };
        let client = match secret {
            Some(secret) => client.showing(&ClientCredentials::of(&secret)),
            None => client,
        };
        client.logging_in_by_environment()
    }
}
