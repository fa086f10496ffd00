//! A voter with an old disk cannot undo a move of the map's voters, and so revive a deposed primary.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::map::{ClusterMap, ReplicaGroup};
use snapdex_tests::{Cluster, wait_for};

use crate::addresses::{adopt, move_store, peer_address};
use crate::epochs::wait_for_problem;
use crate::map_histories::{back_up, copy, restart, restore};
use crate::nodes::operate;
use crate::sample_table::{self, expect_prices};

/// Nothing shows that Raft will not change its members, so it is watched for this long.
const WATCH: Duration = Duration::from_secs(4);

#[test]
fn a_removed_voter_stays_until_a_holder_has_saved_that_but_holds_up_no_adoption() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    move_store(&mut cluster, "store-1", |name| name == "store-1")?;
    restart(&cluster, &["store-1"], |_| cluster.kill("node-3"))?;
    wait_for("the removal", || operate(&cluster, &["remove", "node-3", "--no-wait"]))?;
    wait_for_map(&cluster, "node-1", |map| map.map_voters.len() == 2)?;
    sleep(WATCH);
    ensure!(raft_voters(&saved_map(&cluster, "node-1")?) == 3, "no holder has heard of the move");

    adopt(&cluster, cluster.process("store-1")?, &[])?;
    wait_for_map(&cluster, "node-1", |map| !is_moving(map))?;
    ensure!(raft_voters(&saved_map(&cluster, "store-1")?) == 2);
    sample_table::reprice(&cluster, 1)?;
    wait_for("an answer", || expect_prices(&cluster.http(0), 1))
}

/// Each of the two hears from all its peers, so the rejoin rule asks no witness.
#[test]
fn an_only_voters_old_disk_and_the_peer_that_it_removed_do_not_revive_a_deposed_primary()
-> Result<()> {
    let cluster = Cluster::options().nodes(2).postgres().standbys(1).start()?;
    let mut sql = cluster.sql_on("store-1")?;
    sql.run(
        "CREATE TABLE t (id bigint PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)",
    )?;
    sql.run(r#"SELECT snapdex.create_index('t', '{"settings": {"number_of_replicas": 0}}')"#)?;
    let end = sql.value("SELECT pg_current_wal_lsn()")?;
    wait_for("the standby to catch up", || {
        ensure!(
            sql.value(&format!("SELECT replay_lsn >= '{end}' FROM pg_stat_replication"))? == "t"
        );
        Ok(())
    })?;
    let before_the_move = back_up(&cluster, "node-1")?;

    // The move waits for the primary, so this is the folder of a peer that never hears of its end.
    let during_the_move = cluster.dir().join("during-the-move");
    cluster.pause("store-1")?;
    wait_for("the drain to begin", || operate(&cluster, &["drain", "node-2", "--no-wait"]))?;
    wait_for_map(&cluster, "node-2", is_moving)?;
    restart(&cluster, &["node-2"], |name| copy(&cluster.process(name)?.dir, &during_the_move))?;
    cluster.resume("store-1")?;
    wait_for("the drain", || operate(&cluster, &["drain", "node-2"]))?;
    cluster.kill("node-2")?;
    wait_for_map(&cluster, "node-1", |map| map.record.standbys.iter().any(|it| it.may_claim()))?;

    // A paused primary would find the news of its successor in its socket.
    cluster.kill("store-1")?;
    let mut promoted = cluster.sql_on("store-2")?;
    ensure!(promoted.value("SELECT pg_promote(wait_seconds => 120)")? == "t");
    wait_for("a commit", || promoted.run("DELETE FROM t WHERE id <= 40"))?;

    cluster.pause("store-2")?;
    restart(&cluster, &["node-1"], |name| restore(&cluster, name, &before_the_move))?;
    restore(&cluster, "node-2", &during_the_move)?;
    cluster.restart("node-2")?;
    cluster.restart("store-1")?;
    let count = |node| cluster.http(node).get("/t/_count?timeout=1s")?.ok();
    let awaited =
        format!("waits for the database at {}", peer_address(cluster.process("store-2")?)?);
    wait_for_problem(&cluster, 0, &awaited)?;
    ensure!((0..2).all(|node| count(node).is_err()), "the deposed primary is followed");

    cluster.resume("store-2")?;
    (0..2).try_for_each(|node| {
        assert_eq!(wait_for("an answer", || count(node))?["count"], 60);
        Ok(())
    })
}

fn is_moving(map: &ClusterMap) -> bool {
    map.stage(ReplicaGroup::Map).is_some()
}

fn raft_voters(map: &ClusterMap) -> usize {
    map.memberships[&ReplicaGroup::Map].voters.len()
}

fn saved_map(cluster: &Cluster, name: &str) -> Result<ClusterMap> {
    Ok(NodeDiscovery::known_map(&cluster.process(name)?.dir))
}

fn wait_for_map(cluster: &Cluster, name: &str, is_it: fn(&ClusterMap) -> bool) -> Result<()> {
    wait_for("a member to save the map", || {
        let map = saved_map(cluster, name)?;
        ensure!(is_it(&map), "{map:?}");
        Ok(())
    })
}
