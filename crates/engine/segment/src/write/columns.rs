//! Writes the columns, which have a value for each doc: keys, numbers, and keywords' ordinals.

use std::io;
use std::ops::Range;

use itertools::Itertools;
use snapdex_schema::{Field, FieldId, FieldType};

use super::SegmentMergeInputs;
use super::delta_varint_list::DeltaVarintList;
use super::dictionary::OrdinalMap;
use super::doc_window::DocWindow;
use super::file_writer::SegmentFileWriter;
use crate::column::{
    ArrayElement, IntEncoding, KeyColumn, KeyRef, KeywordColumn, NumericColumn, PackedInts,
    ZoneMap, ZoneMapBuilder, abbreviate, split, width_of,
};
use crate::error::ReadError;
use crate::ids::Ordinal;
use crate::reader::PartReader;
use crate::segment::key_table::{self, KeyHasher};
use crate::segment::layout::{
    KeysLayout, KeywordsLayout, NumbersLayout, PrimaryKeyHashTableLayout, ZoneMapLayout,
};

impl<'a> SegmentMergeInputs<'a> {
    pub(super) fn keys(self, out: &mut SegmentFileWriter<'a>) -> io::Result<KeysLayout> {
        let keys = self.each(PartReader::keys);
        if self.mapping.key.is_integer() {
            let int = |keys: &KeyColumn, doc| {
                keys.with(doc, |key| if let KeyRef::Int(key) = key { key } else { 0 })
            };
            let ints = move |window: &DocWindow| window.read(0, &keys, int);
            let mut zones = ZoneMapBuilder::new();
            for window in self.order.windows() {
                zones.extend(&ints(&window)?, |&key| Some(key.into()));
            }
            let zones = zone_map(out, &zones, false)?;
            return Ok(KeysLayout::Int { zones, keys: out.column(ints)? });
        }
        let mut texts = out.strings();
        let mut prefix: Option<Vec<u8>> = None;
        for (input, doc) in self.order.windows().flat_map(|window| window.origins()) {
            keys[input].with(doc, |key| {
                let key = if let KeyRef::Text(key) = key { key } else { &[] };
                let prefix = prefix.get_or_insert_with(|| key.to_vec());
                prefix.truncate(prefix.iter().zip(key).take_while(|(a, b)| a == b).count());
                texts.push(key)
            })??;
        }
        let texts = texts.finish()?;
        let shared_prefix = prefix.unwrap_or_default();
        let sort_key = |key: KeyRef| match key {
            KeyRef::Text(key) => abbreviate(&key[shared_prefix.len()..]),
            KeyRef::Int(key) => key,
        };
        let mut zones = ZoneMapBuilder::new();
        for window in self.order.windows() {
            let sort_keys = window.read(0, &keys, |keys, doc| keys.with(doc, sort_key))?;
            zones.extend(&sort_keys, |&key| Some(key.into()));
        }
        Ok(KeysLayout::Text { keys: texts, zones: zone_map(out, &zones, false)?, shared_prefix })
    }

    pub(super) fn key_table(
        self,
        out: &mut SegmentFileWriter<'a>,
        hasher: KeyHasher,
    ) -> io::Result<PrimaryKeyHashTableLayout> {
        let keys = self.each(PartReader::keys);
        let hash = |keys: &KeyColumn, doc| keys.with(doc, |key| hasher.hash(key));
        let hashes = self.order.windows().map(|window| window.read(0, &keys, hash));
        let heads = hashes.clone().process_results(|all| key_table::heads(self.order.docs, all))?;
        let encoding = IntEncoding::packed(width_of(self.order.docs.saturating_sub(1) as u64));
        Ok(PrimaryKeyHashTableLayout {
            hasher,
            buckets: heads.len() as u32 - 1,
            heads: out.ints(heads.iter().map(|&head| head as i64))?,
            docs: key_table::docs(&heads, hashes).process_results(|docs| {
                out.coded(encoding, docs.flatten().map(|doc| doc.0.into()))
            })??,
        })
    }

