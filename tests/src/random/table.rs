//! The table and its index, and rows as SQL.

use serde_json::json;
use snapdex_query::{iso_8601, parse_definition};
use snapdex_schema::{Column, Key, KeyType, Mapping, Row, Value};

use super::Random;
use crate::oracle::column;

/// The columns after the key `id`, in the order of a row's values: name, SQL type and field type.
pub(super) const COLUMNS: [(&str, &str, &str); 12] = [
    ("title", "text", "text"),
    ("notes", "text", "text"),
    ("brand", "text", "keyword"),
    ("colour", "text", "keyword"),
    ("tags", "text[]", "keyword"),
    ("views", "bigint", "long"),
    ("stock", "integer", "integer"),
    ("weight", "double precision", "double"),
    ("price", "numeric(38,2)", "scaled_float"),
    ("sold", "boolean", "boolean"),
    ("listed", "timestamptz", "date"),
    ("place", "text", "geo_point"),
];

/// The columns that follow those in a table [with children](Random::with_children).
const JSON_COLUMNS: [(&str, &str, &str); 2] =
    [("variants", "jsonb", "nested"), ("shop", "jsonb", "object")];

pub(super) const TEXTS: &[&str] = &["title", "title", "notes"];
pub(super) const NUMBERS: &[&str] = &["views", "stock", "weight", "price"];
pub(super) const SORTABLE: &[&str] =
    &["brand", "colour", "views", "stock", "weight", "price", "sold", "listed"];
/// All but the `text` fields.
pub(super) const COUNTABLE: &[&str] =
    &["brand", "colour", "tags", "tags", "views", "stock", "weight", "price", "sold", "listed"];

impl Random {
    /// The statement that creates the table.
    pub fn create_table(&self, table: &str) -> String {
        let columns =
            Vec::from_iter(self.columns().map(|(name, sql_type, _)| format!("{name} {sql_type}")))
                .join(", ");
        format!("CREATE TABLE {table} (id {} PRIMARY KEY, {columns})", self.key_sql_type())
    }

    /// A body for `snapdex.create_index`, with some routing and some order on disk.
    pub fn index_body(&mut self, shards: u16) -> String {
        let mut settings = json!({"number_of_shards": shards});
        self.maybe_one_of(0.5, &mut settings, "routing_column", &["brand", "stock", "views"]);
        let sort = self.several(0, 2, |random| random.pick(SORTABLE));
        settings["sort.order"] = sort.iter().map(|_| self.pick(&["asc", "desc"])).collect();
        settings["sort.field"] = sort.into();
        let properties = self.properties(json!({"type": "scaled_float", "scaling_factor": 100}));
        json!({"settings": settings, "mappings": {"properties": properties}}).to_string()
    }

    /// The name, the SQL type and the field type of each column after the key.
    pub fn columns(
        &self,
    ) -> impl Iterator<Item = (&'static str, &'static str, &'static str)> + use<> {
        COLUMNS
            .into_iter()
            .chain(self.has_children.then_some(JSON_COLUMNS).into_iter().flatten())
            .chain(self.vectors.map(|_| ("embedding", "json", "knn_vector")))
    }

    /// The `properties` of a mapping, with this one for decimals.
    pub fn properties(&self, decimal: serde_json::Value) -> serde_json::Value {
        let plain =
            |kind| if kind == "scaled_float" { decimal.clone() } else { json!({"type": kind}) };
        let members =
            serde_json::Value::from_iter(COLUMNS.map(|(name, _, kind)| (name, plain(kind))));
        let nested = json!({"type": "nested", "properties": members});
        let vector = self.vectors.map(|it| {
            json!({"type": "knn_vector", "dimension": it.dimension, "space_type": it.space.name()})
        });
        let property = |name, kind| match kind {
            "nested" => nested.clone(),
            "knn_vector" => vector.clone().into(),
            "object" => json!({"properties": {"offers": nested}}),
            _ if name == "views" && self.rounds_views => plain("double"),
            kind => plain(kind),
        };
        self.columns().map(|(name, _, kind)| (name, property(name, kind))).collect()
    }

