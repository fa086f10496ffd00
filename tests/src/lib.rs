//! A harness for tests of whole clusters.
//!
//! It knows only what a user knows: it runs `snapdex dev`, reads `cluster.json`, and speaks SQL and
//! HTTP. Faults are real signals, sent to real processes.
//!
//! ```no_run
//! # fn main() -> anyhow::Result<()> {
//! let cluster = snapdex_tests::Cluster::options().demo(1_000).start()?;
//! cluster.kill(&cluster.store_leader()?)?;
//! cluster.sql()?.run("DELETE FROM listings WHERE id = 1")?;
//! assert_eq!(cluster.http(0).get("/listings/_count")?.ok()?["count"], 999);
//! # Ok(()) }
//! ```
//!
//! Everything blocks, so concurrent clients are threads; a [`Cluster`] can be shared among them,
//! faults included. A test that panics prints the end of every log. Whatever happens to the test,
//! even `kill -9`, no process outlives it.
//!
//! `SNAPDEX_BINARY` names a binary to test in place of this workspace's, `SNAPDEX_EXTENSION` a build
//! of the extension, and `SNAPDEX_KEEP=1` keeps each cluster's folder.

mod add_nodes;
mod binary;
mod cluster;
mod credentials;
mod database;
mod fault_shim;
mod faults;
pub mod hosts;
mod http;
mod managed;
mod opensearch;
mod oracle;
mod ports;
mod postgres;
mod process_group;
pub mod promises;
pub mod random;
mod released;
mod seeds;
mod small_disk;
mod sql;
pub mod tls;
mod wait;
mod watchdog;

pub use self::postgres::again_if_relay_is_lost;
pub use add_nodes::TWIN_PORTS;
pub use binary::{binary, built_binary, extension, pg_config, postgres_command, postgres_version};
pub use cluster::{Cluster, Options, Process, Role, ends_of_logs};
pub use credentials::{authorization, secret, sql_password, use_secret_file};
pub use database::Database;
pub use fault_shim::{DiskBehavior, FaultShim};
pub use http::{Http, Response};
pub use nix::sys::signal::Signal;
pub use opensearch::{OpenSearch, server_user};
pub use oracle::{finish_scan, scan_rows};
pub use ports::Ports;
pub use process_group::ProcessGroup;
pub use released::Release;
pub use seeds::seeds;
pub use small_disk::SmallDisk;
pub use sql::{Rows, Sql, expect_same_answer, sqlstate};
pub use wait::{TIMEOUT, wait_for};
