//! The incarnations whose feed a replica has received, by their nonces, like PostgreSQL's timeline
//! history.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{IncarnationNonce, Position};

/// A snapshot gets its nonce when it is requested, so no nonce in use is older than this many.
const MAX_INCARNATIONS: usize = 64;

/// The nonce under which the generation was created, and those of its successors.
#[derive(Clone, Serialize, Deserialize)]
pub struct IncarnationChain {
    earlier: Arc<[IncarnationNonce]>,
    latest: IncarnationNonce,
}

impl IncarnationChain {
    pub fn starting_with(nonce: IncarnationNonce) -> Self {
        IncarnationChain { earlier: Arc::default(), latest: nonce }
    }

    /// The nonce that is in force where the replica has got to.
    pub fn latest(&self) -> IncarnationNonce {
        self.latest
    }

    /// Records that the feed has been followed to a position under `nonce`.
    pub fn follow(&mut self, nonce: IncarnationNonce) {
        if nonce != self.latest {
            let kept = &self.earlier[self.earlier.len().saturating_sub(MAX_INCARNATIONS - 2)..];
            self.earlier = [kept, &[self.latest]].concat().into();
            self.latest = nonce;
        }
    }

    /// Forgets the successors of `nonce`.
    pub fn go_back_to(&mut self, nonce: IncarnationNonce) {
        self.earlier = self.earlier.iter().copied().take_while(|&known| known != nonce).collect();
        self.latest = nonce;
    }

    /// Whether this history agrees with that of the incarnation `nonce` up to `position`. It does
    /// not if a restored database took over from that incarnation at or before `position`.
    pub fn shares(&self, nonce: IncarnationNonce, position: Position) -> bool {
        let successors = self.earlier.iter().skip(1).chain([&self.latest]);
        let mut steps = self.earlier.iter().zip(successors);
        nonce == self.latest || steps.any(|(&known, next)| known == nonce && position < next.since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_remembers_the_latest_incarnations_and_where_each_ended() {
        let nonce = |random| IncarnationNonce { since: Position(10 * random), random };
        let mut incarnations = IncarnationChain::starting_with(nonce(0));
        for random in 0..=100 {
            incarnations.follow(nonce(random));
        }
        let known = (0..=1000).filter(|random| incarnations.shares(nonce(*random), Position(0)));
        assert!(known.eq(101 - MAX_INCARNATIONS as u64..=100));
        assert!(incarnations.shares(nonce(98), Position(989)));
        assert!(!incarnations.shares(nonce(98), Position(990)));
    }
}
