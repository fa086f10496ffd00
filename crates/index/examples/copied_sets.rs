//! The feed and bitmaps, against a copied set of uncommitted writers and a look-up for each match.
//!
//! Both sides hold the same versions in the same order, filter the same matches, and must agree.
//! The copied-set side is given every advantage that keeps it what it is: stamps in plain arrays,
//! side records found by doc and not by key, a fast hash, no aborted writers, no rolled-back
//! commands.
//!
//! `cargo run --release -p snapdex-index --example copied_sets`

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use foldhash::{HashMap, HashSet};
use snapdex_index::Replica;
use snapdex_larkspur::Random;
use snapdex_mvcc::{
    Batch, Change, Command, Commit, Event, FeedBatch, FeedRecord, Generation, Incarnation, Marks,
    Position, Serial, ShardId, Snapshot, Stamp, Writer,
};
use snapdex_schema::{Field, FieldType, Key, KeyType, Mapping, Row, Value};
use snapdex_segment::{Doc, View};

const SHARD: ShardId = ShardId { generation: Generation(1), number: 0 };
const ROWS: u64 = 2_000_000;
const UPDATES: u64 = 3_000_000;
const MATCHES: usize = 5300;
const SEARCHES: usize = 1001;

/// Rows from here on are left to the writers that stay open.
const RESERVED: u64 = ROWS - 100_000;

/// The database, which tells the replica and keeps the stamps for the other side.
struct Database {
    replica: Replica,
    random: Random,
    /// The writer that created each version, and the one that ended it.
    versions: Vec<(u64, Option<u64>)>,
    /// Each key's last version.
    current: Vec<usize>,
    open: Vec<u64>,
    writers: u64,
}

/// One part, as the copied-set design would hold it.
struct Stamped {
    created: Vec<u64>,
    side_records: HashMap<Doc, u64>,
}

fn main() {
    let dir = tempfile::tempdir().unwrap();
    let fields = vec![Field { name: "version".into(), kind: FieldType::Long }];
    let mapping = Mapping {
        key_column: "id".into(),
        key_type: KeyType::Int,
        fields,
        source: true,
        sort: vec![],
    };
    let mut database = Database {
        replica: Replica::open(dir.path(), SHARD, Arc::new(mapping), Position(0)).unwrap(),
        random: Random::new(1),
        versions: vec![(0, None); ROWS as usize],
        current: (0..ROWS as usize).collect(),
        open: Vec::new(),
        writers: 0,
    };
    database.send((0..ROWS).map(|key| Change::Base(row(key, key as usize))).collect());
    database.send(vec![Change::BaseComplete(Snapshot::at(Position(0)))]);
    for _ in 0..6 {
        (0..UPDATES / 6).for_each(|_| drop(database.commit_one()));
        database.checkpoint();
    }

    println!("open | ns a match: sets, bitmap | bytes a commit: whole set, feed");
    for open in [0, 10, 100, 1000, 10_000, 100_000] {
        while database.open.len() < open {
            let writer = database.update(RESERVED + database.open.len() as u64);
            database.open.push(writer.id);
            database.commit_one();
        }
        let feed_bytes = postcard::to_stdvec(&database.commit_one()).unwrap().len();
        // Sorted, and sent as the gaps between ids: about a byte a writer.
        let gaps = database.open.iter().scan(0, |last, &id| Some(id - std::mem::replace(last, id)));
        let set_bytes = postcard::to_stdvec(&gaps.collect::<Vec<_>>()).unwrap().len();
        let (sets, bitmap) = database.search();
        println!("{open} | {sets:.1}, {bitmap:.1} | {set_bytes}, {feed_bytes}");
    }
}

fn row(key: u64, version: usize) -> Row {
    Row { key: Key::Int(key as i64), values: vec![Value::Int(version as i64)] }
}

