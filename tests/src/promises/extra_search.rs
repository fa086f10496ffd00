//! An extra search at the snapshot of a read, in one of a few common shapes.
//!
//! A read's main query must match every head row, to identify its snapshot. The extra search need not, so
//! it can be one term, a phrase or a sort, with or without a facet, like users' searches. There are few
//! distinct ones, so each is repeated often and exercises the nodes' caches.

use std::cmp::Ordering;

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::run::ZONES_SHOWN;
use super::table::{LANES, Row, RowPartition};

/// The most hits that an extra search asks for.
pub const MAX_HITS: usize = 20;
/// An amount below this is cheap.
pub const CHEAP: u64 = 500_000;

const TEXTS: [(TextMatchMode, &str); 13] = [
    (TextMatchMode::Any, "red"),
    (TextMatchMode::Any, "coat"),
    (TextMatchMode::Any, "hat"),
    (TextMatchMode::Any, "blue hat"),
    (TextMatchMode::Any, "red coat"),
    (TextMatchMode::Any, "wool blue old green"),
    (TextMatchMode::All, "red coat"),
    (TextMatchMode::All, "hat old red"),
    (TextMatchMode::Phrase, "red wool"),
    (TextMatchMode::Phrase, "red red"),
    (TextMatchMode::Phrase, "old red hat"),
    (TextMatchMode::Phrase, "red coat"),
    (TextMatchMode::Everything, ""),
];

/// The parameters of the search.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExtraSearchAtSnapshot {
    /// Which of the texts it looks for in titles.
    text: usize,
    /// The only lane that it wants, if any.
    pub lane: Option<RowPartition>,
    /// Whether it wants only rows that are [`CHEAP`].
    pub cheap: bool,
    /// The order of its hits.
    pub order: HitOrder,
    /// How many.
    pub size: usize,
    /// Whether it counts the commonest zones.
    pub facet: bool,
}

/// How a text is looked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TextMatchMode {
    /// Any of its words.
    Any,
    /// All of them.
    All,
    /// All of them, side by side.
    Phrase,
    /// It is not: every row matches, and scores 1.
    Everything,
}

/// An order of hits. Ties go by key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HitOrder {
    /// The best first.
    Score,
    /// The least amount first.
    Cheapest,
    /// The greatest.
    Dearest,
    /// The greatest key.
    Newest,
    /// By zone, and last those with none.
    Zone,
}

impl ExtraSearchAtSnapshot {
    /// One at random.
    pub fn draw(rng: &mut impl Rng) -> ExtraSearchAtSnapshot {
        let order = HitOrder::ALL[rng.random_range(0..HitOrder::ALL.len())];
        ExtraSearchAtSnapshot {
            text: rng.random_range(0..TEXTS.len()),
            lane: rng.random_bool(0.2).then(|| rng.random_range(5..LANES - 1)),
            cheap: rng.random_bool(0.2),
            order: if rng.random() { HitOrder::Score } else { order },
            size: [1, 10, MAX_HITS][rng.random_range(0..3)],
            facet: rng.random(),
        }
    }

    /// What it looks for in titles, and how.
    pub fn text(&self) -> (TextMatchMode, &'static str) {
        TEXTS[self.text]
    }

    /// Its request.
    pub fn body(&self) -> Value {
        let words = match self.text() {
            (TextMatchMode::Any, text) => json!({"match": {"title": text}}),
            (TextMatchMode::All, text) => {
                json!({"match": {"title": {"query": text, "operator": "and"}}})
            }
            (TextMatchMode::Phrase, text) => json!({"match_phrase": {"title": text}}),
            (TextMatchMode::Everything, _) => json!({"match_all": {}}),
        };
        let lane = self.lane.map(|lane| json!({"term": {"lane": lane}}));
        let cheap = self.cheap.then(|| json!({"range": {"amount": {"lt": CHEAP}}}));
        let query = match Vec::from_iter(lane.into_iter().chain(cheap)) {
            filters if filters.is_empty() => words,
            filters => json!({"bool": {"must": words, "filter": filters}}),
        };
        let mut body = json!({"query": query, "size": self.size});
        match self.order {
            HitOrder::Score => {}
            HitOrder::Cheapest => body["sort"] = json!([{"amount": "asc"}]),
            HitOrder::Dearest => body["sort"] = json!([{"amount": "desc"}]),
            HitOrder::Newest => body["sort"] = json!([{"id": "desc"}]),
            HitOrder::Zone => body["sort"] = json!([{"zone": "asc"}]),
        }
        if self.facet {
            body["aggs"] = json!({"zones": {"terms": {"field": "zone", "size": ZONES_SHOWN}}});
        }
        body
    }
}

impl HitOrder {
    /// Each of them.
    pub const ALL: [HitOrder; 5] =
        [HitOrder::Score, HitOrder::Cheapest, HitOrder::Dearest, HitOrder::Newest, HitOrder::Zone];

    /// Which of two rows with the same score comes first.
    pub fn compare(self, one: &Row, other: &Row) -> Ordering {
        let zone = |row: &Row| row.zone.unwrap_or(u8::MAX);
        let first = match self {
            HitOrder::Score => Ordering::Equal,
            HitOrder::Cheapest => one.amount.cmp(&other.amount),
            HitOrder::Dearest => other.amount.cmp(&one.amount),
            HitOrder::Newest => other.id.cmp(&one.id),
            HitOrder::Zone => zone(one).cmp(&zone(other)),
        };
        first.then(one.id.cmp(&other.id))
    }
}
