//! The tables. Their columns are fixed, and the seed draws everything else: how many values a
//! column has, how often it is NULL, whether ids are dense, the type of the key, whether the index
//! is sorted, and how many shards it has.
//!
//! A row is a pure function of the seed, its number and its revision, so both systems get the same
//! rows, and a request can borrow values from any of them.

use std::fmt::Write;
use std::ops::{Range, RangeInclusive};

use serde_json::{Map, Value, json};
use snapdex_larkspur::{Random, Zipf, names};

use super::column::NumberType::{Decimal, Double, Integer, Long};
use super::column::{Column, NumberType, ValueDistribution};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableName {
    /// A shop's catalogue.
    Products,
    /// A web service's log, which is only appended to.
    Events,
    /// Sales, for reports.
    Orders,
    /// Long text.
    Articles,
    /// A catalogue whose rows have nested variants.
    Listings,
    /// Short texts, each with an embedding.
    Passages,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum KeyType {
    Dense,
    /// Ascending with large gaps, like Snowflake ids.
    Sparse,
    /// In no order, like UUIDs.
    Text,
}

/// One table and its index.
#[derive(Debug)]
pub struct Schema {
    pub table: TableName,
    pub rows: u64,
    pub columns: Vec<Column>,
    key_type: KeyType,
    shards: u16,
    /// The index's sort field and order.
    sort: Option<(&'static str, &'static str)>,
    root: Random,
}

impl TableName {
    pub const ALL: [TableName; 6] = [
        Self::Products,
        Self::Events,
        Self::Orders,
        Self::Articles,
        Self::Listings,
        Self::Passages,
    ];
    /// The first so many have only plain columns.
    pub const PLAIN: usize = 4;

    pub fn as_str(self) -> &'static str {
        ["products", "events", "orders", "articles", "listings", "passages"][self as usize]
    }

    fn percent_of_rows(self) -> u64 {
        [35, 40, 15, 10, 10, 2][self as usize]
    }

    /// The order that an expert would give the index.
    fn natural_sort(self) -> (&'static str, &'static str) {
        match self {
            Self::Products | Self::Listings | Self::Passages => ("category", "asc"),
            Self::Events => ("timestamp", "desc"),
            Self::Orders => ("customer_id", "asc"),
            Self::Articles => ("published_at", "desc"),
        }
    }
}

impl Schema {
    /// Draws all the tables. The plain ones have `rows` among them. Two have six shards and two have
    /// one, one of each pair is sorted, and every type of key is used.
    pub fn draw_all(seed: u64, rows: u64) -> Vec<Schema> {
        let root = Random::new(seed);
        let mut random = root.fork(u64::MAX);
        let layouts = shuffled([(1, false), (1, true), (6, false), (6, true)], &mut random);
        let key_types = [KeyType::Dense, KeyType::Dense, KeyType::Sparse, KeyType::Text];
        let key_types = shuffled(key_types, &mut random);
        let draw = |table: TableName| {
            let (shards, is_sorted) = layouts[table as usize % TableName::PLAIN];
            let mut drawer = RandomColumnFactory(Random::new(random.bits()));
            Schema {
                table,
                rows: rows * table.percent_of_rows() / 100,
                columns: match table {
                    TableName::Products => drawer.products(),
                    TableName::Events => drawer.events(),
                    TableName::Orders => drawer.orders(),
                    TableName::Articles => drawer.articles(),
                    TableName::Listings => drawer.listings(),
                    TableName::Passages => drawer.passages(),
                },
                key_type: key_types[table as usize % TableName::PLAIN],
                shards,
                sort: is_sorted.then(|| table.natural_sort()),
                root: root.fork(table as u64),
            }
        };
        TableName::ALL.map(draw).into()
    }

