//! The log of slow searches. `docs/diagnose.md` explains its fields.

use std::time::Duration;

use parking_lot::Mutex;
use snapdex_protocol::Network;
use snapdex_search::ExecutionPhase::{Aggregations, Query, Response, Views};
use tokio::time::Instant;

use super::trace::{LeafTimings, SearchTrace, Stage};

/// A search that takes this long is logged, unless the node is told otherwise.
pub const DEFAULT_SLOW_SEARCH: Duration = Duration::from_millis(500);
/// When a node is in trouble every search is slow, and a line for each would fill its disk.
const LINES_PER_SECOND: u32 = 10;

/// Writes a line for each piece of work that was slow, up to a limited rate.
pub struct SlowLog {
    threshold: Duration,
    window: Mutex<RateWindow>,
}

struct RateWindow {
    began: Instant,
    lines: u32,
    /// Since the last line that was written.
    omitted: u64,
}

/// A search that has ended.
pub struct FinishedSearch<'a> {
    pub id: u64,
    pub origin: &'static str,
    pub outcome: &'static str,
    pub trace: &'a SearchTrace,
}

impl SlowLog {
    pub fn new(threshold: Duration) -> SlowLog {
        let window = Mutex::new(RateWindow { began: Instant::now(), lines: 0, omitted: 0 });
        SlowLog { threshold, window }
    }

    /// If a line is to be written, how many have been omitted before it.
    fn admit(&self, took: Duration) -> Option<u64> {
        if took < self.threshold {
            return None;
        }
        let mut window = self.window.lock();
        if window.began.elapsed() >= Duration::from_secs(1) {
            window.began = Instant::now();
            window.lines = 0;
        }
        if window.lines == LINES_PER_SECOND {
            window.omitted += 1;
            return None;
        }
        window.lines += 1;
        Some(std::mem::take(&mut window.omitted))
    }

    /// Logs a search at its root, with the breakdown of its slowest leaf request.
    pub fn search(
        &self,
        search: &FinishedSearch,
        network: &Network,
        source: impl FnOnce() -> String,
    ) {
        let FinishedSearch { id, origin, outcome, trace } = *search;
        let Some(omitted) = self.admit(trace.total()) else { return };
        let requests = &trace.leaf_requests;
        let slowest = requests.iter().max_by_key(|request| request.took);
        let timings = slowest.and_then(|request| request.timings);
        tracing::warn!(
            target: "slow_search",
            task = id,
            index = trace.index_names(),
            origin,
            outcome,
            took_ms = millis(trace.total()),
            snapshot_ms = millis(trace.spent(Stage::Snapshot)),
            leaves_ms = millis(trace.spent(Stage::Leaves)),
            epoch_ms = millis(trace.spent(Stage::Epoch)),
            root_ms = millis(trace.spent(Stage::Root)),
            leaf_requests = requests.len(),
            unanswered = requests.iter().filter(|request| request.timings.is_none()).count(),
            leaf = slowest.map(|request| network.name_of(request.node)),
            leaf_ms = slowest.map(|request| millis(request.took)),
            catch_up_ms = timings.map(|it| millis(it.catch_up)),
            queue_ms = timings.map(|it| millis(it.queue)),
            disk_ms = timings.map(|it| millis(it.disk)),
            views_ms = timings.map(|it| millis(it.spent(Views))),
            query_ms = timings.map(|it| millis(it.spent(Query))),
            aggregations_ms = timings.map(|it| millis(it.spent(Aggregations))),
            response_ms = timings.map(|it| millis(it.spent(Response))),
            transit_ms = slowest.and_then(|request| request.transit()).map(millis),
            omitted = (omitted > 0).then_some(omitted),
            // It is JSON, so it has no line break.
            source = %source(),
            "slow search"
        );
    }

    /// Logs a request at its leaf. The root never learns the timings of one that did not succeed.
    pub fn unanswered_leaf_request(&self, shards: usize, timings: &LeafTimings) {
        let Some(omitted) = self.admit(timings.total()) else { return };
        tracing::warn!(
            target: "slow_search",
            shards,
            catch_up_ms = millis(timings.catch_up),
            queue_ms = millis(timings.queue),
            disk_ms = millis(timings.disk),
            views_ms = millis(timings.spent(Views)),
            query_ms = millis(timings.spent(Query)),
            aggregations_ms = millis(timings.spent(Aggregations)),
            response_ms = millis(timings.spent(Response)),
            omitted = (omitted > 0).then_some(omitted),
            "a slow leaf request ended unanswered"
        );
    }
}

fn millis(time: Duration) -> f64 {
    (time.as_micros() / 100) as f64 / 10.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_cut_short_and_the_next_line_says_by_how_much() {
        let log = SlowLog::new(DEFAULT_SLOW_SEARCH);
        assert_eq!(log.admit(DEFAULT_SLOW_SEARCH / 2), None);
        assert_eq!((0..25).filter_map(|_| log.admit(DEFAULT_SLOW_SEARCH)).count(), 10);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_eq!(log.admit(DEFAULT_SLOW_SEARCH), Some(15));
        assert_eq!(log.admit(DEFAULT_SLOW_SEARCH), Some(0));
    }
}
