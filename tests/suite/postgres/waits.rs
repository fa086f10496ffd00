//! What building, copying and dropping an index wait for, and whom they must not keep waiting.

use std::thread;

use anyhow::Result;
use snapdex_tests::wait_for;

use super::databases::{connect, total};
use super::{create_index, restart_with, wait_until, with_items};

#[test]
fn readers_pass_a_drop_that_waits_for_a_report() -> Result<()> {
    let (cluster, mut sql) = with_items(3)?;
    sql.run("CREATE VIEW shown AS TABLE items")?;
    for index in ["items", "shown"] {
        sql.run(&format!("SELECT snapdex.create_index('{index}')"))?;
        let mut report = cluster.sql()?;
        report.run("BEGIN; SELECT count(*) FROM shown")?;
        let mut owner = cluster.sql()?;
        let pid = owner.value("SELECT pg_backend_pid()")?;
        let dropping =
            thread::spawn(move || owner.run(&format!("SELECT snapdex.drop_index('{index}')")));
        let reporter = report.value("SELECT pg_backend_pid()")?;
        wait_until(&mut sql, &format!("SELECT {reporter} = ANY (pg_blocking_pids({pid}))"))?;
        sql.run("BEGIN; LOCK shown IN ACCESS SHARE MODE NOWAIT; COMMIT")?;
        report.run("COMMIT")?;
        dropping.join().expect("it does not panic")?;
    }
    Ok(())
}

#[test]
fn a_table_whose_build_was_rolled_back_needs_no_nodes() -> Result<()> {
    let (cluster, mut sql) = with_items(0)?;
    sql.run("BEGIN; SELECT snapdex.create_index('items'); ROLLBACK")?;
    cluster.nodes().iter().try_for_each(|node| cluster.kill(&node.name))?;
    cluster.kill("store-1")?;
    cluster.restart("store-1")?;
    let mut sql = cluster.sql()?;
    sql.run("INSERT INTO items VALUES (1), (2)")?;
    assert_eq!(sql.value("DELETE FROM items WHERE id = 2 RETURNING id")?, "2");
    sql.run("BEGIN; ANALYZE items")?;
    cluster.sql()?.run("INSERT INTO items VALUES (3)")?;
    sql.run("COMMIT")?;
    cluster.sql()?.run("TRUNCATE items; INSERT INTO items VALUES (1)")?;
    Ok(())
}

#[test]
fn copies_wait_for_a_worker() -> Result<()> {
    let (cluster, mut sql) = with_items(3)?;
    create_index(&mut sql)?;
    sql.run("CREATE DATABASE original TEMPLATE postgres")?;
    restart_with(&cluster, "max_worker_processes = 5")?;
    wait_for("a search", || total(&mut connect(&cluster, "original")?, "items"))?;
    let copy = |number: usize| {
        cluster.sql()?.run(&format!("CREATE DATABASE copy{number} TEMPLATE original"))?;
        // Only a build gives the row a transaction that is later than its database's.
        connect(&cluster, &format!("copy{number}"))?.value(
            "SELECT age(i.xmin) < age(d.xmin) FROM snapdex.indexes i, pg_database d
             WHERE datname = current_database()",
        )
    };
    thread::scope(|scope| {
        for copying in Vec::from_iter((0..8).map(|number| scope.spawn(move || copy(number)))) {
            assert_eq!(copying.join().expect("it does not panic")?, "t");
        }
        Ok(())
    })
}
