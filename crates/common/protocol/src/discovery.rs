//! Node discovery: how a process learns of nodes that join, leave and change their addresses.
//!
//! The roster is in the cluster map, so every process follows the map and saves a copy on disk.
//! That is not enough. The map's own group cannot elect a leader if its members cannot find each
//! other, and a process with an empty folder has no copy to start from. So each member also
//! announces its address regularly to all the members that it knows, and any process describes the
//! cluster on request. Two nodes that have both moved know only each other's old addresses, so the
//! stores pass on what they have heard, until the roster has it. The stores' own addresses are in the
//! map's [record](crate::record), and are taken from nowhere else.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::known_keys::{ExchangeKeys, KnownKeys};
use crate::map::{ClusterMap, NodeInfo, format7};
use crate::record::GetRecord;
use crate::{
    CachedMap, Cluster, ClusterId, Member, MemberId, Message, Network, Router, essential, requests,
    state_file,
};

const FILE: &str = "known-map";
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const SAVE_TIMEOUT: Duration = Duration::from_secs(1);
/// Announcements are this far apart, and further in a large cluster.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);
const INTERVAL_PER_PEER: Duration = Duration::from_millis(25);

/// Asks any member what it knows of the cluster.
#[derive(Serialize, Deserialize)]
pub struct DescribeCluster;

/// Asks any member for the map that it goes by.
#[derive(Serialize, Deserialize)]
pub struct GetMapCopy;

/// Offers any member a map, and waits briefly until it has saved that or a later one.
#[derive(Serialize, Deserialize)]
pub struct SaveMap(pub Arc<ClusterMap>);

requests! {
    DescribeCluster = 30 => ClusterDescription;
    GetMapCopy = 48 => Arc<ClusterMap>;
    SaveMap = 49 => bool;
}

/// What a member knows of the cluster.
#[derive(Serialize, Deserialize)]
pub struct ClusterDescription {
    /// The id of its cluster, if it knows that yet.
    pub id: Option<ClusterId>,
    /// The nodes, as far as it knows them.
    pub nodes: Vec<Member>,
    /// The stores, at the addresses where it has reached them, or else where it was told they are.
    pub stores: Vec<Member>,
    /// The sender's own details, if it is a node that has never seen a map.
    pub newcomer: Option<NodeInfo>,
    /// If it has a map, the nodes that have been taken off the roster.
    pub removed: Option<Vec<MemberId>>,
}

/// Asks whatever member is at `address`, even one with another cluster id.
pub async fn describe_at(cluster: &Cluster, address: &str) -> io::Result<ClusterDescription> {
    Network::call_as_client(cluster, address, None, &DescribeCluster).await
}

/// The roster of the first configured store that has a map, whatever its cluster id.
async fn stores_roster(cluster: Cluster) -> Vec<Member> {
    for store in &cluster.stores {
        if let Ok(ClusterDescription { nodes, removed: Some(_), .. }) =
            describe_at(&cluster, &store.address).await
        {
            return nodes;
        }
    }
    Vec::new()
}

#[derive(Serialize, Deserialize)]
struct AddressAnnouncement {
    /// Nodes, each with whether it is known to have moved. A node announces itself. A store passes
    /// on those that have announced another address than the roster has.
    nodes: Vec<(Member, bool)>,
    is_from_store: bool,
}

impl Message for AddressAnnouncement {
    const METHOD: u16 = 31;
}

/// Where a map has the nodes, each with whether it has moved. A primary tells its standbys, since no node
/// announces itself to them.
#[derive(Serialize, Deserialize)]
pub struct NodeAddresses(Vec<(Member, bool)>);

impl NodeAddresses {
    /// Those of `map`.
    pub fn of(map: &ClusterMap) -> NodeAddresses {
        let nodes = map.roster.iter();
        NodeAddresses(
            nodes.map(|(id, it)| (it.info.member.clone(), map.moved.contains(id))).collect(),
        )
    }

    /// Has `network` look for the nodes there too.
    pub fn tell(&self, network: &Network) {
        self.0.iter().for_each(|(node, has_moved)| learn(network, node, *has_moved));
    }
}

