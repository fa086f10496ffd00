//! The thread that keeps the process within its limit, by resizing what can be resized.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use snapdex_runtime::memory::{MemoryBudget, release_free_pages, resident_bytes};
use snapdex_runtime::priority::Priority;
use snapdex_search::SearchCaches;
use snapdex_segment::BlockCache;

use super::MemoryShares;

/// The target is below the limit by this fraction of it, or by the maximum. That is room for what
/// is allocated between two measurements.
const HEADROOM_DIVISOR: usize = 6;
const MAX_HEADROOM_BYTES: usize = 1 << 30;
/// Searches and writes go on under any pressure, so the segments and the requests each keep this
/// fraction of the limit.
const FLOOR_DIVISOR: usize = 32;
/// The process is measured again before it could reach the alarm by growing this fast.
const GROWTH_BYTES_PER_MILLISECOND: usize = 4 << 20;
const MIN_INTERVAL: Duration = Duration::from_millis(10);
const MAX_INTERVAL: Duration = Duration::from_secs(1);
/// Requests wait for a measurement once it is this late, unless the process is far from its limit.
const MAX_LATENESS: Duration = Duration::from_millis(15);

/// The parts of a node whose memory can be resized while it runs, apart from the segments.
pub struct ResizableMemory {
    pub caches: Arc<SearchCaches>,
    /// They get equal parts of the requests' share.
    pub requests: [MemoryBudget; 2],
}

/// An amount for each of those parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct ResizableBytes {
    requests: usize,
    caches: usize,
    segments: usize,
}

struct Governor {
    shares: MemoryShares,
    /// The size that the process is brought to.
    target_bytes: usize,
    /// Between the target and this, nothing is resized. Otherwise a full node would be giving free
    /// pages back at every measurement, only to fault them in again.
    alarm_bytes: usize,
    floor_bytes: usize,
}

/// Governs the process for as long as it lasts, if it has a limit.
pub fn start(shares: MemoryShares, parts: ResizableMemory) -> io::Result<()> {
    snapdex_segment::limit_term_tables(shares.term_table_bytes);
    let Some(limit_bytes) = shares.process_bytes else {
        BlockCache::global().set_capacity(shares.segment_bytes);
        return Ok(());
    };
    let governor = Governor::new(shares, limit_bytes);
    governor.adjust(&parts)?;
    let governing = move || {
        Priority::Urgent.adopt();
        loop {
            let pause = governor.adjust(&parts).unwrap_or_else(|error| {
                tracing::warn!("cannot measure the node's memory: {error}");
                MAX_INTERVAL
            });
            std::thread::sleep(pause);
        }
    };
    std::thread::Builder::new().name("governor".into()).spawn(governing).map(drop)
}

impl Governor {
    fn new(shares: MemoryShares, limit_bytes: usize) -> Governor {
        let headroom_bytes = (limit_bytes / HEADROOM_DIVISOR).min(MAX_HEADROOM_BYTES);
        let target_bytes = limit_bytes - headroom_bytes;
        let alarm_bytes = target_bytes + headroom_bytes / 4;
        Governor { shares, target_bytes, alarm_bytes, floor_bytes: limit_bytes / FLOOR_DIVISOR }
    }

    /// Measures the process and resizes its parts. Returns how long to wait before the next time.
    fn adjust(&self, parts: &ResizableMemory) -> io::Result<Duration> {
        let mut resident = resident_bytes()?;
        let is_alarmed = resident > self.alarm_bytes;
        let usual_request_bytes = self.shares.request_bytes.min(self.target_bytes / 2);
        if is_alarmed || self.divide(resident, parts.used()).requests < usual_request_bytes {
            // Nothing should be evicted or refused to make room for pages that are free already.
            release_free_pages();
            resident = resident_bytes()?;
        }
        if is_alarmed || resident <= self.target_bytes {
            parts.resize(self.divide(resident, parts.used()));
        }
        let milliseconds = self.alarm_bytes.saturating_sub(resident) / GROWTH_BYTES_PER_MILLISECOND;
        let until_alarm = Duration::from_millis(milliseconds as u64).max(MIN_INTERVAL);
        let expiry = Instant::now() + until_alarm + MAX_LATENESS;
        parts.requests.iter().for_each(|budget| budget.renew_until(expiry));
        Ok(until_alarm.min(MAX_INTERVAL))
    }

