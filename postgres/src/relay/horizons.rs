//! Telling the index which snapshots it may still be asked about.
//!
//! The clerk opens every token and pin, and surveys the backends after it has taken the present. So
//! any snapshot is among those, or is taken later and includes all that the present does.

use std::time::Instant;

use snapdex_mvcc::{Horizon, Position};
use snapdex_protocol::status::{CleanupStatus, OpenSnapshot};

use super::clerk::Clerk;
use super::holds::Hold;
use crate::note::Note;
use crate::pg;

impl Clerk {
    /// Logs a horizon, if there is a new one.
    pub fn advance_horizon(&mut self) {
        self.survey_backends();
        let xmin = self.backends.xmin().map_or(self.present.xmin, |it| it.min(self.present.xmin));
        self.history.forget(xmin, &self.present);

        // A horizon takes up a position itself, so one that passed the last change would never
        // rest.
        let last = &self.log.chronicle.horizon;
        let last_change = self.log.chronicle.last_change;
        let leased = self.relay.leases.oldest(Instant::now()).map(|lease| lease.oldest);
        let bounds =
            [Some(self.settled()), self.backends.floor(), self.generations.floor(), leased]
                .into_iter()
                .flatten();
        let open = self.holds.iter().map(|hold| hold.placed.span()).chain(self.backends.spans());
        let open = open.chain(self.generations.spans());
        let horizon =
            Horizon::new(bounds.fold(last_change, Position::min), open).intersection(last);
        if horizon != *last {
            self.note(&Note::Horizon(horizon));
        }
        let search = self.relay.leases.oldest_search(&self.relay.network);
        let oldest = self.open_snapshots().chain(search).min_by_key(|it| it.position);
        self.held_by = oldest.filter(|it| it.position < last_change);
    }

    /// Notes which backends have snapshots now, and returns them all.
    pub fn survey_backends(&mut self) -> Vec<pg::Process> {
        let processes = pg::processes();
        let present = self.settled();
        self.backends.survey(&processes, present, |xmin| self.history.before_any_from(xmin));
        processes
    }

    /// The present includes every commit up to here, and so will every later snapshot.
    pub fn settled(&self) -> Position {
        self.history.settled(&self.present)
    }

    /// The tokens, pins and backends that hold snapshots, as an operator sees them.
    pub fn open_snapshots(&self) -> impl Iterator<Item = OpenSnapshot> {
        self.holds.iter().map(Hold::describe).chain(self.backends.describe())
    }

    pub fn cleanup_status(&self) -> CleanupStatus {
        CleanupStatus {
            automatic: !self.log.chronicle.is_cleanup_off,
            horizon: self.log.chronicle.horizon.position(),
            held_by: self.held_by.clone(),
            feed_records: self.log.feed.records_after(Position(0)) as u64,
        }
    }
}
