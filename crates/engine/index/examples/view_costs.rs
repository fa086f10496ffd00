//! What an index of a view costs, beside one of a flat table with the same documents.
//!
//! `cargo run --release -p snapdex-index --example view_costs -- ROWS`
//!
//! The view joins each Larkspur listing to its seller, and to three variants for an array of their
//! colours. Seller 0 has a tenth of the listings. Times are one thread's CPU, for one shard.

use std::sync::Arc;
use std::time::{Duration, Instant};

use nix::time::ClockId;
use snapdex_index::Replica;
use snapdex_larkspur::{Catalogue, Random, table};
use snapdex_mvcc::{
    Change, ChangeBatch, Command, Commit, FeedBatch, FeedCursor, FeedEvent, FeedRecord, Generation,
    HighWaterMarks, Horizon, Incarnation, OwnChanges, Position, RunningWriters, Serial, ShardId,
    Snapshot, Stamp, Writer,
};
use snapdex_query::{Body, Request};
use snapdex_schema::joins::{
    ArrayExpression, Expression, Join, JoinKey, JoinKind, JoinedTable, Joins, TableId, TableRow,
    ValueRef,
};
use snapdex_schema::{Field, FieldType, Key, Mapping, Row, Value};
use snapdex_search::{SearchCaches, search_locally};

const SHARD: ShardId = ShardId { generation: Generation(1), number: 0 };
const SELLERS: TableId = TableId(1);
const VARIANTS: TableId = TableId(2);
const LISTINGS_PER_SELLER: i64 = 50;
const SEARCHES: u32 = 500;

struct Shard {
    replica: Replica,
    mapping: Arc<Mapping>,
    catalogue: Catalogue,
    caches: SearchCaches,
    in_replica: Duration,
    in_jobs: Duration,
    longest_call: Duration,
}

fn main() {
    let rows: i64 = std::env::args().nth(1).map_or(1_000_000, |rows| rows.parse().unwrap());
    for is_view in [false, true] {
        println!("\n{}", if is_view { "a view" } else { "a flat table" });
        let dir = tempfile::tempdir().unwrap();
        let mapping = Arc::new(mapping(is_view));
        let mut shard = Shard {
            replica: Replica::open(dir.path(), SHARD, mapping.clone(), FeedCursor::default())
                .unwrap(),
            mapping,
            catalogue: Catalogue::new(1, rows as u64),
            caches: SearchCaches::new(Default::default()),
            in_replica: Duration::ZERO,
            in_jobs: Duration::ZERO,
            longest_call: Duration::ZERO,
        };
        shard.build(rows);
        shard.measure_searches(rows);
        if is_view {
            shard.measure_large_seller();
        }
    }
}

fn mapping(is_view: bool) -> Mapping {
    let Mapping { key, mut fields, sort, .. } = table::mapping();
    let value = |table, index| Expression::Value(ValueRef { table, index });
    let mut columns = Vec::from_iter((0..fields.len() as u16).map(|at| value(TableId::ROOT, at)));
    fields.push(Field::new("country", FieldType::Keyword));
    columns.push(value(SELLERS, 0));
    fields.push(Field::new("colours", FieldType::Keyword).multi_valued());
    columns.push(Expression::Array(Box::new(ArrayExpression {
        table: VARIANTS,
        element: value(VARIANTS, 0),
        order: Vec::new(),
        is_distinct: false,
        is_json: false,
        if_empty: Value::Null,
    })));
    let join =
        |parent_key, own_key, kind| Some(Join { parent: TableId::ROOT, parent_key, own_key, kind });
    let tables = [
        ("listings", None),
        ("sellers", join(JoinKey::Other(0), JoinKey::Primary, JoinKind::Inner)),
        ("variants", join(JoinKey::Primary, JoinKey::Other(0), JoinKind::Many)),
    ];
    let tables = tables.map(|(name, join)| JoinedTable { name: name.into(), join }).into();
    let joins = is_view.then(|| Arc::new(Joins { tables, columns }));
    Mapping { joins, sort, ..Mapping::plain(key, fields) }
}

