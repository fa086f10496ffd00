//! The criteria of a search, with values as ranks, and their conversion to OpenSearch's JSON.

use std::ops::RangeInclusive;

use crate::names;
use crate::table::joined;

const IN_STOCK: &str = r#"{"range":{"stock":{"gt":0}}}"#;
pub(crate) const NEWEST: &str = r#""sort":[{"listed_at":"desc"}]"#;

/// The conditions that a listing must meet, and the order of the hits.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SearchCriteria {
    /// Words of the title, which may repeat.
    pub words: Vec<u32>,
    /// How they must occur.
    pub match_mode: MatchMode,
    /// The category. A search with a category also requires the listing to be in stock.
    pub category: Option<u32>,
    /// Its price, in a search of a word and a category.
    pub price_cents: Option<RangeInclusive<i64>>,
    /// Its seller, in a search of nothing else.
    pub seller_id: Option<i64>,
    /// If this is not empty, a hit must have one of these brands. It is a `post_filter`, so facets
    /// also count the other matches.
    pub selected_brands: Vec<u32>,
    /// The order of hits.
    pub order: HitOrder,
}

/// How the words of a search must occur in a title.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum MatchMode {
    /// At least one.
    #[default]
    Any,
    /// All, anywhere.
    All,
    /// All, side by side and in order.
    Phrase,
}

/// The order of hits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum HitOrder {
    /// By falling score.
    #[default]
    Best,
    /// By rising price.
    Cheapest,
    /// By falling time of listing.
    Newest,
}

impl SearchCriteria {
    /// The JSON members of a search body for these criteria.
    pub(crate) fn clauses(&self) -> String {
        let mut clauses = format!(r#""query":{}"#, self.query());
        if !self.selected_brands.is_empty() {
            let brands = joined(&self.selected_brands, names::brand, r#"",""#);
            clauses += &format!(r#","post_filter":{{"terms":{{"brand":["{brands}"]}}}}"#);
        }
        match self.order {
            HitOrder::Best => clauses,
            HitOrder::Cheapest => clauses + r#","sort":[{"price":"asc"}]"#,
            HitOrder::Newest => clauses + "," + NEWEST,
        }
    }

    fn query(&self) -> String {
        let category = |rank| format!(r#"{{"term":{{"category":"{}"}}}}"#, names::category(rank));
        match (self.seller_id, self.category.map(category), &self.price_cents) {
            (Some(seller_id), ..) => format!(r#"{{"term":{{"seller_id":{seller_id}}}}}"#),
            (None, None, _) => self.title(),
            (None, Some(category), None) => {
                format!(r#"{{"bool":{{"filter":[{category},{IN_STOCK}]}}}}"#)
            }
            (None, Some(category), Some(cents)) => {
                let title = self.title();
                let low = cents.start();
                let high = cents.end();
                let price = format!(r#"{{"range":{{"price":{{"gte":{low},"lte":{high}}}}}}}"#);
                format!(
                    r#"{{"bool":{{"must":[{title}],"filter":[{category},{price},{IN_STOCK}]}}}}"#
                )
            }
        }
    }

    fn title(&self) -> String {
        let text = joined(&self.words, names::word, " ");
        let operator = match self.match_mode {
            MatchMode::Any => "or",
            MatchMode::All => "and",
            MatchMode::Phrase => return format!(r#"{{"match_phrase":{{"title":"{text}"}}}}"#),
        };
        format!(r#"{{"match":{{"title":{{"query":"{text}","operator":"{operator}"}}}}}}"#)
    }
}
