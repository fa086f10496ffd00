//! Where a replica keeps its versions, laid out for searching.
//!
//! ```text
//!   push ──► Tail ─── write ──► Segment ─── write ──► Segment
//!            in memory  (seal)  one file     (merge)
//!              └───────── Part ───┘
//!                          ├── Reader   terms and postings, columns, rows
//!                          └── View     which docs a snapshot sees
//! ```
//!
//! A version is a [`Doc`] of a [`Part`]. It never changes and is never marked as deleted: writers
//! and snapshots are unknown here, and all that a search needs to know of them is in a [`View`].
//!
//! Tails and segments are read through the same concrete types, so one executor serves both with
//! neither generics nor a call through a pointer. A column is the very same code over either's
//! bytes, and postings choose between the two once a block.

// A new kind of query, aggregation or field must be considered wherever the kinds are told apart.
#![warn(clippy::wildcard_enum_match_arm)]

mod bitmap;
mod column;
mod error;
mod field_values;
mod ids;
mod paged_bitmap;
mod paging;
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
pub use column::{
    KeyColumn, KeyRef, KeywordColumn, LengthColumn, NumericColumn, RangeFilter, ZoneMap,
    abbreviate, double_to_number, is_whole_text, number_to_double,
};
pub use error::SegmentError;
pub use field_values::{BorrowedValue, FieldValueReader};
pub use ids::{Doc, Ordinal};
pub use paging::limit_resident_bytes;
pub use part::{Part, PartId};
pub use reader::PartReader;
pub use segment::{Segment, are_intact};
pub use simd::{equal_bits, prefetch_each, vectorised};
pub use simd_kernels::{bits_where, bounds_of, compact, count_where, look_up};
pub use tail::Tail;
pub use terms::{
    BlockMax, ColumnSketch, Impact, Positions, Postings, PostingsChunk, RangePostings,
    TermDictionary, count_through,
};
pub use view::{FieldTotals, View};
pub use view_diff_log::ViewId;
pub use write::{DocMap, SegmentWriter, write};
