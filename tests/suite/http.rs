//! Each HTTP endpoint, and each kind of error with its SQLSTATE.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Http, wait_for};

use crate::sample_table::{self, ROWS, at, expect_error, expect_state, total};
use crate::status;

const RED: &str = r#"{"query": {"match": {"title": "red"}}}"#;

#[test]
fn every_node_serves_every_endpoint() -> Result<()> {
    let cluster = Cluster::options().nodes(4).start()?;
    let scan = sample_table::create(&cluster, 0)?.scan("shop", RED)?;
    cluster.wait_for_green()?;
    let stage = |name| format!(r#"snapdex_commit_stage_seconds_bucket{{le="+Inf",stage="{name}""#);
    let mut all_metrics = String::new();
    for http in (0..4).map(|node| cluster.http(node)) {
        for method in ["GET", "POST"] {
            let search = http.request(method, "/shop/_search", RED)?.ok()?;
            assert_eq!(search["hits"], scan["hits"]);
            assert_eq!(search["hits"]["total"], json!({"value": 50, "relation": "eq"}));
            assert_eq!(search["_shards"]["successful"], 3);
            assert_eq!(search["timed_out"], false);
            assert_eq!(http.request(method, "/shop/_count", RED)?.ok()?["count"], 50);

            let lines = format!("{{\"index\": \"shop\"}}\n{RED}\n{{\"index\": \"no\"}}\n{{}}\n");
            let responses = &http.request(method, "/_msearch", &lines)?.ok()?["responses"];
            assert_eq!(responses[0]["hits"], scan["hits"]);
            assert_eq!([&responses[0]["status"], &responses[1]["status"]], [200, 404]);
        }
        assert_eq!(total(&http.get("/shop/_search?pretty")?.ok()?), ROWS);
        assert_eq!(http.get("/")?.ok()?["version"]["distribution"], "opensearch");
        assert_eq!(http.request("HEAD", "/shop", "")?.status, 200);
        assert_eq!(http.request("HEAD", "/no", "")?.status, 404);
        let mapping = http.get("/shop/_mapping")?.ok()?;
        assert_eq!(mapping["shop"]["mappings"]["properties"], sample_table::fields());
        assert_eq!(http.get("/_cluster/health")?.ok()?["active_shards"], 3);
        assert!(http.get("/_console")?.text.contains("<title>"));
        assert!(http.get("/metrics")?.text.contains(r#"snapdex_searches_total{outcome="ok"} 7"#));
        let store_metrics = http.get("/metrics/stores")?.text;
        assert!(store_metrics.contains(&stage("log_apply")));
        assert!(store_metrics.contains(&stage("session_queue")));
        assert!(store_metrics.contains(&stage("statement")));
        all_metrics += &http.get("/metrics")?.text;
    }
    // Only a node that leads a shard has this stage.
    assert!(all_metrics.contains(&stage("append")));
    Ok(())
}

#[test]
fn a_bad_search_is_400_or_22023_and_names_its_fault() -> Result<()> {
    let cluster = Cluster::start()?;
    let mut sql = sample_table::create(&cluster, 2)?;
    let http = cluster.http(0);
    for (body, words) in [
        (r#"{"query": "#, "JSON"),
        (r#"{"size": "many"}"#, "size"),
        (r#"{"query": {"term": {"price": "dear"}}}"#, "dear"),
        (r#"{"query": {"term": {"colour": "red"}}}"#, "colour"),
        (r#"{"query": {"match": {"title": {"query": "red", "fuzziness": -2}}}}"#, "fuzziness"),
        (r#"{"rescore": {}}"#, "rescore"),
        (r#"{"from": 10000, "size": 1}"#, "10000"),
        (r#"{"aggs": {"a": {"histogram": {"field": "price", "interval": 0.001}}}}"#, "buckets"),
    ] {
        expect_error(http.post("/shop/_search", body)?, 400, words)?;
        expect_state(sql.search("shop", body), "22023")?;
        expect_state(sql.scan("shop", body), "22023")?;
    }
    expect_error(http.get("/shop/_search?terminate_after=1")?, 400, "terminate_after")?;
    expect_error(http.get("/shop/_search?timeout=soon")?, 400, "soon")?;
    expect_error(http.post("/shop/_search/point_in_time", "")?, 400, "keep_alive")?;
    expect_error(http.request("PUT", "/shop/_doc/1", "{}")?, 400, "SQL")?;
    expect_error(http.request("DELETE", "/shop/_search", "")?, 405, "SQL")
}

#[test]
fn a_timeout_bounds_a_count_and_a_whole_msearch() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?;
    cluster.kill("store-1")?;
    let http = cluster.http(0);
    let count = http.post("/shop/_count", r#"{"timeout": "50ms"}"#)?;
    expect_error(count, 503, "within 50ms")?;

    // If each few searches had their own time, the client would give up long before the end.
    let reply = http.post("/shop/_msearch?timeout=2s", &"{}\n{}\n".repeat(1000))?.ok()?;
    assert_eq!(reply["responses"][999]["status"], 503);
    Ok(())
}

#[test]
fn a_missing_index_is_404_or_42p01() -> Result<()> {
    let cluster = Cluster::start()?;
    let mut early = cluster.sql()?;
    let http = cluster.http(0);
    let before = early.value("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT snapdex.snapshot()")?;
    let mut sql = sample_table::create(&cluster, 2)?;
    expect_error(http.post("/shop/_search", &at(&before))?, 404, "shop")?;
    expect_state(early.search("shop", "{}"), "42P01")?;

    let pin = http.pin("shop")?;
    sql.run("SELECT snapdex.drop_index('shop')")?;
    for path in ["/shop/_search", "/shop/_count", "/shop/_mapping"] {
        expect_error(http.get(path)?, 404, "shop")?;
    }
    expect_error(http.post("/shop/_search/point_in_time?keep_alive=1m", "")?, 404, "shop")?;
    expect_error(http.post("/_search", &at(&pin))?, 404, "shop")?;
    expect_state(sql.search("shop", "{}"), "42P01")?;
    assert_eq!(cluster.command(&["verify", "shop"])?.status.code(), Some(2));
    Ok(())
}

#[test]
fn a_token_that_is_not_open_is_404_or_72000() -> Result<()> {
    let cluster = Cluster::start()?;
    let mut sql = sample_table::create(&cluster, 2)?;
    let http = cluster.http(0);
    let open = http.pin("shop")?;
    let released = http.pin("shop")?;
    let release = json!({"pit_id": [released]}).to_string();
    cluster.http(1).request("DELETE", "/_search/point_in_time", &release)?.ok()?;
    let brief = http.post("/shop/_search/point_in_time?keep_alive=1ms", "")?.ok()?;
    let expired = brief["pit_id"].as_str().unwrap().to_owned();
    wait_for("a pin to expire", || expect_error(http.post("/_search", &at(&expired))?, 404, ""))?;

    let mut tokens = vec![released, expired, sql.value("SELECT snapdex.snapshot()")?];
    tokens.extend(["é".repeat(open.len() / 2), format!("{open}0"), open[1..].into()]);
    tokens.extend(open.char_indices().map(|(at, digit)| {
        format!("{}{}{}", &open[..at], if digit == '1' { '2' } else { '1' }, &open[at + 1..])
    }));
    for token in tokens {
        expect_error(http.post("/shop/_search", &at(&token))?, 404, "")?;
        sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
        expect_state(sql.run(&format!("SET TRANSACTION SNAPSHOT '{token}'")), "72000")?;
        sql.run("ROLLBACK")?;
    }
    assert_eq!(total(&http.post("/_search", &at(&open))?.ok()?), ROWS);
    Ok(())
}

#[test]
fn a_token_has_no_index_that_its_transaction_has_dropped() -> Result<()> {
    let cluster = Cluster::start()?;
    let mut sql = sample_table::create(&cluster, 2)?;
    let http = cluster.http(0);
    let before = sql.value("BEGIN; SELECT snapdex.snapshot()")?;
    sql.run("DROP TABLE shop; CREATE TABLE shop (id bigint PRIMARY KEY)")?;
    let after = sql.value("SELECT snapdex.snapshot()")?;
    expect_error(http.post("/shop/_search", &at(&after))?, 404, "no such index")?;
    assert_eq!(total(&http.search("shop", &at(&before))?), ROWS);
    Ok(())
}

#[test]
fn a_shard_with_no_replica_up_is_503_or_57014() -> Result<()> {
    let cluster = Cluster::start()?;
    let mut sql = sample_table::create(&cluster, 0)?;
    let http = cluster.http(0);
    let pin = http.pin("shop")?;
    cluster.kill("node-3")?;

    // The reason repeats the time that was allowed, which shows whose limit was kept.
    expect_error(http.get("/shop/_search?timeout=200ms")?, 503, "200ms")?;
    expect_error(http.get("/shop/_count?timeout=300ms")?, 503, "300ms")?;
    expect_error(http.post("/_search?timeout=200ms", &at(&pin))?, 503, "200ms")?;
    let several = http.post("/shop/_msearch?timeout=200ms", "{}\n{}\n")?.ok()?;
    assert_eq!(several["responses"][0]["status"], 503);
    expect_state(sql.search("shop", r#"{"timeout": "200ms"}"#), "57014")?;
    assert_eq!(http.get("/_cluster/health")?.ok()?["status"], "red");
    std::thread::scope(|scope| {
        let verify = scope.spawn(|| cluster.command(&["verify", "shop"]));
        // With time enough to reach the shards, it is one of them that is blamed.
        let partial = "/shop/_search?timeout=8s&allow_partial_search_results=true";
        let fresh = scope.spawn(|| expect_error(http.get(partial)?, 503, "shard"));
        let pinned = scope
            .spawn(|| expect_error(http.post("/_search?timeout=8s", &at(&pin))?, 503, "shard"));
        expect_state(sql.run("DELETE FROM shop"), "57014")?;
        fresh.join().unwrap().and(pinned.join().unwrap())?;
        ensure!(verify.join().unwrap()?.status.code() == Some(2), "verify could not have compared");
        Ok(())
    })?;

    cluster.restart("node-3")?;
    cluster.wait_for_green()?;
    assert_eq!(total(&http.search("shop", "{}")?), ROWS);
    cluster.verify("shop")
}

#[test]
fn without_the_database_there_is_no_snapshot() -> Result<()> {
    let cluster = Cluster::start()?;
    let (_, http, leader) =
        (sample_table::create(&cluster, 2)?, cluster.http(0), cluster.store_leader()?);
    let pin = http.pin("shop")?;
    for follower in cluster.stores().iter().filter(|store| store.name != leader) {
        cluster.kill(&follower.name)?;
    }
    expect_error(http.get("/shop/_search?timeout=200ms")?, 503, "database")?;
    expect_error(http.post("/_search?timeout=200ms", &at(&pin))?, 503, "database")?;
    let pin_again = "/shop/_search/point_in_time?keep_alive=1m&timeout=200ms";
    expect_error(http.post(pin_again, "")?, 503, "database")
}

#[test]
fn a_pin_outlives_a_minority_and_a_restart_of_all() -> Result<()> {
    let cluster = Cluster::start()?;
    let mut sql = sample_table::create(&cluster, 2)?;
    let pin = cluster.http(0).pin("shop")?;
    let released = cluster.http(0).pin("shop")?;
    let release = json!({"pit_id": [released]}).to_string();
    cluster.http(0).request("DELETE", "/_search/point_in_time", &release)?.ok()?;
    let then = sql.scan("shop", RED)?;
    sql.run("DELETE FROM shop WHERE id < 30; UPDATE shop SET title = 'red red' WHERE id > 60")?;
    let token = sql.value("BEGIN; DELETE FROM shop; SELECT snapdex.snapshot()")?;

    let expect_pinned = |http: Http| {
        let mut body: Value = RED.parse()?;
        body["pit"] = json!({"id": pin});
        assert_eq!(
            http.post("/_search?timeout=2m", &body.to_string())?.ok()?["hits"],
            then["hits"]
        );
        expect_error(http.post("/shop/_search", &at(&released))?, 404, "")?;
        expect_error(http.post("/shop/_search", &at(&token))?, 404, "")?;
        let mut sql = cluster.sql()?;
        sql.run(&format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{pin}'"
        ))?;
        assert_eq!(sql.checked_search("shop", RED)?["hits"], then["hits"]);
        assert_eq!(total(&http.search("shop", "{}")?), ROWS - 29);
        anyhow::Ok(())
    };
    cluster.kill(&cluster.store_leader()?)?;
    cluster.kill("node-1")?;
    expect_pinned(cluster.http(1))?;
    cluster.kill_all()?;
    cluster.restart_all()?;
    (0..3).try_for_each(|node| expect_pinned(cluster.http(node)))
}

#[test]
fn status_and_health_follow_the_cluster() -> Result<()> {
    let cluster = Cluster::start()?;
    let mut sql = sample_table::create(&cluster, 2)?;
    let http = cluster.http(0);
    let pin = http.pin("shop")?;
    sql.run("UPDATE shop SET price = 0 WHERE id <= 10")?;
    sql.run("BEGIN; INSERT INTO shop VALUES (0, 'hat', 0)")?;
    let status = wait_for("the figures of three whole copies", || {
        let status = cluster.status()?;
        let figures = ["live_versions", "dead_versions", "unresolved_versions"];
        let figures = figures.map(|figure| status::sum(&status, figure));
        ensure!(status["health"] == "green" && figures == [3 * ROWS, 30, 3], "{status}");
        Ok(status)
    })?;
    let has = |list: &str, is_it: &dyn Fn(&Value) -> bool| {
        status[list].as_array().unwrap().iter().any(is_it)
    };
    let leader = cluster.store_leader()?;
    assert!(has("stores", &|store| store["name"] == *leader && store["group"]["leading"] == true));
    assert!(has("snapshots", &|snapshot| snapshot["holder"].to_string().contains("pin")));
    assert!(!status.to_string().contains(&pin), "a token is a secret");

    let follower = cluster.stores().into_iter().find(|store| store.name != leader).unwrap();
    for name in ["node-2", &follower.name] {
        cluster.kill(name)?;
        assert_ne!(http.get("/_cluster/health")?.ok()?["status"], "green");
        assert_eq!(http.get("/_cluster/health?wait_for_status=green&timeout=100ms")?.status, 408);
        let health = http.get("/_cluster/health?wait_for_status=yellow&timeout=2m")?.ok()?;
        assert_eq!(health["status"], "yellow");
        assert!(
            health["reasons"].to_string().contains(&format!("{name} did not report")),
            "{health}"
        );
        cluster.restart(name)?;
        cluster.wait_for_green()?;
    }
    Ok(())
}

#[test]
fn a_refusal_keeps_its_connection_if_the_body_comes_and_otherwise_says_that_it_closes() -> Result<()>
{
    use std::io::{Read, Write};

    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    let mut socket = std::net::TcpStream::connect(&cluster.nodes()[0].address)?;
    socket.write_all(
        b"POST /none/_search HTTP/1.1\r\nhost: localhost\r\ncontent-length: 2\r\n\r\n{}",
    )?;
    let refused = b"PUT /_cat/indices HTTP/1.1\r\nhost: localhost\r\ncontent-length: 2\r\n\r\n";
    socket.write_all(&[refused.as_slice(), b"{}", refused].concat())?;
    let mut replies = String::new();
    socket.read_to_string(&mut replies)?;
    let closes = replies.split("HTTP/1.1 ").skip(1).map(|it| it.contains("connection: close"));
    assert!(closes.eq([false, false, true]), "{replies}");

    let mut socket = std::net::TcpStream::connect(&cluster.nodes()[0].address)?;
    socket.write_all(
        b"POST /_search HTTP/1.1\r\nhost: localhost\r\ntransfer-encoding: chunked\r\n\r\nzz\r\n",
    )?;
    let mut reply = String::new();
    socket.read_to_string(&mut reply)?;
    assert!(reply.contains("connection: close"), "{reply}");
    Ok(())
}
