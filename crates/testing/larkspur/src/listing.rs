//! The catalogue, and the listings in it.
//!
//! Half of a title's words, and half of all brands, come from a list that belongs to the listing's
//! category. So words, brands and categories go together as they do in a real shop, and a search
//! for one word does not meet every category alike.

use std::ops::{Range, RangeInclusive};

use crate::{Random, Zipf, names};

const BRANDS: u32 = 50_000;
const FIRST_LISTED_SECONDS: u64 = 1_704_067_200; // 2024-01-01
const TWO_YEARS_SECONDS: u64 = 731 * 86_400;

/// A prime above any number of ranks, so that multiplying by it permutes them.
const SCATTER: u128 = (1 << 61) - 1;

/// The independent random sequences that are derived from one seed.
#[derive(Clone, Copy)]
pub(crate) enum RandomStream {
    Listings,
    WordLists,
    BrandLists,
    SearchPool,
}

/// Every listing that a seed gives.
#[derive(Clone, Debug)]
pub struct Catalogue {
    root: Random,
    rows: u64,
    sellers: Zipf,
    categories: Zipf,
    words: Zipf,
    own_words: Zipf,
    brands: Zipf,
    own_brands: Zipf,
    conditions: Zipf,
    origins: Zipf,
    tags: Zipf,
    written: Zipf,
}

/// One row of `listings`. Text values are held as ranks, which [`names`] converts to strings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    /// The primary key.
    pub id: i64,
    /// Who sells it. The busiest seller is 1.
    pub seller_id: i64,
    /// The 4 to 12 words of the title.
    pub words: Vec<u32>,
    /// The category.
    pub category: u32,
    /// The brand.
    pub brand: u32,
    /// The state that it is in.
    pub condition: u32,
    /// Where it is sent from.
    pub origin: u32,
    /// Up to four tags, which may repeat.
    pub tags: Vec<u32>,
    /// The price, from 100 to 100,000.
    pub price_cents: i64,
    /// How many are left, from 0 to 9.
    pub stock: i32,
    /// When it was listed, in seconds since 1970 UTC: some time in 2024 or 2025.
    pub listed_at_seconds: i64,
}

impl Catalogue {
    /// The catalogue of `rows` listings for `seed`.
    pub fn new(seed: u64, rows: u64) -> Self {
        Catalogue {
            root: Random::new(seed),
            rows,
            sellers: Zipf::new(rows / 100, 100),
            categories: Zipf::new(2_000, 5),
            words: Zipf::new(names::WORDS.into(), 20),
            own_words: Zipf::new(2_000, 3),
            brands: Zipf::new(BRANDS.into(), 5),
            own_brands: Zipf::new(200, 2),
            conditions: Zipf::new(5, 1),
            origins: Zipf::new(60, 1),
            tags: Zipf::new(5_000, 5),
            written: Zipf::new(rows, 1_000),
        }
    }

    /// How many listings are loaded at the start.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// Their ids, which start at 1.
    pub fn ids(&self) -> Range<i64> {
        1..self.rows as i64 + 1
    }

    /// The listing with this id. Ids beyond [`Self::ids`] serve for later inserts.
    pub fn listing(&self, id: i64) -> Listing {
        let random = &mut self.sequence(RandomStream::Listings, id as u64);
        let category = self.categories.draw(random) as u32;
        Listing {
            id,
            seller_id: self.sellers.draw(random) as i64 + 1,
            words: several(4..=12, random, |random| self.word(category, random)),
            category,
            brand: self.brand(category, random),
            condition: self.conditions.draw(random) as u32,
            origin: self.origins.draw(random) as u32,
            tags: several(0..=4, random, |random| self.tags.draw(random) as u32),
            price_cents: Self::price_cents(random),
            stock: random.below(10) as i32,
            listed_at_seconds: (FIRST_LISTED_SECONDS + random.below(TWO_YEARS_SECONDS)) as i64,
        }
    }

    /// A price: 100 × 1000^u, where u is the mean of two uniform draws.
    pub fn price_cents(random: &mut Random) -> i64 {
        (100.0 * 1000f64.powf((random.fraction() + random.fraction()) / 2.0)).round() as i64
    }

    /// The rank of the row that a write goes to: `Z(rows, 1000)`.
    pub fn written_rank(&self, random: &mut Random) -> u64 {
        self.written.draw(random)
    }

    /// The id that has this rank at the start. Frequently written rows are spread over the table.
    pub fn id_of_rank(&self, rank: u64) -> i64 {
        (u128::from(rank) * SCATTER % u128::from(self.rows.max(1))) as i64 + 1
    }

    pub(crate) fn sequence(&self, stream: RandomStream, number: u64) -> Random {
        self.root.fork(stream as u64).fork(number)
    }

    pub(crate) fn brand(&self, category: u32, random: &mut Random) -> u32 {
        if random.percent(50) {
            return self.brands.draw(random) as u32;
        }
        self.own(RandomStream::BrandLists, category, self.own_brands.draw(random), BRANDS)
    }

    fn word(&self, category: u32, random: &mut Random) -> u32 {
        if random.percent(50) {
            return self.words.draw(random) as u32;
        }
        let place = self.own_words.draw(random);
        names::category_word(category, place as u32)
            .unwrap_or_else(|| self.own(RandomStream::WordLists, category, place, names::WORDS))
    }

    /// The entry at `place` in a category's own list, which is an even sample of all `ranks`.
    fn own(&self, list: RandomStream, category: u32, place: u64, ranks: u32) -> u32 {
        self.sequence(list, u64::from(category) << 32 | place).below(ranks.into()) as u32
    }
}

fn several(
    count: RangeInclusive<u64>,
    random: &mut Random,
    draw: impl Fn(&mut Random) -> u32,
) -> Vec<u32> {
    (0..random.within(count) as usize).map(|_| draw(random)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_depends_on_the_seed_and_the_id_alone() {
        let listing = |seed, id| Catalogue::new(seed, 10_000).listing(id);
        assert_eq!(listing(1, 5), listing(1, 5));
        assert_ne!(listing(1, 5).words, listing(1, 6).words);
        assert_ne!(listing(1, 5).words, listing(2, 5).words);
    }

    #[test]
    fn values_fill_their_ranges() {
        let catalogue = Catalogue::new(1, 20_000);
        let listings: Vec<_> = catalogue.ids().map(|id| catalogue.listing(id)).collect();
        let span = |value: fn(&Listing) -> i64| {
            let values = || listings.iter().map(value);
            (values().min().unwrap(), values().max().unwrap())
        };
        assert_eq!(span(|listing| listing.words.len() as i64), (4, 12));
        assert_eq!(span(|listing| listing.tags.len() as i64), (0, 4));
        assert_eq!(span(|listing| listing.stock.into()), (0, 9));
        assert_eq!(span(|listing| listing.seller_id), (1, 200));
        assert!(matches!(span(|listing| listing.price_cents), (100..150, 70_000..=100_000)));
    }

    #[test]
    fn every_row_has_one_rank() {
        let catalogue = Catalogue::new(1, 6_000);
        let mut ids: Vec<_> = (0..6_000).map(|rank| catalogue.id_of_rank(rank)).collect();
        ids.sort_unstable();
        assert!(ids.into_iter().eq(catalogue.ids()));
    }
}
