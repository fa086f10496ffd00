//! Admission control: whether the node that receives a search takes it on or refuses it.
//!
//! A search may need a dozen nodes. If each decided for itself, one would refuse a search after the
//! others had worked on it, and an overloaded cluster would spend its time on searches that fail. So
//! the node that receives the search decides once, before it sends any work, from the queueing delays
//! that the other nodes report with their replies, and the time for which those replies were in transit.
//!
//! The chance of a refusal rises from 0 to 1 as that delay goes through [`BURST_DELAYS`], as in random
//! early detection (Floyd and Jacobson, 1993). With a single threshold, all nodes would start and stop
//! refusing together. A long queue is useful only to absorb a burst. So a node that has begun to refuse
//! goes by the shorter [`OVERLOAD_DELAYS`], as CoDel does, until it has stopped again.
//!
//! Those reports come back through the very queues that they describe. A node that has refused
//! everything hears nothing, forgets the queues, and would then admit a flood until the first reply.
//! So in an overload it also keeps to a *window*, like TCP's: only so many searches run at once.
//! Each that ends widens the window a little if the queues are short, and narrows it if they are long.
//!
//! In an overload it decides before the search asks for its snapshot, so that the database does no work
//! for searches that are refused. At other times it decides afterwards, from fresher reports.
//!
//! A long queue does not always mean overload. While the database elects a leader no search can
//! finish, and afterwards they all arrive at once. Those must be served. So twice the time for which
//! searches were in progress and none finished is added to both limits. This *stall allowance* then
//! runs out slowly, so that a cluster with a tenth of its capacity to spare has time to catch up.
//!
//! A node that is refusing searches, or is sending them into queues, earns no allowance. Refusals and
//! growing queues both leave gaps in which nothing finishes, and to count those as stalls would let
//! the queues grow, and cause more gaps.
//!
//! Heavy searches are refused before cheap ones. A search is *spared* while most of the work that
//! this node has in progress is for far heavier searches, since refusing it would not shorten the
//! queue. That limits itself: once the cheap searches are half of the work, they are refused too.

use std::ops::Range;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use snapdex_schema::{ErrorKind, Result};
use tokio::time::Instant;

use super::cost_estimates::{CostEstimates, SearchFingerprint};
use super::run_queue::LONG;

const BURST_DELAYS: Range<Duration> = Duration::from_millis(200)..Duration::from_millis(400);
const OVERLOAD_DELAYS: Range<Duration> = Duration::from_millis(50)..Duration::from_millis(150);
/// An overload is over when no search has been refused for this long.
const OVERLOAD_MEMORY: Duration = Duration::from_millis(500);

/// The window narrows while the delay is longer than this, and widens while it is shorter.
const TARGET_DELAY: Duration = Duration::from_millis(100);
/// What each search that ends takes from the window, or adds to it.
const WINDOW_STEP: f32 = 0.125;
const MIN_WINDOW: f32 = 8.0;

/// No overload begins with this many searches or fewer, because a few heavy ones cause a long delay
/// by themselves.
const MIN_CONCURRENCY: usize = 32;
const MIN_CONCURRENCY_PER_CORE: usize = 4;
/// With this many in progress, the queue is in this node's own threads, which no load report shows.
const MAX_CONCURRENCY_PER_CORE: usize = 512;

/// A shorter time between two finished searches is not a stall. Its backlog passes as a burst.
const MIN_STALL: Duration = BURST_DELAYS.start;
/// Nor is a time with fewer searches in progress. One of them may simply be slow.
const MIN_STALLED_SEARCHES: usize = 4;
/// The backlog falls unevenly, so the slowest nodes get a longer queue than the stall itself.
const ALLOWANCE_PER_STALL: u32 = 2;
const MAX_STALL_ALLOWANCE: Duration = Duration::from_secs(3);
/// The allowance shrinks by one second in this many.
const STALL_RECOVERY_FACTOR: u32 = 5;
/// A gap that a refusal causes comes one search's latency later, which is less than this.
const REFUSAL_MEMORY: Duration = Duration::from_secs(5);

