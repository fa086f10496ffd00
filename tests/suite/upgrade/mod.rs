//! Folders that earlier releases wrote.

mod arrays_of_reals;
mod connector_schema;
mod definitions;
mod from_format_7;
mod from_format_8;
mod json_values;
mod keys;
mod lax_bodies;
mod pins;
mod stores_of_format_6;
mod views_of_format_8;
mod widened_indexes;

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use snapdex_tests::{Cluster, wait_for};

use crate::bad_input::folders::expect_refusal;
use crate::sample_table;

/// The files of a lone store. Its checkpoint has the indexed table `shop`, with the keys 1 to 100
/// and each price equal to its key. Its log then deletes the keys above 90, and fills the table
/// `later` with 600 rows in a large commit.
const STORE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/suite/upgrade/store-of-format-6.tar.gz");

/// Rewrites the identity of a folder as that release wrote it.
fn mark_as_format_6(cluster: &Cluster, name: &str) -> Result<()> {
    let dir = &cluster.process(name)?.dir;
    let ours: Value = serde_json::from_slice(&fs::read(dir.join("identity.json"))?)?;
    let mut old = serde_json::json!({"format": 6});
    for field in ["cluster", "member", "stores"] {
        old[field] = ours.get(field).context("the identity lacks a field")?.clone();
    }
    fs::write(dir.join("identity.json"), old.to_string())?;
    Ok(snapdex_protocol::write_checksummed(
        &dir.join("identity.spare"),
        old.to_string().as_bytes(),
    )?)
}

#[test]
fn a_store_keeps_its_tables_and_a_node_is_refused_until_it_is_emptied() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    for name in ["node-1", "store-1"] {
        cluster.kill(name).and_then(|()| mark_as_format_6(&cluster, name))?;
    }
    let node = cluster.process("node-1")?;
    expect_refusal(node, &node.dir, &[], "empty it")?;
    cluster.wipe("node-1")?;

    let dir = &cluster.process("store-1")?.dir;
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if !entry.file_name().to_string_lossy().starts_with("identity") {
            fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()))?;
        }
    }
    ensure!(Command::new("tar").args(["-xzf", STORE, "-C"]).arg(dir).status()?.success());

    // The second start reads what the first has added to the old files.
    for price_sum in [4095, 4185] {
        ["node-1", "store-1"].iter().try_for_each(|name| cluster.restart(name))?;
        let mut sql = cluster.sql()?;
        assert_eq!(sql.value("SELECT count(*) FROM later")?, "600");
        assert_eq!(sql.value("SELECT sum(price) FROM shop")?, price_sum.to_string());
        wait_for("a rebuild", || sql.run("SELECT snapdex.rebuild_index('shop')"))?;
        sql.run("UPDATE shop SET price = price + 1")?;
        assert_eq!(sample_table::total(&cluster.http(0).search("shop", "{}")?), 90);
        cluster.verify("shop")?;
        ["node-1", "store-1"].iter().try_for_each(|name| cluster.kill(name))?;
    }
    Ok(())
}
