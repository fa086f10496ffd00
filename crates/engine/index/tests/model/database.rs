//! A toy database with one table, which knows the right answer at every snapshot.
//!
//! It keeps every version forever, and a side record goes straight onto the version that it ends.
//! So its answers come from [`Snapshot::sees`] alone, and owe nothing to keys, order or bitmaps.
//!
//! Like PostgreSQL, it logs a commit first and makes it visible later, and reuses ids after a
//! crash.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use rand::RngExt;
use rand::rngs::StdRng;
use snapdex_mvcc::{
    Change, Command, Commit, FeedEvent, FeedRecord, Horizon, Incarnation, IncarnationStart,
    OwnChanges, Position, RolledBackCommands, RunningWriters, Serial, Snapshot, Stamp, Writer,
    WriterOutcome,
};

use crate::common::marks;
use crate::log::FaultyRaftLog;
use crate::relation::Relation;

pub struct Database {
    pub relation: Relation,
    pub log: FaultyRaftLog,
    pub feed: Vec<Arc<FeedRecord>>,
    pub position: Position,
    pub build: BuildPhase,
    /// The last that it put in the feed.
    horizon: Horizon,
    keys: i64,
    workload: Workload,
    /// A version's label is its place here.
    versions: Vec<Version>,
    commits: HashMap<Writer, (Position, RolledBackCommands)>,
    open: Vec<Transaction>,
    next_writer: Writer,
    /// The first writer to begin after the build took its snapshot.
    first_after_backfill: Option<Writer>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Workload {
    /// Transactions make a few changes each.
    Short,
    /// Some go on for hundreds of changes, so that their cached views meet commits, seals and
    /// merges. They also have triggers and cursors, whose commands are out of order.
    Long,
}

pub enum BuildPhase {
    NotBegun,
    /// Changes are captured, but some open transactions began before that.
    Capturing,
    Scanning {
        base: Snapshot,
        left: Vec<usize>,
    },
    Complete {
        base: Snapshot,
        last: Serial,
    },
}

struct Version {
    key: i64,
    created: Stamp,
    side_records: Vec<Stamp>,
}

struct Transaction {
    writer: Writer,
    /// Its one snapshot, under REPEATABLE READ.
    repeatable: Option<Snapshot>,
    captured: bool,
    command: Command,
    savepoints: Vec<Command>,
    rolled_back: RolledBackCommands,
    locks: Vec<(i64, Command)>,
    mark: Option<Serial>,
}

impl Database {
    pub fn new(relation: Relation, keys: i64, workload: Workload) -> Self {
        Database {
            relation,
            log: FaultyRaftLog::new(),
            feed: Vec::new(),
            position: Position(0),
            build: BuildPhase::NotBegun,
            horizon: Horizon::default(),
            keys,
            workload,
            versions: Vec::new(),
            commits: HashMap::new(),
            open: Vec::new(),
            next_writer: Writer { incarnation: Incarnation(1), id: 1 },
            first_after_backfill: None,
        }
    }

    /// The right answer.
    pub fn read(&self, snapshot: &Snapshot) -> Vec<(i64, String)> {
        let row = |id: usize| (self.versions[id].key, id.to_string());
        self.relation.select(self.visible(snapshot).map(row).collect())
    }

    pub fn sees_a_looked_up_key_twice(&self, snapshot: &Snapshot) -> bool {
        let mut seen = HashSet::new();
        let mut keys = self.visible(snapshot).map(|id| self.versions[id].key);
        keys.any(|key| self.relation.is_looked_up(key) && !seen.insert(key))
    }

    /// Whether the whole backfill is in the shard's log.
    pub fn is_built(&self) -> bool {
        matches!(self.build, BuildPhase::Complete { last, .. } if self.log.holds(Incarnation(1), last))
    }

    /// Whether `writer` has yet to commit or abort.
    pub fn is_running(&self, writer: Writer) -> bool {
        self.open.iter().any(|open| open.writer == writer) && !self.commits.contains_key(&writer)
    }

