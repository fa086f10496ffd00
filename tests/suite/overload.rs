//! A process that is asked for more than it can hold refuses some at once, and does the rest exactly.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, FaultShim, ProcessGroup, expect_same_answer, sqlstate, wait_for};

use crate::sample_table;

/// Each has eight searches in the node at a time, and a node with one core queues 512.
const CLIENTS: usize = 100;
const COSTLY: &str = r#"{"size": 0, "aggs": {"n": {"cardinality": {"field": "seller_id"}}}}"#;

#[test]
fn overload_is_429_or_53000() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).demo(20_000).start()?;
    let _node = restart_on_one_core(&cluster, "node-1")?;
    let mut sql = cluster.sql()?;
    let searches = format!("{{}}\n{COSTLY}\n").repeat(16);
    let scan = sql.scan("listings", COSTLY)?;
    let refused = AtomicBool::new(false);
    let done = AtomicBool::new(false);

    let flood = || {
        let http = cluster.http(0);
        while !done.load(Relaxed) {
            let reply = http.post("/listings/_msearch?timeout=2m", &searches)?.ok()?;
            for response in reply["responses"].as_array().context("no responses")? {
                match response["status"].as_u64() {
                    Some(429) => refused.store(true, Relaxed),
                    _ => expect_same_answer(response, &scan).context(response.to_string())?,
                }
            }
        }
        anyhow::Ok(())
    };
    thread::scope(|scope| {
        let clients: Vec<_> = (0..CLIENTS).map(|_| scope.spawn(flood)).collect();
        let outcome = wait_for("a refusal by HTTP and one by SQL", || {
            let error = sql.search("listings", COSTLY).err().context("SQL was answered")?;
            ensure!(sqlstate(&error) == Some("53000") && refused.load(Relaxed), "{error:#}");
            Ok(())
        });
        done.store(true, Relaxed);
        clients.into_iter().try_for_each(|client| client.join().unwrap()).and(outcome)
    })?;
    expect_same_answer(&cluster.http(0).search("listings", COSTLY)?, &scan)
}

fn restart_on_one_core(cluster: &Cluster, name: &str) -> Result<ProcessGroup> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let cores = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let core = cores.and_then(|cores| cores.trim().split([',', '-']).next()).context("no core")?;
    cluster.kill(name)?;
    let group = ProcessGroup::new()?;
    let command = &cluster.process(name)?.command;
    group.spawn(Command::new("taskset").args(["-c", core]).args(command).env("RUST_LOG", "off"))?;
    cluster.wait_for_green()?;
    Ok(group)
}

#[test]
fn a_store_refuses_bulk_changes_beyond_its_allowance_and_goes_on_with_small_ones() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?;
    cluster.kill("store-1")?;
    let command = &cluster.process("store-1")?.command;
    let mut store = std::process::Command::new(&command[0]);
    cluster.spawn("store-1", store.args(&command[1..]).arg("--max-changes=4"))?;
    let insert = |first: u64, rows: u64| {
        format!(
            "INSERT INTO shop SELECT n, 'hat', n FROM generate_series({first}, {}) n",
            first + rows
        )
    };

    let mut first = cluster.sql()?;
    let mut second = cluster.sql()?;
    sample_table::expect_state(first.run(&insert(1000, 1_000_000_000)), "53000")?;
    first.run(&format!("BEGIN; SAVEPOINT empty; {}", insert(1000, 12_000)))?;
    sample_table::expect_state(second.run(&insert(100_000, 12_000)), "53000")?;
    second.run("UPDATE shop SET price = price + 1")?;
    first.run("ROLLBACK TO empty")?;
    second.run(&insert(100_000, 12_000))?;
    first.run(&format!("{}; COMMIT", insert(1000, 12_000)))?;
    cluster.verify("shop")
}

