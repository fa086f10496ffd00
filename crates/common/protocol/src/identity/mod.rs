//! The cluster's identity: a random id that tells it from a namesake and from a copy of itself.
//!
//! Names and the secret come from configuration, so two clusters that are made from one template
//! have the same. Each member keeps the id in its folder, and talks only to members that have the same.
//! A folder that is empty, or is started at another address, has none. It takes the id of the members
//! that it was configured with (`choice.rs`), and if none has one the first store draws it. So a copy of
//! a whole cluster gets an id of its own. Copies of the nodes alone would take their database's id, and run
//! a second map. So a node that may be such a copy waits until another node or an operator admits it.
//!
//! The id gives a database no rights: the [map's record](crate::record) says which one the cluster
//! follows. That record also says at which addresses its stores are, and the handshake holds them to it.

mod choice;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout};

use self::choice::Evidence;
use crate::discovery::{NodeDiscovery, describe_at};
use crate::record::{DatabaseRecord, Seat};
use crate::secret::random_bytes;
use crate::{Cluster, Member, Network, stable_hash, state_file};

const FILE: &str = "cluster-id";
/// A member without an id can do nothing else, so it looks at its peers often.
const SEARCH_INTERVAL: Duration = Duration::from_millis(20);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// Stores that have moved wait this long for the others, before a majority goes on without them.
const STORE_TIMEOUT: Duration = Duration::from_secs(10);
/// In a large cluster, a member asks only this many nodes for their id.
const MAX_NODES_ASKED: usize = 9;

/// What a node says while it [awaits admission](ClusterIdentity::awaits_admission).
pub const ADMISSION_ADVICE: &str = "This node is at a new address, and no other node of its cluster is \
    running, so it may be a copy. If it is, give it a database of its own. If the nodes have moved, and \
    will never run at their old addresses again, run `snapdex admit`.";

/// A cluster's id. Its first half is random. If the database drew it because it had moved, the second
/// half is the first half of the id that it had before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterId(pub(crate) [u8; 16]);

impl ClusterId {
    const HALF: usize = 8;

    fn draw(previous: Option<ClusterId>) -> Option<ClusterId> {
        let mut id: [u8; 16] = random_bytes().ok()?;
        if let Some(ClusterId(previous)) = previous {
            id[Self::HALF..].copy_from_slice(&previous[..Self::HALF]);
        }
        Some(ClusterId(id))
    }

    /// Whether this is `other`, or the id that a database took when it moved away from `other`.
    pub fn continues(self, other: ClusterId) -> bool {
        self == other || self.0[Self::HALF..] == other.0[..Self::HALF]
    }
}

/// What a process is to its cluster, as it says in the handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// It talks to whichever cluster it has the secret of.
    Client,
    Node,
    Store,
}

/// What one side of a handshake says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Affiliation {
    pub role: Role,
    pub id: Option<ClusterId>,
    /// A hash of its name and of the address that it takes for its own.
    pub seat: u64,
}

/// What an attempt to connect to a peer showed of its cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Sighting {
    #[default]
    Unreachable,
    Unaffiliated,
    Member(ClusterId),
}

/// Which cluster this process belongs to. Clones share it. The default is that of a client, which
/// belongs to none.
#[derive(Clone, Debug, Default)]
pub struct ClusterIdentity(Option<Arc<MemberIdentity>>);

#[derive(Debug)]
struct MemberIdentity {
    me: Member,
    is_store: bool,
    path: PathBuf,
    /// What the folder held at the start.
    saved: Option<SavedIdentity>,
    location: Location,
    /// A standby must wait for its primary's id, so an only store is told when it may draw one.
    may_found: AtomicBool,
    /// Why this folder is a copy, once its original has answered. It must not join when that restarts.
    copy_refusal: OnceLock<String>,
    admission: Mutex<Admission>,
    /// The stores that an operator has named in place of the configured ones.
    referred_stores: Mutex<Option<Vec<Member>>>,
    allegiance: watch::Sender<Allegiance>,
}

