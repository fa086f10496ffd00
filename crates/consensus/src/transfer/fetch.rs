//! The receiving side: it pulls a peer's files into a folder of its own, and syncs them.

use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::{StreamExt, stream};
use snapdex_protocol::{MemberId, Network, Peer, Request};
use tokio::fs::File;
use tokio::io::AsyncWriteExt;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::messages::{CHUNK_BYTES, Close, Offer, Open, PROVIDE_TIMEOUT, Read};
use super::scratch::Scratch;
use super::throttle::Throttle;
use crate::types::{Error, GroupId};

/// Transfers share connections and disks with the log, so only a few run at once.
const TRANSFERS_AT_ONCE: usize = 4;
const CHUNKS_AT_ONCE: usize = 4;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(20);
/// One huge fsync at the end would hold up the log's.
const SYNC_EVERY_BYTES: u64 = 32 << 20;

type Problem = Box<dyn std::error::Error + Send + Sync>;

/// A copy of a peer's checkpoint.
pub struct Fetched {
    /// Holds its files, already synced. They may be moved; what is left is deleted on drop.
    pub dir: PathBuf,
    /// The last entry that it includes.
    pub index: u64,
    _scratch: Scratch,
}

pub struct Fetcher {
    dir: PathBuf,
    network: Network,
    slots: Semaphore,
    pub throttle: Throttle,
}

/// Tells the peer when a transfer is over, however it ends.
struct Transfer {
    peer: Peer,
    offer: Offer,
}

impl Fetcher {
    pub fn new(dir: &Path, network: Network) -> Self {
        Fetcher {
            dir: dir.into(),
            network,
            slots: Semaphore::new(TRANSFERS_AT_ONCE),
            throttle: Throttle::default(),
        }
    }

    pub async fn fetch(
        &self,
        from: MemberId,
        group: GroupId,
        at_least: u64,
    ) -> Result<Fetched, Error> {
        self.pull(from, Open { group, at_least }).await.map_err(|problem| Error::Fetch {
            peer: self.network.cluster().name_of(from),
            reason: problem.to_string(),
        })
    }

    async fn pull(&self, from: MemberId, open: Open) -> Result<Fetched, Problem> {
        let peer = self.network.peer(from).ok_or("it is not a member")?;
        let _slot = self.slots.acquire().await?;
        let offer = call(&peer, &open, PROVIDE_TIMEOUT + CHUNK_TIMEOUT).await?;
        let transfer = Transfer { peer, offer };
        let Offer { index, files, .. } = &transfer.offer;
        transfer.offer.check()?;
        if *index < open.at_least {
            return Err(format!("it reaches entry {index}, and {} is needed", open.at_least).into());
        }
        let scratch = Scratch::new(&self.dir)?;
        for file in 0..files.len() {
            transfer.copy(file, scratch.path(), &self.throttle).await?;
        }
        File::open(scratch.path()).await?.sync_all().await?;
        Ok(Fetched { dir: scratch.path().into(), index: *index, _scratch: scratch })
    }
}

impl Transfer {
    async fn copy(&self, file: usize, dir: &Path, throttle: &Throttle) -> Result<(), Problem> {
        let (transfer, offered) = (self.offer.transfer, &self.offer.files[file]);
        let mut copy = File::create_new(dir.join(&offered.name)).await?;
        let read = |offset_bytes: u64| async move {
            throttle.pass((offered.size_bytes - offset_bytes).min(CHUNK_BYTES)).await;
            (
                offset_bytes,
                call(&self.peer, &Read { transfer, file, offset_bytes }, CHUNK_TIMEOUT).await,
            )
        };
        let offsets = (0..offered.size_bytes).step_by(CHUNK_BYTES as usize);
        let mut chunks = stream::iter(offsets).map(read).buffered(CHUNKS_AT_ONCE);
        while let Some((offset, chunk)) = chunks.next().await {
            let (chunk, expected) = (chunk?, (offered.size_bytes - offset).min(CHUNK_BYTES));
            if chunk.data.len() as u64 != expected || crc32fast::hash(&chunk.data) != chunk.checksum
            {
                return Err(format!("{} arrived damaged at byte {offset}", offered.name).into());
            }
            copy.write_all(&chunk.data).await?;
            // Tokio reports a failed write at the next write or flush, but not at a sync.
            copy.flush().await?;
            if (offset + expected).is_multiple_of(SYNC_EVERY_BYTES) {
                copy.sync_data().await?;
            }
        }
        Ok(copy.sync_all().await?)
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.peer.send(&Close { transfer: self.offer.transfer });
    }
}

async fn call<T, R>(peer: &Peer, request: &R, patience: Duration) -> Result<T, Problem>
where
    R: Request<Reply = Result<T, String>>,
{
    Ok(timeout(patience, peer.call(request)).await.map_err(|_| "the transfer stalled")???)
}
