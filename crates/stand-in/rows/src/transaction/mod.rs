//! Transactions: snapshots, commands and savepoints.
//!
//! A transaction shares nothing with others except its locks. So dropping a transaction aborts it,
//! and a savepoint is only a command number and a count of locks.

mod growth;
mod tables;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;

pub use self::growth::TableGrowth;
pub use self::tables::check_relation_count;
pub use self::writes::{InsertOutcome, OnConflict, RowLockOutcome};
use crate::catalogue::CatalogueChange;
use crate::commit::write_cost;
use crate::commit_record::{CommitRecordBuilder, CommitRecordOperation};
use crate::locks::{HeldLocks, LockOwner};
use crate::snapshot::SnapshotScope;
use crate::write_set::WriteSet;
use crate::{
    CommandId, CommitRecord, Database, Position, Result, RowChange, Snapshot, SqlState, Table,
    TableId, TableView,
};

/// The approximate memory for a lock, in the lock table and in its holder's list.
const LOCK_BYTES: usize = 192;
/// The size of a change includes the locks on its row and its key.
const LOCKS_PER_CHANGE: usize = 2;

/// An isolation level, as in PostgreSQL.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    /// Each statement has a snapshot of its own.
    #[default]
    ReadCommitted,
    /// All statements use the first statement's snapshot.
    RepeatableRead,
}

/// A point to roll back to, any number of times. Releasing a savepoint needs no call.
#[derive(Clone, Copy, Debug)]
pub struct Savepoint {
    first_command: CommandId,
    locks: usize,
}

/// One transaction. Dropping it discards its writes and frees its locks.
///
/// Every future that it returns may be dropped while it waits.
pub struct Transaction {
    database: Database,
    owner: Arc<str>,
    isolation: Isolation,
    snapshot: Option<Snapshot>,
    has_begun: bool,
    command: CommandId,
    definitions: Vec<(CommandId, String, CatalogueChange)>,
    /// For each table's name, where its changes are in `definitions`.
    definitions_by_table: BTreeMap<String, Vec<usize>>,
    /// The memory that `definitions` use.
    definition_bytes: usize,
    writes: BTreeMap<TableId, (Table, Arc<RwLock<WriteSet>>)>,
    locks: HeldLocks,
}

impl Savepoint {
    /// The first command that a rollback to it undoes.
    pub fn first_command(self) -> CommandId {
        self.first_command
    }
}

impl Transaction {
    /// Begins at READ COMMITTED. `owner` describes the holder of its snapshots to operators.
    pub fn begin(database: &Database, owner: impl Into<Arc<str>>) -> Transaction {
        Transaction {
            database: database.clone(),
            owner: owner.into(),
            isolation: Isolation::default(),
            snapshot: None,
            has_begun: false,
            command: CommandId(0),
            definitions: Vec::new(),
            definitions_by_table: BTreeMap::new(),
            definition_bytes: 0,
            writes: BTreeMap::new(),
            locks: database.new_locks(),
        }
    }

    /// The transaction's id in the results of [`Database::blockers`].
    pub fn lock_owner(&self) -> LockOwner {
        self.locks.owner()
    }

    /// How long it has waited for other transactions' locks so far.
    pub fn lock_wait(&self) -> Duration {
        self.locks.waited()
    }

    /// Makes any later wait for a lock fail with 55P03 after this time.
    pub fn set_lock_timeout(&mut self, timeout: Option<Duration>) {
        self.locks.timeout = timeout;
    }

    /// Its isolation level.
    pub fn isolation(&self) -> Isolation {
        self.isolation
    }

    /// `SET TRANSACTION ISOLATION LEVEL`.
    pub fn set_isolation(&mut self, isolation: Isolation) -> Result<()> {
        if self.has_begun && isolation != self.isolation {
            return Err(SqlState::ACTIVE_SQL_TRANSACTION
                .because("SET TRANSACTION ISOLATION LEVEL must be called before any query"));
        }
        self.isolation = isolation;
        Ok(())
    }

    /// `SET TRANSACTION SNAPSHOT`.
    pub fn import_snapshot(&mut self, snapshot: &Snapshot) -> Result<()> {
        self.may_import_snapshot()?;
        self.snapshot = Some(self.database.snapshot_at(snapshot.position(), self.owner.clone()));
        self.has_begun = true;
        Ok(())
    }

    /// Whether [`import_snapshot`](Self::import_snapshot) would succeed.
    pub fn may_import_snapshot(&self) -> Result<()> {
        if self.has_begun {
            return Err(SqlState::ACTIVE_SQL_TRANSACTION
                .because("SET TRANSACTION SNAPSHOT must be called before any query"));
        }
        if self.isolation == Isolation::ReadCommitted {
            return Err(SqlState::FEATURE_NOT_SUPPORTED.because(
                "a snapshot-importing transaction must have isolation level REPEATABLE READ",
            ));
        }
        Ok(())
    }

    /// Whether the next statement will take a new snapshot.
    pub fn needs_snapshot(&self) -> bool {
        self.isolation == Isolation::ReadCommitted || self.snapshot.is_none()
    }

    /// Starts a statement: takes a snapshot if the level calls for one, and a new command number.
    pub fn begin_statement(&mut self) -> Result<()> {
        if self.command.0 >= u32::MAX - 2 {
            return Err(SqlState::PROGRAM_LIMIT_EXCEEDED
                .because("cannot have more than 2^32-3 commands in a transaction"));
        }
        self.command.0 += 1;
        self.has_begun = true;
        if self.needs_snapshot() {
            self.take_snapshot();
        }
        Ok(())
    }

