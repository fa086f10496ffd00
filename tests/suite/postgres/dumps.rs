//! After a dump has been restored, its indexes are built with no further step.

use anyhow::{Result, ensure};
use snapdex_protocol::Credential;
use snapdex_tests::{Cluster, postgres_command, secret, wait_for};

use super::databases::{connect, total, total_over_http};
use super::{create_index, with_items};
use crate::command_line::printed;

/// Runs commands in a new folder. `$DB` is the connection string of the database `postgres`.
pub(crate) fn shell(cluster: &Cluster, commands: &str) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let mut shell = postgres_command("bash");
    shell.current_dir(&folder).env("DB", cluster.connection_string());
    let output = shell.args(["-eo", "pipefail", "-c", commands]).output()?;
    ensure!(output.status.success() && output.stderr.is_empty(), "{commands}: {output:?}");
    Ok(())
}

/// A cluster whose `items` has 10 rows, and `eu.items`, which refers to that, has 3.
fn with_two_indexes() -> Result<Cluster> {
    let (cluster, mut sql) = with_items(10)?;
    sql.run("DROP FUNCTION snapdex.scan")?;
    create_index(&mut sql)?;
    sql.run(
        "CREATE SCHEMA eu; CREATE TABLE eu.items (id serial PRIMARY KEY, item bigint REFERENCES items);
         INSERT INTO eu.items (item) VALUES (1), (2), (3); SELECT snapdex.create_index('eu.items')",
    )?;
    Ok(cluster)
}

