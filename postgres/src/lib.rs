//! Snapdex as a PostgreSQL extension: PostgreSQL replaces the stand-in database.
//!
//! ```text
//!   backend ── changes, searches ──► relay ── the link's streams ──► shards
//!      │                              ▲  └─── the feed, snapshots ──► nodes
//!      └─ our record, then commit ─► WAL
//! ```
//!
//! A [`backend`] captures each change as it is made, and passes it to the [`relay`], a background
//! worker that holds the link. Before it commits, it waits until the shards have its changes, and
//! records in the WAL how far they reach. The relay makes the feed from the Snapdex records whose
//! transactions then commit, and turns PostgreSQL's snapshots into snapshots of that feed.
//!
//! All `unsafe` code is in [`pg`]. `postgres/README.md` argues that the promises hold.

#![deny(unsafe_code)]

mod backend;
mod catalogue;
mod disk_space;
mod epoch_obstacle;
mod error;
mod file_times;
mod folder;
#[allow(unsafe_code)]
mod functions;
mod index_name;
mod index_projection;
mod membership;
#[allow(unsafe_code)]
mod pg;
mod projection;
mod relay;
mod run_marker;
mod settings;
mod single_user_recovery;
mod spool;
mod standby;
mod succession;
mod waiver;
mod wal_record;
mod wire;

use snapdex_relay::{collation, xid};
