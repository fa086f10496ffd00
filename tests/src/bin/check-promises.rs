//! Checks Snapdex's promises under faults, for one seed or many. See `docs/promises.md`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use snapdex_tests::promises::{self, Fault, Plan, Schedule, Tally};

/// Runs clients against a cluster while faults strike it, and judges what they saw.
#[derive(Parser)]
struct Arguments {
    /// The first seed. It picks the cluster's shape and the faults.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many seeds to run, one after another.
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// For how long each run draws faults.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// These faults in place of drawn ones, such as KillAll,EmptyDisk.
    #[arg(long, value_delimiter = ',', value_parser = fault)]
    faults: Vec<Fault>,
    /// Where the record and the logs of a run that fails are kept.
    #[arg(long, default_value = "target/promises")]
    keep: PathBuf,
    /// Runs nothing, and judges a kept record.json again.
    #[arg(long)]
    judge: Option<PathBuf>,
}

fn main() -> Result<ExitCode> {
    let Arguments { seed, runs, seconds, faults, keep, judge } = Arguments::parse();
    if let Some(path) = judge {
        let violations = promises::judge(&serde_json::from_slice(&std::fs::read(path)?)?);
        violations.iter().for_each(|violation| println!("{violation}"));
        return Ok(ExitCode::from(u8::from(!violations.is_empty())));
    }
    let schedule = match faults.is_empty() {
        true => Schedule::Drawn(Duration::from_secs(seconds)),
        false => Schedule::Listed(faults),
    };
    let mut exit = ExitCode::SUCCESS;
    for seed in seed..seed + runs {
        let plan = Plan { seed, schedule: schedule.clone() };
        match promises::check(&plan, &keep) {
            Ok(record) => println!("ok: {plan}: {}", Tally::of(&record)),
            Err(error) => {
                println!("FAILED: {error:#}");
                exit = ExitCode::FAILURE;
            }
        }
    }
    Ok(exit)
}

fn fault(name: &str) -> Result<Fault> {
    let mut all = Fault::DRAWN.into_iter().chain([Fault::KillEach, Fault::Lull]);
    all.find(|fault| format!("{fault:?}") == name)
        .with_context(|| format!("expected KillEach, Lull, or one of {:?}", Fault::DRAWN))
}
