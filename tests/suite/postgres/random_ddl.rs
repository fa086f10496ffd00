//! Random migrations of tables, partitions, types, functions and views, beside writers and builds. Each search
//! must equal SQL or be refused, and no index may end up wrong or stale.
//!
//! The connector indexes no view, so it gets a plain table instead. `SNAPDEX_SEEDS=100..200` chooses the seeds.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use anyhow::{Context, Result};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use snapdex_tests::{Cluster, Sql, seeds, sqlstate, wait_for};

use super::views::{expect_same_rows, expect_same_rows_as};

const SCHEMA: &str = "
    CREATE TYPE grade AS ENUM ('a', 'b', 'c');
    CREATE TYPE place AS (city text);
    CREATE DOMAIN amount AS int;
    CREATE TABLE items (id int PRIMARY KEY, title text, grade grade, place place DEFAULT ROW('Lyon'));
    CREATE TABLE sales (id int PRIMARY KEY, title text, grade grade) PARTITION BY RANGE (id);
    CREATE TABLE sales0 PARTITION OF sales FOR VALUES FROM (0) TO (100);
    CREATE TABLE sales1 PARTITION OF sales FOR VALUES FROM (100) TO (200);
    CREATE FUNCTION styled(text) RETURNS text IMMUTABLE RETURN $1;
    CREATE FUNCTION shown(text) RETURNS text IMMUTABLE RETURN styled($1)";
const SETTINGS: &str = "
    ALTER DATABASE postgres SET deadlock_timeout = '50ms';
    ALTER DATABASE postgres SET jit = off";
const VIEW: &str = "CREATE OR REPLACE VIEW v AS
    SELECT id, shown(title), grade, place IS NOT NULL AS is_placed, id::amount AS number FROM items";
/// PostgreSQL does not lock a domain, so two such commands at once can fail with an internal error. So does
/// a `SAVEPOINT` after a `DROP CONSTRAINT IF EXISTS` that found nothing, even without the extension.
const ALTER_DOMAIN: &str = "SELECT pg_advisory_xact_lock(1); ALTER DOMAIN amount";
const BODY: &str = r#"{"settings": {"number_of_shards": 1}}"#;

const MIGRATIONS_PER_SESSION: usize = 12;
/// How PostgreSQL refuses a statement that has lost a race, or does not suit the present schema.
const CONFLICTS: [&str; 8] =
    ["23514", "40001", "40P01", "42701", "42704", "42710", "42809", "42P01"];

/// How the connector also refuses: a search of a stale index or of a table that the transaction has altered,
/// and a request for a table that has just changed.
const CONNECTOR_REFUSALS: [&str; 4] = ["57014", "72000", "22023", "55006"];

type Draw = fn(&mut StdRng, &[&str]) -> String;

#[test]
fn searches_agree_with_sql_during_random_migrations() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    cluster.sql()?.run(&format!("{SCHEMA}; {VIEW}; {SETTINGS}"))?;
    check(&cluster, &["sales", "v"])
}

#[test]
fn so_do_the_connectors() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    // No field can have the composite type.
    let schema = SCHEMA.replace("place place DEFAULT ROW('Lyon')", "place amount DEFAULT 1");
    cluster.sql()?.run(&format!("{schema}; {VIEW}"))?;
    cluster.administrator("store-1")?.run(SETTINGS)?;
    check(&cluster, &["sales", "items"])
}

fn check(cluster: &Cluster, indexes: &[&str]) -> Result<()> {
    let mut sql = cluster.sql()?;
    for index in indexes {
        sql.run(&format!("SELECT snapdex.create_index('{index}', '{BODY}')"))?;
    }
    expect_exact(cluster, indexes)?;
    for seed in seeds(0..1) {
        run_sessions(cluster, indexes, seed)
            .and_then(|()| expect_exact(cluster, indexes))
            .with_context(|| format!("SNAPDEX_SEEDS={seed}..{}", seed + 1))?;
    }
    Ok(())
}

/// SQL prints a label by its latest name, so one may be renamed between a search and the rest of its statement.
/// Only the extension can keep that from happening. Beside the connector, the name is read at the snapshot.
fn compare(cluster: &Cluster, sql: &mut Sql, index: &str) -> Result<()> {
    if cluster.connector().is_none() {
        return expect_same_rows(sql, index);
    }
    let label = "SELECT enumlabel FROM pg_enum WHERE hashoid(oid) = hashenum(grade) LIMIT 1";
    expect_same_rows_as(
        sql,
        index,
        &format!("to_jsonb(v) || jsonb_build_object('grade', ({label}))"),
    )
}

/// The connector may refuse until it has rebuilt an index, but its first answer must be right.
fn expect_exact(cluster: &Cluster, indexes: &[&str]) -> Result<()> {
    let mut sql = cluster.sql()?;
    indexes.iter().try_for_each(|index| {
        wait_for("an answer", || match compare(cluster, &mut sql, index) {
            Err(error) if cluster.connector().is_some() && is_conflict(cluster, &error) => {
                Err(error)
            }
            outcome => Ok(outcome),
        })?
    })
}

