//! Chooses the row for each write.
//!
//! Rows are drawn by popularity rank, so the busiest rows are the first to be deleted. An insert therefore
//! takes over the rank of a deleted row, which preserves the skew. A seller locks rows for a minute, and a
//! short write that waited for such a lock would measure only that wait, so sellers and short writes avoid
//! each other's rows. Short writes do conflict with one another. With several drivers, the ranks and the
//! new ids are partitioned among them.

use std::collections::{BTreeMap, VecDeque};
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use serde::{Deserialize, Serialize};
use snapdex_larkspur::{Catalogue, Random};

/// Only in a tiny table, most of which sellers hold, are this many draws not enough.
const DRAWS_PER_ROW: u64 = 100;

/// A rank that somebody is using, and the row that has it.
#[derive(Clone, Copy, Debug)]
pub struct RowClaim {
    rank: u64,
    pub id: i64,
}

/// Whether others may write to a row meanwhile.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RowClaimMode {
    Shared,
    Sole,
}

/// Which driver this is, from 0, and of how many.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LoadDriverNumber {
    pub number: u64,
    pub of: u64,
}

/// One driver's ranks. The maps are trees, since a hash table that grew would stop all writers for
/// a moment.
pub struct RowChooser {
    catalogue: Catalogue,
    pub seat: LoadDriverNumber,
    pub turnover: PopularityRankChanges,
    /// How a rank is being used, and by how many. A vacant rank stays claimed by its deleter.
    claimed: BTreeMap<u64, (RowClaimMode, u32)>,
}

/// How the ranks differ from those that the catalogue began with.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PopularityRankChanges {
    taken_over: BTreeMap<u64, i64>,
    vacant: VecDeque<u64>,
    new_ids: u64,
}

impl FromStr for LoadDriverNumber {
    type Err = Error;

    fn from_str(text: &str) -> Result<LoadDriverNumber> {
        let (place, of) = text.split_once('/').context("expected N/N")?;
        let (place, of): (u64, u64) = (place.parse()?, of.parse()?);
        ensure!((1..=of).contains(&place), "drivers are numbered from 1 to {of}");
        Ok(LoadDriverNumber { number: place - 1, of })
    }
}

impl RowChooser {
    /// All of them.
    pub fn new(catalogue: Catalogue) -> Self {
        RowChooser::for_seat(catalogue, LoadDriverNumber { number: 0, of: 1 })
    }

    pub fn for_seat(catalogue: Catalogue, seat: LoadDriverNumber) -> Self {
        RowChooser {
            catalogue,
            seat,
            turnover: PopularityRankChanges::default(),
            claimed: BTreeMap::new(),
        }
    }

    /// Goes on from where earlier traffic ended.
    pub fn resume(&mut self, turnover: PopularityRankChanges) {
        self.claimed =
            turnover.vacant.iter().map(|&rank| (rank, (RowClaimMode::Sole, 1))).collect();
        self.turnover = turnover;
    }

    /// Draws `count` different rows, in the order of their ids, so that writers cannot deadlock.
    pub fn claim(
        &mut self,
        count: u64,
        wanted: RowClaimMode,
        random: &mut Random,
    ) -> Vec<RowClaim> {
        let mut claims = BTreeMap::new();
        for _ in 0..count * DRAWS_PER_ROW * self.seat.of {
            let rank = self.catalogue.written_rank(random);
            if rank % self.seat.of != self.seat.number {
                continue;
            }
            let id = self.turnover.taken_over.get(&rank).copied();
            let id = id.unwrap_or_else(|| self.catalogue.id_of_rank(rank));
            let (used, users) = self.claimed.entry(rank).or_insert((wanted, 0));
            let is_free =
                *users == 0 || (*used, wanted) == (RowClaimMode::Shared, RowClaimMode::Shared);
            if is_free && claims.insert(id, RowClaim { rank, id }).is_none() {
                *users += 1;
            }
            if claims.len() as u64 == count {
                break;
            }
        }
        claims.into_values().collect()
    }

    /// Gives up rows that still exist.
    pub fn release(&mut self, claims: &[RowClaim]) {
        for RowClaim { rank, .. } in claims {
            match self.claimed.get_mut(rank) {
                Some((_, users)) if *users > 1 => *users -= 1,
                _ => _ = self.claimed.remove(rank),
            }
        }
    }

    /// Gives up a row that has been deleted.
    pub fn vacate(&mut self, claim: RowClaim) {
        self.turnover.vacant.push_back(claim.rank);
    }

    /// An id for a new row.
    pub fn new_id(&mut self) -> i64 {
        let place = self.turnover.new_ids * self.seat.of + self.seat.number;
        self.turnover.new_ids += 1;
        self.catalogue.ids().end + place as i64
    }

    /// Gives a row that has been inserted the rank that has been vacant longest, if any is.
    pub fn take_over(&mut self, id: i64) {
        if let Some(rank) = self.turnover.vacant.pop_front() {
            self.turnover.taken_over.insert(rank, id);
            self.claimed.remove(&rank);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ids(claims: &[RowClaim]) -> Vec<i64> {
        claims.iter().map(|claim| claim.id).collect()
    }

    #[test]
    fn sellers_and_short_writes_keep_apart() {
        let mut ranks = RowChooser::new(Catalogue::new(1, 4));
        let random = &mut Random::new(1);
        let short = ranks.claim(2, RowClaimMode::Shared, random);
        let seller = ranks.claim(4, RowClaimMode::Sole, random);
        assert!(seller.len() == 2 && seller.iter().all(|held| !ids(&short).contains(&held.id)));

        let again = ranks.claim(4, RowClaimMode::Shared, random);
        assert_eq!(ids(&again), ids(&short));
        ranks.release(&short);
        assert!(ranks.claim(1, RowClaimMode::Sole, random).is_empty());
        ranks.release(&again);
        ranks.release(&seller);
        assert_eq!(ids(&ranks.claim(4, RowClaimMode::Sole, random)), [1, 2, 3, 4]);
    }

    #[test]
    fn an_insert_takes_over_a_deleted_rank() {
        let mut ranks = RowChooser::new(Catalogue::new(1, 1));
        let random = &mut Random::new(1);
        let doomed = ranks.claim(1, RowClaimMode::Sole, random)[0];
        ranks.vacate(doomed);
        assert!(ranks.claim(1, RowClaimMode::Shared, random).is_empty());
        let id = ranks.new_id();
        ranks.take_over(id);
        assert_eq!(ids(&ranks.claim(1, RowClaimMode::Shared, random)), [2]);
    }
}
