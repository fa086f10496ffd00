//! The total, and the page of hits.

use snapdex_highlight::Highlighter;
use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::fmt::Display;

use snapdex_query::{
    BucketHits, NestedHits, Query, Ranking, Request, Scalar, SortBy, SortKey, SortMode,
    SourceColumn, explain, iso_8601, position_as_string,
};
use snapdex_schema::{ColumnType, Document, FieldType, Key, Mapping, Row, Value};

use crate::geo;
use crate::hit_fields;
use crate::json::{self, JsonObject, NULL};
use crate::matching::{RowMatcher, ScoredRow};
use crate::table_statistics::TableStatistics;
use crate::values::{self, OrderedValue};

#[derive(Clone, Default)]
pub struct HitCollector {
    pub total: u64,
    max_score: Option<f32>,
    /// The best `from + size` so far, among others.
    best: Vec<Hit>,
}

#[derive(Clone)]
struct Hit {
    rank: Vec<OrderedValue>,
    score: f32,
    /// Present if hits are collapsed.
    group: Option<OrderedValue>,
    row: Row,
}

/// Prints the hits of a search, and those of its buckets.
pub struct HitPrinter<'a> {
    pub search: &'a Request,
    /// The same before it was rewritten.
    pub searched: &'a Request,
    pub mapping: &'a Mapping,
    pub statistics: &'a TableStatistics,
    pub index_name: &'a str,
}

impl HitCollector {
    pub fn add(&mut self, request: &Request, document: &Document, score: f32) {
        self.total += 1;
        self.max_score = self.max_score.into_iter().chain([score]).reduce(f32::max);
        let rank_by = |key| ranked(key, sort_value(key, document, score));
        let rank: Vec<OrderedValue> = request.sort.iter().map(rank_by).collect();
        let after = request.sort.iter().zip(request.search_after.iter().flatten());
        if rank > after.map(|(key, value)| ranked(key, value.clone())).collect() {
            let group = request.collapse.as_ref().map(|it| rank_by(&it.key));
            self.best.push(Hit { rank, score, group, row: document.row.clone() });
        }
        if self.best.len() > 2 * (request.from + request.size) {
            self.trim(request, document.mapping);
        }
    }

    pub fn merge(&mut self, other: HitCollector) {
        self.total += other.total;
        self.max_score = self.max_score.into_iter().chain(other.max_score).reduce(f32::max);
        self.best.extend(other.best);
    }

    /// Keeps the hits up to the end of the page, and any that may yet take the place of one of them.
    fn trim(&mut self, request: &Request, mapping: &Mapping) {
        self.best.sort_by(|a, b| a.compare(b, request, mapping));
        let mut groups = BTreeSet::new();
        let mut places = 0;
        let mut is_kept = Vec::new();
        for tied in self.best.chunk_by(|a, b| a.compare(b, request, mapping).is_eq()) {
            let is_first = tied[0].group.as_ref().is_none_or(|group| groups.insert(group));
            is_kept.extend(tied.iter().map(|_| is_first && places < request.from + request.size));
            places += if tied[0].group.is_some() { is_first.into() } else { tied.len() };
        }
        let mut is_kept = is_kept.into_iter();
        self.best.retain(|_| is_kept.next() == Some(true));
    }

    /// `last_resort` orders the rows of one key that tie on all else.
    fn page<K: Ord>(
        mut self,
        request: &Request,
        mapping: &Mapping,
        last_resort: impl Fn(&Hit) -> K,
    ) -> Vec<Hit> {
        self.best.sort_by(|a, b| {
            a.compare(b, request, mapping).then_with(|| last_resort(a).cmp(&last_resort(b)))
        });
        let mut groups = BTreeSet::new();
        self.best.retain(|hit| hit.group.clone().is_none_or(|group| groups.insert(group)));
        self.best.into_iter().skip(request.from).take(request.size).collect()
    }

    pub fn into_ranking(self, request: &Request, mapping: &Mapping) -> Ranking {
        let total = self.total;
        let hits =
            self.page(request, mapping, |_| ()).into_iter().map(|hit| (hit.row.key, hit.score));
        Ranking { hits: hits.collect(), total }
    }

    /// The group of each hit on the page.
    pub fn groups(&self, request: &Request, mapping: &Mapping) -> Vec<OrderedValue> {
        self.clone().page(request, mapping, |_| ()).into_iter().flat_map(|hit| hit.group).collect()
    }
}

