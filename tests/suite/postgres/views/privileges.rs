//! A search of a view is allowed just when a `SELECT` of it is.

use anyhow::Result;
use snapdex_protocol::Credential;
use snapdex_tests::{secret, sqlstate, wait_for};

use super::{CATALOGUE, SHARDS, create_indexed_view, expect_same_rows, with_shop};
use crate::postgres::assert_fails;

#[test]
fn a_search_needs_what_a_select_does() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    sql.run(
        "CREATE ROLE reader; CREATE ROLE keeper;
         CREATE FUNCTION unseal(text) RETURNS text IMMUTABLE RETURN $1;
         CREATE FUNCTION f(text) RETURNS text IMMUTABLE RETURN unseal($1)",
    )?;
    create_indexed_view(
        &mut sql,
        "v",
        &CATALOGUE.replace("l.title,", "f(l.title) AS title,"),
        SHARDS,
    )?;
    let mut reader = cluster.sql()?;
    reader.run("SET ROLE reader")?;
    for (command, is_allowed) in [
        ("SELECT", false),
        ("GRANT SELECT ON v TO reader", true),
        ("REVOKE EXECUTE ON FUNCTION f FROM PUBLIC", false),
        ("GRANT EXECUTE ON FUNCTION f TO reader", true),
        ("REVOKE EXECUTE ON FUNCTION unseal FROM PUBLIC", false),
        ("ALTER FUNCTION f SECURITY DEFINER", true),
        ("ALTER VIEW v OWNER TO keeper", false),
        ("GRANT SELECT ON ALL TABLES IN SCHEMA public TO keeper", true),
        ("ALTER VIEW v SET (security_invoker)", false),
        ("GRANT SELECT ON listings, sellers, countries, variants, listing_tags TO reader", false),
        ("GRANT SELECT (id, name) ON tags TO reader", true),
        ("ALTER TABLE listings ENABLE ROW LEVEL SECURITY", true),
        ("CREATE POLICY cheap ON listings USING (price < 20 AND id <> 3)", true),
    ] {
        sql.run(command)?;
        assert_eq!(reader.run("TABLE v").is_ok(), is_allowed, "{command}");
        match reader.search("v", "{}") {
            Ok(_) if is_allowed => expect_same_rows(&mut reader, "v")?,
            outcome => assert!(
                !is_allowed && outcome.as_ref().err().and_then(sqlstate) == Some("42501"),
                "{command}: {outcome:?}"
            ),
        }
    }
    for command in [
        "ALTER VIEW v RESET (security_invoker)",
        "ALTER VIEW v SET (security_invoker); ALTER TABLE countries ENABLE ROW LEVEL SECURITY",
        "ALTER TABLE listings DISABLE ROW LEVEL SECURITY",
    ] {
        sql.run(command)?;
        assert_fails(reader.search("v", "{}"), "0A000", "row-level security");
    }
    expect_same_rows(&mut sql, "v")
}

#[test]
fn the_search_key_is_refused_if_only_an_unmapped_column_reads_a_protected_table() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    let query =
        "SELECT id, title, ARRAY(SELECT id FROM variants WHERE listing_id = l.id) FROM listings l";
    create_indexed_view(
        &mut sql,
        "v",
        query,
        r#"{"mappings": {"properties": {"title": {"type": "text"}}}}"#,
    )?;
    let search_key = format!("Bearer {}", secret().derive(Credential::SearchKey));
    let searcher = cluster.http(0).with_headers(&[("authorization", &search_key)]);
    for (switch, status) in [("ENABLE", 403), ("DISABLE", 200)] {
        sql.run(&format!("ALTER TABLE variants {switch} ROW LEVEL SECURITY"))?;
        assert_eq!(searcher.get("/v/_search")?.status, status);
    }
    Ok(())
}

#[test]
fn expressions_are_chosen_by_and_run_as_the_tables_owner() -> Result<()> {
    let (_cluster, mut sql) = with_shop()?;
    sql.run(
        "CREATE ROLE keeper; GRANT CREATE ON SCHEMA public TO keeper; GRANT ALL ON sellers TO keeper;
         CREATE FUNCTION role_name(int) RETURNS name IMMUTABLE LANGUAGE internal AS 'current_user';
         CREATE FUNCTION setting(text, int) RETURNS text IMMUTABLE LANGUAGE internal AS 'show_config_by_name';
         CREATE FUNCTION who(int) RETURNS text IMMUTABLE
             RETURN role_name($1) || ' ' || setting('search_path', $1);
         SET ROLE keeper",
    )?;
    let query = "SELECT id, who(id) FROM sellers";
    // Reading this view would evaluate its default.
    let failing =
        "SELECT id, coalesce((SELECT id FROM tags WHERE id = s.id), 1 / 0) AS tag FROM sellers s";
    for query in [query, failing] {
        assert_fails(create_indexed_view(&mut sql, "v", query, SHARDS), "42501", "does not own");
    }
    sql.run("RESET ROLE; ALTER TABLE sellers OWNER TO keeper; SET ROLE keeper")?;
    create_indexed_view(&mut sql, "v", query, SHARDS)?;
    sql.run("RESET ROLE; INSERT INTO sellers VALUES (9)")?;
    let found = sql.search("v", r#"{"query": {"term": {"id": 9}}}"#)?;
    assert_eq!(found["hits"]["hits"][0]["_source"]["who"], "keeper pg_catalog, pg_temp");
    Ok(())
}

#[test]
fn an_oversized_document_is_named_only_to_those_who_may_see_every_row() -> Result<()> {
    let (cluster, mut sql) = with_shop()?;
    let query =
        "SELECT id, (SELECT jsonb_agg(size ORDER BY id) FROM variants WHERE listing_id = l.id)
        FROM listings l";
    create_indexed_view(&mut sql, "v", query, SHARDS)?;
    sql.run(
        "CREATE ROLE reader IN ROLE pg_read_all_data; ALTER VIEW v SET (security_invoker);
         ALTER TABLE listings ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON listings USING (id <> 16)",
    )?;
    sql.run("INSERT INTO variants SELECT n, '', repeat('x', 1 << 20), 0, 17 FROM generate_series(101, 133) n")?;
    let mut reader = cluster.sql()?;
    reader.run("SET ROLE reader")?;
    for (session, words) in [(&mut sql, "document [17]"), (&mut reader, "document [whose id")] {
        let outcome = wait_for("the assembly", || match session.search("v", "{}") {
            Err(error) if sqlstate(&error) == Some("57014") => Err(error),
            outcome => Ok(outcome),
        })?;
        assert_fails(outcome, "22023", words);
    }
    // A document that a policy hides makes no difference to the reader at all.
    sql.run("ALTER POLICY p ON listings USING (id <> 17)")?;
    let total = wait_for("a search", || reader.search("v", "{}"))?["hits"]["total"]["value"].take();
    assert_eq!(total.to_string(), reader.value("SELECT count(*) FROM v")?);
    sql.run("DELETE FROM variants WHERE id > 100")?;
    expect_same_rows(&mut sql, "v")
}
