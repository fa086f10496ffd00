//! The `snapdex.*` functions.

use std::time::Duration;

use snapdex_mvcc as mvcc;
use snapdex_protocol::to_database::IndexCatalogueEntry;
use snapdex_query::limits::MAX_BODY_BYTES;
use snapdex_rows::{Isolation, Position, Result, SqlState, Table, Transaction};
use snapdex_runtime::memory::AllocationMeter;
use snapdex_schema::{ErrorKind, IndexDefinition, TextOrder};
use snapdex_sql::{NoticeSender, TransactionHooks};
use tokio::time::timeout;

use super::index_build::IndexBuild;
use super::{StoreTransaction, oracle_scan};
use crate::index_descriptor::{
    IndexDescriptor, Projection, catalogue_entry, merge_definition, parse_definition,
    source_options,
};
use crate::leader::ExportedSnapshot;

/// An automatic rebuild waits this long for its locks, while those of other indexes wait for it.
const REBUILD_LOCK_TIMEOUT: Duration = Duration::from_secs(2);

impl StoreTransaction {
    pub(super) async fn create_index(
        &mut self,
        transaction: &mut Transaction,
        name: &str,
        body: &str,
        notices: &NoticeSender,
    ) -> Result<()> {
        let table = transaction.open_to_attach(name).await?;
        let definition = parse_definition(table.schema(), body)?;
        let source_options = source_options(body)?;
        if table.attachment().is_some() {
            return Err(SqlState::DUPLICATE_TABLE.because(format!(
                "index [{name}] already exists; call snapdex.rebuild_index to replace it"
            )));
        }
        let StoreTransaction { leader, forwarder, .. } = self;
        let build =
            IndexBuild::run(leader, &table, definition, transaction, forwarder, notices).await?;
        let descriptor = IndexDescriptor { source_options, ..build.descriptor() };
        transaction.attach(&table, Some(descriptor.to_bytes()));
        self.builds.push(build);
        Ok(())
    }

    /// Builds a new generation beside the old one. Only the old one's definition is used, so its
    /// data may be lost.
    pub(super) async fn rebuild_index(
        &mut self,
        transaction: &mut Transaction,
        name: &str,
        body: Option<&str>,
        notices: &NoticeSender,
    ) -> Result<()> {
        let table = transaction.open_to_attach(name).await?;
        let old = IndexDescriptor::of(&table).ok_or_else(|| no_index(name))?;
        let (mut definition, source_options) = match body {
            Some(body) => merge_definition(table.schema(), &old, body)?,
            None => (IndexDefinition::clone(&old.definition), old.source_options.clone()),
        };
        definition.mapping.make_current();
        // A search at one snapshot must always give the same answer. So a generation with a
        // different mapping may not answer for every snapshot from before its commit.
        let answers_alike = definition.mapping == old.definition.mapping;
        let was_committed = self.own_build(old.generation).is_none();
        let StoreTransaction { leader, forwarder, .. } = self;
        let build =
            IndexBuild::run(leader, &table, definition, transaction, forwarder, notices).await?;
        let rebuilt_at =
            was_committed.then(|| mvcc::Position(build.backfill_snapshot.position().0));
        let answers_since = rebuilt_at.filter(|_| answers_alike);
        let descriptor =
            IndexDescriptor { answers_since, rebuilt_at, source_options, ..build.descriptor() };
        transaction.attach(&table, Some(descriptor.to_bytes()));
        self.builds.push(build);
        Ok(())
    }

