//! Dumps that lack a part of the database.

use super::definitions::{first_source, follow_restored};
use super::*;
use crate::postgres::dumps::shell;

const AS_ADMINISTRATOR: &str = r#""$DB user=administrator""#;
const ONLY_ID: &str = r#"'{"mappings": {"properties": {"id": {"type": "long"}}}}'"#;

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
pub(crate) fn await_upkeep(sql: &mut Sql) -> Result<()> {
    (0..2).try_for_each(|_| {
        sql.run("INSERT INTO snapdex.indexes VALUES (0, '', NULL, '{}', '{}', '')")?;
        wait_until(sql, "SELECT count(*) = 0 FROM snapdex.indexes WHERE relation = 0")
    })
}

/// Waits until all the table's columns have marks, and its definition has recorded them.
pub(crate) fn await_marks(cluster: &Cluster, table: &str) -> Result<()> {
    let mut sql = cluster.sql()?;
    wait_until(
        &mut sql,
        &format!(
            "SELECT bool_and(concat(attoptions) ~ 'n_distinct') FROM pg_attribute
             WHERE attrelid = '{table}'::regclass AND attnum > 0 AND NOT attisdropped"
        ),
    )?;
    if cluster.connector().is_some() { await_upkeep(&mut sql) } else { Ok(()) }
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
fn a_failed_rebuild_does_not_make_an_aliases_sharer_pass_for_its_successor() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    sql.run(r#"SELECT snapdex.rebuild_index('a', '{"aliases": {}, "mappings": {"properties": {"id": {"type": "lnog"}}}}')"#)?;
    assert_fails(sql.run("SELECT snapdex.wait_for_index('a')"), "22023", "lnog");
    await_upkeep(&mut sql)?;
    run(
        &cluster,
        r#"pg_dump -Fc -t b "$DB" -f b; pg_restore -d "$DB" --clean --section=pre-data b"#,
    )?;
    sql.run("SELECT snapdex.rebuild_index('a')")?;
    await_upkeep(&mut sql)?;
    run(&cluster, r#"pg_restore -1 -d "$DB" --section=data --section=post-data b"#)?;
    assert_eq!(first_total(&cluster)?, 2);
    Ok(())
}

#[test]
fn a_schema_only_restore_keeps_the_indexes_and_their_aliases() -> Result<()> {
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
    for table in ["a", "b"] {
        assert_eq!(cluster.http(0).get("/shop/_count?timeout=1s")?.status, 503);
        expect_refusal(&cluster, table, None)?;
        build_after(&cluster, table, "", Some(ONLY_ID))?;
    }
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
        "ALTER TABLE a ADD digest text DEFAULT 'public'; SELECT snapdex.rebuild_index('a', '{body}')"
    ))?;
    sql.run("SELECT snapdex.wait_for_index('a')")?;
    run(&cluster, r#"pg_dump -Fc -t a "$DB" -f a"#)?;
    sql.run("ALTER TABLE a DROP hash; ALTER TABLE a RENAME digest TO hash")?;
    await_upkeep(&mut sql)?;
    run(&cluster, r#"pg_restore --clean -d "$DB" a"#)?;
    expect_refusal(&cluster, "a", None)
}

/// Checks that the index shows nothing, and cannot be built with this body.
fn expect_refusal(cluster: &Cluster, table: &str, body: Option<&str>) -> Result<()> {
    assert_fails(build_after(cluster, table, "", body), "22023", "a body with mappings");
    assert_eq!(cluster.http(0).get(&format!("/{table}/_search?timeout=1s"))?.status, 503);
    Ok(())
}

#[test]
fn a_schema_only_restore_brings_back_no_field_that_a_later_body_took_out() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    let dump = r#"pg_dump --schema-only --clean --if-exists "$DB" -f dump"#;
    let rebuild = |table, body: &str| format!("SELECT snapdex.rebuild_index('{table}', {body})");
    build_after(&cluster, "a", "", Some(&mapping_of("hash")))?;
    // The connector knows this body of `b` only as a request, since it cannot read the table.
    let mut locker = cluster.sql()?;
    cluster.pause(CONNECTOR)?;
    sql.run(&rebuild("b", &mapping_of("hash")))?;
    run(&cluster, dump)?;
    locker.run("BEGIN; LOCK b")?;
    cluster.resume(CONNECTOR)?;
    await_upkeep(&mut sql)?;
    cluster.kill(CONNECTOR)?;
    locker.run("COMMIT")?;

    sql.run(&format!("{}; {}", rebuild("a", ONLY_ID), rebuild("b", ONLY_ID)))?;
    run(&cluster, &format!("psql -Xq -v ON_ERROR_STOP=1 {AS_ADMINISTRATOR} -f dump"))?;
    follow_restored(&cluster)?;
    sql.run("INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)")?;
    for table in ["a", "b"] {
        assert_fails(await_build(&cluster, table), "22023", "a body with mappings");
        for body in [Some(r#"'{"settings": {"number_of_shards": 2}}'"#), None] {
            expect_refusal(&cluster, table, body)?;
        }
        build_after(&cluster, table, "", Some(ONLY_ID))?;
        assert_eq!(first_source(&cluster, table)?, json!({"id": 1}));
    }
    assert_eq!(first_total(&cluster)?, 2);
    Ok(())
}

#[test]
fn a_second_restore_from_before_a_replaced_column_does_not_show_it() -> Result<()> {
    for options in [Cluster::options().postgres(), Cluster::options().managed()] {
        let cluster = options.nodes(1).start()?;
        let mut sql = cluster.sql()?;
        let mut build = |statements: &str| -> Result<()> {
            sql.run(statements)?;
            if cluster.connector().is_some() {
                sql.run("SELECT snapdex.wait_for_index('t')")?;
            }
            Ok(())
        };
        let rebuild = "SELECT snapdex.rebuild_index('t')";
        build(
            r#"CREATE TABLE t (id int PRIMARY KEY, note text, public text);
            INSERT INTO t VALUES (1, 'private', 'public');
            SELECT snapdex.create_index('t', '{"mappings": {"properties": {"public": {"type": "keyword"}}}}')"#,
        )?;
        run(&cluster, r#"pg_dump -Fc -t t "$DB" -f first"#)?;
        build(&format!("ALTER TABLE t DROP note; ALTER TABLE t RENAME public TO note; {rebuild}"))?;
        run(
            &cluster,
            r#"pg_dump -Fc -t t "$DB" -f second; pg_restore -1 --clean -d "$DB" second"#,
        )?;
        build(rebuild)?;
        run(&cluster, r#"pg_restore -1 --clean -d "$DB" first"#)?;
        expect_refusal(&cluster, "t", None)?;
        expect_refusal(&cluster, "t", Some(r#"'{"settings": {"number_of_shards": 2}}'"#))?;
    }
    Ok(())
}

#[test]
fn a_dump_from_before_names_moved_along_does_not_show_the_dropped_column() -> Result<()> {
    for options in [Cluster::options().postgres(), Cluster::options().managed()] {
        let cluster = options.nodes(1).start()?;
        for (table, first_body, is_restored_twice) in [
            ("mapped_later", ONLY_ID, false),
            ("remapped", &mapping_of("public"), false),
            ("remapped_and_restored", &mapping_of("public"), true),
        ] {
            cluster.sql()?.run(&format!(
                "CREATE TABLE {table} (id int PRIMARY KEY, note text, public text);
                INSERT INTO {table} VALUES (1, 'private', 'public');
                SELECT snapdex.create_index('{table}', {first_body})"
            ))?;
            await_build(&cluster, table)?;
            let dump = |file| run(&cluster, &format!(r#"pg_dump -Fc -t {table} "$DB" -f {file}"#));
            let restore =
                |file| run(&cluster, &format!(r#"pg_restore -1 --clean -d "$DB" {file}"#));
            dump("first")?;
            let renaming = format!(
                "ALTER TABLE {table} DROP note; ALTER TABLE {table} RENAME public TO note;"
            );
            build_after(&cluster, table, &renaming, Some(ONLY_ID))?;
            build_after(&cluster, table, "", Some(&mapping_of("note")))?;
            if is_restored_twice {
                dump("second")?;
                restore("second")?;
                build_after(&cluster, table, "", None)?;
            } else {
                build_after(
                    &cluster,
                    table,
                    &format!("ALTER TABLE {table} ADD public text;"),
                    None,
                )?;
            }
            restore("first")?;
            expect_refusal(&cluster, table, None)?;
        }
    }
    Ok(())
}

#[test]
fn a_retired_columns_names_cast_no_doubt_on_its_successor() -> Result<()> {
    for (options, later) in [
        (Cluster::options().postgres(), "DROP price_old"),
        (Cluster::options().managed(), "DROP price_old, ADD later int"),
    ] {
        let cluster = options.nodes(1).start()?;
        let body = &mapping_of("price");
        cluster.sql()?.run(&format!(
            "CREATE TABLE t (id int PRIMARY KEY, price text, title text, price_new text);
            INSERT INTO t VALUES (1, 'old', 'desk', 'new'); SELECT snapdex.create_index('t', {body})"
        ))?;
        await_build(&cluster, "t")?;
        let swap =
            "ALTER TABLE t RENAME price TO price_old; ALTER TABLE t RENAME price_new TO price;";
        build_after(&cluster, "t", swap, Some(body))?;
        run(&cluster, r#"pg_dump -Fc -t t "$DB" -f dump"#)?;
        build_after(&cluster, "t", &format!("ALTER TABLE t {later};"), None)?;
        run(&cluster, r#"pg_restore -1 --clean -d "$DB" dump"#)?;
        build_after(&cluster, "t", "", None)?;
        assert_eq!(definitions::first_source(&cluster, "t")?, json!({"price": "new"}));
    }
    Ok(())
}

/// The literal of a body that maps just this column.
pub(super) fn mapping_of(column: &str) -> String {
    format!("'{}'", json!({"mappings": {"properties": {column: {"type": "keyword"}}}}))
}

pub(super) fn build_after(
    cluster: &Cluster,
    table: &str,
    statements: &str,
    body: Option<&str>,
) -> Result<()> {
    let body = body.map(|it| format!(", {it}")).unwrap_or_default();
    cluster.sql()?.run(&format!("{statements} SELECT snapdex.rebuild_index('{table}'{body})"))?;
    await_build(cluster, table)
}

pub(super) fn await_build(cluster: &Cluster, table: &str) -> Result<()> {
    if cluster.connector().is_some() {
        cluster.sql()?.run(&format!("SELECT snapdex.wait_for_index('{table}')"))?;
    }
    Ok(())
}
