//! Reading a field's values for a block of rows.
//!
//! The result has one row for each value. A row with no value is left out, unless the aggregation
//! has a `missing` value for it. A row with several values is repeated.

use bytemuck::cast_slice;
use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Doc, NumberLists, NumericColumn, Ordinal, count_where, look_up, vectorised};

use super::part_scan::PartScanInfo;
use super::row_block::{BucketOrdinal, MAX_BLOCK_ELEMENTS, RowBlock, RowSelection};

/// What a column holds for −0.
const NEGATIVE_ZERO: i64 = -1;

/// The numbers of a block.
#[derive(Default)]
pub(super) struct BlockNumericValues {
    /// One number for each row. It is meaningless for the rows that are in `wide`.
    pub narrow: Vec<i64>,
    /// The rows whose numbers do not fit 64 bits, in order. Only decimals and `missing` values can
    /// be that large.
    pub wide: Vec<(usize, i128)>,
    /// In a field with several numbers in a row, how many of these rows each of the block's became,
    /// if it became any. Their numbers ascend. It is empty for any other field.
    pub list_lengths: Vec<u32>,
}

impl BlockNumericValues {
    /// Each row's number, the slow way.
    pub fn iter(&self) -> impl Iterator<Item = i128> {
        let mut wide = self.wide.iter().peekable();
        self.narrow.iter().enumerate().map(move |(row, &narrow)| {
            wide.next_if(|it| it.0 == row).map_or(narrow.into(), |it| it.1)
        })
    }
}

/// The bounds of the zones that a block's docs lie in, which can make it unnecessary to read them.
///
/// The bounds include invisible rows. Such a row can only cause its own zone to be read.
#[derive(Default)]
pub(super) struct ZoneMapBounds {
    /// Every zone from that of the first doc to that of the last.
    pub zones: Vec<u32>,
    pub least: Vec<i64>,
    pub greatest: Vec<i64>,
}

impl ZoneMapBounds {
    /// Reads the bounds and returns `true`, unless there are fewer docs than zones.
    pub fn read(&mut self, field: FieldId, docs: &[Doc], scan: &PartScanInfo) -> Result<bool> {
        let &[first, .., last] = docs else { return Ok(false) };
        let zones = first.0 / NumericColumn::ZONE_DOCS..last.0 / NumericColumn::ZONE_DOCS + 1;
        if zones.len() > docs.len() {
            return Ok(false);
        }
        self.zones.clear();
        self.zones.extend(zones);
        let map = scan.reader.numbers(field).zone_map();
        map.gather_least(&self.zones, &mut self.least)?;
        map.gather_greatest(&self.zones, &mut self.greatest)?;
        if scan.context.mapping.field(field).kind.is_double() {
            self.greatest.iter_mut().for_each(|it| *it += i64::from(*it == NEGATIVE_ZERO));
        }
        Ok(true)
    }
}

/// Reads any field that is not text.
#[derive(Default)]
pub(super) struct NumberColumnReader {
    values: BlockNumericValues,
    selection: RowSelection,
    present: Vec<u32>,
    highs: Vec<i64>,
    lists: NumberListReader,
}

/// Reads a field with several numbers in a row.
#[derive(Default)]
struct NumberListReader {
    numbers: Vec<i128>,
    docs: Vec<Doc>,
    buckets: Vec<BucketOrdinal>,
}

impl NumberListReader {
    fn read(
        &mut self,
        lists: NumberLists,
        missing: Option<i128>,
        block: RowBlock,
        values: &mut BlockNumericValues,
    ) -> Result<RowBlock<'_>> {
        let BlockNumericValues { narrow, wide, list_lengths } = values;
        narrow.clear();
        wide.clear();
        list_lengths.clear();
        self.docs.clear();
        self.buckets.clear();
        for (row, &doc) in block.docs.iter().enumerate() {
            lists.read(doc, &mut self.numbers)?;
            self.numbers.extend(missing.filter(|_| self.numbers.is_empty()));
            for &number in &self.numbers {
                wide.extend(i64::try_from(number).is_err().then_some((narrow.len(), number)));
                narrow.push(number as i64);
            }
            list_lengths.extend(Some(self.numbers.len() as u32).filter(|&length| length > 0));
            self.docs.resize(narrow.len(), doc);
            self.buckets.resize(narrow.len(), block.bucket(row));
        }
        Ok(RowBlock { docs: &self.docs, buckets: block.buckets.and(Some(&self.buckets)) })
    }
}

