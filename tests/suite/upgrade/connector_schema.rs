//! The connector's schema as earlier releases made it, and its dumps.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, Release, Signal, wait_for};

use crate::managed::definitions::{dump, first_source, restore};
use crate::managed::restores::await_marks;

/// The index `users` has an inferred mapping, and `people` follows a renamed column.
fn released() -> Result<Cluster> {
    let cluster = Cluster::options().nodes(1).managed().released(Release::Format8)?.start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        r#"CREATE TABLE users (gone int, id int PRIMARY KEY, name text);
        CREATE TABLE people (id int PRIMARY KEY, name text);
        INSERT INTO users VALUES (0, 1, 'lampfan'); INSERT INTO people VALUES (1, 'lampfan');
        SELECT snapdex.create_index('users', '{"aliases": {"members": {}}}');
        SELECT snapdex.create_index('people', '{"mappings": {"properties": {"name": {"type": "keyword"}}}}');
        ALTER TABLE users DROP gone, ADD hash text DEFAULT 'private';
        ALTER TABLE people RENAME name TO nickname; ALTER TABLE people ADD name text DEFAULT 'private';
        CREATE ROLE clerk; GRANT ALL ON ALL TABLES IN SCHEMA snapdex TO clerk"#,
    )?;
    sql.run("SELECT snapdex.wait_for_index('users'), snapdex.wait_for_index('people')")?;
    Ok(cluster)
}

fn expect_users(cluster: &Cluster) -> Result<()> {
    assert_eq!(first_source(cluster, "members")?, json!({"id": 1, "name": "lampfan"}));
    let is_open = "SELECT has_table_privilege('clerk', 'snapdex.indexes', 'INSERT')";
    assert_eq!(cluster.sql()?.value(is_open)?, "f");
    Ok(())
}

#[test]
fn an_upgrade_closes_the_schema_and_gives_each_index_its_definition() -> Result<()> {
    let mut cluster = released()?;
    cluster.signal_dev(Signal::SIGTERM)?;
    cluster.upgrade()?;
    expect_users(&cluster)?;
    let mut sql = cluster.sql()?;
    await_marks(&cluster, "people")?;
    sql.run("SELECT snapdex.wait_for_index('people'); BEGIN; INSERT INTO people VALUES (2)")?;
    assert_eq!(sql.search("people", "{}")?["hits"]["total"]["value"], 2);
    sql.run("ROLLBACK")?;
    assert!(cluster.log("connector-1")?.matches("has been built").count() <= 2);

    dump(&cluster)?;
    restore(&cluster)?;
    assert_eq!(first_source(&cluster, "people")?, json!({"nickname": "lampfan"}));
    expect_users(&cluster)
}

#[test]
fn an_old_dump_exposes_no_column_and_no_table_that_was_not_indexed() -> Result<()> {
    let mut cluster = released()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE private (id int PRIMARY KEY); CREATE TABLE trial (id int PRIMARY KEY)")?;
    let dropped = sql.value("SELECT 'trial'::regclass::oid")?;
    sql.run("SELECT snapdex.create_index('trial'); DROP TABLE trial")?;
    dump(&cluster)?;
    // On a new server, any table may get the OID that the dump has for the dropped one.
    let path = cluster.dir().join("dump");
    let text = std::fs::read_to_string(&path)?;
    ensure!(text.contains(&format!("\n{dropped}\t{{}}")));
    std::fs::write(&path, text.replace(&format!("\n{dropped}\t{{}}"), "\npublic.private\t{}"))?;
    cluster.signal_dev(Signal::SIGTERM)?;
    cluster.upgrade()?;
    restore(&cluster)?;

    expect_users(&cluster)?;
    assert_eq!(cluster.http(0).get("/private/_count?timeout=50s")?.status, 404);
    // That release kept no record of the renaming.
    wait_for("the status to ask for a body", || {
        assert_ne!(cluster.http(0).get("/people/_count")?.status, 200);
        ensure!(cluster.status()?.to_string().contains("which column was [name]"));
        Ok(())
    })?;
    cluster.sql()?.run("SELECT snapdex.create_index('private')").map(drop)
}

