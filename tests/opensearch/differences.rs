//! The ways in which a response may differ from OpenSearch's, and exactly when each applies.
//!
//! Where it can be done, a difference is undone, by rewriting OpenSearch's request or by taking a
//! member out of both responses, so that the rest is still compared. The `of_` functions excuse a
//! part that disagrees even then.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde_json::{Value, json};
use snapdex_query::{Spread, iso_8601};

use crate::compare::{
    AggregationPair, Comparison, buckets, is_close, is_same_score, items, untyped,
};

/// A row of the manual's table, which says what differs and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Difference {
    Counts,
    Numbers,
    Dates,
    OrderOfIds,
    MissingSortValues,
    NullMetrics,
    EpochWithTimeZone,
    EmptyBuckets,
    RoundedScores,
    SmallNumbersAsDates,
    ResponseMembers,
    FewerRefusals,
    Percentiles,
}

impl Difference {
    pub const ALL: [Difference; 13] = [
        Self::Counts,
        Self::Numbers,
        Self::Dates,
        Self::OrderOfIds,
        Self::MissingSortValues,
        Self::NullMetrics,
        Self::EpochWithTimeZone,
        Self::EmptyBuckets,
        Self::RoundedScores,
        Self::SmallNumbersAsDates,
        Self::ResponseMembers,
        Self::FewerRefusals,
        Self::Percentiles,
    ];
}

/// What OpenSearch says of requests that Snapdex answers.
const ITS_OWN_REFUSALS: &[&str] = &[
    "missing_order require missing_bucket",
    "[histogram] unknown field [offset]",
    "[field_sort] unknown field [format]",
    "is out of range for an integer",
    "cannot be both included and excluded",
    "[terms] unknown field [format]",
    "exceeds the maximum print width",
    "array_index_out_of_bounds_exception",
    // A `top_hits` that is collected breadth-first can lack its scorer.
    "Scorable.score()",
    // Below `reverse_nested`, it scores a `top_hits` as if its rows were children.
    "doesn't match the query",
    // It counts the buckets inside terms that it then leaves out.
    "too_many_buckets_exception",
    // The `missing` of a sort by a boolean or a date must be a number.
    "For input string",
    "Unsupported sort mode: MEDIAN",
];

/// Snapdex prints a larger sum of dates as a number, since no date is that far from 1970.
const MAX_MILLIS: f64 = (i64::MAX / 1000) as f64;

/// A t-digest of the default size merges no values until there are about 40.
const MAX_EXACT_DIGEST_VALUES: u64 = 35;

/// A percent that falls just between two values means the lower to Snapdex, and the higher to OpenSearch.
/// One that is this much less means the lower to both, and changes no other choice.
const PERCENT_SHIFT: f64 = 1e-7;

