//! Histories that keep every promise and are the same every time, for tests of the checker to falsify.
//!
//! What a real run contains depends on timing, so a test that falsifies one could fail by chance. Here one
//! thread plays all the clients against a map of rows, on a clock that only counts. The searches are those
//! of a real run, and the oracle answers them.

use std::ops::RangeInclusive;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value as Json;
use snapdex_query::parse_definition;
use snapdex_schema::{Column, ColumnType, Key, Mapping, Value};

use super::{
    BULK_LANE, FaultSchedule, LARGE_CACHE_HITS, REPORTS_DUE, RunPlan, VARIED_EXTRA_SEARCHES,
    read_query,
};
use crate::oracle::scan_rows;
use crate::promises::extra_search::ExtraSearchAtSnapshot;
use crate::promises::history::TransactionOutcome::{Aborted, Acknowledged, Died, Unknown};
use crate::promises::history::*;
use crate::promises::random_search::RandomSearch;
use crate::promises::table::{
    EditKind, LANES, Row, RowEdit, RowPartition, Rows, TITLES, ZONES, head_key, lane_of, note,
    zone_name,
};

/// With this many, a history has `Enough`.
const ROUNDS: usize = 20;
/// The first few of them have a bulk edit.
const BULK_ROUNDS: usize = 2;

/// A history with the stand-in as the database.
pub fn plain() -> RunHistory {
    let mut script = Script::new(None);
    script.play(ROUNDS);
    script.finish()
}

/// A history with PostgreSQL as the database, whose relay is replaced halfway.
pub fn with_postgres() -> RunHistory {
    let mut script = Script::new(Some(PostgresEvents::default()));
    script.play(ROUNDS / 2);
    let [before, began, gone, back] = [(); 4].map(|()| script.tick());
    script.postgres().restarts.push(RelayRestart { began, gone, back });
    script.postgres().relays = vec![(before, 1), (back, 2)];
    script.play(ROUNDS / 2);
    script.finish()
}

/// A history in which a rebuild changes the mapping halfway.
pub fn with_remap() -> RunHistory {
    let mut script = Script::new(None);
    script.play(ROUNDS / 2);
    let built = script.tick();
    let commit = script.span();
    script.record.takeovers.push(Takeover { built, commit, changes_mapping: true });
    script.record.mappings.push((commit, true));
    script.mapping = mapping(true);
    // One round more leaves `Enough` when a test takes an answer away.
    script.play(ROUNDS / 2 + 1);
    script.finish()
}

/// A history with a backup, a restore of it and a reload, and with commits before and after each.
pub fn with_restores() -> RunHistory {
    let mut script = Script::new(None);
    let set_up = script.rows.clone();
    script.play(ROUNDS / 4);
    let backup = (Some(script.span()), script.rows.clone());
    for (backup, rows) in [backup, (None, set_up)] {
        script.play(ROUNDS / 4);
        let at = script.tick();
        script.record.restores.push(Restore {
            backup,
            at,
            is_failover: false,
            promoted_after: None,
        });
        script.rows = rows;
    }
    script.play(ROUNDS / 4);
    script.finish()
}

/// A history with a failover. The old database commits before and after clients turn to the new one, and a node
/// answers from it until the new one commits.
pub fn with_failover() -> RunHistory {
    let mut script = Script::new(None);
    script.play(ROUNDS / 2);
    let (backup, rows) = (Some(script.span()), script.rows.clone());
    script.commit_to_each_lane();
    let at = script.tick();
    script.record.restores.push(Restore { backup, at, is_failover: true, promoted_after: None });
    let straggler = script.put(&[0], 1..=4);
    script.record.deposed.insert(straggler.transaction.stamp, 0);
    script.end(straggler, Acknowledged);
    script.read_fresh(ReadChannel::Http(0));
    script.rows = rows;
    script.read_fresh(ReadChannel::Http(1));
    let until = script.tick();
    script.record.recoveries.push(TimeSpan { from: at - 1, until });
    script.play(ROUNDS / 2);
    script.finish()
}

