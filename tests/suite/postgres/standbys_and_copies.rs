//! Copies of the database: a standby, a promoted standby, and a restored dump. The catalogue of each says
//! that there is an index, and none of them may use it.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use snapdex_tests::{Cluster, FaultShim, Sql, postgres_command, wait_for};

use super::databases::{connect, total, total_over_http};
use super::{assert_fails, create_index, wait_until, with_items};
use crate::command_line::printed;

/// Puts a standby in the server's place, which lacks the server's last commit.
fn fail_over_to_a_standby(cluster: &Cluster, sql: &mut Sql) -> Result<()> {
    let dir = &cluster.process("store-1")?.dir;
    let mut copy = postgres_command("pg_basebackup");
    copy.args(["--checkpoint=fast", "--no-sync", "--dbname", &cluster.connection_string()]);
    printed(copy.arg("--pgdata").arg(dir.join("standby")).output()?)?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    assert_eq!(cluster.http(0).get("/items/_count")?.ok()?["count"], 9);

    cluster.kill("store-1")?;
    fs::remove_dir_all(dir.join("data"))?;
    fs::rename(dir.join("standby"), dir.join("data"))?;
    fs::write(dir.join("data/standby.signal"), "")?;
    cluster.restart("store-1")
}

#[test]
fn a_standby_refuses_until_it_is_promoted_and_the_index_is_built_again() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    fail_over_to_a_standby(&cluster, &mut sql)?;

    let mut sql = cluster.sql()?;
    assert_eq!(sql.value("SELECT count(*) FROM items")?, "10");
    assert_fails(sql.search("items", "{}"), "57014", "primary");
    assert_fails(sql.run("SELECT snapdex.snapshot()"), "0A000", "primary");

    assert_eq!(sql.value("SELECT pg_promote()")?, "t");
    sql.run("DELETE FROM items WHERE id IN (2, 3)")?;
    assert_fails(sql.search("items", "{}"), "57014", "rebuild_index");
    let fresh = cluster.http(0).get("/items/_count?timeout=2s")?;
    assert_ne!(fresh.status, 200, "{}", fresh.text);

    sql.run("SELECT snapdex.rebuild_index('items')")?;
    sql.run("DELETE FROM items WHERE id = 4")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 7);
    cluster.verify("items")
}

#[test]
fn a_promoted_standby_that_lacks_its_primarys_address_takes_writes_on_an_operators_word()
-> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    // No machine has this address, which is reserved for documentation.
    sql.run("ALTER SYSTEM SET snapdex.listen = '192.0.2.9:9650'")?;
    fail_over_to_a_standby(&cluster, &mut sql)?;

    let mut sql = cluster.sql()?;
    assert_eq!(sql.value("SELECT pg_promote()")?, "t");
    assert_fails(sql.run("SET LOCAL snapdex.timeout = '1s'; DELETE FROM items"), "57014", "");
    sql.run("SET snapdex.only_primary = on; SELECT snapdex.start_over()")?;
    sql.run("DELETE FROM items WHERE id IN (2, 3)")?;
    assert_fails(sql.search("items", "{}"), "57014", "rebuild_index");
    assert_fails(sql.run("SELECT snapdex.rebuild_index('items')"), "57014", "snapdex.listen");
    Ok(())
}

#[test]
fn a_primary_that_becomes_a_standby_gives_up_its_slot() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    cluster.kill("store-1")?;
    fs::write(cluster.process("store-1")?.dir.join("data/standby.signal"), "")?;
    cluster.restart("store-1")?;
    let mut sql = cluster.sql()?;
    wait_until(&mut sql, "SELECT count(*) = 0 FROM pg_replication_slots")?;

    assert_eq!(sql.value("SELECT pg_promote()")?, "t");
    sql.run("SELECT snapdex.rebuild_index('items')")?;
    cluster.verify("items")
}