/// Whether a node at a new address may take the id that its folder had.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Admission {
    Granted,
    Required,
    /// Nothing else keeps it from that.
    Awaited,
}

/// What decides whom a member talks to.
#[derive(Debug, Default, PartialEq)]
struct Allegiance {
    id: Option<ClusterId>,
    record: DatabaseRecord,
    protocol_version: u16,
}

/// What the file holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct SavedIdentity {
    id: ClusterId,
    location: Location,
    has_changed_address: bool,
}

/// Where a member was told that it and its cluster are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Location {
    address: String,
    /// For a store, the nodes' addresses.
    contacts: Vec<String>,
}

impl Location {
    /// Whether the folder may be a copy, whose original still runs at `earlier`. `roster` has the nodes
    /// of its saved map.
    fn has_moved_from(&self, earlier: &Location, roster: &[Member]) -> bool {
        let is_known = |contact: &String| {
            earlier.contacts.contains(contact) || roster.iter().any(|it| it.address == *contact)
        };
        self.address != earlier.address
            || !(self.contacts.is_empty() || self.contacts.iter().any(is_known))
    }
}

fn seat_of(member: &Member) -> u64 {
    stable_hash(format!("{}={}", member.name, member.address).as_bytes())
}

impl Affiliation {
    /// Whether the two sides of a handshake are of one cluster.
    pub fn admits(self, other: Affiliation) -> bool {
        [self.role, other.role].contains(&Role::Client)
            || (self.id.is_some() && self.id == other.id)
    }
}

impl Allegiance {
    /// Whether `theirs` is at an address where this member may use it. A node calls only the holder's
    /// stores. A store talks only to those of its own server, so that no Raft group has a member twice.
    fn is_seated(&self, ours: Affiliation, theirs: Affiliation, is_calling: bool) -> bool {
        let has = |seats: &[Seat], side: Affiliation| {
            seats.iter().any(|it| seat_of(&it.member) == side.seat)
        };
        let servers = || self.record.witnesses_in(self.id);
        match (ours.role, theirs.role) {
            (Role::Node, Role::Store) if is_calling => {
                self.record.holder_in(self.id).is_none_or(|holder| has(&holder.seats, theirs))
            }
            (Role::Store, Role::Store) => {
                servers().any(|seats| has(seats, ours) && has(seats, theirs))
                    || !servers().any(|seats| has(seats, ours) || has(seats, theirs))
            }
            _ => true,
        }
    }
}

impl ClusterIdentity {
    /// The identity of the member `me`, which keeps its files in `dir`. A folder that has moved starts
    /// with no id, as an empty or a damaged one does.
    pub fn open(dir: &Path, cluster: &Cluster, me: &Member) -> ClusterIdentity {
        let is_store = cluster.stores.iter().any(|store| store.name == me.name);
        let contacts = cluster.nodes.iter().filter(|_| is_store).map(|it| it.address.clone());
        let location = Location { address: me.address.clone(), contacts: contacts.collect() };
        let path = dir.join(FILE);
        let saved = state_file::read::<SavedIdentity>(&path);
        let saved = saved.inspect_err(|error| tracing::warn!("{error}")).ok().flatten();
        let roster = NodeDiscovery::known_map(dir).nodes();
        let unmoved = saved.as_ref().filter(|it| !location.has_moved_from(&it.location, &roster));
        let id = unmoved.map(|it| it.id);
        ClusterIdentity(Some(Arc::new(MemberIdentity {
            me: me.clone(),
            is_store,
            path,
            saved,
            location,
            may_found: AtomicBool::new(cluster.stores.len() > 1),
            copy_refusal: OnceLock::new(),
            admission: Mutex::new(Admission::Required),
            referred_stores: Mutex::default(),
            allegiance: watch::Sender::new(Allegiance { id, ..Allegiance::default() }),
        })))
    }

