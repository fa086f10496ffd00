//! Logical replication writes rows with no statement, in a worker and with ordinary triggers off.

use anyhow::{Result, ensure};
use snapdex_tests::{Sql, wait_for};

use super::{create_index, restart_relay, restart_with, wait_until, with_items};

#[test]
fn a_subscriber_indexes_what_it_is_sent() -> Result<()> {
    let (source, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("ALTER SYSTEM SET wal_level = logical")?;
    source.kill("store-1")?;
    source.restart("store-1")?;
    let mut publisher = source.sql()?;
    publisher.run("CREATE PUBLICATION shop FOR TABLE items")?;

    let (cluster, mut subscriber) = with_items(0)?;
    create_index(&mut subscriber)?;
    let connection = source.connection_string();
    subscriber
        .run(&format!("CREATE SUBSCRIPTION shop CONNECTION '{connection}' PUBLICATION shop"))?;
    for (change, takings) in [
        ("SELECT 1", "55"),
        ("UPDATE items SET price = price * 2, id = -id; DELETE FROM items WHERE id = -1", "108"),
        ("TRUNCATE items; INSERT INTO items VALUES (1, 'apple', 10)", "10"),
    ] {
        publisher.run(change)?;
        wait_for("the change to arrive", || {
            let found = subscriber.value("SELECT sum(price) FROM items")?;
            ensure!(found == takings, "the takings are {found}");
            Ok(())
        })?;
        source.verify("items")?;
        cluster.verify("items")?;
    }
    Ok(())
}

/// Makes an SQL index whose expression updates the row that is being inserted, if its price is 40.
/// The sequence counts those attempts, even if they are rolled back.
const SLY_INDEX: &str = "
    CREATE SEQUENCE attempts;
    CREATE FUNCTION reprice() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        PERFORM nextval('public.attempts');
        UPDATE public.items SET price = 99 WHERE price = 40;
    END $$;
    CREATE FUNCTION sly(price bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        IF price = 40 THEN PERFORM public.reprice(); END IF;
        RETURN price;
    END $$;
    CREATE INDEX sly ON items (sly(price))";

#[test]
fn a_subscriber_without_track_counts_refuses_a_write_from_an_index_expression() -> Result<()> {
    let (source, _) = with_items(0)?;
    restart_with(&source, "wal_level = logical")?;
    let mut publisher = source.sql()?;
    publisher.run("CREATE PUBLICATION shop FOR TABLE items")?;

    let (cluster, mut sql) = with_items(0)?;
    create_index(&mut sql)?;
    sql.run(SLY_INDEX)?;
    restart_with(&cluster, "track_counts = off")?;
    let mut subscriber = cluster.sql()?;
    subscriber.run(&format!(
        "CREATE SUBSCRIPTION shop CONNECTION '{}' PUBLICATION shop \
         WITH (copy_data = false, disable_on_error)",
        source.connection_string()
    ))?;
    publisher.run("INSERT INTO items VALUES (4, 'lime', 40)")?;
    wait_for("the change to be applied or refused", || {
        let query = "SELECT NOT subenabled OR EXISTS (SELECT FROM items) FROM pg_subscription";
        ensure!(subscriber.value(query)? == "t", "it has not arrived");
        Ok(())
    })?;
    assert_eq!(subscriber.value("SELECT is_called FROM attempts")?, "t");
    assert_eq!(subscriber.value("SELECT count(*) FROM items")?, "0");
    cluster.verify("items")?;
    Ok(())
}

/// Any role may run `RESET ALL`, which would undo a `SET LOCAL` of the setting.
#[test]
fn reset_all_does_not_turn_track_counts_off_in_a_statement() -> Result<()> {
    let (cluster, mut sql) = with_items(0)?;
    create_index(&mut sql)?;
    sql.run(SLY_INDEX)?;
    sql.run(
        "CREATE FUNCTION forty() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
             RESET ALL; PERFORM FROM items; RETURN 40;
         END $$",
    )?;
    restart_with(&cluster, "track_counts = off")?;
    let mut sql = cluster.sql()?;
    let outcome = sql.run("INSERT INTO items VALUES (4, 'lime', forty())");
    assert!(outcome.is_err(), "the write from the index expression was not refused");
    assert_eq!(sql.value("SELECT is_called FROM attempts")?, "t");
    cluster.verify("items")?;
    Ok(())
}

/// A two-phase subscription commits without a fence, so a new relay does not wait for it.
#[test]
fn a_commit_that_waits_for_a_standby_is_not_shown_by_the_next_relay() -> Result<()> {
    let (cluster, mut sql) = with_items(0)?;
    create_index(&mut sql)?;
    sql.run("CREATE DATABASE source")?;
    sql.run("ALTER SYSTEM SET synchronous_commit = local")?;
    sql.run("ALTER SYSTEM SET synchronous_standby_names = 'away'")?;
    restart_with(&cluster, "wal_level = logical")?;
    let mut sql = cluster.sql()?;
    let source = format!("{} dbname=source", cluster.connection_string());
    let mut publisher = Sql::connect(&source)?;
    publisher.run("CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint)")?;
    publisher.run("CREATE PUBLICATION shop FOR TABLE items")?;
    publisher.run("SELECT pg_create_logical_replication_slot('shop', 'pgoutput', false, true)")?;
    sql.run(&format!(
        "CREATE SUBSCRIPTION shop CONNECTION '{source}' PUBLICATION shop \
         WITH (create_slot = false, copy_data = false, two_phase = true)"
    ))?;
    publisher.run("BEGIN; INSERT INTO items VALUES (1, 'apple', 10); PREPARE TRANSACTION 'p'")?;
    wait_until(&mut sql, "SELECT count(*) = 2 FROM pg_prepared_xacts")?;
    sql.run("ALTER SUBSCRIPTION shop SET (synchronous_commit = on)")?;
    publisher.run("COMMIT PREPARED 'p'")?;
    wait_until(&mut sql, "SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")?;
    // Snapshots now list the waiting transaction, since a later one has ended.
    sql.run("CREATE TABLE later ()")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 0);

    restart_relay(&mut sql)?;
    let mut early = cluster.sql()?;
    early.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    assert_eq!(early.checked_search("items", "{}")?["hits"]["total"]["value"], 0);
    sql.run("INSERT INTO items VALUES (2, 'pear', 20)")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 1);

    sql.run("ALTER SYSTEM RESET synchronous_standby_names")?;
    sql.run("SELECT pg_reload_conf()")?;
    wait_until(&mut sql, "SELECT count(*) = 2 FROM items")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 2);
    assert_eq!(early.checked_search("items", "{}")?["hits"]["total"]["value"], 0);
    Ok(())
}
