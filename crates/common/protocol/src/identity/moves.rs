//! Records which addresses the stores have left, so that nothing they left behind there is used.
//!
//! Stores that move one at a time keep the cluster's id, and so do their old folders and backups. At
//! the old addresses nothing shows those that they are out of date. So a store that *arrives* at an
//! address, in a folder that is empty or was last used elsewhere, records that it has left all its
//! others. Every member saves that record, and merges it with those of its peers.
//!
//! Backups and stray processes can arrive somewhere too, and must not unseat the live stores. So an
//! arrival is recorded only once all of these hold:
//!
//! - The newcomer has heard from a majority of *witnesses*: stores that have data and do not arrive.
//! - No *predecessor* answers, which is a store of its name at an address that it would record as left.
//!   If a witness does, it is the newcomer that is superseded.
//! - The newcomer has caught up. One that returns to an address which it has left cannot, since nothing
//!   passes to it, so it must bring its folder. It waits for its witnesses, among which it also counts
//!   stores that have caught up while they still arrive, as two do that have moved together.
//!
//! A caller exchanges records with its callee before it uses a new connection, if either is a store.
//! A store that finds its own address left is *superseded*: nothing more passes to it or from it, and
//! it ends. Only an operator can let it arrive there again.
//!
//! Two arrivals that know nothing of each other supersede neither. That is left to `transport/twins.rs`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::{Cluster, ClusterId, Member, requests, state_file};

const FILE: &str = "store-moves";
/// How long a store waits, once it has heard from any other, before it gives up a return that only an
/// operator can allow. The first records that it hears may be out of date.
const RETURN_TIMEOUT: Duration = Duration::from_secs(10);
const PREDECESSOR_INTERVAL: Duration = Duration::from_millis(500);

/// Where the stores of one cluster have been.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct MoveRecord {
    cluster: Option<ClusterId>,
    /// For a store's name and an address that it has taken for its own, how often it has left it or
    /// come back. So the number is odd while it is away, and the higher of two is the later.
    addresses: BTreeMap<(String, String), u64>,
}

/// Shows a member's record to another, which replies with its own after it has merged the two.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExchangeMoves {
    /// The sender, at the address that it takes for its own.
    pub member: Member,
    record: MoveRecord,
    is_witness: bool,
    has_caught_up: bool,
}

requests! {
    ExchangeMoves = 57 => Option<ExchangeMoves>;
}

