//! The stand-in database's SQL, sessions and PostgreSQL wire protocol.
//!
//! ```text
//!   wire ──► session ──► syntax ──► bind ──► plan ──► execute ──► snapdex_rows
//!   bytes    protocol,   text to    names             scans, locks,
//!            blocks      a tree     and types         writes ──────► Host
//! ```
//!
//! A statement is parsed and bound once, and its plan can run any number of times. Each session is
//! one task, which yields during long work and can be cancelled wherever it waits. The process that
//! runs the sessions is a [`Host`], which adds replication and search. `docs/sql.md` is the
//! reference for users.

mod backends;
mod bind;
mod error;
mod execute;
mod expr;
mod function;
mod host;
mod interrupts;
mod memory_accounting;
mod memory_host;
mod plan;
mod scheduling;
mod server;
mod session;
mod session_transaction;
mod settings;
mod syntax;
mod value;
mod wire;

pub use backends::MAX_SESSIONS;
pub use host::{
    Host, Leadership, NoticeSender, SnapdexFunctionCall, SnapshotPurpose, TransactionHooks,
};
pub use memory_host::MemoryHost;
pub use server::{LoginPolicy, SharedServerResources, serve};
pub use wire::Password;
