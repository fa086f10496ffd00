//! The stage that sends traffic: one driver's part in one round.
//!
//! ```text
//!   step ─► write pause ─► step ─► write pause ─► … ─► step ─► sellers end ─► write pause
//! ```
//!
//! All drivers follow one timetable, so between two steps there is a pause in which no driver commits. Each
//! driver then closes its ledger of commits and samples fresh searches, for which only one snapshot is
//! correct. It records the times, so that the `judge` stage can skip samples that another driver's commits
//! may have overlapped. The first driver also reads the pinned report and the cluster's health.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use serde_json::Value;
use snapdex_larkspur::{Catalogue, FINANCE_REPORT, Random};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::stage_result_files::{
    DriverRoundRecord, LoadStepRecord, ReportAndHealthRecord, SearchSample, StageResultsFolder,
    WritePauseRecord, now,
};
use crate::check::CheckedAnswerKind;
use crate::options::{DriverRound, LoadStepSpec};
use crate::peak_search::{self, StartingRate};
use crate::percentiles::millis;
use crate::scenarios::FIRST_SHARE;
use crate::system::{PinnedSnapshot, RemoteCluster, SystemUnderTest};
use crate::traffic::{ArrivalRates, LatencyGoal, LoadStepResult, RowChooser, Traffic, WritePause};

/// The time between two steps, and how far into it commits stop and samples are taken.
const GAP_SECONDS: f64 = 4.0;
const STILL_AFTER_SECONDS: f64 = 0.1;
const SAMPLES_AFTER_SECONDS: f64 = 1.8;
const SAMPLES_PER_MOMENT: usize = 24;
const HEALTH_INTERVAL: Duration = Duration::from_secs(1);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
struct LoadDriver {
    hosts: Arc<RemoteCluster>,
    traffic: Traffic,
    catalogue: Catalogue,
    minute: Duration,
    steps: Arc<Mutex<Vec<LoadStepRecord>>>,
}

pub async fn run(
    hosts: Arc<RemoteCluster>,
    catalogue: &Catalogue,
    seed: u64,
    round: &DriverRound,
    records: &StageResultsFolder,
) -> Result<Value> {
    let &DriverRound { start_seconds, seat, minute, .. } = round;
    let ranks_name = format!("{}.ranks", seat.number);
    let mut ranks = RowChooser::for_seat(catalogue.clone(), seat);
    if records.0.join(&ranks_name).exists() {
        ranks.resume(records.read(&ranks_name)?);
    }
    let pin = (seat.number == 0)
        .then(|| records.built())
        .transpose()?
        .map(|built| PinnedSnapshot(built.pin));
    let seed = Random::new(seed).fork(start_seconds).fork(seat.number).bits();
    let traffic =
        Traffic::start_recorded(hosts.clone(), catalogue.clone(), seed, minute, ranks).await?;
    let driver =
        LoadDriver { hosts, traffic, catalogue: catalogue.clone(), minute, steps: Arc::default() };

    sleep_to(start_seconds as f64).await;
    let ended = CancellationToken::new();
    let auditing = pin.map(|pin| tokio::spawn(driver.clone().audit(pin, ended.clone())));
    let stills = driver.play(round).await?;
    ended.cancel();
    let record = DriverRoundRecord {
        start_seconds,
        seat,
        audit: match auditing {
            Some(auditing) => auditing.await?,
            None => ReportAndHealthRecord::default(),
        },
        steps: std::mem::take(&mut driver.steps.lock()),
        moments: stills
            .into_iter()
            .map(|(still, samples)| WritePauseRecord::new(still, samples))
            .collect(),
        verdicts: driver.traffic.evidence().verdicts(),
        seller_search_millis: driver.traffic.seller_search_millis(),
    };
    records.write(&format!("{start_seconds}-{}.record", seat.number), &record)?;
    records.write(&ranks_name, &driver.traffic.turnover())?;
    Ok(driver.traffic.evidence().figures())
}

impl LoadDriver {
    async fn play(&self, round: &DriverRound) -> Result<Vec<(WritePause, Vec<SearchSample>)>> {
        let mut stills = Vec::new();
        let mut start = round.start_seconds as f64;
        let share = 1.0 / round.seat.of as f64;
        for (place, &LoadStepSpec { searches, writes, length, is_pipelined }) in
            round.orders.iter().enumerate()
        {
            let is_last = place + 1 == round.orders.len();
            let mut end = start + length.as_secs_f64();
            self.traffic.set_pipelined(is_pipelined);
            if searches.is_none() {
                self.find_peak(writes, length).await?;
                end = now();
            }
            // A long step takes a second or two to sum itself up, which the moment cannot wait for.
            let moment = (!is_last).then(|| tokio::spawn(self.clone().stand_still(end)));
            if let Some(searches) = searches {
                let rates = ArrivalRates { searches: searches * share, writes: writes * share };
                self.step(rates, length, LatencyGoal::None).await?;
            }
            if let Some(moment) = moment {
                stills.push(moment.await?);
            }
            start = end + GAP_SECONDS;
        }
        self.traffic.stop().await;
        let (last, samples) = self.clone().stand_still(now()).await;
        stills.push((WritePause { to: f64::INFINITY, ..last }, samples));
        Ok(stills)
    }

