//! Compares one answer with the expected result: the total, each hit with its score and source, and each
//! bucket.

use std::cmp::Reverse;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use jiff::Timestamp;
use serde_json::{Value, json};
use snapdex_larkspur::{HitOrder, Listing, MatchMode, SearchCriteria, names};

use super::SampledSearch;
use super::history::RowHistory;
use super::search_accumulator::{
    FACETS, HITS, PRICE_BOUNDS, SearchAccumulator, TitleStatistics, TitleTermStats,
};

const K1: f32 = 1.2;
const B: f32 = 0.75;

pub fn compare(
    question: &SampledSearch,
    tally: &SearchAccumulator,
    titles: TitleStatistics,
    history: &RowHistory,
) -> Result<()> {
    let answer: Value = serde_json::from_slice(&question.answer)?;
    let criteria = &question.search.criteria;
    let hits = &answer["hits"];
    same("the total", &hits["total"], json!({"value": tally.total, "relation": "eq"}))?;

    let found = hits["hits"].as_array().context("there are no hits")?;
    let page = page(criteria, tally, titles);
    let ids = found.iter().map(|hit| hit["_id"].clone()).collect();
    same("the hits", &ids, page.iter().map(|(_, id)| id.to_string()).collect())?;
    for (hit, (score, id)) in found.iter().zip(page) {
        let found_score = hit["_score"].to_string().parse::<f32>().ok();
        let score = (criteria.order == HitOrder::Best).then_some(score);
        ensure!(found_score == score, "row {id} scores {found_score:?}, and not {score:?}");
        if let Some(source) = hit.get("_source") {
            let listing = history.row(id, question.moment).context("a hit has no row")?;
            compare_source(source.clone(), &listing, history)
                .with_context(|| format!("row {id}"))?;
        }
    }
    for (name, counts) in FACETS.into_iter().zip(&tally.facets).take(question.search.facets) {
        compare_facet(name, &answer["aggregations"][name], counts, history)?;
    }
    Ok(())
}

fn same(what: &str, found: &Value, expected: Value) -> Result<()> {
    ensure!(*found == expected, "{what} differ\n index: {found}\noracle: {expected}");
    Ok(())
}

/// The scores and ids of the hits.
fn page(
    criteria: &SearchCriteria,
    tally: &SearchAccumulator,
    titles: TitleStatistics,
) -> Vec<(f32, i64)> {
    let mut hits = Vec::new();
    for (profile, page) in &tally.pages {
        let score = score(criteria, profile, tally, titles);
        hits.extend(page.iter().map(|&hit| (score, hit)));
    }
    hits.sort_by(|a, b| b.0.total_cmp(&a.0).then(a.1.cmp(&b.1)));
    hits.into_iter().take(HITS).map(|(score, (_, id))| (score, id)).collect()
}

/// Lucene's BM25, with its roundings. No title is long enough for its length to be rounded.
fn score(
    criteria: &SearchCriteria,
    profile: &TitleTermStats,
    tally: &SearchAccumulator,
    titles: TitleStatistics,
) -> f32 {
    let rows = titles.rows as f64;
    let idf = |&with: &u64| (1.0 + (rows - with as f64 + 0.5) / (with as f64 + 0.5)).ln() as f32;
    let mean_length = (titles.words as f64 / rows) as f32;
    let inverse = 1.0 / (K1 * ((1.0 - B) + B * f32::from(profile.length) / mean_length));
    let clause = |(rows_with, frequency): (&[u64], u8)| {
        let weight = rows_with.iter().map(idf).map(f64::from).sum::<f64>() as f32;
        f64::from(weight - weight / (1.0 + f32::from(frequency) * inverse))
    };
    let run = if criteria.match_mode == MatchMode::Phrase { criteria.words.len() } else { 1 };
    let clauses = tally.rows_with[..criteria.words.len()].chunks(run).zip(profile.frequencies);
    clauses.map(clause).sum::<f64>() as f32
}

fn compare_source(mut source: Value, listing: &Listing, history: &RowHistory) -> Result<()> {
    let listed_at: Timestamp = source["listed_at"].as_str().unwrap_or_default().parse()?;
    source["listed_at"] = listed_at.as_second().into();
    let expected = json!({
        "seller_id": listing.seller_id,
        "title": listing.title(),
        "category": names::category(listing.category).to_string(),
        "brand": names::brand(listing.brand).to_string(),
        "condition": names::condition(listing.condition).to_string(),
        "origin": names::origin(listing.origin).to_string(),
        "tags": listing.tags.iter().map(|&tag| history.tag(tag)).collect::<Vec<_>>(),
        "price": listing.price_cents,
        "stock": listing.stock,
        "listed_at": listing.listed_at_seconds,
    });
    same("the sources", &source, expected)
}

fn compare_facet(
    name: &str,
    found: &Value,
    counts: &HashMap<u32, u32>,
    history: &RowHistory,
) -> Result<()> {
    let buckets = found["buckets"].as_array().with_context(|| format!("{name} is missing"))?;
    if name == "prices" {
        let bands = (0..=PRICE_BOUNDS.len() as u32).map(|band| *counts.get(&band).unwrap_or(&0));
        let found = buckets.iter().map(|bucket| bucket["doc_count"].clone()).collect();
        return same(name, &found, bands.collect());
    }
    let (size, key): (_, &dyn Fn(u32) -> Value) = match name {
        "categories" => (10, &|rank| names::category(rank).to_string().into()),
        "brands" => (10, &|rank| names::brand(rank).to_string().into()),
        "conditions" => (5, &|rank| names::condition(rank).to_string().into()),
        "origins" => (60, &|rank| names::origin(rank).to_string().into()),
        "tags" => (10, &|rank| history.tag(rank).into()),
        _ => (10, &Value::from),
    };
    let mut all: Vec<u32> = counts.values().copied().collect();
    all.sort_unstable_by_key(|&count| Reverse(count));
    let least = all.get(size - 1).copied().unwrap_or(0);
    let contenders = counts.iter().filter(|&(_, &count)| count >= least);
    let mut top: Vec<_> = contenders.map(|(&rank, &count)| (count, key(rank))).collect();
    top.sort_by_cached_key(|(count, key)| {
        (Reverse(*count), key.as_u64(), key.as_str().map(String::from))
    });
    let top =
        top.into_iter().take(size).map(|(count, key)| json!({"key": key, "doc_count": count}));
    let expected = json!({
        "doc_count_error_upper_bound": 0,
        "sum_other_doc_count": all.into_iter().skip(size).map(u64::from).sum::<u64>(),
        "buckets": top.collect::<Vec<_>>(),
    });
    same(name, found, expected)
}
