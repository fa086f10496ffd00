//! Commands that change an indexed view, its tables or its functions, and restores.

use anyhow::{Context, Result, ensure};
use snapdex_tests::{Sql, wait_for};

use super::{CATALOGUE, SHARDS, create_indexed_view, expect_same_rows, with_shop};
use crate::postgres::dumps::shell;
use crate::postgres::{assert_fails, databases, restart_relay, restart_with, wait_until};

const EDIT: &str = "UPDATE listings SET price = price + 1; UPDATE variants SET stock = 1 - stock";

/// Runs a command, and returns whether older snapshots have lost the index, as they do by a rebuild.
pub(super) fn rebuilds(sql: &mut Sql, reader: &mut Sql, command: &str) -> Result<bool> {
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    sql.run(command)?;
    let outcome = reader.search("v", "{}");
    reader.run("ROLLBACK")?;
    expect_same_rows(sql, "v").context(command.to_owned())?;
    sql.run(EDIT)?;
    expect_same_rows(sql, "v").context(command.to_owned())?;
    Ok(outcome
        .map_err(|error| assert_fails::<()>(Err(error), "42P01", "after this snapshot"))
        .is_err())
}

#[test]
fn ddl_is_followed_or_refused() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    let mut reader = cluster.sql()?;
    let function =
        |body| format!("CREATE OR REPLACE FUNCTION f(text) RETURNS text IMMUTABLE RETURN {body}");
    sql.run(&function("upper($1)"))?;
    let query = CATALOGUE.replace("l.title,", "f(l.title) AS title, l.grade::text, (SELECT to_jsonb(t) FROM tags t WHERE id = l.id) AS tag,");
    create_indexed_view(&mut sql, "v", &query, SHARDS)?;
    for (command, is_rebuilt) in [
        (format!("CREATE OR REPLACE VIEW v AS {query}").as_str(), false),
        (&format!("CREATE OR REPLACE VIEW v AS {query} AND l.id < 20"), true),
        (&function("upper($1)"), false),
        (&function("reverse($1)"), true),
        ("ALTER TYPE grade ADD VALUE 'broken'", false),
        ("ALTER TYPE grade RENAME VALUE 'used' TO 'loved'", true),
        ("ALTER TABLE variants ADD extra int; ALTER TABLE sellers DROP note", false),
        ("ALTER TABLE variants ADD lot float8 DEFAULT random()", true),
        ("ALTER TABLE sellers DISABLE TRIGGER ALL; UPDATE sellers SET name = 'x'", false),
        ("ALTER TABLE tags ADD extra int DEFAULT 7", true),
        ("ALTER TABLE tags RENAME extra TO other", true),
        ("VACUUM FULL sellers, variants, listings", false),
        ("CLUSTER tags USING tags_pkey", false),
        ("ALTER TABLE sellers RENAME name TO label; ALTER TABLE sellers RENAME TO shops", false),
        ("ALTER VIEW v RENAME TO w; ALTER VIEW w RENAME TO v", false),
        ("ALTER VIEW v RENAME seller TO shop", true),
        ("TRUNCATE countries", true),
        (
            "TRUNCATE countries; INSERT INTO countries VALUES (1, 'fr', 'a'); TRUNCATE countries",
            true,
        ),
        (
            "BEGIN; SAVEPOINT s; TRUNCATE variants; ROLLBACK TO s; DELETE FROM variants WHERE id < 9; COMMIT",
            false,
        ),
        ("DELETE FROM listing_tags WHERE tag_id = 1; TRUNCATE tags CASCADE", true),
    ] {
        assert_eq!(rebuilds(&mut sql, &mut reader, command)?, is_rebuilt, "{command}");
    }
    let disable = sql.value(
        "SELECT format('ALTER TABLE countries DISABLE TRIGGER %I', min(tgname::text)) FROM pg_trigger
         WHERE tgrelid = 'countries'::regclass",
    )?;
    for (command, words) in [
        ("ALTER TABLE countries DROP CONSTRAINT countries_code_key", "by a unique key"),
        ("ALTER TABLE variants DROP CONSTRAINT variants_pkey", "no primary key"),
        ("ALTER TABLE countries SET UNLOGGED", "unlogged"),
        ("CREATE TABLE heir () INHERITS (countries)", "inherited"),
        (&disable, "triggers"),
        ("ALTER FUNCTION f VOLATILE", "not IMMUTABLE"),
    ] {
        assert_fails(sql.run(command), "0A000", words);
    }
    sql.run("REINDEX TABLE CONCURRENTLY countries")?;
    restart_relay(&mut sql)?;
    wait_for("the relay", || sql.search("v", "{}"))?;
    expect_same_rows(&mut sql, "v")?;

    // What is not followed makes the index stale.
    sql.run("ALTER EVENT TRIGGER snapdex_altered DISABLE")?;
    for command in [&function("lower($1)"), &disable] {
        sql.run(command)?;
        assert_fails(sql.search("v", "{}"), "57014", "stale");
        sql.run(EDIT)?;
        sql.run("SELECT snapdex.rebuild_index('v')")?;
        expect_same_rows(&mut sql, "v")?;
    }
    Ok(())
}

