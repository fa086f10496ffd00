//! Refounding: giving the map a new Raft group, when its voters are all up and can elect nobody.
//!
//! That happens if they have lost so much that no log and checkpoint together reach what the rejoin
//! rule demands. A leader that lacks its replica, and can copy none, counts as no leader.
//!
//! The map itself is seldom lost with them, since every node and every server has a copy. So the
//! first voter takes the latest copy, and makes the next version of it outside any log. That version
//! differs only in naming a new group, whose logs are empty. It descends from the old map, so it
//! spreads as any hint does, and no replica is deleted for it.
//!
//! The two groups never both have a majority, whatever the timing. The new group's voters are all the
//! nodes that the old one may have as voters, and a node deletes its log of one before it joins the
//! other. `tests/model/refounding.rs` checks this.
//!
//! The old group may elect a leader after all, as while the founder is paused. That leader's first
//! change conflicts with the new map, so a node that has it does not take the new map as a hint. And
//! the new group's first election needs every voter, since it has no leader, no promises and no replica
//! that could attest (see `consensus/member/rejoin.rs`).
//!
//! A new group does not help if the voters hold maps of several histories, and none has a majority.
//! The database chooses then: those nodes first take a store's map. It also has the last word over an
//! only voter, which is a majority by itself however old its disk is.

use std::sync::Arc;
use std::time::Duration;

use snapdex_consensus::Group;
use snapdex_protocol::discovery::{GetMapCopy, NodeDiscovery};
use snapdex_protocol::map::{ClusterMap, ReplicaGroup};
use snapdex_protocol::status::{DiskState, NodeReport, RejoinObstacle};
use snapdex_protocol::to_node::GetNodeReport;
use snapdex_protocol::{Member, MemberId};
use tokio::time::sleep;

use super::MapVoter;
use crate::raft_group_helpers::{self, Standing};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// An election among voters that are all up takes a second or two. Polls are counted, and not time,
/// so that a pause of this process is no evidence.
const LEADERLESS_POLLS: u32 = 15;

impl MapVoter {
    /// Refounds the map's group whenever it is stuck, if this node is its first voter. It never
    /// returns.
    pub async fn refound_when_stuck(&self) {
        let copy = &self.discovery.map;
        let mut polled = copy.get().id();
        let mut polls = 0;
        loop {
            sleep(POLL_INTERVAL).await;
            let map = copy.get();
            let voters = map.member_nodes(ReplicaGroup::Map);
            let is_led =
                self.member().is_ok_and(|it| it.leader().is_some() && !it.needs_checkpoint());
            // A later copy may have other voters, so the count starts again with it.
            let is_stuck = std::mem::replace(&mut polled, map.id()) == map.id()
                && voters.iter().min() == Some(&self.me)
                && !is_led
                && self.are_all_up_and_leaderless(&voters).await
                && self.take_latest_copy(&voters).await.is_some()
                && copy.get().id() == map.id();
            polls = if is_stuck { polls + 1 } else { 0 };
            if polls >= LEADERLESS_POLLS
                && copy.offer_hint(map.refounded(rand::random(), rand::random()).into())
            {
                tracing::warn!("the map's voters can elect no leader, so they begin a new log");
            }
        }
    }

    /// If this node's map has it as the only voter of a group for which `is_starting` holds, waits
    /// until that map has been brought up to date and saved. The group may have gained voters since
    /// this disk was written, and an election now would begin a second history.
    ///
    /// A witness's map of another history cannot simply be taken if it has other voters. This then waits
    /// until the node or the witness has given way, or an operator vouches. No timer ends either wait.
    pub async fn check_map_if_alone(&self, is_starting: fn(ReplicaGroup) -> bool) {
        let NodeDiscovery { map: copy, saved, .. } = &self.discovery;
        let is_alone = |map: &ClusterMap| {
            map.memberships.iter().any(|(&group, it)| is_starting(group) && it.voters == [self.me])
        };
        if !is_alone(&saved.get()) {
            return;
        }
        let waiting_for_agreement = async {
            if saved.get().record.holder.is_some() {
                self.witnesses.await_announcements().await;
            }
            while !self.agrees_with_witnesses().await {
                sleep(RETRY_PAUSE).await;
            }
        };
        tokio::select! {
            () = waiting_for_agreement => {}
            _ = copy.wait_for(|map, is_confirmed| is_confirmed || !is_alone(map)) => {}
        }
        saved.wait_for(|map, _| map.id() == copy.get().id()).await;
    }

    pub(super) async fn agrees_with_witnesses(&self) -> bool {
        let copy = &self.discovery.map;
        // Without an id, every witness would pass for a stranger that knows nothing.
        let identity = &self.discovery.network.cluster().identity;
        identity.changed_from(None).await;
        let id = identity.id();
        let Some(shown) = self.take_latest_copy(&[]).await else { return false };
        let own = copy.get();
        let mut rivals = Vec::new();
        for (address, map) in shown {
            let is_rival = map.conflicts_with(&own) || own.may_precede(map.id());
            let (ours, theirs) = (own.record.epoch, map.record.epoch);
            if is_rival && !self.is_only_voter(&map) {
                rivals.push(address);
            } else if is_rival && theirs != ours && theirs.number >= ours.number {
                // This node made that map too, and its disk has forgotten the grant.
                copy.give_way(own.id(), &map);
                return false;
            }
        }
        self.witnesses.note_awaited(rivals.clone());
        identity.id() == id && (rivals.is_empty() || self.witnesses.is_vouched())
    }

