//! Stores and nodes that come back with folders from another history, and stores of which most have
//! lost their folders.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use snapdex_protocol::to_database::GetStoreReport;
use snapdex_protocol::{Member, Network};
use snapdex_tests::{Cluster, Process, Sql, wait_for};
use tokio::runtime::Runtime;

use crate::addresses::{adopt, move_store, peer_address};
use crate::cluster_identity::expect_foreign;
use crate::map_histories::{copy, restart};
use crate::nodes::operate;
use crate::sample_table::{self, expect_prices, expect_state, reprice, wait_for_disk};

const STORES: [&str; 3] = ["store-1", "store-2", "store-3"];
const NODES: [&str; 3] = ["node-1", "node-2", "node-3"];

#[test]
fn a_store_from_before_a_restore_sets_its_files_aside() -> Result<()> {
    let cluster = start()?;
    restart(&cluster, &STORES, |name| back_up(&cluster, name, "monday"))?;
    for key in 1..=3 {
        insert(&cluster, key)?;
        cluster.wait_for_green()?;
        restart(&cluster, &STORES, |name| back_up(&cluster, name, &format!("tuesday-{key}")))?;
    }
    restart(&cluster, &STORES, |name| put_back(&cluster, name, "monday"))?;
    accept_reported_loss(&cluster)?;
    insert(&cluster, 10)?;
    cluster.wait_for_green()?;

    // First it meets stores that are running. Then all restart, and it has the highest term.
    restart(&cluster, &["store-3"], |name| put_back(&cluster, name, "tuesday-1"))?;
    cluster.wait_for_green()?;
    restart(&cluster, &STORES, |name| match name {
        "store-1" => put_back(&cluster, name, "tuesday-3"),
        _ => Ok(()),
    })?;
    cluster.wait_for_green()?;
    for name in ["store-1", "store-3"] {
        let kept = cluster.process(name)?.dir.join("abandoned/1");
        ensure!(kept.join("checkpoint").is_file() && kept.join("log").is_dir());
    }
    expect_keys_after_failovers(&cluster, "10")
}

#[test]
fn a_node_from_before_a_restore_gives_up_its_replicas() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?;
    let all = [&NODES[..], &["store-1"]].concat();
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    restart(&cluster, &all, |name| back_up(&cluster, name, "monday"))?;
    for raised in 1..=3 {
        reprice(&cluster, raised)?;
        cluster.wait_for_green()?;
        restart(&cluster, &NODES, |name| back_up(&cluster, name, &format!("tuesday-{raised}")))?;
    }
    restart(&cluster, &all, |name| put_back(&cluster, name, "monday"))?;
    reprice(&cluster, 10)?;
    cluster.wait_for_green()?;

    restart(&cluster, &NODES, |name| match name {
        "node-1" => put_back(&cluster, name, "tuesday-3"),
        _ => Ok(()),
    })?;
    reprice(&cluster, 20)?;
    cluster.wait_for_green()?;
    (0..3).try_for_each(|node| expect_prices(&cluster.http(node), 20))
}

#[test]
fn two_emptied_stores_wait_until_the_loss_is_accepted() -> Result<()> {
    let cluster = start()?;
    ensure!(!cluster.command(&["accept-loss"])?.status.success(), "nothing is lost yet");
    insert(&cluster, 1)?;
    leave_the_third_behind(&cluster)?;
    restart(&cluster, &STORES[..2], |name| cluster.wipe(name))?;
    cluster.restart("store-3")?;
    accept_loss(&cluster)?;
    insert(&cluster, 10)?;
    expect_keys_after_failovers(&cluster, "1,10")
}

#[test]
fn two_older_folders_wait_until_the_loss_is_accepted() -> Result<()> {
    let cluster = start()?;
    restart(&cluster, &STORES, |name| back_up(&cluster, name, "monday"))?;
    leave_the_third_behind(&cluster)?;
    restart(&cluster, &STORES[..2], |name| put_back(&cluster, name, "monday"))?;
    cluster.restart("store-3")?;
    accept_loss(&cluster)?;
    insert(&cluster, 10)?;
    expect_keys_after_failovers(&cluster, "10")
}

#[test]
fn a_node_without_indexes_does_not_follow_two_stores_from_before_a_reload() -> Result<()> {
    let cluster = reload_and_commit()?;
    // The third store is away, and has to start again.
    cluster.kill("store-3")?;
    restart(&cluster, &STORES[..2], |name| roll_back(&cluster, name))?;
    expect_foreign(&cluster, "store-2")?;
    cluster.restart("store-3")?;
    wait_for("the node to reach the third store", || {
        ensure!(cluster.status()?["stores"][2]["up"] == true);
        Ok(())
    })?;
    expect_foreign(&cluster, "store-1")?;
    go_on_from_the_third_store(&cluster, &STORES[..2])
}

