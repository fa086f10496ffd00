//! `cliffs`: groups of requests that should cost about the same, on the Larkspur catalogue.
//!
//! The first request of a group is one that the Larkspur mix might send, and the others differ from
//! it only a little. A large ratio between them is a performance cliff: a user falls off a fast
//! path. There are no background writes, result caches are off, and requests are sent one at a
//! time. The figure is the node's CPU per search, and every answer is checked against a scan.

use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use serde_json::{Map, Value, json};
use snapdex_larkspur::{Catalogue, FINANCE_REPORT};

use crate::check::{self, AnswerChecker};
use crate::core_assignment::{self, CoreAssignment};
use crate::options::Options;
use crate::profile::Profiler;
use crate::report::BenchmarkReport;
use crate::scenarios::wait_until_idle;
use crate::system::{ClusterTopology, Snapdex, SystemUnderTest, Table};
use crate::{drive, usage};

const SHAPE: ClusterTopology = ClusterTopology { nodes: 1, stores: 1, shards: 1, copies: 1 };
const MIN_SEARCHES: u32 = 3;
/// A search that any shopper might send.
const SHOPPERS_SEARCH: &str =
    r#"{"query":{"match":{"title":"boots"}},"aggs":{"brands":{"terms":{"field":"brand"}}}}"#;

struct PerformanceCliffsRun<'a> {
    options: &'a Options,
    snapdex: &'a Snapdex,
    evidence: AnswerChecker,
    figures: Map<String, Value>,
}

pub fn run(options: &Options, seed: u64, report: &mut BenchmarkReport) -> Result<()> {
    let cores = CoreAssignment::share_out(&core_assignment::allowed()?, SHAPE.nodes);
    let shape = ClusterTopology { shards: options.shards.unwrap_or(SHAPE.shards), ..SHAPE };
    let snapdex = &Snapdex::start(options, shape, &cores)?;
    drive(&cores.driver, || snapdex.logs(), async {
        let catalogue = Catalogue::new(seed, options.rows);
        report.add(snapdex.load(&Table::listings(&catalogue)).await?);
        wait_until_idle(snapdex, options.hold()).await?;
        snapdex.use_result_cache(false);
        let mut run = PerformanceCliffsRun {
            options,
            snapdex,
            evidence: AnswerChecker::default(),
            figures: Map::new(),
        };
        for (name, body) in run.requests().await? {
            run.measure_fresh(name, &body.to_string()).await?;
        }
        run.finance_report(&catalogue).await?;
        run.sellers_searches().await?;
        run.searches_at_pins().await?;
        report.add(json!({"result_cache": false, "cpu_ms_per_search": run.figures}));
        report.add(run.evidence.figures());
        Ok(())
    })
}

