//! Enums, functions and views that change without a lock on any table, beside writers and builds.

use std::thread::{self, JoinHandle};

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, Sql, wait_for};

use super::assert_fails;
use super::views::expect_same_rows;

pub(super) const RENAME: &str = "ALTER TYPE grade RENAME VALUE 'new' TO 'mint'";

/// `items` has its triggers, and neither it nor `v` has an index.
fn with_grades() -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run(&format!(
        "CREATE TYPE grade AS ENUM ('new', 'used');
         CREATE TABLE items (id serial PRIMARY KEY, title text DEFAULT 'oak desk', grade grade DEFAULT 'new');
         INSERT INTO items (grade) VALUES ('new'), ('used');
         {};
         CREATE VIEW v AS SELECT id, shown(title), grade FROM items;
         CREATE VIEW keys AS SELECT id FROM items;
         SELECT snapdex.create_index('keys')",
        function("upper")
    ))?;
    Ok((cluster, sql))
}

pub(super) fn function(body: &str) -> String {
    format!("CREATE OR REPLACE FUNCTION shown(text) RETURNS text IMMUTABLE RETURN {body}($1)")
}

/// Starts statements in a session of their own, and returns once they wait for a lock or have ended.
pub(crate) fn start(cluster: &Cluster, statements: &str) -> Result<JoinHandle<Result<String>>> {
    let mut sql = cluster.sql()?;
    let statements = statements.to_owned();
    let pid = sql.value("SELECT pg_backend_pid()")?;
    let running = thread::spawn(move || {
        Ok(Vec::from_iter(sql.run(&statements)?.into_iter().flatten().flatten()).join(" "))
    });
    let mut observer = cluster.sql()?;
    wait_for("a wait for a lock", || {
        let is_blocked = observer.value(&format!("SELECT pg_blocking_pids({pid}) <> '{{}}'"))?;
        ensure!(is_blocked == "t" || running.is_finished(), "it is running");
        Ok(())
    })?;
    Ok(running)
}

#[test]
fn every_change_in_one_transaction_is_followed() -> Result<()> {
    let (_cluster, mut sql) = with_grades()?;
    sql.run("BEGIN; SELECT snapdex.create_index('items'), snapdex.create_index('v')")?;
    let view = "CREATE OR REPLACE VIEW v AS SELECT id, shown(title), grade FROM items WHERE id";
    for command in [
        &format!("{view} = 1"),
        &format!("{view} = 2"),
        &format!("{view} > 0"),
        "ALTER TYPE grade RENAME VALUE 'new' TO 'swapped'",
        "ALTER TYPE grade RENAME VALUE 'used' TO 'new'",
        "ALTER TYPE grade RENAME VALUE 'swapped' TO 'used'",
        "COMMIT",
    ] {
        sql.run(command)?;
        expect_same_rows(&mut sql, "v")?;
        expect_same_rows(&mut sql, "items")?;
    }
    Ok(())
}

#[test]
fn swapping_two_labels_leaves_no_temporary_one() -> Result<()> {
    let (_cluster, mut sql) = with_grades()?;
    sql.run("SELECT snapdex.create_index('items')")?;
    sql.run(
        "ALTER TYPE grade RENAME VALUE 'new' TO 'swapped';
         ALTER TYPE grade RENAME VALUE 'used' TO 'new';
         ALTER TYPE grade RENAME VALUE 'swapped' TO 'used'",
    )?;
    expect_same_rows(&mut sql, "items")
}

#[test]
fn a_writer_of_a_partition_sends_a_renamed_label_by_its_new_name() -> Result<()> {
    let (cluster, mut sql) = with_grades()?;
    sql.run(
        "CREATE TABLE parted (LIKE items INCLUDING ALL) PARTITION BY RANGE (id);
         CREATE TABLE part PARTITION OF parted DEFAULT;
         SELECT snapdex.create_index('parted'), pg_advisory_lock(1)",
    )?;
    // Only a session's first write to a partition locks its parent.
    let writer = start(
        &cluster,
        "BEGIN; INSERT INTO part DEFAULT VALUES; COMMIT;
         SELECT pg_advisory_lock(1); INSERT INTO part DEFAULT VALUES",
    )?;
    sql.run(&format!("BEGIN; {RENAME}; SELECT pg_advisory_unlock(1)"))?;
    wait_for("the second write", || {
        let waiting =
            sql.run("SELECT FROM pg_locks WHERE relation = 'part'::regclass AND NOT granted")?;
        ensure!(writer.is_finished() || !waiting.is_empty(), "it is running");
        Ok(())
    })?;
    sql.run("COMMIT")?;
    writer.join().unwrap()?;
    expect_same_rows(&mut sql, "parted")
}

