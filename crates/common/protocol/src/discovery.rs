//! Node discovery: how a process learns of nodes that join, leave and change their addresses.
//!
//! The roster is in the cluster map, so every process follows the map and saves a copy on disk.
//! That is not enough. The map's own group cannot elect a leader if its members cannot find each
//! other, and a process with an empty folder has no copy to start from. So each member also
//! announces its address regularly to all the members that it knows, and any process describes the
//! cluster on request. Two nodes that have both moved know only each other's old addresses, so the
//! stores pass on what they have heard, until the roster has it. The stores are in no roster, so every
//! member passes on the addresses of those that have moved.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::identity::moves::{ExchangeMoves, StoreMoves};
use crate::map::{ClusterMap, MapId, NodeInfo};
use crate::store_addresses::StoreAddresses;
use crate::transport::move_check::look_for_predecessors;
use crate::transport::twins::Identify;
use crate::{
    CachedMap, Cluster, ClusterId, ClusterIdentity, Member, MemberId, Message, Network, Router,
    essential, requests, state_file,
};

const FILE: &str = "known-map";
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
const DESCRIPTION_TIMEOUT: Duration = Duration::from_secs(3);
/// Announcements are this far apart, and further in a large cluster.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);
const INTERVAL_PER_PEER: Duration = Duration::from_millis(25);
/// A store announces itself sooner for this long after it has an id. Its peers notice that it has
/// moved with an empty folder only if they have heard from it before.
const EAGER_PERIOD: Duration = Duration::from_secs(2);
const EAGER_INTERVAL_PER_PEER: Duration = Duration::from_millis(8);

/// Asks any member what it knows of the cluster.
#[derive(Serialize, Deserialize)]
pub struct DescribeCluster;

/// Asks any member which map it goes by.
#[derive(Serialize, Deserialize)]
pub struct GetMapId;

/// Asks any member for the map that it goes by.
#[derive(Serialize, Deserialize)]
pub struct GetMapCopy;

/// Asks any member which address this store has last announced. A node that knows of twins does not
/// say, since the live store might then give way to a backup.
#[derive(Serialize, Deserialize)]
pub struct LocateStore(pub MemberId);

requests! {
    DescribeCluster = 30 => ClusterDescription;
    GetMapId = 36 => MapId;
    GetMapCopy = 48 => Arc<ClusterMap>;
    LocateStore = 49 => Option<String>;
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
    /// The stores that it reaches and that have moved, at the addresses that they announce.
    pub moved_stores: Vec<Member>,
    /// Which member it is.
    pub member: Option<MemberId>,
    /// The addresses through which it has joined. A member that was told where the stores are has none.
    pub seeds: Vec<String>,
}

/// Asks whatever member is at `address`, even one with another cluster id.
pub async fn describe_at(cluster: &Cluster, address: &str) -> io::Result<ClusterDescription> {
    let client = Cluster { identity: ClusterIdentity::default(), ..cluster.clone() };
    timeout(DESCRIPTION_TIMEOUT, Network::call_at(&client, address, &DescribeCluster)).await?
}

#[derive(Serialize, Deserialize)]
struct AddressAnnouncement {
    member: Member,
    has_moved: bool,
    /// From a store, the nodes that have announced another address than the roster has.
    moved_nodes: Vec<Member>,
    /// As in [`ClusterDescription`]. The addresses that the sender was configured with are left out,
    /// since they may be tunnels that are meant for it alone.
    moved_stores: Vec<Member>,
    moves: Option<ExchangeMoves>,
}

impl Message for AddressAnnouncement {
    const METHOD: u16 = 31;
}

/// What a store has last announced.
struct AnnouncedStore {
    member: Member,
    has_moved: bool,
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
    path: PathBuf,
    /// The last address that each node of the roster has announced, if that is not the roster's.
    moved_nodes: Arc<Mutex<BTreeMap<MemberId, Member>>>,
    announced_stores: Arc<Mutex<BTreeMap<MemberId, AnnouncedStore>>>,
    store_addresses: StoreAddresses,
    /// It runs from the start, because nothing reaches a peer until the cluster's id is known.
    _identity_task: Arc<AbortOnDropHandle<()>>,
    /// It runs from the start too, because nothing reaches a store until its twin is seen to be gone.
    _twins_task: Arc<AbortOnDropHandle<()>>,
}

