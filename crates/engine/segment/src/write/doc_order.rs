//! Decides which docs go into a new segment, and in what order.
//!
//! A segment's docs are in order already, a tail's are sorted, and then a k-way merge combines
//! them. Comparing two docs reads several columns, so each doc first gets a *prefix*: one number
//! that sorts as the doc does, except for ties.

use std::cell::Cell;
use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use snapdex_schema::{FieldType, IndexSort, Mapping};

use super::term_merger::TermMerger;
use crate::column::{KeyColumn, KeyRef, KeywordColumn, NumericColumn};
use crate::error::ReadError;
use crate::ids::Doc;
use crate::reader::PartReader;
use crate::terms::{Posting, TermDictionary};

/// Where each doc of a [`write`](crate::write())'s inputs went.
#[derive(Debug)]
pub struct DocMap(pub(super) Vec<Vec<Doc>>);

pub(super) const DROPPED: Doc = Doc(u32::MAX);

/// The kept docs by the mapping's sort, then by key, and then as the inputs have them.
pub(super) struct DocOrder {
    pub docs: usize,
    pub map: DocMap,
    /// For each input that is not sorted already, its kept docs in the new order.
    pub sorted: Vec<Option<Vec<Doc>>>,
}

impl DocMap {
    /// The new index of a doc of the `input`-th part, if it was kept.
    #[inline]
    pub fn get(&self, input: usize, doc: Doc) -> Option<Doc> {
        self.0.get(input)?.get(doc.index()).copied().filter(|&doc| doc != DROPPED)
    }

    /// Whether any doc of an input was kept.
    pub(super) fn takes_from(&self, input: usize) -> bool {
        self.0[input].iter().any(|&doc| doc != DROPPED)
    }

    /// Renumbers the postings from `start` on, and leaves out those of docs that were not kept.
    /// No branch depends on a lookup, so their cache misses overlap.
    pub(super) fn renumber(&self, input: usize, postings: &mut Vec<Posting>, start: usize) {
        let places = &self.0[input];
        let mut kept = start;
        for at in start..postings.len() {
            let mut posting = postings[at];
            posting.doc = places.get(posting.doc.index()).copied().unwrap_or(DROPPED);
            postings[kept] = posting;
            kept += usize::from(posting.doc != DROPPED);
        }
        postings.truncate(kept);
    }
}

impl DocOrder {
    pub fn new<'a>(
        mapping: &Mapping,
        inputs: &'a [PartReader<'a>],
        keep: impl Fn(usize, Doc) -> bool,
    ) -> Result<Self, ReadError> {
        let ranking = &IndexSortComparator {
            sorts: mapping
                .sort
                .iter()
                .map(|&sort| SortField::new(mapping, inputs, sort))
                .collect::<Result<_, _>>()?,
            ties: Cell::new(Ok(())),
            keys: inputs.iter().map(PartReader::keys).collect(),
        };
        let keep = &keep;
        let kept =
            |input: usize| (0..inputs[input].len()).map(Doc).filter(move |&it| keep(input, it));
        let sort = |input: usize| {
            let mut docs: Vec<_> =
                kept(input).map(|doc| ranking.of(input, doc)).collect::<Result<_, _>>()?;
            docs.sort_unstable();
            Ok(docs.into_iter().map(|ranked| ranked.doc).collect::<Vec<_>>())
        };
        let sorted: Vec<_> = (0..inputs.len())
            .map(|input| (!inputs[input].is_sorted()).then(|| sort(input)).transpose())
            .collect::<Result<_, ReadError>>()?;

        let mut queues: Vec<_> = (0..inputs.len()).map(|input| (kept(input), 0)).collect();
        let mut next = |input: usize| {
            let (unsorted, taken) = &mut queues[input];
            *taken += 1;
            let doc = match &sorted[input] {
                Some(sorted) => sorted.get(*taken - 1).copied(),
                None => unsorted.next(),
            };
            doc.map(|doc| ranking.of(input, doc).map(Reverse))
        };
        let mut map: Vec<_> = inputs.iter().map(|it| vec![DROPPED; it.len() as usize]).collect();
        let mut heads =
            (0..inputs.len()).filter_map(&mut next).collect::<Result<BinaryHeap<_>, _>>()?;
        let mut docs = 0;
        while let Some(mut head) = heads.peek_mut() {
            let SortableDoc { input, doc, .. } = head.0;
            map[input as usize][doc.index()] = Doc(docs as u32);
            docs += 1;
            match next(input as usize) {
                Some(next) => *head = next?,
                None => drop(PeekMut::pop(head)),
            }
        }
        ranking.ties.get()?;
        assert!(docs < DROPPED.index(), "a segment numbers its docs in 32 bits");
        Ok(DocOrder { docs, map: DocMap(map), sorted })
    }
}