impl Shard {
    fn build(&mut self, rows: i64) {
        if self.mapping.joins.is_some() {
            self.backfill(0..rows / LISTINGS_PER_SELLER, |shard, id| {
                shard.seller(id, &country(id))
            });
            self.backfill(3..3 * rows + 3, |shard, id| {
                shard.stored(VARIANTS, id, Some(id / 3), vec![Value::Text(colour(id))])
            });
        }
        self.backfill(1..rows + 1, Shard::listing);
        self.send(vec![Change::BackfillComplete(self.now())]);
        (0..4).for_each(|_| self.checkpoint());
        self.report("building, per listing", rows as u32);
        println!("{} bytes per listing", self.replica.state().stats().disk_bytes / rows as u64);

        let mut random = Random::new(1);
        for _ in 0..10_000 {
            let own = self.update(self.listing(1 + random.below(rows as u64) as i64));
            self.commit(own);
        }
        self.checkpoint();
        self.report("an update of a listing", 10_000);
    }

    fn measure_searches(&mut self, rows: i64) {
        let mut random = Random::new(2);
        let bodies = (0..SEARCHES).map(|_| self.catalogue.fresh_search(&mut random).body);
        let bodies = Vec::from_iter(bodies);
        bodies.iter().for_each(|body| _ = self.search(body, &self.now()));
        for kind in ["at a position", "that leaves out a commit", "with an own change"] {
            let mut time = Duration::ZERO;
            for body in &bodies {
                let id = 1 + random.below(rows as u64 - 2) as i64;
                let [left_out, included, own] =
                    [0, 1, 2].map(|it| self.update(self.listing(id + it)));
                let since = self.now().position;
                let running =
                    RunningWriters { since, from: own.writer, writers: vec![left_out.writer] };
                self.commit(left_out);
                self.commit(included);
                let running = kind.contains("leaves out").then_some(running);
                let snapshot = Snapshot {
                    running,
                    own: kind.contains("own").then(|| own.clone()),
                    ..self.now()
                };
                time += self.search(body, &snapshot);
                self.commit(own);
            }
            println!("a search {kind}: {:.1?}", time / SEARCHES);
        }
        self.report("an update between searches", 9 * SEARCHES);
        self.measure_join_at_search(rows);
    }

