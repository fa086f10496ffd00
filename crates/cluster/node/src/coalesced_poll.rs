//! Request coalescing: one poll of the other members serves any number of waiting clients.
//!
//! A poll makes those members work on the threads that carry commits, so clients must not control
//! how many there are. All waiting clients share the next poll. It begins after they asked, so its
//! result is fresh.

use std::sync::Arc;
use std::time::Duration;

use snapdex_schema::{ErrorKind, Result};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const MAX_WAITING: usize = 16 << 10;

/// One kind of poll, whose result is a `T`. Its argument is the greatest `A` of the clients that
/// wait for it.
pub struct CoalescedPoll<T, A = ()>(mpsc::Sender<(A, oneshot::Sender<Arc<T>>)>);

impl<T: Send + Sync + 'static> CoalescedPoll<T> {
    pub fn start<F>(survey: impl Fn() -> F + Send + 'static) -> Self
    where
        F: Future<Output = T> + Send + 'static,
    {
        CoalescedPoll::start_with(POLL_INTERVAL, move |()| survey())
    }

    pub async fn get(&self) -> Result<Arc<T>> {
        self.get_with(()).await
    }
}

impl<T: Send + Sync + 'static, A: Ord + Copy + Send + 'static> CoalescedPoll<T, A> {
    /// `interval` is the least time between the starts of two polls.
    pub fn start_with<F>(interval: Duration, survey: impl Fn(A) -> F + Send + 'static) -> Self
    where
        F: Future<Output = T> + Send + 'static,
    {
        let (sender, mut waiters) = mpsc::channel::<(A, oneshot::Sender<_>)>(MAX_WAITING);
        tokio::spawn(async move {
            loop {
                let mut clients = Vec::new();
                waiters.recv_many(&mut clients, MAX_WAITING).await;
                let Some(argument) = clients.iter().map(|client| client.0).max() else { return };
                let polling = survey(argument);
                // Polls may overlap, so that one which waits for a silent member delays no other.
                tokio::spawn(async move {
                    let result = Arc::new(polling.await);
                    clients.into_iter().for_each(|(_, client)| _ = client.send(result.clone()));
                });
                sleep(interval).await;
            }
        });
        CoalescedPoll(sender)
    }

    /// The result of a poll that begins after this call.
    pub async fn get_with(&self, argument: A) -> Result<Arc<T>> {
        let (client, result) = oneshot::channel();
        let _ = self.0.send((argument, client)).await;
        result.await.map_err(|_| ErrorKind::Unavailable.because("the node is stopping"))
    }
}
