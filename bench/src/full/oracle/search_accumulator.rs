//! Accumulates the expected result of one search, row by row.
//!
//! No row can be scored until all rows have been counted. But a score depends only on a title's length and
//! its term frequencies (`TitleTermStats`), and these have few distinct combinations. So one page of hits
//! is kept for each combination.

use std::iter::Sum;

use foldhash::HashMap;
use snapdex_larkspur::{HitOrder, Listing, MatchMode, Search, SearchCriteria};

pub const HITS: usize = 20;
const MAX_WORDS: usize = 3;
pub const PRICE_BOUNDS: [i64; 6] = [500, 1_000, 2_500, 5_000, 10_000, 25_000];

/// The facets, in the order in which a search that has only five has them.
pub const FACETS: [&str; 7] =
    ["categories", "brands", "conditions", "origins", "prices", "tags", "sellers"];

/// How many titles there are, and how many words in them.
#[derive(Clone, Copy, Default)]
pub struct TitleStatistics {
    pub rows: i64,
    pub words: i64,
}

/// All of a title that its score depends on.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct TitleTermStats {
    pub length: u8,
    /// How often it has each word of the search. For a phrase, the first is how often it has that.
    pub frequencies: [u8; MAX_WORDS],
}

#[derive(Default)]
pub struct SearchAccumulator {
    /// How many rows have each word of the search, matches or not.
    pub rows_with: [u64; MAX_WORDS],
    pub total: u64,
    /// The first hits of each profile, as what they are sorted by and their id.
    pub pages: HashMap<TitleTermStats, Vec<(i64, i64)>>,
    /// How many matches have each rank, for each of [`FACETS`].
    pub facets: [HashMap<u32, u32>; FACETS.len()],
}

impl TitleStatistics {
    pub fn count(&mut self, listing: &Listing, times: i64) {
        self.rows += times;
        self.words += times * listing.words.len() as i64;
    }
}

impl Sum for TitleStatistics {
    fn sum<I: Iterator<Item = TitleStatistics>>(all: I) -> TitleStatistics {
        all.fold(TitleStatistics::default(), |a, b| TitleStatistics {
            rows: a.rows + b.rows,
            words: a.words + b.words,
        })
    }
}

impl SearchAccumulator {
    pub fn add(&mut self, Search { criteria, facets, .. }: &Search, listing: &Listing) {
        for (rows, word) in self.rows_with.iter_mut().zip(&criteria.words) {
            *rows += u64::from(listing.words.contains(word));
        }
        let Some(profile) = profile(criteria, listing).filter(|_| passes(criteria, listing)) else {
            return;
        };
        for (facet, counts) in self.facets[..*facets].iter_mut().enumerate() {
            each_rank(listing, facet, |rank| *counts.entry(rank).or_default() += 1);
        }
        if criteria.selected_brands.is_empty() || criteria.selected_brands.contains(&listing.brand)
        {
            self.total += 1;
            let sorted_by = match criteria.order {
                HitOrder::Best => 0,
                HitOrder::Cheapest => listing.price_cents,
                HitOrder::Newest => -listing.listed_at_seconds,
            };
            self.offer(profile, (sorted_by, listing.id));
        }
    }

    pub fn merge(&mut self, other: SearchAccumulator) {
        self.rows_with.iter_mut().zip(other.rows_with).for_each(|(ours, theirs)| *ours += theirs);
        self.total += other.total;
        for (profile, page) in other.pages {
            page.into_iter().for_each(|hit| self.offer(profile, hit));
        }
        for (ours, theirs) in self.facets.iter_mut().zip(other.facets) {
            theirs.into_iter().for_each(|(rank, count)| *ours.entry(rank).or_default() += count);
        }
    }

    fn offer(&mut self, profile: TitleTermStats, hit: (i64, i64)) {
        let page = self.pages.entry(profile).or_default();
        if page.get(HITS - 1).is_none_or(|last| hit < *last) {
            page.insert(page.partition_point(|earlier| *earlier < hit), hit);
            page.truncate(HITS);
        }
    }
}

/// The listing's profile, if its title matches.
fn profile(
    SearchCriteria { words, match_mode, .. }: &SearchCriteria,
    listing: &Listing,
) -> Option<TitleTermStats> {
    if words.is_empty() {
        return Some(TitleTermStats::default());
    }
    let times =
        |run: &[u32]| listing.words.windows(run.len()).filter(|at| *at == run).count() as u8;
    let (mut frequencies, run) =
        ([0; MAX_WORDS], if *match_mode == MatchMode::Phrase { words.len() } else { 1 });
    frequencies.iter_mut().zip(words.chunks(run)).for_each(|(found, run)| *found = times(run));
    let found = frequencies.iter().filter(|&&times| times > 0).count();
    let needed = if *match_mode == MatchMode::All { words.len() } else { 1 };
    (found >= needed).then_some(TitleTermStats { length: listing.words.len() as u8, frequencies })
}

fn passes(criteria: &SearchCriteria, listing: &Listing) -> bool {
    criteria.category.is_none_or(|category| category == listing.category && listing.stock > 0)
        && criteria.price_cents.as_ref().is_none_or(|cents| cents.contains(&listing.price_cents))
        && criteria.seller_id.is_none_or(|seller_id| seller_id == listing.seller_id)
}

/// The buckets that a listing counts in, for the facet at this place in [`FACETS`].
fn each_rank(listing: &Listing, facet: usize, mut each: impl FnMut(u32)) {
    let Listing { tags, price_cents, .. } = listing;
    match facet {
        0 => each(listing.category),
        1 => each(listing.brand),
        2 => each(listing.condition),
        3 => each(listing.origin),
        4 => each(PRICE_BOUNDS.partition_point(|bound| bound <= price_cents) as u32),
        5 => (0..tags.len())
            .filter(|&at| !tags[..at].contains(&tags[at]))
            .for_each(|at| each(tags[at])),
        _ => each(listing.seller_id as u32),
    }
}
