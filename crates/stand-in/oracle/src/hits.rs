//! The total, and the page of hits.

use snapdex_highlight::Highlighter;
use snapdex_query::{Request, Scalar, SortBy, SortKey, SortMode, SourceColumn, iso_8601};
use snapdex_schema::{ColumnType, Document, FieldType, Key, Mapping, Row, Value};

use crate::hit_fields;
use crate::json::{self, JsonObject, NULL};
use crate::values::{self, OrderedValue};

pub struct HitCollector<'a> {
    request: &'a Request,
    mapping: &'a Mapping,
    after: Option<Vec<OrderedValue>>,
    total: u64,
    max_score: Option<f32>,
    /// The best `from + size` so far, among others.
    best: Vec<Hit>,
}

struct Hit {
    rank: Vec<OrderedValue>,
    score: f32,
    row: Row,
}

impl<'a> HitCollector<'a> {
    pub fn new(request: &'a Request, mapping: &'a Mapping) -> Self {
        let after = request.search_after.as_ref().map(|values| {
            request.sort.iter().zip(values).map(|(key, value)| ranked(key, value.clone())).collect()
        });
        HitCollector { request, mapping, after, total: 0, max_score: None, best: Vec::new() }
    }

    pub fn add(&mut self, document: &Document, score: f32) {
        self.total += 1;
        self.max_score = self.max_score.into_iter().chain([score]).reduce(f32::max);
        let rank =
            self.request.sort.iter().map(|key| ranked(key, sort_value(key, document, score)));
        let rank: Vec<OrderedValue> = rank.collect();
        if self.after.as_ref().is_none_or(|after| rank > *after) {
            self.best.push(Hit { rank, score, row: document.row.clone() });
        }
        if self.best.len() > 2 * (self.request.from + self.request.size) {
            self.trim();
        }
    }

    pub fn merge(&mut self, other: HitCollector) {
        self.total += other.total;
        self.max_score = self.max_score.into_iter().chain(other.max_score).reduce(f32::max);
        self.best.extend(other.best);
        self.trim();
    }

    fn trim(&mut self) {
        // Only a snapshot that sees one key twice gets as far as comparing `_source`.
        let source = |hit: &Hit| hit.source(self.request, self.mapping).map(|s| s.to_string());
        self.best.sort_by(|a, b| {
            (&a.rank, &a.row.key)
                .cmp(&(&b.rank, &b.row.key))
                .then_with(|| source(a).cmp(&source(b)))
                .then(a.score.total_cmp(&b.score))
        });
        self.best.truncate(self.request.from + self.request.size);
    }

    pub fn print(mut self, index_name: &str) -> JsonObject {
        self.trim();
        let max_score = self.max_score.filter(|_| self.request.max_score);
        let page = self.best.iter().skip(self.request.from);
        let total = match self.request.is_total_a_number {
            true => self.total.to_string(),
            false => format!(r#"{{"value":{},"relation":"eq"}}"#, self.total),
        };
        JsonObject::default().with("total", total).with("max_score", print_score(max_score)).with(
            "hits",
            json::array(page.map(|hit| hit.print(self.request, self.mapping, index_name))),
        )
    }
}

impl Hit {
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

    fn print(&self, request: &Request, mapping: &Mapping, index_name: &str) -> JsonObject {
        let id = json::string(&mapping.key.print(&self.row.key));
        let sort_value = |(key, rank): (&SortKey, &OrderedValue)| match &key.by {
            SortBy::Score => print_score(Some(self.score)),
            SortBy::Id => id.clone(),
            SortBy::Unmapped => NULL.to_owned(),
            SortBy::Field { values, .. } => rank.value().map_or(NULL.to_owned(), |value| {
                let kind = mapping.field(values.field).kind;
                let printed = json::scalar(value, kind);
                key.as_string(&printed, kind).map_or(printed, |string| json::string(&string))
            }),
        };
        let sort = request.sort.iter().zip(&self.rank).map(sort_value);
        let members = &request.hit_members;
        let names = JsonObject::default()
            .with("_index", json::string(index_name))
            .with_some("_id", (!members.omits_id).then_some(&id));
        (members.versions.iter().fold(names, |hit, (name, value)| hit.with(name, value)))
            .with("_score", print_score(request.scores.then_some(self.score)))
            .with_some("_source", self.source(request, mapping))
            .with_some(
                "fields",
                hit_fields::print(members, &Document::new(mapping, &self.row), &id),
            )
            .with_some("sort", request.sort_values.then(|| json::array(sort)))
            .with_some("highlight", self.highlight(request, mapping))
    }

    /// A highlight depends on one row alone, so the index's own highlighter makes it.
    fn highlight(&self, request: &Request, mapping: &Mapping) -> Option<JsonObject> {
        let fetched = self.columns(&request.fetched, mapping).to_string();
        let fields = Highlighter::new(request, mapping).fragments(&fetched, &|_| Ok(()));
        let fields = fields.ok().filter(|fields| !fields.is_empty())?;
        Some(fields.iter().fold(JsonObject::default(), |all, (name, fragments)| {
            all.with(name, json::array(fragments.iter().map(|it| json::string(it))))
        }))
    }
}

fn sort_value(key: &SortKey, row: &Document, score: f32) -> Option<Scalar> {
    match (&key.by, &row.row.key) {
        (SortBy::Score, _) => Some(Scalar::double(score.into())),
        (SortBy::Unmapped, _) => None,
        (SortBy::Id, Key::Int(id)) => Some(Scalar::Int((*id).into())),
        (SortBy::Id, Key::Text(id)) => Some(Scalar::Text(id.clone())),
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