    async fn step(
        &self,
        rates: ArrivalRates,
        length: Duration,
        goal: LatencyGoal,
    ) -> Result<LoadStepResult> {
        let began = now();
        let mut step = self.traffic.step(rates, length, goal).await?;
        self.steps.lock().push(LoadStepRecord {
            began,
            seconds: if step.is_whole { length.as_secs_f64() } else { step.seconds },
            rates,
            is_pipelined: self.traffic.is_pipelined(),
            timeline: std::mem::take(&mut step.timeline),
            matches: step.matches.sum(),
            repeats: step.repeats,
            driver_cpu_seconds: step.used.driver_cpu_seconds,
        });
        Ok(step)
    }

    /// As `slice` does.
    async fn find_peak(&self, writes: f64, hold: Duration) -> Result<()> {
        let most = self.step(ArrivalRates::flat_out(writes), hold / 12, LatencyGoal::None).await?;
        let attempt = |searches, length| {
            self.step(ArrivalRates { searches, writes }, length, LatencyGoal::Searches)
        };
        let first = StartingRate::Guess(most.searches_per_second() * FIRST_SHARE);
        peak_search::find(first, hold, hold * 2, attempt).await.map(drop)
    }

    /// The moment after the step that ends at `end`.
    async fn stand_still(self, end: f64) -> (WritePause, Vec<SearchSample>) {
        sleep_to(end + STILL_AFTER_SECONDS).await;
        let sampling = async {
            sleep_to(end + SAMPLES_AFTER_SECONDS).await;
            let samples = join_all([(); SAMPLES_PER_MOMENT].map(|()| self.sample(None))).await;
            sleep_to(end + GAP_SECONDS).await;
            samples.into_iter().flatten().collect()
        };
        self.traffic.stand_still(now, sampling).await
    }

    async fn sample(&self, pin: Option<&PinnedSnapshot>) -> Option<SearchSample> {
        let seed = rand::random();
        let asked = now();
        let body = self.catalogue.search(&mut Random::new(seed)).body;
        let answer = self.traffic.attempt(self.hosts.search(&body, pin)).await?;
        Some(SearchSample { seed, asked, answered: now(), answer })
    }

    async fn audit(self, pin: PinnedSnapshot, ended: CancellationToken) -> ReportAndHealthRecord {
        let audit = Mutex::new(ReportAndHealthRecord::default());
        let report = || async {
            let began = Instant::now();
            let asked = now();
            match self.traffic.attempt(self.hosts.search(FINANCE_REPORT, Some(&pin))).await {
                Some(answer) => self.note_report(&mut audit.lock(), answer, began.elapsed()),
                None => audit.lock().failures.push(asked),
            }
        };
        let sample = || async {
            match (now(), self.sample(Some(&pin)).await) {
                (_, Some(sample)) => audit.lock().samples.push(sample),
                (asked, None) => audit.lock().failures.push(asked),
            }
        };
        let health = || async {
            let asked = now();
            let health = timeout(HEALTH_TIMEOUT, self.hosts.health()).await;
            let (health, reasons) =
                health.ok().and_then(Result::ok).unwrap_or(("unknown".into(), Value::Null));
            let changes = &mut audit.lock().health;
            if changes.last().is_none_or(|(_, last)| *last != health) {
                println!("health is {health} at {asked:.0}: {reasons}");
                changes.push((asked, health));
            }
        };
        tokio::join!(
            repeat(self.minute / 6, &ended, report),
            repeat(self.minute / 12, &ended, sample),
            repeat(HEALTH_INTERVAL, &ended, health),
        );
        audit.into_inner()
    }

    /// A report is megabytes, so it is compared as it stands, from its hits on.
    fn note_report(&self, audit: &mut ReportAndHealthRecord, answer: Bytes, took: Duration) {
        audit.report_millis.push(millis(took));
        let Some(first) = &audit.report else { return audit.report = Some(answer) };
        let [first, answer] = [first, &answer].map(|json| {
            const HITS: &[u8] = br#""hits":"#;
            &json[json.windows(HITS.len()).position(|window| window == HITS).unwrap_or(0)..]
        });
        let verdict = (|| {
            ensure!(first == answer, "the report has changed");
            Ok(())
        })();
        self.traffic.evidence().record(CheckedAnswerKind::Report, verdict);
    }
}

/// Does `work` at this interval, and once more when the round has `ended`.
async fn repeat<F: Future<Output = ()>>(
    interval: Duration,
    ended: &CancellationToken,
    work: impl Fn() -> F,
) {
    while !ended.is_cancelled() {
        tokio::join!(work(), ended.run_until_cancelled(sleep(interval)));
    }
    work().await;
}

pub async fn sleep_to(time: f64) {
    sleep(Duration::from_secs_f64((time - now()).max(0.0))).await;
}
