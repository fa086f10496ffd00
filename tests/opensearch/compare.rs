//! Sending one request to both systems, and walking the two responses.
//!
//! Wherever they disagree, [`differences`](crate::differences) is asked for the reason. One that it
//! gives excuses only that part of the response.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Map, Value};

use crate::differences::{self, Difference};
use crate::table::Table;

const SCORE_TOLERANCE: f64 = 1e-4;
/// For every other number, since OpenSearch computes in doubles.
const TOLERANCE: f64 = 1e-13;
const MAX_RESPONSE_BYTES: usize = 200_000;

/// One request, and the differences that it has met so far.
pub struct Comparison<'a> {
    pub table: &'a Table<'a>,
    /// As Snapdex is sent it.
    pub body: &'a Value,
    allowed: BTreeSet<Difference>,
    is_partial: bool,
}

/// Two responses that agree.
pub struct Agreement {
    /// Snapdex's, and then OpenSearch's.
    pub responses: [Value; 2],
    pub allowed: BTreeSet<Difference>,
    /// Whether a difference kept a page of hits, an aggregation or everything from being compared.
    pub is_partial: bool,
}

/// One aggregation of the request, and the two responses to it in one bucket.
pub struct AggregationPair<'a> {
    pub kind: &'a str,
    pub options: &'a Value,
    pub subs: &'a Value,
    /// Without their sub-aggregations.
    pub heads: [Value; 2],
    /// Whether the bucket that it is in has no rows.
    pub has_no_rows: bool,
    /// How many rows that bucket has, unless it is at the top level.
    pub parent_rows: Option<u64>,
}

/// Sends Snapdex and OpenSearch their bodies, and returns their responses if those agree. A request
/// for very many buckets is not compared, since OpenSearch runs out of memory before it refuses one.
pub fn search(table: &Table, parameters: &str, bodies: &[Value; 2]) -> Result<Option<Agreement>> {
    let mut comparison =
        Comparison { table, body: &bodies[0], allowed: BTreeSet::new(), is_partial: false };
    let ours = table.search_snapdex(parameters, &bodies[0])?;
    if ours.text.len() > MAX_RESPONSE_BYTES || ours.status == 400 && ours.text.contains("65535") {
        return Ok(None);
    }
    let ours = ours.json()?;
    let theirs = table
        .search_opensearch(
            parameters,
            &differences::for_opensearch(&bodies[1], &mut comparison.allowed),
        )?
        .json()?;
    if ours.get("error").is_some() || theirs.get("error").is_some() {
        let is_refused = |response: &Value| response["status"] == 400;
        if !(is_refused(&ours) && is_refused(&theirs)) {
            comparison.is_partial = true;
            let outcome = differences::of_refusal(&ours["error"], &theirs["error"]);
            comparison.allow(outcome, "errors", &ours["error"], &theirs["error"])?;
        }
    } else {
        comparison.hits(&ours["hits"], &theirs["hits"], &bodies[0], parameters)?;
        let has_no_rows = ours["hits"]["total"]["value"] == 0;
        let results = [&ours["aggregations"], &theirs["aggregations"]];
        comparison.aggregations(&bodies[0]["aggs"], results, has_no_rows)?;
    }
    let Comparison { allowed, is_partial, .. } = comparison;
    Ok(Some(Agreement { responses: [ours, theirs], allowed, is_partial }))
}

