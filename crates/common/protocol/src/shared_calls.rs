//! Calls whose reply serves all who were waiting when the call began.
//!
//! A search needs a snapshot from a call that began after it did, and a commit needs such a confirmation
//! of its epoch. With one call in flight at a time, each would first wait for half a round trip on
//! average, and for a whole one at worst. With a call for each, there would be as many packets as
//! callers. So a few calls overlap, evenly spaced over the round trip. A callee that slows down gets
//! fewer of them.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

const MAX_IN_FLIGHT: u32 = 6;
/// Calls that are quicker than this do not overlap, since there is little to gain.
const MIN_SPACING: Duration = Duration::from_millis(2);

/// Gives each waiter the reply to a `call` that began after it was sent, until no more can come.
pub async fn serve<T: Clone, F: Future<Output = T>>(
    mut waiters: mpsc::Receiver<oneshot::Sender<T>>,
    call: impl Fn() -> F,
) {
    let mut calls = FuturesUnordered::new();
    let mut last_began = Instant::now();
    let mut round_trip = Duration::ZERO;
    loop {
        let in_flight = calls.len() as u32;
        let due = last_began + (round_trip / MAX_IN_FLIGHT).max(MIN_SPACING);
        let mut served = Vec::new();
        let next = async {
            if in_flight > 0 && Instant::now() < due {
                sleep_until(due).await;
            }
            waiters.recv_many(&mut served, usize::MAX).await
        };
        tokio::select! {
            biased;
            Some(took) = calls.next() => round_trip = took,
            count = next, if in_flight < MAX_IN_FLIGHT => {
                if count == 0 {
                    return;
                }
                last_began = Instant::now();
                calls.push(answer(served, call()));
            }
        }
    }
}

/// Returns how long the call took.
async fn answer<T: Clone>(
    waiters: Vec<oneshot::Sender<T>>,
    call: impl Future<Output = T>,
) -> Duration {
    let began = Instant::now();
    let reply = call.await;
    for waiter in waiters {
        let _ = waiter.send(reply.clone());
    }
    began.elapsed()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_waiter_gets_a_later_call_after_a_sixth_of_a_round_trip_at_most() {
        const ROUND_TRIP: Duration = Duration::from_millis(30);
        let (waiting, waiters) = mpsc::channel(100);
        tokio::spawn(serve(waiters, async || {
            let began = Instant::now();
            sleep(ROUND_TRIP).await;
            began
        }));
        let ask = async |millis| {
            sleep(Duration::from_millis(millis)).await;
            let asked = Instant::now();
            let (waiter, reply) = oneshot::channel();
            waiting.send(waiter).await.unwrap();
            let began = reply.await.unwrap();
            assert!(began >= asked);
            assert!(millis < 60 || began - asked <= ROUND_TRIP / 6);
            began
        };
        let calls = BTreeSet::from_iter(join_all((0..600).map(ask)).await);
        assert!(calls.len() <= 600 / 5 + 1);
    }
}
