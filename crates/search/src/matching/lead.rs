//! Where a filter's candidates come from, and what is left to check of them.

use snapdex_schema::Result;
use snapdex_segment::{Doc, Ordinal, View};

use super::filter::{EVERY_DOC, Filter, overlaps};
use crate::deadline::Deadline;
use crate::docs::{BLOCK_DOCS, BLOCK_WORDS, DocSet, push_bits};

/// Looking a number up takes two binary searches that miss the cache. That is worth trying only if
/// there would otherwise be this many candidates.
const WORTH_A_LOOKUP: u64 = 4096;
/// Docs that are looked up come out of order, so a scan is better if they are over one in so many.
const SCAN_RATIO: u64 = 8;

/// Visits the visible matches of one part, in ascending blocks that `each` is free to change.
pub(crate) fn each_match(
    filter: Filter,
    view: &View,
    deadline: &Deadline,
    mut each: impl FnMut(&mut Vec<Doc>),
) -> Result<()> {
    let filter = if filter.cost() < WORTH_A_LOOKUP {
        filter
    } else {
        look_up_numbers(filter, u64::from(view.part().len()) / SCAN_RATIO, deadline)?
    };
    match filter.cost() {
        0 => return Ok(()),
        EVERY_DOC => return scan(filter, view, deadline, each),
        _ => {}
    }
    let mut candidates = DocSet::new(view.part().len());
    add_candidates(&filter, &mut candidates, deadline)?;
    candidates.sort();
    let (mut rest, mut docs) = (left_to_check(filter), Vec::new());
    candidates.each_block(deadline, |block| {
        block.clone_into(&mut docs);
        view.retain(&mut docs);
        rest.retain(&mut docs);
        each(&mut docs);
        Ok(())
    })
}

/// Lets the numbers lead that at most so many docs have, where the part lists its docs by number.
fn look_up_numbers<'a>(filter: Filter<'a>, most: u64, deadline: &Deadline) -> Result<Filter<'a>> {
    let in_each = |clauses: Vec<_>| -> Result<_> {
        clauses.into_iter().map(|clause| look_up_numbers(clause, most, deadline)).collect()
    };
    Ok(match filter {
        Filter::Numbers(mut any) => {
            deadline.spend(64 * any.ranges.len())?;
            let counts =
                any.ranges.iter().map(|range| Some(any.column.lookup(range)?.len() as u64));
            any.docs = counts.sum::<Option<u64>>().filter(|&docs| docs <= most);
            Filter::Numbers(any)
        }
        Filter::And(clauses) => Filter::and(in_each(clauses)?),
        Filter::AtLeast(least, clauses) => Filter::at_least(least, in_each(clauses)?),
        filter => filter,
    })
}

/// Tries every visible doc, except in the blocks whose bounds rule a match out.
fn scan(
    mut filter: Filter,
    view: &View,
    deadline: &Deadline,
    mut each: impl FnMut(&mut Vec<Doc>),
) -> Result<()> {
    let mut docs = Vec::new();
    for block in 0..(view.part().len() as usize).div_ceil(BLOCK_DOCS) {
        if may_match(&filter, block as u32) {
            docs.clear();
            let words = block * BLOCK_WORDS..(block + 1) * BLOCK_WORDS;
            words.for_each(|index| push_bits(&mut docs, index, view.word(index)));
            deadline.spend(docs.len())?;
            filter.retain(&mut docs);
            each(&mut docs);
        }
    }
    Ok(())
}

fn may_match(filter: &Filter, block: u32) -> bool {
    match filter {
        Filter::Numbers(any) => overlaps(&any.ranges, &any.column.block_bounds(block)),
        Filter::And(clauses) => clauses.iter().all(|clause| may_match(clause, block)),
        Filter::AtLeast(_, clauses) => clauses.iter().any(|clause| may_match(clause, block)),
        _ => true,
    }
}

/// Adds the docs that a filter might match. Its cost must be less than [`EVERY_DOC`].
fn add_candidates(filter: &Filter, docs: &mut DocSet, deadline: &Deadline) -> Result<()> {
    match filter {
        Filter::Term(cursor) => docs.add_postings(cursor.restart(), deadline),
        Filter::Phrase(phrase) => docs.add_postings(phrase.rarest().restart(), deadline),
        Filter::Set(set) => set.each_block(deadline, |block| {
            docs.extend(block);
            Ok(())
        }),
        Filter::Keywords(any) => (any.ordinals.iter().cloned().flatten())
            .try_for_each(|at| docs.add_postings(any.terms.postings(Ordinal(at)), deadline)),
        Filter::Numbers(any) => {
            let found = any.ranges.iter().filter_map(|range| any.column.lookup(range));
            found.flatten().for_each(|doc| docs.extend(&[doc]));
            deadline.check()
        }
        _ => filter.leaders().iter().try_for_each(|leader| add_candidates(leader, docs, deadline)),
    }
}

/// What a filter's own candidates must still pass.
fn left_to_check(filter: Filter) -> Filter {
    match filter {
        _ if all_candidates_match(&filter) => Filter::All,
        Filter::And(mut clauses) => {
            let leader = left_to_check(clauses.remove(0));
            clauses.push(leader);
            Filter::and(clauses)
        }
        filter => filter,
    }
}

fn all_candidates_match(filter: &Filter) -> bool {
    match filter {
        Filter::Term(_) | Filter::Set(_) | Filter::Keywords(_) | Filter::Numbers(_) => true,
        Filter::AtLeast(1, clauses) => clauses.iter().all(all_candidates_match),
        _ => false,
    }
}