    /// The id, once this member has one.
    pub fn id(&self) -> Option<ClusterId> {
        self.0.as_ref()?.allegiance.borrow().id
    }

    /// Waits until this member's id is not `id`.
    pub async fn changed_from(&self, id: Option<ClusterId>) {
        let Some(member) = &self.0 else { return std::future::pending().await };
        let _ = member.allegiance.subscribe().wait_for(|now| now.id != id).await;
    }

    /// Lets an only store draw an id, if no member has one.
    pub fn allow_founding(&self) {
        self.0.iter().for_each(|member| member.may_found.store(true, Relaxed));
    }

    /// Lets a node at a new address join its cluster although no other node is running.
    pub fn admit(&self) {
        self.0.iter().for_each(|member| *member.admission.lock() = Admission::Granted);
    }

    /// Whether this node waits for [`ClusterIdentity::admit`].
    pub fn awaits_admission(&self) -> bool {
        self.id().is_none() && self.0.iter().any(|it| *it.admission.lock() == Admission::Awaited)
    }

    /// Takes `id`. That deletes nothing: it only changes whom this member talks to.
    pub fn take(&self, id: ClusterId) {
        let Some(member) = &self.0 else { return };
        member.allegiance.send_if_modified(|allegiance| {
            let old = allegiance.id.replace(id);
            if old.is_some_and(|old| old != id) {
                tracing::warn!("this member takes another cluster id");
            }
            old != Some(id)
        });
    }

    pub(crate) fn refer_to(&self, stores: Vec<Member>) {
        if let Some(member) = &self.0 {
            *member.referred_stores.lock() = Some(stores);
        }
    }

    pub(crate) fn referred_stores(&self) -> Option<Vec<Member>> {
        self.0.as_ref()?.referred_stores.lock().clone()
    }

    pub(crate) fn is_store(&self) -> bool {
        self.0.as_ref().is_some_and(|member| member.is_store)
    }

    /// The stores that this member works with, if the record names them: for a node the holder's, and
    /// for a store those of its own server.
    pub(crate) fn recorded_stores(&self) -> Option<Vec<Seat>> {
        let member = self.0.as_ref()?;
        let Allegiance { id, record, .. } = &*member.allegiance.borrow();
        if !member.is_store {
            return record.holder_in(*id).map(|holder| holder.seats.clone());
        }
        let mut servers = record.witnesses_in(*id);
        servers.find(|seats| seats.iter().any(|it| it.member == member.me)).map(Vec::from)
    }

    /// Holds the stores to the addresses in `record` from now on, and every peer to `protocol_version`.
    pub(crate) fn follow(&self, record: &DatabaseRecord, protocol_version: u16) {
        let Some(member) = &self.0 else { return };
        member.allegiance.send_if_modified(|allegiance| {
            allegiance.protocol_version = protocol_version;
            std::mem::replace(&mut allegiance.record, record.clone()) != *record
        });
    }

    /// The oldest version of the protocol that the map allows, if it is known, or else 0.
    pub(crate) fn protocol_version(&self) -> u16 {
        self.0.as_ref().map_or(0, |member| member.allegiance.borrow().protocol_version)
    }

    /// Whether this member's folder has ever been used at another address.
    pub(crate) fn has_changed_address(&self) -> bool {
        self.0.as_ref().is_some_and(|member| member.has_changed_address())
    }

    pub(crate) fn affiliation(&self) -> Affiliation {
        let Some(member) = &self.0 else {
            return Affiliation { role: Role::Client, id: None, seat: 0 };
        };
        let role = if member.is_store { Role::Store } else { Role::Node };
        Affiliation { role, id: self.id(), seat: seat_of(&member.me) }
    }

    /// Whether the record lets this member use a connection with `theirs`.
    pub(crate) fn is_seated(&self, theirs: Affiliation, is_calling: bool) -> bool {
        let ours = self.affiliation();
        self.0.as_ref().is_none_or(|it| it.allegiance.borrow().is_seated(ours, theirs, is_calling))
    }

