//! A process's cached copy of the cluster map, and the rule for which map replaces which.
//!
//! A copy from a disk or from a peer is a *hint*. It may be of a history that was abandoned, and
//! its counters may be higher than those of the live map. It is good enough for finding replicas
//! and for opening them, so searches and commits go on while the map's group has no leader. A copy
//! is *confirmed* if that leader sent it to this process after asking a majority whether it still
//! leads. Only a confirmed copy is a reason to delete anything.
//!
//! | the copy is replaced by | and is then |
//! |---|---|
//! | the leader's map, whatever its counters | confirmed |
//! | a map that descends from it | a hint |
//! | a map of another history that most of that map's voters hold, unless an only voter's has an earlier epoch | a hint |
//! | a map of another history that a peer has had confirmed, if the copy is only a hint | a hint |
//! | a store's map of another history, if the copy is a hint that its voters have long been split over, or an only voter's that others dispute | a hint |
//!
//! The last three let a voter with an old disk find the group that cannot elect a leader without it.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::map::{ClusterMap, MapId, ReplicaGroup};
use crate::to_node::{LONG_POLL, MapAuthority, MapOffer, WatchMap};
use crate::{Member, MemberId, Network};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A process with no map asks this many nodes, since each will send the whole map. The first node
/// by name, which makes the map, is always among them.
const FIRST_SOURCES: usize = 5;

/// The map that this process goes by. Clones share it.
#[derive(Clone, Default)]
pub struct CachedMap {
    map: watch::Sender<Arc<ClusterMap>>,
    /// It changes only while `map` is locked for writing, and subscribers are told of the change.
    is_confirmed: Arc<AtomicBool>,
}

impl CachedMap {
    /// Begins with `map` as a hint.
    pub(crate) fn of(map: Arc<ClusterMap>) -> CachedMap {
        CachedMap { map: watch::Sender::new(map), is_confirmed: Arc::default() }
    }

