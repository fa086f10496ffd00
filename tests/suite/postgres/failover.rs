//! Which server the cluster follows: after a promotion, beside a deposed primary, and beside a copy.

use std::fs;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::json;
use snapdex_tests::{Cluster, Sql, TWIN_PORTS, postgres_command, sql_password, wait_for};

use super::{BODY, assert_fails, create_index, wait_until};
use crate::command_line::printed;

const PROMOTE: &str = "SELECT pg_promote(wait_seconds => 120)";

/// `items` has an index and 100 rows, which every standby has replayed.
pub(super) fn with_standbys(standbys: usize) -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().postgres().standbys(standbys).start()?;
    let sql = fill(&cluster, standbys)?;
    Ok((cluster, sql))
}

pub(super) fn fill(cluster: &Cluster, standbys: usize) -> Result<Sql> {
    let mut sql = cluster.sql_on("store-1")?;
    sql.run(
        "CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint);
         CREATE TABLE other (id bigint);
         INSERT INTO items SELECT generate_series(1, 100)",
    )?;
    create_index(&mut sql)?;
    let end = sql.value("SELECT pg_current_wal_lsn()")?;
    let replayed = format!("FROM pg_stat_replication WHERE replay_lsn >= '{end}'");
    wait_until(&mut sql, &format!("SELECT count(*) = {standbys} {replayed}"))?;
    wait_for_standbys(cluster, standbys)?;
    Ok(sql)
}

/// Waits until this many standbys could take over without a rebuild.
pub(super) fn wait_for_standbys(cluster: &Cluster, count: usize) -> Result<()> {
    wait_for("the standbys to be ready", || {
        let standbys = &cluster.status()?["replication"]["standbys"];
        let each = standbys.as_array().context("there is no list")?.iter();
        ensure!(each.filter(|it| it["can_take_over"] == true).count() == count, "{standbys}");
        Ok(())
    })
}

pub(super) fn promote(cluster: &Cluster, name: &str) -> Result<Sql> {
    let mut sql = cluster.sql_on(name)?;
    assert_eq!(sql.value(PROMOTE)?, "t");
    sql.run("SET snapdex.timeout = '100s'")?;
    Ok(sql)
}

pub(super) fn address(cluster: &Cluster, name: &str) -> Result<String> {
    Ok(format!("127.0.0.1:{}", cluster.process(name)?.peer_port()?))
}

/// Every node must come to count this many rows, and none may give another count meanwhile.
pub(super) fn expect_only_count(cluster: &Cluster, rows: u64) -> Result<()> {
    (0..cluster.nodes().len()).try_for_each(|node| {
        let count = || cluster.http(node).get("/items/_count?timeout=1s")?.ok();
        assert_eq!(wait_for("an answer", count)?["count"], rows);
        Ok(())
    })
}

pub(super) fn wait_for_record(cluster: &Cluster, holder: &str, standbys: &[&str]) -> Result<()> {
    wait_for("the record", || {
        let record = &cluster.status()?["database"];
        ensure!(
            record["holder"] == json!([holder]) && record["standbys"] == json!(standbys),
            "{record}"
        );
        Ok(())
    })
}

/// Starts a base backup of `store-1` beside it, with `settings`. Its `snapdex.store` is `address`.
pub(super) fn start_backup(
    cluster: &mut Cluster,
    address: &str,
    flags: &[&str],
    settings: &str,
) -> Result<Sql> {
    let primary = cluster.process("store-1")?.clone();
    let dir = cluster.dir().join("twin-store-1");
    let mut copy = postgres_command("pg_basebackup");
    copy.args(["--checkpoint=fast", "--no-sync", "--dbname", &cluster.connection_string()]);
    printed(copy.args(flags).arg("--pgdata").arg(dir.join("data")).output()?)?;
    fs::copy(primary.dir.join("store.conf"), dir.join("store.conf"))?;
    start_twin(cluster, address, settings)
}

/// The same for a copy that has been made already.
pub(super) fn start_twin(cluster: &mut Cluster, address: &str, settings: &str) -> Result<Sql> {
    let primary = cluster.process("store-1")?.clone();
    // It would first sync its files one by one, which can take minutes on a busy disk.
    let file = cluster.dir().join("twin-store-1/data/postgresql.auto.conf");
    fs::write(&file, format!("{}fsync = off\n{settings}\n", fs::read_to_string(&file)?))?;
    let store = format!("store-1={address}");
    let sql = cluster.start_twin("store-1", primary.flag("--nodes")?, &store)?;
    let (host, port) = sql.rsplit_once(':').context("an address has a port")?;
    let login = format!("host={host} port={port} user=postgres password={}", sql_password());
    wait_for("the backup to start", || Sql::connect(&login))
}

