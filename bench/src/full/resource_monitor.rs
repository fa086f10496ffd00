//! The stage that records the resource use of the processes on one machine. It identifies a process by its
//! folder, so it keeps tracking one that restarts.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::task::block_in_place;

use super::stage_result_files::{ProcessUsage, StageResultsFolder, now};
use crate::usage;

const INTERVAL: Duration = Duration::from_secs(2);

pub async fn run(folders: &[PathBuf], records: &StageResultsFolder) -> Result<()> {
    let host = fs::read_to_string("/proc/sys/kernel/hostname")?.trim().to_owned();
    // A machine that takes the place of another may have its name, and must not have its file.
    let watcher = format!("{host}-{:08x}", rand::random::<u32>());
    let mut file = File::create(records.0.join(format!("{watcher}.usage")))?;
    loop {
        for folder in folders {
            if let Ok(usage) = block_in_place(|| read(&watcher, folder)) {
                file.write_all((serde_json::to_string(&usage)? + "\n").as_bytes())?;
            }
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

fn read(watcher: &str, folder: &Path) -> Result<ProcessUsage> {
    let pid = fs::read_to_string(folder.join("pid"))?.trim().parse()?;
    let command = fs::read_to_string(format!("/proc/{pid}/cmdline"))?;
    let [resident_bytes, heap_bytes] = usage::resident_bytes(pid)?;
    Ok(ProcessUsage {
        at: now(),
        process: format!("{watcher}/{pid}"),
        is_node: command.split('\0').nth(1) == Some("node"),
        cpu_seconds: usage::exact_cpu_seconds(pid)?,
        resident_bytes,
        heap_bytes,
        disk_bytes: size_bytes(folder),
        cores: std::thread::available_parallelism()?.get(),
        machine_cpu_seconds: usage::machine_cpu_seconds()?,
        machine_sent_bytes: sent_bytes()?,
    })
}

/// A file that is being copied to a peer has two names, and one that is deleted meanwhile has none.
fn size_bytes(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(found) if found.is_dir() => size_bytes(&entry.path()),
        found => found.map_or(0, |found| found.len() / found.nlink().max(1)),
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

/// By the busiest interface, since what goes through a tunnel is counted by two.
fn sent_bytes() -> Result<u64> {
    let sent = |line: &str| line.split_once(':')?.1.split_whitespace().nth(8)?.parse().ok();
    fs::read_to_string("/proc/net/dev")?.lines().filter_map(sent).max().context("no interfaces")
}
