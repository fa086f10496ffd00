//! A damaged file is found and replaced, with no operator and no wrong answer.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use snapdex_tests::{Cluster, FaultShim, Process, wait_for};

use crate::sample_table::{self, disk_of, expect_error, expect_prices, reprice, wait_for_disk};

#[derive(Clone, Copy, Debug)]
enum FileDamage {
    Flip,
    Cut,
    Delete,
}

const HARMS: [FileDamage; 3] = [FileDamage::Flip, FileDamage::Cut, FileDamage::Delete];
const NODE_FILES: [&str; 6] = [".segment", ".origin", ".manifest", "map", "identity.json", "log"];
const STORE_FILES: [&str; 4] = ["checkpoint", "known-map", "identity.json", "log"];

impl FileDamage {
    fn strike(self, path: &Path) -> Result<()> {
        let bytes = fs::read(path)?;
        // A log's newest file ends with room that is yet to be used.
        let used = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        let file = File::options().write(true).open(path)?;
        match self {
            FileDamage::Flip => {
                let flipped: Vec<_> = bytes[used / 4..used / 2].iter().map(|b| b ^ 1).collect();
                file.write_all_at(&flipped, used as u64 / 4)?;
            }
            FileDamage::Cut => file.set_len(used as u64 / 2)?,
            FileDamage::Delete => fs::remove_file(path)?,
        }
        Ok(())
    }

    /// Strikes every file of one kind in a process's folder.
    fn strike_all(self, cluster: &Cluster, name: &str, kind: &str) -> Result<()> {
        let files = files(&cluster.process(name)?.dir, kind);
        ensure!(!files.is_empty(), "{name} has no {kind}");
        files.iter().try_for_each(|file| self.strike(file))
    }
}

#[test]
fn a_node_starts_whichever_of_its_files_are_damaged() -> Result<()> {
    starts_whatever_is_damaged(
        Cluster::options().stores(1).start()?.forbidding_rebuilds(),
        "node-1",
        &NODE_FILES,
    )
}

#[test]
fn a_store_starts_whichever_of_its_files_are_damaged() -> Result<()> {
    starts_whatever_is_damaged(
        Cluster::options().nodes(1).start()?.forbidding_rebuilds(),
        "store-1",
        &STORE_FILES,
    )
}

fn starts_whatever_is_damaged(cluster: Cluster, name: &str, kinds: &[&str]) -> Result<()> {
    sample_table::create(&cluster, 2)?;
    let mut cases: Vec<Vec<_>> = Vec::new();
    // Each kind alone, since one file's damage could hide another's, and then all together.
    cases.extend(kinds.iter().zip(HARMS.iter().cycle()).map(|(kind, harm)| vec![(*kind, *harm)]));
    cases.extend(HARMS.map(|harm| kinds.iter().map(|kind| (*kind, harm)).collect()));
    for (case, raised) in cases.iter().zip(1..) {
        reprice(&cluster, raised)?;
        settle(&cluster)?;
        cluster.kill(name)?;
        case.iter().try_for_each(|(kind, harm)| harm.strike_all(&cluster, name, kind))?;
        cluster.restart(name)?;
        cluster.wait_for_green().with_context(|| format!("after {case:?}"))?;
        expect_prices(&cluster.http(0), raised)?;
    }
    Ok(())
}

#[test]
fn health_is_not_green_until_a_store_has_replaced_its_checkpoint() -> Result<()> {
    const NOTES: u64 = 600;
    const NOTE_BYTES: u64 = 100_000;
    let cluster = Cluster::options().nodes(1).stores(2).start()?;
    let mut sql = cluster.sql()?;
    let note = "x".repeat(NOTE_BYTES as usize);
    sql.run("CREATE TABLE notes (id bigint PRIMARY KEY, note text)")?;
    sql.run(&format!("INSERT INTO notes SELECT n, '{note}' FROM generate_series(1, {NOTES}) n"))?;
    let leader = cluster.store_leader()?;
    let follower = if leader == "store-1" { "store-2" } else { "store-1" };
    let checkpoint = cluster.process(follower)?.dir.join("checkpoint");
    wait_for("a checkpoint", || {
        settle(&cluster)?;
        // A store keeps a checkpoint if the log since then is less than a sixteenth of its size.
        ensure!(checkpoint.metadata()?.len() > NOTES * NOTE_BYTES * 16 / 17);
        Ok(())
    })?;
    // The log is cut only after the checkpoint has been written.
    settle(&cluster)?;

    cluster.kill(follower)?;
    FileDamage::Delete.strike(&checkpoint)?;
    cluster.restart(follower)?;
    cluster.wait_for_green()?;
    cluster.kill(&leader)?;
    fs::remove_dir_all(&cluster.process(&leader)?.dir)?;
    cluster.restart(&leader)?;
    cluster.wait_for_green()?;
    assert_eq!(cluster.sql()?.value("SELECT count(*) FROM notes")?, NOTES.to_string());
    Ok(())
}

