//! Turns a field's values into integer keys, and integer keys into ordered keys.
//!
//! Across leaves, a group is identified by its [`OrderedKey`], which is too expensive to build for
//! each row. Within a leaf, a 64-bit key is enough, and it means the same in every part:
//!
//! | value | key |
//! |---|---|
//! | a keyword | its [global ordinal](crate::cache::GlobalOrdinals) |
//! | a number | itself |
//! | a step of numbers | its number `n`, as an integer |
//! | a step of dates, a number too large for a key, or NULL | its place in a [`NumberDictionary`] |

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::hash::Hash;
use std::hint::black_box;
use std::ops::RangeInclusive;

use foldhash::HashMap;
use snapdex_query::{AggregationKind, ExactSteps, HistogramInterval, Nulls, Scalar, ValuesSource};
use snapdex_schema::{FieldType, Result, Value};
use snapdex_segment::{Doc, Ordinal, count_where, double_to_number, number_to_double};

use super::column_readers::{BlockNumericValues, NumberColumnReader};
use super::date_rounding::DateRounding;
use super::part_scan::{AggregationContext, PartScanInfo};
use super::row_block::{BucketOrdinal, RowBlock, RowSelection, expand_runs, map_into};
use super::saved_state::{CollectorStateReader, CollectorStateWriter};
use crate::aggregation_shape::{GroupKeyField, key_fields};
use crate::cache::{CacheKey, GlobalOrdinalsHandle, NULL_ORDINAL, first_batch};
use crate::deadline::Deadline;
use crate::histogram_steps::{key_of, step_of};
use crate::messages::malformed;
use crate::ordered_key::{DecodedValue, OrderedKey, number_of, number_of_double};

/// The key of a value that is in no group.
pub(super) const NO_KEY: i64 = i64::MIN;
/// Keys from this one up are the numbers themselves. Those below are places in the dictionary.
pub(super) const FIRST_PLAIN_KEY: i64 = i64::MIN + (1 << 32);
/// Adding this to a whole double that is smaller than a third of it leaves the integer in the low
/// bits.
const ROUNDER: f64 = (3u64 << 51) as f64;
/// Stands for NULL among numbers. No column can hold it.
const NULL_NUMBER: i128 = i128::MIN;

/// Where one value of a group's ordered key comes from.
pub(super) struct GroupKeySource<'a> {
    pub values: &'a ValuesSource,
    pub descending: bool,
    /// Where rows with no value go, if they have a group of their own.
    pub nulls: Option<Nulls>,
    pub keys: KeyEncoder<'a>,
}

pub(super) enum KeyEncoder<'a> {
    Terms(TermKeyEncoder),
    Numbers(Box<NumberKeyEncoder<'a>>),
}

pub(super) struct TermKeyEncoder {
    ordinals: GlobalOrdinalsHandle,
    /// The key of a row with no value.
    missing: u32,
    buffer: Vec<u32>,
}

pub(super) struct NumberKeyEncoder<'a> {
    steps: Option<&'a HistogramInterval>,
    /// Whether a step's ordered key holds the start of the step, as in a `composite`, instead of
    /// its number.
    uses_step_start: bool,
    dates: Option<DateRounding<'a>>,
    dictionary: NumberDictionary,
}

/// The buffers of [`NumberKeyEncoder::read`].
#[derive(Default)]
pub(super) struct NumberKeyBuffers {
    numbers: NumberColumnReader,
    with_keys: RowSelection,
}

/// Gives small keys to numbers that cannot serve as their own keys, or that would make the keys
/// needlessly sparse.
#[derive(Default)]
struct NumberDictionary {
    numbers: Vec<i128>,
    keys: HashMap<i128, i64>,
    /// Whether a number that is not in it gets [`NO_KEY`], which a closed table has no group for.
    is_closed: bool,
}

impl<'a> GroupKeySource<'a> {
    /// The sources of an aggregation's ordered keys, of which there is at least one.
    pub fn all(kind: &'a AggregationKind, context: AggregationContext) -> Result<Vec<Self>> {
        let source = |GroupKeyField { values, steps, uses_step_start, descending, nulls }| {
            let keys = KeyEncoder::new(values, steps, uses_step_start, context);
            GroupKeySource { values, descending, nulls, keys }
        };
        let sources: Vec<_> = key_fields(kind).into_iter().map(source).collect();
        if sources.is_empty() { Err(malformed()) } else { Ok(sources) }
    }

    /// Whether a row with no value is in a group.
    pub fn keeps_nulls(&self) -> bool {
        self.values.missing.is_some() || self.nulls.is_some()
    }

