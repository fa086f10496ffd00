//! Confirming that the server which gave a snapshot still held the epoch when the search began.
//!
//! A deposed primary goes on giving out snapshots until it hears of its successor. So beside each
//! request for one, a node [asks the map's voters](snapdex_protocol::voter_poll) for the latest epoch in
//! their logs, committed or not. The search runs meanwhile, and all the searches that are waiting share one
//! round. While there are more searches at work than cores, a round is held back briefly: no core falls
//! idle for that, and far more share it.
//!
//! A voter answers only once it has rejoined, since its disk may be old. While the voters are changing, or
//! if they disagree, the leader is asked.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use snapdex_planted_bugs::Bug;
use snapdex_protocol::map::{ClusterMap, ReplicaGroup};
use snapdex_protocol::record::Epoch;
use snapdex_protocol::to_node::NotLeader;
use snapdex_protocol::voter_poll::{EpochStamp, GetLoggedEpoch, VoterPoll};
use snapdex_protocol::{Channel, LeaderLookup, MemberId, Network, Router, essential, requests};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{MapGroupMember, MapVoter};

/// How long all the voters are given, before the leader is asked too.
const LEADER_AFTER: Duration = Duration::from_millis(50);
/// The longest that a busy node holds a round back.
const BUSY_DELAY: Duration = Duration::from_millis(2);

/// Asks the map's leader for the epoch, which it confirms with a majority.
#[derive(Serialize, Deserialize)]
struct GetCommittedEpoch;

requests! {
    GetCommittedEpoch = 54 => Result<Epoch, NotLeader>;
}

impl MapGroupMember {
    /// The stamp of the latest map in this voter's log, if it is known to have forgotten nothing. The log
    /// is read only when it has changed.
    async fn logged_stamp(&self) -> Option<EpochStamp> {
        let heard_of = self.copy.get().record.epoch.number;
        let is_latest = |stamp: &EpochStamp| stamp.epoch.number >= heard_of;
        if !self.group.status().borrow().has_rejoined {
            return None;
        }
        let changes = self.group.log_changes();
        if let Some((read_at, stamp)) = *self.logged_stamp.lock()
            && read_at == changes
        {
            return stamp.filter(is_latest);
        }
        let stamp = EpochStamp::of(&*self.logged_maps().await?.pop()?);
        *self.logged_stamp.lock() = Some((changes, stamp));
        stamp.filter(is_latest)
    }
}

/// Finds out which epoch is the current one. Clones share its rounds.
#[derive(Clone, Default)]
pub struct EpochCheck(Arc<Rounds>);

#[derive(Default)]
struct Rounds {
    /// The number of the last round that has begun.
    begun: AtomicU64,
    is_wanted: Notify,
    cores: usize,
    /// How many callers have other work to do before they need their round.
    working: AtomicUsize,
    has_idle_core: Notify,
    /// The last round that has ended, and what it found.
    ended: watch::Sender<(u64, Epoch)>,
}

impl Rounds {
    fn is_busy(&self) -> bool {
        self.working.load(SeqCst) > self.cores
    }
}

/// A round that began after this was made.
pub struct PendingEpoch<'a> {
    worker: Worker<'a>,
    round: u64,
}

/// One of [`Rounds::working`].
struct Worker<'a>(&'a Rounds);

impl Drop for Worker<'_> {
    fn drop(&mut self) {
        if self.0.working.fetch_sub(1, SeqCst) == self.0.cores + 1 {
            self.0.has_idle_core.notify_waiters();
        }
    }
}