    /// What each part may take, in a process of `resident` bytes of which they have `used` some.
    fn divide(&self, resident: usize, used: ResizableBytes) -> ResizableBytes {
        let MemoryShares { request_bytes, cache_bytes, segment_bytes, .. } = self.shares;
        let fixed = resident.saturating_sub(used.requests + used.caches + used.segments);
        let resizable = self.target_bytes.saturating_sub(fixed);
        // The caches only save time, so requests may push them out.
        let requests = resizable.saturating_sub(self.floor_bytes).max(self.floor_bytes);
        let for_caching = resizable.saturating_sub(used.requests);
        let caches =
            cache_bytes.min((for_caching / 2).max(for_caching.saturating_sub(segment_bytes)));
        let segments = (for_caching - used.caches.min(caches)).max(self.floor_bytes);
        ResizableBytes {
            requests: requests.min(request_bytes),
            caches,
            segments: segments.min(segment_bytes),
        }
    }
}

impl ResizableMemory {
    fn used(&self) -> ResizableBytes {
        ResizableBytes {
            requests: self.requests.iter().map(MemoryBudget::reserved_bytes).sum(),
            caches: self.caches.report().entry_bytes as usize,
            segments: BlockCache::global().used_bytes(),
        }
    }

    fn resize(&self, ResizableBytes { requests, caches, segments }: ResizableBytes) {
        self.requests.iter().for_each(|budget| budget.set_limit(requests / self.requests.len()));
        self.caches.set_entry_bytes(caches);
        BlockCache::global().set_capacity(segments);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// All figures are in MiB, and in the order requests, caches, segments.
    fn divide(shares: MemoryShares, fixed: usize, used: [usize; 3]) -> [usize; 3] {
        let resident = (fixed + used.iter().sum::<usize>()) * MIB;
        let [requests, caches, segments] = used.map(|mebibytes| mebibytes * MIB);
        let governor = Governor::new(shares, shares.process_bytes.unwrap());
        let ResizableBytes { requests, caches, segments } =
            governor.divide(resident, ResizableBytes { requests, caches, segments });
        [requests, caches, segments].map(|bytes| bytes / MIB)
    }

    #[test]
    fn a_machine_of_32_gib_holds_19_gib_of_segments_beside_full_caches() {
        // The kernel reports a little less than the machine has.
        let shares = MemoryShares::of(31_000 / 8 * 7 * MIB, 8);
        let [_, caches, segments] = divide(shares, 2500, [200, shares.cache_bytes / MIB, 0]);
        assert_eq!(caches, shares.cache_bytes / MIB);
        assert!(segments >= 19 << 10, "{segments} MiB");
    }

    #[test]
    fn segments_give_way_first_then_caches_and_then_requests() {
        let shares = MemoryShares::of(840 * MIB, 2);
        assert_eq!(divide(shares, 100, [0, 0, 0]), [240, 120, 600]);
        assert_eq!(divide(shares, 100, [50, 120, 600]), [240, 120, 430]);
        assert_eq!(divide(shares, 400, [200, 120, 430]), [240, 50, 50]);
        assert_eq!(divide(shares, 600, [0, 50, 50]), [73, 50, 50]);
        assert_eq!(divide(shares, 800, [0, 50, 50]), [26, 0, 26]);
    }

    #[test]
    fn a_share_that_was_set_is_never_passed() {
        let shares = MemoryShares { segment_bytes: 0, ..MemoryShares::of(840 * MIB, 2) };
        assert_eq!(divide(shares, 500, [0, 0, 0]), [173, 120, 0]);
    }
}
