//! Keeps a proposal of a new map in view even if its caller has given up.
//!
//! A proposal is logged whether or not anybody waits for it. If the next change began before it was
//! committed, both would be made from the same map. The log would then hold two different maps with
//! one version, and a copy of the first would conflict with the live map.

use futures::FutureExt;
use futures::future::BoxFuture;
use snapdex_consensus::ProposeError;

type Outcome = Result<u64, ProposeError>;

/// The last proposal, until its outcome is known.
#[derive(Default)]
pub struct PendingProposal(Option<BoxFuture<'static, Outcome>>);

impl PendingProposal {
    /// Waits for `proposal`. If this is cancelled, [`settle`](Self::settle) waits for it instead.
    pub async fn wait_for(
        &mut self,
        proposal: impl Future<Output = Outcome> + Send + 'static,
    ) -> Outcome {
        assert!(self.0.is_none(), "a map is proposed only when the one before it has an outcome");
        let outcome = self.0.insert(proposal.boxed()).await;
        self.0 = None;
        outcome
    }

    /// Waits until the last proposal has been committed, or has failed.
    pub async fn settle(&mut self) {
        if let Some(proposal) = &mut self.0 {
            let _ = proposal.await;
            self.0 = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn the_next_change_waits_for_a_proposal_whose_caller_has_given_up() {
        let mut pending = PendingProposal::default();
        let (commit, committed) = oneshot::channel();
        assert!(pending.wait_for(async { committed.await.unwrap() }).now_or_never().is_none());
        for _ in 0..2 {
            assert!(pending.settle().now_or_never().is_none());
        }
        commit.send(Ok(7)).unwrap();
        assert!(pending.settle().now_or_never().is_some());
        assert!(matches!(pending.wait_for(async { Ok(8) }).now_or_never(), Some(Ok(8))));
    }
}
