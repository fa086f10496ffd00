//! A role with no privilege can lock the extension's tables, and that holds up nothing.

use std::thread;

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, Sql, sql_password, sqlstate, wait_for};

use super::scoped_keys::{issue, verdict};
use crate::sample_table;

/// `CREATE RULE` locks its table, and then those of its action, before it checks privileges.
#[test]
fn a_strangers_locks_stop_neither_a_build_nor_a_new_key() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = sample_table::create(&cluster, 0)?;
    sql.run(&format!(
        "CREATE ROLE guest LOGIN PASSWORD '{}'; CREATE TABLE bait ()",
        sql_password()
    ))?;
    let mut baiter = cluster.sql()?;
    baiter.run("BEGIN; LOCK bait")?;
    let strangers = ["indexes", "keys"].map(|table| {
        let login = format!("{} user=guest", cluster.connection_string());
        let rule =
            format!("CREATE RULE r AS ON INSERT TO snapdex.{table} DO ALSO SELECT FROM bait");
        thread::spawn(move || Sql::connect(&login)?.run(&rule))
    });
    let waiting = "SELECT count(*) FROM pg_locks WHERE relation = 'bait'::regclass AND NOT granted";
    wait_for("the locks", || {
        ensure!(sql.value(waiting)? == "2");
        Ok(())
    })?;

    sql.run("SET lock_timeout = '20s'; SELECT snapdex.rebuild_index('shop')")?;
    assert_eq!(verdict(&issue(&cluster.http(0), "a", json!({"indexes": ["shop"]}))?)?, 200);
    baiter.run("COMMIT")?;
    for stranger in strangers {
        assert_eq!(sqlstate(&stranger.join().unwrap().unwrap_err()), Some("42501"));
    }
    assert_eq!(sql.value("SELECT count(*) FROM snapdex.indexes, snapdex.keys")?, "1");

    // The owner's lock may be for copying the table.
    baiter.run("BEGIN; LOCK snapdex.indexes IN SHARE MODE")?;
    let waited = sql.run("SET lock_timeout = '200ms'; SELECT snapdex.rebuild_index('shop')");
    assert_eq!(sqlstate(&waited.unwrap_err()), Some("55P03"));
    baiter.run("COMMIT")?;
    cluster.verify("shop")
}
