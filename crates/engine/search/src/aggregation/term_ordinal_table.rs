//! Grouping by a part's own ordinals, as columnar databases group by a dictionary-encoded column.
//!
//! If a part has many rows for each term, an array gets a slot for each term in each parent bucket.
//! A row then needs one look at its slot. Only each term, and not each row, is translated to its
//! global ordinal and finds its group.

use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Doc, DocBitmap, Ordinal, look_up};

use super::column_readers::KeywordColumnReader;
use super::part_scan::PartScanInfo;
use super::row_block::{
    BLOCK_ROWS, BucketOrdinal, MAX_BLOCK_ELEMENTS, NO_BUCKET, RowBlock, RowSelection,
    count_buckets, each_nonzero, map_into, update,
};
use crate::doc_set::DocSet;

/// Marks a term whose group has not been looked up yet.
const UNSEEN: BucketOrdinal = NO_BUCKET - 1;
/// With fewer rows in a part, it is not worth finding out how many terms it has.
const MIN_PART_ROWS: u64 = 384;
/// How many slots a part may have for each of its rows.
const MAX_SLOTS_PER_ROW: u64 = 2;

/// A slot for NULL and then for each term of the part that is being scanned, in each parent bucket.
#[derive(Default)]
pub(super) struct TermOrdinalTable {
    /// The [`PartScanInfo::id`] that they are for.
    scan: Option<usize>,
    /// The number of slots for each parent bucket. It is 0 if the table would be too large to use.
    stride: u32,
    /// Either counts or groups.
    slots: Vec<u32>,
    /// The last scan whose rows were all counted at once, so that its later blocks must be ignored.
    finished_scan: Option<usize>,
    places: Vec<u32>,
    selection: RowSelection,
}

impl TermOrdinalTable {
    /// Prepares to [`count`](Self::count) in this part, and returns whether the table is worth
    /// using.
    pub fn prepare_counts(&mut self, field: FieldId, parents: usize, scan: &PartScanInfo) -> bool {
        self.prepare(field, parents, 0, scan)
    }

    /// Like [`prepare_counts`](Self::prepare_counts), for [`find_groups`](Self::find_groups).
    pub fn prepare_groups(&mut self, field: FieldId, parents: usize, scan: &PartScanInfo) -> bool {
        self.prepare(field, parents, UNSEEN, scan)
    }

    fn prepare(
        &mut self,
        field: FieldId,
        parents: usize,
        filler: u32,
        scan: &PartScanInfo,
    ) -> bool {
        if self.scan.replace(scan.id) != Some(scan.id) {
            let max_len = (MAX_SLOTS_PER_ROW * scan.part_rows).min(scan.max_direct_slots);
            let stride =
                (scan.part_rows >= MIN_PART_ROWS).then(|| scan.reader.terms(field).len() + 1);
            self.stride =
                stride.filter(|&it| u64::from(it) * parents as u64 <= max_len).unwrap_or(0);
            self.slots.clear();
            self.slots.resize(self.stride as usize * parents, filler);
        }
        self.stride > 0
    }

    /// Forgets the counts or the groups.
    pub fn clear(&mut self) {
        self.scan = None;
        self.stride = 0;
    }

    fn find_places(&mut self, ordinals: &[Ordinal], parents: Option<&[BucketOrdinal]>) {
        let stride = self.stride;
        map_into(ordinals, &mut self.places, |ordinal| ordinal.0.wrapping_add(1));
        update(&mut self.places, parents.unwrap_or_default(), move |it, parent| {
            it + parent * stride
        });
    }

