//! Runs a script. It takes no locks and checks nothing, so a script can also misbehave.

use std::collections::{HashMap, HashSet, VecDeque};
use std::error::Error;
use std::sync::Arc;

use goldenscript::{Context, Runner};
use snapdex_index::{CatchUpError, CleanupMode, FinishedJob, Replica};
use snapdex_mvcc::{
    Change, ChangeBatch, Command, Commit, FeedEvent, FeedRecord, Horizon, Incarnation,
    IncarnationStart, OwnChanges, Position, RolledBackCommands, RunningWriters, Serial, Snapshot,
    Stamp, Writer,
};
use snapdex_schema::{Key, Row};
use tempfile::TempDir;

use crate::ScriptCommand;
use crate::common::{batch, marks, open, read, row, settle};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

pub(crate) struct ScriptRunner {
    dir: TempDir,
    replica: Replica,
    jobs: VecDeque<FinishedJob>,
    /// Each incarnation's changes, and how many of them have been sent as a matter of course.
    streams: Vec<(Vec<Change>, usize)>,
    log: Vec<ChangeBatch>,
    feed: Vec<Arc<FeedRecord>>,
    held: HashSet<String>,
    transactions: HashMap<Writer, Transaction>,
    snapshots: HashMap<String, Snapshot>,
}

#[derive(Default)]
struct Transaction {
    command: Command,
    savepoints: Vec<Command>,
    rolled_back: RolledBackCommands,
    rewinds: Vec<Command>,
    mark: Option<Serial>,
}

impl Runner for ScriptRunner {
    type Command = ScriptCommand;

    fn run(&mut self, step: &ScriptCommand, context: &Context) -> Result<String> {
        let writer = context.prefix.as_deref().map(|name| self.writer(name)).transpose()?;
        let output = self.act(step, writer)?;
        self.deliver();
        Ok(output)
    }
}

impl ScriptRunner {
    pub fn new() -> Self {
        let dir = TempDir::new().unwrap();
        ScriptRunner {
            replica: open(dir.path(), Position(0)).unwrap(),
            dir,
            jobs: VecDeque::new(),
            streams: vec![Default::default()],
            log: Vec::new(),
            feed: Vec::new(),
            held: HashSet::new(),
            transactions: HashMap::new(),
            snapshots: HashMap::new(),
        }
    }

    fn act(&mut self, step: &ScriptCommand, writer: Option<Writer>) -> Result<String> {
        match step {
            ScriptCommand::Read(name) => return self.read(name.as_deref(), writer),
            ScriptCommand::Stats => return Ok(self.stats()),
            ScriptCommand::Versions => return Ok(self.versions()),
            ScriptCommand::Feed(first, last) => return Ok(self.hand_over(first - 1, *last)),
            ScriptCommand::Snapshot { name, running, from } => {
                let running = self.running(running.as_deref(), from.as_deref())?;
                let own = writer.map(|writer| self.own(writer));
                let snapshot = Snapshot { running, own, ..Snapshot::at(self.position()) };
                self.snapshots.insert(name.clone(), snapshot);
            }
            ScriptCommand::Build(rows) => {
                self.act(&ScriptCommand::Base(rows.clone()), None)?;
                self.push([Change::BackfillComplete(Snapshot::at(Position(0)))]);
            }
            ScriptCommand::Base(rows) => {
                self.push(rows.iter().map(|(key, label)| Change::Backfill(row(*key, label))));
            }
            ScriptCommand::Complete(name) => {
                self.push([Change::BackfillComplete(self.snapshots[name].clone())]);
            }
            ScriptCommand::Restart => {
                self.streams.push(Default::default());
                let incarnation_start = IncarnationStart {
                    incarnation: self.incarnation(),
                    ..IncarnationStart::default()
                };
                self.record(FeedEvent::Incarnation(incarnation_start));
            }
            ScriptCommand::Horizon(names) => {
                let open = names.iter().map(|name| self.snapshots[name].span());
                self.record(FeedEvent::Horizon(Horizon::new(self.position(), open)));
            }
            ScriptCommand::Cleanup(how) => match how.as_str() {
                "off" => self.replica.set_cleanup(CleanupMode::Off),
                "on" => self.replica.set_cleanup(CleanupMode::Automatic),
                _ => self.replica.request_cleanup(),
            },
            ScriptCommand::Settle => settle(&mut self.replica),
            ScriptCommand::Hold(what) => _ = self.held.insert(what.clone()),
            ScriptCommand::Release(what) => _ = self.held.remove(what),
            ScriptCommand::Send(first, last, incarnation) => {
                self.send(
                    incarnation
                        .map_or(self.incarnation(), |number| Incarnation::new(number.into(), 0)),
                    first - 1,
                    *last,
                );
                let (incarnation, serial) = self.replica.stream();
                return Ok(format!(
                    "the stream is at change {serial} of incarnation {incarnation}"
                ));
            }
            ScriptCommand::Checkpoint => {
                let job = self.replica.start_checkpoint().ok_or("nothing has changed")?;
                self.replica.finish(job.run())?;
            }
            ScriptCommand::Start(kind) => {
                let job = match kind.as_str() {
                    "merge" => self.replica.start_merge(),
                    _ => self.replica.start_checkpoint(),
                };
                self.jobs.push_back(job.ok_or("there is nothing to do")?.run());
            }
            ScriptCommand::Finish => {
                self.replica.finish(self.jobs.pop_front().ok_or("there is no job")?)?
            }
            ScriptCommand::Crash => self.replica = open(self.dir.path(), Position(0))?,
            _ => self.transact(step, writer.ok_or("say which writer does this")?)?,
        }
        Ok(String::new())
    }

