//! A replica at one instant: whether it may answer at a snapshot, and with which versions.
//!
//! Any replica may answer, leader or not, once it can prove that nothing the snapshot includes is
//! still on its way. The proof uses no clock, and has five steps:
//!
//! 1. The base is complete, and the snapshot includes all of it.
//! 2. The replica has followed the history of the incarnation that signed the snapshot.
//! 3. The horizon keeps the snapshot, so cleanup has taken nothing that it sees.
//! 4. Every record of the feed up to the snapshot's position has been applied. A commit is applied
//!    only after the stream has reached its mark, so this covers the committed changes too.
//! 5. The stream has reached the caller's own mark, and the caller's changes are still unresolved.
//!
//! A state is immutable, so what was proved of it stays true for as long as a search holds it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{
    Horizon, Incarnation, Own, Position, Serial, ShardId, Signature, Snapshot, Writer,
};
use snapdex_planted_bugs::Bug;
use snapdex_segment::{Part, Segment, View, are_sound};

use crate::error::Unproven;
use crate::ledger::Ledger;
use crate::lineage::Lineage;
use crate::overlay::Overlays;
use crate::policy::{Kind, Limits};
use crate::streams::Streams;

/// Why a replica's history is not the database's.
pub(crate) const RESTORED: &str = "the database has gone back to an older copy of itself";

/// All that a search needs of a replica. A clone costs a reference count for each part.
#[derive(Clone)]
pub struct State {
    pub(crate) shard: ShardId,
    pub(crate) limits: Limits,
    pub(crate) progress: Progress,
    /// Every record of the feed up to here has been applied.
    pub(crate) position: Position,
    /// Segments, any tails that are being sealed, and the tail.
    pub(crate) ledgers: Vec<Arc<Ledger>>,
    pub(crate) overlays: Overlays,
}

/// What the stream and the feed have said of the shard as a whole.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub phase: Phase,
    pub streams: Streams,
    /// The last incarnation that the feed announced. Unresolved writers of earlier ones are gone.
    pub incarnation: Incarnation,
    pub lineage: Lineage,
    /// The snapshots that can still be answered.
    pub horizon: Arc<Horizon>,
}

impl Progress {
    pub fn is_building(&self) -> bool {
        matches!(self.phase, Phase::Building)
    }
}

/// The stages of a replica's life, in order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) enum Phase {
    /// Base rows are arriving. Outcomes wait, since they may end rows that have yet to come.
    #[default]
    Building,
    /// The base is complete, as this snapshot saw it.
    Ready { base: Arc<Snapshot> },
    /// The database sent something impossible. Refusing to answer is all that is still safe.
    Failed { reason: Arc<str> },
}

/// A replica's figures, for operators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// How far the feed has been applied.
    pub position: Position,
    /// Whether the base is complete, and the replica has not failed.
    pub ready: bool,
    /// Versions that are visible at `position`.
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

impl State {
    /// Whether this state holds everything that `snapshot` includes.
    pub fn proves(&self, snapshot: &Snapshot) -> Result<(), Unproven> {
        match &self.progress.phase {
            Phase::Building => return Err(Unproven::Behind),
            Phase::Failed { reason } => return Err(Unproven::Failed(reason.clone())),
            Phase::Ready { base } if !snapshot.covers(base) => return Err(Unproven::Closed),
            Phase::Ready { .. } => {}
        }
        self.proves_history(snapshot.signature)?;
        if !self.progress.horizon.keeps(snapshot) {
            return Err(Unproven::Closed);
        }
        if let Some((own, mark)) = self.own(snapshot) {
            self.proves_own(own.writer, mark)?;
        }
        if self.position < snapshot.position && !Bug::ProofSkipped.is_planted() {
            return Err(Unproven::Behind);
        }
        Ok(())
    }

