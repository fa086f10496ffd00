//! What an index is called over HTTP. In SQL it is known by its table.

use serde::{Deserialize, Serialize};

use crate::settings;

/// Where an index's name comes from.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Naming {
    Table,
    /// `SCHEMA.TABLE`, because an index in another schema had the table's name.
    SchemaAndTable,
    /// `settings.index_name`. It is the only kind that never has its database's name before it.
    Setting,
    /// `settings.index_name`, in a copy of a database whose original has that name.
    SettingOfCopy,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexName {
    /// The name without its database's.
    pub text: String,
    pub naming: Naming,
}

impl IndexName {
    /// The name over HTTP, while the index's database has this name.
    pub fn in_database(&self, database: &str) -> String {
        if self.naming == Naming::Setting {
            self.text.clone()
        } else {
            qualify(database, &self.text)
        }
    }
}

/// Puts a database's name before `name`, unless it is `snapdex.database`.
pub fn qualify(database: &str, name: &str) -> String {
    if database == settings::database() { name.into() } else { format!("{database}.{name}") }
}
