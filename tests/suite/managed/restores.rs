//! Dumps that lack a part of the database.

use super::definitions::{first_source, follow_restored};
use super::*;
use crate::postgres::dumps::shell;

const AS_ADMINISTRATOR: &str = r#""$DB user=administrator""#;

/// A cluster whose tables `a` and `b` have one row each, and indexes with the alias `shop`.
fn with_shop() -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    for table in ["a", "b"] {
        sql.run(&format!(
            r#"CREATE TABLE {table} (id int PRIMARY KEY); INSERT INTO {table} VALUES (1);
            SELECT snapdex.create_index('{table}', '{{"aliases": {{"shop": {{}}}}}}');
            ALTER TABLE {table} ADD hash text DEFAULT 'private'"#
        ))?;
        sql.run(&format!("SELECT snapdex.wait_for_index('{table}')"))?;
    }
    await_upkeep(&mut sql)?;
    Ok((cluster, sql))
}

/// Waits until the connector has looked at the tables, which is when it deletes a row that has none.
pub(super) fn await_upkeep(sql: &mut Sql) -> Result<()> {
    (0..2).try_for_each(|_| {
        sql.run("INSERT INTO snapdex.indexes VALUES (0, '', NULL, '{}', '{}', '')")?;
        wait_until(sql, "SELECT count(*) = 0 FROM snapdex.indexes WHERE relation = 0")
    })
}

/// Runs commands in the cluster's folder.
pub(super) fn run(cluster: &Cluster, commands: &str) -> Result<()> {
    shell(cluster, &format!("cd '{}'; {commands}", cluster.dir().display()))
}

fn first_total(cluster: &Cluster) -> Result<Value> {
    Ok(wait_for("an answer", || cluster.http(0).search("shop", "{}"))?["hits"]["total"]["value"]
        .take())
}

#[test]
fn an_alias_never_passes_over_a_table_that_has_been_restored() -> Result<()> {
    let (cluster, _) = with_shop()?;
    run(&cluster, r#"pg_dump -Fc -t b "$DB" -f b"#)?;
    for _ in 0..5 {
        run(&cluster, r#"pg_restore --clean --single-transaction -d "$DB" b"#)?;
        assert_eq!(first_total(&cluster)?, 2);
    }
    Ok(())
}

#[test]
fn an_aliases_tables_can_be_restored_side_by_side() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    run(&cluster, r#"for t in a b; do pg_dump -Fc -t $t "$DB" -f $t; done"#)?;
    for part in ["--clean --section=pre-data", "--section=data --section=post-data"] {
        for table in ["a", "b"] {
            run(&cluster, &format!(r#"pg_restore -d "$DB" {part} {table}"#))?;
            await_upkeep(&mut sql)?;
        }
    }
    assert_eq!(first_total(&cluster)?, 2);
    Ok(())
}

#[test]
fn a_schema_only_restore_keeps_the_definitions() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    cluster.kill(CONNECTOR)?;
    let restore = format!("psql -Xq -v ON_ERROR_STOP=1 {AS_ADMINISTRATOR}");
    let dump = r#"pg_dump --schema-only --clean --if-exists "$DB" -f dump"#;
    run(
        &cluster,
        &format!("{dump}; sed '/^CREATE SCHEMA/,$d' dump | {restore}; {restore} -f dump"),
    )?;
    follow_restored(&cluster)?;
    sql.run("INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)")?;
    assert_eq!(first_total(&cluster)?, 2);
    assert_eq!(first_source(&cluster, "a")?, json!({"id": 1}));
    Ok(())
}

#[test]
fn a_dump_without_a_table_and_without_privileges_restores_the_other_index() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    cluster.kill(CONNECTOR)?;
    run(&cluster, r#"pg_dump --no-acl -T b "$DB" -f dump"#)?;
    sql.run("DROP TABLE a, b; DROP SCHEMA IF EXISTS snapdex CASCADE")?;
    run(&cluster, &format!("psql -Xq {AS_ADMINISTRATOR} -f dump 2>/dev/null"))?;
    follow_restored(&cluster)?;
    assert_eq!(first_source(&cluster, "shop")?, json!({"id": 1}));
    let mut clerk = new_role(&cluster, "clerk")?;
    sql.run("GRANT ALL ON a TO clerk")?;
    clerk.run("BEGIN; INSERT INTO a VALUES (2)")?;
    assert_eq!(clerk.search("a", "{}")?["hits"]["total"]["value"], 2);
    Ok(())
}

#[test]
fn a_data_only_dump_does_not_damage_the_log() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    run(&cluster, r#"pg_dump --data-only "$DB" -f dump"#)?;
    let last = sql.value("SELECT max(sequence) FROM snapdex.log")?;
    wait_for("the log to be trimmed", || {
        sql.run("UPDATE a SET id = id + 1")?;
        sql.value(&format!("SELECT 1 FROM snapdex.log HAVING min(sequence) > {last} + 5"))
    })?;
    cluster.kill(CONNECTOR)?;
    run(&cluster, r#"psql -Xq "$DB" -c 'TRUNCATE a, b' -f dump 2>/dev/null"#)?;
    cluster.restart(CONNECTOR)?;
    assert_eq!(first_total(&cluster)?, 2);
    Ok(())
}

#[test]
fn a_table_from_before_its_mapped_column_took_a_name_does_not_show_the_other() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    let body = r#"{"mappings": {"properties": {"digest": {"type": "keyword"}}}}"#;
    sql.run(&format!(
        "ALTER TABLE a ADD digest text; SELECT snapdex.rebuild_index('a', '{body}')"
    ))?;
    sql.run("SELECT snapdex.wait_for_index('a')")?;
    run(&cluster, r#"pg_dump -Fc -t a "$DB" -f a"#)?;
    sql.run("ALTER TABLE a DROP hash; ALTER TABLE a RENAME digest TO hash")?;
    await_upkeep(&mut sql)?;
    run(&cluster, r#"pg_restore --clean -d "$DB" a"#)?;
    await_upkeep(&mut sql)?;
    assert_fails(
        sql.run("SELECT snapdex.wait_for_index('a')"),
        "22023",
        "which column was [digest]",
    );
    Ok(())
}

#[test]
fn a_schema_only_restore_brings_back_no_body_that_has_been_replaced() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    cluster.kill(CONNECTOR)?;
    sql.run("SELECT snapdex.rebuild_index('b', '{}')")?;
    let dump = r#"pg_dump --schema-only --clean "$DB" -f dump"#;
    run(&cluster, &format!("{dump}; psql -Xq -v ON_ERROR_STOP=1 {AS_ADMINISTRATOR} -f dump"))?;
    follow_restored(&cluster)?;
    sql.run("INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)")?;
    assert_eq!(first_total(&cluster)?, 1);
    Ok(())
}
