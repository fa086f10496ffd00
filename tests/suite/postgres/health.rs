//! Health tells the truth about PostgreSQL's catalogue and its disk, and the extension does not fill
//! that disk.

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, DiskBehavior, FaultShim, wait_for};

use super::{assert_fails, create_index, restart_relay, with_items};

#[test]
fn health_is_red_while_the_relay_cannot_read_the_catalogue() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    // The relay reads the new index's row only after the commit, and the lock must not come first.
    cluster.wait_for_green()?;
    super::prevent_catalogue_handover(&cluster)?;
    let mut rewriter = cluster.sql()?;
    rewriter.run("BEGIN; ALTER TABLE snapdex.indexes SET UNLOGGED")?;
    // A relay that has read the catalogue goes on answering.
    cluster.wait_for_green()?;

    restart_relay(&mut sql)?;
    wait_for("health to name the catalogue", || {
        let health = cluster.http(0).get("/_cluster/health")?.ok()?;
        assert_ne!(health["status"], "green");
        let problem = &health["problems"][0];
        ensure!(problem["kind"] == "catalogue" && problem["members"][0] == "store-1", "{health}");
        assert_eq!(health["status"], "red");
        Ok(())
    })?;
    wait_for("status to give the reason", || {
        let status = String::from_utf8(cluster.command(&["status"])?.stdout)?;
        ensure!(status.contains("pg_locks"), "{status}");
        Ok(())
    })?;

    rewriter.run("ROLLBACK")?;
    cluster.wait_for_green()?;
    cluster.verify("items")
}

#[test]
fn health_is_not_green_while_postgres_has_no_room() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().postgres()).start()?;
    let store = &cluster.stores()[0].name;
    machines.set_disk(store, DiskBehavior::Low)?;
    let health = wait_for("health to name the disk", || {
        let health = cluster.http(0).get("/_cluster/health")?.ok()?;
        let problem = &health["problems"][0];
        ensure!(problem["kind"] == "disk" && problem["members"][0] == **store, "{health}");
        Ok(health)
    })?;
    assert_ne!(health["status"], "green");
    machines.set_disk(store, DiskBehavior::Sound)?;
    cluster.wait_for_green()
}

/// A writer keeps a copy of its changes in case it is prepared, and in a file once they are large.
#[test]
fn a_large_writer_keeps_no_file_on_a_disk_that_is_nearly_full() -> Result<()> {
    const INSERT: &str =
        "INSERT INTO items SELECT n, repeat('apple ', 10000) FROM generate_series(1, 40) n";
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().postgres()).start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint)")?;
    create_index(&mut sql)?;
    machines.set_disk(&cluster.stores()[0].name, DiskBehavior::Low)?;

    sql.run(&format!("BEGIN; {INSERT}"))?;
    assert_eq!(sql.value("SELECT count(*) FROM pg_ls_dir('snapdex/prepared')")?, "0");
    assert_fails(sql.run("PREPARE TRANSACTION 'large'"), "58030", "nearly full");
    sql.run(INSERT)?;
    assert_eq!(sql.checked_search("items", r#"{"size": 0}"#)?["hits"]["total"]["value"], 40);
    Ok(())
}
