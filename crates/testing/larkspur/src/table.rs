//! The `listings` table and its index, and a listing in the forms that they take.

use std::fmt::{self, Display, Write};
use std::ops::Range;

use jiff::Timestamp;
use snapdex_schema::{
    Field, FieldId, FieldType, IndexSort, Key, KeyType, Mapping, PrimaryKey, Row, Value,
};

use crate::{Catalogue, Listing, names};

/// The name of the table, and so of its index.
pub const NAME: &str = "listings";

/// Makes the table.
pub const CREATE: &str = "CREATE TABLE listings (id bigint PRIMARY KEY, seller_id bigint, \
    title text, category text, brand text, condition text, origin text, tags text[], \
    price bigint, stock integer, listed_at timestamptz)";

const CATEGORY: FieldId = FieldId(2);

/// Every column but the key: its name, its type in a create-index body, and what that means.
const FIELDS: [(&str, &str, FieldType); 10] = [
    ("seller_id", "long", FieldType::Long),
    ("title", "text", FieldType::Text),
    ("category", "keyword", FieldType::Keyword),
    ("brand", "keyword", FieldType::Keyword),
    ("condition", "keyword", FieldType::Keyword),
    ("origin", "keyword", FieldType::Keyword),
    ("tags", "keyword", FieldType::Keyword),
    ("price", "long", FieldType::Long),
    ("stock", "integer", FieldType::Integer),
    ("listed_at", "date", FieldType::Date),
];

/// The create-index body, for `replicas` extra copies of each shard, sorted by category.
pub fn index_body(shards: u16, replicas: u16) -> String {
    let properties = FIELDS.map(|(name, kind, _)| format!(r#""{name}":{{"type":"{kind}"}}"#));
    let settings = format!(
        r#""number_of_shards":{shards},"number_of_replicas":{replicas},"index.sort.field":"category""#
    );
    format!(
        r#"{{"settings":{{{settings}}},"mappings":{{"properties":{{{}}}}}}}"#,
        properties.join(",")
    )
}

/// The statement that makes the index of [`index_body`].
pub fn create_index(shards: u16, replicas: u16) -> String {
    format!("SELECT snapdex.create_index('{NAME}', '{}')", index_body(shards, replicas))
}

/// The mapping that [`index_body`] describes, and that [`Listing::to_row`] fits.
pub fn mapping() -> Mapping {
    Mapping {
        sort: vec![IndexSort { field: CATEGORY, descending: false }],
        ..Mapping::plain(
            PrimaryKey::single("id", KeyType::Int),
            FIELDS.map(|(name, _, kind)| Field {
                is_multi_valued: name == "tags",
                ..Field::new(name, kind)
            }),
        )
    }
}

impl Catalogue {
    /// These listings in `COPY`'s text format.
    pub fn copy_text(&self, ids: Range<i64>) -> String {
        let mut text = String::new();
        for id in ids {
            writeln!(text, "{}", self.listing(id).columns("\t")).expect("a String takes any text");
        }
        text
    }
}

impl Listing {
    /// The title, spelt out.
    pub fn title(&self) -> String {
        let mut title = Vec::with_capacity(self.words.len() * 10);
        for &word in &self.words {
            names::word(word).append_to(&mut title);
            title.push(b' ');
        }
        title.pop();
        String::from_utf8(title).expect("names are ASCII")
    }

    /// The listing as a parenthesised list for `INSERT INTO listings VALUES`.
    pub fn sql_values(&self) -> String {
        format!("('{}')", self.columns("', '"))
    }

    /// The listing as an index holds it.
    pub fn to_row(&self) -> Row {
        let text = |name: names::Name| Value::Text(name.to_string());
        let values = vec![
            Value::Int(self.seller_id),
            Value::Text(self.title()),
            text(names::category(self.category)),
            text(names::brand(self.brand)),
            text(names::condition(self.condition)),
            text(names::origin(self.origin)),
            Value::Texts(self.tags.iter().map(|&tag| Some(names::tag(tag).to_string())).collect()),
            Value::Int(self.price_cents),
            Value::Int(self.stock.into()),
            Value::Date(self.listed_at_seconds * 1_000_000),
        ];
        Row { key: Key::Int(self.id), values }
    }

    /// Every column in PostgreSQL's text form, with `separator` between them.
    fn columns(&self, separator: &'static str) -> impl Display {
        fmt::from_fn(move |f| {
            let columns: [&dyn Display; 11] = [
                &self.id,
                &self.seller_id,
                &joined(&self.words, names::word, " "),
                &names::category(self.category),
                &names::brand(self.brand),
                &names::condition(self.condition),
                &names::origin(self.origin),
                &fmt::from_fn(|f| write!(f, "{{{}}}", joined(&self.tags, names::tag, ","))),
                &self.price_cents,
                &self.stock,
                &Timestamp::from_second(self.listed_at_seconds).or(Err(fmt::Error))?,
            ];
            joined(&columns, |column| column, separator).fmt(f)
        })
    }
}

pub(crate) fn joined<T: Copy, D: Display>(
    items: &[T],
    show: impl Fn(T) -> D,
    separator: &'static str,
) -> impl Display {
    fmt::from_fn(move |f| {
        items.iter().enumerate().try_for_each(|(at, &item)| {
            f.write_str(if at == 0 { "" } else { separator })?;
            show(item).fmt(f)
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_is_spelt_out_as_copy_expects() {
        let listing = Listing {
            id: 7,
            seller_id: 3,
            words: vec![0, 3, 999_999],
            category: 40,
            brand: 1,
            condition: 2,
            origin: 0,
            tags: vec![0, 2],
            price_cents: 4_500,
            stock: 9,
            listed_at_seconds: 1_704_067_201,
        };
        assert_eq!(
            listing.columns("|").to_string(),
            "7|3|vintage leather boots|shoes/vintage|Birchwood|new|FR|{sale,gift}|4500|9|\
             2024-01-01T00:00:01Z"
        );
        assert!(mapping().fits(&listing.to_row()));
    }

    #[test]
    fn the_body_and_the_mapping_agree() {
        let body: serde_json::Value = serde_json::from_str(&index_body(6, 2)).unwrap();
        let mapping = mapping();
        let properties = body["mappings"]["properties"].as_object().unwrap();
        assert!(properties.keys().eq(mapping.fields.iter().map(|field| &field.name)));
        assert_eq!(body["settings"]["index.sort.field"], mapping.field(CATEGORY).name);
    }
}