impl NodeDiscovery {
    /// Starts from the copy of the map in `dir`, if it has an intact one.
    pub fn open(dir: &Path, network: Network) -> NodeDiscovery {
        let (map, saved): (CachedMap, CachedMap) = Default::default();
        let known = Arc::new(NodeDiscovery::known_map(dir));
        update_peers(&network, &ClusterMap::default(), &known);
        let store_addresses = StoreAddresses::open(dir, &network.cluster().stores);
        let twins = network.twins.clone();
        store_addresses.moves().iter().for_each(|store| twins.note(store));
        let cluster = network.cluster().clone();
        let looking =
            async move { tokio::join!(twins.keep_looking(), look_for_predecessors(&cluster)) };
        let _twins_task = Arc::new(AbortOnDropHandle::new(tokio::spawn(essential(looking))));
        map.offer_hint(known.clone());
        saved.offer_hint(known);
        let keeping = network.cluster().identity.clone().keep(network.clone(), map.clone());
        let _identity_task = Arc::new(AbortOnDropHandle::new(tokio::spawn(essential(keeping))));
        NodeDiscovery {
            store_addresses,
            network,
            map,
            saved,
            path: dir.join(FILE),
            moved_nodes: Arc::default(),
            announced_stores: Arc::default(),
            _identity_task,
            _twins_task,
        }
    }

    /// The copy of the map in `dir`, or an empty map.
    pub fn known_map(dir: &Path) -> ClusterMap {
        let read = state_file::read(&dir.join(FILE)).inspect_err(|error| tracing::warn!("{error}"));
        read.ok().flatten().unwrap_or_default()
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
            .request_with(&self.map, async |map, GetMapId| map.get().id())
            .request_with(&self.map, async |map, GetMapCopy| map.get())
            .allow_by_address::<Identify>()
            .request_with(&self.network, async |network, Identify| {
                network.cluster().identity.whereabouts()
            })
            .request_with(self, async |discovery, LocateStore(store)| {
                let stores = discovery.announced_stores.lock();
                let store =
                    stores.get(&store).filter(|_| discovery.network.twin_stores().is_none());
                store.map(|store| store.member.address.clone())
            })
            .message(move |announcement| listener.hear(announcement))
    }

    /// Follows the map, keeps the network and the saved copy in step with it, and tells every peer
    /// where the member `me` is. It never returns.
    pub async fn run(self, me: Member) {
        tokio::join!(
            self.map.follow(&self.network),
            self.keep_peers_updated(),
            self.keep_saving(),
            self.store_addresses.keep_saving(),
            self.find_moved_stores(),
            self.find_witnesses(),
            self.announce(&me)
        );
    }

    /// A node hears no announcement until it has an id, for which it must reach most of the stores.
    /// Meanwhile it asks those that it does reach where the others are.
    async fn find_moved_stores(&self) {
        let cluster = self.network.cluster();
        while cluster.identity.id().is_none() {
            sleep(RETRY_PAUSE).await;
            let Some(id) = cluster.identity.likely_id(&self.network, &self.map) else { continue };
            let calls = cluster.stores.iter().map(|store| describe_at(cluster, &store.address));
            for description in join_all(calls).await.into_iter().flatten() {
                if description.id == Some(id) {
                    self.learn_stores(&description.moved_stores);
                }
            }
        }
    }

