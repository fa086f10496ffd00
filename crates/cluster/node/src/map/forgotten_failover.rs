//! Correcting a map whose voters' disks have all gone back to before a failover or an adoption.
//!
//! Voters that hear from all their peers wait for no server, or a dead standby would stop the cluster
//! after each power cut. But each asks the servers as it starts, and until the map has a leader. If one
//! that answers knows of a later holder, the leader takes that record. So this helps only if such a server
//! is within reach.
//!
//! A folder that has been put back from a backup is known to be a copy, as one after a power cut is not.
//! Its voter does wait for the silent standbys, unless the other voters have a leader without it,
//! or so many of their folders are originals that one of those has taken part in any grant.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdex_consensus::is_log_copied;
use snapdex_protocol::map::{ClusterMap, ReplicaGroup};
use snapdex_protocol::{Router, requests, state_file};
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::witnesses::maps_of;
use super::{MapGroupMember, MapVoter};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// It has the folder's id, as of when its map was last confirmed.
const CONFIRMED_FILE: &str = "confirmed-folder";

/// Asks a node whether its folder is the very one whose map was last confirmed. An empty one is not.
#[derive(Serialize, Deserialize)]
struct IsFolderOriginal;

requests! {
    IsFolderOriginal = 183 => bool;
}

/// Marks a folder as a copy if its log is one. That also shows for a backup of folder format 8, which has
/// no id of its own. Call it before the log is opened.
pub fn note_if_copied(dir: &Path) {
    const NO_FOLDERS_ID: u64 = 0;
    if is_log_copied(&dir.join("log")).unwrap_or(false) {
        state_file::write(&dir.join(CONFIRMED_FILE), &NO_FOLDERS_ID)
            .unwrap_or_else(|error| tracing::warn!("{error}"));
    }
}

impl MapVoter {
    /// Adds the answer about this node's folder.
    pub fn folder_routes(self: &Arc<Self>, router: Router) -> Router {
        router.request_with(self, async |voter, IsFolderOriginal| voter.is_copy() == Some(false))
    }

    /// Asks the servers, unless the map turns out to have a leader. It does so only once, unless this
    /// folder is a copy and a standby is silent.
    pub(super) async fn look_for_forgotten_failover(&self) {
        let is_copy = self.is_copy() == Some(true);
        let looking = async {
            loop {
                let silent = self.take_map_with_later_holder().await;
                if !is_copy || silent.is_empty() || self.has_original_in_each_majority().await {
                    break;
                }
                self.witnesses.note_awaited(silent);
                sleep(POLL_INTERVAL).await;
            }
        };
        self.until_confirmed(looking).await;
    }

    /// Notes which folder this is, once its saved map has been confirmed.
    pub async fn remember_folder(&self) {
        let Some(id) = self.folder_id else { return };
        self.discovery.saved.wait_for(|_, is_confirmed| is_confirmed).await;
        block_in_place(|| state_file::write(&self.dir.join(CONFIRMED_FILE), &id))
            .unwrap_or_else(|error| tracing::warn!("{error}"));
    }

    /// Whether this folder has been copied since its map was last confirmed, if that is known.
    fn is_copy(&self) -> Option<bool> {
        let confirmed = block_in_place(|| state_file::read::<u64>(&self.dir.join(CONFIRMED_FILE)));
        confirmed.ok().flatten().zip(self.folder_id).map(|(then, now)| then != now)
    }

    async fn has_original_in_each_majority(&self) -> bool {
        let voters = self.discovery.map.get().map_voters.clone();
        let asked = self.members(&voters);
        let answers =
            self.discovery.network.call_all(&asked, &IsFolderOriginal, POLL_TIMEOUT).await;
        2 * answers.values().filter(|&&is_original| is_original).count() >= voters.len()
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

    /// Returns the addresses of the silent standbys, any of which may have taken over.
    async fn take_map_with_later_holder(&self) -> Vec<String> {
        let own = self.discovery.map.get();
        if !own.map_voters.contains(&self.me) {
            return Vec::new();
        }
        let hearing = self.witnesses.ask(&own.record, &[]).await;
        let later = hearing.testimonies().filter(|(_, it)| it.record.has_replaced(&own.record));
        for (_, map) in maps_of(&self.discovery.network, later.collect()).await.unwrap_or_default()
        {
            self.discovery.map.offer_hint(map);
        }
        let standbys = own.record.standbys.iter().filter(|it| it.is_witness());
        let mut silent = hearing.awaited();
        silent.retain(|address| standbys.clone().any(|it| it.is_at(address)));
        silent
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

/// Whether a leader whose log has `logged` should give up `held`, its copy of the map, which is of
/// another history.
///
/// A leader that takes a witness's record begins a history that conflicts with that witness's map. Until
/// the other voters hear of it, most of them hold the witness's map, and the leader's copy may give way
/// to that. But the very same voters have elected this leader, and `held` knows no later holder.
pub(super) fn is_superseded(held: &ClusterMap, logged: &ClusterMap) -> bool {
    let voters = |map: &ClusterMap| map.member_nodes(ReplicaGroup::Map);
    held.conflicts_with(logged)
        && held.group_nonce == logged.group_nonce
        && logged.map_voters.len() > 1
        && voters(held) == voters(logged)
        && !held.record.has_replaced(&logged.record)
}

#[cfg(test)]
mod tests {
    use snapdex_protocol::MemberId;

    use super::*;

    fn map(term_nonce: u64, voters: &[u64]) -> ClusterMap {
        let map_voters = voters.iter().copied().map(MemberId).collect();
        let mut map = ClusterMap { version: 1, map_voters, ..ClusterMap::default() };
        map.begin_term(term_nonce);
        map
    }

    #[test]
    fn a_log_supersedes_only_another_history_of_the_same_group_and_voters() {
        let logged = map(1, &[1, 2, 3]);
        assert!(is_superseded(&map(2, &[1, 2, 3]), &logged));
        assert!(!is_superseded(&logged, &logged));
        assert!(!is_superseded(&map(2, &[1, 2, 4]), &logged));
        assert!(!is_superseded(&ClusterMap { group_nonce: 1, ..map(2, &[1, 2, 3]) }, &logged));
        assert!(!is_superseded(&map(2, &[1]), &map(1, &[1])));
    }
}
