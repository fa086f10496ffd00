//! Aggregations that need only a count for each slot: top terms, ranges, and distinct values.

use std::ops::RangeInclusive;

use snapdex_query::{Aggregation, AggregationKind, Ranges};
use snapdex_schema::Result;

use super::Ground;
use super::axis::{Axis, AxisKey, Block, Scale};
use super::counter::{Count, Counter};
use super::tally::Tally;
use crate::cache::Memo;
use crate::column::numbers_in;
use crate::counting::counts::{close_to, fitted};
use crate::docs::Rows;
use crate::round::{Ask, Group, Reply};

/// One ask that a tally can answer.
pub(crate) struct Facet {
    axis: Axis,
    wish: Wish,
}

enum Wish {
    Top {
        size: usize,
        spare: usize,
        allowance: usize,
        descending: bool,
    },
    /// The numbers of each bucket.
    Ranges(Vec<RangeInclusive<i128>>),
    Distinct,
}

/// A facet as the cache keeps it.
struct Kept {
    axis: AxisKey,
    tally: Tally,
}

impl Facet {
    pub fn new(of: &Aggregation, ask: &Ask, allowance: usize, ground: Ground) -> Option<Self> {
        match (ask, &of.kind) {
            (&Ask::Top { size, spare }, AggregationKind::Terms(terms)) => {
                let descending = terms.order.last().is_some_and(|by_key| by_key.descending);
                let size = size.clamp(1, allowance.clamp(1, u32::MAX as usize));
                let wish = Wish::Top { size, spare, allowance, descending };
                Some(Facet { axis: Axis::of_values(&terms.values, ground)?, wish })
            }
            (Ask::Distinct, AggregationKind::Metric(metric)) => {
                Some(Facet { axis: Axis::of_values(&metric.values, ground)?, wish: Wish::Distinct })
            }
            (Ask::Each, AggregationKind::Ranges(ranges)) if of.subs.is_empty() => {
                Facet::of_ranges(ranges, ground)
            }
            _ => None,
        }
    }

    /// Ranges may overlap, so values are counted between all their edges.
    fn of_ranges(ranges: &Ranges, ground: Ground) -> Option<Self> {
        let buckets: Vec<_> = ranges.buckets.iter().map(|it| numbers_in(&it.range)).collect();
        let edges = buckets.iter().flat_map(|it| [*it.start(), it.end().saturating_add(1)]);
        let mut edges: Vec<_> = edges.filter_map(|edge| i64::try_from(edge).ok()).collect();
        edges.sort_unstable();
        edges.dedup();
        let axis = Axis::of_edges(&ranges.values, edges, ground)?;
        Some(Facet { axis, wish: Wish::Ranges(buckets) })
    }

    /// The replies, unless the tally leaves out too much.
    fn replies(&self, tally: &Tally) -> Option<Vec<Reply>> {
        match (&self.wish, &self.axis.scale) {
            (&Wish::Top { size, spare, allowance, descending }, _) => {
                let sent = size + close_behind(tally, size).min(spare);
                let groups = self.largest(tally, sent + 1, descending)?;
                Some(vec![Reply::Top(fitted(groups, sent, allowance, tally.total).into())])
            }
            _ if tally.bound > 0 => None,
            (Wish::Ranges(buckets), Scale::Slices(slices)) => {
                let mut before = vec![0; slices.len() + 1];
                tally.counts.iter().for_each(|it| before[it.slot as usize + 1] = it.rows.into());
                (1..before.len()).for_each(|slot| before[slot] += before[slot - 1]);
                let below = |edge: i128| match i64::try_from(edge) {
                    Ok(edge) => before[slices.slot(edge) as usize],
                    Err(_) if edge < 0 => 0,
                    Err(_) => tally.total,
                };
                let count = |it: &RangeInclusive<i128>| {
                    below(it.end().saturating_add(1)).saturating_sub(below(*it.start()))
                };
                Some(buckets.iter().map(count).map(Reply::Count).collect())
            }
            _ => Some(vec![Reply::Count(tally.counts.len() as u64)]),
        }
    }

