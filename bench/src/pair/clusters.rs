//! The two builds' clusters, which have the same shape, rows and cores.

use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures::future::try_join_all;
use nix::sys::signal::Signal;
use snapdex_tests::{Cluster, TIMEOUT};

use super::options::{Build, Case, Measurement, NO_AVX512, PairOptions};
use super::workload::{Search, Workload};
use crate::core_assignment::{self, CoreAssignment, pin_process};
use crate::scenarios::wait_for_merges;
use crate::system::{
    ClusterTopology, FaultProxies, HttpFailure, NetworkFault, PinnedSnapshot, Snapdex,
    SystemUnderTest, generate_rows_with, tune_postgres,
};

const QUIET_AFTER_MERGES: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub struct ClusterPair {
    pub systems: [Snapdex; 2],
    case: Case,
    shape: ClusterTopology,
    refusals: AtomicU64,
    delay: Option<(FaultProxies, Duration)>,
}

impl ClusterPair {
    pub fn start(options: &PairOptions, case: Case, seed: u64, rows: u64) -> Result<ClusterPair> {
        let shape = options.topology(case);
        let delay = options.delay().map(|delay| FaultProxies::new().map(|it| (it, delay)));
        let delay = delay.transpose()?;
        let start = |build: &Build| {
            let mut cluster = start_cluster(options, case, build)?;
            if case == Case::Leaf {
                generate_rows_with(&mut cluster, &build.generating_store()?, rows, seed)?;
            }
            if let Some((proxies, _)) = &delay {
                proxies.insert_in_all(&mut cluster)?;
            }
            anyhow::Ok(Snapdex::of_listings(cluster, shape))
        };
        let builds = options.builds()?;
        let [old, new] = thread::scope(|scope| {
            let threads = builds.each_ref().map(|build| scope.spawn(|| start(build)));
            threads.map(|it| it.join().map_err(|_| anyhow!("a cluster's start panicked")).flatten())
        });
        let systems = [old.context("the old build")?, new.context("the new build")?];
        Ok(ClusterPair { systems, case, shape, refusals: AtomicU64::new(0), delay })
    }

    /// Loads both clusters on all the cores, lets their merges end, and then shares the cores out.
    pub async fn load(&self, workload: &Workload) -> Result<()> {
        let load = async |system: &Snapdex| {
            workload.load(system, self.shape.copies).await?;
            wait_for_merges(async || system.merge_counters().await, QUIET_AFTER_MERGES).await
        };
        try_join_all(self.systems.iter().map(load)).await?;
        if let Some((proxies, delay)) = &self.delay {
            proxies.set(NetworkFault::DelayAll(*delay));
        }
        if let Measurement::Searches = self.case.measurement() {
            let nodes = self.shape.nodes.min(2);
            let cores = CoreAssignment::share_out(&core_assignment::allowed()?, nodes);
            for system in &self.systems {
                system.move_nodes(&cores.nodes.concat())?;
                let others = [&cores.stores[..], &cores.driver].concat();
                system.processes()?.stores.iter().try_for_each(|&pid| pin_process(pid, &others))?;
            }
        }
        Ok(())
    }

    /// One build's answer to a search, at a pin or else at a fresh snapshot.
    pub async fn search(
        &self,
        build: usize,
        search: &Search,
        pin: Option<&PinnedSnapshot>,
    ) -> Result<Bytes> {
        let Search { index, body, uses_cache } = search;
        let cache = if *uses_cache { "" } else { "&request_cache=false" };
        let path = format!("/{index}/_search?timeout=5m{cache}");
        let http = self.systems[build].http();
        let answer = self.until_admitted(|| http.post(&path, PinnedSnapshot::put(pin, body))).await;
        answer.with_context(|| format!("searching {index} for {body}"))
    }

    /// Repeats a request for as long as it is refused, as any may be on a busy machine.
    pub async fn until_admitted<T, F: Future<Output = Result<T>>>(
        &self,
        request: impl Fn() -> F,
    ) -> Result<T> {
        let began = Instant::now();
        loop {
            match request().await {
                Err(error) if is_refusal(&error) && began.elapsed() < TIMEOUT => {
                    self.refusals.fetch_add(1, Ordering::Relaxed);
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                outcome => return outcome,
            }
        }
    }

    /// How many requests have been refused and sent again.
    pub fn refusals(&self) -> u64 {
        self.refusals.load(Ordering::Relaxed)
    }

    /// Lets the processes exit, since only then does an instrumented build write its profile. Those that
    /// outlived `dev`, behind proxies for instance, are killed when this is dropped.
    pub fn stop(self) {
        self.systems.iter().for_each(|system| _ = system.cluster().signal_dev(Signal::SIGINT));
    }

    pub fn logs(&self) -> String {
        self.systems.each_ref().map(Snapdex::logs).concat()
    }
}

fn start_cluster(options: &PairOptions, case: Case, build: &Build) -> Result<Cluster> {
    let shape = options.topology(case);
    let cores_per_node = if case == Case::FanOut { "2" } else { "4" };
    let mut cluster = Cluster::options()
        .binary(&build.binary)
        .nodes(shape.nodes)
        .stores(shape.stores)
        .env("SNAPDEX_CORES", cores_per_node)
        .under(&options.dir);
    if options.no_avx512 {
        cluster = cluster.env(NO_AVX512, "1");
    }
    if case != Case::CommitPostgres {
        return cluster.start();
    }
    let cluster =
        cluster.flag("--postgres").env("SNAPDEX_EXTENSION", &build.extension()?).start()?;
    tune_postgres(&cluster)?;
    Ok(cluster)
}

/// Whether a request had no effect, and may succeed later.
fn is_refusal(error: &anyhow::Error) -> bool {
    if let Some(failure) = error.downcast_ref::<HttpFailure>() {
        return matches!(failure.status.as_u16(), 429 | 503 | 504);
    }
    let state = error.downcast_ref().and_then(tokio_postgres::Error::code);
    // Serialisation failures, a lack of resources, and an index that cannot take writes just now.
    state.is_some_and(|it| ["40001", "53", "55", "57P03"].iter().any(|s| it.code().starts_with(s)))
}
