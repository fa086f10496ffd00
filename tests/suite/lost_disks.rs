//! More disks are lost than a cluster can survive. It must then refuse to answer until the index has
//! been rebuilt.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_tests::{Cluster, Sql, wait_for};

use crate::sample_table::{
    self, ROWS, expect_broken, expect_error, expect_recovery, expect_stale, expect_state,
    hold_rebuilds, total,
};
use crate::store_histories::accept_reported_loss;

const REBUILD: &str = "snapdex rebuild";

#[test]
fn nodes_that_are_ahead_of_a_restored_database_refuse_it() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?.run("CREATE TABLE other (id bigint PRIMARY KEY)")?;
    let backup = back_up(&cluster, "store-1")?;
    cluster.sql()?.run("DELETE FROM shop WHERE id <= 10")?;
    assert_eq!(total(&cluster.http(0).search("shop", "{}")?), ROWS - 10);
    restore(&cluster, "store-1", backup)?;
    accept_reported_loss(&cluster)?;

    // The second restart is one that the nodes do hear of, at a position that is new to them.
    for round in 0..2 {
        let mut sql = cluster.sql()?;
        for key in 0..20 {
            sql.run(&format!("INSERT INTO other VALUES ({})", 20 * round + key))?;
            expect_all_rows_or_refusal(&cluster, &mut sql, "{}", ROWS)?;
        }
        cluster.kill("store-1")?;
        cluster.restart("store-1")?;
    }
    expect_recovery(&cluster, 0)
}

/// Both sets of changes have the same numbers, and so have their incarnations.
#[test]
fn a_restored_database_does_not_take_its_forgotten_changes_for_new_ones() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?;
    let backup = back_up(&cluster, "store-1")?;
    cluster.sql()?.run("UPDATE shop SET price = 1000 WHERE id = 1")?;
    cluster.verify("shop")?;
    restore(&cluster, "store-1", backup)?;
    accept_reported_loss(&cluster)?;
    let mut sql = cluster.sql()?;
    sql.run("UPDATE shop SET price = 2000 WHERE id = 1")?;
    expect_all_rows_or_refusal(&cluster, &mut sql, r#"{"query": {"term": {"price": 2000}}}"#, 1)?;
    expect_all_rows_or_refusal(&cluster, &mut sql, r#"{"query": {"term": {"price": 1000}}}"#, 0)?;
    sql.run("UPDATE shop SET price = id")?;
    expect_recovery(&cluster, 0)
}

#[test]
fn a_lone_copy_with_an_older_disk_never_answers() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    let mut sql = sample_table::create(&cluster, 0)?;
    let backup = back_up(&cluster, "node-1")?;
    sql.run("DELETE FROM shop WHERE id <= 50")?;
    let hold = hold_rebuilds(&cluster, "shop")?;
    restore(&cluster, "node-1", backup)?;
    let refusal = cluster.http(0).get("/shop/_search?timeout=2s")?;
    let words = if refusal.text.contains(REBUILD) { REBUILD } else { "2s" };
    expect_error(refusal, 503, words)?;
    expect_stale(&cluster, &["shop"])?;
    sql.run("DELETE FROM shop WHERE id <= 60")?;
    expect_error(cluster.http(0).get("/shop/_search")?, 503, REBUILD)?;
    drop(hold);
    rebuild(&cluster, &mut sql)
}

