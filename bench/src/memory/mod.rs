//! `memory`: one node whose index is larger than its memory.
//!
//! Without `--node-memory`, the node is searched flat out with room for less and less of its index:
//! first with its files in the page cache, and then with them kept out of it. With the flag, the
//! node has that limit from the start, and is searched under writes.
//!
//! The table's rows are generated on demand, so only the index takes space.

mod disk;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use serde_json::{Value, json};
use snapdex_larkspur::{Catalogue, Random};
use tokio::task::block_in_place;

use self::disk::{DiskLimit, PageCacheSweeper};
use crate::check::{self, CheckedAnswerKind, SampledAnswers};
use crate::core_assignment::{self, CoreAssignment};
use crate::options::Options;
use crate::report::BenchmarkReport;
use crate::scenarios::{WRITES_PER_SECOND, shards_for, wait_for_merges};
use crate::system::{ClusterTopology, PinnedSnapshot, Snapdex, SystemUnderTest, Table};
use crate::traffic::{ArrivalRates, LatencyGoal, Traffic};
use crate::usage;

/// How much of the index the node has room for.
const PERCENTS: [u64; 4] = [100, 75, 50, 25];
/// These searches are repeated with each amount of room, and the first few are also scanned for.
const COMPARED_SEARCHES: usize = 24;
const SCANNED_SEARCHES: usize = 2;
const MIB: f64 = (1 << 20) as f64;

struct MemoryRun<'a> {
    system: &'a Snapdex,
    traffic: Traffic,
    cores: &'a [usize],
    hold: Duration,
}

/// The answers to some searches at one snapshot, which no amount of memory may change.
struct ReferenceAnswers {
    pin: PinnedSnapshot,
    answers: Vec<(String, Bytes)>,
}

pub fn run(options: &Options, seed: u64, report: &mut BenchmarkReport) -> Result<()> {
    let shards = options.shards.unwrap_or(shards_for(options.rows));
    let shape = ClusterTopology { nodes: 1, stores: 1, shards, copies: 1 };
    let cores = CoreAssignment::share_out(&core_assignment::allowed()?, shape.nodes);
    println!("{shape}\n{cores}");
    let system = Arc::new(Snapdex::start_generated(options, shape, &cores, seed)?);
    let catalogue = Catalogue::new(seed, options.rows);
    let hold = options.hold();
    crate::drive(&cores.driver, || system.logs(), async {
        let node_cores = &cores.nodes[0];
        let limit = options.node_memory.map(|mebibytes| format!("--memory={mebibytes}"));
        system.restart_node_with(0, node_cores, limit).await?;
        let began = Instant::now();
        system.index_generated(&Table::listings(&catalogue)).await?;
        report.add(json!({"build_seconds": began.elapsed().as_secs_f64()}));
        println!("built the index, and waiting for its merges");
        let (_, index_bytes) = wait_for_merges(async || system.counters().await, hold / 4).await?;

        let traffic = Traffic::start(system.clone(), catalogue.clone(), seed, hold).await?;
        let run = MemoryRun { system: &system, traffic, cores: node_cores, hold };
        report.add(json!({"index_mib": index_bytes / MIB, "peak_mib_in_build": run.peak_mib()?}));
        let reference = run.take_reference(&catalogue, seed).await?;
        report.add(match options.node_memory {
            Some(limit_mib) => run.within_limit(limit_mib, &reference).await?,
            None => run.with_less_room(index_bytes as u64, &reference).await?,
        });
        report.add(run.traffic.stop().await);
        report.add(run.traffic.evidence().judge(&*system, hold / 2).await?);
        Ok(())
    })
}

