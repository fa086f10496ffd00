//! A process that is asked for more than it can hold refuses some at once, and does the rest exactly.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, ProcessGroup, expect_same_answer, sqlstate, wait_for};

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
