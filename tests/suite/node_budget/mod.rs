//! A node keeps within its memory and its open files, however many replicas it has.

mod analysis;
mod lagging;
mod open_files;
mod small_segments;
mod threads;

use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Sql, wait_for};

use crate::hostile::peak_memory_mib;

const MEMORY_MIB: u64 = 256;

/// Fails if the first node has ever passed [`MEMORY_MIB`].
fn expect_within_memory(cluster: &Cluster) -> Result<()> {
    let peak_mib = peak_memory_mib(cluster)?;
    println!("the node took {peak_mib} MiB");
    ensure!(peak_mib <= MEMORY_MIB, "the node took {peak_mib} MiB");
    Ok(())
}

/// Starts the first node, which is down, with [`MEMORY_MIB`].
pub fn restart_with_little_memory(cluster: &Cluster) -> Result<()> {
    let command = &cluster.process("node-1")?.command;
    let mut node = Command::new(&command[0]);
    node.args(&command[1..]).args(["--memory", &MEMORY_MIB.to_string()]);
    cluster.spawn("node-1", &mut node)?;
    cluster.wait_for_green()
}

/// Indexes the table `t`.
fn create_index(sql: &mut Sql, shards: u16, properties: Value) -> Result<()> {
    let body =
        json!({"settings": {"number_of_shards": shards}, "mappings": {"properties": properties}});
    sql.run(&format!("SELECT snapdex.create_index('t', '{body}')")).map(drop)
}

/// How many rows of `t` match, once the replicas have caught up.
fn count(cluster: &Cluster, query: Value) -> Result<Value> {
    let body = json!({"query": query}).to_string();
    Ok(wait_for("a count", || cluster.http(0).post("/t/_count", &body)?.ok())?["count"].take())
}
