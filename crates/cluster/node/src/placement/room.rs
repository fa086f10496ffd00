//! Whether a node's disk has room for another replica.
//!
//! A node whose disk is low takes no changes for any of its shards. Copies go to several nodes at
//! once, so those that do not fit can stop an index that one missing replica would not have harmed.

/// After a copy, one part in this many of the size of the node's replicas must be spare. Under writes,
/// a replica can grow by that much before it is cleaned up.
const HEADROOM_DIVISOR: u64 = 4;
/// Its copies are cancelled once less than one part in this many is spare. That is far less, since
/// merges may take most of the headroom for a while.
const CANCELLING_DIVISOR: u64 = 16;

/// The space on one node's disk.
#[derive(Clone, Copy, Default)]
pub struct DiskRoom {
    /// What can be written before the disk is low.
    pub spare_bytes: u64,
    /// The size of its replicas.
    pub held_bytes: u64,
}

impl DiskRoom {
    pub const UNLIMITED: DiskRoom = DiskRoom { spare_bytes: u64::MAX, held_bytes: 0 };

    /// The room after it has received a replica of this size.
    pub fn after(self, bytes: u64) -> DiskRoom {
        DiskRoom {
            spare_bytes: self.spare_bytes.saturating_sub(bytes),
            held_bytes: self.held_bytes + bytes,
        }
    }

    /// Whether a copy of this size may begin.
    pub fn fits(self, bytes: u64) -> bool {
        bytes == 0 || self.spare_bytes >= bytes + self.after(bytes).held_bytes / HEADROOM_DIVISOR
    }

    /// Whether the node's copies must be given up, while its shards can still agree on that.
    pub fn is_running_out(self) -> bool {
        self.spare_bytes < self.held_bytes / CANCELLING_DIVISOR
    }
}
