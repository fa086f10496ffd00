//! A client that changes rows of its own, and knows what they should be.
//!
//! Every transaction writes the writer's *head* row, a *receipt* that is never changed again, and a
//! few or very many other rows. The receipts keep a later commit from covering the loss of an earlier
//! one. The head's lock is how, after a failure, the writer waits until its last commit is decided.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rand::{random_bool, random_range};

use super::ledger::{CountAndSum, TransactionNumber};
use super::run::{ClientEvent, REST, SharedRunState};
use crate::{Sql, sqlstate, wait_for};

/// Among a writer's ids, the head comes first, then the rows that change, and then the receipts.
const IDS_PER_WRITER: u64 = 1 << 32;
const CHANGING_ROWS: u64 = 2_000;
/// Small enough that sums stay in a `bigint`, and large enough that no two are equal by chance.
const AMOUNTS: RangeInclusive<u64> = 1..=1 << 40;

/// For each id, its new amount, or `None` if it is deleted.
type Changes = BTreeMap<u64, Option<u64>>;

/// A commit that was sent.
struct SentCommit {
    turn: TransactionNumber,
    changes: Changes,
    balance: CountAndSum,
}

pub struct Writer<'a> {
    run: &'a SharedRunState<'a>,
    number: u64,
    turn: TransactionNumber,
    amounts: BTreeMap<u64, u64>,
    balance: CountAndSum,
    in_doubt: Option<SentCommit>,
}

impl<'a> Writer<'a> {
    pub fn new(run: &'a SharedRunState<'a>, number: u64) -> Self {
        let (turn, amounts, balance) = Default::default();
        Writer { run, number, turn, amounts, balance, in_doubt: None }
    }

    /// Writes until the run is over, with a new session after every failure.
    pub fn work(&mut self) {
        while !self.run.is_over() {
            if let Ok(mut sql) = self.resume() {
                while !self.run.is_over() && self.transact(&mut sql).is_ok() {
                    thread::sleep(Duration::from_millis(random_range(0..20)));
                }
            }
            thread::sleep(REST);
        }
    }

    /// Compares every one of the writer's rows in the table with what it was told.
    pub fn audit(&mut self) -> Result<()> {
        let query = format!("SELECT id, amount FROM {} ORDER BY id", self.own_rows());
        let rows = wait_for("the rows", || self.resume()?.run(&query))?;
        let stored = rows.iter().map(|row| pair(row)).collect::<Result<BTreeMap<_, _>>>()?;
        let differs = |id: &&u64| stored.get(id) != self.amounts.get(id);
        if let Some(id) = self.amounts.keys().chain(stored.keys()).find(differs) {
            self.run.note(ClientEvent::Violation, format!("row {id} is not as it was committed"));
        }
        Ok(())
    }

    /// Opens a session, learns what became of the commit in doubt, and judges what the table holds.
    fn resume(&mut self) -> Result<Sql> {
        let mut sql = self.run.connect()?;
        let table = &self.run.settings.table;
        let head = self.head();
        // Unlike FOR UPDATE, this also waits for a head that is being inserted.
        sql.run(&format!(
            "BEGIN; INSERT INTO {table} (id) VALUES ({head}) ON CONFLICT (id) DO UPDATE SET amount = 0"
        ))?;
        sql.run("ROLLBACK")?;
        let floor = self.run.ledger(self.number).known();
        let query = format!("SELECT count(*), coalesce(sum(amount), 0) FROM {}", self.own_rows());
        let (rows, sum) = pair(sql.run(&query)?.first().context("no row came")?)?;
        let found = CountAndSum { rows, sum };
        match self.in_doubt.take() {
            Some(commit) if commit.balance == found => {
                self.keep(commit, ClientEvent::FoundCommitted)
            }
            Some(commit) => self.discard(commit, ClientEvent::FoundAborted),
            None => {}
        }
        let verdict = self.run.ledger(self.number).see(found, floor);
        self.run.uphold(format!("writer {} in the table", self.number), verdict);
        Ok(sql)
    }

