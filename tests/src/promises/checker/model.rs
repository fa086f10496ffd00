//! What each lane held after each step of each transaction, worked out from the statements alone.
//!
//! A transaction starts from the rows that its parent left. A parent sent its `COMMIT` before its
//! child could lock the head, so replaying them in the order of their ends finds every parent done.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};

use super::extra_searches::{EquivalentRowGroup, classes};
use super::{CheckResult, Promise};
use crate::promises::history::{
    PartitionChecksum, ReadQuery, RunHistory, Snapshot, Transaction, TransactionNumber,
    TransactionOutcome, TransactionStep,
};
use crate::promises::run::HITS;
use crate::promises::table::{LANES, Row, RowPartition, Rows, TITLES, ZONES, head_key};

/// All that an answer can reveal of one state of one lane.
pub struct PartitionState {
    pub all: RowSummary,
    /// Of the rows that [`ReadQuery::Ranked`] matches.
    pub ranked: RowSummary,
    /// Of the head alone.
    pub head: RowSummary,
    pub classes: Vec<EquivalentRowGroup>,
}

/// A summary of some rows.
pub struct RowSummary {
    pub sums: PartitionChecksum,
    /// Those that may be hits.
    pub top: Vec<Row>,
    pub zones: [u64; ZONES as usize],
    pub titles: [u64; TITLES.len()],
}

pub struct ReferenceModel<'a> {
    pub transactions: HashMap<TransactionNumber, &'a Transaction>,
    /// The rows that each transaction left, if it may have committed.
    pub left: HashMap<(RowPartition, TransactionNumber), Rows>,
    /// For each transaction, before its first step and after each.
    states: HashMap<(RowPartition, TransactionNumber), Vec<PartitionState>>,
}

impl<'a> ReferenceModel<'a> {
    pub fn replay(record: &'a RunHistory, verdict: &mut CheckResult) -> ReferenceModel<'a> {
        let transactions = record.transactions.iter().map(|each| (each.stamp, each)).collect();
        let mut model =
            ReferenceModel { transactions, left: HashMap::new(), states: HashMap::new() };
        for lane in 0..LANES {
            let rows = BTreeMap::from([(head_key(lane), Row::head(lane, 0))]);
            model.states.insert((lane, 0), vec![PartitionState::of(&rows)]);
            model.left.insert((lane, 0), rows);
        }
        let mut by_end: Vec<_> = record.transactions.iter().collect();
        by_end.sort_by_key(|transaction| transaction.end.from);
        for transaction in by_end {
            for (&lane, &parent) in &transaction.parents {
                model.replay_lane(transaction, lane, parent, verdict);
            }
        }
        model
    }

    /// A lane after `steps` steps of the transaction `stamp`, or after all of them.
    pub fn state(
        &self,
        lane: RowPartition,
        stamp: TransactionNumber,
        steps: Option<usize>,
    ) -> Option<&PartitionState> {
        let states = self.states.get(&(lane, stamp))?;
        steps.map_or(states.last(), |steps| states.get(steps))
    }

    /// The transaction whose own writes to `lane` a snapshot includes, and how many of its steps.
    pub fn own_steps(
        &self,
        snapshot: Snapshot,
        lane: RowPartition,
    ) -> Option<(TransactionNumber, usize)> {
        snapshot.own.filter(|(stamp, _)| {
            self.transactions.get(stamp).is_some_and(|own| own.parents.contains_key(&lane))
        })
    }

    /// All the rows of a lane: after the steps of `own` if that is given, or else as `head` left them.
    pub fn rows(
        &self,
        lane: RowPartition,
        head: TransactionNumber,
        own: Option<(TransactionNumber, usize)>,
    ) -> Option<Cow<'_, Rows>> {
        let Some((stamp, steps)) = own else {
            return self.left.get(&(lane, head)).map(Cow::Borrowed);
        };
        let transaction = self.transactions[&stamp];
        let mut rows = self.left.get(&(lane, transaction.parents[&lane]))?.clone();
        rows.insert(head_key(lane), Row::head(lane, stamp));
        let mut savepoints = Vec::new();
        for step in transaction.steps.get(..steps)? {
            replay_step(step, lane, &mut rows, &mut savepoints);
        }
        Some(Cow::Owned(rows))
    }

