//! The stand-in's pins, which are in its log, across an upgrade that rebuilds their indexes.

use anyhow::Result;
use serde_json::json;
use snapdex_tests::{Cluster, Release, wait_for};

use crate::sample_table;

#[test]
fn they_end_at_once() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).stores(1).released(Release::Format7)?.start()?;
    sample_table::create(&cluster, 0)?;
    wait_for("a pin", || cluster.http(0).pin("shop"))?;
    cluster.kill_all()?;
    cluster.upgrade()?;
    let listed = wait_for("the list of pins", || cluster.http(0).get("/_pins")?.ok())?;
    assert_eq!(listed["pins"], json!([]));
    Ok(())
}
