//! Which docs go into a new segment, and in what order.

use std::cmp::Ordering;

use snapdex_schema::{FieldType, IndexSort, Mapping};

use super::union::Union;
use crate::column::{Keywords, Numbers};
use crate::ids::Doc;
use crate::reader::Reader;
use crate::terms::Occurrence;

/// A doc of one of the inputs.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    input: u32,
    pub doc: Doc,
}

impl Origin {
    #[inline]
    pub fn input(self) -> usize {
        self.input as usize
    }
}

/// Where each doc of a [`write`](crate::write())'s inputs went.
#[derive(Debug)]
pub struct DocMap(Vec<Vec<Doc>>);

const DROPPED: Doc = Doc(u32::MAX);

impl DocMap {
    pub(super) fn new(inputs: &[Reader<'_>], order: &[Origin]) -> Self {
        let mut map: Vec<_> =
            inputs.iter().map(|part| vec![DROPPED; part.len() as usize]).collect();
        for (origin, doc) in order.iter().zip(0..) {
            map[origin.input()][origin.doc.index()] = Doc(doc);
        }
        DocMap(map)
    }

    /// The new place of a doc of the `input`-th part, if it was kept.
    #[inline]
    pub fn get(&self, input: usize, doc: Doc) -> Option<Doc> {
        self.0.get(input)?.get(doc.index()).copied().filter(|&doc| doc != DROPPED)
    }

    /// Renumbers the occurrences from `start` on, and leaves out those of docs that were not kept.
    /// No branch depends on a lookup, so their cache misses overlap.
    pub(super) fn renumber(&self, input: usize, occurrences: &mut Vec<Occurrence>, start: usize) {
        let (places, mut kept) = (&self.0[input], start);
        for at in start..occurrences.len() {
            let Occurrence { doc, position } = occurrences[at];
            let doc = places.get(doc.index()).copied().unwrap_or(DROPPED);
            occurrences[kept] = Occurrence { doc, position };
            kept += usize::from(doc != DROPPED);
        }
        occurrences.truncate(kept);
    }
}

/// The kept docs by the mapping's sort, then by key, and then as the inputs have them.
pub(super) fn sorted(
    mapping: &Mapping,
    inputs: &[Reader<'_>],
    keep: impl Fn(usize, Doc) -> bool,
) -> Vec<Origin> {
    let mut order = Vec::new();
    for (part, input) in inputs.iter().zip(0..) {
        let origins = (0..part.len()).map(|doc| Origin { input, doc: Doc(doc) });
        order.extend(origins.filter(|origin| keep(origin.input(), origin.doc)));
    }
    let sorts: Vec<_> = mapping.sort.iter().map(|&sort| Sort::new(mapping, inputs, sort)).collect();
    let keys: Vec<_> = inputs.iter().map(Reader::keys).collect();
    let key = |origin: Origin| keys[origin.input()].get(origin.doc);
    // The standard sort finds the runs that are in order already, so for segments this is a merge.
    order.sort_by(|&a, &b| {
        let by_fields = sorts.iter().map(|sort| sort.compare(a, b)).find(|order| order.is_ne());
        by_fields.unwrap_or_else(|| key(a).cmp(&key(b)))
    });
    order
}

struct Sort<'a> {
    descending: bool,
    columns: Vec<Column<'a>>,
}

enum Column<'a> {
    Numbers(Numbers<'a>),
    /// With each ordinal's rank among the terms of all inputs.
    Keywords(Keywords<'a>, Vec<u32>),
}

impl<'a> Sort<'a> {
    fn new(mapping: &Mapping, inputs: &'a [Reader<'a>], sort: IndexSort) -> Self {
        let IndexSort { field, descending } = sort;
        let columns = if let FieldType::Keyword { .. } = mapping.field(field).kind {
            let ranks = Union::new(inputs, field).ranks();
            let column =
                |(part, ranks): (&'a Reader, _)| Column::Keywords(part.keywords(field), ranks);
            inputs.iter().zip(ranks).map(column).collect()
        } else {
            inputs.iter().map(|part| Column::Numbers(part.numbers(field))).collect()
        };
        Sort { descending, columns }
    }

    #[inline]
    fn value(&self, origin: Origin) -> Option<i128> {
        match &self.columns[origin.input()] {
            Column::Numbers(numbers) => numbers.get(origin.doc),
            Column::Keywords(keywords, ranks) => {
                ranks.get(keywords.first(origin.doc)?.index()).map(|&rank| rank.into())
            }
        }
    }

    #[inline]
    fn compare(&self, a: Origin, b: Origin) -> Ordering {
        match (self.value(a), self.value(b)) {
            (Some(a), Some(b)) if self.descending => b.cmp(&a),
            (Some(a), Some(b)) => a.cmp(&b),
            (a, b) => a.is_none().cmp(&b.is_none()),
        }
    }
}
