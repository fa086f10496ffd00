//! A test index whose rows are spread over leaves and parts, and which is searched as a node would
//! search it.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use snapdex_larkspur::Random;
use snapdex_query::{Aggregation, AggregationKind, Body, Request};
use snapdex_schema::{ErrorKind, Mapping, Result, Row};
use snapdex_search::{
    CacheLimits, LeafSearch, ResponseMetadata, RootSearch, RoundOutcome, RoundResponse,
    SearchCaches, SearchResult, SummaryLimits, YieldCheck, search_locally,
};
use snapdex_segment::{Doc, Part, Tail, View, write};

use crate::row_generator::skewed;

/// The engine takes about a second for a request whose oracle handles this many rows and groups.
const MAX_ORACLE_STEPS: usize = 250_000;

/// With these limits, nothing is cached.
pub const NO_CACHES: CacheLimits = CacheLimits { ordinal_bytes: 0, entry_bytes: 0, ..EAGER };
/// With these limits, every query's aggregations are cached, but with so few groups that the cache
/// is often not enough.
pub const EAGER: CacheLimits = CacheLimits {
    ordinal_bytes: 1 << 24,
    entry_bytes: 1 << 24,
    min_matches: 1,
    spare_groups: 2,
    group_bytes: 1 << 30,
    summaries: SummaryLimits::DEFAULT,
};

/// An index's views, leaf by leaf.
pub struct TestIndex {
    pub mapping: Arc<Mapping>,
    pub leaves: Vec<Vec<View>>,
    pub caches: SearchCaches,
}

/// A response, and how many rounds it took.
pub struct SearchOutcome {
    pub json: String,
    pub rounds: usize,
    /// The leaves that each was for.
    pub asked: Vec<Vec<usize>>,
}

impl TestIndex {
    /// One tail for each leaf, with nothing hidden.
    pub fn plain(mapping: &Arc<Mapping>, leaves: &[&[Row]]) -> TestIndex {
        let leaves = leaves.iter().map(|rows| vec![View::all(tail(mapping, rows.iter()))]);
        TestIndex {
            mapping: mapping.clone(),
            leaves: leaves.collect(),
            caches: SearchCaches::new(EAGER),
        }
    }

    /// One segment, with nothing hidden.
    pub fn sealed(mapping: &Arc<Mapping>, rows: &[Row]) -> TestIndex {
        let leaves =
            vec![vec![view(mapping, &Vec::from_iter(rows.iter().map(|it| (it, true))), true)]];
        TestIndex { mapping: mapping.clone(), leaves, caches: SearchCaches::new(EAGER) }
    }

    /// Tails and segments of unequal sizes, in which `hidden` rows lie among the visible.
    pub fn random(
        mapping: &Arc<Mapping>,
        rows: &[Row],
        hidden: &[Row],
        random: &mut Random,
    ) -> TestIndex {
        let mut parts = vec![Vec::new(); random.within(1..=7) as usize];
        let all = rows.iter().map(|row| (row, true)).chain(hidden.iter().map(|row| (row, false)));
        for entry in all {
            let part = skewed(random, parts.len() as u64) as usize;
            let place = random.within(0..=parts[part].len() as u64) as usize;
            parts[part].insert(place, entry);
        }
        let mut leaves = vec![Vec::new(); random.within(1..=4) as usize];
        for part in parts {
            let leaf = random.below(leaves.len() as u64) as usize;
            leaves[leaf].push(view(mapping, &part, random.percent(60)));
        }
        TestIndex { mapping: mapping.clone(), leaves, caches: SearchCaches::new(EAGER) }
    }

    pub fn each_view(&mut self, change: impl FnMut(&mut View)) {
        self.leaves.iter_mut().flatten().for_each(change);
    }

    pub fn request(&self, body: &str) -> Result<Request> {
        Request::parse(&Body::parse(body)?, &self.mapping, 0)
    }

    /// Parses a random request, unless it is invalid or would take minutes. A `terms` with a
    /// `min_doc_count` of 0 has a group for every value in each bucket of its parents, so the oracle
    /// first counts that work.
    pub fn quick_request(&self, body: &str) -> Option<Request> {
        let request = self.request(body).ok()?;
        let rows = CountedRows { index: self, steps: AtomicUsize::new(0) };
        if request.aggregations.iter().any(|it| has_empty_terms(&it.subs)) {
            let _ = snapdex_oracle::scan(&request, &self.mapping, "things", &rows);
        }
        (rows.steps.into_inner() <= MAX_ORACLE_STEPS).then_some(request)
    }

    /// Searches as if one leaf had every view.
    pub fn answer(&self, request: &Request) -> Result<String> {
        self.answer_by(request, far_off())
    }

    /// Like `answer`, with a deadline.
    pub fn answer_by(&self, request: &Request, deadline: impl YieldCheck) -> Result<String> {
        let answer = search_locally(
            request,
            &self.mapping,
            &self.leaves.concat(),
            self.caches.of_index(0, true),
            deadline,
        )?;
        self.print(&answer, request)
    }

    /// The oracle's response for the visible rows.
    pub fn oracle_answer(&self, request: &Request) -> Result<String> {
        snapdex_oracle::scan(request, &self.mapping, "things", self)
    }

