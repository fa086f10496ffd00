//! Keeps writers from outrunning a shard's replicas.
//!
//! An acknowledgement says only that a batch is durable. What the replicas still have to do with it is
//! their *debt*, and fresh searches wait for that or pay for it. So each kind of [`Work`] has a window
//! of bytes. It is cut into slices, and the replicas are asked to say when they have indexed each.
//!
//! - Half of the replicas that answer decide, so a slow or a dead one stops nobody.
//! - Bulk work also waits while they are far behind with merges, and rests while searches wait for cores.
//! - While they get nowhere, a little still passes each second. So all work ends, and no client times out.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::Duration;

use snapdex_mvcc::Serial;
use snapdex_protocol::to_node::{Backlog, LONG_POLL};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::indexing_poll::IndexingPoll;

/// The bulk windows of an index's shards add up to this, within the bounds for each.
const BULK_BYTES: usize = 16 << 20;
const MIN_BULK_WINDOW_BYTES: usize = 32 << 10;
const MAX_BULK_WINDOW_BYTES: usize = 1 << 20;
/// The same while searches wait. An index may be sent this much for each rest.
const RESTING_BULK_BYTES: usize = 1 << 20;
/// This is some 70,000 small commits, so only a flood of larger ones ever waits.
const URGENT_WINDOW_BYTES: usize = 8 << 20;
const SLICES_PER_WINDOW: usize = 4;
const MAX_SLICE_BYTES: usize = 256 << 10;
/// Each poll in vain lets one part in this many of the largest window pass.
const FLOOR_DIVISOR: usize = 32;
const MIN_FLOOR_BYTES: usize = 4 << 10;
/// The same for a stream that a writer waits for, whose rows may all go to it. A backend must get some
/// 400 KiB through its socket within `snapdex.timeout`.
const MIN_AWAITED_FLOOR_BYTES: usize = 64 << 10;
/// However large a row is, it uses up no more than this many further polls' worth.
const MAX_OVERDRAWN_POLLS: isize = 3;
const MIN_REST: Duration = Duration::from_millis(4);
const MAX_REST: Duration = Duration::from_millis(400);
/// Analysers that multiply a text by up to this much count as ordinary.
const ORDINARY_TEXT_GROWTH: usize = 8;

/// Whether changes can wait for the replicas.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Work {
    /// They are of a short transaction, or of one that the database has let go ahead already.
    Urgent,
    /// They are of a backfill or a large transaction, and give way to everything else.
    Bulk,
}

/// What one kind of work has sent to one shard, and the replicas have yet to deal with.
pub struct ReplicaDebt {
    work: Work,
    windows: LazyLock<Windows, Box<dyn FnOnce() -> Windows + Send>>,
    ledger: watch::Sender<Ledger>,
}

struct Windows {
    max_bytes: usize,
    resting_bytes: usize,
}

#[derive(Default)]
struct Ledger {
    /// The last change and the size of each full slice, oldest first.
    slices: VecDeque<(Serial, usize)>,
    /// The same for the slice that is being filled.
    filling: (Serial, usize),
    /// The size of all of them.
    owed_bytes: usize,
    window_bytes: usize,
    /// What may pass beyond the window. Any of it admits a row of any size, so it can be negative.
    floor_bytes: isize,
    is_resting: bool,
}

impl Ledger {
    fn has_room(&self) -> bool {
        self.owed_bytes < self.window_bytes || self.floor_bytes > 0
    }

    fn pay(&mut self, through: Serial) {
        while let Some((_, bytes)) = self.slices.pop_front_if(|(last, _)| *last <= through) {
            self.owed_bytes -= bytes;
        }
        self.floor_bytes = 0;
    }
}

impl ReplicaDebt {
    pub fn urgent() -> ReplicaDebt {
        let bytes = URGENT_WINDOW_BYTES;
        ReplicaDebt::new(Work::Urgent, move || Windows { max_bytes: bytes, resting_bytes: bytes })
    }

