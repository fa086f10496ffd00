//! The cluster's identity: a random id that tells it from a namesake and from a copy of itself.
//!
//! Names and the secret come from configuration, so two clusters that are made from one template
//! have the same. The id is drawn by the database when it is new, and again when all of it has
//! moved to other addresses, since nothing shows whether it was moved or copied. Each member keeps
//! the id in its folder, and talks only to members that have the same.
//!
//! Nodes never follow such a database by themselves, since it may be a stale copy. Both sides say
//! what they see, and an operator chooses by giving the nodes the new addresses.
//!
//! The handshake shows a peer's id even when it refuses the peer. From that a member decides which
//! id to take (`choice.rs`). Taking another id deletes nothing: it only changes whom the member
//! talks to. What becomes of its data is for the rules on maps and on Raft logs to say.

mod choice;
pub(crate) mod moves;
mod seed_check;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout};

use self::choice::{Choice, Evidence};
use self::moves::StoreMoves;
use self::seed_check::SeedCheck;
use crate::secret::random_bytes;
use crate::{CachedMap, Cluster, Member, MemberId, Network, state_file};

const FILE: &str = "cluster-id";
/// A member without an id can do nothing else, so it looks at its peers often.
const SEARCH_INTERVAL: Duration = Duration::from_millis(20);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// Stores that have moved wait this long for the others, before a majority goes on without them.
const STORE_TIMEOUT: Duration = Duration::from_secs(10);
/// A refused store calls again many times per second, so one that has not for this long has stopped.
const CALLER_TIMEOUT: Duration = Duration::from_secs(5);

/// What a node tells an operator while it misses its database, and another one calls it.
pub const MOVED_DATABASE_ADVICE: &str = "A database of the same name calls from other addresses. It may be a copy, so the nodes do not \
     follow it. If it is this cluster's database and has moved, restart each node with the new \
     addresses in --stores or --join. The nodes keep their folders.";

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Role {
    /// It has no folder, and talks to whichever cluster it has the secret of.
    Client,
    Node,
    Store,
    /// A store whose database has a use for the nodes, because it has indexes or has moved.
    ClaimingStore,
}

/// What one side of a handshake says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Affiliation {
    pub role: Role,
    pub id: Option<ClusterId>,
}

/// Which cluster this process belongs to. Clones share it. The default is that of a client, which
/// belongs to none.
#[derive(Clone, Debug, Default)]
pub struct ClusterIdentity(Option<Arc<MemberIdentity>>);

#[derive(Debug)]
struct MemberIdentity {
    me: MemberId,
    is_store: bool,
    path: PathBuf,
    /// What the folder held at the start.
    saved: Option<SavedIdentity>,
    location: Location,
    id: watch::Sender<Option<ClusterId>>,
    moves: StoreMoves,
    seed_check: SeedCheck,
    claims_nodes: AtomicBool,
    /// The last database of another cluster that has called this member by its name.
    caller: Mutex<Option<Affiliation>>,
    /// When such a database last called.
    called_at: Mutex<Option<Instant>>,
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
    /// For a store, the nodes' addresses. For a node, those of the stores or of its seeds.
    contacts: Vec<String>,
}

impl Location {
    /// Whether the folder may be a copy, whose original still runs at `earlier`.
    fn has_moved_from(&self, earlier: &Location) -> bool {
        self.address != earlier.address
            || !self.contacts.iter().any(|contact| earlier.contacts.contains(contact))
    }
}

impl Affiliation {
    /// Whether the two sides of a handshake may talk.
    pub fn admits(self, other: Affiliation) -> bool {
        [self.role, other.role].contains(&Role::Client)
            || (self.id.is_some() && self.id == other.id)
    }
}

impl ClusterIdentity {
    /// The identity of the member `me`, which keeps its files in `dir`. A node that joins gives its
    /// `seeds`. A folder that has moved starts with no id, as an empty or a damaged one does.
    pub fn open(dir: &Path, cluster: &Cluster, me: &Member, seeds: &[String]) -> ClusterIdentity {
        let is_store = cluster.stores.iter().any(|store| store.name == me.name);
        let contacts = if is_store { &cluster.nodes } else { &cluster.stores };
        let contacts = contacts.iter().map(|member| &member.address).chain(seeds).cloned();
        let location = Location { address: me.address.clone(), contacts: contacts.collect() };
        let path = dir.join(FILE);
        let saved = state_file::read::<SavedIdentity>(&path);
        let saved = saved.inspect_err(|error| tracing::warn!("{error}")).ok().flatten();
        let has_moved = saved.as_ref().is_some_and(|it| location.has_moved_from(&it.location));
        let id = saved.as_ref().filter(|_| !has_moved).map(|saved| saved.id);
        let last_used_at = saved.as_ref().map(|saved| saved.location.address.as_str());
        let moves = StoreMoves::open(dir, cluster, me, last_used_at);
        let id = id.filter(|&id| moves.enter(id));
        ClusterIdentity(Some(Arc::new(MemberIdentity {
            me: me.id(),
            is_store,
            path,
            saved,
            location,
            id: watch::Sender::new(id),
            moves,
            seed_check: SeedCheck::new(seeds),
            claims_nodes: AtomicBool::new(has_moved),
            caller: Mutex::default(),
            called_at: Mutex::default(),
        })))
    }