#[test]
fn an_upgraded_server_takes_writes_and_is_indexed_again() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    let programs = sql.value("SELECT setting FROM pg_config WHERE name = 'BINDIR'")?;
    let extension = sql
        .value("SELECT substring(current_setting('dynamic_library_path') FROM '.*?/extension')")?;
    let store = cluster.process("store-1")?;
    kill(Pid::from_raw(store.pid()?), Signal::SIGINT)?;
    wait_for("PostgreSQL to stop", || {
        ensure!(!store.is_alive());
        Ok(())
    })?;

    // The server's user may be unable to reach the cluster's folder by its path.
    let work = tempfile::tempdir()?;
    for name in ["data", "extension", "store.conf"] {
        printed(Command::new("cp").arg("-a").arg(store.dir.join(name)).arg(work.path()).output()?)?;
    }
    let settings = work.path().join("store.conf");
    let moved = work.path().join("extension").display().to_string();
    let secret = work.path().join("secret");
    fs::copy(cluster.secret_file(), &secret)?;
    let owner = fs::metadata(store.dir.join("data"))?;
    for path in [work.path(), &secret, &settings] {
        chown(path, Some(owner.uid()), Some(owner.gid()))?;
    }
    let text = fs::read_to_string(&settings)?.replace(&extension, &moved);
    fs::write(&settings, format!("{text}snapdex.secret_file = '{}'\n", secret.display()))?;
    let run = |program: &str, arguments: &str| {
        let mut command = Command::new(format!("{programs}/{program}"));
        command.args(arguments.split(' ')).args(["--username=postgres", "--no-sync"]);
        let output = command.current_dir(&work).uid(owner.uid()).gid(owner.gid()).output()?;
        printed(output.clone()).map_err(|error| error.context(format!("{output:?}")))
    };
    run("initdb", "--pgdata=new --locale=C --encoding=UTF8 --auth=trust")?;
    let [old, new] = ["data", "new"].map(|name| work.path().join(name));
    fs::copy(old.join("postgresql.conf"), new.join("postgresql.conf"))?;
    fs::copy(new.join("pg_hba.conf"), old.join("pg_hba.conf"))?;
    run("pg_upgrade", &format!("-b {programs} -B {programs} -d data -D new"))?;

    fs::remove_dir_all(store.dir.join("data"))?;
    printed(Command::new("mv").arg(new).arg(store.dir.join("data")).output()?)?;
    cluster.restart("store-1")?;
    let mut sql = cluster.sql()?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    assert_fails(sql.search("items", "{}"), "57014", "rebuild_index");
    sql.run("SELECT snapdex.rebuild_index('items')")?;
    assert_eq!(sql.search("items", "{}")?["hits"]["total"]["value"], 9);
    Ok(())
}

#[test]
fn a_restored_dump_takes_writes_and_is_indexed_again() -> Result<()> {
    let (source, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("DROP FUNCTION snapdex.scan")?;
    let cluster = Cluster::options().postgres().start()?;
    cluster.sql()?.run("DROP SCHEMA snapdex CASCADE")?;
    let from = source.connection_string();
    let to = cluster.connection_string();
    let restore = format!("pg_dump '{from}' | psql -X --set=ON_ERROR_STOP=1 '{to}'");
    printed(postgres_command("bash").args(["-o", "pipefail", "-c", &restore]).output()?)?;

    let mut sql = cluster.sql()?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    assert_eq!(wait_for("a build", || total(&mut sql, "items"))?, 9);
    sql.run("DELETE FROM items WHERE id = 2")?;
    assert_eq!(sql.search("items", "{}")?["hits"]["total"]["value"], 8);
    cluster.verify("items")
}

/// Copies the served database, changes the original, and replaces it with the copy.
fn replace_with_an_older_copy(options: &str) -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    drop(sql);
    let mut admin = Sql::connect(&format!("{} dbname=template1", cluster.connection_string()))?;
    admin.run("SET allow_system_table_mods = on")?;
    admin.run("CREATE DATABASE copy TEMPLATE postgres")?;
    cluster.sql()?.run("DELETE FROM items WHERE id = 1")?;
    admin.run("DROP DATABASE postgres")?;
    admin.run(&format!("CREATE DATABASE postgres TEMPLATE copy {options}"))?;
    connect(&cluster, "copy")?.run("DELETE FROM items WHERE id <= 2")?;

    let mut sql = cluster.sql()?;
    assert_eq!(total_over_http(&cluster, "items")?, 10);
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 10);
    Ok(())
}