impl PerformanceCliffsRun<'_> {
    async fn requests(&self) -> Result<Vec<(&'static str, Value)>> {
        let aggregate = |aggregation: Value| json!({"size": 0, "aggs": {"a": aggregation}});
        let nest = |mut parent: Value, child: Value| {
            parent["aggs"] = json!({"b": child});
            aggregate(parent)
        };
        let brands = json!({"terms": {"field": "brand"}});
        let brands_with = |option: &str, value: Value| {
            aggregate(json!({"terms": {"field": "brand", option: value}}))
        };
        let of_price = |metric: &str| json!({metric: {"field": "price"}});
        let ranges = json!([{"to": 2_000}, {"from": 2_000, "to": 10_000}, {"from": 10_000}]);
        let ranges = json!({"range": {"field": "price", "ranges": ranges}});
        let in_stock = json!({"filter": {"range": {"stock": {"gt": 0}}}});
        let prefix = json!({"filter": {"prefix": {"title": "b"}}});
        let categories = json!({"terms": {"field": "category", "size": 200}});

        let first_page = json!({"sort": ["brand", "_id"]});
        let answer = self.snapdex.search(&first_page.to_string(), None).await?;
        let answer: Value = serde_json::from_slice(&answer)?;
        let after = answer["hits"]["hits"][9].get("sort").context("the page is not full")?;
        Ok(vec![
            ("facet/plain", aggregate(brands.clone())),
            ("facet/in_filter", nest(in_stock.clone(), brands.clone())),
            ("facet/missing", brands_with("missing", "none".into())),
            ("facet/min_doc_count_0", brands_with("min_doc_count", 0.into())),
            ("terms/sum", nest(brands.clone(), of_price("sum"))),
            ("terms/max", nest(brands, of_price("max"))),
            ("range/plain", aggregate(ranges.clone())),
            ("range/sum", nest(ranges, of_price("sum"))),
            ("200_filters/range", nest(categories.clone(), in_stock)),
            ("200_filters/prefix", nest(categories, prefix)),
            ("page/first", first_page),
            ("page/second", json!({"sort": ["brand", "_id"], "search_after": after})),
            ("sort/price", json!({"sort": ["price"]})),
            ("sort/condition_and_price", json!({"sort": ["condition", "price"]})),
            ("sort/tags", json!({"sort": ["tags"]})),
        ])
    }

    /// The report, before and after a row with an extreme date is inserted and rolled back.
    async fn finance_report(&mut self, catalogue: &Catalogue) -> Result<()> {
        self.measure_fresh("report/plain", FINANCE_REPORT).await?;
        let mut listing = catalogue.listing(catalogue.ids().end);
        listing.listed_at_seconds = 253_370_764_800;
        let session = self.snapdex.session().await?;
        // A search skips a tail in which it sees nothing, so the tail first gets a visible row.
        session.batch_execute("UPDATE listings SET stock = stock + 1 WHERE id = 1").await?;
        let insert = format!("BEGIN; INSERT INTO listings VALUES {}", listing.sql_values());
        session.batch_execute(&insert).await?;
        // The transaction's own search makes sure that the row has reached the index.
        self.snapdex.search_within(&session, r#"{"size":0}"#).await?;
        session.batch_execute("ROLLBACK").await?;
        self.measure_fresh("report/after_rolled_back_outlier", FINANCE_REPORT).await
    }

    /// A shopper's search, and the same search inside transactions that have edited many rows.
    async fn sellers_searches(&mut self) -> Result<()> {
        self.measure_fresh("seller/shopper", SHOPPERS_SEARCH).await?;
        let snapdex = self.snapdex;
        // SQL has no URL to turn the cache off in.
        let body = SHOPPERS_SEARCH.replacen('{', r#"{"request_cache":false,"#, 1);
        for edited in [1_000, 100_000, 500_000] {
            let name = format!("seller/{edited}_edits");
            if !self.is_chosen(&name) {
                continue;
            }
            let session = snapdex.session().await?;
            let edit = format!("BEGIN; UPDATE listings SET price = price + 1 WHERE id <= {edited}");
            session.batch_execute(&edit).await?;
            self.measure(&name, async || snapdex.search_within(&session, &body).await).await?;
            let [answer, expected] = snapdex.search_and_scan_within(&session, &body).await?;
            self.evidence.record(
                check::CheckedAnswerKind::Seller,
                check::compare(&body, &answer, &expected),
            );
            session.batch_execute("ROLLBACK").await?;
        }
        Ok(())
    }

    /// Searches that go round many pins, all of which are older than a large update.
    async fn searches_at_pins(&mut self) -> Result<()> {
        let snapdex = self.snapdex;
        let session = snapdex.session().await?;
        let mut pins = Vec::new();
        for count in [1, 16, 17, 1_000] {
            let name = format!("pins/{count}_open");
            if !self.is_chosen(&name) {
                continue;
            }
            while pins.len() < count {
                // A commit between the pins makes each a different snapshot.
                let edited = self.options.rows as usize / 15 / count.max(16);
                let rows =
                    format!("id BETWEEN {} AND {}", pins.len() * edited, (pins.len() + 1) * edited);
                let commit = format!("UPDATE listings SET stock = stock + 1 WHERE {rows}");
                session.batch_execute(&commit).await?;
                pins.push(snapdex.pin().await?);
            }
            let edited = self.options.rows / 15;
            let update = format!("UPDATE listings SET price = price + 1 WHERE id <= {edited}");
            session.batch_execute(&update).await?;
            for pin in &pins {
                snapdex.search(SHOPPERS_SEARCH, Some(pin)).await?;
            }
            let mut turns = pins.iter().cycle();
            self.measure(&name, async || snapdex.search(SHOPPERS_SEARCH, turns.next()).await)
                .await?;
            let last = &pins[count - 1];
            let answer = snapdex.search(SHOPPERS_SEARCH, Some(last)).await?;
            let expected = snapdex.scan(last, SHOPPERS_SEARCH).await?;
            let verdict = check::compare(SHOPPERS_SEARCH, &answer, &expected);
            self.evidence.record(check::CheckedAnswerKind::Pinned, verdict);
        }
        Ok(())
    }

    fn is_chosen(&self, name: &str) -> bool {
        let patterns = &self.options.varied.kinds;
        patterns.is_empty() || patterns.iter().any(|pattern| name.contains(pattern))
    }

    /// Measures a search at fresh snapshots, and checks its answer.
    async fn measure_fresh(&mut self, name: &str, body: &str) -> Result<()> {
        if !self.is_chosen(name) {
            return Ok(());
        }
        let snapdex = self.snapdex;
        let answer = self.measure(name, async || snapdex.search(body, None).await).await?;
        let pin = snapdex.pin().await?;
        let expected = snapdex.scan(&pin, body).await?;
        self.evidence
            .record(check::CheckedAnswerKind::Fresh, check::compare(body, &answer, &expected));
        snapdex.release(&pin).await
    }

    /// Repeats a search for a while, once the node is idle, and returns the answer. The first
    /// search is not counted.
    async fn measure(
        &mut self,
        name: &str,
        mut search: impl AsyncFnMut() -> Result<Bytes>,
    ) -> Result<Bytes> {
        let answer = search().await?;
        wait_until_idle(self.snapdex, self.options.hold() / 4).await?;
        let pid = self.snapdex.processes()?.nodes[0];
        let profile = || Profiler::start(self.options, pid, name);
        let _profiler = self.options.varied.profile.then(profile).transpose()?;
        let end = Instant::now() + self.options.hold() / 60;
        let cpu_before = usage::exact_cpu_seconds(pid)?;
        let mut searches = 0;
        while searches < MIN_SEARCHES || Instant::now() < end {
            search().await?;
            searches += 1;
        }
        let millis = (usage::exact_cpu_seconds(pid)? - cpu_before) * 1e3 / f64::from(searches);
        println!("{name:36} {millis:10.2} ms");
        self.figures.insert(name.into(), millis.into());
        Ok(answer)
    }
}
