//! Finding fields, and reading values in a field's own type.

use std::cell::{Cell, RefCell};

use jiff::tz::TimeZone;
use serde_json::{Map, Value};
use snapdex_schema::analysis::Analyzer;
use snapdex_schema::{ColumnType, FieldId, FieldType, Mapping, NestedId, Result, Scope};

use crate::decimal::FlooredDecimal;
use crate::format::{DateFormat, FormatKind, NumberFormat, Rounding};
use crate::limits::{
    MAX_AGGREGATIONS, MAX_ANALYSED_BYTES, MAX_BODY_BYTES, MAX_CLAUSES, MAX_COPIED_QUERY_BYTES,
    MAX_REQUEST_AUTOMATON_BYTES, MAX_TERMS,
};
use crate::options::{JsonOptions, check_pattern, fits, flag, object, repeated, text};
use crate::request::is_far_date;
use crate::source::leads_into;
use crate::{Bool, Format, ParseStep, Query, RangedKeywords, Scalar, TermPattern, ValuesSource};

/// How to give a list of keys in an order that `jsonb` keeps.
pub const ONE_OBJECT_EACH: &str = "give an array with one object for each";

/// Parses a query below boosts with the given product.
pub type QueryParser = fn(&ParseContext, &Value, f32) -> Result<Query>;

/// The mapping and the limits with which one request is parsed.
pub struct ParseContext<'a> {
    pub mapping: &'a Mapping,
    pub typed_keys: bool,
    /// It is called before each step, and stops the parser by failing.
    pub check: &'a dyn Fn(ParseStep) -> Result<()>,
    /// Whether this is the [filter of a key](super::key_filter).
    pub is_of_key: bool,
    pub rules: BodyRules,
    /// Whether an odd number of `must_not` are above this place.
    pub is_negated: Cell<bool>,
    pub clauses: RequestItemLimit,
    pub aggregations: RequestItemLimit,
    /// A `multi_match` copies or analyses its text for each of its fields.
    pub multi_match_bytes: RequestItemLimit,
    /// A `boosting` parses its `positive` twice.
    pub boosting_bytes: RequestItemLimit,
    pub analysed_bytes: RequestItemLimit,
    pub field_patterns: RequestItemLimit,
    pub expanded_terms: RequestItemLimit,
    pub neighbours: RequestItemLimit,
    automaton_bytes: RequestItemLimit,
    copied_bytes: RequestItemLimit,
    /// The `filter` of the `hybrid` whose queries are being parsed.
    pub hybrid_filter: RefCell<Option<Query>>,
    /// Whether the next `function_score` may have a `min_score`.
    pub takes_min_score: Cell<bool>,
    pub now_micros: i64,
    /// The body's [rules of time zones](crate::zone_rules).
    pub zone_rules: Option<&'a Value>,
    /// Whose fields can be named here.
    pub scope: Cell<Scope>,
    /// The path, the query and the `inner_hits` of each `nested` query so far that has those.
    pub inner_hits: RefCell<Vec<(NestedId, Value, Value)>>,
    /// The scope, the `_name` and the query of each query so far that has one.
    pub named_queries: RefCell<Vec<(Scope, String, Query)>>,
    pub ranged_keywords: RefCell<RangedKeywords>,
}

/// What is refused because of where a body or a part of it comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BodyRules {
    /// Whether a query that has lost a part is refused even where OpenSearch takes it. That is so in
    /// [SQL](crate::sql_bodies), and in whatever hides rows.
    pub needs_whole_queries: bool,
    /// Whether `jsonb` has reordered the members of objects.
    pub is_jsonb: bool,
}

impl BodyRules {
    /// Call it where the order of some members of one object changes the answer.
    pub fn expect_written_order(self, members: &str, remedy: &str) -> Result<()> {
        if self.is_jsonb {
            refuse!("the order of {members} matters, and jsonb does not keep it; {remedy}");
        }
        Ok(())
    }
}

/// A limit on how many of something a whole request may have.
pub struct RequestItemLimit {
    what: &'static str,
    limit: usize,
    used: Cell<usize>,
}