#[test]
fn indexes_share_a_tables_triggers_until_the_last_is_dropped() -> Result<()> {
    let (_cluster, mut sql) = with_shop()?;
    sql.run("SELECT snapdex.create_index('listings'), snapdex.create_index('sellers')")?;
    create_indexed_view(&mut sql, "v", CATALOGUE, SHARDS)?;
    create_indexed_view(&mut sql, "w", "SELECT id, title FROM listings WHERE price > 9", SHARDS)?;
    let refill = "TRUNCATE listings CASCADE; INSERT INTO listings VALUES (1, 'lamp', 9, 1)";
    for (command, left, tables) in [
        (refill, &["listings", "sellers", "v", "w"][..], "6"),
        ("SELECT snapdex.drop_index('listings')", &["sellers", "v", "w"], "6"),
        ("DROP TABLE tags CASCADE", &["sellers", "w"], "2"),
        (
            "CREATE OR REPLACE VIEW w AS SELECT id, size AS title FROM variants",
            &["sellers", "w"],
            "2",
        ),
        ("SELECT snapdex.drop_index('w')", &["sellers"], "1"),
    ] {
        sql.run(command)?;
        sql.run(EDIT)?;
        left.iter().try_for_each(|index| expect_same_rows(&mut sql, index))?;
        assert_eq!(sql.value("SELECT count(*) FROM snapdex.indexes")?, left.len().to_string());
        assert_eq!(
            sql.value("SELECT count(*) FROM pg_trigger WHERE tgname ^@ '!snapdex_insert'")?,
            tables
        );
    }
    Ok(())
}

#[test]
fn a_builder_searches_at_its_older_snapshot() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE tags SET name = 'own' WHERE id = 1")?;
    cluster
        .sql()?
        .run(&format!("{EDIT}; UPDATE sellers SET is_active = NOT is_active WHERE id < 3"))?;
    create_indexed_view(&mut sql, "v", CATALOGUE, SHARDS)?;
    expect_same_rows(&mut sql, "v")?;
    sql.run("COMMIT")?;
    expect_same_rows(&mut sql, "v")
}

#[test]
fn a_subscriber_follows_a_truncation() -> Result<()> {
    let (source, _) = with_shop()?;
    restart_with(&source, "wal_level = logical")?;
    let mut publisher = source.sql()?;
    publisher.run("CREATE PUBLICATION shop FOR TABLE listings, variants, listing_tags")?;
    let (_cluster, mut sql) = with_shop()?;
    create_indexed_view(&mut sql, "v", CATALOGUE, SHARDS)?;
    sql.run(&format!(
        "CREATE SUBSCRIPTION shop CONNECTION '{}' PUBLICATION shop WITH (copy_data = false)",
        source.connection_string()
    ))?;
    publisher.run(&format!(
        "{EDIT}; TRUNCATE listing_tags, variants; INSERT INTO variants VALUES (1, 'red', 'S', 1, 3)"
    ))?;
    wait_until(&mut sql, "SELECT count(*) = 1 FROM variants")?;
    expect_same_rows(&mut sql, "v")
}

#[test]
fn a_restored_view_gets_its_index_back() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    sql.run("DROP FUNCTION snapdex.scan")?;
    create_indexed_view(&mut sql, "v", CATALOGUE, SHARDS)?;
    sql.run("CREATE DATABASE restored")?;
    for (database, options) in [("restored", "--jobs 4"), ("postgres", "--clean")] {
        shell(
            &cluster,
            &format!(
                r#"pg_dump -Fc "$DB" -f dump; pg_restore {options} -d "$DB dbname={database}" dump"#
            ),
        )?;
        let mut sql = databases::connect(&cluster, database)?;
        sql.run(EDIT)?;
        let found = wait_for("a build", || sql.search("v", "{}"))?;
        ensure!(found["hits"]["total"]["value"] != 0, "{found}");
        expect_same_rows(&mut sql, "v")?;
    }
    Ok(())
}