    /// The number that stands in for NULL, if a row with no value is in a group.
    pub fn missing_number(&self) -> Option<i128> {
        self.values.missing.as_ref().map(number_of).or(self.nulls.map(|_| NULL_NUMBER))
    }

    /// How many keys a doc has.
    pub fn value_count(&self, doc: Doc, scan: &PartScanInfo) -> Result<usize> {
        let field = self.values.field;
        let without_value = usize::from(self.keeps_nulls());
        Ok(match &self.keys {
            KeyEncoder::Terms(_) => {
                without_value.max(scan.reader.lengths(field).get(doc)? as usize)
            }
            KeyEncoder::Numbers(keys) => {
                let mut numbers = Vec::from_iter(scan.reader.numbers(field).get(doc)?);
                scan.reader.number_lists(field).map(|it| it.read(doc, &mut numbers)).transpose()?;
                let key = |&number: &i128| {
                    keys.steps.map_or(Some(number), |it| Some(key_of(it, step_of(it, number)?)))
                };
                let keys: BTreeSet<_> = numbers.iter().filter_map(key).collect();
                if numbers.is_empty() { without_value } else { keys.len() }
            }
        })
    }

    pub fn is_of_terms(&self) -> bool {
        matches!(self.keys, KeyEncoder::Terms(_))
    }

    /// Replaces `keys` with those of some ordinals of the part that is being scanned.
    pub fn encode_terms(
        &mut self,
        ordinals: &[Ordinal],
        keys: &mut Vec<i64>,
        scan: &PartScanInfo,
    ) -> Result<()> {
        let KeyEncoder::Terms(TermKeyEncoder { ordinals: globals, missing, buffer }) =
            &mut self.keys
        else {
            unreachable!("only a keyword has ordinals");
        };
        let terms = || scan.reader.terms(self.values.field);
        globals.translate(scan.view.part(), terms, ordinals, buffer, scan.context.deadline)?;
        let missing = *missing;
        map_into(buffer, keys, move |it| if it == NULL_ORDINAL { missing } else { it }.into());
        Ok(())
    }

    /// The key of one value of an ordered key.
    pub fn key_of(&mut self, value: &DecodedValue) -> Result<i64> {
        match (&mut self.keys, value) {
            (KeyEncoder::Terms(_), DecodedValue::Null) => Ok(NULL_ORDINAL.into()),
            (KeyEncoder::Terms(keys), DecodedValue::Text(text)) => {
                Ok(keys.ordinals.intern(text).into())
            }
            (KeyEncoder::Numbers(keys), DecodedValue::Null) => Ok(keys.key_of(NULL_NUMBER)),
            (KeyEncoder::Numbers(keys), &DecodedValue::Number(number)) => Ok(keys.key_of(number)),
            (KeyEncoder::Terms(_), DecodedValue::Number(_))
            | (KeyEncoder::Numbers(_), DecodedValue::Text(_)) => Err(malformed()),
        }
    }

    /// From now on, only the values that [`key_of`](Self::key_of) has been given need keys.
    pub fn close(&mut self) {
        if let KeyEncoder::Numbers(keys) = &mut self.keys {
            keys.dictionary.is_closed = true;
        }
    }

    /// Appends each key's value to `ordered_key`, and calls `finish` after each.
    pub fn write_ordered_keys(
        &self,
        mut keys: &[i64],
        ordered_key: &mut OrderedKey,
        deadline: &Deadline,
        mut finish: impl FnMut(&mut OrderedKey),
    ) -> Result<()> {
        match &self.keys {
            KeyEncoder::Terms(terms) => {
                while !keys.is_empty() {
                    // Texts are seldom in the CPU cache. Loops of their own let the misses overlap.
                    let all = terms.ordinals.texts();
                    let texts = keys.iter().map(|&key| all.get(key as u32));
                    let (len, size_bytes) = first_batch(texts.clone());
                    let texts: Vec<_> = texts.take(len).collect();
                    black_box(texts.iter().fold(0, |bits, text| bits | text.first().unwrap_or(&0)));
                    for (&key, text) in keys.iter().zip(texts) {
                        match self.nulls {
                            Some(nulls) if key == i64::from(NULL_ORDINAL) => {
                                ordered_key.push_null(nulls)
                            }
                            _ => ordered_key.push_text(text, self.descending),
                        }
                        finish(ordered_key);
                    }
                    drop(all);
                    deadline.spend_bytes(size_bytes)?;
                    keys = &keys[len..];
                }
            }
            KeyEncoder::Numbers(numbers) => {
                for &key in keys {
                    match (self.nulls, numbers.number_of(key)) {
                        (Some(nulls), NULL_NUMBER) => ordered_key.push_null(nulls),
                        (_, number) => ordered_key.push_number(number, self.descending),
                    }
                    finish(ordered_key);
                }
            }
        }
        Ok(())
    }

