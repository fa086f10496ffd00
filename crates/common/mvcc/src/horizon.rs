//! The horizon says which snapshots can still be searched, and therefore which versions must be
//! kept. It is like PostgreSQL's xmin horizon, but it can have gaps.
//!
//! ```text
//!   positions ──────●───────────[═══]──────────────┃━━━━━━━━━━━━━━━━━━►
//!                 a pin     a snapshot with     the horizon: every later snapshot is kept
//!                           running writers
//!   a version    ├──────┤  ├┤         ├────────┤
//!                 stays    goes         goes
//! ```
//!
//! The database computes the horizon atomically with respect to opening snapshots, and sends it
//! through the feed. A version whose whole lifetime lies in a gap can be removed, so a long report
//! keeps only the versions that it sees.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{Position, Snapshot};

/// Every replica copies the horizon and saves it in its manifests, so its size must not depend on
/// how many snapshots clients open.
const MAX_OPEN_SPANS: usize = 1024;

/// The positions that an open or a future snapshot may look at. The default keeps them all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    /// No snapshot that is opened from now on, except as a copy of an open one, looks before this.
    position: Position,
    /// The earlier positions that open snapshots use. The ranges are sorted, and none touches the
    /// next.
    open: Vec<RangeInclusive<Position>>,
}

impl Horizon {
    /// About how much memory it takes.
    pub fn size_bytes(&self) -> usize {
        size_of::<Horizon>() + size_of_val(self.open.as_slice())
    }

    /// Keeps everything from `position` on, and the spans of the `open` snapshots.
    pub fn new(
        mut position: Position,
        open: impl IntoIterator<Item = RangeInclusive<Position>>,
    ) -> Self {
        let mut spans: Vec<_> = open.into_iter().filter(|span| !span.is_empty()).collect();
        spans.sort_by_key(|span| *span.start());
        let reaches =
            |span: &RangeInclusive<Position>, at: Position| span.end().0.saturating_add(1) >= at.0;
        // Join the spans that overlap or touch, and then those that reach `position`.
        spans.dedup_by(|later, earlier| {
            let joins = reaches(earlier, *later.start());
            if joins {
                *earlier = *earlier.start()..=*earlier.end().max(later.end());
            }
            joins
        });
        while let Some(span) = spans.pop_if(|span| reaches(span, position)) {
            position = position.min(*span.start());
        }
        debug_assert!(
            spans.is_sorted_by(|earlier, later| !reaches(earlier, *later.start())),
            "lookups search the spans by bisection, so they must be sorted and apart"
        );
        Horizon { position, open: spans }
    }

    /// Everything from here on is kept.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The spans that are kept before [`Horizon::position`], in order.
    pub fn open(&self) -> &[RangeInclusive<Position>] {
        &self.open
    }

    /// Whether a replica that has cleaned up to this horizon can still answer at `snapshot`.
    pub fn keeps(&self, snapshot: &Snapshot) -> bool {
        self.keeps_span(snapshot.span())
    }

    fn keeps_span(&self, span: RangeInclusive<Position>) -> bool {
        *span.start() >= self.position
            || self
                .first_reaching(*span.start())
                .is_some_and(|open| open.start() <= span.start() && span.end() <= open.end())
    }

    /// Whether a kept snapshot may see a version that was created by the commit at `began` and
    /// ended by the commit at `ended`. A backfilled row began at position 0.
    pub fn needs(&self, began: Position, ended: Position) -> bool {
        ended > self.position
            || self.first_reaching(began).is_some_and(|open| *open.start() < ended)
    }

    /// Keeps only what both keep.
    pub fn intersection(&self, other: &Horizon) -> Horizon {
        let spans = |horizon: &Horizon| {
            let future = horizon.position..=Position(u64::MAX);
            horizon.open.iter().cloned().chain([future]).collect::<Vec<_>>()
        };
        let ours = spans(self);
        let theirs = spans(other);
        let shared = ours.iter().flat_map(|our| {
            let reaching = &theirs[theirs.partition_point(|their| their.end() < our.start())..];
            let overlapping = reaching.iter().take_while(|their| their.start() <= our.end());
            overlapping.map(|their| *our.start().max(their.start())..=*our.end().min(their.end()))
        });
        Horizon::new(self.position.max(other.position), shared)
    }