#[test]
fn an_upgrade_defines_a_restored_index_and_accepts_no_body_that_has_failed() -> Result<()> {
    let mut cluster = released()?;
    dump(&cluster)?;
    restore(&cluster)?;
    let mut sql = cluster.sql()?;
    sql.run("SELECT snapdex.wait_for_index('users'), snapdex.wait_for_index('people')")?;
    sql.run(r#"SELECT snapdex.rebuild_index('users', '{"mappings": {"properties": {"id": {"type": "lnog"}}}}')"#)?;
    ensure!(sql.run("SELECT snapdex.wait_for_index('users')").is_err());
    cluster.signal_dev(Signal::SIGTERM)?;
    cluster.upgrade()?;

    let mut sql = cluster.sql()?;
    wait_for("the former generation to answer", || sql.search("users", "{}"))?;
    assert_eq!(sql.value("SELECT count(*) FROM snapdex.definitions WHERE body ~ 'lnog'")?, "0");
    sql.run("ALTER TABLE people RENAME name TO surname")?;
    assert_eq!(first_source(&cluster, "people")?, json!({"surname": "private"}));
    Ok(())
}

/// Restarts the connector and the node with this release, while the database runs on.
fn upgrade_members(cluster: &mut Cluster) -> Result<()> {
    let members = ["connector-1", "node-1"];
    members.iter().try_for_each(|name| cluster.terminate(name))?;
    for member in cluster.processes_mut().iter_mut().filter(|it| members.contains(&&*it.name)) {
        member.command[0] = snapdex_tests::binary().display().to_string();
    }
    members.iter().try_for_each(|name| cluster.restart(name))
}

#[test]
fn an_upgrade_waits_for_no_open_transaction() -> Result<()> {
    let mut cluster = released()?;
    let mut report = cluster.sql()?;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO users VALUES (2)")?;
    assert_eq!(report.search("users", "{}")?["hits"]["total"]["value"], 2);
    upgrade_members(&mut cluster)?;
    expect_users(&cluster)?;
    cluster.sql()?.search("users", "{}")?;
    report.run("COMMIT")?;
    assert_eq!(report.search("users", "{}")?["hits"]["total"]["value"], 2);
    Ok(())
}

#[test]
fn an_upgrade_from_format_10_fails_no_write_and_rebuilds_nothing() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).managed().released(Release::Format10)?.start()?;
    let mut sql = cluster.sql()?;
    // The name `plain` hides that alias, and must go on doing so.
    sql.run(
        r#"CREATE TABLE plain (id int PRIMARY KEY); CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE rest PARTITION OF parts DEFAULT; CREATE SEQUENCE ids; INSERT INTO plain VALUES (0);
        SELECT snapdex.create_index('plain'), snapdex.create_index('parts', '{"aliases": {"plain": {}}}')"#,
    )?;
    sql.run("SELECT snapdex.wait_for_index('plain'), snapdex.wait_for_index('parts')")?;
    let mut open = cluster.sql()?;
    open.run("BEGIN; INSERT INTO plain VALUES (-1); SELECT snapdex.search('plain', '{}')")?;

    let is_over = &AtomicBool::new(false);
    let writes = [
        "INSERT INTO plain VALUES (nextval('ids')); INSERT INTO parts VALUES (lastval())",
        "DO $$ BEGIN UPDATE plain SET id = id WHERE id = 0; END $$",
    ];
    std::thread::scope(|scope| {
        let writers = writes.map(|write| {
            let writer = cluster.sql();
            scope.spawn(move || {
                let mut writer = writer?;
                while !is_over.load(SeqCst) {
                    writer.run(&format!("{write}; SELECT pg_sleep(0.002)"))?;
                }
                anyhow::Ok(())
            })
        });
        let upgraded = upgrade_members(&mut cluster)
            .and_then(|()| wait_for("an answer", || sql.search("parts", "{}")));
        is_over.store(true, SeqCst);
        writers.into_iter().try_for_each(|it| it.join().unwrap()).and(upgraded)
    })?;
    open.run("INSERT INTO plain VALUES (-2); COMMIT")?;

    for table in ["plain", "parts"] {
        let counted = cluster.http(0).get(&format!("/{table}/_count?timeout=50s"))?.ok()?;
        assert_eq!(
            counted["count"].to_string(),
            sql.value(&format!("SELECT count(*) FROM {table}"))?
        );
    }
    assert_eq!(cluster.log("connector-1")?.matches("has been built").count(), 2);
    Ok(())
}

#[test]
fn an_upgrade_keeps_a_revoked_function_revoked() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).managed().released(Release::Format10)?.start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE ROLE tenant; GRANT tenant TO postgres; GRANT CREATE ON SCHEMA public TO tenant;
         REVOKE EXECUTE ON FUNCTION snapdex.rebuild_index(text, text) FROM PUBLIC;
         SET ROLE tenant; CREATE TABLE t (id int PRIMARY KEY); SELECT snapdex.create_index('t')",
    )?;
    upgrade_members(&mut cluster)?;
    wait_for("an answer", || sql.search("t", "{}"))?;
    for call in ["rebuild_index('t')", "alter_index('t', '{}')"] {
        let outcome = sql.run(&format!("SELECT snapdex.{call}"));
        crate::postgres::assert_fails(outcome, "42501", "rebuild_index");
    }
    Ok(())
}

