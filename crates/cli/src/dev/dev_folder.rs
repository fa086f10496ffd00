//! A dev cluster's folder, and the settings that are kept there from one run to the next.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nix::unistd::Uid;
use serde::{Deserialize, Serialize};
use snapdex_protocol::Secret;

use super::Arguments;
use crate::cluster_manifest::SECRET_FILE;
use crate::credentials::ClientCredentials;
use crate::retry::retry;

const TOPOLOGY_FILE: &str = "dev.json";
pub const PGPASS_FILE: &str = "pgpass";
pub const PASSWORD_FILE: &str = "sql-password";
pub const SEARCH_HEADER_FILE: &str = "search-header";

/// A process that has just been killed holds its lock until the kernel has cleaned it up.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// The folder, locked against any other `dev`.
pub struct DevFolder {
    path: PathBuf,
    topology: DevTopology,
    _lock: File,
}

#[derive(Serialize, Deserialize)]
pub struct DevTopology {
    /// The cluster's name. It is random, so that two dev clusters are never confused.
    pub cluster: String,
    pub nodes: u16,
    pub stores: u16,
    pub zones: Option<u16>,
    pub port: u16,
    pub demo: Option<DemoLoadProgress>,
    #[serde(default)]
    pub database: DatabaseKind,
    /// The stores that began as standbys of PostgreSQL. They follow the others in numbering.
    #[serde(default)]
    pub standbys: u16,
    /// Whether clients must use TLS.
    #[serde(default)]
    pub secure: bool,
}

/// The kind of database that the stores run.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DatabaseKind {
    #[default]
    StandIn,
    /// One PostgreSQL server and its standbys, whatever `--stores` says.
    Postgres,
    /// The same without the extension, and a connector.
    Managed,
}

/// How far the demo has got. Its rows are the shop's, or else the benchmark's.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DemoLoadProgress {
    /// The load has begun, and the table may be incomplete.
    Loading {
        rows: u64,
        #[serde(default)]
        is_shop: bool,
    },
    /// The load has ended. The user may have changed the table since.
    Loaded {
        rows: u64,
        #[serde(default)]
        is_shop: bool,
    },
}

impl DevFolder {
    pub async fn open(arguments: &Arguments) -> Result<DevFolder> {
        let context = || format!("cannot use the folder {}", arguments.dir.display());
        fs::create_dir_all(&arguments.dir).with_context(context)?;
        let path = arguments.dir.canonicalize().with_context(context)?;
        let lock = File::open(&path).with_context(context)?;
        if retry(LOCK_TIMEOUT, || lock.try_lock()).await.is_err() {
            bail!(
                "{} is in use by another snapdex; stop it, or give another --dir",
                path.display()
            );
        }
        let topology = match fs::read(path.join(TOPOLOGY_FILE)) {
            Ok(saved) => DevTopology::resume(&saved, arguments),
            Err(error) if error.kind() == ErrorKind::NotFound => DevTopology::new(arguments),
            Err(error) => Err(error.into()),
        };
        Ok(DevFolder { path, topology: topology.with_context(context)?, _lock: lock })
    }

