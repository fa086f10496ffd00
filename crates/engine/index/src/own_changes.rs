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
//! | an older state, which lacks some changes | undoing them |
//!
//! Searches may come in any order, and need not use the newest state of the replica. The overlay
//! relies on one fact only: every state has a prefix of the same list of the writer's changes. A writer's
//! searches take turns with its one overlay, so that takes memory in proportion to its changes alone.
//!
//! As at commit, each side record must name exactly one version, or the search is refused. There is
//! one difference. A REPEATABLE READ writer may insert a key that another has deleted since its
//! snapshot, and then end its own version while it still sees the other. A version that a commit has
//! ended cannot be the one meant, so the search waits until the replica has applied that commit.
//! Nor can a version that rewinds a backfill be meant, so those are shown and otherwise ignored.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use smallvec::SmallVec;
use snapdex_mvcc::{Command, OwnChanges, Writer};
use snapdex_schema::Key;
use snapdex_segment::{Doc, Part, ReadError, View, are_intact};

use crate::commit_replay::visible_versions;
use crate::error::CatchUpError;
use crate::folder::FileId;
use crate::merge_policy::ReplicaSizeThresholds;
use crate::overlay_keys::OverlayKeys;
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
    keys: OverlayKeys<OverlayPrimaryKeyState>,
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
struct VisibilityChanges(Vec<(FileId, Vec<Doc>, Vec<Doc>)>);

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
        let Some(shared) = self.find(own.writer, changes, limits) else {
            return OwnChangesOverlay::default().views(part_states, committed, own, changes);
        };
        let mut cached = lock(&shared);
        // The overlay is taken out while it changes, so that a panic cannot leave half of a change.
        let mut overlay = std::mem::take(&mut *cached);
        let earlier_parts =
            Vec::from_iter(overlay.parts.iter().map(|it| it.committed.part().clone()));
        let views = overlay.views(part_states, committed, own, changes);
        // A read that failed has left half of a change.
        let parts = part_states.iter().map(|part_state| part_state.part()).chain(&earlier_parts);
        if are_intact(parts.filter_map(Part::segment)) {
            *cached = overlay;
        }
        drop(cached);
        drop(shared);
        self.evict(limits);
        views
    }

    /// The overlay of the writer with the fewest changes is the cheapest to rebuild. One that is in use
    /// stays, or its writer's next search would build another beside it.
    fn evict(&self, limits: &ReplicaSizeThresholds) {
        let mut writers = lock(&self.0);
        let mut by_size = Vec::from_iter(writers.iter().map(|(&writer, it)| (it.changes, writer)));
        by_size.sort_unstable();
        for (_, writer) in by_size.into_iter().rev().skip(limits.cached_writers) {
            if Arc::strong_count(&writers[&writer].overlay) == 1 {
                writers.remove(&writer);
            }
        }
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
        Some(cached.overlay.clone())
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
        // An older state cannot say where the later versions are, so they go while the parts are known.
        self.undo_beyond(changes)?;
        self.rebase(part_states, committed, own.writer)?;
        if let Some(command) = self.own.as_ref().and_then(|before| before.first_difference(own)) {
            self.undo_beyond(self.steps.partition_point(|step| step.max_command < command))?;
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
            return repeated(self.keys.ended_key(place as usize));
        }
        let mut cleared = Vec::new();
        for &place in &self.doubtful_keys {
            let key = self.keys.ended_key(place);
            let state = &self.keys[place];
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
            let is_ended = self.meet_committed(reader.keys().key(doc)?);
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
                hidden.extend(self.meet_committed(keys.key(doc)?).then_some(doc));
            }
        } else {
            for (place, state) in
                self.keys.states().enumerate().filter(|(_, it)| it.side_records > 0)
            {
                let key = self.keys.ended_key(place);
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
    fn meet_committed(&mut self, key: Key) -> bool {
        let Some(place) = self.keys.place_of(key) else { return false };
        let state = &self.keys[place];
        self.doubtful_keys.extend((state.side_records > 0).then_some(place));
        state.ends_committed
    }

    /// Undoes all but so many steps, newest first.
    fn undo_beyond(&mut self, kept: usize) -> Result<(), ReadError> {
        if self.steps.len() <= kept {
            return Ok(());
        }
        let mut flips = VisibilityChanges::new(&self.parts);
        while self.steps.len() > kept
            && let Some(step) = self.steps.pop()
        {
            step.version.into_iter().for_each(|version| flips.hide(version));
            let Some(place) = step.key else { continue };
            self.out_of_turn_step.take_if(|step| *step == self.steps.len());
            self.keys[place as usize].side_records -= u32::from(step.version.is_none());
            if let Some(previous) = step.previous {
                self.keys[place as usize].last_step = previous;
                let previous = &mut self.steps[previous as usize];
                if std::mem::take(&mut previous.is_ended) {
                    flips.show(previous.version.expect("only a version can be ended"));
                }
                continue;
            }
            let place = place as usize;
            assert_eq!(
                self.keys.len(),
                place + 1,
                "keys go in the opposite order to which they came"
            );
            if self.keys[place].ends_committed {
                for (part, doc) in self.committed_versions(self.keys.ended_key(place))? {
                    flips.show(DocAddress { part: self.parts[part].id, doc });
                }
            }
            self.keys.pop();
            self.doubtful_keys.remove(&place);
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

        let mut flips = VisibilityChanges::new(&self.parts);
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
                    flips.show(version);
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
                            flips.hide(version);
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
                flips.hide(DocAddress { part: self.parts[part].id, doc });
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
        let new =
            OverlayPrimaryKeyState { ends_committed: is_side_record, side_records: 0, last_step };
        let place = self.keys.find_or_add(key, is_side_record, new);
        let previous = std::mem::replace(&mut self.keys[place].last_step, last_step);
        step.key = Some(place as u32);
        step.previous = (previous != last_step).then_some(previous);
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
    fn new(parts: &[CommittedAndOwnViews]) -> Self {
        VisibilityChanges(parts.iter().map(|part| (part.id, Vec::new(), Vec::new())).collect())
    }

    fn show(&mut self, version: DocAddress) {
        self.of(version).into_iter().for_each(|(_, shown, _)| shown.push(version.doc));
    }

    fn hide(&mut self, version: DocAddress) {
        self.of(version).into_iter().for_each(|(_, _, hidden)| hidden.push(version.doc));
    }

    /// A part that has been [trimmed](OverlayCache::trim) has no views to change.
    fn of(&mut self, version: DocAddress) -> Option<&mut (FileId, Vec<Doc>, Vec<Doc>)> {
        self.0.iter_mut().find(|(id, ..)| *id == version.part)
    }

    /// Hiding comes last, because applying or undoing steps never shows a doc after it has hidden
    /// it.
    fn apply(self, parts: &mut [CommittedAndOwnViews]) {
        for (part, (_, shown, hidden)) in parts.iter_mut().zip(self.0) {
            part.flip(shown, hidden);
        }
    }
}
