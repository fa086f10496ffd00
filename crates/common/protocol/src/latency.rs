//! Latency histograms for the stages of a commit, so that a slow commit can be traced to its stage.
//!
//! ```text
//!   on the leading store                                on a node
//!
//!   session_queue
//!   statement ── lock_wait
//!   commit ┬ shards ┬ shards_queue
//!          │        └ shards_append ── the network ──►  append ┬ replicate ── fsync
//!          │                                                   └ (waiting for the replica's thread)
//!          └ log ───┬ log_queue
//!                   ├ log_replicate ── fsync
//!                   └ log_apply
//! ```
//!
//! The histograms belong to the process, because the stages lie in several crates that share
//! nothing else. `docs/diagnose.md` explains how to read them.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tracing::Instrument;

use crate::requests;

/// The first bucket ends here, and each later one ends √2 times later. The last has no end.
const FIRST_BOUND_SECONDS: f64 = 62.5e-6;
const BUCKETS: usize = 38;
const STALL_SECONDS: f64 = 0.25;
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(1);

static COUNTERS: [AtomicHistogram; CommitStage::ALL.len()] =
    [const { AtomicHistogram::new() }; CommitStage::ALL.len()];

requests! {
    ReadLatencies = 15 => CommitLatencies;
}

/// Asks a store for its histograms.
#[derive(Serialize, Deserialize)]
pub struct ReadLatencies;

/// A part of a commit's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitStage {
    /// A statement or a fresh search waits for a majority of the stores to confirm their leader.
    Confirm,
    /// All of one commit, as the database sees it.
    Commit,
    /// A commit waits until its changes are durable on its shards.
    Shards,
    /// The first commit of a group waits for the group to be sent to the shards.
    ShardsQueue,
    /// One batch goes to a shard's leader, and the answer comes back.
    ShardsAppend,
    /// A commit waits until the database has logged and applied it.
    Log,
    /// The first operation of an entry waits for the entry to be proposed.
    LogQueue,
    /// An entry of the database's log is replicated to a majority of the stores.
    LogReplicate,
    /// That entry waits for the thread that applies the log, and is applied.
    LogApply,
    /// All that a shard's leader spends on one batch.
    Append,
    /// That batch is replicated to a majority of the shard's replicas.
    Replicate,
    /// One write to this process's Raft log, with its fsync.
    Fsync,
    /// A task that has become ready, such as a session with a new statement, waits for a thread.
    /// This is sampled, so it is counted even when no client is connected.
    SessionQueue,
    /// A statement that writes runs, with its waits for locks but without its commit.
    Statement,
    /// Such a statement waits for other transactions' locks. Only those that wait are counted.
    LockWait,
}

/// The histograms of one process, in the order of [`CommitStage::ALL`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitLatencies(Vec<Histogram>);

/// How often a stage took each length of time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Histogram {
    counts: Vec<u64>,
    sum_micros: u64,
}

struct AtomicHistogram {
    counts: [AtomicU64; BUCKETS],
    sum_micros: AtomicU64,
}

impl CommitStage {
    /// Every stage, in the order of their declaration.
    pub const ALL: [CommitStage; 15] = [
        CommitStage::Confirm,
        CommitStage::Commit,
        CommitStage::Shards,
        CommitStage::ShardsQueue,
        CommitStage::ShardsAppend,
        CommitStage::Log,
        CommitStage::LogQueue,
        CommitStage::LogReplicate,
        CommitStage::LogApply,
        CommitStage::Append,
        CommitStage::Replicate,
        CommitStage::Fsync,
        CommitStage::SessionQueue,
        CommitStage::Statement,
        CommitStage::LockWait,
    ];

    /// Its name in metrics and in the log.
    pub fn name(self) -> &'static str {
        match self {
            CommitStage::Confirm => "confirm",
            CommitStage::Commit => "commit",
            CommitStage::Shards => "shards",
            CommitStage::ShardsQueue => "shards_queue",
            CommitStage::ShardsAppend => "shards_append",
            CommitStage::Log => "log",
            CommitStage::LogQueue => "log_queue",
            CommitStage::LogReplicate => "log_replicate",
            CommitStage::LogApply => "log_apply",
            CommitStage::Append => "append",
            CommitStage::Replicate => "replicate",
            CommitStage::Fsync => "fsync",
            CommitStage::SessionQueue => "session_queue",
            CommitStage::Statement => "statement",
            CommitStage::LockWait => "lock_wait",
        }
    }

    /// Counts one pass through this stage.
    pub fn record(self, took: Duration) {
        let counters = &COUNTERS[self as usize];
        counters.counts[bucket_of(took)].fetch_add(1, Relaxed);
        counters.sum_micros.fetch_add(took.as_micros() as u64, Relaxed);
    }

    /// Counts the time from this call until `work` ends, unless it is cancelled. It is a span too.
    pub fn time<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        let began = Instant::now();
        let span = tracing::debug_span!(target: "commit", "stage", stage = self.name());
        futures::FutureExt::inspect(work.instrument(span), move |_| self.record(began.elapsed()))
    }
}

impl AtomicHistogram {
    const fn new() -> AtomicHistogram {
        AtomicHistogram {
            counts: [const { AtomicU64::new(0) }; BUCKETS],
            sum_micros: AtomicU64::new(0),
        }
    }
}

