//! Random commands on partitions, while other sessions write the table and compare it with its index.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use snapdex_tests::{Cluster, Sql, expect_same_answer, seeds, sqlstate, wait_for};

use super::{create_index, wait_until};

const ZONES: u32 = 6;
const KINDS_OF_COMMANDS: usize = 8;
/// A run lasts until each kind of command has been committed this often, and this many searches
/// have been answered.
const COMMANDS_PER_KIND: usize = 8;
const ANSWERS: usize = 100;

const SEARCH: &str = r#"{"size": 1000, "query": {"match": {"name": "a b c"}},
    "aggs": {"takings": {"sum": {"field": "price"}}}}"#;

/// How PostgreSQL refuses a command that has lost a race, or whose partition is not in the state for it.
const CONFLICTS: [&str; 8] =
    ["23505", "23514", "40001", "40P01", "42809", "42P01", "42P07", "55000"];

/// A commit becomes visible before other sessions' caches hear of it, and releases its locks after
/// that. In between, PostgreSQL can plan a query with the partitions from before it.
const VISIBLE_COMMITS_HAVE_ENDED: &str = "SELECT NOT EXISTS (SELECT FROM pg_locks WHERE granted
    AND pg_visible_in_snapshot(transactionid::text::xid8, pg_current_snapshot()))";

#[derive(Default)]
struct Progress {
    commands: [AtomicUsize; KINDS_OF_COMMANDS],
    answers: AtomicUsize,
    has_failed: AtomicBool,
}

type Step = fn(&mut Sql, &mut StdRng, &Progress) -> Result<()>;

#[test]
fn partitions_come_and_go_under_load_without_a_rebuild() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE items (id bigint, zone int, name text, price bigint, PRIMARY KEY (id, zone))
         PARTITION BY LIST (zone)",
    )?;
    create_index(&mut sql)?;
    let built = generation(&cluster)?;
    for seed in seeds(0..1) {
        let progress = &Progress::default();
        let steps: [Step; 7] = [write, write, write, alter, alter, compare, compare];
        thread::scope(|scope| {
            let sessions = Vec::from_iter((seed * 100..).zip(steps).map(|(seed, step)| {
                let sql = cluster.sql();
                scope.spawn(move || {
                    let outcome = sql.and_then(|sql| repeat(sql, step, seed, progress));
                    outcome.inspect_err(|_| progress.has_failed.store(true, SeqCst))
                })
            }));
            sessions.into_iter().try_for_each(|session| session.join().unwrap())
        })?;
        cluster.verify("items")?;
    }
    assert_eq!(generation(&cluster)?, built);
    Ok(())
}

#[test]
fn a_partition_whose_changes_would_not_fit_costs_a_rebuild() -> Result<()> {
    let cluster = Cluster::options().postgres().env("SNAPDEX_CHANGE_MEMORY", "2").start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint) PARTITION BY RANGE (id);
         CREATE TABLE small PARTITION OF items FOR VALUES FROM (MINVALUE) TO (1);
         INSERT INTO items VALUES (0);
         CREATE TABLE large (LIKE items)",
    )?;
    create_index(&mut sql)?;
    wait_for("the relay to learn the nodes' limit", || {
        let outcome = sql.run("BEGIN; INSERT INTO items SELECT generate_series(-40000, -1); SELECT snapdex.snapshot()");
        sql.run("ROLLBACK")?;
        ensure!(outcome.is_err_and(|it| sqlstate(&it) == Some("53000")), "it was not refused");
        Ok(())
    })?;
    let mut run = |command: &str, rows: u64| {
        let before = generation(&cluster)?;
        sql.run(command)?;
        let found = sql.search("items", r#"{"size": 0, "track_total_hits": true}"#)?;
        ensure!(found["hits"]["total"]["value"] == rows, "after {command}: {found}");
        Ok(generation(&cluster)? != before)
    };
    let fill = "INSERT INTO large SELECT generate_series(1, 30000)";
    let attach = "ALTER TABLE items ATTACH PARTITION large FOR VALUES FROM (1) TO (MAXVALUE)";
    run(fill, 1)?;
    for removal in ["DETACH PARTITION large CONCURRENTLY", "DETACH PARTITION large"] {
        assert!(run(attach, 30_001)?);
        assert!(run(&format!("ALTER TABLE items {removal}"), 1)?);
    }
    assert!(run(
        &format!("{attach}; TRUNCATE large; ALTER TABLE items DETACH PARTITION large"),
        1
    )?);
    assert!(run(&format!("{fill}; {attach}; DROP TABLE large"), 1)?);
    cluster.verify("items").map(drop)
}

/// PostgreSQL adds no constraint to a hash partition that it detaches, and so does not lock the leaf.
#[test]
fn a_concurrent_detach_that_waits_for_a_truncation_costs_no_rebuild() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint) PARTITION BY HASH (id);
         CREATE TABLE branch PARTITION OF items FOR VALUES WITH (MODULUS 1, REMAINDER 0)
             PARTITION BY LIST (id);
         CREATE TABLE leaf PARTITION OF branch DEFAULT;
         INSERT INTO items VALUES (1)",
    )?;
    create_index(&mut sql)?;
    let built = generation(&cluster)?;
    sql.run("BEGIN; TRUNCATE leaf; INSERT INTO leaf VALUES (2)")?;
    let mut other = cluster.sql()?;
    let detach =
        thread::spawn(move || other.run("ALTER TABLE items DETACH PARTITION branch CONCURRENTLY"));
    wait_until(&mut sql, "SELECT bool_or(NOT granted) FROM pg_locks")?;
    sql.run("COMMIT")?;
    detach.join().unwrap()?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 0);
    assert_eq!(generation(&cluster)?, built);
    Ok(())
}

