//! `text`: what a search costs on data that is nothing like Larkspur's.
//!
//! The text is real, the keys are text, no search is repeated, and the main facet has a million
//! values. There is one node and no writer. Each kind of search is sent flat out for a while, and
//! its figure is the node's CPU for each one. The headline is their mean, as if each kind had an
//! equal share of the traffic.

mod corpus;
mod queries;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use serde_json::{Map, Value, json};
use snapdex_larkspur::Random;

use self::corpus::Corpus;
use self::queries::{KIND_COUNT, KINDS, QueryKind};
use crate::check::{self, AnswerChecker, SampledAnswers};
use crate::options::{Options, SystemName};
use crate::percentiles::SortedMeasurements;
use crate::report::BenchmarkReport;
use crate::scenarios::{sizes, wait_until_idle};
use crate::system::{ClusterTopology, SystemUnderTest};
use crate::{drive, load, start, usage};

const SHAPE: ClusterTopology = ClusterTopology { nodes: 1, stores: 1, shards: 1, copies: 1 };
const SEARCHES_AT_ONCE: u64 = 16;
/// Each kind is measured this many times, so that a slow spell of the machine is shared by all.
const ROUNDS: usize = 2;
/// A JVM needs this many rounds to compile its searches.
const PEERS_ROUNDS_OF_WARMING: usize = 2;
const CHECKS_PER_KIND: usize = 2;

struct TextSearchClient {
    system: Arc<dyn SystemUnderTest>,
    corpus: Arc<Corpus>,
    random: Random,
    hold: Duration,
}

/// What the searches of one kind have come to.
#[derive(Default)]
struct QueryKindCost {
    cpu_seconds: f64,
    totals: Vec<f64>,
}

pub fn run(options: &Options, seed: u64, report: &mut BenchmarkReport) -> Result<()> {
    ensure!(!matches!(options.system, SystemName::Postgres), "text has no SQL for PostgreSQL");
    let corpus = Arc::new(Corpus::read(seed, options.rows)?);
    let (system, cores) = start(options, SHAPE, report)?;
    drive(&cores.driver, || system.logs(), async {
        if !load(options, &*system, &corpus.table(), report).await? {
            return Ok(());
        }
        let random = Random::new(!seed);
        let hold = options.hold();
        wait_until_idle(&*system, hold).await?;
        report.add(sizes(&*system).await?);
        system.use_result_cache(false);
        let mut reader = TextSearchClient { system: system.clone(), corpus, random, hold };
        report.add(reader.count_openings().await?);
        report.add(reader.measure().await?);
        report.add(reader.check().await?);
        Ok(())
    })
}

impl TextSearchClient {
    async fn count_openings(&self) -> Result<Value> {
        let body = r#"{"size":0,"aggs":{"openings":{"cardinality":{"field":"opening"}}}}"#;
        let answer: Value = serde_json::from_slice(&self.system.search(body, None).await?)?;
        Ok(
            json!({"result_cache": false, "facet_values": answer["aggregations"]["openings"]["value"]}),
        )
    }

    async fn measure(&mut self) -> Result<Value> {
        let warming = if self.system.is_peer() { PEERS_ROUNDS_OF_WARMING } else { 0 };
        for _ in 0..warming {
            self.round(&mut Default::default(), self.hold / 30).await?;
        }
        self.round(&mut Default::default(), self.hold / 120).await?;
        let mut costs: [QueryKindCost; KIND_COUNT] = Default::default();
        for _ in 0..ROUNDS {
            self.round(&mut costs, self.hold / 30).await?;
        }

        let millis = |cost: &QueryKindCost| cost.cpu_seconds * 1000.0 / cost.totals.len() as f64;
        let figures = |(kind, cost): (&QueryKind, &QueryKindCost)| {
            let figures = json!({
                "node_cpu_ms_per_search": millis(cost),
                "searches": cost.totals.len(),
                "matches_mean": SortedMeasurements::from_iter(cost.totals.iter().copied()).mean(),
            });
            (kind.name.to_owned(), figures)
        };
        Ok(json!({
            "node_cpu_ms_per_search": costs.iter().map(millis).collect::<SortedMeasurements>().mean(),
            "kinds": KINDS.iter().zip(&costs).map(figures).collect::<Map<_, _>>(),
        }))
    }

    /// Sends each kind flat out for `length`, and adds to its cost.
    async fn round(
        &mut self,
        costs: &mut [QueryKindCost; KIND_COUNT],
        length: Duration,
    ) -> Result<()> {
        println!("searching in every way, for {length:?} each");
        let nodes = self.system.processes()?.nodes;
        for (kind, cost) in KINDS.iter().zip(costs) {
            let before = usage::family_cpu_seconds(&nodes)?;
            let end = Instant::now() + length;
            let search = |_| {
                let system = self.system.clone();
                let corpus = self.corpus.clone();
                let mut random = Random::new(self.random.bits());
                tokio::spawn(async move {
                    let mut totals = Vec::new();
                    while totals.is_empty() || Instant::now() < end {
                        let answer = system.search(&kind.draw(&corpus, &mut random), None).await?;
                        totals.push(check::total(&answer)? as f64);
                    }
                    anyhow::Ok(totals)
                })
            };
            for totals in try_join_all((0..SEARCHES_AT_ONCE).map(search)).await? {
                cost.totals.extend(totals?);
            }
            cost.cpu_seconds += usage::family_cpu_seconds(&nodes)? - before;
        }
        Ok(())
    }

    /// Checks some answers of every kind against a scan, if the system has one.
    async fn check(&mut self) -> Result<Value> {
        let evidence = AnswerChecker::new(self.system.is_peer());
        let pin = self.system.pin().await?;
        // They are judged last first, and all kinds have had a turn before any has a second.
        for kind in KINDS.iter().cycle().take(CHECKS_PER_KIND * KINDS.len()) {
            let body = kind.draw(&self.corpus, &mut self.random);
            let answers = vec![self.system.search(&body, None).await?];
            evidence.keep(SampledAnswers {
                kind: check::CheckedAnswerKind::Fresh,
                pin: pin.clone(),
                body,
                answers,
            });
        }
        evidence.judge(&*self.system, self.hold).await
    }
}
