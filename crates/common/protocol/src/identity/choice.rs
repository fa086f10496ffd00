//! Which cluster id a member takes, given what answers at the addresses that it was configured with.
//!
//! An address may have passed to a member of another cluster, so no peer is believed by itself while
//! others contradict it.

use super::{ClusterId, Sighting};

/// What a member knows.
#[derive(Default)]
pub struct Evidence {
    /// The id that its folder had, even if the folder has moved.
    pub previous: Option<ClusterId>,
    /// For a store, how many stores come before it by name.
    pub store_rank: Option<usize>,
    /// The other stores, by name.
    pub stores: Vec<Sighting>,
    /// Some of the other nodes.
    pub nodes: Vec<Sighting>,
    /// The ids of those nodes whose maps list this member, under its name and at its address.
    pub listed_in: Vec<ClusterId>,
}

impl Evidence {
    /// The id for a member that has none: the one that more of its peers have than any other.
    pub fn first_id(&self) -> Option<ClusterId> {
        let rank = |id| (self.ids().filter(|&it| it == id).count(), self.previous == Some(id));
        let id = self.ids().max_by_key(|&id| rank(id))?;
        let is_ahead = self.ids().all(|other| other == id || rank(other) < rank(id));
        // The store that has drawn an id is at first the only one to have it.
        let is_founders = self.store_rank.is_some()
            && self.stores.contains(&Sighting::Member(id))
            && !self.stores.contains(&Sighting::Unreachable);
        let is_believed = rank(id).0 > 1
            || self.previous.is_some_and(|previous| id.continues(previous))
            || self.most_stores_have(id)
            || self.most_nodes_have(id)
            || self.listed_in.contains(&id)
            || is_founders;
        (is_ahead && is_believed).then_some(id)
    }

    /// Whether this store draws a new id. It is the first by name, and nobody has one. Only stores that
    /// have moved go on without the others, once they `have_waited`. An empty store must not, since
    /// the others may have the database.
    pub fn should_found(&self, have_waited: bool) -> bool {
        let Some(rank) = self.store_rank else { return false };
        let answers = self.stores.iter().filter(|&&it| it == Sighting::Unaffiliated).count();
        let is_enough = answers == self.stores.len()
            || (self.previous.is_some() && have_waited && 2 * answers >= self.stores.len());
        is_enough
            && self.ids().next().is_none()
            && !self.stores[..rank].contains(&Sighting::Unaffiliated)
    }

    /// The id to take in place of `own`, if the folder is from before the cluster was loaded again: no
    /// peer has its id, and most of the stores agree on another. So must some other node, or for a store
    /// most of the nodes. An only node or an only store therefore never changes by itself.
    pub fn later_id(&self, own: ClusterId) -> Option<ClusterId> {
        let has_nodes = |id| match self.store_rank {
            Some(_) => self.most_nodes_have(id),
            None => count(&self.nodes, id) > 0,
        };
        let is_agreed = |&id: &ClusterId| self.most_stores_have(id) && has_nodes(id);
        self.ids().find(is_agreed).filter(|_| self.ids().all(|id| id != own))
    }

    fn most_stores_have(&self, id: ClusterId) -> bool {
        2 * count(&self.stores, id) > self.stores.len() + usize::from(self.store_rank.is_some())
    }

    /// Most of the other nodes.
    fn most_nodes_have(&self, id: ClusterId) -> bool {
        2 * count(&self.nodes, id) > self.nodes.len()
    }

    fn ids(&self) -> impl Iterator<Item = ClusterId> {
        self.stores.iter().chain(&self.nodes).filter_map(|sighting| match sighting {
            Sighting::Member(id) => Some(*id),
            _ => None,
        })
    }
}

fn count(sightings: &[Sighting], id: ClusterId) -> usize {
    sightings.iter().filter(|&&it| it == Sighting::Member(id)).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    const X: ClusterId = ClusterId([1; 16]);
    const Y: ClusterId = ClusterId([2; 16]);

    /// Each peer is a letter: its id, `-` if it has none, or `?` if it cannot be reached.
    fn node(stores: &str, nodes: &str) -> Evidence {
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
        Evidence { store_rank: Some(rank), ..node(stores, nodes) }
    }

    #[test]
    fn the_first_store_founds_the_cluster_once_all_are_known_to_be_empty() {
        assert!(store(0, "", "-??").should_found(false));
        assert!(store(0, "--", "???").should_found(false));
        assert!(!store(0, "-?", "---").should_found(true));
        assert!(!store(1, "--", "---").should_found(true));
        assert!(!store(0, "--", "X??").should_found(true));
        assert_eq!(store(1, "Y-", "---").first_id(), Some(Y));
    }

    #[test]
    fn a_majority_of_stores_that_have_moved_go_on_without_the_rest() {
        let moved = |evidence| Evidence { previous: Some(X), ..evidence };
        assert!(moved(store(1, "?-", "---")).should_found(true));
        assert!(!moved(store(1, "?-", "---")).should_found(false));
        assert!(!moved(store(0, "??", "---")).should_found(true));
        assert_eq!(moved(store(0, "?X", "???")).first_id(), Some(X));
    }

    #[test]
    fn an_emptied_member_does_not_believe_a_lone_stranger() {
        assert_eq!(node("Y", "X?").first_id(), None);
        assert_eq!(node("Y??", "??").first_id(), None);
        assert_eq!(node("?", "Y?").first_id(), None);
        assert_eq!(store(0, "Y?", "???").first_id(), None);
        assert_eq!(store(0, "Y-", "XXX").first_id(), Some(X));
        assert_eq!(node("XYX", "Y?").first_id(), None);
        assert_eq!(node("XYX", "X?").first_id(), Some(X));
        assert_eq!(node("???", "XX").first_id(), Some(X));
        assert_eq!(Evidence { listed_in: vec![X], ..node("?", "-X") }.first_id(), Some(X));
    }

    #[test]
    fn a_member_changes_its_id_only_if_the_stores_and_the_nodes_agree_against_it() {
        assert_eq!(node("Y", "YY").later_id(X), Some(Y));
        assert_eq!(store(0, "YY", "YY?").later_id(X), Some(Y));
        for evidence in [
            node("Y", ""),
            node("Y", "??"),
            node("Y", "YX"),
            node("?", "YY"),
            node("YYX", "YY"),
            store(0, "", "YYY"),
            store(0, "Y?", "YYY"),
        ] {
            assert_eq!(evidence.later_id(X), None);
        }
    }
}