    /// Rebuilds an index in this transaction, which no session has, unless it is no longer stale.
    pub async fn rebuild_stale_index(mut self: Box<Self>, name: &str) -> Result<()> {
        let owner = format!("the automatic rebuild of [{name}]");
        let mut transaction = Transaction::begin(&self.leader.database, owner);
        transaction.begin_statement()?;
        let Ok(table) = timeout(REBUILD_LOCK_TIMEOUT, transaction.open_to_attach(name)).await
        else {
            let reason = "an open transaction is changing the index or its table";
            return Err(ErrorKind::Unavailable.because(reason).into());
        };
        if !catalogue_entry(&table?).is_some_and(|entry| entry.is_stale()) {
            return Ok(());
        }
        self.rebuild_index(&mut transaction, name, None, &NoticeSender::discarding()).await?;
        transaction.end_statement();
        self.commit(transaction).await
    }

    pub(super) async fn drop_index(&self, transaction: &mut Transaction, name: &str) -> Result<()> {
        let table = transaction.open_to_attach(name).await?;
        table.attachment().ok_or_else(|| no_index(name))?;
        transaction.attach(&table, None);
        Ok(())
    }

    pub(super) async fn search(
        &mut self,
        transaction: &mut Transaction,
        name: &str,
        body: &str,
    ) -> Result<String> {
        loop {
            let table = transaction.open(name).await?;
            if let Some(entry) = catalogue_entry(&table).filter(IndexCatalogueEntry::is_stale) {
                return Err(entry.stale_error().into());
            }
            let (generation, position) = self.locate(transaction, &table)?;
            // A node would also reject the body, but only after it had been copied several times
            // and sent.
            if body.len() > MAX_BODY_BYTES {
                let reason =
                    format!("the body has {} bytes, and the limit is {MAX_BODY_BYTES}", body.len());
                return Err(ErrorKind::Invalid.because(reason).into());
            }
            self.forwarder.catch_up(&self.leader, transaction).await?;
            self.own_build(generation).map_or(Ok(()), IndexBuild::expect_capturing)?;
            let snapshot = self.leader.sign(position, self.forwarder.own(transaction));
            // A generation that was dropped meanwhile may lack some of our changes, although the
            // nodes still answer for it.
            let outcome = match self.leader.captures.has(generation) {
                true => {
                    self.leader
                        .link
                        .search(None, generation, TextOrder::Bytes, snapshot, body)
                        .await
                }
                false => Err(no_index(name)),
            };
            let error = match outcome {
                Ok(answer) => {
                    self.answered.insert(table.id(), (position, generation));
                    return Ok(answer);
                }
                Err(error) => error,
            };
            // Shards reject the snapshots of a former leader. In that case the client must be told
            // that leadership was lost, and not the shard's error.
            self.leader.confirm().await?;
            // If a rebuild replaced the generation during the search, try again with the new one.
            let now = transaction.table(name).as_ref().and_then(catalogue_entry);
            let Some(now) = now.filter(|_| error.kind == ErrorKind::NoIndex) else {
                return Err(error.into());
            };
            if now.generation == generation {
                let reason = format!("the nodes have lost index [{name}]; run `snapdex rebuild`");
                return Err(ErrorKind::Unavailable.because(reason).into());
            }
        }
    }

    pub(super) async fn scan(
        &self,
        transaction: &mut Transaction,
        name: &str,
        body: &str,
    ) -> Result<String> {
        let table = transaction.open(name).await?;
        self.locate(transaction, &table)?;
        let IndexDescriptor { definition, .. } =
            IndexDescriptor::of(&table).ok_or_else(|| no_index(name))?;
        let projection = Projection::new(table.schema(), &definition)?;
        let memory = self.budgets.sessions.empty_reservation();
        oracle_scan::answer(transaction.view(&table), projection, definition, body, memory).await
    }

