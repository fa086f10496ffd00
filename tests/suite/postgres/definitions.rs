//! An index keeps its definition while it is stale or unbuilt, and through every kind of restore.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Sql, wait_for};

use super::databases::{connect, is_missing, total_over_http};
use super::dumps::shell;
use super::{assert_fails, restart_with, wait_until};

const PEOPLE: &str = "CREATE TABLE people (id integer PRIMARY KEY, name text, email text);
    INSERT INTO people VALUES (1, 'Ann', 'secret')";
const ONLY_NAME: &str = r#"{"mappings": {"properties": {"name": {"type": "keyword"}}}}"#;
const PSQL: &str = "psql -X -v ON_ERROR_STOP=1";

/// A cluster whose table `people` has one row, and an index with this body.
fn with_people(body: &str) -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run(&format!("DROP FUNCTION snapdex.scan; {PEOPLE}"))?;
    sql.run(&format!("SELECT snapdex.create_index('people', '{body}')"))?;
    Ok((cluster, sql))
}

/// Restores `people` over itself, but for its primary key. Its index cannot be built until it has that.
fn restore_without_key(cluster: &Cluster, database: &str) -> Result<()> {
    let database = format!(r#""$DB dbname={database}""#);
    let dump = format!("pg_dump --clean --if-exists -t people {database} -f dump");
    shell(cluster, &format!(r"{dump}; sed '/^\\\.$/q' dump | {PSQL} {database}"))
}

/// The `_source` in an index's first answer.
fn first_source(cluster: &Cluster, index: &str) -> Result<Value> {
    let answer = wait_for("a build", || cluster.http(0).search(index, "{}"))?;
    Ok(answer["hits"]["hits"][0]["_source"].clone())
}

fn count_definitions(sql: &mut Sql) -> Result<String> {
    sql.value("SELECT count(*) FROM snapdex.indexes")
}

#[test]
fn a_copy_that_is_restored_first_does_not_take_its_originals_name() -> Result<()> {
    let (cluster, mut sql) = with_people(r#"{"settings": {"index_name": "staff"}}"#)?;
    sql.run("CREATE DATABASE dev TEMPLATE postgres")?;
    sql.run("SELECT snapdex.drop_index('people')")?;
    let dump = r#"pg_dump --clean --create "$DB dbname=dev" -f dump"#;
    shell(&cluster, &format!(r#"{dump}; {PSQL} "$DB" -f dump"#))?;
    let mut dev = connect(&cluster, "dev")?;
    wait_for("a build", || dev.search("people", "{}"))?;
    assert!(is_missing(&cluster, "staff")?);
    assert_eq!(total_over_http(&cluster, "dev.staff")?, 1);
    Ok(())
}

#[test]
fn no_pattern_passes_over_a_restored_index() -> Result<()> {
    let (cluster, mut sql) = with_people(r#"{"settings": {"index_name": "staff-us"}}"#)?;
    sql.run("CREATE DATABASE shop")?;
    let mut shop = connect(&cluster, "shop")?;
    shop.run(&format!("CREATE EXTENSION snapdex; {PEOPLE}"))?;
    shop.run(
        r#"SELECT snapdex.create_index('people', '{"settings": {"index_name": "staff-eu"}}')"#,
    )?;
    restore_without_key(&cluster, "shop")?;
    assert_eq!(cluster.http(0).get("/staff-*/_count")?.status, 503);
    shop.run("ALTER TABLE people ADD PRIMARY KEY (id)")?;
    assert_eq!(wait_for("a build", || cluster.http(0).get("/staff-*/_count")?.ok())?["count"], 2);
    Ok(())
}

#[test]
fn a_clean_restore_keeps_a_definition_that_its_dump_lacks() -> Result<()> {
    let (cluster, mut sql) = with_people(ONLY_NAME)?;
    for (options, interruption) in [
        ("--schema-only", None),
        ("--schema-only", Some("^DROP EXTENSION")),
        ("--schema-only", Some("^CREATE EXTENSION")),
        ("--schema-only", Some("^COMMENT ON EXTENSION")),
        ("-t people", Some("^COPY ")),
        ("-t people", Some("^CREATE TABLE")),
    ] {
        let dump = format!(r#"pg_dump --clean --if-exists {options} "$DB" -f dump"#);
        let first = interruption.map(|line| format!(r#"sed '/{line}/,$d' dump | {PSQL} "$DB";"#));
        shell(&cluster, &format!(r#"{dump}; {} {PSQL} "$DB" -f dump"#, first.unwrap_or_default()))?;
        assert_eq!(count_definitions(&mut sql)?, "1", "{options}, {interruption:?}");
        sql.run("INSERT INTO people VALUES (1, 'Ann', 'secret') ON CONFLICT DO NOTHING")?;
        assert_eq!(first_source(&cluster, "people")?, json!({"name": "Ann"}));
    }
    Ok(())
}

#[test]
fn a_table_from_before_a_swap_of_names_does_not_show_the_other_column() -> Result<()> {
    let (cluster, mut sql) = with_people(ONLY_NAME)?;
    let folder = cluster.dir().display();
    let dump =
        |name| shell(&cluster, &format!(r#"pg_dump -c -t people "$DB" -f '{folder}/{name}'"#));
    let restore = |name| shell(&cluster, &format!(r#"{PSQL} "$DB" -f '{folder}/{name}'"#));
    dump("before")?;
    sql.run(
        "ALTER TABLE people RENAME name TO spare; ALTER TABLE people RENAME email TO name;
         ALTER TABLE people RENAME spare TO email",
    )?;
    dump("after")?;
    for _ in 0..2 {
        restore("before")?;
        assert_fails(sql.run("SELECT snapdex.rebuild_index('people')"), "22023", "[email]");
        assert_eq!(cluster.http(0).get("/people/_search?timeout=1s")?.status, 503);
    }
    restore("after")?;
    assert_eq!(first_source(&cluster, "people")?, json!({"email": "Ann"}));
    Ok(())
}

#[test]
fn a_clean_restore_of_a_view_keeps_its_definition() -> Result<()> {
    let (cluster, mut sql) = with_people("{}")?;
    sql.run("CREATE VIEW staff AS TABLE people")?;
    sql.run(&format!("SELECT snapdex.create_index('staff', '{ONLY_NAME}')"))?;
    shell(&cluster, r#"pg_dump -Fc -t staff "$DB" -f dump; pg_restore --clean -d "$DB" dump"#)?;
    assert_eq!(count_definitions(&mut sql)?, "2");
    assert_eq!(first_source(&cluster, "staff")?, json!({"name": "Ann"}));
    Ok(())
}

#[test]
fn a_full_restore_leaves_just_the_definitions_of_its_dump() -> Result<()> {
    let (cluster, mut sql) = with_people(ONLY_NAME)?;
    sql.run("CREATE TABLE later (id integer PRIMARY KEY)")?;
    let change = r#"SELECT snapdex.rebuild_index('people', '{\"mappings\": {\"dynamic\": true}}'), snapdex.create_index('later')"#;
    let restore = r#"pg_restore --clean --jobs 2 -d "$DB" dump"#;
    shell(
        &cluster,
        &format!(r#"pg_dump -Fc "$DB" -f dump; {PSQL} "$DB" -c "{change}"; {restore}"#),
    )?;
    assert_eq!(count_definitions(&mut sql)?, "1");
    assert_eq!(first_source(&cluster, "people")?, json!({"name": "Ann"}));
    Ok(())
}

#[test]
fn a_data_only_dump_does_not_bring_an_old_mapping_back() -> Result<()> {
    let (cluster, mut sql) = with_people("{}")?;
    let rows = cluster.dir().join("rows.sql");
    shell(&cluster, &format!(r#"pg_dump --data-only "$DB" -f {}"#, rows.display()))?;
    sql.run(&format!("SELECT snapdex.rebuild_index('people', '{ONLY_NAME}'); DELETE FROM people"))?;
    shell(&cluster, &format!(r#"{PSQL} "$DB" -f {}"#, rows.display()))?;
    assert_eq!(count_definitions(&mut sql)?, "1");
    sql.run("CREATE DATABASE restored")?;
    shell(&cluster, &format!(r#"pg_dump "$DB" | {PSQL} "$DB dbname=restored""#))?;
    assert_eq!(first_source(&cluster, "restored.people")?, json!({"name": "Ann"}));
    Ok(())
}

#[test]
fn an_unbuilt_index_follows_its_table_and_its_columns() -> Result<()> {
    let (cluster, mut sql) = with_people(ONLY_NAME)?;
    restore_without_key(&cluster, "postgres")?;
    assert_fails(sql.run("ALTER TABLE people DROP name"), "0A000", "[name]");
    sql.run(
        "ALTER TABLE people RENAME name TO nickname; ALTER TABLE people RENAME email TO name;
         ALTER TABLE people RENAME name TO unmapped; ALTER TABLE people DROP unmapped;
         ALTER TABLE people RENAME TO staff",
    )?;
    assert!(is_missing(&cluster, "people")?);
    sql.run("ALTER TABLE staff ADD PRIMARY KEY (id)")?;
    assert_eq!(first_source(&cluster, "staff")?, json!({"nickname": "Ann"}));
    Ok(())
}

#[test]
fn a_dump_has_the_row_level_security_that_a_stale_index_got() -> Result<()> {
    let (cluster, mut sql) = with_people("{}")?;
    sql.run("CREATE DATABASE restored")?;
    // Nothing rebuilds an index whose table was altered unnoticed.
    sql.run(
        "ALTER EVENT TRIGGER snapdex_altered DISABLE; ALTER TABLE people DROP CONSTRAINT people_pkey;
         ALTER TABLE people ADD PRIMARY KEY (id); ALTER EVENT TRIGGER snapdex_altered ENABLE ALWAYS",
    )?;
    assert_eq!(cluster.http(0).get("/people/_count")?.status, 503);
    sql.run("TRUNCATE people; ALTER TABLE people ENABLE ROW LEVEL SECURITY")?;
    let dump = r#"pg_dump "$DB" | grep -v 'ENABLE ROW LEVEL'"#;
    shell(&cluster, &format!(r#"{dump} | {PSQL} -1 "$DB dbname=restored" -f -"#))?;
    let count = || cluster.http(0).get("/restored.people/_count");
    wait_for("an attempt to build the index", || {
        let is_put_off = cluster.log("store-1")?.contains("until the table has row-level security");
        ensure!(is_put_off || count()?.status == 200);
        Ok(())
    })?;
    assert_eq!(count()?.status, 503);
    Ok(())
}

#[test]
fn a_stale_index_whose_column_was_renamed_refuses_no_harmless_command() -> Result<()> {
    let (cluster, mut sql) = with_people(ONLY_NAME)?;
    cluster.kill("node-1")?;
    sql.run("SELECT snapdex.suspend_index('people')")?;
    sql.run("ALTER TABLE people RENAME name TO nickname")?;
    sql.run("ALTER TABLE people ADD name text; ALTER TABLE people RENAME TO staff")?;
    cluster.restart("node-1")?;
    assert_eq!(first_source(&cluster, "staff")?, json!({"nickname": "Ann"}));
    Ok(())
}

#[test]
fn a_renamed_schema_does_not_give_an_index_the_name_that_another_had() -> Result<()> {
    let (cluster, mut sql) = with_people("{}")?;
    sql.run(&format!("CREATE SCHEMA eu; SET LOCAL search_path = eu; {PEOPLE}"))?;
    sql.run("SELECT snapdex.create_index('eu.people'); SELECT snapdex.drop_index('people')")?;
    sql.run("ALTER SCHEMA eu RENAME TO uk")?;
    assert!(is_missing(&cluster, "people")?);
    assert_eq!(total_over_http(&cluster, "uk.people")?, 1);
    Ok(())
}

#[test]
fn no_command_brings_a_hidden_or_unmapped_column_into_the_hits() -> Result<()> {
    let text = json!({"type": "text"});
    let properties =
        json!({"name": {"type": "text", "copy_to": "whole"}, "email": text, "whole": text});
    let body = json!({"mappings": {"_source": {"excludes": ["email"]}, "properties": properties}});
    let (cluster, mut sql) = with_people(&body.to_string())?;
    sql.run("ALTER TABLE people RENAME email TO contact")?;
    assert_eq!(first_source(&cluster, "people")?, json!({"name": "Ann"}));
    // A volatile default rewrites the table.
    assert_fails(sql.run("ALTER TABLE people ADD whole text DEFAULT random()"), "0A000", "[whole]");
    Ok(())
}

#[test]
fn a_subscription_brings_no_definitions() -> Result<()> {
    let (source, _) = with_people("{}")?;
    restart_with(&source, "wal_level = logical")?;
    let mut publisher = source.sql()?;
    publisher.run("CREATE PUBLICATION everything FOR ALL TABLES")?;
    let (cluster, mut sql) = with_people(ONLY_NAME)?;
    sql.run("SELECT snapdex.drop_index('people'); DELETE FROM people")?;
    let connection = source.connection_string();
    sql.run(&format!("CREATE SUBSCRIPTION copy CONNECTION '{connection}' PUBLICATION everything"))?;
    wait_until(&mut sql, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")?;
    publisher.run("TRUNCATE people; INSERT INTO people VALUES (2)")?;
    wait_until(&mut sql, "SELECT EXISTS (SELECT FROM people WHERE id = 2)")?;
    assert_eq!(count_definitions(&mut sql)?, "0");
    assert!(is_missing(&cluster, "people")?);
    Ok(())
}

#[test]
fn an_index_follows_a_wider_type_and_another_key() -> Result<()> {
    let (cluster, mut sql) = with_people("{}")?;
    sql.run("ALTER TABLE people ALTER id TYPE bigint; UPDATE people SET id = 5000000000")?;
    assert_eq!(first_source(&cluster, "people")?["id"], 5_000_000_000_u64);
    sql.run("ALTER TABLE people DROP CONSTRAINT people_pkey, ADD PRIMARY KEY (name, id)")?;
    assert_eq!(sql.search("people", "{}")?["hits"]["hits"][0]["_id"], r#"["Ann","5000000000"]"#);
    Ok(())
}

#[test]
fn a_table_that_is_moved_into_place_gets_the_plain_name() -> Result<()> {
    let (cluster, mut sql) = with_people("{}")?;
    sql.run(&format!("CREATE SCHEMA staging; SET LOCAL search_path = staging; {PEOPLE}"))?;
    sql.run("SELECT snapdex.create_index('staging.people')")?;
    sql.run("DROP TABLE people; ALTER TABLE staging.people SET SCHEMA public")?;
    assert_eq!(total_over_http(&cluster, "people")?, 1);
    Ok(())
}

#[test]
fn a_restore_may_enable_row_security_and_ends_at_the_first_call_that_defines_an_index() -> Result<()>
{
    let (cluster, mut sql) = with_people(ONLY_NAME)?;
    let restore = r#"pg_restore --clean --enable-row-security -d "$DB" dump"#;
    shell(&cluster, &format!(r#"pg_dump -Fc -t people "$DB" -f dump; {restore}"#))?;
    assert_eq!(first_source(&cluster, "people")?, json!({"name": "Ann"}));

    sql.run("SET check_function_bodies = false; SET row_security = off")?;
    let notes = "CREATE TABLE notes (id integer PRIMARY KEY)";
    sql.run(&format!("{notes}; SELECT snapdex.create_index('notes')"))?;
    sql.run(&format!("DROP TABLE notes; {notes}"))?;
    sql.run("SET row_security = off; RESET ALL; SET check_function_bodies = false")?;
    assert!(sql.run("ALTER TABLE people DROP CONSTRAINT people_pkey").is_err());
    assert_eq!(count_definitions(&mut sql)?, "1");
    Ok(())
}

#[test]
fn a_copy_has_its_other_indexes_although_one_cannot_be_built() -> Result<()> {
    let (cluster, mut sql) = with_people(ONLY_NAME)?;
    sql.run("CREATE DATABASE original")?;
    let mut original = connect(&cluster, "original")?;
    original.run(&format!("CREATE EXTENSION snapdex; {PEOPLE}"))?;
    original.run(&format!("SELECT snapdex.create_index('people', '{ONLY_NAME}')"))?;
    original.run(
        "SET check_function_bodies = false; SET row_security = off;
         DROP TABLE people; CREATE TABLE people (id integer PRIMARY KEY)",
    )?;
    original
        .run("CREATE TABLE notes (id integer PRIMARY KEY); SELECT snapdex.create_index('notes')")?;
    drop(original);
    wait_for("the template to be idle", || sql.run("CREATE DATABASE copy TEMPLATE original"))?;
    connect(&cluster, "copy")?.search("notes", "{}").map(drop)
}
