//! Finding, creating and dropping tables.
//!
//! Using a table takes a shared lock on its name. Creating or dropping it takes an exclusive lock.
//! Creating an index blocks no writer. A secondary index is filled from the committed versions after
//! its commit is applied, and open transactions send their earlier changes to a new search index
//! themselves.

use bytes::Bytes;
use foldhash::HashSet;

use super::{Isolation, Transaction};
use crate::catalogue::CatalogueChange;
use crate::locks::{LockMode, LockTag};
use crate::{Error, Position, Result, Schema, SecondaryIndexDefinition, SqlState, Table};

/// Every fresh search snapshot iterates over all tables, on a thread that commits also need.
const MAX_RELATIONS: usize = 4096;

/// Fails if the database may not have this many tables and secondary indexes. Transactions do not
/// see each other's new ones, so this must be checked again when they commit.
pub fn check_relation_count(count: usize) -> Result<()> {
    if count > MAX_RELATIONS {
        return Err(SqlState::PROGRAM_LIMIT_EXCEEDED.because(format!(
            "the database may have {MAX_RELATIONS} tables and indexes; drop some"
        )));
    }
    Ok(())
}

impl Transaction {
    /// The table with this name, without a lock. That is enough to plan a statement, but not to run
    /// it.
    pub fn table(&self, name: &str) -> Option<Table> {
        let own = self.definitions_by_table.get(name).map_or(&[][..], Vec::as_slice);
        let definition = |ordinal: &usize| &self.definitions[*ordinal].2;
        let first = own.iter().rposition(|it| definition(it).replaces_table()).unwrap_or(0);
        own[first..].iter().map(definition).fold(self.database.table(name), |table, definition| {
            definition.apply(table, Position(0))
        })
    }

    /// Every table that it can see, by name.
    pub fn tables(&self) -> Vec<Table> {
        let committed = self.database.tables();
        let mut names: Vec<_> = committed.iter().map(|table| &table.schema().name).collect();
        names.extend(self.definitions_by_table.keys());
        names.sort();
        names.dedup();
        names.into_iter().filter_map(|name| self.table(name)).collect()
    }

    /// Opens the table with this name. No other transaction can drop it until this one ends.
    pub async fn open(&mut self, name: &str) -> Result<Table> {
        self.lock_table(name, LockMode::Shared).await?.ok_or_else(|| {
            SqlState::UNDEFINED_TABLE.because(format!("relation \"{name}\" does not exist"))
        })
    }

    /// Like [`open`](Self::open), but the statement may get a new snapshot. So it must not have
    /// read anything yet.
    pub async fn open_before_reading(&mut self, name: &str) -> Result<Table> {
        let table = self.open(name).await?;
        // PostgreSQL takes a statement's snapshot after its table locks, so one that waited while
        // a table was replaced finds the new table's rows.
        let is_older = self.snapshot().position() < table.metadata.created;
        if is_older && self.isolation == Isolation::ReadCommitted {
            self.take_snapshot();
        }
        Ok(table)
    }

    /// `CREATE TABLE`. It fails with [`SqlState::DUPLICATE_TABLE`], having changed nothing, if the
    /// name is taken.
    pub async fn create_table(&mut self, mut schema: Schema) -> Result<()> {
        schema.check()?;
        schema.columns[schema.key].not_null = true;
        let name = schema.name.clone();
        self.claim_name(&name).await?;
        self.define(&name, CatalogueChange::Create(self.database.new_table_id(), schema.into()));
        Ok(())
    }

    /// `DROP TABLE`. It waits for all transactions that use the table. If the table does not exist,
    /// it fails with [`SqlState::UNDEFINED_TABLE`] and changes nothing.
    pub async fn drop_table(&mut self, name: &str) -> Result<()> {
        self.lock_table(name, LockMode::Exclusive).await?.ok_or_else(|| {
            SqlState::UNDEFINED_TABLE.because(format!("table \"{name}\" does not exist"))
        })?;
        self.define(name, CatalogueChange::Drop);
        Ok(())
    }

