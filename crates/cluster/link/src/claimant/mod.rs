//! The claimant: how a database gets the map's epoch, keeps it, and testifies for the map.
//!
//! Every process of a database runs one. The database says which [`Role`] the process has, and reads
//! its [`Standing`]. [`DatabaseRecord`](snapdex_protocol::record::DatabaseRecord) has the rule.
//!
//! ```text
//!   Primary    claim.rs     asks for the terms, checks its floor, logs a nonce, claims the epoch
//!              holder.rs    raises the floors, and enrols standbys
//!   Standby    peers.rs     applies to the holder
//!   Follower   peers.rs     keeps the grant, so that an election need not wait for the map
//! ```

mod claim;
mod holder;
mod peers;

use std::collections::HashMap;
use std::future::ready;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use snapdex_mvcc::Incarnation;
use snapdex_protocol::discovery::{NodeDiscovery, SaveMap};
use snapdex_protocol::map::{BootId, ClusterMap};
use snapdex_protocol::record::{
    ApplyForEnrolment, AskTerms, CallServer, Detach, DetachOnlyPrimary, Epoch, Floor, FolderId,
    GetRecord, JoinCluster, Process, ShareGrant, Standing, Succession, Testify, Testimony,
};
use snapdex_protocol::{Cluster, ClusterId, Member, Network, Router};
use snapdex_schema::{ErrorKind, Result};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::epoch_confirmation::ask_through_node;
use crate::node_client::NodeClient;

const RETRY_PAUSE: Duration = Duration::from_millis(50);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// What the claimant needs to know of a database's log. `None` means that this process cannot say just
/// now, and it is asked again.
#[async_trait]
pub trait Server: Send + Sync + 'static {
    /// Tells this database's folder from others that have the same log.
    async fn folder(&self) -> Option<FolderId>;

    /// Durably logs a new nonce, and returns its place. It is asked once for each claim.
    async fn mark(&self) -> Option<Floor>;

    /// The latest durable place in the log. A standby's must be one that its primary `contains`.
    async fn floor(&self) -> Option<Floor>;

    /// Whether the log has this place.
    async fn contains(&self, floor: Floor) -> Option<bool>;

    /// The last incarnation that the database has begun. The next epoch comes after it.
    fn last_incarnation(&self) -> Incarnation;

    /// Which holder this server may succeed.
    fn succession(&self) -> Succession {
        Succession::Any
    }

    /// Whether an operator has decided that it runs apart from the cluster, which then need not hear of it.
    fn is_apart(&self) -> bool {
        false
    }

    /// Marks the indexes as stale, so that their tables can be written without the epoch. The operator
    /// may have said that every other primary is fenced.
    async fn detach(&self, _is_only_primary: bool) -> Result<()> {
        Err(ErrorKind::Invalid.because("only PostgreSQL can be detached"))
    }
}

/// What a process is to its database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It takes writes, and so claims the epoch.
    Primary,
    /// It is a store that does not lead, or a standby that does not stream.
    Follower,
    /// It streams from a primary, and so asks to be enrolled.
    Standby,
    /// It asks for nothing until an operator adopts it, which makes it a primary.
    Detached,
}

/// One process's dealings with the map. Clones share it.
#[derive(Clone)]
pub struct Claimant(Arc<SharedClaimant>);

struct SharedClaimant {
    process: Process,
    discovery: NodeDiscovery,
    nodes: NodeClient,
    client: OnceLock<Network>,
    server: OnceLock<Arc<dyn Server>>,
    role: watch::Sender<Tenure>,
    standing: watch::Sender<Standing>,
    /// The grant, which a follower has too.
    grant: Mutex<Option<Epoch>>,
    /// The epoch for which this process has checked the map's present floor, in this tenure.
    checked: watch::Sender<Option<Epoch>>,
    /// The last epoch at whose holder's address the nodes have reached this process.
    reached_in: Mutex<Option<Epoch>>,
    /// The highest epoch that a shard is known to have heard from.
    highest_in_shards: AtomicU64,
    /// The standbys that have applied, by address, and when each last did.
    applications: Mutex<HashMap<String, (ApplyForEnrolment, Instant)>>,
}

/// One call of [`Claimant::set_role`]. The work of an earlier one changes no standing.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Tenure {
    number: u64,
    role: Role,
}

impl Claimant {
    /// The claimant of the process `me`, as a follower. `kept` is a grant that the database has kept in
    /// memory since an earlier claimant had it.
    pub fn new(discovery: NodeDiscovery, me: Member, kept: Option<Epoch>) -> Claimant {
        let boot = BootId(getrandom::u64().expect("the handshake needs random numbers too"));
        Claimant(Arc::new(SharedClaimant {
            process: Process { member: me, boot },
            nodes: NodeClient::new(&discovery),
            discovery,
            client: OnceLock::new(),
            server: OnceLock::new(),
            role: watch::Sender::new(Tenure { number: 0, role: Role::Follower }),
            standing: watch::Sender::new(Standing::Idle),
            grant: Mutex::new(kept),
            checked: watch::Sender::default(),
            reached_in: Mutex::default(),
            highest_in_shards: AtomicU64::new(0),
            applications: Mutex::default(),
        }))
    }

