//! One step: searches and short writes at fixed rates, and all that was measured meanwhile.

use std::fmt;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use snapdex_larkspur::Random;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::arrivals;
use super::shared_state::SharedTrafficState;
use super::timeline::{PerSecondStats, Timeline};
use super::writes::{ShortWrite, WriteOutcome};
use crate::peak_search::TrialResult;
use crate::percentiles::{SortedMeasurements, millis};
use crate::system::{NodeCounters, SystemUnderTest};
use crate::{check, usage};

pub const SEARCH_LIMIT_MILLIS: f64 = 100.0;
pub const COMMIT_LIMIT_MILLIS: f64 = 25.0;
/// A step is given up once this many seconds of its arrivals are unanswered. But one that other
/// drivers share must last its time, so its further arrivals fail at once.
const BACKLOG_SECONDS: f64 = 5.0;

/// A step that cannot pass still runs for this share of its length, or one stall could break a
/// string of steps and drag the rate down with them.
const MIN_SHARE: u32 = 6;

/// A step of mostly writes that is this long also shows how its commits fared over time.
const SHOWN_BY_SECOND_FROM: Duration = Duration::from_secs(15);

/// Flat out, this many shoppers each search again as soon as they are answered.
const CROWD: usize = 192;

/// Arrivals a second.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ArrivalRates {
    pub searches: f64,
    pub writes: f64,
}

impl ArrivalRates {
    /// As many searches as the system will answer. Their latency means nothing.
    pub fn flat_out(writes: f64) -> ArrivalRates {
        ArrivalRates { searches: f64::INFINITY, writes }
    }
}

/// Whose p99 must stay within its limit. Under any goal, no request may fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LatencyGoal {
    Searches,
    Commits,
    None,
}

/// What a step measured.
pub struct LoadStepResult {
    pub rates: ArrivalRates,
    goal: LatencyGoal,
    /// Whether arrivals went on for as long as they were meant to.
    pub is_whole: bool,
    /// From the first arrival to the last answer.
    pub seconds: f64,
    pub search_millis: SortedMeasurements,
    pub matches: SortedMeasurements,
    /// The searches that had been sent before in this run.
    pub repeats: usize,
    /// Of the transactions that committed a change.
    pub commit_millis: SortedMeasurements,
    pub commit_p99_millis_each_second: Vec<f64>,
    /// The longest time in which none did.
    pub commit_pause_millis: f64,
    pub failures: u64,
    /// How long after they were due the driver got round to requests.
    pub lateness_millis: SortedMeasurements,
    pub timeline: Timeline,
    pub used: ResourceUsageCounters,
}

/// Running totals, or the difference between two readings of them.
#[derive(Clone, Copy)]
pub struct ResourceUsageCounters {
    pub node_cpu_seconds: f64,
    pub store_cpu_seconds: f64,
    pub driver_cpu_seconds: f64,
    /// These four are for the average node.
    pub feed_messages: f64,
    pub feed_bytes: f64,
    pub feed_deliveries: f64,
    pub feed_seconds: f64,
}

/// A step in progress.
struct RunningLoadStep {
    market: Arc<SharedTrafficState>,
    rates: ArrivalRates,
    goal: LatencyGoal,
    /// With more slow requests a second than this, p99 is over its limit.
    most_slow: f64,
    began: Instant,
    length: Duration,
    tally: Mutex<StepMeasurements>,
    requests: TaskTracker,
    given_up: CancellationToken,
}

#[derive(Default)]
struct StepMeasurements {
    search_millis: Vec<f64>,
    matches: Vec<f64>,
    hashes: Vec<u64>,
    /// By the second in which they ended.
    commit_millis: Vec<Vec<f64>>,
    /// When the last commit came, from the start, and the longest wait for one.
    last_commit: Duration,
    commit_pause: Duration,
    lateness_millis: Vec<f64>,
    timeline: Timeline,
    slow: u64,
    failures: u64,
}

