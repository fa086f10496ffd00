//! The index against the scan, on a cluster that random transactions are changing.
//!
//! Writers search from inside their transactions, by SQL and by token. A reader pins snapshots and
//! keeps coming back to them. Every answer must be `snapdex.scan`'s at the same snapshot.
//!
//! A run has no set length. It goes on until it has done enough of everything that it claims to
//! test, and until the nodes report that they have merged segments under the open pins. Then
//! they are made to clean up, with the work still going on.
//!
//! `SNAPDEX_SEED=17` gives other data, statements and searches. How the sessions interleave is up
//! to the machine, so a seed repeats the ingredients of a failure but not its timing.

mod reader;
mod run;
mod statements;
mod writer;

use std::collections::HashMap;
use std::thread;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use snapdex_schema::KeyType;
use snapdex_tests::random::Random;
use snapdex_tests::{Cluster, Database, wait_for};

use self::reader::Reader;
use self::run::{CoverageEvent, SharedRunState, TABLE};
use self::writer::Writer;
use crate::status::{replicas, sum};

const WRITERS: usize = 4;
const CLEANUPS: usize = 5;
/// Each is done once when the index has stopped changing, and again after a merge.
const QUOTAS: [(CoverageEvent, u64); 18] = [
    (CoverageEvent::Commit, 150),
    (CoverageEvent::Rollback, 20),
    (CoverageEvent::DroppedClient, 10),
    (CoverageEvent::Conflict, 5),
    (CoverageEvent::DuplicateKey, 5),
    (CoverageEvent::RollbackToSavepoint, 30),
    (CoverageEvent::Upsert, 30),
    (CoverageEvent::Copy, 10),
    (CoverageEvent::KeyChange, 10),
    (CoverageEvent::RoutingChange, 20),
    (CoverageEvent::RoutingToNull, 10),
    (CoverageEvent::SqlAnswer, 100),
    (CoverageEvent::OwnAnswer, 50),
    (CoverageEvent::TokenAnswer, 30),
    (CoverageEvent::TokenRolledBack, 3),
    (CoverageEvent::ImportedAnswer, 5),
    (CoverageEvent::PinAnswer, 30),
    (CoverageEvent::OldPinAnswer, 30),
];

/// The same for what only PostgreSQL can do.
const POSTGRES_QUOTAS: [(CoverageEvent, u64); 5] = [
    (CoverageEvent::Merge, 10),
    (CoverageEvent::Reinsert, 10),
    (CoverageEvent::CaughtError, 20),
    (CoverageEvent::Prepare, 10),
    (CoverageEvent::CursorAnswer, 10),
];

/// What one run is made of.
#[derive(Clone, Copy, Debug)]
struct RunConfig {
    database: Database,
    seed: u64,
    nodes: usize,
    shards: u16,
    replicas: u16,
    keys: KeyType,
    /// How many different keys there are. The fewer, the more conflicts.
    key_count: usize,
    routing_column: &'static str,
    /// How often the index is built while the writers run. If never, it is built before they start.
    builds: usize,
    /// Whether rows have nested children and a vector.
    has_json: bool,
}

impl RunConfig {
    fn is_postgres(&self) -> bool {
        self.database != Database::StandIn
    }
}

const PLAIN: RunConfig = RunConfig {
    database: Database::StandIn,
    seed: 0,
    nodes: 3,
    shards: 1,
    replicas: 2,
    keys: KeyType::Int,
    key_count: 600,
    routing_column: "id",
    builds: 0,
    has_json: false,
};

#[test]
fn one_shard() -> Result<()> {
    check(RunConfig { seed: 1, key_count: 150, ..PLAIN })
}

#[test]
fn six_shards_rebuilt_under_writers() -> Result<()> {
    let keys = KeyType::Text;
    let routing_column = "brand";
    check(RunConfig { seed: 2, shards: 6, keys, routing_column, builds: 12, ..PLAIN })
}

#[test]
fn six_shards_without_copies_on_four_nodes() -> Result<()> {
    check(RunConfig { seed: 3, nodes: 4, shards: 6, replicas: 0, keys: KeyType::Text, ..PLAIN })
}

#[test]
fn sixty_shards_on_seven_nodes() -> Result<()> {
    let routing_column = "views";
    check(RunConfig { seed: 4, nodes: 7, shards: 60, routing_column, builds: 2, ..PLAIN })
}

#[test]
fn postgres_one_shard() -> Result<()> {
    check(RunConfig { database: Database::POSTGRES[0], seed: 5, key_count: 150, ..PLAIN })
}

#[test]
fn postgres_asynchronous_six_shards_rebuilt_under_writers() -> Result<()> {
    let database = Database::POSTGRES[3];
    let keys = KeyType::Text;
    let routing_column = "brand";
    check(RunConfig { database, seed: 6, shards: 6, keys, routing_column, builds: 12, ..PLAIN })
}

