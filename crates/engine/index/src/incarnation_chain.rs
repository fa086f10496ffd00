//! The incarnations that a replica has followed, by their nonces, like PostgreSQL's timeline
//! history.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{IncarnationNonce, IncarnationStart};

/// A snapshot gets its nonce when it is requested, so no nonce in use is older than this many.
const MAX_INCARNATIONS: usize = 64;

/// The nonce of the backfill's incarnation, and those of its successors.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct IncarnationChain(Arc<[IncarnationNonce]>);

impl IncarnationChain {
    pub fn starting_with(nonce: IncarnationNonce) -> Self {
        IncarnationChain([nonce].into())
    }

    /// The chain with one more incarnation, or `None` if that incarnation does not follow the last.
    pub fn extended(&self, incarnation_start: &IncarnationStart) -> Option<Self> {
        let latest = &self.0[self.0.len().saturating_sub(MAX_INCARNATIONS - 1)..];
        (latest.last() == Some(&incarnation_start.follows))
            .then(|| IncarnationChain([latest, &[incarnation_start.nonce]].concat().into()))
    }

    pub fn contains(&self, nonce: IncarnationNonce) -> bool {
        self.0.iter().rev().any(|known| *known == nonce)
    }
}

#[cfg(test)]
mod tests {
    use snapdex_mvcc::Position;

    use super::*;

    #[test]
    fn it_takes_only_a_successor_and_remembers_only_the_latest() {
        let nonce = |random| IncarnationNonce { since: Position(1), random };
        let step = |from, to| IncarnationStart {
            follows: nonce(from),
            nonce: nonce(to),
            ..IncarnationStart::default()
        };
        let mut incarnations = IncarnationChain::starting_with(nonce(0));
        for last in 0..100 {
            incarnations = incarnations.extended(&step(last, last + 1)).unwrap();
            assert!(incarnations.extended(&step(last, 1000)).is_none());
        }
        let known = (0..=1000).filter(|random| incarnations.contains(nonce(*random)));
        assert!(known.eq(101 - MAX_INCARNATIONS as u64..=100));
    }
}
