//! Deterministic simulation of a whole cluster, its clients and its faults, from one seed.
//!
//! ```text
//!   seed_sweep ── one process per seed ──► run ──► clients ──► model    checks every answer
//!                                           │         │
//!                                         faults ─► cluster             real stores and real nodes
//!                                           └───────► host              threads, time, network, disks
//! ```
//!
//! No part of the product is mocked: `host` replaces the operating system, and the stores and nodes run on
//! it as they do on Linux. `simulation/README.md` explains how to use it.

#[cfg(has_host)]
mod clients;
#[cfg(has_host)]
mod cluster;
#[cfg(has_host)]
mod event_log;
#[cfg(has_host)]
mod faults;
#[cfg(has_host)]
mod host;
#[cfg(has_host)]
mod model;
#[cfg(has_host)]
mod run;
#[cfg(has_host)]
mod seed_sweep;

use std::process::ExitCode;

#[cfg(has_host)]
#[global_allocator]
static ALLOCATOR: host::Allocator = host::Allocator;

#[cfg(has_host)]
fn main() -> ExitCode {
    seed_sweep::main()
}

#[cfg(not(has_host))]
fn main() -> ExitCode {
    eprintln!("The simulation needs 64-bit Linux with the GNU C library.");
    ExitCode::FAILURE
}
