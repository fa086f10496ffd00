//! What an operator can find out about searches that are slow, and do about them.

use std::thread;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, DiskBehavior, FaultShim, Http, wait_for};

use crate::sample_table;
use crate::slow_searches::{expect_search_to_stop, slow_search, start_with};

/// The entries of a log in JSON that have this message. It fails if any line is not JSON.
fn logged(cluster: &Cluster, name: &str, message: &str) -> Result<Vec<Value>> {
    let log = cluster.log(name)?;
    let mut entries = log.lines().map(serde_json::from_str).collect::<Result<Vec<Value>, _>>()?;
    entries.retain(|entry| entry["message"] == message);
    Ok(entries)
}

fn number(value: &Value) -> f64 {
    value.as_f64().unwrap_or_else(|| panic!("{value} is not a number"))
}

/// The id and the description of the one search that is running, once it waits for its leaves.
fn running_task(http: &Http) -> Result<(String, Value)> {
    wait_for("the search to be listed", || {
        let listed = http.get("/_tasks?detailed&actions=*search")?.ok()?;
        let tasks = listed["nodes"]["node-1"]["tasks"].as_object().context("no tasks")?;
        let (id, task) = tasks.iter().next().context("no tasks")?;
        ensure!(task["status"]["phase"] == "leaves" && task["description"].is_string(), "{task}");
        Ok((id.clone(), task.clone()))
    })
}

