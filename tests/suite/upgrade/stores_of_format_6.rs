//! Three stores whose logs have no nonces.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, wait_for};

use super::mark_as_format_6;

/// The log and the checkpoint of each store. The table `orders` has the keys 1 to 3, and one store
/// has missed the last. The files in `before-restore` are those of `store-1` before the stores were
/// restored. They have used the same terms, for the keys 1 and 100 to 109.
const STORES: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/suite/upgrade/three-stores-of-format-6.tar.gz");
const NAMES: [&str; 3] = ["store-1", "store-2", "store-3"];

#[test]
fn stores_of_one_history_keep_their_files_and_refill_an_emptied_one() -> Result<()> {
    let cluster = upgrade(NAMES)?;
    expect_keys_under_two_leaders(&cluster)?;
    for name in NAMES {
        ensure!(!cluster.process(name)?.dir.join("abandoned").exists(), "{name} gave way");
    }
    cluster.kill("store-2").and_then(|()| cluster.wipe("store-2"))?;
    cluster.restart("store-2")?;
    expect_keys_under_two_leaders(&cluster)
}

#[test]
fn a_folder_from_before_a_restore_is_set_aside_although_it_is_there_at_the_upgrade() -> Result<()> {
    let cluster = upgrade(["before-restore", "store-2", "store-3"])?;
    expect_keys_under_two_leaders(&cluster)?;
    ensure!(cluster.process("store-1")?.dir.join("abandoned/1/log").is_dir());
    Ok(())
}

/// Starts each store on the files with the name in its place in `sources`, beside an empty node.
fn upgrade(sources: [&str; 3]) -> Result<Cluster> {
    let cluster = Cluster::options().nodes(1).start()?;
    cluster.kill_all()?;
    cluster.wipe("node-1")?;
    for (name, source) in NAMES.into_iter().zip(sources) {
        mark_as_format_6(&cluster, name)?;
        let dir = &cluster.process(name)?.dir;
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            if !entry.file_name().to_string_lossy().starts_with("identity") {
                fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()))?;
            }
        }
        let mut tar = Command::new("tar");
        tar.args(["-xzf", STORES, "--strip-components=1", "-C"]).arg(dir).arg(source);
        ensure!(tar.status()?.success());
    }
    NAMES.iter().chain(&["node-1"]).try_for_each(|name| cluster.restart(name))?;
    Ok(cluster)
}

fn expect_keys_under_two_leaders(cluster: &Cluster) -> Result<()> {
    for _ in 0..2 {
        cluster.wait_for_green()?;
        let select = || cluster.sql()?.run("SELECT id FROM orders ORDER BY id");
        let keys = Vec::from_iter(wait_for("the rows", select)?.into_iter().flatten().flatten());
        ensure!(keys == ["1", "2", "3"], "the table has {keys:?}");
        let leader = cluster.store_leader()?;
        cluster.kill(&leader)?;
        cluster.restart(&leader)?;
    }
    Ok(())
}
