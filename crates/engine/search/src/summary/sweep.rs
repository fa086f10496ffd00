//! Builds the summaries of one shape, a term at a time, from the heaviest down.
//!
//! There is no thread for this. A search that finds no summary, and so has to read its matches,
//! earns the sweep the right to read as many rows, and takes the steps that are then due. So at
//! worst a sweep doubles the work that it could save, as in the ski rental problem, and a shape that
//! is seldom used or a segment that is soon merged costs little.

use std::any::Any;
use std::sync::{Arc, Weak};

use parking_lot::RwLock;
use snapdex_schema::Result;

use super::heavy_terms::{HeavyTerm, HeavyTerms};
use crate::cache::{CacheKey, CacheSlot};

/// The memory that a summary takes, beyond what it owns.
const BYTES_PER_SUMMARY: usize = 64;
/// The cache is told the size of a sweep once for this many renewals.
const RENEWALS_PER_WEIGHING: usize = 64;

/// The summaries of one shape, as a search for one heavy term sees them.
pub(crate) struct Sweep<'a, T> {
    term: HeavyTerm<'a>,
    slot: CacheSlot<'a, SweepEntry<T>>,
    entry: Arc<SweepEntry<T>>,
}

struct SweepEntry<T> {
    /// This also keeps the address of the list from being reused.
    terms: Weak<HeavyTerms>,
    shape: CacheKey,
    progress: RwLock<SweepProgress<T>>,
}

struct SweepProgress<T> {
    /// Those of the first terms, by rank, each with its memory.
    summaries: Vec<(Arc<T>, usize)>,
    size_bytes: usize,
    /// How many summaries have been [renewed](Sweep::renew_next).
    renewals: usize,
    misses: u64,
    /// How many rows it may still read.
    credit: u64,
    state: SweepState,
}

#[derive(Clone, Copy, PartialEq)]
enum SweepState {
    Waiting,
    /// Some search is building the next summary.
    Building,
    /// The shape cannot be summarised, or its memory is used up.
    Stopped,
}

/// The right to build a sweep's next summary.
struct SweepStep<'s, 'a, T>(&'s Sweep<'a, T>);

impl<'a, T: Any + Send + Sync> Sweep<'a, T> {
    /// `shape` is all that a summary depends on, apart from the term and its segments.
    pub fn open(term: &HeavyTerm<'a>, shape: &CacheKey) -> Self {
        let terms = Arc::as_ptr(&term.all);
        let slot = term.cache.summary_slot((terms.addr(), shape));
        let found =
            slot.find(|it: &SweepEntry<T>| it.terms.as_ptr() == terms && it.shape == *shape);
        let entry = found.unwrap_or_else(|| {
            let progress = SweepProgress {
                summaries: Vec::new(),
                size_bytes: shape.len(),
                renewals: 0,
                misses: 0,
                credit: 0,
                state: SweepState::Waiting,
            };
            let terms = Arc::downgrade(&term.all);
            let entry = SweepEntry { terms, shape: shape.clone(), progress: progress.into() };
            let entry = Arc::new(entry);
            slot.insert(entry.clone(), shape.len());
            entry
        });
        Sweep { term: term.clone(), slot, entry }
    }

    pub fn shape(&self) -> &CacheKey {
        &self.entry.shape
    }

    /// The term's summary, if the sweep has come that far.
    pub fn summary(&self) -> Option<Arc<T>> {
        self.entry.progress.read().summaries.get(self.term.rank).map(|it| it.0.clone())
    }

    /// For summaries that go out of date. Replaces the one whose turn it is, which has nothing to do
    /// with this search's term. `renew` returns the new one with the memory that it owns.
    pub fn renew_next(&self, renew: impl FnOnce(&T) -> Result<(T, usize)>) -> Result<()> {
        let mut progress = self.entry.progress.write();
        let Some(rank) = progress.renewals.checked_rem(progress.summaries.len()) else {
            return Ok(());
        };
        progress.renewals += 1;
        let old = progress.summaries[rank].0.clone();
        drop(progress);
        let (new, heap_bytes) = renew(&old)?;

        let mut progress = self.entry.progress.write();
        let SweepProgress { summaries, size_bytes, state, .. } = &mut *progress;
        let Some(place) = summaries.get_mut(rank) else { return Ok(()) };
        let bytes = bytes_with::<T>(heap_bytes);
        *size_bytes = *size_bytes + bytes - std::mem::replace(place, (Arc::new(new), bytes)).1;
        // A summary that is being built must keep its rank.
        while *state != SweepState::Building
            && *size_bytes > self.term.cache.max_summary_bytes()
            && let Some((_, bytes)) = summaries.pop()
        {
            *size_bytes -= bytes;
            *state = SweepState::Stopped;
        }
        let size_bytes = *size_bytes;
        drop(progress);
        if rank % RENEWALS_PER_WEIGHING == 0 {
            self.slot.insert(self.entry.clone(), size_bytes);
        }
        Ok(())
    }

