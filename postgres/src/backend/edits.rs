//! The indexes that a transaction has built or dropped, which nobody else knows of yet.

use snapdex_mvcc::{Generation, Snapshot};

use crate::pg::transaction::{self, Subtransaction};
use crate::pg::{self, Cid, Lock, Storage, TableId};
use crate::xid::PgSnapshot;

#[derive(Default)]
pub struct Edits {
    /// In the order in which they were made.
    edits: Vec<Edit>,
    /// Every generation that it has made, finished or not.
    begun: Vec<(Subtransaction, Generation)>,
    replacements: Vec<Replacement>,
    moves: Vec<Move>,
    /// The first subtransaction that changed the catalogue in some other way.
    other: Option<Subtransaction>,
}

/// A command has truncated or rewritten a table, or is about to.
struct Replacement {
    subtransaction: Subtransaction,
    table: TableId,
    /// How many commands were running, that one included.
    command_depth: usize,
    /// Where its index followed, if it has. That can be rolled back while the command goes on.
    settled_in: Option<Subtransaction>,
}

/// A command such as `VACUUM FULL` has copied a table's rows, unchanged, to other storage.
struct Move {
    subtransaction: Subtransaction,
    table: TableId,
    from: Storage,
    to: Storage,
}

pub struct Edit {
    subtransaction: Subtransaction,
    pub table: TableId,
    /// What served the table before. It hears no more of this transaction.
    pub retired: Option<Generation>,
    /// What serves it now.
    pub built: Option<Built>,
}

/// A generation whose base the transaction has sent.
pub struct Built {
    pub generation: Generation,
    pub name: String,
    /// The command that put it in the catalogue.
    pub cid: Cid,
    /// The snapshot that was scanned.
    pub scanned: PgSnapshot,
    /// The base, if the transaction's own snapshot is older but shows the same rows.
    pub in_place_of_own: Option<Snapshot>,
}

impl Edits {
    pub fn note_begun(&mut self, generation: Generation) {
        self.begun.push((transaction::subtransaction(), generation));
    }

    pub fn note(&mut self, table: TableId, retired: Option<Generation>, built: Option<Built>) {
        self.edits.push(Edit {
            subtransaction: transaction::subtransaction(),
            table,
            retired,
            built,
        });
    }

    pub fn note_replaced(&mut self, table: TableId) {
        let subtransaction = transaction::subtransaction();
        let command_depth = pg::command_depth();
        self.replacements.push(Replacement {
            subtransaction,
            table,
            command_depth,
            settled_in: None,
        });
    }

    /// Forgets the replacements that will never happen, or whose commands have ended. While
    /// `TRUNCATE` waited for its lock, the table may have lost its index or its name. In the second
    /// case it is left unlocked, so call this before any other command can lock it again.
    pub fn forget_abandoned_replacements(&mut self) {
        self.replacements.retain(|it| {
            it.command_depth <= pg::command_depth() && it.table.is_locked(Lock::Exclusive)
        });
    }

    /// Notes that the table's index has followed, or need not.
    pub fn settle(&mut self, table: TableId) {
        for replacement in self.replacements.iter_mut().filter(|it| it.table == table) {
            replacement.settled_in.get_or_insert_with(transaction::subtransaction);
        }
    }

    /// The truncated or rewritten tables whose indexes are yet to follow.
    pub fn replaced(&self) -> impl Iterator<Item = TableId> {
        let unsettled = self.replacements.iter().filter(|it| it.settled_in.is_none());
        unsettled.map(|it| it.table).filter(|table| table.is_locked(Lock::Exclusive))
    }

    pub fn note_moved(&mut self, table: TableId, from: Storage, to: Storage) {
        self.moves.push(Move { subtransaction: transaction::subtransaction(), table, from, to });
    }

    pub fn has_moves(&self) -> bool {
        !self.moves.is_empty()
    }

    pub fn has_moved(&self, table: TableId) -> bool {
        self.moves.iter().any(|it| it.table == table)
    }

    /// Where the rows are now that were in `storage`. A move from any other storage does not
    /// count, since the table had then been rewritten without its index.
    pub fn follow_moves(&self, table: TableId, storage: Storage) -> Storage {
        let moves = self.moves.iter().filter(|it| it.table == table);
        moves.fold(storage, |storage, it| if it.from == storage { it.to } else { storage })
    }

    pub fn note_other(&mut self) {
        self.other.get_or_insert_with(transaction::subtransaction);
    }

    pub fn are_made(&self) -> bool {
        self.other.is_some() || !self.edits.is_empty()
    }

    /// Forgets what a subtransaction did, and returns the generations that it made.
    pub fn roll_back(&mut self, subtransaction: Subtransaction) -> Vec<Generation> {
        self.replacements.retain(|it| it.subtransaction < subtransaction);
        for replacement in &mut self.replacements {
            replacement.settled_in.take_if(|within| *within >= subtransaction);
        }
        self.other.take_if(|within| *within >= subtransaction);
        self.moves.retain(|it| it.subtransaction < subtransaction);
        self.edits.retain(|edit| edit.subtransaction < subtransaction);
        let undone = self.begun.extract_if(.., |(within, _)| *within >= subtransaction);
        undone.map(|(_, generation)| generation).collect()
    }

    /// The last edit of a table's index.
    pub fn of(&self, table: TableId) -> Option<&Edit> {
        self.edits.iter().rfind(|edit| edit.table == table)
    }

    pub fn retired(&self) -> impl Iterator<Item = Generation> {
        self.edits.iter().filter_map(|edit| edit.retired)
    }

    /// The generations that serve it alone.
    pub fn built(&self) -> impl Iterator<Item = &Built> {
        let built = self.edits.iter().filter_map(|edit| edit.built.as_ref());
        built.filter(|built| self.retired().all(|retired| retired != built.generation))
    }
}

impl Built {
    /// Whether it shows what a snapshot at `cid` sees. If so, what to search at in that one's
    /// place.
    pub fn answers(&self, seen: &PgSnapshot, cid: Cid) -> Option<Option<&Snapshot>> {
        if cid <= self.cid {
            None
        } else if seen.covers(&self.scanned) {
            Some(None)
        } else {
            self.in_place_of_own.as_ref().map(Some)
        }
    }
}
