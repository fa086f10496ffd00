//! The kinds of request. Most follow what well-known software sends, cut down to the features that
//! Snapdex has. Those in `grammar` combine all of its features at random.
//!
//! A request has `track_total_hits` only if the software that it follows sets it. Without it,
//! OpenSearch stops counting at 10,000 and skips what cannot reach the page. Snapdex always counts.

mod articles;
mod dashboards;
mod grammar;
mod nested;
mod ranking;
mod reports;
mod shop;
mod typing;
mod vectors;
mod workloads;

use serde_json::{Value, json};
use snapdex_larkspur::Random;

use super::sampler::RequestSampler;
use super::schema::{Schema, TableName};

/// A kind's name, its weight, and the function that draws its requests.
type KindDefinition = (&'static str, u32, fn(&mut RequestSampler) -> Value);

/// Each family of kinds, with the table that it searches, or `None` for all the plain ones.
const FAMILIES: [(&str, Option<TableName>, &[KindDefinition]); 10] = [
    ("shop", Some(TableName::Products), shop::KINDS),
    ("typing", Some(TableName::Products), typing::KINDS),
    ("ranking", Some(TableName::Products), ranking::KINDS),
    ("dashboard", Some(TableName::Events), dashboards::KINDS),
    ("workload", Some(TableName::Events), workloads::KINDS),
    ("report", Some(TableName::Orders), reports::KINDS),
    ("text", Some(TableName::Articles), articles::KINDS),
    ("nested", Some(TableName::Listings), nested::KINDS),
    ("vector", Some(TableName::Passages), vectors::KINDS),
    ("random", None, grammar::KINDS),
];

#[derive(Clone)]
pub struct RequestKind {
    /// The family's name and the kind's own, such as `shop/autocomplete`.
    pub name: String,
    /// How common such requests are, from 1 to 5. This is our judgement, not a measurement.
    pub weight: u32,
    table: Option<TableName>,
    draw: fn(&mut RequestSampler) -> Value,
}

/// One search.
pub struct Request {
    pub index: &'static str,
    pub body: Value,
}

impl RequestKind {
    pub fn all() -> impl Iterator<Item = RequestKind> {
        FAMILIES.into_iter().flat_map(|(family, table, entries)| {
            entries.iter().map(move |&(name, weight, draw)| RequestKind {
                name: format!("{family}/{name}"),
                weight,
                table,
                draw,
            })
        })
    }

    pub fn searches(&self, table: TableName) -> bool {
        self.table.map_or((table as usize) < TableName::PLAIN, |own| own == table)
    }

    /// The request with this number. It is the same whichever system and other kinds are run.
    pub fn request(&self, schemas: &[Schema], seed: u64, number: u64) -> Request {
        let stream = self.name.bytes().fold(Random::new(!seed), |it, byte| it.fork(byte.into()));
        let position =
            self.table.map_or(number as usize % TableName::PLAIN, |table| table as usize);
        let schema = &schemas[position];
        let body = (self.draw)(&mut RequestSampler::new(schema, stream.fork(number)));
        Request { index: schema.name(), body }
    }
}

/// A query that matches the rows that all the clauses match, and does not score them.
fn all_of(clauses: impl IntoIterator<Item = Value>) -> Value {
    json!({"bool": {"filter": Vec::from_iter(clauses)}})
}

/// A `terms` aggregation.
fn top(field: &str, size: u32) -> Value {
    json!({"terms": {"field": field, "size": size}})
}

fn metric(name: &str, field: &str) -> Value {
    json!({name: {"field": field}})
}

/// An aggregation with sub-aggregations.
fn nest(mut parent: Value, children: Value) -> Value {
    parent["aggs"] = children;
    parent
}
