//! Keeps backfills and large writers from delaying short commits.
//!
//! A shard applies its stream in order, so a commit waits for all that is ahead of it. While short
//! commits are arriving, bulk changes therefore join the stream a *slice* at a time. One slice
//! fills while the one before it is on its way. A replica indexes a slice in about half a round
//! trip, so that a slow network does not starve bulk work.

use std::time::Duration;

use snapdex_mvcc::Serial;
use tokio::time::Instant;

/// The size of a slice, for each millisecond of a round trip.
const SLICE_BYTES: usize = 16 << 10;
/// A search waits for a short commit, and so for all that is ahead of it to be indexed.
const MAX_UNINDEXED_SLICES: usize = 8;
/// Bulk changes are paced for this long after a short commit.
const PACED_FOR: Duration = Duration::from_millis(250);
/// With each answer, the quickest round trip is forgotten by this factor.
const ROUND_TRIP_DRIFT: f64 = 1.01;

/// Decides when one stream takes more bulk changes.
#[derive(Default)]
pub struct BulkPacer {
    last_short_commit: Option<Instant>,
    quickest_round_trip: Option<Duration>,
    filled_bytes: usize,
    /// The last change of the latest full slice, and of the one before it.
    latest: Serial,
    earlier: Serial,
}

impl BulkPacer {
    pub fn record_short_commit(&mut self) {
        self.last_short_commit = Some(Instant::now());
    }

    pub fn record_round_trip(&mut self, took: Duration) {
        let remembered = self.quickest_round_trip.map(|it| it.mul_f64(ROUND_TRIP_DRIFT));
        self.quickest_round_trip = Some(remembered.map_or(took, |it| it.min(took)));
    }

    /// Counts bulk changes up to `last`. Returns true if they fill a slice, which must then be sent.
    pub fn add(&mut self, last: Serial, bytes: usize) -> bool {
        self.filled_bytes += bytes;
        if self.filled_bytes < self.slice_bytes() {
            return false;
        }
        self.filled_bytes = 0;
        let is_paced = self.is_paced();
        if is_paced {
            self.earlier = std::mem::replace(&mut self.latest, last);
        }
        is_paced
    }

    /// How far bulk changes may be ahead of what the replicas have indexed, for short commits' sake.
    pub fn max_unindexed_bytes(&self) -> usize {
        if self.is_paced() { MAX_UNINDEXED_SLICES * self.slice_bytes() } else { usize::MAX }
    }

    fn is_paced(&self) -> bool {
        self.last_short_commit.is_some_and(|it| it.elapsed() < PACED_FOR)
    }

    fn slice_bytes(&self) -> usize {
        SLICE_BYTES * self.quickest_round_trip.unwrap_or_default().as_millis().max(1) as usize
    }

    /// The change that must be durable before any more are added.
    pub fn awaited(&self) -> Serial {
        self.earlier
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn bulk_changes_wait_only_beside_short_commits_and_for_all_but_the_latest_slice() {
        let mut pacer = BulkPacer::default();
        assert!(!pacer.add(Serial(10), SLICE_BYTES));
        pacer.record_short_commit();
        assert!(!pacer.add(Serial(19), SLICE_BYTES - 1));
        assert!(pacer.add(Serial(20), 1));
        assert_eq!(pacer.awaited(), Serial(0));
        assert!(pacer.add(Serial(30), SLICE_BYTES));
        assert_eq!(pacer.awaited(), Serial(20));

        tokio::time::sleep(PACED_FOR).await;
        assert!(!pacer.add(Serial(40), SLICE_BYTES));
        assert_eq!(pacer.awaited(), Serial(20));
    }

    #[tokio::test(start_paused = true)]
    async fn slices_grow_with_the_round_trip_but_not_with_one_slow_answer() {
        let mut pacer = BulkPacer::default();
        pacer.record_short_commit();
        pacer.record_round_trip(Duration::from_millis(10));
        pacer.record_round_trip(Duration::from_secs(5));
        assert!(!pacer.add(Serial(1), 9 * SLICE_BYTES));
        assert!(pacer.add(Serial(2), SLICE_BYTES));
    }
}