    /// The rank of the next term and its number of docs, if its summary may be built now.
    fn due(&self, progress: &SweepProgress<T>) -> Option<(usize, u64)> {
        let rank = progress.summaries.len();
        let (_, docs) = self.term.with_rank(rank)?;
        let is_due = progress.state == SweepState::Waiting
            && progress.misses >= self.term.cache.limits().summaries.min_misses
            && progress.credit >= docs;
        is_due.then_some((rank, docs))
    }

    fn begin_step(&self, rank: usize) -> Option<SweepStep<'_, 'a, T>> {
        let mut progress = self.entry.progress.write();
        let (_, docs) = self.due(&progress).filter(|due| due.0 == rank)?;
        progress.credit -= docs;
        progress.state = SweepState::Building;
        Some(SweepStep(self))
    }
}

impl<T: Any + Send + Sync> SweepStep<'_, '_, T> {
    fn finish(self, built: Option<(T, usize)>) {
        let Sweep { term, slot, entry } = self.0;
        let mut progress = entry.progress.write();
        let max_bytes = term.cache.max_summary_bytes();
        let built = built.map(|(summary, bytes)| (summary, bytes_with::<T>(bytes)));
        let Some((summary, bytes)) = built.filter(|it| progress.size_bytes + it.1 <= max_bytes)
        else {
            progress.state = SweepState::Stopped;
            return;
        };
        progress.summaries.push((Arc::new(summary), bytes));
        progress.size_bytes += bytes;
        let size_bytes = progress.size_bytes;
        drop(progress);
        slot.insert(entry.clone(), size_bytes);
    }
}

impl<T> Drop for SweepStep<'_, '_, T> {
    fn drop(&mut self) {
        let state = &mut self.0.entry.progress.write().state;
        if *state == SweepState::Building {
            *state = SweepState::Waiting;
        }
    }
}

fn bytes_with<T>(heap_bytes: usize) -> usize {
    BYTES_PER_SUMMARY + size_of::<T>() + heap_bytes
}

/// Records that a search reads `work` rows because these sweeps, which are all over one list of
/// terms, have not reached its term. Then takes the steps that are due.
///
/// `build` is given a term and the indexes of the sweeps that want its summary, so that one pass can
/// serve them all. For each it returns the summary with the memory that it owns, or `None` to stop
/// that sweep. If it fails, a later search tries again. The search that paid does not fail, since
/// the cause may be a row that it cannot see.
pub(crate) fn advance<T: Any + Send + Sync>(
    sweeps: &[Sweep<T>],
    work: u64,
    mut build: impl FnMut(&str, &[usize]) -> Result<Vec<Option<(T, usize)>>>,
) {
    let Some(Sweep { term, .. }) = sweeps.first() else { return };
    let earned = work * term.cache.limits().summaries.pace;
    for sweep in sweeps {
        let mut progress = sweep.entry.progress.write();
        progress.misses += 1;
        progress.credit = progress.credit.saturating_add(earned);
    }
    // Others earn while this search builds, so it must stop by itself.
    let mut built_docs = 0;
    while built_docs < 2 * earned
        && let Some((rank, docs)) =
            sweeps.iter().filter_map(|it| it.due(&it.entry.progress.read())).min()
    {
        let steps =
            sweeps.iter().enumerate().filter_map(|(at, it)| Some((at, it.begin_step(rank)?)));
        let (places, steps): (Vec<_>, Vec<_>) = steps.unzip();
        let Some((text, _)) = term.with_rank(rank).filter(|_| !steps.is_empty()) else { return };
        let Ok(summaries) = build(text, &places) else { return };
        assert_eq!(summaries.len(), steps.len(), "each sweep must get its own summary");
        steps.into_iter().zip(summaries).for_each(|(step, built)| step.finish(built));
        built_docs += docs;
    }
}
