//! Indexes that the release 0a4003d0 may have left wrong, and views that only it took.

use std::thread;

use anyhow::Result;
use snapdex_tests::{Cluster, Release, Signal, Sql, wait_for};

use crate::postgres::assert_fails;
use crate::postgres::views::expect_same_rows;

/// The changelog's query for the functions to look at before the upgrade.
const FUNCTIONS_OF_VIEWS: &str = "
    WITH RECURSIVE used (view, class, id) AS (
        SELECT ev_class::regclass, r.tableoid, r.oid
        FROM pg_rewrite r JOIN snapdex.indexes ON relation = ev_class
      UNION
        SELECT view, refclassid, refobjid FROM used JOIN pg_depend ON (classid, objid) = (class, id)
        WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass))
    SELECT view, p.oid::regprocedure AS function, prosqlbody IS NULL AS must_be_rewritten
    FROM used JOIN pg_proc p ON (p.tableoid, p.oid) = (class, id) JOIN pg_language l ON l.oid = prolang
    WHERE lanname NOT IN ('c', 'internal') OR prokind = 'a'";

#[test]
fn indexes_that_missed_a_command_are_rebuilt_and_a_refused_view_stops_no_write() -> Result<()> {
    let Some(mut cluster) = Cluster::released_on_postgres(Release::Format8)? else { return Ok(()) };
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TYPE state AS ENUM ('draft', 'live');
         CREATE TABLE items (id int PRIMARY KEY, title text, state state);
         INSERT INTO items VALUES (1, 'lamp', 'draft'), (2, 'desk', 'live');
         CREATE FUNCTION shown(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper($1)';
         CREATE VIEW quoted AS SELECT id, shown(title) FROM items;
         CREATE VIEW replaced AS SELECT id, title FROM items;
         SELECT snapdex.create_index(name) FROM unnest('{items, quoted, replaced}'::text[]) name;
         CREATE OR REPLACE VIEW replaced AS SELECT id, title FROM items WHERE id > 1;
         ALTER TYPE state RENAME VALUE 'draft' TO 'passing';
         ALTER TYPE state RENAME VALUE 'passing' TO 'pending'",
    )?;
    assert!(["items", "replaced"].iter().all(|index| expect_same_rows(&mut sql, index).is_err()));
    let listed = Vec::from_iter(sql.run(FUNCTIONS_OF_VIEWS)?.into_iter().flatten().flatten());
    assert_eq!(listed, ["quoted", "shown(text)", "t"]);
    cluster.signal_dev(Signal::SIGTERM)?;

    // `dev` waits for green health, which takes the operator's step.
    let address = cluster.connection_string();
    let operator = thread::spawn(move || check_and_rewrite(&address));
    let upgraded = cluster.upgrade();
    operator.join().unwrap().and(upgraded)
}

fn check_and_rewrite(address: &str) -> Result<()> {
    let mut sql = wait_for("a rebuild", || {
        let mut sql = Sql::connect(address)?;
        sql.search("items", "{}")?;
        sql.search("replaced", "{}")?;
        Ok(sql)
    })?;
    for index in ["items", "replaced"] {
        expect_same_rows(&mut sql, index)?;
    }
    sql.run("INSERT INTO items VALUES (3, 'sofa', 'live')")?;
    assert_fails(sql.search("quoted", "{}"), "57014", "shown(), whose body is a string");
    sql.run("CREATE OR REPLACE FUNCTION shown(text) RETURNS text IMMUTABLE RETURN upper($1)")?;
    sql.run("SELECT snapdex.rebuild_index('quoted')")?;
    expect_same_rows(&mut sql, "quoted")
}
