//! Computes the net effect of a writer's changes when it commits.
//!
//! Starting from the newest views, and counting only the commands that were not rolled back, it
//! finds the versions that begin and those that end. A writer's own searches need the same result
//! repeatedly, so [`own_changes`](crate::own_changes) computes it incrementally for them.
//!
//! A side record ends the writer's own latest version of its key if there is one, and otherwise the
//! committed one. Reading the changes backwards makes that simple, because each side record is then
//! met just before the version that it ends:
//!
//! ```text
//!   stream order    end 7    version 7a    end 7    version 7b
//!   backwards       4. left over, so it    2. and 3. cancel       1. begins
//!                   ends the committed 7
//! ```
//!
//! It also means that a writer which only inserts never has a key looked up.

use std::sync::Arc;

use foldhash::HashMap;
use smallvec::SmallVec;
use snapdex_mvcc::{Command, Writer};
use snapdex_schema::Key;
use snapdex_segment::{Doc, View};

use crate::part_state::PartWithVisibility;
use crate::unresolved_changes::{DocAddress, PendingChange};
use crate::visibility_delta::VisibilityDelta;

type PartDeltas = SmallVec<[VisibilityDelta; 12]>;

/// The net effect of a writer's changes.
pub struct CommitDeltas {
    /// What it does to each part.
    pub deltas: PartDeltas,
    /// A key that it ends, although none of the views shows a version of it.
    pub unmatched: Option<Key>,
}

/// Sums the changes of `writer` whose command `counts`. A side record that ends a committed version
/// ends the one that is visible in the views. `view_of` returns the view of the part at an index.
pub fn replay<'a>(
    part_states: &[Arc<PartWithVisibility>],
    view_of: impl Fn(usize) -> &'a View,
    writer: Writer,
    counts: impl Fn(Command) -> bool,
) -> CommitDeltas {
    let mut deltas: PartDeltas = part_states.iter().map(|_| VisibilityDelta::default()).collect();
    // The keys of the side records that have not yet met a version of the writer's own.
    let mut ending = HashMap::default();
    for (part_state, delta) in part_states.iter().zip(&mut deltas).rev() {
        let changes = part_state.unresolved.of(writer);
        for (_, change) in changes.filter(|(command, _)| counts(*command)) {
            match *change {
                PendingChange::SideRecord { ref key, guess } => {
                    ending.insert(key, guess);
                }
                PendingChange::Version(doc) => {
                    if ending.is_empty() || ending.remove(&part_state.part().key(doc)).is_none() {
                        delta.began.insert(doc);
                    }
                }
            }
        }
    }

    // The remaining side records end committed versions.
    let mut unmatched = None;
    for (key, guess) in ending {
        match find_guessed(part_states, &view_of, key, guess) {
            Some((place, doc)) => deltas[place].ended.insert(doc),
            None => unmatched = Some(key.clone()),
        }
    }
    CommitDeltas { deltas, unmatched }
}

/// Finds the version of `key` that the views show, and returns its part's index and its doc.
/// Committed views show at most one, because a row lock makes a key's next writer wait until the
/// previous writer's commit is visible.
pub fn find<'a>(
    parts: usize,
    view_of: impl Fn(usize) -> &'a View,
    key: &Key,
) -> Option<(usize, Doc)> {
    // Newest first, because a row that changes has often changed lately.
    (0..parts).rev().filter(|&place| view_of(place).count() > 0).find_map(|place| {
        let view = view_of(place);
        let mut found = None;
        view.part().find(key, |doc| {
            if view.contains(doc) {
                found = Some((place, doc));
            }
        });
        found
    })
}

/// The same with a guess. A guess is a version of the right key, so if it is visible then it is the
/// one that [`find`] would find.
pub fn find_guessed<'a>(
    part_states: &[Arc<PartWithVisibility>],
    view_of: impl Fn(usize) -> &'a View,
    key: &Key,
    guess: Option<DocAddress>,
) -> Option<(usize, Doc)> {
    let confirmed = guess.and_then(|guess| {
        let place = part_states.iter().position(|part_state| part_state.id == guess.part)?;
        view_of(place).contains(guess.doc).then_some((place, guess.doc))
    });
    confirmed.or_else(|| find(part_states.len(), view_of, key))
}
