//! The database of the model: writers under row locks, the stream that they make, and the feed.
//!
//! Every key starts with a row. A version is named by its place in the stream, and those first rows
//! by the places before it.

use snapdex_mvcc::{
    Command, Incarnation, OwnChanges, Position, RolledBackCommands, RunningWriters, Snapshot,
    Stamp, Writer,
};

use super::{ModelBounds, ProtocolSafeguard};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Database {
    /// One for each command, after one for each key's first row.
    pub stream: Vec<RowChange>,
    /// How much of it is durable on a majority of the shard's replicas.
    pub durable: usize,
    /// The record at each position from 1.
    pub feed: Vec<FeedRecord>,
    pub open: Option<ModelSnapshot>,
    pub writers: Vec<Transaction>,
    /// The version that each key has, at each position from 0.
    tables: Vec<Table>,
    incarnation: u8,
    opened: u8,
}

type Table = [Option<u8>; 2];

/// A command's version and side record. The stream could part them, but never ends between them at
/// a mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RowChange {
    /// None for a first row.
    pub writer: Option<u8>,
    pub key: u8,
    pub creates: bool,
    pub ends: Option<u8>,
    /// The database died before it had made this durable, so it never reaches a replica.
    pub is_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FeedRecord {
    Commit(u8),
    Incarnation(u8),
    /// With the first and last position of the snapshot that was open.
    Horizon(Option<(u8, u8)>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Transaction {
    pub incarnation: u8,
    pub is_running: bool,
    /// Its last change. A command is numbered by its change.
    pub mark: u8,
    /// The changes that it has rolled back, a bit each.
    undone: u16,
}

/// A snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ModelSnapshot {
    pub position: u8,
    /// The position of a commit that it treats as running.
    hidden: Option<u8>,
    pub caller: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// An insert or an update, by a running writer or the next new one.
    Write {
        writer: u8,
        key: u8,
    },
    Delete {
        writer: u8,
        key: u8,
    },
    /// Back to a savepoint before its last command.
    RollBack(u8),
    Commit(u8),
    /// Or its client dies. No replica is told.
    Abort(u8),
    MakeDurable,
    Open(ModelSnapshot),
    Close,
    Horizon,
    Crash,
}

impl Database {
    pub fn new(scope: &ModelBounds) -> Database {
        let row = |key| RowChange { writer: None, key, creates: true, ends: None, is_lost: false };
        Database {
            stream: (0..scope.keys).map(row).collect(),
            durable: scope.keys.into(),
            feed: Vec::new(),
            open: None,
            writers: Vec::new(),
            tables: vec![[0, 1].map(|key| (key < scope.keys).then_some(key))],
            incarnation: 0,
            opened: 0,
        }
    }

    pub fn actions(&self, scope: &ModelBounds) -> Vec<Action> {
        let mut actions = Vec::new();
        let next = Some(self.writers.len() as u8).filter(|&next| next < scope.writers);
        let may_write = self.stream.len() < usize::from(scope.keys + scope.commands);
        for writer in self.running().chain(next).filter(|_| may_write) {
            let is_locked =
                |key| self.running().any(|other| other != writer && self.has_changed(other, key));
            for key in (0..scope.keys).filter(|&key| !is_locked(key)) {
                actions.push(Action::Write { writer, key });
                actions.extend(
                    self.table_of(writer)[usize::from(key)].map(|_| Action::Delete { writer, key }),
                );
            }
        }
        for writer in self.running() {
            let Transaction { mark, undone, .. } = self.writers[usize::from(writer)];
            let may_commit =
                usize::from(mark) < self.durable || !scope.has(ProtocolSafeguard::CommitAwaitsMark);
            actions.push(Action::Abort(writer));
            actions.extend(may_commit.then_some(Action::Commit(writer)));
            actions.extend((undone >> mark & 1 == 0).then_some(Action::RollBack(writer)));
        }
        let horizons =
            self.feed.iter().filter(|record| matches!(record, FeedRecord::Horizon(_))).count();
        // A commit is treated as running only until the next horizon, which would have to list it.
        let is_recent = |view: &ModelSnapshot| {
            view.hidden.is_none_or(|hidden| {
                self.feed[hidden.into()..]
                    .iter()
                    .all(|record| matches!(record, FeedRecord::Commit(_)))
            })
        };
        if self.open.is_none() && self.opened < scope.snapshots {
            actions
                .extend(self.views_at(self.fresh().position).filter(is_recent).map(Action::Open));
        }
        actions.extend(self.open.map(|_| Action::Close));
        actions.extend((self.durable < self.stream.len()).then_some(Action::MakeDurable));
        actions.extend((horizons < scope.horizons.into()).then_some(Action::Horizon));
        actions.extend((self.incarnation < scope.crashes).then_some(Action::Crash));
        actions
    }

    pub fn take(&mut self, scope: &ModelBounds, action: Action) {
        match action {
            Action::Write { writer, key } => self.change(writer, key, true),
            Action::Delete { writer, key } => self.change(writer, key, false),
            Action::RollBack(writer) => {
                let transaction = &mut self.writers[usize::from(writer)];
                transaction.undone |= 1 << transaction.mark;
            }
            Action::Commit(writer) => {
                self.tables.push(self.table_of(writer));
                self.feed.push(FeedRecord::Commit(writer));
                self.writers[usize::from(writer)].is_running = false;
            }
            Action::Abort(writer) => self.writers[usize::from(writer)].is_running = false,
            Action::MakeDurable => self.durable += 1,
            Action::Open(view) => (self.open, self.opened) = (Some(view), self.opened + 1),
            Action::Close => self.open = None,
            Action::Horizon => {
                let open = self.open.filter(|_| scope.has(ProtocolSafeguard::HorizonListsOpen));
                let span = open.map(|view| self.snapshot(scope, view).span());
                let first = |span: &std::ops::RangeInclusive<Position>| {
                    *if scope.has(ProtocolSafeguard::HorizonListsSpans) {
                        span.start()
                    } else {
                        span.end()
                    }
                };
                self.log(FeedRecord::Horizon(
                    span.map(|span| (first(&span).0 as u8, span.end().0 as u8)),
                ));
            }
            Action::Crash => {
                self.stream[self.durable..].iter_mut().for_each(|change| change.is_lost = true);
                self.writers.iter_mut().for_each(|writer| writer.is_running = false);
                (self.durable, self.incarnation) = (self.stream.len(), self.incarnation + 1);
                self.log(FeedRecord::Incarnation(self.incarnation));
            }
        }
    }

    pub fn commits_are_durable(&self) -> bool {
        let has_committed = |writer| self.feed.contains(&FeedRecord::Commit(writer));
        !self.stream.iter().any(|change| change.is_lost && change.writer.is_some_and(has_committed))
    }

    pub fn fresh(&self) -> ModelSnapshot {
        ModelSnapshot { position: self.feed.len() as u8, hidden: None, caller: None }
    }

    /// Every snapshot that could have been granted, and what each running writer would ask now.
    pub fn views(&self) -> impl Iterator<Item = ModelSnapshot> {
        let own =
            self.running().map(|writer| ModelSnapshot { caller: Some(writer), ..self.fresh() });
        (0..=self.fresh().position).flat_map(|position| self.views_at(position)).chain(own)
    }

    /// The right answer: the versions that `view` sees, a bit each.
    pub fn rows(&self, view: ModelSnapshot) -> u16 {
        let mut table = view
            .caller
            .map_or(self.tables[usize::from(view.position)], |writer| self.table_of(writer));
        if let Some(hidden) = view.hidden.map(usize::from) {
            let before = self.tables[hidden - 1];
            let after = self.tables[hidden];
            (0..2)
                .filter(|&key| before[key] != after[key])
                .for_each(|key| table[key] = before[key]);
        }
        table.iter().flatten().map(|version| 1 << version).sum()
    }

    pub fn snapshot(&self, scope: &ModelBounds, view: ModelSnapshot) -> Snapshot {
        let running = view.hidden.and_then(|hidden| {
            let writers = vec![self.name(scope, self.committer(hidden)?)];
            let from = Writer { incarnation: Incarnation(u128::MAX), id: 0 };
            Some(RunningWriters { since: Position((hidden - 1).into()), from, writers })
        });
        let own = view.caller.map(|writer| OwnChanges {
            writer: self.name(scope, writer),
            command: Command(self.stream.len() as u32),
            rolled_back: self.rolled_back(writer),
            rewinds: Vec::new(),
            marks: Default::default(),
        });
        Snapshot { running, own, ..Snapshot::at(Position(view.position.into())) }
    }

    /// Each incarnation numbers its writers from 0.
    pub fn name(&self, scope: &ModelBounds, writer: u8) -> Writer {
        let incarnation = self.writers[usize::from(writer)].incarnation;
        let id =
            self.writers[..writer.into()].iter().filter(|w| w.incarnation == incarnation).count();
        let incarnation =
            if scope.has(ProtocolSafeguard::NamesAreUnique) { incarnation } else { 0 };
        Writer { incarnation: Incarnation(incarnation.into()), id: id as u64 }
    }

    pub fn stamp(&self, scope: &ModelBounds, change: usize) -> Stamp {
        let writer = self.stream[change].writer.map_or(BASE, |writer| self.name(scope, writer));
        Stamp { writer, command: Command(change as u32) }
    }

    pub fn rolled_back(&self, writer: u8) -> RolledBackCommands {
        let mut all = RolledBackCommands::default();
        let undone = self.writers[usize::from(writer)].undone;
        (0..u16::BITS)
            .filter(|at| undone >> at & 1 == 1)
            .for_each(|at| all.add(Command(at)..Command(at + 1)));
        all
    }

    pub fn committer(&self, position: u8) -> Option<u8> {
        match self.feed[usize::from(position) - 1] {
            FeedRecord::Commit(writer) => Some(writer),
            FeedRecord::Incarnation(_) | FeedRecord::Horizon(_) => None,
        }
    }

    /// A writer that is treated as running still holds its locks, so no later commit has its keys.
    fn views_at(&self, position: u8) -> impl Iterator<Item = ModelSnapshot> {
        let share_a_key =
            |a, b| (0..2).any(|key| self.has_changed(a, key) && self.has_changed(b, key));
        let can_hide = move |&hidden: &u8| {
            let mut later = (hidden + 1..=position).filter_map(|later| self.committer(later));
            self.committer(hidden)
                .is_some_and(|writer| !later.any(|other| share_a_key(writer, other)))
        };
        let hidden = (1..=position).filter(can_hide).map(Some).chain([None]);
        hidden.map(move |hidden| ModelSnapshot { position, hidden, caller: None })
    }

    fn running(&self) -> impl Iterator<Item = u8> {
        (0..).zip(&self.writers).filter(|(_, writer)| writer.is_running).map(|(at, _)| at)
    }

    /// The changes of `writer` that stand, with their places in the stream.
    fn changes_of(&self, writer: u8) -> impl Iterator<Item = (u8, &RowChange)> {
        let undone = self.writers.get(usize::from(writer)).map_or(0, |writer| writer.undone);
        (0..)
            .zip(&self.stream)
            .filter(move |(at, change)| change.writer == Some(writer) && undone >> at & 1 == 0)
    }

    fn has_changed(&self, writer: u8, key: u8) -> bool {
        self.changes_of(writer).any(|(_, change)| change.key == key)
    }

    /// The table as `writer` sees it now.
    fn table_of(&self, writer: u8) -> Table {
        let mut table = self.tables[self.feed.len()];
        for (at, change) in self.changes_of(writer) {
            table[usize::from(change.key)] = change.creates.then_some(at);
        }
        table
    }

    fn change(&mut self, writer: u8, key: u8, creates: bool) {
        if usize::from(writer) == self.writers.len() {
            let incarnation = self.incarnation;
            self.writers.push(Transaction { incarnation, is_running: true, mark: 0, undone: 0 });
        }
        let ends = self.table_of(writer)[usize::from(key)];
        self.writers[usize::from(writer)].mark = self.stream.len() as u8;
        self.stream.push(RowChange { writer: Some(writer), key, creates, ends, is_lost: false });
    }

    fn log(&mut self, record: FeedRecord) {
        self.tables.push(self.tables[self.feed.len()]);
        self.feed.push(record);
    }
}

/// The writer of the first rows, which committed at position 0.
pub const BASE: Writer = Writer { incarnation: Incarnation(0), id: u64::MAX };
