//! Checks Snapdex's promises under faults, for one seed or many. See `tests/promises/CHECKS.md`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use snapdex_tests::promises::{self, Fault, FaultSchedule, RunPlan, RunStatistics};

/// Runs clients against a cluster while injecting faults, and checks their answers.
#[derive(Parser)]
struct Arguments {
    /// The first seed. It picks the cluster's shape and the faults. Seeds from 10000 draw every kind.
    #[arg(long, default_value_t = 10_000)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// How many seeds to run at a time. Each needs about two cores.
    #[arg(long, default_value_t = 1)]
    jobs: usize,
    /// For how many seconds each run injects random faults.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Inject these faults instead of random ones, such as KillAll,EmptyDisk.
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Inject restores, reloads and folders of other histories instead.
    // This finds what the other faults cannot: at 160fd60, three seeds of three failed.
    // It is off because it replaces those faults. Turn it on after a change to
    // how members recognise a history. See journal/bugs/log-from-another-history.md.
    #[arg(long, conflicts_with = "faults")]
    histories: bool,
    /// Inject promotions, deposed databases that live on, and copies of the database instead.
    // This catches a node that skips the confirmation of the epoch (tests/promises/CHECKS.md). It is off
    // because it replaces most other faults. Turn it on after a change to how epochs are granted or
    // confirmed. See journal/epochs.md.
    #[arg(long, conflicts_with_all = ["faults", "histories"])]
    failovers: bool,
    /// Run PostgreSQL under Patroni, and inject switchovers, crashes and cuts of the primary instead.
    // This checks failovers as users have them, with `pg_rewind`. It is off because it replaces the other
    // faults, and needs tests/patroni/install. Turn it on after a change to standbys or promotions. See
    // journal/failover.md.
    #[arg(long, conflicts_with_all = ["faults", "histories", "failovers"])]
    patroni: bool,
    /// Run a PostgreSQL without the extension, with a connector, and end with a promotion.
    // This checks the connector. It is off because it replaces the other faults. Turn it on after a change
    // to the connector or the link. See journal/connector.md.
    #[arg(long, conflicts_with_all = ["faults", "histories", "failovers", "patroni"])]
    managed: bool,
    /// With PostgreSQL as the database, in place of the stand-in.
    // This checks the extension and its relay; how much more it finds has not been measured. It is
    // off because it needs PostgreSQL. Turn it on after a change to either, or to the link. See
    // journal/testing-beside-postgres.md.
    #[arg(long)]
    postgres: bool,
    /// Where the record, the timeline and the logs of a run that fails are kept.
    #[arg(long, default_value = "target/promises")]
    keep: PathBuf,
    /// Runs no cluster: checks a saved record.json again, and draws its timeline.svg beside it.
    #[arg(long)]
    judge: Option<PathBuf>,
}

fn main() -> Result<ExitCode> {
    let Arguments {
        seed,
        runs,
        jobs,
        seconds,
        faults,
        histories,
        failovers,
        patroni,
        managed,
        postgres,
        keep,
        judge,
    } = Arguments::parse();
    if let Some(path) = judge {
        return judge_again(&path);
    }
    let postgres = postgres || patroni || managed;
    let schedule = match faults.is_empty() {
        true if histories => FaultSchedule::Histories(Duration::from_secs(seconds)),
        true if managed => FaultSchedule::Managed(Duration::from_secs(seconds)),
        true if patroni => FaultSchedule::Patroni(Duration::from_secs(seconds)),
        true if failovers => FaultSchedule::Failovers(Duration::from_secs(seconds)),
        true => FaultSchedule::Drawn(Duration::from_secs(seconds)),
        false => FaultSchedule::Listed(faults),
    };
    let (next, (sender, passes)) = (AtomicU64::new(seed), mpsc::channel());
    thread::scope(|scope| {
        for _ in 0..jobs {
            scope.spawn(|| {
                let seeds = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
                for seed in seeds.take_while(|next| *next < seed + runs) {
                    let plan = RunPlan { seed, schedule: schedule.clone(), postgres };
                    check(&plan, &keep).map(|tally| sender.send(tally));
                }
            });
        }
    });
    let passes: Vec<_> = passes.try_iter().collect();
    let passed = passes.len() as u64;
    println!(
        "{passed} of {runs} runs passed. In those: {}",
        passes.into_iter().sum::<RunStatistics>()
    );
    Ok(ExitCode::from(u8::from(passed < runs)))
}

/// Says how a run went, and returns what happened in it if it passed.
fn check(plan: &RunPlan, keep: &Path) -> Option<RunStatistics> {
    let tally = promises::check(plan, keep).map(|record| RunStatistics::of(&record));
    match &tally {
        Ok(tally) => println!("ok: {plan}: {tally}"),
        Err(error) => println!("FAILED: {error:#}"),
    }
    tally.ok()
}

fn judge_again(path: &Path) -> Result<ExitCode> {
    let record = serde_json::from_slice(&fs::read(path)?)?;
    let violations = promises::judge(&record);
    violations.iter().for_each(|violation| println!("{violation}"));
    let picture = promises::timeline(&path.to_string_lossy(), &record, &violations);
    fs::write(path.with_file_name("timeline.svg"), picture)?;
    Ok(ExitCode::from(u8::from(!violations.is_empty())))
}
