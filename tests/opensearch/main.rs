//! Snapdex against a real OpenSearch with one merged shard.
//!
//! Each seed makes a table, which is loaded into PostgreSQL and into OpenSearch, and random requests,
//! which are sent to both over HTTP. The responses must agree, apart from the [`differences`] that
//! the manual lists. Nothing here uses Snapdex's parser.
//!
//! A failure names its seed. `SNAPDEX_SEEDS=17..18` replays it, and a wider range searches for
//! longer. `SNAPDEX_REQUESTS` is the number of requests for each seed.
//!
//! To cover a new feature, have `snapdex_tests::random` generate it. To compare something else,
//! such as `_analyze`, add a module that starts its own [`OpenSearch`].

mod analysis;
mod both;
mod compare;
mod differences;
mod endpoints;
mod frameworks;
mod highlight;
mod manual;
mod mappings;
mod nulls;
mod table;
mod typing;

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use snapdex_tests::random::{Random, next_page};
use snapdex_tests::{Cluster, OpenSearch, seeds};

use crate::compare::Agreement;
use crate::differences::Difference;
use crate::table::Table;

const SEEDS: std::ops::Range<u64> = 0..24;
/// One seed in this many makes a second table, whose rows have children.
const SEEDS_PER_TABLE_WITH_CHILDREN: usize = 4;
const REQUESTS_PER_SEED: usize = 200;
const THREADS: usize = 4;
const FAILURES_SHOWN: usize = 20;

/// What came of some requests.
#[derive(Default)]
struct Tally {
    requests: usize,
    /// Those that found rows, and were compared in full.
    same_with_hits: usize,
    allowed: BTreeMap<Difference, usize>,
    failures: Vec<String>,
}

#[test]
fn random_searches_are_answered_as_opensearch_answers_them() -> Result<()> {
    let opensearch = OpenSearch::start()?;
    // This shortcut through the index loses rows and ignores options, as the manual says.
    let settings = r#"{"persistent": {"search.max_aggregation_rewrite_filters": 0}}"#;
    opensearch.http().request("PUT", "/_cluster/settings", settings)?.ok()?;
    let cluster = Cluster::options().postgres().start()?;
    let requests =
        std::env::var("SNAPDEX_REQUESTS").map_or(Ok(REQUESTS_PER_SEED), |it| it.parse())?;
    let plain = seeds(SEEDS).map(|seed| (seed.to_string(), Random::new(seed)));
    let with_children = |seed| (format!("{seed}_with_children"), Random::new(seed).with_children());
    let with_children = seeds(SEEDS).step_by(SEEDS_PER_TABLE_WITH_CHILDREN).map(with_children);
    let sources = Vec::from_iter(with_children.chain(plain));
    let try_seed = |(seed, random): (String, Random)| {
        try_seed(&cluster, &opensearch, (&seed, random.within_opensearch()), requests)
            .with_context(|| format!("seed {seed}"))
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(THREADS).build()?;
    let tallies: Vec<Tally> =
        pool.install(|| sources.into_par_iter().map(try_seed).collect::<Result<_>>())?;

    let mut all = Tally::default();
    for tally in tallies {
        all.requests += tally.requests;
        all.same_with_hits += tally.same_with_hits;
        all.failures.extend(tally.failures);
        for (difference, count) in tally.allowed {
            *all.allowed.entry(difference).or_default() += count;
        }
    }
    let Tally { requests, same_with_hits, allowed, mut failures } = all;
    println!("{requests} requests, {same_with_hits} the same with hits; allowed: {allowed:#?}");
    let failed = failures.len();
    failures.sort_by_key(String::len);
    failures.truncate(FAILURES_SHOWN);
    ensure!(failed == 0, "{failed} differ. The shortest:\n\n{}", failures.join("\n\n"));
    ensure!(requests < 2000 || same_with_hits > requests / 3, "too few requests prove anything");
    Ok(())
}

fn try_seed(
    cluster: &Cluster,
    opensearch: &OpenSearch,
    (seed, mut random): (&str, Random),
    requests: usize,
) -> Result<Tally> {
    let table = Table::create(cluster, opensearch, &format!("t{seed}"), &mut random)?;
    let mut tally = Tally::default();
    while tally.requests < requests {
        let (parameters, body) = random.search_with_parameters();
        let mut bodies = [body.clone(), body];
        // Each side is asked for the second page with its own sort values and `after_key`.
        for _ in 0..2 {
            let Agreement { responses, allowed, is_partial } =
                match compare::search(&table, &parameters, &bodies) {
                    Ok(Some(outcome)) => outcome,
                    Ok(None) => break,
                    Err(error) => {
                        tally.requests += 1;
                        tally
                            .failures
                            .push(format!("seed {seed}: {error:#}\n?{parameters} {}", bodies[0]));
                        break;
                    }
                };
            tally.requests += 1;
            allowed.iter().for_each(|&it| *tally.allowed.entry(it).or_default() += 1);
            let total = responses[0].pointer("/hits/total/value");
            tally.same_with_hits += usize::from(!is_partial && total.is_some_and(|it| it != 0));
            let next = [0, 1].map(|side| next_page(&bodies[side], &responses[side]));
            let [Some(ours), Some(theirs)] = next else { break };
            let has_same_options =
                ours["search_after"].is_null() == theirs["search_after"].is_null();
            if is_partial || !has_same_options || parameters.contains("from=") {
                break;
            }
            bodies = [ours, theirs];
        }
    }
    table.remove()?;
    Ok(tally)
}