    /// The mapping of such a body, for tests without a database.
    pub fn mapping(&mut self) -> Mapping {
        let columns = self.columns().chain([("id", self.key_sql_type(), "")]);
        let columns: Vec<Column> =
            columns.map(|(name, sql_type, _)| column(name, sql_type)).collect();
        parse_definition("t", &["id"], &columns, &self.index_body(1)).expect("a valid body").mapping
    }

    /// The `n`-th key. Keys differ if their numbers do, but are in another order.
    pub fn key(&self, n: usize) -> Key {
        match (self.key_type, n) {
            (KeyType::Int, 0) => Key::Int(i64::MAX),
            (KeyType::Int, _) => Key::Int(if n.is_multiple_of(3) { -(n as i64) } else { n as i64 }),
            (_, _) => Key::Text(format!("{}{n}", ["", "k", "é\"'"][n % 3])),
        }
    }

    /// A row with the `n`-th key.
    pub fn row(&mut self, n: usize) -> Row {
        Row {
            key: self.key(n),
            values: self.columns().map(|(name, ..)| self.value(name)).collect(),
        }
    }

    fn key_sql_type(&self) -> &'static str {
        if self.key_type == KeyType::Int { "bigint" } else { "text" }
    }
}

/// A row as it follows `VALUES`, in brackets.
pub fn sql_row(row: &Row) -> String {
    let values: Vec<String> = row.values.iter().map(sql_value).collect();
    format!("({}, {})", sql_key(&row.key), values.join(", "))
}

/// A key as a SQL literal.
pub fn sql_key(key: &Key) -> String {
    match key {
        Key::Int(key) => key.to_string(),
        Key::Text(key) => quoted(key),
    }
}

/// A value as a SQL literal, which takes its type from the column.
pub fn sql_value(value: &Value) -> String {
    text(value).map_or("NULL".to_owned(), |text| quoted(&text))
}

/// A row as a line of `COPY`'s text format.
pub fn copy_line(row: &Row) -> String {
    let escaped = |text: String| text.replace('\\', "\\\\").replace('\n', "\\n");
    let cells = row.values.iter().map(|value| text(value).map_or("\\N".to_owned(), escaped));
    format!("{}\t{}\n", escaped(row.key.to_string()), cells.collect::<Vec<_>>().join("\t"))
}

/// A row as OpenSearch's `_source`.
pub fn document(row: &Row) -> serde_json::Value {
    let names = COLUMNS.iter().chain(&JSON_COLUMNS).map(|column| column.0);
    names.zip(row.values.iter().map(json_value)).collect()
}

pub(super) fn json_value(value: &Value) -> serde_json::Value {
    match value {
        Value::Texts(texts) => json!(texts),
        Value::Null | Value::Text(_) | Value::Date(_) => json!(text(value)),
        // NaN and the infinities are strings.
        _ => text(value).map(|text| text.parse().unwrap_or(json!(text))).into(),
    }
}

fn text(value: &Value) -> Option<String> {
    Some(match value {
        Value::Null => return None,
        Value::Bool(value) => value.to_string(),
        Value::Int(value) => value.to_string(),
        Value::Double(value) => double_text(*value),
        Value::Decimal(cents) => decimal_text(*cents),
        Value::Date(micros) => iso_8601(*micros),
        Value::Text(text) => text.clone(),
        Value::Json(json) => json.clone(),
        Value::Texts(texts) => {
            let element = |text: &Option<String>| {
                text.as_ref().map_or("NULL".to_owned(), |text| {
                    format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
                })
            };
            format!("{{{}}}", texts.iter().map(element).collect::<Vec<_>>().join(","))
        }
    })
}

pub(super) fn double_text(value: f64) -> String {
    format!("{value:?}").replace("inf", "Infinity")
}

pub(super) fn decimal_text(cents: i128) -> String {
    let sign = if cents < 0 { "-" } else { "" };
    format!("{sign}{}.{:02}", cents.abs() / 100, cents.abs() % 100)
}

fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
