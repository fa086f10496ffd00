//! A transaction's uncommitted changes to indexes: builds, drops, table rewrites and moves.

use std::collections::BTreeSet;

use snapdex_mvcc::{Command, Generation, Snapshot};
use snapdex_schema::Error;

use super::partition_changes::PartitionChanges;
use crate::catalogue::IndexDescriptor;
use crate::pg::transaction::{self, Subtransaction};
use crate::pg::{self, CommandId, LockMode, Partitions, TableId, TableIdentity, TableStorage};
use crate::xid::PgSnapshot;

#[derive(Default)]
pub struct IndexChanges {
    /// In the order in which they were made.
    index_changes: Vec<IndexChange>,
    /// Every generation that it has made, finished or not.
    begun: Vec<(Subtransaction, Generation)>,
    replacements: Vec<TableRewrite>,
    moves: Vec<TableStorageMove>,
    pub partitions: PartitionChanges,
    /// The first subtransaction that changed the catalogue in some other way.
    other: Option<Subtransaction>,
}

/// A command has truncated or rewritten a table, or is about to.
struct TableRewrite {
    subtransaction: Subtransaction,
    table: TableId,
    /// The table itself, or a view that reads it.
    indexed: TableId,
    /// How many commands were running, that one included.
    command_depth: usize,
    /// The subtransaction that rebuilt the index, if any. It can be rolled back while the command
    /// goes on.
    settled_in: Option<Subtransaction>,
}

/// A command such as `VACUUM FULL` has copied a table's rows, unchanged, to other storage.
struct TableStorageMove {
    subtransaction: Subtransaction,
    table: TableId,
    from: TableStorage,
    to: TableStorage,
}

pub struct IndexChange {
    subtransaction: Subtransaction,
    pub table: TableId,
    /// The generation that served the table before. It gets no more of this transaction's changes.
    pub retired: Option<Generation>,
    /// The generation that serves the table now.
    pub built: Option<BuiltGeneration>,
}

/// A generation whose backfill the transaction has sent.
pub struct BuiltGeneration {
    pub generation: Generation,
    pub name: String,
    /// The command that put it in the catalogue.
    pub cid: CommandId,
    /// The snapshot that was scanned.
    pub scanned: PgSnapshot,
    /// It is there if the transaction's own snapshot is older, and can be searched all the same.
    pub rewind: Option<Rewind>,
    /// Why that snapshot cannot be searched, if a rewind was tried.
    pub rewind_refusal: Option<Error>,
}

/// How a REPEATABLE READ builder searches at its own snapshot, which is older than the backfill.
pub struct Rewind {
    pub own: PgSnapshot,
    /// The snapshot to search at instead.
    pub backfill: Snapshot,
    /// The command whose changes turn the rows of `backfill` into those of `own`.
    pub command: Command,
}

impl IndexChanges {
    pub fn record_begun(&mut self, generation: Generation) {
        self.begun.push((transaction::subtransaction(), generation));
    }

    pub fn record(
        &mut self,
        table: TableId,
        retired: Option<Generation>,
        built: Option<BuiltGeneration>,
    ) {
        table.keep_locks();
        self.index_changes.push(IndexChange {
            subtransaction: transaction::subtransaction(),
            table,
            retired,
            built,
        });
    }

    pub fn record_replaced(&mut self, table: TableId, indexed: TableId) {
        let subtransaction = transaction::subtransaction();
        let command_depth = pg::command_depth();
        self.replacements.push(TableRewrite {
            subtransaction,
            table,
            indexed,
            command_depth,
            settled_in: None,
        });
    }

    /// Forgets the replacements that will never happen, or whose commands have ended. While
    /// `TRUNCATE` waited for its lock, the table may have lost its index or its name. In the second
    /// case it is left unlocked, so call this before any other command can lock it again.
    pub fn forget_abandoned_replacements(&mut self) {
        self.replacements.retain(|it| {
            it.command_depth <= pg::command_depth() && it.table.is_locked(LockMode::Exclusive)
        });
    }

    /// Records that the index of a table or a view has been rebuilt, or does not need to be. Returns the
    /// replaced tables that awaited this.
    pub fn settle(&mut self, indexed: TableId) -> Vec<TableId> {
        let mut tables = Vec::new();
        for it in self.replacements.iter_mut().filter(|it| it.indexed == indexed) {
            // An outer command has yet to replace its own table of the view.
            if it.table == indexed || it.is_by_innermost_command() {
                tables.extend(it.is_pending().then_some(it.table));
                it.settled_in.get_or_insert_with(transaction::subtransaction);
            }
        }
        tables
    }

    /// The truncated or rewritten tables whose indexes have not been rebuilt yet, and their views.
    pub fn replaced(&self) -> impl Iterator<Item = TableId> {
        self.replacements.iter().filter(|it| it.is_pending()).flat_map(|it| [it.table, it.indexed])
    }

