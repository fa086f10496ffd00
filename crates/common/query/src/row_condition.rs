//! A condition on a table's rows, as SQL means it, and the query that matches exactly those rows.
//!
//! A field can stand for its column only if it holds that column's values unchanged. Wherever none
//! does, the translation fails and names the column, since a near miss would show a hidden row.

use std::cmp::Ordering;

use serde_json::{Value as Json, json};
use snapdex_schema::{ColumnType, Field, FieldType, Mapping, Value};

/// Which rows pass. Negations have been pushed down, so NULL needs no third truth value.
#[derive(Clone, Debug, PartialEq)]
pub enum RowCondition {
    /// Rows that pass each of these, and so every row if there are none.
    All(Vec<RowCondition>),
    /// Rows that pass one of these, and so no row if there are none.
    Any(Vec<RowCondition>),
    /// Rows that pass a test of the column with this index in the table.
    Column(u16, ColumnTest),
}

/// A test of a column's value. An array passes a comparison if one of its elements does.
#[derive(Clone, Debug, PartialEq)]
pub enum ColumnTest {
    /// It is NULL.
    Null,
    /// It equals one of these, which are not NULL.
    In(Vec<Value>),
    /// It is not NULL, and equals none of these.
    NotIn(Vec<Value>),
    /// It lies on this side of the bound.
    Beyond {
        /// `Less` or `Greater`.
        side: Ordering,
        /// A value that is not NULL.
        bound: Value,
        /// Whether the bound itself passes.
        is_inclusive: bool,
    },
}

/// Says why the index cannot make a test.
type Translation = Result<Json, &'static str>;

const NOT_HELD: &str = "no field holds its values unchanged";

impl RowCondition {
    /// The condition that every row passes, or that none does.
    pub fn constant(passes: bool) -> RowCondition {
        if passes { RowCondition::All(Vec::new()) } else { RowCondition::Any(Vec::new()) }
    }

    /// The query. `name` gives the name by which the mapping knows a column, if it reads that. The
    /// error has the column that cannot be tested, and the reason.
    pub fn to_query<'a>(
        &self,
        mapping: &Mapping,
        name: &impl Fn(u16) -> Option<&'a str>,
    ) -> Result<Json, (u16, &'static str)> {
        let each = |parts: &[RowCondition]| -> Result<Vec<Json>, _> {
            parts.iter().map(|part| part.to_query(mapping, name)).collect()
        };
        match self {
            RowCondition::All(parts) => Ok(all(each(parts)?)),
            RowCondition::Any(parts) => Ok(any(each(parts)?)),
            RowCondition::Column(index, test) => {
                let name = name(*index).ok_or((*index, "it is not mapped"))?;
                TestedColumn { mapping, name }.query(test).map_err(|reason| (*index, reason))
            }
        }
    }
}

struct TestedColumn<'a> {
    mapping: &'a Mapping,
    name: &'a str,
}