#[test]
fn a_running_store_does_not_follow_members_from_before_a_reload() -> Result<()> {
    let cluster = reload_and_commit()?;
    let others = ["store-1", "store-2", "node-1"];
    restart(&cluster, &others, |name| roll_back(&cluster, name))?;
    expect_foreign(&cluster, "store-3")?;
    go_on_from_the_third_store(&cluster, &others)
}

/// Moves every folder to where [`roll_back`] finds it, loads the cluster again and commits the key 1.
fn reload_and_commit() -> Result<Cluster> {
    let cluster = start()?;
    restart(&cluster, &["store-1", "store-2", "store-3", "node-1"], |name| {
        let earlier = cluster.dir().join(format!("{name}.snapshot"));
        Ok(fs::rename(&cluster.process(name)?.dir, earlier)?)
    })?;
    cluster.wait_for_green()?;
    cluster.sql()?.run("CREATE TABLE orders (id bigint PRIMARY KEY, note text)")?;
    insert(&cluster, 1)?;
    cluster.wait_for_green()?;
    Ok(cluster)
}

/// Checks that no session is taken, empties the folders of the `strangers` and accepts the loss.
fn go_on_from_the_third_store(cluster: &Cluster, strangers: &[&str]) -> Result<()> {
    ensure!(Sql::connect(&cluster.connection_string()).is_err());
    cluster.kill("store-3")?;
    restart(cluster, strangers, |name| cluster.wipe(name))?;
    cluster.restart("store-3")?;
    accept_loss(cluster)?;
    insert(cluster, 10)?;
    ensure!(!cluster.process("store-3")?.dir.join("abandoned").exists());
    expect_keys(cluster, "1,10")
}

#[test]
fn two_backups_that_are_copied_over_their_folders_wait_until_the_loss_is_accepted() -> Result<()> {
    let cluster = start()?;
    restart(&cluster, &STORES, |name| back_up(&cluster, name, "monday"))?;
    leave_the_third_behind(&cluster)?;
    // The node forgets how far it has read the feed.
    cluster.kill("node-1")?;
    restart(&cluster, &STORES[..2], |name| copy_over(&cluster, name, "monday"))?;
    cluster.restart("node-1")?;
    cluster.restart("store-3")?;
    accept_loss(&cluster)?;
    insert(&cluster, 10)?;
    expect_keys(&cluster, "10")
}

#[test]
fn two_stores_whose_files_were_touched_and_given_other_modes_need_no_operator() -> Result<()> {
    let cluster = start()?;
    insert(&cluster, 1)?;
    restart(&cluster, &STORES[..2], |name| {
        let change = r#"chmod -R u+w "$0" && find "$0" -exec touch {} +"#;
        let dir = &cluster.process(name)?.dir;
        ensure!(Command::new("sh").args(["-c", change]).arg(dir).status()?.success());
        Ok(())
    })?;
    insert(&cluster, 2)?;
    expect_keys(&cluster, "1,2")
}

#[test]
fn a_rollback_in_place_within_one_incarnation_stops_commits_until_it_is_accepted() -> Result<()> {
    let cluster = start()?;
    // The snapshots are taken under one leader, which then goes on.
    sample_table::create(&cluster, 0)?;
    cluster.wait_for_green()?;
    STORES.iter().try_for_each(|name| cluster.pause(name))?;
    STORES.iter().try_for_each(|name| take_snapshot(&cluster, name))?;
    STORES.iter().try_for_each(|name| cluster.resume(name))?;
    roll_back_in_place(&cluster)
}

#[test]
fn a_rollback_in_place_across_incarnations_stops_commits_until_it_is_accepted() -> Result<()> {
    let cluster = Cluster::start()?;
    cluster.sql()?.run("CREATE TABLE orders (id bigint PRIMARY KEY, note text)")?;
    sample_table::create(&cluster, 2)?;
    cluster.wait_for_green()?;
    restart(&cluster, &STORES, |name| take_snapshot(&cluster, name))?;
    roll_back_in_place(&cluster)
}

#[test]
fn the_latest_folder_of_one_store_undoes_a_rollback_of_two() -> Result<()> {
    let cluster = start()?;
    roll_back_two_and_keep_their_latest(&cluster)?;
    cluster.restart("node-1")?;
    expect_commits_to_be_refused(&cluster)?;

    // The others know of the loss only once they have replayed their logs.
    restart(&cluster, &STORES, |name| match name {
        "store-1" => move_latest_back(&cluster, name),
        _ => Ok(()),
    })?;
    accept_loss(&cluster)?;
    ensure!(!cluster.process("store-1")?.dir.join("abandoned").exists());
    insert(&cluster, 10)?;
    expect_keys_after_failovers(&cluster, "2,10")
}

