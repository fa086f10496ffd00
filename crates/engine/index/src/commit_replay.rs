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
//!
//! The committed versions are found one part at a time, by a hash join whose probing side is the
//! smaller one. So however many small segments there are, they cost no more than their rows.
//!
//! A damaged table can hold two rows with one key, and two live versions are then the right answer.
//! But a side record names only the key, so it could mean either. Each side record must therefore
//! name exactly one version, which it does if both of these hold for its key:
//!
//! - The writer's side records and versions alternate, up to its last side record.
//! - There is one live committed version if the first change is a side record, and none otherwise.

use std::borrow::Borrow;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use indexmap::{Equivalent, IndexMap};
use smallvec::SmallVec;
use snapdex_mvcc::{Command, Writer};
use snapdex_schema::Key;
use snapdex_segment::{Doc, KeyRef, Part, PartReader, ReadError, View};

use crate::part_state::PartWithVisibility;
use crate::unresolved_changes::PendingChange;
use crate::visibility_delta::VisibilityDelta;

/// How many keys are prefetched together, so that their cache misses overlap.
pub const PREFETCHED_KEYS: usize = 64;

/// A commit with more changes than this does not displace from the block cache what searches need.
const MAX_CACHED_CHANGES: usize = 1000;

/// Looking a key up in a part costs about as much as reading the keys of this many of its docs.
const SCANNED_DOCS_PER_LOOKUP: u64 = 3;
const SCANNED_DOCS_PER_BLOCK: usize = 1024;

pub type PartDeltas = SmallVec<[VisibilityDelta; 12]>;

/// Why a commit cannot be applied: a side record does not name exactly one version, or a segment
/// cannot be read.
#[derive(thiserror::Error, Debug)]
pub enum ReplayError {
    #[error("ended row {0}, which has no live version")]
    Missing(Key),
    #[error("ended row {0}, which does not have exactly one live version")]
    Ambiguous(Key),
    #[error("could not be applied, because {0}")]
    Unreadable(#[from] ReadError),
}

/// The key of a side record. It hashes as the [`KeyRef`] that a segment's column lends.
#[derive(PartialEq, Eq)]
struct EndedKey<'a>(&'a Key);

/// The keys of a writer's side records, and whether each still has a version to end.
type EndedKeys<'a> = IndexMap<EndedKey<'a>, bool, foldhash::fast::RandomState>;

impl Hash for EndedKey<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        KeyRef::from(self.0).hash(state);
    }
}

impl Equivalent<EndedKey<'_>> for KeyRef<'_> {
    fn equivalent(&self, other: &EndedKey) -> bool {
        *self == KeyRef::from(other.0)
    }
}

/// Sums the changes of `writer` whose command `counts`, and returns what they do to each part.
pub fn replay(
    part_states: &[Arc<PartWithVisibility>],
    writer: Writer,
    counts: impl Fn(Command) -> bool,
) -> Result<PartDeltas, ReplayError> {
    let mut deltas: PartDeltas = part_states.iter().map(|_| VisibilityDelta::default()).collect();
    let mut ending = EndedKeys::default();
    let changes: usize = part_states.iter().map(|it| it.unresolved.count_of(writer)).sum();
    let open = if changes > MAX_CACHED_CHANGES { Part::bulk_reader } else { Part::reader };
    let readers: SmallVec<[_; 12]> = part_states.iter().map(|it| open(it.part())).collect();
    for ((part_state, delta), reader) in part_states.iter().zip(&mut deltas).zip(&readers).rev() {
        let changes = part_state.unresolved.of(writer);
        for (_, change) in changes.filter(|(command, _)| counts(*command)) {
            match *change {
                PendingChange::SideRecord(ref key) => {
                    if ending.insert(EndedKey(key), true) == Some(true) {
                        return Err(ReplayError::Ambiguous(key.clone()));
                    }
                }
                PendingChange::Version(doc) if ending.is_empty() => delta.began.insert(doc),
                PendingChange::Version(doc) => {
                    let key = reader.keys().key(doc)?;
                    match ending.get_mut(&KeyRef::from(&key)).map(std::mem::take) {
                        None => delta.began.insert(doc),
                        Some(true) => {}
                        Some(false) => return Err(ReplayError::Ambiguous(key)),
                    }
                }
            }
        }
    }

    for ((part_state, delta), reader) in part_states.iter().zip(&mut deltas).zip(readers) {
        for (at, doc) in visible_among(&part_state.newest, &reader, &ending)? {
            let (key, ends_committed) = ending.get_index_mut(at).expect("it was found there");
            if !std::mem::take(ends_committed) {
                return Err(ReplayError::Ambiguous(key.0.clone()));
            }
            delta.ended.insert(doc);
        }
    }
    match ending.iter().find(|(_, ends_committed)| **ends_committed) {
        Some((key, _)) => Err(ReplayError::Missing(key.0.clone())),
        None => Ok(deltas),
    }
}

/// The docs that `view` shows and that have one of the `keys`, each with the index of its key.
fn visible_among(
    view: &View,
    reader: &PartReader,
    keys: &EndedKeys,
) -> Result<SmallVec<[(usize, Doc); 2]>, ReadError> {
    let mut found = SmallVec::new();
    if view.count() == 0 {
        return Ok(found);
    }
    if u64::from(view.part().len()) < keys.len() as u64 * SCANNED_DOCS_PER_LOOKUP {
        let mut visible = view.docs().peekable();
        while visible.peek().is_some() {
            let block = Vec::from_iter(visible.by_ref().take(SCANNED_DOCS_PER_BLOCK));
            let mut docs = block.iter().copied();
            reader.keys().with_each(&block, |key| {
                found.extend(keys.get_index_of(&key).zip(docs.next()));
            })?;
        }
        return Ok(found);
    }
    for (at, key) in keys.keys().enumerate() {
        if at % PREFETCHED_KEYS == 0 {
            reader.prefetch_keys(keys[at..].keys().take(PREFETCHED_KEYS).map(|key| key.0))?;
        }
        reader.find(key.0, |doc| found.extend(view.contains(doc).then_some((at, doc))))?;
    }
    Ok(found)
}

/// Every version of `key` that the views show, as its view's index and its doc. In a sound table,
/// committed views show at most one, because a row lock makes a key's next writer wait until the
/// previous writer's commit is visible.
pub fn visible_versions<'a>(
    views: impl Iterator<Item = (&'a View, impl Borrow<PartReader<'a>>)>,
    key: &Key,
) -> Result<SmallVec<[(usize, Doc); 2]>, ReadError> {
    let mut found = SmallVec::new();
    for (place, (view, reader)) in views.enumerate().filter(|(_, (view, _))| view.count() > 0) {
        reader
            .borrow()
            .find(key, |doc| found.extend(view.contains(doc).then_some((place, doc))))?;
    }
    Ok(found)
}
