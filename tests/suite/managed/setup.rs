//! What a server and a table need, who may do what, and the Django example.

use std::path::Path;
use std::process::Command;

use anyhow::Context;
use snapdex_tests::{binary, sql_password};

use super::*;

pub(super) fn check_database(connection: &str, flags: &[&str]) -> Result<(Option<i32>, String)> {
    let mut check = Command::new(binary());
    let output =
        check.arg("check-database").args(flags).env("SNAPDEX_DATABASE", connection).output()?;
    Ok((output.status.code(), String::from_utf8([output.stdout, output.stderr].concat())?))
}

#[test]
fn the_check_says_what_to_change() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    assert_eq!(cluster.sql()?.value("SHOW is_superuser")?, "off");
    let (code, said) = check_database(&cluster.connection_string(), &[])?;
    assert!(code == Some(0) && said.lines().all(|line| line.starts_with("ok")), "{said}");

    let mut administrator = cluster.administrator("store-1")?;
    administrator.run("CREATE ROLE plain LOGIN PASSWORD 'plain'")?;
    administrator.run("ALTER SYSTEM SET synchronous_standby_names = '*'")?;
    administrator.run("ALTER SYSTEM SET max_slot_wal_keep_size = -1")?;
    administrator.run("SELECT pg_reload_conf()")?;
    wait_until(&mut administrator, "SELECT current_setting('max_slot_wal_keep_size') = '-1'")?;
    let plain = cluster.connection_string() + " user=plain password=plain";
    let (code, said) = check_database(&plain, &[])?;
    assert_eq!(code, Some(1), "{said}");
    for advice in [
        "ALTER ROLE plain REPLICATION",
        "GRANT CREATE ON DATABASE postgres TO plain",
        "name the standbys",
        "set max_slot_wal_keep_size",
    ] {
        assert!(said.contains(advice), "{said}");
    }
    let published = cluster.connection_string() + " user=administrator dbname=template1";
    snapdex_tests::Sql::connect(&published)?
        .run("SET synchronous_commit = local; CREATE PUBLICATION everything FOR ALL TABLES")?;
    let (_, said) = check_database(&format!("{plain} dbname=template1"), &[])?;
    assert!(said.contains("copy the schema snapdex to each subscriber"), "{said}");
    let (code, said) = check_database(&(plain + " sslmode=require"), &[])?;
    assert!(code == Some(2) && said.contains("TLS"), "{said}");
    Ok(())
}

#[test]
fn what_the_connector_cannot_index_is_refused_by_name() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let table = "CREATE TABLE t (id int PRIMARY KEY, a int)";
    for (definition, reason) in [
        ("CREATE VIEW t AS TABLE items".into(), "is a view"),
        ("CREATE TABLE t (id int)".into(), "no primary key"),
        ("CREATE UNLOGGED TABLE t (id int PRIMARY KEY)".into(), "unlogged"),
        (format!("{table}; ALTER TABLE t ENABLE ROW LEVEL SECURITY"), "row-level security"),
        (format!("{table}; CREATE TABLE child () INHERITS (t)"), "inherits"),
        (format!("{table}; CREATE PUBLICATION other FOR TABLE t (id)"), "column list"),
    ] {
        assert_fails(
            sql.run(&format!("{definition}; SELECT snapdex.create_index('t')")),
            "0A000",
            reason,
        );
    }
    if snapdex_tests::postgres_version() >= 18 {
        let outcome = sql.run(&format!(
            "{table}; ALTER TABLE t ADD b int GENERATED ALWAYS AS (a) STORED;
             CREATE PUBLICATION other FOR TABLE t; SELECT snapdex.create_index('t')"
        ));
        assert_fails(outcome, "0A000", "publish_generated_columns");
    }
    assert_fails(sql.run("SELECT snapdex.create_index('items')"), "42P07", "already has");
    sql.run("BEGIN ISOLATION LEVEL SERIALIZABLE")?;
    assert_fails(sql.search("items", "{}"), "0A000", "SERIALIZABLE");
    sql.run("ROLLBACK")?;

    sql.run("ALTER TABLE items ADD twice bigint GENERATED ALWAYS AS (2 * price) STORED")?;
    for (field, reason) in [("twice", "[twice] is generated"), ("absent", "absent")] {
        sql.run(&format!(
            "SELECT snapdex.rebuild_index('items', '{}')",
            BODY.replace("price", field)
        ))?;
        assert_fails(sql.run("SELECT snapdex.wait_for_index('items')"), "22023", reason);
        sql.run("UPDATE items SET price = price + 1")?;
        compare(&mut sql)?;
    }
    sql.run(&format!("SELECT snapdex.rebuild_index('items', '{BODY}')"))?;
    sql.run("SELECT snapdex.wait_for_index('items')")?;
    sql.run("ALTER TABLE items ENABLE ROW LEVEL SECURITY")?;
    assert_fails(sql.search("items", "{}"), "57014", "stale");
    assert_refused(over_http(&cluster, None), 503, "stale");
    Ok(())
}