/// Runs a step, and prints a line about it.
pub async fn run(
    market: &Arc<SharedTrafficState>,
    rates: ArrivalRates,
    length: Duration,
    goal: LatencyGoal,
) -> Result<LoadStepResult> {
    let before = ResourceUsageCounters::read(&*market.system).await?;
    let progress = RunningLoadStep::new(market, rates, length, goal);
    let began = Instant::now();
    progress.send(length).await?;
    let seconds = began.elapsed().as_secs_f64();
    let used = ResourceUsageCounters::read(&*market.system).await?.since(before);

    let tally = std::mem::take(&mut *progress.tally.lock());
    let notes = &mut *market.notes.lock();
    let p99 = |millis: &[f64]| {
        SortedMeasurements::from_iter(millis.iter().copied()).percentile(99).round()
    };
    let step = LoadStepResult {
        rates,
        goal,
        is_whole: !progress.given_up.is_cancelled(),
        seconds,
        search_millis: SortedMeasurements::from_iter(tally.search_millis),
        matches: SortedMeasurements::from_iter(tally.matches),
        repeats: tally.hashes.into_iter().filter(|&hash| !notes.searches_sent.insert(hash)).count(),
        commit_p99_millis_each_second: tally.commit_millis.iter().map(|it| p99(it)).collect(),
        commit_millis: tally.commit_millis.into_iter().flatten().collect(),
        commit_pause_millis: millis(
            tally.commit_pause.max(length.saturating_sub(tally.last_commit)),
        ),
        failures: tally.failures,
        lateness_millis: SortedMeasurements::from_iter(tally.lateness_millis),
        timeline: tally.timeline,
        used,
    };
    println!("{step}");
    if goal != LatencyGoal::Searches
        && length >= SHOWN_BY_SECOND_FROM
        && rates.writes > rates.searches
    {
        let each = step.commit_p99_millis_each_second.iter().map(f64::to_string);
        println!("       commit p99 each second: {}", Vec::from_iter(each).join(" "));
    }
    notes.steps.push(step.summary(notes.part));
    Ok(step)
}

/// Sends traffic that is not measured, until `work` is done.
pub async fn run_during<T>(
    market: &Arc<SharedTrafficState>,
    rates: ArrivalRates,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let progress = RunningLoadStep::new(market, rates, Duration::MAX, LatencyGoal::None);
    let (sent, done) = tokio::join!(progress.send(Duration::MAX), async {
        let done = work.await;
        if progress.given_up.is_cancelled() {
            println!("the traffic fell too far behind, and was stopped for the rest of this part");
        }
        progress.given_up.cancel();
        done
    });
    sent.and(done)
}

impl RunningLoadStep {
    fn new(
        market: &Arc<SharedTrafficState>,
        rates: ArrivalRates,
        length: Duration,
        goal: LatencyGoal,
    ) -> Arc<Self> {
        let rate = if goal == LatencyGoal::Commits { rates.writes } else { rates.searches };
        Arc::new(RunningLoadStep {
            market: market.clone(),
            rates,
            goal,
            most_slow: rate / 100.0,
            began: Instant::now(),
            length,
            tally: Mutex::default(),
            requests: TaskTracker::new(),
            given_up: CancellationToken::new(),
        })
    }

    /// Sends requests for `length`, and waits for their answers.
    async fn send(self: &Arc<Self>, length: Duration) -> Result<()> {
        // If the run is interrupted, this is what ends the threads.
        let interrupted = self.given_up.clone().drop_guard();
        self.market.write_rate.send_replace(self.rates.writes);
        let searches = async {
            match self.rates.searches {
                f64::INFINITY => {
                    self.let_crowd_in(length);
                    Ok(())
                }
                rate => {
                    self.pace(rate, length, Self::search, |second| &mut second.failed_searches)
                        .await
                }
            }
        };
        tokio::try_join!(
            searches,
            self.pace(self.rates.writes, length, Self::write, |second| &mut second.failed_writes)
        )?;
        self.requests.close();
        self.requests.wait().await;
        interrupted.disarm();
        Ok(())
    }

    fn let_crowd_in(self: &Arc<Self>, length: Duration) {
        for _ in 0..CROWD {
            let this = self.clone();
            let mut random = self.market.random();
            self.requests.spawn(async move {
                while this.began.elapsed() < length && !this.given_up.is_cancelled() {
                    this.clone().search(Instant::now(), Random::new(random.bits())).await;
                }
            });
        }
    }

