//! One transaction's edits and searches cannot cost the others their index.

use super::*;

/// The nodes have room for 16,384 changes.
fn with_little_memory(rows: u64) -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().managed().env("SNAPDEX_CHANGE_MEMORY", "1").start()?;
    let mut sql = add_items(&cluster, rows)?;
    wait_for("the connector to learn of the limit", || {
        sql.run("BEGIN; UPDATE items SET price = 0 WHERE id <= 6000")?;
        let outcome = sql.search("items", "{}");
        sql.run("ROLLBACK")?;
        ensure!(outcome.is_err_and(|it| format!("{it:?}").contains("--change-memory")));
        Ok(())
    })?;
    Ok((cluster, sql))
}

#[test]
fn a_transaction_that_is_too_large_costs_the_index_only_if_it_commits() -> Result<()> {
    let (cluster, mut sql) = with_little_memory(32_000)?;
    let mut large = cluster.sql()?;
    for (ending, expected_builds) in [("ROLLBACK", 1), ("ROLLBACK TO s; COMMIT", 2)] {
        large.run("BEGIN; DELETE FROM items WHERE id = 1; SAVEPOINT s")?;
        large.run("UPDATE items SET price = 0 WHERE id <= 30000")?;
        compare(&mut sql)?;
        sql.run("UPDATE items SET price = price + 1 WHERE id > 30000")?;
        compare(&mut sql)?;
        large.run(ending)?;
        wait_until_exact(&cluster, &mut sql)?;
        wait_for("the builds to be logged", || {
            ensure!(builds(&cluster)? == expected_builds);
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn the_copies_of_a_transactions_edits_give_way_to_its_later_ones_and_to_commits() -> Result<()> {
    let (cluster, mut sql) = with_little_memory(8000)?;
    let mut seller = cluster.sql()?;
    seller.run("BEGIN; UPDATE items SET price = 0 WHERE id <= 3000")?;
    // The edits that found the limit are freed a moment after their rollback.
    wait_for("room for the edits", || {
        seller.run("SAVEPOINT s")?;
        compare(&mut seller).inspect_err(|_| _ = seller.run("ROLLBACK TO s"))
    })?;
    let first = seller.value("SELECT snapdex.snapshot()")?;
    let then = in_sql(&mut seller)?;
    for _ in 0..3 {
        assert_eq!(over_http(&cluster, Some(&first))?, then);
        seller.run("UPDATE items SET price = price + 1 WHERE id = 1")?;
        compare(&mut seller)?;
    }
    sql.run("UPDATE items SET price = 1 WHERE id > 3000")?;
    compare(&mut sql)?;
    compare(&mut seller)?;
    assert_eq!(builds(&cluster)?, 1);
    Ok(())
}
