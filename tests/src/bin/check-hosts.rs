//! Loads and judges a running cluster, while somebody else breaks it. See `tests/promises/CHECKS.md`.

use std::process::ExitCode;
use std::thread;
use std::time::Instant;

use anyhow::Result;
use clap::Parser;
use nix::sys::signal::{SigSet, Signal};
use snapdex_tests::hosts::{self, ClientEvent, Settings};

/// Writes and searches until Ctrl-C or SIGTERM, and checks that nothing acknowledged is lost, nothing
/// aborted is seen, and no fresh search is stale. Run it on a machine that gets no faults.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    settings: Settings,
    /// Ends the load after this long.
    #[arg(long)]
    seconds: Option<u64>,
}

fn main() -> Result<ExitCode> {
    let Arguments { settings, seconds } = Arguments::parse();
    snapdex_tests::use_secret_file(&settings.secret_file)?;
    let signals = SigSet::from_iter([Signal::SIGINT, Signal::SIGTERM]);
    signals.thread_block()?;
    let interrupted = thread::spawn(move || signals.wait());
    let start = Instant::now();
    let counts = hosts::check(&settings, |_| {
        interrupted.is_finished() || seconds.is_some_and(|limit| start.elapsed().as_secs() >= limit)
    })?;
    let has_failed = counts.of(ClientEvent::Violation) > 0;
    println!("{}:{counts}", if has_failed { "FAILED" } else { "ok" });
    Ok(ExitCode::from(u8::from(has_failed)))
}
