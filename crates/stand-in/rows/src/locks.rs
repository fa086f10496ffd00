//! The lock table, with deadlock detection.
//!
//! Locks are granted first come, first served. Only a new wait can create a cycle in the wait-for
//! graph. So each new wait searches for a cycle, and the new waiter is the victim. As in PostgreSQL
//! (`src/backend/storage/lmgr/README`), a cycle that exists only because of the order of a queue is
//! a "soft" deadlock, and is resolved by letting a waiter go ahead in that queue.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use snapdex_schema::Key;
use tokio::sync::Notify;
use tokio::time::timeout_at;

use crate::latch::Latch;
use crate::partitioned_map::PartitionedHashMap;
use crate::row::{RowSlot, text_bytes};
use crate::{Result, SqlState, TableId};

/// The maximum number of locks that are released while the lock table's latch is held.
const RELEASE_CHUNK: usize = 256;
/// Releasing this many chunks takes a few milliseconds.
const CHUNKS_BETWEEN_PAUSES: usize = 16;
const MAX_PAUSE: Duration = Duration::from_millis(2);
const FEW_LOCKS: usize = 16;

/// Identifies a lockable object, like PostgreSQL's `LOCKTAG`.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum LockTag {
    /// A table's or an index's name: shared to use it, exclusive to create or drop it.
    Relation(String),
    /// The right to attach a search index to a table, or to detach one.
    Attachment(TableId),
    /// The right to end a committed row.
    Row(TableId, RowSlot),
    /// Held by a transaction that has created or ended a version with this key. Uniqueness checks
    /// wait for it.
    Key(TableId, Key),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum LockMode {
    Shared,
    Exclusive,
}

/// Identifies a transaction in the lock table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LockOwner(pub(crate) u64);

#[derive(Clone, Copy, PartialEq, Eq)]
struct LockRequest {
    owner: LockOwner,
    mode: LockMode,
}

struct LockWaiter {
    name: LockTag,
    claim: LockRequest,
    wake: Arc<Notify>,
    /// How many times the lock has been released during this wait.
    handovers: u64,
    /// The value of `handovers` when the waiter last decided to keep waiting.
    considered: Option<u64>,
}

#[derive(Default)]
pub(crate) struct LockTable {
    holders: PartitionedHashMap<LockTag, SmallVec<[LockRequest; 1]>>,
    queues: HashMap<LockTag, Vec<LockRequest>>,
    waits: HashMap<LockOwner, LockWaiter>,
    /// Who last asked for a lock, since a large release last looked.
    last_requester: Option<LockOwner>,
}

/// For each lock and mode whose holders a search has visited, the waiters at the front of its queue
/// that it has visited too.
type FollowedEdges<'a> = HashMap<(&'a LockTag, LockMode), HashSet<LockOwner>>;

/// One transaction's locks, in the order it took them. Dropping it releases them.
pub(crate) struct HeldLocks {
    table: Arc<Latch<LockTable>>,
    owner: LockOwner,
    held: Vec<(LockTag, LockMode)>,
    /// The total length of the text keys in `held`.
    key_bytes: usize,
    waited: Duration,
    /// The longest that it waits for any one lock.
    pub timeout: Option<Duration>,
}

/// An entry in a wait queue. Dropping it leaves the queue, or releases the lock if that was granted
/// in the meantime.
struct WaitQueueGuard<'a> {
    table: &'a Latch<LockTable>,
    name: &'a LockTag,
    claim: LockRequest,
}

impl LockTag {
    fn key_bytes(&self) -> usize {
        if let LockTag::Key(_, key) = self { text_bytes(key) } else { 0 }
    }
}

impl LockRequest {
    fn conflicts_with(self, other: LockRequest) -> bool {
        self.owner != other.owner && self.mode.max(other.mode) == LockMode::Exclusive
    }

    /// Three holders are enough to check. An owner holds a lock at most once in each mode, so three
    /// holders include two different owners. An exclusive holder excludes other owners, so all the
    /// holders are then shared, and checking more of them cannot change the result.
    fn is_compatible_with(self, holders: &[LockRequest]) -> bool {
        !holders.iter().take(3).any(|held| held.conflicts_with(self))
    }
}

impl HeldLocks {
    pub fn new(table: Arc<Latch<LockTable>>, owner: LockOwner) -> HeldLocks {
        HeldLocks {
            table,
            owner,
            held: Vec::new(),
            key_bytes: 0,
            waited: Duration::ZERO,
            timeout: None,
        }
    }

