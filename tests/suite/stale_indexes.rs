//! An index that can never answer again is marked as stale, so that its table can be written, and is
//! rebuilt with no operator. A build that cannot go on fails, and stops nobody else.

use anyhow::{Context, Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, Sql, wait_for};

use crate::map_histories::{back_up, expect_service, restart, restore};
use crate::sample_table::{
    self, expect_error, expect_prices, expect_recovery, expect_stale, expect_state, hold_rebuilds,
    reprice,
};

#[test]
fn a_lost_index_is_marked_as_stale_and_rebuilt() -> Result<()> {
    loses_its_index(Cluster::options().nodes(1).stores(1).start()?)
}

#[test]
fn a_lost_index_is_marked_as_stale_and_rebuilt_beside_postgres() -> Result<()> {
    loses_its_index(Cluster::options().nodes(1).postgres().start()?)
}

fn loses_its_index(cluster: Cluster) -> Result<()> {
    let mut sql = sample_table::create(&cluster, 0)?;
    let hold = hold_rebuilds(&cluster, "shop")?;
    cluster.kill("node-1").and_then(|()| cluster.wipe("node-1"))?;
    cluster.restart("node-1")?;

    // It is noticed although nothing is written.
    expect_stale(&cluster, &["shop"])?;
    expect_failed_attempt(&cluster)?;
    sql.run("UPDATE shop SET price = id + 1")?;
    expect_error(cluster.http(0).get("/shop/_search")?, 503, "needs a rebuild")?;
    expect_state(sql.search("shop", "{}"), "57014")?;

    // The mark is durable, so the next incarnation needs no node to know of it, and rebuilds too.
    let store = &cluster.stores()[0].name;
    ["node-1", store].iter().try_for_each(|name| cluster.kill(name))?;
    drop(hold);
    cluster.restart(store)?;
    let mut sql = cluster.sql()?;
    let refusal = format!("{:?}", sql.search("shop", "{}").expect_err("the index is stale"));
    ensure!(refusal.contains("rebuil"), "{refusal}");
    expect_state(sql.search("shop", "{}"), "57014")?;

    // Only the map can say that the database has not been replaced, unless an operator does.
    expect_state(sql.run("UPDATE shop SET price = 0"), "57014")?;
    if cluster.is_postgres() {
        sql.run("SELECT snapdex.suspend_index('shop')")?;
        sql.run("UPDATE shop SET price = id + 2")?;
    }
    let hold = hold_rebuilds(&cluster, "shop")?;
    cluster.restart("node-1")?;
    reprice(&cluster, 3)?;
    expect_stale(&cluster, &["shop"])?;
    drop(hold);
    expect_recovery(&cluster, 3)
}

/// `dev` writes `cluster.json` only once health is green, so no operator could start this rebuild.
#[test]
fn dev_starts_although_its_only_node_has_been_emptied() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?;
    cluster.kill_all()?;
    cluster.wipe("node-1")?;
    cluster.restart_all()?;
    expect_recovery(&cluster, 0)
}

/// The one replica that is left waits for changes which no later incarnation can send.
#[test]
fn a_shard_that_lacks_changes_of_an_earlier_incarnation_is_rebuilt() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    cluster.kill("node-3")?;
    reprice(&cluster, 1)?;
    cluster.kill("store-1").and_then(|()| cluster.restart("store-1"))?;
    for name in ["node-1", "node-2"] {
        cluster.kill(name).and_then(|()| cluster.wipe(name))?;
    }
    cluster.nodes().iter().try_for_each(|node| cluster.restart(&node.name))?;
    expect_recovery(&cluster, 1)
}

