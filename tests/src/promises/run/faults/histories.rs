//! Faults that take the database back in time, and then bring back folders of the histories that it has left.
//!
//! The backups and restores are those of `docs/backup.md`. Nothing else is done to help the cluster.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::seq::SliceRandom;
use serde_json::Value;

use super::{FaultInjector, copy_folder, names};
use crate::promises::history::{Restore, Takeover, TimeSpan, TransactionOutcome};
use crate::promises::run::client::Client;
use crate::promises::run::{BULK_LANE, Fault, build_index, postgres_maintenance};
use crate::promises::table;
use crate::{Process, TIMEOUT, oracle, postgres_command, wait_for};

/// What has been kept of earlier moments.
#[derive(Default)]
pub struct Archive {
    backups: Vec<Backup>,
    folders: Vec<SavedFolder>,
    /// How many folders have ever been saved, so that each has its own path.
    saved: usize,
    /// The sites that the database has left, and whether a detached copy has been put there.
    pub(super) left_sites: BTreeMap<usize, bool>,
}

/// A backup of the database, and copies of the nodes' folders from about the same time.
#[derive(Clone)]
struct Backup {
    made: TimeSpan,
    stores: Vec<SavedFolder>,
    nodes: Vec<SavedFolder>,
    /// Whether `pg_basebackup` made it. It then has only the folder `data`, without the relay's slot.
    is_base_backup: bool,
    maps_note: bool,
}

#[derive(Clone)]
struct SavedFolder {
    owner: String,
    path: PathBuf,
    /// The history that it is of.
    history: usize,
    /// Whether it is the very folder that its owner used, as on a disk that was taken out.
    is_original: bool,
}