/// This process's knowledge of the cluster's members. Clones share it.
#[derive(Clone)]
pub struct NodeDiscovery {
    /// Its peers.
    pub network: Network,
    /// The map that it goes by.
    pub map: CachedMap,
    /// The same, once it is saved on disk. Replicas are opened and deleted according to this one, so
    /// that after a restart they can be opened again although the map has no leader.
    pub saved: CachedMap,
    /// The scoped keys of every live map that it has had.
    pub keys: KnownKeys,
    path: PathBuf,
    /// The last address that each node of the roster has announced, if that is not the roster's.
    moved_nodes: Arc<Mutex<BTreeMap<MemberId, Member>>>,
    /// It runs from the start, because nothing reaches a peer until the cluster's id is known.
    _identity_task: Arc<AbortOnDropHandle<()>>,
}

impl NodeDiscovery {
    /// Starts from the copy of the map in `dir`, if it has an intact one.
    pub fn open(dir: &Path, network: Network) -> NodeDiscovery {
        let known = Arc::new(NodeDiscovery::known_map(dir));
        update_peers(&network, &ClusterMap::default(), &known);
        let map = CachedMap::of(known.clone());
        let saved = CachedMap::of(known);
        let cluster = network.cluster().clone();
        let keeping =
            cluster.identity.clone().keep(network.clone(), move || stores_roster(cluster.clone()));
        let _identity_task = Arc::new(AbortOnDropHandle::new(tokio::spawn(essential(keeping))));
        NodeDiscovery {
            network,
            keys: KnownKeys::open(dir, map.clone()),
            map,
            saved,
            path: dir.join(FILE),
            moved_nodes: Arc::default(),
            _identity_task,
        }
    }

    /// The copy of the map in `dir`, or an empty map.
    pub fn known_map(dir: &Path) -> ClusterMap {
        let read = format7::read(&dir.join(FILE)).inspect_err(|error| tracing::warn!("{error}"));
        read.ok().flatten().unwrap_or_default()
    }

    /// Reduces that copy to a placeholder. A backup must not testify to what its original knew, but may
    /// be all that is left of the keys and the settings.
    pub fn forget_map(dir: &Path) -> io::Result<()> {
        let mut placeholder = ClusterMap::default();
        placeholder.inherit(&NodeDiscovery::known_map(dir));
        state_file::write(&dir.join(FILE), &placeholder)
    }

    /// Adds the handlers for peers. A node passes its own details, which it reports until it has a
    /// map.
    pub fn routes(&self, router: Router, node: Option<NodeInfo>) -> Router {
        let discovery = self.clone();
        let listener = self.clone();
        router
            .allow_by_address::<DescribeCluster>()
            .request(move |DescribeCluster| {
                std::future::ready(discovery.describe_cluster(node.as_ref()))
            })
            .request_with(&self.map, async |map, GetMapCopy| map.get())
            .request_with(self, async |discovery, GetRecord| {
                let record = discovery.map.get().record.clone();
                let cluster = discovery.network.cluster().identity.id();
                record.holder_in(cluster).is_some().then_some(record)
            })
            .request_with(self, async |discovery, SaveMap(map)| {
                timeout(SAVE_TIMEOUT, discovery.save(map)).await.is_ok()
            })
            .request_with(&self.keys, async |keys, ExchangeKeys(live)| keys.exchange(live).await)
            .message(move |announcement| listener.hear(announcement))
    }

    /// Follows the map, keeps the network and the saved copy in step with it, and tells every peer
    /// where the member `me` is. It never returns.
    pub async fn run(self, me: Member) {
        // A disk that hangs blocks this task. The member must follow the map all the same, since every
        // move waits for all the nodes that answer.
        let _saving = AbortOnDropHandle::new(tokio::spawn(essential(self.clone().keep_saving())));
        tokio::join!(self.map.follow(&self.network), self.keep_peers_updated(), self.announce(&me));
    }

    /// Takes `map` as a hint, and waits until it or a later one is on this member's disk.
    pub async fn save(&self, map: Arc<ClusterMap>) {
        let id = map.id();
        self.map.offer_hint(map);
        self.saved.wait_for(|saved, _| saved.descends_from(id)).await;
    }

