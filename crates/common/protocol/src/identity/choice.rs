//! Which cluster id a member takes, given what it has seen of its peers.
//!
//! The database chooses, so a node takes only an id that a majority of its stores have. But an
//! address may have passed to a member of another cluster, and a database may have only one store.
//! So no peer is believed by itself while others contradict it.

use super::{Affiliation, ClusterId, Role, Sighting};

/// What a member knows.
#[derive(Default)]
pub struct Evidence {
    pub id: Option<ClusterId>,
    /// The id that its folder had, even if the folder has moved.
    pub previous: Option<ClusterId>,
    /// For a store, how many stores come before it by name.
    pub store_rank: Option<usize>,
    /// The other stores, by name.
    pub stores: Vec<Sighting>,
    /// The other nodes.
    pub nodes: Vec<Sighting>,
    /// A store of another cluster that has called this member by its name.
    pub caller: Option<Affiliation>,
    pub has_indexes: bool,
    /// For a store, the id that it has shared with every other store since it started.
    pub unanimous_id: Option<ClusterId>,
    /// Whether the other stores have had time to start.
    pub has_waited: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    Keep,
    Take(ClusterId),
    /// Draw a new id.
    Found,
    /// It cannot talk to its database, for this reason.
    Wait(&'static str),
}

impl Evidence {
    pub fn choose(&self) -> Choice {
        match (self.id, self.store_rank) {
            (Some(id), _) => self.reconsider(id),
            (None, Some(rank)) => self.choose_for_store(rank),
            (None, None) => self.choose_for_node(),
        }
    }

    /// The id of the stores that a node may ask where the other stores are, if it has none itself.
    ///
    /// One recycled address must not lead it to a copy, and the nodes must not lead it back to a
    /// database that an operator has pointed it away from. So a store must have the id, no store
    /// another, and it takes as many members as would make a majority of the stores.
    pub fn likely_id(&self) -> Option<ClusterId> {
        let id = ids(&self.stores).next()?;
        let is_likely = ids(&self.stores).all(|other| other == id)
            && self.is_commonest(id)
            && self.is_majority(self.holders(id));
        (self.id.is_none() && self.store_rank.is_none() && is_likely).then_some(id)
    }

    /// Whether every other store has this id.
    pub fn is_unanimous(&self, id: ClusterId) -> bool {
        count(&self.stores, id) == self.stores.len()
    }

    /// A member gives up its id if the nodes agree with the database, as when its own folder is from
    /// before the cluster was loaded again. A node also follows a database that has replaced its
    /// own, but it keeps its indexes from one that has no use for it, such as a store that was
    /// started on the wrong folder.
    ///
    /// A new database begins only when every store is empty. So if a store may still have our id, the
    /// others may be on folders from before a reload, and to follow them would discard its commits.
    fn reconsider(&self, id: ClusterId) -> Choice {
        let Some(other) = self.database_id().filter(|&other| other != id) else {
            return Choice::Keep;
        };
        if self.unanimous_id == Some(id) && !other.continues(id) {
            return Choice::Wait(
                "the other stores have changed to another cluster of the same name while this one \
                 was running, so it may have the only copy of the database; check their addresses \
                 and their folders. To give up that copy, restart this store",
            );
        }
        let nodes = count(&self.nodes, other);
        let is_replaced = !self.has_indexes && self.is_unanimous(other);
        let is_claimed = self.store_rank.is_none()
            && self.call_from(other).is_some_and(|role| role == Role::ClaimingStore || is_replaced);
        if is_claimed || (nodes > count(&self.nodes, id) && 2 * nodes >= self.nodes.len()) {
            return Choice::Take(other);
        }
        Choice::Wait(
            "the stores belong to another cluster of the same name; check their addresses and \
             their folders. If they are a new database, the nodes join it when it creates an index",
        )
    }

    fn choose_for_node(&self) -> Choice {
        let is_believed = |&id: &ClusterId| {
            self.stores.len() > 1
                || self.previous == Some(id)
                || self.call_from(id).is_some()
                || self.is_commonest(id)
        };
        self.database_id().filter(is_believed).map_or(
            Choice::Wait(
                "this node waits for a majority of the stores to say which cluster it is in",
            ),
            Choice::Take,
        )
    }

