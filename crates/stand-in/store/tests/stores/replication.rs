//! Losing stores, and getting them back.

use snapdex_protocol::maintenance::AcceptLoss;
use snapdex_protocol::to_database::{ExchangeBookmark, PinSnapshot, ResolveToken, UnpinSnapshots};

use super::*;

const SUM: &str = "SELECT sum(n) FROM t";

fn import(token: &str) -> String {
    format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{token}'")
}

#[tokio::test]
async fn a_new_leader_has_every_commit_and_no_open_transaction() {
    let (mut rig, session) = TestCluster::with_rows().await;
    session.run(INDEX).await;
    let leader = rig.leader().await.0;
    let refused = rig.connect_to((leader + 1) % STORES).await.err().unwrap();
    assert_eq!(refused.code().unwrap().code(), "57P03");

    session.run("UPDATE t SET n = 11 WHERE id = 1").await;
    session.run("BEGIN; UPDATE t SET n = 21 WHERE id = 2").await;
    let token = session.run("SELECT snapdex.snapshot()").await;
    assert_eq!(session.search().await, [(1, 11), (2, 21)]);
    rig.stores[leader] = None;

    let successor = rig.connect().await;
    assert_eq!(successor.search().await, [(1, 11), (2, 20)]);
    successor.run("UPDATE t SET n = 22 WHERE id = 2").await;
    assert_eq!(successor.search().await, [(1, 11), (2, 22)]);
    assert_eq!(successor.refusal(&import(&token)).await, "72000");
}

#[tokio::test]
async fn a_leader_without_a_majority_neither_reads_nor_acknowledges() {
    let (mut rig, reader) = TestCluster::with_rows().await;
    let (leader, writer) = rig.leader().await;
    let empty = rig.connect().await;
    let clashing = rig.connect().await;
    for follower in (0..STORES).filter(|at| *at != leader) {
        rig.stores[follower] = None;
    }
    let outcomes = tokio::join!(
        reader.refusal(SUM),
        writer.refusal("UPDATE t SET n = 0 WHERE id = 2"),
        empty.refusal("UPDATE t SET n = 0 WHERE id = 3"),
        clashing.refusal("INSERT INTO t VALUES (1, 0)"),
    );
    for state in <[String; 4]>::from(outcomes) {
        assert!(["closed", "57P01", "08007"].contains(&state.as_str()), "{state}");
    }
}

#[tokio::test]
async fn an_emptied_store_copies_a_checkpoint_and_pins_outlive_everything() {
    let (mut rig, session) = TestCluster::with_rows().await;
    session.run(INDEX).await;
    let pin = PinSnapshot {
        index: "t".into(),
        client: None,
        key: None,
        keep_alive: Duration::from_secs(3600),
    };
    let (_, token) = rig.ask(pin).await.unwrap();
    let emptied = (rig.leader().await.0 + 1) % STORES;
    rig.stores[emptied] = None;
    std::fs::remove_dir_all(rig.store_dir(emptied)).unwrap();

    // Each commit is of several pieces, and together they are far more than the log keeps.
    let note = "x".repeat(1 << 20);
    session.run(&format!("UPDATE t SET note = '{note}'")).await;
    for _ in 0..50 {
        session.run("UPDATE t SET n = n + 1").await;
    }
    rig.start_store(emptied);
    rig.whole().await;

    // The others start again with nothing, so what follows comes from the store that was emptied.
    rig.stores = Default::default();
    for other in (0..STORES).filter(|at| *at != emptied) {
        std::fs::remove_dir_all(rig.store_dir(other)).unwrap();
    }
    (0..STORES).for_each(|at| rig.start_store(at));
    rig.accept_loss().await;
    rig.whole().await;
    let session = rig.connect().await;
    assert_eq!(session.search().await, [(1, 60), (2, 70)]);
    session.run(&import(&token)).await;
    assert_eq!(session.search().await, [(1, 10), (2, 20)]);

    let tokens = vec![token.clone(), token.clone(), "forged".into()];
    assert_eq!(rig.ask(UnpinSnapshots { tokens }).await, Ok(()));
    assert_eq!(rig.ask(ResolveToken { token, keep_alive: None }).await.unwrap_err(), "72000");
    assert_eq!(session.run(SUM).await, "30");
}

