//! Analysers against OpenSearch's: the tokens of `_analyze`, and the matches and scores of searches.
//!
//! `settings.json` has analysers like those that common frameworks set up.

pub mod parts;

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::random::Random;
use snapdex_tests::{Cluster, Http, OpenSearch, seeds};

use self::parts::{ANALYZERS, COMMON_WORDS, one_of, words};
use crate::compare::{is_same_score, items};

const TEXTS_PER_SEED: usize = 400;
const SEARCHES_PER_SEED: usize = 150;
const ROWS: usize = 80;

/// Each analyser for rows, with those that a query might have beside it.
const PAIRS: [(&str, &str); 12] = [
    ("standard", "synonyms flat_synonyms standard"),
    ("english", "english"),
    ("cjk", "cjk"),
    ("searchkick_index", "searchkick_search searchkick_index english"),
    ("searchkick_middle", "standard"),
    ("wagtail_starts", "standard wagtail_starts"),
    ("elasticpress_index", "elasticpress_search elasticpress_index"),
    ("magento", "magento"),
    ("shopware_index", "shopware_search"),
    ("repeated", "repeated standard"),
    ("flattened_synonyms", "standard synonyms"),
    ("flat_parts", "flat_parts"),
];
const TEXT_FIELDS: &str = "title title.other title.default tags all";

#[test]
fn analysed_text_is_cut_found_and_scored_as_in_opensearch() -> Result<()> {
    let opensearch = OpenSearch::start()?;
    let cluster = Cluster::options().postgres().start()?;
    let mut failures = Vec::new();
    let (mut searches, mut with_hits) = (0, 0);
    for seed in seeds(0..12) {
        let random = &mut Random::new(seed);
        let name = format!("t{seed}");
        load(&cluster, &opensearch, &name, seed, random).with_context(|| format!("seed {seed}"))?;
        let sides = [&cluster.http(random.below(3)), opensearch.http()];
        let mut ask = |endpoint: &str, body: Value, agree: fn(&Value, &Value) -> bool| {
            let send = |side: &Http| side.post(&format!("/{name}/{endpoint}"), &body.to_string());
            let (ours, theirs) = (send(sides[0])?.json()?, send(sides[1])?);
            // OpenSearch can cut a character in half, which is not JSON that we can read.
            let Ok(theirs) = theirs.json() else { return anyhow::Ok(ours) };
            if !(agree(&ours, &theirs) || is_refused_by_both(&ours, &theirs)) {
                failures
                    .push(format!("seed {seed}: {body}\n   Snapdex: {ours}\nOpenSearch: {theirs}"));
            }
            Ok(ours)
        };
        for _ in 0..TEXTS_PER_SEED {
            ask("_analyze", analyze_body(random), has_same_tokens)?;
        }
        for _ in 0..SEARCHES_PER_SEED {
            let body = json!({"query": query(random), "size": ROWS, "_source": false,
                "aggs": {"brands": {"terms": {"field": "brand", "size": ROWS}}}});
            let ours = ask("_search", body, has_same_hits)?;
            searches += 1;
            with_hits += usize::from(!items(&ours["hits"]["hits"]).is_empty());
        }
        cluster.sql()?.run(&format!("DROP TABLE {name}"))?;
        opensearch.http().request("DELETE", &format!("/{name}"), "")?.ok()?;
    }
    println!("{searches} searches, {with_hits} with hits");
    let failed = failures.len();
    failures.sort_by_key(String::len);
    failures.truncate(crate::FAILURES_SHOWN);
    ensure!(failed == 0, "{failed} differ. The shortest:\n\n{}", failures.join("\n\n"));
    ensure!(with_hits > searches / 2, "too few searches prove anything");
    Ok(())
}

/// Makes the table in both. Snapdex also indexes rows that are then deleted.
fn load(
    cluster: &Cluster,
    opensearch: &OpenSearch,
    name: &str,
    seed: u64,
    random: &mut Random,
) -> Result<()> {
    let mut body = index_body(seed, random)?;
    body["settings"]["number_of_shards"] = random.pick(&[1, 3]).into();
    let row = |id: usize| {
        let tags = Vec::from_iter((0..random.below(4)).map(|_| words(COMMON_WORDS, 3, random)));
        let title = Some(words(COMMON_WORDS, 30, random)).filter(|_| random.chance(0.9));
        (
            id.to_string(),
            json!({"title": title, "tags": tags, "brand": words(COMMON_WORDS, 1, random)}),
        )
    };
    let rows = Vec::from_iter((0..ROWS + 20).map(row));
    let mut sql = cluster.sql()?;
    sql.run(&format!(
        "CREATE TABLE {name} (id bigint PRIMARY KEY, title text, tags text[], brand text)"
    ))?;
    sql.run(&format!("SELECT snapdex.create_index('{name}', $json${body}$json$)"))?;
    let records = rows.iter().map(|(id, row)| {
        let mut record = row.clone();
        record["id"] = id.as_str().into();
        record
    });
    let records = Value::from_iter(records);
    sql.run(&format!(
        "INSERT INTO {name} SELECT * FROM json_populate_recordset(NULL::{name}, $json${records}$json$)"
    ))?;
    sql.run(&format!("DELETE FROM {name} WHERE id >= {ROWS}"))?;
    opensearch.load(name, &body, rows.into_iter().take(ROWS))
}