    /// Waits until a connection that was made with these affiliations must end.
    pub(crate) async fn revoked(&self, ours: Affiliation, theirs: Affiliation, is_calling: bool) {
        // A client's request may be the very one that changes the id.
        let Some(member) = self.0.as_ref().filter(|_| theirs.role != Role::Client) else {
            return std::future::pending().await;
        };
        let is_over =
            |now: &Allegiance| now.id != ours.id || !now.is_seated(ours, theirs, is_calling);
        let _ = member.allegiance.subscribe().wait_for(is_over).await;
    }

    /// Finds this member's id, and saves it. For a member it never returns. `stores_roster` gives the
    /// nodes in the map of whatever database is at the configured addresses.
    pub(crate) async fn keep<F>(self, network: Network, stores_roster: impl Fn() -> F)
    where
        F: Future<Output = Vec<Member>>,
    {
        let Some(member) = &self.0 else { return };
        let start = Instant::now();
        let mut next_warning = start + WARNING_INTERVAL;
        let mut saved = member.saved.clone();
        let mut changes = member.allegiance.subscribe();
        // A store that has worked with its peers may have the only copy of the database, if they
        // come back with folders from before it was loaded.
        let mut has_served = false;
        loop {
            let own = self.id();
            let stores = network.stores();
            let others = || stores.iter().map(Member::id).filter(|&id| id != member.me.id());
            has_served |= member.is_store && others().any(|id| network.has_answered(id));
            let mut obstacle = None;
            let chosen = match own {
                None => {
                    let found = member.find_id(network.cluster(), start).await;
                    found.inspect_err(|reason| obstacle = Some(reason.clone())).ok()
                }
                Some(own) if !has_served && others().any(|id| network.is_foreign(id)) => {
                    // A node that was its cluster's first has been told of no other.
                    let mut cluster = network.cluster().clone();
                    let roster = stores_roster().await;
                    if cluster.nodes.len() == 1 && roster.contains(&member.me) {
                        cluster.nodes = roster;
                    }
                    member.evidence(&cluster).await.later_id(own)
                }
                Some(_) => None,
            };
            chosen.filter(|_| self.id() == own).inspect(|&id| self.take(id));

            let state = member.state();
            let problem = match &state {
                None => obstacle,
                Some(_) if state == saved => None,
                Some(now) => match block_in_place(|| state_file::write(&member.path, now)) {
                    Ok(()) => saved.replace(now.clone()).and(None),
                    Err(error) => Some(error.to_string()),
                },
            };
            if let Some(problem) = problem.filter(|_| Instant::now() >= next_warning) {
                tracing::warn!("{problem}");
                next_warning = Instant::now() + WARNING_INTERVAL;
            }
            match state {
                Some(_) => _ = timeout(CHECK_INTERVAL, changes.changed()).await,
                None => sleep(SEARCH_INTERVAL).await,
            }
        }
    }
}

impl MemberIdentity {
    fn has_changed_address(&self) -> bool {
        self.saved.as_ref().is_some_and(|saved| {
            saved.has_changed_address || saved.location.address != self.location.address
        })
    }

    fn state(&self) -> Option<SavedIdentity> {
        Some(SavedIdentity {
            id: self.allegiance.borrow().id?,
            location: self.location.clone(),
            has_changed_address: self.has_changed_address(),
        })
    }

