//! Mapping a PostgreSQL snapshot to a snapshot of the feed.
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
//! they are mapped, and a replica can compare one with a build's backfill.
//!
//! A commit that waits for a standby can still be invisible when the next incarnation begins. It is
//! then *inherited*: it precedes every snapshot's position, and those that leave it out list it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use snapdex_mvcc::{IncarnationStart, Position, RunningWriters, Snapshot, Writer};
use snapdex_schema::{ErrorKind, Result};

use crate::xid::{PgSnapshot, Xid};

/// Beyond this many, the oldest commits are forgotten, even if an open snapshot may still need
/// them.
const MAX_COMMITS: usize = 8 << 20;

/// This incarnation's commits.
pub struct CommitOrder {
    incarnation_start: IncarnationStart,
    commits: VecDeque<CommitEntry>,
    positions: BTreeMap<Xid, Position>,
    /// The position of the last commit that is not here, or of the incarnation's start.
    start: Position,
    /// The highest id of any commit that is not here.
    highest_forgotten: Xid,
    /// Lower ids that were seen running since, and so are known not to be among those.
    survivors: BTreeSet<Xid>,
    /// Commits of earlier incarnations that were not visible when this one began.
    inherited: BTreeMap<Xid, (Writer, Position)>,
    has_committed: fn(Xid) -> bool,
}

struct CommitEntry {
    position: Position,
    xid: Xid,
    /// The highest id of this commit and all before it.
    highest: Xid,
}

impl CommitOrder {
    /// Begins after the `inherited` commits, and visible ones whose ids go up to `highest`.
    pub fn new(
        incarnation_start: IncarnationStart,
        highest: Xid,
        inherited: BTreeMap<Xid, (Writer, Position)>,
        has_committed: fn(Xid) -> bool,
    ) -> CommitOrder {
        CommitOrder {
            incarnation_start,
            commits: VecDeque::new(),
            positions: BTreeMap::new(),
            start: incarnation_start.nonce.since,
            highest_forgotten: highest,
            survivors: BTreeSet::new(),
            inherited,
            has_committed,
        }
    }

    /// The same, for an incarnation whose record is at `position`, as it is later after a promotion.
    pub fn starting_at(self, position: Position) -> CommitOrder {
        CommitOrder { start: position, ..self }
    }

    /// Adds the feed's next commit.
    pub fn push(&mut self, position: Position, xid: Xid) {
        let highest =
            self.commits.back().map_or(self.highest_forgotten, |last| last.highest).max(xid);
        self.commits.push_back(CommitEntry { position, xid, highest });
        self.positions.insert(xid, position);
    }

    /// Whether this transaction's commit has been pushed, and is still remembered.
    pub fn has(&self, xid: Xid) -> bool {
        self.positions.contains_key(&xid)
    }

    /// Notes that `xid` has committed with no record in the feed, and so is not a forgotten commit.
    pub fn note_commit(&mut self, xid: Xid) {
        if xid <= self.highest_forgotten {
            self.survivors.insert(xid);
        }
    }

    /// The snapshot that includes just the commits that `pg_snapshot` does. All commits that the
    /// later snapshot `latest` includes must have been pushed.
    pub fn to_feed_snapshot(
        &self,
        pg_snapshot: &PgSnapshot,
        latest: &PgSnapshot,
    ) -> Result<Snapshot> {
        // A commit that the snapshot leaves out must still be known, or we could not exclude it.
        let may_be_forgotten = |&xid: &Xid| {
            xid <= self.highest_forgotten
                && latest.includes(xid)
                && !self.positions.contains_key(&xid)
                && !self.inherited.contains_key(&xid)
                && !self.survivors.contains(&xid)
                && (self.has_committed)(xid)
        };
        if pg_snapshot.xmax <= self.highest_forgotten
            || pg_snapshot.running.iter().any(may_be_forgotten)
        {
            return Err(ErrorKind::SnapshotClosed.because(
                "this snapshot is too old: it is from before the Snapdex relay or a standby's worker \
                 started, or millions of commits have followed it; begin the transaction again",
            ));
        }
        let last_included =
            self.commits.iter().rposition(|commit| pg_snapshot.includes(commit.xid));
        let position = self.before(last_included.map_or(0, |last| last + 1));
        // If the snapshot leaves out a commit before `position`, it is not a prefix of the feed.
        // The replicas then need its running transactions to judge the commits after `since`.
        let since = self.settled(pg_snapshot);
        let matters = |xid: &&Xid| self.positions.get(xid).is_some_and(|at| *at <= position);
        let running = (since < position).then(|| RunningWriters {
            since,
            from: self.writer(pg_snapshot.xmax),
            writers: pg_snapshot
                .running
                .iter()
                .filter(matters)
                .map(|&xid| self.writer(xid))
                .chain(self.left_out(pg_snapshot).map(|(writer, _)| writer))
                .collect(),
        });
        Ok(Snapshot { position, running, own: None, nonce: self.incarnation_start.nonce })
    }