#[test]
fn a_segment_that_is_damaged_while_in_use_gives_no_answer_and_is_replaced() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 2)?;
    let cases = [
        (FileDamage::Flip, ".segment"),
        (FileDamage::Cut, ".segment"),
        (FileDamage::Delete, ".origin"),
    ];
    for ((harm, kind), raised) in cases.into_iter().zip(1..) {
        reprice(&cluster, raised)?;
        settle(&cluster)?;
        let before = files(&cluster.process("node-1")?.dir, ".origin");
        harm.strike_all(&cluster, "node-1", kind)?;
        // Other replicas answer for it from the very next search.
        expect_prices(&cluster.http(0), raised)?;
        wait_for("the replicas to be replaced", || {
            let now = files(&cluster.process("node-1")?.dir, ".origin");
            ensure!(now.len() >= 3 && now.iter().all(|file| !before.contains(file)), "{now:?}");
            Ok(())
        })?;
        cluster.wait_for_green()?;
    }
    // It has only its own copies to answer from now. A fresh snapshot would need the other voters.
    let pin = cluster.http(0).pin("shop")?;
    ["node-2", "node-3"].iter().try_for_each(|name| cluster.kill(name))?;
    let body = json!({"size": 1000, "sort": ["price"], "pit": {"id": pin}});
    sample_table::assert_prices(&cluster.http(0).search("shop", &body.to_string())?, 3);
    Ok(())
}

