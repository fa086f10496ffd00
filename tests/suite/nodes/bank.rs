//! Accounts whose balances always add up, and the traffic that keeps checking that they do.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Http, Sql, wait_for};

pub const SHARDS: u64 = 6;
const ACCOUNTS: u64 = 2000;
const BALANCE: u64 = 100;
const TOTALS: &str = r#"{"size": 0, "aggs": {
    "balance": {"sum": {"field": "balance"}}, "paid": {"sum": {"field": "paid"}}}}"#;
/// The traffic is there to be checked, and should leave the machine to the other tests.
const PAUSE: Duration = Duration::from_millis(5);

/// Creates the table `bank` and its index. Each shard takes some seconds to copy at the lowest rate.
pub fn open(cluster: &Cluster) -> Result<()> {
    let mut sql = cluster.sql()?;
    let word = |seed: u64| format!("{:x}", seed.wrapping_pow(13));
    let noise = |id: u64| (1..=200).map(|n| word(id * 200 + n)).collect::<String>();
    let row = |id| format!("({id}, {BALANCE}, 0, '{}')", noise(id));
    let rows: Vec<_> = (0..ACCOUNTS).map(row).collect();
    let long = json!({"type": "long"});
    let fields = json!({"balance": long, "paid": long, "note": {"type": "keyword"}});
    let body =
        json!({"settings": {"number_of_shards": SHARDS}, "mappings": {"properties": fields}});
    sql.run("CREATE TABLE bank (id bigint PRIMARY KEY, balance bigint, paid bigint, note text)")?;
    sql.run(&format!("INSERT INTO bank VALUES {}", rows.join(", ")))?;
    sql.run(&format!("SELECT snapdex.create_index('bank', '{body}')")).map(drop)
}

#[derive(Default)]
struct BankTraffic {
    /// Payments whose commits have been acknowledged.
    paid: AtomicU64,
    audits: AtomicU64,
    is_over: AtomicBool,
}

/// Runs `work` while one client pays and another audits, by SQL and on each node that is up. Every
/// commit must succeed, and every search that reaches a node must be answered, exactly.
pub fn under_traffic(cluster: &Cluster, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let traffic = BankTraffic::default();
    let mut sql = cluster.sql()?;
    traffic.paid.store(sql.value("SELECT sum(paid) FROM bank")?.parse()?, SeqCst);
    thread::scope(|scope| {
        let _ending = StopTrafficGuard(&traffic);
        let clients = [
            scope.spawn(|| traffic.pay(cluster.sql()?).context("a payment failed")),
            scope.spawn(|| traffic.audit(cluster).context("an audit failed")),
        ];
        let goes_on = || {
            let paid = traffic.paid.load(SeqCst);
            let audits = traffic.audits.load(SeqCst);
            wait_for("traffic", || {
                let is_busy =
                    traffic.paid.load(SeqCst) > paid && traffic.audits.load(SeqCst) > audits;
                ensure!(is_busy || clients.iter().any(|client| client.is_finished()));
                Ok(())
            })
        };
        let worked = goes_on().and_then(|()| work()).and_then(|()| goes_on());
        traffic.is_over.store(true, SeqCst);
        clients.into_iter().try_for_each(|client| client.join().expect("no panic")).and(worked)
    })?;
    expect_totals(&sql.checked_search("bank", TOTALS)?, traffic.paid.load(SeqCst))
}

/// Stops the traffic even if the test panics.
struct StopTrafficGuard<'a>(&'a BankTraffic);

impl Drop for StopTrafficGuard<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, SeqCst);
    }
}

impl BankTraffic {
    fn pay(&self, mut sql: Sql) -> Result<()> {
        while !self.is_over.load(SeqCst) {
            let number = self.paid.load(SeqCst);
            let from = number * 7 % ACCOUNTS;
            let to = (number * 13 + 5) % ACCOUNTS;
            sql.run(&format!(
                "BEGIN;
                 UPDATE bank SET balance = balance - 1, paid = paid + 1 WHERE id = {from};
                 UPDATE bank SET balance = balance + 1 WHERE id = {to};
                 COMMIT"
            ))?;
            self.paid.fetch_add(1, SeqCst);
            thread::sleep(PAUSE);
        }
        Ok(())
    }

    fn audit(&self, cluster: &Cluster) -> Result<()> {
        let mut sql = cluster.sql()?;
        let nodes: Vec<_> = cluster.nodes().iter().map(|node| Http::new(&node.address)).collect();
        while !self.is_over.load(SeqCst) {
            let paid = self.paid.load(SeqCst);
            expect_totals(&sql.search("bank", TOTALS)?, paid)?;
            for response in nodes.iter().flat_map(|node| node.post("/bank/_search", TOTALS)) {
                expect_totals(&response.ok()?, paid)?;
            }
            self.audits.fetch_add(1, SeqCst);
            thread::sleep(PAUSE);
        }
        Ok(())
    }
}

fn expect_totals(answer: &Value, paid: u64) -> Result<()> {
    let sum = |name: &str| answer["aggregations"][name]["value"].as_f64().unwrap_or(-1.0);
    ensure!(
        answer["hits"]["total"]["value"] == ACCOUNTS
            && sum("balance") == (ACCOUNTS * BALANCE) as f64
            && sum("paid") >= paid as f64,
        "after {paid} payments: {answer}"
    );
    Ok(())
}