/// A search of the first class costs this much, and one of each further class twice as much. Long
/// searches get only a share of the cores, so they all fall in the last.
const FIRST_CLASS_COST: Duration = Duration::from_nanos(LONG.as_nanos() as u64 >> (CLASSES - 1));
const CLASSES: usize = 11;
/// A search is far heavier than another if its class is this much higher.
const FAR_HEAVIER_CLASSES: usize = 3;

/// Watches the searches that one node has received, and decides on new ones.
pub struct AdmissionControl {
    cores: usize,
    costs: CostEstimates,
    state: Mutex<AdmissionState>,
}

struct AdmissionState {
    in_progress: usize,
    /// How many of those have been admitted, by the class of their expected cost.
    admitted: [u64; CLASSES],
    /// When a search last succeeded, or when one arrived at a node that had very few.
    last_progress: Instant,
    /// The stall allowance as of `last_progress`.
    allowance: Duration,
    last_refusal: Option<Instant>,
    last_success: Option<Instant>,
    /// How many searches may be admitted at once, while an overload lasts.
    window: f32,
    /// The admitted searches that count against the window, which spared ones do not.
    in_window: usize,
    /// Whether the latest search found a delay above [`TARGET_DELAY`].
    has_long_queue: bool,
}

/// Counts a search as in progress until it is dropped.
struct SearchInProgressGuard<'a>(&'a AdmissionControl);

/// Counts a search's expected cost as work in progress until it is dropped.
pub struct AdmittedSearch<'a> {
    control: &'a AdmissionControl,
    search: SearchFingerprint,
    class: usize,
    is_spared: bool,
}

impl AdmissionControl {
    pub fn new(cores: usize) -> Self {
        let state = AdmissionState {
            in_progress: 0,
            admitted: [0; CLASSES],
            last_progress: Instant::now(),
            allowance: Duration::ZERO,
            last_refusal: None,
            last_success: None,
            window: MIN_WINDOW,
            in_window: 0,
            has_long_queue: false,
        };
        AdmissionControl { cores, costs: CostEstimates::new(), state: Mutex::new(state) }
    }

    /// Runs a search. Its wait for a snapshot must be part of `search`, or stalls go unnoticed.
    pub async fn track<T>(&self, search: impl Future<Output = Result<T>>) -> Result<T> {
        let _in_progress = SearchInProgressGuard::begin(self);
        search.await.inspect(|_| {
            let now = Instant::now();
            let mut state = self.state.lock();
            state.record_progress(now);
            state.last_success = Some(now);
        })
    }

    /// Whether to decide on a search before it has its snapshot. In a stall, the searches that wait for
    /// the database would fill the window, and all others would be refused instead of waiting too.
    pub fn decides_early(&self) -> bool {
        let now = Instant::now();
        let state = self.state.lock();
        state.has_refused_within(OVERLOAD_MEMORY, now)
            && state.last_success.is_some_and(|at| now < at + MIN_STALL)
    }

