//! Writes the text for `_source`, compressed with FSST.
//!
//! Training a symbol table takes as long as the rest of a small seal, and compression is the most
//! expensive step of any write. So a shard's segments share one table for as long as it does about
//! as well as a new one would. A merge then copies the codes without recompressing them.

use std::io;

use foldhash::HashMap;
use fsst::{Compressor, Symbol};
use itertools::Itertools;
use parking_lot::Mutex;
use snapdex_schema::FieldId;

use super::SegmentMergeInputs;
use super::file_writer::SegmentFileWriter;
use crate::column::{FsstSymbol, StoredText};
use crate::error::ReadError;
use crate::ids::Doc;
use crate::segment::layout::StoredTextLayout;

/// A table is trained on the beginnings of half of this many texts, and tested on the other half.
const SAMPLE_DOCS: usize = 4096;
const SAMPLE_TEXT_BYTES: usize = 1024;

/// With a smaller sample than this, training is not worth its time.
const MIN_SAMPLE_BYTES: usize = 32 << 10;

/// A segment with fewer docs uses the current table without testing it.
const TRIAL_DOCS: usize = 1 << 15;

/// A new table must save one part in this many to replace it.
const MIN_SAVING_DIVISOR: usize = 64;

/// The table in use for each field. Only its symbols are kept, in about 2 KiB. A compressor takes
/// 160 KiB, so one exists only while its field is being written.
#[derive(Default)]
pub(super) struct FsstSymbolTables(Mutex<HashMap<FieldId, SymbolTable>>);

struct SymbolTable {
    symbols: Vec<Symbol>,
    lengths: Vec<u8>,
}

impl SymbolTable {
    fn of(compressor: &Compressor) -> SymbolTable {
        let len = compressor.n_symbols();
        SymbolTable {
            symbols: compressor.symbol_table()[..len].into(),
            lengths: compressor.symbol_lengths()[..len].into(),
        }
    }

    fn compressor(&self) -> Compressor {
        Compressor::rebuild_from(&self.symbols, &self.lengths)
    }
}

impl<'a> SegmentMergeInputs<'a> {
    pub(super) fn stored(
        self,
        out: &mut SegmentFileWriter<'a>,
        field: FieldId,
    ) -> io::Result<StoredTextLayout> {
        let columns = self.each(|part| part.stored(field));
        let compressor = self.compressor(field, &columns)?;
        let symbols = compressor.as_ref().map(FsstSymbol::table_of).unwrap_or_default();
        let is_ready: Vec<bool> = columns.iter().map(|stored| stored.symbols == symbols).collect();
        let mut texts = out.strings();
        let mut buffer = Vec::new();
        for (input, doc) in self.order.windows().flat_map(|window| window.origins()) {
            let stored = &columns[input];
            if is_ready[input] {
                stored.texts.with(doc.index(), |codes| texts.push(codes))??;
                continue;
            }
            stored.read(doc, &mut buffer)?;
            match &compressor {
                Some(it) => texts.push(&it.compress(&buffer)),
                None => texts.push(&buffer),
            }?;
        }
        Ok(StoredTextLayout { texts: texts.finish()?, symbols })
    }

    /// A compressor for the texts, unless there are too few to learn from or it is of no use.
    fn compressor(
        self,
        field: FieldId,
        columns: &[StoredText],
    ) -> Result<Option<Compressor>, ReadError> {
        let known = self.codecs.0.lock().get(&field).map(SymbolTable::compressor);
        if known.is_some() && self.order.docs < TRIAL_DOCS {
            return Ok(known);
        }
        let sample = self.sample(columns)?;
        if sample.iter().map(Vec::len).sum::<usize>() < MIN_SAMPLE_BYTES {
            return Ok(known);
        }
        let half = |first| sample.iter().skip(first).step_by(2).map(Vec::as_slice);
        let bytes =
            |with: &Compressor| half(1).map(|text| with.compress(text).len()).sum::<usize>();
        let new = Compressor::train(&half(0).collect());
        let new_bytes = bytes(&new);
        if new_bytes >= half(1).map(<[u8]>::len).sum() {
            self.codecs.0.lock().remove(&field);
            return Ok(None);
        }
        let best = known.filter(|known| bytes(known) <= new_bytes + new_bytes / MIN_SAVING_DIVISOR);
        let best = best.unwrap_or(new);
        self.codecs.0.lock().insert(field, SymbolTable::of(&best));
        Ok(Some(best))
    }

    fn sample(self, columns: &[StoredText]) -> Result<Vec<Vec<u8>>, ReadError> {
        let step = self.order.docs.div_ceil(SAMPLE_DOCS).max(1);
        let mut buffer = Vec::new();
        let docs = self.inputs.iter().enumerate().flat_map(|(input, part)| {
            let docs = (0..part.len()).step_by(step).map(move |doc| (input, Doc(doc)));
            docs.filter(|&(input, doc)| self.order.map.get(input, doc).is_some())
        });
        let beginnings = docs.map(|(input, doc)| {
            columns[input].read(doc, &mut buffer)?;
            Ok(buffer[..buffer.len().min(SAMPLE_TEXT_BYTES)].to_vec())
        });
        beginnings.filter_ok(|text: &Vec<u8>| !text.is_empty()).collect()
    }
}
