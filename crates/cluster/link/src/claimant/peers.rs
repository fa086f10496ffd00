//! What the processes that do not lead a database do: a follower keeps the grant, a standby applies to
//! be enrolled, and a store that has moved has the map record its address.

use std::time::Duration;

use snapdex_protocol::record::{
    ApplyForEnrolment, ChangeEnrolment, ShareGrant, Standing, testimony_at,
};
use snapdex_protocol::to_node::SearchAtSnapshot;
use snapdex_protocol::{Member, Network, Request};
use tokio::time::{sleep, timeout};

use super::{Claimant, Server, Tenure};

const GRANT_INTERVAL: Duration = Duration::from_millis(100);
const APPLICATION_INTERVAL: Duration = Duration::from_millis(500);
const FIRST_APPLICATION_INTERVAL: Duration = Duration::from_millis(100);
const APPLICATION_TIMEOUT: Duration = Duration::from_secs(1);
const MOVE_INTERVAL: Duration = Duration::from_millis(500);
const MOVE_TIMEOUT: Duration = Duration::from_secs(5);

impl Claimant {
    /// Gets the grant for the map's epoch from whichever peer has it. It never returns.
    pub(super) async fn keep_grant(&self) {
        loop {
            let epoch = self.0.discovery.map.get().record.epoch;
            if *self.0.grant.lock() != Some(epoch) {
                let peers = self.peers();
                let grants = self.0.discovery.network.call_all(&peers, &ShareGrant, GRANT_INTERVAL);
                if grants.await.into_values().any(|grant| grant == Some(epoch)) {
                    *self.0.grant.lock() = Some(epoch);
                }
            }
            sleep(GRANT_INTERVAL).await;
        }
    }

    /// Keeps telling the holder how far this standby's log goes. It never returns.
    pub(super) async fn apply(&self, tenure: Tenure, server: &dyn Server) {
        let process = &self.0.process;
        *self.0.grant.lock() = None;
        let mut maps = self.0.discovery.map.subscribe();
        loop {
            let map = self.0.discovery.map.get();
            let folder = server.folder().await;
            let enrolled = folder.and_then(|folder| map.record.standby(&process.member, folder));
            let is_enrolled = enrolled.is_some_and(|it| it.may_claim());
            self.stand(tenure, Standing::Standby { is_enrolled });
            if let Some((folder, floor)) = folder.zip(server.floor().await) {
                let application = ApplyForEnrolment { process: process.clone(), folder, floor };
                let nodes = self.call_holder(&application, APPLICATION_TIMEOUT).await.flatten();
                nodes.inspect(|nodes| nodes.tell(&self.0.discovery.network));
            }
            let pause = if is_enrolled { APPLICATION_INTERVAL } else { FIRST_APPLICATION_INTERVAL };
            let epoch = map.record.epoch;
            let _ = timeout(pause, maps.wait_for(|now| now.record.epoch != epoch)).await.is_ok();
        }
    }

    /// Asks the server that holds the epoch, if that answers within `limit`.
    pub async fn call_holder<R: Request>(&self, request: &R, limit: Duration) -> Option<R::Reply> {
        let map = self.0.discovery.map.get();
        let holder = &map.record.holder_in(self.cluster().identity.id())?.seats.first()?.member;
        let callee = Some(holder.id());
        let calling =
            Network::call_as_client_within(self.cluster(), &holder.address, callee, request, limit);
        tokio::select! {
            reply = calling => reply.ok(),
            _ = self.0.discovery.map.wait_for(|now, _| now.record.epoch != map.record.epoch) => None,
        }
    }

    /// Searches a generation at a snapshot of a standby, and returns the response's JSON.
    pub async fn search(&self, search: &SearchAtSnapshot) -> snapdex_schema::Result<String> {
        self.0.nodes.search(search).await
    }

    /// Asks the map to record this store's address, whenever the holder has it at another one. Its
    /// peers refuse it until then. It never returns.
    pub async fn keep_seat(self) {
        let me = &self.0.process.member;
        let mut last_refusal = None;
        loop {
            let map = self.0.discovery.map.get();
            let id = self.cluster().identity.id();
            let is_seated = map.record.witnesses_in(id).flatten().any(|seat| seat.member == *me);
            let is_one_of_several = map.record.holder_in(id).is_some_and(|it| it.seats.len() > 1);
            if !is_seated && is_one_of_several && self.cluster().stores.len() > 1 {
                let change = ChangeEnrolment::Move(self.0.process.clone(), self.told_peers().await);
                match timeout(MOVE_TIMEOUT, self.0.nodes.call_map(&change)).await {
                    Ok(Ok(map)) => _ = self.0.discovery.map.offer_hint(map),
                    Ok(Err(error)) if last_refusal.as_ref() != Some(&error) => {
                        tracing::error!("{error}");
                        last_refusal = Some(error);
                    }
                    Ok(Err(_)) | Err(_) => {}
                }
            }
            sleep(MOVE_INTERVAL).await;
        }
    }

    /// The other stores that this one was configured with. An address may be a tunnel, so one that
    /// answers is given at the address that it takes for its own.
    async fn told_peers(&self) -> Vec<Member> {
        let cluster = self.cluster();
        let peers = cluster.stores.iter().filter(|it| it.name != self.0.process.member.name);
        let locate = async |peer: &Member| match testimony_at(cluster, &peer.address).await {
            Ok(testimony) => testimony.process.member,
            Err(_) => peer.clone(),
        };
        futures::future::join_all(peers.map(locate)).await
    }
}
