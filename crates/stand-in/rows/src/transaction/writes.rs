//! Changing rows, by PostgreSQL's rules.
//!
//! Two locks do the work of PostgreSQL's `xmax`. A *row* lock is the right to end a committed
//! version. It is the only lock that `FOR UPDATE` takes. A *key* lock means that an open
//! transaction has written the key, and uniqueness checks wait for it. Both are released only after
//! their transaction's commit is applied, so the next holder finds the outcome in the table.

use std::sync::Arc;

use parking_lot::{RwLock, RwLockWriteGuard};
use snapdex_schema::Key;

use super::{Isolation, Transaction};
use crate::locks::{LockMode, LockTag};
use crate::row::{RowSlot, VersionLocation};
use crate::write_set::WriteSet;
use crate::{CommandId, Error, Position, Result, Row, SqlState, Table, Version};

/// What [`Transaction::lock`] found.
#[derive(Debug)]
pub enum RowLockOutcome {
    /// The version is still the row's newest, and is now locked.
    Unchanged,
    /// Another transaction has updated the row, and perhaps its key. This is the newest version,
    /// which is now locked. The caller must check the statement's condition again on these values,
    /// as PostgreSQL's EvalPlanQual does.
    Newer(Version),
    /// The row has been deleted. A later row with the same key is another row.
    Gone,
}

/// What an insertion does if its key is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnConflict {
    /// Fail with 23505.
    Fail,
    /// `DO NOTHING`.
    Skip,
    /// `DO UPDATE`: lock the conflicting row.
    Lock,
}

/// What [`Transaction::insert`] did.
#[derive(Debug)]
pub enum InsertOutcome {
    /// It inserted the row.
    Done,
    /// Nothing was inserted, because this version has the key. It may be invisible to the
    /// statement's snapshot.
    Conflict(Version),
}

impl Transaction {
    /// Inserts a row, after waiting for any other transaction that is writing its key.
    pub async fn insert(
        &mut self,
        table: &Table,
        row: Row,
        on_conflict: OnConflict,
    ) -> Result<InsertOutcome> {
        let key = row.key(table.schema().key);
        loop {
            let Some(conflicting) = self.claim_key(table, &key).await? else {
                let command = self.command;
                self.write_set(table).make(command, key, row, None);
                return Ok(InsertOutcome::Done);
            };
            match on_conflict {
                OnConflict::Fail => return Err(duplicate(table, &key)),
                OnConflict::Skip => {}
                OnConflict::Lock if self.lock_conflicting(table, &key, &conflicting).await? => {}
                OnConflict::Lock => continue,
            }
            if self.isolation == Isolation::RepeatableRead
                && matches!(conflicting.location, VersionLocation::Committed(_, at) if at > self.snapshot().position())
            {
                return Err(concurrent("update"));
            }
            return Ok(InsertOutcome::Conflict(conflicting));
        }
    }

    /// Locks a row, as `FOR UPDATE` does and as `UPDATE` and `DELETE` must. If others have changed
    /// it since the snapshot, REPEATABLE READ fails with 40001.
    pub async fn lock(&mut self, table: &Table, version: &Version) -> Result<RowLockOutcome> {
        let newest = match version.location {
            VersionLocation::Own(_) => Some(version.clone()),
            VersionLocation::Committed(slot, since) => self.lock_newest(table, slot, since).await?,
        };
        Ok(match newest.filter(|newest| !self.has_ended(table, newest)) {
            Some(newest) if newest.location == version.location => RowLockOutcome::Unchanged,
            Some(newest) => RowLockOutcome::Newer(newest),
            None => RowLockOutcome::Gone,
        })
    }

    /// Replaces a version that has been locked. A new key is checked as an insertion's is.
    pub async fn update(&mut self, table: &Table, locked: &Version, row: Row) -> Result<()> {
        let old_key = self.end(table, locked).await?;
        let key = row.key(table.schema().key);
        if key != old_key && self.claim_key(table, &key).await?.is_some() {
            return Err(duplicate(table, &key));
        }
        let command = self.command;
        self.write_set(table).make(command, key, row, Some(locked.location));
        Ok(())
    }

    /// Deletes a version that has been locked.
    pub async fn delete(&mut self, table: &Table, locked: &Version) -> Result<()> {
        self.end(table, locked).await.map(drop)
    }

    async fn end(&mut self, table: &Table, locked: &Version) -> Result<Key> {
        let key = locked.row.key(table.schema().key);
        self.locks.acquire(LockTag::Key(table.id(), key.clone()), LockMode::Exclusive).await?;
        let command = self.command;
        self.write_set(table).end(command, locked);
        Ok(key)
    }

