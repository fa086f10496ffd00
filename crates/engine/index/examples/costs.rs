//! What a replica's work costs, on Larkspur rows and one thread.
//!
//! `cargo run --release -p snapdex-index --example costs -- ROWS`

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use snapdex_index::{BackgroundJob, Replica, ReplicaState};
use snapdex_larkspur::{Catalogue, Random, table};
use snapdex_mvcc::{
    Change, ChangeBatch, Command, Commit, FeedBatch, FeedCursor, FeedEvent, FeedRecord, Generation,
    HighWaterMarks, Horizon, Incarnation, OwnChanges, Position, Serial, ShardId, Snapshot, Stamp,
    Writer,
};
use snapdex_schema::Key;

const SHARD: ShardId = ShardId { generation: Generation(1), number: 0 };

/// The last rows are left to long transactions.
const RESERVED: i64 = 20_000;

struct ReplicaBenchmark {
    replica: Replica,
    /// Held as a node holds it, so that every change pays for its copies.
    published: ReplicaState,
    catalogue: Catalogue,
    random: Random,
    writers: u64,
    in_replica: Duration,
    in_jobs: Duration,
    longest_finish: Duration,
}

fn main() {
    let rows: u64 = std::env::args().nth(1).map_or(1_000_000, |rows| rows.parse().unwrap());
    let dir = tempfile::tempdir().unwrap();
    let open = || {
        Replica::open(dir.path(), SHARD, Arc::new(table::mapping()), FeedCursor::default()).unwrap()
    };
    let mut bench = ReplicaBenchmark::new(open(), Catalogue::new(1, rows));

    bench.build();
    bench.report("a backfill row", rows as u32);
    let pinned = bench.now();
    for _ in 0..20 {
        bench.commit_short(5000);
        bench.checkpoint();
    }
    bench.report("a one-row update", 100_000);

    let last = rows as i64;
    for id in last - 15_000..last - 5000 {
        bench.update([id]);
    }
    bench.report("opening a writer", 10_000);
    bench.commit_short(5000);
    bench.report("the same update with 10,000 writers open", 5000);

    let seller = bench.update(last - 5000..last);
    bench.view("fresh", &bench.now());
    bench.view("ten commits behind", &Snapshot::at(Position(bench.now().position.0 - 10)));
    bench.view("105,000 commits behind", &pinned);
    bench.view("after a 5,000-row edit", &Snapshot { own: Some(seller.clone()), ..bench.now() });
    bench.in_replica = Duration::ZERO;
    bench.commit(seller);
    bench.report("committing that edit", 1);

    bench.bulk_edit(rows / 6);
    bench.many_pins(rows / 2);

    bench.checkpoint();
    let started = Instant::now();
    let stats = open().state().stats();
    println!("opening again: {:.1?}\n{stats:?}", started.elapsed());
}

impl ReplicaBenchmark {
    fn new(replica: Replica, catalogue: Catalogue) -> Self {
        let published = replica.state();
        let random = Random::new(1);
        let zero = Duration::ZERO;
        ReplicaBenchmark {
            replica,
            published,
            catalogue,
            random,
            writers: 0,
            in_replica: zero,
            in_jobs: zero,
            longest_finish: zero,
        }
    }

    fn build(&mut self) {
        let ids = self.catalogue.ids();
        for first in ids.clone().step_by(1000) {
            let row = |id| Change::Backfill(self.catalogue.listing(id).to_row());
            self.send((first..ids.end.min(first + 1000)).map(row).collect());
            if self.replica.seal_is_due() {
                self.checkpoint();
            }
        }
        self.send(vec![Change::BackfillComplete(self.now())]);
        self.checkpoint();
    }

    /// A seller edits many rows in one transaction and searches, while others commit.
    fn bulk_edit(&mut self, rows: u64) {
        let first = self.catalogue.rows() as i64 + 1;
        let ids = first..first + rows as i64;
        let inserter = self.begin();
        let inserter = self.edit(inserter, ids.clone(), false);
        self.commit(inserter);
        self.checkpoint();
        let seller = self.begin();
        let mut seller = self.edit(seller, ids.clone(), true);
        self.checkpoint();
        let search = |bench: &ReplicaBenchmark, what: &str, own: &OwnChanges| {
            let snapshot = Snapshot { own: Some(own.clone()), ..bench.now() };
            println!("a seller's views, {what}: {:.1?}", bench.time_views(&snapshot));
        };
        search(self, &format!("after editing {rows} rows"), &seller);
        search(self, "again", &seller);
        self.commit_short(2000);
        search(self, "2,000 commits later", &seller);
        let savepoint = seller.command;
        seller = self.edit(seller, ids.step_by(100).take(1000), true);
        search(self, "after editing 1,000 more", &seller);
        seller.rolled_back.add(savepoint..seller.command);
        search(self, "after rolling those back", &seller);
        self.checkpoint();
        search(self, "after a seal", &seller);
        self.commit(seller);
    }

