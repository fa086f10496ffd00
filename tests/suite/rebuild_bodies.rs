//! A rebuild keeps whatever its body leaves out, so it never shows a column that was not mapped.

use anyhow::Result;
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Options, Sql, wait_for};

use crate::command_line::printed;
use crate::managed::restores::await_upkeep;
use crate::postgres::assert_fails;
use crate::postgres::dumps::shell;
use crate::sample_table::expect_state;

const CONNECTOR: &str = "connector-1";

fn call(function: &str, body: &Value) -> String {
    format!("SELECT snapdex.{function}('people', '{body}');")
}

fn build(cluster: &Cluster, statements: &str) -> Result<()> {
    let mut sql = cluster.sql()?;
    sql.run(statements)?;
    if cluster.connector().is_some() {
        sql.run("SELECT snapdex.wait_for_index('people')")?;
    }
    Ok(())
}

fn rebuild(cluster: &Cluster, body: &Value) -> Result<()> {
    build(cluster, &call("rebuild_index", body))
}

fn first_body() -> Value {
    json!({
        "settings": {"number_of_shards": 3, "number_of_replicas": 0,
            "analysis": {"analyzer": {"stems": {"type": "english"}}}},
        "aliases": {"staff": {}},
        "mappings": {"properties": {
            "name": {"type": "text", "analyzer": "stems", "copy_to": "everything"},
            "everything": {"type": "text"}}},
    })
}

fn with_people(options: Options) -> Result<(Cluster, Sql)> {
    let cluster = options.nodes(1).start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE people (id bigint PRIMARY KEY, name text, town text, password_hash text);
         INSERT INTO people VALUES (1, 'walkers', 'Ely', 'secret')",
    )?;
    build(&cluster, &call("create_index", &first_body()))?;
    Ok((cluster, sql))
}

/// The number of shards and the row, as a search that needs the alias and the analyser finds them.
fn found(cluster: &Cluster, field: &str) -> Result<(Value, Value)> {
    let body = json!({"query": {"match": {field: "walker"}}}).to_string();
    let response = wait_for("an answer", || cluster.http(0).search("staff", &body))?;
    Ok((response["_shards"]["total"].clone(), response["hits"]["hits"][0]["_source"].clone()))
}

fn keeps_what_is_left_out(cluster: &Cluster, sql: &mut Sql) -> Result<()> {
    let only_name = json!({"name": "walkers"});
    expect_state(sql.run("SELECT snapdex.rebuild_index('people', '')"), "22023")?;
    rebuild(cluster, &json!({"settings": {"index.number_of_shards": 2}}))?;
    assert_eq!(found(cluster, "name")?, (json!(2), only_name.clone()));

    let file = cluster.dir().join("body.json");
    std::fs::write(
        &file,
        r#"{"aliases": {"staff": {}, "team": {}}, "mappings": {"collation": "C"}}"#,
    )?;
    printed(cluster.command(&["rebuild", "people", "--body", &file.display().to_string()])?)?;
    assert_eq!(found(cluster, "name")?, (json!(2), only_name));

    let mut mappings = first_body()["mappings"].take();
    mappings["properties"]["town"] = json!({"type": "keyword"});
    let wider = call("rebuild_index", &json!({"mappings": mappings}));
    build(cluster, &format!("BEGIN; {wider} {} COMMIT", call("rebuild_index", &json!({}))))?;
    assert_eq!(found(cluster, "name")?, (json!(2), json!({"name": "walkers", "town": "Ely"})));
    assert_eq!(cluster.http(0).get("/team/_count")?.ok()?["count"], 1);

    let excluding = |name: &str| json!({"mappings": {"_source": {"excludes": [name]}}});
    expect_state(rebuild(cluster, &excluding("twon")), "22023")?;
    rebuild(cluster, &excluding("town"))?;
    mappings["properties"]["id"] = json!({"type": "long"});
    rebuild(cluster, &json!({"mappings": mappings}))?;
    assert_eq!(found(cluster, "name")?, (json!(2), json!({"name": "walkers", "id": 1})));

    rebuild(cluster, &json!({"mappings": first_body()["mappings"]}))?;
    rebuild(cluster, &json!({"mappings": {"_source": {"excludes": ["town", "pass*"]}}}))?;
    build(cluster, "SELECT snapdex.rebuild_index('people')")?;
    mappings["properties"]["password_hash"] = json!({"type": "keyword"});
    rebuild(cluster, &json!({"mappings": mappings}))?;
    assert_eq!(found(cluster, "name")?, (json!(2), json!({"name": "walkers", "id": 1})));

    rebuild(cluster, &json!({"mappings": first_body()["mappings"]}))?;
    expect_state(rebuild(cluster, &json!({"settings": {"number_of_shards": 0}})), "22023")?;
    rebuild(cluster, &json!({"settings": {"number_of_shards": null}}))?;
    assert_eq!(found(cluster, "name")?, (json!(1), json!({"name": "walkers"})));
    Ok(())
}

