//! Small rows can make very large documents, or very many large ones. No node runs out of memory.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Sql, wait_for};

use super::create_indexed_view;
use crate::hostile::peak_memory_mib;
use crate::node_budget::restart_with_little_memory;
use crate::postgres::assert_fails;

const MEMORY_MIB: u64 = 256;
const WITH_TERMS: &str =
    "SELECT l.id, s.terms FROM listings l JOIN sellers s ON s.id = l.seller_id";

/// One seller has all the listings.
fn with_listings(listings: u64) -> Result<(Cluster, Sql)> {
    let options = Cluster::options().postgres().nodes(1);
    let cluster = options.env("SNAPDEX_MEMORY", &MEMORY_MIB.to_string()).start()?;
    let mut sql = cluster.sql()?;
    sql.run(&format!(
        "CREATE TABLE sellers (id int PRIMARY KEY, terms jsonb);
         CREATE TABLE listings (id int PRIMARY KEY, seller_id int);
         INSERT INTO sellers VALUES (1);
         INSERT INTO listings SELECT n, 1 FROM generate_series(1, {listings}) n"
    ))?;
    Ok((cluster, sql))
}

fn set_terms(sql: &mut Sql, letters: u64) -> Result<()> {
    sql.run(&format!("UPDATE sellers SET terms = to_jsonb(repeat('a', {letters}))")).map(drop)
}

fn expect_documents(cluster: &Cluster, documents: u64) -> Result<()> {
    let counted = wait_for("the documents", || cluster.http(0).get("/v/_count")?.ok())?;
    assert_eq!(counted["count"], documents);
    let peak_mib = peak_memory_mib(cluster)?;
    ensure!(peak_mib <= MEMORY_MIB, "the node took {peak_mib} MiB");
    Ok(())
}

#[test]
fn a_commit_enlarges_a_row_that_many_documents_share() -> Result<()> {
    let (cluster, mut sql) = with_listings(400)?;
    create_indexed_view(&mut sql, "v", WITH_TERMS, "{}")?;
    set_terms(&mut sql, 1_000_000)?;
    expect_documents(&cluster, 400)
}

#[test]
fn a_build_finds_such_a_row() -> Result<()> {
    let (cluster, mut sql) = with_listings(4000)?;
    set_terms(&mut sql, 100_000)?;
    create_indexed_view(&mut sql, "v", WITH_TERMS, "{}")?;
    expect_documents(&cluster, 4000)
}

#[test]
fn a_value_that_each_element_repeats_counts_against_the_limit() -> Result<()> {
    let (cluster, mut sql) = with_listings(2000)?;
    let query = "SELECT id, (SELECT jsonb_agg(jsonb_build_object('id', id, 'terms', s.terms))
        FROM listings WHERE seller_id = s.id) AS listings FROM sellers s";
    create_indexed_view(&mut sql, "v", query, "{}")?;
    set_terms(&mut sql, 200_000)?;
    assert_fails(sql.search("v", r#"{"size": 0}"#), "22023", "more than 32 MiB");
    set_terms(&mut sql, 10)?;
    expect_documents(&cluster, 1)
}

#[test]
fn a_document_that_is_too_large_fails_only_the_searches_that_may_depend_on_it() -> Result<()> {
    let (cluster, mut sql) = with_listings(2000)?;
    sql.run(
        "ALTER TABLE sellers ADD name text DEFAULT 'large lamp shop';
         INSERT INTO sellers VALUES (2, NULL, 'small lamp shop of lamp makers'), (3, NULL, 'rugs');
         INSERT INTO listings VALUES (0, 2)",
    )?;
    let query =
        "SELECT id, name, ARRAY(SELECT id::text FROM listings WHERE seller_id = s.id) AS ids,
        (SELECT jsonb_agg(jsonb_build_object('id', id, 'terms', s.terms))
         FROM listings WHERE seller_id = s.id) AS listings FROM sellers s";
    let body = r#"{"mappings": {"dynamic": true, "properties":
        {"name": {"type": "text"}, "ids": {"type": "keyword"}}}}"#;
    create_indexed_view(&mut sql, "v", query, body)?;
    let search = |sql: &mut Sql, body: &Value| sql.search("v", &body.to_string());
    let small_seller = json!({"term": {"id": 2}});
    let unaffected = [
        json!({"query": small_seller}),
        json!({"query": {"match": {"name": "rugs"}}}),
        // The large document's name counts in the score.
        json!({"query": {"bool": {"must": {"match": {"name": "lamp"}}, "filter": small_seller}}}),
        json!({"query": {"bool": {"filter": [small_seller, {"term": {"ids": "0"}}]}}}),
    ];
    let before =
        unaffected.iter().map(|body| search(&mut sql, body)).collect::<Result<Vec<_>>>()?;

    set_terms(&mut sql, 200_000)?;
    sql.run("UPDATE sellers SET terms = NULL WHERE id > 1")?;
    for (body, before) in unaffected.iter().zip(before) {
        assert_eq!(search(&mut sql, body)?["hits"], before["hits"], "{body}");
    }
    for body in [
        json!({"query": {"match": {"name": "lamp"}}}),
        json!({"query": {"bool": {"filter": {"term": {"ids": "7"}}}}}),
        json!({"query": {"bool": {"must_not": {"bool": {"must_not": {"exists": {"field": "ids"}}}}}}}),
        json!({"query": small_seller, "aggs": {"all": {"global": {}}}}),
    ] {
        assert_fails(search(&mut sql, &body), "22023", "document [1]");
    }
    wait_for("red health", || {
        let health = cluster.http(0).get("/_cluster/health")?;
        ensure!(health.json()?["status"] == "red" && health.text.contains("view v is too large"));
        Ok(())
    })?;
    set_terms(&mut sql, 1)?;
    cluster.wait_for_green()
}

