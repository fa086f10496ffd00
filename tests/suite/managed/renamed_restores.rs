//! Restored tables that the connector never sees under their former names.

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
fn a_table_that_is_restored_and_renamed_in_one_transaction_keeps_its_index() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    create_tables(&cluster)?;
    let swap = "ALTER TABLE c RENAME TO it; ALTER TABLE b RENAME TO c; ALTER TABLE it RENAME TO b";
    for (tables, statements, names) in [
        ("-t a", "ALTER TABLE a RENAME TO c; CREATE TABLE a ()", ["c", "b"]),
        ("-t c", swap, ["b", "c"]),
        ("-t b -t c", swap, ["c", "b"]),
        ("-t c", "CREATE SCHEMA moved; ALTER TABLE c SET SCHEMA moved", ["c", "b"]),
    ] {
        println!("{tables}: {statements}");
        restore_and(&cluster, tables, statements)?;
        expect_tables(&cluster, names)?;
    }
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
    await_upkeep(&mut sql)?;
    restore_and(&cluster, "-t a -t copy", "ALTER TABLE a RENAME TO c")?;
    expect_tables(&cluster, ["c", "b"])?;
    sql.run("DROP TABLE c; ALTER TABLE copy RENAME TO archive")?;
    await_upkeep(&mut sql)?;
    assert_fails(sql.search("archive", "{}"), "42P01", "no such index");
    expect_in_shop(&cluster, 1)
}
