//! Finding a share's most frequent keywords without reading the text of all the others.
//!
//! A search for a common word meets thousands of brands in each part, and wants ten. Texts are what
//! costs, so only the terms that could be among the ten get theirs read:
//!
//! 1. Each part's own top is added up. The tenth sum is a *floor*: no leader has less.
//! 2. Half the floor is shared out among the parts, as each one's *slack*. A term that is within the
//!    slack in every part cannot reach the floor, so only counts above a slack are read.
//! 3. A term that could reach the floor, if it had the whole slack wherever it was not read, is a
//!    *contender*. Contenders are looked up in those parts, which makes their counts exact.

use std::cmp::Reverse;

use foldhash::HashMap;
use smallvec::SmallVec;
use snapdex_query::Values;
use snapdex_schema::Result;
use snapdex_segment::View;

use super::counts::Counts;
use super::ordinals::{OrdinalCounts, Tally};
use crate::column::KeywordColumn;
use crate::deadline::Deadline;
use crate::docs::Rows;
use crate::label::Label;

/// With fewer terms than this for each one in a part's top, it is as fast to read them all.
const TERMS_A_LEADER: usize = 4;

type Text = SmallVec<[u8; 24]>;

/// The terms of a keyword field, which has no `missing`, that turned up in each part.
pub(super) struct Leaders<'a> {
    values: &'a Values,
    parts: Vec<(&'a View, Tally)>,
    room: &'a mut OrdinalCounts,
    deadline: &'a Deadline,
}

impl<'a> Leaders<'a> {
    pub fn tally(
        values: &'a Values,
        rows: &Rows<'a>,
        room: &'a mut OrdinalCounts,
        deadline: &'a Deadline,
    ) -> Result<Self> {
        let tally = |(view, docs)| {
            Ok((view, with_column(values, view, |column| room.tally(column, docs, deadline))?))
        };
        let parts = rows.parts().map(tally).collect::<Result<_>>()?;
        Ok(Leaders { values, parts, room, deadline })
    }

    /// The counts of the `wanted` most frequent terms, of any that tie with them, and perhaps more.
    pub fn count(mut self, wanted: usize, descending: bool) -> Result<Counts> {
        let mut counts = Counts::of_all();
        let terms = || self.parts.iter().map(|(_, tally)| tally.len());
        let in_tops: usize = terms().map(|terms| terms.min(wanted)).sum();
        let is_worth_it = terms().sum::<usize>() > TERMS_A_LEADER * in_tops;
        let floor = if is_worth_it { self.floor(wanted) } else { 0 };
        if floor < 2 {
            for (view, tally) in &self.parts {
                with_column(self.values, view, |column| {
                    self.room.label(column, tally, descending, &mut counts, self.deadline)
                })?;
            }
            return Ok(counts);
        }

        let sizes: Vec<u64> = self.parts.iter().map(|(_, tally)| size(tally)).collect();
        let mut others: u64 = sizes.iter().sum();
        let slack = |&size| (u128::from(floor / 2) * u128::from(size) / u128::from(others)) as u64;
        let slacks: Vec<u64> = sizes.iter().map(slack).collect();
        let mut contenders = self.contenders(floor, &slacks)?;
        self.complete(&mut contenders, &slacks)?;
        for (text, count) in contenders {
            counts.add(&Label::of_text(&text, descending), count);
            others = others.saturating_sub(count);
        }
        counts.add_outside(others);
        Ok(counts)
    }

    /// A count that at least `wanted` terms reach.
    fn floor(&mut self, wanted: usize) -> u64 {
        let mut sums = HashMap::<Text, u64>::default();
        for (view, tally) in &mut self.parts {
            if tally.len() > wanted {
                tally.select_nth_unstable_by_key(wanted, |&(_, count)| Reverse(count));
            }
            with_column(self.values, view, |column| {
                for &(ordinal, count) in tally.iter().take(wanted) {
                    *sums.entry(Text::from_slice(column.text(ordinal))).or_default() +=
                        u64::from(count);
                }
            });
        }
        nth_largest(sums.into_values().collect(), wanted)
    }

    /// The terms that could reach `floor`, with the sum of their counts that exceed a slack.
    fn contenders(&self, floor: u64, slacks: &[u64]) -> Result<Vec<(Text, u64)>> {
        let all_slack: u64 = slacks.iter().sum();
        let mut bounds = HashMap::<Text, (u64, u64)>::default();
        for ((view, tally), &slack) in self.parts.iter().zip(slacks) {
            self.deadline.spend(tally.len())?;
            let counts = tally.iter().map(|&(ordinal, count)| (ordinal, u64::from(count)));
            with_column(self.values, view, |column| {
                for (ordinal, count) in counts.filter(|&(_, count)| count > slack) {
                    let text = Text::from_slice(column.text(ordinal));
                    let (least, most) = bounds.entry(text).or_insert((0, all_slack));
                    (*least, *most) = (*least + count, *most + count - slack);
                }
            });
        }
        let could_lead = bounds.into_iter().filter(|&(_, (_, most))| most >= floor);
        Ok(could_lead.map(|(text, (least, _))| (text, least)).collect())
    }

    /// Adds the counts that are within a slack.
    fn complete(&mut self, contenders: &mut [(Text, u64)], slacks: &[u64]) -> Result<()> {
        for ((view, tally), &slack) in self.parts.iter().zip(slacks).filter(|&(_, &it)| it > 0) {
            self.deadline.spend(tally.len() + contenders.len())?;
            let ordinals: Vec<_> = with_column(self.values, view, |column| {
                contenders.iter().map(|(text, _)| column.find(text)).collect()
            });
            let counts = self.room.look_up(tally, &ordinals);
            for ((_, sum), count) in contenders.iter_mut().zip(counts) {
                *sum += if count <= slack { count } else { 0 };
            }
        }
        Ok(())
    }
}

/// The `n`-th largest of `counts`, from 1, or 0 if there are fewer.
pub(super) fn nth_largest(mut counts: Vec<u64>, n: usize) -> u64 {
    match n.checked_sub(1).filter(|&at| at < counts.len()) {
        Some(at) => *counts.select_nth_unstable_by_key(at, |&count| Reverse(count)).1,
        None => 0,
    }
}

fn size(tally: &Tally) -> u64 {
    tally.iter().map(|&(_, count)| u64::from(count)).sum()
}

/// An open reader keeps appends out of a tail, so each step opens its own.
fn with_column<T>(values: &Values, view: &View, read: impl FnOnce(&KeywordColumn) -> T) -> T {
    read(&KeywordColumn::open(values, &view.part().reader()))
}
