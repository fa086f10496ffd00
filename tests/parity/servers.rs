//! The two servers: a cluster's leading store, and a PostgreSQL of the test's own.

use std::fs::{self, File};
use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::unistd::{Uid, User};
use snapdex_tests::{Cluster, Ports, ProcessGroup, wait_for};
use tempfile::TempDir;

use crate::raw_pg_client::RawPgClient;

const PROGRAMS: &str = "/usr/lib/postgresql/15/bin";

const SETTINGS: [&str; 7] = [
    "listen_addresses=127.0.0.1",
    "unix_socket_directories=",
    "fsync=off",
    "autovacuum=off",
    "timezone=UTC",
    // A server that is killed would leave System V or POSIX memory behind.
    "dynamic_shared_memory_type=mmap",
    "shared_buffers=16MB",
];

pub struct ComparedServers {
    /// PostgreSQL's address, and then the stand-in's.
    pub addresses: [String; 2],
    _running: (ProcessGroup, Option<Cluster>, TempDir, Ports),
}

impl ComparedServers {
    pub fn start() -> Result<ComparedServers> {
        let group = ProcessGroup::new()?;
        let dir = TempDir::new()?;
        let ports = Ports::reserve()?;
        let postgres = start_postgres(&group, &dir, ports.first())?;
        let (stand_in, cluster) = match std::env::var("SNAPDEX_STAND_IN") {
            Ok(address) => (address, None),
            Err(_) => {
                let cluster = Cluster::options().nodes(1).start()?;
                (cluster.process(&cluster.store_leader()?)?.address.clone(), Some(cluster))
            }
        };
        Ok(ComparedServers {
            addresses: [postgres, stand_in],
            _running: (group, cluster, dir, ports),
        })
    }

    /// A session on each.
    pub fn connect(&self) -> Result<[RawPgClient; 2]> {
        Ok([RawPgClient::connect(&self.addresses[0])?, RawPgClient::connect(&self.addresses[1])?])
    }
}

fn start_postgres(group: &ProcessGroup, dir: &TempDir, port: u16) -> Result<String> {
    // PostgreSQL refuses to run as root.
    let user = match Uid::effective().is_root() {
        true => Some(User::from_name("nobody")?.context("there is no user called nobody")?),
        false => None,
    };
    chown(dir, user.as_ref().map(|user| user.uid.as_raw()), None)?;
    let program = |name: &str| {
        let mut command = Command::new(format!("{PROGRAMS}/{name}"));
        command.current_dir(dir).args(["-D", "data"]);
        if let Some(user) = &user {
            command.uid(user.uid.as_raw()).gid(user.gid.as_raw());
        }
        command
    };
    let made = program("initdb")
        .args(["--locale=C", "--encoding=UTF8", "--username=postgres", "--auth=trust", "--no-sync"])
        .output()
        .context("cannot run initdb: install postgresql-15")?;
    ensure!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));

    let mut server = program("postgres");
    server.arg(format!("--port={port}")).args(SETTINGS.map(|setting| format!("--{setting}")));
    let log = dir.path().join("log");
    group.spawn(server.stderr(File::create(&log)?))?;
    let address = format!("127.0.0.1:{port}");
    wait_for("PostgreSQL to start", || RawPgClient::connect(&address))
        .with_context(|| fs::read_to_string(&log).unwrap_or_default())?;
    Ok(address)
}
