//! Rows that a snapshot does not see never steer an expansion or a suggestion.

use anyhow::Result;
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Sql};

/// What a misspelt word, an unfinished phrase and the two suggesters find, if each may pick one term.
fn picks(sql: &mut Sql) -> Result<Value> {
    let queries = [
        json!({"fuzzy": {"title": {"value": "bootz", "max_expansions": 1}}}),
        json!({"match_phrase_prefix": {"title": {"query": "red boo", "max_expansions": 1}}}),
    ];
    let mut picks = Vec::new();
    for query in queries {
        let mut response = sql.checked_search("t", &json!({"query": query}).to_string())?;
        picks.push(response["hits"]["hits"][0]["_source"]["title"].take());
    }
    for suggester in ["term", "phrase"] {
        let body = json!({"suggest": {"s": {"text": "bootz", suggester: {"field": "title"}}}});
        let mut response = sql.checked_search("t", &body.to_string())?;
        picks.push(response["suggest"]["s"][0]["options"][0]["text"].take());
    }
    Ok(picks.into())
}

fn all_pick(word: &str) -> Value {
    json!([format!("red {word}"), format!("red {word}"), word, word])
}

#[test]
fn only_the_terms_of_visible_rows_are_picked() -> Result<()> {
    let cluster = Cluster::options().nodes(3).postgres().start()?;
    let mut reader = cluster.sql()?;
    let mut writer = cluster.sql()?;
    let index = json!({
        "settings": {"number_of_shards": 6, "number_of_replicas": 0},
        "mappings": {"properties": {"title": {"type": "text"}}},
    });
    writer.run("CREATE TABLE t (id bigint PRIMARY KEY, title text)")?;
    writer.run(&format!("SELECT snapdex.create_index('t', '{index}')"))?;
    writer.run("INSERT INTO t VALUES (1, 'red boots'), (2, 'red boota'), (3, 'red booty')")?;
    assert_eq!(picks(&mut reader)?, all_pick("boota"));

    writer.run("DELETE FROM t WHERE id = 2")?;
    writer.run("BEGIN; INSERT INTO t VALUES (4, 'red bootb'); ROLLBACK")?;
    writer.run("BEGIN; INSERT INTO t VALUES (5, 'red booth')")?;
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    assert_eq!(picks(&mut writer)?, all_pick("booth"));
    assert_eq!(picks(&mut reader)?, all_pick("boots"));

    writer.run("COMMIT")?;
    assert_eq!(picks(&mut reader)?, all_pick("boots"));
    reader.run("COMMIT")?;
    assert_eq!(picks(&mut reader)?, all_pick("booth"));
    Ok(())
}
