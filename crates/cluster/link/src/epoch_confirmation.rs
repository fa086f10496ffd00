//! Keeps a deposed primary from committing.
//!
//! The shards may have a transaction's changes from before a failover, or be cut off together with the
//! old primary. And `adopt` can replace a server that has no standby. So each commit confirms the epoch
//! with the map's voters: beside the wait for the shards, and again before it is acknowledged. All the
//! commits that are waiting share one round, and [rounds overlap](snapdex_protocol::shared_calls).
//!
//! The link [asks the voters itself](snapdex_protocol::voter_poll), which takes one round trip. That can
//! only say yes. If they disagree with its copy of the map or are silent, it has a node ask for it, since a
//! node may have a later map, reach more voters, or turn to their leader.

use std::time::Duration;

use parking_lot::Mutex;
use snapdex_protocol::failover::ConfirmEpoch;
use snapdex_protocol::map::ReplicaGroup;
use snapdex_protocol::record::Epoch;
use snapdex_protocol::voter_poll::{EpochStamp, GetLoggedEpoch, VoterPoll};
use snapdex_protocol::{LeaderLookup, MemberId, shared_calls};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{sleep, timeout};

use crate::node_client::NodeClient;

/// How long the voters are given, before a node is asked too.
const NODE_AFTER: Duration = Duration::from_millis(50);
/// How long the node that answered last time is given, before the others are asked too.
const HEDGE_AFTER: Duration = Duration::from_millis(10);
/// After this long the voters are looked up again.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
/// Any more commits wait for a later round.
const MAX_WAITING: usize = 4096;

type Waiter = oneshot::Sender<bool>;

/// Where commits wait for rounds.
pub struct EpochConfirmation {
    waiting: mpsc::Sender<Waiter>,
    /// While group commit pauses, the commits whose changes have yet to be sent.
    held: Mutex<Option<Vec<Waiter>>>,
}

/// Runs the rounds of an [`EpochConfirmation`].
pub struct ConfirmationRounds(mpsc::Receiver<Waiter>);

impl EpochConfirmation {
    pub fn new() -> (EpochConfirmation, ConfirmationRounds) {
        let (waiting, waiters) = mpsc::channel(MAX_WAITING);
        (EpochConfirmation { waiting, held: Mutex::default() }, ConfirmationRounds(waiters))
    }

    /// Whether no later epoch had been granted when this was called.
    pub async fn confirm(&self) -> bool {
        let (waiter, is_confirmed) = oneshot::channel();
        let _ = self.waiting.send(waiter).await;
        is_confirmed.await.unwrap_or(false)
    }

    /// The same for a commit that also waits for its shards. Its round need not begin before its changes
    /// are sent.
    pub async fn confirm_beside_shards(&self) -> bool {
        let (waiter, is_confirmed) = oneshot::channel();
        let is_held = self.held.lock().as_mut().map(|held| held.push(waiter)).is_some();
        if is_held && let Ok(is_confirmed) = is_confirmed.await {
            return is_confirmed;
        }
        self.confirm().await
    }

    /// Has all who [confirm beside their shards](Self::confirm_beside_shards) during `pause` share the
    /// round after it.
    pub async fn hold_during(&self, pause: impl Future<Output = ()>) {
        *self.held.lock() = Some(Vec::new());
        pause.await;
        let held = self.held.lock().take();
        // A waiter for which there is no room is dropped, and its commit then asks for itself.
        held.into_iter().flatten().for_each(|waiter| _ = self.waiting.try_send(waiter));
    }
}

impl ConfirmationRounds {
    /// Runs a round whenever one is wanted.
    pub async fn run(self, epoch: Epoch, nodes: &NodeClient) {
        let voters = VoterPoll::new(None);
        let quickest_node = Mutex::new(None);
        let round = || async {
            let map = nodes.map.get();
            let stamp = EpochStamp::of(&map).filter(|stamp| stamp.epoch == epoch);
            let has_dissent = &Notify::new();
            let is_down = |voter| nodes.network.is_down(voter);
            let ask = |voter| async move {
                let logged = nodes.network.call(voter, &GetLoggedEpoch).await.ok()?;
                if logged.is_some() && logged != stamp {
                    has_dissent.notify_one();
                }
                logged
            };
            let through_node = async {
                if stamp.is_some() && VoterPoll::may_agree(&map, is_down) {
                    let _ = timeout(NODE_AFTER, has_dissent.notified()).await;
                }
                let first = *quickest_node.lock();
                let (node, is_confirmed) = ask_through_node(epoch, nodes, first).await;
                *quickest_node.lock() = Some(node);
                is_confirmed
            };
            tokio::select! {
                biased;
                () = voters.await_agreement(&map, is_down, ask), if stamp.is_some() => true,
                is_confirmed = through_node => is_confirmed,
            }
        };
        self.run_with(round).await
    }

    /// The same, with `round` to say whether the epoch still holds.
    pub async fn run_with<F: Future<Output = bool>>(self, round: impl Fn() -> F) {
        shared_calls::serve(self.0, round).await
    }
}

/// Asks until some voter says whether `epoch` is the current one, beginning with `first`.
pub async fn ask_through_node(
    epoch: Epoch,
    nodes: &NodeClient,
    first: Option<MemberId>,
) -> (MemberId, bool) {
    loop {
        let members = nodes.map.get().member_nodes(ReplicaGroup::Map);
        let Some(guess) = first.or(members.first().copied()) else {
            sleep(HEDGE_AFTER).await;
            continue;
        };
        let lookup = LeaderLookup { members: &members, guess, hedge_after: HEDGE_AFTER };
        let request = ConfirmEpoch(epoch);
        let asking = lookup.call(&nodes.network, &request, Ok);
        if let Ok(answer) = timeout(ATTEMPT_TIMEOUT, asking).await {
            return answer;
        }
    }
}
