//! Nodes are added, drained, lost and replaced, while clients commit and search.

pub mod bank;
mod random_membership;
mod reachability;
mod room;
mod stalled_disk;
mod stalled_searches;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use snapdex_tests::{Cluster, Http, binary, wait_for};

use self::bank::{SHARDS, under_traffic};
use crate::status::replicas;

const FOUNDERS: [&str; 3] = ["node-1", "node-2", "node-3"];

#[test]
fn every_node_is_replaced_and_no_client_notices() -> Result<()> {
    let mut cluster = Cluster::options().flag("--zones=3").start()?.forbidding_rebuilds();
    let spares = ["zone-1", "zone-2", "zone-3"].map(|zone| cluster.spare_node(Some(zone)));
    let spares = spares.into_iter().collect::<Result<Vec<_>>>()?;
    bank::open(&cluster)?;
    let pin = cluster.http(0).pin("bank")?;
    let mut open = cluster.sql()?;
    open.run("CREATE TABLE t (id bigint PRIMARY KEY)")?;
    open.run(r#"SELECT snapdex.create_index('t', '{"mappings": {"properties": {}}}')"#)?;
    open.run("BEGIN; INSERT INTO t VALUES (1), (2), (3)")?;

    under_traffic(&cluster, || {
        spares.iter().try_for_each(|spare| cluster.restart(spare))?;
        let status = settled(&cluster, 6)?;
        assert_eq!(held(&status, "bank"), [3; 6]);
        expect_apart(&status)?;
        for founder in FOUNDERS {
            assert!(operate(&cluster, &["drain", founder])?.contains("may be switched off"));
            wait_until_empty(&cluster, founder)?;
            cluster.kill(founder)?;
            expect_apart(&settled(&cluster, 6)?)?;
        }
        FOUNDERS.iter().try_for_each(|founder| operate(&cluster, &["remove", founder]).map(drop))
    })?;
    open.run("COMMIT")?;
    assert_eq!(held(&settled(&cluster, 3)?, "bank"), [6; 3]);
    assert_eq!(cluster.http(3).get("/t/_count")?.ok()?["count"], 3);
    let unpaid = format!(r#"{{"pit": {{"id": "{pin}"}}, "query": {{"term": {{"paid": 0}}}}}}"#);
    assert_eq!(cluster.http(4).search("bank", &unpaid)?["hits"]["total"]["value"], 2000);

    // The founders' commands name only one another, and with empty folders they must not take
    // themselves for a new cluster, though they are up before any other node.
    cluster.kill_all()?;
    FOUNDERS.into_iter().chain([&*spares[0]]).try_for_each(|name| cluster.wipe(name))?;
    let mut first = cluster.processes().iter().filter(|process| !spares.contains(&process.name));
    first.try_for_each(|process| cluster.restart(&process.name))?;
    wait_for("the founders to hear of the others", || {
        let status = status(&cluster)?;
        ensure!(status["health"] == "red" && node(&status, "node-6")["up"] == false, "{status}");
        Ok(())
    })?;
    spares.iter().try_for_each(|spare| cluster.restart(spare))?;
    assert_eq!(held(&settled(&cluster, 6)?, "bank"), [3; 6]);
    cluster.verify("bank")
}

#[test]
fn a_node_that_stays_away_is_replaced_and_may_come_back() -> Result<()> {
    let cluster = Cluster::options().nodes(4).stores(1).start()?.forbidding_rebuilds();
    bank::open(&cluster)?;
    operate(&cluster, &["settings", "--replace-after", "2s"])?;
    under_traffic(&cluster, || {
        let lost = map_leader(&settled(&cluster, 4)?)?;
        cluster.kill(&lost)?;
        let status = wait_for("the node to be replaced", || {
            let status = settled(&cluster, 4)?;
            ensure!(node(&status, &lost)["state"] == "away", "{status}");
            Ok(status)
        })?;
        assert_eq!(node(&status, &lost)["replicas"], 0);
        assert_eq!(replicas(&status).count() as u64, 3 * SHARDS);

        // Its folder still says that it is a member of every group that it was.
        operate(&cluster, &["settings", "--replace-after", "5m"])?;
        cluster.restart(&lost)?;
        wait_for("the node to have its share", || {
            let held = held(&settled(&cluster, 4)?, "bank");
            ensure!(held.iter().all(|&shards| shards >= 4), "{held:?}");
            Ok(())
        })?;
        wait_for("each node to lead its share", || {
            let status = settled(&cluster, 4)?;
            let shards = status["indexes"][0]["shards"].as_array().into_iter().flatten();
            let leaders: BTreeSet<_> = shards.map(|shard| shard["leader"].as_str()).collect();
            ensure!(leaders.len() == 4, "{leaders:?}");
            Ok(())
        })
    })?;
    cluster.verify("bank")
}

#[test]
fn a_move_survives_the_death_of_anybody_in_it() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?.forbidding_rebuilds();
    let spare = cluster.spare_node(None)?;
    bank::open(&cluster)?;
    // Once the logs are cut and the feed is trimmed, a new replica can only be made by copying.
    wait_for("checkpoints", || {
        operate(&cluster, &["cleanup"])?;
        let status = settled(&cluster, 3)?;
        ensure!(replicas(&status).all(|replica| replica["report"]["segments"] != 0), "{status}");
        Ok(())
    })?;
    operate(&cluster, &["settings", "--copy-rate", "64KiB"])?;
    let bounce = |name: &str, wipes: bool| {
        cluster.kill(name)?;
        wipes.then(|| cluster.wipe(name)).transpose()?;
        cluster.restart(name)?;
        wait_until_voting(&cluster, name)
    };
    // There are only four shards to move, and they go on moving while we wait for a node to rejoin.
    // If they have all arrived, the spare gives them back, so that the next death has a move to hit.
    let moves_began = Cell::new(Instant::now());
    let copy_under_way = || {
        if let Some(copy) = copying_unless_settled(&cluster)? {
            return Ok(copy);
        }
        // At this rate the four take over a minute, unless a death has lifted the limit.
        let took = moves_began.get().elapsed();
        ensure!(took > Duration::from_secs(30), "the throttled moves took only {took:?}");
        operate(&cluster, &["settings", "--copy-rate", "1GB"])?;
        operate(&cluster, &["drain", &spare])?;
        operate(&cluster, &["settings", "--copy-rate", "64KiB"])?;
        moves_began.set(Instant::now());
        operate(&cluster, &["drain", &spare, "--undo"])?;
        copying(&cluster)
    };
    under_traffic(&cluster, || {
        cluster.restart(&spare)?;
        copying(&cluster).and_then(|_| bounce(&spare, false))?;
        bounce(copy_under_way()?["from"].as_str().context("a source")?, false)?;
        copy_under_way().and_then(|_| bounce(&spare, true))?;
        copy_under_way().and_then(|_| bounce(&map_leader(&status(&cluster)?)?, false))
    })?;

    copy_under_way()?;
    cluster.kill_all()?;
    cluster.processes().iter().try_for_each(|process| cluster.restart(&process.name))?;
    wait_for("a leader for the map", || operate(&cluster, &["settings", "--copy-rate", "1GB"]))?;
    let mut held = held(&settled(&cluster, 4)?, "bank");
    held.sort();
    assert_eq!(held, [4, 4, 5, 5]);
    under_traffic(&cluster, || cluster.verify("bank"))
}

/// A new replica lacks both the log and the feed, and either lack makes it ask for a copy.
#[test]
fn a_new_replica_is_copied_only_once() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?.forbidding_rebuilds();
    let spare = cluster.spare_node(None)?;
    bank::open(&cluster)?;
    for _ in 0..4 {
        cluster.sql()?.run("UPDATE bank SET paid = 0 WHERE id < 50")?;
        operate(&cluster, &["cleanup"])?;
    }
    operate(&cluster, &["settings", "--copy-rate", "1MiB"])?;
    cluster.restart(&spare)?;
    let status = settled(&cluster, 4)?;
    let held = replicas(&status).filter(|replica| replica["node"] == spare);
    let held: u64 = held.filter_map(|replica| replica["report"]["disk_bytes"].as_u64()).sum();
    let io = fs::read_to_string(format!("/proc/{}/io", cluster.process(&spare)?.pid()?))?;
    let written = io.lines().find_map(|line| line.strip_prefix("wchar: ")).context("no wchar")?;
    ensure!(written.parse::<u64>()? < held * 3 / 2, "it wrote {written} bytes to hold {held}");
    Ok(())
}

