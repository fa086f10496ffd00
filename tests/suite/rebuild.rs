//! An index is built again from its table, whether the old one is well or lost.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, wait_for};

use crate::sample_table::{self, ROWS, expect_error, expect_prices, expect_state, total};

const REBUILD: &str = "SELECT snapdex.rebuild_index('shop')";

#[test]
fn one_command_repairs_a_shard_whose_node_is_gone_for_good() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    let mut sql = sample_table::create(&cluster, 0)?;
    cluster.kill("node-3").and_then(|()| cluster.wipe("node-3"))?;
    expect_error(cluster.http(0).get("/shop/_search?timeout=1s")?, 503, "snapdex status")?;

    // This writer has changes that the lost shard will never acknowledge.
    sql.run("BEGIN; UPDATE shop SET price = id + 1")?;
    wait_for("a rebuild", || {
        let output = cluster.command(&["rebuild", "shop"])?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    })?;
    expect_prices(&cluster.http(0), 0)?;
    sql.run("COMMIT")?;
    expect_prices(&cluster.http(1), 1)?;
    cluster.verify("shop")
}

#[test]
fn no_search_or_commit_fails_while_a_sound_index_is_rebuilt() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    let mut sql = sample_table::create(&cluster, 2)?;
    let is_over = AtomicBool::new(false);
    let repeat = |step: &mut dyn FnMut() -> Result<()>| {
        std::iter::from_fn(|| (!is_over.load(SeqCst)).then(&mut *step)).collect::<Result<()>>()
    };
    thread::scope(|scope| {
        let writing = scope.spawn(|| {
            let mut sql = cluster.sql()?;
            repeat(&mut || sql.run("UPDATE shop SET price = price + 1").map(drop))
        });
        let searching = scope.spawn(|| {
            let sums = r#"{"size": 0, "aggs": {"prices": {"stats": {"field": "price"}}}}"#;
            repeat(&mut || {
                let response = cluster.http(0).search("shop", sums)?;
                let figure = |name: &str| response["aggregations"]["prices"][name].as_f64();
                let spread = figure("max").zip(figure("min")).map(|(max, min)| max - min);
                ensure!((total(&response), spread) == (ROWS, Some(99.0)), "{response}");
                Ok(())
            })
        });
        let rebuilt = (0..10).try_for_each(|_| sql.run(REBUILD).map(drop));
        is_over.store(true, SeqCst);
        [writing, searching].into_iter().try_for_each(|thread| thread.join().unwrap()).and(rebuilt)
    })?;
    cluster.verify("shop")
}

#[test]
fn the_new_index_answers_from_its_base_unless_its_mapping_is_another() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    let mut builder = sample_table::create(&cluster, 0)?;
    let mut reader = cluster.sql()?;
    let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM shop WHERE id = 1";

    // Its token has no marks in the new generation, which would show the row that it has deleted.
    reader.run(begin)?;
    let token = reader.value("SELECT snapdex.snapshot()")?;
    builder.run(REBUILD)?;
    expect_error(
        cluster.http(0).post("/shop/_search", &sample_table::at(&token))?,
        404,
        "snapshot",
    )?;
    reader.run("ROLLBACK")?;

    builder.run(&format!("BEGIN; {REBUILD}"))?;
    reader.run(begin)?;
    let token = reader.value("SELECT snapdex.snapshot()")?;
    builder.run("COMMIT")?;
    assert_eq!(total(&cluster.http(0).search("shop", &sample_table::at(&token))?), ROWS - 1);
    assert_eq!(total(&reader.checked_search("shop", "{}")?), ROWS - 1);
    reader.run("ROLLBACK")?;

    let fields = json!({"price": {"type": "long"}});
    let body = json!({"settings": {"number_of_shards": 5}, "mappings": {"properties": fields}});
    builder.run(&format!("BEGIN; SELECT snapdex.rebuild_index('shop', '{body}')"))?;
    reader.run(begin)?;
    builder.run("COMMIT")?;
    expect_state(reader.search("shop", "{}"), "42P01")?;
    let response = builder.checked_search("shop", r#"{"size": 1}"#)?;
    assert_eq!(response["_shards"]["total"], 5);
    assert_eq!(response["hits"]["hits"][0]["_source"], json!({"price": 1}));

    builder.run(&format!("BEGIN; {REBUILD}; ROLLBACK"))?;
    expect_state(builder.run("SELECT snapdex.rebuild_index('shop', '{\"no\": 1}')"), "22023")?;
    cluster.verify("shop")
}
