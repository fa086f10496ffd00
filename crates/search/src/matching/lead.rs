//! Where a filter's candidates come from, and what is left to check of them.

#![allow(
    clippy::wildcard_enum_match_arm,
    reason = "a kind of filter that is not named here is simply tested doc by doc"
)]

use std::ops::Range;

use snapdex_schema::Result;
use snapdex_segment::{Doc, Numbers, Ordinal, Postings, View};

use super::filter::{EVERY_DOC, Filter, overlaps};
use crate::bitmap::Bitmap;
use crate::deadline::Deadline;
use crate::docs::{BLOCK_DOCS, BLOCK_WORDS, DocSet};

/// A band has some hundreds of docs, so bands are worth trying only in place of more candidates.
const WORTH_A_LOOKUP: u64 = 2048;
/// Docs that are looked up come out of order, so a scan is better if they are over one in so many.
const SCAN_RATIO: u64 = 8;

/// The visible matches of one part.
pub(crate) fn find(filter: Filter, view: &View, deadline: &Deadline) -> Result<DocSet> {
    find_in(filter, view.part().len(), Some(view), deadline)
}

/// The matches of a part with so many docs, visible or not.
pub(crate) fn find_all(filter: Filter, part_docs: u32, deadline: &Deadline) -> Result<DocSet> {
    find_in(filter, part_docs, None, deadline)
}

fn find_in(
    filter: Filter,
    part_docs: u32,
    view: Option<&View>,
    deadline: &Deadline,
) -> Result<DocSet> {
    let mut reach = Doc(0)..Doc(part_docs);
    let mut filter = take_runs(filter, &mut reach);
    let reach_docs = u64::from(reach.end.0.saturating_sub(reach.start.0));
    // As if the other clauses' docs were spread evenly.
    let expected = |filter: &Filter| {
        filter.cost().min(part_docs.into()) * reach_docs / u64::from(part_docs.max(1))
    };
    if expected(&filter) >= WORTH_A_LOOKUP {
        filter = look_up_numbers(filter, reach_docs / SCAN_RATIO, deadline)?;
    }
    let search = Search { view, part_docs, reach, deadline, matches: DocSet::new(part_docs) };
    match filter.cost() {
        cost if cost == 0 || reach_docs == 0 => Ok(search.matches),
        EVERY_DOC => search.scan(filter),
        _ => search.follow(filter),
    }
}

/// Takes out the required terms whose docs are one run, and narrows `reach` to it instead.
fn take_runs<'a>(filter: Filter<'a>, reach: &mut Range<Doc>) -> Filter<'a> {
    match filter {
        Filter::Term(mut cursor) => match cursor.as_run() {
            Some(run) => {
                *reach = reach.start.max(run.start)..reach.end.min(run.end);
                Filter::All
            }
            None => Filter::Term(cursor),
        },
        Filter::And(clauses) => {
            Filter::and(clauses.into_iter().map(|clause| take_runs(clause, reach)).collect())
        }
        filter => filter,
    }
}

/// The matches so far, among a range of docs.
struct Search<'a> {
    view: Option<&'a View>,
    part_docs: u32,
    reach: Range<Doc>,
    deadline: &'a Deadline,
    matches: DocSet,
}

