//! Cleanup in a whole cluster: what it gives back, what it must leave, and an operator's part in it.

mod in_flight;
mod operators;
mod orphaned_side_records;
mod space;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Http, Sql, expect_same_answer, sqlstate, wait_for};

const ROWS: u64 = 2000;
const UPDATE: &str = "UPDATE listings SET price = price + 1";
const REPORT: &str = r#"{"size": 3, "query": {"match": {"title": "boots"}},
    "aggs": {"total": {"sum": {"field": "price"}}}}"#;

/// What a command that must succeed prints.
fn run(cluster: &Cluster, arguments: &[&str]) -> Result<String> {
    let output = cluster.command(arguments)?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

fn each(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

/// The sum of one figure over every replica, all of which must have answered.
fn total(status: &Value, figure: &str) -> Result<u64> {
    let shards = each(&status["indexes"]).flat_map(|index| each(&index["shards"]));
    let replicas = shards.flat_map(|shard| each(&shard["replicas"]));
    let figures = replicas.map(|replica| replica["report"][figure].as_u64());
    figures.sum::<Option<u64>>().context("a replica is away")
}

/// Fails unless each store, and each node, holds just so many versions of the one table.
fn expect_versions(cluster: &Cluster, [live, pinned, removable]: [u64; 3]) -> Result<()> {
    let status = cluster.status()?;
    let nodes = cluster.nodes().len() as u64;
    let expected = json!({"live": live, "pinned": pinned, "removable": removable});
    for store in each(&status["stores"]) {
        ensure!(store["versions"] == expected, "{store} should have {expected}");
    }
    for (kind, expected) in [("live", live), ("pinned", pinned), ("removable", removable)] {
        let found = total(&status, &format!("{kind}_versions"))?;
        ensure!(found == nodes * expected, "{nodes} nodes have {found} {kind} versions in all");
    }
    Ok(())
}

/// `body`, at the snapshot of `token`.
fn at(token: &str, body: &str) -> String {
    format!(r#"{{"pit": {{"id": "{token}"}}, {}"#, &body[1..])
}

/// The value of the first series that starts with `name`.
fn import(sql: &mut Sql, token: &str) -> Result<()> {
    sql.run(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{token}'"))
        .map(drop)
}

/// Every node, and the table itself, still give `expected` at the snapshot of `token`.
fn expect_report(cluster: &Cluster, token: &str, expected: &Value) -> Result<()> {
    for node in 0..cluster.nodes().len() {
        expect_same_answer(&cluster.http(node).search("listings", &at(token, REPORT))?, expected)?;
    }
    let mut sql = cluster.sql()?;
    import(&mut sql, token)?;
    expect_same_answer(&sql.checked_search("listings", REPORT)?, expected)
}

fn expect_closed(cluster: &Cluster, token: &str) -> Result<()> {
    for node in 0..cluster.nodes().len() {
        let response = cluster.http(node).post("/listings/_search", &at(token, REPORT))?;
        ensure!(response.status == 404, "{response:?}");
    }
    let refusal = import(&mut cluster.sql()?, token).expect_err("it is closed");
    ensure!(sqlstate(&refusal) == Some("72000"), "{refusal:#}");
    Ok(())
}

#[test]
fn a_pin_outlives_cleanup_failover_and_restarts_and_then_is_refused() -> Result<()> {
    let cluster = Cluster::options().demo(ROWS).start()?;
    let pin = cluster.http(0).pin("listings")?;
    let expected = cluster.http(0).search("listings", REPORT)?;
    let churn = || {
        cluster.wait_for_green()?;
        (0..2).try_for_each(|_| cluster.sql()?.run(UPDATE).map(drop))?;
        wait_for("all but the pin's versions to go", || {
            run(&cluster, &["cleanup"])?;
            expect_versions(&cluster, [ROWS, ROWS, 0])
        })?;
        expect_report(&cluster, &pin, &expected)
    };
    churn()?;

    let leader = cluster.store_leader()?;
    cluster.kill(&leader)?;
    cluster.sql()?.run(UPDATE)?;
    cluster.restart(&leader)?;
    churn()?;

    cluster.kill("node-2")?;
    cluster.wipe("node-2")?;
    cluster.restart("node-2")?;
    churn()?;

    cluster.kill_all()?;
    cluster.restart_all()?;
    churn()?;

    let release = json!({"pit_id": [pin]}).to_string();
    cluster.http(1).request("DELETE", "/_search/point_in_time", &release)?.ok()?;
    expect_closed(&cluster, &pin)?;
    wait_for("the pin's versions to go", || expect_versions(&cluster, [ROWS, 0, 0]))?;
    expect_closed(&cluster, &pin)?;
    cluster.verify("listings")
}

#[test]
fn read_committed_holds_only_the_snapshots_that_it_has_given_tokens_for() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).demo(ROWS).start()?;
    let mut reader = cluster.sql()?;
    let mut writer = cluster.sql()?;
    let mut update_and_clean = || writer.run(UPDATE).and_then(|_| run(&cluster, &["cleanup"]));
    reader.run("BEGIN; SELECT count(*) FROM listings")?;
    update_and_clean()?;
    expect_versions(&cluster, [ROWS, 0, 0])?;

    let token = reader.value("SELECT snapdex.snapshot()")?;
    let expected = reader.checked_search("listings", REPORT)?;
    update_and_clean()?;
    ensure!(update_and_clean()?.contains("held back by session"));
    expect_versions(&cluster, [ROWS, ROWS, 0])?;
    expect_report(&cluster, &token, &expected)?;

    reader.run("COMMIT")?;
    expect_closed(&cluster, &token)?;
    wait_for("the token's versions to go", || expect_versions(&cluster, [ROWS, 0, 0]))
}

#[test]
fn a_builder_can_search_its_index_after_the_horizon_has_passed_its_base() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).demo(ROWS).start()?;
    let mut builder = cluster.sql()?;
    let mut writer = cluster.sql()?;
    writer.run("CREATE TABLE t (id bigint PRIMARY KEY, n bigint); INSERT INTO t VALUES (1, 1)")?;
    builder.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")?;
    writer.run(UPDATE)?;
    let mapping = r#"{"mappings": {"properties": {"n": {"type": "long"}}}}"#;
    builder.run(&format!("SELECT snapdex.create_index('t', '{mapping}')"))?;
    (0..3).try_for_each(|_| writer.run("UPDATE t SET n = n + 1").map(drop))?;
    run(&cluster, &["cleanup"])?;
    assert_eq!(builder.checked_search("t", "{}")?["hits"]["hits"][0]["_source"]["n"], 1);
    Ok(())
}

#[test]
fn the_horizon_of_an_idle_cluster_comes_to_rest() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).demo(ROWS).start()?;
    cluster.sql()?.run(UPDATE)?;
    let position_once_cleaned =
        || run(&cluster, &["cleanup"]).and_then(|_| Ok(cluster.status()?["position"].clone()));
    assert_eq!(position_once_cleaned()?, position_once_cleaned()?);
    Ok(())
}
