//! A row as its fields see it. This is the only code that knows where a field's values come from.

use std::borrow::Cow;
use std::cell::OnceCell;

use crate::coercion::NumberReader;
use crate::json::{self, Members};
use crate::scalar_text::{print_decimal, read_number};
use crate::vector::VectorError;
use crate::{
    ColumnType, ErrorKind, Field, FieldId, FieldType, GeoPoint, Mapping, NestedId, Origin, Result,
    Row, Scope, Value,
};

/// A row or one of its children, with its mapping.
pub struct Document<'a> {
    /// The mapping.
    pub mapping: &'a Mapping,
    /// The row.
    pub row: &'a Row,
    /// The outermost objects of each JSON column, which all its fields share.
    objects: OnceCell<Vec<OnceCell<Vec<Members<'a>>>>>,
    /// If it is a child, its path and its members.
    child: Option<(NestedId, Members<'a>)>,
}

/// The values that one row has in one field. Only a multi-valued field has several.
#[derive(Clone, Debug, PartialEq)]
pub enum FieldValues<'a> {
    /// There are none.
    None,
    /// One string.
    Text(Cow<'a, str>),
    /// Strings in their order, with their repeats, and with the NULLs of an SQL array.
    Texts(Cow<'a, [Option<String>]>),
    /// One number.
    Number(Number),
    /// Numbers in their order, with their repeats.
    Numbers(Vec<Number>),
}

/// A value of a field that is not a string.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Number {
    /// An integer; a decimal in units of its last digit; a date in microseconds; 0 or 1.
    Exact(i128),
    /// A double.
    Double(f64),
}

impl<'a> Document<'a> {
    /// The most tokens that a row may have. A replica takes up to 300 bytes for each.
    pub const MAX_TOKENS: usize = 4_000_000;

    /// It costs nothing until a field is read.
    pub fn new(mapping: &'a Mapping, row: &'a Row) -> Self {
        Document { mapping, row, objects: OnceCell::new(), child: None }
    }

