//! An index keeps its definition and its names through failed rebuilds, dumps and restores.

use super::*;
use crate::postgres::dumps::shell;

fn rebuild(sql: &mut Sql, body: &Value) -> Result<()> {
    sql.run(&format!("SELECT snapdex.rebuild_index('items', '{body}')"))?;
    sql.run("SELECT snapdex.wait_for_index('items')").map(drop)
}

/// The `_source` of an index's first hit, once it answers.
pub(crate) fn first_source(cluster: &Cluster, index: &str) -> Result<Value> {
    let found = wait_for("an answer", || cluster.http(0).search(index, "{}"))?;
    Ok(found["hits"]["hits"][0]["_source"].clone())
}

/// Dumps the database to the cluster's folder.
pub(crate) fn dump(cluster: &Cluster) -> Result<()> {
    shell(cluster, &format!(r#"pg_dump "$DB" -f '{}/dump'"#, cluster.dir().display()))
}

/// Replaces the database with that dump, and has the cluster follow it.
pub(crate) fn restore(cluster: &Cluster) -> Result<()> {
    cluster.kill(CONNECTOR)?;
    let commands = format!(
        r#"run() {{ psql -Xq -v ON_ERROR_STOP=1 "$DB user=administrator dbname=$1" "${{@:2}}"; }}
        run template1 -c 'DROP DATABASE postgres (FORCE)' -c 'CREATE DATABASE postgres OWNER postgres'
        run postgres -f '{}/dump'"#,
        cluster.dir().display()
    );
    wait_until(&mut cluster.sql()?, "SELECT NOT active FROM pg_replication_slots")?;
    shell(cluster, &commands)?;
    follow_restored(cluster)
}

/// Starts the connector, and has the cluster follow its database.
pub(crate) fn follow_restored(cluster: &Cluster) -> Result<()> {
    cluster.restart(CONNECTOR)?;
    let address = format!("127.0.0.1:{}", cluster.process(CONNECTOR)?.peer_port()?);
    let adopt = ["adopt", &address, "--accept-loss"];
    wait_for("the adoption", || crate::command_line::printed(cluster.command(&adopt)?)).map(drop)
}

fn count(cluster: &Cluster, target: &str, body: &Value) -> Result<Value> {
    let path = format!("/{target}/_count?timeout=50s");
    Ok(cluster.http(0).post(&path, &body.to_string())?.ok()?["count"].clone())
}

#[test]
fn a_snapshot_is_answered_only_by_the_mapping_that_it_had() -> Result<()> {
    let (cluster, mut sql) = with_items(7)?;
    let as_text = BODY.replace("keyword", "text");
    let at = |pin: &str| json!({"pit": {"id": pin}, "query": {"match": {"name": "N1"}}});
    let before = cluster.http(0).pin("items")?;
    rebuild(&mut sql, &serde_json::from_str(BODY)?)?;
    assert_eq!(count(&cluster, "items", &at(&before))?, 0);

    let mut during = cluster.sql()?;
    cluster.pause(CONNECTOR)?;
    sql.run(&format!("SELECT snapdex.rebuild_index('items', '{as_text}')"))?;
    during.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    cluster.resume(CONNECTOR)?;
    sql.run("SELECT snapdex.wait_for_index('items')")?;
    assert_refused(count(&cluster, "items", &at(&before)), 404, "another mapping");
    assert_fails(during.search("items", "{}"), "42P01", "another mapping");
    assert_eq!(count(&cluster, "items", &at(&cluster.http(0).pin("items")?))?, 1);
    Ok(())
}

#[test]
fn a_pattern_at_a_token_does_not_pass_over_a_dropped_index() -> Result<()> {
    let (cluster, mut sql) = with_items(7)?;
    sql.run(
        "CREATE TABLE items_2 (LIKE items INCLUDING ALL); SELECT snapdex.create_index('items_2')",
    )?;
    sql.run("SELECT snapdex.wait_for_index('items_2')")?;
    let mut reader = cluster.sql()?;
    let body = json!({"pit": {"id": reader.value("BEGIN; SELECT snapdex.snapshot()")?}});
    assert_eq!(count(&cluster, "item*", &body)?, 7);
    sql.run("SELECT snapdex.drop_index('items')")?;
    assert_refused(count(&cluster, "item*", &body), 404, "dropped");
    Ok(())
}

#[test]
fn a_rebuild_that_fails_changes_nothing() -> Result<()> {
    let (cluster, mut sql) = with_items(7)?;
    sql.run("ALTER TABLE items ADD pay numeric DEFAULT 0.001")?;
    for pay in [json!({"type": "lnog"}), json!({"type": "scaled_float", "scaling_factor": 10})] {
        let body = json!({"settings": {"index_name": "renamed"}, "aliases": {"other": {}},
            "mappings": {"properties": {"pay": pay}}});
        assert_fails(rebuild(&mut sql, &body), "22023", "pay");
        assert_eq!(over_http(&cluster, None)?, in_sql(&mut sql)?);
        assert_refused(count(&cluster, "other", &json!({})), 404, "no such index");
        sql.run(&format!("TRUNCATE items; {}", insert(1, 5)))?;
        wait_until_exact(&cluster, &mut sql)?;
        // The refusal is no longer the last build's outcome.
        sql.run("SELECT snapdex.wait_for_index('items')")?;
    }
    sql.run("SELECT snapdex.rebuild_index('items')")?;
    sql.run("SELECT snapdex.wait_for_index('items')")?;
    assert_eq!(over_http(&cluster, None)?, in_sql(&mut sql)?);
    rebuild(&mut sql, &json!({"settings": {"index_name": "renamed"}}))?;
    assert_eq!(count(&cluster, "renamed", &json!({}))?, 5);
    Ok(())
}

#[test]
fn a_refused_body_is_reported_only_until_the_next_build() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = add_items(&cluster, 7)?;
    let typo = serde_json::from_str(&BODY.replace("long", "lnog"))?;
    assert_fails(rebuild(&mut sql, &typo), "22023", "lnog");
    assert_fails(sql.run("SELECT snapdex.wait_for_index('items')"), "22023", "lnog");
    sql.run("TRUNCATE items")?;
    wait_until_exact(&cluster, &mut sql)?;
    sql.run("SELECT snapdex.wait_for_index('items')").map(drop)
}

#[test]
fn a_writer_whose_snapshot_has_the_former_mapping_is_told_so() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = add_items(&cluster, 7)?;
    sql.run("ALTER TABLE items ADD stock bigint")?;
    let mut writer = cluster.sql()?;
    cluster.pause(CONNECTOR)?;
    sql.run(&format!(
        "SELECT snapdex.rebuild_index('items', '{}')",
        BODY.replace("price", "stock")
    ))?;
    writer.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    cluster.resume(CONNECTOR)?;
    sql.run("SELECT snapdex.wait_for_index('items')")?;
    writer.run("UPDATE items SET price = 0 WHERE id = 1")?;
    assert_fails(writer.search("items", "{}"), "42P01", "another mapping");
    Ok(())
}

