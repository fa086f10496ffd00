//! ORDER BY. With a LIMIT this is a top-N sort, which keeps only the rows that could still be
//! returned.

use std::cmp::Ordering;
use std::panic::resume_unwind;
use std::sync::Arc;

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
        // Another thread may outlive the statement. So it takes the charge along, and stops if
        // nobody waits for it any more. It unwinds to do that, which is not a panic.
        let memory = std::mem::take(&mut self.memory);
        let waiting = Arc::new(());
        let waiter = Arc::downgrade(&waiting);
        let sort = move || {
            rows.sort_by(|a, b| {
                if waiter.strong_count() == 0 {
                    resume_unwind(Box::new(()));
                }
                compare(&order, &a.0, &b.0)
            });
            rows.truncate(wanted);
            (rows, memory)
        };
        let failed = |_| SqlState::INTERNAL_ERROR.because("a sort did not finish");
        (self.rows, self.memory) = if is_short {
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

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;
    use snapdex_runtime::memory::MemoryBudget;
    use tokio::runtime::Builder;
    use tokio::task::spawn_blocking;

    use super::*;
    use crate::memory_accounting::{charge_to, held_bytes};

    /// Sends its number when it is dropped.
    struct Payload(i64, mpsc::Sender<i64>);

    impl Drop for Payload {
        fn drop(&mut self) {
            let _ = self.1.send(self.0);
        }
    }

    #[test]
    fn a_sort_that_nobody_waits_for_stays_charged_and_stops() {
        let runtime = Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        let last = INLINE_ROWS as i64;
        let (sender, dropped) = mpsc::channel();
        runtime.block_on(charge_to(&MemoryBudget::new(usize::MAX), async move {
            let key = SortKey { output: 0, is_descending: false, nulls_first: false };
            let mut sorter = Sorter::new(&[key], u64::MAX);
            for number in (0..=last).rev() {
                sorter.push(vec![number.into()], Payload(number, sender.clone())).await.unwrap();
            }
            let (_release, released) = mpsc::channel::<()>();
            let _occupier = spawn_blocking(move || released.recv());
            assert!(sorter.finish().now_or_never().is_none());
            assert!(held_bytes() > 0);
        }));
        assert_eq!(dropped.recv(), Ok(last), "the rows were sorted");
    }
}
