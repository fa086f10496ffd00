//! The memory budget for the committed tables.
//!
//! Every store applies every logged commit, and applies it again when it restarts. So a commit that
//! does not fit in memory would kill all the stores for good, and the leader must refuse it before
//! it is logged. A commit that only deletes or drops is never refused, since it is the way out.

use parking_lot::Mutex;
use snapdex_rows::{
    Database, Result, SqlState, Table, TableGrowth, Transaction, check_relation_count,
};

/// The default budget is the machine's memory divided by this. Changes and sessions need the rest.
const MEMORY_DIVISOR: u64 = 2;

/// The memory that the tables may use.
pub struct TableMemoryBudget {
    limit_bytes: usize,
    usage: Mutex<TableMemoryUsage>,
}

#[derive(Default)]
struct TableMemoryUsage {
    /// The tables' size when they were last measured, plus the growth of all commits that had not
    /// been applied by then. Measuring visits every table, so it is done only when this reaches the
    /// limit.
    bound_bytes: Option<usize>,
    /// The sum for the commits that have been admitted, and have not been applied or failed.
    unapplied: TableGrowth,
}

/// The room for one commit. Keep it until the commit has been applied or has failed.
pub struct AdmittedCommit<'a> {
    budget: &'a TableMemoryBudget,
    growth: TableGrowth,
}

impl TableMemoryBudget {
    pub fn new(limit_bytes: Option<u64>) -> TableMemoryBudget {
        let limit_bytes = limit_bytes
            .unwrap_or_else(|| snapdex_runtime::memory::machine_bytes() / MEMORY_DIVISOR);
        TableMemoryBudget { limit_bytes: limit_bytes as usize, usage: Mutex::default() }
    }

    /// Forgets the last measurement, because another leader may have changed the tables since.
    pub fn forget_size(&self) {
        self.usage.lock().bound_bytes = None;
    }

    /// Reserves room for the commit of `transaction`, or refuses it.
    pub fn admit(
        &self,
        database: &Database,
        transaction: &Transaction,
    ) -> Result<AdmittedCommit<'_>> {
        let may_be_refused = transaction.enlarges_tables();
        // The growth is estimated under the lock. So each earlier commit is either in the tables
        // that the estimate sees, or in `unapplied`.
        let mut usage = self.usage.lock();
        let mut growth = transaction.growth();
        if growth.relations > 0 {
            let committed: usize = database.tables().iter().map(Table::relation_count).sum();
            check_relation_count(committed + usage.unapplied.relations + growth.relations)?;
        }
        growth.bytes += growth.bytes_shared_with(usage.unapplied);
        let fits =
            |used_bytes: &usize| !may_be_refused || used_bytes + growth.bytes <= self.limit_bytes;
        let measure = || database.size_bytes() + usage.unapplied.bytes;
        let used_bytes = usage.bound_bytes.filter(fits).unwrap_or_else(measure);
        if !fits(&used_bytes) {
            let [used, needed, limit] =
                [used_bytes, growth.bytes, self.limit_bytes].map(|bytes| bytes.div_ceil(1 << 20));
            return Err(SqlState::OUT_OF_MEMORY.because(format!(
                "the commit needs {needed} MiB, but the tables take {used} of the {limit} MiB that \
                 they may; delete rows or tables, release old snapshots, or raise --max-tables"
            )));
        }
        usage.bound_bytes = Some(used_bytes + growth.bytes);
        usage.unapplied.bytes += growth.bytes;
        usage.unapplied.versions += growth.versions;
        usage.unapplied.indexes += growth.indexes;
        usage.unapplied.relations += growth.relations;
        Ok(AdmittedCommit { budget: self, growth })
    }
}

impl Drop for AdmittedCommit<'_> {
    fn drop(&mut self) {
        let unapplied = &mut self.budget.usage.lock().unapplied;
        unapplied.bytes -= self.growth.bytes;
        unapplied.versions -= self.growth.versions;
        unapplied.indexes -= self.growth.indexes;
        unapplied.relations -= self.growth.relations;
    }
}

#[cfg(test)]
mod tests {
    use snapdex_rows::{Column, ColumnType, Schema, SecondaryIndexDefinition};

    use super::*;

    /// A transaction that has created a table, and so many indexes that they are 512 in all.
    async fn creator(database: &Database, name: String) -> Result<Transaction> {
        let mut transaction = Transaction::begin(database, "a test");
        let columns = vec![Column::new("id", ColumnType::BigInt)];
        transaction.create_table(Schema { name: name.clone(), columns, key: 0 }).await?;
        let table = transaction.open(&name).await?;
        for number in 1..512 {
            let index = SecondaryIndexDefinition { name: format!("{name}_{number}"), column: 0 };
            transaction.create_index(&table, index).await?;
        }
        Ok(transaction)
    }

    #[tokio::test]
    async fn concurrent_transactions_cannot_together_create_too_many_tables() -> Result<()> {
        let database = Database::new();
        let budget = TableMemoryBudget::new(Some(1 << 30));
        let mut creators = Vec::new();
        for number in 0..9 {
            creators.push(creator(&database, format!("t{number}")).await?);
        }
        let [unapplied, last] = creators.split_off(7).try_into().ok().unwrap();
        for transaction in creators {
            let _room = budget.admit(&database, &transaction)?;
            transaction.commit()?;
        }
        let room = budget.admit(&database, &unapplied)?;
        assert_eq!(budget.admit(&database, &last).err().map(|error| error.state.0), Some("54000"));
        drop(room);
        budget.admit(&database, &last).map(drop)
    }
}