/// A write through a mapping stands for a bad read, since the node is not told of it.
#[test]
fn a_replica_that_fails_on_a_misread_key_copies_a_peer() -> Result<()> {
    let cluster = Cluster::options().stores(1).start()?.forbidding_rebuilds();
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE t (id text PRIMARY KEY, n bigint)")?;
    sql.run("INSERT INTO t SELECT 'row ' || n, n FROM generate_series(1, 4000) n")?;
    sql.run("INSERT INTO t VALUES ('the-chosen-row', 0)")?;
    let body = r#"{"mappings": {"properties": {"n": {"type": "long"}}}}"#;
    sql.run(&format!("SELECT snapdex.create_index('t', '{body}')"))?;
    settle(&cluster)?;

    let dir = &cluster.process("node-1")?.dir;
    let (mut bytes, at) = wait_for("a segment with the key", || {
        let segment = files(dir, ".segment").pop().context("there is no segment")?;
        let file = File::options().read(true).write(true).open(segment)?;
        // SAFETY: a node never truncates a segment.
        let bytes = unsafe { memmap2::MmapMut::map_mut(&file)? };
        let at =
            bytes.windows(10).position(|it| it == b"chosen-row").context("it lacks the key")?;
        Ok((bytes, at))
    })?;
    bytes[at] ^= 1;
    sql.run("UPDATE t SET n = 1 WHERE id = 'the-chosen-row'")?;
    wait_for("the replica to fail or to get past the commit", || {
        let status = cluster.status()?;
        let replicas = status["indexes"][0]["shards"][0]["replicas"].as_array();
        let has_applied = |it: &Value| it["lag"] == 0 || it["report"]["failed"] == true;
        ensure!(replicas.is_some_and(|all| all.iter().all(has_applied)), "{status}");
        Ok(())
    })?;
    bytes[at] ^= 1;

    cluster.wait_for_green()?;
    // A fresh search over HTTP would need the map's other voters, and one from SQL does not.
    ["node-2", "node-3"].iter().try_for_each(|name| cluster.kill(name))?;
    let response = sql.search("t", r#"{"query": {"term": {"n": 1}}}"#)?;
    assert_eq!(sample_table::total(&response), 2);
    Ok(())
}

#[test]
fn the_last_copies_of_a_shard_refuse_to_answer_and_are_kept_until_the_index_is_stale() -> Result<()>
{
    let cluster = Cluster::options().nodes(2).stores(1).start()?;
    sample_table::create(&cluster, 1)?;
    settle(&cluster)?;
    let names = ["node-1", "node-2"];
    let segments = || -> Result<Vec<_>> {
        let found = cluster.nodes().into_iter().flat_map(|node| files(&node.dir, ".segment"));
        let mut contents = found.map(fs::read).collect::<Result<Vec<_>, _>>()?;
        contents.sort();
        Ok(contents)
    };
    let hold = sample_table::hold_rebuilds(&cluster, "shop")?;
    // The link gives the index up only once it has heard from both nodes.
    cluster.kill("node-2")?;
    names.iter().try_for_each(|name| FileDamage::Flip.strike_all(&cluster, name, ".segment"))?;
    let damaged = segments()?;
    for _ in 0..2 {
        expect_error(cluster.http(0).get("/shop/_search?timeout=1s")?, 503, "snapdex status")?;
        assert_eq!(segments()?, damaged);
        cluster.kill("node-1").and_then(|()| cluster.restart("node-1"))?;
    }
    // Now each can ask the other for a copy, and the link still hears from neither.
    cluster.pause("store-1")?;
    cluster.restart("node-2")?;
    wait_for("the second node to find its damage", || {
        ensure!(fs::read_to_string(cluster.dir().join("logs/node-2.log"))?.contains("is damaged"));
        Ok(())
    })?;
    for node in 0..2 {
        wait_for("a refusal", || {
            expect_error(cluster.http(node).get("/shop/_search?timeout=1s")?, 503, "")
        })?;
    }
    wait_for("the files to be in their places", || {
        ensure!(segments()? == damaged, "a damaged copy was changed or deleted");
        Ok(())
    })?;
    cluster.resume("store-1")?;
    expect_error(cluster.http(0).get("/shop/_search?timeout=1s")?, 503, "snapdex status")?;
    sample_table::expect_stale(&cluster, &["shop"])?;
    drop(hold);
    sample_table::expect_recovery(&cluster, 0)?;
    assert!(!cluster.automatic_rebuilds().is_empty(), "`forbidding_rebuilds` would miss one");
    Ok(())
}

#[test]
fn a_running_process_writes_its_checkpoint_or_map_again_from_memory() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 0)?;
    for (name, kind) in [("store-1", "checkpoint"), ("node-1", "map")] {
        let path = cluster.process(name)?.dir.join(kind);
        let strike = || -> Result<File> {
            let file = File::options().write(true).open(&path)?;
            file.write_all_at(b"damage", file.metadata()?.len() / 4)?;
            Ok(file)
        };
        let mut damaged = strike()?;
        wait_for("a new file", || {
            ensure!(path.metadata()?.ino() != damaged.metadata()?.ino(), "{kind} is still damaged");
            let is_found = disk_of(&cluster, name)?["damage_found"] != 0;
            // A map is often saved anyway, and that can replace it before it has been checked.
            if !is_found && kind == "map" {
                damaged = strike()?;
            }
            ensure!(is_found, "{name} has not reported the damage");
            Ok(())
        })?;
    }
    assert_eq!(fs::read_dir(cluster.process("store-1")?.dir.join("damaged"))?.count(), 1);
    cluster.kill_all().and_then(|()| cluster.restart_all())?;
    expect_prices(&cluster.http(0), 0)
}

#[test]
fn a_leader_that_cannot_read_its_log_starts_again_without_it() -> Result<()> {
    outlives_damage_to_the_leaders_log(|file, bytes| {
        let flipped: Vec<_> = bytes.iter().skip(100).map(|byte| !byte).collect();
        file.write_all_at(&flipped, 100)
    })
}

#[test]
fn a_leader_whose_log_is_cut_short_starts_again_without_it() -> Result<()> {
    outlives_damage_to_the_leaders_log(|file, _| file.set_len(100))
}

