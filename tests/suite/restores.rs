//! The database goes back to a backup, or the cluster is loaded again, and counters are used a second
//! time. No answer may come from the other history, and no node's folder has to be emptied.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, Sql, wait_for};

use crate::command_line::printed;
use crate::sample_table::{self, ROWS, total};
use crate::store_histories::accept_reported_loss;

/// Copies the folder of a process that is not running.
fn save(cluster: &Cluster, name: &str, backup: &str) -> Result<()> {
    let dir = &cluster.process(name)?.dir;
    ensure!(
        Command::new("cp").arg("-a").arg(dir).arg(cluster.dir().join(backup)).status()?.success()
    );
    Ok(())
}

/// Gives that copy to a process that is not running.
fn put_back(cluster: &Cluster, name: &str, backup: &str) -> Result<()> {
    cluster.wipe(name)?;
    Ok(fs::rename(cluster.dir().join(backup), &cluster.process(name)?.dir)?)
}

/// Kills the processes, and starts them again after `meanwhile`.
fn while_down(
    cluster: &Cluster,
    names: &[&str],
    meanwhile: impl FnOnce() -> Result<()>,
) -> Result<()> {
    names.iter().try_for_each(|name| cluster.kill(name))?;
    meanwhile()?;
    names.iter().try_for_each(|name| cluster.restart(name))
}

/// Waits until the index has been rebuilt, and checks that it takes a commit and matches the table.
fn expect_usable(cluster: &Cluster) -> Result<()> {
    wait_for("an answer", || cluster.http(0).search("shop", "{}"))?;
    sample_table::reprice(cluster, 1)?;
    wait_for("an answer", || sample_table::expect_prices(&cluster.http(0), 1))
}

fn restored_database_uses_its_nodes(cluster: &Cluster) -> Result<()> {
    sample_table::create(cluster, 0)?;
    while_down(cluster, &["store-1"], || save(cluster, "store-1", "backup"))?;
    for _ in 0..3 {
        wait_for("a rebuild", || cluster.sql()?.run("SELECT snapdex.rebuild_index('shop')"))?;
        while_down(cluster, &["store-1"], || Ok(()))?;
    }
    wait_for("a rebuild", || cluster.sql()?.run("SELECT snapdex.rebuild_index('shop')"))?;
    while_down(cluster, &["store-1"], || put_back(cluster, "store-1", "backup"))?;
    if cluster.is_postgres() {
        let address = format!("127.0.0.1:{}", cluster.process("store-1")?.peer_port()?);
        let adopt = || printed(cluster.command(&["adopt", &address, "--accept-loss"])?);
        wait_for("an adoption", adopt)?;
    } else {
        accept_reported_loss(cluster)?;
    }
    expect_usable(cluster)
}

#[test]
fn a_restored_store_takes_an_incarnation_above_the_nodes() -> Result<()> {
    restored_database_uses_its_nodes(&Cluster::options().nodes(1).stores(1).start()?)
}

#[test]
fn a_restored_postgres_takes_an_incarnation_above_the_nodes() -> Result<()> {
    restored_database_uses_its_nodes(&Cluster::options().nodes(1).postgres().start()?)
}

#[test]
fn a_transaction_does_not_find_the_rows_of_a_forgotten_one() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?;
    while_down(&cluster, &["store-1"], || save(&cluster, "store-1", "backup"))?;
    let write_and_find = |sql: &mut Sql, price: u64| {
        sql.run(&format!("BEGIN; INSERT INTO shop VALUES (1001, 'new', {price})"))?;
        let body = json!({"query": {"match": {"title": "new"}}}).to_string();
        Ok(sql.search("shop", &body)?["hits"]["hits"][0]["_source"]["price"].take())
    };
    let mut forgotten = cluster.sql()?;
    assert_eq!(write_and_find(&mut forgotten, 1)?, 1);
    // The replica has the change in its log, and has usually not saved its place in the feed.
    while_down(&cluster, &["node-1", "store-1"], || put_back(&cluster, "store-1", "backup"))?;
    accept_reported_loss(&cluster)?;

    let found = wait_for("an answer", || write_and_find(&mut cluster.sql()?, 2))?;
    assert_eq!(found, 2);
    Ok(())
}

#[test]
fn a_disk_from_before_the_cluster_was_loaded_again_shares_no_shard_with_it() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    let load = || {
        sample_table::create(&cluster, 0)?;
        let shards = fs::read_dir(cluster.process("node-1")?.dir.join("shards"))?;
        shards.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>>>()
    };
    let first = load()?;
    let all = ["node-1", "store-1"];
    while_down(&cluster, &all, || all.iter().try_for_each(|name| cluster.wipe(name)))?;
    cluster.wait_for_green()?;
    let second = load()?;
    assert!(!first.is_empty() && first.iter().all(|folder| !second.contains(folder)), "{second:?}");
    assert_eq!(total(&cluster.http(0).search("shop", "{}")?), ROWS);
    Ok(())
}
