//! Copying whatever has a value for each doc: keys, numbers, and keywords' ordinals.

use std::io;
use std::ops::Range;

use snapdex_schema::{FieldId, FieldType, KeyType};

use super::Plan;
use super::ascending::Ascending;
use super::dictionary::OrdinalMap;
use super::sink::Sink;
use super::window::Window;
use crate::column::{
    Coding, Element, GrowingBounds, KeyRef, Keys, Keywords, Lane, Numbers, split, width_of,
};
use crate::ids::Ordinal;
use crate::reader::Reader;
use crate::segment::key_table;
use crate::segment::layout::{FieldLayout, KeyTableLayout, KeysLayout, LaneId, SpansLayout};

/// Integers that span less than this are each so common that a scan finds them about as soon.
const LEAST_LOOKUP_SPREAD: i64 = 64;

impl<'a> Plan<'a> {
    pub(super) fn keys(self, sink: &mut Sink<'a>) -> io::Result<KeysLayout> {
        let keys = self.each(Reader::keys);
        if self.mapping.key_type == KeyType::Int {
            let int = |keys: &Keys, doc| if let KeyRef::Int(key) = keys.get(doc) { key } else { 0 };
            let ints = move |window: &Window| window.read(0, &keys, int);
            let mut zones = GrowingBounds::new();
            for window in self.order.windows() {
                zones.extend(&ints(&window), |&key| Some(key.into()));
            }
            return Ok(KeysLayout::Int { bounds: bounds(sink, &zones)?, keys: sink.column(ints) });
        }
        let mut texts = sink.strings();
        for key in self.order.windows().flat_map(|it| it.read(KeyRef::Int(0), &keys, Keys::get)) {
            texts.push(&[if let KeyRef::Text(key) = key { key } else { b"" }])?;
        }
        texts.finish().map(KeysLayout::Text)
    }

    pub(super) fn key_table(self, sink: &mut Sink<'a>) -> io::Result<KeyTableLayout> {
        let (keys, hash) =
            (self.each(Reader::keys), |keys: &Keys, doc| key_table::hash(keys.get(doc)));
        let hashes = self.order.windows().map(|window| window.read(0, &keys, hash));
        let heads = key_table::heads(self.order.docs, hashes.clone());
        let coding = Coding::packed(width_of(self.order.docs.saturating_sub(1) as u64));
        Ok(KeyTableLayout {
            buckets: heads.len() as u32 - 1,
            heads: sink.lane(heads.iter().map(|&head| head as i64))?,
            docs: sink.coded(coding, key_table::docs(&heads, hashes).map(|doc| doc.0.into()))?,
        })
    }

    pub(super) fn numbers(self, sink: &mut Sink<'a>, field: FieldId) -> io::Result<FieldLayout> {
        let columns = self.each(|part| part.numbers(field));
        let lanes =
            |lane: fn(&Numbers<'a>) -> Lane<'a>| columns.iter().map(lane).collect::<Vec<_>>();
        let (present, lows) = (lanes(|it| it.present), lanes(|it| it.low));
        let is_plain = columns.iter().all(|numbers| numbers.is_full() && numbers.is_narrow());
        let (mut zones, mut first) = (GrowingBounds::new(), None);
        for window in self.order.windows() {
            if is_plain {
                zones.extend(&window.values(&lows), |&number| Some(number.into()));
            } else {
                let numbers = window.read(None, &columns, Numbers::get);
                zones.extend(&numbers, |&number| number);
                first = first.or_else(|| numbers.into_iter().flatten().next());
            }
        }
        let (least, most) = zones.extremes;
        let is_integer =
            matches!(self.mapping.field(field).kind, FieldType::Long | FieldType::Integer);
        let is_varied = least.saturating_add(LEAST_LOOKUP_SPREAD) <= most;
        let bands = (is_integer && is_varied).then(|| self.bands(sink, &columns)).transpose()?;

        // A NULL takes a number that is there anyway, so as not to widen the lanes.
        let half = |half: fn((i64, i64)) -> i64| {
            let columns = columns.clone();
            let read = move |it: &Numbers, doc| half(split(it.get(doc).or(first).unwrap_or(0)));
            move |window: &Window| window.read(0, &columns, read)
        };
        let (low, high) = match is_plain {
            true => (sink.copy(lows), sink.copy(lanes(|it| it.high))),
            false => (sink.column(half(|it| it.0)), sink.column(half(|it| it.1))),
        };
        let (present, bounds) = (sink.copy(present), bounds(sink, &zones)?);
        Ok(FieldLayout::Numbers { present, low, high, bounds, extremes: zones.extremes, bands })
    }

    /// The codes, and the bases that they are added to.
    pub(super) fn keyword(
        self,
        sink: &mut Sink<'a>,
        field: FieldId,
        ordinals: OrdinalMap,
    ) -> io::Result<(LaneId, Option<LaneId>)> {
        let columns = self.each(|part| part.keywords(field));
        let new = move |window: &Window| {
            let mut old = Vec::new();
            window.deal(0, |input, docs, codes| {
                columns[input].gather(docs, &mut old);
                // NULL is −1, which is next to the real ordinals and reads back as `Ordinal::NULL`.
                let new =
                    |old: &Ordinal| ordinals[input].get(old.index()).map_or(-1, |it| it.0.into());
                codes.iter_mut().zip(&old).for_each(|(code, old)| *code = new(old));
            })
        };
        if self.mapping.sort.first().is_none_or(|sort| sort.field != field) {
            return Ok((sink.column(new), None));
        }
        let base = |block: &[i64]| block[0].min(block[block.len() - 1]);
        let mut bases = Vec::new();
        for window in self.order.windows() {
            bases.extend(new(&window).chunks(Keywords::BLOCK_DOCS).map(base));
        }
        let distances = move |window: &Window| {
            let mut codes = new(window);
            for block in codes.chunks_mut(Keywords::BLOCK_DOCS) {
                let base = base(block);
                block.iter_mut().for_each(|code| *code -= base);
            }
            codes
        };
        Ok((sink.column(distances), Some(sink.lane(bases.iter().copied())?)))
    }

    pub(super) fn arrays(
        self,
        sink: &mut Sink<'a>,
        field: FieldId,
        ordinals: &OrdinalMap,
    ) -> io::Result<(LaneId, SpansLayout)> {
        let columns = self.each(|part| part.keywords(field));
        let codes = |window: Window, ended: &mut dyn FnMut(usize)| {
            let mut codes = Vec::new();
            let spans = window.read((0, 0), &columns, |keywords, doc| {
                let Range { start, end } = keywords.span(doc);
                (start, end)
            });
            for ((input, _), (start, end)) in window.origins().into_iter().zip(spans) {
                codes.extend((start..end).map(|at| {
                    let old = Element::from_code(columns[input].codes.get(at));
                    let ordinal = ordinals[input].get(old.ordinal.index());
                    Element { ordinal: ordinal.copied().unwrap_or(Ordinal::NULL), ..old }.code()
                }));
                ended(end - start);
            }
            codes
        };
        let (mut ends, mut end) = (Ascending::default(), 0);
        let mut ended = |len| {
            end += len;
            ends.push(end);
        };
        let coding = Coding::fitting(self.order.windows().flat_map(|it| codes(it, &mut ended)));
        let lane =
            sink.coded(coding, self.order.windows().flat_map(|it| codes(it, &mut |_| {})))?;
        Ok((lane, sink.spans(&ends)?))
    }
}

fn bounds(sink: &mut Sink, zones: &GrowingBounds) -> io::Result<LaneId> {
    sink.lane((0..zones.blocks.len()).map(|at| zones.blocks.get(at)))
}
