//! The suggesters and `search_as_you_type` against OpenSearch's, over words that are easily confused.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::random::Random;
use snapdex_tests::{Cluster, OpenSearch, seeds};

use crate::analysis::has_same_hits;
use crate::analysis::parts::{one_of, words};
use crate::compare::{is_close, items};

const WORDS: &str = "the the of boot boots boat boats boost booth coat coats coast cost roast \
    wool wood woods wolf warm worm worn winter winner wander água águas";
const ROWS: usize = 150;
const REQUESTS_PER_SEED: usize = 300;

#[test]
fn suggestions_and_searches_as_you_type_are_opensearchs() -> Result<()> {
    let opensearch = OpenSearch::start()?;
    let cluster = Cluster::options().postgres().start()?;
    let mut failures = Vec::new();
    let (mut requests, mut with_results) = (0, 0);
    for seed in seeds(0..4) {
        let random = &mut Random::new(seed);
        let name = format!("t{seed}");
        load(&cluster, &opensearch, &name, seed, random)?;
        for _ in 0..REQUESTS_PER_SEED {
            let text = words(WORDS, 4, random);
            let (body, agree): (_, fn(&Value, &Value) -> bool) = if random.chance(0.6) {
                let suggestion = random.suggestion(&text, &["notes", "notes.grams", "notes.grams"]);
                (json!({"suggest": {"s": suggestion}}), has_same_suggestions)
            } else {
                as_you_type(&text, random)
            };
            let path = format!("/{name}/_search");
            let ours = cluster.http(0).post(&path, &body.to_string())?.ok()?;
            let theirs = opensearch.http().post(&path, &body.to_string())?.ok()?;
            if !agree(&ours, &theirs) {
                failures
                    .push(format!("seed {seed}: {body}\n   Snapdex: {ours}\nOpenSearch: {theirs}"));
            }
            requests += 1;
            let results = ["/suggest/s/0/options/0", "/hits/hits/0"];
            with_results += usize::from(results.iter().any(|it| ours.pointer(it).is_some()));
        }
    }
    println!("{requests} requests, {with_results} with results");
    let failed = failures.len();
    failures.sort_by_key(String::len);
    failures.truncate(crate::FAILURES_SHOWN);
    ensure!(failed == 0, "{failed} differ. The shortest:\n\n{}", failures.join("\n\n"));
    ensure!(with_results > requests / 3, "too few requests prove anything");
    Ok(())
}

/// Makes the table in both. Snapdex also indexes misspelt rows, which are then deleted.
fn load(
    cluster: &Cluster,
    opensearch: &OpenSearch,
    name: &str,
    seed: u64,
    random: &mut Random,
) -> Result<()> {
    let analysis = json!({
        "filter": {"grams": {"type": "shingle", "max_shingle_size": 3}},
        "analyzer": {"grams": {"tokenizer": "standard", "filter": ["grams"]}},
    });
    let analyzer = ["standard", "english"][seed as usize % 2];
    let properties = json!({
        "title": {"type": "search_as_you_type", "analyzer": analyzer, "max_shingle_size": 2 + seed % 3},
        "notes": {"type": "text", "fields": {"grams": {"type": "text", "analyzer": "grams"}}},
    });
    let body = json!({"settings": {"number_of_shards": 3, "analysis": analysis}, "mappings": {"properties": properties}});
    let mut sql = cluster.sql()?;
    sql.run(&format!("CREATE TABLE {name} (id bigint PRIMARY KEY, title text, notes text)"))?;
    sql.run(&format!("SELECT snapdex.create_index('{name}', '{body}')"))?;
    let mut texts = Vec::from_iter((0..2 * ROWS).map(|_| words(WORDS, 6, random)));
    texts[ROWS..].iter_mut().for_each(|text| *text = random.misspell(text));
    let rows = texts.iter().enumerate().map(|(id, text)| format!("({id}, '{text}', '{text}')"));
    sql.run(&format!("INSERT INTO {name} VALUES {}", Vec::from_iter(rows).join(", ")))?;
    sql.run(&format!("DELETE FROM {name} WHERE id >= {ROWS}"))?;

    let document = |id: usize| json!({"title": texts[id], "notes": texts[id]});
    opensearch.load(name, &body, (1..ROWS).map(|id| (id.to_string(), document(id))))?;
    // With just one segment, it would smooth the probabilities of phrases in another way.
    let path = format!("/{name}/_doc/0?refresh=true");
    opensearch.http().post(&path, &document(0).to_string())?.json().map(drop)
}

fn as_you_type(text: &str, random: &mut Random) -> (Value, fn(&Value, &Value) -> bool) {
    let kind = one_of("bool_prefix bool_prefix phrase_prefix phrase best_fields", random);
    // The manual says that a phrase which ends in a stop word differs.
    let text =
        [text, if text.ends_with("of") || text.ends_with("the") { " wool" } else { "" }].concat();
    let text = if kind.ends_with("prefix") { random.cut_short(&text) } else { text };
    let fields =
        if kind.starts_with("phrase") { json!("title") } else { json!(["title", "title._*gram"]) };
    let operator = one_of("or and", random);
    let mut query = json!({"multi_match": {"query": text, "type": kind, "fields": fields, "operator": operator}});
    if kind == "phrase_prefix" {
        // The manual says that these scores differ.
        query = json!({"constant_score": {"filter": query}});
    }
    let aggs = json!({"all": {"filter": {"match_all": {}}}});
    (json!({"query": query, "size": ROWS, "_source": false, "aggs": aggs}), has_same_hits)
}

fn has_same_suggestions(ours: &Value, theirs: &Value) -> bool {
    let is_same_option = |(a, b): (&Value, &Value)| {
        ["text", "highlighted", "freq"].iter().all(|name| a[name] == b[name])
            && is_close(&a["score"], &b["score"], 1e-6)
    };
    let is_same_entry = |(a, b): (&Value, &Value)| {
        let options = [a, b].map(|entry| items(&entry["options"]));
        ["text", "offset", "length"].iter().all(|name| a[name] == b[name])
            && options[0].len() == options[1].len()
            && options[0].iter().zip(options[1]).all(is_same_option)
    };
    let entries = [ours, theirs].map(|response| items(&response["suggest"]["s"]));
    ours["hits"] == theirs["hits"]
        && entries[0].len() == entries[1].len()
        && entries[0].iter().zip(entries[1]).all(is_same_entry)
}
