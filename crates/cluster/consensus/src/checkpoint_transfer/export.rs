//! The sending side. It keeps hard links to a checkpoint's files for as long as a peer reads them.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use snapdex_protocol::Router;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::messages::{
    CheckpointOffer, Chunk, CloseTransfer, OfferedFile, OpenTransfer, ReadChunk, TransferTimeouts,
};
use super::temp_dir::TempDir;
use super::throttle::Throttle;
use crate::member::History;
use crate::types::GroupId;

/// More peers than this wait their turn.
const MAX_CONCURRENT_TRANSFERS: usize = 16;

/// A peer's request for our checkpoint. Dropping it rejects the request, and the peer will ask
/// again.
pub struct CheckpointExportRequest {
    parent: PathBuf,
    at_least: u64,
    /// That of the caller's state when it receives this.
    pub(crate) history: History,
    slot: Option<OwnedSemaphorePermit>,
    reply: oneshot::Sender<io::Result<OfferedCheckpoint>>,
}

/// A checkpoint that is being offered to a peer.
struct OfferedCheckpoint {
    offer: CheckpointOffer,
    links: TempDir,
    was_read: AtomicBool,
    /// An urgent copy takes no slot, and is not throttled.
    slot: Option<OwnedSemaphorePermit>,
}

pub struct CheckpointExporter {
    dir: PathBuf,
    timeouts: TransferTimeouts,
    slots: Arc<Semaphore>,
    transfers: Mutex<HashMap<u64, Arc<OfferedCheckpoint>>>,
    pub throttle: Throttle,
}

impl CheckpointExportRequest {
    /// The peer needs a checkpoint at this index or later.
    pub fn at_least(&self) -> u64 {
        self.at_least
    }

    /// Offers the checkpoint at `index`. Its `files` must never change, and must have distinct
    /// names of letters, digits and `._-`. They may be deleted as soon as this returns.
    pub fn provide(self, index: u64, files: &[PathBuf]) {
        let _ = self.reply.send(hold(&self.parent, self.slot, index, self.history, files));
    }
}

fn hold(
    parent: &Path,
    slot: Option<OwnedSemaphorePermit>,
    index: u64,
    history: History,
    files: &[PathBuf],
) -> io::Result<OfferedCheckpoint> {
    let links = TempDir::new(parent)?;
    let mut offer = CheckpointOffer { transfer: rand::random(), index, history, files: Vec::new() };
    for file in files {
        let name = file.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let link = links.path().join(&name);
        fs::hard_link(file, &link)?;
        offer.files.push(OfferedFile { name, size_bytes: link.metadata()?.len() });
    }
    Ok(OfferedCheckpoint { offer, links, was_read: AtomicBool::new(false), slot })
}

impl OfferedCheckpoint {
    fn read(&self, file: &OfferedFile, offset_bytes: u64) -> io::Result<Chunk> {
        let mut data = vec![0; file.chunk_bytes(offset_bytes) as usize];
        File::open(self.links.path().join(&file.name))?.read_exact_at(&mut data, offset_bytes)?;
        Ok(Chunk::of(data))
    }
}

impl CheckpointExporter {
    pub fn new(dir: &Path, timeouts: TransferTimeouts) -> Self {
        CheckpointExporter {
            dir: dir.into(),
            timeouts,
            slots: Semaphore::new(MAX_CONCURRENT_TRANSFERS).into(),
            transfers: Mutex::default(),
            throttle: Throttle::default(),
        }
    }

    /// Serves peers. `ask` passes each request to the owner of its group.
    pub fn routes(
        self: &Arc<Self>,
        router: Router,
        ask: impl Fn(GroupId, CheckpointExportRequest) + Send + Sync + 'static,
    ) -> Router {
        let ask = Arc::new(ask);
        let closer = self.clone();
        router
            .request_with(self, move |exporter, open: OpenTransfer| {
                exporter.offer(open, ask.clone())
            })
            .request_with(self, CheckpointExporter::read)
            .message(move |CloseTransfer { transfer }| closer.close(transfer))
    }

    async fn offer(
        self: Arc<Self>,
        OpenTransfer { group, at_least }: OpenTransfer,
        ask: Arc<impl Fn(GroupId, CheckpointExportRequest)>,
    ) -> Result<CheckpointOffer, String> {
        let providing = async {
            let slot = match group.is_urgent() {
                true => None,
                false => Some(self.slots.clone().acquire_owned().await.ok()?),
            };
            let (reply, provided) = oneshot::channel();
            let (parent, history) = (self.dir.clone(), History::default());
            ask(group, CheckpointExportRequest { parent, at_least, history, slot, reply });
            provided.await.ok()
        };
        let Ok(Some(held)) = timeout(self.timeouts.provide, providing).await else {
            return Err("it has no checkpoint to offer just now".into());
        };
        let held = held.map_err(|error| format!("it cannot link its files: {error}"))?;
        let offer = held.offer.clone();
        self.transfers.lock().insert(offer.transfer, Arc::new(held));
        tokio::spawn(self.close_when_idle(offer.transfer));
        Ok(offer)
    }

    async fn read(self: Arc<Self>, read: ReadChunk) -> Result<Option<Chunk>, String> {
        let held = self.transfers.lock().get(&read.transfer).cloned();
        let held = held.ok_or("it has given up the transfer")?;
        let file = held.offer.files.get(read.file).ok_or("it has offered no such file")?.clone();
        held.was_read.store(true, Relaxed);
        let passing = self.throttle.pass(file.chunk_bytes(read.offset_bytes));
        if held.slot.is_some() && timeout(self.timeouts.chunk / 4, passing).await.is_err() {
            return Ok(None);
        }
        let chunk = spawn_blocking(move || held.read(&file, read.offset_bytes)).await;
        let chunk = chunk.map_err(io::Error::other).flatten();
        chunk.map(Some).map_err(|error| format!("it cannot read its file: {error}"))
    }

    async fn close_when_idle(self: Arc<Self>, transfer: u64) {
        loop {
            sleep(self.timeouts.idle).await;
            let was_read = |held: &Arc<OfferedCheckpoint>| held.was_read.swap(false, Relaxed);
            if !self.transfers.lock().get(&transfer).is_some_and(was_read) {
                return self.close(transfer);
            }
        }
    }

    fn close(&self, transfer: u64) {
        // Deleting the last link to a large file takes a while.
        if let Some(held) = self.transfers.lock().remove(&transfer) {
            spawn_blocking(move || drop(held));
        }
    }
}