/// A commit waits for its synchronous standby, which has it and is promoted. A node answers once more from
/// the old primary, where it is not visible.
pub fn with_failover_during_a_commit() -> RunHistory {
    let mut script = Script::new(None);
    script.play(ROUNDS / 2);
    let from = script.tick();
    let old_rows = script.rows.clone();
    let waiting = script.put(&[0], 1..=4);
    script.end(waiting, Acknowledged);
    script.record.transactions.last_mut().expect("it has just ended").outcome = Unknown;
    let at = script.tick();
    let backup = Some(TimeSpan { from, until: at });
    script.record.restores.push(Restore { backup, at, is_failover: true, promoted_after: None });
    script.read_fresh(ReadChannel::Select);
    let new_rows = std::mem::replace(&mut script.rows, old_rows);
    script.read_fresh(ReadChannel::Http(0));
    script.rows = new_rows;
    let until = script.tick();
    script.record.recoveries.push(TimeSpan { from, until });
    script.play(ROUNDS / 2);
    script.finish()
}

struct Script {
    record: RunHistory,
    /// What has committed.
    rows: Rows,
    mapping: Mapping,
    rng: StdRng,
    /// The clock, which also gives everything its number.
    now: Micros,
}

/// A snapshot, and the rows that it shows.
struct View {
    snapshot: Snapshot,
    rows: Rows,
}

/// An open transaction, and the rows of its lanes.
struct Writer {
    transaction: Transaction,
    rows: Rows,
}

impl Script {
    fn new(postgres: Option<PostgresEvents>) -> Script {
        Script {
            record: RunHistory { postgres, ..RunHistory::default() },
            rows: (0..LANES).map(|lane| (head_key(lane), Row::head(lane, 0))).collect(),
            mapping: mapping(false),
            rng: StdRng::seed_from_u64(0),
            now: 0,
        }
    }

    /// In each round, a pin and a transaction's snapshot are held through all kinds of write and a cleanup.
    fn play(&mut self, rounds: usize) {
        for _ in 0..rounds {
            let held = self.view(None);
            let pinned = self.view(None);
            let pin = self.open_token(None);
            self.commit_to_each_lane();
            self.write_and_search();
            for outcome in [Aborted, Died, Unknown] {
                let writer = self.put(&[0], 1..=4);
                self.end(writer, outcome);
                self.read_fresh(ReadChannel::Search);
            }
            if self.record.postgres.is_some() {
                self.end_as_only_postgres_can();
            }
            let cleanup = self.span();
            self.record.cleanups.push(cleanup);
            self.record.postgres.iter_mut().for_each(|it| it.vacuums.push(cleanup));
            for _ in 0..10 {
                self.read(ReadChannel::Search, None, &held);
                self.read(ReadChannel::Http(0), Some(pin), &pinned);
            }
            self.read(ReadChannel::Select, Some(pin), &pinned);
            self.close_token(pin, &pinned);
        }
    }

    fn commit_to_each_lane(&mut self) {
        for lane in 0..LANES {
            let first = self.rng.random_range(1..10);
            let is_bulk = lane == BULK_LANE && self.record.cleanups.len() < BULK_ROUNDS;
            let keys = if is_bulk { 10..=600 } else { first..=first + 3 };
            let writer = self.put(&[lane], keys);
            self.end(writer, Acknowledged);
            self.read_fresh(ReadChannel::Http(0));
        }
    }

    /// A transaction over two lanes, which rolls an edit back and then searches its own writes.
    fn write_and_search(&mut self) {
        let mut writer = self.put(&[0, 1], 1..=4);
        writer.transaction.steps.push(TransactionStep::Savepoint);
        let saved = writer.rows.clone();
        writer.edit(1, 1..=1, EditKind::Add(1));
        writer.transaction.steps.push(TransactionStep::RollBack);
        writer.rows = saved;
        writer.edit(0, 2..=3, EditKind::Move(None));
        writer.edit(0, 4..=4, EditKind::Rekey(head_key(0) + 20));
        let own = self.view(Some(&writer));
        let token = self.open_token(Some(writer.transaction.stamp));
        self.read(ReadChannel::Search, None, &own);
        self.read(ReadChannel::Http(0), Some(token), &own);
        self.end(writer, Acknowledged);
        self.close_token(token, &own);
    }

