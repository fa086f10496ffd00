//! Setting damaged files aside, and deciding when a process may discard its log.
//!
//! A member without its log is like one with an empty disk, which the rejoin rule allows for a
//! minority. But that rule cannot count how many members have lost data. If a majority of the
//! stores each discarded a damaged log independently, a commit that only they had would be lost
//! silently. A member with a damaged log does know that it has lost data. So a store first waits
//! until so many others still have their logs that every majority includes one of them. From then
//! until it has caught up, a marker file keeps it from being counted as a store that has its log.
//!
//! A store's log is cut at its checkpoint, so that file may be the only copy of the tables. One that
//! is damaged stays where it is until another store says that it has the tables.

use std::fs;
use std::io;
use std::mem::replace;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use snapdex_consensus::{Consensus, Error, Options};
use snapdex_protocol::maintenance::CheckDisk;
use snapdex_protocol::status::DiskState;
use snapdex_protocol::to_database::GetStoreReport;
use snapdex_protocol::{Member, Network, is_damage, write_atomically};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use crate::DiskMonitor;
use crate::trial_write::test_write;

/// The folder of a process's Raft log, within its data folder.
pub const LOG: &str = "log";
const SET_ASIDE: &str = "damaged";
/// Present from when a store sets its log aside until it has caught up.
const REFILLING: &str = "refilling";
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const REREAD_INTERVAL: Duration = Duration::from_secs(5);

impl DiskMonitor {
    /// Opens the process's log. One that is damaged is set aside for an empty one, if that is safe.
    pub async fn open_log(&self, network: &Network, options: Options) -> Result<Consensus> {
        let me = self.0.me;
        let dir = self.0.dir.join(LOG);
        let open = || {
            block_in_place(|| {
                Consensus::open_with(&dir, me, network.clone(), options, self.budget())
            })
        };
        let consensus = match open() {
            Err(damage @ Error::Damaged { .. }) => {
                // A disk that fails can make an intact log look damaged.
                block_in_place(|| test_write(&self.0.dir))?;
                self.note_damage(&damage.to_string());
                self.wait_until_log_is_redundant(network, &damage).await?;
                self.set_aside(&dir)?;
                open()?
            }
            opened => opened?,
        };
        let has_log = !self.0.dir.join(REFILLING).try_exists()?;
        self.0.report.send_modify(|report| report.has_log = has_log);
        self.bind_to(&consensus);
        Ok(consensus)
    }

    /// Reads a store's checkpoint at `path`, with `read`. It returns `None` if there is none, or if
    /// it was damaged and has been set aside, to be replaced by a peer's.
    pub async fn read_checkpoint<T>(
        &self,
        network: &Network,
        path: &Path,
        read: impl Fn() -> Result<T>,
    ) -> Result<Option<T>> {
        if !path.try_exists()? {
            return Ok(None);
        }
        let stores = &self.0.cluster.stores;
        let found = loop {
            let damage = match block_in_place(&read) {
                Ok(found) => break Some(found),
                Err(error) if error.downcast_ref().is_some_and(is_damage) => format!("{error:#}"),
                Err(error) => return Err(error),
            };
            if stores.len() == 1 {
                bail!("{damage}. There is no other copy: restore this folder from a backup");
            }
            if self.state() != DiskState::Damaged {
                self.note_damage(&format!("the checkpoint is damaged: {damage}"));
                self.report_damaged(format!("{damage}; waiting for a store that has the tables"));
            }
            // The error may pass, so the file is read again for as long as it is the only hope.
            if timeout(REREAD_INTERVAL, another_has_checkpoint(network, stores)).await.is_ok() {
                self.set_aside(path)?;
                break None;
            }
        };
        self.report_mended();
        self.0.report.send_modify(|report| report.has_checkpoint = found.is_some());
        Ok(found)
    }

    /// Records that a store again has everything that it ever acknowledged.
    pub fn note_caught_up(&self) -> io::Result<()> {
        self.0.report.send_if_modified(|report| !replace(&mut report.has_checkpoint, true));
        if !self.0.report.borrow().has_log {
            fs::remove_file(self.0.dir.join(REFILLING))?;
            self.0.report.send_modify(|report| report.has_log = true);
        }
        Ok(())
    }

    /// Reports a damaged file to operators.
    pub fn note_damage(&self, damage: &str) {
        tracing::error!("{damage}");
        self.0.report.send_if_modified(|report| {
            report.damage_found += 1;
            report.last_damage = Some(damage.into());
            false
        });
    }

    /// Keeps a damaged file or folder permanently. A folder is moved, and a file gets a hard link.
    pub fn set_aside(&self, path: &Path) -> io::Result<()> {
        let found = path.metadata()?;
        let folder = self.0.dir.join(SET_ASIDE);
        let name = path.file_name().unwrap_or_default().display();
        let kept = folder.join(format!("{name}.{}", found.ino()));
        fs::create_dir_all(&folder)?;
        if found.is_dir() {
            fs::rename(path, &kept)?;
        } else if !kept.exists() {
            fs::hard_link(path, &kept)?;
        }
        tracing::warn!("{} has been set aside as {}", path.display(), kept.display());
        [&folder, &self.0.dir].into_iter().try_for_each(|dir| fs::File::open(dir)?.sync_all())
    }

    async fn wait_until_log_is_redundant(&self, network: &Network, damage: &Error) -> Result<()> {
        let cluster = &self.0.cluster;
        let is_store = cluster.stores.iter().any(|store| store.id() == self.0.me);
        match (is_store, cluster.stores.len()) {
            (true, 1) => {
                bail!("{damage}. There is no other copy: restore this folder from a backup")
            }
            // A node's data can be rebuilt, and a replica that lacks changes cannot answer
            // searches.
            (false, _) => return Ok(()),
            (true, _) => {}
        }
        self.report_damaged(format!(
            "{damage}; waiting for other stores that still have their logs"
        ));
        others_have_logs(network, &cluster.stores).await;
        write_atomically(&self.0.dir.join(REFILLING), &[])?;
        self.report_mended();
        Ok(())
    }

    fn report_damaged(&self, reason: String) {
        self.0.report.send_modify(|report| {
            (report.state, report.reason) = (DiskState::Damaged, Some(reason));
        });
    }

    fn report_mended(&self) {
        self.0.report.send_modify(|report| {
            if report.state == DiskState::Damaged {
                (report.state, report.reason) = Default::default();
            }
        });
    }
}

async fn another_has_checkpoint(network: &Network, stores: &[Member]) {
    loop {
        let reports = network.call_all(stores, &CheckDisk, 4 * POLL_INTERVAL).await;
        if reports.values().any(|report| report.has_checkpoint) {
            return;
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn others_have_logs(network: &Network, stores: &[Member]) {
    let outside_a_majority = (stores.len() - 1) / 2;
    loop {
        let reports = network.call_all(stores, &CheckDisk, 4 * POLL_INTERVAL).await;
        if reports.values().filter(|report| report.has_log).count() > outside_a_majority {
            return;
        }
        // While partners hold this store's promises, they are in every majority that it is in.
        let reports = network.call_all(stores, &GetStoreReport, 4 * POLL_INTERVAL).await;
        if reports.values().any(|report| report.group.holds_promise) {
            return;
        }
        sleep(POLL_INTERVAL).await;
    }
}
