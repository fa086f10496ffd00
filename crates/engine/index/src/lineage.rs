//! The incarnations whose history a replica has followed, by their signatures.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Signature, Succession};

/// A snapshot is signed when it is asked for, so none in use has a signer further back than this.
const REMEMBERED: usize = 64;

/// The signer of the base, and those who came after it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lineage(Arc<[Signature]>);

impl Lineage {
    pub fn starting_with(signature: Signature) -> Self {
        Lineage([signature].into())
    }

    /// This lineage and one more incarnation, if that one follows the last.
    pub fn extended(&self, succession: &Succession) -> Option<Self> {
        let latest = &self.0[self.0.len().saturating_sub(REMEMBERED - 1)..];
        (latest.last() == Some(&succession.follows))
            .then(|| Lineage([latest, &[succession.signature]].concat().into()))
    }

    pub fn contains(&self, signature: Signature) -> bool {
        self.0.iter().rev().any(|known| *known == signature)
    }
}

#[cfg(test)]
mod tests {
    use snapdex_mvcc::Position;

    use super::*;

    #[test]
    fn it_takes_only_a_successor_and_remembers_only_the_latest() {
        let signature = |random| Signature { since: Position(1), random };
        let step = |from, to| Succession {
            follows: signature(from),
            signature: signature(to),
            ..Succession::default()
        };
        let mut lineage = Lineage::starting_with(signature(0));
        for last in 0..100 {
            lineage = lineage.extended(&step(last, last + 1)).unwrap();
            assert!(lineage.extended(&step(last, 1000)).is_none());
        }
        let known = (0..=1000).filter(|random| lineage.contains(signature(*random)));
        assert!(known.eq(101 - REMEMBERED as u64..=100));
    }
}
