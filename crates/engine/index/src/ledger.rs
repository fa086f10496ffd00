//! A part, and all that is known of its versions.
//!
//! Each version in a part is in one of four states, and the ledger says which:
//!
//! ```text
//!   unresolved ── commit ──► live ── commit of a side record ──► pinned
//!       │            (in the newest view)                  (only in the history)
//!       │                                                          │ no kept snapshot sees it
//!       └── abort, rollback, or ended by its own writer ──► removable (named nowhere)
//! ```
//!
//! A ledger speaks of no docs but its own part's, so a seal or a merge renumbers the ledgers of its
//! inputs and touches no other. A side record, which names a key and not a doc, is kept with
//! whichever part was the tail when it arrived. Parts with unresolved changes stay in the order of
//! their age, so reading a writer's changes part by part gives the order of the stream.

use std::sync::Arc;

use snapdex_mvcc::{Horizon, Position, Snapshot};
use snapdex_planted_bugs::Bug;
use snapdex_segment::{Part, View};

use crate::folder::FileId;
use crate::history::{Effect, History};
use crate::list::List;
use crate::policy::{Census, Limits};
use crate::rewind::{PastViews, Present};
use crate::unresolved::Unresolved;

/// A part and its bookkeeping. A clone costs a few reference counts, whatever the part's size.
#[derive(Clone)]
pub struct Ledger {
    /// Names the part's files. A seal or a merge makes a part with a new id.
    pub id: FileId,
    /// How many versions the part holds.
    pub docs: u32,
    /// What is visible after every commit applied so far.
    pub newest: View,
    /// How it came to be so, as far as kept snapshots can tell.
    pub history: History,
    /// What may yet change it.
    pub unresolved: Unresolved,
    /// The commits that the part's files, or a job that is rewriting it, have yet to hear of. No
    /// horizon trims these.
    news: List<Arc<Effect>>,
    past: PastViews,
}

impl Ledger {
    /// A ledger of which its files know everything.
    pub fn new(id: FileId, newest: View, history: History, unresolved: Unresolved) -> Self {
        let docs = newest.part().len();
        let news = List::default();
        let past = PastViews::default();
        Ledger { id, docs, newest, history, unresolved, news, past }
    }

    pub fn part(&self) -> &Part {
        self.newest.part()
    }

    pub fn is_tail(&self) -> bool {
        matches!(self.part(), Part::Tail(_))
    }

    /// Whether it holds neither a version nor a side record.
    pub fn is_empty(&self) -> bool {
        self.docs == 0 && self.unresolved.is_empty()
    }

    pub fn census(&self) -> Census {
        let current = self.newest.count() + self.unresolved.versions();
        let pinned = self.history.pinned_versions();
        let removable = u64::from(self.docs).saturating_sub(current + pinned);
        Census { current, pinned, removable, awaits_outcomes: !self.unresolved.is_empty() }
    }

    /// Applies a commit that is later than all before it.
    pub fn record(&mut self, effect: Arc<Effect>) {
        effect.delta.apply(&mut self.newest);
        self.history.push(effect.clone());
        self.news.push_back(effect);
    }

    /// The commits after `position`, oldest first.
    pub fn news_after(&self, position: Position) -> impl Iterator<Item = &Arc<Effect>> {
        self.news.iter().skip_while(move |effect| effect.position <= position)
    }

    /// Nobody will ask for the news up to `position` again.
    pub fn forget_news(&mut self, position: Position) {
        self.news = self.news_after(position).cloned().collect();
    }

    /// Makes removable every version that no snapshot which `horizon` keeps can see.
    pub fn trim(&mut self, horizon: &Horizon) {
        self.past.trim(horizon);
        self.history.trim(horizon);
        if Bug::HorizonOffByOne.is_planted() {
            let later = Position(horizon.position().0 + 1);
            self.history.trim(&Horizon::new(later, horizon.open().iter().cloned()));
        }
    }

    /// The committed versions that `snapshot` sees, which must be kept and must have been reached.
    pub fn view_at(&self, snapshot: &Snapshot, horizon: &Horizon, limits: &Limits) -> View {
        let present = Present { newest: &self.newest, history: &self.history, horizon };
        let mut view = self.past.rewind(present, snapshot, limits);
        // A view that was cached may be of a tail that does not yet have the caller's own versions.
        view.catch_up(self.part());
        view
    }
}
