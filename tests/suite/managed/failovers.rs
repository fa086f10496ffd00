//! A successor takes the application's writes, whatever the connector was doing when it was promoted.

use std::time::Instant;

use super::movable_name::MovableName;
use super::setup::check_database;
use super::standbys::{
    accept_loss, await_replay, expect_no_stale_answer, promote, restart_with_hosts, set_database,
    write_once_accepted,
};
use super::*;

/// What the connector is waiting for on the old primary.
#[derive(Clone, Copy, Debug)]
enum Wait {
    Changes,
    /// Another connector has it.
    Lock,
    /// Its first commit waits for a synchronous standby that is gone.
    Commit,
    /// This table of its own is locked, so that it cannot install, open the log, claim or probe.
    Table(&'static str),
    /// A new slot waits for an open writer.
    Slot,
}

#[derive(Clone, Copy, Debug)]
enum OldPrimary {
    Dead,
    Silent,
    Alive,
}

const HAS_LEFT: &str =
    "SELECT count(*) = 0 FROM pg_stat_activity WHERE application_name = 'snapdex connector'";
const IS_BLOCKED: &str = "SELECT count(*) > 0 FROM pg_stat_activity
    WHERE application_name = 'snapdex connector' AND (wait_event_type = 'Lock' OR wait_event = 'SyncRep')";

fn with_standby() -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().nodes(1).managed().standbys(1).start()?;
    let mut sql = add_items(&cluster, 10)?;
    await_replay(&cluster, &mut sql, "store-2")?;
    Ok((cluster, sql))
}

/// Starts the connector, and returns once it waits so. It does until `sql` ends.
fn start_waiting(cluster: &Cluster, sql: &mut Sql, wait: Wait) -> Result<()> {
    let mut administrator = cluster.administrator("store-1")?;
    wait_until(&mut administrator, HAS_LEFT)?;
    await_replay(cluster, sql, "store-2")?;
    match wait {
        Wait::Changes => {}
        Wait::Lock => _ = sql.run("SELECT pg_advisory_lock(1936613478, 0)")?,
        Wait::Commit => cluster.configure("store-1", "synchronous_standby_names", "absent")?,
        Wait::Table(lock) => _ = sql.run(&format!("BEGIN; LOCK snapdex.{lock}"))?,
        Wait::Slot => {
            sql.run("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE plugin = 'pgoutput'")?;
            sql.run("BEGIN; SELECT pg_current_xact_id()")?;
        }
    }
    cluster.restart(CONNECTOR)?;
    match wait {
        Wait::Changes => wait_until_exact(cluster, sql),
        Wait::Lock => wait_for("the connector to stand by", || {
            ensure!(cluster.log(CONNECTOR)?.contains("stands by"));
            Ok(())
        }),
        Wait::Commit | Wait::Table(_) | Wait::Slot => wait_until(&mut administrator, IS_BLOCKED),
    }
}

/// Waits until the successor takes a write, which no search may then miss.
fn expect_takeover(cluster: &Cluster, successor: &mut Sql, case: &str) -> Result<()> {
    let began = Instant::now();
    write_once_accepted(successor, "DELETE FROM items WHERE id = 1")?;
    println!("{case}: writes resumed after {:.2} s", began.elapsed().as_secs_f64());
    expect_no_stale_answer(cluster, successor)?;
    // The connector may have logged an entry that the standby lacks.
    accept_loss(cluster)?;
    wait_until_exact(cluster, successor)
}

fn fail_over(wait: Wait, has_one_name: bool) -> Result<()> {
    for old_primary in [OldPrimary::Dead, OldPrimary::Silent, OldPrimary::Alive] {
        let (mut cluster, mut sql) = with_standby()?;
        let name = MovableName::leading_to(&cluster.process("store-1")?.address)?;
        cluster.kill(CONNECTOR)?;
        if has_one_name {
            set_database(
                &mut cluster,
                &format!("host=127.0.0.1 port={} user=postgres", name.port),
            )?;
        }
        start_waiting(&cluster, &mut sql, wait)?;
        match old_primary {
            OldPrimary::Dead => cluster.kill("store-1")?,
            OldPrimary::Silent => cluster.pause("store-1")?,
            OldPrimary::Alive => {}
        }
        let mut successor = promote(&cluster, "store-2")?;
        name.move_to(&cluster.process("store-2")?.address);
        let case = format!("{wait:?}, {old_primary:?}, one name: {has_one_name}");
        expect_takeover(&cluster, &mut successor, &case)?;
    }
    Ok(())
}

macro_rules! at_each_wait {
    ($($name:ident: $wait:expr,)*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn a_listed_successor_takes_writes() -> Result<()> {
                fail_over($wait, false)
            }

            #[test]
            fn a_successor_behind_the_primarys_name_takes_writes() -> Result<()> {
                fail_over($wait, true)
            }
        }
    )*};
}