    /// The map as it is now.
    pub fn get(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    /// The map as it is now, and whether it is confirmed.
    pub fn get_with_confirmation(&self) -> (Arc<ClusterMap>, bool) {
        let map = self.map.borrow();
        (map.clone(), self.is_confirmed.load(Relaxed))
    }

    /// A way to wait for changes, of the map or of whether it is confirmed.
    pub fn subscribe(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.map.subscribe()
    }

    /// Waits until `condition` is true of the map and of whether it is confirmed, and returns both.
    pub async fn wait_for(
        &self,
        condition: impl Fn(&ClusterMap, bool) -> bool,
    ) -> (Arc<ClusterMap>, bool) {
        let mut changes = self.subscribe();
        loop {
            let (map, is_confirmed) = self.get_with_confirmation();
            if condition(&map, is_confirmed) {
                return (map, is_confirmed);
            }
            let _ = changes.changed().await;
        }
    }

    /// Takes `map` as a hint, if it is a later map of the same history.
    pub fn offer_hint(&self, map: Arc<ClusterMap>) -> bool {
        self.replace_if(&map, false, |held, _| {
            map.version > held.version && map.descends_from(held.id())
        })
    }

    /// Takes a map that its leader has confirmed, in answer to a request that was sent while the
    /// copy was `asked_with`. If the copy has changed since, it may be the later of the two.
    pub fn offer_confirmed(&self, map: &Arc<ClusterMap>, asked_with: MapId, network: &Network) {
        self.replace_if(map, true, |held, _| {
            map.descends_from(held.id())
                || (held.id() == asked_with && !is_outnumbered(map, held, network))
        });
    }

    /// Takes `map` as a hint, if the copy is still `abandoned`, and at most its only voter has
    /// confirmed that.
    pub fn give_way(&self, abandoned: MapId, map: &Arc<ClusterMap>) -> bool {
        self.replace_if(map, false, |held, is_confirmed| {
            held.id() == abandoned && (!is_confirmed || held.map_voters.len() == 1)
        })
    }

    /// Replaces the copy unconditionally.
    pub(crate) fn set(&self, map: &Arc<ClusterMap>, is_confirmed: bool) {
        self.replace_if(map, is_confirmed, |_, _| true);
    }

    /// Returns whether anything has changed.
    fn replace_if(
        &self,
        map: &Arc<ClusterMap>,
        is_confirmed: bool,
        condition: impl FnOnce(&ClusterMap, bool) -> bool,
    ) -> bool {
        self.map.send_if_modified(|held| {
            let was_confirmed = self.is_confirmed.load(Relaxed);
            let is_different = held.id() != map.id() || was_confirmed != is_confirmed;
            let is_replaced = is_different && condition(held, was_confirmed);
            if is_replaced {
                *held = map.clone();
                self.is_confirmed.store(is_confirmed, Relaxed);
            }
            is_replaced
        })
    }

    /// Follows the live map. It never returns.
    ///
    /// All the voters in an old copy may be gone, so the other nodes are also asked, in turn.
    pub async fn follow(&self, network: &Network) {
        let mut changes = self.subscribe();
        for turn in 0_usize.. {
            changes.mark_unchanged();
            let (held, is_confirmed) = self.get_with_confirmation();
            let nodes = network.nodes();
            let mut sources: Vec<_> = match held.is_placeholder() {
                true => {
                    let mut ids = nodes.iter().map(Member::id);
                    let first = ids.next();
                    let up = ids.filter(|&node| !network.is_down(node));
                    first.into_iter().chain(up).take(FIRST_SOURCES).collect()
                }
                false => held.member_nodes(ReplicaGroup::Map),
            };
            let other = turn.checked_rem(nodes.len()).map(|at| nodes[at].id());
            sources.extend(other.filter(|other| !sources.contains(other)));

            let watch = WatchMap { held: held.id(), is_confirmed };
            tokio::select! {
                _ = timeout(LONG_POLL, changes.changed()) => {}
                () = self.consider_offers(network, &watch, sources) => {}
            }
        }
    }

    /// Asks `sources`, and the voters of any map of another history that they offer. It never
    /// returns.
    async fn consider_offers(&self, network: &Network, watch: &WatchMap, mut asked: Vec<MemberId>) {
        let ask = |node| async move { (node, next_offer(network, node, watch).await) };
        let mut calls: FuturesUnordered<_> = asked.iter().copied().map(ask).collect();
        let mut rivals: Vec<(MemberId, Arc<ClusterMap>)> = Vec::new();
        while let Some((node, MapOffer { map, authority })) = calls.next().await {
            if authority == MapAuthority::Leader {
                self.offer_confirmed(&map, watch.held, network);
                continue;
            }
            if self.offer_hint(map.clone()) || self.get().descends_from(map.id()) {
                continue;
            }
            rivals.push((node, map.clone()));
            let is_holder = |(node, theirs): &&(MemberId, Arc<ClusterMap>)| {
                map.map_voters.contains(node) && !theirs.conflicts_with(&map)
            };
            let has_majority = 2 * rivals.iter().filter(is_holder).count() > map.map_voters.len();
            self.replace_if(&map, false, |held, is_confirmed| {
                // Of two maps that are too far apart to compare, the lower is likely the earlier.
                let is_earlier = map.may_precede(held.id()) && !map.conflicts_with(held);
                let is_backed =
                    has_majority || (authority == MapAuthority::ConfirmedCopy && !is_confirmed);
                // An only voter with an old disk is about to ask its witnesses what it has forgotten.
                let has_forgotten =
                    map.map_voters.len() == 1 && map.record.epoch.number < held.record.epoch.number;
                is_backed && !is_earlier && !has_forgotten && !is_outnumbered(&map, held, network)
            });
            for &voter in &map.map_voters {
                if !asked.contains(&voter) {
                    if let Some(entry) = map.roster.get(&voter) {
                        network.learn_unless_told(&entry.info.member);
                    }
                    asked.push(voter);
                    calls.push(ask(voter));
                }
            }
        }
        pending().await
    }
}

impl WatchMap {
    /// Whether the caller may have a use for `map`, which the callee holds with this `authority`.
    pub fn is_answered_by(&self, map: &ClusterMap, authority: MapAuthority) -> bool {
        let is_other = map.id() != self.held;
        !map.is_placeholder()
            && match authority {
                MapAuthority::Leader => is_other || !self.is_confirmed,
                _ => is_other && !(self.is_confirmed && map.may_precede(self.held)),
            }
    }
}

/// A node that comes back with a disk from when it was the map's only voter is a majority all by
/// itself. So its map gives way to one of another history, while other voters of that are up.
fn is_outnumbered(offered: &ClusterMap, held: &ClusterMap, network: &Network) -> bool {
    let [only_voter] = offered.map_voters[..] else { return false };
    held.map_voters.len() > 1
        && held.map_voters.iter().any(|&voter| voter != only_voter && !network.is_down(voter))
}

/// Asks `node` until it offers a map.
async fn next_offer(network: &Network, node: MemberId, watch: &WatchMap) -> MapOffer {
    loop {
        match network.call(node, watch).await {
            Ok(Some(offer)) => return offer,
            Ok(None) | Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A map with one version in each of these terms.
    fn map(bootstrap_id: u32, nonces: impl IntoIterator<Item = u64>) -> Arc<ClusterMap> {
        let mut map = ClusterMap { bootstrap_id, ..ClusterMap::default() };
        for nonce in nonces {
            map.version += 1;
            map.begin_term(nonce);
        }
        Arc::new(map)
    }

    #[test]
    fn a_hint_replaces_only_its_own_ancestors() {
        let copy = CachedMap::default();
        assert!(copy.offer_hint(map(1, [10, 11])));
        assert!(!copy.offer_hint(map(1, [10])));
        assert!(!copy.offer_hint(map(1, [10, 21, 22])));
        assert!(!copy.offer_hint(map(2, [10, 11, 12])));
        assert!(copy.offer_hint(map(1, [10, 11, 12])));
        assert!(!copy.get_with_confirmation().1);
    }

    #[test]
    fn maps_that_are_too_far_apart_are_neither_related_nor_in_conflict() {
        let early = map(1, 0..2);
        let late = map(1, 0..100);
        assert!(!late.descends_from(early.id()) && !late.conflicts_with(&early));
        assert!(late.conflicts_with(&map(1, 1..100)) && late.conflicts_with(&map(2, 0..100)));
    }
}