#[test]
fn an_index_can_be_built_again_after_every_node_is_emptied() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    let mut sql = sample_table::create(&cluster, 2)?;
    // The map that is lost is at a higher version than its successor will reach.
    for _ in 0..30 {
        sql.run("SELECT snapdex.drop_index('shop')")?;
        create_index(&mut sql, "shop")?;
    }
    sql.run("CREATE TABLE other (id bigint PRIMARY KEY, title text, price bigint)")?;
    create_index(&mut sql, "other")?;
    sql.run("CREATE TABLE remade (id bigint PRIMARY KEY, title text, price bigint)")?;
    create_index(&mut sql, "remade")?;
    let [shop, other, remade] = ["shop", "other", "remade"].map(|it| hold_rebuilds(&cluster, it));
    let (shop, other, mut remade) = (shop?, other?, remade?);
    let nodes = cluster.nodes();
    for node in &nodes {
        cluster.kill(&node.name).and_then(|()| cluster.wipe(&node.name))?;
    }
    nodes.iter().try_for_each(|node| cluster.restart(&node.name))?;

    expect_error(cluster.http(0).get("/shop/_search?timeout=1s")?, 503, "snapdex status")?;
    expect_state(sql.search("shop", r#"{"timeout": "1s"}"#), "57014")?;
    expect_stale(&cluster, &["other", "remade", "shop"])?;
    sql.run("DELETE FROM shop WHERE id = 2")?;

    // That session has dropped the index.
    remade.run("COMMIT")?;
    create_index(&mut sql, "remade")?;
    // The new map now has a later generation than those that were lost.
    expect_error(cluster.http(0).get("/shop/_search")?, 503, REBUILD)?;
    let pin = cluster.http(1).post("/shop/_search/point_in_time?keep_alive=1m", "")?;
    expect_error(pin, 503, REBUILD)?;
    expect_state(sql.search("shop", "{}"), "57014")?;
    sql.run("INSERT INTO remade SELECT * FROM shop")?;
    cluster.verify("remade")?;
    drop(shop);
    sql.run("SELECT snapdex.rebuild_index('shop')")?;
    sql.run("DELETE FROM shop WHERE id = 1")?;
    cluster.verify("shop")?;
    expect_broken(&cluster, &["other"])?;
    drop(other);
    sql.run("DROP TABLE other")?;
    cluster.wait_for_green()
}

#[test]
fn a_disk_from_before_every_node_was_emptied_catches_up() -> Result<()> {
    let cluster = Cluster::options().nodes(4).stores(1).start()?;
    let mut sql = sample_table::create(&cluster, 2)?;
    let is_green = || {
        for node in 1..4 {
            let health = cluster.http(node).get("/_cluster/health")?.ok()?;
            ensure!(health["status"] == "green", "node-{} says {health}", node + 1);
        }
        Ok(())
    };
    // The old map's log has later memberships than the new one's will, and other map voters in them.
    for _ in 0..3 {
        ensure!(cluster.command(&["drain", "node-2"])?.status.success());
        ensure!(cluster.command(&["drain", "node-2", "--undo"])?.status.success());
        ensure!(cluster.command(&["drain", "node-4"])?.status.success());
        ensure!(cluster.command(&["drain", "node-4", "--undo"])?.status.success());
    }
    cluster.wait_for_green()?;
    let backup = back_up(&cluster, "node-3")?;
    remove_first_of_four(&cluster)?;
    empty_the_rest(&cluster)?;
    wait_for("a rebuild", || sql.run("SELECT snapdex.rebuild_index('shop')"))?;
    wait_for("green health", is_green)?;

    restore(&cluster, "node-3", backup)?;
    wait_for("green health", is_green)?;
    assert_eq!(total(&cluster.http(2).search("shop", "{}")?), ROWS);

    // The new map must also go on changing, with that node among its map voters.
    sql.run("SELECT snapdex.rebuild_index('shop')")?;
    wait_for("green health", is_green)?;
    for node in 1..4 {
        assert_eq!(total(&cluster.http(node).search("shop", "{}")?), ROWS);
    }
    Ok(())
}

#[test]
fn emptied_nodes_do_not_wait_for_one_that_was_removed() -> Result<()> {
    let cluster = Cluster::options().nodes(4).stores(1).start()?;
    let mut sql = sample_table::create(&cluster, 2)?;
    remove_first_of_four(&cluster)?;

    // The second time, the store has only the map that was made the first time.
    for _ in 0..2 {
        empty_the_rest(&cluster)?;
        wait_for("a rebuild", || sql.run("SELECT snapdex.rebuild_index('shop')"))?;
        assert_eq!(total(&cluster.http(1).search("shop", "{}")?), ROWS);
    }
    Ok(())
}

/// Fails unless each way of searching finds just so many rows, or is refused as unavailable.
fn expect_all_rows_or_refusal(
    cluster: &Cluster,
    sql: &mut Sql,
    body: &str,
    rows: u64,
) -> Result<()> {
    match cluster.http(0).post("/shop/_search", body)? {
        response if response.status == 200 => assert_eq!(total(&response.ok()?), rows),
        response => expect_error(response, 503, "")?,
    }
    match sql.search("shop", body) {
        Ok(response) => assert_eq!(total(&response), rows),
        refused => expect_state(refused, "57014")?,
    }
    Ok(())
}

fn remove_first_of_four(cluster: &Cluster) -> Result<()> {
    ensure!(cluster.command(&["drain", "node-1"])?.status.success());
    cluster.kill("node-1")?;
    ensure!(cluster.command(&["remove", "node-1"])?.status.success());
    let known_map = || NodeDiscovery::known_map(&cluster.process("store-1").unwrap().dir);
    wait_for("the store to hear of it", || {
        ensure!(known_map().roster.len() == 3);
        Ok(())
    })
}

fn empty_the_rest(cluster: &Cluster) -> Result<()> {
    let rest = ["node-2", "node-3", "node-4"];
    rest.iter().try_for_each(|name| cluster.kill(name).and_then(|()| cluster.wipe(name)))?;
    rest.iter().try_for_each(|name| cluster.restart(name))
}

/// Copies a process's folder between two of its runs.
fn back_up(cluster: &Cluster, name: &str) -> Result<PathBuf> {
    let dir = &cluster.process(name)?.dir;
    let backup = cluster.dir().join("backup");
    cluster.kill(name)?;
    ensure!(Command::new("cp").arg("-a").arg(dir).arg(&backup).status()?.success());
    cluster.restart(name)?;
    Ok(backup)
}

fn restore(cluster: &Cluster, name: &str, backup: PathBuf) -> Result<()> {
    cluster.kill(name).and_then(|()| cluster.wipe(name))?;
    std::fs::rename(backup, &cluster.process(name)?.dir)?;
    cluster.restart(name)
}

fn rebuild(cluster: &Cluster, sql: &mut Sql) -> Result<()> {
    sql.run("SELECT snapdex.rebuild_index('shop')")?;
    sql.run("UPDATE shop SET price = price + 1")?;
    cluster.wait_for_green()?;
    cluster.verify("shop")
}

fn create_index(sql: &mut Sql, table: &str) -> Result<()> {
    let body = json!({"mappings": {"properties": sample_table::fields()}});
    sql.run(&format!("SELECT snapdex.create_index('{table}', '{body}')")).map(drop)
}
