//! A limit on the memory that many requests may hold together.
//!
//! Requests are charged for what they really allocate, as with ClickHouse's memory tracker, so no
//! code has to estimate its own size. A request is charged *after* it has allocated, at the next point
//! where it can be stopped. So each thread can pass the limit by one step of work.
//!
//! A request may never hold more than is left free for the others. This is the dynamic threshold
//! that network switches use for shared buffers (Choudhury and Hahne, 1998). One request can use half
//! of an empty budget, and large requests are refused long before small ones are.

use std::fmt;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::thread;
use std::time::{Duration, Instant};

use crate::memory::AllocationMeter;

/// Reservations are rounded down to a multiple of this. So most requests never touch the shared
/// counter, and small ones, such as health checks, are never refused.
const GRANULE_BYTES: usize = 64 << 10;

/// A request waits at most this long for an expired limit to be renewed, since it may hold a lock that
/// the renewal needs.
const MAX_RENEWAL_WAIT: Duration = Duration::from_millis(100);
const RENEWAL_POLL_INTERVAL: Duration = Duration::from_millis(1);
const NEVER: u64 = u64::MAX;

/// Memory that requests share. Clones refer to the same budget.
#[derive(Clone)]
pub struct MemoryBudget(Arc<BudgetCounters>);

struct BudgetCounters {
    limit_bytes: AtomicUsize,
    reserved_bytes: AtomicUsize,
    created: Instant,
    /// When the limit expires, in milliseconds since `created`.
    expiry_millis: AtomicU64,
}

/// One request's part of a budget, which is returned when this is dropped.
pub struct Reservation {
    budget: MemoryBudget,
    bytes: usize,
}

/// A budget refused a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BudgetExceeded {
    wanted_bytes: usize,
    others_bytes: usize,
    limit_bytes: usize,
}

impl MemoryBudget {
    /// An empty budget.
    pub fn new(limit_bytes: usize) -> Self {
        MemoryBudget(Arc::new(BudgetCounters {
            limit_bytes: limit_bytes.into(),
            reserved_bytes: 0.into(),
            created: Instant::now(),
            expiry_millis: NEVER.into(),
        }))
    }

    /// Changes the limit. A request that holds too much for the new one is refused when it grows.
    pub fn set_limit(&self, limit_bytes: usize) {
        self.0.limit_bytes.store(limit_bytes, Relaxed);
    }

    /// Makes the limit good until `expiry`. After that, a request that grows first waits for the next call.
    ///
    /// A limit that follows from a measurement of the process says nothing once that is old. If the thread
    /// that measures is starved, requests thus stop allocating, and leave their cores to it.
    pub fn renew_until(&self, expiry: Instant) {
        let millis = expiry.saturating_duration_since(self.0.created).as_millis();
        self.0.expiry_millis.store(millis as u64, Relaxed);
    }

    fn has_expired(&self) -> bool {
        let expiry_millis = self.0.expiry_millis.load(Relaxed);
        expiry_millis != NEVER && self.0.created.elapsed().as_millis() as u64 >= expiry_millis
    }

    fn await_renewal(&self) {
        let mut waited = Duration::ZERO;
        while self.has_expired() && waited < MAX_RENEWAL_WAIT {
            thread::sleep(RENEWAL_POLL_INTERVAL);
            waited += RENEWAL_POLL_INTERVAL;
        }
    }

    /// The most that one request may hold, when it is alone.
    pub fn max_request_bytes(&self) -> usize {
        self.0.limit_bytes.load(Relaxed) / 2
    }

    /// What all requests hold now.
    pub fn reserved_bytes(&self) -> usize {
        self.0.reserved_bytes.load(Relaxed)
    }

    /// A reservation that holds nothing yet.
    pub fn empty_reservation(&self) -> Reservation {
        Reservation { budget: self.clone(), bytes: 0 }
    }

    /// Reserves memory whose size is known.
    pub fn reserve(&self, bytes: usize) -> Result<Reservation, BudgetExceeded> {
        let mut reservation = self.empty_reservation();
        reservation.resize(bytes).map(|()| reservation)
    }

