//! Answers that are worked out by hand, because the oracle shares the parser that decides them.

use std::fs;

use anyhow::Result;
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Options};

/// One node beside PostgreSQL, with an index on the table `t`.
fn start(options: Options, columns: &str, rows: &str, fields: Value) -> Result<Cluster> {
    let cluster = options.nodes(1).postgres().start()?;
    let body = json!({"settings": {"number_of_shards": 2}, "mappings": {"properties": fields}});
    cluster.sql()?.run(&format!(
        "CREATE TABLE t (id bigint PRIMARY KEY, {columns}); INSERT INTO t VALUES {rows};
         SELECT snapdex.create_index('t', '{body}')"
    ))?;
    Ok(cluster)
}

fn search(cluster: &Cluster, body: Value) -> Result<Value> {
    cluster.http(0).search("t", &body.to_string())
}

fn hits(response: &Value) -> impl Iterator<Item = &Value> {
    response["hits"]["hits"].as_array().into_iter().flatten()
}

fn ids(response: &Value) -> Vec<&str> {
    hits(response).filter_map(|hit| hit["_id"].as_str()).collect()
}

#[test]
fn a_node_ignores_its_hosts_time_zones() -> Result<()> {
    // A file in the first version of TZif, with no transitions and one offset, which is that of UTC.
    let counts = [0_u32, 0, 0, 0, 1, 4].map(u32::to_be_bytes);
    let utc = [b"TZif", &[0; 16][..], counts.as_flattened(), &[0; 6], b"UTC\0"].concat();
    let zones = tempfile::tempdir()?;
    fs::create_dir(zones.path().join("Asia"))?;
    fs::write(zones.path().join("Asia/Tokyo"), utc)?;
    let cluster = start(
        Cluster::options().env("TZDIR", &zones.path().to_string_lossy()),
        "at timestamptz",
        "(1, '2020-01-01 14:00Z'), (2, '2020-01-01 16:00Z')",
        json!({"at": {"type": "date"}}),
    )?;
    let query = json!({"range": {"at": {"gte": "2020-01-02", "time_zone": "Asia/Tokyo"}}});
    assert_eq!(ids(&search(&cluster, json!({"query": query}))?), ["2"]);
    Ok(())
}

#[test]
fn a_box_includes_the_whole_cells_of_its_geohashes() -> Result<()> {
    // The cell `u` has the latitudes from 45 and the longitudes from 0 to 45, and `s` is south of it.
    let rows = "(1, '50,10'), (2, '89,44'), (3, '44,10'), (4, '50,46'), (5, '50,-1')";
    let fields = json!({"place": {"type": "geo_point"}});
    let cluster = start(Cluster::options(), "place text", rows, fields)?;
    for (corners, expected) in [
        (json!({"top_left": "u", "bottom_right": "u"}), &["1", "2"][..]),
        (json!({"top_right": "u", "bottom_left": "s"}), &["1", "2", "3"]),
    ] {
        let body = json!({"query": {"geo_bounding_box": {"place": corners}}});
        assert_eq!(ids(&search(&cluster, body)?), expected);
    }
    Ok(())
}

#[test]
fn a_range_of_numbers_or_dates_highlights_no_word() -> Result<()> {
    let cluster = start(
        Cluster::options(),
        "title text, price float8, at date",
        "(1, 'red wool coat', 20, '2020-01-01')",
        json!({"title": {"type": "text"}, "price": {"type": "double"}, "at": {"type": "date"}}),
    )?;
    let ranges = [
        json!({"price": {"gte": 10}}),
        json!({"at": {"gt": "2019"}}),
        json!({"title": {"gte": "w"}}),
    ];
    let body = json!({
        "query": {"bool": {"filter": ranges.map(|range| json!({"range": range}))}},
        "highlight": {"require_field_match": false, "fields": {"title": {}}},
    });
    let hit = &search(&cluster, body)?["hits"]["hits"][0];
    assert_eq!(hit["highlight"]["title"], json!(["red <em>wool</em> coat"]));
    Ok(())
}

#[test]
fn a_collapsed_row_is_an_inner_hit_only_in_the_group_of_its_least_value() -> Result<()> {
    let cluster = start(
        Cluster::options(),
        "tags text[], sizes int[]",
        "(1, '{b,a}', '{2,1}'), (2, '{b}', '{2}'), (3, '{}', NULL), (4, '{c,b,c}', '{3,2,3}')",
        json!({"tags": {"type": "keyword"}, "sizes": {"type": "integer"}}),
    )?;
    for field in ["tags", "sizes"] {
        let body = json!({"collapse": {"field": field, "inner_hits": {"name": "rows"}}});
        let response = search(&cluster, body)?;
        let groups = Vec::from_iter(hits(&response).map(|hit| ids(&hit["inner_hits"]["rows"])));
        assert_eq!(groups, [&["1"][..], &["2", "4"], &["3"]], "{field}");
    }
    Ok(())
}

