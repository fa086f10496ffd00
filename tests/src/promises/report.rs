//! A search of any shape, asked at the snapshot of a read.
//!
//! A report has a random tree of filters, a random list of sort keys and a random tree of
//! aggregations. Most of them name values of the routing column. Some require those values, so that
//! only a few shards need be visited, and others only seem to. The judge works each one out from all
//! the rows of its snapshot, so reports are asked less often than [asides](super::aside).

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::table::{LANES, Row, ZONES, head_key, zone_name};

/// The words that titles are searched for.
pub const WORDS: [&str; 3] = ["red", "coat", "hat"];
/// The width of a histogram's buckets.
pub const INTERVAL: u64 = 1_000_000;

/// What is asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Which of [`WORDS`] must match and is scored, if any.
    pub scored_word: Option<usize>,
    /// What else must match.
    pub filter: Filter,
    /// What narrows the hits, but not the aggregations.
    pub post_filter: Option<Filter>,
    /// The order of the hits. Ties go by key.
    pub sort: Vec<SortKey>,
    /// A row, which need not exist, whose values are given as `search_after`.
    pub after: Option<Row>,
    /// How many hits are skipped.
    pub from: usize,
    /// How many hits are wanted.
    pub size: usize,
    /// The aggregations, which are named by [`name`].
    pub aggregations: Vec<Aggregation>,
}

/// A column that can be sorted and aggregated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Field {
    /// The only keyword, and the only one that may be NULL.
    Zone,
    /// It has few values.
    Lane,
    /// It has many values, with some ties.
    Amount,
    /// The primary key.
    Id,
}

/// One key of a sort.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SortKey {
    /// The column, or else the score.
    pub field: Option<Field>,
    /// Whether the greatest comes first.
    pub descending: bool,
    /// Whether rows with no value come first.
    pub missing_first: bool,
}

/// A query that is not scored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Filter {
    /// The field has one of these values.
    Terms(Field, Vec<u64>),
    /// The primary key is one of these.
    Ids(Vec<u64>),
    /// The field is less than this.
    Below(Field, u64),
    /// The title has this one of [`WORDS`].
    Word(usize),
    /// All of these match.
    All(Vec<Filter>),
    /// At least one of these matches.
    Any(Vec<Filter>),
    /// This does not match.
    Not(Box<Filter>),
}

/// A node in a tree of aggregations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Aggregation {
    /// What it works out.
    pub kind: Kind,
    /// What it works out for each of its buckets.
    pub children: Vec<Aggregation>,
}

/// The kinds of aggregation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Kind {
    /// One number.
    Metric(Metric, Field),
    /// One bucket.
    Filter(Filter),
    /// A bucket for each step of [`INTERVAL`] that has an amount in it.
    Histogram,
    /// The first few values of a field.
    Terms {
        /// The field.
        field: Field,
        /// How many buckets are wanted.
        size: usize,
        /// What they are ordered by.
        order: BucketOrder,
        /// Whether the greatest comes first.
        descending: bool,
        /// The fewest rows that a bucket may have.
        min_doc_count: usize,
    },
    /// This many of the first pairs of a zone, which may be missing, and another field.
    Composite(Field, usize),
}

/// The metrics, all of which are whole numbers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    /// The sum of the values.
    Sum,
    /// The least.
    Min,
    /// The greatest.
    Max,
    /// How many there are.
    ValueCount,
    /// How many distinct ones there are.
    Cardinality,
}

/// What the buckets of a `terms` aggregation are ordered by.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum BucketOrder {
    /// Their numbers of rows.
    Count,
    /// Their keys.
    Key,
    /// Their first sub-aggregation, which is a metric or a filter.
    FirstChild,
}

/// The name of an aggregation, given its place among its siblings.
pub fn name(place: usize) -> String {
    format!("a{place}")
}

