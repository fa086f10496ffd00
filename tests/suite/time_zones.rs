//! A search uses the database's edition of the rules of time zones.

use anyhow::Result;
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Options, wait_for};

/// Recent editions, or the ways in which they are built, differ in all but the last two.
const ZONES: [&str; 6] = [
    "America/Vancouver",
    "america/havana",
    "Africa/Casablanca",
    "Europe/Amsterdam",
    "Australia/Sydney",
    "Asia/Tokyo",
];

fn expect_the_local_times_of_sql(options: Options) -> Result<()> {
    let cluster = options.nodes(2).start()?;
    let mut sql = cluster.sql()?;
    for table in ["a", "b"] {
        sql.run(&format!(
            "CREATE TABLE {table} (id serial PRIMARY KEY, at timestamptz);
             INSERT INTO {table} (at) SELECT make_timestamptz(year, month, 5, 7, 30, 0, 'UTC')
             FROM unnest(ARRAY[1930, 2020, 2027, 2500]) year, generate_series(1, 12) month"
        ))?;
        let body = json!({"settings": {"number_of_shards": 2, "number_of_replicas": 0}});
        sql.run(&format!("SELECT snapdex.create_index('{table}', '{body}')"))?;
        if cluster.connector().is_some() {
            sql.run(&format!("SELECT snapdex.wait_for_index('{table}')"))?;
        }
    }
    let local_times = |answer: Value| {
        let buckets = answer["aggregations"]["at"]["buckets"].as_array().into_iter().flatten();
        Vec::from_iter(buckets.filter_map(|it| it["key_as_string"].as_str())).join(",")
    };
    for zone in ZONES {
        let expected = sql.value(&format!(
            "SELECT string_agg((at AT TIME ZONE '{zone}')::text, ',' ORDER BY at) FROM a"
        ))?;
        let terms =
            json!({"field": "at", "size": 99, "time_zone": zone, "format": "yyyy-MM-dd HH:mm:ss"});
        let body = json!({"aggs": {"at": {"terms": terms}}}).to_string();
        assert_eq!(local_times(sql.search("a", &body)?), expected, "{zone}");
        for indexes in ["a", "a", "a", "a,b"] {
            assert_eq!(local_times(cluster.http(0).search(indexes, &body)?), expected, "{zone}");
        }
        let bound = "2027-01-04T23:30:00";
        let range = json!({"range": {"at": {"lte": bound, "time_zone": zone}}});
        let wrapped =
            sql.value(&format!("SELECT translate(encode('{range}', 'base64'), E'\\n', '')"))?;
        let answer =
            sql.search("a", &json!({"query": {"wrapper": {"query": wrapped}}}).to_string())?;
        let count = format!("SELECT count(*) FROM a WHERE at AT TIME ZONE '{zone}' <= '{bound}'");
        assert_eq!(answer["hits"]["total"]["value"].to_string(), sql.value(&count)?, "{zone}");
    }
    Ok(())
}

#[test]
fn local_times_are_those_of_sql_with_the_extension() -> Result<()> {
    expect_the_local_times_of_sql(Cluster::options().postgres())
}

#[test]
fn local_times_are_those_of_sql_with_the_connector() -> Result<()> {
    expect_the_local_times_of_sql(Cluster::options().managed())
}

const ONE_ROW: &str = "CREATE TABLE t (id int PRIMARY KEY, at timestamptz); INSERT INTO t VALUES (1, '2020-01-04 23:30Z')";
const IN_PARIS: &str =
    r#"{"query": {"range": {"at": {"gte": "2020-01-05", "time_zone": "Europe/Paris"}}}}"#;

#[test]
fn a_standby_searches_in_a_zone_without_its_primary() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().standbys(1).start()?;
    let mut sql = cluster.sql_on("store-1")?;
    sql.run(ONE_ROW)?;
    sql.run("SELECT snapdex.create_index('t')")?;
    let mut standby = cluster.sql_on("store-2")?;
    wait_for("the standby to answer", || standby.search("t", "{}"))?;
    cluster.kill("store-1")?;
    assert_eq!(standby.search("t", IN_PARIS)?["hits"]["total"]["value"], 1);
    let cities = "Rome Oslo Riga Kyiv Sofia Malta Minsk Vaduz Berlin Dublin Lisbon London";
    let in_city = |city| {
        let body: serde_json::Value = serde_json::from_str(&IN_PARIS.replace("Paris", city))?;
        Ok(body["query"].clone())
    };
    let all = cities.split(' ').map(in_city).collect::<Result<Vec<_>>>()?;
    let body = serde_json::json!({"query": {"bool": {"should": all}}}).to_string();
    assert_eq!(standby.search("t", &body)?["hits"]["total"]["value"], 1);
    Ok(())
}

#[test]
fn the_connector_needs_no_new_session_for_a_zone() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    sql.run(ONE_ROW)?;
    sql.run("SELECT snapdex.create_index('t')")?;
    sql.run("SELECT snapdex.wait_for_index('t')")?;
    let role = sql.value("SELECT nspowner::regrole FROM pg_namespace WHERE nspname = 'snapdex'")?;
    cluster.administrator("store-1")?.run(&format!("ALTER ROLE {role} CONNECTION LIMIT 0"))?;
    assert_eq!(cluster.http(0).search("t", IN_PARIS)?["hits"]["total"]["value"], 1);
    Ok(())
}

#[test]
fn a_search_does_not_queue_behind_all_the_zones_of_another() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    sql.run(ONE_ROW)?;
    sql.run("SELECT snapdex.create_index('t')")?;
    sql.run("SELECT snapdex.wait_for_index('t')")?;
    let many = sql.value(
        "SELECT json_build_object('query', json_build_object('bool', json_build_object('should', json_agg(
            format('{\"range\": {\"at\": {\"gte\": \"2020-01-05\", \"time_zone\": \"%s\"}}}', name)::json))))
         FROM pg_timezone_names WHERE name ~ '^(Africa|America|Asia|Pacific)/'",
    )?;
    let client = cluster.http(0);
    let other = std::thread::spawn(move || client.search("t", &many));
    let mut administrator = cluster.administrator("store-1")?;
    wait_for("the other search to read a zone", || {
        administrator.value("SELECT 1 FROM pg_stat_activity WHERE query ^@ 'SET LOCAL jit'")
    })?;
    assert_eq!(cluster.http(0).search("t", IN_PARIS)?["hits"]["total"]["value"], 1);
    let is_reading = "SELECT 1 FROM pg_stat_activity WHERE query ~ '^SET LOCAL jit.*timezone = .(Africa|America|Asia|Pacific)/'";
    wait_for("the other search to read a further zone", || {
        assert!(!other.is_finished(), "it has had all its turns first");
        administrator.value(is_reading)
    })
    .map(drop)
}
