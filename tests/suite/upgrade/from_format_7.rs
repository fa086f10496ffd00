//! Whole clusters that the release 86db9f1a wrote. Its indexes are rebuilt with no operator.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Release, Signal, Sql, wait_for};

const BODY: &str = r#"{"settings": {"number_of_shards": 2, "routing_column": "shelf", "sort.field": "price"},
    "mappings": {"properties": {"title": {"type": "text"}, "tags": {"type": "keyword"},
    "price": {"type": "scaled_float", "scaling_factor": 100}, "shelf": {"type": "long"}}}}"#;

fn fill(cluster: &Cluster) -> Result<Sql> {
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE shop (id bigint PRIMARY KEY, title text, tags text[], price numeric(8,2), shelf bigint)",
    )?;
    let rows = (1..=300).map(|n| {
        let title = ["แมว", "หมา", "red lamp"][n % 3];
        format!("({n}, '{title}', '{{a,t{}}}', {n}.25, {})", n % 2, n % 7)
    });
    sql.run(&format!("INSERT INTO shop VALUES {}", Vec::from_iter(rows).join(", ")))?;
    sql.run(&format!("SELECT snapdex.create_index('shop', '{BODY}')"))?;
    sql.run("DELETE FROM shop WHERE id > 270")?;
    Ok(sql)
}

/// The first answer after the upgrade. A search may be refused until the rebuild has ended.
pub(super) fn first_answer(cluster: &Cluster, index: &str, query: Value) -> Result<Value> {
    let body = json!({"query": query}).to_string();
    let response = wait_for("the index to be rebuilt", || {
        let response = cluster.http(0).post(&format!("/{index}/_count"), &body)?;
        ensure!(response.status != 503, "{}", response.text);
        Ok(response)
    })?;
    Ok(response.ok()?["count"].clone())
}

fn expect_whole(cluster: &Cluster) -> Result<()> {
    // That release indexed Thai letter by letter, so its terms would find either none or both.
    assert_eq!(first_answer(cluster, "shop", json!({"match": {"title": "แมว"}}))?, 90);
    cluster.sql()?.run("UPDATE shop SET title = 'แมว' WHERE id = 1")?;
    cluster.wait_for_green()?;
    cluster.verify("shop")?;

    // The next start opens what the upgrade has made.
    let rebuilds = cluster.automatic_rebuilds();
    cluster.signal_dev(Signal::SIGTERM)?;
    cluster.restart_all()?;
    assert_eq!(first_answer(cluster, "shop", json!({"match": {"title": "แมว"}}))?, 91);
    assert_eq!(cluster.automatic_rebuilds(), rebuilds);
    Ok(())
}

#[test]
fn the_stand_in_and_its_nodes_are_upgraded_after_a_crash() -> Result<()> {
    let mut cluster = Cluster::options().released(Release::Format7)?.start()?;
    fill(&cluster)?;
    cluster.kill_all()?;
    cluster.upgrade()?;
    expect_whole(&cluster)
}

#[test]
fn postgres_and_its_nodes_are_upgraded_after_a_crash() -> Result<()> {
    let Some(mut cluster) = Cluster::released_on_postgres(Release::Format7)? else { return Ok(()) };
    fill(&cluster)?;
    cluster.kill_all()?;
    cluster.upgrade()?;
    expect_whole(&cluster)
}

#[test]
fn postgres_keeps_a_prepared_transaction_and_an_index_that_ignores_a_collation() -> Result<()> {
    let Some(mut cluster) = Cluster::released_on_postgres(Release::Format7)? else { return Ok(()) };
    let mut sql = fill(&cluster)?;
    sql.run("CREATE TABLE towns (id bigint PRIMARY KEY, name text COLLATE \"sv-x-icu\")")?;
    sql.run(r#"SELECT snapdex.create_index('towns', '{"mappings": {"properties": {"name": {"type": "keyword"}}}}')"#)?;
    sql.run("BEGIN; INSERT INTO towns VALUES (1, 'Åre'); PREPARE TRANSACTION 'late'")?;
    drop(sql);
    cluster.signal_dev(Signal::SIGTERM)?;

    // Like any build, the rebuild waits for that transaction, and `dev` waits for the rebuild.
    let connection = cluster.connection_string();
    let committer = std::thread::spawn(move || {
        wait_for("the commit", || Sql::connect(&connection)?.run("COMMIT PREPARED 'late'"))
    });
    cluster.upgrade()?;
    committer.join().expect("it does not panic")?;
    assert_eq!(first_answer(&cluster, "towns", json!({"term": {"name": "Åre"}}))?, 1);
    let mapping = cluster.http(0).get("/towns/_mapping")?.ok()?;
    assert_eq!(mapping["towns"]["mappings"]["collation"], "C");
    cluster.sql()?.run("ALTER EXTENSION snapdex UPDATE")?;
    cluster
        .sql()?
        .run("CREATE TABLE newer (id uuid PRIMARY KEY); SELECT snapdex.create_index('newer')")?;
    expect_whole(&cluster)
}
