//! The root's side of a search that has [stages](snapdex_query::Stages).
//!
//! Each stage is an ordinary search of all the leaves. Every round carries the rankings so far, from
//! which a leaf works out the stage's request just as the root does.

use self_cell::self_cell;
use snapdex_query::{Ranking, Request};
use snapdex_schema::{Key, Mapping, Result};

use crate::deadline::YieldCheck;
use crate::messages::{RoundRequest, RoundResponse, TopHits, malformed};
use crate::ordered_key::DecodedValue;
use crate::root::{RootSearch, RoundOutcome};

type StageInput<'a> = (Request, &'a Mapping);

self_cell!(
    struct Stage<'a> {
        owner: StageInput<'a>,
        #[not_covariant]
        dependent: RootSearch,
    }
);

pub(crate) struct StagedSearch<'a> {
    request: &'a Request,
    mapping: &'a Mapping,
    leaves: usize,
    merge_bytes: usize,
    found: Vec<Ranking>,
    stage: Stage<'a>,
}

impl<'a> StagedSearch<'a> {
    pub fn new(
        request: &'a Request,
        mapping: &'a Mapping,
        leaves: usize,
        merge_bytes: usize,
    ) -> (Self, RoundRequest) {
        let (stage, round) = begin((request.stage_after(&[]), mapping), leaves, merge_bytes);
        (StagedSearch { request, mapping, leaves, merge_bytes, found: Vec::new(), stage }, round)
    }

    pub fn pending_leaves(&self) -> Vec<usize> {
        self.stage.with_dependent(|_, root| root.pending_leaves().to_vec())
    }

    pub fn add_leaf(&mut self) {
        self.leaves += 1;
        self.stage.with_dependent_mut(|_, root| root.add_leaf());
    }

    pub fn absorb(
        &mut self,
        responses: Vec<RoundResponse>,
        deadline: impl YieldCheck,
    ) -> Result<RoundOutcome> {
        let needed = self.request.stages.as_ref().map_or(0, |it| it.rankings_needed());
        let round = match self.stage.with_dependent_mut(|_, it| it.absorb(responses, deadline))? {
            RoundOutcome::NextRound(round) => round,
            RoundOutcome::Done(mut result) if self.found.len() == needed => {
                result.hits.total = self.request.total_among(&self.found).unwrap_or(result.total());
                return Ok(RoundOutcome::Done(result));
            }
            RoundOutcome::Done(result) => {
                self.found.push(ranking(result.hits)?);
                let input = (self.request.stage_after(&self.found), self.mapping);
                let (stage, round) = begin(input, self.leaves, self.merge_bytes);
                self.stage = stage;
                round
            }
        };
        Ok(RoundOutcome::NextRound(RoundRequest { rankings: self.found.clone(), ..round }))
    }
}

fn begin(input: StageInput<'_>, leaves: usize, merge_bytes: usize) -> (Stage<'_>, RoundRequest) {
    let mut first_round = None;
    let stage = Stage::new(input, |(request, mapping)| {
        let (root, round) = RootSearch::with_merge_bytes(request, mapping, leaves, merge_bytes);
        first_round = Some(round);
        root
    });
    (stage, first_round.expect("the stage has been built"))
}

fn ranking(TopHits { best, total, .. }: TopHits) -> Result<Ranking> {
    let hits = best.into_iter().map(|hit| match hit.ordered_key.values().last()? {
        DecodedValue::Number(key) => Some((Key::Int(key.try_into().ok()?), hit.score)),
        DecodedValue::Text(key) => Some((Key::Text(key), hit.score)),
        DecodedValue::Null => None,
    });
    Ok(Ranking { hits: hits.collect::<Option<_>>().ok_or_else(malformed)?, total })
}