fn outlives_damage_to_the_leaders_log(
    damage: fn(File, &[u8]) -> std::io::Result<()>,
) -> Result<()> {
    let cluster = Cluster::options().nodes(1).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 0)?;
    let leader = cluster.store_leader()?;
    let stores = cluster.stores();
    let laggard = &stores.iter().find(|store| store.name != leader).context("no follower")?.name;
    cluster.kill(laggard)?;
    // This is more than a leader keeps in memory, so the laggard's entries come from the files.
    let mut sql = cluster.sql()?;
    let note = "x".repeat(100_000);
    sql.run("CREATE TABLE notes (id bigint PRIMARY KEY, note text)")?;
    sql.run(&format!("INSERT INTO notes SELECT n, '{note}' FROM generate_series(1, 200) n"))?;
    reprice(&cluster, 1)?;
    for path in files(&cluster.process(&leader)?.dir, "") {
        if path.extension().is_some_and(|kind| kind == "raftlog" || kind == "rewrite") {
            damage(File::options().write(true).open(&path)?, &fs::read(&path)?)?;
        }
    }
    cluster.restart(laggard)?;
    let set_aside = cluster.process(&leader)?.dir.join("damaged");
    wait_for("the log to be set aside", || Ok(set_aside.metadata()?))?;
    cluster.wait_for_green()?;
    expect_prices(&cluster.http(0), 1)
}

/// This is what a search gets if there is no memory for a block of a segment.
#[test]
fn a_bus_error_starts_the_process_again_in_place() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 0)?;
    let pid = cluster.process("node-1")?.pid()?;
    for lives in 2..=3 {
        kill(Pid::from_raw(pid), Signal::SIGBUS)?;
        wait_for("another start", || {
            let log = fs::read_to_string(cluster.dir().join("logs/node-1.log"))?;
            ensure!(log.matches("serves HTTP").count() == lives);
            expect_prices(&cluster.http(0), 0)
        })?;
    }
    assert_eq!(cluster.process("node-1")?.pid()?, pid);
    Ok(())
}

/// The last commit is in the two damaged logs alone.
#[test]
fn a_majority_of_the_stores_never_give_up_their_logs() -> Result<()> {
    let cluster = Cluster::options().nodes(1).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 0)?;
    cluster.kill("store-3")?;
    reprice(&cluster, 1)?;
    for name in ["store-1", "store-2"] {
        let dir = &cluster.process(name)?.dir;
        wait_for("the log's reach to be noted", || {
            ensure!(fs::read(dir.join("log/log/reach"))?[..8] != [0; 8], "it names no batch");
            Ok(())
        })?;
    }
    let mut sound = Vec::new();
    for name in ["store-1", "store-2"] {
        cluster.kill(name)?;
        for path in files(&cluster.process(name)?.dir, ".raftlog") {
            sound.push((fs::read(&path)?, path.clone()));
            File::options().write(true).open(path)?.set_len(64)?;
        }
    }
    ["store-1", "store-2", "store-3"].iter().try_for_each(|name| cluster.restart(name))?;
    ["store-1", "store-2"].iter().try_for_each(|name| wait_for_disk(&cluster, name, "damaged"))?;
    expect_error(cluster.http(0).get("/shop/_search?timeout=3s")?, 503, "no leader")?;

    // With one log put back, the other can go.
    cluster.kill("store-1")?;
    let dir = &cluster.process("store-1")?.dir;
    sound
        .iter()
        .filter(|(_, path)| path.starts_with(dir))
        .try_for_each(|(b, p)| fs::write(p, b))?;
    cluster.restart("store-1")?;
    cluster.wait_for_green()?;
    ensure!(cluster.process("store-2")?.dir.join("damaged").is_dir());
    expect_prices(&cluster.http(0), 1)
}

#[test]
fn a_lone_store_notices_that_its_last_commit_is_cut_from_its_log() -> Result<()> {
    notice_that_the_last_commit_is_cut_off(1)
}

#[test]
fn three_stores_notice_that_the_last_commit_is_cut_from_all_their_logs() -> Result<()> {
    notice_that_the_last_commit_is_cut_off(3)
}

