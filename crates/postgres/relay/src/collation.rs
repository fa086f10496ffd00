//! Keywords and keys compare by their bytes, so a column that declares another order is refused.
//!
//! Its mapping can accept that difference with `"collation": "C"`. The database's default collation
//! counts as no declaration, and refuses only a `range`: see [`TextOrder`](snapdex_schema::TextOrder).

use serde_json::Value;
use snapdex_schema::{ColumnType, FieldType, Mapping};

use crate::table::TableColumns;

/// The collations of `pg_catalog` that order UTF-8 by its bytes, on every system.
pub const BYTEWISE: [&str; 5] = ["C", "POSIX", "ucs_basic", "pg_c_utf8", "pg_unicode_fast"];

/// Whether a database with this `datlocprovider` and `datcollate` orders texts by their bytes.
pub fn is_default_bytewise(provider: char, locale: &str) -> bool {
    match provider {
        // Each built-in locale orders by code points.
        'b' => true,
        'c' => matches!(locale, "C" | "POSIX") || locale.starts_with("C."),
        _ => false,
    }
}

/// Says which column SQL compares otherwise than the index would, if there is one.
pub fn conflict(table: &impl TableColumns, mapping: &Mapping) -> Option<String> {
    if mapping.is_bytewise {
        return None;
    }
    table.attributes().into_iter().find_map(|attribute| {
        let name = &attribute.column.name;
        let is_key = mapping.key.columns.iter().any(|(key, _)| key == name);
        let declared = table.declared_collation(attribute.column_index);
        let difference = match declared {
            Some(collation) => format!("has the collation \"{collation}\""),
            None if is_key && attribute.column.kind == ColumnType::Citext => {
                "is a citext in the key".into()
            }
            None => return None,
        };
        let readers = mapping.fields.iter().filter(|field| {
            field.origins.iter().any(|origin| mapping.column(origin.column).name == *name)
        });
        let mut keywords = readers.clone().filter(|field| field.kind == FieldType::Keyword);
        let place = match keywords.find(|field| !field.options.is_bytewise) {
            Some(field) => format!("the mapping of [{}]", field.name),
            None if is_key && readers.clone().all(|it| !it.options.is_bytewise) => {
                "[mappings]".into()
            }
            None => return None,
        };
        Some(format!(
            "column [{name}] {difference}, but an index compares bytes; to accept that, add \
             \"collation\": \"C\" to {place}, or infer a mapping from the body \
             {{\"mappings\": {{\"collation\": \"C\"}}}}"
        ))
    })
}

/// The body of an index from before collations were checked, which goes on comparing bytes.
pub fn accept_bytewise(body: &str) -> String {
    let mut body: Value = serde_json::from_str(body).expect("an index was built from it");
    body["mappings"]["collation"] = "C".into();
    body.to_string()
}
