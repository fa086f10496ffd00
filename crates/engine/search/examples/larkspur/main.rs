//! What Larkspur's searches cost on one core, from the body's text to the response's, with no
//! network.
//!
//! `cargo run --release -p snapdex-search --example larkspur -- DIR`, and `--help` for the rest.
//!
//! The segments are kept in `DIR` for the next run. The last line is a digest of all the responses,
//! which no gain in speed may change.

mod full_scan_requests;
mod index;

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{Read, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use nix::sys::resource::{UsageWho, getrusage};
use nix::time::ClockId;
use snapdex_larkspur::{Catalogue, FINANCE_REPORT, Random, table};
use snapdex_query::{Body, Request};
use snapdex_schema::Mapping;
use snapdex_search::{
    CacheLimits, IndexCacheHandle, LeafSearch, ResponseMetadata, RootSearch, RoundOutcome,
    SearchCaches, SearchResult, SummaryLimits, query_key, search_locally,
};
use snapdex_segment::{BlockCache, View};

use self::index::LarkspurIndex;

#[global_allocator]
static ALLOCATOR: snapdex_runtime::memory::Allocator = snapdex_runtime::memory::Allocator;

const TIMEOUT: Duration = Duration::from_secs(600);
const SEARCHES_PER_TURN: usize = 100;

#[derive(Parser)]
struct BenchmarkOptions {
    /// Where the segments are kept.
    dir: PathBuf,
    #[arg(long, default_value_t = 10_000_000)]
    rows: u64,
    /// The size of the table that the rows are a sample of, which decides how many sellers there
    /// are. It needs a folder of its own.
    #[arg(long)]
    table_rows: Option<u64>,
    #[arg(long, default_value_t = 1)]
    shards: u64,
    /// The number of leaves that the shards are divided among. Their costs are added up.
    #[arg(long, default_value_t = 1)]
    leaves: usize,
    /// Times only one of this many leaves, and its fraction of the root's work. No responses are
    /// produced.
    #[arg(long)]
    leaf_of: Option<usize>,
    /// Takes only the queries that would keep to one of this many copies of the shards.
    #[arg(long, default_value_t = 1)]
    copies: u64,
    /// Runs the finance report after each run of this many searches, at the first snapshot.
    #[arg(long)]
    report_every: Option<usize>,
    /// Also reports each run of this many searches from the first on, to show how the caches warm
    /// up.
    #[arg(long)]
    every: Option<usize>,
    /// Takes turns with other processes on the same core, so that a busy machine slows them all alike.
    /// It waits for a byte from the first named pipe, and after some searches writes one to the second.
    #[arg(long, num_args = 2)]
    turns: Vec<PathBuf>,
    /// How many searches of the mix are timed.
    #[arg(long, default_value_t = 10_000)]
    searches: usize,
    /// How many untimed searches run first.
    #[arg(long, default_value_t = 1000)]
    warm_up: usize,
    #[arg(long, default_value_t = 2)]
    seed: u64,
    /// The number of writes per 100 searches.
    #[arg(long, default_value_t = 25)]
    writes: u64,
    /// Only searches of this kind, as the table names it.
    #[arg(long)]
    kind: Option<String>,
    /// Leaves the aggregations out.
    #[arg(long)]
    no_facets: bool,
    /// The size of the cache, in MiB.
    #[arg(long, default_value_t = 1024)]
    cache_mib: usize,
    /// Disables the result caches. Summaries are then built as the searches run, and count in their time.
    #[arg(long)]
    no_cache: bool,
    /// Builds no summaries.
    #[arg(long)]
    no_summaries: bool,
    /// Hides so many more of every hundred docs, as if the segments were older.
    #[arg(long, default_value_t = 0)]
    hidden_percent: u64,
    /// The memory that the segments may take, in MiB.
    #[arg(long)]
    segment_mib: Option<usize>,

    /// Stores no text. It needs a folder of its own.
    #[arg(long)]
    no_source: bool,
    /// Asks for no hits.
    #[arg(long)]
    no_hits: bool,
    /// Runs each request that visits every row this many times, after the searches.
    #[arg(long, default_value_t = 0)]
    heavy: usize,
    /// Runs only the full-scan requests whose names start with this.
    #[arg(long)]
    only_heavy: Option<String>,
    /// A file of requests to run in their place. Each line has a name, a tab and a body.
    #[arg(long)]
    requests: Option<PathBuf>,
}

/// What one search took.
#[derive(Default)]
struct SearchCost {
    parse: Duration,
    search: Duration,
    print: Duration,
    rounds: usize,
    bytes: usize,
    /// From the disk, which happens only if the index does not fit in memory.
    read_bytes: u64,
    page_faults: u64,
    matches: u64,
    /// Whether an earlier search had the same body.
    is_repeated: bool,
}

struct SearchRunner<'a> {
    options: &'a BenchmarkOptions,
    mapping: &'a Mapping,
    cache: IndexCacheHandle<'a>,
    digest: DefaultHasher,
}