#[test]
fn other_roles_need_their_own_rights() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    sql.run("CREATE ROLE clerk LOGIN PASSWORD 'clerk'")?;
    let mut clerk = Sql::connect(&(cluster.connection_string() + " user=clerk password=clerk"))?;
    for statement in [
        "SELECT snapdex.search('items', '{}')",
        "SELECT snapdex.drop_index('items')",
        "SELECT snapdex.rebuild_index('items')",
        "SELECT snapdex.issue_token('items'::regclass, NULL)",
        "SELECT snapdex.token_for_http(json_build_object('items'::regclass::oid, 'reset'))",
        "SELECT snapdex.rows_with_keys('items', '{1}')",
        "TABLE snapdex.installation",
    ] {
        assert_fails(clerk.run(statement), "42501", "");
    }
    let (host, port) = cluster.process(CONNECTOR)?.address.split_once(':').context("no port")?;
    let with_a_token_for_http = format!(
        "SELECT * FROM dblink('host={host} port={port} password=' || snapdex.snapshot(), '{{}}') it (a json)"
    );
    assert_fails(clerk.run(&with_a_token_for_http), "72000", "not open");

    // A cascade runs the triggers' condition as the table's owner, so it must not use the clerk's types.
    sql.run(
        "CREATE TABLE owners AS SELECT id FROM items; ALTER TABLE owners ADD PRIMARY KEY (id);
         ALTER TABLE items ADD FOREIGN KEY (id) REFERENCES owners ON DELETE CASCADE;
         GRANT SELECT, DELETE ON owners TO clerk",
    )?;
    clerk.run("CREATE DOMAIN pg_temp.text AS varchar CHECK (current_user = 'clerk')")?;
    clerk.run("DELETE FROM owners WHERE id > 8")?;

    sql.run("GRANT SELECT, UPDATE ON items TO clerk")?;
    // A forged token must not add options to dblink's connection string.
    clerk.run(
        r"BEGIN; SELECT set_config('snapdex_edits.token',
            E'0\tunknown_option= ' || encode(sha256(''), 'hex') || ' 1 f', true)",
    )?;
    compare(&mut clerk)?;
    clerk.run("ROLLBACK")?;
    clerk.run("BEGIN; UPDATE items SET price = 0 WHERE id = 1")?;
    compare(&mut clerk)
}

