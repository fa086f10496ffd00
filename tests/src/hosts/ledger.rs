//! One writer's transactions and their outcomes, and the check of what readers see of its rows.
//!
//! A writer runs one transaction at a time. Amounts are random, so each transaction leaves its rows with a
//! unique [`CountAndSum`]. An answer therefore identifies one transaction. It is enough to check that this
//! transaction may have committed, and that no later one was already known to have committed.
//!
//! A transaction enters the ledger only when its commit is sent. So a partial transaction, an open one and
//! a rolled-back one are all detected in the same way: the ledger does not contain their count and sum.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};

/// The count of a writer's rows, and the sum of their amounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct CountAndSum {
    pub rows: u64,
    pub sum: u64,
}

/// A transaction's number among its writer's. Transaction 0 left the table empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransactionNumber(pub u64);

/// The transactions of one writer that have committed, or still may.
#[derive(Debug)]
pub struct WriterLedger {
    turns: HashMap<CountAndSum, TransactionNumber>,
    known: TransactionNumber,
}

impl WriterLedger {
    pub fn new() -> Self {
        WriterLedger { turns: HashMap::from([Default::default()]), known: TransactionNumber(0) }
    }

    /// The last transaction that was acknowledged or seen. A fresh snapshot may be no older.
    pub fn known(&self) -> TransactionNumber {
        self.known
    }

    /// The commit of `turn` is about to be sent.
    pub fn send(&mut self, turn: TransactionNumber, balance: CountAndSum) {
        self.turns.insert(balance, turn);
    }

    pub fn acknowledge(&mut self, turn: TransactionNumber) {
        self.known = self.known.max(turn);
    }

    /// The last commit that was sent has not happened, so nobody may see it, or have seen it.
    pub fn abort(&mut self, balance: CountAndSum) -> Result<()> {
        let turn = self.turns.remove(&balance);
        ensure!(turn != Some(self.known), "{:?} was seen, and yet aborted", self.known);
        Ok(())
    }

    /// Judges the answer to a fresh question that was asked once `floor` was known.
    pub fn see(
        &mut self,
        balance: CountAndSum,
        floor: TransactionNumber,
    ) -> Result<TransactionNumber> {
        let turn = *self
            .turns
            .get(&balance)
            .with_context(|| format!("no commit left {balance:?}; expected {floor:?} or later"))?;
        ensure!(turn >= floor, "it shows {turn:?}, though {floor:?} was acknowledged or seen");
        self.acknowledge(turn);
        Ok(turn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: CountAndSum = CountAndSum { rows: 2, sum: 17 };

    fn with_a_commit_in_doubt() -> WriterLedger {
        let mut ledger = WriterLedger::new();
        ledger.send(TransactionNumber(1), FIRST);
        ledger
    }

    #[test]
    fn an_acknowledged_commit_must_be_seen() {
        let mut ledger = with_a_commit_in_doubt();
        ledger.see(CountAndSum::default(), ledger.known()).unwrap();
        ledger.acknowledge(TransactionNumber(1));
        assert!(ledger.see(CountAndSum::default(), ledger.known()).is_err());
    }

    #[test]
    fn a_commit_that_was_seen_can_neither_vanish_nor_abort() {
        let mut ledger = with_a_commit_in_doubt();
        ledger.see(FIRST, ledger.known()).unwrap();
        assert!(ledger.see(CountAndSum::default(), ledger.known()).is_err());
        assert!(ledger.abort(FIRST).is_err());
    }

    #[test]
    fn nothing_aborted_or_partial_may_be_seen() {
        let mut ledger = with_a_commit_in_doubt();
        assert!(ledger.see(CountAndSum { rows: 1, sum: 9 }, TransactionNumber(0)).is_err());
        ledger.abort(FIRST).unwrap();
        assert!(ledger.see(FIRST, TransactionNumber(0)).is_err());
    }
}
