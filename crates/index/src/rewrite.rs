//! Seals and merges, which are the same thing: neighbouring parts become one segment.
//!
//! The segment keeps only the versions that some snapshot might see, in another order, so every doc
//! in the inputs' ledgers is renumbered. That takes as long as the parts are large, and the replica
//! must not stop for it. So it happens in two steps:
//!
//! 1. [`Rewrite::run`] works on clones of the ledgers, on another thread.
//! 2. [`Rewrite::replace_inputs`] catches up with what has happened to the originals meanwhile.
//!
//! Only two things can happen to a part that is no longer the tail: commits add to its history, and
//! writers leave its unresolved changes. Catching up costs no more than those did.

use std::sync::Arc;

use snapdex_schema::Mapping;
use snapdex_segment::{Doc, DocMap, Part};

use crate::doc_set::DocSet;
use crate::error::Result;
use crate::folder::{FileId, Folder, Name};
use crate::history::{Delta, Effect, History};
use crate::ledger::Ledger;
use crate::unresolved::{Pending, Unresolved};

/// A new segment, and how it relates to the parts that it was made from.
pub struct Rewrite {
    /// The segment, with what was known of its versions when the work began.
    pub output: Ledger,
    inputs: Vec<Input>,
    renumbering: Renumbering,
}

struct Input {
    id: FileId,
    /// How much of its history the output has.
    effects: usize,
}

/// Where the inputs' docs went. Inputs are numbered from 0.
struct Renumbering(DocMap);

impl Rewrite {
    /// Writes the segment `id` from `inputs`, which are neighbours, oldest first.
    pub fn run(
        folder: &Folder,
        mapping: &Arc<Mapping>,
        id: FileId,
        inputs: &[Arc<Ledger>],
    ) -> Result<Self> {
        let parts: Vec<Part> = inputs.iter().map(|input| input.part().clone()).collect();
        let needed: Vec<DocSet> = inputs.iter().map(|input| needed(input)).collect();
        let path = folder.path(&Name::Segment(id));
        let (segment, map) = snapdex_segment::write(&path, mapping, &parts, |input, doc| {
            needed[input].contains(doc)
        })?;

        let renumbering = Renumbering(map);
        let output = renumbering.ledger(id, Part::Segment(Arc::new(segment)), inputs);
        let inputs =
            inputs.iter().map(|input| Input { id: input.id, effects: input.history.len() });
        Ok(Rewrite { output, inputs: inputs.collect(), renumbering })
    }

    /// Puts the segment in the place of its inputs, as they now stand in `ledgers`.
    pub fn replace_inputs(self, ledgers: &mut Vec<Arc<Ledger>>) {
        let Rewrite { mut output, inputs, renumbering } = self;
        let first = ledgers.iter().position(|ledger| ledger.id == inputs[0].id);
        let first = first.expect("no other job takes the same inputs");
        let places = first..first + inputs.len();
        let current = &ledgers[places.clone()];

        let missed = current.iter().zip(&inputs).map(|(now, then)| now.history.since(then.effects));
        for effect in renumbering.effects(missed) {
            output.record(effect);
        }
        output
            .unresolved
            .retain(|writer| current.iter().any(|now| now.unresolved.contains(writer)));
        ledgers.splice(places, (!output.is_empty()).then(|| Arc::new(output)));
    }
}

/// The versions that a snapshot sees or may come to see: the live, the ended and the unresolved.
fn needed(ledger: &Ledger) -> DocSet {
    let mut docs = DocSet::of(&ledger.newest);
    docs.extend(ledger.history.iter().flat_map(|effect| effect.delta.ended.iter().copied()));
    docs.extend(ledger.unresolved.docs());
    docs
}

impl Renumbering {
    fn doc(&self, input: usize, doc: Doc) -> Doc {
        self.0.get(input, doc).expect("a version that a ledger names was kept")
    }

    /// The inputs' ledgers as one.
    fn ledger(&self, id: FileId, segment: Part, inputs: &[Arc<Ledger>]) -> Ledger {
        let mut live = DocSet::none(segment.len());
        let mut unresolved = Unresolved::default();
        for (input, ledger) in inputs.iter().enumerate() {
            live.extend(ledger.newest.docs().map(|doc| self.doc(input, doc)));
            for (stamp, change) in ledger.unresolved.iter() {
                unresolved.push(stamp, self.change(input, change));
            }
        }
        let effects = self.effects(inputs.iter().map(|ledger| ledger.history.clone()));
        let history = effects.into_iter().map(Arc::new).collect();
        Ledger { history, unresolved, ..Ledger::new(id, live.into_view(segment)) }
    }

    fn change(&self, input: usize, change: &Pending) -> Pending {
        match change {
            Pending::Version(doc) => Pending::Version(self.doc(input, *doc)),
            Pending::SideRecord { .. } => change.clone(),
        }
    }

    /// The effects in a history from each input, in the order of the feed, and one for each commit.
    fn effects(&self, histories: impl Iterator<Item = History>) -> Vec<Effect> {
        let mut effects = Vec::new();
        for (input, history) in histories.enumerate() {
            let docs = |docs: &[Doc]| docs.iter().map(|&doc| self.doc(input, doc)).collect();
            effects.extend(history.iter().map(|effect| {
                let Effect { position, writer, ref delta } = **effect;
                let delta = Delta { began: docs(&delta.began), ended: docs(&delta.ended) };
                Effect { position, writer, delta }
            }));
        }
        effects.sort_by_key(|effect| effect.position);
        effects.dedup_by(|later, earlier| {
            let same_commit = later.position == earlier.position;
            if same_commit {
                earlier.delta.began.append(&mut later.delta.began);
                earlier.delta.ended.append(&mut later.delta.ended);
            }
            same_commit
        });
        effects
    }
}
