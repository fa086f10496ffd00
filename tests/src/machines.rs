//! A disk and a clock for each process, which a test can fill, break and set.
//!
//! A small library is loaded into the processes, and stands between them and the C library. So the
//! binary under test is the real one, and the test needs no privileges.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;

use anyhow::{Result, ensure};
use tempfile::TempDir;

use crate::Options;

/// What a process's disk does.
#[derive(Clone, Copy, Debug)]
pub enum Disk {
    /// It works, and has room.
    Sound,
    /// It works, and says that it has less than the reserve left.
    Low,
    /// Every write fails for want of space.
    Full,
    /// Writes succeed, and every fsync fails.
    SyncFails,
}

/// The machines of one cluster. They keep their settings when their processes restart.
pub struct Machines(TempDir);

impl Machines {
    /// Builds the library.
    pub fn new() -> Result<Machines> {
        let dir = tempfile::tempdir()?;
        fs::write(dir.path().join("machines.c"), include_str!("machines.c"))?;
        let flags = ["-shared", "-fPIC", "-O1", "-o", "machines.so", "machines.c", "-ldl"];
        ensure!(Command::new("cc").args(flags).current_dir(&dir).status()?.success());
        Ok(Machines(dir))
    }

    /// The same cluster, on these machines.
    pub fn host(&self, options: Options) -> Options {
        let dir = self.0.path().display().to_string();
        options.env("LD_PRELOAD", &format!("{dir}/machines.so")).env("SNAPDEX_MACHINES", &dir)
    }

    /// Changes the disk of the process called `name`.
    pub fn set_disk(&self, name: &str, disk: Disk) -> Result<()> {
        self.set(name, 0, disk as i64)
    }

    /// Has its disk say that this much is free, of 1,000 MiB.
    pub fn set_free(&self, name: &str, mebibytes: i64) -> Result<()> {
        self.set(name, 16, mebibytes)
    }

    /// Puts its wall clock this far ahead of the true time.
    pub fn set_clock(&self, name: &str, ahead_seconds: i64) -> Result<()> {
        self.set(name, 8, ahead_seconds)
    }

    fn set(&self, name: &str, offset_bytes: u64, value: i64) -> Result<()> {
        let settings = File::options().write(true).open(self.0.path().join(name))?;
        Ok(settings.write_all_at(&value.to_ne_bytes(), offset_bytes)?)
    }
}