/// The three cannot tell that the shards have moved on. They form them again, without the latest changes.
#[test]
fn a_shard_that_is_formed_again_by_disks_from_before_a_move_is_rebuilt() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).start()?;
    sample_table::create(&cluster, 2)?;
    let restored = ["node-1", "node-2"];
    let backups = [back_up(&cluster, restored[0])?, back_up(&cluster, restored[1])?];
    let newcomer = cluster.spare_node(None)?;
    cluster.kill("node-3")?;
    cluster.restart(&newcomer)?;
    let place = |seconds: u64| {
        let settings = json!({"replace_after_seconds": seconds}).to_string();
        wait_for("a setting", || cluster.http(0).request("PUT", "/_placement", &settings)?.ok())
    };
    place(2)?;
    wait_for("the node to be replaced", || {
        let status = cluster.status()?;
        let mut nodes = status["nodes"].as_array().into_iter().flatten();
        let is_replaced = nodes.any(|node| node["name"] == "node-3" && node["replicas"] == 0);
        ensure!(is_replaced && status["settled"] == true, "{status}");
        Ok(())
    })?;
    place(300)?;
    reprice(&cluster, 1)?;
    // The next incarnation cannot send those changes again.
    restart(&cluster, &["store-1"], |_| Ok(()))?;

    cluster.pause(&newcomer)?;
    restart(&cluster, &restored, |name| {
        restore(&cluster, name, &backups[usize::from(name == restored[1])])
    })?;
    cluster.restart("node-3")?;
    wait_for("the old three to elect a leader", || {
        let status = cluster.status()?;
        let mut shards = status["indexes"][0]["shards"].as_array().into_iter().flatten();
        let has_leader = shards.any(|shard| shard["leader"].is_string());
        ensure!(has_leader || !cluster.automatic_rebuilds().is_empty(), "{status}");
        Ok(())
    })?;
    cluster.resume(&newcomer)?;
    expect_service(&cluster, 2)?;
    cluster.verify("shop")
}

/// Both replicas are intact, but neither can lead without a log that reaches its checkpoint.
#[test]
fn a_shard_whose_logs_are_all_lost_is_rebuilt() -> Result<()> {
    let cluster = Cluster::options().nodes(5).stores(1).start()?;
    sample_table::create(&cluster, 1)?;
    cluster.wait_for_green()?;
    let holders: Vec<_> = wait_for("both replicas to have a checkpoint", || {
        let status = cluster.status()?;
        let replicas = status["indexes"][0]["shards"][0]["replicas"].as_array().cloned();
        let saved = replicas.into_iter().flatten().filter(|it| it["report"]["disk_bytes"] != 0);
        let names: Vec<_> = saved.filter_map(|it| Some(it["node"].as_str()?.to_string())).collect();
        ensure!(names.len() == 2, "{status}");
        Ok(names)
    })?;
    restart(&cluster, &[&holders[0], &holders[1]], |name| {
        Ok(std::fs::remove_dir_all(cluster.process(name)?.dir.join("log"))?)
    })?;
    reprice(&cluster, 1)?;
    expect_recovery(&cluster, 1)
}

/// Such a row would make every rebuild fail.
#[test]
fn a_row_that_is_too_large_for_a_lost_index_is_still_refused() -> Result<()> {
    refuses_a_large_row(Cluster::options().nodes(1).stores(1).start()?)
}

#[test]
fn a_row_that_is_too_large_for_a_lost_index_is_still_refused_by_postgres() -> Result<()> {
    refuses_a_large_row(Cluster::options().nodes(1).postgres().start()?)
}

fn refuses_a_large_row(cluster: Cluster) -> Result<()> {
    let mut sql = sample_table::create(&cluster, 0)?;
    let hold = hold_rebuilds(&cluster, "shop")?;
    restart(&cluster, &["node-1"], |name| cluster.wipe(name))?;
    expect_stale(&cluster, &["shop"])?;
    // The stand-in itself takes this row, since it packs it more tightly than an index does.
    let insert = format!("INSERT INTO shop VALUES (0, repeat('x', {}), 0)", (16 << 20) - 48);
    expect_state(sql.run(&insert), "22023")?;
    reprice(&cluster, 1)?;
    drop(hold);
    expect_recovery(&cluster, 1)
}

#[test]
fn a_shard_without_a_majority_is_waited_for_until_its_nodes_are_given_up() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    let mut sql = sample_table::create(&cluster, 0)?;
    cluster.wait_for_green()?;
    cluster.kill("node-3")?;
    expect_state(sql.run("UPDATE shop SET price = 0"), "57014")?;
    assert_eq!(cluster.status()?["stale_indexes"], json!([]));

    ensure!(cluster.command(&["settings", "--replace-after", "2s"])?.status.success());
    reprice(&cluster, 1)?;
    wait_for("an answer", || expect_prices(&cluster.http(0), 1))
}

/// Every replica fails at the same commit. A rebuild is refused until the key has been repaired.
#[test]
fn a_table_with_a_repeated_key_can_be_written_while_its_index_is_stale() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    let mut sql = repeat_keys(&cluster)?;

    sql.run("BEGIN; DELETE FROM shop WHERE id || title = 'aaold'")?;
    expect_state(sql.search("shop", "{}"), "22023")?;
    sql.run("ROLLBACK; DELETE FROM shop WHERE id || title = 'aaold'")?;
    expect_state(sql.search("shop", "{}"), "57014")?;
    expect_stale(&cluster, &["shop"])?;
    expect_failed_attempt(&cluster)?;

    sql.run("DELETE FROM shop WHERE id || title = 'aalold'")?;
    sql.run("REINDEX TABLE shop")?;
    cluster.wait_for_green()?;
    cluster.verify("shop")
}

