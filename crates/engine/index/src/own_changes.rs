//! Overlays a writer's own changes on the committed versions that its snapshot sees.
//!
//! A writer sees the committed versions whose keys it has not ended, and the versions of its own
//! that it has not ended. Among the changes that count, for each key:
//!
//! - the committed version is ended if the first change is a side record;
//! - one of the writer's own versions is ended if the next change is a side record.
//!
//! This is the rule that [`commit_replay`](crate::commit_replay) applies at commit, read forwards.
//! It depends only on the changes, and not on the snapshot or on how versions are spread over
//! parts. So an [`OwnChangesOverlay`] is cached between a writer's searches, and each search pays
//! only for what is different:
//!
//! | what is different | what it costs |
//! |---|---|
//! | the snapshot, whether it is newer or older | a step for each committed version that came or went |
//! | a part, after a seal or a merge | a step for each of its docs or each ended key, whichever are fewer |
//! | the commands that count, after a rollback to a savepoint | undoing the changes from the first such command on |
//! | further changes | applying them |
//!
//! Searches may come in any order, and need not use the newest state of the replica. The overlay
//! relies on one fact only: every state has a prefix of the same list of the writer's changes.
//!
//! As at commit, each side record must name exactly one version, or the search is refused. There is
//! one difference. A REPEATABLE READ writer may insert a key that another has deleted since its
//! snapshot, and then end its own version while it still sees the other. A version that a commit has
//! ended cannot be the one meant, so the search waits until the replica has applied that commit.
//! Nor can a version that rewinds a backfill be meant, so those are shown and otherwise ignored.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use indexmap::IndexMap;
use indexmap::map::Entry;
use smallvec::SmallVec;
use snapdex_mvcc::{Command, OwnChanges, Writer};
use snapdex_schema::Key;
use snapdex_segment::{Doc, ReadError, View, are_intact};

use crate::commit_replay::visible_versions;
use crate::error::CatchUpError;
use crate::folder::FileId;
use crate::merge_policy::ReplicaSizeThresholds;
use crate::part_state::PartWithVisibility;
use crate::unresolved_changes::PendingChange;

/// The overlays of the writers that have the most changes. All states of a replica share them.
#[derive(Clone, Default)]
pub struct OverlayCache(Arc<Mutex<BTreeMap<Writer, CachedOverlay>>>);

#[derive(Default)]
struct CachedOverlay {
    /// How many changes the writer had at its last search.
    changes: usize,
    overlay: Arc<Mutex<OwnChangesOverlay>>,
}

/// The result of applying a prefix of a writer's changes.
#[derive(Default)]
struct OwnChangesOverlay {
    /// What decided which of those changes count.
    own: Option<OwnChanges>,
    /// One for each change, in the order of the stream.
    steps: Vec<UndoableOverlayChange>,
    /// The keys of the changes that count, in the order of their first changes.
    keys: IndexMap<Key, OverlayPrimaryKeyState, foldhash::fast::RandomState>,
    /// One for each part of the state that was last searched, in the same order.
    parts: Vec<CommittedAndOwnViews>,
    /// The first side record that follows another of its key, or two versions of it.
    out_of_turn_step: Option<usize>,
    /// The places in `keys` of those whose side records may be ambiguous in the committed views.
    doubtful_keys: BTreeSet<usize>,
}

/// Where a version is, until its part is next sealed or merged.
#[derive(Clone, Copy)]
struct DocAddress {
    part: FileId,
    doc: Doc,
}

/// What one change did, and what it takes to undo it.
#[derive(Clone, Copy)]
struct UndoableOverlayChange {
    /// The highest command so far. Commands need not ascend: a trigger's may come before those of
    /// the statement that fired it.
    max_command: Command,
    /// Its key's place in `keys`, if the change counts and is not a version of a rewind.
    key: Option<u32>,
    /// The step of that key before this one.
    previous: Option<u32>,
    /// Where the version is, if the change is one and counts.
    version: Option<DocAddress>,
    is_ended: bool,
}

struct OverlayPrimaryKeyState {
    ends_committed: bool,
    side_records: u32,
    last_step: u32,
}