    /// The same for a build's backfill. It lists even those running writers that have yet to
    /// commit, so that a replica can tell that a later snapshot which leaves them out too covers
    /// it.
    pub fn backfill_snapshot(
        &self,
        pg_snapshot: &PgSnapshot,
        latest: &PgSnapshot,
    ) -> Result<Snapshot> {
        let mut backfill = self.to_feed_snapshot(pg_snapshot, latest)?;
        if let Some(running) = &mut backfill.running {
            let own = pg_snapshot.running.iter().map(|&xid| self.writer(xid));
            running.writers = own.chain(self.left_out(pg_snapshot).map(|(it, _)| it)).collect();
        }
        Ok(backfill)
    }

    /// The position of the last commit before any that `pg_snapshot` leaves out.
    pub fn settled(&self, pg_snapshot: &PgSnapshot) -> Position {
        let running = pg_snapshot.running.iter().filter_map(|xid| self.positions.get(xid));
        running
            .map(|&at| self.before(self.commits.partition_point(|commit| commit.position < at)))
            .chain(self.left_out(pg_snapshot).map(|(_, at)| Position(at.0 - 1)))
            .fold(self.before_any_from(pg_snapshot.xmax), Position::min)
    }

    /// The position of the last commit before any whose id is `xid` or higher.
    pub fn before_any_from(&self, xid: Xid) -> Position {
        let own = self.before(self.commits.partition_point(|commit| commit.highest < xid));
        self.inherited.range(xid..).map(|(_, (_, at))| Position(at.0 - 1)).fold(own, Position::min)
    }

    /// The same, once there is such a commit, so that the answer is final.
    pub fn before_first_from(&self, xid: Xid) -> Option<Position> {
        self.commits
            .back()
            .is_some_and(|last| last.highest >= xid)
            .then(|| self.before_any_from(xid))
    }

    /// Forgets what every snapshot includes, given that none has an `xmin` before this.
    pub fn forget(&mut self, xmin: Xid, latest: &PgSnapshot) {
        loop {
            let is_full = self.commits.len() > MAX_COMMITS;
            let should_remove = |first: &mut CommitEntry| {
                first.xid < xmin || (is_full && latest.includes(first.xid))
            };
            let Some(first) = self.commits.pop_front_if(should_remove) else { break };
            self.positions.remove(&first.xid);
            self.survivors.remove(&first.xid);
            self.start = first.position;
            self.highest_forgotten = self.highest_forgotten.max(first.highest);
        }
        let visible = self.inherited.extract_if(..xmin, |_, _| true).map(|(xid, _)| xid);
        self.highest_forgotten = visible.fold(self.highest_forgotten, Xid::max);
        self.survivors.retain(|xid| *xid >= xmin);
        self.survivors.extend(latest.running.iter().filter(|xid| **xid <= self.highest_forgotten));
        self.commits.shrink_to(4 * self.commits.len().max(1024));
    }

    /// The inherited commits that `pg_snapshot` does not include.
    fn left_out(&self, pg_snapshot: &PgSnapshot) -> impl Iterator<Item = (Writer, Position)> {
        self.inherited.iter().filter(|(xid, _)| !pg_snapshot.includes(**xid)).map(|(_, it)| *it)
    }

    fn writer(&self, xid: Xid) -> Writer {
        Writer { incarnation: self.incarnation_start.incarnation, id: xid.0 }
    }

