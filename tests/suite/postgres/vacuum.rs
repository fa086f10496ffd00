//! What a transaction's token keeps `VACUUM` away from.

use anyhow::Result;
use snapdex_tests::{Sql, wait_for};

use super::{create_index, with_items};

#[test]
fn a_token_holds_vacuum_back_in_its_own_database_only() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("CREATE DATABASE other")?;
    sql.run("CREATE ROLE stranger")?;
    let mut other = Sql::connect(&format!("{} dbname=other", cluster.connection_string()))?;
    other.run("CREATE TABLE junk AS SELECT generate_series(1, 1000)")?;

    let mut stranger = cluster.sql()?;
    stranger.run("SET ROLE stranger; BEGIN ISOLATION LEVEL READ COMMITTED")?;
    let token = stranger.value("SELECT snapdex.snapshot()")?;
    other.run("DELETE FROM junk")?;
    wait_for("VACUUM to empty a table of another database", || {
        other.run("VACUUM junk")?;
        let size = other.value("SELECT pg_relation_size('junk')")?;
        anyhow::ensure!(size == "0", "it has {size} bytes");
        Ok(())
    })?;

    sql.run("DELETE FROM items")?;
    sql.run("VACUUM items")?;
    sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    sql.run(&format!("SET TRANSACTION SNAPSHOT '{token}'"))?;
    stranger.run("ROLLBACK")?;
    stranger.run("RESET ROLE")?;
    stranger.run("VACUUM items")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 10);
    Ok(())
}
