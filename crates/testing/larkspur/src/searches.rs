//! The searches of shoppers and sellers, and the finance report.
//!
//! Each search takes its words and values from one random listing, so common values are asked for
//! more often, and nearly every search finds something.

use crate::criteria::NEWEST;
use crate::listing::RandomStream;
use crate::{Catalogue, HitOrder, Listing, MatchMode, Random, SearchCriteria, Zipf};

/// The sum of prices by category and month.
pub const FINANCE_REPORT: &str = concat!(
    r#"{"size":0,"aggs":{"categories":{"terms":{"field":"category","size":2000},"aggs":{"#,
    r#""months":{"date_histogram":{"field":"listed_at","calendar_interval":"month"},"#,
    r#""aggs":{"price":{"sum":{"field":"price"}}}}}}}}"#,
);

const FIVE_FACETS: &str = concat!(
    r#""categories":{"terms":{"field":"category","size":10}},"#,
    r#""brands":{"terms":{"field":"brand","size":10}},"#,
    r#""conditions":{"terms":{"field":"condition","size":5}},"#,
    r#""origins":{"terms":{"field":"origin","size":60}},"#,
    r#""prices":{"range":{"field":"price","ranges":[{"to":500},{"from":500,"to":1000},"#,
    r#"{"from":1000,"to":2500},{"from":2500,"to":5000},{"from":5000,"to":10000},"#,
    r#"{"from":10000,"to":25000},{"from":25000}]}}"#,
);

const TWO_MORE_FACETS: &str = concat!(
    r#""tags":{"terms":{"field":"tags","size":10}},"#,
    r#""sellers":{"terms":{"field":"seller_id","size":10}}"#,
);

/// What a seller asks after an edit: the listings with this tag, newest first, with five facets.
pub fn sale_search(tag: &str) -> String {
    let query = format!(r#""query":{{"term":{{"tags":"{tag}"}}}}"#);
    format!(r#"{{"size":20,"track_total_hits":true,{query},{NEWEST},"aggs":{{{FIVE_FACETS}}}}}"#)
}

/// One search of the mix.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Search {
    /// What it asks for.
    pub kind: SearchKind,
    /// The conditions and the sort order.
    pub criteria: SearchCriteria,
    /// How many facets it has: none, five or seven.
    pub facets: usize,
    /// Its rank in the pool of repeated searches, or `None` if it is fresh.
    pub pooled: Option<u64>,
    /// The `_search` body: a JSON object on one line.
    pub body: String,
}

/// The kinds of search, with their shares of the mix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SearchKind {
    /// 30%: one word, by score.
    OneWord,
    /// 30%: two words, both required, by score.
    BothWords,
    /// 2.5%: any of two or three words.
    AnyWord,
    /// 2.5%: a phrase of two words.
    Phrase,
    /// 15%: a word, a category, a price range and in stock, with one to three brands selected.
    Filtered,
    /// 15%: a category, in stock, by price or newest.
    Browse,
    /// 5%: one seller's listings, newest first.
    Seller,
}

impl SearchKind {
    fn draw(random: &mut Random) -> Self {
        match random.below(1000) {
            0..300 => Self::OneWord,
            300..600 => Self::BothWords,
            600..625 => Self::AnyWord,
            625..650 => Self::Phrase,
            650..800 => Self::Filtered,
            800..950 => Self::Browse,
            _ => Self::Seller,
        }
    }
}

impl Catalogue {
    /// The next search of the mix: half are fresh, and half come from a pool of a million.
    pub fn search(&self, random: &mut Random) -> Search {
        if random.percent(50) {
            return self.fresh_search(random);
        }
        self.pooled_search(Zipf::new(1_000_000, 10).draw(random))
    }

    /// The search at this place in the pool.
    pub fn pooled_search(&self, rank: u64) -> Search {
        let search = self.fresh_search(&mut self.sequence(RandomStream::SearchPool, rank));
        Search { pooled: Some(rank), ..search }
    }

