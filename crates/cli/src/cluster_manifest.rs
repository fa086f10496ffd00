//! `cluster.json`, by which other tools find a cluster that `snapdex dev` runs. It exists only
//! while the cluster does. It holds the clients' credentials, so only its owner can read it.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

use crate::credentials::ClientCredentials;

const FILE: &str = "cluster.json";

/// The file in a dev folder that holds the secret. It outlives the members' own folders.
pub const SECRET_FILE: &str = "secret";

/// Where `dev` keeps a cluster unless told otherwise.
pub const DEFAULT_DIR: &str = "snapdex-data";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub processes: Vec<Process>,
    pub secret_file: PathBuf,
    /// If clients must use TLS, the PEM file of the authority to trust.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ca: Option<PathBuf>,
    #[serde(flatten)]
    pub credentials: ClientCredentials,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Process {
    pub name: String,
    #[serde(flatten)]
    pub role: Role,
    pub pid: u32,
    pub dir: PathBuf,
    /// The command that restarts it. It works from any working directory, whatever `dir` holds.
    pub command: Vec<String>,
}

/// A process's role, and the address at which clients reach it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(tag = "role", rename_all = "lowercase")]
pub enum Role {
    Store { sql: String },
    Node { http: String },
    Connector { dblink: String },
}

impl Manifest {
    pub fn read(dir: &Path) -> Result<Manifest> {
        let path = dir.join(FILE);
        let context = || format!("cannot read {}", path.display());
        match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => bail!(
                "no cluster is running in {dir}; start one with `snapdex dev --dir {dir}`, or say \
                 where yours is with --dir, --config or --http",
                dir = dir.display()
            ),
            bytes => serde_json::from_slice(&bytes.with_context(context)?).with_context(context),
        }
    }

    pub fn write(&self, dir: &Path) -> Result<()> {
        let path = dir.join(FILE);
        snapdex_protocol::write_privately(&path, &serde_json::to_vec_pretty(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn remove(dir: &Path) {
        _ = fs::remove_file(dir.join(FILE));
    }
}
