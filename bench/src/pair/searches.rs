//! Compares the CPU that the builds' nodes need for a search, while both take writes at a fixed rate.
//!
//! While one build searches, the other only takes the writes. That shows what the writes cost it just then,
//! which is subtracted from its own turn. Work that a search puts off would be subtracted too, so the CPU of
//! the whole round is also given.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::{OptionFuture, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};

use super::check::{PinnedAnswer, compare_answers};
use super::clusters::ClusterPair;
use super::ratio::{BLOCKS, PairedSamples};
use super::workload::{Lane, Search, Writer};
use super::{Comparison, turns};
use crate::system::{Snapdex, SystemUnderTest};
use crate::usage;

const SEARCHES_AT_ONCE: usize = 12;
const LANES: usize = 32;
/// The rate of `slice`, which has ten million rows.
const MAX_WRITES_PER_SECOND: f64 = 1875.0;
const MIN_WRITES_PER_SECOND: f64 = 100.0;
/// Batches are sized so that a round takes about this long.
const ROUND: Duration = Duration::from_millis(100);
const MIN_BATCH: usize = 40;
/// The caches count as cold for this many searches per second of `--seconds`.
const COLD_SEARCHES_PER_SECOND: u64 = 500;
const MAX_COMPARED_ANSWERS: u64 = 200;

/// One part of a case.
#[derive(Clone, Copy)]
struct Part<'a> {
    name: &'a str,
    family: Option<&'a str>,
    uses_cache: bool,
    length: Length,
}

#[derive(Clone, Copy)]
enum Length {
    Searches(u64),
    Time(Duration),
}

/// The nodes' CPU, in microseconds.
#[derive(Default)]
struct SearchCosts {
    search: PairedSamples,
    search_with_writes: PairedSamples,
    write: PairedSamples,
}

/// The writes that go on beside the searches.
struct BackgroundWrites<'a> {
    lanes: Vec<Lane<'a>>,
    writers: Vec<[Writer<'a>; 2]>,
    per_second: f64,
}

