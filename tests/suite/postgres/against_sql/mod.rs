//! Random filters, sorts and aggregations, each answered both by the index and by real SQL.
//!
//! Every request is drawn as two texts, JSON and SQL, so the expected answer owes nothing to our
//! parser or our formulas. Both are asked within one REPEATABLE READ transaction that has edits of its
//! own, while another session commits others. Half of the tables are partitioned, and both sessions
//! then replace partitions too.
//!
//! `SNAPDEX_SEEDS=100..200` chooses the seeds. Each makes a table and asks 500 requests.

mod aggregations;
mod buckets;
mod columns;
mod filters;
mod hits;
mod metrics;
mod partitions;
mod table;
mod values;

use anyhow::{Context, Result};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Sql, seeds, wait_for};

use self::aggregations::Aggregation;
use self::filters::Filter;
use self::hits::Page;
use self::table::{Rows, Table};
use super::assert_fails;

const TRANSACTIONS_PER_SEED: usize = 10;
const REQUESTS_PER_TRANSACTION: usize = 50;
const SEEDS_AT_ONCE: usize = 4;

#[test]
fn random_requests_get_the_answers_of_sql() -> Result<()> {
    compare_seeds(Cluster::options().postgres().start()?, 0..2 * columns::KEYS.len() as u64)
}

/// Two of these seeds have partitions.
#[test]
fn random_requests_get_the_answers_of_a_managed_server() -> Result<()> {
    compare_seeds(Cluster::options().managed().start()?, 2..2 + columns::KEYS.len() as u64)
}

fn compare_seeds(cluster: Cluster, usual: std::ops::Range<u64>) -> Result<()> {
    cluster.sql()?.run(columns::TYPES)?;
    let seeds = Vec::from_iter(seeds(usual));
    rayon::ThreadPoolBuilder::new().num_threads(SEEDS_AT_ONCE).build()?.install(|| {
        seeds.par_iter().try_for_each(|&seed| {
            compare(&cluster, seed).with_context(|| format!("SNAPDEX_SEEDS={seed}..{}", seed + 1))
        })
    })?;
    println!("{} requests agree", seeds.len() * TRANSACTIONS_PER_SEED * REQUESTS_PER_TRANSACTION);
    Ok(())
}

fn compare(cluster: &Cluster, seed: u64) -> Result<()> {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut reader = cluster.sql()?;
    let mut writer = cluster.sql()?;
    // Compiling these small queries would take far longer than running them.
    reader.run("SET jit = off; SET TimeZone = 'UTC'")?;
    writer.run("SET TimeZone = 'UTC'")?;
    let table = Table::create(&mut writer, seed, random)?;
    // A connector builds after the commit, and again after each change of partitions.
    let has_connector = cluster.connector().is_some();
    let await_index = |sql: &mut Sql| match has_connector {
        true => wait_for("the index", || sql.search(&table.name, "{}")).map(drop),
        false => Ok(()),
    };
    for transaction in 0..TRANSACTIONS_PER_SEED {
        reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
        if table.is_partitioned {
            // The reader has yet to take its snapshot.
            partitions::replace_one(&table, &mut writer, transaction, random)?;
        }
        await_index(&mut writer)?;
        let was_truncated = transaction % 4 == 2;
        if table.is_partitioned && has_connector && !was_truncated {
            // A connector cannot tell whether the reader had locked the table before that change.
            reader.run(&format!("SELECT FROM {} LIMIT 1", table.name))?;
            if let refused @ Err(_) = reader.search(&table.name, "{}") {
                assert_fails(refused, "72000", "partitions, labels or constraints changed");
                reader.run("ROLLBACK")?;
                reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
            }
        }
        table.edit(&mut reader, Rows::Even, random)?;
        let mut token = reader.value("SELECT snapdex.snapshot()")?;
        // The reader's locks would hold the writer up.
        if table.is_partitioned && !has_connector && random.random() {
            partitions::replace_one_under_savepoint(&table, &mut reader, random)?;
            token = reader.value("SELECT snapdex.snapshot()")?;
        } else {
            table.edit(&mut writer, Rows::Odd, random)?;
        }
        for _ in 0..REQUESTS_PER_TRANSACTION {
            let request = Request::draw(random);
            let mut body = request.json();
            let response = if random.random() {
                reader.search(&table.name, &body.to_string())
            } else {
                body["pit"] = json!({"id": token});
                cluster.http(random.random_range(0..3)).search(&table.name, &body.to_string())
            };
            response
                .and_then(|response| request.check(&table, &mut reader, &response))
                .with_context(|| format!("searching for {body}"))?;
        }
        reader.run(if random.random() { "COMMIT" } else { "ROLLBACK" })?;
    }
    writer.run(&format!("DROP TABLE {}", table.name)).map(drop)
}

struct Request {
    query: Filter,
    post_filter: Option<Filter>,
    page: Page,
    aggregation: Aggregation,
}

impl Request {
    fn draw(random: &mut StdRng) -> Request {
        Request {
            query: if random.random_bool(0.3) { Filter::all() } else { Filter::draw(random) },
            post_filter: random.random_bool(0.2).then(|| Filter::draw(random)),
            page: Page::draw(random),
            aggregation: Aggregation::draw(random),
        }
    }

    fn json(&self) -> Value {
        let mut body = self.page.json();
        body["query"] = self.query.json.clone();
        body["aggs"] = json!({"it": self.aggregation.json()});
        if let Some(filter) = &self.post_filter {
            body["post_filter"] = filter.json.clone();
        }
        body
    }

    fn check(&self, table: &Table, sql: &mut Sql, response: &Value) -> Result<()> {
        let matches = format!("SELECT * FROM {} t WHERE {}", table.name, self.query.sql);
        let post_filter = self.post_filter.as_ref().map_or("true", |filter| &filter.sql);
        self.page.check(table, sql, &format!("{matches} AND {post_filter}"), &response["hits"])?;
        let aggregation = &response["aggregations"]["it"];
        let checked = self.aggregation.check(table, sql, &matches, aggregation);
        checked.with_context(|| format!("the index answered {aggregation}"))
    }
}