    /// Keeps the `wanted` groups whose ordered keys come first, and puts the greatest of those
    /// last. It builds no ordered keys. The source must not have a group for NULL.
    pub fn keep_first(&self, groups: &mut Vec<BucketOrdinal>, keys: &[i64], wanted: usize) {
        let Some(last) = wanted.min(groups.len()).checked_sub(1) else { return groups.clear() };
        let turn = |order: Ordering| if self.descending { order.reverse() } else { order };
        let key = |group: &BucketOrdinal| keys[*group as usize];
        match &self.keys {
            KeyEncoder::Terms(terms) => {
                let texts = terms.ordinals.texts();
                let text = |group| texts.get(key(&group) as u32);
                let head = |&group| (texts.head(key(&group) as u32), group);
                let mut heads: Vec<_> = groups.iter().map(head).collect();
                heads.select_nth_unstable_by(last, |a, b| {
                    turn(a.0.cmp(&b.0).then_with(|| text(a.1).cmp(text(b.1))))
                });
                groups.iter_mut().zip(heads).for_each(|(group, head)| *group = head.1);
            }
            KeyEncoder::Numbers(numbers) => {
                let number = |group: &BucketOrdinal| numbers.number_of(key(group));
                groups.select_nth_unstable_by(last, |a, b| turn(number(a).cmp(&number(b))));
            }
        }
        groups.truncate(wanted);
    }

    /// Forgets the keys that it has given out, as far as that frees memory.
    pub fn clear(&mut self) {
        match &mut self.keys {
            KeyEncoder::Terms(keys) if keys.ordinals.is_private() => {
                *keys = TermKeyEncoder::new(self.values, GlobalOrdinalsHandle::private());
            }
            KeyEncoder::Terms(_) => {}
            KeyEncoder::Numbers(keys) => {
                keys.dictionary = NumberDictionary::default();
                keys.dates.iter_mut().for_each(DateRounding::clear);
            }
        }
    }

    /// The memory that [`clear`](Self::clear) would free, roughly.
    pub fn size_bytes(&self) -> usize {
        match &self.keys {
            KeyEncoder::Terms(keys) if keys.ordinals.is_private() => keys.ordinals.size_bytes(),
            KeyEncoder::Terms(_) => 0,
            KeyEncoder::Numbers(keys) => 4 * size_of_val(&keys.dictionary.numbers[..]),
        }
    }

    pub fn write_cache_key(&self, key: &mut CacheKey) {
        let nulls = self.nulls.map(|nulls| nulls == Nulls::First);
        (self.values.field, &self.values.missing, self.descending, nulls).hash(key);
        match &self.keys {
            KeyEncoder::Terms(keys) => keys.ordinals.serial().hash(key),
            // A time zone cannot be hashed, so its debug text is used.
            KeyEncoder::Numbers(keys) => {
                (keys.uses_step_start, keys.steps.map(|steps| format!("{steps:?}"))).hash(key);
            }
        }
    }

    /// Saves what the keys mean, unless no later search could use them.
    pub fn save(&self, state: &mut CollectorStateWriter) -> Option<()> {
        match &self.keys {
            KeyEncoder::Terms(keys) if keys.ordinals.is_private() => return None,
            KeyEncoder::Terms(_) => {}
            KeyEncoder::Numbers(keys) => state.put(&keys.dictionary.numbers),
        }
        Some(())
    }

    pub fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        if let KeyEncoder::Numbers(keys) = &mut self.keys {
            for number in state.take::<Vec<i128>>()? {
                keys.dictionary.key_of(number);
            }
        }
        Ok(())
    }
}

impl<'a> KeyEncoder<'a> {
    fn new(
        values: &ValuesSource,
        steps: Option<&'a HistogramInterval>,
        uses_step_start: bool,
        context: AggregationContext,
    ) -> Self {
        let field = context.mapping.field(values.field).kind;
        if let FieldType::Keyword = field {
            let largest = context.views.iter().map(|view| view.part()).max_by_key(|it| it.len());
            let terms = largest.map_or(0, |part| part.reader().terms(values.field).len());
            let ordinals = context.cache.global_ordinals(values.field, terms as usize);
            return KeyEncoder::Terms(TermKeyEncoder::new(values, ordinals));
        }
        let dates = if let Some(HistogramInterval::Dates(dates)) = steps {
            Some(DateRounding::new(dates))
        } else {
            None
        };
        let dictionary = NumberDictionary::default();
        KeyEncoder::Numbers(Box::new(NumberKeyEncoder {
            steps,
            uses_step_start,
            dates,
            dictionary,
        }))
    }
}

