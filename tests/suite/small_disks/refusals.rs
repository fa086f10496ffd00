//! Work that does not fit is refused with a plain error, before any disk is full.

use anyhow::{Result, ensure};
use snapdex_tests::wait_for;

use super::*;
use crate::sample_table::total;

#[test]
fn a_load_that_does_not_fit_is_refused_while_small_commits_go_on() -> Result<()> {
    let (cluster, disks, mut sql) = start(10)?;
    squeeze_all(&cluster, &disks, &[20; 3])?;
    sql.run("BEGIN; SAVEPOINT load")?;
    expect_no_room(sql.run(&insert(100..=30_000)))?;
    cluster.sql()?.run(&insert(11..=11))?;
    sql.run("ROLLBACK")?;
    wait_for("room for a smaller load", || sql.run(&insert(100..=1000)))?;
    expect_recovery(&cluster)?;
    expect_no_failed_disk(&cluster)
}

#[test]
fn a_rebuild_that_does_not_fit_fails_and_changes_nothing() -> Result<()> {
    let (cluster, disks, mut sql) = start(28_000)?;
    let cluster = cluster.forbidding_rebuilds();
    settle(&cluster)?;
    squeeze_all(&cluster, &disks, &[15; 3])?;
    let refusal = printed(cluster.command(&["rebuild", "notes"])?).expect_err("it cannot fit");
    ensure!(refusal.to_string().contains("has no disk space"), "{refusal}");
    sql.run(&insert(0..=0))?;
    expect_recovery(&cluster)?;
    expect_no_failed_disk(&cluster)
}

#[test]
fn low_disks_refuse_new_rows_under_red_health_and_take_deletions() -> Result<()> {
    let (cluster, disks, mut sql) = start(10_000)?;
    settle(&cluster)?;
    squeeze_all(&cluster, &disks, &[LOW_MIB; 3])?;
    wait_for_health(&cluster, "red", "refuses new rows")?;
    wait_for("a refusal", || {
        expect_no_room(sql.run("UPDATE notes SET note = random() WHERE id = 1"))
    })?;
    sql.run("DELETE FROM notes WHERE id > 10")?;
    expect_recovery(&cluster)?;
    expect_no_failed_disk(&cluster)
}

#[test]
fn a_view_is_rebuilt_if_its_old_and_new_documents_do_not_fit_together() -> Result<()> {
    const OFFERS: u64 = 10_000;
    let (cluster, disks, mut sql) = start(10)?;
    create_offers(&mut sql, OFFERS, 1)?;
    settle(&cluster)?;
    squeeze_all(&cluster, &disks, &[20; 3])?;
    sql.run("UPDATE sellers SET name = 'new'")?;
    let renamed = r#"{"query": {"term": {"name": "new"}}, "size": 0, "timeout": "200ms"}"#;
    let found = wait_for("the view to answer", || {
        let update = "UPDATE notes SET note = random() WHERE id = 1";
        sql.run(update).expect("another table takes writes meanwhile");
        cluster.http(0).search("offers", renamed)
    })?;
    assert_eq!(total(&found), OFFERS);
    expect_recovery(&cluster)?;
    expect_no_failed_disk(&cluster)
}

/// The connector cannot refuse the load, and must not wait for room, since the rollback comes after it.
#[test]
fn the_connector_gets_past_a_rolled_back_load_that_does_not_fit() -> Result<()> {
    let mut cluster = Cluster::options().managed().start()?;
    let disks = cluster.give_small_disks(DISK_MIB)?;
    let cluster = cluster.forbidding_rebuilds();
    let mut sql = cluster.sql()?;
    create_notes(&mut sql, 10, 1)?;
    sql.run("SELECT snapdex.wait_for_index('notes')")?;
    let mut administrator = cluster.administrator("store-1")?;
    administrator.run("ALTER SYSTEM SET logical_decoding_work_mem = '64kB'")?;
    administrator.run("SELECT pg_reload_conf()")?;
    squeeze_all(&cluster, &disks, &[16; 3])?;
    sql.run(&format!("BEGIN; {}", insert(100..=30_000)))?;
    wait_for_health(&cluster, "yellow", "refuses builds and large transactions")?;
    sql.run("ROLLBACK")?;
    sql.run(&insert(11..=11))?;
    assert_eq!(total(&wait_for("a search", || cluster.http(0).search("notes", "{}"))?), 11);
    expect_recovery(&cluster)?;
    expect_no_failed_disk(&cluster)
}

#[test]
fn the_connector_keeps_its_index_through_a_commit_that_fits_a_short_disk() -> Result<()> {
    let machines = snapdex_tests::FaultShim::new()?;
    let cluster = machines.host(Cluster::options().managed()).start()?.forbidding_rebuilds();
    let mut sql = cluster.sql()?;
    create_notes(&mut sql, 10, 1)?;
    sql.run("SELECT snapdex.wait_for_index('notes')")?;
    // The reserve is 50 MiB.
    cluster.nodes().iter().try_for_each(|node| machines.set_free(&node.name, 70))?;
    sql.run("CREATE TABLE other (id int PRIMARY KEY); INSERT INTO other VALUES (1)")?;
    wait_for("the link to refuse builds", || {
        create_index(&mut sql, "other", 1, json!({}))?;
        let outcome = sql.run("SELECT snapdex.wait_for_index('other')");
        sql.run("SELECT snapdex.drop_index('other')").ok();
        ensure!(outcome.is_err_and(|error| format!("{error:#}").contains("no disk space")));
        Ok(())
    })?;
    sql.run(&insert(11..=300))?;
    assert_eq!(total(&cluster.http(0).search("notes", "{}")?), 300);
    Ok(())
}
