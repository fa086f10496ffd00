//! A confirmation of the epoch that begins at once, and that any number of sessions can wait for.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(10);

/// Resolves to whether the epoch was confirmed in time.
pub type Confirmation = Shared<BoxFuture<'static, bool>>;

/// Begins `confirming` without waiting for anybody to await the result.
pub fn begin_confirmation<E>(
    confirming: impl Future<Output = Result<(), E>> + Send + 'static,
) -> Confirmation {
    let confirmation = async { matches!(timeout(TIMEOUT, confirming).await, Ok(Ok(()))) };
    let confirmation = confirmation.boxed().shared();
    // The first poll asks for a round.
    _ = confirmation.clone().now_or_never();
    confirmation
}
