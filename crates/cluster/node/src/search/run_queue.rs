//! The run queue: which search gets a core next, and which is rejected. It has no threads or
//! clocks.
//!
//! The cost of a search is not known in advance, so it is charged as it runs. Each search has a
//! virtual deadline, the time at which it is *due*, and the earliest runs. It starts as the arrival
//! time, and each slice of work postpones it by the length of that slice. So searches run in order
//! of arrival, which is best for tail latency, but a few searches cannot hold every core for long.
//!
//! Searches that have run for more than [`SHORT`] are charged more when there are many, so that
//! together they leave half of the node to the rest. A search that has run for [`LONG`] needs a
//! *long slot*. There is one for each core, and the charge rises with the number that are taken. So
//! long searches share a quarter of a busy node and all of an idle one, and their memory is
//! bounded.
//!
//! A writer holds row locks while it searches, and has already waited for its changes to arrive. So
//! it is *boosted*: it goes to the front for as long as it is short. Boosts are paid for in
//! advance, from a credit that grows by a quarter of the node's time, so writers cannot starve
//! other searches.
//!
//! Admission control rejects overload before a search is sent here (see `admission`), so this queue
//! rejects searches only as a last resort.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use snapdex_schema::{ErrorKind, Result};

use super::node_loads::{LOAD_HALF_LIFE, left_after};

const SHORT: Duration = Duration::from_millis(10);
pub const LONG: Duration = Duration::from_millis(100);
/// On a busy node, long searches together get one core in so many.
const CORES_PER_LONG_CORE: usize = 4;
/// How many long searches may wait for each long slot.
pub const LONG_QUEUE_PER_CORE: usize = 16;

/// How much earlier a boosted search is due. It is longer than a standing queue.
const HEAD_START: Duration = Duration::from_secs(1);
/// A search is boosted for this much work. A writer's first view of a large edit takes over 10 ms.
const MAX_BOOSTED_WORK: Duration = Duration::from_millis(30);
const CORES_PER_BOOSTED_CORE: u32 = 4;
const FAVOURS_AT_ONCE_PER_CORE: u32 = 2;

/// A heavy search may be old because of its own work, so at most this much of its age counts.
const MAX_AGE_IF_HEAVY: Duration = Duration::from_millis(100);

const BURST: Duration = Duration::from_secs(5);
/// It is longer than any wait that admission control accepts.
const MAX_WORK_AHEAD: Duration = Duration::from_secs(4);
const MAX_WAITING_PER_CORE: usize = 16 << 10;
/// The mean cost is a moving average over about this many searches.
const COST_MEMORY: u32 = 256;
const MAX_LOAD: f32 = 2.0;

/// Orders and identifies a search in the queue.
pub type QueueKey = (Instant, u64);

/// The searches that want a core, each with a `T` that starts or resumes it.
pub struct RunQueue<T> {
    cores: usize,
    running: usize,
    waiting: BTreeMap<QueueKey, (Instant, T)>,
    last_number: u64,
    mean_cost: Duration,
    /// The load, and when it was worked out.
    load: (f32, Instant),
    /// Searches that are past [`SHORT`], and have not finished.
    heavy: usize,
    long_slots_taken: usize,
    /// Long searches that wait for a long slot.
    long_queue: VecDeque<(QueueKey, T)>,
    /// The work time that may be boosted, and when that was last computed.
    credit: (Duration, Instant),
}

/// One search's CPU time and virtual deadline.
#[derive(Clone, Copy)]
pub struct CpuAccount {
    due: Instant,
    worked: Duration,
    has_long_slot: bool,
    is_boosted: bool,
    /// The part of its age that counts only while it is short.
    age_credit: Duration,
}

/// What a search does after a slice.
#[derive(Debug, PartialEq, Eq)]
pub enum TimeSliceOutcome {
    Continue,
    /// It has given up its core, until [`RunQueue::next`] returns it or it is cancelled.
    Wait(QueueKey),
}

impl CpuAccount {
    pub fn new(due: Instant) -> CpuAccount {
        let (worked, age_credit) = Default::default();
        CpuAccount { due, worked, has_long_slot: false, is_boosted: false, age_credit }
    }

    /// The account for a round of a search that reached the cluster `age` ago. In a backlog, its
    /// later rounds must run before the first rounds of newer searches, or no search would end
    /// until all had begun.
    pub fn aged(age: Duration, now: Instant) -> CpuAccount {
        let Some(due) = now.checked_sub(age.min(BURST)) else { return CpuAccount::new(now) };
        CpuAccount {
            age_credit: age.min(BURST).saturating_sub(MAX_AGE_IF_HEAVY),
            ..CpuAccount::new(due)
        }
    }

    pub fn due(&self) -> Instant {
        self.due
    }