    /// Runs `work`, and charges it for the memory that it holds whenever it has to wait. If the
    /// budget refuses, `work` is dropped. Its output is not charged.
    pub async fn track<T>(&self, work: impl Future<Output = T>) -> Result<T, BudgetExceeded> {
        let mut work = pin!(work);
        let mut reservation = self.empty_reservation();
        let mut held_bytes: usize = 0;
        poll_fn(|context| {
            let meter = AllocationMeter::start();
            if let Poll::Ready(output) = work.as_mut().poll(context) {
                return Poll::Ready(Ok(output));
            }
            held_bytes = held_bytes.saturating_add_signed(meter.net_bytes());
            reservation.resize(held_bytes)?;
            Poll::Pending
        })
        .await
    }
}

impl Reservation {
    /// Changes the size. Shrinking always succeeds, and a refusal changes nothing.
    pub fn resize(&mut self, bytes: usize) -> Result<(), BudgetExceeded> {
        let wanted_bytes = bytes - bytes % GRANULE_BYTES;
        if wanted_bytes == self.bytes {
            return Ok(());
        }
        if wanted_bytes > self.bytes {
            self.budget.await_renewal();
        }
        let BudgetCounters { limit_bytes, reserved_bytes, .. } = &*self.budget.0;
        let limit_bytes = limit_bytes.load(Relaxed);
        let update = |reserved: usize| {
            let total = (reserved - self.bytes).saturating_add(wanted_bytes);
            let free = limit_bytes.saturating_sub(total);
            (wanted_bytes < self.bytes || wanted_bytes <= free).then_some(total)
        };
        if let Err(reserved) = reserved_bytes.fetch_update(Relaxed, Relaxed, update) {
            let others_bytes = reserved - self.bytes;
            return Err(BudgetExceeded { wanted_bytes, others_bytes, limit_bytes });
        }
        self.bytes = wanted_bytes;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.budget.0.reserved_bytes.fetch_sub(self.bytes, Relaxed);
        }
    }
}

impl fmt::Display for BudgetExceeded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [wanted, others, limit] = [self.wanted_bytes, self.others_bytes, self.limit_bytes]
            .map(|bytes| bytes as f64 / f64::from(1 << 20));
        write!(
            f,
            "the request needs at least {wanted:.1} MiB of memory, but may use only half of what \
             other requests leave free, and they hold {others:.1} of {limit:.0} MiB"
        )
    }
}

impl std::error::Error for BudgetExceeded {}

#[cfg(test)]
mod tests {
    use tokio::task::yield_now;

    use super::*;

    #[global_allocator]
    static ALLOCATOR: crate::memory::Allocator = crate::memory::Allocator;

    const MIB: usize = 1 << 20;

    #[test]
    fn a_request_waits_for_an_expired_limit_but_not_for_ever() {
        let budget = MemoryBudget::new(64 * GRANULE_BYTES);
        assert!(!budget.has_expired());
        budget.renew_until(Instant::now());
        let began = Instant::now();
        assert!(budget.reserve(GRANULE_BYTES).is_ok());
        assert!(began.elapsed() >= MAX_RENEWAL_WAIT);
        budget.renew_until(Instant::now() + Duration::from_secs(3600));
        assert!(!budget.has_expired());
    }

    #[test]
    fn large_requests_leave_room_for_small_ones() {
        let budget = MemoryBudget::new(100 * MIB);
        assert!(budget.reserve(51 * MIB).is_err());
        let large: Vec<_> = std::iter::from_fn(|| budget.reserve(10 * MIB).ok()).collect();
        assert_eq!(large.len(), 9);
        let small: Vec<_> = std::iter::from_fn(|| budget.reserve(MIB).ok()).collect();
        assert_eq!(small.len(), 9);
        assert!(budget.reserve(GRANULE_BYTES - 1).is_ok());
        drop((large, small));
        assert_eq!(budget.reserved_bytes(), 0);
    }

    #[tokio::test]
    async fn a_future_is_charged_for_what_it_holds_and_not_for_what_it_has_freed() {
        let budget = MemoryBudget::new(100 * MIB);
        let allocate_many = async |max_held: usize| {
            let mut held = Vec::new();
            for _ in 0..200 {
                held.insert(0, std::hint::black_box(vec![1_u8; MIB]));
                held.truncate(max_held);
                yield_now().await;
                assert_eq!(budget.reserved_bytes() / MIB, held.len());
            }
        };
        assert_eq!(budget.track(allocate_many(10)).await, Ok(()));
        assert!(budget.track(allocate_many(60)).await.is_err());
        assert_eq!(budget.reserved_bytes(), 0);
    }
}
