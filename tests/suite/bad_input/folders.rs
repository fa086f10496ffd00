//! A process that is started in the wrong place says why it cannot run, and changes nothing.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use snapdex_tests::{Cluster, Process, ProcessGroup, wait_for};

use crate::sample_table;

#[test]
fn a_folder_or_port_that_is_not_its_own_is_refused() -> Result<()> {
    let cluster = Cluster::options().nodes(2).stores(1).start()?;
    sample_table::create(&cluster, 1)?;
    cluster.kill_all()?;
    let foreign = tempfile::tempdir()?;
    fs::write(foreign.path().join("thesis.tex"), "")?;
    let other = &cluster.process("node-2")?.dir;

    for process in [cluster.process("node-1")?, cluster.process("store-1")?] {
        let dir = &process.dir;
        expect_refusal(process, other, &[], "belongs to node-2")?;
        expect_refusal(process, dir, &[("--cluster", "bank")], "cluster bank")?;
        expect_refusal(process, foreign.path(), &[], "not Snapdex's")?;

        let listener = TcpListener::bind(&process.address)?;
        expect_refusal(process, dir, &[], &process.address)?;
        drop(listener);
        let lock = File::open(dir)?;
        lock.lock()?;
        expect_refusal(process, dir, &[], "another process")?;
        lock.unlock()?;

        let path = dir.join("identity.json");
        let identity = fs::read(&path)?;
        fs::remove_file(dir.join("identity.spare"))?;
        for (text, words) in [(r#"{"format": 99}"#, "format version 99"), ("{", "damaged")] {
            fs::write(&path, text)?;
            expect_refusal(process, dir, &[], words)?;
        }
        fs::write(&path, identity)?;
    }

    cluster.restart_all()?;
    assert_eq!(sample_table::total(&cluster.http(0).search("shop", "{}")?), sample_table::ROWS);
    cluster.verify("shop")
}

#[test]
fn postgres_refuses_a_folder_that_is_not_its_own() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    cluster.kill_all()?;
    let foreign = tempfile::tempdir()?;
    for folder in ["extension", "data.new", "data"] {
        fs::create_dir(foreign.path().join(folder))?;
        fs::write(foreign.path().join(folder).join("thesis.tex"), "a week's work")?;
    }
    let store = cluster.process("store-1")?;
    expect_refusal(store, foreign.path(), &[], "not PostgreSQL's")?;
    expect_refusal(store, &cluster.process("node-1")?.dir, &[], "not PostgreSQL's")
}

/// Runs a process's command on `dir`, with some other flags changed too.
pub fn expect_refusal(
    process: &Process,
    dir: &Path,
    flags: &[(&str, &str)],
    words: &str,
) -> Result<()> {
    let mut command = process.command.clone();
    for (flag, value) in flags.iter().chain([&("--dir", &*dir.to_string_lossy())]) {
        let at = command.iter().position(|argument| argument == flag).context("no such flag")?;
        command[at + 1] = value.to_string();
    }
    let before = files(dir)?;
    let log = tempfile::NamedTempFile::new()?;
    let group = ProcessGroup::new()?;
    let mut child =
        group.spawn(Command::new(&command[0]).args(&command[1..]).stderr(log.reopen()?))?;
    let status = wait_for("a refusal", || child.try_wait()?.context("it is running"))?;
    let said = fs::read_to_string(log.path())?;
    ensure!(status.code() == Some(2) && said.contains(words), "{status}, not [{words}]: {said}");
    ensure!(files(dir)? == before, "{} changed {}", process.name, dir.display());
    Ok(())
}

fn files(dir: &Path) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() {
            found.append(&mut files(&path)?);
        } else {
            found.insert(path.clone(), fs::read(path)?);
        }
    }
    Ok(found)
}
