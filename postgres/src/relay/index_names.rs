//! Which table each name means over HTTP, among all the server's databases.
//!
//! A build refuses a name that is taken. But two indexes can still come to have one name, as when a
//! database is renamed. The one with the stronger claim then has it.
//!
//! For a pin or a token, a name goes on meaning the table that it meant when that was opened.

use std::collections::BTreeMap;
use std::time::Instant;

use super::catalogues::CatalogueCopy;
use crate::index_name::Naming;
use crate::pg::{DatabaseId, ServerTable};
use crate::settings;

#[derive(Default)]
pub struct IndexNames {
    /// The claims to each name, strongest first.
    claims: BTreeMap<String, Vec<(Claim, ServerTable)>>,
    /// When each name stopped meaning a table, in that order.
    former: Vec<(Instant, String, ServerTable)>,
}

/// The lesser is the stronger.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    is_outside_default_database: bool,
    is_unbuilt: bool,
    is_derived: bool,
}

impl IndexNames {
    /// Takes in a database's copy, which is `None` if it has been dropped.
    pub fn follow(&mut self, database: DatabaseId, copy: Option<&CatalogueCopy>) {
        let own = self.iter().filter_map(|(name, table)| {
            table.filter(|it| it.database == database).map(|table| (name.clone(), table))
        });
        let before: Vec<_> = own.collect();
        self.replace_claims(database, copy);
        for (name, table) in before {
            if self.tables(&name).next() != Some(table) {
                self.former.push((Instant::now(), name, table));
            }
        }
    }

    /// The names that have changed their meaning since `then`, with the tables that they meant.
    pub fn changed_since(&self, then: Instant) -> BTreeMap<&String, ServerTable> {
        let later = self.former.iter().rev().take_while(|(until, ..)| *until >= then);
        // Of several for one name, the map keeps the last, which is the earliest.
        later.map(|(_, name, table)| (name, *table)).collect()
    }

    pub fn forget_before(&mut self, oldest: Instant) {
        self.former.retain(|(until, ..)| *until >= oldest);
    }

    fn replace_claims(&mut self, database: DatabaseId, copy: Option<&CatalogueCopy>) {
        self.claims.retain(|_, claims| {
            claims.retain(|(_, table)| table.database != database);
            !claims.is_empty()
        });
        let Some(copy) = copy else { return };
        let is_outside_default_database = copy.database.name != settings::database();
        for (&table, row) in copy.rows.iter().flatten() {
            let claim = Claim {
                is_outside_default_database,
                is_unbuilt: row.generation.is_none(),
                is_derived: row.name.naming != Naming::Setting,
            };
            let claims = self.claims.entry(row.name.in_database(&copy.database.name)).or_default();
            claims.push((claim, ServerTable { database, table }));
            claims.sort_unstable();
        }
    }

    /// Each name with its table. That is `None` if two have equal claims, so that neither answers for
    /// the other.
    pub fn iter(&self) -> impl Iterator<Item = (&String, Option<ServerTable>)> {
        self.claims.iter().map(|(name, claims)| match claims[..] {
            [(first, _), (second, _), ..] if first == second => (name, None),
            _ => (name, claims.first().map(|(_, table)| *table)),
        })
    }

    /// The tables that claim a name.
    pub fn tables(&self, name: &str) -> impl Iterator<Item = ServerTable> {
        self.claims.get(name).into_iter().flatten().map(|(_, table)| *table)
    }
}
