//! `snapdex.hits` beyond one page, and bodies of each type, with the extension and with the connector.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Sql, sql_password};

use crate::postgres::assert_fails;

/// They take three pages.
const ROWS: u64 = 31_000;
/// A search of many rows may be slow on a busy machine.
const TIMEOUT: &str = "50s";
const INDEX: &str = r#"{"settings": {"number_of_shards": 3}, "mappings": {"properties": {
    "title": {"type": "text"}, "tenant": {"type": "long"}, "price": {"type": "long"},
    "serial": {"type": "long"}}}}"#;

fn with_items(cluster: &Cluster) -> Result<Sql> {
    let mut sql = cluster.sql()?;
    sql.run(&format!(
        "CREATE TABLE items (id bigint PRIMARY KEY, title text, tenant int, price int, serial int);
         INSERT INTO items SELECT n, CASE WHEN n % 10 = 0 THEN 'desk' ELSE 'lamp' END || repeat(' x', n % 3),
             n % 2, nullif(n % 7, 0), n FROM generate_series(1, {ROWS}) n"
    ))?;
    sql.run(&format!("SELECT snapdex.create_index('items', '{INDEX}'::jsonb)"))?;
    await_index(cluster, &mut sql)?;
    Ok(sql)
}

fn await_index(cluster: &Cluster, sql: &mut Sql) -> Result<()> {
    if cluster.connector().is_some() {
        sql.run("SELECT snapdex.wait_for_index('items')")?;
    }
    Ok(())
}

fn hits(mut body: Value) -> String {
    body["timeout"] = TIMEOUT.into();
    format!("snapdex.hits('items', '{body}')")
}

/// The search must give `count` rows: those that `clauses` select, in their order.
#[track_caller]
fn expect_hits(sql: &mut Sql, body: Value, clauses: &str, count: u64) -> Result<()> {
    let comparison = format!(
        "SELECT concat_ws(' ', cardinality(found), found = ARRAY(SELECT id FROM items {clauses}))
         FROM (SELECT ARRAY(SELECT key::bigint FROM {})) search (found)",
        hits(body)
    );
    assert_eq!(sql.value(&comparison)?, format!("{count} t"), "{comparison}");
    Ok(())
}