impl Report {
    /// One at random.
    pub fn draw(dice: &mut impl Rng) -> Report {
        let scored_word = dice.random_bool(0.25).then(|| dice.random_range(0..WORDS.len()));
        let mut sort = several(dice, 1..=3, |dice| SortKey {
            field: Some(Field::draw(dice)).filter(|_| scored_word.is_none() || dice.random()),
            descending: dice.random(),
            missing_first: dice.random(),
        });
        sort.dedup_by_key(|key| key.field);
        let can_page = sort.iter().all(|key| key.field.is_some());
        let after = (can_page && dice.random_bool(0.3)).then(|| Row {
            amount: Field::Amount.draw_value(dice),
            zone: Some(Field::Zone.draw_value(dice) as u8),
            id: Field::Id.draw_value(dice),
            ..Row::head(0, 0)
        });
        let filter = match dice.random_range(0..10) {
            0..2 => Filter::All(Vec::new()),
            2..4 => Filter::draw_terms(dice, Field::Zone),
            4..6 => Filter::All(vec![Filter::draw_terms(dice, Field::Zone), Filter::draw(dice, 1)]),
            _ => Filter::draw(dice, 2),
        };
        let mut aggregations = several(dice, 0..=2, |dice| Aggregation::draw(dice, 2));
        if dice.random_bool(0.1) {
            let kind = Kind::Composite(pick(dice, &Field::NUMBERS), dice.random_range(1..30));
            aggregations.push(Aggregation { kind, children: vec![Aggregation::draw(dice, 0)] });
        }
        Report {
            scored_word,
            filter,
            post_filter: dice.random_bool(0.2).then(|| Filter::draw(dice, 1)),
            sort,
            after,
            from: if after.is_some() { 0 } else { pick(dice, &[0, 0, 7, 300, 5000]) },
            size: pick(dice, &[0, 1, 10, 25]),
            aggregations,
        }
    }

    /// Its request.
    pub fn body(&self) -> Value {
        let sort = self.sort.iter().map(|key| {
            let order = direction(key.descending);
            let missing = if key.missing_first { "_first" } else { "_last" };
            match key.field {
                Some(field) => json!({field.name(): {"order": order, "missing": missing}}),
                None => json!({"_score": order}),
            }
        });
        let mut body = json!({
            "query": self.filter.body(),
            "sort": Value::from_iter(sort),
            "from": self.from,
            "size": self.size,
        });
        if let Some(word) = self.scored_word {
            let must = Filter::Word(word).body();
            body["query"] = json!({"bool": {"must": must, "filter": self.filter.body()}});
            body["track_scores"] = true.into();
        }
        if let Some(filter) = &self.post_filter {
            body["post_filter"] = filter.body();
        }
        if let Some(row) = &self.after {
            let fields = self.sort.iter().filter_map(|key| key.field);
            body["search_after"] = fields.map(|field| field.print(field.of(row))).collect();
        }
        with_aggregations(body, &self.aggregations)
    }
}

impl Field {
    const NUMBERS: [Field; 3] = [Field::Lane, Field::Amount, Field::Id];

    /// A row's value. A zone's number is in the same order as its name.
    pub fn of(self, row: &Row) -> Option<u64> {
        match self {
            Field::Zone => row.zone.map(u64::from),
            Field::Lane => Some(super::table::lane_of(row.id)),
            Field::Amount => Some(row.amount),
            Field::Id => Some(row.id),
        }
    }

    /// A value as requests and responses have it.
    pub fn print(self, value: Option<u64>) -> Value {
        match self {
            Field::Zone => value.map(|zone| zone_name(zone as u8)).into(),
            Field::Lane | Field::Amount | Field::Id => value.into(),
        }
    }

    /// The column's name.
    pub fn name(self) -> &'static str {
        match self {
            Field::Zone => "zone",
            Field::Lane => "lane",
            Field::Amount => "amount",
            Field::Id => "id",
        }
    }

    fn draw(dice: &mut impl Rng) -> Field {
        if dice.random_bool(0.4) { Field::Zone } else { pick(dice, &Field::NUMBERS) }
    }

    fn draw_value(self, dice: &mut impl Rng) -> u64 {
        match self {
            Field::Zone => dice.random_range(0..u64::from(ZONES)),
            Field::Lane => dice.random_range(0..LANES),
            Field::Amount => dice.random_range(0..INTERVAL),
            Field::Id => {
                let keys = pick(dice, &[30, 30, 4000]);
                head_key(dice.random_range(0..LANES)) + dice.random_range(0..keys)
            }
        }
    }
}

impl Filter {
    fn draw(dice: &mut impl Rng, depth: usize) -> Filter {
        match dice.random_range(0..if depth == 0 { 7 } else { 14 }) {
            0..2 => Filter::draw_terms(dice, Field::Zone),
            2 => Filter::draw_terms(dice, Field::Lane),
            3 => Filter::draw_terms(dice, Field::Id),
            4 => Filter::Ids(several(dice, 1..=8, |dice| Field::Id.draw_value(dice))),
            5 => {
                let field = Field::draw(dice);
                Filter::Below(field, field.draw_value(dice))
            }
            6 => Filter::Word(dice.random_range(0..WORDS.len())),
            7..9 => Filter::All(several(dice, 2..=2, |dice| Filter::draw(dice, depth - 1))),
            9..12 => Filter::Any(several(dice, 1..=3, |dice| Filter::draw(dice, depth - 1))),
            _ => Filter::Not(Box::new(Filter::draw(dice, depth - 1))),
        }
    }

