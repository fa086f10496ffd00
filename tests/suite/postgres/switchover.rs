//! A planned switchover to a standby at another address, by the steps in `docs/failover.md`, while
//! clients write and search.

use std::fs;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use snapdex_tests::{
    Cluster, Http, Sql, TWIN_PORTS, postgres_command, sql_password, sqlstate, wait_for,
};

use super::{create_index, wait_until, with_items};
use crate::command_line::printed;

const ROWS: u64 = 100;
/// The WAL's segments that the new primary writes, where `max_wal_size` is two.
const SEGMENTS: u64 = 12;
const PAUSE: Duration = Duration::from_millis(10);

/// Clients that follow the primary. Write number n adds the row `ROWS + n`, and moves 1 from one
/// row's price to another's.
#[derive(Default)]
struct Load {
    /// It names both servers, and takes the one that can be written.
    connection: String,
    is_over: AtomicBool,
    confirmed_writes: AtomicU64,
    sql_answers: AtomicU64,
    http_answers: AtomicU64,
}

impl Load {
    /// Repeats `step` on a session, which is opened again if the database gives an error.
    fn repeat(&self, step: impl Fn(&mut Sql) -> Result<()>) -> Result<()> {
        let mut session = None;
        while !self.is_over.load(SeqCst) {
            session = session.or_else(|| Sql::connect(&self.connection).ok());
            match session.as_mut().map(&step) {
                Some(Err(error)) if error.is::<postgres::Error>() => {
                    // The server is stopping, or the index is stale or has just been rebuilt.
                    let is_expected = |code| ["57P01", "57014", "42P01"].contains(&code);
                    ensure!(sqlstate(&error).is_none_or(is_expected), error);
                    session = None;
                }
                outcome => outcome.unwrap_or(Ok(()))?,
            }
            sleep(PAUSE);
        }
        Ok(())
    }

    /// A write whose outcome is unknown is tried again, and then adds no second row.
    fn write(&self) -> Result<()> {
        self.repeat(|sql| {
            let number = self.confirmed_writes.load(SeqCst) + 1;
            sql.run(&format!(
                "INSERT INTO items VALUES ({ROWS} + {number}, 'new', 0) ON CONFLICT DO NOTHING;
                 UPDATE items SET price = price + 1 WHERE id = 1 + {number} % {ROWS};
                 UPDATE items SET price = price - 1 WHERE id = 1 + {number} * 7 % {ROWS}"
            ))?;
            self.confirmed_writes.store(number, SeqCst);
            Ok(())
        })
    }

    fn search_by_sql(&self) -> Result<()> {
        self.repeat(|sql| {
            sql.checked_search("items", r#"{"size": 200}"#)?;
            self.sql_answers.fetch_add(1, SeqCst);
            Ok(())
        })
    }

    /// Each answer must have every write that was confirmed before, and no part of any other.
    fn search_by_http(&self, nodes: &[Http]) -> Result<()> {
        let body = r#"{"size": 0, "aggs": {"n": {"stats": {"field": "price"}}}}"#;
        for node in nodes.iter().cycle().take_while(|_| !self.is_over.load(SeqCst)) {
            let least = ROWS + self.confirmed_writes.load(SeqCst);
            let response = node.post("/items/_search?timeout=1s", body);
            let most = ROWS + self.confirmed_writes.load(SeqCst) + 1;
            if let Ok(answer) = response.and_then(|response| response.ok()) {
                let prices = &answer["aggregations"]["n"];
                let rows = prices["count"].as_u64().context("there is no count")?;
                ensure!((least..=most).contains(&rows), "{rows} rows, and not {least} to {most}");
                ensure!(prices["sum"].as_f64() == Some((1..=ROWS).sum::<u64>() as f64), "{prices}");
                self.http_answers.fetch_add(1, SeqCst);
            }
            sleep(PAUSE);
        }
        Ok(())
    }
}

/// Ends the load when it is dropped, so that a failed test does not wait for its clients.
struct EndOfLoad<'a>(&'a Load);

impl Drop for EndOfLoad<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, SeqCst);
    }
}

fn wait_for_more(what: &str, counter: &AtomicU64) -> Result<()> {
    let wanted = counter.load(SeqCst) + 10;
    wait_for(what, || {
        ensure!(counter.load(SeqCst) >= wanted, "there are too few");
        Ok(())
    })
}

fn wait_for_service(load: &Load) -> Result<()> {
    wait_for_more("writes", &load.confirmed_writes)?;
    wait_for_more("answers by SQL", &load.sql_answers)?;
    wait_for_more("answers by HTTP", &load.http_answers)
}

/// A connection string for one port of this machine, or for several with commas between.
fn login(ports: &str) -> String {
    let hosts = vec!["127.0.0.1"; ports.split(',').count()].join(",");
    format!("host={hosts} port={ports} user=postgres password={} dbname=postgres", sql_password())
}

