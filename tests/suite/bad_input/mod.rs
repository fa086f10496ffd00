//! Bad input gets a clear error, and nothing crashes or is lost.

pub mod folders;
mod garbage;
mod requests;

use std::fs;

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, Sql};

use crate::sample_table::{self, ROWS, total};

/// Runs `abuse` on a cluster, and fails unless the cluster is none the worse for it.
///
/// A transaction is open throughout, so it would show if the database had changed its leader.
fn survives(abuse: impl FnOnce(&Cluster, &mut Sql) -> Result<()>) -> Result<()> {
    let cluster = Cluster::start()?;
    let mut bystander = sample_table::create(&cluster, 2)?;
    bystander.run("BEGIN; INSERT INTO shop VALUES (0, 'hat', 0)")?;
    abuse(&cluster, &mut cluster.sql()?)?;
    for process in cluster.processes() {
        let log = fs::read(cluster.dir().join(format!("logs/{}.log", process.name)))?;
        ensure!(process.is_alive(), "{} has died", process.name);
        ensure!(!String::from_utf8_lossy(&log).contains("panicked"), "{} panicked", process.name);
    }
    bystander.run("COMMIT")?;
    cluster.wait_for_green()?;
    for node in 0..3 {
        assert_eq!(total(&cluster.http(node).search("shop", "{}")?), ROWS + 1);
    }
    cluster.verify("shop")
}
