//! `snapdex.scan` for PostgreSQL, which has none.
//!
//! The tests add a function of that name, which only SELECTs the table, in plain SQL and at the
//! calling statement's snapshot. What it returns is not yet a response. The session hands it to
//! [`finish_scan`], where the stand-in's oracle works the response out from those rows. So a test is
//! the same for both databases, and nothing of the extension has a say in what is expected.

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::{Context, Result, bail};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Map, Value as Json};
use snapdex_query::{Body, Request, array_value, parse_definition};
use snapdex_schema::{Column, ColumnType, Key, Mapping, Row, Value};

pub(crate) const FUNCTION: &str = include_str!("oracle.sql");

/// What the function returns.
#[derive(Deserialize)]
struct OracleScanInput {
    to_scan: String,
    body: String,
    definition: String,
    key: Vec<String>,
    columns: Map<String, Json>,
    rows: Vec<JsonRow>,
}

/// A JSON column keeps its own text.
type JsonRow = BTreeMap<String, Box<RawValue>>;

/// The response that `cell` stands for, if it came from PostgreSQL's scan, and otherwise `cell`.
pub fn finish_scan(cell: &str) -> Result<String> {
    if !cell.starts_with(r#"{"to_scan""#) {
        return Ok(cell.into());
    }
    let OracleScanInput { to_scan, body, definition, key, columns, rows } =
        serde_json::from_str(cell)?;
    let columns: Vec<_> = columns.iter().map(|(name, kind)| column(name, text(kind))).collect();
    let key: Vec<_> = key.iter().map(String::as_str).collect();
    let mapping = parse_definition(&to_scan, &key, &columns, &definition)?.mapping;
    let rows: Vec<_> =
        rows.iter().map(|json| row(&mapping, &columns, json)).collect::<Result<_>>()?;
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
    let (bare, modifier) = element.trim_end_matches(')').split_once('(').unwrap_or((element, ""));
    let digits =
        modifier.split_once(',').and_then(|(all, scale)| all.parse().ok().zip(scale.parse().ok()));
    let kind = match bare {
        "text" | "character varying" => ColumnType::Text,
        "character" => ColumnType::Char,
        "citext" => ColumnType::Citext,
        "uuid" => ColumnType::Uuid,
        "enum" => ColumnType::Enum,
        "inet" => ColumnType::Inet,
        "cidr" => ColumnType::Cidr,
        "bigint" => ColumnType::BigInt,
        "integer" => ColumnType::Integer,
        "smallint" => ColumnType::SmallInt,
        "double precision" => ColumnType::Double,
        "real" => ColumnType::Real,
        "numeric" => {
            digits.map_or(ColumnType::WideNumeric, |(all, scale)| ColumnType::numeric(all, scale))
        }
        "boolean" => ColumnType::Boolean,
        "timestamptz" | "timestamp with time zone" => ColumnType::Timestamptz,
        "timestamp without time zone" => ColumnType::Timestamp,
        "date" => ColumnType::Date,
        "json" => ColumnType::Json,
        "jsonb" => ColumnType::Jsonb,
        "point" => ColumnType::Point,
        "vector" => ColumnType::Vector { dimension: modifier.parse().unwrap_or(0) },
        _ => ColumnType::Unsupported,
    };
    Column { is_array: element != type_name, ..Column::new(name, kind) }
}

fn row(mapping: &Mapping, columns: &[Column], json: &JsonRow) -> Result<Row> {
    let read = |column: &Column| {
        let cell = json.get(&column.name).context("a row lacks a column")?.get();
        match serde_json::from_str::<Option<Vec<&RawValue>>>(cell) {
            Ok(Some(mut elements)) if column.is_array => {
                while !column.kind.is_json()
                    && elements.first().is_some_and(|it| it.get().starts_with('['))
                {
                    let rows =
                        elements.iter().map(|it| serde_json::from_str::<Vec<&RawValue>>(it.get()));
                    elements = rows.collect::<Result<Vec<_>, _>>()?.concat();
                }
                let elements = elements.iter().map(|it| value(column.kind, it.get()));
                Ok(array_value(column.kind, elements.collect::<Result<Vec<_>>>()?))
            }
            _ => value(column.kind, cell).with_context(|| format!("in {cell}")),
        }
    };
    let key = mapping.key.columns.iter().map(|(name, kind)| {
        Ok((*kind, read(columns.iter().find(|it| it.name == *name).context("no key column")?)?))
    });
    let key = Key::of_columns(key.collect::<Result<Vec<_>>>()?).context("a row has no key")?;
    Ok(Row { key, values: mapping.columns.iter().map(read).collect::<Result<_>>()? })
}

/// A value that is not an array, from the JSON that PostgreSQL makes of it.
fn value(kind: ColumnType, cell: &str) -> Result<Value> {
    use ColumnType::*;
    let json: serde_json::Value = serde_json::from_str(cell)?;
    let text = text(&json);
    Ok(match kind {
        _ if json.is_null() => Value::Null,
        Boolean => Value::Bool(cell.parse()?),
        BigInt | Integer | SmallInt => Value::Int(text.parse()?),
        Double => Value::Double(text.parse()?),
        Real => Value::Double(text.parse::<f32>()?.into()),
        Numeric { .. } if text == "NaN" => Value::Decimal(Value::DECIMAL_NAN),
        // PostgreSQL prints every digit of the column's scale.
        Numeric { .. } => Value::Decimal(text.replace('.', "").parse()?),
        WideNumeric | Json | Jsonb => Value::Json(cell.into()),
        Timestamptz | Timestamp | Date => Value::Date(micros(text)?),
        Char => Value::Text(text.trim_end_matches(' ').into()),
        Text | Citext | Uuid | Enum | Inet | Cidr => Value::Text(text.into()),
        Point => {
            let (x, y) = text.trim_matches(['(', ')']).split_once(',').context("not a point")?;
            snapdex_schema::GeoPoint::column_value(x.parse()?, y.parse()?)
        }
        Vector { .. } => {
            let components: Vec<f32> = serde_json::from_str(text)?;
            array_value(Real, components.into_iter().map(|it| Value::Double(it.into())))
        }
        Unsupported => bail!("{json} cannot be indexed"),
    })
}

fn micros(time: &str) -> Result<i64> {
    const CYCLE_MICROS: i64 = 146_097 * 86_400_000_000;
    let (year, rest) = match time {
        "infinity" => return Ok(Value::DATE_INFINITY),
        "-infinity" => return Ok(Value::DATE_NEG_INFINITY),
        _ => time.split_once('-').context("a date has no year")?,
    };
    let year = if rest.ends_with("BC") { 1 - year.parse::<i64>()? } else { year.parse()? };
    let rest = rest.trim_end_matches(" BC").trim_end_matches("+00:00");
    let near: jiff::civil::DateTime = format!("{:04}-{rest}", year.rem_euclid(400)).parse()?;
    let since_1970 = near.duration_since(jiff::civil::date(1970, 1, 1).into());
    Ok(i64::try_from(since_1970.as_micros())? + year.div_euclid(400) * CYCLE_MICROS)
}

/// A string or a number, as PostgreSQL wrote it.
fn text(json: &Json) -> &str {
    match json {
        Json::Number(number) => number.as_str(),
        _ => json.as_str().unwrap_or_default(),
    }
}
