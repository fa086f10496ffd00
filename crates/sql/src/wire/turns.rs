//! Keeping a thread free for short statements.
//!
//! Sessions share a few threads, and a commit needs several turns on them. If long statements could
//! have them all, each of those turns would wait for a turn of every long statement.

use std::pin::Pin;
use std::sync::LazyLock;
use std::task::Poll;
use std::time::{Duration, Instant};

use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;

/// A statement is long once it has had a thread for this time. Its waits do not count.
const LONG_STATEMENT: Duration = Duration::from_millis(10);
/// A session may be handed a permit while it is stuck writing to its client. Others then go on without.
const MAX_WAIT: Duration = Duration::from_secs(1);

/// A long statement holds one of these for each of its turns.
static PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new((Handle::current().metrics().num_workers() - 1).max(1)));

/// Runs `work`. Once it has proved long, it takes turns with other long work on all threads but one.
pub(super) async fn take_turns<F: Future>(mut work: Pin<&mut F>) -> F::Output {
    let mut worked = Duration::ZERO;
    loop {
        let permit = if worked < LONG_STATEMENT {
            None
        } else {
            Some(Box::pin(timeout(MAX_WAIT, PERMITS.acquire())).await)
        };
        let began = Instant::now();
        if let Poll::Ready(output) = futures::poll!(work.as_mut()) {
            return output;
        }
        worked += began.elapsed();
        drop(permit);
        // `work` has arranged for this task to be woken.
        futures::pending!();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use futures::future::join_all;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 3)]
    async fn long_statements_leave_a_thread_free() {
        let running = Arc::new(AtomicUsize::new(0));
        let statement = async |running: Arc<AtomicUsize>| {
            std::thread::sleep(LONG_STATEMENT);
            for _ in 0..10 {
                tokio::task::yield_now().await;
                assert!(running.fetch_add(1, SeqCst) < 2);
                std::thread::sleep(Duration::from_millis(1));
                running.fetch_sub(1, SeqCst);
            }
        };
        let sessions = (0..6).map(|_| statement(running.clone()));
        let sessions = sessions.map(|work| tokio::spawn(async { take_turns(pin!(work)).await }));
        assert!(join_all(sessions).await.iter().all(Result::is_ok));
    }
}
