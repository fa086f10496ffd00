//! Keeping a replica that has lost the feed from filling the heap.
//!
//! Only the feed says that a writer has committed. A follower that is cut off from the database still
//! gets its leader's log, and would hold every change in it for as long as the fault lasts. So it
//! stops applying the log, which waits on the disk. It could answer no new snapshot in any case.

use std::time::Duration;

use tokio::time::Instant;

/// The database answers a read of the feed every second, even if it has nothing new.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// A small commit takes about this many times its size in the log until it is resolved.
const HEAP_BYTES_PER_LOG_BYTE: usize = 8;

/// What a replica has applied since its node last heard from the feed.
pub struct FeedSilence {
    since: Instant,
    log_bytes: usize,
}

impl FeedSilence {
    pub fn begin() -> Self {
        FeedSilence { since: Instant::now(), log_bytes: 0 }
    }

    pub fn count_applied(&mut self, log_bytes: usize) {
        self.log_bytes += log_bytes;
    }

    /// Whether the feed is lost, and what has been applied without it may take over `heap_bytes`.
    pub fn has_filled(&self, heap_bytes: usize) -> bool {
        self.log_bytes > heap_bytes / HEAP_BYTES_PER_LOG_BYTE
            && self.since.elapsed() >= SILENCE_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_long_silence_with_much_applied_stops_a_replica() {
        let mut busy = FeedSilence::begin();
        let mut quiet = FeedSilence::begin();
        busy.count_applied(1 << 20);
        quiet.count_applied(1 << 10);
        assert!(!busy.has_filled(1 << 20));
        tokio::time::advance(SILENCE_TIMEOUT).await;
        assert!(busy.has_filled(1 << 20) && !quiet.has_filled(1 << 20));
    }
}
