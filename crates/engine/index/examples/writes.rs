//! What Larkspur's writes cost one node's replicas, and what they do to its searches.
//!
//! `cargo run --release -p snapdex-index --example writes -- ROWS SHARDS REPLICAS RATE SECONDS`
//!
//! The table has ROWS rows in SHARDS shards and takes RATE transactions a second. This process
//! holds REPLICAS of the shards, and drives them in turn as a node does, so each finds the caches
//! as cold as it would there. Time is only counted out; the figures are the process's CPU.

use std::alloc::{GlobalAlloc, Layout};
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use nix::time::ClockId;
use snapdex_index::{BackgroundJob, Replica, ReplicaState};
use snapdex_larkspur::{Catalogue, Random, table};
use snapdex_mvcc::{
    Change, ChangeBatch, Command, Commit, FeedBatch, FeedCursor, FeedEvent, FeedRecord, Generation,
    HighWaterMarks, Horizon, Incarnation, Position, Serial, ShardId, Snapshot, Stamp, Writer,
};
use snapdex_query::{Body, Request};
use snapdex_runtime::memory::Allocator;
use snapdex_schema::{Key, Value};
use tempfile::TempDir;

const SHARD: ShardId = ShardId { generation: Generation(1), number: 0 };

/// How often a second a busy link sends what has gathered.
const STEPS: u64 = 250;
const TICK_SECONDS: u64 = 10;
const SEARCHES_PER_SECOND: u64 = 20;

/// The places of some fields in a row.
const TITLE: usize = 1;
const PRICE: usize = 7;

struct TestShard {
    replica: Replica,
    /// Held as a node holds it, so that every change pays for its copies.
    published: ReplicaState,
    /// What the next step will send, and then commit.
    changes: Vec<Change>,
    commits: Vec<Commit>,
    pin: Snapshot,
    _dir: TempDir,
}

#[derive(Default)]
struct CpuCosts {
    intake: Duration,
    checkpoints: Duration,
    merges: Duration,
    searches: Duration,
    versions: u64,
    parts: u64,
}

/// The table, as far as the writes need to know it.
struct Table {
    catalogue: Catalogue,
    shards: u64,
    random: Random,
    /// The key that a row has now, if it has been deleted or inserted again.
    keys: HashMap<i64, Option<i64>>,
    deleted: VecDeque<i64>,
    writers: u64,
}

fn main() {
    let numbers: Vec<u64> = std::env::args().skip(1).map(|it| it.parse().unwrap()).collect();
    let [rows, shards, replicas, rate, seconds] = numbers[..] else { panic!("see the usage") };
    let catalogue = Catalogue::new(1, rows);
    let random = Random::new(2);
    let (keys, deleted) = Default::default();
    let mut table = Table { catalogue, shards, random, keys, deleted, writers: 0 };

    let mut costs = CpuCosts::default();
    let build = |number| TestShard::build(&table, number, &mut costs);
    let mut shards: Vec<TestShard> = (0..replicas).map(build).collect();
    costs.report("the build", &shards);
    (0..SEARCHES_PER_SECOND * 20).for_each(|_| table.search(&shards, &mut costs));
    println!("a search at rest: {:.1?}", costs.searches / (SEARCHES_PER_SECOND * 20) as u32);

    let mut costs = CpuCosts::default();
    for step in 0..seconds * STEPS {
        (0..rate * (step + 1) / STEPS - rate * step / STEPS).for_each(|_| table.write(&mut shards));
        timed(&mut costs.intake, || shards.iter_mut().for_each(|it| it.send(&mut costs.versions)));
        timed(&mut costs.intake, || shards.iter_mut().for_each(|it| it.commit(step % STEPS == 0)));
        for (shard, number) in shards.iter_mut().zip(0..) {
            let period = TICK_SECONDS * STEPS;
            shard.work(step % period == period * number / replicas, &mut costs);
        }
        if step % STEPS == STEPS / 2 {
            (0..SEARCHES_PER_SECOND).for_each(|_| table.search(&shards, &mut costs));
        }
    }
    costs.report("the writes", &shards);
    let searches = (seconds * SEARCHES_PER_SECOND).max(1);
    let parts = costs.parts as f64 / (searches * replicas) as f64;
    println!("a search: {:.1?}, in {parts:.1} parts a replica", costs.searches / searches as u32);
}

