//! Asking other members something on behalf of any number of clients.
//!
//! A survey costs those members work on the threads that carry commits, so clients must not decide
//! how many there are. All who wait share the next one. It begins after they asked, so it is fresh.

use std::sync::Arc;
use std::time::Duration;

use snapdex_schema::{ErrorKind, Result};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

/// The least time between the starts of two surveys.
const SURVEY_INTERVAL: Duration = Duration::from_millis(25);
const MAX_WAITING: usize = 16 << 10;

/// One kind of survey, whose result is a `T`.
pub struct SharedSurvey<T>(mpsc::Sender<oneshot::Sender<Arc<T>>>);

impl<T: Send + Sync + 'static> SharedSurvey<T> {
    pub fn start<F>(survey: impl Fn() -> F + Send + 'static) -> Self
    where
        F: Future<Output = T> + Send + 'static,
    {
        let (sender, mut waiters) = mpsc::channel::<oneshot::Sender<_>>(MAX_WAITING);
        tokio::spawn(async move {
            let mut waiting = Vec::new();
            while waiters.recv_many(&mut waiting, MAX_WAITING).await > 0 {
                let clients = std::mem::take(&mut waiting);
                let surveying = survey();
                // Surveys may overlap, so that one which waits for a silent member delays no other.
                tokio::spawn(async move {
                    let result = Arc::new(surveying.await);
                    clients.into_iter().for_each(|client| _ = client.send(result.clone()));
                });
                sleep(SURVEY_INTERVAL).await;
            }
        });
        SharedSurvey(sender)
    }

    /// The result of a survey that begins after this call.
    pub async fn get(&self) -> Result<Arc<T>> {
        let (client, result) = oneshot::channel();
        let _ = self.0.send(client).await;
        result.await.map_err(|_| ErrorKind::Unavailable.because("the node is stopping"))
    }
}
