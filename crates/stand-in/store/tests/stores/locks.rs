//! The locks that the `snapdex.*` functions take.

use snapdex_protocol::to_database::GetStoreReport;

use super::*;

async fn until_one_waits(rig: &TestCluster) {
    let network = Network::new(&rig.cluster);
    eventually("a wait for a lock", async || {
        let reports = network.call_all(&rig.cluster.stores, &GetStoreReport, TIMEOUT).await;
        reports.values().any(|report| report.lock_waits > 0).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_statement_that_waits_for_a_reloaded_table_reads_at_one_snapshot() {
    let (rig, loader) = TestCluster::with_rows().await;
    let reader = rig.connect().await;
    let writer = rig.connect().await;
    let load = format!(
        "CREATE TABLE u (id bigint PRIMARY KEY, n bigint); {}",
        INDEX.replace("'t'", "'u'")
    );
    loader.run(&format!("{INDEX}; {load}")).await;
    // A name from a subquery is known only after the statement has begun to read.
    for (key, name, expected) in [(3, "'u'", Ok("t")), (4, "(SELECT 'u')", Err("42P01"))] {
        loader.run(&format!("BEGIN; DROP TABLE u; {load}")).await;
        let sql = format!(
            "SELECT (snapdex.search('t', '{{}}') #>> '{{hits,total,value}}')::bigint = count(*),
                    snapdex.search({name}, '{{}}') FROM t"
        );
        let (outcome, ()) = tokio::join!(reader.attempt(&sql), async {
            until_one_waits(&rig).await;
            writer.run(&format!("INSERT INTO t VALUES ({key}, 0)")).await;
            loader.run("COMMIT").await;
        });
        assert_eq!(outcome.as_deref().map_err(String::as_str), expected);
    }
}

#[tokio::test]
async fn the_functions_honour_lock_timeout() {
    let (rig, holder) = TestCluster::with_rows().await;
    let waiter = rig.connect().await;
    holder.run(INDEX).await;
    waiter.run("SET lock_timeout = 5; SET statement_timeout = '60s'").await;
    for (holding, waiting) in [
        ("DROP TABLE t", "SELECT snapdex.search((SELECT 't'), '{}')"),
        ("SELECT snapdex.rebuild_index('t')", "SELECT snapdex.drop_index('t')"),
    ] {
        holder.run(&format!("BEGIN; {holding}")).await;
        assert_eq!(waiter.refusal(waiting).await, "55P03");
        holder.run("ROLLBACK").await;
    }
}
