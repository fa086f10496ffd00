//! Folders from other histories of the cluster map. The live map must win, whatever the counters.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use snapdex_protocol::map::{ClusterMap, MoveStage, ReplicaGroup};
use snapdex_protocol::{MemberId, state_file};
use snapdex_tests::{Cluster, wait_for};

use crate::epochs::accept_loss;
use crate::nodes::operate;
use crate::sample_table::{self, expect_prices, expect_state, reprice};

const NODES: [&str; 3] = ["node-1", "node-2", "node-3"];

#[test]
fn a_map_of_an_abandoned_history_replaces_no_other() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    let database = back_up(&cluster, "store-1")?;
    // The abandoned map has a higher version and later generations than the live one will reach.
    for _ in 0..3 {
        restart(&cluster, &["store-1"], |_| Ok(()))?;
        rebuild(&cluster)?;
    }
    let abandoned = back_up(&cluster, "node-3")?;

    // The database keeps running while the nodes are emptied, so it has the abandoned map too.
    restart(&cluster, &["store-1"], |name| restore(&cluster, name, &database))?;
    cluster.sql()?.run("SELECT count(*) FROM shop")?;
    restart(&cluster, &NODES, |name| cluster.wipe(name))?;
    accept_loss(&cluster)?;
    rebuild(&cluster)?;

    restart(&cluster, &["node-3"], |name| restore(&cluster, name, &abandoned))?;
    expect_service(&cluster, 1)?;

    // Now no leader can say which map is live until that node has joined its group.
    restart(&cluster, &NODES, |name| match name {
        "node-3" => restore(&cluster, name, &abandoned),
        _ => Ok(()),
    })?;
    expect_service(&cluster, 2)
}

/// Both maps come from the same bootstrap, and the abandoned one has the higher counters.
#[test]
fn a_disk_from_before_the_whole_cluster_was_restored_catches_up() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let all = ["store-1", "node-1", "node-2", "node-3"];
    restart(&cluster, &all, |name| copy(&cluster.process(name)?.dir, &backup(&cluster, name)))?;
    for _ in 0..3 {
        restart(&cluster, &["store-1"], |_| Ok(()))?;
        rebuild(&cluster)?;
    }
    let abandoned = cluster.dir().join("abandoned");
    restart(&cluster, &["node-3"], |name| copy(&cluster.process(name)?.dir, &abandoned))?;
    restart(&cluster, &all, |name| restore(&cluster, name, &backup(&cluster, name)))?;
    rebuild(&cluster)?;

    restart(&cluster, &["node-3"], |name| restore(&cluster, name, &abandoned))?;
    expect_service(&cluster, 1)?;
    rebuild(&cluster)
}

/// Neither the map nor any shard has a majority for either history.
#[test]
fn one_of_two_nodes_gives_up_a_disk_from_before_a_restore() -> Result<()> {
    let cluster = Cluster::options().nodes(2).stores(1).start()?;
    sample_table::create(&cluster, 1)?;
    cluster.wait_for_green()?;
    let all = ["store-1", "node-1", "node-2"];
    restart(&cluster, &all, |name| copy(&cluster.process(name)?.dir, &backup(&cluster, name)))?;
    expect_service(&cluster, 666)?;
    let abandoned = cluster.dir().join("abandoned");
    restart(&cluster, &all, |name| {
        if name == "node-2" {
            copy(&cluster.process(name)?.dir, &abandoned)?;
        }
        restore(&cluster, name, &backup(&cluster, name))
    })?;
    expect_service(&cluster, 1)?;

    restart(&cluster, &["node-2"], |name| restore(&cluster, name, &abandoned))?;
    expect_service(&cluster, 2)?;
    rebuild(&cluster)
}

