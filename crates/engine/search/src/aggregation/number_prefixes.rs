//! Counts numbers by their leading bits, for `percentiles`: see `reduce::percentiles`.
//!
//! A table starts with whole numbers, and drops low bits whenever it has too many entries. It holds
//! only the prefixes that occur, so an outlier costs one entry and no precision.
//!
//! Hashing each number would be most of the work. So numbers wait in a list, and a sample of them shows
//! where most of them lie. Those are counted in an array first.

use std::hash::Hash;

use foldhash::HashMap;
use snapdex_query::ValuesSource;
use snapdex_schema::Result;

use super::collector::{AggregationCollector, CollectorPlanner, ReplyBuilder, ReplyIndex};
use super::column_readers::{NumberColumnReader, pieces};
use super::part_scan::PartScanInfo;
use super::row_block::{RowBlock, RowSelection};
use super::saved_state::{CollectorStateReader, CollectorStateWriter};
use crate::cache::CacheKey;
use crate::messages::{AggregationReply, AggregationRequest, malformed};
use crate::ordered_key::number_of;
use crate::prefix_counts::PrefixCounts;

/// The bounds on the entries of one table. Between them, the round's group limit decides.
const MIN_PREFIXES: usize = 8;
const MAX_PREFIXES: usize = 2048;
/// The most numbers that wait, in all tables together.
const MAX_WAITING: usize = 1 << 19;
const SAMPLED_NUMBERS: usize = 64;
/// Longer prefixes than leave this many numbers for each would not save a round.
const NUMBERS_PER_PREFIX: usize = 64;
/// Up to this many tables, a vector pass for each is quicker than a search for each number.
const MAX_TABLES_FOR_PASSES: usize = 16;

/// Answers [`AggregationRequest::CountPrefixes`].
pub(super) struct PrefixCollector<'a> {
    values: &'a ValuesSource,
    max_prefixes: usize,
    /// Where each parent bucket's tables start, and where those of the last one end.
    starts: Vec<usize>,
    /// The least and the greatest number that each table counts.
    bounds: Vec<(i128, i128)>,
    /// The same, for the numbers that fit 64 bits.
    narrow_bounds: Vec<(i64, i64)>,
    tables: Vec<PrefixTable>,
    /// How many numbers are waiting.
    waiting: usize,
    numbers: NumberColumnReader,
    selection: RowSelection,
}

struct PrefixTable {
    slot: ReplyIndex,
    shift: u32,
    counts: HashMap<i128, i64>,
    /// Numbers of the current pass that are not in `counts` yet.
    waiting: Vec<i64>,
}

impl PrefixTable {
    /// Counts the waiting numbers, which are one of about `batches` such lists.
    fn count_waiting(&mut self, batches: usize, sign: i64, max_prefixes: usize) {
        let mut numbers = std::mem::take(&mut self.waiting);
        let wanted = (numbers.len() * batches / NUMBERS_PER_PREFIX).clamp(4, max_prefixes / 2);
        // Whole numbers need no further round, so they are kept if they may all fit.
        let may_be_whole = self.shift == 0 && self.counts.len() + numbers.len() <= max_prefixes;
        if let Some((least, most)) = usual_range(&numbers).filter(|_| !may_be_whole) {
            let needed = u64::BITS - (most.abs_diff(least) / wanted as u64).leading_zeros();
            self.drop_bits(needed.saturating_sub(self.shift));
            let shift = self.shift.min(i64::BITS - 1);
            let first = (least >> shift).saturating_sub(2 * wanted as i64);
            let mut counts = vec![0u32; 8 * wanted];
            numbers.retain(|&number| {
                let place =
                    (number >> shift).checked_sub(first).and_then(|it| usize::try_from(it).ok());
                place.and_then(|place| counts.get_mut(place)).map(|count| *count += 1).is_none()
            });
            for (count, bits) in counts.into_iter().zip(i128::from(first)..).filter(|it| it.0 > 0) {
                self.add(bits << shift, sign * i64::from(count), max_prefixes);
            }
        }
        numbers.into_iter().for_each(|number| self.add(number.into(), sign, max_prefixes));
    }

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
        self.drop_bits(*shifts.select_nth_unstable(entries.len() - wanted - 1).1);
    }

    fn drop_bits(&mut self, shift: u32) {
        if shift > 0 {
            self.shift += shift;
            for (bits, count) in Vec::from_iter(self.counts.drain()) {
                *self.counts.entry(bits >> shift).or_default() += count;
            }
        }
    }

    fn sorted(&self) -> Vec<(i128, i64)> {
        let mut entries: Vec<_> = self.counts.iter().map(|(&bits, &count)| (bits, count)).collect();
        entries.sort_unstable_by_key(|&(bits, _)| bits);
        entries
    }
}

/// A range that has most of some numbers, if they are many and seem to have many different values.
fn usual_range(numbers: &[i64]) -> Option<(i64, i64)> {
    const OUTLIERS: usize = 2;
    let step = Some(numbers.len() / SAMPLED_NUMBERS).filter(|&step| step > 0)?;
    let mut sample: [i64; SAMPLED_NUMBERS] = std::array::from_fn(|at| numbers[at * step]);
    sample.sort_unstable();
    let are_varied = sample.chunk_by(i64::eq).count() > SAMPLED_NUMBERS * 3 / 4;
    are_varied.then_some((sample[OUTLIERS], sample[SAMPLED_NUMBERS - 1 - OUTLIERS]))
}

