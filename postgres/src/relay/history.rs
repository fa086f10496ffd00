//! From a snapshot of PostgreSQL's to a place in the feed.
//!
//! The feed has commits in the order of the WAL, but they become visible in another order, so a
//! snapshot need not include a prefix of it:
//!
//! ```text
//!   commits    ■ ■ ■ ■ □ ■ □ ■ □ □ □        ■ included
//!                     ╰───────╯
//!                   since   position        between the two, transaction ids decide
//! ```
//!
//! Most snapshots are a prefix all the same, and are then as cheap as the stand-in's. Commits are
//! remembered until every snapshot includes them.
//!
//! A snapshot's position is always that of a commit, or of the incarnation's start, and never that
//! of a later horizon. Snapshots that include the same commits thus get the same position whenever
//! they are placed, and a replica can compare one with a build's base.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use snapdex_mvcc::{IncarnationStart, Position, RunningWriters, Snapshot, Writer};
use snapdex_schema::{ErrorKind, Result};

use crate::xid::{PgSnapshot, Xid};

/// Beyond so many, the oldest are forgotten even if a snapshot is still to be placed among them.
const MAX_COMMITS: usize = 8 << 20;

/// This incarnation's commits.
pub struct History {
    incarnation_start: IncarnationStart,
    commits: VecDeque<Committed>,
    positions: BTreeMap<Xid, Position>,
    /// The position of the last commit that is not here, or of the incarnation's start.
    start: Position,
    /// The highest id of any commit that is not here.
    highest_forgotten: Xid,
    /// Lower ids that were seen running since, and so are known not to be among those.
    survivors: BTreeSet<Xid>,
    has_committed: fn(Xid) -> bool,
}

struct Committed {
    position: Position,
    xid: Xid,
    /// The highest id of this commit and all before it.
    highest: Xid,
}

impl History {
    /// Begins after commits whose ids go up to `highest`.
    pub fn new(
        incarnation_start: IncarnationStart,
        highest: Xid,
        has_committed: fn(Xid) -> bool,
    ) -> History {
        History {
            incarnation_start,
            commits: VecDeque::new(),
            positions: BTreeMap::new(),
            start: incarnation_start.nonce.since,
            highest_forgotten: highest,
            survivors: BTreeSet::new(),
            has_committed,
        }
    }

    pub fn push(&mut self, position: Position, xid: Xid) {
        let highest =
            self.commits.back().map_or(self.highest_forgotten, |last| last.highest).max(xid);
        self.commits.push_back(Committed { position, xid, highest });
        self.positions.insert(xid, position);
    }

    /// The snapshot that includes just the commits that `seen` does. All commits that the later
    /// snapshot `present` includes must have been pushed.
    pub fn place(&self, seen: &PgSnapshot, present: &PgSnapshot) -> Result<Snapshot> {
        let may_be_forgotten = |&xid: &Xid| {
            xid <= self.highest_forgotten
                && present.includes(xid)
                && !self.positions.contains_key(&xid)
                && !self.survivors.contains(&xid)
                && (self.has_committed)(xid)
        };
        if seen.xmax <= self.highest_forgotten || seen.running.iter().any(may_be_forgotten) {
            return Err(ErrorKind::SnapshotClosed.because(
                "this snapshot is too old: it is from before the Snapdex relay started, or \
                 millions of commits have followed it; begin the transaction again",
            ));
        }
        let last_included = self.commits.iter().rposition(|commit| seen.includes(commit.xid));
        let position = self.before(last_included.map_or(0, |last| last + 1));
        let since = self.settled(seen);
        let matters = |xid: &&Xid| self.positions.get(xid).is_some_and(|at| *at <= position);
        let running = (since < position).then(|| RunningWriters {
            since,
            from: self.writer(seen.xmax),
            writers: seen.running.iter().filter(matters).map(|&xid| self.writer(xid)).collect(),
        });
        Ok(Snapshot { position, running, own: None, nonce: self.incarnation_start.nonce })
    }

    /// The same for a build's base. It lists even those running writers that have yet to commit,
    /// so that a replica can tell that a later snapshot which leaves them out too covers it.
    pub fn place_base(&self, seen: &PgSnapshot, present: &PgSnapshot) -> Result<Snapshot> {
        let mut base = self.place(seen, present)?;
        if let Some(running) = &mut base.running {
            running.writers = seen.running.iter().map(|&xid| self.writer(xid)).collect();
        }
        Ok(base)
    }

    /// The position of the last commit before any that `seen` leaves out.
    pub fn settled(&self, seen: &PgSnapshot) -> Position {
        let running = seen.running.iter().filter_map(|xid| self.positions.get(xid));
        running
            .map(|&at| self.before(self.commits.partition_point(|commit| commit.position < at)))
            .fold(self.before_any_from(seen.xmax), Position::min)
    }

