//! A row's terms can take thousands of times its size.

use anyhow::Result;
use serde_json::json;
use snapdex_tests::{Cluster, Sql};

use super::{MEMORY_MIB, count, create_index, expect_within_memory};
use crate::postgres::assert_fails;

fn start() -> Result<(Cluster, Sql)> {
    let options = Cluster::options().postgres().nodes(1);
    let cluster = options.env("SNAPDEX_MEMORY", &MEMORY_MIB.to_string()).start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE t (id bigint PRIMARY KEY, body text)")?;
    Ok((cluster, sql))
}

#[test]
fn one_statement_inserts_millions_of_ngrams() -> Result<()> {
    let (cluster, mut sql) = start()?;
    let body = json!({
        "settings": {"max_ngram_diff": 49, "analysis": {
            "analyzer": {"middle": {"tokenizer": "keyword", "filter": ["grams"]}},
            "filter": {"grams": {"type": "ngram", "min_gram": 1, "max_gram": 50}},
        }},
        "mappings": {"properties": {"body": {"type": "text", "analyzer": "middle"}}},
    });
    sql.run(&format!("SELECT snapdex.create_index('t', '{body}')"))?;
    sql.run(
        "INSERT INTO t SELECT n, md5(n || 'a') || md5(n || 'b') || md5(n || 'c')
         FROM generate_series(1, 800) n",
    )?;
    let expected = sql.value("SELECT count(*) FROM t WHERE body LIKE '%abc%'")?;
    assert_eq!(count(&cluster, json!({"term": {"body": "abc"}}))?.to_string(), expected);
    expect_within_memory(&cluster)
}

#[test]
fn a_row_is_refused_only_if_its_terms_would_not_fit_a_node() -> Result<()> {
    let (cluster, mut sql) = start()?;
    let properties = json!({"body": {"type": "text"}});
    let insert = |id, different_words| {
        format!(
            "INSERT INTO t SELECT {id}, string_agg('w' || n % {different_words}, ' ')
             FROM generate_series(1, 1500000) n"
        )
    };
    create_index(&mut sql, 1, properties.clone())?;
    assert_fails(sql.run(&insert(1, 1_500_000)), "53000", "raise --memory");
    sql.run(&insert(2, 1000))?;
    assert_eq!(count(&cluster, json!({"match": {"body": "w1"}}))?, 1);

    sql.run("SELECT snapdex.drop_index('t')")?;
    sql.run(&insert(3, 1_500_000))?;
    assert_fails(create_index(&mut sql, 1, properties), "53000", "row 3 of [t]");
    sql.run("CREATE VIEW v AS SELECT id, body FROM t")?;
    assert_fails(sql.run("SELECT snapdex.create_index('v')"), "53000", "t] in [v]");
    expect_within_memory(&cluster)
}

#[test]
fn rows_that_take_nearly_half_of_a_node_are_indexed() -> Result<()> {
    let (cluster, mut sql) = start()?;
    create_index(&mut sql, 1, json!({"body": {"type": "text"}}))?;
    sql.run(
        "INSERT INTO t SELECT id, string_agg('w' || n, ' ')
         FROM generate_series(1, 3) id, generate_series(1, 450000) n GROUP BY id",
    )?;
    assert_eq!(count(&cluster, json!({"match": {"body": "w1"}}))?, 3);
    expect_within_memory(&cluster)
}
