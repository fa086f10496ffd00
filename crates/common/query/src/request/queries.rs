//! Finds every query of a request, wherever it stands.

use std::sync::Arc;

use super::{Aggregation, AggregationKind, Expansion, Query, Request};

impl Request {
    /// The request's expansions, in a fixed order.
    pub fn expansions(&self) -> Vec<&Expansion> {
        let mut found = Vec::new();
        let of_children = self.nested_hits.iter().map(|it| &it.request.query);
        for query in [&self.query].into_iter().chain(&self.post_filter).chain(of_children) {
            in_query(query, &mut found);
        }
        let named_in_children = self.nested_hits.iter().flat_map(|it| &it.request.named_queries);
        for (_, query) in self.named_queries.iter().chain(named_in_children) {
            in_query(query, &mut found);
        }
        in_aggregations(&self.aggregations, &mut found);
        found
    }

    /// The same request with each expansion replaced.
    pub fn rewritten(&self, rewrite: &impl Fn(&Expansion) -> Query) -> Request {
        let mut request = self.clone();
        let of_children = request.nested_hits.iter_mut().map(|it| &mut it.request.query);
        for query in
            [&mut request.query].into_iter().chain(&mut request.post_filter).chain(of_children)
        {
            rewrite_query(query, rewrite);
        }
        let in_children = request.nested_hits.iter_mut().map(|it| &mut it.request.named_queries);
        for (_, query) in in_children.chain([&mut request.named_queries]).flatten() {
            rewrite_query(query, rewrite);
        }
        // Requests share their aggregations, which are worth copying only if they change.
        let mut in_filters = Vec::new();
        in_aggregations(&self.aggregations, &mut in_filters);
        if !in_filters.is_empty() {
            rewrite_aggregations(Arc::make_mut(&mut request.aggregations), rewrite);
        }
        request
    }
}

fn in_query<'a>(query: &'a Query, found: &mut Vec<&'a Expansion>) {
    if let Query::Expansion(expansion) = query {
        found.push(expansion);
    }
    query.children().for_each(|child| in_query(child, found));
}

fn in_aggregations<'a>(aggregations: &'a [Aggregation], found: &mut Vec<&'a Expansion>) {
    for Aggregation { kind, subs, .. } in aggregations {
        match kind {
            AggregationKind::Filter(query) => in_query(query, found),
            AggregationKind::Filters(it) => it.queries.iter().for_each(|it| in_query(it, found)),
            _ => {}
        }
        in_aggregations(subs, found);
    }
}

fn rewrite_query(query: &mut Query, rewrite: &impl Fn(&Expansion) -> Query) {
    match query {
        Query::Expansion(expansion) => *query = rewrite(expansion),
        _ => query.children_mut().for_each(|child| rewrite_query(child, rewrite)),
    }
}

fn rewrite_aggregations(aggregations: &mut [Aggregation], rewrite: &impl Fn(&Expansion) -> Query) {
    for Aggregation { kind, subs, .. } in aggregations {
        match kind {
            AggregationKind::Filter(query) => rewrite_query(query, rewrite),
            AggregationKind::Filters(it) => {
                it.queries.iter_mut().for_each(|it| rewrite_query(it, rewrite));
            }
            _ => {}
        }
        rewrite_aggregations(subs, rewrite);
    }
}
