//! Runs every test in one queue, each in a process of its own, with the longest first.
//!
//! Cargo runs one test program at a time, with a thread for each core. That leaves the machine idle
//! while a program's last test ends, and overloads it when each thread has a cluster, so that members
//! miss their heartbeats. Here a test starts when the machine [has room](load) for it.
//!
//! `tests/run` and `tests/quick` build the tests and call this. No test is ever tried twice.

mod load;
mod passes;
mod programs;
mod queue;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::path::PathBuf;
use std::process::{self, ExitCode};
use std::time::UNIX_EPOCH;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::passes::Pass;
use crate::programs::Program;
use crate::queue::Outcome;

/// The seconds and the name of each test that takes long, in the form of `test-times.txt`.
const LONG_TESTS: &str = include_str!("../../../long-tests.txt");
const LOG_LINES_SHOWN: usize = 80;

/// Runs tests that Cargo has built.
#[derive(Parser)]
struct Arguments {
    /// Cargo's target folder. It has `test-programs.json`, and gets the logs and the tests' times.
    #[arg(long)]
    target: PathBuf,
    /// A folder on a real disk, for the tests that need one.
    #[arg(long)]
    disk: PathBuf,
    /// The sets of tests to run.
    #[arg(long, value_delimiter = ',', required = true)]
    passes: Vec<Pass>,
    /// Run only the tests that have one of these in their names.
    names: Vec<String>,
}

fn main() -> Result<ExitCode> {
    let Arguments { target, disk, passes, names } = Arguments::parse();
    let programs = Program::read_all(&target.join("test-programs.json"))?;
    let mut tests = Vec::new();
    for pass in passes {
        tests.extend(pass.tests(&programs, &target, &disk)?);
    }
    tests.retain(|test| names.is_empty() || names.iter().any(|name| test.label.contains(name)));
    ensure!(!tests.is_empty(), "no test has such a name");

    let long_tests = long_tests()?;
    for test in &mut tests {
        test.usual_seconds = long_tests.get(test.label.as_str()).copied().unwrap_or(0);
    }
    tests.sort_by_key(|test| Reverse((test.is_benchmark, test.usual_seconds, test.has_servers)));

    let logs = new_log_folder()?;
    let mut outcomes = queue::run(tests, &logs)?;
    // It is empty unless a test has failed.
    _ = fs::remove_dir(&logs);

    outcomes.sort_by_key(|outcome| Reverse(outcome.seconds));
    let times = outcomes.iter().map(|outcome| format!("{} {}\n", outcome.seconds, outcome.label));
    fs::write(target.join("test-times.txt"), times.collect::<String>())?;
    report(&outcomes)
}

/// It is in the user's cache, so that a failure's log outlives the checkout.
fn new_log_folder() -> Result<PathBuf> {
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from);
    let cache =
        cache.or_else(|| Some(env::home_dir()?.join(".cache"))).context("HOME is not set")?;
    let run = format!("{}-{}", UNIX_EPOCH.elapsed()?.as_secs(), process::id());
    let folder = cache.join("snapdex/test-logs").join(run);
    fs::create_dir_all(&folder)?;
    Ok(folder)
}

fn long_tests() -> Result<HashMap<&'static str, u64>> {
    let lines = LONG_TESTS.lines().filter_map(|line| line.split_once(' '));
    lines.map(|(seconds, label)| Ok((label, seconds.parse()?))).collect()
}

/// Prints the failures last, where a reader of a long log looks for them.
fn report(outcomes: &[Outcome]) -> Result<ExitCode> {
    let failures: Vec<_> =
        outcomes.iter().filter_map(|it| Some((&it.label, it.failure_log.as_ref()?))).collect();
    for (label, log) in &failures {
        let text = String::from_utf8_lossy(&fs::read(log)?).into_owned();
        let lines: Vec<_> = text.lines().collect();
        // The error comes either before the members' logs or after them.
        let (start, rest) = lines.split_at(lines.len().min(LOG_LINES_SHOWN / 2));
        let end = &rest[rest.len().saturating_sub(LOG_LINES_SHOWN / 2)..];
        println!("\n---- {label}: {}\n{}\n…\n{}", log.display(), start.join("\n"), end.join("\n"));
    }
    for (label, _) in &failures {
        println!("test {label} ... FAILED");
    }
    println!("{} passed, {} failed", outcomes.len() - failures.len(), failures.len());
    Ok(if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
