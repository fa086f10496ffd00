//! Hits by group: `top_hits`, `collapse` and its `inner_hits`.

use super::{Aggregation, AggregationKind, Request, SortBy, SortKey};

/// The best rows of each bucket.
#[derive(Clone, Debug)]
pub struct BucketHits {
    /// Their order and number, and what each shows. Its own query gives every row a score of 1.
    pub request: Request,
    /// Whether those scores hold, as they do inside a `global`. Otherwise the search's do.
    pub is_global: bool,
}

/// One hit for each value of a field.
#[derive(Clone, Debug)]
pub struct Collapse {
    /// A row's group is its value for this key: the least that it has in the field, or NULL.
    pub key: SortKey,
    /// If there are `inner_hits`, a `composite` by the field with a `top_hits` for each. It is run
    /// only for the groups on the page, over the rows that also pass the `post_filter`.
    pub inner_hits: Option<Aggregation>,
}

impl Request {
    /// The aggregation that gives the [`inner_hits`](Collapse::inner_hits).
    pub fn inner_hits(&self) -> Option<&Aggregation> {
        self.collapse.as_ref()?.inner_hits.as_ref()
    }

    /// Whether the hits' order or their printing depends on scores.
    pub fn needs_scores(&self) -> bool {
        let sorts_by_score = self.sort.iter().any(|key| matches!(key.by, SortBy::Score));
        self.size > 0 && (self.scores || self.max_score || sorts_by_score || self.explain)
    }

    /// Whether that is so for some `top_hits` or `inner_hits`, with the scores of this query, or for
    /// the children that their hits show.
    pub fn needs_scores_in_buckets(&self) -> bool {
        fn any(of: &Aggregation, test: &impl Fn(&BucketHits) -> bool) -> bool {
            matches!(&of.kind, AggregationKind::TopHits(it) if test(it))
                || of.subs.iter().any(|sub| any(sub, test))
        }
        let scores_children = self.nested_hits.iter().any(|it| it.request.needs_scores());
        let needs_scores =
            |it: &BucketHits| scores_children || !it.is_global && it.request.needs_scores();
        self.aggregations.iter().chain(self.inner_hits()).any(|of| any(of, &needs_scores))
    }
}
