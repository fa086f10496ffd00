//! The `simulate` command. It runs each seed in its own process, and prints a summary.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::process::{Command, ExitCode};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::Parser;
use parking_lot::Mutex;
use snapdex_planted_bugs::Bug;

use crate::event_log::{FAILED, PASSED};
use crate::faults::Fault;

/// A seed takes about a second. One that takes this long has blocked in a call that is not simulated.
const HUNG_AFTER: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Files in memory, so that nothing waits for a real disk.
const SCRATCH: &str = "/dev/shm";

/// Run whole clusters under faults, on a simulated operating system
///
/// One seed prints its event log. A range prints the event log of the first that fails.
#[derive(Parser)]
struct Arguments {
    /// A seed, or a range such as 0..10000
    #[arg(value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Switch on a planted bug
    #[arg(long, value_name = "NAME")]
    plant: Option<Bug>,
    /// Use only these kinds of fault
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Found the cluster with so many nodes, in place of 3 or 4
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=9))]
    nodes: Option<u8>,
    /// Go on after a seed has failed
    // This finds every failing seed in one sweep; its cost has not been measured. It is off because
    // the first failure is usually enough. Turn it on for long sweeps. See journal/simulation.md.
    #[arg(long)]
    keep_going: bool,
    /// Run each seed twice, and fail it if its event logs differ
    // This finds whatever stops a seed from replaying. It is off because it doubles the runs;
    // nothing else about it has been measured. Turn it on after adding a source of time or
    // randomness. See journal/simulation.md.
    #[arg(long)]
    twice: bool,
    /// Run this seed, in this process and folder
    #[arg(long, hide = true)]
    here: Option<u64>,
}

#[derive(Default)]
struct SweepResults {
    passed: u64,
    counts: BTreeMap<String, u64>,
    /// The event log of each seed that failed.
    failures: BTreeMap<u64, String>,
}

pub fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(seed) = arguments.here {
        arguments.plant.inspect(|bug| bug.plant());
        crate::run::run(seed, arguments.faults, arguments.nodes);
    }
    let began = Instant::now();
    let findings = sweep(&arguments);
    let mut report = String::new();
    if let Some((_, event_log)) = findings.failures.first_key_value() {
        report += event_log;
    }
    for (seed, event_log) in &findings.failures {
        let verdict =
            event_log.lines().find_map(|line| line.split_once(FAILED)).unwrap_or_default().1;
        report += &format!("seed {seed} failed: {verdict}\n");
    }
    print!("{report}");
    findings.counts.iter().for_each(|(what, count)| eprintln!("{count:>10} {what}"));
    let passed = findings.passed;
    let failed = findings.failures.len();
    eprintln!("{passed} seeds passed and {failed} failed, in {:.0?}", began.elapsed());
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn sweep(arguments: &Arguments) -> SweepResults {
    let seeds = Mutex::new(arguments.seeds.clone());
    let findings = Mutex::<SweepResults>::default();
    let next_seed = || {
        let goes_on = arguments.keep_going || findings.lock().failures.is_empty();
        seeds.lock().next().filter(|_| goes_on)
    };
    let work = || {
        while let Some(seed) = next_seed() {
            let run = || event_log_of(seed);
            let event_log = if arguments.twice { replayed(run) } else { run() };
            let event_log = event_log.unwrap_or_else(|error| format!("{FAILED}{error:#}\n"));
            let Some(counts) = counts_in(&event_log) else {
                findings.lock().failures.insert(seed, event_log);
                continue;
            };
            if arguments.seeds.end - arguments.seeds.start == 1 {
                print!("{event_log}");
            }
            let mut findings = findings.lock();
            findings.passed += 1;
            for (what, count) in counts {
                *findings.counts.entry(what).or_default() += count;
            }
        }
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| (0..cores).for_each(|_| _ = scope.spawn(work)));
    findings.into_inner()
}

fn replayed(run: impl Fn() -> Result<String>) -> Result<String> {
    let first = run()?;
    let second = run()?;
    match first.lines().zip(second.lines()).find(|(first, second)| first != second) {
        Some((first, second)) => bail!("it does not replay: `{first}` became `{second}`"),
        None => Ok(first),
    }
}

fn event_log_of(seed: u64) -> Result<String> {
    let scratch = tempfile::tempdir_in(SCRATCH).context("cannot make a scratch folder")?;
    let path = scratch.path().join("story");
    let output = File::create(&path)?;
    let mut child = Command::new(std::env::current_exe()?)
        .args(["--here", &seed.to_string()])
        .args(std::env::args_os().skip(1))
        .env_clear()
        .current_dir(scratch.path())
        .stdout(output.try_clone()?)
        .stderr(output)
        .spawn()?;
    let began = Instant::now();
    while child.try_wait()?.is_none() && began.elapsed() < HUNG_AFTER {
        std::thread::sleep(POLL_INTERVAL);
    }
    let ending = match child.try_wait()? {
        Some(status) => format!("it ended with {status}"),
        None => child.kill().and(child.wait()).map(|_| "it hung".into())?,
    };
    with_verdict(&path, &ending)
}

fn with_verdict(event_log: &Path, ending: &str) -> Result<String> {
    let event_log = String::from_utf8_lossy(&std::fs::read(event_log)?).into_owned();
    let has_verdict = event_log.contains(FAILED) || event_log.contains(PASSED);
    Ok(if has_verdict { event_log } else { format!("{event_log}{FAILED}{ending}\n") })
}

/// What a seed did, if it passed.
fn counts_in(event_log: &str) -> Option<BTreeMap<String, u64>> {
    serde_json::from_str(event_log.lines().last()?.split_once(PASSED)?.1).ok()
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    match text.split_once("..") {
        Some((from, to)) => Ok(from.parse()?..to.parse()?),
        None => Ok(text.parse().map(|seed: u64| seed..seed.saturating_add(1))?),
    }
}
