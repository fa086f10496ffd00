//! What another role cannot make the connector do or tell.

use super::*;

#[test]
fn a_schema_cannot_be_swapped_under_the_connectors_ddl() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut tenant = new_role(&cluster, "tenant")?;
    let mut administrator = cluster.administrator("store-1")?;
    administrator.run(
        "GRANT tenant TO postgres; GRANT CREATE ON DATABASE postgres TO tenant;
         CREATE FUNCTION pause() RETURNS event_trigger LANGUAGE plpgsql
             AS $$ BEGIN PERFORM pg_advisory_xact_lock(1); END $$;
         CREATE EVENT TRIGGER pause ON ddl_command_start WHEN tag IN ('CREATE TRIGGER')
             EXECUTE FUNCTION pause();
         SELECT pg_advisory_lock(1)",
    )?;
    tenant.run(
        "CREATE SCHEMA a; CREATE SCHEMA b;
         CREATE FUNCTION b.zero() RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN ASSERT current_user = 'tenant', 'run as ' || current_user; RETURN 0; END $$;
         CREATE TABLE a.t (id int PRIMARY KEY); CREATE TABLE a.u (id int PRIMARY KEY);
         CREATE TABLE b.t (id int) PARTITION BY RANGE ((id + b.zero()))",
    )?;
    let mut callers = Vec::new();
    for table in ["a.t", "a.u"] {
        let mut caller = log_in(&cluster, "tenant")?;
        let create = format!("SELECT snapdex.create_index('{table}')");
        callers.push(std::thread::spawn(move || caller.run(&create)));
        let waiting =
            format!("SELECT count(*) = {} FROM pg_locks WHERE NOT granted", callers.len());
        wait_until(&mut administrator, &waiting)?;
    }
    let swap = tenant.run(
        "SET lock_timeout = '100ms';
         ALTER SCHEMA a RENAME TO spare; ALTER SCHEMA b RENAME TO a; ALTER SCHEMA spare RENAME TO b",
    );
    administrator.run("SELECT pg_advisory_unlock(1)")?;
    for caller in callers {
        caller.join().unwrap()?;
    }
    assert_fails(swap, "55P03", "");
    tenant.run("SELECT snapdex.wait_for_index('a.t'), snapdex.wait_for_index('a.u')")?;
    // A rebuild that alters nothing leaves the schema to others.
    let mut rebuilder = log_in(&cluster, "tenant")?;
    rebuilder.run("BEGIN; SELECT snapdex.rebuild_index('a.u')")?;
    tenant.run("SET lock_timeout = '50s'; SELECT snapdex.rebuild_index('a.t')")?;
    rebuilder.run("COMMIT")?;
    tenant.run("SELECT snapdex.drop_index('a.t'); ALTER SCHEMA a RENAME TO c").map(drop)
}

#[test]
fn default_privileges_do_not_open_the_schema_and_an_open_one_is_closed() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let mut clerk = new_role(&cluster, "clerk")?;
    let is_closed = "SELECT NOT has_schema_privilege('snapdex', 'CREATE')
        AND NOT has_function_privilege('snapdex.issue_token'::regproc, 'EXECUTE')
        AND NOT has_any_column_privilege('snapdex.installation', 'SELECT')
        AND NOT has_column_privilege('snapdex.builds', 'error', 'SELECT')
        AND NOT bool_or(has_table_privilege(oid, 'DELETE, TRUNCATE, TRIGGER')
            OR has_any_column_privilege(oid, 'INSERT, UPDATE, REFERENCES'))
        FROM pg_class WHERE relnamespace = 'snapdex'::regnamespace AND relkind = 'r'";
    let secret = sql.value("SELECT secret FROM snapdex.installation")?;
    cluster.kill(CONNECTOR)?;
    sql.run(
        "GRANT ALL ON SCHEMA snapdex TO clerk; GRANT ALL ON ALL FUNCTIONS IN SCHEMA snapdex TO clerk;
         GRANT ALL ON ALL TABLES IN SCHEMA snapdex, public TO clerk WITH GRANT OPTION",
    )?;
    clerk.run(
        "GRANT UPDATE (body), DELETE ON snapdex.indexes TO PUBLIC;
         CREATE FUNCTION snapdex.planted() RETURNS int RETURN 1",
    )?;
    cluster.restart(CONNECTOR)?;
    wait_for_status(&cluster, "drop other roles' functions")?;
    sql.run("DROP FUNCTION snapdex.planted")?;
    wait_until(&mut clerk, is_closed)?;
    assert_ne!(sql.value("SELECT secret FROM snapdex.installation")?, secret);
    wait_until_exact(&cluster, &mut sql)?;
    clerk.run("BEGIN; DELETE FROM items WHERE id = 1")?;
    compare(&mut clerk)?;
    clerk.run("COMMIT")?;

    cluster.kill(CONNECTOR)?;
    sql.run("DROP SCHEMA snapdex CASCADE")?;
    for kind in ["SCHEMAS", "TABLES", "FUNCTIONS"] {
        sql.run(&format!("ALTER DEFAULT PRIVILEGES GRANT ALL ON {kind} TO clerk"))?;
    }
    cluster.restart(CONNECTOR)?;
    wait_until(&mut sql, "SELECT to_regnamespace('snapdex') IS NOT NULL")?;
    assert_eq!(clerk.value(is_closed)?, "t");
    Ok(())
}

