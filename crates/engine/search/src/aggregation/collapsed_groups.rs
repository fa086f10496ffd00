//! The groups of a `collapse` on a field with several values. An aggregation puts a row in the bucket
//! of each value, but here it is only in the group of its least, as it is among the hits.

use foldhash::HashMap;
use snapdex_query::{Aggregation, SortKey};
use snapdex_schema::Result;

use super::part_scan::{AggregationContext, PartScanInfo};
use super::row_block::{BucketOrdinal, NO_BUCKET, RowBlock, RowSelection};
use crate::hits::ordered_keys_by;
use crate::matching::QueryCompiler;
use crate::ordered_key::OrderedKey;

pub(super) struct CollapsedGroups<'a> {
    key: SortKey,
    /// The bucket of each group on the page.
    pub buckets: HashMap<&'a OrderedKey, BucketOrdinal>,
    of_rows: Vec<BucketOrdinal>,
    selection: RowSelection,
}

impl CollapsedGroups<'_> {
    /// It is `None` unless `of` gives the `inner_hits` of such a `collapse`.
    pub fn new(of: &Aggregation, context: AggregationContext) -> Option<Self> {
        let collapse = context.request.collapse.as_ref()?;
        let field = context.mapping.field(collapse.key.by.values()?.field);
        (std::ptr::eq(of, collapse.inner_hits.as_ref()?) && field.is_multi_valued).then(|| {
            CollapsedGroups {
                key: collapse.key.clone(),
                buckets: HashMap::default(),
                of_rows: Vec::new(),
                selection: RowSelection::default(),
            }
        })
    }

    /// The rows that are in one of the groups, with their buckets.
    pub fn assign<'b>(
        &'b mut self,
        block: RowBlock<'b>,
        scan: &PartScanInfo,
    ) -> Result<RowBlock<'b>> {
        let part = QueryCompiler::new(scan.context.mapping, scan.reader, scan.context.deadline);
        let groups = ordered_keys_by([&self.key], part, block.docs, &[])?;
        let bucket = |group| self.buckets.get(group).copied().unwrap_or(NO_BUCKET);
        self.of_rows = groups.iter().map(bucket).collect();
        Ok(self.selection.rows_in_buckets(RowBlock { buckets: Some(&self.of_rows), ..block }))
    }
}
