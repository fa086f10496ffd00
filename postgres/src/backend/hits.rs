//! `snapdex.hits`, which reads a search's hits a [page](snapdex_query::HitPage) at a time.

use snapdex_query::{Body, HitPageReply};

use super::searches::{open_searched, search_table};
use crate::error::OrRaise;
use crate::pg::{HitRows, LockMode, Table, TableId};

/// The fraction of a table that a query is taken to match. It is PostgreSQL's `DEFAULT_MATCHING_SEL`.
const SELECTIVITY: f64 = 0.01;
/// PostgreSQL's estimate for any function that returns a set.
const DEFAULT_ROWS: f64 = 1000.0;

/// Adds each hit's key and score to `rows`.
pub fn search(name: &str, body: &str, rows: &mut HitRows) {
    let table = open_searched(name, body);
    let body = Body::from_sql(body, Body::parse).or_raise();
    let mut next = Some(String::new());
    while let Some(page) = next {
        let reply = search_table(&table, name, &body.for_hit_page(&page).or_raise().to_text());
        let reply: HitPageReply = serde_json::from_str(&reply).expect("a node sends a whole page");
        reply.keys.iter().zip(reply.scores).for_each(|(key, score)| rows.push(key, score));
        next = reply.next;
    }
}

/// How many hits the planner should expect. It does not ask the cluster, since planning must not fail or wait
/// when that is down.
pub fn estimate(name: &str, body: Option<&str>) -> Option<f64> {
    let table = Table::open(TableId::find(name).filter(|id| id.may_select())?, LockMode::Read)?;
    let body = body.and_then(|it| Body::parse(it).ok());
    let fraction = if body.as_ref().is_none_or(Body::has_conditions) { SELECTIVITY } else { 1.0 };
    let matches = table.estimated_rows().map_or(DEFAULT_ROWS, |rows| rows * fraction);
    let limit = body.and_then(|it| it.hit_limit().ok()?);
    Some(limit.map_or(matches, |limit| matches.min(limit as f64)).max(1.0))
}
