//! The receiving side. It pulls a peer's files into a temporary folder, and syncs them.
//!
//! A new member lacks both the log and the caller's other input (the feed), so the group and the
//! caller each ask for a checkpoint. These copies run one after the other, and the second is
//! cancelled because the first makes it unnecessary. That is known only once the first has been
//! installed, so the caller's copy blocks the second until then.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use snapdex_protocol::{MemberId, Network, Peer, Request};
use snapdex_runtime::disk_budget::{DiskBudget, DiskReservation, DiskUse};
use tokio::fs::File;
use tokio::io::AsyncWriteExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::messages::{
    CHUNK_BYTES, CheckpointOffer, Chunk, CloseTransfer, OpenTransfer, ReadChunk, TransferTimeouts,
};
use super::temp_dir::TempDir;
use super::throttle::Throttle;
use crate::member::CheckpointOrigin;
use crate::types::{Error, GroupId};

/// Transfers share connections and disks with the log, so only a few run at once.
pub const MAX_CONCURRENT_TRANSFERS: usize = 4;
/// Of all transfers together.
pub const CHUNKS_IN_FLIGHT: usize = 16;
/// One huge fsync at the end would hold up the log's.
const SYNC_EVERY_BYTES: u64 = 32 << 20;

type FetchError = Box<dyn std::error::Error + Send + Sync>;

/// A copy of a peer's checkpoint.
pub struct FetchedCheckpoint {
    /// Holds its files, already synced. They may be moved; what is left is deleted on drop.
    pub dir: PathBuf,
    /// Which entries it includes.
    pub origin: CheckpointOrigin,
    _temp_dir: TempDir,
    /// While this is held, no other copy of the group begins.
    group_permit: Option<OwnedSemaphorePermit>,
}

pub struct CheckpointFetcher {
    dir: PathBuf,
    network: Network,
    timeouts: TransferTimeouts,
    budget: DiskBudget,
    slots: Semaphore,
    /// One permit for each group that is being copied.
    group_locks: Mutex<HashMap<GroupId, Weak<Semaphore>>>,
    copied_bytes: AtomicU64,
    pub throttle: Throttle,
}

/// A transfer in progress. Dropping it tells the peer that the transfer is over.
struct ActiveTransfer {
    peer: Peer,
    offer: CheckpointOffer,
    is_urgent: bool,
}

impl CheckpointFetcher {
    pub fn new(
        dir: &Path,
        network: Network,
        timeouts: TransferTimeouts,
        budget: DiskBudget,
    ) -> Self {
        CheckpointFetcher {
            dir: dir.into(),
            network,
            timeouts,
            budget,
            slots: Semaphore::new(MAX_CONCURRENT_TRANSFERS),
            group_locks: Mutex::default(),
            copied_bytes: AtomicU64::new(0),
            throttle: Throttle::default(),
        }
    }

    pub fn copied_bytes(&self) -> u64 {
        self.copied_bytes.load(Relaxed)
    }

    /// Copies a checkpoint, and lets the group's next copy begin at once.
    ///
    /// This is for imports. One may wait in the caller's queue while the caller waits for a copy of
    /// its own, so an import that kept the group's permit could deadlock.
    pub async fn fetch(
        &self,
        from: MemberId,
        group: GroupId,
        at_least: u64,
    ) -> Result<FetchedCheckpoint, Error> {
        let mut fetched = self.fetch_exclusively(from, group, at_least).await?;
        fetched.group_permit = None;
        Ok(fetched)
    }

    /// Copies a checkpoint. No other copy of the group begins until the result is dropped.
    pub async fn fetch_exclusively(
        &self,
        from: MemberId,
        group: GroupId,
        at_least: u64,
    ) -> Result<FetchedCheckpoint, Error> {
        let fetched = self.pull(from, OpenTransfer { group, at_least }).await;
        fetched.map_err(|problem| self.error(from, &problem.to_string()))
    }

    pub fn error(&self, from: MemberId, reason: &str) -> Error {
        Error::Fetch { peer: self.network.name_of(from), reason: reason.into() }
    }