    pub fn owner(&self) -> LockOwner {
        self.owner
    }

    /// How long it has waited for locks so far.
    pub fn waited(&self) -> Duration {
        self.waited
    }

    /// The number of locks held. [`HeldLocks::release_from`] can return to this point.
    pub fn count(&self) -> usize {
        self.held.len()
    }

    /// The memory for the text keys that are locked. The lock table has a second copy of each.
    pub fn key_bytes(&self) -> usize {
        2 * self.key_bytes
    }

    pub async fn acquire(&mut self, name: LockTag, mode: LockMode) -> Result<()> {
        self.acquire_while(name, mode, || true).await.map(drop)
    }

    /// Waits for a lock, and returns whether it was acquired. Each time that the lock is released,
    /// `wanted` is called, and the wait ends if it returns false. So a transaction does not keep
    /// waiting for a row that has been deleted.
    pub async fn acquire_while(
        &mut self,
        name: LockTag,
        mode: LockMode,
        wanted: impl Fn() -> bool,
    ) -> Result<bool> {
        let claim = LockRequest { owner: self.owner, mode };
        // Every open transaction holds a lock on the table's name. So it is much faster to search
        // our own short list than the lock's holders, and it needs no latch.
        let has_few = self.held.len() <= FEW_LOCKS;
        if has_few && self.held.iter().any(|held| held.0 == name && held.1 >= mode) {
            return Ok(true);
        }
        let wake = {
            let mut table = self.table.write();
            if !has_few && table.holds(&name, claim) {
                return Ok(true);
            }
            table.request(&name, claim)?
        };
        if let Some(wake) = wake {
            // The request is queued. If this future is dropped or gives up, the guard removes it.
            let queued = WaitQueueGuard { table: &self.table, name: &name, claim };
            let handovers = || self.table.write().waits.get(&self.owner).map(|wait| wait.handovers);
            let deadline = self.timeout.map(|timeout| tokio::time::Instant::now() + timeout);
            // The entry in `waits` disappears when the lock is granted.
            while let Some(handovers) = handovers() {
                if !wanted() {
                    return Ok(false);
                }
                self.table.write().keep_waiting(self.owner, handovers);
                let began = Instant::now();
                match deadline {
                    Some(deadline) => {
                        timeout_at(deadline, wake.notified()).await.map_err(|_| {
                            SqlState::LOCK_NOT_AVAILABLE
                                .because("canceling statement due to lock timeout")
                        })?
                    }
                    None => wake.notified().await,
                }
                self.waited += began.elapsed();
            }
            // The lock is ours now, so the guard must not release it.
            std::mem::forget(queued);
        }
        self.key_bytes += name.key_bytes();
        self.held.push((name, mode));
        Ok(true)
    }

    /// Releases all but the first `count`.
    pub fn release_from(&mut self, count: usize) {
        self.release_with_pauses(count, std::thread::sleep);
    }

    /// A statement takes the latch for each of its rows, and would get it only once between two
    /// chunks. So while others are taking locks, a large release pauses for as long as it works.
    fn release_with_pauses(&mut self, count: usize, mut pause: impl FnMut(Duration)) {
        while self.held.len() > count + RELEASE_CHUNK * CHUNKS_BETWEEN_PAUSES {
            let began = Instant::now();
            (0..CHUNKS_BETWEEN_PAUSES).for_each(|_| self.release_chunk(count));
            let last_requester = self.table.write().last_requester.take();
            if last_requester.is_some_and(|requester| requester != self.owner) {
                pause(began.elapsed().min(MAX_PAUSE));
            }
        }
        while self.held.len() > count {
            self.release_chunk(count);
        }
    }

    fn release_chunk(&mut self, count: usize) {
        let from = count.max(self.held.len().saturating_sub(RELEASE_CHUNK));
        let mut table = self.table.write();
        for (name, mode) in self.held.drain(from..).rev() {
            self.key_bytes -= name.key_bytes();
            table.release(&name, LockRequest { owner: self.owner, mode });
        }
    }
}

impl Drop for HeldLocks {
    fn drop(&mut self) {
        self.release_from(0);
    }
}

impl Drop for WaitQueueGuard<'_> {
    fn drop(&mut self) {
        let mut table = self.table.write();
        table.dequeue(self.claim.owner);
        table.release(self.name, self.claim);
    }
}

