//! Makes a row's score from those of its children.

use snapdex_query::ChildScoreMode;
use snapdex_schema::Result;
use snapdex_segment::Doc;

use crate::deadline::Deadline;
use crate::matching::NestedFilter;

/// Appends the score of each row, which is 0 if no child matches. `score_children` replaces a list
/// with the scores of some children.
pub(super) fn score_rows(
    (filter, mode): (&mut NestedFilter, ChildScoreMode),
    rows: &[Doc],
    scores: &mut Vec<f32>,
    deadline: &Deadline,
    score_children: &mut impl FnMut(&[Doc], &mut Vec<f32>) -> Result<()>,
) -> Result<()> {
    let mut totals = vec![(0.0, 0_u32); rows.len()];
    let mut of_children = Vec::new();
    filter.each_match(rows, deadline, |children, places| {
        score_children(children, &mut of_children)?;
        for (&place, &score) in places.iter().zip(&of_children) {
            let (total, count) = &mut totals[place as usize];
            let score = f64::from(score);
            *total = match mode {
                ChildScoreMode::None => 0.0,
                ChildScoreMode::Avg | ChildScoreMode::Sum => *total + score,
                ChildScoreMode::Min if *count > 0 => score.min(*total),
                ChildScoreMode::Min | ChildScoreMode::Max => score.max(*total),
            };
            *count += 1;
        }
        Ok(())
    })?;
    scores.extend(totals.into_iter().map(|(total, count)| {
        let divisor = if mode == ChildScoreMode::Avg { count.max(1) } else { 1 };
        (total / f64::from(divisor)) as f32
    }));
    Ok(())
}
