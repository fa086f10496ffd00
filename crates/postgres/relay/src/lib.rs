//! The parts of PostgreSQL's relay that need none of PostgreSQL's internals.
//!
//! Whatever stands between PostgreSQL and the cluster must turn PostgreSQL's snapshots into
//! snapshots of the feed ([`commit_order`]), and know which of them may still be searched, so that
//! cleanup keeps their versions ([`backend_snapshots`], [`held_snapshots`]). It must also turn a table's
//! rows into an index's ([`projection`]). That is plain data in and plain data out. The extension in
//! `postgres/` supplies the data from inside the server, and the connector from outside.

pub mod backend;
pub mod backend_snapshots;
pub mod collation;
pub mod column_marks;
pub mod commit_order;
pub mod definition;
pub mod held_snapshots;
pub mod key_table;
pub mod membership;
pub mod projection;
pub mod report;
pub mod sql_type;
pub mod standbys;
pub mod table;
pub mod wal_history;
pub mod xid;
