//! Keeps a deposed primary from committing.
//!
//! The shards may have a transaction's changes from before a failover, or be cut off together with the
//! old primary. And `adopt` can replace a server that has no standby. So each commit has a node confirm the
//! epoch with the map's voters: beside the wait for the shards, and again before it is acknowledged. All
//! the commits that are waiting share one round.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::FutureExt;
use snapdex_protocol::failover::ConfirmEpoch;
use snapdex_protocol::map::ReplicaGroup;
use snapdex_protocol::record::Epoch;
use snapdex_protocol::{LeaderLookup, MemberId};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::node_client::NodeClient;

/// How long the node that answered last time is given, before the others are asked too.
const HEDGE_AFTER: Duration = Duration::from_millis(10);
/// After this long the voters are looked up again.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct EpochConfirmation {
    /// The number of the last round that has begun.
    begun: AtomicU64,
    is_wanted: Notify,
    /// The last round that has ended, and whether it confirmed the epoch.
    ended: watch::Sender<(u64, bool)>,
}

impl EpochConfirmation {
    /// Whether no later epoch had been granted when this was called.
    pub async fn confirm(&self) -> bool {
        let wanted = self.begun.load(SeqCst) + 1;
        self.is_wanted.notify_one();
        let mut ended = self.ended.subscribe();
        ended.wait_for(|&(round, _)| round >= wanted).await.is_ok_and(|ended| ended.1)
    }

    /// Runs a round whenever one is wanted. It never returns.
    pub async fn run(&self, epoch: Epoch, nodes: &NodeClient) {
        let mut quickest = None;
        loop {
            self.is_wanted.notified().await;
            // This round serves all who have asked so far.
            let _ = self.is_wanted.notified().now_or_never();
            let round = self.begun.fetch_add(1, SeqCst) + 1;
            let (node, is_confirmed) = ask_voters(epoch, nodes, quickest).await;
            quickest = Some(node);
            self.ended.send_replace((round, is_confirmed));
        }
    }
}

/// Asks until some voter says whether `epoch` is the current one, beginning with `first`.
pub async fn ask_voters(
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
