//! Compares the CPU time that two nodes need for the same requests, on a noisy machine.
//!
//! The nodes share their cores and run alternate batches, so other load on the machine affects both
//! equally. The node that goes first also alternates. The first batch is a warm-up. The spread of the other
//! batches' ratios shows how reliable the overall ratio is.

use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::percentiles::SortedMeasurements;
use crate::system::{PinnedSnapshot, Snapdex, SystemUnderTest};
use crate::usage;

const MIN_BATCHES: usize = 4;
/// A node that uses less of a core than this is doing nothing but keeping in touch.
const RESTING_CORES: f64 = 0.04;
const REST_READINGS: u32 = 6;

/// One side: a cluster of one node, and the snapshot to ask at.
#[derive(Clone, Copy)]
pub struct CpuComparisonSide<'a> {
    pub system: &'a Snapdex,
    pub pin: Option<&'a PinnedSnapshot>,
}

/// The CPU seconds of the clean side and the dirty one, for each batch.
pub struct CpuComparison {
    warm_up: [f64; 2],
    batches: Vec<[f64; 2]>,
    requests: usize,
}

impl CpuComparison {
    /// Runs batches from `draw` for `length`, and shows `judge` each request with its two answers.
    pub async fn hold(
        sides: [CpuComparisonSide<'_>; 2],
        length: Duration,
        mut draw: impl FnMut() -> Vec<String>,
        mut judge: impl FnMut(&str, [&Bytes; 2]),
    ) -> Result<CpuComparison> {
        let began = Instant::now();
        let mut batches = Vec::new();
        let mut requests = 0;
        while batches.len() <= MIN_BATCHES || began.elapsed() < length {
            let bodies = draw();
            let first = batches.len() % 2;
            let (mut seconds, mut answers) = ([0.0; 2], [Vec::new(), Vec::new()]);
            for at in [first, 1 - first] {
                (seconds[at], answers[at]) = sides[at].answer(&bodies).await?;
            }
            for (at, body) in bodies.iter().enumerate() {
                judge(body, [&answers[0][at], &answers[1][at]]);
            }
            requests += if batches.is_empty() { 0 } else { bodies.len() };
            batches.push(seconds);
        }
        Ok(CpuComparison { warm_up: batches.remove(0), batches, requests })
    }

    /// The dirty side's CPU over the clean side's.
    pub fn slowdown(&self) -> f64 {
        self.seconds(1) / self.seconds(0)
    }

    pub fn figures(&self) -> Value {
        let ratios: SortedMeasurements =
            self.batches.iter().map(|[clean, dirty]| dirty / clean).collect();
        json!({
            "slowdown": self.slowdown(),
            "requests_to_each": self.requests,
            "clean_cpu_ms": self.seconds(0) * 1000.0 / self.requests as f64,
            "dirty_cpu_ms": self.seconds(1) * 1000.0 / self.requests as f64,
            "batches": ratios.len(),
            "batch_slowdown_p25": ratios.percentile(25),
            "batch_slowdown_p75": ratios.percentile(75),
            "warm_up_slowdown": self.warm_up[1] / self.warm_up[0],
        })
    }

    fn seconds(&self, side: usize) -> f64 {
        self.batches.iter().map(|batch| batch[side]).sum()
    }
}

impl CpuComparisonSide<'_> {
    /// Asks one request at a time, and returns the node's CPU seconds with the answers.
    async fn answer(&self, bodies: &[String]) -> Result<(f64, Vec<Bytes>)> {
        let before = cpu_seconds(self.system)?;
        let mut answers = Vec::new();
        for body in bodies {
            answers.push(self.system.search_on(0, body, self.pin).await?);
        }
        Ok((cpu_seconds(self.system)? - before, answers))
    }
}

/// Waits until the node has been idle for `quiet`, and returns how long it worked before that.
pub async fn rest(system: &Snapdex, quiet: Duration) -> Result<Duration> {
    let began = Instant::now();
    let interval = (quiet / REST_READINGS).max(Duration::from_secs(1));
    let mut last_busy = began;
    while last_busy.elapsed() < quiet {
        let before = cpu_seconds(system)?;
        sleep(interval).await;
        if cpu_seconds(system)? - before > RESTING_CORES * interval.as_secs_f64() {
            last_busy = Instant::now();
        }
    }
    Ok(last_busy - began)
}

/// The CPU that the cluster's nodes have used.
pub fn cpu_seconds(system: &Snapdex) -> Result<f64> {
    system.processes()?.nodes.into_iter().map(usage::exact_cpu_seconds).sum()
}