#[test]
fn dev_grows_a_cluster_and_an_index_gets_the_rest_of_its_copies() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).start()?.forbidding_rebuilds();
    bank::open(&cluster)?;
    expect_refusal(&cluster, &["drain", "node-1"], "the last node that serves")?;
    cluster.kill_all()?;
    cluster.restart_with_nodes(3)?;
    assert_eq!(held(&settled(&cluster, 3)?, "bank"), [6; 3]);
    expect_refusal(&cluster, &["drain", "node-1"], "[bank] has 3 copies")?;
    expect_refusal(&cluster, &["drain", "node-9"], "no node is called node-9")?;
    expect_refusal(&cluster, &["remove", "node-1"], "node-1 is running")?;

    // The map can have no leader until the others have found this one, and they are told nothing.
    cluster.kill_all()?;
    cluster.wipe("node-1")?;
    cluster.readdress("node-1")?;
    cluster.processes().iter().try_for_each(|process| cluster.restart(&process.name))?;
    settled(&cluster, 3)?;

    cluster.kill("node-2")?;
    operate(&cluster, &["remove", "node-2"])?;
    assert_eq!(held(&settled(&cluster, 2)?, "bank"), [6; 2]);
    under_traffic(&cluster, || cluster.verify("bank"))
}

#[test]
fn a_drain_can_be_undone_and_outlives_an_older_disk() -> Result<()> {
    let cluster = Cluster::options().nodes(4).stores(1).start()?.forbidding_rebuilds();
    bank::open(&cluster)?;
    let dir = &cluster.process("node-4")?.dir;
    let old = cluster.dir().join("old");
    cluster.kill("node-4")?;
    ensure!(Command::new("cp").arg("-a").args([dir, &old]).status()?.success());
    cluster.restart("node-4")?;
    settled(&cluster, 4)?;
    under_traffic(&cluster, || {
        operate(&cluster, &["drain", "node-4", "--no-wait"])?;
        operate(&cluster, &["drain", "node-4", "--undo"])?;
        assert!(held(&settled(&cluster, 4)?, "bank").iter().all(|&shards| shards >= 4));

        operate(&cluster, &["drain", "node-4"])?;
        assert!(operate(&cluster, &["status"])?.contains("up, drained"));
        cluster.kill("node-4").and_then(|()| cluster.wipe("node-4"))?;
        fs::rename(&old, dir)?;
        cluster.restart("node-4")?;
        wait_until_empty(&cluster, "node-4")?;

        operate(&cluster, &["drain", "node-4", "--undo"])?;
        assert!(held(&settled(&cluster, 4)?, "bank").iter().all(|&shards| shards >= 4));
        Ok(())
    })?;
    cluster.verify("bank")
}

