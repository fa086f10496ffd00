//! The ages of the open transactions, which a transfer of leadership would abort.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// When each open transaction began, by its writer's id. Ids rise with time.
#[derive(Clone, Default)]
pub struct OpenTransactions(Arc<Mutex<BTreeMap<u64, Instant>>>);

/// Counts a transaction as open until it is dropped.
pub struct OpenTransactionGuard {
    all: OpenTransactions,
    writer: u64,
}

impl OpenTransactions {
    pub fn open(&self, writer: u64) -> OpenTransactionGuard {
        let now = Instant::now();
        self.0.lock().insert(writer, now);
        OpenTransactionGuard { all: self.clone(), writer }
    }

    /// The age of the oldest, or zero if there is none.
    pub fn greatest_age(&self) -> Duration {
        self.0.lock().values().next().map_or(Duration::ZERO, Instant::elapsed)
    }
}

impl Drop for OpenTransactionGuard {
    fn drop(&mut self) {
        self.all.0.lock().remove(&self.writer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_transactions_that_are_still_open_count() {
        let all = OpenTransactions::default();
        let first = all.open(1);
        std::thread::sleep(Duration::from_millis(1));
        let between = Instant::now();
        let second = all.open(2);
        assert!(between.elapsed() < all.greatest_age());
        drop(first);
        assert!(all.greatest_age() <= between.elapsed());
        drop(second);
        assert_eq!(all.greatest_age(), Duration::ZERO);
    }
}