    /// The first store by name draws the id, if no store has one. Only stores that have moved go on
    /// without the others. An empty store must not, since the others may have the database.
    fn choose_for_store(&self, rank: usize) -> Choice {
        let has_answered =
            |sighting: &Sighting| matches!(sighting, Sighting::Unaffiliated | Sighting::Member(_));
        let answers = self.stores.iter().filter(|it| has_answered(it)).count();
        let is_enough = answers == self.stores.len()
            || (self.previous.is_some() && self.has_waited && self.is_majority(answers + 1));
        let founder = self.stores[..rank].iter().find(|it| has_answered(it));

        let is_believed = |&id: &ClusterId| {
            let is_only_one = is_enough && ids(&self.stores).all(|other| other == id);
            self.previous == Some(id)
                || (self.is_commonest(id) && (is_only_one || self.holders(id) > 1))
                || (is_only_one && founder == Some(&Sighting::Member(id)))
                || self.database_id() == Some(id)
        };
        match ids(&self.stores).find(is_believed) {
            Some(id) => Choice::Take(id),
            None if is_enough && founder.is_none() && ids(&self.stores).next().is_none() => {
                Choice::Found
            }
            None => Choice::Wait("this store waits for the others to say which cluster it is in"),
        }
    }

    /// The id that a majority of the stores have, if this member does not count among them.
    fn database_id(&self) -> Option<ClusterId> {
        ids(&self.stores).find(|&id| self.is_majority(count(&self.stores, id)))
    }

    fn is_majority(&self, stores: usize) -> bool {
        2 * stores > self.stores.len() + usize::from(self.store_rank.is_some())
    }

    /// Whether every peer has been tried, and more of them have this id than any other.
    fn is_commonest(&self, id: ClusterId) -> bool {
        let holders = self.holders(id);
        let mut others = ids(&self.stores).chain(ids(&self.nodes)).filter(|&other| other != id);
        !self.stores.iter().chain(&self.nodes).any(|&it| it == Sighting::Untried)
            && others.all(|other| self.holders(other) < holders)
    }

    fn holders(&self, id: ClusterId) -> usize {
        count(&self.stores, id) + count(&self.nodes, id)
    }

