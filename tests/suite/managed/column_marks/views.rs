//! A view that is made anew takes an index over only with the same query, of the same columns.

use super::*;

fn with_base() -> Result<Cluster> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    cluster.sql()?.run("DROP FUNCTION snapdex.scan")?;
    Table::create(&cluster, "base", "note public state spare")?;
    Ok(cluster)
}

/// Makes the view `shown` anew, and indexes its column `note`.
fn index_view<'a>(cluster: &'a Cluster, query: &str) -> Result<Table<'a>> {
    cluster.sql()?.run(&format!("DROP VIEW IF EXISTS shown; CREATE VIEW shown AS {query}"))?;
    let view = Table { cluster, name: "shown" };
    view.index("note")?;
    Ok(view)
}

/// Dumps the view with its table.
fn dump_both(cluster: &Cluster, file: &str) -> Result<()> {
    run(cluster, &format!(r#"pg_dump --clean -t base -t shown "$DB" -f {file}"#))
}

#[test]
fn another_query_shows_nothing() -> Result<()> {
    let cluster = with_base()?;
    let query = "SELECT id, lower(public) AS note FROM base WHERE note <> ''";
    let others = [
        query.replace("public", "note"),
        query.replace("<>", "="),
        query.replace("WHERE note <> ''", ""),
    ];
    for (file, other) in others.iter().enumerate() {
        index_view(&cluster, other)?.dump(&format!("{file}.sql"))?;
    }
    let view = index_view(&cluster, query)?;
    view.dump("fresh")?;
    for file in 0..others.len() {
        view.restore(&format!("{file}.sql"))?;
        view.expect_refusal_for("another query")?;
    }
    view.restore("fresh")?;
    view.expect("note", "public")?;

    // A migration may go on in the session that has run its dumped baseline.
    cluster.sql()?.run(&format!(
        "SET check_function_bodies = false; SET row_security = off; DROP VIEW shown; CREATE VIEW shown AS {}",
        others[2]
    ))?;
    view.expect_refusal_for("another query")
}

#[test]
fn the_same_query_of_other_columns_shows_nothing() -> Result<()> {
    let cluster = with_base()?;
    let base = Table { cluster: &cluster, name: "base" };
    let query = "SELECT id, note FROM base WHERE state <> ''";
    index_view(&cluster, query)?;
    dump_both(&cluster, "older")?;
    base.swap("state", "spare")?;
    let view = index_view(&cluster, query)?;
    view.restore("older")?;
    view.expect_refusal_for("[public.base.state]")?;

    index_view(&cluster, "SELECT id, to_jsonb(base)::text AS note FROM base")?;
    dump_both(&cluster, "wider")?;
    base.alter(&["DROP spare"])?;
    view.restore("wider")?;
    view.expect_refusal_for("also reads [public.base.spare]")
}

fn expect_refusal_of_the_older_function(older: &str, newer: &str, name: &str) -> Result<()> {
    let cluster = with_base()?;
    let mut sql = cluster.sql()?;
    let dump = |file| run(&cluster, &format!(r#"pg_dump -Fc -n public "$DB" -f {file}"#));
    let restore = |file| run(&cluster, &format!(r#"pg_restore --clean -n public -d "$DB" {file}"#));
    sql.run(&format!("CREATE FUNCTION is_listed{older}"))?;
    let view = index_view(&cluster, "SELECT id, note FROM base WHERE is_listed(state)")?;
    dump("older")?;
    sql.run(&format!("CREATE OR REPLACE FUNCTION is_listed{newer}"))?;
    dump("fresh")?;
    restore("older")?;
    view.expect_refusal_for(&format!("public.is_listed({name}) has another body"))?;
    restore("fresh")?;
    view.expect("note", "note")
}

#[test]
fn the_same_query_with_another_function_shows_nothing() -> Result<()> {
    let with = |body| format!("(text) RETURNS bool IMMUTABLE RETURN {body}");
    expect_refusal_of_the_older_function(&with("true"), &with("$1 <> ''"), "pg_catalog.text")
}

#[test]
fn the_same_function_with_another_default_shows_nothing() -> Result<()> {
    let with = |it| format!("(text, bool = {it}) RETURNS bool IMMUTABLE RETURN $1 <> '' OR $2");
    expect_refusal_of_the_older_function(&with(true), &with(false), "pg_catalog.text,boolean")
}

#[test]
fn the_same_function_without_strictness_shows_nothing() -> Result<()> {
    let with = |it| format!("(text) RETURNS bool IMMUTABLE {it} RETURN coalesce($1, '') <> '-'");
    expect_refusal_of_the_older_function(&with(""), &with("STRICT"), "pg_catalog.text")
}

#[test]
fn a_fresh_dump_needs_no_body() -> Result<()> {
    let cluster = with_base()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE FUNCTION shout(text) RETURNS text IMMUTABLE RETURN upper($1); ALTER TABLE base ALTER state TYPE varchar(9)",
    )?;
    // PostgreSQL prints both conditions otherwise once it has read them from a dump.
    let view = index_view(
        &cluster,
        "SELECT id, shout(public) AS note FROM base WHERE id BETWEEN 0 AND 9 AND state IN ('state', 'other')",
    )?;
    view.dump("first")?;
    for file in ["first", "first"] {
        view.restore(file)?;
        view.expect("note", "PUBLIC")?;
    }
    for migration in [
        "ALTER FUNCTION shout RENAME TO yell",
        "ALTER TABLE base RENAME state TO status",
        "ALTER VIEW shown RENAME id TO number",
    ] {
        sql.run(migration)?;
        dump_both(&cluster, "fresh")?;
        view.restore("fresh")?;
        view.expect("note", "PUBLIC")?;
    }
    sql.run("ALTER FUNCTION yell RENAME TO shout")?;
    sql.run("CREATE DATABASE whole")?;
    run(&cluster, r#"pg_dump "$DB" | psql -Xq -v ON_ERROR_STOP=1 "$DB dbname=whole""#)?;
    Table { cluster: &cluster, name: "whole.shown" }.expect("note", "PUBLIC")
}

#[test]
fn a_renaming_after_the_takeover_is_followed() -> Result<()> {
    let cluster = with_base()?;
    let view = index_view(&cluster, "SELECT id, public AS note, note AS other FROM base")?;
    view.dump("dump")?;
    let swap =
        "RESET ALL; ALTER VIEW shown RENAME note TO title; ALTER VIEW shown RENAME other TO note";
    run(&cluster, &format!(r#"psql -Xq1 -v ON_ERROR_STOP=1 "$DB" -f dump -c '{swap}'"#))?;
    view.expect("title", "public")
}

#[test]
fn a_definition_from_another_dump_than_its_view_is_compared_too() -> Result<()> {
    let cluster = with_base()?;
    let query = "SELECT id, note FROM base";
    index_view(&cluster, query)?;
    run(&cluster, r#"pg_dump --schema-only "$DB" -f older"#)?;
    index_view(&cluster, &format!("{query} WHERE state <> ''"))?;
    cluster.sql()?.run("CREATE TABLE later (id int)")?;
    run(&cluster, r#"pg_dump -Fc "$DB" -f full"#)?;
    for (database, restore) in [
        ("serial", r#"pg_restore --data-only -d "$it" full"#),
        ("parallel", r#"pg_restore --data-only --jobs 2 -d "$it" full"#),
        (
            "plain",
            r#"psql -Xqc 'DROP TABLE later' "$it"; pg_restore -f - full | psql -Xq "$it" 2>/dev/null"#,
        ),
    ] {
        cluster.sql()?.run(&format!("CREATE DATABASE {database}"))?;
        let older = r#"psql -Xq "$it" -c 'CREATE TABLE later (id int)' -f older"#;
        run(&cluster, &format!(r#"it="$DB dbname={database}"; {older}; {restore}"#))?;
        let rebuilt = connect(&cluster, database)?.run("SELECT snapdex.rebuild_index('shown')");
        assert_fails(rebuilt, "22023", "another query");
    }
    Ok(())
}

#[test]
fn a_fresh_dump_needs_no_body_in_whatever_sessions_it_is_restored() -> Result<()> {
    let cluster = with_base()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE FUNCTION shout(text) RETURNS text IMMUTABLE RETURN upper($1)")?;
    index_view(&cluster, "SELECT id, shout(note) AS note FROM base WHERE state <> ''")?;
    for (number, migration) in [
        "ALTER FUNCTION shout RENAME TO yell",
        "ALTER TABLE base RENAME state TO status",
        "CREATE OR REPLACE VIEW shown AS SELECT id, yell(note) AS note, spare FROM base WHERE status <> ''",
        "CREATE SCHEMA moved; ALTER TABLE base SET SCHEMA moved",
    ]
    .into_iter()
    .enumerate()
    {
        sql.run(migration)?;
        run(&cluster, r#"pg_dump -Fc "$DB" -f full"#)?;
        for (name, runs) in [("split", "--schema-only --data-only"), ("parallel", "--jobs=2")] {
            let database = format!("{name}{number}");
            sql.run(&format!("CREATE DATABASE {database}"))?;
            run(&cluster, &format!(r#"for it in {runs}; do pg_restore $it -d "$DB dbname={database}" full; done"#))?;
            Table { cluster: &cluster, name: &format!("{database}.shown") }.expect("note", "NOTE")?;
        }
    }
    Ok(())
}
