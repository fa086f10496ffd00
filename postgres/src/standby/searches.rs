//! Serves the searches of a hot standby's sessions.
//!
//! A standby's snapshot includes just the commits that had been replayed when it was taken, so it is a
//! position in the feed. The replicas prove that they have that very history, as for any other snapshot.
//! Only the primary can hold cleanup back, so the worker reports what the backends may still search at.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use snapdex_link::Claimant;
use snapdex_mvcc::{
    FeedEvent, FeedRecord, Generation, Horizon, IncarnationStart, Position, Snapshot,
};
use snapdex_protocol::essential;
use snapdex_protocol::to_node::SearchAtSnapshot;
use snapdex_relay::backend::BackendTransaction;
use snapdex_relay::backend_snapshots::BackendSnapshots;
use snapdex_relay::commit_order::CommitOrder;
use snapdex_schema::{Error, ErrorKind, Result};
use tokio::io::AsyncWriteExt;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::oneshot;

use super::feed_follower::FeedFollower;
use super::{newer_tables, snapshot_handover};
use crate::catalogue::FeedId;
use crate::error::stale;
use crate::pg::{self, transaction};
use crate::relay::frame_reader::FrameReader;
use crate::relay::wal_state::WalReplayState;
use crate::wire::{self, Call, Request, StandbySearch};
use crate::xid::{PgSnapshot, Xid};

/// How long a search waits for this standby to follow the feed as far as its snapshot.
const FEED_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(1);

/// A snapshot that a backend wants placed in the feed.
struct Placement {
    pg_snapshot: PgSnapshot,
    /// The transaction that has no other snapshot.
    only_snapshot_of: Option<BackendTransaction>,
    /// The index that is to be searched at it, by feed, generation and name.
    index: Option<(FeedId, Generation, String)>,
}

/// Its place, and the epoch that this standby's feed has reached.
type Place = (Snapshot, u64);
/// A placement, and where to send the outcome. There is none if the feed has not got that far.
type Job = (Arc<Placement>, oneshot::Sender<Option<Result<Place>>>);

/// The main thread's end.
pub struct StandbySearches {
    jobs: mpsc::Receiver<Job>,
    /// There is one while the feed is followed, and the tables are trusted.
    commit_order: Option<CommitOrder>,
    /// When there last was, or else when this worker started.
    served: Instant,
    are_tables_trusted: bool,
    /// The highest id of any commit in the feed.
    highest: Xid,
    backends: Rc<RefCell<BackendSnapshots>>,
}

impl StandbySearches {
    /// Begins to take the backends' connections. Call it within the runtime.
    pub fn listen(claimant: Claimant) -> io::Result<StandbySearches> {
        _ = std::fs::remove_file(wire::SOCKET);
        let listener = UnixListener::bind(wire::SOCKET)?;
        let (sender, jobs) = mpsc::channel();
        let serve = move |socket| serve(socket, sender.clone(), claimant.clone());
        tokio::spawn(essential(crate::relay::accept(listener, serve)));
        Ok(StandbySearches {
            jobs,
            commit_order: None,
            served: Instant::now(),
            are_tables_trusted: !newer_tables::are_suspected(),
            highest: Xid(0),
            backends: snapshot_handover::take_over(),
        })
    }

    /// Call it once the WAL has caught up with the tables.
    pub fn trust_tables(&mut self) {
        if !std::mem::replace(&mut self.are_tables_trusted, true) {
            newer_tables::rule_out();
        }
    }

    /// Brings the feed up to the WAL that has been replayed.
    pub fn follow(&mut self, follower: &mut FeedFollower) -> io::Result<()> {
        let mut in_feed = BTreeSet::new();
        let mut commits = follower.read(|record| {
            if let FeedEvent::Commit(commit) = &record.event {
                in_feed.insert(Xid(commit.writer.id));
            }
            self.apply(record);
        })?;
        // If an incarnation has begun since one of the feed's commits, the order has forgotten that.
        commits.retain(|xid| !in_feed.contains(xid));
        if let Some(order) = &mut self.commit_order {
            commits.into_iter().for_each(|xid| order.note_commit(xid));
            self.served = Instant::now();
        }
        match follower.feed().filter(|_| self.are_tables_trusted).map(|replay| &replay.wal_state) {
            None if self.commit_order.take().is_some() => _ = self.backends.take(),
            Some(state) if self.commit_order.is_none() => {
                self.highest =
                    state.unseen_commits.keys().fold(state.highest_visible, |a, &b| a.max(b));
                self.begin(state.incarnation_start, state.head());
            }
            None | Some(_) => {}
        }
        Ok(())
    }

    /// Places the snapshots of the searches that come within `time`.
    pub fn serve_for(&mut self, time: Duration, follower: &mut FeedFollower) -> io::Result<()> {
        let deadline = Instant::now() + time;
        while let Some(left) = deadline.checked_duration_since(Instant::now())
            && let Ok(first) = self.jobs.recv_timeout(left)
        {
            let jobs: Vec<_> = [first].into_iter().chain(self.jobs.try_iter()).collect();
            self.follow(follower)?;
            for (placement, reply) in jobs {
                _ = reply.send(match follower.feed().filter(|_| self.commit_order.is_some()) {
                    Some(feed) => self.place(&placement, &feed.wal_state),
                    // A search that waits holds a snapshot, which can stop the very replay that it needs.
                    None => (self.served.elapsed() >= FEED_TIMEOUT).then(|| Err(not_following())),
                });
            }
        }
        Ok(())
    }

