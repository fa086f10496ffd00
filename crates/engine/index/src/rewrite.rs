//! Seals, merges and cleanups, which are the same thing: some parts become new segments.
//!
//! ```text
//!                 ┌─► live and unresolved versions ──► a live segment
//!   the inputs ───┼─► pinned versions ───────────────► a history segment
//!                 └─► removable versions ────────────► nowhere, unless cleanup is off
//! ```
//!
//! Every doc in the inputs' ledgers is renumbered. That takes as long as the parts are large, and
//! the replica must not stop for it. So it happens in two steps:
//!
//! 1. [`Rewrite::run`] works on clones of the ledgers, on another thread.
//! 2. [`Rewrite::replace_inputs`] catches up with what has happened to the originals meanwhile.
//!
//! Only three things can happen to a part that is no longer the tail: commits add to its history,
//! writers leave its unresolved changes, and horizons trim it. The first two concern only the live
//! segment, and cost no more than they did before. A later horizon only ever keeps less, so what the
//! first step left behind is still not needed.

use std::sync::Arc;

use snapdex_mvcc::{Horizon, Position};
use snapdex_segment::{Doc, DocMap, Part, Scribe};

use crate::doc_set::DocSet;
use crate::error::Result;
use crate::folder::{FileId, Folder, Name};
use crate::history::Effect;
use crate::ledger::Ledger;
use crate::policy::{Kind, Output};
use crate::saved::write_origin;
use crate::unresolved::{Pending, Unresolved};

/// What a rewrite is to do.
pub struct Plan {
    /// Parts of one kind that no other of that kind comes between, oldest first.
    pub inputs: Vec<Arc<Ledger>>,
    /// They hold every commit up to here, and none after.
    pub position: Position,
    /// The segments to write. Versions of a kind that none of them takes are removed.
    pub outputs: Vec<(FileId, Output)>,
}

/// New segments, and how they relate to the parts that they were made from.
pub struct Rewrite {
    /// The segments, with what was known of their versions when the work began.
    pub outputs: Vec<Ledger>,
    inputs: Vec<FileId>,
    position: Position,
    /// Into the first output, if that took the live versions.
    live: Option<Renumbering>,
}

/// Where the inputs' docs went in one output. Inputs are numbered from 0.
struct Renumbering(DocMap);

impl Rewrite {
    /// Writes the segments and their origins.
    pub fn run(folder: &Folder, scribe: &Scribe, plan: &Plan) -> Result<Self> {
        let Plan { inputs, position, .. } = plan;
        let parts: Vec<Part> = inputs.iter().map(|input| input.part().clone()).collect();
        let mut outputs = Vec::new();
        let mut live = None;
        // The live output is written last, since its map is the one that must be kept.
        for (id, kinds) in plan.outputs.iter().rev() {
            let taken: Vec<DocSet> = inputs.iter().map(|input| docs_of(input, kinds)).collect();
            let path = folder.path(&Name::Segment(*id));
            let keep = |input: usize, doc| taken[input].contains(doc);
            let (segment, map) = scribe.write(&path, &parts, keep)?;

            let segment = Part::Segment(Arc::new(segment));
            let renumbering = Renumbering(map);
            let takes_live = kinds.contains(&Kind::Live);
            let unresolved = takes_live.then(|| renumbering.unresolved(inputs));
            let output = renumbering.ledger(*id, segment, inputs, unresolved.unwrap_or_default());
            write_origin(folder, &output)?;
            outputs.insert(0, output);
            live = live.or(takes_live.then_some(renumbering));
        }
        let inputs = inputs.iter().map(|input| input.id).collect();
        Ok(Rewrite { outputs, inputs, position: *position, live })
    }

    /// Puts the segments in the place of their inputs, as those now stand in `ledgers`.
    pub fn replace_inputs(self, ledgers: &mut Vec<Arc<Ledger>>, horizon: &Horizon) {
        let Rewrite { mut outputs, inputs, position, live } = self;
        let is_input = |ledger: &Arc<Ledger>| inputs.contains(&ledger.id);
        let first = ledgers.iter().position(is_input).expect("no other job takes the same inputs");
        let current: Vec<_> = ledgers.extract_if(.., |ledger| is_input(ledger)).collect();

        if let (Some(renumbering), Some(output)) = (live, outputs.first_mut()) {
            let missed = renumbering.effects(current.iter().map(|now| now.news_after(position)));
            missed.for_each(|effect| output.record(effect));
            output
                .unresolved
                .retain(|writer| current.iter().any(|now| now.unresolved.contains(writer)));
        }
        outputs.retain(|output| !output.is_empty());
        outputs.iter_mut().for_each(|output| output.trim(horizon));
        ledgers.splice(first..first, outputs.into_iter().map(Arc::new));
    }
}

/// The versions of a part that belong in segments of these kinds.
fn docs_of(ledger: &Ledger, kinds: &[Kind]) -> DocSet {
    let live = || ledger.newest.docs().chain(ledger.unresolved.docs());
    let mut docs = DocSet::none(ledger.docs);
    if kinds.contains(&Kind::Removable) {
        docs.extend((0..ledger.docs).map(Doc));
        docs.remove(live().chain(ledger.history.pinned()));
    }
    if kinds.contains(&Kind::Pinned) {
        docs.extend(ledger.history.pinned());
    }
    if kinds.contains(&Kind::Live) {
        docs.extend(live());
    }
    docs
}

impl Renumbering {
    /// What the inputs' ledgers say of the versions in `segment`.
    fn ledger(
        &self,
        id: FileId,
        segment: Part,
        inputs: &[Arc<Ledger>],
        unresolved: Unresolved,
    ) -> Ledger {
        let mut live = DocSet::none(segment.len());
        for (input, ledger) in inputs.iter().enumerate() {
            live.extend(ledger.newest.docs().filter_map(|doc| self.0.get(input, doc)));
        }
        let history = self.effects(inputs.iter().map(|ledger| ledger.history.iter())).collect();
        Ledger::new(id, live.into_view(segment), history, unresolved)
    }

    fn unresolved(&self, inputs: &[Arc<Ledger>]) -> Unresolved {
        let mut unresolved = Unresolved::default();
        for (input, ledger) in inputs.iter().enumerate() {
            let place = |doc| self.0.get(input, doc).expect("an unresolved version was kept");
            for (stamp, change) in ledger.unresolved.iter() {
                let change = match *change {
                    Pending::Version(doc) => Pending::Version(place(doc)),
                    Pending::SideRecord { .. } => change.clone(),
                };
                unresolved.push(stamp, change);
            }
        }
        unresolved
    }

    /// Some effects from each input, in the order of the feed, and one for each position.
    fn effects<'a>(
        &self,
        inputs: impl Iterator<Item = impl Iterator<Item = &'a Arc<Effect>>>,
    ) -> impl Iterator<Item = Arc<Effect>> {
        let mut effects = Vec::new();
        for (input, of_input) in inputs.enumerate() {
            let renumbered = of_input.map(|effect| {
                let delta = effect.delta.renumbered(|doc| self.0.get(input, doc));
                Effect { delta, ..**effect }
            });
            effects.extend(renumbered.filter(|effect| !effect.delta.is_empty()));
        }
        effects.sort_by_key(|effect| effect.position);
        effects.dedup_by(|later, earlier| {
            let same_commit = later.position == earlier.position;
            if same_commit {
                earlier.delta.add(&later.delta);
            }
            same_commit
        });
        effects.into_iter().map(Arc::new)
    }
}