impl TermKeyEncoder {
    fn new(values: &ValuesSource, ordinals: GlobalOrdinalsHandle) -> Self {
        let missing = match &values.missing {
            Some(Scalar::Text(text)) => ordinals.intern(text),
            _ => NULL_ORDINAL,
        };
        TermKeyEncoder { ordinals, missing, buffer: Vec::new() }
    }
}

impl NumberKeyEncoder<'_> {
    /// Returns the rows that are in some group, and replaces `keys` with their keys. If it also
    /// returns run lengths, `keys` has one key for each run. That happens only for rows with no
    /// `buckets`.
    pub fn read<'b>(
        &mut self,
        values: &ValuesSource,
        missing: Option<i128>,
        reader: &'b mut NumberKeyBuffers,
        block: RowBlock<'b>,
        keys: &mut Vec<i64>,
        scan: &PartScanInfo,
    ) -> Result<(RowBlock<'b>, Option<Vec<u32>>)> {
        let NumberKeyBuffers { numbers, with_keys } = reader;
        if let (Some(dates), None) = (&mut self.dates, missing)
            && !scan.reader.has_lists(values.field)
            && are_all_finite(scan.reader.numbers(values.field).bounds())
        {
            let block = numbers.present(values.field, block, scan)?;
            let key_of = |start: i64| self.dictionary.key_of(start.into());
            let mut lengths = dates.read(values.field, block.docs, keys, key_of, scan)?;
            if let Some(lengths) = lengths.take_if(|_| block.buckets.is_some()) {
                expand_runs(keys, &lengths);
            }
            return Ok((block, lengths));
        }
        let (block, numbers) = numbers.read(values.field, missing, block, scan)?;
        if self.encode(numbers, values.missing.is_none(), keys) && numbers.list_lengths.is_empty() {
            return Ok((block, None));
        }
        drop_repeats(keys, &numbers.list_lengths);
        with_keys.select(keys, |key| key != NO_KEY);
        with_keys.compact(keys);
        Ok((with_keys.rows(block), None))
    }

    /// Replaces `keys` with the keys of some numbers. Returns `true` if it is certain that none is
    /// [`NO_KEY`].
    fn encode(
        &mut self,
        values: &mut BlockNumericValues,
        has_null_group: bool,
        keys: &mut Vec<i64>,
    ) -> bool {
        let BlockNumericValues { narrow, wide, .. } = values;
        let mut are_usual = wide.is_empty();
        match (self.steps, &mut self.dates) {
            (_, Some(dates)) => {
                dates.round(narrow, keys, |it| self.dictionary.key_of(it.into()));
                if count_where(narrow, |date| !Value::is_finite_date(date)) > 0 {
                    are_usual = false;
                    let infinite =
                        keys.iter_mut().zip(&*narrow).filter(|it| !Value::is_finite_date(*it.1));
                    infinite.for_each(|(key, _)| *key = NO_KEY);
                }
            }
            (Some(steps), _) => {
                // Steps that are too large or not finite are rare, and are left for the slow way.
                match *steps {
                    HistogramInterval::Exact(steps) => self.round_exact(narrow, keys, steps),
                    HistogramInterval::Doubles { interval, offset } => {
                        self.round_doubles(narrow, keys, interval, offset)
                    }
                    HistogramInterval::Dates(_) => unreachable!("steps of dates have a rounding"),
                }
                if count_where(keys, |key| key == NO_KEY) > 0 {
                    are_usual = false;
                    for (key, &number) in keys.iter_mut().zip(&*narrow).filter(|it| *it.0 == NO_KEY)
                    {
                        *key = self.round(number.into());
                    }
                }
            }
            _ => {
                std::mem::swap(keys, narrow);
                if count_where(keys, |number| number < FIRST_PLAIN_KEY) > 0 {
                    keys.iter_mut().for_each(|number| *number = self.key_of((*number).into()));
                }
            }
        }
        for &(row, number) in &*wide {
            keys[row] = match has_null_group && number == NULL_NUMBER {
                true => self.key_of(number),
                false => self.round(number),
            };
        }
        are_usual
    }

    /// The key of any of the column's numbers.
    fn round(&mut self, number: i128) -> i64 {
        let Some(steps) = self.steps else { return self.key_of(number) };
        let Some(step) = step_of(steps, number) else { return NO_KEY };
        self.key_of(if self.uses_step_start { key_of(steps, step) } else { step })
    }

    /// Like [`round`](Self::round), for a block of integers or decimals. It gives [`NO_KEY`] where
    /// a number is very large.
    ///
    /// Only doubles can be divided in vector registers. That is exact here: every operand is a whole
    /// number below 2^53, and the quotient of two such numbers never rounds up to a whole one.
    fn round_exact(&self, numbers: &[i64], keys: &mut Vec<i64>, steps: ExactSteps) {
        const MAX_OPERAND: f64 = (1u64 << 49) as f64;
        let uses_step_start = self.uses_step_start;
        let [factor, interval, offset] =
            [steps.units_per_field_unit, steps.interval, steps.offset].map(|it| it as f64);
        let are_small = interval.max(offset.abs()) < MAX_OPERAND;
        map_into(numbers, keys, move |number| {
            let units = number as f64 * factor;
            let step = ((units - offset) / interval).floor();
            let key = integer_of(if uses_step_start { step * interval + offset } else { step });
            if are_small & (units.abs() < MAX_OPERAND) { key } else { NO_KEY }
        });
    }

    /// Like [`round_exact`](Self::round_exact), for doubles.
    fn round_doubles(&self, numbers: &[i64], keys: &mut Vec<i64>, interval: f64, offset: f64) {
        let uses_step_start = self.uses_step_start;
        let key_of = move |value: f64| {
            let step = ((value - offset) / interval).floor();
            let start = step * interval + offset + 0.0;
            let key = if uses_step_start { double_to_number(start) } else { integer_of(step) };
            if start.is_finite() & (step.abs() < ROUNDER / 3.0) { key } else { NO_KEY }
        };
        map_into(numbers, keys, move |it| key_of(number_to_double(it)));
    }

    /// Whether a plain key equals the number in the group's ordered key.
    pub fn keys_equal_values(&self) -> bool {
        self.uses_step_start || !matches!(self.steps, Some(HistogramInterval::Doubles { .. }))
    }

    /// The key of an ordered key's number.
    fn key_of(&mut self, number: i128) -> i64 {
        let plain = i64::try_from(number).ok().filter(|_| self.dates.is_none());
        let plain = match self.keys_equal_values() {
            true => plain.filter(|&key| key >= FIRST_PLAIN_KEY),
            false => {
                plain.map(number_to_double).filter(|it| it.abs() < ROUNDER / 3.0).map(integer_of)
            }
        };
        plain.unwrap_or_else(|| self.dictionary.key_of(number))
    }

    /// The inverse of [`key_of`](Self::key_of).
    #[inline]
    pub fn number_of(&self, key: i64) -> i128 {
        match key {
            FIRST_PLAIN_KEY.. if self.keys_equal_values() => key.into(),
            FIRST_PLAIN_KEY.. => number_of_double(key as f64),
            _ => self.dictionary.numbers[key.abs_diff(NO_KEY + 1) as usize],
        }
    }
}