    /// The id for a member that has none, or else why it must wait.
    async fn find_id(&self, cluster: &Cluster, start: Instant) -> Result<ClusterId, String> {
        if let Some(refusal) = self.copy_refusal.get() {
            return Err(refusal.clone());
        }
        let mut evidence = self.evidence(cluster).await;
        // After a failover the configured store is gone, and one node may be all that is left to ask.
        if evidence.first_id().is_none() && !self.is_store {
            evidence.listed_in = self.listings(cluster, &evidence.nodes).await;
        }
        let should_found =
            self.may_found.load(Relaxed) && evidence.should_found(start.elapsed() >= STORE_TIMEOUT);
        let id =
            if should_found { ClusterId::draw(evidence.previous) } else { evidence.first_id() };
        match self.saved.as_ref().filter(|_| !self.is_store).zip(id) {
            // The map has no seats for nodes, so copies of most voters would be a second map.
            Some((saved, id)) => {
                let original =
                    Member { address: saved.location.address.clone(), ..self.me.clone() };
                if Network::sight(cluster, &original).await != Sighting::Member(id) {
                    let is_admitted = id != saved.id || self.is_admitted(cluster, id).await;
                    return if is_admitted { Ok(id) } else { Err(ADMISSION_ADVICE.into()) };
                }
                let refusal = format!(
                    "{} is running at {}, so this folder is a copy, and does not join that cluster; \
                     give it a database of its own in --stores, or stop the original and start it again",
                    original.name, original.address
                );
                Err(self.copy_refusal.get_or_init(|| refusal).clone())
            }
            None => {
                id.ok_or("this member waits for the others to say which cluster it is in".into())
            }
        }
    }

    /// Whether this node has been admitted, or some other node has `id` and a map.
    async fn is_admitted(&self, cluster: &Cluster, id: ClusterId) -> bool {
        if *self.admission.lock() == Admission::Granted {
            return true;
        }
        let others = cluster.nodes.iter().filter(|it| it.name != self.me.name);
        let asking = others.take(MAX_NODES_ASKED).map(|it| describe_at(cluster, &it.address));
        let mut described = join_all(asking).await.into_iter().flatten();
        if described.any(|it| it.id == Some(id) && it.removed.is_some()) {
            return true;
        }
        let mut admission = self.admission.lock();
        if *admission == Admission::Required {
            *admission = Admission::Awaited;
        }
        false
    }

    /// Looks only at the addresses that an operator has given. Those in a saved map may be the original's, if this
    /// folder is a copy.
    async fn evidence(&self, cluster: &Cluster) -> Evidence {
        let mut stores = cluster.seed_stores();
        stores.sort_by(|a, b| a.name.cmp(&b.name));
        let sight = |members, most| {
            let others = <[Member]>::iter(members).filter(|it| it.name != self.me.name);
            join_all(others.take(most).map(|member| Network::sight(cluster, member)))
        };
        let store_rank = stores.iter().position(|store| store.name == self.me.name);
        let (stores, nodes) =
            tokio::join!(sight(&stores, usize::MAX), sight(&cluster.nodes, MAX_NODES_ASKED));
        let previous = self.saved.as_ref().map(|saved| saved.id);
        Evidence { previous, store_rank, stores, nodes, listed_in: Vec::new() }
    }

    /// Finds [`Evidence::listed_in`], given [`Evidence::nodes`].
    async fn listings(&self, cluster: &Cluster, sightings: &[Sighting]) -> Vec<ClusterId> {
        let others = cluster.nodes.iter().filter(|it| it.name != self.me.name).zip(sightings);
        let members = others.filter(|(_, sighting)| matches!(sighting, Sighting::Member(_)));
        let described = join_all(members.map(|(it, _)| describe_at(cluster, &it.address))).await;
        let with_maps = described.into_iter().flatten().filter(|it| it.removed.is_some());
        with_maps.filter(|it| it.nodes.contains(&self.me)).filter_map(|it| it.id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_continues_its_original_but_not_the_reverse_and_not_another_copy() {
        let original = ClusterId::draw(None).unwrap();
        let [copy, other_copy] = [(); 2].map(|()| ClusterId::draw(Some(original)).unwrap());
        assert!(copy.continues(copy) && copy.continues(original));
        assert!(!original.continues(copy) && !copy.continues(other_copy));
        assert!(!ClusterId::draw(None).unwrap().continues(original));
    }
}