impl Search<'_> {
    /// Tries every visible doc, except in the zones whose bounds rule a match out.
    fn scan(self, mut filter: Filter) -> Result<DocSet> {
        let (mut bits, mut docs) = (Bitmap::all(self.reach), Vec::new());
        self.view.inspect(|view| bits.keep_visible(view));
        for (first, words) in bits.pieces_mut(BLOCK_WORDS) {
            let mut zones = first.0 / Numbers::ZONE_DOCS
                ..=(first.0 + 64 * words.len() as u32 - 1) / Numbers::ZONE_DOCS;
            if zones.any(|zone| may_match(&filter, zone)) {
                self.deadline.spend(8 * words.len())?;
                filter.mask(first, words, &mut docs, self.deadline)?;
            } else {
                self.deadline.spend(words.len())?;
                words.fill(0);
            }
        }
        Ok(DocSet::of_bits(bits))
    }

    /// Tries the candidates of a filter that has some.
    fn follow(mut self, filter: Filter) -> Result<DocSet> {
        if let Some(postings) = sole_leader(&filter) {
            self.follow_postings(postings, left_to_check(filter))?;
            return Ok(self.matches);
        }
        let mut candidates =
            DocSet::for_union(self.part_docs, filter.cost(), longest_list(&filter));
        add_candidates(&filter, &mut candidates, self.deadline)?;
        candidates.sort();
        let (mut rest, mut docs) = (left_to_check(filter), Vec::new());
        if matches!(rest, Filter::All) && self.reach == (Doc(0)..Doc(self.part_docs)) {
            self.view.inspect(|view| candidates.keep_visible(view));
            return Ok(match candidates {
                DocSet::Bits(bits) => DocSet::of_bits(bits),
                listed => listed,
            });
        }
        candidates.each_block(self.deadline, |block| {
            block.clone_into(&mut docs);
            self.sift(&mut rest, &mut docs)
        })?;
        Ok(self.matches)
    }

    fn follow_postings(&mut self, mut postings: Postings, mut rest: Filter) -> Result<()> {
        let len = postings.len() as usize;
        if matches!(rest, Filter::All) {
            self.matches.reserve(len);
        }
        let mut docs = Vec::with_capacity(len.min(BLOCK_DOCS));
        let mut has_more = postings.reach(self.reach.start);
        while has_more {
            docs.extend_from_slice(postings.docs());
            has_more = docs.last() < Some(&self.reach.end) && postings.next_block();
            if docs.len() >= BLOCK_DOCS || !has_more {
                self.sift(&mut rest, &mut docs)?;
                docs.clear();
            }
        }
        Ok(())
    }

    /// Keeps the candidates that are within reach, are visible and pass the filter.
    fn sift(&mut self, filter: &mut Filter, docs: &mut Vec<Doc>) -> Result<()> {
        docs.truncate(docs.partition_point(|&doc| doc < self.reach.end));
        docs.drain(..docs.partition_point(|&doc| doc < self.reach.start));
        self.deadline.spend(docs.len())?;
        self.view.inspect(|view| view.retain(docs));
        filter.retain(docs, self.deadline)?;
        self.matches.extend(docs);
        Ok(())
    }
}

/// The postings that a filter's candidates come from, if they all come from one term.
fn sole_leader<'a>(filter: &Filter<'a>) -> Option<Postings<'a>> {
    match (filter, filter.leaders()) {
        (Filter::Term(cursor), _) => Some(cursor.restart()),
        (Filter::Phrase(phrase), _) => Some(phrase.rarest().restart()),
        (Filter::Numbers(any), _) if any.ranges.len() == 1 => {
            any.bands().find(|(_, bands)| bands.len() == 1).map(|(all, it)| all.postings(it.start))
        }
        (_, [only]) => sole_leader(only),
        _ => None,
    }
}

/// How many candidates the last of a filter's lists has, if that is a term's. It is the longest.
fn longest_list(filter: &Filter) -> u64 {
    match (filter, filter.leaders().last()) {
        (Filter::Term(cursor), _) => cursor.len(),
        (_, last) => last.map_or(0, longest_list),
    }
}

/// Lets the numbers lead that at most so many docs have, where the part lists its docs by number.
fn look_up_numbers<'a>(filter: Filter<'a>, most: u64, deadline: &Deadline) -> Result<Filter<'a>> {
    let in_each = |clauses: Vec<_>| -> Result<_> {
        clauses.into_iter().map(|clause| look_up_numbers(clause, most, deadline)).collect()
    };
    Ok(match filter {
        Filter::Numbers(mut any) => {
            deadline.spend(64 * any.ranges.len())?;
            let docs = any.bands().map(|(all, bands)| all.doc_count(bands)).sum();
            any.docs = Some(docs).filter(|&docs| any.bands.is_some() && docs <= most);
            Filter::Numbers(any)
        }
        Filter::And(clauses) => Filter::and(in_each(clauses)?),
        Filter::AtLeast(least, clauses) => Filter::at_least(least, in_each(clauses)?),
        filter => filter,
    })
}

fn may_match(filter: &Filter, zone: u32) -> bool {
    match filter {
        Filter::Numbers(any) => overlaps(&any.ranges, &any.column.zone_bounds(zone)),
        Filter::And(clauses) => clauses.iter().all(|clause| may_match(clause, zone)),
        Filter::AtLeast(_, clauses) => clauses.iter().any(|clause| may_match(clause, zone)),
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
        Filter::Numbers(any) => any.bands().try_for_each(|(all, mut bands)| {
            bands.try_for_each(|band| docs.add_postings(all.postings(band), deadline))
        }),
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
        Filter::Numbers(any) => any.fills_its_bands(),
        Filter::AtLeast(1, clauses) => clauses.iter().all(all_candidates_match),
        _ => false,
    }
}
