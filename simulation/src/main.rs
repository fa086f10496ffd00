//! A whole cluster, its clients and its faults, all decided by one seed.
//!
//! ```text
//!   sweep ── a process a seed ──► run ──► clients ──► model        is every answer right?
//!                                  │         │
//!                                faults ─► cluster                 real stores and real nodes
//!                                  └───────► host                  threads, time, network, disks
//! ```
//!
//! Nothing of the product is modelled: `host` stands in for the operating system, and the stores and
//! nodes run on it just as they do on Linux. `docs/simulation.md` says how to use it.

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