#[test]
fn a_slow_search_is_listed_cancelled_and_logged() -> Result<()> {
    let options = Cluster::options().env("SNAPDEX_LOG_FORMAT", "json");
    let (cluster, mut sql) = start_with(options)?;
    let http = cluster.http(0);
    let client = http.clone();
    let search = thread::spawn(move || client.post("/shop/_search?timeout=1d", &slow_search()));
    let (id, task) = running_task(&http)?;
    ensure!(task["description"].to_string().starts_with("\"indices[shop], source[{"), "{task}");
    wait_for("the search to be slow", || {
        let task = &http.get(&format!("/_tasks/{id}"))?.ok()?["task"];
        ensure!(number(&task["running_time_in_nanos"]) > 1e9);
        Ok(())
    })?;
    assert_eq!(http.post("/_tasks/_cancel?actions=*reindex", "")?.ok()?, json!({"nodes": {}}));
    let cancelled = http.post(&format!("/_tasks/{id}/_cancel"), "")?.ok()?;
    assert_eq!(cancelled["nodes"]["node-1"]["tasks"][&id]["cancelled"], true);
    let response = search.join().unwrap()?;
    assert_eq!(response.status, 400);
    assert_eq!(response.json()?["error"]["type"], "task_cancelled_exception");
    expect_search_to_stop(&cluster)?;
    assert_eq!(http.get(&format!("/_tasks/{id}"))?.status, 404);
    assert_eq!(http.post(&format!("/_tasks/{id}/_cancel"), "")?.status, 404);
    assert_eq!(http.get("/_tasks/seven")?.status, 400);

    let entry = wait_for("a line in the log", || {
        let entries = logged(&cluster, "node-1", "slow search")?;
        entries.into_iter().find(|entry| entry["task"] == task["id"]).context("none")
    })?;
    assert_eq!([&entry["index"], &entry["leaf"]], ["shop", "node-1"]);
    assert_eq!(entry["outcome"], "task_cancelled_exception");
    let source = entry["source"].as_str().context("no source")?;
    ensure!(source.contains("match_phrase") && source.len() < 2100, "{source}");

    // A search from SQL is not tried again on another node.
    let body = slow_search().replacen('{', r#"{"timeout": "1d", "#, 1);
    let search = thread::spawn(move || sql.search("shop", &body));
    assert_eq!(running_task(&http)?.1["type"], "sql");
    http.post("/_tasks/_cancel", "")?.ok()?;
    sample_table::expect_state(search.join().unwrap(), "57014")
}

#[test]
fn the_profile_the_log_and_the_metrics_account_for_a_search_of_several_nodes() -> Result<()> {
    let options = Cluster::options().stores(1).env("SNAPDEX_LOG_FORMAT", "json");
    let options =
        options.env("SNAPDEX_SLOW_SEARCH", "0").env("RUST_LOG", "warn,snapdex=debug,commit=debug");
    let cluster = options.start()?;
    let mut sql = sample_table::create(&cluster, 0)?;
    let http = cluster.http(0);
    let token = http.pin("shop")?;
    let body = json!({"profile": true, "pit": {"id": token}, "size": 7}).to_string();
    for response in [http.search("shop", &body)?, sql.search("shop", r#"{"profile": true}"#)?] {
        assert_eq!(sample_table::total(&response), sample_table::ROWS);
        let profile = &response["profile"];
        let stages = profile["breakdown"].as_object().context("no breakdown")?;
        assert_eq!(stages.values().map(number).sum::<f64>(), number(&profile["time_in_nanos"]));
        let requests = profile["shards"].as_array().context("no shards")?;
        let executed = requests.iter().filter(|request| {
            let parts = request["searches"][0]["collector"].as_array().into_iter().flatten();
            let spent = Vec::from_iter(parts.filter(|part| part["time_in_nanos"] != 0));
            ["views", "query", "aggregations"]
                .iter()
                .all(|&it| spent.iter().any(|part| part["name"] == it))
        });
        let shards = executed.filter_map(|request| request["id"].as_str()?.split_once("[shop]"));
        let shards: String = shards.map(|(_, shards)| shards).collect();
        ensure!(["0", "1", "2"].iter().all(|shard| shards.contains(shard)), "{profile}");
    }
    assert_eq!(http.search("shop", r#"{"profile": false}"#)?.get("profile"), None);

    let entry = wait_for("a line in the log", || {
        let entries = logged(&cluster, "node-1", "slow search")?;
        entries
            .into_iter()
            .find(|entry| entry["source"].to_string().contains("pit"))
            .context("none")
    })?;
    ensure!(number(&entry["query_ms"]) <= number(&entry["took_ms"]), "{entry}");
    ensure!(!cluster.log("node-1")?.contains(&token), "the log has the pin's token");
    wait_for("the spans of the search", || {
        let spans = logged(&cluster, "node-1", "close")?;
        let mut own = spans.iter().filter(|span| span["spans"][0]["task"] == entry["task"]);
        ensure!(own.any(|span| span["span"]["name"] == "leaf_request"));
        Ok(())
    })?;
    sample_table::reprice(&cluster, 1)?;
    wait_for("the spans of a commit", || {
        ensure!(
            logged(&cluster, "store-1", "close")?.iter().any(|it| it["span"]["name"] == "commit")
        );
        let spans = logged(&cluster, "node-1", "close")?;
        let mut of_batches = spans.iter().filter(|span| span["spans"][0]["shard"].is_string());
        ensure!(of_batches.any(|span| span["span"]["stage"] == "replicate"));
        Ok(())
    })?;

    assert_eq!(http.post("/shop/_search", r#"{"sort": "unmapped"}"#)?.status, 400);
    assert_eq!(http.post("/missing/_search", "")?.status, 404);
    ensure!(http.metric(r#"snapdex_index_search_seconds_count{index="shop"}"#)? >= 3);
    assert_eq!(http.metric(r#"snapdex_index_search_failures_total{index="shop"}"#)?, 1);
    sql.run("SELECT snapdex.drop_index('shop')")?;
    wait_for("the metrics to name no index", || {
        ensure!(!http.get("/metrics")?.text.contains("index=\""));
        Ok(())
    })
}

#[test]
fn a_slow_disk_shows_in_the_log_and_the_metrics() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().nodes(1).stores(1)).start()?;
    let mut sql = sample_table::create(&cluster, 0)?;
    let http = cluster.http(0);
    let slow_fsyncs = || {
        let all = http.metric(r#"snapdex_commit_stage_seconds_count{stage="fsync"}"#)?;
        let fast =
            http.metric(r#"snapdex_commit_stage_seconds_bucket{le="0.256",stage="fsync"}"#)?;
        anyhow::Ok(all.saturating_sub(fast))
    };
    let before = slow_fsyncs()?;
    machines.set_disk("node-1", DiskBehavior::Slow)?;
    wait_for("the disk to be named", || {
        sql.run("UPDATE shop SET price = price + 1 WHERE id = 1")?;
        let log = cluster.log("node-1")?;
        ensure!(log.lines().any(|line| line.contains("were slow") && line.contains("fsync")));
        ensure!(slow_fsyncs()? > before);
        Ok(())
    })
}

#[test]
fn nodes_that_wait_for_their_first_database_are_not_called_down() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    cluster.kill_all()?;
    for name in ["node-1", "node-2"] {
        std::fs::remove_dir_all(&cluster.process(name)?.dir)?;
        cluster.restart(name)?;
    }
    wait_for("the status to say who runs", || {
        let status = cluster.http(0).get("/_status")?.ok()?;
        let up = [0, 1, 2].map(|node| status["nodes"][node]["up"] == true);
        ensure!(up == [true, true, false] && status["stores"][0]["up"] == false, "{status}");
        let problems = status["problems"].to_string();
        ensure!(problems.contains("Start the database") && !problems.contains("vouch"), "{status}");
        Ok(())
    })
}
