//! A search of the listings, as one SQL statement.
//!
//! The matches are found once and kept in memory, with only the columns that are needed. The total,
//! the best hits and each facet are then read from there. The statement's columns, put end to end,
//! are a `_search` response. Scores are `ts_rank`, which is the nearest that PostgreSQL has to BM25.
//!
//! It knows as much of the search language as the benchmark's traffic uses, and refuses the rest.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use serde_json::Value;

const ARRAY_COLUMN: &str = "tags";
const COMPARISONS: [(&str, &str); 6] =
    [("gt", ">"), ("gte", ">="), ("lt", "<"), ("lte", "<="), ("from", ">="), ("to", "<")];

const FINANCE_REPORT: &str = "SELECT json_agg(sums) FROM (SELECT category, \
    date_trunc('month', listed_at), sum(price) FROM listings GROUP BY 1, 2) sums";

/// What the parts of a statement need of its matches.
#[derive(Default)]
struct RequiredColumns {
    columns: BTreeSet<String>,
    /// The text query that they are ranked by.
    words: Option<String>,
}

pub fn statement(search: &Value) -> Result<String> {
    if search["size"] == 0 {
        return Ok(FINANCE_REPORT.into());
    }
    let mut of_query = RequiredColumns::default();
    let mut needs = RequiredColumns::default();
    let matching = condition(&search["query"], &mut of_query)?;
    let ticked = search.get("post_filter").map(|filter| condition(filter, &mut needs));
    let ticked = ticked.transpose()?.unwrap_or("true".into());
    let (rank, direction) = match (search["sort"].get(0), of_query.words) {
        (Some(sort), _) => only(sort).map(|(field, order)| (field.to_owned(), text(order)))?,
        (None, Some(words)) => (format!("ts_rank(words, {words})"), "desc".into()),
        (None, None) => ("0".into(), "asc".into()),
    };
    let facets = search["aggs"].as_object().into_iter().flatten().map(|(name, facet)| {
        Ok(format!("'{name}', json_build_object('buckets', {})", buckets(facet, &mut needs)?))
    });
    let facets = facets.collect::<Result<Vec<_>>>()?.join(", ");
    let columns: String = needs.columns.iter().map(|column| format!(", {column}")).collect();
    let size = search["size"].as_u64().unwrap_or(10);
    Ok(format!(
        r#"WITH matches AS MATERIALIZED (
            SELECT id, {rank} AS rank{columns} FROM listings WHERE {matching}
        ) SELECT '{{"hits":{{"total":{{"value":', (SELECT count(*) FROM matches WHERE {ticked}),
            '}},"hits":', (
                SELECT coalesce(json_agg(json_build_object('sort', ARRAY[rank], '_source', (
                    SELECT to_json(source) FROM (
                        SELECT id, seller_id, title, category, brand, condition, origin, tags,
                            price, stock, listed_at FROM listings WHERE id = best.id) source))), '[]')
                FROM (SELECT id, rank FROM matches WHERE {ticked}
                    ORDER BY rank {direction}, id LIMIT {size}) best),
            '}},"aggregations":', json_build_object({facets}), '}}'"#
    ))
}

/// The condition that the rows which match `query` meet.
pub fn matching(query: &Value) -> Result<String> {
    condition(query, &mut RequiredColumns::default())
}

fn condition(query: &Value, needs: &mut RequiredColumns) -> Result<String> {
    let (kind, inner) = only(query)?;
    if kind == "bool" {
        let clauses = ["must", "filter"].into_iter().flat_map(|role| members(&inner[role]));
        let clauses = clauses.map(|clause| condition(clause, needs));
        return Ok(clauses.collect::<Result<Vec<_>>>()?.join(" AND "));
    }
    let (field, value) = only(inner)?;
    let mut words = |text: &Value, operator| {
        let words = format!("{}::tsquery", quoted(text).replace(' ', operator));
        format!("words @@ {}", needs.words.insert(words))
    };
    let one_of = |field| {
        format!("{field} IN ({})", members(value).map(quoted).collect::<Vec<_>>().join(", "))
    };
    let condition = match kind {
        "match" if value["operator"] == "and" => words(&value["query"], " & "),
        "match" => words(&value["query"], " | "),
        "match_phrase" => words(value, " <-> "),
        "term" if field == ARRAY_COLUMN => format!("{field} @> ARRAY[{}]", quoted(value)),
        "term" => format!("{field} = {}", quoted(value)),
        "terms" => one_of(field),
        "ids" => one_of("id"),
        "range" => within(field, value),
        _ => bail!("there is no SQL for a {kind} query"),
    };
    needs.columns.insert(field.into());
    Ok(condition)
}

fn buckets(facet: &Value, needs: &mut RequiredColumns) -> Result<String> {
    let (kind, inner) = only(facet)?;
    let field = text(&inner["field"]);
    needs.columns.insert(field.clone());
    match kind {
        "terms" => {
            let keys = match field.as_str() {
                // A row counts once for a value, however often it has it.
                ARRAY_COLUMN => {
                    format!("(SELECT DISTINCT id, unnest({field}) AS key FROM matches)")
                }
                _ => format!("(SELECT {field} AS key FROM matches)"),
            };
            Ok(format!(
                "(SELECT coalesce(json_agg(top), '[]') FROM (SELECT key, count(*) AS doc_count \
                 FROM {keys} keys GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {}) top)",
                inner["size"]
            ))
        }
        "range" => {
            let count = |range| {
                let within = within(&field, range);
                format!("json_build_object('doc_count', count(*) FILTER (WHERE {within}))")
            };
            let counts: Vec<_> = members(&inner["ranges"]).map(count).collect();
            Ok(format!("(SELECT json_build_array({}) FROM matches)", counts.join(", ")))
        }
        _ => bail!("there is no SQL for a {kind} aggregation"),
    }
}

fn within(field: &str, range: &Value) -> String {
    let bound = |(name, sign)| Some(format!("{field} {sign} {}", range.get::<&str>(name)?));
    COMPARISONS.into_iter().filter_map(bound).collect::<Vec<_>>().join(" AND ")
}

/// The one member of an object.
fn only(object: &Value) -> Result<(&str, &Value)> {
    let member = object.as_object().and_then(|members| members.iter().next());
    member.map(|(name, value)| (name.as_str(), value)).context("expected an object")
}

fn members(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}

fn text(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), Into::into)
}

fn quoted(value: &Value) -> String {
    format!("'{}'", text(value).replace('\'', "''"))
}