    /// Counts a block's rows. The slots for NULL are meaningless unless `keeps_nulls` is set.
    ///
    /// It `gets_all_rows` if this is the scan's first block, and all the others will follow.
    pub fn count(
        &mut self,
        (field, keeps_nulls): (FieldId, bool),
        reader: &mut KeywordColumnReader,
        block: RowBlock,
        gets_all_rows: bool,
        scan: &PartScanInfo,
    ) -> Result<()> {
        if self.finished_scan == Some(scan.id) {
            return Ok(());
        }
        // Reading a term's number of docs costs about as much as counting sixteen rows.
        let other_docs = u64::from(scan.reader.len()) - scan.part_rows;
        if gets_all_rows
            && !keeps_nulls
            && other_docs + 16 * u64::from(self.stride) < scan.part_rows
        {
            self.finished_scan = Some(scan.id);
            return self.count_by_subtraction(field, reader, scan);
        }
        // An array's NULL elements must not be taken for rows with no value.
        let (block, ordinals) = match block.buckets.is_none() && !keeps_nulls {
            true => (block, reader.read_any(field, block, scan)?),
            false => reader.read(field, keeps_nulls, block, scan)?,
        };
        self.find_places(ordinals, block.buckets);
        count_buckets(&mut self.slots, &self.places, 1);
        Ok(())
    }

    /// When most of a part's docs are wanted, it counts the others, and subtracts those from the
    /// number of docs that the dictionary has for each term.
    fn count_by_subtraction(
        &mut self,
        field: FieldId,
        reader: &mut KeywordColumnReader,
        scan: &PartScanInfo,
    ) -> Result<()> {
        let deadline = scan.context.deadline;
        let column = scan.reader.keywords(field);
        let others =
            DocSet::Bits(DocBitmap::all(Doc(0)..Doc(scan.reader.len()))).without(scan.docs);
        others.each_block_of(BLOCK_ROWS, deadline, |docs| {
            let block = RowBlock { docs, buckets: None };
            let lengths = column.array_lengths(docs)?.unwrap_or_else(|| vec![1; docs.len()]);
            block.chunks_by_weight(&lengths, MAX_BLOCK_ELEMENTS).try_for_each(
                |(block, elements)| {
                    self.find_places(reader.read_any(field, block, scan)?, None);
                    count_buckets(&mut self.slots, &self.places, 1);
                    deadline.spend(elements)
                },
            )
        })?;
        let terms = scan.reader.terms(field);
        for (count, ordinal) in self.slots[1..].iter_mut().zip(0..) {
            *count = terms
                .doc_count(Ordinal(ordinal))?
                .checked_sub(*count)
                .expect("a term has all its docs");
        }
        deadline.spend(self.slots.len())
    }

    /// Passes the counted terms to `take`, with their parent bucket and their counts.
    pub fn drain_counts(
        &mut self,
        keeps_nulls: bool,
        mut take: impl FnMut(BucketOrdinal, &[Ordinal], &[u32]) -> Result<()>,
    ) -> Result<()> {
        let stride = std::mem::take(&mut self.stride) as usize;
        self.scan = None;
        if stride > 0 {
            let mut ordinals = Vec::new();
            for (counts, parent) in self.slots.chunks_mut(stride).zip(0..) {
                counts[0] *= u32::from(keeps_nulls);
                each_nonzero(counts, |places, counts| {
                    map_into(places, &mut ordinals, |place| Ordinal(place.wrapping_sub(1)));
                    take(parent, &ordinals, counts)
                })?;
            }
        }
        Ok(())
    }

    /// Replaces `groups` with those of some rows, using `find` for the terms that are new.
    pub fn find_groups(
        &mut self,
        block: RowBlock,
        ordinals: &mut Vec<Ordinal>,
        groups: &mut Vec<BucketOrdinal>,
        find: impl FnOnce(&[Ordinal], Option<&[BucketOrdinal]>, &mut Vec<BucketOrdinal>) -> Result<()>,
    ) -> Result<()> {
        self.find_places(ordinals, block.buckets);
        look_up(&self.slots, &self.places, groups);
        if self.selection.select(groups, |group| group == UNSEEN) == 0 {
            return Ok(());
        }
        self.selection.compact(ordinals);
        let mut parents = block.buckets.map(<[_]>::to_vec);
        parents.iter_mut().for_each(|parents| self.selection.compact(parents));
        let mut found = Vec::new();
        find(ordinals, parents.as_deref(), &mut found)?;
        let mut found = found.into_iter();
        self.selection.for_each(|row| {
            groups[row] = found.next().expect("each new row has a group");
            self.slots[self.places[row] as usize] = groups[row];
        });
        Ok(())
    }
}