impl Table {
    /// One transaction of the mix, of which `shards` get their share.
    fn write(&mut self, shards: &mut [TestShard]) {
        self.writers += 1;
        let writer = Writer { incarnation: Incarnation(1), id: self.writers };
        let kind = self.random.below(100);
        let rolls_back = self.random.percent(2);
        let rows = if (70..85).contains(&kind) { self.random.within(2..=4) } else { 1 };
        for command in 0..rows {
            let vacant = self.deleted.pop_front_if(|_| (85..92).contains(&kind) && !rolls_back);
            let rank = self.catalogue.written_rank(&mut self.random);
            let id = vacant.unwrap_or(self.catalogue.id_of_rank(rank));
            if let Some(shard) = shards.get_mut((id as u64 % self.shards) as usize) {
                let stamp = Stamp { writer, command: Command(command as u32) };
                let deletes = (92..99).contains(&kind) && !rolls_back;
                let changes = self.change(id, stamp, vacant.is_some(), deletes, kind == 99);
                shard.gather(writer, changes, rolls_back && rows == 1);
            }
        }
    }

    fn change(
        &mut self,
        id: i64,
        stamp: Stamp,
        inserts: bool,
        deletes: bool,
        retitles: bool,
    ) -> Vec<Change> {
        if inserts {
            self.keys.insert(id, Some((self.catalogue.rows() + self.writers) as i64));
        }
        let Some(key) = self.keys.get(&id).copied().unwrap_or(Some(id)) else { return Vec::new() };
        let mut changes =
            Vec::from_iter((!inserts).then_some(Change::SideRecord(stamp, Key::Int(key))));
        if deletes {
            self.keys.insert(id, None);
            self.deleted.push_back(id);
            return changes;
        }
        let mut row = self.catalogue.listing(key).to_row();
        row.values[PRICE] = Value::Int(Catalogue::price_cents(&mut self.random));
        if retitles {
            row.values[TITLE] = Value::Text(self.catalogue.listing(key + 1).title());
        }
        changes.push(Change::Version(stamp, row));
        changes
    }

    fn search(&mut self, shards: &[TestShard], costs: &mut CpuCosts) {
        let body = self.catalogue.fresh_search(&mut self.random).body;
        let mapping = table::mapping();
        let request = Request::parse(&Body::parse(&body).unwrap(), &mapping, 0).unwrap();
        let caches = snapdex_search::SearchCaches::new(Default::default());
        let views = shards.iter().flat_map(|shard| shard.published.views(&shard.now()).unwrap());
        let views = Vec::from_iter(views);
        let deadline = Instant::now() + Duration::from_hours(1);
        costs.parts += views.len() as u64;
        timed(&mut costs.searches, || {
            snapdex_search::search_locally(
                &request,
                &mapping,
                &views,
                caches.of_index(0, false),
                deadline,
            )
            .unwrap()
        });
    }
}

impl TestShard {
    fn build(table: &Table, number: u64, costs: &mut CpuCosts) -> TestShard {
        let dir = TempDir::new().unwrap();
        let replica =
            Replica::open(dir.path(), SHARD, table::mapping().into(), FeedCursor::default())
                .unwrap();
        let published = replica.state();
        let pin = Snapshot::at(Position(0));
        let mut shard =
            TestShard { replica, published, changes: vec![], commits: vec![], pin, _dir: dir };
        let mut ids =
            table.catalogue.ids().filter(|&id| id as u64 % table.shards == number).peekable();
        while ids.peek().is_some() {
            let row = |id| Change::Backfill(table.catalogue.listing(id).to_row());
            shard.changes.extend(ids.by_ref().take(1000).map(row));
            shard
                .changes
                .extend(ids.peek().is_none().then(|| Change::BackfillComplete(shard.pin.clone())));
            timed(&mut costs.intake, || shard.send(&mut costs.versions));
            shard.work(false, costs);
        }
        shard.work(true, costs);
        shard
    }

    fn gather(&mut self, writer: Writer, changes: Vec<Change>, rolls_back: bool) {
        if changes.is_empty() {
            return;
        }
        self.changes.extend(changes);
        if rolls_back {
            return self.changes.push(Change::Abort(writer));
        }
        let mut marks = HighWaterMarks::default();
        marks.advance(SHARD, Serial(self.replica.stream().1.0 + self.changes.len() as u64));
        self.commits.pop_if(|commit| commit.writer == writer);
        self.commits.push(Commit { writer, rolled_back: Default::default(), marks });
    }