#[test]
fn a_store_that_never_heard_of_the_loss_gives_way_to_the_latest_folder_too() -> Result<()> {
    let cluster = start()?;
    roll_back_two_and_keep_their_latest(&cluster)?;
    cluster.kill("store-2")?;
    cluster.restart("node-1")?;
    expect_commits_to_be_refused(&cluster)?;

    // No leader is left to tell the second store.
    restart(&cluster, &["store-1", "store-3"], |name| match name {
        "store-1" => move_latest_back(&cluster, name),
        _ => Ok(()),
    })?;
    wait_for_the_first_store_to_claim_the_commits(&cluster)?;
    cluster.restart("store-2")?;
    let abandoned = |name| anyhow::Ok(cluster.process(name)?.dir.join("abandoned"));
    for name in &STORES[1..] {
        wait_for("the files to be set aside", || Ok(abandoned(name)?.metadata()?))?;
    }
    accept_loss(&cluster)?;
    ensure!(!abandoned("store-1")?.exists());
    insert(&cluster, 10)?;
    expect_keys_after_failovers(&cluster, "2,10")
}

#[test]
fn a_loss_is_not_accepted_before_the_store_with_the_latest_folder_has_started() -> Result<()> {
    let cluster = start()?;
    roll_back_two_and_keep_their_latest(&cluster)?;
    cluster.restart("node-1")?;
    expect_commits_to_be_refused(&cluster)?;
    cluster.kill("store-1")?;
    move_latest_back(&cluster, "store-1")?;
    wait_for("the command to name the store", || {
        let output = cluster.command(&["accept-loss"])?;
        assert!(!output.status.success(), "the loss was accepted");
        ensure!(String::from_utf8(output.stderr)?.contains("store-1 may have the missing commits"));
        Ok(())
    })?;
    cluster.restart("store-1")?;
    accept_loss(&cluster)?;
    expect_keys(&cluster, "2")
}

#[test]
fn a_latest_folder_that_was_set_aside_before_the_loss_was_found_can_be_moved_back() -> Result<()> {
    let cluster = start()?;
    roll_back_two_and_keep_their_latest(&cluster)?;
    restart(&cluster, &["store-1"], |name| move_latest_back(&cluster, name))?;
    let dir = &cluster.process("store-1")?.dir;
    wait_for("the files to be set aside", || Ok(dir.join("abandoned/1").metadata()?))?;
    cluster.restart("node-1")?;
    expect_commits_to_be_refused(&cluster)?;
    wait_for("health to name the folder", || {
        let health = cluster.http(0).get("/_cluster/health")?.json().unwrap().to_string();
        ensure!(health.contains("abandoned/"), "{health}");
        Ok(())
    })?;
    wait_for("the command to name the folder", || {
        let output = cluster.command(&["accept-loss"])?;
        assert!(!output.status.success(), "the commit in the folder was given up");
        ensure!(String::from_utf8(output.stderr)?.contains("store-1/abandoned/1 into their place"));
        Ok(())
    })?;

    restart(&cluster, &["store-1"], |_| {
        fs::remove_dir_all(dir.join("log"))?;
        let move_back = |file| fs::rename(dir.join("abandoned/1").join(file), dir.join(file));
        Ok(["log", "checkpoint"].into_iter().try_for_each(move_back)?)
    })?;
    accept_loss(&cluster)?;
    expect_keys(&cluster, "2")
}

#[test]
fn an_operator_chooses_between_a_latest_folder_and_commits_since_the_rollback() -> Result<()> {
    let cluster = start()?;
    roll_back_two_and_keep_their_latest(&cluster)?;
    insert(&cluster, 3)?;
    cluster.restart("node-1")?;
    expect_commits_to_be_refused(&cluster)?;
    restart(&cluster, &["store-1"], |name| move_latest_back(&cluster, name))?;
    wait_for_the_first_store_to_claim_the_commits(&cluster)?;
    let refusal = String::from_utf8(cluster.command(&["accept-loss"])?.stderr)?;
    ensure!(refusal.contains("would give up the log of store-1"), "{refusal}");
    expect_keys(&cluster, "3")?;

    restart(&cluster, &STORES[1..], |name| cluster.wipe(name))?;
    accept_loss(&cluster)?;
    expect_keys(&cluster, "2")
}