    /// For one of so many shards, whose analysers multiply a text by `text_growth`. That compiles them,
    /// which no takeover should wait for, so it is called only when there is bulk work.
    pub fn bulk(shards: u16, text_growth: impl FnOnce() -> usize + Send + 'static) -> ReplicaDebt {
        ReplicaDebt::new(Work::Bulk, move || {
            let divisor = text_growth().div_ceil(ORDINARY_TEXT_GROWTH);
            let share_of = |bytes: usize| {
                let of_ordinary_rows = (bytes / usize::from(shards)).min(MAX_BULK_WINDOW_BYTES);
                (of_ordinary_rows / divisor).max(MIN_BULK_WINDOW_BYTES)
            };
            Windows { max_bytes: share_of(BULK_BYTES), resting_bytes: share_of(RESTING_BULK_BYTES) }
        })
    }

    fn new(work: Work, windows: impl FnOnce() -> Windows + Send + 'static) -> ReplicaDebt {
        // The first change sets the real window.
        let ledger = Ledger { window_bytes: MIN_BULK_WINDOW_BYTES, ..Ledger::default() };
        ReplicaDebt {
            work,
            windows: LazyLock::new(Box::new(windows)),
            ledger: watch::Sender::new(ledger),
        }
    }

    /// Whether another change may be sent.
    pub fn has_room(&self) -> bool {
        self.ledger.borrow().has_room()
    }

    pub async fn until_room(&self) {
        let _ = self.ledger.subscribe().wait_for(Ledger::has_room).await;
    }

    /// Counts changes up to `last`, and narrows the window to `limit_bytes` until the next call. Returns
    /// true if they fill a slice, which must then be sent.
    pub fn add(&self, last: Serial, bytes: usize, limit_bytes: usize) -> bool {
        self.ledger.send_if_modified(|ledger| {
            if ledger.owed_bytes >= ledger.window_bytes {
                let least = -MAX_OVERDRAWN_POLLS * self.floor_bytes(true);
                ledger.floor_bytes = (ledger.floor_bytes - bytes as isize).max(least);
            }
            ledger.window_bytes = limit_bytes.min(match ledger.is_resting {
                true => self.windows.resting_bytes,
                false => self.windows.max_bytes,
            });
            ledger.owed_bytes += bytes;
            ledger.filling = (ledger.filling.0.max(last), ledger.filling.1 + bytes);
            let slice_bytes = (ledger.window_bytes / SLICES_PER_WINDOW).min(MAX_SLICE_BYTES);
            let is_full = ledger.filling.1 >= slice_bytes;
            if is_full {
                ledger.slices.push_back(std::mem::take(&mut ledger.filling));
            }
            is_full
        })
    }

    fn floor_bytes(&self, is_awaited: bool) -> isize {
        let least = if is_awaited { MIN_AWAITED_FLOOR_BYTES } else { MIN_FLOOR_BYTES };
        (self.windows.max_bytes / FLOOR_DIVISOR).max(least) as isize
    }

    /// Asks the replicas about one slice after another. `durable` says how far the stream is that.
    pub async fn follow(&self, poll: &impl IndexingPoll, durable: impl Fn() -> Serial) -> ! {
        let tolerated = if self.work == Work::Bulk { Backlog::Ordinary } else { Backlog::Excess };
        let mut rest = Duration::ZERO;
        loop {
            let idle_since = Instant::now();
            let oldest = self.oldest_slice().await;
            if idle_since.elapsed() > LONG_POLL {
                rest = Duration::ZERO;
            }
            if !rest.is_zero() {
                sleep(rest).await;
            }
            let answer = poll.ask(oldest, tolerated).await;
            rest = next_rest(rest, self.work == Work::Bulk && answer.searches_wait);
            let granted = self.floor_bytes(self.ledger.receiver_count() > 0);
            self.ledger.send_modify(|ledger| {
                ledger.is_resting = !rest.is_zero();
                match answer.indexed {
                    Some(indexed) if indexed >= oldest => ledger.pay(indexed),
                    Some(indexed) if indexed < durable() => {
                        let unspent = ledger.floor_bytes;
                        ledger.floor_bytes = (unspent + granted).min(granted.max(unspent));
                    }
                    // The shard is down, or slow to reach. Its queue then holds writers back, or fails them.
                    _ => ledger.pay(Serial(u64::MAX)),
                }
            });
        }
    }

    async fn oldest_slice(&self) -> Serial {
        let mut ledger = self.ledger.subscribe();
        let ledger = ledger.wait_for(|ledger| !ledger.slices.is_empty()).await;
        ledger.expect("the debt owns the sender").slices[0].0
    }
}