    /// Exactly the versions that `snapshot` sees, if that can be proved. Parts in which it sees
    /// none are left out.
    pub fn views(&self, snapshot: &Snapshot) -> Result<Vec<View>, Unproven> {
        self.proves(snapshot)?;
        let mut views: Vec<View> = self
            .ledgers
            .iter()
            .map(|ledger| ledger.view_at(snapshot, &self.progress.horizon, &self.limits))
            .collect();
        if let Some((own, _)) = self.own(snapshot) {
            views = self.overlays.views(&self.ledgers, views, own, &self.limits);
        }
        views.retain(|view| view.count() > 0);
        Ok(views)
    }

    /// Whether its segments are still as they were written. Ask before reading them, and again
    /// before using what was read.
    pub fn is_sound(&self) -> bool {
        are_sound(self.segments())
    }

    /// The segments that it reads.
    pub fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.ledgers.iter().filter_map(|ledger| ledger.part().segment())
    }

    /// How far the feed has been applied.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Moves to the end of `lull`, a stretch of the feed with no record for this shard, if all that
    /// came before it has been applied.
    pub fn pass(&mut self, lull: Range<Position>) {
        if lull.contains(&self.position) {
            self.position = lull.end;
        }
    }

    /// Whether the base is complete, and the replica has not failed.
    pub fn is_ready(&self) -> bool {
        matches!(self.progress.phase, Phase::Ready { .. })
    }

    /// Why the replica has stopped answering, if it has.
    pub fn failure(&self) -> Option<&str> {
        match &self.progress.phase {
            Phase::Failed { reason } => Some(reason),
            Phase::Building | Phase::Ready { .. } => None,
        }
    }

    /// The replica's figures. This takes time in proportion to its unresolved writers.
    pub fn stats(&self) -> Stats {
        let position = self.position;
        let horizon = self.progress.horizon.position();
        let mut stats = Stats { position, horizon, ready: self.is_ready(), ..Stats::default() };
        let mut writers = BTreeSet::new();
        for ledger in &self.ledgers {
            let census = ledger.census();
            stats.live_versions += ledger.newest.count();
            stats.unresolved_versions += ledger.unresolved.versions();
            stats.dead_versions += census.pinned + census.removable;
            stats.pinned_versions += census.pinned;
            stats.removable_versions += census.removable;
            stats.orphaned_side_records +=
                (census.current + census.pinned).saturating_sub(ledger.docs.into());
            stats.side_records += ledger.unresolved.side_records();
            writers.extend(ledger.unresolved.writers());
            if let Part::Segment(segment) = ledger.part() {
                stats.segments += 1;
                stats.history_segments += u64::from(census.kind() != Kind::Live);
                stats.disk_bytes += segment.size_bytes();
            }
        }
        Stats { unresolved_writers: writers.len() as u64, ..stats }
    }

    pub(crate) fn is_unresolved(&self, writer: Writer) -> bool {
        self.ledgers.iter().any(|ledger| ledger.unresolved.contains(writer))
    }

    /// The caller and its mark, if it has changed this shard.
    fn own<'a>(&self, snapshot: &'a Snapshot) -> Option<(&'a Own, Serial)> {
        let own = snapshot.own.as_ref()?;
        Some((own, own.marks.get(self.shard)?))
    }

    fn proves_history(&self, signature: Signature) -> Result<(), Unproven> {
        if self.progress.lineage.contains(signature) {
            Ok(())
        } else if self.position < signature.since {
            Err(Unproven::Behind)
        } else {
            Err(Unproven::Failed(RESTORED.into()))
        }
    }

    fn proves_own(&self, writer: Writer, mark: Serial) -> Result<(), Unproven> {
        let Progress { streams, incarnation, .. } = &self.progress;
        if writer.incarnation < streams.newest().0.max(*incarnation) {
            Err(Unproven::Closed)
        } else if !streams.reached(writer.incarnation, mark) {
            Err(Unproven::Behind)
        } else if !self.is_unresolved(writer) {
            // Its changes came and have gone, and with them the numbers of their commands.
            Err(Unproven::Closed)
        } else {
            Ok(())
        }
    }
}
