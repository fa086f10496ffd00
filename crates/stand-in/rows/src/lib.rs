//! The stand-in database's rows: many versions of each, with PostgreSQL's rules for who sees which.
//!
//! Shared tables hold committed versions and nothing else. A [`Transaction`] keeps its writes to
//! itself, and holds locks so that nobody makes conflicting ones. Its commit is then a plain
//! [`Record`] that cannot fail, which every replica applies in the same way:
//!
//! ```text
//!   Transaction ── record() ──► a replicated log ──► Database::apply ──► drop the transaction,
//!   (own writes, locks)                              (a new position)    which frees its locks
//! ```
//!
//! A statement goes: [`Transaction::begin_statement`], [`Transaction::open`], read through a
//! [`View`], and [`Transaction::lock`] each row before changing it. A statement that fails, or
//! whose future is dropped, may have done part of its work: roll back to a savepoint from before
//! it, or drop the transaction.
//!
//! This crate shares no visibility code with the index, so that each can check the other.

mod catalogue;
mod checkpoint;
mod commit;
mod database;
mod datum;
mod error;
mod heap;
mod latch;
mod locks;
mod overlay;
mod record;
mod row;
mod schema;
mod secondary;
mod snapshot;
mod split_map;
mod transaction;
mod view;

pub use bigdecimal::{self, BigDecimal};
pub use catalogue::{Attachment, Index, Table, TableId};
pub use checkpoint::Checkpoint;
pub use commit::PendingCommit;
pub use database::Database;
pub use datum::{ColumnType, Datum, Digits};
pub use error::{Error, Result, SqlState};
pub use heap::{Base, Census, install_base};
pub use locks::Owner;
pub use overlay::{Change, ChangeKind, Command};
pub use record::Record;
pub use row::{Row, Version};
pub use schema::{Column, Schema};
pub use snapdex_schema::Key;
pub use snapshot::{Kept, OpenSnapshot, Position, Snapshot};
pub use transaction::{Insertion, Isolation, Locked, OnConflict, Savepoint, Transaction};
pub use view::{Rows, Selection, View};
