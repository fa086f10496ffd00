//! Only a table with the recorded schema and name takes an index over.

use super::definitions::first_source;
use super::restores::{await_upkeep, run};
use super::*;

/// Indexes the column `shown` of `a` and `other` of `b`, under the alias `shop`.
pub(crate) fn create_tables(cluster: &Cluster) -> Result<Sql> {
    let mut sql = cluster.sql()?;
    for (table, column) in [("a", "shown"), ("b", "other")] {
        let body = json!({"aliases": {"shop": {}}, "mappings": {"properties": {column: {"type": "keyword"}}}});
        sql.run(&format!(
            "CREATE TABLE {table} (id int PRIMARY KEY, shown text, other text);
             INSERT INTO {table} VALUES (1, '{table}', '{table}'); SELECT snapdex.create_index('{table}', '{body}')"
        ))?;
        sql.run(&format!("SELECT snapdex.wait_for_index('{table}')"))?;
    }
    await_upkeep(&mut sql)?;
    Ok(sql)
}

/// Dumps these tables, and restores them in a transaction that ends with `statements`.
pub(crate) fn restore_and(cluster: &Cluster, tables: &str, statements: &str) -> Result<()> {
    run(
        cluster,
        &format!(
            r#"pg_dump --clean {tables} "$DB" -f dump
            psql -Xq -1 -v ON_ERROR_STOP=1 "$DB" -f dump -c 'RESET ALL' -c '{statements}'"#
        ),
    )
}

pub(crate) fn expect_tables(cluster: &Cluster, [a, b]: [&str; 2]) -> Result<()> {
    assert_eq!(first_source(cluster, a)?, json!({"shown": "a"}));
    assert_eq!(first_source(cluster, b)?, json!({"other": "b"}));
    expect_in_shop(cluster, 2)?;
    await_upkeep(&mut cluster.sql()?)
}

fn expect_in_shop(cluster: &Cluster, rows: u64) -> Result<()> {
    let found = wait_for("an answer", || cluster.http(0).search("shop", "{}"))?;
    assert_eq!(found["hits"]["total"]["value"], rows);
    Ok(())
}

#[test]
fn a_table_that_is_restored_and_renamed_in_one_transaction_gets_no_index() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = create_tables(&cluster)?;
    for (away, name, back) in [
        (
            "ALTER TABLE a RENAME TO c; CREATE TABLE a ()",
            "c",
            "DROP TABLE a; ALTER TABLE c RENAME TO a",
        ),
        (
            "CREATE SCHEMA moved; ALTER TABLE a SET SCHEMA moved",
            "moved.a",
            "ALTER TABLE moved.a SET SCHEMA public",
        ),
    ] {
        restore_and(&cluster, "-t a", away)?;
        await_upkeep(&mut sql)?;
        assert_fails(sql.search(name, "{}"), "42P01", "no such index");
        sql.run(back)?;
        expect_tables(&cluster, ["a", "b"])?;
    }

    let swap = "ALTER TABLE a RENAME TO it; ALTER TABLE b RENAME TO a; ALTER TABLE it RENAME TO b";
    restore_and(&cluster, "-t a -t b", swap)?;
    for table in ["a", "b"] {
        assert_fails(
            sql.run(&format!("SELECT snapdex.wait_for_index('{table}')")),
            "22023",
            "another mark",
        );
    }
    assert_eq!(cluster.http(0).get("/shop/_search?timeout=1s")?.status, 503);
    Ok(())
}

#[test]
fn a_copy_that_was_restored_beside_its_original_does_not_inherit_the_index() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = create_tables(&cluster)?;
    run(
        &cluster,
        r#"pg_dump -t a "$DB" -f dump
        psql -Xq -1 -v ON_ERROR_STOP=1 "$DB" -c 'CREATE SCHEMA aside; ALTER TABLE a SET SCHEMA aside' -f dump \
            -c 'RESET ALL; ALTER INDEX a_pkey RENAME TO copy_pkey; ALTER TABLE a RENAME TO copy' \
            -c 'ALTER TABLE aside.a SET SCHEMA public'"#,
    )?;
    restore_and(&cluster, "-t a -t copy", "SELECT 1")?;
    expect_tables(&cluster, ["a", "b"])?;
    sql.run("DROP TABLE a; ALTER TABLE copy RENAME TO archive")?;
    expect_no_index(&cluster, "archive")
}

#[test]
fn a_copy_that_the_connector_has_never_seen_does_not_inherit_the_index() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = create_tables(&cluster)?;
    cluster.kill(CONNECTOR)?;
    sql.run("CREATE SCHEMA archive")?;
    run(
        &cluster,
        r#"pg_dump -t a "$DB" | sed 's/public\.a\b/archive.a/g' | psql -Xq -v ON_ERROR_STOP=1 "$DB""#,
    )?;
    sql.run("DROP TABLE public.a")?;
    cluster.restart(CONNECTOR)?;
    expect_no_index(&cluster, "archive.a")
}

/// Checks that the table has not taken the place of `a`.
fn expect_no_index(cluster: &Cluster, table: &str) -> Result<()> {
    let mut sql = cluster.sql()?;
    await_upkeep(&mut sql)?;
    assert_fails(sql.search(table, "{}"), "42P01", "no such index");
    expect_in_shop(cluster, 1)
}