    /// The row's children at a path, in order. Only the fields under the path may be read from them.
    /// The row itself has the values of all its children in those fields.
    pub fn children(&self, path: NestedId) -> impl Iterator<Item = Document<'a>> {
        self.children_json(path).into_iter().map(move |json| Document {
            child: Some((path, json::object(json))),
            ..Document::new(self.mapping, self.row)
        })
    }

    /// The JSON text of each of those.
    pub fn children_json(&self, path: NestedId) -> Vec<&'a str> {
        let nested = self.mapping.path(path);
        match self.value(&nested.origin) {
            Value::Json(json) => nested.children(json),
            _ => Vec::new(),
        }
    }

    /// The path, if it is a child.
    pub fn scope(&self) -> Scope {
        self.child.as_ref().map(|&(path, _)| path)
    }

    /// The row's values in a field. What the field's type cannot hold is left out, as with
    /// OpenSearch's `ignore_malformed`, and [`_ignored`](Mapping::IGNORED) then has the field's name.
    #[inline]
    pub fn values(&self, id: FieldId) -> FieldValues<'a> {
        let field = self.mapping.field(id);
        let value = field.whole_column().and_then(|column| self.row.values.get(column.index()));
        let values = value.and_then(|value| as_it_is(field, value));
        let values = values.unwrap_or_else(|| self.converted(field));
        if field.options.changes_values() { self.normalized(id, values) } else { values }
    }

    /// A field's keywords after its `ignore_above` and its normalizer.
    fn normalized(&self, id: FieldId, values: FieldValues<'a>) -> FieldValues<'a> {
        let mut normal = values.texts().filter_map(|text| self.mapping.normalized(id, text));
        match &values {
            FieldValues::Texts(_) => FieldValues::Texts(normal.map(Some).collect()),
            _ => normal.next().map_or(FieldValues::None, |text| FieldValues::Text(text.into())),
        }
    }

    /// Whether the analysers that multiply a text, as n-grams do, make more than `most` tokens of
    /// the row. Those of other analysers are bounded by the row's size.
    pub fn has_more_tokens_than(&self, most: usize) -> bool {
        let multiplying = self.mapping.iter().filter_map(|(id, _)| {
            Some((id, self.mapping.analyzer(id).filter(|it| it.growth() > 1)?))
        });
        let multiplying = Vec::from_iter(multiplying);
        let growth: usize = multiplying.iter().map(|(_, analyzer)| analyzer.growth()).sum();
        if growth == 0 || self.row.size_bytes().saturating_mul(growth) <= most {
            return false;
        }
        let mut count = 0;
        multiplying.into_iter().any(|(id, analyzer)| {
            self.values(id).texts().any(|text| {
                count += analyzer.count_tokens(text, most - count);
                count > most
            })
        })
    }

    /// Fails if a `scaled_float` would have to round a `numeric` of the row, or a `knn_vector`
    /// would have to leave out its value.
    pub fn expect_exact(&self) -> Result<()> {
        for field in self.mapping.inexact_fields() {
            if let FieldType::Vector(_) = field.kind {
                self.read_vector(field).map_err(|error| {
                    ErrorKind::Invalid.because(format!("the knn_vector [{}] {error}", field.name))
                })?;
                continue;
            }
            let mut texts = Vec::new();
            field.origins.iter().for_each(|origin| self.add_texts(origin, &mut texts));
            let is_lost = |text: &&Cow<str>| {
                text.parse::<f64>().is_ok() && read_number(text, field.kind).is_none()
            };
            if let Some(text) = texts.iter().find(is_lost) {
                return Err(ErrorKind::Invalid.because(format!(
                    "the scaled_float [{}] cannot hold {text:.50}: it has 38 digits, {} of them after \
                     the point; round the value, or rebuild the index with another scaling_factor \
                     or with the type double",
                    field.name,
                    field.kind.printed_scale()
                )));
            }
        }
        Ok(())
    }

    /// The names of the fields that leave out a value of the row or of its children, in order.
    fn ignored(&self) -> FieldValues<'a> {
        let fields = self.mapping.ignorable_fields().filter(|field| !self.holds_all(field));
        let mut names = Vec::from_iter(fields.map(|field| Some(field.name.clone())));
        names.sort_unstable();
        if names.is_empty() { FieldValues::None } else { FieldValues::Texts(names.into()) }
    }

    /// Whether each of the row's values fits a field.
    fn holds_all(&self, field: &Field) -> bool {
        if field.kind == FieldType::GeoPoint {
            return self.find_points(field, &mut Vec::new());
        }
        let reader = (!field.kind.is_string()).then(|| NumberReader::new(self.mapping, field));
        let fits = |element: &str| match (json::scalar_text(element), &reader) {
            (None, _) => element == "null",
            (Some(text), Some(reader)) => reader.is_null(&text) || reader.read(&text).is_some(),
            (Some(_), None) => true,
        };
        let mut all_fit = true;
        for origin in &field.origins {
            if let Value::Json(json) = self.value(origin) {
                self.visit(origin, json, &mut |value| all_fit &= json::elements(value).all(fits));
            }
        }
        all_fit
    }

    fn converted(&self, field: &Field) -> FieldValues<'a> {
        if field.lists_ignored() {
            return self.ignored();
        }
        if field.kind == FieldType::Source {
            let origin = field.origins.first().filter(|_| !field.is_hidden_member());
            let json = origin.and_then(|origin| self.source_json(origin));
            return json.map_or(FieldValues::None, FieldValues::Text);
        }
        if let FieldType::Vector(_) = field.kind {
            return FieldValues::None;
        }
        if field.kind == FieldType::GeoPoint {
            let mut numbers =
                self.points(field).into_iter().map(|it| Number::Exact(it.encode().into()));
            return match field.is_multi_valued && numbers.len() > 0 {
                true => FieldValues::Numbers(numbers.collect()),
                false => numbers.next().map_or(FieldValues::None, FieldValues::Number),
            };
        }
        let mut texts = Vec::new();
        field.origins.iter().for_each(|origin| self.add_texts(origin, &mut texts));
        let reader = NumberReader::new(self.mapping, field);
        let mut numbers = texts.iter().filter_map(|text| reader.read(text));
        match (field.kind.is_string(), field.is_multi_valued) {
            _ if texts.is_empty() => FieldValues::None,
            (true, true) => {
                FieldValues::Texts(texts.into_iter().map(|it| Some(it.into())).collect())
            }
            (true, false) => FieldValues::Text(texts.swap_remove(0)),
            (false, true) => FieldValues::Numbers(numbers.collect()),
            (false, false) => numbers.next().map_or(FieldValues::None, FieldValues::Number),
        }
    }

    /// The value of a `knn_vector`, which has no other [values](Self::values).
    pub fn vector(&self, id: FieldId) -> Option<Vec<f32>> {
        self.read_vector(self.mapping.field(id)).ok().flatten()
    }

    fn read_vector(&self, field: &Field) -> Result<Option<Vec<f32>>, VectorError> {
        let (FieldType::Vector(kind), [origin]) = (field.kind, &field.origins[..]) else {
            return Ok(None);
        };
        let Value::Json(json) = self.value(origin) else { return Ok(None) };
        let mut found = Ok(None);
        self.visit(origin, json, &mut |value| match (&found, kind.read(value)) {
            (Err(_), _) | (_, Ok(None)) => {}
            (Ok(Some(_)), _) => found = Err(VectorError::Several),
            (Ok(None), read) => found = read,
        });
        found
    }

    /// The values of a `geo_point`, before they are rounded to be stored.
    pub fn points(&self, field: &Field) -> Vec<GeoPoint> {
        let mut points = Vec::new();
        self.find_points(field, &mut points);
        points
    }

    /// Adds the points of a field, and returns whether every value was one.
    fn find_points(&self, field: &Field, points: &mut Vec<GeoPoint>) -> bool {
        let mut all_fit = true;
        for origin in &field.origins {
            if let Value::Json(json) = self.value(origin) {
                self.visit(origin, json, &mut |it| {
                    all_fit &= GeoPoint::find_all_in_text(it, points)
                });
                continue;
            }
            let mut texts = Vec::new();
            self.add_texts(origin, &mut texts);
            let expected = points.len() + texts.len();
            points.extend(texts.iter().filter_map(|text| GeoPoint::from_text(text)));
            all_fit &= points.len() == expected;
        }
        all_fit
    }

    /// Visits the values at a place inside `json`, which is its column's.
    fn visit(&self, origin: &Origin, json: &'a str, each: &mut impl FnMut(&'a str)) {
        if origin.path.is_empty() {
            return each(json);
        }
        let Some((path, members)) = &self.child else {
            return json::visit(self.objects_of(origin, json), &origin.path, each);
        };
        if let Some(path) = self.mapping.path(*path).path_to(origin) {
            json::visit(std::slice::from_ref(members), path, each);
        }
    }

    fn objects_of(&self, origin: &Origin, json: &'a str) -> &[Members<'a>] {
        let cells = || self.row.values.iter().map(|_| OnceCell::new()).collect();
        self.objects.get_or_init(cells)[origin.column.index()].get_or_init(|| json::objects(json))
    }

    /// Adds the text of each value at a place.
    fn add_texts(&self, origin: &Origin, texts: &mut Vec<Cow<'a, str>>) {
        match self.value(origin) {
            Value::Json(json) => {
                let mut add =
                    |value| texts.extend(json::elements(value).filter_map(json::scalar_text));
                self.visit(origin, json, &mut add);
            }
            Value::Texts(all) => texts.extend(all.iter().flatten().map(Cow::from)),
            Value::Text(text) => texts.push(text.into()),
            Value::Null => {}
            Value::Bool(flag) => texts.push(flag.to_string().into()),
            Value::Int(number) => texts.push(number.to_string().into()),
            Value::Double(number) => texts.push(format!("{number:?}").into()),
            Value::Decimal(units) => texts.push(self.decimal(origin, *units).into()),
            Value::Date(micros) => {
                let instant = jiff::Timestamp::from_microsecond(*micros).ok();
                texts.extend(instant.map(|it| it.to_string().into()));
            }
        }
    }

    /// A column's value as `_source` shows it, unless it is NULL.
    fn source_json(&self, origin: &Origin) -> Option<Cow<'a, str>> {
        Some(match self.value(origin) {
            Value::Null => return None,
            Value::Json(json) => json.into(),
            Value::Text(text) => serde_json::json!(text).to_string().into(),
            Value::Texts(texts) => serde_json::json!(texts).to_string().into(),
            Value::Decimal(Value::DECIMAL_NAN) => r#""NaN""#.into(),
            Value::Decimal(units) => self.decimal(origin, *units).into(),
            Value::Int(number) => number.to_string().into(),
            // Any field of such a column holds it unchanged.
            Value::Bool(_) | Value::Double(_) | Value::Date(_) => return None,
        })
    }

    fn decimal(&self, origin: &Origin, units: i128) -> String {
        let kind = self.mapping.column(origin.column).kind;
        print_decimal(units, if let ColumnType::Numeric { scale } = kind { scale } else { 0 })
    }

    fn value(&self, origin: &Origin) -> &'a Value {
        self.row.values.get(origin.column.index()).unwrap_or(&Value::Null)
    }
}

