//! `nested` and `reverse_nested`: one bucket, whose docs are of another scope than its parent's.
//!
//! The collectors below see a scan of their own, of the children or of the rows. A row's children
//! always come in one scan, so a cached state is corrected for rows as any other is.

use std::hash::Hash;
use std::mem::{replace, take};

use snapdex_query::{Aggregation, AggregationKind};
use snapdex_schema::{NestedId, Result};
use snapdex_segment::{BlockJoin, Doc, View, look_up};

use super::collector::{AggregationCollector, CollectorPlanner, PredefinedBuckets, ReplyBuilder};
use super::part_scan::{FilterBuffers, PartScanInfo};
use super::row_block::{BLOCK_ROWS, BucketOrdinal, RowBlock};
use super::saved_state::{CollectorStateReader, CollectorStateWriter};
use crate::block_join::children_of;
use crate::cache::CacheKey;
use crate::doc_set::DocSet;
use crate::messages::AggregationRequest;

const NO_ROW: Doc = Doc(u32::MAX);

/// Answers [`AggregationRequest::FixedBuckets`] for either kind.
pub(super) struct NestedCollector<'a> {
    path: NestedId,
    is_reverse: bool,
    buckets: PredefinedBuckets<'a>,
    /// For `reverse_nested`, the last row that each bucket has been given in this scan.
    last_rows: Vec<Doc>,
    inner: InnerScan,
}

/// What the scan below keeps from block to block.
#[derive(Default)]
struct InnerScan {
    /// For `nested`, the view of the children, and those that are scanned with their number.
    children: Option<(View, DocSet, u64)>,
    filters: Vec<Option<DocSet>>,
    buffers: FilterBuffers,
}

impl<'a> NestedCollector<'a> {
    pub fn new(of: &'a Aggregation, path: NestedId) -> Self {
        NestedCollector {
            path,
            is_reverse: matches!(of.kind, AggregationKind::ReverseNested(_)),
            buckets: PredefinedBuckets::new(of),
            last_rows: Vec::new(),
            inner: InnerScan::default(),
        }
    }