    /// Whether `snapshot` leaves out a commit, and includes a later one.
    pub fn skips_a_commit(&self, snapshot: &Snapshot) -> bool {
        let positions = |included| {
            let commits = self.commits.iter().map(|(&writer, &(position, _))| (writer, position));
            commits.filter(move |&(w, p)| snapshot.includes(w, p) == included).map(|(_, p)| p)
        };
        positions(false).min().is_some_and(|left_out| Some(left_out) < positions(true).max())
    }

    /// The snapshot of a statement, inside a transaction or not, and whether it was taken after
    /// the build's.
    pub fn statement(&self, rng: &mut StdRng) -> (Snapshot, bool) {
        let scanned =
            matches!(self.build, BuildPhase::Scanning { .. } | BuildPhase::Complete { .. });
        match self.open.get(rng.random_range(0..=self.open.len())) {
            Some(open) if open.captured && self.is_running(open.writer) => {
                let snapshot = open.repeatable.clone().unwrap_or_else(|| self.fresh());
                let scanned =
                    scanned && (open.repeatable.is_none() || self.follows_backfill(open.writer));
                let mut snapshot = open.within(snapshot);
                if let Some(own) =
                    snapshot.own.as_mut().filter(|_| self.is_long(open) && rng.random_bool(0.2))
                {
                    // A cursor sees the commands before the one that opened it.
                    own.command.0 = rng.random_range(0..=own.command.0);
                }
                (snapshot, scanned)
            }
            _ => (self.fresh(), scanned),
        }
    }

    /// Does one thing at random.
    pub fn step(&mut self, rng: &mut StdRng) {
        match rng.random_range(0..200) {
            0 if self.workload == Workload::Short || rng.random_bool(0.3) => self.restart(),
            1..30 if self.open.len() < 6 => self.begin(rng),
            30..45 => (0..rng.random_range(1..6)).for_each(|_| self.scan()),
            45..85 => self.log.send_at_random(rng),
            _ if !self.open.is_empty() => self.advance(rng.random_range(0..self.open.len()), rng),
            _ => {}
        }
    }

    /// Tells the feed to keep only the `pinned` snapshots, those of transactions, and any that a
    /// search which began up to `lag` positions ago could have.
    pub fn move_horizon<'a>(&mut self, pinned: impl Iterator<Item = &'a Snapshot>, lag: u64) {
        let position = Position(self.fresh().settled().0.saturating_sub(lag));
        let repeatable = self.open.iter().filter_map(|open| open.repeatable.as_ref());
        let spans = pinned.map(Snapshot::span).chain(repeatable.map(Snapshot::span));
        self.horizon = Horizon::new(position.max(self.horizon.position()), spans);
        self.record(FeedEvent::Horizon(self.horizon.clone()));
    }

    /// Whether the last horizon keeps `snapshot`, as every earlier one then did.
    pub fn keeps(&self, snapshot: &Snapshot) -> bool {
        self.horizon.keeps(snapshot)
    }

    /// How many ended versions a replica that has heard everything must keep, and no more.
    pub fn pinned_versions(&self) -> u64 {
        let BuildPhase::Complete { base, .. } = &self.build else { return 0 };
        // What is in the backfill happened at the beginning of time.
        let position = |stamp: &Stamp| {
            let (position, rolled_back) = self.commits.get(&stamp.writer)?;
            let at = if base.includes(stamp.writer, *position) { Position(0) } else { *position };
            (!rolled_back.contains(stamp.command)).then_some(at)
        };
        let lives = self.versions.iter().filter_map(|version| {
            position(&version.created).zip(version.side_records.iter().find_map(position))
        });
        lives.filter(|&(began, ended)| began < ended && self.horizon.needs(began, ended)).count()
            as u64
    }

    /// Ends every transaction and the build, and sends all that is left.
    pub fn wind_down(&mut self) {
        while let Some(open) = self.open.last() {
            match self.is_running(open.writer) {
                true => self.abort(self.open.len() - 1),
                false => drop(self.open.pop()),
            }
        }
        while !matches!(self.build, BuildPhase::Complete { .. }) {
            self.scan();
        }
        self.log.send_all();
    }

