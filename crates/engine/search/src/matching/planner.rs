//! Planning how to find a filter's matches in one part, and finding them.
//!
//! 1. Required clauses narrow the range of docs: a term whose docs are one run, or a range on a
//!    clustered column.
//! 2. A clause that can use either its column or its index is looked up in the index, if that has
//!    fewer docs than the column would be asked about.
//! 3. If the cheapest required clause has few docs, it *leads*: its docs are listed, and the other
//!    clauses test them. Otherwise all the clauses mask a bitmap, a window at a time.

#![allow(
    clippy::wildcard_enum_match_arm,
    reason = "a kind of filter that is not named here is simply tested doc by doc"
)]

use std::borrow::Cow;
use std::ops::Range;

use snapdex_schema::Result;
use snapdex_segment::{Doc, DocBitmap, Postings, View};

use super::filter::{Filter, NestedFilter};
use super::numeric_range::{COST_TO_READ_VALUE, RangePostingsLookup, SKETCH_DOCS_PER_COST};
use crate::block_join::parents_of;
use crate::deadline::Deadline;
use crate::doc_set::{BLOCK_DOCS, DocSet, WINDOW_WORDS};

/// A clause leads if it has fewer docs than one in this many.
const MIN_SPARSENESS_TO_LEAD: u64 = 128;
/// A band has up to some hundreds of docs, so bands are worth trying only in place of more
/// candidates.
const MIN_DOCS_TO_TRY_BANDS: u64 = 256;

// Rough costs, in units of the time that it takes to add one posting to a set.
const COST_TO_OPEN_POSTINGS: u64 = 32;
const COST_TO_READ_ARRAY: u64 = 12;
/// Testing the children of one row costs about as much as searching among those of this many.
const ROWS_SEARCHED_PER_ROW_TESTED: u64 = 24;

/// The visible matches of one part.
pub(crate) fn find(filter: Filter, view: &View, deadline: &Deadline) -> Result<DocSet> {
    find_in(filter, view.part().len(), Some(view), deadline)
}

/// All the matches of a part that has `part_docs` docs, visible or not.
pub(crate) fn find_all(filter: Filter, part_docs: u32, deadline: &Deadline) -> Result<DocSet> {
    find_in(filter, part_docs, None, deadline)
}

/// The docs among `docs` that match.
pub(crate) fn find_among(
    filter: Filter,
    docs: &DocSet,
    part_docs: u32,
    deadline: &Deadline,
) -> Result<DocSet> {
    let len = docs.len();
    if filter.cost() < len.min(u64::from(part_docs) / MIN_SPARSENESS_TO_LEAD) {
        let docs = Filter::Set(Cow::Borrowed(docs), len);
        return find_all(Filter::and(vec![filter, docs]), part_docs, deadline);
    }
    let reach = docs.reach();
    let reach = reach.start.min(Doc(part_docs))..reach.end.min(Doc(part_docs));
    let search = DocRangeSearch { view: None, part_docs, reach, deadline };
    let mut filter = search.use_indexes(filter, len)?;
    match docs {
        DocSet::Bits(bits) => search.scan(filter, bits.clone()),
        DocSet::List { .. } => docs.filtered(deadline, |docs| filter.retain(docs, deadline)),
    }
}

fn find_in(
    filter: Filter,
    part_docs: u32,
    view: Option<&View>,
    deadline: &Deadline,
) -> Result<DocSet> {
    find_within(filter, part_docs, Doc(0)..Doc(part_docs), view, deadline)
}

fn find_within(
    filter: Filter,
    part_docs: u32,
    mut reach: Range<Doc>,
    view: Option<&View>,
    deadline: &Deadline,
) -> Result<DocSet> {
    let filter = narrow(filter, &mut reach)?;
    if reach.is_empty() || filter.cost() == 0 {
        return Ok(DocSet::new(part_docs));
    }
    let search = DocRangeSearch { view, part_docs, reach, deadline };
    let filter = search.use_indexes(filter, search.reach_docs())?;
    let is_sparse = filter.cost() <= u64::from(part_docs) / MIN_SPARSENESS_TO_LEAD;
    let is_whole_part = search.reach_docs() == u64::from(part_docs);
    match filter {
        Filter::Set(docs, _) if is_whole_part => Ok(search.visible(docs.into_owned())),
        _ if is_sparse || is_whole_part && all_candidates_match(&filter) => {
            search.find_by_leader(filter)
        }
        _ => search.scan(filter, DocBitmap::all(search.reach.clone())),
    }
}

/// Narrows `reach` by the required clauses, and takes out those that have nothing more to test.
fn narrow<'a>(filter: Filter<'a>, reach: &mut Range<Doc>) -> Result<Filter<'a>> {
    Ok(match filter {
        Filter::Term(mut cursor) => match cursor.as_run() {
            Some(run) => {
                *reach = reach.start.max(run.start)..reach.end.min(run.end);
                Filter::All
            }
            None => Filter::Term(cursor),
        },
        Filter::Range(range) => {
            *reach = range.filter.narrow(reach.clone())?;
            Filter::Range(range)
        }
        Filter::And(clauses) => Filter::and(
            clauses.into_iter().map(|clause| narrow(clause, reach)).collect::<Result<_>>()?,
        ),
        filter => filter,
    })
}