/// Starts a standby with its own address in `snapdex.store`, and returns that and its port for SQL.
fn start_standby(cluster: &mut Cluster) -> Result<(String, String)> {
    let primary = cluster.process("store-1")?.clone();
    let dir = cluster.dir().join("twin-store-1");
    let mut copy = postgres_command("pg_basebackup");
    copy.args(["--checkpoint=fast", "--no-sync", "--write-recovery-conf", "--dbname"]);
    printed(copy.arg(cluster.connection_string()).arg("--pgdata").arg(dir.join("data")).output()?)?;
    fs::copy(primary.dir.join("store.conf"), dir.join("store.conf"))?;
    // It would first sync its files one by one, which can take minutes on a busy disk.
    let settings = dir.join("data/postgresql.auto.conf");
    fs::write(&settings, fs::read_to_string(&settings)? + "fsync = off\n")?;
    let own = format!("127.0.0.1:{}", primary.peer_port()? + TWIN_PORTS);
    let store = format!("store-1={own}");
    let address = cluster.start_twin("store-1", primary.flag("--nodes")?, &store)?;
    Ok((own, port_of(&address)?))
}

fn port_of(address: &str) -> Result<String> {
    Ok(address.rsplit_once(':').context("an address has a port")?.1.into())
}

fn switch_over(cluster: &Cluster, load: &Load, new_store: &str, new_port: &str) -> Result<()> {
    const IS_FOLLOWED: &str =
        "SELECT count(*) = 1 FROM pg_stat_replication WHERE state = 'streaming'";
    let old = cluster.process("store-1")?.clone();
    let mut new = wait_for("the standby to start", || Sql::connect(&login(new_port)))?;
    let mut sql = cluster.sql()?;
    wait_for("the standby to be enrolled", || {
        ensure!(cluster.status()?["database"]["standbys"][0] == new_store, "it is not");
        Ok(())
    })?;
    wait_for_service(load)?;

    // Stop the primary, and promote the standby. Writes go on at once.
    sql.run(&format!("ALTER SYSTEM SET primary_conninfo = '{}'", login(new_port)))?;
    kill(Pid::from_raw(old.pid()?), Signal::SIGINT)?;
    wait_for("the primary to stop", || {
        ensure!(!old.is_alive());
        Ok(())
    })?;
    assert_eq!(new.value("SELECT pg_promote(wait_seconds => 120)")?, "t");
    wait_for_more("writes to the new primary", &load.confirmed_writes)?;

    // Start the old primary as a standby.
    fs::write(old.dir.join("data/standby.signal"), "")?;
    cluster.restart("store-1")?;
    wait_until(&mut new, IS_FOLLOWED)?;

    // The index is rebuilt by itself, and the nodes need no restart.
    wait_for_service(load)?;

    let mut standby = cluster.sql()?;
    for _ in 0..SEGMENTS {
        new.run("SELECT pg_switch_wal()")?;
        new.run("CHECKPOINT")?;
        let end = new.value("SELECT pg_current_wal_lsn()")?;
        wait_until(&mut standby, &format!("SELECT pg_last_wal_replay_lsn() >= '{end}'"))?;
        standby.run("CHECKPOINT")?;
    }
    let kept: u64 =
        standby.value("SELECT count(*) FROM pg_ls_waldir() WHERE size > 1e6")?.parse()?;
    assert!(kept <= SEGMENTS / 2, "the old primary keeps {kept} segments of WAL");
    wait_for_service(load)
}

#[test]
fn writes_go_on_no_answer_is_wrong_and_the_old_primary_recycles_its_wal() -> Result<()> {
    let (mut cluster, mut sql) = with_items(ROWS)?;
    create_index(&mut sql)?;
    sql.run("ALTER SYSTEM SET min_wal_size = '32MB'")?;
    sql.run("ALTER SYSTEM SET max_wal_size = '32MB'")?;
    let (new_store, new_port) = start_standby(&mut cluster)?;
    let old_port = port_of(&cluster.process("store-1")?.address)?;
    let both = login(&format!("{old_port},{new_port}"));
    let load = &Load { connection: both + " target_session_attrs=read-write", ..Load::default() };
    let nodes = [0, 1, 2].map(|number| cluster.http(number));

    thread::scope(|scope| {
        let end = EndOfLoad(load);
        let clients = [
            scope.spawn(|| load.write()),
            scope.spawn(|| load.search_by_sql()),
            scope.spawn(|| load.search_by_http(&nodes)),
        ];
        let outcome = switch_over(&cluster, load, &new_store, &new_port);
        drop(end);
        clients.into_iter().try_for_each(|client| client.join().expect("a client panicked"))?;
        outcome
    })?;

    let mut new = Sql::connect(&login(&new_port))?;
    let rows = ROWS + load.confirmed_writes.load(SeqCst);
    assert_eq!(new.value("SELECT count(*) FROM items")?, rows.to_string());
    new.checked_search("items", r#"{"size": 10000}"#).map(drop)
}