    /// The id, once this member has one.
    pub fn id(&self) -> Option<ClusterId> {
        *self.0.as_ref()?.id.borrow()
    }

    /// What this member knows of the stores' moves.
    pub fn moves(&self) -> Option<&StoreMoves> {
        self.0.as_ref().map(|member| &member.moves)
    }

    /// Says that this database has indexes. Nodes that hold those of another then come over to it,
    /// if they are configured with its address and it with theirs.
    pub fn claim_nodes(&self) {
        self.0.iter().for_each(|member| member.claims_nodes.store(true, Relaxed));
    }

    /// The id of another database that has called this member by its name, and has a use for it.
    pub fn claimant(&self) -> Option<ClusterId> {
        let caller = (*self.0.as_ref()?.caller.lock())?;
        caller.id.filter(|_| caller.role == Role::ClaimingStore && caller.id != self.id())
    }

    /// For a node that has no id yet, that of the stores which it may ask where the others are.
    pub(crate) fn likely_id(&self, network: &Network, map: &CachedMap) -> Option<ClusterId> {
        self.0.as_ref()?.evidence(network, map, Instant::now()).likely_id()
    }

    /// Which member this is, and the address that it takes for its own.
    pub(crate) fn whereabouts(&self) -> Option<(MemberId, String)> {
        self.0.as_ref().map(|member| (member.me, member.location.address.clone()))
    }

    /// Whether this member's folder has ever been used at another address.
    pub(crate) fn has_changed_address(&self) -> bool {
        self.0.as_ref().is_some_and(|member| member.has_changed_address())
    }

    pub(crate) fn affiliation(&self) -> Affiliation {
        let role = match &self.0 {
            None => Role::Client,
            Some(member) if !member.is_store => Role::Node,
            Some(member) if member.claims_nodes.load(Relaxed) => Role::ClaimingStore,
            Some(_) => Role::Store,
        };
        Affiliation { role, id: self.id() }
    }

    /// Notes that `caller` has asked for this member by name, and was refused.
    pub(crate) fn note_refused(&self, caller: Affiliation) {
        let Some(member) = self.0.as_ref().filter(|_| caller.role >= Role::Store) else { return };
        if caller.id.is_some() && self.id().is_some() {
            *member.called_at.lock() = Some(Instant::now());
        }
        let mut last = member.caller.lock();
        // Only the leading store claims the nodes, and the others call too.
        if last.is_none_or(|last| last.id != caller.id || last.role < caller.role) {
            *last = Some(caller);
        }
    }

    /// Waits until this member's id is not `id`. Connections that were made under it must end then.
    pub async fn changed_from(self, id: Option<ClusterId>) {
        let Some(member) = self.0 else { return std::future::pending().await };
        let _ = member.id.subscribe().wait_for(|now| *now != id).await;
    }

    /// Finds this member's id, changes it when its cluster turns out to have another, and saves it.
    /// For a member it never returns.
    pub(crate) async fn keep(self, network: Network, map: CachedMap) {
        let Some(member) = self.0 else { return };
        let start = Instant::now();
        let mut next_warning = start + WARNING_INTERVAL;
        let mut next_advice = start;
        let mut saved = member.saved.clone();
        let mut unanimous_id = None;
        loop {
            let evidence = member.evidence(&network, &map, start);
            if member.is_store
                && evidence.id != unanimous_id
                && evidence.id.is_some_and(|id| evidence.is_unanimous(id))
            {
                tracing::info!("every store has this cluster's id");
                unanimous_id = evidence.id;
            }
            let choice = Evidence { unanimous_id, ..evidence }.choose();
            let chosen = match choice {
                Choice::Found => ClusterId::draw(member.saved.as_ref().map(|saved| saved.id)),
                Choice::Take(id) => Some(id),
                Choice::Keep | Choice::Wait(_) => None,
            };
            if chosen.is_some_and(|id| member.moves.enter(id)) {
                if member.id.send_replace(chosen).is_some() {
                    tracing::warn!("the database has another cluster id, which this member takes");
                }
                *member.caller.lock() = None;
                *member.called_at.lock() = None;
            }

            let state = member.state();
            let mut problem = match choice {
                Choice::Wait(reason) => Some(reason.to_string()),
                _ => None,
            };
            // Until a store's return is saved, its folder must show where it was last used. After a
            // crash it would otherwise pass for one that was left behind here.
            let is_returning = member.moves.is_at_left_address();
            let mut has_failed = false;
            if member.moves.has_unsaved()
                && let Err(error) = block_in_place(|| member.moves.save())
            {
                problem = Some(error.to_string());
                has_failed = true;
            }
            if let Some(state) = state.as_ref().filter(|_| state != saved && !is_returning) {
                match block_in_place(|| state_file::write(&member.path, state)) {
                    Ok(()) => saved = Some(state.clone()),
                    Err(error) => problem = Some(error.to_string()),
                }
            }
            if let Some(problem) = problem.filter(|_| Instant::now() >= next_warning) {
                tracing::warn!("{problem}");
                next_warning = Instant::now() + WARNING_INTERVAL;
            }
            if Instant::now() >= next_advice
                && let Some(advice) = member.advice_on_move(&network)
            {
                tracing::warn!("{advice}");
                next_advice = Instant::now() + WARNING_INTERVAL;
            }
            let pause = if state.is_some() { CHECK_INTERVAL } else { SEARCH_INTERVAL };
            if has_failed {
                sleep(pause).await;
            } else {
                let _ = timeout(pause, member.moves.unsaved()).await;
            }
        }
    }
}

