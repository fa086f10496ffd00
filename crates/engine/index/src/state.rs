//! The state of a replica that searches read, and the proof that it is caught up with a snapshot.
//!
//! A replica, leader or not, may answer once it can prove that it has everything that the snapshot
//! includes. The proof uses no clock. It has five steps, which [`ReplicaState::proves`] checks in
//! this order, and which `docs/visibility.md` refers to by the same numbers:
//!
//! 1. The backfill is complete, and the snapshot includes all of it.
//! 2. The feed that the replica has followed is that of the snapshot's history.
//! 3. The horizon keeps the snapshot, so cleanup has removed nothing that it sees.
//! 4. The stream has reached the caller's own mark, and the caller's changes are still unresolved.
//! 5. Every record of the feed up to the snapshot's position has been applied. A commit is applied
//!    only after the stream has reached its mark, so this covers the committed changes too.
//!
//! A state is immutable, so what was proved about it stays true for as long as a search holds it.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{
    FeedBatch, FeedCursor, Fork, Horizon, Incarnation, LostCommits, OwnChanges, Position, Serial,
    ShardId, Snapshot, Writer,
};
use snapdex_planted_bugs::Bug;
use snapdex_runtime::memory::MemoryBudget;
use snapdex_segment::{Part, Segment, View, are_intact};

use crate::assembly::{DocumentOverlays, OversizedDocuments};
use crate::error::CatchUpError;
use crate::incarnation_chain::IncarnationChain;
use crate::merge_policy::{ReplicaSizeThresholds, VersionKind};
use crate::own_changes::OverlayCache;
use crate::part_state::{PartSet, PartWithVisibility};
use crate::searcher::{Searcher, SnapshotViews};
use crate::stream_progress::StreamProgress;

/// The failure reason for a replica whose history differs from the database's.
pub(crate) const RESTORED: &str = "the database has gone back to an older copy of itself";

/// Overlaying more of a writer's own changes than this can take longer than a search's turn on a core.
const MAX_QUICK_OWN_CHANGES: usize = 20_000;

/// All that a search needs of a replica. A clone costs a reference count for each part.
#[derive(Clone)]
pub struct ReplicaState {
    pub(crate) shard: ShardId,
    pub(crate) limits: ReplicaSizeThresholds,
    pub(crate) progress: ReplicaProgress,
    /// Every record of the feed up to here has been applied.
    pub(crate) position: Position,
    /// Segments, any tails that are being sealed, and the tail.
    pub(crate) part_states: Vec<Arc<PartWithVisibility>>,
    pub(crate) overlays: OverlayCache,
    /// In an index of a view, the parts that hold its documents, in the same order.
    pub(crate) assembled_parts: Vec<Arc<PartWithVisibility>>,
    /// Only an index of a view has these.
    pub(crate) document_overlays: Option<Arc<DocumentOverlays>>,
    pub(crate) lost_commits: Option<Arc<LostCommits>>,
    /// The writers that it has forgotten before their aborts came in the stream. It takes no more of
    /// their changes, or a search would take those for all.
    pub(crate) aborted_early: imbl::OrdSet<Writer>,
}

/// How far the stream and the feed have been applied to the shard as a whole.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReplicaProgress {
    pub phase: ReplicaLifecyclePhase,
    pub streams: StreamProgress,
    /// The last incarnation that the feed announced. Unresolved writers of earlier ones are gone.
    pub incarnation: Incarnation,
    /// The history of the feed that has been received, which may be more than has been applied.
    pub incarnations: IncarnationChain,
    /// The snapshots that can still be answered.
    pub horizon: Arc<Horizon>,
    /// The forks to which it has gone back. Its files may still have the commits that they skip.
    pub forks: Arc<[Fork]>,
    /// In an index of a view, the documents that the parts lack.
    pub oversized: OversizedDocuments,
}

