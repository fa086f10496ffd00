//! Drops the matches that score less than a request's `min_score`.

use snapdex_query::Query;
use snapdex_schema::Result;
use snapdex_segment::Doc;

use super::scorer::Scorer;
use super::statistics::QueryWeights;
use crate::doc_set::DocSet;
use crate::matching::QueryCompiler;

/// The matches of a part that score at least `min_score`.
pub(crate) fn scoring_at_least(
    min_score: f32,
    (query, weights): (&Query, &QueryWeights),
    part: QueryCompiler,
    matches: &DocSet,
) -> Result<DocSet> {
    let mut scorer = Scorer::new(query, weights, part)?;
    let mut passed = DocSet::new(part.reader.len());
    let mut scores = Vec::new();
    let mut docs = Vec::new();
    matches.each_block(part.deadline, |block| {
        scorer.score(block, &mut scores, part.deadline)?;
        block.clone_into(&mut docs);
        let mut scores = scores.iter();
        Doc::retain(&mut docs, |_| scores.next() >= Some(&min_score));
        passed.extend(&docs);
        Ok(())
    })?;
    Ok(passed)
}
