//! Commands that no reader's lock keeps out, and that PostgreSQL shows to the rest of a running statement.
//!
//! A search must see what a plain read in its place sees. So each race is run with a subquery, with a function
//! and with the search, and all three must give the same row.

use anyhow::Result;
use snapdex_tests::{Cluster, Sql};

use crate::postgres::redefinitions::start;
use crate::postgres::wait_until;

const SWAP: &str = "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live;
    ALTER SCHEMA old RENAME TO next";
const COUNT: &str = "SELECT count(*) FROM live.t";
const TOTAL: &str = "snapdex.search('live.t', '{}') #>> '{hits,total,value}'";
const IS_PAUSED: &str =
    "SELECT count(*) = 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";

struct Race<'a> {
    query: &'a str,
    /// The search for what `query` gives.
    search: &'a str,
    command: &'a str,
    undoing: &'a str,
    /// What a statement reads before the command, and after it.
    expected: [&'a str; 2],
}

impl Race<'_> {
    fn run(&self, cluster: &Cluster, sql: &mut Sql) -> Result<()> {
        let Race { query, search, command, undoing, expected: [before, after] } = self;
        // A session hears of the command when it takes a new lock.
        sql.run(&format!(
            "CREATE TABLE other ();
             CREATE FUNCTION earlier() RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN ({query}); END$$;
             CREATE FUNCTION later() RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN PERFORM FROM other; RETURN ({query}); END$$"
        ))?;
        // The search is first, since the command may make the index stale.
        for read in [search, query, "earlier()"] {
            sql.run("SELECT pg_advisory_lock(1)")?;
            let statement = format!("SELECT ({read}), pg_advisory_xact_lock(1)::text, later()");
            let reader = start(cluster, &statement)?;
            wait_until(sql, IS_PAUSED)?;
            sql.run(command)?;
            sql.run("SELECT pg_advisory_unlock(1)")?;
            assert_eq!(reader.join().unwrap()?, format!("{before}  {after}"), "{read}");
            sql.run(undoing)?;
        }
        Ok(())
    }
}

fn create_index(cluster: &Cluster, sql: &mut Sql, schema: &str) -> Result<()> {
    let body = format!(r#"{{"settings": {{"index_name": "{schema}"}}}}"#);
    sql.run(&format!("SELECT snapdex.create_index('{schema}.t', '{body}')"))?;
    if cluster.connector().is_some() {
        sql.run(&format!("SELECT snapdex.wait_for_index('{schema}.t')"))?;
    }
    Ok(())
}

fn swap_schemas(cluster: &Cluster, indexed: &[&str]) -> Result<()> {
    let mut sql = cluster.sql()?;
    for (schema, rows) in [("live", 100), ("next", 150)] {
        sql.run(&format!(
            "CREATE SCHEMA {schema}; CREATE TABLE {schema}.t (id int PRIMARY KEY);
             INSERT INTO {schema}.t SELECT generate_series(1, {rows})"
        ))?;
    }
    indexed.iter().try_for_each(|schema| create_index(cluster, &mut sql, schema))?;
    Race { query: COUNT, search: TOTAL, command: SWAP, undoing: SWAP, expected: ["100", "150"] }
        .run(cluster, &mut sql)
}

#[test]
fn two_schemas_swap_names_after_the_connectors_search() -> Result<()> {
    swap_schemas(&Cluster::options().nodes(1).managed().start()?, &["live", "next"])
}

/// The extension refuses the statement if both tables have indexes.
#[test]
fn a_schema_without_an_index_takes_the_name_after_the_extensions_search() -> Result<()> {
    swap_schemas(&Cluster::options().nodes(1).postgres().start()?, &["live"])
}

#[test]
fn a_partition_is_attached_after_the_connectors_search() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE SCHEMA live; CREATE TABLE live.t (id int PRIMARY KEY) PARTITION BY LIST (id);
         CREATE TABLE one PARTITION OF live.t FOR VALUES IN (1); CREATE TABLE two (LIKE live.t);
         INSERT INTO one VALUES (1); INSERT INTO two VALUES (2)",
    )?;
    create_index(&cluster, &mut sql, "live")?;
    let race = Race {
        query: COUNT,
        search: TOTAL,
        command: "ALTER TABLE live.t ATTACH PARTITION two FOR VALUES IN (2)",
        undoing: "ALTER TABLE live.t DETACH PARTITION two",
        expected: ["1", "2"],
    };
    race.run(&cluster, &mut sql)
}

#[test]
fn a_label_is_renamed_after_the_connectors_search() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE SCHEMA live; CREATE TYPE grade AS ENUM ('old');
         CREATE TABLE live.t (id int PRIMARY KEY, grade grade); INSERT INTO live.t VALUES (1, 'old')",
    )?;
    create_index(&cluster, &mut sql, "live")?;
    let race = Race {
        query: "SELECT grade::text FROM live.t",
        search: "snapdex.search('live.t', '{}') #>> '{hits,hits,0,_source,grade}'",
        command: "ALTER TYPE grade RENAME VALUE 'old' TO 'new'",
        undoing: "ALTER TYPE grade RENAME VALUE 'new' TO 'old'",
        expected: ["old", "new"],
    };
    race.run(&cluster, &mut sql)
}

/// The statement has been given its policies by then, and whatever is planned later gets the new ones.
#[test]
fn a_role_is_granted_while_the_extensions_statement_is_planned() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run(&format!(
        "CREATE SCHEMA live; CREATE TABLE live.t (id int PRIMARY KEY); INSERT INTO live.t SELECT generate_series(1, 100);
         CREATE ROLE clerk; CREATE ROLE manager; CREATE TABLE other ();
         GRANT USAGE ON SCHEMA live TO clerk; GRANT SELECT ON live.t, other TO clerk;
         ALTER TABLE live.t ENABLE ROW LEVEL SECURITY;
         CREATE POLICY few ON live.t USING (id <= 25); CREATE POLICY every ON live.t TO manager USING (id > 0);
         CREATE FUNCTION counted() RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN ({COUNT}); END$$;
         CREATE FUNCTION folded() RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS $$BEGIN PERFORM pg_advisory_xact_lock(1); PERFORM FROM other; RETURN 0; END$$"
    ))?;
    create_index(&cluster, &mut sql, "live")?;
    for read in ["counted()", TOTAL] {
        sql.run("SELECT pg_advisory_lock(1)")?;
        let statement = format!("SET ROLE clerk; SELECT count(*) + folded(), {read} FROM live.t");
        let reader = start(&cluster, &statement)?;
        sql.run("GRANT manager TO clerk")?;
        sql.run("SELECT pg_advisory_unlock(1)")?;
        assert_eq!(reader.join().unwrap()?, "25 100", "{read}");
        sql.run("REVOKE manager FROM clerk")?;
    }
    Ok(())
}