struct CommittedAndOwnViews {
    id: FileId,
    committed: View,
    /// The same with the writer's changes. It is `None` while they make no difference.
    own: Option<View>,
}

/// Docs to show, and then docs to hide, in each part.
struct VisibilityChanges(Vec<(Vec<Doc>, Vec<Doc>)>);

impl OverlayCache {
    /// What a writer sees, given the committed versions that its snapshot sees in each of
    /// `part_states`.
    pub fn views(
        &self,
        part_states: &[Arc<PartWithVisibility>],
        committed: Vec<View>,
        own: &OwnChanges,
        limits: &ReplicaSizeThresholds,
    ) -> Result<Vec<View>, CatchUpError> {
        let changes =
            part_states.iter().map(|part_state| part_state.unresolved.count_of(own.writer)).sum();
        let Some(cached) = self.find(own.writer, changes, limits) else {
            return OwnChangesOverlay::default().views(part_states, committed, own, changes);
        };
        let mut cached = lock(&cached);
        if cached.steps.len() > changes {
            // This state is older than the overlay, and cannot say where its last versions are.
            drop(cached);
            return OwnChangesOverlay::default().views(part_states, committed, own, changes);
        }
        // The overlay is taken out while it changes, so that a panic cannot leave half of a change.
        let mut overlay = std::mem::take(&mut *cached);
        let views = overlay.views(part_states, committed, own, changes);
        // A read that failed has left half of a change.
        if are_intact(part_states.iter().filter_map(|part_state| part_state.part().segment())) {
            *cached = overlay;
        }
        views
    }

    /// Forgets a writer that has committed or aborted.
    pub fn forget(&self, writer: Writer) {
        lock(&self.0).remove(&writer);
    }

    /// Forgets the writers and the parts that are not in `part_states`, which are the replica's
    /// newest. A search of an older state may have brought them back.
    pub fn trim(&self, part_states: &[Arc<PartWithVisibility>]) {
        lock(&self.0).retain(|&writer, cached| {
            // An overlay that is in use is left for the next time, since a search may hold it long.
            if let Ok(mut overlay) = cached.overlay.try_lock() {
                overlay
                    .parts
                    .retain(|part| part_states.iter().any(|part_state| part_state.id == part.id));
            }
            part_states.iter().any(|part_state| part_state.unresolved.contains(writer))
        });
    }