pub(super) fn twin_address(cluster: &Cluster) -> Result<String> {
    Ok(format!("127.0.0.1:{}", cluster.process("store-1")?.peer_port()? + TWIN_PORTS))
}

#[test]
fn a_promotion_deposes_a_primary_that_lives_on() -> Result<()> {
    let (cluster, mut old) = with_standbys(1)?;
    let mut open = cluster.sql_on("store-1")?;
    open.run("BEGIN; DELETE FROM items WHERE id = 100")?;
    let mut new = promote(&cluster, "store-2")?;
    new.run("DELETE FROM items WHERE id <= 40")?;
    expect_only_count(&cluster, 60)?;

    assert_fails(open.run("COMMIT"), "57014", "");
    wait_for("the old primary to know", || {
        let refusal = old.run("DELETE FROM items WHERE id = 99").expect_err("it has committed");
        ensure!(format!("{refusal:?}").contains("snapdex adopt"), refusal);
        Ok(())
    })?;
    assert_fails(old.search("items", "{}"), "57014", "deposed");
    assert_fails(old.run("SELECT snapdex.rebuild_index('items')"), "57014", "deposed");
    old.run("INSERT INTO other VALUES (1)")?;
    assert_eq!(old.value("SELECT count(*) FROM items")?, "100");

    // Nobody's word lets it write again.
    let detach = ["detach", &address(&cluster, "store-1")?, "--only-primary"];
    ensure!(printed(cluster.command(&detach)?).unwrap_err().to_string().contains("deposed"));
    let start_over = "SET snapdex.only_primary = on; SELECT snapdex.start_over()";
    assert_fails(old.run(start_over), "57014", "deposed");
    assert_fails(old.run("DELETE FROM items WHERE id > 10"), "57014", "deposed");
    new.run("DELETE FROM items WHERE id = 41")?;
    expect_only_count(&cluster, 59)?;
    assert_eq!(new.checked_search("items", "{}")?["hits"]["total"]["value"], 59);
    Ok(())
}

#[test]
fn a_crashed_primary_comes_back_deposed_and_the_other_standby_can_take_over_next() -> Result<()> {
    let (cluster, _) = with_standbys(2)?;
    let [second, third] = [address(&cluster, "store-2")?, address(&cluster, "store-3")?];
    cluster.kill("store-3")?;
    cluster.kill("store-1")?;
    promote(&cluster, "store-2")?.run("DELETE FROM items WHERE id <= 40")?;
    cluster.restart("store-1")?;
    let mut old = cluster.sql_on("store-1")?;
    old.run("SET snapdex.timeout = '100s'")?;
    assert_fails(old.run("DELETE FROM items WHERE id = 99"), "57014", "deposed");
    expect_only_count(&cluster, 60)?;

    cluster.restart("store-3")?;
    wait_for_record(&cluster, &second, &[&third])?;
    wait_until(&mut cluster.sql_on("store-3")?, "SELECT count(*) = 60 FROM items")?;
    cluster.kill("store-2")?;
    promote(&cluster, "store-3")?.run("DELETE FROM items WHERE id <= 50")?;
    expect_only_count(&cluster, 50)?;
    wait_for_record(&cluster, &third, &[])
}

#[test]
fn a_promoted_standby_waits_for_the_map_unless_it_is_told_not_to() -> Result<()> {
    let (cluster, mut old) = with_standbys(1)?;
    old.run("CREATE TABLE spare (LIKE items INCLUDING ALL)")?;
    old.run(&format!("SELECT snapdex.create_index('spare', '{BODY}')"))?;
    old.run("BEGIN; DELETE FROM items WHERE id = 40; PREPARE TRANSACTION 'doubt'")?;
    wait_until(
        &mut cluster.sql_on("store-2")?,
        &format!(
            "SELECT pg_last_wal_replay_lsn() >= '{}'",
            old.value("SELECT pg_current_wal_flush_lsn()")?
        ),
    )?;
    cluster.nodes().iter().try_for_each(|node| cluster.pause(&node.name))?;
    cluster.kill("store-1")?;
    let mut new = promote(&cluster, "store-2")?;
    new.run("INSERT INTO other VALUES (1)")?;
    wait_for("a refusal that says why", || {
        let write = new.run("SET LOCAL snapdex.timeout = '3s'; DELETE FROM items WHERE id = 1");
        ensure!(
            format!("{:?}", write.expect_err("it has committed")).contains("grant it the epoch")
        );
        Ok(())
    })?;

    // These need no relay, but the old primary could go on answering without them too.
    new.run("SET snapdex.timeout = '300ms'")?;
    assert_fails(new.run("COMMIT PREPARED 'doubt'"), "57014", "grant it the epoch");
    for statement in [
        "DROP TABLE spare",
        "SELECT snapdex.drop_index('spare')",
        "DELETE FROM snapdex.indexes",
        "TRUNCATE snapdex.indexes",
    ] {
        assert_fails(new.run(statement), "57014", "grant it the epoch");
    }
    new.run("SET snapdex.timeout = '100s'")?;

    new.run("ALTER SYSTEM SET snapdex.only_primary = on")?;
    new.run("ALTER SYSTEM SET snapdex.takeover_wait = '1s'")?;
    new.run("SELECT pg_reload_conf()")?;
    new.run("COMMIT PREPARED 'doubt'")?;
    new.run("DELETE FROM items WHERE id <= 40")?;
    assert_fails(new.search("items", "{}"), "57014", "stale");
    cluster.nodes().iter().try_for_each(|node| cluster.resume(&node.name))?;
    expect_only_count(&cluster, 60)
}