    pub(super) fn numbers(
        self,
        out: &mut SegmentFileWriter<'a>,
        field: FieldId,
    ) -> io::Result<NumbersLayout> {
        let columns = self.each(|part| part.numbers(field));
        let int_arrays = |ints: fn(&NumericColumn<'a>) -> PackedInts<'a>| {
            columns.iter().map(ints).collect::<Vec<_>>()
        };
        let present = int_arrays(|it| it.present);
        let lows = int_arrays(|it| it.low);
        let is_plain = columns.iter().all(|numbers| numbers.is_full() && numbers.is_narrow());
        let mut zones = ZoneMapBuilder::new();
        let mut first = None;
        for window in self.order.windows() {
            if is_plain {
                zones.extend(&window.values(&lows)?, |&number| Some(number.into()));
            } else {
                let numbers = window.read(None, &columns, NumericColumn::get)?;
                zones.extend(&numbers, |&number| number);
                first = first.or_else(|| numbers.into_iter().flatten().next());
            }
        }
        if let Some(bands) = self.bands(out, field, &columns, &zones)? {
            out.file.end_section(Some(field), &bands)?;
        }

        // A NULL is stored as a number that the column has anyway, so that it does not widen the
        // encoding.
        let half = |half: fn((i64, i64)) -> i64| {
            let columns = columns.clone();
            let read =
                move |it: &NumericColumn, doc| Ok(half(split(it.get(doc)?.or(first).unwrap_or(0))));
            move |window: &DocWindow| window.read(0, &columns, read)
        };
        let (low, high) = match is_plain {
            true => (out.copy(lows)?, out.copy(int_arrays(|it| it.high))?),
            false => (out.column(half(|it| it.0))?, out.column(half(|it| it.1))?),
        };
        let extremes = zones.extremes;
        let zones = zone_map(out, &zones, !is_plain)?;
        Ok(NumbersLayout { present: out.copy(present)?, low, high, zones, extremes })
    }

    pub(super) fn keyword(
        self,
        out: &mut SegmentFileWriter<'a>,
        field: FieldId,
        ordinals: OrdinalMap,
    ) -> io::Result<KeywordsLayout> {
        let columns = self.each(|part| part.keywords(field));
        let new = move |window: &DocWindow| {
            let mut old = Vec::new();
            window.read_in_new_order(0, |input, docs, codes| {
                columns[input].gather(docs, &mut old)?;
                // NULL is −1, which is next to the real ordinals and reads back as `Ordinal::NULL`.
                let new =
                    |old: &Ordinal| ordinals[input].get(old.index()).map_or(-1, |it| it.0.into());
                codes.iter_mut().zip(&old).for_each(|(code, old)| *code = new(old));
                Ok(())
            })
        };
        let base = |block: &[i64]| block[0].min(block[block.len() - 1]);
        let mut bases = Vec::new();
        let mut zones = ZoneMapBuilder::new();
        let mut has_nulls = false;
        for window in self.order.windows() {
            let codes = new(&window)?;
            bases.extend(codes.chunks(KeywordColumn::BLOCK_DOCS).map(base));
            zones.extend(&codes, |&code| (code >= 0).then_some(code.into()));
            has_nulls |= codes.contains(&-1);
        }
        let zones = zone_map(out, &zones, has_nulls)?;
        if self.mapping.sort.first().is_none_or(|sort| sort.field != field) {
            return Ok(KeywordsLayout { codes: out.column(new)?, bases: None, spans: None, zones });
        }
        let distances = move |window: &DocWindow| {
            let mut codes = new(window)?;
            for block in codes.chunks_mut(KeywordColumn::BLOCK_DOCS) {
                let base = base(block);
                block.iter_mut().for_each(|code| *code -= base);
            }
            Ok(codes)
        };
        let bases = Some(out.ints(bases.iter().copied())?);
        Ok(KeywordsLayout { codes: out.column(distances)?, bases, spans: None, zones })
    }

    /// Whether a field of arrays loses nothing that is needed if each doc keeps only its first keyword.
    pub(super) fn has_single_keywords(self, field: FieldId) -> Result<bool, ReadError> {
        let Field { kind: FieldType::Keyword, is_source: false, .. } = self.mapping.field(field)
        else {
            return Ok(false);
        };
        let lengths = self.each(|part| part.lengths(field).lengths);
        let windows = self.order.windows().map(|window| window.values(&lengths));
        windows.process_results(|all| all.flatten().all(|length| length <= 1))
    }

    pub(super) fn arrays(
        self,
        out: &mut SegmentFileWriter<'a>,
        field: FieldId,
        ordinals: &OrdinalMap,
    ) -> io::Result<KeywordsLayout> {
        let columns = self.each(|part| part.keywords(field));
        // For each doc of a window, its input and where its elements are there. The elements are
        // never collected, since one array may have hundreds of thousands.
        let arrays = |window: DocWindow| -> Result<Vec<(usize, Range<usize>)>, ReadError> {
            let origins = window.origins().into_iter();
            origins.map(|(input, doc)| Ok((input, columns[input].span(doc)?))).collect()
        };
        let elements = |(input, span): (usize, Range<usize>)| {
            let column = &columns[input];
            span.map(move |at| {
                let old = column.element(at)?;
                let ordinal = ordinals[input].get(old.ordinal.index());
                Ok(ArrayElement { ordinal: ordinal.copied().unwrap_or(Ordinal::NULL), ..old })
            })
        };
        let mut ends = DeltaVarintList::default();
        let mut written = 0;
        let mut zones = ZoneMapBuilder::new();
        let mut has_nulls = false;
        for arrays in self.order.windows().map(arrays) {
            // Each doc's least and greatest ordinal.
            let mut extremes = Vec::new();
            for array in arrays? {
                written += array.1.len();
                ends.push(written);
                let counted = elements(array).filter_ok(|it| it.counts).map_ok(|it| it.ordinal.0);
                extremes.push(counted.process_results(|it| it.minmax().into_option())?);
            }
            zones.extend(&extremes, |it| {
                it.map(<[u32; 2]>::from).into_iter().flatten().map(i128::from)
            });
            has_nulls |= extremes.contains(&None);
        }
        // A repeat has an ordinal that also counts, so no code is greater than this one.
        let ordinal = u32::try_from(zones.extremes.1).map_or(Ordinal::NULL, Ordinal);
        let encoding =
            IntEncoding::packed(width_of(ArrayElement { ordinal, counts: true }.code() as u64));
        let codes = self.order.windows().map(arrays).flatten_ok().map_ok(elements).flatten_ok();
        let codes =
            codes.map(|element: Result<Result<_, ReadError>, _>| element?.map(ArrayElement::code));
        let codes = codes.process_results(|codes| out.coded(encoding, codes))??;
        let zones = zone_map(out, &zones, has_nulls)?;
        Ok(KeywordsLayout { codes, bases: None, spans: Some(out.spans(&ends)?), zones })
    }
}

fn zone_map(
    out: &mut SegmentFileWriter,
    zones: &ZoneMapBuilder,
    has_nulls: bool,
) -> io::Result<ZoneMapLayout> {
    let widen = |all: [i64; 2], zone: &[i64; 2]| [all[0].min(zone[0]), all[1].max(zone[1])];
    let coarse_zones = zones.blocks.as_chunks().0.chunks(ZoneMap::ZONES_PER_COARSE_ZONE as usize);
    let coarse = coarse_zones.flat_map(|zones| zones.iter().fold([i64::MAX, i64::MIN], widen));
    let bounds = out.ints(zones.blocks.iter().copied())?;
    Ok(ZoneMapLayout { bounds, coarse_bounds: out.ints(coarse)?, has_nulls })
}