fn follows_renamed_columns(cluster: &Cluster) -> Result<()> {
    let renaming =
        "ALTER TABLE people RENAME name TO alias; ALTER TABLE people RENAME password_hash TO name;";
    let settings = json!({"settings": {"number_of_shards": 2, "routing_column": "town"}});
    build(cluster, &format!("{renaming} {}", call("rebuild_index", &settings)))?;
    assert_eq!(found(cluster, "alias")?, (json!(2), json!({"alias": "walkers"})));

    let usurping = "ALTER TABLE people RENAME name TO everything;";
    let outcome = build(cluster, &format!("{usurping} {}", call("rebuild_index", &json!({}))));
    let refusal = format!("{:?}", outcome.expect_err("the column was never mapped"));
    assert!(refusal.contains("[everything]"), "{refusal}");
    Ok(())
}

#[test]
fn the_stand_in_keeps_what_a_body_leaves_out() -> Result<()> {
    let (cluster, mut sql) = with_people(Cluster::options().stores(1))?;
    keeps_what_is_left_out(&cluster, &mut sql)
}

#[test]
fn the_extension_keeps_what_a_body_leaves_out() -> Result<()> {
    let (cluster, mut sql) = with_people(Cluster::options().postgres())?;
    keeps_what_is_left_out(&cluster, &mut sql)?;
    follows_renamed_columns(&cluster)
}

#[test]
fn the_connector_keeps_what_a_body_leaves_out() -> Result<()> {
    let (cluster, mut sql) = with_people(Cluster::options().managed())?;
    keeps_what_is_left_out(&cluster, &mut sql)?;
    follows_renamed_columns(&cluster)
}

#[test]
fn the_connector_merges_bodies_that_it_has_yet_to_build() -> Result<()> {
    let (cluster, mut sql) = with_people(Cluster::options().managed())?;
    cluster.kill(CONNECTOR)?;
    sql.run("SELECT snapdex.drop_index('people')")?;
    sql.run(&call("create_index", &first_body()))?;
    sql.run("ALTER TABLE people RENAME name TO alias; ALTER TABLE people RENAME town TO name")?;
    sql.run(&call("rebuild_index", &json!({"settings": {"number_of_shards": 2}})))?;
    sql.run(&call("rebuild_index", &json!({"settings": {"routing_column": "name"}})))?;
    sql.run("SELECT snapdex.rebuild_index('people')")?;
    cluster.restart(CONNECTOR)?;
    sql.run("SELECT snapdex.wait_for_index('people')")?;
    assert_eq!(found(&cluster, "alias")?, (json!(2), json!({"alias": "walkers"})));

    // A first body that is at fault gives way to one that has fields.
    let mut body = first_body();
    body["settings"]["no_such_setting"] = 1.into();
    sql.run("SELECT snapdex.drop_index('people'); ALTER TABLE people DROP name; ALTER TABLE people RENAME alias TO name")?;
    expect_state(build(&cluster, &call("create_index", &body)), "22023")?;
    expect_state(rebuild(&cluster, &json!({})), "22023")?;
    rebuild(&cluster, &first_body())?;
    assert_eq!(found(&cluster, "name")?, (json!(3), json!({"name": "walkers"})));
    Ok(())
}

fn asks_for_the_source_after_a_restore(options: Options) -> Result<()> {
    let (cluster, mut sql) = with_people(options)?;
    let mut mappings = first_body()["mappings"].take();
    mappings["properties"]["town"] = json!({"type": "keyword"});
    let fields_alone = json!({"mappings": mappings});
    mappings["_source"] = json!({"excludes": ["town"]});
    let hiding = json!({"mappings": mappings});
    rebuild(&cluster, &hiding)?;

    let dump = cluster.dir().join("dump").display().to_string();
    shell(&cluster, &format!(r#"pg_dump -Fc -t people "$DB" -f '{dump}'"#))?;
    sql.run("ALTER TABLE people RENAME town TO city")?;
    rebuild(&cluster, &json!({}))?;
    shell(&cluster, &format!(r#"pg_restore --clean --single-transaction -d "$DB" '{dump}'"#))?;
    if cluster.connector().is_some() {
        await_upkeep(&mut sql)?;
    }
    assert_fails(rebuild(&cluster, &fields_alone), "22023", "[_source]");
    rebuild(&cluster, &hiding)?;
    assert_eq!(found(&cluster, "name")?.1, json!({"name": "walkers"}));
    Ok(())
}

#[test]
fn the_extension_asks_for_the_source_after_a_restore() -> Result<()> {
    asks_for_the_source_after_a_restore(Cluster::options().postgres())
}

#[test]
fn the_connector_asks_for_the_source_after_a_restore() -> Result<()> {
    asks_for_the_source_after_a_restore(Cluster::options().managed())
}
