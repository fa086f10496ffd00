//! Scrolls, `_mget` and searches of several indexes each read one snapshot.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use snapdex_protocol::to_database::MAX_PINS;
use snapdex_tests::{Cluster, Http, Options, Response, wait_for};

use crate::sample_table::{self, assert_prices, at, expect_error, total};

fn next_page(page: &Value) -> String {
    json!({"scroll_id": page["_scroll_id"], "scroll": "1h"}).to_string()
}

fn hits(page: &Value) -> Vec<Value> {
    page["hits"]["hits"].as_array().cloned().unwrap_or_default()
}

/// The first response to a page's id that does not say to try again.
fn verdict(http: &Http, page: &Value) -> Result<Response> {
    wait_for("a page or a refusal", || {
        let response = http.post("/_search/scroll", &next_page(page))?;
        ensure!(!matches!(response.status, 429 | 503), "{response:?}");
        Ok(response)
    })
}

#[test]
fn a_scroll_outlives_writes_and_the_node_that_began_it() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    let mut page = cluster.http(0).get("/shop/_search?scroll=1h&size=9&sort=_doc")?.ok()?;
    cluster.kill("node-1")?;
    let mut seen = Vec::new();
    while !hits(&page).is_empty() {
        seen.extend(hits(&page));
        sample_table::reprice(&cluster, seen.len() as u64)?;
        let ask = |node| {
            wait_for("a page", || {
                cluster.http(node).post("/_search/scroll", &next_page(&page))?.ok()
            })
        };
        // A client whose response was lost asks again, perhaps on another node.
        let lost = ask(1)?;
        if seen.len() == 9 {
            // The first id cannot tell that from a request for the third page, so it gives neither.
            expect_error(verdict(&cluster.http(2), &page)?, 404, "sent before")?;
            page = lost;
            continue;
        }
        let again = ask(2)?;
        assert_eq!(lost["hits"], again["hits"]);
        page = again;
    }
    assert_eq!(seen[0]["sort"], json!(["1"]));
    assert_prices(&json!({"hits": {"hits": seen}}), 0);
    Ok(())
}

#[test]
fn a_first_id_that_is_sent_again_neither_skips_nor_repeats_a_page() -> Result<()> {
    for options in each_database() {
        let cluster = options.nodes(2).start()?;
        sample_table::create(&cluster, 0)?;
        // The second page is in the middle, the last, and empty.
        for size in [9, 60, 100] {
            let path = format!("/shop/_search?scroll=1h&size={size}");
            let first = wait_for("a scroll", || cluster.http(0).get(&path)?.ok())?;
            let second = verdict(&cluster.http(0), &first)?.ok()?;
            assert_eq!(hits(&second).len(), size.min(100 - size));
            let again = verdict(&cluster.http(1), &first)?;
            match size {
                100 => assert!(hits(&again.ok()?).is_empty()),
                _ => expect_error(again, 404, "sent before")?,
            }
        }
    }
    Ok(())
}

fn each_database() -> [Options; 3] {
    [Cluster::options().stores(1), Cluster::options().postgres(), Cluster::options().managed()]
}

#[test]
fn a_scroll_that_cannot_go_on_says_so_and_leaves_no_pin() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    let mut sql = sample_table::create(&cluster, 0)?;
    let http = cluster.http(0);
    for (body, words) in [
        (r#"{"from": 1}"#, "from"),
        (r#"{"size": 0}"#, "size"),
        (r#"{"sort": "price", "search_after": [1]}"#, "search_after"),
        (r#"{"sort": "colour"}"#, "colour"),
    ] {
        expect_error(http.post("/shop/_search?scroll=1h", body)?, 400, words)?;
    }
    assert_eq!(http.get("/_pins")?.ok()?["pins"], json!([]));
    expect_error(http.get("/_search/scroll/nonsense")?, 400, "scroll_id")?;

    let page = http.get("/sh*/_search?scroll=1h")?.ok()?;
    sql.run("SELECT snapdex.drop_index('shop')")?;
    expect_error(http.post("/_search/scroll", &next_page(&page))?, 404, "shop")
}

#[test]
fn money_that_moves_between_two_tables_is_counted_once() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    let mut sql = cluster.sql()?;
    for table in ["bank_a", "bank_b"] {
        sql.run(&format!(
            r#"CREATE TABLE {table} (id bigint PRIMARY KEY, balance bigint);
            INSERT INTO {table} SELECT generate_series(1, 5), 100;
            SELECT snapdex.create_index('{table}', '{{"settings": {{"number_of_shards": 3,
                "number_of_replicas": 0}}, "mappings": {{"properties": {{"balance": {{"type": "long"}}}}}}}}')"#
        ))?;
    }
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            (0..).take_while(|_| !is_done.load(Relaxed)).try_for_each(|n| {
                sql.run(&format!(
                    "UPDATE bank_a SET balance = balance - 1 WHERE id = 1 + {n} % 5;
                     UPDATE bank_b SET balance = balance + 1 WHERE id = 1 + {n} % 3"
                ))
                .map(drop)
            })
        });
        let outcome = (0..60).try_for_each(|n| expect_all_the_money(&cluster.http(n % 3)));
        is_done.store(true, Relaxed);
        writer.join().unwrap().and(outcome)
    })
}