impl Comparison<'_> {
    fn allow(
        &mut self,
        why: Option<Difference>,
        what: &str,
        ours: &Value,
        theirs: &Value,
    ) -> Result<()> {
        let Some(difference) = why else {
            let [ours, theirs] = [ours, theirs].map(|value| {
                let mut sorted = value.clone();
                sorted.sort_all_objects();
                sorted.to_string()
            });
            let same = ours.chars().zip(theirs.chars()).take_while(|(a, b)| a == b).count();
            let excerpt = |text: &str| {
                String::from_iter(text.chars().skip(same.saturating_sub(150)).take(500))
            };
            bail!(
                "the {what} differ\n   Snapdex: {}\nOpenSearch: {}",
                excerpt(&ours),
                excerpt(&theirs)
            );
        };
        self.allowed.insert(difference);
        Ok(())
    }

    /// Compares the hits of a search, a bucket or a group, which has these options.
    fn hits(
        &mut self,
        ours: &Value,
        theirs: &Value,
        options: &Value,
        parameters: &str,
    ) -> Result<()> {
        let keys = sort_keys(options, parameters);
        if ours["total"] != theirs["total"] {
            let why = differences::of_total(options, &ours["total"], &theirs["total"]);
            self.is_partial = true;
            return self.allow(why, "totals", &ours["total"], &theirs["total"]);
        }
        let [our_hits, their_hits] = [ours, theirs].map(|it| items(&it["hits"]));
        let brief = |hits: &[Value]| {
            Value::from_iter(hits.iter().map(|it| {
                format!("{}/{} {} {}", it["_id"], it["_nested"]["offset"], it["_score"], it["sort"])
                    .replace('"', "")
            }))
        };
        let is_same = |(a, b): (&Value, &Value)| {
            a["_id"] == b["_id"]
                && a["_nested"] == b["_nested"]
                && is_same_score(&a["_score"], &b["_score"])
        };
        if our_hits.len() != their_hits.len() || !our_hits.iter().zip(their_hits).all(is_same) {
            self.is_partial = true;
            let why = differences::of_hits(self, &keys)?;
            return self.allow(why, "hits", &brief(our_hits), &brief(their_hits));
        }
        if !is_same_score(&ours["max_score"], &theirs["max_score"]) {
            let why = differences::of_max_score(self, &ours["max_score"], &theirs["max_score"]);
            self.allow(why, "best scores", &ours["max_score"], &theirs["max_score"])?;
        }

        for (ours, theirs) in our_hits.iter().zip(their_hits) {
            for name in ["_source", "fields", "_version"] {
                if !is_same_json(&ours[name], &theirs[name]) {
                    let [ours, theirs] =
                        [ours, theirs].map(|it| differences::with_sorted_children(&it[name]));
                    let difference =
                        is_same_json(&ours, &theirs).then_some(Difference::ResponseMembers);
                    self.allow(difference, name, &ours, &theirs)?;
                }
            }
            let [our_names, their_names] = [ours, theirs].map(|hit| {
                BTreeSet::from_iter(items(&hit["matched_queries"]).iter().map(Value::as_str))
            });
            ensure!(our_names == their_names, "{our_names:?} match, and there {their_names:?}");
            // OpenSearch's own explanation of a function does not always add up to its score.
            if theirs.get("_explanation").is_some() && !theirs["_score"].is_null() {
                ensure!(is_same_score(&ours["_explanation"]["value"], &theirs["_score"]), "{ours}");
            }

            for inner in
                [&options["query"], &options["post_filter"]].into_iter().flat_map(nested_inner_hits)
            {
                self.inner_hits([ours, theirs], inner)?;
            }
            for inner in items(&options["collapse"]["inner_hits"]) {
                if options.get("min_score").is_some() {
                    // OpenSearch does not apply it to inner hits.

                    self.allowed.insert(Difference::Counts);
                    break;
                }
                self.inner_hits([ours, theirs], inner)?;
            }
            let [ours, theirs] = [ours, theirs].map(|hit| items(&hit["sort"]));
            if ours.len() != theirs.len() {
                self.allow(
                    differences::of_sort_length(options, &keys, ours),
                    "sort values",
                    &ours.into(),
                    &theirs.into(),
                )?;
            }
            for ((key, ours), theirs) in keys.iter().zip(ours).zip(theirs) {
                let is_same = if matches!(&*key.0, "_score" | "_geo_distance") {
                    is_same_score
                } else {
                    is_same_json
                };
                if !is_same(ours, theirs) {
                    self.allow(
                        differences::of_sort_value(&key.0, ours, theirs),
                        "sort values",
                        ours,
                        theirs,
                    )?;
                }
            }
        }
        Ok(())
    }

    fn inner_hits(&mut self, hits: [&Value; 2], options: &Value) -> Result<()> {
        let name = options["name"].as_str().context("no name")?;
        let [ours, theirs] = hits.map(|hit| &hit["inner_hits"][name]["hits"]);
        self.hits(ours, theirs, options, "").with_context(|| format!("in [{name}]"))
    }

    /// Compares the aggregations that are members of two objects.
    fn aggregations(
        &mut self,
        request: &Value,
        parents: [&Value; 2],
        has_no_rows: bool,
    ) -> Result<()> {
        for (name, aggregation) in request.as_object().into_iter().flatten() {
            // It has no member of its own.
            if aggregation.get("bucket_sort").is_some() {
                continue;
            }
            let [ours, theirs] = parents.map(|parent| {
                let mut members = parent.as_object().into_iter().flatten();
                members.find(|(typed, _)| untyped(typed) == name).context(format!("no [{name}]"))
            });
            let ((our_name, ours), (their_name, theirs)) = (ours?, theirs?);
            ensure!(our_name == their_name, "[{our_name}] is [{their_name}] in OpenSearch");
            self.aggregation(
                aggregation,
                [ours, theirs],
                has_no_rows,
                parents[0]["doc_count"].as_u64(),
            )
            .with_context(|| format!("in [{name}]"))?;
        }
        Ok(())
    }

    fn aggregation(
        &mut self,
        request: &Value,
        results: [&Value; 2],
        has_no_rows: bool,
        parent_rows: Option<u64>,
    ) -> Result<()> {
        let mut members = request.as_object().into_iter().flatten();
        let (kind, options) =
            members.find(|(name, _)| *name != "aggs" && *name != "meta").context("no kind")?;
        if kind == "top_hits" {
            return self.hits(&results[0]["hits"], &results[1]["hits"], options, "");
        }
        let subs = &request["aggs"];
        let heads = results.map(|result| without_subs(result, subs));
        let mut pair = AggregationPair { kind, options, subs, heads, has_no_rows, parent_rows };
        differences::undo(&mut pair, &mut self.allowed);
        let [our_names, their_names] = pair
            .heads
            .each_ref()
            .map(|it| it["buckets"].as_object().map(|it| Vec::from_iter(it.keys())));
        if our_names != their_names || !is_same_json(&pair.heads[0], &pair.heads[1]) {
            self.is_partial = true;
            let why = differences::of_aggregation(&pair, results)
                .or_else(|| differences::of_min_score(self, &pair));
            return self.allow(why, &format!("[{kind}] {options}"), &pair.heads[0], &pair.heads[1]);
        }
        for (ours, theirs) in buckets(results[0]).into_iter().zip(buckets(results[1])) {
            self.aggregations(subs, [ours, theirs], ours["doc_count"] == 0)?;
        }
        Ok(())
    }
}

