//! The `inner_hits` of `nested` queries. They are found only for the hits that a leaf returns.

use snapdex_query::{NestedHits, Query, SortBy};
use snapdex_schema::{Result, Value};
use snapdex_segment::Doc;

use super::named_queries::write_matched_queries;
use super::ordered_keys::{BY_PRIMARY_KEY, ordered_keys_by};
use crate::matching::QueryCompiler;
use crate::messages::{ChildHits, ChildOffset, Hit, TopHits};
use crate::ordered_key::OrderedKey;
use crate::scoring::{QueryWeights, Scorer, explain_doc};

/// Finds the best children of some hits, which are all in one part.
pub(super) struct ChildHitFinder<'a> {
    pub of: &'a NestedHits,
    pub weights: &'a QueryWeights<'a>,
    pub part: QueryCompiler<'a>,
}

impl ChildHitFinder<'_> {
    /// Adds a list of children to each hit.
    pub fn add_to(&self, rows: &[Doc], hits: &mut [Hit]) -> Result<()> {
        let ChildHitFinder { of: NestedHits { path, request, .. }, weights, part } = *self;
        let mut filter = part.nested(*path, &request.query)?;
        let scored = if request.needs_scores() { &request.query } else { &Query::All };
        let mut scorer = Scorer::new(scored, weights, part.children(*path))?;
        let mut ascending = Vec::from_iter(rows.iter().copied().zip(hits));
        ascending.sort_unstable_by_key(|&(row, _)| row);
        let mut buffer = Vec::new();
        for (row, hit) in ascending {
            let mut children = Vec::new();
            let mut scores = Vec::new();
            filter.each_match(&[row], part.deadline, |docs, _| {
                children.extend_from_slice(docs);
                scorer.score(docs, &mut buffer, part.deadline).map(|()| scores.append(&mut buffer))
            })?;
            hit.nested.push(self.best_of(row, &children, &scores)?);
        }
        Ok(())
    }

    fn best_of(&self, row: Doc, children: &[Doc], scores: &[f32]) -> Result<ChildHits> {
        let ChildHitFinder { of: NestedHits { path, request, .. }, weights, part } = *self;
        // `_id` and `_doc` order children by their places in the row, but are printed as the row's key.
        let mut ranks = vec![OrderedKey::default(); children.len()];
        let mut printed = ranks.clone();
        for key in request.sort.iter().chain([BY_PRIMARY_KEY]) {
            if let SortBy::Id = key.by {
                let id = ordered_keys_by([key], part, &[row], &[])?;
                printed.iter_mut().for_each(|it| it.append(&id[0]));
                (0..).zip(&mut ranks).for_each(|(place, it)| it.push_number(place, key.descending));
                continue;
            }
            for (place, value) in
                ordered_keys_by([key], part.children(*path), children, scores)?.iter().enumerate()
            {
                ranks[place].append(value);
                printed[place].append(value);
            }
        }
        let mut order = Vec::from_iter(0..children.len());
        order.sort_unstable_by_key(|&place| &ranks[place]);

        let first = part.reader.join(*path).children_of(row..row)?.start;
        let mut best = Vec::new();
        for place in order.into_iter().skip(request.from).take(request.size) {
            let child = children[place];
            let explain = || explain_doc(&request.query, weights, part.children(*path), child);
            best.push(Hit {
                ordered_key: std::mem::take(&mut printed[place]),
                score: scores[place],
                explanation: request.explain.then(explain).transpose()?.unwrap_or_default(),
                nested: ChildOffset(child.0 - first.0),
                ..Hit::default()
            });
        }
        self.write_sources(row, &mut best)?;
        let with_docs = best.iter_mut().map(|hit| (Doc(first.0 + hit.nested.0), hit));
        write_matched_queries(&request.named_queries, part.children(*path), with_docs)?;
        let max_score = scores.iter().copied().reduce(f32::max).filter(|_| request.max_score);
        Ok(TopHits { total: children.len() as u64, max_score, best, has_more: false })
    }

    /// Children are stored only in their row's JSON.
    fn write_sources(&self, row: Doc, hits: &mut [Hit<ChildOffset>]) -> Result<()> {
        let QueryCompiler { mapping, reader, deadline, .. } = self.part;
        let NestedHits { path, request, .. } = self.of;
        let nested = mapping.path(*path);
        let is_wanted =
            !hits.is_empty() && (request.source.is_some() || !request.fetched.is_empty());
        let field = mapping.source_field(nested.origin.column).filter(|_| is_wanted);
        let Some(Value::Text(column)) = field.map(|it| reader.value(it, row)).transpose()? else {
            return Ok(());
        };
        deadline.spend(column.len())?;
        let children = nested.children(&column);
        for hit in hits {
            let json = children[hit.nested.0 as usize];
            hit.source = self.of.source(mapping, json).unwrap_or_default().into_owned();
            hit.fetched = self.of.fetched(mapping, json);
        }
        Ok(())
    }
}