impl HitPrinter<'_> {
    /// `inner_hits` is empty, or has an item for each hit.
    pub fn of_search(&self, hits: HitCollector, inner_hits: &[JsonObject]) -> JsonObject {
        self.print(hits, self.search, &self.search.query, inner_hits)
    }

    pub fn of_bucket(&self, hits: HitCollector, of: &BucketHits) -> JsonObject {
        self.print(
            hits,
            &of.request,
            if of.is_global { &of.request.query } else { &self.search.query },
            &[],
        )
    }

    fn print(
        &self,
        hits: HitCollector,
        request: &Request,
        query: &Query,
        inner_hits: &[JsonObject],
    ) -> JsonObject {
        let summary = self.summary(hits.total, hits.max_score, request);
        let last_resort = |hit: &Hit| {
            let row = Document::new(self.mapping, &hit.row);
            let children = self.search.nested_hits.iter().map(|of| self.rank_by_children(&row, of));
            let explanation = request.explain.then(|| self.explanation(&row, query));
            (print_ignored(request, &row), explanation, Vec::from_iter(children))
        };
        let page = hits.page(request, self.mapping, last_resort).into_iter().enumerate().map(
            |(place, hit)| {
                let document = Document::new(self.mapping, &hit.row);
                let source = hit.source(request, self.mapping);
                let fetched = hit.columns(&request.fetched, self.mapping).to_string();
                let mut inner = None;
                for (of, searched) in self.search.nested_hits.iter().zip(&self.searched.nested_hits)
                {
                    let children = self.of_children(&document, of, &searched.request.query);
                    inner = Some(JsonObject::with(
                        inner.unwrap_or_default(),
                        &of.name,
                        JsonObject::default().with("hits", children),
                    ));
                }
                let inner = inner
                    .into_iter()
                    .chain(inner_hits.get(place).cloned())
                    .reduce(JsonObject::followed_by);
                hit.print(request, &document, source, self.index_name)
                    .with_some("highlight", self.highlight(request, &self.searched.query, &fetched))
                    .with_some("matched_queries", print_matched_queries(request, &document))
                    .with_some(
                        "_explanation",
                        request.explain.then(|| self.explanation(&document, query)),
                    )
                    .with_some("inner_hits", inner)
            },
        );
        summary.with("hits", json::array(page))
    }

    /// The sort values, offset, score and document of each of a row's children that match, in order.
    fn matching_children<'d>(
        &self,
        row: &Document<'d>,
        of: &NestedHits,
    ) -> Vec<(Vec<OrderedValue>, usize, f32, Document<'d>)> {
        let NestedHits { path, request, .. } = of;
        let mut matches = Vec::new();
        for (offset, child) in row.children(*path).enumerate() {
            let Some(score) = RowMatcher::new(&child).score(&request.query, self.statistics) else {
                continue;
            };
            let order_by = |key: &SortKey| match matches!(key.by, SortBy::Id) {
                true => ranked(key, Some(Scalar::Int(offset as i128))),
                false => ranked(key, sort_value(key, &child, score)),
            };
            matches.push((Vec::from_iter(request.sort.iter().map(order_by)), offset, score, child));
        }
        matches.sort_by(|a, b| a.0.cmp(&b.0));
        matches
    }

    /// All that the `inner_hits` of a `nested` query show in one row, in the order in which that breaks ties.
    fn rank_by_children(&self, row: &Document, of: &NestedHits) -> impl Ord + use<> {
        let request = &of.request;
        let matches = self.matching_children(row, of);
        let texts = row.children_json(of.path);
        let page = matches.iter().skip(request.from).take(request.size);
        let each = page.map(|&(ref rank, offset, score, ref child)| {
            (
                offset,
                rank.clone(),
                of.source(self.mapping, texts[offset]).map(String::from),
                request.needs_scores().then_some(score.to_bits()),
                matched_queries(request, child),
                of.fetched(self.mapping, texts[offset]),
                request.explain.then(|| self.explanation(child, &request.query)),
            )
        });
        let max_score =
            matches.iter().map(|it| it.2).reduce(f32::max).filter(|_| request.max_score);
        (matches.len(), max_score.map(f32::to_bits), Vec::from_iter(each))
    }

    /// The `inner_hits` of a `nested` query in one row.
    fn of_children(&self, row: &Document, of: &NestedHits, searched: &Query) -> JsonObject {
        let NestedHits { path, request, .. } = of;
        let matches = self.matching_children(row, of);
        let texts = row.children_json(*path);
        let page = matches.iter().skip(request.from).take(request.size).map(
            |&(_, offset, score, ref child)| {
                let rank = request
                    .sort
                    .iter()
                    .map(|key| ranked(key, sort_value(key, child, score)))
                    .collect();
                let place = JsonObject::default()
                    .with("field", json::string(&self.mapping.path(*path).name))
                    .with("offset", offset);
                Hit { rank, score, group: None, row: row.row.clone() }
                    .print(request, child, of.source(self.mapping, texts[offset]), self.index_name)
                    .with_some(
                        "highlight",
                        self.highlight(request, searched, &of.fetched(self.mapping, texts[offset])),
                    )
                    .with_some("matched_queries", print_matched_queries(request, child))
                    .with_some(
                        "_explanation",
                        request.explain.then(|| self.explanation(child, &request.query)),
                    )
                    .with("_nested", place)
            },
        );
        let max_score = matches.iter().map(|it| it.2).reduce(f32::max);
        self.summary(matches.len() as u64, max_score, request).with("hits", json::array(page))
    }

    fn summary(&self, total: u64, max_score: Option<f32>, request: &Request) -> JsonObject {
        let total = match self.search.is_total_a_number {
            true => total.to_string(),
            false => format!(r#"{{"value":{total},"relation":"eq"}}"#),
        };
        JsonObject::default()
            .with("total", total)
            .with("max_score", print_score(max_score.filter(|_| request.max_score)))
    }

    fn explanation(&self, document: &Document, query: &Query) -> String {
        let explanation =
            explain(query, self.mapping, &ScoredRow(RowMatcher::new(document), self.statistics));
        explanation.ok().flatten().expect("a hit matches its query").to_json()
    }

    /// A highlight depends on one row alone, so the index's own highlighter makes it.
    fn highlight(&self, request: &Request, searched: &Query, fetched: &str) -> Option<JsonObject> {
        let fields =
            Highlighter::new(request, searched, self.mapping).fragments(fetched, &|_| Ok(()));
        let fields = fields.ok().filter(|fields| !fields.is_empty())?;
        Some(fields.iter().fold(JsonObject::default(), |all, (name, fragments)| {
            all.with(name, json::array(fragments.iter().map(|it| json::string(it))))
        }))
    }
}