/// Runs an operator's command against the nodes that are up.
fn run(cluster: &Cluster, arguments: &[&str]) -> Result<Output> {
    let up = cluster.nodes().into_iter().filter(|node| node.is_alive());
    let addresses: Vec<_> = up.map(|node| node.address.as_str()).collect();
    let mut command = Command::new(binary());
    command.args(arguments).arg("--secret-file").arg(cluster.secret_file());
    Ok(command.args(["--http", &addresses.join(",")]).output()?)
}

pub fn operate(cluster: &Cluster, arguments: &[&str]) -> Result<String> {
    let Output { status, stdout, stderr } = run(cluster, arguments)?;
    ensure!(status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&stderr));
    Ok(String::from_utf8(stdout)?)
}

fn expect_refusal(cluster: &Cluster, arguments: &[&str], words: &str) -> Result<()> {
    let said = operate(cluster, arguments).err().map(|error| error.to_string());
    ensure!(said.as_ref().is_some_and(|said| said.contains(words)), "{arguments:?}: {said:?}");
    Ok(())
}

fn status(cluster: &Cluster) -> Result<Value> {
    status_without(cluster, "")
}

/// The status from some node that is up, other than one that is `paused`.
fn status_without(cluster: &Cluster, paused: &str) -> Result<Value> {
    let up = cluster.nodes().into_iter().find(|node| node.is_alive() && node.name != paused);
    let node = up.context("no node is up")?;
    Http::new(&node.address).get("/_status")?.ok()
}

