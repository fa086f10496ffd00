//! The original text of a field, for `_source`.
//!
//! A large segment compresses it with FSST (Boncz, Neumann and Leis, VLDB 2020), which replaces
//! common sequences of up to eight bytes with one-byte codes. Unlike with a block compressor, each
//! text can be decoded by itself, so fetching a hit reads only that hit's bytes.

use fsst::{Compressor, ESCAPE_CODE};
use serde::{Deserialize, Serialize};

use super::strings::StringArray;
use crate::error::ReadError;
use crate::ids::Doc;

/// What one code stands for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FsstSymbol {
    bytes: [u8; 8],
    len: u8,
}

impl FsstSymbol {
    pub fn table_of(compressor: &Compressor) -> Vec<FsstSymbol> {
        let symbols = compressor.symbol_table().iter().zip(compressor.symbol_lengths());
        symbols
            .map(|(symbol, &len)| FsstSymbol { bytes: symbol.to_u64().to_le_bytes(), len })
            .collect()
    }
}

/// One text field of one part.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StoredText<'a> {
    pub texts: StringArray<'a>,
    /// The FSST symbol table. It is empty if the texts are not compressed.
    pub symbols: &'a [FsstSymbol],
}

impl StoredText<'_> {
    /// Replaces `text` with the doc's UTF-8.
    pub fn read(&self, doc: Doc, text: &mut Vec<u8>) -> Result<(), ReadError> {
        text.clear();
        self.texts.with(doc.index(), |codes| self.decode(codes, text))
    }

    /// The library's own decoder would trust its input, which comes from a disk.
    fn decode(&self, codes: &[u8], text: &mut Vec<u8>) {
        if self.symbols.is_empty() {
            return text.extend_from_slice(codes);
        }
        text.reserve(4 * codes.len() + 8);
        let mut codes = codes.iter();
        while let Some(&code) = codes.next() {
            if code == ESCAPE_CODE {
                text.extend(codes.next());
            } else if let Some(symbol) = self.symbols.get(usize::from(code)) {
                // Copying all eight bytes and taking some back is quicker than a copy of any
                // length.
                let end = text.len() + usize::from(symbol.len);
                text.extend_from_slice(&symbol.bytes);
                text.truncate(end);
            }
        }
    }
}
