//! `bench/pair`: compares two builds on a machine that is doing other work too.
//!
//! Each build runs a cluster of its own, on the same cores and with the same rows. They take turns at
//! identical batches, which last some tens of milliseconds, so whatever slows the machine slows both. Which
//! build goes first alternates. Both get the same writes, so their answers must be equal whenever the writes
//! pause.
//!
//! Every array of two in this module is `[old, new]`.

mod check;
mod clusters;
mod commits;
mod options;
mod ratio;
mod searches;
mod workload;

use anyhow::Result;
use serde_json::{Value, json};

use self::clusters::ClusterPair;
pub use self::options::PairOptions;
use self::options::{Case, Measurement};
use self::ratio::PairedSamples;
use self::workload::Workload;
use crate::check::AnswerChecker;
use crate::report::BenchmarkReport;
use crate::system::Snapdex;
use crate::{core_assignment, drive};

/// One case while it runs.
struct Comparison<'a> {
    options: &'a PairOptions,
    case: Case,
    clusters: &'a ClusterPair,
    workload: &'a Workload,
    checker: &'a AnswerChecker,
    ratios: &'a mut Vec<Value>,
}

/// Runs each case on both builds, and prints each ratio as soon as it is known.
pub fn compare_builds(options: &PairOptions) -> Result<BenchmarkReport> {
    compare_builds_after(options, async |_| Ok(()))
}

/// The same, with a chance to `tamper` with the new build's cluster once it is loaded.
pub(crate) fn compare_builds_after(
    options: &PairOptions,
    tamper: impl AsyncFn(&Snapdex) -> Result<()>,
) -> Result<BenchmarkReport> {
    options.validate()?;
    rlimit::increase_nofile_limit(u64::MAX)?;
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let checker = AnswerChecker::default();
    let mut ratios = Vec::new();
    let mut refusals = 0;
    for &case in &options.cases {
        let rows = options.rows.unwrap_or(case.default_rows());
        println!("{case}: {rows} rows, --seed {seed}");
        let workload = Workload::new(case, seed, rows);
        let clusters = ClusterPair::start(options, case, seed, rows)?;
        let mut comparison = Comparison {
            options,
            case,
            clusters: &clusters,
            workload: &workload,
            checker: &checker,
            ratios: &mut ratios,
        };
        drive(&core_assignment::allowed()?, || clusters.logs(), async {
            clusters.load(&workload).await?;
            clusters.until_admitted(|| tamper(&clusters.systems[1])).await?;
            comparison.run().await
        })?;
        refusals += clusters.refusals();
        clusters.stop();
    }
    let mut report = BenchmarkReport::default();
    report.add(json!({"seed": seed, "refusals": refusals, "ratios": ratios}));
    report.add(checker.figures());
    Ok(report)
}

impl Comparison<'_> {
    async fn run(&mut self) -> Result<()> {
        println!("{:58} {:>9} {:>9}  new/old  95% interval", "", "old", "new");
        match self.case.measurement() {
            Measurement::Searches => self.compare_searches().await,
            Measurement::Commits => self.compare_commits().await,
        }
    }

    fn publish(&mut self, part: &str, figure: &str, samples: &PairedSamples) {
        let name = format!("{}, {part}: {figure}", self.case);
        let [old, new] = samples.means();
        let (ratio, margin) = samples.ratio();
        let [low, high] = [ratio - margin, ratio + margin];
        println!("{name:58} {old:9.1} {new:9.1}  {ratio:7.3}  {low:.3} to {high:.3}");
        let figures =
            json!({"name": name, "old": old, "new": new, "ratio": ratio, "low": low, "high": high});
        self.ratios.push(figures);
    }
}

/// The order in which the builds take their turns in a round.
fn turns(round: usize) -> [usize; 2] {
    [round % 2, 1 - round % 2]
}
