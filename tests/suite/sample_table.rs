//! A small indexed table, for tests in which the data hardly matters.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Http, Response, Sql, sqlstate, wait_for};

pub const ROWS: u64 = 100;

/// Creates the table `shop`, with keys and prices from 1 to [`ROWS`], and an index of 3 shards.
pub fn create(cluster: &Cluster, replicas: u16) -> Result<Sql> {
    let mut sql = cluster.sql()?;
    let row = |n: u64| format!("({n}, '{}', {n})", title(n));
    let rows: Vec<_> = (1..=ROWS).map(row).collect();
    let settings = json!({"number_of_shards": 3, "number_of_replicas": replicas});
    let body = json!({"settings": settings, "mappings": {"properties": fields()}});
    sql.run("CREATE TABLE shop (id bigint PRIMARY KEY, title text, price bigint)")?;
    sql.run(&format!("INSERT INTO shop VALUES {}", rows.join(", ")))?;
    sql.run(&format!("SELECT snapdex.create_index('shop', '{body}')"))?;
    Ok(sql)
}

/// Sets every price `raised` above its key, trying again until that is acknowledged.
pub fn reprice(cluster: &Cluster, raised: u64) -> Result<()> {
    let update = format!("UPDATE shop SET price = id + {raised}");
    wait_for("a commit", || cluster.sql()?.run(&update)).map(drop)
}

/// Fails if a node does not answer, and panics unless it has every price `raised` above its key.
pub fn expect_prices(node: &Http, raised: u64) -> Result<()> {
    assert_prices(&node.search("shop", r#"{"size": 1000, "sort": ["price"]}"#)?, raised);
    Ok(())
}

/// Panics unless the hits are all the rows, by price, with every price `raised` above its key.
pub fn assert_prices(response: &Value, raised: u64) {
    let hits = response["hits"]["hits"].as_array().into_iter().flatten();
    let found: Vec<_> = hits.map(|hit| (hit["_id"].clone(), hit["_source"].clone())).collect();
    let row = |n: u64| (json!(n.to_string()), json!({"title": title(n), "price": n + raised}));
    assert_eq!(found, (1..=ROWS).map(row).collect::<Vec<_>>());
}

fn title(key: u64) -> String {
    format!("{} coat", ["red", "blue"][key as usize % 2])
}

/// What `snapdex status --json` says of a member's disk.
pub fn disk_of(cluster: &Cluster, name: &str) -> Result<Value> {
    let status = cluster.status()?;
    let members = ["nodes", "stores"].into_iter().filter_map(|kind| status[kind].as_array());
    let member = members.flatten().find(|member| member["name"] == name);
    Ok(member.map_or(Value::Null, |member| member["disk"].clone()))
}

/// Waits until a member says that its disk is in this state.
pub fn wait_for_disk(cluster: &Cluster, name: &str, state: &str) -> Result<()> {
    wait_for("a disk's state", || {
        let disk = disk_of(cluster, name)?;
        ensure!(disk["state"] == state, "{name} is not {state}: {disk}");
        Ok(())
    })
}

pub fn fields() -> Value {
    json!({"title": {"type": "text"}, "price": {"type": "long"}})
}

pub fn total(response: &Value) -> u64 {
    response["hits"]["total"]["value"].as_u64().expect("a response to a search")
}

/// A search at a token.
pub fn at(token: &str) -> String {
    json!({"pit": {"id": token}}).to_string()
}

/// Fails unless the response is an error of OpenSearch's shape, whose reason has these words.
pub fn expect_error(response: Response, status: u16, words: &str) -> Result<()> {
    let body = response.json()?;
    ensure!(
        response.status == status
            && body["status"] == status
            && body["error"]["type"].is_string()
            && body["error"]["reason"].as_str().is_some_and(|reason| reason.contains(words)),
        "expected {status} with [{words}], but got {}: {:.500}",
        response.status,
        response.text
    );
    Ok(())
}

/// Fails unless the result is an error with this SQLSTATE.
pub fn expect_state<T>(result: Result<T>, state: &str) -> Result<()> {
    let error = result.err();
    let found = error.as_ref().and_then(sqlstate);
    ensure!(found == Some(state), "expected {state}, but got {found:?}: {error:?}");
    Ok(())
}

/// Waits until health is red, because of these indexes.
pub fn expect_broken(cluster: &Cluster, names: &[&str]) -> Result<()> {
    wait_for("the status to name the broken indexes", || {
        let status = cluster.status()?;
        ensure!(status["health"] == "red" && status["broken_indexes"] == json!(names), "{status}");
        Ok(())
    })
}

/// Waits until the database has marked these indexes as stale, and no others.
pub fn expect_stale(cluster: &Cluster, names: &[&str]) -> Result<()> {
    wait_for("the status to name the stale indexes", || {
        let status = cluster.status()?;
        ensure!(status["health"] == "red" && status["stale_indexes"] == json!(names), "{status}");
        Ok(())
    })
}

/// Keeps the index of `table` from being rebuilt until the session is dropped. It blocks no writer.
pub fn hold_rebuilds(cluster: &Cluster, table: &str) -> Result<Sql> {
    let mut sql = cluster.sql()?;
    sql.run(&match cluster.is_postgres() {
        true => format!("BEGIN; LOCK TABLE {table} IN SHARE UPDATE EXCLUSIVE MODE"),
        false => format!("BEGIN; SELECT snapdex.drop_index('{table}')"),
    })?;
    Ok(sql)
}

/// Waits until the first node answers, with every price `raised` above its key, and health is green.
pub fn expect_recovery(cluster: &Cluster, raised: u64) -> Result<()> {
    wait_for("an answer", || expect_prices(&cluster.http(0), raised))?;
    cluster.wait_for_green()?;
    cluster.verify("shop")
}
