//! The file that describes a cluster. Every host is given the same one.
//!
//! ```toml
//! cluster = "shop"
//! secret_file = "/etc/snapdex/secret"
//!
//! [nodes.node-1]
//! address = "search-1:9400"
//! http = "search-1:9200"
//! dir = "/var/lib/snapdex"
//!
//! [stores.store-1]
//! address = "db-1:9650"
//! sql = "db-1:5432"
//! dir = "/var/lib/snapdex"
//! ```

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Deserialize;
use snapdex_protocol::{Cluster, Member, Secret};

/// The whole file.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    cluster: String,
    /// The file that holds the secret. A relative path is relative to this file's folder.
    pub secret_file: Option<PathBuf>,
    /// The certificate that a member shows to clients, and its key. Each host may have its own there.
    pub tls_cert: Option<PathBuf>,
    pub tls_key: Option<PathBuf>,
    /// The authorities that operators' commands trust, in place of the machine's.
    pub tls_ca: Option<PathBuf>,
    pub nodes: BTreeMap<String, MemberConfigEntry>,
    pub stores: BTreeMap<String, MemberConfigEntry>,
}

/// One member's settings. Its command line can add to them or override them.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberConfigEntry {
    /// Where the other members reach it.
    address: String,
    /// The address to bind for the other members, if it differs from `address`.
    pub listen: Option<String>,
    /// Where clients reach it.
    #[serde(rename = "http", alias = "sql")]
    pub clients: Option<String>,
    /// For a node, its failure domain.
    pub zone: Option<String>,
    /// Its data folder. A relative path is relative to the configuration file's folder.
    pub dir: Option<PathBuf>,
}

impl Config {
    pub fn read(path: &Path) -> Result<Config> {
        let context = || format!("cannot read the configuration in {}", path.display());
        let text = fs::read_to_string(path).with_context(context)?;
        let mut config: Config = toml::from_str(&text).with_context(context)?;
        let resolve = |relative: PathBuf| path.parent().unwrap_or(path).join(relative);
        for file in
            [&mut config.secret_file, &mut config.tls_cert, &mut config.tls_key, &mut config.tls_ca]
        {
            *file = file.take().map(resolve);
        }
        for entry in config.nodes.values_mut().chain(config.stores.values_mut()) {
            entry.dir = entry.dir.take().map(resolve);
        }
        Ok(config)
    }

    pub fn cluster(&self, secret: Secret) -> Cluster {
        let members = |entries: &BTreeMap<String, MemberConfigEntry>| {
            let entries = entries.clone().into_iter();
            entries.map(|(name, entry)| Member { name, address: entry.address }).collect()
        };
        Cluster {
            name: self.cluster.clone(),
            secret,
            identity: Default::default(),
            nodes: members(&self.nodes),
            stores: members(&self.stores),
        }
    }
}
