//! The storage of a replica's versions, laid out for searching.
//!
//! ```text
//!   push ──► Tail ─── write ──► Segment ─── write ──► Segment
//!            in memory  (seal)  one file     (merge)
//!              └───────── Part ───┘
//!                          ├── PartReader   terms and postings, columns, rows
//!                          └── View         which docs a snapshot sees (Lucene's live docs)
//! ```
//!
//! A version is a [`Doc`] of a [`Part`]. It never changes and is never marked as deleted. This
//! crate knows nothing of writers and snapshots: a [`View`] holds all that a search needs to know
//! about them.
//!
//! Tails and segments are read through the same concrete types, so one executor serves both without
//! generics or dynamic dispatch. A column uses the same code for either, and postings choose
//! between the two once per block.

// A new kind of query, aggregation or field must be considered wherever the kinds are told apart.
#![warn(clippy::wildcard_enum_match_arm)]

mod bitmap;
mod block_cache;
mod column;
mod doc_bitmap;
mod error;
mod field_values;
mod ids;
mod occurrence;
mod paged_bitmap;

mod part;
mod reader;
mod segment;
mod simd;
mod simd_kernels;
mod tail;
mod terms;
mod view;
mod view_diff_log;
mod write;

pub use bitmap::{push_bits, set_bits};
pub use block_cache::{BlockCache, BlockCacheStats, set_disk_wait_hook};
pub use column::{
    BlockJoin, KeyColumn, KeyRef, KeywordColumn, LengthColumn, NumberLists, NumericColumn,
    Quantisation, RangeFilter, RecordCache, VectorColumn, ZoneMap, abbreviate, double_to_number,
    is_whole_text, number_to_double,
};
pub use doc_bitmap::{DocBitmap, and, and_not, count_bits};
pub use error::{ReadError, SegmentError};
pub use field_values::{BorrowedValue, FieldValueReader};
pub use ids::{Doc, Ordinal};
pub use part::{Part, PartId};
pub use reader::PartReader;
pub use segment::{Segment, are_intact};
pub use simd::{equal_bits, prefetch_each, vectorised};
pub use simd_kernels::{bits_where, bounds_of, compact, count_where, look_up};
pub use tail::Tail;
pub use terms::{
    BlockMax, ColumnSketch, Impact, Positions, Postings, PostingsChunk, RangePostings,
    TermAutomaton, TermDictionary, count_through, limit_term_tables,
};
pub use view::{DetachedView, FieldTotals, View};
pub use view_diff_log::ViewId;
pub use write::{DocMap, SegmentWriter, write};