/// Loses the key 2, which only two stores had, by rolling them back. The node that has seen it is
/// left down.
fn roll_back_two_and_keep_their_latest(cluster: &Cluster) -> Result<()> {
    restart(cluster, &STORES, |name| take_snapshot(cluster, name))?;
    expect_keys(cluster, "")?;
    leave_the_third_behind(cluster)?;
    stop_node_with_bookmark(cluster)?;
    restart(cluster, &STORES[..2], |name| {
        let dir = &cluster.process(name)?.dir;
        fs::rename(dir, cluster.dir().join(format!("{name}.latest")))?;
        Ok(fs::rename(cluster.dir().join(format!("{name}.snapshot")), dir)?)
    })?;
    cluster.restart("store-3")?;

    let runtime = Runtime::new()?;
    let client = cluster.as_member()?;
    let report = |store: &&Process| {
        let member = Member { name: store.name.clone(), address: peer_address(store)? };
        let asking =
            Network::call_as_client(&client, &member.address, Some(member.id()), &GetStoreReport);
        Ok(runtime.block_on(asking)?.group)
    };
    wait_for("every store to follow the new leader", || {
        let groups = cluster.stores().iter().map(report).collect::<Result<Vec<_>>>()?;
        ensure!(groups.iter().any(|it| it.leading && it.all_in_sync));
        ensure!(groups.iter().all(|it| it.voting && it.term == groups[0].term));
        Ok(())
    })
}

fn wait_for_the_first_store_to_claim_the_commits(cluster: &Cluster) -> Result<()> {
    wait_for("the store to say what it may have", || {
        let health = cluster.http(0).get("/_cluster/health")?.json()?.to_string();
        ensure!(health.contains("Waiting: store-1. Its folder may have the commits"), "{health}");
        Ok(())
    })
}

fn move_latest_back(cluster: &Cluster, name: &str) -> Result<()> {
    cluster.wipe(name)?;
    Ok(fs::rename(cluster.dir().join(format!("{name}.latest")), &cluster.process(name)?.dir)?)
}

#[test]
fn a_node_that_restarts_still_shows_a_rollback_of_a_table_without_an_index() -> Result<()> {
    let cluster = Cluster::options().stores(1).nodes(1).start()?;
    cluster.sql()?.run("CREATE TABLE orders (id bigint PRIMARY KEY, note text)")?;
    cluster.wait_for_green()?;
    cluster.pause("store-1")?;
    take_snapshot(&cluster, "store-1")?;
    cluster.resume("store-1")?;
    insert(&cluster, 1)?;

    stop_node_with_bookmark(&cluster)?;
    restart(&cluster, &["store-1"], |name| roll_back(&cluster, name))?;
    cluster.restart("node-1")?;
    expect_commits_to_be_refused(&cluster)
}

#[test]
fn a_node_that_is_terminated_saves_how_far_it_has_read() -> Result<()> {
    let cluster = Cluster::options().stores(1).nodes(1).start()?;
    cluster.sql()?.run("CREATE TABLE orders (id bigint PRIMARY KEY, note text)")?;
    sample_table::create(&cluster, 0)?;
    stop_node_with_bookmark(&cluster)?;
    cluster.restart("node-1")?;
    cluster.wait_for_green()?;

    // The node saves a bookmark for the first commit, and would save the next only 0.5 s later.
    insert(&cluster, 2)?;
    cluster.pause("store-1")?;
    take_snapshot(&cluster, "store-1")?;
    cluster.resume("store-1")?;
    insert(&cluster, 3)?;
    wait_for("the node to read that far", || expect_prices(&cluster.http(0), 0))?;
    cluster.terminate("node-1")?;

    restart(&cluster, &["store-1"], |name| roll_back(&cluster, name))?;
    cluster.restart("node-1")?;
    expect_commits_to_be_refused(&cluster)
}

