//! A relay that reaches one of its own limits starts again, and PostgreSQL goes on.

use std::fs;

use anyhow::{Result, ensure};
use snapdex_tests::wait_for;

use super::{create_index, with_items};

#[test]
fn it_ends_by_itself_before_it_takes_too_much_memory() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("ALTER SYSTEM SET snapdex.relay_memory = '16MB'")?;
    sql.run("SELECT pg_reload_conf()")?;
    let log = cluster.dir().join("logs/store-1.log");
    let mut holders = Vec::new();
    wait_for("the relay to end", || {
        // Each of these takes a few megabytes.
        if holders.len() < 20 {
            let mut holder = cluster.sql()?;
            holder
                .run(&format!("CREATE ROLE r{0}; SET SESSION AUTHORIZATION r{0}", holders.len()))?;
            _ = holder.run("BEGIN; SELECT count(snapdex.snapshot()) FROM generate_series(1, 9000)");
            holders.push(holder);
        }
        ensure!(fs::read_to_string(&log)?.contains("more than snapdex.relay_memory allows"));
        Ok(())
    })?;

    // A crash would have ended this session too.
    sql.run("ALTER SYSTEM RESET snapdex.relay_memory")?;
    sql.run("SELECT pg_reload_conf()")?;
    wait_for("the next relay", || sql.run("DELETE FROM items WHERE id = 1"))?;
    let answer = wait_for("an answer", || sql.search("items", "{}"))?;
    assert_eq!(answer["hits"]["total"]["value"], 9);
    Ok(())
}