    fn visible(&self, snapshot: &Snapshot) -> impl Iterator<Item = usize> {
        (0..self.versions.len()).filter(|&id| self.sees(snapshot, id))
    }

    fn sees(&self, snapshot: &Snapshot, id: usize) -> bool {
        let Version { created, side_records, .. } = &self.versions[id];
        snapshot.sees(*created, side_records.iter().copied(), |writer| {
            match self.commits.get(&writer) {
                Some((position, rolled_back)) => WriterOutcome::Committed(*position, rolled_back),
                None => WriterOutcome::Uncommitted,
            }
        })
    }

    fn is_long(&self, open: &Transaction) -> bool {
        self.workload == Workload::Long && open.captured && open.writer.id.is_multiple_of(3)
    }

    fn follows_backfill(&self, writer: Writer) -> bool {
        self.first_after_backfill.is_some_and(|first| writer >= first)
    }

    fn fresh(&self) -> Snapshot {
        let logged = self.open.iter().filter_map(|open| self.commits.get(&open.writer));
        let running = logged.map(|(position, _)| Position(position.0 - 1)).min().map(|since| {
            // As in PostgreSQL, the writers after the last to finish are not listed one by one.
            let mut writers: Vec<Writer> = self.open.iter().map(|open| open.writer).collect();
            let mut from = self.next_writer;
            while let Some(last) = writers.pop_if(|last| last.id + 1 == from.id) {
                from = last;
            }
            RunningWriters { since, from, writers }
        });
        Snapshot { running, ..Snapshot::at(self.position) }
    }

    fn begin(&mut self, rng: &mut StdRng) {
        self.open.push(Transaction {
            writer: self.next_writer,
            repeatable: rng.random_bool(0.4).then(|| self.fresh()),
            captured: !matches!(self.build, BuildPhase::NotBegun),
            command: Command(0),
            savepoints: Vec::new(),
            rolled_back: RolledBackCommands::default(),
            locks: Vec::new(),
            mark: None,
        });
        self.next_writer.id += 1;
    }

    fn advance(&mut self, at: usize, rng: &mut StdRng) {
        if !self.is_running(self.open[at].writer) {
            // The commit becomes visible, and its locks are released.
            if rng.random_bool(0.5) {
                self.open.remove(at);
            }
            return;
        }
        if self.is_long(&self.open[at]) && rng.random_bool(0.97) {
            return self.advance_long(at, rng);
        }
        let open = &mut self.open[at];
        match rng.random_range(0..20) {
            0 => self.abort(at),
            1..3 => open.savepoints.push(open.command),
            3..5 => open.roll_back(rng),
            5..11 => self.commit(at, rng),
            _ => {
                let first = rng.random_range(0..self.keys);
                (first..self.keys)
                    .take(rng.random_range(1..4))
                    .for_each(|key| self.write(at, key, rng));
                self.open[at].command.0 += 1;
            }
        }
    }

    fn advance_long(&mut self, at: usize, rng: &mut StdRng) {
        let command = self.open[at].command;
        match rng.random_range(0..10) {
            0 => self.open[at].savepoints = vec![command],
            1 => self.open[at].roll_back(rng),
            _ => {
                // A trigger has a later command than its statement, but may write before it.
                let first = rng.random_range(0..self.keys);
                for key in (first..self.keys).take(rng.random_range(1..6)) {
                    self.open[at].command.0 = command.0 + rng.random_range(0..2);
                    self.write(at, key, rng);
                }
                self.open[at].command.0 = command.0 + 2;
            }
        }
    }