#[test]
fn the_body_and_the_response_of_a_search_from_sql_are_charged() -> Result<()> {
    let cluster =
        Cluster::options().nodes(1).stores(1).env("SNAPDEX_REQUEST_MEMORY", "8").start()?;
    let mut sql = sample_table::create(&cluster, 0)?;
    // Parsing this allocates nothing, so only the text itself can be charged.
    let padded = format!("{{{}}}", " ".repeat(3 << 20));
    sample_table::expect_state(sql.search("shop", &padded), "53000")?;

    // This response has 6 MB, nearly all of it names that are copied only as it is printed.
    let name = |number: u32| format!("{number}{}", "\u{1}".repeat(250));
    let subs = (0..20).map(|number| (name(number), json!({"max": {"field": "price"}})));
    let ranges = json!({"range": {"field": "price", "ranges": vec![json!({}); 200]},
        "aggs": Value::Object(subs.collect())});
    let wordy = json!({"size": 0, "aggs": {"a": ranges}}).to_string();
    sample_table::expect_state(sql.search("shop", &wordy), "53000")?;
    sql.checked_search("shop", "{}").map(drop)
}

/// Rolls back a delete of 1 MB of keys again and again, which the replicas must all remember.
fn expect_rolled_back_changes_to_be_limited(cluster: &Cluster, setting: &str) -> Result<()> {
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE t (id text PRIMARY KEY, n bigint)")?;
    sql.run("INSERT INTO t SELECT n || repeat('x', 1000), n FROM generate_series(1, 1000) n")?;
    let body = json!({"mappings": {"properties": {"n": {"type": "long"}}}});
    sql.run(&format!("SELECT snapdex.create_index('t', '{body}')"))?;

    // The database learns the nodes' budgets when it polls them.
    let mut bulk = wait_for("a refusal", || {
        let mut bulk = cluster.sql()?;
        bulk.run("BEGIN; SAVEPOINT s")?;
        let rounds = (0..24).try_for_each(|_| bulk.run("DELETE FROM t; ROLLBACK TO s").map(drop));
        let error = rounds.err().context("nothing was refused")?;
        ensure!(sqlstate(&error) == Some("53000"), "{error:#}");
        ensure!(format!("{error:#}").contains(setting), "{error:#}");
        Ok(bulk)
    })?;
    sql.run("INSERT INTO t VALUES ('small', 0)")?;
    bulk.run("ROLLBACK")?;
    wait_for("the budget to be returned", || sql.run("UPDATE t SET n = n + 1"))?;
    cluster.verify("t")
}

#[test]
fn open_transactions_cannot_pass_a_nodes_memory_for_changes() -> Result<()> {
    let cluster =
        Cluster::options().nodes(1).stores(1).env("SNAPDEX_CHANGE_MEMORY", "8").start()?;
    expect_rolled_back_changes_to_be_limited(&cluster, "--change-memory")
}

#[test]
fn changes_that_were_rolled_back_count_against_a_stores_allowance_on_the_nodes() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    cluster.kill("store-1")?;
    let command = &cluster.process("store-1")?.command;
    let mut store = Command::new(&command[0]);
    cluster.spawn("store-1", store.args(&command[1..]).arg("--max-changes=16"))?;
    cluster.wait_for_green()?;
    expect_rolled_back_changes_to_be_limited(&cluster, "--max-changes")
}

/// The store still reaches the node, which would otherwise hold every change from then on.
#[test]
fn a_node_without_the_feed_stops_taking_changes_until_it_has_the_feed_again() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().nodes(1).stores(1)).start()?;
    let mut sql = sample_table::create(&cluster, 0)?;
    let store_port = cluster.process("store-1")?.peer_port()?;
    let closed_port = 1;
    cluster.kill("node-1")?;
    machines.divert("node-1", store_port, closed_port)?;
    cluster.restart("node-1")?;
    // An only voter does not start without its witness.
    wait_for("an operator to vouch", || crate::nodes::operate(&cluster, &["vouch"]))?;
    wait_for("a commit", || sql.run("UPDATE shop SET price = 0"))?;

    wait_for("a refusal", || {
        let update = "UPDATE shop SET title = repeat('.', 10000), price = price + 1";
        sample_table::expect_state(sql.run(update), "57014")
    })?;
    machines.divert("node-1", store_port, store_port)?;
    sample_table::reprice(&cluster, 1)?;
    cluster.verify("shop")
}
