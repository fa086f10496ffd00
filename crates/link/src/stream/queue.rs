//! The changes to one shard that are not yet in a batch.
//!
//! Every writer that touches the shard adds to it, and gets a number back. The queue says when a
//! batch is due, but knows no clock: how long "soon" is, is the sender's business.

use std::collections::VecDeque;

use snapdex_mvcc::{Change, Serial};

const MAX_BATCH_BYTES: usize = 1 << 20;
/// An empty queue keeps no more room than this, however long it has been.
const KEPT_ROOM_CHANGES: usize = 256;

/// Numbers changes, and holds them until they are taken.
pub struct Queue {
    capacity_bytes: usize,
    changes: VecDeque<Change>,
    bytes: usize,
    /// The last change numbered.
    last: Serial,
    /// The last change that somebody is waiting for.
    wanted: Serial,
    is_closed: bool,
}

/// When the next batch should be taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    /// There is nothing to take.
    Never,
    /// Nobody waits for it, so it may linger and grow.
    Soon,
    /// Somebody waits for it, or the queue is filling.
    Now,
}

impl Queue {
    /// An empty queue, whose first change will be number 1.
    pub fn new(capacity_bytes: usize) -> Queue {
        let (changes, last, wanted) = Default::default();
        Queue { capacity_bytes, changes, bytes: 0, last, wanted, is_closed: false }
    }

    /// Whether a writer that can wait should push now.
    pub fn has_room(&self) -> bool {
        self.bytes < self.capacity_bytes
    }

    /// Adds a change, room or not, and returns its number.
    pub fn push(&mut self, change: Change) -> Serial {
        self.last.0 += 1;
        if !self.is_closed {
            self.bytes += size_bytes(&change);
            self.changes.push_back(change);
        }
        self.last
    }

    /// Notes that somebody waits for the changes up to `serial`.
    pub fn hurry(&mut self, serial: Serial) {
        self.wanted = self.wanted.max(serial);
    }

    /// When to [`take`](Self::take).
    pub fn due(&self) -> Due {
        let taken = Serial(self.last.0 - self.changes.len() as u64);
        if self.changes.is_empty() {
            Due::Never
        } else if self.wanted > taken || self.bytes >= self.capacity_bytes / 4 {
            Due::Now
        } else {
            Due::Soon
        }
    }

    /// Takes the changes for one batch off the front.
    pub fn take(&mut self) -> Vec<Change> {
        let (mut changes, mut bytes) = (Vec::new(), 0);
        while bytes < MAX_BATCH_BYTES
            && let Some(change) = self.changes.pop_front()
        {
            bytes += size_bytes(&change);
            changes.push(change);
        }
        self.bytes -= bytes;
        if self.changes.is_empty() {
            self.changes.shrink_to(KEPT_ROOM_CHANGES);
        }
        changes
    }

    /// Throws away what it holds, and whatever is pushed from now on.
    pub fn close(&mut self) {
        (self.changes, self.bytes, self.is_closed) = (VecDeque::new(), 0, true);
    }
}

fn size_bytes(change: &Change) -> usize {
    size_of::<Change>()
        + match change {
            Change::Version(_, row) | Change::Base(row) => row.size_bytes(),
            Change::SideRecord(_, key) => key.size_bytes(),
            Change::Abort(_) | Change::BaseComplete(_) => 0,
        }
}