    /// Nor does a store at an address that it has left, until it has met most of the others. It looks for
    /// them where the record of moves has them.
    async fn find_witnesses(&self) {
        let Some(moves) = self.network.cluster().identity.moves() else { return };
        let mut next_warning = Instant::now() + WARNING_INTERVAL;
        while moves.is_at_left_address() {
            self.present_stores().iter().for_each(|store| self.network.learn(store));
            if Instant::now() >= next_warning {
                tracing::warn!(
                    "this store has once left this address, so it waits for a majority of the other \
                     stores. To go on without them, start it at the address that it last had"
                );
                next_warning += WARNING_INTERVAL;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    fn learn_stores(&self, stores: &[Member]) {
        for configured in &self.network.cluster().stores {
            for store in stores.iter().filter(|store| store.name == configured.name) {
                self.store_addresses.note_move(configured, &store.address);
                self.network.learn(store);
            }
        }
    }

    /// Whether most of the stores have announced themselves since this process started.
    pub fn has_heard_most_stores(&self) -> bool {
        2 * self.announced_stores.lock().len() > self.network.cluster().stores.len()
    }

    fn moved_stores(&self) -> Vec<Member> {
        let stores = self.announced_stores.lock();
        let moved = stores.values().filter(|store| store.has_moved).map(|store| &store.member);
        moved.filter(|store| !self.network.is_down(store.id())).cloned().collect()
    }

    async fn announce(&self, member: &Member) {
        let mut has_id_since = None;
        loop {
            let map = self.map.get();
            let cluster = self.cluster();
            let has_moved = cluster.identity.has_changed_address()
                || map.moved.contains(&member.id())
                || is_listed_elsewhere(&map, member);
            self.moved_nodes.lock().retain(|_, node| is_listed_elsewhere(&map, node));
            let is_store = cluster.stores.contains(member);
            let moved_nodes =
                self.moved_nodes.lock().values().filter(|_| is_store).cloned().collect();
            let moved_stores = self.moved_stores();
            let announcement = AddressAnnouncement {
                member: member.clone(),
                has_moved,
                moved_nodes,
                moved_stores,
                moves: cluster.identity.moves().map(StoreMoves::offer),
            };
            for peer in cluster.members().filter_map(|peer| self.network.peer(peer.id())) {
                peer.send(&announcement);
            }
            has_id_since = has_id_since.or(cluster.identity.id().map(|_| Instant::now()));
            let is_eager = is_store && has_id_since.is_none_or(|at| at.elapsed() < EAGER_PERIOD);
            let pause = match is_eager {
                true => EAGER_INTERVAL_PER_PEER * cluster.members().count() as u32,
                false => ANNOUNCEMENT_INTERVAL + INTERVAL_PER_PEER * cluster.nodes.len() as u32,
            };
            sleep(pause).await;
        }
    }

    fn hear(&self, announcement: AddressAnnouncement) {
        let AddressAnnouncement { member, has_moved, moved_nodes, moved_stores, moves } =
            announcement;
        if let Some((ours, theirs)) = self.network.cluster().identity.moves().zip(moves) {
            ours.hear(&theirs);
        }
        // A member with an empty folder cannot know that it has moved.
        let store = self.network.cluster().stores.iter().find(|store| store.name == member.name);
        let is_moved_store =
            store.is_some_and(|store| self.store_addresses.has_moved(store, &member.address));
        let is_elsewhere = is_listed_elsewhere(&self.map.get(), &member);
        learn(&self.network, &member, has_moved || is_elsewhere || is_moved_store);
        moved_nodes.iter().for_each(|node| self.network.learn(node));
        self.learn_stores(&moved_stores);
        if let Some(configured) = store {
            let has_moved = has_moved || is_moved_store;
            if has_moved {
                self.store_addresses.note_move(configured, &member.address);
            }
            let store = AnnouncedStore { member: member.clone(), has_moved };
            self.announced_stores.lock().insert(member.id(), store);
        }
        let mut moved = self.moved_nodes.lock();
        if is_elsewhere {
            moved.insert(member.id(), member);
        } else {
            moved.remove(&member.id());
        }
    }

    /// The stores and the roster's nodes. Without a map, it lists every node that has been heard
    /// of.
    pub fn cluster(&self) -> Cluster {
        let roster = self.map.get().nodes();
        let nodes = if roster.is_empty() { self.network.nodes() } else { roster };
        Cluster { nodes, ..self.network.cluster().clone() }
    }

    /// The stores, at the addresses where they are now, as far as this member knows.
    pub fn present_stores(&self) -> Vec<Member> {
        let Cluster { identity, stores, .. } = self.network.cluster();
        let mut stores = stores.clone();
        for store in &mut stores {
            self.network.update_address(store);
            if let Some(later) = identity.moves().and_then(|moves| moves.later_address(store)) {
                store.address = later;
            }
        }
        stores
    }

    fn describe_cluster(&self, node: Option<&NodeInfo>) -> ClusterDescription {
        let map = self.map.get();
        let newcomer = node.filter(|_| map.is_placeholder()).cloned();
        let removed = map.moved.iter().copied().filter(|node| !map.roster.contains_key(node));
        let removed = (!map.is_placeholder()).then(|| removed.collect());
        let Cluster { identity, nodes, mut stores, .. } = self.cluster();
        // A node that joins cannot hear from a store that has moved, until it has reached most stores.
        stores.iter_mut().for_each(|store| self.network.update_address(store));
        let moved_stores = self.moved_stores();
        let member = identity.whereabouts().map(|(member, _)| member);
        let seeds = identity.seeds().to_vec();
        ClusterDescription {
            id: identity.id(),
            nodes,
            stores,
            newcomer,
            removed,
            moved_stores,
            member,
            seeds,
        }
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

    async fn keep_saving(&self) {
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
    for (node, entry) in &map.roster {
        learn(network, &entry.info.member, map.moved.contains(node));
    }
}

fn is_listed_elsewhere(map: &ClusterMap, member: &Member) -> bool {
    map.roster.get(&member.id()).is_some_and(|known| known.info.member != *member)
}

fn learn(network: &Network, member: &Member, has_moved: bool) {
    if has_moved { network.learn(member) } else { network.learn_unless_told(member) }
}