/// The body that asks OpenSearch what `body` asks Snapdex.
pub fn for_opensearch(body: &Value, allowed: &mut BTreeSet<Difference>) -> Value {
    let mut body = body.clone();
    body["track_total_hits"] = true.into();
    let only_suggests = body.get("suggest").is_some() && body.get("aggs").is_none();
    if body.get("collapse").is_some() && body.get("query").is_none() && !only_suggests {
        // Without one, inner hits score 0.
        body["query"] = json!({"match_all": {}});
    }
    if body.get("post_filter").is_none() {
        // Without one, the total of an `exists` leaves out hits whose text has no terms.
        body["post_filter"] = json!({"match_all": {}});
    }
    for top in body.get_mut("aggs").and_then(Value::as_object_mut).into_iter().flatten() {
        if let Some(options) = top.1.get_mut("percentiles") {
            // A digest this large keeps every value. Each of many buckets could not have one.
            options["tdigest"] = json!({"compression": 20_000});
        }
    }
    each_object(&mut body, &mut |options| {
        for key in options.get_mut("sort").and_then(Value::as_array_mut).into_iter().flatten() {
            if let Some(options) = key.get("_id") {
                // Its documents were loaded in the order of their keys.
                *key = json!({"_doc": options});
                allowed.insert(Difference::OrderOfIds);
            }
        }

        if options["terms"]["min_doc_count"].as_u64() > Some(1) {
            // Or its shard could send only terms that are then left out.
            options["terms"]["shard_size"] = 2000.into();
        }
        if options.get("time_zone").is_some() && write_epoch_bounds_as_dates(options, i64::MAX) {
            allowed.insert(Difference::EpochWithTimeZone);
        }
        if column_of(options) == "listed"
            && options["format"].as_str().is_some_and(|it| !it.starts_with("epoch"))
            && write_epoch_bounds_as_dates(options, 9999)
        {
            allowed.insert(Difference::SmallNumbersAsDates);
        }
        let mut members = options.as_object_mut().into_iter().flatten();
        if members.any(|(name, it)| name.ends_with("listed") && write_negative_epochs_as_dates(it))
        {
            allowed.insert(Difference::Dates);
        }
        if let Some(terms) = options.get_mut("multi_terms") {
            terms["shard_size"] = 50_000.into();
        }
        if let Some(percentiles) = options.get_mut("percentiles") {
            percentiles["percents"] = percents(percentiles).into_iter().map(shifted).collect();
            allowed.insert(Difference::Percentiles);
        }
        if options.as_object().is_some_and(|it| it.keys().any(|path| path.ends_with("[50.0]"))) {
            let path = format!("[{}]", shifted(50.0));
            *options = options.to_string().replace("[50.0]", &path).parse().expect("it is JSON");
        }
        if let Some(cardinality) = options.get_mut("cardinality") {
            cardinality["precision_threshold"] = 40_000.into();
        }
    });
    body
}

fn percents(options: &Value) -> Vec<f64> {
    let number = |it: &Value| it.as_f64().or_else(|| it.as_str()?.parse().ok());
    match options["percents"].as_array() {
        Some(given) => given.iter().filter_map(number).collect(),
        None => vec![1.0, 5.0, 25.0, 50.0, 75.0, 95.0, 99.0],
    }
}

fn shifted(percent: f64) -> f64 {
    (percent - PERCENT_SHIFT).max(0.0)
}

/// Rewrites those that are at most `max_millis` from 1970.
fn write_epoch_bounds_as_dates(options: &mut Value, max_millis: i64) -> bool {
    let is_in_seconds = options["format"].as_str().is_some_and(|it| it.starts_with("epoch_second"));
    let mut has_any = false;
    each_object(options, &mut |bounds| {
        for name in ["gt", "gte", "lt", "lte", "from", "to", "missing"] {
            // A whole second is included, or excluded, to its end.
            let rest = if matches!(name, "gt" | "lte") { 999 } else { 0 };
            let millis =
                bounds[name].as_i64().map(|it| if is_in_seconds { it * 1000 + rest } else { it });
            if let Some(millis) = millis.filter(|it| it.abs() <= max_millis) {
                bounds[name] = iso_8601(millis * 1000).into();
                has_any = true;
            }
        }
    });
    has_any
}

/// Rewrites the values that a query on a date has.
fn write_negative_epochs_as_dates(query: &mut Value) -> bool {
    let values: Vec<&mut Value> = match query {
        Value::Array(values) => values.iter_mut().collect(),
        Value::Object(options) if !options.contains_key("format") => {
            let options = options.iter_mut().filter(|(name, _)| *name != "missing");
            options.map(|(_, value)| value).collect()
        }
        _ => Vec::new(),
    };
    let mut has_any = false;
    for value in values {
        if let Some(millis) = value.as_i64().filter(|&it| it < 0) {
            *value = iso_8601(millis * 1000).into();
            has_any = true;
        }
    }
    has_any
}

