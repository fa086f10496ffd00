//! Wall clocks jump, by years and both ways, and nothing else changes.

use anyhow::{Context, Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, FaultShim, wait_for};

use crate::sample_table::{self, ROWS, expect_error, expect_prices, total};

const YEAR_SECONDS: i64 = 365 * 24 * 3600;

#[test]
fn no_answer_pin_token_or_leader_is_moved_by_a_clock() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options()).start()?.forbidding_rebuilds();
    let mut sql = sample_table::create(&cluster, 2)?;
    let mut reader = cluster.sql()?;
    let pin = |keep_alive: &str| -> Result<String> {
        let path = format!("/shop/_search/point_in_time?keep_alive={keep_alive}");
        let pinned = cluster.http(0).post(&path, "")?.ok()?;
        Ok(pinned["pit_id"].as_str().context("no token")?.into())
    };
    let cheap = |token: &str| {
        json!({"pit": {"id": token}, "query": {"range": {"price": {"lte": ROWS}}}}).to_string()
    };
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    let tokens = [pin("30m")?, reader.value("SELECT snapdex.snapshot()")?];
    let this_year: i64 = sql.value("SELECT extract(year FROM now())")?.parse()?;
    let leader = cluster.store_leader()?;

    // The others jump the other way from the leader. Linux refuses to set a time before 1970.
    let furthest = this_year - 1971;
    for (years, raised) in [10, -10, furthest, -furthest].into_iter().zip(1..) {
        let brief = pin("1s")?;
        for process in cluster.processes() {
            let years = if process.name == leader { years } else { -years };
            machines.set_clock(&process.name, years * YEAR_SECONDS)?;
        }
        let year: i64 = sql.value("SELECT extract(year FROM now())")?.parse()?;
        ensure!((year - this_year - years).abs() <= 1, "the clock did not jump");
        sql.run("UPDATE shop SET price = price + 1")?;
        (0..3).try_for_each(|node| expect_prices(&cluster.http(node), raised))?;
        wait_for("a pin to expire", || {
            expect_error(cluster.http(0).post("/shop/_search", &cheap(&brief))?, 404, "")
        })?;
        ensure!(cluster.command(&["cleanup"])?.status.success());
        for token in &tokens {
            assert_eq!(total(&cluster.http(1).search("shop", &cheap(token))?), ROWS);
        }
        pin("1s")?;
    }

    // To the next leader, the pin was made over 100 years ago.
    cluster.kill(&leader)?;
    cluster.sql()?;
    ensure!(cluster.command(&["pins"])?.status.success());
    assert_eq!(total(&cluster.http(2).search("shop", &cheap(&tokens[0]))?), ROWS);
    Ok(())
}