impl MemoryRun<'_> {
    /// Searches flat out under writes, and fails if the node has ever passed its limit.
    async fn within_limit(&self, limit_mib: u32, reference: &ReferenceAnswers) -> Result<Value> {
        self.traffic.begin_part("with_writes");
        let rates = ArrivalRates::flat_out(WRITES_PER_SECOND);
        let step = self.traffic.step(rates, self.hold, LatencyGoal::None).await?;
        self.compare_with(reference).await?;
        let peak_mib = self.peak_mib()?;
        ensure!(peak_mib <= limit_mib.into(), "a node given {limit_mib} MiB took {peak_mib}");
        Ok(json!({
            "limit_mib": limit_mib,
            "peak_mib": peak_mib,
            "searches_per_second": step.searches_per_second(),
            "commits_per_second": step.commit_millis.len() as f64 / step.seconds,
            "failed_requests": step.failures,
        }))
    }

    async fn with_less_room(
        &self,
        index_bytes: u64,
        reference: &ReferenceAnswers,
    ) -> Result<Value> {
        let folder = self.system.node_folder(0);
        let disk = block_in_place(|| DiskLimit::measure(&folder, self.hold / 20))?;
        let mut rooms = serde_json::Map::new();
        for percent in PERCENTS {
            println!("room for {percent}% of the index");
            let room_mib = (index_bytes * percent / 100) >> 20;
            let limit = (percent < 100).then(|| format!("--segment-memory={room_mib}"));
            self.system.restart_node_with(0, self.cores, limit).await?;
            block_in_place(|| disk::fill_page_cache(&folder))?;
            self.flat_out("warm_up").await?;
            let (cached_rate, _) = self.flat_out("from_the_page_cache").await?;
            self.compare_with(reference).await?;

            let sweeper = PageCacheSweeper::start(&folder);
            let (rate, read_bytes) = self.flat_out("from_the_disk").await?;
            drop(sweeper);
            let figures = json!({
                "searches_per_second": cached_rate,
                "without_page_cache": rate,
                "kib_read_per_search": read_bytes / 1024.0,
                "most_that_the_disk_allows": (read_bytes > 0.0).then(|| disk.bytes_per_second / read_bytes),
            });
            rooms.insert(format!("{percent}%"), figures);
        }
        print_table(&rooms);
        Ok(json!({"room": rooms, "disk": {
            "random_reads_of_4_kib_per_second": disk.small_reads_per_second,
            "random_mib_per_second": disk.bytes_per_second / MIB,
        }}))
    }

    /// Returns the searches per second, and the bytes that each read from the disk.
    async fn flat_out(&self, part: &'static str) -> Result<(f64, f64)> {
        self.traffic.begin_part(part);
        let before_bytes = usage::disk_read_bytes(self.pid()?)?;
        let rates = ArrivalRates::flat_out(0.0);
        let step = self.traffic.step(rates, self.hold / 4, LatencyGoal::None).await?;
        let read_bytes = usage::disk_read_bytes(self.pid()?)? - before_bytes;
        Ok((step.searches_per_second(), read_bytes as f64 / step.search_millis.len().max(1) as f64))
    }

    async fn take_reference(&self, catalogue: &Catalogue, seed: u64) -> Result<ReferenceAnswers> {
        let pin = self.system.pin().await?;
        let mut random = Random::new(seed);
        let mut answers = Vec::new();
        for _ in 0..COMPARED_SEARCHES {
            let body = catalogue.fresh_search(&mut random).body;
            let answer = self.system.search_on(0, &body, Some(&pin)).await?;
            answers.push((body, answer));
        }
        for (body, answer) in answers[..SCANNED_SEARCHES].iter().cloned() {
            let kind = CheckedAnswerKind::Pinned;
            let sample = SampledAnswers { kind, pin: pin.clone(), body, answers: vec![answer] };
            self.traffic.evidence().keep(sample);
        }
        Ok(ReferenceAnswers { pin, answers })
    }

    async fn compare_with(
        &self,
        ReferenceAnswers { pin, answers }: &ReferenceAnswers,
    ) -> Result<()> {
        for (body, expected) in answers {
            let answer = self.system.search_on(0, body, Some(pin)).await?;
            let verdict = check::compare(body, &answer, expected);
            self.traffic.evidence().record(CheckedAnswerKind::Repeated, verdict);
        }
        Ok(())
    }

    fn pid(&self) -> Result<u32> {
        Ok(self.system.processes()?.nodes[0])
    }

    fn peak_mib(&self) -> Result<u64> {
        Ok(usage::peak_memory_bytes(self.pid()?)? >> 20)
    }
}

fn print_table(rooms: &serde_json::Map<String, Value>) {
    let header: String = rooms.keys().map(|room| format!("{room:>10}")).collect();
    println!("\n{:32}{header}", "room for this much of the index");
    let names = rooms.values().next().and_then(Value::as_object).into_iter().flatten();
    for (name, _) in names {
        let cell = |room: &Value| room[name].as_f64().map_or("-".into(), |it| format!("{it:.0}"));
        let cells: String = rooms.values().map(|room| format!("{:>10}", cell(room))).collect();
        println!("{:32}{cells}", name.replace('_', " "));
    }
}