    /// A search that repeats an earlier one only by chance.
    pub fn fresh_search(&self, random: &mut Random) -> Search {
        let listing = self.listing(random.below(self.rows()) as i64 + 1);
        let kind = SearchKind::draw(random);
        let criteria = self.criteria(kind, &listing, random);
        let (facets, aggs) = match random.below(1000) {
            0..765 => (5, format!(r#","aggs":{{{FIVE_FACETS}}}"#)),
            765..850 => (7, format!(r#","aggs":{{{FIVE_FACETS},{TWO_MORE_FACETS}}}"#)),
            _ => (0, String::new()),
        };
        let body = format!(r#"{{"size":20,"track_total_hits":true,{}{aggs}}}"#, criteria.clauses());
        Search { kind, criteria, facets, pooled: None, body }
    }

    fn criteria(&self, kind: SearchKind, listing: &Listing, random: &mut Random) -> SearchCriteria {
        let title =
            |words, match_mode| SearchCriteria { words, match_mode, ..SearchCriteria::default() };
        let category = Some(listing.category);
        let rest = SearchCriteria::default();
        match kind {
            SearchKind::OneWord => title(words(listing, 1, random), MatchMode::Any),
            SearchKind::BothWords => title(words(listing, 2, random), MatchMode::All),
            SearchKind::AnyWord => {
                title(words(listing, random.within(2..=3), random), MatchMode::Any)
            }
            SearchKind::Phrase => {
                let at = random.below(listing.words.len() as u64 - 1) as usize;
                title(listing.words[at..at + 2].into(), MatchMode::Phrase)
            }
            SearchKind::Filtered => SearchCriteria {
                words: words(listing, 1, random),
                category,
                price_cents: Some(listing.price_cents / 2..=listing.price_cents * 2),
                selected_brands: self.selected_brands(listing, random),
                ..rest
            },
            SearchKind::Browse => {
                let order = if random.percent(50) { HitOrder::Cheapest } else { HitOrder::Newest };
                SearchCriteria { category, order, ..rest }
            }
            SearchKind::Seller => SearchCriteria {
                seller_id: Some(listing.seller_id),
                order: HitOrder::Newest,
                ..rest
            },
        }
    }

    /// The listing's brand, and up to two more that its category is likely to have.
    fn selected_brands(&self, listing: &Listing, random: &mut Random) -> Vec<u32> {
        let mut brands = vec![listing.brand];
        brands.extend((0..random.below(3)).map(|_| self.brand(listing.category, random)));
        brands
    }
}

/// The words at `count` different places in the listing's title.
fn words(listing: &Listing, count: u64, random: &mut Random) -> Vec<u32> {
    let mut left = listing.words.clone();
    (0..count).map(|_| left.swap_remove(random.below(left.len() as u64) as usize)).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    #[test]
    fn the_mix_has_its_shares() {
        let catalogue = Catalogue::new(1, 100_000);
        let mut random = Random::new(2);
        let searches: Vec<_> = (0..40_000).map(|_| catalogue.fresh_search(&mut random)).collect();
        let assert_share = |percent: f64, test: &dyn Fn(&Search) -> bool| {
            let found = searches.iter().filter(|search| test(search)).count() as f64 / 400.0;
            assert!((found - percent).abs() < 1.0, "{found}% instead of {percent}%");
        };
        let facets = |search: &Search| {
            let body: Value = serde_json::from_str(&search.body).unwrap();
            body["aggs"].as_object().map_or(0, |aggs| aggs.len())
        };
        assert_share(30.0, &|search| search.kind == SearchKind::BothWords);
        assert_share(15.0, &|search| search.body.contains("post_filter"));
        assert_share(20.0, &|search| search.body.contains(r#""sort":"#));
        assert_share(76.5, &|search| facets(search) == 5);
        assert_share(8.5, &|search| facets(search) == 7);
    }

    #[test]
    fn the_pool_repeats_itself() {
        let catalogue = Catalogue::new(1, 100_000);
        assert_eq!(catalogue.pooled_search(3), catalogue.pooled_search(3));
        assert_ne!(catalogue.pooled_search(3).body, catalogue.pooled_search(4).body);
    }

    #[test]
    fn the_report_is_json() {
        serde_json::from_str::<Value>(FINANCE_REPORT).unwrap();
    }
}