    /// Closes a READ COMMITTED statement's snapshot, so that an idle transaction pins nothing.
    pub fn end_statement(&mut self) {
        if self.isolation == Isolation::ReadCommitted {
            self.snapshot = None;
        }
    }

    /// The number of the statement that is running, or that ran last.
    pub fn command(&self) -> CommandId {
        self.command
    }

    /// The running statement's snapshot. Between READ COMMITTED statements, it returns a new one.
    pub fn snapshot(&self) -> Snapshot {
        self.snapshot.clone().unwrap_or_else(|| self.database.snapshot(self.owner.clone()))
    }

    /// `table` as the running statement sees it.
    pub fn view(&self, table: &Table) -> TableView {
        let own = self.writes.get(&table.id()).map(|(_, own)| (own.clone(), self.command));
        TableView::new(table.clone(), self.snapshot(), own)
    }

    /// A savepoint, between two statements.
    pub fn savepoint(&self) -> Savepoint {
        Savepoint { first_command: CommandId(self.command.0 + 1), locks: self.locks.count() }
    }

    /// Undoes the statements since `savepoint`, and frees the locks that they took.
    pub fn roll_back_to(&mut self, savepoint: Savepoint) {
        while let Some((_, name, definition)) =
            self.definitions.pop_if(|(command, ..)| *command >= savepoint.first_command)
        {
            self.definition_bytes -= definition.size_bytes();
            let ordinals = self.definitions_by_table.get_mut(&name).expect("it was listed");
            ordinals.pop();
            if ordinals.is_empty() {
                self.definitions_by_table.remove(&name);
            }
        }
        self.writes.retain(|_, (_, own)| {
            let mut own = own.write();
            own.roll_back(savepoint.first_command);
            own.len() > 0
        });
        self.locks.release_from(savepoint.locks);
    }

    /// Whether there is anything to commit.
    pub fn has_changes(&self) -> bool {
        !self.definitions.is_empty() || !self.writes.is_empty()
    }

    /// The approximate memory that its changes and its locks use.
    pub fn size_bytes(&self) -> usize {
        let mut bytes = self.definition_bytes + self.locks.key_bytes();
        let mut other_locks = self.locks.count();
        for (_, own) in self.writes.values() {
            let own = own.read();
            bytes += own.size_bytes();
            other_locks = other_locks.saturating_sub(own.len() * LOCKS_PER_CHANGE);
        }
        bytes + other_locks * LOCK_BYTES
    }

    /// Estimates the work of writing its commit. A change counts as one, or as more if its row is
    /// long or its table has many indexes. An update is two changes.
    pub fn write_cost(&self) -> usize {
        let rows = self.writes.values().map(|(table, own)| {
            let own = own.read();
            write_cost(Some(table), own.len(), own.created_bytes())
        });
        // A removal has only the key of its row, which it has locked.
        rows.sum::<usize>() + write_cost(None, 0, self.locks.key_bytes())
    }

    /// Whether committing it would insert or update any row, and not only delete rows.
    pub fn makes_rows(&self) -> bool {
        self.writes.values().any(|(_, own)| own.read().surviving_versions().next().is_some())
    }

    /// The last command that changed anything, and has not been rolled back.
    pub fn last_change(&self) -> Option<CommandId> {
        let writes = self.writes.values().filter_map(|(_, own)| own.read().last_command());
        writes.chain(self.definitions.last().map(|(command, ..)| *command)).max()
    }

    /// The tables that it has changed rows of, even if it dropped them later.
    pub fn written_tables(&self) -> impl Iterator<Item = &Table> {
        self.writes.values().map(|(table, _)| table)
    }

    /// The length of its list of changes to a table. A rollback shortens the list.
    pub fn change_count(&self, table: TableId) -> usize {
        self.writes.get(&table).map_or(0, |(_, own)| own.read().len())
    }

    /// Up to `limit` of its changes to a table, starting with number `from`.
    pub fn changes(&self, table: TableId, from: usize, limit: usize) -> Vec<RowChange> {
        let own = self.writes.get(&table);
        own.map(|(_, own)| own.read().changes(from).take(limit).collect()).unwrap_or_default()
    }

    /// Builds the transaction's commit record. Keep the transaction until the record has been
    /// applied, or certainly never will be, because the record is valid only while the locks are
    /// held.
    pub fn record(&self) -> CommitRecord {
        let mut builder = CommitRecordBuilder::default();
        for (_, name, definition) in &self.definitions {
            builder.push(&CommitRecordOperation::Define(name, Box::new(definition.clone())));
        }
        for (id, (table, own)) in &self.writes {
            if self.table(&table.schema().name).is_some_and(|current| current.id() == *id) {
                builder.push_writes(table.schema(), &own.read());
            }
        }
        builder.finish()
    }

    /// Commits with no log, for a database that lives in one process's memory.
    pub fn commit(self) -> Result<Position> {
        let position = self.database.apply(&self.record())?;
        while self.database.has_index_to_fill() {
            self.database.fill_index(u32::MAX);
        }
        Ok(position)
    }

    fn take_snapshot(&mut self) {
        let scope = match self.isolation {
            Isolation::ReadCommitted => SnapshotScope::FollowsUpdates,
            // REPEATABLE READ only checks whether the version that it sees is still the newest.
            Isolation::RepeatableRead => SnapshotScope::Position,
        };
        self.snapshot = Some(self.database.snapshot_with_scope(scope, self.owner.clone()));
    }
}