#[test]
fn a_build_after_an_uncommitted_redefinition_gets_no_former_values() -> Result<()> {
    let (cluster, mut sql) = with_grades()?;
    for (index, redefinition) in [
        ("items", RENAME),
        ("v", "ALTER TYPE grade RENAME VALUE 'mint' TO 'fresh'"),
        ("v", &function("initcap")),
    ] {
        sql.run(&format!("BEGIN; {redefinition}; SELECT snapdex.create_index('{index}')"))?;
        let writer = start(&cluster, "INSERT INTO items DEFAULT VALUES")?;
        sql.run("COMMIT")?;
        writer.join().unwrap()?;
        expect_same_rows(&mut sql, index)?;
        sql.run(&format!("SELECT snapdex.drop_index('{index}')"))?;
    }
    Ok(())
}

#[test]
fn a_function_may_be_replaced_while_a_reader_waits_for_the_same_migration() -> Result<()> {
    let (cluster, mut sql) = with_grades()?;
    sql.run("SELECT snapdex.create_index('v')")?;
    sql.run("BEGIN; ALTER TABLE items ADD note text")?;
    let reader = start(&cluster, "SELECT min(shown) FROM v")?;
    sql.run(&format!("{}; COMMIT", function("initcap")))?;
    assert_eq!(reader.join().unwrap()?, "Oak Desk");
    expect_same_rows(&mut sql, "v")
}

#[test]
fn a_label_that_is_renamed_while_a_build_waits_is_followed() -> Result<()> {
    redefine_while_a_build_waits("items", RENAME)
}

#[test]
fn a_function_that_is_replaced_while_a_build_waits_is_followed() -> Result<()> {
    redefine_while_a_build_waits("v", &function("initcap"))
}

fn redefine_while_a_build_waits(index: &str, redefinition: &str) -> Result<()> {
    let (cluster, mut earlier) = with_grades()?;
    let mut later = cluster.sql()?;
    earlier.run("BEGIN; INSERT INTO items DEFAULT VALUES")?;
    let build = start(&cluster, &format!("SELECT snapdex.create_index('{index}')"))?;
    later.run("BEGIN; INSERT INTO items DEFAULT VALUES")?;
    // Commands that change none of its values do not wait for the build.
    let unrelated = "CREATE OR REPLACE FUNCTION other() RETURNS int RETURN 1";
    cluster
        .sql()?
        .run(&format!("{unrelated}; {unrelated}; ALTER TYPE grade ADD VALUE 'broken'"))?;
    let redefiner = start(&cluster, redefinition)?;
    earlier.run("COMMIT")?;
    build.join().unwrap()?;
    later.run("COMMIT")?;
    redefiner.join().unwrap()?;
    expect_same_rows(&mut later, index)
}

#[test]
fn a_build_waits_for_another_transactions_redefinition() -> Result<()> {
    let (cluster, mut sql) = with_grades()?;
    sql.run(&format!("BEGIN; {RENAME}; SAVEPOINT s"))?;
    let build = start(&cluster, "SELECT snapdex.create_index('items')")?;
    assert_fails(sql.search("items", "{}"), "42P01", "no such index");
    sql.run("ROLLBACK TO s; INSERT INTO items DEFAULT VALUES; COMMIT")?;
    build.join().unwrap()?;
    expect_same_rows(&mut sql, "items")
}

#[test]
fn a_transaction_whose_redefinition_was_not_followed_neither_feeds_nor_searches() -> Result<()> {
    let (cluster, mut sql) = with_grades()?;
    sql.run("SELECT snapdex.create_index('v'); ALTER EVENT TRIGGER snapdex_altered DISABLE")?;
    sql.run(&format!("BEGIN; INSERT INTO items DEFAULT VALUES; {}; SAVEPOINT s", function("md5")))?;
    assert_fails(sql.search("v", "{}"), "57014", "stale");
    sql.run("ROLLBACK TO s")?;
    assert_fails(sql.run("INSERT INTO items DEFAULT VALUES"), "55000", "has not followed");
    sql.run(&format!("ROLLBACK TO s; {}; COMMIT", function("upper")))?;
    expect_same_rows(&mut cluster.sql()?, "v")
}
