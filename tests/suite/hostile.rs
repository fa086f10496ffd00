//! Clients that take all the memory or connections that they can get must not stop other clients.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, Http, sqlstate, wait_for};

use crate::sample_table;

/// Half of it is for requests and responses.
const REQUEST_MEMORY_MIB: u64 = 128;
const REQUEST_METRIC: &str = r#"snapdex_search_memory_bytes{for="requests"}"#;
const EXECUTION_METRIC: &str = r#"snapdex_search_memory_bytes{for="execution"}"#;
/// Its response takes about 3 MB.
pub const LARGE_SEARCH: &str = r#"{"size": 10000}"#;

fn start() -> Result<Cluster> {
    let options = Cluster::options().nodes(1).stores(1).demo(10_000);
    let cluster = options.env("SNAPDEX_REQUEST_MEMORY", &REQUEST_MEMORY_MIB.to_string()).start()?;
    sample_table::create(&cluster, 0)?;
    Ok(cluster)
}

fn connect(cluster: &Cluster) -> Result<TcpStream> {
    Ok(TcpStream::connect(&cluster.process("node-1")?.address)?)
}

fn request_head(path: &str, body_bytes: usize) -> String {
    format!("POST {path} HTTP/1.1\r\nhost: localhost\r\ncontent-length: {body_bytes}\r\n\r\n")
}

/// Commits once and searches once. Neither may fail.
fn expect_service(cluster: &Cluster, raised: u64) -> Result<()> {
    cluster.sql()?.run(&format!("UPDATE shop SET price = id + {raised}"))?;
    sample_table::expect_prices(&cluster.http(0), raised)
}

pub fn peak_memory_mib(cluster: &Cluster) -> Result<u64> {
    cluster.process("node-1")?.peak_memory_mib()
}

fn wait_for_all_memory_to_be_returned(http: &Http) -> Result<()> {
    wait_for("the memory to be returned", || {
        let reserved = http.metric(REQUEST_METRIC)? + http.metric(EXECUTION_METRIC)?;
        ensure!(reserved == 0, "{reserved} bytes are reserved");
        Ok(())
    })
}

#[test]
fn a_small_request_for_gigabytes_of_responses_is_refused() -> Result<()> {
    let cluster = start()?;
    let http = cluster.http(0);
    let before_mib = peak_memory_mib(&cluster)?;
    let searches = format!("{{}}\n{LARGE_SEARCH}\n").repeat(1000);
    let response = http.post("/listings/_msearch?timeout=2m", &searches)?;
    ensure!(response.status == 429 && response.text.contains("--request-memory"), "{response:?}");

    // The allocator holds on to some of what has been freed.
    let growth_mib = peak_memory_mib(&cluster)? - before_mib;
    ensure!(growth_mib < 4 * REQUEST_MEMORY_MIB, "the node grew by {growth_mib} MiB");
    wait_for_all_memory_to_be_returned(&http)?;
    http.search("listings", LARGE_SEARCH)?;
    expect_service(&cluster, 1)
}

#[test]
fn a_search_that_needs_too_much_memory_to_execute_is_refused() -> Result<()> {
    let cluster = start()?;
    let mut sql = cluster.sql()?;
    let title = "x".repeat(20_000);
    sql.run(&format!(
        "INSERT INTO shop SELECT n, '{title}', n FROM generate_series(1001, 6000) n"
    ))?;
    let response = cluster.http(0).post("/shop/_search?timeout=2m", LARGE_SEARCH)?;
    ensure!(response.status == 429, "{}", response.status);
    // It was stopped on the way, and not after it had made the whole response of 95 MiB.
    let needed = response.text.split("needs at least ").nth(1).and_then(|it| it.split('.').next());
    ensure!(needed.context("no size")?.parse::<u64>()? < 48, "{}", response.text);

    sql.run("DELETE FROM shop WHERE id > 1000")?;
    wait_for_all_memory_to_be_returned(&cluster.http(0))?;
    expect_service(&cluster, 1)
}

