//! The nearest rows to a vector. Each of the whole index's is among the nearest of its leaf.

use snapdex_query::VectorQuery;
use snapdex_schema::{Key, Result};
use snapdex_segment::View;

use crate::cache::{CachingMatcher, IndexCacheHandle};
use crate::matching::QueryCompiler;
use crate::vector_distance::DistanceMeter;

/// The distance and the key of the `k` nearest visible matches in some parts, nearest first.
pub(super) fn find(
    query: &VectorQuery,
    k: usize,
    parts: &[(QueryCompiler, &View)],
    cache: IndexCacheHandle,
) -> Result<Vec<(f64, Key)>> {
    let mut meter = DistanceMeter::new(query);
    let mut nearest = Vec::new();
    let mut threshold = f64::INFINITY;
    for &(part, view) in parts {
        let column = part.reader.vectors(query.field);
        let matches =
            CachingMatcher::new(&query.filter, part.mapping, &[], cache).find(part, view)?;
        matches.listed()?.each_block(part.deadline, |docs| {
            for (doc, bound) in meter.lower_bounds(&column, docs, part.deadline)? {
                if bound > threshold {
                    continue;
                }
                let distance = meter.distance(&column, doc, part.deadline)?;
                debug_assert!(bound <= distance, "a bound that is too high could lose a neighbour");
                if distance <= threshold {
                    nearest.push((distance, part.reader.keys().key(doc)?));
                }
                // Waiting for a few more keeps the cost of cutting back constant for each.
                if nearest.len() > k + k / 2 {
                    keep_nearest(&mut nearest, k);
                    threshold = nearest[k - 1].0;
                }
            }
            Ok(())
        })?;
    }
    keep_nearest(&mut nearest, k);
    Ok(nearest)
}

/// Keeps the `k` nearest, and one more if a snapshot sees the last one's key twice, at one distance.
pub(super) fn keep_nearest(neighbours: &mut Vec<(f64, Key)>, k: usize) {
    neighbours.sort_by(|a, b| a.0.total_cmp(&b.0).then_with(|| a.1.cmp(&b.1)));
    let is_tied = neighbours.get(k).is_some_and(|next| neighbours[..k].last() == Some(next));
    neighbours.truncate(k + usize::from(is_tied));
}
