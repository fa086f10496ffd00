//! What a database keeps of an index, apart from the generation that serves it.
//!
//! That is a body whose mapping has been inferred already, and a [`StoredDefinition`]. Both are JSON,
//! so they outlive every binary format, and both are the same whether the index is live, stale or yet
//! to be built. Only a successful build, or DDL that is followed, changes them.

use serde::{Deserialize, Serialize};
use snapdex_query::rename_column;
use snapdex_schema::{ErrorKind, IndexDefinition, Result};

/// Where an index's name comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Naming {
    /// It is its table's.
    Table,
    /// `SCHEMA.TABLE`, because an index in another schema had the table's name.
    SchemaAndTable,
    /// `settings.index_name`. It is the only kind that never has its database's name before it.
    Setting,
    /// `settings.index_name`, in a copy of a database whose original has that name.
    SettingOfCopy,
}

/// What an index is called over HTTP. In SQL it is known by its table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexName {
    /// The name without its database's.
    pub text: String,
    /// Where it comes from.
    pub naming: Naming,
}

/// All of an index's definition but its body, which can be megabytes long and is seldom needed.
///
/// Dumps have it, so a member that is added needs a default.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredDefinition {
    /// Its name.
    pub name: IndexName,
    /// Its aliases, without its database's name.
    pub aliases: Vec<String>,
    /// The names of the key's columns, the routing column and the mapped ones, sorted. It is empty
    /// only if they are not known.
    pub columns: Vec<String>,
    /// Whether its table has row-level security, or had when it was dumped.
    pub has_row_security: bool,
}

impl StoredDefinition {
    /// What is kept of an index that has just been built.
    pub fn new(name: IndexName, built: &IndexDefinition, has_row_security: bool) -> Self {
        let key = built.mapping.key.columns.iter().map(|(name, _)| name);
        let mut columns = Vec::from_iter(key.chain(named_columns(built)).cloned());
        columns.sort_unstable();
        columns.dedup();
        StoredDefinition { name, aliases: built.aliases.clone(), columns, has_row_security }
    }

    /// Whether the index reads the column with this name.
    pub fn reads(&self, column: &str) -> bool {
        self.columns.iter().any(|it| it == column)
    }

    /// Follows columns from their former to their present names, all at once, and returns the body
    /// that has those. Columns that the index does not read are ignored.
    pub fn rename_columns(&mut self, body: &str, renamed: &[(&str, &str)]) -> Result<String> {
        let renamed = renamed.iter().filter(|(old, new)| old != new && self.reads(old)).enumerate();
        // Columns may have swapped names, so each first gets one that is too long for any column.
        let spare = |place: usize| format!("c{place:064}");
        let away = renamed.clone().map(|(place, (old, _))| (old.to_string(), spare(place)));
        let back = renamed.map(|(place, (_, new))| (spare(place), new.to_string()));
        let mut body = body.to_owned();
        let mut columns = self.columns.clone();
        for (old, new) in away.chain(back) {
            body = rename_column(&body, &columns, &old, &new)?;
            columns.retain(|it| *it != old);
            columns.push(new);
        }
        columns.sort_unstable();
        self.columns = columns;
        Ok(body)
    }

    /// Fails if the stored body, which now means `found`, has come to name a column that it did not.
    /// That happens when a column gets the name of a field that only `copy_to` filled.
    pub fn expect_no_new_columns(&self, found: &IndexDefinition) -> Result<()> {
        self.expect_to_read(named_columns(found))
    }

    /// The same for a body that keeps only the stored one's fields, and may have another routing column.
    pub fn expect_no_new_fields(&self, found: &IndexDefinition) -> Result<()> {
        self.expect_to_read(found.mapping.columns.iter().map(|it| &it.name))
    }

    fn expect_to_read<'a>(&self, mut columns: impl Iterator<Item = &'a String>) -> Result<()> {
        match columns.find(|it| !self.columns.is_empty() && !self.reads(it)) {
            Some(column) => Err(ErrorKind::Invalid.because(format!(
                "the column [{column}] has the name of a field, but was never mapped; rename it, or \
                 give snapdex.rebuild_index a body with mappings"
            ))),
            None => Ok(()),
        }
    }

    /// Whether this index keeps another from being called `name`. A name that `is_new` to that one
    /// must not be an alias either, whose clients would then get another table's rows.
    pub fn keeps_from(&self, name: &str, is_new: bool) -> bool {
        self.name.text == name || (is_new && self.aliases.iter().any(|it| it == name))
    }
}

/// The columns that a definition's body names.
fn named_columns(definition: &IndexDefinition) -> impl Iterator<Item = &String> {
    definition.mapping.columns.iter().map(|it| &it.name).chain(&definition.routing_column)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use snapdex_query::parse_definition;
    use snapdex_schema::{Column, ColumnType};

    use super::*;

    fn parse(columns: &[&str], body: &str) -> IndexDefinition {
        let columns = ["id"].iter().chain(columns).map(|&it| Column::new(it, ColumnType::Text));
        parse_definition("t", &["id"], &Vec::from_iter(columns), body).unwrap()
    }

    fn stored(columns: &[&str], body: &str) -> StoredDefinition {
        let name = IndexName { text: "t".into(), naming: Naming::Table };
        StoredDefinition::new(name, &parse(columns, body), false)
    }

    /// The columns that `source` hides once `name` and `email` are called `now`.
    fn hidden_after(source: &Value, now: [&str; 2]) -> Vec<String> {
        let properties = json!({"name": {"type": "text"}, "email": {"type": "keyword"}});
        let body = json!({"mappings": {"_source": source, "properties": properties}}).to_string();
        let renamed = [("name", now[0]), ("email", now[1])];
        let body = stored(&["name", "email"], &body).rename_columns(&body, &renamed).unwrap();
        let mapping = parse(&now, &body).mapping;
        mapping.hidden_columns.iter().map(|&id| mapping.column(id).name.clone()).collect()
    }

    #[test]
    fn a_rename_changes_nothing_about_which_columns_are_hidden() {
        let sources = [
            json!({"excludes": ["email"]}),
            json!({"excludes": "email"}),
            json!({"excludes": ["e*", "title"]}),
            json!({"includes": ["name"]}),
            json!({"includes": ["n*", "contact"]}),
            json!({"includes": "*a*", "excludes": "*l"}),
        ];
        let names = [["name", "contact"], ["title", "email"], ["email", "name"], ["e", "n"]];
        for source in &sources {
            for now in names {
                assert_eq!(hidden_after(source, now), [now[1]], "{source} with {now:?}");
            }
        }
    }

    #[test]
    fn a_column_cannot_enter_by_the_name_of_a_copied_field() {
        let body = r#"{"settings": {"routing_column": "tenant"}, "mappings": {"properties": {
            "name": {"type": "text", "copy_to": "all"}, "all": {"type": "text"}}}}"#;
        let mut definition = stored(&["name", "tenant"], body);
        assert!(definition.expect_no_new_columns(&parse(&["name", "tenant", "x"], body)).is_ok());
        assert!(
            definition.expect_no_new_columns(&parse(&["name", "tenant", "all"], body)).is_err()
        );
        assert!(definition.rename_columns(body, &[("tenant", "all")]).is_err());
        assert_eq!(definition.rename_columns(body, &[("all", "other")]).unwrap(), body);
    }
}