fn every_match_is_returned_in_order(sql: &mut Sql) -> Result<()> {
    sql.run("SET work_mem = '64kB'")?;
    expect_hits(sql, json!({}), "ORDER BY id", ROWS)?;
    // A shorter title scores higher.
    let lamps = json!({"query": {"match": {"title": "lamp"}}});
    expect_hits(sql, lamps.clone(), "WHERE title ^@ 'lamp' ORDER BY length(title), id", 27_900)?;
    let scores =
        format!("SELECT count(DISTINCT score) || ' ' || count(score) FROM {}", hits(lamps));
    assert_eq!(sql.value(&scores)?, "3 27900");

    let by_price = "ORDER BY price DESC NULLS LAST, id";
    let sort = json!({"price": "desc"});
    expect_hits(sql, json!({"sort": sort, "size": 1e19}), by_price, ROWS)?;
    let window = json!({"sort": sort, "from": 12_000, "size": 10_500});
    expect_hits(sql, window, &format!("{by_price} OFFSET 12000 LIMIT 10500"), 10_500)?;
    let after = json!({"sort": "price", "search_after": [2]});
    expect_hits(sql, after, "WHERE coalesce(price, 7) > 2 ORDER BY price, id", 22_142)?;
    expect_hits(sql, json!({"size": 10_000}), "ORDER BY id LIMIT 10000", 10_000)?;
    expect_hits(sql, json!({"size": 0}), "LIMIT 0", 0)?;

    // Without a seed, the order depends on the time, which must be the same for every page.
    let random = hits(json!({"query": {"function_score": {"random_score": {}}}}));
    let counts = format!("SELECT count(*) || ' ' || count(DISTINCT key) FROM {random}");
    assert_eq!(sql.value(&counts)?, format!("{ROWS} {ROWS}"));

    expect_hits(sql, json!({"collapse": {"field": "price"}}), "ORDER BY id LIMIT 7", 7)?;
    let groups = hits(json!({"collapse": {"field": "serial"}}));
    assert_fails(sql.run(&format!("SELECT FROM {groups}")), "22023", "with [collapse]");
    for body in ["nonsense", r#""size": 1}"#, r#"{"size": -1}"#, r#"{"hit_page": ""}"#] {
        assert_fails(sql.run(&format!("SELECT FROM snapdex.hits('items', '{body}')")), "22023", "");
    }
    let long = sql.search("items", r#"{"size": 10001}"#);
    assert_fails(long, "22023", "the limit is 10000");
    sql.run("RESET work_mem").map(drop)
}

fn every_page_has_the_statements_snapshot(cluster: &Cluster, sql: &mut Sql) -> Result<()> {
    let all = hits(json!({}));
    sql.run(&format!("BEGIN; DECLARE earlier CURSOR FOR SELECT count(*) FROM {all}"))?;
    cluster.sql()?.run("DELETE FROM items WHERE id > 30000")?;
    assert_eq!(sql.value("FETCH earlier")?, ROWS.to_string());
    sql.run("COMMIT")?;

    // This transaction sees twice the keys at which the first page ends.
    sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM items LIMIT 1")?;
    cluster.sql()?.run("DELETE FROM items WHERE id BETWEEN 9996 AND 10005")?;
    sql.run("INSERT INTO items SELECT * FROM items WHERE id BETWEEN 9996 AND 10005")?;
    expect_hits(sql, json!({}), "ORDER BY id", 30_010)?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    expect_hits(sql, json!({}), "ORDER BY id", 30_009)?;
    sql.run("ROLLBACK")?;

    let odd = hits(json!({"query": {"term": {"tenant": 1}}}));
    sql.run(&format!("UPDATE items SET price = -1 WHERE id IN (SELECT key::bigint FROM {odd})"))?;
    assert_eq!(sql.value("SELECT count(*) FROM items WHERE price = -1")?, "14995");
    Ok(())
}

fn a_body_may_have_any_type(cluster: &Cluster, sql: &mut Sql) -> Result<()> {
    let body = r#"'{"query": {"range": {"serial": {"lte": 12}}}}'"#;
    for cast in ["", "::text", "::varchar", "::json", "::jsonb"] {
        let both = format!(
            "SELECT count(*) || ' ' || (snapdex.search('items', $1{cast}) #>> '{{hits,total,value}}')
             FROM snapdex.hits('items', $1{cast})"
        );
        assert_eq!(sql.value(&both.replace("$1", body))?, "12 12", "{cast}");
        sql.run(&format!("DEALLOCATE ALL; PREPARE both_searches AS {both}"))?;
        assert_eq!(sql.value(&format!("EXECUTE both_searches({body})"))?, "12 12", "{cast}");
    }
    assert_eq!(sql.value("SELECT count(*) FROM snapdex.hits('items', NULL::jsonb)")?, "0");
    sql.run("DELETE FROM items WHERE id > 12")?;
    assert_eq!(sql.value("SELECT count(*) FROM snapdex.hits('items', ' { } ')")?, "12");
    for cast in ["json", "jsonb"] {
        let body = json!({"aliases": {cast: {}}});
        sql.run(&format!("SELECT snapdex.rebuild_index('items', '{body}'::{cast})"))?;
        await_index(cluster, sql)?;
        let counted = cluster.http(0).get(&format!("/{cast}/_count?timeout={TIMEOUT}"))?.ok()?;
        assert_eq!(counted["count"], 12);
    }
    Ok(())
}

fn run_the_sqlalchemy_example(cluster: &Cluster) -> Result<()> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let python = root.join("target/django/bin/python");
    ensure!(python.exists(), "SQLAlchemy is missing; run examples/django/check");
    let (host, port) = cluster.stores()[0].address.rsplit_once(':').context("no port")?;
    let mut example = Command::new(python);
    example.arg(root.join("examples/sqlalchemy/listings.py"));
    example.args(cluster.connector().map(|_| "--connector"));
    example.envs([("PGHOST", host), ("PGPORT", port)]).env("PGPASSWORD", sql_password());
    let output = example.envs(["PGUSER", "PGDATABASE"].map(|name| (name, "postgres"))).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let expected = "cheap lamps: 50\nbest: ['Brass lamp', 'Desk lamp']\nreduced: 151\n";
    assert_eq!(String::from_utf8(output.stdout)?, expected);
    Ok(())
}

/// Its first page would fuse only some of the matches, and yet not be full.
fn a_collapsed_hybrid_needs_a_depth(sql: &mut Sql) {
    let hybrid = json!({"hybrid": {"queries": [{"match": {"title": "lamp"}}]}});
    let search = hits(json!({"query": hybrid, "collapse": {"field": "price"}}));
    assert_fails(sql.run(&format!("SELECT * FROM {search}")), "22023", "[pagination_depth]");
}