impl FaultInjector<'_> {
    /// The faults of one round: a backup, something that raises the counters, a step back in time, and
    /// then earlier folders. The last kill shows whether the stores that remain have all the commits.
    pub fn draw_round(&mut self, step_back: Fault) -> Vec<Fault> {
        use Fault::*;
        let mut afterwards = [EarlierFolder, EarlierFolder, EarlierFolder, KillLeader];
        afterwards[1..].shuffle(&mut self.rng);
        let in_place = if self.shared.plan.has_remaps() { Remap } else { Reshard };
        let meanwhile = self.pick(&[KillLeader, KillAll, in_place, Rebuild]);
        [&[Backup, meanwhile, step_back], &afterwards[..]].concat()
    }

    pub(super) fn back_up(&mut self) -> Result<()> {
        let stores = names(self.cluster.stores());
        let is_online = self.rng.random();
        let is_base_backup = is_online && self.shared.plan.postgres;
        self.note(Fault::Backup, &[if is_online { "online" } else { "with the database stopped" }]);
        let from = self.shared.now();
        let mut copies = Vec::new();
        if is_base_backup {
            copies.push(self.base_backup(stores[0])?);
        } else {
            for stopped in stores.chunks(if is_online { 1 } else { stores.len() }) {
                self.shared.wait_for_green()?;
                stopped.iter().try_for_each(|name| self.kill(name))?;
                for name in stopped {
                    copies.push(self.save(name, false)?);
                }
                stopped.iter().try_for_each(|name| self.restart(name))?;
            }
        }
        let made = self.shared.since(from);
        let nodes = self.copy_running_nodes()?;
        let maps_note = self.shared.record().maps_note();
        self.archive.backups.push(Backup {
            made,
            stores: copies,
            nodes,
            is_base_backup,
            maps_note,
        });
        Ok(())
    }

    /// Puts the database back to any backup, even one of another history.
    pub(super) fn restore_database(&mut self) -> Result<()> {
        let shared = self.shared;
        let backups = self.archive.backups.len();
        ensure!(backups > 0, "a Backup must come before a Restore");
        let any = self.rng.random_range(0..backups);
        let which = self.pick(&[any, backups - 1]);
        let backup = self.archive.backups[which].clone();
        let nodes = self.pick(&["run on", "run on", "restart", "go back too"]);
        let mut stopped = names(self.cluster.stores());
        let mut folders = backup.stores.clone();
        shared.command(&["verify", "items"]).context("verify, before a restore")?;
        if nodes == "go back too" {
            folders.extend(backup.nodes.clone());
        } else {
            self.copy_running_nodes()?;
        }
        if nodes != "run on" {
            stopped.extend(self.nodes());
        }

        let from = shared.now();
        self.note(Fault::Restore, &[&format!("to backup {which}; the nodes {nodes}")]);
        stopped.iter().try_for_each(|name| self.kill(name))?;
        for folder in &folders {
            self.save(&folder.owner, true)?;
            let dir = &self.cluster.process(&folder.owner)?.dir;
            copy_folder(&folder.path, dir)?;
        }
        shared.record().restores.push(Restore {
            backup: Some(backup.made),
            at: shared.now(),
            is_failover: false,
            promoted_after: None,
        });
        stopped.shuffle(&mut self.rng);
        let recovered = self.restart_slowly(&stopped).and_then(|()| {
            if backup.is_base_backup {
                self.rebuild_by_command(from)?;
            }
            if !shared.plan.postgres {
                self.accept_restore()?;
            }
            self.recover()
        });
        let span = shared.since(from);
        let mut record = shared.record();
        record.recoveries.push(span);
        record.takeovers.push(Takeover::within(span));
        record.mappings.push((span, backup.maps_note));
        recovered
    }

    /// Empties every folder, and loads the table again. The writers are let in before it has its index.
    pub(super) fn reload(&mut self) -> Result<()> {
        let shared = self.shared;
        let mut all = self.members();
        all.shuffle(&mut self.rng);
        shared.command(&["verify", "items"]).context("verify, before a reload")?;
        let from = shared.now();
        self.note(Fault::Reload, &[]);
        shared.reloading.store(true, Ordering::SeqCst);
        shared.indexed.store(false, Ordering::SeqCst);
        shared.unindexed.store(true, Ordering::SeqCst);
        self.kill_all()?;
        all.iter().try_for_each(|name| self.save(name, true).map(drop))?;
        shared.record().restores.push(Restore {
            backup: None,
            at: shared.now(),
            is_failover: false,
            promoted_after: None,
        });
        let loaded = self.restart_slowly(&all).and_then(|()| self.load());
        let span = shared.since(from);
        let mut record = shared.record();
        record.recoveries.push(span);
        record.rebuilds.push(span);
        record.mappings.push((span, false));
        shared.indexed.store(true, Ordering::SeqCst);
        loaded
    }

    /// Gives one process a folder that it had at any earlier moment, most often in another history.
    pub(super) fn bring_back_a_folder(&mut self) -> Result<()> {
        let name = self.aim_at_a_disk()?;
        let present = self.shared.record().restores.len();
        let wants_foreign = self.rng.random_bool(0.8);
        let draw = self.rng.random::<u32>() as usize;
        let folders = &self.archive.folders;
        let mut choices =
            Vec::from_iter((0..folders.len()).filter(|at| folders[*at].owner == name));
        if wants_foreign && choices.iter().any(|at| folders[*at].history != present) {
            choices.retain(|at| folders[*at].history != present);
        }
        ensure!(!choices.is_empty(), "a Backup must come before an EarlierFolder");
        let at = choices[draw % choices.len()];
        let SavedFolder { path, history, is_original, .. } = folders[at].clone();
        let kind = if is_original { "the original" } else { "a copy" };
        let file = path.file_name().unwrap_or_default().display();
        self.shared.wait_for_green()?;
        self.note(
            Fault::EarlierFolder,
            &[name, &format!("gets {file}, {kind} of history {history}")],
        );
        self.kill(name).and_then(|()| self.cluster.wipe(name))?;
        let dir = &self.cluster.process(name)?.dir;
        if is_original {
            self.archive.folders.remove(at);
            fs::rename(path, dir)?;
        } else {
            copy_folder(&path, dir)?;
        }
        self.restart_slowly(&[name])
    }

    /// Runs `snapdex accept-loss` if the status asks for it, and returns that status.
    pub(super) fn accept_loss_if_asked(&self) -> Result<Value> {
        let status = self.cluster.status()?;
        if status["problems"].to_string().contains("snapdex accept-loss") {
            self.shared.command(&["accept-loss"])?;
        }
        Ok(status)
    }

    /// Follows the procedure for a restore.
    fn accept_restore(&self) -> Result<()> {
        wait_for("green health after the restore", || {
            let status = self.accept_loss_if_asked()?;
            ensure!(status["health"] == "green", "{status}");
            Ok(())
        })
    }

    fn load(&mut self) -> Result<()> {
        let shared = self.shared;
        if shared.plan.postgres {
            let mut sql = self.cluster.sql()?;
            sql.run(oracle::FUNCTION)?;
            postgres_maintenance::set_up(&mut sql, self.shared.plan)?;
            let server = self.store_leader()?;
            self.kill(server).and_then(|()| self.restart(server))?;
        }
        shared.wait_for_green()?;
        let create = table::create().join("; ");
        wait_for("the table to be made", || {
            let mut sql = self.cluster.sql()?;
            sql.run("DROP TABLE IF EXISTS items").and_then(|_| sql.run(&create))
        })?;
        shared.reloading.store(false, Ordering::SeqCst);
        let mut loader = Client::new(shared, self.rng.random(), TIMEOUT);
        if let Some(keys) = shared.plan.filling() {
            wait_for("the table to be filled", || {
                ensure!(loader.fill(BULK_LANE, keys) == TransactionOutcome::Acknowledged);
                Ok(())
            })?;
        }
        build_index(&mut loader, shared.plan)
    }

    /// Copies each node's folder while that node is frozen, as a snapshot of its file system would.
    fn copy_running_nodes(&mut self) -> Result<Vec<SavedFolder>> {
        let nodes = self.nodes();
        let copy = |name| {
            self.cluster.pause(name)?;
            let copy = self.save(name, false);
            self.cluster.resume(name).and(copy)
        };
        nodes.into_iter().map(copy).collect()
    }

    /// Copies the folder of a process that is not running, or takes it away if it `is_original`.
    fn save(&mut self, name: &str, is_original: bool) -> Result<SavedFolder> {
        let process = self.cluster.process(name)?;
        let folder = self.place_in_archive(name, is_original)?;
        if is_original {
            process.free_shared_memory();
            fs::rename(&process.dir, &folder.path)?;
        } else {
            copy_folder(&process.dir, &folder.path)?;
        }
        self.archive.folders.push(folder.clone());
        Ok(folder)
    }

    fn base_backup(&mut self, name: &str) -> Result<SavedFolder> {
        let folder = self.place_in_archive(name, false)?;
        self.take_base_backup(self.cluster.process(name)?, &folder.path, &[])?;
        Ok(folder)
    }

    /// Makes `dir` a folder that `snapdex store --postgres` can start from.
    pub(super) fn take_base_backup(
        &self,
        server: &Process,
        dir: &Path,
        flags: &[&str],
    ) -> Result<()> {
        let mut copy = postgres_command("pg_basebackup");
        copy.args([
            "--checkpoint=fast",
            "--no-sync",
            "--dbname",
            &self.cluster.connection_string(),
        ]);
        copy.args(flags).arg("--pgdata").arg(dir.join("data"));
        // A client's `CHECKPOINT` can invalidate the slot that the backup has just made. It then
        // fails, and removes its files.
        wait_for("a base backup", || {
            let output = copy.output()?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            Ok(())
        })?;
        // The settings mark the folder as one that `snapdex store --postgres` may use.
        fs::copy(server.dir.join("store.conf"), dir.join("store.conf"))?;
        Ok(())
    }

    fn place_in_archive(&mut self, name: &str, is_original: bool) -> Result<SavedFolder> {
        let archive = self.cluster.dir().join("archive");
        fs::create_dir_all(&archive)?;
        self.archive.saved += 1;
        let path = archive.join(format!("{}-{name}", self.archive.saved));
        let history = self.shared.record().restores.len();
        Ok(SavedFolder { owner: name.into(), path, history, is_original })
    }
}
