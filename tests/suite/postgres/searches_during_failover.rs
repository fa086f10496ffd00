//! Fresh searches that are under way when a standby takes over.

use std::thread;

use anyhow::{Context, Result, ensure};
use snapdex_tests::wait_for;

use super::failover::{promote, wait_for_standbys, with_standbys};
use super::wait_until;

#[test]
fn a_search_whose_snapshot_has_a_lost_commit_starts_again() -> Result<()> {
    let (cluster, mut old) = with_standbys(1)?;
    old.run("CREATE TABLE lone (id bigint PRIMARY KEY); INSERT INTO lone VALUES (1)")?;
    old.run(r#"SELECT snapdex.create_index('lone', '{"settings": {"number_of_shards": 1, "number_of_replicas": 0}}')"#)?;
    let status = cluster.status()?;
    let mut indexes = status["indexes"].as_array().into_iter().flatten();
    let lone = indexes.find(|it| it["name"] == "lone").context("it has no index")?;
    let host = lone["shards"][0]["replicas"][0]["node"].as_str().context("it has no replica")?;
    let other = cluster.nodes().iter().position(|it| it.name != host).context("it is alone")?;
    let http = cluster.http(other);

    let end = old.value("SELECT pg_current_wal_lsn()")?;
    wait_until(
        &mut old,
        &format!("SELECT bool_and(replay_lsn >= '{end}') FROM pg_stat_replication"),
    )?;
    wait_for_standbys(&cluster, 1)?;
    let mut standby = cluster.sql_on("store-2")?;
    standby.run("ALTER SYSTEM SET primary_conninfo = ''")?;
    standby.run("SELECT pg_reload_conf()")?;
    wait_until(&mut old, "SELECT count(*) = 0 FROM pg_stat_replication")?;
    cluster.pause(host)?;
    old.run("SET snapdex.timeout = '100s'; DELETE FROM items WHERE id = 1")?;

    let snapshots_taken = || {
        let metrics = http.get("/metrics")?.text;
        let line = metrics.lines().find(|it| it.contains("search_snapshot_seconds_count"));
        line.map(String::from).context("no stage is called snapshot")
    };
    let before = snapshots_taken()?;
    thread::scope(|scope| {
        let search = scope.spawn(|| http.get("/lone/_count?timeout=100s")?.ok());
        wait_for("the search to have its snapshot", || {
            ensure!(snapshots_taken()? != before);
            Ok(())
        })?;
        cluster.kill("store-1")?;
        promote(&cluster, "store-2")?.run("INSERT INTO items VALUES (101)")?;
        cluster.resume(host)?;
        assert_eq!(search.join().expect("no panic")?["count"], 1);
        Ok(())
    })
}