    async fn announce(&self, member: &Member) {
        let is_from_store = self.network.cluster().identity.is_store();
        loop {
            // The cluster's id, or what answers at a store's address, may have changed.
            self.network.learn_stores();
            let map = self.map.get();
            let cluster = self.cluster();
            self.moved_nodes.lock().retain(|_, node| is_listed_elsewhere(&map, node));
            let has_moved = cluster.identity.has_changed_address()
                || map.moved.contains(&member.id())
                || is_listed_elsewhere(&map, member);
            let nodes = match is_from_store {
                true => self.moved_nodes.lock().values().map(|it| (it.clone(), true)).collect(),
                false => vec![(member.clone(), has_moved)],
            };
            let announcement = AddressAnnouncement { nodes, is_from_store };
            for peer in cluster.members().filter_map(|peer| self.network.peer(peer.id())) {
                peer.send(&announcement);
            }
            sleep(ANNOUNCEMENT_INTERVAL + INTERVAL_PER_PEER * cluster.nodes.len() as u32).await;
        }
    }

    fn hear(&self, AddressAnnouncement { nodes, is_from_store }: AddressAnnouncement) {
        for (node, has_moved) in nodes {
            // A node with an empty folder cannot know that it has moved.
            let is_elsewhere = is_listed_elsewhere(&self.map.get(), &node);
            learn(&self.network, &node, has_moved || is_elsewhere);
            match (is_from_store, is_elsewhere) {
                (true, _) => {}
                (false, true) => _ = self.moved_nodes.lock().insert(node.id(), node),
                (false, false) => _ = self.moved_nodes.lock().remove(&node.id()),
            }
        }
    }

    /// The stores and the roster's nodes. Without a map, it lists every node that has been heard
    /// of.
    pub fn cluster(&self) -> Cluster {
        let roster = self.map.get().nodes();
        let nodes = if roster.is_empty() { self.network.nodes() } else { roster };
        Cluster { nodes, stores: self.network.stores(), ..self.network.cluster().clone() }
    }

    fn describe_cluster(&self, node: Option<&NodeInfo>) -> ClusterDescription {
        let map = self.map.get();
        let newcomer = node.filter(|_| map.is_placeholder()).cloned();
        let removed = map.moved.iter().copied().filter(|node| !map.roster.contains_key(node));
        let removed = (!map.is_placeholder()).then(|| removed.collect());
        let Cluster { identity, nodes, mut stores, .. } = self.cluster();
        stores.iter_mut().for_each(|store| self.network.update_address(store));
        ClusterDescription { id: identity.id(), nodes, stores, newcomer, removed }
    }

    async fn keep_peers_updated(&self) {
        let mut maps = self.map.subscribe();
        let mut last = self.saved.get();
        loop {
            let map = maps.borrow_and_update().clone();
            update_peers(&self.network, &last, &map);
            last = map;
            let _ = maps.changed().await;
        }
    }

    async fn keep_saving(self) {
        loop {
            let (saved, was_confirmed) = self.saved.get_with_confirmation();
            let has_changed = |map: &ClusterMap, is_confirmed| {
                map.id() != saved.id() || is_confirmed != was_confirmed
            };
            let (map, is_confirmed) = self.map.wait_for(has_changed).await;
            let written = match map.id() == saved.id() {
                true => Ok(()),
                false => block_in_place(|| state_file::write(&self.path, &*map)),
            };
            match written {
                Ok(()) => self.saved.set(&map, is_confirmed),
                Err(error) => {
                    tracing::warn!("{error}");
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }
}

fn update_peers(network: &Network, last: &ClusterMap, map: &ClusterMap) {
    // A node that a map of another history lacks has not been removed, and may have the live map.
    if !map.conflicts_with(last) {
        let removed = last.roster.keys().filter(|node| !map.roster.contains_key(node));
        removed.for_each(|&node| network.forget(node));
    }
    NodeAddresses::of(map).tell(network);
    network.cluster().identity.follow(&map.record, map.protocol_version());
    network.learn_stores();
}

fn is_listed_elsewhere(map: &ClusterMap, member: &Member) -> bool {
    map.roster.get(&member.id()).is_some_and(|known| known.info.member != *member)
}

fn learn(network: &Network, member: &Member, has_moved: bool) {
    if has_moved { network.learn(member) } else { network.learn_unless_told(member) }
}
