//! From PostgreSQL 17, `pg_upgrade` refuses a slot that is behind any commit, even the connector's own.

use super::*;

/// Waits until the slot has been confirmed past the commit of the log's last entry, and kills the connector.
fn stop_at_rest(cluster: &Cluster) -> Result<()> {
    let mut sql = cluster.sql()?;
    let pending = "SELECT count(*) FROM pg_replication_slots, pg_logical_slot_peek_binary_changes(
        slot_name, NULL, NULL, 'proto_version', '1', 'publication_names', 'snapdex', 'messages', 'on')";
    wait_for("a slot with nothing left to decode", || {
        let lag = "SELECT pg_current_wal_lsn() - confirmed_flush_lsn FROM pg_replication_slots";
        ensure!(sql.value(lag)?.parse::<u64>()? < 8, "it is behind");
        cluster.kill(CONNECTOR)?;
        if wait_for("the slot to be free", || sql.value(pending))? != "0" {
            cluster.restart(CONNECTOR)?;
            anyhow::bail!("it has more");
        }
        Ok(())
    })
}

#[test]
fn the_slot_of_an_idle_connector_has_caught_up_and_costs_no_rebuild() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    stop_at_rest(&cluster)?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    cluster.restart(CONNECTOR)?;
    wait_until_exact(&cluster, &mut sql)?;
    assert!(!cluster.log(CONNECTOR)?.contains("stale"));
    Ok(())
}

#[test]
fn such_a_slot_does_not_continue_a_log_that_a_dump_has_put_back() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    stop_at_rest(&cluster)?;
    sql.run("CREATE TABLE dump AS TABLE snapdex.log; TRUNCATE snapdex.log")?;
    sql.run("INSERT INTO snapdex.log TABLE dump")?;
    cluster.restart(CONNECTOR)?;
    wait_until_exact(&cluster, &mut sql)?;
    assert!(cluster.log(CONNECTOR)?.contains("every index is stale"));
    Ok(())
}