/// Both have just started, and the one with the live map would be the first to give way.
#[test]
fn the_store_decides_between_the_maps_of_two_nodes() -> Result<()> {
    let cluster = Cluster::options().nodes(2).stores(1).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 1)?;
    cluster.wait_for_green()?;
    let all = ["store-1", "node-1", "node-2"];
    let last = NODES[..2].iter().copied().max_by_key(|name| MemberId::of(name)).expect("two nodes");
    restart(&cluster, &all, |name| copy(&cluster.process(name)?.dir, &backup(&cluster, name)))?;
    rebuild(&cluster)?;
    let abandoned = cluster.dir().join("abandoned");
    restart(&cluster, &all, |name| {
        if name == last {
            copy(&cluster.process(name)?.dir, &abandoned)?;
        }
        restore(&cluster, name, &backup(&cluster, name))
    })?;
    rebuild(&cluster)?;
    expect_service(&cluster, 1)?;

    restart(&cluster, &NODES[..2], |name| match name == last {
        true => restore(&cluster, name, &abandoned),
        false => Ok(()),
    })?;
    expect_service(&cluster, 2)
}

#[test]
fn shards_that_have_read_an_abandoned_feed_lose_a_tie() -> Result<()> {
    expect_live_shards_to_win_tie(Duration::ZERO, |cluster| {
        expect_service(cluster, 666)?;
        // The replicas save how far they have read.
        ensure!(cluster.command(&["cleanup"])?.status.success());
        Ok(())
    })
}

/// Nothing makes these replicas fail. They only wait for changes that will never come.
#[test]
fn shards_that_only_lack_the_live_commits_lose_a_tie() -> Result<()> {
    expect_live_shards_to_win_tie(Duration::ZERO, Cluster::wait_for_green)
}

/// Nothing shows that a member has let its turn pass, so the store stays down for more than two turns.
#[test]
fn a_tie_between_shards_waits_for_the_store() -> Result<()> {
    expect_live_shards_to_win_tie(Duration::from_secs(12), Cluster::wait_for_green)
}

/// Restarts two nodes, one of them with a folder from a history in which `abandoned_work` was done.
/// The other has the lower id, so it would be the first to give way.
fn expect_live_shards_to_win_tie(
    store_outage: Duration,
    abandoned_work: fn(&Cluster) -> Result<()>,
) -> Result<()> {
    let cluster = Cluster::options().nodes(2).stores(1).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 1)?;
    cluster.wait_for_green()?;
    let all = ["store-1", "node-1", "node-2"];
    let last = NODES[..2].iter().copied().max_by_key(|name| MemberId::of(name)).expect("two nodes");
    restart(&cluster, &all, |name| copy(&cluster.process(name)?.dir, &backup(&cluster, name)))?;
    abandoned_work(&cluster)?;
    let abandoned = cluster.dir().join("abandoned");
    restart(&cluster, &all, |name| {
        if name == last {
            copy(&cluster.process(name)?.dir, &abandoned)?;
        }
        restore(&cluster, name, &backup(&cluster, name))
    })?;
    expect_service(&cluster, 1)?;

    restart(&cluster, &NODES[..2], |name| match name == last {
        true => restore(&cluster, name, &abandoned),
        false if store_outage.is_zero() => Ok(()),
        false => cluster.kill("store-1"),
    })?;
    if !store_outage.is_zero() {
        std::thread::sleep(store_outage);
        cluster.restart("store-1")?;
    }
    expect_service(&cluster, 2)
}

#[test]
fn a_disk_from_when_a_node_was_the_only_voter_catches_up() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?;
    let alone = back_up(&cluster, "node-1")?;
    grow_and_index(&mut cluster, 3)?;

    restart(&cluster, &["node-1"], |name| restore(&cluster, name, &alone))?;
    expect_service(&cluster, 1)?;
    rebuild(&cluster)
}

#[test]
fn such_a_disk_costs_no_index_although_no_other_node_is_up() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?.forbidding_rebuilds();
    // Its shards have one voter too, and lack a commit.
    sample_table::create(&cluster, 1)?;
    let alone = back_up(&cluster, "node-1")?;
    grow(&mut cluster, 2)?;
    expect_service(&cluster, 1)?;

    cluster.kill("node-2")?;
    restart(&cluster, &["node-1"], |name| restore(&cluster, name, &alone))?;
    wait_for("the first node to list the second", || {
        let status = cluster.http(0).get("/_status")?.ok()?;
        ensure!(status["nodes"][1]["name"] == "node-2", "{status}");
        Ok(())
    })?;
    // The shards must not take a commit with one of their two voters.
    expect_state(cluster.sql()?.run("UPDATE shop SET price = 0"), "57014")?;
    cluster.restart("node-2")?;
    expect_service(&cluster, 2)
}

