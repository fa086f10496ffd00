//! The coordinator's side of a search: which round comes next, for whom, and when there is an answer.
//!
//! The hits and the aggregations go their own ways, side by side in the same rounds:
//!
//! | round | hits, if words are scored on several shares | hits, otherwise | aggregations |
//! |---|---|---|---|
//! | 1 | count the matches and the words; a few of the best, provisionally | a few of the best | begin |
//! | 2 | the best by the true statistics, if the first round proved too little | more, if need be | go deeper, or settle the tops |
//! | 3 | more, if need be | | and so on |
//!
//! Most searches end after the first round. A round that is only about hits leaves out the shares that can have none to add.

use snapdex_query::{Aggregation, AggregationKind, Request};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::View;

use crate::cache::Cache;
use crate::deadline::Pace;
use crate::hits::Shortlist;
use crate::json::Answer;
use crate::merging::Merger;
use crate::round::{Asks, Partial, Round, malformed};
use crate::scoring::Words;
use crate::share::Share;

/// One search over a list of shares.
pub struct Gather<'a> {
    /// The shares that the round under way is for. There are none once the search is over.
    asked: Vec<usize>,
    shares: usize,
    shortlist: Shortlist<'a>,
    /// An error if the buckets that the request spells out are already too many.
    merger: Result<Merger<'a>>,
}

/// What follows a round.
#[derive(Debug)]
pub enum Step {
    /// Each [`Share`] that is [asked](Gather::asked) must reply to this.
    Again(Round),
    /// The search is over.
    Done(Answer),
}

impl<'a> Gather<'a> {
    /// Begins a search, and gives its first round, which is for every share.
    pub fn new(request: &'a Request, mapping: &'a Mapping, shares: usize) -> (Self, Round) {
        let merger = Merger::new(&request.aggregations, mapping, shares);
        let shortlist = Shortlist::new(request, shares);
        let round = Round {
            task: shortlist.task(),
            asks: merger.as_ref().map(Merger::asks).unwrap_or_default(),
        };
        (Gather { asked: (0..shares).collect(), shares, shortlist, merger }, round)
    }

    /// The places of the shares that the latest round is for, in ascending order.
    pub fn asked(&self) -> &[usize] {
        &self.asked
    }

    /// Notes that one of them has handed some of its rows to a new share, which is asked too. A
    /// search that began with only one share cannot do that.
    pub fn add_share(&mut self) {
        self.asked.push(self.shares);
        self.shares += 1;
        self.shortlist.add_share();
    }

    /// Takes their replies, in that order. After an error or an answer, the search is over.
    pub fn absorb(&mut self, mut partials: Vec<Partial>) -> Result<Step> {
        let merger = self.merger.as_mut().map_err(|error| error.clone())?;
        let asked = std::mem::take(&mut self.asked);
        if asked.is_empty() || partials.len() != asked.len() {
            return Err(malformed());
        }
        self.shortlist.absorb(&asked, &mut partials)?;
        merger.absorb(partials.into_iter().map(|partial| partial.replies))?;
        let asks;
        (self.asked, asks) = match merger.is_settled() {
            true => (self.shortlist.open_shares(), Asks::default()),
            false => ((0..self.shares).collect(), merger.asks()),
        };
        if self.asked.is_empty() {
            return Ok(Step::Done(Answer { hits: self.shortlist.take()?, tallies: merger.take() }));
        }
        Ok(Step::Again(Round { task: self.shortlist.task(), asks }))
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

/// Whether the answer would be the same without the rows that do not match. It would not be if words
/// are scored, or if a `terms` has a bucket for every value of the index.
pub fn depends_only_on_matches(request: &Request) -> bool {
    fn lists_all_values(aggregation: &Aggregation) -> bool {
        matches!(&aggregation.kind, AggregationKind::Terms(terms) if terms.min_doc_count == 0)
            || aggregation.subs.iter().any(lists_all_values)
    }
    Words::of(request).is_empty() && !request.aggregations.iter().any(lists_all_values)
}
