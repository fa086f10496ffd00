//! Finds exact percentiles by a radix select that spans the leaves.
//!
//! The first round counts all numbers by their leading bits. That gives the prefix of the number at
//! each wanted rank. Each later round counts only the numbers with those prefixes, by longer ones,
//! until a prefix is a whole number. No node ever holds more than a few thousand counts for a rank.

use snapdex_query::Percentiles;
use snapdex_schema::Result;

use super::replies::LeafReplies;
use crate::messages::malformed;
use crate::prefix_counts::NumberPrefix;

/// What is known of the percentiles in one bucket.
#[derive(Debug, Default)]
pub(crate) struct PercentileSelection {
    /// For each percent, its number's prefix, and its rank among the numbers with that prefix. It is
    /// `None` before the first round, and empty if there are no numbers.
    targets: Option<Vec<(NumberPrefix, u64)>>,
}

impl PercentileSelection {
    pub fn is_complete(&self) -> bool {
        self.targets.as_ref().is_some_and(|all| all.iter().all(|(prefix, _)| prefix.shift == 0))
    }

    /// The number at the percent with this index.
    pub fn number(&self, place: usize) -> Option<i128> {
        Some(self.targets.as_ref()?.get(place)?.0.bits)
    }

    /// The prefixes that the next round must look into.
    pub(super) fn open_prefixes(&self) -> Vec<NumberPrefix> {
        let prefixes = self.targets.iter().flatten().map(|&(prefix, _)| prefix);
        let mut open: Vec<_> = prefixes.filter(|prefix| prefix.shift > 0).collect();
        open.dedup();
        open
    }

    pub(super) fn absorb(&mut self, percents: &[f64], replies: &mut LeafReplies) -> Result<()> {
        let Some(targets) = &mut self.targets else {
            let counts = replies.prefix_counts()?;
            let total = counts.total();
            let rank = |percent: f64| {
                let from_one = (Percentiles::fraction(percent) * total as f64).ceil() as u64;
                from_one.min(total).saturating_sub(1)
            };
            self.targets = Some(percents.iter().filter_map(|&it| counts.find(rank(it))).collect());
            return Ok(());
        };
        for same_prefix in targets.chunk_by_mut(|a, b| a.0 == b.0).filter(|it| it[0].0.shift > 0) {
            let counts = replies.prefix_counts()?;
            for target in same_prefix {
                let is_longer = counts.shift < target.0.shift;
                *target = counts.find(target.1).filter(|_| is_longer).ok_or_else(malformed)?;
            }
        }
        Ok(())
    }
}
