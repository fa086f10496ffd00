//! `_cat/indices`: a table of the indexes, as text or as JSON.

use std::sync::Arc;

use axum::extract::State;
use axum::response::IntoResponse;
use serde_json::{Value, json};
use snapdex_protocol::status::{ClusterStatus, Health, ReplicaReport};
use snapdex_protocol::to_database::SearchSnapshot;
use snapdex_query::Body;
use snapdex_schema::Result;

use super::indexes::METADATA_PARAMETERS;
use super::request::{HandlerResult, HttpRequest, invalid};
use crate::node::Node;
use crate::search::{Deadline, IndexSelector, now_micros};

/// The name of each column, and its short name.
const COLUMNS: [[&str; 2]; 10] = [
    ["health", "h"],
    ["status", "s"],
    ["index", "i"],
    ["uuid", "id"],
    ["pri", "p"],
    ["rep", "r"],
    ["docs.count", "dc"],
    ["docs.deleted", "dd"],
    ["store.size", "ss"],
    ["pri.store.size", "pri.store.size"],
];
/// A request may repeat a column, and the table is built in one step.
const MAX_COLUMNS: usize = 32;
/// Each is 1,024 of the one before.
const UNITS: [&str; 6] = ["b", "kb", "mb", "gb", "tb", "pb"];

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Cell {
    Unknown,
    Text(String),
    Count(u64),
    Bytes(u64),
}

type Row = [Cell; COLUMNS.len()];

pub async fn indices(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let deadline = Deadline::after(call.take_duration("timeout")?);
    let is_json = one_of("format", call.take("format"), &["json", "text", "txt"])? == Some(0);
    let unit = one_of("bytes", call.take("bytes"), &UNITS)?;
    let has_heading = call.take_flag("v")?.unwrap_or(false);
    let names = call.take("h").unwrap_or_else(|| COLUMNS.map(|[name, _]| name).join(","));
    let order = call.take("s");
    call.ignore(&METADATA_PARAMETERS);
    call.expect_no_more()?;
    if order.iter().chain([&names]).any(|list| list.split(',').count() > MAX_COLUMNS) {
        Err(invalid(format!("[h] and [s] each take at most {MAX_COLUMNS} columns")))?;
    }
    let columns = names.split(',').map(|name| Ok((name, column(name)?)));
    let columns = columns.collect::<Result<Vec<_>>>()?;

    let status = node.cluster_status().await?;
    let list = |at| rows(&node, call.selector(), &status, at, deadline);
    let mut rows = node.coordinator.at_snapshot(None, deadline, list).await?;
    for key in order.iter().flat_map(|keys| keys.rsplit(',')) {
        let (name, direction) = key.split_once(':').unwrap_or((key, "asc"));
        let at = column(name)?;
        match one_of("s", Some(direction.into()), &["asc", "desc"])? {
            Some(0) => rows.sort_by(|a, b| a[at].cmp(&b[at])),
            _ => rows.sort_by(|a, b| b[at].cmp(&a[at])),
        }
    }
    let cells =
        |row: &Row| Vec::from_iter(columns.iter().map(|&(name, at)| (name, row[at].print(unit))));
    if is_json {
        let objects = rows.iter().map(|row| Value::from_iter(cells(row)));
        return call.reply(Value::from_iter(objects).to_string());
    }
    let heading = has_heading.then(|| columns.iter().map(|&(name, _)| name.to_owned()).collect());
    let line = |row| cells(row).into_iter().map(|(_, text)| text.unwrap_or_default()).collect();
    Ok(align(heading.into_iter().chain(rows.iter().map(line)).collect()).into_response())
}

fn column(name: &str) -> Result<usize> {
    let place = COLUMNS.iter().position(|names| names.contains(&name));
    place.ok_or_else(|| invalid(format!("_cat/indices has no column [{name}]")))
}

