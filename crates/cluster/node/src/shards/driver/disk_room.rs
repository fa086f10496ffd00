//! Keeping a replica within its node's disk.
//!
//! The link refuses new rows once most of a shard's nodes are short of space. That does not protect a node
//! which runs short before the others, nor bound what a replica makes of the rows that it has been sent.
//! So, as the [budget](snapdex_runtime::disk_budget) runs out, a replica:
//!
//! 1. keeps smaller tails, so that they can always be sealed;
//! 2. takes its checkpoints and cleanups at once, which frees the log and the removable versions;
//! 3. pauses a large backfill, or the assembly of a large commit;
//! 4. abstains from its Raft group.
//!
//! Each of these only delays its input, so replicas cannot diverge.

use std::sync::Arc;
use std::time::Duration;

use snapdex_index::MergeRoom;
use snapdex_protocol::status::{DiskState, LackOfRoom};
use snapdex_runtime::disk_budget::{DiskSpace, DiskUse};
use tokio::time::Instant;

use super::ReplicaDriver;

/// How often a replica looks at the disk while that is short of space.
pub const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const FREEING_INTERVAL: Duration = Duration::from_secs(1);
/// A replica that cannot apply its log for this long abstains, so that one which can may lead.
const MAX_STALL: Duration = Duration::from_secs(4);
/// Tails are sealed when together they take one part in this many of the room. Five times as much may
/// be unsealed.
const TAIL_DIVISOR: u64 = 10;
const MIN_TAIL_BYTES: u64 = 256 << 10;
/// Unfinished work is never paused while all of it takes under one part in this many of the reserve.
const SMALL_WORK_DIVISOR: u64 = 8;
/// Merges may take one part in this many of the room. The rest is for rows that arrive meanwhile.
const MERGE_DIVISOR: u64 = 2;

/// How the disk's space affects one replica. The node keeps one, and each replica starts with a clone.
#[derive(Clone, Default)]
pub struct ReplicaRoom {
    counter: Arc<GrowingReplicas>,
    growing: Option<Arc<()>>,
    is_short: bool,
    is_seal_refused: bool,
    last_freed: Option<Instant>,
    stalled_since: Option<Instant>,
    is_abstaining: bool,
    pub(super) lacks: Option<LackOfRoom>,
}

/// Each replica that is growing has a clone of the `Arc`.
#[derive(Default)]
struct GrowingReplicas(Arc<()>);

impl ReplicaRoom {
    /// Whether the replica must look at the disk again after [`CHECK_INTERVAL`].
    pub(super) fn needs_watching(&self) -> bool {
        self.is_short || self.is_seal_refused
    }

    fn share_of(&self, bytes: u64) -> u64 {
        bytes / (Arc::strong_count(&self.counter.0) as u64 - 1).max(1)
    }
}

impl ReplicaDriver {
    /// Acts on the disk's state and free space.
    pub(super) fn follow_disk(&mut self) {
        let space = self.node.disk.budget().space();
        let is_growing = self.replica.is_assembling()
            || self.replica.is_building()
            || self.replica.unsealed_bytes() as u64 >= MIN_TAIL_BYTES;
        let room = &mut self.node.room;
        if is_growing != room.growing.is_some() {
            room.growing = is_growing.then(|| room.counter.0.clone());
        }
        room.is_short = space.is_short_for(DiskUse::Bulk);
        if room.needs_watching()
            && room.last_freed.is_none_or(|it| it.elapsed() >= FREEING_INTERVAL)
        {
            room.last_freed = Some(Instant::now());
            if matches!(room.lacks, Some(LackOfRoom::Documents | LackOfRoom::OldAndNewDocuments))
                && !space.is_short_for(DiskUse::Log)
            {
                self.replica.take_in_later_commits();
            }
            if self.replica.can_free_space() {
                self.start_checkpoint();
                self.start_merge();
            }
        }

        let lacks = self.lack_of_room(space);
        let room = &mut self.node.room;
        room.lacks = lacks;
        room.stalled_since = (lacks == Some(LackOfRoom::Rows))
            .then(|| room.stalled_since.unwrap_or_else(Instant::now));
        let is_stalled = room.stalled_since.is_some_and(|since| since.elapsed() >= MAX_STALL);
        let has_failed = self.node.disk.state() == DiskState::Failed;
        self.abstain(has_failed || is_stalled || space.is_short_for(DiskUse::Log));
    }

    pub(super) fn abstain(&mut self, is_abstaining: bool) {
        if std::mem::replace(&mut self.node.room.is_abstaining, is_abstaining) != is_abstaining {
            self.group.abstain(is_abstaining);
        }
    }

    fn lack_of_room(&self, space: DiskSpace) -> Option<LackOfRoom> {
        if space.is_short_for(DiskUse::Assembly) {
            let bytes = self.replica.unfinished_bytes();
            if bytes > self.node.room.share_of(space.reserve_bytes / SMALL_WORK_DIVISOR) {
                let missing_bytes = space.kept_from(DiskUse::Bulk) - space.free_bytes;
                return Some(if self.replica.is_building() {
                    LackOfRoom::Rows
                } else if bytes > self.node.room.share_of(missing_bytes) {
                    LackOfRoom::OldAndNewDocuments
                } else {
                    LackOfRoom::Documents
                });
            }
        }
        (self.node.room.is_seal_refused && self.replica.is_backlogged()).then_some(LackOfRoom::Rows)
    }

    /// While a commit's documents must wait, the entries of the log still go on. They come first.
    pub(super) fn has_room_to_assemble(&self) -> bool {
        self.node
            .room
            .lacks
            .is_none_or(|it| it != LackOfRoom::Rows && self.replica.has_waiting_entries())
    }

    /// The size at which its tail should now be sealed.
    pub(super) fn tail_bytes(&self) -> usize {
        let room_bytes = self.node.disk.budget().space().room_for(DiskUse::Log);
        let share_bytes = self.node.room.share_of(room_bytes / TAIL_DIVISOR).max(MIN_TAIL_BYTES);
        self.node.tails.bytes().min(share_bytes as usize)
    }

    /// Starts a checkpoint, if there is anything to save and the disk has room for it.
    pub(super) fn start_checkpoint(&mut self) {
        self.apply_setting();
        if !self.may_write() {
            return;
        }
        let room = self.node.disk.budget().reserve(DiskUse::Checkpoint, self.replica.seal_bytes());
        self.node.room.is_seal_refused = room.is_none();
        if let Some(room) = room
            && let Some(job) = self.replica.start_checkpoint()
        {
            let pool = self.node.job_pools.checkpoints.clone();
            self.jobs.spawn(async move {
                let _room = room;
                pool.run(job).await
            });
        }
    }

    /// What a new merge could reserve now.
    pub(super) fn merge_room(&self) -> MergeRoom {
        let space = self.node.disk.budget().measure().unwrap_or_default();
        MergeRoom {
            merge_bytes: space.room_for(DiskUse::Bulk) / MERGE_DIVISOR,
            cleanup_bytes: space.room_for(DiskUse::Cleanup),
        }
    }
}
