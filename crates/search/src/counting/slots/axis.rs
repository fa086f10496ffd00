//! Turning a field's values into slots, which mean the same in every part. Slot 0 is for NULL.
//!
//! | values | slot |
//! |---|---|
//! | keywords | from the field's [`Glossary`] |
//! | integers that lie close together | the distance from the least |
//! | numbers in ranges or steps | which of the [`Slices`] |

use std::iter::repeat_n;

use snapdex_query::Values;
use snapdex_schema::{FieldId, FieldType};
use snapdex_segment::{Doc, Keywords, Numbers, Ordinal, Part, Reader, Terms};

use super::Ground;
use super::slices::Slices;
use crate::cache::{Glossary, Loan};
use crate::label::Label;

/// Integers further apart than this would take too large an array.
const WIDEST_SPAN: u64 = 1 << 22;
/// Searching for the end of a run costs as much as reading so many docs.
const DOCS_A_RUN: usize = 48;

/// How one field's values become slots.
pub(super) struct Axis {
    field: FieldId,
    pub scale: Scale,
}

pub(super) enum Scale {
    Words(Loan),
    Offsets { least: i64, slots: usize },
    Slices(Slices),
}

/// Axes with equal keys give equal slots.
#[derive(Clone, PartialEq, Eq)]
pub(super) enum AxisKey {
    Words(FieldId, u64),
    Offsets(FieldId, i64),
    Slices(FieldId, Vec<i64>),
}

/// An axis over one part.
pub(super) enum Reading<'a> {
    Words(Words<'a>),
    Offsets(Numbers<'a>, i64),
    Slices(Numbers<'a>, &'a Slices),
}

pub(super) struct Words<'a> {
    pub keywords: Keywords<'a>,
    field: FieldId,
    reader: &'a Reader<'a>,
    glossary: &'a Glossary,
    part: &'a Part,
    /// Whether the docs of each term lie together.
    has_runs: bool,
}

/// Room for one block's values.
#[derive(Default)]
pub(super) struct Block {
    pub ordinals: Vec<Ordinal>,
    pub numbers: Vec<i64>,
    pub slots: Vec<u32>,
    pub lengths: Vec<u32>,
}

impl Axis {
    /// A slot for each distinct value, if there is room for that.
    pub fn of_values(values: &Values, ground: Ground) -> Option<Self> {
        let &Values { field, missing: None } = values else { return None };
        let scale = match ground.mapping.field(field).kind {
            FieldType::Keyword { .. } => {
                let largest = ground.views.iter().map(|view| view.part()).max_by_key(|it| it.len());
                let terms = largest?.reader().terms(field).len();
                Scale::Words(ground.cache.glossary(field, terms as usize)?)
            }
            FieldType::Double => return None,
            _ => {
                let (least, most) = narrow_bounds(field, ground)?;
                let span = Some(most.abs_diff(least)).filter(|&span| span < WIDEST_SPAN)?;
                Scale::Offsets { least, slots: span as usize + 2 }
            }
        };
        Some(Axis { field, scale })
    }

    /// A slot for each slice between ascending edges, if every number fits 64 bits.
    pub fn of_edges(values: &Values, edges: Vec<i64>, ground: Ground) -> Option<Self> {
        let &Values { field, missing: None } = values else { return None };
        if let FieldType::ScaledFloat { .. } = ground.mapping.field(field).kind {
            narrow_bounds(field, ground)?;
        }
        Some(Axis { field, scale: Scale::Slices(Slices::new(edges)) })
    }

    pub fn key(&self) -> AxisKey {
        match &self.scale {
            Scale::Words(glossary) => AxisKey::Words(self.field, glossary.serial),
            &Scale::Offsets { least, .. } => AxisKey::Offsets(self.field, least),
            Scale::Slices(slices) => AxisKey::Slices(self.field, slices.edges.clone()),
        }
    }

    /// How many slots there are so far.
    pub fn len(&self) -> usize {
        match &self.scale {
            Scale::Words(glossary) => glossary.texts().len(),
            &Scale::Offsets { slots, .. } => slots,
            Scale::Slices(slices) => slices.len(),
        }
    }

