//! A search that would run for a long time over the newest rows holds up no commit, and stops in time.

use std::io::Write;
use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, Options, Sql, wait_for};

use crate::sample_table;

/// Linux reports CPU time in hundredths of a second.
const TICKS_PER_SECOND: u64 = 100;
/// More commits than a replica lets wait for its applier.
const COMMITS: u64 = 100;

fn start() -> Result<(Cluster, Sql)> {
    start_with(Cluster::options())
}

/// A node with some very long texts in the tail of every shard.
pub fn start_with(options: Options) -> Result<(Cluster, Sql)> {
    let cluster = options.nodes(1).stores(1).start()?;
    let mut sql = sample_table::create(&cluster, 0)?;
    // A new index seals its tails at once. The long texts must come after that, and not fill them.
    wait_for("the build to be sealed", || {
        let metrics = cluster.http(0).get("/metrics")?.text;
        let shards = metrics.lines().filter(|line| line.starts_with("snapdex_segments{"));
        ensure!(shards.filter(|line| !line.ends_with(" 0")).count() == 3);
        Ok(())
    })?;
    let title = "b ".repeat(40_000);
    sql.run(&format!(
        "INSERT INTO shop SELECT n, '{title}', 0 FROM generate_series(1001, 1072) n"
    ))?;
    ensure!(sample_table::total(&sql.search("shop", r#"{"size": 0}"#)?) == sample_table::ROWS + 72);
    Ok((cluster, sql))
}

/// Each of its clauses reads every position of those texts.
pub fn slow_search() -> String {
    let phrases = vec![json!({"match_phrase": {"title": "b b"}}); 300];
    json!({"query": {"bool": {"should": phrases}}, "_source": false}).to_string()
}

/// The CPU time that the node has used.
fn cpu_ticks(cluster: &Cluster) -> Result<u64> {
    let stat =
        std::fs::read_to_string(format!("/proc/{}/stat", cluster.process("node-1")?.pid()?))?;
    let (_, fields) = stat.rsplit_once(") ").context("no fields")?;
    fields.split(' ').skip(11).take(2).map(|ticks| Ok(ticks.parse::<u64>()?)).sum()
}

#[test]
fn commits_go_on_while_a_very_slow_search_runs() -> Result<()> {
    let (cluster, mut sql) = start()?;
    let before = cpu_ticks(&cluster)?;
    let http = cluster.http(0);
    let search = thread::spawn(move || http.post("/shop/_search?timeout=2m", &slow_search()));
    wait_for_search_to_run(&cluster, before)?;
    for raised in 1..=COMMITS {
        sql.run(&format!(
            "UPDATE shop SET price = id + {raised} WHERE id <= {}",
            sample_table::ROWS
        ))?;
        let top = json!({"query": {"term": {"price": sample_table::ROWS + raised}}}).to_string();
        ensure!(sample_table::total(&sql.search("shop", &top)?) == 1);
    }
    ensure!(!search.is_finished(), "the commits waited for the search: {:?}", search.join());
    Ok(())
}

#[test]
fn a_very_slow_search_stops_at_its_timeout() -> Result<()> {
    let (cluster, _) = start()?;
    let response = cluster.http(0).post("/shop/_search?timeout=1s", &slow_search())?;
    ensure!(response.status == 503, "{response:?}");
    expect_search_to_stop(&cluster)
}

#[test]
fn a_very_slow_search_from_sql_stops_when_its_statement_is_cancelled() -> Result<()> {
    stops_when_cancelled(Cluster::options())
}

#[test]
fn a_very_slow_search_from_postgres_stops_when_its_statement_is_cancelled() -> Result<()> {
    stops_when_cancelled(Cluster::options().postgres())
}

fn stops_when_cancelled(options: Options) -> Result<()> {
    let (cluster, mut sql) = start_with(options)?;
    let body = slow_search().replacen('{', r#"{"timeout": "1d", "#, 1);
    sql.run("SET statement_timeout = 1000")?;
    sample_table::expect_state(sql.search("shop", &body), "57014")?;
    expect_search_to_stop(&cluster)
}

#[test]
fn a_very_slow_search_stops_when_its_client_hangs_up_after_extra_bytes() -> Result<()> {
    let (cluster, _) = start()?;
    let address = &cluster.process("node-1")?.address;
    let body = slow_search();
    let head = format!(
        "POST /shop/_search?timeout=1d HTTP/1.1\r\nHost: {address}\r\n\
         Content-Type: application/json\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    let before = cpu_ticks(&cluster)?;
    let mut client = TcpStream::connect(address)?;
    client.write_all(format!("{head}{body}\r\n").as_bytes())?;
    wait_for_search_to_run(&cluster, before)?;
    drop(client);
    expect_search_to_stop(&cluster)
}

fn wait_for_search_to_run(cluster: &Cluster, ticks_before: u64) -> Result<()> {
    wait_for("the search to be under way", || {
        ensure!(cpu_ticks(cluster)? > ticks_before + TICKS_PER_SECOND / 2);
        Ok(())
    })
}

pub fn expect_search_to_stop(cluster: &Cluster) -> Result<()> {
    // Finishing the search would take many times this allowance. Sealing the tails takes part of it.
    let at_first = cpu_ticks(cluster)?;
    let mut last = (Instant::now(), at_first);
    wait_for("the node to be idle", || {
        ensure!(last.0.elapsed() >= Duration::from_secs(1));
        let ticks = cpu_ticks(cluster)?;
        assert!(ticks - at_first < 3 * TICKS_PER_SECOND, "the search runs on");
        let (_, earlier) = std::mem::replace(&mut last, (Instant::now(), ticks));
        ensure!(ticks - earlier < TICKS_PER_SECOND / 10, "it is still busy");
        Ok(())
    })
}