impl ReplicaProgress {
    /// The progress of an empty replica that wants the feed from after `start`.
    pub fn new(start: FeedCursor) -> Self {
        ReplicaProgress {
            phase: ReplicaLifecyclePhase::Building,
            streams: StreamProgress::default(),
            incarnation: Incarnation::default(),
            incarnations: IncarnationChain::starting_with(start.nonce),
            horizon: Arc::default(),
            forks: Arc::default(),
            oversized: OversizedDocuments::default(),
        }
    }

    pub fn is_building(&self) -> bool {
        matches!(self.phase, ReplicaLifecyclePhase::Building)
    }
}

/// The stages of a replica's life, in order.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ReplicaLifecyclePhase {
    /// Backfill rows are arriving. Feed events wait, since they may end rows that have yet to come.
    Building,
    /// The backfill is complete. It holds the rows that this snapshot saw.
    Ready { backfill: Arc<Snapshot> },
    /// The database sent something impossible. Refusing to answer is all that is still safe.
    Failed { reason: Arc<str> },
}

/// A replica's statistics, for operators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStats {
    /// How far the feed has been applied.
    pub position: Position,
    /// Whether the backfill is complete, and the replica has not failed.
    pub ready: bool,
    /// Versions that are visible at `position`. In an index of a view, only its documents count.
    pub live_versions: u64,
    /// Versions that have ended or will never begin, and still take space.
    pub dead_versions: u64,
    /// Those of the dead that a kept snapshot may see.
    pub pinned_versions: u64,
    /// The rest of the dead, which the next rewrite of their part may drop.
    pub removable_versions: u64,
    /// Versions of unresolved writers.
    pub unresolved_versions: u64,
    /// Side records of unresolved writers. A commit turns its side records into history.
    pub side_records: u64,
    /// Committed side records whose version is gone. Anything but 0 is a bug.
    pub orphaned_side_records: u64,
    /// Every snapshot from here on is kept.
    pub horizon: Position,
    /// Writers that have changes here, and no outcome yet.
    pub unresolved_writers: u64,
    /// Sealed parts.
    pub segments: u64,
    /// Those of them that hold only dead versions, and that fresh searches skip.
    pub history_segments: u64,
    /// The size of all segments' files.
    pub disk_bytes: u64,
}

impl ReplicaState {
    /// Whether this state holds everything that `snapshot` includes.
    pub fn proves(&self, snapshot: &Snapshot) -> Result<(), CatchUpError> {
        // Step 1: the backfill.
        match &self.progress.phase {
            ReplicaLifecyclePhase::Building => return Err(CatchUpError::Behind),
            ReplicaLifecyclePhase::Failed { reason } => {
                return Err(CatchUpError::Failed(reason.clone()));
            }
            ReplicaLifecyclePhase::Ready { backfill } if !snapshot.covers(backfill) => {
                return Err(CatchUpError::Closed);
            }
            ReplicaLifecyclePhase::Ready { .. } => {}
        }
        // Step 2: the chain of incarnations.
        self.proves_history(snapshot)?;
        // Step 3: the horizon.
        if !self.progress.horizon.keeps(snapshot) {
            return Err(CatchUpError::Closed);
        }
        // Step 4: the caller's own changes.
        if let Some((own, mark)) = self.own(snapshot) {
            self.proves_own(own.writer, mark)?;
        }
        // Step 5: the feed.
        if self.position < snapshot.position && !Bug::ProofSkipped.is_planted() {
            return Err(CatchUpError::Behind);
        }
        Ok(())
    }

    /// Exactly the versions that `snapshot` sees, if that can be proved. Parts in which it sees
    /// none are left out.
    pub fn views(&self, snapshot: &Snapshot) -> Result<Vec<View>, CatchUpError> {
        let SnapshotViews { views, oversized } =
            self.views_within(snapshot, &MemoryBudget::new(usize::MAX))?;
        oversized.map_or(Ok(views), |it| Err(CatchUpError::OversizedDocument(it.first_id)))
    }

