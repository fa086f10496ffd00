//! A transaction's token ends with it, even if the relay has yet to hear of that.

use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_tests::wait_for;

use super::{create_index, wait_until, with_items};

/// The relay reads nothing more from a backend while one of its changes waits for a shard.
#[test]
fn the_token_of_a_terminated_writer_is_refused_while_its_changes_wait() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run(
        r#"CREATE TABLE other (id bigint PRIMARY KEY, note text);
        SELECT snapdex.create_index('other', '{"mappings": {"properties": {"note": {"type": "keyword"}}},
            "settings": {"number_of_shards": 3, "number_of_replicas": 0}}')"#,
    )?;
    cluster.wait_for_green()?;
    let mut writer = cluster.sql()?;
    let backend = writer.value("SELECT pg_backend_pid()")?;
    writer.run("SET snapdex.timeout = '100s'; BEGIN; INSERT INTO items VALUES (11)")?;
    let body = json!({"pit": {"id": writer.value("SELECT snapdex.snapshot()")?}}).to_string();
    assert_eq!(cluster.http(0).search("items", &body)?["hits"]["total"]["value"], 11);

    cluster.pause("node-3")?;
    let load = thread::spawn(move || {
        writer
            .run("INSERT INTO other SELECT n, repeat('x', 1000) FROM generate_series(1, 1000000) n")
    });
    wait_for("the load to stall", || {
        let size = sql.value("SELECT pg_relation_size('other')")?;
        thread::sleep(Duration::from_secs(1));
        ensure!(size != "0" && sql.value("SELECT pg_relation_size('other')")? == size);
        Ok(())
    })?;
    sql.run(&format!("SELECT pg_terminate_backend({backend})"))?;
    wait_until(
        &mut sql,
        &format!("SELECT count(*) = 0 FROM pg_stat_activity WHERE pid = {backend}"),
    )?;
    assert!(load.join().expect("the writer panicked").is_err());

    assert_eq!(cluster.http(0).post("/items/_search", &body)?.status, 404);
    Ok(())
}