    /// The position of the last commit before any whose id is `xid` or higher.
    pub fn before_any_from(&self, xid: Xid) -> Position {
        self.before(self.commits.partition_point(|commit| commit.highest < xid))
    }

    /// Forgets what every snapshot includes, given that none has an `xmin` before this.
    pub fn forget(&mut self, xmin: Xid, present: &PgSnapshot) {
        loop {
            let is_full = self.commits.len() > MAX_COMMITS;
            let goes = |first: &mut Committed| {
                first.xid < xmin || (is_full && present.includes(first.xid))
            };
            let Some(first) = self.commits.pop_front_if(goes) else { break };
            self.positions.remove(&first.xid);
            self.survivors.remove(&first.xid);
            self.start = first.position;
            self.highest_forgotten = first.highest;
        }
        self.survivors.retain(|xid| *xid >= xmin);
        self.survivors.extend(present.running.iter().filter(|xid| **xid <= self.highest_forgotten));
        self.commits.shrink_to(4 * self.commits.len().max(1024));
    }

    fn writer(&self, xid: Xid) -> Writer {
        Writer { incarnation: self.incarnation_start.incarnation, id: xid.0 }
    }

    /// The position of the commit before the one at this place in `commits`.
    fn before(&self, place: usize) -> Position {
        place.checked_sub(1).map_or(self.start, |previous| self.commits[previous].position)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Transactions begin, log their commits, become visible and take snapshots in any order.
        #[test]
        fn a_placed_snapshot_includes_the_commits_that_postgresql_shows_it(
            steps in prop::collection::vec((0..7_u8, any::<prop::sample::Index>()), 0..120),
        ) {
            let mut history = History::new(IncarnationStart::default(), Xid(0), |_| true);
            let mut next = 1;
            let mut xmax = Xid(1);
            let mut head = Position(0);
            let mut running = BTreeSet::<Xid>::new();
            let mut log = BTreeMap::new();
            let (mut open, mut bases): (Vec<PgSnapshot>, Vec<Snapshot>) = Default::default();
            for (step, pick) in steps {
                let chosen = running.iter().nth(pick.index(running.len().max(1))).copied();
                match (step, chosen) {
                    (0 | 1, _) => (_, next) = (running.insert(Xid(next)), next + 1),
                    (2 | 3, Some(xid)) if !log.contains_key(&xid) => {
                        head.0 += 1 + u64::from(step - 2);
                        history.push(head, xid);
                        log.insert(xid, head);
                    }
                    (2..=4, Some(xid)) => {
                        running.remove(&xid);
                        xmax = xmax.max(Xid(xid.0 + 1));
                    }
                    (5, _) if !open.is_empty() => _ = open.remove(pick.index(open.len())),
                    _ => {}
                }
                let listed: Vec<_> = running.range(..xmax).copied().collect();
                let xmin = *listed.first().unwrap_or(&xmax);
                let present = PgSnapshot { xmin, xmax, running: listed };
                open.extend((step == 6).then(|| present.clone()));
                history.forget(open.iter().fold(xmin, |xmin, it| xmin.min(it.xmin)), &present);

                bases.push(history.place_base(&present, &present).unwrap());
                let latest = history.place(&present, &present).unwrap();
                prop_assert!(bases.iter().all(|base| latest.covers(base)));
                for seen in open.iter().chain([&present]) {
                    let placed = history.place(seen, &present).unwrap();
                    prop_assert!(history.before_any_from(seen.xmin) <= placed.settled());
                    for (&xid, &position) in &log {
                        let writer = Writer { incarnation: Default::default(), id: xid.0 };
                        prop_assert_eq!(placed.includes(writer, position), seen.includes(xid));
                        prop_assert!(seen.includes(xid) || position > placed.settled());
                    }
                }
            }
        }
    }

    #[test]
    fn a_snapshot_that_may_leave_out_a_forgotten_commit_is_refused() {
        let mut history = History::new(IncarnationStart::default(), Xid(10), |xid| xid != Xid(9));
        let at = |xmax, running: &[u64]| PgSnapshot {
            xmin: Xid(1),
            xmax: Xid(xmax),
            running: running.iter().copied().map(Xid).collect(),
        };
        // 6 was running then, and has since committed without changing an index. 9 aborted.
        history.forget(Xid(1), &at(11, &[6, 7]));
        let is_placed = |seen| history.place(&seen, &at(20, &[7])).is_ok();
        assert!(is_placed(at(11, &[6, 7, 9])) && is_placed(at(15, &[12])));
        assert!(!is_placed(at(10, &[])) && !is_placed(at(11, &[8])));
    }
}
