//! The visibility rule. It is defined only here: the index's bitmaps are a fast path, and are
//! tested against it.
//!
//! A stamp *counts* at a snapshot if its command was not rolled back, and it is either from an
//! earlier command of the caller or committed within the snapshot. A version is visible if the
//! stamp that created it counts, and no stamp of its side records counts.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use snapdex_schema::{ErrorKind, Result};

use crate::{Command, HighWaterMarks, IncarnationNonce, Position, Stamp, Writer};

/// What a query may see.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// No commit after this position is included.
    pub position: Position,
    /// Writers that are left out although they may have committed by `position`.
    pub running: Option<RunningWriters>,
    /// The caller's own changes, if it has made any.
    pub own: Option<OwnChanges>,
    /// The nonce of the incarnation that serves the snapshot now. For a pin, an earlier incarnation
    /// may have taken the snapshot.
    pub nonce: IncarnationNonce,
}

/// The writers that a snapshot treats as running, for a database such as PostgreSQL whose commits
/// become visible in another order than they are logged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningWriters {
    /// None of these writers committed at or before this position.
    pub since: Position,
    /// This writer and all later ones had not finished: PostgreSQL's `xmax`.
    pub from: Writer,
    /// These earlier writers had not finished either: PostgreSQL's `xip`.
    pub writers: Vec<Writer>,
}

/// Describes which of its own uncommitted changes a writer sees.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnChanges {
    /// The caller.
    pub writer: Writer,
    /// The command that asks. It sees earlier commands, and not itself.
    pub command: Command,
    /// The commands undone so far.
    pub rolled_back: RolledBackCommands,
    /// The commands that rewind a backfill. Others have ended the rows of their versions, so no side
    /// record of the caller's means one of those.
    pub rewinds: Vec<Command>,
    /// How much of each shard's stream a replica needs before it may answer.
    pub marks: HighWaterMarks,
}

/// The commands that a writer undid by rolling back to savepoints.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RolledBackCommands(Vec<Range<Command>>);

/// What the feed has said of a writer.
#[derive(Clone, Copy, Debug)]
pub enum WriterOutcome<'a> {
    /// The feed has no commit for it. To a reader, running, aborted and crashed are all the same.
    Uncommitted,
    /// It committed at this position, without these commands.
    Committed(Position, &'a RolledBackCommands),
}

impl Snapshot {
    /// The snapshot of every commit up to `position`, and nothing else. Its nonce has yet to be
    /// set.
    pub fn at(position: Position) -> Self {
        Snapshot { position, running: None, own: None, nonce: IncarnationNonce::default() }
    }

    /// Whether a version is visible, given its stamp, those of its side records, and what became
    /// of their writers.
    pub fn sees<'a>(
        &self,
        created: Stamp,
        side_records: impl IntoIterator<Item = Stamp>,
        outcome: impl Fn(Writer) -> WriterOutcome<'a>,
    ) -> bool {
        let counts = |stamp: Stamp| self.counts(stamp, outcome(stamp.writer));
        counts(created) && !side_records.into_iter().any(counts)
    }

    /// Whether this snapshot sees the change that was made under `stamp`.
    pub fn counts(&self, stamp: Stamp, outcome: WriterOutcome<'_>) -> bool {
        // The caller is tested first, because PostgreSQL leaves a transaction out of its own
        // running set.
        match (&self.own, outcome) {
            (Some(own), _) if own.writer == stamp.writer => own.includes(stamp.command),
            (_, WriterOutcome::Committed(position, rolled_back)) => {
                self.includes(stamp.writer, position) && !rolled_back.contains(stamp.command)
            }
            (_, WriterOutcome::Uncommitted) => false,
        }
    }

    /// Whether the commit of `writer`, at `position`, is within this snapshot.
    pub fn includes(&self, writer: Writer, position: Position) -> bool {
        position <= self.position
            && !self.running.as_ref().is_some_and(|running| running.contains(writer))
    }

    /// Whether this snapshot is sure to include every commit that `earlier` does.
    pub fn covers(&self, earlier: &Snapshot) -> bool {
        let no_more_running = match (&self.running, &earlier.running) {
            (Some(now), Some(then)) => {
                now.from >= then.from && now.writers.iter().all(|&writer| then.contains(writer))
            }
            _ => false,
        };
        self.settled() >= earlier.position || (self.position >= earlier.position && no_more_running)
    }

    /// The positions that cleanup must keep for it. With running writers it is not a point.
    pub fn span(&self) -> RangeInclusive<Position> {
        self.settled()..=self.position
    }

    /// The position up to which every commit is included.
    pub fn settled(&self) -> Position {
        self.running.as_ref().map_or(self.position, |running| running.since.min(self.position))
    }
}

impl RunningWriters {
    fn contains(&self, writer: Writer) -> bool {
        writer >= self.from || self.writers.contains(&writer)
    }
}

impl OwnChanges {
    /// Whether the caller sees what its `command` did.
    pub fn includes(&self, command: Command) -> bool {
        command < self.command && !self.rolled_back.contains(command)
    }

    /// A command before which `self` and `other` [include](Self::includes) the same commands, and
    /// have the same rewinds. Returns `None` if they agree on all commands.
    pub fn first_difference(&self, other: &OwnChanges) -> Option<Command> {
        // A list of ranges is a list of the commands at which `contains` changes its answer.
        let [mut ours, mut theirs] = [self, other]
            .map(|own| own.rolled_back.0.iter().flat_map(|range| [range.start, range.end]));
        let in_rolled_back = loop {
            match (ours.next(), theirs.next()) {
                (Some(a), Some(b)) if a == b => {}
                (a, b) => break a.into_iter().chain(b).min(),
            }
        };
        let in_command = (self.command != other.command).then(|| self.command.min(other.command));
        let in_rewinds = (self.rewinds != other.rewinds)
            .then(|| self.rewinds.iter().chain(&other.rewinds).copied().min());
        in_rolled_back.into_iter().chain(in_command).chain(in_rewinds.flatten()).min()
    }
}

impl RolledBackCommands {
    /// Every shard that a transaction has changed gets the whole list.
    pub const MAX_RANGES: usize = 1_000_000;

    /// Fails if the list is too long to be sent to the shards.
    pub fn expect_short(&self) -> Result<()> {
        if self.0.len() > Self::MAX_RANGES {
            return Err(ErrorKind::Overloaded.because(format!(
                "this transaction has rolled back changes to indexed tables in more than {} \
                 separate places; split it into several transactions",
                Self::MAX_RANGES
            )));
        }
        Ok(())
    }

    /// Undoes `commands`, which must extend to the writer's current command.
    pub fn add(&mut self, mut commands: Range<Command>) {
        if commands.is_empty() {
            return;
        }
        while let Some(inner) = self.0.pop_if(|last| last.end >= commands.start) {
            commands = inner.start.min(commands.start)..inner.end.max(commands.end);
        }
        self.0.push(commands);
    }

    /// Undoes one command, and leaves the later ones as they are.
    pub fn insert(&mut self, command: Command) {
        let later = self.0.split_off(self.0.partition_point(|range| range.start <= command));
        self.add(command..Command(command.0 + 1));
        later.into_iter().for_each(|range| self.add(range));
    }

    /// How many separate ranges of commands were undone.
    pub fn range_count(&self) -> usize {
        self.0.len()
    }

    /// Whether `command` was undone.
    pub fn contains(&self, command: Command) -> bool {
        let at = self.0.partition_point(|range| range.end <= command);
        self.0.get(at).is_some_and(|range| range.start <= command)
    }
}

#[cfg(test)]
mod tests;
