//! A view's index through a promotion.

use anyhow::Result;
use snapdex_tests::wait_for;

use super::{CATALOGUE, SHARDS, SHOP, create_indexed_view, expect_same_rows};
use crate::postgres::failover::{promote, with_standbys};
use crate::postgres::repair::disconnect;

#[test]
fn lost_commits_to_any_of_its_tables_are_undone() -> Result<()> {
    let (cluster, mut old) = with_standbys(1)?;
    let cluster = cluster.forbidding_rebuilds();
    old.run(SHOP)?;
    create_indexed_view(&mut old, "v", CATALOGUE, SHARDS)?;
    old.run("UPDATE sellers SET name = 'kept' WHERE id = 1")?;
    disconnect(&cluster, &mut old, "store-2")?;
    old.run("UPDATE sellers SET is_active = NOT is_active")?;
    old.run("UPDATE variants SET listing_id = 2 WHERE id < 9; DELETE FROM tags WHERE id = 1")?;
    old.run("DELETE FROM listings WHERE id > 20")?;
    expect_same_rows(&mut old, "v")?;
    cluster.kill("store-1")?;

    let mut new = promote(&cluster, "store-2")?;
    wait_for("a search", || new.search("v", "{}"))?;
    expect_same_rows(&mut new, "v")?;
    new.run("UPDATE countries SET name = 'new'; UPDATE listings SET price = price + 1")?;
    expect_same_rows(&mut new, "v")
}
