//! PostgreSQL as the database: what cannot be told as a script in `scenarios/postgres`.

mod concurrent_index_build;
mod dev;
mod health;
mod standbys_and_copies;
mod subscriber;
mod vacuum;
mod wal;
mod wraparound;

use anyhow::Result;
use snapdex_tests::{Cluster, Sql, sqlstate};

const BODY: &str = r#"{"settings": {"number_of_shards": 3},
    "mappings": {"properties": {"name": {"type": "text"}, "price": {"type": "long"}}}}"#;

/// A cluster with the table `items`, which has this many rows and no index.
fn with_items(rows: u64) -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint)")?;
    sql.run(&format!(
        "INSERT INTO items SELECT n, md5(n::text), n FROM generate_series(1, {rows}) n"
    ))?;
    Ok((cluster, sql))
}

fn create_index(sql: &mut Sql) -> Result<()> {
    sql.run(&format!("SELECT snapdex.create_index('items', '{BODY}')")).map(drop)
}

#[track_caller]
fn assert_fails<T: std::fmt::Debug>(outcome: Result<T>, code: &str, advice: &str) {
    let error = outcome.expect_err("it should have been refused");
    let said = format!("{:?}", error.root_cause());
    assert!(sqlstate(&error) == Some(code) && said.contains(advice), "{said}");
}