    /// Records that [`RunQueue::next`] has returned the search. If it waited for a long slot, it
    /// now has one.
    pub fn resume(&mut self, now: Instant) {
        if self.worked >= LONG && !self.has_long_slot {
            (self.has_long_slot, self.due) = (true, now);
        }
    }
}

impl<T> RunQueue<T> {
    pub fn new(cores: usize, now: Instant) -> Self {
        RunQueue {
            cores,
            running: 0,
            waiting: BTreeMap::new(),
            last_number: 0,
            mean_cost: Duration::ZERO,
            load: (0.0, now),
            heavy: 0,
            long_slots_taken: 0,
            long_queue: VecDeque::new(),
            credit: (MAX_BOOSTED_WORK, now),
        }
    }

    /// How long a new search would wait. The cost of the queued searches is only an estimate, so
    /// the result is at least as long as the first of them has already waited.
    pub fn expected_wait(&self, now: Instant) -> Duration {
        self.work_ahead().max(self.wait_of_first(now))
    }

    /// The recent mean number of searches per core. Queued searches count only up to a limit,
    /// because queues come and go by chance. Call this before the number of searches changes.
    pub fn load(&mut self, now: Instant) -> f32 {
        let (before, since) = self.load;
        let present = (self.running + self.waiting.len()) as f32 / self.cores as f32;
        let left = left_after(now.saturating_duration_since(since), LOAD_HALF_LIFE);
        self.load = (before * left + present.min(MAX_LOAD) * (1.0 - left), now.max(since));
        self.load.0
    }

