//! One sort key in one part, as a column of order-preserving integers.
//!
//! Each doc has an `i64` *key*, and a lower key sorts first, whatever the direction that was asked
//! for. Keys are comparable only within one part.
//!
//! | sorted by | key |
//! |---|---|
//! | a number, a score or an integer primary key | the number |
//! | a keyword in a segment | its ordinal |
//! | a keyword in the tail, or a text primary key | its first bytes (an abbreviated key) |
//! | NULL | `i64::MIN` or `i64::MAX`, which no value gets |
//!
//! A few keys stand for several values: those of long texts, and of numbers at or beyond the ends
//! of `i64`. Docs that tie on such an [inexact](SortColumn::is_exact) key are compared by value.

use std::cmp::Ordering;
use std::ops::RangeInclusive;

use snapdex_query::{Nulls, Query, SortBy, SortKey, SortMode};
use snapdex_schema::{FieldId, FieldType, Result};
use snapdex_segment::{
    Doc, KeyColumn, KeyRef, KeywordColumn, NumericColumn, Ordinal, TermDictionary, ZoneMap,
    abbreviate, is_whole_text, number_to_double, vectorised,
};

use super::distances::Distances;
use super::lazy_scores::LazyScores;
use super::nested_sort::ChildValues;
use super::sort_key_encoding::{
    GREATEST_VALUE_KEY, LEAST_VALUE_KEY, NEGATIVE_ZERO, SortKeyEncoding, saturate,
};
use super::sort_mode::ReducedNumbers;
use super::sort_value::SortValue;
use super::sorted_postings::{PostingLists, SortedPostingLists};
use crate::column_encoding::numbers_in;
use crate::deadline::Deadline;
use crate::doc_numbers::DocNumbers;
use crate::matching::{Filter, QueryCompiler};

/// The arrays of a block of docs are copied out together only if they have at most this many
/// elements.
const MAX_ELEMENTS_AT_ONCE: usize = 1 << 16;

/// Whether entries are docs, zones or coarse zones.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum TopKGranularity {
    Docs,
    Zones,
    CoarseZones,
}

pub(super) struct SortColumn<'a> {
    sort_key: &'a SortKey,
    source: SortValueSource<'a>,
    zone_map: Option<ZoneMap<'a>>,
    /// What a doc without a value is sorted by, and its key.
    missing: SortValue<'a>,
    missing_key: i64,
    ordinals: Vec<Ordinal>,
    owners: Vec<u32>,
}

