//! Large commits, which take a later position so that small ones can go ahead of them.
//!
//! One thread applies the log, and takes a few microseconds per row. If a commit of thousands of
//! rows were applied all at once, every later commit would wait. So it *reserves* a position some
//! way ahead, and its rows are written a few at a time between the entries that follow:
//!
//! ```text
//!   log         CommitLarge(gap 5)   Commit   Commit   Publish   Commit
//!   position    reserves 15          11       12       15        16
//! ```
//!
//! `CommitLarge` is the commit point, because nothing can undo it. The commit takes effect, in the
//! tables and in the feed, at the first of these:
//!
//! - `Publish`, which the leader logs once it has written the rows;
//! - an operation that would otherwise take the reserved position;
//! - a new incarnation, which knows nothing of the writer's locks and would end it on the shards.
//!
//! All three are in the log, so every store gives the commit the same position and order. Only the
//! speed at which the rows are written differs between stores, and no snapshot can observe that.
//!
//! A very large commit also leaves *spare* positions before its gap, where much smaller large commits
//! can reserve theirs. That is safe for the reason that a small commit may go ahead: all of them
//! hold their locks until they take effect, so none depends on another.
//!
//! ```text
//!   head    spare positions                     gap, for small commits only
//!    ┃──────▪──────▪─────────────────────────┊──────────────────────────────▪
//!           smaller commits                  spare_until                    position
//! ```

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Commit, Position};

// These determine positions, so a log would be replayed differently if they changed.
/// The spare positions of a commit, as a multiple of its gap. One that goes ahead leaves fewer.
const SPARE_GAPS: u64 = 8;
const SPARE_GAPS_WHEN_AHEAD: u64 = 1;
/// A commit goes ahead only of one whose gap is at least this many times its own.
const MIN_GAP_RATIO: u64 = 4;

/// The positions that a large commit leaves for others.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spacing {
    /// The positions for small commits.
    pub gap: u32,
    /// Whether it leaves spare positions too.
    pub leaves_spare: bool,
}

/// The large commits that are logged and have not taken effect, in the order of their positions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReservedPositions(VecDeque<ReservedPosition>);

#[derive(Clone, Serialize, Deserialize)]
pub struct ReservedPosition {
    pub position: Position,
    /// The commit's pieces stay staged under this id, so that a checkpoint includes them.
    pub writer: u64,
    pub for_feed: Option<Commit>,
    /// The last position that another large commit may reserve ahead of it. A checkpoint has these
    /// apart, since older ones lack them.
    #[serde(skip)]
    spare_until: Option<Position>,
}

impl ReservedPositions {
    /// Reserves a position among the spare ones of the first much larger commit that has enough
    /// left, or else after all the others.
    pub fn reserve(
        &mut self,
        head: Position,
        Spacing { gap, leaves_spare }: Spacing,
        writer: u64,
        for_feed: Option<Commit>,
    ) -> Position {
        let gap = u64::from(gap.max(1));
        let place_after = |previous: Position, spare_gaps: u64| {
            let spare_until = leaves_spare.then_some(Position(previous.0 + spare_gaps * gap));
            (spare_until, Position(spare_until.unwrap_or(previous).0 + gap))
        };
        let mut previous = head;
        let mut ahead = None;
        for (index, next) in self.0.iter().enumerate() {
            let place @ (_, position) = place_after(previous, SPARE_GAPS_WHEN_AHEAD);
            let admits = |spare_until: Position| {
                position <= spare_until && MIN_GAP_RATIO * gap <= next.position.0 - spare_until.0
            };
            if next.spare_until.is_some_and(admits) {
                ahead = Some((index, place));
                break;
            }
            previous = next.position;
        }
        let (index, (spare_until, position)) =
            ahead.unwrap_or((self.0.len(), place_after(previous, SPARE_GAPS)));
        assert!(previous >= head, "the feed has passed a reserved position");
        self.0.insert(index, ReservedPosition { position, writer, for_feed, spare_until });
        position
    }

    /// Reserves the position that is `gap` beyond `head`, or beyond the last reservation.
    pub fn reserve_last(
        &mut self,
        head: Position,
        gap: u32,
        writer: u64,
        for_feed: Option<Commit>,
    ) -> Position {
        let last = self.0.back().map_or(head, |last| last.position);
        assert!(last >= head, "the feed has passed a reserved position");
        let position = Position(last.0 + u64::from(gap.max(1)));
        self.0.push_back(ReservedPosition { position, writer, for_feed, spare_until: None });
        position
    }

    /// Whether a large commit may yet reserve a position before `position`, which is reserved.
    pub fn has_spare_through(&self, position: Position) -> bool {
        self.0.iter().any(|it| it.position <= position && it.spare_until.is_some())
    }

    /// Lets no more large commits go ahead of those that reserved `position` or an earlier one.
    pub fn withdraw_spare_through(&mut self, position: Position) {
        let through = self.0.iter_mut().take_while(|reserved| reserved.position <= position);
        through.for_each(|reserved| reserved.spare_until = None);
    }

    /// Where each reservation's spare positions end, for a checkpoint.
    pub fn spare_ends(&self) -> Vec<Option<Position>> {
        self.0.iter().map(|reserved| reserved.spare_until).collect()
    }

    /// Restores what [`spare_ends`](Self::spare_ends) returned.
    pub fn with_spare_ends(mut self, ends: Vec<Option<Position>>) -> ReservedPositions {
        self.0.iter_mut().zip(ends).for_each(|(reserved, end)| reserved.spare_until = end);
        self
    }

    /// Takes the first reservation, if it is at or before `position`.
    pub fn pop_through(&mut self, position: Position) -> Option<ReservedPosition> {
        self.0.pop_front_if(|first| first.position <= position)
    }

    pub fn iter(&self) -> impl Iterator<Item = &ReservedPosition> {
        self.0.iter()
    }
}
