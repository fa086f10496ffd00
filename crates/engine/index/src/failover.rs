//! Undoes the commits that a failover has lost.
//!
//! The database keeps the horizon behind its standbys, so the undo logs still have every commit after a
//! promoted standby's [`Fork`], and the parts have every version that those commits ended. Undoing them
//! gives the view that a snapshot at the fork would get. Each replica does that by itself, at a cost that
//! follows the number of lost commits.
//!
//! No file is rewritten. The manifest lists the forks, and records at the positions that they skip are
//! undone or left out when a part is loaded.

use std::sync::Arc;

use snapdex_mvcc::{Fork, LostCommits, Snapshot, Writer};

use crate::pending_feed_events::PendingFeedEventQueue;
use crate::state::{ReplicaLifecyclePhase, ReplicaState};

impl ReplicaState {
    /// Goes back to `fork` if it has received more, or fails if it cannot. The caller must then give it
    /// the promotion's record. Returns whether any part has changed.
    pub(crate) fn follow_fork(&mut self, fork: Fork, outcomes: &mut PendingFeedEventQueue) -> bool {
        let mut lost = LostCommits { incarnation: fork.incarnation, ..LostCommits::default() };
        let mut has_changed = false;
        if fork.skips(outcomes.received()) {
            let records =
                self.part_states.iter().flat_map(|it| it.undo_log.after(fork.at.position));
            lost.undone.extend(records.map(|record| record.writer.id));
            has_changed = self.position > fork.at.position;
            lost.undone.extend(outcomes.truncate(fork.at.position).map(|writer| writer.id));
            let outcome = self.go_back_to(fork).map_err(String::from);
            lost.failure = outcome.clone().err();
            self.fail_on(outcome);
        }
        self.lost_commits = Some(Arc::new(lost));
        has_changed
    }

    /// What the last failover cost, once the replica has all that the old primary sent it. It is not
    /// saved.
    pub fn lost_commits(&self) -> Option<Arc<LostCommits>> {
        let reached = self.progress.incarnation.min(self.progress.streams.newest().0);
        self.lost_commits.clone().filter(|it| it.incarnation <= reached || it.failure.is_some())
    }

    /// The same, although more may yet turn out to be in doubt.
    pub fn lost_commits_so_far(&self) -> Option<Arc<LostCommits>> {
        self.lost_commits.clone()
    }

    /// Records whether a writer that will get no outcome from the feed may have committed all the same.
    pub(crate) fn note_doubt(&mut self, writer: Writer, is_in_doubt: bool) {
        if let Some(lost) = self.lost_commits.as_mut()
            && writer.incarnation < lost.incarnation
        {
            let in_doubt = &mut Arc::make_mut(lost).in_doubt;
            _ = if is_in_doubt { in_doubt.insert(writer.id) } else { in_doubt.remove(&writer.id) };
        }
    }

    fn go_back_to(&mut self, fork: Fork) -> Result<(), &'static str> {
        let snapshot = Snapshot::at(fork.at.position);
        if !self.progress.incarnations.shares(fork.at.nonce, fork.at.position) {
            return Err("the index had followed another promoted standby, which had fewer commits");
        }
        if !self.progress.horizon.keeps(&snapshot) {
            return Err("the standby was so far behind that cleanup had removed rows which it has");
        }
        if matches!(&self.progress.phase, ReplicaLifecyclePhase::Ready { backfill } if !snapshot.covers(backfill))
        {
            return Err("the index was built from commits that the standby lacks");
        }
        self.progress.incarnations.go_back_to(fork.at.nonce);
        if self.position > fork.at.position {
            for part_state in self.all_parts_mut() {
                Arc::make_mut(part_state).undo_after(fork.at.position);
            }
            self.overlays = Default::default();
            self.position = fork.at.position;
            self.progress.forks = self.progress.forks.iter().copied().chain([fork]).collect();
        }
        Ok(())
    }
}
