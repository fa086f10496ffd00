//! A check of Snapdex's promises from outside. `docs/promises.md` lists them.
//!
//! It has two halves, which share only the [`RunHistory`]. [`run`] starts a cluster, sets clients on
//! it, injects faults, and writes down what was sent and what came back. [`checker`] reads that
//! record afterwards, and works out from the clients' own statements what each answer had to be.
//! It trusts neither the index, nor the database, nor `snapdex.scan`.
//!
//! What makes that cheap is the table's layout. Its rows are divided into **lanes**, and each lane
//! has a **head** row. A transaction first writes its own number into the head of each lane that it
//! will edit, and learns whose number was there. So the commits of a lane form a chain, and the
//! heads in an answer say which snapshot the answer claims to be. Everything else in the answer
//! follows from that claim, and the claim itself is held against the clock.
//!
//! ```text
//! lane 0:  0 ── 3 ── 7 ──── 12        an answer with the heads (7, 5) shows half of 7;
//!                    │   └╴ 9 aborted  one with (9, 7) shows an abort;
//! lane 1:  0 ── 5 ── 7 ──── 11        one with (3, 5), asked after 7's commit, is stale
//! ```

mod checker;
pub mod extra_search;
pub mod history;
pub mod random_search;
mod run;
mod statistics;
pub mod table;
mod timeline;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail};

use history::FaultEvent;

pub use checker::{Promise, Violation, judge};
pub use history::RunHistory;
pub use run::{Fault, FaultSchedule, RunPlan};
pub use statistics::RunStatistics;
pub use timeline::timeline;

const VIOLATIONS_SHOWN: usize = 12;

/// Runs `plan` and judges its record. If a promise is broken, the record, a picture of it, the logs
/// and the processes' folders are kept in a new folder under `keep`, and the error says where.
pub fn check(plan: &RunPlan, keep: &Path) -> Result<RunHistory> {
    let (cluster, record) = run::run(plan).with_context(|| format!("{plan} could not begin"))?;
    let violations = judge(&record);
    if violations.is_empty() {
        return Ok(record);
    }
    fs::create_dir_all(keep)?;
    let kept = tempfile::TempDir::with_prefix_in(format!("seed-{}-", plan.seed), keep)?.keep();
    let lines: Vec<_> = violations.iter().map(Violation::to_string).collect();
    fs::write(kept.join("violations.txt"), lines.join("\n") + "\n")?;
    fs::write(kept.join("record.json"), serde_json::to_vec(&record)?)?;
    let line =
        |it: &FaultEvent| format!("{} ({} UTC) {} {}\n", it.at, it.clock, it.fault, it.details);
    fs::write(kept.join("faults.txt"), String::from_iter(record.faults.iter().map(line)))?;
    fs::write(kept.join("timeline.svg"), timeline(&plan.to_string(), &record, &violations))?;
    run::copy_folder(cluster.dir(), &kept.join("cluster"))?;
    bail!(
        "{plan}: {} violations, kept in {}\n{}\n{}",
        lines.len(),
        kept.display(),
        lines[..lines.len().min(VIOLATIONS_SHOWN)].join("\n"),
        RunStatistics::of(&record),
    )
}
