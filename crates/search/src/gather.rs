//! The coordinator's side of a search: which round comes next, and when there is an answer.
//!
//! 1. If words are scored and there are several shares, their statistics are added up.
//! 2. Each share finds its best hits, and begins the aggregations.
//! 3. Further rounds go deeper into the aggregations, or settle what the shares' tops left open.

use snapdex_query::Request;
use snapdex_schema::{Mapping, Result};
use snapdex_segment::View;

use crate::cache::Cache;
use crate::deadline::Pace;
use crate::hits;
use crate::json::Answer;
use crate::merging::Merger;
use crate::round::{Hits, Partial, Round, Task, malformed};
use crate::scoring::Words;
use crate::share::Share;

/// One search over a fixed list of shares.
pub struct Gather<'a> {
    request: &'a Request,
    shares: usize,
    stage: Stage,
    /// An error if the buckets that the request spells out are already too many.
    merger: Result<Merger<'a>>,
}

/// What the round that is under way asked for.
enum Stage {
    Statistics,
    Search,
    Aggregate(Hits),
    Over,
}

/// What follows a round.
#[derive(Debug)]
pub enum Step {
    /// Every share must [`execute`](crate::execute) this.
    Again(Round),
    /// The search is over.
    Done(Answer),
}

impl<'a> Gather<'a> {
    /// Begins a search, and gives its first round.
    pub fn new(request: &'a Request, mapping: &'a Mapping, shares: usize) -> (Self, Round) {
        let merger = Merger::new(&request.aggregations, mapping, shares);
        let (stage, task) = match &merger {
            Ok(merger) if shares == 1 || Words::of(request).is_empty() => {
                (Stage::Search, Task::Search(None, merger.asks()))
            }
            _ => (Stage::Statistics, Task::Statistics),
        };
        (Gather { request, shares, stage, merger }, Round(task))
    }

    /// Takes every share's reply to the last round. After an error or an answer, the search is over.
    pub fn absorb(&mut self, mut partials: Vec<Partial>) -> Result<Step> {
        let merger = self.merger.as_mut().map_err(|error| error.clone())?;
        let hits = match std::mem::replace(&mut self.stage, Stage::Over) {
            _ if partials.len() != self.shares => return Err(malformed()),
            Stage::Over => return Err(malformed()),
            Stage::Statistics => {
                let shares = partials.into_iter().map(|partial| partial.statistics);
                let statistics = Words::of(self.request).add_up(shares)?;
                self.stage = Stage::Search;
                return Ok(Step::Again(Round(Task::Search(Some(statistics), merger.asks()))));
            }
            Stage::Search => {
                hits::merge(self.request, partials.iter_mut().map(|partial| partial.hits.take()))?
            }
            Stage::Aggregate(hits) => hits,
        };
        merger.absorb(partials.into_iter().map(|partial| partial.replies))?;
        if let Some(tallies) = merger.take_if_settled() {
            return Ok(Step::Done(Answer { hits, tallies }));
        }
        self.stage = Stage::Aggregate(hits);
        Ok(Step::Again(Round(Task::Aggregate(merger.asks()))))
    }
}

/// Answers a request from views that hold the whole index.
pub fn answer(
    request: &Request,
    mapping: &Mapping,
    views: &[View],
    cache: Cache,
    deadline: impl Pace,
) -> Result<Answer> {
    let mut share = Share::new(request, mapping, views, cache, deadline);
    let (mut gather, mut round) = Gather::new(request, mapping, 1);
    loop {
        match gather.absorb(vec![share.reply(&round)?])? {
            Step::Again(next) => round = next,
            Step::Done(answer) => return Ok(answer),
        }
    }
}
