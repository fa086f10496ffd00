//! Counts numbers by their leading bits, for `percentiles`: see `reduce::percentiles`.
//!
//! A table starts with whole numbers, and drops low bits whenever it has too many entries. It holds
//! only the prefixes that occur, so an outlier costs one entry and no precision.

use std::hash::Hash;

use foldhash::HashMap;
use snapdex_query::ValuesSource;
use snapdex_schema::Result;

use super::collector::{AggregationCollector, CollectorPlanner, ReplyBuilder, ReplyIndex};
use super::column_readers::{NumberColumnReader, pieces};
use super::part_scan::PartScanInfo;
use super::row_block::RowBlock;
use super::saved_state::{CollectorStateReader, CollectorStateWriter};
use crate::cache::CacheKey;
use crate::messages::{AggregationReply, AggregationRequest, malformed};
use crate::ordered_key::number_of;
use crate::prefix_counts::PrefixCounts;

/// The bounds on the entries of one table. Between them, the round's group limit decides.
const MIN_PREFIXES: usize = 8;
const MAX_PREFIXES: usize = 2048;

/// Answers [`AggregationRequest::CountPrefixes`].
pub(super) struct PrefixCollector<'a> {
    values: &'a ValuesSource,
    max_prefixes: usize,
    /// Where each parent bucket's tables start, and where those of the last one end.
    starts: Vec<usize>,
    /// The least and the greatest number that each table counts.
    bounds: Vec<(i128, i128)>,
    tables: Vec<PrefixTable>,
    numbers: NumberColumnReader,
}

struct PrefixTable {
    slot: ReplyIndex,
    shift: u32,
    counts: HashMap<i128, i64>,
}

impl PrefixTable {
    #[inline]
    fn add(&mut self, number: i128, sign: i64, max_prefixes: usize) {
        *self.counts.entry(number >> self.shift).or_default() += sign;
        if self.counts.len() > max_prefixes {
            self.shorten(max_prefixes * 3 / 4);
        }
    }

    /// Drops as few bits as leave at most `wanted` prefixes.
    #[cold]
    fn shorten(&mut self, wanted: usize) {
        let entries = self.sorted();
        // Two neighbours become one once the highest bit in which they differ is gone.
        let merging_shift =
            |pair: &[(i128, i64)]| i128::BITS - (pair[0].0 ^ pair[1].0).leading_zeros();
        let mut shifts: Vec<_> = entries.windows(2).map(merging_shift).collect();
        let shift = *shifts.select_nth_unstable(entries.len() - wanted - 1).1;
        self.shift += shift;
        self.counts.clear();
        for (bits, count) in entries {
            *self.counts.entry(bits >> shift).or_default() += count;
        }
    }

    fn sorted(&self) -> Vec<(i128, i64)> {
        let mut entries: Vec<_> = self.counts.iter().map(|(&bits, &count)| (bits, count)).collect();
        entries.sort_unstable_by_key(|&(bits, _)| bits);
        entries
    }
}

impl<'a> PrefixCollector<'a> {
    pub fn new(values: &'a ValuesSource, group_limit: usize) -> Self {
        PrefixCollector {
            values,
            max_prefixes: group_limit.clamp(MIN_PREFIXES, MAX_PREFIXES),
            starts: vec![0],
            bounds: Vec::new(),
            tables: Vec::new(),
            numbers: NumberColumnReader::default(),
        }
    }

    fn count(&mut self, block: RowBlock, scan: &PartScanInfo) -> Result<()> {
        let missing = self.values.missing.as_ref().map(number_of);
        let (block, numbers) = self.numbers.read(self.values.field, missing, block, scan)?;
        for (row, number) in numbers.iter().enumerate() {
            let parent = block.bucket(row) as usize;
            let start = self.starts[parent];
            let bounds = &self.bounds[start..self.starts[parent + 1]];
            let place = bounds.partition_point(|&(_, greatest)| greatest < number);
            if bounds.get(place).is_some_and(|&(least, _)| least <= number) {
                self.tables[start + place].add(number, scan.sign, self.max_prefixes);
            }
        }
        scan.context.deadline.spend(block.docs.len())
    }
}

impl<'a> AggregationCollector<'a> for PrefixCollector<'a> {
    fn add_bucket(
        &mut self,
        request: &'a AggregationRequest,
        planner: &mut CollectorPlanner<'a, '_>,
    ) -> Result<()> {
        let AggregationRequest::CountPrefixes(prefixes) = request else { return Err(malformed()) };
        self.bounds.extend(prefixes.iter().map(|prefix| prefix.bounds()));
        self.bounds.extend(prefixes.is_empty().then_some((i128::MIN, i128::MAX)));
        self.starts.push(self.bounds.len());
        let table =
            || PrefixTable { slot: planner.next_reply(), shift: 0, counts: HashMap::default() };
        self.tables.resize_with(self.bounds.len(), table);
        Ok(())
    }

    fn collect(&mut self, block: RowBlock, scan: &mut PartScanInfo) -> Result<()> {
        if !scan.context.mapping.field(self.values.field).is_multi_valued {
            return self.count(block, scan);
        }
        pieces(self.values.field, block, scan)?
            .into_iter()
            .try_for_each(|(piece, _)| self.count(piece, scan))
    }

    fn end_part(&mut self, _: &mut PartScanInfo) -> Result<()> {
        Ok(())
    }

    fn reply(&mut self, replies: &mut ReplyBuilder) -> Result<()> {
        for table in self.tables.drain(..) {
            replies.context.deadline.spend(table.counts.len())?;
            let unsigned = |(bits, count): (_, i64)| {
                (bits, count.try_into().expect("only rows that were added are removed"))
            };
            let counts = table.sorted().into_iter().filter(|it| it.1 != 0).map(unsigned).collect();
            let reply = AggregationReply::Prefixes(PrefixCounts { shift: table.shift, counts });
            replies.set_if_known(table.slot, Some(reply))?;
        }
        Ok(())
    }

    fn write_cache_key(&self, key: &mut CacheKey) {
        (self.values.field, &self.values.missing, self.max_prefixes).hash(key);
    }

    fn save(&self, state: &mut CollectorStateWriter) -> Option<()> {
        self.tables.iter().for_each(|table| state.put(&(table.shift, &table.counts)));
        Some(())
    }

    fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        for table in &mut self.tables {
            (table.shift, table.counts) = state.take()?;
        }
        Ok(())
    }
}