impl LockTable {
    pub fn wait_count(&self) -> usize {
        self.waits.len()
    }

    fn holders(&self, name: &LockTag) -> impl Iterator<Item = LockRequest> + use<'_> {
        self.holders.get(name).into_iter().flatten().copied()
    }

    fn holds(&self, name: &LockTag, claim: LockRequest) -> bool {
        self.holders(name).any(|held| held.owner == claim.owner && held.mode >= claim.mode)
    }

    fn is_free_for(&self, name: &LockTag, claim: LockRequest) -> bool {
        self.holders.get(name).is_none_or(|holders| claim.is_compatible_with(holders))
    }

    /// Grants the request, or else queues it and returns the notifier that will wake its owner.
    fn request(&mut self, name: &LockTag, claim: LockRequest) -> Result<Option<Arc<Notify>>> {
        self.last_requester = Some(claim.owner);
        if !self.queues.contains_key(name) {
            let holders = self.holders.get_or_default(name.clone());
            if claim.is_compatible_with(holders) {
                holders.push(claim);
                return Ok(None);
            }
        }
        let wake = Arc::new(Notify::new());
        // A holder that asks for more goes first, since those in the queue must wait for it anyway.
        let is_upgrade = self.holders(name).any(|held| held.owner == claim.owner);
        let queue = self.queues.entry(name.clone()).or_default();
        queue.insert(if is_upgrade { 0 } else { queue.len() }, claim);
        let wait = LockWaiter {
            name: name.clone(),
            claim,
            wake: wake.clone(),
            handovers: 0,
            considered: None,
        };
        self.waits.insert(claim.owner, wait);
        if is_upgrade && self.is_free_for(name, claim) {
            self.grant(claim.owner);
        }
        self.break_cycles(claim.owner)?;
        Ok(Some(wake))
    }

    fn release(&mut self, name: &LockTag, claim: LockRequest) {
        if let Some(holders) = self.holders.get_mut(name) {
            if let Some(at) = holders.iter().position(|held| *held == claim) {
                holders.swap_remove(at);
            }
            if holders.is_empty() {
                self.holders.remove(name);
            }
        }
        // Grant the lock to the front of the queue, for as long as the requests are compatible.
        while let Some(&next) = self.queues.get(name).and_then(|queue| queue.first())
            && self.is_free_for(name, next)
        {
            self.grant(next.owner);
        }
        // Wake the remaining waiters, so that they can check whether they still want the lock.
        for claim in self.queues.get(name).into_iter().flatten() {
            if let Some(wait) = self.waits.get_mut(&claim.owner) {
                wait.handovers += 1;
                wait.wake.notify_one();
            }
        }
    }

    fn keep_waiting(&mut self, waiter: LockOwner, handovers: u64) {
        if let Some(wait) = self.waits.get_mut(&waiter) {
            wait.considered = Some(handovers);
        }
    }

    /// The transactions that `waiter` is certainly waiting for. A waiter that has just been woken
    /// may be about to give up, so nothing is returned for it.
    pub fn awaited(&self, waiter: LockOwner) -> Vec<LockOwner> {
        let is_asleep = |wait: &LockWaiter| wait.considered == Some(wait.handovers);
        if self.waits.get(&waiter).is_some_and(is_asleep) {
            self.blockers(waiter)
        } else {
            Vec::new()
        }
    }

    fn grant(&mut self, waiter: LockOwner) {
        if let Some(LockWaiter { name, claim, wake, .. }) = self.dequeue(waiter) {
            debug_assert!(self.is_free_for(&name, claim), "a lock is granted against a holder");
            self.holders.get_or_default(name).push(claim);
            wake.notify_one();
        }
    }

    fn dequeue(&mut self, waiter: LockOwner) -> Option<LockWaiter> {
        let wait = self.waits.remove(&waiter)?;
        let queue = self.queues.get_mut(&wait.name)?;
        queue.retain(|claim| claim.owner != waiter);
        if queue.is_empty() {
            self.queues.remove(&wait.name);
        }
        Some(wait)
    }

    /// Resolves soft deadlocks by granting a lock out of order. On a real deadlock, removes
    /// `newcomer` from its queue and fails.
    fn break_cycles(&mut self, newcomer: LockOwner) -> Result<()> {
        while let Some(cycle) = self.cycle(newcomer) {
            let mut waits = cycle.iter().filter_map(|owner| self.waits.get(owner));
            match waits.find(|wait| self.is_free_for(&wait.name, wait.claim)) {
                Some(jumper) => self.grant(jumper.claim.owner),
                None => {
                    self.dequeue(newcomer);
                    let detail = format!("{} transactions wait for one another.", cycle.len());
                    let error = SqlState::DEADLOCK_DETECTED.because("deadlock detected");
                    return Err(error.with_detail(detail));
                }
            }
        }
        Ok(())
    }

    /// Finds a cycle through `start` in the wait-for graph, by depth-first search.
    fn cycle(&self, start: LockOwner) -> Option<Vec<LockOwner>> {
        let mut reached_from = HashMap::<LockOwner, LockOwner>::default();
        let mut frontier = vec![start];
        let mut followed = FollowedEdges::default();
        while let Some(waiter) = frontier.pop() {
            // A waiter has no edge to itself. If it is `start`, the others' edges to it are the
            // ones that we look for, so they must not count as followed.
            let blockers = if waiter == start {
                self.blockers(start)
            } else {
                self.new_blockers(waiter, &mut followed)
            };
            for blocker in blockers {
                if blocker == start {
                    let back = |owner: &LockOwner| reached_from.get(owner).copied();
                    return Some(std::iter::successors(Some(waiter), back).collect());
                }
                reached_from.entry(blocker).or_insert_with(|| {
                    frontier.push(blocker);
                    waiter
                });
            }
        }
        None
    }

    /// The holders that conflict with `waiter`, and for a relation lock also the conflicting
    /// waiters ahead of it. Other locks are always exclusive, so all their waiters wait for the
    /// single holder, and the queue adds no edges.
    fn blockers(&self, waiter: LockOwner) -> Vec<LockOwner> {
        self.new_blockers(waiter, &mut FollowedEdges::default())
    }

    /// The blockers of `waiter`, without those that `followed` has given another waiter for the
    /// same lock and mode. Otherwise a search would take quadratic time in the length of a queue.
    fn new_blockers<'a>(
        &'a self,
        waiter: LockOwner,
        followed: &mut FollowedEdges<'a>,
    ) -> Vec<LockOwner> {
        let Some(LockWaiter { name, claim, .. }) = self.waits.get(&waiter) else {
            return Vec::new();
        };
        let mut requests = Vec::new();
        let passed = followed.entry((name, claim.mode)).or_insert_with(|| {
            requests.extend(self.holders(name));
            HashSet::default()
        });
        if matches!(name, LockTag::Relation(_)) && !passed.contains(&waiter) {
            let rest = &self.queues[name][passed.len()..];
            for ahead in rest.iter().take_while(|other| *other != claim) {
                passed.insert(ahead.owner);
                requests.push(*ahead);
            }
        }
        requests
            .into_iter()
            .filter(|other| other.conflicts_with(*claim))
            .map(|other| other.owner)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_search_for_a_deadlock_follows_each_request_of_a_queue_once() {
        const WAITERS: u64 = 100;
        let mut table = LockTable::default();
        let name = LockTag::Relation("t".into());
        for owner in (0..=WAITERS).map(LockOwner) {
            table.request(&name, LockRequest { owner, mode: LockMode::Exclusive }).unwrap();
        }
        for order in [Vec::from_iter(1..=WAITERS), Vec::from_iter((1..=WAITERS).rev())] {
            let mut followed = FollowedEdges::default();
            let blockers =
                order.iter().flat_map(|it| table.new_blockers(LockOwner(*it), &mut followed));
            assert!(blockers.eq((0..WAITERS).map(LockOwner)));
        }
    }

    #[test]
    fn a_large_release_pauses_only_while_others_take_locks() {
        let table = Arc::default();
        let [mut large, mut other] =
            [1, 2].map(|owner| HeldLocks::new(Arc::clone(&table), LockOwner(owner)));
        let take = |locks: &mut HeldLocks| {
            let row = LockTag::Row(TableId(locks.owner.0), RowSlot(locks.count() as u32));
            locks.acquire(row, LockMode::Exclusive).now_or_never().unwrap().unwrap();
        };
        (0..100_000).for_each(|_| take(&mut large));
        large.release_with_pauses(50_000, |_| panic!("nobody else has asked for a lock"));

        take(&mut other);
        let mut pauses = 0;
        large.release_with_pauses(0, |_| {
            pauses += 1;
            if pauses < 5 {
                take(&mut other);
            }
        });
        assert_eq!((pauses, large.count()), (5, 0));
    }
}