    /// Adds the answers to the map's voters, to operators and to the database's other processes.
    pub fn routes(&self, router: Router) -> Router {
        router
            .allow_by_address::<Testify>()
            .request_with(self, async |claimant, Testify| claimant.testimony())
            .request_with(self, async |claimant, ShareGrant| *claimant.0.grant.lock())
            .request_with(self, async |claimant, application| claimant.consider(application).await)
            .request_with(self, async |claimant, JoinCluster(boot, id)| claimant.join(boot, id))
            .request_with(self, async |claimant, Detach(boot)| claimant.detach(boot, false).await)
            .request_with(self, async |claimant, DetachOnlyPrimary(boot)| {
                claimant.detach(boot, true).await
            })
    }

    /// Does what this process's role asks for. It never returns.
    pub async fn run(self, server: Arc<dyn Server>) {
        assert!(self.0.server.set(server.clone()).is_ok(), "a claimant runs once");
        let mut roles = self.0.role.subscribe();
        loop {
            let tenure = *roles.borrow_and_update();
            tokio::select! {
                biased;
                _ = roles.changed() => {}
                () = self.act(tenure, &*server) => {}
            }
        }
    }

    async fn act(&self, tenure: Tenure, server: &dyn Server) {
        match tenure.role {
            Role::Primary => loop {
                let epoch = match self.inherit(server).await {
                    Some(epoch) => epoch,
                    None => self.claim(tenure, server).await,
                };
                *self.0.grant.lock() = Some(epoch);
                self.hold(tenure, server, epoch).await;
                *self.0.grant.lock() = None;
                self.stand(tenure, Standing::Claiming);
            },
            Role::Follower => self.keep_grant().await,
            Role::Standby => self.apply(tenure, server).await,
            Role::Detached => std::future::pending().await,
        }
    }

    /// Says what this process is now. Each call begins anew, so a store calls it for each term.
    pub fn set_role(&self, role: Role) {
        if matches!(role, Role::Primary | Role::Detached) {
            self.cluster().identity.allow_founding();
        }
        self.0.standing.send_modify(|standing| {
            self.0.role.send_modify(|tenure| *tenure = Tenure { number: tenure.number + 1, role });
            *standing = match role {
                Role::Primary => Standing::Claiming,
                Role::Follower => Standing::Idle,
                Role::Standby => Standing::Standby { is_enrolled: false },
                Role::Detached => Standing::Detached,
            };
        });
    }

    /// Gives up the grant and becomes a follower, because the log may be another by the next claim.
    pub fn resign(&self) {
        self.set_role(Role::Follower);
        *self.0.grant.lock() = None;
    }

    /// Where this process stands now.
    pub fn standing(&self) -> Standing {
        *self.0.standing.borrow()
    }

    /// A way to wait for the standing to change.
    pub fn subscribe(&self) -> watch::Receiver<Standing> {
        self.0.standing.subscribe()
    }

    /// Why this process has no epoch, and what an operator can do about it.
    pub fn advice(&self) -> Option<String> {
        self.standing().advice(&self.0.process.member.address)
    }

    fn ask_terms(&self, server: &dyn Server, folder: FolderId) -> AskTerms {
        AskTerms { process: self.0.process.clone(), folder, succession: server.succession() }
    }

    /// Whether the map still had this server as its holder when this was called, although the server
    /// lacks its floor. It waits while the voters cannot say.
    pub async fn is_unreplaced_without_floor(&self) -> bool {
        let map = self.0.discovery.map.get();
        let holder = map.record.holder_in(self.cluster().identity.id());
        // That standing shows that the map has this folder, and has reached this process.
        self.standing() == Standing::LacksFloor
            && holder.is_some_and(|holder| holder.has(&self.0.process.member))
            && ask_through_node(map.record.epoch, &self.0.nodes, None).await.1
    }

    /// Whether this process had taken the place of the map's holder when this was called: the nodes reach
    /// it at that server's address. It waits while the voters cannot say.
    pub async fn is_in_holders_place(&self) -> bool {
        let copy = &self.0.discovery.map;
        _ = timeout(CALL_TIMEOUT, copy.wait_for(|map, _| !map.is_placeholder())).await;
        let map = copy.get();
        let epoch = map.record.epoch;
        let holder = map.record.holder_in(self.cluster().identity.id());
        let mut seats = holder.into_iter().flat_map(|holder| &holder.seats);
        let Some(seat) = seats.find(|it| it.member.address == self.0.process.member.address) else {
            return false;
        };
        if *self.0.reached_in.lock() != Some(epoch) {
            let request = &CallServer(seat.clone());
            let ask = |&voter| timeout(CALL_TIMEOUT, self.0.discovery.network.call(voter, request));
            let answers: FuturesUnordered<_> = map.map_voters.iter().map(ask).collect();
            let reached = answers.filter(|answer| {
                ready(matches!(answer, Ok(Ok(Some(it))) if it.process == self.0.process))
            });
            let majority = map.map_voters.len() / 2 + 1;
            if reached.take(majority).count().await < majority {
                return false;
            }
            *self.0.reached_in.lock() = Some(epoch);
        }
        ask_through_node(epoch, &self.0.nodes, None).await.1
    }

