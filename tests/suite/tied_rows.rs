//! Rows that `_id` does not tell apart: those of two indexes, and a key that a writer sees twice.

use anyhow::Result;
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Sql};

use crate::postgres::assert_fails;

fn with_tables(tables: &str) -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run(tables)?;
    Ok((cluster, sql))
}

/// Pages `a` and `b` a row at a time, and calls `handle` with the index and the id of each.
fn page_both(
    cluster: &Cluster,
    sort: Value,
    mut handle: impl FnMut(&str, &str) -> Result<()>,
) -> Result<Vec<String>> {
    cluster.sql()?.run("SELECT snapdex.create_index('a'), snapdex.create_index('b')")?;
    let mut body = json!({"size": 1, "sort": sort});
    let mut seen = Vec::new();
    loop {
        let hit = cluster.http(0).search("a,b", &body.to_string())?["hits"]["hits"][0].clone();
        let Some((index, id)) = hit["_index"].as_str().zip(hit["_id"].as_str()) else {
            return Ok(seen);
        };
        handle(index, id)?;
        seen.push(format!("{index}{}", &id[..1]));
        body["search_after"] = hit["sort"].clone();
    }
}

#[test]
fn paging_two_indexes_finds_the_twin_of_a_row_that_was_deleted() -> Result<()> {
    let (cluster, mut sql) = with_tables(
        "CREATE TABLE a (id bigint PRIMARY KEY); INSERT INTO a VALUES (1), (2);
         CREATE TABLE b (id bigint PRIMARY KEY); INSERT INTO b TABLE a",
    )?;
    let delete =
        |index: &str, id: &str| sql.run(&format!("DELETE FROM {index} WHERE id = {id}")).map(drop);
    assert_eq!(page_both(&cluster, json!(["_id"]), delete)?, ["a1", "b1", "a2", "b2"]);
    Ok(())
}

#[test]
fn indexes_whose_keys_differ_in_type_are_paged_by_index_and_id() -> Result<()> {
    let (cluster, _) = with_tables(
        "CREATE TABLE a (id bigint PRIMARY KEY); INSERT INTO a VALUES (1), (2);
         CREATE TABLE b (id uuid PRIMARY KEY); INSERT INTO b SELECT repeat(id::text, 32)::uuid FROM a",
    )?;
    let seen = page_both(&cluster, json!(["_index", "_id"]), |_, _| Ok(()))?;
    assert_eq!(seen, ["a1", "a2", "b1", "b2"]);
    let mistyped = r#"{"sort": ["_index", "_id"], "search_after": ["a", "x"]}"#;
    crate::sample_table::expect_error(cluster.http(0).post("/a,b/_search", mistyped)?, 400, "_id")
}

/// A transaction that sees the key 2 at the distances 0 and 5 from the origin, the key 1 at 5, and the
/// key 3 twice at 7.
fn writer_who_sees_keys_twice() -> Result<(Cluster, Sql)> {
    let (cluster, mut writer) = with_tables(
        "CREATE TABLE t (id bigint PRIMARY KEY, v real[], is_new bool DEFAULT false);
         INSERT INTO t VALUES (1, '{5, 0}'), (2, '{0, 0}'), (3, '{7, 0}')",
    )?;
    writer.run(
        r#"SELECT snapdex.create_index('t', '{"mappings": {"properties": {
           "v": {"type": "knn_vector", "dimension": 2}, "is_new": {"type": "boolean"}}}}')"#,
    )?;
    writer.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    cluster.sql()?.run("DELETE FROM t WHERE id > 1")?;
    writer.run("INSERT INTO t VALUES (2, '{0, 5}', true), (3, '{7, 0}', true)")?;
    Ok((cluster, writer))
}

fn ids(writer: &mut Sql, body: Value) -> Result<String> {
    let answer = writer.search("t", &body.to_string())?;
    let hits = answer["hits"]["hits"].as_array().into_iter().flatten();
    Ok(hits.filter_map(|hit| hit["_id"].as_str()).collect())
}