#[test]
fn a_database_that_is_replaced_by_its_copy_has_the_rows_of_the_copy() -> Result<()> {
    replace_with_an_older_copy("")
}

#[test]
fn a_database_that_is_replaced_under_the_same_oid_has_the_rows_of_the_copy() -> Result<()> {
    replace_with_an_older_copy("OID 5")
}

#[test]
fn data_that_is_restored_into_its_own_database_leaves_one_exact_index() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    let connection = cluster.connection_string();
    let folder = tempfile::tempdir()?;
    let dump = folder.path().join("dump.sql");
    printed(
        postgres_command("pg_dump").args(["--data-only", &connection, "-f"]).arg(&dump).output()?,
    )?;

    for _ in 0..2 {
        sql.run("TRUNCATE items")?;
        sql.run("VACUUM")?;
        let mut restore = postgres_command("psql");
        restore.args(["-X", "--set=ON_ERROR_STOP=1", &connection, "-f"]);
        printed(restore.arg(&dump).output()?)?;
        assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 10);
    }
    sql.run("TRUNCATE items")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 0);
    assert_eq!(sql.value("SELECT count(*) FROM snapdex.indexes")?, "1");
    cluster.verify("items")
}

/// A new feed's positions begin at the clock's time.
#[test]
fn a_new_server_builds_although_the_clock_of_the_last_was_ahead() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().nodes(1).postgres()).start()?;
    let mut positions = Vec::new();
    for ahead_seconds in [365 * 24 * 3600, 0] {
        cluster.kill("store-1").and_then(|()| cluster.wipe("store-1"))?;
        machines.set_clock("store-1", ahead_seconds)?;
        cluster.restart("store-1")?;
        let mut sql = cluster.sql()?;
        sql.run("CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint)")?;
        sql.run("INSERT INTO items VALUES (1, 'apple', 10)")?;
        wait_for("a build", || create_index(&mut sql))?;
        let answer = wait_for("an answer", || sql.search("items", "{}"))?;
        assert_eq!(answer["hits"]["total"]["value"], 1);
        positions.push(wait_for("a position", || {
            cluster.status()?["position"].as_u64().context("none")
        })?);
    }
    assert!(positions[0] > positions[1], "the clock was not ahead");
    Ok(())
}

#[test]
fn another_extensions_internal_trigger_is_not_taken_for_ours() -> Result<()> {
    let (cluster, mut sql) = with_items(0)?;
    sql.run("CREATE DATABASE other")?;
    let mut other = Sql::connect(&format!("{} dbname=other", cluster.connection_string()))?;
    other.run(
        "CREATE TABLE items (id bigint PRIMARY KEY);
         CREATE TRIGGER theirs BEFORE UPDATE ON items
             FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger('theirs');
         UPDATE pg_trigger SET tgisinternal = true WHERE tgname = 'theirs'",
    )?;
    other.run("INSERT INTO items VALUES (1)").map(drop)
}

#[test]
fn an_argument_that_is_not_utf8_is_refused() -> Result<()> {
    let (cluster, mut sql) = with_items(0)?;
    sql.run("CREATE DATABASE latin TEMPLATE template0 ENCODING LATIN1")?;
    let mut latin = Sql::connect(&format!("{} dbname=latin", cluster.connection_string()))?;
    latin.run("CREATE EXTENSION snapdex")?;
    assert_fails(latin.search("café", "{}"), "0A000", "UTF-8");
    Ok(())
}
