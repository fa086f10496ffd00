//! Listings with variants and sellers: their rows, their changes, and the searches of them.

use std::ops::Range;

use serde_json::{Value, json};
use snapdex_larkspur::{Random, Zipf};

pub const TABLES: &str = "
    CREATE TABLE sellers (id bigint, country text, rating int, is_active boolean, PRIMARY KEY (id));
    CREATE TABLE listings (id bigint, title text, category text, brand text, price int, seller_id bigint,
        PRIMARY KEY (id));
    CREATE TABLE variants (id bigint, listing_id bigint, colour text, size text, stock int, PRIMARY KEY (id))";

pub const VIEW: &str = "
    CREATE INDEX ON variants (listing_id);
    CREATE VIEW joined AS SELECT l.*, s.country, s.rating,
        (SELECT jsonb_agg(jsonb_build_object('colour', colour, 'size', size, 'stock', stock) ORDER BY id)
         FROM variants WHERE listing_id = l.id) AS variants
    FROM listings l JOIN sellers s ON s.id = l.seller_id WHERE s.is_active";

/// What the view returns, as an application would have to keep it up.
pub const FLAT_TABLE: &str = "
    CREATE TABLE flat (id bigint, title text, category text, brand text, price int, seller_id bigint,
        country text, rating int, variants jsonb, PRIMARY KEY (id))";

pub const LARGEST_SELLER: u64 = 0;
const MAX_LISTINGS_OF_LARGEST_SELLER: u64 = 100_000;
const LISTINGS_PER_SELLER: u64 = 100;
const MAX_VARIANTS: u64 = 4;
const HOT_ROWS: u64 = 1_000;

#[derive(Clone, Copy)]
pub struct Shop {
    pub seed: u64,
    pub listings: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Table {
    Sellers,
    Listings,
    Variants,
}

/// An update of one row's rating, price or stock.
#[derive(Clone, Copy)]
pub struct Change {
    pub table: Table,
    pub id: u64,
    pub value: u64,
}

/// A search, and its query as an SQL condition.
pub struct Search {
    pub body: Value,
    pub condition: String,
}

impl Table {
    pub fn name(self) -> &'static str {
        ["sellers", "listings", "variants"][self as usize]
    }

    fn changing_column(self) -> &'static str {
        ["rating", "price", "stock"][self as usize]
    }
}

impl Change {
    pub fn statement(self) -> String {
        let Change { table, id, value } = self;
        format!("UPDATE {} SET {} = {value} WHERE id = {id}", table.name(), table.changing_column())
    }
}

impl Shop {
    /// The largest seller has the first listings, and the others take turns with the rest.
    pub fn listings_of(self, seller: u64) -> impl Iterator<Item = u64> {
        match seller {
            LARGEST_SELLER => (0..self.largest_share()).step_by(1),
            _ => (self.largest_share() + seller - 1..self.listings)
                .step_by(self.other_sellers() as usize),
        }
    }

    fn seller_of(self, listing: u64) -> u64 {
        listing
            .checked_sub(self.largest_share())
            .map_or(LARGEST_SELLER, |it| 1 + it % self.other_sellers())
    }

    fn largest_share(self) -> u64 {
        MAX_LISTINGS_OF_LARGEST_SELLER.min(self.listings / 10)
    }

    fn other_sellers(self) -> u64 {
        self.listings / LISTINGS_PER_SELLER
    }

    pub fn ids(self, table: Table) -> Range<i64> {
        0..[self.other_sellers() + 1, self.listings, self.listings * MAX_VARIANTS][table as usize]
            as i64
    }

    /// A row as it is loaded, with its columns in order. A listing has 2.5 variants on average.
    pub fn row(self, table: Table, id: u64) -> Option<Value> {
        let random = &mut Random::new(self.seed).fork(table as u64).fork(id);
        Some(match table {
            Table::Sellers => json!({"id": id, "country": name("country", 50, random),
                "rating": random.below(100), "is_active": id < 2 || random.percent(98)}),
            Table::Listings => {
                json!({"id": id, "title": ([(); 5].map(|()| name("word", 20_000, random)).join(" ")),
                "category": name("category", 500, random), "brand": name("brand", 10_000, random),
                "price": random.below(50_000), "seller_id": self.seller_of(id)})
            }
            Table::Variants if !id.is_multiple_of(MAX_VARIANTS) && random.percent(50) => {
                return None;
            }
            Table::Variants => {
                json!({"id": id, "listing_id": id / MAX_VARIANTS, "colour": name("colour", 20, random),
                "size": name("size", 8, random), "stock": random.below(5)})
            }
        })
    }

