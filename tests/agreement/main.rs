//! The index's search against the oracle, in one process.
//!
//! Each seed makes a table, and scatters its rows among tails and segments together with versions
//! that must stay invisible. Random searches must then give the oracle's response to the byte,
//! however the parts are divided among leaves. A failure names its seed. `SNAPDEX_SEEDS=17..18`
//! replays it, and a wider range searches for longer.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use snapdex_query::{Body, Request};
use snapdex_schema::{Mapping, Result, Row};
use snapdex_search::{
    CacheLimits, LeafSearch, ResponseMetadata, RootSearch, RoundOutcome, SearchCaches,
    SearchResult, SummaryLimits,
};
use snapdex_segment::{Doc, Part, Tail, View};
use snapdex_tests::random::{Random, next_page};

const SEEDS: Range<u64> = 0..200;
const SEEDS_WITH_CHILDREN: Range<u64> = 0..40;
const SEEDS_WITH_VECTORS: Range<u64> = 0..40;
const SEARCHES_PER_SEED: usize = 40;
const RESTRICTIONS_PER_SEED: usize = 3;

#[test]
fn search_gives_the_oracles_response() {
    try_seeds(SEEDS, Random::new);
}

#[test]
fn search_of_children_gives_the_oracles_response() {
    try_seeds(SEEDS_WITH_CHILDREN, |seed| Random::new(seed).with_children());
}

#[test]
fn search_of_vectors_gives_the_oracles_response() {
    try_seeds(SEEDS_WITH_VECTORS, |seed| Random::new(seed).with_vectors());
}

fn try_seeds(default: Range<u64>, source: fn(u64) -> Random) {
    let seeds = snapdex_tests::seeds(default);
    let searches = seeds.clone().count() * SEARCHES_PER_SEED;
    let outcomes: Vec<_> = seeds.into_par_iter().map(|seed| try_seed(seed, source(seed))).collect();
    let with_hits: usize = outcomes.iter().map(|it| it.0).sum();
    assert!(searches < 1000 || outcomes.iter().any(|it| it.1 > 0), "no summary was used");
    assert!(
        searches < 1000 || with_hits > searches / 2,
        "only {with_hits} of {searches} found any row"
    );
}

/// Returns how many of the searches found something, and how many summaries they used.
fn try_seed(seed: u64, mut random: Random) -> (usize, u64) {
    let folder = tempfile::tempdir().unwrap();
    let index = RandomIndex::new(&mut random, folder.path());
    let mut with_hits = 0;
    for _ in 0..SEARCHES_PER_SEED {
        let body = random.search();
        let Some(response) = index.compare(&mut random, &body, seed) else { continue };
        with_hits += usize::from(response["hits"]["total"]["value"] != 0);
        if let Some(next) = next_page(&body, &response) {
            index.compare(&mut random, &next, seed);
        }
    }
    for _ in 0..RESTRICTIONS_PER_SEED {
        let restriction = random.search_without_rules()["query"].take();
        if restriction.is_null() {
            continue;
        }
        let alone = Body::parse(&serde_json::json!({"query": restriction}).to_string()).unwrap();
        if !Request::parse(&alone, &index.mapping, 0).unwrap().expansions().is_empty() {
            assert!(
                Request::parse(&Body::default().restricted_to(restriction), &index.mapping, 0)
                    .is_err()
            );
            continue;
        }
        // The second search finds the narrowed views in the cache.
        for _ in 0..2 {
            let mut body = random.search();
            body["restriction"] = restriction.clone();
            index.compare(&mut random, &body, seed);
        }
    }
    (with_hits, index.caches.report().summary_hits)
}

struct RandomIndex {
    mapping: Arc<Mapping>,
    views: Vec<View>,
    /// What the views show.
    rows: Vec<Row>,
    caches: SearchCaches,
}

impl RandomIndex {
    fn new(random: &mut Random, folder: &Path) -> RandomIndex {
        let limits = CacheLimits {
            entry_bytes: 1 << 24,
            min_matches: 1,
            summaries: SummaryLimits::EAGER,
            ..Default::default()
        };
        let mapping = Arc::new(random.mapping());
        let caches = SearchCaches::new(limits);
        let mut index = RandomIndex { mapping, views: vec![], rows: vec![], caches };
        let max_docs = random.pick(&[4, 40, 40, 300, 300, 300, 1500]);
        // Now and then, enough to fill the blocks that postings and columns are read in.
        let max_docs = if random.chance(0.01) { 20_000 } else { max_docs };
        // A row has about five children.
        let max_docs = if index.mapping.nested.is_empty() { max_docs } else { 3 + max_docs / 5 };
        for number in 0..1 + random.below(9) {
            let docs = random.below(max_docs);
            index.add_part(random, docs, &folder.join(number.to_string()));
        }
        // The segment crate's own tests merge the other kinds of column.
        if index.mapping.columns.iter().any(|it| it.kind.is_json()) {
            index.merge_parts_from(random.below(index.views.len()), &folder.join("merged"));
        }
        index
    }