impl Hit {
    fn compare(&self, other: &Hit, request: &Request, mapping: &Mapping) -> Ordering {
        // Only a snapshot that sees one key twice gets as far as comparing `_source`.
        let source = |hit: &Hit| hit.source(request, mapping).map(|s| s.to_string());
        let matched = |hit: &Hit| matched_queries(request, &Document::new(mapping, &hit.row));
        let fetched = |hit: &Hit| hit.columns(&request.fetched, mapping).to_string();
        let score = |hit: &Hit| if request.needs_scores() { hit.score } else { 0.0 };
        (&self.rank, &self.row.key)
            .cmp(&(&other.rank, &other.row.key))
            .then_with(|| source(self).cmp(&source(other)))
            .then_with(|| score(self).total_cmp(&score(other)))
            .then_with(|| self.group.cmp(&other.group))
            .then_with(|| matched(self).cmp(&matched(other)))
            .then_with(|| fetched(self).cmp(&fetched(other)))
    }

    fn source(&self, request: &Request, mapping: &Mapping) -> Option<JsonObject> {
        request.source.as_ref().map(|columns| self.columns(columns, mapping))
    }

    fn columns(&self, columns: &[SourceColumn], mapping: &Mapping) -> JsonObject {
        columns.iter().fold(JsonObject::default(), |source, wanted| {
            let column = mapping.column(wanted.id);
            let whole = print_stored(&self.row.values[wanted.id.index()], column.kind);
            source.with_some(&column.name, wanted.wanted(&column.name, &whole))
        })
    }

    fn print(
        &self,
        request: &Request,
        document: &Document,
        source: Option<impl Display>,
        index_name: &str,
    ) -> JsonObject {
        let mapping = document.mapping;
        let id = json::string(&mapping.key.print(&self.row.key));
        let sort_value = |(key, rank): (&SortKey, &OrderedValue)| match &key.by {
            SortBy::Score => print_score(Some(self.score)),
            SortBy::Id => id.clone(),
            SortBy::Index(name) => json::string(name),
            SortBy::Distance(_) => {
                rank.value().map_or(NULL.to_owned(), |it| json::scalar(it, FieldType::Double))
            }
            SortBy::Unmapped => NULL.to_owned(),
            SortBy::Field { .. } | SortBy::Nested(_) => {
                rank.value().zip(key.by.values()).map_or(NULL.to_owned(), |(value, values)| {
                    let kind = mapping.field(values.field).kind;
                    let printed = json::scalar(value, kind);
                    position_as_string(&printed, kind, key.format.as_ref())
                        .map_or(printed, |string| json::string(&string))
                })
            }
        };
        let sort = request.sort.iter().zip(&self.rank).map(sort_value);
        let members = &request.hit_members;
        let names = JsonObject::default()
            .with("_index", json::string(index_name))
            .with_some("_id", (!members.omits_id).then_some(&id));
        (members.versions.iter().fold(names, |hit, (name, value)| hit.with(name, value)))
            .with("_score", print_score(request.scores.then_some(self.score)))
            .with_some("_ignored", print_ignored(request, document))
            .with_some("_source", source)
            .with_some("fields", hit_fields::print(members, document, &id))
            .with_some("sort", request.sort_values.then(|| json::array(sort)))
    }
}

