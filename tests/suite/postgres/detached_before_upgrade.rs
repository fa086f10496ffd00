//! The release 0a4003d0 had `detach` mark a server as one that never asks the map again.

use anyhow::Result;
use serde_json::json;
use snapdex_tests::{Cluster, Release, postgres_version, wait_for};

use super::assert_fails;
use super::failover::{address, expect_only_count, fill, promote};
use super::one_primary::NODES;

/// A cluster of that release, whose primary was detached while two nodes were down. They still are.
fn with_detached_primary(standbys: usize) -> Result<Cluster> {
    let options = Cluster::options().postgres().standbys(standbys);
    let cluster = options.released(Release::Format8)?.start()?;
    fill(&cluster, standbys)?;
    NODES[1..].iter().try_for_each(|node| cluster.kill(node))?;
    cluster.terminate("store-1").and_then(|()| cluster.restart("store-1"))?;
    let body = json!({"address": address(&cluster, "store-1")?}).to_string();
    wait_for("the detachment", || cluster.http(0).post("/_database/detach", &body)?.ok())?;
    Ok(cluster)
}

#[test]
fn it_is_followed_again_if_nothing_has_replaced_it() -> Result<()> {
    if postgres_version() != 15 {
        return Ok(());
    }
    let mut cluster = with_detached_primary(0)?;
    wait_for("a commit", || cluster.sql()?.run("DELETE FROM items WHERE id <= 40"))?;
    cluster.kill_all()?;
    cluster.upgrade()?;
    expect_only_count(&cluster, 60)
}

#[test]
fn it_takes_no_write_if_a_standby_has_replaced_it() -> Result<()> {
    if postgres_version() != 15 {
        return Ok(());
    }
    let mut cluster = with_detached_primary(1)?;
    cluster.kill("store-1")?;
    NODES[1..].iter().try_for_each(|node| cluster.restart(node))?;
    let mut new = promote(&cluster, "store-2")?;
    wait_for("a commit", || new.run("DELETE FROM items WHERE id <= 40"))?;
    cluster.kill_all()?;
    cluster.upgrade()?;
    expect_only_count(&cluster, 60)?;
    let mut old = wait_for("a session", || cluster.sql_on("store-1"))?;
    old.run("SET snapdex.timeout = '5s'")?;
    assert_fails(old.run("DELETE FROM items WHERE id = 99"), "57014", "");
    Ok(())
}
