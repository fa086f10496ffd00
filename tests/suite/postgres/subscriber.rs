//! Logical replication writes rows with no statement, in a worker and with ordinary triggers off.

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, wait_for};

use super::{create_index, with_items};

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

fn restart_with(cluster: &Cluster, setting: &str) -> Result<()> {
    cluster.sql()?.run(&format!("ALTER SYSTEM SET {setting}"))?;
    cluster.kill("store-1")?;
    cluster.restart("store-1")
}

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