/// The first process of a container ignores the signal in the same way.
#[test]
fn a_node_ends_on_sigterm_although_it_was_started_with_the_signal_ignored() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).nodes(1).start()?;
    cluster.kill("node-1")?;
    for node in cluster.processes_mut().iter_mut().filter(|process| process.name == "node-1") {
        node.command.splice(..0, ["sh", "-c", r#"trap '' TERM; exec "$0" "$@""#].map(String::from));
    }
    cluster.restart("node-1")?;
    cluster.terminate("node-1")
}

#[test]
fn a_node_that_is_terminated_leaves_no_bookmark_in_a_folder_that_has_been_emptied() -> Result<()> {
    let cluster = Cluster::options().stores(1).nodes(1).start()?;
    let bookmark = cluster.process("node-1")?.dir.join("feed-cursor");
    stop_node_with_bookmark(&cluster)?;
    // Without a database the node gets no later bookmark, which it would save by itself.
    cluster.kill("store-1")?;
    cluster.restart("node-1")?;
    wait_for("the node to serve", || cluster.http(0).get("/_status"))?;
    fs::remove_file(&bookmark)?;
    cluster.terminate("node-1")?;
    ensure!(!bookmark.exists(), "the node has saved its bookmark");
    Ok(())
}

#[test]
fn a_node_shows_a_rollback_although_the_database_has_moved_too() -> Result<()> {
    let mut cluster = Cluster::options().stores(1).nodes(1).start()?;
    cluster.sql()?.run("CREATE TABLE orders (id bigint PRIMARY KEY, note text)")?;
    move_store(&mut cluster, "store-1", |_| true)?;
    restart(&cluster, &["store-1"], |_| Ok(()))?;
    adopt(&cluster, cluster.process("store-1")?, &[])?;
    insert(&cluster, 2)?;

    restart(&cluster, &["store-1"], |name| take_snapshot(&cluster, name))?;
    insert(&cluster, 3)?;
    stop_node_with_bookmark(&cluster)?;
    move_store(&mut cluster, "store-1", |_| true)?;
    restart(&cluster, &["store-1"], |name| roll_back(&cluster, name))?;
    cluster.restart("node-1")?;
    // The only voter waits for the store at its last address.
    wait_for("the operator to vouch", || operate(&cluster, &["vouch"]))?;
    adopt(&cluster, cluster.process("store-1")?, &["--accept-loss"])?;
    expect_commits_to_be_refused(&cluster)
}

#[test]
fn a_node_shows_a_rollback_to_before_the_incarnation_that_it_has_read() -> Result<()> {
    let cluster = Cluster::options().stores(1).nodes(1).start()?;
    cluster.sql()?.run("CREATE TABLE orders (id bigint PRIMARY KEY, note text)")?;
    // The second time, the node's bookmark and the database have both been through an acceptance.
    for key in [2, 3] {
        restart(&cluster, &["store-1"], |name| take_snapshot(&cluster, name))?;
        insert(&cluster, key)?;
        stop_node_with_bookmark(&cluster)?;
        restart(&cluster, &["store-1"], |name| roll_back(&cluster, name))?;
        cluster.restart("node-1")?;
        expect_commits_to_be_refused(&cluster)?;
        wait_for("the loss to be accepted", || {
            cluster.command(&["accept-loss"])?;
            cluster.sql()?.run("INSERT INTO orders VALUES (10) ON CONFLICT DO NOTHING")
        })?;
    }
    Ok(())
}

#[test]
fn commits_wait_a_while_for_the_nodes_and_one_that_comes_later_still_shows_the_loss() -> Result<()>
{
    let cluster = Cluster::options().stores(1).nodes(1).start()?;
    cluster.sql()?.run("CREATE TABLE orders (id bigint PRIMARY KEY, note text)")?;
    restart(&cluster, &["store-1"], |name| take_snapshot(&cluster, name))?;
    insert(&cluster, 2)?;
    stop_node_with_bookmark(&cluster)?;
    let start = Instant::now();
    restart(&cluster, &["store-1"], |name| roll_back(&cluster, name))?;
    insert(&cluster, 3)?;
    ensure!(start.elapsed() >= Duration::from_secs(5), "the commit did not wait for the node");

    // The database goes past the node's place, and through another incarnation.
    (4..12).try_for_each(|key| insert(&cluster, key))?;
    restart(&cluster, &["store-1"], |_| Ok(()))?;
    cluster.restart("node-1")?;
    expect_commits_to_be_refused(&cluster)
}

#[test]
fn a_bookmark_from_before_a_restore_or_from_another_cluster_stops_no_commit() -> Result<()> {
    let cluster = Cluster::options().stores(1).nodes(1).start()?;
    let create = "CREATE TABLE IF NOT EXISTS orders (id bigint PRIMARY KEY, note text)";
    cluster.sql()?.run(create)?;
    restart(&cluster, &["store-1"], |name| back_up(&cluster, name, "monday"))?;
    (1..5).try_for_each(|key| insert(&cluster, key))?;
    stop_node_with_bookmark(&cluster)?;
    let bookmark = cluster.process("node-1")?.dir.join("feed-cursor");
    let old = fs::read(&bookmark)?;
    cluster.restart("node-1")?;

    for is_restored in [true, false] {
        restart(&cluster, &["store-1", "node-1"], |name| match name {
            "store-1" if is_restored => put_back(&cluster, name, "monday"),
            "store-1" => cluster.wipe(name),
            _ => Ok(fs::write(&bookmark, &old)?),
        })?;
        match is_restored {
            true => accept_reported_loss(&cluster)?,
            false => adopt(&cluster, cluster.process("store-1")?, &["--accept-loss"])?,
        }
        wait_for("the bookmark to be checked and replaced", || {
            ensure!(fs::read(&bookmark)? != old);
            cluster.sql()?.run(create)
        })?;
        insert(&cluster, 1)?;
    }
    Ok(())
}

#[test]
fn a_node_shows_that_a_store_has_gone_back_to_the_earlier_of_two_restores() -> Result<()> {
    let cluster = Cluster::options().stores(1).nodes(1).start()?;
    cluster.sql()?.run("CREATE TABLE orders (id bigint PRIMARY KEY, note text)")?;
    cluster.wait_for_green()?;
    restart(&cluster, &["store-1"], |name| back_up(&cluster, name, "monday"))?;
    restart(&cluster, &["store-1"], |name| put_back(&cluster, name, "monday"))?;
    accept_restore(&cluster)?;
    insert(&cluster, 2)?;
    stop_node_with_bookmark(&cluster)?;

    let bookmark = cluster.process("node-1")?.dir.join("feed-cursor");
    let old = fs::read(&bookmark)?;
    restart(&cluster, &["store-1"], |name| {
        take_snapshot(&cluster, name)?;
        put_back(&cluster, name, "monday")
    })?;
    cluster.restart("node-1")?;
    accept_reported_loss(&cluster)?;
    insert(&cluster, 3)?;
    wait_for("the bookmark to be replaced", || {
        ensure!(fs::read(&bookmark)? != old);
        Ok(())
    })?;

    restart(&cluster, &["store-1"], |name| roll_back(&cluster, name))?;
    expect_commits_to_be_refused(&cluster)?;
    wait_for("the loss to be accepted", || {
        cluster.command(&["accept-loss"])?;
        cluster.sql()?.run("INSERT INTO orders VALUES (10) ON CONFLICT DO NOTHING")
    })?;
    restart(&cluster, &["store-1"], |_| Ok(()))?;
    insert(&cluster, 11)
}

/// The node is down during the first restore, so that its bookmark cannot order the two.
#[test]
fn the_floor_shows_that_a_store_has_gone_back_to_a_restore_that_no_node_has_seen() -> Result<()> {
    let cluster = Cluster::options().stores(1).nodes(1).start()?;
    cluster.sql()?.run("CREATE TABLE orders (id bigint PRIMARY KEY, note text)")?;
    cluster.kill("node-1")?;
    restart(&cluster, &["store-1"], |name| {
        back_up(&cluster, name, "monday").and_then(|()| put_back(&cluster, name, "monday"))
    })?;
    insert(&cluster, 2)?;
    restart(&cluster, &["store-1"], |name| {
        take_snapshot(&cluster, name).and_then(|()| put_back(&cluster, name, "monday"))
    })?;
    cluster.restart("node-1")?;
    cluster.wait_for_green()?;
    insert(&cluster, 3)?;

    restart(&cluster, &["store-1"], |name| roll_back(&cluster, name))?;
    expect_commits_to_be_refused(&cluster)
}

/// Accepts a restore if the status asks for that, which it does unless the backup has the floor.
pub fn accept_restore(cluster: &Cluster) -> Result<()> {
    wait_for("green health after the restore", || {
        let status = cluster.status()?;
        if status["problems"].to_string().contains("snapdex accept-loss") {
            operate(cluster, &["accept-loss"])?;
        }
        ensure!(status["health"] == "green", "{status}");
        Ok(())
    })
}

/// Stops the first node once it has saved a bookmark from after every commit so far.
fn stop_node_with_bookmark(cluster: &Cluster) -> Result<()> {
    let bookmark = cluster.process("node-1")?.dir.join("feed-cursor");
    let is_saved = || Ok(bookmark.metadata().map(drop)?);
    wait_for("the node to save its place", is_saved)?;
    restart(cluster, &["node-1"], |_| Ok(fs::remove_file(&bookmark)?))?;
    wait_for("the node to save its place again", is_saved)?;
    cluster.kill("node-1")
}

/// Loses a commit that the nodes have seen. A snapshot of a file system keeps birth times, so the
/// stores cannot tell by themselves.
fn roll_back_in_place(cluster: &Cluster) -> Result<()> {
    reprice(cluster, 1)?;
    wait_for("an answer", || expect_prices(&cluster.http(0), 1))?;
    cluster.wait_for_green()?;
    restart(cluster, &STORES, |name| roll_back(cluster, name))?;

    // The refusal outlasts the leader that found the loss.
    for _ in 0..2 {
        expect_commits_to_be_refused(cluster)?;
        restart(cluster, &STORES, |_| Ok(()))?;
    }
    wait_for("the loss to be accepted", || {
        cluster.command(&["accept-loss"])?;
        cluster.sql()?.run("INSERT INTO orders VALUES (10) ON CONFLICT DO NOTHING")
    })?;

    // So does the acceptance, although the nodes may still hold the evidence.
    restart(cluster, &STORES, |_| Ok(()))?;
    wait_for("the index to be rebuilt", || expect_prices(&cluster.http(0), 0))?;
    insert(cluster, 11)?;
    expect_keys(cluster, "10,11")
}

#[test]
fn commits_survive_in_checkpoints_when_the_logs_that_had_them_are_lost() -> Result<()> {
    let cluster = start()?;
    leave_the_third_behind(&cluster)?;
    cluster.sql()?.run(&format!("UPDATE orders SET note = '{}'", "x".repeat(200_000)))?;
    for name in &STORES[..2] {
        let checkpoint = cluster.process(name)?.dir.join("checkpoint");
        wait_for("a checkpoint", || {
            ensure!(checkpoint.metadata()?.len() > 200_000);
            Ok(())
        })?;
    }
    restart(&cluster, &STORES[..2], |name| {
        Ok(fs::remove_dir_all(cluster.process(name)?.dir.join("log"))?)
    })?;
    cluster.restart("store-3")?;
    accept_loss(&cluster)?;
    insert(&cluster, 10)?;
    expect_keys_after_failovers(&cluster, "2,10")
}

#[test]
fn a_store_with_a_damaged_log_rejoins_its_partner_while_the_third_is_down() -> Result<()> {
    let cluster = start()?;
    leave_the_third_behind(&cluster)?;
    let log = cluster.process("store-2")?.dir.join("log/log");
    wait_for("the promise, and the log's reach to be noted", || {
        ensure!(cluster.status()?["stores"][0]["group"]["holds_promise"] == true);
        ensure!(fs::read(log.join("reach"))?[..8] != [0; 8], "it names no batch");
        Ok(())
    })?;
    restart(&cluster, &["store-2"], |_| {
        for entry in fs::read_dir(&log)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "raftlog") {
                fs::write(path, [0xff; 4096])?;
            }
        }
        Ok(())
    })?;
    insert(&cluster, 10)?;
    wait_for_disk(&cluster, "store-2", "healthy")?;
    ensure!(cluster.process("store-2")?.dir.join("damaged").is_dir());
    expect_keys(&cluster, "2,10")
}

