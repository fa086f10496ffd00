//! A part of a process's memory that all its replicas draw on.
//!
//! Unlike a [`MemoryBudget`](super::MemoryBudget), a share never makes work fail. Its users wait
//! while it is full, which suits work that every replica must do in the end, such as applying a
//! committed entry.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use tokio::sync::Notify;

/// A limit on the sum of some [`Charge`]s. Clones refer to the same share.
#[derive(Clone)]
pub struct MemoryShare(Arc<ShareCounters>);

struct ShareCounters {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    charges: AtomicUsize,
    /// Notified when the share becomes full, and when it has room again.
    flipped: Notify,
}

/// What one user holds of a share. It is returned when this is dropped.
pub struct Charge {
    share: MemoryShare,
    bytes: usize,
}

impl MemoryShare {
    /// An empty share.
    pub fn new(limit_bytes: usize) -> MemoryShare {
        let (used_bytes, charges, flipped) = Default::default();
        MemoryShare(Arc::new(ShareCounters { limit_bytes, used_bytes, charges, flipped }))
    }

    /// Charges memory that has been taken already, so it may pass the limit.
    pub fn charge(&self, bytes: usize) -> Charge {
        self.0.charges.fetch_add(1, SeqCst);
        let mut charge = Charge { share: self.clone(), bytes: 0 };
        charge.set(bytes);
        charge
    }

    /// The size at which it is full.
    pub fn limit_bytes(&self) -> usize {
        self.0.limit_bytes
    }

    /// The sum of the charges.
    pub fn used_bytes(&self) -> usize {
        self.0.used_bytes.load(SeqCst)
    }

    /// What each charge could have if they divided the share equally.
    pub fn equal_part_bytes(&self) -> usize {
        self.0.limit_bytes / self.0.charges.load(SeqCst).max(1)
    }

    /// Whether the charges have reached the limit.
    pub fn is_full(&self) -> bool {
        self.used_bytes() >= self.0.limit_bytes
    }

    /// Waits until it is not full. It is cancel-safe.
    pub async fn until_room(&self) {
        self.until(false).await;
    }

    /// Waits until it is full. It is cancel-safe.
    pub async fn until_full(&self) {
        self.until(true).await;
    }

    async fn until(&self, is_full: bool) {
        loop {
            let flipped = self.0.flipped.notified();
            if self.is_full() == is_full {
                return;
            }
            flipped.await;
        }
    }

    fn note_change(&self, old_bytes: usize, new_bytes: usize) {
        if (old_bytes < self.0.limit_bytes) != (new_bytes < self.0.limit_bytes) {
            self.0.flipped.notify_waiters();
        }
    }
}

impl PartialEq for MemoryShare {
    fn eq(&self, other: &MemoryShare) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Charge {
    /// The share that it is part of.
    pub fn share(&self) -> &MemoryShare {
        &self.share
    }

    /// Its size.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Changes its size to what its user really holds, whether or not that fits.
    pub fn set(&mut self, bytes: usize) {
        let difference = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        if difference != 0 {
            let old_bytes = self.share.0.used_bytes.fetch_add(difference, SeqCst);
            self.share.note_change(old_bytes, old_bytes.wrapping_add(difference));
        }
    }

    /// Reserves memory for one step of work, unless the share is full. Any room admits a step of any
    /// size, so every step gets its turn, and the share is passed by at most one.
    #[must_use]
    pub fn try_grow(&mut self, bytes: usize) -> bool {
        let ShareCounters { limit_bytes, used_bytes, .. } = &*self.share.0;
        let add = |used: usize| (used < *limit_bytes).then(|| used + bytes);
        let Ok(old_bytes) = used_bytes.try_update(SeqCst, SeqCst, add) else { return false };
        self.bytes += bytes;
        self.share.note_change(old_bytes, old_bytes + bytes);
        true
    }

    /// Whether the share has room, or this charge would still be within its equal part. Users that go
    /// by this cannot hold each other up, and together take about twice the share at most.
    pub fn has_fair_room_for(&self, bytes: usize) -> bool {
        !self.share.is_full() || self.bytes + bytes <= self.share.equal_part_bytes()
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
        self.share.0.charges.fetch_sub(1, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn one_step_of_any_size_passes_the_limit_and_the_next_waits_for_it() {
        let share = MemoryShare::new(100);
        let mut large = share.charge(99);
        let mut small = share.charge(0);
        assert!(large.try_grow(1000));
        assert!(!small.try_grow(1));
        assert!(small.has_fair_room_for(50) && !small.has_fair_room_for(51));
        tokio::join!(biased; share.until_room(), async { large.set(10) });
        assert!(small.try_grow(1));
        drop((large, small));
        assert_eq!(share.used_bytes(), 0);
    }
}
