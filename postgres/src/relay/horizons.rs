//! Telling the index which snapshots it may still be asked about.
//!
//! Any backend may search at any snapshot that it has, and all that others can see of those is
//! their least `xmin`. Such a snapshot includes every commit with a lower id, so the horizon stays
//! before the first commit with that id or a higher one: just where `VACUUM` stays. A snapshot that
//! is taken later includes all that the present does.

use std::collections::BTreeMap;
use std::time::Instant;

use snapdex_mvcc::{Horizon, Position};
use snapdex_protocol::status::{CleanupStatus, OpenSnapshot};

use super::clerk::Clerk;
use super::holds::Hold;
use crate::note::Note;
use crate::pg;
use crate::xid::Xid;

/// What the clerk knows of the horizon, beyond the WAL.
#[derive(Default)]
pub struct Horizons {
    /// Each backend that had snapshots at the last survey, with their `xmin` and since when.
    backends: BTreeMap<(i32, Xid), Instant>,
    /// The oldest that held it back.
    oldest: Option<OpenSnapshot>,
}

impl Clerk {
    /// Logs a horizon, if there is a new one.
    pub fn advance_horizon(&mut self) {
        let Ok(present) = self.place(&self.present).map(|present| present.settled()) else {
            return;
        };
        self.survey_backends();
        let xmin = self.horizons.backends.keys().map(|(_, xmin)| *xmin).min();
        self.history.forget(
            xmin.map_or(self.present.xmin, |xmin| xmin.min(self.present.xmin)),
            &self.present,
        );
        let (last, last_change) = (&self.log.chronicle.horizon, self.log.chronicle.last_change);
        // A horizon takes up a position itself, so one that passed the last change would never rest.
        let bounds = [
            xmin.map(|xmin| self.floor(xmin)),
            self.relay.leases.oldest(Instant::now()).map(|it| it.oldest),
        ];
        let position = bounds.into_iter().flatten().fold(present.min(last_change), Position::min);
        let horizon = Horizon::new(position, self.holds.iter().map(|hold| hold.placed.span()))
            .intersection(last);
        if horizon != *last {
            self.note(&Note::Horizon(horizon));
        }
        let holders =
            self.open_snapshots().chain(self.relay.leases.oldest_search(&self.relay.network));
        self.horizons.oldest =
            holders.min_by_key(|it| it.position).filter(|it| it.position < last_change);
    }

    /// Notes which backends have snapshots now, and returns them all.
    pub fn survey_backends(&mut self) -> Vec<pg::Process> {
        let (processes, now, known) = (pg::processes(), Instant::now(), &self.horizons.backends);
        let backends = processes.iter().filter_map(|it| Some((it.pid, it.xmin?)));
        self.horizons.backends = backends.map(|it| (it, *known.get(&it).unwrap_or(&now))).collect();
        processes
    }

    /// The tokens, pins and backends that hold snapshots, as an operator sees them.
    pub fn open_snapshots(&self) -> impl Iterator<Item = OpenSnapshot> {
        let backends = self.horizons.backends.iter().map(|(&(pid, xmin), since)| OpenSnapshot {
            position: self.floor(xmin),
            holder: format!("backend {pid}"),
            age_seconds: since.elapsed().as_secs(),
        });
        self.holds.iter().map(Hold::describe).chain(backends)
    }

    pub fn cleanup_status(&self) -> CleanupStatus {
        CleanupStatus {
            automatic: !self.log.chronicle.is_cleanup_off,
            horizon: self.log.chronicle.horizon.position(),
            held_by: self.horizons.oldest.clone(),
            feed_records: self.log.feed.records_after(Position(0)) as u64,
        }
    }

    /// No snapshot with this `xmin` looks before here.
    fn floor(&self, xmin: Xid) -> Position {
        self.history.before_any_from(xmin, self.log.chronicle.head())
    }
}