fn main() {
    let options = BenchmarkOptions::parse();
    options.segment_mib.inspect(|mib| BlockCache::global().set_capacity(mib << 20));

    let catalogue = Catalogue::new(1, options.table_rows.unwrap_or(options.rows));
    let mapping = Arc::new(Mapping { source: !options.no_source, ..table::mapping() });
    let mut index =
        LarkspurIndex::open(&options.dir, &catalogue, &mapping, options.rows, options.shards);
    index.hide(options.hidden_percent);
    let min_term_docs =
        if options.no_summaries { u64::MAX } else { SummaryLimits::DEFAULT.min_term_docs };
    let caches = SearchCaches::new(CacheLimits {
        summaries: SummaryLimits { min_term_docs, ..SummaryLimits::DEFAULT },
        entry_bytes: options.cache_mib << 20,
        ..Default::default()
    });
    let cache = caches.of_index(0, !options.no_cache);
    let mut runner =
        SearchRunner { options: &options, mapping: &mapping, cache, digest: DefaultHasher::new() };
    let mut random = Random::new(options.seed);
    let mut writes = Random::new(options.seed + 1);

    let mix = std::iter::repeat_with(|| catalogue.search(&mut random));
    let mix = mix.map(|search| (format!("{:?}", search.kind), search.body));
    let mix = mix.filter(|(kind, _)| options.kind.as_ref().is_none_or(|only| only == kind));
    let key = |body: &str| {
        query_key(&Request::parse(&Body::parse(body).unwrap(), &mapping, 0).unwrap().query)
    };
    let mix = mix.filter(|(_, body)| options.copies == 1 || key(body) % options.copies == 0);
    let mix: Vec<_> = mix.take(options.warm_up + options.searches).collect();
    let pinned = index.leaves(options.leaves);
    let mut searches = 0;
    let mut seen = HashSet::new();
    let open = |path| File::options().read(true).write(true).open(path).expect("a named pipe");
    let mut pipes = Vec::from_iter(options.turns.iter().map(open));
    let mut finance_reports = Vec::new();
    let mut run = |body: &str| {
        if let ([own, next], 0) = (&mut pipes[..], searches % SEARCHES_PER_TURN) {
            if searches > 0 {
                next.write_all(b"x").unwrap();
            }
            own.read_exact(&mut [0]).unwrap();
        }
        searches += 1;
        if options.report_every.is_some_and(|every| searches % every == 0) {
            finance_reports.push(runner.run(FINANCE_REPORT, &pinned));
        }
        for _ in 0..options.writes / 100 + u64::from(writes.percent(options.writes % 100)) {
            index.write(&mut writes);
        }
        let is_repeated = !seen.insert(body.to_owned());
        SearchCost { is_repeated, ..runner.run(body, &index.leaves(options.leaves)) }
    };
    let costs: Vec<_> = mix.iter().map(|(kind, body)| (kind, run(body))).collect();

    println!(
        "kind             count  matches   mean µs    p50 µs    p99 µs  parse  print rounds  bytes  KiB read  p50 KiB  faults"
    );
    for (run, costs) in options.every.iter().flat_map(|&every| costs.chunks(every)).enumerate() {
        report(&format!("run {run}"), costs.iter().map(|(_, cost)| cost).collect());
    }
    let costs = &costs[options.warm_up..];
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    for (kind, cost) in costs {
        let name = if cost.is_repeated { format!("{kind} again") } else { kind.to_string() };
        kinds.entry(name).or_default().push(cost);
    }
    kinds.into_iter().for_each(|(kind, costs)| report(&kind, costs));
    report("all", costs.iter().map(|(_, cost)| cost).collect());
    let is_chosen = |(name, _): &(&str, _)| {
        options.only_heavy.as_ref().is_none_or(|only| name.starts_with(only))
    };
    let file = options.requests.as_ref().map(|path| std::fs::read_to_string(path).unwrap());
    let requests = match &file {
        Some(file) => {
            let lines = file.lines().filter_map(|line| line.split_once('\t'));
            lines.map(|(name, body)| (name, body.to_owned())).collect()
        }
        None => full_scan_requests::requests(),
    };
    for (name, body) in requests.into_iter().filter(is_chosen) {
        let costs: Vec<_> = (0..options.heavy).map(|_| run(&body)).collect();
        report(name, costs.iter().collect());
    }
    finance_reports.iter().for_each(|cost| report("pinned report", vec![cost]));
    pipes.iter_mut().skip(1).for_each(|next| next.write_all(b"x").unwrap());
    println!("{:?}", caches.report());
    println!("{:?}", BlockCache::global().stats());
    let digest = runner.digest.finish();
    println!("{:.1} bytes a version; digest {digest:016x}", index.bytes_per_version());
}