/// A rest grows faster than it shrinks, so that searches wait at a minority of the polls.
fn next_rest(rest: Duration, searches_wait: bool) -> Duration {
    match searches_wait {
        true => (rest * 2).clamp(MIN_REST, MAX_REST),
        false if rest <= MIN_REST => Duration::ZERO,
        false => rest * 3 / 4,
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::timeout;

    use super::*;
    use crate::stream::indexing_poll::PollAnswer;

    const MIB: u64 = 1 << 20;

    /// Replicas that index so many bytes a second. Each byte counts as one change.
    #[derive(Default)]
    struct Replicas {
        bytes_per_second: u64,
        backlog: Backlog,
        searches_wait: bool,
        are_silent: bool,
        indexed: Cell<u64>,
    }

    impl IndexingPoll for Replicas {
        async fn ask(&self, through: Serial, tolerated: Backlog) -> PollAnswer {
            let is_tolerated = self.backlog <= tolerated;
            let bytes = (through.0 - self.indexed.get()).min(self.bytes_per_second);
            let is_enough = is_tolerated && self.indexed.get() + bytes == through.0;
            let seconds = if is_enough { bytes as f64 / self.bytes_per_second as f64 } else { 1.0 };
            sleep(Duration::from_secs_f64(seconds)).await;
            self.indexed.set(self.indexed.get() + bytes);
            let indexed = Serial(if is_tolerated { self.indexed.get() } else { 0 });
            let indexed = (!self.are_silent).then_some(indexed);
            PollAnswer { indexed, searches_wait: self.searches_wait }
        }
    }

    fn fast() -> Replicas {
        Replicas { bytes_per_second: 20 * MIB, ..Replicas::default() }
    }

    /// How many MiB a writer that never rests gets to send in a minute, in rows of this size.
    async fn sent(debt: ReplicaDebt, replicas: Replicas, row_bytes: u64) -> u64 {
        let sent = Cell::new(0);
        let writing = async {
            loop {
                debt.until_room().await;
                sent.set(sent.get() + row_bytes);
                debt.add(Serial(sent.get()), row_bytes as usize, usize::MAX);
            }
        };
        let following = debt.follow(&replicas, || Serial(sent.get()));
        let _ = timeout(Duration::from_secs(60), async { tokio::join!(writing, following) }).await;
        sent.get() / MIB
    }

    async fn sent_in_bulk(replicas: Replicas) -> u64 {
        sent(ReplicaDebt::bulk(6, || 1), replicas, 8 << 10).await
    }

    #[tokio::test(start_paused = true)]
    async fn bulk_work_goes_at_the_replicas_pace() {
        assert_eq!(sent_in_bulk(Replicas { bytes_per_second: MIB, ..fast() }).await, 60);
        assert!(sent_in_bulk(fast()).await > 1000);
    }

    #[tokio::test(start_paused = true)]
    async fn only_bulk_work_waits_for_merges_and_searches_and_it_never_stops() {
        let merging = || Replicas { backlog: Backlog::Excess, ..fast() };
        let searching = || Replicas { searches_wait: true, ..fast() };
        assert_eq!(sent_in_bulk(merging()).await, 4);
        assert!((5..30).contains(&sent_in_bulk(searching()).await));
        for replicas in [merging(), searching()] {
            assert!(sent(ReplicaDebt::urgent(), replicas, 8 << 10).await > 1000);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stuck_replicas_are_sent_little_even_in_large_rows() {
        assert_eq!(sent_in_bulk(Replicas::default()).await, 4);
        assert_eq!(sent(ReplicaDebt::bulk(6, || 1), Replicas::default(), MIB).await, 16);
    }

    #[tokio::test(start_paused = true)]
    async fn the_floor_does_not_fall_with_the_window() {
        for debt in [ReplicaDebt::bulk(1, || 16_000), ReplicaDebt::bulk(1000, || 1)] {
            let merging = Replicas { backlog: Backlog::Excess, ..fast() };
            assert_eq!(sent(debt, merging, 100).await, 3);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn silent_replicas_have_no_debt() {
        assert!(sent_in_bulk(Replicas { are_silent: true, ..Replicas::default() }).await >= 60);
    }
}
