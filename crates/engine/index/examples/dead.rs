//! What dead versions cost searches, reports and merges, on Larkspur rows.
//!
//! `cargo run --release -p snapdex-index --example dead -- ROWS SEARCHES [CASE…]`
//!
//! Each case builds one shard, updates its rows, and comes to rest. Updates
//! change no value, so every shard must give the clean one's totals at every snapshot. The shards
//! then take turns at the same searches on one thread, which is timed by its own CPU clock.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use nix::time::ClockId;
use snapdex_index::{BackgroundJob, CleanupMode, Replica};
use snapdex_larkspur::{Catalogue, FINANCE_REPORT, Random, table};
use snapdex_mvcc::{
    Change, ChangeBatch, Command, Commit, FeedBatch, FeedCursor, FeedEvent, FeedRecord, Generation,
    HighWaterMarks, Horizon, Incarnation, Position, Serial, ShardId, Snapshot, Stamp, Writer,
};
use snapdex_query::{Body, Request};
use snapdex_schema::{Key, Mapping};
use tempfile::TempDir;

const SHARD: ShardId = ShardId { generation: Generation(1), number: 0 };

/// The updates are spread over this many ticks of the node's checkpoint timer.
const TICKS: u64 = 150;
const COMMIT_ROWS: u64 = 100;

#[derive(Clone, Copy)]
struct DeadVersionsCase {
    name: &'static str,
    cleanup: CleanupMode,
    /// How many updates there are for every hundred rows.
    update_percent: u64,
    /// The updates go round this many hundredths of the rows, which are scattered over the table.
    /// With none, each picks any row at random.
    round_percent: Option<u64>,
    /// A snapshot is pinned once in this many ticks, from the first.
    pin_ticks: Option<u64>,
}

const PLAIN: DeadVersionsCase = DeadVersionsCase {
    name: "cleaned",
    cleanup: CleanupMode::Automatic,
    update_percent: 150,
    round_percent: None,
    pin_ticks: None,
};

const CASES: [DeadVersionsCase; 8] = [
    DeadVersionsCase { name: "clean", update_percent: 0, ..PLAIN },
    PLAIN,
    DeadVersionsCase { name: "off", cleanup: CleanupMode::Off, ..PLAIN },
    // Nearly as many dead as a shard idle leaves in its live segments.
    DeadVersionsCase { name: "sprinkled", cleanup: CleanupMode::Off, update_percent: 3, ..PLAIN },
    DeadVersionsCase { name: "one-pin", pin_ticks: Some(TICKS), ..PLAIN },
    DeadVersionsCase { name: "two-pins", round_percent: Some(100), pin_ticks: Some(100), ..PLAIN },
    DeadVersionsCase { name: "five-pins", round_percent: Some(30), pin_ticks: Some(30), ..PLAIN },
    DeadVersionsCase { name: "ten-pins", pin_ticks: Some(15), ..PLAIN },
];

struct TestShard {
    case: DeadVersionsCase,
    replica: Replica,
    pins: Vec<Snapshot>,
    in_jobs: Duration,
    longest_horizon: Duration,
    _dir: TempDir,
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let catalogue = &Catalogue::new(1, arguments[0].parse().unwrap());
    let is_named = |case: &DeadVersionsCase| arguments[2..].iter().any(|name| name == case.name);
    let cases = CASES.iter().filter(|case| arguments.len() == 2 || is_named(case));
    let mut shards: Vec<TestShard> = thread::scope(|scope| {
        let making = cases.map(|&case| scope.spawn(move || TestShard::make(case, catalogue)));
        Vec::from_iter(making).into_iter().map(|shard| shard.join().unwrap()).collect()
    });

    let mut random = Random::new(2);
    let searches = (0..arguments[1].parse().unwrap()).map(|_| catalogue.fresh_search(&mut random));
    let searches: Vec<String> = searches.map(|search| search.body).collect();
    let fresh: Vec<_> = shards.iter().map(|shard| (shard, shard.now())).collect();
    compare("a fresh search", &fresh, &searches, 3);

