//! The background worker of a standby. It has the primary enrol this server, so that the map will
//! grant it the epoch if it is promoted, and it testifies to what it knows of the map.
//!
//! To be enrolled it must show that it follows the holder, and not a copy of that. So it reads the
//! WAL that has been replayed, in which the primary repeats its nonce, and gives that as its floor.
//! It ends at the promotion, and the relay takes over.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use snapdex_link::{Role, Server};
use snapdex_mvcc::Incarnation;
use snapdex_protocol::record::{Floor, FolderId, Standing};
use snapdex_protocol::{Cluster, Router, essential};
use snapdex_schema::ErrorKind;

use crate::folder::{Attachment, Folder};
use crate::membership::{self, Membership};
use crate::pg::wal::{self, DecodedRecord, WalReader};
use crate::pg::{ReplicationSlot, replication, shared_memory, transaction, worker};
use crate::settings;
use crate::wal_record::WalRecord;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

struct StandbyServer {
    folder: FolderId,
    floor: Mutex<Option<Floor>>,
}

/// The worker's main function. If it fails, PostgreSQL starts it again.
pub fn run() {
    if let Err(error) = serve() {
        pgrx::error!("the Snapdex standby worker cannot go on: {error}");
    }
}

fn serve() -> Result<(), Box<dyn Error>> {
    let runtime = membership::start_runtime("standby", 1)?;
    let _within = runtime.enter();
    worker::install_signal_handlers();
    worker::begin_standby();
    // PostgreSQL loads its slots before it replays any WAL.
    while wal::recovery_end().is_none() && transaction::is_standby() {
        pause();
    }
    // No relay runs here, so the slot of a former primary would keep all WAL.
    if transaction::is_standby() && ReplicationSlot::exists() {
        ReplicationSlot::acquire().into_iter().for_each(ReplicationSlot::remove);
        pgrx::log!(
            "the replication slot \"snapdex\" was dropped, because this server is a standby"
        );
    }
    let Some(cluster) = await_settings() else { return Ok(()) };

    let mut folder = Folder::open(&cluster.stores[0].address)?;
    let shared = shared_memory::get().expect("the library was preloaded");
    shared.must_depose_primary.store(folder.attachment != Attachment::Detached, SeqCst);
    let server = Arc::new(StandbyServer { folder: folder.id, floor: Mutex::new(None) });
    let member = Membership::open(&cluster, runtime.clone(), None);
    let claimant = member.claimant.clone();
    let router = claimant.routes(member.discovery.routes(Router::of(member.me.id()), None));
    let listening = member.listen(|| ());
    let map = member.discovery.map.clone();
    let shown = server.clone();
    runtime.spawn(essential(async move {
        // The address may be the primary's, and then this server must not speak in its name.
        let listener = listening.await;
        tokio::spawn(essential(member.discovery.run(member.me)));
        tokio::spawn(essential(member.claimant.run(shown)));
        router.serve(listener, member.network.cluster()).await
    }));

    let mut reader = WalReader::new(wal::recovery_end().expect("recovery has begun"));
    let mut nonce = None;
    let mut was_streaming = false;
    while transaction::is_standby() {
        let mut history = folder.history.clone();
        reader.read(|record, end| {
            match record {
                DecodedRecord::Snapdex(WalRecord::Heartbeat { nonce: Some(logged), .. }) => {
                    history.record_nonce(logged, end.0);
                    nonce = Some(logged);
                }
                DecodedRecord::Started(at) => {
                    history.record_start(at.0);
                    nonce = None;
                }
                _ => {}
            }
            Ok(())
        })?;
        let floor = nonce.map(|nonce| Floor { position: reader.position().0, nonce });
        // It applies as soon as it shows a floor, and may be promoted before it hears the outcome.
        let floor = floor.filter(|_| !map.get().is_placeholder());
        let attachment = match (claimant.standing(), folder.attachment) {
            (Standing::Standby { is_enrolled: true }, _) => Attachment::Attached,
            (_, Attachment::Detached) if floor.is_some() => Attachment::Applied,
            (_, unchanged) => unchanged,
        };
        if history != folder.history || attachment != folder.attachment {
            folder.update(|it| (it.history, it.attachment) = (history, attachment))?;
        }
        shared.must_depose_primary.store(attachment != Attachment::Detached, SeqCst);
        *server.floor.lock() = floor;
        let is_streaming = replication::is_streaming();
        if std::mem::replace(&mut was_streaming, is_streaming) != is_streaming {
            claimant.set_role(if is_streaming { Role::Standby } else { Role::Follower });
        }
        pause();
    }
    Ok(())
}

/// The cluster, unless the server is promoted first or has no part in one. The secret's file may
/// yet appear.
fn await_settings() -> Option<Cluster> {
    let mut has_warned = false;
    while transaction::is_standby() {
        match settings::cluster() {
            Ok(cluster) => return Some(cluster),
            Err(problem) if !std::mem::replace(&mut has_warned, true) => {
                pgrx::warning!("this standby cannot enrol with Snapdex: {problem}");
            }
            Err(settings::SettingsError::Invalid(_)) => break,
            Err(settings::SettingsError::SecretFile(_)) => pause(),
        }
    }
    None
}

fn pause() {
    std::thread::sleep(POLL_INTERVAL);
    worker::handle_signals();
}

#[async_trait]
impl Server for StandbyServer {
    async fn folder(&self) -> Option<FolderId> {
        Some(self.folder)
    }

    async fn mark(&self) -> Option<Floor> {
        None
    }

    async fn floor(&self) -> Option<Floor> {
        *self.floor.lock()
    }

    async fn contains(&self, _: Floor) -> Option<bool> {
        None
    }

    fn last_incarnation(&self) -> Incarnation {
        Incarnation::default()
    }

    async fn detach(&self) -> snapdex_schema::Result<()> {
        Err(ErrorKind::Invalid.because("this server is a standby; promote it, and then detach it"))
    }
}
