//! What would take too much of a store's memory is refused.

use super::*;

/// Stores with budgets of 8 MiB, and a session on them. The table `t` has `thousands` of rows.
async fn small_stores(thousands: usize) -> (TestCluster, Session) {
    let rig = TestCluster::with_budgets(Some(8 << 20));
    rig.whole().await;
    let session = rig.connect().await;
    session.run(TABLE).await;
    for thousand in 0..thousands {
        let rows = format!("SELECT {thousand} * 1000 + g, g FROM generate_series(1, 1000) g");
        session.run(&format!("INSERT INTO t {rows}")).await;
    }
    (rig, session)
}

/// Repeats `sql` until it fails, and returns the SQLSTATE.
async fn refusal_within(session: &Session, times: usize, sql: &str) -> String {
    for _ in 0..times {
        if let Err(state) = session.attempt(sql).await {
            return state;
        }
    }
    panic!("it was never refused: {sql:.200}")
}

#[tokio::test]
async fn a_commit_that_the_tables_have_no_room_for_is_refused() {
    let (mut rig, session) = small_stores(0).await;
    let insert = "INSERT INTO t SELECT coalesce(max(id), 0) + 1, 0, repeat('x', 1000000) FROM t";
    assert_eq!(refusal_within(&session, 20, insert).await, "53200");
    let rows = session.run("SELECT count(*) FROM t").await;

    // The next leader measures the tables too.
    let leader = rig.leader().await.0;
    rig.stores[leader] = None;
    let session = rig.connect().await;
    assert_eq!(session.refusal(insert).await, "53200");
    assert_eq!(session.run("SELECT count(*) FROM t").await, rows);

    session.run("DELETE FROM t WHERE id < 3").await;
    eventually("room after cleanup", async || session.attempt(insert).await.ok()).await;
    session.run(&format!("DROP TABLE t; COMMIT; {TABLE}; {insert}")).await;
}

#[tokio::test]
async fn indexes_that_the_tables_have_no_room_for_are_refused() {
    let (_rig, session) = small_stores(0).await;
    let columns: String = (0..100).map(|at| format!(", c{at} integer DEFAULT 1")).collect();
    session.run(&format!("CREATE TABLE wide (id bigint PRIMARY KEY{columns})")).await;
    session.run("INSERT INTO wide SELECT g FROM generate_series(1, 10000) g").await;
    let indexes: String = (0..100).map(|at| format!("CREATE INDEX ON wide (c{at});")).collect();
    assert_eq!(session.refusal(&indexes).await, "53200");
    session.run("CREATE INDEX ON wide (c0)").await;
}

#[tokio::test]
async fn row_locks_are_charged() {
    let (_rig, session) = small_stores(50).await;
    assert_eq!(session.refusal("SELECT id FROM t OFFSET 50000 FOR UPDATE").await, "53000");
    session.run("SELECT id FROM t LIMIT 5000 FOR UPDATE").await;
}

#[tokio::test]
async fn uncommitted_definitions_are_charged() {
    let (_rig, session) = small_stores(0).await;
    let default = "x".repeat(200_000);
    let sql =
        format!("CREATE TABLE u (id int PRIMARY KEY, a text DEFAULT '{default}'); DROP TABLE u");
    session.run("BEGIN").await;
    assert_eq!(refusal_within(&session, 60, &sql).await, "53000");
}

#[tokio::test]
async fn tokens_are_charged() {
    let (_rig, session) = small_stores(1).await;
    let edit = "UPDATE t SET n = n + 1 WHERE id = 1;";
    session.run(&format!("{INDEX}; COMMIT; BEGIN")).await;
    for _ in 0..20 {
        session
            .run(&format!("SAVEPOINT s; {edit} ROLLBACK TO s; RELEASE s; {edit}").repeat(100))
            .await;
    }
    let tokens = format!("{edit} SELECT snapdex.snapshot();").repeat(50);
    assert_eq!(refusal_within(&session, 20, &tokens).await, "53000");
}

#[tokio::test]
async fn a_scan_is_charged() {
    let (_rig, session) = small_stores(0).await;
    let setup = r#"CREATE TABLE u (id bigint PRIMARY KEY, tags text[], n bigint);
        INSERT INTO u VALUES (1, ARRAY(SELECT g::text FROM generate_series(1, 500) g));
        SELECT snapdex.create_index('u', '{"mappings": {"properties": {"tags": {"type": "keyword"}, "n": {"type": "long"}}}}')"#;
    session.run(setup).await;
    let terms = r#""terms": {"field": "tags"}"#;
    let scan = |aggregation| {
        format!(r#"SELECT snapdex.scan('u', '{{"aggs": {{"a": {{{aggregation}}}}}}}')"#)
    };
    session.run(&scan(terms.to_owned())).await;
    // Few buckets are counted, and many are printed.
    let empty = r#""histogram": {"field": "n", "interval": 1, "extended_bounds": {"min": 1, "max": 60000}}"#;
    let named =
        format!(r#"{empty}, "aggs": {{"{}": {{"max": {{"field": "n"}}}}}}"#, "x".repeat(200));
    assert_eq!(session.refusal(&scan(named)).await, "53000");
    assert_eq!(
        session.refusal(&scan(format!(r#"{terms}, "aggs": {{"b": {{{terms}}}}}"#))).await,
        "53000"
    );
}