    fn draw_terms(dice: &mut impl Rng, field: Field) -> Filter {
        Filter::Terms(field, several(dice, 1..=3, |dice| field.draw_value(dice)))
    }

    fn body(&self) -> Value {
        let bodies = |filters: &[Filter]| Value::from_iter(filters.iter().map(Filter::body));
        match self {
            Filter::Terms(field, values) => {
                let values: Vec<_> = values.iter().map(|it| field.print(Some(*it))).collect();
                match &values[..] {
                    [value] => json!({"term": {field.name(): value}}),
                    _ => json!({"terms": {field.name(): values}}),
                }
            }
            Filter::Ids(keys) => {
                json!({"ids": {"values": Value::from_iter(keys.iter().map(u64::to_string))}})
            }
            Filter::Below(field, bound) => {
                json!({"range": {field.name(): {"lt": field.print(Some(*bound))}}})
            }
            Filter::Word(word) => json!({"match": {"title": WORDS[*word]}}),
            Filter::All(filters) => json!({"bool": {"filter": bodies(filters)}}),
            Filter::Any(filters) => json!({"bool": {"should": bodies(filters)}}),
            Filter::Not(filter) => json!({"bool": {"must_not": filter.body()}}),
        }
    }
}

impl Aggregation {
    fn draw(dice: &mut impl Rng, depth: usize) -> Aggregation {
        if depth == 0 || dice.random_bool(0.25) {
            let kind = match dice.random() {
                true => {
                    let metric = pick(dice, &[Metric::Sum, Metric::Min, Metric::Max]);
                    Kind::Metric(metric, pick(dice, &Field::NUMBERS))
                }
                false => {
                    let metric = pick(dice, &[Metric::ValueCount, Metric::Cardinality]);
                    Kind::Metric(metric, Field::draw(dice))
                }
            };
            return Aggregation { kind, children: Vec::new() };
        }
        let children = several(dice, 0..=2, |dice| Aggregation::draw(dice, depth - 1));
        let kind = match dice.random_range(0..6) {
            0 => Kind::Filter(Filter::draw(dice, 1)),
            1 => Kind::Histogram,
            _ => {
                let field = Field::draw(dice);
                let order = match children.first().map(|child| &child.kind) {
                    Some(Kind::Metric(..) | Kind::Filter(_)) if dice.random() => {
                        BucketOrder::FirstChild
                    }
                    _ => pick(dice, &[BucketOrder::Count, BucketOrder::Count, BucketOrder::Key]),
                };
                let has_few_values = matches!(field, Field::Zone | Field::Lane);
                Kind::Terms {
                    field,
                    size: pick(dice, &[1, 3, 10]),
                    order,
                    descending: dice.random_bool(0.7),
                    min_doc_count: pick(dice, &[usize::from(!has_few_values), 1, 1, 2]),
                }
            }
        };
        Aggregation { kind, children }
    }

    fn body(&self) -> Value {
        let body = match &self.kind {
            Kind::Metric(metric, field) => {
                let metric = json!(metric);
                json!({metric.as_str().unwrap_or_default(): {"field": field.name()}})
            }
            Kind::Filter(filter) => json!({"filter": filter.body()}),
            Kind::Histogram => {
                json!({"histogram": {"field": "amount", "interval": INTERVAL, "min_doc_count": 1}})
            }
            Kind::Terms { field, size, order, descending, min_doc_count } => {
                let order = match order {
                    BucketOrder::Count => "_count".into(),
                    BucketOrder::Key => "_key".into(),
                    BucketOrder::FirstChild => name(0),
                };
                json!({"terms": {
                    "field": field.name(),
                    "size": size,
                    "order": {order: direction(*descending)},
                    "min_doc_count": min_doc_count,
                }})
            }
            Kind::Composite(field, size) => json!({"composite": {"size": size, "sources": [
                {"zone": {"terms": {"field": "zone", "missing_bucket": true}}},
                {field.name(): {"terms": {"field": field.name()}}},
            ]}}),
        };
        with_aggregations(body, &self.children)
    }
}

fn with_aggregations(mut body: Value, aggregations: &[Aggregation]) -> Value {
    if !aggregations.is_empty() {
        let named = aggregations.iter().enumerate().map(|(place, it)| (name(place), it.body()));
        body["aggs"] = Map::from_iter(named).into();
    }
    body
}

fn direction(descending: bool) -> &'static str {
    if descending { "desc" } else { "asc" }
}

fn pick<T: Copy>(dice: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(dice).expect("there is something to choose")
}

fn several<R: Rng, T>(
    dice: &mut R,
    count: std::ops::RangeInclusive<usize>,
    mut draw: impl FnMut(&mut R) -> T,
) -> Vec<T> {
    (0..dice.random_range(count)).map(|_| draw(dice)).collect()
}
