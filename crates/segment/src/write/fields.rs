//! Copying each field from the inputs into the new file.

use std::io;

use fsst::Compressor;
use snapdex_schema::{FieldId, FieldType, KeyType, Mapping};

use super::order::{DocMap, Origin};
use super::sink::Sink;
use super::union::Union;
use crate::column::{Element, GrowingBounds, KeyRef, Keywords, Symbol, split};
use crate::ids::{Doc, Ordinal};
use crate::reader::Reader;
use crate::segment::key_table;
use crate::segment::layout::{
    BandsLayout, DictionaryLayout, FieldLayout, KeyTableLayout, KeysLayout, LaneId, SpansLayout,
    StoredLayout, TermsLayout,
};
use crate::terms::{Bands, ListWriter, Occurrence, Occurrences, Terms};

/// The compressor learns from the beginnings of this many texts.
const SAMPLE_DOCS: usize = 2048;
const SAMPLE_TEXT_BYTES: usize = 1024;

/// With less of a sample than this, learning would take longer than the rest of the seal.
const LEAST_SAMPLE_BYTES: usize = 32 << 10;

/// Integers that span less than this are each so common that a scan finds them about as soon.
const LEAST_LOOKUP_SPREAD: i64 = 64;

/// For each input, the new ordinal of each old one.
type OrdinalMap = Vec<Vec<Ordinal>>;

/// The inputs, and what becomes of their docs.
#[derive(Clone, Copy)]
pub(super) struct Plan<'a> {
    pub mapping: &'a Mapping,
    pub inputs: &'a [Reader<'a>],
    pub order: &'a [Origin],
    pub map: &'a DocMap,
}

