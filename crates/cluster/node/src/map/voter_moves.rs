//! What keeps a voter with an old disk from undoing a move of the map's own voters.
//!
//! **The anomaly.** D replaces C, which is cut off and keeps its log. B then returns with a disk from
//! before the move. B and C are a majority of the old voters, and A and D of the new. One group could
//! grant an epoch while the other goes on confirming the last.
//!
//! **The holder witnesses every move.** Raft changes its members only once the holder has saved a map
//! that lists the move, and each stage ends only once it has saved one with Raft's members as they then
//! are. So no log from before the move is attested. While the holder is down, the voters stay as they are.
//!
//! **A move that may have left an only voter.** That voter decides alone afterwards. If its disk goes
//! back, and it meets the peer that it removed, each hears from all the others and needs no attestation.
//! But the peer's log lists the move, since both committed that. So a new leader whose map lists such a
//! move asks the witnesses before it confirms or changes anything.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use snapdex_protocol::Member;
use snapdex_protocol::discovery::SaveMap;
use snapdex_protocol::map::{ClusterMap, ReplicaGroup};
use snapdex_protocol::record::Testify;
use tokio::time::{sleep, timeout};

use super::{MapGroupMember, MapVoter};

const SAVE_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Whether `map` lists a move to or from an only voter.
fn moves_only_voter(map: &ClusterMap) -> bool {
    map.map_voters.len() == 1 && map.stage(ReplicaGroup::Map).is_some()
}

impl MapGroupMember {
    /// Whether `map` lists no move of its voters, or most of its holder's processes have saved it.
    pub(super) async fn is_move_witnessed(&self, map: Arc<ClusterMap>) -> bool {
        map.stage(ReplicaGroup::Map).is_none() || self.save_on_holder(&map).await
    }

    /// Whether most of the processes of its holder have saved `map` in time.
    pub(super) async fn save_on_holder(&self, map: &Arc<ClusterMap>) -> bool {
        let holder = map.record.holder_in(self.cluster);
        // A vacant record goes to the database that this node was configured with.
        let stores = match holder {
            Some(holder) => holder.seats.iter().map(|seat| seat.member.id()).collect(),
            None => Vec::from_iter(self.network.cluster().seed_stores().iter().map(Member::id)),
        };
        let request = &SaveMap(map.clone());
        let saves = |&store| async move {
            // The connection may still lead to the previous holder's process of that name.
            let testimony = self.network.call(store, &Testify).await;
            testimony.is_ok_and(|it| holder.is_none_or(|holder| holder.has(&it.process.member)))
                && self.network.call(store, request).await.is_ok_and(|is_saved| is_saved)
        };
        let majority = stores.len() / 2 + 1;
        let answers: FuturesUnordered<_> = stores.iter().map(saves).collect();
        let saved = answers.filter(|&is_saved| std::future::ready(is_saved));
        timeout(SAVE_TIMEOUT, saved.take(majority).count()).await == Ok(majority)
    }

    /// Whether the leader of `term`, whose log ends with `map`, must ask the witnesses before it acts.
    pub(super) fn awaits_hearing(&self, map: &ClusterMap, term: u64) -> bool {
        moves_only_voter(map)
            && self.begun_term.load(Relaxed) != term
            && self.heard_term.load(Relaxed) != term
    }
}

impl MapVoter {
    /// Asks the witnesses whenever `member` awaits that. If they have a later map than the group's log,
    /// the group is refounded from it. It never returns.
    pub(super) async fn hear_for_new_leader(&self, member: &MapGroupMember) {
        let copy = &self.discovery.map;
        let mut statuses = member.group.status();
        loop {
            sleep(POLL_INTERVAL).await;
            let is_new = |term| member.begun_term.load(Relaxed) != term;
            let _ = statuses.wait_for(|it| it.leader == Some(self.me) && is_new(it.term)).await;
            let Ok((logged, term)) = member.read().await else { continue };
            if !member.awaits_hearing(&logged, term) || !self.agrees_with_witnesses().await {
                continue;
            }
            let latest = copy.get();
            if logged.descends_from(latest.id()) {
                member.heard_term.store(term, Relaxed);
            } else if member.read().await.is_ok_and(|(_, now)| now == term) {
                // This member still leads, so no successor of its own has made that map.
                tracing::warn!("the voters' logs of the map are out of date, so they begin anew");
                copy.offer_hint(latest.refounded(rand::random(), rand::random()).into());
            }
        }
    }
}
