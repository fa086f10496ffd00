//! The buckets that a request spells out: ranges and filters.

use snapdex_query::{Query, Range, Ranges, Values};
use snapdex_schema::{Mapping, Result};

use crate::column::{NumberColumn, numbers_in};
use crate::deadline::Deadline;
use crate::docs::Rows;
use crate::matching::Compiler;

/// The rows that match a query.
pub(super) fn matching<'a>(
    query: &Query,
    mapping: &Mapping,
    rows: &Rows<'a>,
    deadline: &Deadline,
) -> Result<Rows<'a>> {
    let (mut matches, mut block) = (Rows::default(), Vec::new());
    for (view, docs) in rows.parts() {
        let reader = &view.part().reader();
        let mut filter = Compiler::new(mapping, reader, deadline).filter(query)?;
        docs.each_block(deadline, |docs| {
            docs.clone_into(&mut block);
            filter.retain(&mut block, deadline)?;
            matches.extend(view, &block);
            Ok(())
        })?;
    }
    Ok(matches)
}

/// The rows with a value in a range.
pub(super) fn in_range<'a>(
    values: &Values,
    range: &Range,
    mapping: &Mapping,
    rows: &Rows<'a>,
    deadline: &Deadline,
) -> Result<Rows<'a>> {
    let (range, mut inside) = (numbers_in(range), Rows::default());
    for (view, docs) in rows.parts() {
        let reader = view.part().reader();
        let column = NumberColumn::open(values, mapping, &reader);
        docs.each_block(deadline, |docs| {
            column.each(docs, |at, number| {
                if range.contains(&number) {
                    inside.extend(view, &docs[at..=at]);
                }
            });
            Ok(())
        })?;
    }
    Ok(inside)
}

/// How many rows are in each range, from one pass. The ranges may overlap, so the values are counted
/// between all their edges, and each range then adds up the slices that it covers.
pub(super) fn count_ranges(
    ranges: &Ranges,
    mapping: &Mapping,
    rows: &Rows,
    deadline: &Deadline,
) -> Result<Vec<u64>> {
    let numbers: Vec<_> = ranges.buckets.iter().map(|bucket| numbers_in(&bucket.range)).collect();
    let edges = numbers.iter().flat_map(|range| [Some(*range.start()), range.end().checked_add(1)]);
    let mut edges: Vec<_> = edges.flatten().collect();
    edges.sort_unstable();
    edges.dedup();
    let slice_of = |number: i128| edges.partition_point(|&edge| edge <= number);

    let mut slices = vec![0; edges.len() + 1];
    for (view, docs) in rows.parts() {
        let reader = view.part().reader();
        let column = NumberColumn::open(&ranges.values, mapping, &reader);
        docs.each_block(deadline, |docs| {
            column.each(docs, |_, number| slices[slice_of(number)] += 1);
            Ok(())
        })?;
    }

    let mut before = vec![0u64];
    before.extend(slices.iter().scan(0, |sum, count| {
        *sum += count;
        Some(*sum)
    }));
    let count = |first, last| before[slice_of(last) + 1].saturating_sub(before[slice_of(first)]);
    Ok(numbers.iter().map(|range| count(*range.start(), *range.end())).collect())
}
