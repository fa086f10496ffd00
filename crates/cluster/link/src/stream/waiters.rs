//! The callers that wait for a stream's changes to be durable, and when they give up.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::MutexGuard;
use snapdex_mvcc::Serial;
use snapdex_schema::{ErrorKind, Result};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout_at};

use super::{ChangeStream, ReplicationProgress};
use crate::latch::CountdownLatch;
use crate::node_client::PROGRESS_TIMEOUT;

/// A writer counts as blocked when its shard has made no progress for this long. That leaves time
/// to give up a build before the writer fails, at [`PROGRESS_TIMEOUT`].
const BLOCKED_WRITER_DELAY: Duration = Duration::from_secs(6);

/// How often a waiting writer asks whether its shard is down. It waits this long even in an outage,
/// which may just have ended.
const OUTAGE_POLL_INTERVAL: Duration = Duration::from_millis(20);

const NOT_DURABLE: &str =
    "cannot make changes durable; run `snapdex status` to see which nodes are down";

#[derive(Default)]
pub struct Waiters {
    waiting: Vec<(Serial, DurabilityWaiter)>,
    /// The last change of which a caller has been told that it is durable.
    relied_on: Serial,
}

enum DurabilityWaiter {
    /// A task, which looks at the state when it is woken.
    Task(oneshot::Sender<()>),
    /// This is counted down only if the change becomes durable.
    Latch(Arc<CountdownLatch>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StreamState {
    /// A majority has the changes up to here on disk.
    Durable(Serial),
    /// The generation is gone, so changes to it no longer matter.
    Dropped,
    /// A later incarnation has taken over.
    Fenced,
    /// The shard lacks changes that it was sent: its disks or the database's were reverted.
    /// Callers wait for the generation to be dropped.
    Lost,
}

impl ChangeStream {
    /// Waits until a majority of the shard's replicas has the changes up to `serial` on disk.
    pub async fn durable(&self, serial: Serial) -> Result<()> {
        self.wait_until(serial, |durable| durable >= serial).await
    }

    /// Counts `latch` down when the changes up to `serial` are durable. That is at once if they are
    /// durable already or the generation was dropped. If the stream ends meanwhile, the latch is
    /// not counted down.
    pub fn count_down_when_durable(&self, serial: Serial, latch: &Arc<CountdownLatch>) {
        let mut waiters = self.waiters.lock();
        let now = *self.state.borrow();
        match now {
            StreamState::Durable(durable) if durable < serial => {
                waiters.waiting.push((serial, DurabilityWaiter::Latch(latch.clone())));
            }
            StreamState::Durable(_) | StreamState::Dropped => {
                waiters.relied_on = waiters.relied_on.max(serial);
                drop(waiters);
                latch.count_down();
            }
            StreamState::Fenced | StreamState::Lost => {}
        }
    }

    /// Takes no change for durable any more that nobody relies on yet, until the shard has answered a
    /// batch that is sent from now on. Returns the last change that somebody does rely on.
    pub fn void_acknowledgements(&self) -> Serial {
        let waiters = self.waiters.lock();
        self.state.send_modify(|state| {
            if let StreamState::Durable(durable) = state {
                *durable = waiters.relied_on.min(*durable);
            }
        });
        self.voided.send_replace(());
        waiters.relied_on
    }

    /// Waits until `is_done` holds. It is tested now, and after each advance that reaches `least`.
    pub(super) async fn wait_until(
        &self,
        least: Serial,
        is_done: impl Fn(Serial) -> bool,
    ) -> Result<()> {
        let problem = loop {
            let woken = {
                // The state is read under this lock, so `advance` cannot miss the new waiter.
                let mut waiters = self.waiters.lock();
                let now = *self.state.borrow();
                match now {
                    StreamState::Durable(serial) if is_done(serial) => {
                        waiters.relied_on = waiters.relied_on.max(least);
                        return Ok(());
                    }
                    StreamState::Durable(_) | StreamState::Lost => {}
                    StreamState::Dropped => return Ok(()),
                    StreamState::Fenced => {
                        break "rejects this database process, because there is a new leader";
                    }
                }
                // Remove waiters that have given up, so that they do not pile up on a stuck shard.
                if waiters.waiting.len() == waiters.waiting.capacity() {
                    waiters.waiting.retain(
                        |(_, it)| !matches!(it, DurabilityWaiter::Task(task) if task.is_closed()),
                    );
                }
                let (waiter, woken) = oneshot::channel();
                waiters.waiting.push((least, DurabilityWaiter::Task(waiter)));
                woken
            };
            if !self.wait_while_advancing(woken).await {
                break NOT_DURABLE;
            }
        };
        Err(ErrorKind::Unavailable.because(format!("{} {problem}", self.label)))
    }

    /// Waits to be `woken`. Returns false if the shard has made no progress for a whole timeout.
    async fn wait_while_advancing(&self, mut woken: oneshot::Receiver<()>) -> bool {
        let mut deadline = Instant::now() + PROGRESS_TIMEOUT;
        while timeout_at(deadline, &mut woken).await.is_err() {
            deadline = *self.advanced_at.lock() + PROGRESS_TIMEOUT;
            if deadline <= Instant::now() {
                return false;
            }
        }
        true
    }

    /// Runs a writer's wait for this stream, and notes if the shard makes no progress meanwhile.
    /// It fails if the shard is down.
    pub async fn as_writer(&self, wait: impl Future<Output = Result<()>>) -> Result<()> {
        let watch = async {
            let began = Instant::now();
            loop {
                sleep(OUTAGE_POLL_INTERVAL).await;
                let stalled = began.max(*self.advanced_at.lock()).elapsed();
                self.has_blocked_writer.fetch_or(stalled >= BLOCKED_WRITER_DELAY, Relaxed);
                if self.outage.refuses_writer() {
                    let reason = format!("{} is down, and {NOT_DURABLE}", self.label);
                    return Err(ErrorKind::Unavailable.because(reason));
                }
            }
        };
        tokio::select! {
            biased;
            outcome = wait => outcome,
            refusal = watch => refusal,
        }
    }

    /// Whether writers that wait for the shard are being refused.
    pub fn is_down(&self) -> bool {
        self.outage.is_outage() || self.disk_gate.refuses_all()
    }

    /// Whether a writer has been blocked since the last call.
    pub fn take_blocked_writer(&self) -> bool {
        self.has_blocked_writer.swap(false, Relaxed)
    }

    /// Records what the shard's replicas have reported. Call it about once per second.
    pub fn record_replication(&self, replicated: ReplicationProgress) {
        self.replicated.send_replace(replicated);
    }

    /// Notes that batches are on their way to being durable, so that nobody gives up on them.
    pub(super) fn record_movement(&self) {
        self.outage.record_progress();
        *self.advanced_at.lock() = Instant::now();
    }

    /// Whether the stream has ended because the shard lacks changes that cannot be sent again.
    pub fn is_lost(&self) -> bool {
        *self.state.borrow() == StreamState::Lost
    }

    /// Ends the stream because its generation is being dropped.
    pub fn close_dropped(&self) {
        self.close(StreamState::Dropped);
    }

    /// Ends the stream because its incarnation is over.
    pub fn close_fenced(&self) {
        self.close(StreamState::Fenced);
    }

    pub(super) async fn ended(&self) {
        let has_ended = |state: &StreamState| !matches!(state, StreamState::Durable(_));
        let _ = self.state.subscribe().wait_for(has_ended).await;
    }

    pub(super) fn close(&self, end: StreamState) {
        self.advance(self.waiters.lock(), end);
        self.queue.lock().close();
    }

    /// Moves to `next`, unless the stream has ended. A lost one can still be dropped or fenced. Only
    /// progress restarts a waiter's timeout.
    pub(super) fn advance(&self, mut waiters: MutexGuard<Waiters>, next: StreamState) {
        let has_moved = self.state.send_if_modified(|state| {
            let moves = match state {
                StreamState::Durable(_) => *state != next,
                StreamState::Lost => matches!(next, StreamState::Dropped | StreamState::Fenced),
                StreamState::Dropped | StreamState::Fenced => false,
            };
            if moves {
                *state = next;
            }
            moves
        });
        if has_moved {
            *self.advanced_at.lock() = Instant::now();
            let is_due =
                |least: Serial| !matches!(next, StreamState::Durable(serial) if serial < least);
            let due: Vec<_> = waiters.waiting.extract_if(.., |(least, _)| is_due(*least)).collect();
            // A task looks at the state again, but a latch does not.
            let latches = due.iter().filter(|(_, it)| matches!(it, DurabilityWaiter::Latch(_)));
            waiters.relied_on = latches.map(|(least, _)| *least).fold(waiters.relied_on, Ord::max);
            drop(waiters);
            for (_, waiter) in due {
                match (waiter, next) {
                    (DurabilityWaiter::Task(task), _) => _ = task.send(()),
                    (DurabilityWaiter::Latch(latch), StreamState::Durable(_)) => latch.count_down(),
                    // The caller that closes a stream may hold locks that the latch's action needs.
                    (
                        DurabilityWaiter::Latch(_),
                        StreamState::Dropped | StreamState::Fenced | StreamState::Lost,
                    ) => {}
                }
            }
        }
    }
}
