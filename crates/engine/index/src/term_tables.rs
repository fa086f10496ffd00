//! Decides which segments get a hash table of their terms.
//!
//! A table takes about as much heap for a small segment as for one ten times its size. A build may
//! have hundreds of small segments and is not searched, and few searches read history segments. So
//! tables are built only for the live segments of a ready replica, and only for those that will not
//! be merged soon.

use std::cmp::Reverse;

use snapdex_segment::Segment;

use crate::merge_policy::VersionKind;
use crate::part_state::{PartSet, PartWithVisibility};

/// Segments beyond this many will be merged soon, unless they have at least [`LASTING_DOCS`] docs.
const LASTING_SEGMENTS: usize = 16;
const LASTING_DOCS: u32 = 1 << 20;

/// Builds the missing tables of the segments that qualify.
pub fn make_tables<'a>(part_states: impl Iterator<Item = &'a PartWithVisibility>) {
    let live =
        part_states.filter(|part_state| part_state.version_counts().kind() == VersionKind::Live);
    let mut segments: Vec<(PartSet, &Segment)> =
        live.filter_map(|it| Some((it.set(), it.part().segment()?))).collect();
    segments.sort_by_key(|&(set, segment)| (set as usize, Reverse(segment.len())));
    let sets = segments.chunk_by(|a, b| a.0 == b.0);
    for (rank, (_, segment)) in sets.flat_map(|set| set.iter().enumerate()) {
        if rank < LASTING_SEGMENTS || segment.len() >= LASTING_DOCS {
            segment.make_tables();
        }
    }
}
