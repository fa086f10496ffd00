//! The definitions that earlier releases have stored in `snapdex.indexes`, and in dumps of that.

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, Release, Signal, wait_for};

use crate::postgres::databases::{connect, total_over_http};
use crate::postgres::dumps::shell;

/// Dumps the database `postgres` on its release, and returns the command that prints that dump.
fn dump_and_upgrade(cluster: &mut Cluster) -> Result<String> {
    cluster.sql()?.run("DROP FUNCTION IF EXISTS snapdex.scan")?;
    let path = cluster.dir().join("dump.sql").display().to_string();
    shell(cluster, &format!(r#"pg_dump "$DB" -f {path}"#))?;
    cluster.signal_dev(Signal::SIGTERM)?;
    cluster.upgrade()?;
    cluster.sql()?.run("CREATE DATABASE restored")?;
    Ok(format!("cat {path}"))
}

const RESTORE: &str = r#"psql -X1 -v ON_ERROR_STOP=1 "$DB dbname=restored" -f -"#;

#[test]
fn a_dump_of_format_7_is_built_with_its_collation_and_a_renamed_column() -> Result<()> {
    let Some(mut cluster) = Cluster::released_on_postgres(Release::Format7)? else { return Ok(()) };
    cluster.sql()?.run(
        r#"CREATE TABLE towns (id bigint PRIMARY KEY, name text COLLATE "sv-x-icu", note text);
        INSERT INTO towns VALUES (1, 'Åre', 'secret');
        SELECT snapdex.create_index('towns', '{"mappings": {"properties": {"name": {"type": "keyword"}}}}')"#,
    )?;
    let dump = dump_and_upgrade(&mut cluster)?;
    let renames =
        "RESET ALL; ALTER TABLE towns RENAME name TO town; ALTER TABLE towns RENAME note TO name";
    shell(&cluster, &format!("{dump} | {RESTORE} -c '{renames}'"))?;
    let answer = wait_for("a build", || cluster.http(0).search("restored.towns", "{}"))?;
    assert_eq!(answer["hits"]["hits"][0]["_source"], json!({"town": "Åre"}));
    Ok(())
}

#[test]
fn a_dump_of_format_8_keeps_its_names_its_aliases_and_its_row_level_security() -> Result<()> {
    let Some(mut cluster) = Cluster::released_on_postgres(Release::Format8)? else { return Ok(()) };
    cluster.sql()?.run(
        r#"CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1);
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE VIEW shown AS TABLE notes;
        CREATE TABLE sales (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE sales_all PARTITION OF sales DEFAULT; INSERT INTO sales VALUES (1), (2);
        SELECT snapdex.create_index('shown', '{"aliases": {"papers": {}}}');
        SELECT snapdex.create_index('sales', '{"settings": {"index_name": "sold"}, "aliases": {"papers": {}}}')"#,
    )?;
    cluster.sql()?.run("SELECT snapdex.rebuild_index('sales')")?;
    let dump = dump_and_upgrade(&mut cluster)?;
    shell(&cluster, &format!("{dump} | grep -v 'ENABLE ROW LEVEL' | {RESTORE}"))?;
    assert_eq!(wait_for("a build", || total_over_http(&cluster, "restored.sold"))?, 2);
    assert_eq!(wait_for("a search", || total_over_http(&cluster, "sold"))?, 2);
    let count = || cluster.http(0).get("/restored.papers/_count");
    wait_for("an attempt to build the view's index", || {
        ensure!(cluster.log("store-1")?.contains("until the table has row-level security"));
        Ok(())
    })?;
    assert_eq!(count()?.status, 503);
    connect(&cluster, "restored")?.run("ALTER TABLE notes ENABLE ROW LEVEL SECURITY")?;
    assert_eq!(wait_for("a build", || count()?.ok())?["count"], 3);
    Ok(())
}