fn index_body(seed: u64, random: &mut Random) -> Result<Value> {
    let mut settings: Value = serde_json::from_str(include_str!("settings.json"))?;
    for default in ["default", "default_search"] {
        if random.chance(0.3) {
            settings["analysis"]["analyzer"][default] =
                json!({"type": one_of("english simple", random)});
        }
    }
    // The seed picks the title's analyser, so that a few seeds cover them all.
    let pairs = [
        PAIRS[seed as usize % PAIRS.len()],
        random.pick(&PAIRS),
        random.pick(&PAIRS),
        random.pick(&PAIRS),
    ];
    let [mut title, other, mut tags, all] = pairs.map(|(analyzer, for_queries)| {
        let mut field = json!({"type": "text", "analyzer": analyzer});
        if random.chance(0.9) {
            field["search_analyzer"] = one_of(for_queries, random).into();
        }
        if random.chance(0.3) {
            field["similarity"] = one_of("flat steep", random).into();
        }
        field
    });
    title["fields"] = json!({"other": other, "default": {"type": "text"}});
    title["copy_to"] = "all".into();
    tags["copy_to"] = "all".into();
    tags["position_increment_gap"] = random.pick(&[0, 1, 100]).into();
    let brand = json!({"type": "keyword", "normalizer": "plain", "ignore_above": 6});
    let properties = json!({"title": title, "tags": tags, "all": all, "brand": brand});
    Ok(json!({"settings": settings, "mappings": {"properties": properties}}))
}

fn analyze_body(random: &mut Random) -> Value {
    let mut body = match random.below(6) {
        0 | 1 => json!({"analyzer": one_of(ANALYZERS, random)}),
        2 => json!({"field": one_of(TEXT_FIELDS, random)}),
        _ => parts::analyzer(random),
    };
    body["text"] = (0..random.pick(&[1, 1, 2])).map(|_| parts::text(random)).collect();
    body
}

fn query(random: &mut Random) -> Value {
    let field = one_of(TEXT_FIELDS, random);
    let mut options = json!({"query": words(COMMON_WORDS, 3, random)});
    if random.chance(0.1) {
        options["analyzer"] = one_of("standard synonyms keyword", random).into();
    }
    if random.chance(0.4) {
        return typed_query(field, options, random);
    }
    let kind = one_of("match match match match_phrase match_phrase multi_match brand", random);
    if kind != "match_phrase" {
        options["operator"] = one_of("or or and", random).into();
        options["auto_generate_synonyms_phrase_query"] = random.chance(0.7).into();
        if random.chance(0.2) {
            options["minimum_should_match"] = one_of("1 2 -1 75%", random).into();
        }
    }
    match kind {
        "multi_match" => {
            options["fields"] =
                json!([one_of("title title.other^2", random), one_of("tags all", random)]);
            options["type"] = one_of("best_fields most_fields phrase", random).into();
            json!({kind: options})
        }
        "brand" => {
            json!({one_of("term match prefix", random): {kind: one_of(COMMON_WORDS, random)}})
        }
        _ => json!({kind: {field: options}}),
    }
}

/// A query for a text with typos, with its words out of place, unfinished, or with operators.
fn typed_query(field: &str, mut options: Value, random: &mut Random) -> Value {
    let text = options["query"].as_str().unwrap_or_default().to_owned();
    let kinds = "match match_phrase match_phrase_prefix match_bool_prefix multi_match \
        simple_query_string query_string";
    let kind = one_of(kinds, random);
    match kind {
        "match" => {
            options["query"] = random.misspell(&text).into();
            options["fuzziness"] = "AUTO".into();
            options["max_expansions"] = 3.into();
        }
        "match_phrase" => options["slop"] = random.pick(&[1, 3]).into(),
        "multi_match" => options["type"] = "cross_fields".into(),
        "match_phrase_prefix" | "match_bool_prefix" => {
            options["query"] = random.cut_short(&text).into()
        }
        _ => {
            let text = text.replace(|it: char| !it.is_alphanumeric(), " ");
            options["query"] = format!("{}{}", text.trim(), one_of("x* * ~1 s", random)).into();
            options["analyze_wildcard"] = random.chance(0.5).into();
        }
    }
    if kind.starts_with("match") {
        return json!({kind: {field: options}});
    }
    options["fields"] = json!([field, one_of(TEXT_FIELDS, random)]);
    json!({kind: options})
}

fn is_refused_by_both(ours: &Value, theirs: &Value) -> bool {
    ours["status"] == 400 && theirs["status"] == 400
}

fn has_same_tokens(ours: &Value, theirs: &Value) -> bool {
    // The manual has these: OpenSearch fails on offsets that go backwards, and we bound costs.
    let mentions = |response: &Value, reason| response["error"].to_string().contains(reason);
    let is_too_costly = mentions(ours, "times as long") || mentions(ours, "pattern of its own");
    ours == theirs || mentions(theirs, "startOffset must be") || is_too_costly
}

/// Hits that nearly tie can swap places, so they are compared by id.
pub fn has_same_hits(ours: &Value, theirs: &Value) -> bool {
    let [our_scores, their_scores] = [ours, theirs].map(|response| {
        let hits = items(&response["hits"]["hits"]).iter();
        BTreeMap::from_iter(hits.map(|hit| (hit["_id"].as_str(), &hit["_score"])))
    });
    ours["aggregations"].is_object()
        && ours["aggregations"] == theirs["aggregations"]
        && our_scores.keys().eq(their_scores.keys())
        && our_scores.values().zip(their_scores.values()).all(|(a, b)| is_same_score(a, b))
}