#[test]
fn into_new_databases() -> Result<()> {
    let cluster = with_two_indexes()?;
    for (name, restore) in [
        ("plain", r#"pg_dump "$DB" | psql -X -v ON_ERROR_STOP=1 "$DB dbname=plain""#),
        ("jobs", r#"pg_dump -Fc "$DB" -f dump; pg_restore --jobs 4 -d "$DB dbname=jobs" dump"#),
        ("single", r#"pg_dump -Fc "$DB" | pg_restore -1 -d "$DB dbname=single""#),
    ] {
        cluster.sql()?.run(&format!("CREATE DATABASE {name}"))?;
        shell(&cluster, restore)?;
        let mut restored = connect(&cluster, name)?;
        restored.run("DELETE FROM items WHERE id = 10")?;
        assert_eq!(wait_for("a build", || total(&mut restored, "items"))?, 9);
        let other = format!("{name}.eu.items");
        assert_eq!(wait_for("a build", || total_over_http(&cluster, &other))?, 3);
        printed(cluster.command(&["verify", &format!("{name}.items")])?)?;
    }
    assert_eq!(total_over_http(&cluster, "items")?, 10);
    Ok(())
}

#[test]
fn without_one_of_the_indexed_tables() -> Result<()> {
    let cluster = with_two_indexes()?;
    for (name, option) in [("no_table", "-T 'eu.*'"), ("no_schema", "-N eu")] {
        cluster.sql()?.run(&format!("CREATE DATABASE {name}"))?;
        let restore = format!(r#"psql -X -v ON_ERROR_STOP=1 "$DB dbname={name}""#);
        shell(&cluster, &format!(r#"pg_dump {option} "$DB" | {restore}"#))?;
        let mut restored = connect(&cluster, name)?;
        assert_eq!(wait_for("a build", || total(&mut restored, "items"))?, 10);
        let listed = "SELECT relation FROM snapdex.indexes WHERE relation = 'items'::regclass";
        assert_eq!(restored.value(&format!("{listed} ORDER BY 1"))?, "items");
    }
    Ok(())
}

#[test]
fn over_their_own_database() -> Result<()> {
    let cluster = with_two_indexes()?;
    for (options, restore) in [
        ("-Fc", r#"pg_restore --clean -d "$DB" dump"#),
        ("-Fc", r#"pg_restore --clean --if-exists --single-transaction -d "$DB" dump"#),
        ("-Fd", r#"pg_restore --clean --jobs 4 -d "$DB" dump"#),
        ("-Fc", r#"pg_restore --clean --create -d "$DB dbname=template1" dump"#),
        ("--clean", r#"psql -X -v ON_ERROR_STOP=1 "$DB" -f dump"#),
        ("-Fc --table='*.items'", r#"pg_restore --clean --jobs 2 -d "$DB" dump"#),
        ("-Fc --table='*.items'", r#"pg_restore --clean --single-transaction -d "$DB" dump"#),
    ] {
        let change = r#"psql -X "$DB" -c 'DELETE FROM eu.items; DELETE FROM items WHERE id = 1'"#;
        shell(&cluster, &format!(r#"pg_dump {options} "$DB" -f dump; {change}; {restore}"#))?;
        // Until its rebuild an index fails, so its first answer must be right.
        for (index, rows) in [("items", 10), ("eu.items", 3)] {
            assert_eq!(wait_for(restore, || total_over_http(&cluster, index))?, rows, "{restore}");
        }
        assert_eq!(cluster.sql()?.value("SELECT count(*) FROM snapdex.indexes")?, "2");
    }
    printed(cluster.command(&["verify", "items"])?).map(drop)
}

#[test]
fn a_partitioned_table_is_renamed_restored_and_copied() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "DROP FUNCTION snapdex.scan;
         CREATE TABLE parted (id bigint PRIMARY KEY, name text) PARTITION BY RANGE (id);
         CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (5);
         CREATE TABLE high PARTITION OF parted DEFAULT;
         INSERT INTO parted SELECT generate_series(1, 10); SELECT snapdex.create_index('parted')",
    )?;
    sql.run("ALTER TABLE parted RENAME name TO title; ALTER TABLE parted RENAME TO items")?;
    assert_eq!(total_over_http(&cluster, "items")?, 10);
    sql.run("CREATE DATABASE restored")?;
    shell(&cluster, r#"pg_dump -Fc "$DB" -f dump; pg_restore -j 4 -d "$DB dbname=restored" dump"#)?;
    assert_eq!(wait_for("a build", || total_over_http(&cluster, "restored.items"))?, 10);
    sql.run("CREATE DATABASE copy TEMPLATE restored")?;
    connect(&cluster, "copy")?.run("TRUNCATE low")?;
    assert_eq!(total_over_http(&cluster, "copy.items")?, 6);
    assert_eq!(total_over_http(&cluster, "restored.items")?, 10);
    Ok(())
}

#[test]
fn no_row_is_shown_before_row_level_security_has_been_restored() -> Result<()> {
    let cluster = with_two_indexes()?;
    let search_key = format!("Bearer {}", secret().derive(Credential::SearchKey));
    let searcher = cluster.http(0).with_headers(&[("authorization", &search_key)]);
    let secure = "ALTER TABLE items ENABLE ROW LEVEL SECURITY";
    cluster.sql()?.run(secure)?;
    for options in ["", "--table='*.items'"] {
        let dump = format!(r#"pg_dump --clean {options} "$DB" -f dump"#);
        let restore = r#"grep -v 'ENABLE ROW LEVEL' dump | psql -X1 -v ON_ERROR_STOP=1 "$DB" -f -"#;
        shell(&cluster, &format!("{dump}; {restore}"))?;
        wait_for("an attempt to build the index", || {
            let health = cluster.http(0).get("/_cluster/health")?.text;
            let has_failed =
                |it: &str| it.contains("Index items ") && it.contains("attempt failed");
            ensure!(
                health.split('{').any(has_failed) || total_over_http(&cluster, "items").is_ok()
            );
            Ok(())
        })?;
        assert_eq!(searcher.get("/items/_search")?.status, 503);

        cluster.sql()?.run(secure)?;
        assert_eq!(wait_for("a build", || total_over_http(&cluster, "items"))?, 10);
        assert_eq!(searcher.get("/items/_search")?.status, 403);
    }
    Ok(())
}

#[test]
fn a_column_is_renamed_before_its_index_has_been_built() -> Result<()> {
    let cluster = with_two_indexes()?;
    cluster.sql()?.run("CREATE DATABASE staging")?;
    shell(
        &cluster,
        r#"pg_dump "$DB" | psql -X1 -v ON_ERROR_STOP=1 "$DB dbname=staging" -f - -c 'RESET ALL' \
            -c 'ALTER TABLE items RENAME price TO cost' \
            -c 'CREATE TABLE other (name text); ALTER TABLE other RENAME name TO title'"#,
    )?;
    let body = r#"{"query": {"term": {"cost": 3}}}"#;
    let found = wait_for("a build", || cluster.http(0).search("staging.items", body))?;
    assert_eq!(found["hits"]["total"]["value"], 1);
    Ok(())
}

#[test]
fn into_a_database_whose_sessions_take_another_role() -> Result<()> {
    let cluster = with_two_indexes()?;
    cluster.sql()?.run("CREATE DATABASE staging")?;
    cluster.sql()?.run("CREATE ROLE reader; ALTER DATABASE staging SET role = reader")?;
    shell(&cluster, r#"pg_dump -Fc "$DB" | pg_restore --role postgres -d "$DB dbname=staging""#)?;
    assert_eq!(wait_for("a build", || total_over_http(&cluster, "staging.items"))?, 10);
    Ok(())
}
