//! The disks of all the nodes go back to before a failover.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, Sql, wait_for};

use super::assert_fails;
use super::failover::{address, expect_only_count, promote, with_standbys};
use super::one_primary::NODES;
use crate::command_line::printed;
use crate::epochs::wait_until_nodes_know_a_standby;
use crate::map_histories::{copy, restart, restore};

/// The new primary has 60 rows, and the old one is down.
fn after_a_failover() -> Result<(Cluster, Sql)> {
    let (cluster, _) = with_standbys(1)?;
    wait_until_backups_would_name_the_standby(&cluster)?;
    restart(&cluster, &NODES, |node| copy(&cluster.process(node)?.dir, &image(&cluster, node)))?;
    cluster.kill("store-1")?;
    let mut new = promote(&cluster, "store-2")?;
    wait_for("a commit", || new.run("DELETE FROM items WHERE id <= 40"))?;
    Ok((cluster, new))
}

/// Each folder then has its id too.
fn wait_until_backups_would_name_the_standby(cluster: &Cluster) -> Result<()> {
    wait_until_nodes_know_a_standby(cluster)?;
    NODES.iter().try_for_each(|node| {
        let note = cluster.process(node)?.dir.join("confirmed-folder");
        wait_for("the node to note its folder", || Ok(note.metadata()?)).map(drop)
    })
}

fn image(cluster: &Cluster, node: &str) -> PathBuf {
    cluster.dir().join(format!("image-of-{node}"))
}

fn start_old_primary(cluster: &Cluster) -> Result<Sql> {
    cluster.restart("store-1")?;
    let mut old = cluster.sql_on("store-1")?;
    old.run("SET snapdex.timeout = '100s'")?;
    Ok(old)
}

#[test]
fn the_new_primary_corrects_their_map() -> Result<()> {
    let (cluster, _new) = after_a_failover()?;
    for node in NODES {
        cluster.kill(node).and_then(|()| restore(&cluster, node, &image(&cluster, node)))?;
    }
    let mut old = start_old_primary(&cluster)?;
    NODES.iter().try_for_each(|node| cluster.restart(node))?;
    assert_fails(old.run("DELETE FROM items WHERE id = 99"), "57014", "deposed");
    expect_only_count(&cluster, 60)
}

#[test]
fn folders_from_a_backup_wait_for_a_silent_standby() -> Result<()> {
    expect_a_wait_after(|cluster, node| restore(cluster, node, &image(cluster, node)))
}

/// `rsync` leaves a file in place if it has the size and modification time of the backup's.
#[test]
fn so_do_folders_in_which_only_changed_files_are_put_back() -> Result<()> {
    expect_a_wait_after(|cluster, node| {
        let (dir, backup) = (cluster.process(node)?.dir.clone(), image(cluster, node));
        let [now, then] = [&dir, &backup].map(|it| it.join("birthmark"));
        if now.metadata()?.mtime() == then.metadata()?.mtime() {
            let kept = cluster.dir().join("kept");
            fs::rename(&now, &kept)?;
            restore(cluster, node, &backup)?;
            return Ok(fs::rename(kept, now)?);
        }
        restore(cluster, node, &backup)
    })
}

#[test]
fn so_do_backups_without_an_id_such_as_those_of_format_8() -> Result<()> {
    expect_a_wait_after(|cluster, node| {
        restore(cluster, node, &image(cluster, node))?;
        Ok(fs::remove_file(cluster.process(node)?.dir.join("confirmed-folder"))?)
    })
}

#[test]
fn so_does_one_such_folder_beside_empty_ones() -> Result<()> {
    expect_a_wait_after(|cluster, node| match node {
        "node-1" => restore(cluster, node, &image(cluster, node)),
        _ => cluster.wipe(node),
    })
}