/// What decides the order, in every input.
struct IndexSortComparator<'a> {
    sorts: Vec<SortField<'a>>,
    keys: Vec<KeyColumn<'a>>,
    /// Whether every tie could be broken. A comparison has no way to return an error.
    ties: Cell<Result<(), ReadError>>,
}

/// A doc of one of the inputs, which orders as the new segment does.
#[derive(Clone, Copy)]
struct SortableDoc<'a> {
    prefix: i128,
    input: u32,
    doc: Doc,
    ranking: &'a IndexSortComparator<'a>,
}

impl IndexSortComparator<'_> {
    #[inline]
    fn of(&self, input: usize, doc: Doc) -> Result<SortableDoc<'_>, ReadError> {
        let word = |place: usize| match self.sorts.get(place) {
            Some(sort) => sort.word(input, doc),
            None if place > self.sorts.len() => Ok(0),
            None => self.keys[input].with(doc, |key| match key {
                KeyRef::Int(key) => key,
                KeyRef::Text(key) => TermDictionary::sparse_index_entry(key),
            }),
        };
        // Clamping maps several values to each extreme, so the second key must not break such a
        // tie.
        let first = word(0)?;
        let second = if first == i64::MIN || first == i64::MAX { 0 } else { word(1)? };
        Ok(SortableDoc {
            prefix: (i128::from(first) << 64) + i128::from((second ^ i64::MIN) as u64),
            input: input as u32,
            doc,
            ranking: self,
        })
    }
}

impl SortableDoc<'_> {
    #[cold]
    fn break_tie(&self, other: &Self) -> Ordering {
        let IndexSortComparator { sorts, keys, ties } = self.ranking;
        let [a, b] = [self, other].map(|ranked| (ranked.input as usize, ranked.doc));
        let mut by_fields = sorts.iter().map(|sort| sort.compare(a, b));
        let by_keys = || keys[a.0].with(a.1, |ours| keys[b.0].with(b.1, |it| ours.cmp(&it)))?;
        let order = by_fields.find(|order| *order != Ok(Ordering::Equal)).unwrap_or_else(by_keys);
        ties.set(ties.get().and(order.map(drop)));
        order.unwrap_or(Ordering::Equal).then(a.cmp(&b))
    }
}

impl Ord for SortableDoc<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.prefix.cmp(&other.prefix).then_with(|| self.break_tie(other))
    }
}

impl PartialOrd for SortableDoc<'_> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for SortableDoc<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for SortableDoc<'_> {}

struct SortField<'a> {
    descending: bool,
    columns: Vec<SortColumn<'a>>,
}

enum SortColumn<'a> {
    Numbers(NumericColumn<'a>),
    /// With each ordinal's rank among the terms of all inputs.
    Keywords(KeywordColumn<'a>, Vec<u32>),
}

impl<'a> SortField<'a> {
    fn new(
        mapping: &Mapping,
        inputs: &'a [PartReader<'a>],
        sort: IndexSort,
    ) -> Result<Self, ReadError> {
        let IndexSort { field, descending } = sort;
        let columns = if let FieldType::Keyword = mapping.field(field).kind {
            let ranks =
                TermMerger::new(inputs.iter().map(|part| part.terms(field)).collect())?.ranks()?;
            let column = |(part, ranks): (&'a PartReader, _)| {
                SortColumn::Keywords(part.keywords(field), ranks)
            };
            inputs.iter().zip(ranks).map(column).collect()
        } else {
            inputs.iter().map(|part| SortColumn::Numbers(part.numbers(field))).collect()
        };
        Ok(SortField { descending, columns })
    }

    /// A number that orders as the doc's value is to, or `None` for NULL.
    #[inline]
    fn value(&self, input: usize, doc: Doc) -> Result<Option<i128>, ReadError> {
        let value = match &self.columns[input] {
            SortColumn::Numbers(numbers) => numbers.get(doc)?,
            SortColumn::Keywords(keywords, ranks) => {
                keywords.first(doc)?.and_then(|it| ranks.get(it.index())).map(|&rank| rank.into())
            }
        };
        Ok(value.map(|value| if self.descending { !value } else { value }))
    }

    /// The same in 64 bits.
    #[inline]
    fn word(&self, input: usize, doc: Doc) -> Result<i64, ReadError> {
        let clamp = |value: i128| value.clamp(i64::MIN.into(), i64::MAX.into()) as i64;
        Ok(self.value(input, doc)?.map_or(i64::MAX, clamp))
    }

    fn compare(&self, a: (usize, Doc), b: (usize, Doc)) -> Result<Ordering, ReadError> {
        let [a, b] = [self.value(a.0, a.1)?, self.value(b.0, b.1)?];
        Ok((a.is_none(), a).cmp(&(b.is_none(), b)))
    }
}