#[test]
fn an_alias_moves_at_one_commit_and_no_name_takes_it_over() -> Result<()> {
    let (cluster, mut sql) = with_items(7)?;
    let aliased = json!({"aliases": {"shop": {}}});
    rebuild(&mut sql, &aliased)?;
    sql.run("CREATE TABLE next (id int PRIMARY KEY); INSERT INTO next VALUES (1)")?;
    let usurper = r#"SELECT snapdex.create_index('next', '{"settings": {"index_name": "shop"}}')"#;
    sql.run("BEGIN")?;
    let usurped = sql.run(usurper);
    sql.run("ROLLBACK; SELECT snapdex.create_index('next')")?;
    sql.run("SELECT snapdex.wait_for_index('next')")?;

    let mut locker = cluster.sql()?;
    cluster.pause(CONNECTOR)?;
    let unaliased = json!({"aliases": {}});
    sql.run(&format!(
        "SELECT snapdex.rebuild_index('items', '{unaliased}'), snapdex.rebuild_index('next', '{aliased}')"
    ))?;
    locker.run("BEGIN; LOCK items")?;
    cluster.resume(CONNECTOR)?;
    sql.run("SELECT snapdex.wait_for_index('next')")?;
    assert_eq!(count(&cluster, "shop", &json!({}))?, 1);
    assert_fails(usurped, "42P07", "alias [shop]");
    Ok(())
}