    /// A listing's row of the view, as it would be if `change` were the only one since the load.
    pub fn document(self, listing: u64, change: Option<Change>) -> Option<Value> {
        let row = |table: Table, id| {
            let mut row = self.row(table, id)?;
            if let Some(change) = change.filter(|it| (it.table, it.id) == (table, id)) {
                row[table.changing_column()] = change.value.into();
            }
            Some(row)
        };
        let seller =
            row(Table::Sellers, self.seller_of(listing)).filter(|it| it["is_active"] == true)?;
        let variants =
            (0..MAX_VARIANTS).filter_map(|at| row(Table::Variants, listing * MAX_VARIANTS + at));
        let mut document = row(Table::Listings, listing)?;
        document["country"] = seller["country"].clone();
        document["rating"] = seller["rating"].clone();
        document["variants"] = variants
            .map(|it| json!({"colour": it["colour"], "size": it["size"], "stock": it["stock"]}))
            .collect();
        Some(document)
    }

    /// Of the changes, 1% are to a seller, 29% to a listing and 70% to a variant.
    pub fn change(self, number: u64) -> Change {
        let random = &mut Random::new(!self.seed).fork(number);
        let listing =
            Random::new(Zipf::new(self.listings, HOT_ROWS).draw(random)).below(self.listings);
        let (table, id, values) = match random.below(100) {
            0 => (Table::Sellers, 1 + random.below(self.other_sellers()), 100),
            1..30 => (Table::Listings, listing, 50_000),
            _ => (Table::Variants, listing * MAX_VARIANTS, 5),
        };
        Change { table, id, value: random.below(values) }
    }

    /// The documents that must be written again for a change, where there is no view.
    pub fn changed_documents(self, change: Change) -> impl Iterator<Item = Value> {
        let listings = match change.table {
            Table::Sellers => self.listings_of(change.id).collect(),
            Table::Listings => vec![change.id],
            Table::Variants => vec![change.id / MAX_VARIANTS],
        };
        listings.into_iter().filter_map(move |listing| self.document(listing, Some(change)))
    }

    /// A word or a category, often with a variant in stock or a good seller, and a facet of each table.
    pub fn search(self, number: u64) -> Search {
        let random = &mut Random::new(self.seed).fork(!number);
        let [word, category] = [name("word", 2_000, random), name("category", 500, random)];
        let [colour, size] = [name("colour", 20, random), name("size", 8, random)];
        let rating = random.below(90);
        let (must, mut condition) = match random.percent(60) {
            true => (
                json!({"match": {"title": word}}),
                format!("'{word}' = ANY (string_to_array(title, ' '))"),
            ),
            false => (json!({"term": {"category": category}}), format!("category = '{category}'")),
        };
        let mut filters = Vec::new();
        if random.percent(50) {
            let variant = json!([{"term": {"variants.colour": colour}}, {"term": {"variants.size": size}},
                {"range": {"variants.stock": {"gt": 0}}}]);
            filters.push(
                json!({"nested": {"path": "variants", "query": {"bool": {"filter": variant}}}}),
            );
            condition += &format!(
                " AND id IN (SELECT listing_id FROM variants WHERE (colour, size) = ('{colour}', '{size}') AND stock > 0)"
            );
        }
        if random.percent(50) {
            filters.push(json!({"range": {"rating": {"gte": rating}}}));
            condition += &format!(" AND rating >= {rating}");
        }
        let terms = |field| json!({"terms": {"field": field}});
        let colours = json!({"terms": {"field": "variants.colour"}, "aggs": {"listings": {"reverse_nested": {}}}});
        let body = json!({"size": 20, "track_total_hits": true, "query": {"bool": {"must": must, "filter": filters}},
            "aggs": {"category": terms("category"), "brand": terms("brand"), "country": terms("country"),
                "variants": {"nested": {"path": "variants"}, "aggs": {"colours": colours}}}});
        Search { body, condition }
    }
}

/// The create-index body, given how a keyword is mapped.
pub fn index(keyword: &Value) -> Value {
    let integer = json!({"type": "integer"});
    json!({"settings": {"number_of_shards": 1, "number_of_replicas": 0}, "mappings": {"properties": {
        "id": {"type": "long"}, "title": {"type": "text"}, "category": keyword, "brand": keyword,
        "price": integer, "seller_id": {"type": "long"}, "country": keyword, "rating": integer,
        "variants": {"type": "nested", "properties": {"colour": keyword, "size": keyword, "stock": integer}},
    }}})
}

/// A row as a line of `COPY`'s text. No value needs an escape.
pub fn copy_line(row: Value) -> String {
    let cell = |value: &Value| value.as_str().map_or_else(|| value.to_string(), String::from);
    Vec::from_iter(row.as_object().into_iter().flat_map(|it| it.values().map(cell))).join("\t")
        + "\n"
}

pub fn bulk_action(document: Value) -> String {
    format!("{}\n{document}\n", json!({"index": {"_id": document["id"]}}))
}

fn name(kind: &str, names: u64, random: &mut Random) -> String {
    format!("{kind}{}", Zipf::new(names, 10).draw(random))
}