/// A search of a range of docs.
struct DocRangeSearch<'a> {
    view: Option<&'a View>,
    part_docs: u32,
    reach: Range<Doc>,
    deadline: &'a Deadline,
}

impl DocRangeSearch<'_> {
    fn reach_docs(&self) -> u64 {
        (self.reach.end.0 - self.reach.start.0).into()
    }

    /// Replaces clauses with their sets of docs, where finding those in the index is cheaper than
    /// testing about `asked` docs on the column. Such a set is right only within the reach.
    fn use_indexes<'a>(&self, filter: Filter<'a>, asked: u64) -> Result<Filter<'a>> {
        let DocRangeSearch { part_docs, deadline, .. } = *self;
        // Values that lie close together share their cache lines.
        let column_cost = (asked * COST_TO_READ_VALUE).min(asked + self.reach_docs());
        let reach = &self.reach;
        Ok(match filter {
            Filter::Keywords(set) => {
                let index_cost =
                    set.docs + COST_TO_OPEN_POSTINGS * set.each_ordinal().count() as u64;
                let array_cost = asked * COST_TO_READ_ARRAY;
                if index_cost > if set.column.is_array() { array_cost } else { column_cost } {
                    return Ok(Filter::Keywords(set));
                }
                let terms = (&set.terms, set.each_ordinal());
                Filter::set(DocSet::of_terms(part_docs, set.docs, terms, deadline)?)
            }
            Filter::Numbers(mut set) if asked >= MIN_DOCS_TO_TRY_BANDS => {
                deadline.spend(64 * set.ranges.len())?;
                let Some(bands) = set.bands else { return Ok(Filter::Numbers(set)) };
                let lookup = RangePostingsLookup::new(bands, &set.ranges)?;
                if lookup.cost(part_docs, reach)? > column_cost {
                    return Ok(Filter::Numbers(set));
                }
                let retain = |docs: &mut Vec<Doc>| set.retain(docs);
                Filter::set(lookup.matches(part_docs, reach, retain, deadline)?)
            }
            Filter::Range(range) if asked >= MIN_DOCS_TO_TRY_BANDS => {
                let Some(lookup) = range.lookup()? else { return Ok(Filter::Range(range)) };
                // A column without a sketch is clustered, so its zone map decides most docs.
                let docs_per_cost = if lookup.has_sketch() { 1 } else { SKETCH_DOCS_PER_COST };
                if lookup.cost(part_docs, reach)?
                    > column_cost.min(self.reach_docs() / docs_per_cost)
                {
                    return Ok(Filter::Range(range));
                }
                let retain = |docs: &mut Vec<Doc>| range.filter.retain_unordered(docs);
                Filter::set(lookup.matches(part_docs, reach, retain, deadline)?)
            }
            Filter::Nested(nested) => self.plan_nested(*nested, asked)?,
            Filter::Not(filter) => Filter::not(self.use_indexes(*filter, asked)?),
            Filter::And(clauses) => {
                // Each clause is asked only about the docs that pass those before it. The estimate
                // takes the clauses to be independent, and their docs to be spread evenly.
                let mut asked = asked;
                let mut planned = Vec::with_capacity(clauses.len());
                for clause in clauses {
                    let clause = self.use_indexes(clause, asked)?;
                    asked = asked * clause.cost().min(part_docs.into()) / u64::from(part_docs);
                    planned.push(clause);
                }
                Filter::and(planned)
            }
            Filter::AtLeast(least, clauses) => {
                let planned = clauses.into_iter().map(|clause| self.use_indexes(clause, asked));
                Filter::at_least(least, planned.collect::<Result<_>>()?)
            }
            filter => filter,
        })
    }

    /// Either finds the matching children first, and then their rows, or leaves each of the `asked`
    /// rows to have its children tested.
    fn plan_nested<'a>(&self, nested: NestedFilter<'a>, asked: u64) -> Result<Filter<'a>> {
        let NestedFilter { join, of_children, part_children } = nested;
        let reach = join.children_of(self.reach.clone())?;
        let children = DocRangeSearch { view: None, part_docs: part_children, reach, ..*self };
        let asked_children = asked * children.reach_docs() / self.reach_docs().max(1);
        if asked * ROWS_SEARCHED_PER_ROW_TESTED < self.reach_docs()
            && asked_children < of_children.cost()
        {
            let of_children = children.use_indexes(of_children, asked_children)?;
            return Ok(Filter::Nested(Box::new(NestedFilter { join, of_children, part_children })));
        }
        let matches = find_within(of_children, part_children, children.reach, None, self.deadline)?;
        parents_of(join, &matches, self.part_docs, self.deadline).map(Filter::set)
    }

    /// Tests every visible doc of a bitmap.
    fn scan(&self, mut filter: Filter, mut bits: DocBitmap) -> Result<DocSet> {
        let mut scratch = Vec::new();
        for (first, words) in bits.pieces_mut(WINDOW_WORDS) {
            self.view.inspect(|view| view.mask(first.index() / 64, words));
            filter.mask(first, words, &mut scratch, self.deadline)?;
        }
        Ok(DocSet::of_bits(bits))
    }

    /// Tests the candidates that the filter's leading clauses list.
    fn find_by_leader(&self, filter: Filter) -> Result<DocSet> {
        if let Some(postings) = sole_leader(&filter).filter(|it| it.bitmap().is_none()) {
            return self.find_by_postings(postings, left_to_check(filter));
        }
        let mut candidates =
            DocSet::for_union(self.part_docs, filter.cost(), longest_list(&filter));
        add_candidates(&filter, &mut candidates, self.deadline)?;
        candidates.sort();
        let mut rest = left_to_check(filter);
        if matches!(rest, Filter::All) && self.reach_docs() == u64::from(self.part_docs) {
            return Ok(self.visible(candidates));
        }
        let mut matches = DocSet::new(self.part_docs);
        let mut docs = Vec::new();
        candidates.each_block(self.deadline, |block| {
            block.clone_into(&mut docs);
            self.add_matching(&mut rest, &mut docs, &mut matches)
        })?;
        Ok(matches)
    }

    fn find_by_postings(&self, mut postings: Postings, mut rest: Filter) -> Result<DocSet> {
        let len = postings.len() as usize;
        let mut matches = DocSet::new(self.part_docs);
        if matches!(rest, Filter::All) {
            matches.reserve(len);
        }
        let mut docs = Vec::with_capacity(len.min(BLOCK_DOCS));
        let mut has_more = postings.reach(self.reach.start);
        while has_more {
            docs.extend_from_slice(postings.docs());
            has_more = docs.last() < Some(&self.reach.end) && postings.next_block();
            if docs.len() >= BLOCK_DOCS || !has_more {
                self.add_matching(&mut rest, &mut docs, &mut matches)?;
                docs.clear();
            }
        }
        Ok(matches)
    }

    /// Adds to `matches` the candidates that are within reach, are visible and pass the filter.
    fn add_matching(
        &self,
        filter: &mut Filter,
        docs: &mut Vec<Doc>,
        matches: &mut DocSet,
    ) -> Result<()> {
        docs.truncate(docs.partition_point(|&doc| doc < self.reach.end));
        docs.drain(..docs.partition_point(|&doc| doc < self.reach.start));
        self.deadline.spend(docs.len())?;
        // Testing a doc in a large view is a cache miss, so a view that rules out few docs comes last.
        let hides_few = |view: &View| 8 * view.count() >= 7 * u64::from(self.part_docs);
        self.view.filter(|it| !hides_few(it)).inspect(|view| view.retain(docs));
        filter.retain(docs, self.deadline)?;
        self.view.filter(|it| hides_few(it)).inspect(|view| view.retain(docs));
        matches.extend(docs);
        Ok(())
    }

    fn visible(&self, mut docs: DocSet) -> DocSet {
        self.view.inspect(|view| docs.keep_visible(view));
        match docs {
            DocSet::Bits(bits) => DocSet::of_bits(bits),
            listed => listed,
        }
    }
}