fn expect_all_the_money(http: &Http) -> Result<()> {
    let ask = |path: &str, body: &str| wait_for("an answer", || http.post(path, body)?.ok());
    let row = |n: usize| json!({"_index": (["bank_a", "bank_b"][n % 2]), "_id": 1 + n / 2});
    let rows = ask("/_mget", &json!({"docs": Value::from_iter((0..10).map(row))}).to_string())?;
    let mut page = ask("/bank_*/_search?scroll=1h&size=3&sort=balance", "")?;
    let mut scrolled = Vec::new();
    while !hits(&page).is_empty() {
        scrolled.extend(hits(&page));
        page = ask("/_search/scroll", &next_page(&page))?;
    }
    let searched =
        ask("/bank_a,bank_b/_search", r#"{"aggs": {"a": {"sum": {"field": "balance"}}}}"#)?;
    ensure!(searched["aggregations"]["a"]["value"] == 1000, "{searched}");
    for rows in [serde_json::from_value(rows["docs"].clone())?, scrolled, hits(&searched)] {
        let sum: Option<i64> = rows.iter().map(|row| row["_source"]["balance"].as_i64()).sum();
        ensure!(rows.len() == 10 && sum == Some(1000), "{rows:?}");
    }
    Ok(())
}

#[test]
fn a_pin_or_scroll_of_a_pattern_has_the_indexes_of_its_own_snapshot() -> Result<()> {
    const INDEXES: u64 = 30;
    let create = |name: &str| {
        format!(
            r#"SELECT snapdex.create_index('{name}', '{{"settings": {{"number_of_shards": 1}},
                "mappings": {{"properties": {{"id": {{"type": "long"}}}}}}}}')"#
        )
    };
    for options in each_database() {
        let cluster = options.nodes(1).start()?;
        let mut sql = cluster.sql()?;
        let rows = Vec::from_iter((1..=INDEXES).map(|id| format!("({id})"))).join(", ");
        sql.run("CREATE TABLE logs_0 (id bigint PRIMARY KEY)")?;
        sql.run(&format!("INSERT INTO logs_0 VALUES {rows}"))?;
        sql.run(&create("logs_0"))?;
        let is_done = AtomicBool::new(false);
        let read = |scrolls: bool| {
            let http = cluster.http(0);
            let answers = std::iter::repeat_with(|| match scrolls {
                true => http.get("/logs_*/_search?scroll=5s&size=1")?.ok(),
                false => http.post("/_search", &at(&http.pin("logs_*")?))?.ok(),
            });
            // With the connector, a new index refuses searches until it is built.
            let answers = answers.take_while(|_| !is_done.load(Relaxed)).flatten();
            answers.map(|answer| total(&answer)).find(|&total| total != INDEXES)
        };
        std::thread::scope(|scope| {
            let readers = Vec::from_iter((0..6).map(|n| scope.spawn(move || read(n % 2 == 0))));
            let moved = (1..=INDEXES).try_for_each(|n| {
                sql.run(&format!(
                    "BEGIN; CREATE TABLE logs_{n} (id bigint PRIMARY KEY);
                     DELETE FROM logs_0 WHERE id = {n}; INSERT INTO logs_{n} VALUES ({n}); {}; COMMIT",
                    create(&format!("logs_{n}"))
                ))
                .map(drop)
            });
            is_done.store(true, Relaxed);
            readers.into_iter().for_each(|reader| assert_eq!(reader.join().unwrap(), None));
            moved
        })?;
    }
    Ok(())
}

#[test]
fn a_pin_never_takes_a_name_with_a_comma_for_two_others() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    for table in [r#""a,b""#, "a", "b", "ab"] {
        cluster.sql()?.run(&format!(
            "CREATE TABLE {table} (id bigint PRIMARY KEY); INSERT INTO {table} VALUES (1);
             SELECT snapdex.create_index('{table}')"
        ))?;
    }
    let http = cluster.http(0);
    assert_eq!(total(&http.post("/_search", &at(&http.pin("a,b")?))?.ok()?), 1);
    expect_error(http.post("/a*b/_search/point_in_time?keep_alive=1m", "")?, 400, "comma")
}

#[test]
fn a_scroll_counts_among_the_pins_of_its_own_address() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    sample_table::create(&cluster, 0)?;
    let take_all_pins = || {
        let http = cluster.http(0);
        let path = "/shop/_search/point_in_time?keep_alive=1h&timeout=2m";
        for _ in 0..MAX_PINS {
            if http.post(path, "")?.text.contains("from this address") {
                break;
            }
        }
        anyhow::Ok(())
    };
    std::thread::scope(|scope| {
        let clients = [(); 16].map(|()| scope.spawn(take_all_pins));
        clients.into_iter().try_for_each(|client| client.join().unwrap())
    })?;
    let scroll = cluster.http(0).get("/shop/_search?scroll=1h&timeout=2m")?;
    expect_error(scroll, 429, "from this address")
}