#[test]
fn a_promoted_standby_cannot_drop_the_extension_without_the_epoch() -> Result<()> {
    let (cluster, _) = with_standbys(1)?;
    cluster.nodes().iter().try_for_each(|node| cluster.pause(&node.name))?;
    let mut new = promote(&cluster, "store-2")?;
    new.run("SET snapdex.timeout = '300ms'")?;
    assert_fails(new.run("DROP EXTENSION snapdex CASCADE"), "57014", "");
    Ok(())
}

#[test]
fn a_prepared_writer_holds_back_only_its_own_tables_rebuild() -> Result<()> {
    let (cluster, mut sql) = with_standbys(0)?;
    // It is rebuilt first.
    sql.run("CREATE TABLE busy (LIKE items INCLUDING ALL)")?;
    sql.run(&format!("SELECT snapdex.create_index('busy', '{BODY}')"))?;
    sql.run("BEGIN; INSERT INTO busy VALUES (1); PREPARE TRANSACTION 'doubt'")?;
    sql.run("SET snapdex.timeout = '100s'")?;
    sql.run("SELECT snapdex.start_over()")?;
    expect_only_count(&cluster, 100)?;
    sql.run("COMMIT PREPARED 'doubt'")?;
    let count = wait_for("an answer", || cluster.http(0).get("/busy/_count?timeout=1s")?.ok())?;
    assert_eq!(count["count"], 1);
    Ok(())
}

/// That is how Patroni restarts its leader.
#[test]
fn a_primary_that_is_restarted_as_a_standby_and_promoted_keeps_its_indexes() -> Result<()> {
    let (cluster, mut sql) = with_standbys(0)?;
    let cluster = cluster.forbidding_rebuilds();
    sql.run("DELETE FROM items WHERE id <= 40")?;
    let store = cluster.process("store-1")?;
    kill(Pid::from_raw(store.pid()?), Signal::SIGQUIT)?;
    wait_for("PostgreSQL to stop", || (!store.is_alive()).then_some(()).context("it runs on"))?;
    fs::write(store.dir.join("data/standby.signal"), "")?;
    cluster.restart("store-1")?;
    wait_until(&mut cluster.sql()?, "SELECT count(*) = 0 FROM pg_replication_slots")?;
    promote(&cluster, "store-1")?;
    expect_only_count(&cluster, 60)
}

#[test]
fn a_restarted_primary_needs_no_node_to_give_its_indexes_up() -> Result<()> {
    let (cluster, _) = with_standbys(0)?;
    cluster.processes().iter().try_for_each(|process| cluster.kill(&process.name))?;
    cluster.restart("store-1")?;
    let mut sql = cluster.sql()?;
    wait_for("a refusal that says what to do", || {
        let write = sql.run("SET LOCAL snapdex.timeout = '1s'; DELETE FROM items");
        ensure!(format!("{:?}", write.expect_err("it has committed")).contains("start_over"));
        Ok(())
    })?;
    sql.run("SET snapdex.timeout = '100s'")?;
    sql.run("SELECT snapdex.start_over()")?;
    sql.run("DELETE FROM items WHERE id <= 40")?;
    cluster.nodes().iter().try_for_each(|node| cluster.restart(&node.name))?;
    expect_only_count(&cluster, 60)
}

/// It has production's settings and secret. Only the address that it binds differs, as on another host.
#[test]
fn a_staging_copy_takes_writes_and_never_touches_productions_indexes() -> Result<()> {
    let (cluster, mut live) = with_standbys(0)?;
    let mut cluster = cluster.forbidding_rebuilds();
    let production = address(&cluster, "store-1")?;
    let before = cluster.status()?["database"].clone();
    let listen = format!("snapdex.listen = '{}'", twin_address(&cluster)?);
    let mut staging = start_backup(&mut cluster, &production, &[], &listen)?;
    staging.run("SET snapdex.timeout = '100s'")?;

    staging.run("DELETE FROM items WHERE id <= 90")?;
    assert_fails(staging.search("items", "{}"), "57014", "stale");
    assert_fails(staging.run("SELECT snapdex.rebuild_index('items')"), "57014", "snapdex adopt");
    staging.run("SELECT snapdex.start_over()")?;
    staging.run("SELECT snapdex.drop_index('items')")?;
    assert_fails(create_index(&mut staging), "57014", "snapdex adopt");

    live.run("DELETE FROM items WHERE id <= 40")?;
    expect_only_count(&cluster, 60)?;
    assert_eq!(cluster.status()?["database"], before);
    cluster.verify("items")
}

