//! Which member each seed is, so that its vote goes with it and not with its address.
//!
//! An address in `--join` stands for the member that last had it in this node's cluster. If that member
//! moves, it is asked at its new address. If it is removed, it has no vote.
//!
//! If a store is a seed at its present address too, its earlier one is a *standby's*: the database may
//! fail back to it. A successor that answers there has a vote of its own.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use futures::future::{OptionFuture, join_all};
use serde::{Deserialize, Serialize};
use snapdex_protocol::discovery::{ClusterDescription, NodeDiscovery, describe_at};
use snapdex_protocol::{ClusterId, Member, MemberId, state_file};
use tokio::task::block_in_place;

const FILE: &str = "known-seeds";

/// What came of asking a seed.
pub(super) enum Answer {
    Given {
        address: String,
        reply: Box<ClusterDescription>,
    },
    /// Its member does not answer.
    Silent(MemberId),
    /// Nothing answers, and no member has been seen there, or it is a standby's address.
    Unknown,
    /// Its member was removed.
    Removed,
}

impl Answer {
    fn has_successor_of(&self, own: ClusterId) -> bool {
        let Answer::Given { reply, .. } = self else { return false };
        reply.id.is_some_and(|id| id != own && id.continues(own))
    }
}

/// What the rest of a node's cluster says of a move that its seeds have made.
#[derive(Default)]
pub(super) struct Witnesses {
    /// Whether most of the node's own stores answer.
    pub is_database_running: bool,
    /// How many founding nodes are still with that database.
    pub staying: usize,
    /// How many founding nodes have made the same move.
    pub left: usize,
    /// How many of the other nodes answer, but have joined too and so cannot tell.
    pub joined: usize,
    /// How many nodes give no answer that counts. Any of them may be a founding node that stays.
    pub silent: usize,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    /// The addresses that were in `--join`.
    seeds: Vec<String>,
    /// The member at each address, as it was listed then. A host name or a tunnel may differ from that.
    members: BTreeMap<String, Member>,
    /// The id that the node had before its present one.
    former_id: Option<ClusterId>,
}

pub(super) struct SeedMembers<'a> {
    discovery: &'a NodeDiscovery,
    path: PathBuf,
    record: Record,
    saved: Record,
    /// The last id of this node's whose successor a seed has answered with.
    succeeded_id: Option<ClusterId>,
}

impl<'a> SeedMembers<'a> {
    /// Starts from the record in `dir`, if it has an intact one.
    pub fn open(dir: &Path, discovery: &'a NodeDiscovery) -> Self {
        let path = dir.join(FILE);
        let saved: Record = state_file::read(&path).ok().flatten().unwrap_or_default();
        let seeds = discovery.network.cluster().identity.seeds().to_vec();
        let mut members = saved.members.clone();
        // An operator who adds an address means whatever is there now.
        members.retain(|address, _| saved.seeds.contains(address) || !seeds.contains(address));
        let former_id = saved.former_id.filter(|_| saved.seeds == seeds);
        let record = Record { seeds, members, former_id };
        SeedMembers { discovery, path, record, saved, succeeded_id: None }
    }

    /// Whether the node had `id` before its present one, even if it has restarted since.
    pub fn has_left(&self, id: ClusterId) -> bool {
        self.record.former_id == Some(id)
    }

    /// Records that the node has taken another id. That is saved when the seeds have next been asked.
    pub fn note_departure_from(&mut self, former_id: Option<ClusterId>) {
        self.record.former_id = former_id;
    }

