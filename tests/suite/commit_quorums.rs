//! What a commit needs of the shards that it touches, and of no others.

use std::thread;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, Sql, wait_for};

use crate::sample_table::{self, ROWS, expect_prices, expect_state, total};

/// Two shards of three replicas on six nodes, so that no node has both.
#[test]
fn a_commit_needs_a_majority_of_its_own_shard_and_holds_up_no_other() -> Result<()> {
    let cluster = Cluster::options().nodes(6).stores(1).start()?.forbidding_rebuilds();
    let mut sql = cluster.sql()?;
    let body = json!({"settings": {"number_of_shards": 2}, "mappings": {"properties": sample_table::fields()}});
    sql.run("CREATE TABLE shop (id bigint PRIMARY KEY, title text, price bigint)")?;
    sql.run(&format!("SELECT snapdex.create_index('shop', '{body}')"))?;
    let [stopped_key, other_key] = a_key_in_each_shard(&cluster, &mut sql)?;
    let update = |key| format!("UPDATE shop SET price = price + 1 WHERE id = {key}");
    // This commit is in no checkpoint yet, so the shard will need it from the feed.
    sql.run(&update(stopped_key))?;

    // The leader is left, to write the change to its own disk.
    let leader = leader_of(&cluster, 0)?;
    let holders = holders_of(&cluster, 0)?;
    let stopped: Vec<_> = holders.iter().filter(|name| **name != leader).collect();
    ensure!(stopped.iter().all(|name| holders_of(&cluster, 1).is_ok_and(|of| !of.contains(name))));
    stopped.iter().try_for_each(|name| cluster.kill(name))?;
    let mut others = 0;
    thread::scope(|scope| {
        let stuck = scope.spawn(|| cluster.sql()?.run(&update(stopped_key)));
        while !stuck.is_finished() || others < 100 {
            sql.run(&update(other_key))?;
            others += 1;
        }
        expect_state(stuck.join().unwrap(), "57014")
    })?;

    wait_for("the other shard's commits to leave the feed", || {
        let kept = cluster.status()?["cleanup"]["feed_records"].as_u64();
        ensure!(kept.is_some_and(|kept| kept < 20), "{kept:?} records are kept");
        Ok(())
    })?;

    // No replica of the shard can now do without what was spared.
    cluster.kill(&leader)?;
    holders.iter().try_for_each(|name| cluster.restart(name))?;
    cluster.wait_for_green()?;
    for (key, price) in [(stopped_key, 1), (other_key, others)] {
        let body = json!({"query": {"ids": {"values": [key.to_string()]}}}).to_string();
        assert_eq!(
            sql.checked_search("shop", &body)?["hits"]["hits"][0]["_source"]["price"],
            price
        );
    }
    Ok(())
}

#[test]
fn an_open_transaction_outlives_its_shards_leaders() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?.forbidding_rebuilds();
    let mut sql = sample_table::create(&cluster, 2)?;
    let dearer = |raised| json!({"query": {"range": {"price": {"gt": raised}}}}).to_string();
    sql.run("BEGIN")?;
    for raised in 1..=2 {
        cluster.wait_for_green()?;
        let leader = leader_of(&cluster, 0)?;
        // Some of its changes are with the old leader, and some are on their way as that stops.
        sql.run("UPDATE shop SET price = price + 1 WHERE id <= 50")?;
        sql.search("shop", "{}")?;
        cluster.pause(&leader)?;
        sql.run("UPDATE shop SET price = price + 1 WHERE id > 50")?;
        if raised == 1 {
            cluster.kill(&leader)?;
        }
        assert_eq!(total(&sql.checked_search("shop", &dearer(raised))?), ROWS);
        if raised == 1 { cluster.restart(&leader) } else { cluster.resume(&leader) }?;
        expect_prices(&cluster.http(0), 0)?;
    }
    sql.run("COMMIT")?;
    (0..3).try_for_each(|node| expect_prices(&cluster.http(node), 2))
}

/// Inserts rows at a price of 0 until both shards have one, and says which came to each first.
fn a_key_in_each_shard(cluster: &Cluster, sql: &mut Sql) -> Result<[u64; 2]> {
    let mut keys = [None; 2];
    for key in 1..100 {
        sql.run(&format!("INSERT INTO shop VALUES ({key}, 'coat', 0)"))?;
        let rows = wait_for("the row to be counted", || {
            let shards = cluster.status()?["indexes"][0]["shards"].take();
            let rows =
                [0, 1].map(|at| shards[at]["replicas"][0]["report"]["live_versions"].as_u64());
            ensure!(rows.iter().flatten().sum::<u64>() == key);
            Ok(rows)
        })?;
        keys = [0, 1].map(|at| keys[at].or((rows[at] > Some(0)).then_some(key)));
        if let [Some(first), Some(second)] = keys {
            return Ok([first, second]);
        }
    }
    anyhow::bail!("one shard has every row")
}

fn leader_of(cluster: &Cluster, shard: usize) -> Result<String> {
    wait_for("a shard's leader", || {
        let status = cluster.status()?;
        Ok(status["indexes"][0]["shards"][shard]["leader"].as_str().context("it has none")?.into())
    })
}

fn holders_of(cluster: &Cluster, shard: usize) -> Result<Vec<String>> {
    let status = cluster.status()?;
    let replicas = status["indexes"][0]["shards"][shard]["replicas"].as_array();
    Ok(replicas.into_iter().flatten().filter_map(|it| Some(it["node"].as_str()?.into())).collect())
}