/// A field, with the `format` and `time_zone` that were given beside it.
pub struct ResolvedField<'a> {
    pub id: FieldId,
    pub name: &'a str,
    pub kind: FieldType,
    /// The type of its column, if it is a keyword that reads one.
    column_type: Option<ColumnType>,
    /// How its values are written as strings. Dates and booleans always have one.
    pub format: Option<Format>,
    /// It applies to the values of queries, but not to those that stand for a row's own.
    normalizer: Option<&'a Analyzer>,
    pub is_unindexed: bool,
    now_micros: i64,
}

/// A value that a request names, which the field may be unable to hold.
enum ParsedValue {
    Units(FlooredDecimal),
    Double(f64),
    Text(String),
}

impl RequestItemLimit {
    pub fn used(&self) -> usize {
        self.used.get()
    }

    pub fn spend(&self, amount: usize) -> Result<()> {
        self.used.set(self.used.get().saturating_add(amount));
        if self.used.get() > self.limit {
            refuse!("the request has too many {}: the limit is {}", self.what, self.limit);
        }
        Ok(())
    }
}

impl<'a> ParseContext<'a> {
    pub fn new(
        mapping: &'a Mapping,
        now_micros: i64,
        typed_keys: bool,
        check: &'a dyn Fn(ParseStep) -> Result<()>,
    ) -> Self {
        let count_limit = |what, limit| RequestItemLimit { what, limit, used: Cell::new(0) };
        ParseContext {
            mapping,
            typed_keys,
            check,
            is_of_key: false,
            rules: BodyRules::default(),
            is_negated: Cell::new(false),
            takes_min_score: Cell::new(false),
            zone_rules: None,
            scope: Cell::new(None),
            inner_hits: RefCell::default(),
            named_queries: RefCell::default(),
            ranged_keywords: RefCell::default(),
            clauses: count_limit("clauses", MAX_CLAUSES),
            aggregations: count_limit("aggregations", MAX_AGGREGATIONS),
            multi_match_bytes: count_limit(
                "bytes of text in [multi_match], counted once for each field",
                MAX_BODY_BYTES,
            ),
            boosting_bytes: count_limit(
                "bytes in the [positive] of [boosting], doubled by each [boosting] above",
                MAX_BODY_BYTES,
            ),
            analysed_bytes: count_limit(
                "bytes that its analysers might produce",
                MAX_ANALYSED_BYTES,
            ),
            field_patterns: count_limit("names in [fields]", MAX_CLAUSES),
            expanded_terms: count_limit("[max_expansions], added up over its words", MAX_TERMS),
            neighbours: count_limit("[k], added up over its [knn] queries", MAX_TERMS),
            automaton_bytes: count_limit(
                "bytes in the automata of its patterns",
                MAX_REQUEST_AUTOMATON_BYTES,
            ),
            copied_bytes: count_limit(
                "bytes in the queries that a [_name] or a [hybrid] repeats",
                MAX_COPIED_QUERY_BYTES,
            ),
            hybrid_filter: RefCell::default(),
            now_micros,
        }
    }

    /// Copies a query, within the request's limits.
    pub fn copy(&self, query: &Query) -> Result<Query> {
        self.copied_bytes.spend(query.copy_bytes()).map(|()| query.clone())
    }

    /// The matches of a query that pass the `filter` of the `hybrid` around it, if there is one.
    pub fn within_hybrid_filter(&self, query: Query) -> Result<Query> {
        let Some(filter) = &*self.hybrid_filter.borrow() else { return Ok(query) };
        let filter = vec![self.copy(filter)?];
        Ok(Query::Bool(Bool { must: vec![query], filter, ..Bool::default() }))
    }

    /// Compiles a pattern, within the request's limits.
    pub fn pattern(&self, compile: impl FnOnce() -> Result<TermPattern>) -> Result<TermPattern> {
        (self.check)(ParseStep::Pattern)?;
        let pattern = compile()?;
        self.automaton_bytes.spend(pattern.size_bytes())?;
        Ok(pattern)
    }

