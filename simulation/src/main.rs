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

use std::process::ExitCode;

cfg_select! {
    all(target_os = "linux", target_env = "gnu", target_pointer_width = "64") => {
        mod clients;
        mod cluster;
        mod faults;
        mod host;
        mod model;
        mod run;
        mod story;
        mod sweep;

        #[global_allocator]
        static ALLOCATOR: host::Allocator = host::Allocator;

        fn main() -> ExitCode {
            sweep::main()
        }
    }
    _ => {
        fn main() -> ExitCode {
            eprintln!("The simulation needs 64-bit Linux with the GNU C library.");
            ExitCode::FAILURE
        }
    }
}