    /// The first `wanted` groups by rank. If there are so many, the last of them is last.
    fn largest(&self, tally: &Tally, wanted: usize, descending: bool) -> Option<Vec<Group>> {
        let floor = tally.nth_largest(wanted);
        if tally.bound > 0 && floor <= tally.bound {
            return None;
        }
        let (mut counts, mut tied) = (Vec::new(), Vec::new());
        for &count in tally.counts.iter().filter(|count| count.rows >= floor) {
            if count.rows > floor { counts.push(count) } else { tied.push(count.slot) }
        }
        self.axis.keep_first(&mut tied, wanted - counts.len(), descending);
        counts.extend(tied.into_iter().map(|slot| Count { slot, rows: floor }));
        let labels = self.axis.labels(counts.iter().map(|count| count.slot), descending);
        let group = |(label, count): (_, Count)| Group { label, count: count.rows.into() };
        Some(labels.into_iter().zip(counts).map(group).collect())
    }

    /// What the cache should have of a tally, so as to answer this ask after some changes.
    fn worth_keeping(&self, tally: &Tally, memo: &Memo) -> Tally {
        match self.wish {
            Wish::Top { size, spare, .. } => {
                let sent = size + close_behind(tally, size).min(spare);
                tally.largest(2 * sent + memo.spare_groups())
            }
            _ => tally.clone(),
        }
    }
}

/// How many groups after the first `size` come close to them. Room is left for one more that is
/// known, since a top names the best of the rest.
fn close_behind(tally: &Tally, size: usize) -> usize {
    let close = close_to(tally.nth_largest(size).into());
    let known = tally.counts.iter().filter(|count| count.rows > tally.bound);
    let close = known.clone().filter(|count| u64::from(count.rows) >= close).count();
    let room = if tally.bound == 0 { close } else { known.count().saturating_sub(1) };
    close.min(room).saturating_sub(size)
}

/// Each facet's replies. If there is a memo, it is that of `rows`.
pub(crate) fn reply_together(
    facets: &[Facet],
    rows: &Rows,
    memo: Option<&Memo>,
    ground: Ground,
) -> Result<Vec<Reply>> {
    let all: Vec<_> = facets.iter().collect();
    let Some(memo) = memo else {
        let tallies = count(&all, rows, ground)?;
        let replies = facets.iter().zip(&tallies).filter_map(|(facet, it)| facet.replies(it));
        return Ok(replies.flatten().collect());
    };
    let (added, removed) = (count(&all, &memo.added, ground)?, count(&all, &memo.removed, ground)?);
    let keys: Vec<_> = facets.iter().map(|facet| facet.axis.key()).collect();
    let recall = |at: usize| {
        let kept = memo.find(|kept: &Kept| kept.axis == keys[at])?;
        facets[at]
            .replies(&kept.tally.corrected(&added[at], &removed[at]))
            .inspect(|_| memo.note_hit())
    };
    let mut replies: Vec<_> = (0..facets.len()).map(recall).collect();

    let open: Vec<_> = (0..facets.len()).filter(|&at| replies[at].is_none()).collect();
    let tallies = count(&open.iter().map(|&at| &facets[at]).collect::<Vec<_>>(), rows, ground)?;
    for (at, tally) in open.into_iter().zip(tallies) {
        replies[at] = facets[at].replies(&tally);
        let tally = facets[at].worth_keeping(&tally, memo).corrected(&removed[at], &added[at]);
        let size_bytes = size_of::<Count>() * tally.counts.capacity();
        memo.keep(Kept { axis: keys[at].clone(), tally }, size_bytes, |it| it.axis == keys[at]);
    }
    Ok(replies.into_iter().flatten().flatten().collect())
}

/// Each facet's complete tally, from one pass over the rows.
fn count(facets: &[&Facet], rows: &Rows, ground: Ground) -> Result<Vec<Tally>> {
    let mut counters: Vec<_> = facets.iter().map(|_| Counter::new()).collect();
    let mut block = Block::default();
    for (view, docs) in rows.parts().filter(|_| !facets.is_empty()) {
        let reader = view.part().reader();
        let readings: Vec<_> = facets.iter().map(|it| it.axis.open(view.part(), &reader)).collect();
        docs.each_block(ground.deadline, |docs| {
            for (counter, reading) in counters.iter_mut().zip(&readings) {
                counter.count(reading, docs, &mut block);
            }
            Ok(())
        })?;
    }
    // Last in, first out: the next search gives each facet the counter that it had in this one.
    let mut tallies: Vec<_> =
        counters.into_iter().rev().map(Counter::finish).map(Tally::complete).collect();
    tallies.reverse();
    Ok(tallies)
}