enum SortValueSource<'a> {
    Scores(LazyScores<'a>),
    Numbers {
        numbers: NumericColumn<'a>,
        is_double: bool,
    },
    NumberLists(ReducedNumbers<'a>),
    Distances(Distances<'a>),
    Children(Box<ChildValues<'a>>),
    /// A doc with several keywords is sorted by its largest or by its smallest.
    Keywords {
        keywords: KeywordColumn<'a>,
        terms: TermDictionary<'a>,
        by_largest: bool,
        deadline: &'a Deadline,
    },
    PrimaryKeys(KeyColumn<'a>),
    /// No doc has a value.
    Nothing,
}

impl<'a> SortColumn<'a> {
    /// The column of a field or of the primary key. The score has [another](Self::of_scores).
    pub fn open(sort_key: &'a SortKey, part: QueryCompiler<'a>) -> Result<Option<Self>> {
        let reader = part.reader;
        let mut missing = SortValue::Null;
        let (source, zone_map) = match &sort_key.by {
            SortBy::Score => return Ok(None),
            SortBy::Id => (SortValueSource::PrimaryKeys(reader.keys()), reader.keys().zone_map()),
            SortBy::Index(name) => {
                missing = SortValue::Text(name.as_bytes().into());
                (SortValueSource::Nothing, None)
            }
            SortBy::Unmapped => (SortValueSource::Nothing, None),
            SortBy::Distance(sort) => {
                let points = DocNumbers::open(reader, sort.field, part.deadline);
                (SortValueSource::Distances(Distances { sort, points }), None)
            }
            SortBy::Nested(sort) => {
                missing = SortValue::of_scalar(sort.values.missing.as_ref());
                (SortValueSource::Children(Box::new(ChildValues::new(sort, part))), None)
            }
            SortBy::Field { values, mode } => {
                missing = SortValue::of_scalar(values.missing.as_ref());
                let kind = part.mapping.field(values.field).kind;
                if let Some(lists) = reader.number_lists(values.field) {
                    let is_double = kind.is_double();
                    let lists =
                        ReducedNumbers { lists, mode: *mode, is_double, deadline: part.deadline };
                    (SortValueSource::NumberLists(lists), None)
                } else if let FieldType::Keyword = kind {
                    let source = SortValueSource::Keywords {
                        keywords: reader.keywords(values.field),
                        terms: reader.terms(values.field),
                        by_largest: *mode == SortMode::Max,
                        deadline: part.deadline,
                    };
                    (source, reader.ordinal_zone_map(values.field))
                } else {
                    let numbers = reader.numbers(values.field);
                    let is_double = kind.is_double();
                    (SortValueSource::Numbers { numbers, is_double }, Some(numbers.zone_map()))
                }
            }
        };
        SortColumn::new(sort_key, source, zone_map, missing).map(Some)
    }

    pub fn of_scores(sort_key: &'a SortKey, scores: LazyScores<'a>) -> Result<Self> {
        SortColumn::new(sort_key, SortValueSource::Scores(scores), None, SortValue::Null)
    }

    fn new(
        sort_key: &'a SortKey,
        source: SortValueSource<'a>,
        zone_map: Option<ZoneMap<'a>>,
        missing: SortValue<'a>,
    ) -> Result<Self> {
        let mut column = SortColumn {
            sort_key,
            source,
            zone_map,
            missing,
            missing_key: 0,
            ordinals: Vec::new(),
            owners: Vec::new(),
        };
        column.missing_key = column.key_of(&column.missing)?;
        Ok(column)
    }

    /// Whether the keys are scores, which can be read only for ascending docs.
    pub fn is_score(&self) -> bool {
        matches!(self.source, SortValueSource::Scores(_))
    }

    pub fn is_primary_key(&self) -> bool {
        matches!(self.source, SortValueSource::PrimaryKeys(_))
    }

    pub fn has_zone_map(&self) -> bool {
        self.zone_map.is_some()
    }

    pub fn has_coarse_zones(&self) -> bool {
        self.zone_map.is_some_and(|zones| zones.coarse().is_some())
    }

    /// Like [`keys`](Self::keys), except that a key beyond `last` may be replaced by a later one.
    pub fn keys_up_to(
        &mut self,
        docs: &[Doc],
        last: Option<i64>,
        keys: &mut Vec<i64>,
    ) -> Result<()> {
        if let (SortValueSource::Distances(distances), Some(last)) = (&self.source, last)
            && !self.sort_key.descending
        {
            return distances.read(docs, number_to_double(last), keys);
        }
        self.keys(docs, keys)
    }

    /// Replaces `keys` with those of `docs`.
    pub fn keys(&mut self, docs: &[Doc], keys: &mut Vec<i64>) -> Result<()> {
        let encoding = self.encoding();
        let missing_key = self.missing_key;
        match &mut self.source {
            SortValueSource::Scores(scores) => {
                keys.clear();
                keys.extend(scores.of(docs)?.iter().map(|&score| encoding.key_of_score(score)));
            }
            SortValueSource::Nothing => {
                keys.clear();
                keys.resize(docs.len(), missing_key);
            }
            SortValueSource::PrimaryKeys(primary_keys) => {
                primary_keys.gather_sort_keys(docs, keys)?;
                encoding.apply(keys);
            }
            SortValueSource::Numbers { numbers, .. } => {
                if numbers.is_narrow() {
                    numbers.gather(docs, keys)?;
                } else {
                    keys.clear();
                    for &doc in docs {
                        keys.push(numbers.get(doc)?.map_or(0, saturate));
                    }
                }
                encoding.apply(keys);
                if !numbers.is_full() {
                    for (key, &doc) in keys.iter_mut().zip(docs) {
                        *key = if numbers.has(doc)? { *key } else { missing_key };
                    }
                }
            }
            SortValueSource::Distances(distances) => {
                distances.read(docs, f64::INFINITY, keys)?;
                encoding.apply(keys);
            }
            SortValueSource::Children(values) if values.are_texts() => {
                let key =
                    |text: Option<_>| text.map_or(missing_key, |it| encoding.key(abbreviate(it)));
                *keys = values.texts(docs)?.into_iter().map(key).collect();
            }
            SortValueSource::Children(values) => {
                let key =
                    |number: Option<_>| number.map_or(missing_key, |it| encoding.key(saturate(it)));
                *keys = values.numbers(docs)?.into_iter().map(key).collect();
            }
            SortValueSource::NumberLists(lists) => {
                keys.clear();
                let mut buffer = Vec::new();
                for &doc in docs {
                    let number = lists.get(doc, &mut buffer)?;
                    keys.push(number.map_or(missing_key, |it| encoding.key(saturate(it))));
                }
            }
            SortValueSource::Keywords { keywords, terms, by_largest, deadline } => {
                let lengths = keywords.array_lengths(docs)?;
                let elements: usize = lengths.iter().flatten().map(|&len| len as usize).sum();
                if keywords.is_array() && terms.is_sorted() && elements <= MAX_ELEMENTS_AT_ONCE {
                    deadline.spend(elements)?;
                    keywords.gather_all(docs, &mut self.ordinals, Some(&mut self.owners))?;
                    // NULL is the greatest ordinal, and stays so when the others are reversed.
                    let rank = |it: u32| if *by_largest { !it.wrapping_add(1) } else { it };
                    let mut chosen = vec![Ordinal::NULL; docs.len()];
                    for (ordinal, &owner) in self.ordinals.iter().zip(&self.owners) {
                        let chosen = &mut chosen[owner as usize].0;
                        *chosen = rank(ordinal.0).min(*chosen);
                    }
                    chosen.iter_mut().for_each(|it| it.0 = rank(it.0));
                    self.ordinals = chosen;
                } else if let Some(lengths) = lengths {
                    self.ordinals.clear();
                    for (&doc, len) in docs.iter().zip(lengths) {
                        deadline.spend(len as usize)?;
                        self.ordinals.push(choose(keywords, terms, *by_largest, doc)?);
                    }
                } else {
                    keywords.gather(docs, &mut self.ordinals)?;
                }
                keys.resize(docs.len(), 0);
                let pairs = keys.iter_mut().zip(&self.ordinals);
                if terms.is_sorted() {
                    vectorised(
                        #[inline(always)]
                        || {
                            for (key, &ordinal) in pairs {
                                let own = encoding.key(ordinal.0.into());
                                *key = if ordinal == Ordinal::NULL { missing_key } else { own };
                            }
                        },
                    );
                } else {
                    for (key, &ordinal) in pairs {
                        *key = match ordinal {
                            Ordinal::NULL => missing_key,
                            _ => encoding.key(terms.with_bytes(ordinal, abbreviate)?),
                        };
                    }
                }
            }
        }
        Ok(())
    }

    /// Replaces `keys` with a lower bound for each zone on those of its keys that are at least
    /// `floor`. The bound is `i64::MAX` for a zone that has none.
    pub fn zone_keys(
        &self,
        zones: &[u32],
        granularity: TopKGranularity,
        floor: i64,
        keys: &mut Vec<i64>,
    ) -> Result<()> {
        let level = |map: ZoneMap<'a>| {
            if granularity == TopKGranularity::Zones { Some(map) } else { map.coarse() }
        };
        let Some(zone_map) = self.zone_map.and_then(level) else {
            keys.clear();
            keys.resize(zones.len(), floor);
            return Ok(());
        };
        let gather = |is_greatest, keys: &mut Vec<i64>| -> Result<()> {
            match is_greatest {
                true => zone_map.gather_greatest(zones, keys),
                false => zone_map.gather_least(zones, keys),
            }?;
            self.encoding().apply(keys);
            Ok(())
        };
        gather(self.sort_key.descending, keys)?;
        if floor > i64::MIN {
            let mut lasts = Vec::new();
            gather(!self.sort_key.descending, &mut lasts)?;
            for (key, last) in keys.iter_mut().zip(lasts) {
                *key = if last < floor { i64::MAX } else { floor.max(*key) };
            }
        }
        // The zone map does not say which zones have the NULLs, so any of them may.
        if zone_map.has_nulls() && self.missing_key >= floor {
            keys.iter_mut().for_each(|key| *key = self.missing_key.min(*key));
        }
        Ok(())
    }

    /// The column's terms or bands, if it has them and they are in order.
    pub fn sorted_lists<'p>(&self, part: QueryCompiler<'p>) -> Option<SortedPostingLists<'p>> {
        let SortBy::Field { values, .. } = &self.sort_key.by else { return None };
        let lists = match &self.source {
            SortValueSource::Keywords { terms, .. } if terms.is_sorted() => {
                PostingLists::Terms(part.reader.terms(values.field))
            }
            // A column without a sketch is clustered, and so its zone map serves better.
            SortValueSource::Numbers { .. } => PostingLists::Bands(
                part.reader.bands(values.field).filter(|it| it.sketch().is_some())?,
            ),
            SortValueSource::Keywords { .. }
            | SortValueSource::NumberLists(_)
            | SortValueSource::Children(_)
            | SortValueSource::Distances(_)
            | SortValueSource::Scores(_)
            | SortValueSource::Nothing
            | SortValueSource::PrimaryKeys(_) => return None,
        };
        Some(SortedPostingLists { lists, encoding: self.encoding() })
    }

    /// The lowest key that a match can have, going by the query's ranges on this column.
    pub fn floor_of(&self, query: &Query) -> i64 {
        let (SortBy::Field { values, .. }, SortValueSource::Numbers { .. }) =
            (&self.sort_key.by, &self.source)
        else {
            return i64::MIN;
        };
        let mut floor = i64::MIN;
        each_required_range(query, values.field, &mut |range| {
            let (least, greatest) = numbers_in(range).into_inner();
            let first = if self.sort_key.descending { greatest } else { least };
            floor = floor.max(self.encoding().key(saturate(first)));
        });
        floor
    }

    /// The key of the docs that have no value, unless it is certain that there are none.
    pub fn key_of_nulls(&self) -> Option<i64> {
        self.zone_map.is_none_or(|zones| zones.has_nulls()).then_some(self.missing_key)
    }

    /// A filter that passes at least the docs whose keys are in a range, which may be all docs.
    pub fn filter<'p>(
        &self,
        keys: RangeInclusive<i64>,
        part: QueryCompiler<'p>,
    ) -> Result<Filter<'p>> {
        const MAX_TERMS: i64 = 4096;
        let SortBy::Field { values, .. } = &self.sort_key.by else { return Ok(Filter::All) };
        if self.zone_map.is_none_or(|zones| zones.has_nulls() && keys.contains(&self.missing_key)) {
            return Ok(Filter::All);
        }
        let SortKeyEncoding { inversion, shift, is_double } = self.encoding();
        let mut ends = [keys.start() ^ inversion, keys.end() ^ inversion];
        ends.sort_unstable();
        let [least, greatest] = ends;
        if let SortValueSource::Keywords { terms, .. } = &self.source {
            let first = (least >> shift).max(0);
            let last = (greatest >> shift).min(i64::from(terms.len()) - 1);
            return match last - first < MAX_TERMS {
                true => part
                    .ordinals(values.field, (first..=last).map(|it| Ordinal(it as u32)).collect()),
                false => Ok(Filter::All),
            };
        }
        // The keys at the ends stand for all the numbers beyond them, and that of 0 for −0 too.
        let least = if is_double && least == 0 { NEGATIVE_ZERO } else { least };
        let least = if least <= LEAST_VALUE_KEY { i128::MIN } else { least.into() };
        let greatest = if greatest >= GREATEST_VALUE_KEY { i128::MAX } else { greatest.into() };
        Ok(part.numbers(values.field, vec![least..=greatest]))
    }

    /// Whether a doc may have the key `i64::MAX`.
    pub fn may_have_max_key(&self) -> bool {
        self.key_of_nulls() == Some(i64::MAX)
    }

    /// The key that a doc with this value would have. No doc of the part needs to have the value.
    pub fn key_of(&self, value: &SortValue) -> Result<i64> {
        let encoding = self.encoding();
        Ok(match (value, &self.source) {
            (SortValue::Null, _) if self.sort_key.nulls == Nulls::First => i64::MIN,
            (SortValue::Null, _) => i64::MAX,
            (&SortValue::Number(number), _) => encoding.key(saturate(number)),
            (SortValue::Text(text), SortValueSource::PrimaryKeys(keys)) => {
                encoding.key(keys.sort_key(KeyRef::Text(text)))
            }
            (SortValue::Text(text), SortValueSource::Keywords { terms, .. })
                if terms.is_sorted() =>
            {
                let next = terms.count_before(text)?.unwrap_or_default();
                let next_key = encoding.key(next.into());
                if next < terms.len() && terms.bytes(Ordinal(next))? == &text[..] {
                    return Ok(next_key);
                }
                // The text lies in the gap before the next term. So may the `missing` value, which
                // then takes the middle one of the gap's three keys.
                let steps_before = 2 - value.cmp(&self.missing) as i64;
                next_key + if self.sort_key.descending { steps_before } else { -steps_before }
            }
            (SortValue::Text(text), _) => encoding.key(abbreviate(text)),
        })
    }

    /// Whether all docs with this key have the same value.
    pub fn is_exact(&self, key: i64) -> bool {
        let is_abbreviated = match &self.source {
            SortValueSource::Keywords { terms, .. } => !terms.is_sorted(),
            SortValueSource::PrimaryKeys(keys) => keys.are_texts(),
            SortValueSource::Children(values) => values.are_texts(),
            SortValueSource::Nothing => matches!(self.missing, SortValue::Text(_)),
            SortValueSource::Scores(_)
            | SortValueSource::Numbers { .. }
            | SortValueSource::NumberLists(_)
            | SortValueSource::Distances(_) => false,
        };
        match key {
            i64::MIN | i64::MAX => true,
            LEAST_VALUE_KEY | GREATEST_VALUE_KEY => false,
            _ => !is_abbreviated || is_whole_text(key ^ self.encoding().inversion),
        }
    }

    /// The doc's value. Scores are not read one at a time, so they must not be asked for here.
    pub fn value(&self, doc: Doc) -> Result<SortValue<'a>> {
        let value = match &self.source {
            SortValueSource::Scores(_) => unreachable!("the key of a score is always exact"),
            SortValueSource::Numbers { numbers, is_double } => numbers.get(doc)?.map(|number| {
                SortValue::Number(if *is_double && number == NEGATIVE_ZERO.into() {
                    0
                } else {
                    number
                })
            }),
            SortValueSource::Distances(distances) => {
                let mut numbers = Vec::new();
                distances.read(&[doc], f64::INFINITY, &mut numbers)?;
                Some(SortValue::Number(numbers[0].into()))
            }
            SortValueSource::NumberLists(lists) => {
                lists.get(doc, &mut Vec::new())?.map(SortValue::Number)
            }
            SortValueSource::Keywords { keywords, terms, by_largest, .. } => {
                let ordinal = choose(keywords, terms, *by_largest, doc)?;
                let text = (ordinal != Ordinal::NULL).then(|| terms.bytes(ordinal)).transpose()?;
                text.map(|text| SortValue::Text(text.into()))
            }
            SortValueSource::Children(values) if values.are_texts() => {
                values.texts(&[doc])?[0].map(|text| SortValue::Text(text.into()))
            }
            SortValueSource::Children(values) => values.numbers(&[doc])?[0].map(SortValue::Number),
            SortValueSource::Nothing => None,
            SortValueSource::PrimaryKeys(keys) => Some(match keys.get(doc)? {
                KeyRef::Int(key) => SortValue::Number(key.into()),
                KeyRef::Text(key) => SortValue::Text(key.into()),
            }),
        };
        Ok(value.unwrap_or_else(|| self.missing.clone()))
    }

    /// The order of two values that have the same inexact key, so that neither is NULL.
    pub fn compare(&self, a: &SortValue, b: &SortValue) -> Ordering {
        if self.sort_key.descending { b.cmp(a) } else { a.cmp(b) }
    }

    pub fn key_of_score(&self, score: f32) -> i64 {
        self.encoding().key_of_score(score)
    }

    pub fn score_of_key(&self, key: i64) -> f32 {
        number_to_double(key ^ self.encoding().inversion) as f32
    }

    fn encoding(&self) -> SortKeyEncoding {
        let has_ordinals =
            matches!(&self.source, SortValueSource::Keywords { terms, .. } if terms.is_sorted());
        SortKeyEncoding {
            inversion: -i64::from(self.sort_key.descending),
            shift: if has_ordinals { 2 } else { 0 },
            is_double: matches!(self.source, SortValueSource::Numbers { is_double: true, .. }),
        }
    }
}

/// Visits the ranges on a field that every match of a query is in.
fn each_required_range(query: &Query, of: FieldId, each: &mut impl FnMut(&snapdex_query::Range)) {
    if let Query::Range { field, range } = query
        && *field == of
    {
        each(range);
    } else if let Query::Constant { filter, .. } = query {
        each_required_range(filter, of, each);
    } else if let Query::Bool(bool) = query {
        bool.must.iter().chain(&bool.filter).for_each(|it| each_required_range(it, of, each));
    }
}

/// The keyword that a doc is sorted by, or [`Ordinal::NULL`] if it has none.
#[inline]
fn choose(
    keywords: &KeywordColumn,
    terms: &TermDictionary,
    by_largest: bool,
    doc: Doc,
) -> Result<Ordinal> {
    let mut chosen = Ordinal::NULL;
    keywords.each(doc, |ordinal| {
        let is_larger = || match terms.is_sorted() {
            true => Ok(ordinal > chosen),
            false => Ok(terms.bytes(ordinal)? > terms.bytes(chosen)?),
        };
        if chosen == Ordinal::NULL || is_larger()? == by_largest {
            chosen = ordinal;
        }
        Ok(())
    })?;
    Ok(chosen)
}
