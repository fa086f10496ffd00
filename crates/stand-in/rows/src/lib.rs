//! The stand-in database's multi-version row store, with PostgreSQL's visibility rules.
//!
//! Shared tables hold only committed versions. A [`Transaction`] keeps its writes private, and
//! holds locks so that other transactions cannot make conflicting writes. Its commit is then a
//! [`CommitRecord`] that cannot fail, and that every replica applies in the same way:
//!
//! ```text
//!   Transaction ── record() ──► a replicated log ──► Database::apply ──► drop the transaction,
//!   (own writes, locks)                              (a new position)    which frees its locks
//! ```
//!
//! To run a statement, call [`Transaction::begin_statement`] and [`Transaction::open`], read
//! through a [`TableView`], and [`Transaction::lock`] each row before changing it. A statement that
//! fails, or whose future is dropped, may have done part of its work. In that case, roll back to an
//! earlier savepoint, or drop the transaction.
//!
//! This crate shares no visibility code with the index, so that each can check the other.

mod catalogue;
mod checkpoint;
mod commit;
mod commit_record;
mod database;
mod datum;
mod error;
mod heap;
mod latch;
mod locks;
mod partitioned_map;
mod row;
mod schema;
mod secondary_index;
mod snapshot;
mod transaction;
mod view;
mod write_set;

pub use bigdecimal::{self, BigDecimal};
pub use catalogue::{AttachedSearchIndex, SecondaryIndexDefinition, Table, TableId};
pub use checkpoint::Checkpoint;
pub use commit::PendingCommit;
pub use commit_record::CommitRecord;
pub use database::Database;
pub use datum::{ColumnType, Datum, PrecisionAndScale};
pub use error::{Error, Result, SqlState};
pub use heap::{RowGenerator, VersionCounts, install_row_generator};
pub use locks::LockOwner;
pub use row::{Row, Version};
pub use schema::{Column, Schema};
pub use snapdex_schema::Key;
pub use snapshot::{OpenSnapshot, Position, RetainedSnapshotPositions, Snapshot};
pub use transaction::{
    InsertOutcome, Isolation, OnConflict, RowLockOutcome, Savepoint, TableGrowth, Transaction,
    check_relation_count,
};
pub use view::{RowIterator, RowSelection, TableView};
pub use write_set::{CommandId, RowChange, RowChangeKind};
