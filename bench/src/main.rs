//! The driver's command line. It exits with 1 on a wrong answer, and with 2 if it could not run.

use std::process::ExitCode;

use clap::Parser;
use snapdex_bench::{BenchmarkReport, Options};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    BenchmarkReport::conclude(snapdex_bench::run(&Options::parse()))
}
