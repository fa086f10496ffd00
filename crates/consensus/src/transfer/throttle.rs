//! A limit on the bytes a second that all of a process's copies may move in one direction.
//!
//! Chunks pass one at a time, in order of arrival, each after the time that its bytes are worth. No
//! credit is saved up while nothing is copied, since a burst is just what the limit is to prevent.

use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout_at};

/// Timers fire late. So much of that is made up for, or a high limit could never be reached.
const CREDIT: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Throttle {
    /// 0 is no limit.
    bytes_a_second: watch::Sender<u64>,
    /// When the last chunk was due.
    last: Mutex<Option<Instant>>,
}

impl Throttle {
    pub fn set(&self, bytes_a_second: u64) {
        self.bytes_a_second.send_replace(bytes_a_second);
    }

    /// Waits until `bytes` more may be moved.
    pub async fn pass(&self, bytes: u64) {
        let mut last = self.last.lock().await;
        let now = Instant::now();
        let start = last.map_or(now, |last| last.max(now - CREDIT));
        let mut limit = self.bytes_a_second.subscribe();
        *last = loop {
            let bytes_a_second = *limit.borrow_and_update();
            if bytes_a_second == 0 {
                break None;
            }
            let due = start + Duration::from_secs_f64(bytes as f64 / bytes_a_second as f64);
            if due <= now || timeout_at(due, limit.changed()).await.is_err() {
                break Some(due);
            }
        };
    }
}
