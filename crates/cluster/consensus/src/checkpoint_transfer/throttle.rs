//! A limit on the bytes per second that all of a process's copies may move in one direction.
//!
//! Chunks pass in order of arrival. Each waits for the time that the previous chunk takes at the
//! limit, so cancelling a wait loses nothing. No credit accumulates while nothing is copied,
//! because the limit exists to prevent bursts.

use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout_at};

/// Timers fire late. Up to this much lateness is made up for, or a high limit could never be
/// reached.
const CREDIT: Duration = Duration::from_millis(10);
/// A slower copy would look abandoned to its exporter.
const MIN_BYTES_PER_SECOND: u64 = 64 << 10;

#[derive(Default)]
pub struct Throttle {
    /// 0 is no limit.
    bytes_per_second: watch::Sender<u64>,
    /// When the last chunk passed, and its size.
    last: Mutex<Option<(Instant, u64)>>,
}

impl Throttle {
    pub fn set(&self, bytes_per_second: u64) {
        self.bytes_per_second.send_replace(bytes_per_second);
    }

    /// Waits until `bytes` more may be moved.
    pub async fn pass(&self, bytes: u64) {
        let mut last = self.last.lock().await;
        let mut limit = self.bytes_per_second.subscribe();
        let due = loop {
            let bytes_per_second = *limit.borrow_and_update();
            let now = Instant::now();
            let Some((passed, owed_bytes)) = last.filter(|_| bytes_per_second > 0) else {
                break now;
            };
            let seconds = owed_bytes as f64 / bytes_per_second.max(MIN_BYTES_PER_SECOND) as f64;
            let due = passed + Duration::from_secs_f64(seconds);
            if due <= now || timeout_at(due, limit.changed()).await.is_err() {
                break due.max(now - CREDIT);
            }
        };
        *last = Some((due, bytes));
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const MIB: u64 = 1 << 20;

    /// How long `copies` of a hundred chunks each take, by Tokio's paused clock.
    async fn seconds(throttle: &Throttle, copies: usize, chunk_bytes: u64) -> f64 {
        let start = Instant::now();
        let copy = async |_| {
            for _ in 0..100 {
                throttle.pass(chunk_bytes).await;
            }
        };
        join_all((0..copies).map(copy)).await;
        start.elapsed().as_secs_f64().round()
    }

    #[tokio::test(start_paused = true)]
    async fn all_copies_share_the_limit_and_save_nothing_up() {
        let throttle = Throttle::default();
        assert_eq!(seconds(&throttle, 3, MIB).await, 0.0);
        throttle.set(10 * MIB);
        assert_eq!(seconds(&throttle, 3, MIB).await, 30.0);
        sleep(Duration::from_secs(1000)).await;
        assert_eq!(seconds(&throttle, 1, MIB).await, 10.0);
    }

    #[tokio::test(start_paused = true)]
    async fn chunks_that_are_worth_less_than_a_tick_of_the_timer_still_reach_the_limit() {
        let throttle = Throttle::default();
        throttle.set(1000 * MIB);
        assert_eq!(seconds(&throttle, 400, MIB / 4).await, 10.0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_limit_holds_for_a_chunk_that_is_already_waiting() {
        let throttle = Throttle::default();
        throttle.set(MIB);
        let lift = async {
            sleep(Duration::from_secs(2)).await;
            throttle.set(0);
        };
        assert_eq!(tokio::join!(seconds(&throttle, 1, 100 * MIB), lift).0, 2.0);
    }
}
