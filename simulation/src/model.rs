//! What the table may hold, in plain values, and the promises that every answer must keep.
//!
//! The rows are divided among *accounts*. A transaction locks one account's *head* row, changes some
//! of its rows, and writes its own id (`turn` in the code) in the head. So an account's commits
//! form a chain, and any answer names the transaction that it shows of each account. Then:
//!
//! - the rows must be exactly that transaction's (promises 1, 4 and 5);
//! - the transaction must have been sent a `COMMIT`, which did not fail (promise 3);
//! - it must be on the one chain, so nothing acknowledged or seen is ever replaced (promise 2);
//! - it must be no older than what was acknowledged or seen before the question (promises 1 and 2);
//! - any two answers must agree on the order of commits in different accounts (promise 1).

use std::collections::BTreeMap;

use crate::event_log::fail;

pub const ACCOUNTS: usize = 3;
/// An account has the keys from a multiple of this, and the first is its head.
pub const KEYS_PER_ACCOUNT: i64 = 10;

/// Rows, by key.
pub type Rows = BTreeMap<i64, RowValue>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowValue {
    /// It picks the shard.
    pub shelf: i64,
    /// Who wrote it.
    pub turn: TransactionId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransactionId(pub usize);

/// The number of committed transactions of each account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommitCounts([usize; ACCOUNTS]);

#[derive(Clone)]
pub struct ReferenceModel {
    turns: Vec<ModelTransaction>,
    /// For each account, the transactions that are known to have committed.
    chains: [Vec<TransactionId>; ACCOUNTS],
    /// Every state that an answer has shown, by its total number of commits.
    shown: BTreeMap<usize, CommitCounts>,
}

#[derive(Clone)]
struct ModelTransaction {
    account: usize,
    /// How many came before it in its account.
    depth: usize,
    /// What it leaves in its account. Only a transaction that may have committed has this.
    rows: Option<Rows>,
}

pub fn head(account: usize) -> i64 {
    account as i64 * KEYS_PER_ACCOUNT
}

/// The rows of one account.
pub fn of_account(rows: &Rows, account: usize) -> Rows {
    rows.range(head(account)..head(account + 1)).map(|(key, item)| (*key, *item)).collect()
}

impl ReferenceModel {
    /// A model, and the rows that the table must start with.
    pub fn new() -> (ReferenceModel, Rows) {
        let item =
            |key| RowValue { shelf: key, turn: TransactionId((key / KEYS_PER_ACCOUNT) as usize) };
        let rows: Rows = (0..head(ACCOUNTS)).step_by(2).map(|key| (key, item(key))).collect();
        let first = |account| ModelTransaction {
            account,
            depth: 0,
            rows: Some(of_account(&rows, account)),
        };
        let turns = (0..ACCOUNTS).map(first).collect();
        let chains = std::array::from_fn(|account| vec![TransactionId(account)]);
        (ReferenceModel { turns, chains, shown: BTreeMap::new() }, rows)
    }

    /// Forgets the commits that a restore discards: those that had not been sent when the model was
    /// `at_backup`. Their ids are not used again, so any that comes back is noticed.
    pub fn go_back_to(&mut self, at_backup: &ReferenceModel) {
        let later = self.turns.split_off(at_backup.turns.len());
        *self = at_backup.clone();
        self.turns.extend(later.into_iter().map(|turn| ModelTransaction { rows: None, ..turn }));
    }

    /// All that has been acknowledged or seen. A fresh snapshot taken from now on must have it.
    pub fn known(&self) -> CommitCounts {
        CommitCounts(self.chains.each_ref().map(|chain| chain.len() - 1))
    }

    /// Begins a transaction that started at `since` and found `parent` in the head.
    pub fn begin(&mut self, parent: TransactionId, since: CommitCounts) -> (TransactionId, Rows) {
        let rows = self.committed(parent, since).clone();
        let ModelTransaction { account, depth, .. } = self.turns[parent.0];
        self.turns.push(ModelTransaction { account, depth: depth + 1, rows: None });
        (TransactionId(self.turns.len() - 1), rows)
    }

    /// Records that a `COMMIT` is about to be sent.
    pub fn may_commit(&mut self, turn: TransactionId, rows: Rows) {
        self.turns[turn.0].rows = Some(rows);
    }

    pub fn acknowledged(&mut self, turn: TransactionId) {
        self.committed(turn, CommitCounts::default());
    }

    /// Notes that the `COMMIT` failed, in a way that says that it had no effect.
    pub fn refused(&mut self, turn: TransactionId) {
        if self.chains.iter().any(|chain| chain.contains(&turn)) {
            fail(format!("promise 3: turn {} was seen, but its commit was refused", turn.0));
        }
        self.turns[turn.0].rows = None;
    }

    /// Judges an answer at a snapshot that was taken after `since`.
    pub fn judge(&mut self, rows: &Rows, since: CommitCounts) {
        let mut moment = CommitCounts::default();
        for account in 0..ACCOUNTS {
            let found = of_account(rows, account);
            let Some(&RowValue { turn, .. }) = found.get(&head(account)) else {
                fail(format!("promise 1: an answer lacks row {}: {found:?}", head(account)));
            };
            expect_same(&found, self.committed(turn, since), "the rows of a committed turn");
            moment.0[account] = self.turns[turn.0].depth;
        }
        self.place(moment);
    }

    /// Judges what a transaction that follows `parent`, and has made `own` so far, sees.
    pub fn judge_own(
        &mut self,
        rows: &Rows,
        since: CommitCounts,
        parent: TransactionId,
        own: &Rows,
    ) {
        let account = self.turns[parent.0].account;
        expect_same(&of_account(rows, account), own, "the caller's own rows");
        let mut without_own = rows.clone();
        without_own.retain(|key, _| !own.contains_key(key));
        without_own.extend(self.committed(parent, since));
        self.judge(&without_own, since);
    }

    /// Notes that `turn` has been shown to be committed, and returns its rows.
    fn committed(&mut self, turn: TransactionId, since: CommitCounts) -> &Rows {
        let TransactionId(number) = turn;
        let Some(ModelTransaction { account, depth, rows: Some(rows) }) = self.turns.get(number)
        else {
            fail(format!("promise 3: turn {number} is visible, but it never committed"));
        };
        let chain = &mut self.chains[*account];
        if chain.len() == *depth {
            chain.push(turn);
        }
        let (TransactionId(rival), TransactionId(newer)) =
            (chain[*depth], chain[since.0[*account]]);
        if rival != number {
            fail(format!("promise 2: turn {number} has taken the place of committed turn {rival}"));
        }
        if *depth < since.0[*account] {
            fail(format!("promise 1 or 2: turn {number} is shown, though {newer} had committed"));
        }
        rows
    }

    fn place(&mut self, moment: CommitCounts) {
        let sum = moment.0.iter().sum();
        let precedes =
            |a: &CommitCounts, b: &CommitCounts| a.0.iter().zip(b.0).all(|(a, b)| *a <= b);
        let before = self.shown.range(..=sum).next_back().filter(|(_, it)| !precedes(it, &moment));
        let after = self.shown.range(sum..).next().filter(|(_, it)| !precedes(&moment, it));
        if let Some((_, other)) = before.or(after) {
            fail(format!("promise 1: no one order of commits has both {moment:?} and {other:?}"));
        }
        self.shown.insert(sum, moment);
    }
}

pub fn expect_same(found: &Rows, expected: &Rows, what: &str) {
    let differs = |key: &&i64| found.get(key) != expected.get(key);
    if let Some(key) = found.keys().chain(expected.keys()).find(differs) {
        let found = found.get(key);
        let expected = expected.get(key);
        fail(format!("promise 1: row {key} is {found:?}, but in {what} it is {expected:?}"));
    }
}