/// The status, once it is green with nothing left to move, and the roster has this many nodes.
fn settled(cluster: &Cluster, nodes: usize) -> Result<Value> {
    wait_for("the moves to end", || {
        let status = status(cluster)?;
        let is_settled = status["health"] == "green" && status["settled"] == true;
        ensure!(is_settled && each(&status["nodes"]).count() == nodes, "{status}");
        Ok(status)
    })
}

/// A shard that is being copied, once one is.
fn copying(cluster: &Cluster) -> Result<Value> {
    wait_for("a copy to be under way", || find_copy(&status(cluster)?))
}

/// The same, or nothing once the spare has its share and no move is due.
fn copying_unless_settled(cluster: &Cluster) -> Result<Option<Value>> {
    wait_for("a copy to be under way, or all to have ended", || {
        let status = status(cluster)?;
        let has_share = held(&status, "bank").iter().all(|&shards| shards >= 4);
        if status["health"] == "green" && status["settled"] == true && has_share {
            return Ok(None);
        }
        find_copy(&status).map(Some)
    })
}

fn find_copy(status: &Value) -> Result<Value> {
    let is_copy = |each: &&Value| each["stage"] == "copying" && each["index"] == "bank";
    let found = each(&status["moves"]).find(is_copy).with_context(|| status.to_string())?;
    assert_ne!(status["health"], "green");
    Ok(found.clone())
}

/// Waits until a node that has restarted votes in each group that names it a voter.
fn wait_until_voting(cluster: &Cluster, name: &str) -> Result<()> {
    wait_for("a node to rejoin", || {
        let status = status(cluster)?;
        let is_arriving = |replica: &Value| {
            let shard = &replica["report"]["shard"]["number"];
            each(&status["moves"]).any(|each| each["to"] == name && each["shard"] == *shard)
        };
        let held = replicas(&status).filter(|replica| replica["node"] == name);
        let mut groups =
            held.filter(|held| !is_arriving(held)).map(|held| &held["report"]["group"]);
        let votes = |group: &Value| group["voting"] == true;
        ensure!(votes(&node(&status, name)["group"]) && groups.all(votes), "{status}");
        Ok(())
    })
}

fn wait_until_empty(cluster: &Cluster, name: &str) -> Result<()> {
    let dir = &cluster.process(name)?.dir;
    wait_for("a node to delete its replicas", || {
        ensure!(fs::read_dir(dir.join("shards"))?.count() == 0 && !dir.join("map").exists());
        Ok(())
    })
}

/// How many of the index's shards each node holds.
fn held(status: &Value, index: &str) -> Vec<usize> {
    let shards = each(&status["indexes"]).filter(|each| each["name"] == index);
    let shards: Vec<_> = shards.flat_map(|index| each(&index["shards"])).collect();
    let held = || shards.iter().flat_map(|shard| each(&shard["replicas"]));
    let count = |node: &Value| held().filter(|replica| replica["node"] == node["name"]).count();
    each(&status["nodes"]).map(count).collect()
}

fn expect_apart(status: &Value) -> Result<()> {
    for shard in each(&status["indexes"]).flat_map(|index| each(&index["shards"])) {
        let zone = |replica: &Value| node(status, replica["node"].as_str()?)["zone"].as_str();
        let zones: BTreeSet<_> = each(&shard["replicas"]).filter_map(zone).collect();
        ensure!(zones.len() == 3, "{shard} is in {zones:?}");
    }
    Ok(())
}

fn map_leader(status: &Value) -> Result<String> {
    let leader = each(&status["nodes"]).find(|node| node["group"]["leading"] == true);
    Ok(leader.and_then(|node| node["name"].as_str()).context("the map has no leader")?.into())
}

fn node<'a>(status: &'a Value, name: &str) -> &'a Value {
    each(&status["nodes"]).find(|node| node["name"] == name).unwrap_or(&Value::Null)
}

fn each(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}
