//! Which row a write goes to.
//!
//! Writes are drawn by rank, and the busiest rows are the first to be deleted. So an insert takes
//! over the rank of a deleted row, and the skew lasts. A seller holds rows for a minute, and a
//! short write that waited for one would measure only that, so the two keep off each other's rows.
//! Short writes do meet one another.

use std::collections::{BTreeMap, VecDeque};

use snapdex_larkspur::{Catalogue, Random};

/// Only in a tiny table, most of which sellers hold, are this many draws not enough.
const DRAWS_A_ROW: u64 = 100;

/// A rank that somebody is using, and the row that has it.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    rank: u64,
    pub id: i64,
}

/// Whether others may write to a row meanwhile.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Use {
    Shared,
    Sole,
}

/// The ranks that differ from how the catalogue began. The maps are trees, since a hash table that
/// grew would stop all writers for a moment.
pub struct Ranks {
    catalogue: Catalogue,
    taken_over: BTreeMap<u64, i64>,
    /// How a rank is being used, and by how many. A vacant rank stays claimed by its deleter.
    claimed: BTreeMap<u64, (Use, u32)>,
    vacant: VecDeque<u64>,
    next_id: i64,
}

impl Ranks {
    pub fn new(catalogue: Catalogue) -> Self {
        let next_id = catalogue.ids().end;
        let (taken_over, claimed, vacant) = Default::default();
        Ranks { catalogue, taken_over, claimed, vacant, next_id }
    }

    /// Draws `count` different rows, in the order of their ids, so that writers cannot deadlock.
    pub fn claim(&mut self, count: u64, wanted: Use, random: &mut Random) -> Vec<Claim> {
        let mut claims = BTreeMap::new();
        for _ in 0..count * DRAWS_A_ROW {
            let rank = self.catalogue.written_rank(random);
            let id = self.taken_over.get(&rank).copied();
            let id = id.unwrap_or_else(|| self.catalogue.id_of_rank(rank));
            let (used, users) = self.claimed.entry(rank).or_insert((wanted, 0));
            let is_free = *users == 0 || (*used, wanted) == (Use::Shared, Use::Shared);
            if is_free && claims.insert(id, Claim { rank, id }).is_none() {
                *users += 1;
            }
            if claims.len() as u64 == count {
                break;
            }
        }
        claims.into_values().collect()
    }

    /// Gives up rows that still exist.
    pub fn release(&mut self, claims: &[Claim]) {
        for Claim { rank, .. } in claims {
            match self.claimed.get_mut(rank) {
                Some((_, users)) if *users > 1 => *users -= 1,
                _ => _ = self.claimed.remove(rank),
            }
        }
    }

    /// Gives up a row that has been deleted.
    pub fn vacate(&mut self, claim: Claim) {
        self.vacant.push_back(claim.rank);
    }

    /// An id for a new row.
    pub fn new_id(&mut self) -> i64 {
        self.next_id += 1;
        self.next_id - 1
    }

    /// Gives a row that has been inserted the rank that has been vacant longest, if any is.
    pub fn take_over(&mut self, id: i64) {
        if let Some(rank) = self.vacant.pop_front() {
            self.taken_over.insert(rank, id);
            self.claimed.remove(&rank);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ids(claims: &[Claim]) -> Vec<i64> {
        claims.iter().map(|claim| claim.id).collect()
    }

    #[test]
    fn sellers_and_short_writes_keep_apart() {
        let (mut ranks, random) = (Ranks::new(Catalogue::new(1, 4)), &mut Random::new(1));
        let short = ranks.claim(2, Use::Shared, random);
        let seller = ranks.claim(4, Use::Sole, random);
        assert!(seller.len() == 2 && seller.iter().all(|held| !ids(&short).contains(&held.id)));

        let again = ranks.claim(4, Use::Shared, random);
        assert_eq!(ids(&again), ids(&short));
        ranks.release(&short);
        assert!(ranks.claim(1, Use::Sole, random).is_empty());
        ranks.release(&again);
        ranks.release(&seller);
        assert_eq!(ids(&ranks.claim(4, Use::Sole, random)), [1, 2, 3, 4]);
    }

    #[test]
    fn an_insert_takes_over_a_deleted_rank() {
        let (mut ranks, random) = (Ranks::new(Catalogue::new(1, 1)), &mut Random::new(1));
        let doomed = ranks.claim(1, Use::Sole, random)[0];
        ranks.vacate(doomed);
        assert!(ranks.claim(1, Use::Shared, random).is_empty());
        let id = ranks.new_id();
        ranks.take_over(id);
        assert_eq!(ids(&ranks.claim(1, Use::Shared, random)), [2]);
    }
}
