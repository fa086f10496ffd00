//! Counting matches without finding them.
//!
//! A total must be exact, but a page needs only a few of the matches. An index already knows how
//! many docs a term or a range of numbers has, and only the hidden ones must be taken off. Unions
//! and complements follow by inclusion and exclusion. The hits are then picked from a
//! [`LazyMatches`](super::LazyMatches) that is never listed.

#![allow(clippy::wildcard_enum_match_arm, reason = "any other filter is counted by finding it")]

use snapdex_schema::Result;
use snapdex_segment::{Doc, View};

use super::filter::Filter;
use super::numeric_range::COST_TO_READ_VALUE;
use super::planner::find;
use super::postings_cursor::PostingsCursor;
use crate::deadline::Deadline;

/// With fewer matches than one doc in this many, listing them is the quickest way to the hits.
const MAX_SPARSENESS: u64 = 64;
/// All the clauses of a union but its largest are listed, so they must match at most one doc in
/// this many.
const MIN_SPARSENESS_OF_OTHERS: u64 = 8;

/// Whether [`count`] is much cheaper than finding the matches.
pub(crate) fn is_worth_counting(filter: &Filter, view: &View) -> Result<bool> {
    let part_docs = view.part().len();
    let min_matches = u64::from(part_docs) / MAX_SPARSENESS;
    Ok(match filter {
        Filter::All => true,
        // Docs that lie side by side are found at once.
        Filter::Term(cursor) => {
            cursor.len() >= min_matches && PostingsCursor::new(cursor.restart()).as_run().is_none()
        }
        Filter::Range(range) => match range.lookup()? {
            Some(lookup) if lookup.inside_docs() >= min_matches => {
                let hidden = u64::from(part_docs) - view.count();
                hidden * COST_TO_READ_VALUE <= lookup.cost(part_docs, &(Doc(0)..Doc(part_docs)))?
            }
            _ => false,
        },
        Filter::Not(filter) => filter.cost() <= u64::from(part_docs) / 2,
        Filter::AtLeast(1, clauses) => {
            let Some((largest, others)) = clauses.split_last() else { return Ok(false) };
            let others = others.iter().map(Filter::cost).fold(0, u64::saturating_add);
            others <= u64::from(part_docs) / MIN_SPARSENESS_OF_OTHERS
                && matches!(largest, Filter::Range(_))
                && is_worth_counting(largest, view)?
        }
        _ => false,
    })
}

/// How many visible docs match.
pub(crate) fn count(filter: Filter, view: &View, deadline: &Deadline) -> Result<u64> {
    match filter {
        _ if !is_worth_counting(&filter, view)? => Ok(find(filter, view, deadline)?.len()),
        Filter::Not(filter) => Ok(view.count() - count(*filter, view, deadline)?),
        Filter::AtLeast(_, mut clauses) => {
            let largest = clauses.pop().expect("a union has several clauses");
            let in_largest = count_clause(&largest, view, deadline)?;
            let others = Filter::and(vec![Filter::at_least(1, clauses), Filter::not(largest)]);
            Ok(in_largest + find(others, view, deadline)?.len())
        }
        filter => count_clause(&filter, view, deadline),
    }
}

fn count_clause(filter: &Filter, view: &View, deadline: &Deadline) -> Result<u64> {
    match filter {
        Filter::All => Ok(view.count()),
        Filter::Term(cursor) => {
            deadline.spend(cursor.len() as usize / 4)?;
            Ok(view.count_among(cursor.restart()))
        }
        Filter::Range(range) => {
            let lookup = range.lookup()?.expect("only a range with bands is worth counting");
            let all = lookup.count(
                view.part().len(),
                |docs| range.filter.retain_unordered(docs),
                deadline,
            )?;
            let mut hidden = view.hidden();
            deadline.spend(hidden.len())?;
            range.filter.retain(&mut hidden)?;
            Ok(all - hidden.len() as u64)
        }
        _ => unreachable!("no other clause is worth counting"),
    }
}