fn check(cluster: &Cluster, sql: &mut Sql) -> Result<()> {
    every_match_is_returned_in_order(sql)?;
    a_collapsed_hybrid_needs_a_depth(sql);
    every_page_has_the_statements_snapshot(cluster, sql)?;
    a_body_may_have_any_type(cluster, sql)?;
    run_the_sqlalchemy_example(cluster)
}

#[test]
fn the_connector_returns_every_match() -> Result<()> {
    let cluster = Cluster::options().managed().start()?;
    check(&cluster, &mut with_items(&cluster)?)
}

#[test]
fn the_extension_returns_every_match() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    check(&cluster, &mut with_items(&cluster)?)
}

#[test]
fn every_page_obeys_policies_and_the_planner_has_an_estimate() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = with_items(&cluster)?;
    sql.run("ANALYZE items")?;
    for (body, rows) in [
        ("'{}'", ROWS),
        (r#"'{"size": 20}'::jsonb"#, 20),
        (r#"'{"query": {"term": {"tenant": 1}}}'::json"#, ROWS / 100),
    ] {
        let plan = sql.value(&format!("EXPLAIN SELECT * FROM snapdex.hits('items', {body})"))?;
        assert!(plan.contains(&format!(" rows={rows} ")), "{plan}");
    }
    sql.run(
        "CREATE ROLE clerk; GRANT SELECT ON items TO clerk; ALTER TABLE items ENABLE ROW LEVEL SECURITY;
         CREATE POLICY own ON items USING (tenant = 1)",
    )?;
    sql.run("SET ROLE clerk")?;
    expect_hits(&mut sql, json!({}), "ORDER BY id", ROWS / 2)
}

#[test]
fn revoking_rebuild_index_covers_alter_index() -> Result<()> {
    let cluster = Cluster::options().postgres().nodes(1).start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE items (id bigint PRIMARY KEY); CREATE ROLE owner; ALTER TABLE items OWNER TO owner")?;
    sql.run("SELECT snapdex.create_index('items', '{}')")?;
    sql.run(
        "REVOKE EXECUTE ON FUNCTION snapdex.rebuild_index(text, text) FROM PUBLIC; SET ROLE owner",
    )?;
    let call = sql.run(r#"SELECT snapdex.alter_index('items', '{"aliases": {"shop": {}}}')"#);
    assert_fails(call, "42501", "permission denied for function rebuild_index");
    Ok(())
}

#[test]
fn granting_a_function_covers_every_type_of_body() -> Result<()> {
    let cluster = Cluster::options().postgres().nodes(1).start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "DROP EXTENSION snapdex CASCADE; ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
         CREATE EXTENSION snapdex; CREATE TABLE items (id bigint PRIMARY KEY)",
    )?;
    sql.run("SELECT snapdex.create_index('items', '{}')")?;
    sql.run("CREATE ROLE clerk; GRANT SELECT ON items TO clerk; SET ROLE clerk")?;
    let search = "SELECT count(*) FROM snapdex.hits('items', '{}'::jsonb)";
    assert_fails(sql.run(search), "42501", "permission denied for function hits");
    sql.run(
        "RESET ROLE; GRANT EXECUTE ON FUNCTION snapdex.hits(text, text) TO clerk; SET ROLE clerk",
    )?;
    assert_eq!(sql.value(search)?, "0");
    Ok(())
}

#[test]
fn revoking_a_function_covers_every_type_of_body() -> Result<()> {
    let cluster = Cluster::options().postgres().nodes(1).start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE items (id bigint PRIMARY KEY); CREATE ROLE owner; ALTER TABLE items OWNER TO owner")?;
    sql.run("SELECT snapdex.create_index('items', '{}')")?;
    for function in ["create_index", "alter_index", "rebuild_index", "search", "hits"] {
        sql.run(&format!(
            "REVOKE EXECUTE ON FUNCTION snapdex.{function}(text, text) FROM PUBLIC; SET ROLE owner"
        ))?;
        for cast in ["text", "json", "jsonb"] {
            let call = sql.run(&format!("SELECT snapdex.{function}('items', '{{}}'::{cast})"));
            assert_fails(call, "42501", &format!("permission denied for function {function}"));
        }
        sql.run("RESET ROLE")?;
    }
    sql.run("GRANT EXECUTE ON FUNCTION snapdex.hits(text, text) TO owner; SET ROLE owner")?;
    assert_eq!(sql.value("SELECT count(*) FROM snapdex.hits('items', '{}'::jsonb)")?, "0");
    Ok(())
}
