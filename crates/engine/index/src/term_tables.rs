//! Which segments are worth their tables of terms.
//!
//! A table takes about as much heap for a small segment as for one ten times its size. Nobody
//! searches a build, which may have hundreds of small segments, and few search history. So only the
//! live segments of a replica that is ready get tables, and only those that are going to last.

use std::cmp::Reverse;

use snapdex_segment::Segment;

use crate::merge_policy::VersionKind;
use crate::part_state::PartState;

/// Beyond this many, segments are waiting to be merged, unless they have so many docs.
const LASTING_SEGMENTS: usize = 16;
const LASTING_DOCS: u32 = 1 << 20;

/// Gives tables to those that deserve them and lack them.
pub fn make_tables<'a>(part_states: impl Iterator<Item = &'a PartState>) {
    let live =
        part_states.filter(|part_state| part_state.version_counts().kind() == VersionKind::Live);
    let mut segments: Vec<&Segment> =
        live.filter_map(|part_state| part_state.part().segment()).collect();
    segments.sort_by_key(|segment| Reverse(segment.len()));
    for (rank, segment) in segments.into_iter().enumerate() {
        if rank < LASTING_SEGMENTS || segment.len() >= LASTING_DOCS {
            segment.make_tables();
        }
    }
}
