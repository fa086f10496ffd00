//! The sending side: it holds on to a checkpoint's files for as long as a peer keeps reading them.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_protocol::Router;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::messages::{CHUNK_BYTES, Chunk, Close, Offer, OfferedFile, Open, PROVIDE_TIMEOUT, Read};
use super::scratch::Scratch;
use super::throttle::Throttle;
use crate::types::GroupId;

const MAX_TRANSFERS: usize = 64;
/// A transfer from which nothing is read for a whole such period is given up.
const IDLE_PERIOD: Duration = Duration::from_secs(60);

/// A peer's wish for our checkpoint. Dropping it refuses, and the peer will ask again.
pub struct Export {
    parent: PathBuf,
    at_least: u64,
    reply: oneshot::Sender<io::Result<Held>>,
}

/// A checkpoint that is on offer.
struct Held {
    offer: Offer,
    links: Scratch,
    was_read: AtomicBool,
}

pub struct Exporter {
    dir: PathBuf,
    transfers: Mutex<HashMap<u64, Arc<Held>>>,
    pub throttle: Throttle,
}

impl Export {
    /// The peer has no use for a checkpoint before this index.
    pub fn at_least(&self) -> u64 {
        self.at_least
    }

    /// Offers the checkpoint at `index`. Its `files` must never change, and must have distinct
    /// names of letters, digits and `._-`. They may be deleted as soon as this returns.
    pub fn provide(self, index: u64, files: &[PathBuf]) {
        let _ = self.reply.send(hold(&self.parent, index, files));
    }
}

fn hold(parent: &Path, index: u64, files: &[PathBuf]) -> io::Result<Held> {
    let links = Scratch::new(parent)?;
    let mut offer = Offer { transfer: rand::random(), index, files: Vec::new() };
    for file in files {
        let name = file.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let link = links.path().join(&name);
        fs::hard_link(file, &link)?;
        offer.files.push(OfferedFile { name, size_bytes: link.metadata()?.len() });
    }
    Ok(Held { offer, links, was_read: AtomicBool::new(false) })
}

impl Held {
    fn read(&self, file: usize, offset_bytes: u64) -> io::Result<Chunk> {
        let file = self.offer.files.get(file).ok_or(io::ErrorKind::NotFound)?;
        let mut data =
            vec![0; file.size_bytes.saturating_sub(offset_bytes).min(CHUNK_BYTES) as usize];
        File::open(self.links.path().join(&file.name))?.read_exact_at(&mut data, offset_bytes)?;
        self.was_read.store(true, Relaxed);
        Ok(Chunk { checksum: crc32fast::hash(&data), data: data.into() })
    }
}

impl Exporter {
    pub fn new(dir: &Path) -> Self {
        Exporter { dir: dir.into(), transfers: Mutex::default(), throttle: Throttle::default() }
    }

    /// Serves peers, with `ask` to pass their wishes to the owners of the groups.
    pub fn routes(
        self: &Arc<Self>,
        router: Router,
        ask: impl Fn(GroupId, Export) + Send + Sync + 'static,
    ) -> Router {
        let (opener, reader, closer) = (self.clone(), self.clone(), self.clone());
        router
            .request(move |Open { group, at_least }| {
                let (reply, provided) = oneshot::channel();
                if opener.transfers.lock().len() < MAX_TRANSFERS {
                    ask(group, Export { parent: opener.dir.clone(), at_least, reply });
                }
                opener.clone().offer(provided)
            })
            .request(move |read: Read| reader.clone().read(read))
            .message(move |Close { transfer }| closer.close(transfer))
    }

    async fn offer(
        self: Arc<Self>,
        provided: oneshot::Receiver<io::Result<Held>>,
    ) -> Result<Offer, String> {
        let Ok(Ok(held)) = timeout(PROVIDE_TIMEOUT, provided).await else {
            return Err("it has no checkpoint to offer just now".into());
        };
        let held = held.map_err(|error| format!("it cannot link its files: {error}"))?;
        let offer = held.offer.clone();
        self.transfers.lock().insert(offer.transfer, Arc::new(held));
        tokio::spawn(self.close_when_idle(offer.transfer));
        Ok(offer)
    }

    async fn read(self: Arc<Self>, read: Read) -> Result<Chunk, String> {
        let held = self.transfers.lock().get(&read.transfer).cloned();
        let held = held.ok_or("it has given up the transfer")?;
        self.throttle.pass(CHUNK_BYTES).await;
        let chunk = spawn_blocking(move || held.read(read.file, read.offset_bytes)).await;
        chunk
            .map_err(io::Error::other)
            .flatten()
            .map_err(|e| format!("it cannot read its file: {e}"))
    }

    async fn close_when_idle(self: Arc<Self>, transfer: u64) {
        loop {
            sleep(IDLE_PERIOD).await;
            let was_read = |held: &Arc<Held>| held.was_read.swap(false, Relaxed);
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
