//! At a pin or a token, names, aliases and patterns mean the indexes that they meant at its snapshot.

use anyhow::Result;
use serde_json::json;
use snapdex_protocol::Credential;
use snapdex_tests::{Cluster, Http, Sql, secret, wait_for};

use crate::postgres::{assert_fails, prevent_catalogue_handover, restart_relay};

const IN_SALES: &str = r#"{"aliases": {"sales": {}}}"#;

/// Creates a table with this many rows, and an index with the alias `sales`.
fn add_member(sql: &mut Sql, table: &str, rows: u64) -> Result<()> {
    let values = Vec::from_iter((0..rows).map(|id| format!("({id})"))).join(", ");
    sql.run(&format!("CREATE TABLE {table} (id bigint PRIMARY KEY)"))?;
    sql.run(&format!("INSERT INTO {table} VALUES {values}"))?;
    sql.run(&format!("SELECT snapdex.create_index('{table}', '{IN_SALES}')")).map(drop)
}

/// The count at a token, or the status with which it is refused.
fn count(http: &Http, names: &str, token: &str) -> Result<Result<u64, u16>> {
    let response =
        http.post(&format!("/{names}/_count"), &json!({"pit": {"id": token}}).to_string())?;
    Ok(response.json()?["count"].as_u64().ok_or(response.status))
}

fn with_search_key(cluster: &Cluster) -> Http {
    let key = format!("Bearer {}", secret().derive(Credential::SearchKey));
    cluster.http(0).with_headers(&[("authorization", &key)])
}

/// Returns a pin at which `sales` has a member that has been dropped.
fn members_come_and_go(cluster: &Cluster) -> Result<String> {
    let mut sql = cluster.sql()?;
    let http = cluster.http(0);
    add_member(&mut sql, "sales_a", 1)?;
    add_member(&mut sql, "sales_b", 2)?;
    add_member(&mut sql, "sales_c", 4)?;
    let pin = http.pin("sales")?;
    let mut report = cluster.sql()?;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM sales_c")?;

    add_member(&mut sql, "sales_d", 8)?;
    assert_eq!([count(&http, "sales", &pin)?, count(&http, "sales_*", &pin)?], [Ok(7); 2]);
    sql.run("SELECT snapdex.drop_index('sales_b')")?;
    let token = report.value("SELECT snapdex.snapshot()")?;
    for at in [&pin, &token] {
        for names in ["sales", "sales_*", "sales_d"] {
            assert_eq!(count(&http, names, at)?, Err(404), "{names}");
        }
        assert_eq!(count(&http, "sales_*,-sales_b", at)?, Ok(5));
    }

    let later = http.pin("sales")?;
    sql.run(r#"SELECT snapdex.rebuild_index('sales_d', '{"aliases": {"archive": {}}}')"#)?;
    // The new generation can answer only if nothing at all has committed between the pin and its backfill.
    assert!(matches!(count(&http, "sales", &later)?, Ok(13) | Err(404)));
    assert_eq!(count(&http, "archive", &later)?, Err(404));
    assert_eq!(http.get("/sales/_count")?.ok()?["count"], 5);
    Ok(pin)
}

#[test]
fn members_come_and_go_with_the_extension() -> Result<()> {
    members_come_and_go(&Cluster::options().nodes(1).postgres().start()?).map(drop)
}

#[test]
fn members_come_and_go_on_the_stand_in() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    let pin = members_come_and_go(&cluster)?;
    cluster.kill("store-1")?;
    cluster.restart("store-1")?;
    let http = cluster.http(0);
    wait_for("a search", || http.search("sales", "{}"))?;
    assert_eq!(count(&http, "sales", &pin)?, Err(404));
    assert_eq!(count(&http, "sales_*,-sales_b", &pin)?, Ok(5));
    Ok(())
}

#[test]
fn hits_keep_their_indexs_name_through_renames() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    let http = cluster.http(0);
    add_member(&mut sql, "live", 4)?;
    let scroll = http.post("/live/_search?scroll=5m&size=2", "{}")?.ok()?["_scroll_id"].take();
    let pinned = json!({"pit": {"id": http.pin("live")?}});
    sql.run("ALTER TABLE live RENAME TO backup")?;
    sql.run("ALTER TABLE backup RENAME TO live")?;
    for (path, body) in [("/_search", pinned), ("/_search/scroll", json!({"scroll_id": scroll}))] {
        assert_eq!(http.post(path, &body.to_string())?.ok()?["hits"]["hits"][0]["_index"], "live");
    }
    Ok(())
}

