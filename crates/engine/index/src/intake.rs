//! What each change and each outcome does to a replica's state.
//!
//! The stream only ever adds invisible things: versions and side records, filed under their writer.
//! Visibility changes in one place, [`State::commit`], when the feed says so. A writer that the
//! feed never mentions therefore never becomes visible, whatever became of its abort.
//!
//! A build is the exception. Its rows are visible from the beginning of time, and changes made
//! during its scan arrive among them, in any order. So no outcome is applied until the base is
//! complete; then each commit is either in the base already, or applies on top of it. Horizons
//! wait in the same queue, so nothing that has committed is cleaned up during a build.

use std::ops::Range;
use std::sync::Arc;

use snapdex_mvcc::{Change, Horizon, Position, RolledBack, Stamp, Succession, Writer};
use snapdex_schema::{Key, Mapping, Row};
use snapdex_segment::Doc;

use crate::history::Effect;
use crate::ledger::Ledger;
use crate::lineage::Lineage;
use crate::outcomes::{Outcome, Outcomes};
use crate::replay::{Replay, find, replay};
use crate::state::{Phase, RESTORED, State};
use crate::unresolved::{Address, Pending};

/// What was impossible about a change or an outcome.
type Fault = String;

impl State {
    /// Takes in the next changes of the stream.
    pub(crate) fn take(&mut self, changes: impl Iterator<Item = Change>, mapping: &Mapping) {
        if self.failure().is_none() {
            let changes = changes.filter(|change| !self.is_too_late(change)).collect();
            let result = self.add(changes, mapping);
            self.fail_on(result);
        }
    }

    /// Applies every outcome that no longer has to wait.
    pub(crate) fn resolve(&mut self, outcomes: &mut Outcomes) {
        while !self.progress.is_building()
            && let Some((position, outcome)) = outcomes.pop_ready(&self.progress.streams)
        {
            match outcome {
                Outcome::Commit { writer, rolled_back, .. } => {
                    let result = self.commit(position, writer, &rolled_back);
                    self.fail_on(result);
                    self.forget(writer);
                }
                Outcome::Incarnation(succession) => self.begin_incarnation(&succession),
                Outcome::Horizon(horizon) => self.narrow(&horizon),
            }
        }
        self.position = outcomes.applied();
    }

    /// Whether the feed overtook the stream, and has said that the writer will never commit.
    fn is_too_late(&self, change: &Change) -> bool {
        matches!(change, Change::Version(stamp, _) | Change::SideRecord(stamp, _)
            if stamp.writer.incarnation < self.progress.incarnation)
    }

    fn add(&mut self, changes: Vec<Change>, mapping: &Mapping) -> Result<(), Fault> {
        self.warm_keys(&changes);
        let mut docs = self.push_rows(&changes, mapping)?;
        let mut next_doc = || docs.next().map(Doc).expect("each row was pushed");
        for change in changes {
            match change {
                Change::Version(stamp, _) => {
                    self.tail().unresolved.push(stamp, Pending::Version(next_doc()));
                }
                Change::SideRecord(stamp, key) => self.add_side_record(stamp, key),
                Change::Abort(writer) => self.forget(writer),
                Change::Base(_) => {
                    self.expect_base()?;
                    self.tail().newest.show(next_doc());
                }
                Change::BaseComplete(base) => {
                    self.expect_base()?;
                    self.progress.lineage = Lineage::starting_with(base.signature);
                    self.progress.phase = Phase::Ready { base: Arc::new(base) };
                }
            }
        }
        Ok(())
    }

    /// Each side record will look for its key in every part, so all those cache misses are begun now.
    fn warm_keys(&self, changes: &[Change]) {
        let live = self.ledgers.iter().filter(|ledger| ledger.newest.count() > 0);
        for change in changes {
            if let Change::SideRecord(_, key) = change {
                live.clone().filter_map(|it| it.part().segment()).for_each(|it| it.warm(key));
            }
        }
    }