/// What one member knows of the stores' moves.
#[derive(Debug)]
pub struct StoreMoves {
    path: PathBuf,
    me: Member,
    /// The stores' names, if this member is one of several. An only store takes a new id when it moves.
    stores: BTreeSet<String>,
    started_empty: bool,
    state: watch::Sender<State>,
    /// What the file holds.
    saved: Mutex<SavedMoves>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct SavedMoves {
    record: MoveRecord,
    /// Whether an operator has to allow the next start, which then counts as an arrival.
    is_return_allowed: bool,
}

#[derive(Clone, Debug, PartialEq)]
struct State {
    known: SavedMoves,
    standing: Standing,
    /// Whether this store has voted and had the tables at any time since it started.
    has_caught_up: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Standing {
    Arriving(Arrival),
    Settled,
    Superseded,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Arrival {
    /// The other stores that it has heard from, by name, and whether each was a witness.
    heard: BTreeMap<String, (Member, bool)>,
    first_heard_at: Option<Instant>,
    /// The predecessors' addresses that have been silent at some time. What answers there came later.
    vacated: BTreeSet<String>,
}

fn is_away(changes: u64) -> bool {
    changes % 2 == 1
}

fn key(store: &Member) -> (String, String) {
    (store.name.clone(), store.address.clone())
}

impl MoveRecord {
    fn has_left(&self, store: &Member) -> bool {
        self.addresses.get(&key(store)).copied().is_some_and(is_away)
    }

    fn merge(&mut self, other: &MoveRecord) {
        for (place, &theirs) in &other.addresses {
            let ours = self.addresses.entry(place.clone()).or_default();
            *ours = theirs.max(*ours);
        }
    }

    /// The same store at the other addresses that it is not known to have left.
    fn predecessors(&self, store: &Member) -> Vec<Member> {
        let places = self.addresses.keys().cloned().map(|(name, address)| Member { name, address });
        places.filter(|it| it.name == store.name && it != store && !self.has_left(it)).collect()
    }

    fn leave(&mut self, store: &Member) {
        *self.addresses.entry(key(store)).or_default() |= 1;
    }

    fn arrive(&mut self, store: &Member) {
        for ((name, address), changes) in &mut self.addresses {
            if *name == store.name && is_away(*changes) == (*address == store.address) {
                *changes = changes.saturating_add(1);
            }
        }
    }
}

impl StoreMoves {
    /// Starts from the file in `dir`, a folder that was `last_used_at` an address unless it is empty.
    pub(super) fn open(
        dir: &Path,
        cluster: &Cluster,
        me: &Member,
        last_used_at: Option<&str>,
    ) -> StoreMoves {
        let path = dir.join(FILE);
        let read = state_file::read(&path).inspect_err(|error| tracing::warn!("{error}"));
        let known: SavedMoves = read.ok().flatten().unwrap_or_default();
        let mut stores: BTreeSet<_> = cluster.stores.iter().map(|it| it.name.clone()).collect();
        if stores.len() == 1 || !stores.contains(&me.name) {
            stores.clear();
        }
        let standing = match known.is_return_allowed || last_used_at != Some(&me.address) {
            true => Standing::Arriving(Arrival::default()),
            false => Standing::Settled,
        };
        let saved = Mutex::new(known.clone());
        let state = watch::Sender::new(State { known, standing, has_caught_up: false });
        let started_empty = last_used_at.is_none();
        StoreMoves { path, me: me.clone(), stores, started_empty, state, saved }
    }

    /// Prepares for this member to have the id `cluster`, and says whether it may.
    ///
    /// A store takes no new id at an address that it knows it has left. Nodes that were never given
    /// another address would take that for an operator's choice, and follow it.
    pub(super) fn enter(&self, cluster: ClusterId) -> bool {
        self.update(|State { known, standing, .. }| {
            if known.record.cluster == Some(cluster) {
                return;
            }
            if known.record.has_left(&self.me) && !known.is_return_allowed {
                *standing = Standing::Superseded;
            } else {
                known.record = MoveRecord { cluster: Some(cluster), addresses: BTreeMap::new() };
            }
        });
        !self.is_superseded()
    }

    /// What to show a peer.
    pub(crate) fn offer(&self) -> ExchangeMoves {
        let state = self.state.borrow();
        ExchangeMoves {
            member: self.me.clone(),
            record: state.known.record.clone(),
            is_witness: state.standing == Standing::Settled
                && (state.has_caught_up || !self.started_empty),
            has_caught_up: state.has_caught_up,
        }
    }

    /// Merges a peer's record.
    pub(crate) fn hear(&self, theirs: &ExchangeMoves) {
        let ExchangeMoves { member, record, is_witness, has_caught_up } = theirs;
        self.update(|State { known, standing, .. }| {
            if known.record.cluster != record.cluster {
                return;
            }
            known.record.merge(record);
            if let Standing::Arriving(arrival) = standing
                && self.stores.contains(&member.name)
                && member.name != self.me.name
            {
                let is_witness = *is_witness || (*has_caught_up && known.record.has_left(&self.me));
                // A witness that has stopped still counts, and its successor must not take that away.
                // Otherwise two stores that move in quick succession would each wait for the other.
                let keeps_witness = !is_witness
                    && !known.record.has_left(&self.me)
                    && arrival.heard.get(&member.name).is_some_and(|(earlier, was_witness)| {
                        *was_witness && earlier != member && !known.record.has_left(earlier)
                    });
                if !keeps_witness {
                    arrival.heard.insert(member.name.clone(), (member.clone(), is_witness));
                }
                arrival.first_heard_at.get_or_insert_with(Instant::now);
            }
        });
    }

    /// Notes that this store votes and has the tables.
    pub fn note_caught_up(&self) {
        self.update(|state| state.has_caught_up = true);
    }

    /// While this store arrives, keeps asking who is at its predecessors' addresses. `call` returns the
    /// answer of the store of this name at an address, if there is one.
    pub(crate) async fn look_for_predecessors<F>(&self, call: impl Fn(Member) -> F)
    where
        F: Future<Output = Option<ExchangeMoves>>,
    {
        let mut changes = self.state.subscribe();
        while !self.stores.is_empty() {
            let predecessors = match &*changes.borrow_and_update() {
                State { standing: Standing::Arriving(_), known, .. } => {
                    known.record.predecessors(&self.me)
                }
                _ => return,
            };
            let answers = join_all(predecessors.iter().cloned().map(&call)).await;
            self.hear_predecessors(predecessors.into_iter().zip(answers));
            let _ = timeout(PREDECESSOR_INTERVAL, changes.changed()).await;
        }
    }

    fn hear_predecessors(&self, answers: impl Iterator<Item = (Member, Option<ExchangeMoves>)>) {
        let mut silent = Vec::new();
        let mut rivals = Vec::new();
        for (predecessor, answer) in answers {
            // The address may be another name for this store's own.
            match answer.filter(|answer| answer.member != self.me) {
                Some(answer) => {
                    self.hear(&answer);
                    if answer.is_witness || self.is_at_left_address() {
                        rivals.push(answer.member);
                    }
                }
                None => silent.push(predecessor),
            }
        }
        self.update_with(&silent, |State { known, standing, has_caught_up }| {
            let Standing::Arriving(arrival) = standing else { return };
            arrival.vacated.extend(silent.iter().map(|it| it.address.clone()));
            // A store that has taken over does not give way to a backup that was started later.
            let is_stray = |store: &Member| {
                known.record.has_left(store)
                    || (*has_caught_up && arrival.vacated.contains(&store.address))
            };
            if !rivals.iter().all(is_stray) {
                known.record.leave(&self.me);
                *standing = Standing::Superseded;
            }
        });
    }

    /// Changes the state, and draws the consequences for this store's own address.
    fn update(&self, change: impl FnOnce(&mut State)) {
        self.update_with(&[], change);
    }

    /// The same, just after the predecessors in `silent` have not answered. That is not kept for later,
    /// since they may only be restarting.
    fn update_with(&self, silent: &[Member], change: impl FnOnce(&mut State)) {
        self.state.send_if_modified(|state| {
            let before = state.clone();
            change(state);
            let State { known, standing, has_caught_up } = state;
            if !self.stores.is_empty() {
                known.record.addresses.entry(key(&self.me)).or_default();
                if let Standing::Arriving(arrival) = standing {
                    if let Some(outcome) =
                        self.go_on_arriving(arrival, known, *has_caught_up, silent)
                    {
                        *standing = outcome;
                        known.is_return_allowed = false;
                    }
                } else if known.record.has_left(&self.me) {
                    *standing = Standing::Superseded;
                }
            }
            *state != before
        });
    }

    /// Records this store's arrival if it may, and says how that has ended, if it has.
    fn go_on_arriving(
        &self,
        arrival: &Arrival,
        known: &mut SavedMoves,
        has_caught_up: bool,
        silent: &[Member],
    ) -> Option<Standing> {
        let majority = self.stores.len() / 2 + 1;
        let is_witness =
            |(store, is_witness): &&(Member, bool)| *is_witness && !known.record.has_left(store);
        // Of two stores, the other has every commit.
        let needed = majority.min(self.stores.len() - 1);
        let has_witnesses = arrival.heard.values().filter(is_witness).count() >= needed;
        let has_data = has_caught_up || (known.record.has_left(&self.me) && !self.started_empty);
        let is_alone = known.record.predecessors(&self.me).iter().all(|it| silent.contains(it));
        let may_arrive = is_alone && (known.is_return_allowed || (has_witnesses && has_data));
        let mut arrived = known.record.clone();
        arrived.arrive(&self.me);
        if may_arrive || arrived == known.record {
            known.record = arrived;
            return (arrival.heard.len() + 1 >= majority).then_some(Standing::Settled);
        }
        let has_waited = arrival.first_heard_at.is_some_and(|at| at.elapsed() >= RETURN_TIMEOUT);
        let others_returning = arrival.heard.values().filter(|it| known.record.has_left(&it.0));
        let can_have_witnesses = others_returning.count() + needed < self.stores.len();
        let needs_operator = self.started_empty || !can_have_witnesses;
        (has_waited && needs_operator && known.record.has_left(&self.me))
            .then_some(Standing::Superseded)
    }

    /// Whether this is a store at an address that it has left, and has not been let back to.
    pub(crate) fn is_at_left_address(&self) -> bool {
        self.state.borrow().known.record.has_left(&self.me)
    }

    /// Where `store` has gone, if it has left the address that it is listed with.
    pub fn later_address(&self, store: &Member) -> Option<String> {
        let state = self.state.borrow();
        let record = &state.known.record;
        let mut present = record.addresses.iter().filter(|(_, changes)| !is_away(**changes));
        let ((_, address), _) = present.find(|((name, _), _)| *name == store.name)?;
        record.has_left(store).then(|| address.clone())
    }

    /// Whether this member may talk to `peer`, since neither is known to have left its address.
    pub(crate) fn admits(&self, peer: &Member) -> bool {
        let record = &self.state.borrow().known.record;
        !record.has_left(peer) && !record.has_left(&self.me)
    }

    /// Waits until it may not.
    pub(crate) async fn departure_of(&self, peer: &Member) {
        let mut changes = self.state.subscribe();
        while self.admits(peer) {
            let _ = changes.changed().await;
        }
    }

    /// Whether this is a store that has found that it has left its address.
    fn is_superseded(&self) -> bool {
        self.state.borrow().standing == Standing::Superseded
    }

    /// Waits until that is so.
    pub async fn superseded(&self) {
        let _ = self.state.subscribe().wait_for(|it| it.standing == Standing::Superseded).await;
    }

    /// Has this store arrive at its address when it next starts. The caller must have seen to it that
    /// only an operator can let it start.
    pub fn allow_return(&self) -> io::Result<()> {
        self.update(|state| {
            state.standing = Standing::Superseded;
            state.known.is_return_allowed = true;
        });
        self.save()
    }

    /// Waits until there is something to save.
    pub(super) async fn unsaved(&self) {
        let saved = self.saved.lock().clone();
        let _ = self.state.subscribe().wait_for(|state| state.known != saved).await;
    }

    pub(super) fn has_unsaved(&self) -> bool {
        let saved = self.saved.lock();
        self.state.borrow().known != *saved
    }

    pub(super) fn save(&self) -> io::Result<()> {
        let mut saved = self.saved.lock();
        let known = self.state.borrow().known.clone();
        if !known.record.addresses.is_empty() || !saved.record.addresses.is_empty() {
            state_file::write(&self.path, &known)?;
        }
        *saved = known;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;
    use crate::{ClusterIdentity, Secret};

    const ID: ClusterId = ClusterId([1; 16]);

    fn member(name: &str, address: &str) -> Member {
        Member { name: name.into(), address: address.into() }
    }

    fn open(dir: &TempDir, me: Member, last_used_at: Option<&str>) -> StoreMoves {
        let cluster = Cluster {
            name: "test".into(),
            secret: Secret::create(&TempDir::new().unwrap().path().join("secret")).unwrap(),
            identity: ClusterIdentity::default(),
            nodes: Vec::new(),
            stores: ["store", "peer", "third"].map(|name| member(name, name)).into(),
        };
        StoreMoves::open(dir.path(), &cluster, &me, last_used_at)
    }

    /// Starts a store that has no record yet, and has it exchange records with `peers`.
    fn launch(address: &str, last_used_at: Option<&str>, peers: &[StoreMoves]) -> StoreMoves {
        let store = open(&TempDir::new().unwrap(), member("store", address), last_used_at);
        assert!(store.enter(ID));
        exchange(&store, peers);
        store
    }

    /// The same, but it then catches up and finds that no predecessor runs.
    fn start(address: &str, last_used_at: Option<&str>, peers: &[StoreMoves]) -> StoreMoves {
        let store = launch(address, last_used_at, peers);
        store.note_caught_up();
        look(&store, &[], peers);
        store
    }

    /// Has `store` look for its predecessors, of which only those in `running` answer.
    fn look(store: &StoreMoves, running: &[&StoreMoves], peers: &[StoreMoves]) {
        let predecessors = store.state.borrow().known.record.predecessors(&store.me);
        store.hear_predecessors(predecessors.into_iter().map(|predecessor| {
            let answer = running.iter().find(|it| it.me == predecessor).map(|it| it.offer());
            (predecessor, answer)
        }));
        exchange(store, peers);
    }

    fn peers() -> [StoreMoves; 2] {
        ["peer", "third"].map(|name| {
            let peer = open(&TempDir::new().unwrap(), member(name, name), Some(name));
            assert!(peer.enter(ID));
            peer.note_caught_up();
            peer
        })
    }

    fn exchange(store: &StoreMoves, peers: &[StoreMoves]) {
        for peer in peers.iter().chain(peers) {
            peer.hear(&store.offer());
            store.hear(&peer.offer());
        }
    }

    #[test]
    fn only_a_folder_at_an_address_that_has_been_left_is_superseded() {
        let peers = peers();
        let first = start("old", None, &peers);
        assert!(!start("new", None, &peers).is_superseded());
        assert!(!peers[0].admits(&first.me));
        assert_eq!(peers[0].later_address(&first.me).as_deref(), Some("new"));
        exchange(&first, &peers);
        assert!(first.is_superseded());
        assert!(start("old", Some("old"), &peers).is_superseded());
        assert!(!start("new", Some("new"), &peers).is_superseded());

        // The store moves back, and so a restore there is an ordinary one again.
        assert!(!start("old", Some("new"), &peers).is_superseded());
        assert!(!start("old", Some("old"), &peers).is_superseded());
        assert!(start("new", Some("new"), &peers).is_superseded());
    }

    #[test]
    fn a_newcomer_gives_way_to_a_store_that_runs() {
        for (address, last_used_at) in [("old", None), ("old", Some("new")), ("other", Some("new"))]
        {
            let peers = peers();
            start("old", None, &peers);
            let live = start("new", None, &peers);
            let newcomer = launch(address, last_used_at, &peers);
            newcomer.note_caught_up();
            look(&newcomer, &[&live], &peers);
            exchange(&live, &peers);
            assert!(newcomer.is_superseded() && !live.is_superseded());
        }
    }

    #[test]
    fn a_store_that_has_taken_over_does_not_give_way_to_a_later_backup() {
        let peers = peers();
        let backup = start("old", None, &peers);
        let live = start("new", Some("old"), &peers[..1]);
        look(&live, &[&backup], &peers);
        assert!(!live.is_superseded());
    }

    #[tokio::test(start_paused = true)]
    async fn a_process_without_data_unseats_no_store_that_is_down() {
        let peers = peers();
        start("old", None, &peers);
        let live = start("new", None, &peers);
        let [elsewhere, returned] = ["elsewhere", "old"].map(|at| launch(at, None, &peers));
        tokio::time::sleep(RETURN_TIMEOUT).await;
        [&elsewhere, &returned].iter().for_each(|store| look(store, &[], &peers));
        assert!(peers[0].admits(&live.me) && returned.is_superseded());

        // Nor is it a witness for a copy that has data.
        let empty = open(&TempDir::new().unwrap(), member("third", "third"), None);
        assert!(empty.enter(ID));
        let [peer, _] = peers;
        let peers = [peer, empty];
        exchange(&peers[1], &peers[..1]);
        start("copy", Some("new"), &peers);
        assert!(peers[0].admits(&live.me));
    }

    #[tokio::test(start_paused = true)]
    async fn stores_that_return_together_wait_for_an_operator() {
        let peers = peers();
        start("old", None, &peers);
        start("new", None, &peers);
        let [peer, third] = peers;
        third.update(|state| state.known.record.leave(&third.me));
        let peers = [peer, third];
        let returned = start("old", Some("new"), &peers);
        tokio::time::sleep(RETURN_TIMEOUT).await;
        exchange(&returned, &peers);
        assert!(returned.is_superseded());
    }

    #[test]
    fn a_move_is_recorded_although_a_witness_has_begun_to_move_too() {
        let peers = peers();
        let first = start("old", None, &peers);
        let moved = launch("new", None, &peers);
        moved.note_caught_up();
        let successor = open(&TempDir::new().unwrap(), member("peer", "later"), None);
        assert!(successor.enter(ID));
        exchange(&moved, &[successor]);
        look(&moved, &[], &peers[1..]);
        assert!(!peers[1].admits(&first.me));
    }

    #[test]
    fn two_arrivals_that_know_nothing_of_each_other_supersede_neither() {
        let [left, right] = ["left", "right"].map(|address| start(address, None, &peers()));
        left.hear(&right.offer());
        right.hear(&left.offer());
        assert!(left.admits(&right.me) && right.admits(&left.me));
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_has_not_met_a_majority_neither_unseats_another_nor_returns() {
        let peers = peers();
        start("old", None, &peers);
        let live = start("new", None, &peers);
        let [elsewhere, returned] =
            ["elsewhere", "old"].map(|address| start(address, Some("new"), &peers[..1]));
        assert!(peers[0].admits(&live.me) && peers[0].admits(&elsewhere.me));
        assert!(!peers[0].admits(&returned.me));

        tokio::time::sleep(RETURN_TIMEOUT).await;
        [&elsewhere, &returned].iter().for_each(|store| look(store, &[], &peers[..1]));
        assert!(!elsewhere.is_superseded() && !returned.is_superseded());
        assert!(peers[0].admits(&live.me) && !peers[0].admits(&returned.me));

        exchange(&returned, &peers);
        look(&returned, &[], &peers);
        assert!(peers[0].admits(&returned.me));
    }

    #[test]
    fn a_store_takes_a_new_id_at_an_address_that_it_has_left_only_once_that_is_allowed() {
        let dir = TempDir::new().unwrap();
        let peers = peers();
        for (address, last_used_at) in [("old", None), ("new", Some("old"))] {
            let store = open(&dir, member("store", address), last_used_at);
            assert!(store.enter(ID));
            exchange(&store, &peers);
            store.note_caught_up();
            look(&store, &[], &peers);
            store.save().unwrap();
        }
        let other = ClusterId([2; 16]);
        let store = open(&dir, member("store", "old"), Some("new"));
        assert!(!store.enter(other));
        store.allow_return().unwrap();
        assert!(open(&dir, member("store", "old"), Some("new")).enter(other));
    }
}
