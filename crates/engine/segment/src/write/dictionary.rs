//! Merging a field's terms and their postings.
//!
//! A short list is read whole from each input, renumbered and sorted. A common word's could take
//! more memory than all else together, so a long list is done so for one *stretch* of the new docs
//! at a time. A term that no kept doc has is dropped.

use std::io;

use snapdex_schema::{FieldId, FieldType};

use super::Plan;
use super::sink::Sink;
use super::union::{Holder, Union};
use crate::ids::{Doc, Ordinal};
use crate::reader::Reader;
use crate::segment::layout::{DictionaryLayout, TermsLayout};
use crate::terms::{Decoder, ListWriter, Norms, Occurrence, Source, Terms};

const LONG_LIST_DOCS: usize = 1 << 14;
const STRETCH_DOCS: usize = 1 << 16;

/// From this many occurrences on, sorting by digits beats comparing.
const RADIX_OCCURRENCES: usize = 256;

/// For each input, the new ordinal of each old one. Text has no use for it, and gets an empty one.
pub(super) type OrdinalMap = Vec<Vec<Ordinal>>;

/// What making lists needs. The buffers are kept from one to the next, since most are tiny.
struct Lists<'a> {
    plan: Plan<'a>,
    sources: Vec<(usize, Source<'a>)>,
    decoder: Decoder,
    batch: Vec<Occurrence>,
    writer: ListWriter,
}

impl<'a> Plan<'a> {
    pub(super) fn terms(
        self,
        sink: &mut Sink<'a>,
        field: FieldId,
    ) -> io::Result<(TermsLayout, OrdinalMap)> {
        let (dictionary, ordinals) = self.dictionary(sink, field)?;
        let present = sink.copy(self.each(|part| part.lengths(field).present));
        let lengths = match self.mapping.field(field).kind {
            FieldType::Keyword { array: false } => present,
            // Scoring and `exists` read the lengths of many docs, and no other column with them.
            FieldType::Text | FieldType::Keyword { array: true } => {
                let lengths = sink.copy(self.each(|part| part.lengths(field).lengths));
                sink.keep_apart(lengths)
            }
            FieldType::Long
            | FieldType::Integer
            | FieldType::Double
            | FieldType::ScaledFloat { .. }
            | FieldType::Boolean
            | FieldType::Date => sink.copy(self.each(|part| part.lengths(field).lengths)),
        };
        Ok((TermsLayout { dictionary, present, lengths }, ordinals))
    }

    fn dictionary(
        self,
        sink: &mut Sink<'a>,
        field: FieldId,
    ) -> io::Result<(DictionaryLayout, OrdinalMap)> {
        let is_text = self.mapping.field(field).kind == FieldType::Text;
        let terms = |(input, part): (usize, &'a Reader)| match self.order.map.takes_from(input) {
            true => part.terms(field),
            false => Terms::none(),
        };
        let terms: Vec<_> = self.inputs.iter().enumerate().map(terms).collect();
        let mut union = Union::new(terms.clone());
        let unmapped =
            |terms: &Terms| vec![Ordinal::NULL; if is_text { 0 } else { terms.len() as usize }];
        let mut ordinals: OrdinalMap = terms.iter().map(unmapped).collect();
        let writer = ListWriter::new(is_text.then(|| self.norms(field)));
        let sources = Vec::new();
        let decoder = Decoder::new();
        let batch = Vec::new();
        let mut maker = Lists { plan: self, sources, decoder, batch, writer };

        let mut lists = sink.strings();
        let mut holders = Vec::new();
        let mut kept = Vec::new();
        while union.next(&mut holders) {
            let Some(list) = maker.make(&terms, &holders) else { continue };
            lists.push(&list)?;
            for holder in holders.iter().filter(|_| !is_text) {
                ordinals[holder.input()][holder.ordinal.index()] = Ordinal(kept.len() as u32);
            }
            if kept.len() == kept.capacity() {
                kept.reserve_exact(kept.len() / 4 + 1024);
            }
            kept.push(holders[0]);
        }
        let lists = lists.finish()?;
        let text = |holder: &Holder| terms[holder.input()].bytes(holder.ordinal);
        let mut texts = sink.strings();
        kept.iter().try_for_each(|holder| texts.push(&[text(holder)]))?;
        let texts = texts.finish()?;
        let guides = kept.iter().step_by(Terms::GUIDE_STEP);
        let guide = sink.lane(guides.map(|holder| Terms::guide_entry(text(holder))))?;
        Ok((DictionaryLayout { len: kept.len() as u32, texts, guide, lists }, ordinals))
    }

    fn norms(self, field: FieldId) -> Norms {
        let lanes = self.each(|part| part.lengths(field).lengths);
        let lengths = self.order.windows().flat_map(|window| window.values(&lanes));
        Norms::new(lengths.map(|length| length as u32))
    }
}

impl<'a> Lists<'a> {
    /// The list of the term that `holders` have, unless it is empty.
    fn make(&mut self, terms: &[Terms<'a>], holders: &[Holder]) -> Option<[&[u8]; 3]> {
        self.batch.clear();
        self.sources.clear();
        let open = |it: &Holder| (it.input(), terms[it.input()].source(it.ordinal));
        self.sources.extend(holders.iter().map(open));
        if self.sources.iter().map(|(_, source)| source.len()).sum::<usize>() >= LONG_LIST_DOCS {
            self.push_stretches();
        } else {
            for (input, source) in &mut self.sources {
                let start = self.batch.len();
                while source.read_more(&mut self.decoder, &mut self.batch) {}
                self.plan.order.map.renumber(*input, &mut self.batch, start);
            }
            sort(&mut self.batch);
        }
        (!self.batch.is_empty()).then(|| self.writer.finish(&self.batch))
    }

    /// Gives the writer all but the last of a long list, which stays in the batch.
    fn push_stretches(&mut self) {
        let order = self.plan.order;
        // Read and renumbered, but for a later stretch.
        let mut ahead = vec![Vec::<Occurrence>::new(); self.sources.len()];
        for first in (0..order.docs).step_by(STRETCH_DOCS) {
            let end = Doc((first + STRETCH_DOCS) as u32);
            let start = self.batch.len();
            for ((input, source), ahead) in self.sources.iter_mut().zip(&mut ahead) {
                while let read = ahead.len()
                    && ahead.last().is_none_or(|last| last.doc < end)
                    && source.read_more(&mut self.decoder, ahead)
                {
                    order.map.renumber(*input, ahead, read);
                    if order.sorted[*input].is_some() {
                        sort(ahead);
                    }
                }
                self.batch.extend(ahead.drain(..ahead.partition_point(|it| it.doc < end)));
            }
            sort(&mut self.batch[start..]);
            self.writer.push(&mut self.batch);
        }
    }
}

/// Each doc's own occurrences are together and in order already.
fn sort(occurrences: &mut [Occurrence]) {
    if occurrences.len() < RADIX_OCCURRENCES {
        occurrences.sort_unstable_by_key(|it| u64::from(it.doc.0) << 32 | u64::from(it.position));
    } else if !occurrences.is_sorted_by_key(|it| it.doc) {
        radsort::sort_by_key(occurrences, |it| it.doc.0);
    }
}