    /// Fails if a search should be refused. `delay` gives the longest queueing delay among
    /// the nodes that the search would use, and is called only when this node is busy.
    pub fn admit(
        &self,
        search: SearchFingerprint,
        delay: impl FnOnce() -> Duration,
    ) -> Result<AdmittedSearch<'_>> {
        // A search of which none has finished yet may be one that never does.
        let cost = self.costs.get(search).unwrap_or(LONG).clamp(FIRST_CLASS_COST, LONG);
        let class = (cost.as_nanos() / FIRST_CLASS_COST.as_nanos()).ilog2() as usize;
        let is_spared = self.expect_room(class, delay)?;
        let mut state = self.state.lock();
        state.admitted[class] += 1;
        state.in_window += usize::from(!is_spared);
        Ok(AdmittedSearch { control: self, search, class, is_spared })
    }

    /// Returns whether the search is let in only because it is spared.
    fn expect_room(&self, class: usize, delay: impl FnOnce() -> Duration) -> Result<bool> {
        let now = Instant::now();
        let mut state = self.state.lock();
        if state.is_stalled(now) {
            // The stall is ending. Its allowance is fixed now, before the backlog is admitted.
            state.record_progress(now);
        }
        let is_overloaded = state.has_refused_within(OVERLOAD_MEMORY, now);
        let is_busy =
            state.in_progress > MIN_CONCURRENCY.max(MIN_CONCURRENCY_PER_CORE * self.cores);
        if !is_overloaded && !is_busy {
            return Ok(false);
        }
        let delay = MutexGuard::unlocked(&mut state, delay);
        if delay >= OVERLOAD_DELAYS.start {
            // The database is answering, and a queue explains why others have not finished.
            state.record_progress(now);
        }
        let allowance = state.allowance_at(now);
        let delay = delay.saturating_sub(allowance);
        let running = state.in_window as f32;
        state.has_long_queue = delay > TARGET_DELAY;
        if !is_overloaded {
            state.window = running.max(MIN_WINDOW);
        }

        let delays = if is_overloaded { OVERLOAD_DELAYS } else { BURST_DELAYS };
        let refusal_chance =
            delay.saturating_sub(delays.start).div_duration_f32(delays.end - delays.start);
        let is_excess = is_overloaded && running >= state.window
            || is_busy && rand::random::<f32>() < refusal_chance;
        let has_too_many =
            allowance.is_zero() && state.in_progress > MAX_CONCURRENCY_PER_CORE * self.cores;
        if has_too_many || is_excess && !state.spares(class) {
            state.last_refusal = Some(now);
            return Err(ErrorKind::Overloaded
                .because("the cluster has more searches than it can serve; try again shortly"));
        }
        Ok(is_excess)
    }
}

impl AdmittedSearch<'_> {
    /// Records that the search has succeeded, and kept a core of its busiest leaf for `cost`.
    pub fn finish(&self, cost: Duration) {
        self.control.costs.record(self.search, cost.min(LONG));
    }
}

impl Drop for AdmittedSearch<'_> {
    fn drop(&mut self) {
        let mut state = self.control.state.lock();
        state.admitted[self.class] -= 1;
        if self.is_spared {
            return;
        }
        // A window that is far from full has not been shown to be safe.
        let widest = 2.0 * state.in_window as f32;
        if state.has_long_queue {
            state.window = (state.window - WINDOW_STEP).min(widest).max(MIN_WINDOW);
        } else if state.window < widest {
            state.window += WINDOW_STEP;
        }
        state.in_window -= 1;
    }
}

impl AdmissionState {
    fn spares(&self, class: usize) -> bool {
        let work_from = |first| (first..CLASSES).map(|at| self.admitted[at] << at).sum::<u64>();
        2 * work_from(class + FAR_HEAVIER_CLASSES) > work_from(0)
    }

    fn has_refused_within(&self, time: Duration, now: Instant) -> bool {
        self.last_refusal.is_some_and(|at| now < at + time)
    }

    /// Whether no search has finished lately, though most are not waiting for their leaves.
    fn is_stalled(&self, now: Instant) -> bool {
        now >= self.last_progress + MIN_STALL
            && self.in_progress >= MIN_STALLED_SEARCHES
            && self.in_progress as u64 > 2 * self.admitted.iter().sum::<u64>()
            && !self.has_refused_within(REFUSAL_MEMORY, now)
    }

    fn allowance_at(&self, now: Instant) -> Duration {
        let elapsed = now.saturating_duration_since(self.last_progress);
        if self.is_stalled(now) {
            (self.allowance + elapsed * ALLOWANCE_PER_STALL).min(MAX_STALL_ALLOWANCE)
        } else {
            self.allowance.saturating_sub(elapsed / STALL_RECOVERY_FACTOR)
        }
    }

    fn record_progress(&mut self, now: Instant) {
        self.allowance = self.allowance_at(now);
        self.last_progress = now;
    }
}