    pub fn open<'a>(&'a self, part: &'a Part, reader: &'a Reader) -> Reading<'a> {
        match &self.scale {
            Scale::Words(glossary) => {
                let (field, keywords) = (self.field, reader.keywords(self.field));
                let leads = part.mapping().sort.first().is_some_and(|by| by.field == self.field);
                let has_runs = leads && reader.is_sorted() && !keywords.is_array();
                Reading::Words(Words { keywords, field, reader, glossary, part, has_runs })
            }
            &Scale::Offsets { least, .. } => Reading::Offsets(reader.numbers(self.field), least),
            Scale::Slices(slices) => Reading::Slices(reader.numbers(self.field), slices),
        }
    }

    /// The labels of some slots of an axis [`of_values`](Self::of_values).
    pub fn labels(&self, slots: impl Iterator<Item = u32>, descending: bool) -> Vec<Label> {
        match &self.scale {
            Scale::Words(glossary) => {
                let texts = glossary.texts();
                slots.map(|slot| Label::of_text(texts.get(slot), descending)).collect()
            }
            &Scale::Offsets { least, .. } => {
                let number = |slot| i128::from(least) + i128::from(slot) - 1;
                slots.map(|slot| Label::of_number(number(slot), descending)).collect()
            }
            Scale::Slices(_) => Vec::new(),
        }
    }

    /// Keeps the `wanted` slots whose labels come first, and puts the last of those last.
    pub fn keep_first(&self, slots: &mut Vec<u32>, wanted: usize, descending: bool) {
        let Some(last) = wanted.min(slots.len()).checked_sub(1) else { return slots.clear() };
        let turn = |order: std::cmp::Ordering| if descending { order.reverse() } else { order };
        if let Scale::Words(glossary) = &self.scale {
            let texts = glossary.texts();
            let mut heads: Vec<_> = slots.iter().map(|&slot| (texts.head(slot), slot)).collect();
            heads.select_nth_unstable_by(last, |a, b| turn(texts.compare(a, b)));
            slots.iter_mut().zip(heads).for_each(|(slot, head)| *slot = head.1);
        } else {
            slots.select_nth_unstable_by(last, |a, b| turn(a.cmp(b)));
        }
        slots.truncate(wanted);
    }
}

impl Reading<'_> {
    /// Fills the block's `slots`: one for each doc, unless the field is an array.
    pub fn read(&self, docs: &[Doc], block: &mut Block) {
        let numbers = match self {
            Reading::Words(words) if words.read_runs(docs, block) => {
                let runs: Vec<_> = block.slots.drain(..).zip(&block.lengths).collect();
                let slots = runs.into_iter().map(|(slot, &len)| repeat_n(slot, len as usize));
                return slots.for_each(|slots| block.slots.extend(slots));
            }
            Reading::Words(words) => {
                words.keywords.gather_all(docs, &mut block.ordinals);
                return words.translate(block);
            }
            Reading::Offsets(numbers, least) => {
                numbers.gather_distances(docs, least.wrapping_sub(1), &mut block.slots);
                numbers
            }
            Reading::Slices(numbers, slices) => {
                numbers.gather(docs, &mut block.numbers);
                slices.slots(&block.numbers, &mut block.slots);
                numbers
            }
        };
        if !numbers.is_full() {
            let slots = block.slots.iter_mut().zip(docs);
            slots.for_each(|(slot, &doc)| *slot *= u32::from(numbers.has(doc)));
        }
    }
}

impl Words<'_> {
    /// Turns the block's `ordinals` into its `slots`.
    pub fn translate(&self, block: &mut Block) {
        self.glossary.slots(self.part, || self.terms(), &block.ordinals, &mut block.slots);
    }

    /// Fills the block's `slots` and `lengths` with those of the runs that some ascending docs fall
    /// into, if the part's order shows that they are few.
    pub fn read_runs(&self, mut docs: &[Doc], block: &mut Block) -> bool {
        let ordinal = |&doc: &Doc| self.keywords.first(doc).unwrap_or(Ordinal::NULL);
        let is_few = |(first, last)| {
            ordinal(first).0.abs_diff(ordinal(last).0) as usize <= docs.len() / DOCS_A_RUN
        };
        let may_pay = self.has_runs && docs.len() >= DOCS_A_RUN;
        if !(may_pay && docs.first().zip(docs.last()).is_some_and(is_few)) {
            return false;
        }
        block.ordinals.clear();
        block.lengths.clear();
        while let Some((ours, last)) = docs.first().map(ordinal).zip(docs.last().map(ordinal)) {
            let len = if ours == last { docs.len() } else { self.run_length(ours, docs).max(1) };
            block.ordinals.push(ours);
            block.lengths.push(len as u32);
            docs = &docs[len..];
        }
        self.translate(block);
        true
    }

    /// How many of `docs` are in the run of the first. Probing the column would miss the cache.
    fn run_length(&self, ordinal: Ordinal, docs: &[Doc]) -> usize {
        match self.terms().postings(ordinal).last() {
            Some(last) => docs.partition_point(|&doc| doc <= last),
            None => docs.partition_point(|&doc| self.keywords.first(doc) == Some(ordinal)),
        }
    }

    /// A few matches need no terms, unless one is new to the glossary.
    pub fn terms(&self) -> Terms<'_> {
        self.reader.terms(self.field)
    }
}

/// The least and the greatest of a field's numbers, if there are any and all fit 64 bits.
pub(super) fn narrow_bounds(field: FieldId, ground: Ground) -> Option<(i64, i64)> {
    let (mut least, mut most) = (i128::MAX, i128::MIN);
    for view in ground.views {
        let reader = view.part().reader();
        let numbers = Some(reader.numbers(field)).filter(Numbers::is_narrow)?;
        let bounds = numbers.bounds();
        (least, most) = (least.min(*bounds.start()), most.max(*bounds.end()));
    }
    Some((least.try_into().ok()?, most.try_into().ok()?)).filter(|(least, most)| least <= most)
}
