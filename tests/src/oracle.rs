//! `snapdex.scan` for PostgreSQL, which has none.
//!
//! The tests add a function of that name, which only SELECTs the table, in plain SQL and at the
//! calling statement's snapshot. What it returns is not yet a response. The session hands it to
//! [`finish_scan`], where the stand-in's oracle works the response out from those rows. So a test is
//! the same for both databases, and nothing of the extension has a say in what is expected.

use std::time::SystemTime;

use anyhow::{Context, Result, bail};
use serde::Deserialize;
use serde_json::{Map, Value as Json};
use snapdex_query::{Body, Request, parse_definition};
use snapdex_schema::{Column, ColumnType, Mapping, Row, Value};

pub(crate) const FUNCTION: &str = include_str!("oracle.sql");

/// What the function returns.
#[derive(Deserialize)]
struct OracleScanInput {
    to_scan: String,
    body: String,
    definition: String,
    key: String,
    columns: Map<String, Json>,
    rows: Vec<Json>,
}

/// The response that `cell` stands for, if it came from PostgreSQL's scan, and otherwise `cell`.
pub fn finish_scan(cell: &str) -> Result<String> {
    if !cell.starts_with(r#"{"to_scan""#) {
        return Ok(cell.into());
    }
    let OracleScanInput { to_scan, body, definition, key, columns, rows } =
        serde_json::from_str(cell)?;
    let columns: Vec<_> = columns.iter().map(|(name, kind)| column(name, text(kind))).collect();
    let mapping = parse_definition(&to_scan, &[&key], &columns, &definition)?.mapping;
    let rows: Vec<_> = rows.iter().map(|json| row(&mapping, json)).collect::<Result<_>>()?;
    scan_rows(&to_scan, &mapping, &body, &rows)
}

/// The response to `body` from an index of these rows.
pub fn scan_rows(
    index: &str,
    mapping: &Mapping,
    body: &str,
    rows: &impl snapdex_oracle::TableRows,
) -> Result<String> {
    let now_micros = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as i64;
    let request = Request::parse(&Body::parse(body)?, mapping, now_micros)?;
    Ok(snapdex_oracle::scan(&request, mapping, index, rows)?)
}

/// A column, by the name that PostgreSQL gives its type.
pub(crate) fn column(name: &str, type_name: &str) -> Column {
    let element = type_name.trim_end_matches("[]");
    let numeric = || {
        let (precision, scale) =
            element.strip_prefix("numeric(")?.strip_suffix(')')?.split_once(',')?;
        Some(ColumnType::numeric(precision.parse().ok()?, scale.parse().ok()?))
    };
    let kind = match element {
        "text" => ColumnType::Text,
        "bigint" => ColumnType::BigInt,
        "integer" => ColumnType::Integer,
        "smallint" => ColumnType::SmallInt,
        "double precision" => ColumnType::Double,
        "boolean" => ColumnType::Boolean,
        "timestamptz" | "timestamp with time zone" => ColumnType::Timestamptz,
        _ if element.starts_with("character varying") => ColumnType::Text,
        _ => numeric().unwrap_or(ColumnType::Unsupported),
    };
    Column { is_array: element != type_name, ..Column::new(name, kind) }
}

fn row(mapping: &Mapping, json: &Json) -> Result<Row> {
    let id = text(&json[&mapping.key.columns[0].0]);
    let key = mapping.key.parse(id).with_context(|| format!("{id} is no key"))?;
    let values = mapping.columns.iter().map(|column| value(column.kind, &json[&column.name]));
    Ok(Row { key, values: values.collect::<Result<_>>().with_context(|| format!("in {json}"))? })
}

fn value(kind: ColumnType, json: &Json) -> Result<Value> {
    use ColumnType::*;
    Ok(match (kind, json) {
        (_, Json::Null) => Value::Null,
        (Boolean, Json::Bool(value)) => Value::Bool(*value),
        (BigInt | Integer | SmallInt, _) => Value::Int(text(json).parse()?),
        (Double, _) => Value::Double(text(json).parse()?),
        // PostgreSQL prints every digit of the column's scale.
        (Numeric { .. }, _) => Value::Decimal(text(json).replace('.', "").parse()?),
        (Timestamptz, _) => {
            let time: jiff::civil::DateTime = text(json).trim_end_matches("+00:00").parse()?;
            let since_1970 = time.duration_since(jiff::civil::date(1970, 1, 1).into());
            Value::Date(since_1970.as_micros().try_into()?)
        }
        (_, Json::String(text)) => Value::Text(text.clone()),
        (_, Json::Array(all)) => {
            Value::Texts(all.iter().map(|each| each.as_str().map(String::from)).collect())
        }
        _ => bail!("{json} is no {kind:?}"),
    })
}

/// A string or a number, as PostgreSQL wrote it.
fn text(json: &Json) -> &str {
    match json {
        Json::Number(number) => number.as_str(),
        _ => json.as_str().unwrap_or_default(),
    }
}
