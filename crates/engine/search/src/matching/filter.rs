//! A query bound to one part, as a test of many docs at once.
//!
//! Docs come either as a list, for [`Filter::retain`], or as a window of a bitmap, for
//! [`Filter::mask`]. Masking costs about the same however many bits are set, so each clause that is
//! left with only a few turns them into a list.

#![allow(
    clippy::wildcard_enum_match_arm,
    reason = "a kind of filter that is not named here is simply tested doc by doc"
)]

use std::borrow::Cow;

use snapdex_schema::Result;
use snapdex_segment::{BlockJoin, Doc, LengthColumn, and_not, count_bits, push_bits, set_bits};

use super::geo::GeoFilter;
use super::phrase::PhraseMatcher;
use super::postings_cursor::PostingsCursor;
use super::spans::SpanMatcher;
use super::value_filters::{KeywordSetFilter, NumberRangeFilter, NumberSetFilter};
use super::vector::VectorMatcher;
use crate::deadline::Deadline;
use crate::doc_set::{BLOCK_DOCS, DocSet};

/// With fewer docs than one in this many, reading their numbers beats reading those of all.
const MAX_SPARSENESS_TO_MASK: u64 = 16;

/// Tests docs, visible or not. The docs must ascend from call to call.
pub(crate) enum Filter<'a> {
    All,
    None,
    Term(Box<PostingsCursor<'a>>),
    /// Reads positions, and so comes last, after clauses for the phrase's words.
    Phrase(PhraseMatcher<'a>),
    /// The same.
    Spans(Box<SpanMatcher<'a>>),
    /// Docs that have already been found, and their number.
    Set(Cow<'a, DocSet>, u64),
    Keywords(Box<KeywordSetFilter<'a>>),
    Numbers(Box<NumberSetFilter<'a>>),
    Range(Box<NumberRangeFilter<'a>>),
    Geo(Box<GeoFilter<'a>>),
    Vector(Box<VectorMatcher<'a>>),
    Nested(Box<NestedFilter<'a>>),
    /// A text or a vector that is not NULL.
    HasText(LengthColumn<'a>),
    /// A keyword with a value.
    HasKeyword(LengthColumn<'a>),
    Not(Box<Filter<'a>>),
    /// Two or more clauses, by ascending [`cost`](Filter::cost).
    And(Vec<Filter<'a>>),
    /// At least the given number of clauses must match. There are more clauses than that, in order
    /// of ascending cost.
    AtLeast(usize, Vec<Filter<'a>>),
}

/// The cost of a filter that cannot list its candidates.
pub(super) const EVERY_DOC: u64 = u64::MAX;

impl<'a> Filter<'a> {
    pub fn set(docs: DocSet) -> Self {
        let len = docs.len();
        Filter::Set(Cow::Owned(docs), len)
    }

    pub(super) fn not(filter: Filter<'a>) -> Self {
        match filter {
            Filter::All => Filter::None,
            Filter::None => Filter::All,
            filter => Filter::Not(Box::new(filter)),
        }
    }

    pub fn and(mut clauses: Vec<Filter<'a>>) -> Self {
        if clauses.iter().any(|clause| matches!(clause, Filter::None)) {
            return Filter::None;
        }
        clauses.retain(|clause| !matches!(clause, Filter::All));
        // The clauses of a nested conjunction are ordered with the others.
        while let Some(at) = clauses.iter().position(|clause| matches!(clause, Filter::And(_)))
            && let Filter::And(inner) = clauses.remove(at)
        {
            clauses.extend(inner);
        }
        clauses.sort_by_key(|clause| (clause.cost(), clause.effort()));
        if clauses.len() > 1 { Filter::And(clauses) } else { clauses.pop().unwrap_or(Filter::All) }
    }

    /// The docs that have the spans. Positions are read only in those that have enough terms.
    pub fn of_spans(spans: SpanMatcher<'a>) -> Self {
        let mut clauses = Vec::new();
        for step in spans.step_cursors() {
            let paths =
                step.map(|path| Filter::and(path.map(Box::new).map(Filter::Term).collect()));
            clauses.push(Filter::at_least(1, paths.collect()));
        }
        if spans.is_phrase() {
            clauses.push(Filter::Spans(Box::new(spans)));
        }
        Filter::and(clauses)
    }

    pub fn at_least(least: usize, mut clauses: Vec<Filter<'a>>) -> Self {
        let certain = clauses.iter().filter(|clause| matches!(clause, Filter::All)).count();
        clauses.retain(|clause| !matches!(clause, Filter::All | Filter::None));
        match least.saturating_sub(certain) {
            0 => Filter::All,
            least if least > clauses.len() => Filter::None,
            least if least == clauses.len() => Filter::and(clauses),
            least => {
                clauses.sort_by_key(|clause| (clause.cost(), clause.effort()));
                Filter::AtLeast(least, clauses)
            }
        }
    }

    /// How many candidates it would list as the leading clause, like Lucene's
    /// `DocIdSetIterator.cost`.
    pub fn cost(&self) -> u64 {
        match self {
            Filter::None => 0,
            Filter::Term(cursor) => cursor.len(),
            Filter::Set(_, len) => *len,
            Filter::Keywords(set) => set.docs,
            Filter::And(_) | Filter::AtLeast(..) => {
                self.leaders().iter().map(Filter::cost).fold(0, u64::saturating_add)
            }
            _ => EVERY_DOC,
        }
    }

    /// An estimate of the fraction of a part's docs that match, if the clauses are independent.
    pub fn selectivity(&self, part_docs: u32) -> Result<f64> {
        const UNKNOWN: f64 = 0.5;
        let fraction = |docs: u64| (docs as f64 / f64::from(part_docs)).min(1.0);
        let each = |clause: &Filter| clause.selectivity(part_docs);
        Ok(match self {
            Filter::All => 1.0,
            Filter::None | Filter::Term(_) | Filter::Set(..) | Filter::Keywords(_) => {
                fraction(self.cost())
            }
            Filter::Range(range) => fraction(range.max_docs(part_docs)?),
            Filter::Not(filter) => 1.0 - each(filter)?,
            Filter::And(clauses) => clauses.iter().map(each).product::<Result<_>>()?,
            Filter::AtLeast(least, clauses) => {
                (clauses.iter().map(each).sum::<Result<f64>>()? / *least as f64).min(1.0)
            }
            _ => UNKNOWN,
        })
    }

    /// Ranks filters by the work that they do for each doc.
    fn effort(&self) -> u8 {
        match self {
            Filter::Phrase(_) | Filter::Spans(_) | Filter::Nested(_) => 3,
            Filter::Vector(_) => 4,
            Filter::Keywords(_) | Filter::Numbers(_) | Filter::Geo(_) => 2,
            Filter::Range(_) => 1,
            Filter::Not(filter) => filter.effort(),
            Filter::And(clauses) | Filter::AtLeast(_, clauses) => {
                clauses.iter().map(Filter::effort).max().unwrap_or(0)
            }
            _ => 0,
        }
    }

    /// The cheapest set of clauses such that every match matches at least one of them.
    pub(super) fn leaders(&self) -> &[Filter<'a>] {
        match self {
            Filter::And(clauses) => &clauses[..1],
            Filter::AtLeast(least, clauses) => &clauses[..=clauses.len() - least],
            _ => &[],
        }
    }

    /// Whether it is quick to tell that none of some ascending docs match. A query may have hundreds
    /// of clauses that each match a doc or two, and most blocks then need no test.
    pub fn rules_out(&mut self, docs: &[Doc]) -> bool {
        let Some((&first, &last)) = docs.first().zip(docs.last()) else { return true };
        match self {
            Filter::None => true,
            Filter::Term(cursor) => cursor.skips(first..=last),
            Filter::Set(set, _) => match &**set {
                DocSet::List { docs: own, .. } => {
                    own.get(own.partition_point(|&doc| doc < first)).is_none_or(|&doc| doc > last)
                }
                DocSet::Bits(_) => false,
            },
            _ => false,
        }
    }

    /// Keeps the docs that match. The caller charges the deadline for one pass over the docs, and
    /// this function charges any further work.
    pub fn retain(&mut self, docs: &mut Vec<Doc>, deadline: &Deadline) -> Result<()> {
        match self {
            _ if docs.is_empty() => {}
            Filter::All => {}
            Filter::None => docs.clear(),
            Filter::Term(cursor) => cursor.retain(docs),
            Filter::Phrase(phrase) => phrase.retain(docs, deadline)?,
            Filter::Spans(spans) => spans.retain(docs, deadline)?,
            Filter::Set(set, _) => set.retain(docs),
            Filter::Keywords(set) => set.retain(docs, deadline)?,
            Filter::Numbers(set) => set.retain(docs)?,
            Filter::Geo(area) => area.retain(docs)?,
            Filter::Vector(matcher) => matcher.retain(docs, deadline)?,
            Filter::Nested(nested) => nested.retain(docs, deadline)?,
            Filter::Range(range) => range.filter.retain(docs)?,
            Filter::HasText(lengths) => Doc::try_retain(docs, |doc| lengths.has(doc))?,
            Filter::HasKeyword(lengths) => {
                Doc::try_retain(docs, |doc| lengths.get(doc).map(|len| len > 0))?
            }
            Filter::Not(filter) => {
                let mut has_matched = vec![false; docs.len()];
                filter.each_place(docs, |place| has_matched[place] = true, deadline)?;
                let mut has_matched = has_matched.into_iter();
                Doc::retain(docs, |_| has_matched.next() == Some(false));
            }
            Filter::And(clauses) => {
                for clause in clauses {
                    clause.retain(docs, deadline)?;
                    deadline.spend(docs.len())?;
                }
            }
            Filter::AtLeast(least, clauses) => retain_at_least(*least, clauses, docs, deadline)?,
        }
        Ok(())
    }

    /// As [`retain`](Self::retain), for words of a bitmap whose first bit is `first`, a multiple of
    /// 64. `scratch` is overwritten.
    pub fn mask(
        &mut self,
        first: Doc,
        words: &mut [u64],
        scratch: &mut Vec<Doc>,
        deadline: &Deadline,
    ) -> Result<()> {
        deadline.spend(words.len())?;
        let count = count_bits(words);
        let window_docs = 64 * words.len() as u64;
        match self {
            _ if count == 0 => {}
            Filter::All => {}
            Filter::Term(cursor) if cursor.is_worth_masking(count, window_docs) => {
                cursor.mask(first, words);
            }
            Filter::Set(set, _) => set.mask(first, words),
            Filter::Range(range) if count * MAX_SPARSENESS_TO_MASK > window_docs => {
                deadline.spend(4 * words.len())?;
                range.filter.mask(first, words, scratch)?;
            }
            Filter::HasText(lengths) => lengths.mask_present(first, words)?,
            Filter::HasKeyword(lengths) => lengths.mask_not_empty(first, words)?,
            Filter::Not(filter) => {
                let mut matches = words.to_vec();
                filter.mask(first, &mut matches, scratch, deadline)?;
                and_not(words, &matches);
            }
            Filter::And(clauses) => {
                for clause in clauses {
                    clause.mask(first, words, scratch, deadline)?;
                }
            }
            Filter::AtLeast(least, clauses) => {
                mask_at_least(*least, clauses, first, words, scratch, deadline)?;
            }
            _ => {
                scratch.clear();
                push_bits(scratch, first, words);
                deadline.spend(scratch.len())?;
                self.retain(scratch, deadline)?;
                words.fill(0);
                set_bits(words, first, scratch);
            }
        }
        Ok(())
    }

    /// Visits the places in `docs` of those that match, and returns those docs.
    pub fn each_place(
        &mut self,
        docs: &[Doc],
        mut each: impl FnMut(usize),
        deadline: &Deadline,
    ) -> Result<Vec<Doc>> {
        deadline.spend(docs.len())?;
        let mut matches = docs.to_vec();
        self.retain(&mut matches, deadline)?;
        let mut place = 0;
        for &doc in &matches {
            while docs[place] < doc {
                place += 1;
            }
            each(place);
        }
        Ok(matches)
    }
}

/// Keeps the docs that at least `least` clauses match. A doc is asked about only until it has
/// matched enough clauses, or failed too many.
fn retain_at_least(
    least: usize,
    clauses: &mut [Filter],
    docs: &mut Vec<Doc>,
    deadline: &Deadline,
) -> Result<()> {
    let mut is_accepted = vec![false; docs.len()];
    let mut undecided = docs.clone();
    // For each undecided doc, its place in `docs` and how many clauses it has matched.
    let mut match_counts = Vec::from_iter((0..docs.len() as u32).map(|place| (place, 0u32)));
    for (clauses_left, clause) in (0..clauses.len()).rev().zip(clauses) {
        clause.each_place(&undecided, |at| match_counts[at].1 += 1, deadline)?;
        let mut kept = 0;
        for at in 0..undecided.len() {
            let place = match_counts[at].0 as usize;
            let matched = match_counts[at].1 as usize;
            is_accepted[place] = matched >= least;
            undecided[kept] = undecided[at];
            match_counts[kept] = match_counts[at];
            kept += usize::from((matched < least) & (matched + clauses_left >= least));
        }
        undecided.truncate(kept);
    }
    let mut is_accepted = is_accepted.into_iter();
    Doc::retain(docs, |_| is_accepted.next() == Some(true));
    Ok(())
}

/// Like [`retain_at_least`], for a window of a bitmap.
///
/// It counts whichever decides sooner: the clauses that a doc matches, or those that it fails. The
/// counts are unary. Level `n` is a bitmap of the docs whose count is above `n`.
fn mask_at_least(
    least: usize,
    clauses: &mut [Filter],
    first: Doc,
    words: &mut [u64],
    scratch: &mut Vec<Doc>,
    deadline: &Deadline,
) -> Result<()> {
    let fatal_failures = clauses.len() - least + 1;
    let counts_matches = least <= fatal_failures;
    let len = words.len();
    let mut levels = vec![0; len * least.min(fatal_failures)];
    let last_level = levels.len() - len;
    let mut undecided = words.to_vec();
    let mut counted = vec![0; len];
    for clause in clauses {
        deadline.spend(levels.len())?;
        counted.copy_from_slice(&undecided);
        clause.mask(first, &mut counted, scratch, deadline)?;
        if !counts_matches {
            counted.iter_mut().zip(&undecided).for_each(|(word, asked)| *word ^= asked);
        }
        // Each counted doc sets its lowest clear level, as a carry does.
        for level in levels.chunks_mut(len) {
            for (level, carry) in level.iter_mut().zip(&mut counted) {
                (*level, *carry) = (*level | *carry, *level & *carry);
            }
        }
        and_not(&mut undecided, &levels[last_level..]);
    }
    words.copy_from_slice(if counts_matches { &levels[last_level..] } else { &undecided });
    Ok(())
}

/// A filter on the children at one path of one part. The rows must ascend from call to call.
pub(crate) struct NestedFilter<'a> {
    pub(super) join: BlockJoin<'a>,
    pub(super) of_children: Filter<'a>,
    pub(super) part_children: u32,
}

impl NestedFilter<'_> {
    /// Visits the matching children of some rows in blocks, each with the place of its row in `rows`.
    pub fn each_match(
        &mut self,
        rows: &[Doc],
        deadline: &Deadline,
        mut each: impl FnMut(&[Doc], &[u32]) -> Result<()>,
    ) -> Result<()> {
        let mut kept = Vec::new();
        self.join.each_block(rows, |children, places| {
            for (children, places) in children.chunks(BLOCK_DOCS).zip(places.chunks(BLOCK_DOCS)) {
                if let Filter::All = self.of_children {
                    deadline.spend(children.len())?;
                    each(children, places)?;
                    continue;
                }
                kept.clear();
                let matches =
                    self.of_children.each_place(children, |at| kept.push(places[at]), deadline)?;
                each(&matches, &kept)?;
            }
            Ok(())
        })
    }

    /// Keeps the rows that have a matching child.
    pub(super) fn retain(&mut self, rows: &mut Vec<Doc>, deadline: &Deadline) -> Result<()> {
        let mut has_match = vec![false; rows.len()];
        self.each_match(rows, deadline, |_, places| {
            places.iter().for_each(|&place| has_match[place as usize] = true);
            Ok(())
        })?;
        let mut has_match = has_match.into_iter();
        Doc::retain(rows, |_| has_match.next() == Some(true));
        Ok(())
    }
}