    /// A lower bound for joining when searching: the sellers' keys are known, and their counts are not summed.
    fn measure_join_at_search(&self, rows: i64) {
        let sellers = rows / LISTINGS_PER_SELLER;
        let ids = Vec::from_iter((1..sellers).step_by(7));
        let facet = |field| format!(r#""aggs":{{"a":{{"terms":{{"field":"{field}"}}}}}}"#);
        let cases = [
            ("filter, assembled", r#""post_filter":{"term":{"country":"country1"}}"#.into()),
            ("filter, by keys", format!(r#""post_filter":{{"terms":{{"seller_id":{ids:?}}}}}"#)),
            ("facet, assembled", facet("country")),
            ("facet, by keys", facet("seller_id")),
        ];
        let mut random = Random::new(3);
        let searches = std::iter::repeat_with(|| self.catalogue.fresh_search(&mut random));
        let plain = searches.filter(|it| it.facets == 0 && !it.body.contains("post_filter"));
        let plain = Vec::from_iter(plain.take(SEARCHES as usize));
        for (name, member) in cases {
            let bodies = plain.iter().map(|it| format!("{{{member},{}", &it.body[1..]));
            let time: Duration = bodies.map(|body| self.search(&body, &self.now())).sum();
            println!("a seller's {name}: {:.1?}", time / SEARCHES);
        }
    }

    fn measure_large_seller(&mut self) {
        let own = self.update(self.seller(0, "elsewhere"));
        let snapshot = Snapshot { own: Some(own.clone()), ..self.now() };
        for which in ["first", "second"] {
            println!(
                "the {which} search after an own change to seller 0: {:.1?}",
                self.search("{}", &snapshot)
            );
        }
        self.commit(own);
        self.checkpoint();
        self.report("committing that change", 1);

        let own = self.write(self.seller(0, "").key, None);
        self.commit(own);
        self.report("suspending seller 0", 1);
    }

    fn listing(&self, id: i64) -> Row {
        let sellers = self.catalogue.rows() as i64 / LISTINGS_PER_SELLER;
        let seller = if id % 10 == 0 { 0 } else { id / 10 * 7919 % sellers };
        let mut row = self.catalogue.listing(id).to_row();
        row.values[0] = Value::Int(seller);
        if self.mapping.joins.is_some() {
            return self.stored(TableId::ROOT, id, Some(seller), row.values);
        }
        let colours = (3 * id..3 * id + 3).map(|variant| Some(colour(variant)));
        row.values.extend([Value::Text(country(seller)), Value::Texts(colours.collect())]);
        row
    }

    fn seller(&self, id: i64, country: &str) -> Row {
        self.stored(SELLERS, id, None, vec![Value::Text(country.into())])
    }

    fn stored(&self, table: TableId, id: i64, other_id: Option<i64>, values: Vec<Value>) -> Row {
        let row = TableRow {
            key: Key::Int(id),
            join_keys: vec![other_id.map(Key::Int)],
            values,
            passes: true,
        };
        self.mapping.joins.as_ref().unwrap().encode(&self.mapping, table, &row).unwrap().unwrap().1
    }

    fn backfill(&mut self, ids: std::ops::Range<i64>, row: impl Fn(&Shard, i64) -> Row) {
        for first in ids.clone().step_by(1000) {
            let batch = first..ids.end.min(first + 1000);
            self.send(batch.map(|id| Change::Backfill(row(self, id))).collect());
        }
    }

    fn update(&mut self, row: Row) -> OwnChanges {
        self.write(row.key.clone(), Some(row))
    }

    fn write(&mut self, ended: Key, version: Option<Row>) -> OwnChanges {
        let writer = Writer { incarnation: Incarnation(1), id: self.replica.log_index() };
        let stamp = Stamp { writer, command: Command(0) };
        let version = version.map(|row| Change::Version(stamp, row));
        self.send([Change::SideRecord(stamp, ended)].into_iter().chain(version).collect());
        let mut marks = HighWaterMarks::default();
        marks.advance(SHARD, self.replica.stream().1);
        OwnChanges {
            writer,
            command: Command(1),
            rolled_back: Default::default(),
            rewinds: Vec::new(),
            marks,
        }
    }

    fn commit(&mut self, OwnChanges { writer, rolled_back, marks, .. }: OwnChanges) {
        self.record(FeedEvent::Commit(Commit { writer, rolled_back, marks }));
        while self.replica.is_assembling() {
            self.call(Replica::continue_assembly);
        }
    }

    fn record(&mut self, event: FeedEvent) {
        let after = self.replica.cursor();
        let through = after.at(Position(after.position.0 + 1));
        let records = vec![Arc::new(FeedRecord { position: through.position, event })];
        self.call(|replica| replica.feed(&FeedBatch { after, through, records }).unwrap());
    }

    fn send(&mut self, changes: Vec<Change>) {
        let first = Serial(self.replica.stream().1.0 + 1);
        let batch = ChangeBatch { incarnation: Incarnation(1), first, changes };
        self.call(|replica| replica.apply(replica.log_index() + 1, Some(batch)));
    }

    fn call(&mut self, work: impl FnOnce(&mut Replica)) {
        // A node has always published a state, so each call pays for its copies.
        let _published = self.replica.state();
        let ((), time) = timed(|| work(&mut self.replica));
        self.in_replica += time;
        self.longest_call = self.longest_call.max(time);
        if self.replica.seal_is_due() {
            self.run_jobs();
        }
    }

    fn checkpoint(&mut self) {
        self.record(FeedEvent::Horizon(Horizon::new(self.replica.received(), [])));
        self.run_jobs();
    }

    fn run_jobs(&mut self) {
        let mut checkpoint = self.replica.start_checkpoint();
        while let Some(job) = checkpoint.take().or_else(|| self.replica.start_merge()) {
            let (done, time) = timed(|| job.run());
            self.in_jobs += time;
            self.replica.finish(done).unwrap();
        }
    }

    fn now(&self) -> Snapshot {
        Snapshot::at(self.replica.received())
    }

    fn search(&self, body: &str, snapshot: &Snapshot) -> Duration {
        let request = Request::parse(&Body::parse(body).unwrap(), &self.mapping, 0).unwrap();
        let deadline = Instant::now() + Duration::from_hours(1);
        let search = || {
            let views = self.replica.state().views(snapshot).unwrap();
            search_locally(
                &request,
                &self.mapping,
                &views,
                self.caches.of_index(0, false),
                deadline,
            )
            .unwrap()
            .total()
        };
        timed(search).1
    }

    fn report(&mut self, what: &str, count: u32) {
        let [replica, jobs, longest] =
            [&mut self.in_replica, &mut self.in_jobs, &mut self.longest_call].map(std::mem::take);
        println!(
            "{what}: {:.1?} in the replica, {:.1?} in jobs; longest call {longest:.1?}",
            replica / count,
            jobs / count
        );
    }
}

fn country(seller: i64) -> String {
    format!("country{}", seller % 7)
}

fn colour(variant: i64) -> String {
    format!("colour{}", variant * 31 % 17)
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let cpu = || Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap());
    let started = cpu();
    (work(), cpu() - started)
}