/// The live map has no majority without the first node, which leads a map of its own.
#[test]
fn an_only_voter_of_another_history_gives_way_to_one_node_and_the_store() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?;
    let alone = back_up(&cluster, "node-1")?;
    restart(&cluster, &["store-1", "node-1"], |name| cluster.wipe(name))?;
    grow_and_index(&mut cluster, 2)?;

    restart(&cluster, &["node-1"], |name| restore(&cluster, name, &alone))?;
    expect_service(&cluster, 1)
}

/// The second node starts again too, so it has no confirmed map that would settle the matter at once.
#[test]
fn an_only_voter_from_before_a_restore_costs_two_nodes_no_index() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 1)?;
    let first = ["store-1", "node-1"];
    restart(&cluster, &first, |name| copy(&cluster.process(name)?.dir, &backup(&cluster, name)))?;
    // A build is a change of the map, which the restore undoes.
    wait_for("a commit", || cluster.sql()?.run("CREATE TABLE other (id bigint PRIMARY KEY)"))?;
    cluster
        .sql()?
        .run(r#"SELECT snapdex.create_index('other', '{"mappings": {"properties": {}}}')"#)?;
    let alone = cluster.dir().join("alone");
    restart(&cluster, &first, |name| {
        if name == "node-1" {
            copy(&cluster.process(name)?.dir, &alone)?;
        }
        restore(&cluster, name, &backup(&cluster, name))
    })?;
    grow(&mut cluster, 2)?;
    expect_service(&cluster, 1)?;

    cluster.kill("node-1")?;
    restart(&cluster, &["node-2"], |_| Ok(()))?;
    wait_for("the second node to serve", || cluster.http(1).get("/_status"))?;
    // The link has a batch ready for whoever leads first.
    let mut sql = cluster.sql()?;
    sql.run("BEGIN; INSERT INTO shop SELECT n, '', n FROM generate_series(1001, 1100) n")?;
    restore(&cluster, "node-1", &alone)?;
    cluster.restart("node-1")?;
    expect_service(&cluster, 2)
}

#[test]
fn a_node_gives_way_to_an_only_voter_that_the_store_follows() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 1)?;
    let first = ["store-1", "node-1"];
    restart(&cluster, &first, |name| copy(&cluster.process(name)?.dir, &backup(&cluster, name)))?;
    grow(&mut cluster, 2)?;

    cluster.kill("node-2")?;
    restart(&cluster, &first, |name| restore(&cluster, name, &backup(&cluster, name)))?;
    wait_for("a rebuild", || cluster.sql()?.run("SELECT snapdex.rebuild_index('shop')"))?;
    cluster.restart("node-2")?;
    wait_for_voters(&cluster, 2)?;
    expect_service(&cluster, 1)
}

#[test]
fn a_map_whose_other_voters_no_longer_exist_gives_way() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?;
    grow(&mut cluster, 3)?;
    let larger = back_up(&cluster, "node-1")?;
    cluster.kill("node-3")?;
    restart(&cluster, &["store-1", "node-1", "node-2"], |name| cluster.wipe(name))?;
    wait_for_voters(&cluster, 2)?;
    sample_table::create(&cluster, 1)?;
    cluster.wait_for_green_at(2)?;

    restart(&cluster, &NODES[..2], |name| match name {
        "node-1" => restore(&cluster, name, &larger),
        _ => Ok(()),
    })?;
    reprice(&cluster, 1)?;
    wait_for("an answer", || expect_prices(&cluster.http(0), 1))?;
    cluster.wait_for_green_at(2)
}

