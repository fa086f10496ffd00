//! Clients that take all the memory or connections that they can get, and stop nobody else.

use std::io::Write;
use std::net::TcpStream;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use snapdex_tests::{Cluster, Http, wait_for};

use crate::shop;

/// Half of it is for requests and responses.
const REQUEST_MEMORY_MIB: u64 = 128;
const REQUEST_METRIC: &str = r#"snapdex_search_memory_bytes{for="requests"}"#;
const EXECUTION_METRIC: &str = r#"snapdex_search_memory_bytes{for="execution"}"#;
/// Its response takes about 3 MB.
const LARGE_SEARCH: &str = r#"{"size": 10000}"#;

fn start() -> Result<Cluster> {
    let options = Cluster::options().nodes(1).stores(1).demo(10_000);
    let cluster = options.env("SNAPDEX_REQUEST_MEMORY", &REQUEST_MEMORY_MIB.to_string()).start()?;
    shop::create(&cluster, 0)?;
    Ok(cluster)
}

fn connect(cluster: &Cluster) -> Result<TcpStream> {
    Ok(TcpStream::connect(&cluster.process("node-1")?.address)?)
}

fn request_head(path: &str, body_bytes: usize) -> String {
    format!("POST {path} HTTP/1.1\r\nhost: shop\r\ncontent-length: {body_bytes}\r\n\r\n")
}

/// Commits once and searches once. Neither may fail.
fn expect_service(cluster: &Cluster, raised: u64) -> Result<()> {
    cluster.sql()?.run(&format!("UPDATE shop SET price = id + {raised}"))?;
    shop::expect_prices(&cluster.http(0), raised)
}

fn peak_memory_mib(cluster: &Cluster) -> Result<u64> {
    let pid = cluster.process("node-1")?.pid()?;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no peak")?;
    Ok(line.trim().trim_end_matches(" kB").parse::<u64>()? >> 10)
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
    shop::create(&cluster, 0)?;
    expect_service(&cluster, 2)?;
    ensure!(cluster.http(0).metric("snapdex_disk_failed")? == 0);
    Ok(())
}