    async fn pace<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        rate: f64,
        length: Duration,
        request: fn(Arc<Self>, Instant, Random) -> F,
        failures: fn(&mut PerSecondStats) -> &mut u64,
    ) -> Result<()> {
        let this = self.clone();
        let runtime = Handle::current();
        let times = arrivals::times(rate, self.market.random()).take_while(move |&at| at < length);
        let most_waiting = (self.rates.searches + self.rates.writes) * BACKLOG_SECONDS;
        let mut random = self.market.random();
        let arrive = move |due| {
            if this.requests.len() as f64 <= most_waiting {
                let request = request(this.clone(), due, Random::new(random.bits()));
                this.requests.spawn_on(request, &runtime);
            } else if this.goal == LatencyGoal::None && this.market.ledger.is_some() {
                let mut tally = this.tally.lock();
                tally.failures += 1;
                *failures(tally.timeline.at(due - this.began)) += 1;
            } else {
                this.given_up.cancel();
            }
            !this.given_up.is_cancelled()
        };
        Ok(spawn_blocking(move || arrivals::pace(times, arrive)).await?)
    }

    async fn search(self: Arc<Self>, due: Instant, mut random: Random) {
        let market = &self.market;
        let body = market.catalogue.search(&mut random).body;
        let lateness = due.elapsed();
        let search = async { check::total(&market.system.search(&body, None).await?) };
        let total = market.attempt(search).await;
        let elapsed = due.elapsed();
        let took = millis(elapsed);

        let mut tally = self.tally.lock();
        tally.hashes.push(foldhash::quality::FixedState::default().hash_one(&body));
        let second = tally.timeline.at(due - self.began);
        second.lateness.count(lateness);
        second.failed_searches += u64::from(total.is_none());
        if let Some(total) = total {
            second.searches.count(elapsed);
            tally.search_millis.push(took);
            tally.matches.push(total as f64);
        }
        let is_slow = self.goal == LatencyGoal::Searches && took > SEARCH_LIMIT_MILLIS;
        self.count(&mut tally, lateness, is_slow, total.is_none());
    }

    async fn write(self: Arc<Self>, due: Instant, mut random: Random) {
        let SharedTrafficState { catalogue, ranks, sessions, gate, .. } = &*self.market;
        let write = ShortWrite::draw(catalogue, &mut ranks.lock(), &mut random);
        let lateness = due.elapsed();
        let _gate = gate.read().await;
        let edits =
            self.market.ledger.iter().flat_map(|_| write.edits(catalogue)).collect::<Vec<_>>();
        self.market.record(|ledger| ledger.begin(&edits));
        let outcome = self.market.attempt(sessions.run(&write, catalogue)).await;
        let elapsed = due.elapsed();
        let took = millis(elapsed);
        self.market
            .record(|ledger| ledger.finish(edits, outcome.map(|it| it == WriteOutcome::Changed)));
        write.finish(&mut ranks.lock(), outcome.unwrap_or(WriteOutcome::Unchanged));

        let mut tally = self.tally.lock();
        let counts = outcome == Some(WriteOutcome::Changed);
        tally.timeline.at(due - self.began).failed_writes += u64::from(outcome.is_none());
        if counts {
            tally.timeline.count_commit(due - self.began, elapsed);
            let now = self.began.elapsed();
            tally.commit_pause = tally.commit_pause.max(now - tally.last_commit);
            tally.last_commit = now;
            let second = now.as_secs() as usize;
            tally.commit_millis.resize_with(second + 1, Vec::new);
            tally.commit_millis[second].push(took);
        }
        let is_slow = self.goal == LatencyGoal::Commits && counts && took > COMMIT_LIMIT_MILLIS;
        self.count(&mut tally, lateness, is_slow, outcome.is_none());
    }

    fn count(
        &self,
        tally: &mut StepMeasurements,
        lateness: Duration,
        is_slow: bool,
        has_failed: bool,
    ) {
        tally.lateness_millis.push(millis(lateness));
        tally.slow += u64::from(is_slow);
        tally.failures += u64::from(has_failed);
        if self.goal == LatencyGoal::None || tally.slow + tally.failures == 0 {
            return;
        }
        let elapsed = self.began.elapsed();
        // A step that is this far ahead of its share of slow requests would hardly ever pass.
        let least_length = self.length / MIN_SHARE;
        let allowed = self.most_slow * self.length.min(elapsed + least_length).as_secs_f64();
        let is_lost = tally.failures > 0 || tally.slow as f64 > allowed;
        if is_lost && elapsed > least_length {
            self.given_up.cancel();
        }
    }
}

