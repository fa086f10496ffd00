//! A small indexed table, for tests in which the data hardly matters.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Response, Sql, sqlstate};

pub const ROWS: u64 = 100;

/// Creates the table `shop`, with keys and prices from 1 to [`ROWS`], and an index of 3 shards.
pub fn create(cluster: &Cluster, replicas: u16) -> Result<Sql> {
    let mut sql = cluster.sql()?;
    let row = |n: u64| format!("({n}, '{} coat', {n})", ["red", "blue"][n as usize % 2]);
    let rows: Vec<_> = (1..=ROWS).map(row).collect();
    let settings = json!({"number_of_shards": 3, "number_of_replicas": replicas});
    let body = json!({"settings": settings, "mappings": {"properties": fields()}});
    sql.run("CREATE TABLE shop (id bigint PRIMARY KEY, title text, price bigint)")?;
    sql.run(&format!("INSERT INTO shop VALUES {}", rows.join(", ")))?;
    sql.run(&format!("SELECT snapdex.create_index('shop', '{body}')"))?;
    Ok(sql)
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