fn each_object(value: &mut Value, visit: &mut dyn FnMut(&mut Value)) {
    if value.is_object() {
        visit(value);
    }
    match value {
        Value::Array(items) => items.iter_mut().for_each(|it| each_object(it, visit)),
        Value::Object(members) => members.values_mut().for_each(|it| each_object(it, visit)),
        _ => {}
    }
}

/// Undoes the differences in single members of an aggregation's responses.
pub fn undo(pair: &mut AggregationPair, allowed: &mut BTreeSet<Difference>) {
    let [ours, theirs] = &mut pair.heads;
    if pair.kind == "percentiles" {
        let mut text = theirs.to_string();
        for percent in percents(pair.options).into_iter().filter(|&it| it > 0.0) {
            for before in ['"', ':'] {
                let [asked, meant] =
                    [shifted(percent), percent].map(|it| format!("{before}{it:?}"));
                text = text.replace(&asked, &meant);
            }
        }
        *theirs = text.parse().expect("only numbers were replaced");
    }
    if let Some(shorter) = without_seconds_in_offsets(&ours.to_string()) {
        *ours = shorter.parse().expect("only digits were taken out of strings");
        allowed.insert(Difference::Dates);
    }
    let mut take_ours = |theirs: &mut Value, name: &str, difference| {
        theirs[name] = ours[name].clone();
        allowed.insert(difference);
    };
    if theirs["doc_count_error_upper_bound"] == -1 && ours["doc_count_error_upper_bound"] == 0 {
        take_ours(theirs, "doc_count_error_upper_bound", Difference::Counts);
    }
    let others = |head: &Value| head["sum_other_doc_count"].as_u64();
    if pair.options["min_doc_count"].as_u64() > Some(1) && others(theirs) < others(ours) {
        take_ours(theirs, "sum_other_doc_count", Difference::Counts);
    }
    for name in ["min", "max", "avg", "sum", "value"] {
        let string = format!("{name}_as_string");
        let as_boolean = ours[&string].as_str().and_then(|it| it.parse::<bool>().ok());
        if as_boolean.is_some() && as_boolean == theirs[&string].as_bool() {
            take_ours(theirs, &string, Difference::ResponseMembers);
        }
        let Some(number) = ours[name].as_f64() else { continue };
        let has_string = ours[&string] != theirs[&string];
        if column_of(pair.options) == "listed"
            && has_string
            && (number.fract() != 0.0 || number.abs() > MAX_MILLIS)
        {
            take_ours(theirs, &string, Difference::Dates);
        }
        if has_string
            && pair.options["format"] == "#,##0.000"
            && is_nearly_whole(number * 1000.0 + 0.5)
        {
            take_ours(theirs, &string, Difference::Numbers);
        }
        // A sum of doubles has an error in proportion to its largest term, which is at most 10^10.
        let is_sum = matches!(
            (pair.kind, name),
            ("sum" | "avg", _) | ("stats" | "extended_stats", "sum" | "avg")
        );
        let is_rounded =
            theirs[name].as_f64().is_some_and(|it| it != number && (it - number).abs() < 1e-3);
        if is_sum && has_fractions(pair.options) && is_rounded {
            take_ours(theirs, name, Difference::Numbers);
            if has_string {
                take_ours(theirs, &string, Difference::Numbers);
            }
        }
    }
    if pair.kind == "extended_stats" && undo_rounded_spread(ours, theirs) {
        allowed.insert(Difference::Numbers);
    }
    if theirs["meta"] == json!({}) {
        theirs.as_object_mut().map(|members| members.shift_remove("meta"));
        allowed.insert(Difference::ResponseMembers);
    }
}