#[tokio::test]
async fn a_leader_without_a_majority_commits_no_block_and_never_says_that_a_row_is_missing() {
    let (mut rig, empty) = TestCluster::with_rows().await;
    let (leader, writer) = rig.leader().await;
    writer.run("BEGIN; UPDATE t SET n = 0 WHERE id = 1").await;
    empty.run("BEGIN").await;
    for follower in (0..STORES).filter(|at| *at != leader) {
        rig.stores[follower] = None;
    }
    let outcomes = tokio::join!(
        writer.refusal("UPDATE t SET n = 0 WHERE id = 2; COMMIT"),
        empty.refusal("UPDATE t SET n = 0 WHERE id = 3"),
    );
    for state in <[String; 2]>::from(outcomes) {
        assert!(["closed", "57P01", "08007"].contains(&state.as_str()), "{state}");
    }
}

#[tokio::test]
async fn large_commits_are_whole_among_small_ones_builds_and_a_change_of_leader() {
    const LARGE_ROWS: usize = 3000;
    const LARGE_UPDATE: &str = "UPDATE t SET n = n + 1 WHERE id > 2";
    let (mut rig, large) = TestCluster::with_rows().await;
    let rows = Vec::from_iter((3..).take(LARGE_ROWS).map(|id| format!("({id}, 0)")));
    large.run(&format!("INSERT INTO t VALUES {}", rows.join(", "))).await;
    large.run(INDEX).await;
    // How many large updates a search sees. The scan must agree, and none may be seen in part.
    let updates_seen = async |session: &Session| {
        let rows = session.search().await;
        assert_eq!(rows.len(), 2 + LARGE_ROWS);
        let mut counts = Vec::from_iter(rows.iter().filter(|(id, _)| *id > 2).map(|(_, n)| *n));
        counts.dedup();
        assert_eq!(counts.len(), 1, "a commit was seen in part");
        counts[0]
    };

    let small = rig.connect().await;
    let (leader, reader) = rig.leader().await;
    let acknowledged = std::cell::Cell::new(0);
    let large_commits = async {
        while large.attempt(LARGE_UPDATE).await.is_ok() {
            acknowledged.set(acknowledged.get() + 1);
        }
    };
    let small_commits =
        async { while small.attempt("UPDATE t SET n = n + 1 WHERE id = 1").await.is_ok() {} };
    let checks = async {
        while acknowledged.get() < 20 {
            reader.run("SELECT snapdex.rebuild_index('t')").await;
            let least = acknowledged.get();
            assert!(updates_seen(&reader).await >= least);
        }
        rig.stores[leader] = None;
    };
    tokio::join!(large_commits, small_commits, checks);

    // The commit that was under way may have gone either way.
    let seen = updates_seen(&rig.connect().await).await;
    assert!((acknowledged.get()..=acknowledged.get() + 1).contains(&seen));
}