    /// Runs `work` in the scan that the sub-aggregations see.
    fn inside(
        &mut self,
        outer: &mut PartScanInfo,
        work: impl FnOnce(&mut PredefinedBuckets<'a>, &mut PartScanInfo) -> Result<()>,
    ) -> Result<()> {
        let rows = outer.rows;
        let InnerScan { children, filters, buffers } = &mut self.inner;
        let of_children = rows.reader.children(self.path);
        if !self.is_reverse && children.is_none() {
            let join = rows.reader.join(self.path);
            let docs = children_of(join, rows.docs, of_children.len(), outer.context.deadline)?;
            let len = docs.len();
            *children = Some((rows.view.children(self.path)?, docs, len));
        }
        let (view, reader, docs, part_rows) = match children {
            Some((view, docs, len)) => (&*view, of_children, &*docs, *len),
            None => (rows.view, rows.reader, rows.docs, rows.len),
        };
        filters.resize(outer.queries.len(), None);
        // The other parts are taken to have as many children for each row.
        let pass_rows = outer.pass_rows as f64 * part_rows as f64 / outer.part_rows.max(1) as f64;
        let mut scan = PartScanInfo {
            view,
            reader,
            docs,
            part_rows,
            pass_rows: (pass_rows as u64).max(part_rows),
            group_bytes: outer.group_bytes,
            root: [].as_ptr_range(),
            is_top: false,
            filters: take(filters),
            buffers: take(buffers),
            ..*outer
        };
        work(&mut self.buckets, &mut scan)?;
        *filters = scan.filters;
        *buffers = scan.buffers;
        Ok(())
    }

    /// The rows of some children, with their buckets. A bucket gets each row only once, which relies
    /// on its children ascending from block to block.
    fn rows_of(
        &mut self,
        join: BlockJoin,
        children: RowBlock,
    ) -> Result<(Vec<Doc>, Vec<BucketOrdinal>)> {
        let mut rows = join.parents(children.docs)?;
        let mut buckets = vec![0; rows.len()];
        let mut kept = 0;
        for at in 0..rows.len() {
            let row = rows[at];
            let bucket = children.bucket(at);
            let last = replace(&mut self.last_rows[bucket as usize], row);
            debug_assert!(last <= row || last == NO_ROW, "a bucket's children are out of order");
            rows[kept] = row;
            buckets[kept] = bucket;
            kept += usize::from(last != row);
        }
        rows.truncate(kept);
        buckets.truncate(kept);
        Ok((rows, buckets))
    }
}

/// Visits the children of some rows in ascending blocks, each child in every bucket that its row is in.
fn each_block_of_children(
    join: BlockJoin,
    rows: RowBlock,
    mut each: impl FnMut(RowBlock) -> Result<()>,
) -> Result<()> {
    let mut buckets = Vec::new();
    let Some(of_rows) = rows.buckets else {
        return join.each_block(rows.docs, |docs, _| each(RowBlock { docs, buckets: None }));
    };
    if rows.docs.is_sorted_by(|a, b| a < b) {
        return join.each_block(rows.docs, |docs, places| {
            look_up(of_rows, places, &mut buckets);
            each(RowBlock { docs, buckets: Some(&buckets) })
        });
    }
    let mut rest = of_rows;
    let with_buckets = |run: &[Doc]| (run[0], rest.split_off(..run.len()).unwrap_or_default());
    let (distinct, of_distinct): (Vec<_>, Vec<_>) =
        rows.docs.chunk_by(Doc::eq).map(with_buckets).unzip();
    let mut docs = Vec::new();
    join.each_block(&distinct, |children, places| -> Result<()> {
        for (&child, &place) in children.iter().zip(places) {
            buckets.extend_from_slice(of_distinct[place as usize]);
            docs.resize(buckets.len(), child);
            if docs.len() >= BLOCK_ROWS {
                each(RowBlock { docs: &docs, buckets: Some(&buckets) })?;
                docs.clear();
                buckets.clear();
            }
        }
        Ok(())
    })?;
    each(RowBlock { docs: &docs, buckets: Some(&buckets) })
}

impl<'a> AggregationCollector<'a> for NestedCollector<'a> {
    fn add_bucket(
        &mut self,
        _: &'a AggregationRequest,
        planner: &mut CollectorPlanner<'a, '_>,
    ) -> Result<()> {
        self.last_rows.push(NO_ROW);
        self.buckets.add_count_and_subs(planner)
    }

    fn collect(&mut self, block: RowBlock, scan: &mut PartScanInfo) -> Result<()> {
        let join = scan.rows.reader.join(self.path);
        if self.is_reverse {
            let (docs, of_docs) = self.rows_of(join, block)?;
            let rows = RowBlock { docs: &docs, buckets: block.buckets.and(Some(&of_docs)) };
            return self.inside(scan, |buckets, scan| buckets.collect(rows, scan));
        }
        self.inside(scan, |buckets, scan| {
            each_block_of_children(join, block, |children| {
                scan.context.deadline.spend(children.docs.len())?;
                buckets.collect(children, scan)
            })
        })
    }

    fn end_part(&mut self, scan: &mut PartScanInfo) -> Result<()> {
        self.inside(scan, |buckets, scan| buckets.end_part(scan))?;
        self.inner = InnerScan::default();
        self.last_rows.fill(NO_ROW);
        Ok(())
    }

    fn reply(&mut self, replies: &mut ReplyBuilder) -> Result<()> {
        self.buckets.reply(replies)
    }

    fn write_cache_key(&self, key: &mut CacheKey) {
        self.path.hash(key);
        self.buckets.write_cache_key(key);
    }

    fn save(&self, state: &mut CollectorStateWriter) -> Option<()> {
        self.buckets.save(state)
    }

    fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        self.buckets.load(state)
    }
}