    /// The address of the server that the cluster follows, if the nodes that answer know of one at another
    /// address than this process has. It asks as a client, since a backup has no part in the cluster.
    pub async fn holder_elsewhere(&self) -> Option<String> {
        let client = self.0.client.get_or_init(|| self.new_client());
        let mut nodes = client.nodes();
        nodes.retain(|node| !client.is_down(node.id()));
        let records = client.call_all(&nodes, &GetRecord, CALL_TIMEOUT).await;
        let holder = records.into_values().flatten().max_by_key(|it| it.epoch.number)?.holder?;
        let is_here = holder.is_at(&self.0.process.member.address);
        holder.seats.into_iter().next().map(|seat| seat.member.address).filter(|_| !is_here)
    }

    /// Connections that any cluster with this name and secret accepts, whatever its id.
    fn new_client(&self) -> Network {
        Network::new(&Cluster { identity: Default::default(), ..self.cluster().clone() })
    }

    /// The epoch under which this process may supply fresh snapshots and the feed.
    pub(crate) fn serving_epoch(&self) -> Option<Epoch> {
        let standing = self.0.standing.borrow();
        standing.epoch().filter(|&epoch| *self.0.checked.borrow() == Some(epoch))
    }

    /// Gives up the grant and claims an epoch that comes after `later`, which some shard has heard from.
    pub(crate) fn outranked_by(&self, later: Incarnation) {
        self.0.highest_in_shards.fetch_max(later.epoch(), Relaxed);
        if self.0.role.borrow().role != Role::Primary {
            return;
        }
        tracing::warn!("the shards know incarnation {later}, so this database claims a new epoch");
        *self.0.grant.lock() = None;
        self.set_role(Role::Primary);
    }

    /// This process's knowledge of the cluster.
    pub fn discovery(&self) -> &NodeDiscovery {
        &self.0.discovery
    }

    /// Waits until most of this server's processes have `map`, or a later one, on disk. No voter can
    /// then attest with an earlier one.
    pub(crate) async fn witness(&self, map: &Arc<ClusterMap>) {
        let NodeDiscovery { network, .. } = &self.0.discovery;
        let peers = self.peers();
        let request = &SaveMap(map.clone());
        let ask = |peer: &Member| {
            let peer = peer.id();
            async move {
                while !network.call(peer, request).await.is_ok_and(|is_saved| is_saved) {
                    sleep(RETRY_PAUSE).await;
                }
            }
        };
        let saving: FuturesUnordered<_> = peers.iter().map(ask).collect();
        tokio::join!(
            self.0.discovery.save(map.clone()),
            saving.take(peers.len().div_ceil(2)).count()
        );
    }

    fn stand(&self, tenure: Tenure, standing: Standing) {
        let has_changed = self.0.standing.send_if_modified(|now| {
            *self.0.role.borrow() == tenure && std::mem::replace(now, standing) != standing
        });
        match standing {
            _ if !has_changed => {}
            Standing::Holds(epoch) => tracing::info!("this database holds epoch {epoch}"),
            Standing::Standby { is_enrolled: true } => tracing::info!("this standby is enrolled"),
            Standing::Standby { .. } | Standing::Claiming => {}
            _ => self.advice().iter().for_each(|advice| tracing::error!("{advice}")),
        }
    }

    fn cluster(&self) -> &Cluster {
        self.0.discovery.network.cluster()
    }

    /// The other processes of this server.
    fn peers(&self) -> Vec<Member> {
        let network = &self.0.discovery.network;
        let mut peers = network.cluster().stores.clone();
        peers.retain(|store| store.name != self.0.process.member.name);
        peers.iter_mut().for_each(|peer| network.update_address(peer));
        peers
    }

    fn testimony(&self) -> Testimony {
        let map = self.0.discovery.map.get();
        Testimony {
            process: self.0.process.clone(),
            cluster: self.cluster().identity.id(),
            standing: self.standing(),
            peers: self.peers(),
            map: map.id(),
            record: map.record.clone(),
        }
    }

    fn join(&self, boot: BootId, id: ClusterId) {
        if boot != self.0.process.boot {
            return;
        }
        self.cluster().identity.take(id);
        if self.standing() == Standing::Detached {
            self.set_role(Role::Primary);
        }
    }

    async fn detach(&self, boot: BootId, is_only_primary: bool) -> Result<()> {
        match self.0.server.get().filter(|_| boot == self.0.process.boot) {
            Some(server) => server.detach(is_only_primary).await,
            None => Err(ErrorKind::Unavailable.because("the database is starting; try again")),
        }
    }
}

/// Repeats `ask` until the database can say.
async fn until_known<T, F: Future<Output = Option<T>>>(ask: impl Fn() -> F) -> T {
    loop {
        match ask().await {
            Some(answer) => return answer,
            None => sleep(RETRY_PAUSE).await,
        }
    }
}
