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
fn a_row_that_a_low_disk_refuses_is_undone_with_its_savepoint() -> Result<()> {
    let (cluster, disks, mut sql) = start(10)?;
    squeeze_all(&cluster, &disks, &[LOW_MIB; 3])?;
    wait_for("a refusal", || {
        expect_no_room(sql.run("UPDATE notes SET note = random() WHERE id = 1"))
    })?;
    sql.run(&format!("BEGIN; DELETE FROM notes WHERE id = 1; SAVEPOINT a; {}", insert(11..=11)))?;
    expect_no_room(sql.search("notes", "{}"))?;
    sql.run("ROLLBACK TO a; COMMIT")?;
    assert_eq!(total(&sql.search("notes", "{}")?), 9);
    cluster.verify("notes")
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
    wait_until_builds_are_refused(&mut sql, "no disk space")?;
    sql.run(&insert(11..=300))?;
    assert_eq!(total(&cluster.http(0).search("notes", "{}")?), 300);
    Ok(())
}

#[test]
fn the_connector_takes_commits_on_low_disks_and_then_the_deletions_behind_them() -> Result<()> {
    let mut cluster = Cluster::options().managed().start()?;
    let disks = cluster.give_small_disks(DISK_MIB)?;
    let cluster = cluster.forbidding_rebuilds();
    let mut sql = cluster.sql()?;
    create_notes(&mut sql, 10_000, 1)?;
    sql.run("SELECT snapdex.wait_for_index('notes')")?;
    settle(&cluster)?;
    squeeze_all(&cluster, &disks, &[LOW_MIB; 3])?;
    wait_for_health(&cluster, "red", "refuses new rows")?;
    // The link has seen the shortage once it refuses a build.
    sql.run("CREATE TABLE other (id int PRIMARY KEY); INSERT INTO other VALUES (1)")?;
    wait_until_builds_are_refused(&mut sql, "no disk space for new rows")?;
    sql.run(&insert(10_001..=10_001))?;
    sql.run(&insert(10_002..=10_200))?;
    assert_eq!(total(&wait_for("a search", || cluster.http(0).search("notes", "{}"))?), 10_200);
    sql.run("DELETE FROM notes WHERE id > 10")?;
    expect_recovery(&cluster)?;
    expect_no_failed_disk(&cluster)
}

/// Has the connector index the table `other`, until that fails with `reason`.
fn wait_until_builds_are_refused(sql: &mut Sql, reason: &str) -> Result<()> {
    wait_for("the link to refuse builds", || {
        create_index(sql, "other", 1, json!({}))?;
        let outcome = sql.run("SELECT snapdex.wait_for_index('other')");
        sql.run("SELECT snapdex.drop_index('other')").ok();
        ensure!(outcome.is_err_and(|error| format!("{error:#}").contains(reason)));
        Ok(())
    })
}

#[test]
fn a_views_rebuild_fails_if_its_rows_fit_and_its_documents_do_not() -> Result<()> {
    const OFFERS: u64 = 1000;
    let (cluster, disks, mut sql) = start(10)?;
    let cluster = cluster.forbidding_rebuilds();
    create_offers(&mut sql, OFFERS, 1)?;
    let rebuild = |fields: Value| {
        format!(
            "SELECT snapdex.rebuild_index('offers', '{}')",
            json!({"mappings": {"properties": fields}})
        )
    };
    sql.run(&rebuild(json!({"name": {"type": "keyword"}})))?;
    sql.run("UPDATE sellers SET terms = (SELECT string_agg(md5(n::text), ' ') FROM generate_series(1, 600) n)")?;
    settle(&cluster)?;
    squeeze_all(&cluster, &disks, &[15; 3])?;
    expect_no_room(sql.run(&rebuild(json!({"terms": {"type": "text"}}))))?;
    assert_eq!(total(&cluster.http(0).search("offers", "{}")?), OFFERS);
    expect_recovery(&cluster)?;
    expect_no_failed_disk(&cluster)
}