impl Comparison<'_> {
    pub(super) async fn compare_searches(&mut self) -> Result<()> {
        let Comparison { options, clusters, workload, checker, .. } = *self;
        let usual_rate = (MAX_WRITES_PER_SECOND * workload.rows as f64 / 1e7)
            .clamp(MIN_WRITES_PER_SECOND, MAX_WRITES_PER_SECOND);
        let mut writes = BackgroundWrites {
            lanes: workload.lanes(LANES as u64),
            writers: workload.writers(clusters, LANES).await?,
            per_second: options.writes.map_or(usual_rate, f64::from),
        };
        let next_number = Cell::new(0);
        let parts = parts(workload.families(), options.duration());
        for (part, number) in parts.iter().zip(1..) {
            let ends_with_scan = number == parts.len() && !options.no_scan;
            let draw = |count: usize| {
                let first = next_number.replace(next_number.get() + count as u64);
                let numbers = first..next_number.get();
                Vec::from_iter(numbers.map(|it| workload.search(part.family, it, part.uses_cache)))
            };
            let written = Cell::new(0);
            let measure_and_pin = async {
                let costs = self.measure(part.length, draw, &written).await?;
                let pinned =
                    ends_with_scan.then(|| PinnedAnswer::take(clusters, draw(1).remove(0)));
                Ok((costs, OptionFuture::from(pinned).await.transpose()?))
            };
            let (costs, pinned) = writes.during(clusters, &written, measure_and_pin).await?;
            self.publish(part.name, "CPU µs per search", &costs.search);
            self.publish(part.name, "the same with writes", &costs.search_with_writes);
            if part.family.is_none() {
                self.publish(part.name, "CPU µs per write", &costs.write);
            }
            let compared = MAX_COMPARED_ANSWERS.min(10 * options.duration().as_secs());
            compare_answers(clusters, &draw(compared as usize), checker).await?;
            if let Some(pinned) = pinned {
                pinned.check(clusters, checker).await?;
            }
        }
        Ok(())
    }

    async fn measure(
        &self,
        length: Length,
        draw: impl Fn(usize) -> Vec<Search>,
        written: &Cell<usize>,
    ) -> Result<SearchCosts> {
        let [old, new] = self.clusters.systems.each_ref().map(Snapdex::processes);
        let nodes = [old?.nodes, new?.nodes];
        let cpu_micros = |build: usize| -> Result<f64> {
            nodes[build].iter().map(|&pid| Ok(usage::exact_cpu_seconds(pid)? * 1e6)).sum()
        };
        let mut costs = SearchCosts::default();
        let mut size = MIN_BATCH;
        let mut searches = 0;
        let mut extra_searches = 0;
        let began = Instant::now();
        let is_over = |searches| match length {
            Length::Searches(count) => searches >= count,
            Length::Time(duration) => began.elapsed() >= duration,
        };
        while costs.search.rounds() < BLOCKS || !is_over(searches) {
            searches += size as u64;
            let extra = searches * self.options.handicap / 100 - extra_searches;
            extra_searches += extra;
            let batch = draw(size + extra as usize);
            let batches = [&batch[..size], &batch];

            // By whose turn it was, and then by whose nodes used it.
            let mut cpu = [[0.0; 2]; 2];
            let mut seconds = [0.0; 2];
            let written_before = written.get();
            for build in turns(costs.search.rounds()) {
                let before = [cpu_micros(0)?, cpu_micros(1)?];
                let turn_began = Instant::now();
                let answers = batches[build].iter().map(|it| self.clusters.search(build, it, None));
                let answers = stream::iter(answers).buffer_unordered(SEARCHES_AT_ONCE);
                answers.try_for_each(async |_| Ok(())).await?;
                seconds[build] = turn_began.elapsed().as_secs_f64();
                cpu[build] = [cpu_micros(0)? - before[0], cpu_micros(1)? - before[1]];
            }

            let round_seconds = seconds[0] + seconds[1];
            let resting = [0, 1].map(|build| cpu[1 - build][build] / seconds[1 - build]);
            costs.search.push([0, 1].map(|it| cpu[it][it] - resting[it] * seconds[it]), size);
            costs.search_with_writes.push([0, 1].map(|it| cpu[0][it] + cpu[1][it]), size);
            costs.write.push(resting.map(|it| it * round_seconds), written.get() - written_before);
            let growth = (ROUND.as_secs_f64() / round_seconds).clamp(0.8, 1.25);
            size = MIN_BATCH.max((size as f64 * growth) as usize);
        }
        let seconds = began.elapsed().as_secs_f64();
        let rate = written.get() as f64 / seconds;
        println!(
            "  {searches} searches each in {seconds:.0} s, beside {rate:.0} writes per second"
        );
        Ok(costs)
    }
}

fn parts(families: Vec<&str>, duration: Duration) -> Vec<Part<'_>> {
    let part = |name, length| Part { name, family: None, uses_cache: true, length };
    if families.is_empty() {
        return vec![
            part("cold", Length::Searches(COLD_SEARCHES_PER_SECOND * duration.as_secs())),
            part("warming", Length::Time(duration)),
            part("warm", Length::Time(duration)),
            Part { uses_cache: false, ..part("caches off", Length::Time(duration)) },
        ];
    }
    let of_family = |name| Part { family: Some(name), ..part(name, Length::Time(duration / 2)) };
    families.into_iter().map(of_family).collect()
}

impl BackgroundWrites<'_> {
    /// Writes to both builds until `work` is done, and stops with both holding the same rows.
    async fn during<T>(
        &mut self,
        pair: &ClusterPair,
        written: &Cell<usize>,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let is_done = &Cell::new(false);
        let interval = Duration::from_secs_f64(1.0 / self.per_second);
        let began = tokio::time::Instant::now();
        let lanes = self.lanes.iter_mut().zip(&self.writers).zip(0..);
        let lanes = lanes.map(|((lane, [old, new]), first)| async move {
            for number in (first..).step_by(LANES) {
                tokio::time::sleep_until(began + interval * number).await;
                if is_done.get() {
                    break;
                }
                let write = lane.next_write();
                tokio::try_join!(old.run(pair, &write), new.run(pair, &write))?;
                written.set(written.get() + 1);
            }
            anyhow::Ok(())
        });
        let work = async { work.await.inspect(|_| is_done.set(true)) };
        Ok(tokio::try_join!(work, try_join_all(lanes))?.0)
    }
}