#[test]
fn unfinished_bodies_and_unread_responses_count_against_the_memory() -> Result<()> {
    let cluster = start()?;
    let http = cluster.http(0);
    let unfinished = request_head("/listings/_search", 4 << 20) + &" ".repeat(3 << 20);
    // The kernel's buffers take the first few megabytes of a response.
    let searches = format!("{{}}\n{LARGE_SEARCH}\n").repeat(4);
    let unread = request_head("/listings/_msearch?timeout=2m", searches.len()) + &searches;

    for (raised, request) in [(1, unfinished), (2, unread)] {
        let refusals = || http.metric(r#"snapdex_searches_total{outcome="rejected"#).unwrap_or(0);
        let refused_before = refusals();
        let mut clients = Vec::new();
        wait_for("the clients to fill the memory, and one to be refused", || {
            let mut client = connect(&cluster)?;
            // The node hangs up on a client that it refuses.
            let _ = client.write_all(request.as_bytes());
            clients.push(client);
            let reserved_mib = http.metric(REQUEST_METRIC)? >> 20;
            assert!(reserved_mib <= REQUEST_MEMORY_MIB / 2);
            ensure!(reserved_mib >= REQUEST_MEMORY_MIB / 4 && refusals() > refused_before);
            Ok(())
        })?;
        expect_service(&cluster, raised)?;
        drop(clients);
        wait_for_all_memory_to_be_returned(&http)?;
    }
    Ok(())
}

#[test]
fn idle_connections_take_neither_the_nodes_files_nor_other_clients_places() -> Result<()> {
    const MAX_OPEN_FILES: usize = 256;
    let cluster = start()?;
    cluster.kill("node-1")?;
    let mut node = Command::new("prlimit");
    node.arg(format!("--nofile={MAX_OPEN_FILES}")).args(&cluster.process("node-1")?.command);
    cluster.spawn("node-1", &mut node)?;
    cluster.wait_for_green()?;

    let _idle = (0..2 * MAX_OPEN_FILES).map(|_| connect(&cluster)).collect::<Result<Vec<_>>>()?;
    expect_service(&cluster, 1)?;
    // A new index needs new files.
    cluster.sql()?.run("DROP TABLE shop")?;
    sample_table::create(&cluster, 0)?;
    expect_service(&cluster, 2)?;
    ensure!(cluster.http(0).metric("snapdex_disk_failed")? == 0);
    Ok(())
}

#[test]
fn silent_connections_to_the_port_for_peers_do_not_take_the_nodes_files() -> Result<()> {
    const MAX_OPEN_FILES: usize = 400;
    let cluster = start()?;
    cluster.kill("node-1")?;
    let mut node = Command::new("prlimit");
    node.arg(format!("--nofile={MAX_OPEN_FILES}")).args(&cluster.process("node-1")?.command);
    cluster.spawn("node-1", &mut node)?;
    cluster.wait_for_green()?;

    let status = cluster.status()?;
    let address = status["nodes"][0]["address"].as_str().context("the node has no address")?;
    let silent = (0..MAX_OPEN_FILES + 100).map(|_| TcpStream::connect(address));
    let silent = silent.collect::<Result<Vec<_>, _>>()?;
    expect_service(&cluster, 1)?;
    // The node accepts each connection, and later closes it.
    for mut connection in &silent {
        ensure!(connection.read(&mut [0])? == 0);
    }
    let logs = cluster.logs();
    ensure!(!logs.contains("Too many open files") && !logs.contains("cannot accept"), "{logs}");
    expect_service(&cluster, 2)
}

#[test]
fn what_cannot_be_a_token_is_not_sent_to_the_database() -> Result<()> {
    let cluster = start()?;
    let http = cluster.http(0);
    cluster.kill("store-1")?;
    let search = json!({"pit": {"id": "a".repeat(1 << 20)}}).to_string();
    let response = http.post("/listings/_search?timeout=1s", &search)?;
    ensure!(response.status == 404, "{response:?}");
    let release = json!({"pit_id": vec!["a".repeat(32); 10_001]}).to_string();
    let response = http.request("DELETE", "/_search/point_in_time?timeout=1s", &release)?;
    ensure!(response.status == 400 && response.text.contains("at most 10000"), "{response:?}");
    Ok(())
}

/// How many messages the node receives for each request, when many clients ask for `path` at once.
fn messages_per_request(path: &str) -> Result<f64> {
    const CLIENTS: u32 = 32;
    const REQUESTS_PER_CLIENT: u32 = 10;
    let cluster = start()?;
    let messages = || cluster.http(0).metric("snapdex_peer_messages_total");
    let before = messages()?;
    let ask = || {
        let http = cluster.http(0);
        (0..REQUESTS_PER_CLIENT).try_for_each(|_| {
            ensure!(http.get(path)?.status == 200);
            Ok(())
        })
    };
    std::thread::scope(|scope| {
        let clients: Vec<_> = (0..CLIENTS).map(|_| scope.spawn(ask)).collect();
        clients.into_iter().try_for_each(|client| client.join().expect("the client panicked"))
    })?;
    Ok((messages()? - before) as f64 / f64::from(CLIENTS * REQUESTS_PER_CLIENT))
}

#[test]
fn clients_that_ask_for_the_status_together_share_a_survey() -> Result<()> {
    // A survey of this cluster brings the node nine messages.
    let received = messages_per_request("/_status")?;
    ensure!(received < 6.0, "the node got {received} messages for each request");
    Ok(())
}

#[test]
fn clients_that_ask_for_the_stores_metrics_together_share_a_survey() -> Result<()> {
    let received = messages_per_request("/metrics/stores")?;
    ensure!(received < 1.0, "the node got {received} messages for each request");
    Ok(())
}

#[test]
fn a_body_that_is_too_large_does_not_leave_the_store() -> Result<()> {
    let cluster = start()?;
    let received_bytes = || cluster.http(0).metric("snapdex_peer_bytes_total");
    let before = received_bytes()?;
    let searched = cluster.sql()?.run("SELECT snapdex.search('shop', repeat(' ', 20000000))");
    let error = searched.err().context("the body was accepted")?;
    ensure!(format!("{error:#}").contains("the limit is 4194304"), "{error:#}");
    ensure!(received_bytes()? - before < 20_000_000, "the node received the body");
    Ok(())
}

#[test]
fn the_errors_of_an_msearch_count_against_the_memory() -> Result<()> {
    let cluster = start()?;
    let before_mib = peak_memory_mib(&cluster)?;
    // Each error names the parameter twice, and JSON takes six bytes for each of these characters.
    let path = format!("/listings/_msearch?{}", "%01".repeat(20_000));
    let response = cluster.http(0).post(&path, &"{}\n{}\n".repeat(1000))?;
    let growth_mib = peak_memory_mib(&cluster)? - before_mib;
    ensure!(growth_mib < REQUEST_MEMORY_MIB, "{}, and {growth_mib} MiB more", response.status);
    Ok(())
}

#[test]
fn a_statement_of_a_few_slow_rows_gives_way() -> Result<()> {
    let cluster = start()?;
    let mut sql = cluster.sql()?;
    sql.run("SET statement_timeout = 20")?;
    // A statement can be interrupted only when it lets other sessions have its thread.
    let slow = "SELECT sum(length(upper(repeat('x', 4000000 + g)))) FROM generate_series(1, 500) g";
    let error = sql.run(slow).err().context("the statement ran to its end in one turn")?;
    ensure!(sqlstate(&error) == Some("57014"), "{error}");
    Ok(())
}

#[test]
fn silent_connections_to_the_sql_port_make_way_for_others() -> Result<()> {
    let cluster = start()?;
    let address = &cluster.process("store-1")?.address;
    // The store goes by how many have come since, so the others need not stay.
    let mut first = TcpStream::connect(address)?;
    (0..1100).try_for_each(|_| TcpStream::connect(address).map(drop))?;
    first.set_read_timeout(Some(Duration::from_secs(30)))?;
    ensure!(first.read(&mut [0])? == 0, "the oldest silent connection is still open");
    expect_service(&cluster, 1)
}
