//! The background worker of a standby. It has the primary enrol this server, so that the map will
//! grant it the epoch if it is promoted, and it testifies to what it knows of the map.
//!
//! To be enrolled it must show that it follows the holder, and not a copy of that. So it reads the
//! WAL that has been replayed, in which the primary repeats its nonce, and gives that as its floor.
//!
//! It also follows the feed, serves searches, and tells the primary what cleanup must keep for it. It ends at the promotion,
//! and the relay goes on with that feed.

mod feed_follower;
mod feedback;
pub mod newer_tables;
mod searches;
mod snapshot_handover;

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use parking_lot::Mutex;
use snapdex_link::{Role, Server};
use snapdex_mvcc::Incarnation;
use snapdex_protocol::record::{Floor, FolderId, Standing, Succession};
use snapdex_protocol::{Cluster, Router, essential};
use snapdex_relay::standbys::StandbyFeed;
use snapdex_schema::ErrorKind;

use self::feed_follower::FeedFollower;
use self::feedback::FeedbackSender;
use self::searches::{StandbySearches, all_replayed};
use crate::folder::{Attachment, Folder, random};
use crate::membership;
use crate::pg::wal::{self, DecodedRecord, WalReader};
use crate::pg::{ReplicationSlot, replication, shared_memory, transaction, worker};
use crate::relay::feed_replay::{FeedReplay, replay_spool};
use crate::relay::promotion::Promotion;
use crate::relay::recovery_check::RecoveryCheck;
use crate::succession::SuccessionFile;
use crate::waiver::Waiver;
use crate::wal_record::WalRecord;
use crate::{settings, spool};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A standby goes on applying for this long after it has stopped streaming, so that it can take over from a
/// new primary to which it has yet to connect.
const STREAMING_GRACE: Duration = Duration::from_secs(60);

struct StandbyServer {
    folder: Mutex<FolderId>,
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
    note_redo_start();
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
    shared.must_depose_primary.store(true, SeqCst);
    let mut succession = SuccessionFile::open(folder.id);
    let server = Arc::new(StandbyServer { folder: Mutex::new(folder.id), floor: Mutex::new(None) });
    let member = membership::open(&cluster, runtime.clone(), None);
    let claimant = member.claimant.clone();
    let router = claimant.routes(member.discovery.routes(Router::of(member.me.id()), None));
    let listening = membership::listen(&member.me, || ());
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
    // Recovery does not wait for this worker, and a base backup lacks the spools that were made meanwhile.
    let spooled = WalReader::new(wal::redo_start()).read(|record, _| {
        replay_spool(&record);
        Ok(())
    });
    // The next worker would fail at the same place, and a spool that is missing costs only a rebuild.
    spooled
        .unwrap_or_else(|reason| pgrx::warning!("prepared transactions may be unread: {reason}"));
    let mut nonce = None;
    // The floor at which the last run ended, and the end of the record that ended it.
    let mut ended_run = None;
    let mut streamed: Option<Instant> = None;
    let mut role = Role::Follower;
    Promotion::forget();
    Waiver::save(None)?;
    let mut follower = FeedFollower::open(runtime.clone(), claimant.clone())?;
    let mut feedback = FeedbackSender::new(runtime.clone(), claimant.clone());
    let mut searches = StandbySearches::listen(claimant.clone())?;
    while transaction::is_standby() {
        note_redo_start();
        follower.fetch_if_due();
        // A follower that lacks a checkpoint will skip the WAL before the one that it gets.
        let may_skip = follower.feed().is_none();
        searches.follow(&mut follower)?;
        let is_enrolled = claimant.standing() == Standing::Standby { is_enrolled: true };
        let record = &map.get().record;
        if let Some(holder) = record.holder.as_ref().filter(|_| transaction::is_standby()) {
            // A standby that was passed over may still be waiting to succeed this server under its old id.
            if succession.is_replaced_in(record) {
                let id = FolderId(random()?);
                folder.update(|it| (it.id, it.attachment) = (id, Attachment::Applied))?;
                *server.folder.lock() = id;
                succession = SuccessionFile::open(id);
            }
            succession.set(Succession::After(holder.folder, record.epoch))?;
        }
        let is_ready = is_enrolled && folder.attachment == Attachment::Attached;
        feedback.send_if_due(is_ready, || follower.feed().map(|it| report(it, &mut searches)));
        if follower.feed().is_some() && feedback.has_caught_up() {
            RecoveryCheck::waive(shared);
            searches.trust_tables();
        }
        let mut history = folder.history.clone();
        reader.read(|record, end| {
            match record {
                DecodedRecord::Snapdex(WalRecord::Heartbeat { nonce: Some(logged), .. }) => {
                    history.record_nonce(logged, end.0);
                    nonce = Some(logged);
                }
                DecodedRecord::Started(at) => {
                    history.record_start(at.0);
                    ended_run = nonce.take().map(|nonce| (Floor { position: at.0, nonce }, end));
                }
                other if may_skip => replay_spool(&other),
                _ => {}
            }
            Ok(())
        })?;
        let floor = nonce.map(|nonce| Floor { position: reader.position().0, nonce });
        let floor = floor.or(ended_run.filter(|&(_, end)| end == reader.position()).map(|it| it.0));
        // It applies as soon as it shows a floor, and may be promoted before it hears the outcome.
        let floor = floor.filter(|_| !map.get().is_placeholder());
        let attachment = match folder.attachment {
            _ if is_enrolled => Attachment::Attached,
            Attachment::Detached if floor.is_some() => Attachment::Applied,
            unchanged => unchanged,
        };
        if history != folder.history || attachment != folder.attachment {
            folder.update(|it| (it.history, it.attachment) = (history, attachment))?;
        }
        *server.floor.lock() = floor;
        streamed = replication::is_streaming().then(Instant::now).or(streamed);
        let applies = streamed.is_some_and(|at| at.elapsed() < STREAMING_GRACE);
        let due = if applies { Role::Standby } else { Role::Follower };
        if std::mem::replace(&mut role, due) != due {
            claimant.set_role(due);
        }
        searches.serve_for(POLL_INTERVAL, &mut follower)?;
        worker::handle_signals();
    }
    Ok(follower.hand_over()?)
}

/// [`RecoveryCheck`] needs it, and the checkpoint that follows a promotion moves it at once.
fn note_redo_start() {
    let start = wal::redo_start();
    if let Some(shared) = shared_memory::get().filter(|_| transaction::is_standby()) {
        shared.standby_redo.store(start.0, SeqCst);
    }
}

/// Forgets what no snapshot needs, and says what the primary must keep.
fn report(replay: &mut FeedReplay, searches: &mut StandbySearches) -> StandbyFeed {
    let xmin = match transaction::is_hot_standby() {
        true => transaction::oldest_xmin(),
        false => replay.reader.oldest_running,
    };
    let latest = all_replayed(xmin);
    replay.wal_state.record_visible(&latest);
    replay.reader.unfinished.forget_before(xmin);
    spool::sweep(|xid| xid < xmin);
    StandbyFeed { cursor: replay.feed.end(), needs: searches.needs(&replay.wal_state, &latest) }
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
        Some(*self.folder.lock())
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

    async fn detach(&self, _: bool) -> snapdex_schema::Result<()> {
        Err(ErrorKind::Invalid.because("this server is a standby; promote it, and then detach it"))
    }
}
