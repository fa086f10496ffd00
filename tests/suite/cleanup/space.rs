//! What a held snapshot costs, and that all of it comes back. Nobody asks for a cleanup here.
//!
//! A node's disk is that of its shards. The Raft log beside them is a ring, whose files are reused.

use std::fs;
use std::path::Path;

use snapdex_tests::Process;

use super::*;

const LISTINGS: u64 = 100_000;
const UPDATES: usize = 20;

/// The allocator keeps some free pages for each thread that has been busy, whatever the size of the
/// index. Beside one as small as this, that is more than a fifth.
const ALLOCATOR_SLACK_BYTES: u64 = 48 << 20;

/// What a node takes up.
#[derive(Clone, Copy, Debug)]
struct Footprint {
    disk_bytes: u64,
    memory_bytes: u64,
}

impl Footprint {
    fn of(node: &Process) -> Result<Footprint> {
        let status = fs::read_to_string(format!("/proc/{}/status", node.pid()?))?;
        let line = status.lines().find(|line| line.starts_with("RssAnon:"));
        let kibibytes =
            line.and_then(|line| line.split_whitespace().nth(1)).context("no RssAnon")?;
        let disk_bytes = size_bytes(&node.dir.join("shards"))?;
        Ok(Footprint { disk_bytes, memory_bytes: kibibytes.parse::<u64>()? << 10 })
    }
}

fn size_bytes(path: &Path) -> Result<u64> {
    if path.is_dir() {
        fs::read_dir(path)?.map(|entry| size_bytes(&entry?.path())).sum()
    } else {
        Ok(path.metadata()?.len())
    }
}

/// The footprint once everything is sealed.
fn at_rest(cluster: &Cluster) -> Result<Footprint> {
    let status = cluster.status()?;
    ensure!(total(&status, "durable_position")? == total(&status, "position")?);
    ensure!(total(&status, "segments")? > 0);
    Footprint::of(cluster.nodes()[0])
}

#[test]
fn a_held_snapshot_costs_one_version_a_row_and_its_release_gives_everything_back() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).demo(LISTINGS).start()?;
    let (mut report, mut writer) = (cluster.sql()?, cluster.sql()?);
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    let expected = report.checked_search("listings", REPORT)?;
    let fresh = wait_for("the new index to be sealed", || at_rest(&cluster))?;

    for _ in 0..UPDATES {
        writer.run(UPDATE)?;
        expect_same_answer(&report.search("listings", REPORT)?, &expected)?;
    }
    let held = wait_for("two versions a row", || {
        expect_versions(&cluster, [LISTINGS, LISTINGS, 0])?;
        let held = at_rest(&cluster)?;
        ensure!(held.disk_bytes * 10 <= fresh.disk_bytes * 24, "{held:?} against {fresh:?}");
        Ok(held)
    })?;
    expect_same_answer(&report.checked_search("listings", REPORT)?, &expected)?;

    report.run("COMMIT")?;
    let released = wait_for("the space to come back", || {
        expect_versions(&cluster, [LISTINGS, 0, 0])?;
        let now = at_rest(&cluster)?;
        ensure!(now.disk_bytes * 10 <= fresh.disk_bytes * 12, "{now:?} against {fresh:?}");
        let memory_bytes = now.memory_bytes.saturating_sub(ALLOCATOR_SLACK_BYTES);
        ensure!(memory_bytes * 10 <= fresh.memory_bytes * 12, "{now:?} against {fresh:?}");
        Ok(now)
    })?;
    println!("fresh: {fresh:?}\nheld: {held:?}\nreleased: {released:?}");
    let status = cluster.status()?;
    for figure in ["side_records", "orphaned_side_records", "unresolved_versions"] {
        assert_eq!(total(&status, figure)?, 0, "{figure}");
    }
    cluster.verify("listings")
}
