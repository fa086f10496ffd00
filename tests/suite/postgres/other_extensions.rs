//! Snapdex beside extensions whose hooks run before or after its own, or whose types it reads.

use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, Sql, postgres_version};

use super::{assert_fails, create_index, restart_with, with_items};

/// The library of `utility_hook.c`, as the server finds it from its data directory.
const LIBRARY: &str = "../data/utility_hook.so";

fn compile_library(cluster: &Cluster, sql: &mut Sql) -> Result<()> {
    let headers = sql.value("SELECT setting FROM pg_config WHERE name = 'INCLUDEDIR-SERVER'")?;
    let mut compiler = Command::new("cc");
    compiler.current_dir(env!("CARGO_MANIFEST_DIR"));
    compiler.args(["-shared", "-fPIC", "-I", &headers, "-I../postgres/include"]);
    compiler.args(["suite/postgres/utility_hook.c", "-o"]);
    compiler.arg(cluster.process("store-1")?.dir.join("data").join(LIBRARY));
    ensure!(compiler.status()?.success(), "cc failed");
    Ok(())
}

#[test]
fn a_later_hook_sees_the_import_of_each_kind_of_snapshot() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    compile_library(&cluster, &mut sql)?;
    restart_with(&cluster, &format!("shared_preload_libraries = '{LIBRARY}', 'snapdex'"))?;
    cluster.wait_for_green()?;
    let mut sql = cluster.sql()?;
    create_index(&mut sql)?;
    let mut exporter = cluster.sql()?;
    exporter.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    let snapshots = [
        exporter.value("SELECT pg_export_snapshot()")?,
        exporter.value("SELECT snapdex.snapshot()")?,
        cluster.http(0).pin("items")?,
    ];
    sql.run("DELETE FROM items")?;
    for snapshot in snapshots {
        let import = format!("SET TRANSACTION SNAPSHOT '{snapshot}'");
        sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
        sql.run(&import)?;
        assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 10);
        sql.run("COMMIT")?;
        assert!(cluster.log("store-1")?.contains(&format!("audited: {import}")));
    }
    Ok(())
}

#[test]
fn a_vacuum_full_that_an_earlier_hook_runs_keeps_the_index() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let cluster = cluster.forbidding_rebuilds();
    compile_library(&cluster, &mut sql)?;
    create_index(&mut sql)?;
    sql.run(&format!("LOAD '{LIBRARY}'"))?;
    // The rewrite after a VACUUM must not be taken for a part of it.
    let rewrite = "ALTER TABLE items ALTER price TYPE bigint USING price + 1";
    for command in ["VACUUM FULL items", "VACUUM FULL", rewrite] {
        sql.run(command)?;
        sql.run("UPDATE items SET price = price + 1 WHERE id = 1")?;
        assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 10);
    }

    sql.run(
        "CREATE FUNCTION write() RETURNS void LANGUAGE sql AS 'INSERT INTO public.items VALUES (99)';
         CREATE FUNCTION writing(id bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             IF current_setting('test.writes', true) = 'on' THEN PERFORM public.write(); END IF;
             RETURN id;
         END $$;
         CREATE INDEX ON items (writing(id));
         SET test.writes = on",
    )?;
    assert_fails(sql.run("VACUUM FULL items"), "0A000", "moves its rows");
    cluster.verify("items")
}

#[test]
fn the_nearest_rows_are_those_of_pgvector() -> Result<()> {
    compare_with_pgvector(|| Cluster::options().postgres().start())
}

#[test]
fn the_nearest_rows_are_those_of_pgvector_on_a_managed_server() -> Result<()> {
    compare_with_pgvector(|| Cluster::options().managed().start())
}

fn compare_with_pgvector(start: fn() -> Result<Cluster>) -> Result<()> {
    // Debian has no pgvector for 15. `tests/other-versions` installs it.
    if postgres_version() == 15 {
        return Ok(());
    }
    let cluster = start()?;
    let mut sql = cluster.sql()?;
    let mut superuser = if cluster.connector().is_some() {
        cluster.administrator("store-1")?
    } else {
        cluster.sql()?
    };
    superuser.run("CREATE EXTENSION vector")?;
    let vector = "ARRAY(SELECT sin(n * at * at) FROM generate_series(1, 600) at)::vector";
    for (space, operator) in
        [("l2", "<->"), ("cosinesimil", "<=>"), ("innerproduct", "<#>"), ("l1", "<+>")]
    {
        let insert =
            |ids| format!("INSERT INTO {space} SELECT n, {vector} FROM generate_series({ids}) n");
        let property = json!({"type": "knn_vector", "dimension": 600, "space_type": space});
        let body = json!({"settings": {"number_of_shards": 3}, "mappings": {"properties": {"v": property}}});
        sql.run(&format!("CREATE TABLE {space} (id int PRIMARY KEY, v vector(600))"))?;
        sql.run(&insert("1, 200"))?;
        sql.run(&format!("SELECT snapdex.create_index('{space}', '{body}')"))?;
        cluster.wait_for_green()?;
        sql.run(&insert("201, 400"))?;
        for n in 401..410 {
            let near = sql.value(&format!("SELECT {vector} FROM (VALUES ({n})) it (n)"))?;
            let body = format!(r#"{{"query": {{"knn": {{"v": {{"vector": {near}, "k": 7}}}}}}}}"#);
            let response = sql.search(space, &body)?;
            let hits = response["hits"]["hits"].as_array().into_iter().flatten();
            let ids = Vec::from_iter(hits.filter_map(|hit| hit["_id"].as_str()));
            let nearest = format!("SELECT id FROM {space} ORDER BY v {operator} '{near}' LIMIT 7");
            assert_eq!(
                ids.join(","),
                sql.value(&format!("SELECT array_to_string(ARRAY({nearest}), ',')"))?
            );
        }
        cluster.verify(space)?;
    }
    Ok(())
}
