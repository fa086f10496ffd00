//! `dev --postgres`, and the other commands beside it.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::thread;

use anyhow::{Context, Result};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use snapdex_tests::{Cluster, Signal, binary, wait_for};

use super::{create_index, wait_until, with_items};
use crate::command_line::{assert_refused, printed, try_the_demo};

#[test]
fn what_the_demo_suggests_works_in_a_private_folder() -> Result<()> {
    let parent = tempfile::tempdir()?;
    fs::set_permissions(&parent, fs::Permissions::from_mode(0o700))?;
    let cluster = Cluster::options().postgres().under(parent.path()).shop_demo(12_345).start()?;
    try_the_demo(&cluster)?;

    let [store] = cluster.stores()[..] else { panic!("there should be one store") };
    assert!(store.children()?.contains(&cluster.relay_pid()?));
    Ok(())
}

#[test]
fn dev_stops_postgres_under_its_clients_and_resumes_with_its_data() -> Result<()> {
    let (cluster, mut sql) = with_items(100)?;
    create_index(&mut sql)?;
    cluster.kill("store-1")?;
    cluster.restart("store-1")?;
    let mut client = cluster.sql()?;
    client.run("DELETE FROM items WHERE id <= 10; COMMIT; BEGIN; DELETE FROM items")?;

    assert!(cluster.signal_dev(Signal::SIGTERM)?.success());
    assert!(cluster.processes().iter().all(|process| !process.is_alive()));
    assert!(!cluster.dir().join("cluster.json").exists());
    assert!(cluster.logs().contains("database system is shut down"));
    cluster.restart_all()?;
    assert_eq!(cluster.http(0).get("/items/_count")?.ok()?["count"], 90);

    cluster.signal_dev(Signal::SIGKILL)?;
    cluster.restart_all()?;
    cluster.verify("items")
}

#[test]
fn dev_starts_standbys_that_follow_whichever_server_is_the_primary() -> Result<()> {
    let cluster = Cluster::options().postgres().nodes(1).standbys(2).start()?;
    assert_eq!(cluster.stores().len(), 3);
    cluster.sql()?.run("CREATE TABLE notes (id bigint); INSERT INTO notes VALUES (1)")?;
    assert!(cluster.signal_dev(Signal::SIGTERM)?.success());
    assert!(cluster.processes().iter().all(|process| !process.is_alive()));
    cluster.restart_all()?;

    let mut second = cluster.sql_on("store-2")?;
    let has_rows = |rows| format!("SELECT count(*) = {rows} FROM notes");
    wait_until(&mut second, &has_rows(1))?;
    cluster.kill("store-3")?;
    cluster.sql()?.run("INSERT INTO notes VALUES (2)")?;
    wait_until(&mut second, &has_rows(2))?;
    cluster.kill("store-1")?;
    assert_eq!(second.value("SELECT pg_promote(wait_seconds => 120)")?, "t");
    second.run("INSERT INTO notes VALUES (3)")?;
    cluster.restart("store-3")?;
    wait_until(&mut cluster.sql_on("store-3")?, &has_rows(3))
}

#[test]
fn postgres_shuts_down_while_a_commit_waits_for_a_silent_cluster() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    cluster.nodes().iter().try_for_each(|node| cluster.pause(&node.name))?;
    let writer = thread::spawn(move || sql.run("SET snapdex.timeout = '1h'; DELETE FROM items"));
    let waiting = "SELECT pid FROM pg_stat_activity \
        WHERE backend_type = 'client backend' AND wait_event_type = 'Extension'";
    let mut watcher = cluster.sql()?;
    wait_for("the commit to wait", || watcher.value(waiting))?;

    let store = cluster.process("store-1")?;
    kill(Pid::from_raw(store.pid()?), Signal::SIGINT)?;
    wait_for("PostgreSQL to end", || (!store.is_alive()).then_some(()).context("it runs on"))?;
    assert!(writer.join().unwrap().is_err());
    assert!(cluster.logs().contains("database system is shut down"));
    Ok(())
}

