//! Cancelling, timeouts, and lost connections and lost leadership. The runtime has one thread, so a
//! statement that failed to yield would hang these tests.

use futures::StreamExt;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio_postgres::NoTls;

use crate::server::{Server, until};

const ENDLESS: &str = "SELECT count(*) FROM generate_series(1, 9000000000000000000)";

#[tokio::test]
async fn a_long_statement_gives_way_and_can_be_cancelled() {
    let server = Server::start().await;
    let session = server.session().await;
    let other = server.session().await;
    let sql = format!("BEGIN; DELETE FROM t; SELECT snapdex.snapshot(), ({ENDLESS})");
    let (outcome, ()) = tokio::join!(session.run(&sql), async {
        server.wait_for_event("Snapshot").await;
        assert_eq!(other.run("SELECT count(*) FROM t").await, "2");
        session.0.cancel_token().cancel_query(NoTls).await.unwrap();
    });
    assert_eq!(outcome, "57014");
    assert_eq!(other.run("DELETE FROM t WHERE id = 1 RETURNING id").await, "1");
    assert_eq!(session.run("ROLLBACK; SELECT id FROM t").await, "2");
}

#[tokio::test]
async fn a_request_to_cancel_stops_the_rest_of_a_script() {
    let server = Server::start().await;
    let session = server.session().await;
    server.is_flowing.send_replace(false);
    // The request arrives during the first commit, which does not look for one.
    let script = "DELETE FROM t WHERE id = 1; COMMIT; DELETE FROM t WHERE id = 2";
    let (outcome, ()) = tokio::join!(session.run(script), async {
        server.wait_for_event("commit").await;
        let mut stream = TcpStream::connect(server.address).await.unwrap();
        session.0.cancel_token().cancel_query_raw(&mut stream, NoTls).await.unwrap();
        // The server closes the connection once it has passed the request on.
        stream.read_to_end(&mut Vec::new()).await.unwrap();
        server.is_flowing.send_replace(true);
    });
    assert_eq!(outcome, "57014");
    assert_eq!(session.run("SELECT id FROM t").await, "2");
}

#[tokio::test]
async fn a_reader_that_drops_a_table_goes_ahead_of_those_that_wait_for_it() {
    let server = Server::start().await;
    let [first, reader, second] =
        [server.session().await, server.session().await, server.session().await];
    first.run("BEGIN; SELECT * FROM t").await;
    reader.run("BEGIN; SELECT * FROM t").await;
    let drop_table = "DROP TABLE IF EXISTS t; COMMIT";
    let first_drop = async {
        until(|| server.database.lock_waits() == 1).await;
        assert_eq!(first.run(drop_table).await, "");
    };
    let end_of_reading = async {
        until(|| server.database.lock_waits() == 2).await;
        reader.run("COMMIT").await
    };
    assert_eq!(tokio::join!(second.run(drop_table), first_drop, end_of_reading).0, "");
}

/// The client releases the lock only when it has the replies, so they must not wait for the last one.
#[tokio::test]
async fn pipelined_statements_are_answered_while_a_later_one_waits_for_a_lock() {
    let server = Server::start().await;
    let holder = server.session().await;
    let session = server.session().await;
    holder.run("BEGIN; DELETE FROM t WHERE id = 2").await;
    let first = async {
        let replies = tokio::join!(
            biased;
            session.run("BEGIN"),
            session.run("DELETE FROM t WHERE id = 1 RETURNING id")
        );
        holder.run("ROLLBACK").await;
        replies.1
    };
    let second = session.run("DELETE FROM t WHERE id = 2 RETURNING id");
    assert_eq!(tokio::join!(biased; first, second), ("1".into(), "2".into()));
}

