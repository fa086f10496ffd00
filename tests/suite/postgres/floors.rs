//! The map's floor covers every commit that changes what a search finds.

use anyhow::{Result, ensure};
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_tests::{Cluster, Sql, wait_for};

use super::with_items;
use crate::epochs::wait_for_problem;
use crate::map_histories::{copy, restart, restore};

fn expect_floor_to_cover(cluster: &Cluster, sql: &mut Sql, statement: &str) -> Result<()> {
    let mut seconds = 1000..;
    let before: u64 = sql.value("SELECT pg_current_wal_insert_lsn() - '0/0'")?.parse()?;
    sql.run(statement)?;
    wait_for("the floor to rise", || {
        // A node saves the floor only with a new version of the map.
        let change = serde_json::json!({"replace_after_seconds": seconds.next()});
        cluster.http(0).request("PUT", "/_placement", &change.to_string())?.ok()?;
        let holder = NodeDiscovery::known_map(&cluster.nodes()[0].dir).record.holder;
        let floor = holder.and_then(|it| it.floor());
        ensure!(floor.is_some_and(|it| it.position > before), "it is below {statement}");
        Ok(())
    })
}

#[test]
fn a_copy_that_lacks_a_change_of_the_catalogue_cannot_take_over() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    sql.run("CREATE TABLE kept (id int PRIMARY KEY); SELECT snapdex.create_index('kept')")?;
    let snapshot = cluster.dir().join("snapshot");
    cluster.pause("store-1")?;
    copy(&cluster.process("store-1")?.dir, &snapshot)?;
    cluster.resume("store-1")?;

    for statement in ["SELECT snapdex.create_index('items')", "TRUNCATE items", "DROP TABLE items"]
    {
        expect_floor_to_cover(&cluster, &mut sql, statement)?;
    }
    restart(&cluster, &["store-1"], |name| restore(&cluster, name, &snapshot))?;
    wait_for_problem(&cluster, 0, "--accept-loss").map(drop)
}

#[test]
fn a_commit_beside_a_stale_index_raises_the_floor() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    sql.run("SELECT snapdex.create_index('items')")?;
    // The rebuild waits for this writer.
    let mut open = cluster.sql()?;
    open.run("BEGIN; DELETE FROM items WHERE id = 1")?;
    sql.run("SELECT snapdex.suspend_index('items')")?;
    expect_floor_to_cover(&cluster, &mut sql, "INSERT INTO items VALUES (11)")
}
