//! The demo's listings, each a pure function of its id.

use jiff::Timestamp;
use snapdex_larkspur::{Random, Zipf};

use super::goods::{COLOURS, CONDITIONS, GOODS, ORIGINS, SHOP_NAME_PARTS, TAGS};

pub const MAX_VARIANTS: u64 = 3;
const LISTINGS_PER_SELLER: u64 = 100;
/// 2024 and 2025, in seconds since 1970.
const LISTED_SECONDS: std::ops::RangeInclusive<u64> = 1_704_067_200..=1_767_225_599;

#[derive(Clone, Copy)]
pub struct ShopCatalogue {
    pub listings: u64,
}

pub struct Listing {
    pub id: i64,
    pub seller_id: i64,
    pub title: String,
    pub description: String,
    pub category: &'static str,
    pub brand: &'static str,
    pub condition: &'static str,
    pub origin: &'static str,
    pub tags: Vec<&'static str>,
    pub price_cents: u64,
    pub listed_at: Timestamp,
    pub variants: Vec<Variant>,
}

pub struct Variant {
    pub colour: &'static str,
    pub size: &'static str,
    pub stock: u64,
}

impl ShopCatalogue {
    pub fn sellers(self) -> u64 {
        self.listings.div_ceil(LISTINGS_PER_SELLER)
    }

    pub fn listing(self, id: i64) -> Listing {
        let random = &mut Random::new(1).fork(id as u64);
        let goods = pick(GOODS, random);
        let style = pick(goods.department.styles, random);
        let brand = pick(goods.department.brands, random);
        let remark = pick(goods.department.remarks, random);
        let material = pick(goods.materials, random);
        let name = pick(goods.names, random);
        let mut features = goods.features.to_vec();
        let [feature, other_feature] =
            [(); 2].map(|()| features.remove(random.below(features.len() as u64) as usize));
        let (condition, price_percent, wear) = pick(CONDITIONS, random);
        let usual_dollars = f64::from(goods.usual_price_dollars * price_percent) / 100.0;
        let dollars = usual_dollars * 2f64.powf(random.fraction() + random.fraction() - 1.0);
        let seller = Zipf::new(self.sellers(), 100).draw(random);

        let mut variants = Vec::from_iter((0..random.within(1..=MAX_VARIANTS)).map(|_| Variant {
            colour: pick::<&str>(COLOURS, random),
            size: goods.sizes[random.below(goods.sizes.len() as u64) as usize],
            stock: random.below(4),
        }));
        variants.sort_by_key(|variant| (variant.colour, variant.size));
        variants.dedup_by_key(|variant| (variant.colour, variant.size));
        Listing {
            id,
            seller_id: seller as i64 + 1,
            title: format!("{style} {material} {name} with {feature}"),
            description: format!(
                "{brand} {name} in {material}, with {feature} and {other_feature}. {wear} {remark}"
            ),
            category: goods.category,
            brand,
            condition,
            origin: ORIGINS[seller as usize % ORIGINS.len()],
            tags: TAGS.iter().copied().filter(|_| random.percent(25)).collect(),
            price_cents: dollars.round() as u64 * 100,
            listed_at: Timestamp::constant(random.within(LISTED_SECONDS) as i64, 0),
            variants,
        }
    }
}

/// The lists' lengths have no common factor, so names repeat only once all have been used.
pub fn shop_name(seller_id: i64) -> String {
    SHOP_NAME_PARTS.map(|words| words[seller_id as usize % words.len()]).join(" ")
}

/// Favours the first items, so that facets have uneven counts.
fn pick<T>(items: &'static [T], random: &mut Random) -> &'static T {
    &items[Zipf::new(items.len() as u64, 5).draw(random) as usize]
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn a_thousand_shops_have_different_names() {
        assert_eq!((1..=1000).map(shop_name).collect::<HashSet<_>>().len(), 1000);
    }

    #[test]
    fn every_bicycle_costs_more_than_anything_for_the_kitchen() {
        let prices = |category| {
            let listings = (1..=5000).map(|id| ShopCatalogue { listings: 5000 }.listing(id));
            listings.filter(move |it| it.category == category).map(|it| it.price_cents)
        };
        assert!(prices("Bicycles").min().unwrap() > prices("Kitchen").max().unwrap());
    }
}