    /// The writer's overlay, if it has enough changes to be worth keeping one.
    fn find(
        &self,
        writer: Writer,
        changes: usize,
        limits: &ReplicaSizeThresholds,
    ) -> Option<Arc<Mutex<OwnChangesOverlay>>> {
        if changes as u64 <= limits.undone_versions {
            return None;
        }
        let mut writers = lock(&self.0);
        let cached = writers.entry(writer).or_default();
        cached.changes = cached.changes.max(changes);
        let overlay = cached.overlay.clone();
        if writers.len() > limits.cached_writers {
            // The overlay of the writer with the fewest changes is the cheapest to rebuild.
            let (&smallest, _) = writers.iter().min_by_key(|(_, cached)| cached.changes)?;
            writers.remove(&smallest);
        }
        Some(overlay)
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl OwnChangesOverlay {
    /// Brings the overlay up to date. `changes` is the number of the writer's changes in
    /// `part_states`.
    fn views(
        &mut self,
        part_states: &[Arc<PartWithVisibility>],
        committed: Vec<View>,
        own: &OwnChanges,
        changes: usize,
    ) -> Result<Vec<View>, CatchUpError> {
        assert!(self.steps.len() <= changes, "the state must have all that has been applied");
        self.rebase(part_states, committed, own.writer)?;
        if let Some(command) = self.own.as_ref().and_then(|before| before.first_difference(own)) {
            self.undo_from(part_states, command)?;
        }
        self.own = Some(own.clone());
        self.apply(part_states, own, changes)?;
        self.expect_unambiguous(part_states)?;
        let views = self.parts.iter().map(|part| part.own.as_ref().unwrap_or(&part.committed));
        Ok(views.cloned().collect())
    }

    /// Fails unless each side record that counts names one version at most.
    fn expect_unambiguous(
        &mut self,
        part_states: &[Arc<PartWithVisibility>],
    ) -> Result<(), CatchUpError> {
        let repeated = |key: &Key| Err(CatchUpError::RepeatedKey(key.clone()));
        if let Some(place) = self.out_of_turn_step.and_then(|step| self.steps[step].key) {
            return repeated(self.keys.get_index(place as usize).expect("a step has its key").0);
        }
        let mut cleared = Vec::new();
        for &place in &self.doubtful_keys {
            let (key, state) = self.keys.get_index(place).expect("an undone key is not in doubt");
            let committed = self.committed_versions(key)?;
            if !state.is_in_doubt(committed.len()) {
                cleared.push(place);
            } else if state.ends_committed {
                return repeated(key);
            } else if committed.iter().any(|&(part, doc)| part_states[part].newest.contains(doc)) {
                return Err(CatchUpError::Behind);
            }
        }
        cleared.iter().for_each(|place| _ = self.doubtful_keys.remove(place));
        Ok(())
    }

    /// Applies the same steps to other committed views, which may be of other parts.
    fn rebase(
        &mut self,
        part_states: &[Arc<PartWithVisibility>],
        committed: Vec<View>,
        writer: Writer,
    ) -> Result<(), ReadError> {
        let mut old_parts = std::mem::take(&mut self.parts);
        let mut first_step = 0;
        for (part_state, committed) in part_states.iter().zip(committed) {
            let old = old_parts.extract_if(.., |part| part.id == part_state.id).next();
            let part = match old.map_or(Ok(None), |old| self.moved(old, &committed))? {
                Some(part) => part,
                None => self.laid_over(part_state, committed, writer, first_step)?,
            };
            self.parts.push(part);
            first_step += part_state.unresolved.count_of(writer);
        }
        Ok(())
    }

    /// A part's views at another snapshot, unless it would be cheaper to start again.
    fn moved(
        &mut self,
        old: CommittedAndOwnViews,
        committed: &View,
    ) -> Result<Option<CommittedAndOwnViews>, ReadError> {
        // The writer's own versions are in neither committed view, so they stay as they are.
        let Some(changed) = committed.difference(&old.committed, self.steps.len()) else {
            return Ok(None);
        };
        let (mut shown, hidden): (Vec<_>, Vec<_>) =
            changed.into_iter().partition(|&doc| committed.contains(doc));
        let mut ended = Vec::new();
        let reader = committed.part().reader();
        Doc::try_retain(&mut shown, |doc| {
            let is_ended = self.meet_committed(&reader.keys().key(doc)?);
            ended.extend(is_ended.then_some(doc));
            Ok::<_, ReadError>(!is_ended)
        })?;
        let mut part =
            CommittedAndOwnViews { id: old.id, committed: committed.clone(), own: old.own };
        match &mut part.own {
            Some(own) => {
                own.catch_up(committed.part());
                part.flip(shown, hidden);
            }
            None => part.flip(Vec::new(), ended),
        }
        Ok(Some(part))
    }

    /// Builds a part's views from scratch. The writer's changes in the part begin with
    /// `first_step`.
    fn laid_over(
        &mut self,
        part_state: &PartWithVisibility,
        committed: View,
        writer: Writer,
        first_step: usize,
    ) -> Result<CommittedAndOwnViews, ReadError> {
        let mut shown = Vec::new();
        let steps = self.steps.iter_mut().skip(first_step);
        for (step, (_, change)) in steps.zip(part_state.unresolved.oldest_first(writer)) {
            if let Some(address) = &mut step.version {
                let &PendingChange::Version(doc) = change else {
                    panic!("a writer's changes were reordered")
                };
                *address = DocAddress { part: part_state.id, doc };
                shown.extend((!step.is_ended).then_some(doc));
            }
        }
        let mut hidden = Vec::new();
        let reader = committed.part().reader();
        if committed.count() < self.keys.len() as u64 {
            let keys = reader.keys();
            for doc in committed.docs() {
                hidden.extend(self.meet_committed(&keys.key(doc)?).then_some(doc));
            }
        } else {
            let keys = self.keys.iter().enumerate();
            for (place, (key, state)) in keys.filter(|(_, (_, state))| state.side_records > 0) {
                for (_, doc) in visible_versions([(&committed, &reader)].into_iter(), key)? {
                    self.doubtful_keys.insert(place);
                    hidden.extend(state.ends_committed.then_some(doc));
                }
            }
        }
        let mut part = CommittedAndOwnViews { id: part_state.id, committed, own: None };
        part.flip(shown, hidden);
        Ok(part)
    }

    /// Notes that a committed version of `key` has come into view, and returns whether the writer
    /// has ended it. Another part may show one too, so the key must be checked again.
    fn meet_committed(&mut self, key: &Key) -> bool {
        let Some((place, _, state)) = self.keys.get_full(key) else { return false };
        self.doubtful_keys.extend((state.side_records > 0).then_some(place));
        state.ends_committed
    }

    /// Undoes every step from the first whose command is `command` or later, newest first.
    fn undo_from(
        &mut self,
        part_states: &[Arc<PartWithVisibility>],
        command: Command,
    ) -> Result<(), ReadError> {
        let mut flips = VisibilityChanges::new(part_states);
        while let Some(step) = self.steps.pop_if(|step| step.max_command >= command) {
            step.version.into_iter().for_each(|version| flips.hide(part_states, version));
            let Some(place) = step.key else { continue };
            self.out_of_turn_step.take_if(|step| *step == self.steps.len());
            self.keys[place as usize].side_records -= u32::from(step.version.is_none());
            if let Some(previous) = step.previous {
                self.keys[place as usize].last_step = previous;
                let previous = &mut self.steps[previous as usize];
                if std::mem::take(&mut previous.is_ended) {
                    flips.show(part_states, previous.version.expect("only a version can be ended"));
                }
                continue;
            }
            let (key, state) = self.keys.pop().expect("each first step added a key");
            assert_eq!(
                self.keys.len(),
                place as usize,
                "keys go in the opposite order to which they came"
            );
            self.doubtful_keys.remove(&self.keys.len());
            if state.ends_committed {
                for (part, doc) in self.committed_versions(&key)? {
                    flips.show(part_states, DocAddress { part: part_states[part].id, doc });
                }
            }
        }
        flips.apply(&mut self.parts);
        Ok(())
    }

    /// Applies the changes that have no step yet, as far as the last that `own` may count.
    fn apply(
        &mut self,
        part_states: &[Arc<PartWithVisibility>],
        own: &OwnChanges,
        changes: usize,
    ) -> Result<(), ReadError> {
        let newest_first = part_states.iter().rev().flat_map(|part_state| {
            part_state
                .unresolved
                .of(own.writer)
                .map(|(command, change)| (&**part_state, *command, change))
        });
        let new = newest_first.take(changes - self.steps.len());
        let new: Vec<_> = new.skip_while(|&(_, command, _)| command >= own.command).collect();
        self.steps.reserve(new.len());
        self.keys.reserve(new.len() / 2);

        let mut flips = VisibilityChanges::new(part_states);
        let mut ended_keys = Vec::new();
        for (part_state, command, change) in new.into_iter().rev() {
            let max_command =
                self.steps.last().map_or(command, |last| last.max_command.max(command));
            let mut step = UndoableOverlayChange {
                max_command,
                key: None,
                previous: None,
                version: None,
                is_ended: false,
            };
            match change {
                _ if !own.includes(command) => {}
                &PendingChange::Version(doc) => {
                    let version = DocAddress { part: part_state.id, doc };
                    if !own.rewinds.contains(&command) {
                        self.link(&mut step, part_state.part().key(doc)?, false);
                    }
                    step.version = Some(version);
                    flips.show(part_states, version);
                }
                PendingChange::SideRecord(key) => {
                    let place = self.link(&mut step, key.clone(), true);
                    self.keys[place].side_records += 1;
                    ended_keys.extend((self.keys[place].side_records == 1).then_some((place, key)));
                    if let Some(previous) = step.previous {
                        if !self.is_only_own_version(previous) {
                            self.out_of_turn_step.get_or_insert(self.steps.len());
                        }
                        let previous = &mut self.steps[previous as usize];
                        previous.is_ended = previous.version.is_some();
                        if let Some(version) = previous.version {
                            flips.hide(part_states, version);
                        }
                    }
                }
            }
            self.steps.push(step);
        }

        // A key that is not found has a version that is newer than the snapshot.
        for (place, key) in ended_keys {
            let committed = self.committed_versions(key)?;
            let state = &self.keys[place];
            self.doubtful_keys.extend(state.is_in_doubt(committed.len()).then_some(place));
            for (part, doc) in committed.into_iter().filter(|_| state.ends_committed) {
                flips.hide(part_states, DocAddress { part: part_states[part].id, doc });
            }
        }
        flips.apply(&mut self.parts);
        Ok(())
    }

    /// Whether `step` is a version that does not directly follow another of its key.
    fn is_only_own_version(&self, step: u32) -> bool {
        let is_version = |step: u32| self.steps[step as usize].version.is_some();
        is_version(step) && !self.steps[step as usize].previous.is_some_and(is_version)
    }

    /// Makes `step`, which is about to be pushed, the last of its key, and returns the key's place.
    fn link(&mut self, step: &mut UndoableOverlayChange, key: Key, is_side_record: bool) -> usize {
        let last_step =
            u32::try_from(self.steps.len()).expect("memory cannot hold so many changes");
        let entry = self.keys.entry(key);
        let place = entry.index();
        step.key = Some(place as u32);
        match entry {
            Entry::Vacant(new) => {
                _ = new.insert(OverlayPrimaryKeyState {
                    ends_committed: is_side_record,
                    side_records: 0,
                    last_step,
                })
            }
            Entry::Occupied(mut known) => {
                step.previous = Some(std::mem::replace(&mut known.get_mut().last_step, last_step));
            }
        }
        place
    }

    fn committed_versions(&self, key: &Key) -> Result<SmallVec<[(usize, Doc); 2]>, ReadError> {
        visible_versions(
            self.parts.iter().map(|it| (&it.committed, it.committed.part().reader())),
            key,
        )
    }
}

impl OverlayPrimaryKeyState {
    /// Whether a side record of this key has a choice, beside so many visible committed versions.
    fn is_in_doubt(&self, committed_versions: usize) -> bool {
        self.side_records > 0 && committed_versions > usize::from(self.ends_committed)
    }
}

impl CommittedAndOwnViews {
    fn flip(&mut self, mut shown: Vec<Doc>, mut hidden: Vec<Doc>) {
        if self.own.is_none() && shown.is_empty() && hidden.is_empty() {
            return;
        }
        // In order, the bitmap and the columns behind its totals are read from front to back.
        shown.sort_unstable();
        hidden.sort_unstable();
        let own = self.own.get_or_insert_with(|| self.committed.clone());
        own.set(shown, true);
        own.set(hidden, false);
    }
}

impl VisibilityChanges {
    fn new(part_states: &[Arc<PartWithVisibility>]) -> Self {
        VisibilityChanges(vec![Default::default(); part_states.len()])
    }

    fn show(&mut self, part_states: &[Arc<PartWithVisibility>], version: DocAddress) {
        self.of(part_states, version).0.push(version.doc);
    }

    fn hide(&mut self, part_states: &[Arc<PartWithVisibility>], version: DocAddress) {
        self.of(part_states, version).1.push(version.doc);
    }

    fn of(
        &mut self,
        part_states: &[Arc<PartWithVisibility>],
        version: DocAddress,
    ) -> &mut (Vec<Doc>, Vec<Doc>) {
        let place = part_states.iter().position(|part_state| part_state.id == version.part);
        &mut self.0[place.expect("rebasing gave every version an address in this state")]
    }

    /// Hiding comes last, because applying or undoing steps never shows a doc after it has hidden
    /// it.
    fn apply(self, parts: &mut [CommittedAndOwnViews]) {
        for (part, (shown, hidden)) in parts.iter_mut().zip(self.0) {
            part.flip(shown, hidden);
        }
    }
}