impl<'a> SearchInProgressGuard<'a> {
    fn begin(control: &'a AdmissionControl) -> Self {
        let mut state = control.state.lock();
        if state.in_progress < MIN_STALLED_SEARCHES {
            state.record_progress(Instant::now());
        }
        state.in_progress += 1;
        SearchInProgressGuard(control)
    }
}

impl Drop for SearchInProgressGuard<'_> {
    fn drop(&mut self) {
        self.0.state.lock().in_progress -= 1;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep_until;

    use super::*;

    const ANY: SearchFingerprint = SearchFingerprint { shape: 0, query: 0 };

    #[tokio::test(start_paused = true)]
    async fn cheap_searches_are_spared_until_they_are_half_of_the_work() {
        const CHEAP: SearchFingerprint = SearchFingerprint { shape: 1, query: 0 };
        let control = AdmissionControl::new(1);
        let _flood: Vec<_> = (0..100).map(|_| SearchInProgressGuard::begin(&control)).collect();
        let admit = |search, delay| control.admit(search, || delay).ok();
        admit(CHEAP, Duration::ZERO).unwrap().finish(LONG / 64);
        assert!(admit(CHEAP, BURST_DELAYS.end).is_none());

        let heavy = [(); 2].map(|()| admit(ANY, Duration::ZERO).unwrap());
        assert!(admit(ANY, BURST_DELAYS.end).is_none());
        let spared: Vec<_> = (0..1000).filter_map(|_| admit(CHEAP, BURST_DELAYS.end)).collect();
        assert_eq!(spared.len(), 2 * 64);
        drop((heavy, spared));
        assert!(admit(CHEAP, BURST_DELAYS.end).is_none());
    }

    /// Offers a search every `interval_ms` for 30 s to a server that needs 4 ms for each. No search
    /// gets its snapshot during `stall_ms`. Returns the latencies of those that were served.
    async fn simulate(interval_ms: usize, stall_ms: Range<u64>) -> Vec<Duration> {
        let control = AdmissionControl::new(8);
        let start = Instant::now();
        let at = |millis| start + Duration::from_millis(millis);
        let busy_until = Mutex::new(start);
        let search = async |arrival: u64| {
            if stall_ms.contains(&arrival) {
                sleep_until(at(stall_ms.end)).await;
            }
            let now = Instant::now();
            control.admit(ANY, || busy_until.lock().saturating_duration_since(now))?;
            let end = now.max(*busy_until.lock()) + Duration::from_millis(4);
            *busy_until.lock() = end;
            sleep_until(end).await;
            Ok(at(arrival).elapsed())
        };
        let clients = (0..30_000).step_by(interval_ms).map(async |arrival| {
            sleep_until(at(arrival)).await;
            control.track(search(arrival)).await.ok()
        });
        join_all(clients).await.into_iter().flatten().collect()
    }

    #[tokio::test(start_paused = true)]
    async fn under_overload_the_server_stays_busy_and_its_queue_stays_short() {
        for interval_ms in [1, 2] {
            let served = simulate(interval_ms, 0..0).await;
            assert!(served.len() >= 30_000 / 4);
            assert!(served.iter().all(|latency| latency.as_millis() <= 410));
            assert!(served[500..].iter().all(|latency| latency.as_millis() <= 160));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_served_in_full_up_to_the_lower_limit() {
        let control = AdmissionControl::new(8);
        let search = async |place: u32| {
            let delay = BURST_DELAYS.start * place / 4000;
            control.admit(ANY, || delay)?;
            sleep_until(Instant::now() + delay + Duration::from_millis(1)).await;
            Ok(())
        };
        let outcomes = join_all((0..4000).map(|place| control.track(search(place)))).await;
        assert!(outcomes.iter().all(Result::is_ok));
    }

    #[tokio::test(start_paused = true)]
    async fn the_backlog_after_a_stall_is_served_in_full() {
        assert_eq!(simulate(5, 1000..3000).await.len(), 30_000 / 5);
    }

    #[tokio::test(start_paused = true)]
    async fn after_a_stall_a_slow_node_may_have_a_longer_queue_than_the_stall() {
        let control = AdmissionControl::new(1);
        let _waiting: Vec<_> = (0..100).map(|_| SearchInProgressGuard::begin(&control)).collect();
        tokio::time::advance(Duration::from_secs(1)).await;
        control.track(async { Ok(()) }).await.unwrap();
        assert!(control.admit(ANY, || Duration::from_secs(2)).is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn searches_are_decided_early_only_in_an_overload_that_is_not_stalled() {
        let control = AdmissionControl::new(1);
        let _flood: Vec<_> = (0..100).map(|_| SearchInProgressGuard::begin(&control)).collect();
        let succeed = async || control.track(async { Ok(()) }).await.unwrap();
        succeed().await;
        assert!(!control.decides_early());
        assert!(control.admit(ANY, || BURST_DELAYS.end).is_err());
        assert!(control.decides_early());
        tokio::time::advance(MIN_STALL).await;
        assert!(!control.decides_early());
        succeed().await;
        assert!(control.decides_early());
        tokio::time::advance(OVERLOAD_MEMORY).await;
        succeed().await;
        assert!(!control.decides_early());
    }

    #[tokio::test(start_paused = true)]
    async fn one_slow_search_is_not_a_stall() {
        let control = AdmissionControl::new(1);
        let _slow = SearchInProgressGuard::begin(&control);
        tokio::time::advance(Duration::from_secs(2)).await;
        let _flood: Vec<_> = (0..100).map(|_| SearchInProgressGuard::begin(&control)).collect();
        assert!(control.admit(ANY, || BURST_DELAYS.end).is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn the_gap_that_a_growing_queue_leaves_is_not_a_stall() {
        let control = AdmissionControl::new(1);
        let _waiting: Vec<_> = (0..100).map(|_| SearchInProgressGuard::begin(&control)).collect();
        for _ in 0..20 {
            tokio::time::advance(MIN_STALL / 4).await;
            assert!(control.admit(ANY, || BURST_DELAYS.start).is_ok());
        }
        assert!(control.admit(ANY, || BURST_DELAYS.end).is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn in_an_overload_no_flood_is_admitted_before_the_first_reply() {
        let control = AdmissionControl::new(1);
        let _flood: Vec<_> = (0..100).map(|_| SearchInProgressGuard::begin(&control)).collect();
        assert!(control.admit(ANY, || BURST_DELAYS.end).is_err());
        let admitted_at_once = || {
            let admit = |_| control.admit(ANY, || Duration::ZERO).ok();
            let admitted: Vec<_> = (0..100).filter_map(admit).collect();
            admitted.len()
        };
        let windows = [(); 50].map(|()| admitted_at_once());
        assert_eq!([windows[0], windows[1], windows[49]], [8, 9, 100]);
    }

    #[tokio::test(start_paused = true)]
    async fn searches_that_wait_for_their_leaves_are_not_stalled() {
        let control = AdmissionControl::new(1);
        let _flood: Vec<_> = (0..100).map(|_| SearchInProgressGuard::begin(&control)).collect();
        let _sent = [(); 60].map(|()| control.admit(ANY, || Duration::ZERO).unwrap());
        tokio::time::advance(Duration::from_secs(2)).await;
        assert!(control.admit(ANY, || BURST_DELAYS.end).is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn the_gaps_that_refusals_leave_are_not_stalls() {
        let control = AdmissionControl::new(1);
        let _waiting: Vec<_> = (0..100).map(|_| SearchInProgressGuard::begin(&control)).collect();
        for _ in 0..20 {
            assert!(control.admit(ANY, || BURST_DELAYS.end).is_err());
            tokio::time::advance(3 * MIN_STALL).await;
            control.track(async { Ok(()) }).await.unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_does_not_lengthen_the_queue_for_ever() {
        let served = simulate(2, 1000..2000).await;
        assert!(served.iter().rev().take(3000).all(|latency| latency.as_millis() <= 410));
    }
}