    fn send(&mut self, versions: &mut u64) {
        if !self.changes.is_empty() {
            let first = self.replica.stream().1.0 + 1;
            let changes = std::mem::take(&mut self.changes);
            let is_row =
                |change: &&Change| matches!(change, Change::Version(..) | Change::Backfill(_));
            *versions += changes.iter().filter(is_row).count() as u64;
            let batch = ChangeBatch { incarnation: Incarnation(1), first: Serial(first), changes };
            self.replica.apply(self.replica.log_index() + 1, Some(batch));
            self.published = self.replica.state();
        }
    }

    /// The horizon keeps the report's pin, and the commits since the last step.
    fn commit(&mut self, with_horizon: bool) {
        let after = self.replica.received();
        let horizon =
            with_horizon.then(|| FeedEvent::Horizon(Horizon::new(after, [self.pin.span()])));
        let events = self.commits.drain(..).map(FeedEvent::Commit).chain(horizon);
        let record = |(event, at)| Arc::new(FeedRecord { position: Position(at), event });
        let records: Vec<_> = events.zip(after.0 + 1..).map(record).collect();
        if let Some(through) = records.last().map(|record| record.position) {
            let [after, through] = [after, through].map(|it| FeedCursor::default().at(it));
            self.replica.feed(&FeedBatch { after, through, records }).unwrap();
            self.published = self.replica.state();
        }
    }

    fn work(&mut self, is_tick: bool, costs: &mut CpuCosts) {
        if is_tick || self.replica.seal_is_due() {
            let checkpoint = self.replica.start_checkpoint();
            self.run(checkpoint, &mut costs.checkpoints);
            while let merge @ Some(_) = self.replica.start_merge() {
                self.run(merge, &mut costs.merges);
            }
        }
    }

    fn run(&mut self, job: Option<BackgroundJob>, time: &mut Duration) {
        timed(time, || {
            job.into_iter().for_each(|job| self.replica.finish(job.run()).unwrap());
            self.published = self.replica.state();
        });
    }

    fn now(&self) -> Snapshot {
        Snapshot::at(self.replica.received())
    }
}

impl CpuCosts {
    fn report(&self, what: &str, shards: &[TestShard]) {
        let stats: Vec<_> = shards.iter().map(|shard| shard.published.stats()).collect();
        let held: u64 = stats.iter().map(|it| it.live_versions + it.dead_versions).sum();
        let disk_bytes: u64 = stats.iter().map(|it| it.disk_bytes).sum();
        let each = |time: Duration| time.as_secs_f64() * 1e6 / self.versions.max(1) as f64;
        let [intake, checkpoints, merges] = [self.intake, self.checkpoints, self.merges].map(each);
        println!(
            "{what}: {:.2} µs a version ({intake:.2} intake, {checkpoints:.2} checkpoints, \
             {merges:.2} merges), {} bytes written for each; heap {} MB, at most {} MB; \
             {held} versions in {} segments, {:.1} bytes each",
            intake + checkpoints + merges,
            newly_written_bytes() / self.versions.max(1) as usize,
            HEAP_BYTES.load(Relaxed) >> 20,
            PEAK_HEAP_BYTES.swap(0, Relaxed) >> 20,
            stats.iter().map(|it| it.segments).sum::<u64>(),
            disk_bytes as f64 / held as f64,
        );
    }
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let cpu = || Duration::from(ClockId::CLOCK_PROCESS_CPUTIME_ID.now().unwrap());
    let started = cpu();
    let result = work();
    *total += cpu() - started;
    result
}

/// What the process has written since this was last asked.
fn newly_written_bytes() -> usize {
    static EARLIER: AtomicUsize = AtomicUsize::new(0);
    let counts = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    let all = counts.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse().ok());
    all.map_or(0, |all| all - EARLIER.swap(all, Relaxed))
}

static HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);

/// The node's allocator, and a count of what it has handed out. All the work is on one thread, so
/// the count does not pay for being exact across threads.
struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

// SAFETY: every call goes on to the allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let bytes = HEAP_BYTES.load(Relaxed) + layout.size();
        HEAP_BYTES.store(bytes, Relaxed);
        PEAK_HEAP_BYTES.store(PEAK_HEAP_BYTES.load(Relaxed).max(bytes), Relaxed);
        // SAFETY: the caller meets this function's requirementss are the same.
        unsafe { Allocator.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HEAP_BYTES.store(HEAP_BYTES.load(Relaxed).saturating_sub(layout.size()), Relaxed);
        // SAFETY: the caller meets this function's requirementss are the same.
        unsafe { Allocator.dealloc(pointer, layout) }
    }
}
