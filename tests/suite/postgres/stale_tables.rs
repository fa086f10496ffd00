//! Commands and writes on a table whose index is stale.

use anyhow::Result;
use snapdex_tests::{Cluster, wait_for};

use super::databases::{connect, total};
use super::dumps::shell;
use super::failover::promote;
use super::one_primary::{NODES, cut, isolate, with_proxies};
use super::views::expect_same_rows;
use super::{assert_fails, with_items};

const PARTED: &str = r#"
    CREATE TABLE parted (id int PRIMARY KEY, v real[]) PARTITION BY LIST (id);
    CREATE TABLE first PARTITION OF parted FOR VALUES IN (1);
    CREATE TABLE loaded (LIKE parted INCLUDING ALL);
    SELECT snapdex.create_index('parted',
        '{"mappings": {"dynamic": true, "properties": {"v": {"type": "knn_vector", "dimension": 2}}}}')"#;
const GROW: &str = "
    CREATE TABLE middle PARTITION OF parted FOR VALUES IN (2, 3) PARTITION BY LIST (id);
    CREATE TABLE second PARTITION OF middle FOR VALUES IN (2)";
const ATTACH: &str = "ALTER TABLE middle ATTACH PARTITION loaded FOR VALUES IN (3)";
const SUSPEND: &str = "SELECT snapdex.suspend_index('parted')";

#[test]
fn a_new_partition_takes_no_row_that_would_stop_the_rebuild() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run(PARTED)?;
    cluster.kill("node-1")?;
    sql.run(SUSPEND)?;
    let insert = "INSERT INTO parted VALUES (2, '{1}')";
    assert_fails(sql.run(&format!("{GROW}; {insert}")), "22023", "");
    sql.run(GROW)?;
    assert_fails(sql.run(insert), "22023", "");
    sql.run("INSERT INTO loaded VALUES (3, '{1}')")?;
    assert_fails(sql.run(ATTACH), "22023", "");
    sql.run(&format!("UPDATE loaded SET v = NULL; {ATTACH}; INSERT INTO parted VALUES (2)"))?;
    assert_fails(cluster.sql()?.run("UPDATE loaded SET v = '{1}'"), "22023", "");
    cluster.restart("node-1")?;
    assert_eq!(wait_for("the rebuild", || total(&mut sql, "parted"))?, 2);
    Ok(())
}

#[test]
fn a_deposed_primary_takes_no_command_on_a_partition() -> Result<()> {
    let (cluster, mut old, network, _machines) = with_proxies(1)?;
    old.run(PARTED)?;
    // An index that has missed a command is not rebuilt by itself.
    old.run(
        "ALTER EVENT TRIGGER snapdex_altered DISABLE;
         CREATE TABLE missed PARTITION OF parted FOR VALUES IN (9);
         ALTER EVENT TRIGGER snapdex_altered ENABLE ALWAYS",
    )?;
    assert_fails(old.search("parted", "{}"), "57014", "stale");
    old.run(GROW)?;
    cut(&network, "store-1", &NODES);
    promote(&cluster, "store-2")?.run("DELETE FROM items WHERE id <= 40")?;

    old.run("SET snapdex.timeout = '500ms'")?;
    for command in [
        "INSERT INTO parted VALUES (2)",
        ATTACH,
        "TRUNCATE first",
        "TRUNCATE second",
        "DROP TABLE second",
        "ALTER TABLE middle DETACH PARTITION second",
    ] {
        println!("{command}");
        assert_fails(old.run(command), "57014", "");
    }
    Ok(())
}

#[test]
fn a_deposed_primary_takes_no_write_to_an_indexed_table_that_lacks_triggers() -> Result<()> {
    let (cluster, mut old, network, _machines) = with_proxies(1)?;
    // This session must notice the later changes of the catalogue.
    let mut writer = cluster.sql_on("store-1")?;
    writer.run("INSERT INTO other VALUES (1)")?;
    // Neither index can be built: the view has lost a unique index, and the restored table has no key yet.
    old.run(
        "CREATE TABLE s (id int PRIMARY KEY, code int); CREATE UNIQUE INDEX code ON s (code);
         CREATE TABLE t (id int PRIMARY KEY, a int); CREATE TABLE added (id int PRIMARY KEY);
         CREATE VIEW w AS SELECT t.id, s.id AS b FROM t LEFT JOIN s ON code = a;
         SELECT snapdex.create_index('w')",
    )?;
    old.run("DROP INDEX CONCURRENTLY code")?;
    old.run(
        "CREATE OR REPLACE VIEW w AS SELECT t.id, s.id AS b, added.id AS c
         FROM t LEFT JOIN s ON code = a LEFT JOIN added ON added.id = a",
    )?;
    old.run(PARTED)?;
    old.run("CREATE DATABASE restored")?;
    shell(
        &cluster,
        r#"pg_dump --section=pre-data --section=data "$DB" | psql -X "$DB dbname=restored""#,
    )?;
    let mut restored = connect(&cluster, "restored")?;
    writer.run("INSERT INTO added VALUES (1)")?;
    restored.run("DELETE FROM items WHERE id = 100")?;
    isolate(&network, "store-1");
    promote(&cluster, "store-2")?.run("DELETE FROM items WHERE id <= 40")?;

    let mut acknowledged = Vec::new();
    for (sql, commands) in [
        (&mut writer, ["INSERT INTO added VALUES (2)", "SET track_counts = off; TRUNCATE added"]),
        (
            &mut restored,
            ["SET track_counts = off; DELETE FROM items", "INSERT INTO first VALUES (1)"],
        ),
    ] {
        sql.run("SET snapdex.timeout = '500ms'; INSERT INTO other VALUES (2)")?;
        for command in commands {
            match sql.run(command) {
                Ok(_) => acknowledged.push(command),
                refusal => assert_fails(refusal, "57014", ""),
            }
        }
    }
    assert!(acknowledged.is_empty(), "{acknowledged:?}");
    Ok(())
}

