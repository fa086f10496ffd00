//! Chooses which segments of one kind to merge, by their sizes alone. It scores merges by skew, as
//! Lucene's `TieredMergePolicy` does.
//!
//! Every part adds a little to the cost of each search, and every merge rewrites its versions. A
//! merge is efficient when its inputs have similar sizes, because each version then lands in a much
//! larger segment and will not move again for a long time.
//!
//! The *skew* of a run of adjacent segments is the largest segment's fraction of their total size.
//! The policy merges the longest run whose skew is low enough, which saves the small segments a
//! merge of their own. Of several as long it takes the smallest, so that a backlog is cleared one
//! tier at a time. If there is none, and there are too many segments, it merges the run with the
//! lowest skew.

use std::cmp::Reverse;
use std::ops::Range;

/// The limits that decide when segments are merged.
#[derive(Clone, Copy)]
pub struct MergeThresholds {
    /// The highest skew at which a run is merged.
    even_skew: f64,
    /// The same for a run of more than [`LARGE_DOCS`].
    large_skew: f64,
    /// The most segments, not counting those that are too large to merge with another of their
    /// size.
    segments: usize,
}

/// Nobody searches a build, so it waits for thirteen segments of one size.
pub const BUILDING: MergeThresholds =
    MergeThresholds { even_skew: 0.08, large_skew: 0.08, segments: 48 };

/// Few searches read history segments, so they wait for about four of one size.
pub const HISTORY: MergeThresholds =
    MergeThresholds { even_skew: 0.3, large_skew: 0.3, segments: 8 };

/// Every search reads the live segments, so a segment is merged with others that total a third of
/// its size.
pub const IDLE: MergeThresholds = MergeThresholds { even_skew: 0.75, large_skew: 0.75, ..HISTORY };

/// Under traffic, a large segment waits for one of similar size. Saving one part is not worth half
/// a minute of a core.
pub const BUSY: MergeThresholds = MergeThresholds { large_skew: 0.55, ..IDLE };

const LARGE_DOCS: u64 = 1 << 20;

/// The most inputs to one merge.
const MAX_MERGE_INPUTS: usize = 16;

/// The run to merge next, given the number of docs in each segment, oldest first. Runs for which
/// the disk has no room are passed over.
pub fn choose_merge(
    sizes: &[u32],
    segment_docs: u32,
    thresholds: MergeThresholds,
    has_room: impl Fn(Range<usize>) -> bool,
) -> Option<Range<usize>> {
    let total = |run: &Range<usize>| sizes[run.clone()].iter().map(|&n| u64::from(n)).sum::<u64>();
    // A segment with only side records has no docs, and counts as having one.
    let skew = |run: &Range<usize>| {
        let largest = sizes[run.clone()].iter().copied().max().unwrap_or(0);
        (f64::from(largest) + 1.0) / (total(run) as f64 + run.len() as f64)
    };
    let runs = (0..sizes.len())
        .flat_map(|start| {
            (start + 2..=sizes.len().min(start + MAX_MERGE_INPUTS)).map(move |end| start..end)
        })
        .filter(|run| total(run) <= u64::from(segment_docs) && has_room(run.clone()));
    let crowded =
        sizes.iter().filter(|&&docs| docs <= segment_docs / 2).count() > thresholds.segments;
    let most_skew =
        |docs| if docs > LARGE_DOCS { thresholds.large_skew } else { thresholds.even_skew };
    let even = runs
        .clone()
        .filter(|run| skew(run) <= most_skew(total(run)))
        .max_by_key(|run| (run.len(), Reverse(total(run))));
    even.or_else(|| runs.filter(|_| crowded).min_by(|a, b| skew(a).total_cmp(&skew(b))))
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAP: u32 = 10_000_000;

    /// Seals segments of these sizes, merging after each. Returns the most segments that there were
    /// idle, and how often the average version was rewritten.
    fn simulate(seals: impl Iterator<Item = u32>, thresholds: MergeThresholds) -> (usize, f64) {
        let mut sizes = Vec::new();
        let mut most = 0;
        let mut sealed = 0.0;
        let mut rewritten = 0.0;
        for docs in seals {
            sizes.push(docs);
            sealed += f64::from(docs);
            while let Some(run) = choose_merge(&sizes, CAP, thresholds, |_| true) {
                let merged: u32 = sizes[run.clone()].iter().sum();
                assert!(merged <= CAP);
                rewritten += f64::from(merged);
                sizes.splice(run, [merged]);
            }
            most = most.max(sizes.len());
        }
        (most, rewritten / sealed)
    }

    #[test]
    fn a_day_of_small_checkpoints_leaves_few_segments() {
        let day = || (0..8640).map(|n| 200 + n * 7919 % 2000);
        let (most, rewrites) = simulate(day(), HISTORY);
        assert!(most <= 9 && rewrites < 8.0, "{most} segments, {rewrites} rewrites");
        let (most, rewrites) = simulate(day(), BUSY);
        assert!(most <= 9 && rewrites < 12.0, "{most} segments, {rewrites} rewrites");
    }

    #[test]
    fn a_large_build_is_rewritten_only_a_few_times() {
        let (most, rewrites) = simulate(std::iter::repeat_n(45_000, 733), BUILDING);
        assert!(most <= 30 && rewrites < 2.0, "{most} segments, {rewrites} rewrites");
    }

    #[test]
    fn a_backlog_shrinks_to_a_tenth_by_rewriting_each_version_once() {
        let mut sizes = vec![30_000; 400];
        let mut rewritten = 0;
        while sizes.len() > 40 {
            let run = choose_merge(&sizes, CAP, IDLE, |_| true).unwrap();
            let merged: u32 = sizes[run.clone()].iter().sum();
            rewritten += merged;
            sizes.splice(run, [merged]);
        }
        assert!(rewritten <= 400 * 30_000, "{rewritten}");
    }

    #[test]
    fn a_large_segment_is_not_rewritten_for_the_sake_of_small_ones() {
        assert_eq!(choose_merge(&[5_000_000, 900, 1000, 1100], CAP, HISTORY, |_| true), None);
        assert_eq!(
            choose_merge(&[5_000_000, 900, 1000, 1100, 950], CAP, HISTORY, |_| true),
            Some(1..5)
        );
        assert_eq!(choose_merge(&[5_000_000, 900_000], CAP, IDLE, |_| true), None);
        assert_eq!(choose_merge(&[5_000_000, 2_000_000], CAP, IDLE, |_| true), Some(0..2));
        assert_eq!(choose_merge(&[5_000_000, 2_000_000], CAP, BUSY, |_| true), None);
    }

    #[test]
    fn small_segments_are_not_merged_first_among_themselves() {
        assert_eq!(
            choose_merge(&[5_000_000, 400_000, 100_000, 100_000], CAP, BUSY, |_| true),
            Some(1..4)
        );
    }

    #[test]
    fn a_smaller_merge_is_chosen_when_space_is_short() {
        let sizes = [900, 1000, 1100, 950];
        let choose =
            |room| choose_merge(&sizes, CAP, IDLE, |run| sizes[run].iter().sum::<u32>() <= room);
        assert_eq!(
            [4000, 3000, 1900, 1000].map(choose),
            [Some(0..4), Some(0..3), Some(0..2), None]
        );
    }

    #[test]
    fn segments_without_docs_are_merged_too() {
        assert_eq!(choose_merge(&[0, 0, 0, 0], CAP, HISTORY, |_| true), Some(0..4));
    }
}
