//! Large commits, which take a later position so that small ones can go ahead of them.
//!
//! One thread applies the log, and takes a few microseconds per row. If a commit of thousands of
//! rows were applied all at once, every later commit would wait. So it *reserves* a position some
//! way ahead, and its rows are written a few at a time between the entries that follow:
//!
//! ```text
//!   log         CommitLater(gap 5)   Commit   Commit   Publish   Commit
//!   position    reserves 15          11       12       15        16
//! ```
//!
//! `CommitLater` is the commit point, because nothing can undo it. The commit takes effect, in the
//! tables and in the feed, at the first of these:
//!
//! - `Publish`, which the leader logs once it has written the rows;
//! - an operation that would otherwise take the reserved position;
//! - a new incarnation, which knows nothing of the writer's locks and would end it on the shards.
//!
//! All three are in the log, so every store gives the commit the same position and order. Only the
//! speed at which the rows are written differs between stores, and no snapshot can observe that.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Commit, Position};

/// The large commits that are logged and have not taken effect, in the order of their positions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReservedPositions(VecDeque<ReservedPosition>);

#[derive(Clone, Serialize, Deserialize)]
pub struct ReservedPosition {
    pub position: Position,
    /// The commit's pieces stay staged under this id, so that a checkpoint includes them.
    pub writer: u64,
    pub for_feed: Option<Commit>,
}

impl ReservedPositions {
    /// Reserves the position that is `gap` beyond `head`, or beyond the last reservation.
    pub fn reserve(
        &mut self,
        head: Position,
        gap: u32,
        writer: u64,
        for_feed: Option<Commit>,
    ) -> Position {
        let last = self.0.back().map_or(head, |last| last.position);
        assert!(last >= head, "the feed has passed a reserved position");
        let position = Position(last.0 + u64::from(gap.max(1)));
        self.0.push_back(ReservedPosition { position, writer, for_feed });
        position
    }

    /// Takes the first reservation, if it is at or before `position`.
    pub fn pop_through(&mut self, position: Position) -> Option<ReservedPosition> {
        self.0.pop_front_if(|first| first.position <= position)
    }

    pub fn iter(&self) -> impl Iterator<Item = &ReservedPosition> {
        self.0.iter()
    }
}