    /// The position of the commit before the one at this index in `commits`.
    fn before(&self, to_feed_snapshot: usize) -> Position {
        to_feed_snapshot
            .checked_sub(1)
            .map_or(self.start, |previous| self.commits[previous].position)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Transactions begin, log their commits, become visible and take snapshots in any order,
        /// and the relay restarts.
        #[test]
        fn a_placed_snapshot_includes_the_commits_that_postgresql_shows_it(
            steps in prop::collection::vec((0..8_u8, any::<prop::sample::Index>()), 0..120),
        ) {
            let mut commit_order = CommitOrder::new(IncarnationStart::default(), Xid(0), BTreeMap::new(), |_| true);
            let mut next = 1;
            let mut xmax = Xid(1);
            let mut head = Position(0);
            let mut running = BTreeSet::<Xid>::new();
            let mut log = BTreeMap::new();
            let (mut open, mut backfills): (Vec<PgSnapshot>, Vec<Snapshot>) = Default::default();
            for (step, pick) in steps {
                let chosen = running.iter().nth(pick.index(running.len().max(1))).copied();
                match (step, chosen) {
                    (0 | 1, _) => (_, next) = (running.insert(Xid(next)), next + 1),
                    (2 | 3, Some(xid)) if !log.contains_key(&xid) => {
                        head.0 += 1 + u64::from(step - 2);
                        commit_order.push(head, xid);
                        log.insert(xid, (commit_order.writer(xid), head));
                    }
                    (2..=4, Some(xid)) => {
                        running.remove(&xid);
                        xmax = xmax.max(Xid(xid.0 + 1));
                    }
                    (5, _) if !open.is_empty() => _ = open.remove(pick.index(open.len())),
                    (7, _) => {
                        head.0 += 1;
                        let mut start = commit_order.incarnation_start;
                        start.incarnation = start.incarnation.next(0);
                        start.nonce.since = head;
                        let (unseen, visible): (BTreeMap<_, _>, BTreeMap<_, _>) =
                            log.clone().into_iter().partition(|(xid, _)| running.contains(xid));
                        let highest = visible.into_keys().max().unwrap_or_default();
                        commit_order = CommitOrder::new(start, highest, unseen, |_| true);
                        open.clear();
                        backfills.clear();
                    }
                    _ => {}
                }
                let listed: Vec<_> = running.range(..xmax).copied().collect();
                let xmin = *listed.first().unwrap_or(&xmax);
                let latest = PgSnapshot { xmin, xmax, running: listed };
                open.extend((step == 6).then(|| latest.clone()));
                commit_order.forget(open.iter().fold(xmin, |xmin, it| xmin.min(it.xmin)), &latest);

                backfills.push(commit_order.backfill_snapshot(&latest, &latest).unwrap());
                let newest = commit_order.to_feed_snapshot(&latest, &latest).unwrap();
                prop_assert!(backfills.iter().all(|backfill| newest.covers(backfill)));
                for pg_snapshot in open.iter().chain([&latest]) {
                    let feed_snapshot = commit_order.to_feed_snapshot(pg_snapshot, &latest).unwrap();
                    prop_assert!(commit_order.before_any_from(pg_snapshot.xmin) <= feed_snapshot.settled());
                    for (&xid, &(writer, position)) in &log {
                        prop_assert_eq!(feed_snapshot.includes(writer, position), pg_snapshot.includes(xid));
                        prop_assert!(pg_snapshot.includes(xid) || position > feed_snapshot.settled());
                    }
                }
            }
        }
    }

    #[test]
    fn a_snapshot_that_may_leave_out_a_forgotten_commit_is_refused() {
        let mut commit_order =
            CommitOrder::new(IncarnationStart::default(), Xid(10), BTreeMap::new(), |xid| {
                xid != Xid(9)
            });
        let at = |xmax, running: &[u64]| PgSnapshot {
            xmin: Xid(1),
            xmax: Xid(xmax),
            running: running.iter().copied().map(Xid).collect(),
        };
        // 6 was running then, and has since committed without changing an index. 9 aborted.
        commit_order.forget(Xid(1), &at(11, &[6, 7]));
        let is_placed =
            |pg_snapshot| commit_order.to_feed_snapshot(&pg_snapshot, &at(20, &[7])).is_ok();
        assert!(is_placed(at(11, &[6, 7, 9])) && is_placed(at(15, &[12])));
        assert!(!is_placed(at(10, &[])) && !is_placed(at(11, &[8])));
    }
}