#[tokio::test]
async fn timeouts_are_honoured() {
    let server = Server::start().await;
    let holder = server.session().await;
    let session = server.session().await;
    holder.run("BEGIN; DELETE FROM t WHERE id = 2").await;
    assert_eq!(session.run(&format!("SET statement_timeout = 5; {ENDLESS}")).await, "57014");
    for sql in ["DELETE FROM t", "INSERT INTO t VALUES (2)", "UPDATE t SET id = 2", "DROP TABLE t"]
    {
        assert_eq!(session.run(&format!("SET lock_timeout = 5; {sql}")).await, "55P03", "{sql}");
    }
    holder.run("SET idle_in_transaction_session_timeout = 5").await;
    assert_eq!(session.run("DELETE FROM t RETURNING id").await, "1 2");
    until(|| holder.0.is_closed()).await;
}

#[tokio::test]
async fn a_client_that_dies_while_it_waits_frees_its_locks() {
    let server = Server::start().await;
    let [holder, victim, heir] =
        [server.session().await, server.session().await, server.session().await];
    holder.run("BEGIN; DELETE FROM t WHERE id = 2").await;
    tokio::join!(victim.run("DELETE FROM t WHERE id > 0"), async {
        until(|| server.database.lock_waits() == 1).await;
        victim.1.abort();
    });
    assert_eq!(heir.run("DELETE FROM t WHERE id = 1 RETURNING id").await, "1");
}

#[tokio::test]
async fn losing_leadership_ends_idle_and_busy_sessions_but_not_a_commit() {
    let server = Server::start().await;
    let [idle, busy, committing] =
        [server.session().await, server.session().await, server.session().await];
    server.is_flowing.send_replace(false);
    let outcomes = tokio::join!(
        busy.run("SELECT snapdex.snapshot()"),
        committing.run("DELETE FROM t"),
        async {
            server.wait_for_event("Snapshot").await;
            server.wait_for_event("commit").await;
            server.is_leader.send_replace(false);
            until(|| idle.0.is_closed() && busy.0.is_closed()).await;
            server.is_flowing.send_replace(true);
        }
    );
    assert_eq!((&*outcomes.0, &*outcomes.1), ("57P01", ""));
    assert_eq!(server.database.position().0, 2);
    until(|| committing.0.is_closed()).await;
}

/// The blocking driver reports whatever ends its connection in place of an answer that came with it.
#[tokio::test]
async fn no_error_follows_a_commit_that_could_be_taken_for_its_answer() {
    for (statements, last_word) in [
        (&["DELETE FROM t"][..], None),
        (&["BEGIN; DELETE FROM t", "COMMIT"], None),
        (&["DELETE FROM t", "SELECT 1"], Some("57P01")),
    ] {
        let server = Server::start().await;
        let (client, connection) = tokio_postgres::connect(&server.config(), NoTls).await.unwrap();
        let connection = tokio::spawn(connection);
        for statement in statements {
            client.simple_query(statement).await.unwrap();
        }
        server.is_leader.send_replace(false);
        let error = connection.await.unwrap().unwrap_err();
        assert_eq!(error.code().map(|state| state.code()), last_word, "{statements:?}");
    }
}

#[tokio::test]
async fn a_result_with_no_end_is_streamed() {
    let server = Server::start().await;
    let session = server.session().await;
    let sql = "SELECT * FROM generate_series(1, 9000000000000000000)";
    let rows = session.0.query_raw(sql, [0; 0]).await.unwrap();
    let row = std::pin::pin!(rows.skip(100_000)).next().await.unwrap().unwrap();
    assert_eq!(row.get::<_, i64>(0), 100_001);
}

#[tokio::test]
async fn an_idle_session_holds_no_snapshot() {
    let server = Server::start().await;
    let session = server.session().await;
    session.run("BEGIN").await;
    session.0.query("SELECT * FROM t", &[]).await.unwrap();
    assert_eq!(server.database.oldest_snapshots(9).len(), 0);
    session.run("SAVEPOINT a; SELECT 1 / (id - 2) FROM t").await;
    assert_eq!(server.database.oldest_snapshots(9).len(), 0);
}