#[test]
fn a_store_without_its_checkpoint_helps_one_that_is_behind_it_to_outvote_the_third() -> Result<()> {
    let cluster = start()?;
    restart(&cluster, &STORES, |name| back_up(&cluster, name, "monday"))?;
    insert(&cluster, 1)?;
    cluster.wait_for_green()?;
    restart(&cluster, &STORES, |name| {
        back_up(&cluster, name, "tuesday")?;
        put_back(&cluster, name, "monday")
    })?;
    accept_reported_loss(&cluster)?;
    insert(&cluster, 10)?;
    let mut sql = cluster.sql()?;
    sql.run("INSERT INTO orders SELECT n, repeat('x', 1000) FROM generate_series(100, 5000) n")?;
    sql.run("DELETE FROM orders WHERE id >= 100")?;
    cluster.wait_for_green()?;
    let checkpoint = cluster.process("store-2")?.dir.join("checkpoint");
    wait_for("a checkpoint", || {
        ensure!(cluster.command(&["cleanup"])?.status.success() && checkpoint.is_file());
        Ok(())
    })?;

    leave_the_third_behind(&cluster)?;
    restart(&cluster, &STORES[..2], |name| match name {
        "store-1" => put_back(&cluster, name, "tuesday"),
        _ => Ok(fs::write(&checkpoint, [0xff; 4096])?),
    })?;
    cluster.restart("store-3")?;
    cluster.wait_for_green()?;
    ensure!(cluster.process("store-1")?.dir.join("abandoned/1").is_dir());
    expect_keys(&cluster, "2,10")
}