#[test]
fn a_document_whose_terms_would_not_fit_the_node_is_too_large_until_it_shrinks() -> Result<()> {
    let (cluster, mut sql) = with_listings(0)?;
    sql.run("ALTER TABLE listings ADD title text")?;
    let query = "SELECT id, ARRAY(SELECT title FROM listings WHERE seller_id = s.id) AS titles FROM sellers s";
    let body = r#"{"mappings": {"properties": {"titles": {"type": "text"}}}}"#;
    create_indexed_view(&mut sql, "v", query, body)?;
    sql.run(
        "BEGIN; INSERT INTO listings SELECT n % 2000, 1, string_agg(to_hex(n + (1 << 24)), ' ')
         FROM generate_series(1, 2000000) n GROUP BY 1; SAVEPOINT loaded",
    )?;
    assert_fails(sql.search("v", "{}"), "22023", "document [1]");
    sql.run("ROLLBACK TO loaded; COMMIT")?;
    assert_fails(sql.search("v", "{}"), "22023", "document [1]");
    sql.run("DELETE FROM listings WHERE id >= 100")?;
    expect_documents(&cluster, 1)
}

#[test]
fn other_replicas_answer_for_a_document_that_one_node_cannot_hold() -> Result<()> {
    let cluster = Cluster::options().postgres().env("SNAPDEX_MEMORY", "2048").start()?;
    cluster.kill("node-1")?;
    restart_with_little_memory(&cluster)?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE sellers (id int PRIMARY KEY, terms text);
         CREATE TABLE listings (id int PRIMARY KEY, seller_id int, title text);
         INSERT INTO sellers VALUES (1), (2)",
    )?;
    let query = "SELECT id, ARRAY(SELECT title FROM listings WHERE seller_id = s.id) AS titles,
        (SELECT jsonb_agg(jsonb_build_object('id', id, 'terms', s.terms))
         FROM listings WHERE seller_id = s.id) AS listings FROM sellers s";
    let body = r#"{"mappings": {"dynamic": true, "properties": {"titles": {"type": "text"}}}}"#;
    create_indexed_view(&mut sql, "v", query, body)?;
    sql.run(
        "INSERT INTO listings SELECT n % 2000, 1, string_agg(to_hex(n + (1 << 24)), ' ')
         FROM generate_series(1, 700000) n GROUP BY 1",
    )?;
    let wait_for_health = |color: &str, reason: &str| {
        wait_for("the health to say so", || {
            let health = cluster.http(0).get("/_cluster/health")?;
            let says_so = health.json()?["status"] == color && health.text.contains(reason);
            ensure!(says_so, "{}", health.text);
            Ok(())
        })
    };
    let search = r#"{"query": {"match": {"titles": "1000001"}}}"#;
    let count = |node| {
        wait_for("a replica that has caught up", || {
            let reply = cluster.http(node).post("/v/_count", search)?;
            ensure!(reply.status < 500, "{}", reply.text);
            Ok(reply)
        })
    };
    for node in [0, 1, 2].repeat(5) {
        assert_eq!(count(node)?.ok()?["count"], 1);
    }
    wait_for_health("yellow", "too large for node-1,")?;

    // No node can hold it now, and one that is down does not hide that.
    sql.run("UPDATE sellers SET terms = repeat('a', 200000)")?;
    wait_for_health("red", "view v is too large")?;
    cluster.kill("node-3")?;
    for node in [0, 1] {
        let reply = count(node)?;
        ensure!(reply.status == 400 && reply.text.contains("document [1]"), "{}", reply.text);
    }
    Ok(())
}

#[test]
fn searches_do_not_index_what_was_too_costly_for_the_replica() -> Result<()> {
    let (cluster, mut sql) = with_listings(1)?;
    sql.run("ALTER TABLE sellers ADD about text; ALTER TABLE listings ADD body text")?;
    let text = json!({"type": "text", "analyzer": "grams"});
    let body = json!({
        "settings": {"max_ngram_diff": 7, "analysis": {
            "analyzer": {"grams": {"tokenizer": "grams"}},
            "tokenizer": {"grams": {"type": "ngram", "min_gram": 3, "max_gram": 10}},
        }},
        "mappings": {"properties": {"id": {"type": "long"}, "body": text, "about": text}},
    });
    let query = "SELECT l.id, body, about FROM listings l JOIN sellers s ON s.id = l.seller_id";
    create_indexed_view(&mut sql, "v", query, &body.to_string())?;
    // Either text fits the node, but not both. The document gathers nothing, so its outline is all of it.
    let letters = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 1900) n)";
    sql.run(&format!(
        "UPDATE sellers SET about = {letters}; UPDATE listings SET body = {letters}"
    ))?;
    assert_fails(sql.search("v", r#"{"query": {"term": {"id": 2}}}"#), "22023", "document [1]");
    sql.run("UPDATE sellers SET about = NULL; UPDATE listings SET body = NULL")?;
    expect_documents(&cluster, 1)
}