    fn end_as_only_postgres_can(&mut self) {
        for outcome in [Acknowledged, Aborted] {
            let writer = self.put(&[2], 1..=4);
            let at = self.tick();
            self.postgres().prepared.insert(writer.transaction.stamp, at);
            self.end(writer, outcome);
        }
        let doomed = self.put(&[2], 1..=4);
        self.postgres().failed_late.insert(doomed.transaction.stamp);
        self.end(doomed, Aborted);

        // One commit waits for a standby while another overtakes it.
        let waiting = self.put(&[3], 1..=4);
        let sent = self.tick();
        let overtaking = self.put(&[4], 1..=4);
        self.postgres().unsynced.insert(overtaking.transaction.stamp);
        self.end(overtaking, Acknowledged);
        self.read_fresh(ReadChannel::Http(0));
        let stall = TimeSpan { from: sent, until: self.tick() };
        self.postgres().stalls.insert(waiting.transaction.stamp, stall);
        self.end(waiting, Acknowledged).end.from = sent;
        self.read_fresh(ReadChannel::Http(0));
    }

    fn finish(mut self) -> RunHistory {
        self.read_fresh(ReadChannel::Http(0));
        let [clock, fault, details] = ["00:00:00.000", "KillOne", "node-2"].map(String::from);
        RunHistory {
            faults: vec![FaultEvent { at: 0, clock, fault, details }],
            cache_hits: LARGE_CACHE_HITS,
            cache_hits_due: LARGE_CACHE_HITS,
            extra_searches_due: VARIED_EXTRA_SEARCHES,
            reports_due: REPORTS_DUE,
            last_rows: self.rows.into_values().collect(),
            ..self.record
        }
    }

    /// Begins a transaction that locks `lanes`, and puts rows at these keys of each.
    fn put(&mut self, lanes: &[RowPartition], keys: RangeInclusive<u64>) -> Writer {
        let stamp = self.tick();
        let transaction = Transaction {
            stamp,
            session: stamp,
            began: stamp,
            parents: lanes.iter().map(|&lane| (lane, self.rows[&head_key(lane)].stamp)).collect(),
            steps: Vec::new(),
            end: TimeSpan { from: stamp, until: stamp },
            outcome: Died,
        };
        let mut writer = Writer { transaction, rows: self.rows.clone() };
        writer.rows.retain(|id, _| lanes.contains(&lane_of(*id)));
        for &lane in lanes {
            writer.rows.insert(head_key(lane), Row::head(lane, stamp));
            let amount = self.rng.random_range(1..1_000_000);
            let zone = self.rng.random_range(0..ZONES);
            let title = self.rng.random_range(0..TITLES.len() as u8);
            writer.edit(lane, keys.clone(), EditKind::Put(amount, Some(zone), title));
        }
        writer
    }

    /// Ends a transaction. One whose outcome is unknown does commit.
    fn end(&mut self, writer: Writer, outcome: TransactionOutcome) -> &mut Transaction {
        if matches!(outcome, Acknowledged | Unknown) {
            writer.write_over(&mut self.rows);
        }
        let end = self.span();
        self.record.transactions.push_mut(Transaction { end, outcome, ..writer.transaction })
    }

    fn view(&mut self, own: Option<&Writer>) -> View {
        let mut rows = self.rows.clone();
        own.inspect(|writer| writer.write_over(&mut rows));
        let own = own.map(|writer| (writer.transaction.stamp, writer.transaction.steps.len()));
        View { snapshot: Snapshot { number: self.tick(), taken: self.span(), own }, rows }
    }

    fn open_token(&mut self, maker: Option<TransactionNumber>) -> u64 {
        let token = self.tick();
        let life = TokenLifetime { maker, open_until: Micros::MAX, closed_from: None };
        self.record.tokens.insert(token, life);
        token
    }

    /// Closes a token, which is then refused.
    fn close_token(&mut self, token: u64, view: &View) {
        let TimeSpan { from, until } = self.span();
        let life = self.record.tokens.get_mut(&token).expect("it was opened");
        life.open_until = from;
        life.closed_from = Some(until);
        let read = self.read(ReadChannel::Http(0), Some(token), view);
        read.reply = Err(RequestError::Http(404, String::new()));
        read.extra_search = None;
        read.report = None;
    }