    /// Takes the lock on `key` if no row has the key, and otherwise returns that row.
    async fn claim_key(&mut self, table: &Table, key: &Key) -> Result<Option<Version>> {
        let held = self.locks.count();
        self.locks.acquire(LockTag::Key(table.id(), key.clone()), LockMode::Exclusive).await?;
        let conflicting = self.own_version(table, key, CommandId(u32::MAX)).or_else(|| {
            let committed = table.heap.read().find(key, self.database.position());
            committed.filter(|version| !self.has_ended(table, version))
        });
        if conflicting.is_some() {
            self.locks.release_from(held);
        }
        Ok(conflicting)
    }

    /// Locks the row that an upsert conflicts with. Returns false if the row changed first, in
    /// which case the upsert must start again.
    async fn lock_conflicting(
        &mut self,
        table: &Table,
        key: &Key,
        conflicting: &Version,
    ) -> Result<bool> {
        let VersionLocation::Committed(slot, since) = conflicting.location else {
            let earlier = self.own_version(table, key, self.command);
            if earlier.is_some_and(|earlier| earlier.location == conflicting.location) {
                return Ok(true);
            }
            return Err(SqlState::CARDINALITY_VIOLATION
                .because("ON CONFLICT DO UPDATE command cannot affect row a second time"));
        };
        let database = self.database.clone();
        let is_newest = || {
            let newest = table.heap.read().follow(slot, since, database.position());
            newest.is_some_and(|newest| newest.location == conflicting.location)
        };
        let is_locked = self.lock_slot(table, slot, is_newest).await?;
        if !is_locked && self.isolation == Isolation::RepeatableRead {
            return Err(concurrent("update"));
        }
        Ok(is_locked)
    }

    /// Follows a committed row to its newest version, and locks that.
    async fn lock_newest(
        &mut self,
        table: &Table,
        first_slot: RowSlot,
        since: Position,
    ) -> Result<Option<Version>> {
        let database = self.database.clone();
        let isolation = self.isolation;
        let newest = || {
            let newest = table.heap.read().follow(first_slot, since, database.position());
            let is_unchanged =
                |newest: &Version| newest.location == VersionLocation::Committed(first_slot, since);
            match (isolation, newest) {
                (Isolation::RepeatableRead, None) => Err(concurrent("delete")),
                (Isolation::RepeatableRead, Some(newest)) if !is_unchanged(&newest) => {
                    Err(concurrent("update"))
                }
                (_, newest) => Ok(newest),
            }
        };
        let slot_of = |version: Option<Version>| match version?.location {
            VersionLocation::Committed(slot, _) => Some(slot),
            VersionLocation::Own(_) => None,
        };
        while let Some(slot) = slot_of(newest()?) {
            if self.lock_slot(table, slot, || newest().ok().and_then(slot_of) == Some(slot)).await?
            {
                return newest();
            }
        }
        Ok(None)
    }

    /// Takes a row lock if `wanted` stays true during the wait and after the lock is granted.
    /// Returns whether the lock is held.
    async fn lock_slot(
        &mut self,
        table: &Table,
        slot: RowSlot,
        wanted: impl Fn() -> bool + Sync,
    ) -> Result<bool> {
        let held = self.locks.count();
        let name = LockTag::Row(table.id(), slot);
        let is_locked =
            self.locks.acquire_while(name, LockMode::Exclusive, &wanted).await? && wanted();
        if !is_locked {
            self.locks.release_from(held);
        }
        Ok(is_locked)
    }

    fn own_version(&self, table: &Table, key: &Key, reader: CommandId) -> Option<Version> {
        self.writes.get(&table.id())?.1.read().get(key, reader)
    }

    fn has_ended(&self, table: &Table, version: &Version) -> bool {
        let own = self.writes.get(&table.id());
        own.is_some_and(|(_, own)| own.read().ended(version.location).is_some())
    }

    fn write_set(&mut self, table: &Table) -> RwLockWriteGuard<'_, WriteSet> {
        let fresh = || (table.clone(), Arc::new(RwLock::new(WriteSet::new(table.schema().key))));
        self.writes.entry(table.id()).or_insert_with(fresh).1.write()
    }
}

fn duplicate(table: &Table, key: &Key) -> Error {
    let schema = table.schema();
    let table = &schema.name;
    let column = &schema.columns[schema.key].name;
    SqlState::UNIQUE_VIOLATION
        .because(format!("duplicate key value violates unique constraint \"{table}_pkey\""))
        .with_detail(format!("Key ({column})=({key}) already exists."))
}

fn concurrent(change: &str) -> Error {
    SqlState::SERIALIZATION_FAILURE
        .because(format!("could not serialize access due to concurrent {change}"))
}