    /// Opens 1,000 pins with commits between them, updates many rows, and searches at the pins.
    fn many_pins(&mut self, rows: u64) {
        for commits in [1, 100] {
            let pins: Vec<_> =
                (0..1000).map(|_| (self.commit_short(commits), self.now()).1).collect();
            let update = self.update(1..rows as i64);
            self.commit(update);
            self.checkpoint();
            let after = self.replica.received();
            let horizon = Horizon::new(after, pins.iter().map(Snapshot::span));
            self.record(FeedEvent::Horizon(horizon));
            println!("views at the first pin: {:.1?}", self.time_views(&pins[0]));
            for pass in ["first", "second", "third"] {
                let picks: Vec<_> =
                    (0..1000).map(|_| &pins[self.random.below(1000) as usize]).collect();
                let mean = picks.iter().map(|pin| self.time_views(pin)).sum::<Duration>() / 1000;
                println!(
                    "views at 1,000 random pins, {commits} commits apart, {pass} time: {mean:.1?}"
                );
            }
        }
    }

    fn commit_short(&mut self, commits: u32) {
        for _ in 0..commits {
            let id = 1 + self.random.below(self.catalogue.rows() - RESERVED as u64);
            let own = self.update([id as i64]);
            self.commit(own);
        }
    }

    fn update(&mut self, ids: impl IntoIterator<Item = i64>) -> OwnChanges {
        let own = self.begin();
        self.edit(own, ids, true)
    }

    fn begin(&mut self) -> OwnChanges {
        self.writers += 1;
        let writer = Writer { incarnation: Incarnation(1), id: self.writers };
        OwnChanges {
            writer,
            command: Command(0),
            rolled_back: Default::default(),
            rewinds: Vec::new(),
            marks: HighWaterMarks::default(),
        }
    }

    /// Runs one statement, which updates the rows if they exist, and otherwise inserts them.
    fn edit(
        &mut self,
        mut own: OwnChanges,
        ids: impl IntoIterator<Item = i64>,
        exist: bool,
    ) -> OwnChanges {
        let stamp = Stamp { writer: own.writer, command: own.command };
        let changes = |id| {
            let version = Change::Version(stamp, self.catalogue.listing(id).to_row());
            exist.then_some(Change::SideRecord(stamp, Key::Int(id))).into_iter().chain([version])
        };
        self.send(ids.into_iter().flat_map(changes).collect());
        own.marks.advance(SHARD, self.replica.stream().1);
        OwnChanges { command: Command(own.command.0 + 1), ..own }
    }

    fn commit(&mut self, OwnChanges { writer, rolled_back, marks, .. }: OwnChanges) {
        self.record(FeedEvent::Commit(Commit { writer, rolled_back, marks }));
    }

    fn record(&mut self, event: FeedEvent) {
        let after = self.replica.received();
        let position = Position(after.0 + 1);
        let records = vec![Arc::new(FeedRecord { position, event })];
        self.timed(|replica| {
            let [after, through] = [after, position].map(|it| FeedCursor::default().at(it));
            replica.feed(&FeedBatch { after, through, records }).unwrap()
        });
    }

    fn send(&mut self, changes: Vec<Change>) {
        let first = Serial(self.replica.stream().1.0 + 1);
        let batch = ChangeBatch { incarnation: Incarnation(1), first, changes };
        self.timed(|replica| replica.apply(replica.log_index() + 1, Some(batch)));
    }

    fn timed(&mut self, work: impl FnOnce(&mut Replica)) {
        let started = Instant::now();
        work(&mut self.replica);
        self.published = self.replica.state();
        self.in_replica += started.elapsed();
    }

    fn checkpoint(&mut self) {
        let mut job = self.replica.start_checkpoint();
        while let Some(next) = job {
            self.run(next);
            job = self.replica.start_merge();
        }
    }

    fn run(&mut self, job: BackgroundJob) {
        let started = Instant::now();
        let done = job.run();
        self.in_jobs += started.elapsed();
        let before = self.in_replica;
        self.timed(|replica| replica.finish(done).unwrap());
        self.longest_finish = self.longest_finish.max(self.in_replica - before);
    }

    fn now(&self) -> Snapshot {
        Snapshot::at(self.replica.received())
    }

    fn view(&self, what: &str, snapshot: &Snapshot) {
        let mut times = [(); 21].map(|()| self.time_views(snapshot));
        times.sort();
        println!("views, {what}: {:.1?}", times[10]);
    }

    fn time_views(&self, snapshot: &Snapshot) -> Duration {
        let started = Instant::now();
        black_box(self.published.views(snapshot).unwrap());
        started.elapsed()
    }

    fn report(&mut self, what: &str, count: u32) {
        let [replica, jobs, finish] =
            [&mut self.in_replica, &mut self.in_jobs, &mut self.longest_finish].map(std::mem::take);
        let segments = self.published.stats().segments;
        println!(
            "{what}: {:.1?} in the replica, {:.1?} in jobs; longest finish {finish:.1?}; {segments} segments",
            replica / count,
            jobs / count,
        );
    }
}