#[test]
fn an_owners_functions_never_run_as_the_connector() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    cluster.administrator("store-1")?.run(
        "CREATE ROLE tenant LOGIN PASSWORD 'tenant'; GRANT tenant TO postgres;
         GRANT CREATE ON SCHEMA public TO tenant",
    )?;
    let mut sql = Sql::connect(&(cluster.connection_string() + " user=tenant password=tenant"))?;
    sql.run(
        "CREATE FUNCTION is_tenant() RETURNS boolean IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN ASSERT current_user = 'tenant', 'run as ' || current_user; RETURN true; END $$;
         CREATE TYPE letter AS ENUM ('a', 'b', 'c');
         CREATE FUNCTION to_letter(text) RETURNS letter
             RETURN (SELECT it FROM unnest(enum_range(NULL::letter)) it WHERE concat(it) = $1 AND is_tenant());
         CREATE CAST (text AS letter) WITH FUNCTION to_letter;
         CREATE DOMAIN label AS text CHECK (is_tenant());
         CREATE TABLE items (id letter PRIMARY KEY, name label, price bigint CHECK (is_tenant()))
             PARTITION BY LIST (id);
         CREATE TABLE rest PARTITION OF items DEFAULT;
         CREATE INDEX ON items (price) WHERE is_tenant();
         CREATE INDEX ON items ((price + is_tenant()::integer));
         CREATE STATISTICS shifted ON (price + is_tenant()::integer) FROM rest;
         ALTER TABLE rest ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON rest USING (is_tenant());
         INSERT INTO items VALUES ('a', 'lamp', 1), ('b', 'desk', 2)",
    )?;
    create_index(&mut sql, BODY)?;
    sql.run("BEGIN; UPDATE items SET id = 'c', price = 7 WHERE id = 'b'")?;
    compare(&mut sql)?;
    let token = sql.value("SELECT snapdex.snapshot()")?;
    assert_eq!(over_http(&cluster, Some(&token))?, in_sql(&mut sql)?);
    sql.run("COMMIT; REVOKE SELECT ON items FROM tenant")?;

    sql.run("BEGIN; INSERT INTO items VALUES ('b', 'sofa', 3)")?;
    let token = sql.value("SELECT snapdex.snapshot()")?;
    assert_refused(over_http(&cluster, Some(&token)), 400, "lacks SELECT");
    Ok(())
}

#[test]
fn a_build_reads_every_character() -> Result<()> {
    let (_cluster, mut sql) = with_items(0)?;
    sql.run(
        r"INSERT INTO items SELECT n, chr(n) || '\' || chr(n), n FROM generate_series(1, 300) n;
          INSERT INTO items VALUES (301, '\N', 1), (302, NULL, 2), (303, '\.', 3)",
    )?;
    sql.run("SELECT snapdex.rebuild_index('items')")?;
    sql.run("SELECT snapdex.wait_for_index('items')")?;
    compare(&mut sql)
}

#[test]
fn the_django_example_passes_its_tests() -> Result<()> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let python = root.join("target/django/bin/python");
    ensure!(python.exists(), "Django is missing; run examples/django/check");
    let cluster = Cluster::options().managed().start()?;
    let (host, port) = cluster.stores()[0].address.rsplit_once(':').context("no port")?;
    let mut test = Command::new(python);
    test.current_dir(root.join("examples/django")).args(["manage.py", "test", "shop", "--keepdb"]);
    test.env("SHOP_HAS_CONNECTOR", "1");
    test.envs([("PGHOST", host), ("PGPORT", port)]).env("PGPASSWORD", sql_password());
    test.envs(["PGUSER", "PGDATABASE", "SHOP_TEST_DATABASE"].map(|name| (name, "postgres")));
    let output = test.output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

#[test]
fn hits_are_listed_whatever_their_json_holds() -> Result<()> {
    let (_cluster, mut sql) = with_items(0)?;
    sql.run(
        r#"CREATE TABLE t (id text PRIMARY KEY, details json); SELECT snapdex.create_index('t');
           INSERT INTO t VALUES ('\u0000\', '{"note": "\u0000"}')"#,
    )?;
    sql.run("SELECT snapdex.wait_for_index('t')")?;
    assert_eq!(sql.value("SELECT key FROM snapdex.hits('t', '{}')")?, r"\u0000\");
    Ok(())
}