    fn merge_parts_from(&mut self, first: usize, path: &Path) {
        let views = self.views.split_off(first);
        let parts = Vec::from_iter(views.iter().map(|view| view.part().clone()));
        let keep = |input: usize, doc: Doc| !doc.0.is_multiple_of(3) || views[input].contains(doc);
        let (segment, map) = snapdex_segment::write(path, &self.mapping, &parts, keep).unwrap();
        let mut merged = View::none(Part::Segment(Arc::new(segment)));
        for (input, view) in views.iter().enumerate() {
            view.docs().for_each(|doc| merged.show(map.get(input, doc).unwrap()));
        }
        self.views.push(merged);
    }

    fn add_part(&mut self, random: &mut Random, docs: usize, path: &Path) {
        let mut tail = Tail::new(self.mapping.clone());
        let visible_fraction = random.pick(&[1.0, 0.9, 0.9, 0.5, 0.05]);
        let mut visible = Vec::new();
        for _ in 0..docs {
            if random.chance(visible_fraction) {
                self.rows.push(random.row(self.rows.len()));
                visible.push(tail.push(&self.rows[self.rows.len() - 1]));
            } else {
                // Another version of a row that is visible here, or elsewhere, or nowhere.
                let n = random.below(self.rows.len() + 10);
                tail.push(&random.row(n));
            }
        }
        let mut part = Part::Tail(Arc::new(tail.clone()));
        if random.chance(0.6) {
            let keep =
                |_, doc: Doc| !doc.0.is_multiple_of(5) || visible.binary_search(&doc).is_ok();
            let (segment, map) =
                snapdex_segment::write(path, &self.mapping, &[part], keep).unwrap();
            visible = visible.iter().map(|&doc| map.get(0, doc).unwrap()).collect();
            part = Part::Segment(Arc::new(segment));
        }
        let mut view = View::none(part);
        visible.into_iter().for_each(|doc| view.show(doc));
        self.views.push(view);
        for n in 0..random.below(70) {
            tail.push(&random.row(n));
        }
    }

    /// The response that the oracle, one leaf and several leaves agree on, unless all refuse the
    /// search.
    fn compare(&self, random: &mut Random, body: &Value, seed: u64) -> Option<Value> {
        let mapping = &self.mapping;
        let request = Request::parse(&Body::parse(&body.to_string()).unwrap(), mapping, 0)
            .unwrap_or_else(|error| panic!("seed {seed}: {error}: {body}"));
        let expected = snapdex_oracle::scan(&request, mapping, "t", &self.rows);

        let mut leaves = vec![Vec::new(); 1 + random.below(7)];
        let cache = self.caches.of_index(0, true);
        let views = snapdex_search::restrict(
            &request,
            mapping,
            self.views.clone(),
            cache,
            distant_deadline(),
        )
        .unwrap();
        for view in &views {
            let leaf = random.below(leaves.len());
            leaves[leaf].push(view.clone());
        }
        let whole =
            snapdex_search::search_locally(&request, mapping, &views, cache, distant_deadline());
        let mut answers =
            vec![(1, whole), (leaves.len(), self.search_in_rounds(&request, &leaves))];
        // With result caches off, a search that builds summaries is repeated, and so uses them.
        let uncached = self.caches.of_index(0, false);
        for _ in 0..2 {
            let before = self.caches.report().entry_bytes;
            let answer = snapdex_search::search_locally(
                &request,
                mapping,
                &views,
                uncached,
                distant_deadline(),
            );
            answers.push((1, answer));
            if self.caches.report().entry_bytes == before {
                break;
            }
        }
        for (leaves, answer) in answers {
            let metadata =
                ResponseMetadata { index: "t", shards: 1, took: Duration::ZERO, pit_id: None };
            let found =
                answer.and_then(|answer| answer.to_json(&request, mapping, &metadata, &|_| Ok(())));
            let [found, expected] = [&found, &expected].map(|outcome| match outcome {
                Ok(json) => json.as_str(),
                Err(error) => error.kind.name(),
            });
            assert!(
                found == expected,
                "seed {seed}, {leaves} leaves: {body}\n index: {}\noracle: {}",
                around_difference(found, expected),
                around_difference(expected, found),
            );
        }
        expected.ok().map(|json| json.parse().unwrap())
    }

    fn search_in_rounds(&self, request: &Request, leaves: &[Vec<View>]) -> Result<SearchResult> {
        let (mut root, mut round) = RootSearch::new(request, &self.mapping, leaves.len());
        loop {
            let responses = root.pending_leaves().iter().map(|&at| {
                let cache = self.caches.of_index(0, true);
                let mut leaf =
                    LeafSearch::new(request, &self.mapping, &leaves[at], cache, distant_deadline());
                leaf.reply(&over_the_wire(&round)).map(|response| over_the_wire(&response))
            });
            match root.absorb(responses.collect::<Result<_>>()?, distant_deadline())? {
                RoundOutcome::NextRound(next) => round = next,
                RoundOutcome::Done(answer) => return Ok(answer),
            }
        }
    }
}

/// A message as another node would receive it.
fn over_the_wire<T: Serialize + DeserializeOwned>(message: &T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(message).unwrap()).unwrap()
}

fn distant_deadline() -> Instant {
    Instant::now() + Duration::from_secs(3600)
}

fn around_difference(text: &str, other: &str) -> String {
    let same = text.chars().zip(other.chars()).take_while(|(a, b)| a == b).count();
    text.chars().skip(same.saturating_sub(200)).take(400).collect()
}