    fn replay_lane(
        &mut self,
        of: &Transaction,
        lane: RowPartition,
        parent: TransactionNumber,
        verdict: &mut CheckResult,
    ) {
        let stamp = of.stamp;
        let Some(mut rows) = self.left.get(&(lane, parent)).cloned() else {
            let evidence =
                format!("{stamp} found {parent}, uncommitted, in the head of lane {lane}");
            return verdict.broken_at(Promise::Invisible, of.began, evidence);
        };
        rows.insert(head_key(lane), Row::head(lane, stamp));
        let mut states = vec![PartitionState::of(&rows)];
        let mut savepoints = Vec::new();
        for step in &of.steps {
            if let Some(expected) = replay_step(step, lane, &mut rows, &mut savepoints)
                && !matches!(step, TransactionStep::Edit(_, touched) if *touched == expected)
            {
                let evidence = format!("{stamp}: {step:?} should touch {expected} rows");
                verdict.broken_at(Promise::Exact, of.began, evidence);
            }
            states.push(PartitionState::of(&rows));
        }
        self.states.insert((lane, stamp), states);
        if matches!(of.outcome, TransactionOutcome::Acknowledged | TransactionOutcome::Unknown) {
            self.left.insert((lane, stamp), rows);
        }
    }
}

/// Does a step to the rows of `lane`. If it edits that lane, returns how many rows it touches.
fn replay_step(
    step: &TransactionStep,
    lane: RowPartition,
    rows: &mut Rows,
    savepoints: &mut Vec<Rows>,
) -> Option<u64> {
    match step {
        TransactionStep::Edit(edit, _) => return (edit.lane() == lane).then(|| edit.apply(rows)),
        TransactionStep::Savepoint => savepoints.push(rows.clone()),
        TransactionStep::RollBack => {
            savepoints.last().into_iter().for_each(|saved| rows.clone_from(saved))
        }
        TransactionStep::Release => _ = savepoints.pop(),
    }
    None
}

impl PartitionState {
    fn of(rows: &Rows) -> PartitionState {
        let mut dearest: Vec<_> = rows.values().collect();
        dearest.sort_unstable_by_key(|row| (std::cmp::Reverse(row.amount), row.id));
        let all = RowSummary::of(rows.values(), dearest.into_iter().take(HITS));

        // Rows with one title have one score, so only the first few with each can be hits.
        let words = ReadQuery::Ranked.words();
        let matches = TITLES.map(|title| title.split(' ').any(|word| words.contains(&word)));
        let matching = || rows.values().filter(|row| matches[row.title as usize]);
        let firsts = |title| matching().filter(move |row| row.title == title).take(HITS);
        let ranked = RowSummary::of(matching(), (0..TITLES.len() as u8).flat_map(firsts));
        let head = RowSummary::of(rows.values().take(1), rows.values().take(1));
        PartitionState { all, ranked, head, classes: classes(rows) }
    }

    /// The rows that `question` matches.
    pub fn matching(&self, question: ReadQuery) -> &RowSummary {
        match question {
            ReadQuery::Sorted => &self.all,
            ReadQuery::Ranked => &self.ranked,
            ReadQuery::Heads => &self.head,
        }
    }
}

impl RowSummary {
    fn of<'a>(
        rows: impl Iterator<Item = &'a Row>,
        top: impl Iterator<Item = &'a Row>,
    ) -> RowSummary {
        let (mut sums, mut zones, mut titles) =
            <(PartitionChecksum, [u64; _], [u64; _])>::default();
        for row in rows {
            sums.head = sums.head.max(row.stamp);
            sums.rows += 1;
            sums.ids += row.id;
            sums.amounts += row.amount;
            titles[row.title as usize] += 1;
            row.zone.inspect(|&zone| zones[zone as usize] += 1);
        }
        RowSummary { sums, top: top.copied().collect(), zones, titles }
    }
}