    fn read_fresh(&mut self, via: ReadChannel) {
        let view = self.view(None);
        self.read(via, None, &view).span.from = view.snapshot.taken.from;
    }

    fn read(&mut self, via: ReadChannel, token: Option<u64>, view: &View) -> &mut RecordedRead {
        let is_search = via != ReadChannel::Select;
        let is_ranked = is_search && self.rng.random();
        let question = if is_ranked { ReadQuery::Ranked } else { ReadQuery::Sorted };
        let lane = self.rng.random_range(0..LANES);
        let has_others = is_search && (via == ReadChannel::Search || token.is_some());
        let extra_search = has_others.then(|| ExtraSearchAtSnapshot::draw(&mut self.rng));
        let report = has_others.then(|| RandomSearch::draw(&mut self.rng));
        let span = self.span();

        let rows = Vec::from_iter(view.rows.values().map(|row| mapped(row, &self.mapping)));
        let scan = |body: Json| -> Json {
            let response = scan_rows("items", &self.mapping, &body.to_string(), &rows);
            response.expect("real runs send this search").parse().expect("a response is JSON")
        };
        let reply = read_query::searched(&scan(read_query::search(question, lane)));
        let read = RecordedRead {
            via,
            snapshot: view.snapshot,
            token,
            question,
            lane,
            span,
            reply: reply.map(|it| ReadAnswer { page: it.page.filter(|_| is_search), ..it }),
            extra_search: extra_search.map(|it| (it, read_query::paged(&scan(it.body())))),
            report: report.map(|it| (it.clone(), read_query::reported(&scan(it.body())))),
        };
        self.record.reads.push_mut(read)
    }

    fn postgres(&mut self) -> &mut PostgresEvents {
        self.record.postgres.as_mut().expect("the database is PostgreSQL")
    }

    /// The next moment. There is room between moments for a test to put its own.
    fn tick(&mut self) -> Micros {
        self.now += 10;
        self.now
    }

    fn span(&mut self) -> TimeSpan {
        TimeSpan { from: self.tick(), until: self.tick() }
    }
}

impl Writer {
    /// `keys` are counted from the head of `lane`.
    fn edit(&mut self, lane: RowPartition, keys: RangeInclusive<u64>, change: EditKind) {
        let head = head_key(lane);
        let edit = RowEdit { keys: head + keys.start()..=head + keys.end(), change };
        let touched = edit.apply(&mut self.rows);
        self.transaction.steps.push(TransactionStep::Edit(edit, touched));
    }

    fn write_over(&self, rows: &mut Rows) {
        rows.retain(|id, _| !self.transaction.parents.contains_key(&lane_of(*id)));
        rows.extend(&self.rows);
    }
}

fn mapping(maps_note: bool) -> Mapping {
    let plan = RunPlan { seed: 0, schedule: FaultSchedule::Listed(vec![]), postgres: false };
    let numbers = ["id", "lane", "stamp", "amount"].map(|name| (name, ColumnType::BigInt));
    let texts = ["zone", "title", "note"].map(|name| (name, ColumnType::Text));
    let columns = numbers.into_iter().chain(texts);
    let columns = Vec::from_iter(columns.map(|(name, kind)| Column::new(name, kind)));
    let body = plan.index_body(1, maps_note).to_string();
    parse_definition("items", &["id"], &columns, &body)
        .expect("real runs use this definition")
        .mapping
}

/// A row as the oracle takes it.
fn mapped(row: &Row, mapping: &Mapping) -> snapdex_schema::Row {
    let values = mapping.fields.iter().map(|field| match field.name.as_str() {
        "id" => Value::Int(row.id as i64),
        "lane" => Value::Int(lane_of(row.id) as i64),
        "stamp" => Value::Int(row.stamp as i64),
        "amount" => Value::Int(row.amount as i64),
        "zone" => row.zone.map_or(Value::Null, |zone| Value::Text(zone_name(zone))),
        "note" => Value::Text(note()),
        _ => Value::Text(TITLES[row.title as usize].into()),
    });
    snapdex_schema::Row { key: Key::Int(row.id as i64), values: values.collect() }
}
