//! One share's side of a round.
//!
//! First each part's matches are found, and its words counted. Only then are the scores known, and
//! the best hits picked from the matches. The aggregations see the same matches, before `post_filter`.

use std::cmp::Reverse;

use snapdex_query::{Query, Request};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::{Reader, View};

use crate::cache::Cache;
use crate::counting::{Ground, Matches};
use crate::deadline::{Deadline, Pace};
use crate::docs::{DocSet, Rows};
use crate::hits::{Collector, offer_part, wanted};
use crate::matching::{Compiler, Filter, Lexicon, find};
use crate::round::{Asks, Hits, Partial, Reply, Round, Task, WordStatistics};
use crate::scoring::Words;

/// Works out one share's reply to a round. It fails as `Unavailable` once past the deadline.
pub fn execute(
    request: &Request,
    mapping: &Mapping,
    round: &Round,
    views: &[View],
    cache: Cache,
    deadline: impl Pace,
) -> Result<Partial> {
    Share::new(request, mapping, views, cache, deadline).reply(round)
}

/// A request, and the views that it is run over.
pub(crate) struct Share<'a> {
    request: &'a Request,
    mapping: &'a Mapping,
    views: &'a [View],
    cache: Cache<'a>,
    deadline: Deadline,
    /// What the aggregations see, if this share has found it already.
    matches: Option<Matches<'a>>,
}

/// One part's matches.
struct Found<'a, 'w> {
    view: &'a View,
    lexicon: Lexicon<'w>,
    matches: DocSet,
    /// Those that can be hits, if `post_filter` leaves any out, and how many can be.
    narrowed: Option<DocSet>,
    count: u64,
}

impl<'a> Share<'a> {
    pub fn new(
        request: &'a Request,
        mapping: &'a Mapping,
        views: &'a [View],
        cache: Cache<'a>,
        by: impl Pace,
    ) -> Self {
        Share { request, mapping, views, cache, deadline: Deadline::new(by), matches: None }
    }

    pub fn reply(&mut self, round: &Round) -> Result<Partial> {
        self.deadline.check()?;
        let mut partial = Partial::default();
        match &round.0 {
            Task::Statistics => {
                partial.statistics = self.statistics()?;
            }
            Task::Search(statistics, asks) => {
                partial.hits = Some(self.search(statistics.clone())?);
                partial.replies = self.aggregate(asks)?;
            }
            Task::Aggregate(asks) => partial.replies = self.aggregate(asks)?,
        }
        Ok(partial)
    }

    fn statistics(&self) -> Result<Vec<WordStatistics>> {
        let words = Words::of(self.request);
        let mut statistics = words.nothing();
        for (view, lexicon) in self.parts().zip(words.lexicons(self.parts())) {
            let reader = view.part().reader();
            words.count(self.compiler(&reader).knowing(&lexicon), view, None, &mut statistics)?;
        }
        Ok(statistics)
    }

    /// Without `given` statistics, this share is the whole index.
    fn search(&mut self, given: Option<Vec<WordStatistics>>) -> Result<Hits> {
        let (request, words) = (self.request, Words::of(self.request));
        let mut hits = Collector::new(request, self.mapping);
        if self.needs_only_a_total() {
            self.parts().for_each(|view| hits.count(view.count()));
            return hits.finish(&self.deadline);
        }
        let (mut found, mut counted) = (Vec::with_capacity(self.views.len()), words.nothing());
        for (view, lexicon) in self.parts().zip(words.lexicons(self.parts())) {
            let reader = view.part().reader();
            let part = self.compiler(&reader).knowing(&lexicon);
            let matches = find(part.filter(&request.query)?, view, &self.deadline)?;
            let (count, narrowed) = (matches.len(), self.narrow(part, &matches)?);
            if given.is_none() {
                let known = matches!(request.query, Query::Word { .. }).then_some(count);
                words.count(part, view, known, &mut counted)?;
            }
            let count = narrowed.as_ref().map_or(count, DocSet::len);
            found.push(Found { view, lexicon, matches, narrowed, count });
        }

        let weights = words.weigh(given.unwrap_or(counted))?;
        // The largest part raises the bar most for the others.
        let mut largest_first: Vec<_> = found.iter().filter(|part| part.count > 0).collect();
        largest_first.sort_by_key(|part| Reverse(part.count));
        for Found { view, lexicon, matches, narrowed, count } in largest_first {
            hits.count(*count);
            if wanted(request) > 0 {
                let (reader, docs) = (view.part().reader(), narrowed.as_ref().unwrap_or(matches));
                let part = self.compiler(&reader).knowing(lexicon);
                offer_part(request, &weights, part, view, docs, &mut hits)?;
            }
        }
        let mut rows = Rows::default();
        found.into_iter().for_each(|part| rows.add(part.view, part.matches));
        self.matches = Some(Matches::new(request, rows, self.cache));
        hits.finish(&self.deadline)
    }

    fn needs_only_a_total(&self) -> bool {
        let Request { query, post_filter, size, .. } = self.request;
        let unscored = if let Query::Constant { filter, .. } = query { filter } else { query };
        *size == 0 && post_filter.is_none() && matches!(unscored, Query::All)
    }

    /// The matches that pass `post_filter`, unless that is all of them.
    fn narrow(&self, part: Compiler, matches: &DocSet) -> Result<Option<DocSet>> {
        let post_filter = self.request.post_filter.as_ref().filter(|_| !matches.reach().is_empty());
        match post_filter.map(|query| part.filter(query)).transpose()? {
            None | Some(Filter::All) => Ok(None),
            Some(mut filter) => matches.filtered(&self.deadline, |it| filter.retain(it)).map(Some),
        }
    }

    fn parts(&self) -> impl Iterator<Item = &'a View> + use<'a> {
        self.views.iter().filter(|view| view.count() > 0)
    }

    fn compiler<'r>(&'r self, reader: &'r Reader) -> Compiler<'r> {
        Compiler::new(self.mapping, reader, &self.deadline)
    }

    fn aggregate(&mut self, asks: &Asks) -> Result<Vec<Reply>> {
        let matches = match self.matches.take() {
            Some(matches) => matches,
            None if asks.list.is_empty() => return Ok(Vec::new()),
            None => Matches::new(self.request, self.find_matches()?, self.cache),
        };
        let Share { mapping, views, cache, ref deadline, .. } = *self;
        self.matches.insert(matches).reply_to(asks, Ground { mapping, views, cache, deadline })
    }

    fn find_matches(&self) -> Result<Rows<'a>> {
        let mut matches = Rows::default();
        for view in self.parts() {
            let reader = view.part().reader();
            let filter = self.compiler(&reader).filter(&self.request.query)?;
            matches.add(view, find(filter, view, &self.deadline)?);
        }
        Ok(matches)
    }
}