fn start() -> Result<Cluster> {
    let cluster = Cluster::options().nodes(1).start()?;
    cluster.sql()?.run("CREATE TABLE orders (id bigint PRIMARY KEY, note text)")?;
    cluster.wait_for_green()?;
    Ok(cluster)
}

fn insert(cluster: &Cluster, key: u64) -> Result<()> {
    let insert = format!("INSERT INTO orders VALUES ({key}) ON CONFLICT DO NOTHING");
    wait_for("a commit", || cluster.sql()?.run(&insert)).map(drop)
}

/// Kills the third store, and commits the key 2 without it.
fn leave_the_third_behind(cluster: &Cluster) -> Result<()> {
    cluster.wait_for_green()?;
    cluster.kill("store-3")?;
    insert(cluster, 2)
}

fn back_up(cluster: &Cluster, name: &str, day: &str) -> Result<()> {
    copy(&cluster.process(name)?.dir, &cluster.dir().join(format!("{name}.{day}")))
}

fn put_back(cluster: &Cluster, name: &str, day: &str) -> Result<()> {
    cluster.wipe(name)?;
    copy(&cluster.dir().join(format!("{name}.{day}")), &cluster.process(name)?.dir)
}

/// Puts a backup back without removing the folder, so that the files in it are overwritten.
fn copy_over(cluster: &Cluster, name: &str, day: &str) -> Result<()> {
    copy(&cluster.dir().join(format!("{name}.{day}/.")), &cluster.process(name)?.dir)
}

