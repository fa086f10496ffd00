//! What a replica's work costs, on Larkspur rows and one thread.
//!
//! `cargo run --release -p snapdex-index --example costs -- ROWS`

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use snapdex_index::{Job, Replica, State};
use snapdex_larkspur::{Catalogue, Random, table};
use snapdex_mvcc::{
    Batch, Change, Command, Commit, Event, FeedBatch, FeedRecord, Generation, Incarnation, Marks,
    Own, Position, Serial, ShardId, Snapshot, Stamp, Writer,
};
use snapdex_schema::Key;

const SHARD: ShardId = ShardId { generation: Generation(1), number: 0 };

/// The last rows are left to long transactions.
const RESERVED: i64 = 20_000;

struct Bench {
    replica: Replica,
    /// Held as a node holds it, so that every change pays for its copies.
    published: State,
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
    let open =
        || Replica::open(dir.path(), SHARD, Arc::new(table::mapping()), Position(0)).unwrap();
    let mut bench = Bench::new(open(), Catalogue::new(1, rows));

    bench.build();
    bench.report("a base row", rows as u32);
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

    bench.checkpoint();
    let started = Instant::now();
    let stats = open().state().stats();
    println!("opening again: {:.1?}\n{stats:?}", started.elapsed());
}

impl Bench {
    fn new(replica: Replica, catalogue: Catalogue) -> Self {
        let (published, random, zero) = (replica.state(), Random::new(1), Duration::ZERO);
        Bench {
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
            let row = |id| Change::Base(self.catalogue.listing(id).to_row());
            self.send((first..ids.end.min(first + 1000)).map(row).collect());
            if self.replica.seal_is_due() {
                self.checkpoint();
            }
        }
        self.send(vec![Change::BaseComplete(self.now())]);
        self.checkpoint();
    }

    fn commit_short(&mut self, commits: u32) {
        for _ in 0..commits {
            let id = 1 + self.random.below(self.catalogue.rows() - RESERVED as u64);
            let own = self.update([id as i64]);
            self.commit(own);
        }
    }

    fn update(&mut self, ids: impl IntoIterator<Item = i64>) -> Own {
        self.writers += 1;
        let writer = Writer { incarnation: Incarnation(1), id: self.writers };
        let stamp = Stamp { writer, command: Command(0) };
        let changes = |id| {
            let row = self.catalogue.listing(id).to_row();
            [Change::SideRecord(stamp, Key::Int(id)), Change::Version(stamp, row)]
        };
        self.send(ids.into_iter().flat_map(changes).collect());
        let mut marks = Marks::default();
        marks.advance(SHARD, self.replica.stream().1);
        Own { writer, command: Command(1), rolled_back: Default::default(), marks }
    }

    fn commit(&mut self, Own { writer, rolled_back, marks, .. }: Own) {
        let after = self.replica.received();
        let (position, event) =
            (Position(after.0 + 1), Event::Commit(Commit { writer, rolled_back, marks }));
        let records = vec![Arc::new(FeedRecord { position, event })];
        self.timed(|replica| {
            replica.feed(&FeedBatch { after, through: position, records }).unwrap()
        });
    }

    fn send(&mut self, changes: Vec<Change>) {
        let first = Serial(self.replica.stream().1.0 + 1);
        let batch = Batch { incarnation: Incarnation(1), first, changes };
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

    fn run(&mut self, job: Job) {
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
        let mut times = [(); 21].map(|()| {
            let started = Instant::now();
            black_box(self.published.views(snapshot).unwrap());
            started.elapsed()
        });
        times.sort();
        println!("views, {what}: {:.1?}", times[10]);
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