/// OpenSearch subtracts rounded sums, so a variance's error is in proportion to the sum of squares.
/// Takes our figures and their strings, if all are within that error.
fn undo_rounded_spread(ours: &Value, theirs: &mut Value) -> bool {
    let Some(squares) = ours["sum_of_squares"].as_f64() else { return false };
    let error = squares * 1e-14;
    let agrees = |name: &str, ours: &Value, theirs: &Value| {
        let is_squared = name == "sum_of_squares" || name.starts_with("variance");
        match ours[name].as_f64().zip(theirs[name].as_f64()) {
            Some((a, b)) => (a - b).abs() <= if is_squared { error } else { error.sqrt() },
            None => ours[name].is_null() && theirs[name] == "NaN",
        }
    };
    let bounds = "std_deviation_bounds";
    if !Spread::MEMBERS.iter().all(|(name, _)| agrees(name, ours, theirs))
        || !Spread::bounds(0.0).iter().all(|(name, _)| agrees(name, &ours[bounds], &theirs[bounds]))
    {
        return false;
    }
    let is_spread =
        |name: &str| ["sum_of", "variance", "std"].iter().any(|it| name.starts_with(it));
    let members = |of: &Value, wanted| {
        of.as_object().cloned().into_iter().flatten().filter(move |it| is_spread(&it.0) == wanted)
    };
    *theirs = members(theirs, false).chain(members(ours, true)).collect();
    true
}

/// The text with `+01:41` for each `+01:41:16`, if it has any. Zones had such offsets until 1972.
fn without_seconds_in_offsets(json: &str) -> Option<String> {
    let mut shorter = json.to_owned();
    for (at, _) in json.rmatch_indices(['+', '-']) {
        if let [_, b'0'..=b'1', _, b':', _, _, b':', ..] = json.as_bytes()[at..] {
            shorter.replace_range(at + 6..at + 9, "");
        }
    }
    Some(shorter).filter(|it| it != json)
}

fn is_nearly_whole(number: f64) -> bool {
    (number - number.round()).abs() < 1e-2
}

/// The `field` among some options, without any nested path.
fn column_of(options: &Value) -> &str {
    options["field"].as_str().and_then(|it| it.rsplit('.').next()).unwrap_or_default()
}

fn has_fractions(options: &Value) -> bool {
    column_of(options) == "price" || column_of(options) == "weight"
}

/// One side has answered with an error, or both have with different statuses.
pub fn of_refusal(ours: &Value, theirs: &Value) -> Option<Difference> {
    let theirs = theirs.to_string();
    (ours.is_null() && ITS_OWN_REFUSALS.iter().any(|it| theirs.contains(it)))
        .then_some(Difference::FewerRefusals)
}

/// OpenSearch does not count the inner hits that a sort lets it skip, and can skip too many.
pub fn of_total(options: &Value, ours: &Value, theirs: &Value) -> Option<Difference> {
    let are_sorted_inner_hits = options.get("name").and(options.get("sort")).is_some();
    let totals = theirs["value"].as_u64().zip(ours["value"].as_u64());
    (are_sorted_inner_hits && totals.is_some_and(|(theirs, ours)| theirs <= ours))
        .then_some(Difference::Counts)
}

/// The pages have other hits. That is excused if scores decide the order, and every row has nearly
/// the same score on both sides, but some row not quite the same.
pub fn of_hits(comparison: &Comparison, keys: &[(String, Value)]) -> Result<Option<Difference>> {
    if !keys.is_empty() && keys.iter().all(|(name, _)| name != "_score") {
        return Ok(None);
    }
    let mut body = json!({"size": 10_000, "_source": false});
    if let Some(query) = comparison.body.get("query") {
        body["query"] = query.clone();
    }
    let table = comparison.table;
    let theirs = table.search_opensearch("", &for_opensearch(&body, &mut BTreeSet::new()))?.ok()?;
    let [ours, theirs] = [table.search_snapdex("", &body)?.ok()?, theirs].map(|response| {
        let hits = items(&response["hits"]["hits"]).iter();
        BTreeMap::from_iter(hits.map(|hit| (hit["_id"].to_string(), hit["_score"].clone())))
    });
    let pairs = || ours.values().zip(theirs.values());
    let bits = |score: &Value| score.as_f64().map(|score| score as f32);
    let is_rounding = ours.keys().eq(theirs.keys())
        && pairs().all(|(a, b)| is_same_score(a, b))
        && pairs().any(|(a, b)| bits(a) != bits(b));
    Ok(is_rounding.then_some(Difference::RoundedScores))
}

