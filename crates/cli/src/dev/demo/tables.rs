//! The demo's tables, their rows and their indexes.
//!
//! `listings` always begins with the benchmark's columns, and has an index of its own. Where views
//! can be indexed, sellers and variants are tables, which the view `catalogue` joins. Elsewhere
//! `listings` has their names, colours and sizes as columns.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use snapdex_larkspur::{Catalogue, CopyRowSource, table};

use super::catalogue::{Listing, MAX_VARIANTS, ShopCatalogue, Variant, shop_name};

const SHARDS: u16 = 6;
const REPLICAS: u16 = 2;

const LISTING_COLUMNS: &str = "id bigint PRIMARY KEY, seller_id bigint, title text, category text, \
    brand text, condition text, origin text, tags text[], price bigint, stock integer, \
    listed_at timestamptz, description text";

const SELLERS_AND_VARIANTS: &str = "
    CREATE TABLE sellers (id bigint PRIMARY KEY, name text, is_open boolean);
    CREATE TABLE variants
        (id bigint PRIMARY KEY, listing_id bigint, colour text, size text, stock integer);
    CREATE INDEX ON variants (listing_id);
    CREATE VIEW catalogue AS
    SELECT l.*, s.name AS seller,
        ARRAY(SELECT DISTINCT v.colour FROM variants v WHERE v.listing_id = l.id) AS colours,
        ARRAY(SELECT DISTINCT v.size FROM variants v WHERE v.listing_id = l.id) AS sizes,
        (SELECT jsonb_agg(jsonb_build_object('colour', v.colour, 'size', v.size, 'stock', v.stock))
         FROM variants v WHERE v.listing_id = l.id) AS variants
    FROM listings l JOIN sellers s ON s.id = l.seller_id
    WHERE s.is_open";

/// What a load does, in the order of the fields.
pub struct LoadPlan {
    /// The kind and name of everything that it makes, in an order in which they can be dropped.
    pub relations: &'static [(&'static str, &'static str)],
    pub before_copy: Vec<String>,
    pub tables: Vec<(&'static str, CopyRowSource)>,
    pub after_copy: Option<String>,
}

pub fn benchmark(rows: u64) -> LoadPlan {
    LoadPlan {
        relations: &[("TABLE", table::NAME)],
        before_copy: vec![table::CREATE.into(), table::create_index(SHARDS, REPLICAS)],
        tables: vec![(table::NAME, CopyRowSource::of(&Catalogue::new(1, rows)))],
        after_copy: None,
    }
}

pub fn flat_shop(shop: ShopCatalogue) -> LoadPlan {
    let listing_line = move |id| {
        let listing = shop.listing(id);
        let seller = shop_name(listing.seller_id);
        let colours = array(listing.variants.iter().map(|variant| variant.colour));
        let sizes = array(listing.variants.iter().map(|variant| variant.size));
        format!("{}\t{seller}\t{colours}\t{sizes}\n", listing_columns(&listing))
    };
    LoadPlan {
        relations: &[("TABLE", "listings")],
        before_copy: vec![
            format!(
                "CREATE TABLE listings ({LISTING_COLUMNS}, seller text, colours text[], sizes text[])"
            ),
            create_index("listings", &[listing_fields(), joined_fields()]),
        ],
        tables: vec![("listings", rows(shop.listings, listing_line))],
        after_copy: None,
    }
}

pub fn shop_with_view(shop: ShopCatalogue) -> LoadPlan {
    let seller_line = |id| format!("{id}\t{}\tt\n", shop_name(id));
    let listing_line = move |id| listing_columns(&shop.listing(id)) + "\n";
    let variant_lines = move |listing_id| {
        let ids = (listing_id - 1) * MAX_VARIANTS as i64 + 1..;
        let line = |(id, Variant { colour, size, stock })| {
            format!("{id}\t{listing_id}\t{colour}\t{size}\t{stock}\n")
        };
        ids.zip(shop.listing(listing_id).variants).map(line).collect()
    };
    let variant_fields = json!({"variants": {"type": "nested", "properties": {
        "colour": {"type": "keyword"}, "size": {"type": "keyword"}, "stock": {"type": "integer"}}}});
    LoadPlan {
        relations: &[
            ("VIEW", "catalogue"),
            ("TABLE", "variants"),
            ("TABLE", "listings"),
            ("TABLE", "sellers"),
        ],
        before_copy: vec![
            format!("CREATE TABLE listings ({LISTING_COLUMNS})"),
            SELLERS_AND_VARIANTS.into(),
            create_index("listings", &[listing_fields()]),
        ],
        tables: vec![
            ("sellers", rows(shop.sellers(), seller_line)),
            ("listings", rows(shop.listings, listing_line)),
            ("variants", rows(shop.listings, variant_lines)),
        ],
        after_copy: Some(create_index(
            "catalogue",
            &[listing_fields(), joined_fields(), variant_fields],
        )),
    }
}

fn listing_fields() -> Value {
    json!({
        // "hikin" is the start of "hiking", but not of its stem.
        "title": {"type": "text", "analyzer": "english", "fields": {"unstemmed": {"type": "text"}}},
        "description": {"type": "text", "analyzer": "english"},
        "category": searchable_keyword(),
        "brand": searchable_keyword(),
        "condition": {"type": "keyword"},
        "origin": {"type": "keyword"},
        "tags": {"type": "keyword"},
        "price": {"type": "long"},
        "stock": {"type": "integer"},
        "listed_at": {"type": "date"},
        "seller_id": {"type": "long"},
    })
}

fn joined_fields() -> Value {
    json!({"seller": searchable_keyword(), "colours": searchable_keyword(), "sizes": {"type": "keyword"}})
}

/// A facet whose words can also be typed into a search box.
fn searchable_keyword() -> Value {
    json!({"type": "keyword", "fields": {"text": {"type": "text", "analyzer": "english"}}})
}

fn create_index(relation: &str, field_groups: &[Value]) -> String {
    let fields = field_groups.iter().filter_map(Value::as_object).flat_map(Clone::clone);
    let body = json!({
        "settings": {"number_of_shards": SHARDS, "number_of_replicas": REPLICAS},
        "mappings": {"properties": Value::Object(fields.collect())},
    });
    format!("SELECT snapdex.create_index('{relation}', '{body}')")
}

/// The `COPY` lines of the ids from 1 to `count`.
fn rows(count: u64, lines: impl Fn(i64) -> String + Send + Sync + 'static) -> CopyRowSource {
    CopyRowSource::new(1..count as i64 + 1, move |ids| ids.map(&lines).collect())
}

/// [`LISTING_COLUMNS`] in `COPY`'s text format. None of the shop's words needs escaping.
fn listing_columns(listing: &Listing) -> String {
    let Listing {
        id,
        seller_id,
        title,
        description,
        category,
        brand,
        condition,
        origin,
        price_cents,
        listed_at,
        ..
    } = listing;
    let tags = array(listing.tags.iter().copied());
    let stock: u64 = listing.variants.iter().map(|variant| variant.stock).sum();
    format!(
        "{id}\t{seller_id}\t{title}\t{category}\t{brand}\t{condition}\t{origin}\t{tags}\t\
         {price_cents}\t{stock}\t{listed_at}\t{description}"
    )
}

fn array(values: impl Iterator<Item = &'static str>) -> String {
    format!("{{{}}}", Vec::from_iter(BTreeSet::from_iter(values)).join(","))
}