impl SearchRunner<'_> {
    fn run(&mut self, body: &str, leaves: &[Vec<View>]) -> SearchCost {
        let (read_before, faults_before) = disk_reads();
        let start = cpu_time();
        let mut request = Request::parse(&Body::parse(body).unwrap(), self.mapping, 0).unwrap();
        if self.options.no_facets {
            request.aggregations = Default::default();
        }
        if self.options.no_hits {
            request.size = 0;
            request.max_score = false;
        }
        let mut cost = SearchCost { parse: cpu_time() - start, ..SearchCost::default() };
        if let Some(leaf_count) = self.options.leaf_of {
            self.search_as_leaf(&request, &leaves[0], leaf_count, &mut cost);
            return cost;
        }
        let answer = self.search(&request, leaves, &mut cost);
        cost.search = cpu_time() - start - cost.parse;
        let metadata =
            ResponseMetadata { index: table::NAME, shards: 1, took: Duration::ZERO, pit_id: None };
        let response = answer.to_json(&request, self.mapping, &metadata, &|_| Ok(())).unwrap();
        cost.print = cpu_time() - start - cost.search - cost.parse;
        response.hash(&mut self.digest);
        let (read, faults) = disk_reads();
        SearchCost {
            matches: answer.total(),
            read_bytes: read - read_before,
            page_faults: faults - faults_before,
            ..cost
        }
    }

    /// The root is given this leaf's response in place of every leaf's. Its time per leaf counts as
    /// printing.
    fn search_as_leaf(
        &self,
        request: &Request,
        views: &[View],
        leaves: usize,
        cost: &mut SearchCost,
    ) {
        let start = cpu_time();
        let (mut root, mut round) = RootSearch::new(request, self.mapping, leaves);
        loop {
            let before = cpu_time();
            let deadline = Instant::now() + TIMEOUT;
            let response =
                LeafSearch::new(request, self.mapping, views, self.cache, deadline).reply(&round);
            let bytes = postcard::to_stdvec(&response.unwrap()).unwrap();
            cost.search += cpu_time() - before;
            cost.bytes += bytes.len();
            cost.rounds += 1;
            let responses =
                root.pending_leaves().iter().map(|_| postcard::from_bytes(&bytes).unwrap());
            match root.absorb(responses.collect(), deadline).unwrap() {
                RoundOutcome::NextRound(next) => round = next,
                RoundOutcome::Done(_) => break,
            }
        }
        cost.print = (cpu_time() - start - cost.search) / leaves as u32;
    }

    /// With several leaves, their responses are encoded and decoded.
    fn search(
        &self,
        request: &Request,
        leaves: &[Vec<View>],
        cost: &mut SearchCost,
    ) -> SearchResult {
        let deadline = Instant::now() + TIMEOUT;
        if let [views] = leaves {
            return search_locally(request, self.mapping, views, self.cache, deadline).unwrap();
        }
        let (mut root, mut round) = RootSearch::new(request, self.mapping, leaves.len());
        let leaf = |views| LeafSearch::new(request, self.mapping, views, self.cache, deadline);
        let mut leaves: Vec<_> = leaves.iter().map(Vec::as_slice).map(leaf).collect();
        loop {
            let responses = root.pending_leaves().iter().map(|&at| {
                let response = leaves[at].reply(&round).unwrap();
                let bytes = postcard::to_stdvec(&response).unwrap();
                cost.bytes += bytes.len();
                postcard::from_bytes(&bytes).unwrap()
            });
            let step = root.absorb(responses.collect(), deadline).unwrap();
            cost.rounds += 1;
            match step {
                RoundOutcome::NextRound(next) => round = next,
                RoundOutcome::Done(answer) => return answer,
            }
        }
    }
}

impl SearchCost {
    fn micros(&self) -> f64 {
        micros(self.parse + self.search + self.print)
    }
}

/// The time that this thread has run for. Unlike the wall clock, it stops while others run.
fn cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("a clock for the thread").into()
}

/// How many bytes this thread has read from disks, and how often it has waited for a page.
fn disk_reads() -> (u64, u64) {
    let usage = getrusage(UsageWho::RUSAGE_THREAD).expect("a thread's own usage");
    (512 * usage.block_reads() as u64, usage.major_page_faults() as u64)
}

fn micros(time: Duration) -> f64 {
    time.as_secs_f64() * 1e6
}

fn report(name: &str, mut costs: Vec<&SearchCost>) {
    if costs.is_empty() {
        return;
    }
    costs.sort_by(|a, b| a.micros().total_cmp(&b.micros()));
    let count = costs.len();
    let mut reads: Vec<u64> = costs.iter().map(|cost| cost.read_bytes).collect();
    reads.sort_unstable();
    let mean =
        |of: fn(&SearchCost) -> f64| costs.iter().map(|cost| of(cost)).sum::<f64>() / count as f64;
    println!(
        "{name:16}{count:6} {:8.0} {:9.1} {:9.1} {:9.1} {:6.1} {:6.1} {:6.2} {:6.0} {:9.0} {:8} {:7.1}",
        mean(|cost| cost.matches as f64),
        mean(SearchCost::micros),
        costs[count / 2].micros(),
        costs[count * 99 / 100].micros(),
        mean(|cost| micros(cost.parse)),
        mean(|cost| micros(cost.print)),
        mean(|cost| cost.rounds as f64),
        mean(|cost| cost.bytes as f64),
        mean(|cost| cost.read_bytes as f64 / 1024.0),
        reads[count / 2] / 1024,
        mean(|cost| cost.page_faults as f64),
    );
}