    /// `CREATE INDEX`. It fails as [`create_table`](Self::create_table) does if the name is taken.
    pub async fn create_index(
        &mut self,
        table: &Table,
        index: SecondaryIndexDefinition,
    ) -> Result<()> {
        self.claim_name(&index.name).await?;
        self.define(&table.schema().name, CatalogueChange::AddIndex(index));
        Ok(())
    }

    /// Like [`open`](Self::open), but also stops other transactions from changing the table's
    /// search index.
    pub async fn open_to_attach(&mut self, name: &str) -> Result<Table> {
        let table = self.open(name).await?;
        self.locks.acquire(LockTag::Attachment(table.id()), LockMode::Exclusive).await?;
        self.open(name).await
    }

    /// Attaches or detaches the search index of a table from
    /// [`open_to_attach`](Self::open_to_attach).
    pub fn attach(&mut self, table: &Table, descriptor: Option<Bytes>) {
        self.define(&table.schema().name, CatalogueChange::Attach(descriptor));
    }

    /// Whether it has created, dropped or altered anything.
    pub fn has_definitions(&self) -> bool {
        !self.definitions.is_empty()
    }

    /// The names of the tables on which it has created a secondary index.
    pub fn newly_indexed_tables(&self) -> Vec<String> {
        let adds_index = |change| matches!(change, &CatalogueChange::AddIndex(_));
        let added = self.definitions.iter().filter(|(.., change)| adds_index(change));
        added.map(|(_, table, _)| table.clone()).collect()
    }

    /// The first of `stem`, `stem1`, `stem2` and so on that no table or index has as its name.
    pub fn free_name(&self, stem: &str) -> String {
        let tables = self.tables();
        let taken: HashSet<_> = tables.iter().flat_map(Table::relation_names).collect();
        let mut name = stem.to_owned();
        let mut number = 0;
        while taken.contains(name.as_str()) {
            number += 1;
            name = format!("{stem}{number}");
        }
        name
    }

    /// Whether a table or an index has this name.
    fn name_is_taken(&self, name: &str) -> bool {
        self.tables().iter().flat_map(Table::relation_names).any(|taken| taken == name)
    }

    async fn lock_table(&mut self, name: &str, mode: LockMode) -> Result<Option<Table>> {
        // A table that another transaction is still creating does not exist, so we do not wait.
        if self.table(name).is_none() {
            return Ok(None);
        }
        let held = self.locks.count();
        self.locks.acquire(LockTag::Relation(name.into()), mode).await?;
        let table = self.table(name);
        if table.is_none() {
            self.locks.release_from(held);
        }
        Ok(table)
    }

    async fn claim_name(&mut self, name: &str) -> Result<()> {
        let held = self.locks.count();
        if !self.name_is_taken(name) {
            check_relation_count(
                self.tables().iter().map(Table::relation_count).sum::<usize>() + 1,
            )?;
            let database = self.database.clone();
            let is_dropped = self.definitions_by_table.contains_key(name);
            let is_free = || is_dropped || database.table(name).is_none();
            let lock = LockTag::Relation(name.into());
            if self.locks.acquire_while(lock, LockMode::Exclusive, is_free).await?
                && !self.name_is_taken(name)
            {
                return Ok(());
            }
        }
        self.locks.release_from(held);
        Err(taken(name))
    }

    fn define(&mut self, name: &str, definition: CatalogueChange) {
        self.definition_bytes += definition.size_bytes();
        self.definitions_by_table.entry(name.into()).or_default().push(self.definitions.len());
        self.definitions.push((self.command, name.into(), definition));
    }
}

fn taken(name: &str) -> Error {
    SqlState::DUPLICATE_TABLE.because(format!("relation \"{name}\" already exists"))
}
