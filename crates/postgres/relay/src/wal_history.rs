//! Which floors a server's WAL contains.
//!
//! Positions in the WAL repeat: a copy of a server writes other records at the same places. But a
//! copy must first start, which leaves a record. So the WAL is divided into *runs*. Each begins with
//! a random nonce that a primary has logged, and ends with the next nonce or the next start. A floor
//! is a position with the nonce of its run, and two WALs that both have it agree up to there.

use serde::{Deserialize, Serialize};
use snapdex_protocol::record::Floor;

/// The map has a floor of one of the last few runs, however many claims have failed since.
const MAX_RUNS: usize = 1024;

/// The latest runs of one WAL, oldest first.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct WalHistory {
    runs: Vec<Run>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Run {
    nonce: u64,
    start: u64,
    /// Its start, or its last commit that changed an index.
    last_change: u64,
    /// Only the last run can be open.
    end: Option<u64>,
}

impl WalHistory {
    /// Applies a record with this nonce. It may be repeated, or read a second time.
    pub fn record_nonce(&mut self, nonce: u64, position: u64) {
        if self.runs.iter().all(|run| run.nonce != nonce) {
            self.close(position);
            self.runs.drain(..self.runs.len().saturating_sub(MAX_RUNS - 1));
            self.runs.push(Run { nonce, start: position, last_change: position, end: None });
        }
    }

    /// Applies the record of a shutdown or of the end of a recovery, which begins at `position`.
    pub fn record_start(&mut self, position: u64) {
        if self.open_run().is_some_and(|run| run.start <= position) {
            self.close(position);
        }
    }

    /// Applies a commit that changed an index.
    pub fn record_change(&mut self, position: u64) {
        if let Some(run) = self.runs.last_mut().filter(|run| run.end.is_none()) {
            run.last_change = position;
        }
    }

    /// Forgets all that follows `position`, at which a standby was promoted.
    pub fn truncate(&mut self, position: u64) {
        self.runs.retain(|run| run.start <= position);
        if let Some(run) = self.runs.last_mut() {
            run.end = Some(run.end.map_or(position, |end| end.min(position)));
        }
    }

    /// The floor of a primary: a WAL that contains it has every commit that changed an index. There
    /// is none until a nonce has been logged since the server started.
    pub fn floor(&self) -> Option<Floor> {
        self.open_run().map(|run| Floor { position: run.last_change, nonce: run.nonce })
    }

    /// Whether this WAL, which is on disk up to `flushed`, contains `floor`.
    pub fn contains(&self, floor: Floor, flushed: u64) -> bool {
        let has_it = |run: &Run| floor.position <= run.end.unwrap_or(flushed);
        self.runs.iter().any(|run| run.nonce == floor.nonce && has_it(run))
    }

    fn open_run(&self) -> Option<&Run> {
        self.runs.last().filter(|run| run.end.is_none())
    }

    fn close(&mut self, position: u64) {
        if let Some(run) = self.runs.last_mut() {
            run.end.get_or_insert(position);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_lacks_a_later_floor_however_far_its_own_wal_grows() {
        let mut original = WalHistory::default();
        original.record_nonce(7, 100);
        original.record_change(150);
        let early = original.floor().unwrap();
        let mut copy = original.clone();
        original.record_change(300);
        let late = original.floor().unwrap();

        copy.record_start(200);
        assert!(copy.floor().is_none());
        copy.record_nonce(8, 210);
        assert!(copy.contains(early, 1000) && !copy.contains(late, 1000));
        assert!(!original.contains(copy.floor().unwrap(), 1000));

        original.record_start(400);
        assert!(original.contains(late, 400));
    }

    #[test]
    fn a_standby_may_read_its_wal_again_and_keeps_only_what_it_was_promoted_with() {
        let mut standby = WalHistory::default();
        for _ in 0..2 {
            standby.record_nonce(7, 100);
            standby.record_start(200);
            standby.record_nonce(8, 300);
        }
        let floor = |position, nonce| Floor { position, nonce };
        assert!(standby.contains(floor(350, 8), 400) && !standby.contains(floor(450, 8), 400));
        standby.truncate(150);
        assert!(standby.contains(floor(150, 7), 1000));
        assert!(!standby.contains(floor(160, 7), 1000) && !standby.contains(floor(300, 8), 1000));
    }
}