    pub fn search_in_rounds(&self, request: &Request) -> Result<SearchOutcome> {
        self.search_in_rounds_with(request, |_, response| Some(over_the_wire(&response)))
    }

    /// Searches in rounds. `carry` is given the number of the round, and may change or lose a
    /// response.
    pub fn search_in_rounds_with(
        &self,
        request: &Request,
        mut carry: impl FnMut(usize, RoundResponse) -> Option<RoundResponse>,
    ) -> Result<SearchOutcome> {
        let (mut root, mut round) = RootSearch::new(request, &self.mapping, self.leaves.len());
        let mut saved_matches = HashMap::new();
        let mut asked = Vec::new();
        let mut leaves = self.leaves.clone();
        for rounds in 1..1000 {
            let sent = over_the_wire(&round);
            let mut responses = Vec::new();
            // Now and then a leaf is divided, as it is when no one node can take it over.
            let at = root.pending_leaves()[0];
            if leaves.len() > 1 && leaves[at].len() > 1 && (rounds + leaves.len()).is_multiple_of(2)
            {
                let handed_over = leaves[at].split_off(1);
                leaves.push(handed_over);
                saved_matches.remove(&at);
                root.add_leaf();
            }
            for &at in root.pending_leaves() {
                let views = &leaves[at];
                let cache = self.caches.of_index(0, true);
                let mut leaf = LeafSearch::new(request, &self.mapping, views, cache, far_off());
                // Every third leaf loses what it had found.
                if let Some(saved_matches) = saved_matches.remove(&at).filter(|_| at % 3 != 1) {
                    leaf.resume(saved_matches);
                }
                responses.extend(carry(rounds, leaf.reply(&sent)?));
                saved_matches
                    .extend(leaf.into_saved_matches().map(|saved_matches| (at, saved_matches)));
            }
            asked.push(root.pending_leaves().to_vec());
            match root.absorb(responses, far_off())? {
                RoundOutcome::NextRound(next) => round = next,
                RoundOutcome::Done(answer) => {
                    return Ok(SearchOutcome {
                        json: self.print(&answer, request)?,
                        rounds,
                        asked,
                    });
                }
            }
        }
        panic!("the rounds do not end");
    }

    pub fn print(&self, answer: &SearchResult, request: &Request) -> Result<String> {
        let metadata =
            ResponseMetadata { index: "things", shards: 1, took: Duration::ZERO, pit_id: None };
        answer.to_json(request, &self.mapping, &metadata, &|_| Ok(()))
    }
}

impl snapdex_oracle::TableRows for TestIndex {
    fn chunks(&self) -> usize {
        1
    }

    fn visit(&self, _: usize, each: &mut dyn FnMut(Row)) {
        for view in self.leaves.iter().flatten() {
            view.docs().for_each(|doc| each(view.part().row(doc).unwrap()));
        }
    }
}

/// Stops the oracle after [`MAX_ORACLE_STEPS`].
struct CountedRows<'a> {
    index: &'a TestIndex,
    steps: AtomicUsize,
}

impl snapdex_oracle::TableRows for CountedRows<'_> {
    fn chunks(&self) -> usize {
        self.index.chunks()
    }

    fn visit(&self, chunk: usize, each: &mut dyn FnMut(Row)) {
        self.index.visit(chunk, each);
    }

    fn may_continue(&self) -> Result<()> {
        match self.steps.fetch_add(1, Relaxed) < MAX_ORACLE_STEPS {
            true => Ok(()),
            false => Err(ErrorKind::Unavailable.because("this is too much work for a test")),
        }
    }
}

fn has_empty_terms(aggregations: &[Aggregation]) -> bool {
    aggregations.iter().any(|it| {
        matches!(&it.kind, AggregationKind::Terms(terms) if terms.min_doc_count == 0)
            || has_empty_terms(&it.subs)
    })
}

/// Appends a row to the view's part, if that is a tail. No view shows it, as after a rollback.
pub fn append_unseen(view: &View, row: &Row) {
    if let Part::Tail(_) = view.part() {
        view.clone().append([row]);
    }
}

fn tail<'a>(mapping: &Arc<Mapping>, rows: impl Iterator<Item = &'a Row>) -> Part {
    let mut tail = Tail::new(mapping.clone());
    tail.extend(rows);
    Part::Tail(Arc::new(tail))
}

pub fn view(mapping: &Arc<Mapping>, rows: &[(&Row, bool)], is_sealed: bool) -> View {
    let mut part = tail(mapping, rows.iter().map(|&(row, _)| row));
    let mut docs: Vec<_> = (0..part.len()).map(Doc).filter(|doc| rows[doc.index()].1).collect();
    if is_sealed {
        let dir = tempfile::tempdir().unwrap();
        let (segment, map) =
            write(&dir.path().join("part"), mapping, &[part], |_, _| true).unwrap();
        docs.iter_mut().for_each(|doc| *doc = map.get(0, *doc).unwrap());
        part = Part::Segment(Arc::new(segment));
    }
    let mut view = View::none(part);
    docs.into_iter().for_each(|doc| view.show(doc));
    view
}

fn over_the_wire<T: Serialize + DeserializeOwned>(message: &T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(message).unwrap()).unwrap()
}

pub fn far_off() -> Instant {
    Instant::now() + Duration::from_secs(3600)
}
