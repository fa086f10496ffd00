//! A second search at the snapshot of a read, which may have any shape.
//!
//! A read's own question must match every head, to say which snapshot it shows. An **aside** need
//! not, so it can be one word, a phrase or a sort, with or without a facet, as users' searches are.
//! There are few enough that each is asked again and again, and so finds what nodes keep of the last.

use std::cmp::Ordering;

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::run::ZONES_SHOWN;
use super::table::{LANES, Lane, Row};

/// The most hits that an aside asks for.
pub const MOST_HITS: usize = 20;
/// An amount below this is cheap.
pub const CHEAP: u64 = 500_000;

const TEXTS: [(Matching, &str); 13] = [
    (Matching::Any, "red"),
    (Matching::Any, "coat"),
    (Matching::Any, "hat"),
    (Matching::Any, "blue hat"),
    (Matching::Any, "red coat"),
    (Matching::Any, "wool blue old green"),
    (Matching::All, "red coat"),
    (Matching::All, "hat old red"),
    (Matching::Phrase, "red wool"),
    (Matching::Phrase, "red red"),
    (Matching::Phrase, "old red hat"),
    (Matching::Phrase, "red coat"),
    (Matching::Everything, ""),
];

/// What is asked.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Aside {
    /// Which of the texts it looks for in titles.
    text: usize,
    /// The only lane that it wants, if any.
    pub lane: Option<Lane>,
    /// Whether it wants only rows that are [`CHEAP`].
    pub cheap: bool,
    /// The order of its hits.
    pub order: Order,
    /// How many.
    pub size: usize,
    /// Whether it counts the commonest zones.
    pub facet: bool,
}

/// How a text is looked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Matching {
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
pub enum Order {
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

impl Aside {
    /// One at random.
    pub fn draw(dice: &mut impl Rng) -> Aside {
        let order = Order::ALL[dice.random_range(0..Order::ALL.len())];
        Aside {
            text: dice.random_range(0..TEXTS.len()),
            lane: dice.random_bool(0.2).then(|| dice.random_range(5..LANES - 1)),
            cheap: dice.random_bool(0.2),
            order: if dice.random() { Order::Score } else { order },
            size: [1, 10, MOST_HITS][dice.random_range(0..3)],
            facet: dice.random(),
        }
    }

    /// What it looks for in titles, and how.
    pub fn text(&self) -> (Matching, &'static str) {
        TEXTS[self.text]
    }

    /// Its request.
    pub fn body(&self) -> Value {
        let words = match self.text() {
            (Matching::Any, text) => json!({"match": {"title": text}}),
            (Matching::All, text) => {
                json!({"match": {"title": {"query": text, "operator": "and"}}})
            }
            (Matching::Phrase, text) => json!({"match_phrase": {"title": text}}),
            (Matching::Everything, _) => json!({"match_all": {}}),
        };
        let lane = self.lane.map(|lane| json!({"term": {"lane": lane}}));
        let cheap = self.cheap.then(|| json!({"range": {"amount": {"lt": CHEAP}}}));
        let query = match Vec::from_iter(lane.into_iter().chain(cheap)) {
            filters if filters.is_empty() => words,
            filters => json!({"bool": {"must": words, "filter": filters}}),
        };
        let mut body = json!({"query": query, "size": self.size});
        match self.order {
            Order::Score => {}
            Order::Cheapest => body["sort"] = json!([{"amount": "asc"}]),
            Order::Dearest => body["sort"] = json!([{"amount": "desc"}]),
            Order::Newest => body["sort"] = json!([{"id": "desc"}]),
            Order::Zone => body["sort"] = json!([{"zone": "asc"}]),
        }
        if self.facet {
            body["aggs"] = json!({"zones": {"terms": {"field": "zone", "size": ZONES_SHOWN}}});
        }
        body
    }
}

impl Order {
    /// Each of them.
    pub const ALL: [Order; 5] =
        [Order::Score, Order::Cheapest, Order::Dearest, Order::Newest, Order::Zone];

    /// Which of two rows with the same score comes first.
    pub fn compare(self, one: &Row, other: &Row) -> Ordering {
        let zone = |row: &Row| row.zone.unwrap_or(u8::MAX);
        let first = match self {
            Order::Score => Ordering::Equal,
            Order::Cheapest => one.amount.cmp(&other.amount),
            Order::Dearest => other.amount.cmp(&one.amount),
            Order::Newest => other.id.cmp(&one.id),
            Order::Zone => zone(one).cmp(&zone(other)),
        };
        first.then(one.id.cmp(&other.id))
    }
}