    /// What cleanup must keep, given that no snapshot has an `xmin` before `latest`'s.
    pub fn needs(&mut self, state: &WalReplayState, latest: &PgSnapshot) -> Horizon {
        let mut backends = self.backends.borrow_mut();
        if let Some(order) = &mut self.commit_order {
            let processes = pg::processes(&state.indexed_databases().collect());
            backends.record_poll(&processes, order.settled(latest), order);
            order.forget(latest.xmin, latest);
        }
        let position = backends.floor().into_iter().fold(state.last_change, Position::min);
        Horizon::new(position, backends.spans())
    }

    fn place(
        &mut self,
        Placement { pg_snapshot, only_snapshot_of, index }: &Placement,
        state: &WalReplayState,
    ) -> Option<Result<Place>> {
        // A commit becomes visible just before it counts as replayed, and so can be read.
        if state
            .pending_writers()
            .any(|xid| pg_snapshot.includes(xid) && transaction::has_committed(xid))
        {
            return None;
        }
        if let Some((feed_id, generation, name)) = index
            && (state.feed_id != *feed_id || !state.capturing.contains_key(generation))
        {
            return Some(Err(stale(name)));
        }
        let snapshot = match self.backends.borrow().to_feed_snapshot(pg_snapshot) {
            Some(registered) => Ok(registered),
            None => {
                self.commit_order.as_ref()?.to_feed_snapshot(pg_snapshot, &all_replayed(Xid(0)))
            }
        };
        if let (Some(backend), Ok(snapshot)) = (*only_snapshot_of, &snapshot) {
            self.backends.borrow_mut().register(backend, pg_snapshot, snapshot);
        }
        Some(snapshot.map(|it| (it, state.incarnation_start.incarnation.epoch())))
    }

    fn apply(&mut self, record: &FeedRecord) {
        match (&mut self.commit_order, &record.event) {
            (Some(order), FeedEvent::Commit(commit)) => {
                self.highest = self.highest.max(Xid(commit.writer.id));
                order.push(record.position, Xid(commit.writer.id));
            }
            (Some(_), FeedEvent::Incarnation(start)) => self.begin(*start, record.position),
            (None, _) | (_, FeedEvent::Horizon(_)) => {}
        }
    }

    fn begin(&mut self, start: IncarnationStart, position: Position) {
        let order =
            CommitOrder::new(start, self.highest, BTreeMap::new(), transaction::has_committed);
        self.commit_order = Some(order.starting_at(position));
    }
}

/// Stands for a standby's latest snapshot, which includes every commit that has been read from its WAL.
pub fn all_replayed(xmin: Xid) -> PgSnapshot {
    PgSnapshot { xmin, xmax: Xid(u64::MAX), running: Vec::new() }
}

/// Serves one backend, which closes its socket to cancel a search.
async fn serve(socket: UnixStream, jobs: mpsc::Sender<Job>, claimant: Claimant) {
    let (requests, mut replies) = socket.into_split();
    let mut requests = FrameReader::new(requests);
    while let Ok(Some(request)) = requests.next().await {
        let Request::Call(number, call) = request else { continue };
        let mut frame = Vec::new();
        let answering = async {
            match *call {
                Call::SearchOnStandby(search) => {
                    wire::encode(&(number, answer(search, &jobs, &claimant).await), &mut frame)
                }
                Call::Register(pg_snapshot, backend) => {
                    let placement =
                        Placement { pg_snapshot, only_snapshot_of: Some(backend), index: None };
                    wire::encode(
                        &(number, await_place(placement, &jobs).await.map(drop)),
                        &mut frame,
                    )
                }
                _ => wire::encode(&(number, Err::<(), _>(not_following())), &mut frame),
            }
        };
        tokio::select! {
            () = answering => {}
            _ = requests.next() => return,
        }
        if replies.write_all(&frame).await.is_err() {
            return;
        }
    }
}

async fn await_place(placement: Placement, jobs: &mpsc::Sender<Job>) -> Result<Place> {
    let placement = Arc::new(placement);
    let deadline = Instant::now() + FEED_TIMEOUT;
    loop {
        let (reply, placed) = oneshot::channel();
        _ = jobs.send((placement.clone(), reply));
        match placed.await {
            Ok(Some(place)) => return place,
            _ if Instant::now() < deadline => tokio::time::sleep(RETRY_DELAY).await,
            _ => return Err(not_following()),
        }
    }
}

fn not_following() -> Error {
    ErrorKind::Unavailable.because(
        "this standby does not follow the search cluster's primary, or has yet to catch up with it; \
         see `snapdex status`, or search on the primary",
    )
}

async fn answer(
    StandbySearch { name, feed_id, generation, text_order, view, body }: StandbySearch,
    jobs: &mpsc::Sender<Job>,
    claimant: &Claimant,
) -> Result<String> {
    let placement = Placement {
        pg_snapshot: view.pg_snapshot,
        only_snapshot_of: view.only_snapshot_of,
        index: Some((feed_id, generation, name.clone())),
    };
    let (snapshot, epoch) = await_place(placement, jobs).await?;
    let zone_files = crate::pg::time_zones::named_in(&body);
    let search = SearchAtSnapshot {
        index: Some(name.clone()),
        generation,
        text_order,
        body,
        snapshot,
        zone_files,
    };
    claimant.search(&search).await.map_err(|error| match error.kind {
        ErrorKind::NoIndex => ErrorKind::Unavailable.because(format!(
            "the primary has replaced index [{name}], and this standby is behind; try again"
        )),
        // To a replica, the snapshot of a deposed primary's standby looks like a fault of the index.
        ErrorKind::Unavailable if epoch < claimant.discovery().map.get().record.epoch.number => {
            not_following()
        }
        _ => error,
    })
}