    pub fn name(&self) -> &'static str {
        self.table.as_str()
    }

    /// What the seed chose, for the report.
    pub fn summary(&self) -> String {
        let order = self.sort.map_or("unsorted".into(), |(field, _)| format!("sorted by {field}"));
        let keys = format!("{:?}", self.key_type).to_lowercase();
        format!("{} rows, {} shards, {order}, {keys} keys", self.rows, self.shards)
    }

    pub fn create_table(&self) -> String {
        let key_type = if self.key_type == KeyType::Text { "text" } else { "bigint" };
        let columns = self.columns.iter().map(|it| format!("{} {}", it.name, it.sql_type()));
        let columns = Vec::from_iter(columns).join(", ");
        format!("CREATE TABLE {} (id {key_type} PRIMARY KEY, {columns})", self.name())
    }

    /// The create-index body.
    pub fn index(&self) -> Value {
        let mut settings = json!({"number_of_shards": self.shards, "number_of_replicas": 0});
        if let Some((field, order)) = self.sort {
            settings["index.sort.field"] = field.into();
            settings["index.sort.order"] = order.into();
        }
        let fields = self.columns.iter().map(|column| (column.name.to_owned(), column.mapping()));
        json!({"settings": settings, "mappings": {"properties": Map::from_iter(fields)}})
    }

    pub fn key(&self, row: u64) -> String {
        let bits = self.root.fork(row).bits();
        match self.key_type {
            KeyType::Dense => (row + 1).to_string(),
            KeyType::Sparse => ((1 << 60) + (row << 28) + (bits >> 36)).to_string(),
            KeyType::Text => format!("{bits:016x}-{row:08x}"),
        }
    }

    /// A row's value in the column at `position`, after `revision` updates.
    pub fn value(&self, row: u64, position: usize, revision: u64) -> Value {
        let column = &self.columns[position];
        let revision = if column.is_updated { revision } else { 0 };
        let mut random = self.root.fork(row).fork((revision << 8) + position as u64);
        column.draw(&mut random, row as f64 / self.rows as f64)
    }

    /// These rows in `COPY`'s text format. No value needs escaping.
    pub fn copy_text(&self, rows: Range<i64>) -> String {
        let mut text = String::new();
        for row in rows.map(|row| row as u64) {
            text.push_str(&self.key(row));
            for position in 0..self.columns.len() {
                text.push('\t');
                text.push_str(sql_text(self.value(row, position, 0)).as_deref().unwrap_or("\\N"));
            }
            text.push('\n');
        }
        text
    }

    /// The statement that inserts a row, or updates it to `revision`.
    pub fn upsert(&self, row: u64, revision: u64) -> String {
        let literal = |position| match sql_text(self.value(row, position, revision)) {
            Some(text) => format!("'{text}'"),
            None => "NULL".to_owned(),
        };
        let values = Vec::from_iter((0..self.columns.len()).map(literal)).join(", ");
        let insert = format!("INSERT INTO {} VALUES ('{}', {values})", self.name(), self.key(row));
        let updated = self.columns.iter().filter(|column| column.is_updated);
        let updates = Vec::from_iter(updated.map(|it| format!("{0} = EXCLUDED.{0}", it.name)));
        if updates.is_empty() {
            return insert;
        }
        format!("{insert} ON CONFLICT (id) DO UPDATE SET {}", updates.join(", "))
    }

    /// The two lines of a bulk request that do the same in OpenSearch.
    pub fn bulk_index(&self, row: u64, revision: u64) -> String {
        let mut lines = format!("{{\"index\":{{\"_id\":\"{}\"}}}}\n", self.key(row));
        for (position, column) in self.columns.iter().enumerate() {
            let separator = if position == 0 { '{' } else { ',' };
            let value = self.value(row, position, revision);
            _ = write!(lines, "{separator}\"{}\":{value}", column.name);
        }
        lines + "}\n"
    }
}

/// A value in PostgreSQL's text form, unless it is NULL.
fn sql_text(value: Value) -> Option<String> {
    match value {
        Value::Null => None,
        Value::String(text) => Some(text),
        Value::Array(elements) if elements.iter().all(Value::is_string) => {
            let elements = Vec::from_iter(elements.into_iter().filter_map(sql_text));
            Some(format!("{{{}}}", elements.join(",")))
        }
        other => Some(other.to_string()),
    }
}

fn shuffled<T, const N: usize>(mut items: [T; N], random: &mut Random) -> [T; N] {
    for last in 1..N {
        items.swap(last, random.within(0..=last as u64) as usize);
    }
    items
}

/// Draws the parameters of columns.
struct RandomColumnFactory(Random);

impl RandomColumnFactory {
    fn products(&mut self) -> Vec<Column> {
        vec![
            text("name", 3..=9, 20),
            text("description", 8..=24, 5).null_percent(self.0.within(10..=40)),
            Column::new("sku", ValueDistribution::Unique),
            self.keyword("category", 200..=2_000),
            self.keyword("brand", 2_000..=40_000).null_percent(self.0.within(5..=30)),
            self.keyword("condition", 3..=6),
            self.keywords("colours", 16..=60, 3),
            self.keywords("properties", 1_000..=8_000, 10),
            self.id("seller_id", 20_000..=200_000),
            number("price", Decimal, 30.0, 1.2).with_outliers().updated(),
            number("rating", Double, 3.5, 0.2).null_percent(self.0.within(30..=60)),
            number("stock", Integer, 4.0, 1.5).updated(),
            number("sales", Long, 20.0, 2.0),
            boolean("active", 95),
            boolean("free_shipping", self.0.within(10..=50)),
            date("created_at", 1_500, self.0.percent(50)),
            Column::new("location", ValueDistribution::Place).null_percent(5),
        ]
    }

