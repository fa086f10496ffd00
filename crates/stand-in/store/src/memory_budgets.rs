//! All of a store's memory budgets.

use std::sync::Arc;

use snapdex_runtime::memory::MemoryBudget;

use crate::table_budget::TableMemoryBudget;
use crate::write_budget::WriteMemoryBudget;

/// How a store's memory is divided.
pub struct MemoryBudgets {
    pub tables: TableMemoryBudget,
    pub changes: Arc<WriteMemoryBudget>,
    pub sessions: MemoryBudget,
}