/// The place of a parameter's value among those that it may have.
fn one_of(name: &str, value: Option<String>, choices: &[&str]) -> Result<Option<usize>> {
    let refusal = || invalid(format!("[{name}] must be one of [{}]", choices.join(", ")));
    value.map(|value| choices.iter().position(|&it| it == value).ok_or_else(refusal)).transpose()
}

/// The counts of rows are exact, at one snapshot. An index that cannot be searched has none.
async fn rows(
    node: &Node,
    indexes: IndexSelector<'_>,
    status: &ClusterStatus,
    at: SearchSnapshot,
    deadline: Deadline,
) -> Result<Vec<Row>> {
    let count_all = Body::default().into_count(&[])?;
    let mut rows = Vec::new();
    for name in indexes.select(&at)? {
        let generation = at.generation(name).ok();
        let index = status.indexes.iter().find(|index| Some(index.generation) == generation);
        let shards = index.map_or(&[][..], |index| &index.shards);
        let health = shards.iter().map(|shard| shard.health).min().unwrap_or(Health::Red);
        let mut count = Cell::Unknown;
        if let Some(generation) =
            indexes.generation(&at, name).ok().filter(|_| health != Health::Red)
        {
            let searches = [(generation, &count_all)];
            let counting = node.coordinator.search_together(
                indexes,
                &searches,
                at.clone(),
                now_micros(),
                deadline,
                None,
            );
            count = Cell::Count(counting.await?.total);
        }
        let routing =
            generation.and_then(|it| node.coordinator.map.borrow().routings.get(&it).cloned());
        let definition = routing.as_ref().map(|routing| &routing.definition);
        let of_shards = |figure: fn(&ReplicaReport) -> u64| {
            shards.iter().map(move |it| it.replicas.iter().flat_map(|it| &it.report).map(figure))
        };
        let is_filtered = indexes.filter()?.is_some();
        let of_all_rows = |cell| if is_filtered { Cell::Unknown } else { cell };
        rows.push([
            Cell::Text(json!(health).as_str().unwrap_or_default().into()),
            Cell::Text("open".into()),
            Cell::Text(name.into()),
            generation.map_or(Cell::Unknown, |it| Cell::Text(it.to_string())),
            definition.map_or(Cell::Unknown, |it| Cell::Count(it.shards.into())),
            definition.map_or(Cell::Unknown, |it| Cell::Count(it.replicas.into())),
            count,
            of_all_rows(Cell::Count(
                of_shards(|it| it.dead_versions).filter_map(Iterator::max).sum(),
            )),
            of_all_rows(Cell::Bytes(of_shards(|it| it.disk_bytes).flatten().sum())),
            of_all_rows(Cell::Bytes(of_shards(|it| it.disk_bytes).filter_map(Iterator::max).sum())),
        ]);
    }
    Ok(rows)
}

/// Lines of text, with each column as wide as its widest cell.
fn align(lines: Vec<Vec<String>>) -> String {
    let width = |at: usize| lines.iter().map(|line| line[at].chars().count()).max().unwrap_or(0);
    let widths = Vec::from_iter((0..lines.first().map_or(0, Vec::len)).map(width));
    let padded = |line: &Vec<String>| {
        let cells = line.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$} "));
        String::from_iter(cells).trim_end().to_owned() + "\n"
    };
    lines.iter().map(padded).collect()
}

impl Cell {
    /// `unit` is a place in [`UNITS`]. Without one, a size has the largest that fits.
    fn print(&self, unit: Option<usize>) -> Option<String> {
        Some(match (self, unit) {
            (Cell::Unknown, _) => return None,
            (Cell::Text(text), _) => text.clone(),
            (Cell::Count(count), _) => count.to_string(),
            (Cell::Bytes(bytes), Some(unit)) => (bytes >> (10 * unit)).to_string(),
            (&Cell::Bytes(bytes), None) => {
                let unit = (bytes.max(1).ilog(1024) as usize).min(UNITS.len() - 1);
                let tenths = (u128::from(bytes) * 10) >> (10 * unit);
                format!("{}{}", tenths as f64 / 10.0, UNITS[unit])
            }
        })
    }
}