impl Database {
    /// The median time a match, in nanoseconds, on each side.
    fn search(&mut self) -> (f64, f64) {
        let (state, snapshot) = (self.replica.state(), Snapshot::at(self.replica.received()));
        let views = state.views(&snapshot).unwrap();
        let stamped: Vec<Stamped> = views.iter().map(|view| self.stamp(view)).collect();
        let uncommitted: HashSet<u64> = self.open.iter().copied().collect();
        let xmax = black_box(self.writers + 1);
        let counts = |writer: &u64| *writer < xmax && !uncommitted.contains(writer);
        let searches: Vec<_> = (0..SEARCHES).map(|_| self.matches(&views)).collect();

        let (by_sets, sets) = measure(&searches, |matches| {
            let visible = |part: &Stamped, doc: &Doc| {
                counts(&part.created[doc.index()])
                    && !part.side_records.get(doc).is_some_and(counts)
            };
            let parts = stamped.iter().zip(matches);
            parts.map(|(part, docs)| docs.iter().filter(|doc| visible(part, doc)).count()).sum()
        });
        let (by_bitmap, bitmap) = measure(&searches, |matches| {
            let parts = state.views(&snapshot).unwrap().into_iter().zip(matches);
            parts.map(|(view, docs)| docs.iter().filter(|&&doc| view.contains(doc)).count()).sum()
        });
        assert_eq!(by_sets, by_bitmap);
        (sets, bitmap)
    }

    fn stamp(&self, view: &View) -> Stamped {
        let mut part = Stamped { created: Vec::new(), side_records: HashMap::default() };
        for doc in (0..view.part().len()).map(Doc) {
            let Value::Int(version) = view.part().row(doc).values[0] else { unreachable!() };
            let (created, ended) = self.versions[version as usize];
            part.created.push(created);
            part.side_records.extend(ended.map(|writer| (doc, writer)));
        }
        part
    }

    /// Random docs of each part, in order, as a posting list would give them.
    fn matches(&mut self, views: &[View]) -> Vec<Vec<Doc>> {
        let total: usize = views.iter().map(|view| view.part().len() as usize).sum();
        let of_part = |view: &View| {
            let len = view.part().len();
            let draws = 0..MATCHES * len as usize / total;
            let mut docs: Vec<_> =
                draws.map(|_| Doc(self.random.below(len.into()) as u32)).collect();
            docs.sort();
            docs
        };
        views.iter().map(of_part).collect()
    }

    fn commit_one(&mut self) -> FeedBatch {
        let key = self.random.below(RESERVED);
        let writer = self.update(key);
        let mut marks = Marks::default();
        marks.advance(SHARD, self.replica.stream().1);
        let after = self.replica.received();
        let event = Event::Commit(Commit { writer, rolled_back: Default::default(), marks });
        let through = Position(after.0 + 1);
        let batch = FeedBatch {
            after,
            through,
            records: vec![Arc::new(FeedRecord { position: through, event })],
        };
        self.replica.feed(&batch).unwrap();
        batch
    }

    fn update(&mut self, key: u64) -> Writer {
        self.writers += 1;
        let writer = Writer { incarnation: Incarnation(1), id: self.writers };
        let (stamp, version) = (Stamp { writer, command: Command(0) }, self.versions.len());
        self.versions[std::mem::replace(&mut self.current[key as usize], version)].1 =
            Some(writer.id);
        self.versions.push((writer.id, None));
        self.send(vec![
            Change::SideRecord(stamp, Key::Int(key as i64)),
            Change::Version(stamp, row(key, version)),
        ]);
        writer
    }

    fn send(&mut self, changes: Vec<Change>) {
        let first = Serial(self.replica.stream().1.0 + 1);
        let batch = Batch { incarnation: Incarnation(1), first, changes };
        self.replica.apply(self.replica.log_index() + 1, Some(batch));
    }

    fn checkpoint(&mut self) {
        while let Some(job) = self.replica.start_checkpoint().or_else(|| self.replica.start_merge())
        {
            self.replica.finish(job.run()).unwrap();
        }
    }
}

/// Each search's count, and the median time a match.
fn measure(searches: &[Vec<Vec<Doc>>], count: impl Fn(&[Vec<Doc>]) -> usize) -> (Vec<usize>, f64) {
    let timed = |matches: &Vec<Vec<Doc>>| {
        let started = Instant::now();
        (black_box(count(matches)), started.elapsed())
    };
    let (counts, mut times): (Vec<_>, Vec<_>) = searches.iter().map(timed).unzip();
    times.sort();
    (counts, times[times.len() / 2].as_nanos() as f64 / MATCHES as f64)
}
