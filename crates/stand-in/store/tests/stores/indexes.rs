//! Building and dropping indexes around open transactions.

use std::cell::Cell;

use super::*;

const SEARCH: &str = "SELECT snapdex.search('t', '{}')";

#[tokio::test]
async fn a_build_waits_for_no_writer_and_misses_none() {
    let (rig, builder) = TestCluster::with_rows().await;
    let searching = rig.connect().await;
    let silent = rig.connect().await;
    searching.run("BEGIN; UPDATE t SET n = 11 WHERE id = 1; SAVEPOINT s").await;
    searching.run("INSERT INTO t VALUES (3, 30)").await;
    silent.run("BEGIN; UPDATE t SET id = 4 WHERE id = 2").await;

    builder.run(INDEX).await;
    assert_eq!(searching.search().await, [(1, 11), (2, 20), (3, 30)]);
    searching.run("ROLLBACK TO s; INSERT INTO t VALUES (5, 50)").await;
    assert_eq!(builder.search().await, [(1, 10), (2, 20)]);
    silent.run("COMMIT").await;
    searching.run("COMMIT").await;
    assert_eq!(builder.search().await, [(1, 11), (4, 20), (5, 50)]);
}

#[tokio::test]
async fn an_index_is_its_builders_alone_until_the_commit() {
    let (rig, builder) = TestCluster::with_rows().await;
    let other = rig.connect().await;
    let early = rig.connect().await;
    early.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    builder.run("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM t WHERE id = 1").await;
    other.run("CREATE TABLE unrelated (id bigint PRIMARY KEY)").await;

    builder.run(&format!("SAVEPOINT s; {INDEX}; ROLLBACK TO s")).await;
    assert_eq!(builder.refusal(SEARCH).await, "42P01");
    builder.run(&format!("ROLLBACK TO s; {INDEX}")).await;
    assert_eq!(builder.search().await, [(2, 20)]);
    assert_eq!(other.refusal(SEARCH).await, "42P01");
    other.run("INSERT INTO t VALUES (3, 30)").await;

    builder.run("COMMIT").await;
    assert_eq!(other.search().await, [(2, 20), (3, 30)]);
    assert_eq!(early.refusal(SEARCH).await, "42P01");
    assert_eq!(other.refusal(INDEX).await, "42P07");
}

#[tokio::test]
async fn a_dropped_index_holds_up_no_writer_and_a_drop_can_be_undone() {
    let (rig, session) = TestCluster::with_rows().await;
    let writer = rig.connect().await;
    session.run(INDEX).await;
    session
        .run("BEGIN; SAVEPOINT s; DROP TABLE t; ROLLBACK TO s; DELETE FROM t WHERE id = 2")
        .await;
    session.run("COMMIT").await;
    writer.run("BEGIN; UPDATE t SET n = 11").await;
    assert_eq!(writer.search().await, [(1, 11)]);

    session.run("SELECT snapdex.drop_index('t')").await;
    assert_eq!(session.refusal(SEARCH).await, "42P01");
    session.run(INDEX).await;
    writer.run("COMMIT").await;
    assert_eq!(session.search().await, [(1, 11)]);
}

#[tokio::test]
async fn a_search_that_a_drop_overtakes_has_its_own_changes_or_fails() {
    let (rig, builder) = TestCluster::with_rows().await;
    let writer = rig.connect().await;
    // A new index lacks these changes until the search sends them, which leaves time for a drop. All
    // but the last are for one shard, so the others answer without waiting for any.
    writer.run("BEGIN; INSERT INTO t SELECT id, 0 FROM generate_series(100, 100000) id").await;
    writer.run("INSERT INTO t SELECT id, id FROM generate_series(3, 9) id; SAVEPOINT s").await;
    for n in 3..=9 {
        builder.run(INDEX).await;
        let search = format!(
            r#"SELECT snapdex.search('t', '{{"size": 0, "query": {{"term": {{"n": {n}}}}}}}')"#
        );
        let drop = builder.run("SELECT snapdex.drop_index('t')");
        match tokio::join!(biased; writer.attempt(&search), drop).0 {
            Ok(response) => {
                let response: serde_json::Value = response.parse().unwrap();
                assert_eq!(response["hits"]["total"]["value"], 1);
            }
            Err(state) => assert_eq!(state, "42P01"),
        }
        writer.run("ROLLBACK TO s").await;
    }
}

#[tokio::test]
async fn builds_that_race_with_commits_lose_none() {
    let (rig, builder) = TestCluster::with_rows().await;
    // Writing to a second index keeps commits waiting in `prepare`, where a build can overtake them.
    builder.run(&TABLE.replace(" t ", " u ")).await;
    builder.run(&INDEX.replace("'t'", "'u'")).await;
    let is_building = Cell::new(true);
    let write = async |writer: i64| {
        let session = rig.connect().await;
        let mut step = 0;
        while is_building.get() {
            // Keys are revisited slowly, so that a lost change is not mended before it is seen.
            step += 1;
            let id = writer * 1000 + step % 1000;
            let gone = writer * 1000 + (step + 500) % 1000;
            let changes = format!(
                "INSERT INTO t VALUES ({id}, {step}); DELETE FROM t WHERE id = {gone};
                 INSERT INTO u VALUES ({id}, {step}); DELETE FROM u WHERE id = {gone}"
            );
            session.run(&changes).await;
        }
    };
    let build = async {
        for _ in 0..8 {
            builder.run(INDEX).await;
            builder.search().await;
            builder.run("SELECT snapdex.drop_index('t')").await;
        }
        is_building.set(false);
    };
    tokio::join!(build, futures::future::join_all((1..=8).map(write)));
}

#[tokio::test]
async fn rebuilds_that_follow_each_other_starve_no_large_writer() {
    const ROWS: usize = 300_000;
    const COUNT: &str = r#"SELECT snapdex.search('t', '{"size": 0, "track_total_hits": true}')"#;
    let (rig, builder) = TestCluster::with_rows().await;
    let writer = rig.connect().await;
    writer
        .run(&format!("BEGIN; INSERT INTO t SELECT i, i FROM generate_series(3, {ROWS}) i"))
        .await;
    builder.run(INDEX).await;

    // Each of these must first send all the changes, which takes much longer than a rebuild does.
    for statement in ["DELETE FROM t WHERE id = 1", "COMMIT"] {
        builder.run("SELECT snapdex.rebuild_index('t')").await;
        let has_ended = Cell::new(false);
        let write = async {
            writer.run(statement).await;
            has_ended.set(true);
        };
        let rebuild = async {
            while !has_ended.get() {
                builder.run("SELECT snapdex.rebuild_index('t')").await;
            }
        };
        let both = futures::future::join(write, rebuild);
        tokio::time::timeout(TIMEOUT, both).await.expect(statement);
    }
    let response: serde_json::Value = builder.run(COUNT).await.parse().unwrap();
    assert_eq!(response["hits"]["total"]["value"], ROWS - 1);
}