    fn transact(&mut self, step: &ScriptCommand, writer: Writer) -> Result<()> {
        let transaction = self.transactions.entry(writer).or_default();
        let stamp = Stamp { writer, command: transaction.command };
        let version = |(key, label): &(i64, String)| Change::Version(stamp, row(*key, label));
        let side_record = |key: &i64| Change::SideRecord(stamp, Key::Int(*key));
        match step {
            ScriptCommand::Insert(rows) => self.write(writer, rows.iter().map(version)),
            ScriptCommand::Delete(keys) => self.write(writer, keys.iter().map(side_record)),
            ScriptCommand::Update(rows) => {
                self.write(writer, rows.iter().flat_map(|row| [side_record(&row.0), version(row)]));
            }
            ScriptCommand::Misfit(key) => {
                let row = Row { key: Key::Int(*key), values: Vec::new() };
                self.write(writer, [Change::Version(stamp, row)]);
            }
            ScriptCommand::Rewind => transaction.rewinds.push(stamp.command),
            ScriptCommand::Savepoint => transaction.savepoints.push(stamp.command),
            ScriptCommand::Rollback => {
                let savepoint = transaction.savepoints.pop().ok_or("there is no savepoint")?;
                transaction.rolled_back.add(savepoint..stamp.command);
            }
            ScriptCommand::Commit => {
                let OwnChanges { mut rolled_back, rewinds, marks, .. } = self.own(writer);
                rewinds.into_iter().for_each(|command| rolled_back.insert(command));
                self.record(FeedEvent::Commit(Commit { writer, rolled_back, marks }));
            }
            ScriptCommand::Abort => _ = self.push([Change::Abort(writer)]),
            ScriptCommand::Announce(serial) => self.replica.abort_early(writer, Serial(*serial)),
            _ => unreachable!("it needs no writer"),
        }
        Ok(())
    }

    fn write(&mut self, writer: Writer, changes: impl IntoIterator<Item = Change>) {
        let mark = self.push(changes);
        let transaction = self.transactions.entry(writer).or_default();
        transaction.mark = Some(mark);
        transaction.command.0 += 1;
    }