impl ResourceUsageCounters {
    async fn read(system: &dyn SystemUnderTest) -> Result<ResourceUsageCounters> {
        let NodeCounters { feed_messages, feed_bytes, feed_deliveries, feed_seconds, .. } =
            system.counters().await?;
        let processes = system.processes()?;
        Ok(ResourceUsageCounters {
            node_cpu_seconds: usage::family_cpu_seconds(&processes.nodes)?,
            store_cpu_seconds: usage::family_cpu_seconds(&processes.stores)?,
            driver_cpu_seconds: usage::exact_cpu_seconds(std::process::id())?,
            feed_messages: feed_messages / processes.nodes.len() as f64,
            feed_seconds: feed_seconds / processes.nodes.len() as f64,
            feed_deliveries: feed_deliveries / processes.nodes.len() as f64,
            feed_bytes: feed_bytes / processes.nodes.len() as f64,
        })
    }

    fn since(self, before: ResourceUsageCounters) -> ResourceUsageCounters {
        ResourceUsageCounters {
            node_cpu_seconds: self.node_cpu_seconds - before.node_cpu_seconds,
            store_cpu_seconds: self.store_cpu_seconds - before.store_cpu_seconds,
            driver_cpu_seconds: self.driver_cpu_seconds - before.driver_cpu_seconds,
            feed_messages: self.feed_messages - before.feed_messages,
            feed_seconds: self.feed_seconds - before.feed_seconds,
            feed_deliveries: self.feed_deliveries - before.feed_deliveries,
            feed_bytes: self.feed_bytes - before.feed_bytes,
        }
    }
}

impl LoadStepResult {
    /// The same step, as if it had had this goal.
    pub fn judged_by(self, goal: LatencyGoal) -> LoadStepResult {
        LoadStepResult { goal, ..self }
    }

    pub fn searches_per_second(&self) -> f64 {
        self.search_millis.len() as f64 / self.seconds
    }

    /// All the nodes' CPU, that of writes included, for each search.
    pub fn node_cpu_millis_a_search(&self) -> f64 {
        self.used.node_cpu_seconds * 1000.0 / self.search_millis.len() as f64
    }

    /// A point for a plot of latency against load. A step flat out has no rate offered.
    fn summary(&self, part: &str) -> Value {
        json!({
            "part": part,
            "seconds": self.seconds,
            "passed": self.passed(),
            "searches_offered_per_second": self.rates.searches,
            "searches_per_second": self.searches_per_second(),
            "search_p50_ms": self.search_millis.percentile(50),
            "search_p99_ms": self.search_millis.percentile(99),
            "transactions_offered_per_second": self.rates.writes,
            "commit_p50_ms": self.commit_millis.percentile(50),
            "commit_p99_ms": self.commit_millis.percentile(99),
            "node_cores_busy": self.used.node_cpu_seconds / self.seconds,
        })
    }
}

impl TrialResult for LoadStepResult {
    fn passed(&self) -> bool {
        let is_within_limit = match self.goal {
            LatencyGoal::Searches => self.search_millis.percentile(99) <= SEARCH_LIMIT_MILLIS,
            LatencyGoal::Commits => self.commit_millis.percentile(99) <= COMMIT_LIMIT_MILLIS,
            LatencyGoal::None => true,
        };
        self.is_whole && self.failures == 0 && is_within_limit
    }
}

impl fmt::Display for LoadStepResult {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let LoadStepResult { rates, seconds, used, .. } = self;
        write!(f, "{seconds:4.1} s")?;
        for (rate, name, millis) in [
            (rates.searches, "searches", &self.search_millis),
            (rates.writes, "writes", &self.commit_millis),
        ] {
            let median = millis.percentile(50);
            let p99 = millis.percentile(99);
            let rate = if rate.is_finite() { rate } else { millis.len() as f64 / seconds };
            write!(f, " | {rate:5.0} {name}/s, p50 {median:5.1} p99 {p99:6.1} ms")?;
        }
        let [nodes, stores, driver] =
            [used.node_cpu_seconds, used.store_cpu_seconds, used.driver_cpu_seconds]
                .map(|cpu| cpu / seconds);
        write!(f, " | cores: nodes {nodes:4.1} stores {stores:.1} driver {driver:.1} | ")?;
        match self.failures {
            0 => f.write_str(if self.passed() { "ok" } else { "broke" }),
            failures => write!(f, "{failures} failed"),
        }
    }
}