impl EpochCheck {
    /// Its rounds use the runtime and the channel of those who wait for them, of whom `cores` can work
    /// at once. They keep the log open until the handle is dropped.
    pub fn start(
        voter: Arc<MapVoter>,
        cores: usize,
        runtime: &Handle,
        channel: Channel,
    ) -> (EpochCheck, AbortOnDropHandle<()>) {
        let rounds = Arc::new(Rounds { cores, ..Rounds::default() });
        let network = voter.discovery.network.on(channel);
        let poll = EpochPoll { voters: VoterPoll::new(Some(voter.me)), voter, network };
        let shared = rounds.clone();
        let task = runtime.spawn(essential(async move {
            loop {
                shared.is_wanted.notified().await;
                let has_idle_core = shared.has_idle_core.notified();
                if shared.is_busy() {
                    let _ = timeout(BUSY_DELAY, has_idle_core).await;
                }
                // This round serves all who have asked so far, so their request for another is dropped.
                let _ = shared.is_wanted.notified().now_or_never();
                let round = shared.begun.fetch_add(1, SeqCst) + 1;
                shared.ended.send_replace((round, poll.run().await));
            }
        }));
        (EpochCheck(rounds), AbortOnDropHandle::new(task))
    }

    /// Has a round begin, at once or when the present one has ended.
    pub fn begin(&self) -> PendingEpoch<'_> {
        self.0.working.fetch_add(1, SeqCst);
        let round = self.0.begun.load(SeqCst) + 1;
        self.0.is_wanted.notify_one();
        PendingEpoch { worker: Worker(&self.0), round }
    }

    /// Whether more callers are at work than there are cores.
    pub fn is_busy(&self) -> bool {
        self.0.is_busy()
    }

    /// Adds the answers to other members' rounds.
    pub fn routes(voter: &Arc<MapVoter>, router: Router) -> Router {
        router
            .request_with(voter, async |voter, GetLoggedEpoch| {
                voter.member().ok()?.logged_stamp().await
            })
            .request_with(voter, async |voter, GetCommittedEpoch| {
                Ok(voter.member()?.confirm().await?.record.epoch)
            })
    }
}

impl PendingEpoch<'_> {
    /// Whether no grant after `epoch` had been used when this was made. It waits while the voters
    /// cannot say.
    pub async fn confirms(self, epoch: Epoch) -> bool {
        if Bug::EpochUnconfirmed.is_planted() {
            return true;
        }
        let mut ended = self.worker.0.ended.subscribe();
        drop(self.worker);
        let found = ended.wait_for(|&(round, _)| round >= self.round).await;
        found.is_ok_and(|found| found.1 == epoch)
    }
}

struct EpochPoll {
    voter: Arc<MapVoter>,
    network: Network,
    voters: VoterPoll,
}

impl EpochPoll {
    async fn run(&self) -> Epoch {
        let mut maps = self.voter.discovery.map.subscribe();
        loop {
            let map = maps.borrow_and_update().clone();
            let is_down = |voter| voter != self.voter.me && self.network.is_down(voter);
            let ask = |voter| self.logged_stamp(voter);
            tokio::select! {
                biased;
                () = self.voters.await_agreement(&map, is_down, ask) => return map.record.epoch,
                epoch = self.ask_leader(&map, VoterPoll::may_agree(&map, is_down)) => return epoch,
                _ = async { maps.wait_for(|now| !has_same_answer(now, &map)).await.is_ok() } => {}
            }
        }
    }

    async fn logged_stamp(&self, voter: MemberId) -> Option<EpochStamp> {
        match voter == self.voter.me {
            true => self.voter.member().ok()?.logged_stamp().await,
            false => self.network.call(voter, &GetLoggedEpoch).await.ok()?,
        }
    }

    async fn ask_leader(&self, map: &ClusterMap, may_voters_agree: bool) -> Epoch {
        if may_voters_agree {
            sleep(LEADER_AFTER).await;
        }
        let members = map.member_nodes(ReplicaGroup::Map);
        let known = self.voter.member().ok().and_then(|member| member.leader());
        let Some(guess) = known.or(members.first().copied()) else {
            return std::future::pending().await;
        };
        let lookup = LeaderLookup { members: &members, guess, hedge_after: LEADER_AFTER };
        lookup.call(&self.network, &GetCommittedEpoch, |reply| reply).await.1
    }
}

/// Whether a round that began with the map `then` would begin in the same way with `now`.
fn has_same_answer(now: &ClusterMap, then: &ClusterMap) -> bool {
    std::ptr::eq(now, then)
        || (EpochStamp::of(now) == EpochStamp::of(then)
            && now.member_nodes(ReplicaGroup::Map) == then.member_nodes(ReplicaGroup::Map))
}
