//! The buckets that a request spells out: ranges and filters.

use snapdex_query::{Query, Range, Ranges, Values};
use snapdex_schema::{Mapping, Result};

use crate::column::{NumberColumn, numbers_in};
use crate::deadline::Deadline;
use crate::docs::Rows;
use crate::matching::Compiler;

/// Up to so many edges, a pass over a block for each is faster than a search among them for each doc.
const FEW_EDGES: usize = 16;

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
            filter.retain(&mut block);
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

    // The only edge that is commonly wide is that of a range with no start.
    let narrow = |&edge: &i128| i64::try_from(edge.max(i64::MIN.into())).ok();
    let narrow_edges: Option<Vec<_>> = edges.iter().map(narrow).collect();
    let narrow_edges = narrow_edges.filter(|edges| edges.len() <= FEW_EDGES);

    let (mut slices, mut block) = (vec![0; edges.len() + 1], Vec::new());
    for (view, docs) in rows.parts() {
        let reader = view.part().reader();
        let column = NumberColumn::open(&ranges.values, mapping, &reader);
        docs.each_block(deadline, |docs| {
            match &narrow_edges {
                Some(edges) if column.gather(docs, &mut block) => {
                    count_slices(edges, &block, &mut slices);
                }
                _ => column.each(docs, |_, number| slices[slice_of(number)] += 1),
            }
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

fn count_slices(edges: &[i64], numbers: &[i64], slices: &mut [u64]) {
    let mut counted = 0;
    for (slice, &edge) in slices.iter_mut().zip(edges) {
        let below = numbers.iter().filter(|&&number| number < edge).count();
        *slice += (below - counted) as u64;
        counted = below;
    }
    slices[edges.len()] += (numbers.len() - counted) as u64;
}
