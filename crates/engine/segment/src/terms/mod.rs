//! The inverted index: a field's terms, and the docs that have each.

mod column_sketch;
mod dictionary;
mod doc_gaps;
mod hash_table;
mod impact;
mod intersection;
mod positions;
mod postings;
mod postings_chunk;
mod postings_format;
mod range_postings;
mod trie;

pub use column_sketch::ColumnSketch;
pub use dictionary::TermDictionary;
pub(crate) use hash_table::TermHashTable;
pub use hash_table::limit_term_tables;
pub(crate) use impact::Norms;
pub use impact::{BlockMax, Impact};
pub use intersection::TermAutomaton;
pub use positions::Positions;
pub use postings::{Postings, count_through};
pub use postings_chunk::PostingsChunk;
pub(crate) use postings_format::{
    DecodeBuffers, PositionRuns, Posting, PostingLists, PostingSource, PostingsWriter,
};
pub use range_postings::RangePostings;
pub(crate) use trie::LazyTermTrie;
