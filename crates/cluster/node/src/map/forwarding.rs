//! Getting round a broken link between a claimant and the map's leader.
//!
//! The leader may reach its peers and the old primary, so nothing would move the leadership. Any voter
//! therefore forwards a claim, and the voters call a claimant back for the leader. The grant is still the
//! leader's compare-and-swap. Once it is made, leadership moves to a node that reaches the new holder.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use snapdex_protocol::record::{
    AskTerms, CallServer, ClaimEpoch, Forward, Process, RaiseFloors, Seat, Testimony,
};
use snapdex_protocol::to_node::NotLeader;
use snapdex_protocol::{MemberId, Network, Request, Router};
use tokio::time::timeout;

use super::witnesses::reach;
use super::{MapGroupMember, MapVoter};

/// A node needs five round trips to hear a server, and the question takes one more.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const FORWARD_TIMEOUT: Duration = Duration::from_secs(5);

pub fn routes(voter: &Arc<MapVoter>, router: Router) -> Router {
    router
        .request_with(voter, forward::<AskTerms, _>)
        .request_with(voter, forward::<ClaimEpoch, _>)
        .request_with(voter, forward::<RaiseFloors, _>)
        .request_with(voter, async |voter, CallServer(seat)| {
            Some(reach(&voter.discovery.network, &seat).await?.1)
        })
}

async fn forward<R, T>(voter: Arc<MapVoter>, Forward(request): Forward<R>) -> Result<T, NotLeader>
where
    R: Request<Reply = Result<T, NotLeader>>,
{
    let leader = voter.member()?.leader().ok_or_else(NotLeader::default)?;
    match timeout(FORWARD_TIMEOUT, voter.discovery.network.call(leader, &request)).await {
        Ok(Ok(reply)) => reply,
        Ok(Err(_)) | Err(_) => Err(NotLeader::default()),
    }
}

/// What each of `nodes` hears at `seat`, as their answers come. Those that hear nothing are left out.
pub fn testimonies_through<'a>(
    network: &'a Network,
    nodes: &[MemberId],
    seat: &'a Seat,
) -> impl Stream<Item = Testimony> + Unpin + use<'a> {
    let ask = move |node| async move {
        timeout(CALL_TIMEOUT, network.call(node, &CallServer(seat.clone()))).await.ok()?.ok()?
    };
    FuturesUnordered::from_iter(nodes.iter().copied().map(ask)).filter_map(std::future::ready)
}

impl MapGroupMember {
    /// Whether `process` is what answers at `seat`. If this node hears nothing there, most of the
    /// voters must hear that process. Any of them could have been the leader.
    pub(super) async fn reaches(&self, seat: &Seat, process: &Process) -> bool {
        if let Some((_, testimony)) = reach(&self.network, seat).await {
            return testimony.process == *process;
        }
        let map = self.copy.get();
        let mut needed = map.map_voters.len() / 2 + 1;
        let mut testimonies = testimonies_through(&self.network, &map.map_voters, seat);
        while needed > 0
            && let Some(testimony) = testimonies.next().await
        {
            needed -= usize::from(testimony.process == *process);
        }
        needed == 0
    }
}