    /// Fills the narrowest gaps until the number of spans is within the limit. That only keeps more
    /// versions. But replicas may have cleaned up what the `previous` horizon gave up, so only gaps
    /// that it keeps whole are filled. Those are enough, if it was within the limit itself.
    pub fn limited(self, previous: &Horizon) -> Horizon {
        self.limited_to(MAX_OPEN_SPANS, previous)
    }

    fn limited_to(self, max_spans: usize, previous: &Horizon) -> Horizon {
        let excess = self.open.len().saturating_sub(max_spans);
        if excess == 0 {
            return self;
        }
        let next_starts = self.open[1..].iter().map(|span| *span.start()).chain([self.position]);
        let gaps = self.open.iter().zip(next_starts).map(|(span, next)| *span.end()..=next);
        let mut gaps = Vec::from_iter(gaps.filter(|gap| previous.keeps_span(gap.clone())));
        // Filling the last gap holds back all later cleanup, so that is the last resort.
        gaps.sort_by_key(|gap| (*gap.end() == self.position, gap.end().0 - gap.start().0));
        gaps.truncate(excess);
        Horizon::new(self.position, self.open.into_iter().chain(gaps))
    }

    /// The first open span that does not end before `position`.
    fn first_reaching(&self, position: Position) -> Option<&RangeInclusive<Position>> {
        self.open.get(self.open.partition_point(|span| *span.end() < position))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every horizon over a few positions, against the set of positions that it stands for.
    #[test]
    fn a_version_is_needed_just_if_a_kept_position_sees_it() {
        const END: u64 = 8;
        for (from, pins) in (0..END).flat_map(|from| (0..1 << END).map(move |pins| (from, pins))) {
            let is_pinned = |at: &u64| pins >> at & 1 == 1;
            let is_kept = |at: u64| at >= from || is_pinned(&at);
            let open = (0..END).rev().filter(is_pinned).map(|at| Position(at)..=Position(at));
            let horizon = Horizon::new(Position(from), open);
            for began in 0..END {
                assert_eq!(horizon.keeps(&Snapshot::at(Position(began))), is_kept(began));
                for ended in began + 1..=END {
                    let needs = horizon.needs(Position(began), Position(ended));
                    assert_eq!(needs, (began..ended).any(is_kept), "{horizon:?} {began}..{ended}");
                }
            }
        }
    }

    #[test]
    fn a_limited_horizon_keeps_all_that_is_open_and_nothing_that_was_given_up() {
        const END: u64 = 9;
        let horizon = |kept: u64| {
            let open = (0..END).filter(|at| kept >> at & 1 == 1);
            Horizon::new(Position(END), open.map(|at| Position(at)..=Position(at)))
        };
        let pairs = (0..1 << END).flat_map(|a| (0..1 << END).map(move |b| (a, b)));
        for (before, open) in pairs.filter(|(before, open)| before & open == *open) {
            let previous = horizon(before);
            let limited = horizon(open).limited_to(2, &previous);
            assert_eq!(limited.intersection(&horizon(open)), horizon(open));
            assert_eq!(limited.intersection(&previous), limited);
            assert!(limited.open.len() <= previous.open.len().max(2));
            assert_eq!(horizon(open).limited_to(2, &limited), limited, "it must come to rest");
        }
    }

    #[test]
    fn an_intersection_keeps_the_positions_that_both_do() {
        const END: u64 = 6;
        let horizon = |kept: u64| {
            let open = (0..END).filter(|at| kept >> at & 1 == 1);
            Horizon::new(Position(END), open.map(|at| Position(at)..=Position(at)))
        };
        for (a, b) in (0..1 << END).flat_map(|a| (0..1 << END).map(move |b| (a, b))) {
            assert_eq!(horizon(a).intersection(&horizon(b)), horizon(a & b));
        }
    }
}