    /// The members of an item of the list `owner`, which count in their order.
    pub fn ordered_members<'v>(
        &self,
        owner: &str,
        item: &'v Value,
    ) -> Result<&'v Map<String, Value>> {
        let members = object(owner, item)?;
        if members.len() > 1 {
            self.rules.expect_written_order(&format!("the keys of [{owner}]"), ONE_OBJECT_EACH)?;
        }
        Ok(members)
    }

    /// Parses something that is about rows, or about the children at a path.
    pub fn within<T>(&self, scope: Scope, parse: impl FnOnce() -> T) -> T {
        let outer = self.scope.replace(scope);
        let parsed = parse();
        self.scope.set(outer);
        parsed
    }

    /// Parses queries whose `inner_hits` are not shown.
    pub fn without_inner_hits<T>(&self, parse: impl FnOnce() -> T) -> T {
        let shown = self.inner_hits.take();
        let parsed = parse();
        self.inner_hits.replace(shown);
        parsed
    }

    /// Parses the queries of a `must_not`.
    pub fn negated<T>(&self, parse: impl FnOnce() -> T) -> T {
        let outer = self.is_negated.replace(!self.is_negated.get());
        let parsed = self.without_inner_hits(parse);
        self.is_negated.set(outer);
        parsed
    }

    /// Refuses `owner` where children are meant.
    pub fn expect_rows(&self, owner: &str) -> Result<()> {
        if self.scope.get().is_some() {
            refuse!("[{owner}] is not supported inside [nested]");
        }
        Ok(())
    }

    /// The field with this name, wherever it lies.
    pub fn field_of_any_scope(&self, name: &str) -> Result<ResolvedField<'a>> {
        self.within(self.mapping.find(name).and_then(|id| self.mapping.field(id).scope), || {
            self.field(name)
        })
    }

    /// The field with this name, in its default format.
    pub fn field(&self, name: &str) -> Result<ResolvedField<'a>> {
        self.find(name, None, TimeZone::UTC)
    }

    /// The field with this name, in another format.
    pub fn in_format(&self, name: &str, format: &str) -> Result<ResolvedField<'a>> {
        self.find(name, Some(format), TimeZone::UTC)
    }

    /// The field with this name, in the `format` and `time_zone` of these options.
    pub fn formatted(&self, name: &str, options: JsonOptions) -> Result<ResolvedField<'a>> {
        let zone = options.read("time_zone", text)?;
        let zone = zone.map(|it| crate::zone_rules::find(it, self.zone_rules)).transpose()?;
        self.find(name, options.read("format", text)?, zone.unwrap_or(TimeZone::UTC))
    }

    /// The `field` of an aggregation, and its values with `missing` in place of none.
    pub fn values(&self, options: JsonOptions) -> Result<(ResolvedField<'a>, ValuesSource)> {
        let field = self.formatted(text("field", options.require("field")?)?, options)?;
        let values = field.values(options.get("missing"))?;
        Ok((field, values))
    }

    /// The fields whose names fit a pattern. One without `*` must name a field.
    pub fn fitting(&self, pattern: &str) -> Result<Vec<FieldId>> {
        if !pattern.contains('*') {
            return Ok(vec![self.field(pattern)?.id]);
        }
        let mut fields = self.fitting_in_any_scope(pattern)?;
        fields.retain(|&id| self.mapping.field(id).scope == self.scope.get());
        Ok(fields)
    }

    /// Like [`fitting`](Self::fitting), wherever the fields lie.
    pub fn fitting_in_any_scope(&self, pattern: &str) -> Result<Vec<FieldId>> {
        if !pattern.contains('*') {
            return Ok(vec![self.field_of_any_scope(pattern)?.id]);
        }
        check_pattern(pattern)?;
        self.expect_not_dynamic(pattern)?;
        let fitting = self.mapping.searchable().filter(|(_, field)| fits(pattern, &field.name));
        Ok(fitting.map(|(id, _)| id).collect())
    }

    /// The fields inside the JSON object with this name, unless that is a field itself.
    pub fn members(&self, name: &str) -> Result<Vec<FieldId>> {
        if self.mapping.find(name).is_some() {
            return Ok(Vec::new());
        }
        let mut dynamic = self.mapping.dynamic_objects.iter();
        if dynamic.any(|it| it == name || leads_into(it, name) || leads_into(name, it)) {
            refuse!(
                "[{name}] is no field, and may have dynamic members that the mapping does not list"
            );
        }
        let inside = self
            .mapping
            .searchable()
            .filter(|(_, field)| field.scope == self.scope.get() && leads_into(&field.name, name));
        Ok(inside.map(|it| it.0).collect())
    }

    /// Whether a request that allows it may treat this as a field in which no row has a value.
    pub fn is_unmapped(&self, name: &str) -> Result<bool> {
        if self.mapping.find(name).is_some() {
            return Ok(false);
        }
        self.expect_not_dynamic(name).map(|()| true)
    }

    /// Whether this names `_ignored`, and not the field of a column with that name.
    pub fn is_ignored_list(&self, name: &str) -> bool {
        name == Mapping::IGNORED && self.mapping.find(name) == self.mapping.ignored_field()
    }

    /// Whether this names `_ignored` in an index that has none, since no field can leave a value out.
    pub fn is_empty_ignored_list(&self, name: &str) -> bool {
        name == Mapping::IGNORED
            && self.mapping.find(name).is_none()
            && self.mapping.ignorable_fields().next().is_none()
    }

    /// Refuses an unmapped name, or a pattern, that lies in a dynamic object.
    pub fn expect_not_dynamic(&self, name: &str) -> Result<()> {
        match self.mapping.dynamic_objects.iter().find(|object| leads_into(name, object)) {
            None => Ok(()),
            Some(object) => refuse!(
                "[{name}] is not mapped, since only the listed members of the dynamic object \
                 [{object}] are indexed; list each in [properties], with a type or as {{}} to apply \
                 a template, call snapdex.rebuild_index, and name each in full"
            ),
        }
    }

    fn find(&self, name: &str, format: Option<&str>, zone: TimeZone) -> Result<ResolvedField<'a>> {
        let Some(id) = self.mapping.find(name) else {
            if self.mapping.find_path(name).is_some() {
                refuse!(
                    "[{name}] is a nested path; name its fields inside a [nested] query, aggregation or sort"
                );
            }
            if name == Mapping::IGNORED {
                refuse!(
                    "only an index with a geo_point or with fields inside a JSON column keeps [{name}]; \
                     one that an earlier release built may need snapdex.rebuild_index"
                );
            }
            self.expect_not_dynamic(name)?;
            refuse!(
                "the field [{name}] is not mapped; GET /{{index}}/_mapping lists those that are"
            );
        };
        let field @ snapdex_schema::Field { name, kind, options, .. } = self.mapping.field(id);
        match field.scope {
            scope if scope == self.scope.get() => {}
            Some(path) => refuse!(
                "the field [{name}] needs a [nested] with the [path] [{}]",
                self.mapping.path(path).name
            ),
            None => {
                refuse!("the field [{name}] is the row's own, and cannot be named inside [nested]")
            }
        }
        let style = match (kind, format) {
            (FieldType::Date, _) => {
                Some(FormatKind::Date(DateFormat::new(format.or(options.format.as_deref()), zone)?))
            }
            (FieldType::Boolean, None) => Some(FormatKind::Boolean),
            (_, None) => None,
            (FieldType::Text | FieldType::Keyword | FieldType::Boolean, Some(_)) => {
                refuse!("the {} field [{name}] takes no [format]", kind.name())
            }
            (_, Some(format)) => Some(FormatKind::Number(NumberFormat::new(format)?)),
        };
        let column = field.whole_column().filter(|_| *kind == FieldType::Keyword);
        Ok(ResolvedField {
            id,
            name,
            kind: *kind,
            column_type: column.map(|column| self.mapping.column(column).kind),
            format: style.map(Format),
            normalizer: self.mapping.normalizer(id),
            is_unindexed: options.is_unindexed,
            now_micros: self.now_micros,
        })
    }
}

