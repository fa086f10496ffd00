//! What a new relay does about the writers that are still committing in the last incarnation.
//!
//! The shards forget those when the next begins, so it waits for them. But a process that is stopped or
//! hangs must not stop all others for good. So in the end its fence is revoked, after the generations
//! that it has changed or built have been given up. Its outcome then concerns no index.

use std::io;
use std::time::{Duration, Instant};

use super::feed_log::DurableFeedLog;
use crate::pg::shared_memory::{self, FenceHolder};
use crate::pg::{transaction, wal, worker};
use crate::wal_record::WalRecord;
use crate::xid::Xid;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// No poll counts for longer, since the whole server may have been paused.
const MAX_POLL_TIME: Duration = Duration::from_millis(100);
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const WAL_RELEASE_INTERVAL: Duration = Duration::from_secs(5);
/// This is below the default `snapdex.timeout`, so that other writers only wait.
const FENCE_TIMEOUT: Duration = Duration::from_secs(10);

/// Waits until no writer of an earlier incarnation can log a commit or a `PREPARE` any more. It returns
/// those that it has given up waiting for.
///
/// That can take any time, so the slot must not keep the WAL meanwhile. Call it before this relay has
/// taken the slot.
pub fn await_holders() -> io::Result<Vec<Xid>> {
    let mut waited = Duration::ZERO;
    let mut released = Instant::now();
    loop {
        let polled = Instant::now();
        let holders = undecided_holders();
        let Some(first) = holders.first() else { return Ok(Vec::new()) };
        if waited >= FENCE_TIMEOUT {
            // If they only wait for a slow disk, then this does too.
            wal::flush(wal::write(&WalRecord::CaptureStopped(Vec::new())));
            std::thread::sleep(MAX_POLL_TIME);
            return Ok(holders.iter().map(|holder| holder.xid).collect());
        }
        // PostgreSQL takes some locks after our last hook, and any role can keep one from itself.
        if waited >= LOCK_TIMEOUT {
            let blocked = holders.iter().filter(|holder| holder.waits_for_lock);
            blocked.for_each(|holder| worker::cancel_backend(holder.pid));
        }
        if released.elapsed() >= WAL_RELEASE_INTERVAL {
            pgrx::warning!(
                "the Snapdex relay cannot start until process {} has committed or aborted \
                 transaction {}",
                first.pid,
                first.xid.0
            );
            DurableFeedLog::release_wal()?;
            released = Instant::now();
        }
        std::thread::sleep(POLL_INTERVAL);
        worker::handle_signals();
        waited += polled.elapsed().min(MAX_POLL_TIME);
    }
}

/// Revokes their fences, if they still hold them. Call it before the incarnation begins.
pub fn revoke(overdue: &[Xid], log: &mut DurableFeedLog) {
    for holder in undecided_holders().into_iter().filter(|it| overdue.contains(&it.xid)) {
        let FenceHolder { xid, pid, .. } = holder;
        // It wrote its record before it took the fence, and that has been flushed.
        log.read(|_, _| {});
        let changed = log.wal_state.generations_changed_by(xid);
        changed.into_iter().for_each(|generation| _ = wal::write(&WalRecord::Lost(generation)));
        wal::flush(wal::write(&WalRecord::IfCommitted(xid, None)));
        log.read(|_, _| {});
        shared_memory::revoke_fence(xid);
        pgrx::warning!(
            "process {pid} is stuck in the commit of transaction {}, so the Snapdex indexes that it \
             has changed are stale, and will be rebuilt once it has ended",
            xid.0
        );
    }
}

/// A holder that has logged its outcome may go on waiting for a standby.
fn undecided_holders() -> Vec<FenceHolder> {
    let mut holders = shared_memory::fence_holders();
    holders.retain(|it| !it.waits_for_standby && !transaction::has_committed(it.xid));
    holders
}