impl Network {
    /// Whether this is a node that most of its stores do not answer, while another database calls it.
    pub fn may_have_missed_move(&self) -> bool {
        let Cluster { identity, stores, .. } = self.cluster();
        let Some(member) = identity.0.as_ref().filter(|member| !member.is_store) else {
            return false;
        };
        let is_silent = |store: &&Member| self.sighting(store.id()) == Sighting::Unreachable;
        let called_at = *member.called_at.lock();
        called_at.is_some_and(|at| at.elapsed() < CALLER_TIMEOUT)
            && 2 * stores.iter().filter(is_silent).count() >= stores.len()
    }
}

impl MemberIdentity {
    /// What to tell an operator, if the database may have moved without its nodes being told.
    fn advice_on_move(&self, network: &Network) -> Option<String> {
        if !self.is_store {
            let advice = || format!("the stores do not answer. {MOVED_DATABASE_ADVICE}");
            return network.may_have_missed_move().then(advice);
        }
        // A store that has not moved may only have met the nodes of a namesake.
        if !self.has_changed_address() {
            return None;
        }
        let nodes = network.nodes().into_iter().filter(|node| network.is_foreign(node.id()));
        let names: Vec<_> = nodes.map(|node| node.name).collect();
        let stores = network.cluster().stores.iter();
        let stores: Vec<_> = stores.map(|it| format!("{}={}", it.name, it.address)).collect();
        (!names.is_empty()).then(|| {
            format!(
                "this database has changed its address, so it may be a copy, and these nodes do \
                 not follow it: {}. If it has moved, restart each with --stores {}. They keep \
                 their folders. If it is a copy, give it nodes of its own",
                names.join(", "),
                stores.join(",")
            )
        })
    }

    fn has_changed_address(&self) -> bool {
        self.saved.as_ref().is_some_and(|saved| {
            saved.has_changed_address || saved.location.address != self.location.address
        })
    }

    fn state(&self) -> Option<SavedIdentity> {
        Some(SavedIdentity {
            id: (*self.id.borrow())?,
            location: self.location.clone(),
            has_changed_address: self.has_changed_address(),
        })
    }

    fn evidence(&self, network: &Network, map: &CachedMap, start: Instant) -> Evidence {
        let mut stores = network.cluster().stores.clone();
        stores.sort_by(|a, b| a.name.cmp(&b.name));
        let sightings = |members: &[Member]| {
            let others = members.iter().map(Member::id).filter(|&id| id != self.me);
            others.map(|id| network.sighting(id)).collect()
        };
        let id = *self.id.borrow();
        let has_stale_addresses = stores.iter().any(|it| self.moves.later_address(it).is_some());
        let caller = *self.caller.lock();
        Evidence {
            id,
            previous: self.saved.as_ref().map(|saved| saved.id),
            store_rank: stores.iter().position(|store| store.id() == self.me),
            stores: sightings(&stores),
            nodes: sightings(&network.nodes()),
            caller: caller.filter(|it| self.seed_check.admits_call(id, it.id, has_stale_addresses)),
            has_indexes: !map.get().routings.is_empty(),
            unanimous_id: None,
            has_waited: start.elapsed() >= STORE_TIMEOUT,
        }
    }
}

/// What the last attempt to connect to a peer showed of its cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Sighting {
    #[default]
    Untried,
    Unreachable,
    Unaffiliated,
    Member(ClusterId),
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