    /// Asks the seeds that have these addresses, for a node that has the id `own`.
    pub async fn ask(&mut self, addresses: &[String], own: ClusterId) -> Vec<Answer> {
        let listed = [self.discovery.map.get().nodes(), self.discovery.present_stores()].concat();
        for member in listed.iter().filter(|member| addresses.contains(&member.address)) {
            self.record.members.entry(member.address.clone()).or_insert_with(|| member.clone());
        }
        let asking = addresses.iter().map(|it| self.ask_one(it, addresses, &listed, own));
        let answers = join_all(asking).await;
        if answers.iter().any(|it| it.has_successor_of(own)) {
            self.succeeded_id = Some(own);
        }
        for (seed, answer) in addresses.iter().zip(&answers) {
            if let Answer::Given { address, reply } = answer
                && address == seed
                && reply.id == Some(own)
                && let Some(member) = listed.iter().find(|it| Some(it.id()) == reply.member)
            {
                self.record.members.insert(seed.clone(), member.clone());
            }
        }
        if self.record != self.saved {
            match block_in_place(|| state_file::write(&self.path, &self.record)) {
                Ok(()) => self.saved = self.record.clone(),
                Err(error) => tracing::warn!("{error}"),
            }
        }
        answers
    }

    /// Whether any address in `--join` is known to stand for a member that is still in the cluster.
    pub fn has_member(&self) -> bool {
        let mut members = self.record.seeds.iter().filter_map(|seed| self.record.members.get(seed));
        members.any(|member| !self.was_removed(member))
    }

    /// Whether the database with the id `former` runs at `stores` again, in place of this node's own.
    pub async fn has_gone_back(
        &self,
        own: ClusterId,
        former: ClusterId,
        stores: &[Member],
    ) -> bool {
        !self.runs(own, &self.discovery.present_stores()).await && self.runs(former, stores).await
    }

    /// Whether `member` is a store that is known to have moved away from `address`.
    pub fn has_store_left(&self, member: MemberId, address: &str) -> bool {
        let stores = self.discovery.present_stores();
        let Some(store) = stores.iter().find(|store| store.id() == member) else { return false };
        let earlier = self.record.members.get(address).filter(|it| it.name == store.name);
        earlier.is_some_and(|it| it.address != store.address)
            || self.later_address(store, address).is_some()
    }

    /// Whether `address` was a store's until the whole database moved to others among `seeds`.
    pub fn is_standby(&self, address: &str, seeds: &[String]) -> bool {
        let Some(earlier) = self.record.members.get(address) else { return false };
        let stores = self.discovery.present_stores();
        let Some(store) = stores.iter().find(|it| it.name == earlier.name) else { return false };
        store.address != earlier.address
            && self.later_address(earlier, &earlier.address).is_none()
            && seeds.iter().any(|seed| self.record.members.get(seed) == Some(store))
    }

    /// The id of another database that has taken the stores' present addresses, as a restored one does.
    pub async fn find_replacement(&self) -> Option<ClusterId> {
        let stores = self.discovery.present_stores();
        let foreign = stores.iter().filter(|it| self.discovery.network.is_foreign(it.id()));
        if 2 * foreign.count() <= stores.len() {
            return None;
        }
        self.database_at(&stores).await
    }

    /// Asks the stores and the other nodes whether the database has gone from the id `own` to `other`,
    /// or to any id if that is `None`.
    pub async fn ask_witnesses(
        &self,
        me: &Member,
        own: ClusterId,
        other: Option<ClusterId>,
    ) -> Witnesses {
        let cluster = self.discovery.network.cluster();
        let stores = self.discovery.present_stores();
        let mut nodes = self.discovery.map.get().nodes();
        nodes.retain(|node| node.name != me.name);
        let asking = join_all(nodes.iter().map(|node| describe_at(cluster, &node.address)));
        let (is_database_running, replies) = tokio::join!(self.runs(own, &stores), asking);
        let mut witnesses = Witnesses { is_database_running, ..Witnesses::default() };
        for (node, reply) in nodes.iter().zip(replies) {
            match reply {
                Ok(it) if it.seeds.is_empty() && it.id == Some(own) => witnesses.staying += 1,
                Ok(it) if it.member != Some(node.id()) => witnesses.silent += 1,
                Ok(it) if !it.seeds.is_empty() => witnesses.joined += 1,
                Ok(it) if it.id.is_some() && it.id == other.or(it.id) => witnesses.left += 1,
                _ => witnesses.silent += 1,
            }
        }
        witnesses
    }

