//! Keeps a node's replicas within the memory that they share.
//!
//! Whatever grows with a replica's input is charged to a share of the node's memory. While a share is
//! full, the input that would grow it waits where it is kept anyway: in the log, or in the database.
//! Nothing is ever refused, so replicas cannot differ by their nodes' memory.
//!
//! Each share is freed by work that needs none of it, so none can stay full for want of itself:
//!
//! | share | grows with | is freed by |
//! |---|---|---|
//! | queued feed | commits whose changes have not been applied | applying entries |
//! | waiting entries | entries that are taken from the log | steps, which need room in the tails |
//! | tails | those steps, and assembling a view's documents | seals |
//! | segments | seals | merges, which then take turns with the seals |

use snapdex_runtime::memory::{Charge, MemoryShare};

use super::Replica;

/// A step is expected to grow the tails by at most this much, unless it is a single row.
const MAX_STEP_BYTES: usize = 8 << 20;
/// Steps run on several threads, and their reservations alone must not fill the share.
const STEPS_PER_SHARE: usize = 48;
/// What a segment takes on the heap, however few rows it has.
const BYTES_PER_SEGMENT: usize = 4 << 10;
const BYTES_PER_SEGMENT_FIELD: usize = 1 << 10;

/// The parts of a node's memory that all its replicas share. Clones refer to the same.
#[derive(Clone)]
pub struct ReplicaMemory {
    /// For their tails.
    pub tails: MemoryShare,
    /// For the entries that they have decoded, and not yet applied.
    pub waiting_entries: MemoryShare,
    /// For the events of the feed that wait for their changes.
    pub queued_feed: MemoryShare,
    /// For their segments, apart from the block cache.
    pub segments: MemoryShare,
}

/// What one replica holds of those.
pub(super) struct ReplicaCharges {
    tails: Charge,
    waiting_entries: Charge,
    queued_feed: Charge,
    segments: Charge,
}

impl ReplicaCharges {
    pub fn unlimited() -> ReplicaCharges {
        let [tails, waiting_entries, queued_feed, segments] =
            [(); 4].map(|()| MemoryShare::new(usize::MAX).charge(0));
        ReplicaCharges { tails, waiting_entries, queued_feed, segments }
    }
}

impl Replica {
    /// From now on, charges its memory to these shares.
    pub fn share_memory(&mut self, memory: &ReplicaMemory) {
        if *self.charges.tails.share() != memory.tails {
            self.charges = ReplicaCharges {
                tails: memory.tails.charge(0),
                waiting_entries: memory.waiting_entries.charge(0),
                queued_feed: memory.queued_feed.charge(0),
                segments: memory.segments.charge(0),
            };
            self.settle_charges();
        }
    }

    /// Stops that. A replica that will seal nothing until it is replaced must not keep others waiting.
    pub fn stop_sharing_memory(&mut self) {
        self.charges = ReplicaCharges::unlimited();
    }

    /// Whether the node should give it more of the log now.
    pub fn takes_entries(&self) -> bool {
        self.steps.is_empty()
            && !self.is_backlogged()
            && !self.charges.waiting_entries.share().is_full()
    }

    /// Whether the node should give it more of the feed now. If not, it already has events that wait
    /// for the log or for their documents.
    pub fn takes_feed(&self) -> bool {
        self.charges.queued_feed.has_fair_room_for(0)
    }

    /// Whether so much is unsealed, here or in the whole node, that nothing more should be applied
    /// until a checkpoint finishes.
    pub fn is_backlogged(&self) -> bool {
        self.has_own_backlog() || self.charges.tails.share().is_full()
    }

    /// Whether that checkpoint must be its own.
    pub fn has_own_backlog(&self) -> bool {
        self.unsealed_bytes() >= self.state.limits.unsealed_bytes
    }

    pub(super) fn step_bytes(&self) -> usize {
        (self.charges.tails.share().limit_bytes() / STEPS_PER_SHARE).min(MAX_STEP_BYTES)
    }

    /// Reserves what a step is expected to add to the tails, unless it must wait. The reservation
    /// lasts until the charges are [settled](Self::settle_charges).
    pub(super) fn reserve_step(&mut self, bytes: usize) -> bool {
        !self.has_own_backlog() && self.charges.tails.try_grow(bytes)
    }

    /// Sets the charges to what it really holds.
    pub(super) fn settle_charges(&mut self) {
        self.charges.tails.set(self.unsealed_bytes());
        self.charges.waiting_entries.set(self.steps.size_bytes());
        self.charges.queued_feed.set(self.outcomes.size_bytes());
        let parts = self.state.part_states.len() + self.state.assembled_parts.len();
        let part_bytes = BYTES_PER_SEGMENT + BYTES_PER_SEGMENT_FIELD * self.mapping.fields.len();
        self.charges.segments.set(parts * part_bytes);
    }
}