    /// Appends the changes' rows to the tail, and returns their docs. They go in together because
    /// each append makes a new state of the tail.
    fn push_rows(&mut self, changes: &[Change], mapping: &Mapping) -> Result<Range<u32>, Fault> {
        let rows = changes.iter().filter_map(row_of);
        if let Some(row) = rows.clone().find(|row| !mapping.fits(row)) {
            return Err(format!("row {} does not fit the mapping", row.key));
        }
        let ledger = self.tail();
        let docs = match rows.clone().next() {
            Some(_) => ledger.newest.append(rows),
            None => ledger.docs..ledger.docs,
        };
        assert_eq!(docs.start, ledger.docs, "something else has appended to the tail");
        ledger.docs = docs.end;
        Ok(docs)
    }

    fn add_side_record(&mut self, stamp: Stamp, key: Key) {
        let live = find(self.ledgers.len(), |place| &self.ledgers[place].newest, &key);
        let guess = live.map(|(place, doc)| Address { part: self.ledgers[place].id, doc });
        self.tail().unresolved.push(stamp, Pending::SideRecord { key, guess });
    }

    fn expect_base(&self) -> Result<(), Fault> {
        match self.progress.phase {
            Phase::Building => Ok(()),
            _ => Err("its build went on after it was complete".into()),
        }
    }

    fn commit(
        &mut self,
        position: Position,
        writer: Writer,
        rolled_back: &RolledBack,
    ) -> Result<(), Fault> {
        match &self.progress.phase {
            Phase::Ready { base } if !base.includes(writer, position) => {}
            _ => return Ok(()),
        }
        if !self.is_unresolved(writer) {
            return Err(format!("writer {writer} committed, but its changes are missing"));
        }
        let newest = |place: usize| &self.ledgers[place].newest;
        let Replay { deltas, unmatched } =
            replay(&self.ledgers, newest, writer, |command| !rolled_back.contains(command));
        if let Some(key) = unmatched {
            return Err(format!("writer {writer} ended row {key}, which has no live version"));
        }
        for (ledger, delta) in self.ledgers.iter_mut().zip(deltas) {
            if !delta.is_empty() {
                Arc::make_mut(ledger).record(Arc::new(Effect { position, writer, delta }));
            }
        }
        Ok(())
    }

    fn forget(&mut self, writer: Writer) {
        for ledger in self.ledgers.iter_mut().filter(|ledger| ledger.unresolved.contains(writer)) {
            Arc::make_mut(ledger).unresolved.forget(writer);
        }
        self.overlays.forget(writer);
    }

    fn begin_incarnation(&mut self, succession: &Succession) {
        match self.progress.lineage.extended(succession) {
            Some(lineage) => self.progress.lineage = lineage,
            None => self.fail_on(Err(RESTORED.into())),
        }
        let incarnation = succession.incarnation;
        self.progress.incarnation = self.progress.incarnation.max(incarnation);
        self.progress.streams.forget_before(incarnation);
        for ledger in &mut self.ledgers {
            Arc::make_mut(ledger).unresolved.retain(|writer| writer.incarnation >= incarnation);
        }
    }

    /// The proof's horizon and the ledgers change in one step, so no state admits a snapshot whose
    /// versions it has let go. That holds even if a horizon should keep more than the last did.
    fn narrow(&mut self, horizon: &Horizon) {
        let horizon = Arc::new(self.progress.horizon.intersection(horizon));
        self.ledgers.iter_mut().for_each(|ledger| Arc::make_mut(ledger).trim(&horizon));
        self.progress.horizon = horizon;
        self.overlays.trim(&self.ledgers);
    }

    fn fail_on(&mut self, result: Result<(), Fault>) {
        if let Err(reason) = result {
            self.progress.phase = Phase::Failed { reason: reason.into() };
        }
    }

    fn tail(&mut self) -> &mut Ledger {
        Arc::make_mut(self.ledgers.last_mut().expect("there is always a tail"))
    }
}

fn row_of(change: &Change) -> Option<&Row> {
    match change {
        Change::Version(_, row) | Change::Base(row) => Some(row),
        _ => None,
    }
}
