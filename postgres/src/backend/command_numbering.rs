//! Numbering a writer's commands, so that the shards can tell which of its own changes a snapshot
//! sees.
//!
//! PostgreSQL's command ids cannot be used directly. An id is reused after its command fails, and
//! an outer statement continues under its id after inner statements have used higher ones. So we
//! begin a new command whenever the id or the subtransaction changes:
//!
//! ```text
//!   PostgreSQL's   0    1    0    2 ✗   2      an INSERT that calls a function; a failure; another
//!   ours           0    1    2    3 ✗   4
//! ```
//!
//! A rollback then undoes a suffix of our commands, and a snapshot sees a prefix with some holes.

use std::ops::Range;

use snapdex_mvcc::{Command, RolledBackCommands};

use crate::pg::CommandId;
use crate::pg::transaction::Subtransaction;

/// One transaction's commands, in the order of their changes.
#[derive(Default)]
pub struct CommandNumbering {
    runs: Vec<CommandRange>,
    /// Whether more changes may be added to the last run.
    is_open: bool,
    /// The rolled-back commands, as sorted and disjoint ranges.
    undone: Vec<Range<u32>>,
    /// The ranges of `undone` in which a change was sent. The shards need only these.
    undone_changes: Vec<Range<u32>>,
    /// The last command that sent a change.
    last_sent: Option<Command>,
    /// The commands that rewind a backfill. Searches see them, and the commit leaves them out.
    rewinds: Vec<Command>,
}

struct CommandRange {
    cid: CommandId,
    /// The highest command id of this run and all earlier runs.
    highest: CommandId,
    subtransaction: Subtransaction,
}

impl CommandNumbering {
    /// The command for a change that is sent now.
    pub fn stamp(&mut self, cid: CommandId, subtransaction: Subtransaction) -> Command {
        let command = self.number(cid, subtransaction);
        self.last_sent = Some(command);
        command
    }

    /// A command for changes that are sent now, and are never to be committed. No other change
    /// gets it.
    pub fn stamp_rewind(&mut self, cid: CommandId, subtransaction: Subtransaction) -> Command {
        self.is_open = false;
        let command = self.stamp(cid, subtransaction);
        self.is_open = false;
        self.rewinds.push(command);
        command
    }

    /// The command for something that is done now, and may send nothing.
    pub fn number(&mut self, cid: CommandId, subtransaction: Subtransaction) -> Command {
        let last = self.runs.last();
        if !(self.is_open
            && last.is_some_and(|run| (run.cid, run.subtransaction) == (cid, subtransaction)))
        {
            let highest = last.map_or(cid, |run| run.highest.max(cid));
            self.runs.push(CommandRange { cid, highest, subtransaction });
            self.is_open = true;
        }
        Command(self.runs.len() as u32 - 1)
    }

    /// Undoes what was done in a subtransaction or any within it. Returns the first such command.
    pub fn roll_back(&mut self, subtransaction: Subtransaction) -> Command {
        let inside = self.runs.iter().rev().take_while(|run| run.subtransaction >= subtransaction);
        let range = (self.runs.len() - inside.count()) as u32..self.runs.len() as u32;
        while self.undone.pop_if(|inner| inner.start >= range.start).is_some() {}
        self.undone.extend(Some(range.clone()).filter(|range| !range.is_empty()));
        if self.has_sent_since(Command(range.start)) {
            while self.undone_changes.pop_if(|inner| inner.start >= range.start).is_some() {}
            self.undone_changes.push(range.clone());
        }
        Command(range.start)
    }

    /// Whether `first` or a later command has sent a change.
    pub fn has_sent_since(&self, first: Command) -> bool {
        self.last_sent >= Some(first)
    }

    /// The commands that the commit leaves out.
    pub fn rolled_back(&self) -> RolledBackCommands {
        let rewinds = self.rewinds.iter().map(|command| command.0..command.0 + 1);
        gather(self.undone_changes.iter().cloned().chain(rewinds).collect())
    }

    /// What a snapshot at `cid` sees now: all commands before the returned one, except the returned
    /// ranges. Later changes get new commands, so the snapshot never sees them.
    pub fn seen_by(&mut self, cid: CommandId) -> (Command, RolledBackCommands) {
        self.is_open = false;
        let end = self.end_for(cid);
        let all_seen = self.runs[..end].partition_point(|run| run.highest < cid);
        let later = (all_seen..end).filter(|&at| self.runs[at].cid >= cid);
        let hidden =
            later.map(|at| at as u32..at as u32 + 1).chain(self.undone_changes.iter().cloned());
        (Command(end as u32), gather(hidden.collect()))
    }

    /// The index just after the last command that a snapshot at `cid` sees. Commands that were
    /// already rolled back are skipped, because any rollback to before this index closes the
    /// snapshot's token.
    fn end_for(&self, cid: CommandId) -> usize {
        let mut end = self.runs.len();
        for undone in self.undone.iter().rev().chain([&(0..0)]) {
            let kept = &self.runs[undone.end as usize..end];
            match kept.iter().rposition(|run| run.cid < cid) {
                Some(last) => return undone.end as usize + last + 1,
                None => end = undone.start as usize,
            }
        }
        0
    }
}

fn gather(mut ranges: Vec<Range<u32>>) -> RolledBackCommands {
    ranges.sort_by_key(|range| range.start);
    let mut all = RolledBackCommands::default();
    ranges.into_iter().for_each(|range| all.add(Command(range.start)..Command(range.end)));
    all
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn too_many_undone_changes_are_refused() {
        let mut commands = CommandNumbering::default();
        for n in 0..=RolledBackCommands::MAX_RANGES as u32 {
            commands.stamp(CommandId(n), Subtransaction(1));
            commands.stamp(CommandId(n), Subtransaction(n + 2));
            commands.roll_back(Subtransaction(n + 2));
        }
        assert!(commands.rolled_back().expect_short().is_err());
    }

    proptest! {
        /// Against PostgreSQL's rule, for any order of numbers, savepoints and searches.
        #[test]
        fn a_snapshot_sees_the_changes_that_postgresql_would_show_it(
            steps in prop::collection::vec((0..7_u8, 0..6_u32), 0..60),
        ) {
            let mut commands = CommandNumbering::default();
            let mut open = vec![(1, 0)];
            let mut last = 1;
            let mut changes: Vec<(Command, u32, bool)> = Vec::new();
            for (step, cid) in steps {
                match step {
                    0 => {
                        last += 1;
                        open.push((last, changes.len()));
                    }
                    1 if open.len() > 1 => _ = open.pop(),
                    2 if open.len() > 1 => {
                        let (subtransaction, first) = open.pop().unwrap();
                        commands.roll_back(Subtransaction(subtransaction));
                        changes[first..].iter_mut().for_each(|change| change.2 = true);
                    }
                    3 => {
                        let (end, hidden) = commands.seen_by(CommandId(cid));
                        prop_assert!(end.0 == 0 || !hidden.contains(Command(end.0 - 1)));
                        for &(command, made_by, is_undone) in &changes {
                            let is_seen = command < end && !hidden.contains(command);
                            prop_assert_eq!(is_seen, made_by < cid && !is_undone);
                            prop_assert_eq!(commands.rolled_back().contains(command), is_undone);
                        }
                    }
                    4 => _ = commands.number(CommandId(0), Subtransaction(open.last().unwrap().0)),
                    _ => {
                        let within = Subtransaction(open.last().unwrap().0);
                        changes.push((commands.stamp(CommandId(cid), within), cid, false));
                    }
                }
            }
        }
    }
}