/// The bounds of the 64-bit numbers within some bounds. If there are none, the least is the greater.
fn narrowed(&(least, greatest): &(i128, i128)) -> (i64, i64) {
    let least = i64::try_from(least.max(i64::MIN.into())).ok();
    least.zip(i64::try_from(greatest.min(i64::MAX.into())).ok()).unwrap_or((1, 0))
}

impl<'a> PrefixCollector<'a> {
    pub fn new(values: &'a ValuesSource, group_limit: usize) -> Self {
        PrefixCollector {
            values,
            max_prefixes: group_limit.clamp(MIN_PREFIXES, MAX_PREFIXES),
            starts: vec![0],
            bounds: Vec::new(),
            narrow_bounds: Vec::new(),
            tables: Vec::new(),
            waiting: 0,
            numbers: NumberColumnReader::default(),
            selection: RowSelection::default(),
        }
    }

    fn count(&mut self, block: RowBlock, scan: &PartScanInfo) -> Result<()> {
        let missing = self.values.missing.as_ref().map(number_of);
        let (block, numbers) = self.numbers.read(self.values.field, missing, block, scan)?;
        let PrefixCollector { starts, bounds, narrow_bounds, tables, waiting, selection, .. } =
            self;
        let table_of = |row: usize, number: i128| {
            let parent = block.bucket(row) as usize;
            let own = &bounds[starts[parent]..starts[parent + 1]];
            let place = own.partition_point(|&(_, greatest)| greatest < number).min(own.len() - 1);
            let (least, greatest) = own[place];
            ((least <= number) & (number <= greatest)).then_some(starts[parent] + place)
        };
        if !numbers.wide.is_empty() {
            for (row, number) in numbers.iter().enumerate() {
                if let Some(table) = table_of(row, number) {
                    tables[table].add(number, scan.sign, self.max_prefixes);
                }
            }
        } else if block.buckets.is_none() && tables.len() <= MAX_TABLES_FOR_PASSES {
            for (table, &(least, greatest)) in tables.iter_mut().zip(&*narrow_bounds) {
                *waiting +=
                    selection.select(&numbers.narrow, move |it| (least <= it) & (it <= greatest));
                selection.for_each(|row| table.waiting.push(numbers.narrow[row]));
            }
        } else {
            for (row, &number) in numbers.narrow.iter().enumerate() {
                let parent = block.bucket(row) as usize;
                let first = starts[parent];
                let own = &narrow_bounds[first..starts[parent + 1]];
                // In the first round every number is in a table, and later hardly any. So a test
                // of each table is well predicted, unlike a search.
                let has_it = |&(least, greatest): &(i64, i64)| {
                    number.wrapping_sub(least) as u64 <= greatest.abs_diff(least)
                        && least <= greatest
                };
                let table = match own.len() <= MAX_TABLES_FOR_PASSES {
                    true => own.iter().position(has_it).map(|place| first + place),
                    false => table_of(row, number.into()),
                };
                if let Some(table) = table {
                    tables[table].waiting.push(number);
                    *waiting += 1;
                }
            }
        }
        scan.context.deadline.spend(block.docs.len())?;
        if self.waiting >= MAX_WAITING { self.count_waiting(scan) } else { Ok(()) }
    }

    fn count_waiting(&mut self, scan: &PartScanInfo) -> Result<()> {
        let is_full = std::mem::take(&mut self.waiting) >= MAX_WAITING;
        let batches = if is_full { (scan.pass_rows as usize).div_ceil(MAX_WAITING) } else { 1 };
        for table in self.tables.iter_mut().filter(|table| !table.waiting.is_empty()) {
            scan.context.deadline.spend(table.waiting.len())?;
            table.count_waiting(batches, scan.sign, self.max_prefixes);
        }
        Ok(())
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
        self.narrow_bounds.extend(self.bounds[self.narrow_bounds.len()..].iter().map(narrowed));
        let table = || PrefixTable {
            slot: planner.next_reply(),
            shift: 0,
            counts: HashMap::default(),
            waiting: Vec::new(),
        };
        self.tables.resize_with(self.bounds.len(), table);
        Ok(())
    }

    fn collect(&mut self, block: RowBlock, scan: &mut PartScanInfo) -> Result<()> {
        if !scan.reader.has_lists(self.values.field) {
            return self.count(block, scan);
        }
        pieces(self.values.field, block, scan)?
            .into_iter()
            .try_for_each(|(piece, _)| self.count(piece, scan))
    }

    fn end_part(&mut self, scan: &mut PartScanInfo) -> Result<()> {
        if scan.is_last_part { self.count_waiting(scan) } else { Ok(()) }
    }

    fn reply(&mut self, replies: &mut ReplyBuilder) -> Result<()> {
        for table in self.tables.drain(..) {
            assert!(table.waiting.is_empty(), "numbers are counted by the end of their pass");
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