fn print_ignored(request: &Request, row: &Document) -> Option<String> {
    let names = Vec::from_iter(row.values(request.hit_members.ignored?).texts().map(json::string));
    (!names.is_empty()).then(|| json::array(names))
}

/// The places of the named queries that match a row.
fn matched_queries(request: &Request, row: &Document) -> Vec<usize> {
    let named = &request.named_queries;
    (0..named.len()).filter(|&place| RowMatcher::new(row).matches(&named[place].1)).collect()
}

fn print_matched_queries(request: &Request, row: &Document) -> Option<String> {
    let places = Some(matched_queries(request, row)).filter(|it| !it.is_empty())?;
    Some(json::array(places.into_iter().map(|place| json::string(&request.named_queries[place].0))))
}

fn sort_value(key: &SortKey, row: &Document, score: f32) -> Option<Scalar> {
    match (&key.by, &row.row.key) {
        (SortBy::Score, _) => Some(Scalar::double(score.into())),
        (SortBy::Unmapped, _) => None,
        (SortBy::Index(name), _) => Some(Scalar::Text(name.clone())),
        (SortBy::Distance(sort), _) => Some(Scalar::double(geo::sort_value(row, sort))),
        (SortBy::Id, Key::Int(id)) => Some(Scalar::Int((*id).into())),
        (SortBy::Id, Key::Text(id)) => Some(Scalar::Text(id.clone())),
        (SortBy::Nested(sort), _) => {
            let children =
                row.children(sort.path).filter(|it| RowMatcher::new(it).matches(&sort.filter));
            let mut all =
                Vec::from_iter(children.flat_map(|it| values::of_field(&it, sort.values.field)));
            all.sort();
            reduce(&all, sort.mode).or(sort.values.missing.clone())
        }
        (SortBy::Field { values, mode }, _) => reduce(&values::of(row, values), *mode),
    }
}

/// The one value that stands for some ascending ones.
fn reduce(values: &[Scalar], mode: SortMode) -> Option<Scalar> {
    let count = values.len();
    let (added, divisor) = match mode {
        _ if count < 2 => return values.first().cloned(),
        SortMode::Min => return values.first().cloned(),
        SortMode::Max => return values.last().cloned(),
        SortMode::Median if count % 2 == 1 => return Some(values[count / 2].clone()),
        SortMode::Median => (&values[count / 2 - 1..=count / 2], 2),
        SortMode::Sum => (values, 1),
        SortMode::Avg => (values, count as i128),
    };
    let add = |a, b| match (a, b) {
        (Scalar::Int(a), Scalar::Int(b)) => Scalar::Int(a + b),
        (Scalar::Double(a), Scalar::Double(b)) => Scalar::double(a + b),
        _ => unreachable!("only numbers are added"),
    };
    added.iter().cloned().reduce(add).map(|sum| match sum {
        Scalar::Int(sum) => {
            let is_half_or_more = 2 * sum.rem_euclid(divisor) >= divisor;
            Scalar::Int(sum.div_euclid(divisor) + i128::from(is_half_or_more))
        }
        Scalar::Double(sum) => Scalar::double(sum / divisor as f64),
        Scalar::Text(_) => sum,
    })
}

fn ranked(key: &SortKey, value: Option<Scalar>) -> OrderedValue {
    OrderedValue::new(value, key.descending, key.nulls)
}

fn print_score(score: Option<f32>) -> String {
    score.map_or(NULL.to_owned(), |score| format!("{score:?}"))
}

/// A value as `_source` shows it.
fn print_stored(value: &Value, kind: ColumnType) -> String {
    match value {
        Value::Null => NULL.to_owned(),
        Value::Bool(value) => value.to_string(),
        Value::Int(value) => value.to_string(),
        Value::Double(value) if kind == ColumnType::Real && value.is_finite() => {
            format!("{:?}", *value as f32)
        }
        Value::Decimal(Value::DECIMAL_NAN) => json::string("NaN"),
        Value::Double(value) => json::double(*value),
        Value::Decimal(units) => {
            let scale = if let ColumnType::Numeric { scale } = kind { scale } else { 0 };
            json::exact(units, FieldType::ScaledFloat { scale, scaling_factor: 1.0 })
        }
        Value::Json(json) => json.clone(),
        Value::Date(micros) => json::string(&iso_8601(*micros)),
        Value::Text(text) => json::string(text),
        Value::Texts(texts) => {
            json::array(texts.iter().map(|text| text.as_deref().map_or(NULL.into(), json::string)))
        }
    }
}