    /// Where it is, as an absolute path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn topology(&self) -> &DevTopology {
        &self.topology
    }

    pub fn secret_file(&self) -> PathBuf {
        self.path.join(SECRET_FILE)
    }

    /// Reads the cluster's secret, or makes one. No data depends on it, so a lost one is replaced.
    pub fn read_or_create_secret(&self) -> Result<Secret> {
        let path = self.secret_file();
        Ok(if is_own_file(&path)? { Secret::read(&path) } else { Secret::create(&path) }?)
    }

    /// Writes files from which `psql` and `curl` take credentials. On a command line, every user of
    /// the machine could see them.
    pub fn save_credentials(&self, credentials: &ClientCredentials) -> Result<()> {
        for (file, text) in [
            (PGPASS_FILE, format!("*:*:*:*:{}\n", credentials.sql_password)),
            (PASSWORD_FILE, credentials.sql_password.clone()),
            (SEARCH_HEADER_FILE, format!("Authorization: Bearer {}\n", credentials.keys.search)),
        ] {
            let path = self.path.join(file);
            snapdex_protocol::write_privately(&path, text.as_bytes())
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }

    pub fn save(&self) -> Result<()> {
        let path = self.path.join(TOPOLOGY_FILE);
        snapdex_protocol::write_atomically(&path, &serde_json::to_vec_pretty(&self.topology)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn save_demo(&mut self, demo: DemoLoadProgress) -> Result<()> {
        self.topology.demo = Some(demo);
        self.save()
    }
}

/// Whether the file exists. It fails if another user has put it there.
pub fn is_own_file(path: &Path) -> Result<bool> {
    let Ok(file) = fs::symlink_metadata(path) else { return Ok(false) };
    ensure!(
        file.uid() == Uid::effective().as_raw(),
        "{} belongs to another user, who could then pass for a member of the cluster; \
         delete it, or give another --dir",
        path.display()
    );
    Ok(true)
}

impl DevTopology {
    /// Whether searches and SQL need no credentials.
    pub fn is_open(&self) -> bool {
        self.database == DatabaseKind::StandIn && !self.secure
    }

    fn new(arguments: &Arguments) -> Result<DevTopology> {
        let (database, stores) = match arguments.postgres {
            true => (DatabaseKind::Postgres, 1),
            false if arguments.managed => (DatabaseKind::Managed, 1),
            false => (DatabaseKind::StandIn, arguments.stores.unwrap_or(3)),
        };
        Ok(DevTopology {
            cluster: format!("dev-{:08x}", rand::random::<u32>()),
            nodes: arguments.nodes.unwrap_or(3),
            stores,
            zones: arguments.zones,
            port: arguments.port.unwrap_or(9200),
            demo: None,
            database,
            standbys: standbys(database, 0, arguments)?,
            secure: arguments.secure,
        })
    }

    /// Reads the saved topology and applies `arguments`, which may change ports and zones or add
    /// nodes.
    fn resume(saved: &[u8], arguments: &Arguments) -> Result<DevTopology> {
        let topology: DevTopology = serde_json::from_slice(saved)
            .with_context(|| format!("its {TOPOLOGY_FILE} is damaged, or of another release"))?;
        let DevTopology { nodes, stores, database, .. } = topology;
        for (flag, is_given, kind) in [
            ("--postgres", arguments.postgres, DatabaseKind::Postgres),
            ("--managed", arguments.managed, DatabaseKind::Managed),
        ] {
            ensure!(
                database == kind || !is_given,
                "its cluster was made without {flag}, which cannot change; \
                 leave out {flag} to resume it, or give another --dir"
            );
        }
        ensure!(
            database != DatabaseKind::StandIn
                || arguments.stores.is_none_or(|asked| asked == stores),
            "its cluster was made with --stores {stores}, which cannot change; \
             leave out --stores to resume it, or give another --dir"
        );
        ensure!(
            arguments.nodes.is_none_or(|asked| asked >= nodes),
            "its cluster has --nodes {nodes}, which can only grow; leave out --nodes to resume it, \
             and use `snapdex drain` to empty a node"
        );
        Ok(DevTopology {
            nodes: arguments.nodes.unwrap_or(nodes),
            zones: arguments.zones.or(topology.zones),
            port: arguments.port.unwrap_or(topology.port),
            standbys: standbys(database, topology.standbys, arguments)?,
            secure: arguments.secure || topology.secure,
            ..topology
        })
    }
}

/// How many standbys a cluster is to have that had `before`.
fn standbys(database: DatabaseKind, before: u16, arguments: &Arguments) -> Result<u16> {
    let standbys = arguments.standbys.unwrap_or(before);
    ensure!(
        standbys == 0 || database != DatabaseKind::StandIn,
        "--standbys needs --postgres; the stand-in database is replicated by --stores"
    );
    ensure!(
        standbys >= before,
        "its cluster has --standbys {before}, which can only grow; leave it out to resume it"
    );
    Ok(standbys)
}