    pub(super) async fn snapshot(&mut self, transaction: &Transaction) -> Result<String> {
        // The snapshot is taken before the changes are sent. An index that starts capturing later
        // cannot answer at this snapshot. So the token has high-water marks for every index that it
        // can be used with.
        let snapshot = transaction.snapshot();
        self.forwarder.catch_up(&self.leader, transaction).await?;
        self.builds.iter().try_for_each(IndexBuild::expect_capturing)?;
        let meter = AllocationMeter::start();
        let own_index = |table: &Table| {
            let entry = catalogue_entry(table)?;
            let build = self.own_build(entry.generation)?;
            let position = snapshot.position().max(build.backfill_snapshot.position());
            let instead = Some(Box::new(mvcc::Snapshot::at(mvcc::Position(position.0))));
            Some(IndexCatalogueEntry {
                has_row_security: false,
                text_order: TextOrder::Bytes,
                since: mvcc::Position(build.answers_since.0),
                instead,
                rewind_refusal: build.rewind_refusal.clone().map(Box::new),
                ..entry
            })
        };
        let own_indexes = transaction.tables().iter().filter_map(own_index).collect();
        // An index that is no longer committed either has just been dropped by somebody else.
        let is_dropped = |name: &String| {
            let is_indexed =
                |table: Option<Table>| table.is_some_and(|it| it.attachment().is_some());
            !is_indexed(transaction.table(name)) && is_indexed(self.leader.database.table(name))
        };
        let own_drops = self.leader.indexes().map(|index| index.name).filter(is_dropped).collect();
        let export = ExportedSnapshot {
            snapshot,
            own: self.forwarder.own(transaction),
            own_indexes,
            own_drops,
        };
        let export_bytes = meter.net_bytes().max(0) as usize;
        let token = self.exports.token(transaction.last_change(), export, export_bytes)?;
        self.memory.grow_to(self.size_bytes(transaction))?;
        Ok(token.to_string())
    }

    /// Returns the generation and the position at which a search sees `table` as the statement
    /// does.
    fn locate(
        &self,
        transaction: &Transaction,
        table: &Table,
    ) -> Result<(mvcc::Generation, Position)> {
        let name = &table.schema().name;
        let IndexCatalogueEntry { generation, since, .. } =
            catalogue_entry(table).ok_or_else(|| no_index(name))?;
        // The snapshot of the transaction that built the index may be older than the backfill's. It
        // can search at the backfill's snapshot if the table did not change in between, or if it has
        // rewound those changes.
        let (since, backfill_position) = match self.own_build(generation) {
            Some(build) => (build.answers_since, build.backfill_snapshot.position()),
            None => (Position(since.0), Position(since.0)),
        };
        let refusal = self.own_build(generation).and_then(|build| build.rewind_refusal.as_ref());
        match transaction.snapshot().position() {
            position if position >= since => Ok((generation, position.max(backfill_position))),
            position if self.may_use_new_mapping(transaction, table) => Ok((generation, position)),
            _ if let Some(refusal) = refusal => Err(refusal.clone().into()),
            _ => Err(ErrorKind::NoIndex
                .because(format!("index [{name}] was created after this snapshot was taken"))
                .into()),
        }
    }

    /// Whether a statement that a rebuild with another mapping has overtaken can use the new
    /// generation. That has its snapshot's rows, if the snapshot is no older than the backfill. But
    /// nobody may have been answered by the old generation at that snapshot.
    fn may_use_new_mapping(&self, transaction: &Transaction, table: &Table) -> bool {
        let Some(IndexDescriptor { generation, rebuilt_at, .. }) = IndexDescriptor::of(table)
        else {
            return false;
        };
        let position = transaction.snapshot().position();
        let has_other_answer = |&(at, by): &(Position, _)| at >= position && by != generation;
        transaction.isolation() == Isolation::ReadCommitted
            && rebuilt_at.is_some_and(|backfill| position.0 >= backfill.0)
            && self.exports.size_bytes() == 0
            && !self.answered.get(&table.id()).is_some_and(has_other_answer)
    }

    fn own_build(&self, generation: mvcc::Generation) -> Option<&IndexBuild> {
        self.builds.iter().find(|build| build.generation() == generation)
    }
}

fn no_index(name: &str) -> snapdex_schema::Error {
    let reason = format!("no such index [{name}]; create it with snapdex.create_index");
    ErrorKind::NoIndex.because(reason)
}
