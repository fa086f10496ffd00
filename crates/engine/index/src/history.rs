//! What commits did to one part, so that they can be undone for a snapshot that leaves them out.
//!
//! Nearly every search is at the newest position or just behind it, so a part keeps the newest
//! view and walks *back*. Only as much is remembered as the kept snapshots can tell apart:
//!
//! ```text
//!   kept         ────────●──────────────●─────────────┃━━━━━━━━━━━
//!                      a pin          a pin        the horizon
//!   commits       ▪ ▪ ▪ ▪  ▪ ▪ ▪ ▪ ▪ ▪ ▪  ▪ ▪ ▪ ▪ ▪ ▪ ▪  ▪  ▪  ▪
//!   history      forgotten ├─── one ───┤  ├─── one ───┤  ▪  ▪  ▪
//! ```
//!
//! Commits that every kept snapshot includes are forgotten, and those with no kept position between
//! them become one effect. A committed side record is an entry in an effect's list of ended
//! versions, and is the only thing that names its version. So the step that drops the one is the
//! step that makes the other removable, and neither can be left behind.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Horizon, Position, Writer};
use snapdex_segment::Doc;

use crate::delta::Delta;
use crate::list::List;

/// What one commit did to one part, or a run of commits that every kept snapshot includes all or
/// none of. A run goes by the position and the writer of its last.
#[derive(Clone, Serialize, Deserialize)]
pub struct Effect {
    pub position: Position,
    pub writer: Writer,
    pub delta: Delta,
}

/// The effects on one part, in the order of the feed. Clones share their contents.
#[derive(Clone, Default)]
pub struct History {
    effects: List<Arc<Effect>>,
    /// How many versions they end.
    ended: u64,
}

impl History {
    pub fn push(&mut self, effect: Arc<Effect>) {
        self.ended += effect.delta.ended.len();
        self.effects.push_back(effect);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<Effect>> {
        self.effects.iter()
    }

    /// The effects after `position`, newest first.
    pub fn after(&self, position: Position) -> impl Iterator<Item = &Arc<Effect>> {
        self.effects.iter_back().take_while(move |effect| effect.position > position)
    }

    /// The effects after one position and through another, newest first.
    pub fn between(
        &self,
        after: Position,
        through: Position,
    ) -> impl Iterator<Item = &Arc<Effect>> {
        let effects = self.effects.iter_back_from(move |effect| effect.position <= through);
        effects.take_while(move |effect| effect.position > after)
    }

    /// The versions that have ended, and that a kept snapshot may see.
    pub fn pinned(&self) -> impl Iterator<Item = Doc> {
        self.iter().flat_map(|effect| effect.delta.ended.iter())
    }

    /// How many are [`pinned`](Self::pinned).
    pub fn pinned_versions(&self) -> u64 {
        self.ended
    }

    /// Forgets what no snapshot that `horizon` keeps could notice. This costs a step for each
    /// effect that the horizon has newly passed, and one for each open snapshot.
    pub fn trim(&mut self, horizon: &Horizon) {
        let mut kept: Vec<Arc<Effect>> = Vec::new();
        while let Some(effect) = self.pop_through(horizon.position()) {
            match kept.last_mut() {
                Some(run) if !horizon.needs(run.position, effect.position) => {
                    let run = Arc::make_mut(run);
                    run.delta.add(&effect.delta);
                    (run.position, run.writer) = (effect.position, effect.writer);
                }
                None if !horizon.needs(Position(0), effect.position) => {}
                _ => kept.push(effect),
            }
        }
        for effect in kept.into_iter().rev().filter(|effect| !effect.delta.is_empty()) {
            self.ended += effect.delta.ended.len();
            self.effects.push_front(effect);
        }
    }

    /// Takes the oldest effect, unless it is after `position`.
    fn pop_through(&mut self, position: Position) -> Option<Arc<Effect>> {
        let oldest = self.effects.pop_front_if(|effect| effect.position <= position);
        oldest.inspect(|effect| self.ended -= effect.delta.ended.len())
    }
}

impl FromIterator<Arc<Effect>> for History {
    fn from_iter<I: IntoIterator<Item = Arc<Effect>>>(effects: I) -> Self {
        let mut history = History::default();
        effects.into_iter().for_each(|effect| history.push(effect));
        history
    }
}