    fn call_from(&self, id: ClusterId) -> Option<Role> {
        self.caller.filter(|caller| caller.id == Some(id)).map(|caller| caller.role)
    }
}

fn ids(sightings: &[Sighting]) -> impl Iterator<Item = ClusterId> {
    sightings.iter().filter_map(|sighting| match sighting {
        Sighting::Member(id) => Some(*id),
        _ => None,
    })
}

fn count(sightings: &[Sighting], id: ClusterId) -> usize {
    ids(sightings).filter(|&other| other == id).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    const X: ClusterId = ClusterId([1; 16]);
    const Y: ClusterId = ClusterId([2; 16]);

    /// Each peer is a letter: its id, `-` if it has none, or `?` if it cannot be reached.
    fn seeing(stores: &str, nodes: &str) -> Evidence {
        let sighting = |letter| match letter {
            'X' => Sighting::Member(X),
            'Y' => Sighting::Member(Y),
            '-' => Sighting::Unaffiliated,
            _ => Sighting::Unreachable,
        };
        let stores = stores.chars().map(sighting).collect();
        Evidence { stores, nodes: nodes.chars().map(sighting).collect(), ..Evidence::default() }
    }

    fn store(rank: usize, stores: &str, nodes: &str) -> Evidence {
        Evidence { store_rank: Some(rank), ..seeing(stores, nodes) }
    }

    fn waits(evidence: Evidence) -> bool {
        matches!(evidence.choose(), Choice::Wait(_))
    }

    #[test]
    fn the_first_store_founds_the_cluster_once_all_are_known_to_be_empty() {
        assert_eq!(store(0, "", "XXX").choose(), Choice::Found);
        assert_eq!(store(0, "--", "???").choose(), Choice::Found);
        assert!(waits(Evidence { has_waited: true, ..store(0, "-?", "---") }));
        assert!(waits(store(1, "--", "---")));
        assert_eq!(store(1, "Y-", "XXX").choose(), Choice::Take(Y));
        assert_eq!(store(2, "YY", "XXX").choose(), Choice::Take(Y));
    }

    #[test]
    fn a_majority_of_stores_that_have_moved_go_on_without_the_rest() {
        let moved = |evidence| Evidence { previous: Some(X), has_waited: true, ..evidence };
        assert_eq!(moved(store(1, "?-", "XXX")).choose(), Choice::Found);
        assert_eq!(moved(store(2, "?Y", "XXX")).choose(), Choice::Take(Y));
        assert_eq!(moved(store(0, "?X", "???")).choose(), Choice::Take(X));
        assert!(waits(moved(store(0, "??", "XXX"))));
    }

    #[test]
    fn an_emptied_member_does_not_believe_a_lone_stranger() {
        assert!(waits(seeing("Y", "X?")));
        assert!(waits(seeing("Y??", "??")));
        assert!(waits(store(0, "Y?", "???")));
        assert!(waits(store(0, "Y-", "XXX")));
        assert_eq!(seeing("XYX", "Y?").choose(), Choice::Take(X));
        assert_eq!(store(0, "YX", "XX?").choose(), Choice::Take(X));
        assert_eq!(store(0, "?X", "X??").choose(), Choice::Take(X));
    }

    #[test]
    fn an_emptied_node_asks_a_store_for_the_others_only_if_more_members_agree_with_it() {
        assert_eq!(seeing("X??", "X?").likely_id(), Some(X));
        assert_eq!(seeing("X????", "XXY").likely_id(), Some(X));
        for (stores, nodes) in [
            ("Y??", "??"),
            ("Y??", "XX"),
            ("Y??", "YXX"),
            ("XY?", "XX"),
            ("-??", "XX"),
            ("X????", "X"),
        ] {
            assert_eq!(seeing(stores, nodes).likely_id(), None, "{stores} {nodes}");
        }
    }

    #[test]
    fn a_node_without_indexes_follows_an_idle_database_only_if_it_has_every_store() {
        let called = |stores| Evidence {
            id: Some(X),
            caller: Some(Affiliation { role: Role::Store, id: Some(Y) }),
            ..seeing(stores, "XX")
        };
        assert_eq!(called("YYY").choose(), Choice::Take(Y));
        assert!(waits(called("YYX")) && waits(called("YY?")));
    }

    #[test]
    fn a_store_that_has_shared_its_id_with_all_the_others_follows_them_only_if_they_move() {
        let running = |evidence| Evidence { id: Some(X), unanimous_id: Some(X), ..evidence };
        assert!(waits(running(store(2, "YY", "YYY"))));

        let moved = ClusterId::draw(Some(X)).unwrap();
        let peers = vec![Sighting::Member(moved); 2];
        let evidence = Evidence { stores: peers.clone(), nodes: peers, ..store(2, "", "") };
        assert_eq!(running(evidence).choose(), Choice::Take(moved));
    }

    #[test]
    fn a_member_leaves_its_cluster_only_with_the_nodes_or_for_a_database_that_claims_it() {
        let member = |evidence| Evidence { id: Some(X), has_indexes: true, ..evidence };
        let called = |role, evidence| Evidence {
            caller: Some(Affiliation { role, id: Some(Y) }),
            ..member(evidence)
        };
        assert_eq!(member(seeing("Y", "Y?")).choose(), Choice::Take(Y));
        assert_eq!(member(store(0, "YY", "YY?")).choose(), Choice::Take(Y));
        assert!(waits(member(seeing("Y", ""))));
        assert!(waits(member(seeing("Y", "YX"))));
        assert!(waits(called(Role::ClaimingStore, store(0, "YY", "XXY"))));
        assert!(waits(called(Role::Store, seeing("YYY", "XX"))));
        assert_eq!(called(Role::ClaimingStore, seeing("Y", "XX")).choose(), Choice::Take(Y));
        assert_eq!(called(Role::ClaimingStore, seeing("?", "YY")).choose(), Choice::Keep);
    }
}