at_each_wait! {
    while_it_serves: Wait::Changes,
    while_it_stands_by: Wait::Lock,
    while_it_commits: Wait::Commit,
    while_it_installs: Wait::Table("installation IN SHARE MODE"),
    while_it_opens_the_log: Wait::Table("log"),
    while_it_claims: Wait::Table("log IN SHARE MODE"),
    while_it_creates_its_slot: Wait::Slot,
    while_it_first_probes: Wait::Table("markings"),
}

/// If they were tried in turn, so many would take longer than the test waits.
#[test]
fn silent_hosts_do_not_keep_the_connector_from_the_successor() -> Result<()> {
    let (mut cluster, _) = with_standby()?;
    cluster.pause("store-1")?;
    restart_with_hosts(&mut cluster, &[&["store-1"; 15][..], &["store-2"]].concat())?;
    expect_takeover(&cluster, &mut promote(&cluster, "store-2")?, "dialling, Silent")
}

fn wait_for_red_health(cluster: &Cluster, reason: &str) -> Result<()> {
    wait_for(&format!("health to say {reason:?}"), || {
        let health = cluster.http(0).get("/_cluster/health")?.text;
        ensure!(health.contains(r#""red""#) && health.contains(reason), "{health}");
        Ok(())
    })
}

#[test]
fn a_successor_that_fails_a_check_takes_writes_and_is_searched_once_it_passes() -> Result<()> {
    let (cluster, mut sql) = with_standby()?;
    let setting = "max_slot_wal_keep_size";
    cluster.configure("store-2", setting, "-1")?;
    let (code, said) = check_database(&cluster.connection_string(), &[])?;
    let address = &cluster.process("store-2")?.address;
    let warning = format!("searches would stop if {address} were promoted. There, set {setting}");
    assert!(code == Some(0) && said.contains(&warning), "{said}");
    wait_for_status(&cluster, &warning)?;

    cluster.kill(CONNECTOR)?;
    await_replay(&cluster, &mut sql, "store-2")?;
    cluster.kill("store-1")?;
    cluster.restart(CONNECTOR)?;
    let mut successor = promote(&cluster, "store-2")?;
    write_once_accepted(&mut successor, "DELETE FROM items WHERE id = 1")?;
    wait_for_red_health(&cluster, setting)?;
    // Nothing was lost, so no operator has to adopt it.
    cluster.configure("store-2", setting, "1GB")?;
    wait_until_exact(&cluster, &mut successor)
}

#[test]
fn health_says_that_a_successor_refuses_writes() -> Result<()> {
    let (cluster, _) = with_standby()?;
    let mut rival = cluster.sql_on("store-2")?;
    rival.run("SELECT pg_advisory_lock(1936613478, 0)")?;
    let mut successor = promote(&cluster, "store-2")?;
    wait_for_red_health(&cluster, "takes no write to an indexed table")?;
    drop(rival);
    expect_takeover(&cluster, &mut successor, "after another connector")
}

#[test]
fn searches_are_refused_while_a_standby_has_been_restarted_as_a_primary() -> Result<()> {
    let (mut cluster, mut sql) = with_standby()?;
    cluster.kill("store-2")?;
    let standby = cluster.processes_mut().iter_mut().find(|it| it.name == "store-2").unwrap();
    std::fs::remove_file(standby.dir.join("data/standby.signal"))?;
    let flag = standby.command.iter().position(|it| it == "--standby-of").unwrap();
    standby.command.drain(flag..flag + 2);
    cluster.restart("store-2")?;
    wait_for("a write", || cluster.sql_on("store-2")?.run("DELETE FROM items"))?;
    wait_for_red_health(&cluster, "second primary")?;
    assert_refused(over_http(&cluster, None), 503, "second primary");
    compare(&mut sql)?;

    cluster.kill("store-2")?;
    wait_until_exact(&cluster, &mut sql)?;
    cluster.wait_for_green()
}

#[test]
fn ddl_is_fenced_if_the_role_may_create_an_event_trigger() -> Result<()> {
    let (cluster, mut sql) = with_standby()?;
    cluster.administrator("store-1")?.run("ALTER ROLE postgres SUPERUSER")?;
    sql.run(
        "CREATE TYPE grade AS ENUM ('a'); CREATE TABLE parts (id int PRIMARY KEY, grade grade) PARTITION BY LIST (id);
         CREATE TABLE one PARTITION OF parts FOR VALUES IN (1); SELECT snapdex.create_index('parts')",
    )?;
    cluster.kill(CONNECTOR).and_then(|()| cluster.restart(CONNECTOR))?;
    wait_until(&mut sql, "SELECT count(*) = 1 FROM pg_event_trigger")?;
    cluster.kill(CONNECTOR)?;
    await_replay(&cluster, &mut sql, "store-2")?;

    let mut successor = promote(&cluster, "store-2")?;
    successor
        .run("CREATE TABLE plain (id int); ALTER TABLE plain ADD more int; DROP TABLE plain")?;
    std::thread::scope(|scope| {
        for command in
            ["DROP TABLE one", "DROP TABLE items", "ALTER TYPE grade RENAME VALUE 'a' TO 'b'"]
        {
            let mut migration = cluster.sql_on("store-2").unwrap();
            scope.spawn(move || assert_fails(migration.run(command), "57014", "accept_timeline"));
        }
    });
    cluster.restart(CONNECTOR)?;
    write_once_accepted(&mut successor, "DROP TABLE one")
}

#[test]
fn otherwise_no_search_misses_ddl_on_a_host_that_answers() -> Result<()> {
    let (cluster, mut sql) = with_standby()?;
    wait_until_exact(&cluster, &mut sql)?;
    let mut administrator = cluster.administrator("store-2")?;
    administrator.run("SELECT pg_promote(wait => false)")?;
    wait_until(&mut administrator, "SELECT NOT pg_is_in_recovery()")?;
    administrator.run("DROP TABLE items")?;
    let response = cluster.http(0).get("/items/_count?timeout=1s")?;
    assert!([404, 503].contains(&response.status), "{}", response.text);
    Ok(())
}

#[test]
fn a_frozen_standby_stops_no_search() -> Result<()> {
    let (cluster, mut sql) = with_standby()?;
    cluster.pause("store-2")?;
    (0..200).try_for_each(|_| over_http(&cluster, None).map(drop))?;
    wait_until_exact(&cluster, &mut sql)
}

/// Patroni copies slots so.
#[test]
fn a_copy_of_the_slot_that_is_ahead_of_its_standby_skips_no_commit() -> Result<()> {
    let (cluster, mut sql) = with_standby()?;
    let filler = "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 4000000))";
    cluster.kill(CONNECTOR)?;
    wait_until(&mut sql, "SELECT NOT active FROM pg_replication_slots WHERE plugin = 'pgoutput'")?;
    await_replay(&cluster, &mut sql, "store-2")?;
    cluster.configure("store-2", "primary_conninfo", "")?;
    wait_until(&mut cluster.sql_on("store-2")?, "SELECT count(*) = 0 FROM pg_stat_wal_receiver")?;
    cluster.kill("store-2")?;
    sql.run(filler)?;
    // An idle connector leaves it at the last byte before the end of a record.
    let slot = sql.value(
        "SELECT (pg_replication_slot_advance(slot_name, pg_current_wal_flush_lsn() - 1)).slot_name
         FROM pg_replication_slots WHERE plugin = 'pgoutput'",
    )?;
    cluster.administrator("store-1")?.run("CHECKPOINT")?;
    cluster.kill("store-1")?;
    super::restores::run(
        &cluster,
        &format!("cp -a store-1/data/pg_replslot/{slot} store-2/data/pg_replslot"),
    )?;
    cluster.restart("store-2")?;
    wait_for("the standby", || cluster.sql_on("store-2"))?;

    let mut successor = promote(&cluster, "store-2")?;
    cluster.restart(CONNECTOR)?;
    write_once_accepted(&mut successor, "DELETE FROM items WHERE id = 1")?;
    successor.run(filler)?;
    wait_until_exact(&cluster, &mut successor)
}

#[test]
fn a_lock_on_our_schema_makes_no_logins_pile_up() -> Result<()> {
    let (cluster, mut sql) = with_standby()?;
    let mut administrator = cluster.administrator("store-1")?;
    let logins = "SELECT sessions FROM pg_stat_database WHERE datname = current_database()";
    let waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
    sql.run("BEGIN; ALTER SEQUENCE snapdex.accepted_timeline RENAME TO locked")?;
    let before: u64 = administrator.value(logins)?.parse()?;
    wait_for("the connector to log in twenty times", || {
        let stuck: u64 = administrator.value(waiting)?.parse()?;
        assert!(stuck < 10, "{stuck} backends wait for the lock");
        ensure!(administrator.value(logins)?.parse::<u64>()? >= before + 20);
        Ok(())
    })?;
    sql.run("ROLLBACK")?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_restored_dump_of_a_later_timeline_is_checked_before_it_is_claimed() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    cluster.kill(CONNECTOR)?;
    wait_until(&mut sql, HAS_LEFT)?;
    // Its lineage is 0, and its timeline 2.
    sql.run("SELECT setval('snapdex.accepted_timeline', 2)")?;
    cluster.configure("store-1", "max_slot_wal_keep_size", "-1")?;
    cluster.restart(CONNECTOR)?;
    wait_for_red_health(&cluster, "max_slot_wal_keep_size")?;
    assert_eq!(sql.value("SELECT last_value FROM snapdex.accepted_timeline")?, "2");
    Ok(())
}