#[test]
fn a_table_that_only_an_unmapped_column_reads_takes_writes_without_the_cluster() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        r#"CREATE TABLE products (id int PRIMARY KEY, name text); CREATE TABLE orders (product int);
           CREATE VIEW v AS
           SELECT id, name, (SELECT count(*) FROM orders WHERE product = p.id) AS sold FROM products p;
           SELECT snapdex.create_index('v', '{"mappings": {"properties": {"name": {"type": "text"}}}}')"#,
    )?;
    cluster.kill("node-1")?;
    sql.run("INSERT INTO orders VALUES (1)")?;
    sql.run("BEGIN; TRUNCATE orders; EXPLAIN UPDATE v SET name = 'a'; COMMIT")?;
    sql.run("SET snapdex.timeout = '500ms'")?;
    assert_fails(sql.run("INSERT INTO products VALUES (1, 'a')"), "57014", "");
    Ok(())
}

#[test]
fn a_stale_view_takes_no_row_that_would_stop_its_rebuild() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    let view = |value| {
        format!(
            "CREATE OR REPLACE VIEW w AS SELECT t.id, {value} AS b, s.id AS c FROM t LEFT JOIN s ON code = a"
        )
    };
    sql.run(&format!(
        "CREATE TABLE s (id int PRIMARY KEY, code int); CREATE UNIQUE INDEX code ON s (code);
         CREATE TABLE t (id int PRIMARY KEY, a int);
         CREATE FUNCTION inverse(int) RETURNS int IMMUTABLE RETURN 1 / $1;
         {}; SELECT snapdex.create_index('w')",
        view("inverse(a)")
    ))?;
    sql.run("DROP INDEX CONCURRENTLY code")?;
    let mut writer = cluster.sql()?;
    writer.run("INSERT INTO t VALUES (1, 1)")?;
    assert_fails(writer.run("INSERT INTO t VALUES (2, 0)"), "22012", "A view that Snapdex indexes");

    // Its former expressions no longer count.
    sql.run(&format!("{}; DROP FUNCTION inverse", view("-a")))?;
    writer.run("INSERT INTO t VALUES (2, 0)")?;
    sql.run("CREATE UNIQUE INDEX ON s (code); SELECT snapdex.rebuild_index('w')")?;
    expect_same_rows(&mut sql, "w")
}

#[test]
fn nor_does_one_that_has_changed_while_it_was_stale() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    let inverse = "CREATE OR REPLACE FUNCTION inverse(int) RETURNS int IMMUTABLE RETURN";
    sql.run(&format!(
        "CREATE TABLE t (id serial PRIMARY KEY, a int); CREATE VIEW w AS TABLE t; {inverse} 1 / $1;
         SELECT snapdex.create_index('w')"
    ))?;
    cluster.kill("node-1")?;
    sql.run("SELECT snapdex.suspend_index('w')")?;
    let mut writer = cluster.sql()?;
    let mut insert = |a: i32| writer.run(&format!("INSERT INTO t (a) VALUES ({a})"));
    insert(5)?;
    sql.run("CREATE OR REPLACE VIEW w AS SELECT id, inverse(a) AS a FROM t")?;
    assert_fails(insert(0), "22012", "A view that Snapdex indexes");
    sql.run(&format!("{inverse} 1 / ($1 - 1)"))?;
    assert_fails(insert(1), "22012", "A view that Snapdex indexes");
    insert(0)?;
    cluster.restart("node-1")?;
    snapdex_tests::wait_for("the rebuild", || sql.search("w", "{}"))?;
    expect_same_rows(&mut sql, "w")
}

#[test]
fn surgery_has_the_indexes_of_its_table_rebuilt_even_after_a_rollback() -> Result<()> {
    let (_cluster, mut sql) = with_items(3)?;
    sql.run("CREATE EXTENSION pg_surgery; CREATE VIEW w AS TABLE items; CREATE TABLE plain AS TABLE items")?;
    sql.run("SELECT snapdex.create_index('items'), snapdex.create_index('w')")?;
    sql.run(
        "SELECT heap_force_kill('plain', ARRAY[it]) FROM unnest(ARRAY['(0,1)'::tid, '(0,2)']) it",
    )?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    for (function, rows) in [("heap_force_freeze", 3), ("heap_force_kill", 2)] {
        sql.run(&format!("BEGIN; SELECT {function}('items', ARRAY['(0,1)'::tid])"))?;
        assert_fails(total(&mut sql, "items"), "57014", "stale");
        sql.run("ROLLBACK")?;
        for index in ["items", "w"] {
            assert_eq!(wait_for("the rebuild", || total(&mut sql, index))?, rows);
        }
    }
    assert_eq!(sql.value("SELECT count(*) FROM plain")?, "1");
    Ok(())
}
