//! Setting damaged files aside, and deciding when a process may discard its log.
//!
//! A member without its log is like one with an empty disk, which the rejoin rule allows for a
//! minority. But that rule cannot count how many members have lost data. If a majority of the
//! stores each discarded a damaged log independently, a commit that only they had would be lost
//! silently. A member with a damaged log does know that it has lost data. So a store first waits
//! until so many others still have their logs that every majority includes one of them. From then
//! until it has caught up, a marker file keeps it from being counted as a store that has its log.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use snapdex_consensus::{Consensus, Error, Options};
use snapdex_protocol::maintenance::CheckDisk;
use snapdex_protocol::status::DiskState;
use snapdex_protocol::{Member, Network, write_atomically};
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::DiskMonitor;
use crate::free_space::test_write;

const LOG: &str = "log";
const SET_ASIDE: &str = "damaged";
/// Present from when a store sets its log aside until it has caught up.
const REFILLING: &str = "refilling";
const POLL_INTERVAL: Duration = Duration::from_millis(250);

impl DiskMonitor {
    /// Opens the process's log. One that is damaged is set aside for an empty one, if that is safe.
    pub async fn open_log(&self, network: &Network, options: Options) -> Result<Consensus> {
        let me = self.0.me;
        let dir = self.0.dir.join(LOG);
        let open = || block_in_place(|| Consensus::open_with(&dir, me, network.clone(), options));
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

    /// Records that a store again has everything that it ever acknowledged.
    pub fn note_caught_up(&self) -> io::Result<()> {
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
        match (is_store, cluster.stores.len(), network.nodes().len()) {
            (true, 1, _) => {
                bail!("{damage}. There is no other copy: restore this folder from a backup")
            }
            (false, _, 1) => bail!("{damage}. Empty this folder, and run `snapdex rebuild`"),
            // A node's data can be rebuilt, and a replica that lacks changes cannot answer
            // searches.
            (false, ..) => return Ok(()),
            (true, ..) => {}
        }
        let reason = format!("{damage}; waiting for other stores that still have their logs");
        self.0.report.send_modify(|report| {
            (report.state, report.reason) = (DiskState::Damaged, Some(reason));
        });
        others_have_logs(network, &cluster.stores).await;
        write_atomically(&self.0.dir.join(REFILLING), &[])?;
        self.0.report.send_modify(|report| (report.state, report.reason) = Default::default());
        Ok(())
    }
}

async fn others_have_logs(network: &Network, stores: &[Member]) {
    let outside_a_majority = (stores.len() - 1) / 2;
    loop {
        let reports = network.call_all(stores, &CheckDisk, 4 * POLL_INTERVAL).await;
        if reports.values().filter(|report| report.has_log).count() > outside_a_majority {
            return;
        }
        sleep(POLL_INTERVAL).await;
    }
}