#[test]
fn search_after_skips_no_row_of_a_key_that_is_seen_twice() -> Result<()> {
    let (_cluster, mut writer) = writer_who_sees_keys_twice()?;
    assert_eq!(ids(&mut writer, json!({"sort": ["_id"], "search_after": ["1"]}))?, "2233");
    let told_apart = json!({"sort": ["_id", "is_new"], "search_after": ["2", false]});
    assert_eq!(ids(&mut writer, told_apart)?, "233");
    let tied = json!({"sort": ["_id"], "search_after": ["2"]});
    assert_fails(ids(&mut writer, tied), "22023", "could skip one");
    Ok(())
}

#[test]
fn knn_gives_at_most_k_hits_although_a_key_is_seen_twice() -> Result<()> {
    let (_cluster, mut writer) = writer_who_sees_keys_twice()?;
    let knn = |k| json!({"query": {"knn": {"v": {"vector": [0, 0], "k": k}}}});
    for (k, nearest) in [(1, "2"), (2, "21"), (3, "212"), (5, "21233")] {
        assert_eq!(ids(&mut writer, knn(k))?, nearest);
    }
    assert_fails(ids(&mut writer, knn(4)), "22023", "raise it by one");
    Ok(())
}

/// Each key's two rows differ only in `attrs`, which one key has in each order. No hit shows that.
#[test]
fn rows_with_one_key_have_one_order_whatever_their_hits_differ_in() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    let mut writer = cluster.sql()?;
    let fields = json!({"n": {"type": "long"}, "a": {"type": "text"}, "b": {"type": "text"},
        "kids": {"type": "nested", "properties": {"n": {"type": "long"}}}});
    let index = json!({"mappings": {"properties": {"attrs": {"properties": fields}}}});
    writer.run(&format!(
        "CREATE TABLE t (id bigint PRIMARY KEY, attrs json); SELECT snapdex.create_index('t', '{index}')"
    ))?;
    let pairs = [
        [json!({"n": 1}), json!({"n": "many"})],
        [json!({"a": "lamp"}), json!({"b": "lamp"})],
        [json!({"kids": [{"n": 1}]}), json!({"kids": [{"n": 1}, {"n": 2}]})],
        [json!({"kids": [{"n": 1}]}), json!({"kids": [{"n": 2}]})],
    ];
    let insert = |side: usize| {
        let rows = (0..8).map(|id| format!("({id}, '{}')", pairs[id / 2][(id + side) % 2]));
        format!("INSERT INTO t VALUES {}", Vec::from_iter(rows).join(", "))
    };
    writer.run(&insert(0))?;
    writer.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")?;
    cluster.sql()?.run("DELETE FROM t")?;
    writer.run(&insert(1))?;

    let kids = json!({"path": "attrs.kids", "query": {"match_all": {}}, "score_mode": "none",
        "inner_hits": {"_source": false, "sort": "attrs.kids.n"}});
    let should =
        json!([{"match": {"attrs.a": "lamp"}}, {"match": {"attrs.b": "lamp"}}, {"nested": kids}]);
    let mut body = json!({"query": {"bool": {"must": {"match_all": {}}, "should": should}},
        "sort": "_id", "_source": false, "explain": true, "size": 1});
    let mut hits = Vec::new();
    for from in 0..16 {
        body["from"] = from.into();
        let mut hit = writer.checked_search("t", &body.to_string())?["hits"]["hits"][0].take();
        (hit["_id"], hit["sort"]) = Default::default();
        hits.push(hit.to_string().replace(&format!(r#""_id":"{}""#, from / 2), ""));
    }
    for of_pair in hits.chunks(4) {
        assert_ne!(of_pair[0], of_pair[1]);
        assert_eq!(of_pair[..2], of_pair[2..]);
    }
    Ok(())
}