/// The `inner_hits` of the `nested` queries within a query.
fn nested_inner_hits(query: &Value) -> Vec<&Value> {
    let inside = items(query).iter().chain(query.as_object().into_iter().flat_map(Map::values));
    query.get("inner_hits").into_iter().chain(inside.flat_map(nested_inner_hits)).collect()
}

/// The name and the options of each sort key, of the body and then of the URL.
fn sort_keys(options: &Value, parameters: &str) -> Vec<(String, Value)> {
    let of_body = items(&options["sort"]).iter().flat_map(|key| key.as_object().cloned());
    let of_url = parameters.split('&').filter_map(|it| it.strip_prefix("sort="));
    let of_url = of_url.flat_map(|keys| keys.split(',')).map(|key| match key.split_once(':') {
        Some((name, order)) => (name.to_owned(), serde_json::json!({"order": order})),
        None => (key.to_owned(), Value::Null),
    });
    of_body.flatten().chain(of_url).collect()
}

/// The buckets of an aggregation, whether it has a list of them, has them by name, or is one itself.
pub fn buckets(result: &Value) -> Vec<&Value> {
    match &result["buckets"] {
        Value::Array(listed) => listed.iter().collect(),
        Value::Object(named) => named.values().collect(),
        _ => vec![result],
    }
}

fn without_subs(result: &Value, subs: &Value) -> Value {
    let head = |bucket: &Value| {
        let members = bucket.as_object().into_iter().flatten();
        let own = members.filter(|(name, _)| subs.get(untyped(name)).is_none());
        Value::Object(Map::from_iter(own.map(|(name, value)| (name.clone(), value.clone()))))
    };
    let mut result = head(result);
    match result.get_mut("buckets") {
        Some(Value::Array(listed)) => listed.iter_mut().for_each(|it| *it = head(it)),
        Some(Value::Object(named)) => named.values_mut().for_each(|it| *it = head(it)),
        _ => {}
    }
    result
}

/// An aggregation's name without the prefix that `typed_keys` gives it.
pub fn untyped(name: &str) -> &str {
    name.split_once('#').map_or(name, |(_, name)| name)
}

/// The items of an array, or none.
pub fn items(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

pub fn is_same_score(a: &Value, b: &Value) -> bool {
    is_close(a, b, SCORE_TOLERANCE)
}

/// Whether two values are equal but for the rounding and spelling of numbers, and the order of members.
pub fn is_same_json(a: &Value, b: &Value) -> bool {
    match (a, b) {
        (Value::Array(a), Value::Array(b)) => {
            a.len() == b.len() && a.iter().zip(b).all(|(a, b)| is_same_json(a, b))
        }
        (Value::Object(a), Value::Object(b)) => {
            a.len() == b.len()
                && a.iter().all(|(name, a)| b.get(name).is_some_and(|b| is_same_json(a, b)))
        }
        _ if a.is_i64() && b.is_i64() => a == b,
        _ => is_close(a, b, TOLERANCE),
    }
}

pub fn is_close(a: &Value, b: &Value, tolerance: f64) -> bool {
    match (a.as_f64(), b.as_f64()) {
        (Some(a), Some(b)) => (a - b).abs() <= tolerance * a.abs().max(b.abs()).max(1.0),
        _ => a == b,
    }
}