#[test]
fn a_json_members_name_means_nothing_to_any_endpoint() -> Result<()> {
    let value = r#"[{"$serde_json::private::RawValue":"1"},{"$serde_json::private::Number":"2"}]"#;
    let fields = json!({"extra": {"properties": {"colour": {"type": "keyword"}}}});
    let cluster = start(Cluster::options(), "extra json", &format!("(1, '{value}')"), fields)?;
    cluster
        .sql()?
        .run("CREATE TABLE t2 (id bigint PRIMARY KEY); SELECT snapdex.create_index('t2')")?;
    for path in [
        "/t*/_search",
        "/t/_doc/1",
        "/t/_search?scroll=1m",
        "/t/_search?pretty",
        "/t/_search?filter_path=**.$serde*",
        "/t/_search?_source_excludes=extra.colour",
    ] {
        let text = cluster.http(0).get(path)?.text;
        assert!(text.replace([' ', '\n'], "").contains(value), "{path}: {text}");
    }
    Ok(())
}

#[test]
fn the_rows_of_groups_and_buckets_show_their_matching_children() -> Result<()> {
    let cluster = start(
        Cluster::options(),
        "seller bigint, parts jsonb",
        r#"(1, 7, '[{"name": "red"}]'), (2, 7, '[{"name": "blue"}, {"name": "dark red"}]')"#,
        json!({"seller": {"type": "long"}, "parts": {"type": "nested", "properties": {"name": {"type": "text"}}}}),
    )?;
    let red = json!({"match": {"parts.name": "red"}});
    let query = json!({"nested": {"path": "parts", "query": red, "inner_hits": {}}});
    let children = |page: &Value| Value::from_iter(hits(page).map(|hit| hit["inner_hits"].clone()));
    let expected = children(&search(&cluster, json!({"query": query, "sort": "_id"}))?);
    assert_eq!(expected[1]["parts"]["hits"]["hits"][0]["_nested"]["offset"], 1);
    let body = json!({
        "query": query,
        "sort": "_id",
        "collapse": {"field": "seller", "inner_hits": {"name": "rows", "sort": "_id"}},
        "aggs": {"top": {"top_hits": {"sort": "_id"}}},
    });
    let grouped = search(&cluster, body)?;
    assert_eq!(children(&grouped["hits"]["hits"][0]["inner_hits"]["rows"]), expected);
    assert_eq!(children(&grouped["aggregations"]["top"]), expected);
    Ok(())
}

#[test]
fn an_inferred_keyword_has_texts_of_any_length() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE pages (id bigint PRIMARY KEY, url text);
         INSERT INTO pages VALUES (1, '/'), (2, repeat('/', 257)), (3, repeat('/', 100000));
         SELECT snapdex.create_index('pages', '{}')",
    )?;
    for length in [1, 257, 100_000] {
        let body = json!({"query": {"term": {"url.keyword": "/".repeat(length)}}});
        assert_eq!(sql.checked_search("pages", &body.to_string())?["hits"]["total"]["value"], 1);
    }
    Ok(())
}

#[test]
fn a_key_or_an_address_may_be_spelt_as_sql_takes_it() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE EXTENSION citext")?;
    let mappings = json!({"collation": "C", "properties": {"k": {"type": "keyword"}}});
    for (table, kind, stored, spelt) in [
        ("a", "char(8)", "AB1", "AB1     "),
        ("b", "inet", "10.0.0.1", "10.0.0.1/32"),
        ("c", "inet", "10.0.0.1", "010.000.000.001"),
        ("d", "cidr", "192.168.1.0/24", "192.168.1/24"),
        ("e", "cidr", "10.0.0.0/8", "10/8"),
        ("f", "citext", "Ann@x", "ann@X"),
    ] {
        sql.run(&format!(
            "CREATE TABLE {table} (k {kind} PRIMARY KEY); INSERT INTO {table} VALUES ('{stored}');
             SELECT snapdex.create_index('{table}', '{}')",
            json!({"mappings": mappings})
        ))?;
        assert_eq!(sql.value(&format!("SELECT count(*) FROM {table} WHERE k = '{spelt}'"))?, "1");
        for query in [
            json!({"ids": {"values": [spelt]}}),
            json!({"query_string": {"query": format!("_id:\"{spelt}\"")}}),
            json!({"term": {"k": spelt}}),
        ] {
            let response = sql.search(table, &json!({"query": query}).to_string())?;
            assert_eq!(ids(&response), [stored], "{query}");
        }
    }
    Ok(())
}

#[test]
fn a_point_that_is_no_place_is_listed_as_ignored() -> Result<()> {
    let rows = "(1, point(151.2, -33.9)), (2, point(-33.9, 151.2))";
    let fields = json!({"place": {"type": "geo_point"}});
    let cluster = start(Cluster::options(), "place point", rows, fields)?;
    let response = search(&cluster, json!({"query": {"exists": {"field": "_ignored"}}}))?;
    assert_eq!(ids(&response), ["2"]);
    assert_eq!(response["hits"]["hits"][0]["_ignored"], json!(["place"]));
    Ok(())
}
