//! Gives each process its own disk, clock and network routes, which a test can control.
//!
//! A small library (`fault_shim.c`) is loaded with `LD_PRELOAD`, and intercepts calls to the C library. So
//! the binary under test is the real one, and the test needs no privileges.
//!
//! `kill -9` leaves the page cache intact, so it cannot reveal a missing sync. For that, the library can
//! log the syncs of a *watched* process and the bytes that each write replaces. A simulated power cut
//! undoes the writes that no sync followed. Directory entries are never lost.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use nix::errno::Errno;
use tempfile::TempDir;

use crate::{Options, Process};

/// Tells a file from every other: its inode, and when it was made.
type FileId = (u64, u64);

/// How to take one write back.
struct WriteUndoRecord<'a> {
    file: FileId,
    file_bytes: u64,
    offset: u64,
    replaced: &'a [u8],
}

/// What a process's disk does.
#[derive(Clone, Copy, Debug)]
pub enum DiskBehavior {
    /// It works, and has room.
    Sound,
    /// It works, and says that it has less than the reserve left.
    Low,
    /// Every write fails for want of space.
    Full,
    /// Writes succeed, and every fsync fails.
    SyncFails,
    /// Every fsync takes 400 ms longer, as on a disk that is limited to 20 operations per second.
    Slow,
    /// No fsync returns, as when a network volume is lost.
    Stalled,
    /// No fsync of a segment returns. The node still logs rows, but soon indexes no more.
    SegmentsStalled,
}

/// The machines of one cluster. They keep their settings when their processes restart.
pub struct FaultShim(TempDir);

impl FaultShim {
    /// Builds the library.
    pub fn new() -> Result<FaultShim> {
        let dir = tempfile::tempdir()?;
        fs::write(dir.path().join("fault_shim.c"), include_str!("fault_shim.c"))?;
        let flags = ["-shared", "-fPIC", "-O1", "-o", "fault_shim.so", "fault_shim.c", "-ldl"];
        ensure!(Command::new("cc").args(flags).current_dir(&dir).status()?.success());
        // Root runs PostgreSQL as another user.
        for path in [dir.path(), &dir.path().join("fault_shim.so")] {
            fs::set_permissions(path, fs::Permissions::from_mode(0o755))?;
        }
        Ok(FaultShim(dir))
    }

    /// The same cluster, on these machines.
    pub fn host(&self, options: Options) -> Options {
        let dir = self.0.path().display().to_string();
        options.env("LD_PRELOAD", &format!("{dir}/fault_shim.so")).env("SNAPDEX_MACHINES", &dir)
    }

    /// Changes the disk of the process called `name`.
    pub fn set_disk(&self, name: &str, disk: DiskBehavior) -> Result<()> {
        self.set(name, 0, &(disk as i64).to_ne_bytes())
    }

    /// Has its disk say that this much is free, of 1,000 MiB.
    pub fn set_free(&self, name: &str, mebibytes: i64) -> Result<()> {
        self.set(name, 16, &mebibytes.to_ne_bytes())
    }

    /// Puts its wall clock this far ahead of the true time.
    pub fn set_clock(&self, name: &str, ahead_seconds: i64) -> Result<()> {
        self.set(name, 8, &ahead_seconds.to_ne_bytes())
    }

    /// Sends its new connections to `port` to `detour` instead, however it learnt of that port.
    pub fn divert(&self, name: &str, port: u16, detour: u16) -> Result<()> {
        self.set(name, 32 + 2 * u64::from(port), &detour.to_ne_bytes())
    }

    /// Has every read of one file fail with `error`, until this is called with `None`.
    pub fn fail_reads(&self, name: &str, fault: Option<(&Path, Errno)>) -> Result<()> {
        let (inode, error) = match fault {
            Some((path, error)) => {
                // With another link, no later file can get its inode.
                let inode = path.metadata()?.ino();
                _ = fs::hard_link(path, self.0.path().join(format!("{inode}.faulty")));
                (inode, error as u64)
            }
            None => (0, 0),
        };
        self.set(name, 32 + (2 << 16), [inode, error].map(u64::to_ne_bytes).as_flattened())
    }

    /// Begins its diary. What it wrote before is taken to have reached the disk.
    pub fn watch(&self, name: &str) -> Result<()> {
        self.set(name, 24, &1_i64.to_ne_bytes())
    }

    /// Ends the diary of a process that has been killed, and undoes its unsynced writes, all but
    /// the earliest fraction `kept` of them. It returns how many it undid.
    pub fn cut_power(&self, process: &Process, kept: f64) -> Result<usize> {
        ensure!(!process.is_alive(), "kill {} before cutting its power", process.name);
        self.set(&process.name, 24, &0_i64.to_ne_bytes())?;
        let path = self.0.path().join(format!("{}.diary", process.name));
        let diary = fs::read(&path)?;
        fs::remove_file(path)?;
        let identified = process.files().into_iter().map(identify);
        let paths: HashMap<_, _> = identified.collect::<Result<_>>()?;
        let mut undos = unsynced(&diary);
        undos.retain(|undo| paths.contains_key(&undo.file));
        let lost = &undos[(undos.len() as f64 * kept) as usize..];
        for undo in lost.iter().rev() {
            let file = File::options().write(true).open(&paths[&undo.file])?;
            file.write_all_at(undo.replaced, undo.offset)?;
            file.set_len(undo.file_bytes.min(file.metadata()?.len()))?;
        }
        Ok(lost.len())
    }

    fn set(&self, name: &str, offset_bytes: u64, value: &[u8]) -> Result<()> {
        let path = self.0.path().join(name);
        let settings = File::options().write(true).create(true).truncate(false).open(path)?;
        Ok(settings.write_all_at(value, offset_bytes)?)
    }
}

impl Process {
    /// Every file in its folder, in order.
    pub fn files(&self) -> Vec<PathBuf> {
        let mut folders = vec![self.dir.clone()];
        let mut files = Vec::new();
        while let Some(folder) = folders.pop() {
            for path in fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()) {
                if path.is_dir() { &mut folders } else { &mut files }.push(path);
            }
        }
        files.sort();
        files
    }
}

fn identify(path: PathBuf) -> Result<(FileId, PathBuf)> {
    let metadata = path.metadata()?;
    let born = metadata.created().unwrap_or(UNIX_EPOCH).duration_since(UNIX_EPOCH)?;
    Ok(((metadata.ino(), born.as_nanos() as u64), path))
}

/// The writes in a diary after which no sync of their file began and succeeded, in order.
fn unsynced(diary: &[u8]) -> Vec<WriteUndoRecord<'_>> {
    let mut rest = diary;
    let mut writes = Vec::new();
    let mut synced = HashMap::new();
    while let Some((entry, after)) = rest.split_first_chunk::<48>() {
        let [is_sync, inode, born_ns, file_bytes, offset, replaced_bytes] =
            std::array::from_fn(|at| u64::from_ne_bytes(entry.as_chunks().0[at]));
        let Some((replaced, after)) = after.split_at_checked(replaced_bytes as usize) else {
            break;
        };
        let file = (inode, born_ns);
        let at = (diary.len() - rest.len()) as u64;
        match is_sync {
            0 => writes.push((at, WriteUndoRecord { file, file_bytes, offset, replaced })),
            _ => _ = synced.insert(file, offset.max(*synced.get(&file).unwrap_or(&0))),
        }
        rest = after;
    }
    writes.retain(|(at, undo)| synced.get(&undo.file).is_none_or(|synced| at >= synced));
    writes.into_iter().map(|(_, undo)| undo).collect()
}
