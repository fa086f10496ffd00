//! Tests and scores docs by the distances of their vectors.

use snapdex_query::VectorQuery;
use snapdex_schema::Result;
use snapdex_segment::{Doc, PartReader, VectorColumn};

use crate::deadline::Deadline;
use crate::vector_distance::DistanceMeter;

/// A [`VectorQuery`] without its filter, bound to one part.
pub(crate) struct VectorMatcher<'a> {
    column: VectorColumn<'a>,
    meter: DistanceMeter,
    max_distance: f64,
    min_score: f32,
    boost: f32,
}

impl<'a> VectorMatcher<'a> {
    pub fn new(query: &VectorQuery, reader: &'a PartReader) -> Self {
        let VectorQuery { field, max_distance, min_score, boost, .. } = *query;
        VectorMatcher {
            column: reader.vectors(field),
            meter: DistanceMeter::new(query),
            max_distance,
            min_score,
            boost,
        }
    }

    /// Keeps the docs that are near enough.
    pub(super) fn retain(&mut self, docs: &mut Vec<Doc>, deadline: &Deadline) -> Result<()> {
        for (doc, bound) in
            self.meter.lower_bounds(&self.column, &std::mem::take(docs), deadline)?
        {
            if self.accepts(bound)
                && let distance = self.meter.distance(&self.column, doc, deadline)?
                && self.accepts(distance)
            {
                docs.push(doc);
            }
        }
        Ok(())
    }

    /// Appends the scores of some docs that match.
    pub fn score(
        &mut self,
        docs: &[Doc],
        scores: &mut Vec<f32>,
        deadline: &Deadline,
    ) -> Result<()> {
        for &doc in docs {
            let distance = self.meter.distance(&self.column, doc, deadline)?;
            scores.push(self.meter.score(distance, self.boost));
        }
        Ok(())
    }

    fn accepts(&self, distance: f64) -> bool {
        distance <= self.max_distance && self.meter.score(distance, 1.0) >= self.min_score
    }
}