    /// Takes a store's map whenever this node's own has long been outvoted. It never returns.
    pub async fn give_way_when_split(&self) {
        let copy = &self.discovery.map;
        let mut polls = 0;
        loop {
            sleep(POLL_INTERVAL).await;
            let (map, is_confirmed) = copy.get_with_confirmation();
            let is_backed = is_confirmed && !self.is_only_voter(&map);
            let rival = if is_backed { None } else { self.stores_rival_of(&map).await };
            polls = if rival.is_some() { polls + 1 } else { 0 };
            if polls >= LEADERLESS_POLLS && rival.is_some_and(|it| copy.give_way(map.id(), &it)) {
                tracing::warn!(
                    "the nodes' maps are of several histories, so this one takes a store's"
                );
            }
        }
    }

    /// The stores' map, if that is of another history than `map`, and so is that of some voter of
    /// either. It is no rival if most voters of `map` answer and agree with it, unless it has only one.
    ///
    /// A moving node does not count towards that majority, since it does not count when the other
    /// nodes decide whether to take `map`. A map that is kept must be one that can spread.
    async fn stores_rival_of(&self, map: &ClusterMap) -> Option<Arc<ClusterMap>> {
        let network = &self.discovery.network;
        let rival = self.stores_map().await.filter(|rival| rival.conflicts_with(map))?;
        // This node may never have heard of them.
        rival.nodes().iter().for_each(|node| network.learn_unless_told(node));
        let asked =
            self.members(&[map, &rival].map(|it| it.member_nodes(ReplicaGroup::Map)).concat());
        let voters = &map.map_voters;
        let copies = network.call_all(&asked, &GetMapCopy, POLL_TIMEOUT).await;
        let agrees =
            |voter: &&MemberId| copies.get(voter).is_some_and(|it| !it.conflicts_with(map));
        let has_majority =
            2 * voters.iter().filter(agrees).count() > voters.len() && !self.is_only_voter(map);
        let is_disputed = copies.values().any(|theirs| theirs.conflicts_with(map));
        (is_disputed && !has_majority).then_some(rival)
    }

    /// Waits until this node must give up its log of the map. In a tie it lets its turn pass for as
    /// long as the database may be on its side.
    pub(super) async fn wait_to_give_up_log(&self, group: &Group) {
        let NodeDiscovery { saved, network, .. } = &self.discovery;
        loop {
            raft_group_helpers::wait_to_give_way(
                group,
                ReplicaGroup::Map,
                self.me,
                saved,
                network,
                || Standing::Unproven,
                || async { self.stores_map().await.is_some() },
            )
            .await;
            let obstacle = || group.status().borrow().obstacle;
            if obstacle() == Some(RejoinObstacle::Foreign)
                || (self.should_lose_tie().await == Some(true)
                    && obstacle() == Some(RejoinObstacle::RivalHistories))
            {
                return;
            }
        }
    }

    /// Whether the stores' map conflicts with this node's, or with no voter's. It is `None` if a
    /// needed member does not answer.
    async fn should_lose_tie(&self) -> Option<bool> {
        let NodeDiscovery { map: copy, network, .. } = &self.discovery;
        let (chosen, own) = (self.stores_map().await?, copy.get());
        let voters = self.members(&own.target_members(ReplicaGroup::Map));
        let copies = network.call_all(&voters, &GetMapCopy, POLL_TIMEOUT).await;
        let is_undisputed = copies.values().all(|theirs| !theirs.conflicts_with(&chosen));
        (copies.len() == voters.len()).then(|| own.conflicts_with(&chosen) || is_undisputed)
    }

    /// The map of the first store that answers.
    async fn stores_map(&self) -> Option<Arc<ClusterMap>> {
        let network = &self.discovery.network;
        let stores = network.call_all(&network.stores(), &GetMapCopy, POLL_TIMEOUT).await;
        stores.into_iter().min_by_key(|&(store, _)| store).map(|(_, map)| map)
    }

    fn is_only_voter(&self, map: &ClusterMap) -> bool {
        map.map_voters == [self.me]
    }

    /// Brings this node's copy up to date with those of `voters` and of the witnesses. If all of them
    /// have answered and none had a later one, it returns the witnesses' maps that are not its ancestors.
    async fn take_latest_copy(
        &self,
        voters: &[MemberId],
    ) -> Option<Vec<(String, Arc<ClusterMap>)>> {
        let NodeDiscovery { map: copy, network, .. } = &self.discovery;
        let copies = network.call_all(&self.members(voters), &GetMapCopy, POLL_TIMEOUT).await;
        copies.values().for_each(|map| _ = copy.offer_hint(map.clone()));
        let own = copy.get();
        let hearing = self.witnesses.question(&own.record, &[]).await;
        let shown = self.witnesses.other_maps(&hearing, &own).await?;
        shown.iter().for_each(|(_, map)| _ = copy.offer_hint(map.clone()));
        let is_complete = hearing.awaited().is_empty()
            && voters.iter().all(|voter| copies.contains_key(voter))
            && copy.get().id() == own.id();
        is_complete.then_some(shown)
    }

    pub(super) fn members(&self, voters: &[MemberId]) -> Vec<Member> {
        let nodes = self.discovery.network.nodes().into_iter();
        nodes.filter(|node| voters.contains(&node.id())).collect()
    }

    /// A voter whose disk is low abstains, and rival histories are settled by giving way. A new
    /// group would help in neither case.
    async fn are_all_up_and_leaderless(&self, voters: &[MemberId]) -> bool {
        let network = &self.discovery.network;
        let nodes = self.members(voters);
        let reports = network.call_all(&nodes, &GetNodeReport::default(), POLL_TIMEOUT).await;
        let is_waiting = |report: &NodeReport| {
            report.disk == DiskState::Healthy
                && report.map.as_ref().is_none_or(|group| {
                    !group.leading && group.obstacle != Some(RejoinObstacle::RivalHistories)
                })
        };
        voters.iter().all(|voter| reports.get(voter).is_some_and(is_waiting))
    }
}