    /// Whether most of `stores` answer with this id.
    async fn runs(&self, id: ClusterId, stores: &[Member]) -> bool {
        self.database_at(stores).await == Some(id)
    }

    /// The id that most of `stores` answer with.
    async fn database_at(&self, stores: &[Member]) -> Option<ClusterId> {
        let cluster = self.discovery.network.cluster();
        let replies = join_all(stores.iter().map(|it| describe_at(cluster, &it.address))).await;
        let ids = || replies.iter().flatten().filter_map(|it| it.id);
        ids().find(|&id| 2 * ids().filter(|&it| it == id).count() > stores.len())
    }

    async fn ask_one(
        &self,
        seed: &str,
        seeds: &[String],
        listed: &[Member],
        own: ClusterId,
    ) -> Answer {
        let is_own = |answer: &Answer| matches!(answer, Answer::Given { reply, .. } if reply.id == Some(own));
        let listing = |id: MemberId| listed.iter().find(|member| member.id() == id);
        let Some(member) = self.record.members.get(seed) else {
            let Some(there) = self.ask_at(seed).await else { return Answer::Unknown };
            // Its member may have left before this node first asked.
            let namesake = match &there {
                Answer::Given { reply, .. } if !is_own(&there) => reply.member.and_then(listing),
                _ => None,
            };
            let elsewhere = namesake.and_then(|member| match self.is_store(member) {
                true => self.later_address(member, seed),
                false => Some(member.address.clone()),
            });
            let elsewhere = OptionFuture::from(elsewhere.as_ref().map(|it| self.ask_at(it))).await;
            return elsewhere.flatten().filter(is_own).unwrap_or(there);
        };
        let present = listing(member.id()).filter(|now| now.address != member.address);
        let moved_to = self.later_address(member, seed).or(present.map(|it| it.address.clone()));
        let elsewhere = OptionFuture::from(moved_to.as_ref().map(|it| self.ask_at(it)));
        let is_standby = self.is_standby(seed, seeds);
        let answer = match tokio::join!(self.ask_at(seed), elsewhere) {
            (Some(there), _) if is_own(&there) => Some(there),
            _ if self.was_removed(member) => Some(Answer::Removed),
            (there, None) => there,
            (Some(there), _) if is_standby && there.has_successor_of(own) => Some(there),
            // The successor may only be restarting there, so the store must not answer in its place.
            (None, Some(Some(_))) if is_standby && self.succeeded_id == Some(own) => {
                Some(Answer::Unknown)
            }
            // The whole database may have gone back to its first addresses.
            (there, Some(None)) if self.is_store(member) && self.are_stores_down() => there,
            (_, Some(elsewhere)) => elsewhere,
        };
        answer.unwrap_or(Answer::Silent(member.id()))
    }

    async fn ask_at(&self, address: &str) -> Option<Answer> {
        let reply = describe_at(self.discovery.network.cluster(), address).await.ok()?;
        Some(Answer::Given { address: address.to_owned(), reply: Box::new(reply) })
    }

    /// Where `store` has gone, if it is recorded to have left `address`.
    fn later_address(&self, store: &Member, address: &str) -> Option<String> {
        let moves = self.discovery.network.cluster().identity.moves()?;
        moves.later_address(&Member { name: store.name.clone(), address: address.to_owned() })
    }

    fn is_store(&self, member: &Member) -> bool {
        self.discovery.network.cluster().stores.iter().any(|store| store.name == member.name)
    }

    fn was_removed(&self, member: &Member) -> bool {
        let map = self.discovery.map.get();
        !self.is_store(member) && !map.is_placeholder() && !map.roster.contains_key(&member.id())
    }

    fn are_stores_down(&self) -> bool {
        let network = &self.discovery.network;
        network.cluster().stores.iter().all(|store| network.is_down(store.id()))
    }
}
