//! The indexes of the releases that wrote no marks, or let commands change them.

use snapdex_tests::{Release, Signal};

use super::*;

fn upgrade(cluster: &mut Cluster) -> Result<()> {
    cluster.signal_dev(Signal::SIGTERM)?;
    cluster.upgrade()
}

/// One table is locked at first, as it would be by a `VACUUM`.
fn check_upgrade(cluster: &mut Cluster) -> Result<()> {
    for name in ["idle", "busy"] {
        Table::create(cluster, name, "note public")?.index("public")?;
    }
    cluster.sql()?.run("DROP FUNCTION IF EXISTS snapdex.scan")?;
    dump(cluster)?;
    cluster
        .sql()?
        .run("BEGIN; LOCK busy IN SHARE UPDATE EXCLUSIVE MODE; PREPARE TRANSACTION 'busy'")?;
    upgrade(cluster)?;
    await_marks(cluster, "idle")?;
    cluster.sql()?.run("COMMIT PREPARED 'busy'")?;
    for name in ["idle", "busy"] {
        let table = Table { cluster, name };
        await_marks(cluster, name)?;
        table.expect("public", "public")?;
        table.dump("table")?;
        table.restore("table")?;
        table.expect("public", "public")?;
        table.alter(&["DROP note", "RENAME public TO note", "ADD public text"])?;
        table.restore("table")?;
        table.expect_refusal()?;
    }
    restore_whole(cluster, "idle", "public")
}

/// Restores the earlier release's full dump, in which the table's index shows `public` under this name.
fn restore_whole(cluster: &Cluster, name: &str, column: &str) -> Result<()> {
    if cluster.connector().is_some() {
        restore(cluster)?;
        return Table { cluster, name }.expect(column, "public");
    }
    cluster.sql()?.run("CREATE DATABASE old")?;
    run(cluster, r#"psql -Xq1 -v ON_ERROR_STOP=1 "$DB dbname=old" -f dump"#)?;
    Table { cluster, name: &format!("old.{name}") }.expect(column, "public")
}

fn on_both(release: Release, check: fn(&mut Cluster) -> Result<()>) -> Result<()> {
    check(&mut Cluster::options().nodes(1).managed().released(release)?.start()?)?;
    Cluster::released_on_postgres(release)?.as_mut().map_or(Ok(()), check)
}

#[test]
fn an_upgrade_marks_the_extensions_indexes() -> Result<()> {
    let Some(mut cluster) = Cluster::released_on_postgres(Release::Format9)? else { return Ok(()) };
    Table::create(&cluster, "base", "note")?;
    cluster.sql()?.run("CREATE VIEW shown AS TABLE base; SELECT snapdex.create_index('shown')")?;
    check_upgrade(&mut cluster)?;
    await_marks(&cluster, "base")
}

#[test]
fn an_upgrade_marks_the_connectors_indexes() -> Result<()> {
    check_upgrade(&mut Cluster::options().nodes(1).managed().released(Release::Format9)?.start()?)
}

#[test]
fn an_index_that_has_yet_to_get_its_marks_shows_no_namesake() -> Result<()> {
    on_both(Release::Format9, |cluster| {
        let table = Table::create(cluster, "items", "title note")?;
        table.index("title")?;
        table.dump("older")?;
        table.alter(&["DROP note", "ADD note text DEFAULT 'public'"])?;
        table.remap("note")?;
        // The restore is queued behind this lock, and so comes before any marking.
        cluster
            .sql()?
            .run("BEGIN; LOCK items IN SHARE UPDATE EXCLUSIVE MODE; PREPARE TRANSACTION 'busy'")?;
        upgrade(cluster)?;
        // The connector queues for that lock too, and could be ahead.
        let is_managed = cluster.connector().is_some();
        if is_managed {
            cluster.kill(CONNECTOR)?;
        }
        let table = Table { cluster, name: "items" };
        std::thread::scope(|scope| {
            let restoring = scope.spawn(|| table.restore_unseen("older"));
            let mut sql = cluster.sql()?;
            let is_queued = "SELECT count(*) > 0 FROM pg_locks
                WHERE relation = 'items'::regclass AND mode = 'AccessExclusiveLock' AND NOT granted";
            wait_until(&mut sql, is_queued)?;
            sql.run("COMMIT PREPARED 'busy'")?;
            restoring.join().expect("the restore does not panic")
        })?;
        if is_managed {
            cluster.restart(CONNECTOR)?;
        }
        table.expect_refusal_for("recorded no mark")
    })
}

#[test]
fn the_extension_gives_marks_without_the_cluster() -> Result<()> {
    let Some(mut cluster) = Cluster::released_on_postgres(Release::Format9)? else { return Ok(()) };
    Table::create(&cluster, "items", "note")?.index("note")?;
    cluster
        .sql()?
        .run("BEGIN; LOCK items IN SHARE UPDATE EXCLUSIVE MODE; PREPARE TRANSACTION 'busy'")?;
    upgrade(&mut cluster)?;
    cluster.nodes().iter().try_for_each(|node| cluster.kill(&node.name))?;
    restart_with(&cluster, "application_name = ''")?;
    cluster.sql()?.run("COMMIT PREPARED 'busy'")?;
    await_marks(&cluster, "items")
}

#[test]
fn the_first_release_with_marks_keeps_its_indexes_and_its_full_dumps() -> Result<()> {
    on_both(Release::Format10, |cluster| {
        let table = Table::create(cluster, "items", "public note")?;
        table.index("public")?;
        table.dump("older")?;
        table.swap("public", "note")?;
        table.expect("note", "public")?;
        cluster.sql()?.run("DROP FUNCTION IF EXISTS snapdex.scan")?;
        await_marks(cluster, "items")?;
        dump(cluster)?;
        upgrade(cluster)?;

        let table = Table { cluster, name: "items" };
        table.expect("note", "public")?;
        table.dump("fresh")?;
        table.restore("older")?;
        table.expect_refusal()?;
        table.restore("fresh")?;
        table.expect("note", "public")?;
        restore_whole(cluster, "items", "note")
    })
}

#[test]
fn an_upgrade_mends_the_extensions_marks_and_records_its_views() -> Result<()> {
    let Some(mut cluster) = Cluster::released_on_postgres(Release::Format10)? else {
        return Ok(());
    };
    let table = Table::create(&cluster, "items", "public")?;
    table.index("public")?;
    let marks = table.marks()?;
    let mut sql = cluster.sql()?;
    sql.run("DROP FUNCTION snapdex.scan; CREATE VIEW shown AS TABLE items")?;
    Table { cluster: &cluster, name: "shown" }.index("public")?;
    table.alter(&["ALTER public SET (n_distinct_inherited = -0.2)"])?;
    dump(&cluster)?;
    upgrade(&mut cluster)?;

    let is_recorded =
        r#"SELECT bool_and(position('"mark_order"' IN descriptor) > 0) FROM snapdex.indexes"#;
    wait_until(&mut cluster.sql()?, is_recorded)?;
    assert_eq!(Table { cluster: &cluster, name: "items" }.marks()?, marks);
    let view = Table { cluster: &cluster, name: "shown" };
    view.dump("view")?;
    view.restore("view")?;
    view.expect("public", "public")?;
    restore_whole(&cluster, "items", "public")?;
    Table { cluster: &cluster, name: "old.shown" }.expect("public", "public")
}
