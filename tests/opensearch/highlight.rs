//! Highlights of prose, with its punctuation and with several analysers, against OpenSearch's.

use std::collections::BTreeMap;

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::random::Random;
use snapdex_tests::{Cluster, Http, OpenSearch, seeds};

const ROWS: usize = 30;
const REQUESTS_PER_SEED: usize = 300;
const FIELDS: [&str; 7] =
    ["body", "body", "body.english", "body.prefixes", "notes", "all", "attrs.colour"];
const WORDS: &str = "boot boots Boots leather Leather the The of a running runs red RED café Café \
    hand-made O'Neill 3.5 $40 100% 4x4 U.S. e.g. <b> naïve 👢 東京 ブーツ snake_case";
const SEPARATORS: [&str; 14] =
    [". ", ". ", ", ", "! ", "? ", ".\n", "\n\n", " (", ") ", ".\" ", "... ", " & ", "/", "。"];

#[test]
fn prose_is_highlighted_as_opensearch_highlights_it() -> Result<()> {
    let opensearch = OpenSearch::start()?;
    let cluster = Cluster::options().postgres().start()?;
    let (mut failures, mut highlighted, mut requests) = (Vec::new(), 0, 0);
    for seed in seeds(0..4) {
        let random = &mut Random::new(seed);
        let table = format!("t{seed}");
        let rows = load(&cluster, &opensearch, &table, random)?;
        for _ in 0..REQUESTS_PER_SEED {
            let field = random.pick(&FIELDS);
            let should = Vec::from_iter((0..=random.below(2)).map(|_| query(field, random)));
            let body = json!({"query": {"bool": {"should": should}}, "size": ROWS,
                "_source": false, "highlight": random.highlight(&[field])});
            let ours = highlights(&cluster.http(0), &table, &body)?;
            let theirs = highlights(opensearch.http(), &table, &body)?;
            requests += 1;
            highlighted += usize::from(ours.values().any(Value::is_object));
            if let Some((id, theirs)) = theirs.iter().find(|(id, it)| ours.get(*id) != Some(it)) {
                let ours = json!(ours.get(id));
                let row = &rows[id.trim_matches('"').parse::<usize>()? - 1];
                failures
                    .push(format!("seed {seed}: {body}\n{row}\n  ours: {ours}\ntheirs: {theirs}"));
            }
        }
    }
    failures.sort_by_key(String::len);
    let shortest = failures[..failures.len().min(20)].join("\n\n");
    ensure!(failures.is_empty(), "{} of {requests} differ:\n\n{shortest}", failures.len());
    ensure!(highlighted > requests / 2, "too few requests prove anything");
    Ok(())
}

fn load(
    cluster: &Cluster,
    opensearch: &OpenSearch,
    table: &str,
    random: &mut Random,
) -> Result<Vec<Value>> {
    let mut index = json!({
        "settings": {"analysis": {
            "tokenizer": {"prefixes":
                {"type": "edge_ngram", "min_gram": 2, "max_gram": 6, "token_chars": ["letter"]}},
            "analyzer": {"prefixes":
                {"tokenizer": "prefixes", "filter": ["lowercase", "asciifolding"]}}}},
        "mappings": {"properties": {
            "body": {"type": "text", "fields": {
                "english": {"type": "text", "analyzer": "english"},
                "prefixes": {"type": "text", "analyzer": "prefixes", "search_analyzer": "simple"}}},
            "notes": {"type": "text", "copy_to": "all"},
            "all": {"type": "text", "analyzer": "stop"},
            "attrs": {"properties": {"colour": {"type": "keyword", "normalizer": "lowercase"}}}}}});
    let row = |_| {
        let notes = Vec::from_iter((0..random.below(4)).map(|_| prose(25, random)));
        json!({"body": prose(120, random), "notes": notes, "attrs": {"colour": word(random)}})
    };
    let rows = Vec::from_iter((0..ROWS).map(row));
    cluster.sql()?.run(&format!(
        "CREATE TABLE {table} (id serial PRIMARY KEY, body text, notes text[], attrs jsonb);
         INSERT INTO {table} (body, notes, attrs)
           SELECT body, notes, attrs FROM jsonb_populate_recordset(NULL::{table}, $json${}$json$);
         SELECT snapdex.create_index('{table}', '{index}')",
        json!(rows)
    ))?;
    // OpenSearch highlights what `copy_to` has copied only if it is stored.
    index["mappings"]["properties"]["all"]["store"] = true.into();
    opensearch.load(table, &index, (1..).map(|id: usize| id.to_string()).zip(rows.clone()))?;
    Ok(rows)
}

fn word(random: &mut Random) -> &'static str {
    random.pick(&Vec::from_iter(WORDS.split_whitespace()))
}

fn prose(most_words: usize, random: &mut Random) -> String {
    let mut text = String::new();
    for _ in 0..random.below(most_words) {
        text += word(random);
        text += if random.chance(0.2) { random.pick(&SEPARATORS) } else { " " };
    }
    // OpenSearch starts a fragment at a full stop that a symbol follows, as the manual says.
    let mut follows_stop = false;
    text.retain(|it| {
        follows_stop = it == '.' || follows_stop && !it.is_alphanumeric();
        !(follows_stop && "$&/<(👢".contains(it))
    });
    text
}

fn query(field: &str, random: &mut Random) -> Value {
    let text = Vec::from_iter((0..=random.below(3)).map(|_| word(random))).join(" ");
    // A fuzzy word that is repeated is a listed difference.
    let mut seen = BTreeSet::new();
    let distinct = Vec::from_iter(text.split(' ').filter(|it| seen.insert(it.to_lowercase())));
    let start = String::from_iter(word(random).to_lowercase().chars().take(3));
    let choices = [
        json!({"match": {field: text}}),
        json!({"prefix": {field: start}}),
        json!({"wildcard": {field: "*o?t*"}}),
        json!({"terms": {field: ["red", "boot", "leather"]}}),
        json!({"bool": {"filter": {"match": {field: text}}, "must_not": {"term": {field: "40"}}}}),
        json!({"match_phrase": {field: text}}),
        json!({"match": {field: {"query": distinct.join(" "), "fuzziness": "AUTO"}}}),
        json!({"match_phrase": {field: {"query": text, "slop": 3}}}),
        json!({"match_bool_prefix": {field: format!("{text} {start}")}}),
        json!({"match_phrase_prefix": {field: format!("{} {start}", word(random))}}),
    ];
    // A keyword has no unfinished phrases.
    random.pick(&choices[..choices.len() - if field == "attrs.colour" { 2 } else { 0 }])
}

/// Each hit's `highlight`, by its `_id`.
fn highlights(http: &Http, table: &str, body: &Value) -> Result<BTreeMap<String, Value>> {
    let response = http.post(&format!("/{table}/_search"), &body.to_string())?;
    let response = response.ok().with_context(|| body.to_string())?;
    let hits = response["hits"]["hits"].as_array().context("no hits")?;
    Ok(hits.iter().map(|hit| (hit["_id"].to_string(), hit["highlight"].clone())).collect())
}