impl TestedColumn<'_> {
    fn query(&self, test: &ColumnTest) -> Translation {
        Ok(match test {
            ColumnTest::Null => not(self.exists()?),
            ColumnTest::In(values) => self.equals(values)?,
            ColumnTest::NotIn(values) => all(vec![self.exists()?, not(self.equals(values)?)]),
            ColumnTest::Beyond { side, bound, is_inclusive } => {
                // Only a uuid's text is sure to order as its value does.
                let is_ordered = |(field, kind): &(&Field, ColumnType)| {
                    field.kind != FieldType::Keyword || *kind == ColumnType::Uuid
                };
                let (field, _) = (self.exact_fields(std::slice::from_ref(bound)).find(is_ordered))
                    .ok_or("no field orders its values as SQL does")?;
                let operator = match (side.is_lt(), is_inclusive) {
                    (true, false) => "lt",
                    (true, true) => "lte",
                    (false, false) => "gt",
                    (false, true) => "gte",
                };
                range(field, operator, bound)?
            }
        })
    }

    fn equals(&self, values: &[Value]) -> Translation {
        let texts = || values.iter().map(text).collect::<Result<Vec<_>, _>>();
        match self.exact_fields(values).next() {
            _ if values.is_empty() => Ok(any(Vec::new())),
            // A `terms` reads dates in the field's own format, which may not name an instant.
            Some((field, _)) if field.kind == FieldType::Date && field.options.format.is_some() => {
                Ok(json!({"terms": {&field.name: {"epoch_millis": texts()?}}}))
            }
            Some((field, _)) => Ok(json!({"terms": {&field.name: texts()?}})),
            None if self.is_whole_key() && values.iter().all(is_spelt_as_a_key) => {
                Ok(json!({"ids": {"values": texts()?}}))
            }
            None => Err(NOT_HELD),
        }
    }

    fn exists(&self) -> Translation {
        if self.mapping.key.columns.iter().any(|(name, _)| name == self.name) {
            return Ok(all(Vec::new()));
        }
        let has_every_value = |(field, kind): &(&Field, ColumnType)| {
            let leaves_none_out = match (field.kind, *kind) {
                (FieldType::Text, kind) => kind.is_string() && !field.options.is_unindexed,
                (FieldType::Keyword, kind) => kind.is_string(),
                (FieldType::Double, kind) => !kind.is_json(),
                (field_kind, kind) => keeps_every_value(kind, field_kind),
            };
            leaves_none_out && !field.is_multi_valued && field.options.ignore_above.is_none()
        };
        let (field, _) =
            self.fields().find(has_every_value).ok_or("no field shows where it is NULL")?;
        Ok(json!({"exists": {"field": field.name}}))
    }

    fn is_whole_key(&self) -> bool {
        matches!(&self.mapping.key.columns[..], [(name, _)] if name == self.name)
    }

    /// The fields that read this column and nothing else, each with the column's type.
    fn fields(&self) -> impl Iterator<Item = (&Field, ColumnType)> {
        self.mapping.searchable().filter_map(|(_, field)| {
            let column = self.mapping.column(field.whole_column()?);
            (column.name == self.name).then_some((field, column.kind))
        })
    }

    /// Those that would hold each of these values, and would make no other value equal to one.
    fn exact_fields(&self, values: &[Value]) -> impl Iterator<Item = (&Field, ColumnType)> {
        let length = |value: &Value| match value {
            Value::Text(text) => text.encode_utf16().count(),
            _ => 0,
        };
        let longest = values.iter().map(length).max().unwrap_or(0);
        let is_rounded =
            |value: &Value| matches!(*value, Value::Double(it) if f64::from(it as f32) != it);
        let are_reals = !values.iter().any(is_rounded);
        let fields = self.fields().filter(|(field, kind)| keeps_every_value(*kind, field.kind));
        fields.filter(move |(field, _)| match field.kind {
            FieldType::Keyword => {
                field.options.normalizer.is_none()
                    && field.options.ignore_above.is_none_or(|limit| longest <= limit as usize)
            }
            FieldType::Float => are_reals,
            _ => true,
        })
    }
}

/// The pairs of types in which the field holds each of the column's values, and no two alike.
fn keeps_every_value(column: ColumnType, field: FieldType) -> bool {
    use ColumnType::*;
    matches!(
        (column, field),
        (Text | Char | Uuid | Enum | Inet | Cidr, FieldType::Keyword)
            | (
                BigInt | Integer | SmallInt,
                FieldType::Long | FieldType::Integer | FieldType::Short
            )
            | (Double | Real, FieldType::Double)
            | (Real, FieldType::Float)
            | (Numeric { .. } | WideNumeric, FieldType::ScaledFloat { .. })
            | (Boolean, FieldType::Boolean)
            | (Timestamptz | Timestamp | Date, FieldType::Date)
    )
}

/// Whether a key that equals this value is sure to have its text as `_id`. A mapping does not say if
/// its key is a `char(n)`, which ignores spaces at the end.
fn is_spelt_as_a_key(value: &Value) -> bool {
    match value {
        Value::Text(text) => !text.ends_with(' '),
        _ => matches!(value, Value::Int(_) | Value::Bool(_)),
    }
}

fn range(field: &Field, operator: &str, bound: &Value) -> Translation {
    let mut options = json!({operator: text(bound)?});
    if field.kind == FieldType::Date {
        options["format"] = "epoch_millis".into();
    }
    Ok(json!({"range": {&field.name: options}}))
}

fn text(value: &Value) -> Result<String, &'static str> {
    Ok(match value {
        Value::Bool(flag) => flag.to_string(),
        Value::Int(number) => number.to_string(),
        Value::Double(number) => number.to_string(),
        Value::Date(Value::DATE_INFINITY) => "infinity".into(),
        Value::Date(Value::DATE_NEG_INFINITY) => "-infinity".into(),
        Value::Date(micros) => {
            let sign = if *micros < 0 { "-" } else { "" };
            format!("{sign}{}.{:03}", micros.abs() / 1000, micros.abs() % 1000)
        }
        Value::Text(text) => text.clone(),
        // A `numeric` of any precision.
        Value::Json(digits) => digits.trim_matches('"').into(),
        _ => return Err("it is compared with a value of another type"),
    })
}

fn all(mut queries: Vec<Json>) -> Json {
    match queries.len() {
        0 => json!({"match_all": {}}),
        1 => queries.remove(0),
        _ => json!({"bool": {"filter": queries}}),
    }
}

fn any(mut queries: Vec<Json>) -> Json {
    match queries.len() {
        0 => json!({"match_none": {}}),
        1 => queries.remove(0),
        _ => json!({"bool": {"should": queries}}),
    }
}

fn not(query: Json) -> Json {
    json!({"bool": {"must_not": query}})
}