fn run_sessions(cluster: &Cluster, indexes: &[&str], seed: u64) -> Result<()> {
    let is_over = &AtomicBool::new(false);
    let session = |number: u64, draw: Draw, transactions: usize| {
        let random = &mut StdRng::seed_from_u64(seed * 100 + number);
        let mut sql = cluster.sql()?;
        // Otherwise the connector's indexes would be stale throughout.
        let awaits_rebuilds =
            cluster.connector().is_some() && transactions == MIGRATIONS_PER_SESSION;
        (0..transactions).take_while(|_| !is_over.load(SeqCst)).try_for_each(|_| {
            match run_transaction(cluster, &mut sql, indexes, random, draw) {
                Err(error) if is_conflict(cluster, &error) => sql.run("ROLLBACK").map(drop)?,
                outcome => outcome?,
            }
            if awaits_rebuilds { expect_exact(cluster, indexes) } else { Ok(()) }
        })
    };
    thread::scope(|scope| {
        let writers = [0, 1].map(|it| scope.spawn(move || session(it, draw_write, usize::MAX)));
        let migrators =
            [2, 3].map(|it| scope.spawn(move || session(it, draw_command, MIGRATIONS_PER_SESSION)));
        let migrated = migrators.map(|it| it.join());
        is_over.store(true, SeqCst);
        migrated.into_iter().chain(writers.map(|it| it.join())).try_for_each(Result::unwrap)
    })
}

fn run_transaction(
    cluster: &Cluster,
    sql: &mut Sql,
    indexes: &[&str],
    random: &mut StdRng,
    draw: Draw,
) -> Result<()> {
    let level = ["READ COMMITTED", "REPEATABLE READ"].choose(random).unwrap();
    let end = if random.random_ratio(1, 6) { "ROLLBACK" } else { "COMMIT" };
    let mut steps = vec![(format!("BEGIN ISOLATION LEVEL {level}; SAVEPOINT s"), None)];
    for _ in 0..random.random_range(1..6) {
        let statement = match random.random_range(0..12) {
            0 => "SAVEPOINT s".into(),
            1 => "ROLLBACK TO s".into(),
            _ => draw(random, indexes),
        };
        steps.push((statement, indexes.get(random.random_range(0..4))));
    }
    steps.push((end.into(), indexes.choose(random)));

    let outcome = steps.iter().try_for_each(|(statement, searched)| {
        sql.run(statement)?;
        searched.map_or(Ok(()), |index| compare(cluster, sql, index))
    });
    outcome.with_context(|| format!("{steps:#?}"))
}

/// A search at a snapshot from before a rebuild counts too, with 42P01.
fn is_conflict(cluster: &Cluster, error: &anyhow::Error) -> bool {
    let is_refusal = |it| cluster.connector().is_some() && CONNECTOR_REFUSALS.contains(&it);
    sqlstate(error).is_some_and(|it| CONFLICTS.contains(&it) || is_refusal(it))
        // PostgreSQL has no code for two replacements of one function.
        || format!("{:?}", error.root_cause()).contains("tuple concurrently updated")
        // A stock server can fail so after a `SAVEPOINT` that follows a domain's `DROP CONSTRAINT`.
        || (cluster.connector().is_some() && format!("{:?}", error.root_cause()).contains("unprocessed inval messages"))
}

fn draw_write(random: &mut StdRng, _indexes: &[&str]) -> String {
    let id = random.random_range(0..200);
    let partition = format!("sales{}", id / 100);
    let table = *["items", "items", "sales", &partition].choose(random).unwrap();
    if random.random_ratio(1, 5) {
        return format!("DELETE FROM {table} WHERE id = {id}");
    }
    format!(
        "INSERT INTO {table} VALUES ({id}, 'Oak desk {}', (enum_range(NULL::grade))[{}])
         ON CONFLICT (id) DO UPDATE SET title = excluded.title, grade = excluded.grade",
        random.random_range(0..100),
        random.random_range(1..5),
    )
}

fn draw_command(random: &mut StdRng, indexes: &[&str]) -> String {
    let number = random.random_range(2..1000);
    let index = indexes.choose(random).unwrap();
    let style = ["upper", "lower", "initcap", "reverse"].choose(random).unwrap();
    let [one, other] = [["a", "b"], ["b", "c"], ["c", "a"]].choose(random).unwrap();
    let rename = "ALTER TYPE grade RENAME VALUE";
    let function = |name, body| {
        format!(
            "CREATE OR REPLACE FUNCTION {name}(text) RETURNS text IMMUTABLE RETURN {style}({body})"
        )
    };
    match random.random_range(0..18) {
        0 | 1 => format!(
            "{rename} '{one}' TO 'x'; {rename} '{other}' TO '{one}'; {rename} 'x' TO '{other}'"
        ),
        2 => function("styled", "$1"),
        3 => function("shown", "styled($1)"),
        4 | 5 => format!("{VIEW} WHERE id % {} <> 0", 2 + number % 5),
        6 => "ALTER TYPE place ADD ATTRIBUTE country text".into(),
        7 => "ALTER TYPE place DROP ATTRIBUTE IF EXISTS country".into(),
        8 => format!("{ALTER_DOMAIN} ADD CONSTRAINT valid CHECK (VALUE >= 0)"),
        9 => format!("{ALTER_DOMAIN} DROP CONSTRAINT valid"),
        10 => "ALTER TABLE sales DETACH PARTITION sales1".into(),
        11 => "ALTER TABLE sales ATTACH PARTITION sales1 FOR VALUES FROM (100) TO (200)".into(),
        12 => format!("TRUNCATE {}", ["items", "sales", "sales0"][number % 3]),
        13 => {
            "ALTER TABLE items ADD lot float8 DEFAULT random(); ALTER TABLE items DROP lot".into()
        }
        14 => format!("SELECT snapdex.rebuild_index('{index}')"),
        15 => format!(
            "SELECT snapdex.drop_index('{index}'); SELECT snapdex.create_index('{index}', '{BODY}')"
        ),
        _ => draw_write(random, indexes),
    }
}