#[test]
fn a_standby_that_is_not_enrolled_is_named_and_needs_adopting_after_its_promotion() -> Result<()> {
    let (mut cluster, _) = with_standbys(0)?;
    let own = twin_address(&cluster)?;
    // It can enrol only once it has the secret.
    let secret = cluster.dir().join("twin-store-1/later-secret");
    let setting = "snapdex.secret_file = '../later-secret'";
    let mut standby = start_backup(&mut cluster, &own, &["--write-recovery-conf"], setting)?;
    wait_for("the status to name it", || {
        let problems = cluster.status()?["problems"].to_string();
        ensure!(problems.contains("the standby at 127.0.0.1") && problems.contains("not enrolled"));
        Ok(())
    })?;

    cluster.kill("store-1")?;
    assert_eq!(standby.value(PROMOTE)?, "t");
    fs::hard_link(secret.with_file_name("secret"), secret)?;
    standby.run("SET snapdex.timeout = '100s'")?;
    assert_fails(standby.run("DELETE FROM items WHERE id <= 40"), "57014", "not enrolled");
    assert_fails(standby.run("SELECT snapdex.start_over()"), "57014", "snapdex.only_primary");
    standby.run("SET snapdex.only_primary = on; SELECT snapdex.start_over()")?;
    standby.run("DELETE FROM items WHERE id <= 40")?;
    assert_ne!(cluster.http(0).get("/items/_count?timeout=1s")?.status, 200);
    wait_for("the status to stop advising its adoption", || {
        let problems = cluster.http(0).get("/_status")?.ok()?["problems"].to_string();
        ensure!(!problems.contains(&own), problems);
        Ok(())
    })?;
    printed(cluster.command(&["adopt", &own, "--accept-loss"])?)?;
    expect_only_count(&cluster, 60)
}

#[test]
fn an_enrolled_standby_does_not_hide_the_one_that_it_streams_from() -> Result<()> {
    let (mut cluster, mut primary) = with_standbys(1)?;
    let own = twin_address(&cluster)?;
    let setting = "snapdex.secret_file = 'missing'";
    let mut middle = start_backup(&mut cluster, &own, &["--write-recovery-conf"], setting)?;
    let port = middle.value("SHOW port")?;
    let upstream = format!("host=127.0.0.1 port={port} user=postgres password={}", sql_password());
    let mut enrolled = cluster.sql_on("store-2")?;
    enrolled.run(&format!("ALTER SYSTEM SET primary_conninfo = '{upstream}'"))?;
    enrolled.run("SELECT pg_reload_conf()")?;
    for sql in [&mut middle, &mut primary] {
        wait_until(sql, "SELECT count(*) = 1 FROM pg_stat_replication WHERE state = 'streaming'")?;
    }
    let pid = primary.value("SELECT pid FROM pg_stat_replication")?;
    wait_for("the status to name only it", || {
        let problems = cluster.status()?["problems"].to_string();
        ensure!(problems.contains(&format!("pid {pid} ")), problems);
        ensure!(problems.matches("not enrolled").count() == 1, problems);
        Ok(())
    })
}

#[test]
fn a_standby_that_takes_over_without_the_last_commits_says_so() -> Result<()> {
    let (cluster, mut sql) = with_standbys(1)?;
    wait_for_record(&cluster, &address(&cluster, "store-1")?, &[&address(&cluster, "store-2")?])?;
    assert_eq!(cluster.status()?["database"]["has_lost_commits"], false);
    cluster.kill("store-2")?;
    sql.run("DELETE FROM items WHERE id <= 40")?;
    // A restart makes a floor that comes after that commit.
    cluster.kill("store-1").and_then(|()| cluster.restart("store-1"))?;
    expect_only_count(&cluster, 60)?;
    cluster.kill("store-1")?;

    cluster.restart("store-2")?;
    promote(&cluster, "store-2")?;
    expect_only_count(&cluster, 100)?;
    assert_eq!(cluster.status()?["database"]["has_lost_commits"], true);
    ensure!(cluster.log("store-2")?.contains("ANY COMMITS THAT ONLY THAT ONE HAS ARE LOST"));
    Ok(())
}
