//! Correcting a map whose voters' disks have all gone back to before a failover or an adoption.
//!
//! Voters that hear from all their peers wait for no server, or a dead standby would stop the cluster
//! after each power cut. But each asks the servers as it starts, and until the map has a leader. If one
//! that answers knows of a later holder, the leader takes that record. So this helps only if such a server
//! is within reach.

use std::sync::Arc;
use std::time::Duration;

use snapdex_protocol::map::ClusterMap;
use tokio::time::sleep;

use super::witnesses::maps_of;
use super::{MapGroupMember, MapVoter};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

impl MapVoter {
    /// Asks the servers once, unless the map turns out to have a leader.
    pub(super) async fn look_for_forgotten_failover(&self) {
        self.until_confirmed(self.take_map_with_later_holder()).await;
    }

    /// Goes on asking them, since a holder may have yet to announce itself.
    pub async fn keep_looking_for_forgotten_failover(&self) {
        let looking = async {
            loop {
                sleep(POLL_INTERVAL).await;
                self.take_map_with_later_holder().await;
            }
        };
        self.until_confirmed(looking).await;
    }

    async fn until_confirmed(&self, work: impl Future<Output = ()>) {
        tokio::select! {
            () = work => {}
            _ = self.discovery.map.wait_for(|_, is_confirmed| is_confirmed) => {}
        }
    }

    async fn take_map_with_later_holder(&self) {
        let own = self.discovery.map.get();
        if !own.map_voters.contains(&self.me) {
            return;
        }
        let hearing = self.witnesses.ask(&own.record, &[]).await;
        let later = hearing.testimonies().filter(|(_, it)| it.record.has_replaced(&own.record));
        for (_, map) in maps_of(&self.discovery.network, later.collect()).await.unwrap_or_default()
        {
            self.discovery.map.offer_hint(map);
        }
    }
}

impl MapGroupMember {
    /// This node's copy, if that was made from `logged` and has replaced its holder.
    pub(super) fn forgotten_by(&self, logged: &ClusterMap) -> Option<Arc<ClusterMap>> {
        let copy = self.copy.get();
        (copy.descends_from(logged.id()) && copy.record.has_replaced(&logged.record))
            .then_some(copy)
    }
}