#[test]
fn dev_says_what_is_missing() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let dev = |pg_config: &std::path::Path| {
        let mut dev = Command::new(binary());
        dev.args(["dev", "--postgres", "--dir"]).arg(dir.path().join("data"));
        dev.env("PG_CONFIG", pg_config).env("SNAPDEX_EXTENSION", dir.path()).output()
    };
    let pg_config = dir.path().join("pg_config");
    assert_refused(dev(&pg_config)?, "PostgreSQL is not installed; run postgres/install");

    // Written by another process, or a fork of ours could hold it open as it is run.
    let write = r"printf '#!/bin/sh\npwd; pwd; pwd\n' | sed 's|pwd|echo '$PWD'|g' >pg_config";
    let script = format!("{write}; chmod +x pg_config; touch initdb");
    printed(Command::new("sh").args(["-c", &script]).current_dir(&dir).output()?)?;
    assert_refused(dev(&pg_config)?, "the snapdex extension is not installed");

    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    cluster.signal_dev(Signal::SIGTERM)?;
    assert_refused(cluster.command(&["dev", "--postgres"])?, "made without --postgres");
    assert_refused(cluster.command(&["dev", "--standbys=1"])?, "--standbys needs --postgres");
    Ok(())
}

#[test]
fn verify_reads_keys_bytewise_whatever_their_collation() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        r#"CREATE TABLE items (id text COLLATE "en-x-icu" PRIMARY KEY, name text, price bigint);
           INSERT INTO items SELECT chr(65 + n % 58) || n, 'a', n FROM generate_series(1, 25000) n"#,
    )?;
    sql.run(r#"SELECT snapdex.create_index('items', '{"settings": {"number_of_shards": 3}, "mappings":
        {"collation": "C", "properties": {"name": {"type": "text"}, "price": {"type": "long"}}}}')"#)?;
    assert!(printed(cluster.command(&["verify", "items"])?)?.contains("equal: 25,000 rows"));
    printed(cluster.command(&["rebuild", "items"])?)?;
    cluster.verify("items")
}

#[test]
fn rebuild_and_verify_find_the_indexed_table_in_any_schema() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    cluster.sql()?.run(
        r#"CREATE SCHEMA shop;
           CREATE TABLE shop.items (id bigint PRIMARY KEY, name text);
           CREATE TABLE public.items (LIKE shop.items);
           INSERT INTO shop.items VALUES (1, 'a')"#,
    )?;
    let mapping = r#"{"mappings": {"properties": {"name": {"type": "keyword"}}}}"#;
    cluster.sql()?.run(&format!("SELECT snapdex.create_index('shop.items', '{mapping}')"))?;
    for name in ["items", "shop.items"] {
        printed(cluster.command(&["rebuild", name])?)?;
    }
    assert!(printed(cluster.command(&["verify", "items"])?)?.contains("equal: 1 row"));
    Ok(())
}

#[test]
fn rebuild_takes_no_table_with_a_dot_in_its_name_for_one_in_a_schema() -> Result<()> {
    let cluster = Cluster::options().postgres().nodes(1).start()?;
    cluster.sql()?.run(
        r#"CREATE SCHEMA shop;
           CREATE TABLE "shop.items" (id bigint PRIMARY KEY, name text);
           SELECT snapdex.create_index('"shop.items"',
               '{"mappings": {"properties": {"name": {"type": "keyword"}}}}')"#,
    )?;
    assert!(!cluster.command(&["rebuild", "shop.items"])?.status.success());
    printed(cluster.command(&["rebuild", r#""shop.items""#])?).map(drop)
}

#[test]
fn verify_asks_for_fewer_rows_when_they_are_too_wide_for_a_node() -> Result<()> {
    let options = Cluster::options().postgres().env("SNAPDEX_REQUEST_MEMORY", "64");
    let cluster = options.start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE items (id bigint PRIMARY KEY, name text);
         INSERT INTO items SELECT n, repeat('x', 8000) FROM generate_series(1, 5000) n",
    )?;
    let mapping = r#"{"mappings": {"properties": {"name": {"type": "text"}}}}"#;
    sql.run(&format!("SELECT snapdex.create_index('items', '{mapping}')"))?;
    assert_eq!(cluster.http(0).post("/items/_search", r#"{"size": 5000}"#)?.status, 429);
    assert!(printed(cluster.command(&["verify", "items"])?)?.contains("equal: 5,000 rows"));
    Ok(())
}
