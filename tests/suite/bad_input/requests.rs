//! JSON and SQL that is malformed, huge or deeply nested.

use std::io::Write;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use snapdex_query::limits::{MAX_BODY_BYTES, MAX_CLAUSES, MAX_DEPTH, MAX_TERMS};
use snapdex_tests::random::Random;
use snapdex_tests::{Sql, expect_same_answer, sqlstate};

use super::survives;
use crate::sample_table::{expect_error, expect_state};

fn nested(open: &str, core: &str, close: &str, depth: usize) -> String {
    [&open.repeat(depth), core, &close.repeat(depth)].concat()
}

#[test]
fn searches_beyond_the_limits() -> Result<()> {
    let query = |query: String| format!(r#"{{"query": {query}}}"#);
    let must = |depth| query(nested(r#"{"bool":{"must":"#, r#"{"match_all":{}}"#, "}}", depth));
    let many = |item: &str, count: usize| vec![item; count].join(",");
    let bodies = [
        "\"".to_owned(),
        "{}{}".into(),
        "[]".into(),
        r#"{"size": 1e999999999}"#.into(),
        r#"{"size": -1}"#.into(),
        r#"{"query": {"match": {"title": "\ud80"}}}"#.into(),
        "[".repeat(MAX_BODY_BYTES),
        nested(r#"{"a":"#, "1", "}", 500_000),
        must(MAX_DEPTH),
        must(100_000),
        nested(r#"{"aggs":{"a":{"filter":{},"b":"#, "1", "}}}", 50_000),
        query(format!(r#"{{"terms": {{"price": [{}]}}}}"#, many("1", MAX_TERMS + 1))),
        query(format!(
            r#"{{"bool": {{"must": [{}]}}}}"#,
            many(r#"{"match_all":{}}"#, MAX_CLAUSES + 1)
        )),
        query(format!(r#"{{"match": {{"title": "{}"}}}}"#, "red ".repeat(900_000))),
        format!("{{{}}}", " ".repeat(MAX_BODY_BYTES)),
    ];
    survives(|cluster, sql| {
        let http = cluster.http(0);
        for body in &bodies {
            let context = || format!("{body:.100}");
            expect_error(http.post("/shop/_search", body)?, 400, "").with_context(context)?;
            expect_error(http.post("/shop/_count", body)?, 400, "").with_context(context)?;
            expect_error(http.post("/_msearch", &format!("{body}\n"))?, 400, "")?;
            expect_error(http.request("DELETE", "/_search/point_in_time", body)?, 400, "")?;
            expect_state(sql.search("shop", body), "22023").with_context(context)?;
            expect_state(sql.scan("shop", body), "22023").with_context(context)?;
        }
        sql.run("CREATE TABLE other (id bigint PRIMARY KEY)")?;
        for body in &bodies {
            let created = sql.execute("SELECT snapdex.create_index('other', $1)", &[body]);
            expect_state(created.map_err(Into::into), "22023")?;
        }
        // A client that sends all of a body before it reads must get the refusal too.
        expect_error(http.post("/shop/_search", &" ".repeat(8 * MAX_BODY_BYTES))?, 400, "limit")?;
        sql.checked_search("shop", &must(MAX_DEPTH / 2 - 2)).map(drop)
    })
}

/// Puts something unexpected at one place in a valid body.
fn spoil(random: &mut Random, value: &mut Value) {
    let mut children: Vec<&mut Value> = match value {
        Value::Object(members) => members.values_mut().collect(),
        Value::Array(elements) => elements.iter_mut().collect(),
        _ => Vec::new(),
    };
    if !children.is_empty() && random.chance(0.9) {
        let chosen = children.swap_remove(random.below(children.len()));
        return spoil(random, chosen);
    }
    let oddities = r#"[null, true, -1, 0, 0.5, 1e-320, 1e308, -1e400, 2147483648, 9223372036854775807,
        -9223372036854775808, 18446744073709551616, "", "é", "*", "_id", "_score", "title", "listed",
        "0s", "1nanos", "9999999999999d", "+99:99", "now+99999999999y", "-999999-01-01", "-200%",
        "3<", "title^1e99", "NaN", "yyyyyyyyyyyy'", [], [[]], [null], {}, {"": {}}]"#;
    *value = random.pick(&serde_json::from_str::<Vec<Value>>(oddities).unwrap());
}

/// The same query as OpenSearch reads it, in a form that SQL takes.
fn spelt_out(value: &Value) -> Value {
    match value {
        Value::Object(members) => {
            let given = members.iter().filter(|(_, it)| !it.is_null());
            let mut whole: Value = given.map(|(name, it)| (name, spelt_out(it))).collect();
            if let Some(Value::Object(clauses)) = whole.get_mut("bool") {
                let has = |name| clauses.get(name).is_some_and(|it| *it != json!([]));
                if !["must", "filter", "should"].into_iter().any(has) {
                    clauses.retain(|name, _| name != "should" && name != "minimum_should_match");
                }
            }
            if let Some(Value::Object(options)) = whole.get_mut("ids") {
                options.entry("values").or_insert(json!([]));
            }
            whole
        }
        Value::Array(elements) => elements.iter().map(spelt_out).collect(),
        _ => value.clone(),
    }
}

#[test]
fn spoilt_searches_are_refused_or_answered_exactly() -> Result<()> {
    survives(|cluster, sql| {
        let mut random = Random::new(7);
        let rows: Vec<_> =
            (0..200).map(|n| snapdex_tests::random::sql_row(&random.row(n))).collect();
        sql.run(&random.create_table("t"))?;
        sql.run(&format!("INSERT INTO t VALUES {}", rows.join(", ")))?;
        sql.run(&format!("SELECT snapdex.create_index('t', '{}')", random.index_body(3)))?;
        let mut answered = 0;
        for node in 0..3000 {
            let mut body = random.search();
            spoil(&mut random, &mut body);
            let same = spelt_out(&body).to_string();
            let body = body.to_string();
            let response = cluster.http(node).post("/t/_search", &body).context(body.clone())?;
            if response.status == 200 {
                // SQL refuses a query that has lost a part.
                match sql.scan("t", &body) {
                    Ok(_) => _ = sql.checked_search("t", &body)?,
                    Err(error) => {
                        ensure!(same != body, "{body} gets {error:#}");
                        expect_state(sql.search("t", &body), "22023")?;
                        expect_same_answer(&response.ok()?, &sql.checked_search("t", &same)?)?;
                    }
                }
                answered += 1;
            } else {
                expect_error(response, 400, "").context(body.clone())?;
                expect_state(sql.scan("t", &body), "22023").context(body)?;
            }
        }
        ensure!((300..2700).contains(&answered), "{answered} of 3000 were answered");
        Ok(())
    })
}

/// Fails unless the statement gets an answer or an error, and leaves its session usable.
fn expect_reply(sql: &mut Sql, statement: &str) -> Result<bool> {
    let error = sql.run(statement).err();
    if let Some(error) = &error {
        ensure!(sqlstate(error).is_some_and(|state| state != "XX000"), "{error:#}");
    }
    sql.run("ROLLBACK").with_context(|| format!("after {statement:.200}"))?;
    Ok(error.is_none())
}

#[test]
fn statements_beyond_the_limits() -> Result<()> {
    let chain = |link: &str, depth| format!("SELECT 1{}", link.repeat(depth));
    survives(|_, sql| {
        for depth in [150, 5_000, 45_000, 300_000] {
            for statement in [
                format!("SELECT {}", nested("(", "1", ")", depth)),
                format!("SELECT {}", nested("ARRAY[", "1", "]", depth)),
                format!("SELECT {}", nested("abs(", "1", ")", depth)),
                format!("SELECT {}", nested("CASE WHEN true THEN ", "1", " END", depth)),
                format!("SELECT {}", nested("NOT ", "true", "", depth)),
                format!("SELECT {}", nested("- ", "1", "", depth)),
                format!("SELECT '{}'::json", nested("[", "1", "]", depth)),
                format!("SELECT '{}'::text[]", nested("{", "a", "}", depth)),
                format!("SELECT 1::int{}", "[]".repeat(depth)),
                format!("SELECT * FROM {}", nested("(", "shop", ")", depth)),
                format!("SELECT * FROM shop WHERE id = 1{}", " OR id = 2".repeat(depth)),
                nested("SELECT (", "1", ")", depth),
                nested("/*", "", "*/", depth),
                nested("EXPLAIN ", "SELECT 1", "", depth),
                chain(" + 1", depth),
                chain("::int", depth),
                chain(" IS NULL", depth),
                chain(", 1", depth),
                chain(" UNION SELECT 1", depth),
            ] {
                expect_reply(sql, &statement)?;
            }
        }
        for (statement, state) in [
            ("SELEC 1".into(), "42601"),
            ("SELECT 'open".into(), "42601"),
            ("INSERT INTO shop VALUES (500, 'a', 1, 1)".into(), "42601"),
            ("INSERT INTO shop VALUES (500, 'a', 'dear')".into(), "22P02"),
            ("UPDATE shop SET price = price * 9223372036854775807".into(), "22003"),
            ("SELECT 1e999999999999".into(), "22003"),
            (format!("INSERT INTO shop VALUES (500, repeat('a', {}))", (16 << 20) - 48), "22023"),
            (format!("SELECT '{}'", "a".repeat(20 << 20)), "54000"),
            (format!("SELECT '{}'", "a".repeat(80 << 20)), "54000"),
        ] {
            let statement: String = statement;
            expect_state(sql.run(&statement), state).with_context(|| format!("{statement:.80}"))?;
        }
        for lines in
            [&b"500\ta\t1\n501\ta\n"[..], b"500\t\xff\t1\n", b"500\t\0\t1\n", b"\\N\ta\t1\n"]
        {
            let mut copy = sql.copy_in("COPY shop FROM STDIN")?;
            copy.write_all(lines)?;
            ensure!(copy.finish().is_err_and(|error| error.code().is_some()), "{lines:?}");
        }
        expect_state(sql.search("shop", &json!({"size": "a".repeat(1 << 20)}).to_string()), "22023")
    })
}

#[test]
fn spoilt_statements_are_refused_or_run() -> Result<()> {
    let statements = [
        "SELECT title , count ( DISTINCT price ) , avg ( price + 1.5 ) FROM t WHERE id BETWEEN 1 \
         AND 9 OR title IS NOT NULL GROUP BY title ORDER BY 2 DESC LIMIT 5 OFFSET 1",
        "INSERT INTO t ( id , title ) VALUES ( 1 , 'a' ) , ( 2 , NULL ) ON CONFLICT ( id ) DO \
         UPDATE SET price = EXCLUDED.price % 7 RETURNING *",
        "UPDATE t SET price = - price / 2 , id = id * 3 WHERE id = ANY ( ARRAY [ 1 , 2 ] )",
        "DELETE FROM t WHERE NOT id IN ( 1 , 2 ) AND now ( ) > '2026-01-01' :: timestamptz",
        "CREATE TABLE u ( id text PRIMARY KEY , price numeric ( 8 , 2 ) , tags text [ ] )",
        "SELECT snapdex.search ( 't' , '{}' ) -> 'hits' , snapdex.snapshot ( )",
        "SAVEPOINT a ; CREATE INDEX ON t ( price ) ; ROLLBACK TO a ; RELEASE a",
    ];
    let oddities = "0 -1 2147483648 -9223372036854775808 1e308 'NaN' 'infinity' '' $1 \"\" * NULL";
    let words: Vec<_> = statements.iter().chain([&oddities]).flat_map(|s| s.split(' ')).collect();
    survives(|_, sql| {
        sql.run("CREATE TABLE t (id bigint PRIMARY KEY, title text, price bigint)")?;
        sql.run("INSERT INTO t VALUES (1, 'a', -9223372036854775807), (3, NULL, 0)")?;
        sql.run("SELECT snapdex.create_index('t', '{}')")?;
        let mut random = Random::new(7);
        let mut accepted = 0;
        for _ in 0..10_000 {
            let mut statement: Vec<_> = random.pick(&statements).split(' ').collect();
            let at = random.below(statement.len());
            let (removed, added) = random.pick(&[(1, 1), (1, 1), (1, 0), (0, 1)]);
            statement.splice(at..at + removed, (0..added).map(|_| random.pick(&words)));
            accepted += u32::from(expect_reply(sql, &format!("BEGIN; {}", statement.join(" ")))?);
        }
        ensure!((300..5000).contains(&accepted), "{accepted} of 10000 were accepted");
        Ok(())
    })
}
