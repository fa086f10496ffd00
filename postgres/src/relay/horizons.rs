//! Telling the index which snapshots it may still be asked about.
//!
//! The main thread opens every token and pin, and polls the backends after it has taken the latest
//! snapshot. So any snapshot is among those, or is taken later and includes all that the latest
//! snapshot does.

use std::time::Instant;

use snapdex_mvcc::{Horizon, Position};
use snapdex_protocol::status::{CleanupStatus, OpenSnapshot};
use snapdex_relay::held_snapshots::HeldSnapshot;

use super::main_thread::MainThread;
use crate::pg;
use crate::wal_record::WalRecord;

impl MainThread {
    /// Logs a horizon, if there is a new one.
    pub fn advance_horizon(&mut self) {
        self.poll_backends();
        let unmapped = self.backends.xmin().into_iter().chain(self.generations.xmin());
        let xmin = unmapped.fold(self.latest.xmin, Ord::min);
        self.commit_order.forget(xmin, &self.latest);

        // A horizon takes up a position itself, so one that passed the last change would never
        // rest.
        let last = &self.log.wal_state.horizon;
        let last_change = self.log.wal_state.last_change;
        let leased = self.relay.leases.oldest(Instant::now()).map(|lease| lease.oldest);
        let bounds =
            [Some(self.settled()), self.backends.floor(), self.generations.floor(), leased]
                .into_iter()
                .flatten();
        let open =
            self.holds.iter().map(|hold| hold.feed_snapshot.span()).chain(self.backends.spans());
        let open = open.chain(self.generations.spans());
        let now = Instant::now();
        let enrolled = self.relay.enrolled();
        self.standbys.tick(self.log.wal_state.head(), now);
        let of_standbys: Vec<_> =
            self.standbys.needs(&enrolled, last, now).map(|it| it.1).collect();
        let bounds = bounds.chain(of_standbys.iter().map(|needs| needs.position()));
        let open = open.chain(of_standbys.iter().flat_map(|needs| needs.open().iter().cloned()));
        let standbys = self.standbys.describe(&enrolled, last, now);
        let horizon = Horizon::new(bounds.fold(last_change, Position::min), open)
            .intersection(last)
            .limited(last);
        if horizon != *last {
            self.write_record(&WalRecord::Horizon(horizon));
        }
        let search = self.relay.leases.oldest_search(&self.relay.network);
        let oldest =
            self.open_snapshots().chain(search).chain(standbys).min_by_key(|it| it.position);
        self.held_by = oldest.filter(|it| it.position < last_change);
    }

    /// Records which backends have snapshots now, and returns them all.
    pub fn poll_backends(&mut self) -> Vec<pg::BackendProcess> {
        let processes = pg::processes(&self.searched_databases());
        let latest = self.settled();
        self.backends.record_poll(&processes, latest, &self.commit_order);
        processes
    }

    /// The latest snapshot includes every commit up to here, and so will every later snapshot.
    pub fn settled(&self) -> Position {
        self.commit_order.settled(&self.latest)
    }

    /// The tokens, pins and backends that hold snapshots, as an operator sees them.
    pub fn open_snapshots(&self) -> impl Iterator<Item = OpenSnapshot> {
        self.holds.iter().map(HeldSnapshot::describe).chain(self.backends.describe())
    }

    pub fn cleanup_status(&self) -> CleanupStatus {
        CleanupStatus {
            automatic: !self.log.wal_state.is_cleanup_off,
            horizon: self.log.wal_state.horizon.position(),
            held_by: self.held_by.clone(),
            feed_records: self.log.feed.records_after(Position(0)) as u64,
        }
    }
}
