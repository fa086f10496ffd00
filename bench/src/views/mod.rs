//! `views`: the CPU of a faceted search of a view of three tables, under writes to all of them and with
//! result caches off.
//!
//! Snapdex also indexes a flat table with the same rows, and the two are measured in turn. That table and
//! OpenSearch are sent each document that a write changes. As in `varied`, the writes are also measured
//! alone, and their cost is subtracted.

mod shop;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use serde_json::{Value, json};
use snapdex_larkspur::CopyRowSource;
use tokio::time::{Instant, interval, sleep};
use tokio_postgres::error::SqlState;

use self::shop::{Change, LARGEST_SELLER, Search, Shop, Table, bulk_action, copy_line};
use crate::core_assignment::{self, CoreAssignment};
use crate::drive;
use crate::options::Options;
use crate::percentiles::{SortedMeasurements, millis};
use crate::report::BenchmarkReport;
use crate::scenarios::wait_until_idle;
use crate::system::{Snapdex, SystemUnderTest};
use crate::varied::{CpuUsage, Engine, Request};

const SEARCHES_AT_ONCE: usize = 8;
const SESSIONS: usize = 8;
const ROUNDS: usize = 3;
const WRITES_PER_SECOND_PER_ROW: f64 = 1875.0 / 1e7;
const MIN_WRITES_PER_SECOND: f64 = 200.0;
const BULKS_PER_SECOND: u32 = 10;
const TIMED_COMMITS: u64 = 5;
const CHECKED_SEARCHES: u64 = 8;

struct ViewBenchmark<'a> {
    options: &'a Options,
    engine: Engine,
    shop: Shop,
    /// How many changes have been begun.
    changes: AtomicU64,
}

pub fn run(options: &Options, seed: u64, report: &mut BenchmarkReport) -> Result<()> {
    let mut cores = CoreAssignment::share_out(&core_assignment::allowed()?, 2);
    cores.nodes = vec![cores.nodes.concat()];
    let engine = Engine::start(options, &cores)?;
    let shop = Shop { seed, listings: options.rows };
    let run = ViewBenchmark { options, engine, shop, changes: AtomicU64::new(0) };
    drive(&cores.driver, || run.engine.system().logs(), run.play(report))
}