/// Stands for a snapshot of the file system: a copy in which the files whose birth times matter
/// keep them. A store never writes to those again, so hard links do.
fn take_snapshot(cluster: &Cluster, name: &str) -> Result<()> {
    back_up(cluster, name, "snapshot")?;
    for file in ["log/birthmark", "log/log/reach"] {
        let kept = cluster.dir().join(format!("{name}.snapshot")).join(file);
        fs::remove_file(&kept)?;
        fs::hard_link(cluster.process(name)?.dir.join(file), kept)?;
    }
    Ok(())
}

fn roll_back(cluster: &Cluster, name: &str) -> Result<()> {
    cluster.wipe(name)?;
    Ok(fs::rename(cluster.dir().join(format!("{name}.snapshot")), &cluster.process(name)?.dir)?)
}

/// Checks that every store waits and says why, and then tells them to go on.
fn accept_loss(cluster: &Cluster) -> Result<()> {
    wait_for("the stores to report the loss", || {
        let health = cluster.http(0).get("/_cluster/health")?.json()?;
        let problems = health["problems"].as_array().cloned().unwrap_or_default();
        let is_reported = problems.iter().any(|problem| {
            problem["kind"] == "history"
                && problem["members"] == serde_json::json!(STORES)
                && problem["message"].to_string().contains("snapdex accept-loss")
        });
        ensure!(health["status"] == "red" && is_reported, "{health}");
        Ok(())
    })?;
    let refusal = Sql::connect(&cluster.connection_string()).err();
    let refusal = format!("{refusal:?}");
    ensure!(refusal.contains("snapdex accept-loss"), "{refusal}");
    ensure!(cluster.command(&["accept-loss"])?.status.success());
    Ok(())
}

/// Checks that the loss is reported and that no table can be written, and then accepts it.
pub fn accept_reported_loss(cluster: &Cluster) -> Result<()> {
    expect_reported_loss(cluster)?;
    wait_for("the loss to be accepted", || operate(cluster, &["accept-loss"])).map(drop)
}

pub fn expect_reported_loss(cluster: &Cluster) -> Result<()> {
    wait_for("the stores to report the loss", || {
        let status = cluster.status()?;
        let is_reported = status["problems"].to_string().contains("snapdex accept-loss");
        ensure!(status["health"] == "red" && is_reported, "{status}");
        expect_state(cluster.sql()?.run("CREATE TABLE refused (id bigint PRIMARY KEY)"), "25006")
    })
}

fn expect_commits_to_be_refused(cluster: &Cluster) -> Result<()> {
    wait_for("the stores to report the loss", || {
        let health = cluster.http(0).get("/_cluster/health")?.json()?;
        let is_reported = health["problems"].to_string().contains("snapdex accept-loss");
        ensure!(health["status"] == "red" && is_reported, "{health}");
        expect_state(cluster.sql()?.run("INSERT INTO orders VALUES (1)"), "25006")
    })
}

fn expect_keys(cluster: &Cluster, keys: &str) -> Result<()> {
    let rows = wait_for("the rows", || cluster.sql()?.run("SELECT id FROM orders ORDER BY id"))?;
    let found: Vec<_> = rows.into_iter().flatten().flatten().collect();
    ensure!(found.join(",") == keys, "the table has {found:?}");
    Ok(())
}

/// Checks the table, and again after each of two leaders has been killed.
fn expect_keys_after_failovers(cluster: &Cluster, keys: &str) -> Result<()> {
    expect_keys(cluster, keys)?;
    for _ in 0..2 {
        cluster.wait_for_green()?;
        let leader = cluster.store_leader()?;
        cluster.kill(&leader)?;
        expect_keys(cluster, keys)?;
        cluster.restart(&leader)?;
    }
    Ok(())
}
