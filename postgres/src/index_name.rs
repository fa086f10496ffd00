//! What an index is called over HTTP. In SQL it is known by its table.

use snapdex_relay::definition::{IndexName, Naming};

use crate::settings;

/// The name over HTTP, while the index's database has this name.
pub fn in_database(name: &IndexName, database: &str) -> String {
    if name.naming == Naming::Setting { name.text.clone() } else { qualify(database, &name.text) }
}

/// Puts a database's name before `name`, unless it is `snapdex.database`.
pub fn qualify(database: &str, name: &str) -> String {
    if database == settings::database() { name.into() } else { format!("{database}.{name}") }
}
