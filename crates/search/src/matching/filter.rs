//! A query bound to one part, as a test of blocks of docs.

#![allow(
    clippy::wildcard_enum_match_arm,
    reason = "a kind of filter that is not named here is simply tested doc by doc"
)]

use std::ops::{Range, RangeInclusive};

use snapdex_schema::Result;
use snapdex_segment::{Bands, Doc, Keywords, Lengths, Numbers, Ordinal, Terms, push_bits};

use super::phrase::Phrase;
use super::postings::Cursor;
use crate::deadline::Deadline;
use crate::docs::{BlockWords, DocSet};

/// A test of docs, visible or not. Those that it is shown must ascend from call to call.
pub(crate) enum Filter<'a> {
    All,
    None,
    Term(Box<Cursor<'a>>),
    Phrase(Phrase<'a>),
    /// The docs have been worked out already.
    Set(DocSet),
    Keywords(Box<AnyKeyword<'a>>),
    Numbers(Box<AnyNumber<'a>>),
    /// A text that is not NULL.
    HasText(Lengths<'a>),
    /// A keyword with a value.
    HasKeyword(Lengths<'a>),
    Not(Box<Filter<'a>>),
    /// Two or more clauses, by ascending [`cost`](Filter::cost).
    And(Vec<Filter<'a>>),
    /// At least so many of the clauses, which are more than that, and by ascending cost.
    AtLeast(usize, Vec<Filter<'a>>),
}

/// Several keywords. They can lead by their postings, but are checked on the column.
pub(crate) struct AnyKeyword<'a> {
    pub column: Keywords<'a>,
    pub terms: Terms<'a>,
    /// Ascending runs of ordinals.
    pub ordinals: Vec<RangeInclusive<u32>>,
    /// The sum of their doc counts.
    pub docs: u64,
}

/// A number in one of some ranges. They are checked on the column, and lead only if looked up.
pub(crate) struct AnyNumber<'a> {
    pub column: Numbers<'a>,
    pub bands: Option<Bands<'a>>,
    /// Ascending, and not overlapping.
    pub ranges: Vec<RangeInclusive<i128>>,
    /// How many docs their bands have, if that has been looked up and is worth leading with.
    pub docs: Option<u64>,
}

/// The cost of a filter that cannot list its candidates.
pub(super) const EVERY_DOC: u64 = u64::MAX;

impl<'a> Filter<'a> {
    pub(super) fn not(filter: Filter<'a>) -> Self {
        match filter {
            Filter::All => Filter::None,
            Filter::None => Filter::All,
            filter => Filter::Not(Box::new(filter)),
        }
    }

    pub(super) fn and(mut clauses: Vec<Filter<'a>>) -> Self {
        if clauses.iter().any(|clause| matches!(clause, Filter::None)) {
            return Filter::None;
        }
        clauses.retain(|clause| !matches!(clause, Filter::All));
        clauses.sort_by_key(Filter::cost);
        if clauses.len() > 1 { Filter::And(clauses) } else { clauses.pop().unwrap_or(Filter::All) }
    }

    pub(super) fn at_least(least: usize, mut clauses: Vec<Filter<'a>>) -> Self {
        let certain = clauses.iter().filter(|clause| matches!(clause, Filter::All)).count();
        clauses.retain(|clause| !matches!(clause, Filter::All | Filter::None));
        match least.saturating_sub(certain) {
            0 => Filter::All,
            least if least > clauses.len() => Filter::None,
            least if least == clauses.len() => Filter::and(clauses),
            least => {
                clauses.sort_by_key(Filter::cost);
                Filter::AtLeast(least, clauses)
            }
        }
    }

    /// How many candidates it would list if it led.
    pub(super) fn cost(&self) -> u64 {
        match self {
            Filter::None => 0,
            Filter::Term(cursor) => cursor.len(),
            Filter::Phrase(phrase) => phrase.rarest().len(),
            Filter::Set(docs) => docs.len(),
            Filter::Keywords(any) => any.docs,
            Filter::Numbers(any) => any.docs.unwrap_or(EVERY_DOC),
            Filter::And(_) | Filter::AtLeast(..) => {
                self.leaders().iter().map(Filter::cost).fold(0, u64::saturating_add)
            }
            _ => EVERY_DOC,
        }
    }

    /// The cheapest clauses of which every match must match one.
    pub(super) fn leaders(&self) -> &[Filter<'a>] {
        match self {
            Filter::And(clauses) => &clauses[..1],
            Filter::AtLeast(least, clauses) => &clauses[..=clauses.len() - least],
            _ => &[],
        }
    }

    /// Keeps the docs that match. The caller accounts for one pass over them, and this for the rest.
    pub fn retain(&mut self, docs: &mut Vec<Doc>, deadline: &Deadline) -> Result<()> {
        match self {
            _ if docs.is_empty() => {}
            Filter::All => {}
            Filter::None => docs.clear(),
            Filter::Term(cursor) => cursor.retain(docs),
            Filter::Phrase(phrase) => phrase.retain(docs, deadline)?,
            Filter::Set(set) => set.retain(docs),
            Filter::Keywords(any) => Doc::retain(docs, |doc| any.matches(doc)),
            Filter::Numbers(any) => match &any.ranges[..] {
                [range] => any.column.retain(docs, range),
                ranges => Doc::retain(docs, |doc| {
                    any.column.get(doc).is_some_and(|number| overlaps(ranges, &(number..=number)))
                }),
            },
            Filter::HasText(lengths) => Doc::retain(docs, |doc| lengths.has(doc)),
            Filter::HasKeyword(lengths) => Doc::retain(docs, |doc| lengths.get(doc) > 0),
            Filter::Not(filter) => {
                retain_by_votes(docs, [&mut **filter], |votes| votes == 0, deadline)?;
            }
            Filter::And(clauses) => {
                for clause in clauses {
                    clause.retain(docs, deadline)?;
                    deadline.spend(docs.len())?;
                }
            }
            Filter::AtLeast(least, clauses) => {
                retain_by_votes(docs, clauses, |votes| votes >= *least, deadline)?;
            }
        }
        Ok(())
    }

    /// As [`retain`](Self::retain), for words of a bitmap whose first bit is `first`.
    pub fn mask(
        &mut self,
        first: Doc,
        words: &mut [u64],
        docs: &mut Vec<Doc>,
        deadline: &Deadline,
    ) -> Result<()> {
        let is_done = match self {
            Filter::All => true,
            Filter::And(clauses) => {
                for clause in clauses {
                    clause.mask(first, words, docs, deadline)?;
                    deadline.spend(words.len())?;
                }
                true
            }
            Filter::Numbers(any) => {
                matches!(&any.ranges[..], [range] if any.column.mask(first, words, range))
            }
            Filter::Term(cursor) => {
                cursor.mask(first, words);
                true
            }
            Filter::Not(filter) => {
                clear_matches([&mut **filter], first, words, docs, deadline)?;
                true
            }
            Filter::AtLeast(1, clauses) => {
                let mut failed = BlockWords::from_slice(words);
                clear_matches(clauses, first, &mut failed, docs, deadline)?;
                words.iter_mut().zip(failed).for_each(|(word, failed)| *word &= !failed);
                true
            }
            _ => false,
        };
        if !is_done {
            docs.clear();
            push_bits(docs, first, words);
            deadline.spend(docs.len())?;
            self.retain(docs, deadline)?;
            words.fill(0);
            docs.iter().for_each(|doc| words[(doc.0 - first.0) as usize / 64] |= 1 << (doc.0 % 64));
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

impl<'a> AnyNumber<'a> {
    /// For each range, the bands that may have its numbers. None if the part has no bands.
    pub fn bands(&self) -> impl Iterator<Item = (&Bands<'a>, Range<usize>)> {
        self.bands.iter().flat_map(|all| self.ranges.iter().map(move |it| (all, all.meeting(it))))
    }

    /// Whether every doc of those bands has one of the numbers.
    pub fn fills_its_bands(&self) -> bool {
        self.bands().zip(&self.ranges).all(|((all, bands), range)| {
            bands.is_empty()
                || range.contains(all.bounds(bands.start).start())
                    && range.contains(all.bounds(bands.end - 1).end())
        })
    }
}

impl AnyKeyword<'_> {
    #[inline]
    fn matches(&self, doc: Doc) -> bool {
        let mut found = false;
        self.column.each(doc, |Ordinal(at)| found |= overlaps(&self.ordinals, &(at..=at)));
        found
    }
}

/// Whether any of some ascending ranges has a value in common with `other`.
#[inline]
pub(super) fn overlaps<T: Ord>(ranges: &[RangeInclusive<T>], other: &RangeInclusive<T>) -> bool {
    let first = ranges.partition_point(|range| range.end() < other.start());
    ranges.get(first).is_some_and(|range| range.start() <= other.end())
}

/// Clears the bits of the docs that any of some filters matches.
fn clear_matches<'a, 'b: 'a>(
    filters: impl IntoIterator<Item = &'a mut Filter<'b>>,
    first: Doc,
    words: &mut [u64],
    docs: &mut Vec<Doc>,
    deadline: &Deadline,
) -> Result<()> {
    for filter in filters {
        deadline.spend(words.len())?;
        let mut matched = BlockWords::from_slice(words);
        filter.mask(first, &mut matched, docs, deadline)?;
        words.iter_mut().zip(matched).for_each(|(word, matched)| *word &= !matched);
    }
    Ok(())
}

fn retain_by_votes<'a, 'b: 'a>(
    docs: &mut Vec<Doc>,
    voters: impl IntoIterator<Item = &'a mut Filter<'b>>,
    is_enough: impl Fn(usize) -> bool,
    deadline: &Deadline,
) -> Result<()> {
    let mut votes = vec![0; docs.len()];
    for voter in voters {
        voter.each_place(docs, |place| votes[place] += 1, deadline)?;
    }
    let mut votes = votes.into_iter();
    Doc::retain(docs, |_| votes.next().is_some_and(&is_enough));
    Ok(())
}