/// A hit's `fields` with its children's values sorted, since OpenSearch does not keep their order.
pub fn with_sorted_children(fields: &Value) -> Value {
    let mut fields = fields.clone();
    for (name, values) in fields.as_object_mut().into_iter().flatten() {
        if let Value::Array(values) = values
            && (name.starts_with("variants.") || name.starts_with("shop.offers."))
        {
            values.sort_by_key(|it| (it.as_f64().map(f64::to_bits), it.to_string()));
        }
    }
    fields
}

/// The pages are the same, but not `max_score`.
pub fn of_max_score(comparison: &Comparison, ours: &Value, theirs: &Value) -> Option<Difference> {
    let is_later_page = comparison.body.get("search_after").is_some();
    (is_later_page && ours.as_f64() > theirs.as_f64()).then_some(Difference::ResponseMembers)
}

/// Only one side's hits have `sort`.
pub fn of_sort_length(
    options: &Value,
    keys: &[(String, Value)],
    ours: &[Value],
) -> Option<Difference> {
    let is_default = matches!(keys, [(name, key)] if name == "_score" && (key["order"] != "asc" || options.get("collapse").is_some()));
    (is_default && ours.len() == 1).then_some(Difference::ResponseMembers)
}

/// The same hit has another sort value.
pub fn of_sort_value(name: &str, ours: &Value, theirs: &Value) -> Option<Difference> {
    let is_extreme = theirs.as_f64().is_none_or(|it| it.abs() >= i32::MAX.into());
    match name {
        "_id" => Some(Difference::OrderOfIds),
        _ => (ours.is_null() && is_extreme).then_some(Difference::MissingSortValues),
    }
}

/// OpenSearch's shortcuts for these aggregations count rows that score too little.
pub fn of_min_score(comparison: &Comparison, pair: &AggregationPair) -> Option<Difference> {
    let [ours, theirs] = pair.heads.each_ref().map(|it| it["value"].as_f64());
    let has_shortcut = match pair.kind {
        "cardinality" | "max" => ours < theirs,
        "min" => theirs.is_some() && (ours.is_none() || theirs < ours),
        kind => kind == "composite",
    };
    (has_shortcut && comparison.body.get("min_score").is_some()).then_some(Difference::Counts)
}