/// The third never gets the changes of the commit at which the others have failed, so it seems sound.
#[test]
fn a_shard_whose_only_sound_replica_is_stuck_behind_two_that_failed_is_given_up() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    let mut sql = repeat_keys(&cluster)?;
    cluster.wait_for_green()?;
    cluster.kill("node-3")?;
    sql.run("DELETE FROM shop WHERE id || title = 'aaold'")?;
    // If the database notices them before the third is back, it gives the shard up by another rule.
    wait_for("two replicas to fail", || {
        let status = cluster.http(0).get("/_status")?.ok()?;
        let replicas = status["indexes"][0]["shards"][0]["replicas"].as_array();
        let failed = replicas.into_iter().flatten().filter(|it| it["report"]["failed"] == true);
        ensure!(failed.count() == 2 || status["stale_indexes"] == json!(["shop"]), "{status}");
        Ok(())
    })?;
    cluster.restart("node-3")?;
    expect_stale(&cluster, &["shop"])?;
    sql.run("DELETE FROM shop WHERE id || title = 'aalold'")?;
    cluster.wait_for_green()
}

/// Makes an indexed table in PostgreSQL that has the keys `aa` and `aal` twice, as `old` and as `new`.
fn repeat_keys(cluster: &Cluster) -> Result<Sql> {
    let mut sql = cluster.sql()?;
    sql.run("CREATE COLLATION words (provider = icu, locale = 'en')")?;
    sql.run("CREATE TABLE shop (id text COLLATE words PRIMARY KEY, title text, price bigint)")?;
    sql.run("INSERT INTO shop SELECT unnest('{aa, aal, b, c, d, e, f, g, h}'::text[]), 'old', 1")?;
    let body = json!({"mappings": {"collation": "C", "properties": sample_table::fields()}});
    sql.run(&format!("SELECT snapdex.create_index('shop', '{body}')"))?;
    // In Danish "aa" comes after "z", so a new session looks for these keys in the wrong place.
    let locale =
        if snapdex_tests::postgres_version() < 17 { "colliculocale" } else { "colllocale" };
    sql.run(&format!("UPDATE pg_collation SET {locale} = 'da' WHERE collname = 'words'"))?;
    let mut sql = cluster.sql()?;
    sql.run("INSERT INTO shop VALUES ('aa', 'new', 2), ('aal', 'new', 2)")?;
    Ok(sql)
}

#[test]
fn a_build_that_blocks_a_writer_fails() -> Result<()> {
    fails_its_build(Cluster::options().stores(1).start()?)
}

#[test]
fn a_build_that_blocks_a_writer_fails_beside_postgres() -> Result<()> {
    fails_its_build(Cluster::options().postgres().start()?)
}

fn fails_its_build(cluster: Cluster) -> Result<()> {
    let mut builder = sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let settings = json!({"number_of_shards": 3, "number_of_replicas": 0});
    let body = json!({"settings": settings, "mappings": {"properties": sample_table::fields()}});
    builder.run(&format!("BEGIN; SELECT snapdex.rebuild_index('shop', '{body}')"))?;
    cluster.kill("node-3")?;
    reprice(&cluster, 1)?;

    // The new generation has missed that commit.
    for statement in ["SELECT snapdex.search('shop', '{}')", "SELECT snapdex.snapshot()"] {
        builder.run("SAVEPOINT attempt")?;
        let error = builder.run(statement).err().context("it should have been refused")?;
        ensure!(format!("{error:?}").contains("has failed"), "{error:?}");
        builder.run("ROLLBACK TO attempt")?;
    }
    expect_state(builder.run("COMMIT"), "57014")?;
    expect_prices(&cluster.http(0), 1)
}

/// Waits until health names the index, and says that an attempt to rebuild it has failed.
fn expect_failed_attempt(cluster: &Cluster) -> Result<()> {
    wait_for("health to show a failed attempt", || {
        let health = cluster.http(0).get("/_cluster/health")?.ok()?;
        let problem = &health["problems"][0];
        let message = problem["message"].as_str().unwrap_or_default();
        ensure!(health["status"] == "red" && problem["kind"] == "broken_index", "{health}");
        ensure!(message.contains("shop") && message.contains("attempt failed"), "{health}");
        Ok(())
    })
}
