//! Compares the time and the CPU that the builds need for the short transactions of Larkspur's mix.
//!
//! Each client sends its next transaction as soon as the last has ended. CPU is counted over the whole round,
//! so that work which follows a commit's acknowledgement is not missed.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::Result;
use futures::future::try_join_all;

use super::check::{PinnedAnswer, compare_answers};
use super::ratio::{BLOCKS, PairedSamples};
use super::workload::{Lane, Write, Writer};
use super::{Comparison, turns};
use crate::percentiles::SortedMeasurements;
use crate::system::{Snapdex, SystemUnderTest};
use crate::usage;

/// As many as there can be clients.
const LANES: u64 = 128;
const WRITES_PER_CLIENT: usize = 16;
const WARM_UP_ROUNDS: usize = 2;
const COMPARED_ANSWERS: u64 = 20;

/// A cluster's processes, by the name of the figure that they count towards.
struct ProcessGroups(BTreeMap<&'static str, Vec<u32>>);

impl Comparison<'_> {
    pub(super) async fn compare_commits(&mut self) -> Result<()> {
        let Comparison { options, clusters, workload, checker, .. } = *self;
        let mut lanes = workload.lanes(LANES);
        let search = |number| workload.search(None, number, true);
        for &clients in &options.clients {
            let writers = workload.writers(clusters, clients.into()).await?;
            let part = if clients == 1 { "1 client".into() } else { format!("{clients} clients") };
            for (figure, samples) in self.measure_commits(&mut lanes, &writers).await? {
                self.publish(&part, figure, &samples);
            }
            compare_answers(clusters, &Vec::from_iter((0..COMPARED_ANSWERS).map(search)), checker)
                .await?;
        }
        if !options.no_scan {
            PinnedAnswer::take(clusters, search(0)).await?.check(clusters, checker).await?;
        }
        Ok(())
    }

    async fn measure_commits(
        &self,
        lanes: &mut [Lane<'_>],
        writers: &[[Writer<'_>; 2]],
    ) -> Result<BTreeMap<&'static str, PairedSamples>> {
        let [old, new] = self.clusters.systems.each_ref().map(ProcessGroups::of);
        let groups = [old?, new?];
        let mut figures = BTreeMap::<_, PairedSamples>::new();
        let began = Instant::now();
        let mut round = 0;
        while round < WARM_UP_ROUNDS + BLOCKS || began.elapsed() < self.options.duration() {
            let batch = draw_batch(lanes, writers.len(), round);
            let count = writers.len() * WRITES_PER_CLIENT;
            let before = groups.each_ref().map(ProcessGroups::read);
            let mut micros = [SortedMeasurements::default(), SortedMeasurements::default()];
            for build in turns(round) {
                let clients = writers.iter().zip(&batch);
                let clients = clients.map(|(writer, writes)| self.time(&writer[build], writes));
                micros[build] = try_join_all(clients).await?.into_iter().flatten().collect();
            }
            round += 1;
            if round <= WARM_UP_ROUNDS {
                continue;
            }
            let mut push = |name, costs, units| figures.entry(name).or_default().push(costs, units);
            push("µs, mean", micros.each_ref().map(SortedMeasurements::sum), count);
            push("µs, a batch's median", micros.each_ref().map(|it| it.percentile(50)), 1);
            push("µs, a batch's p99", micros.each_ref().map(|it| it.percentile(99)), 1);
            let mut total = [0.0; 2];
            for &name in groups[0].0.keys() {
                let used = [0, 1].map(|build| groups[build].micros_since(name, &before[build]));
                total = [total[0] + used[0], total[1] + used[1]];
                push(name, used, count);
            }
            push("CPU µs, all", total, count);
        }
        Ok(figures)
    }

    /// Makes one client's writes in order, and returns the microseconds that each took.
    async fn time(&self, writer: &Writer<'_>, writes: &[Write]) -> Result<Vec<f64>> {
        let mut micros = Vec::new();
        for write in writes {
            let began = Instant::now();
            writer.run(self.clusters, write).await?;
            micros.push(began.elapsed().as_secs_f64() * 1e6);
        }
        Ok(micros)
    }
}

/// Each client's writes for one round. No two clients share a lane.
fn draw_batch(lanes: &mut [Lane], clients: usize, round: usize) -> Vec<Vec<Write>> {
    let numbers = round * WRITES_PER_CLIENT..(round + 1) * WRITES_PER_CLIENT;
    let of_client = |own: &mut [Lane]| {
        numbers.clone().map(|number| own[number % own.len()].next_write()).collect()
    };
    lanes.chunks_exact_mut(lanes.len() / clients).take(clients).map(of_client).collect()
}

impl ProcessGroups {
    fn of(system: &Snapdex) -> Result<ProcessGroups> {
        let processes = system.processes()?;
        let mut groups = BTreeMap::from([("CPU µs, nodes", processes.nodes)]);
        if system.has_postgres() {
            let is_relay = |&pid: &u32| usage::title(pid).is_ok_and(|it| it.contains("snapdex"));
            let (relay, rest) = usage::children(&processes.stores)?.into_iter().partition(is_relay);
            groups.extend([("CPU µs, relay", relay), ("CPU µs, rest of PostgreSQL", rest)]);
        } else {
            groups.insert("CPU µs, stores", processes.stores);
        }
        Ok(ProcessGroups(groups))
    }

    /// The CPU seconds of each process. Some of PostgreSQL's may have ended, such as an earlier session's.
    fn read(&self) -> BTreeMap<u32, f64> {
        let pids = self.0.values().flatten();
        pids.filter_map(|&pid| Some((pid, usage::exact_cpu_seconds(pid).ok()?))).collect()
    }

    fn micros_since(&self, name: &str, before: &BTreeMap<u32, f64>) -> f64 {
        let used = |pid: &u32| Some(usage::exact_cpu_seconds(*pid).ok()? - before.get(pid)?);
        self.0[name].iter().filter_map(used).sum::<f64>() * 1e6
    }
}