/// Cuts a block into pieces that have few enough numbers in a field of lists to be read at once.
/// Each comes with that count.
pub(super) fn pieces<'a>(
    field: FieldId,
    block: RowBlock<'a>,
    scan: &PartScanInfo,
) -> Result<Vec<(RowBlock<'a>, usize)>> {
    let lengths = scan.reader.keywords(field).array_lengths(block.docs)?.unwrap_or_default();
    Ok(block.chunks_by_weight(&lengths, MAX_BLOCK_ELEMENTS).collect())
}

impl NumberColumnReader {
    /// The rows that are not NULL.
    pub fn present<'a>(
        &'a mut self,
        field: FieldId,
        mut block: RowBlock<'a>,
        scan: &PartScanInfo,
    ) -> Result<RowBlock<'a>> {
        let column = scan.reader.numbers(field);
        if !column.is_full() {
            column.gather_present(block.docs, &mut self.present)?;
            self.selection.select(&self.present, |flag| flag != 0);
            block = self.selection.rows(block);
        }
        Ok(block)
    }

    /// The rows and their numbers, with `missing` in place of NULL and 0 in place of −0.
    pub fn read<'a>(
        &'a mut self,
        field: FieldId,
        missing: Option<i128>,
        mut block: RowBlock<'a>,
        scan: &PartScanInfo,
    ) -> Result<(RowBlock<'a>, &'a mut BlockNumericValues)> {
        let NumberColumnReader { values, selection, present, highs, lists } = self;
        if let Some(column) = scan.reader.number_lists(field) {
            return Ok((lists.read(column, missing, block, values)?, values));
        }
        let column = scan.reader.numbers(field);
        values.list_lengths.clear();
        let mut stand_in = None;
        if !column.is_full() {
            column.gather_present(block.docs, present)?;
            if missing.is_some() {
                stand_in = missing;
            } else {
                selection.select(present, |flag| flag != 0);
                block = selection.rows(block);
            }
        }
        column.gather_with(&mut scan.records.borrow_mut(), block.docs, &mut values.narrow)?;
        let is_double = scan.context.mapping.field(field).kind.is_double();
        vectorised(
            #[inline(always)]
            || {
                let numbers = &mut values.narrow[..];
                if is_double {
                    numbers.iter_mut().for_each(|it| *it += i64::from(*it == NEGATIVE_ZERO));
                }
                if let Some(stand_in) = stand_in {
                    for (number, &flag) in numbers.iter_mut().zip(&*present) {
                        *number = if flag == 0 { stand_in as i64 } else { *number };
                    }
                }
            },
        );

        values.wide.clear();
        let has_wide_values = !column.is_narrow() && {
            column.gather_highs(block.docs, highs)?;
            count_where(highs, |high| high != 0) > 0
        };
        if has_wide_values || stand_in.is_some_and(|it| i64::try_from(it).is_err()) {
            for (row, &doc) in block.docs.iter().enumerate() {
                let number = column.get(doc)?.or(missing).unwrap_or(0);
                values.wide.extend(i64::try_from(number).is_err().then_some((row, number)));
            }
        }
        Ok((block, values))
    }
}

/// Reads a keyword field.
#[derive(Default)]
pub(super) struct KeywordColumnReader {
    ordinals: Vec<Ordinal>,
    selection: RowSelection,
    /// For an array, the position in the block of the row that each ordinal came from.
    owners: Vec<u32>,
    docs: Vec<u32>,
    buckets: Vec<BucketOrdinal>,
}

