//! Locking several tables that other transactions lock in any order.

use std::time::{Duration, Instant};

use super::{Lock, TableId};

/// This is far less than the default `deadlock_timeout`, and more than most writers take.
const FIRST_PATIENCE: Duration = Duration::from_millis(50);
/// Readers can be made to wait for this long.
const BRIEF_WAIT: Duration = Duration::from_millis(500);

/// Takes them all. To hold one while waiting for another invites a deadlock, so it does that only briefly,
/// and then lets go and begins with the one that it lacked. Its patience doubles each time, since busy
/// tables may never be free together.
pub fn lock_together(locks: impl IntoIterator<Item = Lock>) {
    let locks = Vec::from_iter(locks);
    let mut awaited: Option<&Lock> = None;
    let mut patience = Duration::ZERO;
    loop {
        let began = Instant::now();
        let is_busy = |lock: &Lock| !lock.acquire_within(patience.saturating_sub(began.elapsed()));
        let busy = locks.iter().position(is_busy);
        awaited.inspect(|it| it.release());
        let Some(busy) = busy else { return };
        locks[..busy].iter().for_each(Lock::release);
        if awaited.is_none() {
            locks.iter().for_each(Lock::wait_for_writers);
        }
        awaited.insert(&locks[busy]).acquire();
        patience = FIRST_PATIENCE.max(patience * 2);
    }
}

/// Waits, blocking nobody, until only brief transactions use the tables, or `try_lock` succeeds. Every
/// reader would queue behind a request for an exclusive lock, for as long as the longest one lasts.
pub fn outwait_long_readers(tables: &[TableId], try_lock: impl Fn() -> bool) {
    let mut brief = BRIEF_WAIT;
    while !try_lock() {
        let began = Instant::now();
        tables.iter().for_each(|table| table.wait_for_users());
        if began.elapsed() < brief {
            return;
        }
        // Otherwise long transactions that overlap would keep us waiting for ever.
        brief *= 4;
    }
}