/// Replaces the repeats among each row's keys by [`NO_KEY`], since a row is in a group only once.
fn drop_repeats(mut keys: &mut [i64], list_lengths: &[u32]) {
    for &length in list_lengths {
        let own = keys.split_off_mut(..length as usize).expect("each number has a key");
        // Where a clock goes back, later dates may be in an earlier step.
        own.sort_unstable();
        own.chunk_by_mut(|a, b| a == b).for_each(|equal| equal[1..].fill(NO_KEY));
    }
}

/// Whether no date within these bounds is infinite.
fn are_all_finite(bounds: RangeInclusive<i128>) -> bool {
    *bounds.start() > Value::DATE_NEG_INFINITY.into() && *bounds.end() < Value::DATE_INFINITY.into()
}

/// A cast would check for overflow, which keeps it from being vectorised.
#[inline(always)]
fn integer_of(whole: f64) -> i64 {
    (whole + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) as i64
}

impl NumberDictionary {
    fn key_of(&mut self, number: i128) -> i64 {
        if self.is_closed {
            return self.keys.get(&number).copied().unwrap_or(NO_KEY);
        }
        *self.keys.entry(number).or_insert_with(|| {
            self.numbers.push(number);
            NO_KEY + self.numbers.len() as i64
        })
    }
}
