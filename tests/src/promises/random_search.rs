//! A randomly generated search (in the statistics, a *report*), sent at the snapshot of a read.
//!
//! It has a random tree of filters, a random list of sort keys and a random tree of aggregations. Most such
//! searches name values of the routing column. Some require those values, so that only a few shards need to
//! be searched, and others only appear to. The checker computes each one from all the rows of its snapshot,
//! so they are sent less often than [extra searches](super::extra_search).

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::table::{LANES, Row, ZONES, head_key, zone_name};

/// The words that titles are searched for.
pub const WORDS: [&str; 3] = ["red", "coat", "hat"];
/// The width of a histogram's buckets.
pub const INTERVAL: u64 = 1_000_000;

/// The parameters of the search.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RandomSearch {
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
    pub kind: AggregationKind,
    /// What it works out for each of its buckets.
    pub children: Vec<Aggregation>,
}

/// The kinds of aggregation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AggregationKind {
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

impl RandomSearch {
    /// One at random.
    pub fn draw(rng: &mut impl Rng) -> RandomSearch {
        let scored_word = rng.random_bool(0.25).then(|| rng.random_range(0..WORDS.len()));
        let mut sort = several(rng, 1..=3, |rng| SortKey {
            field: Some(Field::draw(rng)).filter(|_| scored_word.is_none() || rng.random()),
            descending: rng.random(),
            missing_first: rng.random(),
        });
        sort.dedup_by_key(|key| key.field);
        let can_page = sort.iter().all(|key| key.field.is_some());
        let after = (can_page && rng.random_bool(0.3)).then(|| Row {
            amount: Field::Amount.draw_value(rng),
            zone: Some(Field::Zone.draw_value(rng) as u8),
            id: Field::Id.draw_value(rng),
            ..Row::head(0, 0)
        });
        let filter = match rng.random_range(0..10) {
            0..2 => Filter::All(Vec::new()),
            2..4 => Filter::draw_terms(rng, Field::Zone),
            4..6 => Filter::All(vec![Filter::draw_terms(rng, Field::Zone), Filter::draw(rng, 1)]),
            _ => Filter::draw(rng, 2),
        };
        let mut aggregations = several(rng, 0..=2, |rng| Aggregation::draw(rng, 2));
        if rng.random_bool(0.1) {
            let kind =
                AggregationKind::Composite(pick(rng, &Field::NUMBERS), rng.random_range(1..30));
            aggregations.push(Aggregation { kind, children: vec![Aggregation::draw(rng, 0)] });
        }
        RandomSearch {
            scored_word,
            filter,
            post_filter: rng.random_bool(0.2).then(|| Filter::draw(rng, 1)),
            sort,
            after,
            from: if after.is_some() { 0 } else { pick(rng, &[0, 0, 7, 300, 5000]) },
            size: pick(rng, &[0, 1, 10, 25]),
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

    fn draw(rng: &mut impl Rng) -> Field {
        if rng.random_bool(0.4) { Field::Zone } else { pick(rng, &Field::NUMBERS) }
    }

    fn draw_value(self, rng: &mut impl Rng) -> u64 {
        match self {
            Field::Zone => rng.random_range(0..u64::from(ZONES)),
            Field::Lane => rng.random_range(0..LANES),
            Field::Amount => rng.random_range(0..INTERVAL),
            Field::Id => {
                let keys = pick(rng, &[30, 30, 4000]);
                head_key(rng.random_range(0..LANES)) + rng.random_range(0..keys)
            }
        }
    }
}

impl Filter {
    fn draw(rng: &mut impl Rng, depth: usize) -> Filter {
        match rng.random_range(0..if depth == 0 { 7 } else { 14 }) {
            0..2 => Filter::draw_terms(rng, Field::Zone),
            2 => Filter::draw_terms(rng, Field::Lane),
            3 => Filter::draw_terms(rng, Field::Id),
            4 => Filter::Ids(several(rng, 1..=8, |rng| Field::Id.draw_value(rng))),
            5 => {
                let field = Field::draw(rng);
                Filter::Below(field, field.draw_value(rng))
            }
            6 => Filter::Word(rng.random_range(0..WORDS.len())),
            7..9 => Filter::All(several(rng, 2..=2, |rng| Filter::draw(rng, depth - 1))),
            9..12 => Filter::Any(several(rng, 1..=3, |rng| Filter::draw(rng, depth - 1))),
            _ => Filter::Not(Box::new(Filter::draw(rng, depth - 1))),
        }
    }

    fn draw_terms(rng: &mut impl Rng, field: Field) -> Filter {
        Filter::Terms(field, several(rng, 1..=3, |rng| field.draw_value(rng)))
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
    fn draw(rng: &mut impl Rng, depth: usize) -> Aggregation {
        if depth == 0 || rng.random_bool(0.25) {
            let kind = match rng.random() {
                true => {
                    let metric = pick(rng, &[Metric::Sum, Metric::Min, Metric::Max]);
                    AggregationKind::Metric(metric, pick(rng, &Field::NUMBERS))
                }
                false => {
                    let metric = pick(rng, &[Metric::ValueCount, Metric::Cardinality]);
                    AggregationKind::Metric(metric, Field::draw(rng))
                }
            };
            return Aggregation { kind, children: Vec::new() };
        }
        let children = several(rng, 0..=2, |rng| Aggregation::draw(rng, depth - 1));
        let kind = match rng.random_range(0..6) {
            0 => AggregationKind::Filter(Filter::draw(rng, 1)),
            1 => AggregationKind::Histogram,
            _ => {
                let field = Field::draw(rng);
                let order = match children.first().map(|child| &child.kind) {
                    Some(AggregationKind::Metric(..) | AggregationKind::Filter(_))
                        if rng.random() =>
                    {
                        BucketOrder::FirstChild
                    }
                    _ => pick(rng, &[BucketOrder::Count, BucketOrder::Count, BucketOrder::Key]),
                };
                let has_few_values = matches!(field, Field::Zone | Field::Lane);
                AggregationKind::Terms {
                    field,
                    size: pick(rng, &[1, 3, 10]),
                    order,
                    descending: rng.random_bool(0.7),
                    min_doc_count: pick(rng, &[usize::from(!has_few_values), 1, 1, 2]),
                }
            }
        };
        Aggregation { kind, children }
    }

    fn body(&self) -> Value {
        let body = match &self.kind {
            AggregationKind::Metric(metric, field) => {
                let metric = json!(metric);
                json!({metric.as_str().unwrap_or_default(): {"field": field.name()}})
            }
            AggregationKind::Filter(filter) => json!({"filter": filter.body()}),
            AggregationKind::Histogram => {
                json!({"histogram": {"field": "amount", "interval": INTERVAL, "min_doc_count": 1}})
            }
            AggregationKind::Terms { field, size, order, descending, min_doc_count } => {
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
            AggregationKind::Composite(field, size) => {
                json!({"composite": {"size": size, "sources": [
                    {"zone": {"terms": {"field": "zone", "missing_bucket": true}}},
                    {field.name(): {"terms": {"field": field.name()}}},
                ]}})
            }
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

fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is something to choose")
}

fn several<R: Rng, T>(
    rng: &mut R,
    count: std::ops::RangeInclusive<usize>,
    mut draw: impl FnMut(&mut R) -> T,
) -> Vec<T> {
    (0..rng.random_range(count)).map(|_| draw(rng)).collect()
}
