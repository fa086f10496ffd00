//! Where a filter's candidates come from, and what is left to check of them.

use snapdex_schema::Result;
use snapdex_segment::{Doc, Ordinal, View};

use super::filter::{EVERY_DOC, Filter, overlaps};
use crate::deadline::Deadline;
use crate::docs::{BLOCK_DOCS, BLOCK_WORDS, DocSet, push_bits};

/// Visits the visible matches of one part, in ascending blocks that `each` is free to change.
pub(crate) fn each_match(
    filter: Filter,
    view: &View,
    deadline: &Deadline,
    mut each: impl FnMut(&mut Vec<Doc>),
) -> Result<()> {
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
        Filter::Numbers(column, ranges) => overlaps(ranges, &column.block_bounds(block)),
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
        Filter::Term(_) | Filter::Set(_) | Filter::Keywords(_) => true,
        Filter::AtLeast(1, clauses) => clauses.iter().all(all_candidates_match),
        _ => false,
    }
}