/// The usual case, in which a column's value needs no conversion.
#[inline]
fn as_it_is<'a>(field: &Field, value: &'a Value) -> Option<FieldValues<'a>> {
    use FieldType::*;
    let exact = |number: i128| FieldValues::Number(Number::Exact(number));
    Some(match (value, field.kind, field.is_multi_valued) {
        (Value::Null, _, _) => FieldValues::None,
        (Value::Text(text), Text | Keyword, false) => FieldValues::Text(text.into()),
        (Value::Texts(texts), Text | Keyword, true) => FieldValues::Texts(texts.into()),
        (&Value::Bool(flag), Boolean, false) => exact(flag.into()),
        (&Value::Int(number), Long | Integer | Short, false) => exact(number.into()),
        (&Value::Date(micros), Date, false) => exact(micros.into()),
        (&Value::Decimal(units), ScaledFloat { .. }, false) => exact(units),
        (&Value::Double(number), Double | Float, false) => {
            FieldValues::Number(Number::Double(number))
        }
        _ => return None,
    })
}

impl FieldValues<'_> {
    /// The strings, without NULLs.
    #[inline]
    pub fn texts(&self) -> impl Iterator<Item = &str> {
        let (one, several): (_, &[_]) = match self {
            FieldValues::Text(text) => (Some(text.as_ref()), &[]),
            FieldValues::Texts(texts) => (None, texts),
            FieldValues::None | FieldValues::Number(_) | FieldValues::Numbers(_) => (None, &[]),
        };
        one.into_iter().chain(several.iter().flatten().map(String::as_str))
    }

    /// The numbers.
    #[inline]
    pub fn numbers(&self) -> &[Number] {
        match self {
            FieldValues::Number(number) => std::slice::from_ref(number),
            FieldValues::Numbers(numbers) => numbers,
            FieldValues::None | FieldValues::Text(_) | FieldValues::Texts(_) => &[],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Column, ColumnId, Key, KeyType, PrimaryKey};

    /// The values of a field at a path in one JSON value.
    fn at(path: &str, kind: FieldType, json: &str) -> (Vec<String>, Vec<Number>) {
        let origins = vec![Origin { column: ColumnId(0), path: path.into() }];
        let fields = vec![Field { origins, ..Field::new("f", kind).multi_valued() }];
        let columns = vec![Column::new("c", ColumnType::Jsonb)];
        let mapping = Mapping::new(PrimaryKey::single("id", KeyType::Int), columns, fields, true);
        let row = Row { key: Key::Int(1), values: vec![Value::Json(json.into())] };
        let document = Document::new(&mapping, &row);
        let source = document.values(mapping.source_field(ColumnId(0)).unwrap());
        assert_eq!(source, FieldValues::Text(json.into()));
        let values = document.values(FieldId(0));
        (values.texts().map(String::from).collect(), values.numbers().to_vec())
    }

    #[test]
    fn a_path_finds_the_values_of_objects_and_arrays() {
        let json =
            r#"{"a": [{"b": "x"}, {"b": [["y", 1.50], null, {}]}, 3], "a.b": true, "b": "z"}"#;
        assert_eq!(at("a.b", FieldType::Keyword, json).0, ["true", "x", "y", "1.50"]);
        assert!(at("a.c", FieldType::Keyword, json).0.is_empty());
        assert_eq!(at("a", FieldType::Keyword, r#"{"a": "old", "a": "\"new"}"#).0, ["\"new"]);
    }

    #[test]
    fn no_name_of_a_member_hides_the_others() {
        let json = r#"{"$serde_json::private::RawValue": "1", "\ud800": 2, "a": "x"}"#;
        assert_eq!(at("a", FieldType::Keyword, json).0, ["x"]);
    }

    #[test]
    fn what_a_field_cannot_hold_is_left_out() {
        let json = r#"[7, "8", 9.0, 1.5, "many", true, 3000000000, null, 7]"#;
        assert_eq!(at("", FieldType::Integer, json).1, [7, 8, 9, 1, 7].map(Number::Exact));
    }

    #[test]
    fn deep_nesting_is_read() {
        let (open, close) = ("[".repeat(100_000), "]".repeat(100_000));
        assert_eq!(at("a", FieldType::Keyword, &format!(r#"{{"a":{open}1{close}}}"#)).0, ["1"]);
    }
}