#[test]
fn a_key_reads_only_what_it_could_at_the_snapshot() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    let admin = cluster.http(0);
    for table in ["public_a", "staging", "secured"] {
        add_member(&mut sql, table, 2)?;
    }
    sql.run("BEGIN; ALTER TABLE secured ENABLE ROW LEVEL SECURITY")?;
    let token = sql.value("SELECT snapdex.snapshot()")?;
    assert_eq!(count(&with_search_key(&cluster), "secured", &token)?, Err(403));
    assert_eq!(count(&admin, "secured", &token)?, Ok(2));
    sql.run("COMMIT")?;

    let pin = admin.pin("public_a")?;
    sql.run(
        "ALTER TABLE secured DISABLE ROW LEVEL SECURITY; ALTER TABLE staging RENAME TO public_b",
    )?;
    assert_eq!(count(&with_search_key(&cluster), "secured", &pin)?, Err(403));
    let issued = admin.request("PUT", "/_keys/page", r#"{"indexes": ["public_*"]}"#)?.ok()?;
    let key = format!("Bearer {}", issued["key"].as_str().unwrap());
    let page = admin.with_headers(&[("authorization", &key)]);
    assert_eq!(count(&page, "public_*", &pin)?, Ok(2));
    assert_eq!(count(&page, "public_b", &pin)?, Err(403));
    Ok(())
}

#[test]
fn no_pattern_is_answered_while_a_catalogue_cannot_be_read() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    let http = cluster.http(0);
    sql.run("CREATE DATABASE shop")?;
    let mut shop = Sql::connect(&format!("{} dbname=shop", cluster.connection_string()))?;
    shop.run("CREATE EXTENSION snapdex")?;
    add_member(&mut sql, "first", 1)?;
    add_member(&mut shop, "second", 2)?;
    prevent_catalogue_handover(&cluster)?;
    shop.run("BEGIN; REINDEX TABLE pg_class")?;
    restart_relay(&mut sql)?;
    assert_eq!(wait_for("a search", || http.get("/sales/_count")?.ok())?["count"], 1);
    assert_eq!(http.get("/*sales/_count?timeout=1s")?.status, 503);
    shop.run("COMMIT")?;
    assert_eq!(wait_for("a search", || http.get("/*sales/_count")?.ok())?["count"], 3);
    Ok(())
}

#[test]
fn a_token_refuses_a_name_that_its_sql_takes_for_another_table() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    add_member(&mut sql, "live", 1)?;
    add_member(&mut sql, "fresh", 2)?;
    let mut report = cluster.sql()?;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    let before = report.value("SELECT snapdex.snapshot()")?;
    sql.run("BEGIN; ALTER TABLE live RENAME TO former; ALTER TABLE fresh RENAME TO live")?;
    assert_eq!(
        count(&cluster.http(0), "live", &sql.value("SELECT snapdex.snapshot()")?)?,
        Err(404)
    );
    sql.run("COMMIT")?;
    assert_eq!(report.value("SELECT count(*) FROM live")?, "2");
    for token in [before, report.value("SELECT snapdex.snapshot()")?] {
        assert_eq!(count(&cluster.http(0), "live", &token)?, Err(404));
    }
    Ok(())
}

#[test]
fn a_token_answers_to_no_name_that_its_table_has_lost() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    let http = cluster.http(0);
    add_member(&mut sql, "live", 1)?;
    let counts = |token: &str| {
        ["live", "live,sales", "former", "sales"]
            .iter()
            .map(|name| count(&http, name, token))
            .collect::<Result<Vec<_>>>()
    };
    let expected = [Err(404), Err(404), Ok(1), Ok(1)];
    let mut report = cluster.sql()?;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    let token = report.value("SELECT snapdex.snapshot()")?;
    sql.run("BEGIN; ALTER TABLE live RENAME TO former; CREATE TABLE live ()")?;
    assert_eq!(counts(&sql.value("SELECT snapdex.snapshot()")?)?, expected);
    assert_eq!(count(&http, "live", &token)?, Ok(1));
    sql.run("COMMIT")?;
    assert_eq!(counts(&token)?, expected);
    let hits = http.search("former", &json!({"pit": {"id": token}}).to_string())?;
    assert_eq!(hits["hits"]["total"]["value"], 1);
    Ok(())
}

#[test]
fn a_new_relay_gives_no_token_whose_names_it_cannot_tell() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    add_member(&mut sql, "first", 1)?;
    add_member(&mut sql, "second", 2)?;
    let begin = || -> Result<Sql> {
        let mut report = cluster.sql()?;
        report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
        Ok(report)
    };
    let mut earlier = begin()?;
    sql.run("SELECT snapdex.drop_index('first')")?;
    let mut later = begin()?;
    sql.run("CREATE TABLE unrelated ()")?;
    restart_relay(&mut sql)?;
    wait_for("a search", || cluster.http(0).search("sales", "{}"))?;
    assert_fails(earlier.value("SELECT snapdex.snapshot()"), "72000", "an index has changed");
    assert_eq!(
        count(&cluster.http(0), "sales", &later.value("SELECT snapdex.snapshot()")?)?,
        Ok(2)
    );
    Ok(())
}