    async fn pull(
        &self,
        from: MemberId,
        open: OpenTransfer,
    ) -> Result<FetchedCheckpoint, FetchError> {
        let peer = self.network.peer(from).ok_or("it is not a member")?;
        let group_permit = self.group_permit(open.group).acquire_owned().await?;
        let is_urgent = open.group.is_urgent();
        let _slot = if is_urgent { None } else { Some(self.slots.acquire().await?) };
        let offer = call(&peer, &open, self.timeouts.provide + self.timeouts.chunk).await?;
        let transfer = ActiveTransfer { peer, offer, is_urgent };
        let CheckpointOffer { index, history, files, .. } = &transfer.offer;
        transfer.offer.check()?;
        if *index < open.at_least {
            return Err(format!("it reaches entry {index}, and {} is needed", open.at_least).into());
        }
        let bytes = files.iter().map(|file| file.size_bytes).fold(0, u64::saturating_add);
        let room = self.budget.reserve(DiskUse::Rows, if is_urgent { 0 } else { bytes });
        let mut room = room.ok_or_else(|| {
            format!("our disk has no room for its {} MiB", bytes.div_ceil(1 << 20))
        })?;
        let temp_dir = TempDir::new(&self.dir)?;
        for file in 0..files.len() {
            self.copy(&transfer, file, temp_dir.path(), &mut room).await?;
        }
        File::open(temp_dir.path()).await?.sync_all().await?;
        Ok(FetchedCheckpoint {
            dir: temp_dir.path().into(),
            origin: CheckpointOrigin { index: *index, history: history.clone() },
            _temp_dir: temp_dir,
            group_permit: Some(group_permit),
        })
    }

    fn group_permit(&self, group: GroupId) -> Arc<Semaphore> {
        let mut group_locks = self.group_locks.lock();
        group_locks.retain(|_, group_permit| group_permit.strong_count() > 0);
        let group_permit = group_locks.get(&group).and_then(Weak::upgrade);
        let group_permit = group_permit.unwrap_or_else(|| Arc::new(Semaphore::new(1)));
        group_locks.insert(group, Arc::downgrade(&group_permit));
        group_permit
    }

    async fn copy(
        &self,
        transfer: &ActiveTransfer,
        file: usize,
        dir: &Path,
        room: &mut DiskReservation,
    ) -> Result<(), FetchError> {
        let offered = &transfer.offer.files[file];
        let mut copy = File::create_new(dir.join(&offered.name)).await?;
        let read = |offset| async move { (offset, self.read(transfer, file, offset).await) };
        let offsets = (0..offered.size_bytes).step_by(CHUNK_BYTES as usize);
        let mut chunks =
            stream::iter(offsets).map(read).buffered(CHUNKS_IN_FLIGHT / MAX_CONCURRENT_TRANSFERS);
        while let Some((offset, chunk)) = chunks.next().await {
            let chunk = chunk?;
            let expected = offered.chunk_bytes(offset);
            if !chunk.is_intact(expected) {
                return Err(format!("{} arrived damaged at byte {offset}", offered.name).into());
            }
            copy.write_all(&chunk.data).await?;
            // Tokio reports a failed write at the next write or flush, but not at a sync.
            copy.flush().await?;
            self.copied_bytes.fetch_add(expected, Relaxed);
            room.shrink_to(room.bytes().saturating_sub(expected));
            if room.bytes() > 0 && self.budget.space().is_short_for(DiskUse::Log) {
                return Err("our disk has run out of room for it".into());
            }
            if (offset + expected).is_multiple_of(SYNC_EVERY_BYTES) {
                copy.sync_data().await?;
            }
        }
        Ok(copy.sync_all().await?)
    }

    async fn read(
        &self,
        transfer: &ActiveTransfer,
        file: usize,
        offset_bytes: u64,
    ) -> Result<Chunk, FetchError> {
        let ActiveTransfer { peer, offer, is_urgent } = transfer;
        if !is_urgent {
            self.throttle.pass(offer.files[file].chunk_bytes(offset_bytes)).await;
        }
        let read = ReadChunk { transfer: offer.transfer, file, offset_bytes };
        loop {
            if let Some(chunk) = call(peer, &read, self.timeouts.chunk).await? {
                return Ok(chunk);
            }
        }
    }
}

impl Drop for ActiveTransfer {
    fn drop(&mut self) {
        self.peer.send(&CloseTransfer { transfer: self.offer.transfer });
    }
}

async fn call<T, R>(peer: &Peer, request: &R, time_limit: Duration) -> Result<T, FetchError>
where
    R: Request<Reply = Result<T, String>>,
{
    Ok(timeout(time_limit, peer.call(request)).await.map_err(|_| "the transfer stalled")???)
}