    let pinned = shards.iter().flat_map(|shard| shard.pins.iter().map(move |pin| (shard, pin)));
    let pinned = pinned.map(|(shard, pin)| (shard, pin.clone()));
    let old: Vec<_> = fresh[..1].iter().cloned().chain(pinned).collect();
    compare("the first report", &old, &[FINANCE_REPORT.into()], 1);
    compare("a later report", &old, &[FINANCE_REPORT.into()], 5);
    compare("a search at a pin", &old, &searches[..searches.len() / 5], 3);

    for shard in &mut shards[1..] {
        shard.pins.clear();
        shard.replica.set_cleanup(CleanupMode::Automatic);
        shard.rest();
        shard.describe("released");
    }
}

/// Prints the mean CPU that each shard takes at its snapshot, and how that compares with the first.
/// Only the quickest of several `tries` counts, since other work on the machine only ever adds.
fn compare(what: &str, askers: &[(&TestShard, Snapshot)], bodies: &[String], tries: usize) {
    let mapping = table::mapping();
    let mut times = vec![Duration::ZERO; askers.len()];
    // Each takes many searches in a row, or none would find anything in the processor's caches.
    for bodies in bodies.chunks(100) {
        let parse = |body: &String| Request::parse(&Body::parse(body).unwrap(), &mapping, 0);
        let requests: Vec<Request> = bodies.iter().map(|body| parse(body).unwrap()).collect();
        let (mut expected, mut least) = (None, vec![Duration::MAX; askers.len()]);
        for _ in 0..tries {
            for ((shard, snapshot), least) in askers.iter().zip(&mut least) {
                let mut time = Duration::ZERO;
                let totals = timed(&mut time, || shard.totals(snapshot, &mapping, &requests));
                assert_eq!(totals, *expected.get_or_insert_with(|| totals.clone()));
                *least = time.min(*least);
            }
        }
        times.iter_mut().zip(least).for_each(|(time, least)| *time += least);
    }
    println!("\n{what}");
    for ((shard, snapshot), time) in askers.iter().zip(&times) {
        let (docs, parts) = shard.searched(snapshot);
        println!(
            "  {:10} at {:6} {:9.3} ms {:5.2}×  {docs:9} docs in {parts} parts",
            shard.case.name,
            snapshot.position,
            time.as_secs_f64() * 1e3 / bodies.len() as f64,
            time.div_duration_f64(times[0]),
        );
    }
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let cpu = || Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap());
    let started = cpu();
    let result = work();
    *total += cpu() - started;
    result
}

impl TestShard {
    fn make(case: DeadVersionsCase, catalogue: &Catalogue) -> TestShard {
        let dir = TempDir::new().unwrap();
        let replica =
            Replica::open(dir.path(), SHARD, table::mapping().into(), FeedCursor::default());
        let mut shard = TestShard {
            case,
            replica: replica.unwrap(),
            pins: Vec::new(),
            in_jobs: Duration::ZERO,
            longest_horizon: Duration::ZERO,
            _dir: dir,
        };
        shard.replica.set_cleanup(case.cleanup);
        shard.build(catalogue);
        if case.update_percent > 0 {
            shard.in_jobs = Duration::ZERO;
            shard.churn(catalogue);
            shard.describe("busy");
        }
        shard.rest();
        shard.describe("at rest");
        shard
    }

    fn build(&mut self, catalogue: &Catalogue) {
        let ids = catalogue.ids();
        for first in ids.clone().step_by(1000) {
            let row = |id| Change::Backfill(catalogue.listing(id).to_row());
            self.send((first..ids.end.min(first + 1000)).map(row).collect());
        }
        self.send(vec![Change::BackfillComplete(self.now())]);
    }

    fn churn(&mut self, catalogue: &Catalogue) {
        let rows = catalogue.rows();
        let round_percent = self.case.round_percent;
        let mut random = Random::new(3);
        let mut ranks = (0..).map(|update| match round_percent {
            Some(percent) => update % (rows * percent / 100),
            None => random.below(rows),
        });
        let mut live_share = 0.0;
        for tick in 0..TICKS {
            if self.case.pin_ticks.is_some_and(|ticks| tick % ticks == 0) {
                self.pins.push(self.now());
            }
            for _ in 0..rows * self.case.update_percent / 100 / TICKS / COMMIT_ROWS {
                let ids = ranks.by_ref().map(|rank| catalogue.id_of_rank(rank));
                self.update(catalogue, ids.take(COMMIT_ROWS as usize));
            }
            self.tick();
            live_share += rows as f64 / f64::from(self.searched(&self.now()).0) / TICKS as f64;
        }
        println!("{:10} live segments were {:.1}% live", self.case.name, 100.0 * live_share);
    }

