//! ORDER BY. With a LIMIT this is a top-N sort, which keeps only the rows that could still be
//! returned.

use std::cmp::Ordering;

use foldhash::HashSet;

use crate::error::{Result, SqlState};
use crate::memory_accounting::{MemoryCharge, MemoryChargedIterator};
use crate::plan::SortKey;
use crate::value::Value;

/// Sorting more rows than this inline would delay the other sessions on the thread.
const INLINE_ROWS: usize = 4096;

pub(super) type SortedRows<T> = MemoryChargedIterator<std::vec::IntoIter<(Vec<Value>, T)>>;

/// A stable sort of rows, each with a payload of type `T`.
pub(super) struct Sorter<T> {
    order: Vec<SortKey>,
    rows: Vec<(Vec<Value>, T)>,
    wanted: usize,
    /// The last row that was kept at the latest truncation. Rows that do not sort before it are
    /// discarded.
    cutoff: Option<Vec<Value>>,
    memory: MemoryCharge,
}

impl<T: Send + 'static> Sorter<T> {
    pub fn new(order: &[SortKey], wanted: u64) -> Sorter<T> {
        let wanted = usize::try_from(wanted).unwrap_or(usize::MAX);
        let memory = MemoryCharge::default();
        // A repeated key changes nothing, but would compare the same values again.
        let mut outputs = HashSet::default();
        let order = order.iter().filter(|key| outputs.insert(key.output)).cloned().collect();
        Sorter { order, rows: Vec::new(), wanted, cutoff: None, memory }
    }

    pub async fn push(&mut self, row: Vec<Value>, carried: T) -> Result<()> {
        if self.cutoff.as_ref().is_some_and(|cutoff| compare(&self.order, &row, cutoff).is_ge()) {
            return Ok(());
        }
        self.memory.hold(&row)?;
        self.rows.push((row, carried));
        if self.rows.len() / 2 > self.wanted {
            self.sort().await?;
            self.cutoff = self.rows.last().map(|(row, _)| row.clone());
            self.memory = MemoryCharge::default();
            self.rows.iter().try_for_each(|(row, _)| self.memory.hold(row))?;
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<SortedRows<T>> {
        self.sort().await.map(|()| self.memory.keep_with(self.rows))
    }

    async fn sort(&mut self) -> Result<()> {
        let mut rows = std::mem::take(&mut self.rows);
        let order = self.order.clone();
        let wanted = self.wanted;
        let is_short = rows.len() <= INLINE_ROWS;
        let sort = move || {
            rows.sort_by(|a, b| compare(&order, &a.0, &b.0));
            rows.truncate(wanted);
            rows
        };
        let failed = |_| SqlState::INTERNAL_ERROR.because("a sort did not finish");
        self.rows = if is_short {
            sort()
        } else {
            crate::scheduling::move_to_background().await;
            tokio::task::spawn_blocking(sort).await.map_err(failed)?
        };
        Ok(())
    }
}

fn compare(order: &[SortKey], a: &[Value], b: &[Value]) -> Ordering {
    let by = |key: &SortKey| {
        let a = &a[key.output];
        let b = &b[key.output];
        // Values themselves put NULL last.
        let is_reversed =
            if a.is_null() || b.is_null() { key.nulls_first } else { key.is_descending };
        if is_reversed { b.cmp(a) } else { a.cmp(b) }
    };
    order.iter().map(by).find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}
