//! What the host is told, and when.

use futures::StreamExt;
use snapdex_rows::SqlState;
use tokio_postgres::{AsyncMessage, NoTls};

use crate::server::Server;

#[tokio::test]
async fn each_new_snapshot_is_confirmed_and_each_write_is_reported() {
    let server = Server::start().await;
    let session = server.session().await;
    session.run("BEGIN; SELECT * FROM t; DELETE FROM t WHERE id = 1; COMMIT").await;
    let expected = ["confirm Read", "confirm Write", "advance to 1", "commit", "end"];
    assert_eq!(server.take_events(), expected);

    session.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; DELETE FROM t; ROLLBACK").await;
    assert_eq!(server.take_events(), ["confirm Read", "advance to 1", "end"]);
}

#[tokio::test]
async fn only_a_write_that_shows_no_rows_may_leave_confirmation_to_its_commit() {
    let server = Server::start().await;
    let session = server.session().await;
    let confirmations = || {
        let events = server.take_events();
        Vec::from_iter(events.iter().filter_map(|it| it.strip_prefix("confirm "))).join(", ")
    };
    session.0.execute("DELETE FROM t WHERE id = $1", &[&1_i64]).await.unwrap();
    assert_eq!(confirmations(), "Write");
    for (sql, expected) in [
        ("BEGIN; INSERT INTO t VALUES (1); DELETE FROM t WHERE id = 1; COMMIT", "Write, Write"),
        ("BEGIN; DELETE FROM t WHERE id = 1; ROLLBACK", "Write, Read"),
        ("BEGIN; INSERT INTO t VALUES (1); SELECT * FROM t; ROLLBACK", "Write, Read"),
        ("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO t VALUES (1); ROLLBACK", "Read"),
        ("BEGIN; DROP TABLE t; ROLLBACK", "Read"),
        ("DELETE FROM t RETURNING id", "Read"),
    ] {
        session.run(sql).await;
        assert_eq!(confirmations(), expected, "{sql}");
    }
}

#[tokio::test]
async fn an_error_that_tells_of_the_rows_is_confirmed() {
    let server = Server::start().await;
    assert_eq!(server.session().await.run("INSERT INTO t VALUES (1)").await, "23505");
    assert!(server.take_events().contains(&"confirm Read".into()));
}

#[tokio::test]
async fn a_large_statement_reports_as_it_goes() {
    let server = Server::start().await;
    server
        .session()
        .await
        .run("INSERT INTO t SELECT generate_series FROM generate_series(3, 302)")
        .await;
    let expected = ["advance to 128", "advance to 256", "advance to 300", "commit"];
    assert_eq!(server.take_events()[1..5], expected);
}

#[tokio::test]
async fn an_error_rolls_back_at_once() {
    let server = Server::start().await;
    let session = server.session().await;
    session
        .run("BEGIN; DELETE FROM t WHERE id = 1; SAVEPOINT a; INSERT INTO t VALUES (3), (2)")
        .await;
    assert!(server.take_events().contains(&"roll back from 2".into()));
    session.run("ROLLBACK TO a; RELEASE a; RELEASE a").await;
    assert_eq!(server.take_events(), ["roll back from 2", "end"]);
}

#[tokio::test]
async fn the_calls_in_a_statement_share_its_snapshot() {
    let server = Server::start().await;
    let session = server.session().await;
    let other = server.session().await;
    server.is_flowing.send_replace(false);
    let both = "SELECT snapdex.search('t', '{}')::text, snapdex.scan('t', '{}') ->> 0";
    let (answer, ()) = tokio::join!(session.run(both), async {
        server.wait_for_event("Search").await;
        server
            .database
            .apply(&snapdex_rows::Transaction::begin(&server.database, "").record())
            .unwrap();
        server.is_flowing.send_replace(true);
    });
    assert_eq!(answer, "[1,1] 1");
    assert_eq!(other.run(both).await, "[2,1] 2");
}

#[tokio::test]
async fn a_call_is_made_once_or_refused() {
    let server = Server::start().await;
    let session = server.session().await;
    assert_eq!(session.run("SELECT snapdex.search(NULL, '{}')").await, "NULL");
    assert_eq!(session.run("SELECT snapdex.search(v, '{}') FROM t").await, "0A000");
    assert_eq!(session.run("SELECT snapdex.drop_index('t') WHERE false").await, "0A000");
    assert_eq!(session.run("SELECT snapdex.drop_index('t', 1)").await, "42883");
    assert_eq!(session.run("BEGIN READ ONLY; SELECT snapdex.drop_index('t')").await, "25006");
    assert!(!server.take_events().iter().any(|event| event.contains("table")));
    assert_eq!(session.run("ROLLBACK; SELECT * FROM snapdex.snapshot()").await, "[1,1]");
}

#[tokio::test]
async fn a_notice_arrives_while_its_call_runs() {
    let server = Server::start().await;
    let (client, mut connection) = tokio_postgres::connect(&server.config(), NoTls).await.unwrap();
    server.is_flowing.send_replace(false);
    let mut messages = futures::stream::poll_fn(|context| connection.poll_message(context));
    let message = tokio::select! {
        _ = client.simple_query("SELECT snapdex.create_index('t', '{}')") => panic!("it must wait"),
        message = messages.next() => message,
    };
    assert!(matches!(message, Some(Ok(AsyncMessage::Notice(it))) if it.message() == "working"));
}

#[tokio::test]
async fn an_imported_snapshot_is_read() {
    let server = Server::start().await;
    let session = server.session().await;
    session.run("DELETE FROM t").await;
    let old =
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '1'; SELECT id FROM t";
    assert_eq!(session.run(old).await, "1 2");
}

#[tokio::test]
async fn a_failed_commit_is_an_error_in_either_protocol() {
    let server = Server::start().await;
    let session = server.session().await;
    *server.commit_failure.lock() = Some(SqlState::TRANSACTION_RESOLUTION_UNKNOWN);
    assert_eq!(session.run("DELETE FROM t").await, "08007");
    assert_eq!(session.run("BEGIN; DELETE FROM t; COMMIT").await, "08007");
    let error = session.0.execute("DELETE FROM t", &[]).await.unwrap_err();
    assert_eq!(error.code().unwrap().code(), "08007");
    *server.commit_failure.lock() = None;
    assert_eq!(session.run("SELECT count(*) FROM t").await, "2");
}

#[tokio::test]
async fn a_follower_refuses_sessions() {
    let server = Server::start().await;
    server.is_leader.send_replace(false);
    let error = tokio_postgres::connect(&server.config(), NoTls).await.err().unwrap();
    assert_eq!(error.code().unwrap().code(), "57P03");
}
