//! Gives a node a real file system of a few megabytes, without privileges.
//!
//! It is a tmpfs, in a namespace that an idle process keeps alive. The node runs in that namespace. Its
//! folder becomes a link through that process's root, so that the test reaches the same files.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::sys::statvfs::statvfs;

use crate::{Cluster, wait_for};

/// The file system of one node.
pub struct SmallDisk(PathBuf);

impl Cluster {
    /// Restarts a node with its folder on a file system of this size. It stays there through restarts.
    pub fn give_small_disk(&mut self, name: &str, mebibytes: u64) -> Result<SmallDisk> {
        let mount = self.dir().join(format!("disk-of-{name}"));
        fs::create_dir(&mount)?;
        let script =
            r#"mount -t tmpfs -o size=$1m none "$0" && echo $$ >"$0.pid" && exec sleep 1d"#;
        let mut holder = Command::new("unshare");
        holder.args(["--map-root-user", "--mount", "sh", "-c", script]);
        self.spawn(&format!("disk-of-{name}"), holder.arg(&mount).arg(mebibytes.to_string()))?;
        let pid: u32 = wait_for("a file system", || {
            Ok(fs::read_to_string(mount.with_extension("pid"))?.trim().parse()?)
        })?;
        let root = PathBuf::from(format!("/proc/{pid}/root{}", mount.display()));

        self.terminate(name)?;
        let process = self.processes_mut().iter_mut().find(|it| it.name == name);
        let process = process.context("no such node")?;
        let folder = root.join(name);
        ensure!(Command::new("mv").args([&process.dir, &folder]).status()?.success());
        std::os::unix::fs::symlink(folder, &process.dir)?;
        let enter = format!("nsenter --target {pid} --user --mount --preserve-credentials");
        process.command.splice(..0, enter.split(' ').map(Into::into));
        self.restart(name)?;
        Ok(SmallDisk(root))
    }

    /// Does that for every node, and waits until the cluster is green again.
    pub fn give_small_disks(&mut self, mebibytes: u64) -> Result<Vec<SmallDisk>> {
        let names = Vec::from_iter(self.nodes().iter().map(|node| node.name.clone()));
        let disks = names.iter().map(|name| self.give_small_disk(name, mebibytes)).collect();
        self.wait_for_green().and(disks)
    }
}

impl SmallDisk {
    /// What the file system has left.
    pub fn free_bytes(&self) -> Result<u64> {
        let figures = statvfs(&self.0)?;
        Ok(figures.blocks_available() * figures.fragment_size())
    }

    /// Has another program's file take all but this much of what is free.
    pub fn fill_to(&self, free_mebibytes: u64) -> Result<()> {
        let mut filler = File::options().create(true).append(true).open(self.0.join("filler"))?;
        let bytes = self.free_bytes()?.saturating_sub(free_mebibytes << 20);
        match filler.write_all(&vec![0; bytes as usize]) {
            Err(error) if error.kind() == std::io::ErrorKind::StorageFull => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    /// Deletes that file.
    pub fn remove_filler(&self) -> Result<()> {
        Ok(fs::remove_file(self.0.join("filler"))?)
    }
}