/// The postings that a filter's candidates come from, if they all come from one term.
fn sole_leader<'a>(filter: &Filter<'a>) -> Option<Postings<'a>> {
    match (filter, filter.leaders()) {
        (Filter::Term(cursor), _) => Some(cursor.restart()),
        (_, [only]) => sole_leader(only),
        _ => None,
    }
}

/// How many candidates the last of a filter's lists has, if they are in order. It is the longest.
fn longest_list(filter: &Filter) -> u64 {
    match (filter, filter.leaders().last()) {
        (Filter::Term(_) | Filter::Set(..), _) => filter.cost(),
        (_, last) => last.map_or(0, longest_list),
    }
}

/// Adds the docs that a filter might match. It must be able to list them.
fn add_candidates(filter: &Filter, docs: &mut DocSet, deadline: &Deadline) -> Result<()> {
    match filter {
        Filter::Term(cursor) => docs.add_postings(cursor.restart(), deadline),
        Filter::Set(set, _) => docs.add_set(set, deadline),
        Filter::Keywords(set) => docs.add_terms(&set.terms, set.each_ordinal(), deadline),
        Filter::None | Filter::And(_) | Filter::AtLeast(..) => {
            filter.leaders().iter().try_for_each(|leader| add_candidates(leader, docs, deadline))
        }
        _ => unreachable!("a filter that cannot list its candidates never leads"),
    }
}

/// The filter that the leading clauses' candidates must still pass.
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
        Filter::Term(_) | Filter::Set(..) | Filter::Keywords(_) => true,
        Filter::AtLeast(1, clauses) => clauses.iter().all(all_candidates_match),
        _ => false,
    }
}
