//! A change that the relay refuses after its statement has gone on.

use anyhow::Result;
use serde_json::json;
use snapdex_tests::{Cluster, Sql, wait_for};

use super::{assert_fails, restart_relay};
use crate::sample_table::expect_state;

/// It passes the nodes' memory for changes. It is too small to hear of that itself.
const TOO_LARGE: &str = "INSERT INTO t SELECT generate_series(100, 20000)";

#[test]
fn it_closes_no_earlier_token_and_is_undone_with_its_savepoint() -> Result<()> {
    let (cluster, mut sql, token) = begin_with_a_token()?;
    // What is rolled back to a savepoint still counts, so another writer makes the room afterwards.
    let mut other = cluster.sql()?;
    other
        .run("BEGIN; INSERT INTO t SELECT generate_series(-3000, -1); SELECT snapdex.snapshot()")?;
    sql.run(&format!("SAVEPOINT a; {TOO_LARGE}"))?;
    assert_fails(sql.search("t", "{}"), "53000", "");
    other.run("ROLLBACK")?;
    assert_eq!(other.search("t", "{}")?["hits"]["total"]["value"], 2);
    sql.run("ROLLBACK TO a; INSERT INTO t VALUES (3), (4)")?;

    let at_token = json!({"pit": {"id": token}}).to_string();
    assert_eq!(cluster.http(0).search("t", &at_token)?["hits"]["total"]["value"], 1);
    assert_eq!(sql.search("t", "{}")?["hits"]["total"]["value"], 3);
    sql.run("PREPARE TRANSACTION 'p'")?;
    restart_relay(&mut sql)?;
    sql.run("COMMIT PREPARED 'p'")?;
    assert_eq!(sql.search("t", "{}")?["hits"]["total"]["value"], 3);
    cluster.verify("t")
}

#[test]
fn it_fails_the_commit_if_only_later_commands_are_undone() -> Result<()> {
    let (cluster, mut sql, _) = begin_with_a_token()?;
    let undone = "SAVEPOINT a; INSERT INTO t VALUES (3); ROLLBACK TO a";
    assert_fails(sql.run(&format!("{TOO_LARGE}; {undone}; COMMIT")), "53000", "");
    sql.run("ROLLBACK")?;
    assert_eq!(sql.search("t", "{}")?["hits"]["total"]["value"], 2);
    cluster.verify("t")
}

fn begin_with_a_token() -> Result<(Cluster, Sql, String)> {
    let options = Cluster::options().postgres().nodes(1).env("SNAPDEX_CHANGE_MEMORY", "1");
    let cluster = options.start()?.forbidding_rebuilds();
    let mut sql = cluster.sql()?;
    sql.run("SET snapdex.timeout = '100s'")?;
    sql.run("CREATE TABLE t (id bigint PRIMARY KEY); INSERT INTO t VALUES (1), (2)")?;
    sql.run("SELECT snapdex.create_index('t')")?;
    wait_for("the relay to learn the node's limit", || {
        let outcome = sql.run(&format!("BEGIN; {TOO_LARGE}; SELECT snapdex.snapshot()"));
        sql.run("ROLLBACK")?;
        expect_state(outcome, "53000")
    })?;
    sql.run("BEGIN; DELETE FROM t WHERE id = 1")?;
    let token = sql.value("SELECT snapdex.snapshot()")?;
    Ok((cluster, sql, token))
}