#[tokio::test]
async fn bulk_commits_are_whole_beside_much_larger_ones_builds_and_a_change_of_leader() {
    /// The first and last keys of each writer's rows. Only the first leaves spare positions.
    const RANGES: [(i64, i64); 3] = [(10_001, 22_000), (1001, 1300), (2001, 2600)];
    let (mut rig, setup) = TestCluster::with_rows().await;
    for (first, last) in RANGES {
        setup
            .run(&format!("INSERT INTO t SELECT i, 0 FROM generate_series({first}, {last}) i"))
            .await;
    }
    setup.run(&INDEX.replace(r#""n": {"#, r#""id": {"type": "long"}, "n": {"#)).await;
    // How many of each writer's updates a search sees. The scan must agree, and none may be seen in part.
    let updates_seen = async |session: &Session| {
        let aggregation = r#"{"n": {"stats": {"field": "n"}}}"#;
        let mut seen = Vec::new();
        for (first, last) in RANGES {
            let query = serde_json::json!({"range": {"id": {"gte": first, "lte": last}}});
            let body = format!(r#"'{{"size": 0, "query": {query}, "aggs": {aggregation}}}'"#);
            let both = format!("SELECT snapdex.search('t', {body}), snapdex.scan('t', {body})");
            let messages = session.0.simple_query(&both).await.unwrap();
            let SimpleQueryMessage::Row(row) = &messages[1] else { panic!("no row") };
            let [found, scanned] = [0, 1].map(|column| {
                let mut response: serde_json::Value = row.get(column).unwrap().parse().unwrap();
                response["aggregations"]["n"].take()
            });
            assert_eq!(found, scanned);
            assert_eq!(found["count"], last - first + 1);
            assert_eq!(found["min"], found["max"], "a commit was seen in part");
            seen.push(found["min"].as_f64().unwrap() as i64);
        }
        seen
    };

    let (leader, reader) = rig.leader().await;
    let acknowledged = RANGES.map(|_| std::cell::Cell::new(0));
    let sessions = futures::future::join_all(RANGES.map(|_| rig.connect())).await;
    let write = async |writer: usize| {
        let (first, last) = RANGES[writer];
        let update = format!("UPDATE t SET n = n + 1 WHERE id BETWEEN {first} AND {last}");
        while sessions[writer].attempt(&update).await.is_ok() {
            acknowledged[writer].set(acknowledged[writer].get() + 1);
        }
    };
    let checks = async {
        while acknowledged.iter().any(|count| count.get() < 6) {
            reader.run("SELECT snapdex.rebuild_index('t')").await;
            let least = acknowledged.clone();
            let seen = updates_seen(&reader).await;
            assert!(seen.iter().zip(least).all(|(seen, least)| *seen >= least.get()));
        }
        rig.stores[leader] = None;
    };
    tokio::join!(write(0), write(1), write(2), checks);

    // The commits that were under way may have gone either way.
    let seen = updates_seen(&rig.connect().await).await;
    for (seen, acknowledged) in seen.iter().zip(acknowledged) {
        assert!((acknowledged.get()..=acknowledged.get() + 1).contains(seen));
    }
}

#[tokio::test]
async fn an_acceptance_that_a_follower_remembers_covers_no_later_loss() {
    let (mut rig, session) = TestCluster::with_rows().await;
    let network = Network::new(&rig.cluster);

    // It is told while it has no leader. It is behind, so another store leads first. It must lead
    // later, and elections favour the first two stores.
    let told = usize::from(rig.leader().await.0 == 0);
    rig.stores[told] = None;
    drop(session);
    rig.connect().await.run("DELETE FROM t").await;
    rig.stores = Default::default();
    rig.start_store(told);
    let told_id = rig.cluster.stores[told].id();
    eventually("the store to be told", async || network.call(told_id, &AcceptLoss).await.ok())
        .await;
    (0..STORES).filter(|at| *at != told).for_each(|at| rig.start_store(at));
    rig.whole().await;

    // A node shows a place that the database has never reached.
    let node = rig.cluster.nodes[0].id();
    let mut bookmark = rig.ask(ExchangeBookmark { node, bookmark: None }).await.unwrap().unwrap();
    bookmark.cursor.position.0 += 1_000_000;
    rig.ask(ExchangeBookmark { node, bookmark: Some(bookmark) }).await.unwrap();
    let began = std::time::Instant::now();
    loop {
        assert!(began.elapsed() < TIMEOUT, "the store that was told never leads");
        let (leader, session) = rig.leader().await;
        assert_eq!(session.refusal("INSERT INTO t VALUES (3, 30)").await, "25006");
        if leader == told {
            break;
        }
        rig.stores[leader] = None;
        rig.leader().await;
        rig.start_store(leader);
        rig.whole().await;
    }
}
