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
mod cells;
mod column;
mod error;
mod ids;
mod lineage;
mod pages;
mod paging;
mod part;
mod reader;
mod segment;
mod simd;
mod tail;
mod terms;
mod vector;
mod view;
mod write;

pub use bitmap::{push_bits, set_bits};
pub use cells::{Cell, Cells};
pub use column::{
    KeyRef, Keys, Keywords, Lengths, Numbers, RangeFilter, ZoneMap, abbreviate, double_to_number,
    is_whole_text, number_to_double,
};
pub use error::SegmentError;
pub use ids::{Doc, Ordinal};
pub use lineage::Moment;
pub use paging::limit_resident_bytes;
pub use part::{Part, PartId};
pub use reader::Reader;
pub use segment::{Segment, are_intact};
pub use simd::{equal_bits, prefetch_each, vectorised};
pub use tail::Tail;
pub use terms::{
    Bands, BlockMax, Impact, Piece, Positions, Postings, Sketch, Terms, count_through,
};
pub use vector::{bits_where, bounds_of, compact, count_where, look_up};
pub use view::{FieldTotals, View};
pub use write::{DocMap, SegmentWriter, write};