/// The node is down, so nothing outside the stores' folders knows of that commit.
fn notice_that_the_last_commit_is_cut_off(stores: usize) -> Result<()> {
    const NOTE: &str = "the last order";
    let cluster = Cluster::options().nodes(1).stores(stores).start()?;
    cluster.wait_for_green()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE orders (id bigint PRIMARY KEY, note text)")?;
    cluster.kill("node-1")?;
    sql.run(&format!("INSERT INTO orders VALUES (1, '{NOTE}')"))?;
    cluster.stores().iter().try_for_each(|store| cluster.kill(&store.name))?;

    let mut sound = Vec::new();
    for store in cluster.stores() {
        let path = files(&store.dir, ".raftlog").into_iter().max().context("it has no log")?;
        let bytes = fs::read(&path)?;
        if let Some(at) = bytes.windows(NOTE.len()).position(|it| it == NOTE.as_bytes()) {
            fs::write(&path, &bytes[..at])?;
            sound.push((store.name.clone(), path, bytes));
        }
    }
    ensure!(sound.len() > stores / 2, "most logs have the commit");
    for (name, ..) in &sound {
        cluster.restart(name)?;
        wait_for("the cut to be found", || {
            ensure!(cluster.log(name)?.contains("and had reached"));
            Ok(())
        })?;
    }

    for (name, path, bytes) in sound {
        cluster.kill(&name)?;
        fs::write(path, bytes)?;
    }
    cluster.stores().iter().try_for_each(|store| cluster.restart(&store.name))?;
    cluster.restart("node-1")?;
    assert_eq!(wait_for("a session", || cluster.sql()?.value("SELECT note FROM orders"))?, NOTE);
    Ok(())
}

#[test]
fn a_file_that_cannot_be_read_is_replaced_from_a_peer() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().stores(1)).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 2)?;
    for kind in [".segment", ".origin", ".manifest", ".raftlog"] {
        settle(&cluster)?;
        cluster.kill("node-1")?;
        let newest = files(&cluster.process("node-1")?.dir, kind).into_iter().max();
        machines.fail_reads("node-1", Some((&newest.context(kind)?, Errno::EIO)))?;
        cluster.restart("node-1")?;
        cluster.wait_for_green().context(kind)?;
        expect_prices(&cluster.http(0), 0)?;
    }
    Ok(())
}

/// A wrong owner or a lack of memory can strike every member at once. So can EIO, on shared storage.
#[test]
fn an_error_that_passes_costs_no_member_its_only_copy() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options()).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 2)?;
    let cases = [
        (cluster.stores(), "checkpoint", Errno::EACCES, "acknowledging nothing"),
        (cluster.stores(), "checkpoint", Errno::EIO, "is damaged"),
        (cluster.nodes(), ".raftlog", Errno::ENOMEM, "acknowledging nothing"),
        (cluster.nodes(), "/map", Errno::EACCES, "acknowledging nothing"),
    ];
    for (members, kind, error, words) in cases {
        settle(&cluster)?;
        members.iter().try_for_each(|member| cluster.kill(&member.name))?;
        let log = |member: &Process| {
            fs::read_to_string(cluster.dir().join(format!("logs/{}.log", member.name)))
        };
        for member in &members {
            let oldest = files(&member.dir, kind).into_iter().min().context(kind)?;
            machines.fail_reads(&member.name, Some((&oldest, error)))?;
            let earlier = log(member)?.len();
            cluster.restart(&member.name)?;
            wait_for("the error to be met", || {
                ensure!(log(member)?[earlier..].contains(words), "{kind}, {error}");
                Ok(())
            })?;
        }
        for member in &members {
            ensure!(!member.dir.join("damaged").exists(), "{kind} was set aside after {error}");
        }
        members.iter().try_for_each(|member| cluster.kill(&member.name))?;
        members.iter().try_for_each(|member| machines.fail_reads(&member.name, None))?;
        members.iter().try_for_each(|member| cluster.restart(&member.name))?;
        cluster.wait_for_green()?;
        expect_prices(&cluster.http(0), 0)?;
    }
    Ok(())
}

/// Has every process write its state to files, and cut its log.
fn settle(cluster: &Cluster) -> Result<()> {
    cluster.wait_for_green()?;
    ensure!(cluster.command(&["cleanup"])?.status.success());
    Ok(())
}

/// The files under `dir` whose names end with `kind`.
fn files(dir: &Path, kind: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_kept_aside = |path: &PathBuf| kind != ".segment" && path.ends_with("damaged");
    let within = |path: PathBuf| match path.is_dir() {
        true => files(&path, kind),
        false => Vec::from_iter(path.to_string_lossy().ends_with(kind).then_some(path)),
    };
    paths.filter(|path| !is_kept_aside(path)).flat_map(within).collect()
}