    /// Whether a new search should be rejected. The wait of the first queued search is only a last
    /// resort here. It lags behind the load, so relying on it would reject everything until the
    /// cores were idle.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.work_ahead() > MAX_WORK_AHEAD
            || self.waiting.len() >= MAX_WAITING_PER_CORE * self.cores
            || self.wait_of_first(now) > BURST
    }

    fn work_ahead(&self) -> Duration {
        self.mean_cost * self.waiting.len() as u32 / self.cores as u32
    }

    fn wait_of_first(&self, now: Instant) -> Duration {
        let first = self.waiting.values().next();
        first.map_or(Duration::ZERO, |(since, _)| now.saturating_duration_since(*since))
    }

    /// Boosts a search before it joins the queue, if the credit covers the most that a boost may
    /// use.
    pub fn boost(&mut self, account: &mut CpuAccount, now: Instant) {
        let (cores, (credit, since)) = (self.cores as u32, &mut self.credit);
        let idle = now.saturating_duration_since(std::mem::replace(since, now));
        *credit += idle * cores / CORES_PER_BOOSTED_CORE;
        *credit = (*credit).min(MAX_BOOSTED_WORK * FAVOURS_AT_ONCE_PER_CORE * cores);
        if let Some(early) =
            account.due.checked_sub(HEAD_START).filter(|_| *credit >= MAX_BOOSTED_WORK)
        {
            *credit -= MAX_BOOSTED_WORK;
            (account.due, account.is_boosted) = (early, true);
        }
    }

    pub fn join(&mut self, due: Instant, search: T, now: Instant) -> QueueKey {
        self.load(now);
        let key = self.key(due);
        self.waiting.insert(key, (now, search));
        key
    }

    /// Whether the searches that are running will probably get through all that wait within `time`.
    pub fn will_empty_within(&self, time: Duration, now: Instant) -> bool {
        let left = time.saturating_sub(self.wait_of_first(now));
        self.mean_cost * (self.waiting.len() as u32) < left * self.running as u32
    }

    /// The next search to run, if there is a core for it.
    pub fn next(&mut self) -> Option<T> {
        let (_, (_, search)) = (self.running < self.cores).then(|| self.waiting.pop_first())??;
        self.running += 1;
        Some(search)
    }

    /// Charges a running search for a slice. It yields only if `may_wait`, or if it needs a long
    /// slot.
    pub fn charge(
        &mut self,
        account: &mut CpuAccount,
        slice: Duration,
        may_wait: bool,
        search: impl FnOnce() -> T,
        now: Instant,
    ) -> Result<TimeSliceOutcome> {
        self.heavy += usize::from(account.worked < SHORT && account.worked + slice >= SHORT);
        account.worked += slice;
        // A search that turns out to be heavy loses its boost, and then the credit for its age.
        if account.is_boosted && account.worked >= MAX_BOOSTED_WORK {
            (account.due, account.is_boosted) = (account.due + HEAD_START, false);
        }
        if account.worked >= SHORT && !account.is_boosted {
            account.due += std::mem::take(&mut account.age_credit);
        }
        // Work that was done while the node was idle does not count against the search.
        account.due = account.due.min(now) + slice * self.rate(account);
        if account.worked >= LONG && !account.has_long_slot {
            if self.long_slots_taken == self.cores {
                return self.wait_for_long_slot(account, search());
            }
            self.long_slots_taken += 1;
            account.has_long_slot = true;
        }
        // Yield only to a search that is due earlier.
        let first = self.waiting.first_key_value();
        if !may_wait || first.is_none_or(|((due, _), _)| *due >= account.due) {
            return Ok(TimeSliceOutcome::Continue);
        }
        self.running -= 1;
        Ok(TimeSliceOutcome::Wait(self.join(account.due, search(), now)))
    }

    fn rate(&self, account: &CpuAccount) -> u32 {
        let crowding = (2 * (self.heavy - self.long_queue.len()) / self.cores) as u32;
        let sharing = (CORES_PER_LONG_CORE * self.long_slots_taken).div_ceil(self.cores) as u32;
        match account.worked {
            _ if account.has_long_slot => crowding.max(sharing),
            worked if worked >= SHORT => crowding.max(1),
            _ => 1,
        }
    }

    fn wait_for_long_slot(&mut self, account: &CpuAccount, search: T) -> Result<TimeSliceOutcome> {
        if self.long_queue.len() >= LONG_QUEUE_PER_CORE * self.cores {
            return Err(ErrorKind::Overloaded
                .because("too many long searches are waiting; try again when some have finished"));
        }
        let key = self.key(account.due);
        self.long_queue.push_back((key, search));
        self.running -= 1;
        Ok(TimeSliceOutcome::Wait(key))
    }

    /// Frees the core of a running search that is about to wait for the disk.
    pub fn leave_core(&mut self, now: Instant) {
        self.load(now);
        self.running -= 1;
    }

    /// Lets that search go on at once. If too many are running then, none starts until enough have
    /// finished.
    pub fn retake_core(&mut self, now: Instant) {
        self.load(now);
        self.running += 1;
    }

    pub fn is_waiting(&self, key: QueueKey) -> bool {
        self.waiting.contains_key(&key) || self.long_queue.iter().any(|(other, _)| *other == key)
    }

    /// Takes a cancelled search out of the queue and lets it run, so that it can end.
    pub fn remove_cancelled(&mut self, key: QueueKey, account: &mut CpuAccount) {
        self.long_queue.retain(|(other, _)| *other != key);
        if let Some((since, _)) = self.waiting.remove(&key) {
            account.resume(since);
        }
        self.running += 1;
    }

    /// Frees the core, and any long slot, of a search that has ended with `last_slice`.
    pub fn finish(&mut self, account: &CpuAccount, last_slice: Duration, now: Instant) {
        self.load(now);
        self.running -= 1;
        self.heavy -= usize::from(account.worked >= SHORT);
        let cost = (account.worked + last_slice).min(LONG);
        if account.is_boosted {
            self.credit.0 += MAX_BOOSTED_WORK.saturating_sub(cost);
        }
        self.mean_cost = (self.mean_cost * (COST_MEMORY - 1) + cost) / COST_MEMORY;
        if account.has_long_slot {
            match self.long_queue.pop_front() {
                Some((key, search)) => _ = self.waiting.insert(key, (now, search)),
                None => self.long_slots_taken -= 1,
            }
        }
    }

    fn key(&mut self, due: Instant) -> QueueKey {
        self.last_number += 1;
        (due, self.last_number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(1);
    /// Searches of these costs are writers'.
    const WRITERS: [u32; 2] = [3, 50];

    struct Search {
        arrived: u32,
        cost: u32,
        left: u32,
        account: CpuAccount,
    }

    /// What became of the searches on four cores, in steps of a millisecond.
    #[derive(Default)]
    struct Outcome {
        /// The cost and the latency of each that finished.
        finished: Vec<(u32, u32)>,
        refused: usize,
        most_places: usize,
    }

    impl Outcome {
        fn latencies(&self, cost: u32) -> impl Iterator<Item = u32> {
            self.finished.iter().filter(move |each| each.0 == cost).map(|each| each.1)
        }
    }

    /// `arrivals` gives the costs of the searches that come at each step.
    fn simulate(steps: u32, arrivals: impl Fn(u32) -> Vec<u32>) -> Outcome {
        let start = Instant::now();
        let mut queue = RunQueue::new(4, start);
        let mut outcome = Outcome::default();
        let mut searches = Vec::new();
        let mut running = Vec::new();
        for step in 0..steps {
            let now = start + STEP * step;
            for cost in arrivals(step) {
                if queue.is_overloaded(now) {
                    outcome.refused += 1;
                    continue;
                }
                let mut account = CpuAccount::new(now);
                if WRITERS.contains(&cost) {
                    queue.boost(&mut account, now);
                }
                queue.join(account.due(), searches.len(), now);
                searches.push(Search { arrived: step, cost, left: cost, account });
            }
            while let Some(at) = queue.next() {
                searches[at].account.resume(now);
                running.push(at);
            }
            assert!(running.len() <= 4);
            running.retain(|&at| {
                let Search { arrived, cost, left, account } = &mut searches[at];
                *left -= 1;
                if *left == 0 {
                    outcome.finished.push((*cost, step + 1 - *arrived));
                } else if let Ok(slice_outcome) =
                    queue.charge(account, STEP, true, || at, now + STEP)
                {
                    return slice_outcome == TimeSliceOutcome::Continue;
                } else {
                    outcome.refused += 1;
                }
                queue.finish(account, STEP, now + STEP);
                false
            });
            let has_long_slot = |search: &&Search| search.left > 0 && search.account.has_long_slot;
            if step % 500 == 0 {
                let places = searches.iter().filter(has_long_slot).count();
                outcome.most_places = outcome.most_places.max(places);
            }
        }
        outcome
    }

    #[test]
    fn an_old_search_goes_first_until_it_proves_heavy() {
        let now = Instant::now() + BURST;
        let millis = Duration::from_millis;
        let mut queue = RunQueue::new(1, now);
        let mut old = CpuAccount::aged(millis(900), now);
        queue.join(CpuAccount::aged(millis(800), now).due(), "newer", now);
        queue.join(old.due(), "old", now);
        assert_eq!(queue.next(), Some("old"));
        let mut work = || queue.charge(&mut old, SHORT / 2, true, || "old", now).unwrap();
        assert_eq!(work(), TimeSliceOutcome::Continue);
        assert!(matches!(work(), TimeSliceOutcome::Wait(_)));
    }

    #[test]
    fn reports_do_not_hold_up_shoppers_and_take_turns() {
        let outcome = simulate(20_000, |step| if step == 0 { vec![2000; 12] } else { vec![1; 2] });
        assert!(outcome.latencies(1).skip(2000).all(|latency| latency <= 5));
        assert!(outcome.latencies(1).all(|latency| latency <= 50));
        assert_eq!((outcome.latencies(2000).count(), outcome.most_places), (12, 4));
        assert_eq!(outcome.refused, 0);
    }

    #[test]
    fn the_load_is_the_share_of_the_time_that_cores_are_busy() {
        let start = Instant::now();
        let mut queue = RunQueue::new(2, start);
        for now in (0..5000).map(|at| start + STEP * 4 * at) {
            queue.join(now, (), now);
            queue.next();
            queue.finish(&CpuAccount::new(now), 3 * STEP, now + 3 * STEP);
        }
        assert!(matches!(queue.load(start + STEP * 20_000), 0.37..0.38));
    }

    #[test]
    fn reports_share_a_quarter_of_a_busy_node() {
        let slowest = |reports| {
            let arrivals = |step| if step == 0 { vec![1000; reports] } else { vec![1; 4] };
            simulate(6000, arrivals).latencies(1000).max()
        };
        assert!(matches!(slowest(1), Some(1000..=1400)), "{:?}", slowest(1));
        assert!(matches!(slowest(4), Some(3500..=5000)), "{:?}", slowest(4));
    }

    #[test]
    fn a_writer_passes_a_queue_only_while_it_is_short() {
        let outcome = simulate(3000, |step| match step {
            0 => vec![1; 800],
            100 => vec![50],
            _ if step % 50 == 0 => vec![3, 1],
            _ => vec![1; 4],
        });
        assert!(outcome.latencies(3).count() > 50 && outcome.latencies(3).all(|it| it <= 4));
        assert!(matches!(outcome.latencies(50).next(), Some(200..)));
    }

    #[test]
    fn a_flood_of_writers_passes_shoppers_for_only_a_quarter_of_the_time() {
        let outcome = simulate(1000, |step| if step == 0 { vec![1; 2400] } else { vec![3; 2] });
        assert_eq!(outcome.latencies(1).count(), 2400);
        assert!(matches!(outcome.latencies(1).max(), Some(700..=820)));
    }

    #[test]
    fn a_burst_is_served_and_the_queue_is_bounded() {
        assert_eq!(simulate(5000, |step| vec![1; if step == 100 { 4000 } else { 2 }]).refused, 0);
        let outcome = simulate(20_000, |_| vec![1; 8]);
        assert_eq!(outcome.finished.len(), 4 * 20_000);
        assert!(outcome.latencies(1).all(|latency| latency <= 4050));
    }

    #[test]
    fn long_searches_beyond_the_long_queue_are_refused() {
        let outcome = simulate(5000, |step| vec![100_000; usize::from(step % 50 == 0)]);
        assert!((20..=100 - 4 - 4 * LONG_QUEUE_PER_CORE).contains(&outcome.refused));
    }
}
