//! What a token must know of its transaction's changes to indexes, which the relay cannot see yet.

use snapdex_mvcc::{Generation, Position};
use snapdex_protocol::to_database::IndexCatalogueEntry;

use super::index_changes::IndexChanges;
use crate::catalogue::{self, CatalogueRow};
use crate::index_name::{in_database, qualify};
use crate::pg::{Snapshot, is_database_bytewise, transaction};

/// The entries of the indexes that the transaction has built or altered, and the committed generations
/// that it has dropped or altered. The `refused` generations cannot answer at `snapshot`. They are listed
/// all the same, so that no alias or pattern passes over them.
pub fn at(
    snapshot: &Snapshot,
    changes: &IndexChanges,
    refused: &[Generation],
) -> (Vec<IndexCatalogueEntry>, Vec<Generation>) {
    let mut entries = Vec::new();
    let mut drops = Vec::from_iter(changes.retired());
    if !changes.has_any() && refused.is_empty() {
        return (entries, drops);
    }
    let database = transaction::database_name();
    let pg_snapshot = snapshot.to_pg_snapshot();
    for CatalogueRow { table, definition, descriptor, .. } in catalogue::read(&Snapshot::latest()) {
        let Some(descriptor) = descriptor.filter(|it| !drops.contains(&it.generation)) else {
            continue;
        };
        let generation = descriptor.generation;
        let built = changes.built().find(|it| it.generation == generation);
        let is_refused = refused.contains(&generation);
        match built {
            Some(_) => {}
            None if is_refused || descriptor.is_locked() => drops.push(generation),
            None => continue,
        }
        let answers = built.map_or(Some(None), |it| it.answers(&pg_snapshot, snapshot.cid()));
        entries.push(IndexCatalogueEntry {
            name: in_database(&definition.name, &database),
            aliases: definition.aliases.iter().map(|alias| qualify(&database, alias)).collect(),
            generation,
            since: Position(if answers.is_some() && !is_refused { 0 } else { u64::MAX }),
            instead: answers.flatten().cloned().map(Box::new),
            rewind_refusal: built.and_then(|it| it.rewind_refusal.clone()).map(Box::new),
            has_row_security: table.has_row_security(),
            text_order: descriptor.identity.text_order(is_database_bytewise()),
        });
    }
    (entries, drops)
}
