//! When tokens are open.

use snapdex_protocol::to_database::{ListPins, PinSnapshot, ResolveToken};

use super::*;

const SNAPSHOT: &str = "SELECT snapdex.snapshot()";

async fn is_open(rig: &TestCluster, token: &str) -> bool {
    rig.ask(ResolveToken { token: token.into(), keep_alive: None }).await.is_ok()
}

#[tokio::test]
async fn a_token_closes_with_a_change_that_it_includes_or_with_its_transaction() {
    let (rig, session) = TestCluster::with_rows().await;
    session.run("BEGIN; DELETE FROM t WHERE id = 1; SAVEPOINT s; SELECT * FROM t").await;
    let before = session.run(SNAPSHOT).await;
    assert_eq!(session.run(SNAPSHOT).await, before);
    session.run("DELETE FROM t").await;
    let after = session.run(SNAPSHOT).await;
    assert!(is_open(&rig, &after).await);

    session.run("ROLLBACK TO s").await;
    assert!(!is_open(&rig, &after).await);
    assert!(is_open(&rig, &before).await);
    session.run("COMMIT").await;
    assert!(!is_open(&rig, &before).await);
}

#[tokio::test]
async fn an_importer_gets_the_snapshot_without_its_makers_writes() {
    let (rig, maker) = TestCluster::with_rows().await;
    let importer = rig.connect().await;
    maker.run(INDEX).await;
    let token = maker.run(&format!("BEGIN; DELETE FROM t WHERE id = 1; {SNAPSHOT}")).await;
    importer.run("INSERT INTO t VALUES (3, 30)").await;
    importer.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    importer.run(&format!("SET TRANSACTION SNAPSHOT '{token}'")).await;
    maker.run("COMMIT").await;
    assert_eq!(importer.search().await, [(1, 10), (2, 20)]);
}

#[tokio::test]
async fn a_pin_expires() {
    let (rig, session) = TestCluster::with_rows().await;
    let pin = || PinSnapshot {
        index: "t".into(),
        client: None,
        key: None,
        keep_alive: Duration::from_millis(100),
    };
    session.run(INDEX).await;
    let (_, token) = rig.ask(pin()).await.unwrap();
    eventually("expiry", async || (!is_open(&rig, &token).await).then_some(())).await;
    let revival = ResolveToken { token, keep_alive: Some(Duration::from_secs(60)) };
    assert_eq!(rig.ask(revival).await.unwrap_err(), "72000");
}

#[tokio::test]
async fn an_idle_pin_ends_once_its_index_is_gone() {
    let (rig, session) = TestCluster::with_rows().await;
    let keep_alive = Duration::from_secs(3600);
    let pin = || PinSnapshot { index: "t".into(), client: None, key: None, keep_alive };
    session.run(INDEX).await;
    let (_, orphan) = rig.ask(pin()).await.unwrap();
    session.run("SELECT snapdex.drop_index('t')").await;
    session.run("DELETE FROM t").await;
    session.run(INDEX).await;
    let (_, sound) = rig.ask(pin()).await.unwrap();
    tokio::time::sleep(snapdex_link::ORPHANED_PIN_TIMEOUT).await;
    let has_one = async || (rig.ask(ListPins).await.unwrap().len() == 1).then_some(());
    eventually("a pin's end", has_one).await;
    assert!(is_open(&rig, &sound).await && !is_open(&rig, &orphan).await);
}
