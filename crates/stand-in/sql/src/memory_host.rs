//! The simplest host: one process's memory, with no log and no search.

use std::sync::Arc;

use async_trait::async_trait;
use snapdex_rows::{Database, Savepoint, Snapshot, Transaction};

use crate::error::{self, Error, Result};
use crate::{
    Host, Leadership, NoticeSender, SnapdexFunctionCall, SnapshotPurpose, TransactionHooks,
};

/// A [`Host`] for tests, whose tables last as long as it does.
#[derive(Clone, Default)]
pub struct MemoryHost {
    database: Database,
}

struct NoHooks;

#[async_trait]
impl Host for MemoryHost {
    async fn admit(&self) -> Result<Arc<dyn Leadership>> {
        Ok(Arc::new(self.clone()))
    }
}

#[async_trait]
impl Leadership for MemoryHost {
    fn database(&self) -> &Database {
        &self.database
    }

    async fn ended(&self) -> Error {
        std::future::pending().await
    }

    fn hooks(&self) -> Box<dyn TransactionHooks> {
        Box::new(NoHooks)
    }
}

#[async_trait]
impl TransactionHooks for NoHooks {
    async fn confirm(&mut self, _: SnapshotPurpose) -> Result<()> {
        Ok(())
    }

    async fn advance(&mut self, _: &Transaction) -> Result<()> {
        Ok(())
    }

    fn rolled_back(&mut self, _: &Transaction, _: Savepoint) {}

    async fn import(&mut self, _: &str) -> Result<Snapshot> {
        Err(error::unsupported("importing a snapshot without a cluster"))
    }

    async fn call(
        &mut self,
        _: &mut Transaction,
        _: SnapdexFunctionCall<'_>,
        _: &NoticeSender,
    ) -> Result<String> {
        Err(error::unsupported("search without a cluster"))
    }

    async fn commit(self: Box<Self>, transaction: Transaction) -> Result<()> {
        if transaction.has_changes() { transaction.commit().map(drop) } else { Ok(()) }
    }
}