#[test]
fn one_copied_folder_beside_originals_does_not_wait() -> Result<()> {
    let (cluster, _) = with_standbys(1)?;
    wait_until_backups_would_name_the_standby(&cluster)?;
    cluster.kill("store-2")?;
    restart(&cluster, &NODES, |node| {
        if node == "node-1" {
            copy(&cluster.process(node)?.dir, &image(&cluster, node))?;
            restore(&cluster, node, &image(&cluster, node))?;
        }
        Ok(())
    })?;
    expect_only_count(&cluster, 100)?;
    let mut primary = cluster.sql_on("store-1")?;
    wait_for("a commit", || primary.run("DELETE FROM items WHERE id <= 40"))?;
    expect_only_count(&cluster, 60)
}

fn expect_a_wait_after(put_back: impl Fn(&Cluster, &str) -> Result<()>) -> Result<()> {
    let (cluster, _new) = after_a_failover()?;
    cluster.kill("store-2")?;
    restart(&cluster, &NODES, |node| put_back(&cluster, node))?;
    let mut old = start_old_primary(&cluster)?;
    wait_for_the_standby_to_be_named(&cluster)?;
    old.run("SET snapdex.timeout = '2s'")?;
    assert_fails(old.run("DELETE FROM items WHERE id = 99"), "57014", "");
    cluster.restart("store-2")?;
    expect_only_count(&cluster, 60)
}

#[test]
fn an_operator_ends_that_wait_and_a_later_restart_has_none() -> Result<()> {
    let (cluster, _) = with_standbys(1)?;
    wait_until_nodes_know_a_standby(&cluster)?;
    cluster.kill("store-2")?;
    restart(&cluster, &NODES, |node| {
        copy(&cluster.process(node)?.dir, &image(&cluster, node))?;
        restore(&cluster, node, &image(&cluster, node))
    })?;
    wait_for_the_standby_to_be_named(&cluster)?;
    (0..3).try_for_each(|at| {
        wait_for("a node", || cluster.http(at).get("/_status")?.ok()).map(drop)
    })?;
    let note = |node| anyhow::Ok(fs::read(cluster.process(node)?.dir.join("confirmed-folder"))?);
    let unconfirmed = NODES.into_iter().map(note).collect::<Result<Vec<_>>>()?;
    printed(cluster.command(&["vouch"])?)?;
    expect_only_count(&cluster, 100)?;

    for (node, before) in NODES.into_iter().zip(unconfirmed) {
        wait_for("the node to note its folder", || {
            ensure!(note(node)? != before);
            Ok(())
        })?;
    }
    restart(&cluster, &NODES, |_| Ok(()))?;
    expect_only_count(&cluster, 100)
}

fn wait_for_the_standby_to_be_named(cluster: &Cluster) -> Result<()> {
    let awaited = format!("waits for the database at {}", address(cluster, "store-2")?);
    wait_for("the status to name the standby", || {
        let problems = cluster.http(0).get("/_status")?.ok()?["problems"].to_string();
        ensure!(problems.contains(&awaited), problems);
        Ok(())
    })
}

#[test]
fn a_primary_that_has_heard_of_its_replacement_stays_deposed() -> Result<()> {
    let (cluster, _new) = after_a_failover()?;
    let mut old = start_old_primary(&cluster)?;
    let successor = format!("follows the one at {}", address(&cluster, "store-2")?);
    wait_for("it to name its successor", || {
        let refusal = old.run("SELECT snapdex.snapshot()").expect_err("it has the epoch");
        ensure!(format!("{refusal:?}").contains(&successor), refusal);
        Ok(())
    })?;

    ["store-1", "store-2"].iter().try_for_each(|server| cluster.kill(server))?;
    restart(&cluster, &NODES, |node| restore(&cluster, node, &image(&cluster, node)))?;
    let refusals = || anyhow::Ok(cluster.log("store-1")?.matches("is not enrolled").count());
    let before = refusals()?;
    let mut old = start_old_primary(&cluster)?;
    wait_for("the map to refuse it", || {
        ensure!(refusals()? > before);
        Ok(())
    })?;
    assert_fails(old.run("DELETE FROM items WHERE id = 99"), "57014", "deposed");
    Ok(())
}
