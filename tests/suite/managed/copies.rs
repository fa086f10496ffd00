//! Our triggers fail no write and no restore that would succeed without them.

use super::restores::{await_upkeep, run};
use super::*;

const WRITES: &str = "INSERT INTO items VALUES (0, 'new', 1); UPDATE items SET id = id + 100;
    DO $$ BEGIN DELETE FROM items WHERE id = 101; END $$";

#[test]
fn a_copy_that_was_restored_without_privileges_takes_writes() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    add_items(&cluster, 10)?.run("CREATE DATABASE staging")?;
    new_role(&cluster, "app")?;
    run(
        &cluster,
        r#"pg_dump --no-owner --no-acl "$DB" | psql -Xq -v ON_ERROR_STOP=1 "$DB user=administrator dbname=staging" \
            -f - -c 'GRANT ALL ON public.items TO app'"#,
    )?;
    let mut app =
        Sql::connect(&(cluster.connection_string() + " user=app password=app dbname=staging"))?;
    for write in WRITES.splitn(3, ';').chain(["TRUNCATE items"]) {
        app.run(write)?;
    }
    Ok(())
}

#[test]
fn a_writer_that_may_not_use_our_schema_is_indexed_and_fenced() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = add_items(&cluster, 10)?;
    let mut app = new_role(&cluster, "app")?;
    sql.run("REVOKE USAGE ON SCHEMA snapdex FROM PUBLIC; GRANT ALL ON items TO app")?;
    app.run(WRITES)?;
    compare(&mut sql)?;

    cluster.kill(CONNECTOR)?;
    let another_timeline =
        "SELECT setval('snapdex.accepted_timeline', last_value + 1) FROM snapdex.accepted_timeline";
    wait_until(
        &mut sql,
        "SELECT count(*) = 0 FROM pg_stat_activity WHERE application_name = 'snapdex connector'",
    )?;
    sql.run(another_timeline)?;
    for write in ["DELETE FROM items", "DO $$ BEGIN DELETE FROM items; END $$", "TRUNCATE items"] {
        assert_fails(app.run(write), "57014", "accept_timeline");
    }
    Ok(())
}

#[test]
fn a_restore_is_left_to_create_its_dumps_triggers() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    sql.run(&format!(
        "CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint) PARTITION BY LIST (id);
         CREATE TABLE items_1 PARTITION OF items FOR VALUES IN (1);
         CREATE TABLE items_2 PARTITION OF items DEFAULT; {}",
        insert(1, 10)
    ))?;
    create_index(&mut sql, BODY)?;
    await_upkeep(&mut sql)?;
    // The restore is slow after each trigger, as it is with hundreds of partitions.
    run(
        &cluster,
        r#"pg_dump -t 'items*' "$DB" | sed '/^-- Name: .*Type: TRIGGER/i SELECT pg_sleep(0.5);' > dump
        psql -Xq -v ON_ERROR_STOP=1 "$DB" -c 'DROP TABLE items' -f dump"#,
    )?;
    wait_until_exact(&cluster, &mut sql)
}
