//! Some of a term's docs, in the form in which they were read.

use smallvec::SmallVec;

use crate::bitmap::push_bits;
use crate::ids::Doc;

/// Some docs of a list of postings, in the form in which they are stored.
pub enum PostingsChunk<'a> {
    /// In ascending order.
    Docs(&'a [Doc]),
    /// As a bitmap.
    Bits {
        /// The doc of the first bit, which is a multiple of 64.
        first: Doc,
        /// The bits, little-endian. The first and the last word may be shared with other pieces.
        words: &'a [[u8; 8]],
    },
}

impl PostingsChunk<'_> {
    /// Appends its docs to a list.
    #[inline]
    pub fn push_to(self, list: &mut Vec<Doc>) {
        match self {
            PostingsChunk::Docs(docs) => list.extend_from_slice(docs),
            PostingsChunk::Bits { first, words } => {
                let words = words.iter().map(|&word| u64::from_le_bytes(word));
                push_bits(list, first, &SmallVec::<[u64; 32]>::from_iter(words));
            }
        }
    }
}