#[test]
fn another_role_cannot_keep_the_connector_out_with_its_locks() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let mut visitor = new_role(&cluster, "visitor")?;
    visitor.run("CREATE TEMP TABLE seen AS SELECT * FROM pg_locks WHERE locktype = 'advisory'")?;
    cluster.kill(CONNECTOR)?;
    assert!(
        !visitor.run("SELECT pg_advisory_lock(classid::int, objid::int) FROM seen")?.is_empty()
    );
    cluster.restart(CONNECTOR)?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn only_the_tables_owner_is_told_of_the_value_that_fails_a_build() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    sql.run("ALTER TABLE items ADD pay numeric; SELECT snapdex.drop_index('items')")?;
    let pay = r#""pay": {"type": "scaled_float", "scaling_factor": 100}, "price""#;
    create_index(&mut sql, &BODY.replace(r#""price""#, pay))?;
    sql.run("UPDATE items SET pay = 987654.321 WHERE id = 1")?;
    wait_for("health to report a failed rebuild", || {
        let health = cluster.http(0).get("/_cluster/health")?.text;
        let told = format!("{health} {}", cluster.status()?);
        assert!(!told.contains("987654.321"), "{told}");
        ensure!(health.contains("The last attempt failed"));
        Ok(())
    })?;
    assert_fails(sql.run("SELECT snapdex.wait_for_index('items')"), "22023", "987654.321");
    Ok(())
}

#[test]
fn other_readers_of_the_wal_get_neither_a_token_nor_its_rows() -> Result<()> {
    let (cluster, mut sql) = with_items(1)?;
    sql.run("CREATE PUBLICATION others")?;
    sql.run("SELECT pg_create_logical_replication_slot('consumer', 'pgoutput')")?;
    sql.run("BEGIN; UPDATE items SET name = 'unannounced'")?;
    let token = sql.value("SELECT snapdex.snapshot()")?;
    assert_eq!(over_http(&cluster, Some(&token))?, in_sql(&mut sql)?);
    sql.run("ROLLBACK")?;
    let read = sql.value(
        "SELECT string_agg(encode(data, 'escape'), '') FROM pg_logical_slot_get_binary_changes(
             'consumer', NULL, NULL, 'proto_version', '1', 'publication_names', 'others', 'messages', 'true')",
    )?;
    assert!(read.contains(&sql.value("SELECT secret FROM snapdex.installation")?));
    assert!(!read.contains("unannounced") && !read.contains(&token), "{read}");

    sql.run("REFRESH MATERIALIZED VIEW snapdex.token_key")?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_tokens_message_that_has_been_altered_is_ignored() -> Result<()> {
    let (cluster, mut sql) = with_items(1)?;
    sql.run(
        "SELECT pg_logical_emit_message(true, secret, it || '\\x20')
         FROM snapdex.installation, snapdex.encrypt('{}') it",
    )?;
    compare(&mut sql)?;
    assert!(cluster.log(CONNECTOR)?.contains("it is forged"));
    Ok(())
}
