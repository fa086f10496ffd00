//! The changes to one shard that are not yet in a batch.
//!
//! Every writer that changes the shard adds to the queue, and gets a serial back. The queue says
//! how urgent the next batch is. It has no clock, so the sender decides how long "soon" is.

use std::collections::VecDeque;

use snapdex_mvcc::{Change, Serial};

use super::EncodedChanges;

/// A replica needs several times this much memory to decode a batch.
const MAX_BATCH_BYTES: usize = 256 << 10;

/// Numbers changes, and holds them until they are taken.
pub struct ChangeQueue {
    capacity_bytes: usize,
    /// Each will become one batch. The last may still grow.
    buffers: VecDeque<EncodedChanges>,
    bytes: usize,
    /// The last serial that was assigned.
    last: Serial,
    /// The last change taken.
    taken: Serial,
    /// The last change that somebody is waiting for.
    wanted: Serial,
    is_closed: bool,
}

/// How soon the next batch should be taken from the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlushUrgency {
    /// There is nothing to take.
    Never,
    /// Nobody waits for it, so it may linger and grow.
    Soon,
    /// Somebody waits for it, or the queue is filling.
    Now,
}

impl ChangeQueue {
    /// An empty queue, whose first change will be number 1.
    pub fn new(capacity_bytes: usize) -> ChangeQueue {
        let (buffers, last, taken, wanted) = Default::default();
        ChangeQueue { capacity_bytes, buffers, bytes: 0, last, taken, wanted, is_closed: false }
    }

    /// Whether a writer that can wait should push now.
    pub fn has_room(&self) -> bool {
        self.bytes < self.capacity_bytes
    }

    /// The size of the changes that it holds.
    pub fn size_bytes(&self) -> usize {
        self.bytes
    }

    /// Adds a change, even if the queue is full, and returns its serial.
    pub fn push(&mut self, change: &Change) -> Serial {
        self.add(1, |last| last.push(change))
    }

    /// Like [`push`](Self::push), for all the changes in `encoded`, which is left empty.
    pub fn append(&mut self, encoded: &mut EncodedChanges) -> Serial {
        self.add(encoded.changes(), |last| last.append(encoded))
    }

    fn add(&mut self, changes: u64, add_to: impl FnOnce(&mut EncodedChanges)) -> Serial {
        self.last.0 += changes;
        let growing = self.buffers.pop_back_if(|last| last.size_bytes() < MAX_BATCH_BYTES);
        let mut last = growing.unwrap_or_default();
        let before = last.size_bytes();
        add_to(&mut last);
        if !self.is_closed && last.changes() > 0 {
            self.bytes += last.size_bytes() - before;
            self.buffers.push_back(last);
        }
        self.last
    }

    /// The last serial that was assigned.
    pub fn last(&self) -> Serial {
        self.last
    }

    /// Records that a caller waits for the changes up to `serial`.
    pub fn flush(&mut self, serial: Serial) {
        self.wanted = self.wanted.max(serial);
    }

    /// When to [`take`](Self::take).
    pub fn due(&self) -> FlushUrgency {
        if self.buffers.is_empty() {
            FlushUrgency::Never
        } else if self.wanted > self.taken
            || self.bytes >= MAX_BATCH_BYTES.min(self.capacity_bytes / 4)
        {
            FlushUrgency::Now
        } else {
            FlushUrgency::Soon
        }
    }

    /// Takes the changes for one batch off the front.
    pub fn take(&mut self) -> EncodedChanges {
        let encoded = self.buffers.pop_front().unwrap_or_default();
        self.bytes -= encoded.size_bytes();
        self.taken.0 += encoded.changes();
        assert!(self.taken <= self.last, "every change in a batch must have been given a serial");
        encoded
    }

    /// Throws away what it holds, and whatever is pushed from now on.
    pub fn close(&mut self) {
        (self.buffers, self.bytes, self.is_closed) = (VecDeque::new(), 0, true);
    }
}
