//! Which table each name means over HTTP, among all the server's databases.
//!
//! A build refuses a name that is taken. But two indexes can still come to have one name, as when a
//! database is renamed or restored. The one with the stronger claim then has it.

use std::collections::BTreeMap;

use snapdex_relay::definition::Naming;

use super::listings::Listings;
use crate::index_name::{in_database, qualify};
use crate::pg::ServerTable;
use crate::settings;

#[derive(Default)]
pub struct IndexNames {
    /// The claims to each name, strongest first.
    claims: BTreeMap<String, Vec<(Claim, ServerTable)>>,
}

/// The lesser is the stronger.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    is_borrowed: bool,
    is_outside_default_database: bool,
    is_unbuilt: bool,
    is_derived: bool,
}

impl IndexNames {
    pub fn of(listings: &Listings) -> IndexNames {
        let default_database = settings::database();
        let mut all = Vec::new();
        for (&database, listing) in listings {
            for (&table, index) in &listing.indexes {
                let claim = Claim {
                    is_borrowed: index.has_borrowed_name,
                    is_outside_default_database: listing.name != default_database,
                    is_unbuilt: index.is_unbuilt,
                    is_derived: index.name.naming != Naming::Setting,
                };
                all.push((claim, ServerTable { database, table }, &index.name, &listing.name));
            }
        }
        all.sort_unstable_by_key(|&(claim, table, ..)| (claim, table));
        let mut claims = BTreeMap::<String, Vec<(Claim, ServerTable)>>::new();
        for (claim, table, name, database) in all {
            let wanted = in_database(name, database);
            // A restored index whose `index_name` is taken will be built as a copy's.
            let is_taken = claims.get(&wanted).is_some_and(|others| others[0].0 < claim);
            let name =
                if claim.is_unbuilt && is_taken { qualify(database, &name.text) } else { wanted };
            claims.entry(name).or_default().push((claim, table));
        }
        IndexNames { claims }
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

    /// The name that each table claims.
    pub fn by_table(&self) -> BTreeMap<ServerTable, &String> {
        let claimants = |name| self.tables(String::as_str(name)).map(move |table| (table, name));
        self.claims.keys().flat_map(claimants).collect()
    }
}
