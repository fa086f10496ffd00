//! Counts by numeric key when there are too many groups for the CPU cache.
//!
//! In one large hash table, every row would wait for memory. So keys are first only appended to
//! partitions, by their parent bucket and a hash, and each partition is later added up in a small
//! table. This is the radix partitioning of DuckDB's aggregation.

use foldhash::HashMap;
use snapdex_schema::Result;

use super::key_source::{GroupKeySource, KeyEncoder, NumberKeyBuffers};
use super::part_scan::PartScanInfo;
use super::row_block::{BucketOrdinal, RowBlock};
use crate::deadline::Deadline;

/// A partition is meant to get about this many rows, but more partitions than this would make
/// appending slow.
const ROWS_PER_PARTITION: u64 = 8 << 10;
const MAX_PARTITIONS: u64 = 1024;

/// The counts of the keys in each of some parent buckets.
pub(super) struct PartitionedCounts {
    /// Each parent bucket has `2^bits` partitions.
    bits: u32,
    partitions: Vec<CountPartition>,
    /// The rows that are waiting to be added up, and the groups that have been.
    waiting_rows: usize,
    groups: usize,
    max_waiting_rows: usize,
    numbers: NumberKeyBuffers,
    keys: Vec<i64>,
}

#[derive(Clone, Default)]
struct CountPartition {
    /// The key of each row that is waiting.
    waiting: Vec<i64>,
    /// Keys with their counts. Once they have been added up, no key is there twice.
    counts: Vec<(i64, i64)>,
}

impl PartitionedCounts {
    /// Rows may wait until they take `spare_bytes`.
    pub fn new(parents: usize, pass_rows: u64, spare_bytes: usize) -> Self {
        let partitions = (pass_rows / ROWS_PER_PARTITION).min(MAX_PARTITIONS);
        let bits = (partitions / parents as u64).max(2).ilog2();
        PartitionedCounts {
            bits,
            partitions: vec![CountPartition::default(); parents << bits],
            waiting_rows: 0,
            groups: 0,
            max_waiting_rows: spare_bytes / size_of::<i64>(),
            numbers: NumberKeyBuffers::default(),
            keys: Vec::new(),
        }
    }

    pub fn add(&mut self, parent: BucketOrdinal, key: i64, count: i64) {
        self.partitions[place(self.bits, parent, key)].counts.push((key, count));
        self.groups += 1;
    }

    /// Adds a block's rows, or removes them. The source must be one of numbers that are not
    /// rounded.
    pub fn collect(
        &mut self,
        source: &mut GroupKeySource,
        block: RowBlock,
        scan: &PartScanInfo,
    ) -> Result<()> {
        let missing = source.missing_number();
        let KeyEncoder::Numbers(encoder) = &mut source.keys else {
            unreachable!("a source of numbers")
        };
        let keys = &mut self.keys;
        let (block, _) =
            encoder.read(source.values, missing, &mut self.numbers, block, keys, scan)?;
        for (row, &key) in keys.iter().enumerate() {
            let partition = &mut self.partitions[place(self.bits, block.bucket(row), key)];
            if scan.sign > 0 {
                partition.waiting.push(key)
            } else {
                partition.counts.push((key, -1))
            }
        }
        self.waiting_rows += keys.len();
        // Adding up reads all the groups again, so it waits for at least as many rows.
        if self.waiting_rows > self.max_waiting_rows.max(self.groups) {
            self.add_up(scan.context.deadline)?;
        }
        Ok(())
    }

    fn add_up(&mut self, deadline: &Deadline) -> Result<()> {
        let mut table = HashMap::<i64, i64>::default();
        for CountPartition { waiting, counts } in &mut self.partitions {
            let entries = waiting.len() + counts.len();
            deadline.spend(entries)?;
            // Emptying a table takes as long as it is large.
            table.shrink_to(4 * entries);
            table.reserve(entries);
            let rows = std::mem::take(waiting).into_iter().map(|key| (key, 1));
            counts
                .drain(..)
                .chain(rows)
                .for_each(|(key, count)| *table.entry(key).or_default() += count);
            counts.reserve_exact(table.len());
            counts.extend(table.drain());
        }
        self.waiting_rows = 0;
        self.groups = self.partitions.iter().map(|partition| partition.counts.len()).sum();
        Ok(())
    }

    /// Each group's parent bucket, key and count.
    pub fn groups(
        &mut self,
        deadline: &Deadline,
    ) -> Result<impl Iterator<Item = (BucketOrdinal, &[(i64, i64)])>> {
        self.add_up(deadline)?;
        let parents = (0..).map(|place: BucketOrdinal| place >> self.bits);
        Ok(parents.zip(self.partitions.iter().map(|partition| &partition.counts[..])))
    }

    pub fn size_bytes(&self) -> usize {
        self.waiting_rows * size_of::<i64>() + self.groups * size_of::<(i64, i64)>()
    }
}

#[inline]
fn place(bits: u32, parent: BucketOrdinal, key: i64) -> usize {
    let hash = (key as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (parent as usize) << bits | (hash >> (64 - bits)) as usize
}