#[test]
fn an_upgrade_fences_the_tables_that_are_indexed_already() -> Result<()> {
    let options = Cluster::options().nodes(1).managed().standbys(1);
    let mut cluster = options.released(Release::Format9)?.start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1)")?;
    sql.run("SELECT snapdex.create_index('users')")?;
    sql.run("SELECT snapdex.wait_for_index('users')")?;
    upgrade_members(&mut cluster)?;
    let mut standby = cluster.administrator("store-2")?;
    let is_fenced = "SELECT count(*) = 1 FROM pg_trigger WHERE tgname = 'snapdex_truncate'";
    crate::postgres::wait_until(&mut standby, is_fenced)?;
    assert_eq!(first_source(&cluster, "users")?, json!({"id": 1}));

    cluster.kill("connector-1")?;
    standby.run("SELECT pg_promote(wait => false)")?;
    crate::postgres::wait_until(&mut standby, "SELECT NOT pg_is_in_recovery()")?;
    for write in ["DELETE FROM users", "TRUNCATE users"] {
        crate::postgres::assert_fails(standby.run(write), "57014", "accept_timeline");
    }
    Ok(())
}

#[test]
fn after_an_upgrade_from_format_9_searches_lock_and_tables_can_be_restored() -> Result<()> {
    use crate::managed::renamed_restores::{create_tables, expect_tables, restore_and};

    let mut cluster = Cluster::options().nodes(1).managed().released(Release::Format9)?.start()?;
    let mut sql = create_tables(&cluster)?;
    upgrade_members(&mut cluster)?;
    expect_tables(&cluster, ["a", "b"])?;

    sql.run("CREATE ROLE reader; GRANT reader TO postgres; GRANT SELECT ON a TO reader")?;
    sql.run("BEGIN; SET LOCAL ROLE reader; SELECT snapdex.search('a', '{}')")?;
    crate::postgres::assert_fails(cluster.sql()?.run("BEGIN; LOCK a NOWAIT"), "55P03", "");
    sql.run("COMMIT")?;

    await_marks(&cluster, "a")?;
    restore_and(&cluster, "-t a", "SELECT 1")?;
    expect_tables(&cluster, ["a", "b"])
}

#[test]
fn an_upgrade_takes_no_alias_from_a_failed_body_and_mends_a_missed_label() -> Result<()> {
    let mut cluster = released()?;
    let mut sql = cluster.sql()?;
    sql.run(
        r#"SELECT snapdex.rebuild_index('users', '{"mappings": {"properties": {"id": {"type": "lnog"}}}}');
        CREATE TYPE state AS ENUM ('draft'); CREATE TABLE posts (id int PRIMARY KEY, state state);
        SELECT snapdex.create_index('posts')"#,
    )?;
    sql.run("SELECT snapdex.wait_for_index('posts')")?;
    sql.run("BEGIN; INSERT INTO posts VALUES (1, 'draft')")?;
    cluster.sql()?.run("ALTER TYPE state RENAME VALUE 'draft' TO 'pending'")?;
    wait_for("the rebuild", || {
        ensure!(cluster.log("connector-1")?.matches("[posts] has been built").count() > 1);
        Ok(())
    })?;
    sql.run("COMMIT")?;
    first_source(&cluster, "posts")?;
    upgrade_members(&mut cluster)?;
    assert_eq!(first_source(&cluster, "posts")?, json!({"id": 1, "state": "pending"}));
    expect_users(&cluster)
}

#[test]
fn an_old_dump_is_built_although_an_unmapped_column_had_been_replaced() -> Result<()> {
    let mut cluster = released()?;
    let mut sql = cluster.sql()?;
    // Only the first table cannot have swapped its names, since a number is no text.
    for (table, kind) in [("lamps", "int"), ("notes", "text")] {
        sql.run(&format!(
            r#"CREATE TABLE {table} (id int PRIMARY KEY, cost {kind}, title text);
            INSERT INTO {table} VALUES (1, '5', 'lamp');
            SELECT snapdex.create_index('{table}', '{{"mappings": {{"properties": {{"title": {{"type": "text"}}}}}}}}');
            ALTER TABLE {table} DROP cost, ADD cost {kind}"#
        ))?;
    }
    dump(&cluster)?;
    upgrade_members(&mut cluster)?;
    restore(&cluster)?;
    assert_eq!(first_source(&cluster, "lamps")?, json!({"title": "lamp"}));
    let built = cluster.sql()?.run("SELECT snapdex.wait_for_index('notes')");
    crate::postgres::assert_fails(built, "22023", "not certain which column");
    Ok(())
}