#[test]
fn a_restored_dump_has_the_columns_that_the_index_had() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE items (gone int, id int PRIMARY KEY, hash bytea, name text);
         INSERT INTO items VALUES (0, 1, 'secret', 'lampfan')",
    )?;
    create_index(&mut sql, "{}")?;
    sql.run(
        "ALTER TABLE items RENAME name TO nickname;
         ALTER TABLE items DROP gone, ALTER hash TYPE text, ADD name text DEFAULT 'private'",
    )?;
    let expected = json!({"id": 1, "nickname": "lampfan"});
    assert_eq!(first_source(&cluster, "items")?, expected);
    cluster.wait_for_green()?;
    for _ in 0..2 {
        dump(&cluster)?;
        restore(&cluster)?;
        assert_eq!(first_source(&cluster, "items")?, expected);
    }
    Ok(())
}

#[test]
fn a_table_that_is_restored_over_itself_keeps_its_index() -> Result<()> {
    let (cluster, mut sql) = with_items(7)?;
    shell(&cluster, r#"pg_dump -Fc -t items "$DB" -f dump; pg_restore --clean -d "$DB" dump"#)?;
    wait_until_exact(&cluster, &mut sql)?;
    sql.run("BEGIN; DELETE FROM items WHERE id = 1")?;
    compare(&mut sql)?;

    // A new table of that name was never asked for.
    sql.run("DROP TABLE items; CREATE TABLE items (id bigint PRIMARY KEY); COMMIT")?;
    wait_until(&mut sql, "SELECT count(*) = 0 FROM snapdex.indexes")?;
    assert_refused(over_http(&cluster, None), 404, "no such index");
    create_index(&mut sql, "{}")
}

#[test]
fn a_builds_end_is_recorded_even_if_its_idle_sessions_are_closed() -> Result<()> {
    let (cluster, mut sql) = with_items(7)?;
    let mut large = cluster.sql()?;
    large.run(&format!("BEGIN; {}", insert(100, 40_000)))?;
    compare(&mut sql)?;
    // This needs no lock, and the build then waits for the large transaction.
    sql.run("GRANT SELECT (name) ON items TO PUBLIC")?;
    wait_for("a new generation", || {
        ensure!(sql.value("SELECT count(*) FROM snapdex.builds")? == "0");
        ensure!(sql.search("items", "{}").is_err());
        Ok(())
    })?;
    sql.run(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
         WHERE application_name = 'snapdex connector' AND state = 'idle' AND query = 'COMMIT'",
    )?;
    large.run("ROLLBACK")?;
    sql.run("SET statement_timeout = '50s'; SELECT snapdex.wait_for_index('items')").map(drop)
}

#[test]
fn an_archived_table_does_not_rejoin_an_alias_that_another_has_taken() -> Result<()> {
    let (cluster, mut sql) = with_items(7)?;
    let aliased = json!({"aliases": {"shop": {}}});
    rebuild(&mut sql, &aliased)?;
    let archive = cluster.dir().join("archive").display().to_string();
    shell(&cluster, &format!(r#"pg_dump -Fc -t items "$DB" -f '{archive}'"#))?;
    sql.run(&format!(
        "DROP TABLE items; CREATE TABLE next (id int PRIMARY KEY); SELECT snapdex.create_index('next', '{aliased}')"
    ))?;
    sql.run("SELECT snapdex.wait_for_index('next')")?;
    shell(&cluster, &format!(r#"pg_restore -d "$DB" '{archive}'"#))?;
    let is_decided = "SELECT bool_and(snapdex.schema_and_table(relation) IS NOT NULL)
        FROM snapdex.definitions LEFT JOIN snapdex.requests() USING (id)";
    wait_until(&mut sql, is_decided)?;
    assert_eq!(count(&cluster, "shop", &json!({}))?, 0);
    Ok(())
}

#[test]
fn a_stale_index_gets_its_new_body_once_a_row_is_mended() -> Result<()> {
    let (cluster, mut sql) = with_items(1)?;
    let body = json!({"mappings": {"properties": {"pay": {"type": "scaled_float", "scaling_factor": 10}}}});
    sql.run("ALTER TABLE items DROP price, ADD pay numeric DEFAULT 0.001")?;
    assert_fails(rebuild(&mut sql, &body), "22023", "0.001");
    sql.run("UPDATE items SET pay = 0.5")?;
    assert_eq!(first_source(&cluster, "items")?, json!({"pay": 0.5}));
    Ok(())
}
