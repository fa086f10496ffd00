//! Stopping a member gracefully.
//!
//! Nothing that must be right depends on this, since a member may be killed at any moment. It only
//! spares clients a failed request, and commits the wait for an election.

use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

/// Lets whoever ends a process have its parts finish first. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Shutdown {
    begun: CancellationToken,
    parts: TaskTracker,
}

impl Shutdown {
    /// Begins the shutdown, and waits for every part that [delays](Shutdown::delay_for) it.
    pub async fn run(&self) {
        self.begun.cancel();
        self.parts.close();
        self.parts.wait().await;
    }

    /// Whether the process is about to end.
    pub fn has_begun(&self) -> bool {
        self.begun.is_cancelled()
    }

    /// Waits until it is.
    pub async fn begun(&self) {
        self.begun.cancelled().await;
    }

    /// Runs `part`, and has the shutdown wait until that ends or is dropped. It never returns, because
    /// a member stops as soon as any of its parts does.
    pub async fn delay_for<T>(self, part: impl Future<Output = ()>) -> T {
        self.parts.track_future(part).await;
        std::future::pending().await
    }
}
