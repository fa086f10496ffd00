//! What an open transaction keeps from cleanup in the index.

use anyhow::{Context, Result, ensure};
use snapdex_tests::{Cluster, wait_for};

use super::{create_index, with_items};

/// Runs cleanups until a node has no more dead versions than this.
fn clean_up_to(cluster: &Cluster, most: u64) -> Result<()> {
    wait_for("cleanup to remove what no snapshot sees", || {
        ensure!(cluster.command(&["cleanup"])?.status.success());
        let dead = cluster.http(0).metric("snapdex_dead_versions")?;
        ensure!(dead <= most, "{dead} versions are dead");
        Ok(())
    })
}

#[test]
fn a_token_under_read_committed_keeps_only_what_it_sees() -> Result<()> {
    let (cluster, mut sql) = with_items(100)?;
    create_index(&mut sql)?;
    let mut holder = cluster.sql()?;
    holder.run("BEGIN")?;
    let token = holder.value("SELECT snapdex.snapshot()")?;
    for statement in ["SELECT count(*) FROM items", "SET work_mem = '8MB'"] {
        for _ in 0..5 {
            sql.run("UPDATE items SET price = price + 1000")?;
        }
        clean_up_to(&cluster, 100)?;
        holder.run(statement)?;
    }
    clean_up_to(&cluster, 100)?;
    let cheap =
        serde_json::json!({"pit": {"id": token}, "query": {"range": {"price": {"lte": 100}}}});
    assert_eq!(cluster.http(0).search("items", &cheap.to_string())?["hits"]["total"]["value"], 100);
    Ok(())
}

#[test]
fn a_report_that_has_yet_to_search_keeps_nothing_of_later_commits() -> Result<()> {
    let (cluster, mut sql) = with_items(100)?;
    create_index(&mut sql)?;
    let mut report = cluster.sql()?;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    let total = report.value("SELECT sum(price) FROM items")?;
    let horizon = || cluster.status()?["cleanup"]["horizon"].as_u64().context("it has no horizon");
    let mut update = || sql.run("UPDATE items SET price = price + 1000");
    // The horizon must go on rising, and not only reach the report's snapshot.
    let mut updates = 0;
    for _ in 0..4 {
        let before = wait_for("a horizon", horizon)?;
        wait_for("the horizon to pass the report", || {
            updates += 1;
            update()?;
            ensure!(horizon()? > before);
            Ok(())
        })?;
    }
    (0..20).try_for_each(|_| update().map(drop))?;
    clean_up_to(&cluster, 100 * updates)?;
    let sum = report.search("items", r#"{"aggs": {"all": {"sum": {"field": "price"}}}}"#)?;
    assert_eq!(sum["aggregations"]["all"]["value"].as_f64(), Some(total.parse()?));
    Ok(())
}

#[test]
fn a_cursor_beside_a_token_keeps_what_it_will_search_at() -> Result<()> {
    let (cluster, mut sql) = with_items(100)?;
    create_index(&mut sql)?;
    let mut holder = cluster.sql()?;
    holder.run("BEGIN; SELECT snapdex.snapshot()")?;
    sql.run("INSERT INTO items VALUES (101, 'late', 0)")?;
    holder.run(
        "DECLARE c CURSOR FOR SELECT snapdex.search('items', '{}') #>> '{hits,total,value}'",
    )?;
    holder.run("SELECT 1")?;
    sql.run("DELETE FROM items")?;
    assert!(cluster.command(&["cleanup"])?.status.success());
    assert_eq!(holder.value("FETCH c")?, "101");
    holder.run("CLOSE c")?;
    clean_up_to(&cluster, 100)
}

#[test]
fn a_drivers_finished_portal_keeps_nothing() -> Result<()> {
    let (cluster, mut sql) = with_items(100)?;
    create_index(&mut sql)?;
    let mut seller = cluster.sql()?;
    let mut seller = seller.transaction()?;
    seller.batch_execute("INSERT INTO items VALUES (101, 'own', 0)")?;
    // Drivers ask for all rows, for one, or for a batch.
    for wanted in [0, 1, 50] {
        let portal = seller.bind("SELECT snapdex.search('items', $1)", &[&"{}"])?;
        assert_eq!(seller.query_portal(&portal, wanted)?.len(), 1);
        sql.run("UPDATE items SET price = price + 1")?;
        clean_up_to(&cluster, 0)?;
    }
    Ok(())
}

#[test]
fn an_idle_transaction_keeps_each_snapshot_that_can_still_be_searched() -> Result<()> {
    const COUNT: &str = "SELECT snapdex.search('items', '{}') #>> '{hits,total,value}'";
    let (cluster, mut sql) = with_items(100)?;
    create_index(&mut sql)?;
    let twice = format!("CURSOR FOR {COUNT} FROM generate_series(1, 2)");
    let import =
        format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '?'; {COUNT}");
    let cases = [
        (format!("DECLARE c NO SCROLL {twice}; FETCH c"), "FETCH c"),
        (format!("DECLARE c SCROLL {twice}; FETCH ALL c"), "FETCH FIRST c"),
        (
            format!(
                "SAVEPOINT a; DECLARE c {twice}; RELEASE a; SAVEPOINT b; ROLLBACK TO b; SELECT 1"
            ),
            "FETCH c",
        ),
        ("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1".into(), COUNT),
        ("SELECT pg_export_snapshot()".into(), &import),
    ];
    for (deleted, (before, after)) in cases.into_iter().enumerate() {
        let mut holder = cluster.sql()?;
        holder.run("BEGIN")?;
        let value = holder.value(&before)?;
        sql.run(&format!("DELETE FROM items WHERE id = 1 + {deleted}"))?;
        assert!(cluster.command(&["cleanup"])?.status.success());
        let count = match after.contains('?') {
            true => cluster.sql()?.value(&after.replace('?', &value))?,
            false => holder.value(after)?,
        };
        assert_eq!(count, (100 - deleted).to_string(), "{before}");
        holder.run("COMMIT")?;
    }
    Ok(())
}