    /// Inserts, updates or deletes `key`, unless that would wait for a lock or fail to serialise.
    fn write(&mut self, at: usize, key: i64, rng: &mut StdRng) {
        let open = &self.open[at];
        let locks = |other: &Transaction| other.locks.iter().any(|&(locked, _)| locked == key);
        if self.open.iter().any(|other| other.writer != open.writer && locks(other)) {
            return;
        }
        let now = open.within(self.fresh());
        let current = self.visible(&now).find(|&id| self.versions[id].key == key);
        if let (Some(id), Some(snapshot)) = (current, &open.repeatable)
            && !self.sees(&open.within(snapshot.clone()), id)
        {
            return;
        }

        let stamp = Stamp { writer: open.writer, command: open.command };
        self.open[at].locks.push((key, stamp.command));
        if let Some(id) = current {
            self.versions[id].side_records.push(stamp);
            let row = self.relation.row(key, &id.to_string());
            self.capture(at, row.map(|row| Change::SideRecord(stamp, row.key)));
        }
        if current.is_none() || rng.random_bool(0.65) {
            let row = self.relation.row(key, &self.versions.len().to_string());
            self.capture(at, row.map(|row| Change::Version(stamp, row)));
            self.versions.push(Version { key, created: stamp, side_records: Vec::new() });
        }
    }

    fn capture(&mut self, at: usize, change: Option<Change>) {
        if let Some(change) = change.filter(|_| self.open[at].captured) {
            self.open[at].mark = Some(self.log.push(change));
        }
    }

    fn commit(&mut self, at: usize, rng: &mut StdRng) {
        let Transaction { writer, mark, ref rolled_back, .. } = self.open[at];
        let rolled_back = rolled_back.clone();
        if mark.is_some_and(|mark| !self.log.holds(writer.incarnation, mark)) {
            self.log.send_all();
        }
        self.position.0 += rng.random_range(0..2);
        self.record(FeedEvent::Commit(Commit {
            writer,
            rolled_back: rolled_back.clone(),
            marks: marks(mark),
        }));
        self.commits.insert(writer, (self.position, rolled_back));
    }

    fn abort(&mut self, at: usize) {
        let open = self.open.remove(at);
        if open.mark.is_some() {
            self.log.push(Change::Abort(open.writer));
        }
    }

    fn restart(&mut self) {
        // A real database would begin an interrupted build again, as a new generation.
        if self.is_built() {
            self.open.clear();
            let incarnation = self.log.restart();
            self.next_writer = Writer { incarnation, id: 1 };
            self.record(FeedEvent::Incarnation(IncarnationStart {
                incarnation,
                ..IncarnationStart::default()
            }));
        }
    }

    fn scan(&mut self) {
        match &mut self.build {
            BuildPhase::Capturing if self.open.iter().all(|open| open.captured) => {
                let base = self.fresh();
                let mut left = Vec::from_iter(self.visible(&base));
                left.sort_by_key(|&id| !self.relation.is_root(self.versions[id].key));
                self.build = BuildPhase::Scanning { left, base };
                self.first_after_backfill = Some(self.next_writer);
            }
            BuildPhase::Scanning { base, left } => match left.pop() {
                Some(id) => {
                    if let Some(row) = self.relation.row(self.versions[id].key, &id.to_string()) {
                        self.log.push(Change::Backfill(row));
                    }
                }
                None => {
                    let last = self.log.push(Change::BackfillComplete(base.clone()));
                    self.build = BuildPhase::Complete { base: base.clone(), last };
                }
            },
            _ => {}
        }
    }

    fn record(&mut self, event: FeedEvent) {
        self.position.0 += 1;
        self.feed.push(Arc::new(FeedRecord { position: self.position, event }));
    }
}

impl Transaction {
    /// `snapshot`, as this transaction's next command would use it.
    fn within(&self, snapshot: Snapshot) -> Snapshot {
        let Transaction { writer, command, mark, .. } = *self;
        let own = OwnChanges {
            writer,
            command,
            rolled_back: self.rolled_back.clone(),
            rewinds: Vec::new(),
            marks: marks(mark),
        };
        Snapshot { own: Some(own), ..snapshot }
    }

    fn roll_back(&mut self, rng: &mut StdRng) {
        self.savepoints.truncate(rng.random_range(1..=3));
        if let Some(&savepoint) = self.savepoints.last() {
            self.rolled_back.add(savepoint..self.command);
            self.locks.retain(|&(_, command)| command < savepoint);
        }
    }
}
