//! An automatic rebuild beside its table's open writers.

use anyhow::Result;
use snapdex_tests::wait_for;

use super::{create_index, wait_until, with_items};

#[test]
fn it_waits_for_a_writer_until_another_index_is_stale() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("CREATE TABLE other (id bigint PRIMARY KEY, n bigint)")?;
    sql.run("SELECT snapdex.create_index('other')")?;
    let mut seller = cluster.sql()?;
    seller.run("BEGIN; DELETE FROM items WHERE id = 1")?;
    sql.run("SELECT snapdex.suspend_index('items')")?;
    let is_waiting = "SELECT count(*) = 1 FROM pg_stat_activity
        WHERE backend_type = 'snapdex rebuilder' AND wait_event_type = 'Lock'";
    wait_until(&mut sql, is_waiting)?;

    sql.run("SELECT snapdex.suspend_index('other')")?;
    wait_for("the other index to be rebuilt", || sql.search("other", "{}"))?;
    wait_until(&mut sql, is_waiting)?;
    seller.run("COMMIT")?;
    let found = wait_for("the index to be rebuilt", || sql.search("items", "{}"))?;
    assert_eq!(found["hits"]["total"]["value"], 9);
    assert!(!cluster.log("store-1")?.contains("lock timeout"), "it gave up by the clock");
    Ok(())
}

#[test]
fn it_gives_way_to_a_writer_that_needs_its_lock() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    let mut seller = cluster.sql()?;
    seller.run("SET deadlock_timeout = '20s'; BEGIN; DELETE FROM items WHERE id = 1")?;
    sql.run("SELECT snapdex.suspend_index('items')")?;
    // By then it has made the only check that PostgreSQL would.
    wait_until(
        &mut sql,
        "SELECT count(*) = 1 FROM pg_locks WHERE waitstart < now() - interval '2s'",
    )?;
    seller.run("ANALYZE items; COMMIT")?;
    let found = wait_for("the index to be rebuilt", || sql.search("items", "{}"))?;
    assert_eq!(found["hits"]["total"]["value"], 9);
    Ok(())
}