/// Two of three nodes hold the abandoned map, but it lists only one of them among its two voters.
#[test]
fn an_abandoned_map_from_the_middle_of_a_drain_gives_way() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 1)?;
    cluster.wait_for_green()?;
    // The node with the lowest id is the one that refounds.
    let mut nodes = NODES;
    nodes.sort_by_key(|name| MemberId::of(name));
    let [drained, emptied, sound] = nodes;
    let all = ["store-1", drained, emptied, sound];
    restart(&cluster, &all, |name| copy(&cluster.process(name)?.dir, &backup(&cluster, name)))?;
    cluster.wait_for_green()?;
    // The abandoned map's membership gets a higher index than the live log will reach.
    for _ in 0..2 {
        operate(&cluster, &["drain", drained])?;
        operate(&cluster, &["drain", drained, "--undo"])?;
        wait_for_voters(&cluster, 3)?;
        cluster.wait_for_green()?;
    }
    let wait_for_saved_drain = |name: &str| {
        wait_for("a saved map from the middle of the drain", || {
            let path = cluster.process(name)?.dir.join("known-map");
            let map = state_file::read::<ClusterMap>(&path)?;
            let stage = map.and_then(|map| map.stage(ReplicaGroup::Map));
            ensure!(stage == Some(MoveStage::Retiring(MemberId::of(drained))), "{stage:?}");
            Ok(())
        })
    };

    // Without this node, the drain cannot end.
    cluster.kill(sound)?;
    operate(&cluster, &["drain", drained, "--no-wait"])?;
    wait_for_saved_drain(drained)?;
    let abandoned = cluster.dir().join("abandoned");
    restore(&cluster, sound, &backup(&cluster, sound))?;
    restart(&cluster, &["store-1", drained, emptied], |name| {
        if name == drained {
            copy(&cluster.process(name)?.dir, &abandoned)?;
        }
        restore(&cluster, name, &backup(&cluster, name))
    })?;
    cluster.restart(sound)?;
    expect_service(&cluster, 1)?;

    cluster.kill(sound)?;
    restart(&cluster, &[drained, emptied], |name| match name == drained {
        true => restore(&cluster, name, &abandoned),
        false => cluster.wipe(name),
    })?;
    wait_for_saved_drain(emptied)?;
    cluster.restart(sound)?;
    expect_service(&cluster, 2)
}

/// The second node's map says that a shard has moved to the third, and none of its replicas knows.
#[test]
fn a_shard_whose_replicas_have_all_forgotten_its_move_is_rebuilt() -> Result<()> {
    let mut cluster = Cluster::options().nodes(2).stores(1).start()?;
    sample_table::create(&cluster, 1)?;
    // This saves a checkpoint that the feed is still kept for, so the old replica will seem sound.
    ensure!(cluster.command(&["cleanup"])?.status.success());
    let before = back_up(&cluster, "node-1")?;
    grow(&mut cluster, 3)?;
    wait_for("a shard to leave the second node", || {
        let status = cluster.status()?;
        let shards = status["indexes"][0]["shards"].as_array().into_iter().flatten();
        let replicas = shards.flat_map(|shard| shard["replicas"].as_array().into_iter().flatten());
        let left = replicas.filter(|replica| replica["node"] == "node-2").count();
        ensure!(left == 2 && status["settled"] == true, "{status}");
        Ok(())
    })?;

    restart(&cluster, &["node-1", "node-3"], |name| match name {
        "node-1" => restore(&cluster, name, &before),
        _ => cluster.wipe(name),
    })?;
    expect_service(&cluster, 1)
}