    /// The same for a search that shares its node's memory and cores with others.
    pub fn views_within(
        &self,
        snapshot: &Snapshot,
        searcher: &dyn Searcher,
    ) -> Result<SnapshotViews, CatchUpError> {
        self.proves(snapshot)?;
        let mut seen = match &self.document_overlays {
            Some(overlays) => overlays.views(self, snapshot, searcher)?,
            None => {
                SnapshotViews { views: self.streamed_views(snapshot, searcher)?, oversized: None }
            }
        };
        seen.views.retain(|view| view.count() > 0);
        Ok(seen)
    }

    /// The versions from the stream that a proved snapshot sees, in each of their parts.
    pub(crate) fn streamed_views(
        &self,
        snapshot: &Snapshot,
        searcher: &dyn Searcher,
    ) -> Result<Vec<View>, CatchUpError> {
        let mut views = self.committed_views(PartSet::Streamed, snapshot);
        let Some((own, _)) = self.own(snapshot) else { return Ok(views) };
        let mut overlay = || {
            self.overlays.views(&self.part_states, std::mem::take(&mut views), own, &self.limits)
        };
        if self.change_count(own.writer) <= MAX_QUICK_OWN_CHANGES {
            return overlay();
        }
        let mut result = Err(CatchUpError::Interrupted);
        if searcher.may_go_on() {
            searcher.run_aside(&mut || result = overlay());
        }
        result
    }

    /// The committed versions that a proved snapshot sees, in each part of a set.
    pub(crate) fn committed_views(&self, set: PartSet, snapshot: &Snapshot) -> Vec<View> {
        assert!(
            set == PartSet::Streamed || snapshot.running.is_none(),
            "a document has many writers, so its commits can only be undone in order"
        );
        let parts = self.parts(set).iter();
        parts.map(|it| it.view_at(snapshot, &self.progress.horizon, &self.limits)).collect()
    }

    pub(crate) fn parts(&self, set: PartSet) -> &[Arc<PartWithVisibility>] {
        match set {
            PartSet::Streamed => &self.part_states,
            PartSet::Assembled => &self.assembled_parts,
        }
    }

    pub(crate) fn parts_mut(&mut self, set: PartSet) -> &mut Vec<Arc<PartWithVisibility>> {
        match set {
            PartSet::Streamed => &mut self.part_states,
            PartSet::Assembled => &mut self.assembled_parts,
        }
    }

    pub(crate) fn tail_mut(&mut self, set: PartSet) -> &mut PartWithVisibility {
        Arc::make_mut(self.parts_mut(set).last_mut().expect("there is always a tail"))
    }

    pub(crate) fn all_parts(&self) -> impl Iterator<Item = &Arc<PartWithVisibility>> {
        self.part_states.iter().chain(&self.assembled_parts)
    }

    pub(crate) fn all_parts_mut(&mut self) -> impl Iterator<Item = &mut Arc<PartWithVisibility>> {
        self.part_states.iter_mut().chain(&mut self.assembled_parts)
    }

    /// Forgets what searches have cached about writers and parts that are gone.
    pub(crate) fn trim_overlays(&self) {
        self.overlays.trim(&self.part_states);
        self.document_overlays.iter().for_each(|overlays| overlays.trim(self));
    }

    /// Whether its segment files are still as they were written. Call this before reading them, and
    /// again before using what was read.
    pub fn is_intact(&self) -> bool {
        are_intact(self.segments())
    }