    fn transact(&mut self, sql: &mut Sql) -> Result<()> {
        self.turn.0 += 1;
        let is_bulk = random_bool(0.002);
        let mut changes = self.draw(if is_bulk { CHANGING_ROWS } else { random_range(0..8) });
        // A bulk edit is over a megabyte, and so is logged in pieces.
        let upsert = self.upsert(&changes, if is_bulk { 200 } else { 5 });
        if random_bool(0.6) {
            return self.commit(sql, &upsert, changes);
        }
        let doomed = self.head() + random_range(1..=CHANGING_ROWS);
        changes.insert(doomed, None);
        let table = &self.run.settings.table;
        let undone = self.upsert(&self.draw(2), 5);
        let opened = sql.run(&format!(
            "BEGIN; {upsert}; SAVEPOINT s; {undone}; ROLLBACK TO s; \
             DELETE FROM {table} WHERE id = {doomed}"
        ));
        if opened.is_ok() && random_bool(0.8) {
            return self.commit(sql, "COMMIT", changes);
        }
        self.note(ClientEvent::Abandoned, self.turn);
        opened.and_then(|_| sql.run("ROLLBACK")).map(drop)
    }

    fn commit(&mut self, sql: &mut Sql, statement: &str, changes: Changes) -> Result<()> {
        let commit = SentCommit { turn: self.turn, balance: self.balance_after(&changes), changes };
        self.run.ledger(self.number).send(commit.turn, commit.balance);
        let outcome = sql.run(statement);
        if let Err(error) = &outcome {
            let why = sqlstate(error).unwrap_or("no answer");
            let writer = self.number;
            let turn = self.turn.0;
            self.run.note(
                ClientEvent::CommitFailed,
                format_args!("writer {writer} turn {turn}: {why}"),
            );
        }
        match outcome.as_ref().map_err(sqlstate) {
            Ok(_) => self.keep(commit, ClientEvent::Acknowledged),
            Err(None | Some("08007")) => self.in_doubt = Some(commit),
            Err(Some(_)) => self.discard(commit, ClientEvent::Refused),
        }
        outcome.map(drop)
    }

    fn keep(&mut self, commit: SentCommit, event: ClientEvent) {
        self.run.ledger(self.number).acknowledge(commit.turn);
        self.note(event, commit.turn);
        self.balance = commit.balance;
        for (id, amount) in commit.changes {
            match amount {
                Some(amount) => self.amounts.insert(id, amount),
                None => self.amounts.remove(&id),
            };
        }
    }

    fn discard(&self, commit: SentCommit, event: ClientEvent) {
        let verdict = self.run.ledger(self.number).abort(commit.balance);
        self.run.uphold(format!("writer {}", self.number), verdict);
        self.note(event, commit.turn);
    }

    fn balance_after(&self, changes: &Changes) -> CountAndSum {
        changes.iter().fold(self.balance, |CountAndSum { rows, sum }, (id, new)| {
            let old = self.amounts.get(id).copied();
            CountAndSum {
                rows: rows + u64::from(new.is_some()) - u64::from(old.is_some()),
                sum: sum + new.unwrap_or(0) - old.unwrap_or(0),
            }
        })
    }

    /// New amounts for the head, this transaction's receipt, and up to `others` more rows.
    fn draw(&self, others: u64) -> Changes {
        let others = (0..others).map(|_| random_range(1..=CHANGING_ROWS));
        let offsets = others.chain([0, CHANGING_ROWS + self.turn.0]);
        offsets.map(|offset| (self.head() + offset, Some(random_range(AMOUNTS)))).collect()
    }

    fn upsert(&self, changes: &Changes, words: u32) -> String {
        let row = |(id, amount): (&u64, &Option<u64>)| {
            let note = format!("repeat('w{} ', {words})", random_range(1000..9999));
            Some(format!("({id}, {}, {}, {note})", self.number, (*amount)?))
        };
        format!(
            "INSERT INTO {} VALUES {} ON CONFLICT (id) \
             DO UPDATE SET amount = EXCLUDED.amount, note = EXCLUDED.note",
            self.run.settings.table,
            changes.iter().filter_map(row).collect::<Vec<_>>().join(", ")
        )
    }

    fn head(&self) -> u64 {
        self.number * IDS_PER_WRITER
    }

    fn own_rows(&self) -> String {
        let table = &self.run.settings.table;
        let head = self.head();
        format!("{table} WHERE id >= {head} AND id < {}", head + IDS_PER_WRITER)
    }

    fn note(&self, event: ClientEvent, turn: TransactionNumber) {
        self.run.note(event, format_args!("writer {} turn {}", self.number, turn.0));
    }
}

fn pair(row: &[Option<String>]) -> Result<(u64, u64)> {
    let [Some(first), Some(second)] = row else { bail!("{row:?} is not two numbers") };
    Ok((first.parse()?, second.parse()?))
}
