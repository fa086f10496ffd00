//! Huge, deep and senseless input gets an error, and the server lives on.

use std::sync::LazyLock;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use snapdex_runtime::memory::{AllocationMeter, MemoryBudget};
use snapdex_sql::SharedServerResources;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use crate::server::{Server, TIMEOUT, until};

const STARTUP: &[u8] = b"\0\0\0\x10\0\x03\0\0user\0a\0\0";

/// Sends bytes, and returns all that comes back before the server hangs up.
async fn exchange(server: &Server, bytes: &[u8]) -> String {
    let mut stream = TcpStream::connect(server.address).await.unwrap();
    let mut reply = Vec::new();
    stream.write_all(bytes).await.unwrap();
    stream.shutdown().await.unwrap();
    stream.read_to_end(&mut reply).await.unwrap();
    String::from_utf8_lossy(&reply).into()
}

fn message(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[kind][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

/// The start of a session, and then each of `texts` as a simple query.
fn pipeline(texts: &[&str]) -> Vec<u8> {
    let queries = texts.iter().flat_map(|text| message(b'Q', format!("{text}\0").as_bytes()));
    STARTUP.iter().copied().chain(queries).collect()
}

#[tokio::test]
async fn a_pipeline_that_ends_the_session_inside_a_block_is_answered_in_full() {
    let server = Server::start().await;
    let queries = pipeline(&["BEGIN", "SHOW transaction_isolation"]);
    let replies = exchange(&server, &[queries, message(b'X', b"")].concat()).await;
    assert!(replies.contains("read committed"), "{replies:?}");
}

#[tokio::test]
async fn a_commit_is_acknowledged_without_waiting_for_the_next_one_in_its_pipeline() {
    let server = Server::start().await;
    let mut stream = TcpStream::connect(server.address).await.unwrap();
    let texts = ["BEGIN; DELETE FROM t WHERE id = 1; COMMIT; BEGIN; DELETE FROM t", "COMMIT"];
    server.commits_allowed.send_replace(1);
    stream.write_all(&pipeline(&texts)).await.unwrap();
    let mut replies = Vec::new();
    let reading = async {
        while !String::from_utf8_lossy(&replies).contains("COMMIT") {
            assert_ne!(stream.read_buf(&mut replies).await.unwrap(), 0);
        }
    };
    timeout(TIMEOUT, reading).await.expect("the first commit was never acknowledged");
}

#[tokio::test]
async fn chains_and_nests_of_any_depth_get_an_answer_or_an_error() {
    let server = Server::start().await;
    let session = server.session().await;
    let shapes = [
        ("", "1", "+1"),
        ("", "id = 0", " OR id = 1"),
        ("", "v", "::text"),
        ("", "1", " IS NULL"),
        ("", "1::int", "[]"),
        ("", "1", " UNION SELECT 1, 2"),
        ("(", "1", ")"),
        ("(", "1", "+1+1+1+1+1+1+1+1)"),
        ("(", "1", ""),
        ("NOT ", "true", ""),
        ("- ", "id", ""),
        ("abs(", "id", ")"),
        ("ARRAY[", "1", "]"),
        ("(SELECT ", "1", ")"),
        ("* FROM (SELECT ", "1", ") s"),
        ("* FROM (", "t", ")"),
        ("CASE WHEN true THEN ", "id", " END"),
        ("CASE WHEN true THEN ", "id", ""),
        ("CAST(", "id", " AS text)"),
        ("CAST(", "id", ")"),
        ("substring(", "v", " FROM"),
        ("position(", "v", ")"),
        ("INTERVAL ", "'1'", ""),
        ("nullif(", "id", ", 1)"),
        ("(", "id > 1", " BETWEEN false AND true)"),
        ("replace(", "'aa'", ", 'a', 'aaaaaaaaaaaaaaaa')"),
    ];
    for (before, core, after) in shapes {
        for depth in [40, 120, 190, 2000, 12_000, 24_000, 100_000] {
            let sql =
                format!("SELECT {}{core}{} FROM t", before.repeat(depth), after.repeat(depth));
            let outcome = session.run(&sql).await;
            assert!(!["closed", "XX000"].contains(&&*outcome), "{before}{core}{after} × {depth}");
        }
    }
    let chain =
        |link: &str, length| format!("SELECT id FROM t WHERE id = 0{}", link.repeat(length));
    assert_eq!(session.run(&chain(" OR id = 2", 10_000)).await, "2");
    assert_eq!(session.run(&chain(" OR id = 2", 100_000)).await, "54001");
    assert_eq!(session.run(&chain("+1", 100_000)).await, "54001");
    let default = format!("CREATE TABLE u (id int PRIMARY KEY DEFAULT 1{})", "+1".repeat(20_000));
    assert_eq!(session.run(&default).await, "54001");
}

#[tokio::test]
async fn statements_within_statements_do_not_overflow_the_stack() {
    let session = Server::start().await.session().await;
    for depth in [90, 100, 150, 1000] {
        assert_eq!(session.run(&format!("{}SELECT 1", "DESCRIBE ".repeat(depth))).await, "42601");
        let rules = "CREATE RULE r AS ON INSERT TO t DO ".repeat(depth);
        assert_eq!(session.run(&format!("{rules}SELECT 1")).await, "0A000");
    }
}

#[tokio::test]
async fn deep_trees_are_not_printed() {
    let session = Server::start().await.session().await;
    let create = |default| format!("CREATE TABLE u (id int PRIMARY KEY, a text DEFAULT {default})");
    for sql in [
        format!("SELECT 1::table(a int{})", "[]".repeat(24_000)),
        create(format!("NULL::text{}", "[]".repeat(24_000))),
        create(format!("(SELECT 1 FROM t{})", " UNPIVOT(a FOR b IN (c))".repeat(8000))),
    ] {
        assert_eq!(session.run(&sql).await, "0A000");
    }
    let chain = create(format!("(random() > 2{})", " OR false".repeat(20_000)));
    assert_eq!(
        session.run(&format!("{chain}; INSERT INTO u VALUES (1) RETURNING a")).await,
        "false"
    );
}

#[tokio::test]
async fn nested_calls_with_a_schema_are_parsed_once() {
    let session = Server::start().await.session().await;
    let sql = format!("SELECT {}1.5{}", "pg_catalog.floor(".repeat(50), ")".repeat(50));
    assert_eq!(session.run(&sql).await, "1");
}

#[tokio::test]
async fn a_list_of_values_has_no_more_columns_than_any_result() {
    let session = Server::start().await.session().await;
    assert_eq!(session.run(&format!("VALUES (1{})", ",1".repeat(1664))).await, "54011");
}

#[tokio::test]
async fn uses_of_a_large_default_are_counted() {
    let session = Server::start().await.session().await;
    let default = format!("greatest(random(){})", ",1".repeat(2000));
    session.run(&format!("CREATE TABLE u (id int PRIMARY KEY, a float8 DEFAULT {default})")).await;
    let insert = |rows| {
        let rows: Vec<_> = (0..rows).map(|key| format!("({key}, DEFAULT)")).collect();
        format!("INSERT INTO u VALUES {}", rows.join(","))
    };
    assert_eq!(session.run(&insert(1000)).await, "54001");
    assert_eq!(session.run(&insert(10)).await, "");
}

#[tokio::test]
async fn each_step_of_a_json_path_counts_as_work() {
    let session = Server::start().await.session().await;
    let sql = "SELECT (repeat('[', 200) || '\"' || repeat('a', 10000000) || '\"' || repeat(']', 200))::json
                      #> ARRAY(SELECT '0' FROM generate_series(1, 200)) IS NULL";
    assert_eq!(session.run(sql).await, "54000");
}

#[tokio::test]
async fn a_cast_builds_a_value_of_limited_size() {
    let session = Server::start().await.session().await;
    for value in [
        "('[' || repeat('[[[[0]]]],', 500000) || '0]')::jsonb",
        "('[' || repeat('1e-999,', 70000) || '0]')::jsonb",
        "('{' || repeat('1e-999,', 300000) || '1}')::numeric[]",
        "ARRAY(SELECT '1e-999' FROM generate_series(1, 300000))::numeric[]",
    ] {
        assert_eq!(session.run(&format!("SELECT {value} IS NULL")).await, "54000", "{value}");
    }
}

async fn server_with_memory(bytes: usize) -> Server {
    let memory = MemoryBudget::new(bytes);
    Server::start_with(SharedServerResources { memory, ..SharedServerResources::default() }).await
}

#[tokio::test]
async fn a_long_script_does_not_hold_the_trees_of_all_its_statements() {
    let session = server_with_memory(32 << 20).await.session().await;
    let script = "SELECT 1 WHERE false;".repeat(5000);
    assert_eq!(session.run(&format!("{script} SELECT 2")).await, "2");
    // Nothing runs if any statement is malformed.
    assert_eq!(session.run(&format!("DELETE FROM t; COMMIT; {script} SELECT (")).await, "42601");
    assert_eq!(session.run("SELECT count(*) FROM t").await, "2");
}

#[tokio::test]
async fn parsing_stops_as_soon_as_it_takes_too_much_memory() {
    let session = server_with_memory(32 << 20).await.session().await;
    let malformed_at_its_end = format!("SELECT {} )", "(SELECT 1),".repeat(20_000));
    assert_eq!(session.run(&malformed_at_its_end).await, "53200");
}

#[tokio::test]
async fn the_declared_types_of_parameters_are_charged() {
    let session = server_with_memory(4 << 20).await.session().await;
    let types = vec![tokio_postgres::types::Type::INT4; 30_000];
    let mut prepared = Vec::new();
    for _ in 0..20 {
        prepared.push(session.0.prepare_typed("BEGIN", &types).await);
    }
    assert_eq!(prepared.pop().unwrap().err().unwrap().code().unwrap().code(), "53200");
}

/// Creates a table `w` with this many columns of text: `c0`, `c1` and so on.
fn wide_table(columns: usize) -> String {
    let columns: String = (0..columns).map(|number| format!(", c{number} text")).collect();
    format!("CREATE TABLE w (id int PRIMARY KEY{columns})")
}

#[tokio::test]
async fn what_one_rows_expressions_hold_is_charged_before_the_row_is_done() {
    let session = server_with_memory(32 << 20).await.session().await;
    let has_array = |items| {
        let items = vec!["repeat('a', 1000000 + g)"; items].join(", ");
        format!("SELECT 1 FROM generate_series(1, 1) g WHERE ARRAY[{items}] IS NOT NULL")
    };
    assert_eq!(session.run(&has_array(40)).await, "53200");
    assert_eq!(session.run(&has_array(10)).await, "1");
}

#[tokio::test]
async fn what_aggregates_keep_is_charged() {
    let session = server_with_memory(32 << 20).await.session().await;
    let maxima = "SELECT length(max(repeat('a', 1000000 + g))) FROM generate_series(1, 100) g";
    assert_eq!(session.run(&format!("{maxima} GROUP BY g")).await, "53200");
    assert_eq!(session.run(maxima).await, "1000100");
}

#[tokio::test]
async fn a_new_row_is_measured_before_its_values_are_copied() {
    let session = Server::start().await.session().await;
    session.run(&wide_table(30)).await;
    session.run("INSERT INTO w VALUES (1, repeat('a', 10000000))").await;
    let copies: Vec<_> = (1..30).map(|number| format!("c{number} = c0")).collect();
    let update = format!("UPDATE w SET {}", copies.join(", "));
    let refusal = session.0.simple_query(&update).await.unwrap_err();
    let message = refusal.as_db_error().unwrap().message();
    assert!(message.starts_with("a row or an array may take at most"), "{message}");
}

#[tokio::test]
async fn binding_stops_as_soon_as_it_takes_too_much_memory() {
    let session = server_with_memory(32 << 20).await.session().await;
    session.run(&wide_table(1500)).await;
    let tests = "EXISTS (SELECT * FROM w) OR ".repeat(300);
    assert_eq!(session.run(&format!("SELECT {tests} no_such_column")).await, "53200");
}

#[tokio::test]
async fn a_plan_that_is_bound_again_is_charged_again() {
    let session = server_with_memory(32 << 20).await.session().await;
    session.run(&wide_table(0)).await;
    let sql = format!("SELECT {} false", "EXISTS (SELECT * FROM w) OR ".repeat(10));
    let mut prepared = Vec::new();
    for _ in 0..20 {
        prepared.push(session.0.prepare(&sql).await.unwrap());
    }
    session.run(&format!("DROP TABLE w; {}", wide_table(1500))).await;
    let mut outcomes = Vec::new();
    for statement in &prepared {
        outcomes.push(session.0.query(statement, &[]).await);
    }
    assert!(outcomes[0].is_ok());
    assert_eq!(outcomes.pop().unwrap().unwrap_err().code().unwrap().code(), "53200");
}

#[tokio::test]
async fn the_keys_that_portals_copy_from_their_plan_are_charged() {
    let mut session = server_with_memory(32 << 20).await.session().await;
    let keys: String = (2..50_000).map(|key| format!(",{key}")).collect();
    let transaction = session.0.transaction().await.unwrap();
    let sql = format!("SELECT id FROM t WHERE id = ANY('{{1{keys}}}')");
    let statement = transaction.prepare(&sql).await.unwrap();
    let mut portals = Vec::new();
    let refusal = loop {
        let portal = transaction.bind(&statement, &[]).await.unwrap();
        match transaction.query_portal(&portal, 1).await {
            Ok(_) => portals.push(portal),
            Err(refusal) => break refusal,
        }
        assert!(portals.len() < 50);
    };
    assert_eq!(refusal.code().unwrap().code(), "53200");
}

#[tokio::test]
async fn what_an_unfinished_copy_holds_is_charged() {
    let padded_line = format!("{}1\n", " ".repeat(6 << 20));
    let lines: String = (0..1024).map(|key| format!("{key}\n")).collect();
    for (default, data) in [("NULL", padded_line), ("repeat('a', 12000000)", lines)] {
        let memory = MemoryBudget::new(256 << 20);
        let resources = SharedServerResources { memory: memory.clone(), ..Default::default() };
        let server = Server::start_with(resources).await;
        let create = format!("CREATE TABLE u (id int PRIMARY KEY, a text DEFAULT {default})");
        assert_eq!(server.session().await.run(&create).await, "");
        let mut stream = TcpStream::connect(server.address).await.unwrap();
        let copy = [pipeline(&["COPY u (id) FROM STDIN"]), message(b'd', data.as_bytes())];
        stream.write_all(&copy.concat()).await.unwrap();
        until(|| memory.reserved_bytes() > 10 << 20).await;
        drop(stream);
        until(|| memory.reserved_bytes() == 0).await;
    }
}

#[tokio::test]
async fn the_row_that_a_statement_holds_while_it_waits_for_a_lock_is_charged() {
    let memory = MemoryBudget::new(256 << 20);
    let resources = SharedServerResources { memory: memory.clone(), ..Default::default() };
    let server = Server::start_with(resources).await;
    let holder = server.session().await;
    holder.run("UPDATE t SET v = repeat('a', 5000000)").await;
    holder.run("BEGIN; DELETE FROM t WHERE id = 1").await;
    for sql in [
        "INSERT INTO t VALUES (1, repeat('a', 5000000))",
        "INSERT INTO t VALUES (2) ON CONFLICT (id) DO UPDATE SET id = 1",
        "UPDATE t SET v = v || 'a' WHERE id = 1",
        "UPDATE t SET id = 1 WHERE id = 2",
        "SELECT length(v) FROM t ORDER BY 1 FOR UPDATE",
    ] {
        let mut stream = TcpStream::connect(server.address).await.unwrap();
        stream.write_all(&pipeline(&[sql])).await.unwrap();
        // It may first wait for the previous client's session, which is still ending.
        until(|| server.database.lock_waits() == 1 && memory.reserved_bytes() > 3 << 20).await;
        drop(stream);
        until(|| server.database.lock_waits() == 0 && memory.reserved_bytes() == 0).await;
    }
}

#[tokio::test]
async fn the_keys_and_arguments_of_a_statement_that_waits_are_charged() {
    let memory = MemoryBudget::new(256 << 20);
    let resources = SharedServerResources { memory: memory.clone(), ..Default::default() };
    let server = Server::start_with(resources).await;
    let holder = server.session().await;
    holder.run("CREATE TABLE u (id text PRIMARY KEY); INSERT INTO u VALUES ('0')").await;
    holder.run("BEGIN; DELETE FROM u").await;
    let filter = "WHERE id = '0' OR id = repeat('a', 5000000)";
    for sql in [format!("DELETE FROM u {filter}"), format!("SELECT 1 FROM u {filter} FOR UPDATE")] {
        let mut stream = TcpStream::connect(server.address).await.unwrap();
        stream.write_all(&pipeline(&[&sql])).await.unwrap();
        until(|| server.database.lock_waits() == 1).await;
        assert!(memory.reserved_bytes() > 3 << 20, "{sql}");
        drop(stream);
        until(|| server.database.lock_waits() == 0 && memory.reserved_bytes() == 0).await;
    }

    server.is_flowing.send_replace(false);
    let mut stream = TcpStream::connect(server.address).await.unwrap();
    let build = "SELECT snapdex.create_index('t', repeat(' ', 5000000))";
    stream.write_all(&pipeline(&[build])).await.unwrap();
    server.wait_for_event("CreateIndex").await;
    assert!(memory.reserved_bytes() > 3 << 20);
}

#[tokio::test]
async fn the_formats_of_portals_are_charged() {
    const COLUMNS: u16 = 1600;
    let server = server_with_memory(8 << 20).await;
    let parse = format!("\0SELECT 1{}\0\0\0", ",1".repeat(usize::from(COLUMNS) - 1));
    let formats = [&COLUMNS.to_be_bytes()[..], &[0; 2 * COLUMNS as usize]].concat();
    let mut messages = [pipeline(&[]), message(b'P', parse.as_bytes())].concat();
    for portal in 0..4000 {
        let start = format!("p{portal}\0\0\0\0\0\0");
        messages.extend(message(b'B', &[start.as_bytes(), &formats].concat()));
    }
    let replies = exchange(&server, &messages).await;
    assert!(replies.contains("53200") && replies.contains("2\0\0\0\x04"));
}

#[tokio::test]
async fn a_table_that_a_statement_names_many_times_is_opened_once() {
    let server = Server::start().await;
    let session = server.session().await;
    let indexes: String = (0..200).map(|at| format!("CREATE INDEX i{at} ON t (v);")).collect();
    assert_eq!(session.run(&format!("BEGIN; {indexes}")).await, "");
    let sql = format!("SELECT snapdex.snapshot(), ARRAY[{} 1]", "(SELECT 1 FROM t),".repeat(1000));
    let statement = session.0.prepare(&sql).await.unwrap();

    // The server runs on this thread. It waits in the call, with its tables open.
    server.is_flowing.send_replace(false);
    let meter = AllocationMeter::start();
    tokio::select! {
        _ = session.0.query(&statement, &[]) => panic!("it did not wait"),
        () = server.wait_for_event("Snapshot") => {}
    }
    assert!(meter.net_bytes() < 1 << 20, "it holds {} bytes", meter.net_bytes());
}

#[tokio::test]
async fn the_definitions_that_portals_copy_from_an_altered_table_are_charged() {
    let mut session = server_with_memory(8 << 20).await.session().await;
    let transaction = session.0.transaction().await.unwrap();
    let indexes: String = (0..300).map(|at| format!("CREATE INDEX i{at:060} ON t (v);")).collect();
    transaction.batch_execute(&indexes).await.unwrap();
    let statement = transaction.prepare("SELECT id FROM t").await.unwrap();
    let mut portals = Vec::new();
    let refusal = loop {
        let portal = transaction.bind(&statement, &[]).await.unwrap();
        match transaction.query_portal(&portal, 1).await {
            Ok(_) => portals.push(portal),
            Err(refusal) => break refusal,
        }
        assert!(portals.len() < 300);
    };
    assert_eq!(refusal.code().unwrap().code(), "53200");
}

#[tokio::test]
async fn the_name_of_an_index_cannot_be_made_long_by_qualifying_it() {
    let session = Server::start().await.session().await;
    assert_eq!(session.run("CREATE INDEX a.b.c ON t (v)").await, "42601");
}

#[tokio::test]
async fn a_timeout_ends_a_statement_in_the_middle_of_a_row() {
    let session = Server::start().await.session().await;
    session.run("SET statement_timeout = 100").await;
    // It would go on until it has passed the limit on a row's work, which is another error.
    let sql = "SELECT repeat('a', 100000) LIKE '%' || repeat('a', 50000) || 'b'";
    assert_eq!(session.run(sql).await, "57014");
}

#[tokio::test]
async fn a_timeout_ends_a_statement_between_its_short_subqueries() {
    let server = Server::start().await;
    let session = server.session().await;
    session.run("SET statement_timeout = 1").await;
    let subqueries = "(SELECT count(*) FROM generate_series(1, 20)),".repeat(3000);
    let sql = format!("SELECT ARRAY[{subqueries} 1], snapdex.snapshot()");
    assert_eq!(session.run(&sql).await, "57014");
    assert!(!server.take_events().contains(&"Snapshot".to_owned()));
}

#[tokio::test]
async fn a_large_plan_runs_in_the_background_although_its_messages_are_short() {
    static BACKGROUND: LazyLock<Runtime> = LazyLock::new(|| {
        Builder::new_multi_thread().worker_threads(1).enable_time().build().unwrap()
    });
    let background = BACKGROUND.handle().clone();
    let server =
        Server::start_with(SharedServerResources { background, ..Default::default() }).await;
    let session = server.session().await;
    let sql = format!("SELECT snapdex.snapshot(), ARRAY[id{}] FROM t", ",id".repeat(10_000));
    let statement = session.0.prepare(&sql).await.unwrap();
    // A session moves back when a message arrives after it has been idle for a second.
    let returning = async {
        while BACKGROUND.metrics().num_alive_tasks() > 0 {
            tokio::time::sleep(Duration::from_millis(1100)).await;
            session.run("").await;
        }
    };
    timeout(TIMEOUT, returning).await.expect("it stayed in the background");

    server.is_flowing.send_replace(false);
    tokio::select! {
        _ = session.0.query(&statement, &[]) => panic!("it did not wait"),
        () = server.wait_for_event("Snapshot") => {}
    }
    assert_eq!(BACKGROUND.metrics().num_alive_tasks(), 1);
}

#[tokio::test]
async fn many_indexes_on_a_column_cost_one_pass_over_the_filter() {
    let session = Server::start().await.session().await;
    let indexes: String = (0..200).map(|at| format!("CREATE INDEX i{at} ON t (v);")).collect();
    assert_eq!(session.run(&indexes).await, "");
    // Each pass builds the text, and 200 of them would pass the limit on work.
    assert_eq!(session.run("SELECT id FROM t WHERE v > repeat('a', 10000000)").await, "");
}

#[tokio::test]
async fn comparing_decimals_or_expressions_and_making_a_jsonb_count_as_work() {
    let session = Server::start().await.session().await;
    let number = "(repeat('7', 999) || '.' || repeat('3', 999))::numeric";
    let numbers =
        format!("{number} a, ARRAY(SELECT (SELECT {number}) FROM generate_series(1, 20000)) b");
    let column = format!("'{}' a,", "x".repeat(10_000));
    // This leaves less than a tenth of the work that a row may do.
    let work = " + octet_length(repeat('a', 50000000))::bigint".repeat(10);
    for sql in [
        format!("SELECT false{} FROM (SELECT {numbers}) s", " OR a <> ANY(b)".repeat(20)),
        format!("SELECT {} 1 ORDER BY a{}", column.repeat(100), ",a".repeat(1500)),
        format!("SELECT 0{work}, ('[' || repeat('0,', 1500000) || '0]')::jsonb IS NULL"),
    ] {
        assert_eq!(session.run(&sql).await, "54000", "{}", &sql[..20]);
    }
}

#[tokio::test]
async fn long_decimals_of_different_scales_compare_by_value() {
    let session = Server::start().await.session().await;
    let long = "7".repeat(100);
    let sql = format!(
        "SELECT {long}.5 = {long}.500, {long}.5 < {long}.501, -{long}.5 < -{long}.501, 0.1 < {long}"
    );
    assert_eq!(session.run(&sql).await, "t t f t");
}

/// If it yielded with a row in hand, every session could hold a large one that nothing had charged.
#[tokio::test]
async fn a_row_passes_through_all_its_subqueries_in_one_step() {
    let session = Server::start().await.session().await;
    let work = format!("0{}", " + octet_length(repeat('a', 50000000))::bigint".repeat(6));
    assert_eq!(session.run(&format!("SELECT {work}")).await, "300000000");
    assert_eq!(session.run(&format!("SELECT {work} FROM (SELECT {work}) s")).await, "54000");
}

#[tokio::test]
async fn searches_of_long_lists_count_as_work() {
    let session = Server::start().await.session().await;
    session.run(&wide_table(1500)).await;
    let lists = "repeat('a', 1000) a, ARRAY(SELECT 'b' FROM generate_series(1, 100000)) b";
    for sql in [
        format!("SELECT ARRAY[c1{}] FROM w", ",c1".repeat(100_000)),
        format!("SELECT ARRAY[1{}] FROM w GROUP BY id", ",$1".repeat(100_000)),
        format!("SELECT true{} FROM (SELECT {lists}) s", " AND a < ALL(b)".repeat(100)),
    ] {
        let refusal = session.0.query_typed(&sql, &[]).await.unwrap_err();
        assert_eq!(refusal.code().unwrap().code(), "54000", "{}", &sql[..20]);
    }
}

#[tokio::test]
async fn every_comparison_and_long_division_counts_as_work() {
    let session = Server::start().await.session().await;
    let texts = "repeat('a', 10000000) a, repeat('a', 10000000) b";
    let arrays = "ARRAY[repeat('a', 10000000)] a, ARRAY[repeat('a', 10000000)] b";
    let numbers = "(repeat('7', 999) || '.' || repeat('3', 999))::numeric a";
    for (columns, term, count) in [
        (texts, "a IS NOT DISTINCT FROM b", 200),
        (texts, "greatest(a, b) IS NULL", 200),
        (texts, "a IN ('a', 'b')", 200),
        (arrays, "a = b", 200),
        (numbers, "a % a", 10_000),
    ] {
        let sql =
            format!("SELECT ARRAY[{}] FROM (SELECT {columns}) s", vec![term; count].join(","));
        assert_eq!(session.run(&sql).await, "54000", "{term}");
    }
    let keys = vec!["a"; 200].join(",");
    assert_eq!(
        session.run(&format!("SELECT 1 FROM (SELECT {texts}) s GROUP BY {keys}")).await,
        "54000"
    );
}

#[tokio::test]
async fn the_work_for_a_row_of_copy_is_limited() {
    let server = Server::start().await;
    let default = format!("0{}", " + octet_length(repeat('a', 50000000))".repeat(30));
    let create =
        format!("CREATE TABLE u (id int PRIMARY KEY, a bigint DEFAULT 0::bigint + {default})");
    assert_eq!(server.session().await.run(&create).await, "");
    let copy = [
        pipeline(&["COPY u (id) FROM STDIN"]),
        message(b'd', b"1\n"),
        message(b'c', b""),
        message(b'X', b""),
    ];
    let mut stream = TcpStream::connect(server.address).await.unwrap();
    stream.write_all(&copy.concat()).await.unwrap();
    let mut reply = Vec::new();
    stream.read_to_end(&mut reply).await.unwrap();
    assert!(String::from_utf8_lossy(&reply).contains("54000"));
}

#[tokio::test]
async fn a_batch_of_copy_whose_rows_are_large_is_loaded_in_parts() {
    let session = Server::start().await.session().await;
    session.run("CREATE TABLE u (id int PRIMARY KEY, a text DEFAULT repeat('a', 100000))").await;
    let mut sink = std::pin::pin!(session.0.copy_in("COPY u (id) FROM STDIN").await.unwrap());
    let lines: String = (1..=200).map(|key| format!("{key}\n")).collect();
    futures::SinkExt::send(&mut sink, bytes::Bytes::from(lines)).await.unwrap();
    assert_eq!(sink.finish().await.unwrap(), 200);
    assert_eq!(session.run("SELECT sum(id) FROM u").await, "20100");
}

#[tokio::test]
async fn a_copy_whose_lines_end_in_carriage_returns_is_refused() {
    let session = Server::start().await.session().await;
    session.run("CREATE TABLE u (id text PRIMARY KEY)").await;
    for copy in ["COPY u FROM STDIN", "COPY u FROM STDIN (FORMAT csv, HEADER)"] {
        let mut sink = std::pin::pin!(session.0.copy_in(copy).await.unwrap());
        futures::SinkExt::send(&mut sink, bytes::Bytes::from("id\ra\rb\r")).await.unwrap();
        assert_eq!(sink.finish().await.unwrap_err().code().unwrap().code(), "0A000", "{copy}");
    }
}

#[tokio::test]
async fn a_client_that_dies_with_much_unread_input_frees_its_locks() {
    let server = Server::start().await;
    let holder = server.session().await;
    holder.run("BEGIN; DELETE FROM t WHERE id = 2").await;
    let mut stream = TcpStream::connect(server.address).await.unwrap();
    stream.write_all(&pipeline(&["DELETE FROM t"])).await.unwrap();
    until(|| server.database.lock_waits() == 1).await;
    stream.write_all(&message(b'd', &vec![0; (1 << 20) + 1000])).await.unwrap();
    // The session reads ahead before it meets the end, since the input arrives in order.
    stream.shutdown().await.unwrap();
    until(|| server.database.lock_waits() == 0).await;
}

#[tokio::test]
async fn huge_statements_and_values_fail_only_themselves() {
    let server = Server::start().await;
    let session = server.session().await;
    let list = format!("SELECT id FROM t WHERE id IN (2{})", ",3".repeat(200_000));
    assert_eq!(session.run(&list).await, "2");
    for (sql, state) in [
        (format!("SELECT '{}'", "a".repeat(17 << 20)), "54000"),
        (format!("SELECT '{}'", "a".repeat(65 << 20)), "54000"),
        (format!("SELECT 1{}", ",1".repeat(2000)), "54011"),
        (format!("SELECT 1{}", "0".repeat(1 << 20)), "22003"),
        (format!("SELECT '{}'::jsonb", "[".repeat(1 << 20)), "22P02"),
        (format!("SELECT '{}'::json", "[".repeat(1 << 20)), "22P02"),
        ("SELECT 1e2000000000".into(), "22003"),
        ("SELECT repeat('ab', 2000000000)".into(), "54000"),
        ("SELECT now() + interval '1000000 years'".into(), "22008"),
    ] {
        assert_eq!(session.run(&sql).await, state, "{}", &sql[..16]);
    }
}

#[tokio::test]
async fn one_row_cannot_keep_a_thread_for_long() {
    let server = Server::start().await;
    let session = server.session().await;
    let quadratic = "SELECT repeat('a', 9000000) LIKE '%' || repeat('a', 4000000) || 'b'";
    assert_eq!(session.run(quadratic).await, "54000");
    let copies = format!("SELECT 0{}", " + octet_length(repeat('a', 50000000))".repeat(100));
    assert_eq!(session.run(&copies).await, "54000");
    // The limit is for each row, and not for the statement.
    let rows = "SELECT sum(octet_length(repeat('a', 20000000 + g))) FROM generate_series(1, 60) g";
    assert_eq!(session.run(rows).await, "1200001830");
}

#[tokio::test]
async fn all_sessions_share_one_budget_which_spares_small_statements() {
    let memory = MemoryBudget::new(64 << 20);
    let server = Server::start_with(SharedServerResources {
        memory: memory.clone(),
        ..SharedServerResources::default()
    })
    .await;
    let session = server.session().await;
    let numbered = "repeat('a', 1000000) || g FROM generate_series(1, 40) g";
    for too_large in [
        "SELECT repeat('a', 40000000)".into(),
        // Each blank is a token until they have all been read.
        format!("SELECT{}1", " ".repeat(2 << 20)),
        format!("SELECT {numbered} ORDER BY 1"),
        format!("SELECT DISTINCT {numbered}"),
        format!("SELECT 1 IN (2{})", ",3".repeat(200_000)),
        format!("BEGIN; {}", "SET a.b = 1; SAVEPOINT s;".repeat(30_000)),
    ] {
        assert_eq!(session.run(&too_large).await, "53200", "{}", &too_large[..28]);
        session.run("ROLLBACK").await;
    }
    let parameter = "a".repeat(40 << 20);
    let refusal = session.0.query("SELECT length($1)", &[&parameter]).await.unwrap_err();
    assert_eq!(refusal.code().unwrap().code(), "53200");

    // This client never reads its result, which is too large for the sockets' buffers.
    let large = "SELECT repeat('a', 30000000)";
    let mut silent = TcpStream::connect(server.address).await.unwrap();
    let query = message(b'Q', format!("{large}\0").as_bytes());
    silent.write_all(&[STARTUP, &query].concat()).await.unwrap();
    until(|| memory.reserved_bytes() > 20 << 20).await;
    assert_eq!(session.run(large).await, "53200");
    assert_eq!(session.run("UPDATE t SET v = 'b' WHERE id = 1 RETURNING v").await, "b");
    drop(silent);
    until(|| memory.reserved_bytes() == 0).await;
    assert_eq!(session.run(large).await.len(), 30_000_000);
}

#[tokio::test]
async fn sessions_are_refused_before_they_use_up_the_files() {
    let resources = SharedServerResources { max_files: 16, ..SharedServerResources::default() };
    let server = Server::start_with(resources).await;
    let mut sessions = Vec::new();
    let refusal = loop {
        match tokio_postgres::connect(&server.config(), tokio_postgres::NoTls).await {
            Ok(session) => sessions.push(session),
            Err(refusal) => break refusal,
        }
        assert!(sessions.len() <= 14);
    };
    assert_eq!(refusal.code().unwrap().code(), "53300");
}

#[tokio::test]
async fn the_number_of_tables_is_limited() {
    let server = Server::start().await;
    let session = server.session().await;
    let create = |number| format!("CREATE TABLE t{number} (id bigint PRIMARY KEY);");
    for number in 1..4096 {
        assert_eq!(session.run(&create(number)).await, "");
    }
    assert_eq!(session.run(&create(0)).await, "54000");
    assert_eq!(session.run("CREATE INDEX ON t (v)").await, "54000");
    assert_eq!(session.run(&format!("DROP TABLE t; {}", create(0))).await, "");
}

#[tokio::test]
async fn what_is_left_out_is_refused_plainly() {
    let server = Server::start().await;
    let session = server.session().await;
    for sql in [
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        "SET default_transaction_isolation = serializable",
        "SELECT * FROM t, t u",
        "SELECT * FROM t JOIN t u USING (id)",
        "WITH u AS (SELECT 1) SELECT * FROM u",
        "SELECT 1 UNION SELECT 2",
        "SELECT count(*) OVER () FROM t",
        "SELECT DISTINCT ON (v) id FROM t",
        "SELECT id FROM t GROUP BY ROLLUP (id)",
        "SELECT * FROM t FOR SHARE",
        "SELECT * FROM t TABLESAMPLE SYSTEM (1)",
        "UPDATE t SET v = 'a' FROM t u",
        "CREATE TABLE u (id bigint)",
        "CREATE TABLE u (id serial PRIMARY KEY)",
        "CREATE TABLE u (id bigint PRIMARY KEY, v text UNIQUE)",
        "CREATE TABLE u (id bigint PRIMARY KEY CHECK (id > 0))",
        "CREATE TABLE u (id bigint PRIMARY KEY, v varchar(3))",
        "CREATE UNIQUE INDEX ON t (v)",
        "CREATE VIEW u AS SELECT 1",
        "ALTER TABLE t ADD w text",
        "TRUNCATE t",
        "COPY t TO STDOUT",
        "COPY t FROM '/etc/passwd'",
        "COPY t FROM STDIN BINARY",
    ] {
        assert_eq!(session.run(sql).await, "0A000", "{sql}");
    }
}

#[tokio::test]
async fn encryption_is_declined_and_other_protocols_are_turned_away() {
    let server = Server::start().await;
    let requests =
        [80_877_104_u32, 80_877_103].map(|code| [8, code].map(u32::to_be_bytes).concat());
    let reply = exchange(&server, &[&requests.concat(), STARTUP].concat()).await;
    assert!(reply.starts_with("NNR"), "{reply:?}");
    assert!(exchange(&server, b"GET / HTTP/1.1\r\n\r\n").await.contains("08P01"));
    assert!(exchange(&server, b"\0\0\0\x09\0\x02\0\0\0").await.contains("0A000"));
    assert!(exchange(&server, b"\0\0\0\x10\0\x03\0\x02user\0a\0\0").await.starts_with('v'));
    for (garbage, state) in [
        (b"Q\xff\xff\xff\xff".to_vec(), "08P01"),
        (message(b'?', b""), "08P01"),
        (message(b'Q', b"SELECT 1"), "08P01"),
        (message(b'Q', b"SELECT '\xff'\0"), "22021"),
    ] {
        assert!(exchange(&server, &[STARTUP, &garbage].concat()).await.contains(state));
    }
}

#[tokio::test]
async fn damaged_messages_never_end_a_session() {
    let server = Server::start().await;
    let mut random = StdRng::seed_from_u64(1);
    let oids = [16_u32, 20, 700, 1009, 1016, 1082, 1184, 1186, 1231, 1700, 3802];
    let mut bytes = STARTUP.to_vec();
    for _ in 0..20_000 {
        let oid = oids.choose(&mut random).unwrap().to_be_bytes();
        let length = *[1_u32, 4, 8, 10, 12, 16, 28].choose(&mut random).unwrap();
        let value: Vec<u8> = (0..length)
            .map(|_| *[0, 0, 0, 1, 25, 0x7f, 0x80, 0xff].choose(&mut random).unwrap())
            .collect();
        for (kind, mut body) in [
            (b'P', [&b"\0SELECT $1, $1::text\0\0\x01"[..], &oid].concat()),
            (
                b'B',
                [&b"\0\0\0\x01\0\x01\0\x01"[..], &length.to_be_bytes(), &value, b"\0\0"].concat(),
            ),
            (b'D', b"P\0".to_vec()),
            (b'E', vec![0; 5]),
            (b'C', b"S\0".to_vec()),
        ] {
            let at = random.random_range(0..body.len());
            match random.random_range(0..20) {
                0 => body.truncate(at),
                1 => body[at] = random.random(),
                _ => {}
            }
            bytes.extend(message(kind, &body));
        }
        bytes.extend(message(b'S', b""));
    }
    bytes.extend([message(b'Q', b"SELECT 'still' || ' here'\0"), message(b'X', b"")].concat());
    let (mut reader, mut writer) = TcpStream::connect(server.address).await.unwrap().into_split();
    let mut reply = Vec::new();
    tokio::try_join!(writer.write_all(&bytes), reader.read_to_end(&mut reply)).unwrap();
    assert!(String::from_utf8_lossy(&reply).contains("still here"));
}

#[tokio::test]
async fn jumbled_statements_never_end_a_session() {
    let server = Server::start().await;
    let mut random = StdRng::seed_from_u64(2);
    let session = server.session().await;
    let values = "id v NULL 0 -1 2147483647 -2147483648 -9223372036854775808 1e999 1e-999 0.5 '' 'é' \
        'year' '{a,NULL}' 'NaN'::float8 1e308::float8 '0001-01-01Z'::timestamptz '9999-12-31'::date \
        '9999-12-31T23:59Z'::timestamptz '-178956970years'::interval '1mon'::interval ARRAY[id] \
        '[1]'::json 'Asia/Tokyo' true count(*) max(v)";
    let forms = "(#+#) (#-#) (#*#) (#/#) (#%#) (#||#) (#<#) (#=ANY(#)) (#->#) (#)[#] -(#) (#)::int \
        (#)::numeric(3,1) (#)::real (#)::text[] (#)::date (#)::timestamptz (#)::jsonb round(#,#) \
        substr(#,#,#) left(#,#) right(#,#) date_trunc(#,#) date_part(#,#) timezone(#,#) power(#,#) \
        to_timestamp(#) coalesce(#,#) nullif(#,#) sum(#) avg(#) (#)IN(#,#) (#)LIKE(#) ARRAY[#,#]";
    let [values, forms] = [values, forms].map(|all| all.split_whitespace().collect::<Vec<_>>());
    let mut answered = 0;
    for _ in 0..40_000 {
        let mut sql = [
            "SELECT # FROM t",
            "SELECT 1 FROM t WHERE id=# GROUP BY #",
            "SELECT 1 FROM unnest(#) LIMIT #",
        ][random.random_range(0..8_usize).saturating_sub(5)]
        .to_owned();
        for _ in 0..random.random_range(1..3) {
            sql = sql.replacen('#', forms.choose(&mut random).unwrap(), 1);
        }
        while sql.contains('#') {
            sql = sql.replacen('#', &format!(" {}", values.choose(&mut random).unwrap()), 1);
        }
        let outcome = session.run(&sql).await;
        assert_ne!(outcome, "closed", "{sql}");
        answered += usize::from(outcome.len() != 5);
    }
    assert!(answered > 2000, "only {answered} statements were valid");
}