#[test]
fn postgres_asynchronous_repeatable_read_without_copies() -> Result<()> {
    let database = Database::POSTGRES[1];
    let routing_column = "views";
    check(RunConfig {
        database,
        seed: 7,
        nodes: 4,
        shards: 6,
        replicas: 0,
        routing_column,
        ..PLAIN
    })
}

#[test]
fn postgres_rows_with_children_and_vectors() -> Result<()> {
    let database = Database::POSTGRES[0];
    check(RunConfig { database, seed: 8, shards: 3, key_count: 120, has_json: true, ..PLAIN })
}

fn check(mut shape: RunConfig) -> Result<()> {
    if let Ok(seed) = std::env::var("SNAPDEX_SEED") {
        shape.seed += 10 * seed.parse::<u64>().context("SNAPDEX_SEED must be a number")?;
    }
    println!("SNAPDEX_SEED={}: {shape:?}", shape.seed / 10);
    let random = Random::new(shape.seed).with_keys(shape.keys);
    let mut random = if shape.has_json { random.with_children().with_vectors() } else { random };
    let run =
        SharedRunState::new(shape.database.start(Cluster::options().nodes(shape.nodes))?, shape);
    let mut sql = run.cluster.sql()?;
    sql.run(&random.create_table(TABLE))?;
    sql.run(&statements::fill(&mut random, &shape))?;
    if shape.is_postgres() {
        sql.run(statements::ATTEMPT)?;
    }
    if shape.builds == 0 {
        run.build_index(&mut sql, &mut random)?;
    }

    let mut reader = Reader::new(&run, random.fork())?;
    let writers: Result<Vec<_>> = (0..WRITERS).map(|_| Writer::new(&run, random.fork())).collect();
    let writers = writers?;
    thread::scope(|scope| {
        let run = &run;
        for mut writer in writers {
            scope.spawn(move || run.repeat(|| writer.transaction()));
        }
        scope.spawn(|| run.repeat(|| reader.visit()));
        run.end(conduct(run, &mut random));
    });
    println!("{:?}", run.counts());
    run.outcome()?;

    reader.revisit_all()?;
    reader.ask_every_node()?;
    run.cluster.verify(TABLE)?;
    let rows = sql.value(&format!("SELECT count(*) FROM {TABLE}"))?.parse()?;
    wait_for("every writer to be resolved", || expect_settled(&run.cluster.status()?, rows))
}

/// Takes a run through its stages, while the others work.
fn conduct(run: &SharedRunState, random: &mut Random) -> Result<()> {
    let mut sql = run.cluster.sql()?;
    for _ in 0..run.shape.builds {
        run.wait_for_more(&[(CoverageEvent::Commit, 20)])?;
        run.build_index(&mut sql, random)?;
    }
    let quotas = QUOTAS.iter().copied().filter(|(event, _)| {
        run.shape.routing_column != "id"
            || !matches!(event, CoverageEvent::RoutingChange | CoverageEvent::RoutingToNull)
    });
    let quotas: Vec<_> =
        quotas.chain(POSTGRES_QUOTAS.into_iter().filter(|_| run.shape.is_postgres())).collect();
    let mut segments = HashMap::new();
    run.wait_for_more(&quotas)?;
    run.wait_until("a merge", || Ok(has_merged(&run.cluster.status()?, &mut segments)))?;
    run.wait_for_more(&quotas)?;
    for _ in 0..CLEANUPS {
        if run.shape.is_postgres() {
            sql.run(&format!("VACUUM ({}) {TABLE}", random.pick(&["FULL", "FREEZE"])))?;
        }
        let output = run.cluster.command(&["cleanup"])?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        run.wait_for_more(&[(CoverageEvent::Commit, 30), (CoverageEvent::OldPinAnswer, 30)])?;
    }
    Ok(())
}

/// Whether some replica has fewer segments than `before`, which only a merge can bring about.
fn has_merged(status: &Value, before: &mut HashMap<String, u64>) -> bool {
    replicas(status).any(|replica| {
        let Some(now) = replica["report"]["segments"].as_u64() else { return false };
        let name = format!("{} {}", replica["node"], replica["report"]["shard"]);
        before.insert(name, now).is_some_and(|before| now < before)
    })
}

/// With nobody writing, each copy of the index has one live version a row and none unresolved.
fn expect_settled(status: &Value, rows: u64) -> Result<()> {
    let copies = status["indexes"][0]["shards"][0]["replicas"].as_array().map_or(0, Vec::len);
    let live = sum(status, "live_versions");
    let unresolved = sum(status, "unresolved_versions");
    ensure!(
        copies > 0 && live == rows * copies as u64 && unresolved == 0,
        "{copies} copies of {rows} rows have {live} live and {unresolved} unresolved versions"
    );
    Ok(())
}