impl KeywordColumnReader {
    /// The ordinals of all the rows, among which there may be any number of NULLs.
    pub fn read_any(
        &mut self,
        field: FieldId,
        block: RowBlock,
        scan: &PartScanInfo,
    ) -> Result<&mut Vec<Ordinal>> {
        let column = scan.reader.keywords(field);
        if column.is_array() {
            column.gather_all(block.docs, &mut self.ordinals, None)?;
        } else {
            gather_single_values(field, block.docs, &mut self.ordinals, scan)?;
        }
        Ok(&mut self.ordinals)
    }

    /// The rows and their ordinals. With `keeps_nulls`, a row with no value gets [`Ordinal::NULL`].
    pub fn read<'a>(
        &'a mut self,
        field: FieldId,
        keeps_nulls: bool,
        block: RowBlock<'a>,
        scan: &PartScanInfo,
    ) -> Result<(RowBlock<'a>, &'a mut Vec<Ordinal>)> {
        let KeywordColumnReader { ordinals, selection, owners, docs, buckets } = self;
        let column = scan.reader.keywords(field);
        if !column.is_array() {
            gather_single_values(field, block.docs, ordinals, scan)?;
            if keeps_nulls || count_where(ordinals, |it| it == Ordinal::NULL) == 0 {
                return Ok((block, ordinals));
            }
            selection.select(ordinals, |it| it != Ordinal::NULL);
            selection.compact(ordinals);
            return Ok((selection.rows(block), ordinals));
        }

        column.gather_all(block.docs, ordinals, Some(owners))?;
        selection.select(ordinals, |it| it != Ordinal::NULL);
        selection.compact(ordinals);
        selection.compact(owners);
        if keeps_nulls {
            add_nulls(block.docs.len(), ordinals, owners);
        }
        look_up(cast_slice(block.docs), owners, docs);
        if let Some(parents) = block.buckets {
            look_up(parents, owners, buckets);
        }
        Ok((
            RowBlock { docs: cast_slice(docs), buckets: block.buckets.and(Some(buckets)) },
            ordinals,
        ))
    }
}

/// Replaces `ordinals` with those of a field that is not an array.
fn gather_single_values(
    field: FieldId,
    docs: &[Doc],
    ordinals: &mut Vec<Ordinal>,
    scan: &PartScanInfo,
) -> Result<()> {
    let column = scan.reader.keywords(field);
    // In the field that a segment is sorted by, a block's ends often show that it is one run.
    if let [first, _, .., last] = *docs
        && scan.context.mapping.sort.first().is_some_and(|by| by.field == field)
        && scan.reader.is_sorted()
        && let Some(only) = column.first(first)?
        && column.first(last)? == Some(only)
    {
        ordinals.clear();
        ordinals.resize(docs.len(), only);
        return Ok(());
    }
    column.gather_with(&mut scan.records.borrow_mut(), docs, ordinals)?;
    Ok(())
}

/// Gives a NULL to each of `rows` rows that owns no ordinal.
fn add_nulls(rows: usize, ordinals: &mut Vec<Ordinal>, owners: &mut Vec<u32>) {
    // Each value moves back by the number of rows before its own that get a NULL.
    let mut nulls_before = vec![1; rows + 1];
    nulls_before[0] = 0;
    owners.iter().for_each(|&owner| nulls_before[owner as usize + 1] = 0);
    (0..rows).for_each(|row| nulls_before[row + 1] += nulls_before[row]);
    let len = ordinals.len() + nulls_before[rows];
    let old_ordinals = std::mem::replace(ordinals, vec![Ordinal::NULL; len]);
    let old_owners = std::mem::replace(owners, vec![u32::MAX; len]);
    for (place, (ordinal, owner)) in old_ordinals.into_iter().zip(old_owners).enumerate() {
        ordinals[place + nulls_before[owner as usize]] = ordinal;
        owners[place + nulls_before[owner as usize]] = owner;
    }
    // A position that is still empty belongs to the row after the owner of the previous position.
    let mut next = 0;
    for owner in owners {
        *owner = if *owner == u32::MAX { next } else { *owner };
        next = *owner + 1;
    }
}