/// The abandoned map wins. The only sound replica waits for the node that the shard has moved to since.
#[test]
fn a_shard_that_waits_for_a_node_which_the_map_omits_is_rebuilt() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    // A second shard could be lost for another reason.
    let settings = json!({"number_of_shards": 1, "number_of_replicas": 1});
    let body = json!({"settings": settings, "mappings": {"properties": sample_table::fields()}});
    sample_table::create(&cluster, 1)?
        .run(&format!("SELECT snapdex.rebuild_index('shop', '{body}')"))?;
    cluster.wait_for_green()?;
    let all = ["store-1", "node-1", "node-2", "node-3"];
    restart(&cluster, &all, |name| copy(&cluster.process(name)?.dir, &backup(&cluster, name)))?;
    expect_service(&cluster, 666)?;
    let abandoned = |name: &str| cluster.dir().join(format!("abandoned-{name}"));
    restart(&cluster, &all, |name| {
        copy(&cluster.process(name)?.dir, &abandoned(name))?;
        restore(&cluster, name, &backup(&cluster, name))
    })?;
    expect_service(&cluster, 1)?;
    let status = cluster.status()?;
    let holder = |at: usize| status["indexes"][0]["shards"][0]["replicas"][at]["node"].as_str();
    let drained = holder(0).context("no first replica")?;
    let kept = holder(1).context("no second replica")?;
    operate(&cluster, &["drain", drained])?;
    operate(&cluster, &["drain", drained, "--undo"])?;
    wait_for_voters(&cluster, 3)?;
    expect_service(&cluster, 2)?;

    restart(&cluster, &all, |name| match name == kept || name == "store-1" {
        true => Ok(()),
        false => restore(&cluster, name, &abandoned(name)),
    })?;
    // That map has the floor of the abandoned database.
    accept_loss(&cluster)?;
    expect_service(&cluster, 3)
}

fn grow_and_index(cluster: &mut Cluster, nodes: usize) -> Result<()> {
    grow(cluster, nodes)?;
    sample_table::create(cluster, nodes as u16 - 1)?;
    cluster.wait_for_green()
}

fn grow(cluster: &mut Cluster, nodes: usize) -> Result<()> {
    for _ in cluster.nodes().len()..nodes {
        let name = cluster.spare_node(None)?;
        cluster.restart(&name)?;
    }
    wait_for_voters(cluster, nodes)
}

fn wait_for_voters(cluster: &Cluster, wanted: usize) -> Result<()> {
    wait_for("every node to be a voter", || {
        let status = cluster.status()?;
        let voters = status["nodes"].as_array().into_iter().flatten();
        let voters = voters.filter(|node| !node["group"].is_null()).count();
        ensure!(voters == wanted && status["settled"] == true, "{status}");
        Ok(())
    })
}

/// Waits until commits go on, every node answers with them, and health is green.
pub fn expect_service(cluster: &Cluster, raised: u64) -> Result<()> {
    reprice(cluster, raised)?;
    for node in 0..cluster.nodes().len() {
        wait_for("an answer", || expect_prices(&cluster.http(node), raised))?;
    }
    cluster.wait_for_green()
}

fn rebuild(cluster: &Cluster) -> Result<()> {
    wait_for("a rebuild", || cluster.sql()?.run("SELECT snapdex.rebuild_index('shop')"))?;
    cluster.wait_for_green()
}

/// Kills the processes, calls `meanwhile` for each, and starts them again.
pub fn restart(
    cluster: &Cluster,
    names: &[&str],
    meanwhile: impl Fn(&str) -> Result<()>,
) -> Result<()> {
    names.iter().try_for_each(|name| cluster.kill(name))?;
    names.iter().try_for_each(|name| meanwhile(name))?;
    names.iter().try_for_each(|name| cluster.restart(name))
}

/// Copies a process's folder between two of its runs.
pub fn back_up(cluster: &Cluster, name: &str) -> Result<PathBuf> {
    let backup = backup(cluster, name);
    restart(cluster, &[name], |name| copy(&cluster.process(name)?.dir, &backup))?;
    cluster.wait_for_green()?;
    Ok(backup)
}

/// Replaces the folder of a process that has been killed.
pub fn restore(cluster: &Cluster, name: &str, backup: &Path) -> Result<()> {
    cluster.wipe(name)?;
    copy(backup, &cluster.process(name)?.dir)
}

fn backup(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.dir().join(format!("backup-{name}"))
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    ensure!(Command::new("cp").arg("-a").arg(from).arg(to).status()?.success());
    Ok(())
}