/// The generation that serves the index, once it is the only one.
fn generation(cluster: &Cluster) -> Result<String> {
    wait_for("old generations to be dropped", || {
        let indexes = cluster.status()?["indexes"].take();
        ensure!(indexes.as_array().is_some_and(|all| all.len() == 1), "there are several");
        Ok(indexes[0]["generation"].to_string())
    })
}

fn repeat(mut sql: Sql, step: Step, seed: u64, progress: &Progress) -> Result<()> {
    let random = &mut StdRng::seed_from_u64(seed);
    sql.run("SET deadlock_timeout = '50ms'")?;
    while !progress.has_failed.load(SeqCst)
        && (progress.answers.load(SeqCst) < ANSWERS
            || progress.commands.iter().any(|count| count.load(SeqCst) < COMMANDS_PER_KIND))
    {
        match step(&mut sql, random, progress) {
            Err(error) if is_conflict(&error) => {
                sql.run("ROLLBACK")?;
            }
            outcome => outcome?,
        }
    }
    Ok(())
}

/// With or without an index, PostgreSQL gives the second error to a REPEATABLE READ upsert that has
/// waited for `DETACH CONCURRENTLY` to finish.
fn is_conflict(error: &anyhow::Error) -> bool {
    sqlstate(error).is_some_and(|code| CONFLICTS.contains(&code))
        || error.root_cause().to_string() == "ERROR: invalid arbiter index list"
}

fn write(sql: &mut Sql, random: &mut StdRng, _: &Progress) -> Result<()> {
    sql.run(if random.random() { "BEGIN" } else { "BEGIN ISOLATION LEVEL REPEATABLE READ" })?;
    for _ in 0..random.random_range(1..3) {
        sql.run(&draw_write(random))?;
    }
    sql.run(if random.random_bool(0.9) { "COMMIT" } else { "ROLLBACK" }).map(drop)
}

fn draw_write(random: &mut StdRng) -> String {
    let id = random.random_range(0..30);
    let zone = random.random_range(0..ZONES);
    let name = ["a", "a b", "b c c"][random.random_range(0..3)];
    let table = if random.random() { "items".into() } else { format!("zone{zone}") };
    match random.random_range(0..6) {
        0 => format!("DELETE FROM {table} WHERE id = {id}"),
        1 => format!("UPDATE {table} SET price = price + 1 WHERE id % 5 = {id} % 5"),
        2 => format!("UPDATE items SET zone = {zone} WHERE id = {id} AND zone = {id} % {ZONES}"),
        _ => format!(
            "INSERT INTO {table} (id, zone, name, price)
             SELECT n, {zone}, '{name}', n FROM generate_series({id}, {id} + 3) n
             ON CONFLICT (id, zone) DO UPDATE SET name = excluded.name"
        ),
    }
}

fn alter(sql: &mut Sql, random: &mut StdRng, progress: &Progress) -> Result<()> {
    let zone = random.random_range(0..ZONES);
    let it = format!("zone{zone}");
    let state = format!("SELECT relispartition FROM pg_class WHERE relname = '{it}'");
    let kind = match sql.run(&state)?.concat().pop().flatten().as_deref() {
        None => random.random_range(0..2),
        Some("f") => 2,
        Some(_) => random.random_range(3..KINDS_OF_COMMANDS),
    };
    let attach = format!("ALTER TABLE items ATTACH PARTITION {it} FOR VALUES IN ({zone})");
    let command = match kind {
        0 => format!("CREATE TABLE {it} PARTITION OF items FOR VALUES IN ({zone})"),
        1 => format!(
            "CREATE TABLE {it} (price bigint, zone int NOT NULL, name text, id bigint NOT NULL)
                 PARTITION BY RANGE (id);
             CREATE TABLE {it}_low PARTITION OF {it} FOR VALUES FROM (0) TO (15);
             CREATE TABLE {it}_rest PARTITION OF {it} DEFAULT;
             INSERT INTO {it} VALUES (1, {zone}, 'c', 7), (2, {zone}, 'a c', 20); {attach}"
        ),
        2 => attach,
        3 => format!("ALTER TABLE items DETACH PARTITION {it}"),
        4 => format!("DROP TABLE {it}"),
        5 => format!("TRUNCATE {it}"),
        6 => format!("VACUUM FULL {it}"),
        _ => format!("ALTER TABLE items DETACH PARTITION {it} CONCURRENTLY"),
    };
    if kind >= 6 {
        sql.run(&command)?;
    } else {
        sql.run("BEGIN; SAVEPOINT before")?;
        if random.random() {
            sql.run(&format!("{command}; ROLLBACK TO before"))?;
        }
        sql.run(&command)?;
        if random.random_bool(0.3) {
            sql.run(&draw_write(random))?;
        }
        sql.run("COMMIT")?;
    }
    progress.commands[kind].fetch_add(1, SeqCst);
    compare(sql, random, progress)
}

/// The scan comes first. If a partition has come or gone since the snapshot, the search is refused.
fn compare(sql: &mut Sql, _: &mut StdRng, progress: &Progress) -> Result<()> {
    sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    wait_until(sql, VISIBLE_COMMITS_HAVE_ENDED)?;
    let scan = sql.scan("items", SEARCH)?;
    expect_same_answer(&sql.search("items", SEARCH)?, &scan)?;
    progress.answers.fetch_add(1, SeqCst);
    sql.run("COMMIT").map(drop)
}