impl CommitLatencies {
    /// What this process has counted since it started.
    pub fn of_this_process() -> CommitLatencies {
        let read = |counters: &AtomicHistogram| Histogram {
            counts: counters.counts.iter().map(|count| count.load(Relaxed)).collect(),
            sum_micros: counters.sum_micros.load(Relaxed),
        };
        CommitLatencies(COUNTERS.iter().map(read).collect())
    }

    /// The stages that were passed at least once.
    pub fn stages(&self) -> impl Iterator<Item = (CommitStage, &Histogram)> {
        CommitStage::ALL.into_iter().zip(&self.0).filter(|(_, histogram)| histogram.count() > 0)
    }

    fn since(&self, earlier: &CommitLatencies) -> CommitLatencies {
        let subtract = |(now, then): (&Histogram, &Histogram)| Histogram {
            counts: now.counts.iter().zip(&then.counts).map(|(now, then)| now - then).collect(),
            sum_micros: now.sum_micros - then.sum_micros,
        };
        CommitLatencies(self.0.iter().zip(&earlier.0).map(subtract).collect())
    }

    /// Appends are left out, because those of a build are slow by design.
    fn show_a_stall(&self) -> bool {
        self.stages().any(|(stage, histogram)| {
            matches!(stage, CommitStage::Commit | CommitStage::Fsync)
                && histogram.quantile(0.99) > STALL_SECONDS
        })
    }
}

impl Histogram {
    /// How many times were counted.
    pub fn count(&self) -> u64 {
        self.counts.iter().fold(0, |sum, &count| sum.saturating_add(count))
    }

    /// Their sum.
    pub fn sum_seconds(&self) -> f64 {
        self.sum_micros as f64 / 1e6
    }

    /// Each bucket's upper bound in seconds, and its own count.
    pub fn buckets(&self) -> impl Iterator<Item = (f64, u64)> {
        self.counts.iter().enumerate().map(|(bucket, &count)| (upper_bound(bucket), count))
    }

    /// The upper bound of the bucket that holds this quantile, in seconds.
    fn quantile(&self, quantile: f64) -> f64 {
        let rank = (self.count() as f64 * quantile).ceil() as u64;
        let mut seen = 0;
        let bucket = self.buckets().find(|(_, count)| {
            seen += count;
            seen >= rank
        });
        bucket.map_or(0.0, |(bound, _)| bound)
    }
}

impl fmt::Display for CommitLatencies {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("count, mean and p99 in ms:")?;
        self.stages().try_for_each(|(stage, histogram)| {
            let count = histogram.count();
            let mean = histogram.sum_seconds() / count as f64 * 1e3;
            let p99 = histogram.quantile(0.99) * 1e3;
            write!(f, " {} {count}, {mean:.1}, {p99:.0};", stage.name())
        })
    }
}

/// Logs the breakdown of every second in which commits or fsyncs were slow. It never returns.
pub async fn log_stalls() {
    let mut earlier = CommitLatencies::of_this_process();
    loop {
        tokio::time::sleep(STALL_CHECK_INTERVAL).await;
        let now = CommitLatencies::of_this_process();
        let last_second = now.since(&earlier);
        if last_second.show_a_stall() {
            tracing::info!("commits were slow in the last second; {last_second}");
        }
        earlier = now;
    }
}

fn bucket_of(took: Duration) -> usize {
    let half_octaves = 2.0 * (took.as_secs_f64() / FIRST_BOUND_SECONDS).log2();
    // The cast turns anything negative into 0.
    (half_octaves.ceil() as usize).min(BUCKETS - 1)
}

fn upper_bound(bucket: usize) -> f64 {
    if bucket >= BUCKETS - 1 {
        return f64::INFINITY;
    }
    FIRST_BOUND_SECONDS * (bucket as f64 / 2.0).exp2()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_falls_in_the_first_bucket_that_holds_it() {
        for micros in [0, 1, 62, 63, 999, 1001, 25_000, 7_000_000, 100_000_000] {
            let took = Duration::from_micros(micros);
            let bucket = bucket_of(took);
            assert!(took.as_secs_f64() <= upper_bound(bucket), "{took:?}");
            assert!(bucket == 0 || took.as_secs_f64() > upper_bound(bucket - 1), "{took:?}");
        }
    }

    #[test]
    fn a_stall_is_reported_with_its_stage() {
        assert!(CommitStage::ALL.iter().enumerate().all(|(place, stage)| *stage as usize == place));
        let start = CommitLatencies::of_this_process();
        (0..200).for_each(|_| CommitStage::Commit.record(Duration::from_millis(5)));
        CommitStage::Commit.record(Duration::from_secs(3));
        let calm = CommitLatencies::of_this_process();
        assert!(!calm.since(&start).show_a_stall());

        CommitStage::Commit.record(Duration::from_millis(900));
        CommitStage::LogApply.record(Duration::from_millis(890));
        let stalled = CommitLatencies::of_this_process().since(&calm);
        assert!(stalled.show_a_stall());
        assert!(stalled.to_string().ends_with("commit 1, 900.0, 1024; log_apply 1, 890.0, 1024;"));
    }
}