impl<'a> Plan<'a> {
    /// Opens a column in every input, and gives a function that reads it by new doc.
    fn by_doc<C: Clone + 'a, T>(
        self,
        open: impl Fn(&'a Reader<'a>) -> C,
        read: impl Fn(&C, Doc) -> T + Clone + 'a,
    ) -> impl Fn(usize) -> T + Clone + 'a {
        let columns: Vec<C> = self.inputs.iter().map(open).collect();
        let order = self.order;
        move |at| read(&columns[order[at].input()], order[at].doc)
    }

    pub fn keys(self, sink: &mut Sink<'a>) -> io::Result<KeysLayout> {
        let key = self.by_doc(Reader::keys, |keys, doc| keys.get(doc));
        if self.mapping.key_type == KeyType::Int {
            let int = move |at| if let KeyRef::Int(key) = key(at) { Some(key) } else { None };
            let mut zones = GrowingBounds::new();
            (0..self.order.len()).for_each(|at| zones.push(int(at).map(i128::from)));
            let bounds = sink.lane(zones.blocks.len(), |at| zones.blocks.get(at))?;
            return Ok(KeysLayout::Int { keys: sink.column(int), bounds });
        }
        let mut texts = sink.strings();
        for key in (0..self.order.len()).map(key) {
            texts.push(&[if let KeyRef::Text(key) = key { key } else { b"" }])?;
        }
        texts.finish().map(KeysLayout::Text)
    }

    pub fn key_table(self, sink: &mut Sink<'a>) -> io::Result<KeyTableLayout> {
        let key = self.by_doc(Reader::keys, |keys, doc| keys.get(doc));
        let (heads, docs) = key_table::build(self.order.len(), key);
        Ok(KeyTableLayout {
            buckets: heads.len() as u32 - 1,
            heads: sink.lane(heads.len(), |at| heads[at] as i64)?,
            docs: sink.lane(docs.len(), |at| docs[at].0.into())?,
        })
    }

    pub fn field(self, sink: &mut Sink<'a>, field: FieldId) -> io::Result<FieldLayout> {
        Ok(match self.mapping.field(field).kind {
            FieldType::Text => FieldLayout::Text {
                terms: self.terms(sink, field)?.0,
                stored: self.mapping.source.then(|| self.stored(sink, field)).transpose()?,
            },
            FieldType::Keyword { array: false } => {
                let (terms, ordinals) = self.terms(sink, field)?;
                let (codes, bases) = self.keyword(sink, field, ordinals)?;
                FieldLayout::Keyword { terms, codes, bases, spans: None }
            }
            FieldType::Keyword { array: true } => {
                let (terms, ordinals) = self.terms(sink, field)?;
                let (codes, spans) = self.arrays(sink, field, &ordinals)?;
                FieldLayout::Keyword { terms, codes, bases: None, spans: Some(spans) }
            }
            _ => self.numbers(sink, field)?,
        })
    }

    fn numbers(self, sink: &mut Sink<'a>, field: FieldId) -> io::Result<FieldLayout> {
        let number = self.by_doc(|part| part.numbers(field), |numbers, doc| numbers.get(doc));
        let mut bounds = GrowingBounds::new();
        (0..self.order.len()).for_each(|at| bounds.push(number(at)));
        let is_integer =
            matches!(self.mapping.field(field).kind, FieldType::Long | FieldType::Integer);
        let is_varied = bounds.extremes.0.saturating_add(LEAST_LOOKUP_SPREAD) <= bounds.extremes.1;
        let bands = (is_integer && is_varied).then(|| self.bands(sink, &number)).transpose()?;
        let [present, low, high] = [number.clone(), number.clone(), number];
        Ok(FieldLayout::Numbers {
            present: sink.column(move |at| Some(present(at).is_some().into())),
            low: sink.column(move |at| Some(split(low(at)?).0)),
            high: sink.column(move |at| Some(split(high(at)?).1)),
            bounds: sink.lane(bounds.blocks.len(), |at| bounds.blocks.get(at))?,
            extremes: bounds.extremes,
            bands,
        })
    }

    fn bands(
        self,
        sink: &mut Sink<'a>,
        number: impl Fn(usize) -> Option<i128>,
    ) -> io::Result<BandsLayout> {
        let mut docs = Vec::with_capacity(self.order.len());
        docs.extend((0..self.order.len()).filter_map(|at| Some((number(at)? as i64, at as u32))));
        docs.sort_unstable();
        let bands = Bands::cut(&docs);
        let (mut lists, mut writer, mut own) = (sink.strings(), ListWriter::default(), Vec::new());
        for band in &bands {
            own.clear();
            own.extend(
                docs[band.clone()].iter().map(|it| Occurrence { doc: Doc(it.1), position: 0 }),
            );
            own.sort_unstable_by_key(|occurrence| occurrence.doc);
            lists.push(&writer.encode(&own))?;
        }
        let bound = |at: usize| docs[[bands[at / 2].start, bands[at / 2].end - 1][at % 2]].0;
        let start = |at: usize| bands.get(at).map_or(docs.len(), |band| band.start) as i64;
        Ok(BandsLayout {
            len: bands.len() as u32,
            lists: lists.finish()?,
            bounds: sink.lane(2 * bands.len(), bound)?,
            starts: sink.lane(bands.len() + 1, start)?,
        })
    }

    fn terms(self, sink: &mut Sink<'a>, field: FieldId) -> io::Result<(TermsLayout, OrdinalMap)> {
        let (dictionary, ordinals) = self.dictionary(sink, field)?;
        let open = |part: &'a Reader| part.lengths(field);
        let present = sink.column(self.by_doc(open, |lengths, doc| Some(lengths.has(doc).into())));
        let lengths = match self.mapping.field(field).kind {
            FieldType::Keyword { array: false } => present,
            _ => sink.column(self.by_doc(open, |lengths, doc| Some(lengths.get(doc).into()))),
        };
        Ok((TermsLayout { dictionary, present, lengths }, ordinals))
    }

    /// Merges the postings a term at a time. A term that no kept doc has is dropped.
    fn dictionary(
        self,
        sink: &mut Sink<'a>,
        field: FieldId,
    ) -> io::Result<(DictionaryLayout, OrdinalMap)> {
        let mut union = Union::new(self.inputs, field);
        let mut ordinals: OrdinalMap =
            union.terms.iter().map(|terms| vec![Ordinal::NULL; terms.len() as usize]).collect();
        let (mut holders, mut occurrences, mut kept) = (Vec::new(), Occurrences::new(), Vec::new());
        let (mut lists, mut writer) = (sink.strings(), ListWriter::new(self.short_lengths(field)));
        while let Some(term) = union.next(&mut holders) {
            occurrences.list.clear();
            for holder in &holders {
                ordinals[holder.input][holder.ordinal.index()] = Ordinal(kept.len() as u32);
                let start = occurrences.list.len();
                union.terms[holder.input].read_occurrences(holder.ordinal, &mut occurrences);
                self.map.renumber(holder.input, &mut occurrences.list, start);
            }
            if !occurrences.list.is_empty() {
                occurrences.list.sort_by_key(|occurrence| occurrence.doc);
                lists.push(&writer.encode(&occurrences.list))?;
                kept.push(term);
            }
        }
        let lists = lists.finish()?;
        let mut texts = sink.strings();
        kept.iter().try_for_each(|term| texts.push(&[term]))?;
        let texts = texts.finish()?;
        let entry = |at| Terms::guide_entry(kept[at * Terms::GUIDE_STEP]);
        let guide = sink.lane(kept.len().div_ceil(Terms::GUIDE_STEP), entry)?;
        Ok((DictionaryLayout { len: kept.len() as u32, texts, guide, lists }, ordinals))
    }

    /// Each doc's length up to 255, if the field is scored.
    fn short_lengths(self, field: FieldId) -> Option<Vec<u8>> {
        let length = self.by_doc(|part| part.lengths(field), |lengths, doc| lengths.get(doc));
        let short = move |at| length(at).try_into().unwrap_or(u8::MAX);
        let is_text = self.mapping.field(field).kind == FieldType::Text;
        is_text.then(|| (0..self.order.len()).map(short).collect())
    }

    /// The codes, and the bases that they are added to.
    fn keyword(
        self,
        sink: &mut Sink<'a>,
        field: FieldId,
        ordinals: OrdinalMap,
    ) -> io::Result<(LaneId, Option<LaneId>)> {
        let old = self.by_doc(|part| part.keywords(field), |keywords, doc| keywords.first(doc));
        let new = move |at: usize| {
            let new = old(at).map(|old| ordinals[self.order[at].input()][old.index()]);
            // NULL is −1, which is next to the real ordinals and reads back as `Ordinal::NULL`.
            new.map_or(-1, |new| i64::from(new.0))
        };
        if self.mapping.sort.first().is_none_or(|sort| sort.field != field) {
            return Ok((sink.column(move |at| Some(new(at))), None));
        }
        let (docs, block) = (self.order.len(), Keywords::BLOCK_DOCS);
        let base = |first: usize| new(first).min(new(docs.min(first + block) - 1));
        let bases: Vec<_> = (0..docs).step_by(block).map(base).collect();
        let lane = sink.lane(bases.len(), |at| bases[at])?;
        Ok((sink.column(move |at| Some(new(at) - bases[at / block])), Some(lane)))
    }

    fn arrays(
        self,
        sink: &mut Sink<'a>,
        field: FieldId,
        ordinals: &OrdinalMap,
    ) -> io::Result<(LaneId, SpansLayout)> {
        let columns: Vec<_> = self.inputs.iter().map(|part| part.keywords(field)).collect();
        let (mut codes, mut ends) = (Vec::new(), Vec::with_capacity(self.order.len()));
        for origin in self.order {
            codes.extend(columns[origin.input()].elements(origin.doc).map(|old| {
                let ordinal = ordinals[origin.input()].get(old.ordinal.index());
                Element { ordinal: ordinal.copied().unwrap_or(Ordinal::NULL), ..old }.code() as u32
            }));
            ends.push(codes.len());
        }
        Ok((sink.lane(codes.len(), |at| codes[at].into())?, sink.spans(&ends)?))
    }

    fn stored(self, sink: &mut Sink<'a>, field: FieldId) -> io::Result<StoredLayout> {
        let text = self.by_doc(
            |part| part.stored(field),
            |stored, doc| stored.get(doc, &mut Vec::new()).to_vec(),
        );
        let compressor = learn(self.order.len(), &text);
        let mut texts = sink.strings();
        for text in (0..self.order.len()).map(text) {
            let codes = compressor.as_ref().map(|compressor| compressor.compress(&text));
            texts.push(&[&codes.unwrap_or(text)])?;
        }
        let symbols = compressor.as_ref().map(Symbol::table_of).unwrap_or_default();
        Ok(StoredLayout { texts: texts.finish()?, symbols })
    }
}

/// A compressor for the texts, if there are enough of them and it makes them smaller.
fn learn(docs: usize, text: impl Fn(usize) -> Vec<u8>) -> Option<Compressor> {
    let beginning = |text: Vec<u8>| text[..text.len().min(SAMPLE_TEXT_BYTES)].to_vec();
    let texts = (0..docs).step_by(docs.div_ceil(SAMPLE_DOCS).max(1)).map(text).map(beginning);
    let sample: Vec<_> = texts.filter(|text| !text.is_empty()).collect();
    let plain_bytes: usize = sample.iter().map(Vec::len).sum();
    if plain_bytes < LEAST_SAMPLE_BYTES {
        return None;
    }
    let compressor = Compressor::train(&sample.iter().map(Vec::as_slice).collect());
    let compressed_bytes: usize = sample.iter().map(|text| compressor.compress(text).len()).sum();
    (compressed_bytes < plain_bytes).then_some(compressor)
}
