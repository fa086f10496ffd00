//! A policy is obeyed only where the field keeps every value of its column.

use anyhow::Result;
use serde_json::json;
use snapdex_tests::{Cluster, Sql};

use crate::sample_table::{expect_state, total};

/// A session of a role that sees the table `t` through one policy.
fn under_policy(
    cluster: &Cluster,
    setup: &str,
    field: &str,
    kind: &str,
    policy: &str,
) -> Result<Sql> {
    let body = json!({"mappings": {"properties": {field: {"type": kind}}}});
    let mut sql = cluster.sql()?;
    sql.run(&format!(
        "{setup}; CREATE ROLE ann; GRANT SELECT ON t TO ann; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
         CREATE POLICY p ON t USING ({policy}); SELECT snapdex.create_index('t', '{body}')"
    ))?;
    sql.run("SET ROLE ann")?;
    Ok(sql)
}

fn start() -> Result<Cluster> {
    Cluster::options().nodes(1).postgres().start()
}

#[test]
fn a_point_off_the_globe_is_not_taken_for_null() -> Result<()> {
    let cluster = start()?;
    let setup =
        "CREATE TABLE t (id int PRIMARY KEY, place point); INSERT INTO t VALUES (1, '(0,99)')";
    let mut sql = under_policy(&cluster, setup, "place", "geo_point", "place IS NULL")?;
    expect_state(sql.search("t", "{}"), "0A000")
}

#[test]
fn an_unmapped_key_is_not_compared_with_a_padded_text() -> Result<()> {
    let cluster = start()?;
    let setup = "CREATE TABLE t (code char(3) PRIMARY KEY, note text); INSERT INTO t VALUES ('ab')";
    let policy = "code NOT IN (SELECT 'ab '::varchar)";
    let mut sql = under_policy(&cluster, setup, "note", "text", policy)?;
    expect_state(sql.search("t", "{}"), "0A000")
}

#[test]
fn a_policy_may_list_thousands_of_dates() -> Result<()> {
    let cluster = start()?;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, day date);
        INSERT INTO t VALUES (1, '1969-06-01'), (2, '1970-01-01'), (3, 'infinity'), (4, '2020-01-01')";
    let policy =
        "day IN (SELECT date '1968-01-01' + generate_series(0, 2000) UNION SELECT 'infinity')";
    let mut sql = under_policy(&cluster, setup, "day", "date", policy)?;
    assert_eq!(total(&sql.search("t", "{}")?), 3);
    Ok(())
}

#[test]
fn so_it_may_if_the_fields_format_names_no_instant() -> Result<()> {
    let cluster = start()?;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, at timestamp);
        INSERT INTO t VALUES (1, '1969-06-01 00:00:00.000001'), (2, '1970-01-01 00:00:00.000001'),
            (3, 'infinity'), (4, '1970-01-01'), (5, '1970-01-01 00:00:00.000002')";
    let policy = "at IN (SELECT timestamp '1968-01-01 00:00:00.000001'
        + generate_series(0, 2000) * interval '1 day' UNION SELECT 'infinity')";
    let mut sql = under_policy(&cluster, setup, "at", "date", policy)?;
    let body = json!({"mappings": {"properties": {"at": {"type": "date", "format": "yyyyMMdd"}}}});
    cluster.sql()?.run(&format!("SELECT snapdex.rebuild_index('t', '{body}')"))?;
    let found = "SELECT string_agg(key, ' ' ORDER BY key) FROM snapdex.hits('t', '{}')";
    assert_eq!(sql.value(found)?, "1 2 3");
    Ok(())
}