    /// The segments that it reads.
    pub fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.all_parts().filter_map(|part_state| part_state.part().segment())
    }

    /// How far the feed has been applied.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Advances over `empty_range`, a range of the feed under one nonce with no record for this
    /// shard, if it is of the replica's history and everything before it has been applied.
    pub fn skip_empty_range(&mut self, empty_range: &FeedBatch) {
        let nonce = self.progress.incarnations.latest();
        let is_empty = empty_range.records.is_empty() && empty_range.through.nonce == nonce;
        if is_empty && empty_range.passes_through(FeedCursor { position: self.position, nonce }) {
            self.position = empty_range.through.position;
        }
    }

    /// How many of a view's current documents are too large to index.
    pub fn oversized_documents(&self) -> u64 {
        self.progress.oversized.at(self.position).count() as u64
    }

    /// Whether the backfill is complete, and the replica has not failed.
    pub fn is_ready(&self) -> bool {
        matches!(self.progress.phase, ReplicaLifecyclePhase::Ready { .. })
    }

    /// Why the replica has stopped answering, if it has.
    pub fn failure(&self) -> Option<&str> {
        match &self.progress.phase {
            ReplicaLifecyclePhase::Failed { reason } => Some(reason),
            ReplicaLifecyclePhase::Building | ReplicaLifecyclePhase::Ready { .. } => None,
        }
    }

    /// The replica's statistics. This takes time in proportion to its unresolved writers.
    pub fn stats(&self) -> ReplicaStats {
        let position = self.position;
        let horizon = self.progress.horizon.position();
        let mut stats =
            ReplicaStats { position, horizon, ready: self.is_ready(), ..ReplicaStats::default() };
        let mut writers = BTreeSet::new();
        for part_state in self.all_parts() {
            let version_counts = part_state.version_counts();
            if self.document_overlays.is_none() || part_state.set() == PartSet::Assembled {
                stats.live_versions += part_state.newest.count();
            }
            stats.unresolved_versions += part_state.unresolved.versions();
            stats.dead_versions += version_counts.pinned + version_counts.removable;
            stats.pinned_versions += version_counts.pinned;
            stats.removable_versions += version_counts.removable;
            stats.orphaned_side_records += (version_counts.current + version_counts.pinned)
                .saturating_sub(part_state.docs.into());
            stats.side_records += part_state.unresolved.side_records();
            writers.extend(part_state.unresolved.writers());
            if let Part::Segment(segment) = part_state.part() {
                stats.segments += 1;
                stats.history_segments += u64::from(version_counts.kind() != VersionKind::Live);
                stats.disk_bytes += segment.size_bytes();
            }
        }
        ReplicaStats { unresolved_writers: writers.len() as u64, ..stats }
    }

    pub(crate) fn is_unresolved(&self, writer: Writer) -> bool {
        self.part_states.iter().any(|part_state| part_state.unresolved.contains(writer))
    }

    /// The caller and its mark, if it has changed this shard.
    pub(crate) fn own<'a>(&self, snapshot: &'a Snapshot) -> Option<(&'a OwnChanges, Serial)> {
        let own = snapshot.own.as_ref()?;
        Some((own, own.marks.get(self.shard)?))
    }

    fn proves_history(&self, snapshot: &Snapshot) -> Result<(), CatchUpError> {
        if self.progress.incarnations.shares(snapshot.nonce, snapshot.position) {
            Ok(())
        } else if self.position < snapshot.nonce.since
            || snapshot.may_follow_fork_from(self.position)
        {
            Err(CatchUpError::Behind)
        } else {
            Err(CatchUpError::Failed(RESTORED.into()))
        }
    }

    fn proves_own(&self, writer: Writer, mark: Serial) -> Result<(), CatchUpError> {
        let ReplicaProgress { streams, incarnation, .. } = &self.progress;
        if writer.incarnation < streams.newest().0.max(*incarnation) {
            Err(CatchUpError::Closed)
        } else if !streams.reached(writer.incarnation, mark) {
            Err(CatchUpError::Behind)
        } else if !self.is_unresolved(writer) {
            // The writer has ended, and the command numbers of its changes have been discarded.
            Err(CatchUpError::Closed)
        } else {
            Ok(())
        }
    }
}
