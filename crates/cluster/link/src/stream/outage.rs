//! A circuit breaker for one shard.
//!
//! A writer holds its locks and its connection while it waits. That is worth it for an election, but
//! in a longer outage the waiting writers would soon take all of an application's connections.
//!
//! No writer is needed to find out that the outage is over, because the stream goes on sending.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::node_client::PROGRESS_TIMEOUT;

/// How long writers wait for a shard most of whose nodes cannot be reached. While they can, the shard
/// may only be busy or electing a leader, and gets [`PROGRESS_TIMEOUT`].
const NO_MAJORITY_TIMEOUT: Duration = Duration::from_secs(5);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct OutageDetector {
    silence: Mutex<Option<Silence>>,
    writer_waits: Notify,
}

/// A time in which batches are in flight, and none moves or is answered.
#[derive(Clone, Copy)]
struct Silence {
    since: Instant,
    is_outage: bool,
}

impl OutageDetector {
    pub fn record_sent(&self) {
        let begin = || Silence { since: Instant::now(), is_outage: false };
        self.silence.lock().get_or_insert_with(begin);
    }

    /// Ends the silence, until the next call of [`Self::record_sent`].
    pub fn record_progress(&self) {
        *self.silence.lock() = None;
    }

    /// Whether a writer that is waiting for the shard should give up.
    pub fn refuses_writer(&self) -> bool {
        self.writer_waits.notify_waiters();
        self.is_outage()
    }

    pub fn is_outage(&self) -> bool {
        self.silence.lock().is_some_and(|silence| silence.is_outage)
    }

    /// Judges each silence that keeps a writer waiting. `reaches_majority` must take a while to
    /// return false. No writer is refused until `before_refusing` has run.
    pub async fn run<R: Future<Output = bool>, B: Future<Output = ()>>(
        &self,
        reaches_majority: impl Fn() -> R,
        before_refusing: impl Fn() -> B,
    ) -> ! {
        loop {
            self.writer_waits.notified().await;
            let Some(Silence { since, .. }) = *self.silence.lock() else { continue };
            let ongoing = || self.silence.lock().filter(|silence| silence.since == since);
            let mut has_majority = true;
            let mut deadline = since + PROGRESS_TIMEOUT;
            loop {
                if has_majority {
                    sleep(CHECK_INTERVAL).await;
                }
                let Some(before) = ongoing() else { break };
                let asked = Instant::now();
                if reaches_majority().await != has_majority {
                    has_majority = !has_majority;
                    deadline =
                        asked + if has_majority { PROGRESS_TIMEOUT } else { NO_MAJORITY_TIMEOUT };
                }
                let is_outage = Instant::now() >= deadline;
                if is_outage && !before.is_outage && ongoing().is_some() {
                    before_refusing().await;
                }
                if let Some(silence) = self.silence.lock().as_mut().filter(|it| it.since == since) {
                    silence.is_outage = is_outage;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use tokio::sync::watch;
    use tokio::time::timeout;

    use super::*;

    #[derive(Default)]
    struct Shard {
        detector: OutageDetector,
        has_majority: watch::Sender<bool>,
        outages: AtomicUsize,
    }

    impl Shard {
        fn silent(has_majority: bool) -> Arc<Shard> {
            let shard = Arc::new(Shard::default());
            shard.has_majority.send_replace(has_majority);
            shard.detector.record_sent();
            let it = shard.clone();
            tokio::spawn(async move {
                let reaches_majority = || async {
                    let mut has_majority = it.has_majority.subscribe();
                    timeout(Duration::from_secs(1), has_majority.wait_for(|&has| has)).await.is_ok()
                };
                let count = || async { _ = it.outages.fetch_add(1, Relaxed) };
                it.detector.run(reaches_majority, count).await
            });
            shard
        }

        async fn seconds_until_refusal(&self) -> u64 {
            let began = Instant::now();
            while !self.detector.refuses_writer() {
                sleep(Duration::from_millis(20)).await;
            }
            began.elapsed().as_secs()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_first_writers_of_each_outage_wait() {
        let shard = Shard::silent(false);
        for outage in 1..=2 {
            assert_eq!(shard.seconds_until_refusal().await, 5);
            assert_eq!(shard.outages.load(Relaxed), outage);
            sleep(Duration::from_secs(60)).await;
            assert_eq!(shard.seconds_until_refusal().await, 0);
            shard.detector.record_progress();
            assert!(!shard.detector.refuses_writer());
            sleep(Duration::from_secs(60)).await;
            shard.detector.record_sent();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_shard_whose_nodes_answer_gets_longer() {
        assert_eq!(Shard::silent(true).seconds_until_refusal().await, 10);
    }

    #[tokio::test(start_paused = true)]
    async fn writers_wait_for_the_election_when_the_nodes_are_back() {
        let shard = Shard::silent(false);
        shard.seconds_until_refusal().await;
        shard.has_majority.send_replace(true);
        sleep(Duration::from_millis(100)).await;
        assert!(shard.seconds_until_refusal().await >= 9);
    }
}
