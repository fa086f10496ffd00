//! Snapdex as a PostgreSQL extension: PostgreSQL in the stand-in's place.
//!
//! ```text
//!   backend ── changes, searches ──► relay ── the link's streams ──► shards
//!      │                              ▲  └─── the feed, snapshots ──► nodes
//!      └─ a note, then its commit ─► WAL
//! ```
//!
//! A [`backend`] captures each change as it is made, and passes it to the [`relay`], a background
//! worker that holds the link. Before it commits, it waits until the shards have its changes, and
//! notes in the WAL how far they reach. The relay makes the feed from the notes whose transactions
//! then commit, and turns PostgreSQL's snapshots into places in that feed.
//!
//! All `unsafe` code is in [`pg`]. `docs/postgres.md` argues that the promises hold.

#![deny(unsafe_code)]

mod backend;
mod catalogue;
mod error;
#[allow(unsafe_code)]
mod functions;
mod note;
#[allow(unsafe_code)]
mod pg;
mod relay;
mod settings;
mod shape;
mod spool;
mod wire;
mod xid;