impl ResolvedField<'_> {
    pub fn is_string(&self) -> bool {
        self.kind.is_string()
    }

    pub fn is_number(&self) -> bool {
        !self.is_string()
            && !matches!(
                self.kind,
                FieldType::Boolean | FieldType::Date | FieldType::GeoPoint | FieldType::Vector(_)
            )
    }

    /// Whether a query for one of its two values is scored by BM25.
    pub fn scores_booleans(&self) -> bool {
        self.kind == FieldType::Boolean && !self.is_unindexed
    }

    pub fn date_format(&self) -> Option<&DateFormat> {
        match &self.format {
            Some(Format(FormatKind::Date(format))) => Some(format),
            _ => None,
        }
    }

    /// Returns an error that names `owner` unless the field's type is `suitable`.
    pub fn must_be(&self, suitable: bool, owner: &str) -> Result<()> {
        if !suitable {
            refuse!("[{owner}] does not work on the {} field [{}]", self.kind.name(), self.name);
        }
        Ok(())
    }

    /// Returns an error unless the field has terms that `owner` can search.
    pub fn must_have_terms(&self, owner: &str) -> Result<()> {
        self.must_be(self.is_string(), owner)?;
        self.term("").map(drop)
    }

    /// A query's string as the field would hold it.
    pub fn term(&self, given: &str) -> Result<String> {
        if self.is_unindexed && self.kind == FieldType::Text {
            refuse!("the text field [{}] cannot be searched: it has [index] false", self.name);
        }
        Ok(self.normalizer.map_or_else(|| given.to_owned(), |it| it.normalize(given)))
    }

    /// Its values, for sorting or aggregating.
    pub fn values(&self, missing: Option<&Value>) -> Result<ValuesSource> {
        if self.kind == FieldType::Text {
            refuse!("the text field [{}] cannot be sorted or aggregated; use a keyword", self.name);
        }
        if let FieldType::Vector(_) = self.kind {
            refuse!("the knn_vector [{}] cannot be sorted or aggregated", self.name);
        }
        if self.kind == FieldType::GeoPoint {
            refuse!(
                "the geo_point [{}] cannot be aggregated, and is sorted by [_geo_distance]",
                self.name
            );
        }
        if let Some(missing) = missing {
            repeated("missing", text("missing", missing)?)?;
        }
        Ok(ValuesSource {
            field: self.id,
            missing: missing
                .map(|value| self.value(&self.without_number_format(value)))
                .transpose()?,
        })
    }

    /// A value that the field can hold, as a request would name it or a response has printed it.
    pub fn value(&self, value: &Value) -> Result<Scalar> {
        let held = match (self.kind, text(self.name, value)?) {
            (FieldType::Boolean, digit @ ("0" | "1")) => Some(Scalar::Int((digit == "1").into())),
            (FieldType::Keyword, keyword) => Some(Scalar::Text(keyword.to_owned())),
            _ => self.exactly(value)?,
        };
        let Some(held) = held else { refuse!("the field [{}] cannot hold [{value}]", self.name) };
        Ok(held)
    }

    /// Like [`value`](Self::value), but a JSON number for a date is milliseconds in any format.
    pub fn millis_or_formatted(&self, value: &Value) -> Result<Scalar> {
        if value.is_number() { self.unformatted().value(value) } else { self.value(value) }
    }

    /// A value that is written in the field's number format, such as `$1,000.00`, as a plain number.
    pub fn without_number_format(&self, value: &Value) -> Value {
        match (value, &self.format) {
            (Value::String(printed), Some(Format(FormatKind::Number(format)))) => {
                format.undo(printed).into()
            }
            _ => value.clone(),
        }
    }

    /// The same field in its default format.
    pub fn unformatted(&self) -> Self {
        let format = self.date_format().and_then(|_| DateFormat::new(None, TimeZone::UTC).ok());
        ResolvedField { format: format.map(|format| Format(FormatKind::Date(format))), ..*self }
    }

    /// Like [`value`](Self::value), for `search_after` and `after`, which take whatever
    /// [`Format::print_position`] printed. Unless the request gave a format, a date was printed as
    /// milliseconds, whatever the mapping's format.
    pub fn position(&self, value: &Value, was_formatted: bool) -> Result<Scalar> {
        if !was_formatted && (value.is_number() || value.as_str().is_some_and(is_far_date)) {
            return self.unformatted().value(value);
        }
        let micros = self.date_format().zip(value.as_str());
        let micros = micros.and_then(|(format, text)| format.read_position(text));
        micros.map_or_else(|| self.value(value), |micros| Ok(Scalar::Int(micros.into())))
    }

    /// The value itself, unless no row could have it.
    pub fn exactly(&self, value: &Value) -> Result<Option<Scalar>> {
        Ok(match self.point(value, Rounding::Down)? {
            ParsedValue::Units(FlooredDecimal { floor, exact }) => {
                let wide = matches!(self.kind, FieldType::ScaledFloat { .. })
                    && (floor.abs() < 10_i128.pow(38)
                        || floor == snapdex_schema::Value::DECIMAL_NAN);
                (exact && (wide || i64::try_from(floor).is_ok())).then_some(Scalar::Int(floor))
            }
            ParsedValue::Double(number) => Some(Scalar::double(number)),
            ParsedValue::Text(text) => Some(Scalar::Text(text)),
        })
    }

    /// The least scalar that is not below the value.
    pub fn at_least(&self, value: &Value) -> Result<Scalar> {
        Ok(match self.point(value, Rounding::Down)? {
            ParsedValue::Units(units) => Scalar::Int(units.ceiling()),
            ParsedValue::Double(number) => Scalar::double(number),
            ParsedValue::Text(text) => Scalar::Text(text),
        })
    }

    /// The least scalar that is above the value. There is none above NaN.
    pub fn above(&self, value: &Value) -> Result<Option<Scalar>> {
        Ok(match self.point(value, Rounding::Up)? {
            ParsedValue::Units(units) => Some(Scalar::Int(units.floor + 1)),
            ParsedValue::Double(number) if number.is_nan() => None,
            ParsedValue::Double(f64::INFINITY) => Some(Scalar::double(f64::NAN)),
            ParsedValue::Double(number) => Some(Scalar::double(number.next_up())),
            ParsedValue::Text(text) => Some(Scalar::Text(text + "\0")),
        })
    }

    fn point(&self, value: &Value, rounding: Rounding) -> Result<ParsedValue> {
        let given = text(self.name, value)?;
        let point = match self.kind {
            FieldType::Text | FieldType::Keyword | FieldType::Source => {
                let canonical = self.column_type.map(|kind| kind.canonical(given.to_owned()));
                Some(ParsedValue::Text(self.term(canonical.as_deref().unwrap_or(given))?))
            }
            FieldType::Long | FieldType::Integer | FieldType::Short => {
                FlooredDecimal::read(given, 0).map(ParsedValue::Units)
            }
            FieldType::ScaledFloat { .. } if given == "NaN" => Some(ParsedValue::Units(
                FlooredDecimal::exactly(snapdex_schema::Value::DECIMAL_NAN),
            )),
            FieldType::Float => given.parse().ok().map(|it: f32| ParsedValue::Double(it.into())),
            FieldType::ScaledFloat { scale, .. } => {
                FlooredDecimal::read(given, scale).map(ParsedValue::Units)
            }
            FieldType::GeoPoint | FieldType::Vector(_) => None,
            FieldType::Double => given.parse().ok().map(ParsedValue::Double),
            FieldType::Boolean => {
                Some(ParsedValue::Units(FlooredDecimal::exactly(flag(self.name, value)?)))
            }
            FieldType::Date => {
                self.date(given, value.is_number(), rounding).map(ParsedValue::Units)
            }
        };
        let Some(point) = point else {
            refuse!("[{given}] is not a value of the {} field [{}]", self.kind.name(), self.name);
        };
        Ok(point)
    }

    fn date(&self, text: &str, is_number: bool, rounding: Rounding) -> Option<FlooredDecimal> {
        let format = self.date_format()?;
        if is_number {
            return format.read_number(text, rounding);
        }
        format.read(text, rounding, self.now_micros)
    }
}