    /// Those of the views whose tables the innermost command has replaced.
    pub fn replaced_views(&self) -> BTreeSet<TableId> {
        let own =
            self.replacements.iter().filter(|it| it.is_pending() && it.is_by_innermost_command());
        own.filter(|it| it.indexed != it.table).map(|it| it.indexed).collect()
    }

    /// Whether the table or the view is [replaced](Self::replaced), or a partition of one that is.
    pub fn is_replaced(&self, table: TableId) -> bool {
        self.replaced().any(|it| it == table.root())
    }

    pub fn record_moved(&mut self, table: TableId, from: TableStorage, to: TableStorage) {
        table.keep_locks();
        self.moves.push(TableStorageMove {
            subtransaction: transaction::subtransaction(),
            table,
            from,
            to,
        });
    }

    pub fn has_moves(&self) -> bool {
        !self.moves.is_empty()
    }

    pub fn has_moved(&self, table: TableId) -> bool {
        self.moves.iter().any(|it| it.table == table)
    }

    /// Where the rows are now that were in `storage`. A move from any other storage does not
    /// count, since the table had then been rewritten without its index.
    pub fn follow_moves(&self, table: TableId, storage: TableStorage) -> TableStorage {
        let moves = self.moves.iter().filter(|it| it.table == table);
        moves.fold(storage, |storage, it| if it.from == storage { it.to } else { storage })
    }

    /// The identity that an index has recorded, with the moves that this transaction has made.
    pub fn expected_identity(&self, index: &IndexDescriptor) -> TableIdentity {
        let mut identity = index.identity.clone();
        for (table, storage) in identity.storages_mut(index.table) {
            *storage = self.follow_moves(table, *storage);
        }
        identity
    }

    /// The partitions that an index has recorded, with what this transaction has done to them.
    pub fn expected_partitions(&self, index: &IndexDescriptor) -> Partitions {
        let mut partitions = index.partitions.clone();
        self.partitions.apply(index.generation, &mut partitions);
        for (&id, partition) in &mut partitions {
            partition.storage = partition.storage.map(|storage| self.follow_moves(id, storage));
        }
        partitions
    }

    pub fn record_other(&mut self) {
        self.other.get_or_insert_with(transaction::subtransaction);
    }

    pub fn has_any(&self) -> bool {
        self.other.is_some() || !self.index_changes.is_empty() || self.partitions.has_any()
    }

    /// Whether any of them gives an index other rows, as a truncation or a detach does.
    pub fn change_rows(&self) -> bool {
        self.index_changes.iter().any(|it| it.built.is_some()) || self.partitions.has_any()
    }

    /// Forgets what a subtransaction did, and returns the generations that it made.
    pub fn roll_back(&mut self, subtransaction: Subtransaction) -> Vec<Generation> {
        self.replacements.retain(|it| it.subtransaction < subtransaction);
        for replacement in &mut self.replacements {
            replacement.settled_in.take_if(|within| *within >= subtransaction);
        }
        self.other.take_if(|within| *within >= subtransaction);
        self.partitions.roll_back(subtransaction);
        self.moves.retain(|it| it.subtransaction < subtransaction);
        self.index_changes.retain(|edit| edit.subtransaction < subtransaction);
        let undone = self.begun.extract_if(.., |(within, _)| *within >= subtransaction);
        undone.map(|(_, generation)| generation).collect()
    }

    /// The last edit of a table's index.
    pub fn of(&self, table: TableId) -> Option<&IndexChange> {
        self.index_changes.iter().rfind(|edit| edit.table == table)
    }

    pub fn retired(&self) -> impl Iterator<Item = Generation> {
        self.index_changes.iter().filter_map(|edit| edit.retired)
    }

    pub fn rewinds(&self) -> impl Iterator<Item = &Rewind> {
        self.built().filter_map(|built| built.rewind.as_ref())
    }

    /// The generations that this transaction has built and not dropped. Only it can search them.
    pub fn built(&self) -> impl Iterator<Item = &BuiltGeneration> {
        let built = self.index_changes.iter().filter_map(|edit| edit.built.as_ref());
        built.filter(|built| self.retired().all(|retired| retired != built.generation))
    }
}

impl TableRewrite {
    fn is_pending(&self) -> bool {
        self.settled_in.is_none() && self.table.is_locked(LockMode::Exclusive)
    }

    fn is_by_innermost_command(&self) -> bool {
        self.command_depth >= pg::command_depth()
    }
}

impl BuiltGeneration {
    /// Returns `None` if the generation cannot answer for this snapshot. Otherwise the inner value
    /// is the snapshot to search at instead, if one is needed.
    pub fn answers(&self, pg_snapshot: &PgSnapshot, cid: CommandId) -> Option<Option<&Snapshot>> {
        if cid <= self.cid {
            None
        } else if pg_snapshot.covers(&self.scanned) {
            Some(None)
        } else {
            let rewind = self.rewind.as_ref().filter(|rewind| rewind.own == *pg_snapshot);
            rewind.map(|rewind| Some(&rewind.backfill))
        }
    }
}