    fn events(&mut self) -> Vec<Column> {
        const STATUSES: &[i64] = &[200, 304, 404, 302, 500, 401, 503, 429];
        vec![
            date("timestamp", 30, true),
            text("message", 5..=16, 2),
            self.keyword("service", 20..=80),
            self.keyword("host", 500..=5_000),
            self.keyword("region", 8..=25),
            self.keyword("level", 4..=6),
            self.keyword("path", 30_000..=200_000),
            self.keyword("error", 50..=500).null_percent(self.0.within(90..=98)),
            Column::new("trace", ValueDistribution::Unique),
            self.id("user_id", 100_000..=500_000).null_percent(self.0.within(20..=60)),
            Column::new("status", ValueDistribution::Code(STATUSES)),
            number("bytes", Long, 4_000.0, 1.5).with_outliers(),
            number("latency", Double, 40.0, 1.0).null_percent(self.0.within(0..=10)),
        ]
    }

    fn orders(&mut self) -> Vec<Column> {
        vec![
            self.id("customer_id", 100_000..=400_000),
            self.id("store_id", 100..=1_000),
            self.keyword("status", 5..=8).updated(),
            self.keyword("country", 30..=150),
            self.keyword("coupon", 500..=5_000).null_percent(self.0.within(70..=90)),
            self.keywords("items", 20_000..=100_000, 5),
            number("total", Decimal, 60.0, 1.0).with_outliers(),
            number("quantity", Integer, 3.0, 0.7),
            number("distance", Double, 8.0, 0.9).null_percent(self.0.within(5..=30)),
            boolean("paid", 90).updated(),
            date("ordered_at", 1_100, true),
            date("due_at", 1_100, false).null_percent(self.0.within(10..=30)).with_outliers(),
        ]
    }

    fn articles(&mut self) -> Vec<Column> {
        vec![
            text("title", 4..=12, 5),
            text("body", 20..=140, 1),
            self.keyword("author", 10_000..=100_000),
            self.keyword("language", 5..=30),
            self.keywords("topics", 300..=3_000, 4),
            number("views", Long, 300.0, 2.0).updated(),
            date("published_at", 3_650, self.0.percent(50)),
        ]
    }

    fn listings(&mut self) -> Vec<Column> {
        let members = vec![
            self.keyword("colour", 16..=60),
            self.keyword("size", 6..=20),
            number("price", Decimal, 30.0, 1.2),
            number("stock", Integer, 4.0, 1.5),
        ];
        vec![
            text("title", 3..=9, 20),
            self.keyword("category", 200..=2_000),
            self.keyword("brand", 2_000..=40_000),
            number("sales", Long, 20.0, 2.0),
            Column::new("variants", ValueDistribution::Children { max: 6, members }).updated(),
        ]
    }

    fn passages(&mut self) -> Vec<Column> {
        vec![
            text("title", 3..=9, 20),
            self.keyword("category", 200..=2_000),
            self.keyword("author", 200..=2_000).updated(),
            Column::new("embedding", ValueDistribution::Embedding { dimension: 384 }),
        ]
    }

    /// Draws a number of values, and how skewed they are.
    fn ranks(&mut self, distinct: RangeInclusive<u64>) -> (u64, Zipf) {
        let distinct = self.0.within(distinct);
        (distinct, Zipf::new(distinct, self.0.within(1..=1 + distinct / 200)))
    }

    fn keyword(&mut self, name: &'static str, distinct: RangeInclusive<u64>) -> Column {
        let (distinct, ranks) = self.ranks(distinct);
        Column::new(name, ValueDistribution::Keyword { distinct, ranks })
    }

    fn keywords(&mut self, name: &'static str, distinct: RangeInclusive<u64>, max: u64) -> Column {
        let (distinct, ranks) = self.ranks(distinct);
        Column::new(name, ValueDistribution::Keywords { distinct, ranks, max })
    }

    fn id(&mut self, name: &'static str, distinct: RangeInclusive<u64>) -> Column {
        let (distinct, ranks) = self.ranks(distinct);
        Column::new(name, ValueDistribution::Id { distinct, ranks, is_sparse: self.0.percent(50) })
    }
}

/// With an `offset` of 1, the commonest word is as common as "the" is in English.
fn text(name: &'static str, words: RangeInclusive<u64>, offset: u64) -> Column {
    let (min, max) = words.into_inner();
    Column::new(
        name,
        ValueDistribution::Text { min, max, ranks: Zipf::new(names::WORDS.into(), offset) },
    )
}

fn number(name: &'static str, kind: NumberType, median: f64, sigma: f64) -> Column {
    Column::new(name, ValueDistribution::Number { kind, median, sigma })
}

fn boolean(name: &'static str, true_percent: u64) -> Column {
    Column::new(name, ValueDistribution::Boolean { true_percent })
}

fn date(name: &'static str, days: i64, is_ascending: bool) -> Column {
    Column::new(name, ValueDistribution::Date { days, is_ascending })
}
