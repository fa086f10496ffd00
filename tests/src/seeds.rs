//! The seeds of a random test.

use std::ops::Range;

/// The range that `SNAPDEX_SEEDS=17..18` names, or else `default`.
pub fn seeds(default: Range<u64>) -> Range<u64> {
    std::env::var("SNAPDEX_SEEDS").map_or(default, |range| {
        let (start, end) = range.split_once("..").expect("a range such as 0..100");
        start.parse().expect("a number")..end.parse().expect("a number")
    })
}