    fn totals(&self, snapshot: &Snapshot, mapping: &Mapping, requests: &[Request]) -> Vec<u64> {
        let state = self.replica.state();
        let deadline = Instant::now() + Duration::from_hours(1);
        let caches = snapdex_search::SearchCaches::new(Default::default());
        let total = |request| {
            let views = state.views(snapshot).unwrap();
            snapdex_search::search_locally(
                request,
                mapping,
                &views,
                caches.of_index(0, false),
                deadline,
            )
            .unwrap()
            .total()
        };
        requests.iter().map(total).collect()
    }

    /// The docs and the parts that a search at `snapshot` goes through.
    fn searched(&self, snapshot: &Snapshot) -> (u32, usize) {
        let views = self.replica.state().views(snapshot).unwrap();
        (views.iter().map(|view| view.part().len()).sum(), views.len())
    }

    fn update(&mut self, catalogue: &Catalogue, ids: impl Iterator<Item = i64>) {
        let writer = Writer { incarnation: Incarnation(1), id: self.replica.log_index() };
        let stamp = Stamp { writer, command: Command(0) };
        let changes = |id| {
            let row = catalogue.listing(id).to_row();
            [Change::SideRecord(stamp, Key::Int(id)), Change::Version(stamp, row)]
        };
        self.send(ids.flat_map(changes).collect());
        let mut marks = HighWaterMarks::default();
        marks.advance(SHARD, self.replica.stream().1);
        self.record(FeedEvent::Commit(Commit { writer, rolled_back: Default::default(), marks }));
    }

    fn send(&mut self, changes: Vec<Change>) {
        let first = Serial(self.replica.stream().1.0 + 1);
        let batch = ChangeBatch { incarnation: Incarnation(1), first, changes };
        self.replica.apply(self.replica.log_index() + 1, Some(batch));
        if self.replica.seal_is_due() {
            self.work();
        }
    }

    fn record(&mut self, event: FeedEvent) {
        let after = self.replica.received();
        let position = Position(self.replica.received().0 + 1);
        let records = vec![Arc::new(FeedRecord { position, event })];
        let [after, through] = [after, position].map(|it| FeedCursor::default().at(it));
        self.replica.feed(&FeedBatch { after, through, records }).unwrap();
    }

    fn tick(&mut self) {
        // A node has always published a state, so the horizon pays for its copies.
        let (_published, mut time) = (self.replica.state(), Duration::ZERO);
        let horizon = Horizon::new(self.replica.received(), self.pins.iter().map(Snapshot::span));
        timed(&mut time, || self.record(FeedEvent::Horizon(horizon)));
        self.longest_horizon = self.longest_horizon.max(time);
        self.work();
    }

    fn rest(&mut self) {
        (0..4).for_each(|_| self.tick());
    }

    fn work(&mut self) {
        let mut job: Option<BackgroundJob> = self.replica.start_checkpoint();
        while let Some(next) = job.or_else(|| self.replica.start_merge()) {
            let done = timed(&mut self.in_jobs, || next.run());
            self.replica.finish(done).unwrap();
            job = None;
        }
    }

    fn now(&self) -> Snapshot {
        Snapshot::at(self.replica.received())
    }

    fn describe(&mut self, when: &str) {
        let stats = self.replica.state().stats();
        println!(
            "{:10} {when:8} {:.1?} in jobs, longest horizon {:.1?}; {} pinned, {} removable; \
             {} live and {} history segments, {} MB",
            self.case.name,
            std::mem::take(&mut self.in_jobs),
            std::mem::take(&mut self.longest_horizon),
            stats.pinned_versions,
            stats.removable_versions,
            stats.segments - stats.history_segments,
            stats.history_segments,
            stats.disk_bytes >> 20,
        );
    }
}