/// An aggregation has other buckets or values.
pub fn of_aggregation(pair: &AggregationPair, results: [&Value; 2]) -> Option<Difference> {
    let sources = items(&pair.options["sources"]).iter().flat_map(Value::as_object);
    let mut histograms =
        sources.flat_map(|it| it.values()).map(|it| &it["histogram"]).chain([pair.options]);
    if histograms.any(has_decimal_interval) {
        return Some(Difference::Numbers);
    }
    if without_seconds_in_offsets(&pair.options["after"].to_string()).is_some() {
        return Some(Difference::Dates);
    }
    if pair.kind == "percentiles" && pair.parent_rows > Some(MAX_EXACT_DIGEST_VALUES) {
        return Some(Difference::Counts);
    }
    let has_options = ["offset", "extended_bounds"].iter().all(|it| pair.options.get(it).is_some());
    if pair.has_no_rows && pair.kind == "date_histogram" && has_options {
        return Some(Difference::EmptyBuckets);
    }
    let has_negative_date = pair.heads[0].to_string().contains(r#"_as_string":"-"#);
    if column_of(pair.options) == "listed" && has_negative_date {
        return Some(Difference::Dates);
    }
    let has_negative_epoch = |bucket: &&Value| {
        let mut parts = items(&pair.options["terms"]).iter().zip(items(&bucket["key"]));
        parts.any(|(of, part)| {
            column_of(of) == "listed" && part.as_str().is_some_and(|it| it.starts_with('-'))
        })
    };
    if buckets(results[0]).iter().any(has_negative_epoch) {
        return Some(Difference::Dates);
    }
    let is_unused_missing =
        |it: &&Value| it["key"] == pair.options["missing"] && it["doc_count"] == 0;
    let lists_unused_missing = buckets(results[1]).iter().any(is_unused_missing);
    // An empty bucket can push the last one out of `size`.
    let with_rows = |result: &Value| {
        let counts = buckets(result).into_iter().filter_map(|it| it["doc_count"].as_u64());
        Vec::from_iter(counts.filter(|&count| count > 0))
    };
    if pair.kind == "terms"
        && pair.options["min_doc_count"] == 0
        && (pair.has_no_rows || lists_unused_missing)
        && with_rows(results[0]).starts_with(&with_rows(results[1]))
        && with_rows(results[0]).len() <= with_rows(results[1]).len() + 1
    {
        return Some(Difference::EmptyBuckets);
    }
    let paths =
        items(&pair.options["order"]).iter().flat_map(Value::as_object).flat_map(|it| it.keys());
    for path in paths.filter(|path| !path.starts_with('_')) {
        let [ours, theirs] =
            results.map(|it| Vec::from_iter(buckets(it).into_iter().map(|it| metric(it, path))));
        if ours.iter().chain(&theirs).any(|it| it.is_null()) {
            return Some(Difference::NullMetrics);
        }
        let may_be_estimated = |result: &&Value| {
            let counts = buckets(result).into_iter().map(|it| &it["doc_count"]);
            counts
                .chain([&result["sum_other_doc_count"]])
                .any(|it| it.as_u64() > Some(MAX_EXACT_DIGEST_VALUES))
        };
        if path.ends_with(']') && results.iter().any(may_be_estimated) {
            return Some(Difference::Counts);
        }
        let pairs = || ours.iter().zip(&theirs);
        if is_rounded_sum(pair.subs, path) && pairs().all(|(a, b)| is_close(a, b, 1e-4)) {
            return Some(Difference::Numbers);
        }
    }
    None
}

/// Whether a histogram of integers or decimals has an interval that a double would round.
fn has_decimal_interval(options: &Value) -> bool {
    let interval = options["interval"].as_f64();
    column_of(options) != "weight" && interval.is_some_and(|it| (it * 1024.0).fract() != 0.0)
}

/// The value in a bucket that an `order` such as `a>b.avg` names.
fn metric<'a>(bucket: &'a Value, path: &str) -> &'a Value {
    let member = |parent: &'a Value, name| {
        let mut members = parent.as_object().into_iter().flatten();
        members.find(|(typed, _)| untyped(typed) == name).map_or(&Value::Null, |(_, value)| value)
    };
    if let Some(path) = path.strip_suffix("[50.0]") {
        let values = &metric(bucket, path)["values"];
        return items(values)
            .iter()
            .find(|it| it["key"] == 50.0)
            .map_or(&values["50.0"], |it| &it["value"]);
    }
    let end = path.split(['>', '.']).fold(bucket, member);
    end.get("value").or(end.get("doc_count")).unwrap_or(end)
}

/// Whether an `order` names a sum or a mean of numbers with fractions.
fn is_rounded_sum(subs: &Value, path: &str) -> bool {
    match (path.split_once('>'), path.split_once('.')) {
        (Some((name, rest)), _) => is_rounded_sum(&subs[name]["aggs"], rest),
        (None, Some((name, part))) => {
            matches!(part, "sum" | "avg") && has_fractions(&subs[name]["stats"])
                || matches!(part, "variance" | "std_upper")
        }
        (None, None) => has_fractions(&subs[path]["sum"]) || has_fractions(&subs[path]["avg"]),
    }
}
