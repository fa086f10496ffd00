//! What the stand-in would do differently from PostgreSQL is refused, and never silently accepted.

use crate::server::Server;

async fn assert_refused(statements: &[&str]) {
    let server = Server::start().await;
    let session = server.session().await;
    let mut accepted = Vec::new();
    for sql in statements {
        if !["0A000", "42601"].contains(&&*session.run(&format!("BEGIN; {sql}")).await) {
            accepted.push(sql);
        }
        session.run("ROLLBACK").await;
    }
    assert!(accepted.is_empty(), "these were not refused: {accepted:#?}");
}

#[tokio::test]
async fn no_clause_is_ignored() {
    assert_refused(&[
        "(SELECT * FROM t) FOR UPDATE",
        "VALUES (1) FOR UPDATE",
        "SELECT * FROM t FOR UPDATE NOWAIT FOR UPDATE",
        "SELECT * FROM t WITH (UPDLOCK)",
        "(SELECT id FROM t LIMIT 1) ORDER BY id DESC",
        "(SELECT -id AS id FROM t) ORDER BY id + 0",
        "((SELECT id FROM t LIMIT 1)) OFFSET 1",
        "SELECT id FROM t LIMIT 1 FETCH FIRST 2 ROWS ONLY",
        "SELECT id FROM t LIMIT ALL FETCH FIRST 2 ROWS ONLY",
        "SELECT id FROM t WINDOW w AS (ORDER BY nothing)",
        "SELECT * AS everything FROM t",
        "SELECT * FROM (SELECT 1) s (a text)",
        "SELECT * FROM unnest(ARRAY[1]) n WITH OFFSET",
        "SELECT TRY_CAST('1' AS int)",
        "INSERT INTO t VALUES (3) FOR UPDATE",
        "INSERT INTO t PARTITION (v = 'a') VALUES (3)",
        "INSERT INTO t VALUES (3) ON CONFLICT (id) WHERE nothing DO NOTHING",
        "CREATE TABLE u (id bigint PRIMARY KEY DEFERRABLE)",
        "CREATE TABLE u (id bigint, PRIMARY KEY (id) INITIALLY DEFERRED)",
        "CREATE TABLE u (id bigint PRIMARY KEY) ON COMMIT DELETE ROWS",
        "CREATE TABLE u (id bigint PRIMARY KEY DEFAULT 1 DEFAULT 2)",
        "CREATE EXTERNAL TABLE u (id bigint PRIMARY KEY)",
        "DROP TEMPORARY TABLE t",
    ])
    .await;
}

#[tokio::test]
async fn expressions_that_would_differ_are_refused() {
    assert_refused(&[
        "SELECT '2020-07-01 01:00 PM+03'::timestamptz",
        "SELECT 'now'::timestamptz",
        "SELECT '{}'::jsonb || '{}'",
        "SELECT CASE random()::int WHEN 0 THEN 0 WHEN 1 THEN 1 END",
        "SELECT nullif(random()::int, 1)",
        "SELECT substring('abc123', '2')",
        "SELECT interval '1.5' day",
        "SELECT interval '9007199254740993 us'",
        "SELECT interval '1.55' second (1)",
        "SELECT interval '1:30 1.1 days'",
        "SELECT '1 '::json #> '{}'",
        r#"SELECT '{"$serde_json::private::Number": "1"}'::jsonb"#,
        "SELECT 9007199254740992 IN (9007199254740993, id::float8) FROM t",
        "SELECT 'axb' ILIKE 'axb' ESCAPE 'X'",
        "CREATE TABLE u (id int PRIMARY KEY, a boolean DEFAULT now() > '2030-01-01')",
        "CREATE TABLE u (id int PRIMARY KEY, a text DEFAULT 'a''''b' || now())",
    ])
    .await;
}

#[tokio::test]
async fn a_value_that_cannot_be_read_or_held_exactly_is_an_error() {
    let server = Server::start().await;
    let session = server.session().await;
    assert_eq!(session.run("SET TimeZone = 'Asia/Tokyo'").await, "");
    for (value, state) in [
        ("timestamp '2020-01-01 12:30.5'", "22007"),
        ("timestamp '2020-01-01TT12:30'", "22007"),
        ("now() AT TIME ZONE '+0030'", "22023"),
        ("timestamptz '9999-12-31 23:00Z' - interval '1 day'", "22008"),
        ("extract(year FROM timestamptz '9999-12-31 23:00Z')", "22008"),
        ("1e-600 * 1e-600", "22003"),
        ("round(1, 1001)", "22003"),
    ] {
        assert_eq!(session.run(&format!("SELECT {value}")).await, state, "{value}");
    }
}

#[tokio::test]
async fn a_default_keeps_its_value_in_every_session() {
    let server = Server::start().await;
    let create = r"CREATE TABLE u (id int PRIMARY KEY, a text DEFAULT 'a''''b\''',
                                   at timestamptz DEFAULT '2030-01-01 00:00')";
    let owner = server.session().await;
    assert_eq!(owner.run(create).await, "");
    let insert = "SET TimeZone = 'Asia/Tokyo'; INSERT INTO u VALUES (1)";
    assert_eq!(server.session().await.run(insert).await, "");
    assert_eq!(owner.run("SELECT a, at FROM u").await, r"a''b\' 2030-01-01 00:00:00+00");
}