    fn read(&mut self, name: Option<&str>, writer: Option<Writer>) -> Result<String> {
        let mut snapshot = match name {
            Some(name) => self.snapshots.get(name).ok_or("there is no such snapshot")?.clone(),
            None => Snapshot::at(self.position()),
        };
        snapshot.own = writer.map(|writer| self.own(writer)).or(snapshot.own);
        let answer = match read(&self.replica.state(), &snapshot) {
            Ok(rows) if rows.is_empty() => "no rows".into(),
            Ok(rows) => rows
                .iter()
                .map(|(key, label)| format!("{key}={label}"))
                .collect::<Vec<_>>()
                .join(" "),
            Err(CatchUpError::Behind) => "behind".into(),
            Err(CatchUpError::Closed) => "closed".into(),
            Err(error) => error.to_string(),
        };
        Ok(format!("{} → {answer}", name.unwrap_or("now")))
    }

    fn stats(&self) -> String {
        let stats = self.replica.state().stats();
        format!(
            "segments={} live={} dead={} unresolved={} side_records={} writers={}",
            stats.segments,
            stats.live_versions,
            stats.dead_versions,
            stats.unresolved_versions,
            stats.side_records,
            stats.unresolved_writers,
        )
    }

    fn versions(&self) -> String {
        let stats = self.replica.state().stats();
        format!(
            "live={} pinned={} removable={} history_segments={}",
            stats.live_versions,
            stats.pinned_versions,
            stats.removable_versions,
            stats.history_segments,
        )
    }

    fn writer(&self, name: &str) -> Result<Writer> {
        let id = name.strip_prefix('t').ok_or("a writer's name is t and a number")?.parse()?;
        Ok(Writer { incarnation: self.incarnation(), id })
    }

    fn own(&mut self, writer: Writer) -> OwnChanges {
        let Transaction { command, rolled_back, rewinds, mark, .. } =
            self.transactions.entry(writer).or_default();
        OwnChanges {
            writer,
            command: *command,
            rolled_back: rolled_back.clone(),
            rewinds: rewinds.clone(),
            marks: marks(*mark),
        }
    }

    fn running(&self, listed: Option<&str>, from: Option<&str>) -> Result<Option<RunningWriters>> {
        if listed.is_none() && from.is_none() {
            return Ok(None);
        }
        let writers = listed.into_iter().flat_map(|names| names.split(' '));
        let writers = writers.map(|name| self.writer(name)).collect::<Result<_>>()?;
        Ok(Some(RunningWriters {
            since: Position(0),
            from: self.writer(from.unwrap_or("t100"))?,
            writers,
        }))
    }

    fn incarnation(&self) -> Incarnation {
        Incarnation::new(self.streams.len() as u64, 0)
    }

    fn position(&self) -> Position {
        Position(self.feed.len() as u64)
    }

    fn push(&mut self, changes: impl IntoIterator<Item = Change>) -> Serial {
        let (stream, _) = self.streams.last_mut().unwrap();
        stream.extend(changes);
        Serial(stream.len() as u64)
    }

    fn record(&mut self, event: FeedEvent) {
        self.feed.push(Arc::new(FeedRecord { position: Position(self.position().0 + 1), event }));
    }

    fn deliver(&mut self) {
        if !self.held.contains("stream") {
            for (index, batch) in (1..).zip(&self.log) {
                self.replica.apply(index, Some(batch.clone()));
            }
            for number in 0..self.streams.len() {
                let (changes, sent) = &mut self.streams[number];
                let after = std::mem::replace(sent, changes.len());
                let through = changes.len();
                if after < through {
                    self.send(Incarnation::new(number as u64 + 1, 0), after, through);
                }
            }
        }
        if !self.held.contains("feed") {
            self.hand_over(self.replica.received().0, self.position().0);
        }
    }

    fn send(&mut self, incarnation: Incarnation, after: usize, through: usize) {
        let changes = self.streams[incarnation.number() as usize - 1].0[after..through].to_vec();
        self.log.push(ChangeBatch { incarnation, first: Serial(after as u64 + 1), changes });
        self.replica.apply(self.log.len() as u64, self.log.last().cloned());
    }

    fn hand_over(&mut self, after: u64, through: u64) -> String {
        let records = self.feed[after as usize..through as usize].to_vec();
        let batch = batch(Position(after), Position(through), records);
        match self.replica.feed(&batch) {
            Ok(()) => format!("the feed is at position {}", self.replica.received()),
            Err(gap) => gap.to_string(),
        }
    }
}