impl ViewBenchmark<'_> {
    async fn play(&self, report: &mut BenchmarkReport) -> Result<()> {
        report.add(self.load().await?);
        wait_until_idle(self.engine.system(), self.options.hold()).await?;
        let indexes =
            if self.engine.system().is_peer() { &["flat"][..] } else { &["joined", "flat"] };
        let mut rounds = Vec::new();
        // The first round only warms the system up.
        for round in 0..=ROUNDS {
            for index in indexes {
                let figures = tokio::select! {
                    figures = self.measure(index, round) => figures?,
                    stopped = self.write(index) => bail!("a writer stopped: {stopped:?}"),
                };
                println!("{figures}");
                rounds.extend((round > 0).then_some(figures));
            }
        }
        for index in indexes {
            let costs = rounds
                .iter()
                .filter(|it| it["index"] == *index)
                .filter_map(|it| it["cpu_us"].as_f64());
            report.add(json!({format!("{index}_cpu_us"): SortedMeasurements::from_iter(costs).percentile(50)}));
        }
        report.add(json!({"rounds": rounds, "result_cache": false, "wrong": 0}));
        if let Engine::Snapdex(snapdex) = &self.engine {
            report.add(self.time_commits(snapdex).await?);
            report.add(self.check(snapdex).await?);
        }
        Ok(())
    }

    async fn load(&self) -> Result<Value> {
        let shop = self.shop;
        let documents = |print: fn(Value) -> String| {
            let text = move |ids: std::ops::Range<i64>| {
                ids.filter_map(|id| shop.document(id as u64, None)).map(print).collect()
            };
            CopyRowSource::new(shop.ids(Table::Listings), text)
        };
        let snapdex = match &self.engine {
            Engine::Snapdex(snapdex) => snapdex,
            Engine::OpenSearch(opensearch) => {
                let mut body =
                    shop::index(&json!({"type": "keyword", "eager_global_ordinals": true}));
                body["settings"]["index.search.concurrent_segment_search.mode"] = json!("none");
                opensearch.wait_until_ready().await?;
                return opensearch.build_index("flat", body, &documents(bulk_action)).await;
            }
        };
        let sessions = try_join_all((0..SESSIONS).map(|_| snapdex.session())).await?;
        sessions[0].batch_execute(&format!("{}; {}", shop::TABLES, shop::FLAT_TABLE)).await?;
        for table in [Table::Sellers, Table::Listings, Table::Variants] {
            let text = move |ids: std::ops::Range<i64>| {
                ids.filter_map(|id| shop.row(table, id as u64)).map(copy_line).collect()
            };
            CopyRowSource::new(shop.ids(table), text).copy(table.name(), &sessions, drop).await?;
        }
        documents(copy_line).copy("flat", &sessions, drop).await?;
        for statement in [shop::VIEW, "VACUUM (FREEZE, ANALYZE)"] {
            sessions[0].batch_execute(statement).await?;
        }
        let mut figures = json!({});
        for index in ["joined", "flat"] {
            println!("building {index}");
            let began = Instant::now();
            snapdex.create_named_index(index, &shop::index(&json!({"type": "keyword"}))).await?;
            figures[format!("{index}_build_seconds")] = began.elapsed().as_secs_f64().into();
        }
        Ok(figures)
    }

    async fn measure(&self, index: &'static str, round: usize) -> Result<Value> {
        let (window, pid) = (self.options.hold() / 6, self.engine.node_pid()?);
        sleep(window / 5).await;
        let (began, changes_before) = (Instant::now(), self.changes.load(Relaxed));
        let wait = async {
            sleep(window / 2).await;
            Ok(0)
        };
        let alone = CpuUsage::during(pid, wait).await?;
        let end = Instant::now() + window;
        let sent = AtomicU64::new(0);
        let client = async |_| loop {
            self.search(index, (round as u64) << 32 | sent.fetch_add(1, Relaxed)).await?;
            if Instant::now() >= end {
                return anyhow::Ok(());
            }
        };
        let searches = async {
            try_join_all((0..SEARCHES_AT_ONCE).map(&client)).await.map(|_| sent.load(Relaxed))
        };
        let usage = CpuUsage::during(pid, searches).await?;
        Ok(json!({
            "index": index,
            "cpu_us": usage.micros_per_search(alone.cores()),
            "cpu_us_with_writes": usage.micros_per_search(0.0),
            "searches": sent.load(Relaxed),
            "cores_busy_with_writes_alone": alone.cores(),
            "writes_per_second": (self.changes.load(Relaxed) - changes_before) as f64 / began.elapsed().as_secs_f64(),
        }))
    }

    async fn search(&self, index: &'static str, number: u64) -> Result<()> {
        self.engine.search(&Request { index, body: self.shop.search(number).body }).await.map(drop)
    }

    /// Writes until it fails or is dropped.
    async fn write(&self, index: &str) -> Result<()> {
        let shop = self.shop;
        let default_rate =
            (shop.listings as f64 * WRITES_PER_SECOND_PER_ROW).max(MIN_WRITES_PER_SECOND);
        let rate = self.options.rate.unwrap_or(default_rate as u32);
        let next_change = || shop.change(self.changes.fetch_add(1, Relaxed));
        if let Engine::OpenSearch(opensearch) = &self.engine {
            let mut ticks = interval(Duration::from_secs(1) / BULKS_PER_SECOND);
            loop {
                ticks.tick().await;
                let documents = (0..rate.div_ceil(BULKS_PER_SECOND))
                    .flat_map(|_| shop.changed_documents(next_change()));
                opensearch.bulk(index, documents.map(bulk_action).collect()).await?;
            }
        }
        let statement = |change: Change| match index {
            "joined" => change.statement(),
            _ => format!(
                "UPDATE flat SET (price, rating, variants) = (new.price, new.rating, new.variants)
                 FROM json_populate_recordset(NULL::flat, '{}') new WHERE flat.id = new.id",
                Value::from_iter(shop.changed_documents(change))
            ),
        };
        let session = async |_| {
            let session = self.engine.system().session().await?;
            let mut ticks = interval(Duration::from_secs(SESSIONS as u64) / rate);
            loop {
                ticks.tick().await;
                match session.batch_execute(&statement(next_change())).await {
                    Err(error) if error.code() != Some(&SqlState::T_R_DEADLOCK_DETECTED) => {
                        bail!(error)
                    }
                    _ => {}
                }
            }
        };
        try_join_all((0..SESSIONS).map(&session)).await.map(|_: Vec<()>| ())
    }

    /// How long one row's update takes to commit, and how long the search after it takes.
    async fn time_commits(&self, snapdex: &Snapdex) -> Result<Value> {
        let session = snapdex.session().await?;
        let mut figures =
            json!({"listings_of_largest_seller": self.shop.listings_of(LARGEST_SELLER).count()});
        let rows = [
            ("listing", Table::Listings, 0),
            ("seller", Table::Sellers, 1),
            ("largest_seller", Table::Sellers, LARGEST_SELLER),
        ];
        for (name, table, id) in rows {
            let mut times = [Vec::new(), Vec::new()];
            for value in 100..100 + TIMED_COMMITS {
                sleep(self.options.hold() / 30).await;
                let began = Instant::now();
                session.batch_execute(&Change { table, id, value }.statement()).await?;
                let committed = Instant::now();
                self.search("joined", value).await?;
                times[0].push(millis(committed - began));
                times[1].push(millis(committed.elapsed()));
            }
            let [commit, search] = times.map(|it| SortedMeasurements::from_iter(it).percentile(50));
            figures[name] = json!({"commit_ms": commit, "next_search_ms": search});
        }
        Ok(figures)
    }

    /// Compares some searches' totals and country facets with SQL on the view, in the same statement.
    async fn check(&self, snapdex: &Snapdex) -> Result<Value> {
        let is_right = async |number| {
            let Search { body, condition } = self.shop.search(number);
            let comparison = format!(
                "WITH counts AS (SELECT country AS key, count(*) AS doc_count FROM joined WHERE {condition} GROUP BY 1)
                 SELECT (answer #> '{{hits,total,value}}')::bigint = (SELECT coalesce(sum(doc_count), 0) FROM counts)
                    AND answer #> '{{aggregations,country,buckets}}' = to_jsonb(ARRAY(
                        SELECT counts FROM counts ORDER BY doc_count DESC, key COLLATE \"C\" LIMIT 10))
                 FROM CAST(snapdex.search('joined', '{body}') AS jsonb) answer"
            );
            let session = snapdex.session().await?;
            session.query_one(&comparison, &[]).await?.try_get::<_, bool>(0).context(comparison)
        };
        let verdicts = try_join_all((0..CHECKED_SEARCHES).map(&is_right)).await?;
        Ok(json!({"checked": verdicts.len(), "wrong": verdicts.iter().filter(|it| !**it).count()}))
    }
}
